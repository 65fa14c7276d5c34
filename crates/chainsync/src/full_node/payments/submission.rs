//! Passes the calls that send payments to the full node, and logs those that it accepts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::Txid;
use bytes::Bytes;
use hyper::header::CONTENT_LENGTH;
use hyper::http::request::Parts;
use hyper::{Response, StatusCode};
use serde_json::value::RawValue;

use super::TrackError;
use super::admission::{Admission, PartContext, Refusals, compute_id};
use super::ancestors::PreparedPayments;
use super::calls::{
    AcceptedPayment, CallKind, OverriddenReply, PaymentCalls, RPC_INTERNAL_ERROR, RefusalPolicy,
    build_error_reply, is_batch, is_wallet_lock, join_messages, split_messages,
};
use super::endpoint::{
    BufferedBody, Endpoint, REPLY_BYTES_PER_CALL, RETRY_DELAY, build_json_response, run_blocking,
};
use super::input_locks::InputGuard;
use super::log::FILE_NAME;
use super::mempool_file::purge_conflicts;
use super::order::Original;
use super::originals::BatchOriginals;
use super::proxy_error::ProxyError;

/// Longest wait for the reply to a request that has locked inputs, plus the time for each call.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
const REPLY_TIMEOUT_PER_CALL: Duration = Duration::from_millis(10);
/// How long a transient failure to log a transaction is repeated. Its client can send it again.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);
/// A wallet's payment that has waited this long for any reason is not passed on. Its client may have
/// left, found no payment in the wallet, and paid again.
const MAX_WALLET_DELAY: Duration = Duration::from_secs(8);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// What the parts of a request that have run mean for the next.
struct BatchState {
    originals: BatchOriginals,
    /// Whether the full node may have accepted a transaction that the log lacks. A later part could
    /// replace that without a trace.
    has_unlogged_payment: bool,
    /// The arrival of the request, plus the time that the full node has taken for its parts.
    waiting_since: Instant,
}

impl BatchState {
    fn new(waiting_since: Instant) -> Self {
        Self { originals: BatchOriginals::default(), has_unlogged_payment: false, waiting_since }
    }
}

/// Why an attempt to log payments has failed.
pub(super) struct Failure {
    cause: String,
    is_transient: bool,
}

impl<T: ToString> From<T> for Failure {
    fn from(cause: T) -> Self {
        Self { cause: cause.to_string(), is_transient: false }
    }
}

/// Repeats `attempt` until `deadline`, while its failure `is_retried`.
pub(super) async fn retry_until<T, F: Future<Output = Result<T, Failure>>>(
    deadline: Instant,
    is_retried: fn(&Failure) -> bool,
    mut attempt: impl FnMut() -> F,
) -> Result<T, String> {
    let mut delay = RETRY_DELAY;
    loop {
        match attempt().await {
            Err(failure) if is_retried(&failure) && Instant::now() < deadline => {}
            result => return result.map_err(|failure| failure.cause),
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}

impl Endpoint {
    /// Runs the parts of a request in order. See [`PaymentCalls::list_parts`].
    pub(super) async fn submit_calls(
        &self,
        head: &Parts,
        body: Bytes,
        calls: Arc<PaymentCalls>,
        arrival_time: Instant,
    ) -> Result<Response<BufferedBody>, ProxyError> {
        let parts = calls.list_parts();
        let mut batch = BatchState::new(arrival_time);
        if parts.len() == 1 {
            return self.submit_part(head, body, calls, &PartContext::default(), &mut batch).await;
        }
        let mut output = BufferedBody::default();
        self.reserve_memory(&mut output.reservation, calls.call_count() * REPLY_BYTES_PER_CALL)
            .await?;
        let last_indices = Arc::new(calls.index_last_spends());
        drop(calls);
        let messages = split_messages(&body).map_err(ProxyError::malformed)?;
        let (mut replies, mut is_repeatable) = (Vec::<String>::new(), true);
        for part in parts {
            let part_body = join_messages(messages[part.clone()].iter().map(|it| it.get()), true);
            let calls = PaymentCalls::parse_request(&part_body).map_err(ProxyError::malformed)?;
            let context = PartContext { end_index: part.end, last_indices: last_indices.clone() };
            let (is_idempotent, calls) = (calls.is_idempotent(), Arc::new(calls));
            let result = match batch.has_unlogged_payment {
                true => Err(ProxyError::NotRun("an earlier transaction is not logged".into())),
                false => {
                    self.submit_part(head, part_body.into(), calls.clone(), &context, &mut batch)
                        .await
                }
            };
            batch.originals.add_calls(&*self.shared.reader.chain, &calls, &context);
            let error = match result {
                Ok(response) if response.status() == StatusCode::OK => {
                    is_repeatable &= is_idempotent;
                    match self
                        .append_replies(&response.body().bytes, &mut replies, &mut output)
                        .await
                    {
                        Ok(()) => continue,
                        Err(error) => error,
                    }
                }
                Err(error) if error.get_status() == StatusCode::BAD_GATEWAY => error,
                result if part.start == 0 => return result,
                Ok(response) => {
                    ProxyError::NotRun(format!("it answers with status {}", response.status()))
                }
                Err(ProxyError::Unavailable(cause)) => ProxyError::NotRun(cause),
                Err(error) => error,
            };
            if error.get_status() == StatusCode::BAD_GATEWAY {
                if let Some(message) = messages[part.end..].iter().find(|it| is_wallet_lock(it)) {
                    self.lock_wallet(head, message).await;
                }
                return Err(error);
            } else if is_repeatable {
                return Err(error);
            }
            // The results of the calls that have run must reach the client, or it would repeat them.
            let errors = [error, ProxyError::NotRun("an earlier call has failed".into())]
                .map(|error| (RPC_INTERNAL_ERROR, error.to_string()));
            for (index, message) in messages.iter().enumerate().skip(part.start) {
                let reply = match is_wallet_lock(message) {
                    true => self.lock_wallet(head, message).await,
                    false => None,
                };
                let error = &errors[usize::from(index >= part.end)];
                replies.push(reply.unwrap_or_else(|| build_error_reply(message, error)));
            }
            break;
        }
        output.bytes = join_messages(replies.iter(), true);
        Ok(build_json_response(output, true))
    }

    /// Appends the batch `body` to `replies`, whose memory `output` reserves.
    async fn append_replies(
        &self,
        body: &[u8],
        replies: &mut Vec<String>,
        output: &mut BufferedBody,
    ) -> Result<(), ProxyError> {
        let messages = split_messages(body).map_err(ProxyError::no_reply)?;
        replies.extend(messages.iter().map(|reply| reply.get().into()));
        let Some(reservation) = &output.reservation else { return Ok(()) };
        let bytes = reservation.bytes() + 2 * body.len();
        self.reserve_memory(&mut output.reservation, bytes).await.map_err(ProxyError::no_reply)
    }

    /// Runs the `walletlock` of a batch that ends early, because a full node would have run it.
    /// Returns its reply.
    async fn lock_wallet(&self, head: &Parts, message: &RawValue) -> Option<String> {
        let exchange = async {
            let response = self.send_request(head, message.get().to_owned().into()).await.ok()?;
            let mut reply = BufferedBody::default();
            self.read_body(response.into_body(), &mut reply, 0).await.ok()?;
            Some(split_messages(&reply.bytes).ok()?.pop()?.get().into())
        };
        tokio::time::timeout(REPLY_TIMEOUT, exchange).await.ok()?
    }

    /// Answers the calls that the admission refuses, and runs the others.
    async fn submit_part(
        &self,
        head: &Parts,
        body: Bytes,
        calls: Arc<PaymentCalls>,
        context: &PartContext,
        batch: &mut BatchState,
    ) -> Result<Response<BufferedBody>, ProxyError> {
        let mut reply = BufferedBody::default();
        self.reserve_memory(&mut reply.reservation, calls.call_count() * REPLY_BYTES_PER_CALL)
            .await?;
        let (admission, mut refusals) = self.admit_calls(&calls, context).await?;
        if calls.kinds().values().any(CallKind::selects_coins)
            && let Some(error) = self.check_wallet_coins(head).await?
        {
            let wallet_calls = calls.kinds().iter().filter(|it| it.1.selects_coins());
            refusals.extend(wallet_calls.map(|(index, _)| (*index, error.clone())));
        }
        for (index, id) in calls.bumps() {
            refusals.extend(self.check_bump(head, *id).await?.map(|error| (*index, error)));
        }
        if refusals.is_empty() {
            return self.run_calls(head, body, &calls, admission, batch, reply).await;
        }
        let messages = split_messages(&body).map_err(ProxyError::malformed)?;
        if refusals.len() < messages.len() {
            let admitted = messages.iter().enumerate().filter(|it| !refusals.contains_key(&it.0));
            let body = join_messages(admitted.map(|it| it.1.get()), true);
            let calls = PaymentCalls::parse_request(&body).map_err(ProxyError::malformed)?;
            let response =
                self.run_calls(head, body.into(), &calls, admission, batch, reply).await?;
            if response.status() != StatusCode::OK {
                return Ok(response);
            }
            reply = response.into_body();
        }
        reply.bytes = insert_refusals(&body, &reply.bytes, &refusals)?;
        Ok(build_json_response(reply, is_batch(&body)))
    }

    async fn run_calls(
        &self,
        head: &Parts,
        body: Bytes,
        calls: &PaymentCalls,
        Admission { guard, wallet_permit, refusal_policies, abandoned_ids }: Admission,
        batch: &mut BatchState,
        mut reply: BufferedBody,
    ) -> Result<Response<BufferedBody>, ProxyError> {
        self.cancel_abandoned(head, abandoned_ids).await?;
        let _registration = self.shared.commit_barrier.register_request();
        let is_broadcasting =
            self.shared.wallet_broadcast.unwrap_or_else(|| self.shared.gate.has_seen_broadcast());
        let (start_sequence, count) = (self.writer.get_sequence(), calls.call_count());
        let (has_wallet_call, sent_at) = (calls.count_kind(&CallKind::Wallet) > 0, Instant::now());
        if has_wallet_call && sent_at - batch.waiting_since > MAX_WALLET_DELAY {
            return Err(ProxyError::NotRun(format!("it has waited for over {MAX_WALLET_DELAY:?}")));
        }
        let exchange = async {
            let _wallet_permit = wallet_permit;
            let (head, body) = self.send_request(head, body).await?.into_parts();
            let result = self.read_body(body, &mut reply, count * REPLY_BYTES_PER_CALL).await;
            result.map(|()| head).map_err(ProxyError::no_reply)
        };
        let mut reply_head = match calls.iter_transactions().next() {
            Some(_) => {
                let timeout = REPLY_TIMEOUT + REPLY_TIMEOUT_PER_CALL * count as u32;
                tokio::time::timeout(timeout, exchange).await.map_err(ProxyError::no_reply)??
            }
            None => exchange.await?,
        };
        batch.waiting_since += sent_at.elapsed();
        let find_policy = |bytes: &[u8]| {
            refusal_policies.get(&compute_id(&*self.shared.reader.chain, bytes)).copied()
        };
        if !refusal_policies.is_empty()
            && let Some(OverriddenReply { bytes, undecided_cause }) =
                calls.override_refusals(&reply.bytes, find_policy)
        {
            if let Some(cause) = undecided_cause.filter(|_| !is_batch(&bytes)) {
                return Err(ProxyError::NotLogged(cause));
            }
            (reply.bytes, reply_head.status) = (bytes, StatusCode::OK);
            reply_head.headers.remove(CONTENT_LENGTH);
        }
        if reply_head.status != StatusCode::OK {
            return Ok(Response::from_parts(reply_head, reply));
        }
        let accepted = calls.parse_reply(&reply.bytes).map_err(ProxyError::no_reply)?;
        let originals = batch.originals.take_conflicts(&accepted);
        let originals = Vec::from_iter(originals.into_iter().map(Original::from));
        if has_wallet_call {
            let ids = Vec::from_iter(accepted.iter().map(|it| it.0));
            if let Err(cause) =
                self.log_wallet_payments(head, &ids, start_sequence, is_broadcasting).await
            {
                let ids = Vec::from_iter(ids.iter().map(Txid::to_string)).join(", ");
                let error = ProxyError::WalletNotLogged { ids, cause };
                tracing::error!(%error, "cannot log the payments of a request");
                return Err(error);
            }
        } else if let Err(cause) = self
            .log_transactions(accepted, &originals, &refusal_policies, guard, start_sequence)
            .await
        {
            let error = ProxyError::NotLogged(cause);
            if calls.is_idempotent() {
                return Err(error);
            }
            // The results of the other calls must reach the client, or it would repeat them.
            tracing::warn!(%error, "cannot log the payments of a request");
            batch.has_unlogged_payment = true;
            let result = calls.withhold_acknowledgments(&reply.bytes, &error.to_string());
            reply.bytes = result.map_err(ProxyError::no_reply)?;
            reply_head.headers.remove(CONTENT_LENGTH);
        }
        Ok(Response::from_parts(reply_head, reply))
    }

    /// Logs `accepted`, their ancestors and `originals`. Returns the ids that the full node lacks, and those
    /// with a replaced ancestor.
    pub(super) async fn log_payments(
        &self,
        accepted: Arc<Vec<AcceptedPayment>>,
        originals: &[Original],
        guard: Arc<InputGuard>,
        start_sequence: u64,
        was_unlocked: bool,
    ) -> Result<[Vec<Txid>; 2], Failure> {
        let (rpc, shared) = (self.rpc.clone(), self.shared.clone());
        let prepare = move || shared.ancestors.prepare_payments(&rpc, &accepted, &guard);
        let PreparedPayments { mut acknowledgment, missing_ids } = run_blocking(prepare)
            .await
            .map_err(|error| Failure { is_transient: error.is_transient(), ..error.into() })?;
        (acknowledgment.start_sequence, acknowledgment.was_unlocked) =
            (start_sequence, was_unlocked);
        acknowledgment.originals = originals.to_vec();
        let ids = Vec::from_iter(acknowledgment.payments.iter().map(|it| it.payment.id));
        let (orphan_ids, has_conflict) = self.writer.write_batch(acknowledgment).await?;
        if has_conflict {
            let (rpc, log) = (self.rpc.clone(), self.shared.log.clone());
            let purge = |ids| run_blocking(move || purge_conflicts(&rpc, &log, ids));
            self.save_queue.purge_in_turn(ids, purge).await.map_err(|error| Failure {
                is_transient: error.is_transient(),
                ..TrackError::from(error).into()
            })?;
        }
        Ok([missing_ids, orphan_ids])
    }

    /// Returns once each of `accepted` meets the invariant of [`super::ancestors`], or a later payment
    /// has replaced it. The mempool may lack those that `refusal_policies` acknowledges.
    async fn log_transactions(
        &self,
        accepted: Vec<AcceptedPayment>,
        originals: &[Original],
        refusal_policies: &HashMap<Txid, RefusalPolicy>,
        guard: InputGuard,
        start_sequence: u64,
    ) -> Result<(), String> {
        if accepted.is_empty() {
            return Ok(());
        }
        let (accepted, guard) = (Arc::new(accepted), Arc::new(guard));
        let (deadline, is_transient) =
            (Instant::now() + LOG_TIMEOUT, |it: &Failure| it.is_transient);
        let log_payments =
            || self.log_payments(accepted.clone(), originals, guard.clone(), start_sequence, false);
        let [mut missing_ids, orphan_ids] =
            retry_until(deadline, is_transient, log_payments).await?;
        missing_ids.retain(|id| {
            refusal_policies.get(id).is_none_or(|it| it.acknowledged_codes.is_empty())
        });
        drop(guard);
        if let Some(id) = self.find_current(missing_ids).await {
            return Err(format!("{id} has left the mempool"));
        }
        self.check_orphans(orphan_ids, start_sequence).await
    }

    /// Fails if one of `orphan_ids` stays replaced. A block that is not scanned yet may have its ancestor.
    pub(super) async fn check_orphans(
        &self,
        orphan_ids: Vec<Txid>,
        start_sequence: u64,
    ) -> Result<(), String> {
        if orphan_ids.is_empty() {
            return Ok(());
        }
        let check_ancestors = || {
            let (log, ids) = (self.shared.log.clone(), orphan_ids.clone());
            run_blocking(move || {
                let mut log = log.lock();
                if let Some(id) = ids.iter().find(|id| log.index.is_replaced(id)) {
                    return Err(format!("an ancestor of {id} is replaced").into());
                }
                if let Some(id) = log.order_ancestors(&ids, start_sequence)? {
                    let text =
                        format!("{FILE_NAME} has lost the ancestor {id}; wait for its commit");
                    return Err(text.into());
                }
                Ok(log.sync_records()?)
            })
        };
        retry_until(Instant::now() + LOG_TIMEOUT, |_| true, check_ancestors).await
    }

    /// Returns one of `ids` that is not replaced.
    async fn find_current(&self, ids: Vec<Txid>) -> Option<Txid> {
        let log = Some(self.shared.log.clone()).filter(|_| !ids.is_empty())?;
        run_blocking(move || ids.into_iter().find(|id| !log.lock().index.is_replaced(id))).await
    }
}

/// Returns the reply to `request`, from `refusals` and the batch `reply` to its other calls.
fn insert_refusals(
    request: &[u8],
    reply: &[u8],
    refusals: &Refusals,
) -> Result<Vec<u8>, ProxyError> {
    let calls = split_messages(request).map_err(ProxyError::malformed)?;
    let mut replies = split_messages(reply).unwrap_or_default().into_iter();
    let replies = calls.iter().enumerate().filter_map(|(index, call)| match refusals.get(&index) {
        Some(error) => Some(build_error_reply(call, error)),
        None => replies.next().map(|reply| reply.get().into()),
    });
    Ok(join_messages(replies, is_batch(request)))
}
