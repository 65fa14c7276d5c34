//! Header sync: verifies each peer's claim by fetching its headers into the tree, about once.
//!
//! A connection whose protocol has skeletons is scheduled by [`skeleton`], any other by
//! [`locator`]. Both fetch the headers that follow the tree, and [`lookahead`] segments above them.
//! Members that download the same headers together leave that to [`relay`].

mod challengers;
mod challenges;
mod confirmations;
mod contest;
mod hold_charges;
mod link_share;
mod locator;
mod lookahead;
mod low_work_branches;
mod main_log;
mod named;
mod pace;
mod partial_replies;
mod peer_updates;
mod prefetch;
mod relay;
mod repair;
mod replies;
mod session;
mod skeleton;

use std::collections::{BTreeMap, VecDeque};

pub use hold_charges::Awaited;
pub(crate) use main_log::recover_main_tip;
pub(crate) use named::MAX_BRANCH_LENGTH;

use self::challengers::Challengers;
use self::hold_charges::HoldCharges;
use self::link_share::LinkShare;
use self::locator::LocatorScheduler;
use self::lookahead::Lookahead;
use self::low_work_branches::LowWorkPeers;
use self::named::NamedBlocks;
use self::prefetch::Prefetch;
use self::relay::Relay;
use self::repair::{Repair, RepairDelay};
use self::session::{ClosedSession, JobKind, Session};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::tree::{Finder, HeaderNode, Rejection, Result, Tree};
use crate::wire::Claim;
use crate::{BlockId, Config, DisconnectCause, LogId, Memory, PeerId, RequestId, Storage, Work};

/// A disconnected peer's unproven headers are kept this long, so that it need not send them again.
const CLOSED_PIN_DURATION: Seconds = 30.0;
const MAX_CLOSED_PIN_COUNT: usize = 64;

/// What header sync reads and changes besides its own state.
#[derive(Debug)]
pub(crate) struct Context<'a, S> {
    pub(crate) now: Seconds,
    pub(crate) unix_seconds: u64,
    pub(crate) tree: &'a mut Tree<S>,
    pub(crate) peers: &'a mut PeerTable,
    pub(crate) memory: &'a Memory,
    pub(crate) irreversible_height: u64,
    /// The highest block that the durable commit record gives to the executor.
    pub(crate) released: BlockId,
    /// Recent payload bytes per second from all peers.
    pub(crate) download_rate: f64,
    /// Whether the best chain has long waited for execution. It may fail that just before the
    /// deadline, so lighter chains are fetched meanwhile.
    pub(crate) is_hold_prolonged: bool,
    /// The most work that is known to be valid, where blocks are validated ahead of their commit.
    pub(crate) valid_work: Option<crate::Work>,
}

impl<S: Storage> Context<'_, S> {
    /// Whether to fetch the headers of `claim` from the connected peer `id`. Any peer may lead to
    /// a checkpoint or to a block that signers name, but only a source's work counts.
    fn needs_headers(&self, id: PeerId, claim: &Claim, leader: HeaderNode) -> bool {
        let (tree, peer) = (&*self.tree, &self.peers[&id]);
        if peer.is_source() && self.is_worth_proving(claim, leader) {
            return true;
        }
        // Without work in the claim, its height is only that of the handshake.
        let claimed_height = if claim.work.is_some() { claim.height } else { u64::MAX };
        // A follower claims only the block that the signers' tips share, and serves those on request.
        let reach = if !tree.finality.uses_work_rule() { MAX_BRANCH_LENGTH } else { 0 };
        let may_have_named_block = tree.get_missing_heights().is_some_and(|heights| {
            claimed_height.saturating_add(reach) >= *heights.start()
                && tree.get_pin(id).id.height < *heights.end()
        });
        let checkpoint_height = tree.anchor.find_checkpoint_height(claimed_height);
        may_have_named_block
            || (!peer.is_source() && checkpoint_height > tree.get_main_tip().id.height)
    }

    /// Whether the claim of a source, if true, would change what can be committed.
    fn is_worth_proving(&self, claim: &Claim, leader: HeaderNode) -> bool {
        let (tree, anchor) = (&*self.tree, &self.tree.anchor);
        let Some(work) = claim.work else { return true };
        if !anchor.is_satisfied_by(leader.id.height, leader.work) {
            return anchor.is_satisfied_by(claim.height, work)
                || anchor.find_checkpoint_height(claim.height) > tree.get_main_tip().id.height;
        }
        // Equal work ends a deep fork, because a tie goes to the committed chain.
        let is_deep = || tree.find_fork(leader).id.height < self.irreversible_height;
        // It also wins if it is the branch whose discarded headers must be sent again.
        let is_discarded = || tree.find_best().is_some_and(|best| !tree.is_extendable(best));
        if work == leader.work && is_discarded() {
            cov_mark::hit!(claim_ties_with_a_discarded_branch);
            return true;
        }
        // It wins if the unvalidated blocks are invalid.
        let is_rival = self.valid_work.is_some_and(|valid_work| work > valid_work)
            && anchor.is_satisfied_by(claim.height, work);
        work > leader.work
            || is_rival
            || (work == leader.work && (is_deep() || tree.finality.awaits_first_source()))
    }
}

/// A change that concerns other components.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The chain whose bodies are downloaded lost its headers above this height.
    Reorg(u64),
    /// A read of the main log that failed may succeed now.
    RepairEnded,
    /// Corrupt records were fetched again, or their spool was dropped.
    Repaired,
    /// A repair has written the main log from the first height up to the second.
    MainLogRewritten(u64, u64),
    /// The first chain is anchored, and an earlier disconnect has left a claim open. Its address was
    /// not dialed regardless of the slots, so its challenge may have expired.
    AnchoredWithOpenClaim,
    /// The best chain has failed execution.
    Rejected,
    /// A corrupt record, a new anchor or the spool quota has voided headers that may be honest.
    ProofLost,
    /// The repaired header at this height contradicts its checkpoint.
    CheckpointConflict(u64),
}

#[derive(Debug)]
pub(crate) struct HeaderSync {
    /// One for each peer in the table.
    sessions: BTreeMap<PeerId, Session>,
    /// The closed connections whose pins are kept, the oldest first.
    closed_sessions: VecDeque<ClosedSession>,
    challengers: Challengers,
    charges: HoldCharges,
    charged_at: Seconds,
    link_share: LinkShare,
    /// The work of one header where a pin leaves the best chain, by that fork and the pin's log.
    fork_works: BTreeMap<(BlockId, LogId), Option<Work>>,
    lookahead: Lookahead,
    locators: LocatorScheduler,
    named: NamedBlocks,
    prefetch: Prefetch,
    relay: Relay,
    repair: Option<Repair>,
    repair_delay: RepairDelay,
    /// The checkpoints whose committed headers were corrupt when the anchor was applied.
    unchecked_checkpoints: Vec<crate::BlockId>,
    outcomes: VecDeque<Outcome>,
    confirmation_depth: u64,
    has_anchored_chain: bool,
    is_selection_complete: bool,
    garbage_collected_at: Seconds,
    /// The Unix time with which the main tip was last compared.
    tip_checked_at: u64,
}

impl HeaderSync {
    pub(crate) fn new(now: Seconds, config: &Config) -> Self {
        let named = NamedBlocks::default();
        Self {
            relay: Relay::new(config, named.side_branches.1.clone()),
            sessions: BTreeMap::new(),
            closed_sessions: VecDeque::new(),
            challengers: Challengers::default(),
            charges: HoldCharges::new(&config.saved_hold_charges),
            charged_at: now,
            link_share: LinkShare::default(),
            fork_works: BTreeMap::new(),
            lookahead: Lookahead::default(),
            locators: LocatorScheduler::default(),
            named,
            prefetch: Prefetch::default(),
            repair: None,
            repair_delay: RepairDelay::default(),
            unchecked_checkpoints: Vec::new(),
            outcomes: VecDeque::new(),
            confirmation_depth: config.confirmation_depth,
            has_anchored_chain: false,
            is_selection_complete: false,
            garbage_collected_at: now,
            tip_checked_at: 0,
        }
    }

    /// Starts to verify the claim of a peer that is in the table. `previous_id` is the last
    /// connection to its address, whose proof goes on where it was interrupted.
    pub(crate) fn add_peer<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        previous_id: Option<PeerId>,
    ) {
        let previous = self.closed_sessions.iter().find(|it| Some(it.id) == previous_id);
        let previous = previous.filter(|it| it.awaits_reconnect(context.now));
        self.sessions.insert(id, Session::new(context, id, previous));
        // The slots are checked before its claim is, and must not close it meanwhile.
        if let Some(peer) = context.peers.get_mut(&id).filter(|peer| !peer.is_inbound()) {
            peer.set_challenging(self.has_anchored_chain);
            self.charges.handle_handshake(peer.address());
        }
    }

    /// Records that the closed connection `id` has sent invalid input, which did not ban it.
    pub(crate) fn handle_invalid_input(&mut self, now: Seconds, id: PeerId) {
        let closed = self.closed_sessions.iter().rfind(|it| it.id == id);
        if let Some(address) =
            closed.filter(|it| it.has_left_claim_open()).and_then(|it| it.address)
        {
            self.charges.handle_invalid_input(now, address);
        }
    }

    /// Ends the session of `id`, whose last claim was `claim`.
    pub(crate) fn remove_peer(
        &mut self,
        now: Seconds,
        (id, claim): (PeerId, Claim),
        cause: &DisconnectCause,
    ) {
        let Some(session) = self.sessions.remove(&id) else { return };
        self.relay.remove_peer(id);
        self.closed_sessions.push_back(session.close(now, claim, cause));
    }

    /// Replaces the peer's claim in the table.
    pub(crate) fn handle_claim<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        claim: Claim,
    ) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.replace_claim(context, claim);
        }
    }

    /// Records that more bytes of a payload have arrived, `received_length` in all.
    pub(crate) fn handle_progress(
        &mut self,
        now: Seconds,
        id: PeerId,
        request: RequestId,
        received_length: usize,
    ) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.record_progress(now, request, received_length);
        }
    }

    /// Applies the refusal or the timeout of `request`, if that is a header request.
    pub(crate) fn fail_request<S>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        request: RequestId,
        is_busy: bool,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if session.jobs().get(&request).is_some_and(|job| job.kind == JobKind::Segment) {
            self.relay.record_failure(context.now, id, is_busy);
        }
        session.fail_request(context, request, is_busy);
    }

    /// Challenges every claim again, after the rules for accepting a chain have changed.
    fn restart_claims<S>(&mut self, context: &mut Context<'_, S>) {
        self.sessions.values_mut().for_each(|session| session.restart_claim(context));
        self.outcomes.push_back(Outcome::ProofLost);
    }

    /// Opens the claims of the peers whose pins the tree has moved backward.
    fn restart_reset_claims<S>(&mut self, context: &mut Context<'_, S>) {
        for id in std::mem::take(&mut context.tree.reset_peers) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.restart_claim(context);
            }
        }
    }

    /// Links lookahead segments, and moves each pin over the headers that others have delivered.
    pub(crate) fn advance_pins<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        let mut excess_count = self.closed_sessions.len().saturating_sub(MAX_CLOSED_PIN_COUNT);
        self.closed_sessions.retain(|closed| {
            let is_old = excess_count > 0 || context.now - closed.closed_at > CLOSED_PIN_DURATION;
            let is_removed = is_old && !closed.awaits_reconnect(context.now);
            if is_removed {
                excess_count = excess_count.saturating_sub(1);
                context.tree.remove_pin(closed.id);
            }
            !is_removed
        });
        self.restart_reset_claims(context);
        self.link_blocked_replies(context)?;
        self.link_lookahead(context)?;
        self.link_segments(context)?;
        let finder = Finder::new(context.tree);
        for session in self.sessions.values_mut() {
            session.follow_tree(context, &finder)?;
        }
        self.lookahead.remove_unused(context, &mut self.sessions);
        Ok(())
    }

    pub(crate) fn request_headers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        let (now, leader) = (context.now, context.tree.find_leader());
        for session in self.sessions.values_mut() {
            session.expire_jobs(context);
            session.resend_request(context);
            session.poll_claim(context);
            session.record_debt(context.peers[&session.id()].is_in_debt());
            if self.has_anchored_chain {
                session.defer_if_throttled(context);
            }
        }
        if !self.sessions.values().any(|session| session.is_due(now)) {
            return Ok(());
        }
        let low_work_peers = LowWorkPeers::find(context, &self.sessions, &self.challengers, leader);
        let front = context.tree.find_front();
        let pass = Pass {
            leader: front,
            is_anchored: context.tree.anchor.is_satisfied_by(front.id.height, front.work),
            present_leader: leader,
            lookahead: &self.lookahead,
            relay: &self.relay,
            low_work_peers,
        };
        let memory_requesters = skeleton::request_headers(context, &mut self.sessions, &pass)?;
        self.locators.request_headers(context, &mut self.sessions, &pass)?;
        self.lookahead.revoke_segments(context, &mut self.sessions, &memory_requesters);
        Ok(())
    }

    pub(crate) fn poll_outcome(&mut self) -> Option<Outcome> {
        let outcome = self.outcomes.pop_front();
        match outcome {
            Some(Outcome::ProofLost) => {
                self.charges.carry_over();
                self.challengers.handle_lost_proofs();
                self.relay.unlink_segments();
            }
            Some(Outcome::Reorg(height)) => {
                self.challengers.handle_reorg(height);
                for session in self.sessions.values_mut() {
                    session.truncate_polls(height);
                    session.announcements.truncate_to(height);
                }
            }
            _ => {}
        }
        outcome
    }

    /// Whether a bounded step has left work for the next pass.
    pub(crate) fn has_pending_work(&self) -> bool {
        !self.is_selection_complete
            || self.lookahead.has_linkable_segment()
            || self.relay.has_pending_work()
    }

    /// Whether the peer's pin is the tip that it claims.
    pub(crate) fn is_resolved(&self, id: PeerId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_resolved())
    }

    /// Returns whether the peer's chain was last verified to its end, or why it was refused.
    pub(crate) fn get_outcome(&self, id: PeerId) -> Option<&std::result::Result<(), Rejection>> {
        self.sessions.get(&id)?.outcome()
    }

    /// Iterates over the peer's unanswered header and skeleton requests.
    pub(crate) fn iter_requests(&self, id: PeerId) -> impl Iterator<Item = RequestId> {
        self.sessions.get(&id).into_iter().flat_map(|session| session.jobs().keys().copied())
    }
}

/// What the requests of one pass are based on.
#[derive(Debug)]
struct Pass<'a> {
    /// See [`Tree::find_front`].
    leader: HeaderNode,
    /// Whether it satisfies the anchor.
    is_anchored: bool,
    /// The tip that a claim must outweigh; see [`Tree::find_leader`].
    present_leader: HeaderNode,
    lookahead: &'a Lookahead,
    relay: &'a Relay,
    low_work_peers: LowWorkPeers,
}
