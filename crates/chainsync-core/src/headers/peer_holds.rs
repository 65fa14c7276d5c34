//! Holds the blocks that only peers confirm which hold them too.
//!
//! Such a peer serves its headers, and says that they wait for a challenger. That lasts as long as its
//! own hold, and delays no block that another peer confirms, so it needs no deadline.

use std::cmp::Ordering;
use std::net::SocketAddr;

use super::session::Session;
use super::{Awaited, Context, HeaderSync};
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::tree::{HeaderNode, Role, Tree};
use crate::wire::{Claim, HoldNotice};
use crate::{BlockId, PeerId, Storage};

/// A peer sends its first notice within this time of its end of the handshake.
const FIRST_NOTICE_DELAY: Seconds = 0.5;
/// The node that started a notice ends it after this many consecutive increases of its hop count. That count
/// keeps increasing among nodes that only return each other's notices, and is constant along a path.
const MAX_HOP_INCREASE_COUNT: u8 = 16;

/// The blocks of the best chain that only holders confirm. It outlasts their connections.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerHold {
    notice: HoldNotice,
    /// The holder with the lowest hop count.
    holder: SocketAddr,
    /// The process of the nearest holder of `end_height`. After a restart, it may claim a lighter branch only because it is still syncing.
    node_id: Option<u64>,
    /// The highest hop count when the hold began. Increases up to it only lead to a farther holder.
    initial_hop_count: u8,
    hop_increase_count: u8,
    pub(super) end_height: u64,
    /// Whether a connection with a notice has closed. The remaining notices may all be this node's own.
    pub(super) has_lost_holder: bool,
    /// The notice's height, or the higher one that other peers confirm.
    height: u64,
    /// The highest block that has enough depth on a chain that is not held.
    confirmed_limit: u64,
}

impl PeerHold {
    fn new(notice: HoldNotice, holder: SocketAddr, end_height: u64) -> Self {
        Self {
            notice,
            holder,
            node_id: None,
            initial_hop_count: 0,
            hop_increase_count: 0,
            end_height,
            has_lost_holder: false,
            height: notice.height,
            confirmed_limit: 0,
        }
    }

    /// Adds the `notice` of `peer`, which has the best chain up to `end_height`.
    fn add_notice(&mut self, notice: HoldNotice, peer: &Peer, end_height: u64) {
        let is_nearer = notice.hop_count < self.notice.hop_count;
        // A peer that lacks the last held blocks cannot reject them.
        if end_height > self.end_height
            || (end_height == self.end_height && (is_nearer || self.node_id.is_none()))
        {
            (self.end_height, self.node_id) = (end_height, Some(peer.node_id()));
        }
        if is_nearer {
            (self.holder, self.notice.hop_count) = (peer.address(), notice.hop_count);
        }
        self.notice.height = self.notice.height.max(notice.height);
        self.initial_hop_count = self.initial_hop_count.max(notice.hop_count);
    }

    /// Keeps the range and the increases of `previous`, which this hold replaces. `has_holder_notice` says
    /// whether its `holder` still has a notice.
    fn continue_from(&mut self, previous: Self, has_holder_notice: bool) {
        // A notice from farther away may be this node's own. It would count to the limit, and end the hold.
        let may_be_echo = self.notice.hop_count > previous.notice.hop_count
            && (previous.has_lost_holder || !has_holder_notice);
        if may_be_echo {
            (self.holder, self.notice) = (previous.holder, previous.notice);
        }
        if self.end_height < previous.end_height
            || (self.end_height == previous.end_height && may_be_echo)
        {
            (self.end_height, self.node_id) = (previous.end_height, previous.node_id);
        }
        self.has_lost_holder = previous.has_lost_holder;
        self.initial_hop_count = previous.initial_hop_count;
        self.hop_increase_count = match self.notice.hop_count.cmp(&previous.notice.hop_count) {
            Ordering::Less => 0,
            Ordering::Greater if self.notice.hop_count > self.initial_hop_count => {
                previous.hop_increase_count.saturating_add(1)
            }
            _ => previous.hop_increase_count,
        };
    }

    /// Returns the hold that an earlier process has saved, if `awaited` is one. It releases nothing above
    /// the stored `limit_height`, because a rewind may have removed the blocks that it had released.
    pub(super) fn restore(awaited: Awaited, limit_height: u64) -> Option<Self> {
        let Awaited::PeerHold { holder, node_id, height, end_height } = awaited else {
            return None;
        };
        let notice = HoldNotice {
            height: height.min(limit_height),
            hop_count: 0,
            unheld_height: 0,
            depth: 0,
        };
        Some(Self { node_id, has_lost_holder: true, ..Self::new(notice, holder, end_height) })
    }

    pub(super) fn to_awaited(self) -> Awaited {
        let Self { holder, node_id, height, end_height, .. } = self;
        Awaited::PeerHold { holder, node_id, height, end_height }
    }
}

/// Whether the claim from the handshake of `peer` may yet be followed by a notice.
fn may_have_notice_in_transit(now: Seconds, session: &Session, peer: &Peer) -> bool {
    !session.has_sent_hold()
        && now < peer.connected_at() + peer.link().round_trip + FIRST_NOTICE_DELAY
}

/// Returns the highest block that a peer without a notice for the best chain vouches for. Its pin leaves
/// that chain at `end_height`. With `has_notice`, some connected peer has a notice.
fn find_confirmed_height(
    (session, peer): (&Session, &Peer),
    (pin_height, end_height): (u64, u64),
    has_notice: bool,
) -> u64 {
    // A notice for the peer's own branch also withdraws that branch's confirmations.
    let pin_height = if session.hold_notice().is_some() { end_height } else { pin_height };
    // It may have the headers from a holder, as or through a node that does not know of notices. Holders
    // give it no bodies. Without a holder, a peer that stages few bodies must still end the wait.
    let is_trusted = session.has_applied_hold() && (session.has_sent_notice() || !has_notice);
    let body_height = peer.claim().last_body_height.filter(|_| !is_trusted);
    pin_height.min(body_height.unwrap_or(u64::MAX))
}

/// Whether `claim` conflicts with `best` and has less work.
fn is_lighter_branch<S: Storage>(tree: &Tree<S>, claim: Claim, best: HeaderNode) -> bool {
    let has_other_hash = |node: Option<HeaderNode>| {
        node.zip(claim.hash).is_some_and(|(node, hash)| node.id.hash != hash)
    };
    claim.work.is_some_and(|work| work < best.work)
        && (claim.height > best.id.height
            || tree.read_ancestor(best, claim.height).is_ok_and(has_other_hash))
}

impl HeaderSync {
    pub(crate) fn handle_peer_hold(
        &mut self,
        now: Seconds,
        id: PeerId,
        notice: Option<HoldNotice>,
    ) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.record_hold_notice(now, notice);
        }
    }

    pub(crate) fn handle_invalid_blocks(&mut self, id: PeerId, blocks: Vec<BlockId>) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.invalid_blocks = blocks;
        }
    }

    /// Returns the height above which blocks wait for the holds of peers.
    pub(super) fn update_peer_hold<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        best: HeaderNode,
    ) -> Option<u64> {
        let (now, tree) = (context.now, &*context.tree);
        let sources = || {
            let sessions = self.sessions.values().map(|it| (it, &context.peers[&it.id()]));
            sessions.filter(|(_, peer)| peer.is_source())
        };
        let may_hold = |(session, peer): (&Session, &Peer)| {
            session.hold_notice().is_some() || may_have_notice_in_transit(now, session, peer)
        };
        let is_on_best = |block: &BlockId| matches!(tree.read_ancestor(best, block.height), Ok(Some(node)) if node.id == *block);
        // A checkpoint or a signature also moves a holder to a lighter branch, while `best` is valid.
        let has_rejected = |(session, peer): (&Session, &Peer)| {
            !may_hold((session, peer))
                && session.invalid_blocks.iter().any(is_on_best)
                && is_lighter_branch(tree, peer.claim(), best)
        };
        // A follower has no source that could confirm them.
        self.peer_hold.take_if(|_| tree.trust.role == Role::Follower);
        // Executing them shows the fault. The raised notice lets the neighbors that return it do so too.
        if let Some(hold) = &mut self.peer_hold
            && sources().filter(|(_, peer)| Some(peer.node_id()) == hold.node_id).any(has_rejected)
        {
            hold.notice.height = hold.notice.height.max(hold.end_height);
        }
        if self.peer_hold.is_none() && !sources().any(may_hold) {
            return None;
        }
        let (mut current, mut confirmed_height, mut unsettled_height) = (None, 0, 0);
        // The highest block of `best` with enough depth on a chain that is not held.
        let mut height = 0;
        let mut confirm = |chain_height: u64, common_height: u64| {
            confirmed_height = chain_height.min(common_height).max(confirmed_height);
            height =
                chain_height.saturating_sub(self.confirmation_depth).min(common_height).max(height);
        };
        let has_notice = sources().any(|(session, _)| session.hold_notice().is_some());
        let mut has_holder_notice = false;
        for (session, peer) in sources() {
            let pin = tree.get_pin(session.id());
            let end_height = tree.find_common_ancestor(pin, best).id.height;
            if let Some(notice) = session.hold_notice().filter(|it| it.height < end_height) {
                // The held headers must not supply the depth that this node needs beyond the sender's.
                let missing_depth = self.confirmation_depth.saturating_sub(notice.depth);
                let notice =
                    HoldNotice { height: notice.height.saturating_sub(missing_depth), ..notice };
                let holder = peer.address();
                let hold = current.get_or_insert(PeerHold::new(notice, holder, end_height));
                hold.add_notice(notice, peer, end_height);
                has_holder_notice |= self.peer_hold.is_some_and(|it| it.holder == holder);
                confirm(notice.unheld_height.min(end_height), end_height);
                continue;
            }
            if may_have_notice_in_transit(now, session, peer) {
                unsettled_height = unsettled_height.max(end_height);
                // A holder may have relayed all bodies before its challenge began.
                if self.peer_hold.is_some() {
                    continue;
                }
            }
            let heights = (pin.id.height, end_height);
            confirm(find_confirmed_height((session, peer), heights, has_notice), end_height);
        }
        self.peer_hold.take_if(|it| confirmed_height >= it.end_height);
        let notice_height = current.map_or(0, |it: PeerHold| it.notice.height);
        if let Some((hold, previous)) = current.as_mut().zip(self.peer_hold) {
            hold.continue_from(previous, has_holder_notice);
        }
        self.peer_hold = current.or(self.peer_hold).filter(|it| confirmed_height < it.end_height);
        let Some(hold) = &mut self.peer_hold else {
            // After a restart, the claim of a holder confirms the stored headers before its notice arrives.
            return (confirmed_height < unsettled_height).then_some(height);
        };
        hold.height = hold.notice.height.max(notice_height).max(height);
        (hold.confirmed_limit, hold.notice.unheld_height) = (height, confirmed_height);
        Some(hold.height)
    }

    /// During those holds, returns the commit limit that the peers without one confirm, if any.
    pub(crate) fn get_confirmed_limit(&self) -> Option<u64> {
        self.peer_hold.map(|it| it.confirmed_limit).filter(|height| *height > 0)
    }

    /// Returns the notice that passes those holds on. With `is_origin`, they began after a notice of this node.
    pub(crate) fn get_relayed_hold(&self, is_origin: bool) -> Option<HoldNotice> {
        let is_relayed =
            |it: &PeerHold| !is_origin || it.hop_increase_count < MAX_HOP_INCREASE_COUNT;
        let hold = self.peer_hold.filter(is_relayed)?;
        Some(HoldNotice {
            height: hold.height,
            hop_count: hold.notice.hop_count.checked_add(1)?,
            depth: self.confirmation_depth,
            ..hold.notice
        })
    }
}
