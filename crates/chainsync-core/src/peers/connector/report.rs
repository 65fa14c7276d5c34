//! Describes the addresses and their connections for the status.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::Connector;
use crate::meter::Seconds;
use crate::peers::address_book::Origin;
use crate::peers::discovery::Discovery;
use crate::{PeerId, PeerState, PeerStatus};

impl Connector {
    /// Returns when and why the last dial or connection to `address` ended.
    pub(crate) fn find_last_failure(&self, address: SocketAddr) -> Option<(Seconds, &str)> {
        let entry = self.book.get(&address)?;
        Some((entry.closed_at, entry.last_error.as_deref()?))
    }

    /// Describes every listed address, every other one that is in use or banned, and every
    /// inbound connection, each with its connection if it has one. Without an outbound connection,
    /// also every seed that cannot be resolved.
    pub(crate) fn list_addresses(&self) -> Vec<(Option<PeerId>, PeerStatus)> {
        let ids: BTreeMap<_, _> = self.outbound.iter().map(|(id, (it, _))| (it, *id)).collect();
        let mut statuses = Vec::new();
        for (address, entry) in self.book.iter() {
            let name = match &entry.origin {
                Origin::Listed(item) => item.to_string(),
                Origin::Discovered(_) | Origin::Learned(_)
                    if entry.state != PeerState::Disconnected =>
                {
                    address.to_string()
                }
                _ => continue,
            };
            let status =
                PeerStatus::new(name, Some(*address), entry.state, entry.last_error.clone());
            statuses.push((ids.get(address).copied(), status));
        }
        for (item, name) in self.names.iter().filter(|(_, name)| name.addresses.is_empty()) {
            let state =
                if name.is_pending { PeerState::Connecting } else { PeerState::Disconnected };
            statuses.push((
                None,
                PeerStatus::new(item.to_string(), None, state, name.last_error.clone()),
            ));
        }
        let seeds = self.discovery.iter().flat_map(Discovery::list_failed_seeds);
        for (name, error) in seeds.filter(|_| self.outbound.is_empty()) {
            let error = Some(error.clone());
            statuses
                .push((None, PeerStatus::new(name.clone(), None, PeerState::Disconnected, error)));
        }
        for (id, address) in self.inbound.connections() {
            let status =
                PeerStatus::new(address.to_string(), Some(*address), PeerState::Connecting, None);
            statuses.push((Some(*id), PeerStatus { inbound: true, ..status }));
        }
        statuses.sort_by(|(_, left), (_, right)| {
            (left.inbound, &left.address).cmp(&(right.inbound, &right.address))
        });
        statuses
    }
}
