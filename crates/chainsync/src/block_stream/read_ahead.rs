//! Loads a stream's next committed batches in parallel.

use std::collections::VecDeque;

use tokio::sync::oneshot;

use super::range::{BlockBatch, RangePlan};
use crate::NodeHandle;

/// Batches that one stream may load ahead. See `journal/block-stream.md`.
const MAX_LOAD_COUNT: usize = 8;

/// A load that fails closes its channels. The stream then repeats it, and so learns the cause.
#[derive(Debug, Default)]
pub(super) struct ReadAhead {
    /// In height order.
    batches: VecDeque<oneshot::Receiver<BlockBatch>>,
    /// The end height of the last of `batches`, which is known long before its bodies are read.
    end_height: Option<oneshot::Receiver<u64>>,
}

impl ReadAhead {
    /// Returns the batch that starts at `height`, or else discards all. Cancel safe.
    pub(super) async fn take_batch(&mut self, height: u64) -> Option<BlockBatch> {
        let batch = self.batches.front_mut()?.await.ok().filter(|it| it.first_height() == height);
        self.batches.pop_front();
        if batch.is_none() || self.batches.is_empty() {
            *self = Self::default();
        }
        batch
    }

    /// Starts further loads of the committed `heights`. Cancel safe.
    pub(super) async fn start_loads(
        &mut self,
        node: &NodeHandle,
        heights: std::ops::Range<u64>,
        (max_count, max_length): (usize, usize),
    ) {
        while self.batches.len() < MAX_LOAD_COUNT {
            let height = match &mut self.end_height {
                Some(end_height) => end_height.await.ok(),
                None => self.batches.is_empty().then_some(heights.start),
            };
            self.end_height = None;
            let Some(height) = height.filter(|height| heights.contains(height)) else { return };
            let max_count = (heights.end - height).min(max_count as u64) as usize;
            let ((end_sender, end_height), (sender, batch)) =
                (oneshot::channel(), oneshot::channel());
            self.end_height = Some(end_height);
            self.batches.push_back(batch);
            let control = node.control().clone();
            node.control().read_pool.submit(move || {
                let (reader, quota) = (control.reader(), &control.read_quota);
                // Half of the quota stays free for the reads that a client waits for.
                if let Ok(plan) = RangePlan::new(reader, height, max_count, max_length)
                    && quota.available() >= quota.limit() / 2 + max_length
                    && end_sender.send(plan.end_height()).is_ok()
                    && let Ok(batch) = plan.load(reader, (quota, quota.limit() / 2))
                {
                    sender.send(batch).ok();
                }
            });
        }
    }
}
