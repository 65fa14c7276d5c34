//! Counter-based pseudorandom bytes, so that any part of any body can be derived on its own.

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// Derives an independent 64-bit value from `seed` and `index` (the SplitMix64 function).
pub(crate) fn derive_seed(seed: u64, index: u64) -> u64 {
    let mix = |mut value: u64| {
        value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    };
    mix(mix(seed).wrapping_add(index.wrapping_add(1).wrapping_mul(INCREMENT)))
}

/// Derives a uniform value in `[0, 1)` from `seed` and `index`.
pub(crate) fn derive_fraction(seed: u64, index: u64) -> f64 {
    (derive_seed(seed, index) >> 11) as f64 / (1u64 << 53) as f64
}

/// Fills `output` with the stream of `seed`, from byte `offset`, which is a multiple of 8.
///
/// Each word is one folded 128-bit product of its counter (the wyrand function). Words do not
/// depend on each other, so the loop runs at the multiplier's throughput on any 64-bit CPU.
pub(crate) fn fill_random(seed: u64, offset: usize, output: &mut [u8]) {
    debug_assert!(offset.is_multiple_of(8));
    let key = derive_seed(seed, 0);
    let mut counter =
        derive_seed(seed, 1).wrapping_add((offset as u64 / 8).wrapping_mul(INCREMENT));
    let mut generate_word = || {
        counter = counter.wrapping_add(INCREMENT);
        let product = u128::from(counter) * u128::from(counter ^ key);
        (product as u64 ^ (product >> 64) as u64).to_le_bytes()
    };
    let (words, rest) = output.as_chunks_mut::<8>();
    for word in words {
        *word = generate_word();
    }
    rest.copy_from_slice(&generate_word()[..rest.len()]);
}
