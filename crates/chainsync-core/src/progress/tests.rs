use super::*;
use crate::commit::{Committer, MainChain};
use crate::tree::Result;
use crate::{Anchor, CommitState, Work};

const START_TIME: u64 = 1_000_000;
const STEP: Seconds = 0.125;

/// A chain whose bodies are all written, with a commit limit at this height.
struct WrittenChain(u64);

impl MainChain for WrittenChain {
    fn get_limit_height(&self) -> u64 {
        self.0
    }

    fn get_trusted_height(&self) -> u64 {
        0
    }

    fn get_written_height(&self, _height: u64) -> u64 {
        self.0
    }

    fn get_invalid_blocks(&self) -> &[BlockId] {
        &[]
    }

    fn read_block_id(&self, height: u64) -> Result<BlockId> {
        Ok(BlockId { height, ..BlockId::default() })
    }

    fn contains_block(&self, _block: BlockId) -> Result<bool> {
        Ok(true)
    }
}

/// A node at its commit limit of 100, on a chain with 1 s blocks, with one honest peer.
struct Fixture {
    progress: Progress,
    committer: Committer,
    anchor: Anchor,
    headers: HeaderSummary,
    limit_height: u64,
    limit_cause: Option<LimitCause>,
    peers: PeerSummary,
    quorum: QuorumSummary,
    head: Option<HeadSummary>,
    now: Seconds,
}

impl Fixture {
    fn new(first_body_height: u64) -> Self {
        let position = BlockId { height: 100, ..BlockId::default() };
        let state = CommitState { first_body_height, ..CommitState::at_genesis(position) };
        let mut committer = Committer::new(0.0, state, None);
        committer.handle_executor_ready(position);
        committer.update_executor(0.0, &WrittenChain(100)).unwrap();
        let headers = HeaderSummary {
            tip_timestamp: START_TIME,
            is_tip_anchored: true,
            is_tip_best: true,
            has_anchored_chain: true,
            ..HeaderSummary::default()
        };
        let peers = PeerSummary {
            count: 1,
            has_committed_block: true,
            verified_count: 1,
            ..PeerSummary::default()
        };
        let progress = Progress::new(
            0.0,
            Duration::from_secs(1),
            Duration::from_secs(7200),
            Duration::from_secs(60),
        );
        let anchor = Anchor { min_chain_work: Work::from(1) << 90, ..Anchor::default() };
        Self {
            progress,
            committer,
            anchor,
            headers,
            limit_height: 100,
            limit_cause: None,
            peers,
            quorum: QuorumSummary::default(),
            head: None,
            now: 0.0,
        }
    }

    /// Returns the stall code, or else the name of the state.
    fn run_for(&mut self, duration: Seconds) -> &'static str {
        for _ in 0..(duration / STEP) as usize {
            self.now += STEP;
            self.committer.handle_committed(self.now);
            let height = self.committer.executable_height();
            self.committer.handle_executed(self.now, height, height);
            self.committer.request_commit(self.now, &WrittenChain(self.limit_height)).unwrap();
            let height = self.limit_height;
            self.progress.update(&Observation {
                bootstrap: None,
                now: self.now,
                unix_seconds: START_TIME + self.now as u64,
                committer: &self.committer,
                anchor: &self.anchor,
                headers: self.headers.clone(),
                quorum: self.quorum.clone(),
                limit: LimitSummary {
                    height,
                    unheld_height: height,
                    cause: self.limit_cause.or(Some(LimitCause::Depth)),
                    ..<_>::default()
                },
                peers: self.peers.clone(),
                head: self.head,
            });
        }
        let name =
            if self.progress.get_state(0) == SyncState::Synced { "synced" } else { "syncing" };
        self.progress.stall_reason().map_or(name, StallReason::code)
    }
}

#[test]
fn node_that_is_always_one_commit_behind_the_limit_stays_synced() {
    let mut fixture = Fixture::new(1);
    for step in 0..200 {
        fixture.limit_height += 1;
        let state = fixture.run_for(STEP);
        assert!(fixture.committer.durable().committed.height < fixture.limit_height);
        assert!(step < 2 || state == "synced", "{state} at step {step}");
    }
    fixture.limit_height += 100;
    assert_eq!(fixture.run_for(STEP), "syncing");
}

#[test]
fn old_tip_ends_synced_and_then_stalls() {
    let mut fixture = Fixture::new(1);
    assert_eq!([60.0, 1.0, 8.0].map(|it| fixture.run_for(it)), ["synced", "syncing", "stale_tip"]);
}

#[test]
fn stall_without_progress_does_not_end_with_its_first_cause() {
    let mut fixture = Fixture::new(1);
    let skew = StallReason::ClockSkew { signer: String::new(), offset_seconds: 500 };
    fixture.quorum.heartbeat_fault = Some(skew);
    assert_eq!(fixture.run_for(30.0), "clock_skew");
    fixture.peers = PeerSummary { count: 1, ..PeerSummary::default() };
    fixture.quorum.limit_fault = Some(StallReason::NoSources { height: 101 });
    assert_eq!(fixture.run_for(6.0), "clock_skew");
    fixture.quorum.heartbeat_fault = None;
    assert_eq!(fixture.run_for(STEP), "no_peers");
    fixture.peers.has_committed_block = true;
    assert_eq!(fixture.run_for(STEP), "synced");
}

#[test]
fn follower_that_gets_bodies_slowly_is_not_stalled_and_searches_for_other_peers() {
    let mut fixture = Fixture::new(1);
    fixture.quorum.is_follower = true;
    for height in 101..121 {
        let offered_count = 200 - height;
        fixture.head =
            Some(HeadSummary { height, remaining_time: Seconds::INFINITY, offered_count });
        assert_eq!(fixture.run_for(1.0), "syncing");
    }
    assert_eq!(fixture.progress.get_wait_time(fixture.now), 20.0);
}

fn create_future_header(parent_timestamp: u64) -> FutureHeader {
    FutureHeader { height: 111, timestamp: START_TIME + 8000, parent_timestamp }
}

#[test]
fn one_future_header_does_not_outweigh_peers_at_a_tip_that_is_dated_ahead() {
    let mut fixture = Fixture::new(1);
    fixture.headers.tip_timestamp = START_TIME + 5000;
    fixture.peers = PeerSummary {
        future_count: 9,
        future_block_count: 1.0,
        future_header: Some(create_future_header(START_TIME + 5000)),
        verified_count: 5,
        ..fixture.peers
    };
    assert_eq!([1.0, 8.0].map(|it| fixture.run_for(it)), ["synced"; 2]);
}

#[test]
fn future_headers_blame_the_clock_only_without_better_evidence() {
    let (blamed, synced) = (["syncing", "clock_behind"], ["synced"; 2]);
    for (name, [future_count, verified_count, block_count], tip_lead, expected) in [
        ("one source", [1, 0, 400], 0, blamed),
        ("one lagging peer", [2, 1, 400], 7000, blamed),
        ("a fleet with one clock", [2, 3, 400], 7000, blamed),
        ("a step below the stored tip", [0, 1, 400], 200_000, blamed),
        ("a fleet that is still downloading", [2, 6, 400], 7000, blamed),
        ("a liar that mined the tip", [1, 1, 16], 7000, synced),
        ("many liars", [49, 1, 400], 0, synced),
        ("a lone liar on an old tip", [1, 0, 400], -90_000, ["syncing", "stale_tip"]),
    ] {
        let (mut fixture, timestamp) =
            (Fixture::new(1), START_TIME.saturating_add_signed(tip_lead));
        fixture.headers.tip_timestamp = timestamp;
        let future_header = (future_count > 0).then_some(create_future_header(timestamp));
        fixture.peers = PeerSummary {
            future_count,
            future_block_count: block_count as f64,
            verified_count,
            future_header,
            ..fixture.peers
        };
        assert_eq!([1.0, 8.0].map(|it| fixture.run_for(it)), expected, "{name}");
    }
}

#[test]
fn headers_far_below_the_anchor_are_progress_only_while_their_work_multiplies() {
    let mut fixture = Fixture::new(1);
    fixture.headers = HeaderSummary {
        leader_height: 1,
        leader_work: Work::from(1000),
        ..HeaderSummary::default()
    };
    for _ in 0..40 {
        fixture.headers.leader_work += fixture.headers.leader_work / Work::from(4);
        assert_eq!(fixture.run_for(5.0), "syncing");
    }
    for _ in 0..2 {
        fixture.headers.leader_work += Work::from(100_000);
        fixture.run_for(5.0);
    }
    assert_eq!(fixture.run_for(STEP), "below_anchor");
}

#[test]
fn backfill_keeps_the_node_from_being_synced_and_stalls_without_a_source() {
    let mut fixture = Fixture::new(50);
    assert_eq!([20.0, 6.0].map(|it| fixture.run_for(it)), ["syncing", "backfill_unavailable"]);
    fixture.progress.handle_backfill(fixture.now);
    assert_eq!(fixture.run_for(STEP), "syncing");
}

#[test]
fn unsupported_block_stalls_once_it_is_next_and_until_it_is_replaced() {
    let mut fixture = Fixture::new(1);
    for (height, expected) in [(102, "synced"), (101, "unsupported_feature")] {
        fixture.progress.handle_unsupported(BlockId { height, ..BlockId::default() }, "MWEB");
        assert_eq!(fixture.run_for(STEP), expected);
    }
    fixture.progress.handle_reorg(100);
    assert_eq!(fixture.run_for(STEP), "synced");
}

#[test]
fn chain_below_the_work_rate_does_not_blame_the_clock() {
    let mut fixture = Fixture::new(1);
    fixture.limit_cause = Some(LimitCause::LowWorkRate { percent: 30 });
    let future_header = Some(create_future_header(START_TIME));
    fixture.peers =
        PeerSummary { future_count: 1, verified_count: 0, future_header, ..fixture.peers };
    assert_eq!(fixture.run_for(9.0), "low_work_rate");
}
