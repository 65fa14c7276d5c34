//! Finds the payments in a JSON-RPC request, and their ids in its reply.

use bitcoin::Txid;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::json_array::visit_elements;
use crate::full_node::reply::{HexBytes, RpcId};

/// The methods of the full node's wallet that broadcast a transaction and return its id.
const WALLET_METHODS: [&str; 5] = ["sendtoaddress", "sendmany", "send", "sendall", "bumpfee"];

#[derive(Deserialize)]
struct Call<'a> {
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct NamedParameters<'a> {
    hexstring: Option<HexBytes<Vec<u8>>>,
    /// The positional parameters that precede the named ones.
    #[serde(borrow)]
    args: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Reply<'a> {
    #[serde(borrow)]
    result: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct WalletResult {
    txid: RpcId,
}

/// The calls of one request that send a payment.
#[derive(Debug, Default)]
pub(super) struct PaymentCalls {
    call_count: usize,
    /// The index of each, and its transaction if the request has that.
    payments: Vec<(usize, Option<Vec<u8>>)>,
}

/// A payment's id, and its transaction if the request has that.
pub(super) type AcceptedPayment = (Txid, Option<Vec<u8>>);

fn parse_value<'a, T: Deserialize<'a>>(value: &'a RawValue) -> Option<T> {
    serde_json::from_str(value.get()).ok()
}

/// Calls `visit` with the index and the value of each element of a batch, or of a single message.
/// Returns their count.
fn visit_messages<'a, T: Deserialize<'a>>(
    body: &'a [u8],
    mut visit: impl FnMut(usize, T),
) -> serde_json::Result<usize> {
    let mut count = 0;
    let mut visit_next = |message| {
        visit(count, message);
        count += 1;
    };
    match body.trim_ascii_start().first() {
        Some(b'[') => visit_elements(serde_json::Deserializer::from_slice(body), visit_next)?,
        _ => visit_next(serde_json::from_slice(body)?),
    }
    Ok(count)
}

fn parse_transaction(mut parameters: &RawValue) -> Option<Vec<u8>> {
    if parameters.get().starts_with('{') {
        match parse_value(parameters)? {
            NamedParameters { hexstring: Some(bytes), .. } => return Some(bytes.0),
            NamedParameters { args, .. } => parameters = args?,
        }
    }
    let mut first = None;
    visit_messages(parameters.get().as_bytes(), |_, value| _ = first.get_or_insert(value)).ok()?;
    parse_value(first?).map(|HexBytes(bytes)| bytes)
}

impl PaymentCalls {
    pub(super) fn parse_request(body: &[u8]) -> serde_json::Result<Self> {
        let mut payments = Vec::new();
        let call_count = visit_messages(body, |index, Call { method, params }| {
            match &*method.and_then(parse_value::<String>).unwrap_or_default() {
                "sendrawtransaction" => payments.push((index, params.and_then(parse_transaction))),
                method if WALLET_METHODS.contains(&method) => payments.push((index, None)),
                _ => {}
            }
        })?;
        Ok(Self { call_count, payments })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.payments.is_empty()
    }

    pub(super) fn has_raw_transaction(&self) -> bool {
        self.payments.iter().any(|(_, transaction)| transaction.is_some())
    }

    /// Returns the payments that the reply `body` accepts. A full node answers a batch in order.
    pub(super) fn parse_reply(self, body: &[u8]) -> serde_json::Result<Vec<AcceptedPayment>> {
        let (mut calls, mut accepted) = (self.payments.into_iter().peekable(), Vec::new());
        let reply_count = visit_messages(body, |index, Reply { result }| {
            if let Some((_, transaction)) = calls.next_if(|call| call.0 == index)
                && let Some(result) = result
                && let Some(id) = parse_value::<RpcId>(result)
                    .or_else(|| parse_value(result).map(|WalletResult { txid }| txid))
            {
                accepted.push((id.into(), transaction));
            }
        })?;
        match reply_count == self.call_count {
            true => Ok(accepted),
            false => Err(serde::de::Error::custom("a call has no reply; give each call an id")),
        }
    }
}
