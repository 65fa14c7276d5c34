//! The records of the payment log. `docs/contributing/store.md` has the format.

use std::io;

use bitcoin::Txid;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use chainsync_store::fs::File;

const MAGIC: [u8; 4] = *b"PAY1";
/// The magic, the payload's length and the checksum.
const HEADER_LENGTH: usize = 12;
/// Holds a transaction that fills a block, and the id of a conflict for each of its inputs.
const MAX_PAYLOAD_LENGTH: usize = 8 << 20;
const READ_LENGTH: usize = 1 << 20;
const ACKNOWLEDGED_FLAG: u8 = 1;
const REPLACEMENT_FLAG: u8 = 2;

/// A change to the set of payments. It is applied entirely or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Record {
    /// Earlier records have removed what the blocks up to this height settle.
    pub(super) settled_height: u64,
    /// Payments that a commit has settled, or that have expired.
    pub(super) removed_ids: Vec<Txid>,
    /// Payments that stay replaced, although their replacement is removed.
    pub(super) cancelled_ids: Vec<Txid>,
    pub(super) payment: Option<Payment>,
    pub(super) unix_seconds: u64,
    /// Whether the endpoint has acknowledged `payment`.
    pub(super) is_acknowledged: bool,
    /// Whether `payment` was accepted after each conflict that precedes it in the log.
    pub(super) is_replacement: bool,
    /// Whether an earlier record had `payment` in `cancelled_ids`. Only compaction writes that.
    pub(super) is_cancelled: bool,
}

/// A transaction that the full node has accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Payment {
    pub(super) id: Txid,
    pub(super) bytes: Vec<u8>,
}

/// The height, the time, the flags, three lists of ids (removed, cancelled, added) and the transaction.
type Payload = (u64, u64, u8, bool, Vec<u8>, Vec<u8>, Vec<u8>, Vec<u8>);

/// Covers `offset`, so that a record inside a transaction's bytes is not taken for one of the log.
fn compute_checksum(offset: u64, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

impl Record {
    /// Returns the bytes to write at `offset`.
    pub(super) fn encode(&self, offset: u64) -> Vec<u8> {
        let join_ids = |ids: &[Txid]| ids.iter().flat_map(|id| id.to_byte_array()).collect();
        let payment = self.payment.as_ref();
        let payload = serialize::<Payload>(&(
            self.settled_height,
            self.unix_seconds,
            u8::from(self.is_acknowledged) * ACKNOWLEDGED_FLAG
                + u8::from(self.is_replacement) * REPLACEMENT_FLAG,
            self.is_cancelled,
            join_ids(&self.removed_ids),
            join_ids(&self.cancelled_ids),
            join_ids(payment.map(|it| it.id).as_slice()),
            payment.map(|it| it.bytes.clone()).unwrap_or_default(),
        ));
        let length = (payload.len() as u32).to_le_bytes();
        [&MAGIC[..], &length, &compute_checksum(offset, &payload), &payload].concat()
    }

    /// Returns `None` unless `bytes` are exactly the intact record at `offset`.
    pub(super) fn decode(offset: u64, bytes: &[u8]) -> Option<Self> {
        let (header, payload) = bytes.split_at_checked(HEADER_LENGTH)?;
        if parse_length(header)? != bytes.len() || header[8..] != compute_checksum(offset, payload)
        {
            return None;
        }
        let split_ids = |bytes: Vec<u8>| {
            Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Txid::from_byte_array))
        };
        let (
            settled_height,
            unix_seconds,
flags, is_cancelled, removed, cancelled,
            added,
            bytes,
        ): Payload = deserialize(payload).ok()?;
        Some(Self {
            settled_height,
            removed_ids: split_ids(removed),
            cancelled_ids: split_ids(cancelled),
            payment: split_ids(added).pop().map(|id| Payment { id, bytes }),
            unix_seconds,
            is_acknowledged: flags & ACKNOWLEDGED_FLAG != 0,
            is_replacement: flags & REPLACEMENT_FLAG != 0,
            is_cancelled,
        })
    }
}

/// Returns the length of the record that starts `bytes`, with its header.
fn parse_length(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*bytes.strip_prefix(&MAGIC)?.first_chunk()?) as usize;
    (length <= MAX_PAYLOAD_LENGTH).then_some(HEADER_LENGTH + length)
}

/// Reads the intact records of a file in order, and skips padding and corrupt bytes.
#[derive(Debug)]
pub(super) struct RecordReader<'a> {
    file: &'a dyn File,
    buffer: Vec<u8>,
    buffer_offset: u64,
    offset: u64,
    /// The skipped bytes other than zeros.
    pub(super) corrupt_count: u64,
}

impl<'a> RecordReader<'a> {
    pub(super) fn new(file: &'a dyn File) -> Self {
        Self { file, buffer: Vec::new(), buffer_offset: 0, offset: 0, corrupt_count: 0 }
    }

    /// Returns `length` bytes from `self.offset`, or fewer at the end of the file.
    fn peek_bytes(&mut self, length: usize) -> io::Result<&[u8]> {
        if (self.offset - self.buffer_offset) as usize + length > self.buffer.len() {
            self.buffer.resize(length.max(READ_LENGTH), 0);
            let count = self.file.read_at(self.offset, &mut self.buffer)?;
            self.buffer.truncate(count);
            self.buffer_offset = self.offset;
        }
        let bytes = &self.buffer[(self.offset - self.buffer_offset) as usize..];
        Ok(&bytes[..length.min(bytes.len())])
    }

    /// Returns the next record with its offset and its length.
    pub(super) fn read_record(&mut self) -> io::Result<Option<(Record, u64, usize)>> {
        while let &[first_byte] = self.peek_bytes(1)? {
            let offset = self.offset;
            if first_byte == MAGIC[0]
                && let Some(length) = parse_length(self.peek_bytes(HEADER_LENGTH)?)
                && let Some(record) = Record::decode(offset, self.peek_bytes(length)?)
            {
                self.offset += length as u64;
                return Ok(Some((record, offset, length)));
            }
            self.corrupt_count += u64::from(first_byte != 0);
            self.offset += 1;
        }
        Ok(None)
    }
}
