//! Builds and mines regtest blocks of an exact length that a full node accepts.
//!
//! A block is one coinbase whose only output is unspendable data, so that it depends on no other
//! block except through its header. Its data is one push, which counts as no signature operation.

use bitcoin::VarInt;
use bitcoin::consensus::serialize;
use bitcoin::opcodes::all::{OP_PUSHDATA4, OP_RETURN};
use bitcoin::script::Builder;
use chainsync_core::{BlockHash, Chain};

use crate::chain::{NONCE_OFFSET, read_field};
use crate::merkle::MerkleTree;
use crate::preset::{BIP9_BASE_VERSION, Preset};
use crate::reader::ParseError;
use crate::transaction::{NULL_OUTPOINT, walk_batches};
use crate::{BitcoinChain, HEADER_LENGTH};

/// Least length of a generated block.
pub const MIN_GENERATED_LENGTH: usize =
    FIXED_LENGTH + MIN_INPUT_SCRIPT_LENGTH + 1 + DATA_PREFIX_LENGTH;
/// Greatest length of a generated block, which is the weight limit without witnesses.
pub const MAX_GENERATED_LENGTH: usize = 1_000_000;

/// Length of everything except the input script, the output script and the latter's length.
const FIXED_LENGTH: usize = HEADER_LENGTH + 60;
/// Holds the height and at least 10 bytes of the caller's, which keep short blocks distinct.
const MIN_INPUT_SCRIPT_LENGTH: usize = 16;
/// Length of `OP_RETURN`, `OP_PUSHDATA4` and the data length.
const DATA_PREFIX_LENGTH: usize = 6;

/// Turns the arbitrary bytes of `block` into the transactions of a valid block at `height`, by
/// overwriting about 70 of them. Leaves the first [`HEADER_LENGTH`] bytes for the header.
///
/// Panics unless the length is from [`MIN_GENERATED_LENGTH`] to [`MAX_GENERATED_LENGTH`].
pub fn make_block_valid(block: &mut [u8], height: u64) {
    write_coinbase(block, height, 0);
}

/// Like [`make_block_valid`], but the output exceeds the money supply, so that the block passes
/// verification and fails execution.
pub fn make_block_invalid(block: &mut [u8], height: u64) {
    write_coinbase(block, height, i64::MAX);
}

/// Divides `length` bytes between the input script and the output script with its compact size.
/// Some totals have no compact size that fits; the input script then takes the difference.
fn split_script_lengths(length: usize) -> (usize, usize) {
    let mut input_length = MIN_INPUT_SCRIPT_LENGTH;
    loop {
        let rest = length - input_length;
        let is_exact = |width: &usize| VarInt::from(rest - width).size() == *width;
        if let Some(width) = [1, 3, 5].into_iter().find(is_exact) {
            return (input_length, rest - width);
        }
        input_length += 1;
    }
}

fn write_coinbase(block: &mut [u8], height: u64, value: i64) {
    let length = block.len();
    assert!(
        (MIN_GENERATED_LENGTH..=MAX_GENERATED_LENGTH).contains(&length),
        "block has {length} bytes, expected {MIN_GENERATED_LENGTH} to {MAX_GENERATED_LENGTH}"
    );
    let (input_length, output_length) = split_script_lengths(length - FIXED_LENGTH);
    let data_length = output_length - DATA_PREFIX_LENGTH;
    let height_push = Builder::new().push_int(height as i64).into_bytes();
    // Each field, and the number of the caller's bytes that stay after it.
    let fields: [(&[u8], usize); 11] = [
        (&[1, 1, 0, 0, 0, 1], 0), // One transaction, of version 1, with one input.
        (&NULL_OUTPOINT, 0),
        (&[input_length as u8], 0),
        (&height_push, input_length - height_push.len()),
        (&u32::MAX.to_le_bytes(), 0), // Sequence.
        (&[1], 0),                    // One output.
        (&value.to_le_bytes(), 0),
        (&serialize(&VarInt::from(output_length)), 0),
        (&[OP_RETURN.to_u8(), OP_PUSHDATA4.to_u8()], 0),
        (&(data_length as u32).to_le_bytes(), data_length),
        (&[0; 4], 0), // Lock time.
    ];
    let mut offset = HEADER_LENGTH;
    for (field, kept_length) in fields {
        block[offset..][..field.len()].copy_from_slice(field);
        offset += field.len() + kept_length;
    }
}

/// Computes the merkle root of the transactions of `block`. Ignores the header's content.
pub fn compute_merkle_root(block: &[u8]) -> Result<[u8; 32], ParseError> {
    let mut tree = MerkleTree::new();
    walk_batches(block, |_, txids| {
        tree.push_leaves(txids);
        Ok::<_, ParseError>(())
    })?;
    Ok(tree.compute_root())
}

/// Builds a header for either regtest network, without mining it.
pub fn build_regtest_header(
    parent: &BlockHash,
    merkle_root: &[u8; 32],
    timestamp: u32,
) -> [u8; HEADER_LENGTH] {
    let bits = Preset::BITCOIN_REGTEST.params.max_attainable_target.to_compact_lossy();
    let fields = (BIP9_BASE_VERSION, parent.0, *merkle_root, timestamp, bits, 0u32);
    serialize(&fields).try_into().expect("the fields have HEADER_LENGTH bytes")
}

impl BitcoinChain {
    /// Increments the nonce of `header` until its proof of work is valid, and returns its hash.
    /// Takes two attempts on average on regtest. Never returns if the target is out of range.
    pub fn mine_header(&self, header: &mut [u8; HEADER_LENGTH]) -> BlockHash {
        self.search_nonce(header, true)
    }

    /// Like [`BitcoinChain::mine_header`], but stops once validity equals `is_valid`.
    pub fn search_nonce(&self, header: &mut [u8; HEADER_LENGTH], is_valid: bool) -> BlockHash {
        loop {
            let hash = self.hash_header(header);
            if self.check_header(header, &hash).is_ok() == is_valid {
                return hash;
            }
            let nonce = u32::from_le_bytes(read_field(header, NONCE_OFFSET));
            header[NONCE_OFFSET..].copy_from_slice(&nonce.wrapping_add(1).to_le_bytes());
        }
    }
}
