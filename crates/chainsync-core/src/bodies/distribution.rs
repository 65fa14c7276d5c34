//! Decides which peers may be asked for which run, for a node that syncs together with others.
//!
//! A *relay* is a peer that is itself downloading; any other peer is a *source*. Sources are asked
//! only for what no relay holds, at random so that nodes fetch different blocks. Relays are asked
//! mostly for rare blocks, so that every node soon has something that its neighbors lack. See
//! `journal/relay-policy.md`.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::pass::{Offer, Pass};
use super::window::{Slot, SlotKey};
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::{Config, PeerId, Run};

/// A peer counts as a relay for this long after it showed that it is downloading.
const RELAY_TIMEOUT: Seconds = 20.0;
/// A peer that only refuses for this long is no relay, whatever it announces.
const MAX_RELAY_REFUSAL_TIME: Seconds = 3.0;
/// Least number of relays that send at once.
const MIN_TRANSFER_COUNT: usize = 8;
/// A fast link gets more transfers, as long as a typical run still arrives within this time.
const TRANSFER_TIME: Seconds = 0.12;
/// Runs from which a choice is drawn, and the queued runs that are examined to find them.
const CHOICE_COUNT: usize = 128;
const MAX_SCAN_COUNT: usize = 1024;
/// Part of the requests to relays that ask for the lowest run instead of a rare one.
const LOWEST_RUN_FRACTION: f64 = 0.3;
/// The rarest of this many random runs is chosen.
const SAMPLE_COUNT: usize = 4;
/// How much later than due a run may be expected to arrive.
const SLACK: Seconds = 3.0;
/// A peer that has nothing to offer is not examined again for this long.
const RECHECK_DELAY: Seconds = 0.1;
/// Sooner, and every node would fetch the head run from the sources.
const HEDGE_DELAY: Seconds = 6.0;

#[derive(Debug)]
pub(super) struct Distribution {
    is_serving: bool,
    rng: SmallRng,
    /// Empty unless relays outnumber sources.
    relays: Vec<PeerId>,
    /// Relays that announce blocks and then do not deliver must not keep the sources idle.
    are_relays_slow: bool,
}

impl Distribution {
    pub(super) fn new(config: &Config) -> Self {
        let rng = SmallRng::seed_from_u64(config.seed);
        Self { is_serving: config.is_serving, rng, relays: Vec::new(), are_relays_slow: false }
    }

    /// Called first in each pass.
    pub(super) fn update(&mut self, pass: &Pass) {
        self.relays.clear();
        let (mut credible_count, mut source_count, mut source_rate) = (0, 0, 0.0);
        for (id, peer, source) in pass.iter_peers().filter(|_| self.is_serving) {
            if peer.relayed_at.is_some_and(|at| pass.now() - at < RELAY_TIMEOUT)
                && source.get_refusal_time() < MAX_RELAY_REFUSAL_TIME
            {
                self.relays.push(id);
                // Anybody can connect and claim to be downloading.
                credible_count += usize::from(!peer.is_inbound || source.has_delivered());
            } else if source.is_reliable() {
                (source_count, source_rate) =
                    (source_count + 1, source_rate + peer.link.get_rate());
            }
        }
        if credible_count <= source_count.max(1) {
            self.relays.clear();
        }
        self.are_relays_slow = source_rate > 2.0 * pass.congestion.get_rate();
    }

    /// Whether ordinary assignment and hedging may ask `peer` for `run`.
    pub(super) fn is_eligible(&self, peer: PeerId, _run: Run) -> bool {
        self.relays.is_empty() || (self.are_relays_slow && !self.relays.contains(&peer))
    }

    /// The age from which the head run may be requested from any peer.
    pub(super) fn get_hedge_delay(&self) -> Seconds {
        if self.relays.is_empty() { 0.0 } else { HEDGE_DELAY }
    }

    /// Sends the requests that are not subject to ordinary assignment.
    pub(super) fn assign_relays(&mut self, pass: &mut Pass) -> Result<()> {
        if self.relays.is_empty() {
            return Ok(());
        }
        let (now, rate) = (pass.now(), pass.congestion.get_rate());
        let is_sending = |pass: &Pass, id: PeerId| {
            let (peer, source) = pass.get_peer(id);
            !source.requests.is_empty()
                && peer.link.get_state(now) != TransferState::Stalled
                && peer.link.get_rate() > 0.02 * rate
        };
        let mut transfer_count = self.relays.iter().filter(|id| is_sending(pass, **id)).count();
        let affordable_count = rate * TRANSFER_TIME / pass.window().mean_length().max(250e3);
        let max_count = MIN_TRANSFER_COUNT.max(affordable_count as usize);
        let mut offers = pass.collect_offers();
        offers.shuffle(&mut self.rng);
        for offer in offers {
            let (id, (peer, source)) = (offer.peer, pass.get_peer(offer.peer));
            let is_new_transfer = self.relays.contains(&id) && !is_sending(pass, id);
            let credit = peer.link.get_credit().min(source.get_max_credit());
            if (is_new_transfer && transfer_count >= max_count)
                || peer.link.get_active_backlog() > credit
                || peer.resume_at > now
                || source.is_backing_off(now)
            {
                continue;
            }
            if let Some(height) = self.choose_run(pass, &offer) {
                let is_sent = pass.request(id, height, source.get_memory_class())?;
                transfer_count += usize::from(is_sent && is_new_transfer);
            } else if let Some(peer) = pass.context.peers.get_mut(&id) {
                peer.resume_at = now + RECHECK_DELAY;
            }
        }
        Ok(())
    }

    fn choose_run(&mut self, pass: &Pass, offer: &Offer) -> Option<SlotKey> {
        let (window, is_relay) = (pass.window(), self.relays.contains(&offer.peer));
        let get_due =
            |slot: &Slot| window.estimate_distance(slot).max(0.0) / pass.congestion.get_rate();
        let relays = self.relays.iter().map(|id| pass.get_peer(*id));
        let relays: Vec<_> = relays.filter(|(_, source)| source.get_failure_count() == 0).collect();
        let count_holders =
            |slot: &&Slot| relays.iter().filter(|it| pass.is_held_by(it.0, slot)).count();
        let slots = window.iter_queued().take(MAX_SCAN_COUNT);
        let slots = slots.filter(|slot| pass.is_available(offer.peer, slot));
        let slot = if is_relay {
            let arrival = offer.estimate_arrival(2.0 * window.mean_length());
            let mut slots = slots.filter(|slot| get_due(slot) + SLACK >= arrival);
            if self.rng.random_bool(LOWEST_RUN_FRACTION) {
                slots.next()
            } else {
                let slots: Vec<_> = slots.take(CHOICE_COUNT).collect();
                slots
                    .choose_multiple(&mut self.rng, SAMPLE_COUNT)
                    .copied()
                    .min_by_key(count_holders)
            }
        } else {
            let unrelayed =
                slots.filter(|slot| !relays.iter().any(|it| pass.is_held_by(it.0, slot)));
            let mut slots: Vec<_> = unrelayed.take(CHOICE_COUNT).collect();
            // A large run must start early: a shared source may take many seconds to send it.
            let get_laxity = |slot| get_due(slot) - window.estimate_length(slot) / offer.rate;
            slots.sort_by(|left, right| get_laxity(left).total_cmp(&get_laxity(right)));
            slots.get((self.rng.random::<f64>().powf(1.5) * slots.len() as f64) as usize).copied()
        };
        slot.map(Slot::key)
    }
}
