//! Blocks of the Bitcoin-family regtest chains. A body is a whole block, header included.

use std::sync::Arc;
use std::time::Duration;

use chainsync_bitcoin::{
    BitcoinChain, BitcoinProtocol, HEADER_LENGTH, MIN_GENERATED_LENGTH, Preset,
    build_regtest_header, compute_merkle_root, make_block_invalid, make_block_valid,
};
use chainsync_core::wire::{Codec, PayloadKind};
use chainsync_core::{Ancestor, BlockHash, Chain};
use chainsync_wire::NativeProtocol;
use sha2::{Digest, Sha256};

use super::description::DEFAULT_TIP_TIME;
use super::random::fill_random;
use super::rules::{
    BlockBuilder, BodyFrame, BodySpec, BodySummary, ChainSelector, HeaderDraft, HeaderFault,
    MAX_BLOCK_SPACING, Rules,
};
use super::transactions::TransactionPool;

/// Offset of the least significant byte of the compact target in a header.
const BITS_OFFSET: usize = 72;
const LITECOIN_BLOCK_SPACING: u64 = 150;

/// Creates the rules of `preset`, with timestamps spaced so that twice `block_count` blocks fit
/// between genesis and the tip.
pub(super) fn create_rules(
    preset: &'static Preset,
    block_count: u64,
    pool: Option<TransactionPool>,
) -> Rules {
    let chain = Arc::new(BitcoinChain::new(preset));
    let time_span = DEFAULT_TIP_TIME - chain.parse_header(chain.genesis_header()).timestamp;
    let is_litecoin = preset.name == Preset::LITECOIN_REGTEST.name;
    let max_spacing = if is_litecoin { LITECOIN_BLOCK_SPACING } else { MAX_BLOCK_SPACING };
    let spacing = (time_span / 2 / block_count.max(1)).clamp(1, max_spacing);
    Rules {
        native_protocol: Arc::new(NativeProtocol::new(&*chain)),
        protocol: Arc::new(BitcoinProtocol::new(&chain)),
        selector: ChainSelector::Preset(preset.name),
        body_part_length: chain.max_body_length(),
        block_spacing: Duration::from_secs(spacing),
        payments: None,
        builder: Box::new(BitcoinBuilder { chain: Arc::clone(&chain), pool }),
        chain,
    }
}

pub(super) fn compute_checksum(body: &[u8]) -> [u8; 4] {
    let [first, second, third, fourth, ..] = <[u8; 32]>::from(Sha256::digest(Sha256::digest(body)));
    [first, second, third, fourth]
}

#[derive(Debug)]
struct BitcoinBuilder {
    chain: Arc<BitcoinChain>,
    pool: Option<TransactionPool>,
}

impl BlockBuilder for BitcoinBuilder {
    fn get_min_body_length(&self, _fails_execution: bool) -> usize {
        MIN_GENERATED_LENGTH
    }

    fn write_body(&self, spec: &BodySpec, header: &[u8], offset: usize, output: &mut [u8]) {
        assert_eq!((offset, output.len()), (0, spec.length), "a block has only one part");
        fill_random(spec.seed, 0, output);
        output[..HEADER_LENGTH].copy_from_slice(header);
        if let Some(pool) = &self.pool
            && !spec.fails_execution
            && pool.write_transactions(spec, output)
        {
            return;
        }
        let write_transactions =
            if spec.fails_execution { make_block_invalid } else { make_block_valid };
        write_transactions(output, spec.height);
    }

    fn summarize_body(&self, body: &[u8]) -> BodySummary {
        BodySummary {
            root: compute_merkle_root(body).unwrap_or_default(),
            digest: self.chain.digest_body(body).unwrap_or(0),
        }
    }

    fn find_earliest_header(&self, height: u64, ancestors: &[Ancestor]) -> Ancestor {
        let timestamp = self.chain.compute_min_timestamp(height, ancestors);
        Ancestor { timestamp, ..ancestors[ancestors.len() - 1] }
    }

    fn mine_header(&self, draft: &HeaderDraft<'_>, output: &mut [u8]) -> BlockHash {
        let min_timestamp = self.chain.compute_min_timestamp(draft.body.height, draft.ancestors);
        let timestamp = draft.select_timestamp(min_timestamp) as u32;
        let mut header = build_regtest_header(&draft.parent, &draft.root, timestamp);
        if draft.fault == Some(HeaderFault::Difficulty) {
            header[BITS_OFFSET] -= 1;
        }
        let hash = self.chain.search_nonce(&mut header, draft.fault != Some(HeaderFault::Pow));
        output.copy_from_slice(&header);
        hash
    }

    fn compute_checksum(&self, body: &[u8]) -> [u8; 4] {
        compute_checksum(body)
    }

    /// A message header ends with the length and the checksum, which replace those of an empty
    /// block message.
    fn encode_body_prefix(&self, codec: &mut dyn Codec, frame: BodyFrame, output: &mut Vec<u8>) {
        codec.encode_payload_prefix(frame.id, PayloadKind::Bodies, &[], output);
        output.truncate(output.len() - 8);
        output.extend((frame.length as u32).to_le_bytes());
        output.extend(frame.checksum);
    }

    fn get_oversized_length(&self) -> usize {
        u32::MAX as usize
    }
}
