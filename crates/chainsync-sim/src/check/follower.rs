//! What a follower may offer and report, given the heartbeats that it has received.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chainsync_core::wire::{Heartbeat, SignerState};
use chainsync_core::{Anchor, Now, PublicKey, Status, SyncState};

use super::{Verdict, require};
use crate::oracle::Oracle;

/// A status reflects the last pass, which may precede a step of the clock.
const STATUS_DELAY: Duration = Duration::from_millis(500);
/// A synced node has committed what its quorum had this long ago, or all but this many blocks.
const MAX_LAG: Duration = Duration::from_secs(5);
const MAX_LAG_COUNT: u64 = 16;

/// Follows one process.
#[derive(Debug, Default)]
pub(crate) struct FollowerChecker {
    /// The fresh heartbeats of each key, each with the time of its arrival.
    heartbeats: BTreeMap<PublicKey, VecDeque<(Heartbeat, Duration)>>,
    /// Those that have expired, since the clock may step back before the node has run a pass.
    expired: Vec<(Heartbeat, Duration)>,
    /// When the last check ran, and for how long the checks have failed while the node was running.
    checked_at: Duration,
    failing_time: Duration,
}

fn is_fresh(heartbeat: &Heartbeat, now: Now) -> bool {
    heartbeat.time.unix_seconds.abs_diff(now.unix_seconds) < 60
}

impl FollowerChecker {
    /// Records heartbeats that the coordinator is given. No simulated peer sends an invalid one.
    pub(crate) fn record_heartbeats(&mut self, now: Now, heartbeats: &[Heartbeat]) {
        for heartbeat in heartbeats.iter().filter(|it| is_fresh(it, now)) {
            let known = self.heartbeats.entry(heartbeat.signer).or_default();
            if !known.iter().any(|(it, _)| it.time == heartbeat.time && it.state == heartbeat.state)
            {
                known.push_front((*heartbeat, now.monotonic));
            }
        }
    }

    /// Checks the `status` of a follower whose clocks read `clocks`.
    pub(crate) fn check(
        &mut self,
        clocks: Now,
        anchor: &Anchor,
        oracle: &Oracle,
        status: &Status,
    ) -> Verdict {
        let (now, offered) = (clocks.monotonic, status.offered_tip);
        self.expired.retain(|(it, at)| is_fresh(it, clocks) || now - *at <= STATUS_DELAY);
        for known in self.heartbeats.values_mut() {
            let expired = known.iter().filter(|(it, _)| !is_fresh(it, clocks));
            self.expired.extend(expired.map(|(it, _)| (*it, now)));
            known.retain(|(it, _)| is_fresh(it, clocks));
        }
        let is_honest = oracle.get(&offered.hash).is_some_and(|facts| facts.is_honest);
        require!(is_honest, ForgedCommit, "offered {offered:?}, which is not honest");
        let histories = || anchor.signers.iter().filter_map(|key| self.heartbeats.get(key));
        let has_quorum = |is_match: &dyn Fn(SignerState) -> bool| {
            let all = self.heartbeats.values().flatten().chain(&self.expired).map(|(it, _)| it);
            let usable =
                all.filter(|it| is_fresh(it, clocks) && it.state.is_synced && is_match(it.state));
            let is_counted = |key: &&PublicKey| usable.clone().any(|it| it.signer == **key);
            anchor.signers.iter().filter(is_counted).count() >= anchor.get_quorum()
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
        // A heartbeat that has just arrived may still wait for its check.
        let is_ahead = |known: &&VecDeque<(Heartbeat, Duration)>| {
            let settled =
                known.iter().filter(|(_, received_at)| now - *received_at > 2 * STATUS_DELAY);
            settled.map(|(it, _)| it.time).max().is_some_and(|time| {
                known.iter().all(|(it, _)| it.time < time || it.state.committed.height > max_height)
            })
        };
        let is_caught_up =
            || has_quorum(&|_| true) && histories().filter(is_ahead).count() < anchor.get_quorum();
        let is_correct = (offered.height <= status.commit_limit || has_quorum(&has_offered_tip))
            && (status.state != SyncState::Synced || is_caught_up());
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
