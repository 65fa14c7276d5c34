//! Fills a new store from local blocks, for the first node of a network.

use std::path::Path;

use chainsync_core::{BlockId, Chain, HeaderRecord, HeaderRecords, LogId, Run, Storage, wire};
use chainsync_store::{Access, AlignedBuffer, Store};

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
        if batch.lengths.len() == wire::MAX_RUN_COUNT as usize
            || batch.bodies.len() + body.len() > wire::MAX_RUN_BYTES
        {
            std::mem::replace(&mut batch, Batch::new(chain)).write(&mut store, tip)?;
        }
        batch.records.push(record);
        batch.lengths.push(body.len() as u32);
        batch.bodies.extend_from_slice(body);
        tip = BlockId { height, hash };
    }
    batch.write(&mut store, tip)?;
    store.flush()?;
    Ok(tip)
}

/// Blocks that are written as one run.
struct Batch {
    records: HeaderRecords,
    lengths: Vec<u32>,
    bodies: Vec<u8>,
}

impl Batch {
    fn new(chain: &dyn Chain) -> Self {
        let records = HeaderRecords::with_capacity(chain.header_length(), 0);
        Self { records, lengths: Vec::new(), bodies: Vec::new() }
    }

    fn write(self, store: &mut Store, last: BlockId) -> Result<(), OfflineError> {
        if !self.records.is_empty() {
            let run = Run { first_height: last.height + 1 - self.records.len() as u64, last };
            store.append_headers(LogId::MAIN, &self.records)?;
            let buffer = AlignedBuffer::from_slice(&self.bodies);
            let extent = store.write_run(run, &buffer, self.bodies.len())?;
            store.publish_run(extent, &self.records, &self.lengths)?;
        }
        Ok(())
    }
}
