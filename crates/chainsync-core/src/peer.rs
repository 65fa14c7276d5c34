//! What the coordinator knows about one connected peer.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::height_set::HeightSet;
use crate::link::Link;
use crate::meter::Seconds;
use crate::peers::Remote;
use crate::wire::{Capabilities, Claim};
use crate::{RequestId, Run};

/// A peer's record of late deliveries is forgiven at this pace.
const LATENESS_HALF_LIFE: Seconds = 20.0;
const MAX_LATENESS: Seconds = 4.0;
/// Assumed for a peer that has not delivered a body yet, which keeps it off urgent blocks.
const UNPROVEN_LATENESS: Seconds = 0.2;
/// A peer that lacks at most this many blocks below its tip is following that tip.
pub(crate) const MAX_FOLLOWER_LAG: u64 = 16;

/// Refusing body requests for this long costs a peer nothing, because honest servers get busy.
const REFUSAL_TOLERANCE: Seconds = 2.0;
/// At most this much of the time between two refusals counts. A relay that is asked rarely, and is
/// busy twice, has not refused for all the time in between.
const MAX_REFUSAL_INTERVAL: Seconds = 0.3;

/// The body requests that a peer refused since it last delivered one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Refusals {
    duration: Seconds,
    last_at: Seconds,
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) address: SocketAddr,
    pub(crate) is_inbound: bool,
    /// Whether a seed or a peer named the address, rather than the operator.
    pub(crate) is_discovered: bool,
    pub(crate) capabilities: Capabilities,
    pub(crate) connected_at: Seconds,
    pub(crate) link: Link,
    pub(crate) claim: Claim,
    /// Whether a body request could delay headers that the node expects from it.
    pub(crate) owes_headers: bool,
    /// Whether it is on pace to prove a heavier chain, so that scheduling must not close it.
    pub(crate) is_proving: bool,
    /// Highest height of the main log that is verified to be on the peer's chain.
    pub(crate) common_height: u64,
    /// Bodies that it announced beyond its contiguous range.
    pub(crate) announced: HeightSet,
    /// When it last showed that it is itself downloading.
    pub(crate) relayed_at: Option<Seconds>,
    /// First height of the run that each body request asks for.
    pub(crate) body_requests: BTreeMap<RequestId, u64>,
    /// Bytes of valid bodies that it delivered.
    pub(crate) verified_bytes: u64,
    /// When it last delivered something valid and needed.
    pub(crate) useful_at: Seconds,
    /// Body requests that failed since the last success.
    pub(crate) failure_count: u32,
    pub(crate) refusals: Option<Refusals>,
    /// It gets no ordinary body request before this time.
    pub(crate) resume_at: Seconds,
    lateness: Seconds,
    late_at: Seconds,
}

impl Peer {
    pub(crate) fn new(
        now: Seconds,
        remote: Remote,
        capabilities: Capabilities,
        link: Link,
        claim: Claim,
    ) -> Self {
        Self {
            address: remote.address,
            is_inbound: remote.is_inbound,
            is_discovered: remote.is_discovered,
            capabilities,
            connected_at: now,
            link,
            claim,
            owes_headers: true,
            is_proving: false,
            common_height: 0,
            announced: HeightSet::default(),
            relayed_at: None,
            body_requests: BTreeMap::new(),
            verified_bytes: 0,
            useful_at: now,
            failure_count: 0,
            refusals: None,
            resume_at: now,
            lateness: 0.0,
            late_at: now,
        }
    }

    /// Whether the peer says that it holds every body of `run`.
    pub(crate) fn holds(&self, run: Run) -> bool {
        let (first, last) = (run.first_height, run.last.height);
        if last > self.common_height || first < self.claim.first_body_height {
            return false;
        }
        let contiguous_height = self.claim.last_body_height.unwrap_or(u64::MAX);
        last <= contiguous_height || self.announced.contains(first.max(contiguous_height + 1), last)
    }

    /// Whether its claim shows a serving node that is still far from its own tip. A node that
    /// only follows the tip is an ordinary source.
    pub(crate) fn is_downloading(&self) -> bool {
        let Claim { height, first_body_height, last_body_height, .. } = self.claim;
        let missing_count = last_body_height.map_or(0, |last| height.saturating_sub(last));
        first_body_height != u64::MAX && (height == 0 || missing_count > MAX_FOLLOWER_LAG)
    }

    /// Whether it has delivered a body, and has failed no request since.
    pub(crate) fn is_reliable(&self) -> bool {
        self.verified_bytes > 0 && self.failure_count == 0
    }

    pub(crate) fn is_sending_bodies(&self, now: Seconds) -> bool {
        !self.body_requests.is_empty() && self.link.is_sending(now)
    }

    /// Delay to add to every arrival estimate because of its record.
    pub(crate) fn get_lateness(&self, now: Seconds) -> Seconds {
        let prior = if self.verified_bytes == 0 { UNPROVEN_LATENESS } else { 0.0 };
        prior + self.lateness * ((self.late_at - now) / LATENESS_HALF_LIFE).exp2()
    }

    pub(crate) fn add_lateness(&mut self, now: Seconds, lateness: Seconds) {
        self.lateness = self.get_lateness(now).max(lateness).min(MAX_LATENESS);
        self.late_at = now;
    }

    pub(crate) fn add_refusal(&mut self, now: Seconds) {
        let refusals = self.refusals.get_or_insert(Refusals { duration: 0.0, last_at: now });
        refusals.duration += (now - refusals.last_at).min(MAX_REFUSAL_INTERVAL);
        refusals.last_at = now;
    }

    /// Time beyond [`REFUSAL_TOLERANCE`] for which it has refused every body request.
    pub(crate) fn get_refusal_time(&self) -> Seconds {
        self.refusals.map_or(0.0, |it| (it.duration - REFUSAL_TOLERANCE).max(0.0))
    }

    /// Time until a request for `length` bytes, sent now, would be complete.
    pub(crate) fn estimate_new_arrival(&self, now: Seconds, length: f64) -> Seconds {
        let delay = self.get_lateness(now) + self.get_refusal_time().min(MAX_LATENESS);
        self.link.estimate_start(now) + delay + length / self.link.get_rate()
    }

    /// Body bytes that it may have in flight. Grows with what it has delivered.
    pub(crate) fn get_body_credit(&self) -> f64 {
        let is_failing = self.failure_count > 1 || self.get_refusal_time() > 0.0;
        let earned = if is_failing { 0.0 } else { 8.0 * self.verified_bytes as f64 };
        self.link.get_credit().min(earned)
    }
}

#[cfg(test)]
impl Peer {
    /// Returns a peer of the Bitcoin protocol that claims nothing.
    pub(crate) fn with_remote(now: Seconds, remote: Remote) -> Self {
        Self::new(now, remote, Capabilities::default(), Link::new(now, 0.1), Claim::default())
    }
}
