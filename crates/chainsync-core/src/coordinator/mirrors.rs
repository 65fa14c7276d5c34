//! Finds the end of a restore: a sync whose only sources are mirrors.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::Coordinator;
use crate::commit::ExecutorState;
use crate::meter::Seconds;
use crate::timeouts::PROOF_DURATION;
use crate::{PeerId, StallReason, Storage};

/// A mirror that claims no more work than the main chain has may still prove its blocks for this long
/// after its last verified header. One that claims more has [`PROOF_DURATION`].
const PROOF_TIMEOUT: Seconds = 8.0;
/// Answered reads extend either timeout by up to this much. That covers the 12 serial reads of a search
/// with one connection, each at the longest latency at which a mirror connects.
const MAX_SEARCH_DURATION: Seconds = 120.0;

/// The progress of a mirror toward its unproven claim.
#[derive(Clone, Copy, Debug)]
struct Proof {
    /// The height of its highest verified header.
    height: u64,
    advanced_at: Seconds,
    /// The duration of the reads that it has answered since `advanced_at`.
    search_duration: Seconds,
    is_heavier: bool,
}

impl Proof {
    fn is_expired(&self, now: Seconds) -> bool {
        let timeout = if self.is_heavier { PROOF_DURATION } else { PROOF_TIMEOUT };
        now - self.advanced_at >= timeout + self.search_duration.min(MAX_SEARCH_DURATION)
    }
}

/// What mirrors have offered. It outlasts their connections, so that the outage of one does not end a
/// restore at the last block of an older one.
#[derive(Debug, Default)]
pub(super) struct MirrorEnd {
    /// The highest block of the main log whose body a mirror has claimed.
    height: u64,
    /// [`crate::Counters::reorgs`] when `height` was recorded.
    reorg_count: u64,
    proofs: BTreeMap<SocketAddr, Proof>,
    /// Whether a source that is no mirror has ever been connected.
    has_reached_source: bool,
}

impl<S: Storage> Coordinator<S> {
    /// Applies an [`crate::Event::MirrorSearched`]. A peer searches its own index within one round
    /// trip, so the further round trips of a mirror count toward no timeout of silence.
    pub(super) fn handle_mirror_search(&mut self, id: PeerId, duration: Duration) {
        let duration = duration.as_secs_f64();
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.headers.excuse_silence(self.clock.now(), id, duration);
        self.headers.iter_requests(id).for_each(|request| peer.link_mut().extend_timeout(request));
        if let Some(proof) = self.mirror_end.proofs.get_mut(&peer.address()) {
            proof.search_duration += duration;
        }
    }

    /// Returns the highest last block among the connected mirrors that have nothing left to prove.
    fn update_mirror_end(&mut self) -> Option<u64> {
        let (now, tip) = (self.clock.now(), self.tree.get_main_tip());
        let (end, tip_height) = (&mut self.mirror_end, tip.id.height);
        if std::mem::replace(&mut end.reorg_count, self.counters.reorgs) != self.counters.reorgs {
            end.height = 0;
        }
        end.has_reached_source |= self.peers.values().any(|it| it.is_source() && !it.is_mirror());
        let mut last_height = None;
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.is_mirror()) {
            let claimed_height = peer.claim().last_body_height.unwrap_or(peer.claim().height);
            let common_height = peer.common_height().min(tip_height);
            end.height = end.height.max(claimed_height.min(common_height));
            if peer.has_pending_headers() {
                let height = self.tree.get_pin(id).id.height;
                let is_heavier = peer.claim().work > Some(tip.work);
                let current = Proof { height, advanced_at: now, search_duration: 0.0, is_heavier };
                let proof = end.proofs.entry(peer.address()).or_insert(current);
                *proof =
                    if height > proof.height { current } else { Proof { is_heavier, ..*proof } };
                continue;
            }
            end.proofs.remove(&peer.address());
            // A node with signers fetches no header above the signed block.
            let continues_chain = !peer.is_source() && common_height == tip_height;
            if claimed_height <= common_height || continues_chain {
                last_height = last_height.max(Some(claimed_height));
            }
        }
        last_height
    }

    /// Returns the stall of a node without peers that can commit no further block of its mirrors.
    pub(super) fn find_mirror_end(&mut self) -> Option<StallReason> {
        if self.config.mirrors.is_empty() {
            return None;
        }
        let last_height = self.update_mirror_end()?;
        let (now, height) = (self.clock.now(), self.commit.durable().committed.height);
        let end_height = last_height.max(self.mirror_end.height);
        // A signer cannot start without `sources`, so those count only once one has answered.
        let ignores_sources =
            self.config.signing_key.is_some() && !self.mirror_end.has_reached_source;
        // A client that has only the mirrors' headers may have them from this node.
        let mirror_height = (self.peers.values().filter(|peer| peer.is_mirror()))
            .fold(height, |height, peer| height.max(peer.common_height()));
        let has_peers = !self.config.addresses.is_empty()
            || !(self.config.sources.is_empty() || ignores_sources)
            || self.config.is_discovery_enabled()
            || self.peers.values().any(|peer| peer.common_height() > mirror_height);
        let is_settled = !has_peers
            && self.mirror_end.proofs.values().all(|proof| proof.is_expired(now))
            && self.tree.find_best() == Some(self.tree.get_main_tip())
            && self.connector.list_awaited_addresses(now, &self.config).is_empty()
            && !self.limit.is_incomplete()
            && *self.commit.executor() == ExecutorState::Ready
            && self.commit.executed_height() >= height
            && self.commit.find_backfill_heights().is_none();
        // On a sidecar, only blocks that the full node has connected count as depth.
        let validation = self.get_validation_status().filter(|it| it.valid_height >= end_height);
        let valid_limit_height = validation.map_or(u64::MAX, |it| it.confirmed_height);
        let is_at_limit = last_height == end_height
            && height >= self.limit.unheld_height().min(valid_limit_height)
            && self.tree.get_missing_heights().is_none();
        match height >= end_height {
            true => is_settled.then_some(StallReason::MirrorEnd { height }),
            false => (is_settled && is_at_limit)
                .then_some(StallReason::MirrorAboveLimit { height, end_height }),
        }
    }
}
