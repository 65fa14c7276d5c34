//! Limits the unsent bytes that the kernel holds for one socket, and reserves them.

use std::io::{self, IoSlice};
use std::time::Duration;

use chainsync_core::{Budget, Reservation};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::socket_options::count_queued_bytes;

/// The limit, and the longest write, of a socket without a reservation.
const UNRESERVED_BYTES: usize = 8 * 1024;
/// With one, the limit is what the socket sends in 10 ms, within these bounds. A request or a
/// `Cancel` cannot overtake those bytes, and fewer cost a wakeup for each refill.
const MIN_RESERVED_BYTES: usize = 128 * 1024;
const MAX_RESERVED_BYTES: usize = 2 << 20;
/// The kernel checks the limit only before it starts a segment of up to this length.
const SEGMENT_BYTES: usize = 64 * 1024;

#[derive(Debug)]
pub(crate) struct UnsentLimit {
    budget: Budget,
    headroom: usize,
    reservation: Option<Reservation>,
    /// The socket's `TCP_NOTSENT_LOWAT`, and its value with a reservation.
    limit: usize,
    target_limit: usize,
    sent_bytes: usize,
    /// Whether a close discards the unsent bytes, which would otherwise outlive `reservation`.
    is_close_abortive: bool,
}

impl UnsentLimit {
    /// Reservations are taken from `budget`, and leave `headroom` bytes of its root.
    pub(crate) fn new(stream: &TcpStream, budget: Budget, headroom: usize) -> io::Result<Self> {
        SockRef::from(stream).set_tcp_notsent_lowat(UNRESERVED_BYTES as u32)?;
        Ok(Self {
            budget,
            headroom,
            reservation: None,
            limit: UNRESERVED_BYTES,
            target_limit: MIN_RESERVED_BYTES,
            sent_bytes: 0,
            is_close_abortive: false,
        })
    }

    /// Bytes written since the last tick.
    pub(crate) fn sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    /// Whether a close now would discard bytes that were written. Only a tick resets this.
    #[cfg(feature = "api")]
    pub(crate) fn is_close_abortive(&self) -> bool {
        self.is_close_abortive
    }

    fn set_limit(&mut self, stream: &TcpStream, limit: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.limit, limit) == limit {
            return Ok(());
        }
        SockRef::from(stream).set_tcp_notsent_lowat(limit as u32)
    }

    fn set_close_abortive(&mut self, stream: &TcpStream, is_abortive: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_close_abortive, is_abortive) == is_abortive {
            return Ok(());
        }
        SockRef::from(stream).set_linger(is_abortive.then_some(Duration::ZERO))
    }

    fn count_reserved_bytes(&self) -> usize {
        self.reservation.as_ref().map_or(0, Reservation::bytes)
    }

    /// Writes as much of `control` and then `payload` as the limit allows, without blocking.
    pub(crate) fn try_write(
        &mut self,
        stream: &TcpStream,
        control: &[u8],
        payload: &[u8],
    ) -> io::Result<usize> {
        let bytes = self.count_reserved_bytes().max(self.target_limit + SEGMENT_BYTES);
        if self.limit < self.target_limit
            && control.len() + payload.len() > UNRESERVED_BYTES
            && self.budget.try_resize(&mut self.reservation, bytes, self.headroom)
        {
            self.set_limit(stream, self.target_limit)?;
        }
        // `MSG_EOR` ends the segment.
        let (max_length, flags) = match self.limit {
            UNRESERVED_BYTES => (UNRESERVED_BYTES, libc::MSG_NOSIGNAL | libc::MSG_EOR),
            _ => (usize::MAX, libc::MSG_NOSIGNAL),
        };
        let control = &control[..control.len().min(max_length)];
        let payload = &payload[..payload.len().min(max_length - control.len())];
        let slices = [control, payload].map(IoSlice::new);
        let send_slices = || SockRef::from(stream).send_vectored_with_flags(&slices, flags);
        let result = stream.try_io(Interest::WRITABLE, send_slices);
        match result {
            Ok(length) => self.sent_bytes += length,
            Err(_) => self.set_close_abortive(stream, true)?,
        }
        result
    }

    /// Counts one second, and returns the memory that the socket no longer needs.
    pub(crate) fn handle_tick(&mut self, stream: &TcpStream) -> io::Result<()> {
        let sent_bytes = std::mem::take(&mut self.sent_bytes);
        self.target_limit = (sent_bytes / 100).clamp(MIN_RESERVED_BYTES, MAX_RESERVED_BYTES);
        if self.limit == UNRESERVED_BYTES && !self.is_close_abortive {
            return Ok(());
        }
        let queued_bytes = count_queued_bytes(stream)?;
        if queued_bytes < UNRESERVED_BYTES {
            self.reservation = None;
            self.set_close_abortive(stream, false)?;
            return self.set_limit(stream, UNRESERVED_BYTES);
        }
        self.set_limit(stream, self.limit.min(self.target_limit))?;
        let bytes = self.count_reserved_bytes().min(queued_bytes.max(self.limit + SEGMENT_BYTES));
        self.reservation.iter_mut().for_each(|reservation| reservation.shrink_to(bytes));
        Ok(())
    }
}
