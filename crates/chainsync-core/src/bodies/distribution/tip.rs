//! Spreads new blocks through a site whose members have caught up.
//!
//! One elected importer fetches each piece. Each holder has given its members their turns, and the
//! first of them that lack the piece ask it, so the piece spreads along a tree that forms anew for
//! each block and has only working members. Every wait has a timeout, after which a node asks any
//! holder, and then any peer. See `journal/tip-relay.md`.

use std::collections::BTreeMap;

use super::election::{Election, MIN_IMPORTER_COUNT, compute_weight};
use super::horizon::{Extent, divide_body};
use super::neighbors::{Neighbors, Role};
use crate::bodies::head::{Progress, collect_progress};
use crate::bodies::hedge::MAX_ATTEMPT_COUNT;
use crate::bodies::pass::{Offer, Pass};
use crate::bodies::window::Slot;
use crate::meter::Seconds;
use crate::peers::{MAX_FOLLOWER_LAG, Peer};
use crate::pieces::PieceLayout;
use crate::tree::Result;
use crate::wire::{Importer, ImporterList, Message, SourceAccess};
use crate::{PeerId, Run};

/// The list of candidates is sent at this interval, and whenever its importers change.
const GOSSIP_INTERVAL: Seconds = 2.0;
/// A candidate, or a member that has sent no list, is forgotten after this long.
const CANDIDATE_TIMEOUT: Seconds = 7.0;
/// Twice the importers, so that their successors are known.
const MAX_LIST_LENGTH: usize = 16;
/// This many blocks have the same order of importers, so that nodes agree on it although their runs differ.
const ORDER_BLOCK_COUNT: u64 = 16;
/// The members that ask one holder at once. One more may ask after each hop.
const FAN_OUT: f64 = 2.0;
/// A member with more pieces than this node plus these does not precede it.
const MAX_RIVAL_LEAD: u32 = 1;
/// A hop takes this long besides its transfer: an announcement, a request, and the passes between.
const HOP_DELAY: Seconds = 0.01;
/// Requests in flight, besides those that fill a round trip. More would delay each piece's next hop.
const MIN_REQUEST_COUNT: f64 = 6.0;
/// A request is late after this long plus the following round trips and times for its transfer.
const MIN_REQUEST_TIMEOUT: Seconds = 0.2;
const TIMEOUT_ROUND_TRIP_COUNT: f64 = 6.0;
const TIMEOUT_TRANSFER_COUNT: f64 = 8.0;
/// A request to a peer that is no member is also late after this much silence plus the following
/// round trips, unless its reply has started. The whole site waits for it.
const MIN_SILENCE_TIMEOUT: Seconds = 0.1;
const SILENCE_ROUND_TRIP_COUNT: f64 = 2.0;
/// It includes the time for this many bytes, which may precede the reply in the queue of a slow link.
const SILENCE_QUEUE_LENGTH: f64 = 65_536.0;
/// An importer gets this long plus the following multiple of what this node would need.
const MIN_IMPORT_TIMEOUT: Seconds = 0.15;
const IMPORT_MARGIN: f64 = 1.5;
/// A member that failed is the last choice for this long, doubled for each failure in a row.
const DISTRUST_TIME: Seconds = 30.0;

/// A peer that may be asked.
#[derive(Debug)]
struct Supplier {
    offer: Offer,
    /// Present for the members of this site.
    member_id: Option<u64>,
    is_local: bool,
    is_distrusted: bool,
}

/// When one piece, or one run that is not divided, first had a holder outside and inside the site.
#[derive(Clone, Copy, Debug, Default)]
struct Times {
    offered_at: Option<Seconds>,
    held_at: Option<Seconds>,
}

/// A member of this site that takes part.
#[derive(Clone, Copy, Debug)]
pub(super) struct Follower {
    /// Its id in the election.
    pub(super) id: u64,
    /// That of its handshake. Its lists may arrive on another connection than its pieces.
    pub(super) node_id: u64,
    /// This node's turn to ask it.
    pub(super) turn: Option<u8>,
    pub(super) heard_at: Seconds,
}

#[derive(Debug)]
pub(super) struct TipRelay {
    id: u64,
    election: Election,
    /// Whether this node has caught up, and has not fallen far behind since.
    is_following: bool,
    followers: BTreeMap<PeerId, Follower>,
    /// By last height and first piece.
    times: BTreeMap<(u64, u8), Times>,
    /// When a piece last entered the site.
    imported_at: Seconds,
}

/// What one pass assigns by.
struct Plan {
    suppliers: Vec<Supplier>,
    /// The rate of the fastest connection, which stands for the link's.
    rate: f64,
    /// The requests that are not late.
    request_count: usize,
    /// The results of [`TipRelay::estimate_turn`], by holder and last height.
    turns: BTreeMap<(PeerId, u64), f64>,
}

impl TipRelay {
    pub(super) fn new(id: u64) -> Self {
        Self {
            id,
            election: Election::new(id, CANDIDATE_TIMEOUT),
            is_following: false,
            followers: BTreeMap::new(),
            times: BTreeMap::new(),
            imported_at: f64::MIN,
        }
    }

    pub(super) fn is_following(&self) -> bool {
        self.is_following
    }

    /// Whether this node and another member of its site follow the tip.
    pub(super) fn is_active(&self) -> bool {
        self.is_following && !self.followers.is_empty()
    }

    pub(super) fn set_heights(&mut self, written_height: u64, tip_height: u64) {
        let max_lag = if self.is_following { MAX_FOLLOWER_LAG } else { 0 };
        self.is_following = tip_height > 0 && tip_height <= written_height.saturating_add(max_lag);
    }

    /// Merges the `list` that `follower` has sent on the connection `peer`.
    pub(super) fn merge_list(&mut self, peer: PeerId, follower: Follower, list: &[Importer]) {
        if self.followers.insert(peer, follower).is_none() {
            // It must not fetch the next block by itself for lack of an answer.
            self.election.request_list();
        }
        self.election.merge_list(follower.heard_at, list, true);
    }

    /// Also withdraws the statement of an importer, so that the site does not wait for one that has
    /// stopped. If it is still running, its next statement elects it again.
    pub(super) fn remove_peer(&mut self, now: Seconds, peer: PeerId) {
        if let Some(Follower { id, .. }) = self.followers.remove(&peer)
            && self.election.iter_importers().any(|it| it == id)
        {
            let access = SourceAccess::ThroughOtherSites;
            let withdrawal =
                Importer { id, access, is_elected: false, stripe_exponent: 0, age_milliseconds: 0 };
            self.election.merge_list(now, &[withdrawal], true);
        }
    }

    fn find_follower(&self, node_id: u64) -> Option<&Follower> {
        self.followers.values().find(|it| it.node_id == node_id)
    }

    /// Updates the election, and sends its list if that is due.
    pub(super) fn update_election(&mut self, pass: &mut Pass, neighbors: &Neighbors) {
        let now = pass.now();
        self.followers.retain(|_, it| now - it.heard_at < CANDIDATE_TIMEOUT);
        self.election.update(now, find_access(pass, neighbors).filter(|_| self.is_following), 0);
        let entries = self.is_following.then(|| self.election.poll_list(now, GOSSIP_INTERVAL));
        let Some(mut entries) = entries.flatten() else { return };
        truncate_list(&mut entries);
        for (id, neighbor) in neighbors.iter() {
            let is_follower =
                self.followers.contains_key(&id) || !pass.context.peers[&id].is_downloading();
            if neighbor.is_site_member() && is_follower {
                let turn = self
                    .find_follower(neighbor.get_node_id())
                    .map(|it| self.count_preceding(it.id, self.id));
                let list =
                    ImporterList { entries: entries.clone(), follower_id: Some(self.id), turn };
                pass.context.peers.send(id, Message::Importers(list));
            }
        }
    }

    /// Returns how many of this node's members precede `id` in the order of the holder `holder_id`.
    fn count_preceding(&self, id: u64, holder_id: u64) -> u8 {
        let weights = self.followers.values().map(|it| compute_weight(it.id, holder_id));
        let count = weights.filter(|it| *it < compute_weight(id, holder_id)).count();
        count.try_into().unwrap_or(u8::MAX)
    }

    /// Requests each missing piece whose turn has come, and those that are late once more.
    pub(super) fn assign_pieces(&mut self, pass: &mut Pass, neighbors: &Neighbors) -> Result<()> {
        let extents = list_extents(pass);
        let Some(first) = extents.first() else {
            self.times.clear();
            return Ok(());
        };
        self.times = self.times.split_off(&(*first.heights.start(), 0));
        let mut plan = Plan::new(pass, neighbors);
        let mut extents: Vec<_> =
            extents.into_iter().map(|it| (self.update_times(pass, &plan, &it), it)).collect();
        // The rarest pieces of the lowest block come first.
        extents.sort_by_key(|(holder_count, it)| {
            (*it.heights.start(), *holder_count, compute_weight(self.id, it.pieces.start.into()))
        });
        for (_, extent) in extents {
            let Some(slot) = extent.iter_slots(pass.window()).find(|it| plan.is_due(pass, it))
            else {
                continue;
            };
            let Some(index) = self.choose_supplier(pass, &mut plan, &extent, slot) else {
                continue;
            };
            let (Offer { peer, has_pieces, .. }, key) = (plan.suppliers[index].offer, slot.key());
            let key = match slot.attempts.is_empty() {
                true => pass.isolate_stripe(key, &extent.pieces, has_pieces)?,
                false => Some(key),
            };
            if let Some(key) = key
                && pass.request(peer, key, pass.get_peer(peer).1.get_memory_class())?
            {
                let (connection, source) = pass.get_peer(peer);
                plan.suppliers[index].offer = pass.create_offer(peer, connection, source);
                plan.request_count += 1;
            }
        }
        Ok(())
    }

    /// Records who holds `extent`, and returns the number of holders in the site.
    fn update_times(&mut self, pass: &Pass, plan: &Plan, extent: &Extent) -> usize {
        let Some(slot) = extent.iter_slots(pass.window()).next() else { return 0 };
        let (times, mut count) = (self.times.entry(extent.get_key()).or_default(), 0);
        for supplier in &plan.suppliers {
            if !extent.is_held_by(&pass.context.peers[&supplier.offer.peer], slot) {
                continue;
            }
            if supplier.member_id.is_none() || supplier.is_distrusted {
                times.offered_at.get_or_insert(pass.now());
                continue;
            }
            count += 1;
            if times.held_at.is_none() {
                (times.held_at, self.imported_at) = (Some(pass.now()), pass.now());
            }
        }
        count
    }

    /// Returns the index of the supplier to ask for `extent` of `slot` now, if any.
    fn choose_supplier(
        &self,
        pass: &Pass,
        plan: &mut Plan,
        extent: &Extent,
        slot: &Slot,
    ) -> Option<usize> {
        let (times, length) = (self.times[&extent.get_key()], estimate_length(pass, slot));
        let holders = plan.suppliers.iter().enumerate().filter(|(_, it)| {
            extent.is_held_by(&pass.context.peers[&it.offer.peer], slot)
                && slot.is_peer_eligible(pass.now(), it.offer.peer)
        });
        let (relays, others): (Vec<_>, Vec<_>) =
            holders.partition(|(_, it)| it.member_id.is_some() && !it.is_distrusted);
        let is_free = |(_, it): &&(usize, &Supplier)| plan.has_capacity(pass, it, slot, length);
        let position = self.find_position(extent);
        let is_reliable =
            |(_, it): &(usize, &Supplier)| pass.get_peer(it.offer.peer).1.is_reliable();
        let is_own = position == Some(0) && !others.is_empty() && !relays.iter().any(is_reliable);
        if relays.is_empty() || is_own {
            let get_arrival = |it: &Supplier| {
                (it.is_distrusted, !it.is_local, it.offer.estimate_arrival(length).to_bits())
            };
            let (index, best) =
                *others.iter().filter(is_free).min_by_key(|it| get_arrival(it.1))?;
            let turn = match position {
                Some(position @ 0..=1) => position as f64,
                _ => 2.0 + (1.0 + self.count_earlier_importers(pass, extent, slot)).log2(),
            };
            let timeout =
                MIN_IMPORT_TIMEOUT
                    + (IMPORT_MARGIN * best.offer.estimate_arrival(length))
                        .min(plan.compute_timeout(pass, best.offer.peer, length));
            let wait = pass.now() - times.offered_at?.max(self.imported_at);
            return (wait >= turn * timeout).then_some(index);
        }
        let hop_count = (pass.now() - times.held_at?) / (HOP_DELAY + length / plan.rate);
        let free = relays.iter().filter(is_free);
        let free = Vec::from_iter(
            free.filter_map(|(index, it)| Some((*index, it.offer.peer, it.member_id?))),
        );
        let turns = free.into_iter().map(|(index, id, node_id)| {
            let turn = plan.turns.entry((id, slot.run.last.height));
            (*turn.or_insert_with(|| self.estimate_turn(pass, (id, node_id), slot.run)), index)
        });
        let (turn, index) = turns.min_by(|left, right| left.0.total_cmp(&right.0))?;
        (turn + 1.0 <= FAN_OUT + hop_count).then_some(index)
    }

    /// Returns about how many members need a piece of `run` from the holder `id`, and precede this
    /// node. This node's members are a sample of the holder's.
    fn estimate_turn(&self, pass: &Pass, (id, node_id): (PeerId, u64), run: Run) -> f64 {
        let get_pieces = |peer: &Peer| match peer.has_run(run) {
            true => u128::MAX,
            false => peer.get_pieces(run.first_height),
        };
        let held = get_pieces(&pass.context.peers[&id]);
        // Members that are ahead do not count, or the last in several orders would finish long after them.
        let max_count = pass.transfers.count_pieces(run) + MAX_RIVAL_LEAD;
        let others = self.followers.iter().filter(|(_, it)| it.node_id != node_id);
        let others = others.map(|(id, _)| &pass.context.peers[id]);
        let rivals = others.clone().filter(|peer| {
            let pieces = get_pieces(peer);
            peer.common_height() >= run.last.height
                && held & !pieces != 0
                && pieces.count_ones() <= max_count
        });
        let turn = self.find_follower(node_id).and_then(|it| it.turn);
        let turn = turn.unwrap_or_else(|| self.count_preceding(self.id, node_id));
        // A holder may lie, so it can only make this node the last.
        (f64::from(turn) / others.count().max(1) as f64).min(1.0) * rivals.count() as f64
    }

    /// Returns how many importers precede this node for `extent`, if it is one. Consecutive pieces
    /// have different importers, whose uplinks then add up.
    fn find_position(&self, extent: &Extent) -> Option<usize> {
        let mut ids = Vec::from_iter(self.election.iter_importers());
        // With a statement that only some members still have, they would disagree on every piece.
        ids.sort_unstable();
        ids.truncate(MIN_IMPORTER_COUNT);
        ids.sort_by_key(|id| compute_weight(*id, extent.heights.end() / ORDER_BLOCK_COUNT));
        let index = ids.iter().position(|id| *id == self.id)?;
        Some((index + ids.len() - usize::from(extent.pieces.start) % ids.len()) % ids.len())
    }

    /// Returns how many members lack `extent` of `slot`, and import it before this node if the
    /// importers fail. Any neighbors are a sample of the site. All pieces have one order, because each
    /// import restarts the wait for the others.
    fn count_earlier_importers(&self, pass: &Pass, extent: &Extent, slot: &Slot) -> f64 {
        let key = *extent.heights.end();
        let preceding = self.followers.iter().filter(|(id, follower)| {
            let peer = &pass.context.peers[id];
            compute_weight(follower.id, key) < compute_weight(self.id, key)
                && peer.common_height() >= *extent.heights.end()
                && !extent.is_held_by(peer, slot)
        });
        preceding.count() as f64
    }
}

impl Plan {
    /// Also blames the peers whose requests have become late.
    fn new(pass: &mut Pass, neighbors: &Neighbors) -> Self {
        let (now, rates) = (pass.now(), pass.context.peers.values().map(|it| it.link().get_rate()));
        let rate = rates.fold(pass.congestion.get_rate(), f64::max);
        let mut plan =
            Self { suppliers: Vec::new(), rate, request_count: 0, turns: BTreeMap::new() };
        let mut late_ids = Vec::new();
        for slot in iter_missing_slots(pass) {
            let (late, timely): (Vec<_>, Vec<_>) =
                plan.iter_lateness(pass, slot).partition(|it| it.1);
            plan.request_count += timely.len();
            late_ids.extend(late.into_iter().map(|it| it.0));
        }
        for id in late_ids {
            let source = pass.transfers.sources.get_mut(&id);
            if let Some(source) = source.filter(|it| it.get_failure_count() == 0) {
                source.start_backoff(now, MIN_REQUEST_TIMEOUT);
            }
        }
        for (id, neighbor) in neighbors.iter().filter(|(_, it)| it.role != Role::Unused) {
            let (peer, source) = pass.get_peer(id);
            plan.suppliers.push(Supplier {
                offer: pass.create_offer(id, peer, source),
                member_id: neighbor.is_site_member().then_some(neighbor.get_node_id()),
                is_local: neighbor.is_local(),
                is_distrusted: is_distrusted(pass, id),
            });
        }
        plan
    }

    fn compute_timeout(&self, pass: &Pass, id: PeerId, length: f64) -> Seconds {
        MIN_REQUEST_TIMEOUT
            + TIMEOUT_ROUND_TRIP_COUNT
                * pass.get_peer(id).0.link().round_trip.min(MIN_REQUEST_TIMEOUT)
            + TIMEOUT_TRANSFER_COUNT * length / self.rate
    }

    /// Iterates over the peers that are asked for `slot`, with whether each is late.
    fn iter_lateness(&self, pass: &Pass, slot: &Slot) -> impl Iterator<Item = (PeerId, bool)> {
        collect_progress(pass.now(), pass.context.peers, slot).into_iter().map(move |it| {
            let (id, age) = (it.attempt.peer, pass.now() - it.attempt.sent_at);
            let timeout = self.compute_timeout(pass, id, estimate_length(pass, slot));
            let is_slow = age > timeout && (!it.is_delivering || it.transfer.arrival > timeout);
            (id, is_slow || self.is_source_silent(pass, &it))
        })
    }

    /// Whether a peer that is no member has not started its reply, and sends no other one.
    fn is_source_silent(&self, pass: &Pass, Progress { attempt, transfer, .. }: &Progress) -> bool {
        let peer = pass.get_peer(attempt.peer).0;
        let timeout = MIN_SILENCE_TIMEOUT
            + SILENCE_ROUND_TRIP_COUNT * peer.link().round_trip
            + SILENCE_QUEUE_LENGTH / self.rate;
        !peer.capabilities().is_member()
            && transfer.received_bytes == 0.0
            && transfer.length > 0.0
            && pass.now() - attempt.sent_at.max(peer.link().active_at) > timeout
    }

    /// Whether `slot` needs a request.
    fn is_due(&self, pass: &Pass, slot: &Slot) -> bool {
        !slot.is_verified
            && slot.attempts.len() < MAX_ATTEMPT_COUNT
            && self.iter_lateness(pass, slot).all(|(_, is_late)| is_late)
    }

    /// Whether `supplier` may be asked for `length` bytes of `slot` now.
    fn has_capacity(&self, pass: &Pass, supplier: &Supplier, slot: &Slot, length: f64) -> bool {
        let (id, (peer, source)) = (supplier.offer.peer, pass.get_peer(supplier.offer.peer));
        let pipeline_count = (peer.link().round_trip + HOP_DELAY) * supplier.offer.rate / length;
        (self.request_count as f64) < MIN_REQUEST_COUNT + pipeline_count.floor()
            && (supplier.member_id.is_none() || source.requests.len() as f64 <= pipeline_count)
            && pass.is_ready(id)
            && pass.is_available(id, slot)
    }
}

/// Keeps the first [`MAX_LIST_LENGTH`] entries, and the later ones with a lower id than the last of
/// those. An importer withdraws with the worst access, and stays elected wherever that is not heard.
fn truncate_list(entries: &mut Vec<Importer>) {
    let Some(last_id) = entries.get(MAX_LIST_LENGTH - 1).map(|it| it.id) else { return };
    let later = entries.split_off(MAX_LIST_LENGTH);
    entries.extend(later.into_iter().filter(|it| it.id < last_id));
}

fn is_distrusted(pass: &Pass, id: PeerId) -> bool {
    let source = pass.get_peer(id).1;
    // One `Busy` reply is no failure, but a long series is.
    let failure_count = source.get_failure_count().max((source.get_refusal_time() > 0.0).into());
    let duration = DISTRUST_TIME * f64::from((1 << failure_count.min(8)) - 1);
    source.requested_at.is_some_and(|at| pass.now() - at < duration)
}

/// Any dialed peer that is no member counts as a source of the site, wherever it is: it has a new
/// block sooner than another site can relay it.
fn find_access(pass: &Pass, neighbors: &Neighbors) -> Option<SourceAccess> {
    let min_height = pass.window().end_height().saturating_sub(1);
    let accesses = neighbors.iter().filter_map(|(id, neighbor)| {
        let peer = &pass.context.peers[&id];
        match neighbor.is_member {
            _ if peer.find_last_held_height() < min_height || is_distrusted(pass, id) => None,
            true => (!neighbor.is_local()).then_some(SourceAccess::ThroughOtherSites),
            false => (!peer.is_inbound()).then_some(SourceAccess::InOwnSite),
        }
    });
    accesses.min()
}

fn iter_missing_slots<'p>(pass: &'p Pass) -> impl Iterator<Item = &'p Slot> {
    let window = pass.window();
    window.iter_requestable(window.consumed_height() + 1..u64::MAX).filter(|it| !it.is_verified)
}

/// Returns each missing piece, or each missing run whose pieces cannot be relayed.
fn list_extents(pass: &Pass) -> Vec<Extent> {
    let mut slots: Vec<_> = iter_missing_slots(pass).collect();
    slots.dedup_by_key(|slot| slot.run);
    let extents = slots.into_iter().flat_map(|slot| {
        divide_body(pass, slot, 0).map(|pieces| Extent { heights: slot.run.heights(), pieces })
    });
    extents.filter(|it| it.iter_slots(pass.window()).next().is_some()).collect()
}

/// Returns the length of one request for `slot`.
fn estimate_length(pass: &Pass, slot: &Slot) -> f64 {
    let length = pass.window().estimate_length(slot).max(1.0);
    let piece_length = PieceLayout::new(pass.chain).piece_length() as f64;
    if slot.length.is_some() && slot.attempts.is_empty() {
        length.min(piece_length)
    } else {
        length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_list_keeps_the_withdrawal_of_an_importer() {
        let create_entry = |id, access| Importer {
            id,
            access,
            is_elected: false,
            stripe_exponent: 0,
            age_milliseconds: 0,
        };
        let candidates = (10..40).map(|id| create_entry(id, SourceAccess::InOwnSite));
        let withdrawals = [3, 50].map(|id| create_entry(id, SourceAccess::ThroughOtherSites));
        let mut entries = Vec::from_iter(candidates.chain(withdrawals));
        truncate_list(&mut entries);
        assert!(entries.iter().map(|it| it.id).eq((10..26).chain([3])), "{entries:?}");
    }
}
