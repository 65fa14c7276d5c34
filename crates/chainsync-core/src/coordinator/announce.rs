//! Tells peers which headers and bodies this node can serve.

use rangemap::RangeInclusiveSet;

use super::Coordinator;
use crate::meter::Seconds;
use crate::tree::Result;
use crate::wire::{Claim, MAX_HAVE_RANGES, Message};
use crate::{PeerId, Run, Storage};

/// New bodies are announced in batches. Each hop of a block through a fleet waits for one.
const HAVE_INTERVAL: Seconds = 0.04;
/// A claim that changes only its body range can wait, since `Have` covers the new bodies.
const CLAIM_INTERVAL: Seconds = 0.5;

#[derive(Debug, Default)]
pub(super) struct State {
    claim: Option<Claim>,
    claimed_at: Seconds,
    announced_at: Seconds,
    /// Written heights beyond the claimed body range, and those of them not yet announced.
    written: RangeInclusiveSet<u64>,
    unannounced: RangeInclusiveSet<u64>,
}

impl State {
    pub(super) fn handle_written(&mut self, run: Run) {
        if self.claim.is_some() {
            self.written.insert(run.heights());
            self.unannounced.insert(run.heights());
        }
    }

    pub(super) fn handle_reorg(&mut self, height: u64) {
        self.written.remove(height + 1..=u64::MAX);
        self.unannounced.remove(height + 1..=u64::MAX);
    }
}

impl<S: Storage> Coordinator<S> {
    /// What this node tells a new peer. Without skeletons, a peer takes every header as an offer
    /// of its body, so the claim ends at the last contiguous body.
    pub fn get_claim(&self) -> Claim {
        let genesis = self.tree.get_genesis();
        self.announcer.claim.unwrap_or(Claim {
            height: 0,
            hash: Some(genesis.id.hash),
            work: Some(genesis.work),
            first_body_height: if self.config.is_serving { 1 } else { u64::MAX },
            last_body_height: Some(0),
        })
    }

    pub(super) fn announce_to_new_peer(&mut self, peer: PeerId) {
        let Some(claim) = self.announcer.claim else { return };
        self.peers.send(peer, Message::Claim(claim));
        let ranges: Vec<_> = self.announcer.written.iter().take(MAX_HAVE_RANGES).cloned().collect();
        if !ranges.is_empty() {
            self.peers.send(peer, Message::Have(ranges));
        }
    }

    pub(super) fn announce(&mut self) -> Result<()> {
        if !self.config.is_serving || self.now - self.announcer.announced_at < HAVE_INTERVAL {
            return Ok(());
        }
        self.announcer.announced_at = self.now;
        self.announce_claim()?;
        let unannounced = std::mem::take(&mut self.announcer.unannounced);
        if unannounced.is_empty() || !self.capabilities.skeletons {
            return Ok(());
        }
        self.peers.broadcast(|peer| {
            let held_height = peer.claim.last_body_height.unwrap_or(peer.claim.height);
            let is_needed = |range: &&std::ops::RangeInclusive<u64>| {
                *range.end() > held_height && !peer.announced.contains(*range.start(), *range.end())
            };
            let ranges = unannounced.iter().filter(is_needed).take(MAX_HAVE_RANGES);
            let ranges: Vec<_> = ranges.cloned().collect();
            (!ranges.is_empty()).then_some(Message::Have(ranges))
        });
        Ok(())
    }

    fn announce_claim(&mut self) -> Result<()> {
        let held_height =
            self.commit.get_consumed_height().max(self.commit.first_body_height() - 1);
        let written_height = self.window.get_written_height(held_height);
        let main_tip = self.tree.get_main_tip();
        let height = if self.capabilities.skeletons { main_tip.id.height } else { written_height };
        let Some(tip) = self.tree.read_ancestor(main_tip, height)? else { return Ok(()) };
        let claim = Claim {
            height,
            hash: Some(tip.id.hash),
            work: Some(tip.work),
            first_body_height: self.commit.first_body_height(),
            last_body_height: Some(written_height),
        };
        let state = &mut self.announcer;
        let is_new_tip = state.claim.is_none_or(|previous| previous.hash != claim.hash);
        let is_due = self.now - state.claimed_at >= CLAIM_INTERVAL
            || (is_new_tip && self.selection.is_selection_complete);
        if !is_due || state.claim == Some(claim) {
            return Ok(());
        }
        (state.claim, state.claimed_at) = (Some(claim), self.now);
        state.written.remove(0..=written_height);
        self.peers.broadcast(|_| Some(Message::Claim(claim)));
        Ok(())
    }
}
