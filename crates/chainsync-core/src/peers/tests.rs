//! Runs the connector against scripted addresses, on a virtual clock.

mod overlay;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::*;
use crate::wire::{Capabilities, Claim, Features};
use crate::{Action, Anchor, Config, DisconnectCause, PeerId, PeerState};

const BEHIND: Demand =
    Demand::Behind { commit_wait: 60.0, is_peer_limited: true, is_fed_by_relays: false };

fn create_address(index: u16) -> SocketAddr {
    let [first, second] = (index + (11 << 8)).to_be_bytes();
    ([first, second, 0, 1], 8333).into()
}

fn describe_close() -> DisconnectCause {
    DisconnectCause::Closed("refused".into())
}

struct Network {
    now: f64,
    config: Config,
    connector: Connector,
    peers: PeerTable,
    /// How a dial fails, if it does.
    answer_dial: fn(SocketAddr) -> Option<DisconnectCause>,
    /// The answer to every lookup.
    lookup_result: Result<Vec<SocketAddr>, String>,
    dial_times: BTreeMap<SocketAddr, Vec<f64>>,
    lookup_count: usize,
    has_checksums: bool,
    features: Features,
}

impl Network {
    fn new(config: Config) -> Self {
        Self {
            now: 0.0,
            connector: Connector::new(0.0, &config),
            config,
            peers: PeerTable::default(),
            answer_dial: |_| None,
            lookup_result: Ok((0..32).map(create_address).collect()),
            dial_times: BTreeMap::new(),
            lookup_count: 0,
            has_checksums: true,
            features: Features::default(),
        }
    }

    fn with_list(items: &[&str]) -> Self {
        Self::new(Config::new(Anchor::default(), items.iter().map(|it| it.to_string()).collect()))
    }

    fn with_seed() -> Self {
        let dns_seeds = vec!["seed.example:8333".into()];
        Self::new(Config { dns_seeds, ..Config::new(Anchor::default(), Vec::new()) })
    }

    fn disconnect(&mut self, id: PeerId, cause: &DisconnectCause) -> Option<SocketAddr> {
        let peer = self.peers.remove(&id);
        self.connector.handle_disconnect(self.now, (id, peer.as_ref()), cause, &mut self.peers)
    }

    /// Returns the `last_error` of the first address afterward.
    fn close_first_peer(&mut self, reason: &str) -> String {
        self.disconnect(*self.peers.keys().next().unwrap(), &DisconnectCause::closed(reason));
        self.connector.list_addresses().remove(0).1.last_error.unwrap()
    }

    fn add_peer(&mut self, id: PeerId, remote: Remote) {
        let capabilities = Capabilities {
            has_checksums: self.has_checksums,
            features: self.features,
            ..Default::default()
        };
        let link = link::Link::new(self.now, 0.1);
        self.peers.insert(id, Peer::new(self.now, remote, capabilities, link, Claim::default()));
    }

    fn handle_dial(&mut self, id: PeerId, address: SocketAddr) {
        self.dial_times.entry(address).or_default().push(self.now);
        if let Some(cause) = (self.answer_dial)(address) {
            self.disconnect(id, &cause);
        } else {
            let remote = self.connector.handle_handshake(self.now, id, 0.1).unwrap();
            self.add_peer(id, remote);
            self.connector.record_membership(
                self.now,
                id,
                self.peers[&id].capabilities().is_member(),
            );
            let first = (id.0 % 8) as u16 * 50;
            let addresses: Vec<_> = (first..first + 50).map(create_address).collect();
            self.connector.handle_addresses(id, &addresses);
        }
    }

    fn run_for(&mut self, seconds: u32, demand: Demand) {
        for _ in 0..seconds {
            self.now += 1.0;
            let position = SyncPosition {
                demand,
                member_demand: demand,
                committed_height: 0,
                tip_height: 0,
                download_rate: 0.0,
                head_sender: None,
                is_window_limited: false,
                link_rate: 0.0,
                is_holding: false,
                lacks_votes: false,
                has_majority: false,
            };
            self.connector.maintain_connections(self.now, &self.config, position, &mut self.peers);
            while let Some((id, cause)) = self.peers.poll_close() {
                self.connector.record_local_close(id);
                self.disconnect(id, &cause);
            }
            while let Some(action) = self.peers.poll_action() {
                match action {
                    Action::Dial { peer, address, .. } => self.handle_dial(peer, address),
                    Action::Resolve { name } => {
                        self.lookup_count += 1;
                        self.connector.handle_lookup(self.now, &name, self.lookup_result.clone());
                    }
                    Action::SaveAddresses(addresses) => self.config.saved_addresses = addresses,
                    _ => {}
                }
            }
        }
    }

    fn count_dials(&self) -> usize {
        self.dial_times.values().map(Vec::len).sum()
    }

    fn count_addresses(&self, state: PeerState) -> usize {
        self.connector.list_addresses().iter().filter(|(_, it)| it.state == state).count()
    }
}

#[test]
fn fresh_tip_costs_a_public_network_under_1000_connections_a_day() {
    let mut network = Network::with_seed();
    // Too few addresses accept to fill the slots, which is the worst case.
    network.answer_dial = |address| (address > create_address(9)).then(describe_close);
    network.run_for(86_400, Demand::FreshTip);
    assert_eq!((network.peers.len(), network.lookup_count), (10, 1));
    assert!((400..1000).contains(&network.count_dials()), "{}", network.count_dials());
}

#[test]
fn useless_discovered_addresses_back_off_to_minutes() {
    let mut network = Network::with_seed();
    network.run_for(3600, BEHIND);
    let intervals = network.dial_times.values().flat_map(|it| it.windows(2));
    let shortest = intervals.map(|pair| pair[1] - pair[0]).min_by(f64::total_cmp).unwrap();
    assert!(shortest >= 120.0, "{shortest}");
    assert_eq!(network.dial_times.len(), 400);
    assert!(network.count_dials() < 3600, "{}", network.count_dials());
}

#[test]
fn seed_lookups_and_reloads_keep_connections_and_bans() {
    let mut network = Network::with_seed();
    network.answer_dial = |address| (address > create_address(2)).then(describe_close);
    network.run_for(5, Demand::FreshTip);
    let banned = *network.peers.keys().next().unwrap();
    network.disconnect(banned, &DisconnectCause::Violation("bad header".into()));
    let expected: Vec<_> = network.peers.keys().copied().collect();
    for result in [Err("timeout".into()), Ok((500..532).map(create_address).collect())] {
        (network.lookup_result, network.lookup_count) = (result, 0);
        network.connector.set_addresses(network.now, &network.config);
        network.run_for(600, Demand::FreshTip);
        assert!(network.lookup_count > 0 && network.peers.keys().eq(&expected));
        assert_eq!((expected.len(), network.count_addresses(PeerState::Banned)), (2, 1));
    }
}

#[test]
fn saved_addresses_replace_the_seeds_after_a_restart() {
    let mut network = Network::with_seed();
    network.run_for(60, Demand::FreshTip);
    let mut network = Network::new(network.config);
    network.run_for(60, Demand::FreshTip);
    assert_eq!((network.peers.len(), network.lookup_count), (50, 0));
}

#[test]
fn listed_peers_turn_discovery_off() {
    let mut network = Network::with_seed();
    network.run_for(5, Demand::FreshTip);
    network.config.addresses = vec!["192.0.2.1:8333".into()];
    network.connector.set_addresses(network.now, &network.config);
    network.run_for(200, BEHIND);
    assert_eq!((network.peers.len(), network.lookup_count), (1, 1));
}

#[test]
fn name_stands_for_a_fleet_that_includes_this_node() {
    let mut network = Network::with_list(&["fleet.example:8333"]);
    network.answer_dial = |it| (it == create_address(3)).then_some(DisconnectCause::OwnAddress);
    network.run_for(500, Demand::FreshTip);
    assert_eq!((network.peers.len(), network.count_dials()), (31, 32));
    assert_eq!(network.count_addresses(PeerState::OwnAddress), 1);
    network.answer_dial = |_| None;
    network.run_for(200, Demand::FreshTip);
    assert_eq!(network.peers.len(), 32);
}

#[test]
fn own_site_gets_its_slots_although_it_is_resolved_after_the_first_dials() {
    let items = (0..90).map(|index| create_address(index).to_string()).collect();
    let config = Config { max_peers: 20, ..Config::new(Anchor::default(), items) };
    let mut network = Network::new(config);
    network.run_for(1, Demand::FreshTip);
    let sites = &mut network.config.sites;
    let site = (0..30).map(|index| sites.insert_range("east", create_address(index).ip().into()));
    let site = site.last();
    sites.set_own_site(site);
    network.run_for(2, Demand::FreshTip);
    let is_own_site = |peer: &&Peer| network.config.sites.is_own_site(peer.address().ip());
    assert_eq!((network.peers.values().filter(is_own_site).count(), network.peers.len()), (15, 20));
}

#[test]
fn challengers_beyond_the_slots_replace_no_other_peer() {
    let items = (0..20).map(|index| create_address(index).to_string()).collect();
    let mut network =
        Network::new(Config { max_peers: 4, ..Config::new(Anchor::default(), items) });
    network.run_for(1, Demand::FreshTip);
    let first_ids: Vec<_> = network.peers.keys().copied().collect();
    network.run_for(1, BEHIND);
    let ids: Vec<_> = network.peers.keys().copied().collect();
    assert_eq!((first_ids.len(), ids.len()), (4, 20));
    for id in ids.iter().filter(|id| !first_ids.contains(id)) {
        network.peers.get_mut(id).unwrap().set_challenging(true);
    }
    network.run_for(10, Demand::FreshTip);
    assert!(first_ids.iter().all(|id| network.peers.contains_key(id)));
}

#[test]
fn violation_bans_after_the_connection_closed() {
    let violation = DisconnectCause::Violation("bad body".into());
    let mut network = Network::with_list(&["192.0.2.1:8333"]);
    network.run_for(1, BEHIND);
    let outbound = *network.peers.keys().next().unwrap();
    let admit = |it: &mut Network| {
        it.connector.admit_inbound(it.now, create_address(1), false, &mut it.peers)
    };
    let inbound = admit(&mut network).unwrap();
    let remote = network.connector.handle_handshake(network.now, inbound, 0.1).unwrap();
    network.add_peer(inbound, remote);
    for id in [outbound, inbound] {
        assert_eq!(network.disconnect(id, &describe_close()), None);
        network.run_for(3, BEHIND);
        assert!(network.disconnect(id, &violation).is_some());
    }
    assert_eq!((network.count_dials(), network.peers.len()), (2, 0));
    let inbound = admit(&mut network).unwrap();
    assert!(!network.connector.confirm_admission(
        network.now,
        &network.config,
        (inbound, 0, false),
        &mut network.peers
    ));
    assert_eq!(network.count_addresses(PeerState::Banned), 1);
}

#[test]
fn input_without_a_valid_checksum_never_bans() {
    let corrupt = DisconnectCause::Corrupt("bad frame".into());
    let violation = DisconnectCause::Violation("wrong body".into());
    for (has_checksums, cause) in [(false, &violation), (false, &corrupt), (true, &corrupt)] {
        let mut network = Network { has_checksums, ..Network::with_list(&["192.0.2.1:8333"]) };
        // Whether the connection delivers, and whether the verdict follows its close.
        for (delivers, is_late) in
            [(false, false), (false, true), (true, false), (true, true)].repeat(5)
        {
            network.run_for(3, BEHIND);
            let id = *network.peers.keys().next().unwrap();
            if delivers {
                network.peers.get_mut(&id).unwrap().record_delivery(network.now);
            }
            if is_late {
                network.disconnect(id, &describe_close());
            }
            assert_eq!(network.disconnect(id, cause), None, "at {}", network.now);
            assert_eq!(network.count_addresses(PeerState::Banned), 0);
        }
    }
}

/// Returns a network that lists 60 members, and whose node is a signer if `is_signer`.
fn create_fleet_network(is_signer: bool, modify_config: impl FnOnce(&mut Config)) -> Network {
    let members = (1000..1060).map(|index| format!("native://{}", create_address(index)));
    let mut config = Config::new(Anchor::default(), members.collect());
    config.signing_key = is_signer.then(|| crate::SigningKey::from_secret(&[1; 32]));
    modify_config(&mut config);
    Network::new(config)
}

impl Network {
    fn list_non_members(&self) -> Vec<PeerId> {
        let peers = self.peers.iter().filter(|(_, it)| it.address() < create_address(1000));
        peers.map(|(id, _)| *id).collect()
    }

    /// Refuses every other peer for `seconds`, while the members deliver.
    fn interrupt_non_members(&mut self, seconds: u32) {
        self.answer_dial = |address| (address < create_address(1000)).then(describe_close);
        for id in self.list_non_members() {
            self.disconnect(id, &describe_close());
        }
        self.run_for(seconds, Demand::FreshTip);
        self.answer_dial = |_| None;
    }

    fn run_with_active_members(&mut self, seconds: u32) {
        for _ in 0..seconds {
            let members = self.peers.values_mut().filter(|it| it.address() >= create_address(1000));
            members.for_each(|peer| peer.record_delivery(self.now + 0.5));
            self.run_for(1, Demand::FreshTip);
        }
    }
}

#[test]
fn listed_source_or_bitcoin_peer_regains_its_slot_from_a_member() {
    // Whether they are sources, their number, max_peers, and the expected connections in all.
    for (is_source, count, max_peers, expected_count) in [
        (true, 2, 50, 50),
        (true, 2, 6, 6),
        (true, 2, 1, 3),
        (true, 40, 50, 66),
        (false, 1, 50, 50),
        (false, 13, 50, 50),
        (false, 1, 2, 2),
    ] {
        let mut network = create_fleet_network(is_source, |config| {
            config.max_peers = max_peers;
            let list = if is_source { &mut config.sources } else { &mut config.addresses };
            list.extend((0..count).map(|index| create_address(index).to_string()));
        });
        network.run_with_active_members(20);
        for outage_seconds in [1, 100] {
            network.interrupt_non_members(outage_seconds);
            network.run_with_active_members(17);
            let counts = (network.list_non_members().len(), network.peers.len());
            assert_eq!(counts, (count.into(), expected_count), "max_peers {max_peers}");
            let dial_count = network.count_dials();
            network.run_with_active_members(60);
            assert_eq!(network.count_dials(), dial_count, "max_peers {max_peers}");
        }
    }
}

#[test]
fn discovered_sources_regain_a_quarter_of_the_slots_from_members() {
    let mut network = create_fleet_network(true, |config| {
        (config.dns_seeds, config.discovery) = (vec!["seed.example:8333".into()], Some(true));
    });
    network.run_with_active_members(3600);
    assert!(network.list_non_members().len() >= 13);
    network.interrupt_non_members(1);
    network.run_with_active_members(3600);
    assert_eq!((network.list_non_members().len(), network.peers.len()), (13, 50));
}

fn answer_as_incompatible(_: SocketAddr) -> Option<DisconnectCause> {
    Some(DisconnectCause::Incompatible("HTTP/1.1 503".into()))
}

#[test]
fn incompatible_listed_address_is_dialed_within_seconds_once_it_is_needed() {
    for demand in [BEHIND, Demand::OverdueTip] {
        let mut network = Network::with_list(&["192.0.2.1:8333"]);
        network.answer_dial = answer_as_incompatible;
        network.run_for(30, Demand::FreshTip);
        assert_eq!(network.count_dials(), 1);
        network.run_for(10, demand);
        network.answer_dial = |_| None;
        network.run_for(2, demand);
        assert_eq!(network.peers.len(), 1);
    }
}

#[test]
fn corrected_scheme_or_newly_listed_address_ends_the_backoff() {
    let address = create_address(0).to_string();
    let cases = [
        (Network::with_list(&[&address]), format!("native://{address}")),
        (Network::with_seed(), address),
    ];
    for (mut network, item) in cases {
        network.answer_dial = answer_as_incompatible;
        network.run_for(5, Demand::FreshTip);
        (network.answer_dial, network.config.addresses) = (|_| None, vec![item]);
        network.connector.set_addresses(network.now, &network.config);
        network.run_for(1, Demand::FreshTip);
        assert_eq!(network.peers.len(), 1);
    }
}

#[test]
fn discovered_peers_return_soon_after_an_outage_of_any_length() {
    for (seconds, demand) in [(1, BEHIND), (3600, BEHIND), (600, Demand::OverdueTip)] {
        let mut network = Network::with_seed();
        let answer_dial = |address| (address > create_address(9)).then(describe_close);
        network.answer_dial = answer_dial;
        network.run_for(60, Demand::FreshTip);
        for id in network.peers.keys().copied().collect::<Vec<_>>() {
            network.disconnect(id, &describe_close());
        }
        network.answer_dial = |_| Some(describe_close());
        network.run_for(seconds, demand);
        network.answer_dial = answer_dial;
        network.dial_times.clear();
        network.run_for(3, demand);
        assert!(!network.peers.is_empty(), "outage of {seconds} s");
        network.run_for(12, demand);
        assert_eq!(network.dial_times.range(..=create_address(9)).count(), 10, "{seconds} s");
    }
}

#[test]
fn node_that_starts_during_an_outage_connects_soon_after_it() {
    let mut network = Network::with_seed();
    network.answer_dial = |_| Some(describe_close());
    network.run_for(10, BEHIND);
    network.answer_dial = |_| None;
    network.run_for(3, BEHIND);
    assert!(!network.peers.is_empty());
}

#[test]
fn failed_seed_lookup_is_repeated_within_seconds_only_without_peers() {
    let mut network = Network::with_seed();
    let result = std::mem::replace(&mut network.lookup_result, Err("timeout".into()));
    network.answer_dial = |address| (address > create_address(0)).then(describe_close);
    network.run_for(10, BEHIND);
    network.lookup_result = result;
    network.run_for(4, BEHIND);
    assert_eq!(network.peers.len(), 1);
    (network.lookup_result, network.lookup_count) = (Err("timeout".into()), 0);
    network.run_for(100, Demand::FreshTip);
    assert_eq!(network.lookup_count, 1);
}

#[test]
fn ban_holds_for_the_hour_although_the_node_gets_no_blocks() {
    for demand in [BEHIND, Demand::OverdueTip] {
        let mut network = Network::with_list(&["192.0.2.1:8333"]);
        network.run_for(10, demand);
        let id = *network.peers.keys().next().unwrap();
        let banned = network.disconnect(id, &DisconnectCause::Violation("wrong body".into()));
        network.run_for(3599, demand);
        network.connector.redial(
            network.now,
            &network.config,
            &[banned.unwrap()],
            &mut network.peers,
        );
        assert_eq!((network.count_dials(), network.count_addresses(PeerState::Banned)), (1, 1));
        network.run_for(1, demand);
        assert_eq!(network.count_dials(), 2);
    }
}

#[test]
fn close_right_after_the_handshake_names_the_host_limit() {
    let mut network = Network::with_list(&["192.0.2.1:8333"]);
    for (seconds, expected) in [(1, true), (10, false)] {
        network.run_for(seconds, BEHIND);
        let error = network.close_first_peer("closed by the peer");
        assert_eq!(error.contains("8 connections"), expected, "{error}");
    }
}

#[test]
fn host_limit_is_named_for_no_member_and_no_local_error() {
    for (is_member, reason, expected) in [
        (false, "Connection reset by peer (os error 104)", true),
        (false, "the memory budget has no room for unsent output", false),
        (true, "closed by the peer", false),
    ] {
        let mut network = Network::with_list(&["192.0.2.1:8333"]);
        network.features = if is_member { Features::MEMBERSHIP } else { Features::default() };
        network.run_for(1, BEHIND);
        let error = network.close_first_peer(reason);
        assert_eq!(error.ends_with("its fleet key"), expected, "{error}");
    }
}

#[test]
fn announcements_are_reserved_or_else_cut_to_the_lowest() {
    for (limit, expected_bytes, expected_height) in [(1 << 20, 30_720, 262_143), (1000, 0, 8191)] {
        let address = ([192, 0, 2, 1], 1).into();
        let remote = super::Remote { address, is_inbound: false, is_discovered: false };
        let (mut peer, budget) = (super::Peer::with_remote(0.0, remote), crate::Budget::new(limit));
        peer.add_announced(vec![10..=u64::MAX], 0);
        peer.reserve_announcements(&budget, 0);
        assert_eq!(
            (budget.used(), peer.announced().get_upper_bound()),
            (expected_bytes, expected_height)
        );
        assert!(peer.announced().count_heap_bytes() <= expected_bytes + 2048);
    }
}

#[test]
fn dead_addresses_do_not_delay_the_dial_of_a_lost_peer_at_a_fresh_tip() {
    let answers: [fn(_) -> _; 2] = [
        |address| (address > create_address(0)).then(describe_close),
        |address| (address > create_address(1)).then(describe_close),
    ];
    for (peer_count, answer_dial) in (1..).zip(answers) {
        let mut network = Network::with_seed();
        network.answer_dial = answer_dial;
        network.run_for(1000, Demand::FreshTip);
        network.disconnect(*network.peers.keys().next().unwrap(), &describe_close());
        network.run_for(4, Demand::FreshTip);
        assert_eq!(network.peers.len(), peer_count);
    }
}

#[test]
fn starved_node_finds_the_new_address_of_a_connected_name() {
    let mut network = Network::with_list(&["peer.example:8333"]);
    network.lookup_result = Ok(vec![create_address(0)]);
    network.run_for(5, Demand::FreshTip);
    network.lookup_result = Ok(vec![create_address(1)]);
    network.run_for(5, BEHIND);
    assert!(network.peers.values().any(|peer| peer.address() == create_address(1)));
}

#[test]
fn connected_address_expires_once_its_name_omits_it() {
    let mut network = Network::with_list(&["peer.example:8333"]);
    network.lookup_result = Ok(vec![create_address(0)]);
    network.run_for(5, Demand::FreshTip);
    network.lookup_result = Ok(vec![create_address(1)]);
    let addresses = [580, 100].map(|seconds| {
        network.run_for(seconds, Demand::FreshTip);
        network.peers.values().map(Peer::address).collect::<Vec<_>>()
    });
    assert_eq!(addresses, [vec![create_address(0), create_address(1)], vec![create_address(1)]]);
}

/// The first clock has stopped for two hours of pauses, and the name server fails afterward.
#[test]
fn next_connector_keeps_the_bans_and_the_resolved_addresses() {
    let mut previous = Network::with_list(&["peer.example:8333"]);
    previous.lookup_result = Ok(vec![create_address(0), create_address(1)]);
    previous.run_for(5, BEHIND);
    let admit_host = |it: &mut Network| {
        it.connector.admit_inbound(it.now, create_address(9), false, &mut it.peers).unwrap()
    };
    let inbound = admit_host(&mut previous);
    let remote = previous.connector.handle_handshake(previous.now, inbound, 0.1).unwrap();
    previous.add_peer(inbound, remote);
    for id in [*previous.peers.keys().next().unwrap(), inbound] {
        assert!(previous.disconnect(id, &DisconnectCause::Violation("bad body".into())).is_some());
    }
    let expected: Vec<_> = previous.peers.values().map(Peer::address).collect();

    let mut network = Network::new(previous.config);
    (network.now, network.lookup_result) = (previous.now + 7200.0, Err("SERVFAIL".into()));
    let history = previous.connector.take_history(previous.now, 7200.0);
    network.connector.restore_history(network.now, 0.0, history);
    let id = admit_host(&mut network);
    let (now, peers) = (network.now, &mut network.peers);
    assert!(!network.connector.confirm_admission(now, &network.config, (id, 0, false), peers));
    network.run_for(3000, BEHIND);
    assert_eq!(Vec::from_iter(network.dial_times.keys().copied()), expected);
    network.run_for(700, BEHIND);
    assert_eq!(network.peers.len(), 2);
}
