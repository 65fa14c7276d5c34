//! Fills a new store from local blocks, for the first node of a network.

use std::path::Path;

use chainsync_core::{BlockId, Chain, HeaderRecord, HeaderRecords, LogId, Run, Storage, wire};
use chainsync_store::{ALIGNMENT, Access, AlignedBuffer, Store};

use super::context::{Context, check_work};
use super::{OfflineError, open_store};

/// Verifies the `(header, body)` pairs of `blocks`, which start at height 1, and stages them in a
/// new store. Returns the last block. Nothing is committed: a node that starts on the directory
/// applies its anchor and executes the blocks, as it does with downloaded ones.
pub fn import_blocks(
    chain: &dyn Chain,
    data_directory: &Path,
    blocks: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
) -> Result<BlockId, OfflineError> {
    let (mut store, recovered) = open_store(chain, data_directory, Access::ReadWrite)?;
    if recovered.header_count > 1 {
        return Err(OfflineError::NotEmpty { height: recovered.header_count - 1 });
    }
    let genesis = store.read_headers(LogId::MAIN, 0, 1)?;
    let (mut tip, mut total_work) = (recovered.state.committed, genesis.get(0).total_work);
    let mut context = Context::default();
    context.append_header(chain, 0, genesis.get(0)).expect("no rule applies to genesis");
    let mut batch = Batch::new(chain);
    for (header, body) in blocks {
        let (height, header, body) = (tip.height + 1, header.as_ref(), body.as_ref());
        let to_error = |cause| OfflineError::InvalidBlock { height, cause };
        if header.len() != chain.header_length() || body.len() > chain.max_body_length() {
            let lengths = (header.len(), body.len());
            return Err(to_error(format!("header and body have the invalid lengths {lengths:?}")));
        }
        let hash = chain.hash_header(header);
        total_work += check_work(chain, header, &hash).map_err(to_error)?;
        let record = HeaderRecord { hash, total_work, header };
        context.append_header(chain, height, record).map_err(to_error)?;
        chain.verify_body(height, header, body).map_err(|error| to_error(error.0))?;
        if !batch.accepts_block(height, body.len()) {
            batch.write_blocks(&mut store)?;
        }
        batch.reserve_body(body.len()).copy_from_slice(body);
        batch.push_block(height, record, body.len());
        tip = BlockId { height, hash };
    }
    batch.write_blocks(&mut store)?;
    // The operator is the source of these blocks, so they wait for no peer.
    store.commit(&chainsync_core::CommitState { confirmed: tip, ..recovered.state })?;
    store.flush()?;
    Ok(tip)
}

/// Verified blocks that are written as one run. Reuse it: a new buffer costs more than verification.
pub(super) struct Batch {
    last: BlockId,
    records: HeaderRecords,
    lengths: Vec<u32>,
    /// Starts with the bodies.
    buffer: AlignedBuffer,
    total_length: usize,
}

impl Batch {
    pub(super) fn new(chain: &dyn Chain) -> Self {
        let records = HeaderRecords::with_capacity(chain.header_length(), 0);
        let buffer = AlignedBuffer::new(wire::MAX_RUN_BYTES);
        Self { last: BlockId::default(), records, lengths: Vec::new(), buffer, total_length: 0 }
    }

    /// Whether a body of `length` bytes at `height` can continue the run.
    pub(super) fn accepts_block(&self, height: u64, length: usize) -> bool {
        self.records.is_empty()
            || (height == self.last.height + 1
                && self.records.len() < wire::MAX_RUN_COUNT as usize
                && self.total_length + length <= wire::MAX_RUN_BYTES)
    }

    /// Returns the space for the next body, whose `length` the batch must accept.
    pub(super) fn reserve_body(&mut self, length: usize) -> &mut [u8] {
        if length > self.buffer.len() {
            self.buffer = AlignedBuffer::new(length);
        }
        &mut self.buffer[self.total_length..][..length]
    }

    /// Adds the block whose body of `length` bytes is in the last reserved space.
    pub(super) fn push_block(&mut self, height: u64, record: HeaderRecord<'_>, length: usize) {
        self.last = BlockId { height, hash: record.hash };
        self.records.push(record);
        self.lengths.push(length as u32);
        self.total_length += length;
    }

    /// Appends the headers, and then writes the bodies.
    fn write_blocks(&mut self, store: &mut Store) -> Result<(), OfflineError> {
        if !self.records.is_empty() {
            store.append_headers(LogId::MAIN, &self.records)?;
        }
        self.write_bodies(store)
    }

    /// Writes the run, and empties the batch.
    pub(super) fn write_bodies(&mut self, store: &Store) -> Result<(), OfflineError> {
        if !self.records.is_empty() {
            let first_height = self.last.height + 1 - self.records.len() as u64;
            let (run, length) = (Run { first_height, last: self.last }, self.total_length);
            self.buffer[length..length.next_multiple_of(ALIGNMENT)].fill(0);
            let extent = store.write_run(run, &self.buffer, length)?;
            store.publish_run(extent, &self.records, &self.lengths)?;
        }
        self.records.truncate(0);
        self.lengths.clear();
        self.total_length = 0;
        Ok(())
    }
}
