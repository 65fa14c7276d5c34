//! The positive evidence on which the hold releases a block before its deadline.

/// The highest block of the main log that each voter confirms, in descending order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Votes(Vec<u64>);

impl FromIterator<u64> for Votes {
    fn from_iter<T: IntoIterator<Item = u64>>(heights: T) -> Self {
        let mut heights = Vec::from_iter(heights);
        heights.sort_unstable_by(|left, right| right.cmp(left));
        Self(heights)
    }
}

impl Votes {
    /// Returns the highest block that more than half of the voters confirm, or 0 without voters.
    pub(crate) fn find_majority_height(&self) -> u64 {
        self.0.get(self.0.len() / 2).copied().unwrap_or(0)
    }

    pub(crate) fn count_voters(&self) -> usize {
        self.0.len()
    }

    /// Counts the voters that confirm the block at `height`.
    pub(crate) fn count_confirming(&self, height: u64) -> usize {
        self.0.partition_point(|it| *it >= height)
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
            assert_eq!(Votes::from_iter(heights.iter().copied()).find_majority_height(), expected);
        }
    }
}
