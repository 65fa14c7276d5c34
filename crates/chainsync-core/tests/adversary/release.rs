//! Starts from a commit record that has released far more than it has committed, as 0.3.0 wrote it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::{
    Action, BlockId, Budget, ChainRecord, CommitState, Config, Coordinator, Event, HeaderRecord,
    HeaderRecords, LogId, Now, Recovered, Reload, SigningKey, Status, Storage, StorageError,
    SyncState, Work,
};

use crate::chain::{BODY_LENGTH, Branch, CHAIN, HEADER_LENGTH};
use crate::harness::{Harness, Server, Settings};
use crate::storage::HeaderLogs;

const TIP_HEIGHT: u64 = 1000;
const COMMITTED_HEIGHT: u64 = 100;
const RELEASED_HEIGHT: u64 = 990;

type Result<T> = std::result::Result<T, StorageError>;

/// Has the body of every header.
struct FullStorage(HeaderLogs);

impl Storage for FullStorage {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<()> {
        self.0.append_headers(log, records)
    }

    fn read_headers(&self, log: LogId, first_index: u64, count: usize) -> Result<HeaderRecords> {
        self.0.read_headers(log, first_index, count)
    }

    fn repair_headers(&mut self, log: LogId, index: u64, records: &HeaderRecords) -> Result<()> {
        self.0.repair_headers(log, index, records)
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<()> {
        self.0.truncate_headers(log, count)
    }

    fn find_bodies(&self, _: u64, records: &HeaderRecords) -> Result<Vec<Option<u32>>> {
        Ok(vec![Some(BODY_LENGTH as u32); records.len()])
    }
}

fn get_id(branch: &Branch, height: u64) -> BlockId {
    BlockId { height, hash: branch.hashes[height as usize] }
}

/// A node without peers.
struct Fixture {
    branch: Rc<Branch>,
    coordinator: Coordinator<FullStorage>,
    now: Now,
    /// The last commit record.
    state: CommitState,
    /// The executor persists each granted block at once, up to `max_executed_height`.
    executed_height: u64,
    max_executed_height: u64,
    granted_height: u64,
}

impl Fixture {
    fn start(
        executed_height: u64,
        change: impl FnOnce(&Branch, &mut Config, &mut CommitState),
    ) -> Self {
        let (branch, mut config) = (Branch::new(TIP_HEIGHT), Settings::default().config);
        let mut records = HeaderRecords::with_capacity(HEADER_LENGTH, 0);
        for (height, &hash) in (0..).zip(&branch.hashes) {
            let header = &branch.encode_headers(height..height + 1);
            records.push(HeaderRecord { hash, total_work: Work::from(height + 1), header });
        }
        let mut storage = FullStorage(HeaderLogs::default());
        storage.append_headers(LogId::MAIN, &records).unwrap();
        let mut state = CommitState::at_genesis(get_id(&branch, RELEASED_HEIGHT));
        state.committed = get_id(&branch, COMMITTED_HEIGHT);
        change(&branch, &mut config, &mut state);
        let recovered = Recovered { state: state.clone(), header_count: TIP_HEIGHT + 1 };
        let now = Now { monotonic: Duration::ZERO, unix_seconds: TIP_HEIGHT };
        let (chain, budget) = (Arc::new(CHAIN), Budget::new(256 << 20));
        let coordinator = Coordinator::new(config, chain, budget, storage, recovered, now).unwrap();
        let mut fixture = Self {
            branch,
            coordinator,
            now,
            state,
            executed_height,
            max_executed_height: u64::MAX,
            granted_height: 0,
        };
        fixture.start_executor();
        fixture
    }

    fn emit_event(&mut self, event: Event) {
        self.coordinator.handle_event(self.now, event).unwrap();
    }

    fn start_executor(&mut self) {
        self.granted_height = 0;
        let position = get_id(&self.branch, self.executed_height);
        self.emit_event(Event::ExecutorReady { position });
    }

    fn run_for(&mut self, seconds: u32) -> Status {
        for _ in 0..50 * seconds {
            self.now.monotonic += Duration::from_millis(20);
            self.coordinator.handle_tick(self.now).unwrap();
            while let Some(action) = self.coordinator.poll_action() {
                match action {
                    Action::Commit(state) => {
                        self.state = state;
                        self.emit_event(Event::Committed);
                    }
                    Action::Execute { height, .. } => self.granted_height = height,
                    Action::RestartExecutor => self.start_executor(),
                    Action::CheckBodies { heights } => {
                        self.emit_event(Event::BodiesChecked { heights })
                    }
                    Action::Abort { reason } => panic!("{reason}"),
                    _ => {}
                }
            }
            let height = self.granted_height.min(self.max_executed_height);
            if height > self.executed_height {
                self.executed_height = height;
                self.emit_event(Event::Executed { height, durable_height: height });
            }
            self.coordinator.check_invariants().unwrap();
        }
        self.coordinator.get_status(self.now)
    }
}

/// Lists two signers with a quorum of one. The second has signed the released block.
fn add_signers(branch: &Branch, config: &mut Config, state: &mut CommitState) {
    config.anchor.signer_quorum = 1.try_into().ok();
    for (secret, height) in [(0, COMMITTED_HEIGHT + 5), (1, RELEASED_HEIGHT)] {
        let key = SigningKey::from_secret(&[secret; 32]);
        config.anchor.signers.insert(key.public_key());
        state.signatures.push(key.sign_block(branch.hashes[0], get_id(branch, height)));
    }
}

#[test]
fn large_release_shrinks_and_is_then_committed() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT + 50, |_, _, _| {});
    fixture.max_executed_height = 0;
    assert_eq!(fixture.run_for(5).committed.height, COMMITTED_HEIGHT + 50);
    assert!((151..=214).contains(&fixture.state.released.height), "{:?}", fixture.state);
    fixture.max_executed_height = u64::MAX;
    assert_eq!(fixture.run_for(5).committed, get_id(&fixture.branch, RELEASED_HEIGHT));
}

fn create_fork_records(fork_height: u64) -> Vec<ChainRecord> {
    let fork = Branch::new(fork_height).create_fork(fork_height, 2 * TIP_HEIGHT, 1, 1);
    let samples =
        [fork_height, fork_height + 1, 2 * TIP_HEIGHT].map(|height| get_id(&fork, height));
    vec![ChainRecord::new(Work::from(2 * TIP_HEIGHT), Some(samples[2]), samples)]
}

#[test]
fn recorded_deep_fork_stops_the_commit_of_released_and_executed_blocks() {
    let records = create_fork_records(200);
    let mut fixture = Fixture::start(250, |_, _, state| state.chain_records.clone_from(&records));
    let status = fixture.run_for(30);
    assert!(status.committed.height <= 200, "{status:?}");
    assert_eq!(status.stall_reason.map(|reason| reason.code()), Some("deep_fork"));
    assert_eq!((fixture.executed_height, fixture.state.released.height), (250, 250));
    assert_eq!(fixture.state.chain_records, records);
}

/// Starts a node with a recorded fork at `fork_height` and an executor whose position is unknown.
fn start_with_fork_and_absent_executor(fork_height: u64) -> Fixture {
    let records = create_fork_records(fork_height);
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, |_, _, state| state.chain_records = records);
    fixture.emit_event(Event::ExecutorFailed { reason: "it is disconnected".into() });
    fixture
}

fn get_stall_code(status: Status) -> Option<&'static str> {
    status.stall_reason.map(|reason| reason.code())
}

#[test]
fn fork_below_released_blocks_is_deep_only_if_the_executor_position_is_above_it() {
    for (executed_height, expected_code) in [(200, None), (201, Some("deep_fork"))] {
        let mut fixture = start_with_fork_and_absent_executor(200);
        let status = fixture.run_for(2);
        assert_eq!((status.state, status.stall_reason), (SyncState::Syncing, None));
        fixture.executed_height = executed_height;
        fixture.start_executor();
        assert_eq!(get_stall_code(fixture.run_for(1)), expected_code);
        fixture.emit_event(Event::ExecutorFailed { reason: "it is disconnected".into() });
        assert_eq!(get_stall_code(fixture.run_for(1)), expected_code);
    }
}

#[test]
fn fork_below_released_blocks_is_deep_after_the_position_timeout() {
    let mut fixture = start_with_fork_and_absent_executor(COMMITTED_HEIGHT);
    assert_eq!(get_stall_code(fixture.run_for(10)), Some("executor"));
    assert_eq!(get_stall_code(fixture.run_for(16)), Some("deep_fork"));
    assert_eq!(get_stall_code(fixture.run_for(60)), Some("deep_fork"));
}

#[test]
fn fork_below_a_commit_is_deep_without_the_executor_position() {
    let mut fixture = start_with_fork_and_absent_executor(COMMITTED_HEIGHT - 1);
    assert_eq!(get_stall_code(fixture.run_for(1)), Some("deep_fork"));
}

#[test]
fn checkpoint_against_a_released_block_applies_at_the_start() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, |branch, config, _| {
        config.anchor.checkpoints.insert(500, branch.create_fork(200, 500, 1, 1).hashes[500]);
    });
    let status = fixture.run_for(30);
    assert_eq!((status.committed.height, fixture.executed_height), (100, 100));
    assert!(status.main_tip.height < 500, "{status:?}");
}

#[test]
fn follower_commits_no_released_block_of_a_key_that_was_removed_before_the_start() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, |branch, config, state| {
        add_signers(branch, config, state);
        config.anchor.signers.remove(&state.signatures[1].signer);
    });
    assert_eq!((fixture.run_for(30).committed.height, fixture.executed_height), (105, 105));
}

#[test]
fn follower_commits_no_released_block_of_a_key_that_a_reload_removed() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, add_signers);
    fixture.max_executed_height = 0;
    assert_eq!(fixture.run_for(5).commit_limit, RELEASED_HEIGHT);
    assert!(fixture.granted_height > 105);
    let mut anchor = fixture.coordinator.anchor().clone();
    anchor.signers.remove(&SigningKey::from_secret(&[1; 32]).public_key());
    fixture.emit_event(Event::from(Reload::new(Vec::new(), anchor)));
    fixture.run_for(1);
    fixture.max_executed_height = u64::MAX;
    assert_eq!((fixture.run_for(30).committed.height, fixture.executed_height), (105, 105));
}

#[test]
fn released_blocks_must_pass_the_work_rule_again_after_a_start() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, |_, _, _| {});
    fixture.now.unix_seconds = 10 * TIP_HEIGHT;
    assert_eq!((fixture.run_for(30).committed.height, fixture.executed_height), (100, 100));
}

#[test]
fn executed_blocks_are_not_committed_on_the_work_of_a_rejected_branch() {
    let mut fixture = Fixture::start(COMMITTED_HEIGHT, |_, _, _| {});
    fixture.max_executed_height = 0;
    fixture.run_for(5);
    assert!(fixture.granted_height > 150);
    fixture.executed_height = 150;
    fixture.emit_event(Event::Executed { height: 150, durable_height: COMMITTED_HEIGHT });
    let block = get_id(&fixture.branch, 151);
    fixture.emit_event(Event::ExecutionRejected { block, reason: "invalid".into() });
    assert_eq!(fixture.run_for(60).committed.height, 100, "the rest has too low a work rate");
}

/// The heavier branch would fail execution at height 51, but the executor is past that height.
#[test]
#[should_panic(expected = "bug 502: no commit beside an honest peer")]
fn wiped_node_follows_its_executor_past_a_heavier_invalid_branch() {
    let honest = Branch::new(100);
    let branches = [&honest, &honest.create_fork(50, 100, 2, 1)];
    let servers = branches.map(|branch| Server::new(branch, 1e8)).into();
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    let event = Event::ExecutorReady { position: get_id(&honest, 70) };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(30.0);
    assert!(harness.get_status().committed.height > 0, "bug 502: no commit beside an honest peer");
}
