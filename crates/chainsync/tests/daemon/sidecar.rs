//! Pruning in sidecar mode.

use std::time::UNIX_EPOCH;

use chainsync::config::AnchorTable;
use chainsync::offline::import_blocks;
use chainsync::{Anchor, BlockId, Chain};
use chainsync_bitcoin::{
    BitcoinChain, MIN_GENERATED_LENGTH, Preset, build_regtest_header, compute_merkle_root,
    make_block_valid,
};

use crate::fixture::{Branch, Installation};
use crate::process::Daemon;

const BLOCK_COUNT: u64 = 1500;

fn mine_blocks(chain: &BitcoinChain) -> impl Iterator<Item = ([u8; 80], Vec<u8>)> {
    let first_timestamp = UNIX_EPOCH.elapsed().unwrap().as_secs() - BLOCK_COUNT;
    let mut parent = chain.genesis_hash();
    (1..=BLOCK_COUNT).map(move |height| {
        let mut body = vec![1; MIN_GENERATED_LENGTH];
        make_block_valid(&mut body, height);
        let (root, timestamp) =
            (compute_merkle_root(&body).unwrap(), (first_timestamp + height) as u32);
        let mut header = build_regtest_header(&parent, &root, timestamp);
        chain.mine_header(&mut header);
        parent = chain.hash_header(&header);
        body[..80].copy_from_slice(&header);
        (header, body)
    })
}

#[test]
fn sidecar_prunes_only_what_its_consumer_has_fetched() {
    let chain = BitcoinChain::new(&Preset::BITCOIN_REGTEST);
    let mut installations = [(); 2].map(|()| Installation::new(&Branch::mine(1), &[]));
    let BlockId { height, hash } =
        import_blocks(&chain, &installations[0].get_path("data"), mine_blocks(&chain)).unwrap();
    let anchor = Anchor { checkpoints: [(height, hash)].into(), ..Anchor::default() };
    for Installation { config, .. } in &mut installations {
        config.chain = "bitcoin-regtest".into();
        config.anchor = Some(AnchorTable::from_anchor(&anchor, &chain));
    }
    let [mut sidecar_installation, mut consumer_installation] = installations;
    sidecar_installation.config.sidecar = true;
    sidecar_installation.config.retain_blocks = Some(100);
    sidecar_installation.config.listen_address = "127.0.0.1:0".parse().ok();
    let sidecar = Daemon::start(&sidecar_installation);
    sidecar.wait_for_status("committed", |status| status.committed_height == BLOCK_COUNT);
    sidecar.stop();

    // After the restart the executor is durable at the tip, so only the consumer holds blocks.
    let sidecar = Daemon::start(&sidecar_installation);
    let listen_address = sidecar.process.wait_for_log("started")["listen_address"].clone();
    consumer_installation.config.peers = vec![listen_address.as_str().unwrap().into()];
    Daemon::start(&consumer_installation).wait_until_synced(BLOCK_COUNT);
    sidecar.wait_for_status("pruned", |status| status.first_body_height == BLOCK_COUNT - 1124);
}
