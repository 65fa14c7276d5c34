//! What a connection's task is given.

use std::sync::Arc;

use chainsync_core::Budget;
use chainsync_core::connection::Context;
use chainsync_core::wire::{Protocol, ProtocolKind};

use super::{OwnAddresses, SubflowListener};
use crate::buffer_pool::BufferPool;
use crate::coalescing::Coalescing;
use crate::serving::Server;
use crate::snapshot::{ServedSnapshot, SnapshotRouter};
use crate::system::Clocks;
use crate::verifier::Verifier;

/// What all connection tasks share.
#[derive(Debug)]
pub(crate) struct NetworkContext {
    pub(crate) connections: Arc<Context>,
    pub(crate) protocols: Protocols,
    pub(crate) clocks: Clocks,
    pub(crate) coalescing: Arc<Coalescing>,
    /// Identifies this node in handshakes.
    pub(crate) nonce: u64,
    pub(crate) own_addresses: OwnAddresses,
    /// Reserved at start, so that requests in flight never keep a peer from connecting.
    pub(crate) connection_budget: Budget,
    /// The share of the memory budget for the unsent bytes that the kernel holds.
    pub(crate) unsent_budget: Budget,
    pub(crate) pool: BufferPool,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) server: Arc<Server>,
    pub(crate) subflows: Arc<SubflowListener>,
    pub(crate) snapshots: Arc<SnapshotRouter>,
}

/// The properties that a connection takes from its listener, or from the address that it dials.
#[derive(Clone, Debug)]
pub(crate) struct Service {
    pub(crate) protocol: Arc<dyn Protocol>,
    /// Whether the peer is the node's own full node; see [`crate::Node::sidecar`].
    pub(crate) is_sidecar: bool,
    /// Whether the peer must prove a fleet key.
    pub(crate) requires_member: bool,
    /// The file that the connection serves instead of the node's chain.
    pub(crate) snapshot: Option<Arc<ServedSnapshot>>,
}

/// The protocols of one node.
#[derive(Clone, Debug)]
pub(crate) struct Protocols {
    pub(crate) chain: Arc<dyn Protocol>,
    pub(crate) native: Arc<dyn Protocol>,
    /// Replaces `chain` on its listener, which is then a sidecar's.
    pub(crate) sidecar: Option<Arc<dyn Protocol>>,
    /// See [`crate::Node::members_only`].
    pub(crate) is_members_only: bool,
}

impl Protocols {
    pub(crate) fn select_service(&self, kind: ProtocolKind, is_outbound: bool) -> Service {
        let (protocol, is_sidecar) = match (kind, &self.sidecar) {
            (ProtocolKind::Chain, Some(sidecar)) if !is_outbound => (sidecar, true),
            (ProtocolKind::Chain, _) => (&self.chain, false),
            (ProtocolKind::Native, _) => (&self.native, false),
        };
        let requires_member = self.is_members_only && !is_outbound && !is_sidecar;
        Service { protocol: protocol.clone(), is_sidecar, requires_member, snapshot: None }
    }
}
