//! Keeps branches with little work per header from taking the link.
//!
//! Such headers cost a liar almost nothing, but an honest chain may also begin with them. Their
//! branches are therefore slowed down and never refused.

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use super::challengers::Challengers;
use super::session::Session;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::timeouts::PROOF_DURATION;
use crate::tree::{HeaderNode, Tree};
use crate::{Anchor, LogId, PeerId, Storage};

/// A branch has low work if the reference chain has this many times its work per header.
const DENSITY_RATIO: f64 = 4.0;
/// Once a chain is anchored, the least bytes per second that all low-work branches share, and their
/// part of the download rate.
const MIN_SHARED_RATE: f64 = 500_000.0;
const SHARED_RATE_FRACTION: f64 = 0.005;
/// Before that, they get every other period of this length. So no honest chain is slowed by more
/// than half, however many liars there are.
const TURN_DURATION: Seconds = 3.0;
/// Fewer low-work branches than this take too little of the link to matter.
const MIN_BRANCH_COUNT: usize = 3;
/// A peer may be this many times as fast as its estimate.
const RATE_ERROR_FACTOR: f64 = 2.0;

/// How a peer on a low-work branch is limited.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Throttle {
    /// It gets no request now.
    Paused,
    /// It gets lookahead memory only while little is in use.
    LowPriority,
    /// It gets one request at a time, at this many bytes per second.
    Rate(f64),
}

/// The peers on low-work branches, and their limit.
#[derive(Debug)]
pub(super) struct LowWorkPeers {
    ids: BTreeSet<PeerId>,
    throttle: Throttle,
}

/// Whether the peer at `pin` may be proving a sparse chain that is heavier, which a dense fork must
/// not slow down. Its claim, or the next checkpoint, tells how many headers that takes.
/// Before a chain is anchored, its first
/// two turns count regardless: the hold has that much slack, and a dense honest chain may need it.
fn is_exempt(
    challengers: &Challengers,
    peer: &Peer,
    pin: HeaderNode,
    (anchor, is_anchored): (&Anchor, bool),
) -> bool {
    let checkpoint = anchor.checkpoints.range(pin.id.height + 1..).next();
    let height = checkpoint.map_or(u64::MAX, |(height, _)| *height).min(peer.claim().height);
    let header_count = height.saturating_sub(pin.id.height);
    let length = header_count as f64 * peer.capabilities().header_stride as f64;
    challengers.is_protected(peer.address())
        && length <= RATE_ERROR_FACTOR * peer.link().get_rate() * PROOF_DURATION
        && (is_anchored || challengers.get_used_time(peer.address()) > Some(2.0 * TURN_DURATION))
}

/// Whether the branch of `node` has low work in comparison with the chain of `leader`.
pub(super) fn has_low_work<S: Storage>(
    tree: &Tree<S>,
    node: HeaderNode,
    leader: HeaderNode,
) -> bool {
    let reference_density = f64::from(leader.work) / leader.id.height as f64;
    tree.compute_density(node).is_some_and(|it| DENSITY_RATIO * it < reference_density)
}

impl LowWorkPeers {
    pub(super) fn find<S: Storage>(
        context: &Context<'_, S>,
        sessions: &BTreeMap<PeerId, Session>,
        challengers: &Challengers,
        leader: HeaderNode,
    ) -> Self {
        let (now, tree) = (context.now, &*context.tree);
        let open = sessions.values().filter(|session| !session.is_resolved());
        let pins = open.map(|session| (session, tree.get_pin(session.id())));
        // A chain that lacks the signed blocks is not the one to commit, whatever its work.
        let is_anchored = tree.find_best().is_some() && tree.get_missing_heights().is_none();
        let reference_density = if is_anchored {
            f64::from(leader.work) / leader.id.height as f64
        } else {
            let growing = pins.clone().filter(|(it, _)| now - it.advanced_at() < TURN_DURATION);
            growing.filter_map(|(_, pin)| tree.compute_density(pin)).fold(0.0, f64::max)
        };
        // Without skeletons, only its headers show which chain a peer has.
        let is_unneeded = |id, pin: HeaderNode| {
            let peer = &context.peers[&id];
            is_anchored
                && pin.log != LogId::MAIN
                && !context.needs_headers(id, &peer.claim(), leader)
                && !peer.is_source()
        };
        let low_work = pins.filter(|(session, pin)| {
            let is_sparse =
                tree.compute_density(*pin).is_some_and(|it| DENSITY_RATIO * it < reference_density);
            is_unneeded(session.id(), *pin)
                || (is_sparse
                    && !(is_anchored && tree.is_ancestor(*pin, leader))
                    && !is_exempt(
                        challengers,
                        &context.peers[&session.id()],
                        *pin,
                        (&tree.anchor, is_anchored),
                    ))
        });
        let (mut ids, logs): (BTreeSet<_>, BTreeSet<_>) =
            low_work.map(|(session, pin)| (session.id(), pin.log)).unzip();
        let throttle = if is_anchored {
            let rate = SHARED_RATE_FRACTION * context.download_rate;
            Throttle::Rate(rate.max(MIN_SHARED_RATE) / ids.len().max(1) as f64)
        } else if ((now / TURN_DURATION) as u64).is_multiple_of(2) {
            Throttle::Paused
        } else {
            Throttle::LowPriority
        };
        if !is_anchored && logs.len() < MIN_BRANCH_COUNT {
            ids.clear();
        }
        Self { ids, throttle }
    }

    pub(super) fn get_throttle(&self, id: PeerId) -> Option<Throttle> {
        self.ids.contains(&id).then_some(self.throttle)
    }
}
