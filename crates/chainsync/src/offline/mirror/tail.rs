//! The headers above a mirror's last block, in memory.

use bytes::Bytes;
use chainsync_core::{BlockHash, BlockId, Chain, HeaderRecord, HeaderRecords, Work};
use chainsync_mirror::{FormatError, Manifest, Tail};

use super::ExportError;
use super::reader::{MirrorReader, describe_file};

/// Adjacent headers, each the child of the previous one.
#[derive(Clone, Debug, Default)]
pub(super) struct TailHeaders {
    /// The parent of the first header.
    parent: BlockId,
    pub(super) bytes: Bytes,
    hashes: Vec<BlockHash>,
}

impl TailHeaders {
    /// Keeps the headers of `bytes` as far as they descend from `parent`.
    pub(super) fn new(chain: &dyn Chain, parent: BlockId, bytes: Bytes) -> Self {
        let mut hashes = Vec::new();
        for header in bytes.chunks_exact(chain.header_length()) {
            if chain.parse_header(header).parent != *hashes.last().unwrap_or(&parent.hash) {
                break;
            }
            hashes.push(chain.hash_header(header));
        }
        Self { parent, bytes: bytes.slice(..hashes.len() * chain.header_length()), hashes }
    }

    /// Fails unless the mirror has the tail that its manifest describes.
    pub(super) fn read(chain: &dyn Chain, reader: &MirrorReader) -> Result<Self, ExportError> {
        let manifest = &reader.manifest;
        let Some(tail) = manifest.tail else {
            return Ok(Self { parent: manifest.tip, ..Self::default() });
        };
        let (path, heights) = (tail.path(), tail.first_height..tail.last.height + 1);
        let bytes =
            reader.read_range(&path, tail.locate_headers(manifest.header_length, heights))?;
        let headers = Self::new(chain, manifest.tip, bytes);
        match headers.describe_tail(chain, manifest) == Some(tail) {
            true => Ok(headers),
            false => Err(describe_file(&path)(FormatError::Invalid("its headers are corrupt"))),
        }
    }

    /// Returns the headers above `block`, which are none unless it is one of them or their parent.
    pub(super) fn select_descendants(&self, block: BlockId) -> Self {
        if self.get_hash(block.height) != Some(block.hash) {
            return Self { parent: block, ..Self::default() };
        }
        let index = (block.height - self.parent.height) as usize;
        let bytes = self.bytes.slice(self.bytes.len() / self.hashes.len().max(1) * index..);
        Self { parent: block, bytes, hashes: self.hashes[index..].to_vec() }
    }

    /// Also returns the hash of the parent.
    pub(super) fn get_hash(&self, height: u64) -> Option<BlockHash> {
        match height.checked_sub(self.parent.height)? {
            0 => Some(self.parent.hash),
            count => self.hashes.get(count as usize - 1).copied(),
        }
    }

    /// Returns the header at `height` as a record without work.
    pub(super) fn create_record(&self, height: u64) -> Option<HeaderRecords> {
        let index = height.checked_sub(self.parent.height + 1)? as usize;
        let hash = *self.hashes.get(index)?;
        let header = self.bytes.chunks_exact(self.bytes.len() / self.hashes.len()).nth(index)?;
        let mut records = HeaderRecords::with_capacity(header.len(), 1);
        records.push(HeaderRecord { hash, total_work: Work::ZERO, header });
        Some(records)
    }

    /// Returns their entry in `manifest`, whose tip is their parent.
    pub(super) fn describe_tail(&self, chain: &dyn Chain, manifest: &Manifest) -> Option<Tail> {
        let height = self.parent.height + self.hashes.len() as u64;
        let last = BlockId { height, hash: *self.hashes.last()? };
        let headers = self.bytes.chunks_exact(chain.header_length());
        let total_work = headers.fold(manifest.total_work, |sum, header| {
            sum.saturating_add(chain.compute_work(chain.parse_header(header).difficulty))
        });
        Some(Tail { first_height: self.parent.height + 1, last, total_work })
    }
}
