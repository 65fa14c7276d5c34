//! The fleet's one failure detector. It compares what members deliver with what the link carries,
//! so no statement or announcement affects it.
//!
//! A node in *fallback* imports whether or not it is elected, and from any peer. It relays what it
//! gets, so a few such nodes supply a site whose importers have all failed.

use crate::meter::Seconds;

/// Members are failing below this part of the link's rate, unless imports explain that: the node
/// receives the following part in all, and they are not [silent](MAX_SILENT_FRACTION).
const MIN_SUPPLY_FRACTION: f64 = 0.25;
pub(super) const MIN_BUSY_FRACTION: f64 = 0.5;
/// After the start-up, a node that stays below this part of the link's rate tries a fallback too. One
/// node in fallback supplies more than the former part, but cannot fill the links of a site.
pub(super) const MIN_STEADY_FRACTION: f64 = 0.7;
/// A fallback goes on while members deliver less than this part of the download rate. Its transfers can
/// take most of a lossy link from them, so otherwise only its end shows what they supply.
const MAX_SILENT_FRACTION: f64 = 0.05;
/// One that they did not start by failing goes on until they deliver this part.
const RECOVERED_SUPPLY_FRACTION: f64 = 0.6;
/// It also ends unless it raises the download rate by this factor.
const MIN_GAIN: f64 = 1.25;
/// A node resumes a fallback if members then supply less than this part of the rate that it ended
/// with. That must gain the following factor.
const RESUMPTION_FRACTION: f64 = 0.88;
const MIN_RESUMPTION_GAIN: f64 = 1.1;
/// A fallback that starts within this many hops of a useful one lasts longer, up to the following hops.
const MAX_PAUSE_HOP_COUNT: f64 = 30.0;
const MAX_FALLBACK_HOP_COUNT: f64 = 300.0;
/// The following are multiples of [`Observation::hop_time`]. The first node of a site falls back
/// after this long, and twice as many do with each further hop.
const TIMEOUT_HOP_COUNT: f64 = 3.0;
const MIN_FALLBACK_HOP_COUNT: f64 = 3.0;
/// Slow members look like a full link, so each node tries a fallback without a cause: first after
/// this long plus the square of its turn over the divisor, and then at an interval that grows with
/// the site.
const FIRST_TRIAL_HOP_COUNT: f64 = 12.0;
const TURN_DIVISOR: f64 = 8.0;
const TRIAL_HOP_COUNT_PER_MEMBER: f64 = 40.0;
/// The first trial also waits for the start-up, which is longer in a large site. Until then every
/// trial shows a gain, and takes the sources from the importers.
const FIRST_TRIAL_HOP_COUNT_PER_MEMBER: f64 = 2.0;
const MAX_STARTUP_HOP_COUNT: f64 = 48.0;

/// What the node has measured. Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub(super) link_rate: f64,
    pub(super) download_rate: f64,
    /// The rate from members, over the part of the chain that the node leaves to them.
    pub(super) supply_rate: f64,
    /// Whether the runs that it has yet to request would fill the link for several hops.
    pub(super) has_backlog: bool,
    /// Whether the site holds enough of those runs. A rate below the link's is then the fault of full or
    /// lossy links between members, which a few more copies do not mend.
    pub(super) has_offers: bool,
    /// Time for one request to be answered and announced.
    pub(super) hop_time: Seconds,
    /// The members of the site, and about how many of them act before this node.
    pub(super) member_count: f64,
    pub(super) turn: f64,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    hop_count: f64,
    /// The download rate that it must exceed.
    min_rate: f64,
    /// Whether it is limited to one request at a time, because it has shown no gain yet.
    is_trial: bool,
}

#[derive(Debug, Default)]
pub(super) struct Fallback {
    attempt: Option<Attempt>,
    is_failing: bool,
    /// The hops for which members have supplied too little, and those since the last attempt.
    failing_hop_count: f64,
    idle_hop_count: f64,
    /// The download rate with which the last attempt ended if it was of use, else 0.
    last_rate: Option<f64>,
    /// The hops that the next attempt lasts beyond the minimum, if it is of use.
    extra_hop_count: f64,
}

impl Fallback {
    /// A node that `is_downloading` by itself goes on until members supply it.
    pub(super) fn new(is_downloading: bool) -> Self {
        let attempt = Attempt { hop_count: 0.0, min_rate: 0.0, is_trial: false };
        Self { attempt: is_downloading.then_some(attempt), ..Self::default() }
    }

    pub(super) fn is_active(&self) -> bool {
        self.attempt.is_some()
    }

    /// Whether it is active, and more than a trial.
    pub(super) fn is_confirmed(&self) -> bool {
        self.attempt.is_some_and(|attempt| !attempt.is_trial)
    }

    /// Whether it is active, and members deliver next to nothing.
    pub(super) fn is_unsupplied(&self) -> bool {
        self.is_active() && self.is_failing
    }

    /// Accounts for `elapsed` time in which the node had runs to request.
    pub(super) fn update(&mut self, elapsed: Seconds, observation: Observation) {
        let hop_count = elapsed / observation.hop_time;
        let Observation { link_rate, download_rate, supply_rate, .. } = observation;
        self.is_failing = supply_rate < MIN_SUPPLY_FRACTION * link_rate
            && (download_rate < MIN_BUSY_FRACTION * link_rate
                || supply_rate < MAX_SILENT_FRACTION * download_rate);
        self.attempt = match self.attempt {
            Some(attempt) => self.continue_attempt(attempt, hop_count, observation),
            None => self.start_attempt(hop_count, observation),
        };
    }

    fn continue_attempt(
        &mut self,
        mut attempt: Attempt,
        elapsed_hop_count: f64,
        Observation { link_rate, download_rate, supply_rate, .. }: Observation,
    ) -> Option<Attempt> {
        let is_useful = self.is_failing || download_rate > attempt.min_rate;
        attempt.hop_count += elapsed_hop_count;
        attempt.is_trial &= !is_useful;
        let must_gain = attempt.min_rate > 0.0;
        let is_recovered = !self.is_failing
            && (!must_gain || supply_rate > RECOVERED_SUPPLY_FRACTION * download_rate)
            && attempt.hop_count > MIN_FALLBACK_HOP_COUNT + self.extra_hop_count;
        if attempt.hop_count <= MIN_FALLBACK_HOP_COUNT || (is_useful && !is_recovered) {
            return Some(attempt);
        }
        let extra_hop_count = (4.0 * attempt.hop_count).min(MAX_FALLBACK_HOP_COUNT);
        *self = Self {
            last_rate: Some(if is_useful { download_rate.max(link_rate) } else { 0.0 }),
            extra_hop_count: if is_useful { extra_hop_count } else { 0.0 },
            ..Self::default()
        };
        None
    }

    fn start_attempt(
        &mut self,
        elapsed_hop_count: f64,
        observation: Observation,
    ) -> Option<Attempt> {
        let Observation { link_rate, download_rate, member_count, turn, .. } = observation;
        let startup_hop_count =
            (FIRST_TRIAL_HOP_COUNT_PER_MEMBER * member_count).min(MAX_STARTUP_HOP_COUNT);
        let is_idling = observation.has_backlog
            && self.idle_hop_count > FIRST_TRIAL_HOP_COUNT + startup_hop_count / 2.0
            && download_rate < MIN_STEADY_FRACTION * link_rate;
        let has_slowed = is_idling
            || download_rate < RESUMPTION_FRACTION * self.last_rate.unwrap_or(0.0).min(link_rate);
        let sign =
            if self.is_failing || (has_slowed && !observation.has_offers) { 1.0 } else { -1.0 };
        self.failing_hop_count = (self.failing_hop_count + sign * elapsed_hop_count).max(0.0);
        self.idle_hop_count += elapsed_hop_count;
        let trial_hop_count = match self.last_rate {
            Some(_) => TRIAL_HOP_COUNT_PER_MEMBER * member_count,
            None => startup_hop_count + turn * turn / TURN_DIVISOR,
        };
        let (min_rate, is_trial) =
            if self.failing_hop_count > TIMEOUT_HOP_COUNT + (1.0 + turn).log2() {
                (if self.is_failing { 0.0 } else { MIN_RESUMPTION_GAIN * download_rate }, false)
            } else if self.idle_hop_count > FIRST_TRIAL_HOP_COUNT + trial_hop_count {
                (MIN_GAIN * link_rate, true)
            } else {
                return None;
            };
        if self.idle_hop_count > MAX_PAUSE_HOP_COUNT {
            self.extra_hop_count = 0.0;
        }
        Some(Attempt { hop_count: 0.0, min_rate, is_trial })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for `hop_count` hops on a link of 100, and returns those spent in fallback. Members
    /// supply `supply_rate`, and a fallback downloads at `fallback_rate`.
    fn count_active_hops(
        fallback: &mut Fallback,
        hop_count: usize,
        (supply_rate, fallback_rate, turn): (f64, f64, f64),
    ) -> usize {
        let is_active = |_: &usize| {
            let download_rate = if fallback.is_active() { fallback_rate } else { supply_rate };
            let observation = Observation {
                link_rate: 100.0,
                download_rate,
                supply_rate,
                has_backlog: true,
                has_offers: false,
                hop_time: 1.0,
                member_count: 60.0,
                turn,
            };
            fallback.update(1.0, observation);
            fallback.is_active()
        };
        (0..hop_count).filter(is_active).count()
    }

    #[test]
    fn unsupplied_members_fall_back_in_turns_and_stop_once_supplied() {
        let counts = [0.0, 3.0, 63.0].map(|turn| {
            let mut fallback = Fallback::default();
            let count = count_active_hops(&mut fallback, 10, (0.0, 100.0, turn));
            count_active_hops(&mut fallback, 5, (100.0, 100.0, turn));
            (count, fallback.is_active())
        });
        assert_eq!(counts, [(7, false), (5, false), (1, false)]);
    }

    #[test]
    fn half_supplied_node_falls_back_before_its_first_trial() {
        let counts = [50.0, 90.0].map(|supply_rate| {
            count_active_hops(&mut Fallback::default(), 55, (supply_rate, 100.0, 3.0))
        });
        assert!(counts[0] > 10 && counts[1] == 0, "{counts:?}");
    }

    #[test]
    fn fallback_is_resumed_only_while_it_raises_the_rate() {
        let [useless, useful] = [70.0, 100.0]
            .map(|rate| count_active_hops(&mut Fallback::new(true), 1000, (70.0, rate, 0.0)));
        assert!(useless < 10 && useful > 970, "{useless} and {useful} hops");
    }
}
