//! Loads the replies to the requests of peers.

mod hash_search;
mod pieces;
mod reply;
mod snapshot;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use chainsync_core::connection::{Load, LoadKind, Uplink};
use chainsync_core::serve::{self, HeaderSource, Reply, SideBranches};
use chainsync_core::wire::{Capabilities, Claim, LocalClaims, Message};
use chainsync_core::{BlockId, Budget, PeerId};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use crate::compression::Compressor;
use crate::reader::{BlockReader, LoadError};
use crate::snapshot::ServedSnapshot;
use crate::system::Clocks;
use crate::worker_pool::WorkerPool;
pub(crate) use hash_search::HashSearch;
use reply::{ReplyError, Responder};
use snapshot::SnapshotResponder;

/// What a sidecar serves to its full node. Other Bitcoin clients get only what that has connected.
#[derive(Debug)]
pub(crate) struct FullNodeOffer {
    /// The last header.
    pub(crate) tip: BlockId,
    /// Requests for higher bodies wait.
    pub(crate) downloaded_height: u64,
    /// The connections of the full node.
    pub(crate) peers: Vec<PeerId>,
}

/// What a load knows about its connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Client {
    pub(crate) peer: PeerId,
    pub(crate) capabilities: Capabilities,
    /// Whether it connected to a sidecar listener.
    pub(crate) is_sidecar_client: bool,
    /// Whether the sidecar fetches pruned bodies again for it.
    pub(crate) gets_pruned_bodies: bool,
    /// The last load that found stored data unusable. Its retries report nothing.
    pub(crate) failed_sequence: Option<u64>,
}

/// The result of a [`Load`].
#[derive(Debug)]
pub(crate) struct Loaded {
    pub(crate) sequence: u64,
    /// `None` if the load is to be retried.
    pub(crate) reply: Option<Reply<Bytes>>,
    pub(crate) failed_sequence: Option<u64>,
}

/// Builds replies from the store, on its own threads.
#[derive(Debug)]
pub(crate) struct Server {
    /// What the node has announced.
    pub(crate) claims: Mutex<LocalClaims>,
    pub(crate) side_branches: Mutex<SideBranches>,
    /// Present on a sidecar.
    pub(crate) full_node_offer: Mutex<Option<FullNodeOffer>>,
    /// The last block that a sidecar's full node has connected.
    pub(crate) connected_height: AtomicU64,
    /// Absent if compression is off.
    pub(crate) compressor: Option<Compressor>,
    reader: Arc<BlockReader>,
    uplink: Arc<Uplink>,
    /// Replaces the serving quota for the next reply to the full node, which every commit awaits.
    full_node_quota: Budget,
    workers: WorkerPool,
    clocks: Clocks,
}

impl Server {
    pub(crate) fn new(
        reader: Arc<BlockReader>,
        uplink: Arc<Uplink>,
        workers: WorkerPool,
        clocks: Clocks,
        compressor: Option<Compressor>,
    ) -> Self {
        let (claims, full_node_offer, connected_height) = Default::default();
        Self {
            claims,
            side_branches: Mutex::default(),
            full_node_offer,
            connected_height,
            compressor,
            reader,
            full_node_quota: Budget::new(uplink.get_quota_limit()),
            uplink,
            workers,
            clocks,
        }
    }

    /// Runs `job`, which may block on the disk. Returns `None` if the node ends first.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.workers.submit(move || {
            if !sender.is_closed() {
                sender.send(job()).ok();
            }
        });
        receiver.await.ok()
    }

    /// Runs `load` on `snapshot`, or else on the node's chain, and sends its result to `results`.
    pub(crate) fn submit_load(
        self: &Arc<Self>,
        load: Load,
        client: Client,
        snapshot: Option<Arc<ServedSnapshot>>,
        search: Arc<Mutex<HashSearch>>,
        results: UnboundedSender<Loaded>,
    ) {
        let server = self.clone();
        self.workers.submit(move || {
            results.send(server.run_load(&load, client, snapshot.as_deref(), &search)).ok();
        });
    }

    fn run_load(
        &self,
        load: &Load,
        client: Client,
        snapshot: Option<&ServedSnapshot>,
        search: &Mutex<HashSearch>,
    ) -> Loaded {
        if !client.is_sidecar_client && search.lock().is_in_debt(self.clocks.get_uptime()) {
            return Loaded { sequence: load.sequence, reply: None, failed_sequence: None };
        }
        let sidecar_tip = self.find_sidecar_tip(client);
        let mut responder = self.create_responder(load, client, search, sidecar_tip);
        let mut failed_sequence = None;
        let quota = responder.quota;
        let side_branches = self.side_branches.lock().clone();
        let mut build_reply = || match snapshot {
            Some(snapshot) => {
                let mut responder = SnapshotResponder { responder: &responder, snapshot };
                serve::build_reply(&mut responder, &SideBranches::default(), load.id, &load.request)
            }
            None => serve::build_reply(&mut responder, &side_branches, load.id, &load.request),
        };
        let mut load_reply = || match build_reply() {
            Ok(reply) => Some(reply),
            Err(ReplyError::NotDownloaded | ReplyError::Truncated) => None,
            Err(ReplyError::Load(LoadError::NoMemory)) => {
                if load.kind != LoadKind::ReadAhead {
                    self.uplink.record_shortage(self.clocks.get_uptime());
                }
                None
            }
            Err(ReplyError::Load(error)) => {
                failed_sequence = Some(load.sequence);
                if client.failed_sequence != failed_sequence {
                    self.reader.report_error(&error);
                }
                (!self.must_wait(&error, client)).then(|| Reply::empty(load.id, &load.request))
            }
        };
        let reply = match &self.compressor {
            Some(compressor) => compressor.encode_reply(load, quota, load_reply),
            None => load_reply(),
        };
        // After a reorg, the height of that block says nothing about the blocks that were read.
        let is_current = |tip: BlockId| responder.get_hash(tip.height) == Some(tip.hash);
        let reply = reply.filter(|_| sidecar_tip.is_none_or(is_current));
        Loaded { sequence: load.sequence, reply, failed_sequence }
    }

    /// Whether `peer` is the connection of a sidecar's own full node.
    pub(crate) fn is_full_node(&self, peer: PeerId) -> bool {
        self.full_node_offer.lock().as_ref().is_some_and(|offer| offer.peers.contains(&peer))
    }

    /// Returns the last block that a sidecar offers to a Bitcoin client.
    fn find_sidecar_tip(&self, client: Client) -> Option<BlockId> {
        if client.capabilities.answers_every_request {
            return None;
        }
        let Claim { height, hash, .. } = self.claims.lock().body_tip;
        match self.full_node_offer.lock().as_ref()? {
            offer if offer.peers.contains(&client.peer) => Some(offer.tip),
            _ => Some(BlockId { height, hash: hash? }),
        }
    }

    /// Whether the node is fetching the data again for a client that would not retry a refusal.
    fn must_wait(&self, error: &LoadError, client: Client) -> bool {
        let is_being_fetched = match *error {
            LoadError::CorruptBody { .. } | LoadError::CorruptHeader { .. } => true,
            LoadError::Missing { height } => {
                height >= self.claims.lock().body_tip.first_body_height
                    || (client.is_sidecar_client && height > self.connected_height.load(Relaxed))
            }
            _ => false,
        };
        is_being_fetched && !client.capabilities.answers_every_request
    }

    fn create_responder<'a>(
        &'a self,
        load: &Load,
        client: Client,
        search: &'a Mutex<HashSearch>,
        sidecar_tip: Option<BlockId>,
    ) -> Responder<'a> {
        let reader = &*self.reader;
        let mut tip_height = reader.store.with(|store| store.get_header_count() - 1).unwrap_or(0);
        tip_height = tip_height.min(self.claims.lock().get_max_header_height(&load.request));
        let mut downloaded_height = u64::MAX;
        if !client.capabilities.answers_every_request {
            // Such a client assumes that a server has the body of every header that it sends.
            let offered_height =
                self.full_node_offer.lock().as_ref().map(|it| it.downloaded_height);
            downloaded_height =
                offered_height.unwrap_or_else(|| self.claims.lock().body_tip.height);
            tip_height = tip_height.min(sidecar_tip.map_or(downloaded_height, |tip| tip.height));
        }
        let quota = match load.kind != LoadKind::ReadAhead && self.is_full_node(client.peer) {
            true => (&self.full_node_quota, 0),
            false => self.uplink.select_quota(load.kind),
        };
        // The bodies of a later run would evict those of the next one.
        let is_later_run = client.capabilities.body_runs && load.kind == LoadKind::ReadAhead;
        let refetch_height =
            if client.gets_pruned_bodies { self.connected_height.load(Relaxed) } else { 0 };
        let hint_height = match *load.request {
            Message::GetHeaders { .. } => search.lock().header_hint,
            _ => search.lock().body_hint,
        };
        Responder {
            reader,
            client,
            search,
            hint_height,
            tip_height,
            max_body_height: self.claims.lock().get_max_body_height(client.capabilities),
            downloaded_height,
            refetch_height,
            is_later_run,
            quota,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use chainsync_core::RequestId;
    use chainsync_core::connection::Encoding;
    use chainsync_core::serve::PayloadSource;

    use super::*;

    /// Runs `test` with the responder of a native client, on a store whose only block is committed.
    fn run_with_responder(claims: LocalClaims, test: impl FnOnce(Responder<'_>)) {
        let directory = tempfile::tempdir().unwrap();
        let reader = Arc::new(crate::reader::tests::create_reader(directory.path()));
        let uplink = Arc::new(Uplink::new(&reader.memory, None));
        let workers = WorkerPool::start("peer-reader", 0, &reader.inputs).unwrap();
        let server =
            Server::new(reader, uplink, workers, Clocks { started_at: Instant::now() }, None);
        *server.claims.lock() = claims;
        let id = RequestId(1);
        let request =
            Arc::new(Message::GetHeaders { id, locator: Vec::new(), stop: None, max_count: 2 });
        let load = Load { sequence: 0, id, request, kind: LoadKind::Next, encoding: Encoding::Raw };
        let capabilities = Capabilities { answers_every_request: true, ..Capabilities::default() };
        let client = Client {
            peer: PeerId(1),
            capabilities,
            is_sidecar_client: false,
            gets_pruned_bodies: false,
            failed_sequence: None,
        };
        test(server.create_responder(&load, client, &Mutex::default(), None));
    }

    #[test]
    fn header_load_is_repeated_if_the_main_log_has_become_shorter() {
        run_with_responder(LocalClaims::default(), |mut responder| {
            assert!(matches!(responder.load_headers(1..3), Err(ReplyError::Truncated)));
        });
    }

    #[test]
    fn committed_body_is_served_above_the_limit_of_an_older_claim() {
        let claims = LocalClaims { max_body_height: 0, ..LocalClaims::default() };
        run_with_responder(claims, |mut responder| {
            let hash = responder.get_hash(1).unwrap();
            assert!(responder.load_bodies(1..=1, hash).unwrap().is_some());
        });
    }
}
