//! Zstandard frames, to and from buffers that the caller has reserved.

use std::cell::RefCell;

use chainsync_core::BodyError;
use zstd_safe::{CCtx, DCtx};

/// The Zstandard level of payloads. It omits entropy coding, which on real blocks gains 0.1% of the
/// size and more than doubles the time.
pub const COMPRESSION_LEVEL: i32 = -1;

/// A frame may have one block for this many expanded bytes. The library's have 128 KiB.
const BYTES_PER_FREE_BLOCK: usize = 16 * 1024;
/// The tables of one block can take as long to build as this many bytes take to receive and verify.
const BLOCK_COST_BYTES: usize = 2048;

thread_local! {
    // A one-shot call needs no window buffer, so the size of a context does not depend on its input.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Returns the length of the frame for `payload`, or `None` if it does not fit in `output`.
pub(super) fn compress_frame(payload: &[u8], output: &mut [u8]) -> Option<usize> {
    COMPRESSOR.with_borrow_mut(|context| context.compress(output, payload, COMPRESSION_LEVEL).ok())
}

/// Decompresses the untrusted `frame`, which must fill `output` exactly.
pub(crate) fn expand_frame(frame: &[u8], output: &mut [u8]) -> Result<(), BodyError> {
    let cause = match DECOMPRESSOR.with_borrow_mut(|context| context.decompress(output, frame)) {
        Ok(length) if length == output.len() => return Ok(()),
        Ok(_) => "it is shorter",
        Err(code) => zstd_safe::get_error_name(code),
    };
    Err(BodyError(format!("compressed payload does not expand to {} bytes: {cause}", output.len())))
}

/// Counts the blocks of `frame` (RFC 8878, section 3.1.1). Returns `None` unless it is one frame.
fn count_blocks(frame: &[u8]) -> Option<usize> {
    let (&[0x28, 0xb5, 0x2f, 0xfd, descriptor], rest) = frame.split_first_chunk()? else {
        return None;
    };
    let (is_single_segment, has_checksum) = (descriptor & 0x20 != 0, descriptor & 4 != 0);
    let size_length = [usize::from(is_single_segment), 2, 4, 8][usize::from(descriptor >> 6)];
    let dictionary_length = [0, 1, 2, 4][usize::from(descriptor & 3)];
    let mut rest = rest.get(usize::from(!is_single_segment) + dictionary_length + size_length..)?;
    for count in 1.. {
        let (&[low, middle, high], content) = rest.split_first_chunk()?;
        let header = u32::from_le_bytes([low, middle, high, 0]) as usize;
        let (is_last, is_run_length) = (header & 1 != 0, header >> 1 & 3 == 1);
        rest = content.get(if is_run_length { 1 } else { header >> 3 }..)?;
        if is_last {
            return (rest.len() == 4 * usize::from(has_checksum)).then_some(count);
        }
    }
    None
}

/// Returns what decoding `frame` costs beyond any frame that a compressor would write for
/// `expanded_length` bytes, as the bytes that the node could have handled meanwhile.
pub(crate) fn estimate_excess_cost(frame: &[u8], expanded_length: usize) -> usize {
    // Several frames may have a block for every three bytes.
    let block_count = count_blocks(frame).unwrap_or(frame.len() / 3);
    block_count.saturating_sub(1 + expanded_length / BYTES_PER_FREE_BLOCK) * BLOCK_COST_BYTES
}

#[cfg(test)]
mod tests {
    use chainsync_core::codec_harness::mutate_bytes;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns 1,024 words from a small dictionary, and their frame at `level`.
    fn create_frame(level: i32, rng: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
        let words: [[u8; 16]; 32] =
            std::array::from_fn(|_| rng.random::<[u8; 16]>().map(|byte| byte % 16));
        let payload: Vec<u8> = (0..1024).flat_map(|_| words[rng.random_range(0..32)]).collect();
        let mut frame = vec![0; payload.len()];
        let length = zstd_safe::compress(&mut frame[..], &payload, level).unwrap();
        frame.truncate(length);
        (payload, frame)
    }

    #[test]
    fn frame_must_expand_to_exactly_the_reserved_length() {
        let (payload, frame) = create_frame(COMPRESSION_LEVEL, &mut StdRng::seed_from_u64(1));
        let (length, mut output) = (payload.len(), vec![0; payload.len() + 1]);
        assert_eq!(expand_frame(&frame, &mut output[..length]), Ok(()));
        assert_eq!(output[..length], payload);
        assert!(expand_frame(&frame, &mut output[..length - 1]).is_err());
        assert!(expand_frame(&frame, &mut output).is_err());
        assert!(expand_frame(&frame.repeat(2), &mut output[..length]).is_err());
    }

    #[test]
    fn only_excess_blocks_and_further_frames_have_a_cost() {
        for level in [COMPRESSION_LEVEL, 3, 19] {
            let (payload, _) = create_frame(level, &mut StdRng::seed_from_u64(1));
            for payload in [&payload[..100], &payload.repeat(100), &vec![0; 1 << 20]] {
                let mut frame = Vec::with_capacity(zstd_safe::compress_bound(payload.len()));
                zstd_safe::compress(&mut frame, payload, level).unwrap();
                assert_eq!(estimate_excess_cost(&frame, payload.len()), 0);
                assert!(estimate_excess_cost(&frame.repeat(2), 100) > 0);
            }
        }
        let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0, 0][..], &[0; 30], &[0x23, 3, 0, 7]].concat();
        assert_eq!(expand_frame(&frame, &mut [0; 100]), Ok(()));
        assert_eq!(estimate_excess_cost(&frame, 100), 10 * BLOCK_COST_BYTES);
    }

    #[test]
    fn bomb_without_a_declared_size_is_refused() {
        // A 128 MiB window, then 8,192 run-length blocks of 128 KiB: 1 GiB in 32 kB.
        let mut frame = vec![0x28, 0xb5, 0x2f, 0xfd, 0, 17 << 3];
        let (block, last_block) = ([0x02, 0, 0x10, 7], [0x03, 0, 0x10, 7]);
        let mut output = vec![0; 8 << 17];
        assert_eq!(
            expand_frame(&[&frame[..], &block.repeat(7), &last_block].concat(), &mut output),
            Ok(())
        );
        frame.extend(block.repeat(8191).into_iter().chain(last_block));
        assert!(expand_frame(&frame, &mut output).is_err());
    }

    #[test]
    fn mutated_frames_stay_within_their_buffer_and_leave_the_context_usable() {
        const GUARD: [u8; 64] = [0xa5; 64];
        let (mut rng, mut rejected_count) = (StdRng::seed_from_u64(1), 0);
        for level in [COMPRESSION_LEVEL, 1, 19] {
            let (payload, frame) = create_frame(level, &mut rng);
            let mut buffer = [&GUARD[..], &payload, &GUARD].concat();
            for _ in 0..5000 {
                let output = &mut buffer[GUARD.len()..][..payload.len()];
                rejected_count +=
                    u32::from(expand_frame(&mutate_bytes(&frame, &mut rng), output).is_err());
                assert!(expand_frame(&frame, output).is_ok() && output == payload);
                assert!(buffer.starts_with(&GUARD) && buffer.ends_with(&GUARD));
            }
        }
        assert!(rejected_count > 7500, "{rejected_count}");
    }
}
