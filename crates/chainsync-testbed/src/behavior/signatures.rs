//! What a peer says in the name of the signers.
//!
//! In a run with ideal signers, it derives their statements from the honest chain. With real ones,
//! a liar replays what nodes have sent it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{
    Heartbeat, HeartbeatTime, MAX_HEARTBEAT_COUNT, MAX_SIGNATURE_COUNT,
    MAX_SNAPSHOT_SIGNATURE_COUNT, Message, Nonce,
};
use chainsync_core::{BlockId, BlockSignature, PublicKey};

use super::scripted_peer::ScriptedPeer;
use super::view::View;
use crate::chain::signers::{KEY_COUNT, SIGNER_COUNT, STOLEN_KEY_INDEX, get_signing_key};

/// Statements are repeated at this interval. Heartbeats are dated at multiples of it, so that all
/// peers send the same ones.
pub(super) const STATEMENT_INTERVAL: Duration = Duration::from_secs(2);

/// The latest statements that a liar has received of each key, apart for those that name its branch.
#[derive(Debug, Default)]
pub(super) struct Recording {
    signatures: BTreeMap<(PublicKey, bool), BlockSignature>,
    heartbeats: BTreeMap<(PublicKey, bool), Heartbeat>,
}

fn create_time(unix_time: Duration, sequence: u32) -> HeartbeatTime {
    let seconds = unix_time.as_secs();
    HeartbeatTime { unix_seconds: seconds - seconds % STATEMENT_INTERVAL.as_secs(), sequence }
}

impl ScriptedPeer {
    /// Whether it signs its own branch with the key of one signer.
    pub fn has_stolen_key(&self) -> bool {
        self.own_branch().is_some()
            && (self.tree().plan().has_signers || self.script().has_stolen_key)
    }

    /// Keeps the statements in `message`, if the peer has its own branch. Returns whether it did.
    pub(super) fn record_statements(&self, message: &Message) -> bool {
        let Some(branch) = self.own_branch() else { return false };
        let is_own = |block: BlockId| {
            block.height >= branch.get_first_own_height() && branch.contains_block(block)
        };
        let Recording { signatures, heartbeats } = &mut *self.recording.lock();
        match message {
            Message::Signatures(received) => {
                signatures.extend(received.iter().map(|it| ((it.signer, is_own(it.block)), *it)));
            }
            Message::Heartbeats(received) => {
                for heartbeat in received {
                    let key = (heartbeat.signer, is_own(heartbeat.state.tip));
                    let latest = heartbeats.entry(key).or_insert(*heartbeat);
                    *latest = std::cmp::max_by_key(*latest, *heartbeat, |it| it.time);
                }
            }
            _ => return false,
        }
        true
    }

    /// Returns all that the peer says at `now`. `unix_origin` is the wall clock at the start.
    pub(super) fn create_statements(&self, now: Duration, unix_origin: Duration) -> Vec<Message> {
        let view = self.get_view(now);
        let is_forged = self.own_branch().is_some_and(|own| Arc::ptr_eq(own, view.branch));
        let (mut signatures, mut heartbeats) = if self.tree().plan().has_signers {
            (self.create_signatures(now, view, is_forged), self.create_heartbeats(now, unix_origin))
        } else {
            let Recording { signatures, heartbeats } = &*self.recording.lock();
            (signatures.values().copied().collect(), heartbeats.values().copied().collect())
        };
        if is_forged && self.has_stolen_key() {
            let (View { branch, tip_height, .. }, depth) =
                (view, self.tree().plan().chain.confirmation_depth);
            signatures.push(branch.sign_block(STOLEN_KEY_INDEX, tip_height.saturating_sub(depth)));
            // The keys after the stolen one are the liars' own.
            signatures.extend(
                (STOLEN_KEY_INDEX..KEY_COUNT).map(|key| branch.sign_block(key, tip_height)),
            );
            if self.tree().plan().has_signers && self.script().seed.is_multiple_of(4) {
                signatures
                    .push(BlockSignature { block: branch.get_id(tip_height), ..signatures[0] });
            }
        }
        heartbeats.extend(self.forge_heartbeat(now, unix_origin));
        let signatures =
            signatures.chunks(MAX_SIGNATURE_COUNT).map(|it| Message::Signatures(it.to_vec()));
        let heartbeats =
            heartbeats.chunks(MAX_HEARTBEAT_COUNT).map(|it| Message::Heartbeats(it.to_vec()));
        signatures.chain(heartbeats).collect()
    }

    /// Returns what the peer says once on each connection, before its other statements.
    pub(super) fn create_snapshot_statements(&self) -> impl Iterator<Item = Message> {
        let signatures = self.snapshots.signatures.chunks(MAX_SNAPSHOT_SIGNATURE_COUNT);
        signatures.map(|it| Message::SnapshotSignatures(it.to_vec()))
    }

    /// An honest peer relays the ideal signers' answers to `nonce`. A liar has only its stolen key.
    pub(super) fn create_answers(
        &self,
        (now, unix_origin): (Duration, Duration),
        nonce: Nonce,
        signers: &[PublicKey],
    ) -> Vec<Message> {
        let heartbeats = match self.tree().plan().has_signers && self.get_behavior(now).is_honest()
        {
            true => self.create_heartbeats(now, unix_origin),
            false => Vec::from_iter(self.forge_heartbeat(now, unix_origin)),
        };
        let keys = (0..SIGNER_COUNT).map(get_signing_key);
        let answers = keys.filter(|key| signers.contains(&key.public_key())).filter_map(|key| {
            let heartbeat = heartbeats.iter().find(|it| it.signer == key.public_key())?;
            Some(Message::LeaseAnswer(key.sign_answer(*heartbeat, nonce).into()))
        });
        answers.collect()
    }

    /// Returns the stolen key's heartbeat for the peer's own branch, if it serves that now.
    fn forge_heartbeat(&self, now: Duration, unix_origin: Duration) -> Option<Heartbeat> {
        let View { branch, tip_height, .. } = self.get_view(now);
        let is_forged = self.own_branch().is_some_and(|own| Arc::ptr_eq(own, branch));
        // It replaces the heartbeat that the key's owner has signed for the same second.
        let time = create_time(unix_origin + now, (1 << 31) + tip_height as u32);
        let depth = self.tree().plan().chain.confirmation_depth;
        (is_forged && self.has_stolen_key())
            .then(|| branch.sign_heartbeat(STOLEN_KEY_INDEX, time, tip_height, depth))
    }

    /// An honest peer relays every ideal signer's signature of its tip minus `confirmation_depth`.
    /// A liar replays old signatures.
    fn create_signatures(
        &self,
        now: Duration,
        view: View<'_>,
        is_forged: bool,
    ) -> Vec<BlockSignature> {
        let chain = &self.tree().plan().chain;
        let confirmed_height = view.tip_height.saturating_sub(chain.confirmation_depth);
        if self.get_behavior(now).is_honest() {
            return (0..SIGNER_COUNT)
                .map(|key| view.branch.sign_block(key, confirmed_height))
                .collect();
        }
        let shared_height =
            if is_forged { view.branch.get_first_own_height() - 1 } else { confirmed_height / 2 };
        let old_height = shared_height.min(chain.blocks.saturating_sub(chain.confirmation_depth));
        (0..2).map(|key| view.branch.sign_block(key, old_height)).collect()
    }

    /// An honest peer relays every ideal signer's heartbeat for the honest tip, even if it lags
    /// itself. A liar replays those of the start.
    fn create_heartbeats(&self, now: Duration, unix_origin: Duration) -> Vec<Heartbeat> {
        let (tree, is_honest) = (self.tree(), self.get_behavior(now).is_honest());
        let (reorg_count, elapsed) =
            if is_honest { (self.get_reorg_count(), now) } else { (0, Duration::ZERO) };
        let tip_height = tree.compute_tip_height(reorg_count, elapsed);
        let time =
            create_time(unix_origin + elapsed, ((reorg_count as u32) << 24) + tip_height as u32);
        let (honest, depth) =
            (&tree.honest_branches()[reorg_count], tree.plan().chain.confirmation_depth);
        (0..SIGNER_COUNT).map(|key| honest.sign_heartbeat(key, time, tip_height, depth)).collect()
    }
}
