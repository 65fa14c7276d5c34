//! What the signers' tips tell a follower: the quorum tip, and the chain for its main log.

use super::history::History;
use super::{Heartbeat, Signatures, find_nth_highest};
use crate::tree::{HeaderNode, Result, Tree};
use crate::{BlockId, LogId, Storage};

/// Returns the highest header that `count` of `nodes` have on their chains.
fn find_shared_node(
    tree: &Tree<impl Storage>,
    nodes: &[HeaderNode],
    count: usize,
) -> Option<HeaderNode> {
    let find_ancestor = |node: &HeaderNode| {
        let mut ancestors: Vec<_> =
            nodes.iter().map(|other| tree.find_common_ancestor(*node, *other)).collect();
        ancestors.sort_unstable_by_key(|it| std::cmp::Reverse(it.id.height));
        ancestors.get(count - 1).copied()
    };
    nodes.iter().filter_map(find_ancestor).max_by_key(|it| (it.id.height, it.log == LogId::MAIN))
}

/// The same for `tips` that were named within a minute of each other, each with its Unix time.
/// Under a slow local clock, the heartbeats of signers that were deceived in turn are all fresh.
fn find_concurrent_node(
    tree: &Tree<impl Storage>,
    mut tips: Vec<(u64, HeaderNode)>,
    count: usize,
) -> Option<HeaderNode> {
    tips.sort_unstable_by_key(|(time, _)| *time);
    let nodes: Vec<_> = tips.iter().map(|(_, node)| *node).collect();
    let find_end =
        |start: u64| tips.partition_point(|(it, _)| *it < start + Heartbeat::MAX_AGE_SECONDS);
    let mut windows: Vec<_> =
        tips.iter().enumerate().map(|(index, it)| index..find_end(it.0)).collect();
    windows.dedup_by_key(|window| window.end);
    let shared = windows.into_iter().filter_map(|it| find_shared_node(tree, &nodes[it], count));
    shared.max_by_key(|it| (it.id.height, it.log == LogId::MAIN))
}

impl Signatures {
    /// Iterates over the signers whose located tip is on one chain with `base`.
    fn iter_consistent_tips(
        &self,
        tree: &Tree<impl Storage>,
        base: HeaderNode,
    ) -> impl Iterator<Item = (&History, HeaderNode)> {
        let tips = self.histories.values().filter_map(|it| Some((it, it.get_node()?)));
        tips.filter(move |(_, tip)| tree.is_ancestor(base, *tip) || tree.is_ancestor(*tip, base))
    }

    /// Returns the quorum tip, and the last header that belongs in the main log. `base` is the
    /// highest block that is signed or irreversible. The main log is announced to all peers, so it
    /// never gets a block that fewer keys than a quorum have named.
    pub(super) fn select_tips(
        &self,
        tree: &Tree<impl Storage>,
        base: HeaderNode,
    ) -> (Option<HeaderNode>, HeaderNode) {
        let find_tip = |is_eligible: fn(&History) -> bool| {
            let tips = self.iter_consistent_tips(tree, base).filter(|(it, _)| is_eligible(it));
            let tips = tips.filter_map(|(it, tip)| Some((it.get_node_time()?, tip)));
            find_concurrent_node(tree, tips.collect(), self.quorum_size)
        };
        // Signers that are still syncing get their bodies from followers that stage them.
        let (quorum_tip, staging_tip) = (find_tip(History::is_synced_at_node), find_tip(|_| true));
        let extend = |from, to| if tree.is_ancestor(from, to) { to } else { from };
        (quorum_tip, quorum_tip.into_iter().chain(staging_tip).fold(base, extend))
    }

    /// Returns the highest height of the main log that a synced quorum has named and not withdrawn.
    /// Silence withdraws nothing, so no full node is rolled back for it. A signer
    /// that says that it is not synced still counts against a lagging one, but not against a rival branch.
    pub(super) fn find_supported_height(
        &mut self,
        tree: &Tree<impl Storage>,
        quorum_tip: Option<HeaderNode>,
    ) -> Result<u64> {
        let is_lagging =
            self.histories.values().any(|it| it.is_synced_at_node() && it.get_node() == quorum_tip);
        let mut heights = Vec::new();
        for history in self.histories.values_mut() {
            let block = history.update_supported_block(|node| tree.find_fork(node));
            if let Some(block) = block.or(is_lagging.then_some(self.stored_tip))
                && (is_lagging || history.get_current().is_none_or(|it| it.state.is_synced))
                && tree.is_on_main(block)?
            {
                heights.push(block.height);
            }
        }
        Ok(find_nth_highest(heights, self.quorum_size).unwrap_or(0))
    }

    /// Returns the tips whose headers are missing, if they could move the main log beyond `target`
    /// or a quorum depends on them.
    pub(super) fn list_missing_tips(
        &self,
        tree: &Tree<impl Storage>,
        target: HeaderNode,
    ) -> Vec<BlockId> {
        let fresh = self.histories.values().filter(|history| history.get_latest().is_some());
        let located = fresh.clone().filter(|history| history.get_unlocated_tips().is_none());
        let is_passed =
            |node: &HeaderNode| tree.is_stored(*node) && tree.is_ancestor(*node, target);
        let passed_count = located.clone().filter_map(History::get_node).filter(is_passed).count();
        let (fresh_count, quorum) = (fresh.clone().count(), self.quorum_size);
        // The quorum tip needs synced signers, so the located tip of a syncing one is no substitute.
        let needs_synced = fresh.clone().filter(|it| it.is_synced()).count() >= quorum;
        let usable_count = located.filter(|it| it.is_synced() || !needs_synced).count();
        if fresh_count < quorum || (usable_count >= quorum && fresh_count - passed_count < quorum) {
            return Vec::new();
        }
        let discarded =
            fresh.clone().filter_map(History::get_node).filter(|it| !tree.is_stored(*it));
        fresh
            .filter_map(History::get_unlocated_tips)
            .flatten()
            .chain(discarded.map(|it| it.id))
            .collect()
    }

    /// Returns the height that a quorum of signers has committed, by their fresh heartbeats.
    pub(super) fn find_quorum_commit_height(&self) -> u64 {
        let latest = self.histories.values().filter_map(History::get_latest);
        find_nth_highest(latest.map(|it| it.state.committed.height), self.quorum_size).unwrap_or(0)
    }
}
