//! Counts what each peer takes and gives, so that a full uplink serves those that give.
//!
//! A fleet's uplinks add up to its demand, so every byte for a peer that relays nothing delays all
//! members. Such a peer gets the capacity that the others leave.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::PeerId;
use crate::meter::{Meter, Seconds};

/// A peer is in debt once it has taken this multiple of what it gave, plus the following bytes
/// or part of the uplink. The latter is for the importers of other sites, which give nothing.
const MAX_TAKEN_RATIO: f64 = 6.0;
const FREE_BYTES: f64 = 1e6;
const FREE_RATE_FRACTION: f64 = 0.01;
/// Both amounts decay with this time constant.
const DECAY_TIME: Seconds = 20.0;
/// The uplink is full above this part of its peak rate, which decays with the same time constant.
const FULL_RATE_FRACTION: f64 = 0.6;
const RATE_TIME: Seconds = 0.5;
/// Debtors yield for this long after a request of a peer that gives.
const DEMAND_TIME: Seconds = 1.0;

/// The address and node id of a peer. Two connections to one node have the same.
pub(crate) type Identity = (IpAddr, u64);

#[derive(Clone, Copy, Debug)]
struct Account {
    taken: Meter,
    given: Meter,
}

#[derive(Debug)]
pub(super) struct Ledger {
    identities: BTreeMap<PeerId, Identity>,
    accounts: BTreeMap<Identity, Account>,
    rate: Meter,
    peak_rate: f64,
    demanded_at: Seconds,
    /// The time of the last request or reply.
    now: Seconds,
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            identities: BTreeMap::new(),
            accounts: BTreeMap::new(),
            rate: Meter::new(RATE_TIME),
            peak_rate: 0.0,
            demanded_at: f64::MIN,
            now: 0.0,
        }
    }
}

impl Ledger {
    pub(super) fn add_peer(&mut self, peer: PeerId, identity: Identity) {
        let meter = Meter::new(DECAY_TIME);
        self.identities.insert(peer, identity);
        self.accounts.entry(identity).or_insert(Account { taken: meter, given: meter });
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        if let Some(identity) = self.identities.remove(&peer)
            && self.identities.values().all(|other| *other != identity)
        {
            self.accounts.remove(&identity);
        }
    }

    fn find_account(&mut self, peer: PeerId) -> Option<&mut Account> {
        self.accounts.get_mut(self.identities.get(&peer)?)
    }

    fn advance_time(&mut self, now: Seconds) -> Seconds {
        let now = now.max(self.now);
        let decay = ((std::mem::replace(&mut self.now, now) - now) / DECAY_TIME).exp();
        self.peak_rate = self.rate.get_rate(now).max(self.peak_rate * decay);
        now
    }

    /// Records a requested payload from `peer`.
    pub(super) fn record_received(&mut self, peer: PeerId, length: usize) {
        let now = self.now;
        if let Some(account) = self.find_account(peer) {
            account.given.add(now, length as f64);
        }
    }

    pub(super) fn record_sent(&mut self, now: Seconds, peer: PeerId, length: usize) {
        let now = self.advance_time(now);
        self.rate.add(now, length as f64);
        if let Some(account) = self.find_account(peer) {
            account.taken.add(now, length as f64);
        }
    }

    /// Records a request of `peer`, and returns whether it must yield to those of other peers.
    pub(super) fn must_yield(&mut self, now: Seconds, peer: PeerId) -> bool {
        let now = self.advance_time(now);
        let Some(&mut Account { taken, given }) = self.find_account(peer) else { return false };
        let [taken, given] = [taken, given].map(|meter| meter.get_rate(now) * DECAY_TIME);
        let free_bytes = FREE_BYTES.max(FREE_RATE_FRACTION * self.peak_rate * DECAY_TIME);
        let is_in_debt = taken > MAX_TAKEN_RATIO * given + free_bytes;
        if !is_in_debt && given > FREE_BYTES {
            self.demanded_at = now;
        }
        is_in_debt
            && now - self.demanded_at < DEMAND_TIME
            && self.rate.get_rate(now) > FULL_RATE_FRACTION * self.peak_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connections 0 and 1 are one member's. Connection 2 claims its node id from another address.
    fn create_full_uplink() -> Ledger {
        let mut ledger = Ledger::default();
        for (peer, host) in [(0, 1), (1, 1), (2, 2)] {
            ledger.add_peer(PeerId(peer), ([10, 0, 0, host].into(), 7));
        }
        ledger.record_received(PeerId(0), 10_000_000);
        [1, 2].into_iter().for_each(|peer| ledger.record_sent(0.0, PeerId(peer), 10_000_000));
        ledger
    }

    #[test]
    fn peer_that_gives_nothing_yields_only_to_demand_on_a_full_uplink() {
        let mut ledger = create_full_uplink();
        let requests = [(0.0, 2), (0.0, 1), (0.0, 2), (5.0, 1), (5.0, 2)];
        let actual = requests.map(|(now, peer)| ledger.must_yield(now, PeerId(peer)));
        assert_eq!(actual, [false, false, true, false, false]);
    }

    #[test]
    fn account_ends_with_its_last_connection() {
        let mut ledger = create_full_uplink();
        let counts = [0, 1, 2].map(|peer| {
            ledger.remove_peer(PeerId(peer));
            ledger.accounts.len()
        });
        assert_eq!(counts, [2, 1, 0]);
    }
}
