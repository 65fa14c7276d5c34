//! A node whose commits lost to a heavier chain, and `chainsync rewind`.

use std::process::Command;

use chainsync::config::AnchorTable;
use chainsync::offline::rewind_store;
use chainsync::{BlockId, SigningKey, SyncState};
use chainsync_core::{ChainRecord, CommitState, HeaderRecord, HeaderRecords, LogId, Storage, Work};
use chainsync_store::{Genesis, Options, Store};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_until,
};
use crate::signers::{get_anchor, install_key, start_server};

fn create_rewind_command(installation: &Installation, height: u64) -> Command {
    create_command(&[
        "rewind",
        "--config",
        &installation.write_config(),
        "--height",
        &height.to_string(),
    ])
}

fn create_export_command(installation: &Installation) -> Command {
    create_command(&["anchor", "export", "--config", &installation.write_config()])
}

/// Commits the imported blocks up to `height`.
fn commit_headers(
    installation: &Installation,
    branch: &Branch,
    height: u64,
    invalid_blocks: Vec<BlockId>,
) {
    let (directory, genesis) = (installation.get_path("data"), Genesis::from_chain(&*branch.chain));
    let (store, _) = Store::open(&directory, &genesis, &Options::default()).unwrap();
    let hash = store.read_headers(LogId::MAIN, height, 1).unwrap().get(0).hash;
    store
        .commit(&CommitState {
            invalid_blocks,
            ..CommitState::at_genesis(BlockId { height, hash })
        })
        .unwrap();
}

/// Syncs `installation` to `height`, and checks that its state equals that of a fresh node.
fn assert_same_state(
    installation: &Installation,
    branch: &Branch,
    archive: &Archive,
    height: u64,
) -> u64 {
    let fresh_installation = Installation::new(branch, &[archive]);
    let [actual, expected] = [installation, &fresh_installation].map(|installation| {
        let daemon = Daemon::start(installation);
        let status = daemon.wait_until_synced(height);
        daemon.stop();
        status
    });
    assert_eq!(
        (actual.committed_hash, actual.state_digest),
        (expected.committed_hash, expected.state_digest)
    );
    expect_success(&mut create_command(&["verify", "--config", &installation.write_config()]));
    actual.counters.stored_bytes
}

#[test]
fn deep_fork_stops_export_and_signing_across_a_restart_until_a_rewind() {
    let trunk = Branch::mine(200);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    let mut installation = Installation::new(&lighter, &[&archives[0]]);
    let public_key = install_key(&mut installation, "signer.key");
    // Without the other signer there is no quorum, whose signatures would exclude the fork.
    let other_key = SigningKey::from_secret(&[1; 32]).public_key().to_string();
    get_anchor(&mut installation).signers = vec![public_key.clone(), other_key];
    installation.config.sources = std::mem::take(&mut installation.config.peers);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(210);
    expect_success(&mut create_export_command(&installation));

    installation.config.sources.push(archives[1].get_address());
    daemon.reload(&installation);
    daemon.wait_until_stalled("deep_fork");
    wait_until("export refuses", || {
        !create_export_command(&installation).output().unwrap().status.success()
    });
    assert_contains(&expect_failure(&mut create_rewind_command(&installation, 200)), &["in use"]);
    drop(daemon);

    installation.config.sources.pop();
    let (daemon, address) = start_server(&mut installation);
    let mut follower_installation = Installation::new(&lighter, &[]);
    follower_installation.config.peers = vec![address];
    get_anchor(&mut follower_installation).signers = vec![public_key];
    let status = Daemon::start(&follower_installation).wait_until_stalled("no_signer_quorum");
    assert_eq!((status.committed_height, status.signers.signers[0].tip_height), (1, Some(0)));
    daemon.wait_until_stalled("deep_fork");
    assert_contains(
        &expect_failure(&mut create_export_command(&installation)),
        &["forks at height 200"],
    );
    daemon.stop();

    assert_contains(
        &expect_failure(&mut create_rewind_command(&installation, 211)),
        &["committed height 210"],
    );
    let output = expect_success(&mut create_rewind_command(&installation, 205));
    assert_contains(&output, &["was reset", "forks at height 200", "anchor keygen"]);
    expect_failure(&mut create_export_command(&installation));
    let output = expect_success(&mut create_rewind_command(&installation, 200));
    assert_contains(&output, &[&heavier.format_hash(200)]);
    installation.config.sources = vec![archives[1].get_address()];
    let stored_bytes = assert_same_state(&installation, &heavier, &archives[1], 215);
    assert!(stored_bytes <= (201..=225).map(|height| heavier.get_body(height).len() as u64).sum());
    // With signers, the export ends at the signed block, or without a quorum at the checkpoint.
    let output = expect_success(&mut create_export_command(&installation));
    assert_contains(&output, &[&heavier.format_hash(1)]);
    assert!(!output.contains(&lighter.format_hash(210)), "{output}");
    get_anchor(&mut installation).signers.clear();
    installation.config.signing_key_file = None;
    installation.config.peers = std::mem::take(&mut installation.config.sources);
    assert_contains(
        &expect_success(&mut create_export_command(&installation)),
        &[&heavier.format_hash(215)],
    );
}

#[test]
fn rewound_node_waits_for_the_heavier_chain() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    let mut installation = Installation::new(&lighter, &[&archives[0]]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(30);
    installation.config.peers.push(archives[1].get_address());
    daemon.reload(&installation);
    wait_until("the deep fork is durable", || {
        !create_export_command(&installation).output().unwrap().status.success()
    });
    daemon.stop();

    expect_success(&mut create_rewind_command(&installation, 20));
    let address = installation.config.peers.pop();
    let daemon = Daemon::start(&installation);
    let status = daemon.wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 20);
    installation.config.peers.extend(address);
    daemon.reload(&installation);
    assert_eq!(daemon.wait_until_synced(35).committed_hash, heavier.format_hash(35));
}

/// As after a first rewind, once the node has stored the heavier chain's headers.
#[test]
fn rewind_keeps_the_work_of_the_headers_that_it_removes() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let mut installation = Installation::new(&heavier, &[]);
    heavier.import_into(&installation.get_path("data"));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the commits", |status| status.committed_height == 35);
    daemon.stop();

    expect_success(&mut create_rewind_command(&installation, 20));
    let archive = Archive::start(&lighter);
    installation.config.peers.push(archive.get_address());
    let status = Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 20);
}

#[test]
fn rewind_makes_no_deep_fork_of_a_branch_that_has_lost_a_reorg() {
    let trunk = Branch::mine(20);
    let (stale, honest) = (trunk.clone().extend(10, 1), trunk.extend(25, 2));
    let installation = Installation::new(&honest, &[]);
    let directory = installation.get_path("data");
    honest.import_into(&directory);
    let genesis = Genesis::from_chain(&*honest.chain);
    commit_headers(&installation, &honest, 25, Vec::new());
    let (store, recovered) = Store::open(&directory, &genesis, &Options::default()).unwrap();
    let work = store.read_headers(LogId::MAIN, 30, 1).unwrap().get(0).total_work;
    let [fork, first, tip] = [20, 21, 30].map(|height| stale.get_block_id(height));
    let chain_records = vec![ChainRecord::new(work, Some(tip), [fork, first])];
    store.commit(&CommitState { chain_records, ..recovered.state }).unwrap();
    drop(store);

    expect_success(&mut create_rewind_command(&installation, 22));
    let verification =
        create_command(&["verify", "--config", &installation.write_config()]).output().unwrap();
    assert!(!String::from_utf8_lossy(&verification.stdout).contains("DISPUTED"));
    let status =
        Daemon::start(&installation).wait_for_status("a stall", |it| it.stall_code.is_some());
    assert_eq!(status.stall_code.as_deref(), Some("no_peers"));
}

#[test]
fn rewind_names_the_engine_step_and_creates_no_store() {
    let branch = Branch::mine(50);
    let mut installation = Installation::new(&branch, &[]);
    expect_failure(&mut create_rewind_command(&installation, 0));
    assert!(!installation.get_path("data").exists());
    branch.import_into(&installation.get_path("data"));
    installation.config.executor_socket = Some("engine.sock".into());
    let output = expect_success(&mut create_rewind_command(&installation, 0));
    assert_contains(&output, &["roll your engine back to height 0"]);
}

#[test]
fn pruned_node_rewinds_below_its_first_body() {
    let branch = Branch::mine(300);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.retain_blocks = Some(20);
    // Pruning waits for the executor's state, which is saved at the stop.
    assert_same_state(&installation, &branch, &archive, 290);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("pruned", |status| status.first_body_height > 200);
    daemon.stop();
    let output = expect_success(&mut create_rewind_command(&installation, 100));
    assert_contains(&output, &["downloads the pruned blocks again"]);
    assert_same_state(&installation, &branch, &archive, 290);
}

#[test]
fn export_refuses_commits_that_contradict_a_configured_checkpoint() {
    let trunk = Branch::mine(10);
    let (fork, honest) = (trunk.clone().extend(10, 1), trunk.extend(10, 2));
    let mut installation = Installation::new(&fork, &[]);
    fork.import_into(&installation.get_path("data"));
    commit_headers(&installation, &fork, 20, Vec::new());
    expect_success(&mut create_export_command(&installation));
    *get_anchor(&mut installation) =
        AnchorTable::from_anchor(&honest.create_anchor(15), &*fork.chain);
    assert_contains(&expect_failure(&mut create_export_command(&installation)), &["height 15"]);
}

#[test]
fn rewind_removes_the_invalid_marks_above_its_height() {
    let branch = Branch::mine(20);
    let installation = Installation::new(&branch, &[]);
    let directory = installation.get_path("data");
    branch.import_into(&directory);
    let marks = [10, 11].map(|height| BlockId { height, ..BlockId::default() });
    commit_headers(&installation, &branch, 20, marks.into());
    let output = expect_success(&mut create_rewind_command(&installation, 10));
    assert_contains(&output, &["at height 11 is no longer marked invalid"]);
    let rewind = rewind_store(&*branch.chain, &directory, 10).unwrap();
    assert_eq!(rewind.previous.invalid_blocks, [marks[0]]);
}

#[test]
fn repeated_rewind_of_a_signer_names_the_key_replacement() {
    let branch = Branch::mine(20);
    let mut installation = Installation::new(&branch, &[]);
    branch.import_into(&installation.get_path("data"));
    let public_key = install_key(&mut installation, "signer.key");
    get_anchor(&mut installation).signers = vec![public_key];
    installation.config.sources = vec!["127.0.0.1:1".into()];
    for _ in 0..2 {
        let output = expect_success(&mut create_rewind_command(&installation, 0));
        assert_contains(&output, &["anchor keygen"]);
    }
}

/// Returns the output of a sidecar's rewind. A heavier chain has its block 700, and not the one at
/// `differing_height`.
fn rewind_sidecar(differing_height: u64) -> String {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("chainsync.toml");
    let config = "chain = 'bitcoin-regtest'\ndata_directory = 'data'\npeers = ['127.0.0.1:1']\n\
                  sidecar = true\nlisten_address = '127.0.0.1:0'\nanchor.min_chain_work = '0x2'\n\
                  full_node = { rpc_address = '127.0.0.1:1', rpc_user = 'u', rpc_password = 'p' }";
    std::fs::write(&path, config).unwrap();
    let chain =
        chainsync::config::Settings::load(&path, [], &Default::default()).unwrap().definition.chain;
    let (data_directory, genesis) = (directory.path().join("data"), Genesis::from_chain(&*chain));
    let (mut store, recovered) =
        Store::open(&data_directory, &genesis, &Options::default()).unwrap();
    let (mut records, mut header) = (HeaderRecords::with_capacity(80, 0), genesis.header.clone());
    for height in 1..=710 {
        let parent = chain.hash_header(&header);
        header[4..36].copy_from_slice(&parent.0);
        records.push(HeaderRecord {
            hash: chain.hash_header(&header),
            total_work: Work::from(2 * height + 2),
            header: &header,
        });
    }
    store.append_headers(LogId::MAIN, &records).unwrap();
    let [fork, tip] =
        [700, differing_height].map(|height| BlockId { height, hash: records.get(699).hash });
    let chain_records = vec![ChainRecord::new(Work::from(9000), Some(tip), [fork])];
    store.commit(&CommitState { chain_records, ..recovered.state }).unwrap();
    drop(store);
    expect_success(create_command(&["rewind", "--height", "0", "--config"]).arg(path))
}

#[test]
fn rewind_below_the_fork_names_the_first_wrong_block_of_the_full_node() {
    assert_contains(&rewind_sidecar(701), &["`getblockhash 701`\n"]);
}

#[test]
fn repeated_rewind_does_not_take_the_earlier_height_for_the_fork() {
    assert_contains(&rewind_sidecar(705), &["`getblockhash 701` only if block 700 is"]);
}

#[test]
fn checkpoint_above_a_second_rewind_selects_a_lighter_chain() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let mut installation = Installation::new(&heavier, &[]);
    heavier.import_into(&installation.get_path("data"));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the commits", |status| status.committed_height == 35);
    daemon.stop();
    for height in [34, 20] {
        expect_success(&mut create_rewind_command(&installation, height));
    }
    let (archive, anchor) = (Archive::start(&lighter), lighter.create_anchor(25));
    installation.config.peers.push(archive.get_address());
    installation.config.anchor =
        Some(chainsync::config::AnchorTable::from_anchor(&anchor, &*lighter.chain));
    let status = Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 25
    });
    assert!(
        status.committed_height > 25,
        "bug 617: a checkpoint below the first rewind does not end the stall"
    );
}

#[test]
fn checkpoint_of_both_chains_keeps_the_work_that_a_rewind_removed() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.clone().extend(25, 2));
    let anchor =
        chainsync::config::AnchorTable::from_anchor(&trunk.create_anchor(15), &*trunk.chain);
    for (heights, is_added_later) in [(&[0][..], false), (&[10], false), (&[34, 10], true)] {
        let mut installation = Installation::new(&heavier, &[]);
        if !is_added_later {
            installation.config.anchor = Some(anchor.clone());
        }
        heavier.import_into(&installation.get_path("data"));
        let daemon = Daemon::start(&installation);
        daemon.wait_for_status("the commits", |status| status.committed_height == 35);
        daemon.stop();
        for height in heights {
            expect_success(&mut create_rewind_command(&installation, *height));
        }
        let archive = Archive::start(&lighter);
        installation.config.peers.push(archive.get_address());
        installation.config.anchor = Some(anchor.clone());
        let status =
            Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
                status.stall_code.as_deref() == Some("header_unavailable")
                    || status.committed_height > 20
            });
        assert_eq!(status.committed_height, 15, "{heights:?}");
    }
}

/// `cut_log` makes a signer verify 45 blocks and lose the last ones. The two other signers then sign
/// `signed_height` of a lighter fork above 20, whose 40 blocks its other source has. Returns its
/// committed height before the checkpoint that `adds_checkpoint` installs.
fn run_signer_after_cut(
    signed_height: u64,
    adds_checkpoint: bool,
    cut_log: impl Fn(&mut Installation, &Branch),
) -> u64 {
    run_roles_after_cut(signed_height, adds_checkpoint, false, cut_log)
}

/// The same. With `follows_first`, it commits `signed_height` as a follower before it gets its key again.
fn run_roles_after_cut(
    signed_height: u64,
    adds_checkpoint: bool,
    follows_first: bool,
    cut_log: impl Fn(&mut Installation, &Branch),
) -> u64 {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.clone().extend(25, 2));
    let lagging = trunk.extend(signed_height - 10, 1);
    let [lost, source, lagging] = [&heavier, &lighter, &lagging].map(Archive::start);
    let mut installations = [(); 3].map(|()| Installation::new(&heavier, &[]));
    let public_keys = installations.each_mut().map(|it| install_key(it, "signer.key"));
    for (installation, source) in installations.iter_mut().zip([&lost, &lagging, &lagging]) {
        get_anchor(installation).signers = public_keys.to_vec();
        installation.config.sources = vec![source.get_address()];
    }
    let [mut first, mut second, mut third] = installations;
    cut_log(&mut first, &heavier);
    drop(lost);

    let (_second, address) = start_server(&mut second);
    third.config.peers = vec![address.clone()];
    let _third = Daemon::start(&third);
    first.config.peers = vec![address];
    if follows_first {
        let key_file = first.config.signing_key_file.take();
        let sources = std::mem::take(&mut first.config.sources);
        let follower = Daemon::start(&first);
        follower.wait_for_status("the signed block", |it| it.committed_height == signed_height);
        follower.stop();
        (first.config.signing_key_file, first.config.sources) = (key_file, sources);
    }
    first.config.sources.push(source.get_address());
    let daemon = Daemon::start(&first);
    let status = daemon.wait_for_status("a stall or a commit", |status| {
        let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
        status.committed_height == 30 || (status.committed_height == signed_height && is_stalled)
    });
    if adds_checkpoint {
        // Both chains have block 20, and only the fork has its block 21.
        for height in [20, 21] {
            let anchor = AnchorTable::from_anchor(&lighter.create_anchor(height), &*lighter.chain);
            get_anchor(&mut first).checkpoints = anchor.checkpoints;
            daemon.reload(&first);
            let status = daemon.wait_for_status("a stall or a commit", |status| {
                let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
                status.committed_height > 20 || (status.committed_height == height && is_stalled)
            });
            assert_eq!(status.committed_height > 20, height > 20, "checkpoint at {height}");
        }
        daemon.wait_for_status("the commits of the fork", |status| status.committed_height == 30);
    }
    status.committed_height
}

pub(crate) fn commit_and_rewind(installation: &Installation, height: u64) {
    let daemon = Daemon::start(installation);
    daemon.wait_for_status("the commits", |status| status.committed_height == 35);
    daemon.stop();
    expect_success(&mut create_rewind_command(installation, height));
}

fn has_recorded_tip(installation: &Installation, branch: &Branch, height: u64) -> bool {
    let (directory, genesis) = (installation.get_path("data"), Genesis::from_chain(&*branch.chain));
    let opened =
        Store::open(&directory, &genesis, &Options::with_access(chainsync_store::Access::Snapshot));
    opened.is_ok_and(|(_, it)| {
        it.state.chain_records.iter().any(|it| it.tip.unwrap().height == height)
    })
}

/// Stores the 45 headers while the executor is too slow to commit, and removes those above 9.
fn store_and_lose_headers(installation: &mut Installation, branch: &Branch) {
    installation.config.execution_rate = Some("1B/s".parse().unwrap());
    let daemon = Daemon::start(installation);
    daemon.wait_for_status("the commit limit", |status| status.commit_limit == 35);
    wait_until("the source's tip is stored", || has_recorded_tip(installation, branch, 45));
    daemon.stop();
    installation.config.execution_rate = None;
    let path = installation.get_path("data/headers");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(path, &bytes[..bytes.len() / 46 * 10]).unwrap();
}

#[test]
fn signature_of_both_chains_keeps_the_work_that_a_rewind_removed() {
    assert_eq!(run_signer_after_cut(15, false, |signer, _| commit_and_rewind(signer, 5)), 15);
}

#[test]
fn only_a_checkpoint_above_the_fork_ends_the_wait_of_a_rewound_signer() {
    assert_eq!(run_signer_after_cut(15, true, |signer, _| commit_and_rewind(signer, 5)), 15);
}

#[test]
fn follower_keeps_the_work_that_a_rewind_removed_until_a_signature_contradicts_it() {
    for (signed_height, rewind_height, expected) in [(15, 5, 15), (25, 20, 30)] {
        let rewind =
            |signer: &mut Installation, _: &Branch| commit_and_rewind(signer, rewind_height);
        assert_eq!(run_roles_after_cut(signed_height, false, true, rewind), expected);
    }
}

#[test]
fn signature_against_the_removed_blocks_ends_the_wait_for_their_work() {
    assert_eq!(run_signer_after_cut(25, false, |signer, _| commit_and_rewind(signer, 20)), 30);
}

#[test]
fn signature_of_both_chains_keeps_the_work_that_corruption_removed() {
    assert_eq!(run_signer_after_cut(15, false, store_and_lose_headers), 15);
}

#[test]
fn checkpoint_of_both_chains_keeps_the_work_that_a_signer_lost_to_corruption() {
    let committed_height = run_signer_after_cut(15, false, |signer, branch| {
        let anchor = AnchorTable::from_anchor(&branch.create_anchor(15), &*branch.chain);
        get_anchor(signer).checkpoints = anchor.checkpoints;
        store_and_lose_headers(signer, branch);
    });
    assert_eq!(committed_height, 15);
}

/// Returns an honest chain, a lighter fork of it above 20, and a heavier, invalid one above 10.
fn mine_three_branches() -> [Branch; 3] {
    let base = Branch::mine(10);
    let trunk = base.clone().extend(10, 3);
    [trunk.clone().extend(25, 2), trunk.extend(20, 1), base.append_invalid_block().extend(40, 4)]
}

/// Makes `installation` commit `height`, and then shows it `archives`, each with its fork height.
fn observe_deep_forks(installation: &mut Installation, height: u64, archives: &[(&Archive, u64)]) {
    let daemon = Daemon::start(installation);
    daemon.wait_until_synced(height);
    for (archive, fork_height) in archives {
        installation.config.peers = vec![archive.get_address()];
        daemon.reload(installation);
        let expected = format!("forks at height {fork_height},");
        wait_until("export names the fork", || {
            let output = create_export_command(installation).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains(&expected)
        });
    }
    daemon.stop();
}

#[test]
fn rewind_for_an_invalid_chain_keeps_the_work_of_the_removed_one() {
    check_rewind_for_an_invalid_chain(true);
}

#[test]
fn rewind_for_an_invalid_chain_keeps_an_earlier_deep_fork() {
    check_rewind_for_an_invalid_chain(false);
}

fn check_rewind_for_an_invalid_chain(has_honest_commits: bool) {
    let branches = mine_three_branches();
    let [honest, lighter, invalid] = &branches.each_ref().map(Archive::start);
    let (source, height, forks) = match has_honest_commits {
        true => (honest, 35, &[(invalid, 10)][..]),
        false => (lighter, 30, &[(honest, 20), (invalid, 10)][..]),
    };
    let mut installation = Installation::new(&branches[0], &[source]);
    observe_deep_forks(&mut installation, height, forks);
    expect_success(&mut create_rewind_command(&installation, 10));
    installation.config.peers.push(lighter.get_address());
    let daemon = Daemon::start(&installation);
    let status = daemon.wait_for_status("a stall or a commit", |status| {
        let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
        (is_stalled && !status.invalid_blocks.is_empty()) || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 10);
    installation.config.peers.push(honest.get_address());
    daemon.reload(&installation);
    assert_eq!(daemon.wait_until_synced(35).committed_hash, branches[0].format_hash(35));
}

#[test]
fn checkpoint_that_excludes_one_deep_fork_keeps_another() {
    let branches = mine_three_branches();
    let [honest, lighter, invalid] = &branches.each_ref().map(Archive::start);
    let mut installation = Installation::new(&branches[0], &[lighter]);
    observe_deep_forks(&mut installation, 30, &[(honest, 20), (invalid, 10)]);
    installation.config.peers = vec![lighter.get_address()];
    let anchor = branches[0].create_anchor(15);
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branches[0].chain));
    let status = Daemon::start(&installation).wait_for_status("a verdict", |status| {
        let has_stall = status.stall_reason.as_ref().is_some_and(|it| it.contains("height 20"));
        has_stall || status.state == SyncState::Synced
    });
    assert_eq!(status.stall_code.as_deref(), Some("deep_fork"));
}

#[test]
fn lower_checkpoint_that_replaces_a_wrong_one_after_a_rewind_selects_a_lighter_chain() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let mut installation = Installation::new(&heavier, &[]);
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&heavier.create_anchor(35), &*heavier.chain));
    heavier.import_into(&installation.get_path("data"));
    commit_and_rewind(&installation, 10);
    let archive = Archive::start(&lighter);
    installation.config.peers.push(archive.get_address());
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&lighter.create_anchor(25), &*lighter.chain));
    let status = Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 25
    });
    assert!(status.committed_height > 25, "{status:?}");
}

#[test]
fn invalid_chain_that_arrives_after_a_rewind_keeps_the_removed_work() {
    let branches = mine_three_branches();
    let [honest, lighter, invalid] = &branches.each_ref().map(Archive::start);
    let mut installation = Installation::new(&branches[0], &[honest]);
    commit_and_rewind(&installation, 10);
    installation.config.peers = vec![invalid.get_address(), lighter.get_address()];
    let status = Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
        (is_stalled && !status.invalid_blocks.is_empty()) || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 10, "bug 297: the removed chain is forgotten");
}

/// Commits `heavier`, rewinds to each of `heights`, and starts beside `lighter` with its checkpoint.
fn run_lighter_chain_after_rewinds(
    heavier: &Branch,
    lighter: &Branch,
    heights: &[u64],
    checkpoint_height: u64,
) -> chainsync::api::StatusDocument {
    let mut installation = Installation::new(heavier, &[]);
    heavier.import_into(&installation.get_path("data"));
    commit_and_rewind(&installation, heights[0]);
    for height in &heights[1..] {
        expect_success(&mut create_rewind_command(&installation, *height));
    }
    let archive = Archive::start(lighter);
    installation.config.peers.push(archive.get_address());
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&lighter.create_anchor(checkpoint_height), &*lighter.chain));
    Daemon::start(&installation).wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable")
            || status.committed_height > checkpoint_height
    })
}

#[test]
fn checkpoint_selects_a_lighter_chain_after_a_second_rewind_below_the_fork() {
    let [heavier, lighter, _] = &mine_three_branches();
    let status = run_lighter_chain_after_rewinds(heavier, lighter, &[34, 10], 25);
    assert!(status.committed_height > 25, "bug 628: the checkpoint does not end the wait");
}

#[test]
fn rewound_node_stalls_beside_a_peer_at_the_height_of_the_rewind() {
    let trunk = Branch::mine(20);
    let status = run_lighter_chain_after_rewinds(&trunk.clone().extend(25, 2), &trunk, &[20], 20);
    assert_eq!(status.stall_code.as_deref(), Some("header_unavailable"));
}

#[test]
fn later_checkpoint_that_the_removed_chain_is_known_to_have_keeps_its_work() {
    let [heavier, lighter, _] = &mine_three_branches();
    let status = run_lighter_chain_after_rewinds(heavier, lighter, &[10], 15);
    assert_eq!(status.committed_height, 15);
    assert_contains(&status.stall_reason.unwrap(), &["forks at height 20"]);
}

#[test]
fn rewind_below_a_checkpoint_keeps_the_chain_of_a_source_that_an_invalid_one_outweighs() {
    let trunk = Branch::mine(20);
    let (honest, lighter) = (trunk.clone().extend(25, 2), trunk.clone().extend(20, 1));
    let invalid = trunk.append_invalid_block().extend(30, 4);
    let [honest_source, lighter_source, liar] = [&honest, &lighter, &invalid].map(Archive::start);
    let mut signer = Installation::new(&honest, &[]);
    *get_anchor(&mut signer) = AnchorTable::from_anchor(&honest.create_anchor(15), &*honest.chain);
    let other_key = SigningKey::from_secret(&[1; 32]).public_key().to_string();
    get_anchor(&mut signer).signers = vec![install_key(&mut signer, "signer.key"), other_key];
    // Without its engine, the signer only verifies headers.
    signer.config.executor_socket = Some("engine.sock".into());
    for (source, height) in [(&honest_source, 45), (&liar, 51)] {
        signer.config.sources.push(source.get_address());
        let daemon = Daemon::start(&signer);
        wait_until("the source's tip is stored", || has_recorded_tip(&signer, &honest, height));
        daemon.stop();
    }
    drop(honest_source);
    signer.config.executor_socket = None;
    expect_success(&mut create_rewind_command(&signer, 0));
    signer.config.sources.push(lighter_source.get_address());
    let status = Daemon::start(&signer).wait_for_status("a stall or a commit", |status| {
        let is_stalled = status.stall_code.as_deref() == Some("header_unavailable");
        (is_stalled && status.header_height == 40) || status.committed_height > 20
    });
    assert!(status.committed_height <= 20, "{status:?}");
}
