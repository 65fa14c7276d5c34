//! The socket options that neither socket2 nor rustix has.

use std::io;
use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

/// A round trip above its minimum by this time plus a tenth is due to a queue.
const MAX_JITTER_MICROSECONDS: u32 = 2000;
/// A shorter round trip ends at a proxy, and says nothing about the path.
const MIN_ROUND_TRIP_MICROSECONDS: u32 = 1000;

#[expect(unsafe_code, reason = "no library has SO_RCVLOWAT")]
pub(super) fn set_receive_low_water_mark(stream: &TcpStream, mark: libc::c_int) -> io::Result<()> {
    let (value, length) = ((&raw const mark).cast(), size_of_val(&mark) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Whether the packets of `stream` wait in a queue on their path.
#[expect(unsafe_code, reason = "no library has TCP_INFO")]
pub(super) fn has_queueing_delay(stream: &TcpStream) -> io::Result<bool> {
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
    let delay = info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt);
    Ok(info.tcpi_min_rtt >= MIN_ROUND_TRIP_MICROSECONDS
        && delay > MAX_JITTER_MICROSECONDS + info.tcpi_min_rtt / 10)
}
