//! Finds the importers whose stripes do not arrive.

use std::collections::BTreeMap;

use super::election::Election;
use super::horizon::Stripe;
use crate::meter::Seconds;
use crate::wire::{MAX_RUN_BYTES, SourceAccess};

/// An importer may deliver nothing for this long, plus the time for a short run at the following
/// part of the link's rate.
const IMPORT_TIMEOUT: Seconds = 2.5;
const MIN_RATE_FRACTION: f64 = 0.05;
/// An importer may keep the head run waiting for this multiple of its share of the time, plus
/// [`IMPORT_TIMEOUT`].
const MAX_HEAD_WAIT_RATIO: f64 = 1.3;
/// Fewer deliveries may be another node's probes of the importer's stripes.
const MIN_DELIVERY_COUNT: u32 = 8;
/// A longer wait for importers without a delivery suggests invented ids. It is forgotten at the
/// following rate.
const MAX_UNPROVEN_WAIT: Seconds = 7.0;
const WAIT_DECAY_RATE: f64 = 0.1;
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
pub(super) struct ImportTimers {
    backlogs: BTreeMap<u64, Backlog>,
    /// For each importer, the updates in which its stripes advanced, and the time since the last.
    deliveries: BTreeMap<u64, (u32, Seconds)>,
    /// The recent time for which the head run has waited for importers without a delivery.
    unproven_wait: Seconds,
    /// For each importer, the time for which the head run has waited for it beyond its share.
    head_waits: BTreeMap<u64, Seconds>,
}

impl ImportTimers {
    /// Charges `elapsed` to the importer of `head` while the site waits for that stripe, and returns
    /// it once it is too slow. Unlike the timers, this does not rest on anybody's announcements.
    pub(super) fn charge_head_wait(
        &mut self,
        elapsed: Seconds,
        link_rate: f64,
        importer_count: usize,
        head: Option<&Stripe>,
    ) -> Option<u64> {
        self.head_waits.retain(|_, wait| {
            *wait -= elapsed * MAX_HEAD_WAIT_RATIO / importer_count as f64;
            *wait > 0.0
        });
        let head = head.filter(|stripe| !stripe.holders.is_in_site)?;
        let wait = self.head_waits.entry(head.importer?).or_default();
        // A long body is slow from any importer.
        *wait += elapsed / (1.0 + 2.0 * head.length / link_rate);
        (*wait > IMPORT_TIMEOUT)
            .then(|| self.head_waits.remove(&head.importer?).and(head.importer))?
    }

    /// Returns whether the wait for unproven importers has exceeded its limit, and if so resets it.
    pub(super) fn poll_unproven_timeout(&mut self) -> bool {
        let is_exceeded = self.unproven_wait > MAX_UNPROVEN_WAIT;
        self.unproven_wait = if is_exceeded { 0.0 } else { self.unproven_wait };
        is_exceeded
    }

    pub(super) fn has_delivered(&self, id: u64) -> bool {
        self.deliveries.get(&id).is_some_and(|(count, _)| *count >= MIN_DELIVERY_COUNT)
    }

    /// Whether the importer has delivered, and is not late now.
    pub(super) fn is_delivering(&self, id: u64) -> bool {
        self.has_delivered(id)
            && self.backlogs.get(&id).is_none_or(|it| it.waited < IMPORT_TIMEOUT / 2.0)
    }

    /// Adds `elapsed` to the timers, and returns the importers that timed out. A timer runs only
    /// while others show that an import is possible, or while all are silent although this node
    /// `has_source`. So slow sources suspend nobody.
    pub(super) fn advance<'s>(
        &mut self,
        elapsed: Seconds,
        (link_rate, mean_length): (f64, f64),
        (election, has_source): (&Election, bool),
        stripes: impl Iterator<Item = &'s Stripe>,
    ) -> Vec<u64> {
        let mut stripes = stripes.peekable();
        let head =
            stripes.peek().copied().filter(|it| it.distance <= 0.0 && !it.holders.is_in_site);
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
            (election.iter_importers().count(), MIN_RATE_FRACTION * link_rate);
        let has_site_source = election.get_access() != Some(SourceAccess::ThroughOtherSites);
        let count_delivery = |id| {
            let (count, silence) = self.deliveries.get(&id).copied().unwrap_or((0, f64::MAX));
            let bytes = backlogs.get(&id).map_or(0.0, |(backlog, _)| backlog.bytes);
            // A change of the importers moves stripes between backlogs.
            let is_stable = self.deliveries.len() == importer_count
                && election.iter_importers().all(|id| self.deliveries.contains_key(&id));
            match is_stable && self.backlogs.get(&id).is_some_and(|previous| previous.bytes > bytes)
            {
                true => (id, (count.saturating_add(1), 0.0)),
                false => (id, (count, silence + elapsed)),
            }
        };
        self.deliveries = election.iter_importers().map(count_delivery).collect();
        let are_all_silent =
            has_source && self.deliveries.values().all(|(_, silence)| *silence > MIN_LEAD);
        let is_waiting = head.is_some_and(|head| {
            (has_source || head.holders.is_in_other_site || election.has_remote_origin())
                && head
                    .importer
                    .is_some_and(|id| id != election.own_id() && !self.has_delivered(id))
        });
        self.unproven_wait = (self.unproven_wait
            + elapsed * if is_waiting { 1.0 } else { -WAIT_DECAY_RATE })
        .max(0.0);
        let advance_timer = |(&id, &(mut backlog, is_in_other_site)): (&u64, &(Backlog, bool))| {
            let previous = self.backlogs.get(&id).unwrap_or(&backlog);
            let max_distance = backlog.distance + MIN_LEAD * link_rate;
            let level_count =
                backlogs.values().filter(|(it, _)| it.distance < max_distance).count();
            let is_head_stuck = backlog.distance <= 0.0 && backlog.first == previous.first;
            if is_head_stuck || backlog.bytes >= previous.bytes {
                backlog.waited = previous.waited;
            }
            if (has_site_source && level_count < importer_count)
                || are_all_silent
                || is_in_other_site
            {
                backlog.waited += elapsed;
            }
            (id, backlog)
        };
        self.backlogs = backlogs
            .iter()
            .filter(|(id, _)| **id != election.own_id())
            .map(advance_timer)
            .collect();
        let timeout = IMPORT_TIMEOUT + mean_length.min(MAX_RUN_BYTES as f64) / min_rate;
        self.backlogs.iter().filter(|(_, it)| it.waited > timeout).map(|(id, _)| *id).collect()
    }
}
