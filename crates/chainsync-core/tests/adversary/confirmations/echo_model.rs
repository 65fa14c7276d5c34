//! Runs a sidecar among a relay with a larger depth and peers that return all that it offers, over random
//! sequences of blocks, outages, restarts, reloads and wipes. `ECHO_MODEL_SEEDS=100..5000` runs other seeds.

use chainsync_core::CommitState;
use chainsync_core::Reload;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::harness::read_seeds;

const STEP_COUNT: usize = 40;
const INITIAL_HEIGHT: u64 = 100;
const RELAY_DEPTH: u64 = 60;
/// Exceeds the longest backoff of a dial, and a hold.
const CONVERGENCE_TIME: f64 = 100.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Relay,
    FullNode,
    /// A Bitcoin node that may be the full node of a dependent sidecar.
    Dependent,
    Client,
}

/// The node of each server of the harness, and whether that connection is inbound.
const SERVERS: [(Role, bool); 6] = [
    (Role::Relay, false),
    (Role::FullNode, false),
    (Role::Dependent, false),
    (Role::Relay, true),
    (Role::FullNode, true),
    (Role::Client, true),
];
/// The values of `peers`, as indexes of [`SERVERS`].
const PEER_LISTS: [&[usize]; 7] = [&[], &[0], &[1], &[2], &[0, 1], &[0, 2], &[1, 2]];

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// The relay gets this many blocks from the network.
    Extend(u64),
    /// The network replaces the last block.
    Reorg,
    /// The full node mines a block, if it has the network's tip.
    Mine,
    ToggleOutage(Role),
    Restart,
    Wipe,
    Reload(&'static [usize]),
    RestartWith(&'static [usize]),
}

struct Model {
    harness: Harness,
    peer_list: &'static [usize],
    /// Every chain that the network has had. The last is the current one.
    branches: Vec<Rc<Branch>>,
    /// The chain of each [`Role`], and whether it is reachable.
    nodes: [(Rc<Branch>, bool); 4],
    /// The highest block that the relay's limit or a mined block has confirmed.
    max_limit: u64,
    /// The seed and the operations so far.
    trace: Vec<String>,
}

impl Model {
    fn new(seed: u64, peer_list: &'static [usize]) -> Self {
        let branch = Branch::new(INITIAL_HEIGHT);
        let mut model = Self {
            harness: Harness::new(Settings::default(), &branch, Vec::new()),
            peer_list,
            nodes: [(); 4].map(|()| (branch.clone(), true)),
            branches: vec![branch],
            max_limit: INITIAL_HEIGHT - CONFIRMATION_DEPTH,
            trace: vec![format!("seed {seed} with peers {peer_list:?}")],
        };
        model.harness.servers = (0..SERVERS.len()).map(|it| model.create_server(it)).collect();
        model.restart_node(1);
        model
    }

    fn create_config(&self) -> Config {
        let addresses = self.peer_list.iter().map(|it| format!("192.0.2.255:{it}")).collect();
        Config { addresses, is_serving: true, ..create_config(0) }
    }

    fn create_server(&self, index: usize) -> Server {
        let (node, is_inbound) = SERVERS[index];
        let (branch, is_reachable) = &self.nodes[node as usize];
        let limit = (node == Role::Relay).then(|| create_synced_limit(branch, RELAY_DEPTH));
        let is_downstream = matches!(node, Role::FullNode | Role::Dependent);
        let round_trip = if *is_reachable { 0.2 } else { 1000.0 };
        let server =
            Server { is_own_full_node: node == Role::FullNode, ..Server::new(branch, 1e8) };
        Server { is_inbound, is_downstream, limit, round_trip, ..server }
    }

    fn restart_node(&mut self, header_count: u64) {
        self.harness.restart_node(self.create_config(), header_count);
        self.harness.coordinator.require_validation();
    }

    fn set_branch(&mut self, node: Role, branch: Rc<Branch>) {
        if node == Role::Relay {
            self.max_limit = self.max_limit.max(branch.get_tip_height() - RELAY_DEPTH);
        }
        self.nodes[node as usize].0 = branch;
        for index in (0..SERVERS.len()).filter(|it| SERVERS[*it].0 == node) {
            let server = self.create_server(index);
            let messages =
                [Some(Message::Claim(server.claim)), server.limit.map(Message::CommitLimit)];
            self.harness.servers[index] = server;
            messages.into_iter().flatten().for_each(|it| self.harness.send_message(index, it));
        }
    }

    /// Gives `node` the network's new chain, which has `added_count` blocks in place of `removed_count`.
    fn add_blocks(&mut self, node: Role, removed_count: u64, added_count: u64) {
        let fork_height = self.harness.honest.get_tip_height() - removed_count;
        let (tip_height, salt) = (fork_height + added_count, self.branches.len() as u64);
        let branch = self.harness.honest.create_fork(fork_height, tip_height, 1, salt);
        (self.harness.honest, self.harness.unix_seconds) = (branch.clone(), tip_height);
        self.branches.push(branch.clone());
        self.set_branch(node, branch);
    }

    fn has_network_tip(&self, node: Role) -> bool {
        self.nodes[node as usize].0.hashes.last() == self.harness.honest.hashes.last()
    }

    fn apply_operation(&mut self, operation: Operation) {
        self.trace.push(format!("{operation:?}"));
        let header_count = self.harness.get_status().main_tip.height + 1;
        match operation {
            Operation::Extend(count) => self.add_blocks(Role::Relay, 0, count),
            Operation::Reorg => self.add_blocks(Role::Relay, 1, 2),
            Operation::Mine if self.has_network_tip(Role::FullNode) => {
                self.add_blocks(Role::FullNode, 0, 1);
                self.max_limit = self.harness.honest.get_tip_height() - CONFIRMATION_DEPTH;
            }
            Operation::Mine => {}
            Operation::ToggleOutage(node) => {
                self.nodes[node as usize].1 ^= true;
                for index in (0..SERVERS.len()).filter(|it| SERVERS[*it].0 == node) {
                    self.harness.servers[index] = self.create_server(index);
                    self.harness.close_connections(index);
                }
            }
            Operation::Restart => self.restart_node(header_count),
            Operation::Wipe => {
                self.harness.record = CommitState::at_genesis(get_block(&self.branches[0], 0));
                self.restart_node(1);
            }
            Operation::Reload(peer_list) => {
                self.peer_list = peer_list;
                let Config { addresses, anchor, .. } = self.create_config();
                let (now, event) =
                    (self.harness.read_clocks(), Event::from(Reload::new(addresses, anchor)));
                self.harness.coordinator.handle_event(now, event).unwrap();
            }
            Operation::RestartWith(peer_list) => {
                self.peer_list = peer_list;
                self.restart_node(header_count);
            }
        }
    }

    /// Gives each connected node the blocks that the sidecar offers it.
    fn deliver_offers(&mut self) {
        let Claim { height, hash, .. } = self.harness.coordinator.get_claims().body_tip;
        let offered_tip = self.harness.get_status().offered_tip;
        for (index, (node, _)) in SERVERS.into_iter().enumerate() {
            let tip = match node {
                Role::FullNode => offered_tip,
                _ => BlockId { height, hash: hash.unwrap() },
            };
            if self.harness.find_peer(index).is_some()
                && tip.height > self.nodes[node as usize].0.get_tip_height()
            {
                let has_tip =
                    |it: &&Rc<Branch>| it.hashes.get(tip.height as usize) == Some(&tip.hash);
                let branch = self.branches.iter().find(has_tip).unwrap();
                self.set_branch(node, branch.create_fork(tip.height, 0, 1, 0));
            }
        }
    }

    fn run_for(&mut self, seconds: f64) {
        for _ in 0..(seconds * 10.0) as u64 {
            self.deliver_offers();
            let (branch, is_reachable) = &self.nodes[Role::FullNode as usize];
            if *is_reachable {
                let height = branch.get_tip_height().min(self.harness.get_status().main_tip.height);
                report_connected_block(&mut self.harness, get_block(branch, height));
            }
            self.harness.run_for(0.1);
            let Status { commit_limit, state, offered_tip, main_tip, .. } =
                self.harness.get_status();
            assert!(commit_limit <= self.max_limit, "limit {commit_limit} after {:?}", self.trace);
            assert!(
                state != SyncState::Synced || offered_tip.height + 16 >= main_tip.height,
                "synced with the offer {offered_tip:?} after {:?}",
                self.trace
            );
        }
    }

    /// Ends all outages. A block that the full node then mines must reach the other nodes and be confirmed.
    fn assert_mined_block_is_relayed(&mut self) {
        let nodes = [Role::Relay, Role::FullNode, Role::Dependent, Role::Client];
        for node in nodes {
            if !self.nodes[node as usize].1 {
                self.apply_operation(Operation::ToggleOutage(node));
            }
        }
        self.run_for(CONVERGENCE_TIME);
        if !self.has_network_tip(Role::FullNode) {
            return;
        }
        self.apply_operation(Operation::Mine);
        self.run_for(30.0);
        assert!(self.has_network_tip(Role::Client), "no relay after {:?}", self.trace);
        let depth = match self.peer_list {
            [0, ..] => RELAY_DEPTH,
            [] | [_] => CONFIRMATION_DEPTH,
            _ => return,
        };
        let (limit, height) =
            (self.harness.get_status().commit_limit, self.harness.honest.get_tip_height());
        assert!(
            limit >= height - depth,
            "limit {limit} at the tip {height} after {:?}",
            self.trace
        );
    }
}

/// A run has either wipes or changes of `peers`. After both, the node equals a new one whose only
/// source has the chain.
fn draw_operation(rng: &mut SmallRng, has_wipes: bool) -> Operation {
    let peer_list = PEER_LISTS.choose(rng).unwrap();
    match rng.random_range(0..12) {
        0 => Operation::Extend(rng.random_range(1..40)),
        1 => Operation::Extend(1),
        2 => Operation::Reorg,
        3..=4 => Operation::Mine,
        5..=8 => Operation::ToggleOutage(SERVERS.choose(rng).unwrap().0),
        9 => Operation::Restart,
        _ if has_wipes => Operation::Wipe,
        10 => Operation::Reload(peer_list),
        _ => Operation::RestartWith(peer_list),
    }
}

#[test]
fn echoes_confirm_nothing_and_mined_blocks_are_relayed() {
    for seed in read_seeds("ECHO_MODEL_SEEDS", 0..28) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut model = Model::new(seed, PEER_LISTS[seed as usize % PEER_LISTS.len()]);
        // Without blocks of the relay, the full node always has the tip.
        let (has_wipes, is_only_miner) = (seed % 2 == 0, rng.random_ratio(1, 4));
        for _ in 0..STEP_COUNT {
            model.apply_operation(match draw_operation(&mut rng, has_wipes) {
                Operation::Extend(_) | Operation::Reorg if is_only_miner => Operation::Mine,
                operation => operation,
            });
            let seconds = *[0.1, 1.0, 3.0, 8.0, 30.0].choose(&mut rng).unwrap();
            model.trace.push(format!("{seconds} s"));
            model.run_for(seconds);
        }
        model.assert_mined_block_is_relayed();
    }
}
