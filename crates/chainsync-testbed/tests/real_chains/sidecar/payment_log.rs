//! The sidecar's RPC endpoint for wallets, and the other ways into and out of its payment log.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{OutPoint, Transaction, Txid};
use chainsync::FullNodeState;
use chainsync::config::{ChainCatalog, Settings};
use serde_json::{Value, json};
use zeromq::{PubSocket, Socket, SocketSend, ZmqMessage};

use super::fixture::Host;
use super::transactions::{
    LOG_METRIC, build_output, build_spend, sign_outputs, sign_payment, start_follower, start_host,
    start_network, submit_payment, wait_for_transactions, withdraw_blocks,
};
use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::process::{Disk, draw_address, rerun_test_alone, wait_until};

pub(super) fn get_cookie_path(host: &Host) -> std::path::PathBuf {
    host.sidecar.config.full_node.clone().unwrap().cookie_file.unwrap()
}

/// Returns the status and the body of the endpoint's reply.
pub(super) fn post_request(
    host: &Host,
    credentials: &str,
    path: &str,
    body: &str,
) -> (u16, String) {
    let address = host.sidecar.config.full_node.as_ref().unwrap().rpc_listen_address.unwrap();
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let request = config.new_agent().post(format!("http://{credentials}@{address}{path}"));
    let mut reply = request.send(body).unwrap();
    (reply.status().as_u16(), reply.body_mut().read_to_string().unwrap())
}

fn build_cli(host: &Host, arguments: &[&str]) -> Command {
    let address = host.sidecar.config.full_node.as_ref().unwrap().rpc_listen_address.unwrap();
    let (cookie_path, mut command) = (get_cookie_path(host), Command::new("litecoin-cli"));
    command
        .env("HOME", cookie_path.parent().unwrap())
        .args(["-regtest", &format!("-rpcconnect={address}")]);
    command.arg(format!("-rpccookiefile={}", cookie_path.display())).args(arguments);
    command
}

pub(super) fn run_cli(host: &Host, arguments: &[&str]) -> String {
    let output = build_cli(host, arguments).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().into()
}

pub(super) fn list_mempool(host: &Host) -> Vec<String> {
    host.full_node.call_rpc("getrawmempool", json!([]))
}

pub(super) fn build_child(parent_id: &str, value: u64, lock_height: u32) -> String {
    serialize_hex(&build_spend(OutPoint::new(parent_id.parse().unwrap(), 0), value, lock_height))
}

#[test]
#[ignore = "needs litecoind"]
fn payments_of_each_kind_of_client_outlive_a_kill_of_both_processes() {
    let (miner, _signer, mut host) = start_follower();
    // No poll can log them.
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    host.full_node.restart(&[host.listen_address], &["-keypool=5"]);
    host.full_node.wait_for_height(120);
    ["other", "my wallet"].iter().for_each(|name| _ = run_cli(&host, &["createwallet", name]));
    let call_wallet =
        |arguments: &[&str]| run_cli(&host, &[&["-rpcwallet=my wallet"], arguments].concat());
    let address = call_wallet(&["getnewaddress"]);
    let funding_id: String = miner.call_rpc("sendtoaddress", json!([address, 5]));
    let funding: Value = miner.call_rpc("gettransaction", json!([funding_id]));
    submit_payment(&miner.litecoind, funding["hex"].as_str().unwrap());
    miner.mine_blocks(1);
    wait_until("the wallet has funds", || call_wallet(&["getbalance"]) == "5.00000000");
    call_wallet(&["settxfee", "0.001"]);
    let hexes = [(); 3].map(|()| sign_payment(&miner, 1, 0));
    let mut ids = vec![
        call_wallet(&["sendtoaddress", &address, "1"]),
        call_wallet(&["sendrawtransaction", &hexes[0]]),
        run_cli(&host, &["-named", "sendrawtransaction", &format!("hexstring={}", hexes[1])]),
    ];
    let batch = json!([
        { "id": 1, "method": "getblockcount" },
        { "id": 1, "method": "sendrawtransaction", "params": ["00"] },
        { "id": "a", "jsonrpc": "2.0", "method": "sendrawtransaction", "params": [hexes[2]] },
    ]);
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let replies: Value = post_request(&host, &cookie, "/", &batch.to_string()).1.parse().unwrap();
    assert_eq!((&replies[0]["result"], &replies[1]["error"]["code"]), (&json!(121), &json!(-22)));
    ids.push(replies[2]["result"].as_str().unwrap().into());
    assert!(run_cli(&host, &["-getinfo"]).contains(r#""blocks": 121"#));
    assert!(run_cli(&host, &["sendrawtransaction", "00"]).starts_with("error code: -22"));

    host.sidecar.kill_process();
    host.restart_full_node();
    proxy.interrupt_calls(None);
    host.sidecar.restart();
    host.full_node.wait_for_height(121);
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind"]
fn endpoint_refuses_wrong_credentials_and_requests_that_are_no_calls() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let call = json!({ "method": "sendrawtransaction", "params": [sign_payment(&miner, 1, 0)] });
    let call = call.to_string();
    assert_eq!(post_request(&host, "a:b", "/", &call).0, 401);
    assert_eq!(post_request(&host, &cookie, "/rest/chaininfo.json", &call).0, 404);
    assert_eq!(post_request(&host, &cookie, "/", &call[1..]).0, 400);
    assert!(list_mempool(&host).is_empty());
    host.full_node.process = None;
    let (status, reply) = post_request(&host, &cookie, "/", &call);
    assert_eq!((status, &reply.parse::<Value>().unwrap()["error"]["code"]), (500, &json!(-28)));
    host.sidecar.restart();
    host.sidecar.wait_for_metric(LOG_METRIC, 0);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_stops_without_delay_and_clients_of_the_endpoint_wait_for_its_start() {
    let (_miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.pause_selectively();
    let mut sidecar = host.sidecar;
    proxy.delay_call("getzmqnotifications", || sidecar.restart(), || {});
    sidecar.wait_for_tip(120);
    host.full_node.call_rpc::<Value>("stop", json!([]));
    // It closes an idle connection only after 30 s.
    let has_stopped = || host.full_node.count_log_lines("Shutdown: done") > 0;
    assert!(chainsync_testbed::run::wait_until(Duration::from_secs(20), has_stopped));

    sidecar.config.full_node.as_mut().unwrap().rpc_address =
        host.full_node.litecoind.build_full_node_table().rpc_address;
    host.sidecar = sidecar;
    host.sidecar.restart();
    host.wait_for_state(FullNodeState::Down, "");
    // A client that reads the cookie just before the full node writes it would give up.
    let credentials = ["-rpcuser=user", "-rpcpassword=password"];
    let clients = ["getblockcount", "-getinfo"].map(|argument| {
        build_cli(&host, &credentials)
            .args(["-rpcwait", argument])
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    });
    assert!(run_cli(&host, &["getblockcount"]).contains("cannot connect to the full node"));
    host.full_node.restart(&[], &credentials);
    for output in clients.map(|client| client.wait_with_output().unwrap()) {
        assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("120"));
    }
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn payment_is_not_acknowledged_while_the_disk_is_full_and_its_write_is_repeated() {
    let (miner, _signer, mut host) = start_follower();
    let disk = Disk::mount_tmpfs(300_000_000);
    host.sidecar.config.data_directory = disk.path.join("data");
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let funding = sign_payment(&miner, 1000, 0);
    let funding_id = submit_payment(&miner.litecoind, &funding).parse().unwrap();
    host.full_node.restart(&[host.listen_address], &["-keypool=5", "-fallbackfee=0.001"]);
    host.full_node.wait_for_height(120);
    run_cli(&host, &["createwallet", "payer"]);
    let address = run_cli(&host, &["getnewaddress"]);
    let deposit_id: String = miner.call_rpc("sendtoaddress", json!([address, 5]));
    let deposit: Value = miner.call_rpc("gettransaction", json!([deposit_id]));
    submit_payment(&miner.litecoind, deposit["hex"].as_str().unwrap());
    miner.mine_blocks(1);
    host.sidecar.wait_for_tip(121);
    wait_until("the wallet has funds", || run_cli(&host, &["getbalance"]) == "5.00000000");
    // The endpoint can then tell the committed blocks, even if the full disk closes the store.
    submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    let filler_path = disk.fill_space();
    // Each takes a page of the space that the log has allocated ahead.
    let result = (0..1000).try_for_each(|index| {
        let hex = serialize_hex(&build_spend(OutPoint::new(funding_id, index), 90_000, 0));
        host.endpoint.call_rpc::<String>("sendrawtransaction", json!([hex])).map(drop)
    });
    assert!(result.is_err());
    host.sidecar.wait_for_metric("chainsync_payment_log_failing", 1);
    let batch = json!([
        { "id": 1, "method": "sendtoaddress", "params": [address, 1] },
        { "id": 2, "method": "sendrawtransaction", "params": [sign_payment(&miner, 1, 0)] },
    ]);
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let ids = list_mempool(&host);
    let (status, reply) = post_request(&host, &cookie, "/", &batch.to_string());
    assert!(status == 503 && reply.contains("not passed to the full node"), "{reply}");
    assert_eq!(list_mempool(&host), ids, "a repeated batch would pay twice");
    host.full_node.process = None;
    std::fs::remove_file(filler_path).unwrap();
    host.sidecar.wait_for_metric("chainsync_payment_log_failing", 0);
    host.start();
    host.full_node.wait_for_height(121);
    wait_for_transactions(&host.full_node, &ids);
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn batch_that_fills_the_disk_keeps_its_other_results_and_gets_an_error_for_each_payment() {
    let (miner, _signer, mut host) = start_follower();
    let disk = Disk::mount_tmpfs(300_000_000);
    host.sidecar.config.data_directory = disk.path.join("data");
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let funding = sign_outputs(&miner, vec![build_output(10_000_000); 30], 0);
    let funding_id = submit_payment(&miner.litecoind, &funding).parse().unwrap();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    // The endpoint can then tell the committed blocks, even if the full disk closes the store.
    submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    disk.fill_space();
    // Both copies of the first 30 exceed the space that the log has allocated ahead. The last
    // payment conflicts with the first, so it is in a later part of the batch.
    let payments = (0..31).map(|index| {
        let mut payment = build_spend(OutPoint::new(funding_id, index % 30), 0, 0);
        payment.output = vec![build_output(9000 - u64::from(index)); 1000];
        json!({ "method": "sendrawtransaction", "params": [serialize_hex(&payment), 0] })
    });
    let batch =
        Value::from_iter([json!({ "method": "getblockcount" })].into_iter().chain(payments));
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let (status, reply) = post_request(&host, &cookie, "/", &batch.to_string());
    assert_eq!(status, 200, "{reply}");
    let replies: Vec<Value> = serde_json::from_str(&reply).unwrap();
    assert_eq!((replies.len(), &replies[0]["result"]), (32, &json!(121)));
    for (index, reply) in replies[1..].iter().enumerate() {
        assert!(reply["error"]["code"] == -32603 && reply["result"].is_null(), "{reply}");
        let is_unsent = reply.to_string().contains("not passed to the full node");
        assert_eq!(is_unsent, index == 30, "{reply}");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn mined_payment_with_spent_outputs_and_a_mined_conflict_leave_the_log_once_committed() {
    let (miner, _signer, mut host) = start_follower();
    let root = sign_payment(&miner, 1, 0);
    let parent = build_child(&submit_payment(&host.endpoint, &root), 95_000, 0);
    let parent_id = submit_payment(&host.endpoint, &parent);
    let loser_id = submit_payment(&host.endpoint, &build_child(&parent_id, 90_000, 0));
    submit_payment(&host.endpoint, &build_child(&loser_id, 80_000, 0));
    let transactions = [root, parent.clone(), build_child(&parent_id, 50_000, 0)];
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", transactions]));
    miner.mine_blocks(5);
    host.sidecar.wait_for_tip(126);
    // A follower commits signed block 120 without waiting for its full node to connect 121.
    host.full_node.wait_for_height(126);
    let call = json!({ "method": "sendrawtransaction", "params": [parent] });
    wait_until("the sidecar has searched the block", || {
        let (status, reply) = super::payment_admission::post_json(&host, &call);
        assert!(status == 503 || reply.contains(r#""code":-25"#), "{status} {reply}");
        status != 503
    });
    host.sidecar.restart();
    host.sidecar.wait_for_metric(LOG_METRIC, 4);
    miner.mine_blocks(1);
    host.sidecar.wait_for_metric(LOG_METRIC, 0);
}

#[test]
#[ignore = "needs litecoind"]
fn replacement_outlives_a_restart_that_loads_its_original_from_an_old_mempool_file() {
    let (miner, _signer, mut host) = start_follower();
    let restart_full_node = |host: &mut Host| {
        // This flushes its blocks.
        host.full_node.fetch_state_hash();
        host.full_node.restart(&[host.listen_address], &["-mempoolreplacement=1"]);
        host.full_node.wait_for_height(120);
    };
    restart_full_node(&mut host);
    let parent_id = submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    submit_payment(&host.endpoint, &build_child(&parent_id, 90_000, 1));
    host.full_node.save_stale_mempool();
    let replacement_id = submit_payment(&host.endpoint, &build_child(&parent_id, 70_000, 1));
    restart_full_node(&mut host);
    wait_for_transactions(&host.full_node, &[replacement_id]);
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
}

/// Kills the full node, whose next start loads the last saved `mempool.dat`.
pub(super) fn restart_with_options(host: &mut Host, options: &[&str]) {
    // This flushes its blocks.
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], options);
    host.full_node.wait_for_height(121);
}

/// Returns A(x), its replacement B(x, y), the replacement of that C(y), and a spend D(x) that pays
/// less than A. `miner` has mined x and y in an uncommitted block, so the log also gets their parent.
pub(super) fn build_replacements(miner: &FullNode, host: &mut Host) -> [Transaction; 4] {
    let funding_id = submit_payment(&miner.litecoind, &sign_payment(miner, 2, 0)).parse().unwrap();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    restart_with_options(host, &["-mempoolreplacement=1"]);
    build_conflicts(funding_id, 0)
}

/// Returns those four for the outputs `first_index` and the next of `funding_id`.
fn build_conflicts(funding_id: Txid, first_index: u32) -> [Transaction; 4] {
    let build_payment =
        |index, value| build_spend(OutPoint::new(funding_id, first_index + index), value, 1);
    let mut bump = build_payment(0, 160_000);
    bump.input.extend(build_payment(1, 0).input);
    [build_payment(0, 80_000), bump, build_payment(1, 40_000), build_payment(0, 95_000)]
}

pub(super) fn format_id(payment: &Transaction) -> String {
    payment.compute_txid().to_string()
}

#[track_caller]
pub(super) fn wait_for_mempool(full_node: &FullNode, payments: &[&Transaction]) {
    let expected = BTreeSet::from_iter(payments.iter().map(|it| format_id(it)));
    wait_until("the mempool has exactly the expected payments", || {
        full_node.call_rpc::<BTreeSet<String>>("getrawmempool", json!([])) == expected
    });
}

#[test]
#[ignore = "needs litecoind"]
fn replaced_payment_from_an_old_mempool_file_is_evicted_and_deletes_no_later_payment() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, d] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_stale_mempool();
    for (payments, expected) in [([&b, &c], vec![&c]), ([&c, &d], vec![&c, &d])] {
        payments.iter().for_each(|it| _ = submit_payment(&host.endpoint, &serialize_hex(it)));
        host.sidecar.kill_process();
        restart_with_options(&mut host, &["-mempoolreplacement=1"]);
        wait_for_mempool(&host.full_node, &[&a]);
        host.sidecar.restart();
        wait_for_mempool(&host.full_node, &expected);
    }
}

/// Without `mempoolreplacement`, no transaction evicts another.
#[test]
#[ignore = "needs litecoind"]
fn network_gets_the_logged_payments_while_the_mempool_keeps_a_replaced_one() {
    let miner = start_network();
    let source = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    source.wait_for_height(120);
    let mut host = start_host(&miner, &[source.listen_address]);
    let [a, b, c, d] = build_replacements(&miner, &mut host);
    let child = build_spend(OutPoint::new(d.compute_txid(), 0), 90_000, 0);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_stale_mempool();
    [&b, &c, &d, &child]
        .iter()
        .for_each(|it| _ = submit_payment(&host.endpoint, &serialize_hex(it)));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-mempoolreplacement=0"]);
    host.sidecar.config.peers = vec![miner.listen_address.to_string()];
    host.sidecar.restart();
    wait_for_mempool(&miner, &[&c, &d, &child]);
    wait_for_mempool(&host.full_node, &[&a, &c]);
    miner.mine_blocks(7);
    wait_for_mempool(&host.full_node, &[]);
    host.sidecar.wait_for_metric(LOG_METRIC, 0);
}

#[test]
#[ignore = "needs litecoind"]
fn network_gets_the_logged_payments_whose_fee_the_mempool_now_refuses() {
    let miner = start_network();
    let source = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    source.wait_for_height(120);
    let mut host = start_host(&miner, &[source.listen_address]);
    let [a, b, ..] = build_replacements(&miner, &mut host);
    let child = build_spend(OutPoint::new(b.compute_txid(), 0), 150_000, 0);
    [&a, &b, &child].iter().for_each(|it| _ = submit_payment(&host.endpoint, &serialize_hex(it)));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-minrelaytxfee=0.1"]);
    host.sidecar.config.peers = vec![miner.listen_address.to_string()];
    host.sidecar.restart();
    wait_for_mempool(&miner, &[&b, &child]);
    assert!(list_mempool(&host).is_empty());
}

/// Moves `peer` from `miner` to the full node of `host`.
fn connect_ordinary_peer(miner: &FullNode, host: &Host, peer: &FullNode) {
    peer.wait_for_height(121);
    peer.call_rpc::<Value>("disconnectnode", json!([miner.listen_address]));
    host.full_node.call_rpc::<Value>("addnode", json!([peer.listen_address, "onetry"]));
    wait_until("the full node has a peer that accepts transactions", || {
        let peers: Vec<Value> = host.full_node.call_rpc("getpeerinfo", json!([]));
        peers.iter().any(|peer| peer["relaytxes"] == true)
    });
}

#[test]
#[ignore = "needs litecoind"]
fn direct_replacement_ends_a_payment_also_beside_a_full_node_with_ordinary_peers() {
    let (miner, _signer, mut host) = start_follower();
    let ordinary_peer = FullNode::start(&[miner.listen_address], &[]);
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    connect_ordinary_peer(&miner, &host, &ordinary_peer);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    submit_payment(&host.full_node.litecoind, &sign_payment(&miner, 1, 0));
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
    submit_payment(&host.full_node.litecoind, &serialize_hex(&b));
    host.sidecar.wait_for_log("a logged payment is replaced");
    // The unrelated transaction is not logged.
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
    submit_payment(&host.endpoint, &serialize_hex(&c));
    // Only the log may return a payment.
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    wait_for_mempool(&host.full_node, &[&c]);
}

#[test]
#[ignore = "needs litecoind"]
fn child_returns_whenever_a_block_has_its_replaced_parent() {
    let (miner, _signer, mut host) = start_follower();
    let [parent, bump, ..] = build_replacements(&miner, &mut host);
    let child = build_spend(OutPoint::new(parent.compute_txid(), 0), 70_000, 0);
    for payment in [&parent, &child, &bump] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    let mine_block = |script: &str, payments: &[&Transaction]| {
        let hexes = Vec::from_iter(payments.iter().map(serialize_hex));
        miner.call_rpc::<Value>("generateblock", json!([format!("raw({script})"), hexes]));
    };
    mine_block("52", &[&parent]);
    wait_for_mempool(&host.full_node, &[&child]);
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(122)]));
    (0..2).for_each(|_| mine_block("53", &[]));
    wait_for_mempool(&host.full_node, &[&bump]);
    host.sidecar.kill_process();
    mine_block("52", &[&parent]);
    (0..7).for_each(|_| mine_block("53", &[]));
    host.sidecar.restart();
    wait_for_mempool(&host.full_node, &[&child]);
    host.sidecar.wait_for_metric(LOG_METRIC, 1);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_returns_if_its_replacement_loses_to_another_payment_that_it_replaced() {
    let (miner, _signer, mut host) = start_follower();
    let [first, merged, _, _] = build_replacements(&miner, &mut host);
    let second = build_spend(merged.input[1].previous_output, 95_000, 1);
    for payment in [&first, &second, &merged] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(&first)]]));
    wait_for_mempool(&host.full_node, &[&second]);
}

fn wait_for_next_second() {
    let read_unix_seconds = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let logged_at = read_unix_seconds();
    wait_until("the mempool's time can order them", || read_unix_seconds() > logged_at);
}

#[test]
#[ignore = "needs litecoind"]
fn replaced_payment_that_returns_to_the_mempool_replaces_its_conflict_only_at_the_endpoint() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, d] = build_replacements(&miner, &mut host);
    for payment in [&a, &b, &c, &d] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    wait_for_next_second();
    // A wallet does the same when it is loaded.
    submit_payment(&host.full_node.litecoind, &serialize_hex(&a));
    host.sidecar.wait_for_log(&format!("{} is broadcast only from the log", format_id(&d)));
    host.sidecar.wait_for_metric("chainsync_waiting_payments", 1);
    // Only the log may return a payment.
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    wait_for_mempool(&host.full_node, &[&c, &d]);
    host.sidecar.wait_for_metric("chainsync_waiting_payments", 0);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    wait_for_mempool(&host.full_node, &[&a, &c]);
}

#[test]
#[ignore = "needs litecoind"]
fn replaced_payment_that_a_reorg_returns_between_two_polls_stays_replaced() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, d] = build_replacements(&miner, &mut host);
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.log_filter = "info,chainsync::full_node=debug";
    host.sidecar.restart();
    host.sidecar.wait_for_tip(121);
    for payment in [&a, &b, &c, &d] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    wait_for_next_second();
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(&a)]]));
    host.full_node.wait_for_height(122);
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(122)]));
    (0..2).for_each(|_| _ = miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []])));
    host.full_node.wait_for_height(123);
    wait_for_mempool(&host.full_node, &[&a, &c]);
    proxy.interrupt_calls(None);
    host.sidecar.wait_for_log("insufficient fee");
    // The poll that logs this payment follows the one that handles the refusal of D.
    let marker = build_spend(OutPoint::new(c.compute_txid(), 0), 30_000, 0);
    submit_payment(&host.full_node.litecoind, &serialize_hex(&marker));
    host.sidecar.wait_for_metric(LOG_METRIC, 4);
    // This flushes its blocks.
    host.full_node.fetch_state_hash();
    // Only the log may return a payment.
    host.full_node.restart(&[host.listen_address], &["-persistmempool=0"]);
    host.full_node.wait_for_height(123);
    wait_for_mempool(&host.full_node, &[&c, &d, &marker]);
}

/// Returns a payment of the miner's wallet, its child and its grandchild.
fn build_chain(miner: &FullNode) -> [Transaction; 3] {
    let root: Transaction = deserialize_hex(&sign_payment(miner, 1, 0)).unwrap();
    let parent = build_spend(OutPoint::new(root.compute_txid(), 0), 90_000, 0);
    let child = build_spend(OutPoint::new(parent.compute_txid(), 0), 80_000, 0);
    [root, parent, child]
}

#[test]
#[ignore = "needs litecoind"]
fn ancestors_in_the_mempool_and_in_uncommitted_blocks_outlive_a_kill_and_a_reorg() {
    let (miner, _signer, mut host) = start_follower();
    // No poll can log them.
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.restart();
    let (direct, mined) = (build_chain(&miner), build_chain(&miner));
    for ancestor in &mined[..2] {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(ancestor)]]));
    }
    host.full_node.wait_for_height(122);
    host.sidecar.wait_for_tip(122);
    for ancestor in &direct[..2] {
        submit_payment(&host.full_node.litecoind, &serialize_hex(ancestor));
    }
    for child in [&direct[2], &mined[2]] {
        submit_payment(&host.endpoint, &serialize_hex(child));
    }
    host.sidecar.kill_process();
    host.full_node.wipe_data();
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(121)]));
    (0..3).for_each(|_| _ = miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []])));
    // It never has the replaced blocks, so only the log can return their transactions.
    host.full_node.restart(&[miner.listen_address], &[]);
    host.full_node.wait_for_height(123);
    // This flushes its blocks.
    host.full_node.fetch_state_hash();
    host.restart_full_node();
    host.full_node.wait_for_height(123);
    assert!(list_mempool(&host).is_empty());
    proxy.interrupt_calls(None);
    host.sidecar.restart();
    wait_for_mempool(&host.full_node, &Vec::from_iter(direct.iter().chain(&mined)));
    // Their committed ancestors are not logged.
    host.sidecar.wait_for_metric(LOG_METRIC, 6);
}

#[test]
#[ignore = "needs litecoind"]
fn ancestors_in_blocks_that_the_full_node_has_pruned_are_read_from_the_store() {
    let (miner, _signer, host) = start_follower();
    let [root, parent, child] = build_chain(&miner);
    for ancestor in [&root, &parent] {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(ancestor)]]));
    }
    host.full_node.wait_for_height(122);
    host.sidecar.wait_for_tip(122);
    host.full_node.remove_block_file();
    submit_payment(&host.endpoint, &serialize_hex(&child));
    host.sidecar.wait_for_metric(LOG_METRIC, 3);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_leaves_the_mempool_before_its_ancestors_are_known_is_not_acknowledged() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.pause_selectively();
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let parent_id = submit_payment(&host.full_node.litecoind, &sign_payment(&miner, 1, 120));
    let call =
        json!({ "method": "sendrawtransaction", "params": [build_child(&parent_id, 90_000, 0)] });
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    std::thread::scope(|scope| {
        let mut client = None;
        let send_child = || post_request(&host, &cookie, "/", &call.to_string());
        // This undoes the parent's lock time.
        let evict_both = || {
            let hash = host.full_node.fetch_hash(120);
            host.full_node.call_rpc::<Value>("invalidateblock", json!([hash]));
        };
        proxy.delay_call("getmempoolentry", || client = Some(scope.spawn(send_child)), evict_both);
        let (status, reply) = client.unwrap().join().unwrap();
        assert_eq!(status, 503, "{reply}");
    });
}

#[test]
#[ignore = "needs litecoind"]
fn copy_without_signatures_does_not_take_the_place_of_a_payment() {
    let (miner, _signer, mut host) = start_follower();
    let [a, _, c, _] = build_replacements(&miner, &mut host);
    // The log has A already, and gets C first from its copy.
    for (payment, rpc) in [(&a, &host.endpoint), (&c, &host.full_node.litecoind)] {
        submit_payment(rpc, &serialize_hex(payment));
        let mut copy = payment.clone();
        copy.input[0].witness.clear();
        assert_eq!(submit_payment(&host.endpoint, &serialize_hex(&copy)), format_id(payment));
    }
    restart_with_options(&mut host, &[]);
    wait_for_mempool(&host.full_node, &[&a, &c]);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_a_concurrent_request_replaces_does_not_return() {
    const PAIR_COUNT: u32 = 20;
    let (miner, _signer, mut host) = start_follower();
    let funding = sign_payment(&miner, 2 * PAIR_COUNT as usize, 0);
    let funding_id = submit_payment(&miner.litecoind, &funding).parse().unwrap();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    restart_with_options(&mut host, &["-mempoolreplacement=1"]);
    let payments = Vec::from_iter((0..PAIR_COUNT).map(|index| {
        let [a, b, c, _] = build_conflicts(funding_id, 2 * index);
        let send_payment = |payment| {
            host.endpoint
                .call_rpc::<Value>("sendrawtransaction", json!([serialize_hex(payment), 0]))
        };
        std::thread::scope(|scope| {
            // The full node refuses A if it gets B first.
            scope.spawn(|| send_payment(&a).ok());
            send_payment(&b).unwrap();
        });
        send_payment(&c).unwrap();
        c
    }));
    // Only the log may return a payment.
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    wait_for_mempool(&host.full_node, &Vec::from_iter(&payments));
    // The log also has their uncommitted parent.
    host.sidecar.wait_for_metric(LOG_METRIC, u64::from(PAIR_COUNT) + 1);
}

#[test]
#[ignore = "needs litecoind"]
fn blocked_payment_is_broadcast_also_beside_a_full_node_with_ordinary_peers() {
    let miner = start_network();
    let [source, ordinary_peer] = [&["-blocksonly"][..], &[]].map(|options| {
        let peer = FullNode::start(&[miner.listen_address], options);
        peer.wait_for_height(120);
        peer
    });
    let mut host = start_host(&miner, &[source.listen_address]);
    let [a, b, c, d] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_stale_mempool();
    [&b, &c, &d].iter().for_each(|it| _ = submit_payment(&host.endpoint, &serialize_hex(it)));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-mempoolreplacement=0"]);
    connect_ordinary_peer(&miner, &host, &ordinary_peer);
    host.sidecar.config.peers = vec![miner.listen_address.to_string()];
    host.sidecar.restart();
    wait_for_transactions(&miner, &[format_id(&d)]);
}

#[test]
#[ignore = "needs litecoind"]
fn committed_payments_from_an_old_mempool_file_do_not_stay_in_the_log() {
    let (miner, _signer, mut host) = start_follower();
    let hexes = [(); 3].map(|()| sign_payment(&miner, 1, 0));
    let ids = [0, 1].map(|index| submit_payment(&host.endpoint, &hexes[index]));
    host.full_node.fetch_state_hash();
    host.full_node.save_mempool();
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", hexes[..2]]));
    miner.mine_blocks(6);
    host.sidecar.wait_for_tip(127);
    host.sidecar.wait_for_metric(LOG_METRIC, 0);
    host.full_node.restart(&[], &[]);
    // The flush that the sidecar requests at its start may have followed those blocks.
    if host.full_node.wait_for_start() > 120 {
        host.full_node.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(121)]));
        host.full_node.fetch_state_hash();
        host.full_node.restart(&[], &[]);
    }
    host.full_node.wait_for_height(120);
    wait_for_transactions(&host.full_node, &ids);
    submit_payment(&host.full_node.litecoind, &hexes[2]);
    host.sidecar.wait_for_metric(LOG_METRIC, 1);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_its_own_batch_replaces_does_not_return() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    let calls = [&a, &b, &c]
        .map(|it| json!({ "method": "sendrawtransaction", "params": [serialize_hex(it)] }));
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let (_, reply) = post_request(&host, &cookie, "/", &json!(calls).to_string());
    assert!([&a, &b, &c].iter().all(|it| reply.contains(&format_id(it))), "{reply}");
    // Only the log may return a payment.
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    wait_for_mempool(&host.full_node, &[&c]);
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
}

#[test]
#[ignore = "needs litecoind"]
fn original_does_not_return_while_its_direct_replacement_is_not_final() {
    let (miner, mut signer, mut host) = start_follower();
    host.sidecar.log_filter = "info,chainsync::full_node=debug";
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    host.full_node.restart(&[host.listen_address], &["-mempoolreplacement=1"]);
    host.full_node.wait_for_height(120);
    let parent_id = submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    submit_payment(&host.endpoint, &build_child(&parent_id, 90_000, 1));
    let id = submit_payment(&host.full_node.litecoind, &build_child(&parent_id, 70_000, 120));
    host.sidecar.wait_for_log("a logged payment is replaced");
    withdraw_blocks(&miner, &mut signer, &host);
    host.sidecar.wait_for_log("non-final");
    assert_eq!(list_mempool(&host), [parent_id]);
    miner.mine_blocks(2);
    wait_for_transactions(&host.full_node, &[id]);
}

/// Debian builds `litecoind` without ZMQ, so the test publishes for it.
#[test]
#[ignore = "needs litecoind"]
fn payment_that_only_zmq_reports_is_logged_also_after_a_restart_of_the_publisher() {
    let (miner, _signer, mut host) = start_follower();
    let (proxy, address) =
        (super::rpc::insert_proxy(&mut host), format!("tcp://{}", draw_address()));
    let topics = ["pubrawtx", "pubsequence"].map(|it| json!({ "type": it, "address": address }));
    proxy.answer_calls("getzmqnotifications", json!(topics));
    host.sidecar.restart();
    for _ in 0..2 {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (_guard, mut socket) = (runtime.enter(), PubSocket::new());
        // A child that another test is starting has the previous listener until its exec.
        wait_until("the address is free", || runtime.block_on(socket.bind(&address)).is_ok());
        let hex = sign_payment(&miner, 1, 120);
        let decoded: Value = miner.call_rpc("decoderawtransaction", json!([hex]));
        let id = decoded["txid"].as_str().unwrap().to_owned();
        // A publisher drops what it sends before the subscription.
        wait_until("the payment is replayed", || {
            for (topic, body) in [("rawtx", &hex), ("sequence", &format!("{id}41{:016x}", 0))] {
                let mut message = ZmqMessage::from(topic);
                message.push_back(hex::decode(body).unwrap().into());
                message.push_back(vec![0; 4].into());
                runtime.block_on(socket.send(message)).unwrap();
            }
            let is_replayed = || list_mempool(&host).contains(&id);
            chainsync_testbed::run::wait_until(Duration::from_millis(500), is_replayed)
        });
    }
}

#[test]
#[ignore = "needs litecoind"]
fn payments_keep_their_witnesses_although_the_full_node_omits_those_from_its_replies() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let [root, parent, child] = build_chain(&miner);
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(&root)]]));
    host.full_node.wait_for_height(121);
    restart_with_options(&mut host, &["-rpcserialversion=0"]);
    submit_payment(&host.full_node.litecoind, &serialize_hex(&parent));
    submit_payment(&host.endpoint, &serialize_hex(&child));
    let content = std::fs::read(host.sidecar.get_data_path("payments.wal")).unwrap();
    for bytes in [&root, &parent].map(bitcoin::consensus::serialize) {
        assert!(content.windows(bytes.len()).any(|it| it == bytes));
    }
    wait_for_mempool(&miner, &[&parent, &child]);
}

#[test]
#[ignore = "needs litecoind"]
fn embedded_sidecar_has_closed_its_endpoint_when_it_has_ended() {
    // A child that another test is starting would have the listener until its exec.
    if rerun_test_alone() {
        return;
    }
    let (miner, directory) = (start_network(), tempfile::tempdir().unwrap());
    let mut file = Host::new(miner.create_daemon(&[miner.listen_address])).sidecar.config.clone();
    file.data_directory = directory.path().into();
    let address = file.full_node.as_ref().unwrap().rpc_listen_address.unwrap();
    let settings = Settings::from_file(file, &ChainCatalog::default()).unwrap();
    for _ in 0..5 {
        let (protocol, full_node) = settings.sidecar.clone().unwrap();
        let node = settings.build_node(settings.file.peers.clone()).unwrap();
        let node = node.start_sidecar(protocol, full_node).unwrap();
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let error = agent.get(format!("http://{address}/")).call().unwrap_err();
        assert!(matches!(error, ureq::Error::StatusCode(404)), "{error}");
        node.shutdown();
        node.wait().unwrap();
        TcpListener::bind(address).unwrap();
    }
}

/// After a power cut of the full node's host, the old connection stays open and silent.
#[test]
#[ignore = "needs litecoind"]
fn sidecar_subscribes_again_after_a_restart_of_the_full_node() {
    let (_miner, _signer, mut host) = start_follower();
    let (proxy, address) =
        (super::rpc::insert_proxy(&mut host), format!("tcp://{}", draw_address()));
    let topics = ["pubrawtx", "pubsequence"].map(|it| json!({ "type": it, "address": address }));
    proxy.answer_calls("getzmqnotifications", json!(topics));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (_guard, mut socket) = (runtime.enter(), PubSocket::new());
    runtime.block_on(socket.bind(&address)).unwrap();
    host.sidecar.restart();
    let text = "subscribed to the full node's payments";
    let count_subscriptions = |host: &Host| host.sidecar.wait_for_log(text).matches(text).count();
    let count = count_subscriptions(&host);
    host.restart_full_node();
    wait_until("the sidecar has subscribed again", || count_subscriptions(&host) > count);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_in_a_block_below_a_rewind_leaves_the_log() {
    let miner = start_network();
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address]));
    host.sidecar.config.confirmation_depth = Some(6);
    host.start();
    let [hex, marker] = [(); 2].map(|()| sign_payment(&miner, 1, 0));
    miner.mine_blocks(20);
    host.full_node.wait_for_height(140);
    host.sidecar.wait_for_status("it has committed", |status| status.committed_height == 134);
    submit_payment(&host.endpoint, &hex);
    // Its removal is recorded with a height above the fork.
    submit_payment(&host.endpoint, &marker);
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [marker]]));
    (0..6).for_each(|_| _ = miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []])));
    host.sidecar
        .wait_for_status("the marker is committed", |status| status.committed_height == 141);
    host.sidecar.wait_for_metric(LOG_METRIC, 1);
    host.sidecar.stop_and_verify();
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(121)]));
    miner.call_rpc::<Value>("generateblock", json!(["raw(53)", [hex, marker]]));
    (0..30).for_each(|_| _ = miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []])));
    assert!(
        host.sidecar
            .build_command("rewind")
            .args(["--height", "120"])
            .output()
            .unwrap()
            .status
            .success()
    );
    host.sidecar.restart();
    host.restart_full_node();
    host.sidecar.wait_for_status("it has committed", |status| status.committed_height == 145);
    host.sidecar.wait_for_metric(LOG_METRIC, 0);
}

/// Bug K8. The full node loads `mempool.dat` and may mine before the sidecar runs.
#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_does_not_mine_a_replaced_payment() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_mempool();
    // A poll that notices the full node's restart closes the gate, and only a whole one opens it.
    proxy.pause_selectively();
    (0..3).for_each(|_| proxy.delay_call("getrawmempool", || {}, || {}));
    submit_payment(&host.endpoint, &serialize_hex(&b));
    // No poll can save the mempool.
    proxy.interrupt_calls(Some("getrawmempool"));
    submit_payment(&host.endpoint, &serialize_hex(&c));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-mempoolreplacement=1"]);
    wait_for_mempool(&host.full_node, &[&c]);
    let hashes: Vec<String> =
        host.full_node.call_rpc("generatetodescriptor", json!([1, "raw(52)"]));
    let block: Value = host.full_node.call_rpc("getblock", json!([hashes[0]]));
    let is_mined = block["tx"].to_string().contains(&format_id(&a));
    assert!(!is_mined, "the full node mines a replaced payment");
}

/// Kills both processes and restarts only the full node. Returns what it loads from `mempool.dat`.
fn reload_mempool(host: &mut Host) -> Vec<String> {
    host.sidecar.kill_process();
    // This flushes its blocks.
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[], &[]);
    wait_until("the full node has loaded its mempool", || {
        let info = host.full_node.litecoind.call_rpc::<Value>("getmempoolinfo", json!([]));
        info.is_ok_and(|info| info["loaded"] == true)
    });
    list_mempool(host)
}

/// Bug 6101. The log lacks C(y), and a block could have A(x) after it.
#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_does_not_load_an_original_whose_replacement_has_lost_to_a_block() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_mempool();
    submit_payment(&host.endpoint, &serialize_hex(&b));
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(&c)]]));
    host.full_node.wait_for_height(122);
    assert!(!reload_mempool(&mut host).contains(&format_id(&a)));
}

/// Bug 6101. A(x, w) keeps a current conflict, the unrelated U(w), and a block could have it with C(y).
#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_does_not_load_an_original_whose_freed_coin_is_spent() {
    let (miner, _signer, mut host) = start_follower();
    let [mut a, b, c, _] = build_replacements(&miner, &mut host);
    let parent_id = submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    let unrelated = build_spend(OutPoint::new(parent_id.parse().unwrap(), 0), 90_000, 1);
    a.input.extend(unrelated.input.clone());
    a.output = vec![build_output(180_000)];
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_mempool();
    for payment in [&b, &unrelated, &c] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    let expected = BTreeSet::from([parent_id, format_id(&unrelated), format_id(&c)]);
    assert_eq!(BTreeSet::from_iter(reload_mempool(&mut host)), expected);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_direct_payments_have_replaced_leaves_the_mempool_file() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_mempool();
    submit_payment(&host.endpoint, &serialize_hex(&b));
    submit_payment(&host.full_node.litecoind, &serialize_hex(&c));
    let path = get_cookie_path(&host).with_file_name("mempool.dat");
    wait_until("mempool.dat has only the last payment", || {
        let content = hex::encode(std::fs::read(&path).unwrap());
        [&a, &c].map(|it| content.contains(&serialize_hex(it))) == [false, true]
    });
}

#[test]
#[ignore = "needs litecoind"]
fn block_that_the_sidecar_has_pruned_settles_its_payments() {
    let (miner, _signer, mut host) = start_follower();
    let [parent, bump, ..] = build_replacements(&miner, &mut host);
    let child = build_spend(OutPoint::new(parent.compute_txid(), 0), 70_000, 0);
    for payment in [&parent, &child, &bump] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    // No poll reaches the search of the blocks.
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.config.retain_blocks = Some(10);
    host.sidecar.restart();
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [serialize_hex(&parent)]]));
    miner.mine_blocks(30);
    host.sidecar.wait_for_status("its block is pruned", |status| status.first_body_height > 122);
    proxy.interrupt_calls(None);
    wait_for_mempool(&host.full_node, &[&child]);
    host.sidecar.wait_for_metric(LOG_METRIC, 1);
}

/// Mines `payments` in block 122, which both nodes prune before the sidecar searches it. So does
/// `pruned_source`.
fn mine_and_prune(
    miner: &FullNode,
    host: &mut Host,
    payments: &[&Transaction],
    pruned_source: Option<&mut Daemon>,
) {
    // The sidecar then asks it only for the last 288 blocks. A request for a removed one would end it.
    restart_with_options(host, &["-mempoolreplacement=1", "-prune=1"]);
    // No poll reaches the search of the blocks.
    let proxy = super::rpc::insert_proxy(host);
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.config.retain_blocks = Some(10);
    host.sidecar.restart();
    let hexes = Vec::from_iter(payments.iter().map(serialize_hex));
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", hexes]));
    (0..400).for_each(|_| _ = miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []])));
    host.full_node.wait_for_height(522);
    host.sidecar.wait_for_status("its block is pruned", |status| status.first_body_height > 122);
    host.sidecar.wait_for_tip(522);
    // A flush after the removal would create the file again.
    host.full_node.fetch_state_hash();
    host.full_node.remove_block_file();
    if let Some(source) = pruned_source {
        source.config.retain_blocks = Some(10);
        source.restart();
        source.wait_for_status("the source has pruned it", |status| status.first_body_height > 122);
    }
    proxy.interrupt_calls(None);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_returns_if_both_nodes_have_pruned_the_spent_payment_that_voids_its_replacement() {
    check_pruned_original(true);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 2290: a payment stays replaced by one that cannot be mined")]
fn payment_returns_if_no_peer_supplies_the_pruned_block_that_voids_its_replacement() {
    check_pruned_original(false);
}

fn check_pruned_original(has_source: bool) {
    let (miner, mut signer, mut host) = start_follower();
    let funding_id = submit_payment(&miner.litecoind, &sign_payment(&miner, 4, 0)).parse().unwrap();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    restart_with_options(&mut host, &["-mempoolreplacement=1"]);
    let [[first, merged, ..], [parent, bump, ..]] =
        [0, 2].map(|it| build_conflicts(funding_id, it));
    let second = build_spend(merged.input[1].previous_output, 95_000, 1);
    let [spend, marker] =
        [&first, &parent].map(|it| build_spend(OutPoint::new(it.compute_txid(), 0), 70_000, 0));
    for payment in [&first, &second, &merged, &parent, &marker, &bump] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    mine_and_prune(
        &miner,
        &mut host,
        &[&first, &spend, &parent],
        (!has_source).then_some(&mut signer),
    );
    // The replay that returns this one would also return the other.
    wait_for_transactions(&host.full_node, &[format_id(&marker)]);
    let is_replayed = list_mempool(&host).contains(&format_id(&second));
    assert!(is_replayed, "bug 2290: a payment stays replaced by one that cannot be mined");
}

#[test]
#[ignore = "needs litecoind"]
fn child_returns_if_both_nodes_have_pruned_the_block_of_its_replaced_parent() {
    let (miner, mut signer, mut host) = start_follower();
    let funding_id = submit_payment(&miner.litecoind, &sign_payment(&miner, 4, 0)).parse().unwrap();
    miner.mine_blocks(1);
    host.full_node.wait_for_height(121);
    restart_with_options(&mut host, &["-mempoolreplacement=1"]);
    let [root, bump, ..] = build_conflicts(funding_id, 0);
    let parent = build_spend(OutPoint::new(root.compute_txid(), 0), 75_000, 0);
    let child = build_spend(OutPoint::new(parent.compute_txid(), 0), 70_000, 0);
    // A is replaced and has no conflict in the mempool, so the full node would accept it.
    let [a, b, c, _] = build_conflicts(funding_id, 2);
    for payment in [&root, &parent, &child, &bump, &a, &b, &c] {
        submit_payment(&host.endpoint, &serialize_hex(payment));
    }
    mine_and_prune(&miner, &mut host, &[&root, &parent], Some(&mut signer));
    wait_for_mempool(&host.full_node, &[&child, &c]);
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
}

#[test]
#[ignore = "needs litecoind"]
fn ancestors_that_exceed_the_memory_do_not_fill_the_log_at_a_reorg() {
    const OUTPUT_COUNT: u32 = 5000;
    let miner = start_network();
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address]));
    host.sidecar.config.memory_budget = Some("64MB".parse().unwrap());
    host.sidecar.config.confirmation_depth = Some(40);
    host.start();
    let mine_block = |script: &str, payments: &[&Transaction]| {
        let hexes = Vec::from_iter(payments.iter().map(serialize_hex));
        miner.call_rpc::<Value>("generateblock", json!([format!("raw({script})"), hexes]));
    };
    let [small_root, small_child, _] = build_chain(&miner);
    let mut last: Transaction = deserialize_hex(&sign_payment(&miner, 1, 0)).unwrap();
    mine_block("52", &[&small_root, &last]);
    // Each merge takes 0.9 MB of the log's 16 MB.
    for _ in 0..20 {
        let output = vec![build_output(100_000 / u64::from(OUTPUT_COUNT)); OUTPUT_COUNT as usize];
        let split =
            Transaction { output, ..build_spend(OutPoint::new(last.compute_txid(), 0), 0, 0) };
        let split_id = split.compute_txid();
        let spend_output = |index| build_spend(OutPoint::new(split_id, index), 100_000, 0);
        let input = (0..OUTPUT_COUNT).flat_map(|index| spend_output(index).input).collect();
        last = Transaction { input, ..spend_output(0) };
        mine_block("52", &[&split, &last]);
    }
    mine_block("52", &[]);
    host.full_node.wait_for_height(142);
    let hex = build_child(&format_id(&last), 90_000, 0);
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let call = json!({ "method": "sendrawtransaction", "params": [hex] }).to_string();
    let (status, reply) = post_request(&host, &cookie, "/", &call);
    assert!(status == 503 && reply.contains("memory_budget"), "{reply}");
    submit_payment(&host.full_node.litecoind, &serialize_hex(&small_child));
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
    miner.call_rpc::<Value>("invalidateblock", json!([miner.fetch_hash(142)]));
    (0..2).for_each(|_| mine_block("53", &[]));
    host.full_node.wait_for_height(143);
    // The third is `small_root`.
    host.sidecar.wait_for_metric(LOG_METRIC, 3);
}

/// The proxy delays one request for as long as a search of thousands of ancestors could.
#[test]
#[ignore = "needs litecoind"]
fn slow_request_delays_neither_the_replay_nor_other_payments() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.pause_selectively();
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let cookie = std::fs::read_to_string(get_cookie_path(&host)).unwrap();
    let [evicted, slow, other] = [120, 0, 0].map(|height| sign_payment(&miner, 1, height));
    let evicted_id = submit_payment(&host.endpoint, &evicted);
    let call = json!({ "id": "slow request", "method": "sendrawtransaction", "params": [slow] });
    // With a lock for all requests, each attempt took 10 s. Load may delay any single one.
    let is_prompt = |_| {
        std::thread::scope(|scope| {
            let (start, hash) = (Instant::now(), miner.fetch_hash(120));
            let send_slow_request = || post_request(&host, &cookie, "/", &call.to_string());
            let replay_and_pay = || {
                for method in ["invalidateblock", "reconsiderblock"] {
                    host.full_node.call_rpc::<Value>(method, json!([hash]));
                }
                wait_for_transactions(&host.full_node, std::slice::from_ref(&evicted_id));
                submit_payment(&host.endpoint, &other);
            };
            proxy.delay_call("slow request", || _ = scope.spawn(send_slow_request), replay_and_pay);
            start.elapsed() < Duration::from_secs(9)
        })
    };
    assert!((0..5).any(is_prompt));
}
