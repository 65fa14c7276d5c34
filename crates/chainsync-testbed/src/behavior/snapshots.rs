//! What a peer says and serves of the ledger's snapshots.
//!
//! An honest peer relays the signatures of the newest snapshot, and serves it. A liar relays those of
//! the older ones and serves them promptly, and applies its behavior to the newest. One with its own
//! branch has a false newest snapshot instead, which it signs with the stolen key.

use std::sync::Arc;

use chainsync_core::wire::{ProtocolKind, SnapshotSignature};
use chainsync_core::{BlockHash, SnapshotId};

use super::script::{Behavior, Script};
use super::scripted_peer::ScriptedPeer;
use crate::chain::BlockTree;
use crate::chain::signers::{KEY_COUNT, SIGNER_COUNT, STOLEN_KEY_INDEX, get_signing_key};

#[derive(Debug, Default)]
pub(super) struct Snapshots {
    /// One peer on the chain of each snapshot.
    servers: Vec<Arc<ScriptedPeer>>,
    pub(super) signatures: Vec<SnapshotSignature>,
}

impl Snapshots {
    pub(super) fn build(tree: &BlockTree, script: Script, is_forger: bool) -> anyhow::Result<Self> {
        let (heights, mut snapshots) = (&tree.plan().chain.snapshot_heights, Self::default());
        let (is_honest, branch) = (script.behavior.is_honest(), &tree.honest_branches()[0]);
        let sign_snapshot =
            |id| move |key| get_signing_key(key).sign_snapshot(branch.get_hash(0), id);
        for &height in heights {
            let is_newest = Some(&height) == heights.last();
            if (is_honest && !is_newest) || script.last_height.is_some_and(|last| last < height) {
                continue;
            }
            let (snapshot, is_false) = (tree.load_snapshot(height)?, is_newest && is_forger);
            let (id, snapshot_tree) =
                tree.open_snapshot(&if is_false { snapshot.falsify() } else { snapshot })?;
            if is_false {
                // Its higher signatures displace those of the key's owner.
                let block = branch.get_id(tree.plan().chain.blocks);
                for id in [id, SnapshotId { block, ..id }] {
                    snapshots
                        .signatures
                        .extend((STOLEN_KEY_INDEX..KEY_COUNT).map(sign_snapshot(id)));
                }
            } else if is_honest || !is_newest {
                snapshots.signatures.extend((0..SIGNER_COUNT).map(sign_snapshot(id)));
            }
            let behavior =
                if is_newest && !is_false { script.behavior } else { Behavior::Honest {} };
            let script = Script {
                behavior,
                first_height: None,
                last_height: None,
                protocol: ProtocolKind::Native,
                ..script
            };
            snapshots.servers.push(ScriptedPeer::new(&Arc::new(snapshot_tree), script)?);
        }
        Ok(snapshots)
    }
}

impl ScriptedPeer {
    /// Returns the peer that serves the snapshot whose chain starts with `genesis_hash`.
    pub fn find_snapshot_server(&self, genesis_hash: BlockHash) -> Option<&Arc<Self>> {
        let mut servers = self.snapshots.servers.iter();
        servers.find(|server| server.tree().honest_branches()[0].get_hash(0) == genesis_hash)
    }
}
