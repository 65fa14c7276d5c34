//! Fetches stored headers again after they failed their checksum.

use super::session::{JobKind, Session};
use super::{Context, HeaderSync, Outcome};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Tree};
use crate::wire::MAX_HEADER_COUNT;
use crate::{
    BlockId, HeaderBatch, HeaderRecord, HeaderRecords, LogId, PeerId, Storage, StorageError,
};

/// Time between two rounds of requests, and the number of peers that a round asks.
const ROUND_INTERVAL: Seconds = 0.5;
const FAN_OUT: FanOut = FanOut::new(1, ROUND_INTERVAL);
/// A peer gets no body request until this long after a repair. The next corrupt record is found
/// only then, and its repair would wait behind the body.
const BODY_DELAY: Seconds = 0.5;
/// Rounds after which the records are taken to be on a branch that every peer has left.
const MAX_ROUND_COUNT: u32 = 8;

/// Peers are asked in the order of their last turn. These come first: a challenger whose branch has
/// the record and that has not been asked yet, and the peer that answered the last repair.
const OWNER_TURN: Seconds = Seconds::NEG_INFINITY;
const LAST_SENDER_TURN: Seconds = Seconds::MIN;

/// Corrupt records between two known hashes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Repair {
    log: LogId,
    parent: HeaderNode,
    last: BlockId,
    round_count: u32,
    next_round_at: Seconds,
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
        Ok(last.map(|last| Self { log, parent, last: last.id, round_count: 0, next_round_at: 0.0 }))
    }

    fn count_headers(&self) -> u64 {
        self.last.height - self.parent.id.height
    }

    fn fits_in_reply(&self) -> bool {
        self.count_headers() <= MAX_HEADER_COUNT.into()
    }
}

fn has_repair_job(session: &Session) -> bool {
    session.jobs().values().any(|job| job.kind == JobKind::Repair)
}

impl HeaderSync {
    /// Returns the first height that is being repaired.
    pub(crate) fn get_repair_height(&self) -> Option<u64> {
        self.repair.map(|repair| repair.parent.id.height + 1)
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
                self.sessions.entry(id).and_modify(|it| it.set_repair_asked_at(OWNER_TURN));
            }
        }
        if self.repair.is_some_and(|repair| repair.log == log) {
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
        if (parent_height + 1..repair.last.height).contains(&released.height)
            && released.height <= context.irreversible_height
        {
            repair.last = released;
        }
        if repair.fits_in_reply() {
            tracing::warn!(height, "a stored header is corrupt; fetching it again");
            self.repair = Some(repair);
            return Ok(());
        }
        if parent_height >= context.irreversible_height {
            self.outcomes.push_back(Outcome::ProofLost);
            return self.truncate_main_log(context, parent_height);
        }
        Err(StorageError::Io(std::io::Error::other(format!(
            "the stored headers between heights {parent_height} and {} are corrupt, which is more \
             than can be repaired; sync into an empty data_directory",
            repair.last.height
        ))))
    }

    pub(crate) fn request_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        let now = context.now;
        let Some(repair) = &mut self.repair else { return Ok(()) };
        for (id, _) in self.sessions.iter().filter(|(_, session)| has_repair_job(session)) {
            if let Some(peer) = context.peers.get_mut(id) {
                peer.delay_bodies(now + BODY_DELAY);
            }
        }
        if now < repair.next_round_at || self.sessions.is_empty() {
            return Ok(());
        }
        (repair.round_count, repair.next_round_at) = (repair.round_count + 1, now + ROUND_INTERVAL);
        let repair = *repair;
        if repair.round_count > MAX_ROUND_COUNT {
            return self.abandon_repair(context, repair);
        }
        let available = self.sessions.values_mut().filter(|session| {
            session.jobs().is_empty() || (session.has_skeleton() && !has_repair_job(session))
        });
        let mut available: Vec<_> = available.collect();
        available.sort_by(|left, right| left.repair_asked_at().total_cmp(&right.repair_asked_at()));
        let peer_count = FAN_OUT.compute_limit(f64::from(repair.round_count) * ROUND_INTERVAL);
        for session in available.into_iter().take(peer_count) {
            if let Some(buffer) =
                session.reserve_reply(context, JobKind::Repair, repair.count_headers())
            {
                session.send_request(context, buffer, vec![repair.parent.id], Some(repair.last));
                session.set_repair_asked_at(now);
            }
        }
        Ok(())
    }

    fn abandon_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        repair: Repair,
    ) -> Result<()> {
        self.repair = None;
        self.outcomes.push_back(Outcome::RepairEnded);
        if repair.log != LogId::MAIN {
            return self.cut_corrupt_spool(context.tree, repair.log, repair.parent.id.height + 1);
        }
        let parent_height = repair.parent.id.height;
        if parent_height < context.irreversible_height {
            // More records may be corrupt or irreversible by now, so the range is chosen again.
            return self.start_repair(context, parent_height + 1);
        }
        // All unconfirmed records go at once, since each further corrupt one costs these rounds.
        let tip_height = context.tree.get_main_tip().id.height;
        let min_height = (tip_height.saturating_sub(self.confirmation_depth))
            .clamp(context.irreversible_height, parent_height);
        self.truncate_main_log_between(context, min_height, parent_height + 1)
    }

    /// A batch that ends with the known hash holds exactly the original headers.
    pub(super) fn finish_repair<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sender: PeerId,
        batch: &HeaderBatch,
    ) -> Result<()> {
        let (tree, hashes) = (&mut *context.tree, batch.hashes());
        let Some(repair) = self.repair.take_if(|repair| {
            hashes.last() == Some(&repair.last.hash)
                && hashes.len() as u64 == repair.count_headers()
        }) else {
            return Ok(());
        };
        self.outcomes.push_back(Outcome::RepairEnded);
        self.sessions.entry(sender).and_modify(|it| it.set_repair_asked_at(LAST_SENDER_TURN));
        // A spool may have been cut or removed since the request.
        let first_height = repair.parent.id.height + 1;
        if repair.log != LogId::MAIN
            && Repair::find(tree, repair.log, first_height)?.is_none_or(|it| it.last != repair.last)
        {
            return Ok(());
        }
        let (chain, mut total_work) = (tree.chain(), repair.parent.work);
        let mut records = HeaderRecords::with_capacity(chain.header_length(), hashes.len());
        for (index, &hash) in hashes.iter().enumerate() {
            let header = batch.header(index);
            total_work += chain.compute_work(chain.parse_header(header).difficulty);
            records.push(HeaderRecord { hash, total_work, header });
        }
        self.outcomes.push_back(Outcome::Repaired);
        tree.repair_records(repair.log, first_height, &records)
    }
}
