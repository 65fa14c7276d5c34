//! Header logs in memory.

use std::cell::Cell;
use std::collections::BTreeMap;

use chainsync_core::{HeaderRecords, LogId, Storage, StorageError};

use crate::chain::HEADER_LENGTH;

pub(crate) const RECORD_LENGTH: usize = HeaderRecords::PREFIX_LENGTH + HEADER_LENGTH;

#[derive(Debug, Default)]
pub(crate) struct HeaderLogs {
    logs: BTreeMap<LogId, Vec<u8>>,
    read_count: Cell<u64>,
    /// The record of the main log that cannot be read.
    pub corrupt_height: Option<u64>,
    /// Whether no record of any spool can be read.
    pub has_corrupt_spools: bool,
}

impl HeaderLogs {
    pub(crate) fn get_read_count(&self) -> u64 {
        self.read_count.get()
    }

    /// Returns the length of each spool in bytes.
    pub(crate) fn list_spool_lengths(&self) -> Vec<usize> {
        self.logs.range(LogId(1)..).map(|(_, bytes)| bytes.len()).collect()
    }
}

impl Storage for HeaderLogs {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError> {
        self.logs.entry(log).or_default().extend(records.as_bytes());
        Ok(())
    }

    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        self.read_count.set(self.read_count.get() + 1);
        let is_read = |height: &u64| (first_index..first_index + count as u64).contains(height);
        if let Some(index) = self.corrupt_height.filter(|it| log == LogId::MAIN && is_read(it)) {
            return Err(StorageError::Corrupt { log, index });
        }
        if self.has_corrupt_spools && log != LogId::MAIN {
            return Err(StorageError::Corrupt { log, index: first_index });
        }
        let bytes =
            &self.logs[&log][first_index as usize * RECORD_LENGTH..][..count * RECORD_LENGTH];
        Ok(HeaderRecords::from_bytes(HEADER_LENGTH, bytes.to_vec()))
    }

    fn repair_headers(
        &mut self,
        _: LogId,
        height: u64,
        _: &HeaderRecords,
    ) -> Result<(), StorageError> {
        assert!(self.corrupt_height.take().is_some(), "the record at height {height} is intact");
        Ok(())
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError> {
        self.logs.entry(log).or_default().truncate(count as usize * RECORD_LENGTH);
        self.logs.retain(|_, bytes| !bytes.is_empty());
        Ok(())
    }

    fn find_bodies(
        &self,
        _: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>, StorageError> {
        Ok(vec![None; records.len()])
    }
}
