//! Drives one [`Session`] over one shaped TCP connection.
//!
//! The whole round-trip time is applied to the input. The node cannot tell that from half of it in
//! each direction, and bulk data needs no delay buffer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes, BytesMut};
use chainsync::{SubflowListener, SubflowSender};
use chainsync_core::connection::TICK_INTERVAL;
use chainsync_core::wire::{Codec, Decoded, Hello, Message};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::outbox::Outbox;
use super::system::{compensate_timer, ignore_would_block, sleep_until};
use crate::behavior::{ScriptedPeer, Session};
use crate::chain::random::derive_seed;
use crate::shaping::{Allowance, Bucket, DelayLine, Endpoint, Flow, Meter, read_clock};

const READ_LENGTH: usize = 16 * 1024;
/// The peer stops reading while this much input is in transit, or this many replies to pings wait.
const MAX_QUEUED_LENGTH: usize = 1 << 20;

/// What the connections between one peer and one node share.
#[derive(Clone, Debug)]
pub(super) struct Link {
    pub(super) peer: Arc<ScriptedPeer>,
    pub(super) endpoint: Endpoint,
    pub(super) node_endpoint: Endpoint,
    pub(super) site_link: Option<Endpoint>,
    /// Index of the counters in `endpoint`.
    pub(super) listener_index: usize,
    pub(super) latency: Duration,
    /// Changes when the run starts and on each reorg.
    pub(super) run_state: watch::Receiver<(bool, usize)>,
    pub(super) subflows: Arc<SubflowListener>,
}

/// Why a connection sends nothing more for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pause {
    NoOutput,
    SocketFull,
    SubflowsFull,
    /// Until this time; a past time only lets other connections run.
    Paced(Duration),
}

struct Connection<'a> {
    link: &'a Link,
    stream: TcpStream,
    session: Session,
    codec: Box<dyn Codec>,
    is_ready: bool,
    delay_line: DelayLine,
    input: BytesMut,
    /// Input bytes that are still to be discarded.
    skip_length: usize,
    /// What the codec wants to send by itself, such as the handshake.
    codec_output: Vec<u8>,
    outbox: Outbox,
    subflows: SubflowSender,
    /// Those of the payload bytes last written. They precede all other output.
    mappings: Vec<u8>,
    /// Present once the node has asked for subflows.
    tick_at: Option<Duration>,
    flow: Flow,
    drip_bucket: Bucket,
    drip_meter: Meter,
}

/// Serves `stream` until it closes.
pub(super) async fn serve_connection(link: &Link, stream: TcpStream, is_outbound: bool) {
    // One round trip is the TCP handshake, which loopback has completed at once.
    tokio::time::sleep(compensate_timer(link.latency)).await;
    let Ok(remote_address) = stream.peer_addr() else { return };
    let now = read_clock();
    let elapsed = link.endpoint.compute_elapsed(now);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut session = Session::new(&link.peer, elapsed);
    session.set_unix_origin(unix_time.saturating_sub(elapsed));
    let hello = Hello {
        nonce: derive_seed(link.peer.script().seed, std::process::id().into()),
        is_outbound,
        unix_seconds: unix_time.as_secs(),
        claim: session.get_claim(),
        fleet_keys: link.peer.script().get_fleet_keys(),
    };
    let mut codec_output = Vec::new();
    let mut connection = Connection {
        link,
        stream,
        session,
        codec: link.peer.create_protocol().create_codec(hello, &mut codec_output),
        is_ready: false,
        delay_line: DelayLine::new(compensate_timer(link.latency)),
        input: BytesMut::new(),
        skip_length: 0,
        codec_output,
        outbox: Outbox::new(link.peer.script().protocol),
        subflows: SubflowSender::new(link.subflows.clone(), remote_address.ip()),
        mappings: Vec::new(),
        tick_at: None,
        flow: Flow::new(link.endpoint.clone(), link.node_endpoint.clone(), now)
            .with_site_link(link.site_link.clone()),
        drip_bucket: Bucket::new(None),
        drip_meter: Meter::default(),
    };
    // Every connection ends with an error, such as the end of its stream. None is the peer's own.
    let Err(_) = connection.exchange_frames(now + compensate_timer(link.latency)).await;
    connection.session.handle_close(link.endpoint.compute_elapsed(read_clock()));
}

impl Connection<'_> {
    /// Sends nothing before `first_send_time`, when the peer's first byte would reach the node.
    async fn exchange_frames(
        &mut self,
        first_send_time: Duration,
    ) -> io::Result<std::convert::Infallible> {
        let mut run_state = self.link.run_state.clone();
        let mut pause = Pause::NoOutput;
        loop {
            self.flow.wait_until_reachable().await;
            let now = read_clock();
            let elapsed = self.link.endpoint.compute_elapsed(now);
            if self.is_reading(elapsed) {
                self.read_socket(now)?;
            }
            self.decode_input(now, elapsed)?;
            if self.tick_at.is_some_and(|tick_at| tick_at <= now) {
                self.tick_at = Some(now + TICK_INTERVAL);
                self.subflows.measure_path(&self.stream);
                self.subflows.handle_tick(None)?;
            }
            if pause == Pause::NoOutput {
                self.flow.mark_idle_until(now);
                self.drip_meter.mark_idle_until(now);
            }
            let send_deadline = if now < first_send_time {
                Some(first_send_time)
            } else {
                pause = self.write_socket(now, elapsed)?;
                match pause {
                    Pause::NoOutput => (self.session.next_deadline(elapsed))
                        .map(|deadline| now + deadline.saturating_sub(elapsed)),
                    Pause::SocketFull | Pause::SubflowsFull => None,
                    Pause::Paced(time) => Some(time),
                }
            };
            let deadlines = [send_deadline, self.delay_line.next_deadline(), self.tick_at];
            tokio::select! {
                result = self.stream.readable(), if self.is_reading(elapsed) => result?,
                result = self.stream.writable(), if pause == Pause::SocketFull => result?,
                () = self.subflows.wait_until_writable(), if pause == Pause::SubflowsFull => {}
                Ok(()) = run_state.changed(), if pause == Pause::NoOutput => {}
                () = sleep_until(deadlines.into_iter().flatten().min()) => {}
            }
        }
    }

    fn is_reading(&self, elapsed: Duration) -> bool {
        (!self.is_ready || self.session.is_reading(elapsed))
            && self.delay_line.has_room(MAX_QUEUED_LENGTH)
            && self.codec_output.len() < MAX_QUEUED_LENGTH
    }

    fn read_socket(&mut self, now: Duration) -> io::Result<()> {
        let mut buffer = [0; READ_LENGTH];
        if let Some(length) = ignore_would_block(self.stream.try_read(&mut buffer))? {
            self.delay_line.push_chunk(now, Bytes::copy_from_slice(&buffer[..length]));
        }
        Ok(())
    }

    fn decode_input(&mut self, now: Duration, elapsed: Duration) -> io::Result<()> {
        while let Some(chunk) = self.delay_line.peek_chunk(now) {
            if chunk.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.input.extend_from_slice(chunk);
            self.delay_line.consume_bytes(chunk.len());
        }
        loop {
            let skipped_length = self.skip_length.min(self.input.len());
            self.input.advance(skipped_length);
            self.skip_length -= skipped_length;
            if self.input.is_empty() {
                return Ok(());
            }
            let step = self.codec.decode(&self.input, &mut self.codec_output);
            let Some((length, decoded)) = step.map_err(io::Error::other)? else { return Ok(()) };
            self.input.advance(length);
            match decoded {
                Decoded::Ready { .. } => self.is_ready = true,
                Decoded::Message(Message::Subflow(message)) => {
                    self.tick_at.get_or_insert(now + TICK_INTERVAL);
                    self.subflows.handle_message(message)?;
                    self.subflows.measure_path(&self.stream);
                }
                Decoded::Message(message) => self.session.handle_message(elapsed, message),
                Decoded::Payload { length, .. } | Decoded::Skip { length } => {
                    self.session.handle_reply();
                    self.skip_length = length;
                }
            }
        }
    }

    /// Starts the next frame unless one is unfinished. Returns whether there are bytes to send.
    fn fill_outbox(&mut self, elapsed: Duration) -> io::Result<bool> {
        while self.outbox.is_empty() {
            if let Some(payload) = self.outbox.payload().filter(|it| it.truncated_length.is_some())
            {
                return if payload.stays_open {
                    Ok(false)
                } else {
                    Err(io::ErrorKind::ConnectionAborted.into())
                };
            } else if let Some(message) = self.subflows.poll_message() {
                self.codec.encode(&Message::Subflow(message), &mut self.codec_output);
            } else if !self.codec_output.is_empty() {
                self.outbox.load_bytes(&mut self.codec_output);
            } else if self.is_ready
                && let Some(output) = self.session.poll_output(elapsed)
            {
                self.outbox.load_output(output, self.link.peer.tree().rules(), &mut *self.codec);
            } else {
                return Ok(false);
            }
            self.drip_bucket.set_rate(self.outbox.payload().and_then(|payload| payload.max_rate));
        }
        Ok(true)
    }

    fn get_allowance(&self, now: Duration) -> Allowance {
        self.flow
            .get_allowance(now)
            .intersect(self.drip_meter.get_allowance(&self.drip_bucket, now))
    }

    /// Makes at most one write, so that connections take turns and cancels are seen promptly.
    fn write_socket(&mut self, now: Duration, elapsed: Duration) -> io::Result<Pause> {
        if !self.mappings.is_empty() {
            let length = ignore_would_block(self.stream.try_write(&self.mappings))?;
            self.mappings.drain(..length.unwrap_or(0));
            if !self.mappings.is_empty() {
                return Ok(Pause::SocketFull);
            }
        }
        self.flow.limit_window(self.link.latency, self.subflows.count_active().max(1));
        if !self.fill_outbox(elapsed)? {
            return Ok(Pause::NoOutput);
        }
        let max_length = match self.get_allowance(now) {
            Allowance::Send(length) => length,
            Allowance::WaitUntil(time) => return Ok(Pause::Paced(time)),
        };
        let slices = self.outbox.get_slices(max_length);
        let (length, pause) = match (self.subflows.is_mapping(), slices) {
            (true, [prefix, part]) if prefix.is_empty() => {
                let length = self.subflows.write(&part, &mut self.mappings)?;
                ((length > 0).then_some(length), Pause::SubflowsFull)
            }
            (is_mapping, slices) => {
                let slices = &slices[..if is_mapping { 1 } else { 2 }];
                (ignore_would_block(self.stream.try_write_vectored(slices))?, Pause::SocketFull)
            }
        };
        let Some(length) = length else { return Ok(pause) };
        self.flow.record_sent(length, now);
        self.drip_meter.record_sent(&self.drip_bucket, length, now);
        self.count_sent_bytes(length);
        Ok(Pause::Paced(now))
    }

    fn count_sent_bytes(&mut self, length: usize) {
        let Link { peer, endpoint, node_endpoint, listener_index, .. } = self.link;
        let is_honest = peer.script().behavior.is_honest();
        // The heights of a snapshot's chunks are not those of bodies.
        let is_counted = is_honest
            && peer.tree().rules().chain.network_name() != chainsync::SnapshotChain::NETWORK_NAME;
        let height_counters = if is_counted { node_endpoint.body_bytes_by_height() } else { &[] };
        let mut body_length = 0;
        self.outbox.consume_bytes(length, |height, length| {
            body_length += length as u64;
            if let Some(counter) = height_counters.get(height as usize) {
                counter.fetch_add(length as u32, Relaxed);
            }
        });
        let counters = &endpoint.counters()[*listener_index];
        counters.sent_bytes.fetch_add(length as u64, Relaxed);
        counters.sent_body_bytes.fetch_add(body_length, Relaxed);
    }
}
