//! Hands the transactions in the full node's mempool to the relay. See `journal/transactions.md`.
//!
//! A full node announces a transaction once, and forgets that as soon as any peer has requested it.
//! Its mempool is read over RPC instead, so that it does not matter when a transaction was sent.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chainsync_core::wire::TransactionId;
use chainsync_core::{BlockHash, Reservation};

use super::listing::{Listing, ListingError};
use super::payments::LogView;
use super::reply::RpcError;
use super::rpc::{MempoolEntry, RpcClient};
use super::{FullNode, FullNodeMonitor};
use crate::executor::ExecutorContext;
use crate::system::Clocks;
use crate::transactions::TransactionRelay;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const FAILURE_DELAY: Duration = Duration::from_secs(2);
/// Lost or refused calls are reported once no poll has ended without one for this long.
const TRANSIENT_FAILURE_TIMEOUT: Duration = Duration::from_secs(8);
/// The delay until an unconfirmed transaction is announced again doubles between these values.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16 * 60);
/// The longest transaction that full nodes relay.
const MAX_STANDARD_LENGTH: usize = 400_000;

/// Why transactions are not sent. Each message completes "the full node at ADDRESS".
#[derive(Debug, thiserror::Error)]
enum PollError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Listing(ListingError),
    #[error(
        "has {count} transactions that pay less than every peer's fee filter of at least \
         {min_fee_rate} per 1,000 virtual bytes, such as {id} with {fee_rate}; raise their fees"
    )]
    LowFee { count: usize, min_fee_rate: u64, id: String, fee_rate: u64 },
}

#[derive(Clone, Copy, Debug, Default)]
struct Retry {
    first_seen_at: Duration,
    due_at: Duration,
    /// Zero until the first announcement.
    delay: Duration,
    /// In base units per 1,000 virtual bytes; known from the first announcement.
    fee_rate: Option<u64>,
    /// Whether that is below the fee filter of every peer.
    is_filtered: bool,
    /// Whether the first listing had it, so that the network may have it already.
    is_backlog: bool,
}

/// When each transaction of the mempool is announced next.
#[derive(Debug, Default)]
struct Schedule {
    retries: HashMap<TransactionId, Retry>,
    has_listing: bool,
}

impl Schedule {
    /// Replaces the transactions by `ids`, in which a parent precedes its children, and returns
    /// those that are due. New ones come first, so that a backlog does not delay a payment.
    fn select_due(&mut self, now: Duration, mut ids: Vec<TransactionId>) -> Vec<TransactionId> {
        let is_backlog = !std::mem::replace(&mut self.has_listing, true);
        let new = Retry { first_seen_at: now, due_at: now, is_backlog, ..Retry::default() };
        self.retries = ids.iter().map(|id| (*id, *self.retries.get(id).unwrap_or(&new))).collect();
        ids.retain(|id| self.retries[id].due_at <= now);
        ids.sort_by_key(|id| (self.retries[id].delay, Reverse(self.retries[id].first_seen_at)));
        ids
    }

    fn record_announcement(&mut self, now: Duration, id: TransactionId, fee_rate: Option<u64>) {
        self.retries.entry(id).and_modify(|retry| {
            retry.delay = (retry.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            (retry.due_at, retry.fee_rate) = (now + retry.delay, fee_rate);
        });
    }

    /// Whether `id` is due, or was last announced at least [`MIN_RETRY_DELAY`] ago.
    fn is_repeatable(&self, now: Duration, id: TransactionId) -> bool {
        self.retries
            .get(&id)
            .is_some_and(|it| it.due_at <= now + it.delay.saturating_sub(MIN_RETRY_DELAY))
    }

    /// Whether `relay` has room for the announcement of `id`. A backlog's parent of an admitted
    /// transaction shares the room of that.
    fn can_announce(&self, id: TransactionId, is_parent: bool, relay: &TransactionRelay) -> bool {
        match self.retries[&id].delay {
            Duration::ZERO if self.retries[&id].is_backlog && !is_parent => {
                relay.has_backlog_capacity(MAX_STANDARD_LENGTH)
            }
            Duration::ZERO => relay.has_capacity(MAX_STANDARD_LENGTH),
            _ => relay.has_repeat_capacity(MAX_STANDARD_LENGTH),
        }
    }

    /// Returns `false` if `relay` has no room now, and may have later.
    fn submit_transaction(
        &self,
        now: Duration,
        id: TransactionId,
        bytes: Vec<u8>,
        relay: &mut TransactionRelay,
    ) -> bool {
        let length = bytes.len();
        let is_held = relay.submit_transaction(now, id, bytes);
        if is_held && !self.retries[&id].delay.is_zero() {
            relay.record_repeat(now, length);
        }
        is_held || length > MAX_STANDARD_LENGTH
    }

    /// Returns the fee rate and the id of each transaction below `min_fee_rate`. One that is no
    /// longer below it gets the shortest retry delay.
    fn apply_fee_filter(&mut self, min_fee_rate: u64) -> Vec<(u64, TransactionId)> {
        let apply_filter = |(id, retry): (&TransactionId, &mut Retry)| {
            let low_rate = retry.fee_rate.filter(|rate| *rate < min_fee_rate);
            if std::mem::replace(&mut retry.is_filtered, low_rate.is_some()) && low_rate.is_none() {
                retry.due_at -= retry.delay - MIN_RETRY_DELAY;
                retry.delay = MIN_RETRY_DELAY;
            }
            Some((low_rate?, *id))
        };
        self.retries.iter_mut().filter_map(apply_filter).collect()
    }
}

/// The thread that reads the mempool. It has its own calls, so it never delays a commit.
pub(crate) struct MempoolPoller {
    context: Arc<ExecutorContext>,
    monitor: Arc<FullNodeMonitor>,
    clocks: Clocks,
    rpc: RpcClient,
    log: LogView,
    /// With the memory that it takes.
    schedule: (Schedule, Option<Reservation>),
}

impl MempoolPoller {
    pub(crate) fn new(
        context: Arc<ExecutorContext>,
        monitor: Arc<FullNodeMonitor>,
        clocks: Clocks,
        full_node: FullNode,
        log: LogView,
    ) -> Self {
        let rpc = RpcClient::new(full_node);
        Self { context, monitor, clocks, rpc, log, schedule: Default::default() }
    }

    /// Polls until the node stops.
    pub(crate) fn run(mut self) {
        let mut polled_at = Instant::now();
        while !self.context.link.get_directive().is_stopping {
            let (delay, error) = match self.poll_mempool() {
                Err(PollError::Rpc(error))
                    if error.is_transient() && polled_at.elapsed() < TRANSIENT_FAILURE_TIMEOUT =>
                {
                    thread::sleep(POLL_INTERVAL);
                    continue;
                }
                Err(error) => (FAILURE_DELAY, Some(error)),
                Ok(delay) => (delay, self.find_fee_error()),
            };
            let describe_error = |error| format!("the full node at {} {error}", self.rpc.address());
            let has_reply = !matches!(&error, Some(PollError::Rpc(error)) if error.is_transient());
            self.monitor.set_mempool_failure(error.map(describe_error));
            thread::sleep(delay);
            if has_reply {
                polled_at = Instant::now();
            }
        }
    }

    fn find_fee_error(&mut self) -> Option<PollError> {
        let min_fee_rate = self.monitor.relay.lock().find_min_fee_rate()?;
        let filtered = self.schedule.0.apply_fee_filter(min_fee_rate);
        let &(fee_rate, id) = filtered.iter().min()?;
        let id = self.context.reader.chain.format_hash(&BlockHash(id));
        Some(PollError::LowFee { count: filtered.len(), min_fee_rate, id, fee_rate })
    }

    /// Returns the time until the next poll.
    fn poll_mempool(&mut self) -> Result<Duration, PollError> {
        let count = self.rpc.fetch_mempool_info()?.size;
        let peers = self.rpc.fetch_and_record_peers(&self.monitor)?;
        let own_peer_count = peers.iter().filter(|peer| peer.takes_transactions()).count();
        self.monitor.update_status(|status| {
            let status = &mut status.transactions;
            (status.mempool_size, status.own_peer_count) = (count, own_peer_count);
        });
        self.schedule.1 = None;
        // With peers of its own it broadcasts by itself, and its mempool is the whole network's.
        let result = match count == 0 || own_peer_count > 0 {
            true => Ok(Listing::default()),
            false => Listing::fetch(&self.rpc, &self.context.reader.memory, count),
        };
        let mut listing = match result {
            Ok(listing) => listing,
            Err(ListingError::Rpc(error)) => return Err(error.into()),
            Err(error) => {
                self.schedule = Default::default();
                return Err(PollError::Listing(error));
            }
        };
        let delay = listing.compute_delay(POLL_INTERVAL);
        self.schedule.1 = listing.reservation;
        if self.monitor.relay.lock().count_routed_peers() == 0 {
            self.schedule = Default::default();
            return Ok(delay);
        }
        self.log.correct_listing(&mut listing.ids, own_peer_count > 0);
        let ids = listing.ids.into_iter().map(Hash::to_byte_array);
        let due = self.schedule.0.select_due(self.clocks.get_uptime(), ids.collect());
        self.announce_transactions(due)?;
        Ok(delay)
    }

    /// Announces `due` in order while the relay has room, but each after its ancestors, due or not,
    /// unless those were just announced. A peer accepts no transaction whose parents it lacks.
    fn announce_transactions(&mut self, due: Vec<TransactionId>) -> Result<(), RpcError> {
        let (chain, schedule) = (&self.context.reader.chain, &mut self.schedule.0);
        let (started_at, mut visited) = (self.clocks.get_uptime(), HashSet::new());
        // An id comes back with its fee rate once its parents are announced.
        let mut stack: Vec<_> = due.into_iter().rev().map(|id| (id, false, None)).collect();
        while let Some((id, is_parent, visit)) = stack.pop() {
            let text = chain.format_hash(&BlockHash(id));
            let Some(fee_rate) = visit else {
                if !self.monitor.relay.lock().has_capacity(MAX_STANDARD_LENGTH) {
                    break;
                }
                if schedule.is_repeatable(started_at, id)
                    && schedule.can_announce(id, is_parent, &self.monitor.relay.lock())
                    && visited.insert(id)
                {
                    let entry = self.rpc.fetch_mempool_entry(&text)?;
                    let get_logged_rate = || self.log.get_fee_rate(Txid::from_byte_array(id));
                    let fee_rate = entry.as_ref().map(MempoolEntry::compute_fee_rate);
                    stack.push((id, is_parent, Some(fee_rate.or_else(get_logged_rate))));
                    let parents = entry.iter().flat_map(|entry| &entry.depends);
                    stack.extend(
                        parents.flat_map(|it| chain.parse_hash(it)).map(|it| (it.0, true, None)),
                    );
                }
                continue;
            };
            let read_logged = || self.log.read_transaction(Txid::from_byte_array(id));
            let Some(bytes) = self.rpc.fetch_transaction(&text)?.or_else(read_logged) else {
                continue;
            };
            let now = self.clocks.get_uptime();
            let submit =
                |bytes| schedule.submit_transaction(now, id, bytes, &mut self.monitor.relay.lock());
            match self.log.submit_unless_replaced(Txid::from_byte_array(id), bytes, submit) {
                Some(true) => schedule.record_announcement(now, id, fee_rate),
                Some(false) => break,
                None => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists `ids` at `second`, and announces the first `max_count` that are due. Each id is
    /// also its fee rate.
    fn poll(schedule: &mut Schedule, second: u64, ids: &[u8], max_count: usize) -> Vec<u8> {
        let now = Duration::from_secs(second);
        let mut due = schedule.select_due(now, ids.iter().map(|id| [*id; 32]).collect());
        due.truncate(max_count);
        due.iter().for_each(|id| schedule.record_announcement(now, *id, Some(id[0].into())));
        due.iter().map(|id| id[0]).collect()
    }

    #[test]
    fn unconfirmed_transaction_is_announced_at_doubling_intervals() {
        let mut schedule = Schedule::default();
        let minutes = (0..70).filter(|minute| poll(&mut schedule, 60 * minute, &[1], 9) == [1]);
        assert_eq!(minutes.collect::<Vec<_>>(), [0, 1, 3, 7, 15, 31, 47, 63]);
        poll(&mut schedule, 60 * 70, &[], 9);
        assert!(schedule.retries.is_empty());
    }

    #[test]
    fn parent_is_repeated_for_its_children_at_most_once_a_minute() {
        let mut schedule = Schedule::default();
        for second in [0, 60, 180] {
            assert_eq!(poll(&mut schedule, second, &[1], 9), [1]);
            let results = [(59, 1), (60, 1), (60, 2)].map(|(offset, id)| {
                schedule.is_repeatable(Duration::from_secs(second + offset), [id; 32])
            });
            assert_eq!(results, [false, true, false]);
        }
    }

    #[test]
    fn new_transactions_keep_their_order_and_precede_a_backlog() {
        let mut schedule = Schedule::default();
        assert_eq!(poll(&mut schedule, 0, &[3, 1, 2], 1), [3]);
        assert_eq!(poll(&mut schedule, 90, &[3, 9, 1, 2, 8], 9), [9, 8, 1, 2, 3]);
    }

    #[test]
    fn transaction_is_announced_again_once_the_fee_filter_admits_it() {
        let mut schedule = Schedule::default();
        for minute in 0..=15 {
            poll(&mut schedule, 60 * minute, &[1, 2, 3], 9);
            assert_eq!(schedule.apply_fee_filter(3).len(), 2);
        }
        assert_eq!(schedule.apply_fee_filter(2), [(1, [1; 32])]);
        assert_eq!(poll(&mut schedule, 60 * 16, &[1, 2, 3], 9), [2]);
    }

    /// Submits up to the given count of new (0), repeated (1) or backlog (2) transactions in each of
    /// `steps`. Returns how many the relay took.
    #[cfg(feature = "presets")]
    fn fill_relay(steps: [(u8, u32); 2]) -> [usize; 2] {
        let (mut relay, _) = crate::transactions::tests::create_relay();
        let mut schedule = Schedule::default();
        poll(&mut schedule, 0, &[1, 2], 1);
        poll(&mut schedule, 0, &[1, 2, 0], 0);
        steps.map(|(kind, count)| {
            let id = [kind; 32];
            let submit = |number: &u32| {
                let bytes = [&id[..], &number.to_le_bytes()].concat();
                schedule.can_announce(id, false, &relay)
                    && schedule.submit_transaction(Duration::ZERO, id, bytes, &mut relay)
            };
            (0..count).take_while(submit).count()
        })
    }

    #[test]
    #[cfg(feature = "presets")]
    fn repeated_announcements_leave_room_for_new_transactions() {
        let [repeat_count, new_count] = fill_relay([(1, 2000), (0, 2000)]);
        assert!(repeat_count > 400 && new_count > 500, "{repeat_count} and {new_count}");
    }

    #[test]
    #[cfg(feature = "presets")]
    fn repeated_announcements_get_the_room_that_new_transactions_leave() {
        assert_eq!(fill_relay([(0, 700), (1, 200)]), [700, 200]);
    }

    #[test]
    #[cfg(feature = "presets")]
    fn backlog_leaves_room_for_new_transactions() {
        let [backlog_count, new_count] = fill_relay([(2, 2000), (0, 2000)]);
        assert!(backlog_count > 750 && new_count > 100, "{backlog_count} and {new_count}");
    }
}
