//! Memory that satisfies the alignment rules of direct I/O.

use std::ops::{Deref, DerefMut};
use std::{fmt, io};

use crate::error::build_input_error;

/// The address and the length of every body buffer are multiples of this value.
pub const ALIGNMENT: usize = 4096;

/// A zero-initialized buffer whose address and length are multiples of [`ALIGNMENT`].
pub struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Allocates `length` bytes, rounded up to a multiple of [`ALIGNMENT`].
    pub fn new(length: usize) -> Self {
        let length = length.next_multiple_of(ALIGNMENT);
        let mut bytes = vec![0; length + ALIGNMENT];
        let address = bytes.as_ptr().addr();
        let start = address.next_multiple_of(ALIGNMENT) - address;
        bytes.truncate(start + length);
        Self { bytes, start }
    }

    /// Allocates a buffer that starts with a copy of `content`.
    pub fn from_slice(content: &[u8]) -> Self {
        let mut buffer = Self::new(content.len());
        buffer[..content.len()].copy_from_slice(content);
        buffer
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}

impl fmt::Debug for AlignedBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AlignedBuffer").field("length", &self.len()).finish()
    }
}

/// Fails unless `buffer` is aligned and holds at least `required_length` bytes.
pub(crate) fn check_buffer(buffer: &[u8], required_length: usize) -> io::Result<()> {
    let is_aligned = buffer.as_ptr().addr().is_multiple_of(ALIGNMENT);
    if required_length == 0 || (is_aligned && buffer.len() >= required_length) {
        return Ok(());
    }
    Err(build_input_error(format!(
        "buffer has address {:p} and length {}, expected an address that is a multiple of \
         {ALIGNMENT} and a length of at least {required_length}",
        buffer.as_ptr(),
        buffer.len()
    )))
}
