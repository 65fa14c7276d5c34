//! The connections between members: their number, their sites, and what a late block costs.

use std::time::Duration;

use chainsync_core::{PeerState, StallReason, SyncState};
use chainsync_sim::scenario::create_setup;
use chainsync_sim::{Fault, World, create_address};
use chainsync_testbed::scenario::Plan;

use crate::fixture::Fixture;

const SITE_COUNT: usize = 3;
/// The sources are the first hosts. The signers follow, and then the other nodes.
const SOURCE_COUNT: usize = 3;
const SIGNER_COUNT: usize = 3;

/// Describes a signed fleet on a chain that grows by a small block every 2 s. Only the signers list
/// the sources.
fn create_fleet(node_keys: &str, other_keys: &str) -> Fixture {
    let text = format!(
        "peers = [{{ count = {SOURCE_COUNT}, behavior = 'honest', is_source = true, in_all_sites = true, latency = '2ms' }}]
        node = {{ latency = '2ms', anchor = 'signed', anchor_height = 10, runs_signers = true, followers_list_peers = false, {node_keys} }}
        {other_keys}
        [chain]
        blocks = 20
        confirmation_depth = 6
        block_interval = '2s'
        target_interval = '2s'
        growth_duration = '200s'
        body_size = {{ distribution = 'fixed', mean = '2kB' }}"
    );
    Fixture::from_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(20))
}

fn create_fleet_in_sites(node_keys: &str) -> Fixture {
    create_fleet(node_keys, &format!("sites = {{ count = {SITE_COUNT}, latency = '50ms' }}"))
}

/// Returns the members that node `index` is connected to in its own site, and in the others.
fn count_members(fixture: &Fixture, index: usize) -> [usize; 2] {
    let mut counts = [0; 2];
    for peer in fixture.world.get_peers(index) {
        let has_address = |other: &usize| {
            peer.resolved_address
                .is_some_and(|it| it.ip() == create_address(SOURCE_COUNT + other).ip())
        };
        if let Some(other) = (0..fixture.world.nodes().len()).find(has_address)
            && peer.state == PeerState::Connected
        {
            counts[usize::from(other % SITE_COUNT != index % SITE_COUNT)] += 1;
        }
    }
    counts
}

/// Runs for `seconds`, and returns the dials per second of the mean node.
fn measure_dial_rate(fixture: &mut Fixture, seconds: f64) -> f64 {
    let previous_count = fixture.world.sample_traffic().dial_count;
    fixture.run_for(seconds);
    let count = fixture.world.sample_traffic().dial_count - previous_count;
    count as f64 / seconds / fixture.world.nodes().len() as f64
}

/// Runs for `seconds`, in which the nodes `indexes` must each commit and end up synced.
#[track_caller]
fn assert_progress(fixture: &mut Fixture, indexes: &[usize], seconds: f64) {
    let get_height =
        |fixture: &Fixture, index: usize| fixture.world.nodes()[index].get_committed().height;
    let heights: Vec<_> = indexes.iter().map(|index| get_height(fixture, *index)).collect();
    fixture.run_for(seconds);
    for (&index, height) in indexes.iter().zip(heights) {
        let status = fixture.world.nodes()[index].status().unwrap();
        assert!(
            status.committed.height > height && status.state == SyncState::Synced,
            "node {index} was at height {height}: {status:?}"
        );
    }
}

#[test]
fn members_have_a_bounded_degree_whether_they_list_all_others_or_three() {
    for node_keys in ["count = 90", "count = 90, seed_count = 3"] {
        let mut fixture = create_fleet_in_sites(node_keys);
        assert_progress(&mut fixture, &Vec::from_iter(0..90), 15.0);
        for index in 0..90 {
            let [local, remote] = count_members(&fixture, index);
            let is_bounded = local >= 9 && remote >= 3 && local + remote <= 32;
            assert!(is_bounded, "{node_keys}: node {index} has {local} and {remote} members");
        }
        assert_eq!(measure_dial_rate(&mut fixture, 10.0), 0.0, "{node_keys}");
    }
}

/// The outage lasts until the signers' tips are stale.
#[test]
fn members_that_wait_for_a_late_block_do_not_dial_each_other() {
    let mut fixture = create_fleet_in_sites("count = 60");
    fixture.run_for(10.0);
    (0..SOURCE_COUNT).for_each(|host| fixture.apply_fault(host, Fault::SetDown(true)));
    for _ in 0..6 {
        // That leaves room for the signers' dials of their sources.
        assert!(measure_dial_rate(&mut fixture, 10.0) < 0.25);
        assert!((0..60).all(|index| count_members(&fixture, index).iter().sum::<usize>() <= 32));
    }
    (0..SOURCE_COUNT).for_each(|host| fixture.apply_fault(host, Fault::SetDown(false)));
    assert_progress(&mut fixture, &Vec::from_iter(0..60), 15.0);
}

/// Each node knows more members than its search has slots, and none of them has the next body.
#[test]
fn starved_members_replace_their_learned_neighbors_at_the_dial_rate() {
    let text = "peers = [{ count = 3, behavior = 'honest', is_source = true, bandwidth = '20Mbit/s', latency = '2ms' }]
        chain = { confirmation_depth = 6, blocks = 300, body_size = { distribution = 'fixed', mean = '100kB' } }
        node = { count = 40, seed_count = 3, followers_list_peers = false, latency = '2ms', anchor = 'signed', \
                 anchor_height = 250, runs_signers = true }";
    let mut fixture =
        Fixture::from_scenario(toml::from_str(text).unwrap(), Duration::from_millis(50));
    fixture.run_for(2.0);
    (0..SOURCE_COUNT).for_each(|host| fixture.apply_fault(host, Fault::SetDown(true)));
    fixture.run_for(45.0);
    let dial_rate = measure_dial_rate(&mut fixture, 15.0);
    assert!(dial_rate < 1.0, "{dial_rate} dials a second");
    (0..SOURCE_COUNT).for_each(|host| fixture.apply_fault(host, Fault::SetDown(false)));
    assert_progress(&mut fixture, &Vec::from_iter(0..40), 29.0);
}

#[test]
fn members_replace_a_third_that_is_dead_or_silent() {
    let mut fixture = create_fleet_in_sites("count = 72, seed_count = 3");
    fixture.run_for(10.0);
    for index in 48..72 {
        let fault = if index % 2 == 0 { Fault::SetDown(true) } else { Fault::SetPartition(index) };
        fixture.apply_fault(SOURCE_COUNT + index, fault);
    }
    for _ in 0..5 {
        assert_progress(&mut fixture, &Vec::from_iter(0..48), 10.0);
    }
    for index in 0..48 {
        let [local, remote] = count_members(&fixture, index);
        assert!(local >= 9 && remote >= 3, "node {index} has {local} and {remote} members");
    }
}

/// All of its neighbors are cut off with it, except for the one address that it must find.
#[test]
fn follower_whose_neighbors_have_no_path_to_the_signers_searches_its_list() {
    let mut fixture = create_fleet("count = 60", "");
    fixture.run_for(10.0);
    let has_signer = |index: &usize| {
        let signers =
            Vec::from_iter((0..SIGNER_COUNT).map(|it| create_address(SOURCE_COUNT + it).ip()));
        fixture.world.get_peers(*index).iter().any(|peer| {
            peer.state == PeerState::Connected
                && signers.contains(&peer.resolved_address.unwrap().ip())
        })
    };
    let follower = (SIGNER_COUNT..60).find(|index| !has_signer(index)).unwrap();
    for index in (SIGNER_COUNT..60).filter(|index| *index != follower) {
        fixture.apply_fault(SOURCE_COUNT + index, Fault::SetPartition(1));
    }
    fixture.run_for(1.0);
    assert_progress(&mut fixture, &[follower], 29.0);
}

#[test]
fn full_member_refers_followers_to_each_other() {
    let mut fixture =
        create_fleet("count = 33, seed_count = 3, config = { max_inbound_peers = 4 }", "");
    fixture.run_for(10.0);
    for _ in 0..8 {
        assert_progress(&mut fixture, &Vec::from_iter(0..33), 10.0);
    }
}

/// The signers dial the relay, which lists nobody. The followers have no fleet key.
#[test]
fn full_relay_keeps_its_paths_to_the_signers() {
    const RELAY: usize = 3;
    let chain = "blocks = 20, confirmation_depth = 6, block_interval = '2s', target_interval = '2s', \
                 growth_duration = '200s', body_size = { distribution = 'fixed', mean = '2kB' }";
    let node =
        "count = 9, latency = '2ms', anchor = 'signed', anchor_height = 10, runs_signers = true";
    let mut fixture =
        Fixture::with_setup(chain, node, &["behavior = 'honest', is_source = true"], |setup| {
            setup.checks_every_step = false;
            for (index, (settings, attachment)) in setup.nodes.iter_mut().enumerate() {
                let hosts = match index {
                    0 => vec![1 + RELAY],
                    1 | 2 => vec![1],
                    RELAY => Vec::new(),
                    _ => vec![1 + RELAY],
                };
                let config = &mut settings.config;
                config.addresses =
                    hosts.into_iter().map(|it| create_address(it).to_string()).collect();
                config.learns_members = false;
                if index == 0 {
                    attachment.mesh_round_trip = Some(Duration::from_millis(400));
                }
                if index == RELAY {
                    config.max_inbound_peers = 4;
                    // The bodies of this source leave the signer nothing to deliver but statements.
                    config.addresses.push(create_address(0).to_string());
                } else if index > RELAY {
                    settings.fleet_keys = Default::default();
                }
            }
        });
    for is_down in [true, false] {
        (5..10).for_each(|host| fixture.apply_fault(host, Fault::SetDown(is_down)));
        fixture.run_for(5.0);
    }
    for _ in 0..16 {
        assert_progress(&mut fixture, &[RELAY], 5.0);
    }
    let peers = fixture.world.get_peers(0);
    let relay = peers.iter().find(|it| it.resolved_address == Some(create_address(1 + RELAY)));
    assert_eq!(relay.unwrap().last_error, None);
}

#[test]
fn member_that_leaves_the_next_block_to_its_site_reports_no_stall() {
    let text = include_str!("../../../../scenarios/fleet/signers_know_sources.toml");
    let text = text.replace("100Mbit/s", "30Mbit/s").replace("count = 45", "count = 24");
    let text = format!("seed = 2\n{}", text.replace("1MB", "4MB"));
    let mut fixture =
        Fixture::from_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(20));
    while fixture.world.nodes().iter().any(|node| node.get_committed().height < 25) {
        fixture.run_for(0.1);
        assert!(fixture.world.now() < Duration::from_secs(150));
        for status in fixture.world.nodes().iter().filter_map(|node| node.status()) {
            let is_blamed =
                matches!(status.stall_reason, Some(StallReason::BodyUnavailable { .. }));
            assert!(!is_blamed, "at {:?}: {status:?}", fixture.world.now());
        }
    }
}

/// Each node lists the three signers, and only the last node before the new ones keeps all bodies.
#[test]
fn new_member_finds_the_archive_that_it_does_not_list() {
    const MEMBER_COUNT: usize = 150;
    const NEW_COUNT: usize = 4;
    let chain = "blocks = 20, confirmation_depth = 6, block_interval = '2s', target_interval = '2s', \
                 growth_duration = '300s', body_size = { distribution = 'fixed', mean = '2kB' }";
    let node = format!(
        "count = {}, seed_count = 3, followers_list_peers = false, latency = '2ms', \
         anchor = 'signed', anchor_height = 10, runs_signers = true, retain_blocks = 20",
        MEMBER_COUNT + NEW_COUNT
    );
    let sources = ["behavior = 'honest', is_source = true"];
    let mut fixture = Fixture::with_setup(chain, &node, &sources, |setup| {
        (setup.checks_every_step, setup.step) = (false, Duration::from_millis(50));
        setup.nodes.iter_mut().for_each(|(settings, _)| settings.config.relay_cache = 0);
        setup.nodes[MEMBER_COUNT - 1].0.config.retain_blocks = None;
    });
    let new_indexes = MEMBER_COUNT..MEMBER_COUNT + NEW_COUNT;
    new_indexes.clone().for_each(|index| fixture.apply_fault(1 + index, Fault::SetDown(true)));
    fixture.run_for(40.0);
    let statuses = fixture.world.nodes()[..MEMBER_COUNT].iter().map(|it| it.status().unwrap());
    assert_eq!(statuses.filter(|it| it.first_body_height <= 1).count(), 1);
    // They join in turn, so that none relays the old bodies to another.
    for index in new_indexes {
        fixture.apply_fault(1 + index, Fault::SetDown(false));
        let deadline = fixture.world.now() + Duration::from_secs(30);
        while fixture.world.nodes()[index].get_committed().height == 0 {
            assert!(fixture.world.now() < deadline, "node {index} has no commit in 30 s");
            fixture.run_for(0.5);
        }
        fixture.apply_fault(1 + index, Fault::SetDown(true));
    }
}

/// The outside peer delivers, so the new members never search for a block.
#[test]
fn new_member_prefers_the_archive_of_its_site_to_an_outside_peer() {
    const MEMBER_COUNT: usize = 100;
    const NEW_COUNT: usize = 6;
    let text = format!(
        "peers = [{{ behavior = 'honest', is_source = true, latency = '40ms' }}]
        chain = {{ blocks = 100, confirmation_depth = 6, block_interval = '10s', target_interval = '10s', \
                   growth_duration = '300s', body_size = {{ distribution = 'fixed', mean = '100kB' }} }}
        node = {{ count = {}, seed_count = 3, latency = '2ms', anchor = 'signed', anchor_height = 10, \
                  runs_signers = true, retain_blocks = 10 }}
        sites = {{ count = 2, latency = '50ms', includes_peers = false }}",
        MEMBER_COUNT + 2 * NEW_COUNT
    );
    let plan = Plan::new(toml::from_str(&text).unwrap()).unwrap();
    let mut setup = create_setup(&plan, Duration::from_millis(50)).unwrap();
    setup.nodes.iter_mut().for_each(|(settings, _)| settings.config.relay_cache = 0);
    setup.nodes[MEMBER_COUNT - 2].0.config.retain_blocks = None;
    setup.nodes[MEMBER_COUNT..].iter_mut().for_each(|(_, attachment)| attachment.downlink = 2e6);
    let mut fixture = Fixture { tree: setup.tree.clone(), node_host: 1, world: World::new(setup) };
    let new_indexes = MEMBER_COUNT..MEMBER_COUNT + 2 * NEW_COUNT;
    new_indexes.clone().for_each(|index| fixture.apply_fault(1 + index, Fault::SetDown(true)));
    fixture.run_for(15.0);
    // Those of the archive's site join in turn, so that none relays the old bodies to another.
    for index in new_indexes.step_by(2) {
        fixture.apply_fault(1 + index, Fault::SetDown(false));
        fixture.run_for(4.0);
        let status = fixture.world.nodes()[index].status().unwrap();
        let site_bytes = status.sites.site_bytes.get("site-0").copied().unwrap_or(0);
        assert!(2 * site_bytes > status.counters.body_bytes, "node {index}: {status:?}");
        fixture.apply_fault(1 + index, Fault::SetDown(true));
    }
}
