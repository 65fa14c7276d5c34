//! Keeps the log and the mempool equal: logs what only the mempool has, and replays what only the
//! log has. It has its own thread and its own calls, so it never delays a commit.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::Txid;
use chainsync_core::{MemoryClass, Reservation};

use super::index::{ReplayState, parse_inputs};
use super::input_locks::InputGuard;
use super::log::{FILE_NAME, LOSS_FILE_NAME, LogError};
use super::mempool_file::purge_unlisted;
use super::observer::log_observed;
use super::order::Source;
use super::record::Payment;
use super::replay::{Refusal, Replay};
use super::scanner::BlockScanner;
use super::waiting::RefusalTexts;
use super::{Shared, TrackError};
use crate::executor::ExecutorContext;
use crate::full_node::FullNodeState;
use crate::full_node::listing::Listing;
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{
    MAX_BATCH_LENGTH, PeerInfo, RPC_VERIFY_ALREADY_IN_CHAIN, RpcClient, Tip,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Transactions in one request.
const BATCH_COUNT: usize = 100;
/// Most time for scanning blocks, and again for replay, between two listings.
const TIME_SLICE: Duration = Duration::from_secs(1);
/// A refused payment is replayed at each new tip, and after this time for any other cause.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Any failure is reported once the full node has answered only the first calls of each poll for this long.
const PARTIAL_POLL_TIMEOUT: Duration = Duration::from_secs(8);
/// Most listings for one capture. Steady payments would never end them.
const MAX_LISTING_COUNT: usize = 4;

/// Which of the listed transactions to log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Selection {
    All,
    /// Those that spend an input of a logged payment.
    Conflicts,
}

/// A listing of which the log lacks some transactions. Those need not be read again.
struct Search {
    selection: Selection,
    sorted_ids: Vec<Txid>,
    /// The memory of the index afterwards. With less, there may be room for more.
    index_bytes: usize,
    _reservation: Reservation,
}

pub(super) struct PaymentTracker {
    context: Arc<ExecutorContext>,
    shared: Arc<Shared>,
    rpc: RpcClient,
    scanner: BlockScanner,
    /// The full node's tip when the refused payments last became due, and that time.
    last_retry: Option<(Tip, Instant)>,
    refusal_texts: RefusalTexts,
    /// Whether a conflict that the log lacks may be why the full node has refused a payment.
    needs_search: bool,
    last_search: Option<Search>,
    /// Whether the full node has answered the first calls of this poll, so its state may show no failure.
    has_reply: bool,
}

impl PaymentTracker {
    pub(super) fn new(context: Arc<ExecutorContext>, shared: Arc<Shared>, rpc: RpcClient) -> Self {
        Self {
            context,
            shared,
            rpc,
            scanner: BlockScanner::default(),
            last_retry: None,
            refusal_texts: RefusalTexts::default(),
            needs_search: false,
            last_search: None,
            has_reply: false,
        }
    }

    /// Polls until the node stops.
    pub(super) fn run(mut self) {
        let mut first_failure_at = None;
        while !self.context.link.get_directive().is_stopping {
            let (started_at, result) = (Instant::now(), self.poll_mempool());
            let delay = *result.as_ref().unwrap_or(&POLL_INTERVAL);
            let (error, has_reply) = (result.err(), std::mem::take(&mut self.has_reply));
            first_failure_at = (has_reply && error.is_some())
                .then(|| first_failure_at.unwrap_or_else(Instant::now));
            let is_lasting = first_failure_at.is_some_and(|it| it.elapsed() > PARTIAL_POLL_TIMEOUT);
            if let Some(error) = error.as_ref().filter(|error| !error.is_transient()) {
                self.last_retry = None;
                if error.is_reported() {
                    self.shared.monitor.capture.record_capture(started_at);
                } else {
                    // The full node may be restarting, and then loads payments that the log lacks.
                    self.shared.gate.set_open(false);
                }
            }
            if !self.context.link.get_directive().is_stopping {
                self.report_state(
                    error.filter(|it| is_lasting || (it.is_reported() && !it.is_transient())),
                );
            }
            self.shared.monitor.capture.wait_for_request(started_at, delay);
        }
    }

    fn report_state(&self, error: Option<TrackError>) {
        let mut log = self.shared.log.lock();
        let failure = match (log.maintain_file(), error) {
            (Err(error), _) => Some(format!("cannot write {FILE_NAME}: {error}")),
            (_, Some(error)) => Some(error.to_string()),
            _ => log.has_lost_records.then(|| {
                format!(
                    "{FILE_NAME} has lost both copies of a record; send each uncommitted payment that \
                     is not replaced to the endpoint again, load each wallet of the full node, wait \
                     for a block, and then delete {LOSS_FILE_NAME} in data_directory"
                )
            }),
        };
        let failure = failure.or_else(|| {
            let cause = log.save_failure.as_ref()?;
            Some(format!(
                "no replacement is acknowledged until the full node can write mempool.dat; it {cause}"
            ))
        });
        let (count, waiting) =
            (log.index.count_payments(), self.refusal_texts.describe_waiting(&log.index));
        drop(log);
        self.shared.monitor.update_status(|status| {
            let status = &mut status.transactions;
            if let Some(failure) = failure.as_ref().filter(|_| status.log_failure.is_none()) {
                tracing::error!("payments are not protected: {failure}");
            }
            if let Some(reason) = waiting.1.as_ref().filter(|_| status.waiting_count == 0) {
                tracing::warn!(count = waiting.0, "logged payments wait: {reason}");
            }
            (status.logged_count, status.log_failure) = (count, failure);
            (status.waiting_count, status.waiting_reason) = waiting;
        });
    }

    /// Returns the time until the next poll.
    fn poll_mempool(&mut self) -> Result<Duration, TrackError> {
        let shared = self.shared.clone();
        let Shared { log, monitor, gate, reader, .. } = &*shared;
        let (started_at, mut start_sequence) = (Instant::now(), log.lock().get_sequence());
        if gate.follow_restart(&self.rpc)? {
            self.last_retry = None;
        }
        let info = self.rpc.fetch_mempool_info()?;
        self.has_reply = true;
        let has_payments = log.lock().index.count_payments() > 0;
        if !info.is_loaded {
            gate.set_open(false);
            self.last_retry = None;
        } else if !has_payments {
            self.open_gate()?;
        }
        log.lock().is_catching_up = !gate.is_open();
        let is_requested = monitor.capture.is_requested();
        let needs_listing = is_requested || has_payments;
        // With peers of its own, its mempool is the whole network's.
        let is_public = (needs_listing || info.size > 0)
            && self.rpc.fetch_peers()?.iter().any(PeerInfo::takes_transactions);
        let (mut listing, mut log_result) = (Listing::default(), Ok(false));
        let mut needs_ancestors = is_requested;
        let is_needed = needs_listing || (info.size > 0 && !is_public);
        let is_searched = !is_public || self.needs_search || {
            log.lock().index.entries().values().any(|it| it.state == ReplayState::Underpaid)
        };
        self.last_search.take_if(|_| !is_searched);
        for _ in (0..MAX_LISTING_COUNT).filter(|_| is_needed) {
            let expected_count = info.size.max(listing.ids.len());
            drop(listing);
            start_sequence = log.lock().get_sequence();
            listing = Listing::fetch(&self.rpc, &reader.memory, expected_count)?;
            log_result = match (is_public, is_searched) {
                (false, _) => self.log_new_payments(&listing.ids, Selection::All),
                (true, true) => self.log_new_payments(&listing.ids, Selection::Conflicts),
                (true, false) => Ok(false),
            };
            self.needs_search &= log_result.is_err();
            if let Ok(_) | Err(TrackError::Log(_)) = log_result {
                log.lock().is_full = log_result.is_err();
            }
            if std::mem::take(&mut needs_ancestors) && log.lock().index.count_payments() > 0 {
                self.log_mined_ancestors()?;
                continue;
            }
            if !matches!(log_result, Ok(true)) || !is_requested {
                break;
            }
        }
        // A full log still needs its replay and its removals.
        if matches!(log_result, Err(TrackError::Rpc(_) | TrackError::Changed)) {
            return log_result.and(Ok(POLL_INTERVAL));
        }
        if info.is_loaded {
            monitor.capture.record_capture(started_at);
        }
        let (height, deadline) =
            (monitor.get_position().connected_height, Instant::now() + TIME_SLICE);
        let scan_result = self.scanner.scan_blocks(&shared, &self.rpc, height, deadline);
        // Before the load has ended, the listing may lack the replacement of a logged payment.
        let mut is_replayed = true;
        if info.is_loaded {
            let mut replay = Replay::new(&mut log.lock(), &listing.ids, start_sequence, is_public)?;
            is_replayed = self.replay_payments(&mut replay, is_searched)?;
            if replay.is_complete(&log.lock()) && !matches!(scan_result, Ok(false)) {
                self.open_gate()?;
            }
            // The status shows a failure, and the next poll repeats the call.
            purge_unlisted(&self.rpc, log).ok();
        }
        log_result?;
        let is_finished = scan_result? && is_replayed;
        Ok(if is_finished { listing.compute_delay(POLL_INTERVAL) } else { Duration::ZERO })
    }

    /// Must follow a whole replay. The gate stays closed while the full node lacks blocks that may
    /// spend a wallet's coins, or that a refused payment may need.
    fn open_gate(&self) -> Result<(), TrackError> {
        let Shared { log, monitor, gate, reader, .. } = &*self.shared;
        if gate.is_open() {
            return Ok(());
        }
        let mut min_height =
            reader.read_store(|store| Ok(store.get_commit_state().committed.height))?;
        let has_refusal =
            log.lock().index.entries().values().any(|it| it.state == ReplayState::Refused);
        let is_stuck =
            matches!(monitor.get_state(), FullNodeState::Rejecting | FullNodeState::Forked);
        let height = match &self.last_retry {
            Some((tip, _)) if has_refusal && !is_stuck => {
                min_height = min_height.max(monitor.get_offer().downloaded_height);
                tip.height
            }
            _ => self.rpc.fetch_tip()?.height,
        };
        gate.set_open(height >= min_height);
        Ok(())
    }

    /// Does for the payments that bypass the endpoint what that does before each acknowledgment.
    fn log_mined_ancestors(&self) -> Result<(), TrackError> {
        let Shared { log, ancestors, input_locks, .. } = &*self.shared;
        ancestors.log_mined_ancestors(&self.rpc, &input_locks.create_guard())?;
        Ok(log.lock().sync_records().map_err(LogError::from)?)
    }

    /// Returns whether any of `listed_ids` was new. Skips those whose inputs are locked.
    fn log_new_payments(
        &mut self,
        listed_ids: &[Txid],
        selection: Selection,
    ) -> Result<bool, TrackError> {
        let Shared { log, input_locks, reader, .. } = &*self.shared;
        let index_bytes = log.lock().index.memory_bytes();
        self.last_search.take_if(|it| {
            it.selection != selection
                || (selection == Selection::All && index_bytes < it.index_bytes)
        });
        let searched_ids = self.last_search.as_ref().map_or(&[][..], |it| &it.sorted_ids);
        let is_new =
            |id: &Txid| searched_ids.binary_search(id).is_err() && log.lock().is_unordered(id);
        let mut is_full = selection == Selection::All && self.last_search.is_some();
        let ids: Vec<_> = listed_ids.iter().copied().filter(is_new).collect();
        if !ids.is_empty() {
            // A full node that has lost blocks accepts payments which the log has already settled.
            let height = self.rpc.fetch_tip()?.height;
            log.lock().request_rescan(height);
        }
        let (mut remaining, mut batch_count, mut skipped_ids) =
            (&ids[..], BATCH_COUNT, HashSet::new());
        while !remaining.is_empty() {
            let (batch, rest) = remaining.split_at(batch_count.min(remaining.len()));
            let transactions = match self.rpc.fetch_transactions(batch, None) {
                Err(RpcError::Unreachable(_)) if batch.len() > 1 => {
                    batch_count = batch.len() / 2;
                    continue;
                }
                result => result?,
            };
            let (mut guard, mut payments) = (input_locks.create_guard(), Vec::new());
            for (id, bytes) in transactions {
                let inputs = parse_inputs(&bytes);
                if !guard.try_extend(&inputs) {
                    skipped_ids.insert(id);
                } else if selection == Selection::All
                    || !log.lock().index.find_conflicts(id, &inputs).is_empty()
                {
                    payments.push((Payment { id, bytes }, Source::Listing));
                }
            }
            log_observed(&self.rpc, log, &payments)?;
            let index = &log.lock().index;
            for (Payment { id, bytes }, _) in payments {
                match index.entries().contains_key(&id) {
                    true => {}
                    false if index.find_conflicts(id, &parse_inputs(&bytes)).is_empty() => {
                        is_full = true
                    }
                    // A later poll orders it.
                    false => _ = skipped_ids.insert(id),
                }
            }
            remaining = rest;
        }
        let mut log = log.lock();
        self.last_search = None;
        if (is_full || selection == Selection::Conflicts)
            && let Some(_reservation) =
                reader.memory.try_reserve(MemoryClass::Auxiliary, size_of_val(listed_ids))
        {
            let mut sorted_ids = listed_ids.to_vec();
            sorted_ids.retain(|id| !skipped_ids.contains(id));
            sorted_ids.sort_unstable();
            let index_bytes = log.index.memory_bytes();
            self.last_search = Some(Search { selection, sorted_ids, index_bytes, _reservation });
        }
        log.sync_records().map_err(LogError::from)?;
        if is_full {
            return Err(LogError::NoMemory { count: log.index.entries().len() }.into());
        }
        Ok(!ids.is_empty())
    }

    /// Makes the refused payments due if the tip has changed, or after [`RETRY_INTERVAL`].
    fn retry_refused_payments(&mut self) -> Result<(), TrackError> {
        let tip = self.rpc.fetch_tip()?;
        self.last_retry.take_if(|it| it.0.hash != tip.hash || it.1.elapsed() > RETRY_INTERVAL);
        if self.last_retry.is_none() {
            self.shared.log.lock().index.reset_states(ReplayState::is_refused);
            (self.last_retry, self.refusal_texts) =
                (Some((tip, Instant::now())), RefusalTexts::default());
        }
        Ok(())
    }

    /// Submits the due payments in order. Returns whether that has finished within [`TIME_SLICE`].
    fn replay_payments(
        &mut self,
        replay: &mut Replay,
        is_searched: bool,
    ) -> Result<bool, TrackError> {
        if replay.is_empty() {
            self.last_retry = None;
            return Ok(true);
        }
        self.retry_refused_payments()?;
        let Shared { log, input_locks, ancestors, .. } = &*self.shared;
        let due_ids = replay.list_due_ids(&log.lock());
        let mut ids = &due_ids[..];
        if ids.is_empty() {
            return Ok(true);
        }
        let (has_burn_limit, start) = (self.rpc.has_burn_limit()?, Instant::now());
        let mut has_packages = true;
        while !ids.is_empty() && start.elapsed() < TIME_SLICE {
            let mut guard = input_locks.create_guard();
            let (mut batch, mut length, mut errors) = (Vec::new(), 0, Vec::new());
            while batch.len() < BATCH_COUNT
                && 2 * length < MAX_BATCH_LENGTH
                && let Some(id) = ids.split_off_first()
            {
                let payment = replay.read_payment(&mut log.lock(), &mut guard, *id)?;
                batch.extend(payment.inspect(|payment| length += payment.bytes.len()));
            }
            let transactions = batch.iter().map(|payment| &payment.bytes[..]);
            let results = self.rpc.submit_transactions(transactions, has_burn_limit)?;
            for (Payment { id, .. }, result) in batch.into_iter().zip(results) {
                match result {
                    Ok(_) => replay.record_acceptance(&mut log.lock(), id),
                    Err(error) => errors.push((id, error)),
                }
            }
            // This only keeps mined payments out of the status, so it may fail.
            let find_mined = || ancestors.find_mined(&self.rpc, errors.iter().map(|it| it.0)).ok();
            let mined_ids = (!errors.is_empty()).then(find_mined).flatten().unwrap_or_default();
            for (id, error) in errors.iter().map(|(id, error)| (*id, error)) {
                tracing::debug!(%id, %error, "the full node refuses a logged payment");
                let refusal = match error {
                    RpcError::Refused { code: RPC_VERIFY_ALREADY_IN_CHAIN, .. } => Refusal::Mined,
                    _ if mined_ids.contains(&id) => Refusal::Mined,
                    _ if error.is_low_fee() => Refusal::LowFee,
                    _ if error.is_mempool_conflict() => Refusal::Conflict,
                    _ => Refusal::Other,
                };
                if refusal != Refusal::Mined {
                    self.refusal_texts.record_text(id, error);
                }
                self.needs_search |=
                    replay.record_refusal(&mut log.lock(), id, refusal, is_searched);
            }
            for (id, _) in errors {
                has_packages = has_packages && self.replay_package(replay, &mut guard, id)?;
            }
        }
        Ok(ids.is_empty())
    }

    /// Submits the refused `id` together with its parents, if it may pay for them. Returns `false` if
    /// the full node takes no packages.
    fn replay_package(
        &self,
        replay: &mut Replay,
        guard: &mut InputGuard,
        id: Txid,
    ) -> Result<bool, TrackError> {
        let log = &self.shared.log;
        let Some(package) = replay.read_package(&mut log.lock(), guard, id)? else {
            return Ok(true);
        };
        let result = self.rpc.submit_package(package.iter().map(|payment| &payment.bytes[..]))?;
        for Payment { id, .. } in package.into_iter().filter(|_| result == Some(true)) {
            let mut log = log.lock();
            log.index.retry_payments([id]);
            replay.record_acceptance(&mut log, id);
        }
        Ok(result.is_some())
    }
}
