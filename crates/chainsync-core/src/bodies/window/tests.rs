use std::ops::RangeInclusive;
use std::sync::Arc;

use super::*;
use crate::pieces::{Assembly, PieceLayout};
use crate::{BlockId, Budget};

/// With its block count, such a body occupies exactly 1 MiB of the quota.
const LENGTH: usize = (1 << 20) - 1;

fn create_blocks(heights: RangeInclusive<u64>, length: Option<usize>) -> Vec<Block> {
    let create_id = |height| BlockId { height, ..BlockId::default() };
    heights.map(|height| Block { id: create_id(height), length, is_stored: false }).collect()
}

fn create_window(block_count: u64, length: Option<usize>, quota: u64) -> Window {
    let mut window = Window::new(0, quota, length.is_none().then_some(4_000_000));
    window.append(&create_blocks(1..=block_count, length));
    window
}

fn list_queued_heights(window: &mut Window, commit_limit: u64) -> Vec<u64> {
    window.update_limit(commit_limit);
    window.check_invariants().unwrap();
    let all = (f64::NEG_INFINITY, f64::INFINITY);
    (0..SIZE_CLASS_COUNT)
        .flat_map(|size_class| window.iter_size_class(size_class, all))
        .map(|slot| slot.run.first_height)
        .collect()
}

fn write_run(window: &mut Window, first_height: u64, length: usize) -> bool {
    window.complete(window.slots()[&first_height.into()].run, length)
}

#[test]
fn quota_is_counted_in_height_order_and_slides_with_the_executor() {
    let mut window = create_window(10, Some(LENGTH), 4 << 20);
    assert!(write_run(&mut window, 1, LENGTH) && write_run(&mut window, 4, LENGTH));
    assert_eq!(list_queued_heights(&mut window, 10), [2, 3]);
    assert_eq!(window.set_consumed_height(1), 1 << 20);
    assert_eq!(list_queued_heights(&mut window, 10), [2, 3, 5]);
}

#[test]
fn bodies_written_below_a_reorg_still_count_against_the_quota() {
    let mut window = create_window(10, Some(LENGTH), 4 << 20);
    assert!(write_run(&mut window, 2, LENGTH) && write_run(&mut window, 3, LENGTH));
    assert_eq!(window.truncate(3).len(), 7);
    window.append(&create_blocks(4..=10, Some(LENGTH)));
    assert_eq!(list_queued_heights(&mut window, 10), [1, 4]);
}

#[test]
fn pieces_that_have_arrived_still_count_against_the_quota() {
    let mut window = create_window(10, Some(LENGTH), 4 << 20);
    for height in 1..=4 {
        let reservation = Budget::new(LENGTH).try_reserve(LENGTH, 0).unwrap();
        let layout = PieceLayout::with_max_body_length(LENGTH);
        let assembly = Assembly::with_commitment(layout, Some(LENGTH), None, reservation);
        window.divide_slot(height.into(), &Arc::new(assembly), &[0..0, 3..4]);
    }
    for quota in [4 << 20, (5 << 20) - 1] {
        window.set_quota(quota);
        window.update_limit(10);
        assert_eq!(window.queue.max_height, 4);
        window.rebuild_queue();
    }
    window.update_limit(10);
    assert_eq!(window.queue.max_height, 4);
}

#[test]
fn blocks_above_the_commit_limit_wait_for_those_below_it() {
    let mut window = create_window(3, Some(LENGTH), u64::MAX);
    assert_eq!(list_queued_heights(&mut window, 1), [1]);
    write_run(&mut window, 1, LENGTH);
    assert_eq!(list_queued_heights(&mut window, 1), [2, 3]);
}

#[test]
fn unknown_lengths_are_requested_by_their_mean_and_kept_only_within_the_quota() {
    let mut window = create_window(2000, None, 13_000_000);
    assert!(write_run(&mut window, 1, 8192));
    assert_eq!(list_queued_heights(&mut window, 2000).len(), 1056);
    let results = [3, 4, 5].map(|height| write_run(&mut window, height, 4_000_000));
    assert_eq!(results, [true, true, false]);
    window.set_consumed_height(1);
    assert_eq!(list_queued_heights(&mut window, 1000), [2]);
    assert!(write_run(&mut window, 2, 4_000_000) && window.is_missing(5));
}

#[test]
fn run_of_unknown_lengths_is_formed_for_a_request_and_split_by_a_short_reply() {
    let mut window = create_window(10, None, u64::MAX);
    write_run(&mut window, 10, 30_000);
    window.update_limit(10);
    window.extend(1, 1024, |_| true);
    assert_eq!(list_queued_heights(&mut window, 10), [1, 9]);
    window.split(&create_blocks(1..=8, None), 5);
    assert_eq!(list_queued_heights(&mut window, 10), [1, 6, 7, 8, 9]);
}

#[test]
fn parts_of_a_split_run_keep_its_last_height() {
    let mut window = create_window(8, Some(250), u64::MAX);
    window.split(&create_blocks(1..=8, Some(250)), 4);
    window.split(&create_blocks(1..=4, Some(250)), 1);
    let slots = window.slots().values();
    let heights = Vec::from_iter(slots.map(|it| (it.run.last.height, it.unsplit_last_height)));
    assert_eq!(heights, [(1, 8), (4, 8), (8, 8)]);
}

#[test]
fn repair_becomes_the_head_when_the_executor_falls_below_it() {
    let mut window = Window::new(10, u64::MAX, None);
    window.insert_missing(&create_blocks(5..=5, Some(LENGTH)));
    assert_eq!(
        (list_queued_heights(&mut window, 10).len(), window.iter_background(0).count()),
        (0, 1)
    );
    window.set_consumed_height(4);
    assert_eq!(
        (list_queued_heights(&mut window, 10), window.iter_background(0).count()),
        (vec![5], 0)
    );
}

#[test]
fn short_bodies_left_below_long_ones_keep_their_own_length_and_leave_the_mean() {
    let mut window = create_window(100, None, u64::MAX);
    (2..=30).for_each(|height| assert!(write_run(&mut window, height, 200)));
    (40..=99).for_each(|height| assert!(write_run(&mut window, height, 1_000_000)));
    let lengths = [1, 100].map(|height| window.estimate_length(&window.slots()[&height.into()]));
    assert!(lengths[0] == 200.0 && lengths[1] > 800e3, "{lengths:?}");
    write_run(&mut window, 1, 200);
    assert_eq!(window.mean_length(), lengths[1]);
}

#[test]
fn bodies_of_unknown_length_above_a_missing_head_may_take_most_of_the_quota() {
    let mut window = create_window(1000, None, 300 << 20);
    (2..=150).for_each(|height| assert!(write_run(&mut window, height, 1 << 20)));
    assert_eq!(list_queued_heights(&mut window, 1000).last(), Some(&200));
}

#[test]
fn lower_half_of_the_bodies_between_a_short_and_a_long_one_counts_as_short() {
    let mut window = create_window(100, None, u64::MAX);
    assert!(write_run(&mut window, 10, 200) && write_run(&mut window, 90, 1_000_000));
    let lengths = [50, 51].map(|height| window.estimate_length(&window.slots()[&height.into()]));
    assert_eq!(lengths, [200.0, 500_100.0]);
}

#[test]
fn consumed_bodies_leave_a_small_quota_to_a_reorg_of_the_unconfirmed_blocks() {
    for tip_height in 10..140 {
        let mut window = create_window(tip_height, None, 100 * 4096);
        let fetch_bodies = |window: &mut Window, heights: RangeInclusive<u64>| {
            for height in heights {
                window.update_limit(u64::MAX);
                assert!(window.get_requestable_head().is_some(), "{height} after {tip_height}");
                assert!(write_run(window, height, 1000));
                window.set_consumed_height(height.saturating_sub(6).max(window.consumed_height()));
            }
        };
        fetch_bodies(&mut window, 1..=tip_height);
        window.truncate(tip_height - 2);
        window.append(&create_blocks(tip_height - 1..=tip_height + 1, None));
        fetch_bodies(&mut window, tip_height - 1..=tip_height + 1);
    }
}
