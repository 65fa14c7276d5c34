//! A sidecar together with its full node.

use std::net::SocketAddr;

use bitcoin::consensus::encode::serialize_hex;
use chainsync::api::StatusDocument;
use chainsync::{FullNodeState, FullNodeStatus, SyncState};
use chainsync_testbed::litecoind::Litecoind;
use serde_json::{Value, json};

use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::{draw_address, wait_until};

pub(super) const BLOCK_LENGTH: usize = 300;
pub(super) const CHECKPOINT_HEIGHT: u64 = 100;
/// Part of the stall reason of a sidecar whose sources may all have their chain from it.
pub(super) const NO_OUTSIDE_PEER_TEXT: &str = "the network's tip is unknown";

/// Neither process runs until the test starts it.
pub(super) struct Host {
    pub(super) sidecar: Daemon,
    pub(super) full_node: FullNode,
    pub(super) listen_address: SocketAddr,
    /// Calls the full node through the sidecar.
    pub(super) endpoint: Litecoind,
}

impl Host {
    pub(super) fn new(mut sidecar: Daemon) -> Self {
        let (full_node, listen_address) = (FullNode::new(), draw_address());
        sidecar.config.sidecar = true;
        sidecar.config.listen_address = Some(listen_address);
        let table = sidecar.config.full_node.insert(full_node.litecoind.build_full_node_table());
        let endpoint = full_node.create_client(*table.rpc_listen_address.insert(draw_address()));
        Self { sidecar, full_node, listen_address, endpoint }
    }

    /// Describes a host that trusts the block of `chain` at [`CHECKPOINT_HEIGHT`].
    pub(super) fn for_chain(chain: &TestChain, peers: &[&MockPeer]) -> Self {
        let addresses: Vec<_> = peers.iter().map(|peer| peer.address).collect();
        Self::new(create_daemon(chain, &addresses))
    }

    /// Makes the sidecar the only signer, with its peers as its sources.
    pub(super) fn convert_to_signer(&mut self) {
        let (public_key, config) = (self.sidecar.create_signing_key(), &mut self.sidecar.config);
        config.sources = std::mem::take(&mut config.peers);
        config.anchor.as_mut().unwrap().signers = vec![public_key];
    }

    pub(super) fn start(&mut self) {
        self.sidecar.restart();
        self.restart_full_node();
    }

    pub(super) fn restart_full_node(&mut self) {
        self.full_node.restart(&[self.listen_address], &[]);
    }

    #[track_caller]
    pub(super) fn wait_for_full_node_tip(&self, chain: &TestChain) {
        let (height, litecoind) = (chain.tip_height(), &self.full_node.litecoind);
        wait_until(&format!("litecoind's tip is the expected block at height {height}"), || {
            litecoind.fetch_hash(height).ok() == Some(chain.get_hash(height).to_string())
                && litecoind.fetch_height().ok() == Some(height)
        });
    }

    /// Waits until the full node is at the tip of `chain`, and the sidecar has committed on it.
    #[track_caller]
    pub(super) fn wait_for_chain(&self, chain: &TestChain) -> StatusDocument {
        self.wait_for_full_node_tip(chain);
        let status = self.sidecar.wait_for_tip(chain.tip_height());
        assert_eq!(status.committed_hash, chain.get_hash(status.committed_height).to_string());
        status
    }

    /// Waits until the full node has `state`, with `text` in its detail.
    #[track_caller]
    pub(super) fn wait_for_state(&self, state: FullNodeState, text: &str) -> FullNodeStatus {
        let description = format!("the full node is {state:?} with {text:?}");
        let status = self.sidecar.wait_for_status(&description, |status| {
            let full_node = status.full_node.as_ref().unwrap();
            full_node.state == state && full_node.detail.as_deref().unwrap_or("").contains(text)
        });
        status.full_node.unwrap()
    }

    /// Gives only the full node the blocks 201 to 217 of `chain`. The sidecar, at height 200, must
    /// be synced until the last one, and then stall.
    pub(super) fn check_lag_limit(&self, chain: &TestChain) {
        let submit_block = |height| {
            let block = serialize_hex(&chain.find_block(&chain.get_hash(height)).unwrap());
            self.full_node.call_rpc::<Value>("submitblock", json!([block]));
        };
        let has_height = |status: &StatusDocument, height| {
            status.full_node.as_ref().unwrap().height == Some(height)
        };
        (201..=216).for_each(submit_block);
        self.sidecar.wait_for_status("the sidecar is synced with a lag of 16 blocks", |status| {
            has_height(status, 216) && status.state == SyncState::Synced
        });
        submit_block(217);
        let expected = "the full node is at height 217, but the sidecar's chain ends at height 200";
        let status = self.sidecar.wait_for_status("the stall names the full node", |status| {
            let is_synced = status.state == SyncState::Synced;
            assert!(!(is_synced && has_height(status, 217)), "bug 2300: {status:?}");
            status.stall_reason.as_ref().is_some_and(|reason| reason.contains(expected))
        });
        assert_eq!(status.stall_code.as_deref(), Some("header_unavailable"));
        assert!(!self.sidecar.is_ready());
    }
}

/// Returns a valid chain whose tip has the current time, its peer, and a host that dials it.
pub(super) fn create_network(block_count: u32) -> (TestChain, MockPeer, Host) {
    let chain =
        TestChain::new(BLOCK_LENGTH, block_count).extend(block_count as usize, Reward::Valid);
    let source = MockPeer::start(&chain);
    let host = Host::for_chain(&chain, &[&source]);
    (chain, source, host)
}

pub(super) fn create_daemon(chain: &TestChain, peers: &[SocketAddr]) -> Daemon {
    let hash = chain.get_hash(CHECKPOINT_HEIGHT).to_string();
    Daemon::new("litecoin-regtest", peers, (CHECKPOINT_HEIGHT, &hash))
}
