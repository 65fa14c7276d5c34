//! Lets bodies be downloaded for a chain that has not reached the anchor yet.
//!
//! Headers that come one batch per round trip leave the link idle. Bodies fill it, along the chain
//! that most outbound peers have. They are only staged: nothing is committed or served before the
//! main log has their headers.

use super::locator::BatchTime;
use super::{Context, HeaderSync, Outcome};
use crate::Storage;
use crate::meter::Seconds;
use crate::tree::HeaderNode;

/// Bodies may make header sync take this factor of its best pace, plus this time. The 20 s of an
/// adequately fast peer must stay below the 30 s of the progress promise.
const MAX_SLOWDOWN: f64 = 1.2;
const MAX_DELAY: Seconds = 2.0;
/// A batch that takes longer than this factor of its sender's best, plus the jitter of a pass, was
/// delayed by bodies.
const DELAYED_BATCH_FACTOR: f64 = 1.2;
const BATCH_JITTER: Seconds = 0.01;
/// Body bytes in flight at first, and the least that a delay leaves.
const MIN_WINDOW: f64 = 128e3;
/// The window grows to at most twice its use plus this, which admits the largest Bitcoin block.
const WINDOW_SLACK: f64 = 4e6;

#[derive(Debug, Default)]
pub(super) struct Prefetch {
    /// Height of the tree's download tip when it was last set above the main log, or 0.
    height: u64,
    /// Header sync is slowed too much from this time on, unless another batch arrives.
    deadline: Option<Seconds>,
    min_batch_time: Option<Seconds>,
    /// The most body bytes in flight. A full link would halve the pace of the headers.
    window: f64,
    has_delayed_headers: bool,
    /// Without another batch by this time, the serial headers have ended.
    serial_until: Seconds,
    /// One wrong guess ends prefetching, or liars could fill the disk with their bodies.
    has_failed: bool,
    is_active: bool,
}

impl Prefetch {
    /// Records that a request in series has extended the leading chain.
    pub(super) fn record_batch(&mut self, time: BatchTime, in_flight_bytes: f64) {
        let (now, batch_time) = (time.measured_at, time.last);
        let min_time = self.min_batch_time.map_or(batch_time, |time| time.min(batch_time));
        self.min_batch_time = Some(min_time);
        let undisturbed_time = if in_flight_bytes > MIN_WINDOW { min_time } else { batch_time };
        *self.deadline.get_or_insert(now + MAX_DELAY) += MAX_SLOWDOWN * undisturbed_time;
        let window = if batch_time > DELAYED_BATCH_FACTOR * time.best + BATCH_JITTER {
            self.has_delayed_headers |= in_flight_bytes > MIN_WINDOW;
            0.8 * self.window.min(in_flight_bytes)
        } else {
            let factor = if self.has_delayed_headers { 1.05 } else { 1.5 };
            (factor * self.window).min(2.0 * in_flight_bytes + WINDOW_SLACK)
        };
        self.window = window.max(MIN_WINDOW);
        self.serial_until = now + (3.0 * batch_time).min(MAX_DELAY);
    }

    fn is_allowed(&self, now: Seconds) -> bool {
        !self.has_failed && self.deadline.is_some_and(|deadline| now < deadline)
    }

    /// Whether peers may be asked for bodies above the main log.
    pub(super) fn is_active(&self) -> bool {
        self.is_active
    }
}

impl HeaderSync {
    /// Returns the most bytes in flight for bodies above the commit limit, which is waiting for
    /// serial headers: those up to the anchor, or those that the work rule needs.
    pub(crate) fn get_prefetch_window(&self, now: Seconds) -> Option<f64> {
        (self.prefetch.height > 0 || now < self.prefetch.serial_until)
            .then_some(self.prefetch.window)
    }

    /// Moves the download tip up to the highest leading header that most outbound peers have.
    pub(super) fn extend_prefetch<S: Storage>(&mut self, context: &mut Context<'_, S>) {
        self.check_prefetch(context);
        let (tree, leader) = (&*context.tree, context.tree.find_leader());
        // The headers of another chain may be the honest ones, and must not be slowed.
        let mut proving = self.sessions.values().filter(|it| it.get_challenge_end().is_some());
        self.prefetch.is_active = self.prefetch.is_allowed(context.now)
            && proving.all(|session| tree.is_ancestor(tree.get_pin(session.id()), leader));
        if !self.prefetch.is_active || tree.find_best().is_some() {
            return;
        }
        let outbound = context.peers.iter().filter(|(_, peer)| !peer.is_inbound());
        let mut shared: Vec<HeaderNode> =
            outbound.map(|(id, _)| tree.find_common_ancestor(tree.get_pin(*id), leader)).collect();
        shared.sort_unstable_by_key(|node| std::cmp::Reverse(node.id.height));
        if let Some(&node) = shared.get(shared.len() / 2)
            && tree.is_stored(node)
            && tree.get_download_tip().id.height < node.id.height
            && tree.is_ancestor(tree.get_download_tip(), node)
        {
            context.tree.set_download_tip(Some(node));
            self.prefetch.height = node.id.height;
        }
    }

    /// Returns the download tip to the main log once that has passed it or taken another branch,
    /// or its headers were dropped. Must follow every step that changes the tree.
    pub(crate) fn check_prefetch<S: Storage>(&mut self, context: &mut Context<'_, S>) {
        if self.prefetch.height == 0 {
            return;
        }
        let (tip, main_tip) = (context.tree.get_download_tip(), context.tree.get_main_tip());
        let common = context.tree.find_common_ancestor(tip, main_tip);
        if common == main_tip && tip != main_tip && tip.id.height == self.prefetch.height {
            return;
        }
        context.tree.set_download_tip(None);
        if common.id.height < std::mem::take(&mut self.prefetch.height) {
            self.prefetch.has_failed = true;
            self.outcomes.push_back(Outcome::Reorg(common.id.height));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(measured_at: Seconds, last: Seconds) -> BatchTime {
        BatchTime { best: 0.1, last, measured_at }
    }

    /// Returns whether prefetching goes on after 200 batches, of which the first takes 0.1 s.
    fn is_allowed_after_batches(batch_time: Seconds) -> bool {
        let mut prefetch = Prefetch::default();
        assert!(!prefetch.is_allowed(0.0));
        prefetch.record_batch(create_time(0.0, 0.1), 0.0);
        (1..200).for_each(|index| {
            prefetch.record_batch(create_time(f64::from(index) * batch_time, batch_time), 1e6)
        });
        prefetch.is_allowed(200.0 * batch_time)
    }

    #[test]
    fn window_grows_until_a_batch_is_delayed() {
        let mut prefetch = Prefetch::default();
        let windows = [0.1, 0.1, 0.1, 0.2, 0.1].map(|batch_time| {
            prefetch.record_batch(create_time(0.0, batch_time), prefetch.window);
            prefetch.window.round()
        });
        assert_eq!(windows, [128e3, 192e3, 288e3, 230_400.0, 241_920.0]);
    }

    #[test]
    fn prefetch_pauses_when_it_slows_the_headers() {
        assert_eq!([0.1, 0.125, 0.14].map(is_allowed_after_batches), [true, true, false]);
    }
}
