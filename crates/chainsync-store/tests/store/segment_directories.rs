//! Stores whose segments are in several directories.

use std::path::{Path, PathBuf};

use chainsync_core::{LogId, Storage};
use chainsync_store::fs::memory::Tail;
use chainsync_store::fs::{FileSystem, OpenMode};
use chainsync_store::{Access, OpenError, Options, Store};

use crate::corruption::mutate_file;
use crate::fixtures::{Disk, TestChain, build_genesis};

const TIP_HEIGHT: u64 = 200;
const PATHS: [&str; 3] = ["/disk1/bodies", "/disk2/bodies", "/disk3/bodies"];

fn set_directories(disk: &mut Disk, paths: &[&str]) {
    disk.options.segment_directories = Some(paths.iter().map(PathBuf::from).collect());
}

fn create_disk(paths: &[&str]) -> (Disk, TestChain) {
    let (mut disk, chain) = (Disk::new(0), TestChain::generate(0, TIP_HEIGHT));
    disk.file_system.set_mount_points(&["/disk1", "/disk2", "/disk3"]);
    set_directories(&mut disk, paths);
    chain.populate_store(&mut disk.open());
    (disk, chain)
}

fn list_segments(disk: &Disk, path: &str) -> Vec<String> {
    disk.list(path).into_iter().filter(|name| name != "owner").collect()
}

fn rename_path(disk: &Disk, source: impl AsRef<Path>, target: impl AsRef<Path>) {
    disk.file_system.rename_file(source.as_ref(), target.as_ref()).unwrap();
}

fn assert_intact(store: &Store, chain: &TestChain) {
    assert!((1..=TIP_HEIGHT).all(|height| chain.has_intact_body(store, height)));
}

#[test]
fn directories_get_equal_shares_that_survive_a_power_cut() {
    let (disk, chain) = create_disk(&PATHS);
    disk.file_system.cut_power(Tail::Lost);
    assert_intact(&disk.open(), &chain);
    let counts = PATHS.map(|path| list_segments(&disk, path).len());
    assert!(counts.iter().all(|count| 4 * count > counts.iter().sum()), "{counts:?}");
    assert_eq!(disk.list("segments"), [""; 0]);
}

#[test]
fn every_change_of_the_list_keeps_all_bodies_and_directs_the_new_ones() {
    let (mut disk, chain) = create_disk(&[]);
    let [first, second, third] = PATHS;
    for (index, paths) in
        [&[first][..], &[second, first], &[first, second], &[third], &[]].into_iter().enumerate()
    {
        set_directories(&mut disk, paths);
        let store = disk.open();
        assert_intact(&store, &chain);
        let count_default = || disk.list("segments").len();
        let default_count = count_default();
        (1..=20).for_each(|it| {
            chain.store_run(&store, 20 * index as u64 + it..=20 * index as u64 + it)
        });
        store.flush().unwrap();
        assert_eq!(count_default() > default_count, paths.is_empty());
        assert!(paths.iter().all(|path| !list_segments(&disk, path).is_empty()));
    }
    disk.options = Options { segment_directories: None, access: Access::ReadOnly, ..disk.options };
    assert_intact(&disk.open(), &chain);
}

#[test]
fn moved_directory_is_recognized_and_its_old_path_is_forgotten() {
    let (mut disk, chain) = create_disk(&PATHS[..2]);
    rename_path(&disk, PATHS[1], "/disk2/moved");
    set_directories(&mut disk, &[PATHS[0], "/disk2/moved"]);
    assert_intact(&disk.open(), &chain);
    assert_eq!(disk.list("/disk2"), ["moved"]);
}

#[test]
fn disk_that_is_not_mounted_is_refused_and_unchanged() {
    let (mut disk, chain) = create_disk(&PATHS[..2]);
    rename_path(&disk, PATHS[1], "/disk2/hidden");
    // Behind a bind mount, the path stays a mount point.
    let mount_points: [&[&str]; 2] = [&["/disk1"], &["/disk1", "/disk2"]];
    for (access, mount_points) in [Access::ReadOnly, Access::ReadWrite]
        .into_iter()
        .flat_map(|it| mount_points.map(|paths| (it, paths)))
    {
        disk.file_system.set_mount_points(mount_points);
        disk.options.access = access;
        let error = disk.try_open().unwrap_err();
        assert!(matches!(error, OpenError::NotMounted { .. }), "{error}");
        assert!(error.to_string().contains("mounted at \"/disk2\""), "{error}");
    }
    assert_eq!(disk.list("/disk2"), ["hidden"]);
    rename_path(&disk, "/disk2/hidden", PATHS[1]);
    disk.file_system.set_mount_points(&["/disk1", "/disk2"]);
    assert_intact(&disk.open(), &chain);
}

#[test]
fn bodies_of_a_replaced_or_unlisted_disk_are_lost_until_they_are_written_again() {
    for paths in [&[PATHS[0], "/disk2/replacement"], &PATHS[..1]] {
        let (mut disk, chain) = create_disk(&PATHS[..2]);
        rename_path(&disk, PATHS[1], "/disk2/hidden");
        set_directories(&mut disk, paths);
        let store = disk.open();
        let lost_heights = store.find_lost_bodies(0..TIP_HEIGHT + 1).unwrap();
        assert!((40..120).contains(&lost_heights.len()), "{lost_heights:?}");
        lost_heights.iter().for_each(|height| chain.store_run(&store, *height..=*height));
        assert_intact(&store, &chain);
    }
}

#[test]
fn directory_that_returns_is_read_and_pruned_again() {
    let (mut disk, chain) = create_disk(&PATHS[..2]);
    rename_path(&disk, PATHS[1], "/disk2/hidden");
    set_directories(&mut disk, &PATHS[..1]);
    disk.options.max_spare_segments = 0;
    let store = disk.open();
    store.commit(&chain.build_state(TIP_HEIGHT, 100)).unwrap();
    store.prune().and_then(|()| store.flush()).unwrap();
    drop(store);
    let count = list_segments(&disk, "/disk2/hidden").len();
    set_directories(&mut disk, &[PATHS[0], "/disk2/hidden"]);
    let store = disk.open();
    store.prune().unwrap();
    assert!((100..=TIP_HEIGHT).all(|height| chain.has_intact_body(&store, height)));
    assert!(list_segments(&disk, "/disk2/hidden").len() < count * 2 / 3);
}

#[test]
fn lost_owner_file_loses_no_body() {
    let (mut disk, chain) = create_disk(&PATHS[..1]);
    disk.file_system.remove_file(Path::new("/disk1/bodies/owner")).unwrap();
    for access in [Access::ReadOnly, Access::ReadWrite] {
        disk.options.access = access;
        assert_intact(&disk.open(), &chain);
    }
}

#[test]
fn advice_for_a_lost_manifest_loses_no_body() {
    let (disk, chain) = create_disk(&PATHS);
    let manifest = Path::new("/node/data/segment_directories");
    disk.file_system.remove_file(manifest).unwrap();
    let message = disk.try_open().unwrap_err().to_string();
    assert!(message.contains(&format!("{manifest:?} was lost or corrupt, copy")), "{message}");
    let open_file = |path: &Path, mode| disk.file_system.open_file(path, mode, false).unwrap();
    let owner = open_file(&Path::new(PATHS[0]).join("owner"), OpenMode::Read);
    let mut bytes = vec![0; owner.get_length().unwrap() as usize];
    owner.read_at(0, &mut bytes).unwrap();
    open_file(manifest, OpenMode::Create).write_at(0, &bytes).unwrap();
    for _ in 0..2 {
        assert_intact(&disk.open(), &chain);
    }
}

#[test]
fn directories_with_other_content_and_repeated_ones_are_refused() {
    let (mut disk, _) = create_disk(&PATHS[..1]);
    let open_other = |path: &str| {
        let options =
            Options { segment_directories: Some(vec![path.into()]), ..disk.options.clone() };
        Store::open(Path::new("/other"), &build_genesis(), &options).unwrap_err()
    };
    assert!(matches!(open_other(PATHS[0]), OpenError::ForeignSegmentDirectory { .. }));
    assert!(matches!(open_other("/node"), OpenError::SegmentDirectoryNotEmpty { .. }));
    set_directories(&mut disk, &[PATHS[0], PATHS[0]]);
    assert!(matches!(disk.try_open(), Err(OpenError::SegmentDirectoryLocked { .. })));
}

#[test]
fn full_directory_is_skipped_and_delays_no_pruning() {
    let (mut disk, chain) = (Disk::new(0), TestChain::generate(0, TIP_HEIGHT));
    set_directories(&mut disk, &PATHS[..2]);
    disk.options.max_spare_segments = 0;
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..TIP_HEIGHT + 1)).unwrap();
    (1..=2).for_each(|height| chain.store_run(&store, height..=height));
    disk.file_system.set_full_directories(&PATHS[..1]);
    (3..=TIP_HEIGHT).for_each(|height| chain.store_run(&store, height..=height));
    assert_eq!(list_segments(&disk, PATHS[0]).len(), 1);
    store.commit(&chain.build_state(TIP_HEIGHT, TIP_HEIGHT)).unwrap();
    store.prune().unwrap();
    let count: usize = PATHS[..2].iter().map(|path| list_segments(&disk, path).len()).sum();
    assert!(count <= 3, "{count}");
    disk.file_system.set_full_directories(&PATHS[..2]);
    let buffer = [0; 1 << 20];
    let run = chainsync_core::Run { first_height: 1, last: chain.get_block(1) };
    assert!(!store.has_space_for(&[chainsync_store::RunData {
        run,
        buffer: &buffer,
        length: 1 << 20
    }]));
}

#[test]
fn slow_directory_gets_no_further_write_while_another_is_idle() {
    let (disk, chain) = create_disk(&PATHS[..2]);
    let store = disk.open();
    let count_segments = || list_segments(&disk, PATHS[0]).len();
    let initial_count = count_segments();
    disk.file_system.pause_writes(Some(Path::new(PATHS[0])));
    std::thread::scope(|scope| {
        scope.spawn(|| chain.store_run(&store, 1..=8));
        while count_segments() == initial_count {
            std::thread::yield_now();
        }
        (9..=12).for_each(|height| chain.store_run(&store, height..=height));
        disk.file_system.pause_writes(None);
    });
    assert_intact(&store, &chain);
}

#[test]
fn poisoned_store_is_reopened_with_its_directories() {
    let (disk, chain) = create_disk(&PATHS);
    let store = disk.open();
    store.poison(&std::io::Error::other("injected"));
    assert_intact(&store.reopen(&build_genesis(), &disk.options).unwrap().0, &chain);
}

#[test]
fn mutated_manifest_or_owner_is_refused_or_loses_no_body() {
    for seed in 0..200 {
        let (disk, chain) = create_disk(&PATHS[..1]);
        let path = ["/node/data/segment_directories", "/disk1/bodies/owner"][seed as usize % 2];
        let segments = list_segments(&disk, PATHS[0]);
        mutate_file(&disk, Path::new(path), seed);
        match disk.try_open() {
            Ok((store, _)) => assert_intact(&store, &chain),
            Err(_) => assert_eq!(list_segments(&disk, PATHS[0]), segments, "seed {seed}"),
        }
    }
}
