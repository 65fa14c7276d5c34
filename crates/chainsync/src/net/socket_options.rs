//! The socket options that neither socket2 nor rustix has.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;

/// Since Linux 6.15. The `libc` crate lacks it.
const TCP_RTO_MAX_MS: libc::c_int = 44;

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

/// Returns the smoothed and the lowest round trip of `stream`.
#[expect(unsafe_code, reason = "no library has TCP_INFO")]
pub(super) fn read_round_trips(stream: &TcpStream) -> io::Result<[Duration; 2]> {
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
    Ok([info.tcpi_rtt, info.tcpi_min_rtt].map(|time| Duration::from_micros(time.into())))
}
