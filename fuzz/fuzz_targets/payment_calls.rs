//! A JSON-RPC request to the payment endpoint, a zero byte, and the full node's reply.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/full_node/payments/calls.rs"]
mod calls;
#[path = "../../crates/chainsync/src/full_node/payments/index.rs"]
mod index;
#[path = "../../crates/chainsync/src/full_node/payments/json_array.rs"]
mod json_array;
#[path = "../../crates/chainsync/src/full_node/payments/precedence.rs"]
mod precedence;
#[path = "../../crates/chainsync/src/full_node/payments/record.rs"]
mod record;
#[path = "../../crates/chainsync/src/full_node/reply.rs"]
mod reply;

mod full_node {
    pub(crate) use crate::reply;
}

use bitcoin::consensus::encode::serialize_hex;
use calls::{PaymentCalls, build_warmup_reply};
use chainsync_fuzz::write_seeds;
use serde::de::IgnoredAny;
use serde_json::json;

fn generate_seeds() -> Vec<Vec<u8>> {
    let transaction = &bitcoin::constants::genesis_block(bitcoin::Network::Regtest).txdata[0];
    let (hex, id) = (serialize_hex(transaction), transaction.compute_txid().to_string());
    let reply = json!({ "id": 1, "result": id });
    let mut seeds =
        vec![format!("{}\0{}", json!({ "method": "send" }), json!({ "result": { "txid": id } }))];
    for parameters in [json!([hex]), json!({ "hexstring": hex }), json!({ "args": [hex] })] {
        let call = json!({ "id": 1, "method": "sendrawtransaction", "params": parameters });
        seeds.extend([format!("{call}\0{reply}"), format!("[{call},{call}]\0[{reply},{reply}]")]);
    }
    seeds.into_iter().map(Vec::from).collect()
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("payment_calls", generate_seeds()),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    let mut parts = input.splitn(2, |byte| *byte == 0);
    let (request, reply) = (parts.next().unwrap(), parts.next().unwrap_or_default());
    if let Ok(output) = build_warmup_reply(request, "starting") {
        serde_json::from_slice::<IgnoredAny>(&output).unwrap();
    }
    let Ok(calls) = PaymentCalls::parse_request(request) else { return };
    assert!(calls.list_inputs().len() <= request.len());
    if let Ok(output) = calls.withhold_acknowledgments(reply, "not durable") {
        serde_json::from_slice::<IgnoredAny>(&output).unwrap();
    }
    // Only a package has more than one payment.
    let extra_counts =
        calls.kinds().values().map(|it| it.get_transactions().len().saturating_sub(1));
    let max_count = calls.call_count() + extra_counts.sum::<usize>();
    assert!(calls.parse_reply(reply).unwrap_or_default().len() <= max_count);
}
