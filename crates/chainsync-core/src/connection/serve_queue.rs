//! The requests of one connection, answered in order with read-ahead.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::{LoadKind, Uplink};
use crate::headers::MAX_BRANCH_LENGTH;
use crate::serve::Reply;
use crate::wire::is_named_request;
use crate::wire::{BlockReference, Message};
use crate::{Budget, PeerId, RequestId, Reservation};

/// Replies that are loaded or being loaded ahead of the one in transfer.
const READ_AHEAD_COUNT: usize = 4;
/// Memory for queued requests that is part of the connection's own reservation. It holds any one
/// request, so an empty queue is never full.
const OWN_QUEUE_BYTES: usize = 8192;
/// Holds 256 pipelined requests. A Bitcoin `getdata` of any length is decoded as the queue drains.
const MAX_QUEUE_BYTES: usize = 512 * 1024;
/// A codec without request ids must remember this many requests, to name them in a refusal.
const MAX_QUEUE_LENGTH: usize = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The delay grows to this while a request waits for a download or a repair.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Loads that find no memory before the request is answered with `Busy`. They outlast the time
/// for which a blocked socket holds a new payload.
const MAX_ATTEMPT_COUNT: u32 = 30;

/// The forms that a payload may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// Only uncompressed.
    Raw,
    /// The driver chooses.
    Any,
    /// Only compressed, because a part of it was sent that way.
    Compressed,
}

/// A reply that the driver is to build from its store.
#[derive(Debug)]
pub struct Load {
    /// Names the load in [`ServeQueue::finish_load`].
    pub sequence: u64,
    /// The id of `request`.
    pub id: RequestId,
    /// The peer's request.
    pub request: Arc<Message>,
    /// Selects the quota; see [`Uplink::select_quota`].
    pub kind: LoadKind,
    /// Whether the payload may be compressed.
    pub encoding: Encoding,
}

/// Why a request is not queued.
#[derive(Debug)]
pub(super) enum Refusal {
    /// The queue has no room for this request.
    Full(Message),
    /// The uplink has a long backlog.
    Overloaded,
}

#[derive(Debug)]
enum Stage<P> {
    Waiting,
    Loading,
    Ready(Box<Reply<P>>),
}

#[derive(Debug)]
struct Entry<P> {
    /// The peer chooses `id` and may repeat it; this number is unique.
    sequence: u64,
    id: RequestId,
    request: Arc<Message>,
    stage: Stage<P>,
    encoding: Encoding,
    attempt_count: u32,
    /// Whether the upload scheduler counts the request.
    is_scheduled: bool,
    /// The reply is partly sent, so it can be neither cancelled nor refused.
    is_started: bool,
    _reservation: Reservation,
}

/// Orders the loads and replies of one connection. `P` is the driver's type for a payload.
#[derive(Debug)]
pub struct ServeQueue<P> {
    /// Applies to the requests that are queued from now on.
    pub(super) encoding: Encoding,
    /// While this is set, only a reply that is partly sent is loaded.
    pub(super) is_paused: bool,
    /// While this is set, no skeleton is loaded.
    pub(super) has_long_output: bool,
    uplink: Arc<Uplink>,
    peer: PeerId,
    pub(super) has_busy_reply: bool,
    entries: VecDeque<Entry<P>>,
    /// The request whose payload is being sent.
    in_transfer: Option<Entry<P>>,
    next_sequence: u64,
    /// Unfinished loads, including those of cancelled requests.
    load_count: usize,
    budgets: [Budget; 2],
    pub(super) retry_at: Option<Duration>,
}

impl<P> ServeQueue<P> {
    pub(super) fn new(uplink: Arc<Uplink>, peer: PeerId, has_busy_reply: bool) -> Self {
        let share = uplink.queue_budget.create_share(MAX_QUEUE_BYTES);
        Self {
            encoding: Encoding::Raw,
            is_paused: false,
            has_long_output: false,
            uplink,
            peer,
            has_busy_reply,
            entries: VecDeque::new(),
            in_transfer: None,
            next_sequence: 0,
            load_count: 0,
            budgets: [Budget::new(OWN_QUEUE_BYTES), share],
            retry_at: None,
        }
    }

    /// The time at which [`ServeQueue::poll_load`] retries a load, or
    /// [`super::Connection::poll_upload`] a reply that waits for the upload limit.
    pub fn retry_at(&self) -> Option<Duration> {
        self.retry_at
    }

    pub(super) fn push(
        &mut self,
        now: Duration,
        id: RequestId,
        request: Message,
    ) -> Result<(), Refusal> {
        let locator_length = match &request {
            Message::GetHeaders { locator, .. } | Message::GetSkeleton { locator, .. } => {
                locator.capacity()
            }
            _ => 0,
        };
        let bytes = size_of::<(Entry<P>, Message)>() + locator_length * size_of::<BlockReference>();
        let [own_budget, shared_budget] = &self.budgets;
        let reservation = (own_budget.try_reserve(bytes, 0))
            .or_else(|| shared_budget.try_reserve(bytes, self.uplink.get_queue_headroom()));
        let Some(reservation) = reservation.filter(|_| self.entries.len() < MAX_QUEUE_LENGTH)
        else {
            return Err(Refusal::Full(request));
        };
        let content = match &request {
            Message::GetBodies { last, .. } => Some((last.hash, crate::upload::ALL_PIECES)),
            Message::GetPieces { block, pieces, .. } => {
                Some((block.hash, crate::pieces::create_mask(pieces)))
            }
            // Only members that share a download name a block for more headers than a side branch has.
            Message::GetHeaders { locator, stop, max_count, .. }
                if is_named_request(locator, *stop)
                    && u64::from(*max_count) > MAX_BRANCH_LENGTH =>
            {
                Some((locator[0].hash, u128::MAX))
            }
            _ => None,
        };
        let content = content.filter(|_| self.has_busy_reply);
        let is_scheduled = content.is_some();
        if content
            .is_some_and(|content| !self.uplink.scheduler.lock().try_admit(now, self.peer, content))
        {
            return Err(Refusal::Overloaded);
        }
        self.next_sequence += 1;
        self.entries.push_back(Entry {
            sequence: self.next_sequence,
            id,
            request: Arc::new(request),
            stage: Stage::Waiting,
            encoding: self.encoding,
            attempt_count: 0,
            is_scheduled,
            is_started: false,
            _reservation: reservation,
        });
        Ok(())
    }

    /// Withdraws the request `id`. Returns whether it was still queued.
    pub(super) fn cancel(&mut self, now: Duration, id: RequestId) -> bool {
        let index = self.entries.iter().position(|entry| entry.id == id && !entry.is_started);
        let Some(entry) = index.and_then(|index| self.entries.remove(index)) else { return false };
        self.finish_entry(now, &entry, None);
        true
    }

    /// Returns the next reply to load. The driver passes each to [`ServeQueue::finish_load`].
    pub fn poll_load(&mut self, now: Duration) -> Option<Load> {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        if self.retry_at.is_some() || self.load_count >= READ_AHEAD_COUNT {
            return None;
        }
        // Read-ahead that found no memory is retried only when its turn comes.
        let mut entries = self.entries.iter_mut().take(READ_AHEAD_COUNT).enumerate();
        let (index, entry) = entries.find(|(index, entry)| {
            matches!(entry.stage, Stage::Waiting)
                && (*index == 0 || entry.attempt_count == 0)
                && (entry.is_started || !self.is_paused)
                && (!matches!(*entry.request, Message::GetSkeleton { .. })
                    || (*index == 0 && !self.has_long_output))
        })?;
        entry.stage = Stage::Loading;
        entry.attempt_count = entry.attempt_count.saturating_add(1);
        self.load_count += 1;
        let kind = match index {
            0 if entry.is_started => LoadKind::Reload,
            0 => LoadKind::Next,
            _ => LoadKind::ReadAhead,
        };
        Some(Load {
            sequence: entry.sequence,
            id: entry.id,
            request: entry.request.clone(),
            kind,
            encoding: entry.encoding,
        })
    }

    /// Ends the load `sequence`. Without a `reply`, as for lack of memory, it is retried.
    pub fn finish_load(&mut self, now: Duration, sequence: u64, mut reply: Option<Reply<P>>) {
        self.load_count -= 1;
        let Ok(index) = self.entries.binary_search_by_key(&sequence, |entry| entry.sequence) else {
            return;
        };
        let Entry { id, attempt_count, is_started, .. } = self.entries[index];
        let is_expired = self.has_busy_reply && !is_started && attempt_count >= MAX_ATTEMPT_COUNT;
        if reply.is_none() && is_expired {
            self.uplink.record_busy_reply();
            reply = Some(Reply::Message(Message::Busy(id)));
        }
        if reply.is_none() && index == 0 {
            let delay = RETRY_DELAY * attempt_count.div_ceil(MAX_ATTEMPT_COUNT);
            self.retry_at = Some(now + delay.min(MAX_RETRY_DELAY));
            // The memory of later replies may be what the first one lacks.
            self.release_read_ahead();
        }
        self.entries[index].stage =
            reply.map_or(Stage::Waiting, |reply| Stage::Ready(reply.into()));
    }

    /// Frees every loaded payload, and queues the request in transfer to be loaded again.
    pub fn release_replies(&mut self) {
        if let Some(entry) = self.in_transfer.take() {
            self.entries.push_front(Entry { is_started: true, ..entry });
        }
        self.release_read_ahead();
    }

    /// Frees the loaded payloads whose transfer has not started.
    pub fn release_read_ahead(&mut self) {
        // A requeued request moves the read-ahead back by one entry.
        for entry in self.entries.iter_mut().take(READ_AHEAD_COUNT + 1) {
            if matches!(entry.stage, Stage::Ready(_)) {
                entry.stage = Stage::Waiting;
            }
        }
    }

    /// Returns the next reply if it is loaded, and nothing of it is sent.
    pub(super) fn peek_reply(&self) -> Option<&Reply<P>> {
        match self.entries.front()? {
            Entry { stage: Stage::Ready(reply), is_started: false, .. } => Some(reply),
            _ => None,
        }
    }

    /// Returns the next reply if it is loaded, and whether it is partly sent.
    /// [`ServeQueue::finish_reply`] follows.
    pub(super) fn pop_reply(&mut self) -> Option<(Reply<P>, bool)> {
        let mut entry =
            self.entries.pop_front_if(|entry| matches!(entry.stage, Stage::Ready(_)))?;
        let Stage::Ready(reply) = mem::replace(&mut entry.stage, Stage::Waiting) else {
            return None;
        };
        entry.encoding = match *reply {
            Reply::Payload { expanded_length: Some(_), .. } => Encoding::Compressed,
            _ => Encoding::Raw,
        };
        if self.entries.is_empty() {
            self.entries.shrink_to(4 * READ_AHEAD_COUNT);
        }
        Some((*reply, self.in_transfer.insert(entry).is_started))
    }

    /// Ends the last reply. `payload_length` is present if it had a payload.
    pub(super) fn finish_reply(&mut self, now: Duration, payload_length: Option<usize>) {
        if let Some(entry) = self.in_transfer.take() {
            self.finish_entry(now, &entry, payload_length);
        }
    }

    fn finish_entry(&self, now: Duration, entry: &Entry<P>, payload_length: Option<usize>) {
        if entry.is_scheduled {
            self.uplink.scheduler.lock().finish(now, self.peer, payload_length);
        }
    }
}

impl<P> Drop for ServeQueue<P> {
    fn drop(&mut self) {
        self.uplink.scheduler.lock().remove(self.peer);
    }
}
