//! Fetches stored headers again after they failed their checksum.

use super::Coordinator;
use crate::meter::Seconds;
use crate::peer::{HeaderJob, HeaderJobKind};
use crate::tree::{Node, Result};
use crate::wire::MAX_HEADER_COUNT;
use crate::{
    BlockId, HeaderBatch, HeaderRecord, HeaderRecords, LogId, MemoryClass, Storage, StorageError,
};

/// The number of peers asked doubles at this interval.
pub(super) const ROUND_INTERVAL: Seconds = 0.5;
/// A peer gets no body request until this long after a repair. The next corrupt record is found
/// only then, and its repair would wait behind the body.
const BODY_DELAY: Seconds = 0.5;
/// Rounds after which the records are taken to be on a branch that every peer has left.
const MAX_ROUND_COUNT: u32 = 8;

/// Corrupt records between two known hashes.
#[derive(Debug)]
pub(super) struct HeaderRepair {
    log: LogId,
    pub(super) parent: Node,
    last: BlockId,
    round: u32,
    next_round_at: Seconds,
}

impl HeaderRepair {
    fn new(now: Seconds, log: LogId, parent: Node, last: BlockId) -> Self {
        Self { log, parent, last, round: 0, next_round_at: now }
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn handle_corrupt_header(&mut self, log: LogId, index: u64) -> Result<()> {
        if log == LogId::MAIN {
            return self.start_header_repair(index);
        }
        // Fetching a whole winning branch again could take as long as the progress promise allows.
        let (height, leader) = (self.tree.get_record_height(log, index), self.tree.find_leader());
        if self.tree.walk_path(leader).any(|node| node.log == log && node.id.height >= height) {
            if self.header_repair.is_some() {
                return Ok(());
            }
            if let Some((parent, last)) = self.find_corrupt_range(log, height)?
                && last.height - parent.id.height <= MAX_HEADER_COUNT.into()
            {
                self.header_repair = Some(HeaderRepair::new(self.now, log, parent, last));
                return Ok(());
            }
        }
        self.drop_corrupt_spool(log)
    }

    fn drop_corrupt_spool(&mut self, log: LogId) -> Result<()> {
        self.counters.repairs += 1;
        self.tree.remove_branch(log)
    }

    /// Returns the nearest known headers of `log` below and above `height`, or at it for the tip.
    fn find_corrupt_range(&self, log: LogId, height: u64) -> Result<Option<(Node, BlockId)>> {
        let Some((base, stored_height)) = self.tree.get_stored_range(log) else { return Ok(None) };
        if !(base.id.height + 1..=stored_height).contains(&height) {
            return Ok(None);
        }
        let read = |height| self.tree.read_intact_node(log, height).transpose();
        let parent = (base.id.height + 1..height).rev().find_map(read).transpose()?.unwrap_or(base);
        let tip = Some(self.tree.get_tip(log)).filter(|tip| tip.id.height == stored_height);
        let last = (height + 1..=stored_height).find_map(read).transpose()?.or(tip);
        Ok(last.map(|last| (parent, last.id)))
    }

    pub(super) fn start_header_repair(&mut self, height: u64) -> Result<()> {
        let (genesis, tip) = (self.tree.get_genesis(), self.tree.get_main_tip().id);
        if self.header_repair.is_some() {
            return Ok(());
        }
        if height > tip.height || self.tree.read_intact_node(LogId::MAIN, height)?.is_some() {
            self.commit.wake_executor();
            return Ok(());
        }
        if height == 0 {
            let header = self.chain.genesis_header();
            let mut records = HeaderRecords::with_capacity(header.len(), 1);
            records.push(HeaderRecord { hash: genesis.id.hash, total_work: genesis.work, header });
            return self.tree.storage.repair_headers(LogId::MAIN, 0, &records);
        }
        let Some((parent, last)) = self.find_corrupt_range(LogId::MAIN, height)? else {
            return Ok(());
        };
        // Peers may have replaced the blocks above this one, but not the block itself.
        let released = self.commit.durable().released;
        let is_split = (parent.id.height + 1..last.height).contains(&released.height)
            && released.height <= self.commit.irreversible_height();
        let last = if is_split { released } else { last };
        if last.height - parent.id.height > MAX_HEADER_COUNT.into() {
            if parent.id.height >= self.commit.irreversible_height() {
                return self.cut_main(parent.id.height);
            }
            return Err(StorageError::Io(std::io::Error::other(format!(
                "the stored headers between heights {} and {} are corrupt, which is more than can \
                 be repaired; sync into an empty data_directory",
                parent.id.height, last.height
            ))));
        }
        tracing::warn!(height, "a stored header is corrupt; fetching it again");
        self.header_repair = Some(HeaderRepair::new(self.now, LogId::MAIN, parent, last));
        Ok(())
    }

    pub(super) fn request_header_repair(&mut self) -> Result<()> {
        let has_repair = |job: &HeaderJob| job.kind == HeaderJobKind::Repair;
        for peer in self.peers.values_mut().filter(|it| it.headers.jobs.values().any(has_repair)) {
            peer.resume_at = peer.resume_at.max(self.now + BODY_DELAY);
        }
        let repair = self.header_repair.as_mut().filter(|repair| repair.next_round_at <= self.now);
        let Some(repair) = repair.filter(|_| !self.peers.is_empty()) else { return Ok(()) };
        let (parent, last, peer_count) = (repair.parent.id, repair.last, 2 << repair.round.min(10));
        (repair.round, repair.next_round_at) = (repair.round + 1, self.now + ROUND_INTERVAL);
        if repair.round > MAX_ROUND_COUNT {
            let log = repair.log;
            // More records may be corrupt or irreversible by now, so the range is chosen again.
            self.header_repair = None;
            self.commit.wake_executor();
            if log != LogId::MAIN {
                return self.drop_corrupt_spool(log);
            }
            // All unconfirmed records go at once, since each further corrupt one costs these rounds.
            let tip_height = self.tree.get_main_tip().id.height;
            let min_height = tip_height.saturating_sub(self.config.confirmation_depth);
            let min_height = min_height.min(parent.height).max(self.commit.irreversible_height());
            return match parent.height >= min_height {
                true => self.cut_main_between(min_height, parent.height + 1),
                false => self.start_header_repair(parent.height + 1),
            };
        }
        let available = self.peers.iter().filter(|(_, peer)| {
            let jobs = &peer.headers.jobs;
            if self.capabilities.skeletons {
                !jobs.values().any(has_repair)
            } else {
                jobs.is_empty()
            }
        });
        let ids = available.map(|(id, _)| *id);
        let ids = rand::seq::IteratorRandom::choose_multiple(ids, &mut self.rng, peer_count);
        let count = if self.capabilities.skeletons {
            last.height - parent.height
        } else {
            MAX_HEADER_COUNT.into()
        };
        let capacity =
            HeaderBatch::compute_capacity(count as usize, self.capabilities.header_stride);
        for id in ids {
            let Some(reservation) =
                self.memory.get_share(MemoryClass::Headers).try_reserve(capacity, 0)
            else {
                break;
            };
            let kind = HeaderJobKind::Repair;
            let job = HeaderJob {
                kind,
                locator: vec![parent],
                end: Some(last),
                count,
                sent_at: self.now,
                received_length: 0,
            };
            self.send_header_request(id, job, reservation);
        }
        Ok(())
    }

    /// A batch that ends with the known hash holds exactly the original headers.
    pub(super) fn finish_header_repair(&mut self, batch: &HeaderBatch) -> Result<()> {
        let count = batch.hashes().len();
        let Some(repair) = self.header_repair.take_if(|repair| {
            batch.hashes().last() == Some(&repair.last.hash)
                && count as u64 == repair.last.height - repair.parent.id.height
        }) else {
            return Ok(());
        };
        let mut records = HeaderRecords::with_capacity(self.chain.header_length(), count);
        let mut total_work = repair.parent.work;
        for (index, &hash) in batch.hashes().iter().enumerate() {
            let header = batch.header(index);
            total_work += self.chain.compute_work(self.chain.parse_header(header).difficulty);
            records.push(HeaderRecord { hash, total_work, header });
        }
        self.commit.wake_executor();
        // A spool may have been cut or removed since the request.
        let first_height = repair.parent.id.height + 1;
        if repair.log != LogId::MAIN
            && (self.find_corrupt_range(repair.log, first_height)?)
                .is_none_or(|(_, last)| last != repair.last)
        {
            return Ok(());
        }
        self.counters.repairs += 1;
        self.tree.repair_records(repair.log, first_height, &records)
    }
}
