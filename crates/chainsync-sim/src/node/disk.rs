//! A data directory on the store's in-memory filesystem, and the faults that act on its files.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync_core::{Chain, HeaderRecords, LogId, Recovered};
use chainsync_store::fs::memory::{Fault, MemoryFileSystem, Tail};
use chainsync_store::fs::{FileSystem, OpenMode};
use chainsync_store::{Genesis, OpenError, Options, Store};
use rand::Rng;

const DATA_DIRECTORY: &str = "/data";
const SPOOL_DIRECTORY: &str = "/data/spools";
/// Follows each header record in its file; see `docs/contributing/store.md`.
const CHECKSUM_LENGTH: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Disk {
    file_system: MemoryFileSystem,
    /// Bytes of a header record with its checksum.
    stride: usize,
}

fn get_log_path(log: LogId) -> PathBuf {
    match log {
        LogId::MAIN => Path::new(DATA_DIRECTORY).join("headers"),
        LogId(number) => Path::new(SPOOL_DIRECTORY).join(number.to_string()),
    }
}

impl Disk {
    pub(super) fn new(chain: &dyn Chain, seed: u64) -> Self {
        let stride = HeaderRecords::PREFIX_LENGTH + chain.header_length() + CHECKSUM_LENGTH;
        Self { file_system: MemoryFileSystem::new(seed, false), stride }
    }

    /// Creates or recovers the store. It starts no thread, so that a run is deterministic.
    pub(super) fn open_store(&self, chain: &dyn Chain) -> io::Result<(Store, Recovered)> {
        let options = Options {
            background_maintenance: false,
            file_system: Arc::new(self.file_system.clone()),
            ..Options::default()
        };
        match Store::open(Path::new(DATA_DIRECTORY), &Genesis::from_chain(chain), &options) {
            Err(OpenError::Io(error)) => Err(error),
            result => result.map_err(io::Error::other),
        }
    }

    /// While `is_full` is set, no file can grow.
    pub(super) fn set_full(&self, is_full: bool) {
        self.file_system.set_capacity(if is_full { 0 } else { u64::MAX });
    }

    /// Fails every mutation after the next `mutation_count`, until the power is cut.
    pub(super) fn halt_after(&self, mutation_count: u64) {
        self.file_system.schedule_fault(mutation_count, Fault::Halt);
    }

    /// Keeps, loses or tears the writes that are not synced. The store must be closed.
    pub(super) fn cut_power(&self, rng: &mut impl Rng) {
        self.file_system.cut_power(Tail::ALL[rng.random_range(0..Tail::ALL.len())]);
    }

    /// Returns each spool with the number of records in its file.
    pub(super) fn list_spools(&self) -> BTreeMap<LogId, u64> {
        let names = self.file_system.list_directory(Path::new(SPOOL_DIRECTORY));
        let read_count = |name: String| {
            let log = LogId(name.parse().ok()?);
            let file = self.file_system.open_file(&get_log_path(log), OpenMode::Read, false);
            Some((log, file.ok()?.get_length().ok()? / self.stride as u64))
        };
        let spools = names.ok().and_then(|names| names.into_iter().map(read_count).collect());
        spools.expect("the spool directory has one numbered file for each spool")
    }

    /// Whether the file of `log` has `records` at `first_index`, whatever their checksums.
    pub(super) fn has_records(
        &self,
        log: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> io::Result<bool> {
        let file = self.file_system.open_file(&get_log_path(log), OpenMode::Read, false)?;
        let (mut bytes, length) = (vec![0; records.len() * self.stride], records.record_length());
        file.read_at(first_index * self.stride as u64, &mut bytes)?;
        let stored = bytes.chunks(self.stride).map(|record| &record[..length]);
        Ok(stored.eq(records.as_bytes().chunks(length)))
    }

    /// Zeroes the checksums of the records of `log` at `indexes`, as far as they exist.
    pub(super) fn corrupt_records(&self, log: LogId, indexes: Range<u64>) {
        let result = self.file_system.corrupt_file(&get_log_path(log), |bytes| {
            let records = bytes.chunks_exact_mut(self.stride).take(indexes.end as usize);
            for record in records.skip(indexes.start as usize) {
                record[self.stride - CHECKSUM_LENGTH..].fill(0);
            }
        });
        result.expect("the log has a file");
    }
}
