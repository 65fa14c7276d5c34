//! Reads the chain that a stream names, so that one listener can serve several.

use chainsync_core::BlockHash;

use crate::codec::FEATURES_OFFSET;
use crate::frame::{MAGIC, frame_type, split_frame_header};

const GENESIS_HASH_OFFSET: usize = 4;
const NETWORK_NAME_OFFSET: usize = FEATURES_OFFSET + 8;

/// What the first bytes of a stream say. The codec still checks all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HelloPrefix {
    /// More bytes decide.
    Incomplete,
    /// It starts with a Hello that has the expected network name.
    Matching {
        /// The genesis hash in that Hello.
        genesis_hash: BlockHash,
    },
    /// It is of another network or protocol.
    Other,
}

impl HelloPrefix {
    /// Compares the start of a stream with a Hello for `network_name`.
    pub fn parse(bytes: &[u8], network_name: &str) -> Self {
        let (magic, frame) = bytes.split_at(bytes.len().min(MAGIC.len()));
        if !MAGIC.starts_with(magic) {
            return Self::Other;
        }
        let Some((frame_type, length, content)) = split_frame_header(frame) else {
            return Self::Incomplete;
        };
        let expected =
            [&(network_name.len() as u32).to_le_bytes()[..], network_name.as_bytes()].concat();
        let name_range = NETWORK_NAME_OFFSET..NETWORK_NAME_OFFSET + expected.len();
        if frame_type != frame_type::HELLO || length < name_range.end {
            return Self::Other;
        }
        match content.get(name_range) {
            None => Self::Incomplete,
            Some(actual) if actual == expected => {
                let hash =
                    content[GENESIS_HASH_OFFSET..].first_chunk().expect("it precedes the name");
                Self::Matching { genesis_hash: BlockHash(*hash) }
            }
            Some(_) => Self::Other,
        }
    }
}
