//! The payment log's file, whose checksums the target corrects, or a `transactions.json` of release 0.4.0.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/full_node/payments/index.rs"]
mod index;
#[path = "../../crates/chainsync/src/full_node/payments/json_array.rs"]
mod json_array;
#[path = "../../crates/chainsync/src/full_node/payments/log.rs"]
mod log;
#[path = "../../crates/chainsync/src/full_node/payments/migration.rs"]
mod migration;
#[path = "../../crates/chainsync/src/full_node/payments/order.rs"]
mod order;
#[path = "../../crates/chainsync/src/full_node/payments/precedence.rs"]
mod precedence;
#[path = "../../crates/chainsync/src/full_node/payments/record.rs"]
mod record;
#[path = "../../crates/chainsync/src/full_node/payments/recovery.rs"]
mod recovery;
#[path = "../../crates/chainsync/src/full_node/reply.rs"]
mod reply;

mod full_node {
    pub(crate) use crate::reply;
}

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use chainsync_core::Budget;
use chainsync_fuzz::write_seeds;
use chainsync_store::fs::memory::MemoryFileSystem;
use chainsync_store::fs::{FileSystem, OpenMode};
use log::PaymentLog;
use record::{Payment, Record};

fn create_id(number: u8) -> Txid {
    Txid::from_byte_array([number; 32])
}

/// The log does not compare an id with its transaction, so short mutations give conflicts and cycles.
fn create_payment(number: u8, parent_number: u8) -> Payment {
    let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let transaction = &mut block.txdata[0];
    let previous_output = OutPoint::new(create_id(parent_number), 0);
    transaction.input = vec![bitcoin::TxIn { previous_output, ..Default::default() }];
    transaction.output.clear();
    Payment { id: create_id(number), bytes: bitcoin::consensus::serialize(transaction) }
}

fn generate_seeds() -> [Vec<u8>; 2] {
    let payments = [(1, 0), (2, 1), (3, 0)].map(|(number, parent)| create_payment(number, parent));
    let describe_payment = |it: &Payment| serde_json::json!({ "id": it.id.to_string(), "hex": hex::encode(&it.bytes) });
    let saved_file = serde_json::to_vec(&payments.each_ref().map(describe_payment)).unwrap();
    let mut records = payments.map(|it| Record { payment: Some(it), ..Record::default() }).to_vec();
    records[2].cancelled_ids = vec![create_id(1)];
    records.push(Record { removed_ids: vec![create_id(3)], ..Record::default() });
    [records.iter().flat_map(|record| record.encode(0)).collect(), saved_file]
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("payment_log", generate_seeds()),
    |input: &[u8]| check_input(input)
);

fn update_checksums(bytes: &mut [u8]) {
    for offset in (0..bytes.len()).rev() {
        if let Some((header, rest)) = bytes[offset..].split_first_chunk_mut::<12>()
            && header.starts_with(b"PAY1")
            && let Some(payload) = rest.get(..u32::from_le_bytes(header.as_chunks().0[1]) as usize)
        {
            let checksum = crc32fast::hash(&[&(offset as u64).to_le_bytes(), payload].concat());
            header[8..].copy_from_slice(&checksum.to_le_bytes());
        }
    }
}

/// Returns each entry's payment unless it is held, and whether it is replaced.
fn read_entries(log: &mut PaymentLog) -> BTreeMap<Txid, (Option<Payment>, bool)> {
    let ids = Vec::from_iter(log.index.entries().keys().copied());
    let read_entry =
        |id| (id, (log.read_payment(id).unwrap(), log.index.is_replaced(&id)));
    ids.into_iter().map(read_entry).collect()
}

fn check_input(input: &[u8]) {
    let (disk, root, mut bytes) = (MemoryFileSystem::new(0, false), Path::new("/"), input.to_vec());
    let name = if input.starts_with(b"[") { "transactions.json" } else { log::FILE_NAME };
    if name == log::FILE_NAME {
        // The log writes whole pages.
        bytes.resize(input.len().next_multiple_of(4096), 0);
        update_checksums(&mut bytes);
    }
    disk.open_file(&root.join(name), OpenMode::Create, false).unwrap().write_at(0, &bytes).unwrap();
    let open_log =
        || PaymentLog::open(Arc::new(disk.clone()), root, (Budget::new(usize::MAX), 0)).unwrap();
    let mut log = open_log();
    migration::import_saved_files(&mut log, &disk, root).unwrap();
    let expected = read_entries(&mut log);
    // A removed file makes the next sync a compaction.
    if input.len() % 2 == 0 {
        disk.remove_file(&root.join(log::FILE_NAME)).unwrap();
    }
    log.remove_payments(&[Txid::hash(input)]).unwrap();
    log.sync_records().unwrap();
    // The reader would spend nearly all the time on the 2 MiB of preallocated zeros.
    let remove_preallocation = |bytes: &mut Vec<u8>| bytes.truncate(6 * input.len() + 10 * 4096);
    disk.corrupt_file(&root.join(log::FILE_NAME), remove_preallocation).unwrap();
    assert_eq!(read_entries(&mut open_log()), expected);
}
