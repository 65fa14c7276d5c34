//! Makes each checker fire: every test passes a correct state, and then breaks one thing in it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chainsync::units::ByteSize;
use chainsync_core::wire::{HeartbeatTime, SignerState};
use chainsync_core::{
    BlockId, BodyRequest, Bottleneck, Budget, CommitState, Config, HeaderRecord, HeaderRecords,
    LogId, Now, PeerState, PeerStatus, Run, SigningKey, Status, Storage, SyncState, Work,
};
use chainsync_testbed::behavior::{Behavior, Script, ScriptedPeer};
use chainsync_testbed::chain::{
    AnchorKind, Backend, BlockTree, BodySize, Branch, ChainDescription, ChainPlan, Distribution,
    ProtocolKind,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;
use crate::node::{ExecutorPosition, MemoryStore};
use crate::oracle::Oracle;

const BODY_LENGTH: u32 = 1000;
const SECOND: Duration = Duration::from_secs(1);

/// A chain of 40 blocks with the anchor at 20, a confirmation depth of 5 and a fork above 25.
struct Fixture {
    honest: Arc<Branch>,
    fork: Arc<Branch>,
    oracle: Oracle,
    config: Config,
    store: MemoryStore,
    checker: SafetyChecker,
}

fn build_records(branch: &Branch, heights: std::ops::RangeInclusive<u64>) -> HeaderRecords {
    let mut records = HeaderRecords::with_capacity(branch.get_header(0).len(), 0);
    for height in heights {
        let (hash, total_work) = (branch.get_hash(height), branch.get_total_work(height));
        records.push(HeaderRecord { hash, total_work, header: branch.get_header(height) });
    }
    records
}

#[track_caller]
fn assert_fires(verdict: Verdict, expected: Rule) {
    assert_eq!(verdict.map_err(|violation| violation.rule), Err(expected));
}

impl Fixture {
    fn new() -> Self {
        let mean = ByteSize(BODY_LENGTH.into());
        let body_size = BodySize { distribution: Distribution::Fixed, mean, max: None };
        let chain = ChainDescription::new(ProtocolKind::Native, 40, body_size);
        let plan = ChainPlan { seed: 1, chain, reorgs: Vec::new(), has_signers: false };
        let tree = Arc::new(BlockTree::open(plan, Backend::MemoryWithoutBodies).unwrap());
        let behavior = Behavior::create_fork(25, 10, false);
        let peer = ScriptedPeer::new(&tree, Script::new(1, behavior)).unwrap();
        let (honest, fork) =
            (tree.honest_branches()[0].clone(), peer.own_branch().unwrap().clone());
        let mut oracle = Oracle::default();
        oracle.insert_branch(&honest, true);
        oracle.insert_branch(&fork, false);
        let mut config = Config::new(honest.create_anchor(AnchorKind::MinWork, 20), Vec::new());
        config.confirmation_depth = 5;
        let store = MemoryStore::new(&*tree.rules().chain, 0);
        Self { honest, fork, oracle, config, store, checker: SafetyChecker::default() }
    }

    /// Delivers and stores the headers and bodies of `branch` up to `height`.
    fn download(mut self, select: fn(&Self) -> &Arc<Branch>, height: u64) -> Self {
        let branch = select(&self).clone();
        let hashes: Vec<_> = (1..=height).map(|height| branch.get_hash(height)).collect();
        self.checker.record_headers(&self.oracle, &hashes);
        self.store.append_headers(LogId::MAIN, &build_records(&branch, 1..=height)).unwrap();
        (1..=height).for_each(|height| self.store.insert_body(branch.get_id(height), BODY_LENGTH));
        self
    }

    fn with_honest_blocks(height: u64) -> Self {
        Self::new().download(|fixture| &fixture.honest, height)
    }

    fn get_id(&self, height: u64) -> BlockId {
        BlockId { height, hash: self.store.find_main_hash(height).unwrap() }
    }

    fn build_state(&self, committed_height: u64, released_height: u64) -> CommitState {
        let released = self.get_id(released_height);
        let committed = self.get_id(committed_height);
        CommitState { committed, ..CommitState::at_genesis(released) }
    }

    fn commit(&mut self, committed_height: u64, released_height: u64) {
        self.store.begin_commit(self.build_state(committed_height, released_height));
        self.store.finish_commit().unwrap();
    }

    fn check_commit(&self, executed_height: u64, state: &CommitState) -> Verdict {
        let executed = self.get_id(executed_height);
        let position = ExecutorPosition {
            max_executed_height: executed_height,
            ..ExecutorPosition::at_genesis(executed)
        };
        self.checker.check_commit(&self.config, &self.oracle, &self.store, position, state)
    }

    fn check_report(&mut self, height: u64) -> Verdict {
        let block = self.get_id(height);
        self.checker.check_report(&self.oracle, &self.store, block)
    }

    fn check_main_log(&mut self) -> Verdict {
        self.checker.check_main_log(&self.config, &self.oracle, &mut self.store)
    }
}

#[test]
fn lower_height_is_a_regression() {
    let mut fixture = Fixture::with_honest_blocks(40);
    fixture.commit(10, 10);
    fixture.check_report(10).unwrap();
    assert_fires(fixture.check_commit(10, &fixture.build_state(9, 10)), Rule::CommitRegression);
    assert_fires(fixture.check_report(9), Rule::CommitRegression);
}

#[test]
fn report_needs_a_durable_record_and_durable_bodies() {
    let mut fixture = Fixture::with_honest_blocks(40);
    fixture.store.begin_commit(fixture.build_state(10, 10));
    assert_fires(fixture.check_report(10), Rule::CommitDurability);

    let mut fixture = Fixture::with_honest_blocks(40);
    fixture.store.insert_body(fixture.fork.get_id(26), BODY_LENGTH);
    fixture.commit(30, 30);
    assert_fires(fixture.check_report(30), Rule::CommitDurability);
}

#[test]
fn commit_needs_execution() {
    let fixture = Fixture::with_honest_blocks(40);
    fixture.check_commit(10, &fixture.build_state(10, 12)).unwrap();
    assert_fires(fixture.check_commit(9, &fixture.build_state(10, 12)), Rule::CommitDurability);
}

#[test]
fn release_needs_the_anchor_and_confirmations_or_a_checkpoint() {
    let fixture = Fixture::with_honest_blocks(30);
    fixture.check_commit(0, &fixture.build_state(0, 25)).unwrap();
    assert_fires(fixture.check_commit(0, &fixture.build_state(0, 26)), Rule::CommitLimit);

    let mut fixture = Fixture::with_honest_blocks(19);
    assert_fires(fixture.check_commit(0, &fixture.build_state(0, 1)), Rule::CommitLimit);
    fixture.config.anchor.checkpoints.insert(18, fixture.honest.get_hash(18));
    fixture.check_commit(0, &fixture.build_state(0, 18)).unwrap();
    assert_fires(fixture.check_commit(0, &fixture.build_state(0, 19)), Rule::CommitLimit);
}

#[test]
fn release_needs_half_the_work_rate() {
    let check_at = |interval_count: u64| {
        let mut fixture = Fixture::with_honest_blocks(30);
        fixture.checker.record_time(fixture.honest.get_timestamp(20) + 600 * interval_count);
        fixture.check_commit(0, &fixture.build_state(0, 21))
    };
    check_at(20).unwrap();
    assert_fires(check_at(21), Rule::CommitLimit);
}

#[test]
fn release_with_signers_needs_a_quorum() {
    let mut fixture = Fixture::with_honest_blocks(40);
    let keys = [1, 2, 3].map(|byte| SigningKey::from_secret(&[byte; 32]));
    fixture.config.anchor.signers.extend(keys.iter().map(SigningKey::public_key));
    for (key, height) in keys.iter().zip([30, 10]) {
        let signature = key.sign_block(fixture.honest.get_hash(0), fixture.get_id(height));
        fixture.checker.record_signatures(&fixture.oracle, &[signature]);
    }
    fixture.check_commit(0, &fixture.build_state(0, 10)).unwrap();
    assert_fires(fixture.check_commit(0, &fixture.build_state(0, 11)), Rule::CommitLimit);
}

#[test]
fn block_of_a_fork_is_forged() {
    let mut fixture = Fixture::new().download(|fixture| &fixture.fork, 35);
    fixture.commit(26, 26);
    fixture.check_report(25).unwrap();
    assert_fires(fixture.check_report(26), Rule::ForgedCommit);
}

#[test]
fn commit_limit_must_stay_below_a_fork() {
    let fixture = Fixture::new().download(|fixture| &fixture.fork, 35);
    check_limit(&fixture.oracle, &fixture.store, 25).unwrap();
    assert_fires(check_limit(&fixture.oracle, &fixture.store, 26), Rule::ForgedCommit);
}

#[test]
fn main_log_must_be_linked_and_agree_with_checkpoints() {
    let mut fixture = Fixture::with_honest_blocks(30);
    fixture.check_main_log().unwrap();
    fixture.store.append_headers(LogId::MAIN, &build_records(&fixture.fork, 31..=31)).unwrap();
    assert_fires(fixture.check_main_log(), Rule::MainLog);

    let mut fixture = Fixture::new().download(|fixture| &fixture.fork, 35);
    fixture.config.anchor.checkpoints.insert(30, fixture.honest.get_hash(30));
    assert_fires(fixture.check_main_log(), Rule::MainLog);
}

#[test]
fn executor_gets_only_the_next_released_block() {
    let mut fixture = Fixture::with_honest_blocks(40);
    fixture.commit(0, 10);
    let check = |position, height| {
        let (position, block) = (fixture.get_id(position), fixture.get_id(height));
        check_execution(&fixture.oracle, &fixture.store, position, block)
    };
    check(9, 10).unwrap();
    assert_fires(check(8, 10), Rule::ExecutorOrder);
    assert_fires(check(10, 10), Rule::ExecutorOrder);
    assert_fires(check(10, 11), Rule::DurableBeforeExecute);
}

#[test]
fn pruning_respects_retention() {
    let mut fixture = Fixture::with_honest_blocks(40);
    let state = CommitState { first_body_height: 11, ..fixture.build_state(20, 20) };
    assert_fires(fixture.check_commit(20, &state), Rule::Pruning);
    fixture.config.retain_blocks = Some(11);
    assert_fires(fixture.check_commit(20, &state), Rule::Pruning);
    fixture.config.retain_blocks = Some(10);
    assert_fires(fixture.check_commit(20, &state), Rule::Pruning);
    fixture.commit(20, 20);
    fixture.check_commit(20, &state).unwrap();
}

#[test]
fn body_request_must_match_its_headers_and_reserve_its_reply() {
    let fixture = Fixture::new();
    let check = |last_height, reserved_bytes| {
        let request = BodyRequest {
            scope: Default::default(),
            run: Run { first_height: 1, last: fixture.honest.get_id(last_height) },
            headers: build_records(&fixture.honest, 1..=2),
            max_length: 2 * BODY_LENGTH as usize,
            headroom: 0,
            body_lengths: Vec::new(),
            reservation: Budget::new(reserved_bytes).try_reserve(reserved_bytes, 0).unwrap(),
        };
        check_body_request(
            &*fixture.honest.rules().chain,
            &fixture.oracle,
            fixture.honest.rules().protocol.capabilities(),
            &request,
        )
    };
    check(2, 5000).unwrap();
    assert_fires(check(2, 4096), Rule::MemoryBudget);
    assert_fires(check(3, 5000), Rule::RequestLimits);
    check_request_count(256, 256).unwrap();
    assert_fires(check_request_count(257, 256), Rule::RequestLimits);
}

#[test]
fn ledger_must_match_the_buffers() {
    let budget = Budget::new(100);
    let _reservation = budget.try_reserve(60, 0).unwrap();
    check_memory(&budget, 60, true).unwrap();
    check_memory(&budget, 50, false).unwrap();
    assert_fires(check_memory(&budget, 61, false), Rule::MemoryBudget);
    assert_fires(check_memory(&budget, 50, true), Rule::ReservationLeak);
}

#[test]
fn pruning_is_due_with_the_first_commit_that_can_know_the_durable_height() {
    let Fixture { mut store, .. } = Fixture::with_honest_blocks(40);
    let (state, mut deadline) = (store.commit_state().clone(), PruningDeadline::default());
    assert_eq!([10, 10].map(|height| deadline.update(&store, height)), [0, 10]);
    deadline.update(&store, 20);
    let due_heights = [(); 3].map(|()| {
        store.finish_commit().unwrap();
        store.begin_commit(state.clone());
        deadline.update(&store, 20)
    });
    assert_eq!(due_heights, [10, 10, 20]);
}

#[test]
fn pruned_node_that_keeps_old_bodies_exceeds_its_disk_bound() {
    let Fixture { mut config, mut store, .. } = Fixture::with_honest_blocks(40);
    (config.staging_quota, config.retain_blocks) = (100_000_000, Some(10));
    let get_block = |height| BlockId { height, hash: store.find_main_hash(height).unwrap() };
    let (blocks, tip) = ((1..=40).map(get_block).collect::<Vec<_>>(), get_block(40));
    blocks.into_iter().for_each(|block| store.insert_body(block, 100_000_000));
    for (first_body_height, is_valid) in [(25, false), (26, true)] {
        store.begin_commit(CommitState { first_body_height, ..CommitState::at_genesis(tip) });
        store.finish_commit().unwrap();
        let verdict = check_disk_usage(&config, &store, (40, 40), (0, 0));
        assert_eq!(verdict.err().map(|it| it.rule), (!is_valid).then_some(Rule::DiskQuota));
    }
}

#[test]
fn staged_bodies_and_spools_have_quotas() {
    let Fixture { mut config, mut store, fork, .. } = Fixture::with_honest_blocks(40);
    (config.staging_quota, config.header_spool_quota) = (10 * u64::from(BODY_LENGTH), 1000);
    check_disk_usage(&config, &store, (30, 30), (0, 0)).unwrap();
    assert_fires(check_disk_usage(&config, &store, (29, 29), (0, 0)), Rule::DiskQuota);
    store.append_headers(LogId(1), &build_records(&fork, 26..=35)).unwrap();
    assert_fires(check_disk_usage(&config, &store, (30, 30), (0, 0)), Rule::DiskQuota);
}

#[test]
fn gap_counts_only_while_a_commit_is_due() {
    let mut checker = ProgressChecker::default();
    checker.check(100 * SECOND, 0, false).unwrap();
    checker.check(130 * SECOND, 1, true).unwrap();
    checker.check(160 * SECOND, 1, true).unwrap();
    assert_fires(checker.check(161 * SECOND, 1, true), Rule::Progress);
}

#[test]
fn gap_sums_the_uptime_of_several_processes() {
    let mut checker = ProgressChecker::default();
    checker.check(20 * SECOND, 0, true).unwrap();
    checker.restart(100 * SECOND);
    checker.check(110 * SECOND, 0, true).unwrap();
    assert_fires(checker.check(111 * SECOND, 0, true), Rule::Progress);
}

#[test]
fn only_hostile_peers_may_be_banned() {
    let peers = [PeerStatus {
        member: false,
        mirror: false,
        native: false,
        resolved_address: None,
        address: "peer".into(),
        inbound: false,
        state: PeerState::Banned,
        last_error: None,
        claimed_height: 0,
        verified_height: 0,
        bytes_per_second: 0.0,
        round_trip_seconds: 0.0,
        subflow_count: 0,
        in_flight_bytes: 0,
        received_bytes: 0,
    }];
    check_bans(&peers, |_| false).unwrap();
    assert_fires(check_bans(&peers, |_| true), Rule::HonestBan);
}

fn create_status(honest: &Branch) -> Status {
    Status {
        bootstrap: None,
        sites: Default::default(),
        signers: Default::default(),
        state: SyncState::Synced,
        stall_reason: None,
        hold_reason: None,
        bottleneck: Bottleneck::None,
        committed: honest.get_id(35),
        commit_limit: 35,
        executed_height: 35,
        downloaded_height: 40,
        header_height: 40,
        main_tip: honest.get_id(40),
        offered_tip: honest.get_id(40),
        validation: None,
        main_work: honest.get_total_work(40),
        tip_age_seconds: 0,
        max_tip_age_seconds: 0,
        first_body_height: 1,
        backfill_heights: None,
        download_rate: 0.0,
        peer_count: 1,
        invalid_blocks: Vec::new(),
        chain_records: Vec::new(),
        counters: Default::default(),
    }
}

#[test]
fn state_must_be_true() {
    let Fixture { config, honest, .. } = Fixture::new();
    let check = |state, main_work, idle_time, tip_age| {
        let status = Status { state, main_work, ..create_status(&honest) };
        check_status(&config, 60 * SECOND, &status, idle_time, tip_age)
    };
    let work = honest.get_total_work(40);
    check(SyncState::Synced, work, 100 * SECOND, SECOND).unwrap();
    assert_fires(check(SyncState::Synced, work, SECOND, 61 * SECOND), Rule::Status);
    assert_fires(check(SyncState::Synced, Work::from(1), SECOND, SECOND), Rule::Status);
    assert_fires(check(SyncState::Syncing, work, 31 * SECOND, SECOND), Rule::Status);
    assert_fires(check(SyncState::Stalled, work, SECOND, SECOND), Rule::Status);
}

#[test]
fn store_rejects_calls_that_break_its_contract() {
    let mut fixture = Fixture::with_honest_blocks(30);
    fixture.commit(10, 10);
    fixture.store.truncate_headers(LogId::MAIN, 30).unwrap();
    let results = [
        fixture.store.truncate_headers(LogId::MAIN, 10),
        fixture.store.read_headers(LogId::MAIN, 29, 2).map(drop),
        fixture.store.repair_headers(LogId::MAIN, 26, &build_records(&fixture.fork, 26..=26)),
    ];
    assert!(results.iter().all(Result::is_err), "{results:?}");
}

#[test]
fn crash_during_a_commit_recovers_the_old_or_the_new_record() {
    let recover_height = |seed| {
        let mut fixture = Fixture::with_honest_blocks(30);
        fixture.commit(10, 10);
        fixture.store.begin_commit(fixture.build_state(20, 20));
        fixture.store.crash(false, &mut SmallRng::seed_from_u64(seed));
        let chain = &*fixture.honest.rules().chain;
        let recovered = fixture.store.recover(chain).unwrap();
        assert_eq!(recovered.header_count, 31);
        recovered.state.committed.height
    };
    assert_eq!((0..20).map(recover_height).collect::<BTreeSet<_>>(), [10, 20].into());
}

/// Checks `status` for 3 s. Each of three signers has named these heights as committed and as its tip.
fn check_follower(heights: &[(u64, u64)], change: impl FnOnce(&mut Status, &Branch)) -> Verdict {
    let Fixture { mut config, honest, fork, oracle, mut checker, .. } = Fixture::new();
    let keys = [0, 1, 2].map(|key| SigningKey::from_secret(&[key; 32]));
    config.anchor.signers = keys.iter().map(SigningKey::public_key).collect();
    for (key, &(committed_height, tip_height)) in keys.iter().zip(heights) {
        let committed = BlockId { height: committed_height, ..BlockId::default() };
        let state = SignerState { committed, tip: honest.get_id(tip_height), is_synced: true };
        let time = HeartbeatTime { unix_seconds: 0, sequence: 0 };
        let heartbeat = key.sign_heartbeat(honest.get_hash(0), time, state);
        checker.follower.record_heartbeats(Now::default(), &[heartbeat]);
    }
    let mut status = create_status(&honest);
    change(&mut status, &fork);
    (0..30).try_for_each(|step| {
        let now = Now { monotonic: step * SECOND / 10, unix_seconds: 0 };
        checker.follower.check(now, &config.anchor, &oracle, &status)
    })
}

#[test]
fn follower_needs_a_quorum_for_its_tip_and_the_commits_of_a_quorum_to_be_synced() {
    let (equal, ahead) = ((35, 40), (1000, 40));
    check_follower(&[equal, equal, ahead], |_, _| ()).unwrap();
    check_follower(&[ahead, ahead], |status, _| status.state = SyncState::Syncing).unwrap();
    assert_fires(check_follower(&[equal, ahead, ahead], |_, _| ()), Rule::Status);
    assert_fires(check_follower(&[equal, (35, 39)], |_, _| ()), Rule::Status);
    let verdict = check_follower(&[equal], |status, _| status.offered_tip = status.committed);
    assert_fires(verdict, Rule::Status);
    let verdict = check_follower(&[equal; 3], |status, fork| status.offered_tip = fork.get_id(30));
    assert_fires(verdict, Rule::ForgedCommit);
}
