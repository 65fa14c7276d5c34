//! A signer's record and the chains of its sources, which may exceed the commit record's page.

use chainsync_core::{
    BlockSignature, ChainOrigin, ChainRecord, CommitState, PublicKey, SignedBranch, SignerRecord,
    Work,
};
use chainsync_store::fs::memory::{Fault, Tail};

use crate::fixtures::{Disk, TestChain, build_path};

fn create_source_records(chain: &TestChain, count: u32) -> Vec<ChainRecord> {
    let create_record = |id| ChainRecord {
        origin: ChainOrigin::Source(id / 2),
        ..ChainRecord::new(Work::from(id), Some(chain.get_block(10)), [chain.get_block(7)])
    };
    (0..count).map(create_record).collect()
}

#[test]
fn signer_record_survives_a_power_cut() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = chain.get_block(10);
    for count in [1, 1001, 3, 0] {
        let signer = SignerRecord {
            is_from_signer: count != 1,
            unsourced_work: (count > 1).then(|| Work::from(count)),
            quorum_height: (count == 3).then_some(12),
            signed_branches: (0..count % 7)
                .map(|index| SignedBranch {
                    signature: BlockSignature {
                        signer: PublicKey([1; 32]),
                        block,
                        signature: [2; 64],
                    },
                    headers: vec![3; 80 * index as usize].into(),
                })
                .collect(),
        };
        let state = CommitState {
            signer,
            chain_records: create_source_records(&chain, count),
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn signer_record_survives_a_corrupt_or_unreadable_page() {
    for (offset, is_unreadable) in [(0, false), (0, true), (8192, false), (8192, true)] {
        let (disk, chain) = Disk::with_chain(0, 10);
        let signer = SignerRecord { quorum_height: Some(12), ..SignerRecord::default() };
        let state = CommitState {
            signer,
            chain_records: create_source_records(&chain, 30),
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        let (file_system, path) = (&disk.file_system, &build_path("overflow.0"));
        match is_unreadable {
            true => file_system.make_page_unreadable(path, offset).unwrap(),
            false => file_system.corrupt_file(path, |bytes| bytes[offset] ^= 1).unwrap(),
        }
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn recovered_signer_record_is_whole_and_durable_after_a_fault_at_any_mutation() {
    for fault in [Fault::Halt, Fault::IoError, Fault::DiskFull] {
        for mutation_count in 0.. {
            let (disk, chain) = Disk::with_chain(0, 10);
            let [previous, attempted] = [9, 10].map(|height| CommitState {
                limit: chain.get_block(height),
                chain_records: create_source_records(&chain, 3 * height as u32),
                signer: SignerRecord { quorum_height: Some(height), ..SignerRecord::default() },
                ..chain.build_state(10, 1)
            });
            let store = disk.open();
            store.commit(&previous).unwrap();
            disk.file_system.schedule_fault(mutation_count, fault);
            let is_committed = store.commit(&attempted).is_ok();
            drop(store);
            disk.file_system.clear_faults();
            let recovered = disk.open().get_commit_state();
            assert!(recovered == attempted || (!is_committed && recovered == previous));
            disk.file_system.cut_power(Tail::Lost);
            assert_eq!(disk.open().get_commit_state(), recovered, "{fault:?} at {mutation_count}");
            if is_committed {
                break;
            }
        }
    }
}
