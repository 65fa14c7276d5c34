//! A change of a running node's peers and trust.

use chainsync_core::{Anchor, SigningKey, StartError, StorageError};

use crate::NodeError;

/// The argument of [`crate::NodeHandle::apply_reload`]. Whatever no method sets keeps its value.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Reload {
    pub(crate) values: chainsync_core::Reload,
    #[cfg(feature = "mirrors")]
    pub(crate) locations: Option<Vec<crate::MirrorLocation>>,
}

impl Reload {
    /// Replaces [`crate::Config::addresses`].
    pub fn addresses(mut self, addresses: Vec<String>) -> Self {
        self.values.addresses = Some(addresses);
        self
    }

    /// Replaces [`crate::Config::sources`].
    pub fn sources(mut self, sources: Vec<String>) -> Self {
        self.values.sources = Some(sources);
        self
    }

    /// Replaces [`crate::Node::mirrors`]. A mirror whose URL has only other credentials stays connected.
    #[cfg(feature = "mirrors")]
    pub fn mirrors(mut self, locations: Vec<crate::MirrorLocation>) -> Self {
        self.values.mirrors = Some(crate::mirror_peer::list_names(&locations));
        self.locations = Some(locations);
        self
    }

    /// Replaces the trust anchor.
    pub fn anchor(mut self, anchor: Anchor) -> Self {
        self.values.anchor = Some(anchor);
        self
    }

    /// Replaces [`crate::Config::signing_key`].
    pub fn signing_key(mut self, key: Option<SigningKey>) -> Self {
        self.values.signing_key = Some(key);
        self
    }

    /// Returns the one reload that has the effect of this one and then `later`.
    pub(crate) fn merge(self, later: Self) -> Self {
        let (new, old) = (later.values, self.values);
        Self {
            values: chainsync_core::Reload {
                addresses: new.addresses.or(old.addresses),
                sources: new.sources.or(old.sources),
                mirrors: new.mirrors.or(old.mirrors),
                anchor: new.anchor.or(old.anchor),
                signing_key: new.signing_key.or(old.signing_key),
            },
            #[cfg(feature = "mirrors")]
            locations: later.locations.or(self.locations),
        }
    }
}

/// Converts the reason for which a reload was refused.
pub(crate) fn convert_refusal(error: StartError) -> NodeError {
    match error {
        StartError::EmptyAnchor => NodeError::EmptyAnchor,
        StartError::CheckpointConflict { .. } => NodeError::CheckpointConflict,
        StartError::Storage(StorageError::Corrupt { index, .. }) => {
            NodeError::UnreadableHeader { height: index }
        }
        StartError::NoSigners | StartError::NoSources => {
            NodeError::Signer { reason: error.to_string() }
        }
        _ => NodeError::Internal { reason: error.to_string() },
    }
}
