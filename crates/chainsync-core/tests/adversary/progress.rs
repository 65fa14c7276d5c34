//! Liars try to keep body requests from the one honest peer.

use std::rc::Rc;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{Event, Reload, RequestId, StallReason, SyncState, Work};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{
    CONFIRMATION_DEPTH, Harness, Reply, Server, Settings, build_reply, build_short_reply,
    build_short_skeleton,
};

const BLOCK_COUNT: u64 = 200;
const HONEST_RATE: f64 = 2e6;
/// The honest peer alone needs 95 s.
const TIMEOUT: f64 = 125.0;

/// Returns 16 near, fast liars that each deliver `body_count` bodies and refuse all others.
fn create_liars(
    branch: &Rc<Branch>,
    body_count: usize,
    refuse: fn(RequestId) -> Reply,
) -> impl Iterator<Item = Server> {
    (0..16).map(move |_| {
        let (served, mut request_count) = (branch.clone(), 0);
        Server::new(branch, 200e6).with_script(move |_, request| {
            request_count += usize::from(matches!(request, Message::GetBodies { .. }));
            match *request {
                Message::GetBodies { id, .. } if request_count > body_count => {
                    vec![(0.2, refuse(id))]
                }
                _ => vec![(0.0, build_reply(&served, request))],
            }
        })
    })
}

fn run_against_refusals(settings: Settings, refuse: fn(RequestId) -> Reply) {
    let honest = Branch::new(BLOCK_COUNT);
    let mut servers = vec![Server::new(&honest, HONEST_RATE)];
    servers.extend(create_liars(&honest, 1, refuse));
    let mut harness = Harness::new(settings, &honest, servers);
    harness.run_to_height(30, 30.0);
    harness.run_to_height(BLOCK_COUNT - CONFIRMATION_DEPTH, TIMEOUT - 15.0);
}

#[test]
fn busy_liars_do_not_keep_the_head_from_a_slower_honest_peer() {
    for memory_budget in [16 << 20, 256 << 20] {
        let settings = Settings { memory_budget, ..Settings::default() };
        run_against_refusals(settings, |id| Reply::Message(Message::Busy(id)));
    }
}

#[test]
fn not_found_liars_do_not_keep_the_head_from_a_slower_honest_peer() {
    for memory_budget in [16 << 20, 256 << 20] {
        let settings = Settings { memory_budget, ..Settings::default() };
        run_against_refusals(settings, |id| Reply::Message(Message::NotFound(id)));
    }
}

#[test]
fn reconnecting_liars_do_not_keep_the_head_from_a_slower_honest_peer() {
    run_against_refusals(Settings::default(), |_| Reply::Close);
}

#[test]
fn busy_relays_do_not_idle_the_only_source() {
    [true, false].into_iter().for_each(run_against_busy_relays);
}

fn run_against_busy_relays(is_inbound: bool) {
    let honest = Branch::new(BLOCK_COUNT);
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let liars = create_liars(&honest, 0, |id| Reply::Message(Message::Busy(id)));
    let mut servers = vec![Server::new(&honest, HONEST_RATE)];
    servers.extend(liars.map(|liar| Server { claim, is_inbound, ..liar }));
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, &honest, servers);
    for _ in 0..TIMEOUT as u64 * 10 {
        harness.run_for(0.1);
        (1..=16).for_each(|index| harness.send_message(index, Message::Have(vec![1..=u64::MAX])));
    }
    assert_eq!(harness.get_status().committed.height, BLOCK_COUNT - CONFIRMATION_DEPTH);
}

/// The liars deliver the honest headers and take every outbound slot. Then they send no body, and
/// one new header of a hopeless fork at a time.
#[test]
fn liars_that_trickle_a_fork_are_replaced_during_a_stall() {
    let honest = Branch::new(3000);
    let served = honest.clone();
    let mut servers = vec![Server::new(&honest, 5e6).with_script(move |now, request| {
        vec![(0.0, if now < 2.0 { Reply::Close } else { build_reply(&served, request) })]
    })];
    let forks: Vec<_> = (1..=4).map(|salt| honest.create_fork(0, 2900, 1, salt)).collect();
    for fork in forks.clone() {
        let served = honest.clone();
        servers.push(Server::new(&honest, 5e6).with_script(move |now, request| match request {
            Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(*id)))],
            _ if now < 2.0 => vec![(0.0, build_reply(&served, request))],
            Message::GetSkeleton { id, .. } => vec![(0.0, build_short_skeleton(&fork, *id))],
            _ => vec![(0.5, build_short_reply(&fork, request, 1))],
        }));
    }
    let mut settings = Settings::default();
    settings.config.max_peers = 4;
    let mut harness = Harness::new(settings, &honest, servers);
    harness.run_for(2.1);
    for (index, fork) in (1..).zip(&forks) {
        let claim = Claim { work: Some(Work::MAX), ..fork.create_claim() };
        harness.send_message(index, Message::Claim(claim));
    }
    harness.run_to_height(1, 28.0);
}

#[test]
fn peer_that_starts_each_body_late_delivers_every_head_block() {
    for (is_native, staller_count) in [(true, 0), (false, 0), (true, 8)] {
        for start_delay in [3.0, 5.0, 9.0, 18.0] {
            let honest = Branch::new(BLOCK_COUNT);
            let create_server = |delay: f64| {
                let served = honest.clone();
                Server::new(&honest, 100e6).with_script(move |_, request| {
                    let is_body = matches!(request, Message::GetBodies { .. });
                    vec![(if is_body { delay } else { 0.0 }, build_reply(&served, request))]
                })
            };
            let mut servers = vec![create_server(start_delay)];
            servers.extend((0..staller_count).map(|_| create_server(f64::INFINITY)));
            let settings = Settings { is_native, ..Settings::default() };
            let mut harness = Harness::new(settings, &honest, servers);
            (1..=10).for_each(|height| harness.run_to_height(height, 30.0));
        }
    }
}

/// Returns a synced node that has just lost the body at height 5. Pruned peers hold all its slots.
/// The archive has been away, and is listed again if `is_archive_listed`.
fn lose_body_among_pruned_peers(is_archive_listed: bool) -> Harness {
    let honest = Branch::new(60);
    let claim = Claim { first_body_height: 30, ..honest.create_claim() };
    let mut servers = vec![Server::new(&honest, 100e6)];
    servers.extend((0..6).map(|_| Server { claim, ..Server::new(&honest, 100e6) }));
    let mut settings = Settings::default();
    settings.config.max_peers = 4;
    let mut harness = Harness::new(settings, &honest, servers);
    let list_servers = |harness: &mut Harness, indexes: std::ops::Range<usize>| {
        let addresses = indexes.map(|index| format!("192.0.2.255:{index}")).collect();
        let event = Event::from(Reload::new(addresses, harness.coordinator.anchor().clone()));
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(0.3);
    };
    list_servers(&mut harness, 0..1);
    harness.run_to_height(60 - CONFIRMATION_DEPTH, 1.0);
    list_servers(&mut harness, 1..7);
    list_servers(&mut harness, usize::from(!is_archive_listed)..7);
    harness.coordinator.handle_event(harness.read_clocks(), Event::BodyLost { height: 5 }).unwrap();
    harness
}

/// Ends before the tip is overdue, which would dial the archive too.
#[test]
fn repair_dials_the_listed_archive() {
    let mut harness = lose_body_among_pruned_peers(true);
    let stored_bytes = harness.get_status().counters.stored_bytes;
    harness.run_for(2.8);
    assert_eq!(harness.get_status().counters.stored_bytes, stored_bytes + 1_000_000);
}

#[test]
fn report_in_the_last_step_of_a_repair_causes_no_second_one() {
    let mut harness = lose_body_among_pruned_peers(true);
    let stored_bytes = harness.get_status().counters.stored_bytes;
    for _ in 0..500 {
        if harness.get_status().counters.stored_bytes == stored_bytes {
            let event = Event::BodyLost { height: 5 };
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
        harness.run_step();
    }
    let counters = harness.get_status().counters;
    assert_eq!((counters.repairs, counters.stored_bytes - stored_bytes), (1, 1_000_000));
}

#[test]
fn repair_that_no_peer_supplies_is_a_stall() {
    let mut harness = lose_body_among_pruned_peers(false);
    harness.run_for(30.0);
    let status = harness.get_status();
    assert_eq!(status.stall_reason, Some(StallReason::BackfillUnavailable { height: 5 }));
    assert_eq!(status.state, SyncState::Stalled);
    harness.send_message(1, Message::Claim(harness.honest.create_claim()));
    harness.run_for(1.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

#[test]
fn peer_that_starts_its_headers_late_delivers_them() {
    for start_delay in [5.0, 9.0, 18.0] {
        let honest = Branch::new(60);
        let served = honest.clone();
        let server = Server::new(&honest, 100e6).with_script(move |_, request| {
            let is_headers = matches!(request, Message::GetHeaders { .. });
            vec![(if is_headers { start_delay } else { 0.0 }, build_reply(&served, request))]
        });
        Harness::new(Settings::default(), &honest, vec![server]).run_to_height(1, 30.0);
    }
}

#[test]
fn peer_that_starts_each_body_late_delivers_among_more_stallers_than_copies_fit_in_memory() {
    [5.0, 1.0, 10.0, 18.0].into_iter().for_each(assert_progress_among_stallers_on_a_small_budget);
}

fn assert_progress_among_stallers_on_a_small_budget(start_delay: f64) {
    let honest = Branch::new(BLOCK_COUNT);
    let create_server = |index| {
        let (served, delay) =
            (honest.clone(), if index == 0 { start_delay } else { f64::INFINITY });
        Server::new(&honest, 100e6).with_script(move |_, request| {
            let is_body = matches!(request, Message::GetBodies { .. });
            vec![(if is_body { delay } else { 0.0 }, build_reply(&served, request))]
        })
    };
    let settings = Settings { memory_budget: 16 << 20, ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, (0..50).map(create_server).collect());
    for _ in 0..4 {
        let height = harness.get_status().committed.height;
        harness.run_for(30.0);
        let has_advanced = harness.get_status().committed.height > height;
        assert!(
            has_advanced,
            "gap of 30 s at height {height} with a start_delay of {start_delay} s"
        );
    }
}

/// The peer ignores header requests until `recovery_time`, and then needs 15 s for its reply.
#[test]
fn peer_that_has_ignored_header_requests_is_asked_again_in_time() {
    for (is_native, ignores_skeletons) in [(true, false), (true, true), (false, false)] {
        for recovery_time in [9.0, 17.0, 26.0, 30.0] {
            let honest = Branch::new(60);
            let served = honest.clone();
            let server = Server::new(&honest, 1024.0).with_script(move |now, request| {
                let is_affected =
                    ignores_skeletons || matches!(request, Message::GetHeaders { .. });
                let is_ignored = now < recovery_time && is_affected;
                Vec::from_iter((!is_ignored).then(|| (0.0, build_reply(&served, request))))
            });
            let settings = Settings { is_native, ..Settings::default() };
            let mut harness = Harness::new(settings, &honest, vec![server]);
            harness.run_for(recovery_time + 30.0);
            let case = (is_native, ignores_skeletons, recovery_time);
            assert_eq!(harness.get_status().header_height, 60, "{case:?}");
        }
    }
}

/// A Bitcoin reply cannot be made shorter, and a new request would wait behind the rest of this one.
#[test]
fn bitcoin_header_reply_that_takes_30_seconds_is_used() {
    let honest = Branch::new(1500);
    let server = Server::new(&honest, 1500.0 * HEADER_LENGTH as f64 / 30.0);
    let settings = Settings { is_native: false, ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, vec![server]);
    harness.run_for(32.0);
    assert_eq!(harness.get_status().header_height, 1500);
}

/// The address is a load balancer whose first server is pruned, and sends a new header each second.
#[test]
fn address_is_dialed_again_if_its_server_sends_only_later_blocks() {
    let honest = Branch::new(BLOCK_COUNT + 30);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 2e8)]);
    let mut pruned_peer = None;
    for height in BLOCK_COUNT..BLOCK_COUNT + 30 {
        let server = Server::new(&honest.create_fork(height, height, 1, 0), 2e8);
        let is_pruned = pruned_peer.is_none() || pruned_peer == harness.find_peer(0);
        let claim = Claim { first_body_height: if is_pruned { 190 } else { 1 }, ..server.claim };
        harness.servers[0] =
            if pruned_peer.is_none() { Server { claim, ..server } } else { server };
        harness.send_message(0, Message::Claim(claim));
        harness.run_for(1.0);
        pruned_peer = pruned_peer.or(harness.find_peer(0));
    }
    let status = harness.get_status();
    assert!(status.committed.height > 0, "no commit for 30 s: {status:?}");
}
