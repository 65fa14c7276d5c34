//! `verify`, `anchor export` and importing.

use std::fs;
use std::num::NonZeroU64;
use std::path::Path;

use chainsync::config::{AnchorDocument, AnchorTable};
use chainsync::offline::{OfflineError, export_signed_anchor, import_blocks};
use chainsync::{Anchor, BlockId, Chain, SigningKey, Work};
use chainsync_core::{ChainRecord, CommitState, HeaderRecord, HeaderRecords, LogId, Storage};
use chainsync_native::{Header, hash_header, meets_target};
use chainsync_store::{Access, Genesis, Options, Store};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_for_value,
};

/// Imports `branch`, lets `modify` change the store, and commits the last header.
fn create_store(branch: &Branch, modify: impl FnOnce(&mut Store)) -> Installation {
    let installation = Installation::new(branch, &[]);
    let directory = installation.get_path("data");
    branch.import_into(&directory);
    let genesis = Genesis::from_chain(&*branch.chain);
    let (mut store, _) = Store::open(&directory, &genesis, &Options::default()).unwrap();
    modify(&mut store);
    let height = store.get_header_count() - 1;
    let hash = store.read_headers(LogId::MAIN, height, 1).unwrap().get(0).hash;
    store
        .commit(&CommitState {
            chain_records: store.get_commit_state().chain_records,
            ..CommitState::at_genesis(BlockId { height, hash })
        })
        .unwrap();
    installation
}

fn run_failing_verify(installation: &Installation) -> String {
    expect_failure(&mut create_command(&["verify", "--config", &installation.write_config()]))
}

/// Flips a bit in the one stored copy of `content` under `path`. Returns whether it was found.
fn corrupt_content(path: &Path, content: &[u8]) -> bool {
    if path.is_dir() {
        let mut entries = fs::read_dir(path).unwrap();
        return entries.any(|entry| corrupt_content(&entry.unwrap().path(), content));
    }
    let mut bytes = fs::read(path).unwrap();
    let Some(offset) = bytes.windows(content.len()).position(|window| window == content) else {
        return false;
    };
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    true
}

#[test]
fn verify_finds_corrupt_and_missing_data() {
    let branch = Branch::mine(1100);
    let installation = create_store(&branch, |_| {});
    let mut command = create_command(&["verify", "--config", &installation.write_config()]);
    let output = expect_success(&mut command);
    assert_contains(&output, &["1101 headers and 1100 bodies", &branch.format_hash(1100)]);

    let directory = installation.get_path("data");
    assert!(corrupt_content(&directory, &branch.get_body(7)[100..200]));
    assert!(corrupt_content(&directory, &branch.blocks[1029].0));
    assert_contains(
        &run_failing_verify(&installation),
        &["height 7: the body does not match", "height 1030: the header fails", "2 failed checks"],
    );
    for entry in fs::read_dir(directory.join("segments")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    assert_contains(&run_failing_verify(&installation), &["height 1: the body", "20 listed"]);
}

#[test]
fn request_for_a_corrupt_block_repairs_it() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let config_path = installation.write_config();
    expect_success(&mut create_command(&["run", "--config", &config_path, "--exit-at-tip"]));
    assert!(corrupt_content(&installation.get_path("data"), &branch.get_body(7)[100..200]));
    assert!(corrupt_content(&installation.get_path("data"), &branch.blocks[19].0));
    assert_contains(&run_failing_verify(&installation), &["height 7", "height 20"]);

    let daemon = Daemon::start(&installation);
    for height in [7, 20] {
        let response = wait_for_value("the block is repaired", || {
            let response = daemon.get_response(&format!("/blocks/{height}"));
            Some(response).filter(|response| response.status() == 200)
        });
        assert_eq!(response.into_body().read_to_vec().unwrap(), branch.get_body(height));
    }
    daemon.stop();
    expect_success(&mut create_command(&["verify", "--config", &config_path]));
}

#[test]
fn verify_applies_consensus_rules_to_records_with_valid_checksums() {
    let branch = Branch::mine(30);
    let forge_header = |modify: fn(&mut Header), has_work: bool| {
        let mut header = branch.miner.build_header(0, 0, chainsync_native::compute_body_root(&[]));
        modify(&mut header);
        let difficulty = header.difficulty;
        header.search_nonce(|hash| meets_target(hash, difficulty) == has_work);
        header
    };
    for (header, extra_work, expected_cause) in [
        (forge_header(|_| {}, true), 0, "the body is missing"),
        (forge_header(|_| {}, true), 1, "total work is"),
        (forge_header(|_| {}, false), 0, "invalid proof of work"),
        (forge_header(|header| header.parent.0[0] ^= 1, true), 0, "the header does not link"),
        (forge_header(|header| header.difficulty = 2, true), 0, "difficulty is 0x2"),
        (forge_header(|header| header.timestamp = 1, true), 0, "timestamp 1 is below"),
    ] {
        let total_work = branch.miner.total_work() + Work::from(header.difficulty + extra_work);
        let header = header.encode();
        let mut records = HeaderRecords::with_capacity(header.len(), 1);
        records.push(HeaderRecord { hash: hash_header(&header), total_work, header: &header });
        let installation =
            create_store(&branch, |store| store.append_headers(LogId::MAIN, &records).unwrap());
        assert_contains(&run_failing_verify(&installation), &[&format!("31: {expected_cause}")]);
    }
}

#[test]
fn verify_checks_the_anchor() {
    let trunk = Branch::mine(10);
    let (branch, fork) = (trunk.clone().extend(10, 1), trunk.extend(10, 2));
    let mut installation = create_store(&branch, |_| {});
    let min_chain_work = branch.miner.total_work() + Work::from(1);
    for (anchor, expected_cause) in [
        (fork.create_anchor(15), "height 15: the header contradicts checkpoint"),
        (Anchor { min_chain_work, ..Anchor::default() }, "nor min_chain_work"),
    ] {
        installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
        assert_contains(&run_failing_verify(&installation), &[expected_cause]);
    }
}

#[test]
fn verify_names_the_invalid_block_that_cut_off_the_only_anchored_branch() {
    // The record that releases the invalid block, beyond the first lead, commits earlier ones.
    let branch = Branch::mine(600).append_invalid_block().extend(30, 1);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let anchor = Anchor { min_chain_work: branch.miner.total_work(), ..Anchor::default() };
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the branch is cut off", |status| {
        status.committed_height > 0 && !status.invalid_blocks.is_empty()
    });
    daemon.stop();
    let expected = ["UNANCHORED: the store is intact", "invalid block at height 601"];
    assert_contains(&run_failing_verify(&installation), &expected);
}

/// Only a checkpoint commits the blocks that one lead releases together with the invalid one.
#[test]
fn verify_names_the_invalid_block_right_above_the_committed_one() {
    let branch = Branch::mine(20).append_invalid_block().extend(30, 1);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let anchor = branch.create_anchor(20);
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the branch is cut off", |status| {
        status.committed_height == 20 && !status.invalid_blocks.is_empty()
    });
    daemon.stop();
    let anchor = Anchor { min_chain_work: branch.miner.total_work(), ..Anchor::default() };
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    let expected = ["UNANCHORED: the store is intact", "invalid block at height 21"];
    assert_contains(&run_failing_verify(&installation), &expected);
}

#[test]
fn verify_does_not_call_an_unreadable_or_incomplete_store_damaged() {
    let installation = create_store(&Branch::mine(20), |store| {
        store.commit(&CommitState { first_body_height: 5, ..store.get_commit_state() }).unwrap();
    });
    assert_contains(&run_failing_verify(&installation), &["INCOMPLETE", "height 5", "height 1;"]);

    // Permissions do not bind root, but a link to itself fails for every user.
    let path = installation.get_path("data/segments/0000000000");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let output = run_failing_verify(&installation);
    assert_contains(&output, &["UNREADABLE", "height 5: cannot read the body", "0000000000"]);
    assert!(!output.contains("DAMAGED"));
}

#[test]
fn verify_reports_a_dispute_beside_every_other_result() {
    let branch = Branch::mine(20);
    let mut installation = create_store(&branch, |store| {
        let hash = store.read_headers(LogId::MAIN, 10, 1).unwrap().get(0).hash;
        let [fork, tip] = [10, 11].map(|height| chainsync::BlockId { height, hash });
        let chain_records = vec![ChainRecord::new(Work::MAX, Some(tip), [fork])];
        let state = CommitState { first_body_height: 5, chain_records, ..store.get_commit_state() };
        store.commit(&state).unwrap();
    });
    let anchor = Anchor { min_chain_work: Work::MAX, ..Anchor::default() };
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    assert_contains(&run_failing_verify(&installation), &["DISPUTED", "UNANCHORED", "INCOMPLETE"]);

    assert!(corrupt_content(&installation.get_path("data"), &branch.blocks[14].0));
    let output = run_failing_verify(&installation);
    assert_contains(&output, &["DAMAGED", "DISPUTED"]);
    assert!(!output.contains("intact"), "{output}");
}

#[test]
fn anchor_from_a_running_node_starts_another_node() {
    let branch = Branch::mine(60);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.retain_blocks = Some(5);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(50);
    let config_path = installation.write_config();
    let arguments = ["anchor", "export", "--config", &config_path, "--interval", "20"];
    let text = expect_success(&mut create_command(&arguments));
    let table = toml::from_str::<AnchorDocument>(&text).unwrap().anchor;
    let anchor = table.to_anchor(&*branch.chain).unwrap();
    let checkpoints = [20, 40, 50].map(|height| (height, branch.get_block_id(height).hash));
    let difficulties =
        branch.blocks[..50].iter().map(|(header, _)| Header::decode(header).difficulty);
    let genesis_difficulty = Header::decode(branch.chain.genesis_header()).difficulty;
    let min_chain_work = Work::from(genesis_difficulty + difficulties.sum::<u64>());
    assert_eq!(
        anchor,
        Anchor {
            min_chain_work,
            checkpoints: checkpoints.into(),
            total_bytes: checkpoints
                .map(|(height, _)| (
                    height,
                    (1..=height).map(|it| branch.get_body(it).len() as u64).sum()
                ))
                .into(),
            ..Anchor::default()
        }
    );
    assert_contains(&run_failing_verify(&installation), &["in use by another process"]);
    daemon.stop();
    expect_success(&mut create_command(&["verify", "--config", &config_path]));

    let mut installation = Installation::new(&branch, &[&archive]);
    fs::write(installation.get_path("anchor.toml"), text).unwrap();
    installation.config.anchor = None;
    installation.config.anchor_file = Some("anchor.toml".into());
    installation.config.confirmation_depth = Some(1000);
    Daemon::start(&installation).wait_until_synced(50);
}

#[test]
fn import_refuses_invalid_blocks_and_a_used_store() {
    let branch = Branch::mine(5);
    let directory = tempfile::tempdir().unwrap();
    let import = |blocks| import_blocks(&*branch.chain, directory.path(), blocks);
    let (mut reordered, mut corrupt) = (branch.blocks.clone(), branch.blocks.clone());
    reordered.swap(1, 2);
    corrupt[1].1.push(0);
    for blocks in [reordered, corrupt] {
        assert!(matches!(import(blocks), Err(OfflineError::InvalidBlock { height: 2, .. })));
    }
    assert_eq!(import(branch.blocks.clone()).unwrap().height, 5);
    assert!(matches!(import(Vec::new()), Err(OfflineError::NotEmpty { height: 5 })));
}

#[test]
fn signers_of_the_config_replace_those_of_a_refreshed_anchor_file() {
    let [old_key, new_key] =
        [1, 2].map(|byte| chainsync::SigningKey::from_secret(&[byte; 32]).public_key().to_string());
    let mut installation = create_store(&Branch::mine(20), |_| {});
    installation.config.anchor.as_mut().unwrap().signers = vec![old_key.clone()];
    let mut export =
        create_command(&["anchor", "export", "--config", &installation.write_config()]);
    fs::write(installation.get_path("anchor.toml"), expect_success(&mut export)).unwrap();
    installation.config.anchor_file = Some("anchor.toml".into());
    let daemon = Daemon::start(&installation);
    // A node that gets only the exported file must not lose its signers.
    for (signers, expected) in [(vec![new_key.clone()], &new_key), (Vec::new(), &old_key)] {
        installation.config.anchor.as_mut().unwrap().signers = signers;
        daemon.reload(&installation);
        daemon.wait_for_status("the signers are replaced", |status| {
            status.signers.signers.iter().map(|signer| &signer.public_key).eq([expected])
        });
    }
    daemon.process.wait_for_log("anchor_file has other signers");
}

#[test]
fn export_covers_the_commits_below_a_signed_header() {
    let (branch, directory) = (Branch::mine(600), tempfile::tempdir().unwrap());
    branch.import_into(directory.path());
    let (genesis, key) = (Genesis::from_chain(&*branch.chain), SigningKey::from_secret(&[1; 32]));
    let (store, _) = Store::open(directory.path(), &genesis, &Options::default()).unwrap();
    let trusted = Anchor { signers: [key.public_key()].into(), ..branch.create_anchor(1) };
    let other_block = BlockId { height: 590, ..branch.get_block_id(1) };
    for (signed_block, expected_height) in [(branch.get_block_id(590), 20), (other_block, 1)] {
        let signatures = vec![key.sign_block(genesis.hash, signed_block)];
        store
            .commit(&CommitState { signatures, ..CommitState::at_genesis(branch.get_block_id(20)) })
            .unwrap();
        let anchor =
            export_signed_anchor(&*branch.chain, &trusted, directory.path(), NonZeroU64::MAX);
        assert_eq!(anchor.unwrap().last_checkpoint_height(), expected_height);
    }
}

#[test]
fn headers_above_a_contradicted_checkpoint_do_not_anchor_a_store() {
    let trunk = Branch::mine(20);
    let (branch, fork) = (trunk.clone().extend(30, 1), trunk.extend(25, 2));
    let mut installation = Installation::new(&fork, &[]);
    fork.import_into(&installation.get_path("data"));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the commits", |status| status.committed_height == 35);
    daemon.stop();
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&branch.create_anchor(40), &*branch.chain));
    assert_contains(&run_failing_verify(&installation), &["UNANCHORED"]);
}

#[test]
fn rewind_keeps_a_deep_fork_that_one_at_the_same_height_has_displaced() {
    let trunk = Branch::mine(20);
    let (honest, lighter) = (trunk.clone().extend(25, 2), trunk.clone().extend(20, 1));
    let invalid = trunk.append_invalid_block().extend(30, 4);
    let archives = [&lighter, &honest, &invalid].map(Archive::start);
    let mut installation = Installation::new(&lighter, &[&archives[0]]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(30);
    let (directory, genesis) = (installation.get_path("data"), Genesis::from_chain(&*honest.chain));
    for (branch, archive) in [&honest, &invalid].into_iter().zip(&archives[1..]) {
        installation.config.peers = vec![archive.get_address()];
        daemon.reload(&installation);
        crate::process::wait_until("the deep fork is recorded", || {
            let opened = Store::open(&directory, &genesis, &Options::with_access(Access::Snapshot));
            opened
                .unwrap()
                .1
                .state
                .chain_records
                .iter()
                .any(|it| it.work == branch.miner.total_work())
        });
    }
    daemon.stop();
    chainsync::offline::rewind_store(&*honest.chain, &directory, 20).unwrap();
    installation.config.peers.push(archives[0].get_address());
    let status = Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
        (is_stalled && !status.invalid_blocks.is_empty()) || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 20, "bug 292: the honest chain is forgotten");
}
