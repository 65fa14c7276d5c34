//! Finds the end of a restore: a sync whose only sources are mirrors.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use super::Coordinator;
use crate::commit::ExecutorState;
use crate::meter::Seconds;
use crate::timeouts::PROOF_DURATION;
use crate::wire::Claim;
use crate::{BlockId, PeerId, StallReason, Storage, Work, compute_mirror_address};

/// A mirror that claims no more work than the main chain has may still prove its blocks for this long
/// after its last verified header. One that claims more has [`PROOF_DURATION`].
const PROOF_TIMEOUT: Seconds = 8.0;
/// Answered reads extend either timeout by up to this much. That covers the 12 serial reads of a search
/// with one connection, each at the longest latency at which a mirror connects.
const MAX_SEARCH_DURATION: Seconds = 120.0;
/// A mirror that has sent no manifest is left out once a dial fails this long after it was listed.
const MANIFEST_TIMEOUT: Seconds = 10.0;
/// Any other has failed once its connection ends this long after the last progress of the restore.
const OUTAGE_TIMEOUT: Seconds = 30.0;

/// The progress of a mirror toward its unproven claim.
#[derive(Clone, Copy, Debug)]
struct Proof {
    /// The height of its highest verified header.
    height: u64,
    /// The highest block of the main log that it is known to have.
    common_height: u64,
    advanced_at: Seconds,
    /// The duration of the reads that it has answered since `advanced_at`.
    search_duration: Seconds,
    is_heavier: bool,
    /// The last block whose body it claims, unless the main log is known to have that block.
    unproven_height: Option<u64>,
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
    /// The highest block of the main log that a mirror has claimed as committed, with its body.
    height: u64,
    /// The same with the uncommitted bodies, which only give those blocks their depth.
    body_height: u64,
    /// The highest last block of a mirror that had nothing left to prove.
    proven_height: Option<u64>,
    /// [`crate::Counters::reorgs`] when `height` was recorded.
    reorg_count: u64,
    proofs: BTreeMap<SocketAddr, Proof>,
    /// The mirrors that have sent a manifest.
    answered_addresses: BTreeSet<SocketAddr>,
    /// The first pass with the current list of mirrors.
    listed_at: Option<Seconds>,
    /// The work of the leading header, the stored bytes and the executed height, and their last change.
    progress: ((Work, u64, u64), Seconds),
    /// The first height of the header repair, and the highest one that its surveys have reached.
    repair_heights: (Option<u64>, u64),
    /// The duration of the reads that mirrors have answered since `repair_heights` changed.
    repair_search_duration: Seconds,
    /// Whether a source that is no mirror has ever been connected.
    has_reached_source: bool,
}

impl MirrorEnd {
    /// Restarts [`OUTAGE_TIMEOUT`].
    pub(super) fn record_progress(&mut self, now: Seconds) {
        self.progress.1 = now;
    }
}

impl<S: Storage> Coordinator<S> {
    /// Applies an [`crate::Event::MirrorSearched`]. A peer searches its own index within one round
    /// trip, so the further round trips of a mirror count toward no timeout of silence.
    pub(super) fn handle_mirror_search(&mut self, id: PeerId, duration: Duration) {
        let duration = duration.as_secs_f64();
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.headers.excuse_silence(self.clock.now(), id, duration);
        self.headers.iter_requests(id).for_each(|request| peer.link_mut().extend_timeout(request));
        self.mirror_end.repair_search_duration += duration;
        if let Some(proof) = self.mirror_end.proofs.get_mut(&peer.address()) {
            proof.search_duration += duration;
        }
    }

    /// Returns the height above which a restore commits nothing, while a mirror that claims a heavier
    /// chain still answers. No deadline ends that wait, since a restore promises no progress.
    pub(super) fn find_unproven_height(&self) -> Option<u64> {
        let is_restore =
            self.config.count_listed_peers() == 0 && !self.config.is_discovery_enabled();
        let proofs = self.mirror_end.proofs.values();
        let open =
            proofs.filter(|it| is_restore && it.is_heavier && !it.is_expired(self.clock.now()));
        open.map(|proof| proof.common_height).min()
    }

    /// Returns the highest last block among the connected mirrors that have nothing left to prove.
    fn update_mirror_end(&mut self) -> Option<u64> {
        let (now, tip) = (self.clock.now(), self.tree.get_main_tip());
        let position = (
            self.tree.find_leader().work,
            self.counters.stored_bytes,
            self.commit.executed_height(),
        );
        let (end, tip_height) = (&mut self.mirror_end, tip.id.height);
        if end.listed_at.is_none() || end.progress.0 != position {
            end.progress = (position, now);
        }
        let heights = (self.headers.get_repair_height(), self.headers.find_surveyed_height());
        if heights.0 != end.repair_heights.0 || heights.1 > end.repair_heights.1 {
            (end.repair_heights, end.repair_search_duration) = (heights, 0.0);
            end.record_progress(now);
        }
        end.listed_at.get_or_insert(now);
        if std::mem::replace(&mut end.reorg_count, self.counters.reorgs) != self.counters.reorgs {
            (end.height, end.body_height, end.proven_height) = (0, 0, None);
        }
        end.has_reached_source |= self.peers.values().any(|it| it.is_source() && !it.is_mirror());
        let mut last_height = None;
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.is_mirror()) {
            let body_height = peer.claim().last_body_height.unwrap_or(peer.claim().height);
            // The claim includes the tail pack. Only the limit, a later event, names the last block.
            let limit = self.headers.get_announced_limit(id);
            let claimed_height = limit.map_or(0, |it| it.block.height.min(body_height));
            let common_height = peer.common_height().min(tip_height);
            end.height = end.height.max(claimed_height.min(common_height));
            end.body_height = end.body_height.max(body_height.min(common_height));
            if end.answered_addresses.insert(peer.address()) {
                end.progress.1 = now;
            }
            if peer.has_pending_headers() || limit.is_none() {
                let height = self.tree.get_pin(id).id.height;
                let is_heavier = peer.claim().work > Some(tip.work);
                let unproven_height = (claimed_height > common_height).then_some(claimed_height);
                let (advanced_at, search_duration) = (now, 0.0);
                let current = Proof {
                    height,
                    common_height,
                    advanced_at,
                    search_duration,
                    is_heavier,
                    unproven_height,
                };
                let proof = end.proofs.entry(peer.address()).or_insert(current);
                *proof = match height > proof.height {
                    true => current,
                    false => Proof { is_heavier, common_height, unproven_height, ..*proof },
                };
                continue;
            }
            end.proofs.remove(&peer.address());
            // A node with signers fetches no header above the signed block.
            let continues_chain = !peer.is_source() && common_height == tip_height;
            if claimed_height <= common_height || continues_chain {
                last_height = last_height.max(Some(claimed_height));
            }
        }
        end.proven_height = end.proven_height.max(last_height);
        last_height
    }

    /// Returns the stall of a node without peers that can commit no further block of its mirrors.
    pub(super) fn find_mirror_end(&mut self) -> Option<StallReason> {
        if self.config.mirrors.is_empty() {
            return None;
        }
        let last_height = self.update_mirror_end();
        if self.has_peers() {
            return None;
        }
        let end = last_height.and_then(|height| self.find_last_block(height));
        let is_repairing =
            self.bodies.repair_wait().is_some() || self.headers.get_repair_height().is_some();
        match end {
            Some(end) if !is_repairing => Some(end),
            end => self.find_mirror_failure(last_height).or(end).or_else(|| {
                // A corrupt body above its last block may close a mirror before that block's commit.
                let height = self.mirror_end.proven_height?;
                let is_complete = self.commit.durable().committed.height >= height;
                self.find_last_block(height).filter(|_| is_complete && !is_repairing)
            }),
        }
    }

    pub(super) fn has_only_mirrors(&self) -> bool {
        !self.config.mirrors.is_empty() && !self.has_peers()
    }

    fn has_peers(&self) -> bool {
        let height = self.commit.durable().committed.height;
        // A signer cannot start without `sources`, so those count only once one has answered.
        let ignores_sources =
            self.config.signing_key.is_some() && !self.mirror_end.has_reached_source;
        // A client that has only the mirrors' headers may have them from this node.
        let mirror_height = (self.peers.values().filter(|peer| peer.is_mirror()))
            .fold(height, |height, peer| height.max(peer.common_height()));
        // Beside a listed mirror, a client confirms nothing, so only these can commit its blocks.
        let anchor = &self.tree.anchor;
        let can_commit_more =
            !anchor.signers.is_empty() || anchor.last_checkpoint_height() > mirror_height;
        !self.config.addresses.is_empty()
            || !(self.config.sources.is_empty() || ignores_sources)
            || self.config.is_discovery_enabled()
            || (can_commit_more && self.peers.values().any(|it| it.common_height() > mirror_height))
    }

    fn iter_mirrors(&self) -> impl Iterator<Item = (&str, SocketAddr)> {
        self.config.mirrors.iter().map(|name| (name.as_str(), compute_mirror_address(name)))
    }

    /// Returns the error of the mirror at `address`, if it has not recovered within its timeout.
    fn find_lasting_error(&self, address: SocketAddr) -> Option<&str> {
        let end = &self.mirror_end;
        let deadline = match end.answered_addresses.contains(&address) {
            true => end.progress.1 + OUTAGE_TIMEOUT,
            false => end.listed_at? + MANIFEST_TIMEOUT,
        };
        let (failed_at, error) = self.connector.find_last_failure(address)?;
        (failed_at >= deadline).then_some(error)
    }

    /// Describes each mirror that may have a block which the node lacks at the committed `height`.
    /// Returns `None` while one of them may still answer.
    fn list_left_out_mirrors(&self, height: u64) -> Option<Vec<String>> {
        let (end, mut descriptions) = (&self.mirror_end, Vec::new());
        for (name, address) in self.iter_mirrors() {
            if !end.answered_addresses.contains(&address) {
                descriptions.push(format!("{name}: {}", self.find_lasting_error(address)?));
            } else if let Some(proof) = end.proofs.get(&address) {
                proof.is_expired(self.clock.now()).then_some(())?;
                let claim = proof.unproven_height.filter(|it| *it > height || proof.is_heavier);
                let failure = self.connector.find_last_failure(address);
                let error = failure.map_or("it does not send their headers", |(_, error)| error);
                descriptions.extend(
                    claim.map(|it| format!("{name} claims blocks up to height {it}: {error}")),
                );
            }
        }
        Some(descriptions)
    }

    /// Returns a stall if the restore has stopped, and each mirror has failed or lacks what is needed.
    /// The connected mirrors with a proven claim end at `last_height`.
    fn find_mirror_failure(&self, last_height: Option<u64>) -> Option<StallReason> {
        let end = &self.mirror_end;
        let missing_run = self.bodies.window().get_head(0).map(|slot| slot.run);
        let is_complete = self.commit.durable().committed.height >= end.height;
        let max_height = if is_complete { end.height } else { end.body_height };
        let missing_run = missing_run.filter(|run| run.first_height <= max_height);
        let lacks_blocks = missing_run.is_some()
            || last_height < Some(end.height)
            || self.tree.find_best().is_none()
            || self.headers.get_repair_height().is_some();
        let (now, bootstrap) = (self.clock.now(), self.get_active_bootstrap());
        let has_local_wait = match bootstrap {
            Some(bootstrap) => bootstrap.has_local_wait(),
            None => self.commit.executed_height() < self.commit.executable_height(),
        };
        let snapshot = bootstrap.and_then(|it| it.find_unavailable_target(now));
        let deadline = end.progress.1 + OUTAGE_TIMEOUT;
        let is_waiting = (!lacks_blocks && snapshot.is_none()) || now < deadline || has_local_wait;
        let repair_height = (self.headers.get_repair_height())
            .filter(|_| now >= deadline + end.repair_search_duration.min(MAX_SEARCH_DURATION));
        if is_waiting && !end.answered_addresses.is_empty() {
            return None;
        }
        let mut descriptions = Vec::new();
        for (name, address) in self.iter_mirrors() {
            let error = self.find_lasting_error(address);
            let peer = self.peers.values().find(|peer| peer.address() == address);
            let proof = end.proofs.get(&address);
            let gap = match (proof, peer, missing_run) {
                (_, Some(_), _) if snapshot.is_some() => snapshot.map(|it| {
                    let height = it.block.height;
                    format!("it does not supply the snapshot at height {height}; see the warnings in the log")
                }),
                // The bootstrap has its own timeout for a mirror that still answers.
                _ if bootstrap.is_some() && self.tree.find_best().is_some() => error.map(|_| None)?,
                (Some(proof), ..) if proof.is_expired(self.clock.now()) => Some(format!(
                    "its headers above height {} are missing, corrupt or rejected",
                    proof.height
                )),
                (None, Some(peer), _) if self.tree.find_best().is_none() => {
                    let Claim { height, work, .. } = peer.claim();
                    Some(match self.tree.anchor.is_satisfied_by(height, work.unwrap_or_default()) {
                        true => format!("some of its headers up to height {height} are missing, corrupt or rejected"),
                        false => format!("its headers end at height {height}, below the anchor"),
                    })
                }
                (None, Some(peer), Some(run)) if !peer.has_run(run) => {
                    Some(format!("it lacks the bodies from height {}", run.first_height))
                }
                _ if error.is_some() => None,
                (None, Some(_), None) if end.repair_heights.0.is_some() => {
                    Some(format!("it does not supply an intact header at height {}", repair_height?))
                }
                // It has sent all that it has.
                (None, Some(_), None) => continue,
                _ => return None,
            };
            // A mirror with a gap in its headers may still supply the missing bodies.
            let has_run = peer.zip(missing_run).is_some_and(|(it, run)| it.has_run(run));
            if error.is_none() && snapshot.is_none() && has_run {
                return None;
            }
            let causes = Vec::from_iter(gap.as_deref().into_iter().chain(error));
            descriptions.push(format!("{name}: {}", causes.join(": ")));
        }
        let height = self.commit.durable().committed.height;
        (!descriptions.is_empty())
            .then(|| StallReason::MirrorsFailed { height, detail: descriptions.join("; ") })
    }

    /// Returns a stall if the node has committed what it can of its mirrors, the connected ones of which
    /// end at `last_height`.
    fn find_last_block(&self, last_height: u64) -> Option<StallReason> {
        let height = self.commit.durable().committed.height;
        let end_height = last_height.max(self.mirror_end.height);
        let has_final_chain =
            self.tree.find_best() == Some(self.tree.get_main_tip()) && !self.limit.is_incomplete();
        let has_final_limit = last_height == end_height
            && self.tree.get_missing_heights().is_none()
            && !self.signatures.is_waiting_for_heartbeats();
        let limit_height = self.limit.unheld_height().max(self.commit.irreversible_height());
        if let ExecutorState::Attaching(BlockId { height: executor_height, .. }) =
            *self.commit.executor()
            && has_final_chain
            && has_final_limit
            && executor_height > limit_height
        {
            self.list_left_out_mirrors(height)?;
            return Some(match executor_height > end_height {
                true => {
                    StallReason::MirrorBelowExecutor { executor_height, end_height, limit_height }
                }
                false => StallReason::MirrorAboveLimit { height: limit_height, end_height },
            });
        }
        let is_settled = has_final_chain
            && *self.commit.executor() == ExecutorState::Ready
            && self.commit.executed_height() >= height
            && self.commit.find_backfill_heights().is_none();
        // Only blocks that a full node has connected, or a reverting executor has executed, count as depth.
        let body_height = end_height.max(self.mirror_end.body_height);
        let validation = self.get_validation_status().filter(|it| it.valid_height >= body_height);
        let valid_limit_height =
            validation.map_or(self.find_max_deep_height(body_height), |it| it.confirmed_height);
        let is_at_limit =
            has_final_limit && height >= self.limit.unheld_height().min(valid_limit_height);
        if !(is_settled && (height >= end_height || is_at_limit)) {
            return None;
        }
        let left_out = self.list_left_out_mirrors(height)?;
        Some(if height < end_height.min(self.limit.unheld_height()) {
            StallReason::MirrorLacksConfirmingBodies { height, end_height }
        } else if height < end_height {
            StallReason::MirrorAboveLimit { height, end_height }
        } else if left_out.is_empty() {
            StallReason::MirrorEnd { height }
        } else {
            StallReason::MirrorLeftOut { height, detail: left_out.join("; ") }
        })
    }
}
