//! The marks of blocks that failed execution.

use chainsync_core::{BlockId, CommitState, SigningKey};
use chainsync_store::fs::memory::Tail;

use crate::fixtures::Disk;

#[test]
fn every_mark_survives_a_power_cut_beside_the_most_signatures() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = chain.get_block(10);
    let signature = SigningKey::from_secret(&[1; 32]).sign_block(chain.get_block(0).hash, block);
    // Shorter lists follow longer ones, as after `invalid-blocks clear`.
    for heights in [0..64, 0..65, 0..4096, 0..0, 100..101, 100..133, 100..200] {
        let state = CommitState {
            invalid_blocks: heights.map(|height| BlockId { height, ..block }).collect(),
            signatures: vec![signature; CommitState::MAX_SIGNATURES],
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state().invalid_blocks, state.invalid_blocks);
    }
}
