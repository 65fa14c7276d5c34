//! Damaged files of the saved state, and faults that damage nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use chainsync::{Executor, ExecutorError, Ledger};
use chainsync_store::{DamageDetector, IoFault};
use lsm_tree::{AbstractTree, Config, SequenceNumberCounter};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fault_injector::{InjectedFault, Operation};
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
    read_files(directory.path())
}

fn read_files(directory: &Path) -> Files {
    let paths = WalkDir::new(directory).into_iter().map(|entry| entry.unwrap().into_path());
    let read_file =
        |path: PathBuf| (path.strip_prefix(directory).unwrap().into(), fs::read(&path).unwrap());
    paths.filter(|path| path.is_file()).map(read_file).collect()
}

fn create_directory(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (path, bytes) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    directory
}

/// Asserts that a ledger with `files` reaches the tip after at most one failure, and returns
/// whether it had one.
fn resume_with_files(branch: &Branch, files: &Files, description: &str) -> bool {
    let directory = create_directory(files);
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

#[test]
fn each_damage_of_each_file_is_seen_by_verify_and_heals_and_does_not_prevent_a_rewind() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(4), 4, 30);
    let saved_files = save_blocks(&branch);
    Ledger::verify_state(create_directory(&saved_files).path()).unwrap();
    // The library keeps earlier lists of tables until it is opened again.
    let version =
        u64::from_le_bytes(*saved_files[Path::new("ledger/current")].first_chunk().unwrap());
    let is_used = |path: &&PathBuf| {
        !path.to_str().unwrap().starts_with("ledger/v") || path.ends_with(format!("v{version}"))
    };
    for path in saved_files.keys().filter(is_used) {
        for damage in ["flipped", "flipped offset", "truncated", "empty", "missing"] {
            let (mut files, description) = (saved_files.clone(), format!("{damage} {path:?}"));
            let bytes = files.get_mut(path).unwrap();
            let length = bytes.len();
            match damage {
                "flipped" => bytes[length / 2] ^= 1,
                "flipped offset" => bytes[length - 9] ^= 0x80,
                "truncated" => bytes.truncate(length / 2),
                "empty" => bytes.clear(),
                _ => drop(files.remove(path)),
            }
            let directory = create_directory(&files);
            let error = Ledger::verify_state(directory.path()).expect_err(&description);
            assert_eq!(IoFault::classify(&error), IoFault::Corrupt, "{description}");
            assert!(Ledger::remove_state_above(directory.path(), 0).expect(&description));
            resume_with_files(&branch, &files, &description);
        }
    }
}

/// Adds a table with `accounts` that makes the last save one of release 0.5.0, which has no key `[0, 0]`.
fn add_old_table(files: &Files, accounts: &[([u8; 32], [u8; 16])]) -> Files {
    let (directory, sequence) = (create_directory(files), SequenceNumberCounter::default());
    let path = directory.path().join(Ledger::DIRECTORY_NAME);
    let tree = Config::new(path, sequence.clone(), Default::default()).open().unwrap();
    sequence.set(tree.get_highest_seqno().unwrap() + 1);
    let mut ingestion = tree.ingestion().unwrap();
    ingestion.write_tombstone([0, 0]).unwrap();
    accounts.iter().for_each(|(key, account)| ingestion.write(*key, *account).unwrap());
    ingestion.finish().unwrap();
    drop(tree);
    read_files(directory.path())
}

/// Bug 3102. Release 0.5.0 could write such a table.
#[test]
fn table_of_another_ledger_never_gives_a_verdict() {
    resume_with_each_foreign_table(|files| add_old_table(&files, &[]));
}

/// Only `verify` compares a table with the list's checksum.
#[test]
#[should_panic(expected = "bug 3102")]
fn table_that_is_copied_into_a_ledger_of_this_release_never_gives_a_verdict() {
    resume_with_each_foreign_table(|files| files);
}

fn resume_with_each_foreign_table(edit_files: fn(Files) -> Files) {
    let [branch, other] =
        [1, 2].map(|seed| Branch::draw(&mut SmallRng::seed_from_u64(seed), 4, 100));
    let saved_files = edit_files(save_blocks(&branch));
    assert!(!resume_with_files(&branch, &saved_files, "intact"));
    for (path, bytes) in save_blocks(&other) {
        if path.parent().unwrap().ends_with("tables") && saved_files.contains_key(&path) {
            let mut files = saved_files.clone();
            files.insert(path, bytes);
            resume_with_files(&branch, &files, "bug 3102");
        }
    }
}

/// Bug 3102. After a merge, each file matches its checksum.
#[test]
fn merged_account_of_another_ledger_is_found_at_the_start() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(1), 4, 30);
    let saved_files = save_blocks(&branch);
    for first_byte in [0, 63, 64, 191, 192, 255] {
        let files = add_old_table(&saved_files, &[([first_byte; 32], [1; 16])]);
        assert!(resume_with_files(&branch, &files, "foreign account"), "{first_byte}");
    }
}

#[test]
fn foreign_files_among_the_tables_cost_no_state() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(5), 4, 30);
    let saved_files = save_blocks(&branch);
    for name in [".0.Xq3fZa", ".nfs0001", "00", "lost+found/file", "99/file", "._0"] {
        let mut files = saved_files.clone();
        files.insert(Path::new("ledger/tables").join(name), vec![0]);
        let directory = create_directory(&files);
        Ledger::verify_state(directory.path()).unwrap();
        assert!(!Ledger::remove_state_above(directory.path(), 3).unwrap(), "{name}");
        assert_eq!(start_ledger(directory.path(), MEMORY_BYTES).1.unwrap().height, 3, "{name}");
    }
}

#[test]
fn passing_error_at_any_read_write_or_sync_costs_no_state() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(6), 4, 30);
    let saved_files = save_blocks(&branch);
    let expected = branch.get_state(4).compute_digest();
    for (operation, errno) in [
        (Operation::Write, libc::ENOSPC),
        (Operation::Write, libc::EDQUOT),
        (Operation::Write, libc::EIO),
        (Operation::Write, libc::EROFS),
        (Operation::Read, libc::EIO),
        (Operation::Read, libc::EINVAL),
        (Operation::Read, libc::ENOMEM),
    ] {
        for skipped_count in 0.. {
            let directory = create_directory(&saved_files);
            let mut ledger = create_ledger(directory.path(), MEMORY_BYTES);
            let fault = InjectedFault::start(directory.path(), operation, errno, skipped_count);
            for _ in 0..10 {
                branch.resume(&mut ledger).and_then(|_| ledger.stop()).ok();
            }
            if !fault.has_occurred() || skipped_count == 100 {
                assert!(skipped_count > 5, "{operation:?} is not intercepted");
                break;
            }
            drop(fault);
            let (height, digest) = branch.resume(&mut ledger).unwrap();
            assert!(height >= 3, "{operation:?} {skipped_count} with errno {errno}");
            assert_eq!(digest, expected);
        }
    }
}

#[test]
fn state_that_stays_unreadable_is_set_aside_and_returns_until_its_successor_is_saved() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(7), 4, 30);
    let directory = create_directory(&save_blocks(&branch));
    let [table_path, damaged_path] =
        ["ledger/tables/1", "ledger.damaged"].map(|name| directory.path().join(name));
    let fault = InjectedFault::start(&table_path, Operation::Read, libc::EIO, 0);
    let (mut ledger, started_at) = (create_ledger(directory.path(), MEMORY_BYTES), Instant::now());
    while ledger.start().is_err() {
        assert!(started_at.elapsed() < Duration::from_secs(30));
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(started_at.elapsed() >= DamageDetector::DEFAULT_UNREADABLE_DURATION);
    assert!(damaged_path.exists() && !table_path.exists());
    drop((fault, ledger));
    assert_eq!(start_ledger(directory.path(), MEMORY_BYTES).1.unwrap().height, 3);

    fs::write(table_path, []).unwrap();
    let mut ledger = create_ledger(directory.path(), MEMORY_BYTES);
    ledger.start().unwrap_err();
    assert_eq!(branch.resume(&mut ledger).unwrap().0, 0);
    ledger.stop().unwrap();
    while damaged_path.exists() {
        assert!(started_at.elapsed() < Duration::from_secs(60));
        ledger.execute(&[]).unwrap();
    }
}
