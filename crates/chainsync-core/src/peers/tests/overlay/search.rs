//! The search for the one member that has what a new node needs.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::index::sample;

use super::*;

const NEIGHBOR_COUNT: usize = 24;
const LIST_LENGTH: usize = 32;
const SEED_COUNT: u16 = 3;

/// Returns in how many of 20 random fleets of `member_count` a starved node has not dialed the holder after
/// `timeout_seconds`. The holder is the last member. If `is_archive`, its neighbors name it as one.
fn count_failed_searches(member_count: u16, is_archive: bool, timeout_seconds: u32) -> usize {
    let holder = create_address(member_count - 1);
    let describe = |address| MemberAddress { address, protocol: ProtocolKind::Native };
    let has_failed = |seed: &u64| {
        let mut random = SmallRng::seed_from_u64(*seed);
        let mut draw_addresses = |count| {
            let indexes = sample(&mut random, member_count.into(), count).into_iter();
            Vec::from_iter(indexes.map(|index| create_address(index as u16)))
        };
        let neighbors = draw_addresses(NEIGHBOR_COUNT);
        let mut network = create_member(SEED_COUNT);
        for _ in 0..timeout_seconds {
            let old_ids = network.list_ids();
            network.run_for(1, BEHIND);
            for id in network.list_ids().into_iter().filter(|id| !old_ids.contains(id)) {
                let Some(peer) = network.peers.get(&id) else { continue };
                let names_holder = is_archive && neighbors.contains(&peer.address());
                let list = MemberList {
                    occupancy: Occupancy::Vacant,
                    own: None,
                    others: draw_addresses(LIST_LENGTH).into_iter().map(describe).collect(),
                    archive: names_holder.then(|| describe(holder)),
                };
                let Network { now, config, connector, peers, .. } = &mut network;
                connector.handle_members(*now, config, (id, list), peers);
            }
        }
        !network.dial_times.contains_key(&holder)
    };
    (0..20).filter(has_failed).count()
}

#[test]
#[should_panic(expected = "bug 3601")]
fn starved_member_dials_the_archive_of_a_large_fleet_within_30_seconds() {
    assert_eq!(count_failed_searches(100, true, 30), 0);
    let count = count_failed_searches(2000, true, 30);
    assert!(count == 0, "bug 3601: {count} of 20 nodes have not dialed the archive");
}

/// A node that gets no part of a snapshot for 120 s replays.
#[test]
#[should_panic(expected = "bug 3601")]
fn new_member_dials_the_holder_of_a_snapshot_before_it_replays() {
    assert_eq!(count_failed_searches(200, true, 120), 0, "the holder is also an archive");
    let count = count_failed_searches(200, false, 120);
    assert!(count == 0, "bug 3601: {count} of 20 nodes have not dialed the holder");
}
