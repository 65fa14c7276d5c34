//! Charges each peer for the bytes that it wastes, and limits their sum to a part of the link.
//!
//! An account outlives its connections. Its income is a fixed allowance, a part of the bodies that
//! its peer delivers, and an equal part of a pool that grows with the download rate. What a
//! connection's [`ControlCredit`] covers is not charged.
//!
//! | State of the account | Effect |
//! | --- | --- |
//! | Owes for replies: broken off, withheld, repeated or slow to decode | Its peer is asked only for the head run |
//! | Negative balance | Its peer's requests wait |
//! | [`MAX_OVERDRAFT`] more of unrequested input | It is disconnected until the balance recovers |
//!
//! See `journal/waste.md`.

mod credit;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

pub(super) use credit::ControlCredit;

use super::link::Usage;
use super::subnet::{identify_host, is_localhost};
use super::{Demand, Peer, PeerTable, SyncPosition};
use crate::meter::{DecayingMaximum, Meter, Seconds};
use crate::{Action, Counters, DisconnectCause, PeerId, WasteKind};

/// Bytes per second for each outbound peer, for each member, and for all other inbound peers.
const OUTBOUND_ALLOWANCE: f64 = 2_000.0;
const MEMBER_ALLOWANCE: f64 = 32_000.0;
const SHARED_INBOUND_ALLOWANCE: f64 = 32_000.0;
/// A peer earns this fraction of the bodies that it delivers.
const DELIVERY_FRACTION: f64 = 0.01;
/// The pool gets this fraction of the download rate. Liars can always spend all of it.
const POOL_FRACTION: f64 = 0.005;
/// Its least rate during a download, and its rate while nothing is requested.
const MIN_POOL_RATE: f64 = 16_000.0;
const IDLE_POOL_RATE: f64 = 256_000.0;
/// The balance of a new account. Debts are repaid only above it, so that they block no control
/// traffic.
const RESERVE: f64 = 16_000.0;
/// Covers the longest message of either protocol.
const MAX_BALANCE: f64 = 4_100_000.0;
/// Covers what an honest peer announces on a new connection.
const MAX_OVERDRAFT: f64 = 24_000.0;
/// On a slow link the allowances of many peers add up to its rate. They are void while a commit has
/// waited this long for an arriving block, and unrequested input exceeds this fraction of payloads.
const CROWDED_WAIT: Seconds = 4.0;
const CROWDED_FRACTION: f64 = 0.2;
/// Members announce most when their site waits, so theirs is void only above this many bytes per
/// second. Two full lists of importers are 2,500.
const CROWDING_RATE: f64 = 4_000.0;
/// Unrequested input that exceeds the payloads may keep the block from arriving at all. Each peer
/// above [`CROWDING_RATE`] then loses its allowance after this wait.
const SATURATED_WAIT: Seconds = 2.0;
/// An inbound peer below [`CROWDING_RATE`] is only kept out for this long. It may be a client that
/// needs this node, and a charge would take the shared allowance minutes to repay.
const CLIENT_BACKOFF: Seconds = 4.0;
/// The charge for a first flood, whose bytes in flight and in socket buffers are never read. It
/// doubles with each further flood, up to the following count.
const FLOOD_COST: f64 = 256_000.0;
const MAX_FLOOD_COUNT: i32 = 6;
/// A starved node dials a flooder after 1 s, and this many times later after each further flood
/// with no delivered body in between.
const URGENT_BACKOFF_FACTOR: f64 = 4.0;
/// The limit of that time for a peer that was closed on a crowded link.
const MAX_CROWDING_BACKOFF: Seconds = 16.0;
/// A repaid account is kept for this long after its last flood.
const FLOOD_RECORD_LIFETIME: Seconds = 600.0;
/// The link is idle while the rate is less than this fraction of what has filled it.
/// The difference repays debts, because a peer that wastes an idle link costs nothing.
const FULL_LINK_FRACTION: f64 = 0.93;
/// A link may be full although the congestion controller has not found that, as when it uses every
/// peer. Such a link counts as idle below the first fraction of its peak, and otherwise as idle by
/// the second fraction of its rate.
const STEADY_FRACTION: f64 = 0.97;
const TRIAL_FRACTION: f64 = 0.01;
/// The peak is that of an average, because a burst after a loss may exceed the link's rate.
const RATE_TIME_CONSTANT: Seconds = 1.5;
/// The peak must decay slowly enough for the average to fall below [`STEADY_FRACTION`] first.
const PEAK_TIME_CONSTANT: Seconds = 200.0;
/// Beyond this many accounts, an inbound one ends with its last connection; beyond twice as many, any.
const MAX_ACCOUNT_COUNT: usize = 4096;

/// A handshake wastes what a flooder has in flight: up to TCP's initial receive window. During a
/// download, those of all penalized hosts get this fraction of its rate, or [`OUTBOUND_ALLOWANCE`].
const HANDSHAKE_BYTES: f64 = 64_000.0;
const HANDSHAKE_FRACTION: f64 = 0.02;
/// Their limit in bytes per second. Flooders use all of it, and a member needs only one handshake.
const MAX_HANDSHAKE_RATE: f64 = 4.0 * HANDSHAKE_BYTES;
/// A flooder can change its node id. With this many penalized members, a host gets no new account.
const MAX_PENALIZED_MEMBER_COUNT: usize = 8;

const FLOOD_REASON: &str = "the peer floods the connection";
const CROWDING_REASON: &str = "closed to free the local link";

/// Whom a connection's waste is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Outbound(SocketAddr),
    InboundHost(IpAddr),
    /// Members behind one address have an account each.
    InboundMember(IpAddr, usize),
    /// Unrelated local programs share an address, so each connection has its own account.
    Local(PeerId),
}

impl Owner {
    pub(super) fn identify_inbound(id: PeerId, ip: IpAddr) -> Self {
        if is_localhost(ip) { Self::Local(id) } else { Self::InboundHost(identify_host(ip)) }
    }
}

#[derive(Debug, Default)]
struct Account {
    balance: f64,
    /// Unrequested bytes beyond the income, since the balance became negative or the last flood.
    overdraft: f64,
    /// Bytes of wasted replies that are not yet repaid.
    debt: f64,
    /// Recent floods, and the time of the last.
    flood_count: i32,
    flooded_at: Option<Seconds>,
    /// How long after that a starved node may dial the peer.
    urgent_backoff: Seconds,
    /// The recent rate of its unrequested input, and the time of the last report of any.
    unrequested: Option<(Meter, Seconds)>,
    /// The end of a [`CLIENT_BACKOFF`].
    admitted_at: Seconds,
    /// During a download, a penalized inbound host gets no handshake before this time.
    handshake_at: Seconds,
    /// The node id of the inbound member that last used it.
    member_id: Option<u64>,
    is_member: bool,
    connection_count: usize,
}

impl Account {
    fn deposit(&mut self, bytes: f64) {
        let repaid = (self.balance + bytes - RESERVE).clamp(0.0, self.debt);
        self.debt -= repaid;
        self.balance = (self.balance + bytes - repaid).min(MAX_BALANCE);
        self.overdraft = if self.balance < 0.0 { (self.overdraft - bytes).max(0.0) } else { 0.0 };
    }

    /// Returns the rate of unrequested input up to these `bytes`. A single long message has none,
    /// but on a slow link a flood arrives as such messages, seconds apart.
    fn record_unrequested(&mut self, now: Seconds, bytes: f64) -> f64 {
        let initial = (Meter::new(RATE_TIME_CONSTANT), Seconds::NEG_INFINITY);
        let (meter, reported_at) = self.unrequested.get_or_insert(initial);
        let interval = (now - std::mem::replace(reported_at, now)).max(RATE_TIME_CONSTANT);
        let rate = meter.get_rate(now).max(bytes / interval);
        meter.add(now, bytes);
        rate
    }

    fn add_usage(&mut self, Usage { delivered_bytes, wasted_bytes, withheld_bytes }: Usage) {
        self.debt += (wasted_bytes + withheld_bytes) as f64;
        self.deposit(DELIVERY_FRACTION * delivered_bytes as f64);
        if delivered_bytes > 0 {
            self.urgent_backoff = 0.0;
        }
    }

    /// Without a flood, the peer is closed for crowding. It may be honest, so that costs it no more
    /// than one flood, however often it happens.
    fn charge_disconnect(&mut self, now: Seconds, is_flood: bool) {
        let backoff = (URGENT_BACKOFF_FACTOR * self.urgent_backoff).max(1.0);
        if is_flood {
            self.balance = self.balance.min(0.0) - FLOOD_COST * 2f64.powi(self.flood_count);
            self.flood_count = (self.flood_count + 1).min(MAX_FLOOD_COUNT);
            self.urgent_backoff = backoff;
        } else {
            self.balance = self.balance.min(-FLOOD_COST);
            self.urgent_backoff = self.urgent_backoff.max(backoff.min(MAX_CROWDING_BACKOFF));
        }
        (self.overdraft, self.flooded_at) = (0.0, Some(now));
    }

    /// Returns the bytes that would repay the debt and restore the reserve.
    fn get_deficit(&self) -> f64 {
        self.debt + (RESERVE - self.balance).max(0.0)
    }
}

/// Whether nothing shows that the link is full.
fn is_peer_limited(demand: Demand) -> bool {
    !matches!(demand, Demand::Behind { is_peer_limited: false, .. })
}

/// Divides `bytes` equally between `accounts`, and gives none more than `get_limit` of it.
fn divide_bytes<'a>(
    mut bytes: f64,
    accounts: impl Iterator<Item = &'a mut Account>,
    get_limit: fn(&Account) -> f64,
    add_bytes: fn(&mut Account, f64),
) {
    let mut accounts: Vec<_> = accounts.filter(|account| get_limit(account) > 0.0).collect();
    accounts.sort_by(|left, right| get_limit(right).total_cmp(&get_limit(left)));
    while let Some(account) = accounts.pop() {
        let share = get_limit(account).min(bytes / (accounts.len() + 1) as f64);
        add_bytes(account, share);
        bytes -= share;
    }
}

#[derive(Debug)]
pub(super) struct WasteLedger {
    accounts: BTreeMap<Owner, Account>,
    /// Each with whether serving it is paused.
    connections: BTreeMap<PeerId, (Owner, bool)>,
    meter: Meter,
    unrequested_meter: Meter,
    peak_rate: DecayingMaximum,
    updated_at: Seconds,
    is_downloading: bool,
    demand: Demand,
    head_sender: Option<PeerId>,
    /// The link then idles because replies are late, and debtors would only add to that.
    is_window_limited: bool,
    wasted_bytes: u64,
    flood_count: u64,
}

impl WasteLedger {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            accounts: BTreeMap::new(),
            connections: BTreeMap::new(),
            meter: Meter::new(RATE_TIME_CONSTANT),
            unrequested_meter: Meter::new(RATE_TIME_CONSTANT),
            peak_rate: DecayingMaximum::new(PEAK_TIME_CONSTANT),
            updated_at: now,
            is_downloading: true,
            demand: Demand::FreshTip,
            head_sender: None,
            is_window_limited: false,
            wasted_bytes: 0,
            flood_count: 0,
        }
    }

    /// Whether the penalized host `owner` may start a handshake, in which it may prove to be a member.
    pub(super) fn allows_handshake(&self, now: Seconds, owner: Owner) -> bool {
        !self.is_downloading || self.accounts.get(&owner).is_none_or(|it| it.handshake_at <= now)
    }

    /// Delays the next such handshake of `owner`, until the bytes that it has in flight are paid for.
    pub(super) fn pause_handshakes(&mut self, now: Seconds, owner: Owner) {
        let host_count = 1 + self.accounts.values().filter(|it| it.handshake_at > now).count();
        let rate = (HANDSHAKE_FRACTION * self.meter.get_rate(now))
            .clamp(OUTBOUND_ALLOWANCE, MAX_HANDSHAKE_RATE);
        if let (Owner::InboundHost(_), Some(account)) = (owner, self.accounts.get_mut(&owner)) {
            account.handshake_at = now + HANDSHAKE_BYTES * host_count as f64 / rate;
        }
    }

    pub(super) fn add_totals(&self, counters: Counters) -> Counters {
        Counters { wasted_bytes: self.wasted_bytes, floods: self.flood_count, ..counters }
    }

    /// Whether `owner` may have a new connection. A starved node must not wait for the balance,
    /// because the only honest peer may have sent one large message unasked.
    pub(super) fn allows_connection(&self, now: Seconds, owner: Owner, is_starved: bool) -> bool {
        let Some(account) = self.accounts.get(&owner) else { return true };
        let is_excused = |at| is_starved && now - at >= account.urgent_backoff;
        now >= account.admitted_at
            && (account.balance >= 0.0 || account.flooded_at.is_none_or(is_excused))
    }

    /// Whether `owner` may be dialed for a hold, which otherwise ignores every backoff.
    pub(super) fn allows_redial(&self, now: Seconds, owner: Owner) -> bool {
        self.accounts.get(&owner).is_none_or(|account| account.flood_count < 2)
            || self.allows_connection(now, owner, true)
    }

    pub(super) fn add_connection(&mut self, id: PeerId, owner: Owner) {
        let create_account = || Account { balance: RESERVE, ..Account::default() };
        self.accounts.entry(owner).or_insert_with(create_account).connection_count += 1;
        self.connections.insert(id, (owner, false));
    }

    pub(super) fn find_owner(&self, id: PeerId) -> Option<Owner> {
        self.connections.get(&id).map(|(owner, _)| *owner)
    }

    /// Charges `owner` for a complete reply of `length` bytes that was invalid.
    pub(super) fn charge_invalid_reply(&mut self, owner: Owner, length: usize) {
        self.wasted_bytes += length as u64;
        self.accounts.entry(owner).and_modify(|account| account.debt += length as f64);
    }

    pub(super) fn remove_connection(&mut self, id: PeerId) {
        let Some((owner, _)) = self.connections.remove(&id) else { return };
        let max_count = match owner {
            Owner::Outbound(_) => 2 * MAX_ACCOUNT_COUNT,
            Owner::InboundHost(_) | Owner::InboundMember(..) => MAX_ACCOUNT_COUNT,
            Owner::Local(_) => 0,
        };
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        account.connection_count -= 1;
        if account.connection_count == 0 && self.accounts.len() > max_count {
            self.accounts.remove(&owner);
        }
    }

    /// Whether the connection `id` has lost its allowance, because unrequested input delays the next
    /// block. A follower needs one relay of heartbeats, so the oldest keeps it.
    fn is_crowding(&self, now: Seconds, id: PeerId, own_rate: f64, peers: &PeerTable) -> bool {
        let (Demand::Behind { commit_wait, .. }, Some(peer)) = (self.demand, peers.get(&id)) else {
            return false;
        };
        let (rate, payload_rate) = (self.unrequested_meter.get_rate(now), self.meter.get_rate(now));
        let is_crowded = self.head_sender.is_some()
            && commit_wait > CROWDED_WAIT
            && rate > CROWDED_FRACTION * payload_rate;
        let is_void = match own_rate > CROWDING_RATE {
            true => is_crowded || (commit_wait > SATURATED_WAIT && rate > payload_rate),
            false => is_crowded && !peer.capabilities().is_member(),
        };
        let find_relay = || peers.iter().find(|(_, peer)| peer.relays_heartbeats(now));
        is_void
            && !peer.link().has_recent_payload(now)
            && find_relay().is_none_or(|(relay, _)| *relay != id)
    }

    /// Charges `bytes` to the connection `id`, and closes its owner's connections after a flood.
    pub(super) fn charge_waste(
        &mut self,
        now: Seconds,
        id: PeerId,
        (kind, bytes): (WasteKind, f64),
        peers: &mut PeerTable,
    ) {
        let peer = peers.get_mut(&id).filter(|_| kind != WasteKind::Decoding);
        let is_inbound = peer.as_ref().is_some_and(|it| it.is_inbound());
        let uncovered_bytes = peer.map_or(bytes, |it| it.control_credit_mut().spend_bytes(bytes));
        // Or one slow block would close all clients, whose shared allowance takes minutes to repay that.
        if is_inbound && uncovered_bytes == 0.0 {
            return;
        }
        if kind == WasteKind::Unrequested {
            self.unrequested_meter.add(now, bytes);
        }
        let bytes = uncovered_bytes;
        let Some(&(owner, _)) = self.connections.get(&id) else { return };
        let account = self.accounts.get_mut(&owner).filter(|_| kind == WasteKind::Unrequested);
        let own_rate = account.map_or(0.0, |account| account.record_unrequested(now, bytes));
        let is_crowding = self.is_crowding(now, id, own_rate, peers);
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        self.wasted_bytes += bytes as u64;
        let unpaid = (bytes - account.balance.max(0.0)).max(0.0);
        let is_flood = account.overdraft + unpaid >= MAX_OVERDRAFT;
        match kind {
            WasteKind::Requests if !self.is_downloading => {}
            WasteKind::Requests => account.balance -= bytes,
            WasteKind::Decoding => account.debt += bytes,
            WasteKind::Unrequested
                if self.head_sender == Some(id) || !(is_flood || is_crowding) =>
            {
                account.balance -= bytes;
                account.overdraft += unpaid;
            }
            WasteKind::Unrequested => {
                let is_light = own_rate.max(bytes / RATE_TIME_CONSTANT) <= CROWDING_RATE;
                match is_inbound && !is_flood && is_light {
                    true => account.admitted_at = now + CLIENT_BACKOFF,
                    false => account.charge_disconnect(now, is_flood),
                }
                self.pause_handshakes(now, owner);
                self.flood_count += u64::from(is_flood);
                tracing::debug!(?owner, is_flood, "disconnected a peer for unrequested input");
                let reason = if is_flood { FLOOD_REASON } else { CROWDING_REASON };
                for (id, _) in self.connections.iter().filter(|(_, it)| it.0 == owner) {
                    peers.close(*id, DisconnectCause::closed(reason));
                }
            }
        }
        self.update_peer(id, peers);
    }

    /// Charges what the peer's link has measured, and applies its account to it.
    pub(super) fn update_peer(&mut self, id: PeerId, peers: &mut PeerTable) {
        if let Some(&(Owner::InboundHost(host), _)) = self.connections.get(&id)
            && let Some(member_id) = peers.get(&id).and_then(Peer::member_id)
        {
            self.move_member(id, (host, member_id), peers);
        }
        let Some((owner, was_paused)) = self.connections.get_mut(&id) else { return };
        let (Some(account), Some(peer)) = (self.accounts.get_mut(owner), peers.get_mut(&id)) else {
            return;
        };
        account.is_member = peer.capabilities().is_member();
        let mut usage = peer.link_mut().take_usage();
        if is_peer_limited(self.demand) && !self.is_window_limited {
            // A request that gets no reply costs only the turn of another transfer.
            usage.withheld_bytes = 0;
        }
        if usage.wasted_bytes > 0 {
            self.wasted_bytes += usage.wasted_bytes as u64;
            tracing::debug!(?owner, bytes = usage.wasted_bytes, "charged a wasted reply");
        }
        account.add_usage(usage);
        let is_advancing =
            matches!(self.demand, Demand::Behind { .. }) && !self.demand.is_starved();
        peer.set_in_debt(account.debt > 0.0, is_advancing);
        let is_paused = account.balance < 0.0;
        if std::mem::replace(was_paused, is_paused) != is_paused {
            peers.push_action(Action::PauseServing { peer: id, is_paused });
        }
    }

    /// Gives the connection `id`, which has proved the fleet key, an account of its own.
    fn move_member(&mut self, id: PeerId, member: (IpAddr, u64), peers: &mut PeerTable) {
        let owner = self.select_member_account(member);
        let is_allowed = self.allows_connection(self.updated_at, owner, false);
        self.remove_connection(id);
        self.add_connection(id, owner);
        if is_allowed {
            self.accounts.entry(owner).and_modify(|it| it.member_id = Some(member.1));
            self.accounts
                .entry(Owner::InboundHost(member.0))
                .and_modify(|it| it.handshake_at = 0.0);
        } else {
            peers.close(id, DisconnectCause::closed(FLOOD_REASON));
        }
    }

    /// Returns the last account of `member_id`, or else the first of `host` that is neither in use nor
    /// penalized.
    fn select_member_account(&self, (host, member_id): (IpAddr, u64)) -> Owner {
        let owners = Owner::InboundMember(host, 0)..=Owner::InboundMember(host, usize::MAX);
        let unused = self.accounts.range(owners).filter(|(_, it)| it.connection_count == 0);
        let is_penalized = |owner| !self.allows_connection(self.updated_at, owner, false);
        let own = unused.clone().find(|(_, it)| it.member_id == Some(member_id));
        let excess = unused.filter(|it| is_penalized(*it.0)).nth(MAX_PENALIZED_MEMBER_COUNT - 1);
        if let Some((owner, _)) = own.or(excess) {
            return *owner;
        }
        let is_taken = |owner| {
            is_penalized(owner)
                || self.accounts.get(&owner).is_some_and(|it| it.connection_count > 0)
        };
        let index = (0..).take_while(|index| is_taken(Owner::InboundMember(host, *index))).count();
        Owner::InboundMember(host, index)
    }

    /// Returns the unused part of the link, in bytes per second.
    fn estimate_idle_rate(&self, now: Seconds, download_rate: f64, link_rate: f64) -> f64 {
        let used_rate = download_rate.max(self.meter.get_rate(now));
        let peak_rate = self.peak_rate.get_value(now);
        if self.is_window_limited {
            0.0
        } else if !is_peer_limited(self.demand) || link_rate > FULL_LINK_FRACTION * peak_rate {
            (FULL_LINK_FRACTION * link_rate - used_rate).max(0.0)
        } else if used_rate < STEADY_FRACTION * peak_rate {
            peak_rate
        } else {
            TRIAL_FRACTION * download_rate
        }
    }

    /// Pays the income since the last call.
    pub(super) fn update_accounts(
        &mut self,
        now: Seconds,
        position: SyncPosition,
        peers: &mut PeerTable,
    ) {
        let SyncPosition {
            demand, download_rate, link_rate, head_sender, is_window_limited, ..
        } = position;
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        (self.demand, self.head_sender) = (demand, head_sender);
        self.is_window_limited = is_window_limited;
        self.is_downloading = peers.has_requests() || download_rate > MIN_POOL_RATE;
        // A pause for lack of quota or memory must not look like an idle link afterwards.
        let rate = if is_window_limited { self.meter.get_rate(now) } else { 0.0 };
        self.meter.add(now, elapsed.min(RATE_TIME_CONSTANT / 10.0) * download_rate.max(rate));
        self.peak_rate.add(now, self.meter.get_rate(now));
        let idle_bytes = elapsed * self.estimate_idle_rate(now, download_rate, link_rate);
        let mut strangers = Vec::new();
        for (owner, account) in &mut self.accounts {
            match owner {
                _ if account.is_member => account.deposit(elapsed * MEMBER_ALLOWANCE),
                Owner::Outbound(_) => account.deposit(elapsed * OUTBOUND_ALLOWANCE),
                _ => strangers.push(account),
            }
        }
        let bytes = elapsed * SHARED_INBOUND_ALLOWANCE;
        divide_bytes(bytes, strangers.into_iter(), Account::get_deficit, Account::deposit);
        let min_rate = if self.is_downloading { MIN_POOL_RATE } else { IDLE_POOL_RATE };
        let bytes = elapsed * min_rate.max(POOL_FRACTION * download_rate);
        divide_bytes(bytes, self.accounts.values_mut(), Account::get_deficit, Account::deposit);
        let repay_debt = |account: &mut Account, bytes| account.debt -= bytes;
        divide_bytes(idle_bytes, self.accounts.values_mut(), |it| it.debt, repay_debt);

        self.accounts.retain(|_, account| {
            let is_expired = |at: &mut Seconds| now - *at > FLOOD_RECORD_LIFETIME;
            if account.balance >= 0.0 && account.flooded_at.take_if(is_expired).is_some() {
                (account.flood_count, account.urgent_backoff) = (0, 0.0);
            }
            account.connection_count > 0
                || account.get_deficit() > 0.0
                || account.flooded_at.is_some()
                || account.handshake_at.max(account.admitted_at) > now
        });
        for id in self.connections.keys().copied().collect::<Vec<_>>() {
            self.update_peer(id, peers);
        }
    }
}

#[cfg(test)]
mod tests;
