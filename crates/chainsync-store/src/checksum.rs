//! The checksum that ends every on-disk record, and the hash tag that indexes use.

use chainsync_core::BlockHash;

pub(crate) const CHECKSUM_LENGTH: usize = 4;

/// The seed is the record's position, so a record at a wrong position fails its checksum.
fn compute_checksum(position: u64, payload: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    let mut hasher = crc32fast::Hasher::new_with_initial(position as u32);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

/// Overwrites the last [`CHECKSUM_LENGTH`] bytes of `record` with the checksum of the others.
pub(crate) fn write_checksum(position: u64, record: &mut [u8]) {
    let (payload, checksum) = record.split_last_chunk_mut().expect("a record has a checksum field");
    *checksum = compute_checksum(position, payload);
}

/// Returns `record` without its checksum, or `None` if the checksum does not match.
pub(crate) fn verify_checksum(position: u64, record: &[u8]) -> Option<&[u8]> {
    let (payload, checksum) = record.split_last_chunk()?;
    (*checksum == compute_checksum(position, payload)).then_some(payload)
}

/// Folds `hash` to 128 bits. Proof of work zeroes one end of a hash, and which end depends on the
/// chain, so a prefix would not do.
pub(crate) fn compute_tag(hash: &BlockHash) -> u128 {
    hash.0.as_chunks().0.iter().fold(0, |tag, half| tag ^ u128::from_le_bytes(*half))
}
