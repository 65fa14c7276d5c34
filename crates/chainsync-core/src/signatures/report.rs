//! What the signers' statements mean for the node's state.

use std::time::Duration;

use super::history::{Heights, History, MAX_LAG_COUNT};
use super::{Signatures, SignerConflict, find_nth_highest};
use crate::clock::Clock;
use crate::meter::Seconds;
use crate::progress::QuorumSummary;
use crate::tree::Tree;
use crate::{
    BlockId, Chain, ChainOrigin, ChainSummary, LogId, PublicKey, SignerStatus, SignersStatus,
    StallReason, Storage,
};

/// With no heartbeat from a quorum for this long, the node looks for other peers.
const SILENCE_TIMEOUT: Seconds = 15.0;
/// So does a follower whose lease ends within this time.
const MIN_REMAINING_LEASE: Duration = Duration::from_secs(15);

fn describe_missing_chain(tree: &Tree<impl Storage>, chain: ChainSummary) -> StallReason {
    let (fork_height, tip) = (chain.fork.shared_height, chain.format_tip(tree.chain()));
    StallReason::HeavierChainUnavailable { fork_height, tip }
}

fn describe_source_fork(tree: &Tree<impl Storage>) -> Option<StallReason> {
    let chain = tree.find_recorded_chain(ChainOrigin::ForkedSources)?;
    let (fork_height, tip) = (chain.fork.shared_height, chain.format_tip(tree.chain()));
    let (height, checkpoint) = (tree.get_trusted_height(), chain.format_checkpoint(tree.chain()));
    Some(StallReason::SourcesOnFork { fork_height, height, tip, checkpoint })
}

impl Signatures {
    /// Returns the stall of a node that has seen a quorum contradict another or its own commits.
    pub(crate) fn find_conflict(&self, chain: &dyn Chain) -> Option<StallReason> {
        let SignerConflict { signed, other, .. } = self.quorum.get_conflict()?;
        let format_block = |block: BlockId| (block.height, chain.format_hash(&block.hash));
        let ((height, hash), (other_height, other_hash)) =
            (format_block(signed), format_block(other));
        Some(StallReason::SignerConflict { height, hash, other_height, other_hash })
    }

    /// Whether the connected peers have stopped relaying the heartbeats of a quorum, or to a
    /// follower, its answers.
    pub(crate) fn is_quorum_silent(&self, clock: &Clock) -> bool {
        let is_heard = |history: &History| {
            history.get_received_at().is_some_and(|at| clock.now() - at < SILENCE_TIMEOUT)
                && (self.signer.is_some()
                    || history.get_remaining_lease(clock) > Some(MIN_REMAINING_LEASE))
        };
        !self.histories.is_empty() && self.count_signers(is_heard) < self.quorum_size
    }

    /// Whether the peer `id` is the first to relay the statements of some signer.
    pub(crate) fn is_first_relay(&self, id: crate::PeerId) -> bool {
        self.relay.is_primary(id)
    }

    /// Iterates over the signers that can make a follower ready.
    fn iter_leased(&self, clock: &Clock) -> impl Iterator<Item = &History> {
        self.histories.values().filter(|history| history.get_synced_lease(clock).is_some())
    }

    fn count_signers(&self, predicate: impl Fn(&History) -> bool) -> usize {
        self.histories.values().filter(|history| predicate(history)).count()
    }

    /// Returns why fewer than a quorum of signers have a fresh heartbeat, or on a follower a lease.
    fn find_heartbeat_fault(&self, clock: &Clock) -> Option<StallReason> {
        let (signer_count, quorum) =
            (self.count_signers(|it| it.get_current().is_some()), self.quorum_size);
        let answer_count = self.count_signers(|it| it.get_remaining_lease(clock).is_some());
        match self.histories.iter().find_map(|(key, it)| Some((key, it.get_skew(clock)?))) {
            Some((key, offset_seconds)) if signer_count < quorum => {
                Some(StallReason::ClockSkew { signer: key.to_string(), offset_seconds })
            }
            // A signer needs no other to be synced, or a fleet could not start.
            _ if self.signer.is_some() || answer_count >= quorum => None,
            _ if signer_count < quorum => Some(StallReason::NoHeartbeats { signer_count, quorum }),
            _ => Some(StallReason::NoLease { signer_count: answer_count, quorum }),
        }
    }

    /// Returns the lowest height that a quorum of synced signers has not passed. One of them is
    /// honest, so a stolen key cannot make a lower one look like the fleet's.
    fn find_due_height(&self, clock: &Clock, get_height: fn(Heights) -> u64) -> u64 {
        let heights = self.iter_leased(clock).filter_map(|it| it.find_due_heights(clock.now()));
        let mut heights = Vec::from_iter(heights.map(get_height));
        heights.sort_unstable();
        heights.get(self.quorum_size - 1).copied().unwrap_or(0)
    }

    /// Returns the height that the located tips of a synced quorum reach. In a tie between branches,
    /// that is a few blocks above the quorum tip.
    fn find_reached_height(&self, tree: &Tree<impl Storage>) -> u64 {
        let tips =
            self.histories.values().filter(|it| it.is_synced()).filter_map(History::get_node);
        let height = find_nth_highest(tips.map(|tip| tip.id.height), self.quorum_size);
        height.min(tree.get_quorum_tip().map(|tip| tip.id.height + MAX_LAG_COUNT)).unwrap_or(0)
    }

    fn summarize_signer(&self, clock: &Clock, tree: &Tree<impl Storage>) -> QuorumSummary {
        let tip_height = tree.get_main_tip().id.height;
        let heartbeat_fault = self.find_heartbeat_fault(clock);
        let missing_headers = StallReason::BehindSigners { height: tip_height };
        let is_behind = self.lacks_signed_block || self.is_behind_quorum(clock.now(), tree);
        let missing_chain =
            tree.iter_missing_chains().next().map(|it| describe_missing_chain(tree, it));
        let source_fork = describe_source_fork(tree);
        let is_disputed = tree.iter_disputing_chains().next().is_some();
        // The signatures of the others may keep commits going, as without heartbeats.
        let dispute = missing_chain.clone().filter(|_| is_disputed && !is_behind);
        let heartbeat_fault = source_fork.clone().or(heartbeat_fault).or(dispute);
        let no_sources = StallReason::NoSources { height: tip_height + 1 };
        let limit_fault =
            tree.finality.iter_sources().next().is_none().then_some(no_sources).or(missing_chain);
        let lacks_source = tree.iter_missing_chains().any(|it| it.origin != ChainOrigin::AnyPeer)
            || tree.finality.get_unsourced_work().is_some();
        let source_fault = lacks_source.then(|| {
            limit_fault.clone().unwrap_or(StallReason::HeaderUnavailable { height: tip_height + 1 })
        });
        let tip_fault = source_fork.or(is_behind.then_some(missing_headers)).or(source_fault);
        let abandoned_chain =
            tree.find_abandoned_chain().map(|it| describe_missing_chain(tree, it));
        QuorumSummary {
            heartbeat_fault,
            tip_fault,
            limit_fault,
            abandoned_chain,
            ..QuorumSummary::default()
        }
    }

    /// Describes how the node stands to the signers, after fork choice.
    pub(crate) fn summarize_quorum(
        &self,
        clock: &Clock,
        tree: &Tree<impl Storage>,
    ) -> QuorumSummary {
        let (quorum, tip_height) = (self.quorum_size, tree.get_main_tip().id.height);
        let missing_chain =
            tree.iter_missing_chains().next().map(|it| describe_missing_chain(tree, it));
        if tree.finality.counts_every_peer() {
            let tip_fault = missing_chain.clone();
            return QuorumSummary {
                tip_fault,
                limit_fault: missing_chain,
                ..QuorumSummary::default()
            };
        }
        if tree.finality.has_sources() {
            return self.summarize_signer(clock, tree);
        }
        let heartbeat_fault = self.find_heartbeat_fault(clock);
        let missing_headers = StallReason::BehindSigners { height: tip_height };
        let signer_count = self.iter_leased(clock).count();
        let overdue = self.iter_leased(clock).filter(|it| it.is_overdue(clock.now()));
        let has_quorum_tip = tree.get_quorum_tip().is_some_and(|tip| tip.log == LogId::MAIN);
        let tip_fault = if signer_count < quorum {
            let reason = StallReason::SignersNotSynced { signer_count, quorum };
            heartbeat_fault.clone().or(Some(reason))
        } else {
            let is_behind = !has_quorum_tip
                || signer_count - overdue.count() < quorum
                || self.find_due_height(clock, |it| it.tip) > self.find_reached_height(tree);
            is_behind.then_some(missing_headers)
        };
        // A heartbeat from before a correction of its signer's clock may outdate the answered one.
        let answered = self.iter_leased(clock).map(History::get_answered_height);
        let committed_height = (self.find_quorum_commit_height())
            .max(find_nth_highest(answered, quorum).unwrap_or(0))
            .max(self.find_due_height(clock, |it| it.committed));
        let height = tree.get_trusted_height() + 1;
        let has_signed = |key: &&_| self.quorum.find_main_height(**key) >= Some(height);
        let signer_count = self.histories.keys().filter(has_signed).count();
        let revoked_height = tree.anchor.revoked_height;
        let limit_fault =
            (height <= committed_height).then_some(match committed_height <= revoked_height {
                true => StallReason::SignaturesRevoked { revoked_height },
                false => StallReason::NoSignerQuorum { height, signer_count, quorum },
            });
        let signed_height = tree.get_signed_node().map_or(0, |it| tree.find_fork(it).id.height);
        let is_heard = self.count_signers(|it| it.get_current().is_some()) > 0;
        let unsupported_block = (is_heard && height <= signed_height)
            .then_some(StallReason::SignedBlockUnsupported { height });
        QuorumSummary {
            is_follower: true,
            committed_height,
            heartbeat_fault,
            tip_fault: unsupported_block.clone().filter(|_| tip_fault.is_some()).or(tip_fault),
            limit_fault: unsupported_block.or(limit_fault),
            abandoned_chain: None,
        }
    }

    pub(crate) fn get_status(&self, clock: &Clock, tree: &Tree<impl Storage>) -> SignersStatus {
        // One key beyond the main log may be on another chain, but a quorum there is ahead of this node.
        let find_ahead = |key: &PublicKey| self.quorum.find_height_above_tip(*key);
        let is_behind = self.histories.keys().filter_map(find_ahead).count() >= self.quorum_size;
        let is_follower = self.signer.is_none() && !self.histories.is_empty();
        let lacks_lease = |it: &History| is_follower && it.get_remaining_lease(clock).is_none();
        let find_snapshot = |key: &PublicKey| self.snapshots.find_highest_snapshot(*key);
        let describe_signer = |(key, history): (&_, &History)| SignerStatus {
            public_key: ToString::to_string(key),
            signed_height: (find_ahead(key).filter(|_| is_behind))
                .or(self.quorum.find_main_height(*key))
                .unwrap_or(0),
            tip_height: history.get_latest().map(|latest| latest.state.tip.height),
            is_synced: history.is_synced()
                && (!is_follower || history.get_synced_lease(clock).is_some()),
            lacks_lease: lacks_lease(history),
            clock_offset_seconds: history.get_skew(clock),
            snapshot_height: find_snapshot(key).map(|it| it.block.height),
            snapshot_id: find_snapshot(key).map(|it| hex::encode(it.manifest_hash)),
        };
        let leases = self.histories.values().filter_map(|it| it.get_synced_lease(clock));
        let lease =
            is_follower.then(|| find_nth_highest(leases, self.quorum_size).unwrap_or_default());
        SignersStatus {
            lease_milliseconds: lease.map(|lease| lease.as_millis() as u64),
            signing_key: self.signer.as_ref().map(|signer| signer.key.public_key().to_string()),
            signed_height: (!self.histories.is_empty()).then(|| self.quorum.get_signed_height()),
            quorum_tip_height: tree.get_quorum_tip().map(|tip| tip.id.height),
            has_unwithdrawn_blocks: tree
                .get_quorum_tip()
                .is_some_and(|tip| tip.log == LogId::MAIN && tip.id.height < self.supported_height),
            signed_snapshot_height: self
                .snapshots
                .list_signed_snapshots()
                .pop()
                .map(|it| it.block.height),
            snapshot_conflict_height: self.snapshots.find_conflict_height(),
            signers: self.histories.iter().map(describe_signer).collect(),
        }
    }
}
