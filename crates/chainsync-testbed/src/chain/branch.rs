//! One chain from genesis to a tip.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use chainsync_core::serve::{RunPlan, plan_run};
use chainsync_core::wire::Codec;
use chainsync_core::{Ancestor, Anchor, BlockHash, BlockId, BlockSignature, RequestId, Work};
use parking_lot::Mutex;

use super::description::AnchorKind;
use super::rules::{BodyFrame, BodySpec, Rules};
use super::segment::{BodySource, Column, Layout, Segment, read_array};
use super::signers::{KEYS, SIGNER_COUNT};

/// Distance between the checkpoints of [`AnchorKind::CheckpointList`].
const CHECKPOINT_STRIDE: usize = 2000;

/// The headers, bodies and reference values of a chain. Branches share their common blocks.
///
/// Every `height` argument must be at most [`Branch::tip_height`].
pub struct Branch {
    rules: Arc<Rules>,
    /// In ascending height. A segment hides the blocks of earlier ones from its first height on.
    segments: Vec<Arc<Segment>>,
    /// Caches [`Branch::sign_block`] by key index and height, since each connection repeats it.
    pub(super) signatures: Mutex<BTreeMap<(usize, u64), BlockSignature>>,
}

impl fmt::Debug for Branch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Branch").field(&self.get_id(self.tip_height())).finish()
    }
}

impl Branch {
    /// Creates the branch that has only genesis.
    pub(super) fn create_genesis(rules: Arc<Rules>) -> Self {
        let (chain, layout) = (&rules.chain, Layout::new(&rules, 1));
        let header = chain.genesis_header();
        let work = chain.compute_work(chain.parse_header(header).difficulty).to::<u128>();
        let mut storage = vec![0; layout.compute_length()];
        storage[..header.len()].copy_from_slice(header);
        storage[layout.locate_entry(Column::TotalWork, 0)].copy_from_slice(&work.to_le_bytes());
        let digest = rules.payments.map_or([0; 32], |payments| payments.compute_genesis_digest());
        storage[layout.locate_entry(Column::StateDigest, 0)].copy_from_slice(&digest);
        layout.write_hash(&mut storage, 0, &chain.hash_header(header));
        let (storage, bodies) = (storage.into(), BodySource::Recorded(Vec::new()));
        let segment = Segment { first_height: 0, layout, storage, bodies };
        Self { rules, segments: vec![Arc::new(segment)], signatures: Mutex::default() }
    }

    /// Returns the branch in which `segment` replaces every block from its first height on.
    pub(super) fn attach_segment(&self, segment: Segment) -> Self {
        let mut segments = self.segments.clone();
        segments.retain(|other| other.first_height < segment.first_height);
        segments.push(Arc::new(segment));
        Self { rules: Arc::clone(&self.rules), segments, signatures: Mutex::default() }
    }

    /// The rules of the chain.
    pub fn rules(&self) -> &Arc<Rules> {
        &self.rules
    }

    /// Height of the last block, including those that a growing chain has yet to reveal.
    pub fn tip_height(&self) -> u64 {
        let segment = self.find_segment(u64::MAX);
        segment.first_height + segment.layout.count as u64 - 1
    }

    /// Returns the height of the first block that the branch does not share with its parent.
    pub fn get_first_own_height(&self) -> u64 {
        self.find_segment(u64::MAX).first_height
    }

    fn find_segment(&self, height: u64) -> &Segment {
        &self.segments[self.segments.partition_point(|segment| segment.first_height <= height) - 1]
    }

    fn read_entry<const LENGTH: usize>(&self, column: Column, height: u64) -> [u8; LENGTH] {
        read_array(self.find_segment(height).get_entry(column, height))
    }

    /// Returns the header at `height`.
    pub fn get_header(&self, height: u64) -> &[u8] {
        let entry = self.find_segment(height).get_entry(Column::Header, height);
        &entry[..self.rules.chain.header_length()]
    }

    /// Returns the timestamp at `height`.
    pub fn get_timestamp(&self, height: u64) -> u64 {
        self.rules.chain.parse_header(self.get_header(height)).timestamp
    }

    /// Returns the context of the header that follows `height`.
    pub(super) fn list_ancestors(&self, height: u64) -> Vec<Ancestor> {
        let chain = &self.rules.chain;
        let heights = (height + 1).saturating_sub(chain.context_depth() as u64)..=height;
        heights.map(|height| chain.parse_header(self.get_header(height)).into()).collect()
    }

    /// Returns the hash at `height`.
    pub fn get_hash(&self, height: u64) -> BlockHash {
        BlockHash(self.read_entry(Column::Hash, height))
    }

    /// Returns the height and hash of the block at `height`.
    pub fn get_id(&self, height: u64) -> BlockId {
        BlockId { height, hash: self.get_hash(height) }
    }

    /// Whether `id`, at any height, is on this branch.
    pub fn contains_block(&self, id: BlockId) -> bool {
        id.height <= self.tip_height() && self.get_hash(id.height) == id.hash
    }

    /// Returns the height of `hash`. Always `None` on the native chain, which has no index by hash.
    pub fn find_height(&self, hash: &BlockHash) -> Option<u64> {
        let mut heights = self.segments.iter().filter_map(|segment| segment.find_height(hash));
        heights.find(|height| self.contains_block(BlockId { height: *height, hash: *hash }))
    }

    /// Returns the work from genesis through `height`.
    pub fn get_total_work(&self, height: u64) -> Work {
        Work::from(u128::from_le_bytes(self.read_entry(Column::TotalWork, height)))
    }

    /// Returns the length of the bodies from height 1 through `height`.
    pub fn get_total_body_bytes(&self, height: u64) -> u64 {
        u64::from_le_bytes(self.read_entry(Column::TotalBodyBytes, height))
    }

    /// Returns the length of the bodies at `heights`.
    pub fn sum_body_lengths(&self, heights: RangeInclusive<u64>) -> usize {
        let before = self.get_total_body_bytes(heights.start().saturating_sub(1));
        (self.get_total_body_bytes(*heights.end()) - before) as usize
    }

    /// Returns the length of the body at `height`.
    pub fn get_body_length(&self, height: u64) -> usize {
        self.sum_body_lengths(height..=height)
    }

    /// Returns the state digest of the chain's executor after the block at `height`.
    pub fn get_state_digest(&self, height: u64) -> [u8; 32] {
        match self.find_segment(height) {
            Segment { bodies: BodySource::Signed(_, signed), first_height, .. } => {
                signed.digests.as_chunks().0[(height - first_height) as usize]
            }
            _ => self.read_entry(Column::StateDigest, height),
        }
    }

    /// Returns what the body at `height` was generated from, unless it is recorded.
    pub(super) fn find_body_spec(&self, height: u64) -> Option<BodySpec> {
        let seed = self.find_segment(height).bodies.get_seed()?;
        Some(seed.create_spec(height, self.get_body_length(height)))
    }

    /// Returns the height of the block that fails execution, if the branch has one.
    pub fn find_invalid_height(&self) -> Option<u64> {
        self.segments.iter().find_map(|segment| segment.bodies.get_seed()?.invalid_height)
    }

    /// Returns the highest height with a body, if it is below the tip.
    pub fn find_last_body_height(&self) -> Option<u64> {
        let segment = self.find_segment(u64::MAX);
        match &segment.bodies {
            BodySource::Recorded(bodies) if bodies.len() < segment.layout.count => {
                Some((segment.first_height + bodies.len() as u64).saturating_sub(1))
            }
            _ => None,
        }
    }

    /// Selects the bodies that answer a request for `heights`.
    pub fn plan_run(&self, heights: RangeInclusive<u64>) -> Option<RunPlan> {
        let lengths = heights.clone().map(|height| self.get_body_length(height) as u32);
        plan_run(&*self.rules.chain, heights.count(), lengths)
    }

    /// Appends the headers at `heights`, `stride` bytes apart.
    pub fn append_headers(&self, heights: Range<u64>, stride: usize, output: &mut Vec<u8>) {
        for height in heights {
            output.extend_from_slice(
                &self.find_segment(height).get_entry(Column::Header, height)[..stride],
            );
        }
    }

    /// Writes the whole body at `height`, or its part at `offset`. See
    /// [`Rules::body_part_length`].
    pub fn write_body(&self, height: u64, offset: usize, output: &mut [u8]) {
        let segment = self.find_segment(height);
        match &segment.bodies {
            _ if output.is_empty() => {}
            BodySource::Derived(seed) => {
                let spec = seed.create_spec(height, self.get_body_length(height));
                self.rules.builder.write_body(&spec, self.get_header(height), offset, output);
            }
            BodySource::Signed(_, signed) => {
                let start = self.sum_body_lengths(segment.first_height..=height - 1) + offset;
                output.copy_from_slice(&signed.bodies[start..][..output.len()]);
            }
            BodySource::Recorded(bodies) => {
                let body = &bodies[(height - segment.first_height) as usize];
                output.copy_from_slice(&body[offset..][..output.len()]);
            }
        }
    }

    /// Returns the body at `height`.
    pub fn create_body(&self, height: u64) -> Vec<u8> {
        let mut body = vec![0; self.get_body_length(height)];
        self.write_body(height, 0, &mut body);
        body
    }

    /// Encodes the bytes that precede the body at `height` in the reply to the request `id`,
    /// without deriving the body.
    pub fn encode_body_prefix(
        &self,
        codec: &mut dyn Codec,
        id: RequestId,
        height: u64,
        output: &mut Vec<u8>,
    ) {
        let checksum = self.read_entry(Column::Checksum, height);
        let frame = BodyFrame { id, length: self.get_body_length(height), checksum };
        self.rules.builder.encode_body_prefix(codec, frame, output);
    }

    /// Creates the trust anchor that the block at `height` satisfies.
    pub fn create_anchor(&self, kind: AnchorKind, height: u64) -> Anchor {
        let mut anchor = Anchor::default();
        let mut heights = vec![height];
        match kind {
            AnchorKind::MinWork => {
                anchor.min_chain_work = self.get_total_work(height);
                return anchor;
            }
            AnchorKind::Checkpoint => {}
            AnchorKind::CheckpointList | AnchorKind::Signed => {
                heights.extend((0..height).step_by(CHECKPOINT_STRIDE).skip(1));
            }
        }
        if kind == AnchorKind::Signed {
            anchor.signers.extend(KEYS[..SIGNER_COUNT].iter().map(|key| key.public_key()));
        }
        anchor.checkpoints.extend(heights.iter().map(|height| (*height, self.get_hash(*height))));
        anchor
    }
}
