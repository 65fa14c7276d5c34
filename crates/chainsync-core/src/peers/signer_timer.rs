//! Tells a node that waits for the signers from one that its neighbors starve.
//!
//! All members of a fleet wait for the same late block. If each took that for a reason to dial the
//! others, the dials would grow with the square of their number.

use super::slots::Demand;
use crate::meter::Seconds;

/// What a node with signers knows of its next commit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignedPosition {
    /// Whether it hears a quorum, has committed all that is due, and has the next header.
    pub(crate) awaits_signers: bool,
    /// The first height of the next body that it must fetch.
    pub(crate) head_height: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct SignerTimer {
    head_height: Option<u64>,
    /// When no peer could last have given the node a commit, or a body sooner.
    level_at: Option<Seconds>,
}

impl SignerTimer {
    /// Returns the part of `demand` that other members could meet.
    pub(crate) fn limit_demand(
        &mut self,
        now: Seconds,
        demand: Demand,
        SignedPosition { awaits_signers, head_height }: SignedPosition,
    ) -> Demand {
        let has_new_head = std::mem::replace(&mut self.head_height, head_height) != head_height;
        if awaits_signers && (has_new_head || head_height.is_none()) {
            self.level_at = Some(now);
        }
        let Some(wait) = self.level_at.map(|at| now - at) else { return demand };
        match demand {
            _ if awaits_signers && head_height.is_none() => Demand::FreshTip,
            Demand::FreshTip => Demand::FreshTip,
            Demand::OverdueTip => Demand::Behind {
                commit_wait: wait,
                is_peer_limited: false,
                is_fed_by_relays: false,
            },
            Demand::Behind { commit_wait, is_peer_limited, is_fed_by_relays } => Demand::Behind {
                commit_wait: commit_wait.min(wait),
                is_peer_limited,
                is_fed_by_relays,
            },
        }
    }
}
