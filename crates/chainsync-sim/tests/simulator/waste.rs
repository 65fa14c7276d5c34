//! Liars that waste the link and prove no lie.

use std::path::Path;
use std::time::Duration;

use chainsync_sim::scenario::run_scenario;
use chainsync_testbed::scenario::{Outcome, Scenario};
use rayon::prelude::*;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/waste");
/// Each of the sixteen liars can waste one body, which is 2% of these short chains.
const MIN_EFFICIENCY: f64 = 0.93;

#[test]
fn no_strategy_takes_more_than_a_few_percent_of_a_slow_link() {
    let names = [
        "announce_100mbit",
        "break_off_bitcoin",
        "break_off_native",
        "break_off_stall",
        "flood_bitcoin_100mbit",
        "late_reply",
        "repeat_headers_bitcoin",
        "spam",
    ];
    names.into_par_iter().for_each(|name| {
        let path = Path::new(SCENARIO_DIRECTORY).join(name).with_extension("toml");
        let report = run_scenario(Scenario::read_file(&path).unwrap(), Duration::from_millis(2));
        let report = report.unwrap();
        assert!(report.efficiency > MIN_EFFICIENCY, "{name}:\n{report}");
    });
}

#[test]
fn many_flooders_on_a_slow_link_do_not_stop_commits() {
    ["native", "bitcoin"].into_par_iter().for_each(|protocol| {
        let scenario = format!(
            "chain = {{ protocol = '{protocol}', blocks = 250, body_size = {{ distribution = 'fixed', mean = '350kB' }} }}
            node.downlink = '10Mbit/s'
            peers = [
                {{ count = 100, behavior = 'honest', total_bandwidth = '15Mbit/s', bandwidth_skew = 1.0, latency = '15ms' }},
                {{ count = 55, behavior = 'flood', bandwidth = '5Mbit/s', latency = '2ms' }},
            ]"
        );
        let report = run_scenario(toml::from_str(&scenario).unwrap(), Duration::from_millis(5));
        let report = report.unwrap();
        assert_eq!((report.outcome, &report.violation), (Outcome::Tip, &None), "{report}");
    });
}

#[test]
fn allowances_of_many_peers_do_not_crowd_out_the_head_block() {
    let scenario = "seed = 2
        timeout = '10m'
        chain = { blocks = 30, confirmation_depth = 5, body_size = { distribution = 'lognormal', mean = '100kB', max = '1MB' } }
        node = { downlink = '80kB/s', anchor = 'checkpoint' }
        peers = [
            { behavior = 'honest', bandwidth = '70kB/s', latency = '100ms' },
            { count = 120, behavior = 'fake-member', announces_ahead = true, forged_importer_count = 12, latency = '1ms' },
        ]";
    let report = run_scenario(toml::from_str(scenario).unwrap(), Duration::from_millis(5)).unwrap();
    assert_eq!((report.outcome, &report.violation), (Outcome::Tip, &None), "{report}");
}
