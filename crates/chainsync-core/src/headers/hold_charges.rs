//! What each address has cost in held time since the last commit, kept across restarts.
//!
//! A restart drops every partial proof, and a corrupt record may drop one, so each sets a new deadline.
//! A liar could then stop a node that restarts often from ever committing. An address is therefore charged for the time that it holds
//! blocks, less the round trips that start a proof and the time that its headers are worth. A peer that
//! proves its claim in time must pay nothing, however often its proof is dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BlockId;
use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, MAX_HOLD_CHARGE, PROOF_CREDIT, SILENCE_TIMEOUT};

/// Time between saves while the charges change, of which a kill loses half on average.
const SAVE_INTERVAL: Seconds = 0.25;
/// Round trips under each deadline that are free: a skeleton, the first request and slow start.
const START_ROUND_TRIPS: f64 = 8.0;

/// What commits have waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// The handshake of an address.
    Dial(SocketAddr),
    /// The first address of any listed name.
    Lookup,
    /// The headers of its claim, or its reply to a poll.
    Proof(SocketAddr),
    /// Any heavier chain, because the best one has a low work rate or no majority. A start discards this
    /// charge, since the best chain may then be another.
    WorkRate,
    /// The same while the best chain has this block. The wait counts only for its ancestors.
    Rival(BlockId),
}

/// What headers have repaid since [`HoldCharges::confirm_credit`]. They count as they arrive, because
/// a restart may precede the end of their reply.
#[derive(Clone, Copy, Debug)]
struct UnconfirmedCredit {
    credit: Seconds,
    /// The charge before them. No less is saved, because a restart may also precede the invalid input.
    previous_charge: Seconds,
}

#[derive(Debug, Default)]
pub(super) struct HoldCharges {
    charges: BTreeMap<Awaited, Seconds>,
    /// What was charged under an earlier deadline. Any other hold ends only at the deadline.
    carried_over: BTreeSet<Awaited>,
    /// The held time of each under the current deadline.
    held_times: BTreeMap<Awaited, Seconds>,
    unconfirmed_credits: BTreeMap<Awaited, UnconfirmedCredit>,
    /// The first and the last invalid input since [`HoldCharges::confirm_credit`].
    invalid_times: BTreeMap<Awaited, Range<Seconds>>,
    has_changed: bool,
    saved_at: Seconds,
}

impl HoldCharges {
    pub(super) fn new(saved: &[(Awaited, Seconds)]) -> Self {
        let mut charges: BTreeMap<_, _> = saved.iter().copied().collect();
        charges.remove(&Awaited::WorkRate);
        let carried_over = charges.keys().copied().collect();
        Self { charges, carried_over, saved_at: Seconds::NEG_INFINITY, ..Self::default() }
    }

    /// Makes the charges so far count against the new deadline.
    pub(super) fn carry_over(&mut self) {
        self.carried_over.extend(self.charges.keys());
        self.held_times.clear();
    }

    /// Charges `duration`, in which `proof_fraction` of the headers of a claim have arrived.
    pub(super) fn charge(
        &mut self,
        awaited: Awaited,
        duration: Seconds,
        proof_fraction: f64,
        round_trip: Seconds,
    ) {
        let held_time = self.held_times.entry(awaited).or_default();
        *held_time += duration;
        let duration = duration.min(*held_time - START_ROUND_TRIPS * round_trip).max(0.0);
        let charge = self.charges.entry(awaited).or_default();
        let credit = (proof_fraction * PROOF_CREDIT).min(*charge + duration);
        let first = UnconfirmedCredit { credit: 0.0, previous_charge: *charge };
        self.unconfirmed_credits.entry(awaited).or_insert(first).credit += credit;
        *charge = *charge + duration - credit;
        self.has_changed = true;
    }

    /// Keeps what `address` has repaid, once it has linked headers that the leading chain lacks.
    pub(super) fn confirm_credit(&mut self, address: SocketAddr) {
        self.unconfirmed_credits.remove(&Awaited::Proof(address));
        self.invalid_times.remove(&Awaited::Proof(address));
    }

    /// Charges `address` again for what it has repaid since then. Without a checksum that proves a lie,
    /// it may send invalid input on every connection. For longer than an outage, that uses up its hold.
    pub(super) fn handle_invalid_input(&mut self, now: Seconds, address: SocketAddr) {
        let awaited = Awaited::Proof(address);
        self.invalid_times.entry(awaited).or_insert(now..now).end = now;
        let min_charge = if self.has_invalid_replies(awaited) { MAX_HOLD_CHARGE } else { 0.0 };
        let credit = self.unconfirmed_credits.remove(&awaited).map_or(0.0, |it| it.credit);
        let charge = self.charges.entry(awaited).or_default();
        (*charge, self.has_changed) = ((*charge + credit).max(min_charge), true);
    }

    fn has_invalid_replies(&self, awaited: Awaited) -> bool {
        self.invalid_times.get(&awaited).is_some_and(|it| it.end - it.start > SILENCE_TIMEOUT)
    }

    /// Returns the block of the only [`Awaited::Rival`].
    pub(super) fn find_waiting_block(&self) -> Option<BlockId> {
        match self.charges.last_key_value()? {
            (Awaited::Rival(block), _) => Some(*block),
            _ => None,
        }
    }

    /// Charges `duration` of the wait without a challenge, whose deadline is `remaining_time` away. A later
    /// deadline does not lengthen that wait. `block` replaces that of an earlier [`Awaited::Rival`].
    pub(super) fn charge_support(
        &mut self,
        block: Option<BlockId>,
        duration: Seconds,
        remaining_time: Seconds,
    ) {
        if let Some(previous) = self.find_waiting_block().filter(|it| Some(*it) != block) {
            self.charges.remove(&Awaited::Rival(previous));
            self.carried_over.remove(&Awaited::Rival(previous));
        }
        for awaited in block.map(Awaited::Rival).into_iter().chain([Awaited::WorkRate]) {
            let charge = self.charges.entry(awaited).or_default();
            *charge = (*charge + duration).max(HOLD_DURATION - remaining_time);
        }
        self.has_changed = true;
    }

    /// Forgets the wait for the handshake of `address`, which has completed.
    pub(super) fn handle_handshake(&mut self, address: SocketAddr) {
        self.has_changed |= self.charges.remove(&Awaited::Dial(address)).is_some();
        self.carried_over.remove(&Awaited::Dial(address));
    }

    /// Whether commits no longer wait for it.
    pub(super) fn is_exhausted(&self, awaited: Awaited) -> bool {
        let max_charge = if matches!(awaited, Awaited::WorkRate | Awaited::Rival(_)) {
            HOLD_DURATION
        } else {
            MAX_HOLD_CHARGE
        };
        let is_exhausted =
            self.carried_over.contains(&awaited) && self.charges[&awaited] >= max_charge;
        if is_exhausted && matches!(awaited, Awaited::Proof(_)) {
            cov_mark::hit!(charges_deny_a_second_hold);
        }
        is_exhausted || self.has_invalid_replies(awaited)
    }

    /// Forgets the charges, once a commit has ended their gap.
    pub(super) fn clear(&mut self) {
        self.has_changed |= !self.charges.is_empty();
        self.charges.clear();
        self.carried_over.clear();
        self.unconfirmed_credits.clear();
        self.invalid_times.clear();
        self.held_times.clear();
    }

    /// Returns the charges if they are due to be saved.
    pub(super) fn poll_save(&mut self, now: Seconds) -> Option<Vec<(Awaited, Seconds)>> {
        (self.has_changed && now >= self.saved_at + SAVE_INTERVAL).then(|| {
            (self.has_changed, self.saved_at) = (false, now);
            let get_min =
                |it| self.unconfirmed_credits.get(it).map_or(0.0, |it| it.previous_charge);
            self.charges.iter().map(|(it, charge)| (*it, charge.max(get_min(it)))).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROOF: Awaited =
        Awaited::Proof(SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1));

    /// Returns how many processes of 3 s a peer holds, if its proof needs `proof_duration`.
    fn count_held_processes((proof_duration, round_trip): (Seconds, Seconds)) -> usize {
        let mut saved = Vec::new();
        let is_held = |_: &u32| {
            let mut charges = HoldCharges::new(&saved);
            charges.charge(PROOF, 3.0, 3.0 / proof_duration, round_trip);
            saved = charges.poll_save(0.0).unwrap();
            !charges.is_exhausted(PROOF)
        };
        (0..1000).take_while(is_held).count()
    }

    #[test]
    fn restarts_exhaust_only_a_peer_that_is_too_slow_for_its_claim() {
        let peers = [(20.0, 0.0), (1000.0, 0.0), (1000.0, 0.1), (Seconds::INFINITY, 0.5)];
        assert_eq!(peers.map(count_held_processes), [1000, 5, 7, 1000]);
    }

    #[test]
    fn only_confirmed_credit_repays_an_earlier_process() {
        let Awaited::Proof(address) = PROOF else { unreachable!() };
        let steps: [fn(&mut HoldCharges, SocketAddr); 3] = [
            |_, _| {},
            HoldCharges::confirm_credit,
            |it, address| it.handle_invalid_input(0.0, address),
        ];
        let saved = steps.map(|step| {
            let mut charges = HoldCharges::new(&[(PROOF, 10.0)]);
            charges.charge(PROOF, 2.0, 1.0, 0.0);
            step(&mut charges, address);
            charges.poll_save(0.0).unwrap()[0].1
        });
        assert_eq!(saved, [10.0, 0.0, 12.0]);
    }

    #[test]
    fn voided_proof_earns_no_second_hold_for_a_peer_that_sent_little() {
        let results = [0.01, 0.9].map(|proof_fraction| {
            let mut charges = HoldCharges::new(&[]);
            charges.charge(PROOF, 20.0, proof_fraction, 0.0);
            charges.carry_over();
            charges.is_exhausted(PROOF)
        });
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn charges_end_no_hold_under_the_first_deadline_or_after_a_commit() {
        let mut charges = HoldCharges::new(&[]);
        charges.charge(PROOF, 100.0, 0.0, 0.0);
        assert!(!charges.is_exhausted(PROOF));
        let mut charges = HoldCharges::new(&charges.poll_save(0.0).unwrap());
        assert!(charges.is_exhausted(PROOF));
        charges.clear();
        assert!(!charges.is_exhausted(PROOF));
        assert_eq!(charges.poll_save(0.0), Some(Vec::new()));
    }
}
