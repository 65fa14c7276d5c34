//! What makes a block above the checkpoints final, and so whose headers count in fork choice.
//!
//! No other module names a variant of [`Finality`]. Each asks for the property that it depends on.

use std::collections::BTreeSet;

use super::HeaderNode;
use crate::{Anchor, PeerId, SignedBranch, SignerRecord, Work};

/// The rule by which a node commits, with the state that only that rule needs.
#[derive(Debug, Default)]
pub(crate) enum Finality {
    /// The work rule, among the chains of all peers.
    #[default]
    Work,
    /// On a signer: the work rule, among the chains of its sources that have the signed block.
    SourcedWork(Box<Sources>),
    /// On a follower: the signatures of a quorum.
    Quorum {
        /// The highest header of the main log that a quorum of the listed keys has named, until that
        /// is the main tip. Those above it are from before a start or a change of the keys.
        named_height: Option<u64>,
    },
}

/// What a signer knows about its sources, apart from the records of their chains.
#[derive(Debug, Default)]
pub(crate) struct Sources {
    /// Their connections.
    pub(super) peers: BTreeSet<PeerId>,
    /// The last header of the main log that is committed, trusted or a source's, unless that is the
    /// main tip. Those above it are from a removed source or from another rule.
    pub(super) confirmed_tip: Option<HeaderNode>,
    /// The work that a deep fork must exceed, as of [`super::Tree::update_source_forks`].
    pub(super) confirmed_work: Work,
    /// Whether no connected source has had the chosen tip's work since the start.
    pub(super) awaits_first_source: bool,
    /// See [`SignerRecord::unsourced_work`].
    pub(crate) unsourced_work: Option<Work>,
    /// See [`SignerRecord::quorum_height`].
    pub(crate) quorum_height: Option<u64>,
}

impl Finality {
    pub(crate) fn new(anchor: &Anchor, has_signing_key: bool) -> Self {
        match has_signing_key {
            true => Self::SourcedWork(Box::default()),
            false if anchor.signers.is_empty() => Self::Work,
            false => Self::Quorum { named_height: Some(0) },
        }
    }

    /// Returns the rule of a signer that restarts with `record`.
    pub(super) fn from_signer_record(record: &SignerRecord) -> Self {
        let SignerRecord { unsourced_work, quorum_height, .. } = *record;
        let sources = Sources {
            unsourced_work,
            quorum_height,
            awaits_first_source: true,
            ..Sources::default()
        };
        Self::SourcedWork(sources.into())
    }

    pub(crate) fn to_signer_record(&self, signed_branches: Vec<SignedBranch>) -> SignerRecord {
        SignerRecord {
            is_from_signer: self.has_sources(),
            unsourced_work: self.get_unsourced_work(),
            quorum_height: self.get_sources().and_then(|it| it.quorum_height),
            signed_branches,
        }
    }

    /// Whether the node chooses its chain by work, and so has a hold, a clock check and chain records.
    pub(crate) fn uses_work_rule(&self) -> bool {
        match self {
            Self::Work | Self::SourcedWork(_) => true,
            Self::Quorum { .. } => false,
        }
    }

    /// Whether a header counts whichever peer has sent it.
    pub(crate) fn counts_every_peer(&self) -> bool {
        matches!(self, Self::Work)
    }

    /// Whether the chain of `peer` may be chosen for its work.
    pub(crate) fn counts_peer(&self, peer: PeerId) -> bool {
        self.counts_every_peer() || self.is_source(peer)
    }

    /// Whether only the headers of listed sources count.
    pub(crate) fn has_sources(&self) -> bool {
        self.get_sources().is_some()
    }

    pub(crate) fn get_sources(&self) -> Option<&Sources> {
        if let Self::SourcedWork(sources) = self { Some(sources) } else { None }
    }

    /// Applies `change` if the rule has sources.
    pub(crate) fn update_sources(&mut self, change: impl FnOnce(&mut Sources)) {
        if let Self::SourcedWork(sources) = self {
            change(sources);
        }
    }

    pub(crate) fn is_source(&self, peer: PeerId) -> bool {
        self.get_sources().is_some_and(|it| it.peers.contains(&peer))
    }

    pub(crate) fn iter_sources(&self) -> impl Iterator<Item = PeerId> {
        self.get_sources().into_iter().flat_map(|it| it.peers.iter().copied())
    }

    pub(crate) fn awaits_first_source(&self) -> bool {
        self.get_sources().is_some_and(|it| it.awaits_first_source)
    }

    pub(crate) fn get_unsourced_work(&self) -> Option<Work> {
        self.get_sources()?.unsourced_work
    }

    pub(super) fn get_confirmed_tip(&self) -> Option<HeaderNode> {
        self.get_sources()?.confirmed_tip
    }

    pub(super) fn get_named_height(&self) -> Option<u64> {
        if let Self::Quorum { named_height } = self { *named_height } else { None }
    }

    pub(super) fn set_named_height(&mut self, height: Option<u64>) {
        if let Self::Quorum { named_height } = self {
            *named_height = height;
        }
    }
}
