//! The file that names the spools which a restart keeps. See `journal/saved-spools.md`.
//!
//! A spool is synced before the list names its records, and leaves the list before one of them is
//! overwritten. So a crash cannot leave a mix of two branches.

use std::io;

use chainsync_core::{LogId, SavedSpool};

use crate::commit_record::encode_value;
use crate::directory::Directory;
use crate::fs::Job;
use crate::headers::Headers;
use crate::replaced_file::{read_file, replace_file};
use crate::spools::SPOOL_DIRECTORY;

const FILE_NAME: &str = "spool_list";

/// Returns no spool if the file is missing, corrupt or unreadable, since peers can send them again.
fn read_list(root: &Directory) -> Vec<SavedSpool> {
    let bytes = read_file(root, FILE_NAME).ok().flatten();
    bytes.and_then(|bytes| ciborium::from_reader(&bytes[..]).ok()).unwrap_or_default()
}

fn write_list(root: &Directory, spools: &[SavedSpool]) -> io::Result<()> {
    if spools.is_empty() {
        return root.remove_file(FILE_NAME).and_then(|()| root.sync());
    }
    replace_file(root, FILE_NAME, encode_value(&spools))
}

impl Headers {
    /// Keeps the listed spools that are whole, and removes all others. The root must be synced
    /// already, so that a power loss brings back no earlier list.
    pub(crate) fn recover_spools(&self) -> io::Result<()> {
        let mut listed = self.listed_spools.lock();
        *listed = read_list(&self.root);
        let kept = self.spools.lock().recover(&listed)?;
        // The id of a spool that is not kept will be used again.
        if kept.is_empty() || kept != *listed {
            write_list(&self.root, &kept)?;
        }
        *listed = kept;
        Ok(())
    }

    /// Makes the requested spools durable. A deleted one stays until the main log's first
    /// `durable_count` records have all that was copied from it.
    pub(crate) fn save_spools(&self, durable_count: u64) -> io::Result<()> {
        let mut listed = self.listed_spools.lock();
        let is_pending = |count: u64| durable_count < count.min(self.main.get_count());
        let next = self.spools.lock().start_save(&listed, is_pending);
        if next != *listed {
            let sync_spool = |id: LogId| {
                let spool = self.spools.lock().get_spool(id)?;
                spool.map_or(Ok(()), |it| {
                    it.write_queue().and_then(|()| it.file.sync_earlier_writes())
                })
            };
            let changed = next.iter().filter(|spool| !listed.contains(spool));
            let mut jobs: Vec<Job<'_>> =
                changed.map(|it| Box::new(|| sync_spool(it.log)) as _).collect();
            jobs.push(Box::new(|| self.root.join(SPOOL_DIRECTORY).sync()));
            self.root.run_concurrently(jobs)?;
            write_list(&self.root, &next)?;
            *listed = next;
        }
        let removed = self.spools.lock().finish_save(&listed);
        let directory = self.root.join(SPOOL_DIRECTORY);
        removed.into_iter().try_for_each(|id| directory.remove_file(&id.0.to_string()))
    }

    /// Durably removes `id` from the list, if that names a record from `count` up.
    pub(crate) fn unlist_spool(&self, id: LogId, count: u64) -> io::Result<()> {
        if !self.spools.lock().withdraw_request(id, count) {
            return Ok(());
        }
        let mut listed = self.listed_spools.lock();
        listed.retain(|spool| spool.log != id);
        write_list(&self.root, &listed)?;
        self.spools.lock().listed_counts.remove(&id);
        Ok(())
    }
}
