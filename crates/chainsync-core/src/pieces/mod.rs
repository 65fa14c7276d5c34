//! Large bodies in verified byte ranges, called *pieces*. See `journal/body-pieces.md`.
//!
//! A reply holds consecutive pieces and the body's [`Outline`], which has the hash of every piece.
//! Where a header commits to the outline, each piece is proven on arrival and may be relayed at
//! once. Elsewhere the outline is its sender's claim, and is judged when the body is complete.

mod assembly;
mod outline;

use std::ops::Range;

pub use assembly::{Assembly, AssemblyIndex, AssemblyState, BodyPart, BodyScope};
pub use outline::{Outline, OutlineCache};

use crate::Chain;
use crate::wire::MAX_RUN_BYTES;

/// Most pieces of one body, so that a set of them is a `u128`.
pub const MAX_PIECE_COUNT: u8 = 128;

/// Indexes of consecutive pieces. Those beyond the end of a body are empty.
pub type PieceRange = Range<u8>;

/// Returns the set with a bit for each of `pieces`.
pub fn create_mask(pieces: &PieceRange) -> u128 {
    let create_suffix = |index: u8| u128::MAX.unbounded_shl(index.into());
    create_suffix(pieces.start) & !create_suffix(pieces.end)
}

/// How the bodies of one chain are divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceLayout {
    /// A power of two, so that a piece is a subtree of the body's BLAKE3 tree.
    piece_length: usize,
    max_body_length: usize,
}

impl PieceLayout {
    /// Returns the layout of `chain`.
    pub fn new(chain: &dyn Chain) -> Self {
        Self::with_max_body_length(chain.max_body_length())
    }

    pub(crate) fn with_max_body_length(max_body_length: usize) -> Self {
        let min_length = max_body_length.div_ceil(MAX_PIECE_COUNT.into());
        Self { piece_length: min_length.next_power_of_two().max(MAX_RUN_BYTES), max_body_length }
    }

    /// Length of every piece but the last.
    pub fn piece_length(&self) -> usize {
        self.piece_length
    }

    /// Returns the number of pieces of a body. An empty body has one.
    pub fn count_pieces(&self, body_length: usize) -> u8 {
        body_length.clamp(1, self.max_body_length.max(1)).div_ceil(self.piece_length) as u8
    }

    /// Returns the offsets of `pieces` in a body.
    pub fn locate_pieces(&self, body_length: usize, pieces: &PieceRange) -> Range<usize> {
        let get_offset = |index: u8| body_length.min(usize::from(index) * self.piece_length);
        get_offset(pieces.start)..get_offset(pieces.end)
    }

    /// Returns the length of the encoded outline of a body.
    pub fn compute_outline_length(&self, body_length: usize) -> usize {
        usize::from(self.count_pieces(body_length)) * blake3::OUT_LEN + size_of::<u32>()
    }

    /// Returns the length of the reply for `pieces` of a body.
    pub fn compute_reply_length(&self, body_length: usize, pieces: &PieceRange) -> usize {
        self.locate_pieces(body_length, pieces).len() + self.compute_outline_length(body_length)
    }
}
