//! More clients than inbound slots.

use crate::chain::Branch;
use crate::harness::{Harness, Server, Settings};

const SLOT_COUNT: usize = 4;

/// Returns the most seconds that one of `client_count` clients waits for a slot in 120 s.
/// Each has its own address, and redials at once.
fn measure_longest_wait(client_count: usize) -> u32 {
    let branch = Branch::new(0);
    let create_client = |_| Server { is_inbound: true, ..Server::new(&branch, 1e8) };
    let mut settings = Settings::default();
    settings.config.max_inbound_peers = SLOT_COUNT;
    let mut harness =
        Harness::new(settings, &branch, (0..client_count).map(create_client).collect());
    let (mut connected_seconds, mut longest_wait) = (vec![0; client_count], 0);
    for second in 1..=120 {
        harness.run_for(1.0);
        for (index, connected_second) in connected_seconds.iter_mut().enumerate() {
            if harness.find_peer(index).is_some() {
                *connected_second = second;
            }
            longest_wait = longest_wait.max(second - *connected_second);
        }
    }
    longest_wait
}

#[test]
#[should_panic(expected = "bug 485")]
fn three_clients_for_each_slot_get_a_turn_within_30_seconds() {
    let control_seconds = measure_longest_wait(2 * SLOT_COUNT);
    assert!(control_seconds < 30, "{control_seconds} s with two clients for each slot");
    let seconds = measure_longest_wait(3 * SLOT_COUNT);
    assert!(seconds < 30, "bug 485: a client has no slot for {seconds} s");
}
