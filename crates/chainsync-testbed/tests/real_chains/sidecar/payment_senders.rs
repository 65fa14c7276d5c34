//! A sender that follows the endpoint's replies neither loses a payment nor pays twice.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::{Value, json};

use super::fixture::Host;
use super::payment_admission::{build_call, create_wallet, post_json};
use super::payment_log::{
    build_child, build_replacements, format_id, get_cookie_path, list_mempool,
    restart_with_options, run_cli, wait_for_mempool,
};
use super::transactions::{
    build_spend, sign_payment, start_follower, start_host, start_network, submit_payment,
    wait_for_transactions,
};
use crate::full_node::FullNode;
use crate::process::wait_until;

const WAITING_METRIC: &str = "chainsync_waiting_payments";

/// Returns the endpoint's reply to one call.
fn call_endpoint(host: &Host, method: &str, parameters: Value) -> Value {
    post_json(host, &json!({ "method": method, "params": parameters })).1.parse().unwrap()
}

/// Returns the hex of a replaceable payment of the wallet's whole `coins`.
fn sign_coins(host: &Host, coins: &[&Value], address: &str, amount: &str) -> String {
    let parameters = json!([coins, { address: amount }, 0, true]);
    let unsigned: String = host.full_node.call_rpc("createrawtransaction", parameters);
    let signed: Value = host.full_node.call_rpc("signrawtransactionwithwallet", json!([unsigned]));
    signed["hex"].as_str().unwrap().into()
}

pub(super) fn wait_for_replay(host: &Host) {
    wait_until("the replay has ended", || {
        host.endpoint.call_rpc::<Value>("listunspent", json!([])).is_ok()
    });
}

fn get_only_coin(host: &Host) -> Value {
    let [coin]: [Value; 1] = host.full_node.call_rpc("listunspent", json!([]));
    json!({ "txid": coin["txid"], "vout": coin["vout"] })
}

#[test]
#[ignore = "needs litecoind"]
fn bumpfee_that_the_mempool_refuses_is_later_than_its_unlogged_original() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.config.full_node.as_mut().unwrap().wallet_broadcast = Some(true);
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=0"]);
    wait_for_replay(&host);
    // No poll can log the original.
    proxy.interrupt_calls(Some("getrawmempool"));
    let original_id: String = host.full_node.call_rpc("sendtoaddress", json!([address, 0.1]));
    let reply = call_endpoint(&host, "bumpfee", json!([original_id]));
    let id = reply["result"]["txid"].as_str().unwrap().to_owned();
    proxy.interrupt_calls(None);
    wait_for_transactions(&miner, &[id]);
}

#[test]
#[ignore = "needs litecoind"]
fn child_of_a_replaced_payment_cannot_be_abandoned_while_a_block_can_return_it() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=1"]);
    let replacement = sign_coins(&host, &[&get_only_coin(&host)], &address, "0.99");
    let ids = [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    let reply = call_endpoint(&host, "sendrawtransaction", json!([replacement, 0]));
    assert_eq!(json!(list_mempool(&host)), json!([reply["result"]]));
    for id in ids {
        let reply = run_cli(&host, &["abandontransaction", &id]);
        assert!(reply.contains("until its replacement is committed"), "{reply}");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn refused_payment_of_a_wallet_is_not_acknowledged_unlogged_after_a_block() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &["-limitancestorcount=2"]);
    let ids = [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    wait_for_transactions(&miner, &ids);
    let request = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    // The endpoint repeats its first lookup of the payment until this ends.
    proxy.interrupt_calls(Some("getrawtransaction"));
    let (status, reply) = std::thread::scope(|scope| {
        let client = scope.spawn(|| post_json(&host, &request));
        wait_until("the wallet has the third payment", || {
            host.full_node.call_rpc::<Value>("getwalletinfo", json!([]))["txcount"] == 4
        });
        miner.mine_blocks(1);
        host.full_node.wait_for_height(122);
        proxy.interrupt_calls(None);
        client.join().unwrap()
    });
    let [payment]: [Value; 1] = host.full_node.call_rpc("listtransactions", json!(["*", 1]));
    assert!(status == 502 && reply.contains(payment["txid"].as_str().unwrap()), "{status} {reply}");
}

#[test]
#[ignore = "needs litecoind"]
fn repeated_batch_does_not_send_the_original_that_the_full_node_refused_at_first() {
    let (miner, _signer, mut host) = start_follower();
    let [mut a, b, c, _] = build_replacements(&miner, &mut host);
    a.lock_time = LockTime::from_consensus(122);
    let request = json!([&a, &b, &c].map(build_call));
    let reply = post_json(&host, &request).1;
    assert!(reply.contains("non-final"), "{reply}");
    let address: String = miner.call_rpc("getnewaddress", json!([]));
    miner.call_rpc::<Value>("generateblock", json!([address, []]));
    host.full_node.wait_for_height(122);
    assert_eq!(post_json(&host, &request).0, 200);
    assert_eq!(list_mempool(&host), [format_id(&c)]);
}

/// Returns the wallet's only coin, an address, and a waiting payment of the coin that the wallet lacks.
fn create_waiting_payment(miner: &FullNode, host: &mut Host) -> (Value, String, String) {
    let address = create_wallet(miner, host, 1, &[]);
    let coin = get_only_coin(host);
    let payment = sign_coins(host, &[&coin], &address, "0.9999");
    run_cli(host, &["unloadwallet", "payer"]);
    let id = run_cli(host, &["sendrawtransaction", &payment]);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.005", "-fallbackfee=0.01"]);
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
    run_cli(host, &["loadwallet", "payer"]);
    (coin, address, id)
}

/// Bug 5904.
#[test]
#[ignore = "needs litecoind"]
fn repeated_batch_does_not_send_the_original_of_a_refused_replacement() {
    let (miner, _signer, mut host) = start_follower();
    let [mut a, mut b, c, _] = build_replacements(&miner, &mut host);
    (a.lock_time, b.lock_time) = (LockTime::from_consensus(122), LockTime::from_consensus(122));
    let request = json!([&a, &b, &c].map(build_call));
    let reply = post_json(&host, &request).1;
    assert_eq!(reply.matches("non-final").count(), 2, "{reply}");
    let address: String = miner.call_rpc("getnewaddress", json!([]));
    miner.call_rpc::<Value>("generateblock", json!([address, []]));
    host.full_node.wait_for_height(122);
    assert_eq!(post_json(&host, &request).0, 200);
    assert_eq!(list_mempool(&host), [format_id(&c)]);
}

/// Bug 5905.
#[test]
#[ignore = "needs litecoind"]
fn wallet_that_its_batch_loads_does_not_select_the_coin_of_a_waiting_payment() {
    let (miner, _signer, mut host) = start_follower();
    let (_, address, id) = create_waiting_payment(&miner, &mut host);
    wait_for_replay(&host);
    run_cli(&host, &["unloadwallet", "payer"]);
    let request = json!([
        { "id": 0, "method": "loadwallet", "params": ["payer"] },
        { "id": 1, "method": "sendtoaddress", "params": [address, 0.1] },
    ]);
    let reply = post_json(&host, &request).1;
    assert!(reply.contains(&format!("the waiting payment {id}")), "{reply}");
}

/// Bug 5903. A wallet also frees the inputs of a payment that a block has contradicted.
#[test]
#[ignore = "needs litecoind"]
fn wallet_does_not_select_the_coin_of_a_waiting_payment_that_it_has_freed() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &[]);
    let payment = sign_coins(&host, &[&get_only_coin(&host)], &address, "0.9999");
    let id = run_cli(&host, &["sendrawtransaction", &payment]);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.005", "-fallbackfee=0.01"]);
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
    run_cli(&host, &["loadwallet", "payer"]);
    host.full_node.call_rpc::<Value>("abandontransaction", json!([id]));
    wait_for_replay(&host);
    let reply = call_endpoint(&host, "sendtoaddress", json!([address, 0.1])).to_string();
    assert!(reply.contains(&format!("the waiting payment {id}")), "{reply}");
}

#[test]
#[ignore = "needs litecoind"]
fn wallet_does_not_select_the_coin_of_a_waiting_payment_that_it_lacks() {
    let (miner, _signer, mut host) = start_follower();
    let (coin, address, id) = create_waiting_payment(&miner, &mut host);
    let calls = [
        ("sendtoaddress", json!([address, 0.1])),
        ("walletcreatefundedpsbt", json!([[], { &address: 0.1 }])),
    ];
    let check_errors = |expected: &str| {
        for (method, parameters) in &calls {
            let reply = call_endpoint(&host, method, parameters.clone()).to_string();
            assert!(reply.contains(expected), "{method}: {reply}");
        }
    };
    wait_for_replay(&host);
    check_errors(&format!("the waiting payment {id}"));
    call_endpoint(&host, "lockunspent", json!([false, [coin]]));
    check_errors("Insufficient funds");
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_of_a_wallet_is_not_acknowledged_unlogged_if_its_refusal_ends_without_a_block() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=1"]);
    let original_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    let add_fee = |fee: i64| {
        host.full_node.call_rpc::<bool>("prioritisetransaction", json!([original_id, 0, fee]))
    };
    add_fee(100_000_000);
    // The endpoint repeats its first lookup of the payment until this ends.
    proxy.interrupt_calls(Some("getrawtransaction"));
    let (status, reply) = std::thread::scope(|scope| {
        let client = scope
            .spawn(|| post_json(&host, &json!({ "method": "bumpfee", "params": [original_id] })));
        wait_until("the wallet has the replacement", || {
            host.full_node.call_rpc::<Value>("getwalletinfo", json!([]))["txcount"] == 3
        });
        add_fee(-100_000_000);
        proxy.interrupt_calls(None);
        client.join().unwrap()
    });
    let original: Value = host.full_node.call_rpc("gettransaction", json!([original_id]));
    let id = original["replaced_by_txid"].as_str().unwrap();
    assert!(status == 502 && reply.contains(id), "{status} {reply}");
}

#[test]
#[ignore = "needs litecoind"]
fn wallet_does_not_select_the_coin_of_a_waiting_payment_that_its_batch_unlocks() {
    let (miner, _signer, mut host) = start_follower();
    let (coin, address, id) = create_waiting_payment(&miner, &mut host);
    wait_for_replay(&host);
    call_endpoint(&host, "lockunspent", json!([false, [coin]]));
    let request = json!([
        { "id": 0, "method": "lockunspent", "params": [true] },
        { "id": 1, "method": "listunspent" },
        { "id": 2, "method": "sendtoaddress", "params": [address, 0.1] },
    ]);
    let reply = post_json(&host, &request).1;
    assert!(reply.contains(&format!("the waiting payment {id}")), "{reply}");
}

#[test]
#[ignore = "needs litecoind"]
fn bumpfee_of_a_wallet_that_does_not_broadcast_replaces_nothing() {
    let (miner, _signer, mut host) = start_follower();
    host.sidecar.config.full_node.as_mut().unwrap().wallet_broadcast = Some(false);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let options = ["-walletrbf=1", "-mempoolreplacement=0", "-walletbroadcast=0"];
    let address = create_wallet(&miner, &mut host, 1, &options);
    let original_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    let original: Value = host.full_node.call_rpc("gettransaction", json!([original_id]));
    call_endpoint(&host, "sendrawtransaction", json!([original["hex"]]));
    let reply = call_endpoint(&host, "bumpfee", json!([original_id]));
    let id: bitcoin::Txid = reply["result"]["txid"].as_str().unwrap().parse().unwrap();
    let content = std::fs::read(host.sidecar.get_data_path("payments.wal")).unwrap();
    assert!(!content.windows(32).any(|bytes| bytes == &id[..]));
}

/// Bug 5902.
#[test]
#[ignore = "needs litecoind"]
fn abandoned_child_does_not_return_with_its_cancelled_parent() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 2, &["-walletrbf=1", "-mempoolreplacement=1"]);
    let [x, y]: [Value; 2] = host.full_node.call_rpc("listunspent", json!([]));
    let hexes = [(&[&x, &y][..], "1.99"), (&[&y], "0.95")]
        .map(|(coins, amount)| sign_coins(&host, coins, &address, amount));
    call_endpoint(&host, "lockunspent", json!([false, [{ "txid": y["txid"], "vout": y["vout"] }]]));
    let [parent_id, child_id] =
        [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    let parent: Value = host.full_node.call_rpc("gettransaction", json!([parent_id]));
    hexes.iter().for_each(|hex| _ = submit_payment(&host.endpoint, hex));
    miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [hexes[1]]]));
    for _ in 0..6 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", []]));
    }
    wait_until("the parent is abandoned", || {
        run_cli(&host, &["abandontransaction", &parent_id]).is_empty()
    });
    host.sidecar.restart();
    wait_for_replay(&host);
    submit_payment(&host.endpoint, parent["hex"].as_str().unwrap());
    // The gate opens only after a whole replay.
    host.sidecar.restart();
    wait_for_replay(&host);
    assert_eq!(list_mempool(&host), [parent_id], "the child is {child_id}");
}

/// Bug 5901.
#[test]
#[ignore = "needs litecoind"]
fn held_bumpfee_that_the_mempool_refuses_is_sent_once_the_endpoint_gets_it_again() {
    let miner = start_network();
    let source = FullNode::start(&[miner.listen_address], &["-blocksonly"]);
    source.wait_for_height(120);
    let mut host = start_host(&miner, &[source.listen_address]);
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=0"]);
    let original_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    let id = call_endpoint(&host, "bumpfee", json!([original_id]))["result"]["txid"].take();
    let replacement: Value = host.full_node.call_rpc("gettransaction", json!([id]));
    let [lost_hex, ..] = [(); 3].map(|()| {
        let hex = sign_payment(&miner, 1, 0);
        submit_payment(&host.endpoint, &hex);
        hex
    });
    host.sidecar.kill_process();
    let (path, lost) = (host.sidecar.get_data_path("payments.wal"), hex::decode(lost_hex).unwrap());
    let mut content = std::fs::read(&path).unwrap();
    while let Some(offset) = content.windows(lost.len()).position(|bytes| bytes == lost) {
        content[offset] ^= 1;
    }
    std::fs::write(&path, content).unwrap();
    host.sidecar.config.peers = vec![miner.listen_address.to_string()];
    host.sidecar.restart();
    host.sidecar.wait_for_log("a logged payment is held");
    wait_for_replay(&host);
    let reply = call_endpoint(&host, "sendrawtransaction", json!([replacement["hex"]]));
    assert_eq!(reply["result"], id, "{reply}");
    wait_for_transactions(&miner, &[id.as_str().unwrap().into()]);
}

/// Bug 5907. A client repeats its call after a lost reply, and would pay again after a refusal.
#[test]
#[ignore = "needs litecoind"]
fn waiting_payment_is_acknowledged_again_although_the_mempool_refuses_it() {
    let (miner, _signer, mut host) = start_follower();
    let hex = sign_payment(&miner, 1, 0);
    let id = submit_payment(&host.endpoint, &hex);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.5"]);
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
    assert_eq!(submit_payment(&host.endpoint, &hex), id);
    let call = json!({ "id": 7, "method": "sendrawtransaction", "params": [hex] });
    let other =
        json!({ "id": 8, "method": "sendrawtransaction", "params": [sign_payment(&miner, 1, 0)] });
    let replies: Value = post_json(&host, &json!([call, other])).1.parse().unwrap();
    assert_eq!(replies[0], json!({ "result": id, "error": null, "id": 7 }));
    assert_eq!(replies[1]["error"]["code"], -26);
}

/// A wallet submits its payments when it is loaded, and the full node may mine before the sidecar runs.
#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug K8")]
fn wallet_of_a_killed_full_node_does_not_return_a_replaced_payment() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 2, &["-mempoolreplacement=1"]);
    let [x, y]: [Value; 2] = host.full_node.call_rpc("listunspent", json!([]));
    let ids =
        [(&[&x][..], "0.999"), (&[&x, &y], "1.99"), (&[&y], "0.95")].map(|(coins, amount)| {
            let hex = sign_coins(&host, coins, &address, amount);
            call_endpoint(&host, "sendrawtransaction", json!([hex, 0]))["result"]
                .as_str()
                .unwrap()
                .to_owned()
        });
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-mempoolreplacement=0"]);
    host.full_node.call_rpc::<Value>("loadwallet", json!(["payer"]));
    assert!(!list_mempool(&host).contains(&ids[0]), "bug K8: the replaced payment has returned");
}

/// Bug 7101.
#[test]
#[ignore = "needs litecoind"]
fn child_of_a_waiting_payment_is_acknowledged_again() {
    let (miner, _signer, mut host) = start_follower();
    let child =
        build_child(&submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0)), 90_000, 0);
    let id = submit_payment(&host.endpoint, &child);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.5"]);
    host.sidecar.wait_for_metric(WAITING_METRIC, 2);
    assert_eq!(submit_payment(&host.endpoint, &child), id);
}

/// Bug 5907. One payment is acknowledged, and a poll has logged the other.
#[test]
#[ignore = "needs litecoind"]
fn logged_payment_is_not_refused_between_its_eviction_and_the_next_replay() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let hexes = [(); 2].map(|()| sign_payment(&miner, 1, 0));
    host.sidecar.wait_for_tip(120);
    let id = submit_payment(&host.endpoint, &hexes[0]);
    submit_payment(&host.full_node.litecoind, &hexes[1]);
    host.sidecar.wait_for_metric(super::transactions::LOG_METRIC, 2);
    // No poll reaches the replay.
    proxy.interrupt_calls(Some("getrawmempool"));
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.5"]);
    host.full_node.wait_for_height(120);
    let calls =
        hexes.map(|hex| json!({ "id": 0, "method": "sendrawtransaction", "params": [hex] }));
    let check_undecided = |call: &Value| {
        let (status, reply) = post_json(&host, call);
        assert!(status == 503 && reply.contains("min relay fee not met"), "{status} {reply}");
        let replies: Value = post_json(&host, &json!([call])).1.parse().unwrap();
        assert_eq!(replies[0]["error"]["code"], -32603, "{replies}");
    };
    calls.iter().for_each(check_undecided);
    proxy.interrupt_calls(None);
    host.sidecar.wait_for_metric(WAITING_METRIC, 2);
    assert_eq!(post_json(&host, &calls[0]).1.parse::<Value>().unwrap()["result"], id);
    check_undecided(&calls[1]);
}

/// Bug 7102.
#[test]
#[ignore = "needs litecoind"]
fn batch_with_other_methods_ends_at_a_transaction_that_is_not_logged() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(121);
    let other_call = json!({ "id": 1, "method": "getblockcount" });
    let request = Value::from_iter(
        [&a, &b, &c].into_iter().flat_map(|it| [build_call(it), other_call.clone()]),
    );
    proxy.interrupt_calls(Some("getmempoolentry"));
    let reply = post_json(&host, &request).1;
    assert_eq!((reply.matches("-32603").count(), list_mempool(&host)), (5, vec![format_id(&a)]));
    proxy.interrupt_calls(None);
    assert_eq!(post_json(&host, &request).0, 200);
    assert_eq!(list_mempool(&host), [format_id(&c)]);
}

/// Bug 7104.
#[test]
#[ignore = "needs litecoind"]
fn concurrent_calls_of_send_select_different_coins() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 160, &["-rpcthreads=8"]);
    wait_for_replay(&host);
    let send_payment = |index: u32| {
        let amount = format!("0.3{index:03}");
        let reply = call_endpoint(&host, "send", json!([{ &address: amount }]));
        reply["result"]["txid"].as_str().unwrap_or_else(|| panic!("{reply}")).to_owned()
    };
    let mut ids = std::thread::scope(|scope| {
        let send_payments = |first| Vec::from_iter((first..first + 20).map(send_payment));
        let clients =
            [0, 1, 2, 3, 4, 5, 6, 7].map(|it| scope.spawn(move || send_payments(20 * it)));
        clients.map(|client| client.join().unwrap()).concat()
    });
    let mut mempool_ids = list_mempool(&host);
    [&mut ids, &mut mempool_ids].into_iter().for_each(|it| it.sort());
    assert_eq!(ids, mempool_ids);
}

/// Bug 7104. The explicit input stands for a coin that the wallet selects before it sees the other spend.
#[test]
#[ignore = "needs litecoind"]
fn payment_of_a_wallet_that_the_mempool_refuses_as_a_conflict_is_not_acknowledged() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &[]);
    let coin = get_only_coin(&host);
    wait_for_replay(&host);
    let id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    let parameters = json!({ "outputs": { address: 0.2 }, "options": { "inputs": [coin] } });
    let (status, reply) = post_json(&host, &json!({ "method": "send", "params": parameters }));
    assert!(status == 502 && reply.contains("another payment has spent"), "{status} {reply}");
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-persistmempool=0"]);
    host.full_node.wait_for_height(121);
    wait_for_transactions(&host.full_node, &[id]);
}

/// Bug 7106.
#[test]
#[ignore = "needs litecoind"]
fn unlogged_original_does_not_replace_an_acknowledged_payment_after_a_kill() {
    check_unlogged_original(false);
}

/// Bug 8001.
#[test]
#[ignore = "needs litecoind"]
fn unlogged_original_does_not_replace_the_parent_of_an_acknowledged_payment_after_a_kill() {
    check_unlogged_original(true);
}

/// Its direct call stands for a wallet that submits the original at the full node's start.
fn check_unlogged_original(has_child: bool) {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, ..] = build_replacements(&miner, &mut host);
    let child = build_spend(bitcoin::OutPoint::new(b.compute_txid(), 0), 150_000, 0);
    let expected = &[&b, &child][..1 + usize::from(has_child)];
    submit_payment(&host.full_node.litecoind, &serialize_hex(&b));
    submit_payment(&host.endpoint, &serialize_hex(expected.last().unwrap()));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &["-mempoolreplacement=1", "-persistmempool=0"]);
    submit_payment(&host.full_node.litecoind, &serialize_hex(&a));
    host.sidecar.restart();
    wait_for_mempool(&host.full_node, expected);
}

/// Bug 6105.
#[test]
#[ignore = "needs litecoind"]
fn status_shows_that_replacements_fail_while_the_full_node_cannot_save_its_mempool() {
    const FAILURE_METRIC: &str = "chainsync_payment_log_failing";
    let (miner, _signer, mut host) = start_follower();
    let [a, b, ..] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    let path = get_cookie_path(&host).with_file_name("mempool.dat.new");
    std::fs::create_dir(&path).unwrap();
    assert_eq!(post_json(&host, &build_call(&b)).0, 503);
    host.sidecar.wait_for_metric(FAILURE_METRIC, 1);
    assert!(host.sidecar.fetch_text("/status").contains("mempool.dat"));
    std::fs::remove_dir(&path).unwrap();
    host.sidecar.wait_for_metric(FAILURE_METRIC, 0);
    assert_eq!(submit_payment(&host.endpoint, &serialize_hex(&b)), format_id(&b));
}

/// Bugs 5908 and 8004.
#[test]
#[ignore = "needs litecoind"]
fn refused_payment_of_a_wallet_is_cancelled_until_the_running_full_node_has_broadcast_one() {
    let (miner, _signer, mut host) = start_follower();
    let mut options = vec!["-walletrbf=1", "-mempoolreplacement=0", "-fallbackfee=0.001"];
    let address = create_wallet(&miner, &mut host, 1, &options);
    wait_for_replay(&host);
    let original_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    options.extend(["-walletbroadcast=0", "-wallet=payer"]);
    host.full_node.process = None;
    host.wait_for_state(chainsync::FullNodeState::Down, "");
    host.full_node.restart(&[host.listen_address], &options);
    host.full_node.wait_for_height(121);
    wait_for_replay(&host);
    let (status, reply) =
        post_json(&host, &json!({ "method": "bumpfee", "params": [original_id] }));
    assert!(status == 502 && reply.contains("wallet_broadcast"), "{status} {reply}");
    let original: Value = host.full_node.call_rpc("gettransaction", json!([original_id]));
    let id: bitcoin::Txid = original["replaced_by_txid"].as_str().unwrap().parse().unwrap();
    let content = std::fs::read(host.sidecar.get_data_path("payments.wal")).unwrap();
    assert!(content.windows(32).any(|bytes| bytes == &id[..]));
    // The endpoint refuses this for a logged payment that is not cancelled.
    assert_eq!(run_cli(&host, &["abandontransaction", &id.to_string()]), "");
}

/// Bug K1.
#[test]
#[ignore = "needs litecoind"]
fn wallet_does_not_select_an_output_of_a_replaced_payment() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=1"]);
    let replacement = sign_coins(&host, &[&get_only_coin(&host)], &address, "0.99");
    wait_for_replay(&host);
    let id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    submit_payment(&host.endpoint, &replacement);
    let original: Value = host.full_node.call_rpc("gettransaction", json!([id]));
    host.sidecar.kill_process();
    restart_with_options(
        &mut host,
        &["-mempoolreplacement=0", "-persistmempool=0", "-fallbackfee=0.001"],
    );
    submit_payment(&host.full_node.litecoind, original["hex"].as_str().unwrap());
    host.full_node.call_rpc::<Value>("loadwallet", json!(["payer"]));
    host.sidecar.restart();
    wait_for_replay(&host);
    let reply = call_endpoint(&host, "sendtoaddress", json!([address, 0.1]));
    assert!(reply["error"]["code"] == -4 && reply.to_string().contains(&id), "{reply}");
    // A locked coin is not listed, but a call can name it.
    let [coin]: [Value; 1] = host.full_node.call_rpc("listunspent", json!([0]));
    let coins = json!([{ "txid": coin["txid"], "vout": coin["vout"] }]);
    call_endpoint(&host, "lockunspent", json!([false, coins]));
    let parameters = json!({ "outputs": { address: 0.2 }, "options": { "inputs": coins } });
    let (status, reply) = post_json(&host, &json!({ "method": "send", "params": parameters }));
    assert!(status == 502 && reply.contains("is replaced"), "{status} {reply}");
}

/// Bug 8003.
#[test]
#[ignore = "needs litecoind"]
fn payment_of_a_wallet_waits_for_no_slow_call_and_only_briefly_for_a_slow_send() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.pause_selectively();
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 3, &[]);
    wait_for_replay(&host);
    let batch = json!([
        { "id": "slow send", "method": "send", "params": [{ &address: 0.1 }] },
        { "id": 1, "method": "waitforblockheight", "params": [122, 100_000] },
    ]);
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    std::thread::scope(|scope| {
        let check_refusal = || {
            let (status, reply) = post_json(&host, &call);
            assert!(status == 503 && reply.contains("was not passed"), "{status} {reply}");
        };
        proxy.delay_call(
            "slow send",
            || _ = scope.spawn(|| post_json(&host, &batch)),
            check_refusal,
        );
        wait_until("the first payment is sent", || list_mempool(&host).len() == 1);
        let status = post_json(&host, &call).0;
        miner.mine_blocks(1);
        assert_eq!(status, 200);
    });
}

/// Bug 8302.
#[test]
#[ignore = "needs litecoind"]
fn first_payment_of_a_wallet_is_acknowledged_if_a_block_has_it_before_its_lookup() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &[]);
    wait_for_replay(&host);
    // The endpoint repeats its first lookup of the payment until this ends.
    proxy.interrupt_calls(Some("getrawtransaction"));
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    let (status, reply) = std::thread::scope(|scope| {
        let client = scope.spawn(|| post_json(&host, &call));
        wait_until("the mempool has the payment", || list_mempool(&host).len() == 1);
        let payment: Value = host.full_node.call_rpc("gettransaction", json!(list_mempool(&host)));
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", [payment["hex"]]]));
        host.full_node.wait_for_height(122);
        proxy.interrupt_calls(None);
        client.join().unwrap()
    });
    assert_eq!(status, 200, "{reply}");
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 8301")]
fn payment_that_the_endpoint_has_cancelled_does_not_block_its_wallet() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let address = create_wallet(&miner, &mut host, 1, &["-limitancestorcount=2"]);
    wait_for_replay(&host);
    let ids = [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    wait_for_transactions(&miner, &ids);
    host.sidecar.restart();
    wait_for_replay(&host);
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    post_json(&host, &call);
    miner.mine_blocks(1);
    host.full_node.wait_for_height(122);
    ["unloadwallet", "loadwallet"].iter().for_each(|it| _ = run_cli(&host, &[it, "payer"]));
    let (_, reply) = post_json(&host, &call);
    assert!(!reply.contains("an output of a replaced payment"), "bug 8301: {reply}");
}

/// Bug 8802.
#[test]
#[ignore = "needs litecoind"]
fn second_bump_after_a_reorg_does_not_cancel_the_child_of_the_original() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let mut options = vec!["-walletrbf=1", "-mempoolreplacement=1", "-fallbackfee=0.001"];
    let address = create_wallet(&miner, &mut host, 1, &options);
    wait_for_replay(&host);
    let original_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    wait_for_transactions(&miner, std::slice::from_ref(&original_id));
    let reply = call_endpoint(&host, "bumpfee", json!([original_id, { "fee_rate": 1000 }]));
    let bump_id = reply["result"]["txid"].as_str().unwrap();
    let original: Value = host.full_node.call_rpc("gettransaction", json!([original_id]));
    let block: Value = miner.call_rpc("generateblock", json!(["raw(52)", [original["hex"]]]));
    wait_until("the wallet has the block", || {
        host.full_node.call_rpc::<Value>("gettransaction", json!([original_id]))["confirmations"]
            == 1
    });
    let child_id = run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    miner.call_rpc::<Value>("invalidateblock", json!([block["hash"]]));
    for _ in 0..2 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []]));
    }
    host.full_node.wait_for_height(123);
    host.full_node.fetch_state_hash();
    options.push("-persistmempool=0");
    host.full_node.restart(&[host.listen_address], &options);
    host.full_node.wait_for_height(123);
    wait_until("the child is replayed", || list_mempool(&host).contains(&child_id));
    // The wallet has no descendant of the bump, so it would replace that again.
    run_cli(&host, &["loadwallet", "payer"]);
    wait_for_replay(&host);
    for (method, parameters) in
        [("psbtbumpfee", json!({ "txid": bump_id })), ("bumpfee", json!([bump_id]))]
    {
        let reply = call_endpoint(&host, method, parameters);
        assert!(
            reply["error"]["code"] == -4 && reply.to_string().contains("would cancel"),
            "{reply}"
        );
    }
}

/// Bug 9351. After a refusal its client would pay again, while the wallet resends the first payment.
#[test]
#[ignore = "needs litecoind"]
fn refused_payment_of_a_wallet_is_acknowledged_once_its_client_asks_for_the_broadcast() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let address = create_wallet(&miner, &mut host, 1, &["-limitancestorcount=2"]);
    wait_for_replay(&host);
    let ids = [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    wait_for_transactions(&miner, &ids);
    host.sidecar.restart();
    wait_for_replay(&host);
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    assert_eq!(post_json(&host, &call).0, 502);
    host.sidecar.restart();
    wait_for_replay(&host);
    let [payment]: [Value; 1] = host.full_node.call_rpc("listtransactions", json!(["*", 1]));
    let payment: Value = host.full_node.call_rpc("gettransaction", json!([payment["txid"]]));
    let id = submit_payment(&host.endpoint, payment["hex"].as_str().unwrap());
    miner.mine_blocks(1);
    wait_for_transactions(&miner, &[id]);
}

/// Bug 9354. Only the log reads the transaction in a batch.
#[test]
#[ignore = "needs litecoind"]
fn status_shows_that_each_poll_of_the_log_is_interrupted() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    host.full_node.wait_for_height(120);
    proxy.interrupt_calls(Some("getrawtransaction"));
    let id = submit_payment(&host.full_node.litecoind, &sign_payment(&miner, 1, 0));
    host.sidecar.wait_for_metric("chainsync_payment_log_failing", 1);
    proxy.interrupt_calls(None);
    wait_for_transactions(&miner, &[id]);
    host.sidecar.wait_for_metric("chainsync_payment_log_failing", 0);
}

/// Bug 7502. Its direct calls stand for an original that bypasses the log, and for `mempool.dat`.
#[test]
#[ignore = "needs litecoind"]
fn older_original_does_not_replace_a_payment_that_a_block_had_during_its_request() {
    let mut miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    host.full_node.wait_for_height(120);
    let [a, b, ..] = build_replacements(&miner, &mut host);
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawmempool"));
    proxy.pause_selectively();
    host.sidecar.restart();
    host.sidecar.wait_for_tip(121);
    let unix_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    host.full_node.call_rpc::<Value>("setmocktime", json!([unix_seconds - 2]));
    submit_payment(&host.full_node.litecoind, &serialize_hex(&a));
    host.full_node.call_rpc::<Value>("setmocktime", json!([0]));
    host.full_node.save_stale_mempool();
    let mut block = Value::Null;
    std::thread::scope(|scope| {
        let send_payment =
            || _ = scope.spawn(|| submit_payment(&host.endpoint, &serialize_hex(&b)));
        proxy.delay_call("getmempoolentry", send_payment, || {
            block = miner.call_rpc("generateblock", json!(["raw(52)", [serialize_hex(&b)]]));
            host.full_node.wait_for_height(122);
        });
    });
    host.sidecar.kill_process();
    miner.call_rpc::<Value>("invalidateblock", json!([block["hash"]]));
    host.full_node.call_rpc::<Value>("invalidateblock", json!([block["hash"]]));
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-mempoolreplacement=0"]);
    host.full_node.wait_for_height(121);
    wait_for_mempool(&host.full_node, &[&a]);
    for _ in 0..2 {
        miner.call_rpc::<Value>("generateblock", json!(["raw(53)", []]));
    }
    // The rollback has returned the payment to the miner's mempool.
    miner.fetch_state_hash();
    miner.restart(&[], &["-persistmempool=0"]);
    miner.wait_for_height(123);
    proxy.interrupt_calls(None);
    host.sidecar.restart();
    wait_for_transactions(&miner, &[format_id(&b)]);
}

/// Bug 9106.
#[test]
#[ignore = "needs litecoind"]
fn bump_that_the_endpoint_has_cancelled_can_be_bumped() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let address = create_wallet(&miner, &mut host, 2, &["-walletrbf=1", "-mempoolreplacement=0"]);
    wait_for_replay(&host);
    let mut id = json!(run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    host.sidecar.restart();
    wait_for_replay(&host);
    for _ in 0..2 {
        assert_eq!(post_json(&host, &json!({ "method": "bumpfee", "params": [id] })).0, 502);
        id = host.full_node.call_rpc::<Value>("gettransaction", json!([id]))["replaced_by_txid"]
            .take();
    }
    // This shows that the wallet broadcasts.
    run_cli(&host, &["sendtoaddress", &address, "0.1"]);
    let reply = call_endpoint(&host, "bumpfee", json!([id]));
    assert!(reply["result"]["txid"].is_string(), "{reply}");
}
