//! Finds the payments in a JSON-RPC request and their ids in its reply, and builds error replies.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid, Wtxid};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;

use super::index::parse_inputs;
use super::json_array::visit_elements;
use crate::full_node::reply::{HexBytes, RpcId};

/// The methods of the full node's wallet that broadcast a transaction and return its id.
const WALLET_METHODS: [&str; 5] = ["sendtoaddress", "sendmany", "send", "sendall", "bumpfee"];

/// Those of them that release the wallet's lock between the selection of coins and the payment.
const RACING_METHODS: [&str; 2] = ["send", "sendall"];

/// Its other methods that select unspent outputs.
const SELECTION_METHODS: [&str; 3] =
    ["fundrawtransaction", "walletcreatefundedpsbt", "psbtbumpfee"];

/// The methods of either list that replace the payment whose id is their first parameter.
const BUMP_METHODS: [&str; 2] = ["bumpfee", "psbtbumpfee"];

/// The full node's limit on the transactions of `submitpackage`.
pub(super) const MAX_PACKAGE_COUNT: usize = 25;

pub(super) const RPC_VERIFY_ERROR: i64 = -25;
pub(super) const RPC_VERIFY_REJECTED: i64 = -26;
const RPC_IN_WARMUP: i64 = -28;
pub(super) const RPC_INTERNAL_ERROR: i64 = -32603;

#[derive(Deserialize)]
struct Call<'a> {
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct NamedParameters<'a> {
    #[serde(borrow, alias = "txid", alias = "package")]
    hexstring: Option<&'a RawValue>,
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
struct ErrorReply {
    error: ErrorObject,
}

#[derive(Deserialize)]
struct ErrorObject {
    code: i64,
    #[serde(default)]
    message: String,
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
    /// Present if the wallet was told not to keep and send the transaction.
    hex: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct PackageResult {
    /// By the `wtxid` of the submitted bytes.
    #[serde(rename = "tx-results")]
    members: HashMap<String, PackageMember>,
}

#[derive(Deserialize)]
struct PackageMember {
    txid: RpcId,
    error: Option<IgnoredAny>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum CallKind {
    /// `sendrawtransaction`, with its transaction.
    Raw(Vec<u8>),
    /// `submitpackage`, with its transactions.
    Package(Vec<Vec<u8>>),
    /// It sends a payment that only the reply names.
    Wallet,
    /// One of [`SELECTION_METHODS`].
    Selection,
    /// `listunspent`.
    Listing,
    /// `abandontransaction`.
    Abandonment(Txid),
}

impl CallKind {
    pub(super) fn get_transactions(&self) -> &[Vec<u8>] {
        match self {
            Self::Raw(bytes) => std::slice::from_ref(bytes),
            Self::Package(transactions) => transactions,
            _ => &[],
        }
    }

    /// Whether the wallet may choose the inputs of a transaction.
    pub(super) fn selects_coins(&self) -> bool {
        matches!(self, Self::Wallet | Self::Selection)
    }
}

/// The calls of one request that concern the log.
#[derive(Debug, Default)]
pub(super) struct PaymentCalls {
    /// With the other calls.
    call_count: usize,
    /// By their index in the request.
    kinds: BTreeMap<usize, CallKind>,
    /// The index of each call of [`BUMP_METHODS`], and the id that it names.
    bumps: Vec<(usize, Txid)>,
    has_racing_send: bool,
}

/// The code and the message of a JSON-RPC error.
pub(super) type CallError = (i64, String);

/// A payment's id, and its transaction if the request has that.
pub(super) type AcceptedPayment = (Txid, Option<Vec<u8>>);

/// What replaces the full node's refusal of a logged payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RefusalPolicy {
    pub(super) id: Txid,
    /// The errors that become an acknowledgment.
    pub(super) acknowledged_codes: &'static [i64],
    /// Whether the sidecar sends it, so that any other refusal is not final.
    pub(super) is_current: bool,
}

/// The result of [`PaymentCalls::override_refusals`].
pub(super) struct OverriddenReply {
    pub(super) bytes: Vec<u8>,
    /// Why a payment is neither acknowledged nor refused, if one is.
    pub(super) undecided_cause: Option<String>,
}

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

/// Returns the elements of a batch, or the single message.
pub(super) fn split_messages(body: &[u8]) -> serde_json::Result<Vec<&RawValue>> {
    let mut messages = Vec::new();
    visit_messages(body, |_, message| messages.push(message))?;
    Ok(messages)
}

pub(super) fn join_messages(
    messages: impl Iterator<Item = impl AsRef<str>>,
    is_batch: bool,
) -> Vec<u8> {
    let mut output = String::from(if is_batch { "[" } else { "" });
    for (index, message) in messages.enumerate() {
        output.extend([if index > 0 { "," } else { "" }, message.as_ref()]);
    }
    (output + if is_batch { "]\n" } else { "\n" }).into()
}

/// Whether `message` is a call of `walletlock`.
pub(super) fn is_wallet_lock(message: &RawValue) -> bool {
    let method = parse_value(message).and_then(|Call { method, .. }| method);
    method.and_then(parse_value::<String>).is_some_and(|it| it == "walletlock")
}

fn parse_id(message: &RawValue) -> &str {
    parse_value(message).and_then(|Message { id }| id).map_or("null", RawValue::get)
}

/// Returns an error reply with the id of `message`.
pub(super) fn build_error_reply(message: &RawValue, (code, text): &CallError) -> String {
    let error = json!({ "code": code, "message": format!("chainsync: {text}") });
    format!(r#"{{"result":null,"error":{error},"id":{}}}"#, parse_id(message))
}

/// Answers each call of `request` as a full node does while it starts.
pub(super) fn build_warmup_reply(request: &[u8], text: &str) -> serde_json::Result<Vec<u8>> {
    let (error, calls) = ((RPC_IN_WARMUP, text.into()), split_messages(request)?);
    Ok(join_messages(calls.iter().map(|it| build_error_reply(it, &error)), is_batch(request)))
}

fn find_first_parameter(mut parameters: &RawValue) -> Option<&RawValue> {
    if parameters.get().starts_with('{') {
        match parse_value(parameters)? {
            NamedParameters { hexstring: Some(value), .. } => return Some(value),
            NamedParameters { args, .. } => parameters = args?,
        }
    }
    let mut first = None;
    visit_messages(parameters.get().as_bytes(), |_, value| _ = first.get_or_insert(value)).ok()?;
    first
}

/// Returns `None` for a parameter that the full node refuses.
fn parse_package(parameter: &RawValue) -> Option<CallKind> {
    let mut transactions = Vec::new();
    let add_transaction = |index, HexBytes(bytes)| {
        transactions.extend((index < MAX_PACKAGE_COUNT).then_some(bytes));
    };
    let count = visit_messages(parameter.get().as_bytes(), add_transaction).ok()?;
    (1..=MAX_PACKAGE_COUNT).contains(&count).then_some(CallKind::Package(transactions))
}

impl PaymentCalls {
    pub(super) fn parse_request(body: &[u8]) -> serde_json::Result<Self> {
        let (mut kinds, mut bumps, mut has_racing_send) = (BTreeMap::new(), Vec::new(), false);
        let call_count = visit_messages(body, |index, Call { method, params }| {
            let find_parameter = || params.and_then(find_first_parameter);
            let parse_parameter =
                || parse_value(find_parameter()?).map(|HexBytes::<Vec<u8>>(bytes)| bytes);
            let parse_txid = || parse_value::<RpcId>(find_parameter()?).map(Txid::from);
            let method = method.and_then(parse_value::<String>).unwrap_or_default();
            if BUMP_METHODS.contains(&&*method) {
                bumps.extend(parse_txid().map(|id| (index, id)));
            }
            let kind = match &*method {
                "sendrawtransaction" => {
                    Some(parse_parameter().map_or(CallKind::Wallet, CallKind::Raw))
                }
                "submitpackage" => find_parameter().and_then(parse_package),
                "abandontransaction" => parse_txid().map(CallKind::Abandonment),
                "listunspent" => Some(CallKind::Listing),
                method if WALLET_METHODS.contains(&method) => {
                    has_racing_send |= RACING_METHODS.contains(&method);
                    Some(CallKind::Wallet)
                }
                method => SELECTION_METHODS.contains(&method).then_some(CallKind::Selection),
            };
            kinds.extend(kind.map(|kind| (index, kind)));
        })?;
        Ok(Self { call_count, kinds, bumps, has_racing_send })
    }

    pub(super) fn bumps(&self) -> &[(usize, Txid)] {
        &self.bumps
    }

    /// Whether a call could select the same coin as a concurrent payment of the wallet.
    pub(super) fn has_racing_send(&self) -> bool {
        self.has_racing_send
    }

    pub(super) fn call_count(&self) -> usize {
        self.call_count
    }

    pub(super) fn kinds(&self) -> &BTreeMap<usize, CallKind> {
        &self.kinds
    }

    pub(super) fn count_kind(&self, kind: &CallKind) -> usize {
        self.kinds.values().filter(|it| *it == kind).count()
    }

    /// Returns each transaction of the request, with the index of its call.
    pub(super) fn iter_transactions(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let kinds = self.kinds.iter();
        kinds.flat_map(|(index, kind)| kind.get_transactions().iter().map(|it| (*index, &it[..])))
    }

    /// Lists the outputs that the request's transactions spend.
    pub(super) fn list_inputs(&self) -> Vec<OutPoint> {
        self.iter_transactions().flat_map(|it| parse_inputs(it.1)).collect()
    }

    /// Returns the index of the last call that spends each output.
    pub(super) fn index_last_spends(&self) -> HashMap<OutPoint, usize> {
        let spends = self.iter_transactions().flat_map(|(index, bytes)| {
            parse_inputs(bytes).into_iter().map(move |input| (input, index))
        });
        spends.collect()
    }

    /// Whether a client can repeat the whole request without paying twice or any other effect.
    pub(super) fn is_idempotent(&self) -> bool {
        self.kinds.values().filter(|it| !it.get_transactions().is_empty()).count()
            == self.call_count
    }

    /// Divides the calls into parts, of which each must be logged before the next runs. No part has
    /// two transactions that conflict, or both a call that selects coins and one that does not.
    ///
    /// If one request ran A, its replacement B and the replacement of that, a failure before their
    /// records would leave no trace of B, and A would be replayed.
    pub(super) fn list_parts(&self) -> Vec<Range<usize>> {
        let (mut parts, mut start) = (Vec::new(), 0);
        let mut spenders = HashMap::new();
        let selects_coins = |index| self.kinds.get(&index).is_some_and(CallKind::selects_coins);
        for index in 0..self.call_count {
            // Any other call, such as `loadwallet`, may change the coins that are checked before a
            // part. And a slow one must not delay the other payments of the wallet.
            if index > start && selects_coins(index) != selects_coins(index - 1) {
                parts.push(std::mem::replace(&mut start, index)..index);
                spenders.clear();
            }
            let Some(kind) = self.kinds.get(&index) else { continue };
            let inputs =
                Vec::from_iter(kind.get_transactions().iter().flat_map(|it| parse_inputs(it)));
            let has_conflict =
                inputs.iter().any(|it| spenders.get(it).is_some_and(|it| *it != kind));
            if has_conflict {
                parts.push(std::mem::replace(&mut start, index)..index);
                spenders.clear();
            }
            spenders.extend(inputs.iter().map(|input| (*input, kind)));
        }
        parts.push(start..self.call_count);
        parts
    }

    /// Returns the reply `body` with an error instead of each result of a call with transactions.
    pub(super) fn withhold_acknowledgments(
        &self,
        body: &[u8],
        text: &str,
    ) -> serde_json::Result<Vec<u8>> {
        let error = (RPC_INTERNAL_ERROR, text.into());
        let replies = split_messages(body)?.into_iter().enumerate().map(|(index, reply)| {
            let is_acknowledgment =
                self.kinds.get(&index).is_some_and(|it| !it.get_transactions().is_empty())
                    && parse_value(reply).is_some_and(|Reply { result }| result.is_some());
            if is_acknowledgment { build_error_reply(reply, &error) } else { reply.get().into() }
        });
        Ok(join_messages(replies, is_batch(body)))
    }

    /// Applies the policy that `find_policy` returns to each refusal of a transaction in the reply
    /// `body`. Returns `None` if that changes nothing.
    pub(super) fn override_refusals(
        &self,
        body: &[u8],
        find_policy: impl Fn(&[u8]) -> Option<RefusalPolicy>,
    ) -> Option<OverriddenReply> {
        let (mut replies, mut is_changed, mut undecided_cause) = (Vec::new(), false, None);
        for (index, reply) in split_messages(body).ok()?.into_iter().enumerate() {
            let mut new_reply = None;
            if let Some(CallKind::Raw(bytes)) = self.kinds.get(&index)
                && let Some(ErrorReply { error: ErrorObject { code, message } }) =
                    parse_value(reply)
                && matches!(code, RPC_VERIFY_ERROR | RPC_VERIFY_REJECTED)
                && let Some(RefusalPolicy { id, acknowledged_codes, is_current }) =
                    find_policy(bytes)
            {
                if acknowledged_codes.contains(&code) {
                    let call_id = parse_id(reply);
                    new_reply = Some(format!(r#"{{"result":"{id}","error":null,"id":{call_id}}}"#));
                } else if is_current {
                    let cause = format!(
                        "{id} is logged and may still be sent, although the full node refuses it: {message}"
                    );
                    let text = format!("send the same transaction again: {cause}");
                    new_reply = Some(build_error_reply(reply, &(RPC_INTERNAL_ERROR, text)));
                    undecided_cause = Some(cause);
                }
            }
            is_changed |= new_reply.is_some();
            replies.push(new_reply.unwrap_or_else(|| reply.get().into()));
        }
        let bytes = is_changed.then(|| join_messages(replies.iter(), is_batch(body)))?;
        Some(OverriddenReply { bytes, undecided_cause })
    }

    /// Returns the payments that the reply `body` accepts. A full node answers a batch in order.
    pub(super) fn parse_reply(&self, body: &[u8]) -> serde_json::Result<Vec<AcceptedPayment>> {
        let mut accepted = Vec::new();
        let reply_count = visit_messages(body, |index, Reply { result }| {
            let transaction = match self.kinds.get(&index) {
                Some(CallKind::Raw(bytes)) => Some(bytes),
                Some(CallKind::Wallet) => None,
                Some(CallKind::Package(transactions)) => {
                    let Some(PackageResult { mut members }) = result.and_then(parse_value) else {
                        return;
                    };
                    return accepted.extend(transactions.iter().filter_map(|bytes| {
                        let PackageMember { txid, error } =
                            members.remove(&Wtxid::hash(bytes).to_string())?;
                        error.is_none().then(|| (txid.into(), Some(bytes.clone())))
                    }));
                }
                _ => return,
            };
            if let Some(result) = result
                && let Some(id) = parse_value::<RpcId>(result).or_else(|| {
                    parse_value(result)
                        .and_then(|WalletResult { txid, hex }| hex.is_none().then_some(txid))
                })
            {
                accepted.push((id.into(), transaction.cloned()));
            }
        })?;
        match reply_count == self.call_count {
            true => Ok(accepted),
            false => Err(serde::de::Error::custom("a call has no reply; give each call an id")),
        }
    }
}
