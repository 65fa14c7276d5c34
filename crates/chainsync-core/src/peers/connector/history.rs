//! What the next coordinator of a process keeps of its peers, after a storage fault.

use std::net::SocketAddr;

use super::Connector;
use crate::meter::Seconds;
use crate::peers::address_book::Entry;
use crate::peers::inbound::HostBans;
use crate::peers::names::Names;

/// The bans and the resolved addresses of a coordinator that is being replaced.
#[derive(Debug)]
pub struct PeerHistory {
    names: Names,
    banned_entries: Vec<(SocketAddr, Entry)>,
    host_bans: HostBans,
    /// The driver's monotonic time at which the clock of these times was 0.
    clock_origin: Seconds,
}

impl Connector {
    pub(crate) fn take_history(&mut self, now: Seconds, clock_origin: Seconds) -> PeerHistory {
        PeerHistory {
            names: std::mem::take(&mut self.names),
            banned_entries: std::mem::take(&mut self.book).into_banned_entries(now),
            host_bans: self.inbound.take_bans(),
            clock_origin,
        }
    }

    /// Must precede the first dial.
    pub(crate) fn restore_history(
        &mut self,
        now: Seconds,
        clock_origin: Seconds,
        history: PeerHistory,
    ) {
        let offset = history.clock_origin - clock_origin;
        self.names.restore_addresses(history.names, offset);
        self.book.restore_bans(history.banned_entries, offset);
        self.inbound.restore_bans(history.host_bans, offset);
        self.copy_names(now);
    }
}
