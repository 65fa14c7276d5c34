//! Headers that wait in memory to be written.

use chainsync_core::{Budget, LogId, Storage};
use chainsync_store::QueueBudget;
use chainsync_store::fs::memory::Tail;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixtures::{Disk, TestChain, build_path};

fn create_disk(seed: u64, budget: &Budget) -> Disk {
    let mut disk = Disk::new(seed);
    disk.options.header_queue = Some(QueueBudget { budget: budget.clone(), headroom: 0 });
    disk
}

/// On odd seeds, the store's threads write and flush meanwhile.
#[test]
fn reads_and_commits_include_queued_headers_through_appends_cuts_and_repairs() {
    for (seed, tail) in (0..60).zip(Tail::ALL.into_iter().cycle()) {
        let (budget, mut rng) = (Budget::new(100_000), StdRng::seed_from_u64(!seed));
        let (mut disk, mut chain) = (create_disk(seed, &budget), TestChain::generate(seed, 0));
        disk.options.background_maintenance = seed % 2 == 1;
        let mut store = disk.open();
        for _ in 0..100 {
            let [start, end] = [(); 2].map(|()| rng.random_range(1..=chain.get_count()));
            let heights = start.min(end)..start.max(end);
            match rng.random_range(0..10) {
                0..6 => {
                    let records = chain.extend(rng.random_range(1..400), &mut rng);
                    store.append_headers(LogId::MAIN, &records).unwrap();
                }
                6 => {
                    store.truncate_headers(LogId::MAIN, heights.end).unwrap();
                    chain.hashes.truncate(heights.end as usize);
                }
                7 => store
                    .repair_headers(LogId::MAIN, heights.start, &chain.get_records(heights.clone()))
                    .unwrap(),
                _ => store.flush().unwrap(),
            }
            let records = store.read_headers(
                LogId::MAIN,
                heights.start - 1,
                (chain.get_count() + 1 - heights.start) as usize,
            );
            assert!(
                records.unwrap() == chain.get_records(heights.start - 1..chain.get_count()),
                "seed {seed}"
            );
        }
        store.flush().unwrap();
        assert!(budget.used() == 0 && budget.peak() > 0);
        drop(store);
        disk.file_system.cut_power(tail);
        let records = disk.open().read_headers(LogId::MAIN, 0, chain.hashes.len()).unwrap();
        assert!(records == chain.get_records(0..chain.get_count()), "seed {seed}");
    }
}

#[test]
fn append_waits_for_no_write_and_a_copied_spool_is_never_written() {
    let (budget, chain) = (Budget::new(1 << 20), TestChain::generate(0, 2000));
    let disk = create_disk(0, &budget);
    let mut store = disk.open();
    disk.file_system.pause_writes(Some(&build_path("spools")));
    for heights in [1..1001, 1001..2001] {
        store.append_headers(LogId(1), &chain.get_records(heights)).unwrap();
    }
    disk.file_system.pause_writes(Some(&build_path("headers")));
    store.append_headers(LogId::MAIN, &store.read_headers(LogId(1), 0, 1500).unwrap()).unwrap();
    store.release_headers(LogId(1), 1500);
    assert_eq!(
        budget.used(),
        chain.get_records(0..1500).as_bytes().len() + chain.get_records(0..1000).as_bytes().len()
    );
    assert!(store.read_headers(LogId(1), 1500, 500).unwrap() == chain.get_records(1501..2001));
}
