//! The executor of a node that only stores and serves bodies.

use chainsync_core::BlockId;

use super::{Acknowledgement, Block, Executor, ExecutorError};
use crate::store_slot::StoreSlot;

/// Accepts every block, and starts at the committed one.
pub(crate) struct NullExecutor {
    store: StoreSlot,
    height: u64,
}

impl NullExecutor {
    pub(crate) fn new(store: StoreSlot) -> Self {
        Self { store, height: 0 }
    }
}

impl Executor for NullExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        let position = self.store.with(|store| store.get_commit_state().committed);
        self.height = position.map_or(0, |block| block.height);
        Ok(position)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.height += blocks.len() as u64;
        Ok(Acknowledgement::durable_at(self.height))
    }
}
