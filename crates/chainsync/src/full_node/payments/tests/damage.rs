//! Files that a disk has damaged, and a file of release 0.5.0.

use super::record::SEAL_LENGTH;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Damage {
    FlippedBit,
    Zeros,
    Garbage,
    Unreadable,
}

fn get_path() -> std::path::PathBuf {
    Path::new("/").join(FILE_NAME)
}

/// Page 0 is the first after the seal.
fn damage_page(disk: &MemoryFileSystem, page_index: isize, damage: Damage) {
    let offset = (SEAL_LENGTH as usize).strict_add_signed(page_index * PAGE_LENGTH as isize);
    let result = match damage {
        Damage::Unreadable => disk.make_page_unreadable(&get_path(), offset),
        _ => disk.corrupt_file(&get_path(), |bytes| {
            let page = &mut bytes[offset..][..PAGE_LENGTH];
            match damage {
                Damage::FlippedBit => page[40] ^= 1,
                Damage::Zeros => page.fill(0),
                _ => page.fill(b'P'),
            }
        }),
    };
    result.unwrap();
}

fn read_states(log: &mut PaymentLog) -> Vec<(Option<Payment>, bool)> {
    let ids = Vec::from_iter(log.index.entries().keys().copied());
    ids.iter().map(|id| (log.read_payment(*id).unwrap(), log.index.is_replaced(id))).collect()
}

/// Writes A, B and C to pages 0, 2 and 4, each followed by its copy, and then further payments that
/// fill several pages.
fn create_file() -> (MemoryFileSystem, PaymentLog) {
    let (disk, [a, b, c, _]) = (MemoryFileSystem::new(0, false), create_replacements());
    let mut log = open_log(&disk);
    for payment in [a, b, c] {
        add_payment(&mut log, Origin::Endpoint, &payment).unwrap();
        log.sync_records().unwrap();
    }
    for number in 10..60 {
        add_payment(&mut log, Origin::Endpoint, &create_payment(create_id(number), 1)).unwrap();
    }
    log.remove_payments(&[create_payment(create_id(10), 1).id]).unwrap();
    log.sync_records().unwrap();
    let file = disk.open_file(&get_path(), OpenMode::Write, false).unwrap();
    file.set_length(SEAL_LENGTH + 20 * PAGE_LENGTH as u64).and_then(|()| file.sync_data()).unwrap();
    (disk, log)
}

#[test]
fn no_single_page_loses_a_record_and_a_repair_restores_both_copies() {
    let expected = read_states(&mut create_file().1);
    for damage in [Damage::FlippedBit, Damage::Zeros, Damage::Garbage, Damage::Unreadable] {
        for (page_index, is_restarted) in (-2..14).flat_map(|it| [(it, false), (it, true)]) {
            let (disk, mut log) = create_file();
            damage_page(&disk, page_index, damage);
            if is_restarted {
                log = open_log(&disk);
            }
            assert_eq!(read_states(&mut log), expected, "{damage:?} in page {page_index}");
            log.maintain_file().unwrap();
            if is_restarted {
                disk.make_pages_readable();
                damage_page(&disk, page_index % 4, Damage::Zeros);
            }
            let mut log = open_log(&disk);
            assert_eq!(read_states(&mut log), expected, "{damage:?} in page {page_index}");
            assert!(!log.has_lost_records);
        }
    }
}

#[test]
fn loss_of_both_copies_is_reported_and_revives_no_replaced_payment() {
    let [a, b, c, _] = create_replacements();
    for damage in [Damage::FlippedBit, Damage::Zeros, Damage::Garbage] {
        for (is_restarted, held) in [(true, &a), (false, &b)] {
            let (disk, mut log) = create_file();
            [2, 3].into_iter().for_each(|page_index| damage_page(&disk, page_index, damage));
            if is_restarted {
                log = open_log(&disk);
            }
            read_states(&mut log);
            assert!(log.has_lost_records);
            log.maintain_file().unwrap();
            let mut log = open_log(&disk);
            let ids = list_ids(&log);
            assert!(ids.len() == 50 && ids.contains(&c.id) && !ids.contains(&a.id), "{damage:?}");
            // C has replaced B, so that needs no report.
            let (count, reason) = RefusalTexts::default().describe_waiting(&log.index);
            assert_eq!(count, usize::from(is_restarted));
            assert!(reason.is_none_or(|it| it.starts_with(&format!("{} is held", held.id))));
            add_payment(&mut log, Origin::Endpoint, held).unwrap();
            assert_eq!(log.read_payment(held.id).unwrap().as_ref(), Some(held));
            assert!(list_ids(&log).contains(&held.id));
        }
    }
}

/// Returns a log that has lost both copies of A. `is_committed` says that a block has settled C.
fn lose_original(is_committed: bool) -> (MemoryFileSystem, PaymentLog) {
    let (disk, mut log) = create_file();
    if is_committed {
        log.remove_settled(build_settlement(&log, &create_replacements()[2])).unwrap();
        log.sync_records().unwrap();
    }
    [0, 1].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Zeros));
    let mut log = open_log(&disk);
    assert!(log.has_lost_records);
    log.maintain_file().unwrap();
    (disk, log)
}

#[test]
fn wallet_does_not_revive_a_replaced_payment_whose_record_is_lost() {
    let a = &create_replacements()[0];
    for (is_committed, is_restarted) in [(false, false), (true, false), (true, true)] {
        let (disk, mut log) = lose_original(is_committed);
        if is_restarted {
            log = open_log(&disk);
        }
        add_payment(&mut log, Origin::Listing, a).unwrap();
        log.sync_records().unwrap();
        let mut log = open_log(&disk);
        assert!(log.index.is_replaced(&a.id), "{is_committed} {is_restarted}");
        let waiting_count = RefusalTexts::default().describe_waiting(&log.index).0;
        assert_eq!(waiting_count, usize::from(!is_committed));
        add_payment(&mut log, Origin::Endpoint, a).unwrap();
        assert!(list_ids(&log).contains(&a.id));
        assert_eq!(log.read_payment(a.id).unwrap().as_ref(), Some(a));
    }
}

#[test]
fn loss_of_a_record_holds_each_new_payment_that_is_neither_acknowledged_nor_mined() {
    let (payment, (_, mut log)) = (create_payment(create_id(100), 1), lose_original(false));
    for origin in [Origin::Listing, Origin::Ancestor, Origin::Endpoint] {
        add_payment(&mut log, origin, &payment).unwrap();
        assert_eq!(log.index.is_replaced(&payment.id), origin == Origin::Listing);
        log.remove_payments(&[payment.id]).unwrap();
    }
}

/// Bug 5507. No intact record names A.
#[test]
fn lost_replaced_payment_stays_replaced_if_its_wallet_is_loaded_after_a_further_restart() {
    let (a, disk) = (&create_replacements()[0], lose_original(false).0);
    disk.cut_power(Tail::Lost);
    let mut log = open_log(&disk);
    log.maintain_file().unwrap();
    add_payment(&mut log, Origin::Listing, a).unwrap();
    assert!(log.index.is_replaced(&a.id));
    disk.remove_file(&Path::new("/").join(log::LOSS_FILE_NAME)).unwrap();
    log.maintain_file().unwrap();
    let payment = create_payment(create_id(100), 1);
    add_payment(&mut log, Origin::Listing, &payment).unwrap();
    assert!(log.index.is_replaced(&a.id) && !log.index.is_replaced(&payment.id));
    assert!(!log.has_lost_records && !open_log(&disk).has_lost_records);
}

#[test]
fn loss_of_a_record_outlives_a_power_cut_at_any_mutation_of_the_repair() {
    for mutation_count in 0.. {
        let (disk, _) = create_file();
        [0, 1].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Zeros));
        let mut log = open_log(&disk);
        disk.schedule_fault(mutation_count, Fault::Halt);
        if log.maintain_file().is_ok() && disk.has_scheduled_fault() {
            break;
        }
        disk.cut_power(Tail::Lost);
        assert!(open_log(&disk).has_lost_records, "{mutation_count}");
    }
}

#[test]
fn corrupt_record_of_release_0_5_0_is_reported_and_holds_only_earlier_payments() {
    let [a, b, c, _] = create_replacements();
    for (alignment, damage) in [
        (1, None),
        (1, Some(Damage::FlippedBit)),
        (PAGE_LENGTH, None),
        (PAGE_LENGTH, Some(Damage::FlippedBit)),
        (PAGE_LENGTH, Some(Damage::Zeros)),
    ] {
        let (disk, mut bytes) = (MemoryFileSystem::new(0, false), Vec::new());
        for payment in [&a, &b, &c] {
            let record =
                Record { is_acknowledged: true, is_replacement: true, ..Record::default() };
            let mut encoded =
                Record { payment: Some(payment.clone()), ..record }.encode(bytes.len() as u64);
            match damage.filter(|_| payment == &b) {
                Some(Damage::Zeros) => encoded.fill(0),
                Some(_) => encoded[40] ^= 1,
                None => {}
            }
            bytes.extend(encoded);
            bytes.resize(bytes.len().next_multiple_of(alignment), 0);
        }
        let file = disk.open_file(&get_path(), OpenMode::Create, false).unwrap();
        for has_corrupt_tail in [true, false] {
            file.write_at(0, &[&bytes[..], &[has_corrupt_tail.into()]].concat()).unwrap();
            let recovery = recovery::read_records(&*file, |_| io::Result::Ok(())).unwrap();
            assert_eq!(recovery.has_corrupt_tail, has_corrupt_tail);
        }
        let mut log = open_log(&disk);
        assert_eq!(log.has_lost_records, damage.is_some(), "{alignment} {damage:?}");
        log.maintain_file().unwrap();
        let log = open_log(&disk);
        assert_eq!((list_ids(&log), log.index.is_replaced(&a.id)), ([c.id].into(), true));
    }
}

#[test]
fn gap_in_the_last_write_counts_as_a_loss_only_if_that_was_synced() {
    for is_sealed in [false, true] {
        let (disk, mut log) = create_file();
        if is_sealed {
            log.maintain_file().unwrap();
        }
        [6, 9].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Zeros));
        let mut log = open_log(&disk);
        assert_eq!(log.has_lost_records, is_sealed);
        log.maintain_file().unwrap();
        assert_eq!(list_ids(&open_log(&disk)).contains(&create_replacements()[2].id), !is_sealed);
    }
}

/// Returns whether the log reports the loss of all but A, and whether it sends A.
fn lose_file_end(is_sealed: bool, is_truncated: bool) -> (bool, bool) {
    let (disk, mut log) = create_file();
    if is_sealed {
        log.maintain_file().unwrap();
    }
    let length = SEAL_LENGTH as usize + 2 * PAGE_LENGTH;
    let lose_end = |bytes: &mut Vec<u8>| match is_truncated {
        true => bytes.truncate(length),
        false => bytes[length..].fill(0),
    };
    disk.corrupt_file(&get_path(), lose_end).unwrap();
    open_log(&disk).maintain_file().unwrap();
    let log = open_log(&disk);
    (log.has_lost_records, list_ids(&log).contains(&create_replacements()[0].id))
}

/// Bug 2294.
#[test]
fn loss_of_the_end_of_the_file_is_reported_and_revives_no_replaced_payment() {
    assert_eq!([false, true].map(|it| lose_file_end(true, it)), [(true, false); 2]);
}

/// A power cut before the syncs would have left the same bytes.
#[test]
#[should_panic(expected = "bug 2294")]
fn loss_of_the_records_after_the_last_poll_is_reported() {
    assert!(lose_file_end(false, true).0, "bug 2294: the loss is not reported");
}

#[test]
fn loss_of_the_seal_loses_no_record() {
    let (disk, mut log) = create_file();
    log.maintain_file().unwrap();
    [-2, -1].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Garbage));
    let mut reopened = open_log(&disk);
    assert_eq!(
        (reopened.has_lost_records, read_states(&mut reopened)),
        (false, read_states(&mut log))
    );
}

/// Before the seal, the first record started the file.
#[test]
fn file_without_room_for_a_seal_keeps_its_records_and_gets_one() {
    let (disk, [a, ..]) = (MemoryFileSystem::new(0, false), create_replacements());
    let record =
        Record { payment: Some(a.clone()), link: Some(Link::default()), ..Record::default() };
    let file = disk.open_file(&get_path(), OpenMode::Create, false).unwrap();
    file.write_at(0, &record::encode_group(&record.encode(0))).unwrap();
    open_log(&disk).close_file();
    open_log(&disk).maintain_file().unwrap();
    assert_eq!(read_states(&mut open_log(&disk)), [(Some(a), false)]);
    [0, 1].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Zeros));
    assert!(open_log(&disk).has_lost_records);
}

#[test]
fn failed_reads_of_both_copies_change_nothing() {
    for page_indices in [2..4, 6..20, 0..20] {
        let (disk, mut log) = create_file();
        let expected = read_states(&mut log);
        page_indices.for_each(|page_index| damage_page(&disk, page_index, Damage::Unreadable));
        let ids = Vec::from_iter(log.index.entries().keys().copied());
        assert!(ids.into_iter().any(|id| log.read_payment(id).is_err()));
        assert!(log.maintain_file().is_err());
        assert!(open_with_budget(&disk, &Budget::new(usize::MAX)).is_err());
        disk.make_pages_readable();
        assert_eq!(
            [read_states(&mut log), read_states(&mut open_log(&disk))],
            [expected.clone(), expected]
        );
    }
}

/// `release_0.5.0.wal` is the file of a sidecar of that release beside `litecoind`, without its
/// trailing zeros. `release_0.5.0.json` has the ids that this sidecar replayed, and the others.
#[test]
fn file_of_release_0_5_0_opens_with_the_same_states_and_gets_copies() {
    let states: HashMap<String, Vec<String>> =
        serde_json::from_str(include_str!("release_0.5.0.json")).unwrap();
    let [current_ids, replaced_ids] = ["current", "replaced"]
        .map(|name| BTreeSet::from_iter(states[name].iter().map(|id| id.parse::<Txid>().unwrap())));
    let disk = MemoryFileSystem::new(0, false);
    let file = disk.open_file(&get_path(), OpenMode::Create, false).unwrap();
    file.write_at(0, include_bytes!("release_0.5.0.wal")).unwrap();
    let expected = read_states(&mut open_log(&disk));
    assert!(expected.iter().all(|it| it.0.is_some()));
    for _ in 0..2 {
        let mut log = open_log(&disk);
        assert_eq!(list_ids(&log), current_ids);
        assert_eq!(BTreeSet::from_iter(log.index.list_replaced()), replaced_ids);
        assert_eq!(read_states(&mut log), expected);
        log.maintain_file().unwrap();
        damage_page(&disk, 0, Damage::Zeros);
    }
}

#[test]
fn conflicts_that_release_0_5_0_has_left_unordered_are_ordered_once() {
    let [original, direct] = [1, 2].map(|version| create_payment(create_id(0), version));
    for (accepted_unix_seconds, expected) in [(ACCEPTED_UNIX_SECONDS, &direct), (0, &original)] {
        let mut log = open_log(&MemoryFileSystem::new(0, false));
        add_payment(&mut log, Origin::Endpoint, &original).unwrap();
        log.append_record(Record { payment: Some(direct.clone()), ..Record::default() }).unwrap();
        for lookup in [accepted_unix_seconds, u64::MAX].map(build_lookup) {
            observe_payments(&mut log, &[(&direct, lookup)], Source::Listing).unwrap();
            assert_eq!(list_ids(&log), [expected.id].into());
        }
    }
}

#[test]
fn closed_log_does_not_change_the_file_of_its_successor() {
    let (disk, mut old_log) = create_file();
    old_log.close_file();
    let [payment, other] = [100, 101].map(|number| create_payment(create_id(number), 1));
    let mut log = open_log(&disk);
    add_payment(&mut log, Origin::Endpoint, &payment).unwrap();
    log.sync_records().unwrap();
    add_payment(&mut old_log, Origin::Listing, &other).unwrap();
    assert!(old_log.sync_records().is_err() && old_log.read_payment(other.id).is_err());
    // An empty log is rewritten.
    old_log.remove_payments(&Vec::from_iter(old_log.index.entries().keys().copied())).unwrap();
    assert!(old_log.maintain_file().is_err());
    assert_eq!(read_states(&mut open_log(&disk)), read_states(&mut log));
}

/// Bug 9352.
#[test]
fn child_of_a_mined_payment_whose_record_is_lost_is_not_acknowledged() {
    let c = &create_replacements()[2];
    let child = create_payment(c.id, 1);
    for is_rewritten in [false, true] {
        let (disk, mut log) = create_file();
        [4, 5].into_iter().for_each(|page_index| damage_page(&disk, page_index, Damage::Zeros));
        assert_eq!(log.read_payment(c.id).unwrap(), None);
        if is_rewritten {
            log.maintain_file().unwrap();
        }
        log.index.mark_settlement(build_settlement(&log, c));
        assert_eq!(log.add_acknowledged(build_acknowledgment(&[&child])).unwrap(), [child.id]);
        assert!(log.index.entries()[&c.id].is_held);
    }
}
