//! Restores the witnesses that a full node with `rpcserialversion=0` omits from a transaction's hex.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{Script, Transaction, TxIn, Witness, Wtxid};
use serde::Deserialize;

use super::reply::HexBytes;

/// The verbose reply to `getrawtransaction`.
#[derive(Debug, Deserialize)]
pub(super) struct VerboseTransaction {
    /// Covers the witnesses.
    hash: String,
    vin: Vec<VerboseInput>,
}

#[derive(Debug, Deserialize)]
struct VerboseInput {
    #[serde(default)]
    txinwitness: Vec<HexBytes<Vec<u8>>>,
}

/// Whether the script of `input` is empty, or only pushes a witness program.
fn needs_witness(input: &TxIn) -> bool {
    input.script_sig.as_bytes().split_first().is_none_or(|(length, data)| {
        usize::from(*length) == data.len() && Script::from_bytes(data).is_witness_program()
    })
}

/// Returns the transaction in `bytes` if it has no witness, but an input that usually does.
pub(super) fn parse_if_stripped(bytes: &[u8]) -> Option<Transaction> {
    // A zero after the version is the marker of the format with witnesses.
    bytes.get(4).filter(|byte| **byte != 0)?;
    deserialize(bytes).ok().filter(|it: &Transaction| it.input.iter().any(needs_witness))
}

/// Returns `None` unless the result has the hash that the full node states.
pub(super) fn restore_witnesses(
    mut transaction: Transaction,
    verbose: VerboseTransaction,
) -> Option<Vec<u8>> {
    for (input, VerboseInput { txinwitness }) in transaction.input.iter_mut().zip(verbose.vin) {
        input.witness = Witness::from(Vec::from_iter(txinwitness.into_iter().map(|it| it.0)));
    }
    Some(serialize(&transaction)).filter(|bytes| Wtxid::hash(bytes).to_string() == verbose.hash)
}
