//! Loads the replies to peers from the simulated store, and sends them.

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};

use chainsync_core::connection::{Load, LoadKind};
use chainsync_core::pieces::{AssemblyState, PieceLayout, PieceRange};
use chainsync_core::serve::{self, HeaderSource, LoadedRun, PayloadSource, Reply, RunPlan};
use chainsync_core::wire::Capabilities;
use chainsync_core::{
    BlockHash, BlockId, LogId, MemoryClass, Reservation, Storage, StorageError, round_up_capacity,
};

use super::connection::{Connection, Interruption};
use super::driver::{Driver, Outcome, Process};
use super::store::{Loss, MemoryStore};
use crate::endpoint::{create_descriptor, create_prefix};
use crate::network::{Content, Frame};
use crate::oracle::Oracle;

/// A loaded payload.
#[derive(Debug)]
pub(super) struct Upload {
    /// Headers, or the descriptor of bodies.
    bytes: Vec<u8>,
    /// Absent for headers.
    bodies: Option<Content>,
    length: usize,
    _reservations: [Reservation; 2],
}

impl AsRef<[u8]> for Upload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

enum LoadError {
    NoMemory,
    BeingWritten,
    Lost(Loss),
}

/// The main log as one request sees it.
struct ServedChain<'a> {
    process: &'a Process,
    store: &'a MemoryStore,
    oracle: &'a Oracle,
    capabilities: Capabilities,
    load_kind: LoadKind,
    tip_height: u64,
    loss: Cell<Option<Loss>>,
}

impl HeaderSource for ServedChain<'_> {
    fn get_tip_height(&self) -> u64 {
        self.tip_height
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        self.store.read_hash(height).inspect_err(|loss| self.loss.set(Some(*loss))).ok()
    }

    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        let find_height = |&hash| {
            let height = self.oracle.get(&hash)?.height;
            self.store.is_on_main(BlockId { height, hash }).then_some(height)
        };
        hashes.iter().map(find_height).collect()
    }
}

impl PayloadSource for ServedChain<'_> {
    type Payload = Upload;
    type Error = LoadError;

    fn load_headers(&mut self, heights: Range<u64>) -> Result<Upload, LoadError> {
        self.store.read_hash(heights.start).map_err(LoadError::Lost)?;
        let read_until = |end| {
            self.store.read_headers(LogId::MAIN, heights.start, (end - heights.start) as usize)
        };
        let mut records = read_until(heights.end.min(self.store.get_main_tip().height + 1));
        if let Err(StorageError::Corrupt { index, .. }) = records {
            self.loss.set(Some(Loss::CorruptHeader(index)));
            records = read_until(index);
        }
        self.copy_headers(&Vec::from_iter(
            records.iter().flat_map(|it| it.iter()).map(|it| it.header),
        ))
    }

    fn copy_headers(&mut self, headers: &[&[u8]]) -> Result<Upload, LoadError> {
        let stride = self.capabilities.header_stride;
        let (mut bytes, length) = (Vec::new(), headers.len() * stride);
        let _reservations = self.reserve_memory(length, false).ok_or(LoadError::NoMemory)?;
        for (index, header) in headers.iter().enumerate() {
            bytes.extend_from_slice(header);
            bytes.resize((index + 1) * stride, 0);
        }
        Ok(Upload { bytes, bodies: None, length, _reservations })
    }

    fn load_bodies(
        &mut self,
        heights: RangeInclusive<u64>,
        _: BlockHash,
    ) -> Result<Option<LoadedRun<Upload>>, LoadError> {
        if self.is_withheld(*heights.end()) {
            return Ok(None);
        }
        let read_length = |height| {
            let body = self.store.read_body(height).inspect_err(|loss| self.loss.set(Some(*loss)));
            Some(body.ok()?.1 as u32)
        };
        let (chain, lengths) =
            (&*self.process.context.chain, heights.clone().map_while(read_length));
        let plan = serve::plan_run(chain, heights.clone().count(), lengths);
        let Some(RunPlan { block_count: count, length, table }) = plan else { return Ok(None) };
        let last_height = heights.start() + count as u64 - 1;
        let last = self.store.read_hash(last_height).map_err(LoadError::Lost)?;
        let is_cached = count == 1 && self.process.cache.find_block(last_height).is_some();
        let _reservations = self.reserve_memory(length, is_cached).ok_or(LoadError::NoMemory)?;
        let bytes = create_descriptor(self.store.get_main_header(last_height), length);
        let bodies = Some(Content::Bodies { last, count });
        Ok(Some((Upload { bytes, bodies, length, _reservations }, table)))
    }

    fn load_pieces(
        &mut self,
        block: BlockId,
        pieces: &PieceRange,
    ) -> Result<Option<Upload>, LoadError> {
        if self.is_withheld(block.height) {
            return Ok(None);
        }
        let context = &self.process.context;
        let assembly = context.assemblies.get(&block.hash);
        let partial = assembly
            .as_ref()
            .and_then(|it| it.read_pieces(pieces, |(), outline| outline.body_length));
        let stored = self.store.read_body(block.height).map(|(_, length)| length);
        let body_length = match (partial.map_or(stored, Ok), assembly.map(|it| it.get_state())) {
            (Err(_), Some(AssemblyState::Complete(..))) => return Err(LoadError::BeingWritten),
            (result, _) => result.map_err(LoadError::Lost)?,
        };
        let length = PieceLayout::new(&*context.chain).compute_reply_length(body_length, pieces);
        let _reservations = self.reserve_memory(length, false).ok_or(LoadError::NoMemory)?;
        let bytes = create_descriptor(self.store.get_main_header(block.height), length);
        let bodies =
            Some(Content::Pieces { hash: block.hash, pieces: pieces.clone(), is_forged: false });
        Ok(Some(Upload { bytes, bodies, length, _reservations }))
    }
}

impl ServedChain<'_> {
    fn is_withheld(&self, height: u64) -> bool {
        height > self.process.coordinator.get_claims().get_max_body_height(self.capabilities)
    }

    fn reserve_memory(&self, length: usize, is_cached: bool) -> Option<[Reservation; 2]> {
        let (context, capacity) = (&self.process.context, round_up_capacity(length));
        let (quota, spare_quota) = context.uplink.select_quota(self.load_kind);
        let (class, bytes) =
            if is_cached { (MemoryClass::Head, 0) } else { (MemoryClass::Auxiliary, capacity) };
        Some([quota.try_reserve(capacity, spare_quota)?, context.memory.try_reserve(class, bytes)?])
    }

    /// Returns the corruption that a reply met. A missing body counts only if it is committed.
    fn take_loss(&self) -> Option<Loss> {
        let state = self.store.commit_state();
        let retained = state.first_body_height..=state.committed.height;
        let is_absent = |loss: &Loss| matches!(loss, Loss::Missing(at) if !retained.contains(at));
        self.loss.take().filter(|loss| !is_absent(loss))
    }
}

impl Driver<'_> {
    /// Sends the connection's output, and replies while the send buffer has room.
    pub(super) fn serve_requests(
        &mut self,
        connection: &mut Connection,
    ) -> Result<(), Interruption> {
        self.send_output(connection);
        let Connection { state, socket, upload, .. } = connection;
        while socket.is_writable() {
            if let Some(Upload { length, .. }) = upload.take() {
                state.record_upload(self.now, length);
                state.finish_upload(self.now, length);
            }
            // Loads take no time here, so none runs ahead of the reply in transfer.
            let Some(load) = state.serve_queue_mut().poll_load(self.now) else {
                if state.output_mut().is_empty() {
                    break;
                }
                // A skeleton is loaded only once the output is short.
                socket.send(self.port, Frame::Bytes(std::mem::take(state.output_mut())));
                continue;
            };
            let reply = self.run_load(&load, state.capabilities())?;
            state.serve_queue_mut().finish_load(self.now, load.sequence, reply);
            *upload = state.poll_upload(self.now)?;
            if let Some(Upload { bytes, bodies, length, .. }) = upload {
                socket.send(self.port, create_prefix(std::mem::take(state.output_mut()), bytes));
                let content =
                    bodies.take().unwrap_or(Content::Headers(std::mem::take(bytes).into()));
                socket.send(self.port, Frame::Payload { length: *length, content });
            }
        }
        self.send_output(connection);
        Ok(())
    }

    fn send_output(&mut self, Connection { state, socket, .. }: &mut Connection) {
        if !state.output_mut().is_empty() {
            socket.send(self.port, Frame::Bytes(std::mem::take(state.output_mut())));
        }
    }

    /// Returns `None` if the reply must wait for memory.
    fn run_load(
        &mut self,
        load: &Load,
        capabilities: Capabilities,
    ) -> Outcome<Option<Reply<Upload>>> {
        let (process, oracle) = (&*self.process, &self.environment.oracle);
        let (store, load_kind, loss) = (process.coordinator.storage(), load.kind, Cell::default());
        let max_height = process.coordinator.get_claims().get_max_header_height(&load.request);
        let mut tip_height = store.get_main_tip().height.min(max_height);
        if !capabilities.answers_every_request {
            tip_height = tip_height.min(process.coordinator.get_claims().body_tip.height);
        }
        let mut chain =
            ServedChain { process, store, oracle, capabilities, load_kind, tip_height, loss };
        let side_branches = process.coordinator.get_side_branches();
        let reply = match serve::build_reply(&mut chain, side_branches, load.id, &load.request) {
            Ok(reply) => Some(reply),
            Err(LoadError::NoMemory | LoadError::BeingWritten) => None,
            Err(LoadError::Lost(loss)) => {
                chain.loss.set(Some(loss));
                Some(Reply::empty(load.id, &load.request))
            }
        };
        if let Some(loss) = chain.take_loss() {
            self.emit(loss.into())?;
        }
        Ok(reply)
    }
}
