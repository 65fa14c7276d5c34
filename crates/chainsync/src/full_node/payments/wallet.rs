//! Checks and logs the payments of the full node's wallet, which it reads with the client's credentials.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Txid};
use hyper::http::request::Parts;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};

use super::calls::CallError;
use super::endpoint::{BufferedBody, Endpoint, run_blocking};
use super::index::{Index, parse_inputs};
use super::proxy_error::ProxyError;
use super::record::Payment;
use super::submission::{Failure, retry_until};
use crate::full_node::reply::{HexBytes, RpcError, RpcId, parse_reply};
use crate::full_node::rpc::RPC_INVALID_ADDRESS_OR_KEY;

/// How long any failure to log a wallet's payment is repeated. Its client cannot repeat the call.
const WALLET_LOG_TIMEOUT: Duration = Duration::from_secs(60);
/// Most waiting payments that are looked up one by one, to avoid a listing of the wallet's coins.
const MAX_LOOKUP_COUNT: usize = 100;
const RPC_WALLET_ERROR: i64 = -4;

#[derive(Deserialize)]
struct WalletTransaction {
    hex: HexBytes<Vec<u8>>,
    timereceived: u64,
    walletconflicts: Vec<RpcId>,
    /// Present once `bumpfee` has replaced it.
    replaced_by_txid: Option<IgnoredAny>,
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
}

#[derive(Deserialize)]
struct WalletCoin {
    txid: RpcId,
    vout: u32,
}

/// What the full node tells of a payment whose id the wallet has returned.
enum WalletOutcome {
    /// The mempool has accepted or refused it.
    Submitted { bytes: Vec<u8>, originals: Vec<Payment> },
    /// The mempool lacks it, and the config says that the wallet does not broadcast.
    Withheld,
    /// The mempool lacks it and would accept it. Either its refusal has ended, or the config is wrong.
    Unknown,
}

/// Whether `id` is acknowledged or a parent, will be sent, and is missing from the mempool.
fn is_waiting(index: &Index, id: Txid) -> bool {
    index.entries().get(&id).is_some_and(|it| {
        it.is_refused
            && !it.precedence.is_replaced
            && !it.state.is_settled()
            && (it.is_acknowledged || index.iter_children(id).next().is_some())
    })
}

impl Endpoint {
    /// Returns an error for the client's calls if its wallet could select the coin of a waiting
    /// payment. A wallet learns of a payment only from the mempool or a block.
    pub(super) async fn check_wallet_coins(
        &self,
        head: &Parts,
    ) -> Result<Option<CallError>, ProxyError> {
        let not_run = |cause: &dyn ToString| {
            ProxyError::NotRun(format!(
                "cannot list the wallet's coins while a payment waits: {}",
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
            coins.into_iter().find_map(|WalletCoin { txid, vout }| {
                let coin = OutPoint::new(txid.into(), vout);
                let id = index.iter_spenders(coin).find(|id| is_waiting(index, *id))?;
                let text = format!(
                    "the wallet could select {coin}, which the waiting payment {id} spends; lock \
                     it with lockunspent, or replace the payment with sendrawtransaction"
                );
                Some((RPC_WALLET_ERROR, text))
            })
        })
        .await)
    }

    /// Returns the wallet's unspent coins, or none if it is known to reserve those of each waiting payment.
    async fn list_coins_to_check(
        &self,
        head: &Parts,
    ) -> Result<Result<Vec<WalletCoin>, RpcError>, ProxyError> {
        let log = self.shared.log.clone();
        let waiting_ids = run_blocking(move || {
            let index = &log.lock().index;
            let refused = index.entries().iter().filter(|it| it.1.is_refused);
            let ids = refused.map(|it| *it.0).filter(|id| is_waiting(index, *id));
            Vec::from_iter(ids.take(MAX_LOOKUP_COUNT + 1))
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
        match needs_listing {
            true => self.call_as_client(head, "listunspent", json!([0])).await,
            false => Ok(Ok(Vec::new())),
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

    /// `start_sequence` is from before the calls that have returned `ids`.
    pub(super) async fn log_wallet_payments(
        &self,
        head: &Parts,
        ids: &[Txid],
        start_sequence: u64,
    ) -> Result<(), String> {
        let (deadline, was_down) = (Instant::now() + WALLET_LOG_TIMEOUT, AtomicBool::new(false));
        let (mut accepted, mut all_originals, mut unknown_id) = (Vec::new(), Vec::new(), None);
        for id in ids {
            let fetch_outcome = || self.fetch_wallet_outcome(head, *id, &was_down);
            let bytes = match retry_until(deadline, |_| true, fetch_outcome).await? {
                WalletOutcome::Submitted { bytes, originals } => {
                    all_originals.extend(originals.into_iter().filter(|it| !ids.contains(&it.id)));
                    Some(bytes)
                }
                WalletOutcome::Withheld => None,
                WalletOutcome::Unknown => {
                    unknown_id = Some(id);
                    None
                }
            };
            accepted.push((*id, bytes));
        }
        let inputs = accepted.iter().flat_map(|it| &it.1).flat_map(|it| parse_inputs(it)).collect();
        let guard = Arc::new(self.shared.input_locks.lock_inputs(inputs).await);
        let accepted = Arc::new(accepted);
        let log_payments = || {
            self.log_payments(accepted.clone(), &all_originals, guard.clone(), Some(start_sequence))
        };
        retry_until(deadline, |_| true, log_payments).await?;
        unknown_id.map_or(Ok(()), |id| {
            Err(format!(
                "the mempool lacks {id} and would accept it; if the full node has walletbroadcast=0, \
                 set full_node.wallet_broadcast = false"
            ))
        })
    }

    /// A wallet also returns the id of a payment that the mempool has refused, and keeps that.
    /// `was_down` says that a restart may explain why the mempool lacks it.
    async fn fetch_wallet_outcome(
        &self,
        head: &Parts,
        id: Txid,
        was_down: &AtomicBool,
    ) -> Result<WalletOutcome, Failure> {
        let rpc = self.rpc.clone();
        let result = run_blocking(move || rpc.fetch_transaction(&id.to_string())).await;
        was_down.fetch_or(result.as_ref().is_err_and(|error| !error.is_transient()), Relaxed);
        if let Some(bytes) = result? {
            return Ok(WalletOutcome::Submitted { bytes, originals: Vec::new() });
        }
        if !self.shared.wallet_broadcast {
            return Ok(WalletOutcome::Withheld);
        }
        let transaction = self.fetch_wallet_transaction(head, id).await??;
        let parameters = json!([[hex::encode(&transaction.hex.0)], 0]);
        let [AcceptanceTest { allowed }] =
            self.call_as_client(head, "testmempoolaccept", parameters).await??;
        if allowed && !was_down.load(Relaxed) {
            return Ok(WalletOutcome::Unknown);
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
        Ok(WalletOutcome::Submitted { bytes: transaction.hex.0, originals })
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
