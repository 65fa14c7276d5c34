use super::round_trip::DRAIN_INTERVAL;
use super::*;

const BODIES: Option<PayloadKind> = Some(PayloadKind::Bodies);

#[test]
fn rate_excludes_round_trip_and_idle_time() {
    let mut link = Link::new(0.0, 0.1);
    for start in [0.0, 10.0, 20.0] {
        let id = link.push(start, BODIES, 1_000_000);
        link.handle_progress(start + 0.3, id, 1_000_000, 1_000_000);
    }
    assert!((4.8e6..5.1e6).contains(&link.get_rate()), "{}", link.get_rate());
}

#[test]
fn underestimated_round_trip_recovers_and_allows_pipelining() {
    let mut link = Link::new(0.0, 0.05);
    for index in 0..40 {
        let start = 0.25 * f64::from(index);
        let id = link.push(start, BODIES, 1000);
        link.handle_progress(start + 0.25, id, 1000, 1000);
    }
    assert!((0.19..=0.25).contains(&link.round_trip), "{}", link.round_trip);
    assert!(link.get_credit() > 2000.0, "{}", link.get_credit());
}

#[test]
fn round_trip_estimate_of_zero_recovers_on_a_path_of_100_ms() {
    let mut link = Link::new(0.0, 0.0);
    for index in 0..10 {
        let start = 0.1 * f64::from(index);
        let id = link.push(start, BODIES, 1000);
        link.handle_progress(start + 0.099, id, 1000, 1000);
    }
    assert!(link.get_credit_time() > 0.1, "{}", link.round_trip);
}

#[test]
fn queueing_at_a_slow_sender_does_not_raise_the_round_trip() {
    let mut link = Link::new(0.0, 0.05);
    let mut id = link.push(0.0, BODIES, 1000);
    link.handle_progress(0.05, id, 1, 1000);
    let mut now = 0.0;
    while !link.is_draining(now) {
        let next_id = link.push(now, BODIES, 1000);
        now += 0.25;
        link.handle_progress(now, std::mem::replace(&mut id, next_id), 1000, 1000);
        assert!(now < 2.0 * DRAIN_INTERVAL);
    }
    link.handle_progress(now + 0.25, id, 1000, 1000);
    let round_trip = link.round_trip;
    let id = link.push(now + 0.25, BODIES, 1000);
    link.handle_progress(now + 0.3, id, 1, 1000);
    assert!(link.round_trip <= round_trip && !link.is_draining(now + 0.3));
}

#[test]
fn ignored_header_request_is_no_active_backlog() {
    let mut link = Link::new(0.0, 0.1);
    link.push(0.0, Some(PayloadKind::Headers), 1000);
    let id = link.push(0.0, BODIES, 100);
    link.handle_progress(0.2, id, 40, 100);
    assert_eq!((link.get_backlog(), link.get_active_backlog()), (1060.0, 60.0));
}

#[test]
fn later_reply_reveals_skipped_request_of_same_kind() {
    let mut link = Link::new(0.0, 0.1);
    let first = link.push(0.0, BODIES, 100);
    link.push(0.0, Some(PayloadKind::Headers), 100);
    let third = link.push(0.0, BODIES, 100);
    assert_eq!(link.handle_progress(0.2, third, 100, 100).skipped, [first]);
    assert_eq!(link.get_request_count(), 1);
}

#[test]
fn silence_of_one_retransmission_leaves_the_estimate_unchanged() {
    let mut link = Link::new(0.0, 0.1);
    let id = link.push(0.0, BODIES, 2_000_000);
    link.handle_progress(0.5, id, 1_000_000, 2_000_000);
    assert_eq!(link.estimate_arrival(0.64, id), link.estimate_arrival(0.5, id));
}

/// Returns the charge for a body of 1,000 bytes that is cancelled after `received` bytes at
/// each of `times`, and that then completes.
fn cancel_reply(times: &[(Seconds, usize)], cancelled_at: Seconds) -> (usize, usize) {
    let mut link = Link::new(0.0, 0.1);
    let id = link.push(0.0, BODIES, 1000);
    for (now, received) in times {
        link.handle_progress(*now, id, *received, 1000);
    }
    link.update_lateness(cancelled_at);
    link.cancel(id, true);
    link.handle_progress(cancelled_at + 0.1, id, 1000, 1000);
    let usage = link.take_usage();
    assert_eq!(usage.delivered_bytes, 0);
    (usage.wasted_bytes, usage.withheld_bytes)
}

#[test]
fn cancelled_reply_is_charged_only_if_it_was_withheld_or_broken_off() {
    let list_times = |get_length: fn(usize) -> usize| -> Vec<_> {
        (1..=20).map(|index| (0.1 + 0.1 * index as f64, get_length(index))).collect()
    };
    assert_eq!(cancel_reply(&[], 0.2), (0, 0));
    assert_eq!(cancel_reply(&list_times(|index| 40 * index), 2.1), (0, 0));
    assert_eq!(cancel_reply(&[], 1.0), (1000, 1000));
    assert_eq!(cancel_reply(&[(0.2, 900)], 1.0), (1000, 100));
    assert_eq!(cancel_reply(&list_times(|index| 900 + index), 2.1), (1000, 80));
}

#[test]
fn reply_that_resumes_after_a_silence_pays_for_its_duplicate() {
    for (silence, expected_bytes) in [(0.2, 0), (0.6, 1000)] {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, BODIES, 1000);
        link.handle_progress(0.2, id, 500, 1000);
        link.update_lateness(0.2 + silence);
        link.handle_progress(0.25 + silence, id, 1000, 1000);
        link.charge_duplicate(1000);
        assert_eq!(link.take_usage().wasted_bytes, expected_bytes);
    }
}

#[test]
fn pause_of_subflows_neither_times_out_nor_shrinks_the_credit() {
    let mut link = Link::new(0.0, 0.15);
    link.set_subflow_count(16);
    link.set_mapped(true);
    let id = link.push(0.0, BODIES, 4_000_000_000);
    for index in 1..=500 {
        link.handle_progress(0.15 + 0.02 * index as f64, id, 2_000_000 * index, 4_000_000_000);
    }
    let credit = link.get_credit();
    // Bytes stay on the subflows after the request to close them.
    link.set_subflow_count(0);
    assert!(link.poll_timeout(13.15).is_empty());
    link.handle_progress(13.15, id, 1_000_100_000, 4_000_000_000);
    assert!(link.get_rate() > 40e6 && link.get_credit() > credit, "{link:?}");
    assert_eq!(link.poll_timeout(20.0), [id]);
}

#[test]
fn silence_raises_the_estimate_and_then_times_out() {
    let mut link = Link::new(0.0, 0.1);
    let id = link.push(0.0, BODIES, 10);
    assert!(link.estimate_arrival(1.0, id) > 1.4);
    assert!(link.poll_timeout(2.0).is_empty());
    assert_eq!(link.poll_timeout(2.3), [id]);
}

#[test]
fn reply_that_resumes_after_its_timeout_counts_each_byte_once() {
    let mut link = Link::new(0.0, 0.1);
    let id = link.push(0.0, BODIES, 1000);
    link.handle_progress(0.2, id, 600, 1000);
    assert_eq!(link.poll_timeout(5.0), [id]);
    assert_eq!(link.handle_progress(6.0, id, 1000, 1000).new_bytes, 400);
    assert_eq!(link.received_bytes, 1000);
}

#[test]
fn start_delay_is_long_only_if_it_exceeds_the_transfer_time() {
    for (started_at, finished_at, expected) in
        [(5.0, 5.1, true), (1.0, 5.1, false), (0.3, 0.4, false)]
    {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, Some(PayloadKind::Bodies), 1000);
        link.handle_progress(started_at, id, 10, 1000);
        link.handle_progress(finished_at, id, 1000, 1000);
        assert_eq!(link.has_long_start_delay(), expected, "{started_at} to {finished_at}");
    }
}

/// Returns the second at which a body request times out, if a header reply of `length` bytes to a
/// later request arrives every second.
fn find_body_timeout(length: usize, is_extended: bool) -> Option<u32> {
    let mut link = Link::new(0.0, 0.1);
    let id = link.push(0.0, BODIES, 1000);
    if is_extended {
        link.extend_timeout(id);
    }
    (1..60).find(|second| {
        let now = f64::from(*second);
        let poll = link.push(now - 0.1, Some(PayloadKind::Headers), length);
        link.handle_progress(now, poll, length, length);
        link.poll_timeout(now) == [id]
    })
}

#[test]
fn short_header_replies_do_not_postpone_the_timeout_of_an_earlier_body_request() {
    for length in [0, 81] {
        assert_eq!([false, true].map(|it| find_body_timeout(length, it)), [Some(3), Some(21)]);
    }
    assert_eq!(find_body_timeout(162_000, false), None);
}

#[test]
fn body_request_waits_for_the_reply_to_an_earlier_header_request() {
    let mut link = Link::new(0.0, 0.1);
    let headers = link.push(0.0, Some(PayloadKind::Headers), 81);
    let body = link.push(0.0, BODIES, 1000);
    link.handle_progress(1.5, headers, 81, 81);
    assert_eq!([3.0, 4.0].map(|now| link.poll_timeout(now)), [vec![], vec![body]]);
}
