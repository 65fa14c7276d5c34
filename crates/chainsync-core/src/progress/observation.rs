//! What [`super::Progress`] reads of the other components in one pass.

use std::ops::Range;

use crate::commit::Committer;
use crate::meter::Seconds;
use crate::tree::{FutureHeader, Rejection};
use crate::{Anchor, Chain, LimitCause, StallReason, ValidationStatus, Work};

#[derive(Debug)]
pub(crate) struct Observation<'a> {
    pub(crate) now: Seconds,
    pub(crate) unix_seconds: u64,
    pub(crate) committer: &'a Committer,
    pub(crate) anchor: &'a Anchor,
    /// Present while the executor waits for a snapshot or imports one.
    pub(crate) bootstrap: Option<&'a crate::bootstrap::Bootstrap>,
    pub(crate) headers: HeaderSummary,
    pub(crate) limit: LimitSummary,
    pub(crate) quorum: QuorumSummary,
    pub(crate) peers: PeerSummary,
    pub(crate) head: Option<HeadSummary>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HeaderSummary {
    /// Height and timestamp of the main log's last header.
    pub(crate) tip_height: u64,
    pub(crate) tip_timestamp: u64,
    /// Whether the main log meets the anchor, and whether it is the whole best chain.
    pub(crate) is_tip_anchored: bool,
    pub(crate) is_tip_best: bool,
    pub(crate) has_anchored_chain: bool,
    /// The most-work verified header, anchored or not.
    pub(crate) leader_height: u64,
    pub(crate) leader_work: Work,
    /// Whether a block that failed execution is all that peers have above the tip.
    pub(crate) is_blocked_by_invalid_block: bool,
    /// The first corrupt header that is being fetched again.
    pub(crate) repair_height: Option<u64>,
    /// A conflict between chains that only the operator can resolve.
    pub(crate) conflict: Option<StallReason>,
}

/// See the methods of the same names in [`crate::commit_limit::CommitLimit`].
#[derive(Clone, Debug, Default)]
pub(crate) struct LimitSummary {
    pub(crate) height: u64,
    pub(crate) unheld_height: u64,
    /// The lowest block that is due, and that no source confirms.
    pub(crate) unconfirmed_height: Option<u64>,
    /// The blocks up to the tip that a sidecar does not offer its full node, which could confirm them.
    pub(crate) withheld_heights: Option<Range<u64>>,
    pub(crate) cause: Option<LimitCause>,
    pub(crate) missing_majority: Option<StallReason>,
    /// Present while blocks within the limit wait for a full node to connect those above them.
    pub(crate) validation: Option<ValidationStatus>,
    /// The first header ahead of the clock of a heavier chain, whose fork the limit has reached.
    pub(crate) rival_header: Option<FutureHeader>,
}

/// How the node stands to the anchor's signers.
#[derive(Clone, Debug, Default)]
pub(crate) struct QuorumSummary {
    /// A follower is synced by the signers' word, whatever the age and the work of its tip.
    pub(crate) is_follower: bool,
    /// On a follower, the height that a quorum has committed.
    pub(crate) committed_height: u64,
    /// Why heartbeats are missing. That is reported even while signatures keep commits going.
    pub(crate) heartbeat_fault: Option<StallReason>,
    /// Why the node does not have the signers' tip.
    pub(crate) tip_fault: Option<StallReason>,
    /// What else keeps the commit limit from rising: missing signatures, or no usable source.
    pub(crate) limit_fault: Option<StallReason>,
    /// On a signer, names the followed chain if only its record keeps it ahead of the sources' chain.
    pub(crate) abandoned_chain: Option<StallReason>,
}

/// The lowest unwritten run that the executor needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeadSummary {
    pub(crate) height: u64,
    /// The time until it is complete; infinite unless a peer is sending it.
    pub(crate) remaining_time: Seconds,
    /// On a follower, the blocks from it to the quorum tip; 0 if the staging quota excludes it.
    pub(crate) offered_count: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PeerSummary {
    pub(crate) count: usize,
    /// Whether the chain of some peer has the committed block. Under the work rule, it must be one that may confirm.
    /// A mirror does not count, since it may have stopped growing.
    pub(crate) has_committed_block: bool,
    /// Whether each connected source may have its chain from this node alone. There is at least one.
    pub(crate) has_only_downstream_sources: bool,
    /// Whether each peer with the committed block is a chainsync node that reaches no outside source.
    pub(crate) lacks_route: bool,
    /// The number of connected peers that may confirm, if those are only the config's `sources`.
    pub(crate) named_source_count: Option<usize>,
    /// Whether the first dials may still connect, or a suspension may have hidden a closed connection.
    pub(crate) is_dialing: bool,
    /// When the earliest claim of a longer chain that is still being verified was made.
    pub(crate) pending_claimed_at: Option<Seconds>,
    /// Peers whose whole chain is verified, and reaches the commit limit.
    pub(crate) verified_count: usize,
    /// Peers whose chain continues with a timestamp too far ahead of the local clock.
    pub(crate) future_count: usize,
    /// The blocks' worth of work by which such a chain exceeds the best one.
    pub(crate) future_block_count: f64,
    /// The highest such header.
    pub(crate) future_header: Option<FutureHeader>,
    /// The highest checkpoint that the chain of a peer contradicts.
    pub(crate) checkpoint_mismatch: Option<StallReason>,
    /// Present if the node has only mirrors, and can commit no further block of theirs.
    pub(crate) mirror_end: Option<StallReason>,
}

impl PeerSummary {
    /// Adds a peer whose chain continues with `header`.
    pub(crate) fn add_future_header(&mut self, header: FutureHeader) {
        self.future_count += 1;
        self.future_header = self.future_header.max(Some(header));
    }

    /// Adds the reason for which a peer's chain was last refused.
    pub(crate) fn add_rejection(&mut self, chain: &dyn Chain, rejection: &Rejection) {
        let Rejection::CheckpointMismatch { height, expected, actual } = *rejection else { return };
        let is_highest = !matches!(
            self.checkpoint_mismatch,
            Some(StallReason::CheckpointMismatch { height: other, .. }) if other >= height
        );
        if is_highest {
            let [expected, actual] = [expected, actual].map(|it| chain.format_hash(&it));
            self.checkpoint_mismatch =
                Some(StallReason::CheckpointMismatch { height, expected, actual });
        }
    }
}

impl Observation<'_> {
    pub(super) fn get_committed_height(&self) -> u64 {
        self.committer.durable().committed.height
    }

    /// The height that a synced node has committed.
    pub(super) fn get_due_height(&self) -> u64 {
        self.limit.unheld_height.max(self.quorum.committed_height)
    }

    /// The head, unless it is a hold or the disk that delays the commit of earlier bodies.
    pub(super) fn get_blocking_head(&self) -> Option<HeadSummary> {
        let height = self.get_committed_height();
        self.head.filter(|head| {
            head.height <= self.limit.unheld_height.clamp(height, height + 1)
                || self.committer.unconfirmed.lacks_awaited_body
                || (head.offered_count > 0 && self.get_due_height() <= height)
                || self.find_unvalidated_height().is_some_and(|height| head.height <= height)
        })
    }

    /// Returns the block that the full node must connect, if the next commit waits for that.
    pub(super) fn find_unvalidated_height(&self) -> Option<u64> {
        let ValidationStatus { valid_height, confirmed_height, .. } = self.limit.validation?;
        (self.get_committed_height() >= confirmed_height).then_some(valid_height + 1)
    }

    /// Signatures may yet raise the limit, so only the other ends are reported before a timeout.
    pub(super) fn get_mirror_end(&self, is_timed_out: bool) -> Option<StallReason> {
        let is_due = |it: &StallReason| is_timed_out || it.code() != "mirror_above_limit";
        self.peers.mirror_end.clone().filter(is_due)
    }

    /// Returns a stall reason if no source can show the tip of the network.
    pub(super) fn explain_downstream_sources(&self) -> Option<StallReason> {
        let height = self.get_committed_height() + 1;
        self.peers
            .has_only_downstream_sources
            .then_some(StallReason::NoOutsidePeer { height })
            .or(self.peers.lacks_route.then_some(StallReason::NoRouteToSource { height }))
    }

    /// Names the list whose peers could confirm the block at `height`.
    pub(super) fn explain_unconfirmed_block(&self, height: u64) -> StallReason {
        match self.peers.named_source_count {
            Some(connected_count) => {
                StallReason::BlockUnconfirmedBySources { height, connected_count }
            }
            None => StallReason::BlockUnconfirmed { height },
        }
    }

    pub(super) fn get_tip_age(&self) -> u64 {
        self.unix_seconds.saturating_sub(self.headers.tip_timestamp)
    }
}
