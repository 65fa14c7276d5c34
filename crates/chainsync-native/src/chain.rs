//! The consensus rules of a native chain.

use std::time::Duration;

use chainsync_core::{Ancestor, BlockHash, BodyError, Chain, HeaderError, HeaderFields, Work};

use crate::{
    ChainSpec, EXTRA_DATA_LENGTH, Header, RawHeader, SpecError, compute_body_root, hash_header,
    meets_target,
};

/// Number of ancestors whose median timestamp bounds a header's timestamp from below.
const MEDIAN_TIME_SPAN: usize = 11;
/// Largest factor by which one retarget changes difficulty, in either direction.
const MAX_RETARGET_FACTOR: u128 = 4;

/// The rules that one [`ChainSpec`] defines.
#[derive(Clone, Debug)]
pub struct NativeChain {
    spec: ChainSpec,
    genesis: RawHeader,
}

impl NativeChain {
    /// Validates `spec` and derives genesis from it.
    pub fn new(spec: ChainSpec) -> Result<Self, SpecError> {
        spec.validate()?;
        let mut extra_data = [0; EXTRA_DATA_LENGTH];
        extra_data[..32].copy_from_slice(&spec.compute_hash());
        let genesis = Header {
            parent: BlockHash::default(),
            body_root: compute_body_root(&[]),
            timestamp: spec.genesis_timestamp,
            difficulty: 1,
            body_length: 0,
            extra_data,
            nonce: 0,
        };
        Ok(Self { spec, genesis: genesis.encode() })
    }

    /// The chain's parameters.
    pub fn spec(&self) -> &ChainSpec {
        &self.spec
    }

    /// The hash of the header at height 0.
    pub fn genesis_hash(&self) -> BlockHash {
        hash_header(&self.genesis)
    }

    /// Computes the difficulty that the header at `height` must have. `ancestors` ends with its
    /// parent and has at least `min(height, context_depth)` entries.
    pub fn compute_next_difficulty(&self, height: u64, ancestors: &[Ancestor]) -> u64 {
        let Some(parent) = ancestors.last().filter(|_| height > 1) else {
            return self.spec.initial_difficulty;
        };
        let interval = self.spec.retarget_interval;
        // The first period is skipped because its window would start before block 1.
        if height <= interval || !height.is_multiple_of(interval) {
            return parent.difficulty;
        }
        // A window starts with the last block of the window before it, so that no time between
        // two windows goes uncounted (Bitcoin's time warp).
        let first = ancestors[ancestors.len().saturating_sub(interval as usize + 1)];
        let expected_ms = u128::from(interval * self.spec.block_interval_ms);
        let actual_ms = (u128::from(parent.timestamp.saturating_sub(first.timestamp)) * 1000)
            .clamp(expected_ms.div_ceil(MAX_RETARGET_FACTOR), expected_ms * MAX_RETARGET_FACTOR);
        let difficulty = (u128::from(parent.difficulty) * expected_ms + actual_ms / 2) / actual_ms;
        difficulty.clamp(1, self.spec.max_difficulty.into()) as u64
    }

    /// Computes the least valid timestamp of the header that follows `ancestors`. Unlike in
    /// Bitcoin it may equal the median, so that several blocks fit in one second.
    pub fn compute_min_timestamp(&self, ancestors: &[Ancestor]) -> u64 {
        Ancestor::compute_median_time(ancestors, MEDIAN_TIME_SPAN)
    }
}

impl Chain for NativeChain {
    fn genesis_header(&self) -> &[u8] {
        &self.genesis
    }

    fn max_body_length(&self) -> usize {
        self.spec.max_body_length as usize
    }

    fn block_interval(&self) -> Duration {
        Duration::from_millis(self.spec.block_interval_ms)
    }

    fn median_time_span(&self) -> Option<usize> {
        Some(MEDIAN_TIME_SPAN)
    }

    fn context_depth(&self) -> usize {
        MEDIAN_TIME_SPAN.max(self.spec.retarget_interval as usize + 1)
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        let Header { parent, timestamp, difficulty, body_length, .. } = Header::decode(header);
        HeaderFields { parent, timestamp, difficulty, body_length: Some(body_length) }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        hash_header(header)
    }

    fn check_header(&self, header: &[u8], hash: &BlockHash) -> Result<(), HeaderError> {
        let Header { difficulty, body_length, .. } = Header::decode(header);
        if difficulty > self.spec.max_difficulty || !meets_target(hash, difficulty) {
            return Err(HeaderError::ProofOfWork);
        }
        let max_body_length = self.spec.max_body_length;
        if body_length > max_body_length {
            return Err(HeaderError::Rule(format!(
                "body_length {body_length} exceeds max_body_length {max_body_length}"
            )));
        }
        Ok(())
    }

    fn check_context(
        &self,
        height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError> {
        let Header { timestamp, difficulty, .. } = Header::decode(header);
        let expected = self.compute_next_difficulty(height, ancestors);
        if difficulty != expected {
            return Err(HeaderError::Difficulty { actual: difficulty, expected });
        }
        if !Ancestor::is_median_time_at_most(ancestors, MEDIAN_TIME_SPAN, timestamp) {
            let minimum = self.compute_min_timestamp(ancestors);
            return Err(HeaderError::Timestamp { actual: timestamp, minimum });
        }
        Ok(())
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty.max(1))
    }

    fn is_body_verification_cheap(&self) -> bool {
        true
    }

    fn find_body_blake3(&self, header: &[u8]) -> Option<[u8; 32]> {
        Some(Header::decode(header).body_root)
    }

    fn verify_body(&self, _height: u64, header: &[u8], body: &[u8]) -> Result<(), BodyError> {
        let Header { body_root, body_length, .. } = Header::decode(header);
        if body.len() != body_length as usize {
            return Err(BodyError(format!("length is {}, expected {body_length}", body.len())));
        }
        if compute_body_root(body) != body_root {
            return Err(BodyError("hash differs from body_root".to_owned()));
        }
        Ok(())
    }
}
