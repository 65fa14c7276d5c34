//! Races in which a full spool quota makes the node discard headers that it needs later.

use std::time::Duration;

use chainsync_sim::NodeFault;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const BLOCK_COUNT: u64 = 400;

#[derive(Clone, Copy)]
enum Rival {
    Honest,
    Prefix,
    ForkBelowAnchor,
    /// A branch with the honest chain's work that fails execution.
    EqualWork,
}

/// Connects an honest peer and up to four peers drawn from `rivals`.
fn start_race(seed: u64, rivals: &[Rival], assumes_majority: bool) -> Fixture {
    let mut rng = SmallRng::seed_from_u64(seed);
    let anchor_height = rng.random_range(100..BLOCK_COUNT);
    let mut groups = vec!["behavior = 'honest'".to_owned()];
    for _ in 0..rng.random_range(1..=4) {
        let height = rng.random_range(1..BLOCK_COUNT);
        groups.push(match rivals[rng.random_range(0..rivals.len())] {
            Rival::Honest => "behavior = 'honest'".into(),
            Rival::Prefix => format!("behavior = 'honest', last_height = {height}"),
            Rival::ForkBelowAnchor => {
                format!("behavior = 'fork', fork_blocks = {}", anchor_height - 1)
            }
            Rival::EqualWork => format!(
                "behavior = 'invalid-block', fork_height = {height}, fork_blocks = {}",
                BLOCK_COUNT - height
            ),
        });
    }
    let groups: Vec<_> = groups.iter().map(String::as_str).collect();
    let chain = describe_chain(PROTOCOLS[usize::from(seed.is_multiple_of(4))], BLOCK_COUNT, "200B");
    let node = format!("anchor_height = {anchor_height}");
    let fixture = Fixture::with_setup(&chain, &node, &groups, |setup| {
        setup.nodes[0].0.config.assumes_majority = assumes_majority;
        setup.nodes[0].0.config.header_spool_quota = 0;
        for (_, attachment) in &mut setup.peers {
            attachment.uplink = 10_f64.powf(rng.random_range(4.3..6.0));
            attachment.round_trip = Duration::from_millis(rng.random_range(2..300));
        }
    });
    println!("seed {seed}: {groups:?}");
    fixture
}

#[test]
fn node_reaches_the_tip_whichever_headers_it_discards() {
    cov_mark::check!(discarded_branch_forks_below_a_commit);
    cov_mark::check!(discarded_pin_moves_to_the_main_log);
    cov_mark::check!(discarded_tip_is_copied);
    let rivals = [Rival::Honest, Rival::Prefix, Rival::ForkBelowAnchor, Rival::EqualWork];
    for seed in 0..150 {
        for assumes_majority in [false, true] {
            start_race(seed, &rivals, assumes_majority).run_to_tip();
        }
    }
}

#[test]
fn discarded_headers_are_fetched_again_despite_a_branch_of_equal_work() {
    cov_mark::check!(claim_ties_with_a_discarded_branch);
    for seed in 0..400 {
        start_race(seed, &[Rival::EqualWork], false).run_to_tip();
    }
}

/// The clock steps back for a while, at some time during the first or the second download.
#[test]
fn headers_that_are_sent_again_ahead_of_the_clock_are_fetched_a_third_time() {
    cov_mark::check!(future_copy_is_removed);
    for seed in 0..200 {
        let mut fixture = start_race(seed, &[Rival::Prefix], false);
        fixture.run_for((seed % 10) as f64 / 10.0);
        fixture.apply_node_fault(NodeFault::SetClockOffset(-365 * 86_400));
        fixture.run_for(10.0);
        fixture.apply_node_fault(NodeFault::SetClockOffset(0));
        fixture.run_to_tip();
    }
}
