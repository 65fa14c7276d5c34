//! Presents each mirror to the coordinator as one connection, whose requests are answered with
//! concurrent ranged reads. See `journal/mirrors.md`.

mod client;
mod connection;
mod index;
mod jobs;
mod target;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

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
/// A mirror is dialed every few seconds, and chooses the text of its errors.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// The mirrors that the coordinator may dial, and the threads that read them.
#[derive(Debug)]
pub(crate) struct Mirrors {
    locations: Mutex<Vec<Location>>,
    /// Started for the first connection.
    runtimes: Mutex<Vec<Runtime>>,
    /// When an error of each mirror was last logged.
    logged_times: Arc<Mutex<BTreeMap<SocketAddr, Instant>>>,
}

/// Returns the value of [`chainsync_core::Config::mirrors`] for `locations`.
pub(crate) fn list_names(locations: &[Location]) -> Vec<String> {
    locations.iter().map(Location::to_string).collect()
}

impl Mirrors {
    pub(crate) fn new(locations: Vec<Location>) -> Self {
        Self {
            locations: locations.into(),
            runtimes: Mutex::default(),
            logged_times: Arc::default(),
        }
    }

    /// Returns where each mirror would have the chunks of `snapshot`.
    pub(crate) fn locate_snapshot(&self, snapshot: SnapshotId) -> Vec<Location> {
        let path = Snapshot { block: snapshot.block, id: snapshot.manifest_hash, length: 0 }.path();
        self.locations.lock().iter().map(|location| location.join(&path)).collect()
    }

    pub(crate) fn has_locations(&self, locations: &[Location]) -> bool {
        *self.locations.lock() == locations
    }

    /// Applies to later connections.
    pub(crate) fn set_locations(&self, locations: Vec<Location>) {
        *self.locations.lock() = locations;
    }

    /// Returns the runtime of the connections' tasks, and that of their reads.
    fn start_runtimes(&self) -> io::Result<[Handle; 2]> {
        let mut runtimes = self.runtimes.lock();
        let reader_count = count_cores().min(MAX_THREAD_COUNT);
        for (name, count) in
            [("mirror", 1), ("mirror-reader", reader_count)].into_iter().skip(runtimes.len())
        {
            let mut builder = Builder::new_multi_thread();
            runtimes.push(builder.worker_threads(count).thread_name(name).enable_all().build()?);
        }
        Ok([0, 1].map(|index| runtimes[index].handle().clone()))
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
        let [runtime, readers] = self.start_runtimes().map_err(DisconnectCause::closed)?;
        let (name, logged_times) = (location.to_string(), self.logged_times.clone());
        let task = runtime.spawn(async move {
            let run = connection::run(
                context,
                inputs.clone(),
                peer,
                (location, read_count, readers),
                receiver,
            );
            let Err(cause) = run.await;
            let mut logged_times = logged_times.lock();
            logged_times.retain(|_, time| time.elapsed() < ERROR_LOG_INTERVAL);
            logged_times.entry(address).or_insert_with(|| {
                tracing::warn!(mirror = name, ?cause, "cannot read a mirror");
                Instant::now()
            });
            inputs.send(Event::Disconnected { peer, cause });
        });
        Ok(ConnectionHandle::new(commands, task.abort_handle()))
    }
}

impl Drop for Mirrors {
    fn drop(&mut self) {
        // A read of an unresponsive file system must not block the caller.
        self.runtimes.get_mut().drain(..).for_each(Runtime::shutdown_background);
    }
}
