//! Races in which a full spool quota makes the node discard headers that it needs later.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const BLOCK_COUNT: u64 = 400;

/// An honest peer competes with honest prefixes, forks below the anchor, and a branch of equal
/// work that fails execution.
fn run_race(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let anchor_height = rng.random_range(100..BLOCK_COUNT);
    let mut groups = vec!["behavior = 'honest'".to_owned()];
    for _ in 0..rng.random_range(1..=4) {
        let height = rng.random_range(1..BLOCK_COUNT);
        groups.push(match rng.random_range(0..4) {
            0 => "behavior = 'honest'".into(),
            1 => format!("behavior = 'honest', last_height = {height}"),
            2 => format!("behavior = 'fork', fork_blocks = {}", anchor_height - 1),
            _ => format!(
                "behavior = 'invalid-block', fork_height = {height}, fork_blocks = {}",
                BLOCK_COUNT - height
            ),
        });
    }
    let groups: Vec<_> = groups.iter().map(String::as_str).collect();
    let chain = describe_chain(PROTOCOLS[usize::from(seed.is_multiple_of(4))], BLOCK_COUNT, "200B");
    let node = format!("anchor_height = {anchor_height}");
    let mut fixture = Fixture::with_setup(&chain, &node, &groups, |setup| {
        setup.nodes[0].0.config.header_spool_quota = 0;
        for (_, attachment) in &mut setup.peers {
            attachment.uplink = 10_f64.powf(rng.random_range(4.3..6.0));
            attachment.round_trip = Duration::from_millis(rng.random_range(2..300));
        }
    });
    println!("seed {seed}: {groups:?}");
    fixture.run_to_tip();
}

#[test]
fn node_reaches_the_tip_whichever_headers_it_discards() {
    cov_mark::check!(discarded_branch_forks_below_a_commit);
    cov_mark::check!(discarded_pin_moves_to_the_main_log);
    cov_mark::check!(discarded_tip_is_copied);
    cov_mark::check!(claim_ties_with_a_discarded_branch);
    (0..200).for_each(run_race);
}
