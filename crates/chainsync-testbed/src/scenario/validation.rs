//! The checks of a scenario that its types do not make. Each error names the key and the fix.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chainsync::config::ConfigFile;
use chainsync::units::ByteRate;

use super::format::MAX_REORG_COUNT;
use super::format::SIGNER_TARGET;
use super::{Action, Event, NODE_TARGET, Outcome, PeerGroup, Scenario};
use crate::chain::AnchorKind;
use crate::chain::signers::SIGNER_COUNT;

/// Most nodes, and most scripted peers, in one scenario.
pub const MAX_HOST_COUNT: usize = 5000;

const MAX_SITE_COUNT: usize = 64;
const MAX_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const MIN_PERIOD: Duration = Duration::from_millis(50);

/// Config keys that the checker relies on, so that `[node.config]` must not change them.
const RESERVED_CONFIG_KEYS: [&str; 14] = [
    "anchor",
    "anchor_file",
    "api_address",
    "chain",
    "confirmation_depth",
    "data_directory",
    "execution_rate",
    "executor_socket",
    "ledger_memory",
    "listen_address",
    "memory_budget",
    "native_listen_address",
    "peers",
    "retain_blocks",
];

impl Scenario {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(self.expect != Outcome::Timeout, r#"expect must be "tip" or "stall""#);
        ensure!(self.seed <= i64::MAX as u64, "seed is {}; set it below 2^63", self.seed);
        let is_in_range = !self.timeout.0.is_zero() && self.timeout.0 <= MAX_TIMEOUT;
        ensure!(is_in_range, "timeout is {}; set it above 0s and to at most 7d", self.timeout);
        self.chain.validate()?;
        self.tcp.validate()?;
        self.validate_node()?;
        self.validate_fleet()?;
        let peer_count = self.peers.iter().fold(0, |sum, group| group.count.saturating_add(sum));
        ensure!(
            (1..=MAX_HOST_COUNT).contains(&peer_count),
            "the [[peers]] tables have {peer_count} peers; give them from 1 to {MAX_HOST_COUNT}"
        );
        for (index, group) in self.peers.iter().enumerate() {
            let describe = || format!("peers[{index}] ({:?})", group.name);
            self.validate_group(group, &self.peers[..index]).with_context(describe)?;
        }
        for (index, event) in self.events.iter().enumerate() {
            let result = validate_event_keys(event).and_then(|()| self.validate_target(event));
            result.with_context(|| format!("events[{index}]"))?;
        }
        ensure!(
            self.create_chain_plan().reorgs.len() <= MAX_REORG_COUNT,
            "the events make more than {MAX_REORG_COUNT} reorgs; raise their \"every\""
        );
        Ok(())
    }

    fn validate_node(&self) -> Result<()> {
        let node = &self.node;
        ensure!(
            (1..=MAX_HOST_COUNT).contains(&node.count),
            "node.count is {}; set it from 1 to {MAX_HOST_COUNT}",
            node.count
        );
        ensure!(node.peer_count != Some(0), "node.peer_count is 0; set it to at least 1");
        ensure!(
            node.old_count <= node.count,
            "node.old_count is {}; set it to at most node.count",
            node.old_count
        );
        ensure!(
            node.listens || (node.count == 1 && self.peers.iter().all(|group| !group.inbound)),
            "node.listens is false; a fleet and inbound peers need it to be true"
        );
        let has_source = self.peers.iter().any(|group| group.is_source && !group.inbound);
        ensure!(
            !node.runs_signers
                || (node.anchor == AnchorKind::Signed && node.count >= SIGNER_COUNT && has_source),
            "node.runs_signers needs node.anchor = \"signed\", a node.count of at least \
             {SIGNER_COUNT}, and a peer group with is_source = true that is not inbound"
        );
        ensure!(
            node.ledger_memory.is_none() || self.chain.has_ledger(),
            r#"node.ledger_memory needs chain.transactions = "signed""#
        );
        ensure!(node.cores != Some(0), "node.cores is 0; set it to at least 1");
        let (height, blocks) = (self.get_anchor_height(), self.chain.blocks);
        ensure!(
            (1..=blocks).contains(&height),
            "node.anchor_height is {height}; set it from 1 to chain.blocks = {blocks}"
        );
        if let Some(key) = RESERVED_CONFIG_KEYS.iter().find(|key| node.config.contains_key(**key)) {
            bail!("node.config.{key} is set by the testbed; remove it");
        }
        // Another binary may have other keys, and reports them itself.
        if node.binary.is_none() {
            node.config.clone().try_into::<ConfigFile>().context("node.config")?;
        }
        Ok(())
    }

    fn validate_fleet(&self) -> Result<()> {
        let (node, sites) = (&self.node, &self.sites);
        ensure!(
            (1..=node.count.min(MAX_SITE_COUNT)).contains(&sites.count),
            "sites.count is {}; set it from 1 to node.count, and to at most {MAX_SITE_COUNT}",
            sites.count
        );
        ensure!(sites.bandwidth != Some(ByteRate(0)), "sites.bandwidth is 0B/s; raise it");
        let rates = [
            ("downlink", node.min_downlink, node.downlink),
            ("uplink", node.min_uplink, node.uplink),
        ];
        for (key, min, max) in rates {
            ensure!(min <= max, "node.min_{key} needs a node.{key} that is at least as high");
        }
        ensure!(
            node.pruned_count
                .is_none_or(|count| count <= node.count && node.retain_blocks.is_some()),
            "node.pruned_count needs node.retain_blocks, and must be at most node.count"
        );
        Ok(())
    }

    fn validate_group(&self, group: &PeerGroup, earlier_groups: &[PeerGroup]) -> Result<()> {
        let is_taken =
            !group.name.is_empty() && earlier_groups.iter().any(|it| it.name == group.name);
        ensure!(!is_taken && group.name != NODE_TARGET, "name is in use; choose another");
        ensure!(
            group.bandwidth.is_none() || group.total_bandwidth.is_none(),
            "both bandwidth and total_bandwidth are set; remove one"
        );
        let skew = group.bandwidth_skew;
        ensure!(skew.is_finite() && skew >= 0.0, "bandwidth_skew is {skew}; set it to 0 or more");
        ensure!(
            skew == 0.0 || group.total_bandwidth.is_some(),
            "bandwidth_skew splits total_bandwidth, which is not set"
        );
        ensure!(
            group.latency.minimum <= group.latency.maximum,
            "latency descends; swap its values"
        );
        ensure!(
            group.last_height.is_none_or(|last_height| group.first_height <= last_height),
            "first_height is {}; lower it to at most last_height",
            group.first_height
        );
        let is_plain = group.is_honest_at(std::time::Duration::MAX)
            && !group.inbound
            && (group.first_height, group.last_height, group.start_at) == (0, None, None)
            && self.chain.block_interval.is_none()
            && self.events.iter().all(|event| event.action != Action::Reorg);
        ensure!(
            !group.archive || is_plain,
            "archive needs an honest, listed peer with all of a fixed chain"
        );
        group.behavior.validate(&self.chain)
    }

    fn validate_target(&self, event: &Event) -> Result<()> {
        if let Some(site) = event.parse_target_site() {
            ensure!(site < self.sites.count, "target is site {site}; set it below sites.count");
            let is_partition = event.action == Action::Partition && event.count.is_none();
            ensure!(is_partition, "a site can only be the target of a partition without count");
            return Ok(());
        }
        let group = self.peers.iter().find(|group| group.name == event.target);
        let member_count = match group {
            Some(group) => group.count,
            None if event.target == NODE_TARGET => self.node.count,
            None if event.target == SIGNER_TARGET && self.node.runs_signers => SIGNER_COUNT,
            None => {
                bail!("target is {:?}; set it to \"node\" or a peer group's name", event.target)
            }
        };
        if let Some(count) = event.count {
            let is_in_range = (1..=member_count).contains(&count);
            ensure!(is_in_range, "count is {count}; set it from 1 to {member_count}");
        }
        match event.action {
            Action::Kill | Action::Pause | Action::Partition | Action::SetBandwidth => {}
            Action::Reorg => {
                ensure!(group.is_some(), "a reorg's target must be a peer group, not \"node\"");
            }
            _ => ensure!(group.is_none(), "this action's target must be \"node\""),
        }
        let blocks = self.chain.blocks;
        let mut heights = event.heights.iter().flatten().chain(&event.depth);
        if let Some(value) =
            heights.find(|value| !(1..=self.chain.compute_final_height()).contains(value))
        {
            bail!("heights or depth has {value}; set it from 1 to chain.blocks = {blocks}");
        }
        Ok(())
    }
}

fn validate_event_keys(event: &Event) -> Result<()> {
    ensure!(event.at.is_some() != event.at_height.is_some(), "set exactly one of at and at_height");
    let is_reorg = event.action == Action::Reorg;
    let sets_rate = matches!(event.action, Action::SetBandwidth | Action::SetExecutionRate);
    let corrupts = matches!(event.action, Action::CorruptBodies | Action::CorruptHeaders);
    for (key, is_set, is_required) in [
        ("rate", event.rate.is_some(), sets_rate),
        ("depth", event.depth.is_some(), is_reorg),
        ("heights", event.heights.is_some(), corrupts),
    ] {
        ensure!(is_set || !is_required, "this action needs the key {key}");
        ensure!(is_required || !is_set, "this action has no key {key}; remove it");
    }
    ensure!(
        !is_reorg || event.at.is_some(),
        "a reorg is generated in advance; set at, not at_height"
    );
    ensure!(
        event.duration.is_none() || !(is_reorg || corrupts),
        "this action cannot be undone; remove duration"
    );
    ensure!(event.stagger.is_none() || event.duration.is_some(), "stagger needs a duration");
    let Event { at, duration, stagger, every, .. } = *event;
    for (key, span) in [("at", at), ("duration", duration), ("stagger", stagger), ("every", every)]
    {
        ensure!(span.is_none_or(|span| span.0 <= MAX_TIMEOUT), "{key} exceeds 7d; lower it");
    }
    ensure!(event.every.is_none_or(|span| span.0 >= MIN_PERIOD), "every is below 50ms; raise it");
    Ok(())
}
