//! What an executor has done with the blocks that it can still revert.

use crate::BlockId;
use crate::meter::Seconds;

/// The content of [`crate::Event::UnconfirmedProgress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UnconfirmedProgress {
    /// The most unconfirmed blocks that the executor takes.
    pub max_count: u64,
    /// Its last executed block, unless that is final.
    pub executed: Option<BlockId>,
    /// Whether it has taken an unconfirmed block that it has not executed.
    pub has_pending_blocks: bool,
}

/// Which blocks within the commit limit an executor may get as final, or finalize.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DepthLimits {
    /// Blocks up to this height need no work on top. The executor gets higher ones as unconfirmed.
    pub trusted_height: u64,
    /// The highest block that is trusted, or has had its depth at an executed block.
    pub deep_height: u64,
}

/// Heights in the main log.
#[derive(Debug, Default)]
pub(crate) struct UnconfirmedExecution {
    pub(crate) progress: UnconfirmedProgress,
    /// Since when the executor has had pending blocks without executing one.
    pub(crate) pending_since: Option<Seconds>,
    /// The highest block that has had its depth at an executed one.
    pub(crate) deep_height: u64,
    /// The executed block of the last complete evaluation of `deep_height`.
    pub(crate) evaluated: Option<BlockId>,
    /// While the next commit lacks only its depth, the block that the executor needs next.
    pub(crate) awaited_height: Option<u64>,
    /// Whether the body at `awaited_height` is not written.
    pub(crate) lacks_awaited_body: bool,
}

impl UnconfirmedExecution {
    pub(crate) fn handle_progress(&mut self, now: Seconds, progress: UnconfirmedProgress) {
        let since = self.pending_since.filter(|_| progress.executed == self.progress.executed);
        self.pending_since = progress.has_pending_blocks.then(|| since.unwrap_or(now));
        self.progress = progress;
    }
}
