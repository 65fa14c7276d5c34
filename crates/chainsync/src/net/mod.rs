//! Connections to peers: one tokio task each.

mod connection;
mod context;
mod outbox;
mod own_addresses;
mod path_sampler;
mod receive;
mod request_delay;
mod routing;
mod silence_probe;
mod socket_options;
mod socket_reader;
mod subflows;
mod threads;
mod unsent_limit;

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
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::input::{Input, InputSender};
use connection::ConnectionTask;
pub(crate) use context::{NetworkContext, Protocols, Service};
use own_addresses::OwnAddresses;
pub use routing::peek_snapshot_genesis;
pub use subflows::{SubflowListener, SubflowSender};
pub(crate) use threads::{NetworkHandle, NetworkThreads};
#[cfg(feature = "api")]
pub(crate) use unsent_limit::UnsentLimit;

/// Allows two retransmissions of the SYN, which follow after 1 and 3 seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// TCP sends a lost SYN again after this long.
const SLOW_CONNECT_DURATION: Duration = Duration::from_secs(1);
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
    /// `task` carries out the `commands`.
    pub(crate) fn new(commands: mpsc::UnboundedSender<Command>, task: AbortHandle) -> Self {
        Self { commands, task }
    }

    /// Starts a task that ends by sending [`Event::Disconnected`].
    pub(crate) fn spawn(
        threads: NetworkHandle,
        context: Arc<NetworkContext>,
        inputs: InputSender,
        peer: PeerId,
        service: Service,
        origin: Origin,
    ) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let runtime = threads.get_runtime(peer, context.coalescing.get_thread_count()).clone();
        let supervisor = runtime.spawn(async move {
            let run = async {
                let ((stream, service), is_outbound) = match origin {
                    Origin::Dial(address) => {
                        let result =
                            dial(address, || inputs.send(Event::Unresponsive { peer })).await;
                        ((result.map_err(DisconnectCause::closed)?, service), true)
                    }
                    Origin::Accepted(stream) => {
                        (routing::route_stream(&context, stream, service).await?, false)
                    }
                };
                let task = ConnectionTask::new(
                    context,
                    inputs.clone(),
                    (peer, &service),
                    stream,
                    is_outbound,
                )?;
                supervise_task(Box::new(task), receiver, threads).await
            };
            let Err(cause) = run.await;
            inputs.send(Event::Disconnected { peer, cause });
        });
        Self::new(commands, supervisor.abort_handle())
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

/// Runs `task` on its thread, and moves it when that changes. Returns after the drop of its
/// reservations, even on a panic.
async fn supervise_task(
    mut task: Box<ConnectionTask>,
    mut commands: mpsc::UnboundedReceiver<Command>,
    threads: NetworkHandle,
) -> Result<Infallible, DisconnectCause> {
    let (peer, coalescing) = (task.connection.peer(), task.context.coalescing.clone());
    let select_runtime = move || threads.get_runtime(peer, coalescing.get_thread_count()).clone();
    // Dropping the set aborts the task.
    let mut tasks = JoinSet::new();
    loop {
        let (runtime, select_runtime) = (select_runtime(), select_runtime.clone());
        let run = async move {
            let stream = task.stream.into_std().and_then(TcpStream::from_std);
            task.stream = stream.map_err(DisconnectCause::closed)?;
            task.subflow_sender.move_to_current_thread().map_err(DisconnectCause::closed)?;
            task.run(&mut commands, || select_runtime().id() != Handle::current().id()).await?;
            Ok::<_, DisconnectCause>((task, commands))
        };
        tasks.spawn_on(run, &runtime);
        let result = tasks.join_next().await.expect("a task was just spawned");
        (task, commands) = result.map_err(DisconnectCause::closed)??;
    }
}

/// Calls `report_silence` if the address has not answered within [`SLOW_CONNECT_DURATION`].
async fn dial(address: SocketAddr, report_silence: impl FnOnce()) -> io::Result<TcpStream> {
    let mut connect = std::pin::pin!(timeout(CONNECT_TIMEOUT, TcpStream::connect(address)));
    let stream = match timeout(SLOW_CONNECT_DURATION, &mut connect).await {
        Ok(result) => result??,
        Err(_) => {
            report_silence();
            connect.await??
        }
    };
    // A dial to an unused local port can connect the socket to itself, which would otherwise be
    // taken for this node's own address.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// Binds `address`, even while connections of an earlier process linger.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = bind_socket(address)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Until it listens, the socket keeps no listener from binding `address`.
pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Passes every accepted socket to the driver, except subflows, which need no inbound slot.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    protocol: ProtocolKind,
    subflows: Arc<SubflowListener>,
    inputs: InputSender,
) {
    let permits = Arc::new(Semaphore::new(MAX_PENDING_INBOUND_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, address)) => match subflows.intercept_stream(stream, address.ip()) {
                Err(stream) => {
                    inputs.send(Input::Inbound { stream, address, protocol, permit: Some(permit) })
                }
                Ok(interception) => {
                    let (inputs, permits) = (inputs.clone(), permits.clone());
                    tokio::spawn(async move {
                        if let Some(stream) = interception.await
                            && let Ok(permit) = permits.try_acquire_owned()
                        {
                            inputs.send(Input::Inbound {
                                stream,
                                address,
                                protocol,
                                permit: Some(permit),
                            });
                        }
                    });
                }
            },
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
