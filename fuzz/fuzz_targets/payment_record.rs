//! The payload of a record of the payment log. The target adds a valid header.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/full_node/payments/record.rs"]
mod record;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chainsync_fuzz::write_seeds;
use record::{Payment, Record};

fn generate_seed() -> Vec<u8> {
    let id = Txid::from_byte_array([1; 32]);
    let payment = Some(Payment { id, bytes: vec![2; 60] });
    let record =
        Record { removed_ids: vec![id], cancelled_ids: vec![id], payment, ..Record::default() };
    let payload = record.encode(0).split_off(12);
    assert_eq!(decode_payload(&payload), Some(record));
    payload
}

fn decode_payload(payload: &[u8]) -> Option<Record> {
    let checksum = crc32fast::hash(&[&[0; 8], payload].concat()).to_le_bytes();
    Record::decode(
        0,
        &[b"PAY1", &(payload.len() as u32).to_le_bytes(), &checksum, payload].concat(),
    )
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("payment_record", [generate_seed()]),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    _ = Record::decode(0, input);
    if let Some(record) = decode_payload(input) {
        assert_eq!(Record::decode(9, &record.encode(9)), Some(record));
    }
}
