//! Payments that are sent through a full node behind a sidecar.

use std::net::SocketAddr;
use std::time::Duration;

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use chainsync::FullNodeState;
use chainsync_testbed::litecoind::Litecoind;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, Host, NO_OUTSIDE_PEER_TEXT};
use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::{Disk, draw_address, wait_until};
use crate::rpc_proxy::RpcProxy;

/// `OP_TRUE`, which anyone can spend.
const OPEN_SCRIPT: [u8; 1] = [0x51];
pub(super) const LOG_METRIC: &str = "chainsync_logged_payments";
const PEER_METRIC: &str = "chainsync_transaction_peers";

/// Starts a node of the network with funds. Its wallet keeps its payments out of its mempool.
pub(super) fn start_network() -> FullNode {
    let options = ["-fallbackfee=0.001", "-keypool=10", "-walletbroadcast=0"];
    let miner = FullNode::start(&[], &options);
    miner.wait_for_height(0);
    miner.call_rpc::<Value>("createwallet", json!(["miner"]));
    miner.mine_blocks(120);
    miner
}

pub(super) fn start_host(miner: &FullNode, peers: &[SocketAddr]) -> Host {
    let mut host = Host::new(miner.create_daemon(peers));
    host.start();
    host.full_node.wait_for_height(120);
    host
}

pub(super) fn build_output(value: u64) -> TxOut {
    TxOut {
        value: Amount::from_sat(value),
        script_pubkey: ScriptBuf::from(OPEN_SCRIPT.to_vec()).to_p2wsh(),
    }
}

/// Has the miner's wallet sign a payment with `output_count` outputs, and sends it through `host`.
fn send_payment(miner: &FullNode, host: &Host, output_count: usize) -> String {
    send_locked_payment(miner, host, output_count, 0)
}

/// The same for a payment that only a block above `lock_height` may contain.
fn send_locked_payment(
    miner: &FullNode,
    host: &Host,
    output_count: usize,
    lock_height: u32,
) -> String {
    submit_payment(&host.full_node.litecoind, &sign_payment(miner, output_count, lock_height))
}

pub(super) fn submit_payment(rpc: &Litecoind, hex: &str) -> String {
    rpc.call_rpc("sendrawtransaction", json!([hex, 0])).unwrap()
}

pub(super) fn sign_payment(miner: &FullNode, output_count: usize, lock_height: u32) -> String {
    sign_outputs(miner, vec![build_output(100_000); output_count], lock_height)
}

pub(super) fn sign_outputs(miner: &FullNode, outputs: Vec<TxOut>, lock_height: u32) -> String {
    let unfunded = format!("0200000000{}{}", serialize_hex(&outputs), serialize_hex(&lock_height));
    let options =
        json!({ "lockUnspents": true, "change_type": "bech32", "changePosition": outputs.len() });
    let funded: Value = miner.call_rpc("fundrawtransaction", json!([unfunded, options, false]));
    let signed: Value = miner.call_rpc("signrawtransactionwithwallet", json!([funded["hex"]]));
    signed["hex"].as_str().unwrap().into()
}

/// Sends `value` from output `index` of the payment `parent_id` through `host`.
fn spend_output(host: &Host, parent_id: &str, index: u32, value: u64) -> String {
    spend_locked_output(host, parent_id, index, value, 0)
}

/// The same for a payment that only a block above `lock_height` may contain.
fn spend_locked_output(
    host: &Host,
    parent_id: &str,
    index: u32,
    value: u64,
    lock_height: u32,
) -> String {
    let input = OutPoint::new(parent_id.parse().unwrap(), index);
    submit_payment(
        &host.full_node.litecoind,
        &serialize_hex(&build_spend(input, value, lock_height)),
    )
}

pub(super) fn build_spend(previous_output: OutPoint, value: u64, lock_height: u32) -> Transaction {
    // This disables only the relative lock time.
    let sequence = if lock_height > 0 { Sequence::ENABLE_RBF_NO_LOCKTIME } else { Sequence::MAX };
    let witness = Witness::from_slice(&[OPEN_SCRIPT]);
    Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::from_consensus(lock_height),
        input: vec![TxIn { previous_output, witness, sequence, ..TxIn::default() }],
        output: vec![build_output(value)],
    }
}

#[track_caller]
pub(super) fn wait_for_transactions(miner: &FullNode, ids: &[String]) {
    wait_until("the network has the transactions", || {
        let mempool: Vec<String> = miner.call_rpc("getrawmempool", json!([]));
        ids.iter().all(|id| mempool.contains(id))
    });
}

#[test]
#[ignore = "needs litecoind"]
fn payments_reach_the_network_and_confirm() {
    let miner = start_network();
    let host = start_host(&miner, &[miner.listen_address]);
    let ids = [1, 2200, 1].map(|output_count| send_payment(&miner, &host, output_count));
    wait_for_transactions(&miner, &ids);
    host.sidecar.wait_for_metric(PEER_METRIC, 1);
    host.sidecar.wait_for_metric("chainsync_full_node_mempool_size", 3);

    miner.mine_blocks(1);
    host.sidecar.wait_for_metric("chainsync_full_node_mempool_size", 0);
    host.sidecar.wait_for_metric("chainsync_sent_transactions_total", 3);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_sent_while_the_sidecar_is_down_reaches_the_network() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    host.sidecar.stop_and_verify();
    let id = send_payment(&miner, &host, 1);
    host.sidecar.restart();
    wait_for_transactions(&miner, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_waits_for_a_peer_that_accepts_it_and_the_sidecar_says_so() {
    let miner = start_network();
    let mut peer = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    peer.wait_for_height(120);
    let host = start_host(&miner, &[peer.listen_address]);
    let id = send_payment(&miner, &host, 1);
    host.sidecar.wait_for_log("transactions are not sent: no peer accepts transactions");
    host.sidecar.wait_for_metric(PEER_METRIC, 0);
    assert!(host.sidecar.fetch_text("/status").contains("no peer accepts transactions"));

    peer.restart(&[miner.listen_address], &[]);
    wait_for_transactions(&miner, &[id]);
    host.sidecar.wait_for_metric(PEER_METRIC, 1);
    assert!(!host.sidecar.fetch_text("/status").contains("no peer accepts transactions"));
}

#[test]
#[ignore = "needs litecoind"]
fn payment_below_every_fee_filter_is_reported_also_through_members() {
    let miner = start_network();
    let peer = FullNode::start(&[miner.listen_address], &["-minrelaytxfee=0.01"]);
    peer.wait_for_height(120);
    let (_gateway, _relay, member) = start_fleet(&peer);
    for host in [start_host(&miner, &[peer.listen_address]), member] {
        host.sidecar.wait_for_metric(PEER_METRIC, 1);
        let id = send_payment(&miner, &host, 1);
        host.sidecar.wait_for_metric(PEER_METRIC, 0);
        let status = host.sidecar.fetch_text("/status");
        assert!(status.contains("fee filter") && status.contains(&id), "{status}");

        let payment: String = host.full_node.call_rpc("getrawtransaction", json!([id]));
        miner.call_rpc::<Value>("sendrawtransaction", json!([payment]));
        miner.mine_blocks(1);
        host.sidecar.wait_for_metric(PEER_METRIC, 1);
    }
}

/// The proxy hides the full node's address from the sidecar, and the sidecar's from the full node.
#[test]
#[ignore = "needs litecoind"]
fn own_full_node_counts_as_a_peer_only_while_it_has_peers_of_its_own() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    host.sidecar.wait_for_tip(120);
    let proxy = RpcProxy::start(host.full_node.listen_address);
    host.sidecar.config.peers = vec![proxy.address.to_string()];
    host.sidecar.restart();
    let wait_until_isolated = |may_be_ready: bool| {
        let status = host.sidecar.wait_for_status("it stalls without peers", |status| {
            assert!(may_be_ready || !host.sidecar.is_ready());
            status.peer_count == 2 && json!(status).to_string().contains("no_peers")
        });
        assert_eq!(status.full_node.unwrap().transactions.peer_count, 0);
        assert!(!host.sidecar.is_ready());
    };
    wait_until_isolated(false);

    host.full_node.call_rpc::<Value>("addnode", json!([miner.listen_address, "onetry"]));
    wait_until("the sidecar is ready", || host.sidecar.is_ready());
    host.full_node.call_rpc::<Value>("disconnectnode", json!([miner.listen_address]));
    wait_until_isolated(true);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecars_that_list_only_each_others_full_nodes_are_isolated_until_a_new_block() {
    let miner = start_network();
    let mut hosts = [(); 2].map(|()| start_host(&miner, &[miner.listen_address]));
    let addresses = hosts.each_ref().map(|host| host.full_node.listen_address);
    for (host, address) in hosts.iter_mut().zip(addresses.iter().rev()) {
        host.sidecar.wait_for_tip(120);
        host.sidecar.config.peers = vec![address.to_string()];
        host.sidecar.restart();
    }
    // A sidecar notices the cycle only once the other has dialed its full node.
    for host in &hosts {
        wait_until("the other sidecar has dialed the full node", || {
            let peers: Vec<Value> = host.full_node.call_rpc("getpeerinfo", json!([]));
            peers.iter().any(|peer| peer["inbound"] == true && peer["subver"] != "")
        });
    }
    for host in &hosts {
        host.sidecar.wait_for_status("it stalls without a route", |status| {
            (status.peer_count, status.stall_code.as_deref()) == (2, Some("no_peers"))
                && json!(status).to_string().contains(NO_OUTSIDE_PEER_TEXT)
                && status.full_node.as_ref().unwrap().transactions.peer_count == 0
        });
        assert!(!host.sidecar.is_ready());
    }

    hosts[0].sidecar.config.peers.push(miner.listen_address.to_string());
    // Otherwise the first sidecar may pass the block to this full node, which then delivers it first.
    let paused_process = hosts[1].full_node.process.take().unwrap();
    paused_process.send_signal(Signal::STOP);
    hosts[0].sidecar.restart();
    miner.mine_blocks(1);
    hosts[1].sidecar.wait_for_status("it has the block", |status| status.downloaded_height == 121);
    paused_process.send_signal(Signal::CONT);
    wait_until("both are ready", || hosts.iter().all(|host| host.sidecar.is_ready()));
    wait_for_transactions(&miner, &[send_payment(&miner, &hosts[1], 1)]);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecars_that_list_only_each_others_listeners_are_unready() {
    let miner = start_network();
    let mut hosts = [(); 2].map(|()| start_host(&miner, &[miner.listen_address]));
    let addresses = hosts.each_ref().map(|host| host.listen_address);
    for (host, address) in hosts.iter_mut().zip(addresses.iter().rev()) {
        host.sidecar.wait_for_tip(120);
        host.sidecar.config.peers = vec![address.to_string()];
    }
    hosts.iter_mut().for_each(|host| host.sidecar.restart());
    miner.mine_blocks(1);
    for host in &hosts {
        host.sidecar.wait_for_status("it stalls without a route", |status| {
            json!(status).to_string().contains("chainsync nodes that reach no outside peer")
        });
    }
    let is_ready = || hosts.iter().any(|host| host.sidecar.is_ready());
    let is_wrong = chainsync_testbed::run::wait_until(Duration::from_secs(30), is_ready);
    assert!(!is_wrong, "a sidecar without a route is ready again");

    hosts[0].sidecar.config.peers.push(miner.listen_address.to_string());
    hosts[0].sidecar.restart();
    for host in &hosts {
        host.sidecar.wait_for_tip(121);
    }
    wait_until("both are ready", || hosts.iter().all(|host| host.sidecar.is_ready()));
}

/// The first headers of the outside peer arrive before `getpeerinfo` has identified it (bug 7105).
#[test]
#[ignore = "needs litecoind"]
fn sidecars_that_synced_from_an_outside_peer_are_unready_after_its_loss() {
    let miner = start_network();
    let mut hosts = [(); 2].map(|()| start_host(&miner, &[miner.listen_address]));
    let addresses = hosts.each_ref().map(|host| host.listen_address);
    for (host, address) in hosts.iter_mut().zip(addresses.iter().rev()) {
        host.sidecar.wait_for_tip(120);
        host.sidecar.config.peers.push(address.to_string());
        host.sidecar.kill_process();
    }
    miner.mine_blocks(1);
    for host in &mut hosts {
        host.sidecar.restart();
        host.sidecar.wait_for_tip(121);
    }
    wait_until("both are ready", || hosts.iter().all(|host| host.sidecar.is_ready()));
    drop(miner);
    wait_until("both are unready", || !hosts.iter().any(|host| host.sidecar.is_ready()));
}

/// Starts a member with a Bitcoin peer, one that dials only that, and a host that dials only that.
fn start_fleet(miner: &FullNode) -> (Daemon, Daemon, Host) {
    let mut peer = miner.listen_address.to_string();
    let [mut gateway, mut relay, member] = [(); 3].map(|()| {
        let (mut daemon, address) = (miner.create_daemon(&[miner.listen_address]), draw_address());
        daemon.config.peers = vec![std::mem::replace(&mut peer, format!("native://{address}"))];
        daemon.config.native_listen_address = Some(address);
        daemon.set_fleet_key();
        daemon
    });
    let mut host = Host::new(member);
    [&mut gateway, &mut relay].into_iter().for_each(|daemon| daemon.restart());
    host.start();
    host.full_node.wait_for_height(120);
    (gateway, relay, host)
}

#[test]
#[ignore = "needs litecoind"]
fn member_with_only_native_peers_sends_through_the_fleet() {
    let miner = start_network();
    let (mut gateway, _relay, host) = start_fleet(&miner);
    let ids = [2200, 1].map(|output_count| send_payment(&miner, &host, output_count));
    wait_for_transactions(&miner, &ids);
    host.sidecar.wait_for_metric(PEER_METRIC, 1);

    gateway.stop_and_verify();
    host.sidecar.wait_for_metric(PEER_METRIC, 0);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_that_gets_ordinary_peers_broadcasts_by_itself_and_stays_synced() {
    let miner = start_network();
    let source = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    source.wait_for_height(120);
    let mut host = Host::new(miner.create_daemon(&[source.listen_address]));
    host.sidecar.config.retain_blocks = Some(10);
    host.start();
    host.sidecar.wait_for_tip(120);
    host.sidecar.wait_for_metric(PEER_METRIC, 0);

    host.full_node.call_rpc::<Value>("addnode", json!([miner.listen_address, "onetry"]));
    host.sidecar.wait_for_metric(PEER_METRIC, 1);
    wait_for_transactions(&miner, &[send_payment(&miner, &host, 1)]);
    miner.mine_blocks(30);
    host.sidecar.wait_for_tip(150);
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(149)]));
    miner.call_rpc::<Value>("generatetodescriptor", json!([3, "raw(52)"]));
    host.sidecar.wait_for_tip(151);
    host.wait_for_state(FullNodeState::Synced, "");
    assert_eq!(host.full_node.fetch_hash(151), miner.fetch_hash(151));
    host.sidecar.wait_for_metric("chainsync_sent_transactions_total", 0);
}

#[test]
#[ignore = "needs litecoind"]
fn backlog_beyond_the_relay_memory_arrives_whole_and_costs_no_connection() {
    const COUNT: u32 = 1200;
    let miner = start_network();
    let (gateway, relay, mut host) = start_fleet(&miner);
    let funding_id = send_payment(&miner, &host, COUNT as usize);
    wait_for_transactions(&miner, std::slice::from_ref(&funding_id));
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    host.sidecar.stop_and_verify();
    let ids =
        Vec::from_iter((0..COUNT).map(|index| spend_output(&host, &funding_id, index, 90_000)));
    host.sidecar.restart();
    wait_for_transactions(&miner, &ids);
    for daemon in [&gateway, &relay, &host.sidecar] {
        let peers = daemon.fetch_text("/peers");
        assert!(!peers.contains("floods"), "{peers}");
    }
}

/// Starts a miner, its signer, and a follower without a route for payments.
pub(super) fn start_follower() -> (FullNode, Daemon, Host) {
    let (miner, address) = (start_network(), draw_address());
    let mut signer = miner.create_daemon(&[miner.listen_address]);
    let mut host = Host::new(miner.create_daemon(&[address]));
    signer.config.sources = std::mem::take(&mut signer.config.peers);
    signer.config.native_listen_address = Some(address);
    host.sidecar.config.peers = vec![format!("native://{address}")];
    let public_key = signer.create_signing_key();
    for daemon in [&mut signer, &mut host.sidecar] {
        daemon.config.anchor.as_mut().unwrap().signers = vec![public_key.clone()];
    }
    signer.restart();
    host.start();
    host.full_node.wait_for_height(120);
    (miner, signer, host)
}

/// Makes the signer withdraw the blocks above height 119.
pub(super) fn withdraw_blocks(miner: &FullNode, signer: &mut Daemon, host: &Host) {
    withdraw_blocks_above(119, miner, signer, host);
}

pub(super) fn withdraw_blocks_above(
    height: u64,
    miner: &FullNode,
    signer: &mut Daemon,
    host: &Host,
) {
    start_withdrawal(height, miner, signer);
    host.full_node.wait_for_height(height);
}

fn start_withdrawal(height: u64, miner: &FullNode, signer: &mut Daemon) {
    signer.wipe_data();
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(height + 1)]));
    signer.restart();
}

/// Sends a payment that is locked until height 120, and returns once a poll has logged it.
fn send_logged_payment(miner: &FullNode, host: &Host) -> String {
    let id = send_locked_payment(miner, host, 1, 120);
    host.sidecar.wait_for_metric(LOG_METRIC, 1);
    id
}

#[test]
#[ignore = "needs litecoind"]
fn direct_payment_that_arrives_just_before_a_rollback_returns_to_the_mempool() {
    let (miner, mut signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.pause_selectively();
    host.sidecar.restart();
    let mut ids = [String::new(), String::new()];
    let [first_id, second_id] = &mut ids;
    let send_first = || *first_id = send_locked_payment(&miner, &host, 1, 120);
    proxy.delay_call("getrawtransaction", send_first, || {
        start_withdrawal(119, &miner, &mut signer);
        host.sidecar.wait_for_log("listing the mempool before a rollback");
        *second_id = send_locked_payment(&miner, &host, 1, 120);
    });
    host.sidecar.wait_for_log("rolled the full node back");
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_arrives_after_the_last_listing_returns_to_the_mempool() {
    let (miner, mut signer, mut host) = start_follower();
    let (proxy, mut id) = (super::rpc::insert_proxy(&mut host), String::new());
    proxy.pause_selectively();
    host.sidecar.restart();
    proxy.delay_call(
        "invalidateblock",
        || start_withdrawal(119, &miner, &mut signer),
        || {
            proxy.interrupt_calls(Some("getrawtransaction"));
            id = submit_payment(&host.endpoint, &sign_payment(&miner, 1, 120));
        },
    );
    host.sidecar.wait_for_log("rolled the full node back");
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 125: a direct payment is lost")]
fn direct_payment_that_arrives_after_the_last_listing_returns_to_the_mempool() {
    let (miner, mut signer, mut host) = start_follower();
    let (proxy, mut id) = (super::rpc::insert_proxy(&mut host), String::new());
    host.sidecar.restart();
    proxy.delay_call(
        "invalidateblock",
        || start_withdrawal(119, &miner, &mut signer),
        || {
            proxy.interrupt_calls(Some("getrawtransaction"));
            id = send_locked_payment(&miner, &host, 1, 120);
        },
    );
    host.sidecar.wait_for_log("rolled the full node back");
    // The replay that returns this one would also return the other.
    let logged_id = submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    miner.mine_blocks(2);
    host.sidecar.wait_for_tip(121);
    host.full_node.fetch_state_hash();
    proxy.interrupt_calls(None);
    host.restart_full_node();
    host.full_node.wait_for_height(121);
    wait_for_transactions(&host.full_node, &[logged_id]);
    let ids: Vec<String> = host.full_node.call_rpc("getrawmempool", json!([]));
    assert!(ids.contains(&id), "bug 125: a direct payment is lost");
}

#[test]
#[ignore = "needs litecoind"]
fn payment_stays_saved_until_an_unanswered_rollback_runs() {
    let (miner, mut signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("invalidateblock"));
    host.sidecar.restart();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    let id = send_locked_payment(&miner, &host, 1, 120);
    start_withdrawal(119, &miner, &mut signer);
    host.wait_for_state(FullNodeState::Forked, "cannot be rolled back");
    // The call disconnects one block at a time, and the sidecar polls in between.
    let disconnect_block = |height| {
        let hash = host.full_node.fetch_hash(height);
        host.full_node.call_rpc::<Value>("invalidateblock", json!([hash]));
    };
    proxy.delay_call("getblockchaininfo", || {}, || disconnect_block(121));
    proxy.delay_call("getrawmempool", || {}, || disconnect_block(120));
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

/// The liar has an empty chain at first.
pub(super) fn start_host_with_liar() -> (FullNode, TestChain, MockPeer, Host, RpcProxy) {
    let (miner, chain) = (start_network(), TestChain::new(BLOCK_LENGTH, 119));
    let liar = MockPeer::start(&chain);
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address, liar.address]));
    let proxy = super::rpc::insert_proxy(&mut host);
    host.start();
    host.sidecar.wait_for_tip(120);
    (miner, chain, liar, host, proxy)
}

#[test]
#[ignore = "needs litecoind"]
fn failed_listing_is_repeated_before_a_reorg() {
    let (miner, mut chain, liar, host, proxy) = start_host_with_liar();
    proxy.interrupt_calls(Some("getrawtransaction"));
    let id = send_locked_payment(&miner, &host, 1, 120);
    copy_headers(&miner, &mut chain);
    liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
    host.sidecar.wait_for_log("listing the mempool before a reorg");
    proxy.interrupt_calls(None);
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn direct_payment_that_arrives_just_before_an_invalid_branch_returns_to_the_mempool() {
    let (miner, mut chain, liar, host, proxy) = start_host_with_liar();
    copy_headers(&miner, &mut chain);
    let mut ids = [String::new(), String::new()];
    let [first_id, second_id] = &mut ids;
    let send_first = || *first_id = send_locked_payment(&miner, &host, 1, 120);
    proxy.delay_call("getrawtransaction", send_first, || {
        liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
        host.sidecar.wait_for_log("listing the mempool before a reorg");
        *second_id = send_locked_payment(&miner, &host, 1, 120);
    });
    wait_for_failed_reorg(&host);
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn cancelled_payment_does_not_return_after_a_reorg() {
    let miner = start_network();
    let peer = FullNode::start(&[miner.listen_address], &[]);
    peer.wait_for_height(120);
    let mut host = start_host(&miner, &[peer.listen_address]);
    wait_for_transactions(&peer, &[send_payment(&miner, &host, 1)]);
    host.sidecar.wait_for_tip(120);
    host.full_node.process = None;
    host.sidecar.stop_and_verify();
    std::fs::remove_file(host.sidecar.get_data_path("payments.wal")).unwrap();
    host.sidecar.restart();
    host.wait_for_state(FullNodeState::Down, "is unreachable");
    host.sidecar.wait_for_status("its connection is closed", |status| status.peer_count == 1);
    peer.call_rpc::<Value>("invalidateblock", json!([peer.fetch_hash(120)]));
    let mine_block = || peer.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
    (0..2).for_each(|_| _ = mine_block());
    host.sidecar.wait_for_status("the branch is stored", |it| it.downloaded_height == 121);
    host.full_node.restart(&[host.listen_address], &["-persistmempool=0"]);
    for height in 122..=123 {
        mine_block();
        host.sidecar.wait_for_tip(height);
    }
    assert_eq!(host.full_node.call_rpc::<Value>("getrawmempool", json!([])), json!([]));
}

#[test]
#[ignore = "needs litecoind"]
fn slow_submission_of_saved_transactions_does_not_stop_commits() {
    let (miner, _, _liar, mut host, proxy) = start_host_with_liar();
    let (id, directory) = (send_payment(&miner, &host, 1), tempfile::tempdir().unwrap());
    let hex: String = host.full_node.call_rpc("getrawtransaction", json!([id]));
    // The refused ones take 200 s, which exceeds the timeout of each wait.
    let refused = (0..20_000).map(|index| (format!("{index:064x}"), "00".to_owned()));
    let saved = (refused.chain([(id.clone(), hex)]))
        .map(|(id, hex)| json!({ "id": id, "hex": hex, "height": 120 }));
    host.sidecar.config.data_directory = directory.path().into();
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    host.sidecar.kill_process();
    let path = directory.path().join("transactions.json");
    std::fs::write(path, Value::from_iter(saved).to_string()).unwrap();
    proxy.throttle_calls("sendrawtransaction", Duration::from_secs(1));
    host.start();
    for height in 121..=122 {
        // The miner got the payment while the restart waited for a majority.
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
        host.sidecar.wait_for_tip(height);
    }
    proxy.throttle_calls("sendrawtransaction", Duration::ZERO);
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn reorg_does_not_stop_commits_while_calls_are_slow() {
    let (miner, _, _liar, host, proxy) = start_host_with_liar();
    send_logged_payment(&miner, &host);
    proxy.throttle_calls("method", Duration::from_secs(3));
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(120)]));
    miner.call_rpc::<Value>("generatetodescriptor", json!([2, "raw(52)"]));
    let has_commit = || host.sidecar.wait_for_status("it answers", |_| true).committed_height > 114;
    let is_timely = chainsync_testbed::run::wait_until(Duration::from_secs(30), has_commit);
    assert!(is_timely, "no commit within 30 s");
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_is_replaced_after_the_last_listing_does_not_return() {
    let (miner, mut signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.full_node.restart(&[host.listen_address], &["-mempoolreplacement=1"]);
    host.sidecar.restart();
    host.full_node.wait_for_height(120);
    let parent_id = send_logged_payment(&miner, &host);
    let original_id = spend_locked_output(&host, &parent_id, 0, 90_000, 120);
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
    proxy.interrupt_calls(Some("getrawtransaction"));
    let replacement = build_spend(OutPoint::new(parent_id.parse().unwrap(), 0), 50_000, 120);
    let replacement_id = submit_payment(&host.endpoint, &serialize_hex(&replacement));
    withdraw_blocks(&miner, &mut signer, &host);
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[parent_id, replacement_id]);
    host.sidecar.stop_and_verify();
    let ids: Vec<String> = host.full_node.call_rpc("getrawmempool", json!([]));
    assert!(!ids.contains(&original_id), "the original has returned");
}

/// Kills the full node. Its next start loads no transaction until the returned function is called.
fn block_mempool_load(host: &mut Host) -> impl FnOnce() + use<> {
    let cookie_path = host.sidecar.config.full_node.clone().unwrap().cookie_file.unwrap();
    host.full_node.save_mempool();
    host.full_node.process = None;
    let path = cookie_path.with_file_name("mempool.dat");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    move || std::fs::write(path, bytes).unwrap()
}

#[test]
#[ignore = "needs litecoind"]
fn reorg_waits_until_the_full_node_has_loaded_its_mempool() {
    let (miner, mut chain, liar, mut host, proxy) = start_host_with_liar();
    let id = send_locked_payment(&miner, &host, 1, 120);
    // This flushes its blocks.
    host.full_node.fetch_state_hash();
    let resume_load = block_mempool_load(&mut host);
    copy_headers(&miner, &mut chain);
    liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
    host.sidecar.wait_for_status("the branch is stored", |it| it.downloaded_height == 121);
    proxy.delay_call("getmempoolinfo", || host.restart_full_node(), || {});
    let has_failed = || host.full_node.count_log_lines("InvalidChainFound") > 0;
    let is_early = chainsync_testbed::run::wait_until(Duration::from_secs(2), has_failed);
    assert!(!is_early, "the reorg has preceded the load");
    resume_load();
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn rollback_waits_until_the_full_node_has_loaded_its_mempool() {
    let (miner, mut signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawtransaction"));
    host.sidecar.restart();
    let id = send_locked_payment(&miner, &host, 1, 120);
    let resume_load = block_mempool_load(&mut host);
    host.restart_full_node();
    host.full_node.wait_for_height(120);
    start_withdrawal(119, &miner, &mut signer);
    host.sidecar.wait_for_log("listing the mempool before a rollback");
    proxy.interrupt_calls(None);
    let is_rolled_back = || host.full_node.fetch_height() < 120;
    chainsync_testbed::run::wait_until(Duration::from_millis(500), is_rolled_back);
    resume_load();
    host.full_node.wait_for_height(119);
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn old_saved_payment_that_precedes_its_parent_returns_to_the_mempool() {
    let (miner, _signer, mut host) = start_follower();
    let directory = tempfile::tempdir().unwrap();
    host.sidecar.config.data_directory = directory.path().into();
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let parent_id = send_payment(&miner, &host, 1);
    let ids = [spend_output(&host, &parent_id, 0, 90_000), parent_id];
    let saved = ids.each_ref().map(|id| {
        let hex: String = host.full_node.call_rpc("getrawtransaction", json!([id]));
        json!({ "id": id, "hex": hex, "height": 100 })
    });
    host.sidecar.stop_and_verify();
    std::fs::write(directory.path().join("transactions.json"), json!(saved).to_string()).unwrap();
    // This flushes its blocks, which the stopped sidecar cannot send again.
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-persistmempool=0"]);
    host.full_node.wait_for_height(120);
    host.sidecar.restart();
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn rollback_does_not_wait_for_transactions_that_cannot_be_read() {
    let (miner, mut signer, mut host) = start_follower();
    super::rpc::insert_proxy(&mut host).interrupt_calls(Some("getrawtransaction"));
    host.sidecar.restart();
    send_payment(&miner, &host, 1);
    withdraw_blocks(&miner, &mut signer, &host);
}

#[test]
#[ignore = "needs litecoind"]
fn logged_payment_outlives_a_rollback_whose_listing_fails() {
    let (miner, mut signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let id = send_logged_payment(&miner, &host);
    proxy.interrupt_calls(Some("getrawtransaction"));
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn rollback_saves_payments_with_many_outputs_in_little_memory() {
    let (miner, mut signer, host) = start_follower();
    let ids = [(); 16].map(|()| send_locked_payment(&miner, &host, 2200, 120));
    let previous_bytes = host.sidecar.read_peak_rss_bytes();
    withdraw_blocks(&miner, &mut signer, &host);
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &ids);
    // The kernel estimates the peak, so a later reading can be slightly lower.
    let added_bytes = host.sidecar.read_peak_rss_bytes().saturating_sub(previous_bytes);
    assert!(added_bytes < 24 << 20, "the peak RSS rose by {added_bytes} bytes");
}

#[test]
#[ignore = "needs litecoind"]
fn rollback_loses_none_of_5_mib_of_payments_with_a_small_memory_budget() {
    let (miner, mut signer, mut host) = start_follower();
    let directory = tempfile::tempdir().unwrap();
    host.sidecar.config.data_directory = directory.path().into();
    host.sidecar.config.memory_budget = Some("64MB".parse().unwrap());
    host.sidecar.restart();
    let options = ["-limitancestorsize=1000", "-limitdescendantsize=1000"];
    host.full_node.restart(&[host.listen_address], &options);
    host.full_node.wait_for_height(120);
    let mut ids = Vec::new();
    for _ in 0..14 {
        let parent_id = send_locked_payment(&miner, &host, 2200, 120);
        for first_index in [0, 250, 500] {
            let input = (first_index..first_index + 250).map(|index| TxIn {
                previous_output: OutPoint::new(parent_id.parse().unwrap(), index),
                witness: Witness::from_slice(&[OPEN_SCRIPT]),
                ..TxIn::default()
            });
            let child = serialize_hex(&Transaction {
                version: bitcoin::transaction::Version::TWO,
                lock_time: bitcoin::absolute::LockTime::ZERO,
                input: input.collect(),
                output: vec![build_output(12_000); 2000],
            });
            ids.push(host.full_node.call_rpc("sendrawtransaction", json!([child, 0])));
        }
        ids.push(parent_id);
    }
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn mined_parent_of_a_waiting_payment_returns_to_the_mempool_after_a_rollback() {
    let (miner, mut signer, host) = start_follower();
    let parent_id = send_locked_payment(&miner, &host, 1, 120);
    let parent: String = host.full_node.call_rpc("getrawtransaction", json!([parent_id]));
    miner.call_rpc::<Value>("sendrawtransaction", json!([parent]));
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    let child_id = spend_output(&host, &parent_id, 0, 90_000);
    withdraw_blocks(&miner, &mut signer, &host);
    for _ in 0..2 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
    }
    wait_for_transactions(&host.full_node, &[parent_id, child_id]);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_a_rollback_evicts_returns_to_the_mempool_also_after_a_restart() {
    let (miner, mut signer, mut host) = start_follower();
    let ids = [120, 0].map(|lock_height| send_locked_payment(&miner, &host, 1, lock_height));
    withdraw_blocks(&miner, &mut signer, &host);
    assert_eq!(host.full_node.call_rpc::<Vec<String>>("getrawmempool", json!([])), ids[1..]);
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &ids);
}

/// Appends the headers below the tip of `miner`.
pub(super) fn copy_headers(miner: &FullNode, chain: &mut TestChain) {
    for height in 1..miner.fetch_height() {
        let header: String =
            miner.call_rpc("getblockheader", json!([miner.fetch_hash(height), false]));
        chain.append_header(deserialize_hex(&header).unwrap());
    }
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_arrives_during_the_download_of_an_invalid_branch_returns_to_the_mempool() {
    let (miner, mut chain) = (start_network(), TestChain::new(BLOCK_LENGTH, 119));
    let liar = MockPeer::start(&chain);
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address, liar.address]));
    let directory = tempfile::tempdir().unwrap();
    host.sidecar.config.data_directory = directory.path().into();
    host.start();
    host.sidecar.wait_for_tip(120);
    copy_headers(&miner, &mut chain);
    let branch = chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid);
    liar.set_chain(&branch.withhold_bodies_above(120));
    let ids = [1, 2].map(|count| {
        let id = send_locked_payment(&miner, &host, 1, 120);
        host.sidecar.wait_for_metric(LOG_METRIC, count);
        id
    });
    liar.set_chain(&branch);
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_an_invalid_branch_evicts_returns_to_the_mempool() {
    let (miner, mut chain) = (start_network(), TestChain::new(BLOCK_LENGTH, 119));
    let liar = MockPeer::start(&chain);
    let host = start_host(&miner, &[miner.listen_address, liar.address]);
    host.sidecar.wait_for_tip(120);
    let id = send_locked_payment(&miner, &host, 1, 120);
    copy_headers(&miner, &mut chain);
    liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn second_rollback_saves_the_mined_parent_of_an_evicted_payment() {
    let (miner, mut signer, host) = start_follower();
    let parent_id = send_locked_payment(&miner, &host, 1, 120);
    let parent: String = host.full_node.call_rpc("getrawtransaction", json!([parent_id]));
    miner.call_rpc::<Value>("sendrawtransaction", json!([parent]));
    miner.mine_blocks(2);
    host.full_node.wait_for_height(122);
    let child_id = spend_locked_output(&host, &parent_id, 0, 90_000, 122);
    withdraw_blocks_above(121, &miner, &mut signer, &host);
    withdraw_blocks(&miner, &mut signer, &host);
    for _ in 0..3 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
    }
    wait_for_transactions(&host.full_node, &[parent_id, child_id]);
}

#[test]
#[ignore = "needs litecoind"]
fn evicted_payments_outlive_a_failed_read_of_the_log_and_of_an_old_file() {
    let (miner, mut signer, mut host) = start_follower();
    let [log_path, old_path, moved_path] =
        ["payments.wal", "transactions.json", "moved"].map(|name| host.sidecar.get_data_path(name));
    let (logged_id, hex) = (send_logged_payment(&miner, &host), sign_payment(&miner, 1, 120));
    let old_id = deserialize_hex::<Transaction>(&hex).unwrap().compute_txid().to_string();
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.kill_process();
    let mut fail_read = |path: &std::path::Path| {
        std::fs::rename(path, &moved_path).unwrap();
        // A directory cannot be read as a file.
        std::fs::create_dir(path).unwrap();
        host.sidecar.restart();
        host.sidecar.wait_for_log("Is a directory");
        host.sidecar.kill_process();
        std::fs::remove_dir(path).unwrap();
        std::fs::rename(&moved_path, path).unwrap();
    };
    fail_read(&log_path);
    std::fs::write(&old_path, json!([{ "id": old_id, "hex": hex }]).to_string()).unwrap();
    fail_read(&old_path);
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[logged_id, old_id]);
}

#[test]
#[ignore = "needs litecoind"]
fn evicted_payment_outlives_a_restart_beside_a_file_that_stays_unreadable() {
    let (miner, mut signer, mut host) = start_follower();
    let directory = tempfile::tempdir().unwrap();
    host.sidecar.config.data_directory = directory.path().into();
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    std::fs::create_dir(directory.path().join("transactions.json")).unwrap();
    host.sidecar.restart();
    let id = send_locked_payment(&miner, &host, 1, 120);
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn payment_log_takes_little_space_on_a_small_disk() {
    let (miner, _signer, mut host) = start_follower();
    let disk = Disk::mount_tmpfs(200_000_000);
    let directory = disk.path.join("data");
    host.sidecar.config.data_directory = directory.clone();
    host.sidecar.config.retain_blocks = Some(10);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    miner.mine_blocks(2);
    host.sidecar.wait_for_tip(122);
    assert!(directory.join("payments.wal").metadata().unwrap().len() <= 2 << 20);
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn evicted_payment_outlives_a_kill_while_the_disk_is_full() {
    let (miner, mut signer, mut host) = start_follower();
    let disk = Disk::mount_tmpfs(300_000_000);
    host.sidecar.config.data_directory = disk.path.join("data");
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    wait_until("the sidecar is ready", || host.sidecar.is_ready());
    let id = send_locked_payment(&miner, &host, 1, 120);
    let filler_path = disk.fill_space();
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.kill_process();
    std::fs::remove_file(filler_path).unwrap();
    host.sidecar.restart();
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

/// Returns whether a payment outlives an invalid branch that arrives while no call is answered. That
/// lasts until `wait` returns. Unless `send` sends it, the payment also arrives during that silence.
fn is_restored_after_silence(
    send: impl FnOnce(&FullNode, &Host, &RpcProxy) -> Option<String>,
    wait: impl FnOnce(&Host),
) -> bool {
    let (miner, mut chain, liar, host, proxy) = start_host_with_liar();
    host.wait_for_state(FullNodeState::Synced, "");
    let mut id = send(&miner, &host, &proxy);
    copy_headers(&miner, &mut chain);
    let send_branch = || {
        id.get_or_insert_with(|| send_locked_payment(&miner, &host, 1, 120));
        liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
        wait(&host);
    };
    proxy.delay_call("getblockchaininfo", || {}, send_branch);
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    for height in 121..=122 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
        host.sidecar.wait_for_tip(height);
    }
    let is_restored =
        || host.full_node.litecoind.call_rpc::<Value>("getmempoolentry", json!([id])).is_ok();
    chainsync_testbed::run::wait_until(Duration::from_secs(30), is_restored)
}

fn wait_for_failed_reorg(host: &Host) {
    let has_failed = || host.full_node.count_log_lines("InvalidChainFound") > 0;
    chainsync_testbed::run::wait_until(Duration::from_secs(60), has_failed);
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_branch_waits_for_a_listing_while_the_full_node_does_not_answer() {
    assert!(is_restored_after_silence(
        |_, _, _| None,
        |host| _ = host.wait_for_state(FullNodeState::Down, "")
    ));
}

#[test]
#[ignore = "needs litecoind"]
fn payment_outlives_an_invalid_branch_during_a_long_silence() {
    assert!(is_restored_after_silence(
        |miner, host, _| Some(send_logged_payment(miner, host)),
        wait_for_failed_reorg
    ));
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_arrives_after_the_last_poll_outlives_an_invalid_branch() {
    let send_unlisted_payment = |miner: &FullNode, host: &Host, proxy: &RpcProxy| {
        proxy.interrupt_calls(Some("getrawtransaction"));
        Some(submit_payment(&host.endpoint, &sign_payment(miner, 1, 120)))
    };
    assert!(is_restored_after_silence(send_unlisted_payment, wait_for_failed_reorg));
}

#[test]
#[ignore = "needs litecoind"]
fn reorg_reaches_a_full_node_that_answers_no_call_before_it() {
    let miner = start_network();
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address]));
    let proxy = super::rpc::insert_proxy(&mut host);
    host.start();
    host.sidecar.wait_for_tip(120);
    host.wait_for_state(FullNodeState::Synced, "");
    let replace_tip = || {
        miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(120)]));
        miner.call_rpc::<Value>("generatetodescriptor", json!([2, "raw(52)"]));
        host.full_node.wait_for_height(121);
    };
    proxy.delay_call("getblockchaininfo", || {}, replace_tip);
}

/// The parent is announced after 0, 60 and 180 s, so only its child can cause an announcement in between.
#[test]
#[ignore = "needs litecoind"]
fn payment_does_not_wait_for_the_next_announcement_of_a_parent_that_a_peer_lacks() {
    let miner = start_network();
    let mut peer = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    peer.wait_for_height(120);
    let host = start_host(&miner, &[miner.listen_address, peer.listen_address]);
    let parent_id = send_payment(&miner, &host, 1);
    wait_for_transactions(&miner, std::slice::from_ref(&parent_id));
    std::thread::sleep(Duration::from_secs(130));
    peer.restart(&[], &[]);
    host.sidecar.wait_for_metric(PEER_METRIC, 2);
    let child_id = spend_output(&host, &parent_id, 0, 90_000);
    let is_timely = chainsync_testbed::run::wait_until(Duration::from_secs(40), || {
        peer.call_rpc::<Vec<String>>("getrawmempool", json!([])).contains(&child_id)
    });
    assert!(is_timely, "the child has not arrived within 40 s");
}

#[test]
#[ignore = "needs litecoind"]
fn parents_in_a_backlog_are_announced_before_their_newer_children() {
    const COUNT: u32 = 1200;
    let miner = start_network();
    // Only with this permission does it request in the order of the announcements. Otherwise it adds
    // 2 s for those that arrive while 100 requests are in flight, so a child can overtake its parent.
    let options = ["-debug=mempool", "-whitelist=relay@127.0.0.0/8"];
    let peer = FullNode::start(&[miner.listen_address], &options);
    peer.wait_for_height(120);
    let mut host = start_host(&miner, &[peer.listen_address]);
    let funding_id = send_payment(&miner, &host, COUNT as usize);
    wait_for_transactions(&peer, std::slice::from_ref(&funding_id));
    peer.mine_blocks(1);
    host.full_node.wait_for_height(121);
    host.sidecar.stop_and_verify();
    let parents =
        Vec::from_iter((0..COUNT).map(|index| spend_output(&host, &funding_id, index, 90_000)));
    host.sidecar.restart();
    host.sidecar.wait_for_status("a parent is sent", |status| {
        status.full_node.as_ref().unwrap().transactions.sent_count > 0
    });
    let children =
        Vec::from_iter(parents[..300].iter().map(|id| spend_output(&host, id, 0, 80_000)));
    wait_for_transactions(&peer, &children);
    assert_eq!(peer.count_log_lines("stored orphan tx"), 0);
}
