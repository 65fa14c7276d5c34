//! Logs the payments that a full node publishes over ZMQ.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chainsync_core::Chain;
use futures_util::FutureExt;
use tokio::task::JoinSet;
use zeromq::{Socket, SocketRecv, SubSocket, ZmqResult};

use super::log::{Origin, PaymentBatch};
use super::notification::NotificationParser;
use super::writer::LogWriter;
use crate::full_node::FullNodeMonitor;
use crate::full_node::rpc::{MAX_BATCH_LENGTH, RpcClient};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Subscriber {
    pub(super) chain: Arc<dyn Chain>,
    pub(super) monitor: Arc<FullNodeMonitor>,
    pub(super) rpc: Arc<RpcClient>,
    pub(super) writer: LogWriter,
}

impl Subscriber {
    /// Asks for the publisher's address whenever the full node reconnects, as after a restart.
    pub(super) async fn follow_publisher(self) {
        let (mut known_nonces, mut known_address) = (Vec::new(), None);
        let mut subscription = JoinSet::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let (nonces, rpc) = (self.monitor.get_position().nonces, self.rpc.clone());
            if nonces != known_nonces
                && let Ok(Ok(address)) =
                    tokio::task::spawn_blocking(move || rpc.fetch_publisher_address()).await
            {
                if address != known_address {
                    subscription.shutdown().await;
                }
                (known_nonces, known_address) = (nonces, address);
            }
            if let Some(Ok(Err(error))) = subscription.try_join_next() {
                tracing::debug!(%error, "the subscription to the full node has ended");
            }
            if let Some(address) = known_address.clone().filter(|_| subscription.is_empty()) {
                subscription.spawn(self.clone().log_notifications(address));
            }
        }
    }

    async fn log_notifications(self, address: String) -> ZmqResult<()> {
        let (start_sequence, mut socket) = (self.writer.get_sequence(), SubSocket::new());
        socket.connect(&address).await?;
        socket.subscribe("rawtx").await?;
        socket.subscribe("sequence").await?;
        tracing::info!(address, "subscribed to the full node's payments");
        let mut parser = NotificationParser::default();
        loop {
            let (mut payments, mut length, mut next) = (Vec::new(), 0, Some(socket.recv().await));
            while let Some(message) = next {
                let frames = message?.into_vec();
                length += frames.iter().map(Bytes::len).sum::<usize>();
                payments.extend(parser.parse_message(&*self.chain, &frames));
                next = (length < MAX_BATCH_LENGTH).then(|| socket.recv().now_or_never()).flatten();
            }
            if !self.monitor.has_own_peers() {
                let batch = PaymentBatch { origin: Origin::Notification, start_sequence, payments };
                // The tracker repeats the write, and reports its failure.
                self.writer.write_batch(batch).await.ok();
            }
            tokio::task::yield_now().await;
        }
    }
}
