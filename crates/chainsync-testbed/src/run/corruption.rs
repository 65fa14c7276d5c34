//! Damages stored data as a failing disk would. It searches for the content, so it does not depend
//! on the store's format.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use walkdir::WalkDir;

use crate::chain::Branch;
use crate::scenario::Action;

/// Long enough to be unique in random bodies and in headers.
const PATTERN_LENGTH: usize = 64;

/// Inverts one byte in every copy of the bodies or headers at `heights` under `directory`.
pub(super) fn corrupt_blocks(
    directory: &Path,
    branch: &Branch,
    action: Action,
    heights: &[u64],
) -> Result<()> {
    let create_pattern = |height: &u64| {
        let bytes = match action {
            Action::CorruptHeaders => branch.get_header(*height).to_vec(),
            _ => branch.create_body(*height),
        };
        let length = bytes.len().min(PATTERN_LENGTH);
        bytes[(bytes.len() - length) / 2..][..length].to_vec()
    };
    let patterns: Vec<Vec<u8>> = heights.iter().map(create_pattern).collect();
    let mut is_found = vec![false; heights.len()];
    for entry in WalkDir::new(directory).into_iter().flatten().filter(|it| it.file_type().is_file())
    {
        match corrupt_file(entry.path(), &patterns, &mut is_found) {
            // The node pruned the file meanwhile.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    let missing: Vec<_> =
        heights.iter().zip(is_found).filter(|(_, it)| !it).map(|it| it.0).collect();
    ensure!(missing.is_empty(), "heights {missing:?} are not stored; move the event later");
    Ok(())
}

fn corrupt_file(path: &Path, patterns: &[Vec<u8>], is_found: &mut [bool]) -> io::Result<()> {
    let content = fs::read(path)?;
    for (pattern, is_found) in patterns.iter().zip(is_found).filter(|(it, _)| !it.is_empty()) {
        for start in memchr::memmem::find_iter(&content, pattern) {
            let offset = start + pattern.len() / 2;
            let file = File::options().write(true).open(path)?;
            file.write_all_at(&[!content[offset]], offset as u64)?;
            file.sync_data()?;
            *is_found = true;
        }
    }
    Ok(())
}
