//! Tells when a request has arrived. The time at which the endpoint reads it may be far later, as after
//! a wait in the listen backlog or a pause of the process.
//!
//! The end of a request that exceeds the receive window reaches the kernel only once the endpoint
//! reads. So the time for which data has been unread is measured at each read, and added up. The time
//! for which the endpoint waits for a slow client does not count.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::ReadHalf;

#[derive(Default)]
struct ReadDelay {
    /// How long data of the current request has been unread, until `last_read_time`.
    total: Duration,
    last_read_time: Option<Instant>,
}

/// Tracks the requests of one connection.
pub(super) struct ArrivalTracker {
    socket: RawFd,
    delay: Mutex<ReadDelay>,
}

impl ArrivalTracker {
    pub(super) fn new(socket: RawFd) -> Self {
        Self { socket, delay: Mutex::default() }
    }

    /// Returns when the request that has just been read would have arrived if the endpoint had read
    /// it without delay, and starts the next request.
    pub(super) fn take_arrival_time(&self) -> Instant {
        let (unread_bytes, receive_time) = read_socket_state(self.socket);
        let mut delay = self.delay.lock();
        let arrival_time = delay.last_read_time.and_then(|time| time.checked_sub(delay.total));
        // Otherwise a pipelined request follows, which may have waited as long.
        if unread_bytes == 0 {
            delay.total = Duration::ZERO;
        }
        arrival_time.map_or(receive_time, |time| time.min(receive_time))
    }

    fn record_read(&self, unread_since: Instant) {
        let (mut delay, now) = (self.delay.lock(), Instant::now());
        let start = delay.last_read_time.map_or(unread_since, |time| time.max(unread_since));
        delay.total += now - start;
        delay.last_read_time = Some(now);
    }
}

/// Reports each read to `tracker`.
pub(super) struct TrackedReader<'a> {
    pub(super) reader: ReadHalf<'a>,
    pub(super) tracker: &'a ArrivalTracker,
}

impl AsyncRead for TrackedReader<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.reader.as_ref().poll_read_ready(context))?;
        let (start, old_length) = (Instant::now(), buffer.filled().len());
        // Must precede the read, which opens the receive window.
        let (unread_bytes, receive_time) = read_socket_state(self.reader.as_ref().as_raw_fd());
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        if buffer.filled().len() > old_length {
            self.tracker.record_read(if unread_bytes > 0 { receive_time } else { start });
        }
        Poll::Ready(Ok(()))
    }
}

/// Returns the number of unread bytes of the TCP `socket`, and when the kernel last received data on
/// it. If the kernel does not tell, these are 0 and now.
#[expect(unsafe_code, reason = "no dependency wraps TCP_INFO")]
fn read_socket_state(socket: RawFd) -> (libc::c_int, Instant) {
    let mut unread_bytes: libc::c_int = 0;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `FIONREAD` writes one `c_int`. `tcp_info` has only integers, and the kernel writes at most
    // `length` bytes of it.
    let info = unsafe {
        libc::ioctl(socket, libc::FIONREAD, &raw mut unread_bytes);
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &raw mut length);
        info
    };
    let (now, age) = (Instant::now(), Duration::from_millis(info.tcpi_last_data_recv.into()));
    (unread_bytes, now.checked_sub(age).unwrap_or(now))
}
