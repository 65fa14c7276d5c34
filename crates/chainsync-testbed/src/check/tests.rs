use chainsync_core::{Bottleneck, SyncState};

use super::*;

const BUDGET: u64 = 1000;
const FORK_HEIGHT: u64 = 50;

/// 100 blocks of 1,000 bytes, and a reorg that replaces those above [`FORK_HEIGHT`].
pub(crate) struct FakeChain;

impl HonestChain for FakeChain {
    fn count_branches(&self) -> usize {
        2
    }

    fn get_hash(&self, branch: usize, height: u64) -> Option<String> {
        let branch = if height > FORK_HEIGHT { branch } else { 0 };
        (height <= 100).then(|| format!("hash-{branch}-{height}"))
    }

    fn get_state_digest(&self, branch: usize, height: u64) -> Option<String> {
        self.get_hash(branch, height).map(|hash| format!("digest-{hash}"))
    }

    fn compute_body_fingerprint(&self, branch: usize, height: u64) -> Option<blake3::Hash> {
        self.get_hash(branch, height).map(|hash| blake3::hash(hash.as_bytes()))
    }

    fn sum_body_bytes(&self, _branch: usize, height: u64) -> Option<u64> {
        (height <= 100).then_some(height * 1000)
    }
}

/// Returns the record of a correct node from its `(seconds, committed_height)` samples.
pub(crate) fn build_record(points: &[(f64, u64)]) -> NodeRecord {
    let build_sample = |&(seconds, height): &(f64, u64)| Sample {
        seconds,
        restart_count: 0,
        wipe_count: 0,
        rss_bytes: 0,
        cpu_seconds: 0.0,
        status: NodeStatus {
            state: SyncState::Syncing,
            stall_reason: None,
            stall_code: None,
            bottleneck: Bottleneck::Link,
            committed_height: height,
            committed_hash: FakeChain.get_hash(0, height).unwrap(),
            executed_height: height,
            state_digest: FakeChain.get_state_digest(0, height),
            downloaded_height: height,
            header_height: 100,
            buffered_bytes: BUDGET,
            peak_buffered_bytes: BUDGET,
            counters: NodeCounters::default(),
        },
    };
    let &(end_seconds, height) = points.last().unwrap();
    NodeRecord {
        memory_budget_bytes: BUDGET,
        end_seconds,
        samples: points.iter().map(build_sample).collect(),
        peak_rss_bytes: BUDGET + MEMORY_ALLOWANCE_BYTES,
        bodies: vec![BodyObservation {
            source: "/blocks",
            height: 7,
            fingerprint: Ok(FakeChain.compute_body_fingerprint(0, 7).unwrap()),
        }],
        headers: vec![HeaderObservation {
            source: "/headers",
            height: 7,
            hash: Ok("hash-0-7".into()),
        }],
        stored_height: Some(height),
        ..NodeRecord::default()
    }
}

pub(crate) fn mark_stalled(sample: &mut Sample) {
    sample.status.state = SyncState::Stalled;
    sample.status.stall_code = Some("no_peers".into());
    sample.status.stall_reason = Some("no peer is reachable".into());
}

fn list_broken_rules(record: &NodeRecord) -> Vec<Rule> {
    check_node(0, record, &FakeChain).into_iter().map(|violation| violation.rule).collect()
}

/// Returns the rules broken by a record that is at every limit, after `modify` changed it.
fn check_modified(modify: impl FnOnce(&mut NodeRecord)) -> Vec<Rule> {
    let mut record = build_record(&[(1.0, 0), (30.0, 10), (60.0, 60), (61.0, 90)]);
    modify(&mut record);
    list_broken_rules(&record)
}

#[test]
fn values_at_the_limits_are_accepted() {
    assert_eq!(check_modified(|_| {}), []);
}

#[test]
fn lower_height_is_a_violation_except_after_a_wipe() {
    let mut record = build_record(&[(1.0, 10), (2.0, 9)]);
    record.samples[1].restart_count = 1;
    assert_eq!(list_broken_rules(&record), [Rule::HeightRegression]);
    record.samples[1].wipe_count = 1;
    assert_eq!(list_broken_rules(&record), []);
}

#[test]
fn stored_height_below_the_reported_one_is_a_violation() {
    assert_eq!(check_modified(|record| record.stored_height = Some(89)), [Rule::HeightRegression]);
}

#[test]
fn forged_committed_hash_is_a_violation() {
    let rules = check_modified(|record| record.samples[1].status.committed_hash = "forged".into());
    assert_eq!(rules, [Rule::WrongHash]);
}

#[test]
fn replacing_committed_blocks_with_another_honest_branch_is_a_violation() {
    let switch = |sample: &mut Sample| {
        sample.status.committed_hash =
            FakeChain.get_hash(1, sample.status.committed_height).unwrap();
    };
    assert_eq!(check_modified(|record| switch(&mut record.samples[3])), [Rule::WrongHash]);
    assert_eq!(check_modified(|record| record.samples[2..].iter_mut().for_each(switch)), []);
}

#[test]
fn wrong_or_missing_header_is_a_violation() {
    for hash in [Ok("hash-0-8".into()), Err("404".into())] {
        assert_eq!(check_modified(|record| record.headers[0].hash = hash), [Rule::WrongHash]);
    }
}

#[test]
fn wrong_or_missing_body_is_a_violation() {
    for value in [Ok(blake3::hash(b"forged")), Err("404".into())] {
        assert_eq!(
            check_modified(|record| record.bodies[0].fingerprint = value),
            [Rule::WrongBody]
        );
    }
}

#[test]
fn wrong_or_missing_state_digest_is_a_violation() {
    for digest in [FakeChain.get_state_digest(0, 11), None] {
        let rules = check_modified(|record| record.samples[1].status.state_digest = digest);
        assert_eq!(rules, [Rule::WrongStateDigest]);
    }
}

#[test]
fn damaged_store_is_a_violation() {
    assert_eq!(
        check_modified(|record| record.store_errors.push("bad".into())),
        [Rule::DamagedStore]
    );
}

#[test]
fn one_byte_above_a_memory_limit_is_a_violation() {
    let expected = [Rule::BufferedBytesAboveBudget];
    assert_eq!(check_modified(|record| record.samples[1].status.buffered_bytes += 1), expected);
    assert_eq!(
        check_modified(|record| record.samples[1].status.peak_buffered_bytes += 1),
        expected
    );
    assert_eq!(check_modified(|record| record.peak_rss_bytes += 1), [Rule::RssAboveLimit]);
}

#[test]
fn late_or_absent_first_commit_is_a_violation() {
    assert_eq!(check_modified(|record| record.samples[1].seconds = 30.1), [Rule::LateFirstCommit]);
    assert_eq!(list_broken_rules(&build_record(&[(31.0, 0)])), [Rule::LateFirstCommit]);
}

#[test]
fn long_gap_is_a_violation_also_at_the_end() {
    assert_eq!(check_modified(|record| record.samples[2].seconds = 60.1), [Rule::CommitGap]);
    assert_eq!(check_modified(|record| record.end_seconds = 92.0), [Rule::CommitGap]);
}

#[test]
fn only_the_overlap_with_excluded_intervals_is_subtracted() {
    let mut record = build_record(&[(5.0, 10), (45.0, 20)]);
    record.excluded_intervals = vec![0.0..10.0, 41.0..90.0];
    assert_eq!(record.compute_gaps()[1].counted_seconds, 31.0);
    assert_eq!(list_broken_rules(&record), [Rule::CommitGap]);
    record.excluded_intervals.insert(1, 20.0..21.0);
    assert_eq!(list_broken_rules(&record), []);
}

#[test]
fn banned_honest_peer_is_a_violation() {
    let rules = check_modified(|record| {
        record.banned_honest_peers.insert("honest[0]".into(), "banned".into());
    });
    assert_eq!(rules, [Rule::HonestPeerBanned]);
}

#[test]
fn exit_is_a_violation() {
    let rules = check_modified(|record| record.unexpected_exit = Some("exit status: 1".into()));
    assert_eq!(rules, [Rule::UnexpectedExit]);
}

#[test]
fn recovered_height_is_not_a_new_commit() {
    let mut record = build_record(&[(1.0, 10), (3.5, 12), (7.0, 13)]);
    record.restart_times = vec![3.0];
    record.samples[1..].iter_mut().for_each(|sample| sample.restart_count = 1);
    assert_eq!(record.compute_max_recovery(), Some(4.0));
}

#[test]
fn longest_stall_is_measured_from_the_last_commit() {
    let mut record = build_record(&[(1.0, 0), (2.0, 10), (9.0, 10), (19.0, 10), (20.0, 11)]);
    [0, 2, 3].into_iter().for_each(|index| mark_stalled(&mut record.samples[index]));
    record.samples[3].cpu_seconds = 5.0;
    let stall = record.find_longest_stall().unwrap();
    assert_eq!((stall.delay_seconds, stall.duration_seconds, stall.cpu_cores), (7.0, 10.0, 0.5));
}

#[test]
fn slowdown_shows_in_the_last_tenth_ratio() {
    let record = build_record(&[(1.0, 1), (2.0, 11), (10.0, 90), (14.0, 100)]);
    assert_eq!(record.compute_last_tenth_ratio(|height| height), Some(0.25));
}

#[test]
fn percentile_uses_the_nearest_rank() {
    let compute = |fraction| compute_percentile((1..=20).rev().map(f64::from), fraction);
    assert_eq!([0.5, 0.95, 0.99].map(compute), [10.0, 19.0, 20.0].map(Some));
}

#[test]
fn tip_needs_the_final_branch() {
    let mut samples = build_record(&[(1.0, 40), (2.0, 50), (3.0, 50)]).samples;
    assert_eq!(find_tip_time(&samples, &FakeChain, 50), Some(2.0));
    assert_eq!(find_tip_time(&samples, &FakeChain, 51), None);
    samples.extend(build_record(&[(4.0, 60)]).samples);
    assert_eq!(find_tip_time(&samples, &FakeChain, 51), None);
}

#[test]
fn stall_needs_a_reason_for_ten_seconds_on_end() {
    let mut samples = build_record(&[(1.0, 0), (2.0, 0), (11.0, 0)]).samples;
    samples.iter_mut().for_each(mark_stalled);
    assert!(is_stalled(&samples));
    assert!(!is_stalled(&samples[1..]));
    samples[1].status.stall_reason = None;
    assert!(!is_stalled(&samples));
}

#[test]
fn steady_commits_on_an_idle_link_are_a_violation() {
    let mut record = build_record(&[(0.0, 0), (10.0, 1), (20.0, 2), (30.0, 3), (40.0, 4)]);
    for sample in &mut record.samples {
        sample.status.counters.body_bytes = 1000 * sample.status.committed_height;
    }
    let find_rule =
        |rate| check_link(0, &record, &FakeChain, 100, &[(0.0, rate)]).map(|it| it.rule);
    assert_eq!([900.0, 1100.0].map(find_rule), [None, Some(Rule::IdleLink)]);
}
