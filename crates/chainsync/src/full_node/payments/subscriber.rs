//! Logs the payments that a full node publishes over ZMQ.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use zeromq::{Socket, SocketRecv, SubSocket, ZmqResult};

use super::index::parse_inputs;
use super::notification::NotificationParser;
use super::observer::log_observed;
use super::order::Source;
use super::record::Payment;
use super::writer::LogWriter;
use super::{Shared, TrackError};
use crate::full_node::rpc::{MAX_BATCH_LENGTH, RpcClient};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Most batches that wait for the log. Further notifications wait in the socket.
const MAX_QUEUED_COUNT: usize = 4;

type Batch = Vec<(Payment, Source)>;

#[derive(Clone)]
pub(super) struct Subscriber {
    pub(super) shared: Arc<Shared>,
    pub(super) rpc: Arc<RpcClient>,
    pub(super) writer: LogWriter,
}

impl Subscriber {
    /// Subscribes again whenever the full node reconnects, as after a restart. A power cut of its
    /// host leaves the old subscription open and silent.
    pub(super) async fn follow_publisher(self) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_COUNT);
        tokio::spawn(self.clone().log_batches(receiver));
        let (mut known_nonces, mut address, mut subscription) = (None, None, JoinSet::new());
        // It ends one interval after its successor has started, so that no notification is missed.
        let mut old_subscription = JoinSet::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            old_subscription.shutdown().await;
            let (nonces, rpc) = (Some(self.shared.monitor.get_position().nonces), self.rpc.clone());
            // The full node also publishes what it loads from `mempool.dat`.
            let fetch_address = move || match rpc.fetch_mempool_info().ok()?.is_loaded {
                true => rpc.fetch_publisher_address().ok(),
                false => None,
            };
            if nonces != known_nonces
                && let Ok(Some(result)) = tokio::task::spawn_blocking(fetch_address).await
            {
                (known_nonces, address) = (nonces, result);
                old_subscription = std::mem::take(&mut subscription);
            }
            if let Some(Ok(Err(error))) = subscription.try_join_next() {
                tracing::debug!(%error, "the subscription to the full node has ended");
            }
            if let Some(address) = address.clone().filter(|_| subscription.is_empty()) {
                subscription.spawn(self.clone().receive_batches(address, sender.clone()));
            }
        }
    }

    async fn receive_batches(self, address: String, batches: mpsc::Sender<Batch>) -> ZmqResult<()> {
        let mut socket = SubSocket::new();
        socket.connect(&address).await?;
        socket.subscribe("rawtx").await?;
        socket.subscribe("sequence").await?;
        tracing::info!(address, "subscribed to the full node's payments");
        let (mut parser, chain) = (NotificationParser::default(), &*self.shared.reader.chain);
        // What waits in the socket while the queue is full has arrived before that wait ended.
        let mut blocked_sequence = None;
        loop {
            let (mut batch, mut length, mut next) = (Vec::new(), 0, socket.recv().now_or_never());
            if next.is_none() {
                (blocked_sequence, next) = (None, Some(socket.recv().await));
            }
            let sequence = blocked_sequence.unwrap_or_else(|| self.writer.get_sequence());
            while let Some(message) = next {
                let frames = message?.into_vec();
                length += frames.iter().map(Bytes::len).sum::<usize>();
                let payment = parser.parse_message(chain, &frames);
                batch.extend(payment.map(|it| (it, Source::Notification(sequence))));
                next = (length < MAX_BATCH_LENGTH).then(|| socket.recv().now_or_never()).flatten();
            }
            blocked_sequence = (batches.capacity() == 0).then(|| self.writer.get_sequence());
            if !batch.is_empty() && !self.shared.monitor.has_own_peers() {
                batches.send(batch).await.ok();
            }
            tokio::task::yield_now().await;
        }
    }

    async fn log_batches(self, mut receiver: mpsc::Receiver<Batch>) {
        let mut batches = Vec::new();
        while receiver.recv_many(&mut batches, MAX_QUEUED_COUNT).await > 0 {
            let batch = Arc::new(Vec::from_iter(batches.drain(..).flatten()));
            let inputs = batch.iter().flat_map(|it| parse_inputs(&it.0.bytes)).collect();
            // While the full node is down, the locks keep the replay from submitting an original.
            let _guard = self.shared.input_locks.lock_inputs(inputs).await;
            loop {
                let (subscriber, batch) = (self.clone(), batch.clone());
                match tokio::task::spawn_blocking(move || subscriber.log_batch(&batch)).await {
                    Ok(Err(error)) if error.is_transient() || !error.is_reported() => {
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    _ => break,
                }
            }
        }
    }

    fn log_batch(&self, batch: &[(Payment, Source)]) -> Result<(), TrackError> {
        let Shared { log, monitor, .. } = &*self.shared;
        if let Some(tip) = monitor.get_position().tip {
            log.lock().request_rescan(tip.height);
        }
        let result = log_observed(&self.rpc, log, batch);
        // The tracker repeats the write, and reports its failure.
        log.lock().sync_records().ok();
        result
    }
}
