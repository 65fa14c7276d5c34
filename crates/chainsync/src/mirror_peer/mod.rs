//! Presents each mirror to the coordinator as one connection, whose requests are answered with
//! concurrent ranged reads. See `journal/mirrors.md`.

mod client;
mod connection;
mod index;
mod jobs;
mod target;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use chainsync_core::{DisconnectCause, Event, PeerId, SnapshotId, compute_mirror_address};
use chainsync_mirror::{Location, Snapshot};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;

use crate::descriptors::count_mirror_descriptors;
use crate::input::InputSender;
use crate::net::{ConnectionHandle, NetworkContext};
use crate::system::count_cores;

const _: () = assert!(client::READ_BYTES + index::CACHE_BYTES < crate::node::MIN_MIRROR_BYTES);

/// Most concurrent reads of one mirror. S3 sends about 90 MB/s on each connection.
const MAX_READ_COUNT: usize = 64;
/// The buffers of all reads take at most this part of the budget.
const BUDGET_DIVISOR: usize = 16;
const MAX_THREAD_COUNT: usize = 8;

/// The mirrors that the coordinator may dial, and the threads that read them.
#[derive(Debug)]
pub(crate) struct Mirrors {
    locations: Mutex<Vec<Location>>,
    /// Started for the first connection.
    runtime: Mutex<Option<Runtime>>,
}

/// Returns the value of [`chainsync_core::Config::mirrors`] for `locations`.
pub(crate) fn list_names(locations: &[Location]) -> Vec<String> {
    locations.iter().map(Location::to_string).collect()
}

impl Mirrors {
    pub(crate) fn new(locations: Vec<Location>) -> Self {
        Self { locations: locations.into(), runtime: Mutex::default() }
    }

    /// Returns where each mirror would have the chunks of `snapshot`.
    pub(crate) fn locate_snapshot(&self, snapshot: SnapshotId) -> Vec<Location> {
        let path = Snapshot { block: snapshot.block, id: snapshot.manifest_hash, length: 0 }.path();
        self.locations.lock().iter().map(|location| location.join(&path)).collect()
    }

    /// Applies to later connections. Returns whether `locations` differ from the previous ones.
    pub(crate) fn replace_locations(&self, locations: Vec<Location>) -> bool {
        let mut current = self.locations.lock();
        std::mem::replace(&mut *current, locations) != *current
    }

    fn start_runtime(&self) -> io::Result<Handle> {
        let mut runtime = self.runtime.lock();
        if let Some(runtime) = &*runtime {
            return Ok(runtime.handle().clone());
        }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(count_cores().min(MAX_THREAD_COUNT)).thread_name("mirror");
        Ok(runtime.insert(builder.enable_all().build()?).handle().clone())
    }

    /// Starts a task that ends by sending [`Event::Disconnected`].
    pub(crate) fn connect(
        &self,
        context: Arc<NetworkContext>,
        inputs: InputSender,
        (peer, address): (PeerId, SocketAddr),
    ) -> Result<ConnectionHandle, DisconnectCause> {
        let locations = self.locations.lock();
        let location = (locations.iter())
            .find(|location| compute_mirror_address(&location.to_string()) == address)
            .cloned()
            .ok_or_else(|| DisconnectCause::closed("removed from the config"))?;
        let budget = context.connections.memory.budget().limit();
        let read_count =
            (budget / BUDGET_DIVISOR / client::READ_BYTES).min(count_mirror_descriptors());
        let read_count = (read_count / locations.len()).clamp(1, MAX_READ_COUNT);
        let (commands, receiver) = mpsc::unbounded_channel();
        let task = self.start_runtime().map_err(DisconnectCause::closed)?.spawn(async move {
            let run =
                connection::run(context, inputs.clone(), peer, (location, read_count), receiver);
            let Err(cause) = run.await;
            inputs.send(Event::Disconnected { peer, cause });
        });
        Ok(ConnectionHandle::new(commands, task.abort_handle()))
    }
}

impl Drop for Mirrors {
    fn drop(&mut self) {
        // A read of an unresponsive file system must not block the caller.
        self.runtime.get_mut().take().into_iter().for_each(Runtime::shutdown_background);
    }
}
