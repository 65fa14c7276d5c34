//! Which headers count on a signer.
//!
//! A header counts, for its chain and against a lighter one, exactly while a listed source has had
//! it. Each source's chains have records, so neither an outage nor a restart changes that. Stored
//! headers that none describes may be those of any source, so they count only against a lighter chain.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::chain_records::Entry;
use super::{Finality, HeaderNode, Result, Tree, ignore_corruption};
use crate::{
    BlockId, BlockSignature, ChainOrigin, ChainRecord, ChainSummary, CommitState, Config,
    ForkBounds, LogId, PeerId, Storage, Work, WorkRule,
};

/// A signature of a block outside the main log, with the proof of which blocks it covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBranch {
    /// The signature.
    pub signature: BlockSignature,
    /// The concatenated headers from the main log up to its block.
    pub headers: Arc<[u8]>,
}

/// What a signer stores about its choice of a chain. Any other role has only `signed_branches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerRecord {
    /// Whether a signer has written the record, so that every chain of a source has a [`ChainRecord`].
    pub is_from_signer: bool,
    /// The work of the main tip when a change of the config left it without a source. Until a
    /// connected source confirms a tip, the signer is not synced.
    pub unsourced_work: Option<Work>,
    /// The height above the main tip that a synced quorum has named and not withdrawn.
    pub quorum_height: Option<u64>,
    /// What the quorum of the signed block needs besides [`CommitState::signatures`].
    pub signed_branches: Vec<SignedBranch>,
}

impl<S: Storage> Tree<S> {
    /// Starts a signer with the recovered `state`.
    pub(crate) fn restore_signer(&mut self, config: &Config, state: &CommitState) -> Result<()> {
        if config.signing_key.is_none() {
            self.adopt_main_log();
            return Ok(());
        }
        self.trust.committed_height = state.committed.height;
        // Another role or an old release has written the main log, or the record was corrupt.
        // Beside a signer's sources, only a quorum can have brought a higher, signed header.
        let is_signed = state.signer.is_from_signer
            && state.signatures.iter().any(|it| it.block == self.get_main_tip().id);
        let has_main_work = |it: &ChainRecord| {
            matches!(it.origin, ChainOrigin::Source(_) | ChainOrigin::UnknownSource)
                && it.work >= self.get_main_tip().work
        };
        let is_unknown = state.signer.unsourced_work.is_none()
            && !is_signed
            && !self.iter_records().any(has_main_work);
        self.finality = Finality::from_signer_record(&state.signer);
        if is_unknown {
            self.record_unknown_source();
        }
        self.reconfirm_main_log()
    }

    /// Follows a change of the rule. On a new signer, no source is known to have had the main log. On any
    /// other node, every record counts whichever peer had its chain.
    pub(super) fn adopt_main_log(&mut self) {
        if self.finality.has_sources() {
            let unconfirmed = (Some(self.get_genesis()), Some(self.get_main_tip().work));
            self.finality.update_sources(|it| (it.confirmed_tip, it.unsourced_work) = unconfirmed);
            self.record_unknown_source();
        } else {
            let records = self.records.entries.iter_mut().map(|it| &mut it.record);
            records
                .chain(self.records.excluded.iter_mut().map(|(record, _)| record))
                .for_each(|it| it.origin = ChainOrigin::AnyPeer);
        }
    }

    /// Iterates over the best header of each connected source.
    pub(crate) fn iter_source_pins(&self) -> impl Iterator<Item = HeaderNode> {
        self.finality.iter_sources().map(|id| self.get_pin(id))
    }

    /// Records the pin of `peer`, which is a connection to the source `id`.
    pub(crate) fn record_source_tip(&mut self, id: u32, peer: PeerId) -> Result<()> {
        let pin = self.get_pin(peer);
        if !self.is_anchored(pin) {
            return Ok(());
        }
        if pin.work >= self.get_chosen_tip().work && self.find_present(pin) == pin {
            self.finality.update_sources(|it| it.awaits_first_source = false);
        }
        self.record_chain(ChainOrigin::Source(id), pin)
    }

    /// Records the main tip as that of the unknown source, if it is uncommitted.
    pub(super) fn record_unknown_source(&mut self) {
        let HeaderNode { id, work, .. } = self.get_main_tip();
        if id.height > self.trust.committed_height {
            self.remove_origin(ChainOrigin::UnknownSource);
            let record = ChainRecord::new(work, Some(id), []);
            let fork = ForkBounds { shared_height: id.height, differing_height: None };
            self.records.insert(ChainRecord { origin: ChainOrigin::UnknownSource, ..record }, fork);
        }
    }

    /// Returns the heaviest recorded chain with `origin`.
    pub(crate) fn find_recorded_chain(&self, origin: ChainOrigin) -> Option<ChainSummary> {
        self.iter_recorded_chains().find(|it| it.origin == origin)
    }

    pub(crate) fn remove_origin(&mut self, origin: ChainOrigin) {
        self.records.entries.retain(|it| it.record.origin != origin);
    }

    /// Returns the tip of the unknown source, while the main log has it.
    pub(crate) fn get_unknown_source_node(&self) -> Option<HeaderNode> {
        let ChainSummary { tip, work, fork, .. } =
            self.find_recorded_chain(ChainOrigin::UnknownSource)?;
        let id = tip.filter(|tip| tip.height == fork.shared_height)?;
        Some(HeaderNode { log: LogId::MAIN, id, work })
    }

    /// Returns the highest height that the work rule may commit. A stop may have lasted any time,
    /// so after a start a connected source must still have each stored block, or as much work.
    pub(crate) fn find_sourced_height(&self) -> u64 {
        if !self.finality.awaits_first_source() {
            return u64::MAX;
        }
        let pins = self.iter_source_pins();
        let forks = pins.filter(|pin| self.is_anchored(*pin)).map(|pin| self.find_fork(pin));
        forks.map(|fork| fork.id.height).max().unwrap_or(0)
    }

    /// Returns the record of a signer's best chain, if no connected source has that chain. Its fork is
    /// the highest block that one of them is known to have.
    pub(crate) fn find_abandoned_chain(&self) -> Option<ChainSummary> {
        let best = self.find_best()?;
        let chain = self.iter_recorded_chains().find(|it| it.tip == Some(best.id))?;
        let forks = self.iter_source_pins().map(|pin| self.find_common_ancestor(pin, best));
        let shared_height = forks.map(|fork| fork.id.height).max()?;
        let fork = ForkBounds { shared_height, differing_height: None };
        (shared_height < best.id.height).then_some(ChainSummary { fork, ..chain })
    }

    /// Records the chains of the source `id` for `other_id` too, which names the same peer.
    pub(crate) fn copy_source_records(&mut self, id: u32, other_id: u32) {
        let (old, origin) = (ChainOrigin::Source(id), ChainOrigin::Source(other_id));
        let copy_record =
            |it: &ChainRecord| (it.origin == old).then(|| ChainRecord { origin, ..it.clone() });
        let excluded = Vec::from_iter(
            self.records
                .excluded
                .iter()
                .filter_map(|(record, height)| Some((copy_record(record)?, *height))),
        );
        self.records.excluded.extend(excluded);
        let entries =
            self.records.entries.iter().filter_map(|it| Some((copy_record(&it.record)?, it.fork)));
        Vec::from_iter(entries)
            .into_iter()
            .for_each(|(record, fork)| self.records.insert(record, fork));
    }

    /// Forgets the sources for which `is_listed` fails, and the candidates that only they have had.
    /// Returns whether one of them had a better chain than all others.
    pub(crate) fn retain_sources(&mut self, is_listed: impl Fn(u32) -> bool) -> Result<bool> {
        let is_unlisted =
            |it: &mut Entry| matches!(it.record.origin, ChainOrigin::Source(id) if !is_listed(id));
        let removed = Vec::from_iter(self.records.entries.extract_if(.., is_unlisted));
        let Some(heaviest) = removed.first() else { return Ok(false) };
        // A removed source that has proven the stored chain is taken for the unknown one.
        let stored = self.get_unknown_source_node();
        if stored
            .is_some_and(|node| removed.iter().any(|it| it.fork.shared_height >= node.id.height))
        {
            self.remove_origin(ChainOrigin::UnknownSource);
        }
        self.reconfirm_sources()?;
        let is_best = self.iter_source_entries().all(|it| it.record.work < heaviest.record.work);
        Ok(self.has_foreign_headers() || is_best)
    }

    /// Makes a signer forget the candidates that no listed source has had and that are not trusted,
    /// after a change of the sources, the anchor or the records.
    pub(crate) fn reconfirm_sources(&mut self) -> Result<()> {
        self.clear_recorded_tips();
        if self.finality.has_sources() {
            let located =
                self.iter_source_entries().map(|it| self.locate_tip(it.record.tip).transpose());
            let nodes = located.flatten().collect::<Result<Vec<_>>>()?;
            self.replace_kept_nodes(&nodes);
            self.reconfirm_main_log()?;
        }
        if self.has_foreign_headers() {
            let work = self.get_main_tip().work;
            self.finality.update_sources(|it| it.unsourced_work = it.unsourced_work.or(Some(work)));
        }
        self.update_records()
    }

    fn iter_source_entries(&self) -> impl Iterator<Item = &Entry> {
        self.records.entries.iter().filter(|it| matches!(it.record.origin, ChainOrigin::Source(_)))
    }

    /// Returns the highest block of the main log that a listed source has had or that is trusted.
    fn find_attested_height(&self) -> u64 {
        let heights = self.iter_source_entries().map(|it| it.fork.shared_height);
        heights.fold(self.get_trusted_height(), u64::max)
    }

    /// Returns `committed`, or its ancestor at [`Tree::find_attested_height`]. The blocks above that
    /// rest only on removed keys and sources, and may be forged.
    pub(crate) fn find_attested_block(&self, committed: BlockId) -> BlockId {
        if committed.height <= self.find_attested_height() {
            return committed;
        }
        let find_fork = |it: &Entry| {
            it.record.samples.iter().copied().find(|id| id.height == it.fork.shared_height)
        };
        let signed = self.get_signed_node().map(|node| self.find_fork(node).id);
        let forks = self.iter_source_entries().filter_map(find_fork).chain(signed);
        forks.fold(self.get_genesis().id, BlockId::max)
    }

    /// Returns the least work of the chain that has the signed and the committed block. Both had
    /// confirmations, which a signer that lags behind the others lacks.
    fn compute_confirmed_work(&self, rule: WorkRule) -> Result<Work> {
        let (main_tip, height) =
            (self.get_main_tip(), self.get_trusted_height().max(self.trust.committed_height));
        let has_heavier_chain = (self.iter_source_nodes().map(|node| node.work))
            .chain(self.iter_records().map(|record| record.work))
            .any(|work| work > main_tip.work);
        // The main tip's work is zero while its record is corrupt.
        if !has_heavier_chain
            || main_tip.work.is_zero()
            || height <= self.anchor.last_checkpoint_height()
        {
            return Ok(main_tip.work);
        }
        Ok(rule.compute_min_tip_work(&self.get_chain(main_tip), height - 1)?.max(main_tip.work))
    }

    /// Creates and ends the records of [`ChainOrigin::ForkedSources`]. One lasts until a source has the
    /// signed block again, or the signed chain has as much work. After a change of the keys, the
    /// committed block stands for the signed one. After a rewind to its fork, it is an ordinary record.
    pub(crate) fn update_source_forks(&mut self, rule: WorkRule) -> Result<()> {
        if !self.finality.has_sources() {
            return Ok(());
        }
        let confirmed_work = self.compute_confirmed_work(rule)?;
        let pins = Vec::from_iter(self.iter_source_pins());
        let sourced_height = pins.iter().map(|pin| self.find_fork(*pin).id.height).max();
        let (trusted_height, committed_height) =
            (self.get_trusted_height(), self.trust.committed_height);
        let count = self.records.entries.len();
        self.records.entries.retain_mut(|Entry { record, fork, .. }| {
            let height =
                if fork.shared_height < trusted_height { trusted_height } else { committed_height };
            if record.origin == ChainOrigin::ForkedSources && fork.shared_height >= height {
                record.origin = ChainOrigin::AnyPeer;
            }
            record.origin != ChainOrigin::ForkedSources
                || (record.work > confirmed_work && sourced_height < Some(height))
        });
        if self.records.entries.len() < count {
            self.clear_recorded_tips();
        }
        self.finality.update_sources(|it| it.confirmed_work = confirmed_work);
        let has_forked = self.get_signed_node().is_some_and(|signed| signed.log == LogId::MAIN)
            && sourced_height < Some(trusted_height)
            && !self.get_main_tip().work.is_zero();
        let mut heavier = pins.into_iter().filter(|pin| has_forked && pin.work > confirmed_work);
        heavier.try_for_each(|pin| self.record_chain(ChainOrigin::ForkedSources, pin))
    }

    /// Returns the origin with which a signer's `best` chain outlasts its source, if it forks below the
    /// irreversible height. A change of the keys makes the fork of the sources the best chain.
    pub(super) fn find_deep_fork_origin(&self, best: HeaderNode) -> Option<ChainOrigin> {
        let height = self.find_fork(best).id.height;
        let known = self.find_recorded_chain(ChainOrigin::ForkedSources);
        let origin = known.filter(|it| it.fork.shared_height == height).map(|it| it.origin);
        (best.log != LogId::MAIN
            && height < self.irreversible_height
            && best.work > self.finality.get_sources()?.confirmed_work)
            .then_some(origin.unwrap_or(ChainOrigin::AnyPeer))
    }

    /// Whether a signer's main log ends with headers that no listed source is known to have had.
    pub(crate) fn has_foreign_headers(&self) -> bool {
        self.finality.get_confirmed_tip().is_some()
    }

    /// The main tip, or the last header below the foreign ones.
    pub(crate) fn get_chosen_tip(&self) -> HeaderNode {
        let tip = self.get_main_tip();
        // A repair may have cut the main log below it.
        self.finality.get_confirmed_tip().filter(|it| it.id.height < tip.id.height).unwrap_or(tip)
    }

    fn set_confirmed_tip(&mut self, tip: Option<HeaderNode>) {
        self.finality.update_sources(|it| it.confirmed_tip = tip);
    }

    fn reconfirm_main_log(&mut self) -> Result<()> {
        self.set_confirmed_tip(Some(self.get_genesis()));
        // The next step of fork choice reads a corrupt record again, and starts its repair.
        ignore_corruption(self.confirm_main_log().map(Some)).map(drop)
    }

    pub(super) fn confirm_main_log(&mut self) -> Result<()> {
        self.compare_records()?;
        let Some(confirmed_tip) = self.finality.get_confirmed_tip() else { return Ok(()) };
        let height = self.find_attested_height().max(self.trust.committed_height);
        let tip = self.get_main_tip();
        if height >= tip.id.height || self.iter_source_nodes().any(|it| self.is_ancestor(tip, it)) {
            self.set_confirmed_tip(None);
        } else if height != confirmed_tip.id.height {
            self.set_confirmed_tip(self.read_ancestor(tip, height)?);
        }
        Ok(())
    }
}
