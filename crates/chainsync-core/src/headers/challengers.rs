//! The outbound peers that claim a heavier chain. They are kept by address, so that a reconnect
//! neither ends a hold nor earns another.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use super::contest::{Contest, Evidence};
use crate::hold::HoldState;
use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, MIN_HOLD_DURATION, PROOF_DURATION};
use crate::wire::Claim;
use crate::{PeerId, Work};

/// Records that are kept, which is more than the address book has addresses.
const MAX_RECORD_COUNT: usize = 8192;

/// How the verified part of a peer's chain relates to the best chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct Divergence {
    /// The blocks up to this height are on both chains.
    pub(super) common_height: u64,
    /// Whether the next block is known to differ.
    pub(super) has_forked: bool,
    /// Whether the pin is the tip of the best chain.
    pub(super) is_leading: bool,
    pub(super) evidence: Evidence,
}

/// What an address has done since it last proved a claim.
#[derive(Clone, Copy, Debug)]
struct Record {
    /// Its latest connection, which may be closed.
    id: PeerId,
    /// Its challenge ends at this time, unless it sends more headers.
    expires_at: Seconds,
    /// Time for which it has had a challenge.
    used_time: Seconds,
    /// The greatest height and work that it has claimed.
    claim: Claim,
    /// Whether it has held blocks, and some have been held ever since.
    has_held: bool,
    /// The claim with which it has used up a full hold.
    unproven_claim: Option<Claim>,
    /// Present while its challenge may displace a block that is not irreversible.
    common_height: Option<u64>,
    /// The start of its current challenge and its last divergence, whether or not it may hold.
    challenge: Option<(Seconds, Divergence)>,
    contest: Contest,
    /// When its pin was last the best tip or had conflicting work that kept pace, or has since advanced
    /// along the best chain above the held blocks, and its common height then.
    /// Another chain may overtake such a proof at any time, and hide that the two conflict.
    last_proof: Option<(Seconds, u64)>,
    /// The most work that it has shown on a competing branch.
    max_work: Work,
}

#[derive(Debug, Default)]
pub(super) struct Challengers {
    records: BTreeMap<SocketAddr, Record>,
    /// The blocks above the start of this range, up to its end, are held.
    held_heights: Range<u64>,
    base_height: u64,
    /// Whether a reorg has replaced allowed blocks since the last update.
    has_new_chain: bool,
    updated_at: Seconds,
}

impl Challengers {
    /// Starts or continues the challenge of `address`, whose connection is `id`.
    pub(super) fn renew(
        &mut self,
        address: SocketAddr,
        (id, claim): (PeerId, Claim),
        expires_at: Seconds,
    ) {
        let record = self.records.entry(address).or_insert(Record::new(id));
        let (height, work) =
            (record.claim.height.max(claim.height), record.claim.work.max(claim.work));
        (record.id, record.claim, record.expires_at) =
            (id, Claim { height, work, ..claim }, expires_at);
        if self.records.len() > MAX_RECORD_COUNT {
            let oldest = self.records.iter().min_by_key(|(_, it)| (it.common_height, it.id));
            let address = oldest.map_or(address, |(address, _)| *address);
            self.records.remove(&address);
        }
    }

    /// Ends the challenge of `address` without a proof.
    pub(super) fn withdraw(&mut self, address: SocketAddr) {
        self.records.entry(address).and_modify(|it| it.expires_at = Seconds::NEG_INFINITY);
    }

    /// Ends the challenge of `address`, whose whole chain is verified and the best. It may hold
    /// commits again, unless that chain is less than what it has used up a hold for.
    pub(super) fn accept_proof(&mut self, address: SocketAddr, height: u64, work: Work) {
        let is_proven = |claim: Claim| claim.work.map_or(claim.height <= height, |it| it <= work);
        self.withdraw(address);
        let record = self.records.get_mut(&address);
        let Some(record) = record.filter(|it| it.unproven_claim.is_none_or(is_proven)) else {
            return;
        };
        // Any liar can name the best chain, so that does not let it contest the same blocks again.
        let Record { id, contest, max_work, .. } = *record;
        if contest.is_settled(self.base_height) {
            self.records.remove(&address);
        } else {
            *record = Record { contest, max_work, ..Record::new(id) };
        }
    }

    /// Records the `work` of a competing branch. Returns whether `address` has never shown as much.
    pub(super) fn record_work(&mut self, address: SocketAddr, work: Work) -> bool {
        let record = self.records.get_mut(&address).filter(|it| it.max_work < work);
        record.map(|it| it.max_work = work).is_some()
    }

    /// Records that the best chain has lost its blocks above `height`.
    pub(super) fn handle_reorg(&mut self, height: u64) {
        self.has_new_chain |= height < self.held_heights.end;
    }

    /// Starts each challenger's time again if `base_height` has risen. Below the anchor that is a
    /// checkpoint, and the headers up to the next one are a proof of their own.
    pub(super) fn handle_checkpoint(&mut self, base_height: u64) {
        if base_height > self.base_height {
            self.records.values_mut().for_each(|record| record.used_time = 0.0);
        }
    }

    /// Gives the challengers whose work had kept pace the time to send it again.
    pub(super) fn handle_lost_proofs(&mut self) {
        for record in self.records.values_mut() {
            if record.contest.has_enough_work(Seconds::INFINITY) {
                (record.contest, record.unproven_claim) = (Contest::default(), None);
            }
        }
    }

    /// The same without a new deadline, for the `peers` whose discarded headers fork choice has dropped.
    pub(super) fn handle_dropped_headers(&mut self, peers: &[PeerId]) {
        for record in self.records.values_mut().filter(|it| peers.contains(&it.id)) {
            if let Some((started_at, Divergence { evidence, .. })) = record.challenge
                && evidence.work.is_some()
                && record.contest.has_enough_work(Seconds::INFINITY)
            {
                record.contest.reset_conflict();
                record.contest.update((started_at, 0.0), None, evidence);
            }
        }
    }

    /// Returns the lowest height that the best chain shares with a challenger.
    pub(super) fn update(
        &mut self,
        now: Seconds,
        hold: &HoldState,
        find_divergence: impl Fn(PeerId) -> Divergence,
    ) -> Option<u64> {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let (held_heights, has_new_chain) =
            (hold.held_heights.clone(), std::mem::take(&mut self.has_new_chain));
        for record in self.records.values_mut() {
            record.used_time += record.common_height.map_or(0.0, |_| elapsed);
            let divergence = (now < record.expires_at)
                .then(|| find_divergence(record.id))
                .filter(|it| !it.has_forked || it.common_height >= hold.base_height);
            // Its branch has won, or was never in conflict with this chain.
            if has_new_chain && divergence.is_none_or(|it| it.evidence.work.is_none()) {
                record.contest.reset_conflict();
            }
            match divergence {
                Some(current @ Divergence { common_height, evidence, .. }) => {
                    let is_contested = common_height.max(hold.base_height) < held_heights.end;
                    let contested_height = is_contested.then_some(held_heights.end);
                    let (started_at, last) = record.challenge.unwrap_or((now, current));
                    record.challenge = Some((started_at, current));
                    // Its headers were on the best chain until now, so they could not conflict sooner.
                    let was_on_best = common_height < last.common_height
                        || record.may_locate_fork(now, common_height);
                    let verified_at = if was_on_best { started_at } else { now };
                    record.contest.update((verified_at, elapsed), contested_height, evidence);
                    // The fork may be far above the header at which the proof was overtaken. Known
                    // headers cost nothing, so they earn no time while the pin contests a block.
                    let is_following = !is_contested
                        && evidence.work.is_none()
                        && record.may_locate_fork(now, common_height)
                        && record.last_proof.is_some_and(|(_, height)| common_height > height);
                    if (current.is_leading && record.unproven_claim.is_none())
                        || is_following
                        || (evidence.work.is_some()
                            && record.contest.has_enough_work(hold.contest_deadline))
                    {
                        record.last_proof = Some((now, common_height));
                    }
                }
                None => {
                    record.challenge = None;
                    record.contest.end_conflict();
                }
            }
            let may_hold = record.unproven_claim.is_none()
                || record.holds_beyond_deadline(now, hold.contest_deadline);
            record.common_height = divergence.filter(|_| may_hold).map(|it| it.common_height);
            if now.floor() > (now - elapsed).floor() && record.is_holding(&held_heights) {
                let (peer, contest) = (record.id.0, &record.contest);
                tracing::trace!(now, peer, ?hold, ?contest, ?divergence, "a challenger holds");
            }
            record.has_held =
                record.is_holding(&held_heights) || (record.has_held && !held_heights.is_empty());
        }
        (self.held_heights, self.base_height) = (held_heights, hold.base_height);
        self.records.values().filter_map(|record| record.common_height).min()
    }

    /// The same for the challengers that hold released blocks too; see [`Contest`].
    pub(super) fn find_contest_height(&self, deadline: Seconds) -> Option<u64> {
        let contesting = self.records.values().filter(|it| {
            it.holds_beyond_deadline(self.updated_at, deadline)
                || (self.updated_at < deadline && it.contest.has_claim_time())
        });
        contesting.filter_map(|record| record.common_height).min()
    }

    /// Denies further holds to the challengers that had the time for a proof before the deadline.
    /// One whose work keeps pace with its link time, or has just been overtaken, has not had it.
    pub(super) fn handle_deadline(&mut self) {
        for record in self.records.values_mut() {
            if record.is_holding(&self.held_heights)
                && record.used_time >= PROOF_DURATION
                && !record.holds_beyond_deadline(self.updated_at, Seconds::INFINITY)
            {
                record.unproven_claim = Some(record.claim);
            }
        }
    }

    /// Returns for how long `address` has been a challenger, if it is one now.
    pub(super) fn get_used_time(&self, address: SocketAddr) -> Option<Seconds> {
        let record = self.records.get(&address)?;
        record.common_height.map(|_| record.used_time)
    }

    /// Whether one of `peers` has a challenge that may hold blocks.
    pub(super) fn has_challenger(&self, peers: &[PeerId]) -> bool {
        self.records.values().any(|it| it.common_height.is_some() && peers.contains(&it.id))
    }

    /// Whether blocks are held for the claim of `address`.
    pub(super) fn is_holding(&self, address: SocketAddr) -> bool {
        self.records.get(&address).is_some_and(|record| record.is_holding(&self.held_heights))
    }

    /// Whether blocks are held for the claim of `address`, or it still has time to prove that claim
    /// before they are. This node must then neither slow it down nor disconnect it.
    pub(super) fn is_protected(&self, address: SocketAddr) -> bool {
        self.get_used_time(address).is_some_and(|time| time < HOLD_DURATION)
            || self.is_holding(address)
            || self.records.get(&address).is_some_and(|it| it.is_locating_fork(self.updated_at))
    }

    /// Iterates over the addresses that have taken part in the current hold and proven nothing, with their
    /// latest connections and greatest claims. Liars gain nothing by taking turns.
    pub(super) fn iter_holders(&self) -> impl Iterator<Item = (SocketAddr, PeerId, Claim)> {
        let holding = self.records.iter().filter(|(_, it)| it.has_held);
        holding.map(|(address, record)| (*address, record.id, record.claim))
    }

    /// Iterates over the protected addresses and their latest connections.
    pub(super) fn iter_protected(&self) -> impl Iterator<Item = (SocketAddr, PeerId)> {
        let records = self.records.iter().map(|(address, record)| (*address, record.id));
        records.filter(|(address, _)| self.is_protected(*address))
    }
}

impl Record {
    fn new(id: PeerId) -> Self {
        Self {
            id,
            expires_at: Seconds::NEG_INFINITY,
            used_time: 0.0,
            claim: Claim::default(),
            has_held: false,
            unproven_claim: None,
            common_height: None,
            challenge: None,
            contest: Contest::default(),
            last_proof: None,
            max_work: Work::ZERO,
        }
    }

    /// Whether its proof, now at `common_height`, was overtaken too recently to have found its fork.
    fn may_locate_fork(&self, now: Seconds, common_height: u64) -> bool {
        self.last_proof
            .is_some_and(|(time, height)| now < time + MIN_HOLD_DURATION && common_height >= height)
    }

    fn is_locating_fork(&self, now: Seconds) -> bool {
        self.challenge.is_some_and(|(_, it)| {
            it.evidence.work.is_none()
                && !it.is_leading
                && self.may_locate_fork(now, it.common_height)
        })
    }

    fn holds_beyond_deadline(&self, now: Seconds, deadline: Seconds) -> bool {
        let unlocated = self.challenge.filter(|(_, it)| it.evidence.work.is_none());
        self.contest.has_enough_work(deadline)
            || unlocated.is_some_and(|(started_at, it)| {
                started_at < deadline && self.may_locate_fork(now, it.common_height)
            })
    }

    fn is_holding(&self, held_heights: &Range<u64>) -> bool {
        !held_heights.is_empty() && self.common_height.is_some_and(|it| it < held_heights.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::headers::contest::ConflictingWork;

    const HELD_HEIGHTS: Range<u64> = 10..100;
    const HOLD: HoldState = HoldState {
        base_height: HELD_HEIGHTS.start,
        held_heights: HELD_HEIGHTS,
        contest_deadline: HOLD_DURATION,
        best_height: 0,
        has_min_age: false,
        support_deadline: None,
    };
    const UNLOCATED: Divergence = Divergence {
        common_height: 0,
        has_forked: false,
        is_leading: false,
        evidence: Evidence { work: None, link_share: 1.0, min_rate: 0.0, has_failed: false },
    };

    fn create_address(port: u16) -> SocketAddr {
        SocketAddr::from(([192, 0, 2, 1], port))
    }

    /// Returns the connection `id`, and its claim of the height 500.
    fn create_claim(id: u64) -> (PeerId, Claim) {
        (PeerId(id), Claim { height: 500, work: None, ..Claim::default() })
    }

    /// Each peer has left the best chain at the height that equals its id.
    fn update(challengers: &mut Challengers, now: Seconds) -> Option<u64> {
        challengers.update(now, &HOLD, |id| Divergence {
            common_height: id.0,
            has_forked: true,
            ..UNLOCATED
        })
    }

    #[test]
    fn limit_is_the_lowest_fork_of_a_peer_that_is_not_silent() {
        let mut challengers = Challengers::default();
        for (height, expires_at) in [(5, 9.0), (20, 3.0), (30, 6.0)] {
            challengers.renew(create_address(height), create_claim(height.into()), expires_at);
        }
        let heights = [0.0, 3.0, 6.0].map(|now| update(&mut challengers, now));
        assert_eq!(heights, [Some(20), Some(30), None]);
        assert_eq!(challengers.update(7.0, &HOLD, |_| UNLOCATED), Some(0));
    }

    #[test]
    fn full_hold_is_the_last_until_a_proof_even_after_a_reconnect() {
        let (mut challengers, address) = (Challengers::default(), create_address(1));
        challengers.renew(address, create_claim(20), 1000.0);
        update(&mut challengers, 0.0);
        assert_eq!(update(&mut challengers, HOLD_DURATION), Some(20));
        challengers.handle_deadline();
        challengers.accept_proof(address, 499, Work::MAX);
        challengers.renew(address, create_claim(21), 1000.0);
        assert_eq!(update(&mut challengers, 100.0), None);
        assert!(!challengers.is_protected(address));
        challengers.accept_proof(address, 500, Work::MAX);
        challengers.renew(address, create_claim(21), 1000.0);
        assert_eq!(update(&mut challengers, 101.0), Some(21));
    }

    /// Returns a fork at height 50 that has half of the best chain's work above it.
    fn create_conflict() -> Divergence {
        let [fork, pin, tip] = [50, 80, 110].map(Work::from);
        let work = ConflictingWork {
            fork,
            pin,
            tip,
            header_fraction: 0.5,
            length: 30.0,
            claimed_length: 60.0,
        };
        let evidence = Evidence { work: Some(work), ..UNLOCATED.evidence };
        Divergence { common_height: 50, has_forked: true, evidence, ..UNLOCATED }
    }

    /// Applies `steps` to one challenger. Returns its state, and its contest height after each step.
    fn run_steps<const N: usize>(
        steps: [(Seconds, Divergence); N],
    ) -> (Challengers, [Option<u64>; N]) {
        let mut challengers = Challengers::default();
        challengers.renew(create_address(1), create_claim(1), 1000.0);
        challengers.update(0.0, &HOLD, |_| UNLOCATED);
        let heights = steps.map(|(now, divergence)| {
            challengers.update(now, &HOLD, |_| divergence);
            if now >= HOLD_DURATION {
                challengers.handle_deadline();
            }
            challengers.find_contest_height(HOLD_DURATION)
        });
        (challengers, heights)
    }

    #[test]
    fn proof_that_is_overtaken_at_the_deadline_has_the_least_hold_to_find_its_fork() {
        let passed = Divergence { common_height: 40, ..UNLOCATED };
        let leading = Divergence { is_leading: true, ..passed };
        let conflict = create_conflict();
        let steps = [(23.9, leading), (24.0, passed), (27.0, conflict), (35.0, conflict)];
        assert_eq!(run_steps(steps).1[1..], [Some(40), Some(50), Some(50)]);
        let steps = [(23.9, leading), (28.0, passed), (29.0, conflict)];
        assert_eq!(run_steps(steps).1[1..], [None, None]);
        assert_eq!(run_steps([(23.9, leading), (24.0, UNLOCATED)]).1[1], None);
    }

    /// The pin was the best tip at 20 s, and then advances by one header a second behind that tip.
    #[test]
    fn proof_that_trails_above_the_held_blocks_keeps_its_time_to_find_its_fork() {
        for (first_height, expected) in [(HELD_HEIGHTS.end, true), (40, false)] {
            let mut steps: [_; 12] = std::array::from_fn(|index| {
                let (common_height, is_leading) = (first_height + index as u64, index == 0);
                (20.0 + index as f64, Divergence { common_height, is_leading, ..UNLOCATED })
            });
            let (challengers, _) = run_steps(steps);
            let record = &challengers.records[&create_address(1)];
            assert_eq!(record.may_locate_fork(31.0, first_height + 11), expected);
            assert_eq!(challengers.is_protected(create_address(1)), expected);
            steps.iter_mut().for_each(|(_, it)| it.common_height = first_height);
            assert!(!run_steps(steps).0.is_protected(create_address(1)), "the pin is constant");
        }
    }

    #[test]
    fn deadline_does_not_use_up_the_hold_of_a_proof_that_keeps_pace() {
        let (mut challengers, _) =
            run_steps([(20.0, create_conflict()), (24.0, create_conflict())]);
        challengers.handle_reorg(50);
        assert_eq!(challengers.update(40.0, &HOLD, |_| UNLOCATED), Some(0));
    }

    #[test]
    fn failed_claim_forfeits_its_saved_time() {
        let mut failed = create_conflict();
        failed.evidence.has_failed = true;
        let steps = [(23.0, create_conflict()), (26.0, failed), (27.5, create_conflict())];
        assert_eq!(run_steps(steps).1, [Some(50), Some(50), None]);
    }

    #[test]
    fn deadline_spares_a_late_challenger_and_one_that_held_nothing() {
        let mut challengers = Challengers::default();
        challengers.renew(create_address(1), create_claim(HELD_HEIGHTS.end), 1000.0);
        update(&mut challengers, 0.0);
        challengers.renew(create_address(2), create_claim(20), 1000.0);
        update(&mut challengers, 10.0);
        update(&mut challengers, HOLD_DURATION);
        challengers.handle_deadline();
        update(&mut challengers, 25.0);
        let times = [1, 2].map(|port| challengers.get_used_time(create_address(port)));
        assert_eq!(times, [Some(25.0), Some(15.0)]);
        assert_eq!(Vec::from_iter(challengers.iter_protected()), [(create_address(2), PeerId(20))]);
    }
}
