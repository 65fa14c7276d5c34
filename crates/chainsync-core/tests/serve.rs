//! Request resolution, for references with heights (native) and without (Bitcoin).

use chainsync_core::serve::{
    is_valid_run_length, resolve_bodies, resolve_headers, resolve_skeleton,
};
use chainsync_core::wire::{BlockReference, MAX_RUN_BYTES, Message};
use chainsync_core::{BlockHash, RequestId};

const TIP: u64 = 5000;
const ID: RequestId = RequestId(9);

fn derive_hash(height: u64) -> BlockHash {
    let mut hash = [1; 32];
    hash[..8].copy_from_slice(&height.to_le_bytes());
    BlockHash(hash)
}

fn build_chain() -> Vec<BlockHash> {
    (0..=TIP).map(derive_hash).collect()
}

fn build_locator(heights: &[u64], has_heights: bool) -> Vec<BlockReference> {
    let build_reference = |height: &u64| BlockReference {
        hash: derive_hash(*height),
        height: has_heights.then_some(*height),
    };
    heights.iter().map(build_reference).collect()
}

#[test]
fn headers_follow_the_first_match_up_to_the_stop_count_or_tip() {
    let chain = build_chain();
    for has_heights in [true, false] {
        let resolve_heights = |heights: &[u64], stop: Option<u64>, max_count| {
            let locator = build_locator(heights, has_heights);
            resolve_headers(&chain[..], &locator, stop.map(derive_hash), max_count)
        };
        assert_eq!(resolve_heights(&[u64::MAX, 6000, 100, 0], None, 50), 101..151);
        assert_eq!(resolve_heights(&[0], None, u32::MAX), 1..2001);
        assert_eq!(resolve_heights(&[4990], None, 2000), 4991..5001);
        assert_eq!(resolve_heights(&[100], Some(120), 2000), 101..121);
        for ignored_stop in [50, 100, 151, 9000] {
            assert_eq!(resolve_heights(&[100], Some(ignored_stop), 50), 101..151);
        }
        assert!(resolve_heights(&[TIP], None, 2000).is_empty());
        assert!(resolve_heights(&[100], None, 0).is_empty());
        assert_eq!(resolve_heights(&[], Some(70), 2000), 70..71);
        assert!(resolve_heights(&[], Some(9000), 2000).is_empty());
        assert_eq!(resolve_heights(&[9000], None, 10), if has_heights { 0..0 } else { 1..11 });
    }
}

#[test]
fn reference_with_a_wrong_height_does_not_match() {
    let reference = BlockReference { hash: derive_hash(7), height: Some(8) };
    assert!(resolve_headers(&build_chain()[..], &[reference], None, 10).is_empty());
    assert_eq!(resolve_bodies(&build_chain()[..], reference, 1), None);
}

#[test]
fn skeleton_has_the_multiples_of_the_stride_above_the_match() {
    let chain = build_chain();
    let resolve_reply =
        |height, stride| resolve_skeleton(&chain[..], ID, &build_locator(&[height], true), stride);
    let build_reply = |base_height, heights: Vec<u64>| Message::Skeleton {
        id: ID,
        base_height,
        hashes: heights.into_iter().map(derive_hash).collect(),
    };
    assert_eq!(resolve_reply(3000, 1000), build_reply(3000, vec![4000, 5000]));
    assert_eq!(resolve_reply(1999, 2000), build_reply(1999, vec![2000, 4000]));
    assert_eq!(resolve_reply(0, 1), build_reply(0, (1..=512).collect()));
    assert_eq!(resolve_reply(10, u32::MAX), build_reply(10, vec![]));
    assert_eq!(resolve_reply(9000, 10), Message::NotFound(ID));
    assert_eq!(resolve_reply(10, 0), Message::NotFound(ID));
}

#[test]
fn body_run_is_on_the_chain_above_genesis_and_bounded() {
    let chain = build_chain();
    for has_heights in [true, false] {
        let resolve_run = |height, count| {
            resolve_bodies(&chain[..], build_locator(&[height], has_heights)[0], count)
        };
        assert_eq!(resolve_run(10, 10), Some(1..=10));
        assert_eq!(resolve_run(TIP, 1024), Some(3977..=TIP));
        for (height, count) in [(10, 11), (0, 1), (10, 0), (TIP, 1025), (TIP + 1, 1), (u64::MAX, 1)]
        {
            assert_eq!(resolve_run(height, count), None, "height {height}, count {count}");
        }
    }
    assert!(is_valid_run_length(1, 10 * MAX_RUN_BYTES) && is_valid_run_length(2, MAX_RUN_BYTES));
    assert!(!is_valid_run_length(2, MAX_RUN_BYTES + 1));
}
