//! Executors that take the blocks above the commit limit.

use std::sync::Arc;

use chainsync::{
    Acknowledgement, Batch, Block, BlockHash, BlockId, Chain, Config, Executor, ExecutorError,
    NodeHandle,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{TestChain, create_directory, get_stall_code, stop_node, wait_for_status};
use crate::mock::start_declining_peer;

const DEPTH: u64 = 20;

/// An executor's state: the hash of each block that it has received, from genesis.
struct State {
    hashes: Vec<BlockHash>,
    executed_height: u64,
    final_height: u64,
    durable_height: u64,
    reverted_heights: Vec<u64>,
    /// While set, it takes blocks and executes none, as the socket of a frozen engine does.
    is_frozen: bool,
    rng: SmallRng,
}

/// Checks the order of all calls. Takes, executes and persists random numbers of blocks.
#[derive(Clone)]
struct CheckingExecutor {
    chain: Arc<TestChain>,
    state: Arc<Mutex<State>>,
    max_unconfirmed_count: u64,
    invalid_hash: Option<BlockHash>,
    failure_probability: f64,
    /// The most blocks in its undo log.
    max_undo_count: u64,
}

impl CheckingExecutor {
    fn new(chain: &Arc<TestChain>, seed: u64) -> Self {
        let state = State {
            hashes: vec![chain.hashes[0]],
            executed_height: 0,
            final_height: 0,
            durable_height: 0,
            reverted_heights: Vec::new(),
            is_frozen: false,
            rng: SmallRng::seed_from_u64(seed),
        };
        let (chain, state) = (chain.clone(), Arc::new(state.into()));
        Self {
            chain,
            state,
            max_unconfirmed_count: 1000,
            invalid_hash: None,
            failure_probability: 0.0,
            max_undo_count: u64::MAX,
        }
    }

    fn inject_failure(&self) -> Result<(), ExecutorError> {
        let is_failing = self.state.lock().rng.random_bool(self.failure_probability);
        if is_failing { Err(ExecutorError::Failure("injected".into())) } else { Ok(()) }
    }

    fn start_node(&self, directory: &TempDir, source: &Arc<TestChain>) -> NodeHandle {
        let config = self.chain.create_config(&[start_declining_peer(source)]);
        let config = Config { confirmation_depth: DEPTH, ..config };
        self.chain.describe_node(directory.path(), config).start(self.clone()).unwrap()
    }

    fn replace_peer(&self, node: &NodeHandle, source: &Arc<TestChain>) {
        let addresses = vec![start_declining_peer(source).to_string()];
        node.reload(addresses, self.chain.anchor.clone()).unwrap();
    }

    /// Waits until the executor has the blocks of `chain` up to `height`, and the final ones are durable.
    #[track_caller]
    fn wait_for_blocks(&self, node: &NodeHandle, chain: &TestChain, height: u64) {
        let final_height = chain.tip_height() - DEPTH;
        wait_for_status(node, |status| {
            let state = self.state.lock();
            assert!(status.sync.committed.height.max(state.final_height) <= final_height);
            (status.sync.committed.height, state.durable_height) == (final_height, final_height)
                && status.execution.executed_height == height
                && state.hashes == chain.hashes[..=height as usize]
        });
    }
}

impl Executor for CheckingExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        let mut state = self.state.lock();
        let height = state.durable_height;
        state.hashes.truncate(height as usize + 1);
        (state.executed_height, state.final_height) = (height, height);
        Ok(Some(BlockId { height, hash: state.hashes[height as usize] }))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.execute_batch(&Batch::new(blocks))
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        self.inject_failure()?;
        let state = &mut *self.state.lock();
        for block in batch.blocks().iter().take(state.rng.random_range(1..10)) {
            if !batch.is_confirmed() && block.height - state.final_height > self.max_undo_count {
                break;
            }
            assert_eq!(
                state.hashes.last(),
                Some(&self.chain.rules.parse_header(block.header).parent)
            );
            state.hashes.push(block.hash);
            if batch.is_confirmed() {
                assert_eq!(
                    std::mem::replace(&mut state.final_height, block.height),
                    block.height - 1
                );
            }
            assert!(block.height <= state.final_height + self.max_unconfirmed_count);
        }
        let received_height = state.hashes.len() as u64 - 1;
        let max_height = if state.is_frozen { state.executed_height } else { received_height };
        for height in
            state.executed_height + 1..=state.rng.random_range(state.executed_height..=max_height)
        {
            let block = BlockId { height, hash: state.hashes[height as usize] };
            if Some(block.hash) == self.invalid_hash {
                state.hashes.truncate(height as usize);
                return Err(ExecutorError::InvalidBlock { block, reason: "injected".into() });
            }
            state.executed_height = height;
        }
        if state.rng.random() {
            state.durable_height = state.executed_height.min(state.final_height);
        }
        let State { executed_height, durable_height, .. } = *state;
        Ok(Acknowledgement { received_height, executed_height, durable_height, state_digest: None })
    }

    fn max_unconfirmed_count(&self) -> u64 {
        self.max_unconfirmed_count
    }

    fn is_undo_log_full(&self) -> bool {
        let state = self.state.lock();
        state.executed_height.saturating_sub(state.final_height) >= self.max_undo_count
    }

    fn revert(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        self.inject_failure()?;
        let mut state = self.state.lock();
        assert_eq!(
            (state.hashes[block.height as usize], state.hashes.len() as u64 - 1),
            (block.hash, state.executed_height)
        );
        assert!((state.final_height..state.executed_height).contains(&block.height));
        state.hashes.truncate(block.height as usize + 1);
        state.executed_height = block.height;
        state.reverted_heights.push(block.height);
        Ok(())
    }

    fn finalize(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        self.inject_failure()?;
        let mut state = self.state.lock();
        assert_eq!(state.hashes[block.height as usize], block.hash);
        assert!((state.final_height + 1..=state.executed_height).contains(&block.height));
        state.final_height = block.height;
        Ok(())
    }
}

#[test]
fn executor_reaches_the_tip_and_follows_a_reorg_with_one_revert() {
    let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
    let fork = chain.generate_fork(105, |height| if height <= 80 { 1000 } else { 2000 });
    let executor = CheckingExecutor::new(&chain, 1);
    let node = executor.start_node(&directory, &chain);
    executor.wait_for_blocks(&node, &chain, 100);
    executor.replace_peer(&node, &fork);
    executor.wait_for_blocks(&node, &fork, 105);
    assert_eq!(executor.state.lock().reverted_heights, [80]);
}

#[test]
fn executor_gets_no_more_unconfirmed_blocks_than_it_asks_for() {
    let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
    let executor =
        CheckingExecutor { max_unconfirmed_count: 5, ..CheckingExecutor::new(&chain, 1) };
    executor.wait_for_blocks(&executor.start_node(&directory, &chain), &chain, 85);
}

#[test]
fn verdict_on_an_unconfirmed_block_marks_its_branch() {
    let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
    let fork = chain.generate_fork(105, |height| if height <= 95 { 1000 } else { 2000 });
    let executor = CheckingExecutor {
        invalid_hash: Some(fork.hashes[98]),
        ..CheckingExecutor::new(&chain, 1)
    };
    let node = executor.start_node(&directory, &fork);
    let invalid_block = BlockId { height: 98, hash: fork.hashes[98] };
    wait_for_status(&node, |status| status.sync.invalid_blocks[..] == [invalid_block]);
    let extension = chain.generate_fork(106, |_| 1000);
    executor.replace_peer(&node, &extension);
    executor.wait_for_blocks(&node, &extension, 106);
}

#[test]
fn block_that_only_invalid_blocks_bury_is_not_committed() {
    // The last executor holds one block too few for the whole depth.
    for (max_unconfirmed_count, max_height) in [(1000, 80), (DEPTH + 1, 80), (DEPTH, 81)] {
        let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
        let fork = chain.generate_fork(130, |_| 1000);
        let executor = CheckingExecutor {
            invalid_hash: Some(fork.hashes[101]),
            max_unconfirmed_count,
            ..CheckingExecutor::new(&chain, 1)
        };
        let node = executor.start_node(&directory, &fork);
        let status = wait_for_status(&node, |status| !status.sync.invalid_blocks.is_empty());
        let height = status.sync.committed.height.max(executor.state.lock().final_height);
        assert!(height <= max_height, "{height} with {max_unconfirmed_count} unconfirmed blocks");
        let rival = chain.generate_fork(105, |height| if height <= 85 { 1000 } else { 2000 });
        executor.replace_peer(&node, &rival);
        wait_for_status(&node, |status| status.sync.committed.height == 85);
        assert_eq!(executor.state.lock().hashes[..=100], rival.hashes[..=100]);
    }
}

#[test]
fn commits_continue_if_the_undo_log_or_the_staging_quota_holds_less_than_the_depth() {
    let chain = TestChain::generate(100, |_| 100_000);
    for (max_undo_count, staging_quota) in [(5, u64::MAX >> 1), (u64::MAX, 500_000)] {
        let executor = CheckingExecutor { max_undo_count, ..CheckingExecutor::new(&chain, 1) };
        let (directory, config) =
            (create_directory(), chain.create_config(&[start_declining_peer(&chain)]));
        let config = Config { confirmation_depth: DEPTH, staging_quota, ..config };
        let node = chain.describe_node(directory.path(), config).start(executor).unwrap();
        wait_for_status(&node, |status| status.sync.committed.height == 100 - DEPTH);
    }
}

/// Returns the status of a reverting client once it is synced or stalled. Its only source is synced,
/// and has a `staging_quota` of 5 bodies.
fn sync_behind_small_staging_quota(
    chain: &Arc<TestChain>,
    source_executor: CheckingExecutor,
) -> chainsync::NodeStatus {
    let directories = [create_directory(), create_directory()];
    let config = chain.create_config(&[start_declining_peer(chain)]);
    let config = Config { confirmation_depth: DEPTH, staging_quota: 500_000, ..config };
    let source = chain.describe_node(directories[0].path(), config);
    let source = source
        .listen_address(std::net::SocketAddr::from(([127, 0, 0, 1], 0)))
        .start(source_executor)
        .unwrap();
    wait_for_status(&source, |status| status.sync.committed.height == chain.tip_height() - DEPTH);
    let config = chain.create_config(&[source.listen_address().unwrap()]);
    let node =
        chain.describe_node(directories[1].path(), Config { confirmation_depth: DEPTH, ..config });
    let node = node.start(CheckingExecutor::new(chain, 1)).unwrap();
    wait_for_status(&node, |status| {
        status.sync.committed.height == chain.tip_height() - DEPTH
            || get_stall_code(status).is_some()
    })
}

#[test]
fn source_with_a_small_undo_log_and_staging_quota_serves_the_confirming_bodies() {
    let chain = TestChain::generate(100, |_| 100_000);
    let executor = CheckingExecutor { max_undo_count: 5, ..CheckingExecutor::new(&chain, 1) };
    let status = sync_behind_small_staging_quota(&chain, executor);
    assert_eq!((status.sync.committed.height, status.sync.stall_reason), (100 - DEPTH, None));
}

#[test]
#[should_panic(expected = "Some(BodyUnavailable")]
fn client_commits_all_blocks_of_a_source_that_cannot_revert_and_has_a_small_staging_quota() {
    // Bug 5604: such a source keeps to its quota, so it lacks the bodies that confirm its last commits.
    let chain = TestChain::generate(100, |_| 100_000);
    let executor =
        CheckingExecutor { max_unconfirmed_count: 0, ..CheckingExecutor::new(&chain, 1) };
    let status = sync_behind_small_staging_quota(&chain, executor);
    assert_eq!((status.sync.committed.height, status.sync.stall_reason), (100 - DEPTH, None));
}

#[test]
fn frozen_executor_with_unconfirmed_blocks_stalls_the_node_until_it_answers() {
    let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
    // With so few blocks it counts no depth, so its commits continue.
    let executor =
        CheckingExecutor { max_unconfirmed_count: 5, ..CheckingExecutor::new(&chain, 1) };
    let node = executor.start_node(&directory, &chain);
    executor.wait_for_blocks(&node, &chain, 85);
    executor.state.lock().is_frozen = true;
    executor.replace_peer(&node, &chain.generate_fork(101, |_| 1000));
    let status = wait_for_status(&node, |status| get_stall_code(status) == Some("executor"));
    assert_eq!(status.sync.committed.height, 81);
    executor.state.lock().is_frozen = false;
    wait_for_status(&node, |status| status.sync.state == chainsync::SyncState::Synced);
}

#[test]
fn each_block_takes_effect_once_under_reorgs_failures_and_restarts() {
    let run_seed = |seed| {
        let (chain, directory) = (TestChain::generate(100, |_| 1000), create_directory());
        let executor =
            CheckingExecutor { failure_probability: 0.02, ..CheckingExecutor::new(&chain, seed) };
        let (mut node, mut rng) =
            (executor.start_node(&directory, &chain), SmallRng::seed_from_u64(seed));
        let mut source = chain.clone();
        for tip_height in [102, 104, 106, 108] {
            executor.wait_for_blocks(&node, &source, source.tip_height());
            let fork_height = source.tip_height() - rng.random_range(0..=DEPTH);
            source = chain.generate_fork(tip_height, |height| match height <= fork_height {
                true => source.bodies[height as usize].len(),
                false => 1000 + tip_height as usize,
            });
            if rng.random_bool(0.3) {
                stop_node(&node);
                node = executor.start_node(&directory, &source);
            } else {
                executor.replace_peer(&node, &source);
            }
        }
        executor.wait_for_blocks(&node, &source, 108);
    };
    std::thread::scope(|scope| (0..8).for_each(|seed| _ = scope.spawn(move || run_seed(seed))));
}
