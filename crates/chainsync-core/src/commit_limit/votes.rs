//! The positive evidence on which the hold releases a block before its deadline.

use std::cmp::Reverse;

/// What one voter states about the main log.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Vote {
    /// The highest block that it confirms.
    pub(crate) confirmed_height: u64,
    /// The highest of those that it does not owe to the majority of its own sources, which may be the
    /// other voters. See [`crate::wire::AnnouncedLimit::vote_height`].
    pub(crate) height: u64,
    /// Whether it may be the peer of another vote. It then counts only against blocks.
    pub(crate) is_duplicate: bool,
}

impl Vote {
    pub(crate) fn new(height: u64) -> Self {
        Self { confirmed_height: height, height, is_duplicate: false }
    }
}

/// The listed voters that have had the time to connect. A wait without a majority is evidence only
/// against those, since any other may have had a heavier chain throughout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum VoterCoverage {
    /// Those within `max_peers`. Only a majority releases a block.
    Slots,
    /// As many as memory and descriptors allow, which take turns. The deadline releases blocks too.
    MaxConnections,
    /// All of them. The age of a block releases it too.
    Full,
}

/// The votes, in descending order of [`Vote::height`].
#[derive(Clone, Debug, Default)]
pub(crate) struct Votes(Vec<Vote>);

impl FromIterator<Vote> for Votes {
    fn from_iter<T: IntoIterator<Item = Vote>>(votes: T) -> Self {
        let mut votes = Vec::from_iter(votes);
        votes.sort_unstable_by_key(|vote| Reverse(vote.height));
        Self(votes)
    }
}

impl Votes {
    /// Returns one vote for the blocks of the majority, which confirms those that all voters confirm.
    pub(crate) fn merge_votes(&self) -> Vote {
        let mut supporting_count = 0;
        let majority = self.0.iter().zip((0..self.0.len()).rev()).find(|(vote, opposing_count)| {
            supporting_count += usize::from(!vote.is_duplicate);
            supporting_count > *opposing_count
        });
        let height = majority.map_or(0, |(vote, _)| vote.height);
        let common_height = self.0.iter().map(|vote| vote.confirmed_height).min().unwrap_or(0);
        Vote { confirmed_height: common_height.max(height), height, is_duplicate: false }
    }

    /// Returns the highest block that has more than half of the votes, or that every voter confirms, so
    /// that none is left to wait for. Returns 0 without voters.
    pub(crate) fn find_majority_height(&self) -> u64 {
        self.merge_votes().confirmed_height
    }

    /// Counts the votes for the block at `height`, and those against it.
    pub(crate) fn count_votes(&self, height: u64) -> (usize, usize) {
        let (supporting, opposing) =
            self.0.split_at(self.0.partition_point(|vote| vote.height >= height));
        (supporting.iter().filter(|vote| !vote.is_duplicate).count(), opposing.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_of_the_voters_are_no_majority() {
        let cases: [(&[u64], _); 5] =
            [(&[], 0), (&[7], 7), (&[0, 7], 0), (&[7, 0, 9], 7), (&[9, 3, 9, 0], 3)];
        for (heights, expected) in cases {
            let votes = Votes::from_iter(heights.iter().copied().map(Vote::new));
            assert_eq!(votes.find_majority_height(), expected);
        }
    }

    #[test]
    fn derived_and_duplicate_votes_make_no_majority() {
        let derived = Vote { height: 2, ..Vote::new(9) };
        let [low, high] = [1, 9].map(Vote::new);
        let [low_copy, high_copy] = [low, high].map(|vote| Vote { is_duplicate: true, ..vote });
        let cases: [(&[Vote], _); _] = [
            (&[high, derived, low], 2),
            (&[high, derived], 9),
            (&[derived], 9),
            (&[high, high_copy, low], 1),
            (&[high, high_copy], 9),
            (&[high, high, high_copy, low], 9),
            (&[high, high, low, low_copy], 1),
        ];
        for (votes, expected) in cases {
            let actual = Votes::from_iter(votes.iter().copied()).find_majority_height();
            assert_eq!(actual, expected, "{votes:?}");
        }
    }
}
