//! Keeps the heaviest spools across a restart. See `journal/saved-spools.md`.
//!
//! Their headers were verified before. A start repeats the checks whose inputs may have changed: the
//! checkpoints, the marks of invalid blocks and the clock.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use super::{Branch, HeaderNode, Result, Tree, ignore_corruption};
use crate::wire::MAX_HEADER_COUNT;
use crate::{Anchor, LogId, PeerId, SavedSpool, Storage};

/// Liars may have the heaviest chains until the honest one has been linked far enough.
const MAX_CHAIN_COUNT: usize = 4;
/// The ids of the pins of restored chains. No connection has one of them.
const RESTORED_PINS: Range<u64> = u64::MAX - 2048..u64::MAX - 1024;

impl<S: Storage> Tree<S> {
    /// Saves the stored headers of the heaviest chains, up to the first that is ahead of the clock.
    /// Those that one request brings back are not worth a sync.
    pub(super) fn save_spools(&mut self) -> Result<()> {
        let is_long = |tip: &HeaderNode| {
            tip.id.height - self.find_fork(*tip).id.height > MAX_HEADER_COUNT.into()
        };
        let mut tips: Vec<_> = self.iter_tips().filter(|tip| tip.log != LogId::MAIN).collect();
        tips.sort_by_key(|tip| Reverse(tip.work));
        let mut spools = BTreeMap::<LogId, SavedSpool>::new();
        for tip in tips.into_iter().take(MAX_CHAIN_COUNT).filter(is_long) {
            let present = self.find_present(tip);
            let height = present.id.height.min(self.branches[&present.log].stored_height);
            let last = ignore_corruption(self.read_ancestor(present, height))?;
            let path = last.into_iter().flat_map(|last| self.walk_path(last));
            for HeaderNode { log, id, .. } in path.filter(|top| top.log != LogId::MAIN) {
                let spool = spools.entry(log).or_insert(SavedSpool {
                    log,
                    first_height: self.branches[&log].origin,
                    tip: id,
                    max_timestamp: self.max_timestamp,
                    records_epoch: self.get_records_epoch(),
                });
                spool.tip = spool.tip.max(id);
            }
        }
        self.storage.save_spools(spools.into_values().collect());
        Ok(())
    }

    /// Keeps new spools from taking the ids of the saved ones.
    pub(super) fn reserve_saved_logs(&mut self) {
        let ends =
            self.storage.list_saved_spools().into_iter().map(|it| it.log.0.saturating_add(1));
        self.next_log = ends.fold(self.next_log, u64::max);
    }

    /// Adds the saved spools that are still valid, and deletes the others. Returns the ids of their
    /// pins. `records_epoch` is that of the recovered record.
    pub(crate) fn restore_spools(
        &mut self,
        records_epoch: u64,
        unix_seconds: u64,
    ) -> Result<Vec<PeerId>> {
        let (mut spools, mut pins) = (self.storage.list_saved_spools(), Vec::new());
        // A parent starts below its children.
        spools.sort_by_key(|spool| spool.first_height);
        let max_timestamp = self.compute_max_timestamp(unix_seconds);
        for (spool, pin) in spools.into_iter().zip(RESTORED_PINS.map(PeerId)) {
            let is_current =
                spool.records_epoch >= records_epoch && spool.max_timestamp <= max_timestamp;
            let branch = if is_current { self.read_saved_branch(&spool) } else { Ok(None) };
            let Some(branch) = ignore_corruption(branch)? else {
                self.storage.truncate_headers(spool.log, 0)?;
                continue;
            };
            self.pins.retain(|id, node| !(pins.contains(id) && *node == branch.base));
            self.set_pin(pin, branch.tip);
            self.branches.insert(spool.log, branch);
            pins.push(pin);
        }
        self.version += 1;
        self.remove_excluded_headers(&Anchor::default())?;
        self.reset_peers.retain(|peer| !pins.contains(peer));
        if !pins.is_empty() {
            self.max_timestamp = max_timestamp;
        }
        Ok(pins)
    }

    /// Iterates over the tips of the restored chains, while their pins last. Peers on those must not
    /// send them again: a hold is charged to a challenger whose branch does not grow.
    pub(super) fn iter_restored_tips(&self) -> impl Iterator<Item = HeaderNode> {
        let pins = self.pins.range(PeerId(RESTORED_PINS.start)..PeerId(RESTORED_PINS.end));
        let branches = pins.map(|(_, pin)| &self.branches[&pin.log]);
        branches.filter(|branch| !branch.is_placeholder).map(|branch| branch.tip)
    }

    /// Returns the branch of the headers of `spool` that the tree lacks, unless it does not grow from
    /// the tree or has an invalid block.
    fn read_saved_branch(&self, spool: &SavedSpool) -> Result<Option<Branch>> {
        let SavedSpool { log, first_height, tip, .. } = *spool;
        let read_record = |height| self.storage.read_headers(log, height - first_height, 1);
        let read_node =
            |height| read_record(height).map(|it| HeaderNode::from_record(log, height, it.get(0)));
        if !(1..=tip.height).contains(&first_height) {
            return Ok(None);
        }
        // The main log may have received its first headers, or all of them.
        let copied_height = self.get_main_tip().id.height.min(tip.height);
        let is_copied =
            copied_height >= first_height && self.is_on_main(read_node(copied_height)?.id)?;
        let base_height = if is_copied { copied_height } else { first_height - 1 };
        if base_height == tip.height {
            return Ok(None);
        }
        let (first, last) = (read_node(base_height + 1)?, read_node(tip.height)?);
        let hash = self.chain.parse_header(read_record(base_height + 1)?.get(0).header).parent;
        let base = self.locate(self.get_genesis(), crate::BlockId { height: base_height, hash })?;
        // The work of the main tip is unknown, and zero, until its corrupt record is repaired.
        let Some(base) = base.filter(|base| !base.work.is_zero() && last.id == tip) else {
            return Ok(None);
        };
        if self.locate(base, first.id)?.is_some() {
            return Ok(None);
        }
        for block in &self.invalid_blocks {
            if (first.id.height..=tip.height).contains(&block.height)
                && read_node(block.height)?.id == *block
            {
                return Ok(None);
            }
        }
        Ok(Some(Branch {
            tip: last,
            first_hash: Some(first.id.hash),
            origin: first_height,
            stored_height: tip.height,
            ..Branch::new(log, base)
        }))
    }
}
