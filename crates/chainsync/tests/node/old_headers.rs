//! Readiness does not wait for a read of the old headers, so each reader must find their damage itself.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use chainsync::offline::{ExportOptions, MirrorExport, export_anchor};
use chainsync::wire::{BlockReference, Message};
use chainsync::{BlockEvent, BlockQuery, BuiltinExecutor, NodeHandle, SyncState};
use chainsync_core::RequestId;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::damage::create_synced_store;
use crate::fixture::{TestChain, create_directory, stop_node, wait_for_status, wait_until};
use crate::mock::{Incoming, MockConnection, start_honest_peer};

/// More than 2,048 above [`DAMAGED_HEIGHTS`].
const BLOCK_COUNT: u64 = 2400;
/// Spans a height of the ancestor index.
const DAMAGED_HEIGHTS: Range<u64> = 250..260;
/// Each reader starts here, so that it sees neither end of the damage.
const READ_HEIGHT: u64 = 254;

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// A bit in each record.
    Flipped,
    Zeroed,
    /// These files have the records of a replaced branch.
    Stale(&'static [&'static str]),
}

/// Readiness waits for the keys in `hashes`, so it excludes all but the first three.
const DAMAGES: [Damage; 5] = [
    Damage::Flipped,
    Damage::Zeroed,
    Damage::Stale(&["headers"]),
    Damage::Stale(&["headers", "hashes"]),
    Damage::Stale(&["headers", "hashes", "index"]),
];

struct Fixture {
    chain: Arc<TestChain>,
    fork: Arc<TestChain>,
    fork_directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let chain = TestChain::generate(BLOCK_COUNT, |_| 100);
        let get_length = |height| if height < DAMAGED_HEIGHTS.start { 100 } else { 101 };
        let fork = chain.generate_fork(BLOCK_COUNT, get_length);
        Self { fork_directory: create_synced_store(&fork), chain, fork }
    }

    fn apply_damage(&self, damage: Damage, directory: &Path) {
        let names = if let Damage::Stale(names) = damage { names } else { &["headers"] };
        for name in names {
            let [bytes, stale] =
                [directory, self.fork_directory.path()].map(|it| fs::read(it.join(name)).unwrap());
            let length = bytes.len() / (BLOCK_COUNT as usize + 1);
            let file = fs::File::options().write(true).open(directory.join(name)).unwrap();
            for offset in DAMAGED_HEIGHTS.map(|height| height as usize * length) {
                let mut record = bytes[offset..][..length].to_vec();
                match damage {
                    Damage::Flipped => record[length / 2] ^= 1,
                    Damage::Zeroed => record.fill(0),
                    Damage::Stale(_) => record.copy_from_slice(&stale[offset..][..length]),
                }
                file.write_all_at(&record, offset as u64).unwrap();
            }
        }
    }

    /// Runs `is_refused` on a ready node that has no peer, and has not seen `damage`.
    fn check_reader(&self, damage: Damage, (name, is_refused): Reader) {
        let (chain, directory) = (&self.chain, create_synced_store(&self.chain));
        let node = chain.start_node(directory.path(), &[start_honest_peer(chain)]);
        wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
        node.reload(Vec::new(), chain.anchor.clone()).unwrap();
        assert!(wait_until(|| node.get_peers().is_empty()));
        self.apply_damage(damage, directory.path());
        assert!(is_refused(self, &node, directory.path()), "{name} with {damage:?}");
        stop_node(&node);
    }

    /// Sends one request for each of the two branches, and returns whether no reply has content.
    fn are_requests_refused(
        &self,
        node: &NodeHandle,
        create: fn(BlockReference) -> Message,
    ) -> bool {
        let mut client = MockConnection::connect(&self.chain, node.listen_address().unwrap());
        [&self.fork, &self.chain].into_iter().all(|chain| {
            let hash = chain.hashes[READ_HEIGHT as usize];
            client.send(&create(BlockReference { hash, height: Some(READ_HEIGHT) })).unwrap();
            match client.receive_reply() {
                Incoming::Payload(_, bytes) => bytes.is_empty(),
                Incoming::Message(message) => message == Message::NotFound(ID),
            }
        })
    }
}

/// A name, and a function that reads at [`READ_HEIGHT`] and returns whether it got nothing wrong.
type Reader = (&'static str, fn(&Fixture, &NodeHandle, &Path) -> bool);

const ID: RequestId = RequestId(1);

const LOCAL_READERS: [Reader; 6] = [
    ("header", |_, node, _| node.read_header(READ_HEIGHT).is_err()),
    ("body", |_, node, _| node.read_body(READ_HEIGHT).is_err()),
    ("hash", |fixture, node, _| {
        let api = crate::storage::ApiServer::start(node);
        let hash = node.chain().format_hash(&fixture.fork.hashes[READ_HEIGHT as usize]);
        [404, 503].contains(&api.get_status_code(&format!("/headers/{hash}")))
    }),
    ("stream", |_, node, _| {
        let query = BlockQuery::new(READ_HEIGHT).last_height(READ_HEIGHT + 1);
        let mut events = node.stream_blocks(query).into_iter().flatten();
        !matches!(events.next(), Some(Ok(BlockEvent::Blocks(_))))
    }),
    ("anchor", |fixture, _, directory| {
        export_anchor(&*fixture.chain.rules, directory, READ_HEIGHT.try_into().unwrap()).is_err()
    }),
    ("mirror", |fixture, _, directory| {
        let (chain, mirror) = (fixture.chain.rules.clone(), create_directory());
        let location = format!("file://{}", mirror.path().display()).parse().unwrap();
        let result = MirrorExport::new(chain, directory, ExportOptions::default()).run(&location);
        result.is_err_and(|error| error.to_string().contains("corrupt"))
    }),
];

const PEER_READERS: [Reader; 5] = [
    ("headers", |fixture, node, _| {
        fixture.are_requests_refused(node, |block| Message::GetHeaders {
            id: ID,
            locator: vec![block],
            stop: None,
            max_count: 2,
        })
    }),
    ("named headers", |fixture, node, _| {
        fixture.are_requests_refused(node, |block| Message::GetHeaders {
            id: ID,
            locator: vec![block],
            stop: Some(block.hash),
            max_count: 2,
        })
    }),
    ("skeleton", |fixture, node, _| {
        let mut client = MockConnection::connect(&fixture.chain, node.listen_address().unwrap());
        let locator = vec![BlockReference { hash: fixture.chain.hashes[0], height: Some(0) }];
        let stride = READ_HEIGHT as u32 / 2;
        client.send(&Message::GetSkeleton { id: ID, locator, stride }).unwrap();
        let hashes = vec![fixture.chain.hashes[stride as usize]];
        client.receive_reply()
            == Incoming::Message(Message::Skeleton { id: ID, base_height: 0, hashes })
    }),
    ("bodies", |fixture, node, _| {
        fixture.are_requests_refused(node, |last| Message::GetBodies { id: ID, last, count: 2 })
    }),
    ("pieces", |fixture, node, _| {
        fixture.are_requests_refused(node, |block| Message::GetPieces {
            id: ID,
            block,
            pieces: 0..1,
        })
    }),
];

#[test]
fn damaged_old_header_reaches_no_client_and_no_export() {
    let fixture = Fixture::new();
    for damage in DAMAGES {
        LOCAL_READERS.into_iter().for_each(|reader| fixture.check_reader(damage, reader));
    }
}

/// A reply to a peer is compared with `hashes` and `index`, and not linked to the commit record.
#[test]
fn damaged_old_header_reaches_no_peer() {
    let fixture = Fixture::new();
    for damage in &DAMAGES[..4] {
        PEER_READERS.into_iter().for_each(|reader| fixture.check_reader(*damage, reader));
    }
}

#[test]
fn damaged_old_header_reaches_no_engine() {
    let fixture = Fixture::new();
    for damage in DAMAGES {
        let (chain, directory) = (fixture.chain.clone(), create_synced_store(&fixture.chain));
        fixture.apply_damage(damage, directory.path());
        let (blocks, executor_directory) = (Arc::new(Mutex::new(Vec::new())), create_directory());
        let executed_blocks = blocks.clone();
        let executor = BuiltinExecutor::new(executor_directory.path(), move |state, block| {
            executed_blocks.lock().push((block.hash, block.header.to_vec(), block.body.to_vec()));
            Ok(*state)
        });
        let node = chain.describe_server(directory.path(), &[]).start(executor).unwrap();
        wait_for_status(&node, |status| status.corruption.found_blocks > 0);
        node.reload(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone()).unwrap();
        wait_for_status(&node, |status| status.execution.executed_height == BLOCK_COUNT);
        stop_node(&node);
        let get_block =
            |it: usize| (chain.hashes[it], chain.headers[it].clone(), chain.bodies[it].clone());
        assert!(
            *blocks.lock() == Vec::from_iter((1..=BLOCK_COUNT as usize).map(get_block)),
            "{damage:?}"
        );
    }
}
