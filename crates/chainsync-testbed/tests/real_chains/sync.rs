//! The daemon as a client of `litecoind`.

use bitcoin::hex::FromHex;
use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::Chain;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::process::draw_address;

const BLOCK_COUNT: u64 = 400;

/// Compares the blocks from `first_height` up, and returns how many have a witness spend.
fn compare_blocks(daemon: &Daemon, miner: &FullNode, first_height: u64) -> usize {
    let has_witness_spend = |height: &u64| {
        let hash = miner.fetch_hash(*height);
        assert_eq!(daemon.fetch_hash(*height), hash, "height {height}");
        let expected: String = miner.call_rpc("getblock", json!([hash, 0]));
        assert_eq!(hex::encode(daemon.fetch_block(*height)), expected, "height {height}");
        let block: Value = miner.call_rpc("getblock", json!([hash, 2]));
        let payments = &block["tx"].as_array().unwrap()[1..];
        payments.iter().any(|payment| payment["hash"] != payment["txid"])
    };
    (first_height..=miner.fetch_height()).filter(has_witness_spend).count()
}

#[test]
#[ignore = "needs litecoind"]
fn daemon_syncs_while_a_peer_is_killed_and_follows_a_block_and_a_reorg() {
    let miner = FullNode::start_miner(BLOCK_COUNT);
    let mut replicas = [(); 2].map(|()| FullNode::start(&[miner.listen_address], &[]));
    replicas.iter().for_each(|replica| replica.wait_for_height(BLOCK_COUNT));
    let peers = [&miner, &replicas[0], &replicas[1]].map(|node| node.listen_address);
    let mut daemon = miner.create_daemon(&peers);
    daemon.block_download();
    daemon.restart();
    let status = daemon.wait_for_status("the download starts", |status| {
        status.peer_count == peers.len() && status.downloaded_height > 0
    });
    assert!(status.downloaded_height < BLOCK_COUNT / 2, "{status:?}");

    // The pause makes the replica die with unanswered requests.
    replicas[0].process.as_ref().unwrap().send_signal(Signal::STOP);
    daemon.resume_download();
    daemon.wait_for_status("a block is committed", |status| status.committed_height > 0);
    replicas[0].process = None;
    daemon.wait_for_tip(BLOCK_COUNT);
    assert!(compare_blocks(&daemon, &miner, 1) >= 10);

    miner.mine_payments();
    daemon.wait_for_tip(BLOCK_COUNT + 1);
    compare_blocks(&daemon, &miner, BLOCK_COUNT);

    let replaced_hash = daemon.fetch_hash(BLOCK_COUNT);
    miner.replace_blocks(2);
    let status = daemon.wait_for_tip(BLOCK_COUNT + 2);
    assert_ne!(daemon.fetch_hash(BLOCK_COUNT), replaced_hash);
    compare_blocks(&daemon, &miner, BLOCK_COUNT - 2);
    assert_eq!((status.counters.reorgs, status.counters.bans), (1, 0));
    daemon.stop_and_verify();
}

#[test]
#[ignore = "needs litecoind"]
fn client_that_connects_during_a_backfill_syncs_after_it() {
    let (miner, address) = (FullNode::start_miner(BLOCK_COUNT), draw_address());
    let mut daemon = miner.create_daemon(&[miner.listen_address]);
    (daemon.config.listen_address, daemon.config.retain_blocks) = (Some(address), Some(300));
    daemon.restart();
    daemon.wait_for_tip(BLOCK_COUNT);
    daemon.wait_for_status("old bodies are pruned", |status| status.first_body_height > 1);
    daemon.stop_and_verify();

    let peers = std::mem::replace(&mut daemon.config.peers, vec![draw_address().to_string()]);
    daemon.config.retain_blocks = None;
    daemon.restart();
    daemon.wait_for_status("the backfill waits", |status| status.backfill_blocks > 0);
    let client = FullNode::start(&[address], &[]);
    daemon.wait_for_status("the client is connected", |status| status.peer_count == 1);
    daemon.config.peers = peers;
    daemon.resume_download();
    client.wait_for_height(BLOCK_COUNT);
}

/// Starts a node with 451 blocks, which use MWEB from height 432.
fn start_mweb_miner() -> FullNode {
    // `rpcserialversion` strips the extension blocks from the replies to `getblock`.
    let options =
        ["-fallbackfee=0.001", "-keypool=10", "-vbparams=mweb:0:9999999999", "-rpcserialversion=1"];
    let miner = FullNode::start(&[], &options);
    miner.wait_for_height(0);
    miner.call_rpc::<Value>("createwallet", json!(["miner"]));
    [120, 311].into_iter().for_each(|count| miner.mine_blocks(count));
    let address: String = miner.call_rpc("getnewaddress", json!(["", "mweb"]));
    miner.call_rpc::<Value>("sendtoaddress", json!([address, 1]));
    miner.mine_blocks(20);
    let block: Value = miner.call_rpc("getblock", json!([miner.fetch_hash(432)]));
    assert!(block["mweb"].is_object(), "{block}");
    miner
}

/// So no rule on the bytes of a chain tells MWEB from every payment of the same form.
#[test]
#[ignore = "needs litecoind"]
fn stripped_mweb_blocks_are_recognized_but_also_valid_without_mweb() {
    let miner = start_mweb_miner();
    let (plain_node, chain) =
        (FullNode::start(&[], &[]), BitcoinChain::new(&Preset::LITECOIN_REGTEST));
    plain_node.wait_for_start();
    for height in 1..=451 {
        let block: String = miner.call_rpc("getblock", json!([miner.fetch_hash(height), 0]));
        let feature = chain.find_unsupported_feature(&Vec::from_hex(&block).unwrap());
        assert_eq!(feature.is_some(), height >= 432, "{height}");
        assert_eq!(plain_node.call_rpc::<Value>("submitblock", json!([block])), Value::Null);
    }
    assert_eq!(plain_node.fetch_hash(451), miner.fetch_hash(451));
}

/// On a network without MWEB, the stripped blocks are complete, and end in unsigned payments.
#[test]
#[ignore = "needs litecoind"]
fn preset_without_mweb_ends_the_stall_below_a_payment_of_the_same_form() {
    let (miner, plain_node) = (start_mweb_miner(), FullNode::start(&[], &[]));
    plain_node.wait_for_start();
    for height in 1..=451 {
        let block: String = miner.call_rpc("getblock", json!([miner.fetch_hash(height), 0]));
        plain_node.call_rpc::<Value>("submitblock", json!([block]));
    }
    let (mut daemon, address) =
        (plain_node.create_daemon(&[plain_node.listen_address]), draw_address());
    daemon.config.listen_address = Some(address);
    daemon.restart();
    daemon.wait_for_status("the daemon stalls", |status| {
        status.stall_code.as_deref() == Some("unsupported_feature")
    });
    daemon.config.chain = Preset::LITECOIN_REGTEST_NO_MWEB.name.into();
    daemon.restart();
    daemon.wait_for_tip(451);
    // Nodes with the two presets are on one network.
    let mut client = plain_node.create_daemon(&[address]);
    client.restart();
    client.wait_for_status("the client syncs", |status| status.committed_height == 431);
    daemon.stop_and_verify();
}

#[test]
#[ignore = "needs litecoind"]
fn daemon_stalls_below_the_first_mweb_block() {
    let miner = start_mweb_miner();
    let mut daemon = miner.create_daemon(&[miner.listen_address]);
    // The second process finds the block staged.
    for _ in 0..2 {
        daemon.restart();
        let status = daemon.wait_for_status("the daemon stalls", |status| {
            status.stall_code.as_deref() == Some("unsupported_feature")
                && status.committed_height >= 431
        });
        assert_eq!((status.committed_height, status.counters.bans), (431, 0));
        assert!(status.stall_reason.unwrap().contains("432 uses an MWEB"));
    }
}
