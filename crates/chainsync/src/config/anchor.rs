//! The text form of a trust anchor.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroUsize;

use chainsync_core::{Anchor, Chain, Work};
use hex::FromHex;
use serde::{Deserialize, Serialize};

use super::secret_file::contains_secret;
use crate::anchor_check::{AnchorError, check_signers};

/// A file that holds only an `[anchor]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorDocument {
    /// The table.
    pub anchor: AnchorTable,
}

/// The `[anchor]` table. Its `Display` form is the TOML that `chainsync anchor export` prints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AnchorTable {
    /// Least total work of a chain that may be committed, in hex.
    pub min_chain_work: Option<String>,
    /// Hashes that the chain must have.
    pub checkpoints: Vec<Checkpoint>,
    /// Public keys of the nodes whose signatures a commit needs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub signers: Vec<String>,
    /// How many of `signers` must sign. If absent, a majority.
    pub signer_quorum: Option<NonZeroUsize>,
    /// Signatures of blocks up to this height count for nothing.
    pub revoked_height: Option<u64>,
}

/// The hash that the chain must have at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// The block's height.
    pub height: u64,
    /// The block's hash in the chain's usual hex spelling.
    pub hash: String,
    /// Body bytes of the chain up to and including this block, for the ETA.
    pub total_bytes: Option<u64>,
    /// The id of a snapshot of the executor's state after this block, in hex.
    pub snapshot: Option<String>,
}

impl AnchorTable {
    /// Spells `anchor` for `chain`.
    pub fn from_anchor(anchor: &Anchor, chain: &dyn Chain) -> Self {
        let work = anchor.min_chain_work;
        let checkpoints = anchor.checkpoints.iter();
        Self {
            min_chain_work: (!work.is_zero()).then(|| format!("{work:#x}")),
            checkpoints: checkpoints
                .map(|(height, hash)| Checkpoint {
                    height: *height,
                    hash: chain.format_hash(hash),
                    total_bytes: anchor.total_bytes.get(height).copied(),
                    snapshot: anchor.snapshots.get(height).map(hex::encode),
                })
                .collect(),
            signers: anchor.signers.iter().map(ToString::to_string).collect(),
            signer_quorum: anchor.signer_quorum,
            revoked_height: Some(anchor.revoked_height).filter(|height| *height > 0),
        }
    }

    /// Parses the hex values for `chain`.
    pub fn to_anchor(&self, chain: &dyn Chain) -> Result<Anchor, AnchorError> {
        let mut anchor = Anchor::default();
        self.add_to(&mut anchor, chain)?;
        check_signers(&anchor)?;
        Ok(anchor)
    }

    /// Adds this table's constraints to `anchor`. Returns whether the signers or the quorum that
    /// `anchor` already has override this table's.
    pub(crate) fn add_to(
        &self,
        anchor: &mut Anchor,
        chain: &dyn Chain,
    ) -> Result<bool, AnchorError> {
        if let Some(value) = &self.min_chain_work {
            let work =
                parse_work(value).ok_or_else(|| AnchorError::Work { value: value.clone() })?;
            anchor.min_chain_work = anchor.min_chain_work.max(work);
        }
        for &Checkpoint { height, hash: ref value, total_bytes, ref snapshot } in &self.checkpoints
        {
            anchor.total_bytes.extend(total_bytes.map(|bytes| (height, bytes)));
            let hash = chain
                .parse_hash(strip_hex_prefix(value).unwrap_or(value.trim()))
                .map_err(|_| AnchorError::Hash { height, value: value.clone() })?;
            if anchor.checkpoints.insert(height, hash).is_some_and(|other| other != hash) {
                return Err(AnchorError::Conflict { height });
            }
            if let Some(value) = snapshot {
                let id = <[u8; 32]>::from_hex(strip_hex_prefix(value).unwrap_or(value.trim()))
                    .map_err(|_| AnchorError::Snapshot { height, value: value.clone() })?;
                if anchor.snapshots.insert(height, id).is_some_and(|other| other != id) {
                    return Err(AnchorError::Conflict { height });
                }
            }
        }
        anchor.revoked_height = anchor.revoked_height.max(self.revoked_height.unwrap_or(0));
        self.add_signers_to(anchor)
    }

    /// A union of two lists would keep a key that the operator has removed from one of them.
    fn add_signers_to(&self, anchor: &mut Anchor) -> Result<bool, AnchorError> {
        let mut signers = BTreeSet::new();
        for (text, number) in self.signers.iter().zip(1..) {
            if contains_secret(text) {
                return Err(AnchorError::SecretSigner);
            }
            let key = text.parse().map_err(|cause| AnchorError::Signer { number, cause })?;
            if !signers.insert(key) {
                return Err(AnchorError::RepeatedSigner { key });
            }
        }
        if anchor.signers.is_empty() {
            anchor.signers = signers;
        } else if !signers.is_empty() && signers != anchor.signers {
            // A quorum that is no majority of the other list is below its default.
            let quorum = self.signer_quorum.filter(|it| it.get() > anchor.signers.len() / 2);
            anchor.signer_quorum = anchor.signer_quorum.or(quorum);
            return Ok(true);
        }
        Ok(self.signer_quorum.is_some_and(|it| *anchor.signer_quorum.get_or_insert(it) != it))
    }
}

fn strip_hex_prefix(text: &str) -> Option<&str> {
    let text = text.trim();
    text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))
}

/// Without a prefix, only the 64 digits that Bitcoin's RPC prints as `chainwork` are accepted: a
/// shorter number could be decimal.
fn parse_work(text: &str) -> Option<Work> {
    let digits = strip_hex_prefix(text).or(Some(text.trim()).filter(|text| text.len() == 64))?;
    Work::from_str_radix(digits, 16).ok().filter(|_| !digits.is_empty())
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, hash, total_bytes, snapshot } = self;
        let snapshot = snapshot.as_ref().map_or(String::new(), |it| format!(", snapshot = {it:?}"));
        let bytes = total_bytes.map_or(String::new(), |it| format!(", total_bytes = {it}"));
        write!(formatter, "{{ height = {height}, hash = {hash:?}{bytes}{snapshot} }}")
    }
}

impl fmt::Display for AnchorTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "[anchor]")?;
        if let Some(work) = &self.min_chain_work {
            writeln!(formatter, "min_chain_work = {work:?}")?;
        }
        if !self.signers.is_empty() {
            writeln!(formatter, "signers = {:#?}", self.signers)?;
        }
        if let Some(quorum) = self.signer_quorum {
            writeln!(formatter, "signer_quorum = {quorum}")?;
        }
        if let Some(height) = self.revoked_height {
            writeln!(formatter, "revoked_height = {height}")?;
        }
        writeln!(formatter, "checkpoints = [")?;
        for checkpoint in &self.checkpoints {
            writeln!(formatter, "    {checkpoint},")?;
        }
        writeln!(formatter, "]")
    }
}
