//! The metrics, and the files in `ops/`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use chainsync::units::ByteRate;
use chainsync_core::Bottleneck;
use serde_json::{Value, json};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, Process, create_agent, expect_success, wait_for_value, wait_until};
use crate::status::start_synced_node;

fn get_ops_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../ops").join(name)
}

struct Prometheus {
    address: String,
    _process: Process,
}

impl Prometheus {
    fn start(installation: &Installation, targets: &[&str]) -> Self {
        let config = json!({
            "global": { "scrape_interval": "200ms" },
            "scrape_configs": [{ "job_name": "chainsync", "static_configs": [{ "targets": targets }] }],
        });
        fs::write(installation.get_path("prometheus.yml"), config.to_string()).unwrap();
        let mut command = Command::new("prometheus");
        command.current_dir(installation.get_path("")).arg("--web.listen-address=127.0.0.1:0");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
        let process = Process::spawn(&mut command, installation.get_path("prometheus.log"));
        let address = wait_for_value("Prometheus listens", || {
            let log = process.read_log();
            let (_, rest) = log.split_once(r#"msg="Listening on" address="#)?;
            rest.split_once(char::is_whitespace).map(|(address, _)| address.to_owned())
        });
        Self { address, _process: process }
    }

    /// Waits until `expression` has a result, and returns it.
    fn query_series(&self, expression: &str) -> Vec<Value> {
        let url = format!("http://{}/api/v1/query", self.address);
        wait_for_value(expression, || {
            let mut response = create_agent().get(&url).query("query", expression).call().ok()?;
            let document: Value = response.body_mut().read_json().ok()?;
            assert_ne!(document["errorType"], "bad_data", "{expression}: {document}");
            document["data"]["result"].as_array().filter(|series| !series.is_empty()).cloned()
        })
    }
}

#[test]
#[ignore = "needs prometheus and promtool"]
fn prometheus_sees_the_bottleneck_and_every_query_has_data() {
    let branch = Branch::mine(2000);
    let archive = Archive::start(&branch);
    let mut installations =
        [Installation::new(&branch, &[&archive]), Installation::new(&branch, &[])];
    installations[0].config.execution_rate = Some(ByteRate(200_000));
    let signer = chainsync::SigningKey::from_secret(&[1; 32]).public_key();
    installations[1].config.anchor.as_mut().unwrap().signers.push(signer.to_string());
    let [throttled, stalled] = installations.each_ref().map(Daemon::start);
    let mut sidecar = Installation::new(&branch, &[]);
    let keys = "chain = 'bitcoin-regtest'\ndata_directory = 'data'\nsidecar = true\nlog_format = 'json'\n\
        api_address = '127.0.0.1:0'\nlisten_address = '127.0.0.1:0'\nanchor.min_chain_work = '0x10'\n\
        full_node = { rpc_address = '127.0.0.1:1', cookie_file = 'missing' }";
    sidecar.config = toml::from_str(keys).unwrap();
    let sidecar = Daemon::start(&sidecar);
    let targets = [throttled.api_address.as_str(), &stalled.api_address, &sidecar.api_address];
    let prometheus = Prometheus::start(&installations[0], &targets);
    let status = throttled.wait_for_status("the executor limits the node", |status| {
        status.bottleneck == Bottleneck::Executor && status.eta_seconds.is_some()
    });
    let selector = format!("instance='{}'", throttled.api_address);
    wait_until("Prometheus agrees", || {
        let series = prometheus.query_series(&format!("chainsync_bottleneck{{{selector}}} == 1"));
        series.len() == 1 && series[0]["metric"]["resource"] == "executor"
    });
    prometheus.query_series(&format!("chainsync_committed_height > {}", status.committed_height));
    prometheus.query_series("chainsync_stalled{code='no_peers'}");

    let dashboard = fs::read_to_string(get_ops_path("grafana/dashboard.json")).unwrap();
    let dashboard = dashboard.replace("$instance", ".+").replace("$__rate_interval", "1m");
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            prometheus.query_series(target["expr"].as_str().unwrap());
        }
    }
    let rules = fs::read_to_string(get_ops_path("prometheus/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("chainsync_")) {
        prometheus.query_series(name);
    }

    let metrics_path = installations[1].get_path("metrics.txt");
    fs::write(&metrics_path, stalled.get_response("/metrics").body_mut().read_to_vec().unwrap())
        .unwrap();
    let metrics_file = fs::File::open(metrics_path).unwrap();
    expect_success(Command::new("promtool").args(["check", "metrics"]).stdin(metrics_file));
}

#[test]
#[ignore = "needs prometheus"]
fn divergence_alert_names_the_forked_node() {
    let trunk = Branch::mine(20);
    let (honest, forked) = (trunk.clone().extend(100, 1), trunk.extend(102, 2));
    let fleet = [(honest.clone(), 110), (honest.extend(5, 1), 115), (forked, 112)];
    assert_only_last_node_diverged(fleet);
}

#[test]
#[ignore = "needs prometheus"]
fn divergence_alert_names_a_forked_node_below_the_fleets_last_hundred() {
    let trunk = Branch::mine(20);
    let (honest, forked) = (trunk.clone().extend(90, 1), trunk.extend(80, 2));
    assert_only_last_node_diverged([(honest.clone(), 100), (honest, 100), (forked, 90)]);
}

fn assert_only_last_node_diverged(fleet: [(Branch, u64); 3]) {
    let fleet = fleet.map(|(branch, height)| start_synced_node(&branch, height));
    let targets = fleet.each_ref().map(|(daemon, ..)| &*daemon.api_address);
    let prometheus = Prometheus::start(&fleet[0].1, &targets);
    let rules = fs::read_to_string(get_ops_path("prometheus/alerts.yml")).unwrap();
    let (_, rule) = rules.split_once("alert: ChainsyncDiverged\n        expr: >-").unwrap();
    prometheus.query_series("count(chainsync_committed_height offset 2s) == 3");
    let expression = rule.split_once("labels:").unwrap().0.replace("[15m:1m]", "[1s:200ms]");
    let series = prometheus.query_series(&expression);
    assert_eq!(Vec::from_iter(series.iter().map(|it| &it["metric"]["instance"])), [targets[2]]);
}

#[test]
#[ignore = "needs promtool"]
fn alert_rules_pass_their_tests() {
    let path = get_ops_path("prometheus/alerts_test.yml");
    expect_success(Command::new("promtool").args(["test", "rules"]).arg(path));
}
