//! The write-ahead log of payments: one append-only file, and its index in memory.
//!
//! Only a commit or expiry removes an entry. A replaced payment does not expire, so that the log
//! recognizes it when a wallet, `mempool.dat` or a rollback restores it, and because it may be mined.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use bitcoin::{OutPoint, TxIn, Txid};
use chainsync_core::{Budget, Reservation};
use chainsync_store::fs::{File, FileSystem, OpenMode};

use super::index::{Entry, Index, Settlement, collect_reachable, parse_inputs};
use super::order::Source;
use super::record::{Link, PAGE_LENGTH, Payment, Record, SEAL_LENGTH, encode_group, encode_seal};
use super::recovery::{Gap, StoredRecord, read_records};

pub(super) const FILE_NAME: &str = "payments.wal";
/// An empty file that keeps [`PaymentLog::has_lost_records`] set until the operator deletes it.
pub(super) const LOSS_FILE_NAME: &str = "payments.lost";
const TEMPORARY_FILE_NAME: &str = "payments.tmp";
/// Disk space is allocated between one and two of these ahead, for a disk that the store fills.
const ALLOCATION_LENGTH: u64 = COMPACTION_SLACK_BYTES / 32;
/// A valid block's timestamp may be this far ahead of a correct clock.
const MAX_BLOCK_LEAD_SECONDS: u64 = 2 * 3600;
/// Most bytes that wait in memory for a write.
const MAX_BUFFER_LENGTH: usize = 1 << 20;
/// Most ids that one record removes.
const MAX_REMOVED_COUNT: usize = MAX_BUFFER_LENGTH / size_of::<Txid>();
/// The file is compacted once it exceeds twice both copies of its live records by this much.
const COMPACTION_SLACK_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 32 << 20 };

#[derive(Debug, thiserror::Error)]
pub(super) enum LogError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("memory_budget has no room for more than {count} uncommitted payments; raise it")]
    NoMemory { count: usize },
}

/// A payment's id, and the offset and the length of its record.
type Location = (Txid, u64, u32);

/// For each run of records, its first offset and the bytes from an original to its copy.
#[derive(Debug, Default)]
struct CopyDistances(Vec<(u64, u64)>);

impl CopyDistances {
    fn push_distance(&mut self, offset: u64, distance: u64) {
        if self.0.last().is_none_or(|last| last.1 != distance) {
            self.0.push((offset, distance));
        }
    }

    fn find_distance(&self, offset: u64) -> u64 {
        self.0[..self.0.partition_point(|it| it.0 <= offset)].last().map_or(0, |it| it.1)
    }
}

/// The records of a file that is being written.
#[derive(Debug, Default)]
struct Layout {
    /// A multiple of [`PAGE_LENGTH`].
    written_length: u64,
    /// The records after `written_length`. They stay after a failure, which may have dropped them
    /// from the page cache.
    buffer: Vec<u8>,
    /// The offset after the last record.
    previous_end: u64,
    copy_distances: CopyDistances,
}

impl Layout {
    /// Returns the offset and the length of `record`.
    fn push_record(&mut self, record: &mut Record, synced_length: u64) -> (u64, usize) {
        record.link = Some(Link { previous_end: self.previous_end, synced_length });
        let offset = self.written_length + self.buffer.len() as u64;
        let bytes = record.encode(offset);
        self.buffer.extend(&bytes);
        self.previous_end = offset + bytes.len() as u64;
        (offset, bytes.len())
    }

    /// Returns the offset after both copies of the buffer.
    fn compute_end(&self) -> u64 {
        self.written_length + 2 * self.buffer.len().next_multiple_of(PAGE_LENGTH) as u64
    }

    fn write_buffer(&self, file: &dyn File) -> io::Result<()> {
        file.write_at(self.written_length, &encode_group(&self.buffer))
    }

    /// Must follow [`Layout::write_buffer`].
    fn clear_buffer(&mut self) {
        let end = self.compute_end();
        self.copy_distances.push_distance(self.written_length, (end - self.written_length) / 2);
        (self.written_length, self.buffer) = (end, Vec::new());
    }
}

/// Returns what a rewrite stores for a payment whose bytes are lost. It keeps the conflicts replaced.
fn build_substitute(inputs: &[OutPoint]) -> Vec<u8> {
    let build_input = |it: &OutPoint| TxIn { previous_output: *it, ..TxIn::default() };
    bitcoin::consensus::serialize(&(0u32, Vec::from_iter(inputs.iter().map(build_input))))
}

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
    /// Whether the node has stopped, so that another may own the file.
    is_closed: bool,
    /// All that it has written is synced.
    layout: Layout,
    allocated_length: u64,
    /// Whether a record may have only one intact copy.
    needs_repair: bool,
    /// Whether the file lacks a record. A further one would make a torn write look like a loss.
    has_gap: bool,
    /// Whether the seal covers the last record, so that recovery would notice its loss.
    is_sealed: bool,
    /// Whether the file must be rewritten before it can have a seal.
    lacks_seal_room: bool,
    /// Why the last sync has failed, if it has.
    pub(super) write_failure: Option<String>,
    /// Why the full node has refused the last `savemempool`, if it has.
    pub(super) save_failure: Option<String>,
    /// Whether both copies of a record are lost, and the operator has not acted on that.
    pub(super) has_lost_records: bool,
    /// Whether a listed payment has found no room.
    pub(super) is_full: bool,
    /// Whether the full node may refuse a replay only because it has restarted and lost blocks.
    pub(super) is_catching_up: bool,
    /// The timestamp of the last committed block.
    pub(super) chain_unix_seconds: u64,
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
        // After a failed sync, that cache may have records which the disk lacks.
        file.evict_cache(0, 0).ok();
        file_system.remove_file(&directory.join(TEMPORARY_FILE_NAME)).ok();
        let mut log = Self {
            file_system,
            directory: directory.into(),
            file: file.clone(),
            is_directory_synced: false,
            is_closed: false,
            layout: Layout::default(),
            allocated_length: 0,
            needs_repair: false,
            has_gap: false,
            is_sealed: false,
            lacks_seal_room: false,
            write_failure: None,
            save_failure: None,
            has_lost_records: false,
            is_full: false,
            is_catching_up: false,
            chain_unix_seconds: 0,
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
        let recovery = read_records(&*file, |stored| {
            let StoredRecord { record, offset, length, copy_distance } = stored;
            log.layout.copy_distances.push_distance(offset, copy_distance);
            let replaced_ids = record.earlier_ids.as_ref().unwrap_or(&record.cancelled_ids);
            log.restore_lost_entries(replaced_ids, offset);
            log.apply_record(record, offset, length);
            log.reserve_memory(0)
        })?;
        log.layout.previous_end = recovery.previous_end;
        log.layout.written_length =
            recovery.length.next_multiple_of(PAGE_LENGTH as u64).max(SEAL_LENGTH);
        log.lacks_seal_room = recovery.lacks_seal_room;
        (log.needs_repair, log.has_gap) = (recovery.needs_repair, recovery.has_gap);
        log.index.update_precedence(log.index.entries().keys().copied().collect());
        log.has_lost_records = log.has_loss_file()?;
        log.hold_payments_before(&recovery.lost_gaps);
        if recovery.has_corrupt_tail {
            tracing::warn!(file = FILE_NAME, "skipped a torn write or a corrupt last record");
        }
        if log.needs_repair {
            tracing::warn!(file = FILE_NAME, "some records have only one copy; rewriting the file");
        }
        Ok(log)
    }

    fn has_loss_file(&self) -> io::Result<bool> {
        let path = self.directory.join(LOSS_FILE_NAME);
        match self.file_system.open_file(&path, OpenMode::Read, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Adds a held entry without inputs for each of `cancelled_ids` whose own record is lost.
    fn restore_lost_entries(&mut self, cancelled_ids: &[Txid], offset: u64) {
        for id in cancelled_ids {
            if !self.index.entries().contains_key(id) {
                self.index.insert_entry(*id, Entry { offset, is_held: true, ..Entry::default() });
            }
        }
    }

    /// Returns the flags of a payment that bypasses the endpoint. After the loss of a record, it is
    /// held unless a block has it, because it may be the replaced payment of that record.
    pub(super) fn create_observed_record(&self, source: Source) -> Record {
        let is_held = self.has_lost_records && source != Source::MinedAncestor;
        Record { is_cancelled: is_held, is_held, ..Record::default() }
    }

    /// The records in `gaps` may have replaced any earlier payment.
    fn hold_payments_before(&mut self, gaps: &[Gap]) {
        let (Some(first), Some(last)) = (gaps.first(), gaps.last()) else { return };
        tracing::error!(file = FILE_NAME, count = gaps.len(), "both copies of records are lost");
        self.request_rescan(first.settled_height);
        let mut current_ids = Vec::new();
        self.index.update_entries(|id, entry| {
            // A replaced one would otherwise return if its replacement becomes void.
            entry.is_cancelled |= entry.offset < last.end;
            let is_current = !entry.precedence.is_replaced;
            current_ids.extend((entry.offset < last.end && is_current).then_some(*id));
        });
        self.hold_payments(current_ids);
    }

    /// Cancels `ids` until the endpoint acknowledges them again. A rewrite makes that durable.
    fn hold_payments(&mut self, ids: Vec<Txid>) {
        for id in &ids {
            tracing::error!(%id, "a logged payment is held; unless it is replaced, send it to the endpoint again");
            self.index.update_entry(*id, |it| {
                it.is_retired = it.should_retire();
                (it.is_cancelled, it.is_held) = (true, true);
            });
        }
        self.index.update_precedence(ids);
        (self.has_gap, self.has_lost_records) = (true, true);
    }

    /// Orders an event and the entries of the log.
    pub(super) fn get_sequence(&self) -> u64 {
        self.next_sequence.load(SeqCst)
    }

    /// Returns a time that has passed according to both the clock and the committed chain.
    pub(super) fn get_elapsed_unix_time(&self) -> Duration {
        (self.read_clock)().min(Duration::from_secs(self.chain_unix_seconds))
    }

    /// Payments that bypass the endpoint leave a quarter of the memory to those that do not.
    pub(super) fn has_direct_room(&self, added_bytes: usize) -> bool {
        self.index.memory_bytes() + added_bytes <= self.budget.limit() / 4 * 3
    }

    pub(super) fn reserve_memory(&mut self, added_bytes: usize) -> Result<(), LogError> {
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
        for id in record.updated_ids {
            self.index.update_entry(id, |it| it.is_retired = record.is_retired);
            changed_ids.push(id);
        }
        let mut cancelled_ids = record.cancelled_ids;
        if let Some(Payment { id, bytes }) = record.payment {
            let entry = Entry {
                offset,
                length: length as u32,
                unix_seconds,
                sequence,
                inputs: parse_inputs(&bytes),
                is_acknowledged: record.is_acknowledged,
                is_replacement: record.is_replacement,
                is_retired: record.is_retired,
                is_cancelled: record.is_cancelled,
                is_held: record.is_held,
                acceptance: record.acceptance,
                ..Entry::default()
            };
            self.index.insert_entry(id, entry);
            changed_ids.push(id);
            if let Some(earlier_ids) = record.earlier_ids {
                // No position makes it replace these.
                cancelled_ids = self.index.move_before_conflicts(id, &earlier_ids);
            }
        }
        for id in cancelled_ids {
            self.index
                .update_entry(id, |it| (it.is_cancelled, it.unix_seconds) = (true, unix_seconds));
            changed_ids.push(id);
        }
        changed_ids
    }

    pub(super) fn append_record(&mut self, record: Record) -> Result<(), LogError> {
        if self.layout.buffer.len() >= MAX_BUFFER_LENGTH {
            self.sync_records()?;
        }
        let settled_height = self.settled_height.min(self.rescan_height);
        // A clock that is behind must not shorten the time until expiry.
        let min_unix_seconds = self.chain_unix_seconds.saturating_sub(MAX_BLOCK_LEAD_SECONDS);
        let unix_seconds = (self.read_clock)().as_secs().max(min_unix_seconds);
        let mut record = Record { settled_height, unix_seconds, ..record };
        let (offset, length) = self.layout.push_record(&mut record, self.layout.written_length);
        self.is_sealed = false;
        let changed_ids = self.apply_record(record, offset, length);
        self.index.update_precedence(changed_ids);
        self.reserve_memory(0)
    }

    /// Makes the next scan start at or below `height`. A running one may raise `settled_height`.
    pub(super) fn request_rescan(&mut self, height: u64) {
        self.rescan_height = self.rescan_height.min(height);
    }

    /// Records that the blocks above `committed_height` must be searched again, if they have been.
    pub(super) fn follow_rewind(&mut self, committed_height: u64) -> Result<(), LogError> {
        if committed_height >= self.settled_height {
            return Ok(());
        }
        self.request_rescan(committed_height);
        self.append_record(Record::default())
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

    /// Must precede a record that supersedes or cancels `ids`. Each of them and of their descendants
    /// then goes on superseding its own conflicts only if it does so now: a spend of a coin that a void
    /// replacement has freed stops no other payment.
    pub(super) fn update_retirement(&mut self, ids: &BTreeSet<Txid>) -> Result<(), LogError> {
        let ids = self.index.collect_with_descendants(ids.iter().copied().collect());
        for is_retired in [false, true] {
            let is_outdated = |id: &Txid| {
                self.index.entries().get(id).is_some_and(|it| {
                    it.is_replacement
                        && it.is_retired != is_retired
                        && it.should_retire() == is_retired
                })
            };
            for ids in
                Vec::from_iter(ids.iter().copied().filter(is_outdated)).chunks(MAX_REMOVED_COUNT)
            {
                self.append_record(Record {
                    updated_ids: ids.to_vec(),
                    is_retired,
                    ..Record::default()
                })?;
            }
        }
        Ok(())
    }

    /// Makes `ids` stay replaced even if an ancestor returns. Changes nothing unless all are replaced.
    pub(super) fn cancel_replaced(&mut self, ids: &BTreeSet<Txid>) -> Result<bool, LogError> {
        if !ids.iter().all(|id| self.index.is_replaced(id)) {
            return Ok(false);
        }
        self.update_retirement(ids)?;
        for ids in Vec::from_iter(ids.iter().copied()).chunks(MAX_REMOVED_COUNT) {
            self.append_record(Record { cancelled_ids: ids.to_vec(), ..Record::default() })?;
        }
        Ok(true)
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
                !(it.has_logged_ancestors || it.is_acknowledged || it.precedence.is_replaced)
                    && self.index.list_conflicts(*id).is_empty()
            })
        });
        self.remove_payments(&ids)
    }

    /// Removes those of `ids` that were logged or cancelled before the Unix time `cutoff`, except
    /// the ancestors and the conflicts of newer entries. Replaced ones stay, because a wallet submits
    /// them at any age.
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
                && !index.is_replaced(id)
                && index.list_conflicts(*id).iter().all(is_old)
                && index.collect_with_descendants(vec![*id]).iter().all(is_old)
        };
        let expired_ids = Vec::from_iter(ids.iter().copied().filter(is_expired));
        for id in &expired_ids {
            tracing::warn!(%id, "a logged payment has expired, and is no longer replayed");
        }
        self.remove_payments(&expired_ids)
    }

    /// Returns `None` if the log lacks `id`, or holds it. It does so once both copies are corrupt.
    pub(super) fn read_payment(&mut self, id: Txid) -> io::Result<Option<Payment>> {
        match self.index.entries().get(&id).is_some_and(|entry| !entry.is_held) {
            true => self.read_stored_payment(id),
            false => Ok(None),
        }
    }

    /// Like [`PaymentLog::read_payment`], but also reads a held payment. The log must have `id`.
    pub(super) fn read_stored_payment(&mut self, id: Txid) -> io::Result<Option<Payment>> {
        self.check_open()?;
        let Entry { offset, length, is_held, .. } = self.index.entries()[&id];
        let read_copy = |offset: u64| {
            let mut bytes = vec![0; length as usize];
            match offset.checked_sub(self.layout.written_length) {
                Some(start) => {
                    bytes.copy_from_slice(&self.layout.buffer[start as usize..][..length as usize])
                }
                None => _ = self.file.read_at(offset, &mut bytes)?,
            }
            io::Result::Ok(Record::decode(offset, &bytes).and_then(|record| record.payment))
        };
        let is_intact =
            |it: &Payment| !is_held || it.bytes != build_substitute(&parse_inputs(&it.bytes));
        let original = read_copy(offset);
        if matches!(original, Ok(Some(_))) {
            return Ok(original?.filter(is_intact));
        }
        let copy = read_copy(offset + self.layout.copy_distances.find_distance(offset));
        if !std::mem::replace(&mut self.needs_repair, true) {
            tracing::warn!(file = FILE_NAME, %id, "a record is damaged; rewriting the file");
        }
        if let Some(payment) = copy? {
            return Ok(Some(payment).filter(is_intact));
        }
        original?;
        if !is_held {
            self.hold_payments(vec![id]);
        }
        Ok(None)
    }

    /// Returns the record that restores the entry `id`.
    fn rebuild_record(&mut self, id: Txid) -> io::Result<Record> {
        let (payment, entry) = (self.read_stored_payment(id)?, &self.index.entries()[&id]);
        Ok(Record {
            settled_height: self.settled_height.min(self.rescan_height),
            payment: Some(
                payment.unwrap_or_else(|| Payment { id, bytes: build_substitute(&entry.inputs) }),
            ),
            unix_seconds: entry.unix_seconds,
            is_acknowledged: entry.is_acknowledged,
            is_replacement: entry.is_replacement,
            is_retired: entry.is_retired,
            is_cancelled: entry.is_cancelled,
            is_held: entry.is_held,
            acceptance: entry.acceptance,
            ..Record::default()
        })
    }

    /// Makes each later read and write fail.
    pub(super) fn close_file(&mut self) {
        self.sync_records().and_then(|()| self.seal_file()).ok();
        self.is_closed = true;
    }

    fn check_open(&self) -> io::Result<()> {
        if self.is_closed { Err(io::Error::other("the sidecar has stopped")) } else { Ok(()) }
    }

    /// Makes all changes durable.
    pub(super) fn sync_records(&mut self) -> io::Result<()> {
        let result = self.write_records();
        self.write_failure = result.as_ref().err().map(ToString::to_string);
        result
    }

    fn write_records(&mut self) -> io::Result<()> {
        self.check_open()?;
        if self.has_gap || (!self.layout.buffer.is_empty() && self.file.is_removed()?) {
            self.rewrite_file()?;
        }
        let end = self.layout.compute_end();
        if end + ALLOCATION_LENGTH > self.allocated_length {
            self.allocated_length = (end / ALLOCATION_LENGTH + 2) * ALLOCATION_LENGTH;
            // The write reports a lack of space.
            self.file.preallocate(self.allocated_length).ok();
        }
        if !self.layout.buffer.is_empty() {
            self.layout.write_buffer(&*self.file)?;
            self.file.sync_data()?;
            self.layout.clear_buffer();
        }
        if !self.is_directory_synced {
            self.file_system.sync_directory(&self.directory)?;
            self.is_directory_synced = true;
        }
        Ok(())
    }

    /// Rewrites the file if most of it is obsolete, or it needs a repair. Then seals and syncs it.
    pub(super) fn maintain_file(&mut self) -> Result<(), LogError> {
        let (length, is_empty) = (self.layout.written_length, self.index.entries().is_empty());
        let is_sparse = length > 4 * self.index.record_bytes() + COMPACTION_SLACK_BYTES;
        let is_obsolete = self.lacks_seal_room || (length > SEAL_LENGTH && is_empty);
        let rewrite_result = match is_sparse || self.needs_repair || is_obsolete {
            true => self.rewrite_file(),
            false => Ok(()),
        };
        self.sync_records()?;
        self.has_lost_records = self.has_lost_records && self.has_loss_file()?;
        self.seal_file()?;
        Ok(rewrite_result?)
    }

    /// Must follow a sync.
    fn seal_file(&mut self) -> io::Result<()> {
        if !(self.is_sealed || self.lacks_seal_room || self.index.entries().is_empty()) {
            let result = self.file.write_at(0, &encode_seal(self.layout.previous_end));
            result
                .and_then(|()| self.file.sync_data())
                .inspect_err(|_| self.needs_repair = true)?;
            self.is_sealed = true;
        }
        Ok(())
    }

    /// The caller must sync the directory.
    fn rewrite_file(&mut self) -> io::Result<()> {
        self.check_open()?;
        let path = self.directory.join(TEMPORARY_FILE_NAME);
        let file = self.file_system.open_file(&path, OpenMode::Create, false)?;
        let result = self.copy_records(&*file).and_then(|copies| {
            // The new file has no trace of the loss.
            if self.has_gap && self.has_lost_records {
                let path = self.directory.join(LOSS_FILE_NAME);
                self.file_system.open_file(&path, OpenMode::Create, false)?.sync_data()?;
                self.file_system.sync_directory(&self.directory)?;
            }
            self.file_system.rename_file(&path, &self.directory.join(FILE_NAME))?;
            Ok(copies)
        });
        let (locations, layout) =
            result.inspect_err(|_| _ = self.file_system.remove_file(&path))?;
        for (id, offset, length) in locations {
            self.index.move_entry(id, offset, length);
        }
        (self.file, self.allocated_length, self.layout) =
            (file.into(), layout.written_length, layout);
        (self.is_directory_synced, self.is_sealed) = (false, false);
        (self.needs_repair, self.has_gap, self.lacks_seal_room) = (false, false, false);
        Ok(())
    }

    /// Writes one record for each entry to `file`, durably.
    fn copy_records(&mut self, file: &dyn File) -> io::Result<(Vec<Location>, Layout)> {
        let entries = self.index.entries().iter();
        let mut locations: Vec<_> = entries.map(|(id, entry)| (*id, entry.position, 0)).collect();
        locations.sort_unstable_by_key(|(_, position, _)| *position);
        let (mut layout, count) =
            (Layout { written_length: SEAL_LENGTH, ..Layout::default() }, locations.len());
        for (index, (id, offset, length)) in locations.iter_mut().enumerate() {
            // The file gets its name only once all of it is durable.
            let location = layout.push_record(&mut self.rebuild_record(*id)?, layout.previous_end);
            (*offset, *length) = (location.0, location.1 as u32);
            if layout.buffer.len() >= MAX_BUFFER_LENGTH || index + 1 == count {
                layout.write_buffer(file)?;
                layout.clear_buffer();
            }
        }
        file.sync_data()?;
        Ok((locations, layout))
    }
}
