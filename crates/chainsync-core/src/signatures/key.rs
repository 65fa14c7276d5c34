//! Ed25519 keys, and the signature of one block.

use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{Signature, Signer, VerifyingKey};

use crate::{BlockHash, BlockId};

/// Starts every signed message, so that a signature made for another purpose is never valid here.
const DOMAIN: &[u8] = b"chainsync committed block 1\n";

/// Text that is not a key. The message never quotes the text, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum KeyError {
    #[error("expected 64 hex digits")]
    Encoding,
    #[error("the digits are not an Ed25519 public key; check them for a typing error")]
    InvalidPoint,
}

fn decode_key(text: &str) -> Result<[u8; 32], KeyError> {
    let text = text.trim();
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).unwrap_or(text);
    hex::FromHex::from_hex(digits).map_err(|_| KeyError::Encoding)
}

/// A signer's public key. Its text form is 64 hex digits.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct PublicKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl PublicKey {
    pub(super) fn verify(&self, statement: &[u8], signature: &[u8; 64]) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(statement, &Signature::from_bytes(signature)))
            .is_ok()
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    /// Accepts only points of prime order, which rejects 15 of 16 mistyped keys.
    fn from_str(text: &str) -> Result<Self, KeyError> {
        let bytes = decode_key(text)?;
        match VerifyingKey::from_bytes(&bytes) {
            Ok(key) if !key.is_weak() && key.to_edwards().is_torsion_free() => Ok(Self(bytes)),
            _ => Err(KeyError::InvalidPoint),
        }
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A signer's secret key. Its `Debug` form omits the secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SigningKey(Box<ed25519_dalek::SigningKey>);

impl SigningKey {
    /// Derives the key from `secret`, which must be uniformly random outside tests.
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        Self(Box::new(ed25519_dalek::SigningKey::from_bytes(secret)))
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// States that `block` is committed on the chain that starts at `genesis_hash`.
    pub fn sign_block(&self, genesis_hash: BlockHash, block: BlockId) -> BlockSignature {
        let signature = self.sign(&encode_statement(genesis_hash, block));
        BlockSignature { signer: self.public_key(), block, signature }
    }

    pub(super) fn sign(&self, statement: &[u8]) -> [u8; 64] {
        self.0.sign(statement).to_bytes()
    }
}

impl FromStr for SigningKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        Ok(Self::from_secret(&decode_key(text)?))
    }
}

/// A signer's statement that it has committed a block, and so all of the block's ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct BlockSignature {
    /// Who signed.
    pub signer: PublicKey,
    /// What it committed.
    pub block: BlockId,
    /// Ed25519 signature of the genesis hash and `block`.
    #[serde(with = "serde_bytes")]
    pub signature: [u8; 64],
}

impl BlockSignature {
    /// Whether `signer` signed `block` for the chain that starts at `genesis_hash`.
    pub fn is_valid(&self, genesis_hash: BlockHash) -> bool {
        self.signer.verify(&encode_statement(genesis_hash, self.block), &self.signature)
    }
}

fn encode_statement(genesis_hash: BlockHash, block: BlockId) -> Vec<u8> {
    [DOMAIN, &genesis_hash.0, &block.height.to_le_bytes(), &block.hash.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_key_chain_height_and_hash() {
        let (genesis_hash, other_hash) = (BlockHash([1; 32]), BlockHash([3; 32]));
        let block = BlockId { height: 7, hash: BlockHash([2; 32]) };
        let signature = SigningKey::from_secret(&[9; 32]).sign_block(genesis_hash, block);
        assert!(signature.is_valid(genesis_hash));
        assert!(!signature.is_valid(other_hash));
        let forgeries = [
            BlockSignature { block: BlockId { height: 8, ..block }, ..signature },
            BlockSignature { block: BlockId { hash: other_hash, ..block }, ..signature },
            BlockSignature { signer: SigningKey::from_secret(&[8; 32]).public_key(), ..signature },
            BlockSignature { signer: PublicKey([0; 32]), signature: [0; 64], block },
        ];
        assert!(forgeries.iter().all(|forgery| !forgery.is_valid(genesis_hash)));
    }

    #[test]
    fn public_key_parses_in_any_spelling_and_rejects_weak_points() {
        let key = SigningKey::from_secret(&[9; 32]).public_key();
        assert_eq!(key.to_string().parse(), Ok(key));
        assert_eq!(format!(" 0x{key}\r\n").to_uppercase().parse(), Ok(key));
        assert_eq!(key.to_string()[1..].parse::<PublicKey>(), Err(KeyError::Encoding));
        assert_eq!("00".repeat(32).parse::<PublicKey>(), Err(KeyError::InvalidPoint));
    }

    #[test]
    fn debug_form_omits_the_secret() {
        let text = format!("{:?}", SigningKey::from_secret(&[171; 32]));
        assert!(!text.contains("171, 171") && !text.contains("abab"), "{text}");
    }
}
