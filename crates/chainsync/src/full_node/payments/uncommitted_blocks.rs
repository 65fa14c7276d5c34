//! The transaction ids in the full node's blocks that a rollback or a reorg can still remove.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::{OutPoint, Transaction, Txid};
use chainsync_core::{MemoryClass, Reservation};

use super::TrackError;
use super::index::parse_inputs;
use super::record::Payment;
use super::scanner::visit_transactions;
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{RpcClient, Tip};
use crate::reader::{BlockReader, LoadError};

/// A new sidecar may be a whole chain behind its full node, and reading that would take hours.
pub(super) const MAX_UNCOMMITTED_COUNT: u64 = 2000;
/// Memory for a transaction in the collections of [`UncommittedBlocks::read_ancestors`], without its bytes.
const READ_TRANSACTION_BYTES: usize = 320;

#[derive(Debug)]
struct Block {
    height: u64,
    parent_hash: String,
    sorted_ids: Box<[Txid]>,
    _reservation: Reservation,
}

/// It reads them from the full node, which may have blocks that the sidecar lacks. The store
/// supplies those that the full node has pruned.
#[derive(Debug, Default)]
pub(super) struct UncommittedBlocks {
    blocks: HashMap<String, Block>,
    /// The height and the hash of the highest committed block of the full node's chain.
    base: Option<(u64, String)>,
}

impl UncommittedBlocks {
    /// Makes the set that of the chain which ends at `tip`. After an error, it is of no chain.
    pub(super) fn follow_tip(
        &mut self,
        reader: &BlockReader,
        rpc: &RpcClient,
        tip: Tip,
    ) -> Result<(), TrackError> {
        // Commits only grow, so the last base serves while the store is reopened, as on a full disk.
        let committed_height = reader
            .read_store(|store| Ok(store.get_commit_state().committed.height))
            .or_else(|error| self.base.as_ref().map(|base| base.0).ok_or(error))?;
        let base = self.base.clone();
        let is_committed = |height, hash: &String| {
            let is_stored = || {
                let records = reader.read_headers(height, 1)?;
                Ok::<_, LoadError>(reader.chain.format_hash(&records.get(0).hash) == *hash)
            };
            let is_base = base.as_ref().is_some_and(|base| base.1 == *hash);
            Ok::<_, LoadError>(height <= committed_height && (is_base || is_stored()?))
        };
        let (mut height, mut hash, mut hashes) = (tip.height, tip.hash, HashSet::new());
        while !is_committed(height, &hash)? {
            if height == 0 || tip.height - height.min(committed_height) > MAX_UNCOMMITTED_COUNT {
                return Err(TrackError::TooManyUncommittedBlocks);
            }
            if !self.blocks.contains_key(&hash) {
                let block =
                    fetch_block(reader, rpc, height, &hash).inspect_err(|_| self.blocks.clear())?;
                self.blocks.insert(hash.clone(), block);
            }
            let parent_hash = self.blocks[&hash].parent_hash.clone();
            hashes.insert(std::mem::replace(&mut hash, parent_hash));
            height -= 1;
        }
        self.blocks.retain(|hash, _| hashes.contains(hash));
        self.base = Some((height, hash));
        Ok(())
    }

    pub(super) fn base_height(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.0)
    }

    /// Returns the hash of the block that has `id`.
    pub(super) fn find_block(&self, id: &Txid) -> Option<&str> {
        let mut blocks = self.blocks.iter();
        blocks.find(|(_, block)| block.sorted_ids.binary_search(id).is_ok()).map(|it| &it.0[..])
    }

    /// Returns the bytes of `id` from the block that has it, or else from the mempool.
    pub(super) fn fetch_transaction(
        &self,
        reader: &BlockReader,
        rpc: &RpcClient,
        id: Txid,
    ) -> Result<Vec<u8>, TrackError> {
        let hash = self.find_block(&id);
        let mut bytes = rpc.fetch_transactions(&[id], hash)?.pop().map(|it| it.1);
        if let (None, Some(hash)) = (&bytes, hash) {
            visit_stored_block(reader, self.blocks[hash].height, hash, |transaction| {
                if transaction.compute_txid() == id {
                    bytes = Some(bitcoin::consensus::serialize(&transaction));
                }
            })?;
        }
        bytes.ok_or(TrackError::Changed)
    }

    /// Removes those of `ids` that share the block of the first. Returns them and their ancestors in that
    /// block, and adds their parents in other blocks to `ids`. This reads the block once, whereas the
    /// full node does so for each transaction. Changes nothing if the store or the memory lacks it.
    pub(super) fn read_ancestors(
        &self,
        reader: &BlockReader,
        ids: &mut BTreeSet<Txid>,
    ) -> Option<(Vec<Payment>, Option<Reservation>)> {
        let hash = self.find_block(ids.first()?)?;
        let Block { height, sorted_ids, .. } = &self.blocks[hash];
        let mut transactions = HashMap::new();
        let (memory, mut reservation, mut length) = (&reader.memory, None, 0);
        let (headroom, mut has_room) = (memory.get_headroom(MemoryClass::Auxiliary), true);
        visit_stored_block(reader, *height, hash, |transaction| {
            let bytes = bitcoin::consensus::serialize(&transaction);
            length += 2 * bytes.len() + READ_TRANSACTION_BYTES;
            has_room = has_room && memory.budget().try_resize(&mut reservation, length, headroom);
            transactions.extend(has_room.then(|| (transaction.compute_txid(), bytes)));
        })
        .ok()?;
        // The decoder stops at a transaction of an extension, such as Litecoin's MWEB.
        let decoded_ids = HashSet::<Txid>::from_iter(transactions.keys().copied());
        let is_in_block =
            |id: &Txid| decoded_ids.contains(id) && sorted_ids.binary_search(id).is_ok();
        (has_room && is_in_block(ids.first()?)).then_some(())?;
        let (mut pending_ids, mut payments) =
            (Vec::from_iter(ids.extract_if(.., is_in_block)), Vec::new());
        while let Some(id) = pending_ids.pop() {
            let Some(bytes) = transactions.remove(&id) else { continue };
            for OutPoint { txid, .. } in parse_inputs(&bytes) {
                match is_in_block(&txid) {
                    true => pending_ids.push(txid),
                    false => ids.extend(self.find_block(&txid).map(|_| txid)),
                }
            }
            payments.push(Payment { id, bytes });
        }
        Some((payments, reservation))
    }

    pub(super) fn iter_ids(&self) -> impl Iterator<Item = Txid> {
        self.blocks.values().flat_map(|block| block.sorted_ids.iter().copied())
    }
}

fn visit_stored_block(
    reader: &BlockReader,
    height: u64,
    hash: &str,
    visit: impl FnMut(Transaction),
) -> Result<(), TrackError> {
    let block = visit_transactions(reader, height, visit)?;
    (reader.chain.format_hash(&block.hash) == hash).then_some(()).ok_or(TrackError::Changed)
}

fn fetch_block(
    reader: &BlockReader,
    rpc: &RpcClient,
    height: u64,
    hash: &str,
) -> Result<Block, TrackError> {
    let (parent_hash, mut ids) = match rpc.fetch_payment_ids(hash) {
        Err(RpcError::Refused { .. }) => {
            let (records, mut ids) = (reader.read_headers(height - 1, 2)?, Vec::new());
            if reader.chain.format_hash(&records.get(1).hash) != hash {
                return Err(TrackError::Changed);
            }
            visit_stored_block(reader, height, hash, |transaction| {
                ids.extend((!transaction.is_coinbase()).then(|| transaction.compute_txid()));
            })?;
            (reader.chain.format_hash(&records.get(0).hash), ids)
        }
        result => result?,
    };
    ids.sort_unstable();
    let bytes = size_of_val(&ids[..]) + size_of::<Block>() + 2 * hash.len();
    let reservation = reader.memory.try_reserve(MemoryClass::Auxiliary, bytes);
    let _reservation = reservation.ok_or(TrackError::NoMemory)?;
    Ok(Block { height, parent_hash, sorted_ids: ids.into(), _reservation })
}
