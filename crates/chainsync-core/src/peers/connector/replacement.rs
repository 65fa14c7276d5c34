//! An address may stand for several servers, so a new connection to it may reach one with the next block.

use super::Connector;
use crate::meter::Seconds;
use crate::peers::PeerTable;

/// The time between two replacements. It is longer than a peer's handshake and
/// header sync at the tip, and a fleet whose chain has halted opens few connections.
const REPLACEMENT_INTERVAL: Seconds = 10.0;

/// What a stalled node needs, and no peer offers.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MissingPart {
    Header,
    Body,
}

impl Connector {
    /// Closes the oldest idle connection to a listed address at intervals, once a part of the next
    /// block has been missing for half an interval.
    pub(crate) fn replace_idle_connection(
        &mut self,
        now: Seconds,
        missing_part: Option<MissingPart>,
        peers: &mut PeerTable,
    ) {
        let Some(missing_part) = missing_part else {
            self.replaced_at = self.replaced_at.max(now - REPLACEMENT_INTERVAL / 2.0);
            return;
        };
        if now - self.replaced_at < REPLACEMENT_INTERVAL {
            return;
        }
        let oldest = peers.iter_mut().find(|(_, peer)| {
            let idle_since = match missing_part {
                MissingPart::Header => peer.useful_at(),
                // Headers and later bodies bring that body no nearer.
                MissingPart::Body => peer.connected_at(),
            };
            !(peer.is_inbound() || peer.is_discovered() || peer.is_challenging())
                && peer.link().get_request_count() == 0
                && now - idle_since > REPLACEMENT_INTERVAL / 2.0
        });
        if let Some((&id, peer)) = oldest {
            // The peer has not failed, so its backoff must not grow.
            peer.record_delivery(now);
            self.replaced_at = now;
            peers.reconnect(id, "closed because no peer has the next block");
        }
    }
}
