//! A fixed set of chaos seeds.

use chainsync_sim::chaos::{FaultKind, Profile, Statistics, run_profile_seed, run_seed};
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_rule_and_inject_every_fault() {
    let run = |seed| run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let mut totals = Statistics::default();
    (0..300).into_par_iter().map(run).collect::<Vec<_>>().iter().for_each(|it| totals.add(it));
    assert!(FaultKind::DRAWN.iter().all(|kind| totals.fault_counts.contains_key(kind)));
    assert!((1..totals.seed_count).contains(&totals.bitcoin_seed_count));
}

fn run_profile_seeds(profile: Profile, seeds: impl IntoParallelIterator<Item = u64>) {
    seeds.into_par_iter().for_each(|seed| {
        let result = run_profile_seed(profile, seed);
        result.unwrap_or_else(|violation| panic!("{profile:?} seed {seed}: {violation}"));
    });
}

fn run_fork_seeds(seeds: impl IntoParallelIterator<Item = u64>) {
    run_profile_seeds(Profile::Forks, seeds);
}

#[test]
fn fixed_fork_races_keep_every_rule() {
    run_fork_seeds(0..60);
}

/// The honest connection breaks twice before any chain is anchored, or once while a branch that
/// fails execution is the best one.
#[test]
fn claim_with_nothing_to_overtake_outlives_its_connection() {
    run_fork_seeds([912, 1764]);
}

/// The committed blocks are among the discarded headers of the branch that wins.
#[test]
fn discarded_copy_of_the_main_log_is_no_deep_fork() {
    run_fork_seeds([21_061, 23_768]);
}

/// The honest peer loses its slot while a heavier branch that fails execution is the best one.
#[test]
fn spare_addresses_contest_the_chain_that_wins_after_a_verdict() {
    run_fork_seeds([22_078]);
}

/// The connections reset after a fork met the anchor, and before the next pass.
#[test]
fn reset_right_after_the_first_anchored_chain_keeps_the_hold() {
    run_fork_seeds([67_150]);
}

#[test]
fn run_that_a_reorg_splits_still_counts_against_the_staging_quota() {
    run_seed(2_050_274).unwrap_or_else(|violation| panic!("{violation}"));
}

/// Commits below a checkpoint advance while the slow honest peer is still proving its chain.
#[test]
fn trial_lasts_until_a_chain_is_anchored() {
    run_fork_seeds([187_192]);
}

/// The memory allows five attempts, and 45 liars keep reconnecting.
#[test]
fn starved_head_run_reaches_a_peer_that_has_delivered_before() {
    run_seed(3_464_165).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn empty_reply_to_a_withdrawn_request_does_not_resolve_a_claim() {
    run_fork_seeds([383_591]);
}

#[test]
fn commit_limit_waits_for_a_header_repair() {
    run_fork_seeds([440_904]);
}

#[test]
fn failed_dial_keeps_the_round_open() {
    run_fork_seeds([91_389]);
}

#[test]
fn interrupted_proof_is_dialed_after_a_trial_has_ended() {
    run_fork_seeds([146_642]);
}

#[test]
fn liar_that_forks_from_discarded_headers_does_not_restart_the_honest_proof() {
    run_fork_seeds([97_529]);
}

/// On Bitcoin, the only peer with the header keeps sending replies that need the corrupt record.
#[test]
fn peer_whose_replies_cannot_be_linked_is_asked_for_the_repair() {
    run_fork_seeds([130_722]);
}

#[test]
fn reply_to_a_withdrawn_header_request_does_not_shrink_the_round_trip() {
    run_fork_seeds([140_939]);
}

/// After a resumed proof, a local cause makes the honest peer prove its chain again.
#[test]
fn resumed_proof_is_no_failed_claim() {
    run_fork_seeds([30_393, 31_391]);
}

/// A trial ends in the pass after the honest peer has reconnected.
#[test]
fn rotation_does_not_close_a_resumed_proof() {
    run_fork_seeds([471_942]);
}

/// Another peer supplies the headers that were discarded from the honest peer's branch.
#[test]
fn peer_with_a_discarded_pin_is_asked_for_bodies() {
    run_fork_seeds([438_932]);
}

/// A heavier fork had confirmed the executor's block, and the store is then wiped.
#[test]
fn executor_above_the_commit_limit_is_reported_and_a_checkpoint_attaches_it() {
    run_seed(5_001_856).unwrap_or_else(|violation| panic!("{violation}"));
}

/// A Bitcoin peer answers a withdrawn request anyway, and a drained reply would look like silence.
#[test]
fn reload_in_mid_reply_keeps_the_hold() {
    run_fork_seeds([489_789]);
}

#[test]
fn withdrawn_body_does_not_prolong_the_hold_of_a_bare_claim() {
    run_profile_seeds(Profile::Mixed, [5_010_594]);
}

/// A new checkpoint excludes the branch of a released block, which then fails execution.
#[test]
fn released_block_stays_released_under_a_new_anchor() {
    run_fork_seeds([788_113]);
}

#[test]
fn round_of_dials_counts_from_the_first_connection() {
    run_fork_seeds([8411, 9475, 11_643]);
}

/// A liar extends the branch past the honest peer's pin, whose header is then discarded.
#[test]
fn pin_on_a_discarded_header_keeps_the_hold() {
    run_fork_seeds([9209]);
}

#[test]
fn overlapping_bare_claims_do_not_keep_a_node_from_being_synced() {
    run_fork_seeds([2891]);
}

/// Low-work chains arrive at a byte rate that would overtake with honest headers.
#[test]
fn cheap_headers_do_not_hold_the_first_commit_beyond_the_promise() {
    for seed in [140_765, 473_903] {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
    assert_ne!(run_seed(1), run_seed(2));
}

/// In these seeds an invalid branch with exactly the honest work forks below the committed height.
#[test]
fn deep_fork_of_equal_work_does_not_stall() {
    for seed in [9621, 19_919, 21_270, 42_846] {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// The slow honest peer reorganizes while it proves its chain against a fast anchored fork.
#[test]
fn reorg_during_a_proof_keeps_the_hold() {
    run_seed(364_331).unwrap_or_else(|violation| panic!("{violation}"));
}

/// New blocks arrive faster than the only honest peer can prove them.
#[test]
fn peer_at_a_fast_growing_tip_is_asked_for_bodies() {
    for seed in [400_262, 427_374] {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn slow_link_mode_does_not_close_a_fast_peer() {
    run_seed(481_411).unwrap_or_else(|violation| panic!("{violation}"));
}
