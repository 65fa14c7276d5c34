//! What a follower may offer and report, given the heartbeats that it has received.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chainsync_core::wire::{Heartbeat, SignerState};
use chainsync_core::{Anchor, PublicKey, Status, SyncState};

use super::{Verdict, require};
use crate::oracle::Oracle;

/// More than one signer sends while a heartbeat is fresh.
const MAX_HEARTBEAT_COUNT: usize = 1024;
/// A status reflects the last pass, which may precede a step of the clock.
const STATUS_DELAY: Duration = Duration::from_millis(500);
/// A synced node has committed what its quorum had this long ago, or all but this many blocks.
const MAX_LAG: Duration = Duration::from_secs(5);
const MAX_LAG_COUNT: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct FollowerChecker {
    /// Newest first.
    heartbeats: BTreeMap<PublicKey, VecDeque<Heartbeat>>,
    /// When the last check ran, and for how long the checks have failed while the node was running.
    checked_at: Duration,
    failing_time: Duration,
}

impl FollowerChecker {
    /// Records heartbeats that the coordinator is given. No simulated peer sends an invalid one.
    pub(crate) fn record_heartbeats(&mut self, heartbeats: &[Heartbeat]) {
        for heartbeat in heartbeats {
            let known = self.heartbeats.entry(heartbeat.signer).or_default();
            if !known
                .iter()
                .take(16)
                .any(|it| it.time == heartbeat.time && it.state == heartbeat.state)
            {
                known.truncate(MAX_HEARTBEAT_COUNT - 1);
                known.push_front(*heartbeat);
            }
        }
    }

    /// Checks the `status` of a follower whose clock reads `unix_seconds`.
    pub(crate) fn check(
        &mut self,
        (now, unix_seconds): (Duration, u64),
        anchor: &Anchor,
        oracle: &Oracle,
        status: &Status,
    ) -> Verdict {
        let offered = status.offered_tip;
        let is_honest = oracle.get(&offered.hash).is_some_and(|facts| facts.is_honest);
        require!(is_honest, ForgedCommit, "offered {offered:?}, which is not honest");
        let has_quorum = |is_match: &dyn Fn(SignerState) -> bool| {
            let histories = anchor.signers.iter().filter_map(|key| self.heartbeats.get(key));
            let is_usable = |it: &Heartbeat| {
                it.time.unix_seconds.abs_diff(unix_seconds) <= 60
                    && it.state.is_synced
                    && is_match(it.state)
            };
            histories.filter(|history| history.iter().any(is_usable)).count() >= anchor.get_quorum()
        };
        let has_offered_tip = |state: SignerState| {
            oracle.get(&state.tip.hash).is_some_and(|tip| {
                tip.height >= offered.height
                    && oracle.branches[tip.branch_index].contains_block(offered)
            })
        };
        let interval = oracle.branches[0].rules().chain.block_interval();
        let max_height =
            status.committed.height + MAX_LAG_COUNT.max(MAX_LAG.div_duration_f64(interval) as u64);
        let is_correct = (offered.height <= status.commit_limit || has_quorum(&has_offered_tip))
            && (status.state != SyncState::Synced
                || has_quorum(&|state| state.committed.height <= max_height));
        let elapsed = (now - std::mem::replace(&mut self.checked_at, now)).min(STATUS_DELAY / 2);
        self.failing_time = if is_correct { Duration::ZERO } else { self.failing_time + elapsed };
        require!(
            self.failing_time <= STATUS_DELAY,
            Status,
            "no quorum of fresh heartbeats supports the state or the offered tip: {status:?}"
        );
        Ok(())
    }
}
