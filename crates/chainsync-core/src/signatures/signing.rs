//! What a signer states: its heartbeats, and the commits on which a quorum agrees.

use super::{
    Heartbeat, HeartbeatTime, PublicKey, Signatures, SignerState, SigningKey, Statement,
    find_nth_highest,
};
use crate::meter::Seconds;
use crate::tree::{Result, Tree};
use crate::{BlockId, Storage};

/// Least time between two statements of one kind, each of which every node of a fleet relays.
const MIN_INTERVAL: Seconds = 0.2;
/// The same for the heartbeats of a signer that is still syncing, whose state changes constantly.
const SYNCING_INTERVAL: Seconds = 1.0;
/// An unchanged state is stated again after this long.
const MAX_INTERVAL: Seconds = 3.0;

/// This node's key, and when it was last used.
#[derive(Debug)]
pub(super) struct Signer {
    pub(super) key: SigningKey,
    heartbeat_at: Seconds,
    signed_at: Seconds,
    /// The arguments of the last [`Signatures::record_hold`].
    evaluated_tip: BlockId,
    is_tip_held: bool,
    /// Whether a due heartbeat waits one pass for the evaluation of its tip.
    is_heartbeat_deferred: bool,
    /// The last invalid block and its parent, until the rejection is signed.
    pub(super) pending_rejection: Option<(BlockId, BlockId)>,
}

impl Signer {
    pub(super) fn new(key: SigningKey) -> Self {
        Self {
            key,
            heartbeat_at: Seconds::NEG_INFINITY,
            signed_at: Seconds::NEG_INFINITY,
            evaluated_tip: BlockId::default(),
            is_tip_held: true,
            is_heartbeat_deferred: false,
            pending_rejection: None,
        }
    }
}

impl Signatures {
    /// Sets [`HeartbeatTime::is_tip_held`] for the heartbeats that name `tip`. Returns whether one is due.
    pub(crate) fn record_hold(&mut self, tip: BlockId, is_held: bool) -> bool {
        let Some(signer) = &mut self.signer else { return false };
        (signer.evaluated_tip, signer.is_tip_held) = (tip, is_held);
        signer.is_heartbeat_deferred
    }

    /// Returns a heartbeat with `state`, if one is due.
    pub(super) fn create_heartbeat(
        &mut self,
        (now, unix_seconds): (Seconds, u64),
        genesis: BlockId,
        state: SignerState,
        awaits_source: bool,
    ) -> Option<Statement> {
        let signer = self.signer.as_mut()?;
        let was_deferred = std::mem::take(&mut signer.is_heartbeat_deferred);
        let is_evaluated = state.tip == signer.evaluated_tip;
        let is_held = signer.is_tip_held || !is_evaluated;
        // After a restart, the latest may be one that a peer has returned.
        let latest = self.histories.get(&signer.key.public_key())?.get_latest();
        let has_hold_changed =
            is_evaluated && latest.is_some_and(|it| it.time.is_tip_held() != Some(is_held));
        let interval = match latest.map(|latest| latest.state) {
            Some(previous) if previous == state && !has_hold_changed => MAX_INTERVAL,
            // A source that replaces another usually confirms the tip at once, so the quorum tip need not fall.
            Some(previous) if previous.is_synced && awaits_source => 2.0 * MAX_INTERVAL,
            Some(previous) if !previous.is_synced && !state.is_synced && !has_hold_changed => {
                SYNCING_INTERVAL
            }
            _ => MIN_INTERVAL,
        };
        if now - signer.heartbeat_at < interval {
            return None;
        }
        if !is_evaluated && !was_deferred {
            signer.is_heartbeat_deferred = true;
            return None;
        }
        signer.heartbeat_at = now;
        // Receivers keep the latest, so the time must rise even if the clock has stepped back.
        let next = latest.map(|Heartbeat { time, .. }| HeartbeatTime {
            sequence: time.sequence.saturating_add(1),
            ..*time
        });
        let time = next.unwrap_or_default().max(HeartbeatTime { unix_seconds, sequence: 0 });
        let time = time.with_hold_flag(is_held);
        Some(Statement::Heartbeat(signer.key.sign_heartbeat(genesis.hash, time, state)))
    }

    /// Returns a signature of the highest block up to `committed` that a quorum has committed, if
    /// this key has not signed it yet.
    pub(super) fn create_signature(
        &mut self,
        now: Seconds,
        committed: BlockId,
        tree: &Tree<impl Storage>,
    ) -> Result<Option<Statement>> {
        let Some(signer) = &self.signer else { return Ok(None) };
        let own_key = signer.key.public_key();
        let signed_height = self.quorum.find_main_height(own_key).unwrap_or(0);
        if signed_height >= committed.height
            || now - signer.signed_at < MIN_INTERVAL
            || !self.histories.contains_key(&own_key)
        {
            return Ok(None);
        }
        let mut heights = vec![committed.height];
        for key in self.histories.keys().filter(|key| **key != own_key) {
            heights.push(self.find_committed_height(*key, tree)?.min(committed.height));
        }
        let height = find_nth_highest(heights, self.quorum_size).unwrap_or(0);
        let Some(signer) = self.signer.as_mut().filter(|_| height > signed_height) else {
            return Ok(None);
        };
        signer.signed_at = now;
        let signature =
            signer.key.sign_block(tree.get_genesis().id.hash, tree.read_main_id(height)?);
        Ok(Some(Statement::Commit(signature)))
    }

    /// Returns the highest block of the main log that `key` names as committed, itself or through a
    /// descendant, by a fresh heartbeat or a commit signature.
    fn find_committed_height(&self, key: PublicKey, tree: &Tree<impl Storage>) -> Result<u64> {
        let mut named = None;
        for state in self.histories[&key].iter_states() {
            named = tree.locate(tree.get_genesis(), state.committed)?;
            if named.is_some() {
                break;
            }
        }
        let signed = self.quorum.iter_nodes().filter(|(signer, _)| *signer == key);
        let nodes = signed.map(|(_, node)| node).chain(named);
        Ok(nodes.map(|node| tree.find_fork(node).id.height).max().unwrap_or(0))
    }
}
