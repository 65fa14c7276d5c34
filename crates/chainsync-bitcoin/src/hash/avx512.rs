//! The kernel for AVX-512, in which each vector has one word of every lane.

use std::arch::asm;
use std::arch::x86_64::{
    __m512i, _mm512_add_epi32, _mm512_ror_epi32, _mm512_set1_epi32, _mm512_set4_epi32,
    _mm512_shuffle_epi8, _mm512_shuffle_i32x4, _mm512_srli_epi32, _mm512_sub_epi32,
    _mm512_ternarylogic_epi32, _mm512_unpackhi_epi32, _mm512_unpackhi_epi64, _mm512_unpacklo_epi32,
    _mm512_unpacklo_epi64,
};

use bytemuck::cast;

use super::Hash;
use super::kernel::{
    Block, INITIAL_STATE, Kernel, LANE_COUNT, ROUND_CONSTANTS, State, create_padding,
};

/// Each word of the state, for every lane.
type States = [[u32; LANE_COUNT]; 8];

/// Truth tables of three-input functions.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Avx512(());

#[expect(unsafe_code, reason = "calls code for CPU features that are detected at run time")]
impl Kernel for Avx512 {
    type States = States;

    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self(()))
    }

    fn get_state(states: &States, lane: usize) -> State {
        std::array::from_fn(|index| states[index][lane])
    }

    fn set_state(states: &mut States, lane: usize, state: State) {
        states.iter_mut().zip(state).for_each(|(words, word)| words[lane] = word);
    }

    fn compress(self, states: &mut States, blocks: &[&Block; LANE_COUNT]) {
        // SAFETY: only `detect` creates `self`, after it has found both features.
        unsafe { compress_blocks(states, blocks) }
    }

    fn hash_digests(self, states: &States) -> [Hash; LANE_COUNT] {
        // SAFETY: as in `compress`.
        unsafe { hash_digests(cast(*states)) }
    }

    fn hash_blocks(self, blocks: &[Block; LANE_COUNT]) -> [Hash; LANE_COUNT] {
        // SAFETY: as in `compress`.
        unsafe { hash_blocks(blocks) }
    }
}

#[inline(always)]
fn broadcast_words<const N: usize>(words: [u32; N]) -> [__m512i; N] {
    let mut vectors = [cast([0u32; LANE_COUNT]); N];
    for (vector, word) in vectors.iter_mut().zip(words) {
        *vector = cast([word; LANE_COUNT]);
    }
    vectors
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress_blocks(states: &mut States, blocks: &[&Block; LANE_COUNT]) {
    let mut rows = [_mm512_set1_epi32(0); LANE_COUNT];
    for (row, block) in rows.iter_mut().zip(blocks) {
        *row = cast(**block);
    }
    *states = cast(compress_words(cast(*states), transpose_words(rows)));
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_blocks(blocks: &[Block; LANE_COUNT]) -> [Hash; LANE_COUNT] {
    let state = compress_words(broadcast_words(INITIAL_STATE), transpose_words(cast(*blocks)));
    hash_digests(compress_words(state, broadcast_words(create_padding(16))))
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_digests(digests: [__m512i; 8]) -> [Hash; LANE_COUNT] {
    let mut words = broadcast_words(create_padding(8));
    words[..8].copy_from_slice(&digests);
    let state = compress_words(broadcast_words(INITIAL_STATE), words);
    words[..8].copy_from_slice(&state);
    let mut hashes = [Hash::default(); LANE_COUNT];
    for (hash, row) in hashes.iter_mut().zip(transpose_words(words)) {
        [*hash, _] = cast::<_, [Hash; 2]>(row);
    }
    hashes
}

#[target_feature(enable = "avx512f")]
fn compress_words(previous: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    let mut state = previous;
    // Unrolled, so that `words` and `state` stay in registers.
    macro_rules! run_rounds {
        ($constants:expr, $is_expanded:literal; $($index:literal)*) => {$(
            if $is_expanded {
                words[$index] = expand_word(&words, $index);
            }
            state = run_round(state, words[$index], $constants[$index]);
        )*};
    }
    run_rounds!(ROUND_CONSTANTS, false; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for constants in &ROUND_CONSTANTS.as_chunks::<16>().0[1..] {
        run_rounds!(constants, true; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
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
    add(add(add(words[index], words[(index + 9) % 16]), sigma0), sigma1)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round([a, b, c, d, e, f, g, h]: [__m512i; 8], word: __m512i, constant: u32) -> [__m512i; 8] {
    let sigma0 =
        xor(_mm512_ror_epi32::<2>(a), _mm512_ror_epi32::<13>(a), _mm512_ror_epi32::<22>(a));
    let sigma1 =
        xor(_mm512_ror_epi32::<6>(e), _mm512_ror_epi32::<11>(e), _mm512_ror_epi32::<25>(e));
    // The newest operands are added last, so that `a` and `e` each wait for three instructions.
    let input = add(add(add(word, _mm512_set1_epi32(constant.cast_signed())), h), d);
    let next_e = add(add(input, _mm512_ternarylogic_epi32::<CHOICE>(e, f, g)), sigma1);
    let sum = add(_mm512_sub_epi32(next_e, d), _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c));
    [add(sum, sigma0), a, b, c, next_e, e, f, g]
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor(a: __m512i, b: __m512i, c: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<XOR>(a, b, c)
}

/// The compiler does not reassociate these sums. Its own order lengthens the critical path.
#[inline]
#[target_feature(enable = "avx512f")]
#[expect(unsafe_code, reason = "`black_box` would move the sum to memory")]
fn add(a: __m512i, b: __m512i) -> __m512i {
    let mut sum = _mm512_add_epi32(a, b);
    // SAFETY: the template has no instruction.
    unsafe { asm!("/* {} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags)) };
    sum
}
