//! The chunks of a ledger's snapshot. The first byte is their length, and the rest their content.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/ledger/database.rs"]
mod database;
#[path = "../../crates/chainsync/src/ledger/index.rs"]
mod index;
#[path = "../../crates/chainsync/src/ledger/snapshot.rs"]
mod snapshot;
#[path = "../../crates/chainsync/src/ledger/table.rs"]
mod table;

use std::io;

use chainsync_fuzz::write_seeds;
use chainsync_native::{Account, LedgerChecksum};
use snapshot::ChunkDecoder;
use table::{RECORD_LENGTH, decode_record, encode_record};

libfuzzer_sys::fuzz_target!(
    init: write_seeds("ledger_chunks", [48, 96].map(|length| {
        [vec![length], [[1; RECORD_LENGTH], [2; RECORD_LENGTH], [3; RECORD_LENGTH]].concat()].concat()
    })),
    |input: &[u8]| check_input(input)
);

/// Returns the records that the decoder has accepted.
fn decode_chunks(checksum: u128, content: &[u8], chunk_length: usize) -> io::Result<Vec<u8>> {
    let (mut decoder, mut records) = (ChunkDecoder::new(&checksum.to_le_bytes())?, Vec::new());
    for chunk in content.chunks(chunk_length) {
        decoder.decode_chunk(chunk, |key, account| {
            records.extend(encode_record(key, account));
            Ok(())
        })?;
    }
    decoder.verify_checksum().map(|()| records)
}

fn check_input(input: &[u8]) {
    assert_eq!(ChunkDecoder::new(input).is_ok(), input.len() == 16);
    let Some((&chunk_length @ 1.., content)) = input.split_first() else { return };
    let (records, mut checksum) = (content.as_chunks().0, LedgerChecksum::default());
    for (key, account) in records.iter().map(decode_record) {
        checksum.replace_account(key, Account::default(), account);
    }
    let is_valid = records.is_sorted_by(|first, second| first[..32] < second[..32])
        && content.chunks(chunk_length.into()).all(|it| it.len() % RECORD_LENGTH == 0);
    let actual = decode_chunks(checksum.0, content, chunk_length.into()).ok();
    assert_eq!(actual.as_deref(), is_valid.then_some(content));
    assert!(decode_chunks(!checksum.0, content, chunk_length.into()).is_err());
}
