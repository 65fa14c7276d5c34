//! Runs seeded histories of the log beside a model of a full node, and checks that no protected
//! payment is lost, that no replaced one is sent, and that a record stops only its own conflicts.
//!
//! Requests, polls and notifications are tasks that call the production code, and yield wherever
//! another thread or a fault could run. A payment is *protected* once the endpoint has acknowledged
//! it, or a whole poll has listed it after a direct send. The checks use the true order of the sends,
//! which the log never sees. `CHAINSYNC_SEED_COUNT` sets the number of seeds, each of two histories,
//! and `CHAINSYNC_FIRST_SEED` the first.

mod checker;
mod full_node;
mod tasks;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chainsync_core::Budget;
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::MemoryFileSystem;
use futures_util::FutureExt;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::checker::History;
use self::full_node::FullNodeModel;
use super::commit_barrier::CommitBarrier;
use super::index::ReplacementListener;
use super::input_locks::InputLocks;
use super::log::{FILE_NAME, PaymentLog};
use super::order::Source;
use super::record::{PAGE_LENGTH, SEAL_LENGTH};

const STEP_COUNT: usize = 200;
const MAX_PAYMENT_COUNT: usize = 9;
/// Each needs a rare clause of the order. A change to the draws gives them other histories.
const REGRESSION_SEEDS: [u64; 23] = [
    3377, 5298, 6148, 14_548, 35_593, 38_932, 74_241, 77_347, 82_534, 140_199, 215_291, 225_173,
    13_551, 135_593, 348_606, 610_618, 670_297, 709_446, 754_938, 836_022, 734_023, 1_071_088,
    2_001_119,
];

thread_local! {
    static UNIX_SECONDS: Cell<u64> = const { Cell::new(0) };
}

/// The mempool's times order only events that are a second apart.
fn advance_clock() -> u64 {
    UNIX_SECONDS.set(UNIX_SECONDS.get() + 1);
    UNIX_SECONDS.get()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Step,
    Request,
    WalletCall,
    DirectSend,
    /// A payment that only a block may reveal.
    ForeignSend,
    Poll,
    Notify,
    Announce,
    Evict,
    SaveMempool,
    Kill,
    Start,
    LoadWallet,
    RestartSidecar,
    Mine,
    Reorg,
    Commit,
}

/// Returns the weight of each event. Only the last of the five profiles has ZMQ.
fn list_weights(profile: u64) -> BTreeMap<Event, u32> {
    use Event::*;
    let base = [(Step, 60), (Request, 9), (Poll, 10), (Announce, 3)];
    let faults = [
        (WalletCall, 2),
        (Evict, 2),
        (SaveMempool, 2),
        (Kill, 2),
        (Start, 8),
        (LoadWallet, 1),
        (RestartSidecar, 1),
        (Mine, 2),
        (Reorg, 2),
        (Commit, 1),
    ];
    let direct = [(Request, 5), (DirectSend, 5), (ForeignSend, 1)];
    let reorgs = [(Step, 120), (DirectSend, 4), (Poll, 16), (Mine, 5), (Reorg, 5), (Commit, 1)];
    BTreeMap::from_iter(match profile {
        0 => base.to_vec(),
        1 => [&base[..], &faults].concat(),
        2 => [&base[..], &faults, &direct].concat(),
        3 => [&base[..], &reorgs].concat(),
        _ => [&base[..], &faults, &direct, &[(Notify, 20)]].concat(),
    })
}

/// The transactions that the relay holds.
#[derive(Debug, Default)]
struct RelayModel(Mutex<BTreeSet<Txid>>);

impl ReplacementListener for RelayModel {
    fn handle_replacement(&self, id: Txid) {
        self.0.lock().remove(&id);
    }
}

/// What a restart of the sidecar replaces.
struct Sidecar {
    log: Arc<Mutex<PaymentLog>>,
    locks: Arc<InputLocks>,
    commit_barrier: CommitBarrier,
    relay: Arc<RelayModel>,
    notifications: Vec<(Txid, Source)>,
    /// The ids in the full node's blocks at the last scan.
    scanned_ids: BTreeSet<Txid>,
    has_replayed: bool,
}

impl Sidecar {
    fn start(disk: &MemoryFileSystem) -> Self {
        let (budget, relay) = ((Budget::new(usize::MAX), 0), Arc::<RelayModel>::default());
        let mut log = PaymentLog::open(Arc::new(disk.clone()), Path::new("/"), budget).unwrap();
        // The two clocks disagree.
        log.read_clock = || Duration::from_secs(UNIX_SECONDS.get() + 1000);
        log.index.listener = Some(relay.clone());
        Self {
            log: Arc::new(log.into()),
            locks: Arc::default(),
            commit_barrier: CommitBarrier::default(),
            relay,
            notifications: Vec::new(),
            scanned_ids: BTreeSet::new(),
            has_replayed: false,
        }
    }
}

struct State {
    node: FullNodeModel,
    sidecar: Sidecar,
    history: History,
}

#[derive(Clone)]
struct World(Rc<RefCell<State>>);

impl World {
    fn get_state(&self) -> RefMut<'_, State> {
        self.0.borrow_mut()
    }
}

/// Only one poll and one delivery of notifications run at a time.
type Tasks = BTreeMap<(Event, usize), Pin<Box<dyn Future<Output = ()>>>>;

struct Driver {
    rng: StdRng,
    world: World,
    disk: MemoryFileSystem,
    tasks: Tasks,
    wallet_ids: BTreeSet<Txid>,
    foreign_ids: Vec<Txid>,
}

impl Driver {
    fn new(seed: u64, has_zmq: bool) -> Self {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryFileSystem::new(seed, false));
        let node = FullNodeModel::new(rng.random_bool(0.7), has_zmq);
        let state = State { node, sidecar: Sidecar::start(&disk), history: History::new(seed) };
        let (tasks, wallet_ids, foreign_ids) = Default::default();
        Self { rng, world: World(Rc::new(state.into())), disk, tasks, wallet_ids, foreign_ids }
    }

    fn create_payment(&mut self) -> Txid {
        let state = &mut *self.world.get_state();
        let (outputs, count) = (state.node.list_outputs(), state.node.spends.len());
        let input_count = *[1, 1, 2, 2, 3].choose(&mut self.rng).unwrap();
        let inputs = (0..input_count).map(|_| *outputs.choose(&mut self.rng).unwrap()).collect();
        let lock_height = if self.rng.random_bool(0.1) { state.node.blocks.len() } else { 0 };
        let id =
            state.node.create_spend(inputs, self.rng.random_range(1..=4 << count), lock_height);
        state.print_event(format!("create {}", state.node.describe_spend(id)));
        self.wallet_ids.extend(self.rng.random_bool(0.4).then_some(id));
        id
    }

    fn step_task(&mut self, key: (Event, usize)) {
        if self.tasks.get_mut(&key).unwrap().now_or_never().is_some() {
            self.tasks.remove(&key);
        }
    }

    fn start_task(&mut self, event: Event) {
        let world = self.world.clone();
        self.tasks.entry((event, 0)).or_insert_with(|| match event {
            Event::Poll => Box::pin(world.poll_mempool().map(drop)),
            _ => Box::pin(world.deliver_notifications()),
        });
    }

    /// The replaced payments must depend neither on the order of the updates that derived them, nor
    /// on a compaction, nor on any one page.
    fn restart_sidecar(&mut self) {
        self.tasks.clear();
        let (state, path) = (&mut *self.world.get_state(), Path::new("/").join(FILE_NAME));
        if self.rng.random() {
            // A removed file makes the next write a compaction.
            self.disk.remove_file(&path).unwrap();
            state.sidecar.log.lock().remove_payments(&[Txid::all_zeros()]).unwrap();
        }
        state.sidecar.log.lock().sync_records().unwrap();
        let offset = self.rng.random_range(0..8) * PAGE_LENGTH + SEAL_LENGTH as usize;
        let erase_page = |bytes: &mut Vec<u8>| {
            bytes.iter_mut().skip(offset).take(PAGE_LENGTH).for_each(|it| *it = 0)
        };
        self.disk.corrupt_file(&path, erase_page).unwrap();
        let list_replaced = |state: &mut State| {
            state.mark_blocks();
            state.sidecar.log.lock().index.list_replaced()
        };
        let expected = list_replaced(state);
        state.sidecar = Sidecar::start(&self.disk);
        assert_eq!(list_replaced(state), expected, "{}", state.history.format_events());
        state.sidecar.log.lock().maintain_file().unwrap();
        state.sidecar = Sidecar::start(&self.disk);
        state.node.published_ids.clear();
    }

    fn run_event(&mut self, index: usize, event: Event, mined_share: f64) {
        let world = self.world.clone();
        let has_room = world.get_state().node.spends.len() < MAX_PAYMENT_COUNT;
        match event {
            Event::Step => {
                if let Some(key) = self.tasks.keys().copied().choose(&mut self.rng) {
                    self.step_task(key);
                }
            }
            Event::Request if has_room || self.rng.random_bool(0.3) => {
                let mut ids = Vec::new();
                for _ in 0..*[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap() {
                    let old_id =
                        world.get_state().node.spends.keys().copied().choose(&mut self.rng);
                    let old_id = old_id.filter(|_| !has_room || self.rng.random_bool(0.15));
                    ids.push(old_id.unwrap_or_else(|| self.create_payment()));
                }
                self.tasks.insert((event, index), Box::pin(world.serve_request(ids).map(drop)));
            }
            Event::WalletCall if has_room => {
                let id = self.create_payment();
                self.wallet_ids.insert(id);
                self.tasks.insert((event, index), Box::pin(world.serve_wallet_call(id)));
            }
            Event::DirectSend if has_room => {
                let id = self.create_payment();
                world.get_state().send_directly(id);
            }
            Event::ForeignSend if has_room => {
                let id = self.create_payment();
                self.foreign_ids.push(id);
            }
            Event::Poll | Event::Notify => self.start_task(event),
            Event::Announce => world.get_state().fill_relay(),
            Event::RestartSidecar => self.restart_sidecar(),
            _ => self.run_fault(event, mined_share),
        }
        let state = &mut *self.world.get_state();
        state.receive_notifications();
        if !matches!(event, Event::Step | Event::Poll | Event::Notify) {
            state.print_event(format!("{event:?}"));
        }
    }

    fn run_fault(&mut self, event: Event, mined_share: f64) {
        let state = &mut *self.world.get_state();
        let is_notifying =
            self.tasks.contains_key(&(Event::Notify, 0)) || !state.sidecar.notifications.is_empty();
        match event {
            Event::Start if !state.node.is_running => state.start_full_node(&self.wallet_ids),
            _ if !state.node.is_running => {}
            Event::Evict => {
                if let Some(id) = state.node.mempool.keys().copied().choose(&mut self.rng) {
                    state.node.remove_payments(BTreeSet::from([id]));
                    state.node.min_fee =
                        self.rng.random_range(0..2) * (state.node.spends[&id].fee + 1);
                }
            }
            Event::SaveMempool => state.node.saved_mempool = state.node.mempool.clone(),
            Event::Kill => {
                state.node.kill_process();
                state.sidecar.has_replayed = false;
            }
            Event::LoadWallet => state.load_wallet(&self.wallet_ids),
            Event::Mine => {
                let ids = state.history.iter_sent_ids().chain(self.foreign_ids.iter().copied());
                let ids = ids.filter(|_| self.rng.random_bool(mined_share)).collect();
                state.node.connect_block(ids);
            }
            Event::Reorg => state.node.disconnect_block(),
            // A commit takes far longer than the delivery of a notification.
            Event::Commit if !is_notifying => state.node.commit_block(),
            _ => {}
        }
    }

    fn finish_tasks(&mut self) {
        for _ in 0..10_000 {
            Vec::from_iter(self.tasks.keys().copied())
                .into_iter()
                .for_each(|it| self.step_task(it));
            self.world.get_state().receive_notifications();
            if self.tasks.is_empty() {
                return;
            }
            if self.tasks.keys().any(|it| it.0 != Event::Poll) {
                self.start_task(Event::Poll);
            }
        }
        panic!("{}\nthe tasks are deadlocked", self.world.get_state().history.format_events());
    }

    /// Starts the full node and finishes all tasks before the checks.
    fn check_idle_state(&mut self) {
        self.run_event(0, Event::Start, 0.0);
        for event in [Event::Notify, Event::Poll].repeat(5) {
            self.start_task(event);
            self.finish_tasks();
        }
        self.world.get_state().check_idle_state();
    }
}

/// `has_interim_checks` also checks for losses during the history, which ends the concurrent tasks,
/// and lets each kill change the full node's replacement policy.
fn run_history(seed: u64, has_interim_checks: bool) {
    let (profile, mut driver) = (seed % 5, Driver::new(seed, seed % 5 == 4));
    let weights = Vec::from_iter(list_weights(profile));
    for index in 0..STEP_COUNT {
        let event = weights.choose_weighted(&mut driver.rng, |it| it.1).unwrap().0;
        driver.run_event(index, event, if profile == 3 { 0.15 } else { 0.3 });
        if has_interim_checks && event == Event::Kill {
            driver.world.get_state().node.allows_replacement = driver.rng.random_bool(0.7);
        }
        if has_interim_checks && driver.rng.random_ratio(4, STEP_COUNT as u32) {
            driver.check_idle_state();
        }
    }
    driver.check_idle_state();
}

#[test]
fn no_history_loses_a_protected_payment_or_sends_a_replaced_one() {
    let seed_count = std::env::var("CHAINSYNC_SEED_COUNT").map_or(3000, |it| it.parse().unwrap());
    let first_seed = std::env::var("CHAINSYNC_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let run_histories = |seed| [false, true].map(|it| run_history(seed, it));
    let has_failed = |seed: &u64| std::panic::catch_unwind(|| run_histories(*seed)).is_err();
    assert_eq!(
        Vec::from_iter(
            (first_seed..first_seed + seed_count)
                .chain(REGRESSION_SEEDS)
                .filter(has_failed)
                .take(20)
        ),
        [0; 0]
    );
}

/// A payment is acknowledged while a block has it, so it has no time in the mempool. After a reorg and
/// a kill, `mempool.dat` returns its unlogged original, and the mempool replaces nothing.
#[test]
fn unlogged_original_does_not_replace_a_payment_that_was_mined_during_its_request() {
    for seed in [972_112, 2_175_422, 2_240_942, 2_453_311] {
        [false, true].into_iter().for_each(|it| run_history(seed, it));
    }
}

/// A reorg returns an unlogged parent, and one poll logs it and its direct child. A block then has the
/// logged conflict of that parent.
#[test]
fn payment_stays_replaced_by_the_child_of_an_unlogged_parent_that_loses_to_a_block() {
    for seed in [1_039_963, 2_546_193] {
        [false, true].into_iter().for_each(|it| run_history(seed, it));
    }
}

/// As above, but a block makes the logged conflict of that parent void.
#[test]
#[should_panic(expected = "bug 7502")]
fn direct_child_of_an_unlogged_parent_returns_once_the_conflict_of_that_is_void() {
    let result = std::panic::catch_unwind(|| [false, true].map(|it| run_history(2_546_147, it)));
    assert!(result.is_ok(), "bug 7502: the child is not replayed");
}
