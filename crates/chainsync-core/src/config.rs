//! Settings of the coordinator.

use std::time::Duration;

use crate::peers::MAX_LISTED_COUNT;
use crate::wire::members::MemberAddress;
use crate::{
    Anchor, Chain, DiscoveredAddress, NATIVE_SCHEME, SigningKey, SiteMap, StartError,
    round_up_capacity,
};

/// Settings of the coordinator. The memory budget is passed separately.
#[derive(Clone, Debug)]
pub struct Config {
    /// Must not be empty.
    pub anchor: Anchor,
    /// Makes the node a signer: it commits the chain of its sources by the work rule, and signs
    /// what a quorum of the anchor's signers has committed.
    pub signing_key: Option<SigningKey>,
    /// Verified headers that must be on top of a block above the last checkpoint. A node replaces
    /// [`Config::CHAIN_DEPTH`], the default, by [`Chain::default_confirmation_depth`].
    pub confirmation_depth: u64,
    /// The node is synced only while its best header is newer than this. `None` selects
    /// [`Config::get_max_tip_age`]'s default.
    pub max_tip_age: Option<Duration>,
    /// Peers to dial, each `host:port` or `native://host:port`. A host name stands for all of its
    /// addresses.
    pub addresses: Vec<String>,
    /// More peers to dial. A signer takes its chain only from these and from discovered peers. On
    /// a node without signers, no other listed peer confirms blocks if this is not empty.
    pub sources: Vec<String>,
    /// The names of mirrors, which must hold no credential. The driver opens one when its
    /// [address](crate::compute_mirror_address) is dialed.
    pub mirrors: Vec<String>,
    /// `host:port` names that lead into a public network.
    pub dns_seeds: Vec<String>,
    /// Whether to dial what `dns_seeds` and the peers found through them name. `None`: only while
    /// `sources` is empty and every item of `addresses` is `native://`.
    pub discovery: Option<bool>,
    /// The last [`crate::Action::SaveAddresses`].
    pub saved_addresses: Vec<DiscoveredAddress>,
    /// Whether the node has a fleet key, and so expects listed addresses to be members.
    pub has_fleet_key: bool,
    /// Where other members can dial this node.
    pub member_address: Option<MemberAddress>,
    /// Whether to dial the members that other members name.
    pub learns_members: bool,
    /// The last [`crate::Action::SaveHoldCharges`]: the seconds that commits have waited, by cause.
    pub saved_hold_charges: Vec<(crate::Awaited, f64)>,
    /// Outbound connections to keep, besides up to 12 to members. A search for better peers opens more for a while.
    pub max_peers: usize,
    /// Most outbound connections during a search, and most lookups at once. The memory budget may
    /// allow fewer.
    pub max_outbound_connections: usize,
    /// Most inbound connections.
    pub max_inbound_peers: usize,
    /// Most subflows that the node opens to all its peers, and most that it accepts.
    pub max_subflows: usize,
    /// Most body bytes on disk above the executed height, besides the next run.
    pub staging_quota: u64,
    /// Bytes of unproven headers on disk that peers share. Each peer may also use an equal part
    /// of it when it is exhausted, so the total stays below twice this value.
    pub header_spool_quota: u64,
    /// Bodies to keep below the committed height; `None` keeps all.
    pub retain_blocks: Option<u64>,
    /// Most bytes of bodies whose pruning is delayed while other members are downloading.
    pub relay_cache: u64,
    /// Whether the node serves peers, and so announces its chain to them.
    pub is_serving: bool,
    /// Whether a serving node offers nothing to peers on a chain's own protocol, such as Bitcoin's.
    pub serves_native_only: bool,
    /// The sites of this node and its peers.
    pub sites: SiteMap,
    /// Every [`crate::PeerId`] is above this. Coordinators that share an uplink need separate ranges.
    pub peer_id_offset: u64,
    /// Seeds backoff jitter and block selection.
    pub seed: u64,
    /// The key of the nonces that signers answer. Outside tests it must be random for each start.
    pub nonce_secret: [u8; 32],
    /// Releases blocks as if a majority of the sources confirmed them. Only for tests: the other waits of
    /// the hold must work against any number of liars, and the wait for a majority would hide their bugs.
    #[cfg(feature = "test-utils")]
    pub assumes_majority: bool,
    /// Commits signed blocks without the wait for the heartbeats of a quorum. Only for tests whose peers
    /// send none.
    #[cfg(feature = "test-utils")]
    pub skips_heartbeat_wait: bool,
    /// Alternatives that lost a measurement.
    pub policy: Policy,
}

impl Config {
    /// The `confirmation_depth` that stands for the default of the chain.
    pub const CHAIN_DEPTH: u64 = u64::MAX;

    /// Returns the defaults for `anchor` and `addresses`.
    pub fn new(anchor: Anchor, addresses: Vec<String>) -> Self {
        Self {
            anchor,
            signing_key: None,
            confirmation_depth: Self::CHAIN_DEPTH,
            max_tip_age: None,
            addresses,
            sources: Vec::new(),
            mirrors: Vec::new(),
            dns_seeds: Vec::new(),
            discovery: None,
            saved_addresses: Vec::new(),
            has_fleet_key: false,
            member_address: None,
            learns_members: true,
            saved_hold_charges: Vec::new(),
            max_peers: 50,
            max_outbound_connections: usize::MAX,
            max_inbound_peers: 100,
            max_subflows: 512,
            staging_quota: 4_000_000_000,
            header_spool_quota: 6_000_000_000,
            retain_blocks: None,
            relay_cache: 4_000_000_000,
            is_serving: false,
            serves_native_only: false,
            sites: SiteMap::default(),
            peer_id_offset: 0,
            seed: 0,
            nonce_secret: rand::random(),
            #[cfg(feature = "test-utils")]
            assumes_majority: false,
            #[cfg(feature = "test-utils")]
            skips_heartbeat_wait: false,
            policy: Policy::default(),
        }
    }

    /// Replaces [`Config::CHAIN_DEPTH`] by the default of `chain`.
    pub fn apply_chain_defaults(&mut self, chain: &dyn Chain) {
        if self.confirmation_depth == Self::CHAIN_DEPTH {
            self.confirmation_depth = chain.default_confirmation_depth();
        }
    }

    /// Whether the node looks for peers on a public network. Members do not turn that off, since
    /// they alone would have no source of blocks.
    pub fn is_discovery_enabled(&self) -> bool {
        let lists_only_members = self.addresses.iter().all(|it| it.starts_with(NATIVE_SCHEME));
        self.discovery.unwrap_or(lists_only_members && self.sources.is_empty())
            && !self.dns_seeds.is_empty()
    }

    /// Checks the anchor, and the signer's settings.
    pub(crate) fn check_trust(&self) -> Result<(), StartError> {
        if self.anchor.is_empty() { Err(StartError::EmptyAnchor) } else { self.check_signer() }
    }

    /// Checks that a node with `signing_key` can choose a chain and reach an agreement.
    pub fn check_signer(&self) -> Result<(), StartError> {
        match self.signing_key {
            Some(_) if self.anchor.signers.is_empty() => Err(StartError::NoSigners),
            Some(_) if self.sources.is_empty() && !self.is_discovery_enabled() => {
                Err(StartError::NoSources)
            }
            _ => Ok(()),
        }
    }

    /// Whether the peers of `addresses` and `mirrors` confirm no block.
    pub(crate) fn has_named_sources(&self) -> bool {
        self.signing_key.is_some() || !self.sources.is_empty()
    }

    /// Returns the number of items in `addresses` and `sources`.
    pub fn count_listed_peers(&self) -> usize {
        self.addresses.len() + self.sources.len()
    }

    /// Returns the outbound connections for which memory must exist: the progress promise needs one
    /// to every listed address at once.
    pub fn count_reserved_slots(&self) -> usize {
        self.max_peers.max(self.count_listed_peers().min(MAX_LISTED_COUNT))
    }

    /// The most outbound connections, including those of a search.
    pub(crate) fn count_trial_slots(&self) -> usize {
        self.max_outbound_connections
            .min(self.count_listed_peers().max(self.max_peers.saturating_mul(2)))
    }

    /// Returns `max_tip_age`, by default 24 block intervals and at least 30 s. A gap that long has
    /// a probability of 4e-11 per block, and of 6e-6 at half of the work rate.
    pub fn get_max_tip_age(&self, chain: &dyn Chain) -> Duration {
        self.max_tip_age.unwrap_or((24 * chain.block_interval()).max(Duration::from_secs(30)))
    }

    /// Returns the least memory budget for `chain`, not counting connection buffers: the head
    /// block, one duplicate, one body for the executor, one being served, and header batches.
    pub fn compute_minimum_budget(chain: &dyn Chain) -> usize {
        4 * round_up_capacity(chain.max_body_length()) + (8 << 20)
    }
}

/// Scheduling alternatives, all off by default. They exist to repeat the measurements in
/// `journal/`; none is faster than the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize, serde::Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Never duplicates a request; only a timeout moves it to another peer. Saves the 0.1-0.5% of
    /// duplicate bytes. Off because a dripping peer then holds the head block for 44-68 s, which
    /// breaks the progress promise; turn it on only to measure. See `journal/scheduler.md`.
    pub timeouts_only: bool,
    /// Refills the window to 4,000 blocks only after it drains to 2,000. With 10 kB bodies it saves
    /// 40 MB of RSS and lowers efficiency from 0.97 to 0.82; with 1 MB bodies it changes nothing.
    /// Turn it on only to measure. See `journal/scheduler.md`.
    pub low_water_refill: bool,
    /// Limits the window to what fits in memory, so that no body is read back from disk. With held
    /// head blocks and a 256 MB budget it saves 15% of the CPU time and lowers efficiency from 0.94
    /// to 0.90. Turn it on if disk reads cost more than link time. See `journal/staging.md`.
    pub memory_window: bool,
}
