//! Observes and controls a running node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use chainsync_core::wire::ProtocolKind;
use chainsync_core::{
    Anchor, BlockHash, BlockId, Chain, Event, PeerStatus, SigningKey, SiteMap, Work,
};
use tokio::sync::{broadcast, watch};

use crate::anchor_check::check_anchor;
use crate::driver::Control;
use crate::input::Input;
use crate::{BlockQuery, BlockStream, NodeError, NodeStatus, ReadError, Reload};

/// A header of the selected chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredHeader {
    /// Its height and hash.
    pub id: BlockId,
    /// Work of this header and all its ancestors.
    pub total_work: Work,
    /// The raw header.
    pub bytes: Vec<u8>,
    /// Whether the block is committed. If not, a reorg may still replace it.
    pub is_committed: bool,
}

/// A body of the selected chain, verified against its header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBody {
    /// Its header.
    pub header: StoredHeader,
    /// The raw body. Counts against the memory budget until its last clone is dropped.
    pub bytes: Bytes,
}

/// Stops the node when the last handle is dropped.
#[derive(Debug)]
struct Owner(Arc<Control>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.inputs().send(Input::Shutdown);
    }
}

/// A running node. Clones refer to the same node. Only the methods that say so block.
#[derive(Clone, Debug)]
pub struct NodeHandle(Arc<Owner>);

impl NodeHandle {
    pub(crate) fn new(control: Arc<Control>) -> Self {
        Self(Arc::new(Owner(control)))
    }

    pub(crate) fn control(&self) -> &Arc<Control> {
        &self.0.0
    }

    /// The chain that the node syncs.
    pub fn chain(&self) -> &Arc<dyn Chain> {
        self.control().chain()
    }

    /// The bound listen address, which tells the port if 0 was configured.
    pub fn listen_address(&self) -> Option<SocketAddr> {
        self.control().listen_addresses.get(&ProtocolKind::Chain).copied()
    }

    /// The same for the listener of the native protocol.
    pub fn native_listen_address(&self) -> Option<SocketAddr> {
        self.control().listen_addresses.get(&ProtocolKind::Native).copied()
    }

    /// Returns the latest snapshot. It is updated on every commit and every 50 ms.
    pub fn get_status(&self) -> NodeStatus {
        self.control().status.borrow().clone().check_age()
    }

    /// Returns a receiver of every new snapshot. It closes when the node has ended.
    pub fn watch_status(&self) -> watch::Receiver<NodeStatus> {
        self.control().status.clone()
    }

    /// Returns every configured address and inbound connection, at most 250 ms old.
    pub fn get_peers(&self) -> Vec<PeerStatus> {
        self.control().peers.lock().clone()
    }

    /// Returns a receiver of reorg notices: the unconfirmed blocks above each received height
    /// were replaced or withdrawn. After a lag error, treat all unconfirmed blocks as replaced.
    pub fn subscribe_reorgs(&self) -> broadcast::Receiver<u64> {
        self.control().reorgs.subscribe()
    }

    /// Reads the header at `height`, committed or not. Blocks on the disk.
    pub fn read_header(&self, height: u64) -> Result<StoredHeader, ReadError> {
        self.control().read_header(height)
    }

    /// Reads and verifies the body at `height`, committed or not. Blocks on the disk, and for up
    /// to a second on the memory budget.
    pub fn read_body(&self, height: u64) -> Result<StoredBody, ReadError> {
        self.control().read_body(height)
    }

    /// Returns the height of the block `hash`, committed or not, if it is in the selected chain.
    /// Blocks on the disk.
    pub fn find_height(&self, hash: &BlockHash) -> Result<Option<u64>, ReadError> {
        self.control().find_height(hash, u64::MAX)
    }

    /// Returns the blocks of `query`. Fails with [`ReadError::NotFound`] if it starts at genesis, or
    /// exceeds the node's chain and does not follow it.
    pub fn stream_blocks(&self, query: BlockQuery) -> Result<BlockStream, ReadError> {
        BlockStream::new(self.clone(), query)
    }

    /// Runs `read`, which may block on the disk, on a thread that was started with the node, so it
    /// works at the process's thread limit. Fails if `read` panics.
    pub(crate) async fn run_reads<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        let (node, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        self.control().read_pool.submit(move || {
            if !sender.is_closed() {
                sender.send(read(&node)).ok();
            }
        });
        receiver.await.map_err(|_| ReadError::Unavailable { reason: "a read panicked".into() })
    }

    /// The same for a `read` that may wait for memory. Such reads leave threads free for the others.
    pub(crate) async fn run_body_reads<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        let permit = self.control().body_read_permits.clone().acquire_owned().await;
        self.run_reads(move |node| (read(node), drop(permit)).0).await
    }

    /// Returns [`Anchor::total_bytes`] of the anchor in force.
    pub fn get_total_bytes(&self) -> Arc<BTreeMap<u64, u64>> {
        Arc::new(self.get_anchor().total_bytes.clone())
    }

    /// Returns the anchor in force.
    pub fn get_anchor(&self) -> Arc<Anchor> {
        self.control().anchor.lock().clone()
    }

    /// Applies all of `reload` in one step, or nothing if a start would refuse the result. Blocks
    /// until then. A change that is accepted during a storage fault precedes the next commit.
    pub fn apply_reload(&self, reload: Reload) -> Result<(), NodeError> {
        reload.values.anchor.iter().try_for_each(check_anchor)?;
        let (sender, reply) = crossbeam_channel::bounded(1);
        self.control().inputs().send(Input::Reload(reload.into(), Some(sender)));
        reply.recv().unwrap_or(Err(NodeError::Stopped))
    }

    /// Replaces the peer addresses and the trust anchor. Like the `set_` methods for the other parts
    /// of a [`Reload`], it does not wait, so the node only logs a refusal.
    pub fn reload(&self, addresses: Vec<String>, anchor: Anchor) -> Result<(), NodeError> {
        check_anchor(&anchor)?;
        self.control().send_reload(Reload::default().addresses(addresses).anchor(anchor));
        Ok(())
    }

    /// [`NodeHandle::apply_reload`] for the peer addresses and the trust anchor.
    pub fn reload_and_wait(&self, addresses: Vec<String>, anchor: Anchor) -> Result<(), NodeError> {
        self.apply_reload(Reload::default().addresses(addresses).anchor(anchor))
    }

    /// Sends a reload of only [`Reload::sources`].
    pub fn set_sources(&self, sources: Vec<String>) {
        self.control().send_reload(Reload::default().sources(sources));
    }

    /// Sends a reload of only [`Reload::mirrors`].
    #[cfg(feature = "mirrors")]
    pub fn set_mirrors(&self, locations: Vec<crate::MirrorLocation>) {
        self.control().send_reload(Reload::default().mirrors(locations));
    }

    /// Replaces [`crate::Config::sites`] with a map that has the same sites in the same order.
    pub fn set_sites(&self, sites: SiteMap) {
        self.control().inputs().send(Event::SetSites(sites));
    }

    /// Sends a reload of only [`Reload::signing_key`].
    pub fn set_signing_key(&self, key: Option<SigningKey>) {
        self.control().send_reload(Reload::default().signing_key(key));
    }

    /// Replaces the keys of [`crate::Node::fleet_keys`]. Within a second, the node reconnects to
    /// each peer whose membership may have changed.
    pub fn set_fleet_keys(&self, keys: crate::FleetKeys) {
        self.control().set_fleet_keys(keys);
    }

    /// Clears the marks of blocks that failed execution, so that they are executed again. A restart
    /// right after this call may restore them; see [`NodeHandle::clear_invalid_blocks_durably`].
    pub fn clear_invalid_blocks(&self) {
        self.control().inputs().send(Event::ClearInvalidBlocks);
    }

    /// Clears those marks, and waits until that is durable. Returns `false` if a storage fault or a
    /// shutdown came first.
    #[must_use]
    pub async fn clear_invalid_blocks_durably(&self) -> bool {
        self.apply_removal(Event::ClearInvalidBlocks).await
    }

    /// Abandons the chains in [`chainsync_core::Status::chain_records`] that have this `tip`, and waits
    /// until that is durable. Returns `false` if a storage fault or a shutdown came first.
    #[must_use]
    pub async fn remove_chain_record(&self, tip: Option<chainsync_core::BlockId>) -> bool {
        self.apply_removal(Event::RemoveChainRecord(tip)).await
    }

    async fn apply_removal(&self, event: Event) -> bool {
        let (sender, reply) = tokio::sync::oneshot::channel();
        self.control().inputs().send(Input::Removal(event, sender));
        reply.await.is_ok()
    }

    /// Keeps the bodies from `height` up, whatever `retain_blocks` says, until the next call.
    pub fn retain_from(&self, height: u64) {
        self.control().inputs().send(Event::RetainFrom { height });
    }

    /// Asks the node to stop. [`NodeHandle::wait`] tells when it has.
    pub fn shutdown(&self) {
        self.control().inputs().send(Input::Shutdown);
    }

    /// Blocks until the node has ended and released its data directory.
    pub fn wait(&self) -> Result<(), NodeError> {
        self.control().outcome.wait().clone()
    }

    /// Like [`NodeHandle::wait`], for async callers. Cancel safe.
    pub async fn wait_async(&self) -> Result<(), NodeError> {
        let mut status = self.watch_status();
        while status.changed().await.is_ok() {}
        self.wait()
    }
}
