//! Segment disks that fail, return, fill up, or are shared with a copy of the store.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use chainsync_core::{LogId, Run, Storage};
use chainsync_store::fs::memory::{Fault, Tail};
use chainsync_store::fs::{FileSystem, OpenMode};
use chainsync_store::{Access, AlignedBuffer, OpenError, RunData, Store};

use crate::fixtures::{DIRECTORY, Disk, TestChain, build_genesis, derive_body};

const TIP_HEIGHT: u64 = 120;
const PATHS: [&str; 2] = ["/disk1/bodies", "/disk2/bodies"];
const DEFAULT_PATH: &str = "/node/data/segments";

fn create_disk(seed: u64, paths: &[&str]) -> (Disk, TestChain) {
    let mut disk = Disk::new(seed);
    disk.file_system.set_mount_points(&["/disk1", "/disk2"]);
    disk.options.segment_directories = Some(paths.iter().map(PathBuf::from).collect());
    disk.options.max_spare_segments = 0;
    (disk, TestChain::generate(0, TIP_HEIGHT))
}

fn count_segments(disk: &Disk, path: &str) -> usize {
    disk.list(path).iter().filter(|name| name.parse::<u32>().is_ok()).count()
}

/// Makes only the directory at `path` fail at the next start.
fn fail_directory(disk: &Disk, path: &str) {
    disk.file_system.make_pages_readable();
    [0, 4096]
        .iter()
        .for_each(|offset| disk.make_page_unreadable(&format!("{path}/owner"), *offset));
}

fn assert_intact(store: &Store, chain: &TestChain, description: &str) {
    let heights = (1..=TIP_HEIGHT).filter(|height| !chain.has_intact_body(store, *height));
    assert_eq!(Vec::from_iter(heights), [0; 0], "{description}");
}

fn copy_file(disk: &Disk, source: &Path, target: &Path, max_length: usize) {
    let source = disk.file_system.open_file(source, OpenMode::Read, false).unwrap();
    let mut bytes = vec![0; max_length.min(source.get_length().unwrap() as usize)];
    source.read_at(0, &mut bytes).unwrap();
    let target = disk.file_system.open_file(target, OpenMode::Create, false).unwrap();
    target.write_at(0, &bytes).unwrap();
}

/// Copies the files of the data directory, but no segment.
fn copy_data_directory(disk: &Disk, source: &str, target: &str) {
    disk.file_system.create_directory(Path::new(target)).unwrap();
    for name in ["commit", "headers", "hashes", "index", "segment_directories"] {
        copy_file(disk, &Path::new(source).join(name), &Path::new(target).join(name), usize::MAX);
    }
}

#[test]
fn disk_that_returns_hides_no_segment_that_has_got_one_of_its_numbers() {
    for is_other_absent_next in [false, true] {
        let (mut disk, chain) = create_disk(0, &PATHS);
        let mut store = disk.open();
        store.append_headers(LogId::MAIN, &chain.get_records(1..TIP_HEIGHT + 1)).unwrap();
        store.flush().unwrap();
        // No commit record counts the segments of these.
        (81..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
        drop(store);
        fail_directory(&disk, PATHS[0]);
        let store = disk.open();
        (1..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
        store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
        drop(store);
        if is_other_absent_next {
            fail_directory(&disk, PATHS[1]);
            drop(disk.open());
        }
        disk.file_system.make_pages_readable();
        for access in [Access::Snapshot, Access::ReadOnly, Access::ReadWrite, Access::ReadOnly] {
            disk.options.access = access;
            assert_intact(&disk.open(), &chain, &format!("{access:?} {is_other_absent_next}"));
        }
    }
}

#[test]
fn disk_that_has_failed_once_is_pruned_after_its_return() {
    let (disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    fail_directory(&disk, PATHS[0]);
    let store = disk.open();
    store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
    store.prune().unwrap();
    // The second record no longer counts the pruned segments.
    (0..2).for_each(|_| store.flush().unwrap());
    drop(store);
    disk.file_system.make_pages_readable();
    assert!(count_segments(&disk, PATHS[0]) > 3);
    drop(disk.open());
    disk.open().prune().unwrap();
    assert!(count_segments(&disk, PATHS[0]) <= 1);
}

#[test]
fn partial_copy_of_a_segment_hides_no_body_and_is_pruned_with_it() {
    let (mut disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    let name = disk.list(PATHS[1]).remove(0);
    let [target, source] = PATHS.map(|path| Path::new(path).join(&name));
    copy_file(&disk, &source, &target, 4096);
    for access in [Access::ReadOnly, Access::ReadWrite] {
        disk.options.access = access;
        assert_intact(&disk.open(), &chain, &format!("{access:?}"));
    }
    let store = disk.open();
    store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
    store.prune().unwrap();
    assert!(PATHS.iter().all(|path| !disk.list(path).contains(&name)));
}

#[test]
fn old_data_directory_frees_the_segments_that_it_does_not_know() {
    let (disk, chain) = create_disk(0, &PATHS[..1]);
    drop(disk.open());
    copy_data_directory(&disk, DIRECTORY, "/backup");
    let mut store = disk.open();
    chain.populate_store(&mut store);
    store.commit(&chain.build_state(TIP_HEIGHT, 60)).unwrap();
    store.prune().unwrap();
    drop(store);
    copy_data_directory(&disk, "/backup", DIRECTORY);
    copy_file(&disk, Path::new("/backup/commit"), &Path::new(PATHS[0]).join("1700000000"), 10);
    drop(disk.open());
    assert_eq!(disk.list(PATHS[0]), ["1700000000", "owner"]);
}

#[test]
fn copy_of_a_data_directory_gets_no_segment_directory_of_its_original() {
    let (mut disk, chain) = create_disk(0, &PATHS[..1]);
    chain.populate_store(&mut disk.open());
    copy_data_directory(&disk, DIRECTORY, "/copy");
    let open_copy = |disk: &Disk| Store::open(Path::new("/copy"), &build_genesis(), &disk.options);
    for paths in [Some(vec![]), Some(vec![PATHS[0].into()]), None] {
        disk.options.segment_directories = paths;
        let error = open_copy(&disk).unwrap_err();
        assert!(matches!(error, OpenError::SharedSegmentDirectory { .. }), "{error}");
    }
    disk.file_system.rename_file(Path::new(DIRECTORY), Path::new("/node/old")).unwrap();
    assert!(matches!(open_copy(&disk), Err(OpenError::UnconfirmedMove { .. })));
    disk.file_system.remove_file(Path::new("/disk1/bodies/owner")).unwrap();
    assert_intact(&open_copy(&disk).unwrap().0, &chain, "moved");
}

fn open_at(disk: &Disk, path: &str) -> Result<Store, OpenError> {
    Ok(Store::open(Path::new(path), &build_genesis(), &disk.options)?.0)
}

/// Bug 5402.
#[test]
fn copy_is_refused_if_only_the_segment_directory_names_the_original() {
    for is_from_old_release in [false, true] {
        let (mut disk, chain) = create_disk(0, &PATHS[..1]);
        chain.populate_store(&mut disk.open());
        copy_data_directory(&disk, DIRECTORY, "/copy");
        let original = if is_from_old_release { DIRECTORY } else { "/node/renamed" };
        if is_from_old_release {
            let owner = format!("{}/owner", PATHS[0]);
            for path in ["/copy/segment_directories", "/node/data/segment_directories", &owner] {
                remove_data_path(&disk, path);
            }
        } else {
            disk.file_system.rename_file(Path::new(DIRECTORY), Path::new(original)).unwrap();
        }
        assert_intact(&open_at(&disk, original).unwrap(), &chain, original);
        for paths in [Some(vec![]), None] {
            disk.options.segment_directories = paths;
            let error = open_at(&disk, "/copy").unwrap_err();
            assert!(matches!(error, OpenError::SharedSegmentDirectory { .. }), "{error}");
        }
        for offset in [0, 4096] {
            disk.make_page_unreadable(&format!("{original}/segment_directories"), offset);
        }
        assert!(matches!(open_at(&disk, "/copy"), Err(OpenError::Io(_))));
    }
}

/// Bug 5402. In each case, the copy cannot recognize its original.
#[test]
fn copy_changes_nothing_in_a_directory_that_it_does_not_list() {
    for case in ["old release", "renamed", "unreadable"] {
        let (mut disk, chain) = create_disk(0, &PATHS[..1]);
        let mut store = disk.open();
        TestChain { hashes: chain.hashes[..=40].to_vec() }.populate_store(&mut store);
        copy_data_directory(&disk, DIRECTORY, "/copy");
        store.append_headers(LogId::MAIN, &chain.get_records(41..TIP_HEIGHT + 1)).unwrap();
        (41..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
        store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
        drop(store);
        let original = if case == "renamed" { "/node/renamed" } else { DIRECTORY };
        match case {
            "renamed" => {
                disk.file_system.rename_file(Path::new(DIRECTORY), Path::new(original)).unwrap()
            }
            "unreadable" => disk.file_system.set_forbidden_path(Some(Path::new("/node"))),
            _ => ["/copy/segment_directories", "/disk1/bodies/owner"]
                .iter()
                .for_each(|path| remove_data_path(&disk, path)),
        }
        let listed_paths = disk.options.segment_directories.replace(Vec::new());
        for first_body_height in [1, 30, 40] {
            let store = open_at(&disk, "/copy").unwrap();
            assert!(chain.has_intact_body(&store, 40), "{case}");
            store.set_staging_quota(0);
            store.commit(&chain.build_state(40, first_body_height)).unwrap();
            store.prune().unwrap();
        }
        disk.file_system.set_forbidden_path(None);
        disk.options.segment_directories = listed_paths;
        assert_intact(&open_at(&disk, original).unwrap(), &chain, case);
    }
}

/// Bug 5402.
#[test]
fn listed_directory_of_an_unreadable_original_is_refused_until_its_owner_is_deleted() {
    let (disk, chain) = create_disk(0, &PATHS[..1]);
    chain.populate_store(&mut disk.open());
    copy_data_directory(&disk, DIRECTORY, "/copy");
    disk.file_system.set_forbidden_path(Some(Path::new("/node")));
    assert!(matches!(open_at(&disk, "/copy"), Err(OpenError::UnconfirmedMove { .. })));
    disk.file_system.remove_file(Path::new("/disk1/bodies/owner")).unwrap();
    (0..2).for_each(|_| assert_intact(&open_at(&disk, "/copy").unwrap(), &chain, "moved"));
}

/// Returns a store with the files of release 0.5.0 and blocks up to `TIP_HEIGHT`. `/copy` has a copy of
/// its data directory from height 40.
fn create_old_store_and_copy() -> (Disk, TestChain) {
    let (disk, chain) = create_disk(0, &PATHS);
    let mut store = disk.open();
    TestChain { hashes: chain.hashes[..=40].to_vec() }.populate_store(&mut store);
    remove_data_path(&disk, "/node/data/segment_directories");
    PATHS.iter().for_each(|path| remove_data_path(&disk, &format!("{path}/owner")));
    copy_data_directory(&disk, DIRECTORY, "/copy");
    extend_store(&mut store, &chain);
    (disk, chain)
}

/// Stores and commits the blocks above height 40.
fn extend_store(store: &mut Store, chain: &TestChain) {
    store.append_headers(LogId::MAIN, &chain.get_records(41..TIP_HEIGHT + 1)).unwrap();
    (41..=TIP_HEIGHT).for_each(|height| chain.store_run(store, height..=height));
    store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
}

/// Asserts that the store at `path` prunes `PATHS`, and stores new bodies only there.
fn assert_owns_directories(disk: &Disk, chain: &TestChain, path: &str) {
    let store = open_at(disk, path).unwrap();
    let count_default_segments = || count_segments(disk, &format!("{path}/segments"));
    let default_count = count_default_segments();
    (100..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
    assert_eq!(count_default_segments(), default_count);
    store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
    store.prune().unwrap();
    assert!(PATHS.iter().all(|path| count_segments(disk, path) <= 3));
}

/// Bug 5402. The copy lists the directories, and no file names its original.
#[test]
fn copy_changes_nothing_before_the_upgrade_of_its_original() {
    for original in [DIRECTORY, "/node/renamed"] {
        let (disk, chain) = create_old_store_and_copy();
        if original != DIRECTORY {
            disk.file_system.rename_file(Path::new(DIRECTORY), Path::new(original)).unwrap();
        }
        let names = PATHS.map(|path| disk.list(path));
        extend_store(&mut open_at(&disk, "/copy").unwrap(), &chain);
        let store = open_at(&disk, "/copy").unwrap();
        assert_intact(&store, &chain, "copy");
        store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
        store.prune().unwrap();
        drop(store);
        assert_eq!(PATHS.map(|path| disk.list(path)), names);
        assert_intact(&open_at(&disk, original).unwrap(), &chain, original);
        assert_owns_directories(&disk, &chain, original);
    }
}

/// Bug 5402.
#[test]
fn restored_store_of_an_old_release_gets_its_directories_once_their_owners_are_deleted() {
    let (disk, chain) = create_old_store_and_copy();
    extend_store(&mut open_at(&disk, "/copy").unwrap(), &chain);
    for path in PATHS {
        disk.file_system.remove_file(&Path::new(path).join("owner")).unwrap();
    }
    assert_intact(&open_and_select_at(&disk, &chain, "/copy"), &chain, "confirmed");
    assert_owns_directories(&disk, &chain, "/copy");
}

/// Bug 5402.
#[test]
fn renamed_original_keeps_its_directories_and_its_copy_is_refused() {
    let (disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    copy_data_directory(&disk, DIRECTORY, "/copy");
    disk.file_system.rename_file(Path::new(DIRECTORY), Path::new("/node/renamed")).unwrap();
    assert!(matches!(open_at(&disk, "/copy"), Err(OpenError::UnconfirmedMove { .. })));
    assert_owns_directories(&disk, &chain, "/node/renamed");
}

/// Bug 9802. Like a container, the copy finds the directory at a new path, and no path of its original.
#[test]
fn copy_changes_nothing_in_a_directory_that_is_mounted_at_another_path() {
    for is_from_old_release in [false, true] {
        let (mut disk, chain) = create_disk(0, &PATHS[..1]);
        chain.populate_store(&mut disk.open());
        if is_from_old_release {
            remove_data_path(&disk, "/node/data/segment_directories");
            remove_data_path(&disk, "/disk1/bodies/owner");
        }
        copy_data_directory(&disk, DIRECTORY, "/copy");
        disk.file_system.rename_file(Path::new(PATHS[0]), Path::new("/disk1/volume")).unwrap();
        disk.file_system.rename_file(Path::new(DIRECTORY), Path::new("/node/hidden")).unwrap();
        disk.options.segment_directories = Some(vec!["/disk1/volume".into()]);
        let store = open_at(&disk, "/copy").unwrap();
        store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
        store.prune().unwrap();
        drop(store);
        assert_intact(&open_at(&disk, "/node/hidden").unwrap(), &chain, "original");
    }
}

/// Bug 9802.
#[test]
fn copy_owns_its_copy_of_a_segment_directory() {
    for is_from_old_release in [false, true] {
        let (mut disk, chain) = create_disk(0, &PATHS[..1]);
        chain.populate_store(&mut disk.open());
        if is_from_old_release {
            remove_data_path(&disk, "/node/data/segment_directories");
            remove_data_path(&disk, "/disk1/bodies/owner");
        }
        copy_both_directories(&disk);
        if !is_from_old_release {
            disk.file_system.rename_file(Path::new(PATHS[0]), Path::new("/disk1/hidden")).unwrap();
        }
        disk.options.segment_directories = Some(vec![PATHS[1].into()]);
        let store = open_at(&disk, "/copy").unwrap();
        assert_eq!(store.list_ownership_warnings(), [""; 0]);
        assert_intact(&store, &chain, "copy");
    }
}

/// Copies the data directory to `/copy`, and the first of `PATHS` to the second.
fn copy_both_directories(disk: &Disk) {
    for path in ["/disk2", PATHS[1]] {
        disk.file_system.create_directory(Path::new(path)).unwrap();
    }
    for name in disk.list(PATHS[0]) {
        let [source, target] = PATHS.map(|path| Path::new(path).join(&name));
        copy_file(disk, &source, &target, usize::MAX);
    }
    copy_data_directory(disk, DIRECTORY, "/copy");
}

#[test]
#[should_panic(expected = "bug 9990")]
fn copy_owns_its_copy_of_a_segment_directory_with_the_same_inode_number() {
    let (mut disk, chain) = create_disk(0, &PATHS[..1]);
    chain.populate_store(&mut disk.open());
    copy_both_directories(&disk);
    // Inode numbers are unique in this filesystem, so the copy's owner gets the equal one.
    let inode = disk.file_system.identify_directory(Path::new(PATHS[1])).unwrap().inode;
    edit_fields(&disk, &format!("{}/owner", PATHS[1]), |fields| {
        fields.iter_mut().find(|it| it.0.as_text() == Some("inode")).unwrap().1 = inode.into();
    });
    disk.options.segment_directories = Some(vec![PATHS[1].into()]);
    let warnings = open_at(&disk, "/copy").unwrap().list_ownership_warnings();
    assert!(warnings.is_empty(), "bug 9990: {warnings:?}");
}

/// Bug 9803.
#[test]
fn check_of_a_copied_store_of_an_old_release_names_each_directory() {
    let (mut disk, _) = create_old_store_and_copy();
    (disk.options.access, disk.options.requires_segment_directories) = (Access::Snapshot, true);
    assert_eq!(disk.open().list_ownership_warnings(), [""; 0]);
    let warnings = open_at(&disk, "/copy").unwrap().list_ownership_warnings();
    for (index, path) in PATHS.iter().enumerate() {
        assert!(
            warnings[index].contains(path) && warnings[index].contains("`owner`"),
            "{warnings:?}"
        );
    }
}

/// Bug 9801. Without `owner`, such a directory looks like a disk that is not mounted.
#[test]
fn move_is_confirmed_with_a_new_path_for_a_directory_without_segments() {
    let (mut disk, _) = create_disk(0, &PATHS[..1]);
    drop(disk.open());
    copy_data_directory(&disk, DIRECTORY, "/copy");
    disk.file_system.rename_file(Path::new(DIRECTORY), Path::new("/node/old")).unwrap();
    let message = open_at(&disk, "/copy").unwrap_err().to_string();
    assert!(message.contains("replace its path") && !message.contains("`owner`"), "{message}");
    disk.options.segment_directories = Some(vec!["/disk1/new".into()]);
    assert_eq!(open_at(&disk, "/copy").unwrap().list_ownership_warnings(), [""; 0]);
}

/// A snapshot of the filesystem keeps the birth times, which this copy gets by being older than `owner`.
#[test]
#[should_panic(expected = "bug 5402")]
fn filesystem_snapshot_changes_nothing_before_the_upgrade_of_its_original() {
    let (disk, chain) = create_disk(0, &PATHS[..1]);
    disk.file_system.create_directory(Path::new("/copy")).unwrap();
    disk.file_system.open_file(Path::new("/copy/commit"), OpenMode::Create, false).unwrap();
    chain.populate_store(&mut disk.open());
    remove_data_path(&disk, "/node/data/segment_directories");
    remove_data_path(&disk, "/disk1/bodies/owner");
    copy_data_directory(&disk, DIRECTORY, "/copy");
    let names = disk.list(PATHS[0]);
    let store = open_at(&disk, "/copy").unwrap();
    store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
    store.prune().unwrap();
    assert_eq!(disk.list(PATHS[0]), names, "bug 5402: the copy has pruned its original");
}

/// Gives the file at `path` the fields that release 0.5.0 wrote.
fn remove_data_path(disk: &Disk, path: &str) {
    edit_fields(disk, path, |fields| {
        fields.retain(|(key, _)| !matches!(key.as_text(), Some("data_path" | "data_id" | "inode")));
    });
}

fn edit_fields(
    disk: &Disk,
    path: &str,
    edit_map: impl Fn(&mut Vec<(ciborium::Value, ciborium::Value)>),
) {
    disk.file_system
        .open_file(Path::new(path), OpenMode::Write, false)
        .unwrap()
        .sync_data()
        .unwrap();
    let edit = |bytes: &mut Vec<u8>| {
        let mut value: ciborium::Value = ciborium::from_reader(&bytes[4..]).unwrap();
        edit_map(value.as_map_mut().unwrap());
        let mut payload = Vec::new();
        ciborium::into_writer(&value, &mut payload).unwrap();
        let mut page = [&(payload.len() as u32).to_le_bytes()[..], &payload].concat();
        page.resize(4096, 0);
        let checksum = crc32fast::hash(&page[..4092]);
        page[4092..].copy_from_slice(&checksum.to_le_bytes());
        *bytes = page.repeat(2);
    };
    disk.file_system.corrupt_file(Path::new(path), edit).unwrap();
}

/// Bug 5401. The new path of the data directory cannot be recorded on that disk either.
#[test]
fn unlisted_directory_on_a_read_only_disk_is_still_read() {
    let (mut disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    disk.file_system.set_read_only_path(Some(Path::new("/disk1")));
    disk.options.segment_directories = Some(vec![PATHS[1].into()]);
    disk.file_system.rename_file(Path::new(DIRECTORY), Path::new("/node/renamed")).unwrap();
    let store = open_at(&disk, "/node/renamed").unwrap();
    assert_intact(&store, &chain, "read-only");
    store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
}

/// Bug 5401.
#[test]
fn copy_of_a_segment_on_a_read_only_disk_does_not_prevent_a_start() {
    let (mut disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    let source = Path::new(PATHS[0]).join(disk.list(PATHS[0]).remove(0));
    copy_file(&disk, &source, &Path::new(PATHS[0]).join("0000009999"), 4096);
    disk.file_system.set_read_only_path(Some(Path::new("/disk1")));
    disk.options.segment_directories = Some(vec![PATHS[1].into()]);
    assert_intact(&disk.open(), &chain, "a copy with another number");
}

/// Bug 5401. The stale files rank above the segments that get their numbers.
#[test]
fn stale_segment_on_a_read_only_disk_does_not_prevent_a_start() {
    let (mut disk, chain) = create_disk(0, &PATHS);
    TestChain { hashes: chain.hashes[..=40].to_vec() }.populate_store(&mut disk.open());
    let segment_count = count_segments(&disk, PATHS[0]) + count_segments(&disk, PATHS[1]);
    for number in (segment_count + 1..segment_count + 100).chain([9999]) {
        let path = Path::new(PATHS[0]).join(format!("{number:010}"));
        let file = disk.file_system.open_file(&path, OpenMode::Create, false).unwrap();
        file.write_at(0, &vec![0; 2 * disk.options.segment_length as usize]).unwrap();
    }
    disk.file_system.set_read_only_path(Some(Path::new("/disk1")));
    disk.options.segment_directories = Some(vec![PATHS[1].into()]);
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(41..TIP_HEIGHT + 1)).unwrap();
    (41..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
    store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
    drop(store);
    for (access, is_read_only) in
        [(Access::ReadOnly, true), (Access::ReadWrite, true), (Access::ReadWrite, false)]
    {
        disk.options.access = access;
        disk.file_system.set_read_only_path(is_read_only.then_some(Path::new("/disk1")));
        assert_intact(&disk.open(), &chain, &format!("{access:?} {is_read_only}"));
    }
}

#[test]
fn unlisted_directory_is_pruned_unless_its_disk_is_read_only() {
    let (mut disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    disk.options.segment_directories = Some(vec![PATHS[1].into()]);
    for is_read_only in [true, false] {
        disk.file_system.set_read_only_path(is_read_only.then_some(Path::new("/disk1")));
        let store = disk.open();
        store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
        store.prune().unwrap();
        assert_eq!(count_segments(&disk, PATHS[0]) > 1, is_read_only);
    }
}

#[test]
#[should_panic(expected = "bug 3108")]
fn pruned_store_drops_staged_bodies_if_another_program_takes_the_reserve() {
    let (disk, chain) = create_disk(0, &[]);
    let mut store = disk.open();
    store.set_staging_quota(1 << 20);
    store.append_headers(LogId::MAIN, &chain.get_records(1..TIP_HEIGHT + 1)).unwrap();
    (1..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
    store.commit(&chain.build_state(2, 2)).unwrap();
    store.prune().unwrap();
    disk.file_system.set_capacity(1 << 30);
    let get_free_bytes = || disk.file_system.get_free_bytes(Path::new(DIRECTORY)).unwrap();
    disk.file_system.set_capacity((1 << 30) - get_free_bytes());
    store.get_reserved_bytes().store(20_000, SeqCst);
    store.prune().unwrap();
    assert!(get_free_bytes() >= 20_000, "bug 3108: the executor has no space for a save");
}

/// Bug 5404. No absence is recorded for the directory of the stale file.
#[test]
fn longer_copy_without_a_seal_hides_no_body() {
    let (disk, chain) = create_disk(0, &PATHS);
    chain.populate_store(&mut disk.open());
    let path = Path::new(PATHS[0]).join(disk.list(PATHS[1]).remove(0));
    let stale_file = disk.file_system.open_file(&path, OpenMode::Create, false).unwrap();
    stale_file.write_at(0, &vec![0; 2 * disk.options.segment_length as usize]).unwrap();
    assert_intact(&disk.open(), &chain, "stale tail");
}

/// Bug 5404. Neither the seals nor the lengths tell these files apart.
#[test]
fn copy_with_other_content_hides_no_body() {
    for (source_path, target_path) in [(PATHS[0], PATHS[1]), (PATHS[1], PATHS[0])] {
        let (disk, chain) = create_disk(0, &PATHS);
        chain.populate_store(&mut disk.open());
        for name in disk.list(source_path).iter().filter(|name| *name != "owner") {
            let [source, target] = [source_path, target_path].map(|it| Path::new(it).join(name));
            copy_file(&disk, &source, &target, usize::MAX);
            let file = disk.file_system.open_file(&target, OpenMode::Write, false).unwrap();
            file.write_at(4096, &[0; 100]).unwrap();
        }
        assert_intact(&open_and_select(&disk, &chain), &chain, target_path);
    }
}

/// Opens the store as the node does.
fn open_and_select(disk: &Disk, chain: &TestChain) -> Store {
    open_and_select_at(disk, chain, DIRECTORY)
}

fn open_and_select_at(disk: &Disk, chain: &TestChain, path: &str) -> Store {
    let store = open_at(disk, path).unwrap();
    let is_intact =
        |height, _: &[u8], body: &[u8]| body == derive_body(&chain.get_block(height).hash);
    store.select_intact_segments(is_intact).unwrap();
    store
}

/// Bug 6102.
#[test]
fn directory_that_returns_keeps_copied_segments_and_loses_stale_ones() {
    for is_read_only in [true, false] {
        let (mut disk, chain) = create_disk(0, &PATHS);
        TestChain { hashes: chain.hashes[..=40].to_vec() }.populate_store(&mut disk.open());
        let old_names = disk.list(PATHS[1]);
        if is_read_only {
            disk.file_system.set_read_only_path(Some(Path::new("/disk1")));
            disk.options.segment_directories = Some(vec![PATHS[1].into()]);
        } else {
            fail_directory(&disk, PATHS[0]);
        }
        let mut store = disk.open();
        store.append_headers(LogId::MAIN, &chain.get_records(41..TIP_HEIGHT + 1)).unwrap();
        (41..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
        store.commit(&chain.build_state(TIP_HEIGHT, 1)).unwrap();
        drop(store);
        disk.file_system.set_read_only_path(None);
        disk.file_system.make_pages_readable();
        disk.options.segment_directories = Some(vec![PATHS[0].into()]);

        let mut names = disk.list(PATHS[1]);
        names.retain(|name| !old_names.contains(name));
        let stale_name = names.remove(0);
        let stale_path = Path::new(PATHS[0]).join(&stale_name);
        let stale_file = disk.file_system.open_file(&stale_path, OpenMode::Create, false).unwrap();
        stale_file.write_at(0, &vec![1; disk.options.segment_length as usize]).unwrap();
        assert!(names.len() > 3);
        let get_paths = |name: &String| PATHS.map(|path| Path::new(path).join(name));
        for [target, source] in names.iter().map(get_paths) {
            copy_file(&disk, &source, &target, usize::MAX);
        }
        // Only the copy of this segment is intact.
        let [_, damaged_path] = get_paths(&names[0]);
        let damaged_file =
            disk.file_system.open_file(&damaged_path, OpenMode::Write, false).unwrap();
        damaged_file.write_at(4096, &[0; 100]).unwrap();

        for (access, is_stale_kept) in [(Access::ReadOnly, true), (Access::ReadWrite, false)] {
            disk.options.access = access;
            assert_intact(&open_and_select(&disk, &chain), &chain, &format!("{access:?}"));
            assert_eq!(disk.list(PATHS[0]).contains(&stale_name), is_stale_kept);
        }
        for [_, source] in names.iter().map(get_paths) {
            disk.file_system.remove_file(&source).unwrap();
        }
        assert_intact(&open_and_select(&disk, &chain), &chain, "only the copies");
    }
}

#[test]
fn uncounted_number_with_two_files_is_given_to_a_new_segment() {
    let (disk, chain) = create_disk(0, &PATHS);
    drop(disk.open());
    for number in 2..12 {
        for path in PATHS.map(|path| Path::new(path).join(format!("{number:010}"))) {
            let file = disk.file_system.open_file(&path, OpenMode::Create, false).unwrap();
            file.write_at(0, &[1; 8192]).unwrap();
        }
    }
    chain.populate_store(&mut disk.open());
    assert_intact(&disk.open(), &chain, "reused numbers");
}

#[test]
fn concurrent_writers_stop_at_the_reserve_and_leave_the_store_usable() {
    for reserved_bytes in [0, 100_000] {
        let (disk, chain) = create_disk(0, &[]);
        let store = disk.open();
        disk.file_system.set_capacity(400_000);
        store.get_reserved_bytes().store(reserved_bytes, SeqCst);
        let buffer = AlignedBuffer::new(8192);
        let run = Run { first_height: 1, last: chain.get_block(1) };
        let runs = [RunData { run, buffer: &buffer, length: buffer.len() }; 5];
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| while !store.write_runs_within_space(&runs).unwrap().is_empty() {});
            }
        });
        let free_bytes = disk.file_system.get_free_bytes(Path::new(DIRECTORY)).unwrap();
        assert!((6144..40_000).contains(&(free_bytes - reserved_bytes)), "{free_bytes}");
        store.flush().unwrap();
    }
}

#[test]
fn required_space_is_named_for_the_directories_that_receive_segments() {
    let (disk, _) = create_disk(0, &PATHS);
    let expected = r#"1 MiB free in "/disk1/bodies", or 1 MiB free in "/disk2/bodies""#;
    assert_eq!(disk.open().describe_required_space(), expected);
}

#[test]
fn full_data_disk_gives_its_segments_to_another_with_a_power_cut_at_any_mutation() {
    for mutation_count in 0.. {
        let (disk, chain) = create_disk(mutation_count, &[PATHS[0], DEFAULT_PATH]);
        let mut store = disk.open();
        chain.populate_store(&mut store);
        assert!(count_segments(&disk, DEFAULT_PATH) > 3);
        disk.file_system.set_full_directories(&[DEFAULT_PATH]);
        disk.file_system.schedule_fault(mutation_count, Fault::Halt);
        store.prune().ok();
        let was_injected = !disk.file_system.has_scheduled_fault();
        assert_intact(&store, &chain, &format!("before the cut at {mutation_count}"));
        drop(store);
        disk.file_system.cut_power(Tail::Lost);
        let store = disk.open();
        store.prune().unwrap();
        assert_intact(&store, &chain, &format!("after the cut at {mutation_count}"));
        // The last segment stays until another follows it.
        assert!(count_segments(&disk, DEFAULT_PATH) <= 1, "{mutation_count}");
        assert!(!disk.list(PATHS[0]).contains(&"segment.tmp".into()));
        if !was_injected {
            break;
        }
    }
}
