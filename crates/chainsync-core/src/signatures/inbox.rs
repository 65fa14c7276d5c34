//! Statements that wait to be checked. Bounds their memory, and the CPU time of checking.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use super::Statement;
use crate::meter::Seconds;
use crate::{PeerId, TokenBucket};

/// 6.7 kB for each connection.
const MAX_QUEUE_LENGTH: usize = 32;
/// Over all peers. See `journal/signed-anchors.md` for the cost of a flood.
const CHECKS_PER_SECOND: f64 = 500.0;
/// Bounds the delay that checks add to one scheduling pass.
const MAX_BURST_COUNT: f64 = 64.0;

/// One queue for each peer, served in turn, so that a flood delays only its sender's statements.
#[derive(Debug)]
pub(super) struct Inbox {
    queues: BTreeMap<PeerId, VecDeque<Statement>>,
    last_served: Option<PeerId>,
    checks: TokenBucket,
}

impl Default for Inbox {
    fn default() -> Self {
        let checks = TokenBucket::new(CHECKS_PER_SECOND, MAX_BURST_COUNT);
        Self { queues: BTreeMap::new(), last_served: None, checks }
    }
}

impl Inbox {
    /// A queue is served newest first, and drops its oldest statement when it is full.
    pub(super) fn push(&mut self, peer: PeerId, statement: Statement) {
        let queue = self.queues.entry(peer).or_default();
        queue.truncate(MAX_QUEUE_LENGTH - 1);
        queue.push_front(statement);
    }

    /// Returns the next statement for which `is_new` holds, if the rate allows another check.
    pub(super) fn pop(
        &mut self,
        now: Seconds,
        is_new: impl Fn(&Statement) -> bool,
    ) -> Option<(PeerId, Statement)> {
        while self.checks.refill(Duration::from_secs_f64(now)) >= 1.0 {
            let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
            let mut order = self.queues.range((start, Bound::Unbounded)).chain(&self.queues);
            let peer = *self.last_served.insert(*order.next()?.0);
            let queue = self.queues.get_mut(&peer)?;
            if let Some(statement) = std::iter::from_fn(|| queue.pop_front()).find(&is_new) {
                self.checks.charge(1.0);
                return Some((peer, statement));
            }
            self.queues.remove(&peer);
        }
        None
    }

    pub(super) fn retain_peers(&mut self, is_kept: impl Fn(&PeerId) -> bool) {
        self.queues.retain(|peer, _| is_kept(peer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockId, BlockSignature, PublicKey};

    fn build_statement(height: u64) -> Statement {
        let block = BlockId { height, ..BlockId::default() };
        Statement::Commit(BlockSignature { signer: PublicKey([0; 32]), block, signature: [0; 64] })
    }

    #[test]
    fn flood_has_bounded_cost_and_does_not_starve_another_peer() {
        let (mut inbox, honest_peer) = (Inbox::default(), PeerId(75));
        let (mut check_count, mut served_at) = (0, None);
        for step in 0..200 {
            let now = f64::from(step) / 100.0;
            for peer in (0..150).map(PeerId).filter(|peer| *peer != honest_peer) {
                (0..100).for_each(|height| inbox.push(peer, build_statement(height)));
            }
            if step == 100 {
                inbox.push(honest_peer, build_statement(1));
            }
            while let Some((peer, _)) = inbox.pop(now, |_| true) {
                check_count += 1;
                served_at = served_at.or((peer == honest_peer).then_some(now));
            }
            assert!(inbox.queues.values().all(|queue| queue.capacity() <= MAX_QUEUE_LENGTH));
        }
        assert!((1000..=1065).contains(&check_count), "{check_count}");
        assert!(served_at.is_some_and(|time| time <= 1.31), "{served_at:?}");
    }

    #[test]
    fn newest_statement_is_first_and_known_ones_cost_nothing() {
        let mut inbox = Inbox::default();
        for peer in (0..100).map(PeerId) {
            (0..100).for_each(|height| inbox.push(peer, build_statement(height)));
        }
        assert_eq!(inbox.pop(0.0, |_| true), Some((PeerId(0), build_statement(99))));
        assert_eq!(inbox.pop(0.0, |_| false), None);
        assert!(inbox.queues.is_empty());
    }
}
