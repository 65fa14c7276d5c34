//! Runs seeded histories of the log beside a model of a full node, and checks both promises: no valid
//! acknowledged payment is lost, and no replaced one returns while its replacement can be mined.
//!
//! [`World`] makes the calls of the endpoint, the tracker and the scanner, without concurrency.
//! `CHAINSYNC_SEED_COUNT` sets the number of histories.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid};
use chainsync_core::Budget;
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::MemoryFileSystem;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::LogView;
use super::index::{ReplayState, Settlement, collect_reachable};
use super::input_locks::InputLocks;
use super::log::{FILE_NAME, Origin, PaymentBatch, PaymentLog};
use super::record::Payment;
use super::replay::Replay;

const COIN_COUNT: u32 = 5;
const STEP_COUNT: usize = 60;
/// Each has found a bug. A change to the draws gives them other histories.
const REGRESSION_SEEDS: [u64; 3] = [36_363, 90_373, 242_181];

thread_local! {
    static UNIX_SECONDS: Cell<u64> = const { Cell::new(0) };
}

/// Events are over a second apart, the least that the mempool's times can order.
fn advance_clock() -> u64 {
    UNIX_SECONDS.set(UNIX_SECONDS.get() + 2);
    UNIX_SECONDS.get()
}

struct Spend {
    bytes: Vec<u8>,
    inputs: Vec<OutPoint>,
    fee: u32,
    /// Only a chain with this many blocks accepts it.
    lock_height: usize,
}

#[derive(Debug, PartialEq, Eq)]
enum Refusal {
    Invalid,
    MempoolConflict,
}

#[derive(Default)]
struct FullNodeModel {
    spends: BTreeMap<Txid, Spend>,
    blocks: Vec<Vec<Txid>>,
    /// The ids in the disconnected blocks.
    stale_ids: BTreeSet<Txid>,
    /// With the time of each acceptance, parents first.
    mempool: Vec<(Txid, u64)>,
    saved_mempool: Vec<(Txid, u64)>,
    allows_replacement: bool,
}

impl FullNodeModel {
    fn is_mined(&self, id: &Txid) -> bool {
        self.blocks.iter().flatten().any(|it| it == id)
    }

    fn get_acceptance_time(&self, id: &Txid) -> Option<u64> {
        self.mempool.iter().find(|it| it.0 == *id).map(|it| it.1)
    }

    fn list_mempool(&self) -> Vec<Txid> {
        self.mempool.iter().map(|it| it.0).collect()
    }

    fn iter_parents(&self, id: Txid) -> impl Iterator<Item = Txid> {
        self.spends[&id].inputs.iter().map(|it| it.txid).filter(|it| self.spends.contains_key(it))
    }

    fn iter_conflicts(&self, id: Txid) -> impl Iterator<Item = Txid> {
        let is_shared = move |input| self.spends[&id].inputs.contains(input);
        let conflicts = self.spends.iter().filter(move |it| it.1.inputs.iter().any(is_shared));
        conflicts.map(|it| *it.0).filter(move |it| *it != id)
    }

    /// Returns `id` and its ancestors, as far as no block has them.
    fn collect_unmined_ancestors(&self, id: Txid) -> BTreeSet<Txid> {
        collect_reachable(vec![id], |id| self.iter_parents(id).filter(|it| !self.is_mined(it)))
    }

    /// Whether a later block of the current chain can have `id`.
    fn is_viable(&self, id: Txid) -> bool {
        let ids = self.collect_unmined_ancestors(id);
        let mut conflicts = ids.iter().flat_map(|id| self.iter_conflicts(*id));
        !self.is_mined(&id) && !conflicts.any(|it| self.is_mined(&it) || ids.contains(&it))
    }

    fn submit_payment(&mut self, id: Txid, time: u64) -> Result<(), Refusal> {
        let listed_ids = self.list_mempool();
        if listed_ids.contains(&id) {
            return Ok(());
        }
        let has_parents =
            self.iter_parents(id).all(|it| self.is_mined(&it) || listed_ids.contains(&it));
        if !has_parents || !self.is_viable(id) || self.spends[&id].lock_height > self.blocks.len() {
            return Err(Refusal::Invalid);
        }
        let conflicts = BTreeSet::from_iter(self.iter_conflicts(id));
        let is_evicted = |it: &Txid| !self.collect_unmined_ancestors(*it).is_disjoint(&conflicts);
        let evicted_ids = Vec::from_iter(listed_ids.into_iter().filter(is_evicted));
        let evicted_fee: u32 = evicted_ids.iter().map(|it| self.spends[it].fee).sum();
        if !evicted_ids.is_empty()
            && (!self.allows_replacement || self.spends[&id].fee <= evicted_fee)
        {
            return Err(Refusal::MempoolConflict);
        }
        self.mempool.retain(|it| !evicted_ids.contains(&it.0));
        self.mempool.push((id, time));
        Ok(())
    }

    fn load_mempool(&mut self, entries: Vec<(Txid, u64)>) {
        self.mempool.clear();
        entries.into_iter().for_each(|(id, time)| _ = self.submit_payment(id, time));
    }

    /// The block has each of `ids` that is viable, after its ancestors.
    fn mine_block(&mut self, ids: &[Txid]) {
        self.blocks.push(Vec::new());
        for id in ids {
            while self.is_viable(*id) {
                let is_ready = |id: &Txid| self.iter_parents(*id).all(|it| self.is_mined(&it));
                let next_id = self.collect_unmined_ancestors(*id).into_iter().find(is_ready);
                self.blocks.last_mut().unwrap().extend(next_id);
            }
        }
        self.load_mempool(self.mempool.clone());
    }

    /// Returns the ids in the removed block.
    fn disconnect_block(&mut self, time: u64) -> Vec<Txid> {
        let ids = self.blocks.pop().unwrap();
        self.stale_ids.extend(&ids);
        self.load_mempool(ids.iter().map(|id| (*id, time)).chain(self.mempool.clone()).collect());
        ids
    }
}

struct World {
    rng: StdRng,
    node: FullNodeModel,
    disk: MemoryFileSystem,
    log: Arc<Mutex<PaymentLog>>,
    committed_height: usize,
    settled_height: usize,
    /// The time of each payment's last acknowledgment.
    acknowledged_at: BTreeMap<Txid, u64>,
    /// The last time at which each entered the mempool in a way that may count as a new spend.
    sent_at: BTreeMap<Txid, u64>,
    /// The ids that the log lacked when they were mined.
    unlogged_ids: BTreeSet<Txid>,
    history: Vec<String>,
}

fn open_log(disk: &MemoryFileSystem) -> PaymentLog {
    let budget = (Budget::new(usize::MAX), 0);
    let mut log = PaymentLog::open(Arc::new(disk.clone()), Path::new("/"), budget).unwrap();
    log.read_clock = || Duration::from_secs(UNIX_SECONDS.get());
    log
}

fn format_id(id: &Txid) -> String {
    id.to_string()[..4].into()
}

impl World {
    fn new(seed: u64) -> Self {
        let disk = MemoryFileSystem::new(seed, false);
        Self {
            rng: StdRng::seed_from_u64(seed),
            node: FullNodeModel { allows_replacement: true, ..FullNodeModel::default() },
            log: Arc::new(open_log(&disk).into()),
            disk,
            committed_height: 0,
            settled_height: 0,
            acknowledged_at: BTreeMap::new(),
            sent_at: BTreeMap::new(),
            unlogged_ids: BTreeSet::new(),
            history: vec![format!("seed {seed}")],
        }
    }

    /// Spends up to two outputs, which may be spent already.
    fn create_spend(&mut self) -> Txid {
        let coins = (0..COIN_COUNT).map(|index| OutPoint::new(Txid::all_zeros(), index));
        let parent_ids = self.node.blocks.concat().into_iter().chain(self.node.list_mempool());
        let outputs =
            coins.chain(parent_ids.flat_map(|id| [0, 1].map(|index| OutPoint::new(id, index))));
        let mined_ids = self.node.blocks.concat();
        let is_unspent = |output: &OutPoint| {
            !mined_ids.iter().any(|id| self.node.spends[id].inputs.contains(output))
        };
        let input_count = self.rng.random_range(1..=2);
        let inputs = outputs.filter(is_unspent).choose_multiple(&mut self.rng, input_count);
        let transaction = Transaction {
            version: bitcoin::transaction::Version(self.node.spends.len() as i32),
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: inputs
                .iter()
                .map(|it| TxIn { previous_output: *it, ..TxIn::default() })
                .collect(),
            output: vec![TxOut::NULL; 2],
        };
        let (id, bytes) = (transaction.compute_txid(), bitcoin::consensus::serialize(&transaction));
        let fee = 1 << self.rng.random_range(0..12);
        let lock_height = if self.rng.random_bool(0.2) { self.node.blocks.len() } else { 0 };
        let names =
            Vec::from_iter(inputs.iter().map(|it| format!("{}:{}", format_id(&it.txid), it.vout)));
        self.history
            .push(format!("  {} spends {names:?}, fee {fee}, lock {lock_height}", format_id(&id)));
        self.node.spends.insert(id, Spend { bytes, inputs, fee, lock_height });
        id
    }

    fn draw_spend(&mut self, new_share: f64) -> Txid {
        let old_id = self.node.spends.keys().copied().choose(&mut self.rng);
        old_id.filter(|_| !self.rng.random_bool(new_share)).unwrap_or_else(|| self.create_spend())
    }

    fn add_payments(&self, origin: Origin, ids: impl IntoIterator<Item = Txid>) {
        let payments =
            ids.into_iter().map(|id| Payment { id, bytes: self.node.spends[&id].bytes.clone() });
        let mut log = self.log.lock();
        let start_sequence = if origin == Origin::Ancestor { 0 } else { log.get_time().sequence };
        log.add_payments(PaymentBatch { origin, start_sequence, payments: payments.collect() })
            .unwrap();
        log.sync_records().unwrap();
    }

    fn send_payment(&mut self, is_direct: bool) {
        let (id, time) = (self.draw_spend(0.75), advance_clock());
        if self.node.submit_payment(id, time).is_err() {
            return;
        }
        self.history.push(format!("{time}: send {}, direct: {is_direct}", format_id(&id)));
        self.sent_at.insert(id, time);
        if !is_direct {
            let committed_ids = self.node.blocks[..self.committed_height].concat();
            let iter_parents =
                |id| self.node.iter_parents(id).filter(|it| !committed_ids.contains(it));
            self.add_payments(
                Origin::Ancestor,
                collect_reachable(iter_parents(id).collect(), iter_parents),
            );
            self.add_payments(Origin::Endpoint, [id]);
            self.acknowledged_at.insert(id, time);
        }
    }

    fn scan_block(&self, log: &PaymentLog, index: usize) -> Settlement {
        let mut settlement = Settlement::default();
        for id in &self.node.blocks[index] {
            log.index.extend_settlement(&mut settlement, *id, &self.node.spends[id].inputs);
        }
        settlement
    }

    fn mark_blocks(&self, log: &mut PaymentLog) {
        log.index.reset_states(ReplayState::is_settled);
        for index in self.committed_height..self.node.blocks.len() {
            log.index.mark_settlement(self.scan_block(log, index));
        }
    }

    fn poll_mempool(&mut self) {
        let (time, listed_ids, locks) =
            (advance_clock(), self.node.list_mempool(), InputLocks::default());
        let (shared_log, start) = (self.log.clone(), self.log.lock().get_time());
        self.add_payments(Origin::Listing, listed_ids.clone());
        let log = &mut *shared_log.lock();
        for index in std::mem::replace(&mut self.settled_height, self.committed_height)
            ..self.committed_height
        {
            log.remove_settled(self.scan_block(log, index)).unwrap();
        }
        self.mark_blocks(log);
        let mut replay = Replay::new(log, &listed_ids, start, false).unwrap();
        log.index.reset_states(ReplayState::is_refused);
        let (mut ids, mut guard) = (replay.take_due_ids(log), locks.create_guard());
        ids.retain(|id| replay.read_payment(log, &mut guard, *id).unwrap().is_some());
        let results = Vec::from_iter(ids.iter().map(|id| self.node.submit_payment(*id, time)));
        let names = Vec::from_iter(ids.iter().map(format_id).zip(&results));
        self.history.push(format!("{time}: poll {names:?}"));
        for (id, result) in ids.into_iter().zip(results) {
            let Err(refusal) = result else {
                log.index.retry_children(id);
                continue;
            };
            let mut conflict_ids = replay.list_mempool_conflicts(log, id);
            conflict_ids.retain(|_| refusal == Refusal::MempoolConflict);
            for conflict_id in &conflict_ids {
                if let Some(accepted_at) = self.node.get_acceptance_time(conflict_id)
                    && !(replay.is_sent_again(log, id, *conflict_id, accepted_at)
                        && self.node.stale_ids.contains(conflict_id))
                {
                    replay.resolve_conflict(log, id, *conflict_id, accepted_at).unwrap();
                }
            }
            log.record_refusal(id, &conflict_ids);
        }
        log.sync_records().unwrap();
    }

    fn disconnect_block(&mut self) {
        let time = advance_clock();
        for id in self.node.disconnect_block(time) {
            // The sidecar cannot tell these from payments that are sent directly.
            if self.unlogged_ids.contains(&id) {
                self.sent_at.insert(id, time);
            }
        }
    }

    /// The replaced payments must not depend on the order of the updates that derived them.
    fn restart_sidecar(&mut self) {
        let list_replaced = |log: &mut PaymentLog| {
            self.mark_blocks(log);
            Vec::from_iter(log.index.entries().keys().map(|id| (*id, log.index.is_replaced(id))))
        };
        let (expected, mut log) = (list_replaced(&mut self.log.lock()), open_log(&self.disk));
        assert_eq!(list_replaced(&mut log), expected, "{}", self.history.join("\n"));
        self.log = Arc::new(open_log(&self.disk).into());
    }

    fn run_step(&mut self) {
        let event = match self.rng.random_range(0..20) {
            0..7 => return self.send_payment(false),
            7..9 => return self.send_payment(true),
            9..11 => return self.poll_mempool(),
            11 => return self.check_promises(),
            12..14 => {
                let mut ids = vec![self.draw_spend(0.2)];
                ids.extend(self.node.list_mempool().choose(&mut self.rng));
                self.node.mine_block(&ids);
                let block = self.node.blocks.last().unwrap();
                let index = &self.log.lock().index;
                self.unlogged_ids
                    .extend(block.iter().filter(|id| !index.entries().contains_key(*id)));
                format!("mine {:?}", Vec::from_iter(block.iter().map(format_id)))
            }
            14 | 15 if self.node.blocks.len() > self.committed_height => {
                self.disconnect_block();
                "disconnect a block".into()
            }
            16 if self.node.blocks.len() > self.committed_height => {
                self.committed_height += 1;
                "commit a block".into()
            }
            17 => {
                self.node.allows_replacement = self.rng.random_bool(0.8);
                self.node.load_mempool(self.node.saved_mempool.clone());
                format!("kill the full node; replacement: {}", self.node.allows_replacement)
            }
            18 => {
                self.node.saved_mempool = self.node.mempool.clone();
                "save the mempool".into()
            }
            _ => {
                if self.rng.random() {
                    // A removed file makes the next write a compaction.
                    self.disk.remove_file(&Path::new("/").join(FILE_NAME)).unwrap();
                    self.log.lock().remove_payments(&[Txid::all_zeros()]).unwrap();
                    self.log.lock().sync_records().unwrap();
                }
                self.restart_sidecar();
                "restart the sidecar".into()
            }
        };
        self.history.push(event);
    }

    /// Whether the sender of `id` has replaced it with `conflict_id`, and that still counts.
    fn is_replaced_by(&self, id: Txid, conflict_id: Txid) -> bool {
        let is_later =
            |later_id: Txid, id: Txid| self.sent_at.get(&later_id) > self.acknowledged_at.get(&id);
        let is_earlier_winner = |it: Txid| {
            self.node.is_mined(&it)
                && self.acknowledged_at.contains_key(&it)
                && self.sent_at.get(&it) < self.acknowledged_at.get(&conflict_id)
        };
        let is_void = self.node.iter_conflicts(conflict_id).any(is_earlier_winner)
            && !self.node.iter_conflicts(conflict_id).any(|it| is_later(it, conflict_id));
        is_later(conflict_id, id) && !is_void
    }

    fn check_promises(&mut self) {
        (0..5).for_each(|_| self.poll_mempool());
        let (node, mut offered_ids) = (&self.node, self.node.list_mempool());
        LogView(self.log.clone()).correct_listing(&mut offered_ids);
        let fail = |id: &Txid, text: &str| {
            let names = Vec::from_iter(offered_ids.iter().map(format_id));
            panic!("{}\n{} {text}; offered: {names:?}", self.history.join("\n"), format_id(id));
        };
        for (id, time) in &self.acknowledged_at {
            let is_withheld = |id: &Txid| {
                node.spends[id].lock_height > node.blocks.len()
                    || node
                        .iter_conflicts(*id)
                        .any(|it| offered_ids.contains(&it) || self.is_replaced_by(*id, it))
            };
            if node.is_viable(*id)
                && !offered_ids.contains(id)
                && !node.collect_unmined_ancestors(*id).iter().any(is_withheld)
            {
                fail(id, "is lost");
            }
            let is_replacement = |it: Txid| {
                node.is_viable(it)
                    && self.acknowledged_at.get(&it) > self.sent_at.get(id).max(Some(time))
            };
            if offered_ids.contains(id) && node.iter_conflicts(*id).any(is_replacement) {
                fail(id, "has returned");
            }
        }
    }
}

#[test]
fn no_history_loses_a_valid_payment_or_returns_a_replaced_one() {
    let seed_count = std::env::var("CHAINSYNC_SEED_COUNT").map_or(1000, |it| it.parse().unwrap());
    for seed in (0..seed_count).chain(REGRESSION_SEEDS) {
        let mut world = World::new(seed);
        (0..STEP_COUNT).for_each(|_| world.run_step());
        world.check_promises();
    }
}
