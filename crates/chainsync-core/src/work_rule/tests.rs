use std::cell::Cell;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::BlockHash;

const START_TIME: u64 = 1_700_000_000;
const DIFFICULTY: u64 = 1000;
const RULE: WorkRule = WorkRule {
    block_count: Work::from_limbs([101, 0, 0, 0]),
    block_interval: Duration::from_secs(1),
    clock_allowance: Duration::from_secs(12),
    max_anchor_age: None,
    checks_rate: true,
};

/// Builds a chain from segments of a header count, work per header and seconds per header.
fn build_chain(segments: &[(u64, u64, u64)]) -> Vec<HeaderWork> {
    let mut headers = vec![HeaderWork { timestamp: 0, total_work: Work::ONE }];
    let mut last = HeaderWork { timestamp: START_TIME, ..headers[0] };
    for &(count, work, seconds) in segments {
        for _ in 0..count {
            last.timestamp += seconds;
            last.total_work += Work::from(work);
            headers.push(last);
        }
    }
    headers
}

fn create_anchor() -> Anchor {
    Anchor { min_chain_work: Work::from(2), ..Anchor::default() }
}

/// Evaluates the whole chain `age_seconds` after its tip.
fn evaluate(rule: WorkRule, headers: &[HeaderWork], age_seconds: i64) -> WorkLimit {
    let now = headers.last().unwrap().timestamp.saturating_add_signed(age_seconds);
    rule.compute_limit(headers, &create_anchor(), 0, u64::MAX, now).unwrap()
}

#[test]
fn honest_chain_commits_at_the_confirmation_depth() {
    let limit = evaluate(RULE, &build_chain(&[(10_000, DIFFICULTY, 1)]), 0);
    let cause = Some(LimitCause::Depth);
    assert_eq!(limit, WorkLimit { height: 9900, full_rate_height: 9900, cause });
}

#[test]
fn fork_with_a_quarter_of_the_rate_fails_whatever_its_timestamps() {
    for (seconds, age_seconds) in [(4, 0), (1, 6000), (0, 8000)] {
        let headers = build_chain(&[(2000, DIFFICULTY, 1), (2000, DIFFICULTY, seconds)]);
        let now = headers[4000].timestamp + age_seconds;
        let limit = RULE.compute_limit(&*headers, &create_anchor(), 2000, 4096, now).unwrap();
        assert_eq!(limit.height, 2000);
        assert_eq!(limit.cause, Some(LimitCause::LowWorkRate { percent: 24 }));
    }
}

#[test]
fn short_old_fork_is_blamed_on_the_rate() {
    let headers = build_chain(&[(2000, DIFFICULTY, 1), (50, DIFFICULTY, 160)]);
    let limit = RULE.compute_limit(&*headers, &create_anchor(), 2000, 4096, 0).unwrap();
    assert_eq!(limit.cause, Some(LimitCause::LowWorkRate { percent: 0 }));
}

#[test]
fn lowered_or_raised_difficulty_gives_no_depth() {
    for fork in [(150, DIFFICULTY / 2, 1), (20, 10 * DIFFICULTY, 1)] {
        let limit = evaluate(RULE, &build_chain(&[(3000, DIFFICULTY, 1), fork]), 0);
        assert!(limit.height <= 3000, "{fork:?}: {limit:?}");
    }
}

#[test]
fn chain_at_two_thirds_of_the_rate_passes_but_not_at_the_full_rate() {
    let limit = evaluate(RULE, &build_chain(&[(3000, 3000, 1), (3000, 2000, 1)]), 0);
    assert_eq!(limit.height, 5900);
    assert!(limit.full_rate_height < 3000, "{limit:?}");
}

#[test]
fn slow_clock_is_corrected_by_the_headers_but_not_by_one_of_them() {
    let fork = build_chain(&[(2000, DIFFICULTY, 1), (2000, DIFFICULTY, 4)]);
    assert!(evaluate(RULE, &fork, -8000).height <= 2000);
    let honest = build_chain(&[(2000, DIFFICULTY, 1), (1, DIFFICULTY, 8000)]);
    assert_eq!(evaluate(RULE, &honest, -8000).height, 1901);
}

#[test]
fn chain_without_a_steady_rate_needs_only_depth() {
    let headers = build_chain(&[(1000, DIFFICULTY, 1)]);
    assert_eq!(evaluate(RULE, &headers, 1 << 20).height, 0);
    assert_eq!(evaluate(WorkRule { checks_rate: false, ..RULE }, &headers, 1 << 20).height, 900);
}

#[test]
fn anchor_sets_the_base_and_its_age() {
    let headers = build_chain(&[(1000, DIFFICULTY, 1)]);
    let rule = WorkRule { max_anchor_age: Some(Duration::from_secs(500)), ..RULE };
    let compute = |checkpoint_height, work_height: u64| {
        let checkpoints = [(checkpoint_height, BlockHash::default())].into();
        let min_chain_work = Work::from(work_height * DIFFICULTY);
        let anchor = Anchor { min_chain_work, checkpoints, ..Anchor::default() };
        let limit = rule.compute_limit(&*headers, &anchor, 0, 4096, START_TIME + 1000).unwrap();
        (limit.height, limit.cause.unwrap())
    };
    assert_eq!(compute(300, 400), (300, LimitCause::StaleAnchor { age_seconds: 600 }));
    assert_eq!(compute(500, 0), (900, LimitCause::Depth));
    assert_eq!(compute(0, 500), (900, LimitCause::Depth));
    assert_eq!(compute(950, 0), (950, LimitCause::Depth));
    assert_eq!(compute(300, 1001), (300, LimitCause::BelowAnchor));
}

/// The rule as `docs/guarantees.md` states it, in quadratic time.
fn compute_reference_height(headers: &[HeaderWork], now: u64) -> u64 {
    let works: Vec<u64> = headers.iter().map(|header| header.total_work.to()).collect();
    let fails = |&height: &usize| {
        let work_above = works[works.len() - 1] - works[height];
        let (reference, span) = (height.max(1), height.clamp(1, 2016));
        let mean_work = (works[reference] - works[reference - span]) / span as u64;
        let unit_work =
            works[height..].windows(2).map(|it| it[1] - it[0]).fold(mean_work, u64::max);
        let seconds = now + 12 - headers[reference].timestamp;
        work_above < 101 * unit_work || 2 * work_above < mean_work * seconds
    };
    (0..headers.len()).find(fails).unwrap() as u64
}

#[test]
fn evaluation_in_steps_equals_the_definition() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut segments = vec![(rng.random_range(1..3000), DIFFICULTY, 1)];
        for _ in 0..rng.random_range(0..8) {
            let work = (DIFFICULTY << rng.random_range(0..7)) / 4 + 1;
            segments.push((1 << rng.random_range(0..9), work, rng.random_range(0..4)));
        }
        let headers = build_chain(&segments);
        let now = headers.last().unwrap().timestamp + rng.random_range(0..200);
        let mut limit = WorkLimit { height: 0, full_rate_height: 0, cause: None };
        while limit.cause.is_none() {
            let count = rng.random_range(1..700);
            limit =
                RULE.compute_limit(&*headers, &create_anchor(), limit.height, count, now).unwrap();
        }
        assert_eq!(limit.height, compute_reference_height(&headers, now), "{segments:?}");
    }
}

/// Two million headers at the full rate, which exist only while they are read.
#[derive(Default)]
struct CountingChain {
    read_count: Cell<u64>,
}

impl HeaderChain for CountingChain {
    fn get_tip_height(&self) -> u64 {
        2_000_000
    }

    fn read_headers(&self, heights: Range<u64>) -> Result<Vec<HeaderWork>> {
        self.read_count.set(self.read_count.get() + heights.end - heights.start);
        Ok(heights.map(|it| HeaderWork { timestamp: it, total_work: Work::from(it + 1) }).collect())
    }
}

#[test]
fn one_step_reads_few_headers_of_a_long_chain() {
    for (base_height, expected_height) in [(0, 1000), (1_999_899, 1_999_900)] {
        let chain = CountingChain::default();
        let limit = RULE.compute_limit(&chain, &create_anchor(), base_height, 1000, 2_000_000);
        assert_eq!(limit.unwrap().height, expected_height);
        assert!(chain.read_count.get() < 2300, "{}", chain.read_count.get());
    }
}

/// Returns the limit at `now` of a node that has committed 2,000 honest blocks, and then gets `fork`.
fn compute_fork_limit(fork: (u64, u64, u64), now: u64) -> u64 {
    let headers = build_chain(&[(2000, DIFFICULTY, 1), fork]);
    RULE.compute_limit(&*headers, &create_anchor(), 2000, 4096, now).unwrap().height
}

#[test]
#[should_panic(expected = "bug 217: a slow clock lets a quarter-rate fork pass")]
fn quarter_rate_fork_fails_under_a_slow_clock() {
    // The forger has mined 200 blocks in 800 s, and has dated them 1 s apart.
    let (fork, now) = ((200, DIFFICULTY, 1), START_TIME + 2800);
    assert_eq!(compute_fork_limit(fork, now), 2000);
    let height = compute_fork_limit(fork, now - 600);
    assert!(height == 2000, "bug 217: a slow clock lets a quarter-rate fork pass");
}

#[test]
#[should_panic(expected = "bug 218: a lighter fork with over half of the work rate passes")]
fn lighter_fork_fails_without_an_honest_peer() {
    let height = compute_fork_limit((800, DIFFICULTY * 6 / 10, 1), START_TIME + 2800);
    assert!(height == 2000, "bug 218: a lighter fork with over half of the work rate passes");
}

#[test]
#[should_panic(expected = "bug 218: a chain from genesis with min_chain_work passes")]
fn chain_that_a_forger_mined_from_genesis_fails_without_a_checkpoint() {
    let headers = build_chain(&[(1000, DIFFICULTY, 1)]);
    let anchor = Anchor { min_chain_work: headers[500].total_work, ..Anchor::default() };
    let limit = RULE.compute_limit(&*headers, &anchor, 0, 4096, START_TIME + 1000).unwrap();
    assert!(limit.height == 0, "bug 218: a chain from genesis with min_chain_work passes");
}
