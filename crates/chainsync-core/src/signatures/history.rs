//! The fresh heartbeats of one signer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::leases::LEASE_DURATION;
use super::{Heartbeat, HeartbeatTime, SignerState};
use crate::BlockId;
use crate::clock::Clock;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result};

/// Heartbeats with different tips that wait for their headers.
const MAX_ENTRY_COUNT: usize = 8;
/// A heartbeat may precede the headers of its tip by this long.
const HEADER_TIMEOUT: Seconds = 5.0;
/// A signer counts as lost after this long without a new heartbeat. The stall follows within 30 s.
pub(super) const ARRIVAL_TIMEOUT: Seconds = 21.0;
/// An older heartbeat may have been queued during an outage, and so says nothing about later tips.
const MAX_PROMPT_AGE: Duration = Duration::from_secs(10);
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

/// The signer's answer to a nonce of this node.
#[derive(Clone, Copy, Debug)]
struct Lease {
    /// [`Clock::get_elapsed`] at the creation of that nonce.
    nonce_at: Duration,
    heights: Heights,
    /// The `nonce_at` of the last answer in which the signer was synced.
    synced_nonce_at: Option<Duration>,
    /// If its heartbeat was not fresh, the part of the offset that no delay of the answer explains.
    clock_offset: Option<i64>,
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
    /// Whether that is within [`ARRIVAL_TIMEOUT`], as of the last [`History::expire_by_arrival`].
    is_current: bool,
    /// The latest time of a fresh heartbeat. It outlives the entries, so that a replay is never new.
    last_time: Option<HeartbeatTime>,
    /// The highest block of the main log below the last tip that it named while synced. It outlives the entries.
    supported_block: Option<BlockId>,
    /// The lowest tip that it has named without a delay since this node started, or last heard no
    /// other signer. It outlives the entries.
    min_tip_height: Option<u64>,
    /// Named heights, each with the time from which it is due. Oldest first.
    samples: VecDeque<(Seconds, Heights)>,
    /// The answer to the newest nonce, whether it has expired or not.
    lease: Option<Lease>,
    /// The state in that answer, and when its nonce was created.
    answered_state: Option<(SignerState, Seconds)>,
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

    /// The state in that heartbeat, or else in a recent answer, which depends on no wall clock.
    pub(super) fn get_live_state(&self, now: Seconds) -> Option<SignerState> {
        let answered = self.answered_state.filter(|(_, at)| now - at < ARRIVAL_TIMEOUT);
        self.get_current().map(|it| it.state).or(answered.map(|(state, _)| state))
    }

    /// Whether the signer has answered any nonce of this process.
    pub(super) fn has_answered(&self) -> bool {
        self.lease.is_some()
    }

    pub(super) fn is_synced(&self) -> bool {
        self.get_current().is_some_and(|heartbeat| heartbeat.state.is_synced)
    }

    /// If the signer is synced, the heights that it has named for [`AGREEMENT_TIMEOUT`].
    pub(super) fn find_due_heights(&self, now: Seconds) -> Option<Heights> {
        let state = self.get_current().filter(|it| it.state.is_synced)?.state;
        let (_, due) = self.samples.iter().rfind(|(due_at, _)| *due_at <= now)?;
        let Heights { committed, tip } = self.get_heights(state);
        Some(Heights { committed: due.committed.min(committed), tip: due.tip.min(tip) })
    }

    /// Returns the heights of `state` or of the last answer, whichever are higher. A heartbeat
    /// from before a backward step of the signer's clock has a later date than a newer answer.
    fn get_heights(&self, state: SignerState) -> Heights {
        Heights {
            committed: state.committed.height.max(self.get_answered_height()),
            tip: state.tip.height.max(self.lease.map_or(0, |lease| lease.heights.tip)),
        }
    }

    fn record_heights(&mut self, now: Seconds, state: SignerState) {
        let Heights { committed, tip } = self.get_heights(state);
        let subtract_lag = |count| Heights {
            committed: committed.saturating_sub(count),
            tip: tip.saturating_sub(count),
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

    pub(super) fn get_min_tip_height(&self) -> Option<u64> {
        self.min_tip_height
    }

    pub(super) fn reset_min_tip_height(&mut self) {
        self.min_tip_height = None;
    }

    pub(super) fn get_received_at(&self) -> Option<Seconds> {
        self.received_at
    }

    /// Whether `heartbeat` is fresh, and later than the known ones.
    pub(super) fn is_new(&self, unix_seconds: u64, heartbeat: &Heartbeat) -> bool {
        let time = Some(heartbeat.time);
        // The signer's clock and the local one may both have been corrected since.
        let max_seconds = unix_seconds.saturating_add(Heartbeat::MAX_AGE_SECONDS);
        heartbeat.is_fresh(unix_seconds)
            && time > self.last_time.filter(|last| last.unix_seconds < max_seconds)
            && time > self.get_latest().map(|latest| latest.time)
    }

    /// Adds a valid heartbeat for which [`History::is_new`] holds.
    pub(super) fn insert(&mut self, now: Seconds, unix_seconds: u64, heartbeat: Heartbeat) {
        self.record_heights(now, heartbeat.state);
        (self.last_time, self.received_at, self.is_current) =
            (Some(heartbeat.time), Some(now), true);
        let age = Duration::from_secs(unix_seconds.saturating_sub(heartbeat.time.unix_seconds));
        self.record_tip_height(age, heartbeat.state.tip.height);
        let previous = self.entries.pop_back_if(|it| it.heartbeat.state.tip == heartbeat.state.tip);
        if self.entries.len() == MAX_ENTRY_COUNT {
            // The first may be located, and the second has waited longest.
            self.entries.remove(2);
        }
        let named_at = previous.map_or(now, |it| it.named_at);
        self.entries.push_back(Entry { heartbeat, named_at, received_at: now });
    }

    fn record_tip_height(&mut self, age: Duration, height: u64) {
        if age <= MAX_PROMPT_AGE {
            self.min_tip_height = Some(self.min_tip_height.map_or(height, |it| it.min(height)));
        }
    }

    /// Records that `heartbeat` was the signer's latest after `nonce_at`.
    pub(super) fn record_answer(
        &mut self,
        clock: &Clock,
        nonce_at: Duration,
        heartbeat: Heartbeat,
    ) {
        if self.lease.is_some_and(|lease| lease.nonce_at >= nonce_at) {
            return;
        }
        let (age, unix_seconds) =
            (clock.get_elapsed().saturating_sub(nonce_at), clock.unix_seconds());
        let offset =
            heartbeat.time.unix_seconds.checked_signed_diff(unix_seconds).unwrap_or(i64::MAX);
        // Heartbeats from before the nonce are not newer than the answer. Those with a later date are from
        // before a backward step of the signer's clock, and would make all others look like replays.
        let is_outdated = self.received_at.is_some_and(|at| clock.now() - at > age.as_secs_f64());
        if is_outdated && heartbeat.is_fresh(unix_seconds) && Some(heartbeat.time) < self.last_time
        {
            self.entries.clear();
            (self.last_time, self.node, self.side_node) = (None, None, None);
        }
        let min_offset = offset.max(offset.saturating_add_unsigned(age.as_secs()).min(0));
        let clock_offset = (!heartbeat.is_fresh(unix_seconds)).then_some(min_offset);
        let SignerState { committed, tip, is_synced } = heartbeat.state;
        let heights = Heights { committed: committed.height, tip: tip.height };
        let synced_nonce_at =
            if is_synced { Some(nonce_at) } else { self.lease.and_then(|it| it.synced_nonce_at) };
        self.answered_state = Some((heartbeat.state, clock.now() - age.as_secs_f64()));
        self.lease = Some(Lease { nonce_at, heights, synced_nonce_at, clock_offset });
        self.record_tip_height(age, heartbeat.state.tip.height);
    }

    /// Returns for how much longer a lease proves that the latest heartbeat is not outdated.
    pub(super) fn get_remaining_lease(&self, clock: &Clock) -> Option<Duration> {
        let lease = self.get_current().and(self.lease).filter(|it| it.clock_offset.is_none())?;
        (lease.nonce_at + LEASE_DURATION).checked_sub(clock.get_elapsed())
    }

    /// The same for the signer's being synced, which only an answer proves: a heartbeat with a later
    /// date may be from before a backward step of its clock.
    pub(super) fn get_synced_lease(&self, clock: &Clock) -> Option<Duration> {
        self.get_remaining_lease(clock).filter(|_| self.is_synced())?;
        (self.lease?.synced_nonce_at? + LEASE_DURATION).checked_sub(clock.get_elapsed())
    }

    /// Whether the last answer denies that the signer is synced, or has a higher tip than `state`.
    pub(super) fn is_answer_outdated(&self, state: SignerState) -> bool {
        self.lease.is_some_and(|lease| {
            state.is_synced
                && (lease.synced_nonce_at != Some(lease.nonce_at)
                    || lease.heights.tip > state.tip.height)
        })
    }

    /// The committed height in the last answer, or 0.
    pub(super) fn get_answered_height(&self) -> u64 {
        self.lease.map_or(0, |lease| lease.heights.committed)
    }

    /// Returns the offset of the signer's clock, if an answer proves that no heartbeat can be fresh.
    pub(super) fn get_skew(&self, clock: &Clock) -> Option<i64> {
        let lease = self.lease.filter(|it| clock.get_elapsed() < it.nonce_at + LEASE_DURATION)?;
        let offset = lease.clock_offset.filter(|_| self.entries.is_empty());
        offset.filter(|offset| offset.unsigned_abs() >= Heartbeat::MAX_AGE_SECONDS)
    }

    /// Removes the heartbeats that are no longer fresh. Returns whether there were any.
    pub(super) fn remove_expired(&mut self, unix_seconds: u64) -> bool {
        let entry_count = self.entries.len();
        self.entries.retain(|entry| entry.heartbeat.is_fresh(unix_seconds));
        self.entries.len() < entry_count
    }

    /// The same by the time since their arrival, which no offset of the clocks can extend.
    pub(super) fn expire_by_arrival(&mut self, now: Seconds) -> bool {
        self.is_current = self.received_at.is_some_and(|at| now - at < ARRIVAL_TIMEOUT);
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

    /// Returns the highest of the tips after the located one that were first named within `times`.
    pub(super) fn find_unlocated_height(&self, times: Range<Seconds>) -> Option<u64> {
        let entries = self.entries.iter().skip(usize::from(self.node.is_some()));
        entries
            .filter(|it| times.contains(&it.named_at))
            .map(|it| it.heartbeat.state.tip.height)
            .max()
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
    use crate::{LogId, Now, PublicKey, Work};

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
        (0..20).for_each(|step| history.insert(0.0, 1000, build_heartbeat(1000 + step, step)));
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
    fn replayed_or_skewed_heartbeat_never_becomes_the_latest() {
        let mut history = History::default();
        assert!(!history.is_new(1000, &build_heartbeat(1060, 1)));
        history.insert(1.0, 1000, build_heartbeat(1000, 1));
        let is_new = |unix_seconds| history.is_new(1000, &build_heartbeat(unix_seconds, 2));
        assert_eq!([999, 1000, 1001, 1060].map(is_new), [false, false, true, false]);
    }

    #[test]
    fn skew_excludes_the_delay_of_the_answer_and_ends_with_a_fresh_heartbeat() {
        let clock = Clock::new(Now { monotonic: Duration::from_secs(20), unix_seconds: 1000 });
        for (unix_seconds, expected) in
            [(1060, Some(60)), (1059, None), (921, None), (920, Some(-60))]
        {
            let mut history = History::default();
            history.record_answer(&clock, Duration::ZERO, build_heartbeat(unix_seconds, 1));
            assert_eq!(history.get_skew(&clock), expected);
            history.insert(20.0, 1000, build_heartbeat(1000, 1));
            assert_eq!(history.get_skew(&clock), None);
        }
    }
}
