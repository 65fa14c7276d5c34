//! One node and its scripted peers, described in the scenario format.

use std::sync::Arc;
use std::time::Duration;

use chainsync_core::{PeerState, Status, SyncState};
use chainsync_sim::scenario::create_setup;
use chainsync_sim::{Fault, HostId, NodeFault, NodeMetrics, Setup, Violation, World};
use chainsync_testbed::chain::BlockTree;
use chainsync_testbed::scenario::{Plan, Scenario};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(900);

pub(crate) const PROTOCOLS: [&str; 2] = ["native", "bitcoin"];

/// Builds a scenario from the keys of its `[chain]` and `[node]` tables, and of each peer group.
pub(crate) fn build_scenario(chain: &str, node: &str, groups: &[&str]) -> Scenario {
    let describe_group = |(index, group)| {
        format!("{{ name = 'group{index}', latency = ['10ms', '80ms'], {group} }}")
    };
    let groups: Vec<_> = groups.iter().enumerate().map(describe_group).collect();
    let text =
        format!("chain = {{ {chain} }}\nnode = {{ {node} }}\npeers = [{}]", groups.join(", "));
    toml::from_str(&text).unwrap()
}

/// Returns the keys of a chain of equal bodies with a confirmation depth of 10.
pub(crate) fn describe_chain(protocol: &str, blocks: u64, body_size: &str) -> String {
    format!(
        "protocol = '{protocol}', blocks = {blocks}, confirmation_depth = 10, \
         body_size = {{ distribution = 'fixed', mean = '{body_size}' }}"
    )
}

/// Makes the nodes act as if most of their sources confirmed each block that one of them confirms.
pub(crate) fn assume_majority(setup: &mut Setup) {
    setup.nodes.iter_mut().for_each(|(settings, _)| settings.config.assumes_majority = true);
}

/// Makes the nodes wait for a majority, also with `ASSUME_MAJORITY`.
fn await_majority(setup: &mut Setup) {
    setup.nodes.iter_mut().for_each(|(settings, _)| settings.config.assumes_majority = false);
}

/// The setups of a test whose honest peers are no majority: without that wait, and with it.
pub(crate) const MAJORITY_MODES: [fn(&mut Setup); 2] = [assume_majority, await_majority];

/// Every rule of the simulator is checked after every step.
pub(crate) struct Fixture {
    pub world: World,
    pub tree: Arc<BlockTree>,
    pub node_host: HostId,
}

impl Fixture {
    pub(crate) fn new(chain: &str, node: &str, groups: &[&str]) -> Self {
        Self::with_setup(chain, node, groups, |_| {})
    }

    pub(crate) fn with_setup(
        chain: &str,
        node: &str,
        groups: &[&str],
        change: impl FnOnce(&mut Setup),
    ) -> Self {
        Self::with_events(chain, node, groups, "", change)
    }

    /// `events` are not injected. They only plan the branches of [`Fault::SetReorgCount`].
    pub(crate) fn with_events(
        chain: &str,
        node: &str,
        groups: &[&str],
        events: &str,
        change: impl FnOnce(&mut Setup),
    ) -> Self {
        let events = format!("[{events}]").parse::<toml::Value>().unwrap().try_into().unwrap();
        let plan = Plan::new(Scenario { events, ..build_scenario(chain, node, groups) }).unwrap();
        let mut setup = create_setup(&plan, Duration::from_millis(10)).unwrap();
        setup.checks_every_step = true;
        if std::env::var_os("ASSUME_MAJORITY").is_some() {
            assume_majority(&mut setup);
        }
        change(&mut setup);
        Self { tree: setup.tree.clone(), node_host: setup.peers.len(), world: World::new(setup) }
    }

    /// Runs `scenario` as `run_scenario` does, but the caller decides when a commit is due.
    pub(crate) fn from_scenario(scenario: Scenario, step: Duration) -> Self {
        let setup = create_setup(&Plan::new(scenario).unwrap(), step).unwrap();
        Self { tree: setup.tree.clone(), node_host: setup.peers.len(), world: World::new(setup) }
    }

    pub(crate) fn status(&self) -> &Status {
        self.world.nodes()[0].status().expect("the node has started")
    }

    pub(crate) fn metrics(&self) -> &NodeMetrics {
        self.world.nodes()[0].metrics()
    }

    pub(crate) fn get_stall_code(&self) -> Option<&'static str> {
        self.status().stall_reason.as_ref().map(|reason| reason.code())
    }

    pub(crate) fn apply_fault(&mut self, host: HostId, fault: Fault) {
        self.world.apply_fault(host, fault).unwrap();
    }

    pub(crate) fn apply_node_fault(&mut self, fault: NodeFault) {
        self.apply_fault(self.node_host, Fault::Node(fault));
    }

    pub(crate) fn run_for(&mut self, seconds: f64) {
        self.world.run_until(self.world.now() + Duration::from_secs_f64(seconds)).unwrap();
    }

    /// Runs until `height` is committed, with the progress promise in force. Returns the seconds
    /// that this took.
    pub(crate) fn run_to_height(&mut self, height: u64) -> f64 {
        self.try_run_to_height(height).unwrap()
    }

    pub(crate) fn try_run_to_height(&mut self, height: u64) -> Result<f64, Violation> {
        let start = self.world.now();
        self.world.nodes_mut()[0].set_due_height(height);
        while self.world.nodes()[0].get_committed().height < height {
            assert!(self.world.now() < start + TIMEOUT, "{:?}", self.status());
            self.world.run_until(self.world.now() + POLL_INTERVAL)?;
        }
        Ok((self.world.now() - start).as_secs_f64())
    }

    /// Runs until the final tip is confirmed, and then expects `synced`. Returns the seconds until
    /// the last commit.
    pub(crate) fn run_to_tip(&mut self) -> f64 {
        let chain = &self.tree.plan().chain;
        let seconds = self.run_to_height(chain.compute_final_height() - chain.confirmation_depth);
        self.run_for(5.0);
        assert_eq!(self.status().state, SyncState::Synced, "{:?}", self.status());
        seconds
    }

    /// Bytes of all bodies of the honest chain.
    pub(crate) fn count_chain_bytes(&self) -> u64 {
        let branch = &self.tree.honest_branches()[0];
        branch.get_total_body_bytes(branch.tip_height())
    }

    pub(crate) fn list_banned_hosts(&self) -> Vec<HostId> {
        let peers = self.world.get_peers(0);
        let is_banned = |host: &HostId| {
            let address = chainsync_sim::create_address(*host).to_string();
            peers.iter().any(|peer| peer.address == address && peer.state == PeerState::Banned)
        };
        (0..self.node_host).filter(is_banned).collect()
    }

    #[track_caller]
    pub(crate) fn assert_no_disconnects(&self) {
        for peer in self.world.get_peers(0) {
            assert_eq!((peer.state, peer.last_error), (PeerState::Connected, None));
        }
    }

    #[track_caller]
    pub(crate) fn assert_gaps_below(&self, seconds: u64) {
        let NodeMetrics { first_commit_at, max_commit_gap, .. } = *self.metrics();
        let gap = max_commit_gap.max(first_commit_at.unwrap());
        assert!(gap < Duration::from_secs(seconds), "{:?}", self.metrics());
    }
}
