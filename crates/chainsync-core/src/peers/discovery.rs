//! Paces what the node asks of a public network: seed lookups, address messages and dials.

use std::net::SocketAddr;
use std::time::Duration;

use super::address_book::{AddressSource, DiscoveredAddress, Entry};
use super::slots::Demand;
use crate::meter::Seconds;
use crate::{Config, TokenBucket};

/// Dials of discovered addresses that may happen at once.
const DIAL_BURST: f64 = 100.0;
/// Mean time between those dials at a fresh tip, with an overdue tip, and while behind or cut off.
/// The first allows 720 a day.
const DIAL_INTERVALS: [Seconds; 3] = [120.0, 10.0, 0.5];
/// The shortest interval outlasts an outage by this long, since the first peer may be a liar.
const RECOVERY_DURATION: Seconds = 60.0;
/// With fewer connected peers than this, the seeds are asked again.
const MIN_PEER_COUNT: usize = 4;
/// First and longest time between two rounds of seed lookups.
const SEED_INTERVAL: (Seconds, Seconds) = (60.0, 1800.0);
/// Time until a failed lookup is repeated while the node has no discovered peer.
const SEED_RETRY_DELAY: Seconds = 3.0;
/// Saved addresses get this long before the seeds are asked.
const SAVED_ADDRESS_TIMEOUT: Seconds = 5.0;
const MAX_ADDRESSES_PER_SEED: usize = 32;
/// Addresses enter the book in batches, which bounds the work that peers can cause.
const INSERT_INTERVAL: Seconds = 1.0;
const MAX_QUEUED_COUNT: usize = 16 * 1024;
/// First and later time between two saves of the book.
const SAVE_INTERVAL: (Seconds, Seconds) = (3.0, 600.0);

#[derive(Debug, Default)]
struct Seed {
    name: String,
    is_pending: bool,
    retry_at: Seconds,
    last_error: Option<String>,
}

#[derive(Debug)]
pub(super) struct Discovery {
    seeds: Vec<Seed>,
    seed_interval: Seconds,
    seeds_due_at: Seconds,
    dial_tokens: TokenBucket,
    has_peers: bool,
    /// The last time without a discovered peer.
    outage_end: Seconds,
    /// Alternates, so that neither lost peers nor other addresses take all dials.
    prefers_lost_peers: bool,
    queue: Vec<DiscoveredAddress>,
    /// Whether `queue` has the answer of a seed.
    has_queued_answer: bool,
    insert_at: Seconds,
    save_interval: Seconds,
    save_at: Option<Seconds>,
}

impl Discovery {
    /// Returns `None` unless `config` asks for discovery.
    pub(super) fn new(now: Seconds, config: &Config) -> Option<Self> {
        let mut queue = config.saved_addresses.clone();
        queue.retain(|it| !matches!(it.source, AddressSource::Member(_)));
        let delay = if queue.is_empty() { 0.0 } else { SAVED_ADDRESS_TIMEOUT };
        let create_seed = |name: &String| Seed { name: name.clone(), ..Seed::default() };
        config.is_discovery_enabled().then(|| Self {
            seeds: config.dns_seeds.iter().map(create_seed).collect(),
            seed_interval: SEED_INTERVAL.0,
            seeds_due_at: now + delay,
            dial_tokens: TokenBucket::new(0.0, DIAL_BURST),
            has_peers: false,
            outage_end: now,
            prefers_lost_peers: true,
            queue,
            has_queued_answer: false,
            insert_at: now,
            save_interval: SAVE_INTERVAL.0,
            save_at: None,
        })
    }

    /// Returns the seeds whose lookup starts now.
    pub(super) fn poll_lookups(
        &mut self,
        now: Seconds,
        demand: Demand,
        peer_count: usize,
    ) -> Vec<String> {
        self.has_peers = peer_count > 0;
        if !self.has_peers {
            self.outage_end = now;
        }
        let is_due =
            now >= self.seeds_due_at && (peer_count < MIN_PEER_COUNT || demand.is_starved());
        if is_due {
            self.seeds_due_at = now + self.seed_interval;
            // Without any peer the network is probably down, and then no seed sees the lookups.
            let factor = if peer_count == 0 { 0.0 } else { 2.0 };
            self.seed_interval =
                (factor * self.seed_interval).clamp(SEED_INTERVAL.0, SEED_INTERVAL.1);
        }
        let start_lookup = |seed: &mut Seed| {
            let is_retry_due = peer_count == 0 && seed.last_error.is_some() && now >= seed.retry_at;
            (!seed.is_pending && (is_due || is_retry_due)).then(|| {
                (seed.is_pending, seed.retry_at) = (true, now + SEED_RETRY_DELAY);
                seed.name.clone()
            })
        };
        self.seeds.iter_mut().filter_map(start_lookup).collect()
    }

    /// Returns the name and the error of each seed whose last lookup failed.
    pub(super) fn list_failed_seeds(&self) -> impl Iterator<Item = (&String, &String)> {
        self.seeds.iter().filter_map(|seed| Some((&seed.name, seed.last_error.as_ref()?)))
    }

    pub(super) fn handle_answer(&mut self, name: &str, result: &Result<Vec<SocketAddr>, String>) {
        let Some(index) = self.seeds.iter().position(|seed| seed.name == name) else { return };
        let seed = &mut self.seeds[index];
        (seed.is_pending, seed.last_error) = (false, result.as_ref().err().cloned());
        let Ok(addresses) = result else { return };
        // A seed that is an address needs no name server, so it is as private as that address.
        let literal = name.parse::<SocketAddr>();
        let source = literal.map_or(AddressSource::Seed(index), |it| AddressSource::Peer(it.ip()));
        self.add_addresses(source, &addresses[..addresses.len().min(MAX_ADDRESSES_PER_SEED)]);
        self.has_queued_answer = !self.queue.is_empty();
    }

    /// Whether the addresses of a seed that was asked have yet to enter the book.
    pub(super) fn has_pending_seed(&self) -> bool {
        self.has_queued_answer || self.seeds.iter().any(|seed| seed.is_pending)
    }

    pub(super) fn add_addresses(&mut self, source: AddressSource, addresses: &[SocketAddr]) {
        let addresses = addresses.iter().take(MAX_QUEUED_COUNT.saturating_sub(self.queue.len()));
        self.queue.extend(addresses.map(|&address| DiscoveredAddress { address, source }));
    }

    /// Returns the next batch for the book.
    pub(super) fn poll_addresses(&mut self, now: Seconds) -> Option<Vec<DiscoveredAddress>> {
        if self.queue.is_empty() || now < self.insert_at {
            return None;
        }
        (self.insert_at, self.has_queued_answer) = (now + INSERT_INTERVAL, false);
        self.save_at.get_or_insert(now + self.save_interval);
        Some(std::mem::take(&mut self.queue))
    }

    /// Returns whether the book should be saved now.
    pub(super) fn poll_save(&mut self, now: Seconds) -> bool {
        let is_due = self.save_at.take_if(|at| *at <= now).is_some();
        if is_due {
            self.save_interval = (2.0 * self.save_interval).min(SAVE_INTERVAL.1);
        }
        is_due
    }

    /// Returns the number of discovered addresses that may be dialed now.
    pub(super) fn refill_dial_tokens(&mut self, now: Seconds, demand: Demand) -> usize {
        let interval = match demand {
            Demand::FreshTip if self.has_peers => DIAL_INTERVALS[0],
            Demand::OverdueTip if now >= self.outage_end + RECOVERY_DURATION => DIAL_INTERVALS[1],
            _ => DIAL_INTERVALS[2],
        };
        self.dial_tokens.set_limit(interval.recip(), DIAL_BURST);
        self.dial_tokens.refill(Duration::from_secs_f64(now)) as usize
    }

    /// Whether the node needs blocks and has no discovered peer. Failed dials then say nothing about
    /// their addresses, so only the rate limits further ones.
    pub(super) fn is_cut_off(&self, demand: Demand) -> bool {
        !self.has_peers && demand != Demand::FreshTip
    }

    pub(super) fn prefers_lost_peers(&self) -> bool {
        self.prefers_lost_peers
    }

    /// Whether a dial of `entry` needs no token. Dead addresses must not delay a lost peer, whose dials
    /// have a limit of their own while another peer is connected.
    pub(super) fn is_exempt(&self, entry: &Entry) -> bool {
        !entry.is_discovered() || (self.has_peers && entry.is_recovering())
    }

    pub(super) fn charge_dial(&mut self, entry: &Entry) {
        if !self.is_exempt(entry) {
            self.prefers_lost_peers = !self.prefers_lost_peers;
            self.dial_tokens.charge(1.0);
        }
    }
}
