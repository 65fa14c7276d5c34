//! The signatures and heartbeats that a peer sends with each claim, if the run has signers.

use std::time::Duration;

use chainsync_core::BlockSignature;
use chainsync_core::wire::{Heartbeat, HeartbeatTime};

use super::scripted_peer::ScriptedPeer;
use crate::chain::signers::{KEY_COUNT, SIGNER_COUNT, STOLEN_KEY_INDEX};

/// Heartbeats are dated and repeated at multiples of this, so that all peers send the same ones.
pub(super) const HEARTBEAT_SECONDS: u64 = 2;

impl ScriptedPeer {
    /// An honest peer relays every signer's heartbeat for the honest tip, even if it lags itself. A
    /// liar replays those of the start. One with its own branch names that with the stolen key, in a
    /// heartbeat that replaces the key's honest one. `unix_origin` is the wall clock at the start.
    pub(super) fn create_heartbeats(&self, now: Duration, unix_origin: Duration) -> Vec<Heartbeat> {
        let (tree, view) = (self.tree(), self.get_view(now));
        let create_time = |elapsed: Duration, sequence| {
            let seconds = (unix_origin + elapsed).as_secs();
            HeartbeatTime { unix_seconds: seconds - seconds % HEARTBEAT_SECONDS, sequence }
        };
        let is_honest = self.get_behavior(now).is_honest();
        let (reorg_count, elapsed) =
            if is_honest { (self.get_reorg_count(), now) } else { (0, Duration::ZERO) };
        let tip_height = tree.compute_tip_height(reorg_count, elapsed);
        let time = create_time(elapsed, ((reorg_count as u32) << 24) + tip_height as u32);
        let (honest, depth) =
            (&tree.honest_branches()[reorg_count], tree.plan().chain.confirmation_depth);
        let mut heartbeats: Vec<_> = (0..SIGNER_COUNT)
            .map(|key| honest.sign_heartbeat(key, time, tip_height, depth))
            .collect();
        if self.own_branch().is_some_and(|own| std::sync::Arc::ptr_eq(own, view.branch)) {
            let time = create_time(now, (1 << 31) + view.tip_height as u32);
            heartbeats[STOLEN_KEY_INDEX] =
                view.branch.sign_heartbeat(STOLEN_KEY_INDEX, time, view.tip_height, depth);
        }
        heartbeats
    }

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
