//! Decides which nodes of a site import, and which of them imports each stripe.
//!
//! Every node that can import volunteers under a random id. Neighbors pass on the lowest ids that
//! they know, so a site agrees on them within a few round trips whatever its size. The first
//! [`IMPORTER_COUNT`] are the importers, and rendezvous hashing divides the stripes between them.
//! Nothing here is trusted: an importer whose stripes do not arrive is suspended.

use std::collections::BTreeMap;

use crate::meter::Seconds;
use crate::wire::{Importer, MAX_IMPORTER_COUNT, MAX_RUN_COUNT, SourceAccess};

/// More importers share the sources, so each body enters later. Fewer need faster uplinks, because
/// each must send its part of the chain at least once.
pub(super) const IMPORTER_COUNT: usize = 8;
/// A volunteer is forgotten once its last statement is this old.
const VOLUNTEER_TIMEOUT: Seconds = 2.5;
/// Added to the age on each hop, so that a statement cannot circulate forever.
const HOP_AGE: Seconds = 0.05;
/// Volunteers of other sites that are remembered.
const MAX_REMOTE_COUNT: usize = 128;
/// A suspension lasts this long, and doubles with each repetition.
const SUSPENSION_TIME: Seconds = 10.0;
const MAX_SUSPENSION_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug)]
struct Volunteer {
    access: SourceAccess,
    id: u64,
    stripe_exponent: u8,
    stated_at: Seconds,
}

/// Volunteers by access and then by id.
#[derive(Debug, Default)]
struct Volunteers(Vec<Volunteer>);

impl Volunteers {
    fn insert(&mut self, volunteer: Volunteer, max_count: usize) {
        if self.0.iter().all(|it| it.id != volunteer.id || it.stated_at <= volunteer.stated_at) {
            self.0.retain(|it| it.id != volunteer.id);
            let rank = (volunteer.access, volunteer.id);
            self.0.insert(self.0.partition_point(|it| (it.access, it.id) < rank), volunteer);
            self.0.truncate(max_count);
        }
    }
}

#[derive(Debug)]
pub(super) struct Election {
    own_id: u64,
    local: Volunteers,
    /// The importers of other sites.
    remote: Volunteers,
    /// The end and the length of each id's last suspension.
    suspensions: BTreeMap<u64, (Seconds, Seconds)>,
}

/// The finalizer of SplitMix64. It is part of the protocol, because all nodes must agree on it.
fn compute_weight(id: u64, height: u64) -> u64 {
    let value = id ^ height.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Election {
    pub(super) fn new(own_id: u64) -> Self {
        let (local, remote) = Default::default();
        Self { own_id, local, remote, suspensions: BTreeMap::new() }
    }

    pub(super) fn own_id(&self) -> u64 {
        self.own_id
    }

    /// Forgets old statements, and volunteers if this node has `access`.
    pub(super) fn update(
        &mut self,
        now: Seconds,
        access: Option<SourceAccess>,
        stripe_exponent: u8,
    ) {
        for volunteers in [&mut self.local, &mut self.remote] {
            volunteers.0.retain(|it| now - it.stated_at < VOLUNTEER_TIMEOUT);
        }
        if let Some(access) = access {
            let own = Volunteer { access, id: self.own_id, stripe_exponent, stated_at: now };
            self.local.insert(own, MAX_IMPORTER_COUNT);
        }
    }

    /// Merges the list of a neighbor.
    pub(super) fn merge_list(&mut self, now: Seconds, entries: &[Importer], is_local: bool) {
        for (index, entry) in entries.iter().enumerate() {
            let Importer { access, id, stripe_exponent, age_milliseconds } = *entry;
            let age = f64::from(age_milliseconds) / 1000.0 + HOP_AGE;
            let volunteer = Volunteer { access, id, stripe_exponent, stated_at: now - age };
            if id == self.own_id || age >= VOLUNTEER_TIMEOUT || self.is_suspended(now, id) {
                continue;
            }
            if is_local {
                self.local.insert(volunteer, MAX_IMPORTER_COUNT);
            } else if index < IMPORTER_COUNT && access == entries[0].access {
                self.remote.insert(volunteer, MAX_REMOTE_COUNT);
            }
        }
    }

    /// Returns the list for neighbors. Only this node's own entry has an age of zero.
    pub(super) fn create_list(&self, now: Seconds) -> Vec<Importer> {
        let describe = |&Volunteer { access, id, stripe_exponent, stated_at }: &Volunteer| {
            let age_milliseconds = ((now - stated_at) * 1000.0) as u16;
            Importer { id, access, stripe_exponent, age_milliseconds }
        };
        self.local.0.iter().map(describe).collect()
    }

    pub(super) fn is_suspended(&self, now: Seconds, id: u64) -> bool {
        self.suspensions.get(&id).is_some_and(|(end, _)| now < *end)
    }

    /// Gives the stripes of `id` to the other importers, and its rank to the next volunteer.
    pub(super) fn suspend(&mut self, now: Seconds, id: u64) {
        self.local.0.retain(|it| it.id != id);
        if self.suspensions.len() >= MAX_SUSPENSION_COUNT {
            self.suspensions.pop_last();
        }
        let duration = self.suspensions.get(&id).map_or(SUSPENSION_TIME, |(_, last)| 2.0 * last);
        self.suspensions.insert(id, (now + duration, duration));
    }

    /// The access that the site's importers have.
    pub(super) fn get_access(&self) -> Option<SourceAccess> {
        self.local.0.first().map(|first| first.access)
    }

    /// Whether another site has a source of its own.
    pub(super) fn has_remote_origin(&self) -> bool {
        self.remote.0.first().is_some_and(|it| it.access == SourceAccess::InOwnSite)
    }

    fn get_importers(&self) -> &[Volunteer] {
        let count = self.local.0.partition_point(|it| Some(it.access) == self.get_access());
        &self.local.0[..count.min(IMPORTER_COUNT)]
    }

    pub(super) fn iter_importers(&self) -> impl ExactSizeIterator<Item = u64> {
        self.get_importers().iter().map(|importer| importer.id)
    }

    /// The median of the importers' proposals.
    pub(super) fn find_stripe_exponent(&self) -> Option<u8> {
        let mut exponents: Vec<_> =
            self.get_importers().iter().map(|it| it.stripe_exponent).collect();
        exponents.sort_unstable();
        exponents.get(exponents.len() / 2).map(|median| (MAX_RUN_COUNT.ilog2() as u8).min(*median))
    }

    /// Returns the importer of the stripe that ends at `height`.
    pub(super) fn find_importer(&self, height: u64) -> Option<u64> {
        self.iter_importers().max_by_key(|id| compute_weight(*id, height))
    }

    /// Whether this node, as an importer, fetches the stripe that ends at `height` before those of
    /// the other sites with the same access.
    pub(super) fn is_first_importer(&self, height: u64) -> bool {
        let own_weight = compute_weight(self.own_id, height);
        let mut others = self.remote.0.iter().filter(|it| Some(it.access) == self.get_access());
        others.all(|other| compute_weight(other.id, height) < own_weight)
    }
}
