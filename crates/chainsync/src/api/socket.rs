//! The socket of one API connection, whose unsent bytes in the kernel are limited and reserved.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::server::TlsStream;

use super::admission::BudgetShare;
use crate::net::UnsentLimit;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A socket that stays accessible while the HTTP connection uses it in the same task.
pub(super) struct SharedStream {
    stream: Mutex<TcpStream>,
    unsent_limit: Mutex<UnsentLimit>,
}

impl SharedStream {
    pub(super) fn new(stream: TcpStream, share: BudgetShare) -> io::Result<Self> {
        let unsent_limit = UnsentLimit::new(&stream, share.budget, share.headroom)?;
        Ok(Self { stream: stream.into(), unsent_limit: unsent_limit.into() })
    }

    /// The option only bounds delays, so a failure to set it is ignored.
    pub(super) fn set_write_timeout(&self, timeout: Duration) {
        set_tcp_user_timeout(&*self.stream.lock(), timeout.as_millis() as u32).ok();
    }

    /// Never completes if further input precedes the end.
    pub(super) async fn wait_for_eof(&self) -> io::Result<()> {
        let peek = |context: &mut Context<'_>| {
            self.stream.lock().poll_peek(context, &mut ReadBuf::new(&mut [0]))
        };
        match poll_fn(peek).await? {
            0 => Ok(()),
            _ => pending().await,
        }
    }

    /// Keeps the reservation for unsent bytes at what the socket needs.
    pub(super) async fn run_ticks(&self) -> io::Result<Infallible> {
        loop {
            sleep(TICK_INTERVAL).await;
            self.unsent_limit.lock().handle_tick(&self.stream.lock())?;
        }
    }

    /// Waits until a close would lose no written byte, or the connection has failed.
    pub(super) async fn wait_until_drained(&self) -> io::Result<()> {
        let mut delay = DRAIN_POLL_INTERVAL;
        while self.unsent_limit.lock().is_close_abortive() {
            sleep(delay).await;
            delay = TICK_INTERVAL.min(2 * delay);
            let stream = self.stream.lock();
            // A connection that was reset or has timed out has no peer, but still counts its bytes.
            stream.peer_addr()?;
            self.unsent_limit.lock().handle_tick(&stream)?;
        }
        Ok(())
    }

    fn poll_write_parts(
        &self,
        context: &mut Context<'_>,
        [first, second]: [&[u8]; 2],
    ) -> Poll<io::Result<usize>> {
        let stream = self.stream.lock();
        loop {
            ready!(stream.poll_write_ready(context))?;
            match self.unsent_limit.lock().try_write(&stream, first, second) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for &SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for &SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_parts(context, [buffer, &[]])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut parts = buffers.iter().map(|it| &**it).filter(|it| !it.is_empty());
        self.poll_write_parts(context, [(); 2].map(|()| parts.next().unwrap_or_default()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}

/// The TLS session on a [`SharedStream`], which likewise stays accessible.
pub(super) struct SharedTlsStream<'a>(Mutex<TlsStream<&'a SharedStream>>);

impl<'a> SharedTlsStream<'a> {
    pub(super) fn new(stream: TlsStream<&'a SharedStream>) -> Self {
        Self(stream.into())
    }

    /// Processes records such as KeyUpdate. Never completes if application data precedes the end.
    pub(super) async fn wait_for_eof(&self) -> io::Result<()> {
        let peek = |context: &mut Context<'_>| {
            Pin::new(&mut *self.0.lock()).poll_fill_buf(context).map_ok(<[u8]>::is_empty)
        };
        if poll_fn(peek).await? { Ok(()) } else { pending().await }
    }
}

impl AsyncRead for &SharedTlsStream<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for &SharedTlsStream<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut stream = self.0.lock();
        // The session would otherwise collect 64 KiB for each client that does not read.
        ready!(Pin::new(&mut *stream).poll_flush(context))?;
        Pin::new(&mut *stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
