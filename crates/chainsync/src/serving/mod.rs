//! Loads the replies to the requests of peers.

mod hash_search;
mod pieces;
mod reply;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use chainsync_core::connection::{Load, LoadKind, Uplink};
use chainsync_core::serve::{self, Reply, SideBranches};
use chainsync_core::wire::{Capabilities, LocalClaims, Message};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use crate::compression::Compressor;
use crate::reader::{BlockReader, LoadError};
use crate::system::Clocks;
use crate::worker_pool::WorkerPool;
pub(crate) use hash_search::HashSearch;
use reply::{ReplyError, Responder};

/// A peer asks for an announced header only once, possibly before the full node is polled again.
const MAX_UNVALIDATED_HEADER_COUNT: u64 = 8;

/// What a load knows about its connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Client {
    pub(crate) capabilities: Capabilities,
    /// Whether it connected to a sidecar listener.
    pub(crate) is_full_node: bool,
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
    /// The last header that the clients of a sidecar listener get.
    pub(crate) offered_height: AtomicU64,
    /// The last block that a sidecar's full node has connected; `u64::MAX` on other nodes.
    pub(crate) connected_height: AtomicU64,
    /// Absent if compression is off.
    pub(crate) compressor: Option<Compressor>,
    reader: Arc<BlockReader>,
    uplink: Arc<Uplink>,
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
        let (claims, offered_height, connected_height) = Default::default();
        Self {
            claims,
            side_branches: Mutex::default(),
            offered_height,
            connected_height,
            compressor,
            reader,
            uplink,
            workers,
            clocks,
        }
    }

    /// Runs `load`, and sends its result to `results`.
    pub(crate) fn submit_load(
        self: &Arc<Self>,
        load: Load,
        client: Client,
        search: Arc<Mutex<HashSearch>>,
        results: UnboundedSender<Loaded>,
    ) {
        let server = self.clone();
        self.workers.submit(move || {
            results.send(server.run_load(&load, client, &search)).ok();
        });
    }

    fn run_load(&self, load: &Load, client: Client, search: &Mutex<HashSearch>) -> Loaded {
        if !client.is_full_node && search.lock().is_in_debt(self.clocks.get_uptime()) {
            return Loaded { sequence: load.sequence, reply: None, failed_sequence: None };
        }
        let mut responder = self.create_responder(load, client, search);
        let mut failed_sequence = None;
        let quota = responder.quota;
        let side_branches = self.side_branches.lock().clone();
        let mut load_reply =
            || match serve::build_reply(&mut responder, &side_branches, load.id, &load.request) {
                Ok(reply) => Some(reply),
                Err(ReplyError::NotDownloaded) => None,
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
        Loaded { sequence: load.sequence, reply, failed_sequence }
    }

    /// Whether the node is fetching the data again for a client that would not retry a refusal.
    fn must_wait(&self, error: &LoadError, client: Client) -> bool {
        let is_being_fetched = match *error {
            LoadError::CorruptBody { .. } | LoadError::CorruptHeader { .. } => true,
            LoadError::Missing { height } => {
                height >= self.claims.lock().body_tip.first_body_height
                    || (client.is_full_node && height > self.connected_height.load(Relaxed))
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
    ) -> Responder<'a> {
        let reader = &*self.reader;
        let mut tip_height = reader.store.with(|store| store.get_header_count() - 1).unwrap_or(0);
        let mut downloaded_height = u64::MAX;
        if !client.capabilities.answers_every_request {
            // Such a client assumes that a server has the body of every header that it sends.
            downloaded_height = self.claims.lock().body_tip.height;
            if client.is_full_node {
                tip_height = tip_height.min(self.offered_height.load(Relaxed));
            } else {
                // Another full node would disconnect a sidecar that relays an invalid block.
                let connected_height = self.connected_height.load(Relaxed);
                let max_height = connected_height.saturating_add(MAX_UNVALIDATED_HEADER_COUNT);
                tip_height = tip_height.min(downloaded_height).min(max_height);
                downloaded_height = downloaded_height.min(connected_height);
            }
        }
        let quota = self.uplink.select_quota(load.kind);
        let refetch_height =
            if client.is_full_node { self.connected_height.load(Relaxed) } else { 0 };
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
            downloaded_height,
            refetch_height,
            quota,
        }
    }
}
