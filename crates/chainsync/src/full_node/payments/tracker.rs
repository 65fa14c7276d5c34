//! Keeps the log and the mempool equal: logs what only the mempool has, and replays what only the
//! log has. It has its own thread and its own calls, so it never delays a commit.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bitcoin::Txid;
use parking_lot::Mutex;

use super::ancestors::AncestorLogger;
use super::index::{ReplayState, parse_inputs};
use super::log::{FILE_NAME, LogError, Origin, PaymentBatch, PaymentLog, read_unix_time};
use super::record::Payment;
use super::scanner::BlockScanner;
use super::{EXPIRY, SubmissionLock, TrackError};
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
    submission_lock: Arc<SubmissionLock>,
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
        submission_lock: Arc<SubmissionLock>,
    ) -> Self {
        Self {
            context,
            monitor,
            rpc,
            log,
            submission_lock,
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
        let (started_at, mut start_sequence) = (Instant::now(), self.get_sequence());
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
            start_sequence = self.get_sequence();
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
        let scan_result =
            self.scanner.scan_blocks(reader, &self.log, height, Instant::now() + TIME_SLICE);
        // Before the load has ended, the listing may lack the replacement of a logged payment.
        let is_replayed = !info.is_loaded || {
            let listed_ids = listing.ids.iter().collect();
            let ids = self.select_due_payments(&listed_ids, start_sequence, is_public)?;
            self.replay_payments(&ids, &listed_ids, start_sequence)?
        };
        log_result?;
        let is_finished = scan_result? && is_replayed;
        Ok(if is_finished { listing.compute_delay(POLL_INTERVAL) } else { Duration::ZERO })
    }

    fn get_sequence(&self) -> u64 {
        self.log.lock().next_sequence.load(SeqCst)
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
            let start_sequence = self.get_sequence();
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

    /// Returns, parents first, the due payments that were logged before `start_sequence` and that
    /// `listed_ids` lacks. Removes the entries that have expired.
    ///
    /// No call evicts a transaction. So for a tombstone in the mempool, the result also has the
    /// tombstones that replaced it, unless `is_public` says that the full node would broadcast them.
    fn select_due_payments(
        &mut self,
        listed_ids: &HashSet<&Txid>,
        start_sequence: u64,
        is_public: bool,
    ) -> Result<Vec<Txid>, TrackError> {
        let (mut log, is_listed) = (self.log.lock(), |id: &Txid| listed_ids.contains(id));
        let (mut ids, mut evictor_ids, mut unblocked_ids) =
            (Vec::new(), HashSet::new(), Vec::new());
        for (&id, entry) in log.index.entries() {
            if entry.state == ReplayState::Blocked
                && !log.index.list_conflicts(id).iter().any(is_listed)
            {
                unblocked_ids.push(id);
            }
            match is_listed(&id) {
                _ if entry.sequence >= start_sequence || entry.state == ReplayState::Mined => {}
                false => ids.push(id),
                true if entry.is_replaced && !is_public => {
                    evictor_ids.extend(log.index.find_evictors(id, is_listed));
                }
                true => {}
            }
        }
        log.index.retry_payments(unblocked_ids);
        log.remove_expired(&ids, read_unix_time().saturating_sub(EXPIRY))?;
        ids.retain(|id| !log.index.is_replaced(id) || evictor_ids.contains(id));
        drop(log);
        if ids.is_empty() {
            self.last_retry = None;
            return Ok(ids);
        }
        let tip_hash = self.rpc.fetch_tip()?.hash;
        let mut log = self.log.lock();
        self.last_retry
            .take_if(|(hash, time)| *hash != tip_hash || time.elapsed() > RETRY_INTERVAL);
        if self.last_retry.is_none() {
            log.index.reset_states(ReplayState::Refused);
            self.last_retry = Some((tip_hash, Instant::now()));
        }
        ids.retain(|id| log.index.entries().get(id).is_some_and(|it| it.state == ReplayState::Due));
        Ok(log.index.sort_by_dependency(ids))
    }

    /// Submits `ids` in order, except those that have changed since `start_sequence`. Returns
    /// whether that has finished within [`TIME_SLICE`].
    fn replay_payments(
        &mut self,
        mut ids: &[Txid],
        listed_ids: &HashSet<&Txid>,
        start_sequence: u64,
    ) -> Result<bool, TrackError> {
        if ids.is_empty() {
            return Ok(true);
        }
        let (has_burn_limit, start) = (self.rpc.has_burn_limit()?, Instant::now());
        while !ids.is_empty() && start.elapsed() < TIME_SLICE {
            let _guard = self.submission_lock.blocking_write();
            let (mut batch, mut length) = (Vec::new(), 0);
            while batch.len() < BATCH_COUNT
                && 2 * length < MAX_BATCH_LENGTH
                && let Some(id) = ids.split_off_first()
            {
                let mut log = self.log.lock();
                if log.index.entries().get(id).is_some_and(|it| it.sequence < start_sequence) {
                    let payment = log.read_payment(*id).map_err(LogError::from)?;
                    batch.extend(payment.inspect(|payment| length += payment.bytes.len()));
                }
            }
            let transactions = batch.iter().map(|payment| &payment.bytes[..]);
            let results = self.rpc.submit_transactions(transactions, has_burn_limit)?;
            for (Payment { id, .. }, result) in batch.into_iter().zip(results) {
                let Err(error) = result else {
                    let index = &mut self.log.lock().index;
                    index.retry_payments(Vec::from_iter(index.iter_children(id)));
                    continue;
                };
                let mut conflicts = self.log.lock().index.list_conflicts(id);
                conflicts.retain(|id| listed_ids.contains(id) && error.is_mempool_conflict());
                let is_blocked = self.resolve_conflicts(id, &conflicts)?;
                self.has_unlogged_conflict |= error.is_mempool_conflict() && conflicts.is_empty();
                tracing::debug!(%id, %error, "the full node refuses a logged payment");
                let state = if is_blocked { ReplayState::Blocked } else { ReplayState::Refused };
                self.log.lock().index.update_entry(id, |entry| entry.state = state);
            }
        }
        Ok(ids.is_empty())
    }

    /// Orders the refused payment `id` and its `conflicts` in the mempool. Returns
    /// whether it remains a payment, and only tombstones keep it out of the mempool.
    fn resolve_conflicts(&self, id: Txid, conflicts: &BTreeSet<Txid>) -> Result<bool, TrackError> {
        for conflict in conflicts {
            if !self.log.lock().index.is_replaced(conflict)
                && let Some(entry) = self.rpc.fetch_mempool_entry(&conflict.to_string())?
            {
                self.log.lock().resolve_conflict(id, *conflict, Duration::from_secs(entry.time))?;
            }
        }
        let index = &self.log.lock().index;
        let has_only_tombstones = conflicts.iter().all(|id| index.is_replaced(id));
        Ok(!conflicts.is_empty() && has_only_tombstones && !index.is_replaced(&id))
    }
}
