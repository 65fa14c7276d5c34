//! A signer's periodic statement of its state.

use super::{PublicKey, SigningKey};
use crate::{BlockHash, BlockId};

/// Starts every signed heartbeat, so that it is never valid as a commit signature.
const DOMAIN: &[u8] = b"chainsync heartbeat 1\n";

/// What a [`Heartbeat`] says about its signer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SignerState {
    /// Its last durable commit.
    pub committed: BlockId,
    /// The last header of its anchored chain.
    pub tip: BlockId,
    /// Whether it is [`crate::SyncState::Synced`].
    pub is_synced: bool,
}

/// Orders the heartbeats of one signer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeartbeatTime {
    /// The signer's wall clock.
    pub unix_seconds: u64,
    /// Increases with each of its heartbeats within that second.
    pub sequence: u32,
}

/// A signer's state at one time. Unlike a commit signature it expires, and a later one replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heartbeat {
    /// Who signed.
    pub signer: PublicKey,
    /// When it signed.
    pub time: HeartbeatTime,
    /// What it signed.
    pub state: SignerState,
    /// Ed25519 signature of the genesis hash, `time` and `state`.
    pub signature: [u8; 64],
}

impl Heartbeat {
    /// A heartbeat counts only within this many seconds of the receiver's clock.
    pub const MAX_AGE_SECONDS: u64 = 60;

    /// Whether `signer` signed it for the chain that starts at `genesis_hash`.
    pub fn is_valid(&self, genesis_hash: BlockHash) -> bool {
        self.signer.verify(&encode_statement(genesis_hash, self.time, self.state), &self.signature)
    }

    /// Whether it counts on a node whose clock reads `unix_seconds`.
    pub fn is_fresh(&self, unix_seconds: u64) -> bool {
        // Both clocks are truncated to seconds, so an equal difference may exceed the limit.
        self.time.unix_seconds.abs_diff(unix_seconds) < Self::MAX_AGE_SECONDS
    }
}

impl SigningKey {
    /// States that the signer is in `state` at `time`, on the chain that starts at `genesis_hash`.
    pub fn sign_heartbeat(
        &self,
        genesis_hash: BlockHash,
        time: HeartbeatTime,
        state: SignerState,
    ) -> Heartbeat {
        let signature = self.sign(&encode_statement(genesis_hash, time, state));
        Heartbeat { signer: self.public_key(), time, state, signature }
    }
}

fn encode_statement(genesis_hash: BlockHash, time: HeartbeatTime, state: SignerState) -> Vec<u8> {
    [
        DOMAIN,
        &genesis_hash.0,
        &time.unix_seconds.to_le_bytes(),
        &time.sequence.to_le_bytes(),
        &state.committed.height.to_le_bytes(),
        &state.committed.hash.0,
        &state.tip.height.to_le_bytes(),
        &state.tip.hash.0,
        &[state.is_synced.into()],
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_the_chain_and_to_every_field() {
        let (genesis_hash, other_hash) = (BlockHash([1; 32]), BlockHash([3; 32]));
        let time = HeartbeatTime { unix_seconds: 1000, sequence: 0 };
        let key = SigningKey::from_secret(&[9; 32]);
        let heartbeat = key.sign_heartbeat(genesis_hash, time, SignerState::default());
        assert!(heartbeat.is_valid(genesis_hash) && !heartbeat.is_valid(other_hash));
        let changes: [fn(&mut Heartbeat); _] = [
            |it| it.signer = SigningKey::from_secret(&[8; 32]).public_key(),
            |it| it.time.unix_seconds += 1,
            |it| it.time.sequence += 1,
            |it| it.state.committed.height += 1,
            |it| it.state.committed.hash.0[0] += 1,
            |it| it.state.tip.height += 1,
            |it| it.state.tip.hash.0[0] += 1,
            |it| it.state.is_synced = true,
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let mut forgery = heartbeat;
            change(&mut forgery);
            assert!(!forgery.is_valid(genesis_hash), "change {index}");
        }
        assert_eq!(
            [940, 941, 1059, 1060].map(|it| heartbeat.is_fresh(it)),
            [false, true, true, false]
        );
    }
}
