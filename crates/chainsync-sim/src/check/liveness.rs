//! Progress, bans and the reported state.

use std::time::Duration;

use chainsync_core::{Config, PeerState, PeerStatus, Status, SyncState};

use super::{Verdict, require};

/// The longest time without a commit that the progress promise allows.
const MAX_COMMIT_GAP: Duration = Duration::from_secs(30);
/// A node that stores nothing new for this long must not report `syncing`.
const MAX_UNREPORTED_STALL: Duration = Duration::from_secs(30);

/// Measures the time between commits.
#[derive(Debug, Default)]
pub(crate) struct ProgressChecker {
    committed_height: u64,
    waiting_since: Duration,
    checked_at: Duration,
    /// The longest wait for a commit while one was due.
    pub max_gap: Duration,
}

impl ProgressChecker {
    /// Excludes the time since the last check, in which the node could not run. The uptime before
    /// it still counts.
    pub(crate) fn restart(&mut self, now: Duration) {
        self.waiting_since += now.saturating_sub(self.checked_at);
        self.checked_at = self.checked_at.max(now);
    }

    /// `is_commit_due`: the node runs, reaches an honest peer, and has something left to commit.
    pub(crate) fn check(&mut self, now: Duration, height: u64, is_commit_due: bool) -> Verdict {
        self.checked_at = now;
        let has_advanced = height != std::mem::replace(&mut self.committed_height, height);
        let gap = if is_commit_due { now - self.waiting_since } else { Duration::ZERO };
        if has_advanced || !is_commit_due {
            self.waiting_since = now;
        }
        if height > 0 {
            self.max_gap = self.max_gap.max(gap);
        }
        require!(gap <= MAX_COMMIT_GAP, Progress, "no commit above height {height} for {gap:?}");
        Ok(())
    }
}

pub(crate) fn check_bans(peers: &[PeerStatus], is_honest: impl Fn(&str) -> bool) -> Verdict {
    for PeerStatus { address, state, last_error, .. } in peers {
        let is_banned = *state == PeerState::Banned;
        require!(!is_banned || !is_honest(address), HonestBan, "{address}: {last_error:?}");
    }
    Ok(())
}

/// Checks the reported state. The node has stored and executed nothing new for `idle_time`, and
/// its best header is `tip_age` old.
pub(crate) fn check_status(
    config: &Config,
    max_tip_age: Duration,
    status: &Status,
    idle_time: Duration,
    tip_age: Duration,
) -> Verdict {
    let is_stalled = status.state == SyncState::Stalled;
    require!(is_stalled == status.stall_reason.is_some(), Status, "no matching reason: {status:?}");
    require!(
        status.state != SyncState::Syncing || idle_time <= MAX_UNREPORTED_STALL,
        Status,
        "syncing without progress for {idle_time:?}: {status:?}"
    );
    let is_at_tip = tip_age <= max_tip_age
        && config.anchor.is_satisfied_by(status.main_tip.height, status.main_work);
    // A follower does not judge the tip; see `FollowerChecker`.
    require!(
        status.state != SyncState::Synced || is_at_tip || status.signers.is_follower(),
        Status,
        "synced with a tip that is {tip_age:?} old: {status:?}"
    );
    Ok(())
}
