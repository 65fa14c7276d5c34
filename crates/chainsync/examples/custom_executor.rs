//! Syncs a native chain into a custom executor that sums the payment volume.
//!
//! `cargo run --example custom_executor`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use chainsync::config::AnchorTable;
use chainsync::offline::import_blocks;
use chainsync::{
    Acknowledgement, Anchor, Block, BlockId, Config, Executor, ExecutorError, NativeProtocol, Node,
    SyncState,
};
use chainsync_native::{
    ChainSpec, Miner, NativeChain, TRANSACTION_LENGTH, compute_body_root, decode_transactions,
};

const BLOCK_COUNT: u64 = 200;
/// Every byte of the example's bodies is 1, so this is the amount of each transaction.
const AMOUNT: u64 = 0x0101_0101;

/// Keeps its state in memory, so after a restart the node replays every block from its store.
#[derive(Default)]
struct VolumeExecutor {
    height: u64,
    volume: Arc<AtomicU64>,
}

impl Executor for VolumeExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        self.height = 0;
        self.volume.store(0, Relaxed);
        Ok(None)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        for block in blocks {
            // The whole block is checked before the state changes.
            let amounts = decode_transactions(block.body).map(|payment| payment.amount());
            let volume = amounts.map(u64::try_from).sum::<Result<u64, _>>().map_err(|_| {
                let reason = "a transaction has a negative amount".into();
                ExecutorError::InvalidBlock { block: block.id(), reason }
            })?;
            self.volume.fetch_add(volume, Relaxed);
            self.height = block.height;
        }
        // Nothing is durable, so the node must not prune any block.
        Ok(Acknowledgement { durable_height: 0, ..Acknowledgement::durable_at(self.height) })
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let chain = Arc::new(NativeChain::new(ChainSpec::default())?);
    let protocol = Arc::new(NativeProtocol::new(&*chain));

    // A local archive is the only peer.
    let (mut miner, now) = (Miner::new(&chain), UNIX_EPOCH.elapsed()?.as_secs());
    let body = [1; TRANSACTION_LENGTH];
    let blocks = (0..BLOCK_COUNT).map(|index| {
        let timestamp = now - BLOCK_COUNT + index;
        (miner.mine_header(timestamp, body.len() as u32, compute_body_root(&body)), body)
    });
    let archive_directory = directory.path().join("archive");
    let tip = import_blocks(&*chain, &archive_directory, blocks)?;
    let anchor = Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() };
    print!("{}", AnchorTable::from_anchor(&anchor, &*chain));
    let config = Config::new(anchor.clone(), Vec::new());
    let archive = Node::new(chain.clone(), protocol.clone(), archive_directory, config)
        .listen_address("127.0.0.1:0".parse().ok())
        .start(VolumeExecutor::default())?;
    let peers = archive.listen_address().iter().map(ToString::to_string).collect();

    // A node needs a chain, its protocol, an anchor, peers and an executor.
    let executor = VolumeExecutor::default();
    let volume = executor.volume.clone();
    let node =
        Node::new(chain, protocol, directory.path().join("node"), Config::new(anchor, peers))
            .memory_budget(64 << 20)
            .start(executor)?;
    node.watch_status().wait_for(|status| status.sync.state == SyncState::Synced).await?;
    println!("volume at height {}: {volume:?}", node.get_status().sync.committed.height);
    assert_eq!(volume.load(Relaxed), BLOCK_COUNT * AMOUNT);

    for handle in [node, archive] {
        handle.shutdown();
        handle.wait_async().await?;
    }
    Ok(())
}

#[test]
fn example_runs() -> anyhow::Result<()> {
    main()
}
