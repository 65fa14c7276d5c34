//! The bytes that one connection has yet to send.

use std::io::{self, IoSlice};
use std::time::Instant;

use bytes::{Buf, Bytes};
use chainsync_core::wire::PayloadKind;
use tokio::net::TcpStream;

use crate::serving::Uplink;

/// Capacity that the control buffer keeps while it is empty.
const IDLE_CAPACITY: usize = 2048;
/// Seconds that the socket may accept nothing.
const MAX_STALL_SECONDS: u32 = 15;
/// A payload must be sent within this time plus its length at [`MIN_BYTES_PER_SECOND`], because
/// it holds memory that other peers need.
const TRANSFER_GRACE_SECONDS: usize = 20;
const MIN_BYTES_PER_SECOND: usize = 20_000;

/// The payload that is being sent.
#[derive(Debug)]
struct Transfer {
    kind: PayloadKind,
    length: usize,
    /// Bytes at the start of the control buffer that precede the payload in the stream.
    prefix_length: usize,
    remaining: Bytes,
    /// How many bytes the upload limit allows, and from when.
    turn: (usize, Instant),
    blocked_seconds: usize,
}

/// The outcome of one write.
#[derive(Debug, Default)]
pub(super) struct Written {
    pub(super) payload_length: usize,
    /// The kind and the length of the payload that this write completed.
    pub(super) completed: Option<(PayloadKind, usize)>,
}

/// Holds at most one payload, so a control message waits for no other.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// Codecs append here.
    pub(super) control: Vec<u8>,
    transfer: Option<Transfer>,
    stalled_seconds: u32,
}

impl Outbox {
    pub(super) fn has_transfer(&self) -> bool {
        self.transfer.is_some()
    }

    /// Sends `payload` after the control bytes so far, which end with its prefix.
    pub(super) fn start_transfer(&mut self, kind: PayloadKind, payload: Bytes, now: Instant) {
        self.transfer = Some(Transfer {
            kind,
            length: payload.len(),
            prefix_length: self.control.len(),
            remaining: payload,
            turn: (0, now),
            blocked_seconds: 0,
        });
    }

    /// Returns the time from which something can be written, if anything is left.
    pub(super) fn schedule_write(&mut self, uplink: &Uplink, now: Instant) -> Option<Instant> {
        let Some(transfer) = &mut self.transfer else {
            return (!self.control.is_empty()).then_some(now);
        };
        if transfer.turn.0 == 0 {
            transfer.turn = uplink.acquire_turn(transfer.remaining.len(), now);
        }
        Some(transfer.turn.1)
    }

    pub(super) fn write(&mut self, stream: &TcpStream) -> io::Result<Written> {
        let (control, payload) = match &self.transfer {
            Some(transfer) => {
                (&self.control[..transfer.prefix_length], &transfer.remaining[..transfer.turn.0])
            }
            None => (&self.control[..], &[][..]),
        };
        let length = match stream.try_write_vectored(&[control, payload].map(IoSlice::new)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(<_>::default()),
            result => result?,
        };
        self.stalled_seconds = 0;
        let control_length = length.min(control.len());
        self.control.drain(..control_length);
        if self.control.is_empty() {
            self.control.shrink_to(IDLE_CAPACITY);
        }
        let payload_length = length - control_length;
        let finished = self.transfer.take_if(|transfer| {
            transfer.prefix_length -= control_length;
            transfer.turn.0 -= payload_length;
            transfer.remaining.advance(payload_length);
            transfer.prefix_length == 0 && transfer.remaining.is_empty()
        });
        let completed = finished.map(|transfer| (transfer.kind, transfer.length));
        Ok(Written { payload_length, completed })
    }

    /// Counts one second. Returns whether the peer has missed the write deadline.
    pub(super) fn count_second(&mut self, now: Instant) -> bool {
        let mut is_too_slow = false;
        match &mut self.transfer {
            // Waiting for the upload limit is a local cause.
            Some(transfer) if transfer.turn.0 == 0 || transfer.turn.1 > now => return false,
            Some(transfer) => {
                transfer.blocked_seconds += 1;
                is_too_slow = transfer.blocked_seconds
                    > TRANSFER_GRACE_SECONDS + transfer.length / MIN_BYTES_PER_SECOND;
            }
            None if self.control.is_empty() => return false,
            None => {}
        }
        self.stalled_seconds += 1;
        is_too_slow || self.stalled_seconds > MAX_STALL_SECONDS
    }
}
