//! Checks [`compute_commit_limit`] and [`Confirmations`] in every order of events among three nodes.
//!
//! The nodes list each other, and only the first has sources: an honest one, and a forger whose lighter
//! fork passes the work rule. Its hold lasts until it has verified the honest chain. The others have no hold.

use stateright::{Checker, Model, Property};

use super::rule::{CommitLimitInput, Confirmation, Confirmations, compute_commit_limit};

const FORK_HEIGHT: u64 = 1;
const CONFIRMATION_DEPTHS: [u64; 3] = [1, 0, 2];
const SAFETY_PROPERTY: &str = "no forged or shallow block is within a commit limit";

/// A change of the rule that the checker must find unsafe.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    IgnoreWorkRule,
    IgnoreHold,
    IgnoreConfirmations,
    IgnoreChainRecords,
    AnnounceUnheldHeight,
    IgnoreBranchOfLimit,
    KeepConfirmationAfterReorg,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Branch {
    #[default]
    Prefix,
    Forged,
    Honest,
}

impl Branch {
    fn get_tip_height(self) -> u64 {
        match self {
            Self::Prefix => FORK_HEIGHT,
            Self::Forged => 4,
            Self::Honest => 5,
        }
    }

    fn find_common_height(self, other: Self) -> u64 {
        if self == other { self.get_tip_height() } else { FORK_HEIGHT }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Node {
    branch: Branch,
    has_verified_honest_chain: bool,
    confirmations: Confirmations,
    committed_height: u64,
    /// Peers may receive it at any later time, also after a reorg of its sender.
    announced_limit: (Branch, u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A move from the honest chain to a lighter one is a loss of headers.
    SelectBranch(Branch),
    ReceiveOffer(Branch),
    ReceiveLimit {
        sender_index: usize,
    },
    AnnounceLimit,
    Commit,
    /// Loses every confirmation above the committed height.
    Restart,
}

struct FleetModel(Option<Mutation>);

impl FleetModel {
    fn create_input(&self, index: usize, node: Node) -> CommitLimitInput {
        let apply_bound = |mutation, is_active: bool, height| {
            if is_active && self.0 != Some(mutation) { height } else { u64::MAX }
        };
        let tip_height = node.branch.get_tip_height();
        let deep_height = tip_height.saturating_sub(CONFIRMATION_DEPTHS[index]);
        let is_challenged = index == 0 && !node.has_verified_honest_chain;
        let has_record = node.has_verified_honest_chain && node.branch != Branch::Honest;
        CommitLimitInput {
            work_rule_height: apply_bound(Mutation::IgnoreWorkRule, true, deep_height)
                .min(tip_height),
            hold_height: apply_bound(Mutation::IgnoreHold, is_challenged, FORK_HEIGHT),
            confirmed_height: apply_bound(
                Mutation::IgnoreConfirmations,
                true,
                node.confirmations.current.height,
            ),
            undisputed_height: apply_bound(Mutation::IgnoreChainRecords, has_record, FORK_HEIGHT),
            base_height: node.committed_height,
        }
    }

    fn is_safe(&self, nodes: &[Node; 3]) -> bool {
        nodes.iter().enumerate().all(|(index, node)| {
            let deep_height =
                node.branch.get_tip_height().saturating_sub(CONFIRMATION_DEPTHS[index]);
            let height = compute_commit_limit(self.create_input(index, *node));
            height <= node.branch.find_common_height(Branch::Honest).min(deep_height)
        })
    }
}

impl Model for FleetModel {
    type State = [Node; 3];
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Self::State::default()]
    }

    fn actions(&self, nodes: &Self::State, actions: &mut Vec<Self::Action>) {
        for (index, node) in nodes.iter().enumerate() {
            for branch in [Branch::Forged, Branch::Honest] {
                if node.committed_height <= node.branch.find_common_height(branch) {
                    actions.push((index, Action::SelectBranch(branch)));
                }
                actions.extend((index == 0).then_some((index, Action::ReceiveOffer(branch))));
            }
            let senders = (0..nodes.len()).filter(|it| *it != index);
            actions
                .extend(senders.map(|sender_index| (index, Action::ReceiveLimit { sender_index })));
            actions.extend(
                [Action::AnnounceLimit, Action::Commit, Action::Restart].map(|it| (index, it)),
            );
        }
    }

    fn next_state(
        &self,
        previous: &Self::State,
        (index, action): Self::Action,
    ) -> Option<Self::State> {
        let mut nodes = *previous;
        let (node, input) = (&mut nodes[index], self.create_input(index, previous[index]));
        match action {
            Action::SelectBranch(branch) => {
                if self.0 != Some(Mutation::KeepConfirmationAfterReorg) {
                    node.confirmations.truncate_to(branch.find_common_height(node.branch));
                }
                node.branch = branch;
                // The operator removes the records of the other nodes.
                node.has_verified_honest_chain |= branch == Branch::Honest && index == 0;
            }
            Action::ReceiveOffer(branch) => {
                let offer =
                    Confirmation::from_offer(branch.get_tip_height(), CONFIRMATION_DEPTHS[index]);
                let offer = offer.truncate_to(branch.find_common_height(node.branch));
                node.confirmations.add_offer(offer);
            }
            Action::ReceiveLimit { sender_index } => {
                let (branch, height) = previous[sender_index].announced_limit;
                let branch = if self.0 == Some(Mutation::IgnoreBranchOfLimit) {
                    node.branch
                } else {
                    branch
                };
                let limit = Confirmation::from_offer(height, 0)
                    .truncate_to(branch.find_common_height(node.branch));
                node.confirmations.add_limit(limit, height);
            }
            Action::AnnounceLimit if self.0 == Some(Mutation::AnnounceUnheldHeight) => {
                node.announced_limit = (node.branch, input.work_rule_height);
            }
            Action::AnnounceLimit => {
                node.announced_limit = (node.branch, compute_commit_limit(input))
            }
            Action::Commit => node.committed_height = compute_commit_limit(input),
            Action::Restart => node.confirmations.truncate_to(node.committed_height),
        }
        Some(nodes)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY_PROPERTY, Self::is_safe),
            Property::sometimes("every node commits the honest chain", |_, nodes: &Self::State| {
                nodes.map(|it| it.committed_height) == [4, 4, 3]
            }),
        ]
    }
}

#[test]
fn no_order_of_events_puts_a_forged_block_within_a_commit_limit() {
    let checker = FleetModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_weakened_rule_is_unsafe() {
    for mutation in [
        Mutation::IgnoreWorkRule,
        Mutation::IgnoreHold,
        Mutation::IgnoreConfirmations,
        Mutation::IgnoreChainRecords,
        Mutation::AnnounceUnheldHeight,
        Mutation::IgnoreBranchOfLimit,
        Mutation::KeepConfirmationAfterReorg,
    ] {
        let checker = FleetModel(Some(mutation)).checker().spawn_bfs().join();
        assert!(checker.discovery(SAFETY_PROPERTY).is_some(), "{mutation:?} is safe");
    }
}
