//! The order of the syncs that make a commit. A sync waits only for those that it relies on; see
//! `journal/commit-syncs.md`.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use chainsync_core::CommitState;

use crate::body_index::Batch;
use crate::commit_record::CommitRecord;
use crate::directory::Handle;
use crate::error::build_input_error;
use crate::fs::Job;
use crate::overflow_file::save_lists;
use crate::store::Shared;

impl Shared {
    pub(crate) fn commit(&self, commit_file: &Handle, mut state: CommitState) -> io::Result<()> {
        self.poison.check()?;
        let previous = self.get_record();
        state.first_body_height =
            state.first_body_height.max(previous.state.get_lowest_body_height());
        if state.records_epoch < previous.state.records_epoch {
            state.chain_records.clone_from(&previous.state.chain_records);
            state.records_epoch = previous.state.records_epoch;
        }
        let header_count = self.headers.main.get_count();
        let mut record = CommitRecord { header_count, state, ..previous.clone() };
        let (height, previous_height) =
            (record.state.committed.height, previous.state.committed.height);
        if height < previous_height || !record.is_consistent() {
            return Err(build_input_error(format!(
                "commit has height {height} and {} invalid blocks, expected a height in \
                 {previous_height}..{header_count} and at most {}",
                record.state.invalid_blocks.len(),
                CommitState::MAX_INVALID_BLOCKS
            )));
        }
        // The batch is taken first, so that the numbers include each of its segments.
        let batch = self.index.start_flush();
        let numbers = self.segments.get_numbers();
        let first_number = self.synced_first_segment.load(SeqCst);
        let has_new_names = numbers != (first_number..previous.segments.end);
        // Staged bodies need only be durable before they are executed, which follows the return.
        let first_body_height =
            record.state.first_body_height.max(previous.state.first_body_height);
        let needs_bodies = batch.has_entry_below(first_body_height.max(height + 1));
        record.segments = numbers.clone();
        let sync_bodies = || self.sync_bodies(&batch, has_new_names);
        self.segments.run_commit(|| {
            // A removed file accepts writes and syncs, and loses them when the process ends.
            commit_file.check_not_removed()?;
            self.index.check_not_removed()?;
            self.headers.check_not_removed()?;
            self.segments.check_tail_not_removed()?;
            let mut written = None;
            let mut write_slots = |record: CommitRecord| {
                if record != previous {
                    written = Some(self.write_slots(commit_file, record)?);
                }
                Ok(())
            };
            if batch.segments.is_empty() && !has_new_names {
                self.headers.sync_main()?;
                write_slots(record)?;
            } else if needs_bodies {
                let sync_headers = || self.headers.sync_main();
                self.root.run_concurrently(vec![Box::new(sync_bodies), Box::new(sync_headers)])?;
                write_slots(record)?;
            } else {
                // The removal of the lower segments is not durable yet.
                record.segments.start = first_number;
                let write_record = || self.headers.sync_main().and_then(|()| write_slots(record));
                self.root.run_concurrently(vec![Box::new(sync_bodies), Box::new(write_record)])?;
            }
            self.synced_first_segment.store(numbers.start, SeqCst);
            written.into_iter().for_each(|record| *self.record.lock() = record);
            Ok(())
        })
    }

    /// Syncs the segments of `batch`, and with `has_new_names` their directory. Then writes and syncs
    /// its index entries, so that every valid entry on disk names a durable body.
    fn sync_bodies(&self, batch: &Batch, has_new_names: bool) -> io::Result<()> {
        let segments = batch.segments.values();
        let mut jobs: Vec<Job<'_>> = segments.map(|it| Box::new(|| it.sync()) as _).collect();
        if has_new_names {
            jobs.push(Box::new(|| self.segments.sync_directories()));
        }
        self.root.run_concurrently(jobs)?;
        self.index.finish_flush(batch)
    }

    /// Makes `record` durable, and then the current one.
    pub(crate) fn write_record(
        &self,
        commit_file: &Handle,
        record: CommitRecord,
    ) -> io::Result<()> {
        let record = self.write_slots(commit_file, record)?;
        *self.record.lock() = record;
        Ok(())
    }

    /// Durably writes `record` as the successor of the one whose sequence number it has, and returns
    /// it as written. Both slots get it in turn: a lost slot looks like a torn write, and must not
    /// lower what was reported.
    fn write_slots(
        &self,
        commit_file: &Handle,
        mut record: CommitRecord,
    ) -> io::Result<CommitRecord> {
        if record.header_work.is_zero() || record.header_count != self.record.lock().header_count {
            self.describe_last_header(&mut record);
        }
        record.overflow_file = None;
        let mut page = match record.fits_page() {
            true => record.clone(),
            false => save_lists(&self.root, record.clone(), self.get_record())?,
        };
        for _ in 0..2 {
            page.sequence += 1;
            page.write(commit_file)?;
            commit_file.sync()?;
        }
        Ok(CommitRecord { state: record.state, ..page })
    }

    /// Sets the `header_work` and the `header_hashes` of `record` for its `header_count`.
    pub(crate) fn describe_last_header(&self, record: &mut CommitRecord) {
        let work = self.headers.read_main_work(record.header_count);
        record.header_work = work.unwrap_or(record.header_work);
        record.header_hashes =
            work.map_or(Vec::new(), |_| self.read_header_hashes(record.header_count));
    }

    pub(crate) fn flush(&self, commit_file: &Handle) -> io::Result<()> {
        self.commit(commit_file, self.get_record().state)
    }
}
