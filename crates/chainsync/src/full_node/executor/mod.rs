//! The executor's thread of a sidecar: reports to the coordinator what the full node has done.

mod branches;
mod marks;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chainsync_core::{BlockId, Event, Storage, Work};
use chainsync_store::Genesis;

use super::fork::{Fork, ForkTimer};
use super::prober::{LostReplyDetector, Prober};
use super::reply::RpcError;
use super::retention::{FlushNeed, Retention};
use super::rpc::{RpcClient, Tip, list_nonces};
use super::silence::SilenceDetector;
use super::status::Offer;
use super::{FullNode, FullNodeMonitor, FullNodeState};
use crate::executor::ExecutorContext;
use crate::input::InputSender;
use crate::reader::LoadError;
use crate::{Acknowledgement, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Most time for the probes of one poll.
const MAX_SWEEP_TIME: Duration = Duration::from_millis(200);
/// A synced full node may take this long to connect new blocks before it counts as behind.
const MAX_SYNCED_LAG: Duration = Duration::from_secs(5);
/// Time between checks whether the same client of the listener is the full node.
const IDENTIFICATION_INTERVAL: Duration = Duration::from_secs(1);
/// If the full node is this many blocks ahead of the download, the commit record rolls forward.
const MIN_SKIPPED_COUNT: u64 = 256;
/// Most header records in one read.
const MAX_READ_COUNT: usize = 1024;
const IMPORT_DETAIL: &str = "the full node is connecting the blocks on its own disk";

/// Why a poll ended early.
#[derive(Debug)]
enum PollError {
    /// The full node is unusable. The text completes "the full node at ADDRESS".
    FullNode(String),
    /// The same, but only if it lasts.
    Transient(String),
    /// The next poll tries again.
    Store(LoadError),
}

impl From<RpcError> for PollError {
    fn from(error: RpcError) -> Self {
        match error.is_transient() {
            true => Self::Transient(error.to_string()),
            false => Self::FullNode(error.to_string()),
        }
    }
}

impl From<LoadError> for PollError {
    fn from(error: LoadError) -> Self {
        Self::Store(error)
    }
}

/// Sends the coordinator the same events as the thread of an [`crate::Executor`]. It is not one
/// itself, because it needs no bodies and also gives verdicts on blocks above the commit limit.
pub(crate) struct FullNodeExecutor {
    context: Arc<ExecutorContext>,
    monitor: Arc<FullNodeMonitor>,
    rpc: RpcClient,
    /// Bound to the session of the last poll.
    inputs: InputSender,
    /// What that session's coordinator has been told. `None` until it has a position.
    acknowledged: Option<Acknowledgement>,
    retention: Retention,
    /// Whether a flush was due at the previous poll.
    was_flush_due: bool,
    /// The full node's tip at the last flush.
    flushed_hash: Option<String>,
    prober: Prober,
    lost_replies: LostReplyDetector,
    silence: SilenceDetector,
    /// The block of the last verdict.
    rejected_block: Option<BlockId>,
    /// Set if the sidecar still offers `rejected_block` after its verdict.
    rejection_detail: Option<String>,
    /// The block of the last refusal, until the full node no longer refuses it.
    refused_block: Option<BlockId>,
    /// The last probed block that the full node was not downloading, and why.
    idle_cause: Option<(u64, &'static str)>,
    fork_timer: ForkTimer,
    /// Whether the previous poll has called `reconsiderblock`.
    has_cleared_marks: bool,
    /// The last client that was looked up among the full node's connections, and when.
    identification: Option<(u64, Instant)>,
    /// An offered height that the full node has yet to reach, and when it was offered.
    target: Option<(u64, Instant)>,
    /// The full node has connected all that was offered at this time.
    caught_up_at: Option<Instant>,
    /// The total work of the full node's tip at the last poll.
    tip_work: Work,
    /// The first poll with a synced sidecar, since either process started.
    first_synced_at: Option<Instant>,
    started_at: Instant,
}

impl FullNodeExecutor {
    pub(crate) fn new(
        context: Arc<ExecutorContext>,
        monitor: Arc<FullNodeMonitor>,
        node: &Node,
        full_node: FullNode,
    ) -> Self {
        Self {
            retention: Retention::for_node(node, full_node.flush_interval),
            rpc: RpcClient::new(full_node).with_monitor(monitor.clone()),
            inputs: context.reader.inputs.clone(),
            context,
            monitor,
            acknowledged: None,
            was_flush_due: false,
            flushed_hash: None,
            prober: Prober::default(),
            lost_replies: LostReplyDetector::default(),
            silence: SilenceDetector::default(),
            rejected_block: None,
            rejection_detail: None,
            refused_block: None,
            idle_cause: None,
            fork_timer: ForkTimer::default(),
            has_cleared_marks: false,
            identification: None,
            target: None,
            caught_up_at: None,
            tip_work: Work::ZERO,
            first_synced_at: None,
            started_at: Instant::now(),
        }
    }

    /// Polls the full node until the node stops.
    pub(crate) fn run(mut self) {
        let (context, monitor) = (self.context.clone(), self.monitor.clone());
        let ExecutorContext { link, reader, .. } = &*context;
        let mut restart_count = 0;
        loop {
            let directive = link.get_directive();
            if std::mem::replace(&mut restart_count, directive.restart_count) != restart_count {
                self.acknowledged = None;
            }
            if directive.is_stopping {
                return;
            }
            if let Some(session) = directive.session
                && self.inputs.session() != Some(session)
            {
                (self.inputs, self.acknowledged) = (self.inputs.bind_to_session(session), None);
                self.inputs
                    .send(Event::StagingQuota { bytes: self.retention.compute_staging_quota(0) });
            }
            monitor.start_poll();
            let result = match directive.session {
                Some(_) => self.poll_full_node(directive.grant.map_or(0, |grant| grant.height)),
                None => self.poll_tip(),
            };
            let mut transient_failure = None;
            match result {
                Ok(()) => {}
                Err(PollError::Transient(cause)) => {
                    transient_failure = Some(self.describe_failure(&cause));
                }
                Err(PollError::FullNode(cause)) => self.report_failure(&cause),
                Err(PollError::Store(error)) => reader.report_error(&error),
            }
            monitor.finish_poll(transient_failure);
            match monitor.get_state() {
                FullNodeState::Behind => std::thread::sleep(POLL_INTERVAL),
                _ => link.wait_for_change(directive, IDLE_POLL_INTERVAL),
            }
        }
    }

    /// Keeps the status current while the store is unusable.
    fn poll_tip(&self) -> Result<(), PollError> {
        let (tip, offer) = (self.rpc.fetch_tip()?, self.monitor.get_offer());
        let state = match offer.tip.height > 0
            && tip.hash == self.context.reader.chain.format_hash(&offer.tip.hash)
        {
            true => FullNodeState::Synced,
            false => FullNodeState::Behind,
        };
        self.publish_state(&tip, state, None);
        Ok(())
    }

    /// `granted_height` was read before the main log is. No reorg replaces a granted block, so one
    /// that is not above a block of the full node's chain is on that chain too.
    fn poll_full_node(&mut self, granted_height: u64) -> Result<(), PollError> {
        let tip = self.rpc.fetch_tip()?;
        self.retention.record_poll(self.started_at.elapsed(), tip.height);
        let offer = self.monitor.get_offer();
        let common = self.find_common_block(&tip)?;
        self.publish_position(&tip, common);
        self.identify_connection()?;
        self.identify_dialed_peers()?;
        let awaited_height = self.find_awaited_height(&tip, common, offer)?;
        self.inputs.send(Event::Validated {
            block: common,
            work: tip.parse_work(),
            awaited_height,
        });
        let fork = Fork::find(tip.height, common.height, &offer);
        let is_far_ahead = |executed_height: u64| {
            let stored_height = offer.downloaded_height.max(executed_height);
            common.height.min(offer.commit_limit) >= stored_height + MIN_SKIPPED_COUNT
        };
        let offered_work = self.context.reader.read_headers(offer.tip.height, 1)?.get(0).total_work;
        let is_tied = tip.parse_work() == offered_work && common.height >= offer.commit_limit;
        // Lost blocks were offered long ago, and no poll need have failed during a restart.
        if tip.parse_work() < std::mem::replace(&mut self.tip_work, tip.parse_work()) {
            (self.target, self.caught_up_at) = (None, None);
        }
        // A start begins the grace periods of a lag and of a fork again, though either may be old.
        let is_confirmed = (offer.is_synced && common.height >= offer.tip.height && fork.is_none())
            || self.first_synced_at.is_some_and(|time| time.elapsed() >= MAX_SYNCED_LAG);
        let is_synced =
            self.update_lag(if is_tied { offer.tip.height } else { common.height }, offer);
        match self.acknowledged {
            Some(previous @ Acknowledgement { executed_height, .. })
                if common.height >= executed_height && !is_far_ahead(executed_height) =>
            {
                let height = common.height.min(granted_height).max(executed_height);
                self.acknowledge_blocks(
                    previous,
                    height,
                    is_synced && height >= offer.commit_limit,
                )?;
                let connected_height = (awaited_height - 1).min(offer.downloaded_height);
                self.update_staging_quota(height..connected_height, offer)?;
            }
            // Its position would make a pruned sidecar download blocks that the full node has.
            _ if self.rpc.is_importing(&tip)? => {
                // What it has flushed is no longer known.
                (self.acknowledged, self.caught_up_at) = (None, None);
                self.publish_state(&tip, FullNodeState::Behind, Some(IMPORT_DETAIL.into()));
                return Ok(());
            }
            _ => self.report_position(&tip, common, offer)?,
        }
        self.context.reader.cache.lock().advance(common.height, false);
        // `reconsiderblock` also clears the marks of withdrawn descendants.
        let fork = (self.fork_timer.update(self.started_at.elapsed(), fork))
            .or(fork.filter(|_| self.has_cleared_marks));
        self.has_cleared_marks = false;
        // A full node leaves a lighter branch by itself, once it has the offered blocks.
        let is_stuck = !is_synced && tip.parse_work() >= offered_work;
        let fork_detail =
            match fork.filter(|fork| fork.is_overruled || !fork.is_conflict || is_stuck) {
                Some(fork) => self.resolve_fork(fork, &tip, offer)?,
                None => None,
            };
        let (state, detail) = self.find_state(common.height, is_synced, fork_detail);
        self.publish_state(&tip, state, detail);
        self.first_synced_at = self.first_synced_at.or(offer.is_synced.then(Instant::now));
        if is_confirmed {
            self.monitor.set_confirmed(true);
        }
        self.probe_blocks(common, &tip, offer)
    }

    /// Tells the listener how far the full node is.
    fn publish_position(&self, tip: &Tip, common: BlockId) {
        let hash = self.context.reader.chain.parse_hash(&tip.hash).ok();
        self.monitor.update_position(|position| {
            (position.connected_height, position.is_initial_sync) =
                (common.height, tip.is_initial_sync);
            position.tip = hash.map(|hash| BlockId { height: tip.height, hash });
        });
    }

    /// One probe may advance a full node on the offered chain. One on another branch gets many, since
    /// it stays there until all blocks up to the invalid one were probed.
    fn probe_blocks(&mut self, common: BlockId, tip: &Tip, offer: Offer) -> Result<(), PollError> {
        // A submitted block can start the reorg.
        if tip.height > common.height && self.monitor.capture.delay_reorg(true) {
            return Ok(());
        }
        let (start, unconnected) = (Instant::now(), common.height + 1..=offer.downloaded_height);
        while let Some(height) =
            self.prober.select_height(self.started_at.elapsed(), unconnected.clone())
        {
            self.probe_block(height, tip, offer)?;
            if tip.height == common.height
                || start.elapsed() >= MAX_SWEEP_TIME
                || self.monitor.get_offer().tip != offer.tip
            {
                break;
            }
        }
        Ok(())
    }

    /// Tells the listener which of its clients is the full node.
    fn identify_connection(&mut self) -> Result<(), RpcError> {
        let Some(nonce) = self.monitor.get_unknown_client() else { return Ok(()) };
        let is_due = |(previous, time): (u64, Instant)| {
            previous != nonce || time.elapsed() >= IDENTIFICATION_INTERVAL
        };
        if self.identification.is_none_or(is_due) {
            let nonces = list_nonces(&self.rpc.fetch_peers()?);
            self.monitor.update_position(|position| position.nonces = nonces);
            self.identification = Some((nonce, Instant::now()));
        }
        Ok(())
    }

    fn identify_dialed_peers(&self) -> Result<(), RpcError> {
        if self.monitor.dialed_peers.lock().needs_listing() {
            self.rpc.fetch_and_record_peers(&self.monitor)?;
        }
        Ok(())
    }

    /// Returns the highest block of the main log that the full node has connected.
    fn find_common_block(&self, tip: &Tip) -> Result<BlockId, PollError> {
        let reader = &self.context.reader;
        let main_height = reader.read_store(|store| Ok(store.get_header_count() - 1))?;
        let find_match = |height| {
            let block = self.read_block_id(height)?;
            let hash = match height == tip.height {
                true => Some(tip.hash.clone()),
                false => self.rpc.fetch_hash(height)?,
            };
            Ok::<_, PollError>(
                (hash == Some(reader.chain.format_hash(&block.hash))).then_some(block),
            )
        };
        search_downward(main_height.min(tip.height), find_match)?.ok_or_else(|| {
            let expected = reader.chain.format_hash(&Genesis::from_chain(&*reader.chain).hash);
            PollError::FullNode(format!("is on another network: its genesis is not {expected}"))
        })
    }

    /// Returns the height up to which the full node needs bodies before it connects one. On another
    /// branch, those must outweigh that branch.
    fn find_awaited_height(
        &self,
        tip: &Tip,
        common: BlockId,
        offer: Offer,
    ) -> Result<u64, LoadError> {
        let find_lighter = |height| {
            let work = self.context.reader.read_headers(height, 1)?.get(0).total_work;
            Ok::<_, LoadError>((work <= tip.parse_work()).then_some(height))
        };
        let height = match tip.height > common.height {
            true => search_downward(offer.tip.height, find_lighter)?,
            false => None,
        };
        Ok(height.filter(|height| *height < offer.tip.height).unwrap_or(common.height) + 1)
    }

    fn is_on_main(&self, block: BlockId) -> bool {
        self.read_block_id(block.height).ok() == Some(block)
    }

    fn read_block_id(&self, height: u64) -> Result<BlockId, LoadError> {
        Ok(BlockId { height, hash: self.context.reader.read_headers(height, 1)?.get(0).hash })
    }

    fn format_main_hash(&self, height: u64) -> Result<String, LoadError> {
        Ok(self.context.reader.chain.format_hash(&self.read_block_id(height)?.hash))
    }

    /// Tells the coordinator where the full node is, after either has started or the full node has
    /// lost blocks. A position counts as durable, and is at most the commit limit.
    fn report_position(
        &mut self,
        tip: &Tip,
        mut common: BlockId,
        offer: Offer,
    ) -> Result<(), PollError> {
        // During a needless flush, the download would fetch the blocks that this position skips.
        if self.retention.is_pruning() && self.flushed_hash.as_ref() != Some(&tip.hash) {
            common = self.flush_state()?;
        }
        let position = self.read_block_id(common.height.min(offer.commit_limit))?;
        // After a reorg in between, `position` need not be an ancestor of `common`.
        if self.read_block_id(common.height)? == common {
            self.acknowledged = Some(Acknowledgement::durable_at(position.height));
            self.prober = Prober::default();
            self.update_staging_quota(0..0, offer)?;
            self.context.link.interrupt_execution(&self.inputs, Event::ExecutorReady { position });
        }
        Ok(())
    }

    /// Reports the blocks up to `height` as executed. That makes room for further downloads, so a
    /// flush that they require comes first.
    fn acknowledge_blocks(
        &mut self,
        previous: Acknowledgement,
        height: u64,
        is_idle: bool,
    ) -> Result<(), PollError> {
        let bytes = self.sum_body_lengths(previous.executed_height, height)?;
        self.context.executed_bytes.fetch_add(bytes, Relaxed);
        self.retention.record_executed(bytes);
        let unflushed_count = height - previous.durable_height;
        let need = self.retention.find_flush_need(self.started_at.elapsed(), unflushed_count);
        // The blocks that make a flush due are granted one poll later. Their commit comes first.
        let was_due = std::mem::replace(&mut self.was_flush_due, need == FlushNeed::Due);
        if need == FlushNeed::Due && height > previous.executed_height {
            self.report_acknowledgement(height, previous.durable_height);
        }
        let is_needed = match need {
            FlushNeed::Required => true,
            FlushNeed::Due => was_due,
            FlushNeed::WhenIdle => is_idle,
            _ => false,
        };
        let flushed = is_needed.then(|| self.flush_state()).transpose()?;
        let durable_height =
            flushed.map_or(previous.durable_height, |block| block.height.min(height));
        self.report_acknowledgement(height, durable_height);
        Ok(())
    }

    fn report_acknowledgement(&mut self, height: u64, durable_height: u64) {
        let current = Acknowledgement { durable_height, ..Acknowledgement::durable_at(height) };
        *self.context.link.acknowledgement.lock() = current;
        if self.acknowledged.replace(current) != Some(current) {
            self.inputs.send(Event::Executed { height, durable_height });
        }
    }

    /// Returns the highest block of the main log that is now on the full node's disk.
    fn flush_state(&mut self) -> Result<BlockId, PollError> {
        let start = self.started_at.elapsed();
        let tip = self.rpc.flush_state()?;
        self.rpc.sync_data_directory();
        self.flushed_hash = Some(tip.hash.clone());
        self.retention.record_flush(start..self.started_at.elapsed());
        self.find_common_block(&tip)
    }

    /// The coordinator counts staged bytes from the executed height, but the lead starts at the
    /// full node's. `heights` spans from one to the other. The blocks of that span that lack their
    /// depth never count, because no commit would free their quota.
    fn update_staging_quota(&self, heights: Range<u64>, offer: Offer) -> Result<(), LoadError> {
        let confirmed_height = offer.confirmed_height.min(heights.end).max(heights.start);
        let confirmed_bytes = match self.retention.is_limited_by_disk() {
            true => self.sum_body_lengths(heights.start, confirmed_height)?,
            false => 0,
        };
        let bytes = (self.retention.compute_staging_quota(confirmed_bytes))
            .saturating_add(self.sum_body_lengths(confirmed_height, heights.end)?);
        self.inputs.send(Event::StagingQuota { bytes });
        Ok(())
    }

    /// Sums the stored bodies above `base_height` and up to `last_height`.
    fn sum_body_lengths(&self, base_height: u64, last_height: u64) -> Result<u64, LoadError> {
        let reader = &self.context.reader;
        let sum_from = |first_height: u64| {
            let count = MAX_READ_COUNT.min((last_height + 1 - first_height) as usize);
            let records = reader.read_headers(first_height, count)?;
            let lengths =
                reader.read_store(|store| Ok(store.find_bodies(first_height, &records)?))?;
            Ok(lengths.into_iter().flatten().map(u64::from).sum::<u64>())
        };
        (base_height + 1..=last_height).step_by(MAX_READ_COUNT).map(sum_from).sum()
    }

    /// Returns whether the full node, which has the offered blocks up to `height`, keeps up.
    fn update_lag(&mut self, height: u64, offer: Offer) -> bool {
        let current = (offer.tip.height.max(1), Instant::now());
        let previous = *self.target.get_or_insert(current);
        if let Some((_, time)) = [current, previous].into_iter().find(|target| height >= target.0) {
            (self.target, self.caught_up_at) = (None, Some(time));
        }
        self.caught_up_at.is_some_and(|time| time.elapsed() < MAX_SYNCED_LAG)
    }

    fn find_state(
        &mut self,
        common_height: u64,
        is_synced: bool,
        fork_detail: Option<String>,
    ) -> (FullNodeState, Option<String>) {
        let is_offered = |block: BlockId| block.height > common_height && self.is_on_main(block);
        if !self.rejected_block.is_some_and(is_offered) {
            (self.rejected_block, self.rejection_detail) = (None, None);
        }
        self.idle_cause.take_if(|(height, _)| *height <= common_height);
        let idle_detail = self.idle_cause.map(|(_, cause)| cause.into());
        match (&self.rejection_detail, fork_detail) {
            (Some(detail), _) => (FullNodeState::Rejecting, Some(detail.clone())),
            (None, Some(detail)) => (FullNodeState::Forked, Some(detail)),
            (None, None) if is_synced => (FullNodeState::Synced, idle_detail),
            (None, None) => (FullNodeState::Behind, idle_detail),
        }
    }

    fn publish_state(&self, tip: &Tip, state: FullNodeState, detail: Option<String>) {
        self.monitor.update_status(|status| {
            (status.state, status.height, status.detail) = (state, Some(tip.height), detail);
        });
    }

    fn describe_failure(&self, cause: &str) -> String {
        format!("the full node at {} {cause}", self.rpc.address())
    }

    /// Keeps the acknowledged position: its durable height stays true, and the next poll shows
    /// whether the full node has lost blocks above that. A new position would cost a flush.
    fn report_failure(&mut self, cause: &str) {
        let detail = Some(self.describe_failure(cause));
        self.monitor
            .update_position(|position| (position.connected_height, position.tip) = (0, None));
        (self.caught_up_at, self.flushed_hash, self.prober) = (None, None, Prober::default());
        self.first_synced_at = None;
        self.monitor.set_confirmed(false);
        self.monitor
            .update_status(|status| (status.state, status.detail) = (FullNodeState::Down, detail));
    }
}

/// Returns the result of `find_match` at the highest height up to `max_height` that has one. Every
/// lower height must have one too. Takes one call if `max_height` matches.
fn search_downward<T, E>(
    max_height: u64,
    mut find_match: impl FnMut(u64) -> Result<Option<T>, E>,
) -> Result<Option<T>, E> {
    let (mut candidates, mut step, mut best) = (0..max_height + 1, 1u64, None);
    while !candidates.is_empty() {
        let height = candidates.end - step.min((candidates.end - candidates.start).div_ceil(2));
        match find_match(height)? {
            Some(found) => (best, candidates.start) = (Some(found), height + 1),
            None => candidates.end = height,
        }
        step = step.saturating_mul(2);
    }
    Ok(best)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_finds_every_fork_in_calls_logarithmic_in_its_depth() {
        for common_count in 0..=1001u64 {
            let mut call_count = 0;
            let result = search_downward(1000, |height| {
                call_count += 1;
                Ok::<_, ()>((height < common_count).then_some(height))
            });
            assert_eq!(result, Ok(common_count.checked_sub(1)));
            assert!(call_count <= 1 + 2 * (1002 - common_count).next_power_of_two().ilog2());
        }
    }
}
