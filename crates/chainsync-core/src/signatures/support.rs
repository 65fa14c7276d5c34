//! Which signed blocks the live signers still have on their chains.
//!
//! A commit signature never expires, and only a node with the order of a rewind knows which ones are
//! revoked. So a node also asks the signers' heartbeats before it commits a signed block.

use std::collections::BTreeMap;

use super::history::History;
use super::{LocalState, PublicKey, Signatures, SignerState, find_nth_highest};
use crate::Storage;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Tree};

/// How long signed blocks wait for the heartbeats of a quorum.
const HEARTBEAT_TIMEOUT: Seconds = 20.0;

/// Returns the highest signed block that a node may commit. `shared_heights` has, for each live
/// signer that has answered a nonce, the highest ancestor of the signed block that its chain is known
/// to have. The other signers count as agreeing up to `max_height`, but only with `has_waited`.
fn compute_supported_height(
    max_height: u64,
    shared_heights: &[u64],
    quorum_size: usize,
    has_waited: bool,
) -> u64 {
    let unopposed_height = shared_heights.iter().copied().fold(max_height, u64::min);
    let quorum_height = find_nth_highest(shared_heights.iter().copied(), quorum_size);
    quorum_height.or(has_waited.then_some(unopposed_height)).unwrap_or(0)
}

/// How the chain of one live signer stands to the signed block.
#[derive(Clone, Copy, Debug)]
struct Comparison {
    /// The highest ancestor of the signed block that the chain is known to have.
    shared_height: u64,
    /// Whether the chain is known to have that block, or to end below it without a fork.
    is_consistent: bool,
}

/// Compares the blocks that the signer of `history` names, in `state` or earlier, with `signed`.
fn compare_chain(
    tree: &Tree<impl Storage>,
    (history, state): (&History, SignerState),
    signed: HeaderNode,
) -> Result<Comparison> {
    let mut nodes = Vec::from_iter(history.get_node().into_iter().chain(history.get_side_node()));
    if !nodes.iter().any(|node| tree.is_ancestor(signed, *node)) {
        nodes.extend(tree.locate_named(state.committed)?);
        nodes.extend(tree.locate_named(state.tip)?.filter(|_| history.get_latest().is_none()));
    }
    let heights = nodes.iter().map(|node| tree.find_common_ancestor(*node, signed).id.height);
    let shared_height = heights.max().unwrap_or(0);
    let is_below = !nodes.is_empty() && nodes.iter().all(|node| tree.is_ancestor(*node, signed));
    Ok(Comparison { shared_height, is_consistent: shared_height == signed.id.height || is_below })
}

#[derive(Debug, Default)]
pub(super) struct Support {
    /// The highest signed block that may be committed. It falls only with a change of the anchor.
    height: u64,
    /// Since when a signed block, located or not, has lacked the support of a quorum.
    waiting_since: Option<Seconds>,
    /// Whether the end of that wait may still raise `height`.
    is_waiting: bool,
    /// What `height` will be if the live signers answer as their heartbeats say, or 0.
    expected_height: u64,
    /// The shared height of each signer whose chain was last seen to be another one. Its silence
    /// withdraws nothing.
    opposed_heights: BTreeMap<PublicKey, u64>,
    /// The last state of each signer that has been live since a quorum last supported the signed block.
    /// The header of an old signature may arrive only after that signer is lost.
    last_states: BTreeMap<PublicKey, SignerState>,
}

impl Signatures {
    /// Raises the height up to which signatures count.
    pub(super) fn update_support(
        &mut self,
        local: LocalState<'_>,
        tree: &mut Tree<impl Storage>,
        has_peers: bool,
    ) -> Result<()> {
        let own_key = self.signer.as_ref().map(|signer| signer.key.public_key());
        let signed_height = self.find_signed_height();
        let support = &mut self.support;
        (support.is_waiting, support.expected_height) = (false, 0);
        let min_height = support.height.max(local.durable.released.height);
        // Heartbeats can arrive as soon as signatures do, so the wait overlaps the header download.
        if signed_height > min_height && signed_height >= tree.anchor.last_checkpoint_height() {
            support.waiting_since.get_or_insert(local.now);
        }
        let others = self.histories.iter().filter(|(key, _)| Some(**key) != own_key);
        let states =
            others.clone().filter_map(|(key, it)| Some((*key, it.get_live_state(local.now)?)));
        support.last_states.extend(states);
        let Some(signed) = tree.get_signed_node().filter(|it| it.id.height > min_height) else {
            // Without a peer, the silence of the signers proves nothing.
            support.waiting_since.take_if(|_| !has_peers);
            return Ok(());
        };
        // A signer's own heartbeat follows the signatures, so it is no evidence against them.
        let mut heights = Vec::from_iter(own_key.map(|_| signed.id.height));
        let mut unproven_heights = Vec::new();
        for (&key, history) in others {
            let Some(&state) = support.last_states.get(&key) else { continue };
            let comparison = compare_chain(tree, (history, state), signed)?;
            let is_live = history.get_live_state(local.now).is_some();
            // Until the first answer, its heartbeat may be from the last minute before a rewind.
            if is_live && history.has_answered() {
                heights.push(comparison.shared_height);
            } else if is_live {
                unproven_heights.push(comparison.shared_height);
            }
            if !comparison.is_consistent {
                support.opposed_heights.insert(key, comparison.shared_height);
            }
            if !(comparison.is_consistent && is_live) {
                continue;
            }
            support.opposed_heights.remove(&key);
            // Under a wrong clock, only answers show that the signer has advanced.
            if comparison.shared_height < signed.id.height && history.get_current().is_none() {
                self.leases.request_renewal(key);
            }
        }
        let since = *support.waiting_since.get_or_insert(local.now);
        let opposed_height = support.opposed_heights.values().copied().min().unwrap_or(u64::MAX);
        let max_height =
            unproven_heights.iter().copied().fold(signed.id.height.min(opposed_height), u64::min);
        let live_heights = heights.iter().chain(&unproven_heights).copied();
        support.expected_height = find_nth_highest(live_heights, self.quorum_size).unwrap_or(0);
        let has_waited = !local.may_hear_signers || local.now - since >= HEARTBEAT_TIMEOUT;
        let height = compute_supported_height(max_height, &heights, self.quorum_size, has_waited);
        support.height = support.height.max(height);
        support.is_waiting = !has_waited && support.height < max_height;
        if heights.len() >= self.quorum_size && height == signed.id.height {
            *support = Support { height: support.height, ..Support::default() };
        }
        self.apply_support(local.durable.released.height, tree);
        Ok(())
    }

    /// Whether signed blocks wait for the signers' heartbeats, or for the timeout of those.
    pub(crate) fn is_waiting_for_heartbeats(&self) -> bool {
        self.support.is_waiting
    }

    /// Returns the highest signed block that at most waits for the signers' first answers, or 0.
    pub(crate) fn get_expected_height(&self) -> u64 {
        self.support.expected_height
    }

    /// The blocks up to `released_height` have had their support, maybe in an earlier process.
    pub(super) fn apply_support(&self, released_height: u64, tree: &mut Tree<impl Storage>) {
        tree.set_max_signed_height(self.support.height.max(released_height));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorum_decides_at_once_and_fewer_signers_only_after_the_wait() {
        let cases: [(&[u64], _); _] = [
            (&[], [0, 90]),
            (&[90], [0, 90]),
            (&[40], [0, 40]),
            (&[90, 40], [40, 40]),
            (&[90, 40, 40], [40, 40]),
            (&[90, 90, 0], [90, 90]),
        ];
        for (heights, expected) in cases {
            let actual = [false, true].map(|it| compute_supported_height(90, heights, 2, it));
            assert_eq!(actual, expected, "{heights:?}");
        }
    }
}
