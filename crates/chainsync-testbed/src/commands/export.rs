//! `chainsync-testbed export`.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use chainsync::config::{AnchorTable, ConfigFile};
use serde_json::{Value, json};

use super::generate::{PLAN_FILE, SPEC_FILE, write_file};
use crate::behavior::Behavior;
use crate::chain::{Backend, BlockTree, Cache, ChainSelector};
use crate::scenario::{Host, Plan, Scenario};

const FLEET_KEY_FILE: &str = "fleet.key";

/// Write a scenario's chain, node config and peers to files, for a run on several hosts
#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// The scenario file. Its events are not exported
    scenario: PathBuf,
    /// Directory for the files
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces the scenario's chain.tip_time
    #[arg(long, value_name = "UNIX_SECONDS")]
    tip_time: Option<u64>,
}

impl ExportArguments {
    /// Writes `plan.toml`, `chain.toml`, `node.toml` (without addresses), `fleet.key`,
    /// `scenario.json` (the drawn peers and the target) and `blocks.csv` (the honest chain).
    pub fn run(&self) -> Result<()> {
        let mut scenario = Scenario::read_file(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.chain.tip_time = self.tip_time.or(scenario.chain.tip_time);
        let plan = Plan::new(scenario)?;
        let backend = Backend::Cache(Cache::default());
        let tree = BlockTree::open_at_present(plan.scenario.create_chain_plan(), backend)?;
        fs::create_dir_all(&self.output)
            .with_context(|| format!("cannot create --output {}", self.output.display()))?;
        let write_output = |name: &str, text: &str| write_file(&self.output.join(name), text);
        let chain = match &tree.rules().selector {
            ChainSelector::Preset(name) => *name,
            ChainSelector::SpecFile(text) => write_output(SPEC_FILE, text).map(|()| SPEC_FILE)?,
        };
        write_output(PLAN_FILE, &toml::to_string(tree.plan())?)?;
        crate::write_fleet_key(&self.output.join(FLEET_KEY_FILE))?;
        write_output("node.toml", &format_config(&plan.scenario, &tree, chain)?)?;
        write_output("scenario.json", &format!("{:#}\n", describe_plan(&plan, &tree)?))?;
        write_output("blocks.csv", &format_blocks(&tree)?)
    }
}

fn format_config(scenario: &Scenario, tree: &BlockTree, chain: &str) -> Result<String> {
    let (node, branch) = (&scenario.node, &tree.honest_branches()[0]);
    let anchor = branch.create_anchor(node.anchor, scenario.get_anchor_height());
    let mut config = toml::Table::try_from(ConfigFile {
        chain: chain.into(),
        data_directory: "data".into(),
        memory_budget: Some(node.memory_budget),
        retain_blocks: node.retain_blocks,
        confirmation_depth: Some(scenario.chain.confirmation_depth),
        max_peers: node.peer_count,
        fleet_key_file: node.has_fleet_key.then(|| FLEET_KEY_FILE.into()),
        execution_rate: node.execution_rate,
        anchor: Some(AnchorTable::from_anchor(&anchor, &*tree.rules().chain)),
        ..ConfigFile::default()
    })?;
    config.remove("peers");
    config.remove("policy");
    config.extend(node.config.clone());
    Ok(toml::to_string(&config)?)
}

fn describe_plan(plan: &Plan, tree: &BlockTree) -> Result<Value> {
    let mut peers = Vec::new();
    for (index, peer) in plan.peers.iter().enumerate() {
        let group = plan.get_group(index);
        let script = toml::Value::try_from(group.create_script(peer.seed))?.to_string();
        let is_drip = matches!(group.behavior, Behavior::Drip { .. });
        peers.push(json!({
            "name": peer.name,
            "script": script.trim_matches(['{', '}', ' ']),
            "is_honest": plan.is_honest(Host::Peer(index)),
            "is_counted_in_limit": !group.is_excluded_from_limit() && !is_drip,
            "bytes_per_second": peer.bandwidth,
            "round_trip_seconds": peer.latency.as_secs_f64(),
        }));
    }
    let Scenario { chain, node, timeout, .. } = &plan.scenario;
    let target_height = chain.blocks.saturating_sub(chain.confirmation_depth);
    Ok(json!({
        "target_height": target_height,
        "target_body_bytes": tree.honest_branches()[0].get_total_body_bytes(target_height),
        "initial_tip_height": chain.blocks,
        "header_bytes": tree.rules().chain.header_length(),
        "block_interval_seconds": chain.block_interval.map(|interval| interval.0.as_secs_f64()),
        "downlink_bytes_per_second": node.downlink.map(|rate| rate.0),
        "pruned_count": node.pruned_count,
        "timeout_seconds": timeout.0.as_secs_f64(),
        "peers": peers,
    }))
}

fn format_blocks(tree: &BlockTree) -> Result<String> {
    let (branch, chain) = (&tree.honest_branches()[0], &tree.rules().chain);
    let mut text = String::from("height,hash,state_digest,total_body_bytes\n");
    for height in 0..=branch.tip_height() {
        let hash = chain.format_hash(&branch.get_hash(height));
        let digest = hex::encode(branch.get_state_digest(height));
        writeln!(text, "{height},{hash},{digest},{}", branch.get_total_body_bytes(height))?;
    }
    Ok(text)
}
