//! What a start accepts of the spools of an earlier process.

use super::*;

const TIP_HEIGHT: u64 = 9000;

/// What may differ for the next process.
struct Start {
    anchor: Anchor,
    state: CommitState,
    unix_seconds: u64,
}

/// Returns a tree that has spooled `headers` and is far from its anchor.
fn create_spooling_tree(headers: &Headers) -> Tree<Logs> {
    let mut tree = create_tree(u64::MAX);
    tree.anchor.min_chain_work = Work::from(2 * TIP_HEIGHT);
    tree.add_chain(1, headers, LATE_TIME);
    tree.select_chain(LATE_TIME);
    tree
}

fn restart_tree(tree: Tree<Logs>, change: impl FnOnce(&mut Start)) -> Tree<Logs> {
    let (state, main_tip) = (CommitState::at_genesis(tree.get_genesis().id), tree.get_main_tip());
    let mut start = Start { anchor: tree.anchor, state, unix_seconds: LATE_TIME };
    change(&mut start);
    let config = Config::new(start.anchor, Vec::new());
    let mut tree = Tree::new(tree.chain, tree.storage, &config, main_tip, &start.state);
    tree.restore_spools(start.state.records_epoch, start.unix_seconds).unwrap();
    tree.check_invariants().unwrap();
    tree
}

#[test]
fn chains_of_several_spools_are_restored_and_extended() {
    let headers = Headers::new(TIP_HEIGHT);
    let fork = headers.create_fork(5000, 5001..=2 * TIP_HEIGHT + 1, 1);
    let mut tree = create_spooling_tree(&headers);
    tree.add_headers(2, &fork, 0..8000, LATE_TIME);
    tree.select_chain(LATE_TIME);
    let mut tree = restart_tree(tree, |_| {});
    assert_eq!(tree.add_chain(1, &headers, LATE_TIME), 0);
    assert_eq!(tree.add_chain(2, &fork, LATE_TIME), 2 * TIP_HEIGHT + 1 - 8000);
    assert_eq!(tree.select_chain(LATE_TIME), fork.get_id(2 * TIP_HEIGHT + 1));
}

#[test]
fn interrupted_copy_to_the_main_log_continues() {
    let headers = Headers::new(TIP_HEIGHT);
    let mut tree = create_spooling_tree(&headers);
    tree.anchor.min_chain_work = Work::from(6);
    assert_eq!(tree.advance_fork_choice(0).unwrap(), Selection::Incomplete);
    let mut tree = restart_tree(tree, |_| {});
    assert_eq!(tree.select_chain(LATE_TIME), headers.get_id(TIP_HEIGHT));
    assert!((1..=TIP_HEIGHT).all(|height| tree.is_on_main(headers.get_id(height)).unwrap()));
}

#[test]
fn start_repeats_each_check_whose_input_has_changed() {
    let headers = Headers::new(TIP_HEIGHT);
    let find_height = |change: &dyn Fn(&mut Start)| {
        restart_tree(create_spooling_tree(&headers), change).find_front().id.height
    };
    let (block, other_hash) = (headers.get_id(3000), headers.get_id(1).hash);
    assert_eq!(find_height(&|_| {}), TIP_HEIGHT);
    assert_eq!(find_height(&|it| _ = it.anchor.checkpoints.insert(3000, block.hash)), TIP_HEIGHT);
    assert_eq!(find_height(&|it| _ = it.anchor.checkpoints.insert(3000, other_hash)), 2999);
    assert_eq!(find_height(&|it| it.state.invalid_blocks.push(block)), 0);
    assert_eq!(find_height(&|it| it.unix_seconds = 3000), 0);
    assert_eq!(find_height(&|it| it.state.records_epoch += 1), 0);
}

#[test]
fn headers_ahead_of_the_clock_are_not_saved() {
    let headers = Headers::new(5000).create_fork(5000, [2 * LATE_TIME; 10], 0);
    let tree = restart_tree(create_spooling_tree(&headers), |_| {});
    assert_eq!(tree.find_front().id, headers.get_id(5000));
}

#[test]
fn spool_whose_last_record_is_another_header_is_deleted() {
    let mut tree = create_spooling_tree(&Headers::new(TIP_HEIGHT));
    tree.storage.saved_spools[0].tip.hash.0[0] ^= 1;
    let tree = restart_tree(tree, |_| {});
    assert_eq!((tree.find_front().id.height, tree.storage.bytes[&LogId(1)].len()), (0, 0));
}
