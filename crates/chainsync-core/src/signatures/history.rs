//! The fresh heartbeats of one signer.

use std::collections::VecDeque;

use super::{Heartbeat, HeartbeatTime, SignerState};
use crate::BlockId;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result};

/// Heartbeats with different tips that wait for their headers.
const MAX_ENTRY_COUNT: usize = 8;
/// A heartbeat may precede the headers of its tip by this long.
const HEADER_TIMEOUT: Seconds = 5.0;
/// The offset of a discarded heartbeat is measured this often, and reported for this long.
const SKEW_INTERVAL: Seconds = 1.0;
const SKEW_LIFETIME: Seconds = 15.0;
/// A signer counts as lost after this long without a new heartbeat. The stall follows within 30 s.
pub(super) const ARRIVAL_TIMEOUT: Seconds = 21.0;
/// It also counts as lost this long after its last heartbeat would have arrived without a delay.
/// Both that heartbeat and the next may wait behind a large body.
const DELAY_TIMEOUT: Seconds = 2.0 * ARRIVAL_TIMEOUT;
/// The rate at which a signer's clock may fall behind without counting as a delay.
const MAX_DRIFT_RATE: f64 = 0.01;
/// The other signers have this long to reach the heights that one names. It exceeds a hold.
const AGREEMENT_TIMEOUT: Seconds = 30.0;
/// The heights of a first heartbeat have an unknown age, so all but this many blocks are due at once.
pub(super) const MAX_LAG_COUNT: u64 = 16;
/// Least time between two samples of those heights.
const SAMPLE_INTERVAL: Seconds = 1.0;

/// The heights that a heartbeat names.
#[derive(Clone, Copy, Debug)]
pub(super) struct Heights {
    pub(super) committed: u64,
    pub(super) tip: u64,
}

#[derive(Debug)]
struct Entry {
    heartbeat: Heartbeat,
    /// When its tip was first named.
    named_at: Seconds,
    received_at: Seconds,
}

/// On a fast chain the newest tip is always ahead of the headers, so older ones are kept until a
/// later one is located.
#[derive(Debug, Default)]
pub(super) struct History {
    /// Oldest first.
    entries: VecDeque<Entry>,
    /// The tip of the first entry, as of the last [`History::locate_tip`].
    node: Option<HeaderNode>,
    /// The newest later tip that is in the tree, as of the last [`History::locate_side_tip`].
    side_node: Option<HeaderNode>,
    received_at: Option<Seconds>,
    /// The least difference between the monotonic time of an arrival and the heartbeat's own time.
    min_arrival_offset: Option<Seconds>,
    /// When the signer counts as lost.
    lost_at: Seconds,
    /// Whether that is in the future, as of the last [`History::expire_by_arrival`].
    is_current: bool,
    /// The latest time of a heartbeat that was not too far ahead of the clock, and of one that was.
    /// They outlive the entries, so that a replay is never new.
    last_time: Option<HeartbeatTime>,
    last_future_time: Option<HeartbeatTime>,
    /// The highest block of the main log below the last tip that it named while synced. It outlives the entries.
    supported_block: Option<BlockId>,
    /// The same below its last located tip, unless it holds that, and whether it reports its holds.
    unheld_block: Option<(BlockId, bool)>,
    /// The lowest tip that it has named without a delay since this node started, or last heard no
    /// other signer. It outlives the entries.
    min_tip_height: Option<u64>,
    /// Named heights, each with the time from which it is due. Oldest first.
    samples: VecDeque<(Seconds, Heights)>,
    /// How far the last discarded heartbeat was ahead of the local clock, and when it arrived.
    skew: Option<(i64, Seconds)>,
}

impl History {
    pub(super) fn get_latest(&self) -> Option<&Heartbeat> {
        self.entries.back().map(|entry| &entry.heartbeat)
    }

    /// Iterates over the states, newest first.
    pub(super) fn iter_states(&self) -> impl Iterator<Item = SignerState> {
        self.entries.iter().rev().map(|entry| entry.heartbeat.state)
    }

    /// The latest heartbeat, unless its signer counts as lost.
    pub(super) fn get_current(&self) -> Option<&Heartbeat> {
        self.get_latest().filter(|_| self.is_current)
    }

    pub(super) fn is_synced(&self) -> bool {
        self.get_current().is_some_and(|heartbeat| heartbeat.state.is_synced)
    }

    /// If the signer is synced, the heights that it has named for [`AGREEMENT_TIMEOUT`].
    pub(super) fn find_due_heights(&self, now: Seconds) -> Option<Heights> {
        let state = self.get_current().filter(|it| it.state.is_synced)?.state;
        let (_, due) = self.samples.iter().rfind(|(due_at, _)| *due_at <= now)?;
        let committed = due.committed.min(state.committed.height);
        Some(Heights { committed, tip: due.tip.min(state.tip.height) })
    }

    fn record_heights(&mut self, now: Seconds, state: SignerState) {
        let subtract_lag = |count| Heights {
            committed: state.committed.height.saturating_sub(count),
            tip: state.tip.height.saturating_sub(count),
        };
        if self.get_current().is_none() {
            let min = subtract_lag(MAX_LAG_COUNT);
            self.samples.extend(self.samples.is_empty().then_some((now, min)));
            for (_, heights) in &mut self.samples {
                *heights = Heights {
                    committed: heights.committed.max(min.committed),
                    tip: heights.tip.max(min.tip),
                };
            }
        }
        let due_at = now + AGREEMENT_TIMEOUT;
        if self.samples.back().is_none_or(|(last, _)| due_at - last >= SAMPLE_INTERVAL) {
            self.samples.push_back((due_at, subtract_lag(0)));
        }
        let due_count = self.samples.partition_point(|(due_at, _)| *due_at <= now);
        self.samples.drain(..due_count.saturating_sub(1));
    }

    /// Returns the block that the signer last supported. `find_fork` maps a tip to the main log.
    pub(super) fn update_supported_block(
        &mut self,
        find_fork: impl Fn(HeaderNode) -> HeaderNode,
    ) -> Option<BlockId> {
        let node = self.node.filter(|_| self.is_synced_at_node());
        self.supported_block = node.map(|node| find_fork(node).id).or(self.supported_block);
        self.supported_block
    }

    /// Updates [`History::get_unheld_block`]. `find_fork` maps a tip to the main log.
    pub(super) fn update_unheld_block(&mut self, find_fork: impl Fn(HeaderNode) -> HeaderNode) {
        let flags = [self.entries.front(), self.entries.back()]
            .map(|entry| entry.and_then(|it| it.heartbeat.time.is_tip_held()));
        let located = self.node.map(|node| (find_fork(node).id, flags[0].is_some()));
        self.unheld_block = located.or(self.unheld_block).filter(|_| !flags.contains(&Some(true)));
    }

    pub(super) fn get_unheld_block(&self) -> Option<(BlockId, bool)> {
        self.unheld_block
    }

    pub(super) fn get_min_tip_height(&self) -> Option<u64> {
        self.min_tip_height
    }

    pub(super) fn reset_min_tip_height(&mut self) {
        self.min_tip_height = None;
    }

    pub(super) fn get_received_at(&self) -> Option<Seconds> {
        self.received_at
    }

    /// Whether `heartbeat` is worth verifying. One that is not fresh only explains a silence.
    pub(super) fn is_new(&self, now: Seconds, unix_seconds: u64, heartbeat: &Heartbeat) -> bool {
        let time = Some(heartbeat.time);
        if heartbeat.is_fresh(unix_seconds) {
            // The signer's clock and the local one may both have been corrected since.
            let max_seconds = unix_seconds.saturating_add(Heartbeat::MAX_AGE_SECONDS);
            return time > self.last_time.filter(|last| last.unix_seconds < max_seconds)
                && time > self.get_latest().map(|latest| latest.time);
        }
        self.entries.is_empty()
            && time > self.last_time
            && (heartbeat.time.unix_seconds < unix_seconds || time > self.last_future_time)
            && self.skew.is_none_or(|(_, at)| now - at >= SKEW_INTERVAL)
    }

    /// Adds a valid heartbeat for which [`History::is_new`] holds. Returns whether it is fresh.
    pub(super) fn insert(&mut self, now: Seconds, unix_seconds: u64, heartbeat: Heartbeat) -> bool {
        let is_fresh = heartbeat.is_fresh(unix_seconds);
        match is_fresh || heartbeat.time.unix_seconds < unix_seconds {
            true => self.last_time = Some(heartbeat.time),
            false => self.last_future_time = Some(heartbeat.time),
        }
        if !is_fresh {
            let offset = heartbeat.time.unix_seconds.checked_signed_diff(unix_seconds);
            self.skew = Some((offset.unwrap_or(i64::MAX), now));
            return false;
        }
        self.record_heights(now, heartbeat.state);
        // A heartbeat that was queued during an outage says nothing about the later tips.
        if self.record_arrival(now, unix_seconds, heartbeat.time.unix_seconds)
            < ARRIVAL_TIMEOUT / 2.0
        {
            let height = heartbeat.state.tip.height;
            self.min_tip_height = Some(self.min_tip_height.map_or(height, |it| it.min(height)));
        }
        let previous = self.entries.pop_back_if(|it| it.heartbeat.state.tip == heartbeat.state.tip);
        if self.entries.len() == MAX_ENTRY_COUNT {
            // The first may be located, and the second has waited longest.
            self.entries.remove(2);
        }
        let named_at = previous.map_or(now, |it| it.named_at);
        self.entries.push_back(Entry { heartbeat, named_at, received_at: now });
        true
    }

    /// Records the arrival of a fresh heartbeat that is dated `signer_seconds`. Returns its delay.
    fn record_arrival(&mut self, now: Seconds, unix_seconds: u64, signer_seconds: u64) -> Seconds {
        // The first one may be a replay, so it counts from its date.
        let age = unix_seconds.saturating_sub(signer_seconds) as f64;
        let first_age = if self.received_at.is_none() { age } else { 0.0 };
        let offset = now * (1.0 - MAX_DRIFT_RATE) - signer_seconds as f64;
        let min_offset = self.min_arrival_offset.map_or(offset, |it| it.min(offset));
        // A constant offset of a clock raises only the age, and its correction only the other term.
        let delay = age.min(offset - min_offset);
        self.lost_at = now + (ARRIVAL_TIMEOUT - first_age).min(DELAY_TIMEOUT - delay);
        (self.received_at, self.min_arrival_offset) = (Some(now - first_age), Some(min_offset));
        (self.is_current, self.skew) = (now < self.lost_at, None);
        delay
    }

    /// Returns the offset of the signer's heartbeats, if only such ones arrive that are not fresh.
    pub(super) fn get_skew(&self, now: Seconds) -> Option<i64> {
        self.skew.filter(|(_, at)| now - at < SKEW_LIFETIME).map(|(offset, _)| offset)
    }

    /// Removes the heartbeats that are no longer fresh. Returns whether there were any.
    pub(super) fn remove_expired(&mut self, unix_seconds: u64) -> bool {
        let entry_count = self.entries.len();
        self.entries.retain(|entry| entry.heartbeat.is_fresh(unix_seconds));
        self.entries.len() < entry_count
    }

    /// The same by the time since their arrival, which no offset of the clocks can extend.
    pub(super) fn expire_by_arrival(&mut self, now: Seconds) -> bool {
        self.is_current = now < self.lost_at;
        let entry_count = self.entries.len();
        self.entries.retain(|it| now - it.received_at < Heartbeat::MAX_AGE_SECONDS as f64);
        self.entries.len() < entry_count
    }

    /// Finds the newest tip that `locate` knows, and forgets the heartbeats before it.
    pub(super) fn locate_tip(
        &mut self,
        locate: impl Fn(BlockId) -> Result<Option<HeaderNode>>,
    ) -> Result<()> {
        self.node = None;
        for index in (0..self.entries.len()).rev() {
            self.node = locate(self.entries[index].heartbeat.state.tip)?;
            if self.node.is_some() {
                self.entries.drain(..index);
                break;
            }
        }
        Ok(())
    }

    /// Finds the newest tip that `locate` knows and [`History::locate_tip`] has passed over.
    pub(super) fn locate_side_tip(
        &mut self,
        locate: impl Fn(BlockId) -> Result<Option<HeaderNode>>,
    ) -> Result<()> {
        let mut entries = self.entries.iter().skip(usize::from(self.node.is_some())).rev();
        self.side_node =
            entries.find_map(|it| locate(it.heartbeat.state.tip).transpose()).transpose()?;
        Ok(())
    }

    pub(super) fn get_side_node(&self) -> Option<HeaderNode> {
        self.side_node
    }

    /// The newest tip, if no branch has it.
    pub(super) fn get_missing_tip(&self) -> Option<BlockId> {
        let [_, newest] = self.get_unlocated_tips()?;
        self.side_node.is_none_or(|node| node.id != newest).then_some(newest)
    }

    /// The newest located tip.
    pub(super) fn get_node(&self) -> Option<HeaderNode> {
        self.node
    }

    /// When the signer last named that tip, by its own clock.
    pub(super) fn get_node_time(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.heartbeat.time.unix_seconds)
    }

    /// Whether the signer was synced at that tip, and in its latest heartbeat.
    pub(super) fn is_synced_at_node(&self) -> bool {
        let entries = [self.entries.front(), self.entries.back()];
        entries.iter().all(|entry| entry.is_some_and(|it| it.heartbeat.state.is_synced))
    }

    /// The oldest and the newest of the tips after that one.
    pub(super) fn get_unlocated_tips(&self) -> Option<[BlockId; 2]> {
        let oldest = self.entries.get(usize::from(self.node.is_some()))?;
        Some([oldest, self.entries.back()?].map(|entry| entry.heartbeat.state.tip))
    }

    /// Whether a tip has waited for its headers for longer than [`HEADER_TIMEOUT`].
    pub(super) fn is_overdue(&self, now: Seconds) -> bool {
        let oldest = self.entries.get(usize::from(self.node.is_some()));
        oldest.is_some_and(|entry| now - entry.named_at > HEADER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LogId, PublicKey, Work};

    fn build_heartbeat(unix_seconds: u64, height: u64) -> Heartbeat {
        let tip = BlockId { height, ..BlockId::default() };
        Heartbeat {
            signer: PublicKey([0; 32]),
            time: HeartbeatTime { unix_seconds, sequence: 0 },
            state: SignerState { tip, ..SignerState::default() },
            signature: [0; 64],
        }
    }

    fn locate_up_to(history: &mut History, max_height: u64) -> Option<u64> {
        let create_node = |id| HeaderNode { log: LogId::MAIN, id, work: Work::ZERO };
        history.locate_tip(|id| Ok((id.height <= max_height).then(|| create_node(id)))).unwrap();
        history.get_node().map(|node| node.id.height)
    }

    #[test]
    fn older_tip_counts_until_a_newer_one_is_located_or_it_expires() {
        let mut history = History::default();
        (0..20).for_each(|step| {
            assert!(history.insert(0.0, 1000, build_heartbeat(1000 + step, step)))
        });
        assert_eq!(history.entries.len(), MAX_ENTRY_COUNT);
        assert_eq!(
            [0, 1, 17].map(|height| locate_up_to(&mut history, height)),
            [0, 1, 17].map(Some)
        );
        assert_eq!([5.0, 5.1].map(|now| history.is_overdue(now)), [false, true]);
        assert!(history.remove_expired(1077));
        assert_eq!(locate_up_to(&mut history, 17), None);
    }

    #[test]
    fn first_heartbeat_at_the_arrival_timeout_is_not_current() {
        for now in (0..1000).map(|milliseconds| f64::from(milliseconds) / 1000.0) {
            let mut history = History::default();
            history.insert(now, 1000 + ARRIVAL_TIMEOUT as u64, build_heartbeat(1000, 1));
            assert_eq!(history.get_current(), None, "at {now} s");
        }
    }

    #[test]
    fn replayed_or_skewed_heartbeat_never_becomes_the_latest() {
        let mut history = History::default();
        assert!(!history.insert(0.0, 1000, build_heartbeat(1060, 1)));
        assert_eq!((history.get_latest(), history.get_skew(1.0)), (None, Some(60)));
        assert!(history.insert(1.0, 1000, build_heartbeat(1000, 1)));
        let is_new = |unix_seconds| history.is_new(9.0, 1000, &build_heartbeat(unix_seconds, 2));
        assert_eq!([999, 1000, 1001, 1060].map(is_new), [false, false, true, false]);
        assert_eq!(history.get_skew(1.0), None);
    }
}
