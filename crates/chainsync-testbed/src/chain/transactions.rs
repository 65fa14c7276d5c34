//! Builds regtest blocks from recorded transactions, so that they compress and verify as real ones.
//!
//! A block takes consecutive transactions from a random offset of the recording, and none twice. A
//! full node would reject it, because the spent outputs do not exist.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, Block, Transaction, TxIn, TxOut, VarInt, Witness, Wtxid, absolute, merkle_tree,
    transaction,
};
use chainsync_bitcoin::{HEADER_LENGTH, MAX_GENERATED_LENGTH};

use super::random::{derive_seed, fill_random};
use super::rules::BodySpec;

/// The coinbase's padding makes a block's length exact. Within this range, the length of its script
/// takes three bytes.
const PADDING_LENGTHS: std::ops::RangeInclusive<usize> = 253..=65_535;
/// The longest transaction count of a block.
const MAX_COUNT_LENGTH: usize = 3;
/// `OP_RETURN`, a push of 36 bytes, and BIP141's tag.
const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];
const WITNESS_RESERVED_VALUE: [u8; 32] = [0; 32];
/// A block is complete once less than this is free.
const MIN_FREE_LENGTH: usize = 250;

#[derive(Debug)]
struct RecordedTransaction {
    /// The total length of the transactions before it.
    offset: usize,
    bytes: Vec<u8>,
    wtxid: Wtxid,
}

/// Distinct transactions, in their recorded order.
#[derive(Debug)]
pub(super) struct TransactionPool {
    transactions: Vec<RecordedTransaction>,
    total_length: usize,
}

impl TransactionPool {
    /// Reads each `.bin` file in `directory` as one serialized block.
    pub(super) fn read_directory(directory: &Path) -> Result<Self> {
        let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
        let mut paths = paths.collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "bin"));
        paths.sort();
        let (mut transactions, mut total_length, mut txids) = (Vec::new(), 0, HashSet::new());
        for path in paths {
            let block: Block = deserialize(&fs::read(&path)?)
                .with_context(|| format!("{} is not a block", path.display()))?;
            for transaction in
                block.txdata.iter().skip(1).filter(|it| txids.insert(it.compute_txid()))
            {
                let (offset, bytes) = (total_length, serialize(transaction));
                total_length += bytes.len();
                transactions.push(RecordedTransaction {
                    offset,
                    bytes,
                    wtxid: transaction.compute_wtxid(),
                });
            }
        }
        ensure!(
            total_length >= MAX_GENERATED_LENGTH,
            "its .bin files have {total_length} bytes of transactions, expected at least \
             {MAX_GENERATED_LENGTH}"
        );
        Ok(Self { transactions, total_length })
    }

    /// Writes the part of `block` after its header. Returns false if no transactions fit its length.
    pub(super) fn write_transactions(&self, spec: &BodySpec, block: &mut [u8]) -> bool {
        // Another recording gives other bodies, and so another entry of the cache.
        let seed = derive_seed(spec.seed, self.total_length as u64);
        let fixed_length =
            HEADER_LENGTH + build_coinbase(spec.height, &[], Vec::new()).total_size() + 2;
        let reserved_length = fixed_length + MAX_COUNT_LENGTH + PADDING_LENGTHS.start();
        let selected = self.select_transactions(seed, block.len().saturating_sub(reserved_length));
        let count = serialize(&VarInt::from(selected.len() + 1));
        let selected_length: usize = selected.iter().map(|it| it.bytes.len()).sum();
        let padding_length =
            block.len().saturating_sub(fixed_length + count.len() + selected_length);
        if !PADDING_LENGTHS.contains(&padding_length) {
            return false;
        }
        let mut padding = vec![0; padding_length];
        fill_random(seed, 0, &mut padding);
        let coinbase = serialize(&build_coinbase(spec.height, &selected, padding));
        let mut offset = HEADER_LENGTH;
        for part in [&count, &coinbase].into_iter().chain(selected.iter().map(|it| &it.bytes)) {
            block[offset..][..part.len()].copy_from_slice(part);
            offset += part.len();
        }
        true
    }

    fn select_transactions(&self, seed: u64, mut free_length: usize) -> Vec<&RecordedTransaction> {
        let offset = (seed % self.total_length as u64) as usize;
        let index = self.transactions.partition_point(|it| it.offset + it.bytes.len() <= offset);
        let (before, after) = self.transactions.split_at(index);
        let mut selected = Vec::new();
        for transaction in after.iter().chain(before) {
            if free_length < MIN_FREE_LENGTH {
                break;
            }
            if let Some(rest) = free_length.checked_sub(transaction.bytes.len()) {
                free_length = rest;
                selected.push(transaction);
            }
        }
        selected
    }
}

fn build_coinbase(
    height: u64,
    transactions: &[&RecordedTransaction],
    padding: Vec<u8>,
) -> Transaction {
    let wtxids = [Wtxid::all_zeros()].into_iter().chain(transactions.iter().map(|it| it.wtxid));
    let root = merkle_tree::calculate_root(wtxids).expect("the coinbase is a leaf").to_raw_hash();
    let commitment = Block::compute_witness_commitment(&root.into(), &WITNESS_RESERVED_VALUE);
    let scripts = [padding, [&COMMITMENT_PREFIX[..], commitment.as_byte_array()].concat()];
    Transaction {
        version: transaction::Version::ONE,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            script_sig: Builder::new().push_int(height as i64).push_int(0).into_script(),
            witness: Witness::from_slice(&[WITNESS_RESERVED_VALUE]),
            ..TxIn::default()
        }],
        output: scripts
            .map(|script| TxOut { value: Amount::ZERO, script_pubkey: script.into() })
            .into(),
    }
}
