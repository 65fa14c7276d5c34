//! A signer's answer to a nonce, and the hash tree by which one signature covers many nonces.

use super::{Heartbeat, SigningKey};

/// Starts every signed answer, so that it is never valid as another statement.
const DOMAIN: &[u8] = b"chainsync lease 1\n";

/// A value that nobody could compute before its sender did.
pub type Nonce = [u8; 32];

/// Proof that `heartbeat` was still its signer's latest after `nonce` was created.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseAnswer {
    /// The signer's latest heartbeat, which has its own signature.
    pub heartbeat: Heartbeat,
    /// Ed25519 signature of the heartbeat's signature, and of the root that `path` leads to.
    pub signature: [u8; 64],
    /// A nonce that the receiver has sent.
    pub nonce: Nonce,
    /// The sibling hashes from `nonce` up to the root.
    pub path: Vec<Nonce>,
}

impl LeaseAnswer {
    /// Most hashes in `path`.
    pub const MAX_PATH_LENGTH: usize = 128;

    /// Whether `signature` covers `nonce`. Does not verify the heartbeat.
    pub fn is_valid(&self) -> bool {
        let root = self.path.iter().copied().fold(self.nonce, hash_pair);
        self.heartbeat.signer.verify(&encode_statement(&self.heartbeat, root), &self.signature)
    }

    /// The bytes that it occupies in memory, which exceed those of its frame.
    pub(crate) fn get_length(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.path[..])
    }
}

impl SigningKey {
    /// States that `heartbeat` is this key's latest, now that the signer has `nonce`.
    pub fn sign_answer(&self, heartbeat: Heartbeat, nonce: Nonce) -> LeaseAnswer {
        let signature = self.sign(&encode_statement(&heartbeat, nonce));
        LeaseAnswer { heartbeat, signature, nonce, path: Vec::new() }
    }
}

fn encode_statement(heartbeat: &Heartbeat, root: Nonce) -> Vec<u8> {
    [DOMAIN, &heartbeat.signature, &root].concat()
}

/// A path proves only that its root was computed after its leaf, so it needs no positions.
fn hash_pair(left: Nonce, right: Nonce) -> Nonce {
    blake3::hash([left.min(right), left.max(right)].as_flattened()).into()
}

/// A binary hash tree: its levels, from the leaves to the root.
#[derive(Debug)]
pub(super) struct NonceTree(Vec<Vec<Nonce>>);

impl NonceTree {
    /// `leaves` must not be empty.
    pub(super) fn new(leaves: Vec<Nonce>) -> Self {
        let hash_level = |level: &Vec<Nonce>| {
            let parents = level.chunks(2).filter_map(|it| it.iter().copied().reduce(hash_pair));
            (level.len() > 1).then(|| parents.collect())
        };
        Self(std::iter::successors(Some(leaves), hash_level).collect())
    }

    pub(super) fn get_root(&self) -> Nonce {
        self.0[self.0.len() - 1][0]
    }

    /// Converts an `answer` to the root into one to the leaf at `index`.
    pub(super) fn extend_answer(&self, answer: &LeaseAnswer, index: usize) -> LeaseAnswer {
        let siblings = (0..).zip(&self.0).filter_map(|(shift, it)| it.get((index >> shift) ^ 1));
        let path = siblings.chain(&answer.path).copied().collect();
        LeaseAnswer { nonce: self.0[0][index], path, ..*answer }
    }
}
