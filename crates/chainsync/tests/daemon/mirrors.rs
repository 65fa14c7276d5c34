//! Syncs from mirrors, honest and not.

use std::fs;
use std::num::NonZeroU64;
use std::time::Duration;

use chainsync::config::{AnchorDocument, AnchorTable, BootstrapMode};
use chainsync::{Anchor, BlockSignature, Chain, PeerState, PeerStatus, SigningKey, SyncState};
use chainsync_core::{BootstrapState, SnapshotId};
use chainsync_mirror::object_store::ObjectStoreExt;
use chainsync_mirror::{Manifest, SeaweedFs};

use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::fleet_key::{generate_key, install_keys};
use crate::mirror_fixture::{Fault, HttpServer, MirrorDirectory, corrupt_byte};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success,
    wait_for_value,
};
use crate::python_engine::{compute_balances, read_balances, start_engine};
use crate::signers::{install_key, start_server};

const TIP_HEIGHT: u64 = 300;
/// The last block that a node with the whole branch commits and exports.
const END_HEIGHT: u64 = TIP_HEIGHT - CONFIRMATION_DEPTH;

pub(crate) fn create_installation(branch: &Branch, urls: &[String]) -> Installation {
    let mut installation = Installation::new(branch, &[]);
    installation.config.mirrors = urls.to_vec();
    installation
}

pub(crate) fn start_restore(installation: &Installation) -> Process {
    let mut command =
        create_command(&["run", "--exit-at-tip", "--config", &installation.write_config()]);
    Process::spawn(command.envs(SeaweedFs::CREDENTIALS), installation.get_path("node.log"))
}

/// Checks that a restore exits with the blocks of `branch` up to `height`.
#[track_caller]
pub(crate) fn expect_restore(installation: &Installation, branch: &Branch, height: u64) {
    expect_partial_restore(installation, branch, height, &[]);
}

/// The same for one that exits with 3 and names the `left_out_urls`, unless that is empty.
#[track_caller]
pub(crate) fn expect_partial_restore(
    installation: &Installation,
    branch: &Branch,
    height: u64,
    left_out_urls: &[&String],
) {
    let mut process = start_restore(installation);
    let expected_status = if left_out_urls.is_empty() { 0 } else { 3 };
    assert_eq!(process.wait_for_exit().code(), Some(expected_status), "{}", process.read_log());
    assert_eq!(process.wait_for_log("stopped")["committed_height"], height);
    if !left_out_urls.is_empty() {
        let line = process.wait_for_log("INCOMPLETE").to_string();
        left_out_urls.iter().for_each(|url| assert_contains(&line, &[url]));
    }
    let config_path = installation.write_config();
    expect_success(&mut create_command(&["verify", "--config", &config_path]));
    let anchor =
        expect_success(&mut create_command(&["anchor", "export", "--config", &config_path]));
    assert_contains(&anchor, &[&branch.format_hash(height)]);
}

#[test]
fn restore_from_a_directory_reaches_its_last_block() {
    let branch = Branch::mine(2500);
    let mirror = MirrorDirectory::new(&branch, 2490);
    expect_restore(&create_installation(&branch, &[mirror.format_url()]), &branch, 2490);
}

#[test]
fn restore_from_a_web_server_reads_many_blocks_in_each_request() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let server = HttpServer::start(mirror.get_path(), Fault::None);
    expect_restore(&create_installation(&branch, &[server.format_url()]), &branch, END_HEIGHT);
    let length: u64 = mirror.list_packs().iter().map(|it| it.metadata().unwrap().len()).sum();
    let state = server.state.lock();
    assert!(state.sent_bytes < 2 * length, "{} of {length} bytes", state.sent_bytes);
    assert!(state.requests.len() < END_HEIGHT as usize / 2, "{:#?}", state.requests);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn restore_from_a_bucket_reaches_its_last_block() {
    let (branch, server) = (Branch::mine(TIP_HEIGHT), SeaweedFs::start());
    let (mirror, bucket) = (MirrorDirectory::new(&branch, END_HEIGHT), server.open_mirror("chain"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for entry in walkdir::WalkDir::new(mirror.get_path()).into_iter().flatten() {
        let Ok(bytes) = fs::read(entry.path()) else { continue };
        let path = entry.path().strip_prefix(mirror.get_path()).unwrap().to_str().unwrap();
        runtime.block_on(bucket.store.put(&path.into(), bytes.into())).unwrap();
    }
    expect_restore(
        &create_installation(&branch, &[server.format_url("chain")]),
        &branch,
        END_HEIGHT,
    );
}

#[test]
fn faulty_mirrors_beside_an_honest_one_cost_only_time() {
    let base = Branch::mine(200);
    let (branch, fork) = (base.clone().extend(100, 1), base.clone().extend(60, 2));
    let mirrors = [(); 4].map(|()| MirrorDirectory::new(&branch, END_HEIGHT));
    // A body, a header and an offset of each pack.
    for (mirror, offset) in mirrors[1..].iter().zip([1000, -1000, -20]) {
        mirror.list_packs().iter().for_each(|path| corrupt_byte(path, offset));
    }
    let others = [MirrorDirectory::new(&base, 190), MirrorDirectory::new(&fork, 250)];
    let servers = [Fault::Silent, Fault::SilentPacks, Fault::Throttling, Fault::Truncating]
        .map(|fault| HttpServer::start(mirrors[0].get_path(), fault));
    let mut urls = Vec::from_iter(mirrors.iter().chain(&others).map(MirrorDirectory::format_url));
    urls.extend(servers.iter().map(HttpServer::format_url));
    urls.push(format!("{}/missing", mirrors[0].format_url()));
    let left_out_urls = [&servers[0].format_url(), urls.last().unwrap()];
    expect_partial_restore(
        &create_installation(&branch, &urls),
        &branch,
        END_HEIGHT,
        &left_out_urls,
    );
}

#[test]
fn slow_mirror_holds_the_lighter_fork_of_a_fast_one() {
    let (branch, mirrors) = create_conflicting_mirrors();
    let delay = Duration::from_millis(700);
    let server = HttpServer::start(mirrors[0].get_path(), Fault::Delayed(delay));
    // The fork has a majority, so only the challenge holds it.
    let copy = HttpServer::start(mirrors[1].get_path(), Fault::None);
    let urls = [server.format_url(), mirrors[1].format_url(), copy.format_url()];
    expect_restore(&create_installation(&branch, &urls), &branch, 100);
}

/// Returns a branch with 110 blocks, its mirror, and the mirror of a lighter fork.
fn create_conflicting_mirrors() -> (Branch, [MirrorDirectory; 2]) {
    let base = Branch::mine(40);
    let (branch, fork) = (base.clone().extend(70, 1), base.extend(50, 2));
    let mirrors = [MirrorDirectory::new(&branch, 100), MirrorDirectory::new(&fork, 80)];
    (branch, mirrors)
}

#[test]
fn mirror_with_a_latency_of_seconds_holds_the_lighter_fork_of_a_fast_one() {
    expect_restore_of_slow_mirror(Duration::from_secs(3));
}

#[test]
fn restore_waits_beyond_the_deadline_for_a_heavier_mirror_that_answers() {
    expect_restore_of_slow_mirror(Duration::from_millis(8500));
}

/// The manifest, the locator and the first headers take one `latency` each.
fn expect_restore_of_slow_mirror(latency: Duration) {
    let (branch, mirrors) = create_conflicting_mirrors();
    let server = HttpServer::start(mirrors[0].get_path(), Fault::Delayed(latency));
    // The fork has a majority, so only the challenge holds it.
    let copy = HttpServer::start(mirrors[1].get_path(), Fault::None);
    let urls = [server.format_url(), mirrors[1].format_url(), copy.format_url()];
    let installation = create_installation(&branch, &urls);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the node has the heavier chain", |status| {
        assert!(status.committed_height <= 40 || status.header_height == 110, "{status:?}");
        status.header_height == 110
    });
    server.state.lock().fault = Fault::None;
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_hash, branch.format_hash(100));
}

#[test]
fn heavier_claim_that_a_mirror_never_proves_costs_only_time() {
    let (_, mirrors) = create_conflicting_mirrors();
    let branch = Branch::mine(60);
    let honest_mirror = MirrorDirectory::new(&branch, 50);
    let server = HttpServer::start(mirrors[0].get_path(), Fault::SilentPacks);
    mirrors[0].list_packs().iter().for_each(|path| fs::remove_file(path).unwrap());
    let urls = [server.format_url(), mirrors[0].format_url(), honest_mirror.format_url()];
    expect_partial_restore(
        &create_installation(&branch, &urls),
        &branch,
        50,
        &[&urls[0], &urls[1]],
    );
}

#[test]
fn only_mirror_may_throttle_or_break_off_responses() {
    let branch = Branch::mine(100);
    let mirror = MirrorDirectory::new(&branch, 90);
    for fault in [Fault::Throttling, Fault::Truncating] {
        let server = HttpServer::start(mirror.get_path(), fault);
        expect_restore(&create_installation(&branch, &[server.format_url()]), &branch, 90);
    }
}

#[test]
fn server_that_limits_each_connection_gets_many() {
    let branch = Branch::mine(2000);
    let mirror = MirrorDirectory::new(&branch, 1990);
    let server = HttpServer::start(mirror.get_path(), Fault::RateLimited(2_000_000));
    expect_restore(&create_installation(&branch, &[server.format_url()]), &branch, 1990);
    let connection_count = server.state.lock().max_limited_count;
    assert!(connection_count >= 8, "{connection_count} connections");
}

#[test]
fn two_damaged_mirrors_complete_each_other() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [(); 2].map(|()| MirrorDirectory::new(&branch, END_HEIGHT));
    for (mirror, index) in mirrors.iter().zip([1, 5]) {
        corrupt_byte(&mirror.list_packs()[index], 1000);
    }
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    expect_restore(&create_installation(&branch, &urls), &branch, END_HEIGHT);
}

#[test]
fn mirrors_with_different_damaged_offsets_complete_each_other() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [(); 2].map(|()| MirrorDirectory::new(&branch, END_HEIGHT));
    // The high bytes of two offsets in the same pack.
    for (mirror, offset) in mirrors.iter().zip([-5, -21]) {
        corrupt_byte(&mirror.list_packs()[1], offset);
    }
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    expect_restore(&create_installation(&branch, &urls), &branch, END_HEIGHT);
}

#[test]
#[should_panic(expected = "bug 3411")]
fn mirrors_with_the_same_damaged_offset_supply_its_intact_bodies() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [(); 2].map(|()| MirrorDirectory::new(&branch, END_HEIGHT));
    // No reply can span the last offset of a pack.
    for path in mirrors.each_ref().map(|mirror| mirror.list_packs().remove(1)) {
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_chunk_mut().unwrap() = [0; 4];
        fs::write(path, bytes).unwrap();
    }
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    let installation = create_installation(&branch, &urls);
    let status = start_restore(&installation).wait_for_exit();
    assert!(status.success(), "bug 3411: neither mirror locates the body");
}

#[test]
fn damaged_or_missing_tail_does_not_prevent_a_restore_to_a_checkpoint() {
    let branch = Branch::mine(TIP_HEIGHT);
    for is_missing in [false, true] {
        let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
        let tail = fs::read_dir(mirror.get_path().join("tails")).unwrap().next().unwrap();
        match is_missing {
            true => fs::remove_file(tail.unwrap().path()).unwrap(),
            false => corrupt_byte(&tail.unwrap().path(), 50),
        }
        let mut installation = create_installation(&branch, &[mirror.format_url()]);
        installation.config.anchor =
            Some(AnchorTable::from_anchor(&branch.create_anchor(END_HEIGHT), &*branch.chain));
        expect_restore(&installation, &branch, END_HEIGHT);
    }
}

#[test]
fn node_follows_a_growing_mirror_and_is_ready_only_with_a_peer() {
    let branch = Branch::mine(100);
    let mirror = MirrorDirectory::new(&branch, 90);
    let mut installation = create_installation(&branch, &[mirror.format_url()]);
    let daemon = Daemon::start(&installation);
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, 90);
    let branch = branch.extend(20, 1);
    mirror.write_blocks(&branch, 110, Vec::new());
    daemon.wait_for_status("the node has the new blocks", |status| {
        assert_ne!(status.state, SyncState::Synced);
        status.committed_height == 110 && status.stall_code.as_deref() == Some("mirror_end")
    });
    assert_eq!(daemon.get_response("/readyz").status(), 503);
    let peers: Vec<PeerStatus> = daemon.get_json("/peers");
    assert_eq!(
        (&peers[0].address, peers[0].mirror, peers[0].resolved_address),
        (&mirror.format_url(), true, None)
    );

    let archive = Archive::start(&branch);
    (installation.config.peers, installation.config.mirrors) =
        (vec![archive.get_address()], Vec::new());
    daemon.reload(&installation);
    daemon.wait_until_synced(110);
    wait_for_value("the mirror is removed", || {
        daemon.get_json::<Vec<PeerStatus>>("/peers").iter().all(|peer| !peer.mirror).then_some(())
    });
}

#[test]
fn restore_that_the_anchor_does_not_cover_names_the_missing_checkpoint() {
    let branch = Branch::mine(100);
    let mirror = MirrorDirectory::new(&branch, 100);
    let mut installation = create_installation(&branch, &[mirror.format_url()]);
    let mut process = start_restore(&installation);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    assert_contains(&process.read_log(), &["above height 90; add a checkpoint at height 100"]);
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&branch.create_anchor(100), &*branch.chain));
    expect_restore(&installation, &branch, 100);
}

#[test]
fn restore_of_a_ledger_names_the_missing_bodies_and_ends_with_a_checkpoint() {
    let branch = Branch::mine_with_ledger(110);
    let mirror = MirrorDirectory::new(&branch, 100);
    let mut installation = create_installation(&branch, &[mirror.format_url()]);
    let mut process = start_restore(&installation);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let expected = ["lack the later bodies", "above height 90; add a checkpoint at height 100"];
    assert_contains(&process.read_log(), &expected);
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&branch.create_anchor(100), &*branch.chain));
    expect_restore(&installation, &branch, 100);
}

/// Returns a mirror whose last block two of three signers have signed, a follower, and their keys.
pub(crate) fn create_signed_mirror(
    branch: &Branch,
) -> (MirrorDirectory, Installation, [SigningKey; 3]) {
    let keys = [1, 2, 3].map(|seed| SigningKey::from_secret(&[seed; 32]));
    let genesis_hash = branch.chain.hash_header(branch.chain.genesis_header());
    let sign = |key: &SigningKey| -> BlockSignature {
        key.sign_block(genesis_hash, branch.get_block_id(TIP_HEIGHT))
    };
    let mirror = MirrorDirectory::new(branch, TIP_HEIGHT);
    mirror.write_blocks(branch, TIP_HEIGHT, keys[..2].iter().map(sign).collect());
    let mut installation = create_installation(branch, &[mirror.format_url()]);
    let signers = keys.iter().map(SigningKey::public_key).collect();
    let anchor = Anchor { signers, ..branch.create_anchor(1) };
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    (mirror, installation, keys)
}

#[test]
fn follower_restores_up_to_the_signatures_of_the_mirror() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (_mirror, installation, _) = create_signed_mirror(&branch);
    expect_restore(&installation, &branch, TIP_HEIGHT);
}

#[test]
fn signer_whose_sources_are_unreachable_restores_up_to_the_signatures_of_the_mirror() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (_mirror, mut installation, keys) = create_signed_mirror(&branch);
    let public_key = install_key(&mut installation, "signer.key");
    let signers = &mut installation.config.anchor.as_mut().unwrap().signers;
    *signers = vec![keys[0].public_key().to_string(), keys[1].public_key().to_string(), public_key];
    // A socket that is bound and does not listen refuses each connection.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    installation.config.sources = vec![socket.local_addr().unwrap().to_string()];
    expect_restore(&installation, &branch, TIP_HEIGHT);
}

/// Exports `source`, and gives `target` its mirror and the checkpoints that the export printed.
fn prepare_restore(source: &Installation, target: &mut Installation) {
    let (config_path, mirror) = (source.write_config(), source.get_path("mirror"));
    let mut command = create_command(&["export", "--config", &config_path, "--output"]);
    command.arg(&mirror);
    // A running node may still be committing the end of a snapshot's transfer.
    let export = || Some(command.output().unwrap()).filter(|it| it.status.success());
    let output =
        String::from_utf8(wait_for_value("the export is complete", export).stdout).unwrap();
    let lines = output.lines().filter_map(|it| it.strip_prefix("checkpoint for a restore: "));
    let text = format!("checkpoints = [{}]", Vec::from_iter(lines).join(", "));
    target.config.anchor = Some(toml::from_str(&text).unwrap());
    target.config.mirrors = vec![format!("file://{}", mirror.display())];
    target.config.bootstrap = Some(BootstrapMode::Snapshot);
}

/// Exports a node that retains 70 blocks and has snapshots at heights 180 and 270. Returns it, and
/// an empty node with its mirror and the checkpoints that the export printed.
fn export_pruned_node(branch: &Branch) -> [Installation; 2] {
    let archive = Archive::start(branch);
    let mut installations = [(); 2].map(|()| Installation::new(branch, &[]));
    for Installation { config, .. } in &mut installations {
        config.executor_socket = Some("engine.sock".into());
        (config.snapshot_interval, config.retain_blocks) = (NonZeroU64::new(90), Some(70));
    }
    let [source, target] = &mut installations;
    source.config.peers = vec![archive.get_address()];
    let _engine = start_engine(source);
    // Each snapshot is complete before the next is due, which would otherwise be skipped.
    for height in [90, 180] {
        source.config.confirmation_depth = Some(TIP_HEIGHT - height);
        let daemon = Daemon::start(source);
        daemon.wait_for_status("it has the snapshot", |it| it.snapshot_height == Some(height));
        daemon.stop();
    }
    source.config.confirmation_depth = Some(CONFIRMATION_DEPTH);
    let daemon = Daemon::start(source);
    daemon.wait_for_status("the node has pruned, and has its last snapshot", |status| {
        (status.committed_height, status.snapshot_height) == (END_HEIGHT, Some(270))
            && status.first_body_height == END_HEIGHT + 1 - 70
    });
    daemon.stop();
    prepare_restore(source, target);
    installations
}

#[test]
#[ignore = "needs python3"]
fn pruned_node_is_restored_with_the_checkpoints_that_its_export_prints() {
    let branch = Branch::mine(TIP_HEIGHT);
    let [_source, target] = export_pruned_node(&branch);
    let (daemon, _engine) = (Daemon::start(&target), start_engine(&target));
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, END_HEIGHT);
    assert_eq!(read_balances(&target), compute_balances(&branch, END_HEIGHT));
}

#[test]
#[ignore = "needs python3"]
fn node_that_started_from_a_snapshot_exports_the_one_that_it_received() {
    let branch = Branch::mine(TIP_HEIGHT);
    let [_source, mut first] = export_pruned_node(&branch);
    let mut second = Installation::new(&branch, &[]);
    (second.config.executor_socket, second.config.retain_blocks) =
        (Some("engine.sock".into()), Some(70));
    // Only a node with a listener keeps what it has received.
    let ((daemon, _), _engine) = (start_server(&mut first), start_engine(&first));
    daemon.wait_until_stalled("mirror_end");
    prepare_restore(&first, &mut second);
    let (daemon, _engine) = (Daemon::start(&second), start_engine(&second));
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, END_HEIGHT);
    assert_eq!(read_balances(&second), compute_balances(&branch, END_HEIGHT));
}

/// At the lower limit, the retention starts below the mirror's first body.
#[test]
#[ignore = "needs python3"]
fn restore_of_a_pruned_node_continues_when_its_commit_limit_rises() {
    let branch = Branch::mine(TIP_HEIGHT);
    let [_source, mut target] = export_pruned_node(&branch);
    target.config.confirmation_depth = Some(CONFIRMATION_DEPTH + 7);
    let checkpoint = target.config.anchor.as_mut().unwrap().checkpoints.pop().unwrap();
    let (daemon, _engine) = (Daemon::start(&target), start_engine(&target));
    daemon.wait_for_status("the backfill has started", |it| it.committed_height > 200);
    target.config.anchor.as_mut().unwrap().checkpoints.push(checkpoint);
    daemon.reload(&target);
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, END_HEIGHT);
}

#[test]
#[ignore = "needs python3"]
fn empty_engine_starts_from_a_mirrors_snapshot_that_a_checkpoint_or_a_signature_names() {
    let branch = Branch::mine(190);
    let (archive, height) = (Archive::start(&branch), 190 - CONFIRMATION_DEPTH);
    let mut source = Installation::new(&branch, &[&archive]);
    source.config.executor_socket = Some("engine.sock".into());
    source.config.snapshot_interval = NonZeroU64::new(100);
    let (daemon, _engine) = (Daemon::start(&source), start_engine(&source));
    let snapshot_id =
        daemon.wait_for_status("a snapshot", |it| it.snapshot_id.is_some()).snapshot_id;
    daemon.wait_until_synced(height);
    daemon.stop();
    let (config_path, output) = (source.write_config(), source.get_path("mirror"));
    expect_success(create_command(&["export", "--config", &config_path, "--output"]).arg(&output));
    let anchor =
        expect_success(&mut create_command(&["anchor", "export", "--config", &config_path]));

    let (key, path) = (SigningKey::from_secret(&[1; 32]), output.join(Manifest::PATH));
    let mut manifest = Manifest::decode(&fs::read(&path).unwrap()).unwrap();
    let snapshot =
        SnapshotId { block: manifest.snapshots[0].block, manifest_hash: manifest.snapshots[0].id };
    manifest.signatures = vec![key.sign_block(manifest.genesis_hash, manifest.tip)];
    manifest.snapshot_signatures = vec![key.sign_snapshot(manifest.genesis_hash, snapshot)];
    fs::write(path, manifest.encode()).unwrap();
    let signed_anchor = Anchor { signers: [key.public_key()].into(), ..branch.create_anchor(1) };

    let server = HttpServer::start(&output, Fault::None);
    for (url, anchor) in [
        (
            format!("file://{}", output.display()),
            toml::from_str::<AnchorDocument>(&anchor).unwrap().anchor,
        ),
        (server.format_url(), AnchorTable::from_anchor(&signed_anchor, &*branch.chain)),
    ] {
        let mut target = create_installation(&branch, &[url]);
        target.config.anchor = Some(anchor);
        target.config.executor_socket = Some("engine.sock".into());
        target.config.bootstrap = Some(BootstrapMode::Snapshot);
        let (daemon, _engine) = (Daemon::start(&target), start_engine(&target));
        let status = daemon.wait_until_stalled("mirror_end");
        let bootstrap = status.bootstrap.unwrap();
        assert_eq!((bootstrap.state, &bootstrap.id), (BootstrapState::Imported, &snapshot_id));
        assert_eq!((status.committed_height, status.first_body_height), (height, 1));
        assert_eq!(read_balances(&target), compute_balances(&branch, height));
    }
}

#[test]
fn members_whose_only_source_is_a_mirror_commit_its_blocks() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let mut installations = [(); 3].map(|()| create_installation(&branch, &[mirror.format_url()]));
    let (key, mut peers) = (generate_key(&installations[0].get_path("key")), Vec::new());
    let daemons = installations.each_mut().map(|installation| {
        install_keys(installation, &key);
        installation.config.peers.clone_from(&peers);
        let (daemon, address) = start_server(installation);
        peers.push(address);
        daemon
    });
    let statuses = daemons.each_ref().map(|daemon| {
        daemon.wait_for_status("the member has the blocks", |it| it.committed_height == END_HEIGHT)
    });
    assert!(statuses.iter().all(|it| it.committed_hash == branch.format_hash(END_HEIGHT)));
    let body_bytes: usize = (1..=END_HEIGHT).map(|height| branch.get_body(height).len()).sum();
    assert!(statuses.iter().map(|it| it.counters.mirror_bytes).sum::<u64>() > body_bytes as u64);
}

#[test]
fn password_reaches_only_the_server() {
    // The base64 form of "operator:hunter2".
    const SECRETS: [&str; 2] = ["hunter2", "b3BlcmF0b3I6aHVudGVyMg"];
    let branch = Branch::mine(20);
    let mirror = MirrorDirectory::new(&branch, 10);
    let server = HttpServer::start(mirror.get_path(), Fault::Unauthorized);
    let url = server.format_url().replace("://", "://operator:hunter2@");
    let mut installation = create_installation(&branch, &[]);
    let mut command = create_command(&["run", "--config", &installation.write_config()]);
    let daemon = Daemon::start_command(command.env("RUST_LOG", "debug"), &installation);
    installation.config.mirrors = vec![url.clone()];
    daemon.reload(&installation);
    let peer = wait_for_value("the error is reported", || {
        daemon.get_json::<Vec<PeerStatus>>("/peers").pop().filter(|peer| peer.last_error.is_some())
    });
    assert_ne!(peer.state, PeerState::Banned);
    assert_contains(&format!("{peer:?}"), &[&server.format_url(), "401"]);
    assert_contains(&server.state.lock().requests[0], &[SECRETS[1]]);
    server.state.lock().fault = Fault::None;
    daemon.wait_until_stalled("mirror_end");

    let path = installation.write_config();
    let check = || create_command(&["config", "check", "--config", &path]);
    let mut outputs =
        vec![format!("{peer:?}"), daemon.process.read_log(), expect_success(&mut check())];
    outputs.push(expect_failure(&mut create_command(&["status", "--api", &daemon.api_address])));
    for line in [
        format!("mirrors = \"{url}\""),
        format!("mirrors = [\"{url}\""),
        format!("mirrors = [\"{url}?token=hunter2\"]"),
        format!("mirror = [\"{url}\"]"),
        format!("peers = [\"{url}\"]"),
    ] {
        fs::write(&path, format!("chain = \"chain.toml\"\ndata_directory = \"data\"\n{line}"))
            .unwrap();
        outputs.push(expect_failure(&mut check()));
    }
    for output in outputs {
        assert!(!SECRETS.iter().any(|secret| output.contains(secret)), "{output}");
    }
}

/// Bug 2267. The client has the whole chain, and the mirror has ended or is silent.
#[test]
fn inbound_client_of_a_restore_neither_confirms_blocks_nor_makes_it_ready() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let silent_server = HttpServer::start(mirror.get_path(), Fault::Silent);
    for (url, expected) in [
        (mirror.format_url(), ("mirror_end", END_HEIGHT)),
        (silent_server.format_url(), ("mirror_failed", 1)),
    ] {
        let mut installation = create_installation(&branch, &[url]);
        let (daemon, address) = start_server(&mut installation);
        let archive = Archive::start(&branch);
        let mut client = Installation::new(&branch, &[&archive]);
        client.config.peers.push(address);
        let _client = start_server(&mut client);
        wait_for_value("the client claims its chain", || {
            let mut peers = daemon.get_json::<Vec<PeerStatus>>("/peers").into_iter();
            peers.find(|it| it.inbound && it.claimed_height >= END_HEIGHT)
        });
        assert_eq!(daemon.wait_until_stalled(expected.0).committed_height, expected.1);
    }
}

/// Bug 9205.
#[test]
fn restore_ends_beside_an_inbound_client_with_newer_blocks() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let mut installation = create_installation(&branch, &[mirror.format_url()]);
    let (daemon, address) = start_server(&mut installation);
    daemon.wait_until_stalled("mirror_end");
    let longer_branch = branch.clone().extend(30, 2);
    let archive = Archive::start(&longer_branch);
    let mut client = Installation::new(&longer_branch, &[&archive]);
    client.config.peers.push(address);
    let _client = start_server(&mut client);
    let status = daemon.wait_for_status("the restore has ended below the client's blocks", |it| {
        it.header_height == TIP_HEIGHT + 30 && it.stall_code.as_deref() == Some("mirror_end")
    });
    assert!((END_HEIGHT..=TIP_HEIGHT).contains(&status.committed_height), "{status:?}");
}

/// Bug 2268.
#[test]
fn reload_between_peers_and_mirrors_never_lets_an_inbound_client_confirm() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (archive, mirror) = (Archive::start(&branch), MirrorDirectory::new(&branch, END_HEIGHT));
    let mut installation = Installation::new(&branch, &[&archive]);
    let (daemon, address) = start_server(&mut installation);
    daemon.wait_until_synced(END_HEIGHT);
    let longer_branch = branch.clone().extend(200, 2);
    let longer_archive = Archive::start(&longer_branch);
    let mut client = Installation::new(&longer_branch, &[&longer_archive]);
    client.config.peers.push(address);
    let (client, _) = start_server(&mut client);
    client.wait_until_synced(END_HEIGHT + 200);
    let stall = daemon.wait_until_stalled("header_unavailable");
    assert!(stall.committed_height <= TIP_HEIGHT);
    let mut lists = (Vec::new(), vec![mirror.format_url()]);
    for reload_count in 1..=40 {
        let config = &mut installation.config;
        lists = (
            std::mem::replace(&mut config.peers, lists.0),
            std::mem::replace(&mut config.mirrors, lists.1),
        );
        daemon.reload(&installation);
        wait_for_value("the reload has ended", || {
            (daemon.process.read_log().matches("\"reloaded\"").count() == reload_count)
                .then_some(())
        });
    }
    let status = daemon.wait_for_status("the listed archive is connected again", |_| {
        let mut peers = daemon.get_json::<Vec<PeerStatus>>("/peers").into_iter();
        peers.any(|it| !it.inbound && !it.mirror && it.state == PeerState::Connected)
    });
    daemon.stop();
    let status = Daemon::start(&installation)
        .wait_for_status("it has started", |it| it.committed_height >= status.committed_height);
    assert_eq!(
        (status.committed_height, status.commit_limit),
        (stall.committed_height, stall.committed_height)
    );
}

/// Bug 2269.
#[test]
fn reload_that_removes_the_signers_and_a_mirror_commits_nothing_of_that_mirror() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let mut installation = create_installation(&branch, &[mirror.format_url()]);
    let signers = [SigningKey::from_secret(&[1; 32]).public_key()].into();
    let anchor = Anchor { signers, ..branch.create_anchor(1) };
    let plain_anchor =
        (installation.config.anchor).replace(AnchorTable::from_anchor(&anchor, &*branch.chain));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the mirror is connected", |status| status.peer_count == 1);
    installation.config.anchor = plain_anchor;
    installation.config.mirrors = vec![format!("{}/other", mirror.format_url())];
    daemon.reload(&installation);
    daemon.process.wait_for_log("reloaded");
    assert!(daemon.wait_until_stalled("mirror_failed").commit_limit <= 1);
}
