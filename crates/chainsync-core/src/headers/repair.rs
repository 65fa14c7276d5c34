//! Fetches stored headers again after they failed their checksum.

use std::collections::BTreeMap;

use super::session::{JobKind, Session};
use super::{Context, HeaderSync, Outcome};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Tree};
use crate::wire::MAX_HEADER_COUNT;
use crate::{
    BlockId, Chain, HeaderBatch, HeaderRecord, HeaderRecords, LogId, PeerId, Storage, StorageError,
};

/// Time between two rounds of requests, and the number of peers that a round asks.
const ROUND_INTERVAL: Seconds = 0.5;
const FAN_OUT: FanOut = FanOut::new(1, ROUND_INTERVAL);
/// A peer gets no body request until this long after a repair. The next corrupt record is found
/// only then, and its repair would wait behind the body.
const BODY_DELAY: Seconds = 0.5;
/// Rounds after which the records are taken to be on a branch that every peer has left.
const MAX_ROUND_COUNT: u32 = 8;
/// From this round on, a peer may also answer from below the parent.
const FALLBACK_ROUND: u32 = 6;
/// No further peer is asked for this long after a reply has advanced a long repair.
const SURVEY_TIMEOUT: Seconds = 2.0;

/// Peers are asked in the order of their last turn. These come first: a challenger whose branch has
/// the record and that has not been asked yet, and the peer that answered the last repair.
const OWNER_TURN: Seconds = Seconds::NEG_INFINITY;
const LAST_SENDER_TURN: Seconds = Seconds::MIN;

/// A release waits for the repairs above it, one round trip each. After this much time for one
/// release, the headers are fetched again in bulk. One repair counts for at most a quarter of it.
const MAX_REPAIR_DELAY: Seconds = 4.0;

/// The time that repairs of uncommitted records have taken at one irreversible height.
#[derive(Debug, Default)]
pub(super) struct RepairDelay {
    height: u64,
    duration: Seconds,
}

impl RepairDelay {
    fn add_repair(&mut self, height: u64, duration: Seconds) {
        let previous = if self.height == height { self.duration } else { 0.0 };
        *self = Self { height, duration: previous + duration.min(MAX_REPAIR_DELAY / 4.0) };
    }

    fn exceeds_limit(&self, height: u64) -> bool {
        self.height == height && self.duration >= MAX_REPAIR_DELAY
    }
}

/// Corrupt records between two known hashes.
///
/// Only a reply that ends with a known hash is written. So a range that is longer than one reply is
/// fetched twice: first as a *survey*, which keeps only the last hash of each reply.
#[derive(Debug)]
pub(super) struct Repair {
    log: LogId,
    parent: HeaderNode,
    /// Ever more distant ancestors of `parent`, which may itself be a record of a replaced branch.
    fallback_parents: Vec<HeaderNode>,
    last: BlockId,
    /// The time of the first round of requests.
    started_at: Option<Seconds>,
    round_count: u32,
    next_round_at: Seconds,
    /// Ancestors of `last` that are one reply apart. The lowest is last.
    proven_blocks: Vec<BlockId>,
    /// For each peer, the parent and then the ends of its consecutive replies.
    surveys: BTreeMap<PeerId, Vec<BlockId>>,
    /// Whether a survey has ended without reaching `last`. All peers then continue theirs.
    has_failed_survey: bool,
}

impl Repair {
    /// Finds the nearest known headers of `log` below and above `height`, or at it for the tip.
    fn find<S: Storage>(tree: &Tree<S>, log: LogId, height: u64) -> Result<Option<Self>> {
        let Some((base, stored_height)) = tree.get_stored_range(log) else { return Ok(None) };
        if !(base.id.height + 1..=stored_height).contains(&height) {
            return Ok(None);
        }
        let read = |height| tree.read_intact_node(log, height).transpose();
        let parent = tree.find_intact_node(log, height)?.unwrap_or(base);
        let tip = Some(tree.get_tip(log)).filter(|tip| tip.id.height == stored_height);
        let last = (height + 1..=stored_height).find_map(read).transpose()?.or(tip);
        Ok(last.map(|last| Self {
            log,
            parent,
            fallback_parents: Vec::new(),
            last: last.id,
            started_at: None,
            round_count: 0,
            next_round_at: 0.0,
            proven_blocks: Vec::new(),
            surveys: BTreeMap::new(),
            has_failed_survey: false,
        }))
    }

    /// Returns the lowest known block above the corrupt record that follows `parent`.
    fn get_target(&self) -> BlockId {
        self.proven_blocks.last().copied().unwrap_or(self.last)
    }

    fn count_headers(&self) -> u64 {
        self.get_target().height - self.parent.id.height
    }

    fn fits_in_reply(&self) -> bool {
        self.count_headers() <= MAX_HEADER_COUNT.into()
    }

    /// Whether `batch` joins the two known hashes, and so holds exactly the original headers.
    fn is_proven(&self, chain: &dyn Chain, batch: &HeaderBatch) -> bool {
        batch.hashes().last() == Some(&self.get_target().hash)
            && batch.hashes().len() as u64 == self.count_headers()
            && chain.parse_header(batch.header(0)).parent == self.parent.id.hash
    }

    /// Returns the number of headers in a full reply above `parent`.
    fn count_reply_headers(&self, parent: BlockId) -> u64 {
        (self.get_target().height - parent.height).min(MAX_HEADER_COUNT.into())
    }

    /// Returns the blocks that the next reply of `peer` may continue, the highest first.
    fn list_parents(&self, peer: PeerId) -> Vec<BlockId> {
        match self.surveys.get(&peer).and_then(|survey| survey.last()) {
            Some(end) => vec![*end],
            None => {
                [&self.parent].into_iter().chain(&self.fallback_parents).map(|it| it.id).collect()
            }
        }
    }

    fn send_request<S>(&self, context: &mut Context<'_, S>, peer: PeerId, session: &mut Session) {
        let mut locator = self.list_parents(peer);
        if self.round_count < FALLBACK_ROUND {
            locator.truncate(1);
        }
        let count = self.count_reply_headers(locator[locator.len() - 1]);
        if let Some(buffer) = session.reserve_reply(context, JobKind::Repair, count) {
            session.send_request(context, buffer, locator, Some(self.get_target()));
            session.set_repair_asked_at(context.now);
        }
    }

    /// Adds `batch` to the survey of `peer`. Returns whether to ask that peer again at once.
    fn extend_survey(
        &mut self,
        now: Seconds,
        chain: &dyn Chain,
        peer: PeerId,
        batch: &HeaderBatch,
    ) -> bool {
        let Some(&hash) = batch.hashes().last().filter(|_| self.proven_blocks.is_empty()) else {
            return false;
        };
        let (parent_hash, count) =
            (chain.parse_header(batch.header(0)).parent, batch.hashes().len() as u64);
        let is_parent =
            |id: &BlockId| id.hash == parent_hash && count == self.count_reply_headers(*id);
        let Some(parent) = self.list_parents(peer).into_iter().find(is_parent) else {
            return false;
        };
        let end = BlockId { height: parent.height + count, hash };
        let mut survey = self.surveys.remove(&peer).unwrap_or_else(|| vec![parent]);
        if end == self.last {
            let fallback_parent = self.fallback_parents.drain(..).find(|node| node.id == survey[0]);
            self.parent = fallback_parent.unwrap_or(self.parent);
            self.proven_blocks = survey.drain(1..).rev().collect();
            self.surveys.clear();
            self.postpone_rounds(now);
            return true;
        }
        if end.height == self.last.height {
            self.has_failed_survey = true;
            return false;
        }
        let is_longest =
            self.surveys.values().filter_map(|it| it.last()).all(|it| it.height < end.height);
        // A peer on another branch must not delay a repair that one reply completes.
        if is_longest && !self.has_failed_survey && !self.fits_in_reply() {
            self.postpone_rounds(now);
        }
        survey.push(end);
        self.surveys.insert(peer, survey);
        is_longest || self.has_failed_survey
    }

    fn postpone_rounds(&mut self, now: Seconds) {
        (self.round_count, self.next_round_at) = (0, now + SURVEY_TIMEOUT);
    }
}

/// Returns the highest corrupt or stale record from `height` up to the released block. No reply
/// proves a repair that ends at such a record.
fn find_unlinked_height<S: Storage>(context: &Context<'_, S>, height: u64) -> Result<Option<u64>> {
    let released = context.released;
    if released.height > context.irreversible_height || height > released.height {
        return Ok(None);
    }
    match context.tree.storage.check_links(height..=height, released) {
        Err(StorageError::Corrupt { index, .. }) => Ok(Some(index)),
        result => result.map(|_| None),
    }
}

fn has_repair_job(session: &Session) -> bool {
    session.jobs().values().any(|job| job.kind == JobKind::Repair)
}

impl HeaderSync {
    /// Returns the first height that is being repaired.
    pub(crate) fn get_repair_height(&self) -> Option<u64> {
        self.repair.as_ref().map(|repair| repair.parent.id.height + 1)
    }

    /// Returns the height that the longest survey of the current repair has reached, or 0.
    pub(crate) fn find_surveyed_height(&self) -> u64 {
        let surveys = self.repair.iter().flat_map(|repair| repair.surveys.values());
        surveys.filter_map(|survey| Some(survey.last()?.height)).max().unwrap_or(0)
    }

    /// Repairs the record `index` of `log`, or cuts that spool below it.
    pub(crate) fn handle_corruption<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        log: LogId,
        index: u64,
    ) -> Result<()> {
        if log == LogId::MAIN {
            return self.start_repair(context, index);
        }
        // Fetching a whole branch again could take as long as the progress promise or a hold allows.
        let tree = &mut *context.tree;
        let height = tree.get_record_height(log, index);
        let needs_record =
            |top| tree.walk_path(top).any(|node| node.log == log && node.id.height >= height);
        let challengers = self.challengers.iter_protected().map(|(_, id)| id);
        let owners: Vec<_> = challengers.filter(|id| needs_record(tree.get_pin(*id))).collect();
        if !owners.is_empty()
            || [tree.find_leader(), tree.find_front()].into_iter().any(needs_record)
        {
            if self.repair.is_some() {
                return Ok(());
            }
            self.repair = Repair::find(tree, log, height)?.filter(Repair::fits_in_reply);
            for id in owners {
                cov_mark::hit!(challenger_needs_a_corrupt_record);
                self.sessions.entry(id).and_modify(|it| it.set_repair_asked_at(OWNER_TURN));
            }
        }
        if self.repair.as_ref().is_some_and(|repair| repair.log == log) {
            return Ok(());
        }
        self.cut_corrupt_spool(tree, log, height)
    }

    /// Drops the headers of `log` from `height` on. Those below may be a challenger's proof so far.
    /// One that was asked for the record and did not send it earns no new deadline.
    fn cut_corrupt_spool<S: Storage>(
        &mut self,
        tree: &mut Tree<S>,
        log: LogId,
        height: u64,
    ) -> Result<()> {
        let work = tree.find_front().work;
        match tree.find_intact_node(log, height)? {
            Some(last) => tree.cut_branch(last)?,
            None => tree.remove_branch(log)?,
        }
        let is_voided = |(_, id)| {
            tree.reset_peers.contains(&id)
                && self.sessions.get(&id).is_none_or(|it| it.repair_asked_at() == OWNER_TURN)
        };
        let is_lost =
            tree.find_front().work < work || self.challengers.iter_protected().any(is_voided);
        if is_lost {
            cov_mark::hit!(corrupt_spool_voids_a_proof);
        } else if !tree.reset_peers.is_empty() {
            cov_mark::hit!(corrupt_spool_resets_no_challenger);
        }
        if self.challengers.iter_protected().any(|(_, id)| tree.get_pin(id).log == log) {
            cov_mark::hit!(corrupt_spool_keeps_a_partial_proof);
        }
        self.outcomes.push_back(Outcome::Repaired);
        self.outcomes.extend(is_lost.then_some(Outcome::ProofLost));
        Ok(())
    }

    /// Repairs the main log's record at `height`, unless it is intact.
    pub(crate) fn start_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        height: u64,
    ) -> Result<()> {
        let tree = &mut *context.tree;
        if self.repair.is_some() {
            return Ok(());
        }
        if height > tree.get_main_tip().id.height
            || tree.read_intact_node(LogId::MAIN, height)?.is_some()
        {
            self.outcomes.push_back(Outcome::RepairEnded);
            return Ok(());
        }
        if height == 0 {
            let (genesis, header) = (tree.get_genesis(), tree.chain().genesis_header());
            let mut records = HeaderRecords::with_capacity(header.len(), 1);
            records.push(HeaderRecord { hash: genesis.id.hash, total_work: genesis.work, header });
            return tree.storage.repair_headers(LogId::MAIN, 0, &records);
        }
        let Some(mut repair) = Repair::find(tree, LogId::MAIN, height)? else { return Ok(()) };
        let (parent_height, released) = (repair.parent.id.height, context.released);
        // Peers may have replaced the blocks above this one, but not the block itself.
        if (parent_height + 1..=repair.last.height).contains(&released.height)
            && released.height <= context.irreversible_height
        {
            repair.last = released;
        }
        if parent_height >= context.irreversible_height {
            let is_slow = self.repair_delay.exceeds_limit(context.irreversible_height);
            if is_slow || !repair.fits_in_reply() {
                let min_height = if is_slow { context.irreversible_height } else { parent_height };
                self.repair_delay = RepairDelay::default();
                return self.discard_corrupt_headers(context, min_height, parent_height + 1);
            }
        }
        if repair.last.height <= context.irreversible_height {
            let distances = (0..u64::BITS).map(|exponent| 1 << exponent);
            for distance in distances.take_while(|distance| *distance < parent_height) {
                repair
                    .fallback_parents
                    .extend(tree.read_intact_node(LogId::MAIN, parent_height - distance)?);
            }
            repair.fallback_parents.extend((parent_height > 0).then(|| tree.get_genesis()));
        }
        tracing::warn!(height, "a stored header is corrupt; fetching it again");
        self.repair = Some(repair);
        Ok(())
    }

    pub(crate) fn request_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        let now = context.now;
        let Some(repair) = &mut self.repair else { return self.compare_checkpoints(context.tree) };
        for (id, _) in self.sessions.iter().filter(|(_, session)| has_repair_job(session)) {
            if let Some(peer) = context.peers.get_mut(id) {
                peer.delay_bodies(now + BODY_DELAY);
            }
        }
        if now < repair.next_round_at || self.sessions.is_empty() {
            return Ok(());
        }
        repair.started_at.get_or_insert(now);
        (repair.round_count, repair.next_round_at) = (repair.round_count + 1, now + ROUND_INTERVAL);
        // A liar could otherwise reconnect just before the end of each survey, and always lead.
        let survey_count = repair.surveys.len();
        repair.surveys.retain(|peer, _| self.sessions.contains_key(peer));
        repair.has_failed_survey |= repair.surveys.len() < survey_count;
        if repair.round_count > MAX_ROUND_COUNT {
            let is_short = repair.fits_in_reply()
                && repair.proven_blocks.is_empty()
                && repair.surveys.is_empty();
            if is_short || repair.last.height > context.irreversible_height {
                return self.abandon_repair(context);
            }
            repair.round_count = 1;
        }
        let available = self.sessions.iter_mut().filter(|(_, session)| {
            session.jobs().is_empty() || (session.has_skeleton() && !has_repair_job(session))
        });
        let mut available: Vec<_> = available.collect();
        available
            .sort_by(|left, right| left.1.repair_asked_at().total_cmp(&right.1.repair_asked_at()));
        let peer_count = FAN_OUT.compute_limit(f64::from(repair.round_count) * ROUND_INTERVAL);
        for (peer, session) in available.into_iter().take(peer_count) {
            repair.send_request(context, *peer, session);
        }
        Ok(())
    }

    /// Whether the committed chain may contradict a checkpoint whose header awaits its repair.
    pub(crate) fn has_unchecked_checkpoint(&self) -> bool {
        !self.unchecked_checkpoints.is_empty()
    }

    /// The error for a header that is still corrupt starts its repair.
    fn compare_checkpoints<S: Storage>(&mut self, tree: &Tree<S>) -> Result<()> {
        while let Some(&checkpoint) = self.unchecked_checkpoints.last() {
            if !tree.is_on_main(checkpoint)? {
                self.outcomes.push_back(Outcome::CheckpointConflict(checkpoint.height));
                break;
            }
            self.unchecked_checkpoints.pop();
        }
        Ok(())
    }

    fn abandon_repair<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        let Some(repair) = self.repair.take() else { return Ok(()) };
        self.outcomes.push_back(Outcome::RepairEnded);
        if repair.log != LogId::MAIN {
            return self.cut_corrupt_spool(context.tree, repair.log, repair.parent.id.height + 1);
        }
        let parent_height = repair.parent.id.height;
        if parent_height < context.irreversible_height {
            // More records may be corrupt or irreversible by now, so the range is chosen again.
            let height = find_unlinked_height(context, repair.last.height)?;
            return self.start_repair(context, height.unwrap_or(parent_height + 1));
        }
        // All unconfirmed records go at once, since each further corrupt one costs these rounds.
        let tip_height = context.tree.get_main_tip().id.height;
        let min_height = (tip_height.saturating_sub(self.confirmation_depth))
            .clamp(context.irreversible_height, parent_height);
        self.discard_corrupt_headers(context, min_height, parent_height + 1)
    }

    /// Like [`HeaderSync::truncate_main_log_between`], but the removed headers may be the only proof of
    /// the heaviest chain, so commits wait for their work.
    fn discard_corrupt_headers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        min_height: u64,
        end_height: u64,
    ) -> Result<()> {
        // A stale tip at or above a stale released block would make the real chain a deep fork.
        if let Some(height) = find_unlinked_height(context, context.released.height)? {
            return self.start_repair(context, height);
        }
        // The kept records above this height may be of a replaced branch.
        let fork_height = context.irreversible_height.max(context.tree.get_trusted_height());
        context.tree.record_corrupt_log(fork_height, context.released)?;
        self.truncate_main_log_between(context, min_height, end_height)
    }

    /// Applies the reply to a repair request.
    pub(super) fn finish_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sender: PeerId,
        batch: &HeaderBatch,
    ) -> Result<()> {
        let Some(repair) = &mut self.repair else { return Ok(()) };
        let has_progressed = match repair.is_proven(context.tree.chain(), batch) {
            true => self.write_repaired_headers(context, sender, batch)?,
            false => repair.extend_survey(context.now, context.tree.chain(), sender, batch),
        };
        if let (Some(repair), Some(session)) = (&self.repair, self.sessions.get_mut(&sender))
            && has_progressed
        {
            repair.send_request(context, sender, session);
        }
        Ok(())
    }

    /// Writes the proven `batch`. Returns false if its records no longer exist.
    fn write_repaired_headers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sender: PeerId,
        batch: &HeaderBatch,
    ) -> Result<bool> {
        let (tree, hashes) = (&mut *context.tree, batch.hashes());
        let Some(mut repair) = self.repair.take() else { return Ok(false) };
        self.outcomes.push_back(Outcome::RepairEnded);
        self.sessions.entry(sender).and_modify(|it| it.set_repair_asked_at(LAST_SENDER_TURN));
        // A spool may have been cut or removed since the request.
        let first_height = repair.parent.id.height + 1;
        if repair.log != LogId::MAIN
            && Repair::find(tree, repair.log, first_height)?.is_none_or(|it| it.last != repair.last)
        {
            return Ok(false);
        }
        let (chain, mut total_work) = (tree.chain(), repair.parent.work);
        let mut records = HeaderRecords::with_capacity(chain.header_length(), hashes.len());
        for (index, &hash) in hashes.iter().enumerate() {
            let header = batch.header(index);
            total_work += chain.compute_work(chain.parse_header(header).difficulty);
            records.push(HeaderRecord { hash, total_work, header });
        }
        self.outcomes.push_back(Outcome::Repaired);
        tree.repair_records(repair.log, first_height, &records)?;
        if repair.log == LogId::MAIN {
            let last_height = repair.get_target().height;
            self.outcomes.push_back(Outcome::MainLogRewritten(first_height, last_height));
            let started_at =
                repair.started_at.filter(|_| first_height > context.irreversible_height);
            let duration = started_at.map_or(0.0, |at| context.now - at);
            self.repair_delay.add_repair(context.irreversible_height, duration);
        }
        if let Some(id) = repair.proven_blocks.pop() {
            repair.parent = HeaderNode { log: repair.log, id, work: total_work };
            repair.postpone_rounds(context.now);
            self.repair = Some(repair);
        }
        Ok(true)
    }
}
