//! A daemon and its engine fetch a snapshot from peers that lie, or between kills.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use chainsync::config::{AnchorTable, BootstrapMode};
use chainsync::offline::import_blocks;
use chainsync::wire::{Claim, Decoded, Features, Hello, Message, PayloadKind, Protocol};
use chainsync::{
    Acknowledgement, Anchor, Block, BlockId, Config, Executor, ExecutorError, NativeProtocol, Node,
    NodeHandle, PeerState, PeerStatus, SnapshotManifest, SnapshotReader, SnapshotTable,
    SnapshotWriter,
};
use chainsync_bitcoin::{
    BitcoinChain, BitcoinProtocol, Preset, build_regtest_header, compute_merkle_root,
    make_block_valid,
};
use chainsync_core::{BootstrapState, ImportedSnapshot, SnapshotId, serve};
use tempfile::TempDir;

use crate::fixture::{Branch, Installation};
use crate::process::{Daemon, create_command, wait_for_value};
use crate::python_engine::{read_balances, start_engine};

const HEIGHT: u64 = 20;
const CHUNK_COUNT: usize = 16;
/// A chunk is then too long to share a request with another one.
const RECORDS_PER_CHUNK: usize = 5000;
const CHUNK_LENGTH: usize = 28 * RECORDS_PER_CHUNK;

/// Returns the accounts of one chunk of `balances.py`, which are those of one shard.
fn list_accounts(chunk_index: usize) -> impl Iterator<Item = ([u8; 20], i64)> {
    (0..RECORDS_PER_CHUNK).map(move |index| {
        let mut account = [(chunk_index << 4) as u8; 20];
        account[12..].copy_from_slice(&index.to_be_bytes());
        (account, (chunk_index * RECORDS_PER_CHUNK + index + 1) as i64)
    })
}

/// Exports the accounts of [`list_accounts`], whatever its blocks are.
struct FixedState(u64);

impl Executor for FixedState {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(None)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.0 += blocks.len() as u64;
        Ok(Acknowledgement::durable_at(self.0))
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some("balances-1".into())
    }

    fn export_snapshot(&mut self, mut writer: SnapshotWriter) -> Result<(), ExecutorError> {
        for index in 0..CHUNK_COUNT {
            let encode = |(account, balance): ([u8; 20], i64)| {
                account.into_iter().chain(balance.to_le_bytes())
            };
            let chunk = Vec::from_iter(list_accounts(index).flat_map(encode));
            assert!(writer.write_chunk(&chunk).is_continue());
        }
        writer.finish();
        Ok(())
    }
}

/// An archive in this process that serves a snapshot at [`HEIGHT`].
struct Source {
    branch: Branch,
    node: NodeHandle,
    manifest: SnapshotManifest,
    directory: TempDir,
}

impl Source {
    fn start() -> Self {
        let (branch, directory) = (Branch::mine(HEIGHT), TempDir::new().unwrap());
        branch.import_into(directory.path());
        let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
        let config = Config::new(branch.create_anchor(HEIGHT), Vec::new());
        let node = Node::new(branch.chain.clone(), protocol, directory.path(), config)
            .listen_address("127.0.0.1:0".parse().ok())
            .snapshot_interval(NonZeroU64::new(HEIGHT))
            .start(FixedState(0))
            .unwrap();
        let manifest = wait_for_value("the source has a snapshot", || node.get_status().snapshot);
        Self { branch, node, manifest, directory }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.path().join(format!("snapshots/{HEIGHT}.snapshot"))
    }

    /// The source refuses a chunk after one call, and serves it again after a second one.
    fn flip_bits(&self, chunk_indexes: std::ops::Range<usize>) {
        let mut bytes = fs::read(self.get_path()).unwrap();
        chunk_indexes.for_each(|index| bytes[index * CHUNK_LENGTH] ^= 1);
        let temporary_path = self.directory.path().join("snapshots/changed");
        fs::write(&temporary_path, bytes).unwrap();
        fs::rename(temporary_path, self.get_path()).unwrap();
    }

    fn install_client(&self) -> Installation {
        let (mut installation, mut anchor) =
            (Installation::new(&self.branch, &[]), self.branch.create_anchor(HEIGHT));
        anchor.snapshots.insert(HEIGHT, self.manifest.compute_id());
        let config = &mut installation.config;
        config.anchor = Some(AnchorTable::from_anchor(&anchor, &*self.branch.chain));
        config.peers = vec![self.node.listen_address().unwrap().to_string()];
        config.bootstrap = Some(BootstrapMode::Snapshot);
        config.executor_socket = Some("engine.sock".into());
        installation
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.node.shutdown();
        self.node.wait().ok();
    }
}

fn assert_restored(daemon: &Daemon, installation: &Installation) {
    daemon.wait_until_synced(HEIGHT);
    let accounts = (0..CHUNK_COUNT).flat_map(list_accounts);
    let expected: BTreeMap<_, _> =
        accounts.map(|(it, balance)| (hex::encode(it), balance)).collect();
    assert!(read_balances(installation) == expected);
}

/// Serves the true headers of `table`, and zeros for each chunk. Ends any other connection.
fn serve_false_chunks(mut stream: TcpStream, table: &SnapshotTable) -> io::Result<()> {
    let (hashes, mut input, mut output) = (table.hashes(), Vec::new(), Vec::new());
    let (height, hash) = (hashes.len() as u64 - 1, hashes.last().copied());
    let claim = Claim { height, hash, work: None, first_body_height: 1, last_body_height: None };
    let hello = Hello {
        nonce: 1,
        is_outbound: false,
        unix_seconds: 0,
        claim,
        fleet_keys: Default::default(),
    };
    let protocol = NativeProtocol::new(&table.manifest().create_chain());
    let protocol = protocol.without_features(Features::all() - Features::CHECKSUMS);
    let mut codec = protocol.create_codec(hello, &mut output);
    loop {
        stream.write_all(&std::mem::take(&mut output))?;
        let Some((length, decoded)) =
            codec.decode(&input, &mut output).map_err(io::Error::other)?
        else {
            input.push(0);
            stream.read_exact(input.last_chunk_mut::<1>().unwrap())?;
            continue;
        };
        input.drain(..length);
        let (id, kind, payload) = match decoded {
            Decoded::Message(Message::GetSkeleton { id, locator, stride }) => {
                codec.encode(&serve::resolve_skeleton(hashes, id, &locator, stride), &mut output);
                continue;
            }
            Decoded::Message(Message::GetHeaders { id, locator, stop, max_count }) => {
                let heights = serve::resolve_headers(hashes, &locator, stop, max_count);
                (id, PayloadKind::Headers, heights.flat_map(|it| table.encode_header(it)).collect())
            }
            Decoded::Message(Message::GetBodies { id, last, count }) => {
                let heights = serve::resolve_bodies(hashes, last, count).unwrap();
                (
                    id,
                    PayloadKind::Bodies,
                    vec![0; heights.map(|it| table.get_body_length(it)).sum()],
                )
            }
            _ => continue,
        };
        codec.encode_payload_prefix(id, kind, &payload, &mut output);
        output.extend(payload);
    }
}

#[test]
#[ignore = "needs python3"]
fn false_chunk_bans_its_sender_and_never_reaches_the_engine() {
    let (source, listener) = (Source::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let table =
        Arc::new(SnapshotTable::read_file(&File::open(source.get_path()).unwrap()).unwrap());
    let (liar_address, mut installation) =
        (listener.local_addr().unwrap(), source.install_client());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let table = table.clone();
            thread::spawn(move || serve_false_chunks(stream, &table));
        }
    });
    installation.config.peers.push(liar_address.to_string());
    source.flip_bits(0..CHUNK_COUNT);
    let (daemon, _engine) = (Daemon::start(&installation), start_engine(&installation));
    let list_banned_addresses = || {
        let peers = daemon.get_json::<Vec<PeerStatus>>("/peers").into_iter();
        Vec::from_iter(
            peers.filter(|it| it.state == PeerState::Banned).flat_map(|it| it.resolved_address),
        )
    };
    assert_eq!(wait_for_value("a peer is banned", || list_banned_addresses().pop()), liar_address);
    let status = daemon.wait_for_status("the ban is counted", |it| it.counters.bans == 1);
    let progress = status.bootstrap.unwrap().progress;
    assert_eq!((progress.received_bytes, progress.imported_bytes), (0, 0));
    wait_for_value("the transfer lists the source", || {
        let mut peers = daemon.get_json::<Vec<PeerStatus>>("/peers/snapshot").into_iter();
        peers
            .find(|it| it.resolved_address == source.node.listen_address() && it.claimed_height > 0)
    });
    source.flip_bits(0..CHUNK_COUNT);
    assert_restored(&daemon, &installation);
    daemon.wait_for_status("no other peer is banned", |status| status.counters.bans == 1);
}

/// The source has each chunk during only one of the daemon's runs.
#[test]
#[ignore = "needs python3"]
fn import_overlaps_the_transfer_and_kills_lose_no_chunk_that_the_engine_has_read() {
    let source = Source::start();
    let installation = source.install_client();
    source.flip_bits(0..CHUNK_COUNT);
    for chunk_indexes in [0..5, 5..11] {
        source.flip_bits(chunk_indexes.clone());
        let (daemon, engine) = (Daemon::start(&installation), start_engine(&installation));
        let status = daemon.wait_for_status("the engine has read the chunks", |status| {
            let progress = status.bootstrap.as_ref().map(|it| it.progress);
            progress
                .is_some_and(|it| it.imported_bytes == (chunk_indexes.end * CHUNK_LENGTH) as u64)
        });
        assert_eq!((status.committed_height, status.executed_height), (0, 0));
        drop((daemon, engine));
        source.flip_bits(chunk_indexes);
    }
    source.flip_bits(11..CHUNK_COUNT);
    let (daemon, _engine) = (Daemon::start(&installation), start_engine(&installation));
    assert_restored(&daemon, &installation);
}

/// Bug 2261.
#[test]
#[ignore = "needs python3"]
fn second_import_of_one_process_reports_its_own_progress() {
    let source = Source::start();
    let installation = source.install_client();
    let (daemon, engine) = (Daemon::start(&installation), start_engine(&installation));
    assert_restored(&daemon, &installation);
    wait_for_value("the received snapshot is deleted", || {
        (!installation.get_path("data/snapshots/received").exists()).then_some(())
    });
    drop((engine, source));
    fs::remove_dir_all(installation.get_path("balances")).unwrap();
    let _engine = start_engine(&installation);
    let status = daemon.wait_for_status("the second bootstrap is stalled", |status| {
        status.stall_code.is_some()
            && status.bootstrap.as_ref().is_some_and(|it| it.state != BootstrapState::Imported)
    });
    let progress = status.bootstrap.unwrap().progress;
    assert_eq!((progress.received_bytes, progress.imported_bytes), (0, 0));
    assert_eq!(status.executed_height, 0);
}

/// Bug 2263.
#[test]
#[ignore = "needs python3"]
fn peer_that_has_switched_from_the_bitcoin_protocol_supplies_the_snapshot() {
    let chain = Arc::new(BitcoinChain::new(&Preset::BITCOIN_REGTEST));
    let (directory, mut hash) = (TempDir::new().unwrap(), chain.genesis_hash());
    let blocks = (1..=HEIGHT).map(|height| {
        let mut body = vec![0; 200];
        make_block_valid(&mut body, height);
        let root = compute_merkle_root(&body).unwrap();
        let mut header = build_regtest_header(&hash, &root, 1_700_000_000 + height as u32);
        hash = chain.mine_header(&mut header);
        body[..header.len()].copy_from_slice(&header);
        (header, body)
    });
    let tip = import_blocks(&*chain, directory.path(), blocks).unwrap();
    let mut anchor = Anchor { checkpoints: [(HEIGHT, tip.hash)].into(), ..Anchor::default() };
    let (protocol, config) =
        (Arc::new(BitcoinProtocol::new(&chain)), Config::new(anchor.clone(), Vec::new()));
    let node = Node::new(chain.clone(), protocol, directory.path(), config)
        .listen_address("127.0.0.1:0".parse().ok())
        .snapshot_interval(NonZeroU64::new(HEIGHT))
        .start(FixedState(0))
        .unwrap();
    let manifest = wait_for_value("the source has a snapshot", || node.get_status().snapshot);
    anchor.snapshots.insert(HEIGHT, manifest.compute_id());
    let source = Source { branch: Branch::mine(HEIGHT), node, manifest, directory };
    let mut installation = source.install_client();
    installation.config.chain = "bitcoin-regtest".into();
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*chain));
    let (daemon, _engine) = (Daemon::start(&installation), start_engine(&installation));
    daemon.wait_for_status("the snapshot is imported", |status| {
        status.bootstrap.as_ref().is_some_and(|it| it.state == BootstrapState::Imported)
    });
}

/// Bug 2266 and K33.
#[test]
#[ignore = "needs python3"]
fn contradicted_import_stalls_the_node_through_a_restart_until_the_engine_is_emptied() {
    let source = Source::start();
    let mut installation = source.install_client();
    let (daemon, engine) = (Daemon::start(&installation), start_engine(&installation));
    assert_restored(&daemon, &installation);
    drop((daemon, engine));
    let mut anchor = source.branch.create_anchor(HEIGHT);
    let unnamed = AnchorTable::from_anchor(&anchor, &*source.branch.chain);
    anchor.snapshots.insert(HEIGHT, [7; 32]);
    for anchor in [AnchorTable::from_anchor(&anchor, &*source.branch.chain), unnamed] {
        installation.config.anchor = Some(anchor);
        let (daemon, _engine) = (Daemon::start(&installation), start_engine(&installation));
        let status = daemon.wait_for_status("the engine has attached", |it| {
            it.executed_height == HEIGHT && it.peer_count > 0
        });
        assert_eq!(status.stall_code.as_deref(), Some("snapshot_contradicted"));
    }
    fs::remove_dir_all(installation.get_path("balances")).unwrap();
    installation.config.anchor = source.install_client().config.anchor;
    let (daemon, _engine) = (Daemon::start(&installation), start_engine(&installation));
    assert_restored(&daemon, &installation);
}

/// Bug 5403. The record of an import at height 10 is added to the source's data directory.
#[test]
fn snapshots_of_a_contradicted_state_are_neither_named_nor_exported() {
    let source = Source::start();
    source.node.shutdown();
    source.node.wait().unwrap();
    let (mut installation, chain) = (Installation::new(&source.branch, &[]), &source.branch.chain);
    installation.config.data_directory = source.directory.path().into();
    let block = BlockId { height: 10, hash: source.branch.create_anchor(10).checkpoints[&10] };
    let id = hex::encode(source.manifest.compute_id());
    let cases = [(false, None, false), (true, None, true), (false, Some([2; 32]), true)];
    for (index, (is_contradicted, named_hash, is_refused)) in cases.into_iter().enumerate() {
        let snapshot = SnapshotId { block, manifest_hash: [1; 32] };
        let record = serde_json::to_vec(&[ImportedSnapshot { snapshot, is_contradicted }]).unwrap();
        fs::write(source.directory.path().join("imported_snapshot.json"), record).unwrap();
        let mut anchor = source.branch.create_anchor(HEIGHT);
        anchor.checkpoints.insert(block.height, block.hash);
        anchor.snapshots.extend(named_hash.map(|hash| (block.height, hash)));
        installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &**chain));
        let (config, mirror) = (installation.write_config(), format!("mirror-{index}"));
        let run_command = |arguments: &[&str]| {
            let mut command = create_command(&[arguments, &["--config", &config]].concat());
            let output = command.current_dir(installation.get_path("")).output().unwrap();
            (output.status.code(), String::from_utf8(output.stdout).unwrap().contains(&id))
        };
        let actual = [&["anchor", "export"][..], &["export", "--output", &mirror], &["verify"]];
        let expected = match is_refused {
            true => [(Some(0), false), (Some(3), false), (Some(1), false)],
            false => [(Some(0), true), (Some(0), true), (Some(0), false)],
        };
        assert_eq!(actual.map(run_command), expected, "case {index}");
    }
}

/// Discards the chunks, so that its import ends right after the download.
struct DiscardingImporter(Option<BlockId>);

impl Executor for DiscardingImporter {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(self.0)
    }

    fn execute(&mut self, _: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        Ok(Acknowledgement::durable_at(HEIGHT))
    }

    fn get_snapshot_format(&self) -> Option<String> {
        FixedState(0).get_snapshot_format()
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        while reader.read_chunk().unwrap().is_some() {}
        self.0 = Some(reader.manifest().block);
        Ok(())
    }
}

/// Bug 3415. Each node gets the snapshot only from the previous one, more slowly than it imports.
/// The rates differ, so that the downloads end at different times between the supervisor's updates.
#[test]
fn imported_snapshot_stays_if_the_import_ends_with_the_download() {
    let (source, directory) = (Source::start(), TempDir::new().unwrap());
    let (chain, mut anchor) = (&source.branch.chain, source.branch.create_anchor(HEIGHT));
    anchor.snapshots.insert(HEIGHT, source.manifest.compute_id());
    let mut nodes = vec![source.node.clone()];
    for index in 0..9 {
        let address = nodes[index].listen_address().unwrap().to_string();
        let (protocol, config) =
            (Arc::new(NativeProtocol::new(&**chain)), Config::new(anchor.clone(), vec![address]));
        let node =
            Node::new(chain.clone(), protocol, directory.path().join(index.to_string()), config)
                .listen_address("127.0.0.1:0".parse().ok())
                .upload_limit(900_000 + 25_000 * index as u64)
                .snapshot_transfer(true)
                .start(DiscardingImporter(None))
                .unwrap();
        wait_for_value(&format!("node {index} has imported the snapshot"), || {
            (node.get_status().sync.committed.height == HEIGHT).then_some(())
        });
        nodes.push(node);
    }
    for node in &nodes[1..] {
        node.shutdown();
        node.wait().unwrap();
    }
}
