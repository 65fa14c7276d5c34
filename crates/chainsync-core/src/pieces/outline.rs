//! The list of a body's piece hashes, which proves any of its pieces.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use blake3::hazmat::{self, HasherExt, Mode};

use super::{PieceLayout, PieceRange};
use crate::{BlockHash, BodyError};

/// At most 4 MiB, and 1 MiB for bodies of 8 MB.
const MAX_CACHED_COUNT: usize = 1024;

type Hash = [u8; blake3::OUT_LEN];

/// The length of a body, and one level of its BLAKE3 tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    /// Length of the body.
    pub body_length: usize,
    /// The BLAKE3 hash of the body, which follows from `piece_hashes`.
    pub root: Hash,
    /// The chaining value of each piece, or `root` if there is only one.
    pub piece_hashes: Vec<Hash>,
}

impl Outline {
    /// Hashes `body`.
    pub fn compute(layout: PieceLayout, body: &[u8]) -> Self {
        let pieces = 0..layout.count_pieces(body.len());
        Self::from_hashes(body.len(), hash_pieces(layout, body.len(), &pieces, body).collect())
    }

    fn from_hashes(body_length: usize, piece_hashes: Vec<Hash>) -> Self {
        Self { body_length, root: merge_hashes(&piece_hashes, true), piece_hashes }
    }

    /// Returns the bytes that follow the pieces in a reply.
    pub fn encode(&self) -> Vec<u8> {
        [self.piece_hashes.as_flattened(), &(self.body_length as u32).to_le_bytes()].concat()
    }

    /// Splits the reply for `pieces` into its outline and its data, and checks that they agree.
    pub fn parse_reply<'a>(
        layout: PieceLayout,
        pieces: &PieceRange,
        reply: &'a [u8],
    ) -> Result<(Self, &'a [u8]), BodyError> {
        let body_length = reply.last_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes) as usize);
        if body_length > layout.max_body_length
            || reply.len() != layout.compute_reply_length(body_length, pieces)
        {
            return Err(BodyError(format!(
                "{} bytes are not pieces {pieces:?} of a valid body of {body_length} bytes",
                reply.len()
            )));
        }
        let (data, rest) = reply.split_at(layout.locate_pieces(body_length, pieces).len());
        let outline = Self::from_hashes(body_length, rest.as_chunks().0.to_vec());
        if !outline.matches_pieces(layout, pieces, data) {
            return Err(BodyError(format!("pieces {pieces:?} differ from their hashes")));
        }
        Ok((outline, data))
    }

    /// Whether `data` is exactly `pieces` of the body.
    pub fn matches_pieces(&self, layout: PieceLayout, pieces: &PieceRange, data: &[u8]) -> bool {
        let expected = self.piece_hashes.iter().copied().take(pieces.end.into());
        data.len() == layout.locate_pieces(self.body_length, pieces).len()
            && hash_pieces(layout, self.body_length, pieces, data)
                .eq(expected.skip(pieces.start.into()))
    }
}

/// Hashes those of `pieces` that the body has. `data` is their concatenation.
fn hash_pieces(
    layout: PieceLayout,
    body_length: usize,
    pieces: &PieceRange,
    data: &[u8],
) -> impl Iterator<Item = Hash> {
    let (count, start) =
        (layout.count_pieces(body_length), layout.locate_pieces(body_length, pieces).start);
    (pieces.start..pieces.end.min(count)).map(move |index| {
        let offsets = layout.locate_pieces(body_length, &(index..index + 1));
        let mut hasher = blake3::Hasher::new();
        hasher.set_input_offset(offsets.start as u64);
        hasher.update(&data[offsets.start - start..offsets.end - start]);
        if count == 1 { hasher.finalize().into() } else { hasher.finalize_non_root() }
    })
}

/// Returns the hash of the subtree with the children `hashes`, of which there is at least one.
fn merge_hashes(hashes: &[Hash], is_root: bool) -> Hash {
    if let [hash] = hashes {
        return *hash;
    }
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    let (left, right) = (merge_hashes(left, false), merge_hashes(right, false));
    if is_root {
        hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
    } else {
        hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
    }
}

/// The outlines that a server computed last, so that it hashes a body once and not for each piece.
#[derive(Debug, Default)]
pub struct OutlineCache {
    outlines: BTreeMap<BlockHash, Arc<Outline>>,
    order: VecDeque<BlockHash>,
}

impl OutlineCache {
    /// Returns the outline of the body of the block `hash`.
    pub fn get(&self, hash: &BlockHash) -> Option<Arc<Outline>> {
        self.outlines.get(hash).cloned()
    }

    /// Adds the outline of a verified body, and returns it.
    pub fn insert(&mut self, hash: BlockHash, outline: Outline) -> Arc<Outline> {
        let outline = Arc::new(outline);
        if self.outlines.insert(hash, outline.clone()).is_none() {
            self.order.push_back(hash);
        }
        for hash in self.order.drain(..self.order.len().saturating_sub(MAX_CACHED_COUNT)) {
            self.outlines.remove(&hash);
        }
        outline
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const LAYOUT: PieceLayout = PieceLayout { piece_length: 2048, max_body_length: 128 * 2048 };

    /// Returns a body, a range that may exceed it, and the reply.
    fn draw_reply(rng: &mut SmallRng) -> (Vec<u8>, PieceRange, Vec<u8>) {
        let count = rng.random_range(0..=128_usize) >> rng.random_range(0..6);
        let deficit = [0, 1, 2047, rng.random_range(0..2048)][rng.random_range(0..4)];
        let mut body = vec![0; (count * 2048).saturating_sub(deficit)];
        rng.fill(&mut body[..]);
        let start = rng.random_range(0..=count.min(127) as u8);
        let pieces = start..rng.random_range(start + 1..=(start + 4).min(128));
        let data = &body[LAYOUT.locate_pieces(body.len(), &pieces)];
        let reply = [data, &Outline::compute(LAYOUT, &body).encode()].concat();
        (body, pieces, reply)
    }

    #[test]
    fn reply_proves_the_plain_blake3_hash_of_its_body() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (body, pieces, reply) = draw_reply(&mut rng);
            let (outline, data) = Outline::parse_reply(LAYOUT, &pieces, &reply).unwrap();
            assert_eq!(
                (outline.body_length, outline.root),
                (body.len(), blake3::hash(&body).into())
            );
            assert_eq!(data, &body[LAYOUT.locate_pieces(body.len(), &pieces)]);
        }
    }

    #[test]
    fn mutated_reply_never_panics_or_proves_other_bytes() {
        let (mut rng, mut parsed_count) = (SmallRng::seed_from_u64(2), 0);
        for _ in 0..20_000 {
            let (body, mut pieces, mut reply) = draw_reply(&mut rng);
            let index =
                reply.len() - 1 - (rng.random_range(0..reply.len()) >> rng.random_range(0..12));
            match rng.random_range(0..5) {
                0 => reply.truncate(index),
                1 => drop(reply.drain(..=index)),
                2 => reply.insert(index, rng.random()),
                3 => pieces = pieces.start.saturating_sub(1)..rng.random_range(pieces.start..=128),
                _ => reply[index] ^= 1 << rng.random_range(0..8),
            }
            let Ok((outline, data)) = Outline::parse_reply(LAYOUT, &pieces, &reply) else {
                continue;
            };
            parsed_count += 1;
            if (outline.body_length, outline.root) == (body.len(), blake3::hash(&body).into()) {
                assert_eq!(data, &body[LAYOUT.locate_pieces(body.len(), &pieces)]);
            }
        }
        assert!(parsed_count > 1000, "{parsed_count}");
    }
}
