//! The ledger's snapshots, built from the generator's own accounts, as the chains that peers serve.

use std::sync::Arc;

use bytes::Bytes;
use chainsync::{SnapshotChain, SnapshotTable};
use chainsync_core::{BlockHash, BlockId, SnapshotId};
use chainsync_wire::NativeProtocol;

use super::branch::Branch;
use super::description::ChainDescription;
use super::native::create_rules;
use super::rules::Rules;
use super::segment::{BodySource, Layout, Segment};
use super::segment_writer::SegmentWriter;

const FORMAT: &str = "chainsync-ledger-1";
pub(super) const CHECKSUM_LENGTH: usize = 16;
/// A key, a balance and a nonce.
pub(super) const RECORD_LENGTH: usize = 48;
const CHUNK_LENGTH: usize = RECORD_LENGTH << 16;

/// The ledger's state after one block.
#[derive(Clone, Debug)]
pub struct Snapshot {
    genesis_hash: BlockHash,
    block: BlockId,
    chunks: Vec<Bytes>,
}

impl Snapshot {
    /// `state` is the checksum, followed by the records in the order of their keys.
    pub(super) fn new(branch: &Branch, height: u64, state: &Bytes) -> Self {
        let (checksum, records) = state.split_at(CHECKSUM_LENGTH);
        let chunks = [checksum].into_iter().chain(records.chunks(CHUNK_LENGTH));
        let chunks = chunks.map(|chunk| state.slice_ref(chunk)).collect();
        Self { genesis_hash: branch.get_hash(0), block: branch.get_id(height), chunks }
    }

    /// The last block that the state includes.
    pub fn block(&self) -> BlockId {
        self.block
    }

    /// Returns the length of the chunks.
    pub fn count_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Returns a copy in which the last account has another nonce.
    pub fn falsify(&self) -> Self {
        let mut copy = self.clone();
        let mut chunk = Vec::from(copy.chunks.pop().expect("it has a checksum"));
        *chunk.last_mut().expect("no chunk is empty") ^= 1;
        copy.chunks.push(chunk.into());
        copy
    }

    /// Returns the snapshot's id and its chain. `description` is that of the chain of blocks.
    pub(super) fn build_branch(
        &self,
        description: &ChainDescription,
    ) -> anyhow::Result<(SnapshotId, Branch)> {
        let chunks = self.chunks.iter().map(|chunk| &chunk[..]);
        let table = SnapshotTable::from_chunks(self.genesis_hash, self.block, FORMAT, chunks);
        let chain = Arc::new(SnapshotChain::new(self.genesis_hash, self.block));
        let protocol = Arc::new(NativeProtocol::new(&*chain));
        let (native_protocol, rules) = (protocol.clone(), create_rules(description)?);
        let rules = Rules { chain, protocol, native_protocol, payments: None, ..rules };
        let genesis = Branch::create_genesis(Arc::new(rules));
        // The last block has only the manifest.
        let bodies = [&self.chunks[..], &[Bytes::new()]].concat();
        let layout = Layout::new(genesis.rules(), bodies.len());
        let mut storage = vec![0; layout.compute_length()];
        let mut writer = SegmentWriter::new(&genesis, 0, layout, &mut storage);
        for (height, body) in (1..).zip(&bodies) {
            writer.append_block(body.len(), 0, |_, _, header| {
                header.copy_from_slice(&table.encode_header(height));
                table.hashes()[height as usize]
            });
        }
        let (storage, bodies) = (storage.into(), BodySource::Recorded(bodies));
        let branch = genesis.attach_segment(Segment { first_height: 1, layout, storage, bodies });
        Ok((table.manifest().to_snapshot_id(), branch))
    }
}
