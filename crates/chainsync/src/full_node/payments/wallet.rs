//! Checks and logs the payments of the full node's wallet, which it reads with the client's credentials.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Txid};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};

use super::calls::CallError;
use super::endpoint::{BufferedBody, Endpoint, run_blocking};
use super::index::{Entry, Index, ReplayState, parse_inputs};
use super::log::PaymentLog;
use super::order::Original;
use super::proxy_error::ProxyError;
use super::record::Payment;
use super::submission::{Failure, retry_until};
use super::waiting::collect_invalid;
use crate::full_node::reply::{HexBytes, RpcError, RpcId, is_conflict_reason, parse_reply};
use crate::full_node::rpc::{RPC_INVALID_ADDRESS_OR_KEY, RpcClient};

/// How long any failure to log a wallet's payment is repeated. Its client cannot repeat the call.
const WALLET_LOG_TIMEOUT: Duration = Duration::from_secs(60);
/// Most payments that are looked up one by one, to avoid a listing of the wallet's coins.
const MAX_LOOKUP_COUNT: usize = 100;
const RPC_WALLET_ERROR: i64 = -4;

#[derive(Deserialize)]
struct WalletTransaction {
    hex: HexBytes<Vec<u8>>,
    timereceived: u64,
    walletconflicts: Vec<RpcId>,
    /// Present once `bumpfee` has replaced it.
    replaced_by_txid: Option<IgnoredAny>,
    /// Present if `bumpfee` has made it.
    replaces_txid: Option<RpcId>,
    /// Negative once a block has had a conflict of it, even after a reorg of that block.
    confirmations: i64,
    details: Vec<WalletDetail>,
}

#[derive(Deserialize)]
struct WalletDetail {
    #[serde(default)]
    abandoned: bool,
}

impl WalletTransaction {
    /// Whether the wallet counts its inputs as spent.
    fn reserves_inputs(&self) -> bool {
        self.confirmations >= 0 && !self.details.iter().any(|detail| detail.abandoned)
    }
}

#[derive(Deserialize)]
struct AcceptanceTest {
    allowed: bool,
    #[serde(default, rename = "reject-reason")]
    reject_reason: String,
}

#[derive(Deserialize)]
struct WalletCoin {
    txid: RpcId,
    vout: u32,
    confirmations: u64,
    /// Whether the wallet selects it by default.
    safe: bool,
}

/// What the full node tells of a payment whose id the wallet has returned.
enum WalletOutcome {
    /// The mempool has it.
    Accepted(Vec<u8>),
    /// The wallet broadcasts, and the mempool has refused or lost it.
    Refused { bytes: Vec<u8>, originals: Vec<Payment> },
    /// The mempool refuses it, and nobody may have asked for its broadcast, or for the replacement of
    /// its conflict. It is logged as replaced, because the wallet keeps it and may submit it again.
    /// `is_acknowledgeable` says that a request for its broadcast is all that it lacks.
    Cancelled { bytes: Vec<u8>, cause: String, is_acknowledgeable: bool },
    /// The mempool lacks it, and the config says that the wallet does not broadcast.
    Withheld,
    /// The mempool lacks it and would accept it, and the wallet may not have submitted it.
    Unknown,
}

fn describe_unknown(id: Txid) -> String {
    format!(
        "the mempool lacks {id}, and the wallet may not have submitted it; if sendrawtransaction \
         refuses it, call abandontransaction before you pay again; set \
         full_node.wallet_broadcast = false if the full node has walletbroadcast=0, and otherwise to true"
    )
}

/// Returns the payments that are acknowledged or parents, will be sent, and are missing from the mempool.
pub(super) fn collect_waiting(index: &Index) -> BTreeSet<Txid> {
    let waiting = index.entries().iter().filter(|(id, it)| {
        it.is_refused
            && !it.precedence.is_replaced
            && !it.state.is_settled()
            && (it.is_acknowledged || index.iter_children(**id).next().is_some())
    });
    let ids = BTreeSet::from_iter(waiting.map(|(id, _)| *id));
    if ids.is_empty() { ids } else { &ids - &collect_invalid(index) }
}

/// Returns another acknowledged payment that a bump would cancel. `ids` are the payment that it
/// names, which spends `inputs`, and the originals of that.
pub(super) fn find_cancelled_by_bump(
    index: &Index,
    ids: &[Txid],
    inputs: &[OutPoint],
) -> Option<Txid> {
    let (entries, conflict_ids) = (index.entries(), index.find_conflicts(ids[0], inputs));
    let replaced_ids =
        index.collect_with_descendants(conflict_ids.into_iter().chain([ids[0]]).collect());
    replaced_ids.into_iter().filter(|id| !ids.contains(id)).find(|id| {
        let Entry { is_acknowledged, precedence, state, .. } = entries[id];
        is_acknowledged
            && !(precedence.is_replaced || precedence.is_void || state == ReplayState::Conflicted)
    })
}

/// Whether the mempool may have a replaced payment. Beyond [`MAX_LOOKUP_COUNT`], the last poll decides.
fn may_have_replaced_payment(rpc: &RpcClient, log: &Mutex<PaymentLog>) -> bool {
    let guard = log.lock();
    let (entries, mut ids) = (guard.index.entries(), guard.index.list_replaced());
    ids.retain(|id| !entries[id].state.is_settled());
    ids.sort_by_cached_key(|id| !entries[id].is_listed);
    ids.truncate(MAX_LOOKUP_COUNT);
    drop(guard);
    !ids.is_empty()
        && !matches!(rpc.fetch_entries_at_tip(&ids), Ok(Some((_, entries))) if entries.iter().all(Option::is_none))
}

impl Endpoint {
    /// Returns an error for the client's calls if its wallet could select the coin of a waiting
    /// payment, or an output of a replaced one. A wallet learns of a payment only from the mempool or a block.
    pub(super) async fn check_wallet_coins(
        &self,
        head: &Parts,
    ) -> Result<Option<CallError>, ProxyError> {
        let not_run = |cause: &dyn ToString| {
            ProxyError::NotRun(format!(
                "cannot list the wallet's coins while a payment waits or is replaced: {}",
                cause.to_string()
            ))
        };
        let coins = match self.list_coins_to_check(head).await {
            Ok(Ok(coins)) => coins,
            // The client's own call fails for the same reason.
            Ok(Err(RpcError::Unauthorized)) => return Ok(None),
            // Another request could end this cause, such as a wallet that is not loaded.
            Ok(Err(RpcError::Refused { code, message, .. })) => return Ok(Some((code, message))),
            Ok(Err(error)) => return Err(not_run(&error)),
            Err(error @ ProxyError::Unavailable(_)) => return Err(error),
            Err(error) => return Err(not_run(&error)),
        };
        if coins.is_empty() {
            return Ok(None);
        }
        let log = self.shared.log.clone();
        Ok(run_blocking(move || {
            let index = &log.lock().index;
            let waiting_ids = collect_waiting(index);
            coins.into_iter().find_map(|WalletCoin { txid, vout, confirmations, safe }| {
                let coin = OutPoint::new(txid.into(), vout);
                if confirmations == 0 && safe && index.is_replaced(&coin.txid) {
                    let text = format!(
                        "the wallet could select {coin}, an output of a replaced payment that the \
                         mempool still has; lock it with lockunspent"
                    );
                    return Some((RPC_WALLET_ERROR, text));
                }
                let id = index.iter_spenders(coin).find(|id| waiting_ids.contains(id))?;
                let text = format!(
                    "the wallet could select {coin}, which the waiting payment {id} spends; lock \
                     it with lockunspent, or replace the payment with sendrawtransaction"
                );
                Some((RPC_WALLET_ERROR, text))
            })
        })
        .await)
    }

    /// Returns the wallet's unspent coins. If it is known to reserve those of each waiting payment,
    /// returns only the unconfirmed ones, or none unless the mempool has a replaced payment.
    async fn list_coins_to_check(
        &self,
        head: &Parts,
    ) -> Result<Result<Vec<WalletCoin>, RpcError>, ProxyError> {
        let log = self.shared.log.clone();
        let waiting_ids = run_blocking(move || {
            let ids = collect_waiting(&log.lock().index);
            Vec::from_iter(ids.into_iter().take(MAX_LOOKUP_COUNT + 1))
        })
        .await;
        let mut needs_listing = waiting_ids.len() > MAX_LOOKUP_COUNT;
        for id in waiting_ids {
            needs_listing = needs_listing
                || !self
                    .fetch_wallet_transaction(head, id)
                    .await?
                    .is_ok_and(|it| it.reserves_inputs());
        }
        if needs_listing {
            return self.call_as_client(head, "listunspent", json!([0])).await;
        }
        let (log, rpc) = (self.shared.log.clone(), self.rpc.clone());
        match run_blocking(move || may_have_replaced_payment(&rpc, &log)).await {
            true => self.call_as_client(head, "listunspent", json!([0, 0])).await,
            false => Ok(Ok(Vec::new())),
        }
    }

    /// Returns an error for a bump of `id` that would cancel another acknowledged payment. The wallet
    /// looks only for the descendants of `id`, and only in itself and the mempool.
    pub(super) async fn check_bump(
        &self,
        head: &Parts,
        id: Txid,
    ) -> Result<Option<CallError>, ProxyError> {
        let not_run = |cause: &dyn ToString| {
            ProxyError::NotRun(format!("cannot check the bump of {id}: {}", cause.to_string()))
        };
        let log = self.shared.log.clone();
        let get_inputs = move || log.lock().index.entries().get(&id).map(|it| it.inputs.clone());
        let (mut ids, mut inputs) =
            (vec![id], run_blocking(get_inputs).await.filter(|it| !it.is_empty()));
        // The wallet is asked only for what the log lacks: the inputs, and then one original at a time.
        loop {
            let mut other_id = None;
            if let Some(inputs) = inputs.clone() {
                let (log, ids) = (self.shared.log.clone(), ids.clone());
                other_id =
                    run_blocking(move || find_cancelled_by_bump(&log.lock().index, &ids, &inputs))
                        .await;
                if other_id.is_none() {
                    return Ok(None);
                }
            }
            let transaction = match self.fetch_wallet_transaction(head, ids[ids.len() - 1]).await {
                Ok(Ok(transaction)) => transaction,
                // The client's own call fails for the same reason.
                Ok(Err(RpcError::Unauthorized)) => return Ok(None),
                Ok(Err(RpcError::Refused { code, message, .. })) => {
                    return Ok(Some((code, message)));
                }
                Ok(Err(error)) => return Err(not_run(&error)),
                Err(error @ ProxyError::Unavailable(_)) => return Err(error),
                Err(error) => return Err(not_run(&error)),
            };
            inputs.get_or_insert_with(|| parse_inputs(&transaction.hex.0));
            match (transaction.replaces_txid.filter(|_| ids.len() < MAX_LOOKUP_COUNT), other_id) {
                (Some(original_id), _) => ids.push(original_id.into()),
                (None, Some(other_id)) => {
                    let text =
                        format!("a bump of {id} would cancel the acknowledged payment {other_id}");
                    return Ok(Some((RPC_WALLET_ERROR, text)));
                }
                (None, None) => {}
            }
        }
    }

    /// Durably cancels those of `ids` that the client's wallet has, before that abandons them.
    pub(super) async fn cancel_abandoned(
        &self,
        head: &Parts,
        ids: BTreeSet<Txid>,
    ) -> Result<(), ProxyError> {
        let not_run = |cause: &dyn ToString| {
            ProxyError::NotRun(format!("cannot cancel an abandoned payment: {}", cause.to_string()))
        };
        let mut wallet_ids = BTreeSet::new();
        for id in ids {
            match self.fetch_wallet_transaction(head, id).await.map_err(|error| not_run(&error))? {
                Ok(_) => _ = wallet_ids.insert(id),
                // The client's own call cannot abandon it.
                Err(
                    RpcError::Unauthorized
                    | RpcError::Refused { code: RPC_INVALID_ADDRESS_OR_KEY, .. },
                ) => {}
                Err(error) => return Err(not_run(&error)),
            }
        }
        if wallet_ids.is_empty() {
            return Ok(());
        }
        let log = self.shared.log.clone();
        run_blocking(move || {
            let mut log = log.lock();
            match log.cancel_replaced(&wallet_ids).map_err(|error| not_run(&error))? {
                true => log.sync_records().map_err(|error| not_run(&error)),
                false => Err(not_run(&"it is no longer replaced")),
            }
        })
        .await
    }

    /// `start_sequence` and `is_broadcasting` are from before the calls that have returned `ids`.
    pub(super) async fn log_wallet_payments(
        &self,
        head: &Parts,
        ids: &[Txid],
        start_sequence: u64,
        mut is_broadcasting: bool,
    ) -> Result<(), String> {
        let (deadline, was_down) = (Instant::now() + WALLET_LOG_TIMEOUT, AtomicBool::new(false));
        let (mut accepted, mut all_originals, mut failure) = (Vec::new(), Vec::new(), None);
        for id in ids {
            let fetch_outcome = || self.fetch_wallet_outcome(head, *id, is_broadcasting, &was_down);
            let bytes = match retry_until(deadline, |_| true, fetch_outcome).await? {
                WalletOutcome::Accepted(bytes) => {
                    is_broadcasting = true;
                    self.shared.gate.record_broadcast();
                    Some(bytes)
                }
                WalletOutcome::Refused { bytes, originals } => {
                    let originals = originals.into_iter().filter(|it| !ids.contains(&it.id));
                    all_originals.extend(originals.map(Original::from));
                    Some(bytes)
                }
                WalletOutcome::Withheld => None,
                WalletOutcome::Cancelled { bytes, cause, is_acknowledgeable } => {
                    let payment = Payment { id: *id, bytes };
                    all_originals.push(Original { payment, is_acknowledgeable });
                    failure = Some(cause);
                    continue;
                }
                WalletOutcome::Unknown => {
                    failure = Some(describe_unknown(*id));
                    None
                }
            };
            accepted.push((*id, bytes));
        }
        let inputs = accepted.iter().flat_map(|it| &it.1).flat_map(|it| parse_inputs(it)).collect();
        let guard = Arc::new(self.shared.input_locks.lock_inputs(inputs).await);
        let accepted = Arc::new(accepted);
        let log_payments = || {
            self.log_payments(accepted.clone(), &all_originals, guard.clone(), start_sequence, true)
        };
        let [_, orphan_ids] = retry_until(deadline, |_| true, log_payments).await?;
        drop(guard);
        self.check_orphans(orphan_ids, start_sequence).await?;
        failure.map_or(Ok(()), Err)
    }

    /// A wallet also returns the id of a payment that the mempool has refused, and keeps that.
    /// `was_down` says that a restart may explain why the mempool lacks it.
    async fn fetch_wallet_outcome(
        &self,
        head: &Parts,
        id: Txid,
        is_broadcasting: bool,
        was_down: &AtomicBool,
    ) -> Result<WalletOutcome, Failure> {
        let rpc = self.rpc.clone();
        let result = run_blocking(move || rpc.fetch_transaction(&id.to_string())).await;
        was_down.fetch_or(result.as_ref().is_err_and(|error| !error.is_transient()), Relaxed);
        if let Some(bytes) = result? {
            return Ok(WalletOutcome::Accepted(bytes));
        }
        if self.shared.wallet_broadcast == Some(false) {
            return Ok(WalletOutcome::Withheld);
        }
        let transaction = self.fetch_wallet_transaction(head, id).await??;
        let parameters = json!([[hex::encode(&transaction.hex.0)], 0]);
        let [AcceptanceTest { allowed, reject_reason }] =
            self.call_as_client(head, "testmempoolaccept", parameters).await??;
        if allowed && !(is_broadcasting && was_down.load(Relaxed)) {
            return Ok(WalletOutcome::Unknown);
        }
        if transaction.replaces_txid.is_none() && is_conflict_reason(&reject_reason) {
            let cause = format!(
                "another payment has spent a coin of {id}; if sendrawtransaction refuses it, call \
                 abandontransaction before you pay again"
            );
            return Ok(WalletOutcome::Cancelled {
                bytes: transaction.hex.0,
                cause,
                is_acknowledgeable: false,
            });
        }
        if !is_broadcasting && transaction.confirmations <= 0 {
            return Ok(WalletOutcome::Cancelled {
                bytes: transaction.hex.0,
                cause: describe_unknown(id),
                // The log may lack the original of a bump, which would then count as later.
                is_acknowledgeable: transaction.replaces_txid.is_none(),
            });
        }
        // The mempool may keep an original that the log lacks, and that must not count as later.
        let mut originals = Vec::new();
        for id in transaction.walletconflicts.into_iter().map(Txid::from) {
            let conflict = self.fetch_wallet_transaction(head, id).await??;
            if conflict.replaced_by_txid.is_some()
                || conflict.timereceived < transaction.timereceived
            {
                originals.push(Payment { id, bytes: conflict.hex.0 });
            }
        }
        Ok(WalletOutcome::Refused { bytes: transaction.hex.0, originals })
    }

    async fn fetch_wallet_transaction(
        &self,
        head: &Parts,
        id: Txid,
    ) -> Result<Result<WalletTransaction, RpcError>, ProxyError> {
        self.call_as_client(head, "gettransaction", json!([id.to_string()])).await
    }

    /// Makes a call with the client's wallet and credentials.
    async fn call_as_client<T: DeserializeOwned>(
        &self,
        head: &Parts,
        method: &'static str,
        parameters: Value,
    ) -> Result<Result<T, RpcError>, ProxyError> {
        let call = json!({ "id": 0, "method": method, "params": parameters }).to_string();
        let (head, body) = self.send_request(head, call.into()).await?.into_parts();
        let mut reply = BufferedBody::default();
        self.read_body(body, &mut reply, 0).await?;
        Ok(parse_reply(method, head.status.as_u16(), &reply.bytes))
    }
}
