//! The shaper on a virtual clock, with timers that fire late.

use std::time::Duration;

use bytes::Bytes;

use super::*;
use crate::chain::random::derive_fraction;

const SECOND: Duration = Duration::from_secs(1);

/// A flow that always has data, and whose timers are up to 2 ms late.
struct Sender {
    flow: Flow,
    wake_time: Duration,
    sent_bytes: u64,
}

fn create_endpoint(rate: Option<u64>) -> Endpoint {
    let endpoint = Endpoint::create_private(0).unwrap();
    endpoint.uplink().set_rate(rate);
    endpoint.downlink().set_rate(rate);
    endpoint
}

fn create_sender(peer: &Endpoint, node: &Endpoint, now: Duration) -> Sender {
    Sender { flow: Flow::new(peer.clone(), node.clone(), now), wake_time: now, sent_bytes: 0 }
}

/// Runs `senders` until `end`, and returns the bytes that each sent in this call.
fn run_until(senders: &mut [Sender], end: Duration) -> Vec<u64> {
    for step in 0.. {
        let sender = senders.iter_mut().min_by_key(|sender| sender.wake_time).unwrap();
        let now = sender.wake_time;
        if now >= end {
            break;
        }
        sender.wake_time = match sender.flow.get_allowance(now) {
            Allowance::Send(length) => {
                sender.flow.record_sent(length, now);
                sender.sent_bytes += length as u64;
                now + Duration::from_nanos(length as u64 / 5)
            }
            Allowance::WaitUntil(time) => time + SECOND.mul_f64(0.002 * derive_fraction(1, step)),
        };
    }
    senders.iter_mut().map(|sender| std::mem::take(&mut sender.sent_bytes)).collect()
}

#[track_caller]
fn assert_near(actual: u64, expected: u64, tolerance: f64) {
    let error = actual.abs_diff(expected) as f64 / expected as f64;
    assert!(error <= tolerance, "{actual} bytes, expected {expected}");
}

#[test]
fn late_timers_cost_no_throughput() {
    for rate in [1000, 100_000, 125_000_000, 1_250_000_000] {
        for sender_count in [1, 50] {
            let (peer, node) = (create_endpoint(None), create_endpoint(Some(rate)));
            let mut senders: Vec<_> =
                (0..sender_count).map(|_| create_sender(&peer, &node, SECOND)).collect();
            run_until(&mut senders, 3 * SECOND);
            assert_near(run_until(&mut senders, 13 * SECOND).iter().sum(), 10 * rate, 0.003);
        }
    }
}

#[test]
fn window_limits_each_connection_separately() {
    let (peer, node) = (create_endpoint(None), create_endpoint(Some(500_000_000)));
    node.set_max_window(Some(3_000_000));
    let mut senders = [(100, 1), (50, 1), (100, 4)].map(|(milliseconds, connection_count)| {
        let mut sender = create_sender(&peer, &node, SECOND);
        sender.flow.limit_window(Duration::from_millis(milliseconds), connection_count);
        sender
    });
    let expected = [30_000_000, 60_000_000, 120_000_000];
    for (actual, expected) in run_until(&mut senders, 11 * SECOND).into_iter().zip(expected) {
        assert_near(actual, 10 * expected, 0.01);
    }
}

#[test]
fn downlink_is_shared_max_min_fairly() {
    let node = create_endpoint(Some(125_000_000));
    let peers = [Some(100_000), Some(4_900_000), Some(60_000_000), None, None].map(create_endpoint);
    let mut senders = peers.each_ref().map(|peer| create_sender(peer, &node, SECOND));
    let expected = [100_000, 4_900_000, 40_000_000, 40_000_000, 40_000_000];
    for (actual, expected) in run_until(&mut senders, 11 * SECOND).into_iter().zip(expected) {
        assert_near(actual, 10 * expected, 0.03);
    }
}

#[test]
fn connections_share_the_bandwidth_of_their_peer() {
    let (peer, node) = (create_endpoint(Some(30_000_000)), create_endpoint(None));
    let mut senders = [(); 3].map(|()| create_sender(&peer, &node, SECOND));
    for sent_bytes in run_until(&mut senders, 11 * SECOND) {
        assert_near(sent_bytes, 100_000_000, 0.03);
    }
}

#[test]
fn idle_time_earns_no_burst_and_a_preemption_a_bounded_one() {
    let (peer, node) = (create_endpoint(Some(100_000_000)), create_endpoint(None));
    let mut senders = [create_sender(&peer, &node, SECOND)];
    run_until(&mut senders, 2 * SECOND);
    senders[0].wake_time = 5 * SECOND;
    senders[0].flow.mark_idle_until(5 * SECOND);
    assert_near(run_until(&mut senders, 5 * SECOND + SECOND / 10)[0], 10_000_000, 0.02);
    senders[0].wake_time = 9 * SECOND;
    assert_near(run_until(&mut senders, 9 * SECOND + SECOND / 10)[0], 14_000_000, 0.02);
}

#[test]
fn slow_link_sends_in_every_interval() {
    let (peer, node) = (create_endpoint(Some(100_000)), create_endpoint(None));
    let mut senders = [create_sender(&peer, &node, SECOND)];
    for index in 1..100 {
        assert_near(run_until(&mut senders, SECOND + index * SECOND / 20)[0], 5000, 0.25);
    }
}

#[test]
fn rate_change_applies_to_open_flows() {
    let (peer, node) = (create_endpoint(None), create_endpoint(Some(1_000_000)));
    let mut senders = [create_sender(&peer, &node, SECOND)];
    run_until(&mut senders, 2 * SECOND);
    node.downlink().set_rate(Some(0));
    assert_eq!(run_until(&mut senders, 3 * SECOND), [0]);
    node.downlink().set_rate(Some(50_000_000));
    assert_near(run_until(&mut senders, 13 * SECOND)[0], 500_000_000, 0.01);
}

#[test]
fn endpoint_state_is_shared_through_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("endpoint");
    let (first, second) = (Endpoint::create(&path, 3).unwrap(), Endpoint::open(&path).unwrap());
    assert_eq!(
        (second.uplink().get_rate(), second.compute_elapsed(SECOND)),
        (None, Duration::ZERO)
    );
    first.uplink().set_rate(Some(5));
    first.set_start_time(SECOND);
    drop(first);
    assert_eq!(
        (second.uplink().get_rate(), second.compute_elapsed(3 * SECOND)),
        (Some(5), 2 * SECOND)
    );
    assert_eq!((second.read_counters().len(), second.read_body_bytes_by_height().len()), (3, 0));
    std::fs::write(directory.path().join("short"), "x").unwrap();
    assert!(Endpoint::open(&directory.path().join("short")).is_err());
}

#[test]
fn delay_line_releases_chunks_and_the_end_in_order() {
    let mut line = DelayLine::new(SECOND);
    line.push_chunk(SECOND, Bytes::from_static(b"abc"));
    assert!(line.has_room(4) && !line.has_room(3));
    line.push_chunk(2 * SECOND, Bytes::new());
    assert_eq!((line.peek_chunk(SECOND), line.next_deadline()), (None, Some(2 * SECOND)));
    line.consume_bytes(1);
    assert_eq!(line.peek_chunk(2 * SECOND), Some(&b"bc"[..]));
    line.consume_bytes(2);
    assert_eq!((line.peek_chunk(3 * SECOND), line.has_room(9)), (Some(&[][..]), false));
}

#[test]
fn quantum_grows_with_the_links_of_the_machine_and_keeps_the_rate() {
    let (peer, node) = (create_endpoint(None), create_endpoint(Some(2_500_000)));
    let mut senders = Vec::from_iter((0..50).map(|_| create_sender(&peer, &node, SECOND)));
    let short_quantum = senders[0].flow.get_allowance(SECOND);
    node.downlink().set_link_count(600);
    let quanta = [short_quantum, senders[0].flow.get_allowance(SECOND)];
    assert_eq!(quanta, [Allowance::Send(1250), Allowance::Send(12_500)]);
    let sent_bytes: u64 = run_until(&mut senders, 101 * SECOND).iter().sum();
    assert!(sent_bytes.abs_diff(250_000_000) < 2_500_000, "{sent_bytes} bytes");
}
