//! What the coordinator knows about one connected peer.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use crate::commit_limit::PeerTraits;
use crate::height_set::HeightSet;
use crate::meter::Seconds;
use crate::peers::Remote;
use crate::peers::link::Link;
use crate::peers::waste::ControlCredit;
use crate::wire::{Capabilities, Claim};
use crate::{Budget, Reservation, Run};

/// A peer that lacks at most this many blocks below its tip is following that tip.
pub(crate) const MAX_FOLLOWER_LAG: u64 = 16;
/// Memory for announcements that is part of the connection's own reservation.
const OWN_ANNOUNCEMENT_BYTES: usize = 2048;

#[derive(Debug)]
pub(crate) struct Peer {
    address: SocketAddr,
    is_inbound: bool,
    /// Whether a seed or a peer named the address, rather than the operator.
    is_discovered: bool,
    /// Whether its chain may be chosen for its work. On a signer that holds only for its sources,
    /// and on a follower for no peer.
    is_source: bool,
    capabilities: Capabilities,
    /// Random for each process of an honest peer.
    pub(super) node_id: u64,
    /// See [`crate::Coordinator::set_downstream`].
    pub(crate) is_downstream: bool,
    /// See [`crate::Coordinator::mark_own_full_node`].
    pub(crate) is_own_full_node: bool,
    connected_at: Seconds,
    link: Link,
    claim: Claim,
    /// Whether a body request could delay headers that the node expects from it.
    has_pending_headers: bool,
    /// Whether the hold waits for its headers, or soon may, so that scheduling must not close it.
    is_challenging: bool,
    /// Highest height of the download chain that is verified to be on the peer's chain.
    common_height: u64,
    /// Bodies that it announced beyond its contiguous range.
    announced: HeightSet,
    /// A body on whose content it disagrees with another peer. Until that is settled it gets no
    /// request for pieces, so a liar spoils few bodies.
    disputed_height: Option<u64>,
    /// The pieces that it announced of incomplete bodies, by ascending height.
    announced_pieces: Vec<(u64, u128)>,
    /// Covers `announced` and `announced_pieces` beyond [`OWN_ANNOUNCEMENT_BYTES`].
    announcement_reservation: Option<Reservation>,
    /// When it last showed that it is itself downloading.
    relayed_at: Option<Seconds>,
    /// Its tip when it was last far from it.
    target_height: u64,
    /// When it last relayed a signer's latest heartbeat.
    heartbeat_at: Option<Seconds>,
    /// The same for any current statement of a signer.
    statement_at: Option<Seconds>,
    /// Whether it is the first to relay the statements of some signer.
    pub(crate) is_first_relay: bool,
    /// When it last delivered something valid and needed.
    useful_at: Seconds,
    /// It gets no ordinary body request before this time.
    resume_at: Seconds,
    is_in_debt: bool,
    is_throttled: bool,
    control_credit: ControlCredit,
}

impl Peer {
    const RELAY_TIMEOUT: Seconds = 15.0;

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
            is_source: true,
            capabilities,
            node_id: 0,
            is_downstream: false,
            is_own_full_node: false,
            connected_at: now,
            link,
            claim,
            has_pending_headers: true,
            is_challenging: false,
            common_height: 0,
            announced: HeightSet::default(),
            disputed_height: None,
            announced_pieces: Vec::new(),
            announcement_reservation: None,
            relayed_at: None,
            target_height: 0,
            heartbeat_at: None,
            statement_at: None,
            is_first_relay: false,
            useful_at: now,
            resume_at: now,
            is_in_debt: false,
            is_throttled: false,
            control_credit: ControlCredit::default(),
        }
    }

    pub(crate) fn control_credit_mut(&mut self) -> &mut ControlCredit {
        &mut self.control_credit
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn is_inbound(&self) -> bool {
        self.is_inbound
    }

    /// See [`PeerTraits::is_named`].
    pub(crate) fn to_traits(&self, is_named: bool) -> PeerTraits {
        let Self { is_source, is_inbound, is_downstream, .. } = *self;
        let (is_mirror, is_native) = (self.is_mirror(), self.capabilities.skeletons);
        PeerTraits { is_source, is_named, is_inbound, is_downstream, is_mirror, is_native }
    }

    pub(crate) fn is_mirror(&self) -> bool {
        super::is_mirror_address(self.address)
    }

    pub(crate) fn is_discovered(&self) -> bool {
        self.is_discovered
    }

    pub(crate) fn is_source(&self) -> bool {
        self.is_source
    }

    pub(crate) fn capabilities(&self) -> Capabilities {
        self.capabilities
    }

    pub(crate) fn connected_at(&self) -> Seconds {
        self.connected_at
    }

    pub(crate) fn link(&self) -> &Link {
        &self.link
    }

    pub(crate) fn claim(&self) -> Claim {
        self.claim
    }

    pub(crate) fn has_pending_headers(&self) -> bool {
        self.has_pending_headers
    }

    pub(crate) fn is_challenging(&self) -> bool {
        self.is_challenging
    }

    pub(crate) fn common_height(&self) -> u64 {
        self.common_height
    }

    pub(crate) fn announced(&self) -> &HeightSet {
        &self.announced
    }

    pub(crate) fn disputed_height(&self) -> Option<u64> {
        self.disputed_height
    }

    pub(crate) fn relayed_at(&self) -> Option<Seconds> {
        self.relayed_at
    }

    /// Returns its node id if it is a member.
    pub(super) fn member_id(&self) -> Option<u64> {
        self.capabilities.is_member().then_some(self.node_id)
    }

    /// Whether it has delivered anything valid and needed.
    pub(super) fn has_delivered(&self) -> bool {
        self.useful_at > self.connected_at
    }

    pub(crate) fn has_delivered_since(&self, time: Seconds) -> bool {
        self.useful_at > time.max(self.connected_at)
    }

    pub(crate) fn useful_at(&self) -> Seconds {
        self.useful_at
    }

    /// Returns for how long the node has not needed it. A path to a signer is always needed.
    pub(super) fn get_idle_time(&self, now: Seconds) -> Seconds {
        if self.is_first_relay { 0.0 } else { now - self.useful_at }
    }

    pub(crate) fn link_mut(&mut self) -> &mut Link {
        &mut self.link
    }

    pub(crate) fn set_source(&mut self, is_source: bool) {
        self.is_source = is_source;
    }

    /// Returns the previous claim.
    pub(crate) fn replace_claim(&mut self, claim: Claim) -> Claim {
        std::mem::replace(&mut self.claim, claim)
    }

    pub(crate) fn set_pending_headers(&mut self, has_pending_headers: bool) {
        self.has_pending_headers = has_pending_headers;
    }

    pub(crate) fn set_challenging(&mut self, is_challenging: bool) {
        self.is_challenging = is_challenging;
    }

    pub(crate) fn set_common_height(&mut self, height: u64) {
        self.common_height = height;
    }

    /// Adds announced bodies, and forgets those up to `floor_height`.
    pub(crate) fn add_announced(&mut self, ranges: Vec<RangeInclusive<u64>>, floor_height: u64) {
        self.announced.raise_floor(floor_height);
        self.announced.insert_ranges(ranges);
    }

    /// Reserves the memory of its announcements in `budget`, or else keeps only the lowest ones.
    pub(crate) fn reserve_announcements(&mut self, budget: &Budget, headroom: usize) {
        const ENTRY_BYTES: usize = size_of::<(u64, u128)>();
        let bytes =
            self.announced.count_heap_bytes() + self.announced_pieces.capacity() * ENTRY_BYTES;
        let excess_bytes = bytes.saturating_sub(OWN_ANNOUNCEMENT_BYTES);
        if !budget.try_resize(&mut self.announcement_reservation, excess_bytes, headroom) {
            self.announced.shrink_to(OWN_ANNOUNCEMENT_BYTES / 2);
            self.announced_pieces.truncate(OWN_ANNOUNCEMENT_BYTES / 2 / ENTRY_BYTES);
            self.announced_pieces.shrink_to_fit();
            self.announcement_reservation = None;
        }
    }

    pub(crate) fn start_dispute(&mut self, height: u64) {
        self.disputed_height = Some(height);
    }

    pub(crate) fn end_dispute(&mut self, height: u64) {
        self.disputed_height.take_if(|it| *it == height);
    }

    pub(crate) fn record_relaying(&mut self, now: Seconds) {
        self.relayed_at = Some(now);
        if self.is_far_from_tip() {
            self.target_height = self.claim.height;
        }
    }

    pub(crate) fn record_statement(&mut self, now: Seconds, is_heartbeat: bool) {
        self.statement_at = Some(now);
        if is_heartbeat {
            self.heartbeat_at = Some(now);
        }
    }

    pub(crate) fn record_delivery(&mut self, now: Seconds) {
        self.useful_at = now;
    }

    /// Sends it no ordinary body request before `time`.
    pub(crate) fn delay_bodies(&mut self, time: Seconds) {
        self.resume_at = self.resume_at.max(time);
    }

    pub(crate) fn resume_at(&self) -> Seconds {
        self.resume_at
    }

    /// Whether it has wasted more replies than its share, and so may be asked only for the head run.
    pub(crate) fn is_in_debt(&self) -> bool {
        self.is_in_debt
    }

    /// Whether it is in debt while the node catches up without it, so that its headers can wait.
    pub(crate) fn is_throttled(&self) -> bool {
        self.is_throttled
    }

    pub(super) fn set_in_debt(&mut self, is_in_debt: bool, is_node_advancing: bool) {
        (self.is_in_debt, self.is_throttled) = (is_in_debt, is_in_debt && is_node_advancing);
    }

    /// Whether it is one of the node's paths to the signers.
    pub(crate) fn relays_heartbeats(&self, now: Seconds) -> bool {
        self.heartbeat_at.is_some_and(|at| now - at < Self::RELAY_TIMEOUT)
    }

    /// The same for heartbeats or commit signatures.
    pub(crate) fn relays_statements(&self, now: Seconds) -> bool {
        self.statement_at.is_some_and(|at| now - at < Self::RELAY_TIMEOUT)
    }

    /// Returns the height below which the peer serves no body.
    pub(crate) fn get_first_body_height(&self) -> u64 {
        let retained_count = self.capabilities.retained_body_count.unwrap_or(u64::MAX);
        self.claim.first_body_height.max((self.common_height + 1).saturating_sub(retained_count))
    }

    /// Whether the peer says that it holds every body of `run`.
    pub(crate) fn has_run(&self, run: Run) -> bool {
        let (first, last) = (run.first_height, run.last.height);
        if last > self.common_height || first < self.get_first_body_height() {
            return false;
        }
        let contiguous_height = self.claim.last_body_height.unwrap_or(u64::MAX);
        last <= contiguous_height || self.announced.contains(first.max(contiguous_height + 1), last)
    }

    /// Returns the height above which the peer holds nothing of the download chain.
    pub(crate) fn find_last_held_height(&self) -> u64 {
        let partial_height = self.announced_pieces.last().map_or(0, |it| it.0);
        let announced_height = self.announced.get_upper_bound().max(partial_height);
        let contiguous_height = self.claim.last_body_height.unwrap_or(u64::MAX);
        contiguous_height.max(announced_height).min(self.common_height)
    }

    /// Returns the set of pieces that the peer has announced of the body at `height`.
    pub(crate) fn get_pieces(&self, height: u64) -> u128 {
        let index = self.announced_pieces.binary_search_by_key(&height, |it| it.0).ok();
        index.filter(|_| height <= self.common_height).map_or(0, |it| self.announced_pieces[it].1)
    }

    /// Adds announced pieces, and keeps the lowest incomplete bodies above `floor_height`.
    pub(crate) fn add_pieces(&mut self, bodies: Vec<(u64, u128)>, floor_height: u64) {
        const MAX_BODY_COUNT: usize = 256;
        if !self.capabilities.features.contains(crate::wire::Features::PIECES) {
            return;
        }
        let pieces = &mut self.announced_pieces;
        for body in bodies {
            match pieces.binary_search_by_key(&body.0, |it| it.0) {
                Ok(index) => pieces[index] = body,
                Err(index) => pieces.insert(index, body),
            }
        }
        pieces.retain(|&(height, _)| {
            height > floor_height && !self.announced.contains(height, height)
        });
        pieces.truncate(MAX_BODY_COUNT);
    }

    /// Whether its claim shows a serving node that has yet to reach a tip that it was far from. A
    /// node that only follows the tip is an ordinary source.
    pub(crate) fn is_downloading(&self) -> bool {
        let Claim { height, first_body_height, last_body_height, .. } = self.claim;
        let is_behind = last_body_height.is_some_and(|last| last < self.target_height.min(height));
        first_body_height != u64::MAX && (is_behind || self.is_far_from_tip()) && !self.is_mirror()
    }

    fn is_far_from_tip(&self) -> bool {
        let Claim { height, last_body_height, .. } = self.claim;
        let missing_count = last_body_height.map_or(0, |last| height.saturating_sub(last));
        height == 0 || last_body_height == Some(0) || missing_count > MAX_FOLLOWER_LAG
    }
}

#[cfg(test)]
impl Peer {
    /// Returns a peer of the Bitcoin protocol that claims nothing.
    pub(crate) fn with_remote(now: Seconds, remote: Remote) -> Self {
        Self::new(now, remote, Capabilities::default(), Link::new(now, 0.1), Claim::default())
    }
}
