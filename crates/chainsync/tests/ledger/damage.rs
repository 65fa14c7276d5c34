//! Damaged files of the saved state, and faults that damage nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use chainsync::{Executor, ExecutorError, Ledger};
use chainsync_store::{DamageDetector, IoFault};
use lsm_tree::{AbstractTree, Config, SequenceNumberCounter};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fault_injector::{InjectedFault, Operation};
use crate::fixture::{
    Branch, create_ledger, execute_blocks, execute_body, get_public_key, sign_payment, start_ledger,
};

const MEMORY_BYTES: usize = 1 << 20;

/// The content and the modification time of each file, by its path in the data directory. A disk's
/// damage changes only the content.
type Files = BTreeMap<PathBuf, (Vec<u8>, SystemTime)>;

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
    let read_file = |path: PathBuf| {
        let modified_at = path.metadata().unwrap().modified().unwrap();
        (path.strip_prefix(directory).unwrap().into(), (fs::read(&path).unwrap(), modified_at))
    };
    paths.filter(|path| path.is_file()).map(read_file).collect()
}

fn create_directory(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (path, (bytes, modified_at)) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, bytes).unwrap();
        fs::File::open(path).unwrap().set_modified(*modified_at).unwrap();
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
        let (bytes, _) = files.get_mut(path).unwrap();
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
    for (path, (bytes, _)) in saved_files.iter().filter(|(path, _)| !is_table(path)) {
        for offset in 0..bytes.len() {
            let mut files = saved_files.clone();
            files.get_mut(path).unwrap().0[offset] ^= 1;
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
        u64::from_le_bytes(*saved_files[Path::new("ledger/current")].0.first_chunk().unwrap());
    let is_used = |path: &&PathBuf| {
        !path.to_str().unwrap().starts_with("ledger/v") || path.ends_with(format!("v{version}"))
    };
    for path in saved_files.keys().filter(is_used) {
        for damage in ["flipped", "flipped offset", "truncated", "empty", "missing"] {
            let (mut files, description) = (saved_files.clone(), format!("{damage} {path:?}"));
            let (bytes, _) = files.get_mut(path).unwrap();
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

#[test]
fn table_that_is_copied_into_a_ledger_of_this_release_never_gives_a_verdict() {
    resume_with_each_foreign_table(|files| files);
}

fn resume_with_each_foreign_table(edit_files: fn(Files) -> Files) {
    let [branch, other] =
        [1, 2].map(|seed| Branch::draw(&mut SmallRng::seed_from_u64(seed), 4, 100));
    let saved_files = edit_files(save_blocks(&branch));
    assert!(!resume_with_files(&branch, &saved_files, "intact"));
    for (path, file) in save_blocks(&other) {
        if path.parent().unwrap().ends_with("tables") && saved_files.contains_key(&path) {
            let mut files = saved_files.clone();
            files.insert(path, file);
            assert!(resume_with_files(&branch, &files, "foreign table"));
        }
    }
}

/// Both ledgers have the same accounts, so the offsets in one table are valid in the other.
#[test]
fn table_that_is_overwritten_under_a_running_ledger_never_gives_a_verdict() {
    let [files, foreign_files] = [100, 1].map(|amount| {
        let directory = TempDir::new().unwrap();
        let (mut ledger, _) = start_ledger(directory.path(), MEMORY_BYTES);
        execute_body(&mut ledger, 1, &sign_payment(0, get_public_key(1), amount, 0)).unwrap();
        ledger.stop().unwrap();
        // A later save records the first table as verified.
        ledger.start().unwrap();
        execute_body(&mut ledger, 2, &[]).unwrap();
        ledger.stop().unwrap();
        drop(ledger);
        read_files(directory.path())
    });
    let (directory, path) = (create_directory(&files), Path::new("ledger/tables/0"));
    let (mut ledger, _) = start_ledger(directory.path(), MEMORY_BYTES);
    fs::write(directory.path().join(path), &foreign_files[path].0).unwrap();
    let result = execute_body(&mut ledger, 3, &sign_payment(1, get_public_key(2), 100, 0));
    assert!(matches!(result, Err(ExecutorError::Failure(_))), "{result:?}");
    assert_eq!(ledger.start(), Ok(None));
}

#[test]
fn start_reads_a_verified_table_only_if_its_file_has_changed() {
    let mut files = save_blocks(&Branch::draw(&mut SmallRng::seed_from_u64(8), 4, 30));
    let path = Path::new("ledger/tables/0");
    // The offset is in the first block of accounts.
    files.get_mut(path).unwrap().0[100] ^= 1;
    let start = |files: &Files| {
        let directory = create_directory(files);
        create_ledger(directory.path(), MEMORY_BYTES).start()
    };
    assert_eq!(start(&files).unwrap().unwrap().height, 3);
    files.get_mut(path).unwrap().1 += Duration::from_secs(1);
    assert!(start(&files).unwrap_err().to_string().contains("does not match its checksum"));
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
        files.insert(Path::new("ledger/tables").join(name), (vec![0], SystemTime::now()));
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

/// `EBADMSG` is the error of ext4 for a corrupt inode.
#[test]
#[should_panic(expected = "bug 9214")]
fn ledger_starts_although_an_obsolete_version_file_cannot_be_removed() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(7), 4, 30);
    let directory = create_directory(&save_blocks(&branch));
    let path = directory.path().join("ledger/v0");
    fs::write(&path, []).unwrap();
    let fault = InjectedFault::start(&path, Operation::Remove, libc::EBADMSG, 0);
    let mut ledger = create_ledger(directory.path(), MEMORY_BYTES);
    let has_started = (0..10).any(|_| ledger.start().is_ok());
    assert!(fault.has_occurred());
    assert!(has_started, "bug 9214: an obsolete file keeps an intact ledger from starting");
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
