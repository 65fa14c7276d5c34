//! The kernel for the SHA extensions. One stream waits for each round's result, so several lanes
//! are interleaved.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32, _mm_alignr_epi8, _mm_set_epi32, _mm_sha256msg1_epu32,
    _mm_sha256msg2_epu32, _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
    _mm_unpackhi_epi64, _mm_unpacklo_epi64,
};

use bytemuck::cast;

use super::Hash;
use super::kernel::{
    Block, INITIAL_STATE, Kernel, LANE_COUNT, ROUND_CONSTANTS, State, create_padding,
};

/// Lanes in progress at once. Each takes six of the 16 registers.
const WIDTH: usize = 2;

/// The instructions keep the words of a state in two vectors, in this order.
const WORD_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];
type States = [[u32; 8]; LANE_COUNT];
type Halves = [__m128i; 2];
type Words = [__m128i; 4];

#[derive(Clone, Copy, Debug)]
pub(super) struct ShaExtensions(());

#[expect(unsafe_code, reason = "calls code for CPU features that are detected at run time")]
impl Kernel for ShaExtensions {
    type States = States;

    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then_some(Self(()))
    }

    fn get_state(states: &States, lane: usize) -> State {
        let mut state = [0; 8];
        WORD_ORDER.into_iter().zip(states[lane]).for_each(|(index, word)| state[index] = word);
        state
    }

    fn set_state(states: &mut States, lane: usize, state: State) {
        states[lane] = WORD_ORDER.map(|index| state[index]);
    }

    fn compress(self, states: &mut States, blocks: &[&Block; LANE_COUNT]) {
        // SAFETY: only `detect` creates `self`, after it has found both features.
        unsafe { compress_blocks(states, blocks) }
    }

    fn hash_digests(self, states: &States) -> [Hash; LANE_COUNT] {
        // SAFETY: as in `compress`.
        unsafe { hash_digests(states) }
    }

    fn hash_blocks(self, blocks: &[Block; LANE_COUNT]) -> [Hash; LANE_COUNT] {
        let mut states = [WORD_ORDER.map(|index| INITIAL_STATE[index]); LANE_COUNT];
        self.compress(&mut states, &blocks.each_ref());
        self.compress(&mut states, &[&cast(create_padding(16).map(u32::to_be_bytes)); LANE_COUNT]);
        self.hash_digests(&states)
    }
}

#[target_feature(enable = "sha,ssse3")]
fn compress_blocks(states: &mut States, blocks: &[&Block; LANE_COUNT]) {
    let (states, blocks) = (states.as_chunks_mut::<WIDTH>().0, blocks.as_chunks::<WIDTH>().0);
    for (states, blocks) in states.iter_mut().zip(blocks) {
        let mut words: [Words; WIDTH] = blocks.map(|block| cast(*block));
        words.as_flattened_mut().iter_mut().for_each(|words| *words = swap_bytes(*words));
        *states = cast(compress_words(cast(*states), words));
    }
}

#[target_feature(enable = "sha,ssse3")]
fn hash_digests(states: &States) -> [Hash; LANE_COUNT] {
    let (initial, mut hashes) =
        (WORD_ORDER.map(|index| INITIAL_STATE[index]), [[0; 32]; LANE_COUNT]);
    for (hashes, states) in
        hashes.as_chunks_mut::<WIDTH>().0.iter_mut().zip(states.as_chunks::<WIDTH>().0)
    {
        let mut words: [Words; WIDTH] = cast([create_padding(8); WIDTH]);
        for (words, state) in words.iter_mut().zip(states) {
            [words[0], words[1]] = restore_order(cast(*state));
        }
        for (hash, state) in hashes.iter_mut().zip(compress_words(cast([initial; WIDTH]), words)) {
            let [low, high] = restore_order(state);
            *hash = cast([swap_bytes(low), swap_bytes(high)]);
        }
    }
    hashes
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn compress_words(previous: [Halves; WIDTH], mut words: [Words; WIDTH]) -> [Halves; WIDTH] {
    let (constants, mut states) = (cast::<_, [__m128i; 16]>(ROUND_CONSTANTS), previous);
    // Four rounds for each index. Unrolled, so that `words` and `states` stay in registers.
    macro_rules! run_rounds {
        ($($index:literal)*) => {$(
            for ([abef, cdgh], words) in states.iter_mut().zip(&mut words) {
                let input = _mm_add_epi32(words[0], constants[$index]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
                *words = expand_words(*words);
            }
        )*};
    }
    run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (half, addend) in states.as_flattened_mut().iter_mut().zip(previous.as_flattened()) {
        *half = _mm_add_epi32(*half, *addend);
    }
    states
}

/// Advances the message schedule by four words.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn expand_words([a, b, c, d]: Words) -> Words {
    let sum = _mm_add_epi32(_mm_sha256msg1_epu32(a, b), _mm_alignr_epi8::<4>(d, c));
    [b, c, d, _mm_sha256msg2_epu32(sum, d)]
}

/// Undoes [`WORD_ORDER`].
#[inline]
#[target_feature(enable = "ssse3")]
fn restore_order([abef, cdgh]: Halves) -> Halves {
    let (low, high) = (_mm_unpackhi_epi64(abef, cdgh), _mm_unpacklo_epi64(abef, cdgh));
    [_mm_shuffle_epi32::<0xb1>(low), _mm_shuffle_epi32::<0xb1>(high)]
}

#[inline]
#[target_feature(enable = "ssse3")]
fn swap_bytes(words: __m128i) -> __m128i {
    _mm_shuffle_epi8(words, _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203))
}
