//! Chooses the sources that get a first request. See `journal/fleet-copies.md`.
//!
//! A node probes only until its working sources cover what it imports, however many it lists. The
//! probes grow by a factor in each round, so that slow and lying sources cost a total time and not one each.

use rand::seq::SliceRandom;

use super::horizon::Stripe;
use super::{Distribution, Role};
use crate::PeerId;
use crate::bodies::pass::Pass;
use crate::bodies::ranked::compute_request_load;
use crate::meter::Seconds;

/// The probes of the first round, and the fewest working sources that end the probing.
pub(super) const MIN_SOURCE_COUNT: usize = 3;
/// So many finished probes allow one more at a time.
const GROWTH_DIVISOR: usize = 2;
/// A probe that is still arriving after this many hops counts as finished.
const PROBE_HOP_COUNT: f64 = 4.0;
/// The site does not wait for a probe of a stripe that is due after this time.
const PROBE_LEAD: Seconds = 2.0;
/// The link may be faster than it has shown, so the sources must reach this multiple of their part.
const RATE_MARGIN: f64 = 1.5;
/// On a full link every rate is low. A source then covers this many requests.
const SOURCE_REQUEST_COUNT: f64 = 2.0;

impl Distribution {
    /// Draws the sources that may be probed until the next call. They have at most `max_role`, and
    /// are needed until the working ones cover `link_share`.
    pub(super) fn select_probes(&mut self, pass: &Pass, max_role: Role, link_share: f64) {
        self.probed_ids.clear();
        self.has_working_source = self
            .neighbors
            .iter()
            .any(|(_, it)| it.role.is_source() && it.is_working && it.holds_head);
        // Remote sources are no reason to leave one of the site untried.
        for role in [Role::LocalSource, Role::RemoteSource] {
            if role <= max_role && !self.is_yielding() && self.lacks_sources(pass, role, link_share)
            {
                let ids = self.draw_probes(pass, role);
                self.probed_ids.extend(ids);
            }
        }
    }

    /// Whether a source of `role` may be probed with `stripe`. The site must not wait for a probe, so
    /// the first ones import a stripe twice. Later ones take distant stripes that this node imports anyway.
    pub(super) fn is_probe_stripe(&self, stripe: &Stripe, role: Role) -> bool {
        if self.has_working_source {
            role <= self.find_max_role(stripe)
                && stripe.distance > PROBE_LEAD * self.link_rate.latest_value()
        } else {
            !stripe.is_own() || stripe.holders.import_role.is_none()
        }
    }

    /// Whether the working sources of at most `max_role` are too few, or cover less than `link_share`.
    fn lacks_sources(&self, pass: &Pass, max_role: Role, link_share: f64) -> bool {
        let sources = self.neighbors.iter().filter(|(_, it)| {
            it.role.is_source() && it.role <= max_role && it.is_working && it.holds_head
        });
        let shares = Vec::from_iter(sources.map(|(id, _)| {
            let rate = pass.get_peer(id).0.link().get_rate();
            (rate / RATE_MARGIN / self.link_rate.latest_value())
                .max(SOURCE_REQUEST_COUNT * compute_request_load(pass, id))
        }));
        shares.len() < MIN_SOURCE_COUNT || shares.iter().sum::<f64>() < link_share
    }

    /// Returns as many untried sources of `role` as the current round allows. A node that members do
    /// not supply also gets those that have failed.
    fn draw_probes(&mut self, pass: &Pass, role: Role) -> Vec<PeerId> {
        let pending_since = pass.now() - PROBE_HOP_COUNT * self.estimate_hop_time();
        let (mut untried_ids, mut failed_ids) = (Vec::new(), Vec::new());
        let (mut pending_count, mut working_count) = (0, 0);
        for (id, neighbor) in self.neighbors.iter().filter(|(_, it)| it.role == role) {
            match pass.get_peer(id).1.requested_at {
                None => untried_ids.push(id),
                Some(_) if neighbor.is_working => working_count += 1,
                Some(at) if at > pending_since && pass.is_sending(id) => pending_count += 1,
                Some(_) => failed_ids.push(id),
            }
        }
        let max_count = MIN_SOURCE_COUNT + (working_count + failed_ids.len()) / GROWTH_DIVISOR;
        // Each call draws again, so a source that takes no request keeps no other from its probe.
        untried_ids.shuffle(&mut self.rng);
        untried_ids.truncate(max_count.saturating_sub(pending_count));
        if self.fallback.is_unsupplied() {
            untried_ids.extend(failed_ids);
        }
        untried_ids
    }
}
