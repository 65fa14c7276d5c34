//! Decides which nodes of a site import, and which of them imports each stripe.
//!
//! Every node that can import volunteers under a random id. Neighbors pass on the lowest ids that
//! they know, so a site agrees on them within a few round trips whatever its size. A node elects
//! itself while too few candidates precede it, and rendezvous hashing divides the stripes between
//! those that say that they are elected. So nodes with different views may import a stripe twice,
//! but none is left out.

use crate::meter::Seconds;
use crate::wire::{Importer, MAX_IMPORTER_COUNT, MAX_RUN_COUNT, SourceAccess};

/// An importer's one connection to a source gets no more of the link than each of its connections to
/// members. So the importers are this part of the connected members, within the following counts.
/// With more, each body enters later.
const IMPORTER_FRACTION: f64 = 0.6;
pub(crate) const MIN_IMPORTER_COUNT: usize = 8;
const MAX_ELECTED_COUNT: usize = 24;
/// The uplinks of a site with this many importers have too little to spare for the other sites.
const MAX_SMALL_ORIGIN_COUNT: usize = 5;
/// During a download, a candidate is forgotten once its last statement is this old.
pub(crate) const CANDIDATE_TIMEOUT: Seconds = 2.5;
/// Added to the age on each hop, so that a statement cannot circulate forever.
const HOP_AGE: Seconds = 0.05;
/// Candidates of other sites that are remembered.
const MAX_REMOTE_COUNT: usize = 128;
/// Candidates with one kind of access that are remembered.
const MAX_LOCAL_COUNT: usize = MAX_IMPORTER_COUNT / 3;

#[derive(Clone, Copy, Debug)]
struct ImporterCandidate {
    access: SourceAccess,
    id: u64,
    is_elected: bool,
    stripe_exponent: u8,
    stated_at: Seconds,
}

/// Candidates by access and then by id.
#[derive(Debug, Default)]
struct Candidates(Vec<ImporterCandidate>);

impl Candidates {
    fn insert(&mut self, candidate: ImporterCandidate, max_count: usize) {
        if self.0.iter().all(|it| it.id != candidate.id || it.stated_at <= candidate.stated_at) {
            self.0.retain(|it| it.id != candidate.id);
            let rank = (candidate.access, candidate.id);
            self.0.insert(self.0.partition_point(|it| (it.access, it.id) < rank), candidate);
            let end = self.0.partition_point(|it| it.access <= candidate.access);
            if end - self.0.partition_point(|it| it.access < candidate.access) > max_count {
                self.0.remove(end - 1);
            }
        }
    }
}

#[derive(Debug)]
pub(crate) struct Election {
    own_id: u64,
    /// The age at which a statement expires.
    timeout: Seconds,
    /// This node's own statement, which may rank too low for `local`.
    own: Option<ImporterCandidate>,
    local: Candidates,
    /// The importers of other sites.
    remote: Candidates,
    is_source_refuted: bool,
    /// The importers that the site should have.
    importer_count: usize,
    /// When the list was last sent, and its importers.
    gossip: (Seconds, Vec<u64>),
}

/// The finalizer of SplitMix64. It is part of the protocol, because all nodes must agree on it.
pub(crate) fn compute_weight(id: u64, height: u64) -> u64 {
    let value = id ^ height.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Election {
    pub(crate) fn new(own_id: u64, timeout: Seconds) -> Self {
        let (local, remote) = Default::default();
        Self {
            own_id,
            timeout,
            local,
            remote,
            own: None,
            is_source_refuted: false,
            importer_count: MIN_IMPORTER_COUNT,
            gossip: (f64::MIN, Vec::new()),
        }
    }

    /// Returns about how many of `member_count` members have a lower id than this node.
    pub(crate) fn estimate_turn(&self, member_count: f64) -> f64 {
        member_count * self.own_id as f64 / u64::MAX as f64
    }

    /// Whether this node would be elected if it had `access`. While the site has a source of its own,
    /// only those who reach it are.
    pub(crate) fn has_vacancy(&self, access: SourceAccess) -> bool {
        let is_local = |access| access == SourceAccess::InOwnSite;
        let mut others = self.local.0.iter().filter(|it| it.id != self.own_id);
        // Rivals that are not elected count too. Otherwise a node that needs more importers than
        // the others would elect itself with an id that is too high for their lists.
        let rivals = others.clone().filter(|it| is_local(it.access) == is_local(access));
        rivals.filter(|it| it.id < self.own_id).count() < self.importer_count
            && (is_local(access)
                || self.is_source_refuted
                || !others.any(|it| it.is_elected && is_local(it.access)))
    }

    /// Sizes the election for `member_count` connected members of the site.
    pub(crate) fn set_member_count(&mut self, member_count: usize) {
        let count = (IMPORTER_FRACTION * member_count as f64) as usize;
        self.importer_count = count.clamp(MIN_IMPORTER_COUNT, MAX_ELECTED_COUNT);
    }

    /// Sets whether other sites supply what this one lacks, whatever source its importers claim.
    /// If none of them has a source, they only return what this site has imported.
    pub(crate) fn set_source_refuted(&mut self, is_refuted: bool) {
        let has_source = |it: &ImporterCandidate| it.access != SourceAccess::ThroughOtherSites;
        self.is_source_refuted = is_refuted && self.remote.0.iter().any(has_source);
    }

    /// Forgets old statements, and volunteers if this node has `access`.
    pub(crate) fn update(
        &mut self,
        now: Seconds,
        access: Option<SourceAccess>,
        stripe_exponent: u8,
    ) {
        for candidates in [&mut self.local, &mut self.remote] {
            candidates.0.retain(|it| now - it.stated_at < self.timeout);
        }
        // A node that has lost its access must still withdraw its statement.
        let stated_access = access.unwrap_or(SourceAccess::ThroughOtherSites);
        let (id, is_elected) = (self.own_id, access.is_some_and(|it| self.has_vacancy(it)));
        let own = ImporterCandidate {
            access: stated_access,
            id,
            is_elected,
            stripe_exponent,
            stated_at: now,
        };
        if access.is_some() || self.local.0.iter().any(|it| it.id == id && it.is_elected) {
            self.local.insert(own, MAX_LOCAL_COUNT);
        }
        self.own = access.map(|_| own);
    }

    pub(crate) fn is_elected(&self) -> bool {
        self.own.is_some_and(|own| own.is_elected)
    }

    /// Merges the list of a member, which `is_local` if it is in this site.
    pub(crate) fn merge_list(&mut self, now: Seconds, entries: &[Importer], is_local: bool) {
        for &Importer { access, id, is_elected, stripe_exponent, age_milliseconds } in entries {
            let age = f64::from(age_milliseconds) / 1000.0 + HOP_AGE;
            let candidate =
                ImporterCandidate { access, id, is_elected, stripe_exponent, stated_at: now - age };
            if id == self.own_id || age >= self.timeout {
                continue;
            }
            if !is_local {
                self.remote.insert(candidate, MAX_REMOTE_COUNT);
            } else {
                self.local.insert(candidate, MAX_LOCAL_COUNT);
            }
        }
    }

    /// Returns the list for neighbors if `interval` has passed since the last one, or the importers
    /// have changed.
    pub(crate) fn poll_list(&mut self, now: Seconds, interval: Seconds) -> Option<Vec<Importer>> {
        let importer_ids = Vec::from_iter(self.iter_importers());
        (now - self.gossip.0 >= interval || importer_ids != self.gossip.1).then(|| {
            self.gossip = (now, importer_ids);
            self.create_list(now)
        })
    }

    /// Makes the next list due at once.
    pub(crate) fn request_list(&mut self) {
        self.gossip.0 = f64::MIN;
    }

    fn create_list(&self, now: Seconds) -> Vec<Importer> {
        let describe = |&ImporterCandidate {
                            access,
                            id,
                            is_elected,
                            stripe_exponent,
                            stated_at,
                        }: &ImporterCandidate| {
            let age_milliseconds = ((now - stated_at) * 1000.0) as u16;
            Importer { id, access, is_elected, stripe_exponent, age_milliseconds }
        };
        self.local.0.iter().map(describe).collect()
    }

    /// Whether another site has a source of its own.
    pub(crate) fn has_remote_origin(&self) -> bool {
        self.remote.0.first().is_some_and(|it| it.access == SourceAccess::InOwnSite)
    }

    /// Whether the other sites that have a source are too small to supply the rest.
    pub(crate) fn has_small_origin(&self) -> bool {
        let importers = self.remote.0.iter().filter(|it| it.is_elected);
        let count = importers.filter(|it| it.access == SourceAccess::InOwnSite).count();
        (1..=MAX_SMALL_ORIGIN_COUNT).contains(&count)
    }

    fn iter_elected(&self) -> impl Iterator<Item = &ImporterCandidate> {
        let is_refuted =
            |it: &ImporterCandidate| self.is_source_refuted && it.access == SourceAccess::InOwnSite;
        let others = self.local.0.iter().filter(move |it| it.id != self.own_id && !is_refuted(it));
        others.chain(&self.own).filter(|it| it.is_elected)
    }

    pub(crate) fn iter_importers(&self) -> impl Iterator<Item = u64> {
        self.iter_elected().map(|importer| importer.id)
    }

    /// The median of the importers' proposals.
    pub(crate) fn find_stripe_exponent(&self) -> Option<u8> {
        let mut exponents: Vec<_> = self.iter_elected().map(|it| it.stripe_exponent).collect();
        exponents.sort_unstable();
        exponents.get(exponents.len() / 2).map(|median| (MAX_RUN_COUNT.ilog2() as u8).min(*median))
    }

    /// Returns the part of the other importers that precede this node for the stripe that ends at
    /// `height`.
    pub(crate) fn find_rank(&self, height: u64) -> f64 {
        let own_weight = compute_weight(self.own_id, height);
        let preceding = self.iter_importers().filter(|id| compute_weight(*id, height) > own_weight);
        preceding.count() as f64 / self.iter_importers().count().max(1) as f64
    }

    /// Whether this node, as an importer, fetches the stripe that ends at `height` before those of
    /// the other sites with the same access.
    pub(crate) fn is_first_importer(&self, height: u64) -> bool {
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
                nodes[index].update(now, Some(InOwnSite), 0);
                let list = nodes[index].create_list(now);
                for target in [1, 3, 9, 27].map(|offset| (index + offset) % nodes.len()) {
                    nodes[target].merge_list(now, &list, true);
                }
            }
        }
    }

    fn count_imports(nodes: &[Election], height: u64) -> usize {
        nodes.iter().filter(|node| node.is_elected() && node.find_rank(height) == 0.0).count()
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
        let mut nodes: Vec<_> = (0..60)
            .map(|index| Election::new(compute_weight(1, index), CANDIDATE_TIMEOUT))
            .collect();
        run_gossip(&mut nodes, 0.0);
        assert_eq!(nodes.iter().filter(|node| node.is_elected()).count(), MIN_IMPORTER_COUNT);
        assert!((0..200).all(|height| count_imports(&nodes, height) == 1));
        let id = nodes[0].iter_importers().next().unwrap();
        for node in nodes.iter_mut().step_by(2) {
            node.local.0.retain(|it| it.id != id);
            node.update(1.0, Some(InOwnSite), 0);
        }
        assert!((0..200).all(|height| count_imports(&nodes, height) >= 1));
    }

    #[test]
    fn nodes_with_different_member_counts_import_each_stripe_once() {
        let mut nodes: Vec<_> = (0..100)
            .map(|index| Election::new(compute_weight(1, index), CANDIDATE_TIMEOUT))
            .collect();
        for (index, node) in nodes.iter_mut().enumerate() {
            node.set_member_count(if index % 4 == 0 { 50 } else { 20 });
        }
        run_gossip(&mut nodes, 0.0);
        assert!((0..200).all(|height| count_imports(&nodes, height) == 1));
    }

    #[test]
    fn large_site_elects_more_importers() {
        let mut nodes: Vec<_> = (0..60)
            .map(|index| Election::new(compute_weight(1, index), CANDIDATE_TIMEOUT))
            .collect();
        nodes.iter_mut().for_each(|node| node.set_member_count(60));
        run_gossip(&mut nodes, 0.0);
        assert_eq!(nodes.iter().filter(|node| node.is_elected()).count(), MAX_ELECTED_COUNT);
        assert!((0..200).all(|height| count_imports(&nodes, height) == 1));
    }

    #[test]
    fn only_a_site_with_a_source_refutes_the_source_of_this_one() {
        let actual = [ThroughOtherSites, InOwnSite].map(|access| {
            let mut node = Election::new(100, CANDIDATE_TIMEOUT);
            node.merge_list(0.0, &create_claims(200..201), true);
            node.merge_list(0.0, &[Importer { access, ..create_claims(300..301)[0] }], false);
            node.set_source_refuted(true);
            node.has_vacancy(ThroughOtherSites)
        });
        assert_eq!(actual, [false, true]);
    }

    #[test]
    fn better_access_displaces_a_node_until_its_statement_expires() {
        let mut node = Election::new(100, CANDIDATE_TIMEOUT);
        node.merge_list(0.0, &create_claims(200..201), true);
        let actual = [0.0, CANDIDATE_TIMEOUT].map(|now| {
            node.update(now, Some(ThroughOtherSites), 0);
            node.is_elected()
        });
        assert_eq!(actual, [false, true]);
    }
}
