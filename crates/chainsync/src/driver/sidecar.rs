//! Tells the full node from the other clients of a sidecar listener, decides which headers it gets,
//! and announces them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, BlockId, PeerId, SIDECAR_SLOT_COUNT, Status, Work};

use super::Components;
use crate::serving::FullNodeOffer;

/// Each announcement of an unknown block may start another header sync of the full node.
const INITIAL_SYNC_ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);
/// After an ordinary reorg, the offered blocks outweigh the replaced ones within this time.
const REORG_TIMEOUT: Duration = Duration::from_secs(3);

/// What to do on a client's connection.
#[derive(Clone, Copy, Debug)]
pub(super) enum ClientAction {
    Announce(Claim),
    Close,
}

/// A client whose handshake is complete.
#[derive(Debug, Default)]
struct Client {
    /// From its handshake.
    nonce: u64,
    is_full_node: bool,
    /// The last announcement, and its time.
    announcement: Option<(BlockHash, Duration)>,
    /// The header with the most work that it could get, and when that was last in the main log.
    best_header: Option<(BlockId, Work, Duration)>,
}

#[derive(Debug, Default)]
pub(super) struct SidecarClients {
    clients: BTreeMap<PeerId, Client>,
    /// The connections in the slots that are reserved for the full node's address, oldest first.
    local_peers: Vec<PeerId>,
    reconnect_count: u64,
}

impl SidecarClients {
    pub(super) fn add_local_peer(&mut self, peer: PeerId) {
        self.local_peers.push(peer);
    }

    /// Returns the connection that must yield its slot to a new one, which may be the full node's.
    pub(super) fn find_evicted_peer(&self) -> Option<PeerId> {
        let oldest = self.local_peers.iter().copied().find(|peer| !self.is_full_node(*peer));
        oldest
            .or(self.local_peers.first().copied())
            .filter(|_| self.local_peers.len() >= SIDECAR_SLOT_COUNT)
    }

    pub(super) fn add_client(&mut self, peer: PeerId, nonce: u64) {
        self.clients.insert(peer, Client { nonce, ..Client::default() });
    }

    pub(super) fn remove_client(&mut self, peer: PeerId) {
        self.clients.remove(&peer);
        self.local_peers.retain(|other| *other != peer);
    }

    pub(super) fn is_full_node(&self, peer: PeerId) -> bool {
        self.clients.get(&peer).is_some_and(|client| client.is_full_node)
    }

    /// Passes the limits that follow from `status` to the server.
    pub(super) fn update_offer(
        &mut self,
        now: Duration,
        status: &Status,
        components: &Components,
    ) -> Vec<(PeerId, ClientAction)> {
        let Some(monitor) = &components.full_node else { return Vec::new() };
        let (server, position) = (&components.network.server, monitor.get_position());
        for client in self.clients.values_mut() {
            client.is_full_node |= position.nonces.contains(&client.nonce);
        }
        monitor.set_unknown_client(
            self.clients.values().rfind(|it| !it.is_full_node).map(|it| it.nonce),
        );
        let read_header = |height| {
            let records = components.reader.read_headers(height, 1)?;
            Ok((BlockId { height, hash: records.get(0).hash }, records.get(0).total_work))
        };
        let is_replaced = |tip: BlockId| !read_header(tip.height).is_ok_and(|it| it.0 == tip);
        if monitor.capture.delay_reorg(position.tip.is_some_and(is_replaced)) {
            return Vec::new();
        }
        // A full node requests no block before its headers have its minimum chain work. After that
        // a header whose body may never come would only occupy its request slots.
        let height = match position.is_initial_sync {
            true => u64::MAX,
            false => status.downloaded_height.max(status.commit_limit),
        };
        let header = read_header(height.min(status.offered_tip.height));
        let Ok((tip, work)) = header.inspect_err(|error| components.reader.report_error(error))
        else {
            return Vec::new();
        };
        let peers = self.clients.keys().copied().filter(|peer| self.is_full_node(*peer)).collect();
        *server.full_node_offer.lock() =
            Some(FullNodeOffer { tip, downloaded_height: status.downloaded_height, peers });
        server.connected_height.store(position.connected_height, Relaxed);
        let has_mark_change =
            std::mem::replace(&mut self.reconnect_count, position.reconnect_count)
                != position.reconnect_count;
        let interval = INITIAL_SYNC_ANNOUNCE_INTERVAL * u32::from(position.is_initial_sync);
        let select_action = |client: &mut Client| {
            let (best, best_work, seen_at) = client.best_header.get_or_insert((tip, work, now));
            if work >= *best_work {
                (*best, *best_work) = (tip, work);
            }
            if *best == tip || read_header(best.height).is_ok_and(|(block, _)| block == *best) {
                *seen_at = now;
            }
            // A full node downloads only toward the heaviest header that a connection has carried.
            if has_mark_change || status.main_work < *best_work || now >= *seen_at + REORG_TIMEOUT {
                return Some(ClientAction::Close);
            }
            let is_due = |(hash, time)| hash != tip.hash && now >= time + interval;
            client.announcement.is_none_or(is_due).then(|| {
                client.announcement = Some((tip.hash, now));
                ClientAction::Announce(Claim {
                    height: tip.height,
                    hash: Some(tip.hash),
                    ..Claim::default()
                })
            })
        };
        let full_nodes = self.clients.iter_mut().filter(|(_, client)| client.is_full_node);
        full_nodes.filter_map(|(peer, client)| Some((*peer, select_action(client)?))).collect()
    }
}
