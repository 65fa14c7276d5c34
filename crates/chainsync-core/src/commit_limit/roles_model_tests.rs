//! Checks [`NodeTraits`] and [`Confirmations`] in every order of blocks, outages, reloads, restarts and wipes.
//!
//! A relay holds all but the first blocks of its chain. Clients return whatever the node offers them,
//! and a stranger dials in with the relay's chain.

use stateright::{Checker, Model, Property};

use super::{Confirmation, Confirmations, NodeTraits, PeerTraits};

const CONFIRMATION_DEPTH: u64 = 1;
const RELAY_LIMIT: u64 = 1;
const MAX_HEIGHT: u64 = 4;
const SAFETY_PROPERTY: &str = "no block that the relay holds is confirmed";

const RELAY: usize = 0;
const FULL_NODE: usize = 1;
/// The values of `peers`: whether each lists the relay, and the full node.
const PEER_LISTS: [[bool; 2]; 4] = [[false, false], [true, false], [false, true], [true, true]];

/// A change of the rules or of the assumptions, which the checker must find unsafe.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    IgnoreCap,
    IgnoreExposure,
    ForgetExposureAtRestart,
    IgnoreOtherSources,
    /// The node then equals a new one whose only source has the chain.
    AllowWipeWithReload,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    is_listed: [bool; 2],
    is_connected: [bool; 2],
    tip_height: u64,
    /// The tip of the full node, which has its blocks from this node.
    client_height: u64,
    confirmations: Confirmations,
    has_reloaded: bool,
    has_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ToggleConnection(usize),
    ReceiveHeader,
    ReceiveLimit,
    SendOffer,
    ReceiveEcho,
    /// Only while the config lists a source; otherwise the stranger is one.
    ReceiveStrangerOffer,
    Reload([bool; 2]),
    Restart,
    Wipe,
}

impl State {
    fn get_node_traits(&self) -> NodeTraits {
        let dialed_source_count = self.is_listed.into_iter().filter(|it| *it).count();
        NodeTraits {
            dialed_source_count,
            has_named_sources: false,
            uses_work_rule: true,
            is_sidecar: true,
        }
    }

    /// A peer that is not listed dials in.
    fn get_peer_traits(&self, index: usize) -> PeerTraits {
        PeerTraits {
            is_source: true,
            is_named: false,
            is_inbound: !self.is_listed[index],
            is_downstream: index == FULL_NODE,
            is_mirror: false,
            is_native: index == RELAY,
        }
    }

    fn may_client_confirm(&self) -> bool {
        let connected = [RELAY, FULL_NODE].into_iter().filter(|it| self.is_connected[*it]);
        self.get_node_traits().may_client_confirm(connected.map(|it| self.get_peer_traits(it)))
    }
}

struct RoleModel(Option<Mutation>);

impl RoleModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.0 == Some(mutation)
    }

    fn receive_offer(&self, state: &mut State, peer: PeerTraits, height: u64) {
        let role = state.get_node_traits().classify_peer(peer);
        let offer = Confirmation::from_offer(height.min(state.tip_height), CONFIRMATION_DEPTH);
        if (role.confirms || self.has_mutation(Mutation::IgnoreOtherSources))
            && (!state.confirmations.is_echo(role, offer)
                || self.has_mutation(Mutation::IgnoreExposure))
        {
            state.confirmations.add_offer(offer);
        }
    }
}

impl Model for RoleModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        PEER_LISTS.map(|is_listed| State { is_listed, ..State::default() }).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let allows_both = self.has_mutation(Mutation::AllowWipeWithReload);
        actions.extend([RELAY, FULL_NODE].map(Action::ToggleConnection));
        actions.push(Action::Restart);
        if state.is_connected[RELAY] {
            actions.extend([Action::ReceiveHeader, Action::ReceiveLimit]);
        }
        if state.is_connected[FULL_NODE] {
            actions.extend([Action::SendOffer, Action::ReceiveEcho]);
        }
        actions.extend(state.is_listed.contains(&true).then_some(Action::ReceiveStrangerOffer));
        actions.extend((!state.has_reloaded || allows_both).then_some(Action::Wipe));
        if !state.has_wiped || allows_both {
            actions.extend(PEER_LISTS.map(Action::Reload));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::ToggleConnection(index) => state.is_connected[index] ^= true,
            Action::ReceiveHeader => state.tip_height = MAX_HEIGHT.min(state.tip_height + 1),
            Action::ReceiveLimit => {
                if state.get_node_traits().classify_peer(state.get_peer_traits(RELAY)).confirms {
                    let limit = Confirmation::from_offer(RELAY_LIMIT.min(state.tip_height), 0);
                    state.confirmations.add_limit(limit, limit.height);
                }
            }
            Action::SendOffer => {
                let cap = state.confirmations.compute_offer_cap(0, CONFIRMATION_DEPTH);
                let has_cap = state.may_client_confirm() && !self.has_mutation(Mutation::IgnoreCap);
                let height = if has_cap { cap.min(state.tip_height) } else { state.tip_height };
                state.client_height = state.client_height.max(height);
            }
            Action::ReceiveEcho => {
                let peer = previous.get_peer_traits(FULL_NODE);
                self.receive_offer(&mut state, peer, previous.client_height);
            }
            Action::ReceiveStrangerOffer => {
                let peer = PeerTraits { is_source: true, is_inbound: true, ..Default::default() };
                self.receive_offer(&mut state, peer, MAX_HEIGHT);
            }
            Action::Reload(is_listed) => {
                for index in [RELAY, FULL_NODE] {
                    state.is_connected[index] &= is_listed[index] == state.is_listed[index];
                }
                (state.is_listed, state.has_reloaded) = (is_listed, true);
            }
            Action::Restart => {
                let forgets = self.has_mutation(Mutation::ForgetExposureAtRestart);
                state.confirmations.exposed_height = if forgets { 0 } else { state.tip_height };
                state.is_connected = [false; 2];
            }
            Action::Wipe => {
                let State { is_listed, client_height, has_reloaded, .. } = state;
                let has_wiped = true;
                state =
                    State { is_listed, client_height, has_reloaded, has_wiped, ..State::default() };
            }
        }
        if !state.may_client_confirm() {
            state.confirmations.expose_blocks(state.tip_height);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY_PROPERTY, |_, state: &State| {
                state.confirmations.current.height <= RELAY_LIMIT
            }),
            Property::sometimes("the full node gets the tip", |_, state: &State| {
                state.client_height == MAX_HEIGHT
                    && state.confirmations.current.height == RELAY_LIMIT
            }),
        ]
    }
}

#[test]
fn no_order_of_events_lets_a_client_confirm_a_held_block() {
    let checker = RoleModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_weakened_rule_for_clients_is_unsafe() {
    for mutation in [
        Mutation::IgnoreCap,
        Mutation::IgnoreExposure,
        Mutation::ForgetExposureAtRestart,
        Mutation::IgnoreOtherSources,
    ] {
        let checker = RoleModel(Some(mutation)).checker().spawn_bfs().join();
        assert!(checker.discovery(SAFETY_PROPERTY).is_some(), "{mutation:?} is safe");
    }
}

#[test]
#[should_panic(expected = "bug 2110")]
fn wipe_with_a_change_of_peers_lets_no_client_confirm_a_held_block() {
    let checker = RoleModel(Some(Mutation::AllowWipeWithReload)).checker().spawn_bfs().join();
    let path = checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions());
    assert_eq!(path, None, "bug 2110: an echo confirms a held block");
}
