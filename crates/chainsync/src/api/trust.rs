//! What the nodes of one fleet must agree on, in a form that reveals no secret.

use chainsync_core::{Anchor, PeerState};
use serde::{Deserialize, Serialize};

use crate::NodeHandle;

/// The fields of `/status` that show whom a node trusts. Release 0.4.0 has none of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustDocument {
    /// Connections whose peer has proved a fleet key.
    pub member_count: usize,
    /// Height of the last checkpoint.
    pub anchor_height: u64,
    /// Signatures of blocks up to this height count for nothing.
    pub revoked_height: u64,
    /// One for each fleet key, the newest first.
    pub fleet_key_fingerprints: Vec<String>,
    /// Stands for the anchor's signers and their quorum, if it has any.
    pub signers_fingerprint: Option<String>,
}

/// Returns 8 hex digits.
fn compute_fingerprint(bytes: &[u8]) -> String {
    hex::encode(&blake3::derive_key("chainsync fingerprint 1", bytes)[..4])
}

impl TrustDocument {
    pub(super) fn new(node: &NodeHandle, anchor: &Anchor) -> Self {
        let peers = node.control().peers.lock();
        let member_count =
            peers.iter().filter(|it| it.member && it.state == PeerState::Connected).count();
        drop(peers);
        let signers = anchor.signers.iter().flat_map(|key| key.0);
        let signers = Vec::from_iter(signers.chain([anchor.get_quorum() as u8]));
        let keys = node.control().get_fleet_keys();
        Self {
            member_count,
            anchor_height: anchor.last_checkpoint_height(),
            revoked_height: anchor.revoked_height,
            fleet_key_fingerprints: keys.iter().map(|key| compute_fingerprint(&key.0)).collect(),
            signers_fingerprint: (!anchor.signers.is_empty())
                .then(|| compute_fingerprint(&signers)),
        }
    }

    /// Whether the node has a fleet key, and no peer that shares it.
    pub fn lacks_members(&self) -> bool {
        self.member_count == 0 && !self.fleet_key_fingerprints.is_empty()
    }
}
