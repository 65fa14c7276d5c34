//! Finds the importers whose stripes do not arrive.

use std::collections::BTreeMap;

use super::election::Election;
use super::horizon::Stripe;
use crate::meter::Seconds;
use crate::wire::{MAX_RUN_BYTES, SourceAccess};

/// An importer may deliver nothing for this long, plus the time for a typical run at its minimum rate.
const IMPORT_TIMEOUT: Seconds = 2.0;
/// While the site waits for it alone, an importer must sustain this part of the link's rate.
const MIN_RATE_FRACTION: f64 = 1.0 / 32.0;
/// An importer is ahead of another if its next stripe is this much later.
const MIN_LEAD: Seconds = 1.0;

/// The stripes of one importer that are not arriving.
#[derive(Clone, Copy, Debug, Default)]
struct Backlog {
    /// The distance of the first, and its last height and missing bytes.
    distance: f64,
    first: (u64, f64),
    bytes: f64,
    waited: Seconds,
}

#[derive(Debug, Default)]
pub(super) struct ImportTimers(BTreeMap<u64, Backlog>);

impl ImportTimers {
    /// Adds `elapsed` to the timers, and returns the importers that timed out. A timer runs only
    /// while others show that an import is possible, so slow sources suspend nobody.
    pub(super) fn advance<'s>(
        &mut self,
        elapsed: Seconds,
        (link_rate, mean_length): (f64, f64),
        election: &Election,
        stripes: impl Iterator<Item = &'s Stripe>,
    ) -> Vec<u64> {
        let mut backlogs = BTreeMap::<_, (Backlog, bool)>::new();
        for stripe in stripes.filter(|stripe| !stripe.holders.is_arriving) {
            let Some(id) = stripe.importer else { continue };
            let first = Backlog {
                distance: stripe.distance,
                first: (stripe.last_height(), stripe.length),
                ..Backlog::default()
            };
            backlogs.entry(id).or_insert((first, stripe.holders.is_in_other_site)).0.bytes +=
                stripe.length;
        }
        let (importer_count, min_rate) =
            (election.iter_importers().len(), MIN_RATE_FRACTION * link_rate);
        let has_source = election.get_access() != Some(SourceAccess::ThroughOtherSites);
        let advance_timer = |(&id, &(mut backlog, is_in_other_site)): (&u64, &(Backlog, bool))| {
            let previous = self.0.get(&id).unwrap_or(&backlog);
            let max_distance = backlog.distance + MIN_LEAD * link_rate;
            let level_count =
                backlogs.values().filter(|(it, _)| it.distance < max_distance).count();
            let is_awaited_alone = backlog.distance <= 0.0 && 2 * backlogs.len() <= importer_count;
            backlog.waited = match previous.bytes - backlog.bytes {
                ..=0.0 => previous.waited,
                _ if backlog.distance <= 0.0 && backlog.first == previous.first => previous.waited,
                delivered if is_awaited_alone => (previous.waited - delivered / min_rate).max(0.0),
                _ => 0.0,
            };
            if (has_source && level_count < importer_count) || is_in_other_site {
                backlog.waited += elapsed;
            }
            (id, backlog)
        };
        self.0 = backlogs
            .iter()
            .filter(|(id, _)| **id != election.own_id())
            .map(advance_timer)
            .collect();
        let timeout = IMPORT_TIMEOUT + mean_length.min(MAX_RUN_BYTES as f64) / min_rate;
        self.0.iter().filter(|(_, it)| it.waited > timeout).map(|(id, _)| *id).collect()
    }
}
