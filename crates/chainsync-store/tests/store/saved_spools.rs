//! The spools that a restart keeps.

use chainsync_core::{LogId, SavedSpool, Storage, StorageError};
use chainsync_store::Store;
use chainsync_store::fs::memory::{Fault, Operation, OperationFilter, Tail};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::corruption::mutate_file;
use crate::fixtures::{Disk, TestChain, build_path};

const LOG: LogId = LogId(7);

fn describe_spool(chain: &TestChain, tip_height: u64) -> SavedSpool {
    let tip = chain.get_block(tip_height);
    SavedSpool { log: LOG, first_height: 1, tip, max_timestamp: 0, records_epoch: 0 }
}

/// Grows a spool along the first chain, cuts it, and grows it along the second. `durable` has the
/// entry that a restart must find, if any.
fn replace_branch(
    store: &mut Store,
    [first, second]: &[TestChain; 2],
    durable: &mut Option<SavedSpool>,
) -> Result<(), StorageError> {
    for (chain, heights) in [(first, 1..101), (first, 101..201), (second, 51..301)] {
        *durable = durable.filter(|spool| spool.tip.height < heights.start);
        store.truncate_headers(LOG, heights.start - 1)?;
        store.append_headers(LOG, &chain.get_records(heights.clone()))?;
        let spool = describe_spool(chain, heights.end - 1);
        store.save_spools(vec![spool]);
        store.flush()?;
        *durable = Some(spool);
    }
    Ok(())
}

/// Cuts the power at every mutation, and returns whether each restart found what it must.
fn are_spools_recovered(skipped: Option<OperationFilter>) -> bool {
    let first = TestChain::generate(0, 200);
    let mut second = TestChain { hashes: first.hashes[..=50].to_vec() };
    second.extend(250, &mut StdRng::seed_from_u64(1));
    let chains = [first, second];
    for (seed, tail) in (0..36).zip(Tail::ALL.into_iter().cycle()) {
        for mutation_count in 0.. {
            let (disk, mut durable) = (Disk::new(seed), None);
            let mut store = disk.open();
            disk.file_system.skip_operations(skipped);
            disk.file_system.schedule_fault(mutation_count, Fault::Halt);
            let result = replace_branch(&mut store, &chains, &mut durable);
            drop(store);
            disk.file_system.cut_power(tail);
            let store = disk.open();
            let saved = store.list_saved_spools();
            let is_intact = |spool: &SavedSpool| {
                let chain = &chains[usize::from(spool.tip.height > 200)];
                let records = store.read_headers(LOG, 0, spool.tip.height as usize);
                records.is_ok_and(|records| records == chain.get_records(1..spool.tip.height + 1))
            };
            let [height, min_height] =
                [saved.first(), durable.as_ref()].map(|it| it.map(|it| it.tip.height));
            if !saved.iter().all(is_intact)
                || height < min_height
                || disk.list("spools").len() != saved.len()
            {
                return false;
            } else if result.is_ok() {
                break;
            }
        }
    }
    true
}

#[test]
fn saved_spool_has_one_whole_branch_after_a_power_cut_at_any_mutation() {
    assert!(are_spools_recovered(None));
    let omissions: [OperationFilter; 3] = [
        |operation, path| operation == Operation::SyncData && path.ends_with("spools/7"),
        |operation, path| operation == Operation::SyncDirectory && path.ends_with("spools"),
        |operation, path| operation == Operation::SyncDirectory && path.ends_with("data"),
    ];
    assert_eq!(omissions.map(|omission| are_spools_recovered(Some(omission))), [false; 3]);
}

#[test]
fn copied_spool_is_removed_only_once_the_main_log_is_durable() {
    for is_flushed in [false, true] {
        let (disk, chain) = (Disk::new(0), TestChain::generate(0, 100));
        let (mut store, records) = (disk.open(), chain.get_records(1..101));
        store.append_headers(LOG, &records).unwrap();
        store.save_spools(vec![describe_spool(&chain, 100)]);
        store.flush().unwrap();
        store.append_headers(LogId::MAIN, &records).unwrap();
        store.truncate_headers(LOG, 0).unwrap();
        if is_flushed {
            store.flush().unwrap();
        }
        assert_eq!(disk.list("spools").is_empty(), is_flushed);
        drop(store);
        disk.file_system.cut_power(Tail::Lost);
        let (log, first_index) = if is_flushed { (LogId::MAIN, 1) } else { (LOG, 0) };
        assert_eq!(disk.open().read_headers(log, first_index, 100).unwrap(), records);
    }
}

#[test]
fn mutated_list_names_the_saved_spool_or_none() {
    let chain = TestChain::generate(0, 100);
    let expected = describe_spool(&chain, 100);
    for seed in 0..200 {
        let disk = Disk::new(0);
        let mut store = disk.open();
        store.append_headers(LOG, &chain.get_records(1..101)).unwrap();
        store.save_spools(vec![expected]);
        store.flush().unwrap();
        drop(store);
        mutate_file(&disk, &build_path("spool_list"), seed);
        let actual = disk.open().list_saved_spools();
        assert!(actual.is_empty() || actual == [expected], "seed {seed}");
    }
}
