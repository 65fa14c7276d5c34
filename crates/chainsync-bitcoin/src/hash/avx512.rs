//! The SHA-256 compression function on 16 independent streams, one in each lane of AVX-512.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi32, _mm512_ror_epi32, _mm512_set1_epi32, _mm512_set4_epi32,
    _mm512_shuffle_epi8, _mm512_shuffle_i32x4, _mm512_srli_epi32, _mm512_ternarylogic_epi32,
    _mm512_unpackhi_epi32, _mm512_unpackhi_epi64, _mm512_unpacklo_epi32, _mm512_unpacklo_epi64,
};

use bytemuck::cast;

use super::Hash;

pub(super) const LANE_COUNT: usize = 16;
pub(super) type Block = [u8; 64];
/// Each word of the state, for every lane.
pub(super) type States = [[u32; LANE_COUNT]; 8];

/// The square roots of the first eight primes (FIPS 180-4, section 5.3.3).
pub(super) const INITIAL_STATES: States = [
    [0x6a09e667; LANE_COUNT],
    [0xbb67ae85; LANE_COUNT],
    [0x3c6ef372; LANE_COUNT],
    [0xa54ff53a; LANE_COUNT],
    [0x510e527f; LANE_COUNT],
    [0x9b05688c; LANE_COUNT],
    [0x1f83d9ab; LANE_COUNT],
    [0x5be0cd19; LANE_COUNT],
];
/// The cube roots of the first 64 primes (FIPS 180-4, section 4.2.2).
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];
/// Truth tables of three-input functions.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Exists only on a CPU that has the instructions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kernel(());

#[expect(unsafe_code, reason = "calls code for CPU features that are detected at run time")]
impl Kernel {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self(()))
    }

    /// Adds one block to the state of each lane.
    pub(super) fn compress(self, states: &mut States, blocks: &[Block; LANE_COUNT]) {
        // SAFETY: only `detect` creates `self`, after it has found both features.
        unsafe { compress_blocks(states, blocks) }
    }

    /// Returns the SHA-256 of the digest that each lane has completed.
    pub(super) fn hash_digests(self, states: &States) -> [Hash; LANE_COUNT] {
        // SAFETY: as in `compress`.
        unsafe { hash_digests(cast(*states)) }
    }

    /// Returns the double SHA-256 of each block.
    pub(super) fn hash_blocks(self, blocks: &[Block; LANE_COUNT]) -> [Hash; LANE_COUNT] {
        // SAFETY: as in `compress`.
        unsafe { hash_blocks(blocks) }
    }
}

/// Returns the last block of a message of `word_count` words, 8 or 16, without those words.
const fn create_padding(word_count: usize) -> [[u32; LANE_COUNT]; 16] {
    let mut words = [[0; LANE_COUNT]; 16];
    words[word_count % 16] = [1 << 31; LANE_COUNT];
    words[15] = [32 * word_count as u32; LANE_COUNT];
    words
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress_blocks(states: &mut States, blocks: &[Block; LANE_COUNT]) {
    *states = cast(compress_words(cast(*states), transpose_words(cast(*blocks))));
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_blocks(blocks: &[Block; LANE_COUNT]) -> [Hash; LANE_COUNT] {
    let state = compress_words(cast(INITIAL_STATES), transpose_words(cast(*blocks)));
    hash_digests(compress_words(state, cast(create_padding(16))))
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_digests(digests: [__m512i; 8]) -> [Hash; LANE_COUNT] {
    let mut words: [__m512i; 16] = cast(create_padding(8));
    words[..8].copy_from_slice(&digests);
    let state = compress_words(cast(INITIAL_STATES), words);
    words[..8].copy_from_slice(&state);
    let rows: [[Hash; 2]; LANE_COUNT] = cast(transpose_words(words));
    rows.map(|[hash, _]| hash)
}

#[target_feature(enable = "avx512f")]
fn compress_words(previous: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    let mut state = previous;
    // Unrolled, so that `words` and `state` stay in registers.
    macro_rules! run_rounds {
        ($first_round:expr; $($index:literal)*) => {$(
            if $first_round > 0 {
                words[$index] = expand_word(&words, $index);
            }
            state = run_round(state, words[$index], ROUND_CONSTANTS[$first_round + $index]);
        )*};
    }
    run_rounds!(0; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for first_round in [16, 32, 48] {
        run_rounds!(first_round; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, addend) in state.iter_mut().zip(previous) {
        *word = _mm512_add_epi32(*word, addend);
    }
    state
}

/// Converts between a block in each row and the same big-endian word of every block in each row.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    let byte_order = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    for row in &mut rows {
        *row = _mm512_shuffle_epi8(*row, byte_order);
    }
    for [a, b, c, d] in rows.as_chunks_mut().0 {
        let low = (_mm512_unpacklo_epi32(*a, *b), _mm512_unpacklo_epi32(*c, *d));
        let high = (_mm512_unpackhi_epi32(*a, *b), _mm512_unpackhi_epi32(*c, *d));
        (*a, *b) = (_mm512_unpacklo_epi64(low.0, low.1), _mm512_unpackhi_epi64(low.0, low.1));
        (*c, *d) = (_mm512_unpacklo_epi64(high.0, high.1), _mm512_unpackhi_epi64(high.0, high.1));
    }
    // Each 4x4 tile is transposed. What remains is to transpose the tiles.
    let split_tiles =
        |a, b| (_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0xdd>(a, b));
    for index in 0..4 {
        let upper = split_tiles(rows[index], rows[index + 4]);
        let lower = split_tiles(rows[index + 8], rows[index + 12]);
        (rows[index], rows[index + 8]) = split_tiles(upper.0, lower.0);
        (rows[index + 4], rows[index + 12]) = split_tiles(upper.1, lower.1);
    }
    rows
}

/// Returns the word of the message schedule that replaces `words[index]`.
#[inline]
#[target_feature(enable = "avx512f")]
fn expand_word(words: &[__m512i; 16], index: usize) -> __m512i {
    let (x, y) = (words[(index + 1) % 16], words[(index + 14) % 16]);
    let sigma0 =
        xor(_mm512_ror_epi32::<7>(x), _mm512_ror_epi32::<18>(x), _mm512_srli_epi32::<3>(x));
    let sigma1 =
        xor(_mm512_ror_epi32::<17>(y), _mm512_ror_epi32::<19>(y), _mm512_srli_epi32::<10>(y));
    _mm512_add_epi32(add(words[index], words[(index + 9) % 16], sigma0), sigma1)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round([a, b, c, d, e, f, g, h]: [__m512i; 8], word: __m512i, constant: u32) -> [__m512i; 8] {
    let sigma0 =
        xor(_mm512_ror_epi32::<2>(a), _mm512_ror_epi32::<13>(a), _mm512_ror_epi32::<22>(a));
    let sigma1 =
        xor(_mm512_ror_epi32::<6>(e), _mm512_ror_epi32::<11>(e), _mm512_ror_epi32::<25>(e));
    let input = add(h, word, _mm512_set1_epi32(constant.cast_signed()));
    let sum = add(input, _mm512_ternarylogic_epi32::<CHOICE>(e, f, g), sigma1);
    let next_a = add(sigma0, _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c), sum);
    [next_a, a, b, c, _mm512_add_epi32(d, sum), e, f, g]
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<XOR>(a, b, c)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_add_epi32(_mm512_add_epi32(a, b), c)
}
