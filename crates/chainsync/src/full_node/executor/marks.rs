//! Clears the full node's invalid marks on the offered chain, and keeps those of other branches.
//!
//! `reconsiderblock` clears a block, its ancestors and all its descendants. The higher the block,
//! the fewer withdrawn branches it clears.

use super::{FullNodeExecutor, PollError, search_downward};
use crate::full_node::fork::Fork;
use crate::full_node::reply::{MARKED_INVALID_REASON, Verdict};

impl FullNodeExecutor {
    /// Returns the highest height up to `max_height` whose header the full node has, or else
    /// `marked_height`. It accepts no new header above a marked block.
    pub(super) fn find_known_height(
        &self,
        marked_height: u64,
        max_height: u64,
    ) -> Result<u64, PollError> {
        let find_known = |offset| {
            let records = self.context.reader.read_headers(marked_height + offset, 1)?;
            let is_known = match self.rpc.submit_header(records.get(0).header)? {
                Verdict::Invalid(reason) => reason == MARKED_INVALID_REASON,
                verdict => verdict == Verdict::NotRejected,
            };
            Ok::<_, PollError>(is_known.then_some(offset))
        };
        let offset = search_downward(max_height.saturating_sub(marked_height), find_known)?;
        Ok(marked_height + offset.unwrap_or(0))
    }

    /// Marks the first block of each branch that leaves the main log from `marked_height` up to below
    /// `known_height`. Until now, only the mark at `marked_height` may have excluded it.
    /// Returns the children of the block at `known_height`, those with the highest tips last.
    pub(super) fn mark_side_branches(
        &self,
        marked_height: u64,
        known_height: u64,
    ) -> Result<Vec<String>, PollError> {
        let mut tips = self.rpc.fetch_branch_tips()?;
        tips.sort_by_key(|tip| tip.height);
        let mut children = Vec::new();
        for tip in tips {
            let mut hash = tip.hash;
            for height in (marked_height..tip.height).rev() {
                let parent = self.rpc.fetch_parent_hash(&hash)?;
                if height <= known_height && parent == self.format_main_hash(height)? {
                    if height == known_height {
                        children.retain(|child| *child != hash);
                        children.push(hash);
                    } else if hash != self.format_main_hash(height + 1)? {
                        self.rpc.invalidate_block(&hash)?;
                    }
                    break;
                }
                hash = parent;
            }
        }
        Ok(children)
    }

    /// Returns those `children` of the main log's block at `height` that the signers exclude now.
    pub(super) fn select_withdrawn_blocks(
        &self,
        height: u64,
        mut children: Vec<String>,
    ) -> Result<Vec<String>, PollError> {
        let offer = self.monitor.get_offer();
        let is_overruled = Fork::find(height + 1, height, &offer).is_some_and(|it| it.is_overruled)
            && (offer.is_follower || offer.signed_height > Some(height));
        let offered = (height < offer.tip.height).then(|| self.format_main_hash(height + 1));
        let offered = offered.transpose()?;
        children.retain(|hash| is_overruled && Some(hash) != offered.as_ref());
        Ok(children)
    }
}
