use crate::PeerId;
use crate::bodies::Reconnect;
use crate::bodies::fixture::Fixture;
use crate::bodies::pass::OFFER_COUNT;

const BUDGET: usize = 4 << 30;

fn count_head_requests(fixture: &Fixture) -> usize {
    fixture.servers.iter().filter(|server| server.heights.contains(&1)).count()
}

#[test]
fn fan_out_reaches_the_last_of_a_thousand_peers_with_work_linear_in_their_number() {
    let mut fixture = Fixture::new(1, BUDGET);
    for _ in 0..999 {
        fixture.add_peer(100e6, 0.0);
    }
    fixture.add_peer(100e3, 1e6);
    while fixture.get_written_height() == 0 {
        assert!(fixture.now < 7.0, "{} requests", count_head_requests(&fixture));
        OFFER_COUNT.set(0);
        fixture.run_step();
        assert!(OFFER_COUNT.get() <= 3000, "{} offers in one pass", OFFER_COUNT.get());
    }
    assert_eq!(count_head_requests(&fixture), 1000);
}

#[test]
fn equally_slow_peers_get_no_duplicate() {
    let mut fixture = Fixture::new(30, BUDGET);
    for _ in 0..10 {
        fixture.add_peer(200e3, 200e3);
    }
    fixture.run_to_height(30);
    assert_eq!(fixture.counters.duplicate_requests, 0);
}

#[test]
fn peer_that_was_measured_too_slow_gets_a_trial_before_the_promise_breaks() {
    let mut fixture = Fixture::new(1, BUDGET);
    fixture.add_peer(20e3, 20e3);
    fixture.add_peer(1e3, 1e6);
    assert!(fixture.run_to_height(1) < 15.0);
}

#[test]
fn slower_copies_are_cancelled_after_their_trial() {
    let mut fixture = Fixture::new(1, BUDGET);
    for index in 0..8 {
        fixture.add_peer(10e6, 50e3 + 1e3 * f64::from(index));
    }
    fixture.run_for(8.0);
    let attempts = &fixture.bodies.window().get_head(0).unwrap().attempts;
    assert_eq!(count_head_requests(&fixture), 8);
    assert_eq!(attempts.len(), 2);
}

#[test]
fn connection_is_replaced_if_an_earlier_request_blocks_the_best_copy() {
    let mut fixture = Fixture::new(100, BUDGET);
    fixture.add_peer(100e3, 1e3);
    let honest = fixture.add_peer(60e3, 60e3);
    fixture.run_for(2.0);
    assert!(fixture.servers[honest].heights[0] > 1 && fixture.servers[honest].heights.contains(&1));
    assert_eq!(fixture.reconnects, [(PeerId(honest as u64), Reconnect::HeadOfLine)]);
}

#[test]
fn distant_requests_give_up_their_memory_for_a_duplicate() {
    let mut fixture = Fixture::new(100, 8 << 20);
    for _ in 0..10 {
        fixture.add_peer(10e6, 0.0);
    }
    fixture.run_for(0.2);
    fixture.add_peer(100e6, 10e6);
    assert!(fixture.run_to_height(1) < 2.0);
}
