//! What the endpoint refuses before the full node runs it, and the payments of the full node's wallet.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use bitcoin::Transaction;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use serde_json::{Value, json};

use super::fixture::Host;
use super::payment_log::{
    build_child, build_replacements, format_id, get_cookie_path, list_mempool, post_request,
    restart_with_options, run_cli, wait_for_mempool,
};
use super::transactions::{
    LOG_METRIC, sign_payment, start_follower, start_host, start_network, submit_payment,
    wait_for_transactions,
};
use crate::full_node::FullNode;
use crate::process::wait_until;

/// Returns the status and the body of the endpoint's reply.
pub(super) fn post_json(host: &Host, request: &Value) -> (u16, String) {
    let cookie = std::fs::read_to_string(get_cookie_path(host)).unwrap();
    post_request(host, &cookie, "/", &request.to_string())
}

pub(super) fn build_call(payment: &Transaction) -> Value {
    json!({ "id": 0, "method": "sendrawtransaction", "params": [serialize_hex(payment)] })
}

/// Restarts the full node with `options`, and gives it a wallet with `coin_count` coins. Returns an
/// address of the miner.
pub(super) fn create_wallet(
    miner: &FullNode,
    host: &mut Host,
    coin_count: usize,
    options: &[&str],
) -> String {
    let options = [&["-keypool=5", "-fallbackfee=0.001"], options].concat();
    host.full_node.restart(&[host.listen_address], &options);
    host.full_node.wait_for_height(120);
    run_cli(host, &["createwallet", "payer"]);
    let amounts = Value::from_iter((0..coin_count).map(|_| (run_cli(host, &["getnewaddress"]), 1)));
    let id: String = miner.call_rpc("sendmany", json!(["", amounts]));
    let deposit: Value = miner.call_rpc("gettransaction", json!([id]));
    submit_payment(&miner.litecoind, deposit["hex"].as_str().unwrap());
    miner.mine_blocks(1);
    let balance = format!("{coin_count}.00000000");
    wait_until("the wallet has funds", || run_cli(host, &["getbalance"]) == balance);
    miner.call_rpc("getnewaddress", json!([]))
}

#[test]
#[ignore = "needs litecoind"]
fn coins_are_neither_selected_nor_spent_again_before_the_replay() {
    let (miner, _signer, mut host) = start_follower();
    let [a, _, c, d] = build_replacements(&miner, &mut host);
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(121);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    // No poll reaches the replay.
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.kill_process();
    restart_with_options(&mut host, &[]);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(121);
    for request in [build_call(&d), json!([{ "id": 0, "method": "listunspent" }])] {
        let (_, reply) = post_json(&host, &request);
        assert!(reply.contains("-28") && reply.contains("returned to the mempool"), "{reply}");
    }
    proxy.interrupt_calls(None);
    let mut reply = String::new();
    wait_until("the replay has ended", || {
        reply = post_json(&host, &build_call(&d)).1;
        !reply.contains("-28")
    });
    assert!(reply.contains("-26"), "{reply}");
    submit_payment(&host.endpoint, &serialize_hex(&c));
    wait_for_mempool(&host.full_node, &[&a, &c]);
}

#[test]
#[ignore = "needs litecoind"]
fn child_of_a_replaced_payment_is_refused_and_the_rest_of_its_batch_runs() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    submit_payment(&host.endpoint, &serialize_hex(&a));
    host.full_node.save_stale_mempool();
    [&b, &c].iter().for_each(|it| _ = submit_payment(&host.endpoint, &serialize_hex(it)));
    restart_with_options(&mut host, &["-mempoolreplacement=0"]);
    wait_for_mempool(&host.full_node, &[&a, &c]);
    let [orphan, child] = [(&a, 70_000), (&c, 30_000)].map(|(parent, value)| {
        let hex = build_child(&format_id(parent), value, 0);
        json!({ "id": value, "method": "sendrawtransaction", "params": [hex] })
    });
    assert_eq!(post_json(&host, &orphan).0, 500);
    let replies: Value = post_json(&host, &json!([orphan, child])).1.parse().unwrap();
    assert_eq!((&replies[0]["id"], &replies[0]["error"]["code"]), (&json!(70_000), &json!(-26)));
    let ids = list_mempool(&host);
    assert!(ids.len() == 3 && ids.iter().any(|id| replies[1]["result"] == *id), "{replies}");
}

#[test]
#[ignore = "needs litecoind"]
fn repeated_batch_does_not_send_the_payment_that_it_has_replaced() {
    let (miner, _signer, mut host) = start_follower();
    let [a, b, c, _] = build_replacements(&miner, &mut host);
    for _ in 0..2 {
        let (status, reply) = post_json(&host, &json!([&a, &b, &c].map(build_call)));
        assert_eq!(
            (status, &reply.parse::<Value>().unwrap()[2]["result"]),
            (200, &json!(format_id(&c)))
        );
        assert_eq!(list_mempool(&host), [format_id(&c)]);
    }
}

#[test]
#[ignore = "needs litecoind"]
fn client_that_closes_its_half_of_the_connection_gets_a_reply() {
    let (_miner, _signer, mut host) = start_follower();
    host.full_node.restart(&[], &["-rpcuser=a", "-rpcpassword=b"]);
    let address = host.sidecar.config.full_node.as_ref().unwrap().rpc_listen_address.unwrap();
    wait_until("the full node's reply arrives", || {
        let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
        let body = json!({ "method": "waitfornewblock", "params": [100] }).to_string();
        let headers = format!("Authorization: Basic YTpi\r\nContent-Length: {}", body.len());
        write!(stream, "POST / HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_string(&mut reply).is_ok() && reply.starts_with("HTTP/1.1 200")
    });
}

#[test]
#[ignore = "needs litecoind"]
fn payment_of_a_wallet_beyond_the_limit_on_ancestors_is_logged_reported_and_sent() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let address = create_wallet(&miner, &mut host, 1, &["-limitancestorcount=2"]);
    let ids = [(); 3].map(|()| run_cli(&host, &["sendtoaddress", &address, "0.1"]));
    host.sidecar.wait_for_metric("chainsync_waiting_payments", 1);
    let status = host.sidecar.fetch_text("/status");
    assert!(status.contains(&ids[2]) && status.contains("too-long-mempool-chain"), "{status}");
    assert!(run_cli(&host, &["abandontransaction", &ids[2]]).contains("replace it instead"));
    wait_for_transactions(&miner, &ids[..2]);
    miner.mine_blocks(1);
    wait_for_transactions(&miner, &ids[2..]);
    host.sidecar.wait_for_metric("chainsync_waiting_payments", 0);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_that_a_wallet_was_told_not_to_broadcast_is_not_logged() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &["-walletbroadcast=0"]);
    let (status, reply) =
        post_json(&host, &json!({ "method": "sendtoaddress", "params": [address, 0.1] }));
    assert!(status == 502 && reply.contains("wallet_broadcast = false"), "{status} {reply}");
    let [payment]: [Value; 1] = host.full_node.call_rpc("listtransactions", json!(["*", 1]));
    host.full_node.call_rpc::<Value>("abandontransaction", json!([payment["txid"]]));
    host.sidecar.config.full_node.as_mut().unwrap().wallet_broadcast = Some(false);
    host.sidecar.restart();
    super::payment_senders::wait_for_replay(&host);
    let id: bitcoin::Txid = run_cli(&host, &["sendtoaddress", &address, "0.1"]).parse().unwrap();
    let unknown_id: bitcoin::Txid = payment["txid"].as_str().unwrap().parse().unwrap();
    let content = std::fs::read(host.sidecar.get_data_path("payments.wal")).unwrap();
    assert!(!content.windows(32).any(|bytes| bytes == &id[..] || bytes == &unknown_id[..]));
    run_cli(&host, &["abandontransaction", &id.to_string()]);
    let parameters = json!({ "outputs": { address: 0.1 }, "options": { "add_to_wallet": false } });
    let (status, reply) = post_json(&host, &json!({ "method": "send", "params": parameters }));
    assert!(status == 200 && reply.contains("txid"), "{reply}");
}

#[test]
#[ignore = "needs litecoind"]
fn payments_of_a_wallet_are_logged_although_its_clients_fill_the_work_queue() {
    const CLIENT_COUNT: usize = 24;
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let address =
        create_wallet(&miner, &mut host, CLIENT_COUNT, &["-rpcthreads=1", "-rpcworkqueue=4"]);
    // No poll can log them.
    proxy.interrupt_calls(Some("getrawmempool"));
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    let send_payment = || {
        wait_until("a payment is acknowledged", || {
            let (status, reply) = post_json(&host, &call);
            assert_ne!(status, 502, "{reply}");
            status == 200
        });
    };
    std::thread::scope(|scope| (0..CLIENT_COUNT).for_each(|_| _ = scope.spawn(send_payment)));
    // The log also has their uncommitted parent.
    host.sidecar.wait_for_metric(LOG_METRIC, CLIENT_COUNT as u64 + 1);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug K39: no payment is acknowledged")]
fn payment_is_acknowledged_while_the_full_node_is_far_above_the_committed_blocks() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    host.sidecar.wait_for_tip(120);
    host.sidecar.config.confirmation_depth = Some(3000);
    host.sidecar.restart();
    host.sidecar.wait_for_status("it has started", |_| true);
    let call = json!({ "method": "sendrawtransaction", "params": [sign_payment(&miner, 1, 0)] });
    for _ in 0..20 {
        host.full_node.call_rpc::<Value>("generatetodescriptor", json!([100, "raw(52)"]));
    }
    let (_, reply) = post_json(&host, &call);
    assert!(!reply.contains("not committed"), "bug K39: no payment is acknowledged");
}

/// `litecoind` lacks `submitpackage`, so it gets the transactions directly, and the proxy answers.
#[test]
#[ignore = "needs litecoind"]
fn package_is_logged_before_its_reply() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    // No poll can log them.
    proxy.interrupt_calls(Some("getrawmempool"));
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let parent = sign_payment(&miner, 1, 0);
    let child = build_child(&submit_payment(&host.full_node.litecoind, &parent), 90_000, 0);
    submit_payment(&host.full_node.litecoind, &child);
    let payments = [&parent, &child].map(|hex| deserialize_hex::<Transaction>(hex).unwrap());
    let describe_payment =
        |it: &Transaction| (it.compute_wtxid().to_string(), json!({ "txid": format_id(it) }));
    let results = Value::from_iter(payments.iter().map(describe_payment));
    proxy.answer_calls("submitpackage", json!({ "package_msg": "success", "tx-results": results }));
    let (status, reply) =
        post_json(&host, &json!({ "method": "submitpackage", "params": [[parent, child]] }));
    assert!(status == 200 && reply.contains("success"), "{status} {reply}");
    host.sidecar.kill_process();
    host.full_node.restart(&[host.listen_address], &["-persistmempool=0"]);
    proxy.interrupt_calls(None);
    host.sidecar.restart();
    host.full_node.wait_for_height(120);
    wait_for_mempool(&host.full_node, &payments.each_ref());
}

/// Bug 7504. `litecoind` lacks `submitpackage`, so the proxy answers.
#[test]
#[ignore = "needs litecoind"]
fn parent_whose_fee_is_refused_is_replayed_in_a_package_with_its_child() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.answer_calls("submitpackage", json!({ "package_msg": "transaction failed" }));
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let parent = sign_payment(&miner, 1, 0);
    let child = build_child(&submit_payment(&host.endpoint, &parent), 90_000, 0);
    submit_payment(&host.endpoint, &child);
    host.full_node.fetch_state_hash();
    host.full_node.restart(&[host.listen_address], &["-minrelaytxfee=0.5"]);
    let parameters = json!([[parent, child]]).to_string();
    wait_until("the package is submitted", || proxy.get_scripted_request().contains(&parameters));
    host.sidecar.wait_for_metric("chainsync_waiting_payments", 2);
}

/// Bug 2104. The proxy gives the replies of a full node that has the parent in a block during each
/// read of the child's entry, and rolls that block back before the next call.
#[test]
#[ignore = "needs litecoind"]
fn child_is_not_acknowledged_while_its_entry_hides_an_uncommitted_parent() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    // No poll can log the parent.
    proxy.interrupt_calls(Some("getrawmempool"));
    proxy.hide_parents(true);
    host.sidecar.restart();
    host.sidecar.wait_for_tip(120);
    let parent_id = submit_payment(&host.full_node.litecoind, &sign_payment(&miner, 1, 0));
    let call = build_call(&deserialize_hex(&build_child(&parent_id, 90_000, 0)).unwrap());
    assert_eq!(post_json(&host, &call).0, 503);
    proxy.hide_parents(false);
    assert_eq!(post_json(&host, &call).0, 200);
    host.sidecar.wait_for_metric(LOG_METRIC, 2);
}

#[test]
#[ignore = "needs litecoind"]
fn payment_is_acknowledged_if_the_full_node_forbids_the_lookup_of_outputs() {
    let (miner, _signer, mut host) = start_follower();
    let methods = super::rpc::read_documented_methods().replace(",gettxout,", ",getblockcount,");
    host.full_node
        .restart(&[host.listen_address], &[&format!("-rpcwhitelist=__cookie__:{methods}")]);
    host.full_node.wait_for_height(120);
    submit_payment(&host.endpoint, &sign_payment(&miner, 1, 0));
    assert!(host.full_node.count_log_lines("not allowed to call method gettxout") > 0);
}

/// Bug 9353. The first payment gets 502, and the second does not run.
#[test]
#[ignore = "needs litecoind"]
fn batch_that_ends_early_locks_its_wallet() {
    let (miner, _signer, mut host) = start_follower();
    let proxy = super::rpc::insert_proxy(&mut host);
    host.sidecar.restart();
    let address = create_wallet(&miner, &mut host, 1, &["-walletbroadcast=0"]);
    host.full_node.call_rpc::<Value>("encryptwallet", json!(["secret"]));
    super::payment_senders::wait_for_replay(&host);
    let batch = json!([
        { "id": 0, "method": "walletpassphrase", "params": ["secret", 3600] },
        { "id": 1, "method": "sendtoaddress", "params": [address, 0.1] },
        { "id": 2, "method": "walletlock" },
    ]);
    for (method, expected) in [(None, "do not repeat"), (Some("getmempoolentry"), "was not passed")]
    {
        proxy.interrupt_calls(method);
        let (_, reply) = post_json(&host, &batch);
        assert!(reply.contains(expected) && !reply.contains("an earlier call"), "{reply}");
        let wallet: Value = host.full_node.call_rpc("getwalletinfo", json!([]));
        assert_eq!(wallet["unlocked_until"], 0, "{reply}");
    }
}

/// Bugs 9101, 9105 and 9751. The endpoint cannot tell whether the client still waits.
#[test]
#[ignore = "needs litecoind"]
fn payment_of_a_wallet_is_not_passed_on_long_after_its_arrival() {
    let (miner, _signer, mut host) = start_follower();
    let address = create_wallet(&miner, &mut host, 1, &[]);
    super::payment_senders::wait_for_replay(&host);
    let endpoint_address = host.sidecar.config.full_node.as_ref().unwrap().rpc_listen_address;
    let call = json!({ "method": "sendtoaddress", "params": [address, 0.1] });
    // These take all slots, so the request waits in the listen backlog.
    let streams =
        Vec::from_iter((0..256).map(|_| TcpStream::connect(endpoint_address.unwrap()).unwrap()));
    let batch = json!([{ "id": 0, "method": "getbalance" }, call]);
    // It exceeds the receive window, so its end arrives only once the endpoint reads.
    let mut large_call = call.clone();
    large_call["id"] = "0".repeat(1 << 20).into();
    let replies = std::thread::scope(|scope| {
        let requests = [&call, &batch, &large_call];
        let clients = requests.map(|request| scope.spawn(|| post_json(&host, request)));
        // The endpoint closes them after 30 s.
        (&streams[0]).read_to_end(&mut Vec::new()).ok();
        drop(streams);
        clients.map(|client| client.join().unwrap())
    });
    assert_eq!([replies[0].0, replies[2].0], [503; 2]);
    assert!(replies.iter().all(|it| it.1.contains("has waited")), "{replies:?}");
    assert_eq!(list_mempool(&host), [""; 0]);
    assert_eq!(post_json(&host, &call).0, 200);
}

/// Bug 9103. The full node reads a whole block for each transaction that it is asked for.
#[test]
#[ignore = "needs litecoind"]
fn mined_ancestors_are_read_from_the_stored_blocks() {
    let miner = start_network();
    let mut host = start_host(&miner, &[miner.listen_address]);
    let proxy = super::rpc::insert_proxy(&mut host);
    proxy.interrupt_calls(Some("getrawtransaction"));
    host.sidecar.restart();
    let mut hexes = vec![sign_payment(&miner, 1, 0)];
    for index in 0..60 {
        let parent_id = format_id(&deserialize_hex(hexes.last().unwrap()).unwrap());
        hexes.push(build_child(&parent_id, 99_000 - 1000 * index, 0));
    }
    let child = hexes.pop().unwrap();
    for hexes in hexes.chunks(30) {
        miner.call_rpc::<Value>("generateblock", json!(["raw(52)", hexes]));
    }
    host.full_node.wait_for_height(122);
    submit_payment(&host.endpoint, &child);
    host.sidecar.wait_for_metric(LOG_METRIC, 61);
}
