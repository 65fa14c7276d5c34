//! Finds the payments in a JSON-RPC request and their ids in its reply, and builds error replies.

use bitcoin::{OutPoint, Txid};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::index::parse_inputs;
use super::json_array::visit_elements;
use crate::full_node::reply::{HexBytes, RpcId};

/// The methods of the full node's wallet that broadcast a transaction and return its id.
const WALLET_METHODS: [&str; 5] = ["sendtoaddress", "sendmany", "send", "sendall", "bumpfee"];

const RPC_IN_WARMUP: i64 = -28;
const RPC_INTERNAL_ERROR: i64 = -32603;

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

/// A call or a reply.
#[derive(Deserialize)]
struct Message<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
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
    /// The indices of those whose transaction the request has, in order.
    raw_indices: Vec<usize>,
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
    match is_batch(body) {
        true => visit_elements(serde_json::Deserializer::from_slice(body), visit_next)?,
        false => visit_next(serde_json::from_slice(body)?),
    }
    Ok(count)
}

pub(super) fn is_batch(body: &[u8]) -> bool {
    body.trim_ascii_start().starts_with(b"[")
}

/// Copies `body`, with an error reply instead of each message that `is_selected`.
fn substitute_errors(
    body: &[u8],
    (code, text): (i64, &str),
    is_selected: impl Fn(usize, &RawValue) -> bool,
) -> serde_json::Result<Vec<u8>> {
    let error = json!({ "code": code, "message": format!("chainsync: {text}") });
    let mut output = String::new();
    visit_messages(body, |index, message: &RawValue| {
        output += if index > 0 { "," } else { "" };
        if is_selected(index, message) {
            let id =
                parse_value(message).and_then(|Message { id }| id).map_or("null", RawValue::get);
            output += &format!(r#"{{"result":null,"error":{error},"id":{id}}}"#);
        } else {
            output += message.get();
        }
    })?;
    Ok(if is_batch(body) { format!("[{output}]\n") } else { output + "\n" }.into())
}

/// Answers each call of `request` as a full node does while it starts.
pub(super) fn build_warmup_reply(request: &[u8], text: &str) -> serde_json::Result<Vec<u8>> {
    substitute_errors(request, (RPC_IN_WARMUP, text), |_, _| true)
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
        let raw_indices = payments.iter().filter(|it| it.1.is_some()).map(|it| it.0).collect();
        Ok(Self { call_count, payments, raw_indices })
    }

    pub(super) fn call_count(&self) -> usize {
        self.call_count
    }

    pub(super) fn is_empty(&self) -> bool {
        self.payments.is_empty()
    }

    pub(super) fn has_raw_transaction(&self) -> bool {
        !self.raw_indices.is_empty()
    }

    /// Lists the outputs that the request's transactions spend.
    pub(super) fn list_inputs(&self) -> Vec<OutPoint> {
        self.payments.iter().flat_map(|it| &it.1).flat_map(|bytes| parse_inputs(bytes)).collect()
    }

    /// Whether a client can repeat the whole request without paying twice or any other effect.
    pub(super) fn is_idempotent(&self) -> bool {
        self.raw_indices.len() == self.call_count
    }

    /// Returns the reply `body` with an error instead of each result of `sendrawtransaction`.
    pub(super) fn withhold_acknowledgments(
        &self,
        body: &[u8],
        text: &str,
    ) -> serde_json::Result<Vec<u8>> {
        substitute_errors(body, (RPC_INTERNAL_ERROR, text), |index, message| {
            self.raw_indices.binary_search(&index).is_ok()
                && parse_value(message).is_some_and(|Reply { result }| result.is_some())
        })
    }

    /// Takes the payments that the reply `body` accepts. A full node answers a batch in order.
    pub(super) fn parse_reply(&mut self, body: &[u8]) -> serde_json::Result<Vec<AcceptedPayment>> {
        let (mut calls, mut accepted) = (self.payments.drain(..).peekable(), Vec::new());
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
