//! What members tell each other about their addresses.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::wire::ProtocolKind;

/// Most other members in one [`MemberList`], which keeps it within 1 KiB.
pub const MAX_MEMBER_COUNT: usize = 32;

/// Where a member listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberAddress {
    /// In [`MemberList::own`], an unspecified IP address stands for that of the connection.
    pub address: SocketAddr,
    /// The protocol that a connection starts with.
    pub protocol: ProtocolKind,
}

/// What a member says of the connection that it has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Occupancy {
    /// It has room for it.
    Vacant = 0,
    /// It has enough members, so the dialer should stay only while it needs to.
    Full = 1,
    /// It has no slot, and is about to close the connection.
    Refused = 2,
}

/// Unproven addresses of members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberList {
    /// Counts only from the listener of the connection.
    pub occupancy: Occupancy,
    /// That of the sender, if it listens.
    pub own: Option<MemberAddress>,
    /// Up to [`MAX_MEMBER_COUNT`] with which the sender has had recent contact.
    pub others: Vec<MemberAddress>,
    /// If the sender prunes, one of its connected members that claims every body.
    pub archive: Option<MemberAddress>,
}
