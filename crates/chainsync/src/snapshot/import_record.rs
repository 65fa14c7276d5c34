//! Remembers from which snapshot the executor's state descends, for as long as it has that state.

use std::io;

use chainsync_core::{ImportedSnapshot, SnapshotId};
use chainsync_store::PinnedDirectory;
use parking_lot::Mutex;

use crate::cache_file::{load_cache_file, save_cache_file};

const FILE_NAME: &str = "imported_snapshot.json";

/// The content of [`FILE_NAME`]. The lock is held during each write.
#[derive(Debug, Default)]
pub(crate) struct ImportRecord(Mutex<Option<ImportedSnapshot>>);

impl ImportRecord {
    pub(crate) fn read_file(directory: &PinnedDirectory) -> Option<ImportedSnapshot> {
        load_cache_file(directory, FILE_NAME).pop()
    }

    pub(crate) fn load(&self, directory: &PinnedDirectory) {
        let mut record = self.0.lock();
        *record = Self::read_file(directory);
    }

    /// Durably records what the empty executor imports next, or `None` if it starts from genesis.
    pub(crate) fn replace(
        &self,
        get_directory: impl FnOnce() -> io::Result<PinnedDirectory>,
        snapshot: Option<SnapshotId>,
    ) -> io::Result<()> {
        let mut record = self.0.lock();
        let imported =
            snapshot.map(|snapshot| ImportedSnapshot { snapshot, is_contradicted: false });
        if record.map(|it| it.snapshot) != snapshot {
            let directory = get_directory()?;
            match imported {
                Some(imported) => {
                    directory.replace_file(FILE_NAME, &serde_json::to_vec(&[imported])?)?
                }
                None => match directory.remove_file(FILE_NAME) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                },
            }
            *record = imported;
        }
        Ok(())
    }

    /// Stores the verdict of `check`. Does nothing during a write, so that it never waits for one.
    pub(crate) fn update_verdict(
        &self,
        directory: &PinnedDirectory,
        check: impl FnOnce(Option<ImportedSnapshot>) -> Option<ImportedSnapshot>,
    ) {
        let Some(mut record) = self.0.try_lock() else { return };
        let checked = check(*record);
        if std::mem::replace(&mut *record, checked) != checked {
            save_cache_file(directory, FILE_NAME, checked.as_slice());
        }
    }
}
