//! BLAKE3 on 32 chunks at once, for long inputs on a CPU with AVX-512.
//!
//! The `blake3` crate hashes 16 chunks at once, which is bound by instruction latency and stalls
//! on input that is not in the CPU cache. This interleaves two such groups and prefetches the next
//! 32 chunks between the rounds. See `journal/cpu-cost.md`.
#![allow(clippy::needless_range_loop, reason = "indices follow the BLAKE3 specification")]

use std::arch::x86_64::*;
use std::hint::black_box;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use blake3::{BLOCK_LEN, CHUNK_LEN, Hasher};
use bytemuck::{cast, cast_ref, cast_slice};

/// A shorter input leaves too many lanes empty.
const MIN_LENGTH: usize = 128 * 1024;
/// The chaining values of this many chunks are on the stack at once.
const MAX_CHUNK_COUNT: usize = 1024;
const LANE_COUNT: usize = 16;
const GROUP_COUNT: usize = 2;
const BATCH_COUNT: usize = GROUP_COUNT * LANE_COUNT;
const BLOCKS_PER_CHUNK: usize = CHUNK_LEN / BLOCK_LEN;

const ROUND_COUNT: usize = 7;
const CHUNK_START: i32 = 1;
const CHUNK_END: i32 = 2;
const PARENT: i32 = 4;
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
/// The order of the message words in each round.
const SCHEDULE: [[usize; 16]; ROUND_COUNT] = {
    let permutation = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    let mut schedule = [[0; 16]; ROUND_COUNT];
    let mut index = 0;
    while index < 16 * ROUND_COUNT {
        let (round, word) = (index / 16, index % 16);
        schedule[round][word] =
            if round == 0 { word } else { schedule[round - 1][permutation[word]] };
        index += 1;
    }
    schedule
};

type Block = [u8; BLOCK_LEN];
/// Sixteen words of a state or a message. Each lane belongs to another input.
type Words = [__m512i; 16];

/// Applies one half of the function G to the columns (slope 0) or the diagonals (slope 1). A
/// function with a target feature cannot be forced inline, and a call would spill every register.
macro_rules! mix_words {
    ($states:ident, $messages:ident, $round:ident, slope = $slope:literal, half = $half:literal,
     $d_bits:literal, $b_bits:literal) => {
        for group in 0..GROUP_COUNT {
            for a in 0..4 {
                let (b, c) = (4 + (a + $slope) % 4, 8 + (a + 2 * $slope) % 4);
                let d = 12 + (a + 3 * $slope) % 4;
                let word = $messages[group][SCHEDULE[$round][8 * $slope + 2 * a + $half]];
                let state = &mut $states[group];
                state[a] = _mm512_add_epi32(_mm512_add_epi32(state[a], word), state[b]);
                state[d] = _mm512_ror_epi32::<$d_bits>(_mm512_xor_si512(state[d], state[a]));
                state[c] = _mm512_add_epi32(state[c], state[d]);
                state[b] = _mm512_ror_epi32::<$b_bits>(_mm512_xor_si512(state[b], state[c]));
            }
        }
    };
}

/// Returns the hash of `input`, or `None` if it is too short or the CPU has no AVX-512.
pub(crate) fn try_hash(input: &[u8]) -> Option<[u8; 32]> {
    if input.len() < 2 * MIN_LENGTH || !is_x86_feature_detected!("avx512f") {
        return None;
    }
    // SAFETY: the CPU has the only feature that the function requires.
    #[expect(unsafe_code, reason = "calls a function with a target feature")]
    let [left, right] = unsafe { hash_children(input, 0) };
    Some(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// Hashes both children of the subtree `input`, which starts `offset` bytes into the whole input.
#[target_feature(enable = "avx512f")]
fn hash_children(input: &[u8], offset: usize) -> [ChainingValue; 2] {
    let (left, right) = input.split_at(hazmat::left_subtree_len(input.len() as u64) as usize);
    [hash_subtree(left, offset), hash_subtree(right, offset + left.len())]
}

#[target_feature(enable = "avx512f")]
fn hash_subtree(input: &[u8], offset: usize) -> ChainingValue {
    if input.len() < MIN_LENGTH {
        hash_with_library(input, offset)
    } else if input.len() <= MAX_CHUNK_COUNT * CHUNK_LEN {
        hash_by_levels(input, offset)
    } else {
        let [left, right] = hash_children(input, offset);
        hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
    }
}

fn hash_with_library(input: &[u8], offset: usize) -> ChainingValue {
    Hasher::new().set_input_offset(offset as u64).update(input).finalize_non_root()
}

/// Hashes the chunks of a subtree, and then each level of parents in place.
#[inline(never)]
#[target_feature(enable = "avx512f")]
fn hash_by_levels(input: &[u8], offset: usize) -> ChainingValue {
    let (chunks, partial_chunk) = input.as_chunks::<CHUNK_LEN>();
    let mut values = [[0; 32]; MAX_CHUNK_COUNT];
    for (index, batch) in chunks.chunks(BATCH_COUNT).enumerate() {
        let start = index * BATCH_COUNT;
        let counter = (offset / CHUNK_LEN + start) as u64;
        let output = compress_batch::<BLOCKS_PER_CHUNK>(cast_slice(batch), counter);
        values[start..start + BATCH_COUNT].copy_from_slice(&output);
    }
    if !partial_chunk.is_empty() {
        values[chunks.len()] = hash_with_library(partial_chunk, offset + size_of_val(chunks));
    }
    let mut count = input.len().div_ceil(CHUNK_LEN);
    while count > 1 {
        let pair_count = count / 2;
        for start in (0..pair_count).step_by(BATCH_COUNT) {
            let end = pair_count.min(start + BATCH_COUNT);
            let output = compress_batch::<1>(cast_slice(&values[2 * start..2 * end]), 0);
            values[start..end].copy_from_slice(&output[..end - start]);
        }
        // A value without a sibling moves up one level unchanged.
        values[pair_count] = values[count - 1];
        count = count.div_ceil(2);
    }
    values[0]
}

/// Hashes 1 to [`BATCH_COUNT`] inputs: parents if `BLOCK_COUNT` is 1, and otherwise chunks whose
/// numbers start at `counter`, a multiple of [`BATCH_COUNT`]. Spare lanes repeat the last input.
#[target_feature(enable = "avx512f")]
fn compress_batch<const BLOCK_COUNT: usize>(
    inputs: &[[Block; BLOCK_COUNT]],
    counter: u64,
) -> [ChainingValue; BATCH_COUNT] {
    let (is_parent, last_index) = (BLOCK_COUNT == 1, inputs.len() - 1);
    let mut states = [[_mm512_setzero_si512(); 16]; GROUP_COUNT];
    let (mut messages, mut counters) = (states, [[0; LANE_COUNT]; GROUP_COUNT]);
    for state in &mut states {
        for word in 0..8 {
            state[word] = _mm512_set1_epi32(IV[word] as i32);
        }
    }
    for lane in 0..if is_parent { 0 } else { BATCH_COUNT } {
        counters.as_flattened_mut()[lane] = counter as u32 + lane as u32;
    }
    let next_batch = inputs.as_ptr().wrapping_add(BATCH_COUNT).cast::<Block>();
    for block in 0..BLOCK_COUNT {
        let flags = match block {
            _ if is_parent => PARENT,
            0 => CHUNK_START,
            _ if block == BLOCK_COUNT - 1 => CHUNK_END,
            _ => 0,
        };
        for group in 0..GROUP_COUNT {
            let mut rows = [&inputs[0][block]; LANE_COUNT];
            for lane in 0..LANE_COUNT {
                rows[lane] = &inputs[last_index.min(group * LANE_COUNT + lane)][block];
            }
            transpose(rows, &mut messages[group]);
        }
        // The states fill all 32 registers, so the messages must stay in memory.
        let messages = black_box(&messages);
        let mut words = states;
        for group in 0..GROUP_COUNT {
            for word in 0..4 {
                words[group][8 + word] = _mm512_set1_epi32(IV[word] as i32);
            }
            words[group][12] = cast(counters[group]);
            words[group][13] = _mm512_set1_epi32((counter >> 32) as i32);
            words[group][14] = _mm512_set1_epi32(BLOCK_LEN as i32);
            words[group][15] = _mm512_set1_epi32(flags);
        }
        for round in 0..ROUND_COUNT {
            let first_line = block * BATCH_COUNT + round * BATCH_COUNT / ROUND_COUNT;
            for line in 0..if is_parent { 0 } else { BATCH_COUNT.div_ceil(ROUND_COUNT) } {
                _mm_prefetch::<_MM_HINT_T1>(next_batch.wrapping_add(first_line + line).cast());
            }
            mix_words!(words, messages, round, slope = 0, half = 0, 16, 12);
            mix_words!(words, messages, round, slope = 0, half = 1, 8, 7);
            mix_words!(words, messages, round, slope = 1, half = 0, 16, 12);
            mix_words!(words, messages, round, slope = 1, half = 1, 8, 7);
        }
        for group in 0..GROUP_COUNT {
            for word in 0..8 {
                states[group][word] = _mm512_xor_si512(words[group][word], words[group][word + 8]);
            }
        }
    }
    for group in 0..GROUP_COUNT {
        let rows: &[Block; 16] = cast_ref(&states[group]);
        transpose(rows.each_ref(), &mut messages[group]);
    }
    let rows: &[[ChainingValue; 2]; BATCH_COUNT] = cast_ref(&messages);
    std::array::from_fn(|lane| rows[lane][0])
}

/// Transposes a matrix of 16 by 16 words, by interleaving rows at the distances 1, 2, 4 and 8.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(blocks: [&Block; 16], output: &mut Words) {
    let (mut rows, mut next) = ([_mm512_setzero_si512(); 16], [_mm512_setzero_si512(); 16]);
    for row in 0..16 {
        rows[row] = cast(*blocks[row]);
    }
    for pair in 0..8 {
        let row = 2 * pair;
        next[row] = _mm512_unpacklo_epi32(rows[row], rows[row + 1]);
        next[row + 1] = _mm512_unpackhi_epi32(rows[row], rows[row + 1]);
    }
    for pair in 0..8 {
        let row = pair / 2 * 4 + pair % 2;
        rows[2 * pair] = _mm512_unpacklo_epi64(next[row], next[row + 2]);
        rows[2 * pair + 1] = _mm512_unpackhi_epi64(next[row], next[row + 2]);
    }
    for pair in 0..8 {
        let row = pair / 4 * 8 + pair % 4;
        next[row] = _mm512_shuffle_i32x4::<0x88>(rows[row], rows[row + 4]);
        next[row + 4] = _mm512_shuffle_i32x4::<0xdd>(rows[row], rows[row + 4]);
    }
    for row in 0..8 {
        output[row] = _mm512_shuffle_i32x4::<0x88>(next[row], next[row + 8]);
        output[row + 8] = _mm512_shuffle_i32x4::<0xdd>(next[row], next[row + 8]);
    }
}
