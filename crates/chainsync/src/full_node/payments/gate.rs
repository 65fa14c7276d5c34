//! Tells whether the log has been replayed since the start of either process. Until then, a wallet
//! may select the coin of a logged payment, and the mempool would accept that spend.

use std::time::Instant;

use parking_lot::Mutex;

use crate::full_node::reply::RpcError;
use crate::full_node::rpc::RpcClient;

/// Covers the rounding of two uptimes.
const UPTIME_TOLERANCE_SECONDS: i64 = 2;

#[derive(Debug, Default)]
struct State {
    is_open: bool,
    /// Whether the mempool has had a wallet's payment right after its call, since the gate has opened.
    has_seen_broadcast: bool,
    /// The full node logs each forbidden call, so it is asked again only after the gate has closed.
    is_uptime_forbidden: bool,
    /// The full node's uptime at the last poll, and the time of that reply.
    last_uptime: Option<(i64, Instant)>,
}

#[derive(Debug, Default)]
pub(super) struct ReplayGate(Mutex<State>);

impl ReplayGate {
    pub(super) fn is_open(&self) -> bool {
        self.0.lock().is_open
    }

    pub(super) fn set_open(&self, is_open: bool) {
        let mut state = self.0.lock();
        state.is_open = is_open;
        state.is_uptime_forbidden &= is_open;
        state.has_seen_broadcast &= is_open;
    }

    /// Whether the running full node is known to lack `walletbroadcast=0`, which no call tells.
    pub(super) fn has_seen_broadcast(&self) -> bool {
        self.0.lock().has_seen_broadcast
    }

    pub(super) fn record_broadcast(&self) {
        let mut state = self.0.lock();
        state.has_seen_broadcast = state.is_open;
    }

    /// Also returns the full node's uptime, if it tells that.
    fn detect_restart(&self, rpc: &RpcClient) -> Result<(bool, Option<i64>), RpcError> {
        let State { last_uptime, is_uptime_forbidden, .. } = *self.0.lock();
        let requested_at = Instant::now();
        let uptime = if is_uptime_forbidden { None } else { rpc.fetch_uptime()? };
        let is_restarted = last_uptime.zip(uptime).is_some_and(|((old_uptime, time), uptime)| {
            let elapsed_seconds = (requested_at - time).as_secs() as i64;
            uptime.saturating_add(UPTIME_TOLERANCE_SECONDS)
                < old_uptime.saturating_add(elapsed_seconds)
        });
        Ok((is_restarted, uptime))
    }

    /// Closes the gate, and returns `true`, if the full node has restarted since the last call.
    pub(super) fn follow_restart(&self, rpc: &RpcClient) -> Result<bool, RpcError> {
        let ((is_restarted, uptime), mut state) = (self.detect_restart(rpc)?, self.0.lock());
        state.is_open &= !is_restarted;
        state.has_seen_broadcast &= !is_restarted;
        state.is_uptime_forbidden = uptime.is_none();
        state.last_uptime = uptime.map(|seconds| (seconds, Instant::now()));
        Ok(is_restarted)
    }

    /// Like [`ReplayGate::is_open`], but also notices a restart since the last poll.
    pub(super) fn verify_open(&self, rpc: &RpcClient) -> Result<bool, RpcError> {
        Ok(!self.detect_restart(rpc)?.0 && self.is_open())
    }
}
