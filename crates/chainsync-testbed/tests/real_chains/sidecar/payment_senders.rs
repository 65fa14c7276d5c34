//! A sender that follows the endpoint's replies neither loses a payment nor pays twice.

use bitcoin::absolute::LockTime;
use serde_json::{Value, json};

use super::fixture::Host;
use super::payment_admission::{build_call, create_wallet, post_json};
use super::payment_log::{build_replacements, format_id, list_mempool, run_cli};
use super::transactions::{start_follower, start_host, start_network, wait_for_transactions};
use crate::full_node::FullNode;
use crate::process::wait_until;

const WAITING_METRIC: &str = "chainsync_waiting_payments";

/// Returns the endpoint's reply to one call.
fn call_endpoint(host: &Host, method: &str, parameters: Value) -> Value {
    post_json(host, &json!({ "method": method, "params": parameters })).1.parse().unwrap()
}

/// Returns the hex of a replaceable payment of the wallet's whole coin `coin`.
fn sign_coin(host: &Host, coin: &Value, address: &str, amount: &str) -> String {
    let parameters = json!([[coin], { address: amount }, 0, true]);
    let unsigned: String = host.full_node.call_rpc("createrawtransaction", parameters);
    let signed: Value = host.full_node.call_rpc("signrawtransactionwithwallet", json!([unsigned]));
    signed["hex"].as_str().unwrap().into()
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
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &["-walletrbf=1", "-mempoolreplacement=0"]);
    wait_until("the replay has ended", || {
        call_endpoint(&host, "listunspent", json!([]))["error"].is_null()
    });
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
    let replacement = sign_coin(&host, &get_only_coin(&host), &address, "0.99");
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
    let address = create_wallet(&miner, &mut host, 1, &["-limitancestorcount=2"]);
    let ids = [(); 2].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    wait_for_transactions(&miner, &ids);
    let request = json!([
        { "id": 0, "method": "sendtoaddress", "params": [address, 0.1] },
        { "id": 1, "method": "waitforblockheight", "params": [122, 60_000] },
    ]);
    let (status, reply) = std::thread::scope(|scope| {
        let client = scope.spawn(|| post_json(&host, &request));
        wait_until("the wallet has the third payment", || {
            host.full_node.call_rpc::<Value>("getwalletinfo", json!([]))["txcount"] == 4
        });
        miner.mine_blocks(1);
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
    let payment = sign_coin(host, &coin, &address, "0.9999");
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
    wait_until("the replay has ended", || {
        call_endpoint(&host, "listunspent", json!([]))["error"].is_null()
    });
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
    let payment = sign_coin(&host, &get_only_coin(&host), &address, "0.9999");
    let id = run_cli(&host, &["sendrawtransaction", &payment]);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.005", "-fallbackfee=0.01"]);
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
    run_cli(&host, &["loadwallet", "payer"]);
    host.full_node.call_rpc::<Value>("abandontransaction", json!([id]));
    wait_until("the replay has ended", || {
        call_endpoint(&host, "listunspent", json!([]))["error"].is_null()
    });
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
    wait_until("the replay has ended", || {
        call_endpoint(&host, "listunspent", json!([]))["error"].is_null()
    });
    check_errors(&format!("the waiting payment {id}"));
    call_endpoint(&host, "lockunspent", json!([false, [coin]]));
    check_errors("Insufficient funds");
    host.sidecar.wait_for_metric(WAITING_METRIC, 1);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 5503: an acknowledged payment is not logged")]
fn payment_of_a_wallet_is_logged_if_its_refusal_ends_without_a_block() {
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
    if status == 200 {
        let reply: Value = reply.parse().unwrap();
        let id: bitcoin::Txid = reply["result"]["txid"].as_str().unwrap().parse().unwrap();
        let content = std::fs::read(host.sidecar.get_data_path("payments.wal")).unwrap();
        let is_logged = content.windows(32).any(|bytes| bytes == &id[..]);
        assert!(is_logged, "bug 5503: an acknowledged payment is not logged");
    }
}
