//! Decides whose confirmations make up the majority that releases a block before the hold's deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::Connector;
use crate::commit_limit::{Vote, Votes};
use crate::peers::address_book::Entry;
use crate::peers::names::Name;
use crate::timeouts::HOLD_DURATION;
use crate::{Config, PeerState};

impl Connector {
    /// Returns one vote for each listed item that may lead to an honest source, connected or not. The
    /// slots do not bound their number, since a third of a long list can fill most slots.
    ///
    /// `peer_votes` has the vote of each connected outbound source, or `None` if it cannot vote. A name
    /// votes like most of its addresses, of which an absent one confirms nothing. Items with equal
    /// addresses may be one peer or several, so they count once for a block and each against it.
    /// Discovery adds a vote for each slot.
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
            .map(|(_, name)| Vec::from_iter(self.iter_current_addresses(name).filter(is_voter)))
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

    /// Iterates over the addresses of `name`, without those that its host has left. A server may answer
    /// with subsets, so the last answer alone proves nothing. The dials must also have failed for a full
    /// hold, while an address of that answer was connected.
    fn iter_current_addresses<'a>(
        &'a self,
        name: &'a Name,
    ) -> impl Iterator<Item = &'a SocketAddr> {
        let answered_at = name.addresses.values().copied().fold(f64::NEG_INFINITY, f64::max);
        let connected_at = (name.addresses.iter().filter(|(_, at)| **at == answered_at))
            .filter_map(|(address, _)| self.book.get(address))
            .filter(|entry| entry.state == PeerState::Connected)
            .fold(f64::INFINITY, |time, entry| time.min(entry.connected_at));
        let is_unreachable =
            move |entry: &Entry| entry.measure_outage(connected_at) >= HOLD_DURATION;
        (name.addresses.iter())
            .filter(move |(address, at)| {
                **at == answered_at || !self.book.get(address).is_some_and(is_unreachable)
            })
            .map(|(address, _)| address)
    }
}
