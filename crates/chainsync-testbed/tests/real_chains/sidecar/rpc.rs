//! Faults of the full node's RPC interface.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::Duration;

use chainsync::FullNodeState;
use serde_json::{Value, json};

use super::fixture::{Host, create_network};
use super::transactions::{copy_headers, start_host_with_liar};
use crate::mock_peer::Reward;
use crate::process::wait_until;
use crate::rpc_proxy::RpcProxy;

/// The methods that `docs/reference/full-node.md` lists for `rpcwhitelist`.
pub(super) fn read_documented_methods() -> String {
    let page = include_str!("../../../../../docs/reference/full-node.md");
    let line = page.lines().find_map(|line| line.strip_prefix("rpcwhitelist=chainsync:"));
    line.unwrap().into()
}

pub(super) fn insert_proxy(host: &mut Host) -> RpcProxy {
    let table = host.sidecar.config.full_node.as_mut().unwrap();
    let proxy = RpcProxy::start(table.rpc_address.parse().unwrap());
    table.rpc_address = proxy.address.to_string();
    proxy
}

/// Keeps the only RPC thread and the whole queue busy until `is_finished`.
fn overload_full_node(host: &Host, is_finished: impl Fn() -> bool + Sync) {
    let litecoind = &host.full_node.litecoind;
    thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                while !is_finished() {
                    litecoind.call_rpc::<Value>("waitfornewblock", json!([200])).ok();
                }
            });
        }
    });
}

#[test]
#[ignore = "needs litecoind"]
fn short_overloads_cause_no_flush_and_no_readiness_failure_and_a_long_one_is_named() {
    let (chain, _source, mut host) = create_network(200);
    let proxy = insert_proxy(&mut host);
    host.sidecar.config.retain_blocks = Some(1000);
    host.sidecar.restart();
    host.full_node.restart(&[host.listen_address], &["-rpcthreads=1", "-rpcworkqueue=4"]);
    host.wait_for_chain(&chain);
    wait_until("the sidecar is ready", || host.sidecar.is_ready());
    let flush_count = proxy.count_flushes();
    for _ in 0..5 {
        let start = std::time::Instant::now();
        overload_full_node(&host, || {
            assert!(host.sidecar.is_ready(), "{}", host.sidecar.fetch_text("/status"));
            start.elapsed() > Duration::from_millis(500)
        });
        thread::sleep(Duration::from_millis(600));
    }

    let start = std::time::Instant::now();
    let is_named = std::sync::atomic::AtomicBool::new(false);
    overload_full_node(&host, || {
        let text = host.sidecar.fetch_text("/status");
        let ordering = std::sync::atomic::Ordering::Relaxed;
        is_named.fetch_or(text.contains("work queue is full"), ordering)
            || start.elapsed() > Duration::from_secs(120)
    });
    assert!(is_named.into_inner());
    wait_until("the sidecar is ready", || host.sidecar.is_ready());
    assert_eq!(proxy.count_flushes(), flush_count);
}

#[test]
#[ignore = "needs litecoind"]
fn commits_continue_after_a_half_open_connection() {
    let (mut chain, source, mut host) = create_network(200);
    let proxy = insert_proxy(&mut host);
    // The sidecar works with the documented methods alone.
    let table = host.sidecar.config.full_node.as_mut().unwrap();
    (table.cookie_file, table.rpc_user) = (None, Some("chainsync".into()));
    table.rpc_password = Some("secret".to_owned().into());
    let whitelist = format!("-rpcwhitelist=chainsync:{}", read_documented_methods());
    host.sidecar.restart();
    let options = ["-rpcuser=chainsync", "-rpcpassword=secret", &whitelist];
    host.full_node.restart(&[host.listen_address], &options);
    host.sidecar.wait_for_tip(200);
    for _ in 0..2 {
        proxy.silence_connections();
        chain = chain.extend(3, Reward::Valid);
        source.set_chain(&chain);
        host.sidecar.wait_for_tip(chain.tip_height());
    }
}

#[test]
#[ignore = "needs litecoind"]
fn documented_option_lets_the_group_read_each_new_cookie() {
    let (chain, _source, mut host) = create_network(200);
    let cookie_path = host.sidecar.config.full_node.clone().unwrap().cookie_file.unwrap();
    let page = include_str!("../../../../../docs/reference/full-node.md");
    let line = page.lines().find(|line| line.starts_with("startupnotify=")).unwrap();
    let option = format!("-{line}").replace("/run/bitcoind/.cookie", cookie_path.to_str().unwrap());
    host.sidecar.restart();
    for _ in 0..2 {
        host.full_node.restart(&[host.listen_address], &[&option]);
        host.wait_for_chain(&chain);
        wait_until("the cookie has mode 0640", || {
            fs::metadata(&cookie_path).unwrap().permissions().mode() & 0o777 == 0o640
        });
        host.wait_for_state(FullNodeState::Synced, "");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn pruned_sidecar_commits_and_flushes_during_the_scan_of_another_client() {
    let (chain, source, mut host) = create_network(200);
    host.sidecar.config.retain_blocks = Some(10);
    host.start();
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height == 185);
    host.sidecar.stop_and_verify();
    // Deriving these addresses takes minutes, during which the scan excludes any other.
    let key = bitcoin::bip32::Xpriv::new_master(bitcoin::Network::Regtest, &[1; 32]).unwrap();
    let descriptors = vec![json!({ "desc": format!("pk({key}/*h)"), "range": 100_000 }); 1000];
    let litecoind = host.full_node.litecoind.clone();
    let scan = thread::spawn(move || {
        litecoind.call_rpc::<Value>("scantxoutset", json!(["start", descriptors])).ok()
    });
    let is_scanning = |host: &Host| {
        !host.full_node.call_rpc::<Value>("scantxoutset", json!(["status"])).is_null()
    };
    wait_until("the scan runs", || is_scanning(&host));
    host.sidecar.restart();
    let chain = chain.extend(5, Reward::Valid);
    source.set_chain(&chain);
    host.wait_for_chain(&chain);
    host.sidecar.wait_for_status("more blocks are pruned", |it| it.first_body_height == 190);
    assert!(is_scanning(&host));
    host.full_node.restart(&[], &[]);
    scan.join().unwrap();
    wait_until("the pruned blocks are durable", || host.full_node.try_fetch_height() >= Some(189));
}

/// The documented methods exclude `scantxoutset`, whose `abort` may end another client's scan.
#[test]
#[ignore = "needs litecoind"]
fn sidecar_flushes_without_scans_and_names_a_forbidden_flush() {
    let (_, _source, mut host) = create_network(200);
    host.sidecar.config.retain_blocks = Some(10);
    host.sidecar.restart();
    let whitelist = format!("-rpcwhitelist=__cookie__:getblockcount,{}", read_documented_methods());
    assert!(!whitelist.contains("scantxoutset"));
    host.full_node.restart(&[host.listen_address], &[&whitelist.replace("gettxoutsetinfo,", "")]);
    host.wait_for_state(FullNodeState::Down, "forbids gettxoutsetinfo");
    host.full_node.wait_for_height(200);
    let status = host.sidecar.wait_for_status("it stalls", |status| status.stall_code.is_some());
    assert_eq!(status.first_body_height, 1);
    host.full_node.restart(&[host.listen_address], &[&whitelist]);
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height == 185);
    host.full_node.restart(&[], &[]);
    wait_until("the pruned blocks are durable", || host.full_node.try_fetch_height() >= Some(184));
}

#[test]
#[ignore = "needs litecoind"]
fn lasting_interruption_of_mempool_calls_is_reported() {
    let (chain, _source, mut host) = create_network(200);
    let proxy = insert_proxy(&mut host);
    host.start();
    host.wait_for_chain(&chain);
    for method in [Some("getmempoolinfo"), None] {
        proxy.interrupt_calls(method);
        wait_until("the status says whether the call is lost", || {
            host.sidecar.fetch_text("/status").contains("not answered getmempoolinfo")
                == method.is_some()
        });
    }
}

#[test]
#[ignore = "needs litecoind"]
fn flush_syncs_the_coin_database_without_a_cookie_beside_it() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let (chain, _source, mut host) = create_network(200);
    let table = host.sidecar.config.full_node.as_mut().unwrap();
    let cookie_path = table.cookie_file.take().unwrap();
    table.rpc_user = Some("operator".into());
    table.rpc_password = Some("secret".to_owned().into());
    host.sidecar.config.retain_blocks = Some(10);
    // The full node opens neither directory's extra file. The second is that of a loaded snapshot.
    let watchers = ["chainstate", "chainstate_snapshot"].map(|name| {
        let path = cookie_path.with_file_name(name).join("extra.log");
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "").unwrap();
        let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(&events, &path, WatchFlags::OPEN).unwrap();
        fs::File::from(events)
    });
    host.sidecar.restart();
    host.full_node.restart(&[host.listen_address], &["-rpcuser=operator", "-rpcpassword=secret"]);
    host.sidecar.wait_for_tip(chain.tip_height());
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height > 1);
    for mut watcher in watchers {
        assert!(std::io::Read::read(&mut watcher, &mut [0; 256]).is_ok());
    }
}

#[test]
#[ignore = "needs litecoind"]
fn failed_poll_releases_a_reorg_only_at_its_timeout() {
    let (miner, mut chain, liar, host, proxy) = start_host_with_liar();
    // Only the polls fail, as during a restart between two calls of the executor.
    proxy.answer_calls("getmempoolinfo", Value::Null);
    copy_headers(&miner, &mut chain);
    liar.set_chain(&chain.extend(1, Reward::AboveSubsidy).extend(1, Reward::Valid));
    host.sidecar.wait_for_status("the branch is stored", |it| it.downloaded_height == 121);
    let has_failed = || host.full_node.count_log_lines("InvalidChainFound") > 0;
    let is_early = chainsync_testbed::run::wait_until(Duration::from_secs(2), has_failed);
    assert!(!is_early, "the reorg has preceded a listing");
    host.sidecar.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
}
