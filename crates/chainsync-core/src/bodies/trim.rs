//! Ends requests that are queued too deep, and replies that nothing waits for.

use super::Reconnect;
use super::head::HeadMonitor;
use super::pass::Pass;
use crate::PeerId;
use crate::meter::Seconds;
use crate::peers::link::{Link, TransferState};

/// Requests whose replies would start later than this are cancelled. That happens when bodies turn
/// out far longer, or a peer far slower, than when they were requested.
const MAX_QUEUE_TIME: Seconds = 8.0;
/// A connection is replaced if cancelled replies would occupy it for longer than this plus the
/// following round trips, which is the cost of a handshake and slow start, and the reordering delay.
const MAX_DRAIN_TIME: Seconds = 0.5;
const RECONNECT_ROUND_TRIPS: f64 = 8.0;
/// A needed reply that has been arriving for longer is finished first. That is two scans.
const MAX_DISCARDED_TIME: Seconds = 0.1;
/// Cancelled replies below this part of the rate are drained, unless the link is full.
const MAX_DRAINED_FRACTION: f64 = 0.025;

/// Time for which cancelled replies are received rather than the connection replaced.
pub(super) fn compute_drain_time(link: &Link) -> Seconds {
    MAX_DRAIN_TIME + RECONNECT_ROUND_TRIPS * link.round_trip + link.get_reordering_delay()
}

#[derive(Debug, Default)]
pub(super) struct Trimmer {
    /// The mean length and the step that the links' queues were last updated with.
    mean_length: f64,
    step_height: Option<u64>,
}

impl Trimmer {
    /// Cancels requests that are queued too deep. Returns the connections that cancelled replies
    /// would occupy for long, unless draining them is cheap: only closing a connection stops a
    /// reply that has started, or any reply in a protocol without a cancel message.
    pub(super) fn trim_queues(
        &mut self,
        pass: &mut Pass,
        head: &HeadMonitor,
    ) -> Vec<(PeerId, Reconnect)> {
        self.update_lengths(pass);
        let (now, mut cancels, mut reconnects) = (pass.now(), Vec::new(), Vec::new());
        let mut cancelled_rate = 0.0;
        // Bodies beyond the staging quota would be discarded.
        let quota_time = pass.window().quota() as f64 / 4.0 / pass.congestion.get_rate();
        for (id, peer, source) in pass.iter_peers() {
            let link = peer.link();
            if link.get_state(now) != TransferState::Active
                || !link.has_recent_payload(now)
                || link.is_in_slow_start(now)
            {
                continue;
            }
            let max_time = quota_time.min(MAX_QUEUE_TIME).max(2.0 * compute_drain_time(link));
            let replies = link.iter_replies(now).filter(|reply| reply.arrival.is_finite());
            let mut deep = replies.skip_while(|it| it.arrival < max_time).skip(2).peekable();
            let first = link.iter_replies(now).next();
            let is_worth_finishing = first.is_some_and(|it| {
                source.requests.contains_key(&it.id)
                    && it.arrival < MAX_QUEUE_TIME
                    && it.received as f64 > MAX_DISCARDED_TIME * link.get_recent_rate()
            });
            // Without a cancel message, only a new connection empties the queue.
            let is_stuck = !peer.capabilities().answers_every_request
                && !peer.is_inbound()
                && !is_worth_finishing
                && deep.peek().is_some();
            // The head run would be requested again at once, behind the cancelled reply.
            let is_head =
                |request| source.requests.get(&request).is_some_and(|it| head.is_target(*it));
            let is_sending_head = first.is_some_and(|it| is_head(it.id));
            if !is_sending_head
                && (is_stuck || link.estimate_cancelled_time() > compute_drain_time(link))
            {
                reconnects.push((id, Reconnect::CancelledReplies));
                cancelled_rate += link.get_recent_rate();
            }
            cancels.extend(deep.filter(|reply| !is_head(reply.id)).map(|reply| (id, reply.id)));
        }
        cancels.into_iter().for_each(|(id, request)| pass.cancel(id, request));
        let is_cheap = pass.congestion.get_share().is_none()
            && cancelled_rate < MAX_DRAINED_FRACTION * pass.congestion.get_rate();
        if is_cheap || pass.window().slots().is_empty() { Vec::new() } else { reconnects }
    }

    /// Updates the links' expected reply lengths once the mean length has changed severalfold, or
    /// the step has moved: blocks that were requested as short ones may then be long.
    fn update_lengths(&mut self, pass: &mut Pass) {
        let window = &pass.transfers.window;
        if (1.0 / 3.0..3.0).contains(&(self.mean_length / window.mean_length()))
            && self.step_height == window.get_step_height()
        {
            return;
        }
        (self.mean_length, self.step_height) = (window.mean_length(), window.get_step_height());
        for (id, source) in &pass.transfers.sources {
            let find_slot = |request| window.slots().get(source.requests.get(&request)?);
            if let Some(peer) = pass.context.peers.get_mut(id) {
                // A cancelled request has no slot.
                peer.link_mut().update_lengths(|request| {
                    find_slot(request).map_or(self.mean_length, |it| window.estimate_length(it))
                        as usize
                });
            }
        }
    }
}
