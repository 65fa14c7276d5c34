//! An executor in another process. `docs/reference/executor-protocol.md` specifies the protocol.

mod connection;
mod frame;
mod window;

use std::io::{self, IoSlice};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::{BlockId, Chain};

use self::connection::Connection;
use self::frame::{Reply, build_violation};
use self::window::Window;
use crate::{Acknowledgement, Batch, Block, Executor, ExecutorError};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest wait for credit in one call, which bounds the delay of a shutdown.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(20);

/// Passes blocks to an engine that listens on a Unix socket. Either side may restart alone: each
/// connection starts with the engine's durable position, and the node replays from there.
#[derive(Debug)]
pub struct SocketExecutor {
    path: PathBuf,
    chain: Arc<dyn Chain>,
    session: Option<Session>,
}

impl SocketExecutor {
    /// Creates an executor for the engine at `path`, which need not be listening yet.
    pub fn new(path: impl Into<PathBuf>, chain: Arc<dyn Chain>) -> Self {
        Self { path: path.into(), chain, session: None }
    }

    fn close_after(&mut self, error: &io::Error) -> ExecutorError {
        self.session = None;
        ExecutorError::Failure(format!("executor_socket {}: {error}", self.path.display()))
    }
}

impl Executor for SocketExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        // An engine serves one connection at a time, so the old one is closed first.
        self.session = None;
        let (session, position) = Connection::open(&self.path)
            .and_then(|connection| Session::start(connection, &*self.chain))
            .map_err(|error| self.close_after(&error))?;
        self.session = Some(session);
        Ok(Some(position).filter(|position| position.height > 0))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.execute_batch(&Batch::new(blocks))
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        let (blocks, report) = (batch.blocks(), &mut |it| batch.report_progress(it));
        let session = self.session.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into());
        let result = session.and_then(|session| session.exchange_blocks(blocks, report));
        result.map_err(|error| {
            // A verdict counts although the engine then closes. The next call reports the failure.
            let verdict = self.session.take().and_then(|session| session.window.verdict);
            let verdict = verdict.filter(|_| error.kind() != io::ErrorKind::InvalidData);
            verdict.unwrap_or_else(|| self.close_after(&error))
        })?
    }

    fn cancel_pending_blocks(&mut self) {
        self.session = None;
    }

    fn stop(&mut self) -> Result<(), ExecutorError> {
        self.session = None;
        Ok(())
    }
}

/// A connection after its handshake.
#[derive(Debug)]
struct Session {
    connection: Connection,
    window: Window,
}

impl Session {
    fn start(mut connection: Connection, chain: &dyn Chain) -> io::Result<(Self, BlockId)> {
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        let reject_reply = |reply: Option<Reply>| {
            reply.map_or(Ok(()), |_| Err(build_violation("a reply before HELLO".into())))
        };
        connection.send(&mut [IoSlice::new(&frame::encode_hello(chain))], reject_reply)?;
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            match connection.poll_reply()? {
                Some(Reply::Ready { position, credit_bytes }) => {
                    let window = Window::new(position.height, credit_bytes);
                    return Ok((Self { connection, window }, position));
                }
                Some(_) => return Err(build_violation("the first reply is not READY".into())),
                None => connection.wait_for_input(timeout)?,
            }
        }
        Err(io::Error::other(format!("no READY within {HANDSHAKE_TIMEOUT:?}")))
    }

    /// The outer error ends the session; the inner one is a verdict.
    fn exchange_blocks(
        &mut self,
        blocks: &[Block<'_>],
        report: &mut dyn FnMut(Acknowledgement) -> ControlFlow<()>,
    ) -> io::Result<Result<Acknowledgement, ExecutorError>> {
        self.read_replies()?;
        if self.window.verdict.is_none() && !blocks.is_empty() {
            match self.window.take_batch(blocks) {
                [] => {
                    self.connection.wait_for_input(CREDIT_TIMEOUT)?;
                    self.read_replies()?;
                }
                batch => self.send(&frame::encode_blocks_prefix(batch), batch, report)?,
            }
        }
        if self.window.verdict.is_some() {
            self.send(&frame::encode_resume(), &[], report)?;
        }
        Ok(self.window.verdict.take().map_or(Ok(self.window.acknowledgement), Err))
    }

    fn read_replies(&mut self) -> io::Result<()> {
        while let Some(reply) = self.connection.poll_reply()? {
            self.window.handle_reply(reply)?;
        }
        Ok(())
    }

    fn send(
        &mut self,
        prefix: &[u8],
        blocks: &[Block<'_>],
        report: &mut dyn FnMut(Acknowledgement) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let parts = [prefix].into_iter().chain(blocks.iter().map(|block| block.body));
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        self.connection.send(&mut slices, |reply| {
            reply.map_or(Ok(()), |reply| self.window.handle_reply(reply))?;
            match report(self.window.acknowledgement) {
                ControlFlow::Continue(()) => Ok(()),
                ControlFlow::Break(()) => Err(io::Error::other("the node has revoked the blocks")),
            }
        })
    }
}
