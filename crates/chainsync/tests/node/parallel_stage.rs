//! Executors with a parallel stage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use chainsync::{
    BlockHash, BlockPart, BuiltinExecutor, Config, ExecutionRate, NodeError, NodeHandle, Preparer,
};
use chainsync_native::{StateDigest, digest_body};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::fixture::{TestChain, create_directory, get_stall_code, wait_for_status, wait_until};
use crate::mock::{start_declining_peer, start_honest_peer};

const PART_LENGTH: usize = 50_000;

/// Identifies its part, and counts as live until it is dropped.
struct Output {
    hash: BlockHash,
    range: std::ops::Range<usize>,
    is_valid: bool,
    _token: Arc<()>,
}

type PartCheck = dyn Fn(&BlockPart<'_>, usize) -> bool + Send + Sync;

struct TestPreparer {
    /// Gets each part, and the number of parts in its job.
    check_part: Box<PartCheck>,
    heap_bytes: usize,
    is_cheap: bool,
    job_length: usize,
    partition_count: usize,
    /// The part indexes of each job.
    jobs: Arc<Mutex<Vec<Vec<usize>>>>,
    token: Arc<()>,
}

impl TestPreparer {
    fn new(check_part: impl Fn(&BlockPart<'_>, usize) -> bool + Send + Sync + 'static) -> Self {
        Self {
            check_part: Box::new(check_part),
            heap_bytes: 0,
            is_cheap: false,
            job_length: PART_LENGTH,
            partition_count: 1,
            jobs: Arc::default(),
            token: Arc::new(()),
        }
    }
}

impl Preparer for TestPreparer {
    type Output = Output;

    fn prepare(&self, parts: &[BlockPart<'_>]) -> Vec<Output> {
        let prepare_part = |part: &BlockPart<'_>| Output {
            hash: part.block.hash,
            range: part.select_range(part.block.body.len()),
            is_valid: (self.check_part)(part, parts.len()),
            _token: self.token.clone(),
        };
        self.jobs.lock().push(parts.iter().map(|part| part.index).collect());
        parts.iter().map(prepare_part).collect()
    }

    fn estimate_heap_bytes(&self, _body_length: usize) -> usize {
        self.heap_bytes
    }

    fn count_parts(&self, body_length: usize) -> usize {
        body_length.div_ceil(PART_LENGTH)
    }

    fn job_length(&self) -> usize {
        self.job_length
    }

    fn count_partitions(&self) -> usize {
        self.partition_count
    }

    fn is_cheap(&self) -> bool {
        self.is_cheap
    }
}

/// A node whose executor is blocked until `rate` is raised, and checks the outputs of each block.
struct StagedNode {
    handle: NodeHandle,
    rate: ExecutionRate,
    _directory: TempDir,
}

impl StagedNode {
    fn start_blocked(chain: &TestChain, config: Config, preparer: TestPreparer) -> Self {
        let directory = create_directory();
        let executor =
            BuiltinExecutor::with_preparer(directory.path(), preparer, |state, block, outputs| {
                let end = outputs.iter().fold(0, |end, output| {
                    assert_eq!((output.hash, output.range.start), (block.hash, end));
                    output.range.end
                });
                assert_eq!(end, block.body.len());
                if !outputs.iter().all(|output| output.is_valid) {
                    return Err("a part is invalid".into());
                }
                Ok(StateDigest(*state).fold_block(&block.hash, digest_body(block.body).unwrap()).0)
            });
        let (rate, description) = (executor.rate(), chain.describe_node(directory.path(), config));
        rate.set(Some(0));
        Self { handle: description.start(executor).unwrap(), rate, _directory: directory }
    }

    fn start(chain: &Arc<TestChain>, preparer: TestPreparer) -> Self {
        let node =
            Self::start_blocked(chain, chain.create_config(&[start_honest_peer(chain)]), preparer);
        node.rate.set(None);
        node
    }
}

#[test]
fn outputs_belong_to_their_blocks_and_small_blocks_share_a_job() {
    let chain = TestChain::generate_mixed();
    for is_cheap in [false, true] {
        let jobs = Arc::new(Mutex::new(Vec::new()));
        let recorded_jobs = jobs.clone();
        let preparer = TestPreparer::new(move |part, job_part_count| {
            recorded_jobs.lock().push((part.count, job_part_count));
            true
        });
        chain
            .wait_for_tip(&StagedNode::start(&chain, TestPreparer { is_cheap, ..preparer }).handle);
        assert!(
            jobs.lock().iter().any(|&(count, job_part_count)| count == 1 && job_part_count > 10)
        );
        assert!(is_cheap || jobs.lock().contains(&(20, 1)));
    }
}

#[test]
fn job_takes_one_partition_before_the_next() {
    let create_preparer = || TestPreparer {
        job_length: 4 * PART_LENGTH,
        partition_count: 3,
        ..TestPreparer::new(|_, _| true)
    };
    let (chain, preparer) = (TestChain::generate(1, |_| 9 * PART_LENGTH), create_preparer());
    let jobs = preparer.jobs.clone();
    chain.wait_for_tip(&StagedNode::start(&chain, preparer).handle);
    // Threads record their jobs in any order.
    let jobs = BTreeSet::from_iter(jobs.lock().clone());
    assert_eq!(jobs, [vec![0, 3, 6, 1], vec![2, 5, 8, 4], vec![7]].into());

    let chain = TestChain::generate_mixed();
    chain.wait_for_tip(&StagedNode::start(&chain, create_preparer()).handle);
}

#[test]
fn parts_of_one_block_run_on_all_cores_at_once() {
    let chain = TestChain::generate(1, |_| 20 * PART_LENGTH);
    let thread_count = thread::available_parallelism().unwrap().get().min(20);
    let started_count = AtomicUsize::new(0);
    let preparer = TestPreparer::new(move |_, _| {
        started_count.fetch_add(1, Relaxed);
        wait_until(|| started_count.load(Relaxed) >= thread_count)
    });
    chain.wait_for_tip(&StagedNode::start(&chain, preparer).handle);
}

#[test]
fn occupied_stage_delays_no_download_and_runs_at_a_lower_priority() {
    let (chain, is_released) = (TestChain::generate_mixed(), Arc::new(AtomicBool::new(false)));
    let get_priority = || rustix::process::getpriority_process(None).unwrap();
    let (flag, expected_priority) = (is_released.clone(), (get_priority() + 10).min(19));
    // One thread keeps the node's priority.
    let exempt_thread = std::sync::OnceLock::new();
    let preparer = TestPreparer::new(move |_, _| {
        let id = thread::current().id();
        wait_until(|| flag.load(Relaxed))
            && (get_priority() == expected_priority || *exempt_thread.get_or_init(|| id) == id)
    });
    let node = StagedNode::start(&chain, preparer);
    wait_for_status(&node.handle, |status| status.sync.downloaded_height == chain.tip_height());
    is_released.store(true, Relaxed);
    chain.wait_for_tip(&node.handle);
}

#[test]
fn stage_runs_ahead_of_a_blocked_executor_as_far_as_the_budget_allows() {
    let chain = TestChain::generate(1000, |_| 1000);
    let preparer = TestPreparer { heap_bytes: 128 << 10, ..TestPreparer::new(|_, _| true) };
    let token = Arc::downgrade(&preparer.token);
    let config = chain.create_config(&[start_honest_peer(&chain)]);
    let node = StagedNode::start_blocked(&chain, config, preparer);
    assert!(wait_until(|| token.strong_count() > 100));
    let status = wait_for_status(&node.handle, |status| get_stall_code(status) == Some("executor"));
    let output_bytes = (token.strong_count() as u64 - 1) * (128 << 10);
    assert!(
        output_bytes <= status.buffered_bytes as u64 && output_bytes <= 32 << 20,
        "{output_bytes}"
    );
    node.rate.set(None);
    chain.wait_for_tip(&node.handle);
    assert!(wait_until(|| token.strong_count() == 1));
}

#[test]
fn outputs_beyond_the_budget_are_a_stall_that_names_the_budget() {
    let chain = TestChain::generate(10, |_| 1000);
    let preparer = TestPreparer { heap_bytes: usize::MAX, ..TestPreparer::new(|_, _| true) };
    wait_for_status(&StagedNode::start(&chain, preparer).handle, |status| {
        status.sync.stall_reason.as_ref().is_some_and(|it| it.to_string().contains("memory_budget"))
    });
}

#[test]
fn failed_check_becomes_a_verdict_only_in_height_order() {
    let (chain, has_failed) = (TestChain::generate(40, |_| PART_LENGTH), AtomicBool::new(false));
    let is_parallel = thread::available_parallelism().unwrap().get() > 1;
    let preparer = TestPreparer::new(move |part, _| match part.block.height {
        20 => is_parallel && !wait_until(|| has_failed.load(Relaxed)),
        30 => {
            has_failed.store(true, Relaxed);
            false
        }
        _ => true,
    });
    let node = StagedNode::start(&chain, preparer);
    let status = wait_for_status(&node.handle, |status| {
        status.sync.header_height == 19 && status.sync.executed_height == 19
    });
    assert!(status.sync.committed.height <= 19);
}

#[test]
fn outputs_of_a_replaced_branch_are_dropped() {
    let stale_chain = TestChain::generate(200, |_| 1000);
    let chain = stale_chain.generate_fork(210, |height| if height <= 150 { 1000 } else { 2000 });
    let is_prepared = Arc::new(AtomicBool::new(false));
    let (flag, stale_hash) = (is_prepared.clone(), stale_chain.hashes[200]);
    let preparer = TestPreparer::new(move |part, _| {
        flag.fetch_or(part.block.hash == stale_hash, Relaxed);
        part.block.hash != stale_hash
    });
    let config = stale_chain.create_config(&[start_declining_peer(&stale_chain)]);
    let node = StagedNode::start_blocked(&stale_chain, config, preparer);
    assert!(wait_until(|| is_prepared.load(Relaxed)));
    let addresses = vec![start_declining_peer(&chain).to_string()];
    node.handle.reload(addresses, stale_chain.anchor.clone()).unwrap();
    wait_for_status(&node.handle, |status| status.sync.downloaded_height == 210);
    node.rate.set(None);
    chain.wait_for_tip(&node.handle);
}

#[test]
fn stage_knows_the_checkpointed_blocks_and_gets_none_beyond_the_commit_limit() {
    let (chain, flags) =
        (TestChain::generate(100, |_| 1000), Arc::new(Mutex::new(BTreeMap::new())));
    let recorded_flags = flags.clone();
    let preparer = TestPreparer::new(move |part, _| {
        recorded_flags.lock().insert(part.block.height, part.is_checkpointed);
        true
    });
    let mut config =
        Config { confirmation_depth: 20, ..chain.create_config(&[start_honest_peer(&chain)]) };
    config.anchor.checkpoints.insert(50, chain.hashes[50]);
    let node = StagedNode::start_blocked(&chain, config, preparer);
    node.rate.set(None);
    wait_for_status(&node.handle, |status| {
        (status.sync.committed.height, status.sync.downloaded_height) == (80, 100)
    });
    assert_eq!(*flags.lock(), (1..=80).map(|height| (height, height <= 50)).collect());
}

#[test]
fn blocks_are_prepared_again_once_their_checkpoint_is_removed() {
    let (chain, flags) =
        (TestChain::generate(100, |_| 1000), Arc::new(Mutex::new(BTreeMap::new())));
    let recorded_flags = flags.clone();
    let preparer = TestPreparer::new(move |part, _| {
        recorded_flags.lock().insert(part.block.height, part.is_checkpointed);
        !part.is_checkpointed
    });
    let peer = start_honest_peer(&chain);
    let mut config = chain.create_config(&[peer]);
    config.anchor.checkpoints.insert(100, chain.hashes[100]);
    let node = StagedNode::start_blocked(&chain, config, preparer);
    assert!(wait_until(|| flags.lock().values().eq(&[true; 100])));
    node.handle.reload(vec![peer.to_string()], chain.anchor.clone()).unwrap();
    assert!(wait_until(|| flags.lock().values().eq(&[false; 100])));
    node.rate.set(None);
    chain.wait_for_tip(&node.handle);
}

#[test]
fn panic_in_the_stage_ends_the_node_with_an_error() {
    let preparer = TestPreparer::new(|_, _| panic!("injected by the test"));
    let node = StagedNode::start(&TestChain::generate(10, |_| 0), preparer);
    assert!(matches!(node.handle.wait(), Err(NodeError::Internal { .. })));
}

/// Bug 3702. The outputs of a maximum-size body have memory before any download can take it.
#[test]
fn outputs_of_one_body_are_reserved_from_the_start() {
    const HEAP_BYTES: usize = 3 << 20;
    let chain = TestChain::generate(5, |_| 100_000);
    let [without_heap, with_heap] = [0, HEAP_BYTES].map(|heap_bytes| {
        let preparer = TestPreparer { heap_bytes, ..TestPreparer::new(|_, _| true) };
        let node = StagedNode::start_blocked(&chain, chain.create_config(&[]), preparer);
        node.handle.get_status().buffered_bytes
    });
    assert_eq!(with_heap - without_heap, HEAP_BYTES);
}
