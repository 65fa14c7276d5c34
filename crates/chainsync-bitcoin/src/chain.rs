//! The header rules of a Bitcoin-family chain.

use std::time::Duration;

use bitcoin::Target;
use chainsync_core::wire::TransactionId;
use chainsync_core::{Ancestor, BlockHash, BodyError, Chain, HeaderError, HeaderFields, Work};
use rayon::prelude::*;

use crate::block::{MAX_BLOCK_WEIGHT, has_extension_block, verify_block};
use crate::difficulty::{RETARGET_INTERVAL, compute_next_bits, compute_work, decode_target};
use crate::hash::hash_parts;
use crate::preset::{Preset, ProofOfWork};
use crate::scrypt_cache::{ScryptCache, compute_scrypt};
use crate::transaction::compute_transaction_id;

/// Length of a header.
pub const HEADER_LENGTH: usize = 80;

pub(crate) const PARENT_OFFSET: usize = 4;
pub(crate) const MERKLE_ROOT_OFFSET: usize = 36;
const TIMESTAMP_OFFSET: usize = 68;
const BITS_OFFSET: usize = 72;
pub(crate) const NONCE_OFFSET: usize = 76;

/// Number of ancestors whose median timestamp a header's timestamp must exceed.
const MEDIAN_TIME_SPAN: usize = 11;
/// BIP94: how many seconds the first block of a period may precede its parent.
const MAX_TIME_WARP_SECONDS: u64 = 600;

/// The rules of one [`Preset`].
#[derive(Debug)]
pub struct BitcoinChain {
    preset: &'static Preset,
    genesis: Vec<u8>,
    /// Present if the proof of work is scrypt.
    scrypt_cache: Option<ScryptCache>,
}

pub(crate) fn read_field<const LENGTH: usize>(header: &[u8], offset: usize) -> [u8; LENGTH] {
    *header[offset..].first_chunk().expect("a header has HEADER_LENGTH bytes")
}

impl BitcoinChain {
    /// Creates the rules of `preset`.
    pub fn new(preset: &'static Preset) -> Self {
        let genesis = bitcoin::consensus::serialize(&(preset.build_genesis)());
        let scrypt_cache = (preset.proof_of_work == ProofOfWork::Scrypt).then(ScryptCache::new);
        Self { preset, genesis, scrypt_cache }
    }

    /// The network's parameters.
    pub fn preset(&self) -> &'static Preset {
        self.preset
    }

    /// The hash of the header at height 0.
    pub fn genesis_hash(&self) -> BlockHash {
        self.hash_header(&self.genesis)
    }

    /// Computes the least valid timestamp of the header at `height`, which follows `ancestors`.
    pub fn compute_min_timestamp(&self, height: u64, ancestors: &[Ancestor]) -> u64 {
        let median = Ancestor::compute_median_time(ancestors, MEDIAN_TIME_SPAN);
        (median + 1).max(self.compute_time_warp_bound(height, ancestors))
    }

    fn compute_time_warp_bound(&self, height: u64, ancestors: &[Ancestor]) -> u64 {
        let is_bounded = self.preset.enforces_bip94 && height.is_multiple_of(RETARGET_INTERVAL);
        let parent = ancestors.last().filter(|_| is_bounded);
        parent.map_or(0, |parent| parent.timestamp.saturating_sub(MAX_TIME_WARP_SECONDS))
    }
}

impl Chain for BitcoinChain {
    fn genesis_header(&self) -> &[u8] {
        &self.genesis
    }

    fn network_name(&self) -> &str {
        self.preset.network_name.unwrap_or(self.preset.name)
    }

    fn max_body_length(&self) -> usize {
        MAX_BLOCK_WEIGHT
    }

    fn block_interval(&self) -> Duration {
        self.preset.block_interval
    }

    fn max_future_drift(&self) -> Duration {
        Duration::from_secs(2 * 60 * 60)
    }

    fn default_confirmation_depth(&self) -> u64 {
        self.preset.confirmation_depth
    }

    fn max_anchor_age(&self) -> Option<Duration> {
        self.preset.max_anchor_age
    }

    fn has_steady_work_rate(&self) -> bool {
        self.preset.has_steady_work_rate
    }

    fn median_time_span(&self) -> Option<usize> {
        Some(MEDIAN_TIME_SPAN)
    }

    fn context_depth(&self) -> usize {
        if self.preset.params.no_pow_retargeting {
            MEDIAN_TIME_SPAN
        } else {
            RETARGET_INTERVAL as usize
        }
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        HeaderFields {
            parent: BlockHash(read_field(header, PARENT_OFFSET)),
            timestamp: u32::from_le_bytes(read_field(header, TIMESTAMP_OFFSET)).into(),
            difficulty: u32::from_le_bytes(read_field(header, BITS_OFFSET)).into(),
            body_length: None,
        }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        BlockHash(hash_parts(&[header]))
    }

    fn check_header(&self, header: &[u8], hash: &BlockHash) -> Result<(), HeaderError> {
        let target = decode_target(self.parse_header(header).difficulty)
            .filter(|target| *target <= self.preset.params.max_attainable_target)
            .ok_or(HeaderError::ProofOfWork)?;
        let meets_target = |hash| Target::from_le_bytes(hash) <= target;
        let is_valid = match &self.scrypt_cache {
            Some(cache) => cache.check_once(hash, || meets_target(compute_scrypt(header))),
            None => meets_target(hash.0),
        };
        if is_valid { Ok(()) } else { Err(HeaderError::ProofOfWork) }
    }

    fn check_headers(
        &self,
        payload: &[u8],
        stride: usize,
        hashes: &[BlockHash],
    ) -> Result<(), HeaderError> {
        let check_entry =
            |(entry, hash): (&[u8], _)| self.check_header(&entry[..HEADER_LENGTH], hash);
        // Header replies come in series, and scrypt takes most of a second for each on one core.
        match self.preset.proof_of_work {
            ProofOfWork::Scrypt => {
                payload.par_chunks_exact(stride).zip(hashes).try_for_each(check_entry)
            }
            ProofOfWork::DoubleSha256 => {
                payload.chunks_exact(stride).zip(hashes).try_for_each(check_entry)
            }
        }
    }

    fn check_context(
        &self,
        height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError> {
        let HeaderFields { timestamp, difficulty, .. } = self.parse_header(header);
        let expected = compute_next_bits(self.preset, height, timestamp, ancestors);
        if difficulty != expected {
            return Err(HeaderError::Difficulty { actual: difficulty, expected });
        }
        let is_above_median = timestamp > 0
            && Ancestor::is_median_time_at_most(ancestors, MEDIAN_TIME_SPAN, timestamp - 1);
        if !is_above_median || timestamp < self.compute_time_warp_bound(height, ancestors) {
            let minimum = self.compute_min_timestamp(height, ancestors);
            return Err(HeaderError::Timestamp { actual: timestamp, minimum });
        }
        let version = i32::from_le_bytes(read_field(header, 0));
        match self.preset.min_versions.iter().rfind(|(first_height, _)| height >= *first_height) {
            Some((_, minimum)) if version < *minimum => Err(HeaderError::Rule(format!(
                "version is {version:#x}, expected at least {minimum:#x} at height {height}"
            ))),
            _ => Ok(()),
        }
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        compute_work(difficulty)
    }

    fn verify_body(&self, height: u64, header: &[u8], body: &[u8]) -> Result<(), BodyError> {
        verify_block(header, body, height >= self.preset.segwit_height)
            .map_err(|error| BodyError(error.to_string()))
    }

    fn find_unsupported_feature(&self, body: &[u8]) -> Option<&'static str> {
        (self.preset.may_use_mweb && has_extension_block(body)).then_some("an MWEB extension block")
    }

    fn compute_transaction_id(&self, bytes: &[u8]) -> Option<TransactionId> {
        compute_transaction_id(bytes)
    }

    fn reverses_hash_bytes(&self) -> bool {
        true
    }
}
