//! What a signer states: its heartbeats, and the commits on which a quorum agrees.

use super::history::History;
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
}

impl Signer {
    pub(super) fn new(key: SigningKey) -> Self {
        Self { key, heartbeat_at: Seconds::NEG_INFINITY, signed_at: Seconds::NEG_INFINITY }
    }
}

impl Signatures {
    /// Keeps the tip of a synced signer from rising above `max_body_height`. Its followers would be
    /// unready for lack of the bodies that it holds.
    pub(super) fn exclude_withheld_blocks(
        &self,
        state: SignerState,
        max_body_height: u64,
        tree: &Tree<impl Storage>,
    ) -> SignerState {
        let history = self.signer.as_ref().and_then(|it| self.histories.get(&it.key.public_key()));
        let previous = history.and_then(History::get_latest).map(|it| it.state);
        let Some(previous) = previous.filter(|it| it.is_synced && state.is_synced) else {
            return state;
        };
        let height = max_body_height.max(previous.tip.height).max(state.committed.height);
        let tip = (height < state.tip.height).then(|| tree.read_main_id(height).ok()).flatten();
        SignerState { tip: tip.unwrap_or(state.tip), ..state }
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
        // After a restart, the latest may be one that a peer has returned.
        let latest = self.histories.get(&signer.key.public_key())?.get_latest();
        let interval = match latest.map(|latest| latest.state) {
            Some(previous) if previous == state => MAX_INTERVAL,
            // A source that replaces another usually confirms the tip at once, so the quorum tip need not fall.
            Some(previous) if previous.is_synced && awaits_source => 2.0 * MAX_INTERVAL,
            Some(previous) if !previous.is_synced && !state.is_synced => SYNCING_INTERVAL,
            _ => MIN_INTERVAL,
        };
        if now - signer.heartbeat_at < interval {
            return None;
        }
        signer.heartbeat_at = now;
        // Receivers keep the latest, so the time must rise even if the clock has stepped back.
        let next = latest.map(|Heartbeat { time, .. }| HeartbeatTime {
            sequence: time.sequence.saturating_add(1),
            ..*time
        });
        let time = next.unwrap_or_default().max(HeartbeatTime { unix_seconds, sequence: 0 });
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
        let signed_height =
            self.quorum.find_main_height(own_key).unwrap_or(tree.anchor.revoked_height);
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
