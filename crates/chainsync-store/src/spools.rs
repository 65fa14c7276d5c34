//! The header logs of unproven branches. Peers determine their number, so only a few keep a descriptor.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use chainsync_core::{LogId, SavedSpool};

use crate::commit_record::MAX_HEIGHT;
use crate::directory::Directory;
use crate::fs::OpenMode;
use crate::header_log::HeaderLog;

pub(crate) const SPOOL_DIRECTORY: &str = "spools";
const MAX_OPEN_COUNT: usize = 8;
const MAX_DELETED_COUNT: usize = 4;

#[derive(Debug)]
pub(crate) struct Spools {
    directory: Directory,
    header_length: usize,
    /// The most recently used is last.
    open: VecDeque<Arc<HeaderLog>>,
    /// The record count of each other spool.
    closed_counts: BTreeMap<LogId, u64>,
    /// Closing a deleted spool frees its pages and blocks, which is too slow for the caller.
    deleted: Vec<Arc<HeaderLog>>,
    /// What the next save writes to the list.
    requested: Vec<SavedSpool>,
    /// The most records of each spool that the list names, or will after the save in progress.
    pub(crate) listed_counts: BTreeMap<LogId, u64>,
    /// The listed spools that are deleted, each with the count of the main log at that time.
    retired: BTreeMap<LogId, u64>,
}

impl Spools {
    pub(crate) fn new(root: &Directory, header_length: usize) -> Self {
        let (open, closed_counts, deleted, requested, listed_counts, retired) = Default::default();
        let directory = root.join(SPOOL_DIRECTORY);
        Self {
            directory,
            header_length,
            open,
            closed_counts,
            deleted,
            requested,
            listed_counts,
            retired,
        }
    }

    /// Cuts each of `listed` to its saved records, and removes every other file. Returns those that
    /// had all their records.
    pub(crate) fn recover(&mut self, listed: &[SavedSpool]) -> io::Result<Vec<SavedSpool>> {
        for name in self.directory.list()? {
            if let Some(saved) = listed.iter().find(|spool| spool.log.0.to_string() == name) {
                let count = saved.count_records().min(MAX_HEIGHT);
                let spool = self.open_spool(saved.log, OpenMode::Write, count)?;
                if spool.has_whole_file()? {
                    spool.trim_file()?;
                    self.listed_counts.insert(saved.log, count);
                    continue;
                }
                self.open.pop_back();
            }
            self.directory.remove_file(&name)?;
        }
        let kept = listed.iter().filter(|spool| self.listed_counts.contains_key(&spool.log));
        self.requested = kept.copied().collect();
        Ok(self.requested.clone())
    }

    /// An entry that differs only in its time stays as it is, and so needs no write.
    pub(crate) fn request_save(&mut self, spools: Vec<SavedSpool>) {
        let find_equal = |spool: SavedSpool| {
            let is_equal =
                |it: &SavedSpool| SavedSpool { max_timestamp: it.max_timestamp, ..spool } == *it;
            self.requested.iter().copied().find(is_equal).unwrap_or(spool)
        };
        self.requested = spools.into_iter().map(find_equal).collect();
    }

    pub(crate) fn list_requested(&self) -> Vec<SavedSpool> {
        self.requested.clone()
    }

    /// Precedes a cut of `id` to `count` records. Returns whether the list may name more.
    pub(crate) fn withdraw_request(&mut self, id: LogId, count: u64) -> bool {
        self.requested.retain(|spool| spool.log != id || spool.count_records() <= count);
        self.listed_counts.get(&id).is_some_and(|listed_count| *listed_count > count)
    }

    /// Returns the successor of `listed`. It keeps a deleted spool while `is_pending` holds for the
    /// count that the main log had then.
    pub(crate) fn start_save(
        &mut self,
        listed: &[SavedSpool],
        is_pending: impl Fn(u64) -> bool,
    ) -> Vec<SavedSpool> {
        let kept =
            listed.iter().filter(|it| self.retired.get(&it.log).is_some_and(|it| is_pending(*it)));
        let next: Vec<_> = self.requested.iter().chain(kept).copied().collect();
        for spool in &next {
            let count = self.listed_counts.entry(spool.log).or_default();
            *count = spool.count_records().max(*count);
        }
        next
    }

    /// Returns the deleted spools whose files are no longer needed, now that `listed` is durable.
    pub(crate) fn finish_save(&mut self, listed: &[SavedSpool]) -> Vec<LogId> {
        self.listed_counts =
            listed.iter().map(|spool| (spool.log, spool.count_records())).collect();
        let removed = self.retired.extract_if(.., |id, _| !self.listed_counts.contains_key(id));
        removed.map(|(id, _)| id).collect()
    }

    pub(crate) fn get_spool(&mut self, id: LogId) -> io::Result<Option<Arc<HeaderLog>>> {
        if let Some(index) = self.open.iter().position(|spool| spool.id == id) {
            let spool = self.open.remove(index);
            self.open.extend(spool.clone());
            return Ok(spool);
        }
        let count = self.closed_counts.get(&id).copied();
        count.map(|count| self.open_spool(id, OpenMode::Write, count)).transpose()
    }

    pub(crate) fn get_or_create_spool(&mut self, id: LogId) -> io::Result<Arc<HeaderLog>> {
        self.get_spool(id)?.map_or_else(|| self.open_spool(id, OpenMode::Create, 0), Ok)
    }

    fn open_spool(&mut self, id: LogId, mode: OpenMode, count: u64) -> io::Result<Arc<HeaderLog>> {
        let is_full = self.open.len() >= MAX_OPEN_COUNT;
        if let Some(oldest) = self.open.pop_front_if(|_| is_full) {
            self.closed_counts.insert(oldest.id, oldest.get_count());
            oldest.write_queue()?;
            oldest.start_writeback()?;
        }
        let file = self.directory.open_file(&id.0.to_string(), mode, false)?;
        let spool = Arc::new(HeaderLog::new(id, file, self.header_length, count));
        self.closed_counts.remove(&id);
        self.open.push_back(spool.clone());
        Ok(spool)
    }

    pub(crate) fn list_open_spools(&self) -> Vec<Arc<HeaderLog>> {
        self.open.iter().cloned().collect()
    }

    /// `main_count` is the number of records in the main log.
    pub(crate) fn delete_spool(&mut self, id: LogId, main_count: u64) -> io::Result<()> {
        let Some(spool) = self.get_spool(id)? else { return Ok(()) };
        self.open.retain(|spool| spool.id != id);
        spool.release_records(u64::MAX);
        if self.withdraw_request(id, 0) {
            self.retired.insert(id, main_count);
            return Ok(());
        }
        self.deleted.push(spool);
        // The shortest is the cheapest to close here.
        self.deleted.sort_by_key(|spool| std::cmp::Reverse(spool.get_count()));
        self.deleted.truncate(MAX_DELETED_COUNT);
        self.directory.remove_file(&id.0.to_string())
    }

    pub(crate) fn take_deleted_spools(&mut self) -> Vec<Arc<HeaderLog>> {
        std::mem::take(&mut self.deleted)
    }

    /// Forgets every spool, which frees the descriptors.
    pub(crate) fn clear(&mut self) {
        (self.open, self.closed_counts, self.deleted) = Default::default();
    }
}
