//! Keeps the log and the mempool equal: logs what only the mempool has, and replays what only the
//! log has. It has its own thread and its own calls, so it never delays a commit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::Txid;
use parking_lot::Mutex;

use super::TrackError;
use super::ancestors::AncestorLogger;
use super::index::{ReplayState, parse_inputs};
use super::input_locks::InputLocks;
use super::log::{FILE_NAME, LogError, Origin, PaymentBatch, PaymentLog};
use super::record::Payment;
use super::replay::Replay;
use super::scanner::BlockScanner;
use super::uncommitted_blocks::MAX_UNCOMMITTED_COUNT;
use crate::executor::ExecutorContext;
use crate::full_node::FullNodeMonitor;
use crate::full_node::listing::Listing;
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{MAX_BATCH_LENGTH, PeerInfo, RpcClient};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Transactions in one request.
const BATCH_COUNT: usize = 100;
/// Most time for scanning blocks, and again for replay, between two listings.
const TIME_SLICE: Duration = Duration::from_secs(1);
/// A refused payment is replayed at each new tip, and after this time for any other cause.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Most listings for one capture. Steady payments would never end them.
const MAX_LISTING_COUNT: usize = 4;

/// Which of the listed transactions to log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Selection {
    All,
    /// Those that spend an input of a logged payment.
    Conflicts,
}

pub(super) struct PaymentTracker {
    context: Arc<ExecutorContext>,
    monitor: Arc<FullNodeMonitor>,
    rpc: RpcClient,
    log: Arc<Mutex<PaymentLog>>,
    input_locks: Arc<InputLocks>,
    scanner: BlockScanner,
    /// The full node's tip when the refused payments last became due, and that time.
    last_retry: Option<(String, Instant)>,
    /// Whether the full node has refused a payment for a conflict that the log lacks.
    has_unlogged_conflict: bool,
}

impl PaymentTracker {
    pub(super) fn new(
        context: Arc<ExecutorContext>,
        monitor: Arc<FullNodeMonitor>,
        rpc: RpcClient,
        log: Arc<Mutex<PaymentLog>>,
        input_locks: Arc<InputLocks>,
    ) -> Self {
        Self {
            context,
            monitor,
            rpc,
            log,
            input_locks,
            scanner: BlockScanner::default(),
            last_retry: None,
            has_unlogged_conflict: false,
        }
    }

    /// Polls until the node stops.
    pub(super) fn run(mut self) {
        while !self.context.link.get_directive().is_stopping {
            let (started_at, result) = (Instant::now(), self.poll_mempool());
            let delay = *result.as_ref().unwrap_or(&POLL_INTERVAL);
            let error = result.err().filter(|error| !error.is_transient());
            if error.is_some() {
                self.monitor.capture.record_capture(started_at);
                self.last_retry = None;
            }
            let mut log = self.log.lock();
            let write_result = log.sync_records().and_then(|()| log.compact_file());
            let count = log.index.count_payments();
            drop(log);
            let failure = match (write_result, error) {
                (Err(error), _) => Some(format!("cannot write {FILE_NAME}: {error}")),
                (_, error) => error.filter(TrackError::is_reported).map(|it| it.to_string()),
            };
            self.monitor.update_status(|status| {
                let status = &mut status.transactions;
                if let Some(failure) = failure.as_ref().filter(|_| status.log_failure.is_none()) {
                    tracing::error!("payments are not protected: {failure}");
                }
                (status.logged_count, status.log_failure) = (count, failure);
            });
            self.monitor.capture.wait_for_request(started_at, delay);
        }
    }

    /// Returns the time until the next poll.
    fn poll_mempool(&mut self) -> Result<Duration, TrackError> {
        let (started_at, mut start) = (Instant::now(), self.log.lock().get_time());
        let info = self.rpc.fetch_mempool_info()?;
        let is_requested = self.monitor.capture.is_requested();
        let needs_listing = is_requested || self.log.lock().index.count_payments() > 0;
        // With peers of its own, its mempool is the whole network's.
        let is_public = (needs_listing || info.size > 0)
            && self.rpc.fetch_peers()?.iter().any(PeerInfo::takes_transactions);
        let (mut listing, mut log_result) = (Listing::default(), Ok(false));
        let mut needs_ancestors = is_requested;
        let is_needed = needs_listing || (info.size > 0 && !is_public);
        for _ in (0..MAX_LISTING_COUNT).filter(|_| is_needed) {
            let expected_count = info.size.max(listing.ids.len());
            drop(listing);
            start = self.log.lock().get_time();
            listing = Listing::fetch(&self.rpc, &self.context.reader.memory, expected_count)?;
            log_result = match (is_public, self.has_unlogged_conflict) {
                (false, _) => self.log_new_payments(&listing.ids, Selection::All),
                (true, true) => self.log_new_payments(&listing.ids, Selection::Conflicts),
                (true, false) => Ok(false),
            };
            self.has_unlogged_conflict &= matches!(log_result, Err(TrackError::Rpc(_)));
            if std::mem::take(&mut needs_ancestors) && self.log.lock().index.count_payments() > 0 {
                self.log_mined_ancestors()?;
                continue;
            }
            if !matches!(log_result, Ok(true)) || !is_requested {
                break;
            }
        }
        // A full log still needs its replay and its removals.
        if matches!(log_result, Err(TrackError::Rpc(_))) {
            return log_result.and(Ok(POLL_INTERVAL));
        }
        if info.is_loaded {
            self.monitor.capture.record_capture(started_at);
        }
        let (height, reader) = (self.monitor.get_position().connected_height, &self.context.reader);
        let scan_result = self.scanner.scan_blocks(
            (reader, &self.rpc),
            &self.log,
            height,
            Instant::now() + TIME_SLICE,
        );
        // Before the load has ended, the listing may lack the replacement of a logged payment.
        let is_replayed = !info.is_loaded || {
            let replay = Replay::new(&mut self.log.lock(), &listing.ids, start, is_public)?;
            self.replay_payments(replay)?
        };
        log_result?;
        let is_finished = scan_result? && is_replayed;
        Ok(if is_finished { listing.compute_delay(POLL_INTERVAL) } else { Duration::ZERO })
    }

    /// Does for the payments that bypass the endpoint what that does before each acknowledgment.
    fn log_mined_ancestors(&self) -> Result<(), TrackError> {
        let ancestors = AncestorLogger::new(self.context.reader.clone(), self.log.clone());
        ancestors.log_mined_ancestors(&self.rpc)?;
        Ok(self.log.lock().sync_records().map_err(LogError::from)?)
    }

    /// Returns whether any of `listed_ids` was new.
    fn log_new_payments(
        &self,
        listed_ids: &[Txid],
        selection: Selection,
    ) -> Result<bool, TrackError> {
        let is_new = |id: &Txid| !self.log.lock().index.entries().contains_key(id);
        let ids: Vec<_> = listed_ids.iter().copied().filter(is_new).collect();
        if !ids.is_empty() {
            // A full node that has lost blocks accepts payments which the log has already settled.
            let height = self.rpc.fetch_tip()?.height;
            self.log.lock().request_rescan(height);
        }
        let (mut remaining, mut batch_count) = (&ids[..], BATCH_COUNT);
        while !remaining.is_empty() {
            let (batch, rest) = remaining.split_at(batch_count.min(remaining.len()));
            let start_sequence = self.log.lock().get_time().sequence;
            let transactions = match self.rpc.fetch_transactions(batch, None) {
                Err(RpcError::Unreachable(_)) if batch.len() > 1 => {
                    batch_count = batch.len() / 2;
                    continue;
                }
                result => result?,
            };
            let is_selected = |Payment { id, bytes }: &Payment| {
                selection == Selection::All
                    || !self.log.lock().index.find_conflicts(*id, &parse_inputs(bytes)).is_empty()
            };
            let payments = transactions.into_iter().map(|(id, bytes)| Payment { id, bytes });
            let payments = payments.filter(is_selected).collect();
            let batch = PaymentBatch { origin: Origin::Listing, start_sequence, payments };
            self.log.lock().add_payments(batch)?;
            remaining = rest;
        }
        self.log.lock().sync_records().map_err(LogError::from)?;
        Ok(!ids.is_empty())
    }

    /// Makes the refused payments due if the tip has changed, or after [`RETRY_INTERVAL`].
    fn retry_refused_payments(&mut self) -> Result<(), TrackError> {
        let tip_hash = self.rpc.fetch_tip()?.hash;
        self.last_retry
            .take_if(|(hash, time)| *hash != tip_hash || time.elapsed() > RETRY_INTERVAL);
        if self.last_retry.is_none() {
            self.log.lock().index.reset_states(ReplayState::is_refused);
            self.last_retry = Some((tip_hash, Instant::now()));
        }
        Ok(())
    }

    /// Submits the due payments in order. Returns whether that has finished within [`TIME_SLICE`].
    fn replay_payments(&mut self, mut replay: Replay) -> Result<bool, TrackError> {
        if replay.is_empty() {
            self.last_retry = None;
            return Ok(true);
        }
        self.retry_refused_payments()?;
        let due_ids = replay.take_due_ids(&self.log.lock());
        let mut ids = &due_ids[..];
        if ids.is_empty() {
            return Ok(true);
        }
        let (has_burn_limit, start) = (self.rpc.has_burn_limit()?, Instant::now());
        while !ids.is_empty() && start.elapsed() < TIME_SLICE {
            let mut guard = self.input_locks.create_guard();
            let (mut batch, mut length) = (Vec::new(), 0);
            while batch.len() < BATCH_COUNT
                && 2 * length < MAX_BATCH_LENGTH
                && let Some(id) = ids.split_off_first()
            {
                let payment = replay.read_payment(&mut self.log.lock(), &mut guard, *id)?;
                batch.extend(payment.inspect(|payment| length += payment.bytes.len()));
            }
            let transactions = batch.iter().map(|payment| &payment.bytes[..]);
            let results = self.rpc.submit_transactions(transactions, has_burn_limit)?;
            for (Payment { id, .. }, result) in batch.into_iter().zip(results) {
                match result {
                    Ok(_) => self.log.lock().index.retry_children(id),
                    Err(error) => {
                        self.has_unlogged_conflict |= self.handle_refusal(&replay, id, &error)?
                    }
                }
            }
        }
        Ok(ids.is_empty())
    }

    /// Returns whether the cause of `error` is a conflict that the log lacks.
    fn handle_refusal(
        &self,
        replay: &Replay,
        id: Txid,
        error: &RpcError,
    ) -> Result<bool, TrackError> {
        tracing::debug!(%id, %error, "the full node refuses a logged payment");
        if error.is_low_fee() {
            replay.record_low_fee(&mut self.log.lock(), id);
            return Ok(false);
        }
        let mut conflict_ids = replay.list_mempool_conflicts(&self.log.lock(), id);
        conflict_ids.retain(|_| error.is_mempool_conflict());
        for conflict_id in &conflict_ids {
            let Some(entry) = self.rpc.fetch_mempool_entry(&conflict_id.to_string())? else {
                continue;
            };
            let is_sent_again =
                replay.is_sent_again(&self.log.lock(), id, *conflict_id, entry.time);
            if !(is_sent_again
                && self.rpc.is_in_stale_block(*conflict_id, MAX_UNCOMMITTED_COUNT)?)
            {
                replay.resolve_conflict(&mut self.log.lock(), id, *conflict_id, entry.time)?;
            }
        }
        self.log.lock().record_refusal(id, &conflict_ids);
        Ok(error.is_mempool_conflict() && conflict_ids.is_empty())
    }
}
