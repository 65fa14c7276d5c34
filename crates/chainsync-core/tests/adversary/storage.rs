//! Header logs in memory, without faults.

use std::cell::Cell;
use std::collections::BTreeMap;

use chainsync_core::{HeaderRecords, LogId, Storage, StorageError};

use crate::chain::HEADER_LENGTH;

pub(crate) const RECORD_LENGTH: usize = HeaderRecords::PREFIX_LENGTH + HEADER_LENGTH;

#[derive(Debug, Default)]
pub(crate) struct HeaderLogs(BTreeMap<LogId, Vec<u8>>, Cell<u64>);

impl HeaderLogs {
    pub(crate) fn get_read_count(&self) -> u64 {
        self.1.get()
    }

    /// Returns the length of each spool in bytes.
    pub(crate) fn list_spool_lengths(&self) -> Vec<usize> {
        self.0.range(LogId(1)..).map(|(_, bytes)| bytes.len()).collect()
    }
}

impl Storage for HeaderLogs {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError> {
        self.0.entry(log).or_default().extend(records.as_bytes());
        Ok(())
    }

    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        self.1.set(self.1.get() + 1);
        let bytes = &self.0[&log][first_index as usize * RECORD_LENGTH..][..count * RECORD_LENGTH];
        Ok(HeaderRecords::from_bytes(HEADER_LENGTH, bytes.to_vec()))
    }

    fn repair_headers(
        &mut self,
        _: LogId,
        height: u64,
        _: &HeaderRecords,
    ) -> Result<(), StorageError> {
        panic!("the record at height {height} is intact")
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError> {
        self.0.entry(log).or_default().truncate(count as usize * RECORD_LENGTH);
        self.0.retain(|_, bytes| !bytes.is_empty());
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
