//! What the generator needs from a protocol family beyond [`Chain`] and [`Protocol`].

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{Codec, MAX_RUN_BYTES, PayloadKind, Protocol, ProtocolKind};
use chainsync_core::{Ancestor, BlockHash, Chain, RequestId};
use serde::{Deserialize, Serialize};

use super::payments::PaymentWorkload;

/// Default seconds between timestamps. The work rule accepts a chain that has stopped growing for
/// a number of block intervals, so they must be long compared with a run.
pub(super) const MAX_BLOCK_SPACING: u64 = 600;

/// The rule that an invalid header breaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HeaderFault {
    /// The hash misses the target.
    #[default]
    Pow,
    /// The parent hash is unknown.
    Link,
    /// The difficulty is not the required one, though the hash meets it.
    Difficulty,
    /// The timestamp is below the median of its ancestors.
    Timestamp,
}

/// Determines the bytes of one body.
#[derive(Clone, Copy, Debug)]
pub(super) struct BodySpec {
    pub(super) seed: u64,
    pub(super) height: u64,
    pub(super) length: usize,
    pub(super) fails_execution: bool,
}

/// What headers and the state digest need from a body.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BodySummary {
    pub(super) root: [u8; 32],
    /// The executor's body digest; 0 if the body fails execution.
    pub(super) digest: u64,
}

/// A header before mining.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeaderDraft<'a> {
    pub(super) body: BodySpec,
    pub(super) root: [u8; 32],
    pub(super) parent: BlockHash,
    /// Ends with the parent.
    pub(super) ancestors: &'a [Ancestor],
    /// Raised to the least valid timestamp, unless `fault` is [`HeaderFault::Timestamp`].
    pub(super) timestamp: u64,
    pub(super) fault: Option<HeaderFault>,
}

impl HeaderDraft<'_> {
    /// Returns the header's timestamp, given the least valid one.
    pub(super) fn select_timestamp(&self, min_timestamp: u64) -> u64 {
        match self.fault {
            Some(HeaderFault::Timestamp) => 0,
            _ => self.timestamp.max(min_timestamp),
        }
    }
}

/// Builds the blocks of one protocol family.
pub(super) trait BlockBuilder: Debug + Send + Sync {
    /// Least length of a valid body, or of one that fails execution.
    fn get_min_body_length(&self, fails_execution: bool) -> usize;

    /// Writes a whole body, or its part at `offset`. See [`Rules::body_part_length`].
    fn write_body(&self, spec: &BodySpec, header: &[u8], offset: usize, output: &mut [u8]);

    /// Summarizes a body, ignoring any header in it.
    fn summarize_body(&self, body: &[u8]) -> BodySummary;

    /// Returns the least valid timestamp and the difficulty of the header at `height`.
    fn find_earliest_header(&self, height: u64, ancestors: &[Ancestor]) -> Ancestor;

    /// Mines `draft` into `header` and returns its hash.
    fn mine_header(&self, draft: &HeaderDraft<'_>, header: &mut [u8]) -> BlockHash;

    /// Computes the frame checksum of `body` in the chain's own protocol.
    fn compute_checksum(&self, body: &[u8]) -> [u8; 4];

    /// Encodes the bytes that precede a body, without reading it. The length is at most
    /// [`BlockBuilder::get_oversized_length`].
    fn encode_body_prefix(&self, codec: &mut dyn Codec, frame: BodyFrame, output: &mut Vec<u8>);

    /// Returns a body length that the protocol's framing rejects.
    fn get_oversized_length(&self) -> usize;
}

/// The framing of one body reply.
#[derive(Clone, Copy, Debug)]
pub(super) struct BodyFrame {
    pub(super) id: RequestId,
    pub(super) length: usize,
    pub(super) checksum: [u8; 4],
}

/// The rules, wire protocol and block builder of one chain.
#[derive(Debug)]
pub struct Rules {
    /// The consensus rules.
    pub chain: Arc<dyn Chain>,
    /// The wire protocol.
    pub protocol: Arc<dyn Protocol>,
    /// The protocol between chainsync nodes.
    pub native_protocol: Arc<dyn Protocol>,
    /// How a node's config selects the chain.
    pub selector: ChainSelector,
    /// A body can be derived in parts of this length, of which the last may be shorter.
    pub body_part_length: usize,
    /// Time between honest timestamps before the start of the run.
    pub block_spacing: Duration,
    /// Present if the bodies hold signed payments.
    pub(super) payments: Option<PaymentWorkload>,
    pub(super) builder: Box<dyn BlockBuilder>,
}

/// The source of the `chain` value in a node's config.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainSelector {
    /// The name of a preset.
    Preset(&'static str),
    /// The text of a chain spec, whose path is the value.
    SpecFile(String),
}

impl Rules {
    /// Returns the protocol `kind`.
    pub fn get_protocol(&self, kind: ProtocolKind) -> &Arc<dyn Protocol> {
        match kind {
            ProtocolKind::Chain => &self.protocol,
            ProtocolKind::Native => &self.native_protocol,
        }
    }

    /// Encodes the start of a body frame that is longer than the protocol allows.
    pub fn encode_oversized_prefix(
        &self,
        kind: ProtocolKind,
        codec: &mut dyn Codec,
        output: &mut Vec<u8>,
    ) {
        if kind == ProtocolKind::Native {
            let payload = vec![0; self.chain.max_body_length().max(MAX_RUN_BYTES) + 1];
            return codec.encode_payload_prefix(
                RequestId(0),
                PayloadKind::Bodies,
                &payload,
                output,
            );
        }
        let length = self.builder.get_oversized_length();
        let frame = BodyFrame { id: RequestId(0), length, checksum: [0; 4] };
        self.builder.encode_body_prefix(codec, frame, output);
    }
}
