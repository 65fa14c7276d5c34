//! Connections to peers: one tokio task each.

mod connection;
mod context;
mod outbox;
mod receive;
mod socket_reader;
mod threads;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::Command;
use chainsync_core::wire::ProtocolKind;
use chainsync_core::{DisconnectCause, Event, PeerId};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::input::{Input, InputSender};
use connection::ConnectionTask;
pub(crate) use context::{NetworkContext, Protocols, Service};
pub(crate) use threads::{NetworkHandle, NetworkThreads};

/// Allows two retransmissions of the SYN, which follow after 1 and 3 seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const LISTEN_BACKLOG: i32 = 1024;
/// Accepted sockets that may wait for the coordinator's decision.
const MAX_PENDING_INBOUND_COUNT: usize = 16;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// How a connection starts.
#[derive(Debug)]
pub(crate) enum Origin {
    Dial(SocketAddr),
    Accepted(TcpStream),
}

/// The driver's end of a connection. Dropping it closes the connection.
#[derive(Debug)]
pub(crate) struct ConnectionHandle {
    commands: mpsc::UnboundedSender<Command>,
    task: AbortHandle,
}

impl ConnectionHandle {
    /// Starts a task that ends by sending [`Event::Disconnected`].
    pub(crate) fn spawn(
        runtime: &Handle,
        context: Arc<NetworkContext>,
        inputs: InputSender,
        peer: PeerId,
        service: Service,
        origin: Origin,
    ) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let task_inputs = inputs.clone();
        let task = runtime.spawn(async move {
            let (stream, is_outbound) = match origin {
                Origin::Dial(address) => {
                    (dial(address).await.map_err(DisconnectCause::closed)?, true)
                }
                Origin::Accepted(stream) => {
                    // Moves the socket from the listener's runtime to this one.
                    (
                        stream
                            .into_std()
                            .and_then(TcpStream::from_std)
                            .map_err(DisconnectCause::closed)?,
                        false,
                    )
                }
            };
            let task =
                ConnectionTask::new(context, task_inputs, (peer, &service), stream, is_outbound)?;
            Err::<Infallible, _>(task.run(receiver).await)
        });
        let handle = Self { commands, task: task.abort_handle() };
        // Awaiting the task orders the event after the drop of its reservations, even on a panic.
        runtime.spawn(async move {
            let cause = task.await.map_or_else(DisconnectCause::closed, |Err(cause)| cause);
            inputs.send(Event::Disconnected { peer, cause });
        });
        handle
    }

    pub(crate) fn send(&self, command: Command) {
        // If the task has ended, its `Disconnected` event is on the way.
        self.commands.send(command).ok();
    }
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    // A dial to an unused local port can connect the socket to itself, which would otherwise be
    // taken for this node's own address.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// Binds `address`, even while connections of an earlier process linger.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Passes every accepted socket to the driver.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    protocol: ProtocolKind,
    inputs: InputSender,
) {
    let permits = Arc::new(Semaphore::new(MAX_PENDING_INBOUND_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, address)) => {
                inputs.send(Input::Inbound { stream, address, protocol, permit })
            }
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
