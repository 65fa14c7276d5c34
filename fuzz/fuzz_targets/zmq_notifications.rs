//! The ZMQ messages of a full node. Each is a topic index, a length byte and a body. The `zeromq` crate parses the transport.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/full_node/payments/notification.rs"]
mod notification;
#[path = "../../crates/chainsync/src/full_node/payments/record.rs"]
mod record;
#[path = "../../crates/chainsync/src/full_node/reply.rs"]
mod reply;

mod full_node {
    pub(crate) use crate::reply;
}

use std::sync::LazyLock;

use bitcoin::Transaction;
use bitcoin::consensus::{deserialize, serialize};
use bytes::Bytes;
use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_fuzz::write_seeds;
use notification::NotificationParser;

const TOPICS: [&str; 3] = ["rawtx", "sequence", "hashblock"];
static CHAIN: LazyLock<BitcoinChain> =
    LazyLock::new(|| BitcoinChain::new(&Preset::BITCOIN_REGTEST));

/// The id does not cover the witness, so mutations of that still give a payment.
fn generate_seed(witness: &[[u8; 9]]) -> Vec<u8> {
    let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let transaction = &mut block.txdata[0];
    transaction.input[0].witness = bitcoin::Witness::from_slice(witness);
    let id = hex::decode(transaction.compute_txid().to_string()).unwrap();
    let (bytes, event) = (serialize(transaction), [&id[..], b"A", &[0; 8]].concat());
    let seed = [&[0, bytes.len() as u8], &bytes[..], &[1, event.len() as u8], &event].concat();
    assert_eq!(count_payments(&seed), 1);
    seed
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("zmq_notifications", [generate_seed(&[]), generate_seed(&[[1; 9]; 2])]),
    |input: &[u8]| {
        count_payments(input);
    }
);

fn count_payments(mut input: &[u8]) -> usize {
    let (mut parser, mut last_transaction, mut count) = (NotificationParser::default(), &[][..], 0);
    while let Some(&[topic_index, length]) = input.split_off(..2)
        && let Some(body) = input.split_off(..usize::from(length))
    {
        let topic = TOPICS[usize::from(topic_index) % TOPICS.len()];
        let frames = [topic.into(), Bytes::copy_from_slice(body), Bytes::new()];
        assert_eq!(parser.parse_message(&*CHAIN, &frames[..2]), None);
        if let Some(payment) = parser.parse_message(&*CHAIN, &frames) {
            assert_eq!((topic, body[32], &payment.bytes[..]), ("sequence", b'A', last_transaction));
            assert_eq!(payment.id.to_string(), hex::encode(&body[..32]));
            if let Ok(transaction) = deserialize::<Transaction>(&payment.bytes) {
                assert_eq!(payment.id, transaction.compute_txid());
            }
            count += 1;
        }
        if topic == "rawtx" {
            last_transaction = body;
        }
    }
    count
}
