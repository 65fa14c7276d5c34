//! Applies skeletons and header replies to the tree and to each peer's route.

use std::collections::BTreeMap;

use super::Coordinator;
use super::claims::BUSY_RETRY_DELAY;
use super::header_requests::SKELETON_STRIDE;
use crate::hold::Challenge;
use crate::meter::Seconds;
use crate::peer::{HeaderJob, HeaderJobKind, Peer};
use crate::tree::{Node, Rejection, Result};
use crate::wire::{MAX_HEADER_COUNT, MAX_SKELETON_LENGTH};
use crate::{
    BlockHash, BlockId, DisconnectCause, HeaderBatch, HeaderError, LogId, PeerId, RequestId,
    Storage, StorageError, Work,
};

/// A lookahead segment is dropped once its sender's route has not advanced for this long.
const HELD_SEGMENT_TIMEOUT: Seconds = 10.0;
#[derive(Debug)]
pub(super) struct HeldSegment {
    batch: HeaderBatch,
    sender: PeerId,
    received_at: Seconds,
}

#[derive(Debug, Default)]
pub(super) struct State {
    /// Lookahead segments by the hashes of the waypoints before and at their end.
    pub(super) held: BTreeMap<(BlockHash, BlockHash), HeldSegment>,
    /// The challenges of closed connections, each with the time until which it awaits a reconnect.
    pub(super) interrupted: BTreeMap<PeerId, (Seconds, Challenge)>,
    pub(super) leader_work: Work,
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn handle_skeleton(
        &mut self,
        id: PeerId,
        request: RequestId,
        base_height: u64,
        hashes: &[BlockHash],
    ) -> Result<()> {
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        let is_skeleton = |job: &HeaderJob| {
            matches!(job.kind, HeaderJobKind::Skeleton | HeaderJobKind::SkeletonRefill)
        };
        let jobs = &mut peer.headers.jobs;
        let Some((_, job)) = jobs.extract_if(request..=request, |_, job| is_skeleton(job)).next()
        else {
            return Ok(());
        };
        peer.link.remove(request);
        let base = job.locator.iter().find(|entry| entry.height == base_height);
        let Some(&base) = base.filter(|_| hashes.len() <= MAX_SKELETON_LENGTH as usize) else {
            self.fail_claim(id, "its skeleton does not match the request");
            return Ok(());
        };
        let headers = &mut peer.headers;
        if job.kind == HeaderJobKind::Skeleton {
            let Some(node) = self.tree.locate(self.tree.get_genesis(), base)? else {
                return Ok(());
            };
            // Each skeleton request reads a locator from the disk, so repeating them takes time.
            if !self.tree.is_ancestor(self.tree.get_pin(id), node) {
                headers.retry_at = headers.retry_at.max(self.now + BUSY_RETRY_DELAY);
            }
            self.tree.set_pin(id, node);
            headers.route.clear();
            (headers.route_start, headers.lookahead_height) = (base, 0);
            headers.advanced_at = self.now;
        } else if *headers.route.back().unwrap_or(&headers.route_start) != base {
            return Ok(());
        }
        let heights = (base.height / SKELETON_STRIDE + 1..).map(|index| index * SKELETON_STRIDE);
        headers.route.reserve_exact(hashes.len() + 1);
        headers.route.extend(heights.zip(hashes).map(|(height, &hash)| BlockId { height, hash }));
        headers.has_more_route = hashes.len() == MAX_SKELETON_LENGTH as usize;
        headers.tree_version = 0;
        let last_height = headers.route.back().map_or(base.height, |last| last.height);
        let gap = peer.claim.height.saturating_sub(last_height);
        if let Some(hash) = peer.claim.hash.filter(|_| (1..=SKELETON_STRIDE).contains(&gap)) {
            headers.route.push_back(BlockId { height: peer.claim.height, hash });
            headers.has_more_route = false;
        }
        let claimed = peer.claim.hash.map(|hash| BlockId { height: peer.claim.height, hash });
        if headers.route.is_empty() && claimed != Some(base) {
            self.fail_claim(id, "its skeleton does not lead to its claimed tip");
        }
        Ok(())
    }

    pub(super) fn handle_headers(
        &mut self,
        id: PeerId,
        request: RequestId,
        result: std::result::Result<HeaderBatch, HeaderError>,
    ) -> Result<()> {
        let batch = match result {
            Ok(batch) => batch,
            Err(error) => {
                self.disconnect(id, &DisconnectCause::Violation(error.to_string()));
                return Ok(());
            }
        };
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        let Some(job) = peer.headers.jobs.remove(&request) else { return Ok(()) };
        let parent_hash = batch.hashes().first().map(|_| self.chain.parse_header(batch.header(0)));
        let parent_hash = parent_hash.map(|fields| fields.parent);
        let parent = job.locator.iter().find(|entry| Some(entry.hash) == parent_hash);
        match (job.kind, parent.copied()) {
            (HeaderJobKind::Repair, _) => self.finish_header_repair(&batch)?,
            (HeaderJobKind::Linked, Some(parent)) => {
                while let Err(error) = self.link_reply(id, &job, parent, &batch) {
                    let StorageError::Corrupt { log, index } = error else { return Err(error) };
                    self.handle_corrupt_header(log, index)?;
                    // A corrupt spool without a repair is gone, and the reply can be linked now.
                    if log == LogId::MAIN || self.header_repair.is_some() {
                        self.postpone_claim(id);
                        break;
                    }
                }
            }
            (HeaderJobKind::Lookahead, Some(parent)) => self.hold_segment(id, &job, parent, batch),
            (HeaderJobKind::Linked, None)
                if parent_hash.is_none() && !self.capabilities.skeletons =>
            {
                self.resolve_claim(id, job.sent_at);
            }
            _ => self.fail_claim(id, "it did not send the requested headers"),
        }
        Ok(())
    }

    fn link_reply(
        &mut self,
        id: PeerId,
        job: &HeaderJob,
        parent: BlockId,
        batch: &HeaderBatch,
    ) -> Result<()> {
        let Some(link) = self.tree.find_link(parent, batch)? else { return Ok(()) };
        let previous_height = self.tree.get_pin(id).id.height;
        let Some(last) = self.link_batch(id, id, link, batch)? else { return Ok(()) };
        let is_short = batch.hashes().len() < MAX_HEADER_COUNT as usize;
        if !self.capabilities.skeletons && is_short {
            self.resolve_claim(id, job.sent_at);
        } else if self.capabilities.skeletons
            && job.end.is_some_and(|end| last.id.height >= end.height && last.id != end)
        {
            self.fail_claim(id, "its headers contradict its skeleton");
        } else if last.id.height <= previous_height && job.end.is_none_or(|end| end != last.id) {
            if self.tree.is_extendable(self.tree.get_pin(id)) {
                self.fail_claim(id, "it repeated known headers");
            } else {
                // The pinned header was discarded, so the request had to start below it.
                self.clear_route(id);
                self.advance_pin(id, last);
            }
        }
        Ok(())
    }

    /// Links a batch from `sender` that lies on the route of `claimant`, and moves that peer's
    /// pin. Returns the last header unless a part was rejected.
    fn link_batch(
        &mut self,
        claimant: PeerId,
        sender: PeerId,
        link: (Node, usize),
        batch: &HeaderBatch,
    ) -> Result<Option<Node>> {
        let version = self.tree.version;
        let extension = self.tree.extend(link, batch, self.unix_seconds)?;
        if let Some(peer) = self.peers.get_mut(&sender) {
            (peer.link.timeout_count, peer.headers.has_refused) = (0, false);
            if self.tree.version > version {
                // Endless headers of a hopeless fork must not keep an outbound slot.
                let is_leading =
                    self.tree.find_best().is_none_or(|best| best.work <= extension.last.work);
                if is_leading || peer.is_proving {
                    (peer.useful_at, peer.headers.failure_count) = (self.now, 0);
                }
                peer.headers.is_polled = false;
                peer.headers.linked_bytes += batch.hashes().len() * self.capabilities.header_stride;
            }
        }
        if !self.tree.is_ancestor(extension.last, self.tree.get_pin(claimant)) {
            self.advance_pin(claimant, extension.last);
        }
        match extension.rejection {
            None => return Ok(Some(extension.last)),
            Some(rejection @ Rejection::Invalid { .. }) => {
                self.disconnect(sender, &DisconnectCause::Violation(rejection.to_string()));
                self.fail_claim(claimant, "its chain has an invalid header");
            }
            Some(rejection) => {
                // No other route avoids the rejected header, so the hold ends now.
                if let Some(peer) = self.peers.get_mut(&claimant) {
                    peer.headers.active_at = Seconds::NEG_INFINITY;
                }
                self.fail_claim(claimant, &rejection.to_string());
            }
        }
        Ok(None)
    }

    fn hold_segment(&mut self, id: PeerId, job: &HeaderJob, start: BlockId, batch: HeaderBatch) {
        let height = start.height + batch.hashes().len() as u64;
        let last = batch.hashes().last().map(|&hash| BlockId { height, hash });
        let Some(end) = job.end.filter(|end| last == Some(*end)) else {
            return self.fail_claim(id, "its headers do not lead to the requested hash");
        };
        let segment = HeldSegment { batch, sender: id, received_at: self.now };
        self.headers.held.entry((start.hash, end.hash)).or_insert(segment);
    }

    /// Moves the pin to `node`, a descendant on the peer's chain, and drops what that passes.
    fn advance_pin(&mut self, id: PeerId, node: Node) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let headers = &mut peer.headers;
        self.tree.set_pin(id, node);
        headers.advanced_at = self.now;
        while let Some(end) = headers.route.pop_front_if(|end| end.height <= node.id.height) {
            if end.height < node.id.height || end == node.id {
                self.headers.held.remove(&(headers.route_start.hash, end.hash));
            }
            headers.route_start = end;
        }
        self.cancel_header_jobs(id, |job| job.end.is_some_and(|end| end.height <= node.id.height));
    }

    /// Withdraws requests that are no longer needed, except repairs.
    pub(super) fn cancel_header_jobs(
        &mut self,
        id: PeerId,
        is_obsolete: impl Fn(&HeaderJob) -> bool,
    ) {
        // Without cancel and request ids, the reply must arrive before the next request.
        let Some(peer) = self.peers.get_mut(&id).filter(|_| self.capabilities.skeletons) else {
            return;
        };
        let is_match = |job: &HeaderJob| job.kind != HeaderJobKind::Repair && is_obsolete(job);
        let obsolete = peer.headers.jobs.extract_if(.., |_, job| is_match(job));
        for request in obsolete.map(|(request, _)| request).collect::<Vec<_>>() {
            self.peers.cancel_request(id, request);
        }
    }

    /// Links held segments, and moves each pin over the waypoints that are now in the tree.
    pub(super) fn advance_routes(&mut self) -> Result<()> {
        for id in std::mem::take(&mut self.tree.reset_peers) {
            self.restart_claim(id);
        }
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.skip_known_waypoints(id)?;
            while self.link_held_segment(id)? {}
        }
        let held_count = self.headers.held.len();
        self.headers.held.retain(|key, held| {
            let is_ahead = |peer: &&Peer| peer.headers.route.iter().any(|end| end.hash == key.1);
            let is_recent = |time: Seconds| self.now - time < HELD_SEGMENT_TIMEOUT;
            is_recent(held.received_at)
                || (self.peers.get(&held.sender).filter(is_ahead))
                    .is_some_and(|peer| is_recent(peer.headers.advanced_at))
        });
        if self.headers.held.len() < held_count {
            self.peers.values_mut().for_each(|peer| peer.headers.lookahead_height = 0);
        }
        Ok(())
    }

    fn link_held_segment(&mut self, id: PeerId) -> Result<bool> {
        let Some(headers) = self.peers.get(&id).map(|peer| &peer.headers) else { return Ok(false) };
        let (start, Some(end)) = (headers.route_start, headers.route.front()) else {
            return Ok(false);
        };
        let Some(held) = self.headers.held.remove(&(start.hash, end.hash)) else {
            return Ok(false);
        };
        match self.tree.read_ancestor(self.tree.get_pin(id), start.height)? {
            Some(parent) if parent.id == start && self.tree.is_extendable(parent) => {
                Ok(self.link_batch(id, held.sender, (parent, 0), &held.batch)?.is_some())
            }
            _ => Ok(false),
        }
    }

    fn skip_known_waypoints(&mut self, id: PeerId) -> Result<()> {
        let Some(peer) = self.peers.get_mut(&id) else { return Ok(()) };
        let version = std::mem::replace(&mut peer.headers.tree_version, self.tree.version);
        if version == self.tree.version || peer.headers.is_resolved {
            return Ok(());
        }
        let (claim, route) = (peer.claim, &peer.headers.route);
        let mut pin = self.tree.get_pin(id);
        // Checkpoints say nothing about this peer's chain, so only a skeleton moves the pin.
        if self.capabilities.skeletons {
            let tips = self.tree.iter_tips().filter(|tip| self.tree.is_new_tip(*tip, version));
            let on_route = tips.filter(|tip| route.binary_search(&tip.id).is_ok());
            pin = on_route.max_by_key(|tip| tip.id.height).unwrap_or(pin);
            for waypoint in route.range(route.partition_point(|w| w.height <= pin.id.height)..) {
                let Some(node) = self.tree.locate(pin, *waypoint)? else { break };
                pin = node;
            }
        }
        let claimed = match claim.hash {
            Some(hash) if !self.capabilities.skeletons => {
                self.tree.iter_tips().find(|tip| tip.id.hash == hash)
            }
            // The route may lead to a tip that the peer has left, so this does not wait for its end.
            Some(hash) => {
                self.tree.locate(self.tree.get_genesis(), BlockId { height: claim.height, hash })?
            }
            None => None,
        };
        let pin = claimed.unwrap_or(pin);
        if pin != self.tree.get_pin(id) {
            self.advance_pin(id, pin);
        }
        if claimed.is_some() {
            self.resolve_claim(id, self.now);
        }
        Ok(())
    }
}
