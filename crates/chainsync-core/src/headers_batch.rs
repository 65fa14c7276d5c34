//! Context-free verification of one header reply, which runs on a worker thread.

use crate::{BlockHash, Chain, HeaderError, Reservation};

/// Consecutive headers with valid proof of work, not yet linked to genesis.
#[derive(Debug)]
pub struct HeaderBatch {
    payload: Vec<u8>,
    stride: usize,
    header_length: usize,
    hashes: Vec<BlockHash>,
    _reservation: Reservation,
}

impl HeaderBatch {
    /// Bytes to reserve for a reply of `count` headers that are `stride` bytes apart.
    pub fn compute_capacity(count: usize, stride: usize) -> usize {
        count * (stride + size_of::<BlockHash>())
    }

    /// Verifies a reply whose headers start every `stride` bytes of `payload`. `reservation` is
    /// the one from the [`crate::HeaderRequest`].
    pub fn verify(
        chain: &dyn Chain,
        payload: Vec<u8>,
        stride: usize,
        reservation: Reservation,
    ) -> Result<Self, HeaderError> {
        if !payload.len().is_multiple_of(stride) {
            let length = payload.len();
            return Err(HeaderError::Rule(format!(
                "header reply of {length} bytes is not a multiple of {stride}"
            )));
        }
        let header_length = chain.header_length();
        let mut hashes = Vec::with_capacity(payload.len() / stride);
        for (index, entry) in payload.chunks_exact(stride).enumerate() {
            let header = &entry[..header_length];
            if hashes.last().is_some_and(|parent| *parent != chain.parse_header(header).parent) {
                return Err(HeaderError::Linkage { index });
            }
            hashes.push(chain.hash_header(header));
        }
        chain.check_headers(&payload, stride, &hashes)?;
        Ok(Self { payload, stride, header_length, hashes, _reservation: reservation })
    }

    /// The hash of each header.
    pub fn hashes(&self) -> &[BlockHash] {
        &self.hashes
    }

    /// The raw header at `index`.
    pub fn header(&self, index: usize) -> &[u8] {
        &self.payload[index * self.stride..][..self.header_length]
    }
}
