//! The fleet's one failure detector. It compares what members deliver with what the link carries,
//! so no statement or announcement affects it.
//!
//! A node in *fallback* imports whether or not it is elected, and from any peer. It relays what it
//! gets, so a few such nodes supply a site whose importers have all failed.

use crate::meter::Seconds;

/// Members are failing below this part of the link's rate.
const MIN_SUPPLY_FRACTION: f64 = 0.25;
/// A fallback ends once members deliver this part of the download rate.
const RECOVERED_SUPPLY_FRACTION: f64 = 0.6;
/// It also ends unless it raises the download rate by this factor.
const MIN_GAIN: f64 = 1.25;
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

/// What the node has measured. Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub(super) link_rate: f64,
    pub(super) download_rate: f64,
    /// The rate from members, over the part of the chain that the node leaves to them.
    pub(super) supply_rate: f64,
    /// Time for one request to be answered and announced.
    pub(super) hop_time: Seconds,
    /// The members of the site, and about how many of them act before this node.
    pub(super) member_count: f64,
    pub(super) turn: f64,
}

#[derive(Debug, Default)]
pub(super) struct Fallback {
    /// The hops since the fallback began, and the download rate that it must exceed.
    active: Option<(f64, f64)>,
    /// The hops for which members have been failing, and those since the last fallback.
    failing_hop_count: f64,
    idle_hop_count: f64,
    has_tried: bool,
    is_failing: bool,
    has_gain: bool,
}

impl Fallback {
    /// A node that `is_downloading` by itself goes on until members supply it.
    pub(super) fn new(is_downloading: bool) -> Self {
        Self { active: is_downloading.then_some((0.0, 0.0)), ..Self::default() }
    }

    pub(super) fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Whether it is active, and members deliver next to nothing.
    pub(super) fn is_unsupplied(&self) -> bool {
        self.is_active() && self.is_failing
    }

    /// Whether it is active, and more than a trial of one request at a time.
    pub(super) fn is_confirmed(&self) -> bool {
        self.is_active() && (self.is_failing || self.has_gain)
    }

    /// Accounts for `elapsed` time in which the node had runs to request.
    pub(super) fn update(&mut self, elapsed: Seconds, observation: Observation) {
        let Observation { link_rate, download_rate, supply_rate, turn, .. } = observation;
        let elapsed_hop_count = elapsed / observation.hop_time;
        let is_failing = supply_rate < MIN_SUPPLY_FRACTION * link_rate;
        self.is_failing = is_failing;
        if let Some((hop_count, min_rate)) = &mut self.active {
            *hop_count += elapsed_hop_count;
            self.has_gain = download_rate > *min_rate;
            let is_useless = supply_rate > RECOVERED_SUPPLY_FRACTION * download_rate
                || !(is_failing || self.has_gain);
            if is_useless && *hop_count > MIN_FALLBACK_HOP_COUNT {
                *self = Self { has_tried: true, ..Self::default() };
            }
            return;
        }
        self.idle_hop_count += elapsed_hop_count;
        let change = if is_failing { elapsed_hop_count } else { -elapsed_hop_count };
        self.failing_hop_count = (self.failing_hop_count + change).max(0.0);
        let trial_hop_count = FIRST_TRIAL_HOP_COUNT
            + match self.has_tried {
                true => TRIAL_HOP_COUNT_PER_MEMBER * observation.member_count,
                false => turn * turn / TURN_DIVISOR,
            };
        if self.failing_hop_count > TIMEOUT_HOP_COUNT + (1.0 + turn).log2() {
            self.active = Some((0.0, 0.0));
        } else if self.idle_hop_count > trial_hop_count {
            self.active = Some((0.0, MIN_GAIN * link_rate));
        }
    }
}
