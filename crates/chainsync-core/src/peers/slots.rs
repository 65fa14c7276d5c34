//! How many outbound connections the node has, and which addresses get them.
//!
//! A connected peer cannot be compared with an address that was never tried, and the only honest
//! peer may be the slowest. So a search opens extra connections, and peers are closed only
//! afterwards, when all have been measured. See `journal/peer-rotation.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::commit_limit::VoterCoverage;
use crate::connection::CONNECTION_BYTES;
use crate::meter::Seconds;
use crate::timeouts::{FED_SEARCH_WAIT, HANDSHAKE_DURATION, SEARCH_WAIT};
use crate::wire::ProtocolKind;
use crate::{BlockId, Config, PeerId};

/// A wait this long for a commit doubles the slots.
const TRIAL_WAIT: Seconds = 2.0;
/// Extra slots outlast their cause by this long, and each connection gets this long to deliver.
pub(super) const TRIAL_DURATION: Seconds = 5.0;
/// Time between trials while peers limit the rate.
const TRIAL_INTERVAL: Seconds = 15.0;
/// If a search for votes recurs within this time and gains a majority, the listed addresses keep their
/// slots for as long.
const VOTER_SLOT_DURATION: Seconds = 3600.0;
/// A longer time between two updates is a pause of the node, in which no dial advances.
const MAX_UPDATE_INTERVAL: Seconds = 1.0;
/// The node's own site gets this many slots for each one of the other sites.
pub(super) const OWN_SITE_WEIGHT: usize = 3;
/// The longest list for which the progress promise holds.
pub(crate) const MAX_LISTED_COUNT: usize = 1000;
/// A tip is overdue after this many block intervals, which a Poisson process exceeds once in 148.
const OVERDUE_INTERVAL_COUNT: f64 = 5.0;
/// A tip that stays for less than this is one of a node that is catching up.
const MIN_OUTAGE_DURATION: Seconds = 10.0;

/// Returns the most connections of a search, given the budget's `spare_bytes` above its minimum.
pub(crate) fn count_search_slots(config: &Config, spare_bytes: usize) -> usize {
    let spare_count = MAX_LISTED_COUNT.min(spare_bytes / CONNECTION_BYTES);
    let count = config.max_peers.saturating_add(config.max_peers.max(spare_count));
    count.min(config.max_outbound_connections)
}

/// Tells when the next block is overdue.
#[derive(Debug, Default)]
pub(crate) struct TipTimer {
    tip: BlockId,
    arrived_at: Seconds,
}

impl TipTimer {
    /// Returns whether `tip` replaces one that has long been overdue, as after any outage of this
    /// node. `previous_age` is the age of that one.
    pub(crate) fn record_tip(
        &mut self,
        now: Seconds,
        tip: BlockId,
        previous_age: Seconds,
        block_interval: Seconds,
    ) -> bool {
        if self.tip == tip {
            return false;
        }
        let was_overdue = now - self.arrived_at >= MIN_OUTAGE_DURATION
            && self.update_demand(now, self.tip, previous_age, block_interval)
                == Demand::OverdueTip;
        *self = Self { tip, arrived_at: now };
        was_overdue
    }

    /// `tip_age` is by the tip's timestamp, which its miner chose, so the arrival counts too.
    pub(crate) fn update_demand(
        &mut self,
        now: Seconds,
        tip: BlockId,
        tip_age: Seconds,
        block_interval: Seconds,
    ) -> Demand {
        if self.tip != tip {
            *self = Self { tip, arrived_at: now };
        }
        let age = tip_age.max(now - self.arrived_at);
        if age > OVERDUE_INTERVAL_COUNT * block_interval {
            Demand::OverdueTip
        } else {
            Demand::FreshTip
        }
    }
}

/// How much the node needs other peers than it has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Demand {
    FreshTip,
    /// Every connected peer may be withholding new blocks.
    OverdueTip,
    Behind {
        /// Time for which the next commit has been waiting for peers.
        commit_wait: Seconds,
        is_peer_limited: bool,
        /// Whether members of the site fill the link. They deliver out of order, so a short wait
        /// for a commit is no reason to try other peers.
        is_fed_by_relays: bool,
    },
}

impl Demand {
    pub(super) fn get_wait(self) -> Seconds {
        match self {
            Self::FreshTip => 0.0,
            Self::OverdueTip => f64::INFINITY,
            Self::Behind { commit_wait, .. } => commit_wait,
        }
    }

    pub(super) fn is_starved(self) -> bool {
        let is_fed = matches!(self, Self::Behind { is_fed_by_relays: true, .. });
        self.get_wait() > if is_fed { FED_SEARCH_WAIT } else { TRIAL_WAIT }
    }
}

/// Addresses that share a quota of slots. Others use what a group cannot fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Group {
    pub(super) is_own_site: bool,
    /// Whether the address is in [`Config::sources`].
    pub(super) is_source: bool,
    pub(super) protocol: ProtocolKind,
}

/// Counts the members of each group, in the order of preference.
#[derive(Debug, Default)]
pub(super) struct GroupCounts(BTreeMap<Group, usize>);

impl GroupCounts {
    /// Counts a member, and returns a key whose ascending order interleaves groups by their quotas.
    pub(super) fn add_member(&mut self, group: Group) -> usize {
        let count = self.0.entry(group).or_default();
        *count += 1;
        (*count - 1) * if group.is_own_site { 1 } else { OWN_SITE_WEIGHT }
    }
}

/// What a connected peer has shown. Earlier fields weigh more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// It is the first to relay a signer, an archive of the site that the node needs, or among the best of those that have one of the [`Candidate::supplies`].
    pub(super) is_reserved: bool,
    /// It is sending a reply, or has just delivered one.
    pub(super) is_active: bool,
    /// It is the fastest sender of the next block.
    pub(super) is_head_sender: bool,
    /// It has shown the node's best header, and its committed block.
    pub(super) has_tip: bool,
    pub(super) has_committed_block: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub(super) id: PeerId,
    pub(super) group: Group,
    /// Whether it is a link to the chain's network, and whether it relays heartbeats. Faster peers
    /// cannot replace either, so each keeps a quarter of the slots.
    pub(super) supplies: [bool; 2],
    pub(super) rank: Rank,
    pub(super) bytes_per_second: u64,
    /// Time since the handshake.
    pub(super) age: Seconds,
}

#[derive(Debug)]
pub(super) struct OutboundSlots {
    max_peers: usize,
    max_connections: usize,
    /// Whether the groups keep their parts of the slots whatever their peers have shown.
    has_strict_groups: bool,
    trial_ends_at: Seconds,
    search_ends_at: Seconds,
    /// The last time at which a search was for votes.
    votes_missed_at: Seconds,
    /// Whether that search began within [`VOTER_SLOT_DURATION`] of the previous one.
    is_search_repeated: bool,
    voter_slots_end_at: Seconds,
    /// For how long each listed address has had a slot, or a turn among `max_connections`.
    full_list_time: Seconds,
    updated_at: Seconds,
}

impl OutboundSlots {
    /// `max_connections` is what memory and descriptors allow.
    pub(super) fn new(now: Seconds, max_peers: usize, max_connections: usize) -> Self {
        let max_peers = max_peers.min(max_connections.div_ceil(2));
        Self {
            max_peers,
            max_connections,
            has_strict_groups: false,
            trial_ends_at: now,
            search_ends_at: now,
            votes_missed_at: Seconds::NEG_INFINITY,
            is_search_repeated: false,
            voter_slots_end_at: now,
            full_list_time: 0.0,
            updated_at: now,
        }
    }

    pub(super) fn with_strict_groups(self) -> Self {
        Self { has_strict_groups: true, ..self }
    }

    pub(super) fn max_peers(&self) -> usize {
        self.max_peers
    }

    pub(super) fn max_connections(&self) -> usize {
        self.max_connections
    }

    pub(super) fn count_trial_slots(&self) -> usize {
        self.max_connections.min(2 * self.max_peers)
    }

    pub(super) fn count_own_site_slots(&self) -> usize {
        self.max_peers * OWN_SITE_WEIGHT / (OWN_SITE_WEIGHT + 1)
    }

    /// Returns how many slots are kept for links to the chain's network.
    pub(super) fn count_upstream_slots(&self) -> usize {
        self.max_peers.div_ceil(4).min(self.max_peers / 2)
    }

    /// Returns how many of `source_count` listed sources always have a connection.
    pub(super) fn count_source_slots(&self, source_count: usize) -> usize {
        source_count.min(self.max_connections / 2)
    }

    /// Returns `slot_count` plus the slots of the listed sources that would take reserved ones.
    pub(super) fn add_source_slots(&self, slot_count: usize, source_count: usize) -> usize {
        let unreserved_count = self.max_peers.saturating_sub(2 * self.max_peers.div_ceil(4));
        let extra_count = self.count_source_slots(source_count).saturating_sub(unreserved_count);
        self.max_connections.min(slot_count + extra_count)
    }

    /// Records that blocks wait for voters.
    pub(super) fn record_missing_votes(&mut self, now: Seconds) {
        let interval = now - std::mem::replace(&mut self.votes_missed_at, now);
        if interval >= TRIAL_DURATION {
            self.is_search_repeated = interval < VOTER_SLOT_DURATION;
        }
    }

    /// Records that the blocks have a majority. If a repeated search has gained it, the slots are no
    /// majority, and each return to `max_peers` would start another search.
    pub(super) fn record_majority(&mut self, now: Seconds) {
        if now - self.votes_missed_at < TRIAL_DURATION
            && (self.is_search_repeated || now < self.voter_slots_end_at)
        {
            self.voter_slots_end_at = now + VOTER_SLOT_DURATION;
        }
    }

    /// Returns how many of `listed_count` addresses have had the time to connect.
    pub(super) fn get_coverage(&self, listed_count: usize) -> VoterCoverage {
        if listed_count <= self.max_peers {
            VoterCoverage::Full
        } else if self.full_list_time < HANDSHAKE_DURATION {
            VoterCoverage::Slots
        } else if listed_count <= self.max_connections {
            VoterCoverage::Full
        } else {
            VoterCoverage::MaxConnections
        }
    }

    /// Returns the number of connections and dials that the node may have now. Each of
    /// `listed_count` addresses gets a slot in a search.
    pub(super) fn update_slot_count(
        &mut self,
        now: Seconds,
        demand: Demand,
        listed_count: usize,
    ) -> usize {
        let is_trial_due =
            matches!(demand, Demand::Behind { is_peer_limited: true, is_fed_by_relays: false, .. })
                && now - self.trial_ends_at > TRIAL_INTERVAL;
        if demand.is_starved() || is_trial_due {
            self.trial_ends_at = now + TRIAL_DURATION;
        }
        if demand.is_starved() && demand.get_wait() > SEARCH_WAIT {
            self.search_ends_at = now + TRIAL_DURATION;
        }
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(MAX_UPDATE_INTERVAL);
        let has_full_list = now < self.search_ends_at
            || (now < self.voter_slots_end_at && listed_count > self.max_peers);
        self.full_list_time = if has_full_list { self.full_list_time + elapsed } else { 0.0 };
        if has_full_list {
            self.max_connections.min(listed_count + self.count_trial_slots())
        } else if now < self.trial_ends_at {
            self.count_trial_slots()
        } else {
            self.max_peers
        }
    }

    /// Returns the peers to close: the worst beyond `slot_count`, and up to `waiting_count` more
    /// that have had their trial.
    pub(super) fn select_evicted_peers(
        &self,
        mut candidates: Vec<Candidate>,
        slot_count: usize,
        waiting_count: usize,
    ) -> Vec<PeerId> {
        candidates.sort_by_key(|it| (Reverse((it.rank, it.bytes_per_second)), it.id));
        for index in 0..2 {
            let suppliers = candidates.iter_mut().filter(|it| it.supplies[index]);
            suppliers.take(self.max_peers.div_ceil(4)).for_each(|it| it.rank.is_reserved = true);
        }
        if self.has_strict_groups {
            candidates.sort_by_key(|it| !it.rank.is_reserved);
        }
        let mut counts = GroupCounts::default();
        let add_key = |it: Candidate| {
            let rank = if self.has_strict_groups { Rank::default() } else { it.rank };
            ((Reverse(rank), counts.add_member(it.group)), it)
        };
        let mut ranked: Vec<_> = candidates.into_iter().map(add_key).collect();
        ranked.sort_by_key(|(key, _)| *key);
        let excess = ranked.split_off(slot_count.min(ranked.len()));
        let replaceable = ranked.iter().enumerate().rev().filter(|(index, (_, it))| {
            it.age > TRIAL_DURATION && (*index >= self.max_peers || !it.rank.is_active)
        });
        let replaced = replaceable.take(waiting_count).map(|(_, entry)| entry);
        excess.iter().chain(replaced).map(|(_, it)| it.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_candidate(id: u64, is_own_site: bool) -> Candidate {
        let group = Group { is_own_site, is_source: false, protocol: ProtocolKind::Native };
        Candidate {
            id: PeerId(id),
            group,
            supplies: [false; 2],
            rank: Rank::default(),
            bytes_per_second: 0,
            age: 9.0,
        }
    }

    #[test]
    fn slots_grow_with_the_wait_and_shrink_after_a_commit() {
        let mut slots = OutboundSlots::new(0.0, 50, 1024);
        let counts = [(1.0, 1.0), (3.0, 3.0), (5.0, 5.0), (9.0, 0.0), (11.0, 0.0)].map(
            |(now, commit_wait)| {
                slots.update_slot_count(
                    now,
                    Demand::Behind { commit_wait, is_peer_limited: false, is_fed_by_relays: false },
                    1000,
                )
            },
        );
        assert_eq!(counts, [50, 100, 1024, 1024, 50]);
        assert_eq!(slots.update_slot_count(1000.0, Demand::FreshTip, 1000), 50);
        assert_eq!(slots.update_slot_count(1001.0, Demand::OverdueTip, 1000), 1024);
    }

    #[test]
    fn idle_sources_and_relays_of_heartbeats_keep_a_quarter_of_the_slots_each() {
        let slots = OutboundSlots::new(0.0, 8, 1024);
        let mut candidates: Vec<_> = (0..40).map(|id| create_candidate(id, false)).collect();
        candidates[..20].iter_mut().for_each(|it| it.rank.is_active = true);
        candidates[20..].iter_mut().for_each(|it| it.supplies = [it.id.0 < 30, it.id.0 >= 30]);
        let evicted = slots.select_evicted_peers(candidates, 8, 0);
        let kept: Vec<_> = (0..40).filter(|id| !evicted.contains(&PeerId(*id))).collect();
        assert_eq!(kept, [0, 1, 2, 3, 20, 21, 30, 31]);
    }

    #[test]
    fn own_site_keeps_three_quarters_and_an_active_peer_stays() {
        let slots = OutboundSlots::new(0.0, 8, 1024);
        let mut candidates: Vec<_> = (0..40).map(|id| create_candidate(id, id < 20)).collect();
        candidates[39].rank.is_active = true;
        let evicted = slots.select_evicted_peers(candidates, 8, 0);
        let kept: Vec<_> = (0..40).filter(|id| !evicted.contains(&PeerId(*id))).collect();
        assert_eq!(kept, [0, 1, 2, 3, 4, 5, 20, 39]);
    }
}
