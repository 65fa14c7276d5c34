//! The memory-mapped file through which the runner controls and observes a peer or a node's link.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use memmap2::{MmapMut, MmapRaw};
use rustix::time::{ClockId, clock_gettime};

use super::bucket::{Bucket, convert_to_nanoseconds};

/// Reads the monotonic clock that all processes on this machine share.
pub fn read_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

/// The start of the file. One [`SharedCounters`] per listener follows, then one `u32` per height.
#[repr(C)]
struct Control {
    uplink: Bucket,
    downlink: Bucket,
    /// 0 if unlimited.
    max_window: AtomicU64,
    is_partitioned: AtomicU64,
    start_nanoseconds: AtomicU64,
    reorg_count: AtomicU64,
    ready_process_id: AtomicU64,
    listener_count: AtomicU64,
    dial_count: AtomicU64,
}

/// What a scripted peer did on the connections of one listener.
#[derive(Debug)]
#[repr(C, align(64))]
pub(crate) struct SharedCounters {
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) sent_body_bytes: AtomicU64,
    pub(crate) accept_count: AtomicU64,
    pub(crate) open_connection_count: AtomicU64,
    pub(crate) last_accept_nanoseconds: AtomicU64,
    last_close_nanoseconds: AtomicU64,
}

impl SharedCounters {
    pub(crate) fn record_close(&self) {
        self.last_close_nanoseconds.store(convert_to_nanoseconds(read_clock()), Relaxed);
        self.open_connection_count.fetch_sub(1, Release);
    }
}

/// A reading of a scripted peer's counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounters {
    /// Every byte written to a socket.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that was body payload.
    pub sent_body_bytes: u64,
    /// Connections accepted.
    pub accept_count: u64,
    /// Accepted connections that are open. Stale from a SIGKILL until the restart.
    pub open_connection_count: u64,
    /// [`read_clock`] at the latest accept; zero if there was none.
    pub last_accept_time: Duration,
    /// Time from the start of the run to the latest close; zero if there was none.
    pub last_close_offset: Duration,
}

/// Link rates, run state and counters of one scripted peer or one node, shared between processes.
/// Everything in it outlives the process that it describes. Clones share the mapping.
#[derive(Clone, Debug)]
pub struct Endpoint {
    mapping: Arc<MmapRaw>,
}

impl Endpoint {
    /// Creates the file, with unlimited rates and counters for `listener_count` listeners.
    pub fn create(path: &Path, listener_count: usize) -> io::Result<Self> {
        Self::create_file(path, listener_count, 0)
    }

    /// Creates the file of a node, which counts body bytes at each height below `height_count`.
    pub fn create_for_node(path: &Path, height_count: usize) -> io::Result<Self> {
        Self::create_file(path, 0, height_count)
    }

    fn create_file(path: &Path, listener_count: usize, height_count: usize) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).open(path)?;
        let length = Self::compute_length(listener_count) + height_count * size_of::<AtomicU32>();
        file.set_len(length as u64)?;
        Ok(Self::initialize(MmapRaw::map_raw(&file)?, listener_count))
    }

    /// Like [`Endpoint::create`], but visible to this process only.
    pub fn create_private(listener_count: usize) -> io::Result<Self> {
        let mapping = MmapMut::map_anon(Self::compute_length(listener_count))?;
        Ok(Self::initialize(mapping.into(), listener_count))
    }

    /// Opens a file that [`Endpoint::create`] made.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?;
        if mapping.len() < size_of::<Control>() {
            let message = format!("{} bytes is too short for an endpoint file", mapping.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self { mapping: Arc::new(mapping) })
    }

    fn compute_length(listener_count: usize) -> usize {
        size_of::<Control>() + listener_count * size_of::<SharedCounters>()
    }

    fn initialize(mapping: MmapRaw, listener_count: usize) -> Self {
        let endpoint = Self { mapping: Arc::new(mapping) };
        endpoint.control().listener_count.store(listener_count as u64, Relaxed);
        endpoint.uplink().set_rate(None);
        endpoint.downlink().set_rate(None);
        endpoint
    }

    #[expect(unsafe_code, reason = "atomics in shared memory have no safe constructor")]
    fn control(&self) -> &Control {
        // SAFETY: the mapping is page-aligned, at least as long as `Control` and lives as long as
        // `self`. `Control` has only atomic integers, for which any bytes are valid.
        unsafe { &*self.mapping.as_ptr().cast::<Control>() }
    }

    /// The counters of each listener.
    #[expect(unsafe_code, reason = "atomics in shared memory have no safe constructor")]
    pub(crate) fn counters(&self) -> &[SharedCounters] {
        let max_count = (self.mapping.len() - size_of::<Control>()) / size_of::<SharedCounters>();
        let count = max_count.min(self.control().listener_count.load(Relaxed) as usize);
        // SAFETY: as in `control`. Both types have an alignment of 64, and `count` entries fit.
        unsafe {
            let first = self.mapping.as_ptr().add(size_of::<Control>());
            std::slice::from_raw_parts(first.cast(), count)
        }
    }

    /// The body bytes that honest scripted peers sent to a node, by height.
    #[expect(unsafe_code, reason = "atomics in shared memory have no safe constructor")]
    pub(crate) fn body_bytes_by_height(&self) -> &[AtomicU32] {
        let offset = Self::compute_length(self.counters().len());
        let count = (self.mapping.len() - offset) / size_of::<AtomicU32>();
        // SAFETY: as in `control`. `offset` is a multiple of 64, and `count` entries fit after it.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().add(offset).cast(), count) }
    }

    /// Reads the body bytes that honest scripted peers sent to a node, from height 0 up.
    pub fn read_body_bytes_by_height(&self) -> impl ExactSizeIterator<Item = u64> {
        self.body_bytes_by_height().iter().map(|counter| counter.load(Relaxed).into())
    }

    /// What the endpoint sends: a peer's bandwidth or a node's uplink.
    pub fn uplink(&self) -> &Bucket {
        &self.control().uplink
    }

    /// What the endpoint receives: a node's downlink.
    pub fn downlink(&self) -> &Bucket {
        &self.control().downlink
    }

    /// Limits each later connection of the endpoint to `length` bytes per round trip.
    pub fn set_max_window(&self, length: Option<u64>) {
        self.control().max_window.store(length.unwrap_or(0), Relaxed);
    }

    pub(super) fn get_max_window(&self) -> Option<u64> {
        Some(self.control().max_window.load(Relaxed)).filter(|length| *length > 0)
    }

    /// Stops or resumes all traffic to and from the endpoint. Connections stay open.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.control().is_partitioned.store(is_partitioned.into(), Relaxed);
    }

    /// Whether traffic is stopped.
    pub fn is_partitioned(&self) -> bool {
        self.control().is_partitioned.load(Relaxed) != 0
    }

    /// Sets the [`read_clock`] value from which `start_at`, `honest_until` and growth count.
    pub fn set_start_time(&self, time: Duration) {
        self.control().start_nanoseconds.store(convert_to_nanoseconds(time), Relaxed);
    }

    /// Returns the time from the start time to `now`; zero until the start time is set.
    pub fn compute_elapsed(&self, now: Duration) -> Duration {
        match self.control().start_nanoseconds.load(Relaxed) {
            0 => Duration::ZERO,
            start => now.saturating_sub(Duration::from_nanos(start)),
        }
    }

    /// Moves a peer to the honest chain as it is after the first `reorg_count` planned reorgs.
    pub fn set_reorg_count(&self, reorg_count: usize) {
        self.control().reorg_count.store(reorg_count as u64, Relaxed);
    }

    /// Returns the value of [`Endpoint::set_reorg_count`].
    pub fn get_reorg_count(&self) -> usize {
        self.control().reorg_count.load(Relaxed) as usize
    }

    /// Counts a connection from this node to another node.
    pub fn record_dial(&self) {
        self.control().dial_count.fetch_add(1, Relaxed);
    }

    /// Returns the number of calls of [`Endpoint::record_dial`].
    pub fn get_dial_count(&self) -> u64 {
        self.control().dial_count.load(Relaxed)
    }

    /// Announces that this process has loaded its chain and bound its listeners.
    pub fn mark_ready(&self) {
        self.control().ready_process_id.store(std::process::id().into(), Relaxed);
    }

    /// Whether the process `process_id` has called [`Endpoint::mark_ready`].
    pub fn is_ready(&self, process_id: u32) -> bool {
        self.control().ready_process_id.load(Relaxed) == u64::from(process_id)
    }

    /// Reads the counters of each listener, in the order of the peer's spec.
    pub fn read_counters(&self) -> Vec<PeerCounters> {
        let read = |shared: &SharedCounters| PeerCounters {
            sent_bytes: shared.sent_bytes.load(Relaxed),
            sent_body_bytes: shared.sent_body_bytes.load(Relaxed),
            accept_count: shared.accept_count.load(Relaxed),
            open_connection_count: shared.open_connection_count.load(Acquire),
            last_accept_time: Duration::from_nanos(shared.last_accept_nanoseconds.load(Relaxed)),
            last_close_offset: self
                .compute_elapsed(Duration::from_nanos(shared.last_close_nanoseconds.load(Relaxed))),
        };
        self.counters().iter().map(read).collect()
    }
}
