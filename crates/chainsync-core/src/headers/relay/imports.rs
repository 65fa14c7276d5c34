//! Decides which segments this node fetches from outside its site.
//!
//! An importer fetches its own. Any member takes over one that is late, and a member that keeps doing
//! so *volunteers* for a random part of all, because the importers may be false. Slow sources delay
//! every importer alike, and further requests would only slow them, so they postpone all of that.

use rand::seq::SliceRandom;

use super::window::{Role, Slot, Window};
use super::{Download, Neighbor, Relay, SLOW_IMPORT_TIME};
use crate::PeerId;
use crate::bodies::election::compute_weight;
use crate::meter::Seconds;
use crate::wire::SourceAccess;

/// A new importer waits the first time for candidates with lower ids, or the second if it knows none.
const ELECTION_TIMES: (Seconds, Seconds) = (0.2, 0.8);
/// A segment that no member of the site offers is taken over once it is in the nearest part of the
/// window, and has been in the window for a time: by the other importers in the order of their ranks,
/// and by the other members in a random order.
const IMPORTER_TAKEOVER: Takeover = Takeover { part: 0.4, ages: (3.5, 9.0) };
const MEMBER_TAKEOVER: Takeover = Takeover { part: 0.2, ages: (4.0, 30.0) };
/// At the start an importer may ask one liar after another, so the others take over the first segment sooner.
const HEAD_TAKEOVER: Takeover = Takeover { part: 1.0, ages: (0.3, 7.5) };
/// Once the commits have waited this long for headers, every member takes over sooner.
const URGENT_WAIT: Seconds = 4.0;
const URGENT_TAKEOVER: Takeover = Takeover { part: 1.0, ages: (3.5, 9.0) };
/// A member volunteers while it takes over this many segments a second, for those of the following
/// age in the following part of the window. That age is far below the window's time, so false importers cannot keep a site at a low rate.
const VOLUNTEER_RATE: f64 = 0.35;
const VOLUNTEER_AGE: Seconds = 0.5;
const VOLUNTEER_PART: f64 = 0.7;
/// A takeover for which the commits have waited counts as this many.
const URGENT_WEIGHT: f64 = 3.0;
/// While imports are slow, only this many segments are imported. Takeovers then wait until the
/// commits do, and for ages that are up to the following factor higher.
const SLOW_IMPORT_COUNT: usize = 4;
const MAX_SLOWDOWN: f64 = 8.0;

#[derive(Debug)]
struct Takeover {
    part: f64,
    ages: (Seconds, Seconds),
}

impl Takeover {
    /// `position` in the window and `rank` are from 0 to 1.
    fn is_due(&self, position: f64, age: Seconds, rank: f64) -> bool {
        position < self.part && age >= self.ages.0 + rank * (self.ages.1 - self.ages.0)
    }
}

/// Why a segment is imported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Own,
    Takeover,
    Volunteer,
}

impl Download {
    fn is_urgent(&self, now: Seconds) -> bool {
        now - self.waiting_since > URGENT_WAIT
    }
}

impl Relay {
    /// Returns the factor by which slow imports postpone takeovers.
    pub(super) fn compute_slowdown(&self) -> f64 {
        (self.import_time / SLOW_IMPORT_TIME).powi(2).clamp(1.0, MAX_SLOWDOWN)
    }

    /// Stands as an importer if a peer outside the cohort offers a segment.
    pub(super) fn update_election(&mut self, now: Seconds, window: &Window) {
        let roles = window.slots.iter().flat_map(|slot| &slot.holders).map(|(_, role)| role);
        let accesses = roles.filter_map(|role| match role {
            Role::LocalRelay => None,
            Role::RemoteRelay => Some(SourceAccess::ThroughOtherSites),
            Role::LocalSource | Role::RemoteSource => Some(SourceAccess::InOwnSite),
        });
        self.election.update(now, accesses.min(), 0);
        let Some(download) = &mut self.download else { return };
        let is_elected = self.has_partner && self.election.is_elected();
        download.elected_at = is_elected.then(|| download.elected_at.unwrap_or(now));
        download.entry_times = download.entry_times.split_off(&window.slots[0].index);
        for slot in &window.slots {
            download.entry_times.entry(slot.index).or_insert(now);
        }
    }

    fn find_cause(
        &self,
        now: Seconds,
        download: &Download,
        window: &Window,
        slot: &Slot,
    ) -> Option<Cause> {
        let is_arriving = |(id, role): &(PeerId, Role)| {
            *role == Role::LocalRelay && self.neighbors.get(id).is_some_and(Neighbor::is_working)
        };
        let slowdown = self.compute_slowdown();
        let offset = (slot.index - window.slots[0].index) as usize;
        if slowdown > 1.0 && offset >= SLOW_IMPORT_COUNT {
            return None;
        }
        let has_rivals = self.election.iter_importers().nth(1).is_some();
        let election_time = if has_rivals { ELECTION_TIMES.0 } else { ELECTION_TIMES.1 };
        let is_importer = download.elected_at.is_some_and(|at| now - at >= election_time);
        let (takeover, rank) = match is_importer {
            true => (IMPORTER_TAKEOVER, self.election.find_rank(slot.index)),
            false => {
                (MEMBER_TAKEOVER, compute_weight(self.seed, slot.index) as f64 / u64::MAX as f64)
            }
        };
        let age = (now - download.entry_times[&slot.index]) / slowdown;
        let is_urgent = download.is_urgent(now);
        let takeover = if is_urgent { URGENT_TAKEOVER } else { takeover };
        let is_head = is_importer && offset == 0 && now - download.started_at < URGENT_WAIT;
        let takeover = if is_head { HEAD_TAKEOVER } else { takeover };
        let is_volunteer =
            self.has_fast_source && self.takeover_meter.get_rate(now) > VOLUNTEER_RATE;
        // The importers fetch for the site's usual height, so a node that is ahead waits for them.
        let front_index = if is_urgent { window.slots[0].index } else { window.cohort_index };
        let position = (slot.index - front_index) as f64 / window.slots.len() as f64;
        if is_importer && rank == 0.0 {
            Some(Cause::Own)
        } else if slot.holders.iter().any(is_arriving) || (slowdown > 1.0 && !is_urgent) {
            None
        } else if takeover.is_due(position, age, rank) {
            Some(Cause::Takeover)
        } else {
            (is_volunteer && age >= VOLUNTEER_AGE && position < VOLUNTEER_PART)
                .then_some(Cause::Volunteer)
        }
    }

    pub(super) fn record_import(&mut self, now: Seconds, cause: Cause) {
        let is_urgent = self.download.as_ref().is_some_and(|it| it.is_urgent(now));
        if cause == Cause::Takeover {
            self.takeover_meter.add(now, if is_urgent { URGENT_WEIGHT } else { 1.0 });
        }
    }

    /// Returns those of the `missing` slots that this node imports, in order.
    pub(super) fn list_imports<'a>(
        &mut self,
        now: Seconds,
        window: &Window,
        missing: &[&'a Slot],
    ) -> Vec<(&'a Slot, Cause)> {
        let Some(download) = &self.download else { return Vec::new() };
        let find_cause =
            |slot: &&'a Slot| Some((*slot, self.find_cause(now, download, window, slot)?));
        let mut imports = Vec::from_iter(missing.iter().filter_map(find_cause));
        // Members that take over at the same time must choose different segments, after the next.
        imports.shuffle(&mut self.rng);
        imports.sort_by_key(|(slot, cause)| match cause {
            _ if slot.index == window.slots[0].index => (Cause::Own, 0),
            Cause::Own => (Cause::Own, slot.index),
            _ => (*cause, 0),
        });
        imports
    }
}
