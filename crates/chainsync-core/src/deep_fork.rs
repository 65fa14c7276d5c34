//! The memory of a heavier chain that forks below the irreversible height.

use crate::Work;

/// A verified chain that the node cannot switch to. It is part of the commit record, so that a
/// restart or a rewind does not make the node commit, sign or export a lighter chain again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeepFork {
    /// Height of the last block that both chains have.
    pub fork_height: u64,
    /// Total work of the other chain. Never zero.
    pub work: Work,
}

/// What decides whether a [`DeepFork`] still stands.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MainChain {
    pub(crate) work: Work,
    /// The highest of its blocks that a checkpoint or a quorum of signers vouches for.
    pub(crate) trusted_height: u64,
}

impl DeepFork {
    /// Returns the heavier of the `known` fork and the one that fork choice has just `observed`.
    /// A known fork ends when `main` has its work, or is trusted above it.
    pub(crate) fn merge(
        known: Option<Self>,
        observed: Option<Self>,
        main: MainChain,
    ) -> Option<Self> {
        let known =
            known.filter(|fork| fork.work > main.work && main.trusted_height <= fork.fork_height);
        // The work of `main` is unknown, and zero, until a corrupt record of its tip is repaired.
        let observed = observed.filter(|_| !main.work.is_zero());
        known.into_iter().chain(observed).max_by_key(|fork| fork.work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_fork_is_observed_against_a_tip_of_unknown_work() {
        let fork = Some(DeepFork { fork_height: 50, work: Work::from(200) });
        let main = MainChain { work: Work::ZERO, trusted_height: 0 };
        assert_eq!(DeepFork::merge(None, fork, main), None);
        assert_eq!(DeepFork::merge(fork, None, main), fork);
    }

    #[test]
    fn fork_is_remembered_until_it_is_overtaken_or_excluded() {
        let fork = Some(DeepFork { fork_height: 50, work: Work::from(200) });
        let main = MainChain { work: Work::from(199), trusted_height: 50 };
        assert_eq!(DeepFork::merge(None, fork, main), fork);
        assert_eq!(DeepFork::merge(fork, None, main), fork);
        for main in
            [MainChain { work: Work::from(200), ..main }, MainChain { trusted_height: 51, ..main }]
        {
            assert_eq!(DeepFork::merge(fork, None, main), None, "{main:?}");
        }
    }
}
