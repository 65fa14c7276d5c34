//! Refuses a call before the full node runs it, if its payment could not be logged, would never be
//! sent, or could cancel a logged payment by accident.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use chainsync_core::Chain;
use tokio::sync::OwnedSemaphorePermit;

use super::calls::{CallError, CallKind, PaymentCalls, RPC_VERIFY_REJECTED, RefusalPolicy};
use super::endpoint::{Endpoint, RETRY_DELAY, WALLET_PERMIT_COUNT, run_blocking};
use super::index::{Index, collect_reachable, compute_entry_bytes, parse_inputs};
use super::input_locks::InputGuard;
use super::log::{FILE_NAME, LogError, PaymentLog};
use super::proxy_error::ProxyError;
use super::waiting::decide_refusal_policy;
use super::{Shared, TrackError};
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{RPC_INVALID_ADDRESS_OR_KEY, RpcClient};

/// Longest wait for the replay, for other payments of the wallet, or for an overloaded full node.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// The log must have room for a wallet's payment with this many inputs.
const WALLET_INPUT_COUNT: usize = 20;
const NOT_REPLAYED_TEXT: &str = "the logged payments are being returned to the mempool, or the \
    full node is still connecting the blocks that it has lost";

/// The errors that answer calls instead of the full node, by the index of the call.
pub(super) type Refusals = BTreeMap<usize, CallError>;

/// The state in which the calls of one part may run.
pub(super) struct Admission {
    /// Has the inputs of their transactions.
    pub(super) guard: InputGuard,
    /// Must be held until the wallet has answered their payments.
    pub(super) wallet_permit: Option<OwnedSemaphorePermit>,
    /// For those of their payments that the log has.
    pub(super) refusal_policies: HashMap<Txid, RefusalPolicy>,
    /// The payments that they may abandon, and that would return with a cancelled ancestor.
    pub(super) abandoned_ids: BTreeSet<Txid>,
}

/// Where the calls are in a request that has several parts.
#[derive(Clone, Debug, Default)]
pub(super) struct PartContext {
    /// The index after their last.
    pub(super) end_index: usize,
    /// The result of [`PaymentCalls::index_last_spends`] for the request.
    pub(super) last_indices: Arc<HashMap<OutPoint, usize>>,
}

impl PartContext {
    /// Whether a call of a later part spends `input`.
    pub(super) fn is_spent_later(&self, input: &OutPoint) -> bool {
        self.last_indices.get(input).is_some_and(|it| *it >= self.end_index)
    }
}

/// How much the calls depend on the mempool having each current payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Dependence {
    #[default]
    None,
    /// The full node would refuse a child, which loses nothing.
    Parent,
    /// The full node would accept a conflict without comparing the two.
    Conflict,
}

/// What the log alone says about the calls.
#[derive(Debug, Default)]
pub(super) struct Review {
    pub(super) refusals: Refusals,
    /// The index of a call, and a replaced payment whose output it spends.
    pub(super) replaced_parents: Vec<(usize, Txid)>,
    /// See [`Admission::abandoned_ids`].
    pub(super) abandoned_ids: BTreeSet<Txid>,
    dependence: Dependence,
    added_bytes: usize,
}

pub(super) fn compute_id(chain: &dyn Chain, bytes: &[u8]) -> Txid {
    Txid::from_byte_array(chain.compute_transaction_id(bytes).unwrap_or_default())
}

/// Whether `id` is replaced because it or an ancestor is cancelled.
fn has_cancelled_ancestor(index: &Index, id: Txid) -> bool {
    let get_replaced = |id: &Txid| index.entries().get(id).filter(|it| it.precedence.is_replaced);
    let iter_parents =
        |id| get_replaced(&id).into_iter().flat_map(|it| &it.inputs).map(|it| it.txid);
    collect_reachable(vec![id], iter_parents)
        .iter()
        .filter_map(get_replaced)
        .any(|it| it.is_cancelled)
}

pub(super) fn review_calls(
    index: &Index,
    calls: &PaymentCalls,
    context: &PartContext,
    compute_id: impl Fn(&[u8]) -> Txid,
) -> Review {
    let (mut review, mut sent_ids, entries) = (Review::default(), HashSet::new(), index.entries());
    for (&call_index, kind) in calls.kinds() {
        match kind {
            CallKind::Raw(_) | CallKind::Package(_) => {}
            CallKind::Abandonment(id) => {
                // A wallet also abandons the descendants, and a block can undo a replacement.
                let mut ids = index.collect_with_descendants(vec![*id]);
                ids.retain(|id| entries.get(id).is_some_and(|it| !it.is_cancelled));
                if let Some(id) = ids.iter().copied().find(|id| !has_cancelled_ancestor(index, *id))
                {
                    let text = match index.is_replaced(&id) {
                        true => format!("{id} may be sent until its replacement is committed"),
                        false => format!("{id} is logged and will be sent; replace it instead"),
                    };
                    review.refusals.insert(call_index, (RPC_INVALID_ADDRESS_OR_KEY, text));
                } else {
                    review.abandoned_ids.extend(ids);
                }
            }
            CallKind::Wallet | CallKind::Selection | CallKind::Listing => {
                let bytes = compute_entry_bytes(&[OutPoint::null(); WALLET_INPUT_COUNT]);
                review.added_bytes += usize::from(*kind == CallKind::Wallet) * bytes;
                review.dependence = Dependence::Conflict;
            }
        }
    }
    for (call_index, bytes) in calls.iter_transactions() {
        let (id, inputs) = (compute_id(bytes), parse_inputs(bytes));
        let conflict_ids = index.find_conflicts(id, &inputs);
        // A batch that is sent again must not revive what it has replaced itself.
        if index.is_replaced(&id) && inputs.iter().any(|input| context.is_spent_later(input)) {
            let text = format!("{id} is replaced, and a later call of this batch spends its input");
            review.refusals.insert(call_index, (RPC_VERIFY_REJECTED, text));
            continue;
        }
        let parent_ids = inputs.iter().map(|it| it.txid).filter(|it| entries.contains_key(it));
        let parent_ids = Vec::from_iter(parent_ids.filter(|it| !sent_ids.contains(it)));
        let replaced_ids = parent_ids.iter().filter(|it| index.is_replaced(it));
        review.replaced_parents.extend(replaced_ids.map(|it| (call_index, *it)));
        review.dependence = review.dependence.max(match (conflict_ids.len(), parent_ids.len()) {
            (0, 0) => Dependence::None,
            (0, _) => Dependence::Parent,
            _ => Dependence::Conflict,
        });
        review.added_bytes +=
            usize::from(!entries.contains_key(&id)) * compute_entry_bytes(&inputs);
        sent_ids.insert(id);
    }
    review
}

/// Fails if a record of `added_bytes` would.
fn check_room(log: &mut PaymentLog, added_bytes: usize) -> Result<(), TrackError> {
    if let Some(failure) = &log.write_failure {
        return Err(TrackError::Log(std::io::Error::other(failure.clone()).into()));
    }
    log.reserve_memory(added_bytes)?;
    Ok(log.reserve_memory(0)?)
}

/// Only the logged bytes of a payment are acknowledged again.
fn find_refusal_policy(
    log: &mut PaymentLog,
    id: Txid,
    bytes: &[u8],
) -> Result<Option<RefusalPolicy>, LogError> {
    let Some(mut policy) = decide_refusal_policy(&log.index, id) else { return Ok(None) };
    if !policy.acknowledged_codes.is_empty()
        && log.read_stored_payment(id)?.is_none_or(|it| it.bytes != bytes)
    {
        policy.acknowledged_codes = &[];
    }
    Ok(Some(policy))
}

/// Returns `None` until the replay has ended. That needs the inputs of `guard`.
fn check_calls(
    Shared { log, gate, reader, ancestors, .. }: &Shared,
    rpc: &RpcClient,
    calls: &PaymentCalls,
    context: &PartContext,
    guard: InputGuard,
) -> Result<Option<(Admission, Refusals)>, TrackError> {
    let (mut log, has_wallet_call) = (log.lock(), calls.count_kind(&CallKind::Wallet) > 0);
    let Review { mut refusals, replaced_parents, abandoned_ids, dependence, added_bytes } =
        review_calls(&log.index, calls, context, |bytes| compute_id(&*reader.chain, bytes));
    if has_wallet_call || calls.iter_transactions().next().is_some() {
        check_room(&mut log, added_bytes)?;
    }
    let mut refusal_policies = HashMap::new();
    for (_, bytes) in calls.iter_transactions() {
        let id = compute_id(&*reader.chain, bytes);
        refusal_policies.extend(find_refusal_policy(&mut log, id, bytes)?.map(|it| (id, it)));
    }
    drop(log);
    let is_replayed = match dependence {
        Dependence::None => true,
        Dependence::Parent => gate.is_open(),
        Dependence::Conflict => gate.verify_open(rpc)?,
    };
    if !is_replayed {
        return Ok(None);
    }
    if has_wallet_call {
        ancestors.check_lookup(rpc)?;
    }
    // Otherwise a block has the parent, or the full node refuses the child.
    for (index, parent_id) in replaced_parents {
        if rpc.fetch_mempool_entry(&parent_id.to_string())?.is_some() {
            let text =
                format!("it spends an output of {parent_id}, which is replaced in {FILE_NAME}");
            refusals.insert(index, (RPC_VERIFY_REJECTED, text));
        }
    }
    Ok(Some((Admission { guard, wallet_permit: None, refusal_policies, abandoned_ids }, refusals)))
}

impl Endpoint {
    /// The wait is short, because a client that has left must find its payment in the wallet.
    async fn acquire_wallet_permit(
        &self,
        calls: &PaymentCalls,
        start: Instant,
    ) -> Result<Option<OwnedSemaphorePermit>, ProxyError> {
        if calls.count_kind(&CallKind::Wallet) == 0 {
            return Ok(None);
        }
        let count = if calls.has_racing_send() { WALLET_PERMIT_COUNT } else { 1 };
        let permit = self.wallet_permits.clone().acquire_many_owned(count);
        match tokio::time::timeout_at((start + ADMISSION_TIMEOUT).into(), permit).await {
            Ok(permit) => Ok(permit.ok()),
            Err(_) => Err(ProxyError::NotRun("other payments of a wallet are running".into())),
        }
    }

    /// Locks the inputs of `calls`, and returns those calls that the full node must not get.
    pub(super) async fn admit_calls(
        &self,
        calls: &Arc<PaymentCalls>,
        context: &PartContext,
    ) -> Result<(Admission, Refusals), ProxyError> {
        let (start, part) = (Instant::now(), calls);
        loop {
            let guard = self.shared.input_locks.lock_inputs(calls.list_inputs()).await;
            let (shared, rpc, calls, context) =
                (self.shared.clone(), self.rpc.clone(), calls.clone(), context.clone());
            let error =
                match run_blocking(move || check_calls(&shared, &rpc, &calls, &context, guard))
                    .await
                {
                    Ok(Some((admission, refusals))) => {
                        let wallet_permit = self.acquire_wallet_permit(part, start).await?;
                        return Ok((Admission { wallet_permit, ..admission }, refusals));
                    }
                    Ok(None) => ProxyError::Unavailable(NOT_REPLAYED_TEXT.into()),
                    Err(error) if error.is_transient() => ProxyError::NotRun(error.to_string()),
                    Err(
                        error
                        @ TrackError::Rpc(RpcError::Unreachable(_) | RpcError::Refused { .. }),
                    ) => {
                        return Err(ProxyError::Unavailable(error.to_string()));
                    }
                    Err(error) => return Err(ProxyError::NotRun(error.to_string())),
                };
            if start.elapsed() > ADMISSION_TIMEOUT {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
