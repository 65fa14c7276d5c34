//! Verified blocks in height order, from history to the tip.

mod range;
mod read_ahead;
mod unconfirmed;

use std::ops::Range;

use chainsync_core::BlockId;
pub use range::BlockBatch;
pub(crate) use range::RangePlan;
use read_ahead::ReadAhead;
use tokio::sync::watch;
use unconfirmed::ClientChain;

use crate::{NodeHandle, NodeStatus, ReadError};

/// The most blocks and bytes in a stream's first batch. The bytes double with each full batch, so
/// that little is read for a client that is slow or leaves.
const INITIAL_BATCH_LIMITS: (usize, usize) = (64, 32 << 10);
/// Each thread that plans a batch holds its headers and locations before they are reserved.
const MAX_BATCH_COUNT: usize = 2048;
const MAX_BATCH_LENGTH: usize = 2 << 20;

/// Selects the blocks of a [`BlockStream`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub struct BlockQuery {
    first_height: u64,
    last_height: Option<u64>,
    follows: bool,
    includes_unconfirmed: bool,
}

impl BlockQuery {
    /// Selects the blocks from `first_height` to the present committed height.
    pub fn new(first_height: u64) -> Self {
        Self { first_height, last_height: None, follows: false, includes_unconfirmed: false }
    }

    /// Ends the stream after the block at `height`.
    pub fn last_height(self, height: impl Into<Option<u64>>) -> Self {
        Self { last_height: height.into(), ..self }
    }

    /// Whether the stream waits for blocks that the node does not have yet.
    pub fn follow(self, follows: bool) -> Self {
        Self { follows, ..self }
    }

    /// Whether the stream continues above the committed height, and so may have reverts.
    pub fn unconfirmed(self, includes_unconfirmed: bool) -> Self {
        Self { includes_unconfirmed, ..self }
    }
}

/// An item of a [`BlockStream`].
#[derive(Clone, Debug)]
pub enum BlockEvent {
    /// The next blocks.
    Blocks(BlockBatch),
    /// Every block above this one must be discarded, and the stream continues with its child. Only
    /// with [`BlockQuery::unconfirmed`].
    Revert(BlockId),
}

/// The heights of one status snapshot.
#[derive(Clone, Copy, Debug)]
struct Tips {
    committed_height: u64,
    offered: BlockId,
    /// The height after the last block that the stream may return.
    end_height: u64,
}

impl Tips {
    fn new(NodeStatus { sync, .. }: &NodeStatus, query: &BlockQuery) -> Self {
        let committed_height = sync.committed.height;
        let offered = std::cmp::max_by_key(sync.offered_tip, sync.committed, |it| it.height);
        let tip_height = match query.includes_unconfirmed {
            true => offered.height.min(sync.get_stored_height()),
            false => committed_height,
        };
        let end_height = tip_height.min(query.last_height.unwrap_or(u64::MAX)) + 1;
        Self { committed_height, offered, end_height }
    }
}

/// Verified blocks in height order, with no gap or repeat. It ends without an error only after the
/// last block of its query. Every error but [`ReadError::Busy`] is its last item.
///
/// As an [`Iterator`] it blocks, and so panics in an async task; use [`BlockStream::next_event`]
/// there. It keeps the node running, as a [`NodeHandle`] does, and holds the batches that it has read
/// ahead until they are taken or it is dropped.
#[derive(Debug)]
pub struct BlockStream {
    node: NodeHandle,
    statuses: watch::Receiver<NodeStatus>,
    query: BlockQuery,
    next_height: u64,
    client: ClientChain,
    batch_limits: (usize, usize),
    read_ahead: ReadAhead,
    has_failed: bool,
}

impl BlockStream {
    pub(crate) fn new(node: NodeHandle, mut query: BlockQuery) -> Result<Self, ReadError> {
        let (statuses, next_height) = (node.watch_status(), query.first_height);
        let tips = Tips::new(&statuses.borrow(), &query.last_height(None));
        let max_first_height = match query {
            BlockQuery { follows: false, .. } => tips.end_height,
            // A revert is relative to the block before the first.
            BlockQuery { includes_unconfirmed: true, .. } => tips.offered.height + 1,
            _ => u64::MAX,
        };
        if !(1..=max_first_height).contains(&next_height) {
            return Err(ReadError::NotFound { height: next_height });
        }
        if !query.follows {
            let height = *query.last_height.get_or_insert(tips.end_height - 1);
            if height >= tips.end_height {
                return Err(ReadError::NotFound { height });
            }
        }
        Ok(Self {
            node,
            statuses,
            query,
            next_height,
            client: ClientChain::new(next_height, tips),
            batch_limits: INITIAL_BATCH_LIMITS,
            read_ahead: ReadAhead::default(),
            has_failed: false,
        })
    }

    /// Waits for the next item. Cancel safe, and works with any async runtime.
    pub async fn next_event(&mut self) -> Option<Result<BlockEvent, ReadError>> {
        while !self.is_finished() {
            let result = match self.read_available_event().await {
                Ok(None) if self.statuses.changed().await.is_ok() => continue,
                Ok(None) => Err(ReadError::Unavailable { reason: "the node has stopped".into() }),
                Ok(Some(event)) => Ok(event),
                Err(error) => Err(error),
            };
            self.has_failed = result.as_ref().is_err_and(|error| *error != ReadError::Busy);
            return Some(result);
        }
        None
    }

    fn is_finished(&self) -> bool {
        self.has_failed || self.query.last_height.is_some_and(|it| self.next_height > it)
    }

    /// Returns the next item, or `None` if that needs a new status or the stream is finished.
    pub(crate) async fn read_available_event(&mut self) -> Result<Option<BlockEvent>, ReadError> {
        let tips = Tips::new(&self.statuses.borrow_and_update(), &self.query);
        let (height, heights) = (self.next_height, self.next_height..tips.end_height);
        let may_revert = self.query.includes_unconfirmed;
        let event = if self.is_finished() {
            None
        } else if heights.is_empty() && (!may_revert || self.client.is_checked(height, tips)) {
            return if self.query.follows { Ok(None) } else { Err(ReadError::NotFound { height }) };
        } else if may_revert
            && (height > tips.committed_height || !self.client.is_committed(height))
        {
            self.read_unconfirmed(tips, heights).await?
        } else {
            let heights = height..heights.end.min(tips.committed_height + 1);
            Some(BlockEvent::Blocks(self.read_committed(heights).await?))
        };
        match &event {
            Some(BlockEvent::Blocks(batch)) => {
                self.next_height = batch.last_height() + 1;
                if self.next_height < tips.end_height {
                    let count = 2 * (self.next_height - height) as usize;
                    let length = (2 * self.batch_limits.1).min(self.compute_max_batch_length());
                    self.batch_limits = (count.min(MAX_BATCH_COUNT), length);
                }
            }
            Some(BlockEvent::Revert(fork)) => self.next_height = fork.height + 1,
            None => {}
        }
        Ok(event)
    }

    fn compute_max_batch_length(&self) -> usize {
        MAX_BATCH_LENGTH.min(self.node.control().read_quota.limit() / 16)
    }

    async fn read_committed(&mut self, heights: Range<u64>) -> Result<BlockBatch, ReadError> {
        let (max_count, max_length) = self.batch_limits;
        if max_length == self.compute_max_batch_length() {
            self.read_ahead.start_loads(&self.node, heights.clone(), self.batch_limits).await;
        }
        let max_count = (heights.end - heights.start).min(max_count as u64) as usize;
        let read = move |node: &NodeHandle| {
            node.control().read_batch(heights.start, max_count, max_length)
        };
        let batch = match self.read_ahead.take_batch(heights.start).await {
            Some(batch) => batch,
            None => self.node.run_body_reads(read).await??,
        };
        self.client.extend_committed(batch.last_height());
        Ok(batch)
    }

    async fn read_unconfirmed(
        &mut self,
        tips: Tips,
        heights: Range<u64>,
    ) -> Result<Option<BlockEvent>, ReadError> {
        // The read changes a copy, so that a cancelled or failed one has no effect.
        let (mut client, max_length) = (self.client.clone(), self.batch_limits.1);
        let read = move |node: &NodeHandle| {
            client.read_event(node.control(), tips, heights, max_length).map(|it| (it, client))
        };
        let (event, client) = self.node.run_body_reads(read).await??;
        self.client = client;
        Ok(event)
    }

    /// Frees what was read ahead, and continues with a small batch after `height`, which must be in
    /// the last batch.
    #[cfg(feature = "api")]
    pub(crate) fn restart_after(&mut self, height: u64) {
        self.next_height = height + 1;
        self.client.truncate(height);
        (self.batch_limits, self.read_ahead) = (INITIAL_BATCH_LIMITS, ReadAhead::default());
    }
}

impl Iterator for BlockStream {
    type Item = Result<BlockEvent, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        runtime.expect("a runtime without I/O needs no resource").block_on(self.next_event())
    }
}
