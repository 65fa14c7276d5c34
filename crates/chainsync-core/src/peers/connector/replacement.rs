//! An address may stand for several servers, so a new connection to it may reach one with the next block.

use super::Connector;
use crate::meter::Seconds;
use crate::peers::PeerTable;

/// The time between two replacements. It is longer than a peer's handshake and
/// header sync at the tip, and a fleet whose chain has halted opens few connections.
const REPLACEMENT_INTERVAL: Seconds = 10.0;

impl Connector {
    /// Closes the oldest idle connection to a listed address at intervals, once `lacks_block` has
    /// held for half an interval.
    pub(crate) fn replace_idle_connection(
        &mut self,
        now: Seconds,
        lacks_block: bool,
        peers: &mut PeerTable,
    ) {
        if !lacks_block {
            self.replaced_at = self.replaced_at.max(now - REPLACEMENT_INTERVAL / 2.0);
        }
        if now - self.replaced_at < REPLACEMENT_INTERVAL {
            return;
        }
        let oldest = peers.iter_mut().find(|(_, peer)| {
            !(peer.is_inbound() || peer.is_discovered() || peer.is_challenging())
                && peer.link().get_request_count() == 0
                && now - peer.useful_at() > REPLACEMENT_INTERVAL / 2.0
        });
        if let Some((&id, peer)) = oldest {
            // The peer has not failed, so its backoff must not grow.
            peer.record_delivery(now);
            self.replaced_at = now;
            peers.reconnect(id, "closed because no peer has the next block");
        }
    }
}
