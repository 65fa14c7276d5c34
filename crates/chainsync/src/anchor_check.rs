//! The rules for a trust anchor, which configs and embedding programs share.

use chainsync_core::{Anchor, KeyError, PublicKey, SigningKey};

use crate::NodeError;

/// Every node verifies and relays each signer's signatures, about five a second.
const MAX_SIGNER_COUNT: usize = Anchor::MAX_SIGNER_COUNT;

/// A value in the `[anchor]` table is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum AnchorError {
    #[error(
        "anchor.min_chain_work = {value:?} is invalid; expected \"0x\" and at most 64 hex digits"
    )]
    Work { value: String },
    #[error("anchor.checkpoints: hash {value:?} at height {height} is not 64 hex digits")]
    Hash { height: u64, value: String },
    #[error("anchor.checkpoints: snapshot {value:?} at height {height} is not 64 hex digits")]
    Snapshot { height: u64, value: String },
    #[error("anchor.checkpoints has two different hashes at height {height}; remove one")]
    Conflict { height: u64 },
    #[error("anchor.signers: key {number} is invalid: {cause}; use what `anchor keygen` printed")]
    Signer { number: usize, cause: KeyError },
    #[error(
        "anchor.signers has a secret key; list the public key that `anchor keygen` printed, and \
         replace the secret if others have seen it"
    )]
    SecretSigner,
    #[error("anchor.signers lists {key} twice; each signer needs its own key")]
    RepeatedSigner { key: PublicKey },
    #[error("anchor.signers has {count} keys, expected at most {MAX_SIGNER_COUNT}")]
    SignerCount { count: usize },
    #[error(
        "anchor.signer_quorum is {quorum}, but anchor.signers has only {count} keys; set a lower \
         one in the config, which overrides that of anchor_file"
    )]
    Quorum { quorum: usize, count: usize },
    #[error(
        "anchor.signer_quorum is {quorum}, so two groups of the {count} signers could approve \
         different chains; remove it, or set it to at least {}",
        count / 2 + 1
    )]
    MinorityQuorum { quorum: usize, count: usize },
}

pub(crate) fn check_anchor(anchor: &Anchor) -> Result<(), NodeError> {
    if anchor.is_empty() {
        return Err(NodeError::EmptyAnchor);
    }
    Ok(check_signers(anchor)?)
}

pub(crate) fn check_signers(anchor: &Anchor) -> Result<(), AnchorError> {
    let (count, quorum) = (anchor.signers.len(), anchor.signer_quorum.map_or(0, usize::from));
    if count > MAX_SIGNER_COUNT {
        return Err(AnchorError::SignerCount { count });
    }
    if quorum > count {
        return Err(AnchorError::Quorum { quorum, count });
    }
    if (1..=count / 2).contains(&quorum) {
        return Err(AnchorError::MinorityQuorum { quorum, count });
    }
    anchor.signers.iter().try_for_each(|key| check_secret_is_unlisted(anchor, *key))
}

/// Refuses a list of signers that has the secret of `key`: without its label, one secret in 16 is
/// also a valid public key.
pub(crate) fn check_secret_is_unlisted(anchor: &Anchor, key: PublicKey) -> Result<(), AnchorError> {
    let is_secret = |signer: &PublicKey| SigningKey::from_secret(&signer.0).public_key() == key;
    if anchor.signers.iter().any(is_secret) { Err(AnchorError::SecretSigner) } else { Ok(()) }
}
