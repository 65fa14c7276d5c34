//! Seeded fuzzing of the decoders behind their checksums, which random bytes alone never pass.

use chainsync_core::{BlockHash, BlockId, CommitState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::body_index::{ENTRY_LENGTH, Entry};
use crate::checksum::write_checksum;
use crate::commit_record::CommitRecord;
use crate::{ALIGNMENT, ReadPlan};

const INPUT_COUNT: usize = 200_000;

fn decode_record(copy: &[u8]) -> Option<CommitRecord> {
    CommitRecord::decode(copy).map(|(record, _)| record)
}

#[test]
fn fuzzed_commit_records_are_rejected_or_consistent() {
    let mut rng = StdRng::seed_from_u64(1);
    let block = BlockId { height: 5, hash: BlockHash([3; 32]) };
    let invalid_blocks = vec![block; 4];
    let state = CommitState { invalid_blocks, ..CommitState::at_genesis(block) };
    let record = CommitRecord {
        header_work: chainsync_core::Work::from(77),
        header_hashes: Vec::new(),
        overflow_file: None,
        genesis_hash: block.hash,
        sequence: 9,
        header_count: 6,
        segments: 1..4,
        state,
    };
    let encoded = record.encode().unwrap();
    assert_eq!(decode_record(&encoded), Some(record));
    let mut accepted_count = 0;
    for _ in 0..INPUT_COUNT {
        let mut copy = encoded.clone();
        for _ in 0..rng.random_range(1..5) {
            copy[rng.random_range(0..600)] = [0, 0xff, rng.random()][rng.random_range(0..3)];
        }
        assert!(copy == encoded || decode_record(&copy).is_none());
        copy.truncate(rng.random_range(4..2 * copy.len()));
        write_checksum(0, &mut copy);
        if let Some(record) = decode_record(&copy) {
            assert!(record.state.committed.height < record.header_count);
            assert_eq!(decode_record(&record.encode().unwrap()), Some(record));
            accepted_count += 1;
        }
    }
    assert!((1..INPUT_COUNT).contains(&accepted_count));
}

#[test]
fn fuzzed_index_entries_round_trip_and_give_valid_plans() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..INPUT_COUNT / 4 {
        let entries = [(); 4].map(|()| {
            let height = rng.random_range(0..1 << 32);
            assert_eq!(Entry::decode(height, &[0; ENTRY_LENGTH]), None);
            let mut bytes =
                [(); ENTRY_LENGTH].map(|()| if rng.random_bool(0.2) { rng.random() } else { 0 });
            write_checksum(height, &mut bytes);
            assert_eq!(Entry::decode(height + 1, &bytes), None);
            Entry::decode(height, &bytes).inspect(|entry| assert_eq!(entry.encode(height), bytes))
        });
        let locations = entries.iter().flatten().map(|entry| entry.location);
        let plan = ReadPlan::new(locations.clone(), 1 << rng.random_range(0..34));
        assert!(plan.get_buffer_length().is_multiple_of(ALIGNMENT));
        for (range, location) in plan.get_body_ranges().iter().zip(locations) {
            assert!(
                range.len() == location.length as usize && range.end <= plan.get_buffer_length()
            );
        }
    }
}

#[test]
#[should_panic(expected = "bug 445: a record of 0.3.0 keeps an unreadable header")]
fn unreadable_last_header_is_removed_under_a_record_without_work() {
    use chainsync_core::{LogId, Storage, Work};

    use crate::commit_record::COPY_LENGTH;
    use crate::{Genesis, Options, Store};

    let (file_system, path) =
        (crate::fs::memory::MemoryFileSystem::new(1, true), std::path::Path::new("/data"));
    let options = Options {
        file_system: std::sync::Arc::new(file_system.clone()),
        background_maintenance: false,
        ..Options::default()
    };
    let genesis = Genesis {
        hash: BlockHash([1; 32]),
        work: Work::from(1),
        header: vec![0; 80],
        parent_offset: None,
    };
    let open_store = || Store::open(path, &genesis, &options).unwrap().0;
    let mut store = open_store();
    (0..50).for_each(|_| store.append_headers(LogId::MAIN, &genesis.to_records()).unwrap());
    store.flush().unwrap();
    drop(store);
    let remove_work = |bytes: &mut Vec<u8>| {
        let record = decode_record(&bytes[..COPY_LENGTH]).unwrap();
        *bytes = CommitRecord { header_work: Work::ZERO, ..record }.encode().unwrap().repeat(4);
    };
    file_system.corrupt_file(&path.join("commit"), remove_work).unwrap();
    file_system.make_page_unreadable(&path.join("headers"), ALIGNMENT).unwrap();
    let mut store = open_store();
    assert!(store.read_main_headers(50, 1).is_err());
    assert!(store.truncate_headers(LogId::MAIN, 20).is_err());
    drop(store);
    assert!(
        open_store().get_header_count() == 20,
        "bug 445: a record of 0.3.0 keeps an unreadable header"
    );
}
