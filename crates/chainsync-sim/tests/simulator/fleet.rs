//! Fleets in sites: copies, takeover and the relay cache.

use std::time::Duration;

use chainsync_sim::scenario::{Report, run_scenario};
use chainsync_testbed::report::TipFigures;
use chainsync_testbed::scenario::Outcome;

const ARCHIVES: &str = "{ behavior = 'honest', count = 2, bandwidth = '3MB/s', latency = '2ms' }";

/// Runs `node_count` nodes, each of which needs 25 s alone.
fn run_fleet(protocol: &str, node_count: usize, liars: &str, other_keys: &str) -> Report {
    let text = format!(
        "peers = [{ARCHIVES}, {liars}]
        {other_keys}
        [chain]
        protocol = '{protocol}'
        blocks = 256
        confirmation_depth = 6
        body_size = {{ distribution = 'lognormal', mean = '300kB' }}
        [node]
        count = {node_count}
        latency = '2ms'
        downlink = '3MB/s'
        uplink = '3MB/s'
        retain_blocks = 5"
    );
    let report = run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(10)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    report
}

#[test]
fn each_site_imports_about_one_copy_by_config_or_by_round_trips() {
    for (protocol, is_configured) in [("native", true), ("native", false), ("bitcoin", true)] {
        let sites =
            format!("sites = {{ count = 2, latency = '80ms', in_node_config = {is_configured} }}");
        let report = run_fleet(protocol, 12, "", &sites);
        let copies = [report.cross_site_copies, report.source_egress_ratio];
        assert!(copies.iter().all(|it| (0.9..1.5).contains(it)), "{protocol} {sites}: {report}");
    }
}

#[test]
fn peers_that_pose_as_members_do_not_slow_a_lone_node() {
    for has_fleet_key in [false, true] {
        let text = format!(
            "peers = [
                {{ behavior = 'honest', count = 8, bandwidth = '3MB/s', latency = ['20ms', '150ms'] }},
                {{ behavior = 'fake-member', count = 4, bandwidth = '6MB/s', latency = '5ms', \
                   honest_until = '5s', forged_importer_count = 16, has_fleet_key = {has_fleet_key} }},
            ]
            timeout = '100s'
            chain = {{ blocks = 850, body_size = {{ distribution = 'lognormal', mean = '1MB' }} }}
            node = {{ downlink = '12MB/s' }}"
        );
        let scenario = toml::from_str(&text).unwrap();
        let report = run_scenario(scenario, Duration::from_millis(5)).unwrap();
        assert!(report.efficiency > 0.97, "has_fleet_key = {has_fleet_key}: {report}");
    }
}

#[test]
fn strangers_that_claim_to_be_downloading_leave_distant_sources_busy() {
    let text = "seed = 24000453
        peers = [
            { behavior = 'honest', count = 41, total_bandwidth = '6105.366Mbit/s', \
              bandwidth_skew = 1.34, latency = ['23ms', '129ms'] },
            { behavior = 'fake-member', count = 20, inbound = true, collude = true, \
              bandwidth = '1010.449Mbit/s', latency = ['11ms', '129ms'] },
        ]
        [node]
        downlink = '3107.753Mbit/s'
        retain_blocks = 2028
        anchor = 'checkpoint-list'
        listens = true
        [chain]
        protocol = 'bitcoin'
        blocks = 45000
        body_size = { distribution = 'lognormal', mean = '123311B', max = '246622B' }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(5)).unwrap();
    assert!(report.efficiency > 0.9, "{report}");
}

#[test]
fn honest_nodes_take_over_from_false_importers() {
    for (node_count, forged_count) in [(6, 0), (6, 16), (1, 16)] {
        let liars = format!(
            "{{ behavior = 'fake-member', count = 3, forged_importer_count = {forged_count}, \
             has_fleet_key = true, bandwidth = '100kB/s' }}"
        );
        // Without a takeover, each of their stripes waits for the 6 s hedge of the head run.
        let report = run_fleet("native", node_count, &liars, "");
        assert!(report.efficiency > 0.4, "{node_count} nodes, {liars}: {report}");
    }
}

#[test]
fn site_without_a_source_takes_over_from_false_importers() {
    let liars = "{ behavior = 'fake-member', count = 2, in_all_sites = true, has_fleet_key = true, \
                 forged_importer_count = 16, announces_ahead = true, bandwidth = '300kB/s' }";
    let report = run_fleet("native", 8, liars, "sites = { count = 2, latency = '80ms' }");
    assert!(report.efficiency > 0.55, "{report}");
}

#[test]
fn late_node_catches_up_from_the_relay_caches_of_pruned_members() {
    let events =
        "events = [{ at = '0s', action = 'kill', target = 'node', count = 1, duration = '15s' }]";
    let report = run_fleet("native", 6, "", events);
    assert!(report.source_egress_ratio < 1.5 && report.tight_efficiency > 0.8, "{report}");
}

/// Runs a fleet without liars on equal links of `rate`, with three archives in its first site.
fn run_sites(rate: &str, chain_keys: &str, node_keys: &str, site_count: usize) -> Report {
    let text = format!(
        "seed = 12
        peers = [{{ behavior = 'honest', count = 3, bandwidth = '{rate}', latency = '2ms' }}]
        chain = {{ confirmation_depth = 6, {chain_keys} }}
        node = {{ latency = '2ms', downlink = '{rate}', uplink = '{rate}', {node_keys} }}
        sites = {{ count = {site_count}, latency = '50ms' }}"
    );
    let report = run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    report
}

const SHORT_CHAIN: &str =
    "blocks = 150, body_size = { distribution = 'lognormal', mean = '500kB' }";

#[test]
fn body_that_takes_the_link_ten_seconds_keeps_the_progress_promise() {
    let chain = "blocks = 10, body_size = { distribution = 'fixed', mean = '8MB' }";
    let report = run_sites("6Mbit/s", chain, "count = 18", 3);
    assert!(report.cross_site_copies < 2.0, "{report}");
}

#[test]
fn members_share_the_last_long_bodies_of_a_chain() {
    let chain = "blocks = 18, body_size = { distribution = 'fixed', mean = '8MB' }";
    let report = run_sites("6Mbit/s", chain, "count = 18", 3);
    assert!(report.cross_site_copies < 2.0, "{report}");
}

#[test]
fn sites_of_one_member_supply_each_other() {
    let report = run_sites("20Mbit/s", SHORT_CHAIN, "count = 12", 12);
    assert!(report.efficiency > 0.65, "{report}");
}

#[test]
fn nodes_without_a_fleet_key_fetch_from_each_other() {
    let report = run_sites("20Mbit/s", SHORT_CHAIN, "count = 9, has_fleet_key = false", 1);
    assert!(report.source_egress_ratio < 5.0 && report.efficiency > 0.6, "{report}");
}

/// Each member can supply only those that start after it, so the first ones need the archives.
#[test]
fn members_that_start_in_turn_get_the_idle_uplinks_of_the_archives() {
    let text = "seed = 1
        peers = [{ behavior = 'honest', count = 3, bandwidth = '20Mbit/s', latency = '2ms' }]
        events = [{ at = '0s', action = 'kill', target = 'node', duration = '0s', stagger = '4s' }]
        chain = { confirmation_depth = 6, blocks = 400, body_size = { distribution = 'lognormal', mean = '500kB' } }
        node = { count = 10, latency = '2ms', downlink = '20Mbit/s', uplink = '20Mbit/s' }
        sites = { count = 2, latency = '50ms' }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.efficiency > 0.89, "{report}");
}

/// The sources have no admission control. If all members ask them, a block takes 20 s.
#[test]
fn members_leave_overloaded_sources_to_the_importers() {
    let text = "seed = 13
        timeout = '100s'
        peers = [{ behavior = 'honest', count = 3, bandwidth = '200kB/s', latency = '2ms' }]
        chain = { confirmation_depth = 6, blocks = 100, body_size = { distribution = 'lognormal', mean = '200kB' } }
        node = { count = 24, latency = '2ms', downlink = '20Mbit/s', uplink = '20Mbit/s' }
        sites = { count = 2, latency = '50ms' }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
}

/// No member has a rate before it asks, so all ask. If they waited for those replies, block 1 would take over 30 s.
#[test]
fn members_cancel_their_first_requests_to_overloaded_sources() {
    for seed in [14, 17] {
        let text = format!(
            "seed = {seed}
            timeout = '35s'
            peers = [{{ behavior = 'honest', count = 3, bandwidth = '200kB/s', latency = '2ms' }}]
            chain = {{ confirmation_depth = 6, blocks = 100, body_size = {{ distribution = 'lognormal', mean = '200kB' }} }}
            node = {{ count = 24, anchor = 'checkpoint', latency = '2ms', downlink = '20Mbit/s', uplink = '20Mbit/s' }}
            sites = {{ count = 2, latency = '50ms' }}"
        );
        let report =
            run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(40)).unwrap();
        let is_timely = report.first_commit_seconds.is_some_and(|seconds| seconds < 20.0);
        assert!(is_timely && report.violation.is_none(), "seed {seed}: {report}");
    }
}

/// The head run's deadline passes during the outage, so all members ask when the sources return.
#[test]
fn members_cancel_their_requests_to_overloaded_sources_after_an_outage() {
    let text = "seed = 2
        timeout = '90s'
        peers = [{ name = 'source', behavior = 'honest', count = 3, bandwidth = '200kB/s', latency = '2ms' }]
        events = [{ at = '15s', action = 'pause', target = 'source', duration = '25s' }]
        chain = { confirmation_depth = 6, blocks = 50, body_size = { distribution = 'fixed', mean = '500kB' } }
        node = { count = 24, latency = '2ms', downlink = '20Mbit/s', uplink = '20Mbit/s' }
        sites = { count = 2, latency = '50ms' }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.violation.is_none() && report.max_commit_gap_seconds < 25.0, "{report}");
}

/// The source fails its trial at the head run's deadline, and is adequately fast just afterward.
#[test]
fn node_among_lying_members_returns_to_a_source_that_was_overloaded() {
    for seed in 1..=3 {
        let text = format!(
            "seed = {seed}
            peers = [
                {{ name = 'source', behavior = 'honest', bandwidth = '20kB/s', latency = '20ms' }},
                {{ behavior = 'fake-member', count = 16, has_fleet_key = true, announces_ahead = true, \
                   bandwidth = '100B/s', latency = '2ms' }},
            ]
            events = [{{ at = '21s', action = 'set-bandwidth', target = 'source', rate = '2MB/s' }}]
            chain = {{ confirmation_depth = 6, blocks = 30, body_size = {{ distribution = 'fixed', mean = '500kB' }} }}
            node = {{ downlink = '20Mbit/s' }}"
        );
        let report =
            run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(20)).unwrap();
        assert!(
            report.outcome == Outcome::Tip && report.violation.is_none(),
            "seed {seed}: {report}"
        );
    }
}

#[test]
fn member_that_was_taken_over_leaves_the_link_to_a_barely_adequate_peer() {
    let text = "peers = [
            { behavior = 'honest', bandwidth = '1730kB/s', latency = '100ms' },
            { behavior = 'fake-member', has_fleet_key = true, latency = '1ms' },
        ]
        chain = { blocks = 12, confirmation_depth = 5, body_size = { distribution = 'fixed', mean = '32MB' } }
        node = { downlink = '2MB/s' }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(10)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
}

/// Returns the figures of 16 nodes in two sites, which follow a chain that grows each second.
fn follow_tip(protocol: &str, liars: &str, events: &str) -> TipFigures {
    let text = format!(
        "peers = [{{ behavior = 'honest', count = 2, bandwidth = '100Mbit/s', latency = '2ms' }}, {liars}]
        events = [{events}]
        node = {{ count = 16, latency = '2ms', downlink = '100Mbit/s', uplink = '100Mbit/s' }}
        sites = {{ count = 2, latency = '50ms' }}
        [chain]
        protocol = '{protocol}'
        blocks = 8
        confirmation_depth = 2
        block_interval = '1500ms'
        growth_duration = '42s'
        body_size = {{ distribution = 'fixed', mean = '1MB' }}"
    );
    let report = run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(5)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    report.tip.inspect(|tip| assert!(tip.block_count >= 10, "{tip}")).unwrap()
}

#[test]
fn new_block_enters_each_site_about_once() {
    for protocol in ["native", "bitcoin"] {
        let tip = follow_tip(protocol, "", "");
        assert!((0.9..1.3).contains(&tip.site_copies), "{protocol}: {tip}");
    }
}

/// Without a takeover, each block would wait 6 s for the head run's deadline.
#[test]
fn new_blocks_bypass_paused_members() {
    let event = "{ at = '10s', action = 'pause', target = 'node', count = 5, duration = '12s' }";
    let tip = follow_tip("native", "", event);
    assert!(tip.delay_seconds.max < 4.0 && tip.site_copies < 2.0, "{tip}");
}

#[test]
fn new_blocks_bypass_false_importers_and_holders() {
    let liars = "{ behavior = 'fake-member', count = 8, in_all_sites = true, has_fleet_key = true, \
                 forged_importer_count = 16, announces_ahead = true, bandwidth = '300kB/s' }";
    let tip = follow_tip("native", liars, "");
    assert!(tip.delay_seconds.p50 < 4.0 && tip.site_copies < 2.0, "{tip}");
}

/// Each importer and each fallback must not probe every source, or keep the link from the members.
#[test]
fn many_outside_peers_send_each_site_about_one_copy() {
    let text = "peers = [
            { behavior = 'honest', count = 24, bandwidth = '1MB/s', latency = '40ms' },
            { behavior = 'stall', count = 4, latency = '40ms' },
            { behavior = 'drip', count = 4, latency = '40ms' },
        ]
        chain = { confirmation_depth = 6, blocks = 400, body_size = { distribution = 'lognormal', mean = '300kB' } }
        node = { count = 16, latency = '2ms', downlink = '3MB/s', uplink = '3MB/s' }
        sites = { count = 2, latency = '50ms', includes_peers = false }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    assert!(report.cross_site_copies < 1.4 && report.source_egress_ratio < 1.8, "{report}");
}

/// The outside peers together have 1.4 times the rate of one member's link, so each extra copy delays the fleet.
#[test]
fn many_slow_outside_peers_are_left_to_the_importers() {
    let text = "timeout = '30s'
        peers = [{ behavior = 'honest', count = 34, bandwidth = '500kB/s', latency = '40ms' }]
        chain = { confirmation_depth = 6, blocks = 400, body_size = { distribution = 'lognormal', mean = '1MB', max = '4MB' } }
        node = { count = 24, anchor = 'checkpoint', latency = '2ms', downlink = '12MB/s', uplink = '12MB/s' }
        sites = { count = 3, latency = '50ms', includes_peers = false }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(40)).unwrap();
    assert!(report.violation.is_none() && report.committed_height > 60, "{report}");
}

/// The largest body is far shorter than a run, so each probe splits one. Members get headers from
/// each other before any body, which must not start a fallback.
#[test]
fn tiny_bodies_are_not_imported_by_every_member() {
    let text = "peers = [
            { behavior = 'honest', count = 16, is_source = true, bandwidth = '300kB/s', latency = '40ms' },
            { behavior = 'stall', count = 4, latency = '40ms' },
        ]
        chain = { blocks = 8192, body_size = { distribution = 'fixed', mean = '1kB' } }
        [node]
        count = 20
        seed_count = 3
        anchor = 'signed'
        anchor_height = 8150
        runs_signers = true
        latency = '2ms'
        downlink = '1MB/s'
        uplink = '1MB/s'";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(10)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    assert!(report.source_egress_ratio < 4.6, "{report}");
}
