//! The store of the current session.

use std::sync::Arc;
use std::time::Duration;

use chainsync_store::Store;
use parking_lot::RwLock;

/// Users hold a read lock instead of a clone of the store, so that taking the store closes it.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoreSlot(Arc<RwLock<Option<Store>>>);

/// An operation on the store did not end in time.
#[derive(Debug)]
pub(crate) struct StoreInUse;

impl StoreSlot {
    pub(crate) fn set(&self, store: Store) {
        *self.0.write() = Some(store);
    }

    /// Runs `operation` on the store, if it is open.
    pub(crate) fn with<T>(&self, operation: impl FnOnce(&Store) -> T) -> Option<T> {
        self.0.read().as_ref().map(operation)
    }

    /// Waits for up to `timeout` until every operation that is running has ended.
    pub(crate) fn wait_until_idle(&self, timeout: Duration) -> Result<(), StoreInUse> {
        self.0.try_write_for(timeout).map(drop).ok_or(StoreInUse)
    }

    /// Empties the slot once no operation runs, waiting for up to `timeout`.
    pub(crate) fn take(&self, timeout: Duration) -> Result<Option<Store>, StoreInUse> {
        self.0.try_write_for(timeout).map(|mut store| store.take()).ok_or(StoreInUse)
    }
}
