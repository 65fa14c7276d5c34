//! An immutable file that maps the keys of a range of committed blocks to their heights.
//!
//! Entries are sorted by key. Each is in the page that its key selects, or if that is full, in the
//! next one that is not. So a lookup nearly always reads one page.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use bytes::{Buf, BufMut};

use crate::PinnedDirectory;
use crate::checksum::{verify_checksum, write_checksum};
use crate::fs::OpenMode;

pub(super) const DIRECTORY_NAME: &str = "hash_index";
const TEMPORARY_NAME: &str = "partial";
const PAGE_LENGTH: usize = 4096;
/// A page has a count (4), entries of a key (4) and a relative height (4), and a checksum (4).
const PAGE_CAPACITY: usize = 511;
/// Three standard deviations below the capacity.
const MEAN_PAGE_COUNT: u64 = 448;

/// A key and a height.
pub(super) type Entry = (u32, u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Table {
    pub(super) heights: Range<u64>,
    /// The key of the last block. It seeds the checksums, so the file of another chain is corrupt.
    pub(super) seed: u32,
}

impl Table {
    pub(super) fn count_blocks(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    /// Returns the pages that a key can select. The file has more if the last one is full.
    fn count_pages(&self) -> u64 {
        self.count_blocks().div_ceil(MEAN_PAGE_COUNT)
    }

    pub(super) fn estimate_length(&self) -> u64 {
        self.count_pages() * PAGE_LENGTH as u64
    }

    fn select_page(&self, key: u32) -> u64 {
        (u64::from(key) * self.count_pages()) >> u32::BITS
    }

    pub(super) fn format_name(&self) -> String {
        format!("{}-{}", self.heights.start, self.heights.end - 1)
    }

    /// Reads the entries with `keys`, in order. Fails if a page is missing or corrupt.
    pub(super) fn read_entries(
        &self,
        directory: &PinnedDirectory,
        keys: &RangeInclusive<u32>,
    ) -> io::Result<Vec<Entry>> {
        let path = build_path(directory, &self.format_name());
        let file = directory.file_system.open_file(&path, OpenMode::Read, false)?;
        let (mut entries, mut page) = (Vec::new(), [0; PAGE_LENGTH]);
        for index in self.select_page(*keys.start()).. {
            let length = file.read_at(index * PAGE_LENGTH as u64, &mut page)?;
            let fields = verify_checksum(index ^ u64::from(self.seed), &page);
            let mut fields = fields.filter(|_| length == PAGE_LENGTH).ok_or_else(|| {
                io::Error::other(format!("page {index} of {} is corrupt", path.display()))
            })?;
            let count = (fields.get_u32_le() as usize).min(PAGE_CAPACITY);
            for _ in 0..count {
                let (key, offset) = (fields.get_u32_le(), fields.get_u32_le());
                if key > *keys.end() {
                    return Ok(entries);
                } else if key >= *keys.start() {
                    entries.push((key, self.heights.start + u64::from(offset)));
                }
            }
            if count < PAGE_CAPACITY && index >= self.select_page(*keys.end()) {
                break;
            }
        }
        Ok(entries)
    }
}

pub(super) fn build_path(directory: &PinnedDirectory, name: &str) -> PathBuf {
    directory.path.join(DIRECTORY_NAME).join(name)
}

/// Writes a table in steps, and keeps no file open between them. Nothing is synced: a page that a
/// power loss takes fails its checksum.
#[derive(Debug)]
pub(super) struct TableWriter {
    table: Table,
    page_index: u64,
    /// The entries of that page.
    entries: Vec<Entry>,
}

impl TableWriter {
    pub(super) fn create(directory: &PinnedDirectory, table: Table) -> io::Result<Self> {
        let file_system = &directory.file_system;
        file_system.create_directory(&directory.path.join(DIRECTORY_NAME))?;
        file_system.open_file(&build_path(directory, TEMPORARY_NAME), OpenMode::Create, false)?;
        Ok(Self { table, page_index: 0, entries: Vec::new() })
    }

    /// Appends `entries`, whose keys must be above those of earlier calls.
    pub(super) fn append_entries(
        &mut self,
        directory: &PinnedDirectory,
        mut entries: Vec<Entry>,
    ) -> io::Result<()> {
        entries.sort_by_key(|(key, _)| *key);
        let mut pages = Vec::new();
        for entry in entries {
            self.encode_pages_below(self.table.select_page(entry.0), &mut pages);
            self.entries.push(entry);
            if self.entries.len() == PAGE_CAPACITY {
                self.encode_pages_below(self.page_index + 1, &mut pages);
            }
        }
        self.write_pages(directory, &pages)
    }

    pub(super) fn finish(mut self, directory: &PinnedDirectory) -> io::Result<Table> {
        let mut pages = Vec::new();
        self.encode_pages_below(self.table.count_pages().max(self.page_index + 1), &mut pages);
        self.write_pages(directory, &pages)?;
        let path = build_path(directory, &self.table.format_name());
        directory.file_system.rename_file(&build_path(directory, TEMPORARY_NAME), &path)?;
        Ok(self.table)
    }

    fn encode_pages_below(&mut self, end_index: u64, pages: &mut Vec<[u8; PAGE_LENGTH]>) {
        while self.page_index < end_index {
            let mut page = [0; PAGE_LENGTH];
            let mut fields = &mut page[..];
            fields.put_u32_le(self.entries.len() as u32);
            for (key, height) in self.entries.drain(..) {
                fields.put_u32_le(key);
                fields.put_u32_le((height - self.table.heights.start) as u32);
            }
            write_checksum(self.page_index ^ u64::from(self.table.seed), &mut page);
            pages.push(page);
            self.page_index += 1;
        }
    }

    /// Writes the `pages` that were encoded last.
    fn write_pages(
        &self,
        directory: &PinnedDirectory,
        pages: &[[u8; PAGE_LENGTH]],
    ) -> io::Result<()> {
        let path = build_path(directory, TEMPORARY_NAME);
        let file = directory.file_system.open_file(&path, OpenMode::Write, false)?;
        let offset = (self.page_index - pages.len() as u64) * PAGE_LENGTH as u64;
        file.write_at(offset, pages.as_flattened())?;
        // Starts the writeback, so that a commit's sync never waits behind a whole table.
        file.evict_cache(offset, 0)
    }
}
