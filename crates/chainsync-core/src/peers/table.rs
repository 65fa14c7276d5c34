//! The connected peers. Every request, cancel and disconnect passes through here, so that each
//! link's queue matches what was sent.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::ops::Deref;

use super::link::Link;
use super::{Peer, Remote};
use crate::connection::HeaderPart;
use crate::meter::Seconds;
use crate::wire::{Claim, Message, PayloadKind};
use crate::{Action, ConnectionInfo, DisconnectCause, PeerId, RequestId};

/// The accepting side of a handshake cannot measure the round trip. This is lowered by replies.
const INBOUND_ROUND_TRIP: Seconds = 0.15;

/// Dereferences to the map of peers for reading.
#[derive(Debug, Default)]
pub(crate) struct PeerTable {
    peers: BTreeMap<PeerId, Peer>,
    actions: VecDeque<Action>,
    /// Whether a request may be unanswered.
    has_requests: bool,
    closes: VecDeque<(PeerId, DisconnectCause)>,
}

impl Deref for PeerTable {
    type Target = BTreeMap<PeerId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.peers
    }
}

impl PeerTable {
    /// Adds a peer whose handshake took `round_trip`.
    pub(crate) fn add_peer(
        &mut self,
        now: Seconds,
        id: PeerId,
        remote: Remote,
        (info, round_trip): (ConnectionInfo, Seconds),
        claim: Claim,
    ) {
        let min_round_trip = if remote.is_inbound { INBOUND_ROUND_TRIP } else { 0.0 };
        let link = Link::new(now, round_trip.max(min_round_trip));
        let mut peer = Peer::new(now, remote, info.capabilities, link, claim);
        peer.node_id = info.node_id;
        self.insert(id, peer);
        if remote.is_discovered {
            self.send(id, Message::GetAddresses);
        }
    }

    pub(crate) fn insert(&mut self, id: PeerId, peer: Peer) {
        self.peers.insert(id, peer);
    }

    pub(crate) fn remove(&mut self, id: &PeerId) -> Option<Peer> {
        self.peers.remove(id)
    }

    pub(crate) fn get_mut(&mut self, id: &PeerId) -> Option<&mut Peer> {
        self.peers.get_mut(id)
    }

    pub(crate) fn values_mut(&mut self) -> btree_map::ValuesMut<'_, PeerId, Peer> {
        self.peers.values_mut()
    }

    pub(crate) fn iter_mut(&mut self) -> btree_map::IterMut<'_, PeerId, Peer> {
        self.peers.iter_mut()
    }

    /// Sends a message that has no reply.
    pub(crate) fn send(&mut self, peer: PeerId, message: Message) {
        self.peers.entry(peer).and_modify(|it| it.control_credit_mut().record_output(&message));
        self.actions.push_back(Action::Send { peer, message });
    }

    /// Sends each peer the message that `create_message` returns for it, if any.
    pub(crate) fn broadcast(&mut self, mut create_message: impl FnMut(&Peer) -> Option<Message>) {
        for (&id, peer) in &mut self.peers {
            let Some(message) = create_message(peer) else { continue };
            peer.control_credit_mut().record_output(&message);
            self.actions.push_back(Action::Send { peer: id, message });
        }
    }

    /// Sends the request that `create_action` builds from its id, to a connected peer. The reply
    /// should have about `length` bytes; `kind` is `None` if it is not a payload.
    pub(crate) fn send_request(
        &mut self,
        now: Seconds,
        id: PeerId,
        kind: Option<PayloadKind>,
        length: usize,
        create_action: impl FnOnce(RequestId) -> Action,
    ) -> RequestId {
        let peer = self.peers.get_mut(&id).expect("requests go only to connected peers");
        let request = peer.link_mut().push(now, kind, length);
        self.has_requests = true;
        self.actions.push_back(create_action(request));
        request
    }

    /// Asks the driver to verify `part` of the reply to the request `id`.
    pub(crate) fn verify_header_part(&mut self, peer: PeerId, id: RequestId, part: HeaderPart) {
        self.actions.push_back(Action::VerifyHeaderPart { peer, id, part });
    }

    /// Frees a request's memory. Its bytes still occupy the link if the protocol has no cancel.
    pub(crate) fn cancel_request(&mut self, id: PeerId, request: RequestId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            let is_revocable = peer.capabilities().answers_every_request;
            peer.link_mut().cancel(request, is_revocable);
            self.actions.push_back(Action::Cancel { peer: id, id: request });
        }
    }

    /// See [`Action::ReleaseBuffer`].
    pub(crate) fn release_buffer(&mut self, peer: PeerId, id: RequestId) {
        self.actions.push_back(Action::ReleaseBuffer { peer, id });
    }

    /// Closes a connection after the current event or step; the peer stays in the table until
    /// then. Only invalid input can ban it.
    pub(crate) fn close(&mut self, id: PeerId, cause: DisconnectCause) {
        self.closes.push_back((id, cause));
    }

    /// Closes a connection for a scheduling `reason`, unless commits wait for its headers.
    pub(crate) fn reconnect(&mut self, id: PeerId, reason: &str) {
        if self.peers.get(&id).is_some_and(|peer| !peer.is_challenging()) {
            self.close(id, DisconnectCause::closed(reason));
        }
    }

    pub(crate) fn has_requests(&self) -> bool {
        self.has_requests
    }

    /// Withdraws and returns the requests of the peers that have been silent for too long, and for
    /// at least `get_min_silence`.
    pub(crate) fn poll_timeouts(
        &mut self,
        now: Seconds,
        get_min_silence: impl Fn(PeerId) -> Seconds,
    ) -> Vec<(PeerId, RequestId)> {
        let mut timeouts = Vec::new();
        self.has_requests = false;
        for (&id, peer) in self.peers.iter_mut().filter(|(_, it)| it.link().get_request_count() > 0)
        {
            peer.link_mut().update_lateness(now);
            if peer.link().get_silence(now) >= get_min_silence(id) {
                timeouts.extend(peer.link_mut().poll_timeout(now).into_iter().map(|it| (id, it)));
            }
            self.has_requests |= peer.link().get_request_count() > 0;
        }
        timeouts
    }

    /// Returns the next connection that every component must forget.
    pub(crate) fn poll_close(&mut self) -> Option<(PeerId, DisconnectCause)> {
        let (peer, cause) = self.closes.pop_front()?;
        self.peers.entry(peer).and_modify(|it| it.link_mut().cancel_first_reply());
        self.actions.push_back(Action::Disconnect { peer });
        Some((peer, cause))
    }

    /// Queues an action behind the disconnects so far, whose descriptors it may need.
    pub(super) fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
