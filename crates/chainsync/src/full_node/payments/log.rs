//! The write-ahead log of payments: one append-only file, and its index in memory.
//!
//! Only a commit or expiry removes an entry. A replaced payment stays, so that the log recognizes it
//! when an old `mempool.dat` or a rollback restores it, and because it may be mined after all.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use bitcoin::Txid;
use chainsync_core::{Budget, Reservation};
use chainsync_store::fs::{File, FileSystem, OpenMode};

use super::index::{
    Entry, Index, Settlement, collect_reachable, compute_entry_bytes, parse_inputs,
};
use super::record::{Payment, Record, RecordReader};

pub(super) const FILE_NAME: &str = "payments.wal";
const TEMPORARY_FILE_NAME: &str = "payments.tmp";
/// Each write starts a new page, so that a torn write cannot corrupt a synced record.
const PAGE_LENGTH: usize = 4096;
/// Disk space is allocated between one and two of these ahead, for a disk that the store fills.
const ALLOCATION_LENGTH: u64 = COMPACTION_SLACK_BYTES / 32;
/// Most bytes that wait in memory for a write.
const MAX_BUFFER_LENGTH: usize = 1 << 20;
/// Most ids that one record removes.
const MAX_REMOVED_COUNT: usize = MAX_BUFFER_LENGTH / size_of::<Txid>();
/// The file is compacted once it exceeds twice its live records by this much.
const COMPACTION_SLACK_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 32 << 20 };

#[derive(Debug, thiserror::Error)]
pub(super) enum LogError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("memory_budget has no room for more than {count} uncommitted payments; raise it")]
    NoMemory { count: usize },
}

/// How a payment became known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Endpoint,
    Listing,
    Notification,
    /// A logged payment depends on it. It may be mined, so it replaces nothing.
    Ancestor,
}

/// Payments that the mempool had at some time after the log's sequence was `start_sequence`. Those
/// of the endpoint and of notifications are in the order of their acceptance.
#[derive(Debug)]
pub(super) struct PaymentBatch {
    pub(super) origin: Origin,
    pub(super) start_sequence: u64,
    pub(super) payments: Vec<Payment>,
}

/// Orders an event and the entries of the log.
#[derive(Clone, Copy, Debug)]
pub(super) struct LogTime {
    pub(super) sequence: u64,
    pub(super) unix_time: Duration,
}

/// A payment's id, and the offset and the length of its record.
type Location = (Txid, u64, u32);

pub(super) fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A change applies to the index at once, and is durable after [`PaymentLog::sync_records`].
#[derive(Debug)]
pub(super) struct PaymentLog {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    file: Arc<dyn File>,
    is_directory_synced: bool,
    /// A multiple of [`PAGE_LENGTH`].
    synced_length: u64,
    allocated_length: u64,
    /// The bytes after `synced_length`. They stay after a failure, which may have dropped them
    /// from the page cache.
    buffer: Vec<u8>,
    pub(super) index: Index,
    /// See [`Record::settled_height`].
    pub(super) settled_height: u64,
    /// A payment was added that a block above this height may have, whether that is scanned or not.
    rescan_height: u64,
    /// The number of calls of [`PaymentLog::discard_ancestors`].
    pub(super) discard_count: u64,
    /// Above each [`Entry::sequence`]. Shared, so that it can be read during a sync.
    pub(super) next_sequence: Arc<AtomicU64>,
    /// Returns the Unix time.
    pub(super) read_clock: fn() -> Duration,
    budget: Budget,
    headroom: usize,
    reservation: Option<Reservation>,
}

impl PaymentLog {
    /// Opens or creates the log in `directory`. Its index takes memory from `budget`.
    pub(super) fn open(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        (budget, headroom): (Budget, usize),
    ) -> Result<Self, LogError> {
        let open_file = |mode| file_system.open_file(&directory.join(FILE_NAME), mode, false);
        let file: Arc<dyn File> = match open_file(OpenMode::Write) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => open_file(OpenMode::Create),
            result => result,
        }?
        .into();
        // A killed process may have left records in the page cache only.
        file.sync_data()?;
        file_system.remove_file(&directory.join(TEMPORARY_FILE_NAME)).ok();
        let mut log = Self {
            file_system,
            directory: directory.into(),
            file: file.clone(),
            is_directory_synced: false,
            synced_length: 0,
            allocated_length: 0,
            buffer: Vec::new(),
            index: Index::default(),
            settled_height: 0,
            rescan_height: u64::MAX,
            discard_count: 0,
            next_sequence: Arc::default(),
            read_clock: read_unix_time,
            budget,
            headroom,
            reservation: None,
        };
        let mut reader = RecordReader::new(&*file);
        while let Some((record, offset, length)) = reader.read_record()? {
            log.apply_record(record, offset, length);
            log.reserve_memory(0)?;
            log.synced_length = (offset + length as u64).next_multiple_of(PAGE_LENGTH as u64);
        }
        log.index.update_precedence(log.index.entries().keys().copied().collect());
        if reader.corrupt_count > 0 {
            let bytes = reader.corrupt_count;
            tracing::warn!(file = FILE_NAME, bytes, "skipped a torn write or corrupt records");
        }
        Ok(log)
    }

    pub(super) fn get_time(&self) -> LogTime {
        LogTime { sequence: self.next_sequence.load(SeqCst), unix_time: (self.read_clock)() }
    }

    fn reserve_memory(&mut self, added_bytes: usize) -> Result<(), LogError> {
        let bytes = self.index.memory_bytes() + added_bytes;
        match self.budget.try_resize(&mut self.reservation, bytes, self.headroom) {
            true => Ok(()),
            false => Err(LogError::NoMemory { count: self.index.entries().len() }),
        }
    }

    /// Returns the ids to pass to [`Index::update_precedence`].
    fn apply_record(&mut self, record: Record, offset: u64, length: usize) -> Vec<Txid> {
        let (unix_seconds, sequence) =
            (record.unix_seconds, self.next_sequence.fetch_add(1, SeqCst));
        self.settled_height = record.settled_height;
        let mut changed_ids = self.index.remove_entries(&record.removed_ids);
        for id in record.cancelled_ids {
            self.index
                .update_entry(id, |it| (it.is_cancelled, it.unix_seconds) = (true, unix_seconds));
            changed_ids.push(id);
        }
        if let Some(Payment { id, bytes }) = record.payment {
            let entry = Entry {
                offset,
                length: length as u32,
                unix_seconds,
                sequence,
                inputs: parse_inputs(&bytes),
                is_acknowledged: record.is_acknowledged,
                is_replacement: record.is_replacement,
                is_cancelled: record.is_cancelled,
                ..Entry::default()
            };
            self.index.insert_entry(id, entry);
            changed_ids.push(id);
        }
        changed_ids
    }

    fn append_record(&mut self, record: Record) -> Result<(), LogError> {
        if self.buffer.len() >= MAX_BUFFER_LENGTH {
            self.sync_records()?;
        }
        let settled_height = self.settled_height.min(self.rescan_height);
        let unix_seconds = (self.read_clock)().as_secs();
        let record = Record { settled_height, unix_seconds, ..record };
        let offset = self.synced_length + self.buffer.len() as u64;
        let bytes = record.encode(offset);
        self.buffer.extend(&bytes);
        let changed_ids = self.apply_record(record, offset, bytes.len());
        self.index.update_precedence(changed_ids);
        self.reserve_memory(0)
    }

    /// Adds each payment, as a replacement if it is known to be later than all its conflicts.
    ///
    /// Only the endpoint proves that of an acknowledged conflict. Whatever else the mempool has may
    /// come from an old `mempool.dat` or from a withdrawn block, so the replay orders those.
    pub(super) fn add_payments(&mut self, batch: PaymentBatch) -> Result<(), LogError> {
        let PaymentBatch { origin, start_sequence, payments } = batch;
        let (is_acknowledged, is_notified) =
            (origin == Origin::Endpoint, origin == Origin::Notification);
        let mut preceding_ids = HashSet::new();
        for payment in payments {
            let (id, inputs, index) = (payment.id, parse_inputs(&payment.bytes), &self.index);
            let is_concurrent = |id: &&Txid| {
                let entry = &index.entries()[*id];
                entry.sequence >= start_sequence
                    && !(is_notified && entry.is_notified)
                    && !(is_acknowledged && preceding_ids.contains(*id))
            };
            let conflicts = index.find_conflicts(id, &inputs);
            let concurrent_ids = Vec::from_iter(conflicts.iter().filter(is_concurrent));
            let is_added = match index.entries().contains_key(&id) {
                true => {
                    is_acknowledged
                        && !concurrent_ids.iter().any(|id| index.entries()[*id].is_replacement)
                }
                // The next listing tells whether a conflict is newer.
                false => is_acknowledged || origin == Origin::Ancestor || concurrent_ids.is_empty(),
            };
            if is_added {
                let is_proven = |id: &Txid| {
                    index.is_replaced(id)
                        || (index.entries()[id].is_notified && !index.has_acknowledgment(*id))
                };
                let is_replacement = concurrent_ids.is_empty()
                    && (is_acknowledged || (is_notified && conflicts.iter().all(is_proven)));
                preceding_ids.insert(id);
                self.reserve_memory(compute_entry_bytes(&inputs))?;
                let record = Record { is_replacement, is_acknowledged, ..Record::default() };
                self.append_record(Record { payment: Some(payment), ..record })?;
                self.index.retry_payments(conflicts);
                self.index.retry_children(id);
            }
            self.index.update_entry(id, |entry| {
                entry.is_notified |= is_notified;
                if is_acknowledged {
                    entry.listed_unix_seconds = Some(entry.unix_seconds);
                }
            });
        }
        Ok(())
    }

    /// Logs the payment `id` again, as the replacement of all its conflicts.
    pub(super) fn promote_payment(&mut self, id: Txid) -> Result<(), LogError> {
        let Some(payment) = self.read_payment(id)? else { return Ok(()) };
        let Entry { is_acknowledged, is_notified, .. } = self.index.entries()[&id];
        let record = Record { is_replacement: true, is_acknowledged, ..Record::default() };
        self.append_record(Record { payment: Some(payment), ..record })?;
        self.index.update_entry(id, |entry| entry.is_notified = is_notified);
        tracing::info!(replacement = %id, "a logged payment is replaced by a later spend");
        Ok(())
    }

    /// Makes the next scan start at or below `height`. A running one may raise `settled_height`.
    pub(super) fn request_rescan(&mut self, height: u64) {
        self.rescan_height = self.rescan_height.min(height);
    }

    /// Returns the height above which committed blocks may settle a payment.
    pub(super) fn start_scan(&mut self) -> u64 {
        let height = std::mem::replace(&mut self.rescan_height, u64::MAX);
        self.settled_height = self.settled_height.min(height);
        self.settled_height
    }

    /// Removes what a committed block settles: its payments, their conflicts, and the descendants of those.
    pub(super) fn remove_settled(&mut self, settlement: Settlement) -> Result<(), LogError> {
        self.index.mark_settlement(settlement.clone());
        let mut ids =
            Vec::from_iter(self.index.collect_with_descendants(settlement.conflicting_ids));
        ids.extend(settlement.mined_ids);
        self.remove_payments(&ids)
    }

    /// Like [`PaymentLog::remove_settled`], for committed blocks that have `ids` and so their ancestors.
    pub(super) fn remove_committed(&mut self, ids: Vec<Txid>) -> Result<(), LogError> {
        let (index, mut settlement) = (&self.index, Settlement::default());
        let get_inputs = |id| index.entries().get(&id).map_or(&[][..], |entry| &entry.inputs);
        for id in collect_reachable(ids, |id| get_inputs(id).iter().map(|input| input.txid)) {
            index.extend_settlement(&mut settlement, id, get_inputs(id));
        }
        self.remove_settled(settlement)
    }

    /// Also cancels the entries that one of `ids` supersedes, so that those do not return.
    pub(super) fn remove_payments(&mut self, ids: &[Txid]) -> Result<(), LogError> {
        let superseded_ids = Vec::from_iter(self.index.find_superseded(ids));
        let mut cancelled_chunks = superseded_ids.chunks(MAX_REMOVED_COUNT);
        let mut cancelled_ids = cancelled_chunks.next_back().unwrap_or_default().to_vec();
        for ids in cancelled_chunks {
            self.append_record(Record { cancelled_ids: ids.to_vec(), ..Record::default() })?;
        }
        ids.chunks(MAX_REMOVED_COUNT).try_for_each(|ids| {
            let (removed_ids, cancelled_ids) = (ids.to_vec(), std::mem::take(&mut cancelled_ids));
            self.append_record(Record { removed_ids, cancelled_ids, ..Record::default() })
        })
    }

    /// Removes `ids`, which were added for a payment that is refused, unless another needs them.
    pub(super) fn discard_ancestors(&mut self, mut ids: Vec<Txid>) -> Result<(), LogError> {
        self.discard_count += 1;
        ids.retain(|id| {
            self.index.entries().get(id).is_some_and(|it| {
                !(it.has_logged_ancestors
                    || it.is_acknowledged
                    || it.is_notified
                    || it.is_replacement
                    || it.precedence.is_replaced)
            })
        });
        self.remove_payments(&ids)
    }

    /// Removes those of `ids` that were logged or cancelled before the Unix time `cutoff`, except
    /// the ancestors and the conflicts of newer entries.
    pub(super) fn remove_expired(
        &mut self,
        ids: &[Txid],
        cutoff: Duration,
    ) -> Result<(), LogError> {
        let index = &self.index;
        let is_old = |id: &Txid| {
            index.entries().get(id).is_some_and(|it| it.unix_seconds < cutoff.as_secs())
        };
        let is_expired = |id: &Txid| {
            is_old(id)
                && index.list_conflicts(*id).iter().all(is_old)
                && index.collect_with_descendants(vec![*id]).iter().all(is_old)
        };
        let expired_ids = Vec::from_iter(ids.iter().copied().filter(is_expired));
        for id in expired_ids.iter().filter(|id| !index.is_replaced(id)) {
            tracing::warn!(%id, "a logged payment has expired, and is no longer replayed");
        }
        // The descendants of a replaced payment would no longer count as replaced.
        let replaced_ids = expired_ids.iter().copied().filter(|id| index.is_replaced(id));
        let mut removed_ids = index.collect_with_descendants(replaced_ids.collect());
        removed_ids.extend(expired_ids);
        self.remove_payments(&Vec::from_iter(removed_ids))
    }

    /// Returns `None` if the log lacks `id`, or its record is corrupt. The index then forgets it,
    /// so that a listing can add it again.
    pub(super) fn read_payment(&mut self, id: Txid) -> io::Result<Option<Payment>> {
        let Some(&Entry { offset, length, .. }) = self.index.entries().get(&id) else {
            return Ok(None);
        };
        let mut bytes = vec![0; length as usize];
        match offset.checked_sub(self.synced_length) {
            Some(start) => bytes.copy_from_slice(&self.buffer[start as usize..][..length as usize]),
            None => _ = self.file.read_at(offset, &mut bytes)?,
        }
        let record = Record::decode(offset, &bytes);
        if record.is_none() {
            tracing::error!(file = FILE_NAME, %id, "the record of a payment is corrupt");
            let changed_ids = self.index.remove_entries(&[id]);
            self.index.update_precedence(changed_ids);
        }
        Ok(record.and_then(|record| record.payment))
    }

    /// Makes all changes durable.
    pub(super) fn sync_records(&mut self) -> io::Result<()> {
        let length = self.buffer.len().next_multiple_of(PAGE_LENGTH);
        let end = self.synced_length + length as u64;
        if end + ALLOCATION_LENGTH > self.allocated_length {
            self.allocated_length = end + 2 * ALLOCATION_LENGTH;
            // The write reports a lack of space.
            self.file.preallocate(self.allocated_length).ok();
        }
        if !self.buffer.is_empty() {
            if self.file.is_removed()? {
                return self.rewrite_file();
            }
            let padding = &[0; PAGE_LENGTH][..length - self.buffer.len()];
            self.file.write_vectored_at(self.synced_length, &[&self.buffer, padding])?;
            self.file.sync_data()?;
            (self.synced_length, self.buffer) = (end, Vec::new());
        }
        if !self.is_directory_synced {
            self.file_system.sync_directory(&self.directory)?;
            self.is_directory_synced = true;
        }
        Ok(())
    }

    /// Rewrites the file if most of it is obsolete.
    pub(super) fn compact_file(&mut self) -> io::Result<()> {
        let is_sparse = self.synced_length > 2 * self.index.record_bytes() + COMPACTION_SLACK_BYTES;
        let is_obsolete = self.synced_length > 0 && self.index.entries().is_empty();
        if is_sparse || is_obsolete { self.rewrite_file() } else { Ok(()) }
    }

    fn rewrite_file(&mut self) -> io::Result<()> {
        let path = self.directory.join(TEMPORARY_FILE_NAME);
        let file = self.file_system.open_file(&path, OpenMode::Create, false)?;
        let result = self.copy_records(&*file).and_then(|layout| {
            self.file_system.rename_file(&path, &self.directory.join(FILE_NAME))?;
            Ok(layout)
        });
        let (locations, length) =
            result.inspect_err(|_| _ = self.file_system.remove_file(&path))?;
        for (id, offset, length) in locations {
            self.index.move_entry(id, offset, length);
        }
        (self.file, self.buffer, self.is_directory_synced) = (file.into(), Vec::new(), false);
        (self.synced_length, self.allocated_length) = (length, length);
        self.sync_records()
    }

    /// Writes one record for each entry to `file`, durably. Also returns the padded length.
    fn copy_records(&mut self, file: &dyn File) -> io::Result<(Vec<Location>, u64)> {
        let entries = self.index.entries().iter();
        let mut locations: Vec<_> = entries.map(|(id, entry)| (*id, entry.offset, 0)).collect();
        locations.sort_unstable_by_key(|(_, offset, _)| *offset);
        let (mut length, mut buffer) = (0, Vec::new());
        for (id, offset, record_length) in &mut locations {
            let Some(payment) = self.read_payment(*id)? else { continue };
            let Entry { unix_seconds, is_acknowledged, is_replacement, is_cancelled, .. } =
                self.index.entries()[id];
            let record = Record {
                settled_height: self.settled_height.min(self.rescan_height),
                payment: Some(payment),
                unix_seconds,
                is_acknowledged,
                is_replacement,
                is_cancelled,
                ..Record::default()
            };
            *offset = length + buffer.len() as u64;
            let bytes = record.encode(*offset);
            *record_length = bytes.len() as u32;
            buffer.extend(bytes);
            if buffer.len() >= MAX_BUFFER_LENGTH {
                file.write_at(length, &buffer)?;
                length += std::mem::take(&mut buffer).len() as u64;
            }
        }
        file.write_at(length, &buffer)?;
        file.sync_data()?;
        Ok((locations, (length + buffer.len() as u64).next_multiple_of(PAGE_LENGTH as u64)))
    }
}
