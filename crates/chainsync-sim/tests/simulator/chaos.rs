//! Short sweeps of each chaos profile.

use chainsync_sim::Rule;
use chainsync_sim::chaos::{
    FaultKind, Profile, Statistics, run_changed_seed, run_profile_seed, run_seed,
    run_seed_without_signers,
};
use rayon::prelude::*;

use crate::fixture::assume_majority;

/// Runs the first `seed_count` seeds, and returns what they exercised.
fn run_sweep(profile: Profile, seed_count: u64) -> Statistics {
    let results: Vec<_> =
        (0..seed_count).into_par_iter().map(|seed| run_profile_seed(profile, seed)).collect();
    let mut totals = Statistics::default();
    for (seed, result) in results.into_iter().enumerate() {
        totals.add(
            &result.unwrap_or_else(|violation| panic!("{profile:?} seed {seed}: {violation}")),
        );
    }
    totals
}

#[test]
fn mixed_seeds_keep_every_rule_and_inject_every_fault() {
    let totals = run_sweep(Profile::Mixed, 300);
    let mut kinds = FaultKind::DRAWN.iter().chain(&[FaultKind::Reorg, FaultKind::StepClock]);
    assert!(kinds.all(|kind| totals.fault_counts.contains_key(kind)));
    assert!((1..totals.seed_count).contains(&totals.bitcoin_seed_count));
}

#[test]
fn no_profile_commits_the_deep_forged_chains_that_it_verifies() {
    for profile in [Profile::Forks, Profile::Outages, Profile::QuarterRate, Profile::Follower] {
        assert!(run_sweep(profile, 60).exposed_seed_count > 0, "{profile:?}");
    }
}

#[test]
fn proof_that_takes_the_promised_20_seconds_beats_every_fork() {
    assert!(run_sweep(Profile::Slowest, 60).exposed_seed_count > 0);
}

#[test]
fn headers_of_other_peers_on_a_slow_link_let_no_fork_win() {
    for (profile, seed_count) in [(Profile::ManyHonest, 12), (Profile::FullLink, 40)] {
        assert!(run_sweep(profile, seed_count).exposed_seed_count > 0, "{profile:?}");
    }
}

/// The wait for a majority would hide a bug in the hold's other waits from the sweeps above.
#[test]
fn no_fork_wins_even_if_its_liars_are_a_majority() {
    use Profile::{Forks, FullLink, ManyHonest, Outages, Slowest};
    for (profile, seed_count) in
        [(Forks, 60), (Outages, 60), (Slowest, 60), (ManyHonest, 12), (FullLink, 40)]
    {
        (0..seed_count).into_par_iter().for_each(|seed| {
            let result = run_changed_seed(profile, seed, assume_majority);
            assert!(result.is_ok(), "{profile:?} seed {seed}: {result:?}");
        });
    }
}

#[test]
fn real_signers_sign_no_forged_block_and_every_node_ends_synced() {
    let totals = run_sweep(Profile::Signers, 40);
    let kinds = [FaultKind::DeceiveSigner, FaultKind::EclipseNode, FaultKind::StepClock];
    assert!(
        totals.exposed_seed_count > 0
            && kinds.iter().all(|it| totals.fault_counts.contains_key(it))
    );
}

#[test]
fn liars_with_unlimited_work_succeed_without_signers() {
    for profile in [Profile::Follower, Profile::Signers] {
        let is_forged = |seed| {
            run_seed_without_signers(profile, seed).is_err_and(|it| it.rule == Rule::ForgedCommit)
        };
        assert!((0..20).any(is_forged), "{profile:?}");
    }
}

#[test]
fn liars_with_half_the_work_rate_can_pass_the_work_rule() {
    let is_forged = |seed| {
        run_profile_seed(Profile::HalfRate, seed).is_err_and(|it| it.rule == Rule::ForgedCommit)
    };
    assert!((0..2000).into_par_iter().any(is_forged));
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
    assert_ne!(run_seed(1), run_seed(2));
}

/// A spammer takes the head run after each reconnect, while the honest peer has sent nothing yet.
#[test]
fn peer_that_has_sent_nothing_is_not_closed_to_free_the_link() {
    run_profile_seed(Profile::QuarterRate, 8_012_545).unwrap();
}

/// The store is reopened after distant bodies of unknown length were staged.
#[test]
fn bodies_from_before_a_restart_count_against_the_staging_quota() {
    cov_mark::check!(window_grows_beyond_the_quota);
    run_profile_seed(Profile::Mixed, 15_023_406).unwrap();
}

/// The records of a checkpoint below the released block and of its parent are corrupt.
#[test]
fn node_starts_with_corrupt_records_at_and_below_a_checkpoint() {
    run_profile_seed(Profile::Mixed, 8_420_504).unwrap();
}

#[test]
fn trickling_liars_do_not_pass_for_a_slow_link_while_the_honest_peer_reconnects() {
    run_profile_seed(Profile::Mixed, 70_000_711).unwrap();
}

/// Panics with `message` if the seed violates `rule` with `stall_reason`, and without it for any
/// other violation.
fn run_known_failure(
    profile: Profile,
    seed: u64,
    (rule, stall_reason): (Rule, &str),
    message: &str,
) {
    let Err(violation) = run_profile_seed(profile, seed) else { return };
    assert!(violation.rule == rule && violation.evidence.contains(stall_reason), "{violation}");
    panic!("{message}");
}

#[test]
#[should_panic(expected = "bug 703: corruption unlinks the excluded block")]
fn checkpoint_ends_the_record_of_an_excluded_log_with_a_corrupt_header() {
    let expected = (Rule::Progress, "HeavierChainUnavailable");
    run_known_failure(
        Profile::Outages,
        91_000_488,
        expected,
        "bug 703: corruption unlinks the excluded block",
    );
}

#[test]
fn checkpoint_between_two_samples_ends_the_record_of_an_excluded_chain() {
    run_profile_seed(Profile::Mixed, 8_420_264).unwrap();
}

fn run_contested_seed(profile: Profile, seed: u64) {
    run_known_failure(
        profile,
        seed,
        (Rule::Progress, "HeaderUnavailable"),
        "bug 513: a contest exceeds the gap",
    );
}

#[test]
fn slow_fork_with_nearly_all_the_work_keeps_the_progress_promise() {
    run_profile_seed(Profile::Forks, 8_420_820).unwrap();
}

#[test]
fn slow_copies_of_the_honest_chain_do_not_delay_the_rejection_of_a_heavier_one() {
    run_profile_seed(Profile::Compound, 8_420_781).unwrap();
}

#[test]
#[should_panic(expected = "bug 8703: a late rejection exceeds the gap")]
fn honest_chain_without_a_majority_follows_a_late_rejection_within_the_gap() {
    let message = "bug 8703: a late rejection exceeds the gap";
    run_known_failure(Profile::Compound, 93_010_014, (Rule::Progress, "NoMajority"), message);
}

#[test]
#[should_panic(expected = "bug 513: a contest exceeds the gap")]
fn slow_copies_of_the_honest_chain_do_not_contest_a_second_gap() {
    run_contested_seed(Profile::Compound, 8_430_289);
}

#[test]
#[should_panic(expected = "bug 7401: a contest and a rejection exceed the gap")]
fn wait_for_a_majority_after_a_contest_and_a_rejection_ends_within_the_gap() {
    run_known_failure(
        Profile::FullLink,
        74_000_228,
        (Rule::Progress, "NoMajority"),
        "bug 7401: a contest and a rejection exceed the gap",
    );
}
