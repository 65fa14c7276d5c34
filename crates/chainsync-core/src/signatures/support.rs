//! Which signed blocks the live signers still have on their chains.
//!
//! A commit signature never expires, and only a node with the order of a rewind knows which ones are
//! revoked. So a node also asks the signers' heartbeats before it commits a signed block.

use super::history::History;
use super::{LocalState, Signatures, find_nth_highest};
use crate::Storage;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Tree};

/// Returns the highest signed block that a node may commit. `shared_heights` has, for each live
/// signer, the highest ancestor of the block at `signed_height` that its chain is known to have.
/// The signers that are not live count as agreeing only with `has_waited`.
fn compute_supported_height(
    signed_height: u64,
    shared_heights: &[u64],
    quorum_size: usize,
    has_waited: bool,
) -> u64 {
    let unopposed_height = shared_heights.iter().copied().min().unwrap_or(signed_height);
    let quorum_height = find_nth_highest(shared_heights.iter().copied(), quorum_size);
    quorum_height.or(has_waited.then_some(unopposed_height)).unwrap_or(0)
}

/// Returns the highest ancestor of `signed` that is on the chain of the signer of `history`.
fn find_shared_height(
    tree: &Tree<impl Storage>,
    history: &History,
    signed: HeaderNode,
) -> Result<u64> {
    let find_height = |node| tree.find_common_ancestor(node, signed).id.height;
    let tips = history.get_node().into_iter().chain(history.get_side_node());
    let height = tips.map(find_height).max().unwrap_or(0);
    let Some(state) = history.iter_states().next().filter(|_| height < signed.id.height) else {
        return Ok(height);
    };
    Ok(tree.locate_named(state.committed)?.map_or(0, find_height).max(height))
}

#[derive(Debug, Default)]
pub(super) struct Support {
    /// The highest signed block that may be committed. It falls only with a change of the anchor.
    pub(super) height: u64,
    /// Since when a signed block has waited while fewer signers than a quorum were live.
    waiting_since: Option<Seconds>,
}

impl Signatures {
    /// Raises the height up to which signatures count.
    pub(super) fn update_support(
        &mut self,
        local: LocalState<'_>,
        tree: &mut Tree<impl Storage>,
    ) -> Result<()> {
        let own_key = self.signer.as_ref().map(|signer| signer.key.public_key());
        let live = self
            .histories
            .iter()
            .filter(|(key, it)| Some(**key) == own_key || it.get_current().is_some());
        if live.clone().count() >= self.quorum_size {
            self.support.waiting_since = None;
        }
        let signed = tree.get_signed_node().filter(|it| it.id.height > self.support.height);
        if let Some(signed) = signed {
            // A signer's own heartbeat follows the signatures, so it is no evidence against them.
            let heights = live.map(|(key, history)| match Some(*key) == own_key {
                true => Ok(signed.id.height),
                false => find_shared_height(tree, history, signed),
            });
            let heights = heights.collect::<Result<Vec<_>>>()?;
            let since = *self.support.waiting_since.get_or_insert(local.now);
            let has_waited = local.now - since >= local.signer_timeout;
            let height =
                compute_supported_height(signed.id.height, &heights, self.quorum_size, has_waited);
            self.support.height = self.support.height.max(height);
        }
        self.apply_support(local.durable.released.height, tree);
        Ok(())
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
