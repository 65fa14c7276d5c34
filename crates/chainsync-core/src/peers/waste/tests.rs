use std::net::Ipv4Addr;

use super::*;
use crate::ConnectionInfo;
use crate::peers::Remote;
use crate::wire::{Capabilities, Claim, Features, Message, PayloadKind};

const STEP: Seconds = 0.1;
/// 100 Mbit/s.
const LINK_RATE: f64 = 12.5e6;

/// A ledger whose node downloads at `rate`.
struct Fixture {
    ledger: WasteLedger,
    peers: PeerTable,
    now: Seconds,
    rate: f64,
    link_rate: f64,
    commit_wait: Seconds,
    head_sender: Option<PeerId>,
    is_peer_limited: bool,
    is_window_limited: bool,
    last_id: u64,
}

fn create_outbound(host: u8) -> Owner {
    Owner::Outbound(([192, 0, 2, host], 9333).into())
}

fn create_inbound(host: u8) -> Owner {
    Owner::InboundHost([192, 0, 2, host].into())
}

impl Fixture {
    fn new() -> Self {
        let (ledger, peers) = (WasteLedger::new(0.0), PeerTable::default());
        let mut fixture = Self {
            ledger,
            peers,
            now: 0.0,
            rate: LINK_RATE,
            link_rate: LINK_RATE,
            commit_wait: 0.0,
            head_sender: None,
            is_peer_limited: false,
            is_window_limited: false,
            last_id: 0,
        };
        fixture.advance(10.0);
        fixture
    }

    fn connect(&mut self, owner: Owner, is_member: bool) -> PeerId {
        self.connect_node(owner, is_member, self.last_id + 1)
    }

    fn connect_node(&mut self, owner: Owner, is_member: bool, node_id: u64) -> PeerId {
        self.last_id += 1;
        let (id, address) = (PeerId(self.last_id), (Ipv4Addr::LOCALHOST, 1).into());
        let is_inbound = !matches!(owner, Owner::Outbound(_));
        let remote = Remote { address, is_inbound, is_discovered: false };
        let features = if is_member { Features::MEMBERSHIP } else { Features::empty() };
        let capabilities = Capabilities { features, ..Capabilities::default() };
        let info = ConnectionInfo { capabilities, node_id };
        self.ledger.add_connection(id, owner);
        self.peers.add_peer(self.now, id, remote, (info, 0.01), Claim::default());
        self.ledger.update_peer(id, &mut self.peers);
        id
    }

    fn disconnect(&mut self, id: PeerId) {
        self.peers.get_mut(&id).unwrap().link_mut().handle_close();
        self.ledger.update_peer(id, &mut self.peers);
        self.ledger.remove_connection(id);
        self.peers.remove(&id);
    }

    fn advance(&mut self, duration: Seconds) {
        for _ in 0..(duration / STEP).round() as usize {
            self.now += STEP;
            let position = SyncPosition {
                is_holding: false,
                lacks_votes: false,
                has_majority: false,
                member_demand: Demand::FreshTip,
                demand: Demand::Behind {
                    commit_wait: self.commit_wait,
                    is_peer_limited: self.is_peer_limited,
                    is_fed_by_relays: false,
                },
                committed_height: 0,
                tip_height: 0,
                download_rate: self.rate,
                link_rate: self.link_rate,
                head_sender: self.head_sender,
                is_window_limited: self.is_window_limited,
            };
            self.ledger.update_accounts(self.now, position, &mut self.peers);
        }
    }

    fn charge(&mut self, id: PeerId, kind: WasteKind, bytes: f64) {
        self.ledger.charge_waste(self.now, id, (kind, bytes), &mut self.peers);
        while let Some((id, _)) = self.peers.poll_close() {
            self.disconnect(id);
        }
    }

    /// Sends `received` bytes of a body of 1 MB.
    fn send_body(&mut self, id: PeerId, received: usize) {
        let link = self.peers.get_mut(&id).unwrap().link_mut();
        let request = link.push(self.now, Some(PayloadKind::Bodies), 1_000_000);
        link.handle_progress(self.now, request, received, 1_000_000);
        self.ledger.update_peer(id, &mut self.peers);
    }

    /// Lets each of `ids` send `rate` unrequested bytes per second for a minute. Returns how many
    /// stay connected.
    fn count_survivors(&mut self, ids: &[PeerId], rate: f64) -> usize {
        for _ in 0..600 {
            ids.iter().for_each(|id| self.charge(*id, WasteKind::Unrequested, rate * STEP));
            self.advance(STEP);
        }
        ids.iter().filter(|id| self.peers.contains_key(id)).count()
    }
}

#[test]
fn handshakes_of_penalized_hosts_do_not_grow_with_a_fast_link() {
    let mut fixture = Fixture::new();
    (fixture.rate, fixture.link_rate) = (10.0 * LINK_RATE, 10.0 * LINK_RATE);
    fixture.advance(10.0);
    let hosts: Vec<_> = (0..16).map(create_inbound).collect();
    for &host in &hosts {
        let id = fixture.connect(host, false);
        fixture.charge(id, WasteKind::Unrequested, 1e6);
    }
    let mut handshake_count = 0;
    for _ in 0..100 {
        fixture.advance(STEP);
        for &host in &hosts {
            if fixture.ledger.allows_handshake(fixture.now, host) {
                fixture.ledger.pause_handshakes(fixture.now, host);
                handshake_count += 1;
            }
        }
    }
    assert!((30..=45).contains(&handshake_count), "{handshake_count} in 10 s");
}

#[test]
fn flooders_that_reconnect_whenever_they_may_get_under_one_percent_of_the_link() {
    for create_owner in [create_outbound, create_inbound] {
        let (mut fixture, mut flood_count) = (Fixture::new(), 0.0);
        for _ in 0..6000 {
            for owner in (0..16).map(create_owner) {
                if fixture.ledger.allows_connection(fixture.now, owner, false) {
                    let id = fixture.connect(owner, false);
                    fixture.send_body(id, 1_000_000);
                    fixture.charge(id, WasteKind::Unrequested, 1e6);
                    assert!(fixture.peers.is_empty());
                    flood_count += 1.0;
                }
            }
            fixture.advance(STEP);
        }
        assert!(
            (32.0..0.005 * 600.0 * LINK_RATE / FLOOD_COST).contains(&flood_count),
            "{flood_count}"
        );
    }
}

#[test]
fn starved_node_dials_a_flooder_after_a_backoff_that_a_delivery_resets() {
    let (mut fixture, owner) = (Fixture::new(), create_outbound(1));
    for (has_delivered, expected_backoff) in [(false, 1.0), (false, 4.0), (true, 1.0)] {
        let id = fixture.connect(owner, false);
        if has_delivered {
            fixture.send_body(id, 1_000_000);
        }
        fixture.charge(id, WasteKind::Unrequested, 4e6);
        let is_allowed = |(delay, is_starved)| {
            fixture.ledger.allows_connection(fixture.now + delay, owner, is_starved)
        };
        let cases =
            [(expected_backoff - STEP, true), (expected_backoff + STEP, true), (99.0, false)];
        assert_eq!(cases.map(is_allowed), [false, true, false]);
    }
}

#[test]
fn quiet_peers_keep_their_allowance_while_others_exceed_their_share() {
    let mut fixture = Fixture::new();
    let ids: Vec<_> = (0..50).map(|host| fixture.connect(create_outbound(host), false)).collect();
    assert_eq!(fixture.count_survivors(&ids, 3_000.0), 50);
    assert_eq!(fixture.count_survivors(&ids[..4], 15_000.0), 4);
    assert_eq!(fixture.count_survivors(&ids[4..20], 15_000.0), 0);
}

#[test]
fn members_behind_one_address_have_an_account_each_which_outlives_the_connection() {
    let (mut fixture, owner) = (Fixture::new(), create_inbound(1));
    let ids: Vec<_> = (0..12).map(|_| fixture.connect(owner, true)).collect();
    let stranger = fixture.connect(owner, false);
    fixture.charge(stranger, WasteKind::Unrequested, 1e6);
    assert_eq!((fixture.count_survivors(&ids, 30_000.0), fixture.peers.len()), (12, 12));
    fixture.charge(ids[3], WasteKind::Unrequested, 1e6);
    assert_eq!(fixture.peers.len(), 11);
    let id = fixture.connect_node(owner, true, ids[3].0);
    assert_eq!(fixture.peers.poll_close().map(|(id, _)| id), Some(id));
}

#[test]
fn member_that_changes_its_node_id_gets_a_limited_number_of_floods() {
    let (mut fixture, owner) = (Fixture::new(), create_inbound(1));
    for _ in 0..MAX_PENALIZED_MEMBER_COUNT {
        let id = fixture.connect(owner, true);
        assert_eq!(fixture.peers.poll_close(), None);
        fixture.charge(id, WasteKind::Unrequested, 1e6);
    }
    let id = fixture.connect(owner, true);
    assert_eq!(fixture.peers.poll_close().map(|(id, _)| id), Some(id));
}

#[test]
fn head_sender_is_read_until_it_is_none() {
    let mut fixture = Fixture::new();
    let id = fixture.connect(create_outbound(1), false);
    fixture.head_sender = Some(id);
    fixture.advance(STEP);
    assert_eq!(fixture.count_survivors(&[id], 1e6), 1);
    fixture.head_sender = None;
    assert_eq!(fixture.count_survivors(&[id], 1e6), 0);
}

#[test]
fn requests_for_short_replies_pause_serving_during_a_download_and_never_disconnect() {
    let mut fixture = Fixture::new();
    let id = fixture.connect(create_inbound(1), false);
    let list_pauses = |fixture: &mut Fixture| {
        let actions = std::iter::from_fn(|| fixture.peers.poll_action());
        let get_pause = |action| match action {
            Action::PauseServing { is_paused, .. } => is_paused,
            action => panic!("action is {action:?}, expected a pause"),
        };
        actions.map(get_pause).collect::<Vec<_>>()
    };
    fixture.charge(id, WasteKind::Requests, 200_000.0);
    fixture.advance(1.0);
    assert_eq!(list_pauses(&mut fixture), [true]);
    fixture.rate = 0.0;
    fixture.advance(1.0);
    fixture.charge(id, WasteKind::Requests, 1e9);
    assert_eq!(list_pauses(&mut fixture), [false]);
}

#[test]
fn debt_survives_a_reconnect_and_a_delivery_and_ends_soon_on_an_idle_link() {
    let (mut fixture, owner) = (Fixture::new(), create_outbound(1));
    let id = fixture.connect(owner, false);
    fixture.send_body(id, 999_999);
    fixture.disconnect(id);
    let id = fixture.connect(owner, false);
    fixture.send_body(id, 1_000_000);
    fixture.advance(10.0);
    assert!(fixture.peers[&id].is_in_debt());
    fixture.rate /= 2.0;
    fixture.advance(1.0);
    assert!(!fixture.peers[&id].is_in_debt());
}

#[test]
fn small_loss_of_rate_repays_debts_only_on_a_link_that_is_not_known_to_be_full() {
    for (is_peer_limited, rate_fraction, expected_debt) in
        [(true, 1.0, true), (true, 0.94, false), (false, 0.94, true)]
    {
        let mut fixture = Fixture::new();
        let id = fixture.connect(create_outbound(1), false);
        (fixture.is_peer_limited, fixture.rate) = (is_peer_limited, rate_fraction * LINK_RATE);
        fixture.link_rate = if is_peer_limited { 0.0 } else { LINK_RATE };
        fixture.charge(id, WasteKind::Decoding, 3e6);
        fixture.advance(4.0);
        assert_eq!(fixture.peers[&id].is_in_debt(), expected_debt);
    }
}

#[test]
fn delivered_bodies_pay_for_a_rare_broken_one() {
    let (mut fixture, owner) = (Fixture::new(), create_outbound(1));
    let id = fixture.connect(owner, false);
    (0..101).for_each(|_| fixture.send_body(id, 1_000_000));
    fixture.send_body(id, 1);
    fixture.disconnect(id);
    let id = fixture.connect(owner, false);
    assert!(!fixture.peers[&id].is_in_debt());
}

#[test]
fn accounts_of_departed_peers_are_bounded_and_end_once_repaid() {
    let mut fixture = Fixture::new();
    for index in 0..3 * MAX_ACCOUNT_COUNT as u32 {
        let id = fixture.connect(Owner::Outbound((Ipv4Addr::from(index), 9333).into()), false);
        fixture.charge(id, WasteKind::Unrequested, 1e6);
    }
    assert_eq!(fixture.ledger.accounts.len(), 2 * MAX_ACCOUNT_COUNT);
    fixture.now += FLOOD_RECORD_LIFETIME;
    fixture.advance(STEP);
    assert!(fixture.ledger.accounts.is_empty());
}

#[test]
fn link_that_idles_for_lack_of_quota_repays_no_debt() {
    let mut fixture = Fixture::new();
    let id = fixture.connect(create_outbound(1), false);
    fixture.charge(id, WasteKind::Decoding, 3e6);
    (fixture.is_window_limited, fixture.rate) = (true, LINK_RATE / 2.0);
    fixture.advance(4.0);
    assert!(fixture.peers[&id].is_in_debt());
    fixture.is_window_limited = false;
    fixture.advance(4.0);
    assert!(!fixture.peers[&id].is_in_debt());
}

#[test]
fn peer_that_stays_within_its_allowance_after_a_flood_stays_connected() {
    let mut fixture = Fixture::new();
    // The others take most of the pool, so that the balance stays negative.
    for owner in (0..150).map(create_outbound) {
        let id = fixture.connect(owner, false);
        fixture.charge(id, WasteKind::Unrequested, 1e6);
    }
    for (host, rate, expected) in [(0, OUTBOUND_ALLOWANCE, 1), (1, 2.0 * OUTBOUND_ALLOWANCE, 0)] {
        let id = fixture.connect(create_outbound(host), false);
        assert_eq!(fixture.count_survivors(&[id], rate), expected, "{rate}");
    }
}

#[test]
fn deliveries_of_a_debtor_do_not_make_a_full_link_look_idle() {
    let mut fixture = Fixture::new();
    let id = fixture.connect(create_outbound(1), false);
    (fixture.is_peer_limited, fixture.link_rate) = (true, 0.0);
    fixture.charge(id, WasteKind::Decoding, 3e6);
    (0..4).for_each(|_| fixture.send_body(id, 1_000_000));
    fixture.advance(4.0);
    assert!(fixture.peers[&id].is_in_debt());
}

#[test]
fn hold_redials_a_flooder_at_once_only_after_its_first_flood() {
    let (mut fixture, owner) = (Fixture::new(), create_outbound(1));
    for expected in [true, false] {
        let id = fixture.connect(owner, false);
        fixture.charge(id, WasteKind::Unrequested, 1e6);
        assert_eq!(fixture.ledger.allows_redial(fixture.now, owner), expected);
    }
    assert!(fixture.ledger.allows_redial(fixture.now + URGENT_BACKOFF_FACTOR + STEP, owner));
}

/// Returns a node that waits for a block, and has as much unrequested input as payload.
fn create_crowded_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let sender = fixture.connect(create_outbound(0), false);
    (fixture.head_sender, fixture.commit_wait) = (Some(sender), 2.0 * CROWDED_WAIT);
    fixture.advance(STEP);
    fixture.charge(sender, WasteKind::Unrequested, RATE_TIME_CONSTANT * LINK_RATE);
    fixture
}

#[test]
fn peer_within_its_allowance_on_a_crowded_link_is_closed_but_is_no_flooder() {
    let (mut fixture, owner) = (create_crowded_fixture(), create_outbound(1));
    for _ in 0..10 {
        let id = fixture.connect(owner, false);
        fixture.peers.get_mut(&id).unwrap().link_mut().active_at = 0.0;
        fixture.charge(id, WasteKind::Unrequested, 1024.0);
        assert!(!fixture.peers.contains_key(&id));
    }
    let Fixture { ledger, now, .. } = fixture;
    assert_eq!((ledger.flood_count, ledger.accounts[&owner].balance), (0, -FLOOD_COST));
    assert!(ledger.allows_redial(now, owner));
    assert!(ledger.allows_connection(now + MAX_CROWDING_BACKOFF + STEP, owner, true));
}

#[test]
fn crowded_link_keeps_an_inbound_client_while_it_only_follows_the_tip() {
    let mut fixture = create_crowded_fixture();
    let id = fixture.connect(create_inbound(1), false);
    fixture.peers.get_mut(&id).unwrap().link_mut().active_at = 0.0;
    fixture.peers.send(id, Message::Claim(Claim { height: 1, ..Claim::default() }));
    for expected in [true, true, false] {
        fixture.charge(id, WasteKind::Unrequested, 1024.0);
        assert_eq!(fixture.peers.contains_key(&id), expected);
    }
}

#[test]
fn inbound_client_that_was_closed_on_a_crowded_link_returns_without_a_charge() {
    for (bytes, expected) in [(1024.0, true), (8192.0, false)] {
        let mut fixture = create_crowded_fixture();
        let owners: Vec<_> = (1..=30).map(create_inbound).collect();
        for owner in &owners {
            let id = fixture.connect(*owner, false);
            fixture.peers.get_mut(&id).unwrap().link_mut().active_at = 0.0;
            fixture.charge(id, WasteKind::Unrequested, bytes);
            assert!(!fixture.ledger.allows_connection(fixture.now, *owner, false));
        }
        fixture.rate = 10_000.0;
        fixture.advance(CLIENT_BACKOFF + STEP);
        for owner in owners {
            assert_eq!(fixture.ledger.allows_connection(fixture.now, owner, false), expected);
        }
    }
}

#[test]
fn crowded_link_keeps_the_oldest_relay_of_heartbeats() {
    let mut fixture = create_crowded_fixture();
    let ids = [1, 2, 3].map(|host| fixture.connect(create_outbound(host), false));
    for id in ids {
        let peer = fixture.peers.get_mut(&id).unwrap();
        peer.link_mut().active_at = 0.0;
        if id != ids[0] {
            peer.record_statement(fixture.now, true);
        }
        fixture.charge(id, WasteKind::Unrequested, 1024.0);
    }
    assert_eq!(ids.map(|id| fixture.peers.contains_key(&id)), [false, true, false]);
}

#[test]
fn dip_on_a_link_that_has_been_full_repays_only_the_idle_time() {
    let mut fixture = Fixture::new();
    let id = fixture.connect(create_outbound(1), false);
    fixture.charge(id, WasteKind::Decoding, 3e6);
    (fixture.is_peer_limited, fixture.rate) = (true, 0.75 * LINK_RATE);
    fixture.advance(1.0);
    fixture.rate = LINK_RATE;
    fixture.advance(4.0);
    assert!(fixture.peers[&id].is_in_debt());
}
