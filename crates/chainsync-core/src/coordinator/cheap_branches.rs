//! Keeps branches with little work per header from taking the link.
//!
//! Cheap headers cost a liar almost nothing, but an honest chain may also begin with them. Such
//! branches are therefore slowed down and never refused.

use std::collections::BTreeSet;

use super::Coordinator;
use crate::meter::Seconds;
use crate::tree::Node;
use crate::{PeerId, Storage};

/// A branch is cheap if the reference chain has this many times its work per header.
const DENSITY_RATIO: f64 = 4.0;
/// Once a chain is anchored, the least bytes per second that all cheap branches share, and their
/// part of the download rate.
const MIN_SHARED_RATE: f64 = 500_000.0;
const SHARED_RATE_FRACTION: f64 = 0.005;
/// Before that, they get every other period of this length. So neither a dense nor a cheap honest
/// chain is slowed by more than half, however many liars there are.
const TURN_DURATION: Seconds = 3.0;
/// Fewer cheap branches than this take too little of the link to matter.
const MIN_BRANCH_COUNT: usize = 3;

/// How a peer on a cheap branch is limited.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Throttle {
    /// It gets no request now.
    Paused,
    /// It gets lookahead memory only while little is in use.
    LowPriority,
    /// It gets one request at a time, at this many bytes per second.
    Rate(f64),
}

/// The peers on cheap branches, and their limit.
#[derive(Debug)]
pub(super) struct CheapPeers {
    ids: BTreeSet<PeerId>,
    throttle: Throttle,
}

impl CheapPeers {
    pub(super) fn get_throttle(&self, id: PeerId) -> Option<Throttle> {
        self.ids.contains(&id).then_some(self.throttle)
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn find_cheap_peers(&self, leader: Node) -> CheapPeers {
        let open = self.peers.iter().filter(|(_, peer)| !peer.headers.is_resolved);
        let pins = open.map(|(id, peer)| (*id, peer, self.tree.get_pin(*id)));
        let is_anchored = self.tree.anchor.is_satisfied_by(leader.id.height, leader.work);
        let reference_density = if is_anchored {
            f64::from(leader.work) / leader.id.height as f64
        } else {
            let growing = pins
                .clone()
                .filter(|(_, peer, _)| self.now - peer.headers.advanced_at < TURN_DURATION);
            growing.filter_map(|(.., pin)| self.tree.compute_density(pin)).fold(0.0, f64::max)
        };
        // A dense fork must not slow down a sparse chain that is on course to overtake it.
        let cheap = pins.filter(|(_, peer, pin)| {
            self.tree.compute_density(*pin).is_some_and(|it| DENSITY_RATIO * it < reference_density)
                && !(is_anchored && (self.tree.is_ancestor(*pin, leader) || peer.is_proving))
        });
        let (mut ids, logs): (BTreeSet<_>, BTreeSet<_>) =
            cheap.map(|(id, _, pin)| (id, pin.log)).unzip();
        let throttle = if is_anchored {
            let rate = SHARED_RATE_FRACTION * self.download_meter.get_rate(self.now);
            Throttle::Rate(rate.max(MIN_SHARED_RATE) / ids.len().max(1) as f64)
        } else if ((self.now / TURN_DURATION) as u64).is_multiple_of(2) {
            Throttle::Paused
        } else {
            Throttle::LowPriority
        };
        if !is_anchored && logs.len() < MIN_BRANCH_COUNT {
            ids.clear();
        }
        CheapPeers { ids, throttle }
    }
}
