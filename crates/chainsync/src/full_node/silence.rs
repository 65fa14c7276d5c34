//! Detects a half-open connection of the full node, which it would keep for up to 20 minutes.

use std::time::Duration;

use super::rpc::{PeerInfo, list_nonces};

/// A sidecar answers a ping or a handshake within this time.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// What the full node must do about its connection to the sidecar.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum SilenceAction {
    Ping,
    Disconnect { peer_id: u64 },
}

#[derive(Debug, Default)]
pub(super) struct SilenceDetector {
    /// The id and the received bytes of each watched connection, and since when it has had them.
    counters: Vec<((u64, u64), Duration)>,
}

impl SilenceDetector {
    /// Records the `peers` of a full node that has not connected an offered block.
    pub(super) fn record_peers(
        &mut self,
        now: Duration,
        peers: &[PeerInfo],
    ) -> Option<SilenceAction> {
        // An unfinished handshake does not show who the peer is.
        let has_sidecar = !list_nonces(peers).is_empty();
        let is_watched =
            |peer: &&PeerInfo| peer.parse_nonce().is_some() || (!has_sidecar && peer.is_dialing());
        let (previous, mut action) = (std::mem::take(&mut self.counters), None);
        for peer in peers.iter().filter(is_watched) {
            let counter = (peer.id, peer.bytesrecv);
            let since = previous.iter().find(|it| it.0 == counter).map_or(now, |it| it.1);
            self.counters.push((counter, since));
            let is_overdue =
                peer.is_dialing() || peer.pingwait >= Some(SILENCE_TIMEOUT.as_secs_f64());
            if is_overdue && now >= since + SILENCE_TIMEOUT {
                action = Some(SilenceAction::Disconnect { peer_id: peer.id });
            } else if now > since && peer.pingwait.is_none() && !peer.is_dialing() {
                action.get_or_insert(SilenceAction::Ping);
            }
        }
        action
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_is_closed_only_if_nothing_arrives_during_an_overdue_ping() {
        let mut detector = SilenceDetector::default();
        for (second, byte_count, ping_wait, expected) in [
            (0, 10, None, None),
            (60, 10, None, Some(SilenceAction::Ping)),
            (61, 10, Some(1.0), None),
            (66, 20, Some(6.0), None),
            (71, 20, Some(11.0), Some(SilenceAction::Disconnect { peer_id: 3 })),
        ] {
            let peers: Vec<PeerInfo> = serde_json::from_value(serde_json::json!([{
                "id": 3, "bytesrecv": byte_count, "pingwait": ping_wait,
                "bytesrecv_per_msg": { "verack": 24 },
                "inbound": false, "version": 70016, "subver": "/chainsync:1(ab)/",
            }]))
            .unwrap();
            assert_eq!(detector.record_peers(Duration::from_secs(second), &peers), expected);
        }
    }
}
