//! A non-blocking connection to the engine.

use std::fmt;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use bytes::BytesMut;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::frame::{Reply, decode_reply};

/// The kernel's default holds a fraction of a large body, so the two sides would take turns.
const SEND_BUFFER_LENGTH: usize = 2 << 20;
/// Longest time for which a blocked write does not call its handler.
const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Where the engine listens.
#[derive(Debug)]
pub(super) enum Endpoint {
    Unix(PathBuf),
    #[cfg(feature = "tls")]
    Tls(super::TlsEndpoint),
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unix(path) => path.display().fmt(formatter),
            #[cfg(feature = "tls")]
            Self::Tls(endpoint) => write!(formatter, "tls://{}", endpoint.address),
        }
    }
}

trait Stream: Read + Write + AsFd + Send + Sync + fmt::Debug {}

impl<T: Read + Write + AsFd + Send + Sync + fmt::Debug> Stream for T {}

#[derive(Debug)]
pub(super) struct Connection {
    stream: Box<dyn Stream>,
    input: BytesMut,
}

impl Connection {
    pub(super) fn open(endpoint: &Endpoint) -> io::Result<Self> {
        let stream: Box<dyn Stream> = match endpoint {
            Endpoint::Unix(path) => {
                let stream = UnixStream::connect(path)?;
                stream.set_nonblocking(true)?;
                // The length affects only the throughput, so a refusal is ignored.
                rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_LENGTH).ok();
                Box::new(stream)
            }
            #[cfg(feature = "tls")]
            Endpoint::Tls(endpoint) => Box::new(endpoint.connect()?),
        };
        Ok(Self { stream, input: BytesMut::new() })
    }

    /// Returns the next reply if it has arrived.
    pub(super) fn poll_reply(&mut self) -> io::Result<Option<Reply>> {
        let mut buffer = [0; 16 << 10];
        loop {
            if let Some(reply) = decode_reply(&mut self.input)? {
                return Ok(Some(reply));
            }
            match self.stream.read(&mut buffer) {
                Ok(0) => return Err(io::Error::other("the engine closed the connection")),
                Ok(length) => self.input.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }

    /// Handles the replies that have arrived, but at most one chunk: an export may never pause.
    pub(super) fn read_replies(
        &mut self,
        mut handle_reply: impl FnMut(Reply) -> io::Result<()>,
    ) -> io::Result<()> {
        while let Some(reply) = self.poll_reply()? {
            let is_chunk = matches!(reply, Reply::ExportChunk(_));
            handle_reply(reply)?;
            if is_chunk {
                break;
            }
        }
        Ok(())
    }

    /// Waits up to `timeout` for input.
    pub(super) fn wait_for_input(&self, timeout: Duration) -> io::Result<()> {
        self.wait_for_events(PollFlags::IN, timeout)
    }

    fn wait_for_events(&self, flags: PollFlags, timeout: Duration) -> io::Result<()> {
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        match poll(&mut [PollFd::new(&self.stream, flags)], Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Writes all `slices`. Replies go to `handle_reply` meanwhile, because an engine that is
    /// blocked on sending one does not read. Each wait ends with a call for `None`, which may
    /// abort the write.
    pub(super) fn send(
        &mut self,
        mut slices: &mut [IoSlice<'_>],
        mut handle_reply: impl FnMut(Option<Reply>) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let result = match slices {
                [] => self.stream.flush().map(|()| 0),
                _ => self.stream.write_vectored(slices),
            };
            match result {
                Ok(_) if slices.is_empty() => return Ok(()),
                Ok(length) => IoSlice::advance_slices(&mut slices, length),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.wait_for_events(PollFlags::IN | PollFlags::OUT, WRITE_POLL_INTERVAL)?;
                    self.read_replies(|reply| handle_reply(Some(reply)))?;
                    handle_reply(None)?;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
