//! Corrupt, truncated and missing files of the saved state.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use chainsync::{Executor, ExecutorError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fixture::{Branch, create_ledger, execute_blocks, start_ledger};

const MEMORY_BYTES: usize = 1 << 20;

/// The content of each file, by its path in the data directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Returns the files after one save for each block but the last.
fn save_blocks(branch: &Branch) -> Files {
    let directory = TempDir::new().unwrap();
    for height in 1..branch.get_tip_height() {
        let (mut ledger, _) = start_ledger(directory.path(), MEMORY_BYTES);
        execute_blocks(&mut ledger, &[branch.get_block(height)]).unwrap();
        ledger.stop().unwrap();
    }
    let paths = WalkDir::new(directory.path()).into_iter().map(|entry| entry.unwrap().into_path());
    let read_file = |path: PathBuf| {
        (path.strip_prefix(directory.path()).unwrap().into(), fs::read(&path).unwrap())
    };
    paths.filter(|path| path.is_file()).map(read_file).collect()
}

/// Asserts that a ledger with `files` reaches the tip after at most one failure, and returns
/// whether it had one.
fn resume_with_files(branch: &Branch, files: &Files, description: &str) -> bool {
    let directory = TempDir::new().unwrap();
    for (path, bytes) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let (mut ledger, mut has_failed) = (create_ledger(directory.path(), MEMORY_BYTES), false);
    let result = branch.resume(&mut ledger).or_else(|error| {
        assert!(matches!(error, ExecutorError::Failure(_)), "{description}: {error}");
        has_failed = true;
        branch.resume(&mut ledger)
    });
    let expected = branch.get_state(branch.get_tip_height()).compute_digest();
    assert_eq!(result.map(|(_, digest)| digest), Ok(expected), "{description}");
    assert_eq!(ledger.stop(), Ok(()), "{description}");
    has_failed
}

#[test]
fn damaged_state_is_executed_again_and_never_gives_a_verdict() {
    let mut rng = SmallRng::seed_from_u64(3);
    let branch = Branch::draw(&mut rng, 4, 100);
    let (saved_files, mut failure_count) = (save_blocks(&branch), 0);
    for _ in 0..200 {
        let mut files = saved_files.clone();
        let path = saved_files.keys().nth(rng.random_range(0..files.len())).unwrap();
        let bytes = files.get_mut(path).unwrap();
        let offset = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0 => drop(files.remove(path)),
            1 => bytes.truncate(offset),
            _ => bytes[offset] ^= 1 << rng.random_range(0..8),
        }
        failure_count +=
            u32::from(resume_with_files(&branch, &files, &format!("{path:?} at {offset}")));
    }
    assert!(failure_count > 0);
}

/// The storage library does not verify its list of tables, whose entries order the saves.
#[test]
fn flipped_bit_in_any_byte_of_the_table_list_never_gives_a_verdict() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(9), 4, 30);
    let saved_files = save_blocks(&branch);
    let is_table = |path: &Path| path.parent().unwrap().ends_with("tables");
    for (path, bytes) in saved_files.iter().filter(|(path, _)| !is_table(path)) {
        for offset in 0..bytes.len() {
            let mut files = saved_files.clone();
            files.get_mut(path).unwrap()[offset] ^= 1;
            resume_with_files(&branch, &files, &format!("{path:?} at {offset}"));
        }
    }
}
