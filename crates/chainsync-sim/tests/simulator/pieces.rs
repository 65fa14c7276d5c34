//! Bodies that move in pieces.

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
