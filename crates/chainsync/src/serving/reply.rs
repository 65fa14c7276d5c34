//! Builds the reply to one request from the store. Runs on reader threads.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use chainsync_core::serve::{self, HeaderSource};
use chainsync_core::wire::{MAX_RUN_BYTES, Message, PayloadKind};
use chainsync_core::{BlockHash, HeaderRecords, RequestId, Reservation};

use super::LoadKind;
use crate::reader::{Lease, LoadError, read_headers, read_store};
use crate::shared::Shared;

/// The answer to a request.
#[derive(Debug)]
pub(crate) enum Reply {
    Message(Message),
    Payload { id: RequestId, kind: PayloadKind, bytes: Bytes },
}

/// Returns the reply of a node that does not have what `request` asks for.
pub(super) fn build_empty_reply(id: RequestId, request: &Message) -> Reply {
    match request {
        Message::GetHeaders { .. } => {
            Reply::Payload { id, kind: PayloadKind::Headers, bytes: Bytes::new() }
        }
        _ => Reply::Message(Message::NotFound(id)),
    }
}

/// Memory for a payload that is assembled by copying.
struct Assembly {
    bytes: Vec<u8>,
    _reservations: [Reservation; 2],
}

impl AsRef<[u8]> for Assembly {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The main log as one request sees it.
pub(super) struct Responder<'a> {
    shared: &'a Shared,
    tip_height: u64,
    /// A request for a body above this height waits until it is downloaded.
    downloaded_height: u64,
    load_kind: LoadKind,
    /// Where to start a search by hash; afterward, the last height that was served.
    pub(super) hint_height: Option<u64>,
}

impl HeaderSource for Responder<'_> {
    fn get_tip_height(&self) -> u64 {
        self.tip_height
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        let records = read_headers(self.shared, height, 1);
        Some(records.inspect_err(|error| error.report(self.shared)).ok()?.get(0).hash)
    }

    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        read_store(self.shared, |store| Ok(store.find_heights(hashes, self.hint_height)?))
            .inspect_err(|error| error.report(self.shared))
            .unwrap_or_default()
    }
}

impl<'a> Responder<'a> {
    pub(super) fn new(
        shared: &'a Shared,
        load_kind: LoadKind,
        hint_height: Option<u64>,
        is_full_node: bool,
    ) -> Self {
        let mut tip_height = shared.with_store(|store| store.get_header_count() - 1).unwrap_or(0);
        let mut downloaded_height = u64::MAX;
        if !shared.capabilities.answers_every_request {
            // Such a client assumes that a server has the body of every header that it sends.
            downloaded_height = shared.claim.lock().height;
            // A sidecar's full node can wait for bodies, but requests none before its headers
            // reach its own minimum chain work.
            let final_height = if is_full_node { shared.commit_limit.load(Relaxed) } else { 0 };
            tip_height = tip_height.min(downloaded_height.max(final_height));
        }
        Self { shared, tip_height, downloaded_height, load_kind, hint_height }
    }

    /// Returns the reply to `request`, or `None` if its memory or its body is not there yet.
    pub(super) fn build_reply(&mut self, id: RequestId, request: &Message) -> Option<Reply> {
        let (kind, result) = match request {
            Message::GetSkeleton { locator, stride, .. } => {
                return Some(Reply::Message(serve::resolve_skeleton(self, id, locator, *stride)));
            }
            Message::GetHeaders { locator, stop, max_count, .. } => {
                let heights = serve::resolve_headers(self, locator, *stop, *max_count);
                (PayloadKind::Headers, self.load_headers(heights.start, heights.count()))
            }
            Message::GetBodies { last, count, .. } => {
                match serve::resolve_bodies(self, *last, *count) {
                    Some(heights) if *heights.end() > self.downloaded_height => return None,
                    Some(heights) => (PayloadKind::Bodies, self.load_bodies(heights, last.hash)),
                    None => (PayloadKind::Bodies, Ok(None)),
                }
            }
            _ => return Some(build_empty_reply(id, request)),
        };
        match result {
            Ok(Some(bytes)) => Some(Reply::Payload { id, kind, bytes }),
            Ok(None) => Some(build_empty_reply(id, request)),
            Err(LoadError::NoMemory) => {
                if self.load_kind != LoadKind::ReadAhead {
                    self.shared.uplink.record_shortage();
                }
                None
            }
            Err(error) => {
                error.report(self.shared);
                Some(build_empty_reply(id, request))
            }
        }
    }

    fn reserve_memory(&self, bytes: usize) -> Result<[Reservation; 2], LoadError> {
        let (quota, spare_quota) = self.shared.uplink.select_quota(self.load_kind);
        let quota = quota.try_reserve(bytes, spare_quota);
        let memory = || self.shared.budget.try_reserve(bytes, self.shared.headroom);
        quota.and_then(|quota| Some([quota, memory()?])).ok_or(LoadError::NoMemory)
    }

    fn acquire_lease(&self, height: u64, limits: (usize, usize)) -> Result<Lease, LoadError> {
        Lease::acquire(self.shared, height, limits, self.shared.uplink.select_quota(self.load_kind))
    }

    fn allocate_assembly(&self, capacity: usize) -> Result<Assembly, LoadError> {
        Ok(Assembly {
            _reservations: self.reserve_memory(capacity)?,
            bytes: Vec::with_capacity(capacity),
        })
    }

    fn read_records(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<(HeaderRecords, [Reservation; 2]), LoadError> {
        let record_length = HeaderRecords::PREFIX_LENGTH + self.shared.chain.header_length();
        let reservations = self.reserve_memory(count * record_length)?;
        Ok((read_headers(self.shared, first_height, count)?, reservations))
    }

    fn load_headers(&self, first_height: u64, count: usize) -> Result<Option<Bytes>, LoadError> {
        if count == 0 {
            return Ok(None);
        }
        let stride = self.shared.capabilities.header_stride;
        let mut assembly = self.allocate_assembly(count * stride)?;
        let (records, _reservations) = match self.read_records(first_height, count) {
            Err(error @ LoadError::CorruptHeader { height }) if height > first_height => {
                error.report(self.shared);
                self.read_records(first_height, (height - first_height) as usize)?
            }
            result => result?,
        };
        for (index, record) in records.iter().enumerate() {
            assembly.bytes.extend_from_slice(record.header);
            assembly.bytes.resize((index + 1) * stride, 0);
        }
        Ok(Some(Bytes::from_owner(assembly)))
    }

    /// A reorg may replace the chain at any moment, and a wrong body gets this node banned. So
    /// whatever is loaded is compared with the requested hash.
    fn load_bodies(
        &mut self,
        heights: RangeInclusive<u64>,
        last_hash: BlockHash,
    ) -> Result<Option<Bytes>, LoadError> {
        let height = *heights.end();
        self.hint_height = Some(height);
        if *heights.start() < height {
            return self.assemble_run(heights, last_hash);
        }
        let lease = self.acquire_lease(height, (1, 0))?;
        Ok((lease.bodies.get_block(height).hash == last_hash).then(|| lease.into_body(height)))
    }

    fn assemble_run(
        &self,
        heights: RangeInclusive<u64>,
        last_hash: BlockHash,
    ) -> Result<Option<Bytes>, LoadError> {
        let (first_height, count) = (*heights.start(), heights.count());
        let (records, _reservations) = self.read_records(first_height, count)?;
        let get_length = |header| self.shared.chain.parse_header(header).body_length;
        let lengths = records.iter().map(|record| Some(get_length(record.header)? as usize));
        let total_length = lengths.sum::<Option<usize>>().unwrap_or(usize::MAX);
        if records.get(count - 1).hash != last_hash
            || !serve::is_valid_run_length(count as u32, total_length)
        {
            return Ok(None);
        }
        let mut assembly = self.allocate_assembly(total_length)?;
        let mut index = 0;
        while index < count {
            let (height, limits) = (first_height + index as u64, (count - index, MAX_RUN_BYTES));
            let lease = self.acquire_lease(height, limits)?;
            for height in (height..=lease.bodies.last_height()).take(count - index) {
                let block = lease.bodies.get_block(height);
                if block.hash != records.get(index).hash {
                    return Ok(None);
                }
                assembly.bytes.extend_from_slice(block.body);
                index += 1;
            }
        }
        Ok(Some(Bytes::from_owner(assembly)))
    }
}
