//! Wallets pay through the endpoint while faults hit the sidecar and its full node.
//! `tools/payment_trial.sh` runs these tests with any number of payments.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{OutPoint, Transaction};
use chainsync_testbed::litecoind::Litecoind;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, Host};
use super::transactions::{
    LOG_METRIC, build_output, build_spend, copy_headers, sign_outputs, start_follower,
    start_network, submit_payment, withdraw_blocks_above,
};
use crate::full_node::FullNode;
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::{Disk, draw_address, wait_until};

const CLIENT_COUNT: usize = 8;
const COIN_VALUE: u64 = 30_000;
const FEE: u64 = 4000;
/// The outputs of a funding transaction, and the payments of a block.
const COUNT_PER_BLOCK: usize = 5000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// A rollback or a failed reorg.
    Eviction,
    SidecarKill,
    FullNodeKill,
    PowerCut,
}

/// The faults of each round, in order. A later one hits the replay after an earlier one.
const ROUNDS: [&[Fault]; 5] = [
    &[Fault::Eviction],
    &[Fault::SidecarKill, Fault::FullNodeKill],
    &[Fault::PowerCut],
    &[Fault::Eviction, Fault::SidecarKill],
    &[Fault::Eviction, Fault::PowerCut],
];

fn read_payment_count() -> usize {
    std::env::var("CHAINSYNC_PAYMENT_COUNT").map_or(2000, |text| text.parse().unwrap())
}

/// Each block is new, also if it replaces one with the same transactions.
fn mine_block(miner: &FullNode, hexes: &[String]) {
    let descriptor = format!("raw(04{:08x})", rand::random::<u32>());
    miner.call_rpc::<Value>("generateblock", json!([descriptor, hexes]));
}

fn commit_blocks(miner: &FullNode, host: &Host) {
    (0..7).for_each(|_| mine_block(miner, &[]));
    host.sidecar.wait_for_tip(miner.fetch_height());
}

/// Returns `count` committed outputs that anyone can spend.
fn create_coins(miner: &FullNode, host: &Host, count: usize) -> Vec<OutPoint> {
    let (block_count, value) =
        (count.div_ceil(COUNT_PER_BLOCK), COUNT_PER_BLOCK as u64 * COIN_VALUE);
    let root = sign_outputs(miner, vec![build_output(value); block_count], 0);
    let root_id = deserialize_hex::<Transaction>(&root).unwrap().compute_txid();
    mine_block(miner, &[root]);
    let mine_coins = |index| {
        let output = vec![build_output(COIN_VALUE); COUNT_PER_BLOCK];
        let funding = Transaction { output, ..build_spend(OutPoint::new(root_id, index), 0, 0) };
        mine_block(miner, &[serialize_hex(&funding)]);
        let id = funding.compute_txid();
        (0..COUNT_PER_BLOCK as u32).map(move |index| OutPoint::new(id, index))
    };
    let coins = (0..block_count as u32).flat_map(mine_coins).take(count).collect();
    commit_blocks(miner, host);
    coins
}

/// What the clients were told.
#[derive(Default)]
struct History {
    /// The id and the hex of each payment that is neither replaced nor mined, parents first.
    pending: Vec<(String, String)>,
    /// When the replacement of each id was acknowledged.
    replaced: HashMap<String, Instant>,
    /// Replaced payments that a start loads from `mempool.dat`, and those that must evict them.
    restored_ids: HashSet<String>,
    acknowledged_count: usize,
    returned_ids: HashSet<String>,
}

struct Wallets {
    endpoint: Litecoind,
    full_node: Litecoind,
    history: Mutex<History>,
}

impl Wallets {
    /// Repeats the call until it succeeds, and never after that.
    fn send_payment(&self, transaction: &Transaction) -> (String, String) {
        let (id, hex) = (transaction.compute_txid().to_string(), serialize_hex(transaction));
        let submit = || self.endpoint.call_rpc::<String>("sendrawtransaction", json!([hex]));
        wait_until("a payment is acknowledged", || submit().is_ok_and(|actual| actual == id));
        self.history.lock().acknowledged_count += 1;
        (id, hex)
    }

    /// A tenth of the payments replace one that is valid at any height, and a tenth get a child.
    fn spend_coin(&self, coin: OutPoint, lock_height: u32) {
        let original = build_spend(coin, COIN_VALUE - FEE, 1);
        let original_id = coin.vout.is_multiple_of(10).then(|| self.send_payment(&original).0);
        let payment = build_spend(coin, COIN_VALUE - 2 * FEE, lock_height);
        let mut sent = vec![self.send_payment(&payment)];
        self.history.lock().replaced.extend(original_id.map(|id| (id, Instant::now())));
        if coin.vout % 10 == 1 {
            let output = OutPoint::new(payment.compute_txid(), 0);
            sent.push(self.send_payment(&build_spend(output, COIN_VALUE - 3 * FEE, 0)));
        }
        self.history.lock().pending.extend(sent);
    }

    /// For each pair (x, y) of `coins`, saves A(x) in `mempool.dat`. Then B(x, y) replaces it, and
    /// C(y) replaces that. Every other x is then spent again, for a lower fee than that of A.
    fn create_stale_mempool_file(&self, full_node: &mut FullNode, coins: &[OutPoint]) {
        let build_payment = |coin, fee| build_spend(coin, COIN_VALUE - fee, 1);
        let pairs = coins.as_chunks().0;
        let send_original =
            |[x, _]: &[OutPoint; 2]| self.send_payment(&build_payment(*x, 2 * FEE)).0;
        let mut restored_ids = HashSet::from_iter(pairs.iter().map(send_original));
        full_node.save_stale_mempool();
        for (index, &[x, y]) in pairs.iter().enumerate() {
            let mut bump = build_spend(x, 2 * COIN_VALUE - 4 * FEE, 1);
            bump.input.extend(build_payment(y, 0).input);
            restored_ids.insert(self.send_payment(&bump).0);
            let mut sent = vec![self.send_payment(&build_payment(y, 6 * FEE))];
            sent.extend((index % 2 == 0).then(|| self.send_payment(&build_payment(x, FEE))));
            self.history.lock().pending.extend(sent);
        }
        self.history.lock().restored_ids = restored_ids;
    }

    /// Records the replaced payments in the mempool. Returns how many pending ones it lacks, plus
    /// how many restored ones it still has.
    fn inspect_mempool(&self) -> usize {
        let start = Instant::now();
        let ids: HashSet<String> =
            self.full_node.call_rpc("getrawmempool", json!([])).unwrap_or_default();
        let History { pending, replaced, restored_ids, returned_ids, .. } =
            &mut *self.history.lock();
        let is_replaced = |id: &&String| replaced.get(*id).is_some_and(|time| *time < start);
        returned_ids.extend(ids.iter().filter(is_replaced).cloned());
        pending.iter().filter(|(id, _)| !ids.contains(id)).count()
            + restored_ids.intersection(&ids).count()
    }

    /// Spends `coins`, and calls `inject_faults` after half of them.
    fn run_round(&self, coins: &[OutPoint], lock_height: u32, inject_faults: impl FnOnce()) {
        let (next_index, is_injected) = (AtomicUsize::new(0), AtomicBool::new(false));
        thread::scope(|scope| {
            let clients = [(); CLIENT_COUNT].map(|()| {
                scope.spawn(|| {
                    while let Some(coin) = coins.get(next_index.fetch_add(1, SeqCst)) {
                        self.spend_coin(*coin, lock_height);
                        // The other half is spread over 4 s, so that it lasts until the faults hit.
                        if next_index.load(SeqCst) > coins.len() / 2 && !is_injected.load(SeqCst) {
                            let count = (coins.len() / 2 / CLIENT_COUNT).max(1);
                            thread::sleep(Duration::from_secs(4) / count as u32);
                        }
                    }
                })
            });
            scope.spawn(move || {
                while !clients.iter().all(|client| client.is_finished()) {
                    self.inspect_mempool();
                    thread::sleep(Duration::from_millis(200));
                }
            });
            wait_until("half are sent", || next_index.load(SeqCst) > coins.len() / 2);
            inject_faults();
            is_injected.store(true, SeqCst);
        });
    }

    /// Mines the pending payments, and waits until the log has dropped them.
    fn commit_payments(&self, miner: &FullNode, host: &Host) {
        let hexes = Vec::from_iter(self.history.lock().pending.drain(..).map(|(_, hex)| hex));
        hexes.chunks(COUNT_PER_BLOCK).for_each(|hexes| mine_block(miner, hexes));
        commit_blocks(miner, host);
        host.sidecar.wait_for_metric(LOG_METRIC, 0);
    }
}

fn restart_full_node(host: &mut Host) {
    let options = ["-mempoolreplacement=1", "-nosettings", "-disablewallet", "-rpcworkqueue=128"];
    host.full_node.restart(&[host.listen_address], &options);
}

/// `evict_payments` must return with the miner at its previous height.
fn run_trial(miner: &FullNode, mut host: Host, mut evict_payments: impl FnMut(&Host)) {
    let mut disk = Disk::mount_ext4(1_500_000_000);
    host.full_node.litecoind = Litecoind::new(disk.path.clone(), draw_address());
    let config = &mut host.sidecar.config;
    let table = config.full_node.insert(host.full_node.litecoind.build_full_node_table());
    let endpoint =
        Litecoind::new(disk.path.clone(), *table.rpc_listen_address.insert(draw_address()));
    config.data_directory = disk.path.join("sidecar");
    host.sidecar.restart();
    restart_full_node(&mut host);
    let count = read_payment_count();
    let coins = create_coins(miner, &host, count + count / 10);
    let (coins, stale_coins) = coins.split_at(count);
    let full_node = host.full_node.litecoind.clone();
    let wallets = Wallets { endpoint, full_node, history: Mutex::default() };
    wallets.create_stale_mempool_file(&mut host.full_node, stale_coins);
    for (faults, coins) in ROUNDS.into_iter().zip(coins.chunks(coins.len().div_ceil(ROUNDS.len())))
    {
        wallets.run_round(coins, miner.fetch_height() as u32, || {
            for fault in faults {
                match fault {
                    Fault::Eviction => evict_payments(&host),
                    Fault::SidecarKill => host.sidecar.restart(),
                    Fault::FullNodeKill => restart_full_node(&mut host),
                    Fault::PowerCut => {
                        host.sidecar.kill_process();
                        host.full_node.process = None;
                        disk.cut_power();
                        host.sidecar.restart();
                        restart_full_node(&mut host);
                    }
                }
            }
        });
        let start = Instant::now();
        wait_until("the mempool has exactly the pending payments", || {
            wallets.inspect_mempool() == 0
        });
        let History { pending, replaced, restored_ids, acknowledged_count, returned_ids } =
            &*wallets.history.lock();
        assert_eq!(*returned_ids, HashSet::new(), "replaced payments have returned");
        println!(
            "{faults:?}: {acknowledged_count} acknowledged, {} replaced, {} in the mempool {:.1?} \
             after the last call; peak RSS {} MB",
            replaced.len() + restored_ids.len(),
            pending.len(),
            start.elapsed(),
            host.sidecar.read_peak_rss_bytes() / 1_000_000,
        );
    }
    wallets.commit_payments(miner, &host);
}

#[test]
#[ignore = "needs litecoind, root and a loop device"]
fn acknowledged_payments_outlive_rollbacks_kills_and_power_cuts() {
    let (miner, mut signer, host) = start_follower();
    run_trial(&miner, host, |host| {
        withdraw_blocks_above(miner.fetch_height() - 1, &miner, &mut signer, host);
        mine_block(&miner, &[]);
        host.full_node.wait_for_height(miner.fetch_height());
    });
}

#[test]
#[ignore = "needs litecoind, root and a loop device"]
fn acknowledged_payments_outlive_failed_reorgs_kills_and_power_cuts() {
    let (miner, liar) = (start_network(), MockPeer::start(&TestChain::new(BLOCK_LENGTH, 0)));
    let host = Host::new(miner.create_daemon(&[miner.listen_address, liar.address]));
    run_trial(&miner, host, |host| {
        let mut chain = TestChain::new(BLOCK_LENGTH, miner.fetch_height() as u32 - 1);
        copy_headers(&miner, &mut chain);
        let chain = chain.extend(1, Reward::AboveSubsidy);
        liar.set_chain(&chain.extend(1, Reward::Valid));
        let line =
            format!("InvalidChainFound: invalid block={}", chain.get_hash(chain.tip_height()));
        wait_until("the reorg has failed", || host.full_node.count_log_lines(&line) > 0);
    });
}

/// Returns the payments per second, and the sorted latencies.
fn time_payments(rpc: &Litecoind, coins: &[OutPoint], client_count: usize) -> (f64, Vec<Duration>) {
    let send_payments = |coins: &[OutPoint]| {
        let rpc = rpc.with_own_connection();
        Vec::from_iter(coins.iter().map(|coin| {
            let (payment, start) = (build_spend(*coin, COIN_VALUE - FEE, 0), Instant::now());
            let id = submit_payment(&rpc, &serialize_hex(&payment));
            assert_eq!(id, payment.compute_txid().to_string());
            start.elapsed()
        }))
    };
    let start = Instant::now();
    let mut latencies: Vec<_> = thread::scope(|scope| {
        let shares = coins.chunks(coins.len().div_ceil(client_count));
        let clients = Vec::from_iter(shares.map(|coins| scope.spawn(|| send_payments(coins))));
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    latencies.sort();
    (coins.len() as f64 / start.elapsed().as_secs_f64(), latencies)
}

/// Prints the timings, and asserts none of them.
#[test]
#[ignore = "needs litecoind"]
fn timed_payments_of_one_and_of_many_clients_are_all_logged() {
    let (miner, _signer, mut host) = start_follower();
    restart_full_node(&mut host);
    let (count, mut logged_count) = (read_payment_count().div_ceil(12), 0);
    let coins = create_coins(&miner, &host, 12 * count);
    let targets = [("full node", &host.full_node.litecoind), ("endpoint", &host.endpoint)];
    let runs = [1, 1, 1, 64, 64, 64].into_iter().flat_map(|count| targets.map(|it| (count, it)));
    for ((client_count, (name, rpc)), coins) in runs.zip(coins.chunks(count)) {
        let (rate, latencies) = time_payments(rpc, coins, client_count);
        let [median, tail] = [50, 99].map(|percent| latencies[count * percent / 100]);
        println!(
            "{name}, {client_count} clients: {rate:.0}/s, median {median:.2?}, p99 {tail:.2?}"
        );
        logged_count += count as u64;
        host.sidecar.wait_for_metric(LOG_METRIC, logged_count);
    }
}
