//! The fresh heartbeats of one signer.

use std::collections::VecDeque;

use super::{Heartbeat, SignerState};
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

#[derive(Debug)]
struct Entry {
    heartbeat: Heartbeat,
    /// When its tip was first named.
    named_at: Seconds,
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

    pub(super) fn is_synced(&self) -> bool {
        self.get_latest().is_some_and(|heartbeat| heartbeat.state.is_synced)
    }

    pub(super) fn get_received_at(&self) -> Option<Seconds> {
        self.received_at
    }

    /// Whether `heartbeat` is worth verifying. One that is not fresh only explains a silence.
    pub(super) fn is_new(&self, now: Seconds, unix_seconds: u64, heartbeat: &Heartbeat) -> bool {
        match (heartbeat.is_fresh(unix_seconds), self.get_latest()) {
            (true, latest) => latest.is_none_or(|latest| latest.time < heartbeat.time),
            (false, None) => self.skew.is_none_or(|(_, at)| now - at >= SKEW_INTERVAL),
            (false, Some(_)) => false,
        }
    }

    /// Adds a valid heartbeat for which [`History::is_new`] holds. Returns whether it is fresh.
    pub(super) fn insert(&mut self, now: Seconds, unix_seconds: u64, heartbeat: Heartbeat) -> bool {
        if !heartbeat.is_fresh(unix_seconds) {
            let offset = heartbeat.time.unix_seconds.checked_signed_diff(unix_seconds);
            self.skew = Some((offset.unwrap_or(i64::MAX), now));
            return false;
        }
        (self.received_at, self.skew) = (Some(now), None);
        let previous = self.entries.pop_back_if(|it| it.heartbeat.state.tip == heartbeat.state.tip);
        if self.entries.len() == MAX_ENTRY_COUNT {
            // The first may be located, and the second has waited longest.
            self.entries.remove(2);
        }
        self.entries
            .push_back(Entry { heartbeat, named_at: previous.map_or(now, |it| it.named_at) });
        true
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

    /// Whether the signer is synced, and was so at that tip.
    pub(super) fn is_synced_at_node(&self) -> bool {
        self.is_synced() && self.entries.front().is_some_and(|it| it.heartbeat.state.is_synced)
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
    use crate::signatures::HeartbeatTime;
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
