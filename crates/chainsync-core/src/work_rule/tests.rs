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
    median_time_span: Some(11),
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

/// Draws a chain of up to 60,000 headers whose rate and difficulty change, with rare heavy headers,
/// and with timestamps anywhere from the median of `median_span` ancestors to far ahead.
fn draw_irregular_chain(rng: &mut SmallRng, median_span: usize) -> Vec<HeaderWork> {
    let mut headers = build_chain(&[(1, DIFFICULTY, 1)]);
    let (mut time, shift) = (START_TIME as f64, [0, 50, 180][rng.random_range(0..3)]);
    for _ in 0..rng.random_range(1..=8) {
        let work = DIFFICULTY * [100, 100, 100, 80, 125, 250][rng.random_range(0..6)] / 100;
        let interval = work as f64 / DIFFICULTY as f64 * rng.random_range(0.7..1.4);
        let [early_probability, late_probability, heavy_probability] =
            [0.3, 0.002, 0.0003].map(|value| if rng.random_bool(0.3) { value } else { 0.0 });
        time += if rng.random_bool(0.2) { rng.random_range(0.0..5000.0) } else { 0.0 };
        for _ in 0..rng.random_range(1..7500) {
            time += interval;
            let median =
                find_median_time(headers[headers.len().saturating_sub(median_span)..].into());
            let timestamp =
                match (rng.random_bool(early_probability), rng.random_bool(late_probability)) {
                    (true, _) => median,
                    (_, true) => median.max(time as u64) + rng.random_range(0..20_000),
                    _ => median.max(time as u64),
                };
            let factor =
                if rng.random_bool(heavy_probability) { rng.random_range(1..500) } else { 1 };
            let total_work =
                headers[headers.len() - 1].total_work + (Work::from(work * factor) << shift);
            headers.push(HeaderWork { timestamp, total_work });
        }
    }
    headers
}

#[test]
fn evaluation_by_ranges_equals_evaluation_by_headers() {
    let (mut skip_count, mut early_stop_count) = (0, 0);
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let median_span = [11, 11, 4, 1][rng.random_range(0..4)];
        let headers = &*draw_irregular_chain(&mut rng, median_span);
        let (tip_height, tip) = (headers.get_tip_height(), headers[headers.len() - 1]);
        for _ in 0..20 {
            let rule = WorkRule {
                block_count: Work::from([1, 7, 101, 101, 2001][rng.random_range(0..5)]),
                max_anchor_age: rng.random_bool(0.1).then_some(Duration::from_secs(10_000)),
                checks_rate: rng.random_bool(0.9),
                median_time_span: Some(median_span),
                ..RULE
            };
            let age_seconds = rng.random_range(0..1 + tip_height / 4) * rng.random_range(0..2);
            let now = read_proven_time(headers).unwrap() + age_seconds;
            let (anchor, base_height) = (create_anchor(), rng.random_range(0..=tip_height));
            let counts = (rng.random_range(0..30_000), rng.random_range(0..300));
            let skipped_count = rule
                .count_skippable_blocks(headers, base_height, counts.0, tip.total_work, now)
                .unwrap();
            assert!(skipped_count <= counts.0);
            let actual = rule.compute_limit_by_ranges(headers, &anchor, base_height, counts, now);
            let expected =
                rule.compute_limit(headers, &anchor, base_height, skipped_count + counts.1, now);
            assert_eq!(
                actual.unwrap(),
                expected.unwrap(),
                "seed {seed}, base_height {base_height}"
            );
            let max_count = counts.0.min((tip_height - base_height) / 2);
            skip_count += u32::from(skipped_count > 0);
            early_stop_count += u32::from(skipped_count > 0 && skipped_count + 252 <= max_count);
        }
    }
    assert!(skip_count > 500 && early_stop_count > 150, "{skip_count}, {early_stop_count}");
}

#[test]
fn range_is_not_skipped_past_a_header_that_is_dated_at_the_median() {
    // Five headers are dated far ahead of the median, and the sixth returns to it.
    let early_height = 3000;
    for distance in 0..=5 {
        let mut headers = build_chain(&[
            (early_height - 6, DIFFICULTY, 0),
            (1, DIFFICULTY, 20_000),
            (10_000, DIFFICULTY, 1),
        ]);
        headers[early_height as usize].timestamp = START_TIME;
        let now = headers[headers.len() - 1].timestamp;
        let compute = |counts| {
            RULE.compute_limit_by_ranges(
                &*headers,
                &create_anchor(),
                early_height - distance,
                counts,
                now,
            )
        };
        assert_eq!(compute((4000, 4000)).unwrap(), compute((0, 8000)).unwrap());
        assert_eq!(compute((4000, 4000)).unwrap().height, early_height);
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

#[test]
fn ranges_are_skipped_with_few_reads_only_under_a_median_rule() {
    for (median_time_span, expected_height) in [(Some(11), 111_800), (None, 11_000)] {
        let (chain, rule) = (CountingChain::default(), WorkRule { median_time_span, ..RULE });
        let counts = (100_800, 1000);
        let limit =
            rule.compute_limit_by_ranges(&chain, &create_anchor(), 10_000, counts, 2_000_000);
        assert_eq!(limit.unwrap().height, expected_height);
        assert!(chain.read_count.get() < 7000, "{}", chain.read_count.get());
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
