//! Downloads the bodies of the main chain.

mod assignment;
mod congestion;
mod distribution;
#[cfg(test)]
mod fixture;
mod head;
mod hedge;
mod mirror_filter;
mod pages;
mod pass;
mod pieces;
mod ranked;
mod refill;
mod replies;
mod schedule;
mod source;
mod trim;
mod window;
mod write_limit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::assignment::Assigner;
use self::congestion::CongestionController;
use self::distribution::Distribution;
pub(crate) use self::distribution::election;
use self::head::{HeadMonitor, collect_progress};
pub use self::pages::PageRead;
use self::pages::Pages;
use self::pass::Transfers;
use self::source::{DeliveryRecord, Source};
use self::trim::Trimmer;
use self::window::Slot;
pub(crate) use self::window::Window;
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::tree::{Result, Tree};
use crate::wire::{MAX_PIPELINED_REQUESTS, Message};
use crate::{
    Bottleneck, Budget, Chain, Config, Counters, HeaderRecords, Memory, PeerId, Policy, SiteMap,
    SitesStatus, Storage,
};

/// A node that lacks fewer blocks is following the tip.
const MIN_BULK_BLOCK_COUNT: u64 = 16;
/// Covers every address that can be listed or discovered.
const MAX_CLOSED_RECORD_COUNT: usize = 8192;

/// Why a request ended without its data. None of them proves a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Answered with not-found, or skipped.
    Missing,
    Busy,
    Timeout,
}

/// Why a connection should be replaced. None of them blames the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reconnect {
    CancelledReplies,
    Congestion,
    HeadOfLine,
}

impl Reconnect {
    pub(crate) fn get_reason(self) -> &'static str {
        match self {
            Self::CancelledReplies => "closed to cancel its requests",
            Self::Congestion => "closed to free the local link",
            Self::HeadOfLine => "closed to request the head block first",
        }
    }
}

/// The headers of the main chain, and the bodies that the store holds for them.
pub(crate) trait MainLog {
    /// The highest header that is in the main log, and not only prefetched from a spool.
    fn get_main_height(&self) -> u64;

    fn read_headers(&mut self, first_height: u64, count: usize) -> Result<HeaderRecords>;

    /// Returns the length of each stored body.
    fn find_bodies(
        &mut self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>>;
}

impl<S: Storage> MainLog for Tree<S> {
    fn get_main_height(&self) -> u64 {
        self.get_main_tip().id.height
    }

    fn read_headers(&mut self, first_height: u64, count: usize) -> Result<HeaderRecords> {
        self.read_download_chain(first_height, count)
    }

    fn find_bodies(
        &mut self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>> {
        self.storage.find_bodies(first_height, records)
    }
}

/// What a pass uses besides the state of [`Bodies`].
pub(crate) struct Context<'a> {
    pub(crate) now: Seconds,
    pub(crate) peers: &'a mut PeerTable,
    pub(crate) log: &'a mut dyn MainLog,
    pub(crate) memory: &'a Memory,
    pub(crate) counters: &'a mut Counters,
    /// The commit limit, regardless of a hold.
    pub(crate) commit_limit: u64,
    /// Whether the hold keeps new bodies from other nodes. Members then have the same reason.
    pub(crate) is_withholding: bool,
    /// Whether the main log ends below a checkpoint whose headers the members are fetching.
    pub(crate) is_relaying_headers: bool,
    /// A limit on the bytes in flight for runs above `commit_limit`, which leaves room for headers.
    pub(crate) prefetch_window: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct Bodies {
    chain: Arc<dyn Chain>,
    policy: Policy,
    transfers: Transfers,
    congestion: CongestionController,
    assigner: Assigner,
    trimmer: Trimmer,
    head: HeadMonitor,
    distribution: Distribution,
    mirror_filter: mirror_filter::MirrorFilter,
    /// The records of outbound peers that have not reconnected.
    closed_records: BTreeMap<PeerId, DeliveryRecord>,
    /// Heights that were reported lost and are not yet back in the window.
    lost_heights: BTreeSet<u64>,
    /// The lowest lost body that no commit waits for, and the time for which it has been due.
    repair_wait: Option<(u64, Seconds)>,
    repair_checked_at: Seconds,
    /// Covers what the peers have announced, beyond a small part for each.
    announcement_budget: Budget,
    /// Pruned bodies that a client waits for.
    pruned_heights: Vec<u64>,
    refill_height: u64,
    scanned_at: Seconds,
    /// When the executor last had a short backlog.
    caught_up_at: Seconds,
}

impl Bodies {
    /// Creates a scheduler that needs the bodies above `consumed_height`.
    pub(crate) fn new(
        now: Seconds,
        config: &Config,
        chain: Arc<dyn Chain>,
        memory: &Memory,
        consumed_height: u64,
    ) -> Self {
        let mut quota = config.staging_quota;
        if config.policy.memory_window {
            quota = quota.min(memory.budget().limit() as u64 * 3 / 4);
        }
        let has_lengths = chain.parse_header(chain.genesis_header()).body_length.is_some();
        let max_unknown_length = (!has_lengths).then(|| chain.max_body_length());
        let window = Window::new(consumed_height, quota, max_unknown_length);
        let pages = Pages::new(chain.clone(), memory);
        Self {
            chain,
            policy: config.policy,
            transfers: Transfers { window, pages, sources: BTreeMap::new() },
            congestion: CongestionController::new(now),
            assigner: Assigner::default(),
            trimmer: Trimmer::default(),
            head: HeadMonitor::default(),
            distribution: Distribution::new(config),
            mirror_filter: Default::default(),
            closed_records: BTreeMap::new(),
            lost_heights: BTreeSet::new(),
            repair_wait: None,
            repair_checked_at: now,
            announcement_budget: memory.budget().create_share(memory.budget().limit() / 32),
            pruned_heights: Vec::new(),
            refill_height: 0,
            scanned_at: now,
            caught_up_at: now,
        }
    }

    pub(crate) fn window(&self) -> &Window {
        &self.transfers.window
    }

    pub(crate) fn repair_wait(&self) -> Option<(u64, Seconds)> {
        self.repair_wait
    }

    pub(crate) fn announcement_budget(&self) -> &Budget {
        &self.announcement_budget
    }

    /// Payload bytes per second, headers included.
    pub(crate) fn get_download_rate(&self, now: Seconds) -> f64 {
        self.congestion.get_current_rate(now)
    }

    /// The rate at which the link was last found full, or 0.
    pub(crate) fn get_link_rate(&self) -> f64 {
        self.congestion.link_rate()
    }

    /// Whether this is a bulk download outside a fleet, which is well within the staging quota, the
    /// memory budget and the limit of requests per peer.
    pub(crate) fn tolerates_delay(
        &self,
        now: Seconds,
        peers: &PeerTable,
        memory: &Memory,
        commit_limit: u64,
    ) -> bool {
        let (window, bytes_per_second) = (self.window(), self.get_download_rate(now));
        commit_limit > window.get_written_height(window.consumed_height()) + MIN_BULK_BLOCK_COUNT
            && !self.distribution.is_active()
            && matches!(self.get_bottleneck(now), Bottleneck::Link | Bottleneck::Peers)
            && bytes_per_second < window.quota() as f64
            && bytes_per_second / 2.0 < memory.budget().available() as f64
            && peers
                .values()
                .all(|peer| peer.link().get_request_count() < MAX_PIPELINED_REQUESTS / 2)
    }

    /// What limits the download: the disk, memory, the link or the peers.
    pub(crate) fn get_bottleneck(&self, now: Seconds) -> Bottleneck {
        let network = if self.congestion.get_share().is_some() {
            Bottleneck::Link
        } else {
            Bottleneck::Peers
        };
        self.assigner.get_bottleneck(now).unwrap_or(network)
    }

    /// Whether the staging quota or the memory budget stops requests.
    pub(crate) fn is_window_limited(&self, now: Seconds) -> bool {
        self.window().is_at_quota() || self.get_bottleneck(now) == Bottleneck::Memory
    }

    /// Time until `slot` is complete; infinite if no copy is arriving.
    pub(crate) fn estimate_arrival(now: Seconds, peers: &PeerTable, slot: &Slot) -> Seconds {
        let best = collect_progress(now, peers, slot).into_iter().find(|it| it.is_delivering);
        best.map_or(f64::INFINITY, |best| best.transfer.arrival)
    }

    pub(crate) fn add_peer(
        &mut self,
        id: PeerId,
        peer: &Peer,
        node_id: u64,
        previous_id: Option<PeerId>,
    ) {
        self.distribution.add_peer(id, peer, node_id);
        let record = previous_id.and_then(|id| self.closed_records.remove(&id));
        let source = Source::new(record.unwrap_or_default(), self.distribution.draw_fraction());
        self.transfers.sources.insert(id, source);
    }

    /// Queues the peer's runs again, and keeps its record for its next connection.
    pub(crate) fn remove_peer(&mut self, now: Seconds, id: PeerId, peer: &Peer) {
        self.distribution.remove_peer(id);
        let mut source = self.transfers.sources.remove(&id).unwrap_or_default();
        if !source.requests.is_empty() && !source.is_replaced {
            source.reset_trust();
            if !source.is_reliable() {
                source.add_failure(now, Failure::Missing);
            }
        }
        for key in source.requests.into_values() {
            self.transfers.window.modify(key, |slot| slot.remove_attempt(id));
        }
        if !peer.is_inbound() {
            self.closed_records.insert(id, source.record);
        }
        if self.closed_records.len() > MAX_CLOSED_RECORD_COUNT {
            self.closed_records.pop_first();
        }
    }

    /// Exempts the bodies up to `height` from the staging quota.
    pub(crate) fn set_awaited_height(&mut self, height: u64) {
        self.transfers.window.set_awaited_height(height);
    }

    pub(crate) fn set_staging_quota(&mut self, bytes: u64) {
        self.transfers.window.set_quota(bytes);
        self.distribution.lower_cache_quota(bytes);
    }

    /// Counts `bytes` of consumed bodies against the quota.
    pub(crate) fn set_unpruned_bytes(&mut self, bytes: u64) {
        self.transfers.window.set_unpruned_bytes(bytes);
    }

    /// Frees the quota of the bodies up to `height`, and returns their bytes.
    pub(crate) fn set_consumed_height(&mut self, now: Seconds, height: u64) -> u64 {
        let first_height = self.window().consumed_height() + 1;
        let bytes = self.transfers.window.set_consumed_height(height);
        self.distribution.handle_consumed(now, first_height, bytes);
        bytes
    }

    /// The lowest height that is kept for other members of the fleet.
    pub(crate) fn get_relay_height(&self) -> u64 {
        self.distribution.get_relay_height()
    }

    /// The part of a wait for a commit that is left to the fleet, if this node relies on one.
    pub(crate) fn get_search_grace_time(&self, now: Seconds) -> Option<Seconds> {
        self.distribution.get_search_grace_time(now)
    }

    /// Whether other members are downloading too.
    pub(crate) fn is_in_fleet(&self) -> bool {
        self.distribution.is_active()
    }

    pub(crate) fn set_sites(&mut self, sites: SiteMap) {
        self.distribution.set_sites(sites);
    }

    pub(crate) fn list_site_members(&self) -> BTreeMap<PeerId, bool> {
        self.distribution.iter_site_members().collect()
    }

    pub(crate) fn get_sites_status(&self) -> SitesStatus {
        self.distribution.get_sites_status()
    }

    /// Sees every message, before the component that it is for.
    pub(crate) fn handle_message(&mut self, now: Seconds, id: PeerId, message: &Message) {
        self.distribution.handle_message(now, id, message);
    }

    pub(crate) fn poll_page_read(&mut self) -> Option<PageRead> {
        self.transfers.pages.poll_read()
    }

    /// Forgets the headers that were read ahead.
    pub(crate) fn clear_pages(&mut self) {
        self.transfers.pages.clear();
    }

    /// Forgets the bodies above `height`, and cancels their requests.
    pub(crate) fn truncate(&mut self, peers: &mut PeerTable, height: u64) {
        self.clear_pages();
        for attempt in self.transfers.window.truncate(height).into_iter().flat_map(|it| it.attempts)
        {
            self.transfers.cancel(peers, attempt.peer, attempt.id);
        }
    }

    /// Forgets all bodies, and continues above `height`.
    pub(crate) fn skip_to(&mut self, peers: &mut PeerTable, height: u64) {
        self.truncate(peers, 0);
        self.transfers.window.skip_to(height);
    }

    /// Checks the window, and that each attempt is a live request and vice versa.
    pub(crate) fn check_invariants(&self, max_height: u64) -> std::result::Result<(), String> {
        let Transfers { window, sources, .. } = &self.transfers;
        window.check_invariants()?;
        let mut attempt_count = 0;
        for (key, slot) in window.slots() {
            attempt_count += slot.attempts.len();
            let find_key = |it: &window::Attempt| sources.get(&it.peer)?.requests.get(&it.id);
            if slot.attempts.iter().any(|attempt| find_key(attempt) != Some(key)) {
                return Err(format!("{slot:?} is neither queued nor in flight"));
            }
        }
        let request_count: usize = sources.values().map(|source| source.requests.len()).sum();
        if request_count != attempt_count {
            return Err(format!("{request_count} requests but {attempt_count} attempts"));
        }
        if window.end_height() > max_height {
            return Err(format!(
                "the window ends at {}, above the download tip",
                window.end_height()
            ));
        }
        Ok(())
    }
}
