//! The disk use of a pruned store whose bodies arrive out of order.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use chainsync_core::{CommitState, LogId, Run, Storage};
use chainsync_store::fs::memory::Operation;
use chainsync_store::{AlignedBuffer, Options, ReadPlan, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::concurrency::wait_until;
use crate::fixtures::{Disk, TestChain, build_genesis, derive_body};

const SEGMENT_LENGTH: u64 = 32 * 4096;

#[test]
fn distant_body_keeps_only_its_own_segment() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 1000));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..1001)).unwrap();
    chain.store_run(&store, 1000..=1000);
    for height in 1..1000 {
        chain.store_run(&store, height..=height);
        store.commit(&chain.build_state(height, height)).unwrap();
        store.prune().unwrap();
        assert!(disk.list("segments").len() <= 4, "{:?} at {height}", disk.list("segments"));
        if height == 500 {
            drop(store);
            store = disk.open();
        }
    }
    assert!(chain.has_intact_body(&store, 1000));
    assert_eq!(disk.file_system.get_operation_count(Operation::PunchHole), 0);
}

#[test]
fn read_that_overlaps_a_hole_reports_loss() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 200));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..201)).unwrap();
    for height in (1..=100).flat_map(|height| [height, height + 100]) {
        chain.store_run(&store, height..=height);
    }
    let locations = store.locate_bodies(1, &chain.get_records(1..101)).unwrap();
    store.set_staging_quota(0);
    store.commit(&chain.build_state(101, 101)).unwrap();
    store.prune().unwrap();
    let mut buffer = AlignedBuffer::new(8192);
    let mut loss_count = 0;
    for (height, location) in (1..).zip(locations) {
        let plan = ReadPlan::new(location, 0);
        if store.read_bodies(&plan, &mut buffer).unwrap() {
            let expected = derive_body(&chain.get_block(height).hash);
            assert_eq!(buffer[plan.get_body_ranges()[0].clone()], expected, "{height}");
        } else {
            loss_count += 1;
        }
    }
    assert!(loss_count > 50, "{loss_count}");
    assert!((101..=200).all(|height| chain.has_intact_body(&store, height)));
}

fn count_allocated_bytes(directory: &Path) -> u64 {
    let entries = directory.join("segments").read_dir().unwrap();
    entries.filter_map(|entry| Some(entry.unwrap().metadata().ok()?.blocks() * 512)).sum()
}

#[test]
fn background_thread_frees_unused_pages_below_the_staging_quota() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 1100));
    let options = Options { segment_length: SEGMENT_LENGTH as u32, ..Options::default() };
    let (mut store, _) = Store::open(directory.path(), &build_genesis(), &options).unwrap();
    store.append_headers(LogId::MAIN, &chain.get_records(1..1101)).unwrap();
    for index in 0..100 {
        let heights = (10 * index + 1..=10 * index + 10).chain([1001 + index]);
        heights.for_each(|height| chain.store_run(&store, height..=height));
    }
    assert!(count_allocated_bytes(directory.path()) > 25 * SEGMENT_LENGTH);
    store.commit(&chain.build_state(1000, 1000)).unwrap();
    wait_until(|| count_allocated_bytes(directory.path()) < 10 * SEGMENT_LENGTH);
    assert!((1000..=1100).all(|height| chain.has_intact_body(&store, height)));
}

/// Slow peers scatter distant bodies over every segment. Now and then the executor pauses until the
/// staging quota is full, a body is written twice, or the process restarts.
#[test]
fn disk_use_stays_within_the_retained_bodies_and_the_staging_quota() {
    const TIP_HEIGHT: u64 = 4000;
    const RETAINED_COUNT: u64 = 50;
    const STAGING_QUOTA: u64 = 20 * SEGMENT_LENGTH;
    for seed in 0..3 {
        let (chain, mut rng) = (TestChain::generate(seed, TIP_HEIGHT), StdRng::seed_from_u64(seed));
        let get_size = |height: u64| {
            derive_body(&chain.get_block(height).hash).len().next_multiple_of(4096) as u64
        };
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            segment_length: SEGMENT_LENGTH as u32,
            background_maintenance: false,
            ..Options::default()
        };
        let open_store = || {
            let store = Store::open(directory.path(), &build_genesis(), &options).unwrap().0;
            store.set_staging_quota(STAGING_QUOTA);
            store
        };
        let mut store = open_store();
        store.append_headers(LogId::MAIN, &chain.get_records(1..TIP_HEIGHT + 1)).unwrap();
        let mut missing: BTreeSet<u64> = (1..=TIP_HEIGHT).collect();
        let (mut committed_height, mut staged_bytes, mut max_retained_bytes) = (0, 0, 0);
        for step in 1.. {
            let Some(&head_height) = missing.first() else { break };
            let distance = if rng.random_bool(0.1) { rng.random_range(0..2500) } else { 0 };
            let height = *missing.range(head_height + distance..).next().unwrap_or(&head_height);
            chain.store_run(&store, height..=height);
            if rng.random_bool(0.95) {
                missing.remove(&height);
                staged_bytes += get_size(height);
            }
            if step % 32 != 0 {
                continue;
            }
            if step % 2000 < 1000 || staged_bytes > STAGING_QUOTA - SEGMENT_LENGTH {
                let height = missing.first().map_or(TIP_HEIGHT, |height| height - 1);
                staged_bytes -= (committed_height + 1..=height).map(get_size).sum::<u64>();
                committed_height = height;
            }
            let first_height = committed_height.saturating_sub(RETAINED_COUNT) + 1;
            store.commit(&chain.build_state(committed_height, first_height)).unwrap();
            store.prune().unwrap();
            let retained_bytes = (first_height..=committed_height).map(get_size).sum();
            max_retained_bytes = max_retained_bytes.max(retained_bytes);
            let limit = max_retained_bytes + STAGING_QUOTA + 6 * SEGMENT_LENGTH;
            let bytes = count_allocated_bytes(directory.path());
            assert!(bytes <= limit, "seed {seed}, step {step}: {bytes} bytes, limit {limit}");
            if rng.random_bool(0.05) {
                drop(store);
                store = open_store();
                let mut heights = (first_height..=TIP_HEIGHT).filter(|it| !missing.contains(it));
                assert!(heights.all(|height| chain.has_intact_body(&store, height)));
            }
        }
    }
}

/// Bodies fill a half, three quarters or several segments, and the writer is faster than the background
/// thread. As in a node, a record prunes for the height of the previous one, and the bodies that
/// wait for that count against the quota.
#[test]
fn disk_use_stays_within_the_bound_after_each_write_of_a_long_body() {
    const TIP_HEIGHT: u64 = 600;
    const RETAINED_COUNT: u64 = 5;
    const STAGING_QUOTA: u64 = 60 * SEGMENT_LENGTH;
    for page_counts in [[12, 12], [16, 16], [64, 64], [64, 17]] {
        let (chain, mut rng) = (TestChain::generate(0, TIP_HEIGHT), StdRng::seed_from_u64(0));
        let get_length = |height| 4096 * page_counts[usize::from(height > TIP_HEIGHT / 3)];
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            segment_length: SEGMENT_LENGTH as u32,
            background_maintenance: false,
            ..Options::default()
        };
        let (mut store, _) = Store::open(directory.path(), &build_genesis(), &options).unwrap();
        store.set_staging_quota(STAGING_QUOTA);
        store.append_headers(LogId::MAIN, &chain.get_records(1..TIP_HEIGHT + 1)).unwrap();
        let limit = RETAINED_COUNT * get_length(1) + STAGING_QUOTA + 4 * SEGMENT_LENGTH;
        let mut missing: BTreeSet<u64> = (1..=TIP_HEIGHT).collect();
        let (mut previous_height, mut committed_height) = (0, 0);
        while committed_height < TIP_HEIGHT {
            for _ in 0..30 {
                let index = if rng.random_bool(0.2) { rng.random_range(0..60) } else { 0 };
                let fits = |height: &u64| {
                    (previous_height + 1..=*height).map(get_length).sum::<u64>() <= STAGING_QUOTA
                };
                let Some(height) = missing.iter().nth(index).copied().filter(fits) else {
                    continue;
                };
                missing.remove(&height);
                let body =
                    AlignedBuffer::from_slice(&vec![height as u8; get_length(height) as usize]);
                let run = Run { first_height: height, last: chain.get_block(height) };
                let extent = store.write_run(run, &body, body.len()).unwrap();
                let headers = chain.get_records(height..height + 1);
                store.publish_run(extent, &headers, &[body.len() as u32]).unwrap();
                let bytes = count_allocated_bytes(directory.path());
                assert!(
                    bytes <= limit,
                    "{page_counts:?} at {height}: {bytes} bytes, limit {limit}"
                );
            }
            let height = missing.first().map_or(TIP_HEIGHT, |height| height - 1);
            previous_height = std::mem::replace(&mut committed_height, height);
            let first_height = previous_height.saturating_sub(RETAINED_COUNT) + 1;
            store.commit(&chain.build_state(committed_height, first_height)).unwrap();
            if rng.random() {
                store.prune().unwrap();
            }
            for height in first_height..=committed_height {
                let body = store.read_body(chain.get_block(height)).unwrap().unwrap();
                assert!(body == vec![height as u8; get_length(height) as usize], "{height}");
            }
        }
    }
}

#[test]
fn archive_frees_replaced_bodies_unless_its_index_is_damaged() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 1000));
    let options = Options {
        segment_length: SEGMENT_LENGTH as u32,
        background_maintenance: false,
        ..Options::default()
    };
    let (mut store, _) = Store::open(directory.path(), &build_genesis(), &options).unwrap();
    chain.populate_store(&mut store);
    let used_bytes = count_allocated_bytes(directory.path());
    for _ in 0..4 {
        (1..1000).step_by(8).for_each(|height| chain.store_run(&store, height..=height + 3));
    }
    store.flush().unwrap();
    let index_path = directory.path().join("index");
    let index = std::fs::read(&index_path).unwrap();
    std::fs::write(&index_path, &index[..500 * 32]).unwrap();
    let written_bytes = count_allocated_bytes(directory.path());
    assert!(written_bytes > used_bytes * 5 / 2);
    store.prune().unwrap();
    // Only segments that end below the first lost entry may shrink. Those have the duplicates of
    // the heights below 500, which are half of all.
    let freed_bytes = written_bytes - count_allocated_bytes(directory.path());
    assert!(freed_bytes <= (written_bytes - used_bytes) / 2, "{freed_bytes} of {written_bytes}");
    std::fs::write(&index_path, index).unwrap();
    store.prune().unwrap();
    assert!(count_allocated_bytes(directory.path()) < used_bytes * 5 / 4);
    assert!((1..=1000).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn archive_frees_each_segment_whose_bodies_were_fetched_again() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 1000));
    let options = Options {
        segment_length: SEGMENT_LENGTH as u32,
        background_maintenance: false,
        ..Options::default()
    };
    let open_store = || Store::open(directory.path(), &build_genesis(), &options).unwrap().0;
    chain.populate_store(&mut open_store());
    let used_bytes = count_allocated_bytes(directory.path());
    std::fs::remove_file(directory.path().join("index")).unwrap();
    let store = open_store();
    (1..800).step_by(4).for_each(|height| chain.store_run(&store, height..=height + 3));
    store.flush().unwrap();
    store.prune().unwrap();
    assert!((used_bytes..used_bytes * 3 / 2).contains(&count_allocated_bytes(directory.path())));
    assert!((1..=800).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn lower_limit_frees_pages_without_a_new_segment() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 200));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..201)).unwrap();
    for height in (1..=100).flat_map(|height| [height, height + 100]) {
        chain.store_run(&store, height..=height);
    }
    store.commit(&chain.build_state(200, 1)).unwrap();
    store.commit(&chain.build_state(200, 101)).unwrap();
    let count_holes = |staging_quota| {
        store.set_staging_quota(staging_quota);
        store.prune().unwrap();
        disk.file_system.get_operation_count(Operation::PunchHole)
    };
    let total_bytes = disk.list("segments").len() as u64 * u64::from(disk.options.segment_length);
    assert_eq!(count_holes(total_bytes * 2 / 3), 0);
    assert!(count_holes(0) > 0);
}

/// Each crash leaves a preallocated segment without a seal.
#[test]
fn crashes_during_a_backfill_from_the_first_block_leave_no_unused_space() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 100));
    let options = Options {
        segment_length: 8 * SEGMENT_LENGTH as u32,
        background_maintenance: false,
        ..Options::default()
    };
    let open_store = || Store::open(directory.path(), &build_genesis(), &options).unwrap().0;
    let mut store = open_store();
    store.append_headers(LogId::MAIN, &chain.get_records(1..101)).unwrap();
    chain.store_run(&store, 90..=100);
    store.commit(&chain.build_state(100, 90)).unwrap();
    for height in 1..=20 {
        chain.store_run(&store, height..=height);
        let backfill = Some(1..height + 1);
        store.commit(&CommitState { backfill, ..chain.build_state(100, 90) }).unwrap();
        store.poison(&std::io::ErrorKind::Other.into());
        drop(store);
        store = open_store();
    }
    assert!(count_allocated_bytes(directory.path()) >= 160 * SEGMENT_LENGTH);
    store.prune().unwrap();
    assert!(count_allocated_bytes(directory.path()) < 16 * SEGMENT_LENGTH);
    assert!((1..=20).chain(90..=100).all(|height| chain.has_intact_body(&store, height)));
}

/// Each crash leaves a preallocated segment, and a pruned store tolerates a few of those.
#[test]
fn unused_space_is_freed_once_a_write_waits_for_space() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 10));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..11)).unwrap();
    for height in 8..=10 {
        chain.store_run(&store, height..=height);
        store.commit(&chain.build_state(height, 8)).unwrap();
        store.poison(&std::io::ErrorKind::Other.into());
        drop(store);
        store = disk.open();
    }
    disk.file_system.set_capacity(0);
    store.prune().unwrap();
    assert_eq!(disk.file_system.get_operation_count(Operation::PunchHole), 0);
    assert!(!store.has_space_for(&[]));
    store.prune().unwrap();
    assert!(disk.file_system.get_operation_count(Operation::PunchHole) >= 2);
    assert!((8..=10).all(|height| chain.has_intact_body(&store, height)));
}
