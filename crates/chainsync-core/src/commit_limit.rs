//! The commit limit: the height up to which blocks of the main log may become irreversible.
//!
//! Checkpoints, signatures and the work rule set it, none of which sees a peer. The hold and the
//! confirmations of peers can only delay it.

mod ages;
#[cfg(test)]
mod model_tests;
mod roles;
#[cfg(test)]
mod roles_model_tests;
mod rule;
mod votes;

use ages::{DisplacedAges, HeaderAges};
pub(crate) use roles::{NodeTraits, PeerRole, PeerTraits};
use rule::{CommitLimitInput, compute_commit_limit};
pub(crate) use rule::{Confirmation, Confirmations};
pub(crate) use votes::{Vote, VoterCoverage, Votes};

use crate::hold::{Challenges, Hold, HoldInput, HoldState};
use crate::meter::Seconds;
use crate::timeouts::{HANDSHAKE_DURATION, SEARCH_WAIT};
use crate::tree::{FutureRival, HeaderNode, Result, Tree};
use crate::{BlockId, LimitCause, StallReason, Storage, WorkRule};

/// Blocks evaluated in one pass, which takes about a millisecond.
const STEP_COUNT: u64 = 4096;
/// The same after a block has failed, which it probably does again.
const RETRY_COUNT: u64 = 64;
/// Blocks that [`WorkRule::compute_limit_by_ranges`] may skip before [`STEP_COUNT`] others.
const SKIP_COUNT: u64 = 65_536;

#[derive(Debug)]
pub(crate) struct CommitLimit {
    rule: WorkRule,
    hold: Hold,
    pub(crate) confirmations: Confirmations,
    /// See [`CommitLimitInput`].
    undisputed_height: u64,
    base_height: u64,
    /// The highest block that has passed the work rule. It does not fail later as it ages.
    passed_height: u64,
    full_rate_height: u64,
    ages: HeaderAges,
    displaced: Option<DisplacedAges>,
    /// Higher blocks are too new for a deadline to release them without a majority.
    min_aged_height: u64,
    /// As of the last pass in which a block needed them.
    votes: Votes,
    coverage: VoterCoverage,
    cause: Option<LimitCause>,
    is_incomplete: bool,
    /// [`Challenges::height`] at the last update of the hold.
    challenge_height: Option<u64>,
    best: Option<HeaderNode>,
    /// See [`Tree::find_future_rival`].
    rival: Option<FutureRival>,
    /// The inputs of the last evaluation: the tip, the highest block that may pass, and the time.
    evaluation: Option<(BlockId, u64, u64)>,
}

impl CommitLimit {
    /// Blocks up to `stored_height`, the limit before the restart, wait only for challengers.
    pub(crate) fn new(
        now: Seconds,
        rule: WorkRule,
        stored_height: u64,
        confirmation: Confirmation,
    ) -> Self {
        let mut confirmations = Confirmations::default();
        confirmations.add_offer(confirmation);
        Self {
            rule,
            hold: Hold::new(now, stored_height),
            confirmations,
            undisputed_height: 0,
            base_height: 0,
            passed_height: 0,
            full_rate_height: 0,
            ages: HeaderAges::default(),
            displaced: None,
            min_aged_height: u64::MAX,
            votes: Votes::default(),
            coverage: VoterCoverage::Full,
            cause: None,
            is_incomplete: false,
            challenge_height: None,
            best: None,
            rival: None,
            evaluation: None,
        }
    }

    fn get_input(&self) -> CommitLimitInput {
        CommitLimitInput {
            work_rule_height: self.passed_height,
            hold_height: self.hold.height(),
            confirmed_height: self.confirmations.current.height,
            undisputed_height: self.undisputed_height,
            base_height: self.base_height,
        }
    }

    /// The commit limit.
    pub(crate) fn height(&self) -> u64 {
        compute_commit_limit(self.get_input())
    }

    /// Returns what the limit would be if peers confirmed every block.
    pub(crate) fn get_local_height(&self) -> u64 {
        compute_commit_limit(CommitLimitInput { confirmed_height: u64::MAX, ..self.get_input() })
    }

    /// Returns what the limit would be without this node's own hold.
    pub(crate) fn get_confirmed_height(&self) -> u64 {
        compute_commit_limit(CommitLimitInput { hold_height: u64::MAX, ..self.get_input() })
    }

    /// Returns the part of the limit that no peer can withdraw.
    pub(crate) fn get_relayed_height(&self) -> u64 {
        let confirmed_height = self.confirmations.permanent.height;
        compute_commit_limit(CommitLimitInput { confirmed_height, ..self.get_input() })
    }

    /// See [`CommitLimitInput::base_height`].
    pub(crate) fn base_height(&self) -> u64 {
        self.base_height
    }

    /// What the limit would be without the hold and the confirmations.
    pub(crate) fn unheld_height(&self) -> u64 {
        self.passed_height.max(self.base_height)
    }

    /// Returns [`CommitLimit::get_local_height`], while the blocks above it wait for a chain that may be heavier.
    pub(crate) fn get_challenged_height(&self) -> Option<u64> {
        // Blocks that are not evaluated yet may be held by the next pass.
        let end_height = if self.is_incomplete { u64::MAX } else { self.passed_height };
        let height = self.get_local_height();
        (self.challenge_height?.max(height) < end_height).then_some(height)
    }

    /// Why the work rule allows no more blocks; `None` while it has not reached them.
    pub(crate) fn cause(&self) -> Option<LimitCause> {
        self.cause
    }

    /// The heavier chain with headers ahead of the clock, if the limit has reached its fork.
    pub(crate) fn get_future_rival(&self) -> Option<FutureRival> {
        self.rival.filter(|it| it.fork_height <= self.passed_height)
    }

    /// Whether [`CommitLimit::evaluate`] has more blocks to evaluate.
    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Forgets the blocks above `height`, which the main log has lost.
    pub(crate) fn handle_reorg(&mut self, now: Seconds, height: u64) {
        if let Some(best) = self.best.filter(|_| self.displaced.is_none()) {
            let (tip, ages) = (best.id, self.ages.clone());
            self.displaced =
                Some(DisplacedAges { tip, ages, displaced_at: now, has_rejection: false });
        }
        self.lower_to(height);
        self.ages.truncate_to(height);
        self.confirmations.truncate_to(height);
    }

    /// Makes the blocks above `height` pass the work rule and the hold again.
    pub(crate) fn lower_to(&mut self, height: u64) {
        self.hold.lower_to(height);
        if height < self.passed_height {
            (self.passed_height, self.cause, self.evaluation) = (height, None, None);
        }
        self.base_height = self.base_height.min(height);
        self.full_rate_height = self.full_rate_height.min(height);
    }

    /// Takes one bounded step toward the limit of the best chain. Without `allows_work_rule`, only
    /// checkpoints and signatures count.
    pub(crate) fn evaluate<S: Storage>(
        &mut self,
        tree: &Tree<S>,
        (committed_height, released_height): (u64, u64),
        allows_work_rule: bool,
        unix_seconds: u64,
    ) -> Result<()> {
        let best = tree.find_best();
        let common = best.map_or(tree.get_chosen_tip(), |best| tree.find_fork(best));
        self.rival = tree.find_future_rival()?;
        let max_height = common.id.height.min(self.rival.map_or(u64::MAX, |it| it.fork_height));
        let max_height = max_height.min(tree.find_sourced_height());
        // The blocks that were allowed below the fork of a stored rival are on both chains.
        let fork_height = tree.find_undisputed_height();
        let shared_height = fork_height.map(|height| height.min(self.hold.get_waited_height()));
        let max_height = max_height.min(shared_height.unwrap_or(u64::MAX));
        // A released block is not held again, unless a start, an anchor or a rival has questioned it.
        let has_conflict =
            fork_height.is_some_and(|height| height < released_height) || !allows_work_rule;
        let kept_height = if has_conflict { 0 } else { self.height().min(max_height) };
        let base_height =
            released_height.min(kept_height).max(committed_height).max(tree.get_trusted_height());
        // Blocks that passed because of work on an invalid branch must pass again without it.
        let has_lost_work = best.map(|best| best.work) < self.best.map(|best| best.work);
        self.lower_to(if has_lost_work { base_height } else { base_height.max(max_height) });
        (self.best, self.base_height, self.undisputed_height) = (best, base_height, max_height);
        if self.passed_height < base_height {
            (self.passed_height, self.evaluation) = (base_height, None);
        }
        self.full_rate_height = self
            .full_rate_height
            .max(base_height)
            .max(self.hold.get_waited_height().min(self.passed_height));

        if has_conflict {
            self.lower_to(base_height);
            (self.is_incomplete, self.cause, self.evaluation) = (false, None, None);
            return Ok(());
        }

        let tip = best.filter(|best| tree.is_stored(*best)).unwrap_or(common);
        let evaluation = Some((tip.id, max_height, unix_seconds));
        let was_incomplete = std::mem::take(&mut self.is_incomplete);
        if !was_incomplete && self.evaluation == evaluation {
            return Ok(());
        }
        self.evaluation = None;
        // The main log keeps headers that a fast clock has accepted, but they confirm nothing.
        let tip = tree.exclude_future_headers(tip, self.passed_height, unix_seconds)?;
        let (headers, rule) = (tree.get_chain(tip), self.rule);
        let compute_limit = |height: u64| {
            let (skip_count, count) =
                if was_incomplete { (SKIP_COUNT, STEP_COUNT) } else { (0, RETRY_COUNT) };
            let remaining_count = max_height.saturating_sub(height);
            let count = count.min(remaining_count);
            let counts = (skip_count.min(remaining_count - count), count);
            rule.compute_limit_by_ranges(&headers, &tree.anchor, height, counts, unix_seconds)
        };
        let limit = compute_limit(self.passed_height)?;
        let lower_limit = match self.full_rate_height < self.passed_height {
            true => compute_limit(self.full_rate_height)?,
            false => limit,
        };
        self.passed_height = self.passed_height.max(limit.height.min(max_height));
        self.full_rate_height =
            self.full_rate_height.max(lower_limit.full_rate_height.min(self.passed_height));
        let is_cut_short = |cause: Option<_>, height| cause.is_none() && height < max_height;
        self.is_incomplete = is_cut_short(limit.cause, limit.height)
            || (is_cut_short(lower_limit.cause, lower_limit.height)
                && lower_limit.height == self.full_rate_height);
        (self.cause, self.evaluation) = (limit.cause, evaluation);
        Ok(())
    }

    /// See [`Hold::is_prolonged`].
    pub(crate) fn is_hold_prolonged(&self, now: Seconds) -> bool {
        self.hold.is_prolonged(now)
    }

    /// See [`Hold::is_stalled`].
    pub(crate) fn is_hold_stalled(&self, now: Seconds) -> bool {
        self.hold.is_stalled(now)
    }

    /// See [`Hold::is_release_overdue`].
    pub(crate) fn is_release_overdue(&self, now: Seconds) -> bool {
        self.hold.is_release_overdue(now)
    }

    /// See [`Hold::get_held_time`].
    pub(crate) fn get_held_time(&self, now: Seconds) -> Option<Seconds> {
        self.hold.get_held_time(now)
    }

    /// See [`Hold::restart`].
    pub(crate) fn restart_hold(&mut self, now: Seconds) {
        self.hold.restart(now);
        self.displaced = None;
        self.ages.truncate_to(self.challenge_height.unwrap_or(u64::MAX));
    }

    /// See [`Hold::await_round`].
    pub(crate) fn await_round(&mut self, time: Seconds) {
        self.hold.await_round(time);
    }

    /// See [`Hold::handle_rejection`].
    pub(crate) fn handle_rejection(&mut self, now: Seconds) {
        self.hold.handle_rejection(now);
        self.displaced.iter_mut().for_each(|it| it.has_rejection = true);
    }

    /// Returns the highest block that needs no majority, because it is trusted or has waited.
    fn get_waited_height(&self) -> u64 {
        let aged_height =
            if self.coverage == VoterCoverage::Full { self.ages.get_aged_height() } else { 0 };
        aged_height.max(self.hold.get_waited_height()).max(self.base_height)
    }

    /// See [`HeaderAges::get_aged_height`].
    pub(crate) fn get_aged_height(&self) -> u64 {
        self.ages.get_aged_height()
    }

    /// Ages the blocks of the best chain. Returns whether one of them needs [`CommitLimit::set_votes`].
    /// Without a majority, no deadline releases a block that is younger than `min_age`.
    pub(crate) fn update_ages(
        &mut self,
        now: Seconds,
        min_age: Option<Seconds>,
        coverage: VoterCoverage,
    ) -> bool {
        self.coverage = coverage;
        self.resume_ages(now);
        self.ages.record_height(now, self.undisputed_height);
        self.min_aged_height =
            min_age.map_or(u64::MAX, |age| self.ages.find_height_since(now - age));
        self.get_waited_height() < self.passed_height
    }

    /// Gives a chain its ages back if a rejection has made the same tip the best one again. No other
    /// known chain is heavier then, so it would have been the best throughout.
    fn resume_ages(&mut self, now: Seconds) {
        self.displaced.take_if(|it| it.is_expired(now));
        let tip = self.best.map(|it| it.id).filter(|it| it.height == self.undisputed_height);
        if let Some(displaced) =
            self.displaced.take_if(|it| it.has_rejection && Some(it.tip) == tip)
        {
            self.ages = displaced.resume_ages(now);
        }
    }

    pub(crate) fn set_votes(&mut self, votes: Votes) {
        self.votes = votes;
    }

    /// Returns the highest block that has a majority or needs none. If the blocks that the deadline has
    /// released fail execution, the rest of the gap is too short for another wait.
    fn get_majority_height(&self) -> u64 {
        match self.hold.has_expired() {
            true => self.get_releasable_height(),
            false => self.votes.find_majority_height().max(self.get_waited_height()),
        }
    }

    /// See [`HoldInput::releasable_height`].
    fn get_releasable_height(&self) -> u64 {
        let height = if self.coverage > VoterCoverage::Slots { self.min_aged_height } else { 0 };
        self.votes.find_majority_height().max(self.get_waited_height()).max(height)
    }

    /// Returns the height above which blocks wait even without a challenger.
    fn get_supported_height(&self) -> u64 {
        self.full_rate_height.min(self.get_majority_height())
    }

    /// Whether a block that has passed the work rule waits for a majority.
    pub(crate) fn lacks_majority(&self) -> bool {
        self.get_majority_height() < self.passed_height
    }

    /// Whether the votes alone release every block that has passed the work rule.
    pub(crate) fn has_majority(&self) -> bool {
        self.votes.find_majority_height() >= self.passed_height
    }

    /// Returns the highest block that needs no votes to be offered with its confirmations.
    pub(crate) fn get_vote_exempt_height(&self) -> u64 {
        self.get_waited_height().max(self.ages.get_aged_height())
    }

    /// Returns the highest block that an offer on a protocol without limits may confirm.
    pub(crate) fn get_confirmable_height(&self) -> u64 {
        self.get_vote_exempt_height().max(self.votes.find_majority_height())
    }

    /// Whether the node must dial every voter: a block has waited [`SEARCH_WAIT`] for a majority, or
    /// the deadline leaves only the time for the handshakes.
    pub(crate) fn needs_voter_search(&self, now: Seconds) -> bool {
        let is_due = |held_time: Seconds| {
            held_time >= SEARCH_WAIT || now + HANDSHAKE_DURATION >= self.hold.get_deadline()
        };
        self.lacks_majority() && self.hold.get_held_time(now).is_some_and(is_due)
    }

    /// Describes the wait of the block above the limit, if it lacks a majority.
    pub(crate) fn explain_missing_majority(&self) -> Option<StallReason> {
        let height = self.height() + 1;
        (self.get_majority_height() < height && height <= self.passed_height).then(|| {
            let (confirming_count, opposing_count) = self.votes.count_votes(height);
            let source_count = confirming_count + opposing_count;
            StallReason::NoMajority { height, confirming_count, source_count }
        })
    }

    pub(crate) fn get_hold_state(&self) -> HoldState {
        let lacks_support = self.get_supported_height() < self.passed_height;
        HoldState {
            base_height: self.base_height,
            held_heights: self.get_local_height()..self.unheld_height(),
            best_height: self.undisputed_height,
            has_min_age: self.min_aged_height < u64::MAX,
            contest_deadline: self.hold.get_contest_deadline(),
            support_deadline: lacks_support.then(|| self.hold.get_deadline()),
        }
    }

    /// Releases the blocks below all `challenges`. Returns whether the deadline released others.
    pub(crate) fn update_hold(
        &mut self,
        now: Seconds,
        committed_height: u64,
        challenges: Challenges,
        supplied_since: Option<Seconds>,
    ) -> bool {
        let (height, releasable_height) = (self.passed_height, self.get_releasable_height());
        self.challenge_height = challenges.height;
        // A node that restarts often has no time for a search, but each start dials every address.
        let has_min_age = self.min_aged_height < u64::MAX;
        let max_waited_height = if has_min_age { height.min(releasable_height) } else { height };
        let supported_height =
            self.get_supported_height().max(challenges.waited_height.min(max_waited_height));
        let input = HoldInput {
            base_height: self.base_height,
            height,
            supported_height,
            releasable_height,
            challenge_height: challenges.height,
            contest_height: challenges.contest_height,
            committed_height,
            supplied_since,
        };
        self.hold.update(now, input)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_chain::TestChain;

    /// The work rule can lag a fast header sync by a few passes.
    #[test]
    fn challenge_above_an_unfinished_evaluation_limits_the_announcements() {
        for (is_incomplete, height, expected) in
            [(true, Some(5000), Some(4096)), (false, Some(5000), None), (true, None, None)]
        {
            let mut limit = CommitLimit::new(
                0.0,
                WorkRule::new(&TestChain::HeightTimestamps, 10),
                0,
                Confirmation::default(),
            );
            (limit.passed_height, limit.full_rate_height) = (STEP_COUNT, STEP_COUNT);
            (limit.undisputed_height, limit.is_incomplete) = (u64::MAX, is_incomplete);
            limit.set_votes(Votes::from_iter([Vote::new(STEP_COUNT)]));
            let challenges = Challenges { height, contest_height: None, waited_height: 0 };
            limit.update_hold(0.0, 0, challenges, None);
            assert_eq!(limit.get_challenged_height(), expected, "{is_incomplete}, {height:?}");
        }
    }
}
