//! Reads a socket with one copy, and with few system calls and wakeups.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};

use chainsync_core::connection::Incoming;
use chainsync_core::wire::MAX_CONTROL_LENGTH;
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::socket_options::set_receive_low_water_mark;
use super::subflows::SubflowReceiver;
use crate::verifier::PayloadBuffer;

/// Most bytes that gather in the kernel before a wakeup. They are outside the memory budget.
pub(super) const MAX_LOW_WATER_MARK: usize = 512 * 1024;
/// Waiting for fewer bytes saves less than setting the mark costs.
const MIN_LOW_WATER_MARK: usize = 16 * 1024;
const DISCARD_LENGTH: usize = 256 * 1024;

thread_local! {
    static DISCARD_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; DISCARD_LENGTH]);
}

/// Holds the bytes that were read and not yet decoded.
#[derive(Debug)]
pub(super) struct SocketReader {
    bytes: Box<[u8]>,
    start: usize,
    end: usize,
    /// Whether the last read emptied the socket.
    was_read_short: bool,
    /// Whether the task may wait after the last read.
    is_drained: bool,
    low_water_mark: usize,
}

impl Default for SocketReader {
    fn default() -> Self {
        let bytes = vec![0; MAX_CONTROL_LENGTH].into();
        Self { bytes, start: 0, end: 0, was_read_short: true, is_drained: true, low_water_mark: 1 }
    }
}

impl SocketReader {
    pub(super) fn unread(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    pub(super) fn consume(&mut self, length: usize) {
        self.start += length;
    }

    /// Consumes the unread bytes that belong to `payload`.
    pub(super) fn copy_into(&mut self, payload: &mut Incoming<PayloadBuffer>) {
        let length = self.unread().len().min(payload.count_remaining());
        if let Some(destination) = get_destination(payload) {
            destination[..length].copy_from_slice(&self.unread()[..length]);
        }
        payload.received += length;
        self.consume(length);
    }

    /// Whether bytes may be waiting in the kernel although the socket is not readable.
    pub(super) fn is_batching(&self) -> bool {
        self.low_water_mark > 1
    }

    pub(super) fn was_read_short(&self) -> bool {
        self.was_read_short
    }

    /// Fills `payload` and then this buffer with one system call, even if the socket is not
    /// readable when `is_forced` is set. Returns the number of bytes read.
    pub(super) fn read(
        &mut self,
        stream: &TcpStream,
        payload: Option<&mut Incoming<PayloadBuffer>>,
        is_forced: bool,
    ) -> io::Result<usize> {
        let Some(payload) = payload else { return self.read_into(stream, &mut [], is_forced) };
        let mut target_length = payload.count_remaining();
        let length = match get_destination(payload) {
            Some(destination) => self.read_into(stream, destination, is_forced),
            None => DISCARD_BUFFER.with_borrow_mut(|buffer| {
                target_length = target_length.min(DISCARD_LENGTH);
                self.read_into(stream, &mut buffer[..target_length], is_forced)
            }),
        }?;
        payload.received += length.min(target_length);
        Ok(length)
    }

    fn read_into(
        &mut self,
        stream: &TcpStream,
        destination: &mut [u8],
        is_forced: bool,
    ) -> io::Result<usize> {
        self.bytes.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        let (destination_length, mut length) = (destination.len(), 0);
        let capacity = destination_length + self.bytes.len() - self.end;
        let mut slices = [destination, &mut self.bytes[self.end..]].map(IoSliceMut::new);
        let mut read = || {
            length = rustix::io::readv(stream, &mut slices)?;
            match length {
                0 => Err(io::Error::other("closed by the peer")),
                // A short read has emptied the socket, which saves the call that would say so.
                length if length < capacity => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            }
        };
        let result = if is_forced { read() } else { stream.try_io(Interest::READABLE, read) };
        // A forced read leaves the readiness as it was, so the task may wait after any of them.
        self.is_drained = match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => true,
            result => result.map(|()| is_forced)?,
        };
        self.was_read_short = length < capacity;
        self.end += length.saturating_sub(destination_length);
        Ok(length)
    }

    /// Delays the next wakeup until `length` bytes, which the peer owes, have arrived. Must follow
    /// every read, because a mark above what the peer will send would never be reached.
    pub(super) fn set_awaited_length(
        &mut self,
        stream: &TcpStream,
        length: usize,
    ) -> io::Result<()> {
        let mark = if length < MIN_LOW_WATER_MARK { 1 } else { length.min(MAX_LOW_WATER_MARK) };
        if self.is_drained && mark != self.low_water_mark {
            self.low_water_mark = mark;
            set_receive_low_water_mark(stream, mark as libc::c_int)?;
        }
        Ok(())
    }
}

/// Reads the current mapping of `subflows` into `payload`. Returns the number of bytes read, and
/// whether the rest of the mapping has yet to arrive.
pub(super) fn read_subflow(
    subflows: &mut SubflowReceiver,
    payload: &mut Incoming<PayloadBuffer>,
) -> io::Result<(usize, bool)> {
    let (length, is_blocked) = match get_destination(payload) {
        Some(destination) => subflows.read(destination),
        None => DISCARD_BUFFER.with_borrow_mut(|buffer| subflows.read(buffer)),
    }?;
    payload.received += length;
    Ok((length, is_blocked))
}

/// Returns the memory for the remaining bytes of `payload`, unless they are discarded.
fn get_destination(payload: &mut Incoming<PayloadBuffer>) -> Option<&mut [u8]> {
    let buffer = payload.target.as_mut()?.buffer.as_mut()?;
    Some(&mut buffer.as_mut_slice()[payload.received..payload.length])
}
