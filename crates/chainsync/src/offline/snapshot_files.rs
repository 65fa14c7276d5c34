//! Reads the snapshot files of a node.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use crate::SnapshotTable;
use crate::snapshot::SnapshotDirectory;

/// A snapshot whose table is verified. It stays readable if the node removes the file.
#[derive(Debug)]
pub(super) struct SnapshotFile {
    file: File,
    pub(super) table: SnapshotTable,
}

impl SnapshotFile {
    pub(super) fn list_paths(data_directory: &Path) -> Vec<PathBuf> {
        let directory = SnapshotDirectory::open(data_directory);
        directory.list_heights().into_iter().map(|it| directory.get_snapshot_path(it)).collect()
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { table: SnapshotTable::read_file(&file)?, file })
    }

    /// The height of the last block of its [`crate::SnapshotChain`].
    pub(super) fn get_last_height(&self) -> u64 {
        self.table.hashes().len() as u64 - 1
    }

    /// Returns the verified body at `height` of that chain.
    pub(super) fn read_body(&self, height: u64) -> io::Result<Vec<u8>> {
        let mut body = vec![0; self.table.get_body_length(height)];
        self.table.read_body(&self.file, height, &mut body).map(|()| body)
    }
}

/// Reads every chunk of each snapshot in `data_directory`, and returns each file with its first defect.
pub fn verify_snapshots(data_directory: &Path) -> Vec<(PathBuf, io::Result<()>)> {
    let verify_file = |path: PathBuf| {
        let result = SnapshotFile::open(&path).and_then(|snapshot| {
            (1..=snapshot.get_last_height()).try_for_each(|it| snapshot.read_body(it).map(drop))
        });
        (path, result)
    };
    SnapshotFile::list_paths(data_directory).into_iter().map(verify_file).collect()
}
