//! Statements that wait to be checked. Bounds their memory, and the CPU time of checking.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use super::{SnapshotSignature, Statement};
use crate::meter::Seconds;
use crate::{PeerId, PublicKey, TokenBucket};

/// Statements of one peer in [`Class::Other`]. Each other class holds those that are current.
const MAX_QUEUE_LENGTH: usize = 16;
/// Over all peers. See `journal/signed-anchors.md` for the cost of a flood.
const CHECKS_PER_SECOND: f64 = 500.0;
/// Bounds the delay that checks add to one scheduling pass.
const MAX_BURST_COUNT: f64 = 64.0;

/// Classes are served in turn, so neither replays nor a stolen key delay another key's news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Heartbeat(PublicKey),
    /// A commit signature above all known ones of its key.
    HighestCommit(PublicKey),
    Snapshot(PublicKey),
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Received {
    pub(super) peer: PeerId,
    pub(super) statement: Statement,
    /// The local clock on arrival, by which a heartbeat is fresh or not.
    pub(super) unix_seconds: u64,
}

/// Values that are served in turn.
#[derive(Debug)]
struct Rotation<K, V> {
    values: BTreeMap<K, V>,
    last_served: Option<K>,
}

impl<K, V> Default for Rotation<K, V> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), last_served: None }
    }
}

impl<K: Copy + Ord, V> Rotation<K, V> {
    /// Returns the first result of `take`, and removes each value that had none.
    fn serve<T>(&mut self, mut take: impl FnMut(&mut V) -> Option<T>) -> Option<T> {
        loop {
            let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
            let mut order = self.values.range((start, Bound::Unbounded)).chain(&self.values);
            let key = *self.last_served.insert(*order.next()?.0);
            if let Some(item) = take(self.values.get_mut(&key)?) {
                return Some(item);
            }
            self.values.remove(&key);
        }
    }
}

/// One queue for each class and peer, so that a flood delays only its sender's statements.
#[derive(Debug)]
pub(super) struct Inbox {
    queues: Rotation<Class, Rotation<PeerId, VecDeque<Received>>>,
    checks: TokenBucket,
}

impl Default for Inbox {
    fn default() -> Self {
        let checks = TokenBucket::new(CHECKS_PER_SECOND, MAX_BURST_COUNT);
        Self { queues: Rotation::default(), checks }
    }
}

impl Inbox {
    /// A queue is served newest first. Its oldest statement overflows to [`Class::Other`].
    pub(super) fn push(&mut self, class: Class, received: Received) {
        let max_length = match class {
            Class::Other => MAX_QUEUE_LENGTH,
            Class::Snapshot(_) => SnapshotSignature::MAX_COUNT_PER_KEY,
            _ => 1,
        };
        let queues = &mut self.queues.values.entry(class).or_default().values;
        let queue = queues.entry(received.peer).or_insert_with(|| VecDeque::with_capacity(1));
        let oldest = if queue.len() == max_length { queue.pop_back() } else { None };
        queue.push_front(received);
        if let Some(oldest) = oldest.filter(|_| class != Class::Other) {
            self.push(Class::Other, oldest);
        }
    }

    /// Returns the next statement for which `is_new` holds, if the rate allows another check.
    pub(super) fn pop(
        &mut self,
        now: Seconds,
        is_new: impl Fn(&Received) -> bool,
    ) -> Option<Received> {
        if self.checks.refill(Duration::from_secs_f64(now)) < 1.0 {
            return None;
        }
        let take = |queue: &mut VecDeque<_>| std::iter::from_fn(|| queue.pop_front()).find(&is_new);
        let received = self.queues.serve(|queues| queues.serve(take))?;
        self.checks.charge(1.0);
        Some(received)
    }

    pub(super) fn retain_peers(&mut self, is_kept: impl Fn(&PeerId) -> bool) {
        for queues in self.queues.values.values_mut() {
            queues.values.retain(|peer, _| is_kept(peer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockId, BlockSignature};

    fn build_received(peer: u64, height: u64) -> Received {
        let block = BlockId { height, ..BlockId::default() };
        let signature = BlockSignature { signer: PublicKey([0; 32]), block, signature: [0; 64] };
        Received { peer: PeerId(peer), statement: Statement::Commit(signature), unix_seconds: 0 }
    }

    #[test]
    fn flood_has_bounded_cost_and_does_not_starve_another_peer() {
        let [stolen, honest] = [1, 2].map(|key| Class::HighestCommit(PublicKey([key; 32])));
        for (flood, class, deadline) in [(Class::Other, Class::Other, 1.31), (stolen, honest, 1.01)]
        {
            let (mut inbox, mut check_count, mut served_at) = (Inbox::default(), 0, None);
            for step in 0..200 {
                let now = f64::from(step) / 100.0;
                for peer in (0..150).filter(|peer| *peer != 75) {
                    (0..100).for_each(|height| inbox.push(flood, build_received(peer, height)));
                }
                if step == 100 {
                    inbox.push(class, build_received(75, 1));
                }
                while let Some(received) = inbox.pop(now, |_| true) {
                    check_count += 1;
                    served_at = served_at.or((received.peer == PeerId(75)).then_some(now));
                }
                let mut queues = inbox.queues.values.values().flat_map(|it| it.values.values());
                assert!(queues.all(|queue| queue.capacity() <= MAX_QUEUE_LENGTH));
            }
            assert!((1000..=1065).contains(&check_count), "{check_count}");
            assert!(served_at.is_some_and(|time| time <= deadline), "{served_at:?}");
        }
    }

    #[test]
    fn newest_statement_is_first_and_known_ones_cost_nothing() {
        let mut inbox = Inbox::default();
        for peer in 0..100 {
            (0..100).for_each(|height| inbox.push(Class::Other, build_received(peer, height)));
        }
        assert_eq!(inbox.pop(0.0, |_| true), Some(build_received(0, 99)));
        assert_eq!(inbox.pop(0.0, |_| false), None);
        assert!(inbox.queues.values.is_empty());
    }
}
