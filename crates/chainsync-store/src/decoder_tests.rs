//! Seeded fuzzing of the decoders behind their checksums, which random bytes alone never pass.

use chainsync_core::{BlockHash, BlockId, CommitState, SigningKey};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::body_index::{ENTRY_LENGTH, Entry};
use crate::checksum::write_checksum;
use crate::commit_record::CommitRecord;
use crate::{ALIGNMENT, ReadPlan};

const INPUT_COUNT: usize = 200_000;

#[test]
fn fuzzed_commit_records_are_rejected_or_consistent() {
    let mut rng = StdRng::seed_from_u64(1);
    let block = BlockId { height: 5, hash: BlockHash([3; 32]) };
    let invalid_blocks = vec![block; crate::commit_record::MAX_RECORDED_MARKS];
    let state = CommitState { invalid_blocks, ..CommitState::at_genesis(block) };
    let record = CommitRecord {
        header_work: chainsync_core::Work::from(77),
        header_hashes: Vec::new(),
        chain_file: None,
        genesis_hash: block.hash,
        sequence: 9,
        header_count: 6,
        segments: 1..4,
        state,
    };
    let encoded = record.encode();
    assert_eq!(CommitRecord::decode(&encoded), Some(record));
    let mut accepted_count = 0;
    for _ in 0..INPUT_COUNT {
        let mut copy = encoded.clone();
        for _ in 0..rng.random_range(1..5) {
            copy[rng.random_range(0..140)] = [0, 0xff, rng.random()][rng.random_range(0..3)];
        }
        assert!(copy == encoded || CommitRecord::decode(&copy).is_none());
        copy.truncate(rng.random_range(4..2 * copy.len()));
        write_checksum(0, &mut copy);
        if let Some(record) = CommitRecord::decode(&copy) {
            assert!(record.state.committed.height < record.header_count);
            assert_eq!(CommitRecord::decode(&record.encode()), Some(record));
            accepted_count += 1;
        }
    }
    assert!((1..INPUT_COUNT).contains(&accepted_count));
}

#[test]
fn signatures_displace_only_the_oldest_invalid_blocks() {
    let create_block = |height| BlockId { height, hash: BlockHash([3; 32]) };
    let signature =
        SigningKey::from_secret(&[1; 32]).sign_block(BlockHash([2; 32]), create_block(5));
    for (signature_count, kept_count) in [(1, 64), (9, 64), (CommitState::MAX_SIGNATURES, 40)] {
        let state = CommitState {
            invalid_blocks: (0..64).map(create_block).collect(),
            signatures: vec![signature; signature_count],
            ..CommitState::at_genesis(create_block(5))
        };
        let genesis_hash = BlockHash([2; 32]);
        let mut record = CommitRecord {
            genesis_hash,
            sequence: 9,
            header_count: 6,
            header_work: chainsync_core::Work::MAX,
            header_hashes: Vec::new(),
            chain_file: None,
            segments: 1..4,
            state,
        };
        let decoded = CommitRecord::decode(&record.encode());
        record.state.invalid_blocks.drain(..64 - kept_count);
        assert_eq!(decoded.as_ref(), Some(&record));
        let bound = chainsync_core::DeepFork { fork_height: 2, work: chainsync_core::Work::MAX };
        record.chain_file = Some(crate::chain_records::ChainFile { index: 1, checksum: 7, bound });
        record.header_hashes = vec![BlockHash([4; 32]); 6];
        let decoded = CommitRecord::decode(&record.encode()).unwrap();
        assert_eq!(decoded.chain_file, record.chain_file);
        assert!(record.header_hashes.starts_with(&decoded.header_hashes));
        assert_eq!(decoded.header_hashes.len() == 6, signature_count == 1);
    }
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
        let record = CommitRecord::decode(&bytes[..COPY_LENGTH]).unwrap();
        *bytes = CommitRecord { header_work: Work::ZERO, ..record }.encode().repeat(4);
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
