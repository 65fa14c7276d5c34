//! Charges each peer for the bytes that it wastes, and limits their sum to a part of the link.
//!
//! An account outlives its connections. Its income is a fixed allowance, a part of the bodies that
//! its peer delivers, and an equal part of a pool that grows with the download rate.
//!
//! | State of the account | Effect |
//! | --- | --- |
//! | Owes for replies that were broken off or withheld | Its peer is asked only for the head run |
//! | Negative balance | Its peer's requests wait |
//! | [`MAX_OVERDRAFT`] more of unrequested input | It is disconnected until the balance recovers |
//!
//! See `journal/waste.md`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use super::PeerTable;
use super::link::Usage;
use super::subnet::{identify_host, is_localhost};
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
/// The charge for a first flood, whose bytes in flight and in socket buffers are never read. It
/// doubles with each further flood, up to the following count.
const FLOOD_COST: f64 = 256_000.0;
const MAX_FLOOD_COUNT: i32 = 6;
/// A starved node dials a flooder after 1 s, and this many times later after each further flood.
const URGENT_BACKOFF_FACTOR: f64 = 4.0;
/// A repaid account is kept for this long after its last flood.
const FLOOD_RECORD_LIFETIME: Seconds = 600.0;
/// Below this fraction of its recent peak the link is idle. The difference repays debts, because a
/// peer that wastes an idle link costs nothing.
const FULL_LINK_FRACTION: f64 = 0.93;
/// The peak is that of an average, because a burst after a loss may exceed the link's rate.
const RATE_TIME_CONSTANT: Seconds = 1.5;
const PEAK_TIME_CONSTANT: Seconds = 15.0;
/// Beyond this many accounts, that of an inbound host ends with its last connection.
const MAX_ACCOUNT_COUNT: usize = 4096;

/// Whom a connection's waste is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Outbound(SocketAddr),
    InboundHost(IpAddr),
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
    /// Unrequested bytes since the balance became negative, or since the last flood.
    overdraft: f64,
    /// Bytes of wasted replies that are not yet repaid.
    debt: f64,
    /// Floods since the peer last delivered a body, and the time of the last flood.
    flood_count: i32,
    flooded_at: Option<Seconds>,
    is_member: bool,
    connection_count: usize,
}

impl Account {
    fn deposit(&mut self, bytes: f64) {
        let repaid = (self.balance + bytes - RESERVE).clamp(0.0, self.debt);
        self.debt -= repaid;
        self.balance = (self.balance + bytes - repaid).min(MAX_BALANCE);
        if self.balance >= 0.0 {
            self.overdraft = 0.0;
        }
    }

    fn add_usage(&mut self, Usage { delivered_bytes, wasted_bytes }: Usage) {
        self.debt += wasted_bytes as f64;
        self.deposit(DELIVERY_FRACTION * delivered_bytes as f64);
        if delivered_bytes > 0 {
            self.flood_count = 0;
        }
    }

    /// Returns the bytes that would repay the debt and restore the reserve.
    fn get_deficit(&self) -> f64 {
        self.debt + (RESERVE - self.balance).max(0.0)
    }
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
    peak_rate: DecayingMaximum,
    updated_at: Seconds,
    is_downloading: bool,
    head_sender: Option<PeerId>,
    wasted_bytes: u64,
    flood_count: u64,
}

impl WasteLedger {
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            accounts: BTreeMap::new(),
            connections: BTreeMap::new(),
            meter: Meter::new(RATE_TIME_CONSTANT),
            peak_rate: DecayingMaximum::new(PEAK_TIME_CONSTANT),
            updated_at: now,
            is_downloading: true,
            head_sender: None,
            wasted_bytes: 0,
            flood_count: 0,
        }
    }

    pub(super) fn add_totals(&self, counters: Counters) -> Counters {
        Counters { wasted_bytes: self.wasted_bytes, floods: self.flood_count, ..counters }
    }

    /// Whether `owner` may have a new connection. A starved node must not wait for the balance,
    /// because the only honest peer may have sent one large message unasked.
    pub(super) fn allows_connection(&self, now: Seconds, owner: Owner, is_starved: bool) -> bool {
        let Some(account) = self.accounts.get(&owner) else { return true };
        let backoff = URGENT_BACKOFF_FACTOR.powi(account.flood_count - 1);
        account.balance >= 0.0
            || account.flooded_at.is_none_or(|at| is_starved && now - at >= backoff)
    }

    pub(super) fn add_connection(&mut self, id: PeerId, owner: Owner) {
        let create_account = || Account { balance: RESERVE, ..Account::default() };
        self.accounts.entry(owner).or_insert_with(create_account).connection_count += 1;
        self.connections.insert(id, (owner, false));
    }

    pub(super) fn remove_connection(&mut self, id: PeerId) {
        let Some((owner, _)) = self.connections.remove(&id) else { return };
        let is_full = self.accounts.len() > MAX_ACCOUNT_COUNT;
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        account.connection_count -= 1;
        let is_kept = match owner {
            Owner::Outbound(_) => true,
            Owner::InboundHost(_) => !is_full || account.connection_count > 0,
            Owner::Local(_) => false,
        };
        if !is_kept {
            self.accounts.remove(&owner);
        }
    }

    /// Charges `bytes` to the connection `id`, and closes its owner's connections after a flood.
    pub(super) fn charge_waste(
        &mut self,
        now: Seconds,
        id: PeerId,
        (kind, bytes): (WasteKind, f64),
        peers: &mut PeerTable,
    ) {
        let Some(&(owner, _)) = self.connections.get(&id) else { return };
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        self.wasted_bytes += bytes as u64;
        let unpaid = (bytes - account.balance.max(0.0)).max(0.0);
        match kind {
            WasteKind::Requests if !self.is_downloading => {}
            WasteKind::Requests => account.balance -= bytes,
            WasteKind::Decoding => account.debt += bytes,
            WasteKind::Unrequested
                if account.overdraft + unpaid <= MAX_OVERDRAFT || self.head_sender == Some(id) =>
            {
                account.balance -= bytes;
                account.overdraft += unpaid;
            }
            WasteKind::Unrequested => {
                let cost = FLOOD_COST * 2f64.powi(account.flood_count);
                (account.balance, account.overdraft) = (account.balance.min(0.0) - cost, 0.0);
                account.flood_count = (account.flood_count + 1).min(MAX_FLOOD_COUNT);
                account.flooded_at = Some(now);
                self.flood_count += 1;
                tracing::debug!(?owner, "disconnected a peer that floods");
                for (id, _) in self.connections.iter().filter(|(_, it)| it.0 == owner) {
                    peers.close(*id, DisconnectCause::closed("the peer floods the connection"));
                }
            }
        }
        self.update_peer(id, peers);
    }

    /// Charges what the peer's link has measured, and applies its account to it.
    pub(super) fn update_peer(&mut self, id: PeerId, peers: &mut PeerTable) {
        let Some((owner, was_paused)) = self.connections.get_mut(&id) else { return };
        let (Some(account), Some(peer)) = (self.accounts.get_mut(owner), peers.get_mut(&id)) else {
            return;
        };
        account.is_member = peer.capabilities.is_member();
        let usage = peer.link.take_usage();
        self.wasted_bytes += usage.wasted_bytes as u64;
        account.add_usage(usage);
        peer.set_in_debt(account.debt > 0.0);
        let is_paused = account.balance < 0.0;
        if std::mem::replace(was_paused, is_paused) != is_paused {
            peers.push_action(Action::PauseServing { peer: id, is_paused });
        }
    }

    /// Pays the income since the last call, at a `download_rate` in payload bytes per second.
    /// `head_sender` is not disconnected.
    pub(super) fn update_accounts(
        &mut self,
        now: Seconds,
        download_rate: f64,
        head_sender: Option<PeerId>,
        peers: &mut PeerTable,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.head_sender = head_sender;
        self.is_downloading = peers.has_requests() || download_rate > MIN_POOL_RATE;
        self.meter.add(now, elapsed.min(RATE_TIME_CONSTANT / 10.0) * download_rate);
        self.peak_rate.add(now, self.meter.get_rate(now));
        let is_stranger = |owner: &Owner, account: &Account| {
            !account.is_member && !matches!(owner, Owner::Outbound(_))
        };
        let (mut strangers, others): (Vec<_>, Vec<_>) =
            self.accounts.iter_mut().partition(|(owner, account)| is_stranger(owner, account));
        for (_, account) in others {
            let allowance = if account.is_member { MEMBER_ALLOWANCE } else { OUTBOUND_ALLOWANCE };
            account.deposit(elapsed * allowance);
        }
        let strangers = strangers.iter_mut().map(|(_, account)| &mut **account);
        let bytes = elapsed * SHARED_INBOUND_ALLOWANCE;
        divide_bytes(bytes, strangers, Account::get_deficit, Account::deposit);
        let min_rate = if self.is_downloading { MIN_POOL_RATE } else { IDLE_POOL_RATE };
        let bytes = elapsed * min_rate.max(POOL_FRACTION * download_rate);
        divide_bytes(bytes, self.accounts.values_mut(), Account::get_deficit, Account::deposit);
        let idle_rate =
            (FULL_LINK_FRACTION * self.peak_rate.get_value(now) - download_rate).max(0.0);
        let repay_debt = |account: &mut Account, bytes| account.debt -= bytes;
        divide_bytes(elapsed * idle_rate, self.accounts.values_mut(), |it| it.debt, repay_debt);

        self.accounts.retain(|_, account| {
            account
                .flooded_at
                .take_if(|at| account.balance >= 0.0 && now - *at > FLOOD_RECORD_LIFETIME);
            account.connection_count > 0
                || account.get_deficit() > 0.0
                || account.flooded_at.is_some()
        });
        for id in self.connections.keys().copied().collect::<Vec<_>>() {
            self.update_peer(id, peers);
        }
    }
}
