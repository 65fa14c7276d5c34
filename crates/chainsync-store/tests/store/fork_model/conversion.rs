//! A store of release 0.4.0 keeps each kind of evidence, and the removal of its record ends each stall.

use chainsync_core::{ChainRecord, StallReason};
use chainsync_store::fs::memory::Fault;
use chainsync_store::fs::{FileSystem, OpenMode};

use super::evidence::{CASES, FORK_HEIGHT, HEAVIER, INVALID, LIGHTER};
use super::*;

/// Returns a model whose disk has the store that release 0.4.0 wrote for the case `name`.
fn load_fixture(name: &str, kind: NodeKind) -> Model {
    let (model, directory) = (Model::for_case(name, kind), Path::new("/data"));
    let fixtures =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/fork_model/release_0_4_0");
    model.file_system.create_directory(directory).unwrap();
    for entry in std::fs::read_dir(fixtures.join(name)).unwrap().map(Result::unwrap) {
        let file = model
            .file_system
            .open_file(&directory.join(entry.file_name()), OpenMode::Create, false)
            .unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
        file.sync_data().unwrap();
    }
    directory.ancestors().for_each(|path| model.file_system.sync_directory(path).unwrap());
    model
}

fn check_stall_and_removal(mut model: Model, name: &str) {
    let mut node = model.start_node();
    let max_height = node.storage().get_commit_state().committed.height.max(FORK_HEIGHT);
    if node.get_status(model.read_clocks()).main_tip.height > HONEST_HEIGHT {
        model.run_beside(&mut node, INVALID, true);
    }
    // A source on the signed chain would end the fork of the sources, so that case gets one that lags.
    model.branches[INVALID] = model.branches[HEAVIER].create_fork(FORK_HEIGHT, FORK_HEIGHT, 0);
    model.run_beside(&mut node, if name == "forked_sources" { INVALID } else { LIGHTER }, true);
    let heavier = &model.branches[HEAVIER];
    let (status, tip) =
        (node.get_status(model.read_clocks()), heavier.get_block(heavier.get_tip_height()));
    let fork_height = FORK_HEIGHT;
    let checkpoint = format!("41:{}", CHAIN.format_hash(&heavier.get_block(FORK_HEIGHT + 1).hash));
    let expected = match name {
        "deep_fork" => StallReason::DeepFork {
            fork_height,
            height: 85,
            tip: CHAIN.format_hash(&tip.hash),
            checkpoint,
        },
        "forked_sources" => {
            {
                // Release 0.4.0 stored no tip for this kind.
                let is_fork = |it: &&chainsync_core::ChainSummary| {
                    it.origin == chainsync_core::ChainOrigin::ForkedSources
                };
                let record = status.chain_records.iter().find(is_fork).unwrap();
                let (tip, checkpoint) =
                    (record.format_tip(&CHAIN), record.format_checkpoint(&CHAIN));
                StallReason::SourcesOnFork { fork_height, height: 85, tip, checkpoint }
            }
        }
        _ => {
            StallReason::HeavierChainUnavailable { fork_height, tip: CHAIN.format_hash(&tip.hash) }
        }
    };
    assert!(status.committed.height <= max_height, "{name}: {status:?}");
    assert_eq!(status.stall_reason, Some(expected), "{name}");

    node.handle_event(model.read_clocks(), Event::RemoveChainRecord(Some(tip))).unwrap();
    model.run_steps(&mut node, 1);
    assert!(node.has_durable_removals(), "{name}");
    let mut node = model.restart_node(node, None);
    model.run_beside(&mut node, LIGHTER, true);
    let status = node.get_status(model.read_clocks());
    assert_eq!(
        (status.committed, status.stall_reason),
        (model.branches[LIGHTER].get_block(85), None),
        "{name}"
    );
}

#[test]
fn each_kind_of_evidence_stops_commits_until_its_removal() {
    for (name, kind) in CASES {
        let mut model = Model::for_case(name, kind);
        model.write_evidence(name);
        check_stall_and_removal(model, name);
    }
}

#[test]
fn each_kind_of_converted_evidence_stops_commits_until_its_removal() {
    for (name, kind) in CASES {
        let model = load_fixture(name, kind);
        drop(model.open_store());
        check_stall_and_removal(model, name);
    }
}

#[test]
fn conversion_keeps_the_marks_the_signatures_and_the_signer_record() {
    let model = load_fixture("full_state", NodeKind::Plain);
    for _ in 0..2 {
        assert_eq!(model.open_store().1.state, model.create_full_state());
    }
}

#[test]
fn conversion_survives_a_fault_and_a_power_cut_at_any_mutation() {
    let failures = Tail::ALL.map(|tail| (Fault::Halt, tail)).into_iter();
    for (fault, tail) in
        failures.chain([Fault::IoError, Fault::DiskFull].map(|it| (it, Tail::Lost)))
    {
        for (name, kind) in CASES.into_iter().chain([("full_state", NodeKind::Plain)]) {
            let expected = load_fixture(name, kind).open_store().1;
            for mutation_count in 0.. {
                let model = load_fixture(name, kind);
                model.file_system.schedule_fault(mutation_count, fault);
                let is_converted =
                    model.try_open_store().is_ok_and(|it| it.0.check_health().is_ok());
                model.file_system.cut_power(tail);
                model.file_system.clear_faults();
                let actual = model.open_store().1;
                let context = format!("{name}, {fault:?} at {mutation_count}, {tail:?}");
                assert_eq!(
                    (&actual.state, actual.header_count),
                    (&expected.state, expected.header_count),
                    "{context}"
                );
                if is_converted {
                    break;
                }
            }
        }
    }
}

/// Release 0.4.0 refuses a store in which no copy of the commit record has version 1.
#[test]
fn conversion_leaves_nothing_of_format_1() {
    for (name, kind) in CASES {
        let model = load_fixture(name, kind);
        drop(model.open_store());
        let check_versions =
            |bytes: &mut Vec<u8>| assert!(bytes.chunks(4096).all(|it| it[16] == 2));
        model.file_system.corrupt_file(Path::new("/data/commit"), check_versions).unwrap();
        let mut names = model.file_system.list_directory(Path::new("/data")).unwrap();
        names.retain(|it| {
            ["chains", "rivals", "signer"].iter().any(|prefix| it.starts_with(prefix))
        });
        assert!(names.is_empty(), "{name}: {names:?}");
    }
}

#[test]
fn conversion_without_the_file_of_chain_records_keeps_their_work() {
    for name in ["deep_fork", "replaced_chain"] {
        let model = load_fixture(name, NodeKind::Plain);
        for path in ["/data/chains.0", "/data/chains.1"] {
            model.file_system.remove_file(Path::new(path)).ok();
        }
        let has_work =
            |it: &ChainRecord| (it.tip, it.work) == (None, Work::from(HONEST_HEIGHT + 1));
        assert!(model.open_store().1.state.chain_records.iter().any(has_work), "{name}");
    }
}

/// Each copy gets a valid checksum, so that the decoders read it.
#[test]
fn fuzzed_files_of_format_1_are_refused_or_converted_durably() {
    let mut rng = StdRng::seed_from_u64(1);
    for (name, kind) in CASES.into_iter().cycle().take(700) {
        let model = load_fixture(name, kind);
        // Bytes 60 to 76 of the commit record are counts that the store trusts.
        let (offset, byte) = (
            [rng.random_range(0..60), rng.random_range(76..700)][rng.random_range(0..2)],
            rng.random(),
        );
        let change_byte = |bytes: &mut Vec<u8>| {
            for copy in bytes.chunks_exact_mut(4096) {
                copy[offset] = byte;
                let checksum = crc32fast::hash(&copy[..4092]);
                copy[4092..].copy_from_slice(&checksum.to_le_bytes());
            }
        };
        for file_name in ["commit", "signer", "rivals"] {
            model.file_system.corrupt_file(&Path::new("/data").join(file_name), change_byte).ok();
        }
        if let Ok(state) = model.try_open_store().map(|it| it.1.state) {
            assert_eq!(model.open_store().1.state, state, "{name}");
        }
    }
}

/// The marks of 100 invalid blocks move the records to the overflow file.
#[test]
fn each_kind_of_evidence_stops_commits_after_the_loss_of_the_overflow_file() {
    for (name, kind) in CASES {
        let mut model = Model::for_case(name, kind);
        model.write_evidence(name);
        let (store, recovered) = model.open_store();
        let max_height = recovered.state.committed.height.max(FORK_HEIGHT);
        let mark = BlockId { height: 1000, ..BlockId::default() };
        store.commit(&CommitState { invalid_blocks: vec![mark; 100], ..recovered.state }).unwrap();
        drop(store);
        let results = ["/data/overflow.0", "/data/overflow.1"]
            .map(|path| model.file_system.remove_file(Path::new(path)));
        assert!(results.iter().any(Result::is_ok), "{name}");

        let mut node = model.start_node();
        if node.get_status(model.read_clocks()).main_tip.height > HONEST_HEIGHT {
            model.run_beside(&mut node, INVALID, true);
        }
        model.run_beside(&mut node, LIGHTER, true);
        let status = node.get_status(model.read_clocks());
        assert!(status.commit_limit <= max_height, "{name}: {status:?}");
        assert!(status.stall_reason.is_some(), "{name}: {status:?}");
        assert_eq!(node.storage().list_disputing_chains().unwrap().len(), 1, "{name}");
    }
}
