mod saved_spools;

use std::cell::Cell;

use super::*;
use crate::test_chain::{GENESIS, HEADER_LENGTH, TestChain, encode_header};
use crate::{Budget, ChainRecord, CommitState, Config, HeaderBatch};

const CHAIN: TestChain = TestChain::AnyTimestamps;
const RECORD_LENGTH: usize = HeaderRecords::PREFIX_LENGTH + HEADER_LENGTH;
/// No header of a test is ahead of this time.
const LATE_TIME: u64 = 1_000_000;

#[derive(Debug, Default)]
struct Logs {
    bytes: BTreeMap<LogId, Vec<u8>>,
    read_count: Cell<u64>,
    saved_spools: Vec<crate::SavedSpool>,
}

impl Storage for Logs {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<()> {
        self.bytes.entry(log).or_default().extend(records.as_bytes());
        Ok(())
    }

    fn read_headers(&self, log: LogId, first_index: u64, count: usize) -> Result<HeaderRecords> {
        self.read_count.set(self.read_count.get() + 1);
        let bytes = &self.bytes[&log][first_index as usize * RECORD_LENGTH..];
        Ok(HeaderRecords::from_bytes(HEADER_LENGTH, bytes[..count * RECORD_LENGTH].to_vec()))
    }

    fn repair_headers(&mut self, _: LogId, index: u64, _: &HeaderRecords) -> Result<()> {
        panic!("the record at index {index} is intact")
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<()> {
        self.bytes.entry(log).or_default().truncate(count as usize * RECORD_LENGTH);
        Ok(())
    }

    fn save_spools(&mut self, spools: Vec<crate::SavedSpool>) {
        self.saved_spools = spools;
    }

    fn list_saved_spools(&self) -> Vec<crate::SavedSpool> {
        self.saved_spools.clone()
    }

    fn find_bodies(&self, _: u64, records: &HeaderRecords) -> Result<Vec<Option<u32>>> {
        Ok(vec![None; records.len()])
    }
}

/// The headers from genesis to one tip, each with one unit of work.
#[derive(Clone)]
struct Headers(Vec<[u8; HEADER_LENGTH]>);

impl Headers {
    /// Returns a chain in which each header's timestamp is its height.
    fn new(height: u64) -> Self {
        Self(vec![GENESIS]).create_fork(0, 1..=height, 0)
    }

    /// Returns the headers up to `fork_height`, and one more for each of `timestamps`.
    fn create_fork(
        &self,
        fork_height: u64,
        timestamps: impl IntoIterator<Item = u64>,
        salt: u64,
    ) -> Self {
        let mut headers = self.0[..=fork_height as usize].to_vec();
        for timestamp in timestamps {
            let parent = CHAIN.hash_header(&headers[headers.len() - 1]);
            headers.push(encode_header(parent, 1, timestamp, salt));
        }
        Self(headers)
    }

    fn get_id(&self, height: u64) -> BlockId {
        BlockId { height, hash: CHAIN.hash_header(&self.0[height as usize]) }
    }
}

/// Creates a tree in which a chain is anchored from height 5 on.
fn create_tree(header_spool_quota: u64) -> Tree<Logs> {
    let anchor = Anchor { min_chain_work: Work::from(6), ..Anchor::default() };
    let config = Config { header_spool_quota, ..Config::new(anchor, Vec::new()) };
    let (id, mut logs) = (Headers::new(0).get_id(0), Logs::default());
    logs.bytes.insert(LogId::MAIN, vec![0; RECORD_LENGTH]);
    let genesis = HeaderNode { log: LogId::MAIN, id, work: Work::ZERO };
    Tree::new(Arc::new(CHAIN), logs, &config, genesis, &CommitState::at_genesis(id))
}

impl Tree<Logs> {
    /// Links all of `headers` for `peer`, and returns how many were new.
    fn add_chain(&mut self, peer: u64, headers: &Headers, unix_seconds: u64) -> u64 {
        self.add_headers(peer, headers, 0..headers.0.len() - 1, unix_seconds)
    }

    /// The same for the children of `parent_heights`, which start at genesis or at the peer's pin.
    fn add_headers(
        &mut self,
        peer: u64,
        headers: &Headers,
        parent_heights: Range<usize>,
        unix_seconds: u64,
    ) -> u64 {
        let parent =
            if parent_heights.start == 0 { self.get_genesis() } else { self.get_pin(PeerId(peer)) };
        let (payload, reservation) =
            (headers.0[1..][parent_heights].concat(), Budget::new(1).try_reserve(0, 0));
        let batch =
            HeaderBatch::verify(&CHAIN, payload, HEADER_LENGTH, reservation.unwrap()).unwrap();
        let extension = self.extend((parent, 0), &batch, unix_seconds).unwrap();
        self.set_pin(PeerId(peer), extension.last);
        extension.new_count
    }

    /// Runs fork choice to its end, and returns the main tip.
    fn select_chain(&mut self, unix_seconds: u64) -> BlockId {
        self.advance_clock(unix_seconds).unwrap();
        let is_done = |it| matches!(it, Selection::Complete | Selection::DeepFork(_));
        while !is_done(self.advance_fork_choice(0).unwrap()) {}
        self.collect_garbage().unwrap();
        self.check_invariants().unwrap();
        self.get_main_tip().id
    }

    fn compute_limit_height(&self, confirmation_depth: u64, unix_seconds: u64) -> u64 {
        let rule = crate::WorkRule::new(&CHAIN, confirmation_depth);
        let mut limit = crate::commit_limit::CommitLimit::new(
            0.0,
            rule,
            0,
            crate::commit_limit::Confirmation::from_offer(u64::MAX, 0),
        );
        limit.evaluate(self, (0, 0), true, unix_seconds).unwrap();
        limit.unheld_height()
    }

    fn find_rival_height(&self) -> Option<u64> {
        self.find_future_rival().unwrap().map(|rival| rival.fork_height)
    }

    /// Returns a tree without headers that has the records of this one, as after a restart.
    fn copy_records(&self) -> Self {
        let mut tree = create_tree(u64::MAX);
        self.iter_records().for_each(|record| tree.insert_record(record.clone()).unwrap());
        tree
    }

    fn list_missing_tips(&self) -> Vec<Option<BlockId>> {
        self.iter_missing_chains().map(|chain| chain.tip).collect()
    }

    /// Checks that only the chain of `tip` stops commits, and that its removal ends that.
    #[track_caller]
    fn check_removal(&mut self, tip: Option<BlockId>, unix_seconds: u64) {
        assert_eq!(self.list_missing_tips(), [tip]);
        self.remove_recorded_chain(tip).unwrap();
        self.select_chain(unix_seconds);
        assert_eq!(self.find_undisputed_height(), None);
    }
}

#[test]
fn main_log_takes_the_heaviest_anchored_chain_and_keeps_it_on_a_tie() {
    let (mut tree, first) = (create_tree(u64::MAX), Headers::new(20));
    tree.add_chain(1, &Headers::new(4), LATE_TIME);
    assert_eq!(tree.select_chain(LATE_TIME).height, 0);
    for (peer, tip_height, has_won) in [(1, 20, true), (2, 20, false), (3, 21, true)] {
        let (previous, chain) =
            (tree.get_main_tip().id, first.create_fork(10, 11..=tip_height, peer));
        tree.add_chain(peer, &chain, LATE_TIME);
        let expected = if has_won { chain.get_id(tip_height) } else { previous };
        assert_eq!(tree.select_chain(LATE_TIME), expected);
    }
    assert_eq!(tree.find_fork(tree.get_pin(PeerId(1))).id, first.get_id(10));
}

#[test]
fn known_headers_are_skipped_across_branches() {
    let (mut tree, trunk) = (create_tree(u64::MAX), Headers::new(30));
    let fork = trunk.create_fork(10, 11..=25, 1);
    let nested = fork.create_fork(15, 16..=22, 2);
    let chains = [&trunk, &fork, &nested, &nested.create_fork(22, 23..=24, 2), &fork];
    assert_eq!(chains.map(|chain| tree.add_chain(1, chain, LATE_TIME)), [30, 15, 7, 2, 0]);
}

#[test]
fn fork_below_the_irreversible_height_never_enters_the_main_log() {
    let (mut tree, trunk) = (create_tree(u64::MAX), Headers::new(20));
    tree.add_chain(1, &trunk, LATE_TIME);
    tree.select_chain(LATE_TIME);
    tree.add_chain(2, &trunk.create_fork(10, 11..=30, 1), LATE_TIME);
    assert_eq!(tree.advance_fork_choice(11).unwrap(), Selection::DeepFork(10));
    assert_eq!(tree.get_main_tip().id, trunk.get_id(20));
}

#[test]
fn invalid_block_removes_only_the_discarded_branches_that_may_have_it() {
    let invalid = Headers::new(50);
    // The last two branches are dropped, because their first header is one of the invalid chain.
    for (fork_height, is_kept) in [(10, true), (11, false), (12, false)] {
        let mut tree = create_tree(0);
        let decoy = invalid.create_fork(10, 11..=40, 1);
        tree.add_chain(1, &decoy, LATE_TIME);
        tree.select_chain(LATE_TIME);
        tree.add_chain(2, &invalid.create_fork(fork_height, fork_height + 1..=30, 2), LATE_TIME);
        tree.add_chain(1, &invalid, LATE_TIME);
        tree.select_chain(LATE_TIME);
        assert!(!tree.is_stored(tree.get_pin(PeerId(2))));
        let parent = tree.read_ancestor(tree.get_main_tip(), 11).unwrap().unwrap();
        tree.cut_branch(parent).unwrap();
        tree.remove_possible_descendants(invalid.get_id(12)).unwrap();
        assert_eq!(tree.get_pin(PeerId(2)).id.height == 30, is_kept, "fork at {fork_height}");
    }
}

#[test]
fn headers_of_a_placeholder_are_stored_while_a_lighter_one_exists() {
    let (mut tree, trunk) = (create_tree(3 * RECORD_LENGTH as u64), Headers::new(20));
    tree.add_chain(1, &trunk, LATE_TIME);
    tree.select_chain(LATE_TIME);
    let (lighter, heavier) = (trunk.create_fork(15, 16..=30, 2), trunk.create_fork(10, 11..=40, 3));
    // A batch that does not win yet is discarded beyond the quota, and so is the rest of its branch.
    for (peer, chain, heights) in
        [(2, &lighter, &[15, 19, 30][..]), (3, &heavier, &[10, 12, 18, 40])]
    {
        tree.add_headers(peer, chain, 0..heights[0], LATE_TIME);
        for pair in heights.windows(2) {
            tree.add_headers(peer, chain, pair[0]..pair[1], LATE_TIME);
        }
        // A collection would remove the first placeholder.
        while tree.advance_fork_choice(0).unwrap() != Selection::Complete {}
    }
    assert_eq!(tree.branches.values().filter(|it| it.is_placeholder).count(), 2);
    tree.add_headers(3, &heavier, 12..18, LATE_TIME);
    assert!(tree.is_stored(tree.get_pin(PeerId(3))));
}

#[test]
fn branch_without_a_pin_is_removed_unless_it_wins() {
    let (mut tree, trunk) = (create_tree(u64::MAX), Headers::new(20));
    tree.add_chain(1, &trunk, LATE_TIME);
    tree.add_chain(2, &trunk.create_fork(10, 11..=15, 1), LATE_TIME);
    tree.pins.clear();
    assert_eq!(tree.select_chain(LATE_TIME), trunk.get_id(20));
    assert_eq!(tree.branches.len(), 1);
}

#[test]
fn headers_enter_the_main_log_as_the_clock_reaches_them() {
    let (mut tree, chain) = (create_tree(u64::MAX), Headers::new(100));
    tree.add_chain(1, &chain, 20);
    let heights = [20, 21, 50, 40, 1000].map(|time| tree.select_chain(time).height);
    assert_eq!(heights, [30, 31, 60, 60, 100]);
    assert_eq!(tree.find_future_header(tree.get_pin(PeerId(1))), None);
}

#[test]
#[should_panic(expected = "bug 621")]
fn headers_up_to_a_checkpoint_do_not_wait_for_the_clock() {
    for (checkpoint_height, is_reload) in [(80, false), (80, true), (100, true)] {
        let (mut tree, chain) = (create_tree(u64::MAX), Headers::new(100));
        if is_reload {
            tree.add_chain(1, &chain, 20);
            assert_eq!(tree.select_chain(20).height, 30);
        }
        tree.anchor.checkpoints.insert(checkpoint_height, chain.get_id(checkpoint_height).hash);
        tree.add_chain(1, &chain, 20);
        tree.select_chain(20);
        let height = tree.select_chain(20).height;
        assert_eq!(height, checkpoint_height, "bug 621: a checkpoint waits for the clock");
        let future_height = tree.find_future_header(tree.get_pin(PeerId(1))).map(|it| it.height);
        assert_eq!(future_height, (checkpoint_height < 100).then_some(81));
    }
}

#[test]
fn headers_below_a_removed_checkpoint_wait_for_the_clock() {
    let (mut tree, chain) = (create_tree(u64::MAX), Headers::new(100));
    tree.anchor.checkpoints.insert(200, chain.get_id(1).hash);
    tree.add_chain(1, &chain, 20);
    tree.anchor.checkpoints.clear();
    assert_eq!(tree.select_chain(20).height, 30);
}

/// Bug 8401: unlike above, the fork reaches the checkpoint.
#[test]
fn future_headers_below_a_removed_checkpoint_do_not_outweigh_the_present() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(70));
    let fork = honest.create_fork(10, (11..=30).chain([900; 200]), 1);
    tree.anchor.checkpoints.insert(230, fork.get_id(230).hash);
    tree.add_chain(1, &fork, 70);
    tree.select_chain(70);
    tree.anchor.checkpoints.clear();
    tree.add_chain(2, &honest, 70);
    assert_eq!(tree.select_chain(70), honest.get_id(70));
}

#[test]
fn header_after_one_that_is_ahead_of_the_clock_waits_for_it() {
    let mut tree = create_tree(u64::MAX);
    tree.add_chain(1, &Headers::new(10).create_fork(10, [500, 12, 13], 0), 20);
    assert_eq!((tree.select_chain(20).height, tree.find_leader().id.height), (10, 10));
    assert_eq!(tree.find_rival_height(), None);
    assert_eq!(tree.select_chain(500).height, 13);
}

#[test]
fn future_work_counts_against_a_lighter_rival_even_if_discarded_or_its_peer_has_left() {
    for quota in [u64::MAX, 0] {
        let (mut tree, honest) = (create_tree(quota), Headers::new(100));
        let fork = honest.create_fork(10, [20; 50], 1);
        tree.add_chain(1, &fork, 20);
        tree.add_chain(2, &honest, 20);
        tree.remove_pin(PeerId(2));
        assert_eq!(tree.select_chain(20), fork.get_id(60));
        assert_eq!(tree.find_rival_height(), Some(10));
        // Neither its own future headers nor a heavier rival near its tip count for the fork.
        tree.add_chain(1, &fork.create_fork(60, [900; 40], 1), 20);
        tree.add_chain(3, &fork.create_fork(59, [900; 50], 2), 20);
        tree.select_chain(20);
        let forks = Vec::from_iter(tree.iter_recorded_chains().map(|it| it.fork.shared_height));
        assert_eq!((tree.find_rival_height(), forks), (Some(10), vec![59, 10, 60]));
        // With as much work in the present, the fork is no longer the lighter one.
        tree.add_chain(1, &fork.create_fork(60, [20; 49], 1), 20);
        assert_eq!(tree.find_rival_height(), None);
    }
}

#[test]
fn heaviest_future_chain_is_kept_without_a_pin_while_no_chain_is_anchored() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(2).create_fork(2, 500..520, 0));
    tree.add_chain(1, &honest.create_fork(2, 500..510, 1), 20);
    tree.add_chain(2, &honest, 20);
    tree.remove_pin(PeerId(2));
    assert_eq!(tree.select_chain(20).height, 0);
    assert_eq!(tree.select_chain(LATE_TIME), honest.get_id(22));
}

#[test]
fn discarded_winner_does_not_remove_a_future_rival_with_other_stored_headers() {
    let (mut tree, trunk) = (create_tree(0), Headers::new(10));
    let fork = trunk.create_fork(10, (11..=20).chain([100]), 1);
    tree.add_chain(1, &fork, 20);
    tree.select_chain(20);
    tree.add_chain(2, &trunk.create_fork(10, (11..=20).chain([100, 900]), 2), 20);
    tree.select_chain(20);
    tree.select_chain(100);
    assert_eq!(
        (tree.find_best().unwrap().id, tree.find_rival_height()),
        (fork.get_id(21), Some(10))
    );
}

#[test]
fn future_headers_of_a_winning_branch_stay_within_the_quota() {
    let mut tree = create_tree(0);
    tree.add_chain(1, &Headers::new(1000), 20);
    assert_eq!(tree.storage.bytes[&LogId(1)].len(), 30 * RECORD_LENGTH);
}

#[test]
fn finder_reads_at_most_three_headers_among_many_forks() {
    let (mut tree, trunk) = (create_tree(u64::MAX), Headers::new(30));
    let forks: Vec<_> = (1..100).map(|salt| trunk.create_fork(10, 11..=25, salt)).collect();
    for (peer, chain) in (0..).zip([&trunk].into_iter().chain(&forks)) {
        tree.add_chain(peer, chain, LATE_TIME);
    }
    tree.select_chain(LATE_TIME);
    let (finder, pin) = (Finder::new(&tree), tree.get_pin(PeerId(1)));
    for (id, is_found) in
        [(trunk.get_id(20), true), (forks[0].get_id(20), true), (forks[1].get_id(20), false)]
    {
        tree.storage.read_count.set(0);
        assert_eq!(finder.locate(&tree, pin, id).unwrap().map(|it| it.id), is_found.then_some(id));
        assert!(tree.storage.read_count.get() <= 3);
    }
}

#[test]
fn branch_that_may_have_discarded_a_named_block_keeps_its_stored_headers() {
    let (shared, mut tree) = (Headers::new(10), create_tree(10 * RECORD_LENGTH as u64));
    let [honest, fork] = [1, 2].map(|salt| shared.create_fork(10, 11..=30, salt));
    tree.set_finality(Finality::Quorum { named_height: Some(0) }, true);
    tree.add_chain(1, &shared, LATE_TIME);
    tree.add_chain(2, &fork, LATE_TIME);
    tree.set_named_nodes(NamedNodes::default(), vec![honest.get_id(20)], BTreeMap::new());
    tree.refetch_unchecked_branches(0.0, 20).unwrap();
    assert_eq!([1, 2].map(|peer| tree.get_pin(PeerId(peer)).id), [shared.get_id(10); 2]);
    assert_eq!(tree.reset_peers, [PeerId(2)]);
}

#[test]
fn contexts_are_cached_for_a_bounded_number_of_branches() {
    let (mut tree, trunk) = (create_tree(u64::MAX), Headers::new(20));
    for peer in 1..=1000 {
        tree.add_chain(peer, &trunk.create_fork(10, [11], peer), LATE_TIME);
    }
    let context_count = tree.branches.values().filter(|it| it.context.capacity() > 0).count();
    assert!(context_count <= 256, "{context_count} contexts");
    assert_eq!(tree.add_chain(2, &trunk.create_fork(10, [11, 12], 2), LATE_TIME), 1);
}

#[test]
fn fork_choice_does_not_walk_the_paths_of_lighter_forks() {
    let (mut tree, mut chain) = (create_tree(u64::MAX), Headers::new(100));
    tree.add_chain(0, &chain, LATE_TIME);
    let expected = tree.select_chain(LATE_TIME);
    for height in 10..60 {
        chain = chain.create_fork(height, [height + 1, height + 2], height);
        tree.add_chain(height, &chain, LATE_TIME);
    }
    cov_mark::check_count!(path_is_searched_for_future_headers, 2);
    assert_eq!((tree.find_best().unwrap().id, tree.find_leader().id), (expected, expected));
}

#[test]
fn heavier_fork_below_the_irreversible_height_stays_within_the_spool_quota() {
    let (mut tree, trunk) = (create_tree(50 * RECORD_LENGTH as u64), Headers::new(20));
    tree.add_chain(1, &trunk, LATE_TIME);
    tree.select_chain(LATE_TIME);
    let fork = trunk.create_fork(10, 11..=1000, 1);
    for start in (0..1000).step_by(25) {
        tree.add_headers(2, &fork, start..start + 25, LATE_TIME);
        assert_eq!(tree.advance_fork_choice(15).unwrap(), Selection::DeepFork(10));
        tree.collect_garbage().unwrap();
    }
    let spool_bytes: usize = tree.storage.bytes.range(LogId(1)..).map(|(_, it)| it.len()).sum();
    assert!(spool_bytes <= 50 * RECORD_LENGTH, "{} records", spool_bytes / RECORD_LENGTH);
    assert_eq!(tree.list_missing_tips(), [Some(tree.get_pin(PeerId(2)).id)]);
}

/// Each of 16 liars outweighs the previous one. The first one's chain then grows, and is sent again.
#[test]
fn former_winners_stay_within_the_spool_quota_and_can_win_again() {
    let (mut tree, trunk) = (create_tree(50 * RECORD_LENGTH as u64), Headers::new(20));
    let create_fork = |tip_height, salt| trunk.create_fork(10, 11..=tip_height, salt);
    for peer in 1..=16 {
        let fork = create_fork(500 + peer, peer);
        tree.add_chain(peer, &fork, LATE_TIME);
        assert_eq!(tree.select_chain(LATE_TIME), fork.get_id(500 + peer));
    }
    let spool_bytes: usize = tree.storage.bytes.range(LogId(1)..).map(|(_, it)| it.len()).sum();
    assert!(
        spool_bytes <= (100 + 2 * 506) * RECORD_LENGTH,
        "{} records",
        spool_bytes / RECORD_LENGTH
    );

    let fork = create_fork(600, 1);
    assert_eq!(tree.add_headers(1, &fork, 501..600, LATE_TIME), 99);
    tree.select_chain(LATE_TIME);
    assert_eq!(tree.get_pin(PeerId(1)).id.height, 10);
    for start in (10..600).step_by(10) {
        tree.add_headers(1, &fork, start..start + 10, LATE_TIME);
        tree.select_chain(LATE_TIME);
    }
    assert_eq!(tree.get_main_tip().id, fork.get_id(600));
}

#[test]
fn corrected_clock_keeps_a_second_future_extension_out_of_the_main_log() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    for peer in [1, 2] {
        tree.add_chain(peer, &honest.create_fork(20, 500..=502, peer), 20);
        assert_eq!(tree.select_chain(20), honest.get_id(20));
    }
    assert_eq!(tree.select_chain(500).height, 23);
    assert_eq!(tree.spool_future_headers(20, 20).unwrap(), Some(20));
    assert!(
        tree.select_chain(20).height == 20,
        "bug 635: a future-dated spool enters the main log"
    );
    assert_eq!([490, 500].map(|time| tree.select_chain(time).height), [21, 23]);
}

#[test]
fn main_log_headers_ahead_of_a_corrected_clock_confirm_no_block() {
    for timestamps in [vec![500, 501, 502], vec![500, 22, 23], Vec::from_iter(500..1500)] {
        let mut tree = create_tree(u64::MAX);
        tree.add_chain(1, &Headers::new(20).create_fork(20, timestamps, 1), LATE_TIME);
        tree.select_chain(LATE_TIME);
        assert_eq!(tree.compute_limit_height(10, 20), 10);
    }
}

/// Returns a tree with `record`, and a checkpointed fork of its chain above 20.
fn create_tree_beside_fork(record: ChainRecord, checkpoint_height: u64) -> Tree<Logs> {
    let (mut tree, lighter) = (create_tree(u64::MAX), Headers::new(30).create_fork(20, 21..=25, 1));
    tree.insert_record(record).unwrap();
    tree.anchor.checkpoints.insert(checkpoint_height, lighter.get_id(checkpoint_height).hash);
    tree.add_chain(1, &lighter, LATE_TIME);
    assert_eq!(tree.select_chain(LATE_TIME), lighter.get_id(25));
    tree
}

fn create_rewound_record() -> ChainRecord {
    let samples = [10, 16, 24, 30].map(|height| Headers::new(30).get_id(height));
    ChainRecord::new(Work::from(31), Some(samples[3]), samples)
}

#[test]
fn checkpoint_of_both_chains_keeps_a_record_without_a_tip() {
    for sample in [None, Some(Headers::new(10).get_id(10))] {
        let record = ChainRecord::new(Work::from(31), None, sample);
        create_tree_beside_fork(record, 15).check_removal(None, LATE_TIME);
    }
}

#[test]
fn checkpoint_ends_a_record_exactly_from_its_first_differing_sample() {
    let trees = [16, 17, 20, 23, 24].map(|it| create_tree_beside_fork(create_rewound_record(), it));
    assert_eq!(
        trees.map(|it| it.find_undisputed_height()),
        [Some(16), Some(16), Some(16), Some(16), None]
    );
}

#[test]
fn removal_ends_a_record_whose_samples_miss_the_checkpoint_above_its_fork() {
    let record = create_rewound_record();
    create_tree_beside_fork(record.clone(), 21).check_removal(record.tip, LATE_TIME);
}

#[test]
fn only_a_checkpoint_of_another_chain_ends_a_stored_future_rival() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(30));
    let fork = honest.create_fork(10, [10; 5], 2);
    tree.add_chain(1, &fork, 0);
    tree.add_chain(2, &honest, 0);
    tree.select_chain(0);
    let record = tree.iter_records().next().unwrap().clone();
    assert_eq!(create_tree_beside_fork(record, 15).list_missing_tips(), [Some(honest.get_id(30))]);

    let mut tree = tree.copy_records();
    tree.anchor.checkpoints.insert(11, fork.get_id(11).hash);
    tree.add_chain(1, &fork, 0);
    tree.select_chain(0);
    assert_eq!(tree.iter_records().count(), 0);
}

#[test]
fn future_branch_of_a_deep_fork_is_stored_with_its_fork_from_the_main_log() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    let fork = honest.create_fork(10, 11..=25, 1);
    tree.add_chain(1, &honest, 20);
    tree.select_chain(20);
    tree.add_chain(2, &fork, 20);
    tree.add_chain(3, &fork.create_fork(15, 500..520, 2), 20);
    tree.advance_fork_choice(15).unwrap();
    let record = tree.iter_records().find(|it| it.tip.unwrap().height == 35).unwrap();
    assert_eq!(record.samples[..2], [10, 11].map(|height| fork.get_id(height)));
}

#[test]
fn record_of_a_future_rival_has_its_first_future_header() {
    let (mut tree, stale) = (create_tree(u64::MAX), Headers::new(20));
    let rival = stale.create_fork(15, (16..=20).chain(500..520), 1);
    for (peer, chain) in [(1, &stale), (2, &rival)] {
        tree.add_chain(peer, chain, 20);
        tree.select_chain(20);
    }
    let samples = &tree.iter_records().next().unwrap().samples;
    assert!([15, 16, 20, 21, 40].iter().all(|height| samples.contains(&rival.get_id(*height))));
}

#[test]
fn removal_of_one_chain_leaves_the_other_heavier_records() {
    let (record, tip) = (create_rewound_record(), Some(Headers::new(28).get_id(28)));
    let mut tree = create_tree_beside_fork(record.clone(), 0);
    tree.insert_record(ChainRecord::new(Work::from(29), tip, [])).unwrap();
    tree.remove_recorded_chain(record.tip).unwrap();
    tree.check_removal(tip, LATE_TIME);
}

#[test]
fn removed_deep_fork_returns_only_if_a_peer_proves_it_again() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    let fork = honest.create_fork(10, 11..=25, 1);
    tree.add_chain(1, &honest, LATE_TIME);
    tree.select_chain(LATE_TIME);
    for _ in 0..2 {
        tree.add_chain(2, &fork, LATE_TIME);
        assert_eq!(tree.advance_fork_choice(15).unwrap(), Selection::DeepFork(10));
        assert_eq!(tree.list_missing_tips(), [Some(fork.get_id(25))]);
        tree.remove_recorded_chain(Some(fork.get_id(25))).unwrap();
        assert_eq!(tree.advance_fork_choice(15).unwrap(), Selection::Complete);
        assert_eq!(tree.iter_records().count(), 0);
    }
}

/// Returns a restarted tree that had a future rival of its main log, and now has that or a sibling of
/// its tip. Also returns the first tip.
fn restart_beside_future_rival(is_replaced: bool) -> (Tree<Logs>, BlockId) {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    let rival = honest.create_fork(19, 500..=505, 1);
    for rival in [&rival, &rival.create_fork(24, [505], 1 + u64::from(is_replaced))] {
        tree = tree.copy_records();
        tree.add_chain(1, &honest, 20);
        tree.select_chain(20);
        tree.add_chain(2, rival, 20);
        tree.select_chain(20);
    }
    (tree, rival.get_id(25))
}

#[test]
fn stored_future_rival_stops_no_commit_once_it_is_verified_again() {
    let (tree, _) = restart_beside_future_rival(false);
    assert_eq!((tree.find_undisputed_height(), tree.find_rival_height()), (None, Some(19)));
}

#[test]
fn removal_ends_a_stored_future_rival_whose_tip_is_replaced() {
    let (mut tree, tip) = restart_beside_future_rival(true);
    tree.check_removal(Some(tip), 20);
    assert_eq!(tree.compute_limit_height(10, 20), 10);
}

#[test]
fn future_rival_whose_tip_is_replaced_without_a_restart_stops_no_commit_below_its_fork() {
    let (mut tree, _) = restart_beside_future_rival(false);
    tree.add_chain(2, &Headers::new(19).create_fork(19, 500..=506, 2), 20);
    for _ in 0..2 {
        tree.select_chain(20);
    }
    assert_eq!(tree.compute_limit_height(10, 20), 10);
}

#[test]
fn cheap_forks_do_not_evict_the_record_of_a_long_one() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(60));
    let invalid = honest.create_fork(40, 41..=100, 1);
    tree.add_chain(1, &honest, LATE_TIME);
    tree.add_chain(2, &invalid, LATE_TIME);
    for height in 5..99 {
        tree.add_chain(3, &invalid.create_fork(height, [height + 1], 2), LATE_TIME);
        tree.select_chain(LATE_TIME);
    }
    assert_eq!(tree.iter_records().count(), ChainRecord::MAX_COUNT);
    assert!(tree.iter_records().any(|it| it.tip == Some(honest.get_id(60))));
}

#[test]
fn unrelated_invalid_forks_leave_a_bound_on_the_lightest_chain() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    tree.add_chain(1, &honest, LATE_TIME);
    tree.select_chain(LATE_TIME);
    let forks = Vec::from_iter((21..80).map(|height| honest.create_fork(10, 11..=height, height)));
    for fork in &forks {
        tree.add_chain(2, fork, LATE_TIME);
        tree.select_chain(LATE_TIME);
    }
    assert_eq!(tree.iter_records().count(), ChainRecord::MAX_COUNT);
    let bound = tree.iter_recorded_chains().last().unwrap();
    assert_eq!(
        (bound.tip, bound.fork.shared_height, bound.fork.differing_height),
        (None, 10, None)
    );
    assert!(bound.work > Work::from(21));
}

#[test]
fn invalid_block_ends_the_many_records_of_its_descendants() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    let mut invalid = honest.create_fork(10, 11..=30, 1);
    tree.add_chain(1, &honest, LATE_TIME);
    tree.select_chain(LATE_TIME);
    for height in 30..130 {
        invalid = invalid.create_fork(height - 1, height..=height + 1, height);
        tree.add_chain(2, &invalid, LATE_TIME);
        assert_eq!(tree.select_chain(LATE_TIME), invalid.get_id(height + 1));
    }
    tree.remove_descendant_records(11).unwrap();
    assert_eq!(Vec::from_iter(tree.iter_records().map(|it| it.tip)), [Some(honest.get_id(20))]);
}

#[test]
fn future_child_of_a_spool_does_not_change_the_records_of_an_idle_tree() {
    let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
    let fork = honest.create_fork(10, 11..=18, 1);
    for (peer, chain) in [(1, &honest), (2, &fork), (3, &fork.create_fork(15, [500], 2))] {
        tree.add_chain(peer, chain, 20);
        tree.select_chain(20);
    }
    let expected = Vec::from_iter(tree.iter_records().cloned());
    tree.select_chain(20);
    assert!(tree.iter_records().eq(&expected));
}

#[test]
fn removal_ends_a_record_that_a_fast_clock_created() {
    for is_restart in [false, true] {
        let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
        for (peer, timestamps) in [(1, 500..=503), (2, 500..=502)] {
            tree.add_chain(peer, &honest.create_fork(20, timestamps, peer), 500);
            tree.select_chain(500);
        }
        let tip = tree.get_pin(PeerId(2)).id;
        tree.pins.clear();
        tree.select_chain(500);
        assert_eq!(tree.spool_future_headers(20, 20).unwrap(), Some(20));
        if is_restart {
            tree = tree.copy_records();
            tree.add_chain(3, &honest, 20);
        }
        assert_eq!(tree.select_chain(20), honest.get_id(20));
        tree.check_removal(Some(tip), 20);
        assert_eq!(tree.compute_limit_height(10, 20), 10);
    }
}

#[test]
fn removal_ends_the_replaced_future_tip_of_a_source() {
    let (mut tree, tip) = restart_beside_future_rival(true);
    tree.records.entries.iter_mut().for_each(|it| it.record.origin = ChainOrigin::Source(1));
    tree.set_finality(Finality::SourcedWork(Box::default()), true);
    tree.update_trust(0, (1..=2).map(PeerId));
    tree.select_chain(20);
    tree.check_removal(Some(tip), 20);
}

/// Returns a chain that is ahead of a clock at 20, and a lighter fork with heavier future headers.
fn create_future_extension() -> (Headers, Headers) {
    let honest = Headers::new(10).create_fork(10, 500..=520, 0);
    let fork = honest.create_fork(10, (11..=20).chain(600..=620), 1);
    (honest, fork)
}

#[test]
fn future_extension_of_a_lighter_fork_ends_no_record() {
    let (honest, fork) = create_future_extension();
    for tip in [Some(honest.get_id(31)), None] {
        let mut tree = create_tree(u64::MAX);
        tree.insert_record(ChainRecord::new(Work::from(32), tip, [honest.get_id(10)])).unwrap();
        tree.add_chain(2, &fork, 20);
        tree.select_chain(20);
        assert_eq!(tree.find_undisputed_height(), Some(10));
        assert_eq!(tree.list_missing_tips(), [tip]);
    }
}

#[test]
fn future_extension_of_a_lighter_fork_hides_no_future_rival() {
    let (mut tree, (honest, fork)) = (create_tree(u64::MAX), create_future_extension());
    tree.add_chain(1, &honest, 20);
    tree.add_chain(2, &fork, 20);
    assert_eq!(tree.select_chain(20), fork.get_id(20));
    assert!(
        tree.find_rival_height() == Some(10),
        "bug 2007: a future extension hides the honest chain"
    );
}

#[test]
fn record_of_a_rewind_does_not_displace_a_lower_fork_of_the_sources() {
    let (mut tree, chain) = (create_tree(u64::MAX), Headers::new(15));
    tree.anchor.checkpoints.insert(10, chain.get_id(10).hash);
    tree.add_chain(1, &chain, LATE_TIME);
    tree.select_chain(LATE_TIME);
    tree.set_finality(Finality::SourcedWork(Box::default()), true);
    let record = ChainRecord::new(Work::from(40), None, [chain.get_id(5)]);
    tree.insert_record(ChainRecord { origin: ChainOrigin::ForkedSources, ..record }).unwrap();
    tree.insert_record(ChainRecord::new(Work::from(30), None, [chain.get_id(15)])).unwrap();
    tree.update_source_forks(crate::WorkRule::new(&CHAIN, 2)).unwrap();
    assert_eq!(tree.find_recorded_chain(ChainOrigin::ForkedSources).unwrap().work, Work::from(40));
}

#[test]
fn no_fork_is_observed_against_a_tip_of_unknown_work() {
    for is_known in [false, true] {
        let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(20));
        tree.add_chain(1, &honest, LATE_TIME);
        tree.select_chain(LATE_TIME);
        tree.add_chain(2, &honest.create_fork(10, 11..=30, 1), LATE_TIME);
        if is_known {
            tree.advance_fork_choice(15).unwrap();
        }
        tree.get_branch_mut(LogId::MAIN).tip.work = Work::ZERO;
        tree.advance_fork_choice(15).unwrap();
        assert_eq!(tree.find_undisputed_height().is_some(), is_known);
    }
}

#[test]
fn fork_is_remembered_until_it_is_overtaken_or_excluded() {
    let samples = [10, 11, 21].map(|it| Headers::new(10).create_fork(10, 11..=21, 1).get_id(it));
    for (tip_height, checkpoint_height, expected) in
        [(20, 10, Some(10)), (21, 10, None), (20, 11, None)]
    {
        let (mut tree, honest) = (create_tree(u64::MAX), Headers::new(tip_height));
        tree.add_chain(1, &honest, LATE_TIME);
        tree.select_chain(LATE_TIME);
        tree.anchor.checkpoints.insert(checkpoint_height, honest.get_id(checkpoint_height).hash);
        tree.insert_record(ChainRecord::new(Work::from(22), Some(samples[2]), samples)).unwrap();
        tree.advance_fork_choice(15).unwrap();
        assert_eq!(
            tree.find_undisputed_height(),
            expected,
            "tip {tip_height}, checkpoint {checkpoint_height}"
        );
    }
}

#[test]
fn removal_ends_the_work_of_an_invalid_chain_whose_hashes_are_lost() {
    let (mut tree, invalid) = (create_tree(u64::MAX), Headers::new(30));
    tree.add_chain(1, &invalid, LATE_TIME);
    tree.select_chain(LATE_TIME);
    tree.insert_record(ChainRecord::new(tree.get_main_tip().work, None, [invalid.get_id(10)]))
        .unwrap();
    tree.remove_descendant_records(11).unwrap();
    tree.cut_branch(tree.read_intact_node(LogId::MAIN, 10).unwrap().unwrap()).unwrap();
    tree.check_removal(None, LATE_TIME);
}
