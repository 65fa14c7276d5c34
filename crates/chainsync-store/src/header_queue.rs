//! The last records of a log, which wait in memory for another thread to write them. See
//! `journal/store-headers.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use chainsync_core::{HeaderRecords, Reservation};

/// Consecutive records.
#[derive(Clone, Debug)]
pub(crate) struct QueuedRecords {
    pub(crate) first_index: u64,
    pub(crate) records: HeaderRecords,
    pub(crate) queued_at: Instant,
}

impl QueuedRecords {
    pub(crate) fn get_end_index(&self) -> u64 {
        self.first_index + self.records.len() as u64
    }

    /// Returns the bytes of those of its records that are at `indexes`.
    pub(crate) fn select_bytes(&self, indexes: &Range<u64>) -> &[u8] {
        let [start, end] = [indexes.start, indexes.end].map(|index| {
            let position = index.clamp(self.first_index, self.get_end_index()) - self.first_index;
            position as usize * self.records.record_length()
        });
        &self.records.as_bytes()[start..end]
    }
}

/// Its entries are consecutive, and end with the log.
#[derive(Debug, Default)]
pub(crate) struct HeaderQueue(VecDeque<(QueuedRecords, Reservation)>);

impl HeaderQueue {
    pub(crate) fn push(
        &mut self,
        first_index: u64,
        records: HeaderRecords,
        reservation: Reservation,
    ) {
        self.0.push_back((
            QueuedRecords { first_index, records, queued_at: Instant::now() },
            reservation,
        ));
    }

    pub(crate) fn get_first(&self) -> Option<&QueuedRecords> {
        self.0.front().map(|(entry, _)| entry)
    }

    /// Lists the entries that have any of `indexes`.
    pub(crate) fn list_overlapping(&self, indexes: &Range<u64>) -> Vec<QueuedRecords> {
        let position = self.0.partition_point(|(entry, _)| entry.get_end_index() <= indexes.start);
        let entries = self.0.range(position..).map(|(entry, _)| entry);
        entries.take_while(|entry| entry.first_index < indexes.end).cloned().collect()
    }

    /// Removes the entries that are wholly below `index`.
    pub(crate) fn remove_below(&mut self, index: u64) {
        while self.0.pop_front_if(|(entry, _)| entry.get_end_index() <= index).is_some() {}
    }

    /// Removes the records from `count` up.
    pub(crate) fn truncate(&mut self, count: u64) {
        self.0.retain(|(entry, _)| entry.first_index < count);
        if let Some((entry, _)) = self.0.back_mut().filter(|it| it.0.get_end_index() > count) {
            entry.records.truncate((count - entry.first_index) as usize);
        }
    }
}
