use crate::bodies::fixture::Fixture;
use crate::bodies::pass::OFFER_COUNT;
use crate::bodies::window::Block;
use crate::bodies::{Failure, Reconnect};
use crate::connection::Uplink;
use crate::pieces::Outline;
use crate::wire::Claim;
use crate::{MemoryClass, PeerId};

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

/// Returns the blocks 1 to 10, which form one run.
fn create_small_blocks() -> Vec<Block> {
    let create_block = |height| Block {
        id: crate::BlockId { height, ..Default::default() },
        length: Some(1000),
        is_stored: false,
    };
    (1..=10).map(create_block).collect()
}

/// Leaves the peer 0 the bodies 1 to 6, and the peer 1 the bodies 5 to 10.
fn divide_held_bodies(fixture: &mut Fixture) {
    for (id, first_body_height, last_height) in [(0, 1, 6), (1, 5, 10)] {
        let claim =
            Claim { first_body_height, last_body_height: Some(last_height), ..Claim::default() };
        fixture.peers.get_mut(&PeerId(id)).unwrap().replace_claim(claim);
    }
}

#[test]
fn backfill_run_is_split_between_two_peers() {
    let mut fixture = Fixture::new(10, BUDGET);
    (0..2).for_each(|_| _ = fixture.add_peer(10e6, 10e6));
    fixture.run_to_height(10);
    fixture.run_step();
    divide_held_bodies(&mut fixture);
    fixture.bodies.transfers.window.insert_missing(&create_small_blocks());
    assert_eq!(fixture.bodies.window().slots().len(), 1);
    fixture.run_for(5.0);
    assert_eq!(fixture.bodies.window().slots().len(), 0);
}

#[test]
fn liar_does_not_prevent_the_split_of_a_run_between_honest_peers() {
    for (liar_rate, is_busy) in [(0.0, true), (0.0, false), (1e3, false)] {
        let mut fixture = Fixture::new(0, BUDGET);
        fixture.bodies.transfers.window.append(&create_small_blocks());
        (0..2).for_each(|_| _ = fixture.add_peer(10e6, 10e6));
        divide_held_bodies(&mut fixture);
        let liar = PeerId(fixture.add_peer(10e6, liar_rate) as u64);
        fixture.bodies.transfers.sources.get_mut(&liar).unwrap().add_failure(1.0, Failure::Missing);
        while fixture.get_written_height() < 10 {
            assert!(fixture.now < 20.0, "height is {} of 10", fixture.get_written_height());
            fixture.run_step();
            if is_busy {
                refuse_requests(&mut fixture, liar);
            }
        }
    }
}

fn refuse_requests(fixture: &mut Fixture, id: PeerId) {
    for request in fixture.bodies.transfers.sources[&id].requests.clone().into_keys() {
        fixture.bodies.handle_failure(
            fixture.now,
            &mut fixture.peers,
            (id, request),
            Failure::Busy,
        );
    }
}

fn withdraw_pieces(fixture: &mut Fixture, id: PeerId) {
    fixture.peers.get_mut(&id).unwrap().set_common_height(0);
    refuse_requests(fixture, id);
}

/// The liar's rate decides whether it has most of the supply.
#[test]
fn announced_pieces_do_not_slow_peers_without_pieces() {
    for liar_rate in [1e6, 100e6] {
        let mut fixture = Fixture::new(200, BUDGET);
        (0..2).for_each(|_| _ = fixture.add_peer(10e6, 10e6));
        let liar = fixture.add_partial_holder(liar_rate, 100..201);
        while fixture.get_written_height() < 200 {
            assert!(fixture.now < 14.0, "height is {} of 200", fixture.get_written_height());
            fixture.run_step();
            let heights = fixture.servers[liar.0 as usize].heights.iter();
            fixture
                .peers
                .get_mut(&liar)
                .unwrap()
                .add_pieces(heights.map(|it| (*it, 0)).collect(), 0);
            refuse_requests(&mut fixture, liar);
        }
    }
}

#[test]
fn incomplete_bodies_give_up_their_memory_for_the_head_run() {
    let mut fixture = Fixture::new(20, 16 << 20);
    let liar = fixture.add_partial_holder(10e6, 19..20);
    fixture.run_step();
    let part = fixture.bodies.window().slots().values().find_map(|slot| slot.part()).unwrap();
    let outline = Outline::compute(part.assembly.layout(), &vec![0; 1_000_000]);
    part.assembly.insert_pieces(
        (liar, crate::RequestId(2)),
        (outline, &(0..1)),
        |_| Some(()),
        |_, _| {},
    );
    withdraw_pieces(&mut fixture, liar);
    let budget = fixture.memory.budget().clone();
    fixture.run_for(1.0);
    assert!(fixture.memory.get_share(MemoryClass::PartialBody).used() > 0);
    let _other_users = budget.try_reserve(budget.available() - 500_000, 0).unwrap();
    fixture.add_peer(10e6, 10e6);
    assert!(fixture.run_to_height(1) < 10.0);
}

#[test]
fn head_run_without_memory_makes_blocked_replies_release_theirs() {
    let mut fixture = Fixture::new(1, 16 << 20);
    let (uplink, now) = (Uplink::new(&fixture.memory, None), std::time::Duration::ZERO);
    let _replies = fixture.memory.budget().try_reserve((16 << 20) - 500_000, 0).unwrap();
    fixture.add_peer(10e6, 10e6);
    assert!(!uplink.has_shortage(now));
    fixture.run_for(5.0);
    assert!(uplink.has_shortage(now));
}

#[test]
fn late_claims_of_a_partial_holder_leave_a_silent_peer_its_20_seconds() {
    let mut fixture = Fixture::new(0, BUDGET);
    fixture.bodies.transfers.window.append(&create_small_blocks());
    let [honest, liar] = [0.0; 2].map(|rate| fixture.add_peer(10e6, rate));
    for (last_height, seconds) in [(0, 12.0), (9, 8.0)] {
        let claim = Claim { last_body_height: Some(last_height), ..Claim::default() };
        fixture.peers.get_mut(&PeerId(liar as u64)).unwrap().replace_claim(claim);
        fixture.run_for(seconds);
    }
    assert_eq!(fixture.servers[honest].heights, [1]);
}

/// A new connection counts as recently active, although it takes nothing of the link.
#[test]
fn peer_that_has_sent_nothing_is_not_closed_for_congestion() {
    cov_mark::check!(peer_without_received_bytes_is_not_shed);
    let mut fixture = Fixture::new(100, BUDGET);
    for _ in 0..8 {
        fixture.add_peer(100e3, 100e3);
    }
    let mut new_ids = Vec::new();
    for _ in 0..60 {
        new_ids.push(fixture.add_new_peer());
        fixture.run_for(0.1);
    }
    fixture.run_for(14.0);
    let is_shed = |id: &PeerId| fixture.reconnects.contains(&(*id, Reconnect::Congestion));
    assert!((0..8).map(PeerId).any(|id| is_shed(&id)), "no transfer was closed");
    assert_eq!(new_ids.into_iter().find(is_shed), None);
}

#[test]
fn link_rate_follows_a_collapse_that_leaves_most_of_it_to_one_transfer() {
    let mut fixture = Fixture::new(1000, BUDGET);
    (0..16).for_each(|_| _ = fixture.add_peer(1.5e6, 1.5e6));
    fixture.run_for(5.0);
    for (index, server) in fixture.servers.iter_mut().enumerate() {
        server.bytes_per_second = if index == 0 { 350e3 } else { 10e3 };
    }
    fixture.run_for(4.0);
    let capacity = fixture.bodies.head.capacity;
    assert!((400e3..600e3).contains(&capacity.rate), "{capacity:?}");
}
