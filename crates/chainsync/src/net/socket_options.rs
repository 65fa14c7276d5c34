//! The socket options that take more than one call to socket2 or rustix.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;

/// Since Linux 6.15. The `libc` crate lacks it.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// On a longer path, random loss would slow a loss-based congestion control.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(10);

#[expect(unsafe_code, reason = "no library has SO_RCVLOWAT or TCP_RTO_MAX_MS")]
fn set_option(
    stream: &TcpStream,
    (level, name): (libc::c_int, libc::c_int),
    value: libc::c_int,
) -> io::Result<()> {
    let (value, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe { libc::setsockopt(stream.as_raw_fd(), level, name, value, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(super) fn set_receive_low_water_mark(stream: &TcpStream, mark: libc::c_int) -> io::Result<()> {
    set_option(stream, (libc::SOL_SOCKET, libc::SO_RCVLOWAT), mark)
}

/// Limits the backoff between retransmissions. Fails unless `timeout` is from 1 s to 120 s.
pub(super) fn set_max_retransmission_timeout(
    stream: &TcpStream,
    timeout: Duration,
) -> io::Result<()> {
    set_option(stream, (libc::SOL_TCP, TCP_RTO_MAX_MS), timeout.as_millis() as libc::c_int)
}

/// Replaces BBR by a loss-based algorithm if the peer is near. Dozens of BBR connections overflow the
/// queue of a link that they share; see `journal/fleet-scale.md`. Linux always permits Reno.
pub(super) fn replace_bbr(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    if !socket.tcp_congestion()?.starts_with(b"bbr")
        || read_path_statistics(stream)?.min_round_trip > MAX_NEAR_ROUND_TRIP
    {
        return Ok(());
    }
    socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))
}

/// Returns the bytes that were written and are not yet acknowledged.
#[expect(unsafe_code, reason = "no library has SIOCOUTQ")]
pub(super) fn count_queued_bytes(stream: &TcpStream) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the kernel writes one integer to `bytes`.
    let result = unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if result == 0 { Ok(bytes as usize) } else { Err(io::Error::last_os_error()) }
}

/// What the kernel has measured of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PathStatistics {
    pub(super) mean_round_trip: Duration,
    pub(super) min_round_trip: Duration,
    pub(super) acknowledged_segment_count: u32,
    /// Bytes that have arrived, and stay queued until an earlier loss is repaired.
    pub(super) reordered_bytes: usize,
    /// The part of its busy time in which it waited for room in the send buffer.
    pub(super) buffer_limited_fraction: f64,
}

#[expect(unsafe_code, reason = "no library has TCP_INFO")]
pub(super) fn read_path_statistics(stream: &TcpStream) -> io::Result<PathStatistics> {
    // SAFETY: `tcp_info` has only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &raw mut length)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(PathStatistics {
        mean_round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        acknowledged_segment_count: info.tcpi_delivered,
        reordered_bytes: info.tcpi_sacked as usize * info.tcpi_snd_mss as usize,
        buffer_limited_fraction: info.tcpi_sndbuf_limited as f64
            / info.tcpi_busy_time.max(1) as f64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_bbr_is_replaced() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = SockRef::from(&stream);
        // A kernel without BBR keeps its default.
        socket.set_tcp_congestion(b"bbr").ok();
        replace_bbr(&stream).unwrap();
        assert!(!socket.tcp_congestion().unwrap().starts_with(b"bbr"));
        socket.set_tcp_congestion(b"reno").unwrap();
        replace_bbr(&stream).unwrap();
        assert!(socket.tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
