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

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::frame::FrameWriter;

    /// Ends with the network name.
    fn encode_hello(genesis_hash: BlockHash, network_name: &str) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        FrameWriter::new(&mut bytes, frame_type::HELLO)
            .put_bytes(&[1, 0, 1, 0])
            .put_bytes(&genesis_hash.0)
            .put_u64(7)
            .put_claim(&Default::default())
            .put_u64(0)
            .put_text(network_name)
            .finish(0);
        bytes
    }

    #[test]
    fn only_the_expected_name_matches_and_further_bytes_change_no_result() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (genesis_hash, name) = (
                BlockHash(rng.random()),
                ["snapshot", "", "bitcoin", "snapshots"][rng.random_range(0..4)],
            );
            let mut bytes = encode_hello(genesis_hash, name);
            let expected = if name == "snapshot" {
                HelloPrefix::Matching { genesis_hash }
            } else {
                HelloPrefix::Other
            };
            assert_eq!(HelloPrefix::parse(&bytes, "snapshot"), expected);
            let index = rng.random_range(0..bytes.len()) >> rng.random_range(0..5);
            bytes[index] = rng.random();
            let result = HelloPrefix::parse(&bytes, "snapshot");
            for length in 0..bytes.len() {
                let partial = HelloPrefix::parse(&bytes[..length], "snapshot");
                assert!(partial == HelloPrefix::Incomplete || partial == result, "{bytes:?}");
            }
        }
    }
}
