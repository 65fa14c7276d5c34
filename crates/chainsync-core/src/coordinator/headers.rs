//! Routes between header sync, the commit limit and the components that follow the main log.

use super::Coordinator;
use crate::headers::{Awaited, Context, HeaderSync, Outcome};
use crate::meter::Seconds;
use crate::timeouts::PROOF_LATENCY;
use crate::tree::Result;
use crate::wire::Claim;
use crate::{Action, PeerId, StartError, Storage};

impl<S: Storage> Coordinator<S> {
    /// The height of the last checkpoint on the selected chain, or 0.
    pub fn get_checkpoint_height(&self) -> u64 {
        self.tree.anchor.find_checkpoint_height(self.tree.get_main_tip().id.height)
    }

    /// Runs one step of header sync, and routes its outcomes.
    pub(super) fn run_header_step<T>(
        &mut self,
        step: impl FnOnce(&mut HeaderSync, &mut Context<'_, S>) -> T,
    ) -> T {
        let mut context = Context {
            valid_work: self.get_valid_work(),
            now: self.clock.now(),
            unix_seconds: self.clock.unix_seconds(),
            tree: &mut self.tree,
            peers: &mut self.peers,
            memory: &self.memory,
            irreversible_height: self.commit.irreversible_height(),
            released: self.commit.durable().released,
            is_hold_prolonged: self.limit.is_hold_prolonged(self.clock.now()),
            download_rate: self.bodies.get_download_rate(self.clock.now()),
        };
        let result = step(&mut self.headers, &mut context);
        self.headers.check_prefetch(&mut context);
        self.has_pending_work |= self.headers.has_pending_work();
        while let Some(outcome) = self.headers.poll_outcome() {
            match outcome {
                Outcome::Reorg(height) => self.handle_reorg(height),
                Outcome::RepairEnded => self.commit.wake_executor(),
                Outcome::CheckpointConflict(height) => {
                    let reason = StartError::CheckpointConflict { height }.to_string();
                    self.actions.push_back(Action::Abort { reason });
                }
                Outcome::Repaired => self.counters.repairs += 1,
                Outcome::MainLogRewritten(first_height, last_height) => {
                    self.remove_stale_slots(first_height, last_height)
                }
                Outcome::AnchoredWithOpenClaim => self.connector.restart_round(self.clock.now()),
                Outcome::Rejected => {
                    self.limit.handle_rejection(self.clock.now());
                    self.connector.restart_round(self.clock.now());
                }
                Outcome::ProofLost => {
                    tracing::debug!(now = self.clock.now(), "a voided proof restarts the hold");
                    self.limit.restart_hold(self.clock.now());
                    self.connector.restart_round(self.clock.now());
                }
            }
        }
        result
    }

    pub(super) fn relay_headers(&mut self) -> Result<()> {
        if !self.headers.is_relay_due(self.clock.now(), &self.tree) {
            return Ok(());
        }
        let site_members = self.bodies.list_site_members();
        self.run_header_step(|headers, context| headers.update_relay(context, site_members))
    }

    /// Keeps a delay of this process from ending a challenge or the first round of dials. A pause
    /// may hide all the time between two outages of a peer, so those timeouts start again.
    pub(super) fn excuse_delay(&mut self) {
        if self.clock.take_suspension() {
            self.connector.handle_suspension(self.clock.now());
            self.limit.await_round(self.connector.get_round_end());
            self.progress.handle_suspension();
        }
        let (now, Some(delay)) = (self.clock.now(), self.clock.take_delay()) else { return };
        self.headers.excuse_silences(self.passed_at..now, delay);
        if delay.is_infinite() && self.connector.is_in_round(self.passed_at) {
            self.connector.restart_round(now);
        }
    }

    /// The window may have read records of a replaced branch before their repair.
    fn remove_stale_slots(&mut self, first_height: u64, last_height: u64) {
        self.bodies.clear_pages();
        let final_height = self.commit.get_final_height();
        let runs = self.bodies.window().iter_runs_up_to(last_height).rev();
        let stale_run = runs
            .take_while(|run| run.last.height >= first_height && run.first_height > final_height)
            .filter(|run| matches!(self.tree.is_on_main(run.last), Ok(false)))
            .last();
        if let Some(run) = stale_run {
            self.bodies.truncate(&mut self.peers, run.first_height - 1);
        }
    }

    pub(super) fn handle_blocked_request(&mut self, peer: PeerId) {
        if self.headers.record_blocked_request(self.clock.now(), peer) {
            self.actions.push_back(Action::AbortUpload { peer });
        }
    }

    pub(super) fn handle_unresponsive(&mut self, peer: PeerId) {
        self.headers.record_unresponsive(
            self.clock.now(),
            peer,
            self.connector.find_dialed_address(peer),
        );
    }

    fn handle_reorg(&mut self, height: u64) {
        tracing::info!(height, "replacing the uncommitted blocks above this height");
        self.counters.reorgs += 1;
        self.limit.handle_reorg(self.clock.now(), height);
        self.commit.mined_height = self.limit.confirmations.mined_height;
        if self.offered_tip.height > height {
            self.offered_tip = self.commit.durable().committed;
        }
        self.bodies.truncate(&mut self.peers, height);
        self.truncate_validation(height);
        self.announcer.handle_reorg(height);
        self.progress.handle_reorg(height);
        self.actions.push_back(Action::Reorg { height });
    }

    pub(super) fn handle_claim(&mut self, id: PeerId, claim: Claim) {
        self.run_header_step(|headers, context| headers.handle_claim(context, id, claim));
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.is_downloading()) {
            peer.record_relaying(self.clock.now());
        }
    }

    pub(super) fn update_commit_limit(&mut self) -> Result<()> {
        let result = self.limit.evaluate(
            &self.tree,
            (self.commit.get_committing_height(), self.commit.irreversible_height()),
            self.signatures.allows_work_rule(&self.tree),
            self.clock.unix_seconds(),
        );
        self.has_pending_work |= self.limit.is_incomplete();
        let result = result.and(self.update_confirmations()).and(self.update_votes());
        self.update_hold();
        result.and(self.update_offered_tip())
    }

    fn update_hold(&mut self) {
        let (now, hold) = (self.clock.now(), self.limit.get_hold_state());
        let (tip, interval) =
            (self.tree.get_main_tip().id, self.chain.block_interval().as_secs_f64());
        // The first peer to deliver after an outage may be a liar.
        if self.tip_timer.record_tip(now, tip, self.get_tip_age() as f64, interval) {
            self.connector.restart_round(now);
            for id in self.headers.list_unresponsive_peers(now) {
                self.peers.reconnect(id, "closed because it has not answered since an outage");
            }
            self.remove_closed_peers();
        }
        let mut dials = Vec::new();
        if !hold.held_heights.is_empty() {
            let addresses = self.connector.list_awaited_addresses(now, &self.config);
            let name = self.connector.iter_awaited_names(now, &self.config).next();
            dials.extend(addresses.into_iter().map(Awaited::Dial));
            dials.extend(name.map(|_| Awaited::Lookup));
        }
        let mut challenges =
            self.run_header_step(|it, context| it.update_challenges(context, &hold, dials));
        if self.connector.is_resolving(now) || self.connector.is_round_pending(now) {
            challenges.height = Some(0);
        }
        challenges.contest_height =
            challenges.contest_height.into_iter().chain(self.find_unproven_height()).min();
        self.actions.extend(self.headers.poll_hold_charges(now).map(Action::SaveHoldCharges));
        let committed_height = self.commit.durable().committed.height;
        let supplied_since = self.find_supply_time();
        if self.limit.update_hold(now, committed_height, challenges, supplied_since) {
            self.headers.handle_hold_deadline();
            self.progress.released_at = now;
        }
    }

    /// Returns [`crate::hold::HoldInput::supplied_since`].
    fn find_supply_time(&self) -> Option<Seconds> {
        let time = self.headers.find_supply_time(&self.tree, self.limit.unheld_height())?;
        let is_bounded = self.requires_min_age() && self.limit.lacks_majority();
        Some(if is_bounded { time.max(self.clock.now() - PROOF_LATENCY) } else { time })
    }

    /// Whether a block without a majority waits [`crate::timeouts::MIN_BLOCK_AGE`]: once the node has been
    /// synced, or its gap is overdue. A liar can keep a claim or a hold open until the honest peers are absent.
    pub(super) fn requires_min_age(&self) -> bool {
        self.progress.has_been_synced() || self.limit.is_release_overdue(self.clock.now())
    }
}
