//! Decides which body requests a server queues and which it answers with `Busy`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::meter::Meter;
use crate::{BlockHash, PeerId};

/// Upload time that may be queued. Longer, and clients wait for bodies that another server could
/// send now; shorter than a round trip, and the uplink idles between requests.
const MAX_BACKLOG: Duration = Duration::from_millis(400);
/// One connection counts for at most this fraction of the backlog limit. Fewer connections than
/// this are never refused, because their own links may be what limits the rate.
const MIN_CONNECTION_COUNT: f64 = 4.0;
/// A connection with nothing queued is admitted up to this multiple of the backlog limit, so that
/// clients with deep pipelines cannot exclude it.
const IDLE_CONNECTION_FACTOR: f64 = 1.5;
const RATE_WINDOW: Duration = Duration::from_millis(250);
const INITIAL_RATE: f64 = 2.5e6;
/// A receiver is slow by itself only if its reply takes this many times as long as a typical one.
/// On a saturated uplink every reply is slow, and each must still count as load.
const SLOW_RECEIVER_FACTOR: f64 = 4.0;
/// For this long after a refusal, no connection may queue more than its share.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);
/// A few slow receivers look like a saturated uplink. So refused connections take turns to exceed
/// the backlog limit, and a fast one raises the measured rate. A turn covers a whole rate window.
const PROBE_DURATION: Duration = RATE_WINDOW.saturating_mul(2);
/// Many slow receivers would each wait for the turns of all others. So a connection that has been
/// refused for this long gets one request at a time, for as long as each reply is quick.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(4);
/// A client that does not ask again within this time has another server.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(2500);
/// Above this part of the backlog limit, content that was requested within the following time is
/// refused. Its first receiver will relay it, and the uplink sends something new instead.
const REPEAT_BACKLOG_FRACTION: f64 = 0.25;
const REPEAT_SECONDS: f64 = 0.6;
const MAX_RECENT_COUNT: usize = 512;
/// A fleet's uplinks add up to its demand, so every byte for another peer delays all members. Other
/// peers yield while several members together take this part of the measured rate, which is a
/// peak. At a half, the others took 10% of the uplinks.
const MEMBER_RATE_FRACTION: f64 = 0.15;
const MEMBER_RATE_SECONDS: f64 = 2.0;
/// Meanwhile one of them gets a turn at this interval, which shows an uplink that has more capacity.
const NON_MEMBER_TURN_INTERVAL: Duration = Duration::from_secs(4);

/// The last block of a request, and the set of its pieces.
type Content = (BlockHash, u128);
/// The set of a request for whole bodies.
pub(crate) const ALL_PIECES: u128 = u128::MAX;

#[derive(Debug)]
struct Queue {
    request_count: usize,
    advanced_at: Duration,
    last_reply_time: Duration,
}

impl Queue {
    /// Returns how many of its requests compete for the uplink: no more than `share`, and no more
    /// than the receiver takes in a few backlog periods.
    fn estimate_load(&self, now: Duration, share: f64) -> f64 {
        let reply_time = self.last_reply_time.max(now.saturating_sub(self.advanced_at));
        let drained_count = SLOW_RECEIVER_FACTOR * MAX_BACKLOG.div_duration_f64(reply_time);
        (self.request_count as f64).min(share).min(drained_count.max(1.0))
    }
}

/// Admission control for the body requests of all connections of one server. It keeps a few
/// bodies in transfer at a high rate each, instead of many at a low rate.
#[derive(Debug)]
pub struct UploadScheduler {
    queues: BTreeMap<PeerId, Queue>,
    mean_reply_length: f64,
    mean_reply_seconds: f64,
    bytes_per_second: f64,
    window_start: Duration,
    window_bytes: usize,
    refused_at: Option<Duration>,
    /// The connection that may exceed the backlog limit, and the end of its turn.
    probe: Option<(PeerId, Duration)>,
    /// Refused connections in the order of their turns.
    probe_queue: VecDeque<PeerId>,
    /// For each connection that waits for admission, its first refusal and its last request.
    waits: BTreeMap<PeerId, (Duration, Duration)>,
    members: BTreeSet<PeerId>,
    /// The rate to members, the last of them that was served, and when it followed another.
    member_meter: Meter,
    last_member: (Option<PeerId>, Duration),
    /// The yielding peer that had the last turn, and its start.
    non_member_turn: Option<(PeerId, Duration)>,
    /// The latest admitted requests, newest first.
    recent: VecDeque<(Duration, Content)>,
}

impl Default for UploadScheduler {
    fn default() -> Self {
        Self {
            queues: BTreeMap::new(),
            mean_reply_length: 256e3,
            mean_reply_seconds: MAX_BACKLOG.as_secs_f64(),
            bytes_per_second: INITIAL_RATE,
            window_start: Duration::ZERO,
            window_bytes: 0,
            refused_at: None,
            probe: None,
            probe_queue: VecDeque::new(),
            waits: BTreeMap::new(),
            members: BTreeSet::new(),
            member_meter: Meter::new(MEMBER_RATE_SECONDS),
            last_member: (None, Duration::ZERO),
            non_member_turn: None,
            recent: VecDeque::new(),
        }
    }
}

impl UploadScheduler {
    /// Gives `peer`, which has proved the fleet key, precedence over other peers.
    pub(crate) fn add_member(&mut self, peer: PeerId) {
        self.members.insert(peer);
    }

    /// Whether to queue a body request of `peer`. If so, call [`UploadScheduler::finish`] once it
    /// is sent, cancelled or not found.
    pub(crate) fn try_admit(&mut self, now: Duration, peer: PeerId, content: Content) -> bool {
        if self.must_yield(now, peer) {
            return false;
        }
        let backlog_bytes = self.bytes_per_second * MAX_BACKLOG.as_secs_f64();
        let share = (backlog_bytes / MIN_CONNECTION_COUNT / self.mean_reply_length).max(1.0);
        // A receiver far below its share of the rate is slow by itself, and loads no uplink.
        let slow_seconds = (16.0 * self.mean_reply_length / self.bytes_per_second)
            .max(SLOW_RECEIVER_FACTOR * self.mean_reply_seconds)
            .clamp(1.0, 10.0);
        let is_member = self.members.contains(&peer);
        let backlog: f64 = (self.queues.iter())
            .filter(|(other, _)| !is_member || self.members.contains(other))
            .map(|(_, queue)| queue)
            .filter(|queue| now.saturating_sub(queue.advanced_at).as_secs_f64() < slow_seconds)
            .map(|queue| queue.estimate_load(now, share))
            .sum();
        let limit = share * MIN_CONNECTION_COUNT;
        let is_contended = self.refused_at.is_some_and(|time| now < time + CONTENTION_PERIOD);
        let own_count = self.queues.get(&peer).map_or(0, |queue| queue.request_count);
        let is_full =
            backlog >= if own_count == 0 { limit * IDLE_CONNECTION_FACTOR } else { limit };
        // Refused clients that have no other server drift too far apart to share a read. So they are
        // served together while the backlog has a reply for each. See `journal/small-blocks.md`.
        let is_served_together = content.1 == ALL_PIECES
            && !is_member
            && (self.queues.len() + usize::from(own_count == 0)) as f64 <= limit
            && !self.queues.keys().any(|other| self.members.contains(other));
        let is_repeat = backlog >= REPEAT_BACKLOG_FRACTION * limit && self.is_recent(now, content);

        if is_full {
            self.refused_at = Some(now);
        }
        let is_declined = (is_full || is_repeat) && !is_served_together;
        if !(is_declined || (is_contended && own_count as f64 > share))
            || self.request_probe(now, peer)
        {
            self.waits.remove(&peer);
        } else if own_count > 0 || self.record_wait(now, peer) < MAX_REFUSAL_DURATION {
            return false;
        }
        let queue = self.queues.entry(peer).or_insert(Queue {
            request_count: 0,
            advanced_at: now,
            last_reply_time: Duration::ZERO,
        });
        self.recent.truncate(MAX_RECENT_COUNT - 1);
        self.recent.push_front((now, content));
        queue.request_count += 1;
        true
    }

    /// Returns the time for which `peer` has kept asking without admission.
    fn record_wait(&mut self, now: Duration, peer: PeerId) -> Duration {
        let (started_at, asked_at) = self.waits.entry(peer).or_insert((now, now));
        if now > std::mem::replace(asked_at, now) + MAX_RETRY_INTERVAL {
            *started_at = now;
        }
        now.saturating_sub(*started_at)
    }

    /// Whether members need the uplink, and `peer` is neither one nor has the turn of the others.
    fn must_yield(&mut self, now: Duration, peer: PeerId) -> bool {
        let member_rate = self.member_meter.get_rate(now.as_secs_f64());
        if self.members.contains(&peer)
            || member_rate <= MEMBER_RATE_FRACTION * self.bytes_per_second
            || now.saturating_sub(self.last_member.1).as_secs_f64() > MEMBER_RATE_SECONDS
        {
            return false;
        }
        self.non_member_turn.take_if(|(_, start)| now >= *start + NON_MEMBER_TURN_INTERVAL);
        let (owner, start) = *self.non_member_turn.get_or_insert((peer, now));
        owner != peer || now >= start + PROBE_DURATION
    }

    fn is_recent(&self, now: Duration, (hash, pieces): Content) -> bool {
        let is_new = |time: &Duration| now.saturating_sub(*time).as_secs_f64() < REPEAT_SECONDS;
        let mut recent = self.recent.iter().take_while(|(time, _)| is_new(time));
        recent.any(|(_, other)| other.0 == hash && other.1 & pieces != 0)
    }

    /// Returns whether it is the turn of `peer`, and otherwise queues it for one. A connection
    /// with queued requests needs none, because it already shows its rate.
    fn request_probe(&mut self, now: Duration, peer: PeerId) -> bool {
        if self.probe.is_some_and(|(prober, end)| prober == peer && now < end) {
            return true;
        }
        if !self.queues.contains_key(&peer) && !self.probe_queue.contains(&peer) {
            self.probe_queue.push_back(peer);
        }
        if self.probe.is_none_or(|(_, end)| now >= end) {
            self.probe = self.probe_queue.pop_front().map(|next| (next, now + PROBE_DURATION));
        }
        self.probe.is_some_and(|(prober, _)| prober == peer)
    }

    /// Records that `length` payload bytes left for any peer.
    pub fn record_sent(&mut self, now: Duration, length: usize) {
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed >= RATE_WINDOW {
            let sample = self.window_bytes as f64 / elapsed.as_secs_f64();
            // A low sample bounds the uplink only if there was more demand.
            let had_refusal = self.refused_at.is_some_and(|time| time >= self.window_start);
            let decay = if had_refusal { 0.8 } else { 1.0 };
            self.bytes_per_second = sample.max(self.bytes_per_second * decay).max(1.0);
            (self.window_start, self.window_bytes) = (now, 0);
        }
        self.window_bytes += length;
    }

    /// Ends an admitted request. `reply_length` is present if a payload was sent in full.
    pub fn finish(&mut self, now: Duration, peer: PeerId, reply_length: Option<usize>) {
        let Some(queue) = self.queues.get_mut(&peer) else { return };
        queue.request_count -= 1;
        if let Some(length) = reply_length {
            if self.members.contains(&peer) {
                self.member_meter.add(now.as_secs_f64(), length as f64);
                if self.last_member.0 != Some(peer) {
                    self.last_member = (Some(peer), now);
                }
            }
            let reply_time = now.saturating_sub(std::mem::replace(&mut queue.advanced_at, now));
            queue.last_reply_time = reply_time;
            if reply_time > MAX_BACKLOG {
                self.waits.remove(&peer);
            }
            self.mean_reply_seconds += (reply_time.as_secs_f64() - self.mean_reply_seconds) / 8.0;
            self.mean_reply_length += (length.max(1) as f64 - self.mean_reply_length) / 16.0;
        }
        if queue.request_count == 0 {
            self.queues.remove(&peer);
        }
    }

    /// Forgets the requests of a closed connection.
    pub fn remove(&mut self, peer: PeerId) {
        self.members.remove(&peer);
        self.waits.remove(&peer);
        self.queues.remove(&peer);
        self.probe_queue.retain(|other| *other != peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats nothing.
    const UNIQUE: Content = (BlockHash([0; 32]), 0);

    fn count_admitted(scheduler: &mut UploadScheduler, seconds: u64, peer: u64) -> usize {
        let now = Duration::from_secs(seconds);
        (0..100).filter(|_| scheduler.try_admit(now, PeerId(peer), UNIQUE)).count()
    }

    #[test]
    fn loaded_uplink_sends_new_pieces_before_it_repeats_any() {
        let mut scheduler = UploadScheduler::default();
        let mut admit =
            |peer, pieces| scheduler.try_admit(Duration::ZERO, PeerId(peer), (UNIQUE.0, pieces));
        // Peer 1 has the turn to exceed the limits.
        let actual =
            [(0, 1), (1, 1), (2, 1), (3, 3), (4, 2)].map(|(peer, pieces)| admit(peer, pieces));
        assert_eq!(actual, [true, true, false, false, true]);
    }

    #[test]
    fn other_peers_get_only_turns_while_several_members_fill_the_uplink() {
        for (members, expected) in [([0, 1], [100, 0, 0, 100]), ([0, 0], [100; 4])] {
            let mut scheduler = UploadScheduler::default();
            for peer in members.map(PeerId) {
                scheduler.add_member(peer);
                assert!(scheduler.try_admit(Duration::ZERO, peer, UNIQUE));
            }
            for (seconds, peer) in [1, 4].into_iter().zip(members.map(PeerId)) {
                scheduler.finish(Duration::from_secs(seconds), peer, Some(100_000_000));
            }
            let actual = [(4, 2), (4, 3), (5, 2), (5, 0)].map(|(seconds, peer)| {
                scheduler.queues.clear();
                count_admitted(&mut scheduler, seconds, peer)
            });
            assert_eq!(actual, expected, "{members:?}");
        }
    }

    #[test]
    fn fast_uplink_serves_clients_together_unless_it_serves_a_member() {
        // The backlog limit is 40 replies.
        for (member, pieces, expected) in
            [(None, ALL_PIECES, 40), (None, 1, 5), (Some(0), ALL_PIECES, 5)]
        {
            let mut scheduler = UploadScheduler { bytes_per_second: 25.7e6, ..Default::default() };
            member.into_iter().for_each(|peer| scheduler.add_member(PeerId(peer)));
            scheduler.probe = Some((PeerId(0), PROBE_DURATION));
            for (peer, index) in (0..50).flat_map(|peer| (0..20).map(move |it| (peer, it))) {
                let hash = BlockHash([if peer < 5 { 20 * peer as u8 + index } else { index }; 32]);
                scheduler.try_admit(Duration::ZERO, PeerId(peer), (hash, pieces));
            }
            assert_eq!(scheduler.queues.len(), expected, "{member:?}, {pieces}");
            let mut queues = scheduler.queues.values().skip(5);
            assert!(queues.all(|queue| queue.request_count == 11));
        }
    }

    #[test]
    fn few_connections_are_never_refused() {
        let mut scheduler = UploadScheduler::default();
        for peer in 0..3 {
            assert_eq!(count_admitted(&mut scheduler, 0, peer), 100);
        }
    }

    #[test]
    fn long_backlog_refuses_until_requests_finish() {
        let mut scheduler = UploadScheduler::default();
        let counts: Vec<_> = (0..50).map(|peer| count_admitted(&mut scheduler, 0, peer)).collect();
        assert_eq!((counts[4], counts[49]), (1, 0));
        // Peer 6 has the turn to exceed the limit.
        [0, 6].into_iter().for_each(|peer| scheduler.remove(PeerId(peer)));
        assert!(scheduler.try_admit(Duration::ZERO, PeerId(49), UNIQUE));
    }

    #[test]
    fn slow_replies_count_as_load_while_every_reply_is_slow() {
        let mut scheduler = UploadScheduler::default();
        for peer in 0..4 {
            count_admitted(&mut scheduler, 0, peer);
        }
        for peer in (0..4).map(PeerId) {
            scheduler.finish(Duration::from_secs(3), peer, Some(256_000));
        }
        assert!(count_admitted(&mut scheduler, 6, 4) <= 1);
    }

    #[test]
    fn refused_connections_exceed_the_limit_one_at_a_time_in_order() {
        let mut scheduler = UploadScheduler::default();
        let counts: Vec<_> = (0..9).map(|peer| count_admitted(&mut scheduler, 0, peer)).collect();
        assert_eq!(counts[4..], [1, 1, 100, 0, 0]);
        let admitted =
            [8, 7, 6].map(|peer| scheduler.try_admit(PROBE_DURATION, PeerId(peer), UNIQUE));
        assert_eq!(admitted, [false, true, false]);
    }

    #[test]
    fn deep_queue_of_a_slow_receiver_counts_by_its_rate() {
        let last_reply_time = MAX_BACKLOG;
        let queue = Queue { request_count: 100, advanced_at: Duration::ZERO, last_reply_time };
        let loads = [0, 10].map(|seconds| queue.estimate_load(Duration::from_secs(seconds), 50.0));
        assert_eq!(loads, [SLOW_RECEIVER_FACTOR, 1.0]);
    }

    #[test]
    fn receivers_that_never_read_do_not_exclude_others() {
        let mut scheduler = UploadScheduler::default();
        for peer in 0..50 {
            count_admitted(&mut scheduler, 0, peer);
        }
        assert_eq!(count_admitted(&mut scheduler, 2, 50), 100);
    }

    /// Runs 95 clients that take 5 s for each reply, and from second 20 on one that takes 0.1 s.
    /// Each has one request at a time. Returns the longest wait for admission among the slow
    /// clients, that of the fast one, and its reply count.
    fn serve_slow_clients(is_fast_client_member: bool) -> (Duration, Duration, usize) {
        const STEP: Duration = Duration::from_millis(100);
        const FAST_INDEX: usize = 95;
        let mut scheduler = UploadScheduler::default();
        if is_fast_client_member {
            scheduler.add_member(PeerId(FAST_INDEX as u64));
        }
        // The remaining steps of each client's reply, and its current and longest wait in steps.
        let (mut clients, mut reply_count) = ([(0, 0, 0); FAST_INDEX + 1], 0);
        for step in 0..800 {
            let (now, client_count) = (STEP * step, FAST_INDEX + usize::from(step >= 200));
            for (index, (remaining, wait, max_wait)) in
                clients[..client_count].iter_mut().enumerate()
            {
                let (peer, step_count) =
                    (PeerId(index as u64), if index == FAST_INDEX { 1 } else { 50 });
                if *remaining > 0 {
                    *remaining -= 1;
                    scheduler.record_sent(now, 1_000_000 / step_count);
                    if *remaining == 0 {
                        scheduler.finish(now, peer, Some(1_000_000));
                        reply_count += usize::from(index == FAST_INDEX);
                    }
                } else if scheduler.try_admit(now, peer, UNIQUE) {
                    (*remaining, *wait) = (step_count, 0);
                } else {
                    *wait += 1;
                    *max_wait = (*wait).max(*max_wait);
                }
            }
        }
        let slow_wait = clients[..FAST_INDEX].iter().map(|client| client.2).max().unwrap();
        (STEP * slow_wait, STEP * clients[FAST_INDEX].2, reply_count)
    }

    #[test]
    fn slow_clients_exclude_neither_each_other_nor_a_fast_one() {
        let (slow_wait, fast_wait, reply_count) = serve_slow_clients(false);
        assert!(
            slow_wait.max(fast_wait).as_secs() < 5,
            "waits are {slow_wait:?} and {fast_wait:?}"
        );
        assert!(reply_count > 200, "reply_count is {reply_count} of at most 300");
    }

    #[test]
    fn backlog_of_other_peers_refuses_no_member() {
        assert_eq!(serve_slow_clients(true).1, Duration::ZERO);
    }
}
