//! Other peers' headers fill the downlink, so that proofs outlast the hold's deadline.

use chainsync_sim::Fault;
use chainsync_sim::chaos::{Profile, run_profile_seed};

use crate::fixture::{Fixture, describe_chain};

/// The honest proof takes 17 s and passes the first fork after the deadline. The second fork, which
/// is still behind, holds the honest blocks. It then overtakes them.
#[test]
fn proof_that_a_fork_overtakes_after_the_deadline_keeps_its_hold() {
    let groups = [
        "behavior = 'honest', bandwidth = '150kB/s', start_at = '14s'",
        "behavior = 'fork', fork_height = 0, fork_blocks = 7000",
        "behavior = 'fork', fork_height = 0, fork_blocks = 9500, bandwidth = '130kB/s', \
         start_at = '14s'",
    ];
    let chain = describe_chain("native", 10_000, "200B");
    let mut fixture = Fixture::new(&chain, "anchor_height = 100", &groups);
    let tree = fixture.tree.clone();
    fixture.run_for(24.0);
    for is_honest in [false, true, false] {
        while tree.honest_branches()[0].contains_block(fixture.status().main_tip) != is_honest {
            assert!(fixture.world.now().as_secs() < 40, "{:?}", fixture.status());
            fixture.run_for(0.1);
        }
        if is_honest {
            fixture.apply_fault(2, Fault::SetUplink(1e8));
        }
    }
    fixture.run_to_height(2);
}

/// In these seeds, the lead changes after the deadline among many forks.
#[test]
fn lead_changes_on_a_full_link_let_no_fork_win() {
    for seed in [65, 209] {
        let result = run_profile_seed(Profile::FullLink, seed).map(|it| it.exposed_seed_count);
        assert_eq!(result, Ok(1), "seed {seed}");
    }
}

/// With a spool quota of 0, each fork that wins drops the honest headers as a possible copy.
#[test]
fn proof_that_the_spool_quota_drops_gets_its_time_again() {
    cov_mark::check!(fork_choice_drops_discarded_headers);
    assert_eq!(run_profile_seed(Profile::FullLink, 1650).map(|it| it.exposed_seed_count), Ok(1));
}

/// The honest Bitcoin peer is connected from the start, and its first reply outlasts the deadline.
#[test]
fn honest_peer_whose_conflicting_reply_a_full_link_delays_gets_its_time() {
    for seed in [73, 118, 212, 865, 894] {
        assert_eq!(run_profile_seed(Profile::FullLink, seed).err(), None, "seed {seed}");
    }
}

/// In these seeds, a fork passes the honest pin at the deadline (300, 914), a slow lookahead reply
/// has the fork (2499), and a corrupt record or the spool quota drops a part of the proof (2900, 71236).
#[test]
fn slowed_proof_that_has_not_reached_its_fork_keeps_its_hold() {
    for seed in [300, 914, 2499, 2900, 71_236] {
        let result = run_profile_seed(Profile::FullLink, seed).map(|it| it.exposed_seed_count);
        assert_eq!(result, Ok(1), "seed {seed}");
    }
}
