//! A `litecoind` installation and its process.

use std::net::SocketAddr;

use chainsync_testbed::litecoind::Litecoind;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::daemon::Daemon;
use crate::process::{Process, draw_address, wait_for_value, wait_until};

/// A coinbase can be spent after 100 blocks.
const FUNDING_BLOCK_COUNT: u64 = 120;
const ADDRESS_TYPES: [&str; 3] = ["legacy", "p2sh-segwit", "bech32"];

pub(crate) struct FullNode {
    pub(crate) listen_address: SocketAddr,
    pub(crate) process: Option<Process>,
    pub(crate) litecoind: Litecoind,
    directory: TempDir,
    /// The content of `mempool.dat` at each start.
    stale_mempool: Option<Vec<u8>>,
}

impl FullNode {
    pub(crate) fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let litecoind = Litecoind::new(directory.path().into(), draw_address());
        Self {
            listen_address: draw_address(),
            process: None,
            litecoind,
            directory,
            stale_mempool: None,
        }
    }

    pub(crate) fn start(peers: &[SocketAddr], options: &[&str]) -> Self {
        let mut node = Self::new();
        node.restart(peers, options);
        node
    }

    /// Starts a node whose wallet has mined `block_count` blocks, of which 21 have payments.
    pub(crate) fn start_miner(block_count: u64) -> Self {
        let miner = Self::start(&[], &["-fallbackfee=0.001", "-keypool=10"]);
        miner.wait_for_height(0);
        miner.call_rpc::<Value>("createwallet", json!(["miner"]));
        miner.mine_blocks(FUNDING_BLOCK_COUNT);
        (0..20).for_each(|_| miner.mine_payments());
        miner.mine_blocks(block_count - FUNDING_BLOCK_COUNT - 21);
        miner.mine_payments();
        miner
    }

    /// Starts the process, after SIGKILL of any previous one.
    pub(crate) fn restart(&mut self, peers: &[SocketAddr], options: &[&str]) {
        self.process = None;
        if let Some(bytes) = &self.stale_mempool {
            std::fs::write(self.get_mempool_path(), bytes).unwrap();
        }
        let mut command = self.litecoind.build_command(peers, Some(self.listen_address));
        let log_path = self.directory.path().join("litecoind.log");
        self.process = Some(Process::spawn(command.args(options), log_path));
    }

    /// Returns a client that sends this node's cookie to `rpc_address`.
    pub(crate) fn create_client(&self, rpc_address: SocketAddr) -> Litecoind {
        Litecoind::new(self.directory.path().into(), rpc_address)
    }

    /// Kills the process and deletes its data.
    pub(crate) fn wipe_data(&mut self) {
        self.process = None;
        std::fs::remove_dir_all(self.directory.path().join("regtest")).unwrap();
    }

    /// Makes the running process refuse its blocks, as after pruning, which needs 128 MB of them.
    pub(crate) fn remove_block_file(&self) {
        std::fs::remove_file(self.directory.path().join("regtest/blocks/blk00000.dat")).unwrap();
    }

    /// Returns the height once the process answers calls.
    pub(crate) fn wait_for_start(&self) -> u64 {
        wait_for_value("litecoind has started", || self.try_fetch_height())
    }

    #[track_caller]
    pub(crate) fn call_rpc<T: DeserializeOwned>(&self, method: &str, parameters: Value) -> T {
        self.litecoind.call_rpc(method, parameters).unwrap()
    }

    /// Above the funding blocks, the reward goes to a script that the wallet does not track.
    pub(crate) fn mine_blocks(&self, count: u64) {
        if self.fetch_height() < FUNDING_BLOCK_COUNT {
            let address: String = self.call_rpc("getnewaddress", json!([]));
            self.call_rpc::<Value>("generatetoaddress", json!([count, address]));
        } else {
            self.call_rpc::<Value>("generatetodescriptor", json!([count, "raw(51)"]));
        }
    }

    /// Mines one block with a payment to each type of address.
    pub(crate) fn mine_payments(&self) {
        for address_type in ADDRESS_TYPES {
            let address: String = self.call_rpc("getnewaddress", json!(["", address_type]));
            self.call_rpc::<String>("sendtoaddress", json!([address, 30]));
        }
        self.mine_blocks(1);
    }

    /// Replaces the top `depth` blocks with `depth + 1` others.
    pub(crate) fn replace_blocks(&self, depth: u64) {
        let hash = self.fetch_hash(self.fetch_height() + 1 - depth);
        self.call_rpc::<Value>("invalidateblock", json!([hash]));
        self.mine_payments();
        self.mine_blocks(depth);
    }

    /// Returns `None` while the process starts.
    pub(crate) fn try_fetch_height(&self) -> Option<u64> {
        self.litecoind.fetch_height().ok()
    }

    pub(crate) fn fetch_height(&self) -> u64 {
        self.litecoind.fetch_height().unwrap()
    }

    pub(crate) fn fetch_hash(&self, height: u64) -> String {
        self.litecoind.fetch_hash(height).unwrap()
    }

    /// Counts the times that the current process has made the block with `hash` its tip.
    pub(crate) fn count_tip_updates(&self, hash: bitcoin::BlockHash) -> usize {
        self.count_log_lines(&format!("UpdateTip: new best={hash}"))
    }

    /// Counts the lines with `text` in the log of the current process.
    pub(crate) fn count_log_lines(&self, text: &str) -> usize {
        let log = std::fs::read_to_string(self.directory.path().join("litecoind.log")).unwrap();
        log.matches(text).count()
    }

    /// Writes `mempool.dat`. The process refuses that until it has loaded the previous one.
    pub(crate) fn save_mempool(&self) {
        let is_saved = || self.litecoind.call_rpc::<Value>("savemempool", json!([])).is_ok();
        wait_until("litecoind has saved its mempool", is_saved);
    }

    /// Makes each later start load the present mempool, as if a power cut had undone later saves.
    pub(crate) fn save_stale_mempool(&mut self) {
        self.save_mempool();
        self.stale_mempool = Some(std::fs::read(self.get_mempool_path()).unwrap());
    }

    fn get_mempool_path(&self) -> std::path::PathBuf {
        self.litecoind.build_full_node_table().cookie_file.unwrap().with_file_name("mempool.dat")
    }

    /// Returns a hash of the tip and of all unspent outputs.
    pub(crate) fn fetch_state_hash(&self) -> String {
        let summary: Value = self.call_rpc("gettxoutsetinfo", json!([]));
        summary["hash_serialized_2"].as_str().unwrap().into()
    }

    #[track_caller]
    pub(crate) fn wait_for_height(&self, height: u64) {
        wait_until(&format!("litecoind is at height {height}"), || {
            self.try_fetch_height() == Some(height)
        });
    }

    /// Describes a daemon that trusts this node's block at height 100.
    pub(crate) fn create_daemon(&self, peers: &[SocketAddr]) -> Daemon {
        Daemon::new("litecoin-regtest", peers, (100, &self.fetch_hash(100)))
    }
}
