//! Remembers invalid input that no valid checksum covers, and that a faulty path may have caused.
//!
//! It is repeated if it also ends the sender's next connection before that has delivered anything.
//! See `journal/bugs/605-corruption-in-transit.md`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use super::Remote;
use crate::PeerId;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::peers::address_book::{BAN_DURATION, STABLE_DURATION};
use crate::peers::subnet::identify_host;
use crate::peers::waste::Owner;

/// The most records of inbound senders. The address book bounds the others.
const MAX_RECORD_COUNT: usize = 4096;

/// What is remembered of a closed connection, because verification may end after the close.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClosedConnection {
    pub(super) id: PeerId,
    pub(super) remote: Remote,
    pub(super) owner: Option<Owner>,
    /// The node id of a member.
    pub(super) member_id: Option<u64>,
    pub(super) has_checksums: bool,
    pub(super) max_reply_length: usize,
}

impl ClosedConnection {
    /// `peer` is `None` if the handshake was not finished.
    pub(super) fn new(
        id: PeerId,
        remote: Remote,
        owner: Option<Owner>,
        peer: Option<&Peer>,
    ) -> Self {
        Self {
            id,
            remote,
            owner,
            member_id: peer.and_then(Peer::member_id),
            has_checksums: peer.is_some_and(|peer| peer.capabilities().has_checksums),
            max_reply_length: peer.map_or(0, |peer| peer.link().max_reply_length),
        }
    }

    fn identify_sender(&self) -> Sender {
        match self.remote {
            Remote { is_inbound: false, address, .. } => Sender::Outbound(address),
            Remote { address, .. } => Sender::Inbound(identify_host(address.ip()), self.member_id),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Outbound(SocketAddr),
    Inbound(IpAddr, Option<u64>),
}

/// When each sender last sent invalid input, unless it has had a good connection since.
#[derive(Debug, Default)]
pub(super) struct InvalidInputRecords(BTreeMap<Sender, Seconds>);

impl InvalidInputRecords {
    /// Clears the record of the sender if `peer` has delivered or has stayed connected.
    pub(super) fn handle_close(&mut self, now: Seconds, closed: &ClosedConnection, peer: &Peer) {
        if peer.has_delivered() || now - peer.connected_at() >= STABLE_DURATION {
            self.0.remove(&closed.identify_sender());
        }
    }

    /// Records invalid input on `closed`. Returns whether its sender already had a record.
    pub(super) fn insert(&mut self, now: Seconds, closed: &ClosedConnection) -> bool {
        self.0.retain(|_, recorded_at| now - *recorded_at < BAN_DURATION);
        if closed.remote.is_inbound && self.0.len() >= MAX_RECORD_COUNT {
            return true;
        }
        self.0.insert(closed.identify_sender(), now).is_some()
    }
}
