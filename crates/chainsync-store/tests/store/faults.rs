//! Injects a fault at every mutation of a workload, and more during and after recovery.

use std::path::Path;

use anyhow::{Context, ensure};
use chainsync_core::{BlockId, CommitState, LogId, Run, Storage};
use chainsync_store::fs::memory::{Fault, Operation, OperationFilter, Tail};
use chainsync_store::fs::{FileSystem, OpenMode};
use chainsync_store::{AlignedBuffer, OpenError, Store, is_disk_full};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::fixtures::{DIRECTORY, Disk, build_path};
use crate::workload::Workload;

const STEP_COUNT: usize = 90;

/// A fault, and the power cut that follows it. Without one the page cache survives.
type Failure = (Fault, Option<Tail>);

const KILL: Failure = (Fault::Halt, None);
const IO_ERROR: Failure = (Fault::IoError, None);
const DISK_FULL: [Failure; 2] = [(Fault::DiskFull, None), (Fault::DiskFullCopyOnWrite, None)];

fn list_power_cuts() -> [Failure; 6] {
    Tail::ALL.map(|tail| (Fault::Halt, Some(tail)))
}

fn list_failures() -> Vec<Failure> {
    [&list_power_cuts()[..], &[KILL, IO_ERROR], &DISK_FULL].concat()
}

/// `CHAINSYNC_STORE_SEEDS` selects a longer run.
fn get_seed_count() -> u64 {
    std::env::var("CHAINSYNC_STORE_SEEDS").map_or(12, |count| count.parse().unwrap())
}

/// Calls that a trial removes: at all times, or only while the store opens.
#[derive(Clone, Copy, Debug, Default)]
struct Omission {
    always: Option<OperationFilter>,
    while_opening: Option<OperationFilter>,
}

#[derive(Debug)]
struct Trial {
    disk: Disk,
    workload: Workload,
    omission: Omission,
    fault_count: u64,
}

impl Trial {
    fn new(seed: u64, omission: Omission) -> Self {
        Self { disk: Disk::new(seed), workload: Workload::new(seed), omission, fault_count: 0 }
    }

    /// Opens and checks the store. Returns `None` if an injected fault made the open fail.
    fn open_store(&mut self, is_fault_expected: bool) -> anyhow::Result<Option<Store>> {
        let file_system = &self.disk.file_system;
        file_system.skip_operations(self.omission.while_opening.or(self.omission.always));
        let result = self.disk.try_open();
        file_system.skip_operations(self.omission.always);
        if is_fault_expected && matches!(result, Err(OpenError::Io(_))) {
            return Ok(None);
        }
        let (store, recovered) = result?;
        store.set_staging_quota(0);
        self.workload.check_recovery(&store, &recovered)?;
        ensure!(is_fault_expected || self.disk.list("spools").is_empty(), "spools survived");
        Ok(Some(store))
    }

    /// Runs one process: opens the store and does `step_count` steps, with `failure` after
    /// `mutation_count` mutations or else at the end. Returns whether it came before the end.
    fn run_process(
        &mut self,
        step_count: usize,
        mutation_count: u64,
        (fault, tail): Failure,
    ) -> anyhow::Result<bool> {
        let file_system = self.disk.file_system.clone();
        file_system.schedule_fault(mutation_count, fault);
        let mut store = self.open_store(true)?;
        if let Some(store) = store.as_mut().filter(|store| store.check_health().is_ok())
            && let Err(error) = self.workload.run_steps(store, step_count)
        {
            ensure!(!file_system.has_scheduled_fault(), "error without a fault: {error}");
            ensure!(is_disk_full(&error) == DISK_FULL.contains(&(fault, tail)), "wrong {error:?}");
            ensure!(store.flush().is_err(), "a commit succeeded after: {error}");
        }
        let was_injected = !file_system.has_scheduled_fault();
        ensure!(was_injected || store.is_some(), "open failed without a fault");
        if fault == Fault::Halt {
            file_system.schedule_fault(0, fault);
        }
        drop(store);
        match tail {
            Some(tail) => file_system.cut_power(tail),
            None => file_system.clear_faults(),
        }
        self.fault_count += 1;
        Ok(was_injected)
    }

    /// Fails during recovery, then after some more work, and checks the final state.
    fn finish(&mut self) -> anyhow::Result<()> {
        for (step_count, max_mutation_count) in [(0, 16), (20, 120)] {
            let failure = *list_failures().choose(&mut self.workload.rng).unwrap();
            let mutation_count = self.workload.rng.random_range(0..max_mutation_count);
            self.run_process(step_count, mutation_count, failure)?;
        }
        self.run_process(4, u64::MAX, (Fault::Halt, Some(Tail::Lost)))?;
        let offset = self.workload.rng.random_range(0..16_384);
        self.disk.file_system.corrupt_file(&build_path("commit"), |bytes| {
            bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1);
        })?;
        self.disk.options.max_spare_segments = 0;
        let store = self.open_store(false)?.context("open failed")?;
        self.check_pruning(&store)
    }

    /// Checks that the state which a store reports without being able to write it is durable.
    fn check_poisoned_recovery(&mut self) -> anyhow::Result<()> {
        self.run_process(0, 0, (Fault::DiskFullCopyOnWrite, None))?;
        self.disk.file_system.cut_power(Tail::Lost);
        self.open_store(false).map(drop)
    }

    /// Prunes every body, and checks that no segment is left below the one that receives writes.
    fn check_pruning(&self, store: &Store) -> anyhow::Result<()> {
        const MARKER: &[u8] = b"last segment";
        let run = Run { first_height: 0, last: BlockId::default() };
        store.write_run(run, &AlignedBuffer::from_slice(MARKER), MARKER.len())?;
        store.commit(&CommitState { first_body_height: 1 << 20, ..store.get_commit_state() })?;
        store.prune()?;
        let path = build_path("segments").join(&self.disk.list("segments")[0]);
        let mut content = [0; MARKER.len()];
        self.disk
            .file_system
            .open_file(&path, OpenMode::Read, false)?
            .read_at(4096, &mut content)?;
        ensure!(content == MARKER, "{path:?} is never pruned");
        Ok(())
    }
}

/// Runs one trial per seed, failure and mutation. Returns the counts of trials and faults.
fn run_trials(
    seed_count: u64,
    failures: &[Failure],
    omission: Omission,
) -> anyhow::Result<(u64, u64)> {
    let (mut trial_count, mut fault_count) = (0, 0);
    for seed in 0..seed_count {
        for (failure, offset) in failures.iter().zip(0..) {
            for mutation_count in 0.. {
                let mut trial = Trial::new(seed, omission);
                let describe = || format!("seed {seed}, {failure:?} at mutation {mutation_count}");
                let was_injected = trial
                    .run_process(STEP_COUNT, mutation_count, *failure)
                    .with_context(describe)?;
                trial.workload.rng = rand::SeedableRng::seed_from_u64(trial_count + (offset << 32));
                trial.finish().with_context(describe)?;
                if *failure == IO_ERROR {
                    let mut trial = Trial::new(seed, omission);
                    trial.run_process(STEP_COUNT, mutation_count, *failure)?;
                    trial.check_poisoned_recovery().with_context(describe)?;
                }
                (trial_count, fault_count) = (trial_count + 1, fault_count + trial.fault_count);
                if !was_injected {
                    break;
                }
            }
        }
    }
    Ok((trial_count, fault_count))
}

fn assert_recovery(failures: &[Failure]) {
    let (trial_count, fault_count) =
        run_trials(get_seed_count(), failures, Omission::default()).unwrap();
    println!("{failures:?}: {trial_count} trials, {fault_count} faults");
    assert!(trial_count > 100 * failures.len() as u64);
}

#[test]
fn survives_power_loss_at_every_mutation() {
    assert_recovery(&list_power_cuts());
}

#[test]
fn survives_kill_at_every_mutation() {
    assert_recovery(&[KILL]);
}

#[test]
fn survives_io_error_at_every_mutation() {
    assert_recovery(&[IO_ERROR]);
}

#[test]
fn survives_full_disk_at_every_mutation() {
    assert_recovery(&DISK_FULL);
}

#[test]
fn survives_power_loss_at_every_mutation_of_recovery() {
    let mut trial_count = 0;
    for seed in 0..get_seed_count() {
        for first_mutation_count in (20..200).step_by(13) {
            for (first, second) in [KILL, IO_ERROR].into_iter().cycle().zip(list_power_cuts()) {
                for mutation_count in 0.. {
                    let mut trial = Trial::new(seed, Omission::default());
                    trial.run_process(STEP_COUNT, first_mutation_count, first).unwrap();
                    let was_injected = trial.run_process(0, mutation_count, second).unwrap();
                    trial.open_store(false).unwrap();
                    trial_count += 1;
                    if !was_injected {
                        break;
                    }
                }
            }
        }
    }
    println!("{trial_count} trials");
}

#[test]
fn survives_faults_at_every_mutation_while_the_segment_directories_change() {
    let lists: [&[&str]; 3] = [&["/a", "/b"], &["/c", "/b", "/node/data/segments"], &["/a"]];
    for (seed, failure) in (0..).zip(list_failures()) {
        for mutation_count in 0.. {
            let (mut trial, mut was_injected) = (Trial::new(seed, Omission::default()), false);
            for paths in lists {
                trial.disk.options.segment_directories =
                    Some(paths.iter().map(Into::into).collect());
                was_injected |= trial.run_process(STEP_COUNT / 2, mutation_count, failure).unwrap();
            }
            trial.open_store(false).unwrap();
            if !was_injected {
                break;
            }
        }
    }
}

#[test]
fn workload_reaches_every_kind_of_mutation() {
    let mut trial = Trial::new(0, Omission::default());
    trial.run_process(STEP_COUNT, u64::MAX, KILL).unwrap();
    use Operation::*;
    for operation in
        [Create, Write, Preallocate, SetLength, SyncData, SyncDirectory, Rename, Remove]
    {
        assert!(trial.disk.file_system.get_operation_count(operation) > 0, "no {operation:?}");
    }
    let count_holes = |seed| {
        let mut trial = Trial::new(seed, Omission::default());
        trial.run_process(STEP_COUNT, u64::MAX, KILL).unwrap();
        trial.disk.file_system.get_operation_count(PunchHole)
    };
    assert!((0..12).map(count_holes).sum::<u64>() > 0, "no hole was punched");
    let rename_count = trial.disk.file_system.get_operation_count(Rename);
    assert!(rename_count > 1, "no segment was reused");
    assert_ne!(trial.disk.list("segments")[0], "0000000000", "no segment was pruned");
}

/// Builds a filter for one kind of call on paths that end with `$name`.
macro_rules! select {
    ($operation:ident, $name:literal) => {
        Some(|operation, path: &Path| operation == Operation::$operation && path.ends_with($name))
    };
}

#[test]
fn removing_any_sync_fails_the_check() {
    let segment_data: OperationFilter = |operation, path| {
        operation == Operation::SyncData
            && path.parent().is_some_and(|path| path.ends_with("segments"))
    };
    let always = |always| Omission { always, while_opening: None };
    let while_opening = |while_opening| Omission { always: None, while_opening };
    let omissions = [
        ("segment data", always(Some(segment_data))),
        ("segment directory", always(select!(SyncDirectory, "segments"))),
        ("index", always(select!(SyncData, "index"))),
        ("headers", always(select!(SyncData, "headers"))),
        ("hash column", always(select!(SyncData, "hashes"))),
        ("commit record", always(select!(SyncData, "commit"))),
        ("first commit record", always(select!(SyncData, "commit.new"))),
        ("overflow file", always(select!(SyncData, "overflow.0.new"))),
        ("data directory", always(select!(SyncDirectory, "data"))),
        ("parent directory", always(select!(SyncDirectory, "node"))),
        ("commit record in recovery", while_opening(select!(SyncData, "commit"))),
        ("index in recovery", while_opening(select!(SyncData, "index"))),
        ("commit cache eviction in recovery", while_opening(select!(EvictCache, "commit"))),
        ("index cache eviction in recovery", while_opening(select!(EvictCache, "index"))),
    ];
    for (name, omission) in omissions {
        let result = run_trials(12, &list_failures(), omission);
        let Err(error) = result else { panic!("the check passes without the call for: {name}") };
        println!("{name}: {:.120}", format!("{error:#}"));
    }
}

#[test]
fn failed_sync_is_never_retried() {
    let (disk, chain) = Disk::with_chain(0, 8);
    let mut store = disk.open();
    let written = chain.write_run(&store, 1..=4).unwrap();
    chain.store_run(&store, 5..=8);
    disk.file_system.schedule_fault(0, Fault::IoError);
    let error = store.flush().unwrap_err().to_string();
    assert!(error.contains("cannot sync") && error.contains("segments"), "{error}");
    let sync_count = disk.file_system.get_operation_count(Operation::SyncData);
    assert_eq!(store.flush().unwrap_err().to_string(), error);
    assert!(written.publish(&store).is_err() && chain.write_run(&store, 1..=1).is_err());
    assert!(store.append_headers(LogId(1), &chain.get_records(0..1)).is_err());
    assert_eq!(disk.file_system.get_operation_count(Operation::SyncData), sync_count);
    assert!(chain.has_intact_body(&store, 1));
}

#[test]
fn full_disk_returns_committed_height_and_resumes() {
    for (fault, _) in DISK_FULL {
        let (disk, chain) = Disk::with_chain(0, 20);
        let store = disk.open();
        disk.file_system.schedule_fault(0, fault);
        assert!(is_disk_full(&chain.write_run(&store, 1..=4).unwrap_err()));
        drop(store);
        assert!(!disk.options.has_space_to_resume(Path::new(DIRECTORY)).unwrap());
        let (store, recovered) = disk.try_open().unwrap();
        assert_eq!(recovered.state.committed, chain.get_block(20));
        assert!(chain.has_intact_body(&store, 20));
        drop(store);
        disk.file_system.clear_faults();
        assert!(disk.options.has_space_to_resume(Path::new(DIRECTORY)).unwrap());
        let store = disk.open();
        chain.store_run(&store, 1..=4);
        store.flush().unwrap();
    }
}

#[test]
fn copied_store_is_durable_once_it_is_open() {
    let (disk, chain) = (Disk::new(1), crate::fixtures::TestChain::generate(1, 40));
    // A copy syncs nothing.
    disk.file_system.skip_operations(Some(|it, _| {
        matches!(it, Operation::SyncData | Operation::SyncDirectory)
    }));
    chain.populate_store(&mut disk.open());
    disk.file_system.skip_operations(None);
    drop(disk.open());
    disk.file_system.cut_power(Tail::Lost);
    let store = disk.open();
    assert_eq!(store.get_commit_state().committed, chain.get_block(40));
    assert!((1..=40).all(|height| chain.has_intact_body(&store, height)));
}
