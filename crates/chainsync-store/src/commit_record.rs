//! The commit record: the store's identity and everything that recovery trusts.
//!
//! The file has two slots that alternate, so a torn write leaves the previous record. Each slot
//! has two copies, so corruption of one copy leaves the current record.

use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Buf;
use chainsync_core::{BlockHash, BlockId, ChainRecord, CommitState, Work};
use serde::{Deserialize, Serialize};

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::directory::Handle;
use crate::{OpenError, format_1};

/// The version of the on-disk format that this release writes. It also reads version 1.
///
/// The record is a CBOR map. A new field with `#[serde(default)]` needs no new version, unless a
/// release that ignores and drops the field would be unsafe.
pub const FORMAT_VERSION: u32 = 2;

const MAGIC: &[u8; 16] = b"chainsync store\n";
pub(crate) const COPY_LENGTH: usize = 4096;
const SLOT_LENGTH: usize = 2 * COPY_LENGTH;
/// How far below the last header each of [`CommitRecord::header_hashes`] is.
pub(crate) const HEADER_DISTANCES: [u64; 6] = [0, 1, 4, 16, 64, 256];
pub(crate) const FILE_LENGTH: usize = 2 * SLOT_LENGTH;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub(crate) genesis_hash: BlockHash,
    /// Counts the records written. Its parity selects the slot.
    pub(crate) sequence: u64,
    /// Records of the main log that are durable.
    pub(crate) header_count: u64,
    /// Total work of the last of those, or zero if it is unknown.
    pub(crate) header_work: Work,
    /// The hashes at the first [`HEADER_DISTANCES`] below that header, as far as they are known and fit.
    pub(crate) header_hashes: Vec<BlockHash>,
    /// The file that has the lists of `state`, if they exceed the page.
    pub(crate) overflow_file: Option<crate::overflow_file::OverflowFile>,
    /// Segments below the start are durably removed, and none from the end up is pruned.
    pub(crate) segments: Range<u32>,
    pub(crate) state: CommitState,
}

impl CommitRecord {
    /// Returns the record of the durable main log.
    pub(crate) fn describe_main_log(&self) -> ChainRecord {
        let heights =
            HEADER_DISTANCES.iter().filter_map(|it| self.header_count.checked_sub(it + 1));
        let blocks =
            heights.zip(&self.header_hashes).map(|(height, &hash)| BlockId { height, hash });
        let CommitState { committed, released, limit, .. } = self.state;
        let (tip, samples) = (blocks.clone().next(), blocks.chain([committed, released, limit]));
        ChainRecord::new(self.header_work, tip, samples)
    }

    /// Adds `main`, the record of a main log that is cut above `cut_height`. The chain of each other
    /// record has its blocks up to the height that `find_shared_height` returns.
    pub(crate) fn add_cut_log(
        &mut self,
        main: ChainRecord,
        cut_height: u64,
        find_shared_height: impl Fn(&ChainRecord) -> u64,
    ) {
        let records = &mut self.state.chain_records;
        for record in records.iter_mut() {
            let height = find_shared_height(record).max(record.find_common_height(&main));
            record.inherit_samples(&main, cut_height..=height);
        }
        // Without a tip, equal work does not identify a chain.
        let is_main = |it: &ChainRecord| {
            (it.origin, it.tip, it.work) == (main.origin, main.tip, main.work)
                && (it.tip.is_some() || it.samples.iter().all(|id| main.samples.contains(id)))
        };
        if !main.work.is_zero() && !records.iter().any(is_main) {
            records.insert(records.partition_point(|it| it.work >= main.work), main);
        }
    }

    /// Writes both copies into the record's slot, without a sync.
    pub(crate) fn write(&self, file: &Handle) -> io::Result<()> {
        let copy =
            self.encode().ok_or_else(|| io::Error::other("the commit record exceeds its page"))?;
        file.write_at(self.sequence % 2 * SLOT_LENGTH as u64, &copy.repeat(2))
    }

    /// Returns the valid copy with the highest sequence number, and if that has format 1, its evidence.
    pub(crate) fn read(
        file: &Handle,
        directory: &Path,
    ) -> Result<(Self, Option<format_1::Evidence>), OpenError> {
        let mut bytes = vec![0; FILE_LENGTH];
        let unreadable_page = file.read_pages(0, &mut bytes)?;
        let copies = || bytes.chunks_exact(COPY_LENGTH);
        let records: Vec<_> = copies().filter_map(Self::decode).collect();
        let valid_count = records.len();
        let directory = directory.to_owned();
        let Some((record, evidence)) = records.into_iter().max_by_key(|it| it.0.sequence) else {
            if let Some(page) = unreadable_page {
                return Err(page.error.into());
            }
            let mut versions = copies().filter_map(|mut copy| decode_version(&mut copy));
            return Err(match versions.find(|version| !(1..=FORMAT_VERSION).contains(version)) {
                Some(version) => OpenError::UnsupportedVersion { directory, version },
                None => OpenError::CorruptCommitRecord { directory },
            });
        };
        if valid_count < copies().len() {
            let committed_height = record.state.committed.height;
            tracing::warn!(
                valid_count,
                committed_height,
                "commit record has torn or corrupt copies"
            );
        }
        Ok((record, evidence))
    }

    /// Whether the record fits its page with any sequence number.
    pub(crate) fn fits_page(&self) -> bool {
        Self { sequence: u64::MAX, ..self.clone() }.encode().is_some()
    }

    /// Returns one copy, unless the record exceeds its page.
    pub(crate) fn encode(&self) -> Option<Vec<u8>> {
        let mut copy = [MAGIC, &FORMAT_VERSION.to_le_bytes()[..], &encode_value(self)].concat();
        (copy.len() + CHECKSUM_LENGTH <= COPY_LENGTH).then(|| {
            copy.resize(COPY_LENGTH, 0);
            write_checksum(0, &mut copy);
            copy
        })
    }

    pub(crate) fn decode(copy: &[u8]) -> Option<(Self, Option<format_1::Evidence>)> {
        let mut payload = verify_checksum(0, copy)?;
        let (record, evidence) = match decode_version(&mut payload)? {
            1 => format_1::decode_record(&mut payload).map(|it| (it.0, Some(it.1))).ok()?,
            FORMAT_VERSION => (ciborium::from_reader(payload).ok()?, None),
            _ => return None,
        };
        record.is_consistent().then_some((record, evidence))
    }

    /// Whether the fields are in the ranges that the store's arithmetic assumes.
    pub(crate) fn is_consistent(&self) -> bool {
        self.state.committed.height < self.header_count
            && self.header_count <= MAX_HEIGHT
            && self.sequence < u64::MAX / 2
            && self.segments.start <= self.segments.end
            && self.segments.end < u32::MAX / 2
            && self.state.invalid_blocks.len() <= CommitState::MAX_INVALID_BLOCKS
            && self.state.signatures.len() <= CommitState::MAX_SIGNATURES
            && self.state.backfill.as_ref().is_none_or(|heights| {
                (1..=heights.end).contains(&heights.start)
                    && heights.end < self.state.first_body_height
            })
    }
}

/// Exclusive bound on heights, which keeps every file offset far from overflow.
pub(crate) const MAX_HEIGHT: u64 = 1 << 40;

fn decode_version(copy: &mut &[u8]) -> Option<u32> {
    *copy = copy.strip_prefix(MAGIC)?;
    copy.try_get_u32_le().ok()
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).expect("a derived encoder cannot fail on a vector");
    bytes
}
