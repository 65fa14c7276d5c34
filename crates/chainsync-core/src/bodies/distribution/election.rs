//! Decides which nodes of a site import, and which of them imports each stripe.
//!
//! Every node that can import volunteers under a random id. Neighbors pass on the lowest ids that
//! they know, so a site agrees on them within a few round trips whatever its size. A node elects
//! itself while fewer than [`IMPORTER_COUNT`] importers precede it, and rendezvous hashing divides
//! the stripes between those that say that they are elected. So nodes with different views may
//! import a stripe twice, but none is left out.
//!
//! Nothing here is trusted. An importer whose stripes do not arrive is suspended, and after a long
//! wait for such importers, a node accepts only its neighbors' statements about themselves.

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
const SUSPENSION_TIME: Seconds = 40.0;
const MAX_SUSPENSION_COUNT: usize = 1024;
/// The suspension of an importer that has delivered nothing, and of all forwarded statements.
const DISTRUST_TIME: Seconds = 300.0;
/// Volunteers with one kind of access that are remembered.
const MAX_LOCAL_COUNT: usize = MAX_IMPORTER_COUNT / 3;

#[derive(Clone, Copy, Debug)]
struct Volunteer {
    access: SourceAccess,
    id: u64,
    is_elected: bool,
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
            let end = self.0.partition_point(|it| it.access <= volunteer.access);
            if end - self.0.partition_point(|it| it.access < volunteer.access) > max_count {
                self.0.remove(end - 1);
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Election {
    own_id: u64,
    /// This node's own statement, which may rank too low for `local`.
    own: Option<Volunteer>,
    local: Volunteers,
    /// The importers of other sites.
    remote: Volunteers,
    /// The end and the length of each id's last suspension.
    suspensions: BTreeMap<u64, (Seconds, Seconds)>,
    /// Until when forwarded statements are ignored.
    distrusted_until: Seconds,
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
        Self {
            own_id,
            local,
            remote,
            own: None,
            suspensions: BTreeMap::new(),
            distrusted_until: f64::MIN,
        }
    }

    pub(super) fn own_id(&self) -> u64 {
        self.own_id
    }

    /// Forgets old statements, and volunteers if this node has `access`. `is_delivering` says
    /// whether an importer's stripes are arriving.
    pub(super) fn update(
        &mut self,
        now: Seconds,
        (access, stripe_exponent): (Option<SourceAccess>, u8),
        is_delivering: impl Fn(u64) -> bool,
    ) {
        for volunteers in [&mut self.local, &mut self.remote] {
            volunteers.0.retain(|it| now - it.stated_at < VOLUNTEER_TIMEOUT);
        }
        // A node that has lost its access must still withdraw its statement.
        let stated_access = access.unwrap_or(SourceAccess::ThroughOtherSites);
        let (id, others) = (self.own_id, self.local.0.iter());
        let mut others =
            others.filter(|it| it.is_elected && it.id != id && it.access <= stated_access);
        let is_elected = access.is_some()
            && others.clone().filter(|it| it.id < id).count() < IMPORTER_COUNT
            && !others.any(|it| it.access < stated_access && is_delivering(it.id));
        let own =
            Volunteer { access: stated_access, id, is_elected, stripe_exponent, stated_at: now };
        if access.is_some() || self.local.0.iter().any(|it| it.id == id && it.is_elected) {
            self.local.insert(own, MAX_LOCAL_COUNT);
        }
        self.own = access.map(|_| own);
    }

    pub(super) fn is_elected(&self) -> bool {
        self.own.is_some_and(|own| own.is_elected)
    }

    /// Merges the list of a neighbor that volunteers as `sender_id`.
    pub(super) fn merge_list(
        &mut self,
        now: Seconds,
        entries: &[Importer],
        (sender_id, is_local): (Option<u64>, bool),
    ) {
        let accepts_forwarded = now >= self.distrusted_until;
        for &Importer { access, id, is_elected, stripe_exponent, age_milliseconds } in entries {
            let age = f64::from(age_milliseconds) / 1000.0 + HOP_AGE;
            let volunteer =
                Volunteer { access, id, is_elected, stripe_exponent, stated_at: now - age };
            if id == self.own_id || age >= VOLUNTEER_TIMEOUT || self.is_suspended(now, id) {
                continue;
            }
            if !is_local {
                self.remote.insert(volunteer, MAX_REMOTE_COUNT);
            } else if accepts_forwarded || sender_id == Some(id) {
                self.local.insert(volunteer, MAX_LOCAL_COUNT);
            }
        }
    }

    /// Returns the list for neighbors. Only this node's own entry has an age of zero.
    pub(super) fn create_list(&self, now: Seconds) -> Vec<Importer> {
        let describe =
            |&Volunteer { access, id, is_elected, stripe_exponent, stated_at }: &Volunteer| {
                let age_milliseconds = ((now - stated_at) * 1000.0) as u16;
                Importer { id, access, is_elected, stripe_exponent, age_milliseconds }
            };
        self.local.0.iter().map(describe).collect()
    }

    fn is_suspended(&self, now: Seconds, id: u64) -> bool {
        self.suspensions.get(&id).is_some_and(|(end, _)| now < *end)
    }

    /// Gives the stripes of `id` to the other importers, and its rank to the next volunteer.
    pub(super) fn suspend(&mut self, now: Seconds, id: u64, has_delivered: bool) {
        self.local.0.retain(|it| it.id != id);
        if self.suspensions.len() >= MAX_SUSPENSION_COUNT {
            self.suspensions.pop_last();
        }
        let duration = self.suspensions.get(&id).map_or(SUSPENSION_TIME, |(_, last)| 2.0 * last);
        let duration = if has_delivered { duration } else { duration.max(DISTRUST_TIME) };
        self.suspensions.insert(id, (now + duration, duration));
    }

    /// Forgets the volunteers, and for a while accepts only each neighbor's own. Liars can invent
    /// any number of ids, but have only one for each connection.
    pub(super) fn distrust_forwarding(&mut self, now: Seconds) {
        self.local.0.clear();
        self.distrusted_until = now + DISTRUST_TIME;
    }

    /// The best access that a volunteer of this site claims.
    pub(super) fn get_access(&self) -> Option<SourceAccess> {
        self.local.0.first().map(|first| first.access)
    }

    /// Whether another site has a source of its own.
    pub(super) fn has_remote_origin(&self) -> bool {
        self.remote.0.first().is_some_and(|it| it.access == SourceAccess::InOwnSite)
    }

    fn iter_elected(&self) -> impl Iterator<Item = &Volunteer> {
        let others = self.local.0.iter().filter(|it| it.id != self.own_id);
        others.chain(&self.own).filter(|it| it.is_elected)
    }

    pub(super) fn iter_importers(&self) -> impl Iterator<Item = u64> {
        self.iter_elected().map(|importer| importer.id)
    }

    /// The median of the importers' proposals.
    pub(super) fn find_stripe_exponent(&self) -> Option<u8> {
        let mut exponents: Vec<_> = self.iter_elected().map(|it| it.stripe_exponent).collect();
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
        let mut others = self
            .remote
            .0
            .iter()
            .filter(|it| it.is_elected && Some(it.access) == self.own.map(|own| own.access));
        others.all(|other| compute_weight(other.id, height) < own_weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use SourceAccess::{InOwnSite, ThroughOtherSites};

    /// Runs one second of gossip on a ring, in which each node hears four others.
    fn run_gossip(nodes: &mut [Election], start: Seconds) {
        for now in (0..20).map(|round| start + 0.05 * f64::from(round)) {
            for index in 0..nodes.len() {
                nodes[index].update(now, (Some(InOwnSite), 0), |_| true);
                let (list, id) = (nodes[index].create_list(now), nodes[index].own_id);
                for target in [1, 3, 9, 27].map(|offset| (index + offset) % nodes.len()) {
                    nodes[target].merge_list(now, &list, (Some(id), true));
                }
            }
        }
    }

    fn count_imports(nodes: &[Election], height: u64) -> usize {
        nodes.iter().filter(|node| node.find_importer(height) == Some(node.own_id)).count()
    }

    fn create_claims(ids: std::ops::Range<u64>) -> Vec<Importer> {
        let create_claim = |id| Importer {
            id,
            access: InOwnSite,
            is_elected: true,
            stripe_exponent: 0,
            age_milliseconds: 0,
        };
        ids.map(create_claim).collect()
    }

    #[test]
    fn sparse_site_imports_each_stripe_once_and_none_is_left_out_when_views_differ() {
        let mut nodes: Vec<_> =
            (0..60).map(|index| Election::new(compute_weight(1, index))).collect();
        run_gossip(&mut nodes, 0.0);
        assert_eq!(nodes.iter().filter(|node| node.is_elected()).count(), IMPORTER_COUNT);
        assert!((0..200).all(|height| count_imports(&nodes, height) == 1));
        let id = nodes[0].find_importer(0).unwrap();
        for node in nodes.iter_mut().step_by(2).filter(|node| node.own_id != id) {
            node.suspend(1.0, id, true);
        }
        run_gossip(&mut nodes, 1.0);
        assert!((0..200).all(|height| count_imports(&nodes, height) >= 1));
    }

    #[test]
    fn better_access_displaces_a_node_only_while_it_delivers() {
        let mut node = Election::new(100);
        node.merge_list(0.0, &create_claims(200..201), (None, true));
        for is_delivering in [false, true] {
            node.update(0.0, (Some(ThroughOtherSites), 0), |_| is_delivering);
            assert_eq!(node.is_elected(), !is_delivering);
        }
        node.update(VOLUNTEER_TIMEOUT, (Some(ThroughOtherSites), 0), |_| true);
        assert!(node.is_elected());
    }

    #[test]
    fn invented_ids_are_ignored_once_forwarding_is_distrusted() {
        let mut node = Election::new(100);
        for expected in [Vec::from_iter(0..10), vec![3, 100]] {
            node.merge_list(0.0, &create_claims(0..10), (Some(3), true));
            node.update(0.0, (Some(InOwnSite), 0), |_| false);
            assert_eq!(Vec::from_iter(node.iter_importers()), expected);
            node.distrust_forwarding(0.0);
        }
    }
}
