//! Borrowing reads of Bitcoin's serialization. The `bitcoin` crate decodes only into owned values.

/// Why bytes are not the canonical serialization of a block or message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ParseError {
    /// A field extends past the end of the input.
    #[error("input ends inside a field")]
    Truncated,
    /// A compact size has a shorter encoding.
    #[error("compact size is not minimally encoded")]
    NonMinimalSize,
    /// A transaction's flag byte is not the witness flag.
    #[error("transaction flag is {0:#04x}, expected 0x01")]
    UnknownFlag(u8),
    /// A transaction has the witness flag, but all its witnesses are empty.
    #[error("transaction has the witness flag but no witness")]
    EmptyWitness,
    /// Bytes follow the last transaction.
    #[error("{0} bytes follow the last transaction")]
    TrailingBytes(usize),
}

/// The unread part of an input.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub(crate) fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ParseError> {
        self.0.split_off(..length).ok_or(ParseError::Truncated)
    }

    #[inline]
    pub(crate) fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], ParseError> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(ParseError::Truncated)?;
        self.0 = rest;
        Ok(*bytes)
    }

    /// Reads a compact size. Saturates if it exceeds `usize`.
    #[inline]
    pub(crate) fn read_size(&mut self) -> Result<usize, ParseError> {
        let (size, minimum) = match self.read_array()? {
            [0xfd] => (u16::from_le_bytes(self.read_array()?).into(), 0xfd),
            [0xfe] => (u32::from_le_bytes(self.read_array()?).into(), 1 << 16),
            [0xff] => (u64::from_le_bytes(self.read_array()?), 1 << 32),
            [size] => return Ok(size.into()),
        };
        if size < minimum {
            return Err(ParseError::NonMinimalSize);
        }
        Ok(usize::try_from(size).unwrap_or(usize::MAX))
    }

    /// Reads a compact size and that many bytes.
    #[inline]
    pub(crate) fn read_sized_bytes(&mut self) -> Result<&'a [u8], ParseError> {
        let length = self.read_size()?;
        self.read_bytes(length)
    }

    /// Returns the bytes that were read since `start`, an earlier copy of this reader.
    #[inline]
    pub(crate) fn get_bytes_since(&self, start: Self) -> &'a [u8] {
        &start.0[..start.0.len() - self.0.len()]
    }
}
