//! Handles a full node that is not on the offered chain: it rejects a block, or is on a fork.

use chainsync_core::{BlockId, Budget, Event};

use super::{FullNodeExecutor, PollError};
use crate::full_node::fork::Fork;
use crate::full_node::prober::Prober;
use crate::full_node::reply::{MARKED_INVALID_REASON, RpcError, Verdict};
use crate::full_node::rpc::{PeerInfo, Tip, list_nonces};
use crate::full_node::silence::SilenceAction;
use crate::full_node::status::Offer;
use crate::reader::{Lease, LoadError};
use crate::{FullNodeState, Rejection};

const NO_PEER_DETAIL: &str = "the full node has no peer at the sidecar's listen_address; it needs connect= with that address";
const NO_REQUEST_DETAIL: &str = "the full node requests no block; the offered chain probably has \
    less work than its minimumchainwork";

impl FullNodeExecutor {
    /// Makes the full node leave `fork` if signers overrule it. Otherwise describes a conflict.
    pub(super) fn resolve_fork(
        &mut self,
        fork: Fork,
        tip: &Tip,
        offer: Offer,
    ) -> Result<Option<String>, PollError> {
        let Some(hash) = self.rpc.fetch_hash(fork.height)? else { return Ok(None) };
        // Either chain may have changed since the poll began.
        if self.read_block_id(offer.tip.height)? != offer.tip
            || (fork.is_conflict && self.format_main_hash(fork.height)? == hash)
        {
            return Ok(None);
        }
        let remedy = if fork.is_conflict && !fork.is_overruled {
            format!("if that is wrong, call invalidateblock {hash} on it")
        } else if self.rpc.fetch_peers()?.iter().any(PeerInfo::is_ordinary) {
            // It would disconnect every peer that has the marked block.
            if !fork.is_conflict {
                return Ok(None);
            }
            "it has peers of its own, so the sidecar does not roll it back".into()
        } else if !fork.is_overruled {
            format!(
                "no source has them, so submit them to one, or call invalidateblock {hash} on it"
            )
        } else {
            self.monitor.capture.delay_rollback();
            // The quorum may have adopted the fork during any of those calls.
            let current = self.monitor.get_offer();
            let is_adopted =
                current.tip.height >= fork.height && self.format_main_hash(fork.height)? == hash;
            let current_fork = Fork::find(tip.height, fork.height - 1, &current);
            if is_adopted || !current_fork.is_some_and(|fork| fork.is_overruled) {
                return Ok(None);
            }
            let result = self.rpc.invalidate_block(&hash);
            match self.record_mark_change(result) {
                Ok(()) => {
                    tracing::warn!(
                        height = fork.height,
                        hash,
                        "rolled the full node back to the signers' chain"
                    );
                    "the sidecar is rolling it back".into()
                }
                Err(error) => format!("it cannot be rolled back, because it {error}"),
            }
        };
        let (height, count) = (fork.height - 1, tip.height + 1 - fork.height);
        Ok(Some(format!(
            "the full node is on another fork, with {count} blocks above height {height}; {remedy}"
        )))
    }

    /// The full node keeps the heaviest header of each connection as the one to download toward, so
    /// each change to its invalid marks needs a new connection. A call without a reply may be one.
    fn record_mark_change(&mut self, result: Result<(), RpcError>) -> Result<(), RpcError> {
        if !matches!(result, Err(RpcError::Forbidden { .. } | RpcError::Refused { .. })) {
            self.prober = Prober::default();
            self.monitor.update_position(|position| position.reconnect_count += 1);
        }
        result
    }

    /// Makes the full node replace a half-open connection, which the sidecar cannot close.
    fn check_connection(&mut self, peers: &[PeerInfo]) {
        let result = match self.silence.record_peers(self.started_at.elapsed(), peers) {
            Some(SilenceAction::Ping) => self.rpc.ping_peers(),
            Some(SilenceAction::Disconnect { peer_id }) => {
                self.rpc.disconnect_peer(peer_id).inspect(|()| {
                    tracing::info!(peer_id, "closed a silent connection of the full node")
                })
            }
            None => Ok(()),
        };
        // The connection may have ended by itself.
        if let Err(error) = result {
            tracing::debug!(%error, "cannot check the connection of the full node");
        }
    }

    /// Asks for the verdict on the block at `height`.
    pub(super) fn probe_block(
        &mut self,
        height: u64,
        tip: &Tip,
        offer: Offer,
    ) -> Result<(), PollError> {
        let peers = self.rpc.fetch_peers()?;
        self.check_connection(&peers);
        let is_downloading = |peer: &PeerInfo| peer.has_sent_block() || peer.has_block_requests();
        self.idle_cause = if peers.is_empty() {
            Some((height, NO_PEER_DETAIL))
        } else {
            let is_idle = tip.is_initial_sync && !peers.iter().any(is_downloading);
            let cause =
                if list_nonces(&peers).is_empty() { NO_PEER_DETAIL } else { NO_REQUEST_DETAIL };
            (is_idle && self.prober.has_waited_long(self.started_at.elapsed()))
                .then_some((height, cause))
        };
        if peers.is_empty() {
            self.prober.end_sweep(self.started_at.elapsed());
            return Ok(());
        }
        // A full node whose initial sync takes no blocks from peers may be reindexing.
        let may_submit_body = !tip.is_initial_sync || peers.iter().any(PeerInfo::has_sent_block);
        let mut result = self.fetch_verdict(height, may_submit_body);
        if let Ok((block, Verdict::Invalid(reason))) = &result
            && reason == MARKED_INVALID_REASON
            && (offer.is_follower || offer.signed_height >= Some(height))
        {
            result = self.reconsider_block(*block, tip, offer, &peers, may_submit_body);
        }
        if !matches!(result, Ok((_, Verdict::NotRejected))) {
            self.prober.end_sweep(self.started_at.elapsed());
        }
        if let Err(PollError::Store(LoadError::Missing { height })) = result {
            // No executor reads the staged bodies, so nothing else would notice a lost index entry.
            self.inputs.send(Event::BodyLost { height });
        }
        match result? {
            // It has dropped the headers from there on, and requests them only on a new connection.
            (block, Verdict::NotRejected) if self.refused_block == Some(block) => {
                self.refused_block = None;
                self.monitor.update_position(|position| position.reconnect_count += 1);
            }
            (_, Verdict::NotRejected) if self.prober.is_first_height(height) => {
                if may_submit_body && !peers.iter().any(PeerInfo::has_block_requests) {
                    self.prober.skip_delay();
                }
                let is_requested = peers.iter().any(|peer| peer.has_request_for(height));
                if self.lost_replies.record_probe(height, is_requested) {
                    tracing::info!(height, "the full node has dropped replies; reconnecting it");
                    self.monitor.update_position(|position| position.reconnect_count += 1);
                }
            }
            (_, Verdict::NotRejected | Verdict::NoParent) => {}
            (block, Verdict::Refused(reason)) => {
                self.refused_block = Some(block);
                self.record_rejection(block, &reason, false);
            }
            (block, Verdict::Invalid(reason)) => {
                self.record_rejection(block, &reason, true);
                let event = Event::ExecutionRejected { block, reason };
                self.context.link.interrupt_execution(&self.inputs, event);
            }
        }
        Ok(())
    }

    /// A mark may be from a rollback, even by an earlier process, and a crash restores one that was
    /// cleared. So it counts only if the same process sets it again at once.
    fn reconsider_block(
        &mut self,
        block: BlockId,
        tip: &Tip,
        offer: Offer,
        peers: &[PeerInfo],
        may_submit_body: bool,
    ) -> Result<(BlockId, Verdict), PollError> {
        // A signer would take a mark above the signed block for a verdict.
        let signed_height = offer.signed_height.filter(|_| !offer.is_follower);
        let height =
            self.find_known_height(block.height, signed_height.unwrap_or(offer.tip.height))?;
        let mut children = self.mark_side_branches(block.height, height)?;
        let hash = self.format_main_hash(height)?;
        // The call also connects the withdrawn descendants, until they are marked again.
        children.retain(|_| !peers.iter().any(PeerInfo::is_ordinary));
        if !children.is_empty() {
            self.caught_up_at = None;
            self.publish_state(tip, FullNodeState::Behind, None);
            self.monitor.wait_for_publication();
            self.monitor.capture.delay_rollback();
        }
        let withdrawn = self.select_withdrawn_blocks(height, children)?;
        tracing::info!(height, hash, "clearing the full node's mark on the signers' chain");
        self.has_cleared_marks = true;
        let result = self.rpc.reconsider_block(&hash);
        let fetch_verdict = || {
            withdrawn.iter().try_for_each(|hash| self.rpc.invalidate_block(hash))?;
            let (actual, verdict) = self.fetch_verdict(block.height, may_submit_body)?;
            let nonces = list_nonces(&self.rpc.fetch_peers()?);
            let is_conclusive =
                actual == block && !nonces.is_empty() && nonces == list_nonces(peers);
            Ok((block, if is_conclusive { verdict } else { Verdict::NotRejected }))
        };
        let verdict = result.clone().map_err(PollError::from).and_then(|()| fetch_verdict());
        self.record_mark_change(result)?;
        verdict
    }

    fn fetch_verdict(
        &self,
        height: u64,
        may_submit_body: bool,
    ) -> Result<(BlockId, Verdict), PollError> {
        let lease =
            Lease::acquire(&self.context.reader, height, (1, 0), (&Budget::new(usize::MAX), 0))?;
        let block = lease.bodies.get_block(height);
        if let Some(feature) = self.context.reader.chain.find_unsupported_feature(block.body) {
            let reason = format!("chainsync does not support {feature}, so its copy is incomplete");
            return Ok((block.id(), Verdict::Refused(reason)));
        }
        let mut verdict = self.rpc.submit_header(block.header)?;
        if verdict == Verdict::NotRejected && may_submit_body {
            verdict = self.rpc.submit_block(block.body)?;
        }
        Ok((block.id(), verdict))
    }

    /// The coordinator drops an invalid block unless it is committed or below a checkpoint, so only
    /// a refusal or a repeated verdict means that the full node is stuck.
    fn record_rejection(&mut self, block: BlockId, reason: &str, is_invalid: bool) {
        let is_new = self.rejected_block.replace(block) != Some(block);
        let (height, hash) = (block.height, self.context.reader.chain.format_hash(&block.hash));
        self.rejection_detail = (!is_new || !is_invalid)
            .then(|| format!("the full node rejects block {hash} at height {height}: {reason}"));
        self.monitor.update_status(|status| {
            status.rejected_blocks += u64::from(is_new);
            status.last_rejection = Some(Rejection { height, hash, reason: reason.into() });
        });
    }
}
