//! What follows the end of a connection: a backoff, a charge or a ban.

use std::net::SocketAddr;

use super::{Connector, Remote};
use crate::connection::NEW_FLEET_KEY_REASON;
use crate::meter::Seconds;
use crate::peers::waste::Owner;
use crate::peers::{Peer, PeerTable};
use crate::{DisconnectCause, PeerId};

/// The most [`ClosedConnection`]s that are remembered.
const MAX_CLOSED_COUNT: usize = 2048;
/// Neither protocol has a message for a refusal.
const REFUSAL_HINT: &str = "right after the handshake, which may be a refusal: a chainsync node \
                            admits no banned address, and only 8 connections from one address \
                            without its fleet key";
/// The starts of the errors by which a socket reports that the peer has closed it.
const REMOTE_CLOSE_ERRORS: [&str; 3] = ["closed by the peer", "Connection reset", "Broken pipe"];

/// What is remembered of a closed connection, because verification may end after the close.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClosedConnection {
    id: PeerId,
    remote: Remote,
    owner: Option<Owner>,
    /// The node id of a member.
    member_id: Option<u64>,
    has_checksums: bool,
    max_reply_length: usize,
}

impl Connector {
    /// Precedes [`Connector::handle_disconnect`] if this node ends the connection `id`.
    pub(crate) fn record_local_close(&mut self, id: PeerId) {
        self.locally_closed_id = Some(id);
    }

    /// Records the end of the connection `id`, which was `peer` if it had a handshake. Returns the
    /// address if that bans it. Invalid input also counts after the close, once for each connection,
    /// and a ban then ends a newer connection to the same address.
    pub(crate) fn handle_disconnect(
        &mut self,
        now: Seconds,
        (id, peer): (PeerId, Option<&Peer>),
        cause: &DisconnectCause,
        peers: &mut PeerTable,
    ) -> Option<SocketAddr> {
        let open = self.find_remote(id).map(|remote| ClosedConnection {
            id,
            remote,
            owner: self.waste.find_owner(id),
            member_id: peer.and_then(Peer::member_id),
            has_checksums: peer.is_some_and(|peer| peer.capabilities().has_checksums),
            max_reply_length: peer.map_or(0, |peer| peer.link().max_reply_length),
        });
        self.inbound.remove(id);
        self.overlay.remove_connection(id);
        self.waste.remove_connection(id);
        self.outbound.remove(&id);
        let was_useful = peer.is_some_and(Peer::has_delivered)
            || matches!(cause, DisconnectCause::Closed(it) if it == NEW_FLEET_KEY_REASON);
        let (DisconnectCause::Corrupt(reason) | DisconnectCause::Violation(reason)) = cause else {
            let closed = open?;
            let cause = self.add_refusal_hint(now, &closed, cause.clone(), was_useful);
            self.start_backoff(now, &closed, &cause, was_useful, peers);
            self.closed.drain(..self.closed.len().saturating_sub(MAX_CLOSED_COUNT - 1));
            self.closed.push_back(closed);
            return None;
        };
        let closed =
            open.or_else(|| self.closed.remove(self.closed.iter().rposition(|it| it.id == id)?))?;
        if !(closed.has_checksums && matches!(cause, DisconnectCause::Violation(_))) {
            // The path may be at fault, so the sender pays as if it had broken off its reply.
            if let Some(owner) = closed.owner {
                self.waste.charge_invalid_reply(owner, closed.max_reply_length);
            }
            if open.is_some() {
                self.start_backoff(
                    now,
                    &closed,
                    &DisconnectCause::closed(reason),
                    was_useful,
                    peers,
                );
            }
            return None;
        }
        self.start_backoff(now, &closed, cause, was_useful, peers);
        let Remote { address, is_inbound, .. } = closed.remote;
        if is_inbound {
            self.inbound.ban_host(now, address, closed.member_id);
        } else {
            self.ban_address(now, address, cause, peers);
        }
        Some(address)
    }

    /// Bans a dialed address for the violation `cause`, and ends any connection to it.
    pub(crate) fn ban_address(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        cause: &DisconnectCause,
        peers: &mut PeerTable,
    ) {
        self.book.handle_disconnect(now, address, cause, false, &mut self.rng);
        if let Some((id, _)) = self.outbound.iter().find(|it| it.1.0 == address) {
            peers.close(*id, DisconnectCause::Closed("banned".into()));
        }
    }

    fn add_refusal_hint(
        &self,
        now: Seconds,
        ClosedConnection { remote, member_id, .. }: &ClosedConnection,
        mut cause: DisconnectCause,
        was_useful: bool,
    ) -> DisconnectCause {
        if let DisconnectCause::Closed(error) = &mut cause
            && REMOTE_CLOSE_ERRORS.iter().any(|start| error.starts_with(start))
            && !(was_useful || remote.is_discovered || member_id.is_some())
            && self.book.get(&remote.address).is_some_and(|entry| entry.is_newly_connected(now))
        {
            *error = format!("{error} {REFUSAL_HINT}");
        }
        cause
    }

    fn start_backoff(
        &mut self,
        now: Seconds,
        closed: &ClosedConnection,
        cause: &DisconnectCause,
        was_useful: bool,
        peers: &PeerTable,
    ) {
        let Remote { address, is_inbound: false, is_discovered } = closed.remote else { return };
        if self.locally_closed_id == Some(closed.id) {
            self.book.cancel_recovery(address);
        } else if is_discovered {
            let has_discovered_peer = peers.values().any(|peer| peer.is_discovered());
            self.book.update_recovery(now, address, was_useful, has_discovered_peer);
        }
        self.book.handle_disconnect(now, address, cause, was_useful, &mut self.rng);
    }
}
