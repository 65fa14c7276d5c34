//! Fleets in which only nonces and answers travel, with 100 ms for each hop.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::peers::Remote;
use crate::wire::{Capabilities, Claim};
use crate::{Action, ConnectionInfo, Now, SigningKey};

const STEP: Duration = Duration::from_millis(100);
/// Liars are honest until then, so that routes pass through them.
const ATTACK_TIME: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Withhold,
    /// Passes answers on only in every fifth second.
    Select,
    /// Sends a new nonce to each peer in every step.
    Flood,
    /// Its paths have the maximum length, as if it had hashed each nonce that often.
    Pad,
}

struct Node {
    leases: Leases,
    peers: PeerTable,
    behavior: Behavior,
    received_bytes: usize,
    sent_bytes: usize,
}

/// The first nodes are the signers.
struct Fleet {
    keys: Vec<SigningKey>,
    nodes: Vec<Node>,
    time: Duration,
    signature_count: usize,
}

impl Fleet {
    fn new(signer_count: u8, links: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let keys = Vec::from_iter((0..signer_count).map(|it| SigningKey::from_secret(&[it; 32])));
        let (mut nodes, mut rng) = (Vec::new(), SmallRng::seed_from_u64(0));
        let capabilities = Capabilities { features: Features::LEASES, ..Capabilities::default() };
        let remote =
            Remote { address: ([192, 0, 2, 1], 1).into(), is_inbound: false, is_discovered: false };
        for (index, other) in links.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            nodes.resize_with(nodes.len().max(index + 1), || {
                let (mut leases, peers) = (Leases::new(rng.random()), PeerTable::default());
                leases.set_signers(&keys.iter().map(SigningKey::public_key).collect());
                Node { leases, peers, behavior: Behavior::Honest, received_bytes: 0, sent_bytes: 0 }
            });
            let (id, info) = (PeerId(other as u64), ConnectionInfo { capabilities, node_id: 0 });
            nodes[index].peers.add_peer(0.0, id, remote, (info, 0.2), Claim::default());
        }
        Self { keys, nodes, time: Duration::ZERO, signature_count: 0 }
    }

    /// Returns 1,000 followers and their signers, of which each dials `dial_count` random others.
    fn create_overlay(signer_count: u8, dial_count: usize) -> Self {
        let (count, mut rng) = (1000 + usize::from(signer_count), SmallRng::seed_from_u64(1));
        let dial = |it| (it % count, (it + rng.random_range(1..count)) % count);
        Self::new(signer_count, (0..count * dial_count).map(dial))
    }

    /// Returns the greatest age of an honest follower's last answered nonce in the next `seconds`.
    fn run_for(&mut self, seconds: u64) -> Duration {
        let mut max_age = Duration::ZERO;
        for _ in 0..10 * seconds {
            self.run_step();
            let followers = self.nodes[self.keys.len()..].iter();
            let honest = followers.filter(|node| node.behavior == Behavior::Honest);
            for route in honest.flat_map(|node| node.leases.routes.values()) {
                max_age = max_age.max(self.time - route.answered_at.unwrap_or_default());
            }
        }
        max_age
    }

    fn run_step(&mut self) {
        self.time += STEP;
        let clock = Clock::new(Now { monotonic: self.time, unix_seconds: 0 });
        let (mut messages, is_attack) = (Vec::new(), self.time > ATTACK_TIME);
        for (index, Node { leases, peers, behavior, .. }) in self.nodes.iter_mut().enumerate() {
            let key = self.keys.get(index);
            let nonce = leases.send_requests(&clock, key.map(SigningKey::public_key), peers);
            if let Some((key, nonce)) = key.zip(nonce) {
                let heartbeat = key.sign_heartbeat(<_>::default(), <_>::default(), <_>::default());
                leases.relay_answer(&key.sign_answer(heartbeat, nonce), None, peers);
                self.signature_count += 1;
            }
            for id in peers.keys().filter(|_| is_attack && *behavior == Behavior::Flood) {
                let nonce = blake3::hash(format!("{index} {:?}", self.time).as_bytes()).into();
                let signers = leases.routes.keys().copied().collect();
                messages.push((index, *id, Message::LeaseRequest { nonce, signers }));
            }
            while let Some(Action::Send { peer, mut message }) = peers.poll_action() {
                match (&mut message, *behavior) {
                    (Message::LeaseAnswer(_), Behavior::Withhold) if is_attack => continue,
                    (Message::LeaseAnswer(_), Behavior::Select)
                        if is_attack && !self.time.as_secs().is_multiple_of(5) =>
                    {
                        continue;
                    }
                    (Message::LeaseAnswer(answer), Behavior::Pad) if is_attack => {
                        answer.path.resize(LeaseAnswer::MAX_PATH_LENGTH, [0; 32]);
                    }
                    _ => {}
                }
                messages.push((index, peer, message));
            }
        }
        messages.into_iter().for_each(|(sender, id, it)| self.deliver_message(sender, id, &it));
    }

    fn deliver_message(&mut self, sender: usize, receiver: PeerId, message: &Message) {
        let (node, id) = (&mut self.nodes[receiver.0 as usize], PeerId(sender as u64));
        let frame_length = match message {
            Message::LeaseRequest { nonce, signers } => {
                node.leases.handle_request(id, *nonce, signers);
                41 + 32 * signers.len()
            }
            Message::LeaseAnswer(answer) => {
                if node.leases.find_new_nonce(answer).is_some() {
                    // To keep the tests quick, only a sample of the nodes verifies.
                    let is_checked = receiver.0 % 100 == 12 && !answer.path.contains(&[0; 32]);
                    assert!(!is_checked || answer.is_valid(), "{answer:?}");
                    node.leases.relay_answer(answer, Some(id), &mut node.peers);
                }
                294 + 32 * answer.path.len()
            }
            _ => unreachable!("{message:?}"),
        };
        node.received_bytes += frame_length;
        self.nodes[sender].sent_bytes += frame_length;
    }
}

#[test]
fn thousand_followers_cost_each_signer_two_signatures_a_second() {
    for (signer_count, dial_count) in [(3, 2), (3, 4), (3, 50), (16, 4)] {
        let mut fleet = Fleet::create_overlay(signer_count, dial_count);
        let start_age = fleet.run_for(20);
        fleet.signature_count = 0;
        fleet.nodes.iter_mut().for_each(|it| (it.received_bytes, it.sent_bytes) = (0, 0));
        let (max_age, signer_count) = (fleet.run_for(60), usize::from(signer_count));
        let signature_rate = fleet.signature_count as f64 / 60.0 / signer_count as f64;
        let inputs = fleet.nodes.iter().map(|node| node.received_bytes / 60);
        let (mean, max_input) =
            (inputs.clone().sum::<usize>() / inputs.len(), inputs.max().unwrap());
        let max_output = fleet.nodes.iter().map(|node| node.sent_bytes / 60).max().unwrap();
        println!(
            "{signer_count} signers, {} peers: {signature_rate:.1} signatures/s, mean {mean} B/s, \
             max {max_input} B/s in and {max_output} B/s out, max age {max_age:?} \
             ({start_age:?} at the start)",
            2 * dial_count
        );
        assert!(
            signature_rate <= 2.0 && mean < 1000 * signer_count && max_age < LEASE_DURATION / 2
        );
    }
}

#[test]
fn lease_holds_at_the_end_of_a_line_of_twenty_relays() {
    let mut fleet = Fleet::new(1, (0..21).map(|index| (index, index + 1)));
    let max_age = fleet.run_for(120);
    println!("all have a lease after {max_age:?}, later max age {:?}", fleet.run_for(60));
    assert!(max_age < LEASE_DURATION, "{max_age:?}");
}

#[test]
fn third_of_a_fleet_that_lies_ends_no_lease() {
    for behavior in [Behavior::Withhold, Behavior::Select, Behavior::Flood, Behavior::Pad] {
        let mut fleet = Fleet::create_overlay(3, 6);
        fleet.nodes[3..].iter_mut().step_by(3).for_each(|node| node.behavior = behavior);
        let max_age = fleet.run_for(80);
        println!("{behavior:?}: max age {max_age:?}");
        assert!(max_age < LEASE_DURATION);
    }
}

/// Node 3 reaches the signer through 200 liars, or on a longer honest path. It is the only peer of 20 others.
#[test]
fn one_honest_path_serves_a_relay_and_all_nodes_behind_it() {
    for behavior in [Behavior::Withhold, Behavior::Select, Behavior::Flood, Behavior::Pad] {
        let liars = (24..224).flat_map(|index| [(0, index), (index, 3)]);
        let clients = (4..24).map(|index| (3, index));
        let mut fleet =
            Fleet::new(1, liars.chain(clients).chain([(0, 1), (1, 2), (2, 224), (224, 3)]));
        fleet.nodes[24..224].iter_mut().for_each(|node| node.behavior = behavior);
        let max_age = fleet.run_for(120);
        println!("{behavior:?}: max age {max_age:?}");
        assert!(max_age < LEASE_DURATION);
    }
}

#[test]
fn answer_is_bound_to_its_nonce_its_path_and_its_heartbeat() {
    let (key, mut rng) = (SigningKey::from_secret(&[1; 32]), SmallRng::seed_from_u64(2));
    let [heartbeat, other] = [1, 2]
        .map(|it| key.sign_heartbeat(crate::BlockHash([it; 32]), <_>::default(), <_>::default()));
    for leaf_count in 1..40 {
        let leaves: Vec<Nonce> = (0..leaf_count).map(|_| rng.random()).collect();
        let (tree, index) = (NonceTree::new(leaves.clone()), rng.random_range(0..leaf_count));
        let answer = tree.extend_answer(&key.sign_answer(heartbeat, tree.get_root()), index);
        assert!(answer.is_valid() && answer.nonce == leaves[index]);
        let forgeries = [
            LeaseAnswer { nonce: rng.random(), ..answer.clone() },
            LeaseAnswer { heartbeat: other, ..answer.clone() },
            LeaseAnswer { path: vec![rng.random(); answer.path.len().max(1)], ..answer },
        ];
        assert!(!forgeries.iter().any(LeaseAnswer::is_valid));
    }
}
