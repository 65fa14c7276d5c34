//! Translates a testbed plan into hosts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use chainsync::config::ConfigFile;
use chainsync::units::ByteRate;
use chainsync_core::{Config, FleetKeys, SiteMap};
use chainsync_testbed::FLEET_KEY;
use chainsync_testbed::behavior::ScriptedPeer;
use chainsync_testbed::chain::signers::get_signing_key;
use chainsync_testbed::chain::{Backend, BlockTree};
use chainsync_testbed::scenario::{Host, Plan, format_site_name};
use rayon::prelude::*;

use crate::{Attachment, NodeSettings, Setup, Site, create_address};

/// Bytes per second of a link without a limit: one TCP stream on loopback.
const UNSHAPED_RATE: u64 = 5_800_000_000;

pub(super) fn convert_link_rate(bytes_per_second: Option<u64>) -> f64 {
    bytes_per_second.unwrap_or(UNSHAPED_RATE) as f64
}

pub(super) fn convert_execution_rate(bytes_per_second: Option<u64>) -> f64 {
    bytes_per_second.map_or(NodeSettings::DEFAULT_EXECUTION_RATE, |rate| rate as f64)
}

/// Generates the chain of `plan` without its bodies, and describes its hosts.
pub fn create_setup(plan: &Plan, step: Duration) -> anyhow::Result<Setup> {
    let chain_plan = plan.scenario.create_chain_plan();
    let tree = Arc::new(BlockTree::open(chain_plan, Backend::MemoryWithoutBodies)?);
    let create_peer = |index: usize| {
        let peer = &plan.peers[index];
        let script = plan.get_group(index).create_script(peer.seed);
        let unshaped = Attachment::new(convert_link_rate(None), peer.latency);
        let attachment = Attachment {
            uplink: convert_link_rate(peer.bandwidth),
            site: create_site(plan, peer.site),
            ..unshaped
        };
        Ok((ScriptedPeer::new(&tree, script)?, attachment))
    };
    let peers =
        (0..plan.peers.len()).into_par_iter().map(create_peer).collect::<anyhow::Result<_>>()?;
    let file = plan.scenario.node.config.clone().try_into().context("invalid node.config")?;
    let nodes = (0..plan.peer_lists.len()).map(|index| create_node(plan, &tree, &file, index));
    Ok(Setup { nodes: nodes.collect(), tree, peers, step, checks_every_step: false })
}

fn create_site(plan: &Plan, index: usize) -> Site {
    let sites = &plan.scenario.sites;
    let unshaped_rate = UNSHAPED_RATE * plan.nodes.len() as u64;
    let bytes_per_second = sites.bandwidth.map_or(unshaped_rate, |rate| rate.0) as f64;
    Site { index, round_trip: sites.latency.0, bytes_per_second }
}

fn create_site_map(plan: &Plan, node: Host) -> SiteMap {
    let get_ip = |host| create_address(plan.get_host_index(host)).ip();
    let mut sites = SiteMap::default();
    for host in plan.list_site_hosts() {
        sites.insert_range(&format_site_name(plan.get_site(host)), get_ip(host).into());
    }
    sites.set_own_site(sites.find_site(get_ip(node)));
    sites
}

fn create_node(
    plan: &Plan,
    tree: &BlockTree,
    file: &ConfigFile,
    index: usize,
) -> (NodeSettings, Attachment) {
    let (scenario, node, hosts) = (&plan.scenario, &plan.scenario.node, &plan.peer_lists[index]);
    let planned = plan.nodes[index];
    let anchor = tree.honest_branches()[0].create_anchor(node.anchor, scenario.get_anchor_height());
    let format_address =
        |host: &Host| plan.format_peer_address(*host, create_address(plan.get_host_index(*host)));
    let defaults =
        Config::new(anchor, plan.list_configured_hosts(index).map(format_address).collect());
    let config = Config {
        signing_key: plan.is_signer(index).then(|| get_signing_key(index)),
        sources: plan.list_sources(index).map(format_address).collect(),
        confirmation_depth: scenario.chain.confirmation_depth,
        max_peers: file
            .max_peers
            .unwrap_or(node.seed_count.map_or(hosts.len(), |_| defaults.max_peers)),
        max_inbound_peers: file.max_inbound_peers.unwrap_or(defaults.max_inbound_peers),
        max_subflows: file.max_subflows.unwrap_or(defaults.max_subflows),
        staging_quota: file.staging_quota.map_or(defaults.staging_quota, |size| size.0),
        policy: file.policy.scheduling,
        retain_blocks: planned.retain_blocks,
        sites: create_site_map(plan, Host::Node(index)),
        is_serving: node.listens,
        seed: scenario.seed.rotate_left(32) ^ index as u64,
        ..defaults
    };
    let unwrap_rate = |rate: Option<ByteRate>| rate.map(|rate| rate.0);
    let settings = NodeSettings {
        fleet_keys: if node.has_fleet_key { FLEET_KEY.into() } else { FleetKeys::default() },
        memory_budget: node.memory_budget.0 as usize,
        execution_rate: convert_execution_rate(unwrap_rate(node.execution_rate)),
        ..NodeSettings::new(config)
    };
    let attachment = Attachment {
        uplink: convert_link_rate(
            planned.uplink.into_iter().chain(unwrap_rate(file.upload_rate)).min(),
        ),
        downlink: convert_link_rate(planned.downlink),
        site: create_site(plan, planned.site),
        round_trip: Duration::ZERO,
        mesh_round_trip: Some(node.latency.0),
        max_window: scenario.tcp.compute_max_window().map_or(f64::INFINITY, |length| length as f64),
        ..Attachment::new(0.0, Duration::ZERO)
    };
    (settings, attachment)
}
