//! The records of the payment log. `docs/contributing/store.md` has the format.

use bitcoin::Txid;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;

/// Each write starts a new page, so that a torn write cannot corrupt a synced record.
pub(super) const PAGE_LENGTH: usize = 4096;
/// The start of the file has both copies of its seal, a record that is overwritten in place.
pub(super) const SEAL_LENGTH: u64 = 2 * PAGE_LENGTH as u64;
pub(super) const MAGIC: [u8; 4] = *b"PAY1";
/// In a record's copy, this and the number of pages back to the original replace [`MAGIC`].
const COPY_MAGIC: [u8; 2] = *b"PC";
/// The magic, the payload's length and the checksum.
pub(super) const HEADER_LENGTH: usize = 12;
/// Holds a transaction that fills a block, and the id of a conflict for each of its inputs.
const MAX_PAYLOAD_LENGTH: usize = 8 << 20;
const ACKNOWLEDGED_FLAG: u8 = 1;
const REPLACEMENT_FLAG: u8 = 2;
const HELD_FLAG: u8 = 4;
const RETIRED_FLAG: u8 = 8;
/// The second list has the updated ids instead of the cancelled ones. Release 0.5.0 cancels them.
const UPDATE_FLAG: u8 = 16;
/// The second list has the earlier ids instead. A release without this flag cancels those and the payment.
const INSERTION_FLAG: u8 = 32;

/// A change to the set of payments. It is applied entirely or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Record {
    /// Earlier records have removed what the blocks up to this height settle.
    pub(super) settled_height: u64,
    /// Payments that a commit has settled, or that have expired.
    pub(super) removed_ids: Vec<Txid>,
    /// Payments that stay replaced, whatever happens to their replacement.
    pub(super) cancelled_ids: Vec<Txid>,
    /// Payments that get `is_retired`, and keep their position. It excludes `cancelled_ids`.
    pub(super) updated_ids: Vec<Txid>,
    /// The only conflicts that precede `payment`, if others follow it. It excludes those two lists,
    /// and `payment` is then cancelled only if it is held.
    pub(super) earlier_ids: Option<Vec<Txid>>,
    pub(super) payment: Option<Payment>,
    pub(super) unix_seconds: u64,
    /// Whether the endpoint has acknowledged `payment`, or [will](super::index::Entry::is_acknowledgeable).
    pub(super) is_acknowledged: bool,
    /// Whether `payment` was accepted after each conflict that precedes it in the log.
    pub(super) is_replacement: bool,
    /// Whether `payment` was a void replacement when a later spend superseded it.
    pub(super) is_retired: bool,
    /// Whether `payment` is replaced, whatever its position in the log.
    pub(super) is_cancelled: bool,
    /// Whether `payment` is cancelled only because a damaged file may have lost its replacement.
    pub(super) is_held: bool,
    pub(super) acceptance: Acceptance,
    /// `None` in a record of release 0.5.0.
    pub(super) link: Option<Link>,
}

/// A transaction that the full node has accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Payment {
    pub(super) id: Txid,
    pub(super) bytes: Vec<u8>,
}

/// The mempool's entry of an acknowledged payment. A field is 0 if it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Acceptance {
    /// By the full node's clock.
    pub(super) unix_seconds: u64,
    /// In base units per 1,000 virtual bytes.
    pub(super) fee_rate: u32,
}

/// Proves the loss of an earlier record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Link {
    /// The offset after the preceding record, or 0 in the first.
    pub(super) previous_end: u64,
    /// The bytes before this offset were durable before this record was.
    pub(super) synced_length: u64,
}

/// The height, the time, the flags, three lists of ids (removed, cancelled, added) and the transaction.
type Payload = (u64, u64, u8, bool, Vec<u8>, Vec<u8>, Vec<u8>, Vec<u8>);
/// The fields of [`Link`] and [`Acceptance`]. It follows the added id and is shorter than an id, so
/// release 0.5.0 ignores it.
type Extension = (u64, u64, u64, u32);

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
        let join_ids = |ids: &[Txid]| Vec::from_iter(ids.iter().flat_map(|id| id.to_byte_array()));
        let (payment, Acceptance { unix_seconds, fee_rate }) =
            (self.payment.as_ref(), self.acceptance);
        let mut added = join_ids(payment.map(|it| it.id).as_slice());
        if let Some(Link { previous_end, synced_length }) = self.link {
            added.extend(serialize::<Extension>(&(
                previous_end,
                synced_length,
                unix_seconds,
                fee_rate,
            )));
        }
        let (list_flag, listed_ids) = match &self.earlier_ids {
            Some(ids) => (INSERTION_FLAG, ids),
            None if self.updated_ids.is_empty() => (0, &self.cancelled_ids),
            None => (UPDATE_FLAG, &self.updated_ids),
        };
        let payload = serialize::<Payload>(&(
            self.settled_height,
            self.unix_seconds,
            u8::from(self.is_acknowledged) * ACKNOWLEDGED_FLAG
                + u8::from(self.is_replacement) * REPLACEMENT_FLAG
                + u8::from(self.is_held) * HELD_FLAG
                + u8::from(self.is_retired) * RETIRED_FLAG
                + list_flag,
            self.is_cancelled || self.earlier_ids.is_some(),
            join_ids(&self.removed_ids),
            join_ids(listed_ids),
            added,
            payment.map(|it| it.bytes.clone()).unwrap_or_default(),
        ));
        let length = (payload.len() as u32).to_le_bytes();
        [&MAGIC[..], &length, &compute_checksum(offset, &payload), &payload].concat()
    }

    /// Returns `None` unless `bytes` are exactly an intact record, or a copy of one, at `offset`.
    pub(super) fn decode(offset: u64, bytes: &[u8]) -> Option<Self> {
        let ((length, distance), payload) = (parse_header(bytes)?, bytes.get(HEADER_LENGTH..)?);
        let checksum = compute_checksum(offset.checked_sub(distance)?, payload);
        if length != bytes.len() || bytes[8..HEADER_LENGTH] != checksum {
            return None;
        }
        let split_ids = |bytes: &[u8]| {
            Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Txid::from_byte_array))
        };
        let (settled_height, unix_seconds, flags, is_cancelled, removed, listed, added, bytes) =
            deserialize::<Payload>(payload).ok()?;
        let extension = deserialize::<Extension>(added.as_chunks::<32>().1).ok();
        // Release 0.5.0 has only the sidecar's time, which it read up to a second after the acceptance.
        let (.., accepted_unix_seconds, fee_rate) =
            extension.unwrap_or((0, 0, unix_seconds.saturating_sub(1), 0));
        let (cancelled_ids, updated_ids, earlier_ids) = match flags & (UPDATE_FLAG | INSERTION_FLAG)
        {
            0 => (split_ids(&listed), Vec::new(), None),
            UPDATE_FLAG => (Vec::new(), split_ids(&listed), None),
            _ => (Vec::new(), Vec::new(), Some(split_ids(&listed))),
        };
        let is_held = flags & HELD_FLAG != 0;
        Some(Self {
            settled_height,
            removed_ids: split_ids(&removed),
            cancelled_ids,
            updated_ids,
            payment: split_ids(&added).pop().map(|id| Payment { id, bytes }),
            unix_seconds,
            is_acknowledged: flags & ACKNOWLEDGED_FLAG != 0,
            is_replacement: flags & REPLACEMENT_FLAG != 0,
            is_retired: flags & RETIRED_FLAG != 0,
            is_cancelled: if earlier_ids.is_some() { is_held } else { is_cancelled },
            earlier_ids,
            is_held,
            acceptance: Acceptance { unix_seconds: accepted_unix_seconds, fee_rate },
            link: extension.map(|it| Link { previous_end: it.0, synced_length: it.1 }),
        })
    }
}

/// Returns the length of the record that starts `bytes`, with its header, and the bytes back to its
/// original, which are 0 unless it is a copy.
pub(super) fn parse_header(bytes: &[u8]) -> Option<(usize, u64)> {
    let ([magic, length], _) = bytes.first_chunk::<8>()?.as_chunks::<4>() else { return None };
    let page_count = match *magic {
        MAGIC => 0,
        [first, second, low, high] if [first, second] == COPY_MAGIC && [low, high] != [0, 0] => {
            u16::from_le_bytes([low, high])
        }
        _ => return None,
    };
    let length = u32::from_le_bytes(*length) as usize;
    (length <= MAX_PAYLOAD_LENGTH)
        .then_some((HEADER_LENGTH + length, u64::from(page_count) * PAGE_LENGTH as u64))
}

/// Returns the seal of a file whose records up to `synced_length` are durable. It is an empty record,
/// to which no other links.
pub(super) fn encode_seal(synced_length: u64) -> Vec<u8> {
    let link = Some(Link { previous_end: 0, synced_length });
    encode_group(&Record { link, ..Record::default() }.encode(0))
}

/// Returns the encoded `records`, and then a copy of them. Each half is padded to whole pages.
pub(super) fn encode_group(records: &[u8]) -> Vec<u8> {
    let half_length = records.len().next_multiple_of(PAGE_LENGTH);
    let page_count = u16::try_from(half_length / PAGE_LENGTH).expect("a group has at most 10 MiB");
    let mut bytes = vec![0; 2 * half_length];
    bytes[..records.len()].copy_from_slice(records);
    bytes[half_length..][..records.len()].copy_from_slice(records);
    let mut offset = 0;
    while let Some((length, _)) = parse_header(&records[offset..]) {
        let magic = [COPY_MAGIC, page_count.to_le_bytes()];
        bytes[half_length + offset..][..MAGIC.len()].copy_from_slice(magic.as_flattened());
        offset += length;
    }
    bytes
}
