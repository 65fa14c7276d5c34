//! Blocks of the native chain.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{Codec, MAX_RUN_BYTES, PayloadKind};
use chainsync_core::{Ancestor, BlockHash, Chain};
use chainsync_native::{
    ChainSpec, EXTRA_DATA_LENGTH, Header, NativeChain, TRANSACTION_LENGTH, compute_body_root,
    digest_body, make_body_invalid, make_body_valid, meets_target,
};
use chainsync_wire::NativeProtocol;
use memmap2::MmapMut;

use super::description::{ChainDescription, DEFAULT_TIP_TIME};
use super::payments::create_ledger_spec;
use super::random::fill_random;
use super::rules::{
    BlockBuilder, BodyFrame, BodySpec, BodySummary, ChainSelector, HeaderDraft, HeaderFault,
    MAX_BLOCK_SPACING, Rules,
};

/// Fits in a core's cache between its derivation and its copy into the socket.
const BODY_PART_LENGTH: usize = 1024 * TRANSACTION_LENGTH;
/// The time from genesis to the tip fits a chain this many times as long as the honest one.
const LOW_WORK_LENGTH_FACTOR: u64 = 8;
/// The first byte of a Checksum frame, and where it has the checksum of a payload.
const CHECKSUM_FRAME_TYPE: u8 = 42;
const CONTENT_CHECKSUM_RANGE: std::ops::Range<usize> = 9..13;

pub(super) fn create_rules(description: &ChainDescription) -> anyhow::Result<Rules> {
    let default_seconds = (DEFAULT_TIP_TIME / LOW_WORK_LENGTH_FACTOR / description.blocks)
        .clamp(1, MAX_BLOCK_SPACING);
    let defaults = ChainSpec::default();
    let initial_difficulty = description.difficulty.unwrap_or(defaults.initial_difficulty);
    let (block_spacing, max_difficulty) = match description.target_interval {
        Some(interval) => (interval.0, defaults.max_difficulty),
        // Growth and reorgs are far faster than the block interval, and must not raise difficulty.
        None => (Duration::from_secs(default_seconds), initial_difficulty),
    };
    let max_body_length = description.compute_max_body_length().max(TRANSACTION_LENGTH as u64);
    let spec = ChainSpec {
        genesis_timestamp: 1,
        block_interval_ms: block_spacing.as_millis().try_into()?,
        initial_difficulty,
        max_difficulty,
        max_body_length: max_body_length.try_into()?,
        ledger: description.has_ledger().then(create_ledger_spec),
        ..defaults
    };
    let selector = ChainSelector::SpecFile(spec.to_toml());
    let chain = NativeChain::new(spec)?;
    let placeholder = MmapMut::map_anon(chain.max_body_length().max(MAX_RUN_BYTES) + 1)?;
    Ok(Rules {
        native_protocol: Arc::new(NativeProtocol::new(&chain)),
        protocol: Arc::new(NativeProtocol::new(&chain)),
        chain: Arc::new(chain.clone()),
        selector,
        body_part_length: BODY_PART_LENGTH,
        block_spacing,
        payments: description.get_payment_workload(),
        builder: Box::new(NativeBuilder { chain, placeholder }),
    })
}

struct NativeBuilder {
    chain: NativeChain,
    /// Stands for a payload whose checksum is known. Never written, so it occupies no memory.
    placeholder: MmapMut,
}

impl fmt::Debug for NativeBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.chain.fmt(formatter)
    }
}

impl BlockBuilder for NativeBuilder {
    fn get_min_body_length(&self, fails_execution: bool) -> usize {
        if fails_execution { TRANSACTION_LENGTH } else { 0 }
    }

    fn write_body(&self, spec: &BodySpec, _header: &[u8], offset: usize, output: &mut [u8]) {
        fill_random(spec.seed, offset, output);
        make_body_valid(output);
        let last_end = spec.length / TRANSACTION_LENGTH * TRANSACTION_LENGTH;
        if spec.fails_execution && (offset + 1..=offset + output.len()).contains(&last_end) {
            make_body_invalid(output);
        }
    }

    fn summarize_body(&self, body: &[u8]) -> BodySummary {
        BodySummary { root: compute_body_root(body), digest: digest_body(body).unwrap_or(0) }
    }

    fn find_earliest_header(&self, height: u64, ancestors: &[Ancestor]) -> Ancestor {
        Ancestor {
            timestamp: self.chain.compute_min_timestamp(ancestors),
            difficulty: self.chain.compute_next_difficulty(height, ancestors),
        }
    }

    fn mine_header(&self, draft: &HeaderDraft<'_>, output: &mut [u8]) -> BlockHash {
        let earliest = self.find_earliest_header(draft.body.height, draft.ancestors);
        let mut header = Header {
            parent: draft.parent,
            body_root: draft.root,
            timestamp: draft.select_timestamp(earliest.timestamp),
            difficulty: earliest.difficulty,
            body_length: draft.body.length as u32,
            extra_data: [0; EXTRA_DATA_LENGTH],
            nonce: 0,
        };
        fill_random(!draft.body.seed, 0, &mut header.extra_data);
        if draft.fault == Some(HeaderFault::Difficulty) {
            header.difficulty -= 1;
        }
        let (difficulty, must_meet) = (header.difficulty, draft.fault != Some(HeaderFault::Pow));
        let hash = header.search_nonce(|hash| meets_target(hash, difficulty) == must_meet);
        output.copy_from_slice(&header.encode());
        hash
    }

    fn compute_checksum(&self, body: &[u8]) -> [u8; 4] {
        crc32fast::hash(body).to_le_bytes()
    }

    fn encode_body_prefix(&self, codec: &mut dyn Codec, frame: BodyFrame, output: &mut Vec<u8>) {
        let (start, payload) = (output.len(), &self.placeholder[..frame.length]);
        codec.encode_payload_prefix(frame.id, PayloadKind::Bodies, payload, output);
        if output[start] == CHECKSUM_FRAME_TYPE {
            output[start..][CONTENT_CHECKSUM_RANGE].copy_from_slice(&frame.checksum);
        }
    }

    fn get_oversized_length(&self) -> usize {
        self.placeholder.len()
    }
}
