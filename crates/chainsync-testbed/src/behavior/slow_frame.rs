//! The valid Zstandard frames of the `slow-frames` behavior.
//!
//! What compression saves is filled with empty blocks, each of which defines a Huffman table.

use chainsync::COMPRESSION_LEVEL;

/// The magic number, a descriptor without any optional field, and a window of 8 MiB.
const FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 13 << 3];
/// A compressed block of 12 bytes: the header of no literals in 8 bytes, the weights 11 to 1 of a
/// table with 2,048 entries, an empty bit stream, and no sequences.
const EMPTY_BLOCK: [u8; 15] =
    [0x64, 0, 0, 0x02, 0, 0x02, 127 + 11, 0xba, 0x98, 0x76, 0x54, 0x32, 0x10, 0x01, 0];

/// Returns a frame that expands to `payload` and is just shorter, if `payload` is compressible.
pub(crate) fn create_slow_frame(payload: &[u8]) -> Option<Vec<u8>> {
    let mut context = zstd_safe::CCtx::create();
    // Without a content size, the header has the same length as `FRAME_HEADER`.
    context.set_parameter(zstd_safe::CParameter::ContentSizeFlag(false)).ok()?;
    context.set_parameter(zstd_safe::CParameter::CompressionLevel(COMPRESSION_LEVEL)).ok()?;
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(payload.len()));
    context.compress2(&mut frame, payload).ok()?;
    let block_count = payload.len().checked_sub(frame.len() + 1)? / EMPTY_BLOCK.len();
    Some(
        [&FRAME_HEADER, &EMPTY_BLOCK.repeat(block_count)[..], &frame[FRAME_HEADER.len()..]]
            .concat(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_is_valid_and_just_shorter_than_its_payload() {
        let payload: Vec<u8> = (0..100_000_u32).flat_map(|it| (it % 999).to_le_bytes()).collect();
        let frame = create_slow_frame(&payload).unwrap();
        assert!((1..=EMPTY_BLOCK.len()).contains(&(payload.len() - frame.len())));
        let mut expanded = Vec::with_capacity(payload.len());
        zstd_safe::decompress(&mut expanded, &frame).map_err(zstd_safe::get_error_name).unwrap();
        assert!(expanded == payload);
    }
}
