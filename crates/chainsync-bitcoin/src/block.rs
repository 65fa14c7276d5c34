//! Checks that every byte of a serialized block is committed to by its header.

use bitcoin::Opcode;
use bitcoin::opcodes::all::{OP_PUSHNUM_8, OP_PUSHNUM_9};

use crate::chain::MERKLE_ROOT_OFFSET;
use crate::hash::{Hash, create_message, hash_messages, hash_parts};
use crate::merkle::MerkleTree;
use crate::reader::ParseError;
use crate::transaction::{NULL_OUTPOINT, Transaction, walk_batches, walk_transactions};

/// Limit on a block's weight, and therefore on its length.
pub(crate) const MAX_BLOCK_WEIGHT: usize = bitcoin::Weight::MAX_BLOCK.to_wu() as usize;
/// `OP_RETURN`, a push of 36 bytes, and BIP141's tag.
const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

#[derive(Debug, thiserror::Error)]
pub(crate) enum BlockError {
    #[error(transparent)]
    Parse(#[from] ParseError),
    #[error("block starts with another header")]
    Header,
    #[error("first transaction is not a coinbase")]
    MissingCoinbase,
    #[error("transactions do not match the merkle root")]
    MerkleRoot,
    #[error("merkle tree has duplicate transactions")]
    DuplicateTransactions,
    #[error("transaction {0} has a witness that no commitment covers")]
    UnexpectedWitness(usize),
    #[error("coinbase witness is not one item of 32 bytes")]
    CoinbaseWitness,
    #[error("witnesses do not match the witness commitment")]
    WitnessCommitment,
    #[error("block weight is {0}, expected at most {MAX_BLOCK_WEIGHT}")]
    Weight(usize),
}

/// What a coinbase says about the witnesses of its block.
struct WitnessCommitment<'a> {
    hash: &'a Hash,
    reserved_value: &'a [u8],
}

fn find_commitment<'a>(
    coinbase: &Transaction<'a>,
) -> Result<Option<WitnessCommitment<'a>>, BlockError> {
    let scripts = coinbase.iter_outputs().map(|(_, script)| script);
    let hashes =
        scripts.filter_map(|script| script.strip_prefix(&COMMITMENT_PREFIX)?.first_chunk());
    let Some(hash) = hashes.last() else { return Ok(None) };
    match coinbase.witnesses {
        [1, 32, reserved_value @ ..] => Ok(Some(WitnessCommitment { hash, reserved_value })),
        _ => Err(BlockError::CoinbaseWitness),
    }
}

fn compute_wtxids(batch: &[Transaction<'_>], txids: &[Hash]) -> Vec<Hash> {
    let indices: Vec<_> = (0..batch.len()).filter(|index| batch[*index].has_witness()).collect();
    let hashes = hash_messages(indices.iter().map(|index| create_message(batch[*index].bytes)));
    let mut wtxids = txids.to_vec();
    indices.into_iter().zip(hashes).for_each(|(index, hash)| wtxids[index] = hash);
    wtxids
}

/// Verifies `block` against `header` in one pass, with memory that does not grow with its length.
pub(crate) fn verify_block(
    header: &[u8],
    block: &[u8],
    is_segwit_active: bool,
) -> Result<(), BlockError> {
    if !block.starts_with(header) {
        return Err(BlockError::Header);
    }
    let (mut txids, mut wtxids) = (MerkleTree::new(), MerkleTree::new());
    let (mut has_coinbase, mut commitment, mut witness_length) = (false, None, 0);
    let mut first_index = 0;
    walk_batches(block, |batch, batch_txids| {
        if let (0, Some(first)) = (first_index, batch.first()) {
            has_coinbase = first.is_coinbase();
            if has_coinbase && is_segwit_active {
                commitment = find_commitment(first)?;
            }
        }
        if commitment.is_some() {
            let mut leaves = compute_wtxids(batch, &batch_txids);
            if first_index == 0 {
                leaves[0] = [0; 32];
            }
            wtxids.push_leaves(leaves);
        } else if let Some(index) = batch.iter().position(Transaction::has_witness) {
            return Err(BlockError::UnexpectedWitness(first_index + index));
        }
        txids.push_leaves(batch_txids);
        witness_length += batch.iter().map(Transaction::get_witness_length).sum::<usize>();
        first_index += batch.len();
        Ok(())
    })?;
    if !header[MERKLE_ROOT_OFFSET..].starts_with(&txids.compute_root()) {
        return Err(BlockError::MerkleRoot);
    }
    if txids.has_equal_siblings() {
        return Err(BlockError::DuplicateTransactions);
    }
    // Inner nodes of a merkle tree can parse as 64-byte transactions, but making one of them a
    // coinbase takes about 2^224 hashes.
    if !has_coinbase {
        return Err(BlockError::MissingCoinbase);
    }
    if let Some(WitnessCommitment { hash, reserved_value }) = commitment
        && hash_parts(&[&wtxids.compute_root(), reserved_value]) != *hash
    {
        return Err(BlockError::WitnessCommitment);
    }
    match 4 * block.len() - 3 * witness_length {
        0..=MAX_BLOCK_WEIGHT => Ok(()),
        weight => Err(BlockError::Weight(weight)),
    }
}

/// Whether `script` is the version `opcode` and a push of 32 bytes.
fn is_witness_program(script: &[u8], opcode: Opcode) -> bool {
    script.len() == 34 && script.starts_with(&[opcode.to_u8(), 32])
}

/// Whether a verified Litecoin block commits to an MWEB extension block. Its last transaction then
/// pays first to a version 8 witness program. Without a signature, it spends output 0 of the previous
/// such transaction, if there is one, and then exactly the block's version 9 outputs.
pub(crate) fn has_extension_block(block: &[u8]) -> bool {
    let mut last = None;
    let result = walk_transactions::<ParseError>(block, |index, transaction| {
        last = Some(transaction).filter(|_| index > 0);
        Ok(())
    });
    let Some(last) = result.ok().and(last).filter(|last| !last.has_unlocking_data()) else {
        return false;
    };
    let mut inputs = last.iter_unsigned_inputs().map(|input| &input[..NULL_OUTPOINT.len()]);
    last.iter_outputs().next().is_some_and(|(_, script)| is_witness_program(script, OP_PUSHNUM_8))
        && (are_peg_ins(block, inputs.clone())
            || (inputs.next().is_some_and(|it| it.ends_with(&[0; 4]))
                && are_peg_ins(block, inputs)))
}

/// Whether `outpoints` are the version 9 outputs of `block` between its first and its last transaction.
fn are_peg_ins<'a>(block: &[u8], mut outpoints: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut is_match = true;
    let result = walk_transactions::<ParseError>(block, |_, transaction| {
        let is_inner = !transaction.is_coinbase() && !block.ends_with(transaction.bytes);
        let txid = std::cell::LazyCell::new(|| hash_parts(&transaction.strip_witnesses()));
        for (index, (_, script)) in (0u32..).zip(transaction.iter_outputs()) {
            if is_inner && is_witness_program(script, OP_PUSHNUM_9) {
                is_match &= outpoints.next() == Some(&[&txid[..], &index.to_le_bytes()].concat());
            }
        }
        Ok(())
    });
    result.is_ok() && is_match && outpoints.next().is_none()
}
