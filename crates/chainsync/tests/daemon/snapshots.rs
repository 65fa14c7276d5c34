//! Snapshots of an engine, as an operator moves them between nodes.

use std::fs;
use std::num::NonZeroU64;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use chainsync::config::{AnchorDocument, BootstrapMode};
use chainsync::{
    Acknowledgement, Block, BlockId, Config, Executor, ExecutorError, ExecutorHost, NativeProtocol,
    Node, SnapshotWriter,
};
use chainsync_core::BootstrapState;

use crate::export_fixture::StoppedNode;
use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_for_value,
};
use crate::python_engine::{compute_balances, read_balances, start_engine};
use crate::signers::{get_anchor, install_key, start_server};

#[test]
#[ignore = "needs python3"]
fn engine_starts_from_a_snapshot_that_the_anchor_names_and_exports_the_same_next_one() {
    let branch = Branch::mine(250);
    let (archive, height) = (Archive::start(&branch), 250 - CONFIRMATION_DEPTH);
    let [mut source, mut target] = [(); 2].map(|()| Installation::new(&branch, &[&archive]));
    for installation in [&mut source, &mut target] {
        installation.config.executor_socket = Some("engine.sock".into());
        installation.config.snapshot_interval = NonZeroU64::new(100);
    }
    // The first export ends before the second is due, which would otherwise be skipped.
    source.config.confirmation_depth = Some(100);
    let (daemon, _engine) = (Daemon::start(&source), start_engine(&source));
    daemon.wait_for_status("the first snapshot", |status| status.snapshot_height == Some(100));
    daemon.stop();
    source.config.confirmation_depth = Some(CONFIRMATION_DEPTH);
    let daemon = Daemon::start(&source);
    let expected = daemon.wait_for_status("the second", |it| it.snapshot_height == Some(200));
    daemon.wait_until_synced(height);

    let mut bytes = fs::read(source.get_path("data/snapshots/100.snapshot")).unwrap();
    // The chunks before this one reach the engine.
    bytes[1000] ^= 1;
    fs::write(target.get_path("copy"), &bytes).unwrap();
    target.config.bootstrap = Some(BootstrapMode::Snapshot);
    target.config.snapshot_file = Some("copy".into());
    // A replay would need the bodies that this archive has pruned.
    let pruned_archive = Archive::start_with_retention(&branch, Some(150));
    target.config.peers = vec![pruned_archive.get_address()];
    target.config.retain_blocks = Some(20);
    let (daemon, _engine) = (Daemon::start(&target), start_engine(&target));
    let wait_for_stall = |text: &str| {
        daemon.wait_for_status(text, |it| {
            it.stall_reason.as_ref().is_some_and(|it| it.contains(text))
        })
    };
    wait_for_stall("the anchor has no checkpoint at height 100");
    let arguments = ["anchor", "export", "--config", &source.write_config()];
    let anchor = expect_success(&mut create_command(&arguments));
    target.config.anchor = Some(toml::from_str::<AnchorDocument>(&anchor).unwrap().anchor);
    daemon.reload(&target);
    assert_eq!(wait_for_stall("is corrupt").executed_height, 0);
    bytes[1000] ^= 1;
    fs::write(target.get_path("copy"), &bytes).unwrap();
    daemon.wait_until_synced(height);
    assert_eq!(read_balances(&target), compute_balances(&branch, height));
    let status = daemon.wait_for_status("a snapshot", |status| status.snapshot_id.is_some());
    assert_eq!(status.snapshot_id, expected.snapshot_id);
}

#[test]
fn snapshot_file_needs_bootstrap() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.snapshot_file = Some("copy".into());
    let arguments = ["config", "check", "--config", &installation.write_config()];
    assert_contains(&expect_failure(&mut create_command(&arguments)), &["needs bootstrap"]);
}

/// The second signer exports nothing, and its directory has a copy of the first signer's snapshot.
#[test]
#[ignore = "needs python3"]
fn follower_starts_from_the_snapshot_of_a_quorum_and_no_signer_signs_a_copy() {
    let branch = Branch::mine(190);
    let (archive, height) = (Archive::start(&branch), 190 - CONFIRMATION_DEPTH);
    let mut installations = [(); 4].map(|()| Installation::new(&branch, &[]));
    let keys =
        Vec::from_iter(installations[..3].iter_mut().map(|it| install_key(it, "signer.key")));
    for installation in &mut installations {
        get_anchor(installation).signers.clone_from(&keys);
        installation.config.executor_socket = Some("engine.sock".into());
    }
    let [first, copier, third, follower] = &mut installations;
    let mut peers = Vec::new();
    let mut start_signer = |installation: &mut Installation, interval| {
        installation.config.sources = vec![archive.get_address()];
        installation.config.peers.clone_from(&peers);
        installation.config.snapshot_interval = NonZeroU64::new(interval);
        let (daemon, address) = start_server(installation);
        peers.push(address);
        (daemon, start_engine(installation))
    };
    let signer = start_signer(first, 100);
    let expected_id =
        signer.0.wait_for_status("a snapshot", |it| it.snapshot_id.is_some()).snapshot_id;
    let path = "data/snapshots/100.snapshot";
    let (daemon, engine) = start_signer(copier, 0);
    daemon.wait_until_synced(height);
    daemon.stop();
    drop(engine);
    fs::create_dir(copier.get_path("data/snapshots")).unwrap();
    fs::copy(first.get_path(path), copier.get_path(path)).unwrap();
    // Returns the id that the first signer's anchor names, once that anchor ends at `height`.
    let export_snapshot_id = || {
        let arguments = ["anchor", "export", "--config", &first.write_config()];
        let output = create_command(&arguments).output().unwrap();
        let anchor = toml::from_slice::<AnchorDocument>(&output.stdout).ok()?.anchor;
        (anchor.checkpoints.last()?.height == height)
            .then(|| anchor.checkpoints.into_iter().find_map(|it| it.snapshot))
    };
    // Bug 2260: no second executor has confirmed this state yet.
    let copier_processes = start_signer(copier, 0);
    assert_eq!(wait_for_value("a quorum has signed the blocks", export_snapshot_id), None);
    let signers = [copier_processes, start_signer(third, 100)];
    let exported_id =
        wait_for_value("the anchor names the quorum's snapshot", || export_snapshot_id()?);
    assert_eq!(Some(exported_id), expected_id);

    follower.config.peers = peers;
    (follower.config.bootstrap, follower.config.retain_blocks) =
        (Some(BootstrapMode::Snapshot), Some(20));
    signers[1].0.wait_for_status("a quorum", |it| it.signers.signed_snapshot_height == Some(100));
    let (daemon, _engine) = (Daemon::start(follower), start_engine(follower));
    let status = daemon.wait_until_synced(height);
    let bootstrap = status.bootstrap.unwrap();
    assert_eq!((bootstrap.state, bootstrap.id), (BootstrapState::Imported, expected_id));
    assert_eq!(read_balances(follower), compute_balances(&branch, height));
    let copier_status = status.signers.signers.iter().find(|it| it.public_key == keys[1]).unwrap();
    assert_eq!(
        (copier_status.snapshot_height, status.signers.snapshot_conflict_height),
        (None, None)
    );
}

#[test]
fn init_writes_the_snapshot_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    let options = ["--bootstrap", "Snapshot", "--snapshot-interval", "500", "--config"];
    expect_success(create_command(&["init", "--chain", "bitcoin"]).args(options).arg(&path));
    let file = chainsync::config::Settings::load(&path, [], &Default::default()).unwrap().file;
    assert_eq!(
        (file.bootstrap, file.snapshot_interval),
        (Some(BootstrapMode::Snapshot), NonZeroU64::new(500))
    );
}

/// Reserves more than any disk has during its second export, and reports whether each export succeeds.
struct ReservingExecutor {
    host: ExecutorHost,
    height: u64,
    results: mpsc::Sender<bool>,
}

impl Executor for ReservingExecutor {
    fn attach_host(&mut self, host: ExecutorHost) {
        self.host = host;
    }

    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(None)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.height = blocks.last().map_or(self.height, |block| block.height);
        Ok(Acknowledgement::durable_at(self.height))
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some("test".into())
    }

    fn export_snapshot(&mut self, mut writer: SnapshotWriter) -> Result<(), ExecutorError> {
        self.host.reserve_disk_space(if writer.block().height == 20 { 1 << 60 } else { 0 });
        let is_written = writer.write_chunk(&[1]).is_continue();
        writer.finish();
        self.host.reserve_disk_space(0);
        self.results.send(is_written).ok();
        Ok(())
    }
}

/// Bug 3108.
#[test]
fn export_is_abandoned_before_it_takes_the_reserve_of_the_executor() {
    let branch = Branch::mine(30);
    let (stopped, (results, receiver)) = (StoppedNode::new(&branch, 1), mpsc::channel());
    let (chain, directory) = (branch.chain.clone(), stopped.installation.get_path("data"));
    let protocol = Arc::new(NativeProtocol::new(&*chain));
    let node =
        Node::new(chain, protocol, &directory, Config::new(branch.create_anchor(30), vec![]))
            .snapshot_interval(NonZeroU64::new(10))
            .start(ReservingExecutor { host: ExecutorHost::default(), height: 0, results })
            .unwrap();
    let results = [(); 3].map(|()| receiver.recv_timeout(Duration::from_secs(60)).unwrap());
    assert_eq!(results, [true, false, true]);
    node.shutdown();
    node.wait().unwrap();
    let exists = |height| directory.join(format!("snapshots/{height}.snapshot")).exists();
    assert_eq!([10, 20, 30].map(exists), results);
}
