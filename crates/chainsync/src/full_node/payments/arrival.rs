//! Tells when a request has arrived. The time at which the endpoint reads it may be far later, as after
//! a wait in the listen backlog or a pause of the process.

use std::os::fd::RawFd;
use std::time::{Duration, Instant};

/// Returns when the kernel last received data on the TCP `socket`, or now if it does not tell.
#[expect(unsafe_code, reason = "no dependency wraps TCP_INFO")]
pub(super) fn read_arrival_time(socket: RawFd) -> Instant {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &raw mut length);
        info
    };
    let (now, age) = (Instant::now(), Duration::from_millis(info.tcpi_last_data_recv.into()));
    now.checked_sub(age).unwrap_or(now)
}
