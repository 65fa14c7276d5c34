//! The round of dials: an address may have any chain until it answers, so blocks wait for it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use super::{Connector, is_connected};
use crate::connection::PING_INTERVAL_SECONDS;
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::peers::address_book::Entry;
use crate::peers::names::Name;
use crate::peers::waste::Owner;
use crate::timeouts::HANDSHAKE_DURATION;
use crate::wire::ProtocolKind;
use crate::{Config, PeerId};

/// The connections beyond the slots while held blocks wait for untried addresses. It reaches the
/// longest list in a second.
const UNTRIED_FAN_OUT: FanOut = FanOut::new(32, 0.2);
/// The time until a silent connection sends a ping, and a peer that has closed it answers with a reset.
const CLOSE_DETECTION_DURATION: Seconds = PING_INTERVAL_SECONDS as Seconds + 1.0;

/// Returns the `count` entries that have waited longest. Untried ones come in a random order, so that
/// nodes with the same list do not all dial the same host first.
fn select_dials<'a>(
    entries: impl Iterator<Item = (&'a SocketAddr, &'a Entry)>,
    count: usize,
) -> Vec<(SocketAddr, ProtocolKind)> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by(|left, right| left.1.closed_at.total_cmp(&right.1.closed_at));
    entries.into_iter().take(count).map(|(address, entry)| (*address, entry.protocol)).collect()
}

impl Connector {
    /// Starts another round, for the peers whose chain mattered little until now.
    pub(crate) fn restart_round(&mut self, now: Seconds) {
        self.round_started_at = self.round_started_at.max(now);
    }

    /// Starts a round once pings have shown which connections are still open.
    pub(crate) fn handle_suspension(&mut self, now: Seconds) {
        self.restart_round(
            now + if self.outbound.is_empty() { 0.0 } else { CLOSE_DETECTION_DURATION },
        );
    }

    /// Starts a round with the oldest outbound connection, which follows any outage of this node.
    /// The oldest one to a source does too, since an outage may spare a signer's other peers.
    /// It is called whenever a peer has been added or removed.
    pub(crate) fn update_round(&mut self, peers: &PeerTable) {
        let [outbound_at, source_at] = [false, true].map(|needs_source| {
            let outbound = peers
                .iter()
                .filter(|(id, peer)| !peer.is_inbound() && (!needs_source || self.is_source(**id)));
            outbound.map(|(_, peer)| peer.connected_at()).reduce(f64::min).unwrap_or(0.0)
        });
        self.round_started_at = self.round_started_at.max(outbound_at).max(source_at);
    }

    /// Whether a round waits for those pings.
    pub(crate) fn is_round_pending(&self, now: Seconds) -> bool {
        now < self.round_started_at
    }

    /// Whether a handshake from the start of the round may still complete at `time`.
    pub(crate) fn is_in_round(&self, time: Seconds) -> bool {
        time < self.get_round_end()
    }

    pub(crate) fn get_round_end(&self) -> Seconds {
        self.round_started_at + HANDSHAKE_DURATION
    }

    /// Whether the round has yet to learn or to dial some of its addresses.
    pub(crate) fn is_resolving(&self, now: Seconds) -> bool {
        self.is_in_round(now)
            && (self.last_id == 0
                || self.has_new_names
                || self.discovery.as_ref().is_some_and(|it| it.has_pending_seed())
                || self.names.iter().any(|(_, name)| name.is_pending && name.addresses.is_empty()))
    }

    /// Iterates over the items without an address; with `needs_source`, only over those of `sources`.
    pub(super) fn iter_unresolved_names(
        &self,
        needs_source: bool,
    ) -> impl Iterator<Item = (&Arc<str>, &Name)> + use<'_> {
        self.names.iter().filter(move |(item, name)| {
            name.addresses.is_empty() && (!needs_source || self.source_items.contains(&***item))
        })
    }

    /// Iterates over those whose chain could be chosen, while blocks wait for them: for a full hold after
    /// they are listed, and in each round.
    pub(crate) fn iter_awaited_names(
        &self,
        now: Seconds,
        config: &Config,
    ) -> impl Iterator<Item = &Arc<str>> + use<'_> {
        let is_awaited = move |name: &Name| name.is_untried(now) || self.is_in_round(now);
        self.iter_unresolved_names(config.signing_key.is_some())
            .filter(move |it| is_awaited(it.1))
            .map(|it| it.0)
    }

    /// Returns the address of the outbound connection or dial `id`.
    pub(crate) fn find_dialed_address(&self, id: PeerId) -> Option<SocketAddr> {
        self.outbound.get(&id).map(|(address, _)| *address)
    }

    fn iter_pending(&self, now: Seconds) -> impl Iterator<Item = SocketAddr> + use<'_> {
        let outbound = self.is_in_round(now).then(|| self.outbound.values()).into_iter().flatten();
        outbound.map(|(address, _)| *address).filter(|address| !is_connected(&self.book, address))
    }

    /// Whether a listed name or an address has yet to give its result in the round of dials.
    pub(crate) fn is_dialing(&self, now: Seconds) -> bool {
        self.is_resolving(now) || self.iter_pending(now).next().is_some()
    }

    /// Returns the addresses that may still connect in the round, also after a failed dial, and
    /// those that were never tried.
    pub(crate) fn list_awaited_addresses(&self, now: Seconds, config: &Config) -> Vec<SocketAddr> {
        let others = self.iter_missing(now).chain(self.iter_untried(config));
        let addresses = self.iter_pending(now).chain(others.map(|(address, _)| *address));
        // A signer can choose no other peer's chain.
        let addresses = addresses.filter(|address| {
            config.signing_key.is_none()
                || self.source_addresses.contains(address)
                || self.book.get(address).is_some_and(Entry::is_discovered)
        });
        BTreeSet::from_iter(addresses).into_iter().collect()
    }

    /// Iterates over the listed addresses whose chain could be chosen, before their first result.
    fn iter_untried(
        &self,
        config: &Config,
    ) -> impl Iterator<Item = (&SocketAddr, &Entry)> + use<'_> {
        let is_signer = config.signing_key.is_some();
        self.book.iter().filter(move |(address, entry)| {
            entry.is_untried() && (!is_signer || self.source_addresses.contains(address))
        })
    }

    pub(crate) fn has_untried_addresses(&self, config: &Config) -> bool {
        self.iter_untried(config).next().is_some()
    }

    /// Dials the untried addresses beyond the slots, for blocks that have been held for `wait_time`.
    pub(crate) fn dial_untried(
        &mut self,
        now: Seconds,
        config: &Config,
        wait_time: Seconds,
        peers: &mut PeerTable,
    ) {
        let limit = UNTRIED_FAN_OUT.compute_limit(wait_time).saturating_add(config.max_peers);
        let free_count =
            limit.min(self.slots.max_connections()).saturating_sub(self.outbound.len());
        let untried = self.iter_untried(config).filter(|(_, entry)| !entry.is_active());
        for (address, protocol) in select_dials(untried, free_count) {
            self.dial(now, address, protocol, peers);
        }
    }

    fn iter_missing(&self, now: Seconds) -> impl Iterator<Item = (&SocketAddr, &Entry)> + use<'_> {
        let filter = |start| self.book.iter().filter(move |(_, it)| it.is_missing_since(start));
        self.is_in_round(now).then_some(self.round_started_at).into_iter().flat_map(filter)
    }

    /// Dials the addresses for which commits wait, whatever their backoff: `challengers`, and
    /// within the slots of a trial those that the round is missing.
    pub(crate) fn redial(
        &mut self,
        now: Seconds,
        config: &Config,
        challengers: &[SocketAddr],
        peers: &mut PeerTable,
    ) {
        let free_count = self.slots.count_trial_slots().saturating_sub(self.outbound.len());
        let missing = self.iter_missing(now).filter(|(address, _)| {
            config.signing_key.is_none() || self.source_addresses.contains(address)
        });
        let missing = select_dials(missing, free_count);
        for &address in challengers.iter().chain(missing.iter().map(|(address, _)| address)) {
            if let Some(entry) = self.book.get(&address).filter(|it| it.is_redial_due(now))
                && self.waste.allows_redial(now, Owner::Outbound(address))
            {
                self.dial(now, address, entry.protocol, peers);
            }
        }
    }
}
