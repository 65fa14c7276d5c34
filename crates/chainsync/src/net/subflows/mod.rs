//! Further TCP connections that carry the payload bytes of one native connection.
//!
//! The *primary* connection still carries every frame. In place of a payload's bytes it has
//! mappings, each of which names a subflow and a length. The receiver reads the subflows in that
//! order, so the kernel's socket buffers do all reordering, and the layers above see one stream.
//! See `journal/subflows.md`.

mod listener;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

pub use listener::SubflowListener;
pub(super) use receiver::SubflowReceiver;
pub use sender::SubflowSender;

/// The first bytes on a subflow, before its token. The listener echoes them if it accepts.
const MAGIC: [u8; 4] = *b"CSUB";
/// Bytes of an encoded [`Mapping`].
const MAPPING_LENGTH: usize = 8;

/// The next `length` bytes of a payload are the next bytes of the subflow `id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Mapping {
    id: u32,
    length: u32,
}

impl Mapping {
    fn encode(self) -> [u8; MAPPING_LENGTH] {
        (u64::from(self.id) | u64::from(self.length) << 32).to_le_bytes()
    }

    fn decode(bytes: [u8; MAPPING_LENGTH]) -> Self {
        let value = u64::from_le_bytes(bytes);
        Self { id: value as u32, length: (value >> 32) as u32 }
    }
}
