//! Signatures of keys that this node's anchor does not list. They are only relayed, so that a
//! node with another list, or none, does not cut its peers off from their signers.

use std::collections::BTreeMap;

use crate::{BlockSignature, PeerId, PublicKey};

const MAX_KEY_COUNT: usize = 16;

#[derive(Debug)]
struct Entry {
    signature: BlockSignature,
    /// The peer that first sent the key, while it is connected.
    source: Option<PeerId>,
}

/// The highest signature of each key. Anyone can make keys, so peers share the entries evenly.
#[derive(Debug, Default)]
pub(super) struct UnlistedSignatures(BTreeMap<PublicKey, Entry>);

impl UnlistedSignatures {
    pub(super) fn iter(&self) -> impl Iterator<Item = BlockSignature> {
        self.0.values().map(|entry| entry.signature)
    }

    pub(super) fn is_new(&self, signature: &BlockSignature) -> bool {
        let entry = self.0.get(&signature.signer);
        entry.is_none_or(|entry| entry.signature.block.height < signature.block.height)
    }

    /// Keeps a new, valid signature, unless its key is new too and `peer` has had its share.
    pub(super) fn insert(&mut self, peer: PeerId, signature: BlockSignature) {
        if self.0.len() == MAX_KEY_COUNT && !self.0.contains_key(&signature.signer) {
            let Some(key) = self.find_evictable_key(peer) else { return };
            self.0.remove(&key);
        }
        let entry = Entry { signature, source: Some(peer) };
        let entry = self.0.entry(signature.signer).or_insert(entry);
        *entry = Entry { signature, source: entry.source.or(Some(peer)) };
    }

    fn find_evictable_key(&self, peer: PeerId) -> Option<PublicKey> {
        let count_keys = |peer| self.0.values().filter(|entry| entry.source == Some(peer)).count();
        let counts =
            self.0.iter().map(|(key, it)| (it.source.map_or(usize::MAX, count_keys), *key));
        counts.max().filter(|(count, _)| *count > count_keys(peer)).map(|(_, key)| key)
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        for entry in self.0.values_mut() {
            entry.source.take_if(|source| *source == peer);
        }
    }

    /// Removes and returns the signature of a key that the anchor now lists.
    pub(super) fn remove_key(&mut self, key: &PublicKey) -> Option<BlockSignature> {
        self.0.remove(key).map(|entry| entry.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockId;

    fn build_signature(key: u8) -> BlockSignature {
        BlockSignature {
            signer: PublicKey([key; 32]),
            block: BlockId::default(),
            signature: [0; 64],
        }
    }

    #[test]
    fn one_peer_with_many_keys_cannot_displace_the_keys_of_another() {
        let mut table = UnlistedSignatures::default();
        (10..100).for_each(|key| table.insert(PeerId(1), build_signature(key)));
        (0..3).for_each(|key| table.insert(PeerId(2), build_signature(key)));
        (100..200).for_each(|key| table.insert(PeerId(1), build_signature(key)));
        assert_eq!(table.iter().count(), MAX_KEY_COUNT);
        assert!((0..3).all(|key| !table.is_new(&build_signature(key))));
    }
}
