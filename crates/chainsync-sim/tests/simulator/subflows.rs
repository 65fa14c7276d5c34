//! Further connections to the peers whose TCP window is the limit.

use chainsync_sim::{Fault, Setup};

use crate::fixture::{Fixture, describe_chain};

/// Every connection has a round trip of 100 ms, and so carries 2 MB/s.
fn create_fixture(protocol: &str, downlink: &str, groups: &[&str], max_subflows: usize) -> Fixture {
    let node = format!("downlink = '{downlink}', config = {{ max_subflows = {max_subflows} }}");
    let limit_windows = |setup: &mut Setup| {
        for (_, attachment) in &mut setup.peers {
            attachment.round_trip = std::time::Duration::from_millis(100);
            attachment.max_window = 200e3;
        }
    };
    Fixture::with_setup(&describe_chain(protocol, 8000, "500kB"), &node, groups, limit_windows)
}

/// Returns the rate over the next 5 s in MB/s, and then each peer's number of subflows.
fn measure_rate(fixture: &mut Fixture) -> (f64, Vec<usize>) {
    let start_bytes = fixture.status().counters.stored_bytes;
    fixture.run_for(5.0);
    let mut peers = fixture.world.get_peers(0);
    peers.sort_by_key(|peer| peer.resolved_address);
    let rate = (fixture.status().counters.stored_bytes - start_bytes) as f64 / 5e6;
    (rate, peers.iter().map(|peer| peer.subflow_count).collect())
}

#[test]
fn one_distant_peer_fills_the_link_and_its_count_follows_the_rate() {
    let mut fixture = create_fixture("native", "50MB/s", &["behavior = 'honest'"], 512);
    fixture.run_for(12.0);
    let (rate, counts) = measure_rate(&mut fixture);
    assert!(rate > 49.0 && counts == [32], "{rate} MB/s with {counts:?}");
    for (downlink, expected_counts) in [(6e6, 10..=17), (1.5e6, 0..=0), (50e6, 25..=32)] {
        fixture.apply_fault(fixture.node_host, Fault::SetDownlink(downlink));
        fixture.run_for(30.0);
        let (rate, counts) = measure_rate(&mut fixture);
        let is_full = rate > 0.85 * downlink / 1e6;
        assert!(is_full && expected_counts.contains(&counts[0]), "{rate} MB/s with {counts:?}");
    }
}

#[test]
fn peer_whose_connections_end_with_new_subflows_gets_them_ever_later() {
    let mut fixture = create_fixture("native", "50MB/s", &["behavior = 'honest'"], 512);
    let delays = [(); 3].map(|()| {
        let has_subflows = |_: &u32| {
            fixture.run_for(1.0);
            fixture.world.get_peers(0)[0].subflow_count > 0
        };
        let seconds = (1..100).find(has_subflows).unwrap();
        for is_down in [true, false] {
            fixture.run_for(1.0);
            fixture.apply_fault(0, Fault::SetDown(is_down));
        }
        seconds
    });
    assert!(delays[0] < 8 && delays[1] > 18 && delays[2] > 38, "{delays:?}");
}

#[test]
fn only_a_peer_that_gains_keeps_subflows_and_the_total_is_bounded() {
    let groups = ["behavior = 'honest', bandwidth = '1MB/s'", "behavior = 'honest', count = 2"];
    let mut fixture = create_fixture("native", "100MB/s", &groups, 20);
    fixture.run_for(24.0);
    let (rate, counts) = measure_rate(&mut fixture);
    assert!(rate > 30.0 && counts[0] == 0, "{rate} MB/s with {counts:?}");
    assert!(counts.iter().sum::<usize>() <= 20, "{counts:?}");
}

#[test]
fn full_link_and_bitcoin_peers_keep_no_subflows() {
    for (protocol, downlink) in [("native", "3MB/s"), ("bitcoin", "50MB/s")] {
        let mut fixture =
            create_fixture(protocol, downlink, &["behavior = 'honest', count = 2"], 512);
        fixture.run_for(12.0);
        let samples: Vec<_> = (0..20).map(|_| measure_rate(&mut fixture)).collect();
        let trial_count = samples.iter().filter(|(_, counts)| *counts != [0, 0]).count();
        let is_full = samples.iter().all(|(rate, _)| (2.5..4.3).contains(rate));
        assert!(is_full && trial_count <= 3, "{samples:?}");
    }
}

#[test]
fn liars_with_subflows_gain_no_hold_on_the_sync() {
    for behavior in ["'hold-head'", "'stall'", "'drip'", "'withhold', probability = 0.1"] {
        let liars = format!("count = 3, honest_until = '12s', behavior = {behavior}");
        let groups = ["behavior = 'honest', count = 3", &liars];
        let mut fixture = create_fixture("native", "60MB/s", &groups, 512);
        fixture.run_for(6.0);
        assert!(measure_rate(&mut fixture).1.iter().all(|count| *count > 0));
        let seconds = 11.0 + fixture.run_to_tip();
        let gap = fixture.metrics().max_commit_gap.as_secs_f64();
        assert!(
            seconds < 4000.0 / 60.0 / 0.88 && gap < 6.0,
            "{behavior}: {seconds} s, gap {gap} s"
        );
    }
}
