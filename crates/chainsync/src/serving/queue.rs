//! The requests of one connection, answered in order with read-ahead.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::wire::{BlockReference, Message, PayloadKind};
use chainsync_core::{Budget, Event, PeerId, RequestId, Reservation};
use tokio::sync::mpsc::UnboundedSender;

use super::LoadKind;
use super::reply::{Reply, Responder, build_empty_reply};
use super::sidecar::FlushTracker;
use crate::shared::{Shared, add_to_total};

/// Replies that are loaded or being loaded ahead of the one in transfer.
const READ_AHEAD_COUNT: usize = 4;
/// Memory for queued requests that is part of the connection's own reservation.
const OWN_QUEUE_BYTES: usize = 4096;
/// Holds a Bitcoin `getdata` of 1,000 entries, and 256 pipelined requests of any other client.
const MAX_QUEUE_BYTES: usize = 512 * 1024;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Loads that find no memory before the request is answered with `Busy`. They outlast the time
/// for which a blocked socket holds a new payload.
const MAX_ATTEMPT_COUNT: u32 = 30;

/// The result of a reader thread.
#[derive(Debug)]
pub(crate) struct Loaded {
    sequence: u64,
    /// `None` if the load is to be retried.
    reply: Option<Reply>,
    hint_height: Option<u64>,
}

/// The queue is full, and the protocol has no `Busy`.
#[derive(Debug)]
pub(crate) struct QueueOverflow;

#[derive(Debug)]
enum Stage {
    Waiting,
    Loading,
    Ready(Box<Reply>),
}

#[derive(Debug)]
struct Entry {
    /// The peer chooses `id` and may repeat it; this number is unique.
    sequence: u64,
    id: RequestId,
    request: Arc<Message>,
    stage: Stage,
    attempt_count: u32,
    /// The reply is partly sent, so it can be neither cancelled nor refused.
    is_started: bool,
    /// Keeps a reload from counting as another request of a full node.
    was_loaded: bool,
    _reservation: Reservation,
}

#[derive(Debug)]
pub(crate) struct ServeQueue {
    shared: Arc<Shared>,
    peer: PeerId,
    /// Present if the peer is a sidecar's full node.
    flush_tracker: Option<FlushTracker>,
    entries: VecDeque<Entry>,
    /// The request that [`ServeQueue::pop_reply`] answered last.
    in_transfer: Option<Entry>,
    next_sequence: u64,
    /// Jobs on reader threads, including those of cancelled requests.
    job_count: usize,
    results: UnboundedSender<Loaded>,
    budgets: [Budget; 2],
    hint_height: Option<u64>,
    retry_at: Option<Instant>,
}

impl ServeQueue {
    pub(crate) fn new(
        shared: Arc<Shared>,
        peer: PeerId,
        is_outbound: bool,
        results: UnboundedSender<Loaded>,
    ) -> Self {
        let share = shared.uplink.queue_budget.create_share(MAX_QUEUE_BYTES);
        let flush_interval = shared.sidecar_flush_interval.filter(|_| !is_outbound);
        Self {
            shared,
            peer,
            flush_tracker: flush_interval.map(FlushTracker::new),
            entries: VecDeque::new(),
            in_transfer: None,
            next_sequence: 0,
            job_count: 0,
            results,
            budgets: [Budget::new(OWN_QUEUE_BYTES), share],
            hint_height: None,
            retry_at: None,
        }
    }

    /// The time at which [`ServeQueue::start_loads`] retries a load.
    pub(crate) fn retry_at(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Queues `request`, or returns the reply that declines it.
    pub(crate) fn push(
        &mut self,
        id: RequestId,
        request: Message,
    ) -> Result<Option<Reply>, QueueOverflow> {
        if !self.shared.is_serving {
            return Ok(Some(build_empty_reply(id, &request)));
        }
        let locator_length = match &request {
            Message::GetHeaders { locator, .. } | Message::GetSkeleton { locator, .. } => {
                locator.capacity()
            }
            _ => 0,
        };
        let bytes = size_of::<(Entry, Message)>() + locator_length * size_of::<BlockReference>();
        let Some(reservation) = self.budgets.iter().find_map(|budget| budget.try_reserve(bytes, 0))
        else {
            return self
                .has_busy_reply()
                .then(|| Some(self.build_busy_reply(id)))
                .ok_or(QueueOverflow);
        };
        if self.is_scheduled(&request)
            && !self.shared.uplink.scheduler.lock().try_admit(self.shared.get_uptime(), self.peer)
        {
            return Ok(Some(self.build_busy_reply(id)));
        }
        self.next_sequence += 1;
        self.entries.push_back(Entry {
            sequence: self.next_sequence,
            id,
            request: Arc::new(request),
            stage: Stage::Waiting,
            attempt_count: 0,
            is_started: false,
            was_loaded: false,
            _reservation: reservation,
        });
        Ok(None)
    }

    /// Withdraws the request `id`. Returns whether it was still queued.
    pub(crate) fn cancel(&mut self, id: RequestId) -> bool {
        let index = self.entries.iter().position(|entry| entry.id == id && !entry.is_started);
        let Some(entry) = index.and_then(|index| self.entries.remove(index)) else { return false };
        if self.is_scheduled(&entry.request) {
            self.finish_upload(None);
        }
        true
    }

    /// Hands the first waiting requests to reader threads.
    pub(crate) fn start_loads(&mut self, now: Instant) {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        for (index, entry) in self.entries.iter_mut().take(READ_AHEAD_COUNT).enumerate() {
            if self.retry_at.is_some() || self.job_count >= READ_AHEAD_COUNT {
                return;
            }
            // Read-ahead that found no memory is retried only when its turn comes.
            if !matches!(entry.stage, Stage::Waiting) || (index > 0 && entry.attempt_count > 0) {
                continue;
            }
            entry.stage = Stage::Loading;
            entry.attempt_count += 1;
            self.job_count += 1;
            let kind = match index {
                0 if entry.is_started => LoadKind::Reload,
                0 => LoadKind::Next,
                _ => LoadKind::ReadAhead,
            };
            let (shared, results) = (self.shared.clone(), self.results.clone());
            let (sequence, id, request) = (entry.sequence, entry.id, entry.request.clone());
            let (hint_height, is_full_node) = (self.hint_height, self.flush_tracker.is_some());
            self.shared.workers.peer_readers.submit(move || {
                let mut responder = Responder::new(&shared, kind, hint_height, is_full_node);
                let reply = responder.build_reply(id, &request);
                results.send(Loaded { sequence, reply, hint_height: responder.hint_height }).ok();
            });
        }
    }

    pub(crate) fn handle_loaded(&mut self, loaded: Loaded, now: Instant) {
        self.job_count -= 1;
        let Ok(index) = self.entries.binary_search_by_key(&loaded.sequence, |entry| entry.sequence)
        else {
            return;
        };
        let Entry { id, attempt_count, is_started, .. } = self.entries[index];
        if let Some(Reply::Payload { kind: PayloadKind::Bodies, .. }) = loaded.reply
            && !mem::replace(&mut self.entries[index].was_loaded, true)
        {
            self.hint_height = loaded.hint_height;
            if let (Some(tracker), Some(height)) = (&mut self.flush_tracker, loaded.hint_height)
                && let Some(height) = tracker.handle_request(self.shared.get_uptime(), height)
            {
                self.shared.inputs.send(Event::RetainFrom { height });
            }
        }
        let is_expired = self.has_busy_reply() && !is_started && attempt_count >= MAX_ATTEMPT_COUNT;
        let reply = loaded.reply.or_else(|| is_expired.then(|| self.build_busy_reply(id)));
        if reply.is_none() && index == 0 {
            self.retry_at = Some(now + RETRY_DELAY);
            // The memory of later replies may be what the first one lacks.
            self.release_read_ahead();
        }
        self.entries[index].stage =
            reply.map_or(Stage::Waiting, |reply| Stage::Ready(reply.into()));
    }

    /// Frees every loaded payload, and queues the request in transfer to be loaded again.
    pub(crate) fn release_replies(&mut self) {
        if let Some(entry) = self.in_transfer.take() {
            self.entries.push_front(Entry { is_started: true, ..entry });
        }
        self.release_read_ahead();
    }

    fn release_read_ahead(&mut self) {
        // A requeued request moves the read-ahead back by one entry.
        for entry in self.entries.iter_mut().take(READ_AHEAD_COUNT + 1) {
            if matches!(entry.stage, Stage::Ready(_)) {
                entry.stage = Stage::Waiting;
            }
        }
    }

    /// Returns the next reply if it is loaded. After a body payload is sent, the caller calls
    /// [`ServeQueue::finish_upload`].
    pub(crate) fn pop_reply(&mut self) -> Option<Reply> {
        self.in_transfer = None;
        let mut entry =
            self.entries.pop_front_if(|entry| matches!(entry.stage, Stage::Ready(_)))?;
        let Stage::Ready(reply) = mem::replace(&mut entry.stage, Stage::Waiting) else {
            return None;
        };
        if self.is_scheduled(&entry.request) && matches!(*reply, Reply::Message(_)) {
            self.finish_upload(None);
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(4 * READ_AHEAD_COUNT);
        }
        self.in_transfer = Some(entry);
        Some(*reply)
    }

    pub(crate) fn finish_upload(&self, reply_length: Option<usize>) {
        let now = self.shared.get_uptime();
        self.shared.uplink.scheduler.lock().finish(now, self.peer, reply_length);
    }

    fn has_busy_reply(&self) -> bool {
        self.shared.capabilities.answers_every_request
    }

    fn is_scheduled(&self, request: &Message) -> bool {
        self.has_busy_reply() && matches!(request, Message::GetBodies { .. })
    }

    fn build_busy_reply(&self, id: RequestId) -> Reply {
        add_to_total(&self.shared.totals.busy_replies, 1);
        Reply::Message(Message::Busy(id))
    }
}

impl Drop for ServeQueue {
    fn drop(&mut self) {
        self.shared.uplink.scheduler.lock().remove(self.peer);
    }
}
