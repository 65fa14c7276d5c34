//! Finds the nodes of a fleet whose commits contradict those of the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::client::MAX_NODE_CONNECTIONS;

/// A node's last committed block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Commit<'a> {
    pub(super) height: u64,
    pub(super) hash: &'a str,
}

/// Why a node is not known to agree with the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    /// Its chain differs from that of `other_index` at `height`, and nowhere below.
    Diverged { other_index: usize, height: u64 },
    /// Its headers, which the comparison needs, could not be read.
    Unreadable(String),
}

/// The nodes whose commits are on the chain of `highest_index`.
struct Branch {
    highest_index: usize,
    member_indexes: BTreeSet<usize>,
}

/// Compares `commits` by node index. `fetch_hash` returns a node's committed hash at a height.
/// A node has diverged unless it is on the chain that most nodes are on; in a tie, on all of those.
pub(super) fn compare_commits(
    commits: &BTreeMap<usize, Commit<'_>>,
    fetch_hash: impl Fn(usize, u64) -> Result<String, String> + Sync,
) -> BTreeMap<usize, Finding> {
    let get_hash = |index: usize, height: u64| match commits[&index] {
        commit if commit.height == height => Ok(commit.hash.to_owned()),
        // A node may close an idle connection just as a request is sent on it.
        _ => fetch_hash(index, height).or_else(|_| fetch_hash(index, height)),
    };
    let (mut findings, mut branches) = (BTreeMap::new(), Vec::<Branch>::new());
    let mut indexes = Vec::from_iter(commits.keys().copied());
    indexes.sort_by_key(|index| Reverse(commits[index].height));
    for &highest_index in &indexes {
        if branches.iter().any(|branch| branch.member_indexes.contains(&highest_index)) {
            continue;
        }
        let heights: BTreeSet<_> = commits.values().map(|commit| commit.height).collect();
        let heights = Vec::from_iter(heights.range(..=commits[&highest_index].height));
        let chunks = heights.par_chunks(heights.len().div_ceil(MAX_NODE_CONNECTIONS));
        let hashes = chunks.flat_map_iter(|chunk| {
            chunk.iter().map(|height| Ok((**height, get_hash(highest_index, **height)?)))
        });
        match hashes.collect::<Result<BTreeMap<_, _>, String>>() {
            Ok(hashes) => {
                let mut member_indexes = BTreeSet::from_iter(indexes.iter().copied());
                member_indexes.retain(|index| {
                    let Commit { height, hash } = commits[index];
                    hashes.get(&height).is_some_and(|expected| expected == hash)
                });
                branches.push(Branch { highest_index, member_indexes });
            }
            Err(cause) => drop(findings.insert(highest_index, Finding::Unreadable(cause))),
        }
    }
    let max_count = branches.iter().map(|branch| branch.member_indexes.len()).max();
    for leading in branches.iter().filter(|branch| Some(branch.member_indexes.len()) == max_count) {
        for other in branches.iter().filter(|other| other.highest_index != leading.highest_index) {
            let pair = [leading.highest_index, other.highest_index];
            let max_height = commits[&pair[0]].height.min(commits[&pair[1]].height);
            let finding = find_first_difference(max_height, |height| {
                Ok(get_hash(pair[0], height)? != get_hash(pair[1], height)?)
            })
            .map_or_else(Finding::Unreadable, |height| Finding::Diverged {
                other_index: leading.highest_index,
                height,
            });
            let diverged_indexes = other.member_indexes.difference(&leading.member_indexes);
            findings.extend(diverged_indexes.map(|index| (*index, finding.clone())));
        }
    }
    findings
}

/// Returns the lowest height at which two chains differ, given that they do at `max_height`.
fn find_first_difference(
    max_height: u64,
    is_different: impl Fn(u64) -> Result<bool, String>,
) -> Result<u64, String> {
    let (mut low, mut high) = (0, max_height);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if is_different(middle)? { (low, middle) } else { (middle + 1, high) };
    }
    Ok(high)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use parking_lot::Mutex;

    use super::*;

    /// Each node is a string with one letter for each of its blocks. `?` is an unreadable header.
    fn compare_chains(chains: &[&str]) -> Vec<(usize, Finding)> {
        let commits = chains.iter().map(|hash| Commit { height: hash.len() as u64 - 1, hash });
        let fetch_hash = |index: usize, height| match &chains[index][..=height as usize] {
            hash if hash.ends_with('?') => Err("corrupt".into()),
            hash => Ok(hash.into()),
        };
        compare_commits(&commits.enumerate().collect(), fetch_hash).into_iter().collect()
    }

    #[test]
    fn minority_diverges_whatever_the_heights() {
        let diverged = |other_index, height| Finding::Diverged { other_index, height };
        assert_eq!(compare_chains(&["abc", "a", "abcde"]), []);
        assert_eq!(compare_chains(&["abcd", "abxyz", "abc", "ab"]), [(1, diverged(0, 2))]);
        assert_eq!(compare_chains(&["abcd", "ax", "abc"]), [(1, diverged(0, 1))]);
        assert_eq!(compare_chains(&["ab", "ab", "x"]), [(2, diverged(0, 0))]);
        assert_eq!(compare_chains(&["ab", "ax", "a"]), [(0, diverged(1, 1)), (1, diverged(0, 1))]);
    }

    /// Bug 3517.
    #[test]
    fn highest_node_gets_few_requests_at_once_and_a_failed_one_again() {
        let commits = (0..300).map(|index| (index, Commit { height: index as u64, hash: "a" }));
        let (threads, heights) = (Mutex::new(HashSet::new()), Mutex::new(HashSet::new()));
        let fetch_hash = |_, height| {
            threads.lock().insert(std::thread::current().id());
            std::thread::yield_now();
            if heights.lock().insert(height) { Err("closed".into()) } else { Ok("a".into()) }
        };
        let pool = crate::cli::node_list::create_pool(300).unwrap();
        assert_eq!(pool.install(|| compare_commits(&commits.collect(), fetch_hash)), [].into());
        assert_eq!(heights.lock().len(), 299);
        assert!(threads.lock().len() <= MAX_NODE_CONNECTIONS);
    }

    #[test]
    fn unreadable_node_does_not_hide_a_disagreement_of_the_others() {
        let diverged = Finding::Diverged { other_index: 1, height: 1 };
        let expected = [(0, Finding::Unreadable("corrupt".into())), (3, diverged)];
        assert_eq!(compare_chains(&["a?cd", "ab", "ab", "ax"]), expected);
    }
}
