//! Answers the requests of peers, with the daemon's admission control and memory limits.

use std::collections::VecDeque;
use std::time::Duration;

use chainsync_core::serve::{self, HeaderSource};
use chainsync_core::wire::{BlockReference, Message};
use chainsync_core::{
    BlockHash, BlockId, LogId, RequestId, Reservation, Storage, round_up_capacity,
};

use super::connection::Connection;
use super::driver::{Driver, Job, Outcome};
use super::store::{Loss, MemoryStore};
use crate::network::Content;
use crate::oracle::Oracle;

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Attempts that find no memory before the request is answered with `Busy`.
const MAX_ATTEMPT_COUNT: u32 = 20;

/// A payload that is not yet wholly in the send buffer.
#[derive(Debug)]
struct Upload {
    length: usize,
    is_scheduled: bool,
    _quota: Reservation,
    memory: Reservation,
}

/// The requests of one connection.
#[derive(Debug, Default)]
pub(super) struct ServeQueue {
    requests: VecDeque<(RequestId, Message)>,
    upload: Option<Upload>,
    attempt_count: u32,
    is_retry_pending: bool,
}

impl ServeQueue {
    pub(super) fn count_reserved_bytes(&self) -> usize {
        self.upload.as_ref().map_or(0, |upload| upload.memory.bytes())
    }
}

#[derive(Debug)]
enum Reply {
    Message(Message),
    Headers(Vec<u8>),
    Bodies { last: BlockId, count: usize, length: usize },
}

/// The main log as peers see it.
struct ServedChain<'a> {
    store: &'a MemoryStore,
    oracle: &'a Oracle,
    tip_height: u64,
    loss: std::cell::Cell<Option<Loss>>,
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

impl ServedChain<'_> {
    fn build_reply(&self, id: RequestId, request: &Message, stride: usize) -> Reply {
        match request {
            Message::GetSkeleton { locator, stride, .. } => {
                Reply::Message(serve::resolve_skeleton(self, id, locator, *stride))
            }
            Message::GetHeaders { locator, stop, max_count, .. } => {
                let heights = serve::resolve_headers(self, locator, *stop, *max_count);
                let mut bytes = Vec::new();
                if heights.clone().all(|height| self.get_hash(height).is_some()) {
                    let records =
                        self.store.read_headers(LogId::MAIN, heights.start, heights.count());
                    for (index, record) in records.iter().flat_map(|it| it.iter()).enumerate() {
                        bytes.extend_from_slice(record.header);
                        bytes.resize((index + 1) * stride, 0);
                    }
                }
                Reply::Headers(bytes)
            }
            Message::GetBodies { last, count, .. } => {
                self.load_bodies(*last, *count).unwrap_or(Reply::Message(Message::NotFound(id)))
            }
            _ => Reply::Message(Message::NotFound(id)),
        }
    }

    fn load_bodies(&self, last: BlockReference, count: u32) -> Option<Reply> {
        let heights = serve::resolve_bodies(self, last, count)?;
        let (last, mut length) = (BlockId { height: *heights.end(), hash: last.hash }, 0);
        for height in heights {
            let body = self.store.read_body(height);
            length += body.inspect_err(|loss| self.loss.set(Some(*loss))).ok()?.1;
        }
        let reply = Reply::Bodies { last, count: count as usize, length };
        serve::is_valid_run_length(count, length).then_some(reply)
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
    fn is_scheduled(&self, request: &Message) -> bool {
        self.environment.capabilities.answers_every_request
            && matches!(request, Message::GetBodies { .. })
    }

    /// Queues or refuses a request, or applies a cancel.
    pub(super) fn handle_request(
        &mut self,
        connection: &mut Connection,
        request: Message,
    ) -> Outcome {
        let Connection { peer, endpoint, server, .. } = connection;
        match request {
            Message::Cancel(id) => {
                let index = server.requests.iter().position(|(other, _)| *other == id);
                if let Some((_, request)) = index.and_then(|index| server.requests.remove(index)) {
                    if self.is_scheduled(&request) {
                        self.process.uploads.finish(self.now, *peer, None);
                    }
                    endpoint.send_message(self.port, &Message::NotFound(id));
                }
            }
            Message::GetHeaders { id, .. }
            | Message::GetSkeleton { id, .. }
            | Message::GetBodies { id, .. } => {
                if self.is_scheduled(&request) && !self.process.uploads.try_admit(self.now, *peer) {
                    self.machine.busy_reply_count += 1;
                    endpoint.send_message(self.port, &Message::Busy(id));
                } else {
                    server.requests.push_back((id, request));
                }
            }
            _ => {}
        }
        self.serve_requests(connection)
    }

    pub(super) fn retry_serving(&mut self, connection: &mut Connection) -> Outcome {
        connection.server.is_retry_pending = false;
        self.serve_requests(connection)
    }

    /// Sends replies while the send buffer has room.
    pub(super) fn serve_requests(&mut self, connection: &mut Connection) -> Outcome {
        while connection.endpoint.socket.is_writable() && !connection.server.is_retry_pending {
            if let Some(upload) = connection.server.upload.take() {
                self.process.uploads.record_sent(self.now, upload.length);
                if upload.is_scheduled {
                    self.process.uploads.finish(self.now, connection.peer, Some(upload.length));
                }
            }
            let Some((id, request)) = connection.server.requests.pop_front() else { break };
            let reply = self.build_reply(id, &request)?;
            if self.send_reply(connection, id, self.is_scheduled(&request), reply) {
                connection.server.attempt_count = 0;
                continue;
            }
            connection.server.requests.push_front((id, request));
            connection.server.is_retry_pending = true;
            let job = Job::RetryServing(connection.endpoint.socket.id);
            self.process.jobs.push(self.now + RETRY_DELAY, job);
        }
        Ok(())
    }

    fn build_reply(&mut self, id: RequestId, request: &Message) -> Outcome<Reply> {
        let (coordinator, capabilities) =
            (&self.process.coordinator, self.environment.capabilities);
        let store = coordinator.storage();
        let mut tip_height = store.get_main_tip().height;
        if !self.machine.settings.config.is_serving {
            tip_height = 0;
        } else if !capabilities.answers_every_request {
            tip_height = tip_height.min(coordinator.get_claim().height);
        }
        let oracle = &self.environment.oracle;
        let chain = ServedChain { store, oracle, tip_height, loss: None.into() };
        let reply = chain.build_reply(id, request, capabilities.header_stride);
        if let Some(loss) = chain.take_loss() {
            self.emit(loss.into())?;
        }
        Ok(reply)
    }

    /// Returns `false` if the reply must wait for memory.
    fn send_reply(
        &mut self,
        connection: &mut Connection,
        id: RequestId,
        is_scheduled: bool,
        mut reply: Reply,
    ) -> bool {
        let Connection { peer, endpoint, server, .. } = connection;
        if !matches!(reply, Reply::Message(_)) {
            server.upload = self.reserve_upload(&reply, is_scheduled);
            if server.upload.is_none() {
                server.attempt_count += 1;
                let has_busy_reply = self.environment.capabilities.answers_every_request;
                if server.attempt_count < MAX_ATTEMPT_COUNT || !has_busy_reply {
                    return false;
                }
                self.machine.busy_reply_count += 1;
                reply = Reply::Message(Message::Busy(id));
            }
        }
        match reply {
            Reply::Message(message) => {
                if is_scheduled {
                    self.process.uploads.finish(self.now, *peer, None);
                }
                endpoint.send_message(self.port, &message);
            }
            Reply::Headers(headers) => endpoint.send_headers(self.port, id, headers),
            Reply::Bodies { last, count, length } => {
                let header = self.process.coordinator.storage().get_main_header(last.height);
                let content = Content::Bodies { last: last.hash, count };
                endpoint.send_bodies(self.port, id, header, length, content);
            }
        }
        true
    }

    fn reserve_upload(&self, reply: &Reply, is_scheduled: bool) -> Option<Upload> {
        let (length, is_cached) = match reply {
            Reply::Bodies { last, count, length } => {
                (*length, *count == 1 && self.process.cache.find_block(last.height).is_some())
            }
            Reply::Headers(headers) => (headers.len(), false),
            Reply::Message(_) => (0, true),
        };
        let capacity = round_up_capacity(length);
        let _quota = self.process.serving_quota.try_reserve(capacity, 0)?;
        let (bytes, headroom) =
            if is_cached { (0, 0) } else { (capacity, self.compute_headroom()) };
        let memory = self.process.budget.try_reserve(bytes, headroom)?;
        Some(Upload { length, is_scheduled, _quota, memory })
    }
}
