//! The keys of a signed anchor. They are public test keys, the same in every run.

use std::sync::LazyLock;

use chainsync_core::wire::{Heartbeat, HeartbeatTime, SignerState};
use chainsync_core::{BlockSignature, SigningKey};

use super::branch::Branch;

/// The first keys are the operator's, of which a majority is the quorum.
pub const SIGNER_COUNT: usize = 3;
/// The index of the operator's key that liars have too.
pub const STOLEN_KEY_INDEX: usize = SIGNER_COUNT - 1;
/// The keys after the operator's are the liars' own.
pub(crate) const KEY_COUNT: usize = SIGNER_COUNT + 2;

pub(super) static KEYS: LazyLock<[SigningKey; KEY_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| SigningKey::from_secret(&get_secret(index))));

pub(crate) fn get_secret(index: usize) -> [u8; 32] {
    [index as u8 + 1; 32]
}

/// Returns the key of the signer `index`.
pub fn get_signing_key(index: usize) -> SigningKey {
    KEYS[index].clone()
}

impl Branch {
    /// Signs the heartbeat of a synced signer at `tip_height`, which has committed all but `depth`.
    pub(crate) fn sign_heartbeat(
        &self,
        key_index: usize,
        time: HeartbeatTime,
        tip_height: u64,
        depth: u64,
    ) -> Heartbeat {
        let (committed, tip) =
            (self.get_id(tip_height.saturating_sub(depth)), self.get_id(tip_height));
        let state = SignerState { committed, tip, is_synced: true };
        KEYS[key_index].sign_heartbeat(self.get_hash(0), time, state)
    }

    /// Signs the block at `height` with the key at `key_index`.
    pub(crate) fn sign_block(&self, key_index: usize, height: u64) -> BlockSignature {
        let sign_block = || KEYS[key_index].sign_block(self.get_hash(0), self.get_id(height));
        *self.signatures.lock().entry((key_index, height)).or_insert_with(sign_block)
    }
}
