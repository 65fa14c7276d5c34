//! The driver thread's queue.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use chainsync_core::wire::ProtocolKind;
use chainsync_core::{Event, Reservation, Run};
use chainsync_store::{BodyLocation, RunEntries};
use crossbeam_channel::{Receiver, Sender};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use crate::bodies::Bodies;

/// The queue has no cap of its own. Whatever a peer causes either answers a request, or holds a
/// reservation or a permit until it is handled.
#[derive(Debug)]
pub(crate) enum Input {
    Event(Event),
    /// An event that a peer can cause without a request.
    PeerEvent {
        event: Event,
        reservations: [Option<Reservation>; 2],
    },
    /// An event after which the executor waits for a new grant.
    ExecutorInterrupt(Event),
    /// A read found the body at `location` corrupt, or found none. Is dropped if a repair has
    /// written that body since.
    BodyLost {
        height: u64,
        location: Option<BodyLocation>,
    },
    Inbound {
        stream: TcpStream,
        address: SocketAddr,
        protocol: ProtocolKind,
        /// Absent if another coordinator has admitted the socket, which bounds their number too.
        permit: Option<OwnedSemaphorePermit>,
    },
    Written {
        run: Run,
        length: usize,
        entries: RunEntries,
        bodies: Bodies,
    },
    /// The full node waits for other pruned bodies than before.
    PrunedRequest,
    /// Verified bodies that answer such a request.
    PrunedBodies {
        run: Run,
        length: usize,
        bodies: Bodies,
    },
    /// Is answered once the node has applied or refused it, or has accepted it for its next session.
    Reload(Box<crate::Reload>, Option<Sender<Result<(), crate::NodeError>>>),
    /// Applies an event that removes marks of invalid blocks or chain records, and replies once that
    /// is durable. Is dropped while the store is closed.
    Removal(Event, tokio::sync::oneshot::Sender<()>),
    /// A store operation failed.
    Fault(io::Error),
    Panic {
        thread_name: &'static str,
    },
    Shutdown,
}

impl From<Event> for Input {
    fn from(event: Event) -> Self {
        Self::Event(event)
    }
}

#[derive(Debug)]
pub(crate) struct Envelope {
    pub(crate) input: Input,
    /// The only session that `input` is valid in, if any.
    pub(crate) session: Option<u64>,
    /// The coordinator sees this time, so that batching does not distort its estimates.
    pub(crate) sent_at: Instant,
}

#[derive(Clone, Debug)]
pub(crate) struct InputSender {
    sender: Sender<Envelope>,
    session: Option<u64>,
}

impl InputSender {
    pub(crate) fn create_channel() -> (Self, Receiver<Envelope>) {
        let (sender, receiver) = crossbeam_channel::unbounded();
        (Self { sender, session: None }, receiver)
    }

    /// Returns a sender whose inputs are dropped once `session` has ended.
    pub(crate) fn bind_to_session(&self, session: u64) -> Self {
        Self { sender: self.sender.clone(), session: Some(session) }
    }

    pub(crate) fn session(&self) -> Option<u64> {
        self.session
    }

    /// Does nothing after the node has ended.
    pub(crate) fn send(&self, input: impl Into<Input>) {
        let envelope =
            Envelope { input: input.into(), session: self.session, sent_at: Instant::now() };
        self.sender.send(envelope).ok();
    }
}
