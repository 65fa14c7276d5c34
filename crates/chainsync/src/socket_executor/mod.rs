//! An executor in another process. `docs/reference/executor-protocol.md` specifies the protocol.

mod connection;
mod frame;
#[cfg(feature = "tls")]
mod tls;
mod window;

use std::io::{self, IoSlice};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::{BlockId, Chain};

use self::connection::{Connection, Endpoint};
use self::frame::{BlockKind, Reply, build_violation};
#[cfg(feature = "tls")]
pub use self::tls::TlsEndpoint;
use self::window::Window;
use crate::{
    Acknowledgement, Batch, Block, Executor, ExecutorError, SnapshotReader, SnapshotWriter,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longest wait for credit in one call, which bounds the delay of a shutdown.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(20);

/// Passes blocks to an engine that listens on a socket. Either side may restart alone: each
/// connection starts with the engine's durable position, and the node replays from there.
#[derive(Debug)]
pub struct SocketExecutor {
    endpoint: Endpoint,
    chain: Arc<dyn Chain>,
    session: Option<Session>,
}

impl SocketExecutor {
    /// Creates an executor for the engine at `path`, which need not be listening yet.
    pub fn new(path: impl Into<PathBuf>, chain: Arc<dyn Chain>) -> Self {
        Self { endpoint: Endpoint::Unix(path.into()), chain, session: None }
    }

    /// Like [`SocketExecutor::new`], for an engine on another host.
    #[cfg(feature = "tls")]
    pub fn with_tls(endpoint: TlsEndpoint, chain: Arc<dyn Chain>) -> Self {
        Self { endpoint: Endpoint::Tls(endpoint), chain, session: None }
    }

    fn close_after(&mut self, error: &io::Error) -> ExecutorError {
        self.session = None;
        ExecutorError::Failure(format!("executor_socket {}: {error}", self.endpoint))
    }
}

impl Executor for SocketExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        // An engine serves one connection at a time, so the old one is closed first.
        self.session = None;
        let (session, position) = Connection::open(&self.endpoint)
            .and_then(|connection| Session::start(connection, &*self.chain))
            .map_err(|error| self.close_after(&error))?;
        self.session = Some(session);
        Ok(Some(position).filter(|position| position.height > 0))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.execute_batch(&Batch::new(blocks))
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        let session = self.session.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into());
        let result = session.and_then(|session| session.exchange_blocks(batch));
        result.map_err(|error| {
            // A verdict counts although the engine then closes. The next call reports the failure.
            let verdict = self.session.take().and_then(|session| session.window.verdict);
            let verdict = verdict.filter(|_| error.kind() != io::ErrorKind::InvalidData);
            verdict.unwrap_or_else(|| self.close_after(&error))
        })?
    }

    fn max_unconfirmed_count(&self) -> u64 {
        self.session.as_ref().and_then(|session| session.max_unconfirmed_count).map_or(0, u64::from)
    }

    fn revert(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        // Without a session, the next batch reports the failure, and the engine reverts by itself.
        if let Some(session) = &mut self.session {
            session.window.start_revert(block.height);
            session.queued_frames.extend(frame::encode_revert(block));
        }
        Ok(())
    }

    fn finalize(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        if let Some(session) = &mut self.session {
            session.queued_frames.extend(frame::encode_finalize(block));
        }
        Ok(())
    }

    fn get_snapshot_format(&self) -> Option<String> {
        self.session.as_ref()?.snapshot_format.clone()
    }

    fn export_snapshot(&mut self, writer: SnapshotWriter) -> Result<(), ExecutorError> {
        if let Some(session) = &mut self.session {
            session.queued_frames.extend(frame::encode_export(writer.block()));
            session.window.snapshot_writer = Some(writer);
        }
        Ok(())
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        let session = self.session.take().ok_or_else(|| io::ErrorKind::NotConnected.into());
        let result = session.and_then(|mut session| session.import_snapshot(reader));
        result.map_err(|error| self.close_after(&error))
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
    /// `None` if the engine takes blocks only in `BLOCKS` frames.
    max_unconfirmed_count: Option<u32>,
    snapshot_format: Option<String>,
    /// Sent with the next batch, whose write the node can interrupt.
    queued_frames: Vec<u8>,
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
                Some(Reply::Ready {
                    position,
                    credit_bytes,
                    max_unconfirmed_count,
                    snapshot_format,
                }) => {
                    let window = Window::new(position.height, credit_bytes);
                    return Ok((
                        Self {
                            connection,
                            window,
                            max_unconfirmed_count,
                            snapshot_format,
                            queued_frames: Vec::new(),
                        },
                        position,
                    ));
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
        batch: &Batch<'_>,
    ) -> io::Result<Result<Acknowledgement, ExecutorError>> {
        self.read_replies()?;
        let frames = std::mem::take(&mut self.queued_frames);
        self.send(&frames, &[], batch)?;
        if self.window.verdict.is_none() && !batch.blocks().is_empty() {
            let (kind, count) = self.classify_blocks(batch);
            match self.window.take_batch(&batch.blocks()[..count]) {
                [] => {
                    self.connection.wait_for_input(CREDIT_TIMEOUT)?;
                    self.read_replies()?;
                }
                blocks => self.send(&frame::encode_blocks_prefix(kind, blocks), blocks, batch)?,
            }
        }
        if self.window.verdict.is_some() {
            self.send(&frame::encode_resume(), &[], batch)?;
        }
        Ok(self.window.verdict.take().map_or(Ok(self.window.acknowledgement), Err))
    }

    /// Returns the kind of the first block of `batch`, and how many blocks have it.
    fn classify_blocks(&self, batch: &Batch<'_>) -> (BlockKind, usize) {
        let count = batch.blocks().len();
        if !batch.is_confirmed() {
            (BlockKind::Unconfirmed, count)
        } else if self.max_unconfirmed_count.is_some() && batch.is_checkpointed(0) {
            (
                BlockKind::Checkpointed,
                (0..count).take_while(|index| batch.is_checkpointed(*index)).count(),
            )
        } else {
            (BlockKind::Confirmed, count)
        }
    }

    fn read_replies(&mut self) -> io::Result<()> {
        self.connection.read_replies(|reply| self.window.handle_reply(reply))
    }

    /// Sends the chunks of `reader`, and waits until the engine has made them durable.
    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> io::Result<()> {
        let block = reader.manifest().block;
        let mut send_frame = |prefix: &[u8], chunk: &[u8]| {
            self.connection.send(&mut [prefix, chunk].map(IoSlice::new), |reply| {
                reply.map_or(Ok(()), |reply| self.window.handle_reply(reply))
            })
        };
        send_frame(&frame::encode_import(block), &[])?;
        while let Some(chunk) = reader.read_chunk()? {
            send_frame(&frame::encode_chunk_prefix(chunk), chunk)?;
        }
        send_frame(&frame::encode_chunk_prefix(&[]), &[])?;
        loop {
            match self.connection.poll_reply()? {
                Some(Reply::Imported) => return Ok(()),
                Some(reply) => self.window.handle_reply(reply)?,
                None => {
                    // Fails once the node has cancelled the import.
                    reader.read_chunk()?;
                    self.connection.wait_for_input(CREDIT_TIMEOUT)?;
                }
            }
        }
    }

    fn send(&mut self, prefix: &[u8], blocks: &[Block<'_>], batch: &Batch<'_>) -> io::Result<()> {
        let parts = [prefix].into_iter().chain(blocks.iter().map(|block| block.body));
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        self.connection.send(&mut slices, |reply| {
            reply.map_or(Ok(()), |reply| self.window.handle_reply(reply))?;
            match batch.report_progress(self.window.acknowledgement) {
                ControlFlow::Continue(()) => Ok(()),
                ControlFlow::Break(()) => Err(io::Error::other("the node has revoked the blocks")),
            }
        })
    }
}
