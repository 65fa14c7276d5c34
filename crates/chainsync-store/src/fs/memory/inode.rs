//! The durable and the volatile state of one file or directory.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::StdRng;

use super::Tail;

const SECTOR_LENGTH: usize = 512;

#[derive(Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_bytes(content, *offset, bytes),
            Self::SetLength(length) => content.resize(*length, 0),
        }
    }
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

#[derive(Debug, Default)]
pub(super) struct FileInode {
    /// What reads return.
    pub(super) cached: Vec<u8>,
    pub(super) durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// A failed sync left data in `cached` that will never be written.
    has_stale_cache: bool,
    /// The indexes of the pages whose reads fail.
    pub(super) unreadable_pages: BTreeSet<usize>,
}

impl FileInode {
    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.push_change(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub(super) fn set_length(&mut self, length: usize) {
        self.unreadable_pages.retain(|page| page * crate::ALIGNMENT < length);
        self.push_change(Change::SetLength(length));
    }

    fn push_change(&mut self, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push(change);
    }

    pub(super) fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable));
        self.durable.resize(self.cached.len(), 0);
    }

    /// As on Linux, the pages that could not be written are marked clean and stay readable.
    pub(super) fn fail_sync(&mut self, rng: &mut StdRng) {
        self.persist_tail(if rng.random() { Tail::Lost } else { Tail::Reordered }, rng);
        self.has_stale_cache = true;
    }

    pub(super) fn evict_cache(&mut self) {
        if std::mem::take(&mut self.has_stale_cache) {
            let mut content = self.durable.clone();
            self.unsynced.iter().for_each(|change| change.apply(&mut content));
            content.resize(self.cached.len(), 0);
            self.cached = content;
        }
    }

    pub(super) fn cut_power(&mut self, tail: Tail, rng: &mut StdRng) {
        self.persist_tail(tail, rng);
        self.cached.clone_from(&self.durable);
        self.has_stale_cache = false;
    }

    fn persist_tail(&mut self, tail: Tail, rng: &mut StdRng) {
        let changes = std::mem::take(&mut self.unsynced);
        let selected = tail.select_changes(changes, rng);
        let last_index = selected.len().saturating_sub(1);
        for (index, mut change) in selected.into_iter().enumerate() {
            if let Change::Write { offset, bytes } = &mut change {
                match tail {
                    Tail::Short if index == last_index => {
                        bytes.truncate(rng.random_range(0..=bytes.len()));
                    }
                    Tail::Zeroed | Tail::Reordered | Tail::Random => {
                        self.tear_write(*offset, bytes, tail, rng);
                    }
                    _ => {}
                }
            }
            change.apply(&mut self.durable);
        }
    }

    /// Replaces random sectors of a write. Bytes outside of the write never change.
    fn tear_write(&mut self, offset: usize, bytes: &mut [u8], tail: Tail, rng: &mut StdRng) {
        self.durable.resize(self.durable.len().max(offset + bytes.len()), 0);
        let probability = [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)];
        let mut start = 0;
        while start < bytes.len() {
            let end = bytes.len().min(start + SECTOR_LENGTH - (offset + start) % SECTOR_LENGTH);
            let sector = &mut bytes[start..end];
            if rng.random_bool(probability) {
                match tail {
                    Tail::Zeroed => sector.fill(0),
                    Tail::Random => rng.fill(sector),
                    _ => sector.copy_from_slice(&self.durable[offset + start..offset + end]),
                }
            }
            start = end;
        }
    }
}

/// Assignments of an inode number, or of none, to names. They become durable together.
pub(super) type EntryChange = Vec<(String, Option<usize>)>;

#[derive(Debug, Default)]
pub(super) struct DirectoryInode {
    pub(super) cached: BTreeMap<String, usize>,
    durable: BTreeMap<String, usize>,
    unsynced: Vec<EntryChange>,
}

impl DirectoryInode {
    pub(super) fn push_change(&mut self, change: EntryChange) {
        apply_entry_change(&mut self.cached, &change);
        self.unsynced.push(change);
    }

    pub(super) fn sync(&mut self) {
        self.unsynced.clear();
        self.durable.clone_from(&self.cached);
    }

    pub(super) fn cut_power(&mut self, tail: Tail, rng: &mut StdRng) {
        for change in tail.select_changes(std::mem::take(&mut self.unsynced), rng) {
            apply_entry_change(&mut self.durable, &change);
        }
        self.cached.clone_from(&self.durable);
    }
}

fn apply_entry_change(entries: &mut BTreeMap<String, usize>, change: &EntryChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name.clone(), *inode),
            None => entries.remove(name),
        };
    }
}

impl Tail {
    /// Returns the unsynced changes that reach the disk, in whole or in part.
    fn select_changes<T>(self, mut changes: Vec<T>, rng: &mut StdRng) -> Vec<T> {
        match self {
            Self::Lost => changes.clear(),
            Self::Complete => {}
            Self::Short => changes.truncate(rng.random_range(0..=changes.len())),
            Self::Zeroed | Self::Reordered | Self::Random => {
                changes.retain(|_| rng.random_bool(0.7));
            }
        }
        changes
    }
}
