//! Detects a header request that waits behind a reply of this node, in the outbox or in the kernel.

use std::io;
use std::time::Duration;

use chainsync_core::connection::BLOCKED_REPORT_INTERVAL;
use tokio::net::TcpStream;

use super::socket_options::{count_queued_bytes, read_path_statistics};

#[derive(Clone, Copy, Debug)]
struct TrackedRequest {
    check_at: Duration,
    /// The stream offset at which the payload ahead of it ends; `None` until that is written.
    payload_end: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct RequestDelay {
    /// The bytes written to the stream so far, and at the end of the last payload.
    written_bytes: u64,
    payload_end: u64,
    request: Option<TrackedRequest>,
}

impl RequestDelay {
    /// The time at which [`RequestDelay::poll_report`] is due.
    pub(super) fn check_at(&self) -> Option<Duration> {
        self.request.map(|request| request.check_at)
    }

    pub(super) fn record_write(&mut self, length: usize, has_completed_payload: bool) {
        self.written_bytes += length as u64;
        if has_completed_payload {
            self.payload_end = self.written_bytes;
            self.request
                .iter_mut()
                .for_each(|it| _ = it.payload_end.get_or_insert(self.payload_end));
        }
    }

    /// Tracks a new request. An earlier one that is still blocked keeps its time.
    pub(super) fn record_request(
        &mut self,
        stream: &TcpStream,
        is_between_payloads: bool,
        now: Duration,
    ) -> io::Result<()> {
        let check_at = match self.request {
            Some(earlier) if self.is_blocked(stream, earlier)? => earlier.check_at,
            // Even on an idle link, the payload is acknowledged only after one round trip.
            _ => now + read_path_statistics(stream)?.min_round_trip + BLOCKED_REPORT_INTERVAL,
        };
        let payload_end = is_between_payloads.then_some(self.payload_end);
        self.request = (payload_end != Some(0)).then_some(TrackedRequest { check_at, payload_end });
        Ok(())
    }

    /// Returns whether the request has waited for another [`BLOCKED_REPORT_INTERVAL`].
    pub(super) fn poll_report(&mut self, stream: &TcpStream, now: Duration) -> io::Result<bool> {
        let Some(request) = self.request.filter(|it| it.check_at <= now) else { return Ok(false) };
        let (is_blocked, check_at) =
            (self.is_blocked(stream, request)?, now + BLOCKED_REPORT_INTERVAL);
        self.request = is_blocked.then_some(TrackedRequest { check_at, ..request });
        Ok(is_blocked)
    }

    fn is_blocked(&self, stream: &TcpStream, request: TrackedRequest) -> io::Result<bool> {
        request.payload_end.map_or(Ok(true), |offset| self.is_queued(stream, offset))
    }

    /// The stream offset at which the last written payload ends, or 0.
    pub(super) fn payload_end(&self) -> u64 {
        self.payload_end
    }

    /// Whether the kernel still holds bytes before the stream offset `payload_end`.
    pub(super) fn is_queued(&self, stream: &TcpStream, payload_end: u64) -> io::Result<bool> {
        Ok(self.written_bytes < payload_end + count_queued_bytes(stream)? as u64)
    }
}
