//! The signatures that a peer sends with each claim, if the run has signers.

use std::time::Duration;

use chainsync_core::BlockSignature;

use super::scripted_peer::ScriptedPeer;
use crate::chain::signers::{KEY_COUNT, SIGNER_COUNT, STOLEN_KEY_INDEX};

impl ScriptedPeer {
    /// An honest peer relays every signer's signature of its tip minus `confirmation_depth`. A liar
    /// replays old signatures. One with its own branch also signs that with one stolen key, twice,
    /// and with keys of its own; one in four adds a signature that is invalid.
    pub(super) fn create_signatures(&self, now: Duration) -> Vec<BlockSignature> {
        let (view, chain) = (self.get_view(now), &self.tree().plan().chain);
        let sign_block = |key_index, height| view.branch.sign_block(key_index, height);
        let confirmed_height = view.tip_height.saturating_sub(chain.confirmation_depth);
        if self.get_behavior(now).is_honest() {
            return (0..SIGNER_COUNT).map(|index| sign_block(index, confirmed_height)).collect();
        }
        let is_forged =
            self.own_branch().is_some_and(|own| std::sync::Arc::ptr_eq(own, view.branch));
        let shared_height =
            if is_forged { view.branch.get_first_own_height() - 1 } else { confirmed_height / 2 };
        let old_height = shared_height.min(chain.blocks.saturating_sub(chain.confirmation_depth));
        let mut signatures = vec![sign_block(0, old_height), sign_block(1, old_height)];
        if is_forged {
            signatures.push(sign_block(STOLEN_KEY_INDEX, confirmed_height));
            signatures.extend(
                (STOLEN_KEY_INDEX..KEY_COUNT).map(|index| sign_block(index, view.tip_height)),
            );
            if self.script().seed.is_multiple_of(4) {
                signatures.push(BlockSignature {
                    block: view.branch.get_id(view.tip_height),
                    ..signatures[0]
                });
            }
        }
        signatures
    }
}
