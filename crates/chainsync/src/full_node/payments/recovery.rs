//! Reads each record of the payment log from whichever of its two copies is intact, and finds the
//! records that both have lost.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use chainsync_store::fs::File;

use super::record::{HEADER_LENGTH, MAGIC, PAGE_LENGTH, Record, SEAL_LENGTH, parse_header};

const READ_LENGTH: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct StoredRecord {
    pub(super) record: Record,
    /// That of the original, which orders the records.
    pub(super) offset: u64,
    pub(super) length: usize,
    /// The bytes from the original to its intact copy, or 0 without one.
    pub(super) copy_distance: u64,
}

/// Reads either the intact originals or the intact copies, and skips all other bytes.
#[derive(Debug)]
struct Cursor<'a> {
    file: &'a dyn File,
    is_copy: bool,
    buffer: Vec<u8>,
    buffer_offset: u64,
    offset: u64,
    /// The offsets of the pages that it has read as zeros, with the last error.
    unreadable_pages: (BTreeSet<u64>, Option<io::Error>),
    next: Option<StoredRecord>,
}

impl<'a> Cursor<'a> {
    fn new(file: &'a dyn File, is_copy: bool) -> Self {
        let (buffer, unreadable_pages) = Default::default();
        Self { file, is_copy, buffer, buffer_offset: 0, offset: 0, unreadable_pages, next: None }
    }

    fn fill_buffer(&mut self, length: usize) -> io::Result<()> {
        self.buffer_offset = self.offset - self.offset % PAGE_LENGTH as u64;
        let remaining_length = self.file.get_length()?.saturating_sub(self.buffer_offset);
        let length = (length + PAGE_LENGTH).max(READ_LENGTH).next_multiple_of(PAGE_LENGTH);
        self.buffer = vec![0; remaining_length.min(length as u64) as usize];
        if self.file.read_at(self.buffer_offset, &mut self.buffer).is_err() {
            let offsets = (self.buffer_offset..).step_by(PAGE_LENGTH);
            for (page, offset) in self.buffer.chunks_mut(PAGE_LENGTH).zip(offsets) {
                if let Err(error) = self.file.read_at(offset, page) {
                    page.fill(0);
                    self.unreadable_pages.0.insert(offset);
                    self.unreadable_pages.1 = Some(error);
                }
            }
        }
        Ok(())
    }

    /// Returns at least `length` bytes from `self.offset`, or fewer at the end of the file.
    fn peek_bytes(&mut self, length: usize) -> io::Result<&[u8]> {
        if (self.offset - self.buffer_offset) as usize + length > self.buffer.len() {
            self.fill_buffer(length)?;
        }
        Ok(self.buffer.get((self.offset - self.buffer_offset) as usize..).unwrap_or_default())
    }

    /// Makes `self.next` the first record whose original is at or after `min_offset`.
    fn seek_record(&mut self, min_offset: u64) -> io::Result<()> {
        self.next.take_if(|it| it.offset < min_offset);
        while self.next.is_none() {
            let (offset, bytes) = (self.offset, self.peek_bytes(HEADER_LENGTH)?);
            if bytes.len() < HEADER_LENGTH {
                break;
            }
            let skipped_length = bytes[1..].iter().take_while(|it| **it != MAGIC[0]).count() + 1;
            if let Some((length, copy_distance)) = parse_header(bytes)
                && let Some(bytes) = self.peek_bytes(length)?.get(..length)
                && let Some(record) = Record::decode(offset, bytes)
            {
                self.offset += length as u64;
                let offset = offset - copy_distance;
                if (copy_distance > 0) == self.is_copy && offset >= min_offset {
                    self.next = Some(StoredRecord { record, offset, length, copy_distance });
                }
            } else {
                self.offset += skipped_length as u64;
            }
        }
        Ok(())
    }
}

/// Records that both copies have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Gap {
    /// The offset after the last of them.
    pub(super) end: u64,
    /// That of the last intact record before them.
    pub(super) settled_height: u64,
}

/// The condition of a file that has been read.
#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The offset after the last original.
    pub(super) previous_end: u64,
    /// The offset after the last intact bytes.
    pub(super) length: u64,
    /// Whether a record has only one copy, or a page is unreadable.
    pub(super) needs_repair: bool,
    /// Whether an older release has put other records where the seal belongs.
    pub(super) lacks_seal_room: bool,
    /// Whether records are missing before an intact one or the seal's length, also from a write that was never synced.
    pub(super) has_gap: bool,
    /// The gaps in what had been synced, in order.
    pub(super) lost_gaps: Vec<Gap>,
    /// Whether other bytes than zeros follow the last record of release 0.5.0.
    pub(super) has_corrupt_tail: bool,
}

/// Whether `range` has only zeros, as far as the file has it. It has at most two pages.
fn is_padding(file: &dyn File, range: Range<u64>) -> io::Result<bool> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    if !bytes.is_empty() {
        file.read_at(range.start, &mut bytes)?;
    }
    Ok(bytes.iter().all(|it| *it == 0))
}

/// Calls `visit` with each record in order. Fails if unreadable pages may have had both copies of a
/// record, because those may become readable again.
pub(super) fn read_records<E: From<io::Error>>(
    file: &dyn File,
    mut visit: impl FnMut(StoredRecord) -> Result<(), E>,
) -> Result<Recovery, E> {
    let (mut originals, mut copies) = (Cursor::new(file, false), Cursor::new(file, true));
    let (mut recovery, mut has_unlinked_record) = (Recovery::default(), false);
    let (mut settled_height, mut synced_length, mut sealed_length) = (0, 0, 0);
    loop {
        originals.seek_record(recovery.previous_end)?;
        copies.seek_record(recovery.previous_end)?;
        let offset = originals.next.iter().chain(&copies.next).map(|it| it.offset).min();
        let [original, copy] =
            [&mut originals, &mut copies].map(|it| it.next.take_if(|it| Some(it.offset) == offset));
        let has_both = original.is_some() && copy.is_some();
        let Some(stored) = copy.or(original) else { break };
        recovery.needs_repair |= !has_both;
        has_unlinked_record |= stored.record.link.is_none();
        match stored.record.link.filter(|it| stored.offset == 0 && it.synced_length > 0) {
            Some(link) => sealed_length = link.synced_length,
            None => recovery.lacks_seal_room |= stored.offset < SEAL_LENGTH,
        }
        if let Some(link) = stored.record.link {
            if link.previous_end > recovery.previous_end {
                recovery.lost_gaps.push(Gap { end: link.previous_end, settled_height });
            }
            synced_length = link.synced_length;
        } else {
            // Release 0.5.0 leaves only zeros between two records, up to the next page. Nothing
            // proves that a gap is from a torn write, so it counts as synced.
            let skipped = recovery.previous_end..stored.offset;
            if skipped.end > skipped.start.next_multiple_of(PAGE_LENGTH as u64)
                || !is_padding(file, skipped).unwrap_or(false)
            {
                recovery.lost_gaps.push(Gap { end: stored.offset, settled_height });
                synced_length = stored.offset;
            }
        }
        settled_height = stored.record.settled_height;
        recovery.previous_end = stored.offset + stored.length as u64;
        recovery.length = recovery.length.max(recovery.previous_end + stored.copy_distance);
        visit(stored)?;
    }
    if sealed_length > recovery.previous_end {
        recovery.lost_gaps.push(Gap { end: sealed_length, settled_height });
    }
    recovery.has_gap = !recovery.lost_gaps.is_empty();
    // The last write may have been torn, and then nobody has relied on it.
    recovery.lost_gaps.retain(|gap| gap.end <= synced_length.max(sealed_length));
    let (mut pages, error) = originals.unreadable_pages;
    pages.extend(copies.unreadable_pages.0);
    if let Some(error) = error.or(copies.unreadable_pages.1) {
        let has_unreadable_tail = pages.range(recovery.previous_end..).nth(1).is_some();
        if recovery.has_gap || has_unlinked_record || has_unreadable_tail {
            let message = format!(
                "{} unreadable pages may have the only copies of a record: {error}; if they stay \
                 unreadable, replace the file by a copy from `dd conv=noerror,sync bs={PAGE_LENGTH}`",
                pages.len()
            );
            return Err(io::Error::new(error.kind(), message).into());
        }
        recovery.needs_repair = true;
    }
    if has_unlinked_record {
        let end = (recovery.length + 1).next_multiple_of(PAGE_LENGTH as u64) + PAGE_LENGTH as u64;
        recovery.has_corrupt_tail = !is_padding(file, recovery.length..end)?;
    }
    Ok(recovery)
}
