//! The slots of members, and the addresses that they name.

mod search;

use super::*;
use crate::wire::members::{MemberAddress, MemberList, Occupancy};
use crate::wire::{Message, ProtocolKind};

/// Returns a member that lists `count` others.
fn create_member(count: u16) -> Network {
    let items = (0..count).map(|index| create_address(index).to_string()).collect();
    let signers = [crate::SigningKey::from_secret(&[1; 32]).public_key()].into();
    let anchor = Anchor { signers, ..Anchor::default() };
    let config = Config { has_fleet_key: true, ..Config::new(anchor, items) };
    Network { features: Features::MEMBERSHIP, ..Network::new(config) }
}

impl Network {
    fn receive_members(
        &mut self,
        id: PeerId,
        occupancy: Occupancy,
        addresses: impl IntoIterator<Item = SocketAddr>,
    ) {
        let describe = |address| MemberAddress { address, protocol: ProtocolKind::Native };
        let others = addresses.into_iter().map(describe).collect();
        let list = MemberList { occupancy, own: None, others, archive: None };
        self.connector.handle_members(self.now, &self.config, (id, list), &mut self.peers);
    }

    fn list_ids(&self) -> Vec<PeerId> {
        self.peers.keys().copied().collect()
    }
}

#[test]
fn member_dials_twelve_of_1000_and_all_of_them_while_it_is_starved() {
    let mut network = create_member(1000);
    network.run_for(100, Demand::FreshTip);
    assert_eq!((network.count_dials(), network.peers.len()), (12, 12));
    network.run_for(1, BEHIND);
    assert_eq!(network.dial_times.len(), 1000);
    network.run_for(10, Demand::FreshTip);
    assert_eq!(network.peers.len(), 12);
}

/// Bug 7302: the addresses that waited for the end of a trial spent the burst of dials.
#[test]
fn starved_member_spends_its_dials_on_learned_addresses_after_their_first_trials() {
    let mut network = create_member(3);
    network.run_for(1, Demand::FreshTip);
    let id = network.list_ids()[0];
    network.receive_members(id, Occupancy::Vacant, (100..300).map(create_address));
    network.run_for(30, BEHIND);
    assert!(network.dial_times.len() >= 60, "{}", network.dial_times.len());
}

#[test]
fn listed_peers_without_the_key_get_the_ordinary_slots() {
    let mut network = Network { features: Features::empty(), ..create_member(100) };
    network.run_for(2, Demand::FreshTip);
    assert_eq!((network.count_dials(), network.peers.len()), (50, 50));
}

#[test]
fn own_site_gets_its_slots_although_it_is_resolved_after_the_first_dials() {
    let mut network = create_member(90);
    network.run_for(1, Demand::FreshTip);
    let sites = &mut network.config.sites;
    let site = (0..30).map(|index| sites.insert_range("east", create_address(index).ip().into()));
    let site = site.last();
    sites.set_own_site(site);
    network.run_for(2, Demand::FreshTip);
    let is_own_site = |peer: &&Peer| network.config.sites.is_own_site(peer.address().ip());
    assert_eq!((network.peers.values().filter(is_own_site).count(), network.peers.len()), (9, 12));
}

#[test]
fn dead_members_cost_under_one_dial_a_second() {
    let mut network = create_member(1000);
    network.answer_dial = |_| Some(describe_close());
    network.run_for(200, Demand::FreshTip);
    assert!((100..200).contains(&network.count_dials()), "{}", network.count_dials());
}

#[test]
fn listed_member_is_dialed_after_its_outage_although_others_have_the_slots() {
    let mut network = create_member(2);
    let answer_dial = network.answer_dial;
    network.answer_dial = |address| (address == create_address(0)).then(describe_close);
    network.run_for(1, Demand::FreshTip);
    let seed = network.list_ids()[0];
    network.receive_members(seed, Occupancy::Vacant, (2..34).map(create_address));
    network.run_for(60, Demand::FreshTip);
    assert_eq!(network.peers.len(), 12);
    network.answer_dial = answer_dial;
    let dial_counts = [0, 30, 100].map(|seconds| {
        network.run_for(seconds, Demand::FreshTip);
        network.count_dials()
    });
    assert_eq!(dial_counts.map(|it| it - dial_counts[0]), [0, 1, 1]);
    assert_eq!(network.peers.len(), 12);
}

#[test]
fn full_member_is_left_only_once_others_have_replaced_it() {
    let mut network = create_member(1);
    network.run_for(1, Demand::FreshTip);
    let seed = network.list_ids()[0];
    network.receive_members(seed, Occupancy::Full, []);
    network.run_for(30, Demand::FreshTip);
    assert_eq!(network.list_ids(), [seed]);
    network.receive_members(seed, Occupancy::Vacant, (1..33).map(create_address));
    network.run_for(30, Demand::FreshTip);
    assert!(!network.peers.contains_key(&seed));
    assert_eq!((network.peers.len(), network.count_dials()), (12, 13));
}

#[test]
fn starved_member_returns_to_those_that_refuse_it_under_once_a_second() {
    let mut network = create_member(300);
    for _ in 0..100 {
        network.run_for(1, Demand::OverdueTip);
        network
            .list_ids()
            .into_iter()
            .for_each(|id| network.receive_members(id, Occupancy::Refused, []));
    }
    assert!((350..400).contains(&network.count_dials()), "{}", network.count_dials());
}

/// A signer that sends only statements would otherwise count as idle.
#[test]
fn first_relay_of_a_signer_keeps_its_inbound_slot() {
    for is_first_relay in [false, true] {
        let config = Config { max_inbound_peers: 2, ..Config::new(Anchor::default(), Vec::new()) };
        let mut network = Network::new(config);
        for (index, now) in (0..).zip([0.0, 10.0, 21.0]) {
            let (connector, peers) = (&mut network.connector, &mut network.peers);
            let Some(id) = connector.admit_inbound(now, create_address(index), false, peers) else {
                continue;
            };
            let remote = connector.handle_handshake(now, id, 0.1).unwrap();
            network.now = now;
            network.add_peer(id, remote);
            network.peers.get_mut(&id).unwrap().is_first_relay = is_first_relay && index == 0;
        }
        let evicted = network.peers.poll_close().map(|(id, _)| id);
        assert_eq!(evicted, (!is_first_relay).then_some(PeerId(1)));
    }
}

#[test]
fn addresses_count_only_from_a_member_and_only_with_member_discovery() {
    for (features, learns_members, expected) in [
        (Features::MEMBERSHIP, true, 2),
        (Features::MEMBERSHIP, false, 1),
        (Features::empty(), true, 1),
    ] {
        let mut network = Network { features, ..create_member(1) };
        network.config.learns_members = learns_members;
        network.run_for(1, Demand::FreshTip);
        let unsafe_addresses =
            ["127.0.0.1:9333", "0.0.0.0:9333", "169.254.1.1:9333", "[ff02::1]:9333", "11.1.0.1:22"];
        let addresses = unsafe_addresses.map(|it| it.parse().unwrap());
        let addresses = addresses.into_iter().chain([create_address(1)]);
        network.receive_members(network.list_ids()[0], Occupancy::Vacant, addresses);
        network.run_for(5, Demand::FreshTip);
        assert_eq!(network.dial_times.len(), expected, "{features:?}, {learns_members}");
    }
}

#[test]
fn invented_addresses_of_one_member_displace_none_of_another() {
    let mut network = create_member(2);
    network.run_for(1, Demand::FreshTip);
    let ids = network.list_ids();
    network.receive_members(ids[0], Occupancy::Vacant, (2..12).map(create_address));
    for first in (100..5000).step_by(32) {
        network.receive_members(ids[1], Occupancy::Vacant, (first..first + 32).map(create_address));
    }
    network.answer_dial = |address| (address >= create_address(100)).then(describe_close);
    network.run_for(20, BEHIND);
    assert_eq!(network.dial_times.range(..create_address(100)).count(), 12);
    assert!(network.dial_times.len() <= 2 + 256, "{}", network.dial_times.len());
}

#[test]
fn learned_address_without_the_key_is_closed_and_forgotten() {
    let mut network = create_member(1);
    network.run_for(1, Demand::FreshTip);
    network.receive_members(network.list_ids()[0], Occupancy::Vacant, [create_address(1)]);
    network.features = Features::empty();
    network.run_for(60, BEHIND);
    assert_eq!((network.count_dials(), network.peers.len()), (2, 1));
}

impl Network {
    /// Admits a member that dials from `sender`.
    fn accept_member(&mut self, sender: SocketAddr) -> PeerId {
        let (now, connector, peers) = (self.now, &mut self.connector, &mut self.peers);
        let id = connector.admit_inbound(now, sender, false, peers).unwrap();
        assert!(connector.confirm_admission(now, &self.config, (id, id.0, true), peers));
        let remote = connector.handle_handshake(now, id, 0.1).unwrap();
        self.add_peer(id, remote);
        id
    }

    fn receive_own_address(&mut self, id: PeerId, address: SocketAddr) {
        let own = Some(MemberAddress { address, protocol: ProtocolKind::Native });
        let list =
            MemberList { occupancy: Occupancy::Vacant, own, others: Vec::new(), archive: None };
        self.connector.handle_members(self.now, &self.config, (id, list), &mut self.peers);
    }

    /// Returns the addresses that the node names to a new member.
    fn list_named_members(&mut self) -> Vec<SocketAddr> {
        let id = self.accept_member(create_address(9000));
        self.connector.greet_member(self.now, &self.config, id, &mut self.peers);
        let list = std::iter::from_fn(|| self.peers.poll_action()).find_map(|it| match it {
            Action::Send { peer, message: Message::Members(list) } if peer == id => Some(list),
            _ => None,
        });
        list.unwrap().others.into_iter().map(|it| it.address).collect()
    }
}

#[test]
fn member_that_claims_many_addresses_has_one_of_them_passed_on_and_saved() {
    for reconnects in [false, true] {
        let mut network = create_member(12);
        network.run_for(1, Demand::FreshTip);
        let mut id = network.accept_member(create_address(50));
        for index in 100..300 {
            network.receive_own_address(id, create_address(index));
            if reconnects {
                network.disconnect(id, &describe_close());
                id = network.accept_member(create_address(50));
            }
        }
        network.run_for(15, Demand::FreshTip);
        let counts = [network.list_named_members().len(), network.config.saved_addresses.len()];
        assert_eq!(counts, [12 + 1, 1], "reconnects = {reconnects}");
    }
}

#[test]
fn connected_members_behind_one_host_are_all_passed_on() {
    let mut network = create_member(12);
    network.run_for(1, Demand::FreshTip);
    for port in 2000..2005 {
        let address = SocketAddr::new(create_address(50).ip(), port);
        let id = network.accept_member(address);
        network.receive_own_address(id, address);
    }
    assert_eq!(network.list_named_members().len(), 12 + 5);
}

#[test]
fn member_cannot_withdraw_the_address_of_another() {
    let mut network = create_member(12);
    network.run_for(1, Demand::FreshTip);
    let [honest_id, liar_id] = [50, 51].map(|index| network.accept_member(create_address(index)));
    for (id, index) in [(honest_id, 50), (liar_id, 50), (liar_id, 51)] {
        network.receive_own_address(id, create_address(index));
    }
    assert!(network.list_named_members().contains(&create_address(50)));
}

#[test]
fn starved_member_first_dials_one_named_archive_for_each_dialed_member() {
    let mut network = create_member(1);
    network.run_for(1, Demand::FreshTip);
    let (seed, inbound_id) = (network.list_ids()[0], network.accept_member(create_address(50)));
    network.receive_members(inbound_id, Occupancy::Vacant, (100..400).map(create_address));
    for (id, index) in [(seed, 1000), (seed, 1001), (inbound_id, 1002)] {
        let archive =
            Some(MemberAddress { address: create_address(index), protocol: ProtocolKind::Native });
        let list =
            MemberList { occupancy: Occupancy::Vacant, own: None, others: Vec::new(), archive };
        network.connector.handle_members(
            network.now,
            &network.config,
            (id, list),
            &mut network.peers,
        );
    }
    network.run_for(1, BEHIND);
    let dialed = network.dial_times.range(create_address(1000)..).map(|(address, _)| *address);
    assert_eq!(Vec::from_iter(dialed), [create_address(1000)]);
}
