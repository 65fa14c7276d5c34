//! Walks the transactions of a serialized block without copying them.
//!
//! No count or length has a limit of its own: each loop iteration consumes input, so the block's
//! length bounds them all. Stricter limits have halted other nodes on valid blocks.

use crate::HEADER_LENGTH;
use crate::hash::{Hash, Message, create_message, hash_messages, hash_parts};
use crate::reader::{ParseError, Reader};

/// Transactions that are hashed together. Their lists and hashes take about 300 kB.
const BATCH_LENGTH: usize = 1024;

/// The previous output that a coinbase names.
pub(crate) const NULL_OUTPOINT: [u8; 36] = {
    let mut outpoint = [0; 36];
    (outpoint[32], outpoint[33], outpoint[34], outpoint[35]) = (0xff, 0xff, 0xff, 0xff);
    outpoint
};

/// A well-formed transaction, borrowed from its block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transaction<'a> {
    /// The whole serialization.
    pub(crate) bytes: &'a [u8],
    /// The witness of each input; empty if the transaction has none.
    pub(crate) witnesses: &'a [u8],
    inputs_and_outputs: &'a [u8],
    /// Starts with the first output.
    outputs: Reader<'a>,
    output_count: usize,
    /// The saturating sum of the output values, read as unsigned.
    pub(crate) output_value: u64,
}

#[inline]
fn read_output<'a>(reader: &mut Reader<'a>) -> Result<(u64, &'a [u8]), ParseError> {
    Ok((u64::from_le_bytes(reader.read_array()?), reader.read_sized_bytes()?))
}

#[inline(always)]
fn read_witnesses<'a>(reader: &mut Reader<'a>, input_count: usize) -> Result<&'a [u8], ParseError> {
    let start = *reader;
    for _ in 0..input_count {
        for _ in 0..reader.read_size()? {
            reader.read_sized_bytes()?;
        }
    }
    let witnesses = reader.get_bytes_since(start);
    // An empty witness is one byte.
    if witnesses.len() == input_count { Err(ParseError::EmptyWitness) } else { Ok(witnesses) }
}

impl<'a> Transaction<'a> {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        let start = *reader;
        reader.read_bytes(4)?;
        let has_witness = reader.0.first() == Some(&0);
        if has_witness {
            let [_marker, flag] = reader.read_array()?;
            if flag != 1 {
                return Err(ParseError::UnknownFlag(flag));
            }
        }
        let inputs_start = *reader;
        let input_count = reader.read_size()?;
        for _ in 0..input_count {
            reader.read_bytes(NULL_OUTPOINT.len())?;
            reader.read_sized_bytes()?;
            reader.read_bytes(4)?;
        }
        let output_count = reader.read_size()?;
        let (outputs, mut output_value) = (*reader, 0u64);
        for _ in 0..output_count {
            output_value = output_value.saturating_add(read_output(reader)?.0);
        }
        let inputs_and_outputs = reader.get_bytes_since(inputs_start);
        let witnesses = if has_witness { read_witnesses(reader, input_count)? } else { &[] };
        reader.read_bytes(4)?;
        let bytes = reader.get_bytes_since(start);
        Ok(Self { bytes, witnesses, inputs_and_outputs, outputs, output_count, output_value })
    }

    pub(crate) fn has_witness(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// Length of the marker, the flag and the witnesses, which the txid does not cover.
    pub(crate) fn get_witness_length(&self) -> usize {
        self.bytes.len() - self.inputs_and_outputs.len() - 8
    }

    pub(crate) fn is_coinbase(&self) -> bool {
        matches!(self.inputs_and_outputs, [1, input @ ..] if input.starts_with(&NULL_OUTPOINT))
    }

    /// Iterates over the inputs. Those after the first with a script are misaligned.
    pub(crate) fn iter_unsigned_inputs(&self) -> impl Iterator<Item = &'a [u8]> + Clone {
        let mut reader = Reader(self.inputs_and_outputs);
        let input_count = reader.read_size().unwrap_or(0);
        // An input without a script is an outpoint, a length of zero and a sequence number.
        reader.0.chunks_exact(NULL_OUTPOINT.len() + 5).take(input_count)
    }

    /// Whether any input has a script or a witness.
    pub(crate) fn has_unlocking_data(&self) -> bool {
        self.has_witness()
            || self.iter_unsigned_inputs().any(|input| input[NULL_OUTPOINT.len()] != 0)
    }

    /// Iterates over the value and the script of each output.
    pub(crate) fn iter_outputs(&self) -> impl Iterator<Item = (u64, &'a [u8])> {
        let mut reader = self.outputs;
        (0..self.output_count).map_while(move |_| read_output(&mut reader).ok())
    }

    /// Returns the bytes that the txid covers.
    #[inline]
    pub(crate) fn strip_witnesses(&self) -> Message<'a> {
        if !self.has_witness() {
            return create_message(self.bytes);
        }
        [&self.bytes[..4], self.inputs_and_outputs, &self.bytes[self.bytes.len() - 4..]]
    }
}

/// Returns the txid of `bytes` if they are exactly one transaction.
pub(crate) fn compute_transaction_id(bytes: &[u8]) -> Option<Hash> {
    let mut reader = Reader(bytes);
    let transaction = Transaction::read(&mut reader).ok()?;
    reader.0.is_empty().then(|| hash_parts(&transaction.strip_witnesses()))
}

/// Calls `visit` with the index of each transaction of `block` and the transaction.
#[inline]
pub(crate) fn walk_transactions<'a, E: From<ParseError>>(
    block: &'a [u8],
    mut visit: impl FnMut(usize, Transaction<'a>) -> Result<(), E>,
) -> Result<(), E> {
    let mut reader = Reader(block);
    reader.read_bytes(HEADER_LENGTH)?;
    for index in 0..reader.read_size()? {
        visit(index, Transaction::read(&mut reader)?)?;
    }
    match reader.0.len() {
        0 => Ok(()),
        length => Err(ParseError::TrailingBytes(length).into()),
    }
}

/// Calls `visit` with consecutive transactions of `block` and their txids.
pub(crate) fn walk_batches<'a, E: From<ParseError>>(
    block: &'a [u8],
    mut visit: impl FnMut(&[Transaction<'a>], Vec<Hash>) -> Result<(), E>,
) -> Result<(), E> {
    let mut flush = |batch: &mut Vec<Transaction<'a>>| {
        let result = visit(batch, hash_messages(batch.iter().map(Transaction::strip_witnesses)));
        batch.clear();
        result
    };
    let mut batch = Vec::new();
    walk_transactions(block, |_, transaction| {
        batch.push(transaction);
        if batch.len() == BATCH_LENGTH { flush(&mut batch) } else { Ok(()) }
    })?;
    flush(&mut batch)
}
