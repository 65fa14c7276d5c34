//! Admission of inbound connections, and eviction when every inbound slot is taken.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::Coordinator;
use crate::dialer::identify_host;
use crate::meter::Seconds;
use crate::{DisconnectCause, Now, PeerId, Storage};

/// An inbound peer that has delivered nothing for this long yields its slot to a new connection.
/// Requests and claims do not count, because they cost a hostile peer nothing. Too low interrupts
/// honest clients of a full server often; too high excludes the others for as long.
const EVICTION_AGE: Seconds = 20.0;

impl<S: Storage> Coordinator<S> {
    /// Admits an inbound connection, or returns `None` if the driver must close it.
    /// [`crate::Event::Connected`] or [`crate::Event::Disconnected`] follows.
    pub fn handle_inbound(&mut self, now: Now, address: SocketAddr) -> Option<PeerId> {
        self.set_time(now);
        // A host that is banned or at its own limit must not cause an eviction.
        let id = self.dialer.admit_inbound(self.now, address)?;
        if self.dialer.inbound.len() > self.config.max_inbound_peers {
            let Some(evicted) = self.select_evicted_peer(address) else {
                self.dialer.inbound.remove(&id);
                return None;
            };
            self.disconnect(evicted, &DisconnectCause::Closed("evicted by another peer".into()));
        }
        Some(id)
    }

    /// Selects among the idle peers, and those of hosts with more connections than the host of
    /// `new_address`: first by the connection count of the host, then by idle time. So a few hosts
    /// cannot keep the slots by reconnecting.
    fn select_evicted_peer(&self, new_address: SocketAddr) -> Option<PeerId> {
        let mut host_counts = BTreeMap::new();
        for address in self.dialer.inbound.values() {
            *host_counts.entry(identify_host(*address)).or_insert(0_usize) += 1;
        }
        let new_host_count = host_counts[&identify_host(new_address)];
        let candidates = self.dialer.inbound.iter().filter_map(|(id, address)| {
            let host_count = host_counts[&identify_host(*address)];
            let idle_time = self.peers.get(id).map_or(0.0, |peer| self.now - peer.useful_at);
            let is_evictable = host_count > new_host_count || idle_time > EVICTION_AGE;
            is_evictable.then_some((*id, host_count, idle_time))
        });
        candidates.max_by(|a, b| a.1.cmp(&b.1).then(a.2.total_cmp(&b.2))).map(|(id, ..)| id)
    }
}
