//! Decides which headers the clients of a sidecar listener get, and announces them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, PeerId, Status};

use super::Components;

/// Each announcement of an unknown block may start another header sync of the full node.
const INITIAL_SYNC_ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);

/// What to do on a client's connection.
#[derive(Clone, Copy, Debug)]
pub(super) enum ClientAction {
    Announce(Claim),
    Close,
}

#[derive(Debug, Default)]
pub(super) struct SidecarClients {
    /// The last announcement to each client whose handshake is complete, and its time.
    announcements: BTreeMap<PeerId, Option<(BlockHash, Duration)>>,
    reconnect_count: u64,
}

impl SidecarClients {
    pub(super) fn add_client(&mut self, peer: PeerId) {
        self.announcements.insert(peer, None);
    }

    pub(super) fn remove_client(&mut self, peer: PeerId) {
        self.announcements.remove(&peer);
    }

    pub(super) fn contains(&self, peer: PeerId) -> bool {
        self.announcements.contains_key(&peer)
    }

    /// Passes the limits that follow from `status` to the server.
    pub(super) fn update_offer(
        &mut self,
        now: Duration,
        status: &Status,
        components: &Components,
    ) -> Vec<(PeerId, ClientAction)> {
        let server = &components.network.server;
        let Some(position) = components.full_node.as_ref().map(|it| it.get_position()) else {
            server.connected_height.store(u64::MAX, Relaxed);
            return Vec::new();
        };
        // A full node requests no block before its headers have its minimum chain work. After that
        // a header whose body may never come would only occupy its request slots.
        let height = match position.is_initial_sync {
            true => u64::MAX,
            false => status.downloaded_height.max(status.commit_limit),
        };
        let height = height.min(status.offered_tip.height);
        server.offered_height.store(height, Relaxed);
        server.connected_height.store(position.connected_height, Relaxed);
        if std::mem::replace(&mut self.reconnect_count, position.reconnect_count)
            != position.reconnect_count
        {
            return self.announcements.keys().map(|peer| (*peer, ClientAction::Close)).collect();
        }
        let Ok(records) = components.reader.read_headers(height, 1) else { return Vec::new() };
        let hash = records.get(0).hash;
        let claim = Claim { height, hash: Some(hash), ..Claim::default() };
        let interval = INITIAL_SYNC_ANNOUNCE_INTERVAL * u32::from(position.is_initial_sync);
        let clients = self.announcements.iter_mut().filter(|(_, last)| {
            last.is_none_or(|(last_hash, time)| last_hash != hash && now >= time + interval)
        });
        let announce = |(peer, last): (&PeerId, &mut Option<_>)| {
            *last = Some((hash, now));
            (*peer, ClientAction::Announce(claim))
        };
        clients.map(announce).collect()
    }
}
