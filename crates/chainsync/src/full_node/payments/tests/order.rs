//! The rule of [`super::super::order`], and what the endpoint does to keep it.

use super::*;

#[test]
fn new_conflict_replaces_an_acknowledged_payment_unless_it_is_restored_or_has_left() {
    let [original, other] = [1, 2].map(|version| create_payment(create_id(0), version));
    let child = create_payment(original.id, 1);
    let [older, newer] = [ACCEPTED_UNIX_SECONDS - 1, ACCEPTED_UNIX_SECONDS].map(build_lookup);
    let (stale, absent) = (Lookup { is_in_stale_block: true, ..newer }, Lookup::default());
    for (source, lookup, is_replacement) in [
        (Source::Listing, newer, true),
        (Source::Listing, older, false),
        (Source::Listing, stale, false),
        (Source::Listing, absent, false),
        (Source::Ancestor, older, false),
        (Source::MinedAncestor, absent, true),
        (Source::Notification(u64::MAX), absent, true),
        (Source::Notification(0), absent, false),
        (Source::Notification(0), newer, true),
    ] {
        let disk = MemoryFileSystem::new(0, false);
        let mut log = open_log(&disk);
        // Only the child is acknowledged.
        add_payment(&mut log, Origin::Listing, &original).unwrap();
        add_payment(&mut log, Origin::Endpoint, &child).unwrap();
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        observe_payments(&mut log, &[(&other, lookup)], source).unwrap();
        log.sync_records().unwrap();
        let expected = if is_replacement { vec![other.id] } else { vec![original.id, child.id] };
        assert_eq!(
            list_ids(&open_log(&disk)),
            expected.into_iter().collect(),
            "{source:?} {lookup:?}"
        );
    }
}

#[test]
fn notifications_replace_payments_in_their_order_also_if_a_poll_has_logged_the_last() {
    let [a, b, c, _] = create_replacements();
    for is_polled in [false, true] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        if is_polled {
            add_payment(&mut log, Origin::Listing, &c).unwrap();
        }
        let payments = [&a, &b, &c].map(|it| (it, Lookup::default()));
        observe_payments(&mut log, &payments, Source::Notification(u64::MAX)).unwrap();
        assert_eq!(list_ids(&log), [c.id].into());
    }
}

#[test]
fn payment_of_a_wallet_precedes_the_conflict_that_has_evicted_it_before_its_record() {
    let ([a, b, c, _], mut log) =
        (create_replacements(), open_log(&MemoryFileSystem::new(0, false)));
    add_payment(&mut log, Origin::Endpoint, &a).unwrap();
    let start_sequence = log.get_sequence();
    add_payment(&mut log, Origin::Endpoint, &c).unwrap();
    let payments = vec![AcknowledgedPayment { payment: b, acceptance: None }];
    log.add_acknowledged(Acknowledgment {
        payments,
        start_sequence,
        was_unlocked: true,
        ..Acknowledgment::default()
    })
    .unwrap();
    assert_eq!(list_ids(&log), [c.id].into());
}

#[test]
fn spend_of_a_coin_that_a_void_replacement_has_freed_cancels_no_other_payment() {
    let [a, e, n] = [0, 1, 2].map(|number| create_payment(create_id(number), 1));
    let (b, disk) = (create_spend(&[0, 1, 2].map(create_id), 1), MemoryFileSystem::new(0, false));
    let mut log = open_log(&disk);
    [&a, &e, &b].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    log.index.mark_settlement(build_settlement(&log, &a));
    add_payment(&mut log, Origin::Endpoint, &n).unwrap();
    log.remove_settled(build_settlement(&log, &a)).unwrap();
    log.sync_records().unwrap();
    assert_eq!(list_ids(&open_log(&disk)), [e.id, n.id].into());
}

/// Each of `payments` is a `sendrawtransaction`, and `None` a `sendtoaddress`.
fn parse_calls(payments: &[Option<&Payment>]) -> PaymentCalls {
    let calls = payments.iter().map(|payment| match payment {
        Some(it) => json!({ "method": "sendrawtransaction", "params": [hex::encode(&it.bytes)] }),
        None => json!({ "method": "sendtoaddress" }),
    });
    PaymentCalls::parse_request(serde_json::Value::from_iter(calls).to_string().as_bytes()).unwrap()
}

#[test]
fn batch_is_divided_at_each_conflict_and_around_the_calls_of_a_wallet() {
    let [a, b, c, d] = create_replacements();
    let [a, b, c, d] = [&a, &b, &c, &d].map(Some);
    assert_eq!(
        parse_calls(&[a, c, a, b, c, d, None, None, a]).list_parts(),
        [0..3, 3..4, 4..6, 6..8, 8..9]
    );
}

#[test]
fn batch_is_divided_before_a_selection_of_coins_that_follows_any_other_call() {
    for selection in ["sendtoaddress", "fundrawtransaction"] {
        for method in ["lockunspent", "listunspent", "abandontransaction"] {
            let calls = ["loadwallet", method, selection, selection]
                .map(|it| json!({ "method": it, "params": [create_id(0).to_string()] }));
            let calls = PaymentCalls::parse_request(json!(calls).to_string().as_bytes()).unwrap();
            assert_eq!(calls.list_parts(), [0..2, 2..4], "{method} {selection}");
        }
    }
}

/// Bug 8003.
#[test]
fn slow_call_is_in_no_part_with_a_payment_of_the_wallet() {
    let calls =
        ["send", "sendmany", "waitfornewblock", "getbalance"].map(|it| json!({ "method": it }));
    let calls = PaymentCalls::parse_request(json!(calls).to_string().as_bytes()).unwrap();
    assert_eq!(calls.list_parts(), [0..2, 2..4]);
}

#[test]
fn repeated_batch_does_not_revive_a_payment_that_it_has_replaced() {
    let ([a, b, c, _], mut log) =
        (create_replacements(), open_log(&MemoryFileSystem::new(0, false)));
    [&a, &b].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    let last_indices = Arc::new(parse_calls(&[&a, &b, &c].map(Some)).index_last_spends());
    for (context, expected) in
        [(PartContext { end_index: 1, last_indices }, 1), (PartContext::default(), 0)]
    {
        let review = review_calls(&log.index, &parse_calls(&[Some(&a)]), &context, |_| a.id);
        assert_eq!(review.refusals.len(), expected);
    }
}

#[test]
fn only_a_cancelled_payment_may_be_abandoned() {
    let ([a, b, ..], mut log) = (create_replacements(), open_log(&MemoryFileSystem::new(0, false)));
    [&a, &b].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    let request = json!([
        { "method": "abandontransaction", "params": [a.id.to_string()] },
        { "method": "abandontransaction", "params": [b.id.to_string()] },
        { "method": "abandontransaction", "params": { "txid": b.id.to_string() } },
    ]);
    let calls = PaymentCalls::parse_request(request.to_string().as_bytes()).unwrap();
    let list_refused = |log: &PaymentLog| {
        let review = review_calls(&log.index, &calls, &PartContext::default(), |_| unreachable!());
        Vec::from_iter(review.refusals.into_keys())
    };
    assert_eq!(list_refused(&log), [0, 1, 2]);
    log.append_record(Record { cancelled_ids: vec![a.id], ..Record::default() }).unwrap();
    assert_eq!(list_refused(&log), [1, 2]);
}

/// Bugs 5902 and 5906.
#[test]
fn child_of_a_cancelled_payment_returns_with_it_unless_it_is_abandoned() {
    for is_abandoned in [false, true] {
        let ([a, b, c, _], disk) = (create_replacements(), MemoryFileSystem::new(0, false));
        let (child, mut log) = (create_payment(a.id, 9), open_log(&disk));
        [&a, &child, &b, &c]
            .iter()
            .for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
        log.remove_settled(build_settlement(&log, &c)).unwrap();
        let request = json!({ "method": "abandontransaction", "params": [a.id.to_string()] });
        let calls = PaymentCalls::parse_request(request.to_string().as_bytes()).unwrap();
        let review = review_calls(&log.index, &calls, &PartContext::default(), |_| unreachable!());
        assert!(review.refusals.is_empty());
        assert!(!is_abandoned || log.cancel_replaced(&review.abandoned_ids).unwrap());
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        log.index.mark_settlement(build_settlement(&log, &a));
        assert_eq!(log.index.is_replaced(&child.id), is_abandoned);
    }
}

/// Bug 5901.
#[test]
fn held_replacement_leaves_no_replay_incomplete() {
    let ([a, b, c, _], mut log) =
        (create_replacements(), open_log(&MemoryFileSystem::new(0, false)));
    [&a, &b, &c].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    log.index.update_entry(b.id, |entry| entry.is_held = true);
    let listed_ids = [a.id];
    let mut replay =
        crate::full_node::payments::replay::Replay::new(&mut log, &listed_ids, u64::MAX, false)
            .unwrap();
    replay.record_acceptance(&mut log, c.id);
    assert!(!replay.is_empty() && replay.is_complete(&log));
}

/// Bug 5909. B is a wallet's payment, and the mempool lacks it at its record.
#[test]
fn payment_returns_if_its_replacement_and_the_later_conflict_of_that_are_void() {
    for (is_reopened, is_compacted) in [(false, false), (true, false), (true, true)] {
        let ([a, b, c, _], disk) = (create_replacements(), MemoryFileSystem::new(0, false));
        let (original, mut log) = (create_payment(create_id(1), 9), open_log(&disk));
        [&a, &original].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
        let start_sequence = log.get_sequence();
        add_payment(&mut log, Origin::Endpoint, &c).unwrap();
        let payments = vec![AcknowledgedPayment { payment: b, acceptance: None }];
        log.add_acknowledged(Acknowledgment {
            payments,
            start_sequence,
            was_unlocked: true,
            ..Acknowledgment::default()
        })
        .unwrap();
        if is_compacted {
            disk.remove_file(&Path::new("/").join(FILE_NAME)).unwrap();
        }
        log.sync_records().unwrap();
        if is_reopened {
            log = open_log(&disk);
        }
        assert_eq!(list_ids(&log), [c.id].into());
        log.remove_settled(build_settlement(&log, &original)).unwrap();
        assert_eq!(list_ids(&log), [a.id].into());
    }
}

/// Bug 5909.
#[test]
fn child_of_a_void_replacement_stops_no_payment_until_that_replacement_is_acknowledged_again() {
    let [original, bump] = [1, 2].map(|version| create_payment(create_id(0), version));
    let (other, child) =
        (create_payment(create_id(1), 1), create_spend(&[bump.id, create_id(1)], 1));
    let disk = MemoryFileSystem::new(0, false);
    let mut log = open_log(&disk);
    for payment in [&original, &other, &bump, &child] {
        add_payment(&mut log, Origin::Endpoint, payment).unwrap();
    }
    log.index.mark_settlement(build_settlement(&log, &original));
    add_payment(&mut log, Origin::Endpoint, &original).unwrap();
    assert_eq!(list_ids(&log), [original.id, other.id].into());
    log.sync_records().unwrap();
    let mut log = open_log(&disk);
    assert_eq!(list_ids(&log), [original.id, other.id].into());
    add_payment(&mut log, Origin::Endpoint, &bump).unwrap();
    assert_eq!(list_ids(&log), [bump.id, child.id].into());
}

/// Bug 7501.
#[test]
fn commit_removes_payments_only_once_the_earlier_requests_have_ended() {
    let barrier = CommitBarrier::default();
    assert_eq!(barrier.limit_height(5), 5);
    let earlier_request = barrier.register_request();
    assert_eq!(barrier.limit_height(6), 5);
    let later_request = barrier.register_request();
    assert_eq!(barrier.limit_height(7), 5);
    drop(earlier_request);
    assert_eq!([7, 3].map(|height| barrier.limit_height(height)), [6, 3]);
    drop(later_request);
    assert_eq!(barrier.limit_height(8), 8);
}

/// Bug 7106. The acknowledged payment has a fee rate of 7.
#[test]
fn cheaper_direct_conflict_is_ordered_only_once_the_mempool_has_refused_the_replay() {
    let [acknowledged, direct] = [1, 2].map(|version| create_payment(create_id(0), version));
    for (fee_rate, state, is_catching_up, is_replacement) in [
        (8, ReplayState::Due, true, true),
        (7, ReplayState::Due, false, false),
        (7, ReplayState::Refused, true, false),
        (7, ReplayState::Refused, false, true),
        (7, ReplayState::Conflicted, true, true),
    ] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        add_payment(&mut log, Origin::Endpoint, &acknowledged).unwrap();
        log.index.set_states(vec![acknowledged.id], state);
        log.is_catching_up = is_catching_up;
        let lookup = Lookup { fee_rate: Some(fee_rate), ..build_lookup(u64::MAX) };
        observe_payments(&mut log, &[(&direct, lookup)], Source::Listing).unwrap();
        let expected = if is_replacement { direct.id } else { acknowledged.id };
        assert_eq!(list_ids(&log), [expected].into(), "{fee_rate} {state:?} {is_catching_up}");
        assert_eq!(log.is_unordered(&direct.id), !is_replacement);
    }
}

#[test]
fn package_is_ordered_like_its_transactions_and_only_its_accepted_ones_are_logged() {
    let [a, b, ..] = create_replacements();
    let child = create_payment(a.id, 1);
    let hexes = [&a, &child].map(|it| hex::encode(&it.bytes));
    let replacement = json!({ "method": "sendrawtransaction", "params": [hex::encode(&b.bytes)] });
    // Without a witness, the `wtxid` is the id.
    let reply = json!([{ "result": { "tx-results": {
        a.id.to_string(): { "txid": a.id.to_string() },
        child.id.to_string(): { "txid": child.id.to_string(), "error": "non-final" },
    } } }, { "result": null }]);
    for parameters in [json!([hexes, 0]), json!({ "package": hexes }), json!({ "args": [hexes] })] {
        let request = json!([{ "method": "submitpackage", "params": parameters }, replacement]);
        let calls = PaymentCalls::parse_request(request.to_string().as_bytes()).unwrap();
        assert_eq!((calls.list_parts(), calls.list_inputs().len()), (vec![0..1, 1..2], 4));
        assert!(calls.is_idempotent());
        let accepted = calls.parse_reply(reply.to_string().as_bytes()).unwrap();
        assert_eq!(accepted, [(a.id, Some(a.bytes.clone()))]);
    }
}

/// Bug 7503.
#[tokio::test]
async fn replacements_that_arrive_during_a_save_share_the_next() {
    let queue = mempool_file::SaveQueue::default();
    let (saved_ids, save_count) = (Mutex::new(BTreeSet::new()), Mutex::new(0));
    let purge = async |ids: Vec<Txid>| {
        if ids.iter().any(|id| !saved_ids.lock().contains(id)) {
            *save_count.lock() += 1;
            tokio::task::yield_now().await;
            saved_ids.lock().extend(ids);
        }
    };
    let requests = (0..12).map(|number| queue.purge_in_turn(vec![create_id(number)], &purge));
    futures_util::future::join_all(requests).await;
    assert_eq!((saved_ids.into_inner().len(), save_count.into_inner()), (12, 2));
}

#[test]
fn acknowledged_child_of_a_mined_original_outlives_a_reorg() {
    let [original, bump] = [1, 2].map(|version| create_payment(create_id(0), version));
    let (child, mut log) =
        (create_payment(original.id, 1), open_log(&MemoryFileSystem::new(0, false)));
    [&original, &bump].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    log.index.mark_settlement(build_settlement(&log, &original));
    add_payment(&mut log, Origin::Ancestor, &original).unwrap();
    add_payment(&mut log, Origin::Endpoint, &child).unwrap();
    log.index.reset_states(ReplayState::is_settled);
    assert!(!log.index.is_replaced(&child.id), "an earlier bump replaces the child");
    assert_eq!(list_ids(&log), [original.id, child.id].into());
}

#[test]
fn bump_that_is_logged_during_the_request_of_a_child_stays_later() {
    let [original, bump] = [1, 2].map(|version| create_payment(create_id(0), version));
    let (child, mut log) =
        (create_payment(original.id, 1), open_log(&MemoryFileSystem::new(0, false)));
    add_payment(&mut log, Origin::Endpoint, &original).unwrap();
    log.index.mark_settlement(build_settlement(&log, &original));
    let start_sequence = log.get_sequence();
    add_payment(&mut log, Origin::Endpoint, &bump).unwrap();
    log.add_acknowledged(Acknowledgment { start_sequence, ..build_acknowledgment(&[&child]) })
        .unwrap();
    log.index.reset_states(ReplayState::is_settled);
    assert_eq!(list_ids(&log), [bump.id].into());
}

/// Bug 8802.
#[test]
fn bump_may_cancel_no_other_acknowledged_payment() {
    let [original, bump, unlogged] = [1, 2, 3].map(|it| create_payment(create_id(0), it));
    let (child, mut log) =
        (create_payment(original.id, 1), open_log(&MemoryFileSystem::new(0, false)));
    let list_cancelled = |log: &PaymentLog| {
        let inputs = parse_inputs(&original.bytes);
        [
            &[original.id][..],
            &[bump.id, original.id],
            &[unlogged.id],
            &[unlogged.id, bump.id, original.id],
        ]
        .map(|ids| wallet::find_cancelled_by_bump(&log.index, ids, &inputs))
    };
    add_payment(&mut log, Origin::Listing, &original).unwrap();
    add_payment(&mut log, Origin::Endpoint, &bump).unwrap();
    assert_eq!(list_cancelled(&log), [Some(bump.id), None, Some(bump.id), None]);
    log.index.mark_settlement(build_settlement(&log, &original));
    add_payment(&mut log, Origin::Endpoint, &child).unwrap();
    log.index.reset_states(ReplayState::is_settled);
    assert_eq!(list_cancelled(&log), [Some(child.id); 4]);
}

/// Bug 8801.
#[test]
fn listed_ancestors_of_a_refused_payment_are_announced_beside_ordinary_peers() {
    let mut log = open_log(&MemoryFileSystem::new(0, false));
    let grandparent = create_payment(create_id(0), 1);
    let parent = create_payment(grandparent.id, 1);
    let child = create_payment(parent.id, 1);
    [&grandparent, &parent]
        .iter()
        .for_each(|it| add_payment(&mut log, Origin::Listing, it).unwrap());
    add_payment(&mut log, Origin::Endpoint, &child).unwrap();
    let listed_ids = [grandparent.id];
    let replay = start_replay(&mut log, &listed_ids);
    for id in [parent.id, child.id] {
        replay.record_refusal(&mut log, id, Refusal::Other, true);
    }
    log.read_clock = || read_unix_time() + Duration::from_secs(60);
    let mut ids = Vec::new();
    LogView(Arc::new(log.into())).correct_listing(&mut ids, true);
    assert_eq!(ids, listed_ids);
}

/// Bug 9102.
#[test]
fn child_of_a_payment_that_a_block_contradicts_reserves_no_coin() {
    let [deposit, conflict] = [1, 2].map(|version| create_payment(create_id(0), version));
    let (child, mut log) =
        (create_payment(deposit.id, 1), open_log(&MemoryFileSystem::new(0, false)));
    add_payment(&mut log, Origin::Ancestor, &deposit).unwrap();
    add_payment(&mut log, Origin::Endpoint, &child).unwrap();
    start_replay(&mut log, &[]).record_refusal(&mut log, child.id, Refusal::Other, true);
    assert_eq!(wallet::collect_waiting(&log.index), [child.id].into());
    log.index.mark_settlement(build_settlement(&log, &conflict));
    assert_eq!(wallet::collect_waiting(&log.index), [].into());
}

/// Bug 7502. The restored payment may be the second payment of a sender that has given up the other two.
#[test]
fn original_stays_replaced_if_its_replacement_loses_to_a_restored_payment() {
    let ([a, b, c, _], mut log) =
        (create_replacements(), open_log(&MemoryFileSystem::new(0, false)));
    [&a, &b].iter().for_each(|it| add_payment(&mut log, Origin::Endpoint, it).unwrap());
    let lookup = Lookup { is_in_stale_block: true, ..build_lookup(u64::MAX) };
    observe_payments(&mut log, &[(&c, lookup)], Source::Listing).unwrap();
    log.remove_settled(build_settlement(&log, &c)).unwrap();
    assert_eq!(list_ids(&log), [].into());
}
