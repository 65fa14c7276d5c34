//! The temporary header logs. Peers determine their number, so only a few keep a descriptor.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use chainsync_core::LogId;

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
}

impl Spools {
    pub(crate) fn new(root: &Directory, header_length: usize) -> Self {
        let (open, closed_counts, deleted) = Default::default();
        Self { directory: root.join(SPOOL_DIRECTORY), header_length, open, closed_counts, deleted }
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

    pub(crate) fn delete_spool(&mut self, id: LogId) -> io::Result<()> {
        let Some(spool) = self.get_spool(id)? else { return Ok(()) };
        self.open.retain(|spool| spool.id != id);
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
