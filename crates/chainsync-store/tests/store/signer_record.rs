//! The file with a signer's record.

use chainsync_core::{CommitState, SignerRecord, SourceTip, Work};
use chainsync_store::fs::memory::Tail;

use crate::fixtures::Disk;

#[test]
fn signer_record_survives_a_power_cut() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let (block, fork) = (chain.get_block(10), chain.get_block(7));
    for count in [1, 1001, 3, 0] {
        let signer = SignerRecord {
            source_tips: (0..count)
                .map(|id| (id, SourceTip { block, work: Work::from(id), fork }))
                .collect(),
            unsourced_work: (count > 1).then(|| Work::from(count)),
            quorum_height: (count == 3).then_some(12),
        };
        let state = CommitState { signer, ..chain.build_state(10, 1) };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}
