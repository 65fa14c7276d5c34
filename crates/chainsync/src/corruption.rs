//! Logs and counts corrupt records.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use chainsync_store::PinnedDirectory;
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use crate::cache_file::{DAMAGE_FILE_NAME, load_cache_file, save_cache_file};

/// The scan waits while this many heights are unrepaired, which bounds the repair queue.
pub(crate) const MAX_UNREPAIRED_COUNT: usize = 1024;

/// The corruption that a node has found in its store since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorruptionStatus {
    /// Blocks whose header or body was corrupt or missing.
    pub found_blocks: u64,
    /// Those of them that are not repaired yet.
    pub unrepaired_blocks: u64,
    /// The next height of the scan that follows a find, while it runs.
    pub scan_height: Option<u64>,
}

/// Work that a restart continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::enum_variant_names, reason = "the names are those of the file")]
enum PendingWork {
    UnrepairedHeight(u64),
    ScanHeight(u64),
    /// See [`State::damage_end_height`].
    DamageEndHeight(u64),
}

#[derive(Debug, Default)]
struct State {
    unrepaired_heights: BTreeSet<u64>,
    found_count: u64,
    scan_height: Option<u64>,
    /// Whether the last block that the scan read was damaged, so that the next one is suspect.
    is_scan_at_damage: bool,
    /// Below this height, the scan has yet to reach damage that `verify` has found.
    damage_end_height: Option<u64>,
    has_scanned: bool,
    /// Whether an inventory has covered the store, and has found no loss since.
    is_inventory_complete: bool,
    is_inventory_requested: bool,
    is_stopping: bool,
}

/// The record of corruption. The scrubber waits on it for work.
#[derive(Debug, Default)]
pub(crate) struct CorruptionLog {
    state: Mutex<State>,
    changed: Condvar,
    /// The content of the file, once it is loaded.
    saved_work: Mutex<Option<Vec<PendingWork>>>,
}

/// Makes the next node in `directory` repair the blocks at `heights`, and scan the `unlisted_heights`
/// for further damage, before it is ready. Keeps the repairs that an earlier node has left.
pub(crate) fn save_found_damage(
    directory: &PinnedDirectory,
    heights: impl Iterator<Item = u64>,
    unlisted_heights: Option<Range<u64>>,
) -> io::Result<()> {
    let mut work: Vec<_> = load_cache_file(directory, DAMAGE_FILE_NAME);
    work.retain(|it| matches!(it, PendingWork::UnrepairedHeight(_)));
    work.extend(heights.map(PendingWork::UnrepairedHeight));
    work.sort_unstable();
    work.dedup();
    if let Some(Range { start, end }) = unlisted_heights {
        work.extend([PendingWork::ScanHeight(start), PendingWork::DamageEndHeight(end)]);
    }
    directory.replace_file(DAMAGE_FILE_NAME, &serde_json::to_vec(&work)?)
}

impl CorruptionLog {
    /// Continues the repairs below `end_height` and the scan of the previous process.
    pub(crate) fn load_work(&self, directory: &PinnedDirectory, end_height: u64) {
        let mut saved_work = self.saved_work.lock();
        let is_scanning = self.get_status().scan_height.is_some();
        for work in saved_work.insert(load_cache_file(directory, DAMAGE_FILE_NAME)) {
            match *work {
                PendingWork::UnrepairedHeight(height) if height < end_height => {
                    self.record_corruption(height, "a stored block was damaged at the last stop");
                }
                PendingWork::ScanHeight(height) if !is_scanning => {
                    self.set_scan_height(Some(height))
                }
                PendingWork::DamageEndHeight(height) => {
                    self.state.lock().damage_end_height = Some(height)
                }
                _ => {}
            }
        }
    }

    pub(crate) fn save_work(&self, directory: &PinnedDirectory) {
        let Some(saved_work) = &mut *self.saved_work.lock() else { return };
        let state = self.state.lock();
        let repairs = state.unrepaired_heights.iter().copied().map(PendingWork::UnrepairedHeight);
        let work: Vec<_> = (repairs.chain(state.scan_height.map(PendingWork::ScanHeight)))
            .chain(state.damage_end_height.map(PendingWork::DamageEndHeight))
            .collect();
        drop(state);
        if work != *saved_work {
            save_cache_file(directory, DAMAGE_FILE_NAME, &work);
            *saved_work = work;
        }
    }

    /// Counts `height` once until it is repaired, and starts a scan unless one is running.
    pub(crate) fn record_corruption(&self, height: u64, cause: &str) {
        let mut state = self.state.lock();
        let has_capacity = state.unrepaired_heights.len() < 2 * MAX_UNREPAIRED_COUNT;
        if has_capacity && state.unrepaired_heights.insert(height) {
            tracing::warn!(height, "{cause}; fetching it again");
            state.found_count += 1;
            self.start_scan(&mut state);
        }
    }

    /// Starts a scan unless the node has started one before.
    pub(crate) fn start_first_scan(&self) {
        let mut state = self.state.lock();
        if !state.has_scanned {
            self.start_scan(&mut state);
        }
    }

    fn start_scan(&self, state: &mut State) {
        if state.scan_height.is_none() {
            tracing::warn!("scanning the store for more corruption");
            (state.scan_height, state.has_scanned) = (Some(0), true);
            self.changed.notify_one();
        }
    }

    pub(crate) fn get_status(&self) -> CorruptionStatus {
        let state = self.state.lock();
        CorruptionStatus {
            found_blocks: state.found_count,
            unrepaired_blocks: state.unrepaired_heights.len() as u64,
            scan_height: state.scan_height,
        }
    }

    /// Whether the store has every block that it must hold, as far as is known.
    pub(crate) fn is_store_complete(&self) -> bool {
        let state = self.state.lock();
        state.is_inventory_complete
            && !state.is_scan_at_damage
            && state.damage_end_height.is_none()
            && state.unrepaired_heights.is_empty()
    }

    pub(crate) fn is_inventory_complete(&self) -> bool {
        self.state.lock().is_inventory_complete
    }

    pub(crate) fn set_inventory_complete(&self, is_complete: bool) {
        let mut state = self.state.lock();
        state.is_inventory_complete = is_complete && !state.is_inventory_requested;
    }

    /// Makes the store count as incomplete until a new inventory has covered it.
    pub(crate) fn request_inventory(&self) {
        let mut state = self.state.lock();
        (state.is_inventory_requested, state.is_inventory_complete) = (true, false);
        self.changed.notify_one();
    }

    pub(crate) fn take_inventory_request(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_inventory_requested)
    }

    pub(crate) fn list_unrepaired_heights(&self) -> BTreeSet<u64> {
        self.state.lock().unrepaired_heights.clone()
    }

    pub(crate) fn is_unrepaired(&self, height: u64) -> bool {
        self.state.lock().unrepaired_heights.contains(&height)
    }

    pub(crate) fn record_repair(&self, height: u64) {
        self.state.lock().unrepaired_heights.remove(&height);
    }

    /// Moves the scan to `height`; `None` ends it.
    pub(crate) fn set_scan_height(&self, height: Option<u64>) {
        let mut state = self.state.lock();
        let last_height = height.and_then(|height| height.checked_sub(1));
        state.is_scan_at_damage =
            last_height.is_some_and(|it| state.unrepaired_heights.contains(&it));
        state.damage_end_height.take_if(|end| height.is_none_or(|height| height >= *end));
        state.scan_height = height;
    }

    pub(crate) fn stop(&self) {
        self.state.lock().is_stopping = true;
        self.changed.notify_one();
    }

    /// Waits for `delay`, or until a scan or an inventory starts. Returns false once the node stops.
    pub(crate) fn wait_for_work(&self, delay: Duration) -> bool {
        let mut state = self.state.lock();
        if !(state.is_stopping || state.is_inventory_requested) {
            self.changed.wait_for(&mut state, delay);
        }
        !state.is_stopping
    }
}
