//! What the policies of one scheduling pass read, and the requests and cancels that they issue.

use std::collections::BTreeMap;

use super::congestion::CongestionController;
use super::pages::Pages;
use super::source::{Source, Trust};
use super::window::{Attempt, Block, MAX_GROUP_COUNT, Slot, SlotKey, Window};
use super::{Context, Failure, MainLog};
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::peers::{Peer, PeerTable};
use crate::tree::Result;
use crate::wire::{Capabilities, MAX_RUN_COUNT, PayloadKind};
use crate::{
    Action, BlockId, BodyRequest, Chain, HeaderRecords, MemoryClass, PeerId, RequestId, Run,
    round_up_capacity,
};

/// Body requests leave this much of a connection's pipeline to header requests.
const RESERVED_REQUEST_COUNT: usize = 8;
/// A run of several blocks is split if its transfer would take longer than this.
const MAX_RUN_DURATION: Seconds = 4.0;
/// A peer that sends each block by itself gets no more in a run than it sends in this time.
const MAX_GATHERING_TIME: Seconds = 0.25;
/// Replies are ordered, so a body above the commit limit delays the headers that would raise that
/// limit. One that takes longer than this is requested only from an idle peer without an open claim.
const MAX_HEADER_DELAY: Seconds = 1.0;
/// Added to the estimates of a peer that has delivered no body, which keeps it off urgent runs:
/// a constant, and round trips for TCP's slow start.
const UNPROVEN_DELAY: Seconds = 0.2;
const SLOW_START_ROUND_TRIPS: f64 = 3.0;
/// A body of unknown length first reserves this multiple of the mean.
const RESERVATION_MARGIN: f64 = 1.1;
/// A peer that reached this part of a typical transfer's rate may have been limited by the link.
const FULL_SHARE_FRACTION: f64 = 0.75;
/// A peer without a current measurement is assumed to reach this part of a typical transfer's rate.
const UNMEASURED_RATE_FRACTION: f64 = 0.5;

#[cfg(test)]
thread_local! {
    /// Counts offers, which are the unit of a pass's work.
    pub(super) static OFFER_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// The window and the requests for its runs, which change together.
#[derive(Debug)]
pub(super) struct Transfers {
    pub(super) window: Window,
    pub(super) pages: Pages,
    /// Has the same keys as the peer table.
    pub(super) sources: BTreeMap<PeerId, Source>,
}

impl Transfers {
    /// Forgets a request, and returns its slot.
    pub(super) fn remove_attempt(&mut self, id: PeerId, request: RequestId) -> Option<SlotKey> {
        let source = self.sources.get_mut(&id)?;
        let key = source.requests.remove(&request)?;
        source.further_block_counts.remove(&request);
        self.window.modify(key, |slot| slot.remove_attempt(id));
        Some(key)
    }

    /// Cancels a request without blaming the peer, and returns its slot.
    pub(super) fn cancel(
        &mut self,
        peers: &mut PeerTable,
        id: PeerId,
        request: RequestId,
    ) -> Option<SlotKey> {
        self.remove_attempt(id, request).inspect(|_| peers.cancel_request(id, request))
    }

    /// Frees the memory of a request for the slot at `key` until its reply starts.
    pub(super) fn release_buffer(&mut self, peers: &mut PeerTable, key: SlotKey, attempt: Attempt) {
        peers.release_buffer(attempt.peer, attempt.id);
        self.window.modify(key, |slot| slot.set_reserved_time(attempt.peer, None));
    }

    /// Records that the reply to `request` has started, and so holds memory.
    pub(super) fn record_reply_start(&mut self, now: Seconds, id: PeerId, request: RequestId) {
        if let Some(&key) = self.sources.get(&id).and_then(|source| source.requests.get(&request))
            && self.window.slots()[&key].find_attempt(id).is_some_and(|it| it.reserved_at.is_none())
        {
            self.window.modify(key, |slot| slot.set_reserved_time(id, Some(now)));
        }
    }

    /// Cancels all requests for the slot at `key`. Their peers have not had their turn at the head
    /// run, and must not wait for those of all others.
    fn cancel_attempts(&mut self, peers: &mut PeerTable, key: SlotKey) {
        for Attempt { peer, id, .. } in self.window.slots()[&key].attempts.clone() {
            self.cancel(peers, peer, id);
            self.sources.entry(peer).and_modify(|source| source.record.tried_at = None);
        }
    }

    /// Splits the slot of `run`, which has no attempt, after `count` blocks.
    pub(super) fn split_run(
        &mut self,
        log: &mut dyn MainLog,
        chain: &dyn Chain,
        run: Run,
        count: usize,
    ) -> Result<()> {
        let records = self.pages.read_run(log, run)?;
        self.window.split(&describe_blocks(chain, run.first_height, &records), count);
        Ok(())
    }

    /// Cancels a request and records `failure`. Returns whether the request was outstanding.
    pub(super) fn fail(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        (id, request): (PeerId, RequestId),
        failure: Failure,
    ) -> bool {
        let Some(key) = self.cancel(peers, id, request) else { return false };
        self.sources.entry(id).and_modify(|source| source.add_failure(now, failure));
        self.window.modify(key, |slot| {
            slot.add_failure(now, id, failure == Failure::Busy);
            slot.needs_full_reservation |= failure == Failure::Busy;
        });
        true
    }
}

/// When a peer would deliver a request that is sent now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub(super) peer: PeerId,
    /// Time until the first byte, with the penalty for its record.
    pub(super) start: Seconds,
    pub(super) rate: f64,
    /// Time for a typical run if nothing were queued.
    pub(super) latency: Seconds,
    /// Whether a long body would be requested from it in pieces.
    pub(super) has_pieces: bool,
}

impl Offer {
    pub(super) fn estimate_arrival(&self, length: f64) -> Seconds {
        self.start + length / self.rate
    }
}

/// Which requests leave enough of the link to the head run.
#[derive(Debug, Default)]
pub(super) struct Admission {
    /// First height of the head run.
    pub(super) height: u64,
    /// How many more transfers may start, if that is limited.
    pub(super) spare_count: Option<usize>,
    /// A peer that has failed must not take pieces that a better one can send in time.
    pub(super) min_trust: Option<Trust>,
    /// The senders of the head run, whose further requests do not delay it.
    pub(super) senders: Vec<PeerId>,
    /// Whether the head run is late, and whether other runs then wait because it needs a request.
    pub(super) is_late: bool,
    pub(super) is_exclusive: bool,
}

impl Admission {
    fn allows_request(&self, id: PeerId, source: &Source, slot: &Slot) -> bool {
        Some(source.record.trust) >= self.min_trust
            && (self.spare_count != Some(0) || self.senders.contains(&id))
            && (!self.is_exclusive || slot.run.first_height == self.height)
    }
}

pub(super) struct Pass<'a> {
    pub(super) context: Context<'a>,
    pub(super) chain: &'a dyn Chain,
    pub(super) transfers: &'a mut Transfers,
    pub(super) congestion: &'a CongestionController,
    /// Time for which the executor has written bodies to work on.
    pub(super) executor_backlog: Seconds,
    /// Time after `executor_backlog` from which a late run leaves the link or the executor idle.
    pub(super) idle_start: Seconds,
    /// A body of more than twice this length is requested in pieces even from a fast peer.
    pub(super) max_part_length: f64,
    /// A run that starts above this height is not split for a slow or unmeasured member. Its parts
    /// would take a round trip each, and no member can relay the run before it has them all.
    pub(super) max_member_split_height: u64,
    /// The part of the available pieces that a request skips, from 0 to below 1. Members that take
    /// different pieces from one holder can exchange them.
    pub(super) piece_offset: f64,
    /// Peers that were deferred at or after this time get no request.
    pub(super) deferred_since: Option<Seconds>,
    pub(super) is_division_useful: bool,
    pub(super) admission: Admission,
    pub(super) preferred_members: super::mirror_filter::PreferredMembers,
}

impl Pass<'_> {
    pub(super) fn now(&self) -> Seconds {
        self.context.now
    }

    pub(super) fn window(&self) -> &Window {
        &self.transfers.window
    }

    pub(super) fn get_peer(&self, id: PeerId) -> (&Peer, &Source) {
        (&self.context.peers[&id], &self.transfers.sources[&id])
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = (PeerId, &Peer, &Source)> {
        let pairs = self.context.peers.iter().zip(self.transfers.sources.values());
        pairs.map(|((id, peer), source)| (*id, peer, source))
    }

    /// Returns the rate to assume for a peer whose connection has not been measured.
    fn find_assumed_rate(&self, peer: &Peer, source: &Source) -> Option<f64> {
        let rate = UNMEASURED_RATE_FRACTION * self.congestion.get_transfer_rate();
        match source.record.rate {
            Some(previous_rate) => source.requested_at.is_none().then_some(previous_rate),
            None if peer.link().received_bytes == 0 => (rate > 0.0).then_some(rate),
            None => (!peer.link().is_measured() && rate > peer.link().get_rate()).then_some(rate),
        }
    }

    pub(super) fn create_offer(&self, id: PeerId, peer: &Peer, source: &Source) -> Offer {
        #[cfg(test)]
        OFFER_COUNT.set(OFFER_COUNT.get() + 1);
        let link = peer.link();
        let mut rate = self.find_assumed_rate(peer, source).unwrap_or_else(|| link.get_rate());
        // On a full link, a peer that got its share before gets the current share.
        if let Some(share) = self.congestion.get_share() {
            let had_share = source.record.rate_fraction.is_some_and(|it| it > FULL_SHARE_FRACTION);
            rate = if had_share { share } else { rate.min(share) };
        }
        let mut penalty = source.get_penalty(self.now());
        if !source.has_delivered() {
            penalty += UNPROVEN_DELAY;
        }
        if !source.has_delivered() || link.has_been_idle(self.now()) {
            penalty += SLOW_START_ROUND_TRIPS * link.round_trip;
        }
        let latency = penalty + link.round_trip + self.window().mean_length() / rate;
        Offer {
            peer: id,
            start: penalty + link.estimate_start(self.now()),
            rate,
            latency,
            has_pieces: self.divides_bodies(peer),
        }
    }

    /// The offers of all peers that may hold bodies.
    pub(super) fn iter_offers(&self) -> impl Iterator<Item = Offer> {
        let peers = self.iter_peers().filter(|(_, peer, _)| peer.common_height() > 0);
        peers.map(|(id, peer, source)| self.create_offer(id, peer, source))
    }

    /// Returns the same by ascending latency.
    pub(super) fn collect_offers(&self) -> Vec<Offer> {
        let mut offers: Vec<_> = self.iter_offers().collect();
        offers.sort_by(|left, right| left.latency.total_cmp(&right.latency));
        offers
    }

    /// Whether the peer may get requests other than for the head run.
    pub(super) fn is_ready(&self, id: PeerId) -> bool {
        let (peer, source) = self.get_peer(id);
        peer.resume_at() <= self.now() && !peer.is_in_debt() && !source.is_backing_off(self.now())
    }

    /// Whether the peer's bodies, cancelled ones included, occupy the link or are about to.
    pub(super) fn is_sending(&self, id: PeerId) -> bool {
        let link = self.context.peers[&id].link();
        let is_expected = match link.get_state(self.now()) {
            TransferState::Active => true,
            // The queue of a full link delays the first byte.
            TransferState::Overdue => {
                link.iter_replies(self.now()).next().is_some_and(|it| it.arrival.is_finite())
            }
            TransferState::Idle | TransferState::Stalled => false,
        };
        is_expected && link.has_body_request()
    }

    /// Whether the peer holds the run of `slot` and may be asked for it.
    pub(super) fn is_available(&self, id: PeerId, slot: &Slot) -> bool {
        let (peer, source) = self.get_peer(id);
        self.admission.allows_request(id, source, slot)
            && self.deferred_since.is_none_or(|since| source.record.deferred_at < Some(since))
            && self.is_held_by(peer, slot)
            && peer.link().get_request_count()
                < peer.capabilities().get_max_request_count() - RESERVED_REQUEST_COUNT
            && slot.is_peer_eligible(self.now(), id)
            && !self.would_delay_headers(peer, slot)
            && !(peer.is_mirror() && self.preferred_members.has_run(self, slot.run))
    }

    fn would_delay_headers(&self, peer: &Peer, slot: &Slot) -> bool {
        let link = peer.link();
        // A claim may be queued behind the last reply.
        let is_idle =
            link.get_request_count() == 0 && self.now() - link.active_at > link.round_trip;
        // While it owes headers, bodies may fill only the round trips between them.
        let max_delay = if peer.has_pending_headers() {
            MAX_HEADER_DELAY.min(2.0 * link.get_credit() / link.get_rate())
        } else {
            MAX_HEADER_DELAY
        };
        slot.run.first_height > self.context.commit_limit
            && (peer.has_pending_headers() || !is_idle)
            && link.get_backlog() + self.window().estimate_length(slot)
                > max_delay * link.get_rate()
    }

    /// Returns the greatest length of a reply for `slot`, which is exact if the slot has a length.
    fn compute_max_length(&self, slot: &Slot) -> usize {
        let max_length = self.chain.max_body_length();
        let Some(part) = slot.part() else { return slot.length.unwrap_or(max_length) };
        let body_length = slot.length.and(part.assembly.find_body_length()).unwrap_or(max_length);
        part.assembly.layout().compute_reply_length(body_length, &part.pieces)
    }

    /// Returns the budget bytes that a request for `slot` needs to be admitted, and those that it
    /// then holds. Holding the maximum for each of many small blocks would leave the link idle;
    /// see `journal/bitcoin-reservations.md`.
    pub(super) fn compute_reservation(&self, slot: &Slot) -> (usize, usize) {
        let max_length = self.compute_max_length(slot);
        let is_head = || self.window().get_requestable_head().is_some_and(|it| it.run == slot.run);
        let length = if slot.length.is_some() || slot.needs_full_reservation || is_head() {
            max_length
        } else {
            max_length.min((RESERVATION_MARGIN * self.window().estimate_length(slot)) as usize)
        };
        let record_length = HeaderRecords::PREFIX_LENGTH + self.chain.header_length();
        let header_bytes = slot.run.block_count() * record_length;
        (round_up_capacity(max_length) + header_bytes, round_up_capacity(length) + header_bytes)
    }

    /// Requests the slot at `key`, or some of its blocks or pieces, from a peer. Returns `false` if
    /// `class` has no memory for it.
    pub(super) fn request(&mut self, id: PeerId, key: SlotKey, class: MemoryClass) -> Result<bool> {
        while let Some(count) = self.find_shorter_count(id, key) {
            self.split(key.height, count)?;
        }
        let Some(key) = self.select_pieces(id, key, class)? else { return Ok(false) };
        let (peer, max_count) = (&self.context.peers[&id], self.get_max_run_count(id));
        if max_count > 1 && key == key.height.into() {
            self.transfers.window.extend(key.height, max_count, |run| peer.has_run(run));
        }
        let has_runs = peer.capabilities().body_runs;
        let (now, slot) = (self.now(), &self.window().slots()[&key]);
        let (run, scope, length) =
            (slot.run, slot.scope.clone(), self.window().estimate_length(slot));
        let max_length = self.compute_max_length(slot);
        let (is_duplicate, memory) = (!slot.attempts.is_empty(), self.context.memory);
        // Admission at the full capacity leaves room for one reservation to grow back to it.
        let (admitted_bytes, held_bytes) = self.compute_reservation(slot);
        let Some(mut reservation) = memory.try_reserve(class, admitted_bytes) else {
            return Ok(false);
        };
        reservation.shrink_to(held_bytes);
        let headers = self.transfers.pages.read_run(self.context.log, run)?;
        if !is_duplicate && key == key.height.into() {
            self.transfers.pages.record_request(run);
        }
        let headroom = memory.get_headroom(class);
        let request = BodyRequest {
            run,
            headers,
            max_length,
            reservation,
            headroom,
            body_lengths: Vec::new(),
            scope,
        };
        let (peer, source) = self.get_peer(id);
        let assumed_rate = self.find_assumed_rate(peer, source);
        if !self.is_sending(id) {
            self.admission.spare_count = self.admission.spare_count.map(|it| it.saturating_sub(1));
        }
        let peers = &mut *self.context.peers;
        if let Some((peer, rate)) = peers.get_mut(&id).zip(assumed_rate) {
            peer.link_mut().assume_rate(rate);
        }
        let create_action =
            |request_id| Action::RequestBodies { peer: id, id: request_id, request };
        let kind = Some(PayloadKind::Bodies);
        let request = peers.send_request(now, id, kind, length as usize, create_action);
        let expected_at = now + peers[&id].link().estimate_start(now);
        self.transfers.sources.entry(id).and_modify(|source| {
            source.requests.insert(request, key);
            if !has_runs && run.block_count() > 1 {
                source.further_block_counts.insert(request, run.block_count() - 1);
            }
            source.requested_at = Some(now);
        });
        let attempt =
            Attempt { peer: id, id: request, sent_at: now, expected_at, reserved_at: Some(now) };
        self.transfers.window.modify(key, |slot| slot.add_attempt(attempt));
        self.context.counters.duplicate_requests += u64::from(is_duplicate);
        Ok(true)
    }

    /// Most blocks of unknown length in a new request to a peer.
    fn get_max_run_count(&self, id: PeerId) -> usize {
        let (peer, source) = self.get_peer(id);
        let timely_count =
            MAX_GATHERING_TIME * peer.link().get_rate() / self.window().get_mean_body_length();
        match peer.capabilities() {
            Capabilities { body_runs: true, .. } => MAX_RUN_COUNT as usize,
            Capabilities { answers_every_request: true, .. } => 1,
            _ => source.get_max_run_count().min(timely_count as usize).clamp(1, MAX_GROUP_COUNT),
        }
    }

    /// Returns the block count to which a run must be cut for a peer: if its protocol has no runs and
    /// it has not earned one of that length, or if the run would take it longer than the largest
    /// body, which is all that the progress promise allows for.
    fn find_shorter_count(&self, id: PeerId, key: SlotKey) -> Option<usize> {
        let (peer, slot) = (&self.context.peers[&id], &self.window().slots()[&key]);
        let rate = if peer.link().received_bytes > 0 { peer.link().get_rate() } else { 0.0 };
        let max_length = self.chain.max_body_length().max((rate * MAX_RUN_DURATION) as usize);
        let likely_count = self.window().get_likely_count();
        match slot.run.block_count() {
            1 => None,
            count if peer.capabilities().body_runs => {
                let may_split =
                    !peer.capabilities().is_member() || key.height <= self.max_member_split_height;
                let length = slot.length.filter(|length| may_split && *length > max_length)?;
                // Halving would leave a run of each power of two.
                Some((count * max_length / length).clamp(1, count / 2))
            }
            _ if peer.capabilities().answers_every_request
                || slot.length.is_some()
                || slot.needs_full_reservation =>
            {
                Some(1)
            }
            count if count > 2 * likely_count => Some(likely_count),
            // A split would cancel the other copies.
            _ if !slot.attempts.is_empty() => None,
            count => Some(self.get_max_run_count(id)).filter(|max_count| *max_count < count),
        }
    }

    /// Cancels the requests for the slot at `first_height`, and splits it after `count` blocks.
    pub(super) fn split(&mut self, first_height: u64, count: usize) -> Result<()> {
        let run = self.window().slots()[&first_height.into()].run;
        self.transfers.cancel_attempts(self.context.peers, first_height.into());
        self.transfers.split_run(self.context.log, self.chain, run, count)
    }

    /// Cancels a request without blaming the peer.
    pub(super) fn cancel(&mut self, id: PeerId, request: RequestId) {
        self.transfers.cancel(self.context.peers, id, request);
    }
}

/// Returns the blocks of `records`, none of them marked as stored.
pub(super) fn describe_blocks(
    chain: &dyn Chain,
    first_height: u64,
    records: &HeaderRecords,
) -> Vec<Block> {
    let blocks = (first_height..).zip(records.iter()).map(|(height, record)| Block {
        id: BlockId { height, hash: record.hash },
        length: chain.parse_header(record.header).body_length.map(|length| length as usize),
        is_stored: false,
    });
    blocks.collect()
}

/// Reads `count` blocks from `log`, and marks those whose bodies the store holds.
pub(super) fn read_blocks(
    log: &mut dyn MainLog,
    chain: &dyn Chain,
    first_height: u64,
    count: usize,
) -> Result<Vec<Block>> {
    let records = log.read_headers(first_height, count)?;
    let mut blocks = describe_blocks(chain, first_height, &records);
    mark_stored_blocks(&mut blocks, log.find_bodies(first_height, &records)?);
    Ok(blocks)
}

/// Marks each of `blocks` that has one of `stored_lengths`.
pub(super) fn mark_stored_blocks(blocks: &mut [Block], stored_lengths: Vec<Option<u32>>) {
    for (block, length) in blocks.iter_mut().zip(stored_lengths) {
        if let Some(length) = length {
            (block.length, block.is_stored) = (Some(length as usize), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::bodies::fixture::Fixture;

    #[test]
    fn peers_whose_copies_a_split_cancels_keep_their_turn() {
        let mut fixture = Fixture::new(1, 1 << 30);
        (0..3).for_each(|_| _ = fixture.add_peer(10e6, 0.0));
        fixture.run_for(2.0);
        let transfers = &mut fixture.bodies.transfers;
        assert!(transfers.sources.values().any(|it| it.record.tried_at.is_some()));
        transfers.cancel_attempts(&mut fixture.peers, 1.into());
        let mut sources = transfers.sources.values();
        assert!(sources.all(|it| it.record.tried_at.is_none() && it.requests.is_empty()));
    }
}
