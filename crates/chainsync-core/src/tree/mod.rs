//! The tree of verified headers: the main log, and a spool for each competing branch.
//!
//! Memory holds only the ends of each branch. Each peer pins the best verified header of its
//! chain, and a branch lives as long as it is pinned or selected. The main log receives a branch
//! only once that is anchored, so everything in it is safe to serve and to trust after a restart.

mod chain_records;
mod extend;
mod finality;
mod finder;
mod future;
mod saved_spools;
mod select;
mod signed;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use extend::Rejection;
pub(crate) use finality::Finality;
pub(crate) use finder::Finder;
pub(crate) use future::{FutureHeader, FutureRival};
pub(crate) use select::Selection;
pub(crate) use signed::NamedNodes;
pub use sources::{SignedBranch, SignerRecord};

use crate::{
    Ancestor, Anchor, BlockHash, BlockId, Chain, ChainOrigin, HeaderChain, HeaderFields,
    HeaderRecord, HeaderRecords, HeaderWork, LogId, PeerId, Storage, StorageError, Work,
};

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// Owns the pin of the download tip. No connection has this id.
const DOWNLOAD_PIN: PeerId = PeerId(u64::MAX - 1);

/// Treats a corrupt record as absent.
pub(crate) fn ignore_corruption<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        other => other,
    }
}

/// A verified header and the branch that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HeaderNode {
    pub(crate) log: LogId,
    pub(crate) id: BlockId,
    pub(crate) work: Work,
}

impl HeaderNode {
    pub(crate) fn from_record(log: LogId, height: u64, record: HeaderRecord<'_>) -> Self {
        Self { log, id: BlockId { height, hash: record.hash }, work: record.total_work }
    }
}

#[derive(Debug)]
struct Branch {
    /// The header that the branch grows from. For the main log, genesis.
    base: HeaderNode,
    tip: HeaderNode,
    /// The hash above `base` if it is known, so that many siblings are told apart without a read.
    first_hash: Option<BlockHash>,
    /// Height of the record at index 0.
    origin: u64,
    /// Headers above this height were verified and discarded because of the quota.
    stored_height: u64,
    /// The ancestors of the next header; empty until they are needed.
    context: Vec<Ancestor>,
    /// Some of the discarded headers, by which the branch is recognized when it is sent again.
    samples: Vec<BlockId>,
    /// The missing signed blocks that the discarded headers were compared with.
    checked_blocks: Vec<BlockId>,
    /// [`Tree::version`] at the last extension.
    extended_version: u64,
    /// The branch won while its headers were discarded. It now only stands for their work.
    is_placeholder: bool,
    future: Option<future::FutureSuffix>,
    /// The last header of this branch that got a [`crate::ChainRecord`] of each origin.
    recorded_tips: BTreeMap<ChainOrigin, BlockId>,
}

impl Branch {
    fn new(log: LogId, base: HeaderNode) -> Self {
        Self {
            base,
            tip: HeaderNode { log, ..base },
            first_hash: None,
            origin: base.id.height + 1,
            stored_height: base.id.height,
            context: Vec::new(),
            samples: Vec::new(),
            checked_blocks: Vec::new(),
            extended_version: 0,
            is_placeholder: false,
            future: None,
            recorded_tips: BTreeMap::new(),
        }
    }

    fn count_records(&self) -> u64 {
        self.stored_height + 1 - self.origin
    }

    fn is_truncated(&self) -> bool {
        self.stored_height < self.tip.id.height
    }
}

#[derive(Debug)]
pub(crate) struct Tree<S> {
    pub(crate) storage: S,
    chain: Arc<dyn Chain>,
    pub(crate) anchor: Anchor,
    pub(crate) invalid_blocks: Vec<BlockId>,
    records: chain_records::Records,
    pub(crate) finality: Finality,
    trust: signed::Trust,
    branches: BTreeMap<LogId, Branch>,
    pins: BTreeMap<PeerId, HeaderNode>,
    /// Peers whose pin moved backward, so that they must prove their chain again.
    pub(crate) reset_peers: Vec<PeerId>,
    /// Increases whenever a header is added, moved or removed.
    pub(crate) version: u64,
    next_log: u64,
    /// As of the last step of fork choice.
    irreversible_height: u64,
    /// The latest timestamp that was not ahead of the clock at its last reading.
    max_timestamp: u64,
    suffix_copy: Option<select::SuffixCopy>,
    /// Spooled records that all branches share, and that each may use regardless.
    shared_quota: u64,
    branch_quota: u64,
}

struct TreeChain<'a, S> {
    tree: &'a Tree<S>,
    tip: HeaderNode,
}

impl<S: Storage> HeaderChain for TreeChain<'_, S> {
    fn get_tip_height(&self) -> u64 {
        self.tip.id.height
    }

    fn read_headers(&self, heights: Range<u64>) -> Result<Vec<HeaderWork>> {
        self.tree.read_path(self.tip, heights, |fields, total_work| HeaderWork {
            timestamp: fields.timestamp,
            total_work,
        })
    }
}

impl<S: Storage> Tree<S> {
    /// Creates a tree whose main log ends at `main_tip`, with the verdicts of the recovered `state`.
    pub(crate) fn new(
        chain: Arc<dyn Chain>,
        storage: S,
        config: &crate::Config,
        main_tip: HeaderNode,
        state: &crate::CommitState,
    ) -> Self {
        let header = chain.genesis_header();
        let id = BlockId { height: 0, hash: chain.hash_header(header) };
        let work = chain.compute_work(chain.parse_header(header).difficulty);
        let mut main = Branch::new(LogId::MAIN, HeaderNode { log: LogId::MAIN, id, work });
        (main.origin, main.stored_height, main.tip) = (0, main_tip.id.height, main_tip);
        let record_length = HeaderRecords::PREFIX_LENGTH + header.len();
        let shared_quota = config.header_spool_quota / record_length as u64;
        let mut tree = Self {
            storage,
            chain,
            anchor: config.anchor.clone(),
            invalid_blocks: state.invalid_blocks.clone(),
            records: chain_records::Records::new(state),
            finality: Finality::default(),
            trust: signed::Trust::default(),
            branches: BTreeMap::from([(LogId::MAIN, main)]),
            pins: BTreeMap::new(),
            reset_peers: Vec::new(),
            version: 1,
            next_log: 1,
            irreversible_height: state.committed.height,
            max_timestamp: 0,
            suffix_copy: None,
            shared_quota,
            branch_quota: shared_quota
                / config.count_trial_slots().saturating_add(config.max_inbound_peers).max(1) as u64,
        };
        tree.reserve_saved_logs();
        tree
    }

    pub(crate) fn chain(&self) -> &dyn Chain {
        &*self.chain
    }

    pub(crate) fn get_genesis(&self) -> HeaderNode {
        self.branches[&LogId::MAIN].base
    }

    pub(crate) fn get_main_tip(&self) -> HeaderNode {
        self.branches[&LogId::MAIN].tip
    }

    /// The best verified header on the peer's chain.
    pub(crate) fn get_pin(&self, peer: PeerId) -> HeaderNode {
        self.pins.get(&peer).copied().unwrap_or_else(|| self.get_genesis())
    }

    pub(crate) fn set_pin(&mut self, peer: PeerId, node: HeaderNode) {
        self.pins.insert(peer, node);
    }

    pub(crate) fn remove_pin(&mut self, peer: PeerId) {
        self.pins.remove(&peer);
    }

    /// `node`, then the base of each branch on the way to the main log.
    pub(crate) fn walk_path(&self, node: HeaderNode) -> impl Iterator<Item = HeaderNode> {
        let get_base =
            |node: &HeaderNode| (node.log != LogId::MAIN).then(|| self.branches[&node.log].base);
        std::iter::successors(Some(node), get_base)
    }

    /// The highest ancestor of `node` in the main log, possibly `node` itself.
    pub(crate) fn find_fork(&self, node: HeaderNode) -> HeaderNode {
        self.walk_path(node).last().unwrap_or(node)
    }

    /// The highest header that is on the chains of both `left` and `right`.
    pub(crate) fn find_common_ancestor(&self, left: HeaderNode, right: HeaderNode) -> HeaderNode {
        let find_lower = |node: HeaderNode| {
            let other = self.walk_path(right).find(|other| other.log == node.log)?;
            Some(std::cmp::min_by_key(node, other, |node| node.id.height))
        };
        self.walk_path(left).find_map(find_lower).expect("every path ends in the main log")
    }

    /// Mean work per header between the main log and `node`, unless it is in the main log.
    pub(crate) fn compute_density(&self, node: HeaderNode) -> Option<f64> {
        let fork = self.find_fork(node);
        let header_count = node.id.height - fork.id.height;
        (header_count > 0)
            .then(|| f64::from(node.work.saturating_sub(fork.work)) / header_count as f64)
    }

    /// Whether `ancestor` is `node` or one of its ancestors.
    pub(crate) fn is_ancestor(&self, ancestor: HeaderNode, node: HeaderNode) -> bool {
        self.walk_path(node).any(|n| n.log == ancestor.log && n.id.height >= ancestor.id.height)
    }

    /// Whether a header reply can be linked to `node`.
    pub(crate) fn is_extendable(&self, node: HeaderNode) -> bool {
        let branch = &self.branches[&node.log];
        node.id.height <= branch.stored_height || (branch.tip == node && !branch.is_placeholder)
    }

    /// Whether `node` and its ancestors were not discarded.
    pub(crate) fn is_stored(&self, node: HeaderNode) -> bool {
        node.id.height <= self.branches[&node.log].stored_height
    }

    /// The chain that ends with the stored header `tip`.
    pub(crate) fn get_chain(&self, tip: HeaderNode) -> impl HeaderChain {
        TreeChain { tree: self, tip }
    }

    /// Reads the ancestors of the stored header `tip` at `heights`, except genesis. Returns the
    /// records of each log, the lowest first.
    fn read_path_records(
        &self,
        tip: HeaderNode,
        heights: Range<u64>,
    ) -> Result<Vec<HeaderRecords>> {
        let mut parts = Vec::new();
        for top in self.walk_path(tip) {
            let first_height = heights.start.max(self.branches[&top.log].base.id.height + 1);
            let count = heights.end.min(top.id.height + 1).saturating_sub(first_height);
            if count > 0 {
                parts.insert(0, self.read_records(top.log, first_height, count as usize)?);
            }
        }
        Ok(parts)
    }

    /// Converts the fields and the total work of each ancestor of the stored `tip` at `heights`.
    fn read_path<T>(
        &self,
        tip: HeaderNode,
        heights: Range<u64>,
        convert: impl Fn(HeaderFields, Work) -> T,
    ) -> Result<Vec<T>> {
        // Genesis comes from the chain, so that a corrupt record of it cannot void a first reply.
        let genesis =
            heights.contains(&0).then(|| (self.chain.genesis_header(), self.get_genesis().work));
        let parts = self.read_path_records(tip, heights)?;
        let records = parts.iter().flat_map(HeaderRecords::iter);
        let headers = genesis.into_iter().chain(records.map(|it| (it.header, it.total_work)));
        Ok(headers.map(|(header, work)| convert(self.chain.parse_header(header), work)).collect())
    }

    /// The tip of the chain whose bodies are downloaded: the main tip, or a stored descendant.
    pub(crate) fn get_download_tip(&self) -> HeaderNode {
        self.pins.get(&DOWNLOAD_PIN).copied().unwrap_or_else(|| self.get_main_tip())
    }

    pub(crate) fn set_download_tip(&mut self, node: Option<HeaderNode>) {
        self.remove_pin(DOWNLOAD_PIN);
        self.pins.extend(node.map(|node| (DOWNLOAD_PIN, node)));
    }

    /// Reads `count` records above genesis from the chain that ends at the download tip.
    pub(crate) fn read_download_chain(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<HeaderRecords> {
        let heights = first_height..first_height + count as u64;
        if heights.end <= self.get_main_tip().id.height + 1 {
            return self.read_main(first_height, count);
        }
        self.read_chain(self.get_download_tip(), heights)
    }

    /// Reads the ancestors of the stored header `tip` at `heights`, which are above genesis.
    pub(crate) fn read_chain(&self, tip: HeaderNode, heights: Range<u64>) -> Result<HeaderRecords> {
        let count = (heights.end - heights.start) as usize;
        let parts = self.read_path_records(tip, heights)?;
        let mut records = HeaderRecords::with_capacity(self.chain.header_length(), count);
        parts.iter().flat_map(HeaderRecords::iter).for_each(|record| records.push(record));
        Ok(records)
    }

    fn read_records(&self, log: LogId, first_height: u64, count: usize) -> Result<HeaderRecords> {
        self.storage.read_headers(log, first_height - self.branches[&log].origin, count)
    }

    pub(crate) fn read_main(&self, first_height: u64, count: usize) -> Result<HeaderRecords> {
        self.storage.read_headers(LogId::MAIN, first_height, count)
    }

    /// The ancestor of `node` at `height`, unless it was discarded.
    pub(crate) fn read_ancestor(
        &self,
        node: HeaderNode,
        height: u64,
    ) -> Result<Option<HeaderNode>> {
        // Every locator must end with genesis, even if its record is corrupt.
        if height == 0 {
            return Ok(Some(self.get_genesis()));
        }
        let Some(top) = self.walk_path(node).take_while(|n| n.id.height >= height).last() else {
            return Ok(None);
        };
        if top.id.height == height {
            return Ok(Some(top));
        }
        if height > self.branches[&top.log].stored_height {
            return Ok(None);
        }
        Ok(Some(HeaderNode::from_record(
            top.log,
            height,
            self.read_records(top.log, height, 1)?.get(0),
        )))
    }

    /// The work of the header `node` alone, unless it was discarded or cannot be read.
    pub(crate) fn read_header_work(&self, node: HeaderNode) -> Option<Work> {
        let heights = self.is_stored(node).then_some(node.id.height..node.id.height + 1)?;
        self.read_path(node, heights, |fields, _| self.chain.compute_work(fields.difficulty))
            .ok()?
            .pop()
    }

    /// The id of the main log's header at `height`, which is at most its tip.
    pub(crate) fn read_main_id(&self, height: u64) -> Result<BlockId> {
        let node = self.read_ancestor(self.get_main_tip(), height)?;
        Ok(node.expect("the main log stores every height up to its tip").id)
    }

    /// Whether the main log has `id`.
    pub(crate) fn is_on_main(&self, id: BlockId) -> Result<bool> {
        Ok(self.read_ancestor(self.get_main_tip(), id.height)?.is_some_and(|node| node.id == id))
    }

    /// Finds `id` among `ancestor` and its descendants. Unless it is a tip or in the main log, that
    /// may read from each of their branches, so what every pass repeats uses a [`Finder`]. A stored copy precedes a discarded tip.
    pub(crate) fn locate(&self, ancestor: HeaderNode, id: BlockId) -> Result<Option<HeaderNode>> {
        if id.height <= ancestor.id.height {
            return Ok((id == ancestor.id).then_some(ancestor));
        }
        let mut discarded = None;
        let tip = self.iter_tips().find(|tip| tip.id == id && self.is_stored(*tip));
        if let Some(tip) = tip.filter(|tip| self.is_ancestor(ancestor, *tip)) {
            return Ok(Some(tip));
        }
        for branch in self.branches.values() {
            let is_in_range =
                branch.base.id.height < id.height && id.height <= branch.tip.id.height;
            if is_in_range && !branch.is_placeholder && self.is_ancestor(ancestor, branch.tip) {
                let node = self.read_ancestor(branch.tip, id.height)?.filter(|node| node.id == id);
                if node.is_some_and(|node| self.is_stored(node)) {
                    return Ok(node);
                }
                discarded = discarded.or(node);
            }
        }
        Ok(discarded)
    }

    /// The tips of all branches that can be extended.
    pub(crate) fn iter_tips(&self) -> impl Iterator<Item = HeaderNode> {
        self.branches.values().filter(|branch| !branch.is_placeholder).map(|branch| branch.tip)
    }

    /// The base of `log` and its last stored height, unless it was removed.
    pub(crate) fn get_stored_range(&self, log: LogId) -> Option<(HeaderNode, u64)> {
        self.branches.get(&log).map(|branch| (branch.base, branch.stored_height))
    }

    pub(crate) fn get_record_height(&self, log: LogId, index: u64) -> u64 {
        self.branches[&log].origin + index
    }

    /// The header of `log` at the stored `height`, unless its record is corrupt.
    pub(crate) fn read_intact_node(&self, log: LogId, height: u64) -> Result<Option<HeaderNode>> {
        let records = ignore_corruption(self.read_records(log, height, 1).map(Some))?;
        Ok(records.map(|records| HeaderNode::from_record(log, height, records.get(0))))
    }

    /// The highest intact header of `log` above its base and below `height`.
    pub(crate) fn find_intact_node(&self, log: LogId, height: u64) -> Result<Option<HeaderNode>> {
        let Some((base, stored_height)) = self.get_stored_range(log) else { return Ok(None) };
        let heights = base.id.height + 1..height.min(stored_height + 1);
        heights.rev().find_map(|height| self.read_intact_node(log, height).transpose()).transpose()
    }

    pub(crate) fn get_tip(&self, log: LogId) -> HeaderNode {
        self.branches[&log].tip
    }

    /// The header that the peer at `pin` probably has too: `front` if that follows `pin`, or else the
    /// tip of its branch. Peers that share it need not each send the headers below it.
    pub(crate) fn find_branch_front(&self, pin: HeaderNode, front: HeaderNode) -> HeaderNode {
        if self.is_ancestor(pin, front) {
            return front;
        }
        // A discarded header cannot be extended, and a locator has none of those below the tip.
        let tip = self.get_tip(pin.log);
        if self.is_stored(tip) || !self.is_extendable(pin) { tip } else { pin }
    }

    /// Overwrites corrupt records of `log` with their original content.
    pub(crate) fn repair_records(
        &mut self,
        log: LogId,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<()> {
        self.storage.repair_headers(log, first_height - self.branches[&log].origin, records)?;
        // Recovery does not know the main tip's work if its record is corrupt.
        if let Some(tip) = self.read_intact_node(LogId::MAIN, self.get_main_tip().id.height)? {
            self.get_branch_mut(LogId::MAIN).tip = tip;
        }
        self.records.compared_tip = None;
        self.clear_recorded_tips();
        self.version += 1;
        Ok(())
    }

    fn get_branch_mut(&mut self, log: LogId) -> &mut Branch {
        self.branches.get_mut(&log).expect("a node refers only to a live branch")
    }

    fn allocate_log(&mut self) -> LogId {
        self.next_log += 1;
        LogId(self.next_log - 1)
    }

    fn create_branch(&mut self, base: HeaderNode) -> LogId {
        let log = self.allocate_log();
        self.branches.insert(log, Branch::new(log, base));
        log
    }

    /// Checks that every pin and base refers to a height that its branch covers.
    pub(crate) fn check_invariants(&self) -> std::result::Result<(), String> {
        let bases = self.branches.values().map(|branch| &branch.base);
        for node in self.pins.values().chain(bases) {
            let is_covered = self.branches.get(&node.log).is_some_and(|branch| {
                node.id.height <= branch.tip.id.height
                    && (node.log == LogId::MAIN || node.id.height > branch.base.id.height)
            });
            if !is_covered {
                return Err(format!("{node:?} is outside its branch"));
            }
        }
        Ok(())
    }
}
