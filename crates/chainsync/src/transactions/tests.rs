use std::collections::BTreeSet;

use chainsync_bitcoin::{BitcoinChain, Preset};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const BUDGET: usize = 64 << 20;

pub(crate) fn create_relay() -> (TransactionRelay, Budget) {
    let (chain, budget) = (Arc::new(BitcoinChain::new(&Preset::BITCOIN)), Budget::new(BUDGET));
    (TransactionRelay::new(chain.clone(), &Memory::new(budget.clone(), &*chain)), budget)
}

fn build_capabilities(is_native: bool, is_member: bool) -> Capabilities {
    let mut features = Features::TRANSACTIONS;
    features.set(Features::MEMBERSHIP, is_member);
    Capabilities { features, answers_every_request: is_native, ..Capabilities::default() }
}

/// Returns a transaction with one input and `output_count` empty outputs, and its id.
fn build_transaction(number: u32, output_count: u16) -> (TransactionId, Vec<u8>) {
    assert!(output_count >= 0xfd);
    let (outputs, count) = (vec![0; 9 * usize::from(output_count)], output_count.to_le_bytes());
    let bytes =
        [&[0; 4][..], &[1], &[0; 41], &[0xfd], &count, &outputs, &number.to_le_bytes()].concat();
    (BitcoinChain::new(&Preset::BITCOIN).compute_transaction_id(&bytes).unwrap(), bytes)
}

fn split_transaction(bytes: &[u8]) -> Vec<TransactionMessage> {
    let count = bytes.len().div_ceil(MAX_TRANSACTION_PART_LENGTH);
    let parts = bytes.chunks(MAX_TRANSACTION_PART_LENGTH).enumerate();
    parts
        .map(|(index, part)| TransactionMessage::Part {
            bytes: part.into(),
            is_last: index + 1 == count,
        })
        .collect()
}

/// Members, whose `PeerId` is their index. Any other id is a Bitcoin peer that requests everything.
struct Fleet {
    relays: Vec<TransactionRelay>,
    now: Duration,
    /// The Bitcoin peer and the bytes of each transaction that has left the fleet.
    delivered: Vec<(u64, Vec<u8>)>,
}

impl Fleet {
    fn new(count: usize, links: &[(usize, usize)]) -> Self {
        let mut relays: Vec<_> = (0..count).map(|_| create_relay().0).collect();
        for (left, right) in links.iter().flat_map(|&(left, right)| [(left, right), (right, left)])
        {
            relays[left].add_peer(PeerId(right as u64), build_capabilities(true, true), false);
        }
        Self { relays, now: Duration::ZERO, delivered: Vec::new() }
    }

    fn add_bitcoin_peer(&mut self, index: usize, id: u64) {
        self.relays[index].add_peer(PeerId(id), build_capabilities(false, false), true);
    }

    fn run_for(&mut self, seconds: u32) {
        for index in (0..self.relays.len()).cycle().take(20 * seconds as usize * self.relays.len())
        {
            self.now += Duration::from_millis(if index == 0 { 50 } else { 0 });
            self.relays[index].handle_tick(self.now);
            while let Some((peer, command)) = self.relays[index].poll_command() {
                self.deliver_command(index, peer, command);
            }
        }
    }

    fn deliver_command(&mut self, index: usize, peer: PeerId, command: Command) {
        let (now, sender) = (self.now, PeerId(index as u64));
        match (self.relays.get_mut(peer.0 as usize), command) {
            (Some(relay), Command::Send(Message::Transaction(message))) => {
                relay.handle_message(now, sender, message);
            }
            (Some(relay), Command::SendTransaction(transaction)) => {
                for message in split_transaction(&transaction.0) {
                    assert_eq!(relay.handle_message(now, sender, message), 0);
                }
            }
            (None, Command::Send(Message::Transaction(TransactionMessage::Announce(ids)))) => {
                for id in ids {
                    self.relays[index].handle_message(now, peer, TransactionMessage::Request(id));
                }
            }
            (None, Command::SendTransaction(transaction)) => {
                self.delivered.push((peer.0, transaction.0.clone()))
            }
            (_, command) => panic!("{command:?}"),
        }
    }

    fn list_peer_counts(&self) -> Vec<usize> {
        self.relays.iter().map(TransactionRelay::count_routed_peers).collect()
    }
}

#[test]
fn withdrawn_transaction_is_not_sent_to_a_new_peer() {
    let mut fleet = Fleet::new(1, &[]);
    let [withdrawn, other] = [1, 2].map(|number| build_transaction(number, 300));
    for (id, bytes) in [withdrawn.clone(), other.clone()] {
        assert!(fleet.relays[0].submit_transaction(fleet.now, id, bytes));
    }
    fleet.relays[0].withdraw_transaction(withdrawn.0);
    fleet.add_bitcoin_peer(0, 100);
    fleet.relays[0].handle_message(
        fleet.now,
        PeerId(100),
        TransactionMessage::Request(withdrawn.0),
    );
    fleet.run_for(1);
    assert_eq!(fleet.delivered, [(100, other.1)]);
}

#[test]
fn transactions_cross_members_in_order_and_are_then_forgotten() {
    let mut fleet = Fleet::new(4, &[(0, 1), (1, 2), (2, 0), (2, 3)]);
    fleet.add_bitcoin_peer(3, 100);
    let transactions = [build_transaction(1, 44_000), build_transaction(2, 300)];
    for (id, bytes) in transactions.clone() {
        assert!(fleet.relays[0].submit_transaction(fleet.now, id, bytes));
    }
    fleet.run_for(31);
    assert!(fleet.delivered == transactions.map(|(_, bytes)| (100, bytes)));
    let count_used = |relay: &TransactionRelay| relay.own_share.used() + relay.member_share.used();
    assert_eq!(fleet.relays.iter().map(count_used).sum::<usize>(), 0);
}

#[test]
fn routes_in_a_circle_end_once_the_bitcoin_peer_is_gone() {
    let mut fleet = Fleet::new(3, &[(0, 1), (1, 2), (2, 0)]);
    fleet.add_bitcoin_peer(2, 100);
    fleet.run_for(1);
    assert_eq!(fleet.list_peer_counts(), [2, 2, 3]);
    fleet.relays[2].remove_peer(PeerId(100));
    fleet.run_for(1);
    assert_eq!(fleet.list_peer_counts(), [0, 0, 0]);
}

#[test]
fn lowest_fee_filter_reaches_every_member_and_can_rise_in_a_circle() {
    let mut fleet = Fleet::new(4, &[(0, 1), (1, 2), (2, 0), (2, 3)]);
    (100..102).for_each(|id| fleet.add_bitcoin_peer(3, id));
    for (peer, min_fee_rate, expected) in [(100, 1000, 0), (101, 5000, 1000), (100, 9000, 5000)] {
        let route = TransactionMessage::Route { hop_count: Some(0), min_fee_rate };
        fleet.relays[3].handle_message(fleet.now, PeerId(peer), route);
        fleet.run_for(1);
        assert!(fleet.relays.iter().all(|relay| relay.find_min_fee_rate() == Some(expected)));
    }
}

#[test]
fn member_that_announces_ids_is_asked_only_for_unknown_ones() {
    let ((mut relay, _), (id, bytes)) = (create_relay(), build_transaction(1, 300));
    relay.add_peer(PeerId(1), build_capabilities(true, true), false);
    relay.submit_transaction(Duration::ZERO, id, bytes);
    relay.handle_message(
        Duration::ZERO,
        PeerId(1),
        TransactionMessage::Announce(vec![id, [7; 32]]),
    );
    let expected = Message::Transaction(TransactionMessage::Request([7; 32]));
    assert!(matches!(relay.poll_command(), Some((_, Command::Send(it))) if it == expected));
    assert!(relay.poll_command().is_none());
}

#[test]
fn unvalidated_transaction_reaches_few_bitcoin_peers_and_an_own_one_all() {
    let mut fleet = Fleet::new(2, &[(0, 1)]);
    (100..150).for_each(|id| fleet.add_bitcoin_peer(1, id));
    fleet.run_for(60);
    for (index, expected) in [(0, MAX_EXIT_COUNT), (1, 50)] {
        let (id, bytes) = build_transaction(index as u32, 300);
        fleet.relays[index].submit_transaction(fleet.now, id, bytes);
        fleet.run_for(1);
        assert_eq!(std::mem::take(&mut fleet.delivered).len(), expected);
    }
}

#[test]
fn strangers_are_no_route_and_get_nothing() {
    let ((mut relay, _), (id, bytes)) = (create_relay(), build_transaction(1, 300));
    relay.submit_transaction(Duration::ZERO, id, bytes);
    for (peer, is_native, is_outbound) in [(1, true, true), (2, true, false), (3, false, false)] {
        relay.add_peer(PeerId(peer), build_capabilities(is_native, false), is_outbound);
        for message in [
            TransactionMessage::Route { hop_count: Some(0), min_fee_rate: 0 },
            TransactionMessage::Request(id),
        ] {
            assert_eq!(relay.handle_message(Duration::ZERO, PeerId(peer), message), MESSAGE_BYTES);
        }
    }
    relay.handle_tick(Duration::ZERO);
    assert!(relay.count_routed_peers() == 0 && relay.poll_command().is_none());
}

#[test]
fn random_input_of_a_member_stays_within_its_share_and_the_rest_is_waste() {
    let ((mut relay, budget), mut rng) = (create_relay(), StdRng::seed_from_u64(1));
    relay.add_peer(PeerId(1), build_capabilities(true, true), false);
    let (mut sent_bytes, mut wasted_bytes) = (0, 0);
    for number in 0..3000 {
        let (_, mut bytes) = build_transaction(number, rng.random_range(253..2000));
        if rng.random_bool(0.3) {
            bytes = chainsync_core::codec_harness::mutate_bytes(&bytes, &mut rng);
        }
        for message in split_transaction(&bytes).into_iter().filter(|_| rng.random_bool(0.98)) {
            let TransactionMessage::Part { bytes, .. } = &message else { unreachable!() };
            sent_bytes += bytes.len();
            wasted_bytes += relay.handle_message(Duration::ZERO, PeerId(1), message);
        }
        let held: usize = relay.entries.values().map(|entry| entry.transaction.0.capacity()).sum();
        assert!(held <= budget.used() && budget.used() <= MAX_SOURCE_BYTES);
    }
    assert!(sent_bytes > 5 * MAX_SOURCE_BYTES && wasted_bytes + MAX_SOURCE_BYTES >= sent_bytes);
    assert!(budget.peak() > MAX_SOURCE_BYTES / 10 * 9);
    assert!(relay.has_capacity(400_000) && relay.member_share.available() >= MAX_SOURCE_BYTES);
}

/// A member cannot tell a peer that has a transaction from one that ignores or discards it.
#[test]
fn forwarded_transaction_reaches_every_bitcoin_peer_in_turn() {
    let mut fleet = Fleet::new(2, &[(0, 1)]);
    for ids in [100..104, 104..112] {
        ids.for_each(|id| fleet.add_bitcoin_peer(1, id));
        fleet.run_for(30);
    }
    let (id, bytes) = build_transaction(1, 300);
    let receiver_counts = [(); 3].map(|()| {
        fleet.relays[0].submit_transaction(fleet.now, id, bytes.clone());
        fleet.run_for(60);
        BTreeSet::from_iter(fleet.delivered.iter().map(|(peer, _)| *peer)).len()
    });
    assert_eq!(receiver_counts, [7, 10, 12]);
}

/// The sender reports a low fee only if the advertised filter excludes it.
#[test]
fn each_forwarded_transaction_reaches_the_peer_with_the_advertised_fee_filter() {
    let mut fleet = Fleet::new(2, &[(0, 1)]);
    (100..150).for_each(|id| fleet.add_bitcoin_peer(1, id));
    fleet.run_for(30);
    let cheapest = *fleet.relays[1].exit_candidates.back().unwrap();
    for id in (100..150).map(PeerId) {
        let min_fee_rate = if id == cheapest { 100 } else { 5000 };
        let route = TransactionMessage::Route { hop_count: Some(0), min_fee_rate };
        fleet.relays[1].handle_message(fleet.now, id, route);
    }
    let mut receivers = BTreeSet::new();
    for number in 0..4 {
        let (id, bytes) = build_transaction(number, 300);
        fleet.relays[0].submit_transaction(fleet.now, id, bytes);
        fleet.run_for(60);
        assert_eq!(fleet.relays[0].find_min_fee_rate(), Some(100));
        assert!(fleet.delivered.iter().any(|(peer, _)| *peer == cheapest.0), "{number}");
        receivers.extend(fleet.delivered.drain(..).map(|(peer, _)| peer));
    }
    assert_eq!(receivers.len(), MAX_EXIT_COUNT + 4 * 3, "the rotation goes on");
}

#[test]
fn invalid_transactions_of_a_member_cost_one_bitcoin_peer_in_each_interval() {
    let mut fleet = Fleet::new(2, &[(0, 1)]);
    (100..150).for_each(|id| fleet.add_bitcoin_peer(1, id));
    fleet.run_for(60);
    for number in 0..30 {
        let (id, bytes) = build_transaction(number, 300);
        fleet.relays[0].submit_transaction(fleet.now, id, bytes);
        fleet.run_for(1);
        fleet.delivered.drain(..).for_each(|(peer, _)| fleet.relays[1].remove_peer(PeerId(peer)));
    }
    assert_eq!(fleet.relays[1].count_routed_peers(), 1 + 50 - MAX_EXIT_COUNT - 30 / 5);
}

/// Returns `transaction` with a witness of one byte, which its id does not cover.
fn add_witness(transaction: &[u8], witness: u8) -> Vec<u8> {
    let (content, lock_time) = transaction[4..].split_last_chunk::<4>().unwrap();
    [&transaction[..4], &[0, 1], content, &[1, 1, witness], lock_time].concat()
}

#[test]
fn copy_with_another_witness_does_not_hide_a_transaction() {
    let (id, stripped) = build_transaction(1, 300);
    let [signed, altered] = [1, 2].map(|witness| add_witness(&stripped, witness));
    for (valid, forged) in [(&signed, &altered), (&signed, &stripped), (&stripped, &altered)] {
        let mut fleet = Fleet::new(4, &[(0, 2), (1, 2), (2, 3)]);
        fleet.add_bitcoin_peer(3, 100);
        for (index, bytes) in [(1, forged), (0, valid)] {
            fleet.relays[index].submit_transaction(fleet.now, id, bytes.clone());
            fleet.run_for(1);
        }
        assert!(fleet.delivered.contains(&(100, valid.clone())));
    }
}

/// A full node requests an id once, however often it is announced before the reply.
#[test]
fn bitcoin_peer_that_got_one_copy_is_offered_the_other_also_after_a_reconnect() {
    let (id, stripped) = build_transaction(1, 300);
    let copies = [1, 2].map(|witness| add_witness(&stripped, witness));
    for peers in [[100, 100], [100, 101]] {
        let mut fleet = Fleet::new(3, &[(0, 2), (1, 2)]);
        fleet.add_bitcoin_peer(2, 100);
        for (index, copy) in copies.iter().enumerate() {
            for message in split_transaction(copy) {
                fleet.relays[2].handle_message(fleet.now, PeerId(index as u64), message);
            }
        }
        for peer in peers {
            if peer == 101 {
                fleet.relays[2].remove_peer(PeerId(100));
                fleet.add_bitcoin_peer(2, 101);
            }
            fleet.now += EXIT_INTERVAL;
            let gateway = &mut fleet.relays[2];
            gateway.handle_tick(fleet.now);
            assert!(gateway.commands.drain(..).any(|(receiver, _)| receiver == PeerId(peer)));
            gateway.handle_message(fleet.now, PeerId(peer), TransactionMessage::Request(id));
            let (receiver, command) = gateway.poll_command().unwrap();
            fleet.deliver_command(2, receiver, command);
        }
        let delivered = BTreeSet::from_iter(fleet.delivered.into_iter().map(|(_, bytes)| bytes));
        assert!(delivered == BTreeSet::from(copies.clone()));
    }
}

#[test]
fn members_that_request_first_do_not_keep_a_transaction_from_the_network() {
    for gateway_index in [0, 150] {
        let mut fleet = Fleet::new(151, &Vec::from_iter((1..=150).map(|index| (0, index))));
        fleet.add_bitcoin_peer(gateway_index, 1000);
        fleet.run_for(1);
        let (id, bytes) = build_transaction(1, 300);
        fleet.relays[0].submit_transaction(fleet.now, id, bytes);
        fleet.run_for(1);
        assert_eq!(fleet.delivered.len(), 1, "{gateway_index}");
    }
}

#[test]
fn requested_transactions_that_do_not_fit_are_waste_only_beyond_what_a_member_can_hold() {
    for (count, is_waste_expected) in [(120, false), (200, true)] {
        let ((mut relay, _), now) = (create_relay(), MEMBER_HOLD_TIME);
        relay.add_peer(PeerId(1), build_capabilities(true, true), false);
        let (ids, transactions): (Vec<_>, Vec<_>) =
            (0..count).map(|it| build_transaction(it, 10_000)).unzip();
        relay.handle_message(now, PeerId(1), TransactionMessage::Announce(ids));
        let parts = transactions.iter().flat_map(|bytes| split_transaction(bytes));
        let wasted_bytes: usize =
            parts.map(|part| relay.handle_message(now, PeerId(1), part)).sum();
        assert_eq!(wasted_bytes > 0, is_waste_expected, "{count}: {wasted_bytes}");
    }
}
