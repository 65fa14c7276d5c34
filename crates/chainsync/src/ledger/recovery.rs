//! Decides whether the saved state is given up. An error of the storage library proves nothing by
//! itself: it only causes a check that reads the files again. See `journal/deletions.md`.

use std::io;

use chainsync_store::{DamageDetector, IoFault, PinnedDirectory};

use super::database::Database;
use super::files::{
    DAMAGED_DIRECTORY_NAME, DIRECTORY_NAME, describe_damage, lock_tree, read_table_list,
    remove_tree, rename_tree, verify_files,
};

/// The state between a failure and the next successful check.
#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The class of the last failure, if damage may have caused it.
    suspicion: Option<IoFault>,
    detector: DamageDetector,
}

impl Recovery {
    pub(super) fn record_failure(&mut self, error: &io::Error) {
        use IoFault::{Absent, Corrupt, Unreadable};
        let fault = IoFault::classify(error);
        self.suspicion =
            self.suspicion.or(matches!(fault, Absent | Corrupt | Unreadable).then_some(fault));
    }

    /// Sets the tree aside if it is proven to be damaged. Fails while that is undecided.
    pub(super) fn prepare_tree(&mut self, directory: &PinnedDirectory) -> io::Result<()> {
        let path = directory.get_stable_path();
        let Some(fault) = self.suspicion else { return restore_tree(directory) };
        if path.join(DIRECTORY_NAME).try_exists()? {
            let result = verify_tree(directory, DIRECTORY_NAME, fault == IoFault::Corrupt);
            match (self.detector.record_read(&result), result) {
                (true, Err(error)) => {
                    tracing::warn!(%error, "the ledger's state is damaged; executing again from genesis");
                    rename_tree(&path, DIRECTORY_NAME, DAMAGED_DIRECTORY_NAME)?;
                }
                (_, result) => result?,
            }
        }
        *self = Self::default();
        Ok(())
    }
}

/// Fails with [`IoFault::Corrupt`] only if the content of the tree `name` is wrong.
fn verify_tree(directory: &PinnedDirectory, name: &str, checks_accounts: bool) -> io::Result<()> {
    let path = directory.get_stable_path().join(name);
    lock_tree(&path).and_then(|_lock| verify_files(&path))?;
    if !checks_accounts {
        return Ok(());
    }
    // The files are intact, so no error of the library is damage.
    let check = || Database::open_tree(directory, name, 0)?.matches_checksum();
    match check().map_err(|error| match IoFault::classify(&error) {
        IoFault::Corrupt => io::Error::other(error),
        _ => error,
    })? {
        true => Ok(()),
        false => Err(describe_damage("its accounts do not match their checksum")),
    }
}

/// Takes back a tree that was set aside, if it has become readable and its successor has no save.
fn restore_tree(directory: &PinnedDirectory) -> io::Result<()> {
    let path = directory.get_stable_path();
    if path.join(DAMAGED_DIRECTORY_NAME).try_exists()?
        && read_table_list(&path.join(DIRECTORY_NAME))?.is_empty()
        && verify_tree(directory, DAMAGED_DIRECTORY_NAME, true).is_ok()
    {
        tracing::info!("{DAMAGED_DIRECTORY_NAME} is intact again, and is used");
        rename_tree(&path, DAMAGED_DIRECTORY_NAME, DIRECTORY_NAME)?;
    }
    Ok(())
}

/// See [`super::Ledger::remove_state_above`].
pub(super) fn remove_state_above(directory: &PinnedDirectory, height: u64) -> io::Result<bool> {
    let path = directory.get_stable_path();
    restore_tree(directory).ok();
    // Its height is unknown, and it must not come back.
    remove_tree(&path, DAMAGED_DIRECTORY_NAME)?;
    if !path.join(DIRECTORY_NAME).try_exists()? {
        return Ok(false);
    }
    let read_position = || Database::open(directory, 0)?.read_position();
    let position = match read_position() {
        Ok(position) => Ok(position),
        Err(_) => {
            let verify = || verify_tree(directory, DIRECTORY_NAME, false);
            let damage = DamageDetector::default().repeat_read(verify)?.err();
            damage.map_or_else(|| read_position().map(Ok), |damage| Ok(Err(damage)))?
        }
    };
    let is_above = position.map_or(true, |it| it.is_some_and(|it| it.block.height > height));
    if is_above {
        remove_tree(&path, DIRECTORY_NAME)?;
    }
    Ok(is_above)
}
