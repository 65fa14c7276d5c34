use std::time::Duration;

use super::*;
use crate::behavior::Behavior;
use crate::chain::{Distribution, ProtocolKind};

const CHAIN: &str =
    r#"chain = { blocks = 1000, body_size = { distribution = "fixed", mean = "1kB" } }"#;
const HONEST: &str = r#"{ name = "honest", count = 2, behavior = "honest", bandwidth = "50B/s" }"#;

fn try_build_plan(peers: &str, other_keys: &str) -> anyhow::Result<Plan> {
    Plan::new(toml::from_str(&format!("{CHAIN}\npeers = [{peers}]\n{other_keys}"))?)
}

/// Plans a chain of 1,000 blocks with the inline tables `peers`.
pub(crate) fn build_plan(peers: &str, other_keys: &str) -> Plan {
    try_build_plan(peers, other_keys).unwrap()
}

pub(crate) fn list_steps(plan: &Plan, seconds: u64) -> Vec<Step> {
    let mut timeline = Timeline::new(plan);
    std::iter::from_fn(|| timeline.poll_step(Duration::from_secs(seconds), 0)).collect()
}

fn replay_steps(plan: &Plan, seconds: u64) -> Conditions<'_> {
    let mut conditions = Conditions::new(plan);
    list_steps(plan, seconds).iter().for_each(|step| conditions.apply_step(step));
    conditions
}

fn compute_limit(peers: &str, other_keys: &str) -> f64 {
    let plan = build_plan(peers, other_keys);
    plan.compute_limit_seconds(
        0,
        1000,
        &list_steps(&plan, 300),
        plan.needs_disk_rate().then_some(250),
    )
}

#[test]
fn invalid_scenario_names_the_key() {
    let event = |keys: &str| format!("events = [{{ {keys} }}]");
    for (peers, other_keys, expected) in [
        (HONEST, "sed = 1".into(), "unknown field `sed`"),
        (HONEST, "node.uplnk = '1MB/s'".into(), "unknown field `uplnk`"),
        (HONEST, "assertions.min_speed = 1".into(), "unknown field `min_speed`"),
        (HONEST, "node.config.max_pers = 1".into(), "unknown field `max_pers`"),
        (HONEST, "node.config.memory_budget = '1GB'".into(), "node.config.memory_budget"),
        (HONEST, "node.ledger_memory = '1GB'".into(), "node.ledger_memory needs"),
        (HONEST, "node.config.ledger_memory = '1GB'".into(), "node.config.ledger_memory"),
        (HONEST, "node.anchor_height = 1001".into(), "node.anchor_height is 1001"),
        (HONEST, "sites.count = 2".into(), "sites.count is 2"),
        (HONEST, "node.min_uplink = '1MB/s'".into(), "needs a node.uplink"),
        (HONEST, "node.pruned_count = 1".into(), "needs node.retain_blocks"),
        (HONEST, event("at = '1s', action = 'kill', target = 'site-0'"), "a site can only be"),
        (HONEST, "expect = 'timeout'".into(), "expect must be"),
        ("", String::new(), "have 0 peers"),
        ("{ behavior = 'honest', drip_rate = '1B/s' }", String::new(), "unknown field `drip_rate`"),
        ("{ behavior = 'honest', latency = ['2s', '1s'] }", String::new(), "latency descends"),
        ("{ behavior = 'honest', latency = 20 }", String::new(), "a latency such as"),
        ("{ behavior = 'honest', name = 'node' }", String::new(), "name is in use"),
        (HONEST, event("at = '1s', action = 'kill', target = 'x'"), "target is \"x\""),
        (HONEST, event("action = 'kill', target = 'node'"), "at and at_height"),
        (HONEST, event("at = '1s', action = 'kill', target = 'honest', count = 3"), "count is 3"),
        (HONEST, event("at = '1s', action = 'wipe', target = 'honest'"), "must be \"node\""),
        (HONEST, event("at = '1s', action = 'set-bandwidth', target = 'node'"), "the key rate"),
        (HONEST, event("at = '1s', action = 'kill', target = 'node', every = '0s'"), "every is"),
    ] {
        let message = format!("{:#}", try_build_plan(peers, &other_keys).unwrap_err());
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn byte_order_mark_crlf_and_unit_case_do_not_change_the_scenario() {
    let text = include_str!("../demo.toml");
    let file = tempfile::NamedTempFile::new().unwrap();
    let saved = text.replace('\n', "\r\n\r\n").replace("Mbit/s", " MBIT/S");
    std::fs::write(&file, format!("\u{feff}{saved}")).unwrap();
    let plan = Plan::new(Scenario::read_file(file.path()).unwrap()).unwrap();
    assert_eq!(plan.scenario, toml::from_str(text).unwrap());
}

#[test]
fn total_bandwidth_follows_the_zipf_exponent() {
    let group =
        "{ count = 3, behavior = 'honest', total_bandwidth = '110B/s', bandwidth_skew = 1 }";
    let rates: Vec<_> = build_plan(group, "").peers.iter().map(|peer| peer.bandwidth).collect();
    assert_eq!(rates, [60, 30, 20].map(Some));
}

#[test]
fn seed_determines_latencies_and_peer_order() {
    let group = "{ count = 20, behavior = 'honest', latency = ['10ms', '90ms'] }";
    let [first, same, other] = [1, 1, 2].map(|seed| build_plan(group, &format!("seed = {seed}")));
    assert_eq!((&first.peers, &first.peer_lists), (&same.peers, &same.peer_lists));
    assert!(first.peers != other.peers && first.peer_lists != other.peer_lists);
    assert!(first.peers.iter().all(|peer| (10..=90).contains(&peer.latency.as_millis())));
    assert!(build_plan(group, "node.shuffle_peers = false").peer_lists[0].is_sorted());
}

#[test]
fn every_node_has_a_path_to_an_honest_peer() {
    for seed in 0..50 {
        let keys = format!("seed = {seed}\nnode = {{ count = 20, peer_count = 2 }}");
        let plan = build_plan("{ behavior = 'honest' }, { count = 30, behavior = 'stall' }", &keys);
        for (node, hosts) in plan.peer_lists.iter().enumerate() {
            assert!(hosts.len() == 2 && hosts[0] != hosts[1] && !hosts.contains(&Host::Node(node)));
            assert!(plan.can_reach_peer(node, |_| true, |peer| peer == 0));
        }
    }
}

#[test]
fn repeated_event_is_undone_on_the_same_members() {
    let event = "events = [{ at = '1s', action = 'kill', target = 'honest', count = 1, duration = '2s', every = '5s' }]";
    let steps = list_steps(&build_plan(HONEST, event), 9);
    let times: Vec<_> = steps.iter().map(|step| (step.time.as_secs(), step.is_undo)).collect();
    assert_eq!(times, [(1, false), (3, true), (6, false), (8, true)]);
    assert!(steps.chunks(2).all(|it| it[0].targets.len() == 1 && it[0].targets == it[1].targets));
}

#[test]
fn wipe_at_a_height_restarts_the_node_at_once() {
    let plan = build_plan(HONEST, "events = [{ at_height = 7, action = 'wipe', target = 'node' }]");
    let (mut timeline, time) = (Timeline::new(&plan), Duration::from_secs(3));
    assert_eq!(timeline.poll_step(time, 6), None);
    assert!(!timeline.poll_step(time, 7).unwrap().is_undo);
    assert!(timeline.has_pending_restart(Host::Node(0)));
    assert!(timeline.poll_step(time, 0).unwrap().is_undo);
    assert_eq!(timeline.poll_step(time, 7), None);
}

#[test]
fn planned_reorgs_are_those_of_the_timeline() {
    let events = "events = [
        { at = '10s', action = 'reorg', target = 'honest', depth = 3, every = '100s' },
        { at = '50s', action = 'reorg', target = 'honest', depth = 4 },
    ]";
    let plan = build_plan(HONEST, events);
    let reorgs = plan.scenario.create_chain_plan().reorgs;
    let planned: Vec<_> = reorgs.iter().map(|it| (it.at.0.as_secs(), it.depth)).collect();
    assert_eq!(planned, [(10, 3), (50, 4), (110, 3)]);
    assert_eq!(replay_steps(&plan, 300).get(Host::Peer(0)).reorg_count, 3);
}

#[test]
fn overlapping_faults_end_with_the_last_one() {
    let events = "events = [
        { at = '1s', action = 'pause', target = 'node', duration = '4s' },
        { at = '2s', action = 'pause', target = 'node', duration = '1s' },
    ]";
    let plan = build_plan(HONEST, events);
    let is_paused = |seconds| replay_steps(&plan, seconds).get(Host::Node(0)).is_paused();
    assert_eq!([0, 2, 4, 5].map(is_paused), [false, true, true, false]);
}

#[test]
fn commit_is_due_only_with_a_running_node_and_a_useful_honest_peer() {
    let is_due = |peers: &str, other_keys: &str, height: u64| {
        let plan = build_plan(peers, other_keys);
        replay_steps(&plan, 5).is_commit_due(0, height, 1000, Duration::from_secs(5))
    };
    assert!(is_due(HONEST, "", 900) && !is_due(HONEST, "", 901));
    assert!(is_due(HONEST, "node = { anchor = 'checkpoint', anchor_height = 950 }", 950));
    for (keys, expected) in [
        ("action = 'kill', target = 'honest', count = 1", true),
        ("action = 'set-bandwidth', target = 'node', rate = '1B/s'", true),
        ("action = 'kill', target = 'honest'", false),
        ("action = 'partition', target = 'node'", false),
        ("action = 'pause', target = 'node'", false),
        ("action = 'set-execution-rate', target = 'node', rate = '0B/s'", false),
    ] {
        assert_eq!(
            is_due(HONEST, &format!("events = [{{ at = '1s', {keys} }}]"), 1),
            expected,
            "{keys}"
        );
    }
    let pruned = "{ behavior = 'honest', first_height = 2 }";
    let lagging = "{ behavior = 'honest', last_height = 500 }";
    for peers in
        [pruned, lagging, "{ behavior = 'stall' }", "{ behavior = 'honest', start_at = '6s' }"]
    {
        assert!(!is_due(peers, "", 1), "{peers}");
    }
    assert!(is_due(&format!("{pruned}, {lagging}"), "", 1));
}

#[test]
fn limit_uses_the_least_rate() {
    assert_eq!(compute_limit(HONEST, ""), 10.0);
    assert_eq!(compute_limit(HONEST, "node.downlink = '20B/s'"), 50.0);
    assert_eq!(
        compute_limit(HONEST, "node = { downlink = '20B/s', execution_rate = '10B/s' }"),
        100.0
    );
    assert_eq!(compute_limit("{ behavior = 'honest' }", ""), 4.0);
    assert_eq!(compute_limit("{ behavior = 'honest' }", "node.downlink = '500B/s'"), 2.0);
}

#[test]
fn limit_counts_liars_by_the_valid_bodies_that_they_serve() {
    for (keys, expected) in [
        ("behavior = 'withhold'", 5.0),
        ("behavior = 'fake-tip'", 5.0),
        ("behavior = 'drip', drip_rate = '25B/s'", 8.0),
        ("behavior = 'corrupt-body'", 10.0),
        ("behavior = 'stall'", 10.0),
        ("behavior = 'stall', honest_until = '2s'", 8.0),
    ] {
        assert_eq!(
            compute_limit(&format!("{HONEST}, {{ {keys}, bandwidth = '100B/s' }}"), ""),
            expected,
            "{keys}"
        );
    }
    assert_eq!(compute_limit("{ behavior = 'silent' }", ""), f64::INFINITY);
}

#[test]
fn limit_follows_rate_changes_but_not_outages() {
    for (keys, expected) in [
        ("action = 'kill', target = 'honest'", 10.0),
        ("action = 'set-bandwidth', target = 'honest', rate = '10B/s'", 42.0),
        ("action = 'set-bandwidth', target = 'node', rate = '50B/s', duration = '4s'", 12.0),
        ("action = 'set-execution-rate', target = 'node', rate = '0B/s', duration = '3s'", 10.0),
        ("action = 'set-execution-rate', target = 'node', rate = '0B/s', duration = '8s'", 13.2),
    ] {
        assert_eq!(
            compute_limit(HONEST, &format!("events = [{{ at = '2s', {keys} }}]")),
            expected,
            "{keys}"
        );
    }
}

#[test]
fn limit_lets_a_bursty_executor_use_what_was_downloaded_meanwhile() {
    let keys = "node.execution_rate = '200B/s'
        events = [{ at = '0s', action = 'set-execution-rate', target = 'node', rate = '0B/s', duration = '8s' }]";
    assert_eq!(compute_limit(HONEST, keys), 13.0);
}

#[test]
fn tight_limit_adds_outages_round_trips_and_the_budget() {
    let distant = "{ behavior = 'honest', bandwidth = '100B/s', latency = '1s' }";
    let event = |keys: &str| format!("events = [{{ at = '2s', duration = '3s', {keys} }}]");
    for (peers, keys, expected) in [
        (HONEST, event("action = 'kill', target = 'node'"), 13.0),
        (HONEST, event("action = 'wipe', target = 'node'"), 15.0),
        (HONEST, event("action = 'partition', target = 'honest', count = 1"), 11.5),
        (distant, String::new(), 13.0),
        (distant, "node.memory_budget = '20B'".into(), 53.0),
    ] {
        let plan = build_plan(peers, &keys);
        let actual = plan.compute_tight_limit_seconds(0, 1000, &list_steps(&plan, 300), None);
        assert_eq!(actual, expected, "{keys}");
    }
    let mut plan = build_plan(distant, "");
    (plan.scenario.chain.protocol, plan.scenario.chain.blocks) = (ProtocolKind::Bitcoin, 100_000);
    assert_eq!(plan.compute_tight_limit_seconds(0, 1000, &[], None), 53.0);
}

#[test]
fn tight_limit_has_no_serial_headers_with_a_native_peer_and_takes_the_nearest_header_source() {
    let distant = "{ behavior = 'honest', bandwidth = '100B/s', latency = '1s' }";
    let native =
        "{ behavior = 'honest', bandwidth = '100B/s', latency = '1s', protocol = 'native' }";
    let with_stall = format!("{distant}, {{ behavior = 'stall', latency = '500ms' }}");
    for (peers, expected) in [(native, 13.0), (&with_stall, 26.5)] {
        let mut plan = build_plan(peers, "");
        plan.scenario.chain.protocol = ProtocolKind::Bitcoin;
        plan.scenario.chain.blocks = 100_000;
        assert_eq!(plan.compute_tight_limit_seconds(0, 1000, &[], None), expected, "{peers}");
    }
}

#[test]
fn supply_counts_only_online_honest_peers_with_every_block() {
    let peers = format!(
        "{HONEST}, {{ behavior = 'withhold' }}, {{ behavior = 'honest', last_height = 5 }}"
    );
    let keys = "node.downlink = '80B/s'
        events = [{ at = '2s', action = 'kill', target = 'honest', count = 1, duration = '3s' }]";
    let plan = build_plan(&peers, keys);
    let rates = plan.list_supply_rates(0, &list_steps(&plan, 300));
    assert_eq!(rates, [(0.0, 80.0), (2.0, 50.0), (5.0, 80.0)]);
}

#[test]
fn site_partition_suspends_the_progress_promise_only_in_that_site() {
    let keys = "node.count = 6\nsites.count = 3
        events = [{ at = '1s', action = 'partition', target = 'site-1' }]";
    let plan = build_plan(HONEST, keys);
    let conditions = replay_steps(&plan, 5);
    let is_due = |node| conditions.is_commit_due(node, 1, 1000, Duration::from_secs(5));
    assert_eq!([0, 1, 2, 3, 4, 5].map(is_due), [true, false, true, true, false, true]);
}

#[test]
fn protocol_conversion_replaces_only_what_the_protocol_cannot_express() {
    let convert = |body_size: &str| {
        let chain = format!("chain = {{ blocks = 1000, body_size = {{ {body_size} }} }}");
        let text = format!("{chain}\npeers = [{{ behavior = 'low-work' }}]");
        let mut scenario: Scenario = toml::from_str(&text).unwrap();
        scenario.convert_protocol(ProtocolKind::Bitcoin);
        let Scenario { chain, peers, .. } = Plan::new(scenario).unwrap().scenario;
        let fork = Behavior::create_fork(0, 450, true);
        assert_eq!(peers[0].behavior, fork);
        (chain.body_size.distribution, chain.body_size.mean.0, chain.compute_max_body_length())
    };
    for (body_size, expected) in [
        ("distribution = 'lognormal', mean = '2kB'", (Distribution::Lognormal, 2000, 16_000)),
        ("distribution = 'lognormal', mean = '1MB'", (Distribution::Fixed, 1_000_000, 1_000_000)),
        ("distribution = 'step', mean = '4MB'", (Distribution::Step, 500_000, 1_000_000)),
    ] {
        assert_eq!(convert(body_size), expected);
    }
}

#[test]
fn staggered_nodes_start_in_turn_and_their_bounds_count_from_then() {
    let event = "{ at = '0s', action = 'kill', target = 'node', duration = '1s', stagger = '2s' }";
    let peers = "{ behavior = 'honest', bandwidth = '100B/s' }";
    let plan = build_plan(peers, &format!("node.count = 3\nevents = [{event}]"));
    let steps = list_steps(&plan, 300);
    assert_eq!([0, 1, 2].map(|node| plan.find_start_time(node, &steps).as_secs()), [1, 3, 5]);
    assert_eq!(plan.compute_tight_limit_seconds(2, 1000, &steps, None), 10.0);
}
