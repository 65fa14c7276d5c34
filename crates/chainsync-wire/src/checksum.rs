//! The CRC-32 checksums that tell corruption in transit from a lie. See `journal/frame-checksums.md`.
//!
//! A Checksum frame precedes each frame. Hello and KeyOffer end with a checksum instead, because a
//! peer without the feature accepts no other frame before them.

use chainsync_core::wire::WireError;

use crate::frame::{
    FRAME_HEADER_LENGTH, ID_LENGTH, frame_type, split_control_frame, split_frame_header,
};
use crate::membership::MAX_OFFER_LENGTH;

/// A CRC-32 in wire order.
pub(crate) type Checksum = [u8; 4];

/// The type and the length of a Checksum frame.
const CHECKSUM_HEADER: [u8; FRAME_HEADER_LENGTH] = [frame_type::CHECKSUM, 8, 0, 0, 0];
pub(crate) const CHECKSUM_FRAME_LENGTH: usize = FRAME_HEADER_LENGTH + 2 * size_of::<Checksum>();

pub(crate) fn compute_checksum(bytes: &[u8]) -> Checksum {
    crc32fast::hash(bytes).to_le_bytes()
}

fn verify_checksum(bytes: &[u8], expected: &[u8], subject: &str) -> Result<(), WireError> {
    if compute_checksum(bytes) != expected {
        return Err(WireError::Corrupt(format!("{subject} does not match its checksum")));
    }
    Ok(())
}

/// Verifies the `content` of a Hello or KeyOffer frame against its last 4 bytes.
pub(crate) fn verify_trailer(content: &[u8]) -> Result<(), WireError> {
    let (fields, trailer) = content.split_at(content.len().saturating_sub(size_of::<Checksum>()));
    verify_checksum(fields, trailer, "a handshake frame")
}

/// Returns the type and the length of `frame`, and the id of a payload, once `frame` has them.
fn get_prefix(frame: &[u8]) -> Option<&[u8]> {
    let has_id = matches!(*frame.first()?, frame_type::HEADERS | frame_type::BODIES);
    frame.get(..FRAME_HEADER_LENGTH + if has_id { ID_LENGTH } else { 0 })
}

/// Inserts the Checksum frame before the frame in `output[start..]`, which `payload` follows.
pub(crate) fn insert_checksum_frame(output: &mut Vec<u8>, start: usize, payload: &[u8]) {
    let Some(prefix) = get_prefix(&output[start..]) else { return };
    let content = match prefix[0] {
        frame_type::HEADERS | frame_type::BODIES | frame_type::SEALED => payload,
        _ => &output[start + prefix.len()..],
    };
    let checksums = [prefix, content].map(compute_checksum);
    output.splice(start..start, CHECKSUM_HEADER.iter().chain(checksums.as_flattened()).copied());
}

/// A frame whose bytes are those that its sender wrote, apart from a payload and sealed content.
#[derive(Clone, Copy, Debug)]
pub(crate) struct VerifiedFrame {
    /// Where it starts in the input.
    pub(crate) offset: usize,
    /// Covers its payload, if it has one.
    pub(crate) content_checksum: Checksum,
}

/// Verifies the next frame of `input`. Returns `None` if more input is needed. The prefix has its
/// own checksum, so that a corrupt length causes no wait for bytes that were never sent.
pub(crate) fn verify_frame(input: &[u8]) -> Result<Option<VerifiedFrame>, WireError> {
    let Some((first_type, length, rest)) = split_frame_header(input) else { return Ok(None) };
    if first_type == frame_type::KEY_OFFER && length <= MAX_OFFER_LENGTH {
        let frame = VerifiedFrame { offset: 0, content_checksum: Checksum::default() };
        return rest.get(..length).map(|it| verify_trailer(it).map(|()| frame)).transpose();
    }
    if !input.starts_with(&CHECKSUM_HEADER) {
        return Err(WireError::Corrupt(format!(
            "frame has type {first_type} and {length} bytes, expected a checksum frame"
        )));
    }
    let Some((prefix_checksum, rest)) = rest.split_first_chunk::<4>() else { return Ok(None) };
    let Some((&content_checksum, frame)) = rest.split_first_chunk() else { return Ok(None) };
    let Some(prefix) = get_prefix(frame) else { return Ok(None) };
    verify_checksum(prefix, prefix_checksum, "the start of a frame")?;
    if !matches!(prefix[0], frame_type::HEADERS | frame_type::BODIES | frame_type::SEALED) {
        let Some((_, content)) = split_control_frame(frame)? else { return Ok(None) };
        verify_checksum(content, &content_checksum, "a frame")?;
    }
    Ok(Some(VerifiedFrame { offset: CHECKSUM_FRAME_LENGTH, content_checksum }))
}
