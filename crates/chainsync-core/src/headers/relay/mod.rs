//! Shares the download of headers among the members of a site, along a list of checkpoints.
//!
//! Elected importers fetch each *segment*, the headers between two skeleton entries, from outside
//! the site. Members announce and serve a segment as soon as they have it, in any order, so it
//! spreads as a run of bodies does. A segment says nothing about its sender's chain: it moves no
//! peer's pin, and fork choice treats its headers like any others.
//!
//! The relay schedules only the connections whose next skeleton entry most peers share. All others,
//! and all of them while the relay is stuck, are scheduled as on a lone node.
//! See `journal/header-relay.md`.

mod imports;
mod requests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::window::Window;
use super::session::{Job, JobKind};
use super::skeleton::STRIDE;
use super::{Context, HeaderSync};
use crate::bodies::election::{CANDIDATE_TIMEOUT, Election};
use crate::meter::{Meter, Seconds};
use crate::peers::Peer;
use crate::serve::SharedSegments;
use crate::tree::{HeaderNode, Result, Tree};
use crate::wire::{Features, HeaderSegments, MAX_HEADER_SEGMENT_COUNT, Message};
use crate::{BlockId, Config, HeaderBatch, PeerId, Storage};

/// Owns the pin of the last segment that was linked. No connection has this id.
const RELAY_PIN: PeerId = PeerId(u64::MAX - 3);
const UPDATE_INTERVAL: Seconds = 0.02;
/// New segments are announced in batches, and the candidates at the second interval.
const ANNOUNCE_INTERVAL: Seconds = 0.04;
const GOSSIP_INTERVAL: Seconds = 0.5;
/// A node whose members all lack its next headers waits this long for one of them to relay.
const START_DELAY: Seconds = 1.5;
/// Members share importers while their linked headers are at most this many segments apart.
const COHORT_SEGMENT_COUNT: u64 = MAX_HEADER_SEGMENT_COUNT as u64;
/// Headers are relayed only between checkpoints that are at most this far apart.
const MAX_CHECKPOINT_GAP: u64 = 16 * STRIDE;
/// Segments linked in one pass, which takes about 10 ms.
const MAX_LINKED_COUNT: usize = 32;
/// The relay is stuck once the commits have waited for headers for between these times, by the node's
/// turn. An adequately fast peer then still has its 20 s. That ends with a release beside a [fast](is_fast)
/// peer. While the commits wait for something else, such as a snapshot, it is stuck once the next segment
/// has been missing for three times as long, or longer while imports are slow.
const STUCK_WAITS: (Seconds, Seconds) = (5.0, 7.0);
/// A peer that fails gets no request for this long, and twice as long after each further failure.
const MIN_BACKOFF: Seconds = 1.0;
const MAX_FAILURE_COUNT: f64 = 5.0;
const DELIVERIES_PER_FAILURE: f64 = 8.0;
/// An import that takes longer than this shows that the sources are the limit, not the importers.
const SLOW_IMPORT_TIME: Seconds = 2.0;
const BUSY_DELAY: Seconds = 0.2;
const RATE_TIME: Seconds = 1.0;
const TAKEOVER_RATE_TIME: Seconds = 8.0;

/// A segment that has arrived.
#[derive(Debug)]
struct Segment {
    batch: Arc<HeaderBatch>,
    sender: PeerId,
    is_linked: bool,
    is_announced: bool,
}

/// What the relay knows about one connection.
#[derive(Debug, Default)]
struct Neighbor {
    /// Its last frame: the time, and the height that it had linked.
    report: Option<(Seconds, u64)>,
    /// The segments that it has announced, within this node's cohort.
    ends: BTreeSet<BlockId>,
    /// The highest segment of this node that it may know of.
    announced_height: u64,
    has_delivered: bool,
    /// Whether a request to it is late.
    is_late: bool,
    /// Each delivery takes back a part of one failure.
    failure_count: f64,
    failed_until: Seconds,
    busy_until: Seconds,
}

impl Neighbor {
    fn get_linked_height(&self, now: Seconds) -> Option<u64> {
        self.report.filter(|(time, _)| now - time < CANDIDATE_TIMEOUT).map(|(_, height)| height)
    }

    /// Whether it downloads the same segments as a node that has linked `height`.
    fn is_level(&self, now: Seconds, height: u64) -> bool {
        let max_distance = COHORT_SEGMENT_COUNT * STRIDE;
        self.get_linked_height(now).is_some_and(|it| it.abs_diff(height) <= max_distance)
    }

    /// Whether it counts as a holder.
    fn is_usable(&self, now: Seconds) -> bool {
        !self.is_late && now >= self.failed_until
    }

    /// Whether its offer is a reason not to import a segment.
    fn is_working(&self) -> bool {
        self.has_delivered && self.failure_count < 1.0
    }

    fn record_failure(&mut self, now: Seconds) {
        if now >= self.failed_until {
            self.failed_until = now + MIN_BACKOFF * self.failure_count.exp2();
            self.failure_count = MAX_FAILURE_COUNT.min(self.failure_count + 1.0);
        }
    }
}

/// The state of one download.
#[derive(Debug)]
struct Download {
    started_at: Seconds,
    /// The height of the last released block, and since when it is that.
    release: (u64, Seconds),
    /// Since when the commits wait for headers.
    waiting_since: Seconds,
    /// The index of the next segment, and since when it is that.
    next_index: (u64, Seconds),
    elected_at: Option<Seconds>,
    /// When each index entered the window.
    entry_times: BTreeMap<u64, Seconds>,
    /// The segments that did not extend the leading chain.
    rejected_ends: BTreeSet<BlockId>,
}

#[derive(Debug)]
pub(super) struct Relay {
    is_enabled: bool,
    /// Orders the members for each takeover.
    seed: u64,
    rng: SmallRng,
    election: Election,
    neighbors: BTreeMap<PeerId, Neighbor>,
    /// The connections to the members in this site, and whether requests use each.
    site_members: BTreeMap<PeerId, bool>,
    download: Option<Download>,
    segments: BTreeMap<BlockId, Segment>,
    served: SharedSegments,
    /// The connections that get header requests from the relay alone, unless it is stuck.
    agreeing_peers: BTreeSet<PeerId>,
    is_stuck: bool,
    /// Whether only [fast](is_fast) peers get requests, because the relay is stuck or a body is as late.
    is_yielding: bool,
    /// Counts the segments that arrive.
    segment_meter: Meter,
    takeover_meter: Meter,
    /// How long this node's last import took, or has taken so far if that is longer.
    import_time: Seconds,
    /// Whether its last complete import was far from slow.
    has_fast_source: bool,
    has_linkable_segment: bool,
    /// Whether another member downloads the same segments.
    has_partner: bool,
    updated_at: Seconds,
    announced_at: Seconds,
}

/// Returns the height up to which headers are relayed: that of the last checkpoint before a long gap.
///
/// Across a gap nothing shows that members are slower than a source until the progress promise is
/// broken. Above the last checkpoint, the hold also needs every source's proof at once.
fn find_target_height<S: Storage>(tree: &Tree<S>) -> u64 {
    let main_height = tree.get_main_tip().id.height;
    let find_next = |height: &u64| {
        Some(tree.anchor.find_checkpoint_height(height + MAX_CHECKPOINT_GAP))
            .filter(|it| it > height)
    };
    let is_beyond_window = |height: &u64| *height > main_height + 2 * COHORT_SEGMENT_COUNT * STRIDE;
    std::iter::successors(Some(main_height), |it| find_next(it).filter(|_| !is_beyond_window(it)))
        .last()
        .unwrap_or(main_height)
}

fn supports_relay(peer: &Peer) -> bool {
    peer.capabilities().features.contains(Features::MEMBERSHIP | Features::HEADER_SEGMENTS)
}

/// Whether `peer` has shown that it sends a segment within a second.
fn is_fast(peer: &Peer) -> bool {
    let segment_length = STRIDE as f64 * peer.capabilities().header_stride as f64;
    peer.link().is_measured() && peer.link().get_rate() > segment_length
}

impl Relay {
    pub(super) fn new(config: &Config, served: SharedSegments) -> Self {
        // The importers of bodies have ids from the same seed.
        let mut rng = SmallRng::seed_from_u64(!config.seed);
        Self {
            is_enabled: config.has_fleet_key && config.is_serving,
            election: Election::new(rng.random(), CANDIDATE_TIMEOUT),
            seed: rng.random(),
            rng,
            neighbors: BTreeMap::new(),
            site_members: BTreeMap::new(),
            download: None,
            segments: BTreeMap::new(),
            served,
            agreeing_peers: BTreeSet::new(),
            is_stuck: false,
            is_yielding: false,
            segment_meter: Meter::new(RATE_TIME),
            takeover_meter: Meter::new(TAKEOVER_RATE_TIME),
            import_time: 0.0,
            has_fast_source: false,
            has_linkable_segment: false,
            has_partner: false,
            updated_at: f64::MIN,
            announced_at: f64::MIN,
        }
    }

    pub(super) fn remove_peer(&mut self, id: PeerId) {
        self.neighbors.remove(&id);
    }

    pub(super) fn is_scheduling(&self, id: PeerId) -> bool {
        !self.is_stuck && self.agreeing_peers.contains(&id)
    }

    /// Whether a peer that sends `segment_rate` segments a second may be asked for those beyond the
    /// next. Members that each ask a slow peer for them take its uplink from their importers.
    pub(super) fn allows_lookahead(&self, id: PeerId, segment_rate: f64) -> bool {
        !self.agreeing_peers.contains(&id) || segment_rate * SLOW_IMPORT_TIME > 1.0
    }

    /// Has each segment linked again, after the tree has dropped headers.
    pub(super) fn unlink_segments(&mut self) {
        self.segments.values_mut().for_each(|segment| segment.is_linked = false);
    }

    pub(super) fn has_segment(&self, end: BlockId) -> bool {
        self.segments.contains_key(&end)
    }

    pub(super) fn has_pending_work(&self) -> bool {
        self.has_linkable_segment
    }

    pub(super) fn record_failure(&mut self, now: Seconds, id: PeerId, is_busy: bool) {
        let neighbor = self.neighbors.entry(id).or_default();
        match is_busy {
            true => neighbor.busy_until = now + BUSY_DELAY,
            false => neighbor.record_failure(now),
        }
    }

    /// Records that the headers are linked up to `height`. Returns whether the download is starting.
    fn update_download<S: Storage>(&mut self, context: &Context<'_, S>, height: u64) -> bool {
        let (now, tree, released_height) = (context.now, &*context.tree, context.released.height);
        let (next_index, slowdown) = (height / STRIDE + 1, self.compute_slowdown());
        let download = self.download.get_or_insert_with(|| Download {
            started_at: now,
            release: (released_height, now),
            waiting_since: now,
            next_index: (next_index, now),
            elected_at: None,
            entry_times: BTreeMap::new(),
            rejected_ends: BTreeSet::new(),
        });
        let max_wait = STUCK_WAITS.0 + self.election.estimate_turn(STUCK_WAITS.1 - STUCK_WAITS.0);
        let checkpoint_height = tree.anchor.find_checkpoint_height(tree.get_main_tip().id.height);
        let has_released = released_height != download.release.0;
        if has_released {
            download.release = (released_height, now);
        }
        let is_wait_over = match now - download.waiting_since > max_wait {
            true => has_released && context.peers.values().any(is_fast),
            false => has_released || released_height < checkpoint_height,
        };
        if is_wait_over {
            download.waiting_since = now;
        }
        if next_index != download.next_index.0 {
            download.next_index = (next_index, now);
        }
        self.is_stuck = now - download.waiting_since > max_wait
            || now - download.next_index.1 > 3.0 * slowdown * max_wait;
        let awaits_body = || context.peers.values().any(|it| it.link().has_body_request());
        self.is_yielding = self.is_stuck || (now - download.release.1 > max_wait && awaits_body());
        let first_unlinked = BlockId { height: height + 1, ..BlockId::default() };
        download.rejected_ends = download.rejected_ends.split_off(&first_unlinked);
        self.neighbors.values_mut().for_each(|it| it.ends = it.ends.split_off(&first_unlinked));
        now - download.started_at < START_DELAY
    }

    /// Drops the segments that the main log has, or that will not be linked.
    fn remove_segments(&mut self, main_height: u64, window: Option<&Window>) {
        self.segments.retain(|end, segment| {
            end.height > main_height
                && window.is_some_and(|it| {
                    if segment.is_linked { it.retains(*end) } else { it.may_need(*end) }
                })
        });
        self.served.lock().retain(|end, _| self.segments.contains_key(end));
    }

    /// Tells the members about new segments and the candidates, if either is due.
    fn announce_segments<S>(&mut self, context: &mut Context<'_, S>, linked_height: u64) {
        let now = context.now;
        // On a full link candidates expire and return, and each change would be another list.
        let interval = if self.is_stuck { 2.0 * GOSSIP_INTERVAL } else { ANNOUNCE_INTERVAL };
        if now - self.announced_at < interval {
            return;
        }
        self.announced_at = now;
        let importers = self.election.poll_list(now, GOSSIP_INTERVAL);
        let members = context.peers.iter().filter(|(_, peer)| supports_relay(peer));
        for (id, claimed_height) in Vec::from_iter(members.map(|(id, it)| (*id, it.claim().height)))
        {
            let neighbor = self.neighbors.entry(id).or_default();
            let height = neighbor.get_linked_height(now).unwrap_or(claimed_height);
            // Its cohort has room for the segments of a range that rises with its height.
            let max_height = height.saturating_add(COHORT_SEGMENT_COUNT * STRIDE);
            let known_height = std::mem::replace(&mut neighbor.announced_height, max_height);
            let is_new = |(end, segment): &(&BlockId, &Segment)| {
                (height.saturating_add(1)..=max_height).contains(&end.height)
                    && (!segment.is_announced || end.height > known_height)
                    && !neighbor.ends.contains(end)
            };
            let ends = self.segments.iter().filter(is_new).map(|(end, _)| *end);
            let ends = Vec::from_iter(ends.take(MAX_HEADER_SEGMENT_COUNT));
            let is_far_ahead = height > linked_height + COHORT_SEGMENT_COUNT * STRIDE;
            if !ends.is_empty() || known_height == 0 || (importers.is_some() && !is_far_ahead) {
                let importers = importers.clone().filter(|_| self.site_members.contains_key(&id));
                let importers = importers.unwrap_or_default();
                let segments = HeaderSegments { linked_height, ends, importers };
                context.peers.send(id, Message::HeaderSegments(segments));
            }
        }
        self.segments.values_mut().for_each(|segment| segment.is_announced = true);
    }
}

impl HeaderSync {
    pub(crate) fn handle_segments<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        HeaderSegments { linked_height, ends, importers }: HeaderSegments,
    ) {
        let (now, relay) = (context.now, &mut self.relay);
        if !relay.is_enabled || !context.peers.get(&id).is_some_and(supports_relay) {
            return;
        }
        let neighbor = relay.neighbors.entry(id).or_default();
        neighbor.report = Some((now, linked_height));
        let Some(download) = &relay.download else { return };
        let height = download.next_index.0 * STRIDE;
        neighbor.ends.extend(ends);
        while neighbor.ends.len() > MAX_HEADER_SEGMENT_COUNT {
            neighbor.ends.pop_last();
        }
        if relay.site_members.contains_key(&id) && neighbor.is_level(now, height) {
            relay.election.merge_list(now, &importers, true);
        }
    }

    /// Keeps the reply to a [`JobKind::Segment`] request until it can be linked.
    pub(super) fn handle_segment_reply<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        job: &Job,
        batch: HeaderBatch,
    ) {
        let (now, relay, count) = (context.now, &mut self.relay, batch.hashes().len());
        let (Some(peer), neighbor) =
            (context.peers.get_mut(&id), relay.neighbors.entry(id).or_default())
        else {
            return;
        };
        let length = count * peer.capabilities().header_stride;
        let is_complete =
            |end: &BlockId| count as u64 == job.count && batch.hashes().last() == Some(&end.hash);
        let Some(end) = job.end.filter(is_complete) else {
            peer.link_mut().charge_headers(length, 0);
            neighbor.ends.retain(|end| Some(*end) != job.end);
            return neighbor.record_failure(now);
        };
        (peer.link_mut().timeout_count, neighbor.has_delivered) = (0, true);
        neighbor.failure_count = (neighbor.failure_count - DELIVERIES_PER_FAILURE.recip()).max(0.0);
        if !relay.site_members.contains_key(&id) {
            relay.import_time = now - job.sent_at;
            relay.has_fast_source = relay.import_time < SLOW_IMPORT_TIME / 2.0;
        }
        if relay.segments.contains_key(&end) {
            return peer.link_mut().charge_headers(0, length);
        }
        peer.record_delivery(now);
        let batch = Arc::new(batch);
        relay.served.lock().insert(end, batch.clone());
        relay
            .segments
            .insert(end, Segment { batch, sender: id, is_linked: false, is_announced: false });
        relay.segment_meter.add(now, 1.0);
        // The next request need not wait for the interval.
        relay.updated_at = f64::MIN;
    }

    /// Links the segments that follow the leading chain.
    pub(super) fn link_segments<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        let (now, tree, relay) = (context.now, &mut *context.tree, &mut self.relay);
        relay.has_linkable_segment = false;
        let Some(download) = &mut relay.download else { return Ok(()) };
        let unlinked = relay.segments.iter_mut().filter(|(_, it)| !it.is_linked);
        for (index, (&end, segment)) in unlinked.enumerate() {
            let (batch, front) = (&*segment.batch, tree.find_front());
            let height = end.height - batch.hashes().len() as u64;
            relay.has_linkable_segment = height <= front.id.height && index == MAX_LINKED_COUNT;
            if height > front.id.height || relay.has_linkable_segment {
                break;
            }
            let parent =
                BlockId { height, hash: tree.chain().parse_header(batch.header(0)).parent };
            let link = tree.find_link(parent, batch);
            let extension = link.and_then(|link| {
                link.map(|it| tree.extend(it, batch, context.unix_seconds)).transpose()
            });
            // The segment must not meet a corrupt record again in each pass.
            segment.is_linked = extension.is_err();
            let extension = extension?;
            // The peers of a lighter branch prove it by themselves.
            let is_leading =
                |last: HeaderNode| last.work > front.work || tree.is_ancestor(last, front);
            // A member passes on headers that it could not yet check in context, so none bans it.
            match extension.filter(|it| it.rejection.is_none() && is_leading(it.last)) {
                Some(extension) => {
                    segment.is_linked = true;
                    self.lookahead.mark_linked(height + 1, batch.hashes());
                    if extension.last.work > front.work {
                        tree.set_pin(RELAY_PIN, extension.last);
                        self.locators.record_growth(now, extension.new_count, true);
                    }
                }
                None => {
                    cov_mark::hit!(relayed_segment_is_rejected);
                    download.rejected_ends.insert(end);
                    let sender = relay.neighbors.get_mut(&segment.sender);
                    sender.into_iter().for_each(|it| it.record_failure(now));
                }
            }
        }
        relay.segments.retain(|end, it| it.is_linked || !download.rejected_ends.contains(end));
        Ok(())
    }

    /// Whether the node and other members are fetching the headers up to a checkpoint.
    pub(crate) fn is_relaying(&self) -> bool {
        self.relay.download.is_some() && self.relay.has_partner
    }

    /// Whether to call [`HeaderSync::update_relay`].
    pub(crate) fn is_relay_due<S: Storage>(&self, now: Seconds, tree: &Tree<S>) -> bool {
        let relay = &self.relay;
        relay.is_enabled
            && now - relay.updated_at >= UPDATE_INTERVAL
            && (relay.download.is_some()
                || find_target_height(tree) >= tree.get_main_tip().id.height + STRIDE)
    }

    /// Requests and announces segments.
    pub(crate) fn update_relay<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        site_members: BTreeMap<PeerId, bool>,
    ) -> Result<()> {
        let (now, relay) = (context.now, &mut self.relay);
        let (front, target_height) = (context.tree.find_front(), find_target_height(context.tree));
        let (height, main_height) = (front.id.height, context.tree.get_main_tip().id.height);
        if std::mem::replace(&mut relay.site_members, site_members) != relay.site_members {
            relay.election.request_list();
        }
        relay.agreeing_peers.clear();
        relay.updated_at = now;
        if target_height <= height {
            // The pin keeps the headers until the main log has them.
            if main_height >= target_height {
                context.tree.remove_pin(RELAY_PIN);
                relay.download = None;
            }
            relay.announce_segments(context, height);
            relay.remove_segments(main_height, None);
            relay.neighbors.values_mut().for_each(|it| it.ends.clear());
            for session in self.sessions.values_mut() {
                session.withdraw_jobs(context, |_, job| job.kind == JobKind::Segment);
            }
            return Ok(());
        }
        let is_starting = relay.update_download(context, height);
        let has_partner = relay.neighbors.values().any(|it| it.is_level(now, height));
        let members = context.peers.values().filter(|it| supports_relay(it));
        let max_member_height = members.map(|it| it.claim().height).max();
        let is_awaiting_partner =
            is_starting && max_member_height.is_some_and(|it| it < height + STRIDE);
        relay.has_partner = has_partner;
        let window = Window::new(context, relay, &self.sessions, (front, target_height))?;
        relay.remove_segments(main_height, Some(&window));
        if has_partner || is_awaiting_partner {
            relay.agreeing_peers = window.list_agreeing_peers();
        }
        relay.update_election(now, &window);
        relay.withdraw_requests(context, &mut self.sessions, &window);
        if relay.is_yielding {
            relay.abort_long_replies(context, &self.sessions, height);
        }
        if has_partner {
            relay.request_segments(context, &mut self.sessions, &window);
        }
        relay.announce_segments(context, height);
        Ok(())
    }
}
