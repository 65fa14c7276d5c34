//! Mines segments: bodies are hashed in parallel, then headers are mined in order.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use chainsync_native::StateDigest;
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;

use super::branch::Branch;
use super::cache::Cache;
use super::lengths::BodyLengths;
use super::payments::PaymentWorkload;
use super::random::{derive_seed, fill_random};
use super::rules::{BodySpec, BodySummary, HeaderDraft, HeaderFault, Rules};
use super::segment::{BodySeed, BodySource, Layout, Segment};
use super::segment_writer::SegmentWriter;
use super::timestamps::Timestamps;

/// Changes whenever equal inputs give a different segment.
const FORMAT_VERSION: u32 = 3;
/// Blocks whose summaries are in memory at once.
const BATCH_LENGTH: usize = 16_384;

/// Where generated blocks are kept.
#[derive(Clone, Debug)]
pub enum Backend {
    /// In memory-mapped files that processes and runs share.
    Cache(Cache),
    /// In memory.
    Memory,
    /// In memory, with real lengths but arbitrary roots and state digests. No body is derived, so
    /// none passes verification. For the simulator.
    MemoryWithoutBodies,
}

impl Backend {
    /// Returns the entry `key`. If it is missing, `write_entry` first fills `length` zero bytes.
    pub(super) fn load_storage(
        &self,
        key: &str,
        length: usize,
        write_entry: impl FnOnce(&mut [u8]),
    ) -> anyhow::Result<Bytes> {
        if let Self::Cache(cache) = self {
            return cache.load_entry(key, length, write_entry);
        }
        let mut storage = vec![0; length];
        write_entry(&mut storage);
        Ok(storage.into())
    }
}

/// Determines a segment, given the branch that it extends.
#[derive(Clone, Debug)]
pub(super) struct SegmentSpec {
    /// Height of the parent of the first block.
    pub(super) base_height: u64,
    pub(super) count: u64,
    pub(super) bodies: BodySeed,
    pub(super) lengths: BodyLengths,
    pub(super) timestamps: Timestamps,
    /// If not empty, it replaces `timestamps` with one value for each block.
    pub(super) chosen_timestamps: Vec<u64>,
    /// The fault of the first header.
    pub(super) fault: Option<HeaderFault>,
}

impl SegmentSpec {
    fn create_body_spec(&self, rules: &Rules, index: usize) -> BodySpec {
        let SegmentSpec { base_height, bodies, lengths, .. } = self;
        let height = base_height + 1 + index as u64;
        let length = lengths.compute_length(bodies.seed, height) as usize;
        let mut spec = bodies.create_spec(height, length);
        spec.length = length.max(rules.builder.get_min_body_length(spec.fails_execution));
        spec
    }
}

/// Returns the branch that has the blocks of `parent` through the base height, then the segment.
pub(super) fn extend_branch(
    parent: &Branch,
    spec: &SegmentSpec,
    backend: &Backend,
) -> anyhow::Result<Branch> {
    let layout = Layout::new(parent.rules(), spec.count as usize);
    let has_bodies = !matches!(backend, Backend::MemoryWithoutBodies);
    let rules = &**parent.rules();
    let load_bodies = |payments: PaymentWorkload| {
        let specs: Vec<_> = (0..layout.count).map(|it| spec.create_body_spec(rules, it)).collect();
        payments.load_bodies(parent, spec.base_height, &specs, backend)
    };
    let signed = rules.payments.filter(|_| has_bodies).map(load_bodies).transpose()?;
    let stored_bodies = signed.as_ref().map(|signed| &*signed.bodies);
    let generator = Generator { parent, rules, spec, layout, has_bodies, stored_bodies };
    let storage =
        backend.load_storage(&generator.compute_key(), layout.compute_length(), |storage| {
            let is_cached = matches!(backend, Backend::Cache(_));
            let bar =
                if is_cached { create_progress_bar(spec.count) } else { ProgressBar::hidden() };
            generator.write_segment(storage, &bar);
        })?;
    let first_height = spec.base_height + 1;
    let bodies =
        signed.map_or(BodySource::Derived(spec.bodies), |it| BodySource::Signed(spec.bodies, it));
    Ok(parent.attach_segment(Segment { first_height, layout, storage, bodies }))
}

/// The bar is drawn only on a terminal.
pub(super) fn create_progress_bar(count: u64) -> ProgressBar {
    let template = "generating blocks {wide_bar} {human_pos}/{human_len}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(count).with_style(style)
}

struct Generator<'a> {
    parent: &'a Branch,
    rules: &'a Rules,
    spec: &'a SegmentSpec,
    layout: Layout,
    has_bodies: bool,
    /// All bodies in order, if they are not derived.
    stored_bodies: Option<&'a [u8]>,
}

impl Generator<'_> {
    /// Hashes every input. A sample block is included, so that a change to the body format or the
    /// executor in another crate also invalidates the cache.
    fn compute_key(&self) -> String {
        let sample = self.spec.bodies.create_spec(1, 1000);
        let summary = self.summarize_body(&sample, &mut Vec::new());
        let base = self.parent.get_id(self.spec.base_height);
        let state = StateDigest::default().fold_block(&base.hash, summary.digest);
        let text = format!("{:?}", (FORMAT_VERSION, self.spec, self.layout, summary, state));
        blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
    }

    fn derive_body<'a>(&self, spec: &BodySpec, header: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.resize(buffer.len().max(spec.length), 0);
        self.rules.builder.write_body(spec, header, 0, &mut buffer[..spec.length]);
        &buffer[..spec.length]
    }

    fn summarize_body(&self, spec: &BodySpec, buffer: &mut Vec<u8>) -> BodySummary {
        let body = self.derive_body(spec, self.rules.chain.genesis_header(), buffer);
        self.rules.builder.summarize_body(body)
    }

    /// Advances `stored_bodies` past the batch.
    fn summarize_batch(
        &self,
        indexes: Range<usize>,
        stored_bodies: Option<&mut &[u8]>,
    ) -> Vec<(BodySpec, BodySummary)> {
        if let Some(rest) = stored_bodies {
            let specs = indexes.map(|index| self.spec.create_body_spec(self.rules, index));
            let bodies: Vec<_> =
                specs.map_while(|it| Some((it, rest.split_off(..it.length)?))).collect();
            let summarize = |(spec, body)| (spec, self.rules.builder.summarize_body(body));
            return bodies.into_par_iter().map(summarize).collect();
        }
        if !self.has_bodies {
            let generate_summary = |spec: BodySpec| {
                let mut summary = BodySummary { root: [0; 32], digest: spec.seed };
                fill_random(spec.seed, 0, &mut summary.root);
                (spec, summary)
            };
            return indexes
                .map(|index| generate_summary(self.spec.create_body_spec(self.rules, index)))
                .collect();
        }
        map_with_buffer(indexes, |index, buffer| {
            let spec = self.spec.create_body_spec(self.rules, index);
            (spec, self.summarize_body(&spec, buffer))
        })
    }

    fn write_segment(&self, storage: &mut [u8], progress_bar: &ProgressBar) {
        let mut writer =
            SegmentWriter::new(self.parent, self.spec.base_height, self.layout, storage);
        let mut stored_bodies = self.stored_bodies;
        for start in (0..self.layout.count).step_by(BATCH_LENGTH) {
            let indexes = start..self.layout.count.min(start + BATCH_LENGTH);
            for (body, summary) in self.summarize_batch(indexes.clone(), stored_bodies.as_mut()) {
                self.mine_block(&mut writer, body, summary);
            }
            self.write_checksums(&mut writer, indexes.clone());
            progress_bar.inc(indexes.len() as u64);
        }
        progress_bar.finish_and_clear();
    }

    fn mine_block(&self, writer: &mut SegmentWriter<'_>, body: BodySpec, summary: BodySummary) {
        let (spec, block_count) = (self.spec, body.height - self.spec.base_height);
        let timestamp = match spec.chosen_timestamps.get(block_count as usize - 1) {
            Some(timestamp) => *timestamp,
            None => spec.timestamps.compute_timestamp(spec.base_height, body.height),
        };
        writer.append_block(body.length, summary.digest, |parent, ancestors, header| {
            let mut draft = HeaderDraft {
                body,
                root: summary.root,
                parent,
                ancestors,
                timestamp,
                fault: spec.fault.filter(|_| block_count == 1),
            };
            if draft.fault == Some(HeaderFault::Link) {
                fill_random(derive_seed(body.seed, 2), 0, &mut draft.parent.0);
            }
            self.rules.builder.mine_header(&draft, header)
        });
    }

    /// A checksum may cover the header, so it needs a second pass over the bodies after mining.
    fn write_checksums(&self, writer: &mut SegmentWriter<'_>, indexes: Range<usize>) {
        if !self.has_bodies {
            return;
        }
        let checksums = map_with_buffer(indexes.clone(), |index, buffer| {
            let spec = self.spec.create_body_spec(self.rules, index);
            self.rules.builder.compute_checksum(self.derive_body(
                &spec,
                writer.get_header(index),
                buffer,
            ))
        });
        writer.write_checksums(indexes.start, &checksums);
    }
}

/// Maps `indexes` in parallel. Each thread keeps its buffer, since fresh pages cost more than
/// hashing them.
fn map_with_buffer<T: Send>(
    indexes: Range<usize>,
    function: impl Fn(usize, &mut Vec<u8>) -> T + Sync,
) -> Vec<T> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    let apply = |index| BUFFER.with_borrow_mut(|buffer| function(index, buffer));
    indexes.into_par_iter().map(apply).collect()
}
