//! Keeps each [`Rival`] from the time that its headers are verified until it can no longer win.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::super::Coordinator;
use super::super::signers::{compute_source_id, is_source_listed};
use super::Validation;
use crate::rivals::merge_rivals;
use crate::tree::{HeaderNode, Result, Role, ignore_corruption};
use crate::{
    BlockId, CommitState, LogId, Rival, RivalSamples, StallReason, Storage, Work, WorkRule,
};

/// Most rivals in memory. Each costs four header reads in a pass.
const MAX_KNOWN_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Rivals {
    known: Vec<Rival>,
    /// Those that the tree had in the last pass.
    present: BTreeSet<Rival>,
    /// The last header of the main log that each source has had. A reorg makes it a rival.
    main_tips: BTreeMap<u32, HeaderNode>,
    /// Those of `main_tips` and `known`.
    samples: RivalSamples,
}

impl Rivals {
    pub(super) fn new(state: &CommitState, main_tip: HeaderNode, role: Role) -> Self {
        let on_main = state.signer.source_tips.iter().filter(|(_, tip)| tip.fork == tip.block);
        let main_tips = on_main
            .map(|(id, tip)| (*id, HeaderNode { log: LogId::MAIN, id: tip.block, work: tip.work }))
            .chain((role != Role::Signer).then_some((0, main_tip)))
            .collect();
        let (known, samples) = (state.rivals.clone(), state.rival_samples.clone());
        let mut rivals = Self { known, main_tips, samples, ..Self::default() };
        rivals.handle_reorg(main_tip.id.height, Work::ZERO);
        rivals
    }

    /// Records that the main log was cut back to `height`, and the best chain now has `best_work`.
    pub(super) fn handle_reorg(&mut self, height: u64, best_work: Work) {
        self.known.iter_mut().for_each(|rival| rival.fork_height = rival.fork_height.min(height));
        let replaced = self.main_tips.extract_if(.., |_, tip| tip.id.height > height);
        // A heavier tip has not lost by its work: it was excluded.
        let outweighed = replaced.filter(|(_, tip)| tip.work <= best_work);
        self.known.extend(outweighed.map(|(source_id, tip)| create_rival(height, tip, source_id)));
    }
}

fn create_rival(fork_height: u64, tip: HeaderNode, source_id: u32) -> Rival {
    Rival { fork_height, work: tip.work, tip: Some(tip.id), source_id }
}

impl<S: Storage> Coordinator<S> {
    /// Forgets the chains that have the main log's block at `height`, which is invalid.
    pub(in crate::coordinator) fn remove_invalid_rivals(&mut self, height: u64) {
        let Some(Validation { rivals, .. }) = &mut self.validation else { return };
        rivals.known.retain(|rival| rival.fork_height < height);
        rivals.main_tips.retain(|_, tip| tip.id.height < height);
    }

    fn iter_known_rivals(&self) -> impl Iterator<Item = Rival> {
        self.validation.iter().flat_map(|validation| validation.rivals.known.iter().copied())
    }

    /// Iterates over the anchored tips whose work counts in this role, each with its source's id.
    fn iter_anchored_tips(&self) -> impl Iterator<Item = (u32, HeaderNode)> {
        let (tree, role) = (&self.tree, self.tree.trust.role);
        let tips = tree.iter_tips().filter(move |_| role == Role::Standalone).map(|tip| (0, tip));
        let sources = tree.trust.sources.iter().filter(move |_| role == Role::Signer);
        let pins = sources.filter_map(|id| {
            let item = self.connector.find_source_item(self.peers.get(id)?.address());
            Some((compute_source_id(item), tree.get_pin(*id)))
        });
        tips.chain(pins).filter(|(_, tip)| tree.anchor.is_satisfied_by(tip.id.height, tip.work))
    }

    fn iter_present_rivals(&self) -> impl Iterator<Item = (Rival, HeaderNode)> {
        self.iter_anchored_tips().filter(|(_, tip)| tip.log != LogId::MAIN).map(
            |(source_id, tip)| {
                (create_rival(self.tree.find_fork(tip).id.height, tip, source_id), tip)
            },
        )
    }

    /// Returns the lowest fork of a chain that would win if only `valid_work` were valid.
    pub(in crate::coordinator) fn find_rival_height(&self, valid_work: Work) -> u64 {
        let trusted_height = self.tree.get_trusted_height();
        (self.iter_present_rivals().map(|(rival, _)| rival))
            .chain(self.iter_known_rivals())
            .filter(|rival| rival.work > valid_work && rival.fork_height >= trusted_height)
            .fold(u64::MAX, |height, rival| height.min(rival.fork_height))
    }

    /// Names the first header of a rival that stops the commits and outweighs every chain in the tree.
    pub(in crate::coordinator) fn find_rival_stall(&self) -> Option<StallReason> {
        // On a signer, the lost chain of a source has already lowered the commit limit.
        let end_height = self.tree.find_lost_source_fork().map_or(0, |height| height + 1);
        let fork_heights =
            self.tree.get_trusted_height()..self.limit.unheld_height().max(end_height);
        let lost = self.iter_known_rivals().filter(|rival| {
            fork_heights.contains(&rival.fork_height)
                && rival.fork_height <= self.commit.durable().committed.height
                && self.tree.iter_tips().all(|tip| tip.work < rival.work)
        });
        let height = lost.map(|rival| rival.fork_height + 1).min()?;
        Some(StallReason::HeaderUnavailable { height })
    }

    pub(super) fn update_rivals(&mut self) -> Result<()> {
        let Some(Validation { rivals, valid_work, .. }) = &self.validation else { return Ok(()) };
        let rivals = self.compute_rivals(rivals, *valid_work)?;
        if let Some(validation) = &mut self.validation {
            validation.rivals = rivals;
        }
        Ok(())
    }

    /// Passes the rivals to the committer. No rejection or reorg may lie between this and the record.
    pub(in crate::coordinator) fn record_rivals(&mut self) {
        let Some(Validation { rivals, .. }) = &self.validation else { return };
        let mut stored = rivals.known.clone();
        merge_rivals(&mut stored, Rival::MAX_STORED_COUNT);
        let get_samples = |tip| Some((tip, rivals.samples.get(&tip)?.clone()));
        let samples = stored.iter().filter_map(|rival| get_samples(rival.tip?)).collect();
        self.commit.set_rivals(stored, samples);
    }

    fn compute_rivals(&self, previous: &Rivals, valid_work: Work) -> Result<Rivals> {
        let mut main_tips = previous.main_tips.clone();
        for (source_id, tip) in self.iter_anchored_tips().filter(|(_, tip)| tip.log == LogId::MAIN)
        {
            // A source that reconnects starts with a low pin.
            let last = main_tips.entry(source_id).or_insert(tip);
            *last = std::cmp::max_by_key(*last, tip, |tip| tip.work);
        }
        let (mut known, mut present) = (previous.known.clone(), BTreeSet::new());
        for (rival, tip) in self.iter_present_rivals() {
            if rival.fork_height == self.tree.get_main_tip().id.height {
                // The chain is entering the main log, and a restart may interrupt that.
                for other in &mut known {
                    if other.tip.is_some_and(|id| id.height > rival.fork_height)
                        && self.is_prefix(*other, tip)?
                    {
                        other.fork_height = rival.fork_height;
                    }
                }
            } else if present.insert(rival) && !previous.present.contains(&rival) {
                known = remove_rivals(known, |other| {
                    Ok(other.source_id == rival.source_id && self.is_prefix(other, tip)?)
                })?;
                known.extend((!self.is_obsolete(rival, valid_work)?).then_some(rival));
            }
        }
        for rival in &mut known {
            let samples = rival.tip.and_then(|tip| previous.samples.get(&tip));
            rival.fork_height =
                self.find_shared_height(rival.fork_height, samples.map_or(&[], |it| it))?;
        }
        known = remove_rivals(known, |rival| self.is_obsolete(rival, valid_work))?;
        merge_rivals(&mut known, MAX_KNOWN_COUNT);
        let tip_ids = known.iter().filter_map(|rival| rival.tip);
        let tip_ids = BTreeSet::from_iter(tip_ids.chain(main_tips.values().map(|tip| tip.id)));
        let mut samples = previous.samples.clone();
        samples.retain(|id, _| tip_ids.contains(id));
        for (_, tip) in self.iter_anchored_tips().filter(|(_, tip)| tip_ids.contains(&tip.id)) {
            if let Entry::Vacant(entry) = samples.entry(tip.id) {
                entry.insert(self.read_samples(tip)?);
            }
        }
        Ok(Rivals { known, present, main_tips, samples })
    }

    /// Reads the uncommitted ancestors of `tip` at doubling distances from both ends.
    fn read_samples(&self, tip: HeaderNode) -> Result<Arc<[BlockId]>> {
        let base_height = self.get_base_height();
        let distances = (0..63).map(|exponent| 1 << exponent);
        let distances = distances.take_while(|distance| base_height + distance < tip.id.height);
        let heights =
            BTreeSet::from_iter(distances.flat_map(|it| [base_height + it, tip.id.height - it]));
        let read_node =
            |height| ignore_corruption(self.tree.read_ancestor(tip, height)).transpose();
        heights.into_iter().filter_map(read_node).map(|node| Ok(node?.id)).collect()
    }

    /// Returns the height of the last of `samples` that the main log has, and at least `min_height`.
    fn find_shared_height(&self, min_height: u64, samples: &[BlockId]) -> Result<u64> {
        let mut height = min_height;
        for id in samples.iter().filter(|id| id.height > min_height) {
            if ignore_corruption(self.tree.is_on_main(*id).map(Some))? != Some(true) {
                break;
            }
            height = id.height;
        }
        Ok(height)
    }

    /// Whether the chain that ends at `tip` is known to have all headers of `rival`.
    fn is_prefix(&self, rival: Rival, tip: HeaderNode) -> Result<bool> {
        let Some(id) = rival.tip else { return Ok(false) };
        let ancestor = ignore_corruption(self.tree.read_ancestor(tip, id.height))?;
        Ok(ancestor.is_some_and(|ancestor| ancestor.id == id))
    }

    /// Whether `rival` can stop no further commit.
    fn is_obsolete(&self, rival: Rival, valid_work: Work) -> Result<bool> {
        let (tree, main_tip) = (&self.tree, self.tree.get_main_tip());
        if tree.trust.role == Role::Follower
            || rival.fork_height < tree.get_trusted_height()
            || (rival.fork_height < self.get_base_height() && rival.work <= valid_work)
            || (rival.source_id != 0 && !is_source_listed(&self.config, rival.source_id))
            || self.is_prefix(rival, main_tip)?
        {
            return Ok(true);
        }
        // The depth of the block above the fork requires this much valid work anyway.
        let rule = WorkRule::new(&*self.chain, self.config.confirmation_depth);
        let min_work = rule.compute_min_tip_work(&tree.get_chain(main_tip), rival.fork_height);
        Ok(ignore_corruption(min_work.map(Some))?.is_some_and(|work| rival.work <= work))
    }
}

fn remove_rivals(
    rivals: Vec<Rival>,
    is_removed: impl Fn(Rival) -> Result<bool>,
) -> Result<Vec<Rival>> {
    let select = |rival| is_removed(rival).map(|it| (!it).then_some(rival)).transpose();
    rivals.into_iter().filter_map(select).collect()
}
