use super::*;
use crate::BlockHash;

fn create_id(height: u64) -> BlockId {
    BlockId { height, hash: BlockHash([height as u8; 32]) }
}

#[derive(Default)]
struct FakeChain {
    limit_height: u64,
    trusted_height: u64,
    written_height: u64,
}

impl MainChain for FakeChain {
    fn get_limit_height(&self) -> u64 {
        self.limit_height
    }

    fn get_trusted_height(&self) -> u64 {
        self.trusted_height
    }

    fn get_written_height(&self, _height: u64) -> u64 {
        self.written_height
    }

    fn get_invalid_blocks(&self) -> &[BlockId] {
        &[]
    }

    fn read_block_id(&self, height: u64) -> Result<BlockId> {
        Ok(create_id(height))
    }

    fn contains_block(&self, block: BlockId) -> Result<bool> {
        Ok(block == create_id(block.height))
    }
}

struct Fixture {
    committer: Committer,
    chain: FakeChain,
    now: Seconds,
}

impl Fixture {
    /// A store that is committed at `height`, and holds the bodies from `first_body_height`.
    fn new(height: u64, first_body_height: u64, retain_blocks: Option<u64>) -> Self {
        let state = CommitState { first_body_height, ..CommitState::at_genesis(create_id(height)) };
        let chain = FakeChain { limit_height: height, written_height: height, trusted_height: 0 };
        Self { committer: Committer::new(0.0, state, retain_blocks), chain, now: 0.0 }
    }

    fn update_executor(&mut self) -> Option<ExecutorOutcome> {
        self.committer.update_executor(self.now, &self.chain).unwrap()
    }

    fn attach_executor(&mut self, height: u64) -> Option<ExecutorOutcome> {
        self.committer.handle_executor_ready(create_id(height));
        self.update_executor()
    }

    fn request_commit(&mut self) -> bool {
        self.now += 1.0;
        self.committer.request_commit(self.now, &self.chain).unwrap().is_some()
    }

    /// Returns the body heights of the new durable record.
    fn run_commit(&mut self) -> (u64, Option<Range<u64>>) {
        assert!(self.request_commit());
        self.committer.handle_committed(self.now);
        let durable = self.committer.durable();
        (durable.first_body_height, durable.backfill.clone())
    }

    fn write_run(&mut self, first_height: u64, last_height: u64) -> bool {
        self.committer.handle_written(Run { first_height, last: create_id(last_height) })
    }

    fn take_granted_height(&mut self) -> Option<u64> {
        self.committer.grant_execution().map(|action| match action {
            Action::Execute { height, .. } => height,
            other => panic!("expected Execute, got {other:?}"),
        })
    }
}

#[test]
fn block_is_durable_before_execution_and_executed_before_its_commit() {
    let mut fixture = Fixture::new(0, 1, None);
    (fixture.chain.limit_height, fixture.chain.written_height) = (8, 10);
    assert!(!fixture.request_commit(), "the executor has not reported its position");
    fixture.attach_executor(0);
    assert!(fixture.request_commit());
    assert_eq!((fixture.take_granted_height(), fixture.committer.irreversible_height()), (None, 8));
    assert!(!fixture.committer.handle_committed(fixture.now));
    assert_eq!([fixture.take_granted_height(), fixture.take_granted_height()], [Some(8), None]);
    fixture.committer.handle_executed(fixture.now, 5, 5);
    fixture.run_commit();
    assert_eq!(fixture.committer.durable().committed, create_id(5));
}

#[test]
fn pruning_stops_at_the_executor_and_at_a_consumer() {
    let mut fixture = Fixture::new(100, 1, Some(10));
    assert!(!fixture.request_commit());
    fixture.attach_executor(100);
    fixture.committer.handle_executed(0.0, 100, 60);
    fixture.committer.set_consumer_height(40);
    assert_eq!(fixture.run_commit(), (40, None));
    fixture.committer.set_consumer_height(u64::MAX);
    assert_eq!(fixture.run_commit(), (61, None));
    fixture.committer.handle_executed(0.0, 100, 100);
    assert_eq!(fixture.run_commit(), (91, None));
    fixture.committer.set_consumer_height(0);
    assert!(!fixture.request_commit(), "a consumer holds bodies, but fetches none");
}

#[test]
fn raised_retention_is_backfilled_once_the_record_protects_it() {
    let mut fixture = Fixture::new(100, 91, Some(50));
    assert_eq!(fixture.committer.find_backfill_heights(), Some(51..91));
    assert!(fixture.request_commit());
    assert_eq!(fixture.committer.find_unqueued_heights(), None);
    assert!(!fixture.write_run(51, 60));
    fixture.committer.handle_committed(fixture.now);
    assert_eq!(fixture.committer.find_unqueued_heights(), Some(51..91));
    assert!(fixture.write_run(71, 90) && fixture.write_run(45, 60));
    assert_eq!(fixture.run_commit(), (91, Some(51..61)));

    let restarted = Committer::new(0.0, fixture.committer.durable().clone(), Some(50));
    assert_eq!(restarted.find_unqueued_heights(), Some(61..91));

    assert!(fixture.write_run(61, 70) && fixture.request_commit());
    assert_eq!(fixture.committer.find_backfill_heights(), Some(61..91));
    fixture.committer.handle_committed(fixture.now);
    assert_eq!(fixture.committer.find_backfill_heights(), None);
    assert_eq!(fixture.committer.first_body_height(), 51);
}

#[test]
fn replay_of_pruned_blocks_prunes_behind_the_executor() {
    let mut fixture = Fixture::new(100, 91, Some(10));
    assert_eq!(fixture.attach_executor(0), None);
    assert_eq!(fixture.run_commit(), (91, Some(1..1)));
    assert!(fixture.take_granted_height().is_none() && !fixture.committer.needs_new_bodies());
    fixture.committer.mark_queued(41);
    fixture.write_run(1, 40);
    assert_eq!(fixture.run_commit(), (91, Some(1..41)));
    assert_eq!(fixture.take_granted_height(), Some(40));
    fixture.committer.handle_executed(fixture.now, 40, 30);
    assert_eq!(fixture.run_commit(), (91, Some(31..41)));

    fixture.attach_executor(10);
    assert_eq!(fixture.run_commit(), (91, Some(11..11)));
    assert_eq!(fixture.committer.find_unqueued_heights(), Some(11..31));
    assert!(fixture.write_run(11, 30) && fixture.write_run(41, 90));
    assert_eq!(fixture.run_commit(), (11, None));
    assert_eq!(fixture.take_granted_height(), Some(100));
    assert_eq!(fixture.committer.durable().committed.height, 100);
}

#[test]
fn executor_far_ahead_continues_and_the_commits_follow_the_retained_bodies() {
    for (height, retain_blocks, start) in [(0, None, 1), (0, Some(10), 191), (50, Some(10), 191)] {
        let mut fixture = Fixture::new(height, 1, retain_blocks);
        assert_eq!(fixture.attach_executor(200), None, "the position is above the commit limit");
        fixture.chain.limit_height = 200;
        assert_eq!(fixture.update_executor(), Some(ExecutorOutcome::Skipped(200)));
        assert_eq!(fixture.run_commit(), (201, Some(start..start)));
        assert_eq!(fixture.committer.durable().committed.height, start - 1);
        fixture.write_run(start, 195);
        assert_eq!(fixture.run_commit(), (201, Some(start..196)));
        assert_eq!(fixture.committer.durable().committed.height, 195);
        fixture.write_run(196, 200);
        assert_eq!(fixture.run_commit(), (start, None));
        assert_eq!(fixture.committer.durable().committed.height, 200);
    }
    let mut archive = Fixture::new(50, 1, None);
    archive.chain.limit_height = 200;
    assert_eq!(archive.attach_executor(200), None);
    assert_eq!(archive.committer.get_consumed_height(), 50);
}

#[test]
fn executor_that_is_rolled_back_gets_no_skipped_block_above_the_limit() {
    let mut fixture = Fixture::new(0, 1, None);
    fixture.chain.limit_height = 200;
    assert_eq!(fixture.attach_executor(200), Some(ExecutorOutcome::Skipped(200)));
    fixture.run_commit();
    fixture.chain.limit_height = 20;
    fixture.attach_executor(10);
    fixture.write_run(1, 100);
    fixture.chain.written_height = 100;
    fixture.run_commit();
    let height = fixture.take_granted_height().unwrap();
    assert_eq!(height, 20);
}

#[test]
fn rollback_of_the_executor_returns_the_skipped_blocks_to_fork_choice() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new(0, 1, None);
        fixture.chain.limit_height = 200;
        fixture.attach_executor(200);
        fixture.run_commit();
        if is_restarted {
            fixture.committer = Committer::new(0.0, fixture.committer.durable().clone(), None);
        }
        fixture.chain.limit_height = 10;
        assert_eq!(fixture.attach_executor(10), Some(ExecutorOutcome::Skipped(10)));
        assert!(fixture.committer.revoke_grant(&fixture.chain).is_none());
        assert_eq!(fixture.committer.irreversible_height(), 200, "the record still needs them");
        assert_eq!(fixture.run_commit(), (11, Some(1..1)));
        assert!(fixture.committer.revoke_grant(&fixture.chain).is_some());
        assert_eq!(fixture.attach_executor(10), None);
        assert_eq!(fixture.committer.irreversible_height(), 10);
    }
}

#[test]
fn archive_whose_first_release_was_withdrawn_keeps_its_bodies() {
    let mut archive = Fixture::new(0, 1, None);
    archive.committer.mark_withdrawn_release();
    archive.chain.limit_height = 20;
    assert_eq!(archive.attach_executor(2), None);
    assert_eq!(archive.committer.first_body_height(), 1);
}

#[test]
fn position_on_another_chain_is_a_mismatch() {
    let (mut fixture, position) = (Fixture::new(9, 1, None), BlockId { height: 5, ..create_id(6) });
    fixture.committer.handle_executor_ready(position);
    assert_eq!(fixture.update_executor(), Some(ExecutorOutcome::Mismatch(position)));
}

#[test]
fn rejection_counts_only_for_an_untrusted_block_of_the_main_chain() {
    let mut fixture = Fixture::new(10, 1, None);
    fixture.chain = FakeChain { limit_height: 30, written_height: 30, trusted_height: 15 };
    fixture.attach_executor(10);
    fixture.run_commit();
    let mut reject_block = |block| {
        fixture.committer.handle_rejection(block, "invalid".into());
        (fixture.update_executor(), fixture.committer.executor().clone())
    };
    assert!(matches!(reject_block(create_id(15)), (None, ExecutorState::Retrying { .. })));
    assert_eq!(reject_block(BlockId { height: 20, ..create_id(7) }), (None, ExecutorState::Ready));
    assert_eq!(reject_block(create_id(20)).0, Some(ExecutorOutcome::Rejected(create_id(20))));
    fixture.committer.handle_executed(fixture.now, 17, 17);
    fixture.committer.finish_rejection();
    assert_eq!(
        (fixture.committer.irreversible_height(), fixture.take_granted_height()),
        (17, None)
    );
}

#[test]
fn irreversible_height_above_the_main_tip_breaks_an_invariant() {
    let committer = Fixture::new(10, 1, None).committer;
    assert_eq!(committer.check_invariants(10), Ok(()));
    assert!(committer.check_invariants(9).unwrap_err().contains("out of order"));
}

#[test]
fn full_node_is_granted_no_staged_body_that_nobody_has_read() {
    let mut fixture = Fixture::new(10, 1, None);
    fixture.committer.require_body_checks();
    (fixture.chain.limit_height, fixture.chain.written_height) = (20, 20);
    fixture.attach_executor(10);
    assert!(!fixture.request_commit());
    let check = fixture.committer.request_check(&fixture.chain);
    assert!(matches!(check, Some(Action::CheckBodies { heights }) if heights == (11..21)));
    fixture.committer.handle_checked(11..16);
    fixture.write_run(16, 17);
    fixture.run_commit();
    assert_eq!(fixture.take_granted_height(), Some(17));
}
