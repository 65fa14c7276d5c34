//! The executor protocol, against an engine that the test drives frame by frame.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};

use bytes::Buf;
use chainsync::config::AnchorTable;
use chainsync::{Block, BlockHash, BlockId, Executor, ExecutorError, SocketExecutor};
use chainsync_store::{Access, Genesis, Options, Store};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, TIMEOUT, assert_contains, create_command, expect_success, wait_for_value, wait_until,
};

const BLOCKS: u8 = 0x02;
const RESUME: u8 = 0x03;
const ACK: u8 = 0x82;
const INVALID: u8 = 0x83;

struct Engine(UnixStream);

impl Engine {
    fn accept(listener: &UnixListener, position: BlockId, credit_bytes: u64) -> Self {
        Self::try_accept(listener, position, credit_bytes).expect("the node waits for READY")
    }

    /// Returns `None` if the node has closed the connection, as it does after 10 s without READY.
    fn try_accept(listener: &UnixListener, position: BlockId, credit_bytes: u64) -> Option<Self> {
        listener.set_nonblocking(true).unwrap();
        let mut engine = Self(wait_for_value("the node connects", || listener.accept().ok()).0);
        engine.0.set_nonblocking(false).unwrap();
        engine.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        let (frame_type, payload) = engine.receive_frame();
        assert_eq!((frame_type, payload.len(), &payload[..4]), (0x01, 44, &[1, 0, 0, 0][..]));
        let (height, credit_bytes) = (position.height.to_le_bytes(), credit_bytes.to_le_bytes());
        engine.try_send_frame(0x81, &[&height, &position.hash.0, &credit_bytes]).ok()?;
        Some(engine)
    }

    fn receive_frame(&mut self) -> (u8, Vec<u8>) {
        let mut prefix = [0; 5];
        self.0.read_exact(&mut prefix).unwrap();
        let mut payload = vec![0; (&prefix[..]).get_u32_le() as usize];
        self.0.read_exact(&mut payload).unwrap();
        (prefix[4], payload)
    }

    /// Returns the first and last height of the next frame.
    fn receive_batch(&mut self) -> (u64, u64) {
        let (frame_type, payload) = self.receive_frame();
        assert_eq!(frame_type, BLOCKS);
        let mut payload = &payload[..];
        let first_height = payload.get_u64_le();
        (first_height, first_height + u64::from(payload.get_u32_le()) - 1)
    }

    /// Checks that the batches cover exactly these heights, in order.
    fn receive_heights(&mut self, mut first_height: u64, last_height: u64) {
        while first_height <= last_height {
            let batch = self.receive_batch();
            assert!(batch.0 == first_height && batch.1 <= last_height, "{batch:?}");
            first_height = batch.1 + 1;
        }
    }

    fn send_frame(&mut self, frame_type: u8, parts: &[&[u8]]) {
        self.try_send_frame(frame_type, parts).unwrap();
    }

    fn try_send_frame(&mut self, frame_type: u8, parts: &[&[u8]]) -> std::io::Result<()> {
        let payload = parts.concat();
        let length = (payload.len() as u32).to_le_bytes();
        self.0.write_all(&[&length[..], &[frame_type], &payload].concat())
    }

    fn send_ack(&mut self, executed_height: u64, durable_height: u64) {
        self.send_frame(ACK, &[&executed_height.to_le_bytes(), &durable_height.to_le_bytes()]);
    }

    fn send_verdict(&mut self, block: BlockId) {
        self.send_frame(INVALID, &[&block.height.to_le_bytes(), &block.hash.0, b"rule"]);
    }
}

/// Each block of [`create_blocks`] costs 1,000 bytes of credit.
fn connect_executor(credit_bytes: u64) -> (SocketExecutor, Engine) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("engine.sock");
    let mut executor = SocketExecutor::new(&path, Branch::mine(0).chain);
    assert_contains(&executor.start().unwrap_err().to_string(), &["executor_socket"]);
    let listener = UnixListener::bind(path).unwrap();
    let engine =
        std::thread::spawn(move || Engine::accept(&listener, BlockId::default(), credit_bytes));
    assert_eq!(executor.start(), Ok(None));
    (executor, engine.join().unwrap())
}

fn create_blocks(count: u64) -> Vec<Block<'static>> {
    let create_block = |height| Block {
        height,
        hash: BlockHash([height as u8; 32]),
        header: &[0; 250],
        body: &[0; 714],
    };
    (1..=count).map(create_block).collect()
}

#[test]
fn credit_limits_unacknowledged_bytes_and_acks_are_cumulative() {
    let (blocks, (mut executor, mut engine)) = (create_blocks(10), connect_executor(3999));
    assert_eq!(executor.execute(&blocks).unwrap().received_height, 3);
    assert_eq!(executor.execute(&blocks[3..]).unwrap().received_height, 3);
    assert_eq!(engine.receive_batch(), (1, 3));
    engine.send_frame(ACK, &[&2u64.to_le_bytes(), &1u64.to_le_bytes(), &[7; 32]]);
    let progress = executor.execute(&blocks[3..]).unwrap();
    assert_eq!((progress.executed_height, progress.durable_height), (2, 1));
    assert_eq!((progress.state_digest, engine.receive_batch()), (Some([7; 32]), (4, 5)));

    let (mut executor, _engine) = connect_executor(0);
    assert_eq!(executor.execute(&blocks).unwrap().received_height, 1);
}

/// Bug 3512.
#[test]
fn at_most_64_blocks_precede_the_first_ack() {
    let (blocks, (mut executor, mut engine)) = (create_blocks(150), connect_executor(1 << 20));
    assert_eq!(executor.execute(&blocks).unwrap().received_height, 64);
    assert_eq!(engine.receive_batch(), (1, 64));
    engine.send_ack(1, 0);
    assert_eq!(executor.execute(&blocks[64..]).unwrap().received_height, 150);
}

#[test]
fn verdict_is_followed_by_resume_and_frees_the_credit() {
    let (blocks, (mut executor, mut engine)) = (create_blocks(10), connect_executor(5000));
    executor.execute(&blocks).unwrap();
    engine.send_verdict(blocks[2].id());
    let verdict = ExecutorError::InvalidBlock { block: blocks[2].id(), reason: "rule".into() };
    assert_eq!(executor.execute(&blocks[5..]), Err(verdict));
    assert_eq!(executor.execute(&blocks[2..]).unwrap().executed_height, 2);
    assert_eq!(engine.receive_batch(), (1, 5));
    assert_eq!(engine.receive_frame(), (RESUME, Vec::new()));
    assert_eq!(engine.receive_batch(), (3, 7));
}

#[test]
fn ack_that_crosses_a_revert_acknowledges_no_block_of_the_new_branch() {
    let (blocks, (mut executor, mut engine)) = (create_blocks(5), connect_executor(5000));
    executor.execute(&blocks).unwrap();
    engine.send_ack(5, 0);
    executor.execute(&[]).unwrap();
    executor.revert(blocks[1].id()).unwrap();
    executor.execute(&blocks[2..]).unwrap();
    engine.send_ack(5, 1);
    let progress = executor.execute(&[]).unwrap();
    assert_eq!((progress.executed_height, progress.durable_height), (2, 1));
    assert_eq!(engine.receive_batch(), (1, 5));
    assert_eq!(engine.receive_frame(), (0x06, [&2u64.to_le_bytes()[..], &[2; 32]].concat()));
    engine.send_frame(0x84, &[]);
    engine.send_ack(4, 1);
    assert_eq!(executor.execute(&[]).unwrap().executed_height, 4);
}

#[test]
fn malformed_reply_is_a_failure_and_never_a_verdict() {
    let violations: [fn(&mut Engine); 9] = [
        |engine| engine.send_frame(0x84, &[]),
        |engine| engine.send_ack(6, 0),
        |engine| engine.send_ack(2, 3),
        |engine| [3, 2].into_iter().for_each(|height| engine.send_ack(height, 0)),
        |engine| engine.send_verdict(BlockId { height: 2, hash: BlockHash([9; 32]) }),
        |engine| engine.send_verdict(BlockId { height: u64::MAX, hash: BlockHash([5; 32]) }),
        |engine| engine.send_verdict(BlockId::default()),
        |engine| engine.send_frame(ACK, &[&[0; 3]]),
        |engine| engine.0.write_all(&[0xff, 0xff, 0xff, 0xff, INVALID]).unwrap(),
    ];
    for send_violation in violations {
        let (mut executor, mut engine) = connect_executor(u64::MAX);
        executor.execute(&create_blocks(5)).unwrap();
        send_violation(&mut engine);
        let Err(ExecutorError::Failure(reason)) = executor.execute(&[]) else { panic!() };
        assert_contains(&reason, &["protocol violation"]);
    }
}

#[test]
fn engine_that_blocks_on_sending_acks_causes_no_deadlock() {
    let (mut executor, mut engine) = connect_executor(u64::MAX);
    let engine = std::thread::spawn(move || {
        (0..20_000).for_each(|_| engine.send_ack(0, 0));
        (engine.receive_batch(), engine)
    });
    let body = vec![0; 16 << 20];
    executor.execute(&[Block { body: &body, ..create_blocks(1)[0] }]).unwrap();
    assert_eq!(engine.join().unwrap().0, (1, 1));
}

fn start_with_engine(branch: &Branch, archive: &Archive) -> (Daemon, UnixListener, Installation) {
    start_installation(Installation::new(branch, &[archive]))
}

pub(crate) fn set_checkpoint(installation: &mut Installation, branch: &Branch, height: u64) {
    let anchor = AnchorTable::from_anchor(&branch.create_anchor(height), &*branch.chain);
    installation.config.anchor = Some(anchor);
}

fn start_installation(mut installation: Installation) -> (Daemon, UnixListener, Installation) {
    installation.config.executor_socket = Some("engine.sock".into());
    let listener = UnixListener::bind(installation.get_path("engine.sock")).unwrap();
    (Daemon::start(&installation), listener, installation)
}

#[test]
fn emptied_archive_fetches_the_bodies_below_its_engine() {
    let branch = Branch::mine(110);
    let archive = Archive::start(&branch);
    let (daemon, listener, installation) = start_with_engine(&branch, &archive);
    let mut engine = Engine::accept(&listener, branch.get_block_id(70), u64::MAX);
    engine.receive_heights(71, 100);
    engine.send_ack(100, 100);
    assert_eq!(daemon.wait_until_synced(100).first_body_height, 1);
    for height in [1, 70] {
        let mut body = daemon.get_response(&format!("/blocks/{height}")).into_body();
        assert_eq!(body.read_to_vec().unwrap(), branch.get_body(height));
    }
    daemon.stop();
    let mut command = create_command(&["verify", "--config", &installation.write_config()]);
    assert_contains(&expect_success(&mut command), &["100 bodies"]);
}

#[test]
fn engine_on_another_branch_is_refused() {
    let trunk = Branch::mine(50);
    let (branch, fork) = (trunk.clone().extend(60, 1), trunk.extend(20, 2));
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    set_checkpoint(&mut installation, &branch, 70);
    let (daemon, listener, _installation) = start_installation(installation);
    let mut engine = Engine::accept(&listener, fork.get_block_id(70), u64::MAX);
    let status = daemon.wait_until_stalled("executor");
    assert_contains(&status.stall_reason.unwrap(), &["height 70", "so roll the executor back"]);
    assert_eq!(status.committed_height, 0);
    engine.0.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(engine.0.read(&mut [0]).unwrap(), 0, "no block may be sent");

    let mut engine = Engine::accept(&listener, fork.get_block_id(50), u64::MAX);
    engine.receive_heights(51, 100);
    engine.send_ack(100, 100);
    assert_eq!(daemon.wait_until_synced(100).committed_hash, branch.format_hash(100));
}

#[test]
fn engine_on_another_branch_waits_for_a_checkpoint() {
    let trunk = Branch::mine(50);
    let (valid, invalid) =
        (trunk.clone().extend(40, 1), trunk.append_invalid_block().extend(60, 2));
    let archives = [&valid, &invalid].map(Archive::start);
    let installation = Installation::new(&valid, &[&archives[1]]);
    let (daemon, listener, mut installation) = start_installation(installation);
    let mut engine = Engine::accept(&listener, valid.get_block_id(70), u64::MAX);
    let status = daemon.wait_until_stalled("executor");
    assert_contains(&status.stall_reason.unwrap(), &[&valid.format_hash(70), "add a checkpoint"]);
    assert_eq!(status.committed_height, 0);

    installation.config.peers.push(archives[0].get_address());
    set_checkpoint(&mut installation, &valid, 70);
    daemon.reload(&installation);
    engine.receive_heights(71, 80);
    engine.send_ack(80, 80);
    assert_eq!(daemon.wait_until_synced(80).committed_hash, valid.format_hash(80));
}

#[test]
fn revocation_closes_the_connection_of_an_engine_that_does_not_read() {
    let branch = Branch::mine(2000);
    let archive = Archive::start(&branch);
    let (daemon, listener, mut installation) = start_with_engine(&branch, &archive);
    daemon.wait_for_status("the download", |status| status.downloaded_height == 2000);
    let mut engine = wait_for_value("a connection is still open after the download", || {
        Engine::try_accept(&listener, BlockId::default(), u64::MAX)
    });
    // Fast acknowledgements raise the lead beyond the socket's buffer.
    let mut height = 0;
    while height < 500 {
        height = engine.receive_batch().1;
        engine.send_ack(height, height);
    }
    daemon.wait_until_stalled("executor");
    let mut anchor = branch.create_anchor(1);
    anchor.checkpoints.insert(height + 1, BlockHash([7; 32]));
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    daemon.reload(&installation);
    Engine::accept(&listener, branch.get_block_id(height), u64::MAX);
    assert!(engine.0.write_all(&[0]).is_err());
}

#[test]
fn cleared_mark_lets_a_fixed_engine_continue() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let (daemon, listener, installation) = start_with_engine(&branch, &archive);
    let mut engine = Engine::accept(&listener, BlockId::default(), u64::MAX);
    engine.receive_heights(1, 40);
    engine.send_ack(20, 20);
    engine.send_verdict(branch.get_block_id(21));
    daemon.wait_until_stalled("invalid_block");
    daemon.stop();

    let daemon = Daemon::start(&installation);
    let mut engine = Engine::accept(&listener, branch.get_block_id(20), u64::MAX);
    let status = daemon.wait_until_stalled("invalid_block");
    assert_eq!(status.invalid_blocks[0].hash, branch.format_hash(21));
    expect_success(&mut create_command(&["invalid-blocks", "clear", "--api", &daemon.api_address]));
    engine.receive_heights(21, 40);
    engine.send_ack(40, 40);
    assert_eq!(daemon.wait_until_synced(40).invalid_blocks, []);
}

#[test]
fn rewind_to_a_fork_that_only_the_engine_is_past_can_be_repeated() {
    let trunk = Branch::mine(30);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    let (daemon, listener, mut installation) = start_with_engine(&lighter, &archives[0]);
    let mut engine = Engine::accept(&listener, BlockId::default(), u64::MAX);
    engine.receive_heights(1, 40);
    engine.send_ack(20, 20);
    daemon.wait_for_status("the commit", |status| status.committed_height == 20);
    installation.config.peers.push(archives[1].get_address());
    daemon.reload(&installation);
    let _engine = Engine::accept(&listener, lighter.get_block_id(35), u64::MAX);
    daemon.wait_for_status("the new position", |status| status.executed_height == 35);
    let config = installation.write_config();
    let genesis = Genesis::from_chain(&*lighter.chain);
    let options = Options { access: Access::Snapshot, ..Options::default() };
    wait_until("the fork is durable", || {
        let result = Store::open(&installation.get_path("data"), &genesis, &options);
        result.is_ok_and(|(store, _)| !store.list_disputing_chains().unwrap().is_empty())
    });
    assert_eq!(daemon.wait_until_stalled("deep_fork").committed_height, 20);
    daemon.stop();
    for _ in 0..2 {
        let mut command = create_command(&["rewind", "--height", "30", "--config", &config]);
        let expected = ["from height 20 to height 20", "engine back to height 30"];
        assert_contains(&expect_success(&mut command), &expected);
    }

    let daemon = Daemon::start(&installation);
    let mut engine = Engine::accept(&listener, heavier.get_block_id(30), u64::MAX);
    engine.receive_heights(31, 45);
    engine.send_ack(45, 45);
    assert_eq!(daemon.wait_until_synced(45).committed_hash, heavier.format_hash(45));
}

/// Two worlds with the same inputs while the engine is at block 70 of the lighter chain. Only its
/// verdict after a rollback tells whether commits of that chain would have been right.
#[test]
fn wiped_node_learns_whether_a_heavier_branch_is_valid_only_after_a_rollback() {
    let trunk = Branch::mine(50);
    let (lighter, heavier) = (trunk.clone().extend(40, 1), trunk.extend(60, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    for (expected, height) in [(&heavier, 100), (&lighter, 80)] {
        let (daemon, listener, mut installation) = start_with_engine(&heavier, &archives[1]);
        let engine = Engine::accept(&listener, lighter.get_block_id(70), u64::MAX);
        daemon.wait_for_status("the headers", |status| status.commit_limit == 100);
        installation.config.peers.push(archives[0].get_address());
        daemon.reload(&installation);
        assert!(daemon.wait_until_stalled("executor").committed_height <= 50);
        drop(engine);
        let mut engine = Engine::accept(&listener, lighter.get_block_id(50), u64::MAX);
        engine.receive_heights(51, 100);
        if height == 80 {
            engine.send_verdict(heavier.get_block_id(51));
            assert_eq!(engine.receive_frame().0, RESUME);
            engine.receive_heights(51, 80);
        }
        engine.send_ack(height, height);
        assert_eq!(daemon.wait_until_synced(height).committed_hash, expected.format_hash(height));
    }
}

#[test]
fn bodies_that_only_the_engine_has_do_not_count_as_downloaded() {
    let branch = Branch::mine(110);
    let archive = Archive::start_with_retention(&branch, Some(5));
    let (daemon, listener, _installation) = start_with_engine(&branch, &archive);
    let _engine = Engine::accept(&listener, branch.get_block_id(100), u64::MAX);
    let status = daemon.wait_for_status("the backfill", |status| status.backfill_blocks == 100);
    let range: chainsync::api::UnconfirmedDocument = daemon.get_json("/unconfirmed");
    assert_eq!((status.downloaded_height, range.downloaded_height), (0, 0));
}
