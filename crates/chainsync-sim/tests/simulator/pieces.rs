//! Bodies that move in pieces.

use std::time::Duration;

use crate::fixture::Fixture;

fn describe_chain(protocol: &str, size: &str) -> String {
    format!(
        "protocol = '{protocol}', blocks = 20, confirmation_depth = 2, \
         body_size = {{ distribution = 'fixed', mean = '{size}' }}"
    )
}

#[test]
fn body_that_no_peer_sends_in_time_is_striped() {
    // One peer needs 40 s for a body, and all together need 2 s.
    let peers = ["behavior = 'honest', count = 20, bandwidth = '200kB/s'"];
    let mut fixture =
        Fixture::new(&describe_chain("native", "8MB"), "anchor = 'checkpoint'", &peers);
    fixture.run_to_tip();
    fixture.assert_gaps_below(15);
}

#[test]
fn peer_without_pieces_completes_the_bodies_that_liars_began() {
    cov_mark::check!(divided_head_is_requested_whole);
    let peers = [
        "behavior = 'honest', bandwidth = '1MB/s', start_at = '8s'",
        "behavior = 'stall', protocol = 'native', count = 8, bandwidth = '200kB/s', honest_until = '7s'",
    ];
    let mut fixture =
        Fixture::new(&describe_chain("bitcoin", "1MB"), "anchor = 'checkpoint'", &peers);
    fixture.run_to_tip();
    fixture.assert_gaps_below(15);
}

/// The honest peer needs 19 s for a body, and cannot continue where the pieces end.
#[test]
fn slow_valid_pieces_do_not_delay_the_peer_without_pieces() {
    let honest = "behavior = 'honest', bandwidth = '53kB/s'";
    for (count, rate) in [(1, 20), (1, 30), (1, 40), (1, 60), (3, 20), (3, 30), (16, 12)] {
        for behavior in ["behavior = 'honest'", "behavior = 'stall', honest_until = '28s'"] {
            let liars = format!(
                "{behavior}, protocol = 'native', count = {count}, bandwidth = '{rate}kB/s'"
            );
            let chain = describe_chain("bitcoin", "1MB");
            let mut fixture = Fixture::new(&chain, "anchor = 'checkpoint'", &[honest, &liars]);
            fixture.run_to_height(10);
            fixture.assert_gaps_below(27);
        }
    }
}

/// The near peer connects first and delivers each piece in time, but needs 40 s for the body.
#[test]
fn distant_adequate_peer_gets_pieces_of_a_body_that_a_slow_peer_began() {
    let peers =
        ["behavior = 'honest', bandwidth = '2MB/s'", "behavior = 'honest', bandwidth = '780kB/s'"];
    let (chain, node) = (describe_chain("native", "31MB"), "anchor = 'checkpoint-list'");
    let mut fixture = Fixture::with_setup(&chain, node, &peers, |setup| {
        setup.peers[0].1.round_trip = Duration::from_millis(150);
        setup.peers[1].1.round_trip = Duration::from_millis(2);
    });
    fixture.run_to_height(3);
    fixture.assert_gaps_below(20);
}
