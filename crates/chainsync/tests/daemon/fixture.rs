//! Small native chains, and archives that serve them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use chainsync::config::{AnchorTable, ConfigFile, LogFormat};
use chainsync::offline::import_blocks;
use chainsync::{Anchor, BlockId, BuiltinExecutor, Chain, Config, Node, NodeHandle};
use chainsync_native::{
    ChainSpec, Miner, NativeChain, RawHeader, TRANSACTION_LENGTH, compute_body_root, hash_header,
    make_body_invalid, make_body_valid,
};
use chainsync_wire::NativeProtocol;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tempfile::TempDir;

use crate::process::wait_until;

pub(crate) const CONFIRMATION_DEPTH: u64 = 10;
/// Long compared with a test, so that the work rule accepts a chain that does not grow.
const BLOCK_INTERVAL_SECONDS: u64 = 600;
const ACCOUNT_COUNT: u8 = 50;

/// A chain from genesis. A clone starts a fork.
#[derive(Clone)]
pub(crate) struct Branch {
    pub(crate) chain: Arc<NativeChain>,
    /// Index 0 has height 1.
    pub(crate) blocks: Vec<(RawHeader, Vec<u8>)>,
    pub(crate) miner: Miner,
    /// The height and timestamp of the first tip. Later blocks have the same timestamp.
    initial_tip: (u64, u64),
}

impl Branch {
    pub(crate) fn mine(block_count: u64) -> Self {
        Self::create_empty(block_count, None).extend(block_count, 0)
    }

    /// Returns empty blocks of a chain whose nodes run the ledger.
    pub(crate) fn mine_with_ledger(block_count: u64) -> Self {
        let ledger = chainsync_native::LedgerSpec { issuer: [1; 32], supply: 1 };
        Self::create_empty(block_count, Some(ledger)).append_empty_blocks(block_count)
    }

    /// The block at `tip_height` will have the current time.
    fn create_empty(tip_height: u64, ledger: Option<chainsync_native::LedgerSpec>) -> Self {
        let spec = ChainSpec {
            ledger,
            block_interval_ms: BLOCK_INTERVAL_SECONDS * 1000,
            max_difficulty: ChainSpec::default().initial_difficulty,
            max_body_length: 100_000,
            ..ChainSpec::default()
        };
        let chain = Arc::new(NativeChain::new(spec).unwrap());
        let initial_tip = (tip_height, UNIX_EPOCH.elapsed().unwrap().as_secs());
        Self { miner: Miner::new(&chain), chain, blocks: Vec::new(), initial_tip }
    }

    /// Appends blocks of payments between a few accounts. Some bodies are empty or padded.
    pub(crate) fn extend(mut self, block_count: u64, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        for _ in 0..block_count {
            let length = rng.random_range(0..40_000_usize).saturating_sub(2000);
            let mut body = vec![0; length];
            rng.fill_bytes(&mut body);
            for transaction in body.chunks_exact_mut(TRANSACTION_LENGTH) {
                transaction[..20].fill(rng.random_range(0..ACCOUNT_COUNT));
                transaction[20..40].fill(rng.random_range(0..ACCOUNT_COUNT));
            }
            make_body_valid(&mut body);
            self.append_body(body);
        }
        self
    }

    pub(crate) fn append_empty_blocks(mut self, block_count: u64) -> Self {
        (0..block_count).for_each(|_| self.append_body(Vec::new()));
        self
    }

    /// Appends a block whose second transaction fails execution.
    pub(crate) fn append_invalid_block(mut self) -> Self {
        let mut body: Vec<u8> = (0..2 * TRANSACTION_LENGTH).map(|index| index as u8).collect();
        make_body_invalid(&mut body);
        self.append_body(body);
        self
    }

    fn append_body(&mut self, body: Vec<u8>) {
        let (tip_height, tip_time) = self.initial_tip;
        let depth = tip_height.saturating_sub(self.blocks.len() as u64 + 1);
        let timestamp = tip_time - depth * BLOCK_INTERVAL_SECONDS;
        let header = self.miner.mine_header(timestamp, body.len() as u32, compute_body_root(&body));
        self.blocks.push((header, body));
    }

    pub(crate) fn get_block_id(&self, height: u64) -> BlockId {
        BlockId { height, hash: hash_header(&self.blocks[height as usize - 1].0) }
    }

    pub(crate) fn get_body(&self, height: u64) -> &[u8] {
        &self.blocks[height as usize - 1].1
    }

    pub(crate) fn format_hash(&self, height: u64) -> String {
        self.chain.format_hash(&self.get_block_id(height).hash)
    }

    pub(crate) fn create_anchor(&self, height: u64) -> Anchor {
        Anchor {
            checkpoints: [(height, self.get_block_id(height).hash)].into(),
            ..Anchor::default()
        }
    }

    pub(crate) fn import_into(&self, data_directory: &Path) {
        let blocks = self.blocks.iter().map(|(header, body)| (header, body));
        assert_eq!(import_blocks(&*self.chain, data_directory, blocks).unwrap(), self.miner.tip());
    }
}

/// A node in the test's process that has committed a whole branch, valid or not, and serves it.
pub(crate) struct Archive {
    node: NodeHandle,
    _directory: TempDir,
}

impl Archive {
    pub(crate) fn start(branch: &Branch) -> Self {
        Self::start_with_retention(branch, None)
    }

    pub(crate) fn start_with_retention(branch: &Branch, retain_blocks: Option<u64>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        branch.import_into(directory.path());
        let height = branch.miner.tip().height;
        let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
        let config =
            Config { retain_blocks, ..Config::new(branch.create_anchor(height), Vec::new()) };
        let node = Node::new(branch.chain.clone(), protocol, directory.path(), config)
            .listen_address("127.0.0.1:0".parse().ok())
            .start(BuiltinExecutor::new(directory.path(), |digest, _| Ok(*digest)))
            .unwrap();
        wait_until("the archive commits", || node.get_status().sync.committed.height == height);
        let first_height = retain_blocks.map_or(1, |count| height + 1 - count);
        wait_until("the archive prunes", || {
            node.get_status().sync.first_body_height == first_height
        });
        Self { node, _directory: directory }
    }

    pub(crate) fn get_address(&self) -> String {
        self.node.listen_address().unwrap().to_string()
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.node.shutdown();
        self.node.wait().ok();
    }
}

/// A directory with a chain spec, in which a config with relative paths is written.
pub(crate) struct Installation {
    pub(crate) config: ConfigFile,
    directory: TempDir,
}

impl Installation {
    /// The anchor is a checkpoint at height 1.
    pub(crate) fn new(branch: &Branch, archives: &[&Archive]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("chain.toml"),
            toml::to_string(branch.chain.spec()).unwrap(),
        )
        .unwrap();
        let config = ConfigFile {
            chain: "chain.toml".into(),
            data_directory: "data".into(),
            peers: archives.iter().map(|archive| archive.get_address()).collect(),
            api_address: "127.0.0.1:0".parse().ok(),
            confirmation_depth: Some(CONFIRMATION_DEPTH),
            log_format: Some(LogFormat::Json),
            anchor: Some(AnchorTable::from_anchor(&branch.create_anchor(1), &*branch.chain)),
            ..ConfigFile::default()
        };
        Self { config, directory }
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Writes the config, and returns its path.
    pub(crate) fn write_config(&self) -> String {
        let (temporary_path, path) = (self.get_path("config.tmp"), self.get_path("chainsync.toml"));
        fs::write(&temporary_path, toml::to_string(&self.config).unwrap()).unwrap();
        fs::rename(temporary_path, &path).unwrap();
        path.display().to_string()
    }
}
