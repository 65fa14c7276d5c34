//! Chooses which addresses keep the outbound slots when there are more than `max_peers`.
//!
//! A connected peer cannot be compared with an address that was never tried, and the only honest
//! peer may be the slowest. So spare addresses get extra slots for a trial, and peers are closed
//! only afterwards, when all have been measured.

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::{Bottleneck, PeerId, Storage};

/// A wait this long for a commit starts a trial. It is part of the 30 s of the progress promise.
const MAX_COMMIT_WAIT: Seconds = 2.0;
/// A trial lasts this long, and each peer in it gets this long to connect and deliver.
const TRIAL_DURATION: Seconds = 4.0;
/// Time between trials while peers limit the rate, or while all might be withholding new blocks.
const TRIAL_INTERVAL: Seconds = 15.0;
/// Receiving a reply counts as activity for this long, which an adequately fast peer may need.
const MAX_REPLY_DURATION: Seconds = 20.0;

#[derive(Debug)]
pub(super) struct State {
    trial_ends_at: Seconds,
}

impl State {
    /// Starts with a trial, so that more addresses can contest a fork in the first round of dials.
    pub(super) fn new(now: Seconds) -> Self {
        Self { trial_ends_at: now + TRIAL_DURATION }
    }
}

impl<S: Storage> Coordinator<S> {
    /// Closes the peers that lost their trial, and returns the number of outbound slots.
    pub(super) fn rotate_peers(&mut self) -> usize {
        let max_peers = self.config.max_peers;
        if self.dialer.entries.len() <= max_peers {
            return max_peers;
        }
        let is_starved = self.get_commit_wait() > MAX_COMMIT_WAIT;
        // No proof holds commits before a chain is anchored, so the honest one could be closed.
        if is_starved || self.tree.find_best().is_none() || self.is_trial_due() {
            self.start_trial();
        }
        let is_trial = self.now < self.rotation.trial_ends_at;
        let slot_count = if is_trial { self.config.count_trial_slots() } else { max_peers };
        let waiting_count =
            if is_starved { self.dialer.count_spare_addresses(self.now) } else { 0 };
        let excess_count =
            (self.dialer.count_active_addresses() + waiting_count).saturating_sub(slot_count);
        if excess_count > 0 {
            for id in self.find_replaceable_peers(is_trial).into_iter().take(excess_count) {
                self.close_unless_holding(id, "replaced by another peer");
            }
        }
        slot_count
    }

    /// Gives the spare addresses their slots.
    pub(super) fn start_trial(&mut self) {
        self.rotation = State::new(self.now);
    }

    fn is_trial_due(&self) -> bool {
        let is_idle = |peer: &Peer| peer.is_inbound || self.now - peer.useful_at > TRIAL_INTERVAL;
        self.now - self.rotation.trial_ends_at > TRIAL_INTERVAL
            && if self.progress.is_synced(self.now) {
                self.peers.values().all(is_idle)
            } else {
                self.find_bottleneck() == Bottleneck::Peers
            }
    }

    /// Returns the outbound peers that may be closed, worst first.
    fn find_replaceable_peers(&self, is_trial: bool) -> Vec<PeerId> {
        let head = self.window.get_head(self.commit.get_consumed_height());
        let is_active = |peer: &Peer| {
            let idle_time = self.now - peer.useful_at;
            let is_sending = peer.link.received_bytes > 0 && peer.link.has_recent_payload(self.now);
            (peer.useful_at > peer.connected_at && idle_time < TRIAL_DURATION)
                || (is_sending && idle_time < MAX_REPLY_DURATION)
        };
        // Dripping peers all get the head run, so only its fastest sender ranks above faster peers.
        let senders = head.into_iter().flat_map(|head| &head.attempts).map(|it| it.peer);
        let senders = senders.filter(|id| is_active(&self.peers[id]));
        let head_sender = senders.max_by_key(|id| self.peers[id].link.get_rate() as u64);
        let rank = |id: &PeerId| {
            let peer = &self.peers[id];
            let is_current = peer.common_height >= self.commit.durable().committed.height;
            let rate = if peer.link.received_bytes > 0 { peer.link.get_rate() } else { 0.0 };
            (is_active(peer), head_sender == Some(*id), is_current, rate as u64)
        };
        let outbound = self.peers.iter().filter(|(_, peer)| !peer.is_inbound);
        let mut ids: Vec<_> = outbound.map(|(id, _)| *id).rev().collect();
        ids.sort_by_cached_key(rank);
        let loser_count = ids.len().saturating_sub(self.config.max_peers);
        let is_replaceable = |(index, id): &(usize, PeerId)| {
            let peer = &self.peers[id];
            let is_tried = self.now - peer.connected_at > TRIAL_DURATION;
            let is_loser = *index < loser_count;
            if is_trial { is_tried && (is_loser || !is_active(peer)) } else { is_loser }
        };
        ids.into_iter().enumerate().filter(is_replaceable).map(|(_, id)| id).collect()
    }
}
