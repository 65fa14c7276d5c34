//! What operators see of the full node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::{
    BlockHash, BlockId, Bottleneck, StallReason, Status, SyncState, ValidationStatus,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::capture::CaptureBarrier;
use super::dialed_peers::DialedPeers;
use crate::transactions::TransactionRelay;

/// The full node is down once no poll has succeeded for this long.
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);
/// A sidecar that is far below its full node for this long is stalled.
const LAG_TIMEOUT: Duration = Duration::from_secs(8);
/// A synced sidecar reaches each height of its full node within this time. A quorum tip may lag by 30 s.
const MAX_LEAD_DURATION: Duration = Duration::from_secs(35);
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(2);
const NO_ROUTE_DETAIL: &str = "no peer accepts transactions; the sidecar needs a full node that \
    relays them in peers, or a member (see fleet_key_file) that has one";

/// The condition of a sidecar's full node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FullNodeState {
    /// Its RPC interface is unreachable, refuses the calls or does not answer.
    Down,
    /// It has yet to connect blocks that the sidecar offers.
    #[default]
    Behind,
    /// It rejects a block, and the sidecar has no other branch to offer.
    Rejecting,
    /// It has connected a branch that the sidecar does not offer.
    Forked,
    /// It has connected every block that the sidecar offers.
    Synced,
}

/// A block that the full node did not accept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// The block's height.
    pub height: u64,
    /// The block's hash, in the chain's usual hex spelling.
    pub hash: String,
    /// The full node's reject reason. For `duplicate-invalid`, its log has the original one.
    pub reason: String,
}

/// Whether the full node's transactions can leave the host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransactionStatus {
    /// Why they cannot, if they cannot.
    pub detail: Option<String>,
    /// Peers of the sidecar that accept them, or have a route to a node that does.
    pub peer_count: usize,
    /// Outbound peers of the full node itself that accept them. While it has any, it broadcasts by
    /// itself.
    pub own_peer_count: usize,
    /// Unconfirmed transactions in the full node's mempool.
    pub mempool_size: usize,
    /// Copies that the sidecar's peers have requested since it started.
    pub sent_count: u64,
    /// Payments in the sidecar's write-ahead log, none of which is committed yet.
    pub logged_count: usize,
    /// Why payments cannot be logged or replayed, if they cannot.
    pub log_failure: Option<String>,
    /// Logged payments that the mempool refuses, or that the sidecar withholds although no later
    /// payment spends their inputs.
    pub waiting_count: usize,
    /// One of those, and why it waits.
    pub waiting_reason: Option<String>,
}

/// A snapshot of a sidecar's full node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullNodeStatus {
    /// Its condition.
    pub state: FullNodeState,
    /// The cause of `state` as a sentence, if one is known.
    pub detail: Option<String>,
    /// The height of its tip in its last reply.
    pub height: Option<u64>,
    /// Blocks that it has rejected since the sidecar started.
    pub rejected_blocks: u64,
    /// The last of them.
    pub last_rejection: Option<Rejection>,
    /// The broadcast of its transactions.
    #[serde(default)]
    pub transactions: TransactionStatus,
}

/// What the sidecar offers, as of its last [`Status`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    /// The full node gets nothing above this block.
    pub(super) tip: BlockId,
    /// At most `confirmed_height`.
    pub(super) commit_limit: u64,
    /// See [`chainsync_core::ValidationStatus::confirmed_height`].
    pub(super) confirmed_height: u64,
    /// At most the height of `tip`.
    pub(super) downloaded_height: u64,
    /// The last block of the main log that a quorum has signed. Absent in a conflict of signers.
    pub(super) signed_height: Option<u64>,
    pub(super) is_follower: bool,
    /// Whether the sidecar is synced, apart from its full node.
    pub(super) is_synced: bool,
    /// Whether the sidecar is a signer that has all that its sources have.
    pub(super) is_synced_signer: bool,
    /// Whether a quorum of signers names `tip` as its tip now.
    pub(super) is_quorum_tip: bool,
}

impl Default for Offer {
    fn default() -> Self {
        Self {
            tip: BlockId { height: 0, hash: BlockHash::default() },
            commit_limit: 0,
            confirmed_height: 0,
            downloaded_height: 0,
            signed_height: None,
            is_follower: false,
            is_synced: false,
            is_synced_signer: false,
            is_quorum_tip: false,
        }
    }
}

/// What the listener needs to know of the full node.
#[derive(Clone, Debug, Default)]
pub(crate) struct Position {
    /// The highest block of the main log that it has connected; 0 while it is down.
    pub(crate) connected_height: u64,
    /// Its tip in its last reply; `None` while it is down.
    pub(crate) tip: Option<BlockId>,
    /// Whether it may be waiting for headers with its `minimumchainwork`.
    pub(crate) is_initial_sync: bool,
    /// Counts the times that it needed a new connection.
    pub(crate) reconnect_count: u64,
    /// The handshake nonce of each of its connections to a sidecar.
    pub(crate) nonces: Vec<u64>,
}

#[derive(Debug, Default)]
struct Observation {
    offer: Offer,
    position: Position,
    /// The nonce of the listener's newest client that is not known to be the full node.
    unknown_client: Option<u64>,
    status: FullNodeStatus,
    /// Whether `status` no longer rests on a grace period that began with the start of either process.
    is_confirmed: bool,
    /// Counts the calls of [`FullNodeMonitor::merge_status`].
    merge_count: u64,
    /// `requested_at` of the last poll without a transient failure, or else the start of the first poll.
    unanswered_since: Option<Instant>,
    /// The start of the current poll's last request, before any gap of over [`REPLY_TIMEOUT`]. The
    /// time of a reply is unknown, because the process may be paused before it reads the clock.
    requested_at: Option<Instant>,
    /// Since when the sidecar is synced, except that it is far below its full node.
    lagging_since: Option<Instant>,
    /// A height of the full node above the offered tip, and when it was first observed.
    lead: Option<(u64, Instant)>,
    /// Why the last poll failed.
    transient_failure: Option<String>,
    /// Why the mempool cannot be read.
    mempool_failure: Option<String>,
    /// The details that were logged last: of the full node, and of its transactions.
    logged_details: [Option<String>; 2],
}

impl Observation {
    fn is_expired(&self, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|time| now > time + REPLY_TIMEOUT)
    }

    /// A poll reads the tip first, so a request after a long gap must not renew that observation.
    fn record_request(&mut self, now: Instant) {
        if self.requested_at.is_some_and(|time| now <= time + REPLY_TIMEOUT) {
            self.requested_at = Some(now);
        }
    }

    fn get_confirmed_status(&self) -> FullNodeStatus {
        let mut status = self.status.clone();
        if self.offer.is_synced && !self.is_confirmed && status.state == FullNodeState::Synced {
            status.state = FullNodeState::Behind;
        }
        status
    }

    /// Returns whether the offered `height` has been below one of the full node for [`MAX_LEAD_DURATION`].
    fn record_lead(&mut self, height: u64, full_node_height: u64, now: Instant) -> bool {
        self.lead.take_if(|(lead_height, _)| full_node_height.min(*lead_height) <= height);
        self.lead = self.lead.or((full_node_height > height).then_some((full_node_height, now)));
        self.lead.is_some_and(|(_, since)| now >= since + MAX_LEAD_DURATION)
    }

    /// Corrects a synced `sync` whose tip is far or long below the full node's. The coordinator knows only
    /// its peers' chains, and the full node may be disconnected or no source.
    fn apply_lag(&mut self, sync: &mut Status, now: Instant) {
        let (height, full_node_height) = (sync.offered_tip.height, self.status.height.unwrap_or(0));
        let max_height = height + sync.validation.unwrap_or_default().max_synced_lag;
        let is_overdue = self.record_lead(height, full_node_height, now);
        if sync.state != SyncState::Synced || (full_node_height <= max_height && !is_overdue) {
            self.lagging_since = None;
            return;
        }
        (sync.state, sync.bottleneck) = (SyncState::Syncing, Bottleneck::Peers);
        if now >= *self.lagging_since.get_or_insert(now) + LAG_TIMEOUT {
            sync.state = SyncState::Stalled;
            sync.stall_reason = Some(StallReason::BehindFullNode { height, full_node_height });
        }
    }

    fn describe_transactions(&mut self, relay: &TransactionRelay) -> TransactionStatus {
        let (peer_count, status) = (relay.count_routed_peers(), &self.status.transactions);
        let detail = (self.mempool_failure.clone())
            .or_else(|| (peer_count == 0).then(|| NO_ROUTE_DETAIL.into()))
            .filter(|_| status.own_peer_count == 0);
        let warning = detail.clone().filter(|_| status.mempool_size > 0);
        if std::mem::replace(&mut self.logged_details[1], warning.clone()) != warning
            && let Some(warning) = warning
        {
            tracing::warn!(count = status.mempool_size, "transactions are not sent: {warning}");
        }
        TransactionStatus { detail, peer_count, sent_count: relay.sent_count(), ..status.clone() }
    }
}

/// The payment log and its endpoint.
pub(super) trait ClosePayments: std::fmt::Debug + Send {
    /// Returns once the endpoint is closed, and no thread can use the log's file.
    fn close_payments(&self);
}

/// Exchanges status between the driver and the executor's thread, which may be blocked in a call.
#[derive(Debug)]
pub(crate) struct FullNodeMonitor {
    observation: Mutex<Observation>,
    pub(super) relay: Arc<Mutex<TransactionRelay>>,
    pub(super) payments: Mutex<Option<Box<dyn ClosePayments>>>,
    pub(crate) capture: CaptureBarrier,
    pub(crate) dialed_peers: Mutex<DialedPeers>,
}

impl FullNodeMonitor {
    pub(crate) fn new(relay: Arc<Mutex<TransactionRelay>>) -> Self {
        Self {
            observation: Mutex::default(),
            relay,
            payments: Mutex::default(),
            capture: CaptureBarrier::default(),
            dialed_peers: Mutex::default(),
        }
    }

    /// Must precede the release of the data directory, once the node is stopping.
    pub(crate) fn close_payments(&self) {
        self.payments.lock().take().inspect(|payments| payments.close_payments());
    }

    /// Whether the full node had peers that relay transactions at the last poll.
    pub(super) fn has_own_peers(&self) -> bool {
        self.observation.lock().status.transactions.own_peer_count > 0
    }

    pub(super) fn update_position(&self, change: impl FnOnce(&mut Position)) {
        change(&mut self.observation.lock().position);
    }

    pub(super) fn set_mempool_failure(&self, failure: Option<String>) {
        self.observation.lock().mempool_failure = failure;
    }

    pub(super) fn get_offer(&self) -> Offer {
        self.observation.lock().offer
    }

    pub(super) fn get_state(&self) -> FullNodeState {
        self.observation.lock().status.state
    }

    pub(super) fn update_status(&self, change: impl FnOnce(&mut FullNodeStatus)) {
        change(&mut self.observation.lock().status);
    }

    pub(super) fn set_confirmed(&self, is_confirmed: bool) {
        self.observation.lock().is_confirmed = is_confirmed;
    }

    /// Returns once clients see the current status, or after [`PUBLICATION_TIMEOUT`].
    pub(super) fn wait_for_publication(&self) {
        // The first merge is published before the second begins.
        let (start, count) = (Instant::now(), self.observation.lock().merge_count + 2);
        while self.observation.lock().merge_count < count && start.elapsed() < PUBLICATION_TIMEOUT {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub(super) fn start_poll(&self) {
        let observation = &mut *self.observation.lock();
        observation.requested_at = Some(Instant::now());
        observation.unanswered_since = observation.unanswered_since.or(observation.requested_at);
    }

    /// Must precede each request of a poll.
    pub(super) fn record_request(&self) {
        self.observation.lock().record_request(Instant::now());
    }

    /// A `transient_failure` shows only once no poll has succeeded for [`REPLY_TIMEOUT`].
    pub(super) fn finish_poll(&self, transient_failure: Option<String>) {
        let observation = &mut *self.observation.lock();
        if transient_failure.is_none() {
            observation.unanswered_since = observation.requested_at;
        }
        observation.transient_failure = transient_failure;
    }

    pub(crate) fn get_position(&self) -> Position {
        self.observation.lock().position.clone()
    }

    pub(crate) fn set_unknown_client(&self, nonce: Option<u64>) {
        self.observation.lock().unknown_client = nonce;
    }

    pub(super) fn get_unknown_client(&self) -> Option<u64> {
        self.observation.lock().unknown_client
    }

    /// Returns the full node's status, and logs a change. Corrects `sync`, because a sidecar is
    /// synced only while its full node is, and is not far ahead.
    pub(crate) fn merge_status(&self, sync: &mut Status) -> FullNodeStatus {
        let (observation, tip) = (&mut *self.observation.lock(), sync.offered_tip);
        let ValidationStatus { trusted_height, confirmed_height, .. } =
            sync.validation.unwrap_or_default();
        let is_signer = sync.signers.signing_key.is_some();
        let has_conflict = matches!(sync.stall_reason, Some(StallReason::SignerConflict { .. }));
        let signed_height = sync.signers.signed_height.filter(|_| !has_conflict);
        observation.offer = Offer {
            tip,
            commit_limit: sync.commit_limit.min(confirmed_height),
            confirmed_height,
            downloaded_height: sync.downloaded_height.min(tip.height),
            signed_height: signed_height.map(|height| height.min(trusted_height)),
            is_follower: sync.signers.signed_height.is_some() && !is_signer,
            is_synced: sync.state == SyncState::Synced,
            is_synced_signer: is_signer && sync.state == SyncState::Synced,
            is_quorum_tip: sync.signers.quorum_tip_height == Some(tip.height)
                && !sync.signers.has_unwithdrawn_blocks
                && !has_conflict,
        };
        observation.merge_count += 1;
        let mut status = observation.get_confirmed_status();
        status.transactions = observation.describe_transactions(&self.relay.lock());
        if observation.is_expired(Instant::now()) {
            let describe_silence =
                || format!("the full node has not answered for {REPLY_TIMEOUT:?}");
            status.state = FullNodeState::Down;
            status.detail =
                Some(observation.transient_failure.clone().unwrap_or_else(describe_silence));
        }
        if observation.logged_details[0] != status.detail {
            match &status.detail {
                Some(detail) => tracing::warn!(height = status.height, "{detail}"),
                None => tracing::info!(height = status.height, "the full node follows the sidecar"),
            }
            observation.logged_details[0].clone_from(&status.detail);
        }
        match (status.state, &sync.stall_reason) {
            (_, Some(StallReason::DiskFull { .. } | StallReason::DiskError { .. })) => {}
            (
                _,
                Some(
                    StallReason::DeepFork { .. }
                    | StallReason::SourcesOnFork { .. }
                    | StallReason::SignerConflict { .. },
                ),
            ) => {}
            (FullNodeState::Down | FullNodeState::Rejecting | FullNodeState::Forked, _) => {
                let (height, detail) = (sync.executed_height + 1, status.detail.clone());
                sync.stall_reason =
                    Some(StallReason::Executor { height, detail: detail.unwrap_or_default() });
                (sync.state, sync.bottleneck) = (SyncState::Stalled, Bottleneck::Executor);
            }
            (_, Some(StallReason::InvalidBlock { .. })) => status.state = FullNodeState::Rejecting,
            // The coordinator cannot tell why its executor makes no progress.
            (_, Some(StallReason::Executor { height, .. })) => {
                let detail = status
                    .detail
                    .as_deref()
                    .unwrap_or("the full node answers, but has not connected it");
                sync.stall_reason =
                    Some(StallReason::Executor { height: *height, detail: detail.into() });
            }
            (FullNodeState::Behind, _) if sync.state == SyncState::Synced => {
                (sync.state, sync.bottleneck) = (SyncState::Syncing, Bottleneck::Executor);
            }
            _ => {}
        }
        observation.apply_lag(sync, Instant::now());
        status
    }
}

#[cfg(all(test, feature = "presets"))]
mod tests {
    use super::*;

    #[test]
    fn small_lead_of_the_full_node_is_overdue_unless_the_sidecar_follows() {
        // The seconds since the start, the offered height and that of the full node.
        let steps = [
            (0, 200, 201),
            (34, 200, 202),
            (35, 200, 202),
            (36, 201, 202),
            (70, 201, 202),
            (71, 201, 202),
            (72, 201, 201),
        ];
        let (mut observation, start) = (Observation::default(), Instant::now());
        let actual = steps.map(|(seconds, height, full_node_height)| {
            observation.record_lead(height, full_node_height, start + Duration::from_secs(seconds))
        });
        assert_eq!(actual, [false, false, true, false, false, true, false]);
    }

    #[test]
    fn observation_expires_while_the_process_is_paused_between_polls() {
        let (relay, _) = crate::transactions::tests::create_relay();
        let monitor = FullNodeMonitor::new(Arc::new(Mutex::new(relay)));
        monitor.start_poll();
        let start = Instant::now();
        monitor.record_request();
        monitor.finish_poll(None);
        let times = [start + REPLY_TIMEOUT, Instant::now() + 2 * REPLY_TIMEOUT];
        assert_eq!(times.map(|now| monitor.observation.lock().is_expired(now)), [false, true]);
    }

    #[test]
    fn observation_expires_if_the_process_is_paused_after_the_last_reply_of_a_poll() {
        let (relay, _) = crate::transactions::tests::create_relay();
        let monitor = FullNodeMonitor::new(Arc::new(Mutex::new(relay)));
        monitor.start_poll();
        let (replied_at, pause) = (Instant::now(), Duration::from_millis(2));
        std::thread::sleep(pause);
        monitor.finish_poll(None);
        let is_expired =
            monitor.observation.lock().is_expired(replied_at + REPLY_TIMEOUT + pause / 2);
        assert!(is_expired, "bug 371: the observation outlasts its last reply");
    }

    #[test]
    fn request_renews_the_observation_unless_a_long_pause_precedes_it() {
        for (gap, is_expired) in [(REPLY_TIMEOUT / 2, false), (2 * REPLY_TIMEOUT, true)] {
            let (relay, _) = crate::transactions::tests::create_relay();
            let monitor = FullNodeMonitor::new(Arc::new(Mutex::new(relay)));
            monitor.start_poll();
            let now = monitor.observation.lock().requested_at.unwrap() + gap;
            (0..2).for_each(|_| monitor.observation.lock().record_request(now));
            monitor.finish_poll(None);
            assert_eq!(monitor.observation.lock().is_expired(now + REPLY_TIMEOUT), is_expired);
        }
    }
}
