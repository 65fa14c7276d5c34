//! Writers, the committer, the background thread and readers at the same time.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use chainsync_core::{CommitState, LogId, Storage};
use chainsync_store::fs::memory::{Fault, Tail};
use chainsync_store::{Access, Options, Store};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fixtures::{DIRECTORY, Disk, TestChain, build_genesis};

const WRITER_COUNT: usize = 3;

/// Stores `chain` with concurrent writers while this thread commits. Returns the last height that
/// a commit reported, once the store fails or the tip is committed.
fn run_until_failure(store: &Store, chain: &TestChain) -> u64 {
    let tip_height = chain.get_count() - 1;
    // The next height of each writer. Writer `index` has the heights `index + 1` modulo the count.
    let next_heights: [AtomicU64; WRITER_COUNT] =
        std::array::from_fn(|index| (index as u64 + 1).into());
    let write_bodies = |next_height: &AtomicU64| -> io::Result<()> {
        for height in (next_height.load(SeqCst)..=tip_height).step_by(WRITER_COUNT) {
            chain.write_run(store, height..=height)?.publish(store)?;
            next_height.fetch_add(WRITER_COUNT as u64, SeqCst);
            std::thread::yield_now();
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        for next_height in &next_heights {
            scope.spawn(|| write_bodies(next_height));
        }
        let mut reported = 0;
        while reported < tip_height {
            let height = next_heights.iter().map(|height| height.load(SeqCst)).min().unwrap() - 1;
            if store.commit(&chain.build_state(height, height.saturating_sub(20).max(1))).is_err() {
                break;
            }
            reported = height;
            std::thread::yield_now();
        }
        reported
    })
}

#[test]
fn commits_during_writes_survive_power_loss() {
    for (seed, tail) in (0..300).zip(Tail::ALL.into_iter().cycle()) {
        let (mut disk, chain) = (Disk::new(seed), TestChain::generate(seed, 400));
        disk.options.background_maintenance = true;
        let mut store = disk.open();
        store.append_headers(LogId::MAIN, &chain.get_records(1..401)).unwrap();
        disk.file_system.schedule_fault(seed * 3, Fault::Halt);
        let reported = run_until_failure(&store, &chain);
        drop(store);
        disk.file_system.cut_power(tail);
        let (store, recovered) = disk.try_open().unwrap();
        let state = recovered.state;
        assert!(state.committed.height >= reported, "seed {seed}");
        for height in state.first_body_height..=state.released.height {
            assert!(chain.has_intact_body(&store, height), "seed {seed}, height {height}");
        }
    }
}

#[test]
fn readers_see_one_branch_during_truncations() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) =
        Store::open(directory.path(), &build_genesis(), &Options::default()).unwrap();
    let mut chain = TestChain::generate(0, 2000);
    store.append_headers(LogId::MAIN, &chain.get_records(1..2001)).unwrap();
    let (reader, is_finished) = (store.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(SeqCst) {
                let Some(records) = reader.read_main_headers(1, 2000).unwrap() else { continue };
                let mut links = records.iter().zip(records.iter().skip(1));
                assert!(links.all(|(parent, child)| child.header == parent.hash.0));
            }
        });
        let mut rng = StdRng::seed_from_u64(1);
        let result = (0..1000).try_for_each(|_| {
            chain.hashes.truncate(500);
            store.truncate_headers(LogId::MAIN, 500)?;
            store.append_headers(LogId::MAIN, &chain.extend(1501, &mut rng))
        });
        is_finished.store(true, SeqCst);
        result.unwrap();
    });
}

pub(crate) fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "condition is still false after 60 s");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn background_thread_flushes_staged_bodies_and_prunes() {
    let (mut disk, chain) = Disk::with_chain(0, 100);
    disk.options.background_maintenance = true;
    let mut store = disk.open();
    store.commit(&chain.build_state(100, 100)).unwrap();
    wait_until(|| disk.list("segments").len() == 1 + disk.options.max_spare_segments);
    let longer_chain = TestChain::generate(0, 104);
    store.append_headers(LogId::MAIN, &longer_chain.get_records(101..105)).unwrap();
    longer_chain.store_run(&store, 103..=104);
    let options = Options { access: Access::Snapshot, ..disk.options.clone() };
    wait_until(|| {
        let (snapshot, _) = Store::open(DIRECTORY.as_ref(), &build_genesis(), &options).unwrap();
        longer_chain.has_intact_body(&snapshot, 104)
    });
}

#[test]
fn idle_store_removes_all_but_four_spare_segments() {
    let (mut disk, chain) = Disk::with_chain(0, 400);
    disk.options.max_spare_segments = 64;
    disk.options.background_maintenance = true;
    let store = disk.open();
    assert!(disk.list("segments").len() > 10);
    store.commit(&chain.build_state(400, 400)).unwrap();
    wait_until(|| disk.list("segments").len() == 1 + 4);
    assert!(chain.has_intact_body(&store, 400));
}

#[test]
fn commit_waits_for_two_syncs_in_series_and_a_third_for_new_headers() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 200));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..201)).unwrap();
    // Each step stages several new segments, and commits the bodies of the step before it.
    for (height, expected) in [(0, 3), (50, 2), (100, 2)] {
        (height + 1..=height + 50).for_each(|it| chain.store_run(&store, it..=it));
        let (released, depth) = (chain.get_block(height + 50), disk.file_system.get_sync_depth());
        store.commit(&CommitState { released, ..chain.build_state(height, 1) }).unwrap();
        assert_eq!(disk.file_system.get_sync_depth() - depth, expected, "at height {height}");
    }
    drop(store);
    disk.file_system.cut_power(Tail::Lost);
    let store = disk.open();
    assert!((1..=150).all(|height| chain.has_intact_body(&store, height)));
}
