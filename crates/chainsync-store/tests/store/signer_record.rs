//! The file with a signer's record.

use chainsync_core::{
    BlockSignature, CommitState, PublicKey, SignedBranch, SignerRecord, SourceTip, Work,
};
use chainsync_store::fs::memory::{Fault, Tail};

use crate::fixtures::{Disk, build_path};

#[test]
fn signer_record_survives_a_power_cut() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let (block, fork) = (chain.get_block(10), chain.get_block(7));
    for count in [1, 1001, 3, 0] {
        let signer = SignerRecord {
            is_from_signer: count != 1,
            source_tips: (0..count)
                .map(|id| (id / 2, SourceTip { block, work: Work::from(id), fork }))
                .collect(),
            unsourced_work: (count > 1).then(|| Work::from(count)),
            quorum_height: (count == 3).then_some(12),
            source_fork_work: (count == 3).then(|| Work::from(99)),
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
        let state = CommitState { signer, ..chain.build_state(10, 1) };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn signer_record_survives_a_corrupt_or_unreadable_page() {
    for (offset, is_unreadable) in [(0, false), (0, true), (4096, false), (4096, true)] {
        let (disk, chain) = Disk::with_chain(0, 10);
        let signer = SignerRecord { quorum_height: Some(12), ..SignerRecord::default() };
        let state = CommitState { signer, ..chain.build_state(10, 1) };
        disk.open().commit(&state).unwrap();
        let (file_system, path) = (&disk.file_system, &build_path("signer"));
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
            let partial = CommitState { signer: attempted.signer.clone(), ..previous.clone() };
            assert!(
                recovered == attempted
                    || (!is_committed && [previous, partial].contains(&recovered))
            );
            disk.file_system.cut_power(Tail::Lost);
            assert_eq!(disk.open().get_commit_state(), recovered, "{fault:?} at {mutation_count}");
            if is_committed {
                break;
            }
        }
    }
}
