//! The blocks of one call of the executor, with what the node knows about them.

use std::fmt;
use std::ops::ControlFlow;

use super::stage::Outputs;
use super::{Acknowledgement, Block};

pub(super) type ProgressHandler<'a> = dyn Fn(Acknowledgement) -> ControlFlow<()> + Sync + 'a;

/// The argument of [`crate::Executor::execute_batch`].
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub(super) blocks: &'a [Block<'a>],
    /// For each block, the outputs of its run. Empty without a parallel stage.
    pub(super) outputs: &'a [&'a Outputs],
    pub(super) checkpoint_height: u64,
    pub(super) is_confirmed: bool,
    pub(super) handle_progress: &'a ProgressHandler<'a>,
}

impl<'a> Batch<'a> {
    /// Creates a confirmed batch without outputs, which no checkpoint covers.
    pub fn new(blocks: &'a [Block<'a>]) -> Self {
        let handle_progress = &|_| ControlFlow::Continue(());
        Self { blocks, outputs: &[], checkpoint_height: 0, is_confirmed: true, handle_progress }
    }

    /// The blocks, as [`crate::Executor::execute`] gets them.
    pub fn blocks(&self) -> &'a [Block<'a>] {
        self.blocks
    }

    /// Whether the blocks are within the commit limit, and so final once they are executed. If not,
    /// [`crate::Executor::finalize`] or [`crate::Executor::revert`] follows for each.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Whether the block at `index` is known to be a checkpoint or an ancestor of one. The operator
    /// vouches for such a block, so an executor may skip its signatures.
    pub fn is_checkpointed(&self, index: usize) -> bool {
        self.blocks[index].height <= self.checkpoint_height
    }

    /// Returns the [`crate::Preparer::Output`] of each part of the block at `index`, in order.
    ///
    /// # Panics
    ///
    /// If the executor has no parallel stage whose output type is `T`.
    pub fn get_outputs<T: 'static>(&self, index: usize) -> &'a [T] {
        let height = self.blocks[index].height;
        let outputs = self.outputs.get(index).and_then(|outputs| outputs.get(height));
        outputs.unwrap_or_else(|| {
            panic!("the executor has no parallel stage with output {}", std::any::type_name::<T>())
        })
    }

    /// Passes on `acknowledgement` during a long call, so that commits continue. Breaks once the
    /// node has revoked the batch or is shutting down; the call should then return.
    pub fn report_progress(&self, acknowledgement: Acknowledgement) -> ControlFlow<()> {
        (self.handle_progress)(acknowledgement)
    }
}

impl fmt::Debug for Batch<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.blocks.iter().map(Block::id)).finish()
    }
}
