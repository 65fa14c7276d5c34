//! Header sync: verifies each peer's claim by fetching its headers into the tree, about once.
//!
//! A connection whose protocol has skeletons is scheduled by [`skeleton`], any other by
//! [`locator`]. Both fetch the headers that follow the tree, and [`lookahead`] segments above them.

mod challenges;
mod locator;
mod lookahead;
mod low_work_branches;
mod main_log;
mod prefetch;
mod repair;
mod replies;
mod requests;
mod session;
mod skeleton;

use std::collections::{BTreeMap, VecDeque};

pub(crate) use main_log::recover_main_tip;

use self::locator::LocatorScheduler;
use self::lookahead::Lookahead;
use self::low_work_branches::LowWorkPeers;
use self::prefetch::Prefetch;
use self::repair::Repair;
use self::session::Session;
use crate::hold::Challenge;
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::tree::{HeaderNode, Rejection, Result, Tree};
use crate::wire::Claim;
use crate::{BlockId, Config, DisconnectCause, Memory, PeerId, RequestId, Storage};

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
    /// Whether a long hold keeps the best chain from execution. It may fail that just before the
    /// deadline, so lighter chains are fetched meanwhile.
    pub(crate) is_hold_prolonged: bool,
}

impl<S: Storage> Context<'_, S> {
    /// Whether the claim, if true, would change what can be committed.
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
        work > leader.work
            || (work == leader.work && is_deep())
            || tree.missing_signed_height.is_some_and(|height| claim.height >= height)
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
}

/// What remains of a closed connection.
#[derive(Clone, Copy, Debug)]
struct ClosedSession {
    id: PeerId,
    closed_at: Seconds,
    challenge: Option<Challenge>,
}

impl ClosedSession {
    /// Returns its challenge for as long as that awaits a reconnect.
    fn get_challenge(&self, now: Seconds) -> Option<Challenge> {
        self.challenge.filter(|challenge| now - self.closed_at < challenge.grace_period)
    }
}

#[derive(Debug)]
pub(crate) struct HeaderSync {
    /// One for each peer in the table.
    sessions: BTreeMap<PeerId, Session>,
    closed_sessions: VecDeque<ClosedSession>,
    lookahead: Lookahead,
    locators: LocatorScheduler,
    prefetch: Prefetch,
    repair: Option<Repair>,
    outcomes: VecDeque<Outcome>,
    confirmation_depth: u64,
    started_at: Seconds,
    /// The leading tip when the challenges were last collected.
    leader: Option<HeaderNode>,
    is_selection_complete: bool,
    garbage_collected_at: Seconds,
}

impl HeaderSync {
    pub(crate) fn new(now: Seconds, config: &Config) -> Self {
        Self {
            sessions: BTreeMap::new(),
            closed_sessions: VecDeque::new(),
            lookahead: Lookahead::default(),
            locators: LocatorScheduler::default(),
            prefetch: Prefetch::default(),
            repair: None,
            outcomes: VecDeque::new(),
            confirmation_depth: config.confirmation_depth,
            started_at: now,
            leader: None,
            is_selection_complete: false,
            garbage_collected_at: now,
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
        let mut session = Session::new(context, id);
        if let Some(previous) = self.closed_sessions.iter().find(|it| Some(it.id) == previous_id)
            && let Some(challenge) = previous.get_challenge(context.now)
        {
            context.tree.set_pin(id, context.tree.get_pin(previous.id));
            session.delivered_count = context.tree.get_pin(id).id.height;
            (session.started_at, session.excused_until) =
                (challenge.started_at, challenge.excused_until);
        }
        self.sessions.insert(id, session);
    }

    pub(crate) fn remove_peer(&mut self, now: Seconds, id: PeerId, cause: &DisconnectCause) {
        if let Some(session) = self.sessions.remove(&id) {
            let challenge =
                session.challenge.filter(|_| matches!(cause, DisconnectCause::Closed(_)));
            self.closed_sessions.push_back(ClosedSession { id, closed_at: now, challenge });
        }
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
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if let Some((job_id, job)) = session.jobs.range_mut(request..).next() {
            session.active_at = now;
            if *job_id == request {
                job.received_length = received_length;
            } else {
                // This node's own earlier request delays the reply, as known headers would.
                cov_mark::hit!(earlier_reply_delays_a_proof);
                let count = (received_length / session.stride) as u64;
                session.known_count = session.known_count.max(count);
            }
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
        if let Some(session) = self.sessions.get_mut(&id) {
            session.fail_request(context, request, is_busy);
        }
    }

    /// Challenges every claim again, after the rules for accepting a chain have changed.
    pub(crate) fn restart_claims<S>(&mut self, context: &mut Context<'_, S>) {
        self.sessions.values_mut().for_each(|session| session.restart_claim(context));
    }

    /// Links lookahead segments, and moves each pin over the headers that others have delivered.
    pub(crate) fn advance_pins<S: Storage>(&mut self, context: &mut Context<'_, S>) -> Result<()> {
        while let Some(&closed) = self.closed_sessions.front()
            && (context.now - closed.closed_at > CLOSED_PIN_DURATION
                || self.closed_sessions.len() > MAX_CLOSED_PIN_COUNT)
        {
            self.closed_sessions.pop_front();
            context.tree.remove_pin(closed.id);
        }
        for id in std::mem::take(&mut context.tree.reset_peers) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.restart_claim(context);
            }
        }
        self.link_lookahead(context)?;
        for session in self.sessions.values_mut() {
            session.follow_tree(context)?;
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
            session.poll_claim(context);
        }
        if !self.sessions.values().any(|session| session.is_due(now)) {
            return Ok(());
        }
        let low_work_peers = LowWorkPeers::find(context, &self.sessions, leader);
        let pass = Pass { leader, lookahead: &self.lookahead, low_work_peers };
        skeleton::request_headers(context, &mut self.sessions, &pass)?;
        self.locators.request_headers(context, &mut self.sessions, &pass)
    }

    pub(crate) fn poll_outcome(&mut self) -> Option<Outcome> {
        self.outcomes.pop_front()
    }

    /// Whether a bounded step has left work for the next pass.
    pub(crate) fn has_pending_work(&self) -> bool {
        !self.is_selection_complete || self.lookahead.has_linkable_segment()
    }

    /// Whether the peer's pin is the tip that it claims.
    pub(crate) fn is_resolved(&self, id: PeerId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_resolved)
    }

    /// Returns whether the peer's chain was last verified to its end, or why it was refused.
    pub(crate) fn get_outcome(&self, id: PeerId) -> Option<&std::result::Result<(), Rejection>> {
        self.sessions.get(&id)?.outcome.as_ref()
    }

    /// Iterates over the peer's unanswered header and skeleton requests.
    pub(crate) fn iter_requests(&self, id: PeerId) -> impl Iterator<Item = RequestId> {
        self.sessions.get(&id).into_iter().flat_map(|session| session.jobs.keys().copied())
    }
}

/// What the requests of one pass are based on.
#[derive(Debug)]
struct Pass<'a> {
    leader: HeaderNode,
    lookahead: &'a Lookahead,
    low_work_peers: LowWorkPeers,
}
