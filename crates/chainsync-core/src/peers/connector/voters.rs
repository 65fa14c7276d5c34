//! Decides whose confirmations make up the majority that releases a block before the hold's deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::Connector;
use crate::commit_limit::Votes;
use crate::peers::address_book::Entry;
use crate::{Config, PeerState};

impl Connector {
    /// Returns one vote for each listed item that may lead to an honest source, connected or not. The
    /// slots do not bound their number, since a third of a long list can fill most slots.
    ///
    /// `heights` has what each connected outbound source confirms, or `None` if it cannot vote. A name
    /// votes like most of its addresses, of which an absent one confirms nothing. Items with equal
    /// addresses share a vote. Discovery adds a vote for each slot.
    pub(crate) fn collect_votes(
        &self,
        config: &Config,
        heights: &BTreeMap<SocketAddr, Option<u64>>,
    ) -> Votes {
        let needs_source = config.has_named_sources();
        let is_voter = |address: &&SocketAddr| {
            let state = self.book.get(address).map(|entry| entry.state);
            !matches!(state, Some(PeerState::Banned | PeerState::OwnAddress))
                && heights.get(address) != Some(&None)
        };
        let find_height = |address: &SocketAddr| heights.get(address).copied().flatten();
        // The book has one origin for an address, so another item's answer could take it from an item.
        let items: BTreeSet<Vec<_>> = (self.names.iter())
            .filter(|(item, _)| !needs_source || self.source_items.contains(&***item))
            .map(|(_, name)| Vec::from_iter(name.addresses.keys().filter(is_voter)))
            .filter(|addresses| !addresses.is_empty())
            .collect();
        let mut votes = Vec::from_iter(items.into_iter().map(|addresses| {
            let heights = addresses.into_iter().map(|it| find_height(it).unwrap_or(0));
            Votes::from_iter(heights).find_majority_height()
        }));
        votes.extend(self.iter_unresolved_names(needs_source).map(|_| 0));
        let discovered =
            heights.keys().filter(|it| self.book.get(it).is_some_and(Entry::is_discovered));
        votes.extend(discovered.filter(is_voter).filter_map(find_height));
        if self.discovery.is_some() {
            votes.resize(votes.len().max(config.max_peers), 0);
        }
        Votes::from_iter(votes)
    }
}
