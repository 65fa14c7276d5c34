//! Executors that are slow, blocked, pipelined or failing.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use chainsync::config::ChainCatalog;
use chainsync::offline::rewind_store;
use chainsync::{
    Acknowledgement, Block, BlockHash, BlockId, Config, Executor, ExecutorError, NodeError,
    NodeHandle, SocketExecutor, SyncState,
};
use chainsync_store::fs::memory::{Fault, MemoryFileSystem};

use crate::fixture::{
    TestChain, create_directory, create_executor, get_stall_code, stop_node, wait_for_status,
    wait_until,
};
use crate::mock::start_honest_peer;

/// Starts empty, and passes each batch to a closure.
struct ClosureExecutor<F>(F);

impl<F> Executor for ClosureExecutor<F>
where
    F: FnMut(&[Block<'_>]) -> Result<Acknowledgement, ExecutorError> + Send + 'static,
{
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(None)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.0(blocks)
    }
}

#[test]
fn digests_computed_at_verification_belong_to_their_blocks() {
    let chain = TestChain::generate(300, |height| 20_000 + 100 * height as usize);
    let (directory, spec) = (create_directory(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&spec, toml::to_string(chain.rules.spec()).unwrap()).unwrap();
    let definition = ChainCatalog::default().load_chain(spec.path().to_str().unwrap()).unwrap();
    let executor = definition.create_executor(directory.path());
    // The throttle takes a prefix of each batch, so that the next one starts inside a run.
    executor.get_rate_limit().unwrap().set(Some(10_000_000));
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&node.start(executor).unwrap());
}

#[test]
fn blocked_executor_stalls_and_then_reads_back() {
    let (chain, directory) = (TestChain::generate_mixed(), create_directory());
    let executor = create_executor(directory.path());
    let rate = executor.rate();
    rate.set(Some(0));
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.clone().memory_budget(node.compute_minimum_budget()).start(executor).unwrap();
    let status = wait_for_status(&node, |status| get_stall_code(status) == Some("executor"));
    assert_eq!((status.sync.committed.height, status.sync.downloaded_height), (0, 2500));
    rate.set(None);
    assert!(chain.wait_for_tip(&node).read_back_bytes > 10_000_000);
}

#[test]
fn execution_rate_is_not_exceeded() {
    let (chain, directory) = (TestChain::generate(100, |_| 100_000), create_directory());
    let (executor, started_at) = (create_executor(directory.path()), Instant::now());
    executor.rate().set(Some(10_000_000));
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&node.start(executor).unwrap());
    assert!(started_at.elapsed() >= Duration::from_secs(1));
}

#[test]
fn shutdown_abandons_an_executor_that_never_returns() {
    let (chain, directory) = (TestChain::generate(10, |_| 5000), create_directory());
    let is_blocked = Arc::new(AtomicBool::new(false));
    let flag = is_blocked.clone();
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        while !blocks.is_empty() {
            flag.store(true, Relaxed);
            thread::park();
        }
        Ok(Acknowledgement::default())
    });
    let peers = [start_honest_peer(&chain)];
    let node = chain.describe_server(directory.path(), &peers).start(executor).unwrap();
    assert!(wait_until(|| is_blocked.load(Relaxed)));
    stop_node(&node);
    chain.wait_for_tip(&chain.start_node(directory.path(), &peers));
}

#[test]
fn executor_panic_ends_the_node_with_an_error() {
    let (chain, directory) = (TestChain::generate(10, |_| 0), create_directory());
    let executor = ClosureExecutor(|_: &[Block<'_>]| panic!("injected by the test"));
    let node = chain.describe_server(directory.path(), &[]).start(executor).unwrap();
    assert!(matches!(node.wait(), Err(NodeError::Internal { .. })));
}

/// Takes up to 7 blocks per call, acknowledges one call late, and fails once above height 50.
struct PipelinedExecutor {
    chain: Arc<TestChain>,
    received_height: u64,
    start_count: u64,
}

impl Executor for PipelinedExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        self.received_height = 20 * self.start_count;
        self.start_count += 1;
        let height = self.received_height;
        Ok(Some(BlockId { height, hash: self.chain.hashes[height as usize] }))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        let executed_height = self.received_height;
        if executed_height > 50 && self.start_count == 1 {
            return Err(ExecutorError::Failure("disconnected".into()));
        }
        for block in blocks.iter().take(7) {
            self.received_height += 1;
            assert_eq!(block.height, self.received_height);
            assert!(block.body == self.chain.bodies[block.height as usize]);
        }
        Ok(Acknowledgement {
            received_height: self.received_height,
            executed_height,
            durable_height: executed_height.min(20),
            state_digest: Some(self.chain.digests[executed_height as usize]),
        })
    }
}

#[test]
fn executed_height_is_never_shown_without_its_digest() {
    /// Starts at a height, and answers only once the channel is closed.
    struct GatedExecutor(PipelinedExecutor, Receiver<()>);

    impl Executor for GatedExecutor {
        fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
            self.0.start()
        }

        fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
            self.1.recv().ok();
            self.0.execute(blocks)
        }
    }

    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let executor = PipelinedExecutor { chain: chain.clone(), received_height: 0, start_count: 1 };
    let (sender, gate) = channel();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(GatedExecutor(executor, gate)).unwrap();
    let execution = wait_for_status(&node, |status| status.sync.executed_height == 20).execution;
    drop(sender);
    assert_eq!((execution.executed_height, execution.state_digest), (0, None));
    chain.wait_for_tip(&node);
}

#[test]
fn pipelined_executor_resumes_at_a_lower_position() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let executor = PipelinedExecutor { chain: chain.clone(), received_height: 0, start_count: 0 };
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let status = chain.wait_for_tip(&node.start(executor).unwrap());
    assert!(status.executed_bytes > 130 * 5000);
}

#[test]
fn rejected_block_is_executed_again_after_its_mark_is_cleared() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let (mut height, mut has_rejected) = (0, false);
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        for block in blocks {
            assert_eq!(block.height, height + 1);
            if block.height == 40 && !std::mem::replace(&mut has_rejected, true) {
                let reason = "faulty rule".into();
                return Err(ExecutorError::InvalidBlock { block: block.id(), reason });
            }
            height += 1;
        }
        Ok(Acknowledgement::durable_at(height))
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(executor).unwrap();
    let status = wait_for_status(&node, |status| !status.sync.invalid_blocks.is_empty());
    assert_eq!(status.sync.invalid_blocks[0].hash, chain.hashes[40]);
    assert!(status.sync.committed.height < 40);
    node.clear_invalid_blocks();
    let status = wait_for_status(&node, |status| status.sync.committed.height == 100);
    assert_eq!(status.sync.counters.bans, 0);
}

#[test]
fn rejection_with_a_wrong_hash_is_an_executor_failure() {
    let (chain, directory) = (TestChain::generate(10, |_| 5000), create_directory());
    let executor = ClosureExecutor(|blocks: &[Block<'_>]| match blocks.first() {
        Some(block) => {
            let block = BlockId { height: block.height, ..BlockId::default() };
            Err(ExecutorError::InvalidBlock { block, reason: "invalid".into() })
        }
        None => Ok(Acknowledgement::default()),
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let sync = wait_for_status(&node.start(executor).unwrap(), |status| {
        status
            .sync
            .stall_reason
            .as_ref()
            .is_some_and(|it| it.to_string().contains("is for hash 00"))
    })
    .sync;
    assert_eq!((sync.invalid_blocks.len(), sync.counters.stored_bytes), (0, 50_000));
}

#[test]
fn rejection_of_a_body_that_changed_in_memory_marks_nothing() {
    use std::os::unix::fs::FileExt;

    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let (bodies, mut height, mut has_changed) = (chain.bodies.clone(), 0, false);
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        for block in blocks {
            if block.height == 40 && !std::mem::replace(&mut has_changed, true) {
                let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
                memory.write_all_at(&[0; 100], block.body.as_ptr().addr() as u64).unwrap();
                return Err(ExecutorError::InvalidBlock {
                    block: block.id(),
                    reason: "zeros".into(),
                });
            }
            height += 1;
            assert!(block.body == bodies[height as usize]);
        }
        Ok(Acknowledgement::durable_at(height))
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let sync = wait_for_status(&node.start(executor).unwrap(), |status| {
        status.sync.committed.height == 100 || !status.sync.invalid_blocks.is_empty()
    })
    .sync;
    assert_eq!(sync.invalid_blocks, []);
}

#[test]
fn rejected_body_that_left_memory_is_offered_once_more() {
    let (chain, directory) = (TestChain::generate(30, |_| 1_000_000), create_directory());
    let (block, offer_count) =
        (BlockId { height: 2, hash: chain.hashes[2] }, Arc::<AtomicUsize>::default());
    let (counter, mut received_height) = (offer_count.clone(), 0);
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        counter.fetch_add(blocks.iter().filter(|it| it.id() == block).count(), Relaxed);
        received_height += blocks.len() as u64;
        if received_height == 30 {
            received_height = 1;
            return Err(ExecutorError::InvalidBlock { block, reason: "invalid".into() });
        }
        let executed_height = received_height.min(1);
        Ok(Acknowledgement { received_height, ..Acknowledgement::durable_at(executed_height) })
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    wait_for_status(&node.start(executor).unwrap(), |status| status.sync.invalid_blocks == [block]);
    assert_eq!(offer_count.load(Relaxed), 2);
}

#[test]
fn body_is_not_pruned_while_the_status_names_it() {
    let (chain, directory) = (TestChain::generate(3000, |_| 1000), create_directory());
    let peers = [start_honest_peer(&chain)];
    // With a small quota and an executor that is always durable, many commits prune.
    let config =
        Config { retain_blocks: Some(10), staging_quota: 100_000, ..chain.create_config(&peers) };
    let node = chain.describe_node(directory.path(), config);
    let mut executed_count = 0;
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        executed_count += blocks.len() as u64;
        Ok(Acknowledgement::durable_at(executed_count))
    });
    let node = node.start(executor).unwrap();
    let check_first_body = || {
        let sync = node.get_status().sync;
        let height = sync.first_body_height;
        if height <= sync.committed.height && node.read_body(height).is_err() {
            assert!(node.get_status().sync.first_body_height > height, "{height} is missing");
        }
        height == 2991
    };
    // A status that is published after the commit is stale for less than a millisecond.
    assert!(wait_until(|| (0..10_000).any(|_| check_first_body())));
}

#[test]
fn reload_applies_a_checkpoint_against_a_released_block_and_refuses_one_against_a_commit() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let (executor, peer) = (create_executor(directory.path()), start_honest_peer(&chain));
    let rate = executor.rate();
    rate.set(Some(0));
    let node = chain.describe_server(directory.path(), &[peer]).start(executor).unwrap();
    wait_for_status(&node, |it| (it.sync.commit_limit, it.sync.downloaded_height) == (100, 100));
    let mut anchor = chain.anchor.clone();
    anchor.checkpoints.insert(2, BlockHash([7; 32]));
    node.reload_and_wait(vec![peer.to_string()], anchor.clone()).unwrap();
    wait_for_status(&node, |status| status.sync.main_tip.height < 2);

    node.reload_and_wait(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone())
        .unwrap();
    rate.set(None);
    chain.wait_for_tip(&node);
    assert_eq!(node.reload_and_wait(Vec::new(), anchor), Err(NodeError::CheckpointConflict));
}

#[test]
fn rewind_accepts_a_height_that_only_the_executor_has() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let mut received_height = 0;
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| {
        received_height += blocks.len() as u64;
        let acknowledgement = Acknowledgement::durable_at(received_height.min(5));
        Ok(Acknowledgement { received_height, ..acknowledgement })
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(executor).unwrap();
    wait_for_status(&node, |it| it.sync.committed.height == 5 && it.execution.received_height > 5);
    stop_node(&node);
    let state = rewind_store(&*chain.rules, directory.path(), 6).unwrap().current;
    assert_eq!((state.committed.height, state.released.height), (5, 5));
}

#[test]
fn stop_never_follows_a_failure_without_a_successful_start() {
    /// Fails in every batch, and starts `start_count` times.
    struct FailingExecutor {
        start_count: u32,
        calls: Sender<&'static str>,
    }

    impl Executor for FailingExecutor {
        fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
            let Some(count) = self.start_count.checked_sub(1) else {
                self.calls.send("failed start").ok();
                return Err(ExecutorError::Failure("no database".into()));
            };
            self.start_count = count;
            Ok(None)
        }

        fn execute(&mut self, _: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
            Err(ExecutorError::Failure("half a block is applied".into()))
        }

        fn stop(&mut self) -> Result<(), ExecutorError> {
            self.calls.send("stop").ok();
            Ok(())
        }
    }

    for start_count in [0, 1] {
        let (chain, directory) = (TestChain::generate(1, |_| 0), create_directory());
        let (calls, receiver) = channel();
        let node = chain.describe_server(directory.path(), &[]);
        let node = node.start(FailingExecutor { start_count, calls }).unwrap();
        assert_eq!(receiver.recv(), Ok("failed start"));
        stop_node(&node);
        assert!(receiver.iter().all(|call| call != "stop"));
    }
}

#[test]
fn position_at_the_maximum_height_is_an_executor_failure() {
    struct MaximumExecutor;

    impl Executor for MaximumExecutor {
        fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
            Ok(Some(BlockId { height: u64::MAX, ..BlockId::default() }))
        }

        fn execute(&mut self, _: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
            Ok(Acknowledgement::durable_at(u64::MAX))
        }
    }

    let (chain, directory) = (TestChain::generate(1, |_| 0), create_directory());
    let node = chain.describe_server(directory.path(), &[]).start(MaximumExecutor).unwrap();
    let status = wait_for_status(&node, |status| status.sync.stall_reason.is_some());
    assert_eq!((get_stall_code(&status), status.corruption.found_blocks), (Some("executor"), 0));
}

/// Starts a node whose engine has answered the handshake, with unlimited credit, and has read
/// one batch.
fn start_with_engine(chain: &Arc<TestChain>, directory: &Path) -> (NodeHandle, UnixStream) {
    let path = directory.join("engine.sock");
    let node = chain.describe_server(&directory.join("data"), &[start_honest_peer(chain)]);
    let node = node.start(SocketExecutor::new(&path, chain.rules.clone())).unwrap();
    let height = chain.tip_height();
    wait_for_status(&node, |it| it.sync.commit_limit.min(it.sync.downloaded_height) == height);
    let mut stream = UnixListener::bind(path).unwrap().accept().unwrap().0;
    receive_frame(&mut stream);
    send_frame(&mut stream, 0x81, &[&[0; 40], &[0xff; 8]]);
    receive_frame(&mut stream);
    (node, stream)
}

fn receive_frame(stream: &mut UnixStream) {
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    stream.read_exact(&mut vec![0; 1 + u32::from_le_bytes(length) as usize]).unwrap();
}

fn send_frame(stream: &mut UnixStream, frame_type: u8, parts: &[&[u8]]) {
    let length = (parts.concat().len() as u32).to_le_bytes();
    stream.write_all(&[&length[..], &[frame_type], &parts.concat()].concat()).unwrap();
}

#[test]
fn acknowledgement_is_committed_while_the_engine_reads_no_frame() {
    let (chain, directory) = (TestChain::generate(30, |_| 1_000_000), create_directory());
    let (node, mut stream) = start_with_engine(&chain, directory.path());
    // Each empty ACK makes the node write again, until the socket is full in mid-frame.
    let mut previous = (0, Instant::now());
    assert!(wait_until(|| {
        send_frame(&mut stream, 0x82, &[&[0; 16]]);
        let queued_bytes = rustix::io::ioctl_fionread(&stream).unwrap();
        if queued_bytes != previous.0 {
            previous = (queued_bytes, Instant::now());
        }
        queued_bytes > 0 && previous.1.elapsed() > Duration::from_millis(300)
    }));
    send_frame(&mut stream, 0x82, &[&1u64.to_le_bytes(), &1u64.to_le_bytes()]);
    wait_for_status(&node, |status| status.sync.committed.height == 1);
}

#[test]
fn node_is_not_synced_once_its_engine_is_lost() {
    let (chain, directory) = (TestChain::generate(1, |_| 100), create_directory());
    let (node, mut stream) = start_with_engine(&chain, directory.path());
    send_frame(&mut stream, 0x82, &[&1u64.to_le_bytes(), &1u64.to_le_bytes()]);
    wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
    // The second connection shows that the node has seen the loss of the first.
    let path = directory.path().join("engine.sock");
    std::fs::remove_file(&path).unwrap();
    let listener = UnixListener::bind(path).unwrap();
    drop(stream);
    let (_stream, lost_at) = (listener.accept().unwrap(), Instant::now());
    wait_for_status(&node, |status| status.sync.state != SyncState::Synced);
    assert!(lost_at.elapsed() < Duration::from_secs(3), "{:?}", lost_at.elapsed());
}

/// A reload during the fault may exclude the blocks in the socket's buffer.
#[test]
fn storage_fault_closes_the_connection_of_the_engine() {
    let (chain, directory) = (TestChain::generate(1, |_| 100), create_directory());
    let (path, file_system) =
        (directory.path().join("engine.sock"), MemoryFileSystem::new(1, true));
    let listener = UnixListener::bind(&path).unwrap();
    let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
    let node = node.file_system(Arc::new(file_system.clone()));
    let _node = node.start(SocketExecutor::new(&path, chain.rules.clone())).unwrap();
    let mut stream = listener.accept().unwrap().0;
    receive_frame(&mut stream);
    send_frame(&mut stream, 0x81, &[&[0; 40], &[0xff; 8]]);
    receive_frame(&mut stream);
    file_system.schedule_fault(0, Fault::Halt);
    send_frame(&mut stream, 0x82, &[&1u64.to_le_bytes(), &1u64.to_le_bytes()]);
    stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let result = stream.read(&mut [0]).map_err(|error| error.kind());
    assert!(matches!(result, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{result:?}");
}

#[test]
fn verdict_counts_if_the_engine_closes_right_after_it() {
    let (chain, directory) = (TestChain::generate(1, |_| 100), create_directory());
    let (node, mut stream) = start_with_engine(&chain, directory.path());
    send_frame(&mut stream, 0x83, &[&1u64.to_le_bytes(), &chain.hashes[1].0, b"rule"]);
    drop(stream);
    wait_for_status(&node, |status| status.sync.invalid_blocks.len() == 1);
}

#[test]
fn clearing_the_marks_succeeds_only_once_it_is_durable() {
    let (chain, file_system) = (TestChain::generate(1, |_| 100), MemoryFileSystem::new(1, true));
    let mut has_rejected = false;
    let executor = ClosureExecutor(move |blocks: &[Block<'_>]| match blocks.first() {
        Some(block) if !std::mem::replace(&mut has_rejected, true) => {
            Err(ExecutorError::InvalidBlock { block: block.id(), reason: "faulty rule".into() })
        }
        _ => Ok(Acknowledgement::default()),
    });
    let builder = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
    let builder = builder.file_system(Arc::new(file_system.clone()));
    let node = builder.clone().start(executor).unwrap();
    wait_for_status(&node, |status| get_stall_code(status) == Some("invalid_block"));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/invalid-blocks", listener.local_addr().unwrap());
    runtime.spawn(chainsync::api::Api::new(node.clone()).serve(listener));
    let agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let clear_marks = || agent.delete(&url).call().unwrap().status().as_u16();

    file_system.schedule_fault(0, Fault::Halt);
    assert_eq!(clear_marks(), 503);
    file_system.clear_faults();
    assert!(wait_until(|| clear_marks() == 200));
    stop_node(&node);
    let executor = ClosureExecutor(|_: &[Block<'_>]| Ok(Acknowledgement::default()));
    assert_eq!(builder.start(executor).unwrap().get_status().sync.invalid_blocks, []);
}
