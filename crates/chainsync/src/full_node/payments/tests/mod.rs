use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid};
use bytes::Bytes;
use chainsync_core::Budget;
use chainsync_core::codec_harness::mutate_bytes;
use chainsync_store::fs::memory::{Fault, MemoryFileSystem, Operation, Tail};
use chainsync_store::fs::{FileSystem, OpenMode};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::admission::{PartContext, review_calls};
use super::calls::{PaymentCalls, build_warmup_reply};
use super::index::{ReplayState, Settlement, parse_inputs};
use super::log::read_unix_time;
use super::notification::NotificationParser;
use super::order::{AcknowledgedPayment, Acknowledgment, Lookup, Source};
use super::record::{Acceptance, Link, PAGE_LENGTH, Payment, Record};
use super::replay::{Refusal, Replay};
use super::waiting::RefusalTexts;
use super::*;

mod damage;
mod order;

/// The time of the mempool's entry of each acknowledged payment.
const ACCEPTED_UNIX_SECONDS: u64 = 100;

fn create_id(number: u32) -> Txid {
    Txid::hash(&number.to_le_bytes())
}

/// Payments with the same `parent_id` conflict.
fn create_payment(parent_id: Txid, version: i32) -> Payment {
    create_spend(&[parent_id], version)
}

fn create_spend(parent_ids: &[Txid], version: i32) -> Payment {
    let create_input =
        |id: &Txid| TxIn { previous_output: OutPoint::new(*id, 0), ..TxIn::default() };
    let transaction = Transaction {
        version: bitcoin::transaction::Version(version),
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: parent_ids.iter().map(create_input).collect(),
        output: vec![TxOut::NULL],
    };
    Payment { id: transaction.compute_txid(), bytes: bitcoin::consensus::serialize(&transaction) }
}

fn open_with_budget(disk: &MemoryFileSystem, budget: &Budget) -> Result<PaymentLog, LogError> {
    PaymentLog::open(Arc::new(disk.clone()), Path::new("/"), (budget.clone(), 0))
}

fn open_log(disk: &MemoryFileSystem) -> PaymentLog {
    open_with_budget(disk, &Budget::new(usize::MAX)).unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    Endpoint,
    /// The mempool has had it since after each acknowledgment.
    Listing,
    /// A block has it.
    Ancestor,
}

fn build_acknowledgment(payments: &[&Payment]) -> Acknowledgment {
    let acceptance = Some(Acceptance { unix_seconds: ACCEPTED_UNIX_SECONDS, fee_rate: 7 });
    let payments =
        payments.iter().map(|&it| AcknowledgedPayment { payment: it.clone(), acceptance });
    Acknowledgment {
        payments: payments.collect(),
        start_sequence: u64::MAX,
        base_height: u64::MAX,
        ..Acknowledgment::default()
    }
}

fn observe_payments(
    log: &mut PaymentLog,
    payments: &[(&Payment, Lookup)],
    source: Source,
) -> Result<(), LogError> {
    let observed = Vec::from_iter(payments.iter().map(|it| (it.0.clone(), source)));
    let contested = log.add_uncontested(&observed)?;
    let find_lookup = |id: Txid| payments.iter().find(|it| it.0.id == id).unwrap().1;
    let lookups = Vec::from_iter(contested.iter().map(|it| find_lookup(it.0.id)));
    log.add_contested(&contested, &lookups, &Vec::from_iter(payments.iter().map(|it| it.0.id)))
}

fn build_lookup(accepted_unix_seconds: u64) -> Lookup {
    Lookup { accepted_unix_seconds: Some(accepted_unix_seconds), ..Lookup::default() }
}

fn add_payment(log: &mut PaymentLog, origin: Origin, payment: &Payment) -> Result<(), LogError> {
    let payments = [(payment, build_lookup(ACCEPTED_UNIX_SECONDS))];
    match origin {
        Origin::Endpoint => log.add_acknowledged(build_acknowledgment(&[payment])).map(drop),
        Origin::Listing => observe_payments(log, &payments, Source::Listing),
        Origin::Ancestor => observe_payments(log, &payments, Source::MinedAncestor),
    }
}

fn list_ids(log: &PaymentLog) -> BTreeSet<Txid> {
    log.index.entries().keys().copied().filter(|id| !log.index.is_replaced(id)).collect()
}

fn start_replay<'a>(log: &mut PaymentLog, listed_ids: &'a [Txid]) -> Replay<'a> {
    Replay::new(log, listed_ids, log.get_sequence(), false).unwrap()
}

fn build_settlement(log: &PaymentLog, mined: &Payment) -> Settlement {
    let mut settlement = Settlement::default();
    log.index.extend_settlement(&mut settlement, mined.id, &parse_inputs(&mined.bytes));
    settlement
}

/// For each output, the log must have the last synced payment or a later one, and no earlier one.
#[test]
fn synced_payments_outlive_faults_and_power_cuts_and_replaced_ones_do_not_return() {
    for seed in 0..60 {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryFileSystem::new(seed, false));
        let (mut allowed, mut version) = (HashMap::<u32, Vec<Option<Payment>>>::new(), 0);
        for _ in 0..8 {
            let mut log = open_log(&disk);
            for (number, candidates) in &mut allowed {
                let input = OutPoint::new(create_id(*number), 0);
                let mut ids = log.index.find_conflicts(Txid::all_zeros(), &[input]);
                ids.retain(|id| !log.index.is_replaced(id));
                let actual = ids.first().and_then(|id| log.read_payment(*id).unwrap());
                let is_allowed = |id: &Txid| candidates.iter().flatten().any(|it| it.id == *id);
                assert!(candidates.contains(&actual) && ids.iter().all(is_allowed), "seed {seed}");
                candidates
                    .retain(|it| it.as_ref().map_or(ids.is_empty(), |it| ids.contains(&it.id)));
            }
            let fault = *[Fault::Halt, Fault::IoError, Fault::DiskFull].choose(&mut rng).unwrap();
            disk.schedule_fault(rng.random_range(0..150), fault);
            let mut unsynced = Vec::new();
            for _ in 0..100 {
                let number = rng.random_range(0..200);
                version += 1;
                let payment = create_payment(create_id(number), version);
                add_payment(&mut log, Origin::Endpoint, &payment).unwrap();
                unsynced.push((number, vec![Some(payment.clone())]));
                allowed.entry(number).or_insert(vec![None]).push(Some(payment));
                if rng.random() && log.sync_records().is_ok() {
                    allowed.extend(unsynced.drain(..));
                }
                log.maintain_file().ok();
            }
            drop(log);
            disk.cut_power(*Tail::ALL.choose(&mut rng).unwrap());
        }
    }
}

/// Returns A(x), its replacement B(x, y), the replacement of that C(y), and a new spend D(x).
fn create_replacements() -> [Payment; 4] {
    [(&[0][..], 1), (&[0, 1], 2), (&[1], 3), (&[0], 4)].map(|(numbers, version)| {
        create_spend(&Vec::from_iter(numbers.iter().copied().map(create_id)), version)
    })
}

#[test]
fn batch_of_the_endpoint_replaces_in_its_own_order() {
    let [a, b, c, _] = create_replacements();
    for (payments, expected) in
        [(vec![&a, &b, &c], vec![c.id]), (vec![&a, &b, &c, &a], vec![a.id, c.id])]
    {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        log.add_acknowledged(build_acknowledgment(&payments)).unwrap();
        assert_eq!(list_ids(&log), expected.into_iter().collect());
    }
}

#[test]
fn payment_stays_replaced_after_compaction_until_a_later_acknowledgment() {
    let ([a, b, c, d], disk) = (create_replacements(), MemoryFileSystem::new(0, false));
    let mut log = open_log(&disk);
    for payment in [&a, &b, &c, &d] {
        add_payment(&mut log, Origin::Endpoint, payment).unwrap();
    }
    // Each sync takes a page.
    for _ in 0..20 {
        add_payment(&mut log, Origin::Endpoint, &c).unwrap();
        log.sync_records().unwrap();
    }
    log.maintain_file().unwrap();
    assert!(log.index.entries()[&c.id].offset < record::SEAL_LENGTH + 1000);
    let mut log = open_log(&disk);
    add_payment(&mut log, Origin::Listing, &a).unwrap();
    observe_payments(&mut log, &[(&a, build_lookup(u64::MAX))], Source::Notification(u64::MAX))
        .unwrap();
    assert_eq!(list_ids(&log), [c.id, d.id].into());
    assert_eq!(log.index.find_evictors(a.id, |id| *id == a.id), [b.id]);
    assert!(log.index.find_evictors(a.id, |id| [a.id, c.id].contains(id)).is_empty());
    add_payment(&mut log, Origin::Endpoint, &a).unwrap();
    assert_eq!(list_ids(&log), [a.id, c.id].into());
}

#[test]
fn child_of_a_replaced_parent_is_due_while_a_block_has_that_parent() {
    let [parent, bump] = [1, 2].map(|version| create_payment(create_id(0), version));
    let child = create_payment(parent.id, 1);
    for (payments, bump_origin) in
        [([&parent, &child, &bump], Origin::Endpoint), ([&parent, &child, &bump], Origin::Listing)]
    {
        let disk = MemoryFileSystem::new(0, false);
        let mut log = open_log(&disk);
        for payment in payments {
            let origin = if payment == &parent { Origin::Ancestor } else { Origin::Endpoint };
            add_payment(&mut log, if payment == &bump { bump_origin } else { origin }, payment)
                .unwrap();
        }
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        assert_eq!(list_ids(&log), [bump.id].into());
        log.index.mark_settlement(build_settlement(&log, &parent));
        assert!(list_ids(&log).contains(&child.id));
        log.index.reset_states(ReplayState::is_settled);
        assert_eq!(list_ids(&log), [bump.id].into());
        log.remove_settled(build_settlement(&log, &parent)).unwrap();
        log.sync_records().unwrap();
        assert_eq!(
            [list_ids(&log), list_ids(&open_log(&disk))],
            [[child.id].into(), [child.id].into()]
        );
    }
}

fn list_due_ids(log: &mut PaymentLog, listed_ids: &[Txid]) -> Vec<Txid> {
    start_replay(log, listed_ids).list_due_ids(log)
}

/// The parent is mined before its child is acknowledged, and again after a reorg and a restart.
#[test]
fn child_is_replayed_although_an_older_or_a_later_conflict_evicts_it_during_a_reorg() {
    let [parent, bump, later] = [1, 2, 3].map(|version| create_payment(create_id(0), version));
    let child = create_payment(parent.id, 1);
    for (bump_origin, conflict) in
        [(Origin::Endpoint, &bump), (Origin::Listing, &bump), (Origin::Listing, &later)]
    {
        let disk = MemoryFileSystem::new(0, false);
        let mut log = open_log(&disk);
        add_payment(&mut log, bump_origin, &bump).unwrap();
        add_payment(&mut log, Origin::Ancestor, &parent).unwrap();
        log.index.mark_settlement(build_settlement(&log, &parent));
        add_payment(&mut log, Origin::Endpoint, &child).unwrap();
        assert_eq!(list_due_ids(&mut log, &[]), [child.id]);
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        add_payment(&mut log, Origin::Listing, conflict).unwrap();
        let expected = if conflict == &later { vec![later.id] } else { vec![parent.id, child.id] };
        assert_eq!(list_due_ids(&mut log, &[]), expected);
        log.index.mark_settlement(build_settlement(&log, &parent));
        assert_eq!(list_due_ids(&mut log, &[]), [child.id]);
        log.remove_settled(build_settlement(&log, &parent)).unwrap();
        log.sync_records().unwrap();
        for mut log in [log, open_log(&disk)] {
            assert_eq!(list_due_ids(&mut log, &[]), [child.id]);
        }
    }
}

#[test]
fn underpaid_payment_is_broadcast_unless_a_direct_payment_may_have_replaced_it() {
    let [payment, bump] = [1, 2].map(|version| create_payment(create_id(0), version));
    for (is_searched, has_bump) in [(true, false), (false, false), (true, true)] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        add_payment(&mut log, Origin::Endpoint, &payment).unwrap();
        if has_bump {
            add_payment(&mut log, Origin::Listing, &bump).unwrap();
        }
        let replay = start_replay(&mut log, &[]);
        let needs_search =
            replay.record_refusal(&mut log, payment.id, Refusal::LowFee, is_searched);
        assert_eq!(needs_search, !is_searched);
        assert_eq!(RefusalTexts::default().describe_waiting(&log.index).0, usize::from(!has_bump));
        let (mut ids, view) = (Vec::new(), LogView(Arc::new(log.into())));
        view.correct_listing(&mut ids, true);
        assert_eq!(ids, Vec::from_iter((is_searched && !has_bump).then_some(payment.id)));
        assert_eq!(view.get_fee_rate(payment.id), Some(7));
    }
}

#[test]
fn acknowledged_payment_is_announced_beside_ordinary_peers_once_it_is_overdue() {
    let (parent, direct) = (create_payment(create_id(0), 1), create_payment(create_id(1), 1));
    let child = create_payment(parent.id, 1);
    for (age, expected) in [(0, vec![]), (60, vec![parent.id, child.id])] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        log.read_clock = || Duration::from_secs(1000);
        [&parent, &direct]
            .iter()
            .for_each(|it| add_payment(&mut log, Origin::Listing, it).unwrap());
        add_payment(&mut log, Origin::Endpoint, &child).unwrap();
        start_replay(&mut log, &[parent.id, child.id, direct.id]);
        log.index.update_entries(|_, entry| entry.unix_seconds -= age);
        let mut ids = Vec::new();
        LogView(Arc::new(log.into())).correct_listing(&mut ids, true);
        assert_eq!(ids, expected);
    }
}

#[test]
fn parent_of_a_payment_that_is_broadcast_from_the_log_is_announced_beside_ordinary_peers() {
    let (parent, mut log) =
        (create_payment(create_id(0), 1), open_log(&MemoryFileSystem::new(0, false)));
    let child = create_payment(parent.id, 1);
    add_payment(&mut log, Origin::Listing, &parent).unwrap();
    add_payment(&mut log, Origin::Endpoint, &child).unwrap();
    start_replay(&mut log, &[parent.id]).record_refusal(&mut log, child.id, Refusal::LowFee, true);
    let mut ids = Vec::new();
    LogView(Arc::new(log.into())).correct_listing(&mut ids, true);
    assert_eq!(ids, [parent.id, child.id]);
}

#[test]
fn direct_payments_leave_room_for_a_replacement_and_for_acknowledged_payments() {
    let mut log = open_with_budget(&MemoryFileSystem::new(0, false), &Budget::new(10_000)).unwrap();
    let payments = Vec::from_iter((0..30).map(|number| create_payment(create_id(number), 1)));
    payments.iter().for_each(|it| add_payment(&mut log, Origin::Listing, it).unwrap());
    assert_eq!(list_ids(&log).len(), 15);
    add_payment(&mut log, Origin::Listing, &create_payment(create_id(0), 2)).unwrap();
    assert!(log.index.is_replaced(&payments[0].id));
    payments[26..].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
}

#[test]
fn payment_expires_only_once_both_the_clock_and_the_chain_have_passed_its_time() {
    const NOW: u64 = 1_800_000_000;
    let [past, present, future]: [fn() -> Duration; 3] =
        [|| Duration::ZERO, || Duration::from_secs(NOW), || Duration::from_secs(NOW) + 2 * EXPIRY];
    for (first_clock, clock, chain_clock, expected_count) in [
        (present, future, present, 1),
        (present, present, future, 1),
        (past, present, present, 1),
        (present, future, future, 0),
    ] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        (log.read_clock, log.chain_unix_seconds) = (first_clock, NOW);
        add_payment(&mut log, Origin::Endpoint, &create_payment(create_id(0), 1)).unwrap();
        (log.read_clock, log.chain_unix_seconds) = (clock, chain_clock().as_secs());
        start_replay(&mut log, &[]);
        assert_eq!(list_ids(&log).len(), expected_count);
    }
}

#[test]
fn replaced_payment_does_not_expire_and_leaves_once_a_conflict_is_committed() {
    let [a, b, c, d] = create_replacements();
    let child = create_payment(a.id, 1);
    for is_committed in [true, false] {
        let disk = MemoryFileSystem::new(0, false);
        let mut log = open_log(&disk);
        for payment in [&a, &child, &b, &c] {
            add_payment(&mut log, Origin::Endpoint, payment).unwrap();
        }
        if is_committed {
            log.remove_settled(build_settlement(&log, &c)).unwrap();
        }
        let ids = Vec::from_iter(log.index.entries().keys().copied());
        log.remove_expired(&ids, read_unix_time() + EXPIRY).unwrap();
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        [&a, &child].iter().for_each(|it| add_payment(&mut log, Origin::Listing, it).unwrap());
        assert_eq!(list_ids(&log), [].into());
        log.remove_settled(build_settlement(&log, &d)).unwrap();
        assert!(log.index.entries().is_empty());
    }
}

#[test]
fn acknowledgment_makes_the_scan_start_at_the_committed_blocks_of_the_full_node() {
    let (mut log, payment) =
        (open_log(&MemoryFileSystem::new(0, false)), create_payment(create_id(0), 1));
    log.settled_height = 20;
    log.add_acknowledged(Acknowledgment { base_height: 7, ..build_acknowledgment(&[&payment]) })
        .unwrap();
    assert_eq!(log.start_scan(), 7);
}

#[test]
fn payment_returns_only_if_its_replacement_loses_to_an_earlier_payment() {
    let [a, b, c, _] = create_replacements();
    for (payments, expected) in
        [(vec![&a, &c, &b], vec![a.id]), (vec![&a, &b, &c], vec![]), (vec![&a, &b], vec![])]
    {
        let disk = MemoryFileSystem::new(0, false);
        let mut log = open_log(&disk);
        payments.iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
        log.remove_settled(build_settlement(&log, &c)).unwrap();
        log.sync_records().unwrap();
        for log in [log, open_log(&disk)] {
            assert_eq!(
                (Vec::from_iter(list_ids(&log)), log.index.entries().len()),
                (expected.clone(), 1)
            );
        }
    }
}

/// Seeds 14,548 and 35,593 of the model have such histories.
#[test]
fn replacement_returns_after_a_reorg_if_the_spend_of_its_freed_coin_becomes_void() {
    for (is_reopened, is_compacted) in [(false, false), (true, false), (true, true)] {
        let ([a, b, c, _], disk) = (create_replacements(), MemoryFileSystem::new(0, false));
        let (other, spend) =
            (create_payment(create_id(2), 1), create_spend(&[1, 2].map(create_id), 1));
        let mut log = open_log(&disk);
        [&a, &b, &other].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
        log.index.mark_settlement(build_settlement(&log, &a));
        if is_compacted {
            disk.remove_file(&Path::new("/").join(FILE_NAME)).unwrap();
        }
        add_payment(&mut log, Origin::Endpoint, &spend).unwrap();
        log.sync_records().unwrap();
        // No block has A any more.
        if is_reopened {
            log = open_log(&disk);
        } else {
            log.index.reset_states(ReplayState::is_settled);
        }
        assert_eq!(list_ids(&log), [a.id, spend.id].into());
        log.index.mark_settlement(build_settlement(&log, &other));
        assert!(!log.index.is_replaced(&b.id) && log.index.is_replaced(&a.id));
        // B counts again, so its own replacement must not return A.
        add_payment(&mut log, Origin::Endpoint, &c).unwrap();
        log.remove_settled(build_settlement(&log, &other)).unwrap();
        log.sync_records().unwrap();
        assert_eq!(list_ids(&open_log(&disk)), [c.id].into());
    }
}

/// Before the replacement flag, a record listed the payments that its own had replaced.
#[test]
fn log_without_replacement_flags_keeps_its_replaced_payments() {
    let ([a, b, c, _], disk) = (create_replacements(), MemoryFileSystem::new(0, false));
    let child = create_payment(a.id, 1);
    let mut bytes = Vec::new();
    for (payment, cancelled_ids) in
        [(&a, vec![]), (&child, vec![]), (&b, vec![a.id]), (&c, vec![b.id])]
    {
        let record = Record { cancelled_ids, is_acknowledged: true, ..Record::default() };
        bytes
            .extend(Record { payment: Some(payment.clone()), ..record }.encode(bytes.len() as u64));
    }
    let file = disk.open_file(&Path::new("/").join(FILE_NAME), OpenMode::Create, false).unwrap();
    file.write_at(0, &bytes).unwrap();
    let mut log = open_log(&disk);
    assert_eq!(list_ids(&log), [c.id].into());
    log.remove_settled(build_settlement(&log, &a)).unwrap();
    assert_eq!(list_ids(&log), [child.id, c.id].into());
}

#[test]
fn long_chain_is_replayed_parents_first_whatever_its_order_in_the_log() {
    let mut log = open_log(&MemoryFileSystem::new(0, false));
    let first = Some(create_payment(create_id(0), 1));
    let chain = std::iter::successors(first, |parent| Some(create_payment(parent.id, 1)));
    let mut payments = Vec::from_iter(chain.take(20_000));
    let expected = Vec::from_iter(payments.iter().map(|it| it.id));
    payments.sort_by_key(|payment| payment.id);
    payments.iter().for_each(|it| add_payment(&mut log, Origin::Listing, it).unwrap());
    assert_eq!(log.index.sort_by_dependency(list_ids(&log).into_iter().collect()), expected);
}

#[test]
fn index_stays_within_its_budget_and_expiry_frees_memory_and_disk() {
    let (disk, budget) = (MemoryFileSystem::new(0, false), Budget::new(5000));
    let mut log = open_with_budget(&disk, &budget).unwrap();
    let mut add_next =
        |number| add_payment(&mut log, Origin::Endpoint, &create_payment(create_id(number), 1));
    assert!(matches!((0..99).try_for_each(&mut add_next), Err(LogError::NoMemory { count: 10 })));
    log.sync_records().unwrap();
    assert!(matches!(open_with_budget(&disk, &Budget::new(4000)), Err(LogError::NoMemory { .. })));

    let ids = Vec::from_iter(list_ids(&log));
    log.remove_expired(&ids, read_unix_time() - EXPIRY).unwrap();
    assert_eq!(list_ids(&log).len(), 10);
    log.remove_expired(&ids, read_unix_time() + EXPIRY).unwrap();
    log.maintain_file().unwrap();
    let file = disk.open_file(&Path::new("/").join(FILE_NAME), OpenMode::Read, false).unwrap();
    assert_eq!(
        (budget.used(), recovery::read_records(&*file, |_| io::Result::Ok(())).unwrap().length),
        (0, 0)
    );
}

#[tokio::test]
async fn waiting_batches_share_one_sync() {
    let disk = MemoryFileSystem::new(0, false);
    let (writer, write_groups) = LogWriter::new(Arc::new(open_log(&disk).into()));
    let previous_count = disk.get_operation_count(Operation::SyncData);
    let mut writes = std::pin::pin!(futures_util::future::try_join_all((0..20).map(|number| {
        writer.write_batch(build_acknowledgment(&[&create_payment(create_id(number), 1)]))
    })));
    assert!(futures_util::FutureExt::now_or_never(&mut writes).is_none());
    std::thread::spawn(write_groups);
    writes.await.unwrap();
    assert_eq!(disk.get_operation_count(Operation::SyncData), previous_count + 1);
    assert_eq!(list_ids(&open_log(&disk)).len(), 20);
}

#[test]
fn migration_outlives_a_power_cut_at_each_step() {
    let [original, replacement] = [1, 2].map(|version| create_payment(create_id(0), version));
    let other = create_payment(create_id(1), 1);
    let encode = |it: &Payment| json!({ "id": it.id.to_string(), "hex": hex::encode(&it.bytes), "height": 7 });
    let files = [
        ("transactions.json", json!([encode(&other), encode(&original)])),
        ("transactions.2.json", json!([encode(&replacement)])),
        ("transactions.reserve", json!(0)),
    ];
    for (step_count, tail) in (0..25).flat_map(|count| Tail::ALL.map(|tail| (count, tail))) {
        let (disk, root) = (MemoryFileSystem::new(step_count, false), Path::new("/"));
        let directory = chainsync_store::PinnedDirectory::open(&disk, root).unwrap();
        for (name, content) in &files {
            directory.replace_file(name, content.to_string().as_bytes()).unwrap();
        }
        let mut log = open_log(&disk);
        disk.schedule_fault(step_count, Fault::Halt);
        migration::import_saved_files(&mut log, &disk, root).ok();
        drop(log);
        disk.cut_power(tail);
        migration::import_saved_files(&mut open_log(&disk), &disk, root).unwrap();
        assert_eq!(list_ids(&open_log(&disk)), [replacement.id, other.id].into());
        assert_eq!(disk.list_directory(root).unwrap(), [FILE_NAME]);
    }
}

#[test]
fn mutated_record_is_refused() {
    let (mut rng, payment) = (StdRng::seed_from_u64(1), Some(create_payment(create_id(0), 1)));
    let record = Record {
        cancelled_ids: vec![create_id(1)],
        payment,
        link: Some(Link::default()),
        ..Record::default()
    };
    let bytes = record.encode(7);
    assert_eq!([7, 8].map(|offset| Record::decode(offset, &bytes)), [Some(record), None]);
    for _ in 0..20_000 {
        let mutated = mutate_bytes(&bytes, &mut rng);
        assert_eq!(Record::decode(7, &mutated).is_some(), mutated == bytes);
        assert!(parse_inputs(&mutated).len() <= mutated.len() / 41);
    }
}

#[test]
fn payments_are_found_in_each_form_of_call_and_mutations_invent_none() {
    let request = r#" [{"method":"getblockcount"}, {"method":"sendrawtransaction","params":["AB",0]},
        {"method":"sendrawtransactio\u006e","params":{"maxfeerate":0,"hexstring":"cd"}},
        {"method":"sendrawtransaction","params":{"args":["ef"]}},
        {"method":"sendrawtransaction","params":["00"]}, {"method":"bumpfee","params":[]}]"#;
    let (id, text) = (create_id(0), create_id(0).to_string());
    let results = json!([text, text, text, text, null, { "txid": text }]);
    let replies = results.as_array().unwrap().iter().map(|result| json!({ "result": result }));
    let reply = serde_json::Value::from_iter(replies).to_string();
    let parse_payments =
        |request: &[u8], reply: &[u8]| PaymentCalls::parse_request(request)?.parse_reply(reply);
    let expected = [Some(vec![0xab]), Some(vec![0xcd]), Some(vec![0xef]), None].map(|it| (id, it));
    assert_eq!(parse_payments(request.as_bytes(), reply.as_bytes()).unwrap(), expected);
    assert!(parse_payments(request.as_bytes(), b"[]").is_err());

    let (mut rng, mut parsed_count) = (StdRng::seed_from_u64(1), 0);
    for index in 0..40_000 {
        let mut bodies = [request.as_bytes().to_vec(), reply.clone().into_bytes()];
        bodies[index % 2] = mutate_bytes(&bodies[index % 2], &mut rng);
        let Ok(payments) = parse_payments(&bodies[0], &bodies[1]) else { continue };
        if bodies.iter().all(|body| body.is_ascii()) {
            let calls = PaymentCalls::parse_request(&bodies[0]).unwrap();
            let withheld = calls.withhold_acknowledgments(&bodies[1], "\"").unwrap();
            let expected = Vec::from_iter(payments.iter().filter(|it| it.1.is_none()).cloned());
            assert_eq!(calls.parse_reply(&withheld).unwrap(), expected);
            let warmup = build_warmup_reply(&bodies[0], "").unwrap();
            assert_eq!(parse_payments(&bodies[0], &warmup).unwrap(), []);
        }
        parsed_count += 1;
        let [request, reply] = bodies.map(|body| String::from_utf8_lossy(&body).to_lowercase());
        for (id, bytes) in payments {
            assert!(reply.contains(&id.to_string()));
            assert!(request.contains(&hex::encode(bytes.unwrap_or_default())));
        }
    }
    assert!(parsed_count > 100, "{parsed_count}");
}

#[test]
fn notification_yields_only_the_transaction_that_the_mempool_accepted() {
    let chain = chainsync_bitcoin::BitcoinChain::new(&chainsync_bitcoin::Preset::BITCOIN);
    let (mut rng, payment) = (StdRng::seed_from_u64(1), create_payment(create_id(0), 1));
    let build_event =
        |label: &[u8]| [&hex::decode(payment.id.to_string()).unwrap(), label, &[0; 8]].concat();
    let parse_pair = |transaction: Vec<u8>, event: Vec<u8>| {
        let mut parser = NotificationParser::default();
        let mut parse = |topic, body| parser.parse_message(&chain, &[topic, body, Bytes::new()]);
        assert_eq!(parse("rawtx".into(), transaction.into()), None);
        parse("sequence".into(), event.into())
    };
    assert_eq!(parse_pair(payment.bytes.clone(), build_event(b"A")), Some(payment.clone()));
    assert_eq!(parse_pair(payment.bytes.clone(), build_event(b"R")), None);
    for index in 0..20_000 {
        let mut bodies = [payment.bytes.clone(), build_event(b"A")];
        bodies[index % 2] = mutate_bytes(&bodies[index % 2], &mut rng);
        let [transaction, event] = bodies;
        assert!(parse_pair(transaction, event).is_none_or(|actual| actual == payment));
    }
}

#[test]
fn ancestor_expires_only_with_its_last_descendant() {
    let mut log = open_log(&MemoryFileSystem::new(0, false));
    let parent = create_payment(create_id(0), 1);
    let child = create_payment(parent.id, 1);
    for (payment, expected_count) in [(&parent, 2), (&child, 0)] {
        add_payment(&mut log, Origin::Ancestor, &parent).unwrap();
        add_payment(&mut log, Origin::Endpoint, &child).unwrap();
        log.index.update_entry(payment.id, |entry| entry.unix_seconds = 0);
        log.remove_expired(&[parent.id, child.id], read_unix_time() - EXPIRY).unwrap();
        assert_eq!(list_ids(&log).len(), expected_count);
    }
}

#[test]
fn ancestors_of_a_refused_payment_free_their_memory_unless_another_payment_needs_them() {
    let (disk, budget) = (MemoryFileSystem::new(0, false), Budget::new(64 << 10));
    let mut log = open_with_budget(&disk, &budget).unwrap();
    let ancestors = (0..).map(|number| create_payment(create_id(number), 1));
    let added = ancestors.take_while(|it| add_payment(&mut log, Origin::Ancestor, it).is_ok());
    let added = Vec::from_iter(added);
    let unrelated = create_payment(create_id(u32::MAX), 1);
    assert!(add_payment(&mut log, Origin::Endpoint, &unrelated).is_err());
    log.index.update_entry(added[0].id, |entry| entry.has_logged_ancestors = true);
    log.index.update_entry(added[1].id, |entry| entry.is_acknowledged = true);
    log.discard_ancestors(added.iter().map(|it| it.id).collect()).unwrap();
    add_payment(&mut log, Origin::Endpoint, &unrelated).unwrap();
    assert_eq!(list_ids(&log), BTreeSet::from([added[0].id, added[1].id, unrelated.id]));
}

#[tokio::test]
async fn replay_skips_only_the_payments_whose_inputs_a_request_spends() {
    let ([a, b, c, _], locks) = (create_replacements(), Arc::<InputLocks>::default());
    let mut log = open_log(&MemoryFileSystem::new(0, false));
    for payment in [&a, &b, &c] {
        log.append_record(Record { payment: Some(payment.clone()), ..Record::default() }).unwrap();
    }
    let replay = start_replay(&mut log, &[]);
    let request_guard = locks.lock_inputs(parse_inputs(&a.bytes).into()).await;
    let mut guard = locks.create_guard();
    let mut is_read =
        |it: &Payment| replay.read_payment(&mut log, &mut guard, it.id).unwrap().is_some();
    assert_eq!([&a, &b, &c].map(&mut is_read), [false, false, true]);
    drop(request_guard);
    assert_eq!([&a, &b].map(&mut is_read), [true, true]);
    let mut request = std::pin::pin!(locks.lock_inputs(parse_inputs(&c.bytes).into()));
    assert!(futures_util::FutureExt::now_or_never(&mut request).is_none());
    drop(guard);
    request.await;
}

#[tokio::test]
async fn replay_that_skips_a_locked_input_is_incomplete() {
    let ([a, ..], locks) = (create_replacements(), Arc::<InputLocks>::default());
    let mut log = open_log(&MemoryFileSystem::new(0, false));
    add_payment(&mut log, Origin::Endpoint, &a).unwrap();
    let (mut replay, mut guard) = (start_replay(&mut log, &[]), locks.create_guard());
    let request_guard = locks.lock_inputs(parse_inputs(&a.bytes).into()).await;
    assert_eq!(replay.list_due_ids(&log), [a.id]);
    assert_eq!(replay.read_payment(&mut log, &mut guard, a.id).unwrap(), None);
    assert!(!replay.is_complete(&log));
    drop(request_guard);
    assert!(replay.read_payment(&mut log, &mut guard, a.id).unwrap().is_some());
    replay.record_acceptance(&mut log, a.id);
    assert!(replay.is_complete(&log));
}
