//! Decides whose confirmations make up the majority that releases a block before the hold's deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::Connector;
use crate::commit_limit::{Vote, Votes};
use crate::peers::address_book::Entry;
use crate::{Config, PeerState};

impl Connector {
    /// Returns one vote for each listed item that may lead to an honest source, connected or not. The
    /// slots do not bound their number, since a third of a long list can fill most slots.
    ///
    /// `peer_votes` has the vote of each connected outbound source, or `None` if it cannot vote. A name
    /// votes like most of its addresses, of which an absent one confirms nothing. Items with equal
    /// addresses may be one peer or several, so they count once for a block and each against it.
    /// Discovery adds a vote for each slot.
    ///
    /// An address counts until it expires, even if its dials fail and the last answers lack it: a name
    /// server with health checks gives the same answers for an outage as for a host that has moved.
    pub(crate) fn collect_votes(
        &self,
        config: &Config,
        peer_votes: &BTreeMap<SocketAddr, Option<Vote>>,
    ) -> Votes {
        let needs_source = config.has_named_sources();
        let is_voter = |address: &&SocketAddr| {
            let state = self.book.get(address).map(|entry| entry.state);
            !matches!(state, Some(PeerState::Banned | PeerState::OwnAddress))
                && !matches!(peer_votes.get(address), Some(None))
        };
        let find_vote = |address: &SocketAddr| peer_votes.get(address).copied().flatten();
        // The book has one origin for an address, so another item's answer could take it from an item.
        let items = (self.names.iter())
            .filter(|(item, _)| !needs_source || self.source_items.contains(&***item))
            .map(|(_, name)| Vec::from_iter(name.addresses.keys().filter(is_voter)))
            .filter(|addresses| !addresses.is_empty());
        let mut address_sets = BTreeSet::new();
        let mut votes = Vec::from_iter(items.map(|addresses| {
            let votes = addresses.iter().map(|it| find_vote(it).unwrap_or_default());
            let vote = Votes::from_iter(votes).merge_votes();
            Vote { is_duplicate: !address_sets.insert(addresses), ..vote }
        }));
        votes.extend(self.iter_unresolved_names(needs_source).map(|_| Vote::default()));
        let discovered =
            peer_votes.keys().filter(|it| self.book.get(it).is_some_and(Entry::is_discovered));
        votes.extend(discovered.filter(is_voter).filter_map(find_vote));
        if self.discovery.is_some() {
            votes.resize(votes.len().max(config.max_peers), Vote::default());
        }
        Votes::from_iter(votes)
    }
}
