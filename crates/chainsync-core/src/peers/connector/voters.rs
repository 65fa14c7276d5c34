//! Decides whose confirmations make up the majority that releases a block before the hold's deadline.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::Connector;
use crate::commit_limit::Votes;
use crate::peers::address_book::Origin;
use crate::{Config, PeerState};

impl Connector {
    /// Returns one vote for each listed item that may lead to an honest source, connected or not. The
    /// slots do not bound their number, since a third of a long list can fill most slots.
    ///
    /// `heights` has what each connected outbound source confirms, or `None` if it cannot vote. A name
    /// votes like most of its addresses that have ever answered. Discovery adds a vote for each slot.
    pub(crate) fn collect_votes(
        &self,
        config: &Config,
        heights: &BTreeMap<SocketAddr, Option<u64>>,
    ) -> Votes {
        let needs_source = config.has_named_sources();
        let (mut items, mut votes) = (BTreeMap::<_, Vec<u64>>::new(), Vec::new());
        for (address, entry) in self.book.iter() {
            let height = match (entry.state, heights.get(address)) {
                (PeerState::Banned | PeerState::OwnAddress, _) | (_, Some(None)) => continue,
                (_, height) => height.copied().flatten(),
            };
            match &entry.origin {
                // An address has one origin, so it votes once however often it is listed.
                Origin::Listed(item)
                    if !needs_source || self.source_addresses.contains(address) =>
                {
                    let height = entry.round_trip.map(|_| height.unwrap_or(0));
                    items.entry(item).or_default().extend(height);
                }
                Origin::Discovered(_) => votes.extend(height),
                _ => {}
            }
        }
        let find_height = |it| Votes::from_iter(it).find_majority_height();
        votes.extend(items.into_values().map(find_height));
        votes.extend(self.iter_unresolved_names(needs_source).map(|_| 0));
        if self.discovery.is_some() {
            votes.resize(votes.len().max(config.max_peers), 0);
        }
        Votes::from_iter(votes)
    }
}
