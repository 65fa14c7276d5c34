//! The state of the requests for one slot.

use crate::bodies::hedge::Transfer;
use crate::bodies::pass::Pass;
use crate::bodies::window::{Attempt, Slot};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::peers::link::Reply;

/// A copy is compared with the others after this long plus the following round trips.
const TRIAL_TIME: Seconds = 0.4;
const TRIAL_ROUND_TRIPS: f64 = 3.0;

/// The state of one request.
#[derive(Clone, Copy, Debug)]
pub(in crate::bodies) struct Progress {
    pub(in crate::bodies) attempt: Attempt,
    pub(in crate::bodies) transfer: Transfer,
    /// Whether its bytes are arriving, or those of a reply that it is queued behind.
    pub(in crate::bodies) is_delivering: bool,
}

impl Progress {
    /// Whether its own bytes are arriving.
    pub(super) fn is_receiving(&self) -> bool {
        self.is_delivering && self.transfer.received_bytes > 0.0
    }

    pub(super) fn has_had_trial(&self, pass: &Pass) -> bool {
        let round_trip = pass.get_peer(self.attempt.peer).0.link().round_trip;
        let count = if self.transfer.received_bytes > 0.0 { TRIAL_ROUND_TRIPS } else { 1.0 };
        let started_at = self.attempt.reserved_at.unwrap_or(self.attempt.sent_at);
        pass.now() - started_at > TRIAL_TIME + count * round_trip
    }

    /// An overdue reply is trusted less, however close it seems.
    pub(super) fn new(now: Seconds, peers: &PeerTable, attempt: Attempt) -> Self {
        let peer = &peers[&attempt.peer];
        let Some(reply) = peer.link().iter_replies(now).find(|reply| reply.id == attempt.id) else {
            return Self { attempt, transfer: Transfer::absent(0.0, 0.0), is_delivering: true };
        };
        let arrival = reply.arrival.max(now - attempt.expected_at);
        let transfer = Transfer::new(peer, Reply { arrival, ..reply });
        Self { attempt, transfer, is_delivering: peer.link().is_delivering(now, attempt.id) }
    }
}

/// Returns the state of each request for `slot`, by ascending arrival.
pub(in crate::bodies) fn collect_progress(
    now: Seconds,
    peers: &PeerTable,
    slot: &Slot,
) -> Vec<Progress> {
    let mut progress: Vec<_> =
        slot.attempts.iter().map(|attempt| Progress::new(now, peers, *attempt)).collect();
    progress.sort_by(|left, right| left.transfer.arrival.total_cmp(&right.transfer.arrival));
    progress
}
