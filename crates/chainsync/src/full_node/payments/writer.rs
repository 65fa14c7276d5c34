//! Group commit: the batches that arrive during one sync of the log share the next.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bitcoin::Txid;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::log::PaymentLog;
use super::order::Acknowledgment;

type WriteRequest = (Acknowledgment, oneshot::Sender<WriteResult>);
/// The result of [`PaymentLog::add_acknowledged`], and whether a payment has a logged conflict.
type WriteResult = Result<(Vec<Txid>, bool), String>;

/// Lets async tasks write to the log. Each awaits its batch, which bounds the queue.
#[derive(Clone, Debug)]
pub(super) struct LogWriter {
    requests: crossbeam_channel::Sender<WriteRequest>,
    next_sequence: Arc<AtomicU64>,
}

impl LogWriter {
    /// Also returns the body of the thread that writes. It ends with the last clone.
    pub(super) fn new(log: Arc<Mutex<PaymentLog>>) -> (Self, impl FnOnce() + Send) {
        let (requests, receiver) = crossbeam_channel::unbounded::<WriteRequest>();
        let next_sequence = log.lock().next_sequence.clone();
        let write_groups = move || {
            while let Ok(first) = receiver.recv() {
                let mut log = log.lock();
                let group = std::iter::once(first).chain(receiver.try_iter());
                let results = Vec::from_iter(group.map(|(batch, reply)| {
                    let ids = Vec::from_iter(batch.payments.iter().map(|it| it.payment.id));
                    let result = log.add_acknowledged(batch);
                    let has_conflict =
                        ids.iter().any(|id| !log.index.list_conflicts(*id).is_empty());
                    (result.map(|orphan_ids| (orphan_ids, has_conflict)), reply)
                }));
                let sync_result = log.sync_records().map_err(|error| error.to_string());
                drop(log);
                for (result, reply) in results {
                    reply.send(sync_result.clone().and(result.map_err(|it| it.to_string()))).ok();
                }
            }
        };
        (Self { requests, next_sequence }, write_groups)
    }

    /// Like [`PaymentLog::get_sequence`], but does not wait for a sync.
    pub(super) fn get_sequence(&self) -> u64 {
        self.next_sequence.load(SeqCst)
    }

    /// Returns once `batch` is durable.
    pub(super) async fn write_batch(&self, batch: Acknowledgment) -> WriteResult {
        if batch.payments.is_empty() && batch.originals.is_empty() {
            return Ok((Vec::new(), false));
        }
        let (reply, result) = oneshot::channel();
        self.requests.send((batch, reply)).ok();
        result.await.unwrap_or_else(|_| Err("the sidecar is stopping".into()))
    }
}
