//! The serving end: offers subflows, and spreads payload bytes over them.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use chainsync_core::Reservation;
use chainsync_core::wire::{SubflowMessage, SubflowToken};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::{Mapping, SubflowListener};
use crate::net::socket_options::{
    count_queued_bytes, read_path_statistics, set_max_retransmission_timeout,
};

/// One write, and the unsent bytes in the kernel, are what the subflow sends in this part of a
/// tick. The receiver waits for the slowest subflow, so more adds latency; less costs wakeups.
const WRITES_PER_TICK: usize = 40;
const MIN_WRITE_LENGTH: usize = 16 * 1024;
const MAX_WRITE_LENGTH: usize = 256 * 1024;
/// Ticks within which an offer must be confirmed.
const OFFER_TICK_COUNT: u32 = 8;
/// A rate above this multiple of another client's is more than a fair share of a full link.
const MAX_FAIR_RATE_RATIO: f64 = 1.25;
/// A round trip above its minimum by this time plus a tenth is due to a queue.
const MAX_JITTER: Duration = Duration::from_millis(2);
/// A connection that waits this often for its send buffer sends in bursts, which queue although
/// the link is not full.
const MIN_BUFFER_LIMITED_FRACTION: f64 = 0.1;
/// A shorter round trip ends at a proxy, and says nothing about the path.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The receiver waits for each retransmission, so TCP backs off to at most these round trips, or to
/// the following time, which is the lowest limit that Linux accepts.
const MAX_BACKOFF_ROUND_TRIPS: u32 = 4;
const MIN_BACKOFF_LIMIT: Duration = Duration::from_secs(1);
/// Replaces the kernel's limit on retransmissions, which the shorter backoff would exhaust in 15 s.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The subflows of one connection may queue this much without a reservation, as its own socket,
/// which they replace, could. It is more than one write, so each connection makes progress.
const OWN_QUEUED_BYTES: usize = 2 * MAX_WRITE_LENGTH;
/// No event reports that the kernel has freed a send buffer.
const MEMORY_RETRY_DELAY: Duration = Duration::from_millis(5);

#[derive(Debug)]
struct Offer {
    id: u32,
    token: SubflowToken,
    tick_count: u32,
}

#[derive(Debug)]
struct Subflow {
    id: u32,
    stream: TcpStream,
    write_length: usize,
    /// Since the last tick.
    sent_bytes: usize,
}

impl Subflow {
    fn set_write_length(&mut self, length: usize) -> io::Result<()> {
        self.write_length = length.clamp(MIN_WRITE_LENGTH, MAX_WRITE_LENGTH);
        SockRef::from(&self.stream).set_tcp_notsent_lowat(self.write_length as u32)
    }
}

/// The subflows on which one connection sends.
#[derive(Debug)]
pub struct SubflowSender {
    listener: Arc<SubflowListener>,
    id: u64,
    remote_ip: IpAddr,
    /// A request that is not yet met, and is retried at each tick.
    requested_count: Option<usize>,
    is_update_due: bool,
    /// A queue on the path shows that a link is full, so that more subflows would gain nothing.
    pub(super) is_queueing: bool,
    pub(super) is_buffer_limited: bool,
    round_trip: Duration,
    last_subflow_id: u32,
    offers: Vec<Offer>,
    subflows: Vec<Subflow>,
    /// The last subflows are left idle, for the sake of other clients.
    idle_count: usize,
    next_index: usize,
    is_mapping: bool,
    messages: VecDeque<SubflowMessage>,
    /// Covers the send buffers beyond [`OWN_QUEUED_BYTES`], even after `spare_bytes` more are written.
    reservation: Option<Reservation>,
    spare_bytes: usize,
    /// Present after a write found no memory.
    retry_at: Option<Instant>,
}

impl SubflowSender {
    /// Creates the state of a connection to `remote_ip`, with no subflow.
    pub fn new(listener: Arc<SubflowListener>, remote_ip: IpAddr) -> Self {
        Self {
            id: listener.allocate_sender_id(),
            listener,
            remote_ip: remote_ip.to_canonical(),
            requested_count: None,
            is_update_due: false,
            is_queueing: false,
            is_buffer_limited: false,
            round_trip: Duration::ZERO,
            last_subflow_id: 0,
            offers: Vec::new(),
            subflows: Vec::new(),
            idle_count: 0,
            next_index: 0,
            is_mapping: false,
            messages: VecDeque::new(),
            reservation: None,
            spare_bytes: 0,
            retry_at: None,
        }
    }

    /// Measures the path. Call it after each message and before each tick.
    pub fn measure_path(&mut self, primary: &TcpStream) {
        if self.requested_count.is_some() || !self.subflows.is_empty() {
            let stream = self.subflows.first().map_or(primary, |subflow| &subflow.stream);
            let path = read_path_statistics(stream).unwrap_or_default();
            let (mean, minimum) = (path.mean_round_trip, path.min_round_trip);
            self.is_buffer_limited = path.buffer_limited_fraction >= MIN_BUFFER_LIMITED_FRACTION;
            self.is_queueing =
                minimum >= MIN_ROUND_TRIP && mean > minimum + minimum / 10 + MAX_JITTER;
            self.round_trip = mean;
        }
    }

    /// Handles a message of the receiving end, and ignores the others.
    pub fn handle_message(&mut self, message: SubflowMessage) -> io::Result<()> {
        match message {
            SubflowMessage::Request(count) => {
                // Further requests wait for the tick, so that they cannot multiply the offers.
                self.is_update_due |= self.offers.is_empty();
                self.requested_count = Some(count.into());
            }
            SubflowMessage::Confirm(id) => {
                let offer = self.offers.extract_if(.., |offer| offer.id == id).next();
                if let Some(stream) = offer.and_then(|it| self.listener.remove_offer(&it.token)) {
                    stream.set_nodelay(true)?;
                    SockRef::from(&stream).set_tcp_user_timeout(Some(ACKNOWLEDGMENT_TIMEOUT))?;
                    let stream = TcpStream::from_std(stream)?;
                    let subflow = Subflow { id, stream, write_length: 0, sent_bytes: 0 };
                    self.subflows.push_mut(subflow).set_write_length(0)?;
                }
            }
            SubflowMessage::Offer { .. } | SubflowMessage::MapPayloads(_) => {}
        }
        Ok(())
    }

    /// Returns the next message to send. Call it only between payloads, because it closes subflows
    /// and changes [`SubflowSender::is_mapping`].
    pub fn poll_message(&mut self) -> Option<SubflowMessage> {
        if std::mem::take(&mut self.is_update_due) {
            self.update_count();
        }
        if self.is_mapping == self.subflows.is_empty() {
            self.is_mapping = !self.is_mapping;
            return Some(SubflowMessage::MapPayloads(self.is_mapping));
        }
        self.messages.pop_front()
    }

    /// Offers or closes subflows. The kernel still delivers what was written to a closed one.
    fn update_count(&mut self) {
        let current_count = self.subflows.len() + self.offers.len();
        let requested_count = self.requested_count.unwrap_or(current_count);
        let is_deferred =
            self.is_queueing && !self.is_buffer_limited && requested_count > current_count;
        let target_count = if is_deferred { current_count } else { requested_count };
        let (count, is_incomplete) = self.listener.resize_share(self.id, target_count);
        self.requested_count = self.requested_count.filter(|_| is_incomplete || is_deferred);
        self.subflows.truncate(count);
        self.truncate_offers(count - self.subflows.len());
        for _ in current_count..count {
            self.last_subflow_id = self.last_subflow_id.wrapping_add(1);
            let (id, token) = (self.last_subflow_id, self.listener.create_offer(self.remote_ip));
            self.offers.push(Offer { id, token, tick_count: 0 });
            self.messages.push_back(SubflowMessage::Offer { id, token });
        }
    }

    /// Whether payloads go through [`SubflowSender::write`].
    pub fn is_mapping(&self) -> bool {
        self.is_mapping
    }

    /// Returns the number of subflows in use.
    pub fn count_active(&self) -> usize {
        self.subflows.len().saturating_sub(self.idle_count).max(1).min(self.subflows.len())
    }

    pub(in crate::net) fn count_queued_bytes(&self) -> io::Result<usize> {
        self.subflows.iter().map(|subflow| count_queued_bytes(&subflow.stream)).sum()
    }

    /// Fits the reservation to the send buffers and `spare_bytes` more. Returns whether it could.
    fn reserve_buffers(&mut self, queued_bytes: usize, spare_bytes: usize) -> bool {
        let (budget, headroom) = &self.listener.memory;
        let bytes = (queued_bytes + spare_bytes).saturating_sub(OWN_QUEUED_BYTES);
        let is_reserved = budget.try_resize(&mut self.reservation, bytes, *headroom);
        self.spare_bytes = if is_reserved { spare_bytes } else { 0 };
        is_reserved
    }

    /// Whether the memory for one more write is reserved. Measures once for many writes, if it can.
    fn reserve_write(&mut self) -> io::Result<bool> {
        let is_reserved = self.spare_bytes >= MAX_WRITE_LENGTH || {
            let queued_bytes = self.count_queued_bytes()?;
            [16, 1].iter().any(|count| self.reserve_buffers(queued_bytes, count * MAX_WRITE_LENGTH))
        };
        self.retry_at = (!is_reserved).then(|| Instant::now() + MEMORY_RETRY_DELAY);
        Ok(is_reserved)
    }

    /// Writes `bytes` to the subflows in turn until all are full or memory is short, and
    /// appends the mappings that the primary connection must carry. Returns the number of bytes written.
    pub fn write(&mut self, bytes: &[u8], mappings: &mut Vec<u8>) -> io::Result<usize> {
        let (count, mut full_count, mut offset) = (self.count_active(), 0, 0);
        while offset < bytes.len() && full_count < count && self.reserve_write()? {
            self.next_index = (self.next_index + 1) % count;
            let subflow = &mut self.subflows[self.next_index];
            let end = bytes.len().min(offset + subflow.write_length);
            match subflow.stream.try_write(&bytes[offset..end]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => full_count += 1,
                result => {
                    let length = result?;
                    mappings.extend(Mapping { id: subflow.id, length: length as u32 }.encode());
                    subflow.sent_bytes += length;
                    self.spare_bytes -= length;
                    (offset, full_count) = (offset + length, 0);
                }
            }
        }
        Ok(offset)
    }

    /// Waits until [`SubflowSender::write`] may make progress or fail.
    pub async fn wait_until_writable(&self) {
        if let Some(retry_at) = self.retry_at {
            tokio::time::sleep_until(retry_at).await;
        }
        std::future::poll_fn(|context| {
            let mut subflows = self.subflows[..self.count_active()].iter();
            match subflows.any(|subflow| subflow.stream.poll_write_ready(context).is_ready()) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await;
    }

    /// Counts one second. `backlogged_rate` is the number of payload bytes that the connection
    /// sent in it, with or without subflows, if its sockets were full.
    pub fn handle_tick(&mut self, backlogged_rate: Option<usize>) -> io::Result<()> {
        self.reserve_buffers(self.count_queued_bytes()?, 0);
        self.offers.iter_mut().for_each(|offer| offer.tick_count += 1);
        for offer in self.offers.extract_if(.., |offer| offer.tick_count > OFFER_TICK_COUNT) {
            self.listener.remove_offer(&offer.token);
        }
        self.is_update_due = self.last_subflow_id > 0 || self.requested_count.is_some();
        let max_backoff = (MAX_BACKOFF_ROUND_TRIPS * self.round_trip).max(MIN_BACKOFF_LIMIT);
        for subflow in &mut self.subflows {
            // An older kernel keeps its default.
            set_max_retransmission_timeout(&subflow.stream, max_backoff).ok();
            let sent_bytes = std::mem::take(&mut subflow.sent_bytes);
            subflow.set_write_length(sent_bytes / WRITES_PER_TICK)?;
        }
        // TCP divides a full link by connections.
        let lowest_rate = self.listener.report_backlog(self.id, backlogged_rate);
        let is_unfair = (backlogged_rate.zip(lowest_rate))
            .is_some_and(|(rate, lowest)| rate as f64 > MAX_FAIR_RATE_RATIO * lowest as f64);
        let active_count = match is_unfair && self.is_queueing {
            true => self.count_active() * 2 / 3,
            false => self.count_active() + 1,
        };
        self.idle_count = self.subflows.len().saturating_sub(active_count);
        Ok(())
    }

    /// Registers the sockets with the current thread's runtime.
    pub(crate) fn move_to_current_thread(&mut self) -> io::Result<()> {
        for subflow in std::mem::take(&mut self.subflows) {
            let stream = TcpStream::from_std(subflow.stream.into_std()?)?;
            self.subflows.push(Subflow { stream, ..subflow });
        }
        Ok(())
    }

    fn truncate_offers(&mut self, count: usize) {
        for offer in self.offers.drain(count.min(self.offers.len())..) {
            self.listener.remove_offer(&offer.token);
        }
    }
}

impl Drop for SubflowSender {
    fn drop(&mut self) {
        self.truncate_offers(0);
        self.listener.resize_share(self.id, 0);
        self.listener.report_backlog(self.id, None);
    }
}
