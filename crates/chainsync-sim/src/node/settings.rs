//! The parameters of a simulated node, and the faults that change them or its data.

use std::time::Duration;

use chainsync_core::connection::CONNECTION_BYTES;
use chainsync_core::{BlockId, Chain, Config, FleetKeys};
use chainsync_testbed::FLEET_KEY;

/// A node's config and hardware.
#[derive(Clone, Debug)]
pub struct NodeSettings {
    /// The coordinator's settings. Each process derives its own `seed` from this one.
    pub config: Config,
    /// The keys that it proves to other members.
    pub fleet_keys: FleetKeys,
    /// Whether it offers the native protocol on a Bitcoin connection, as the daemon does. If not,
    /// other nodes serve it like a full node.
    pub switches_protocol: bool,
    /// Includes the connection buffers.
    pub memory_budget: usize,
    /// Body bytes per second; 0 blocks the executor.
    pub execution_rate: f64,
    /// How long the executor waits before it persists its state.
    pub persist_interval: Duration,
    /// Body bytes per second that the disk writes and reads together.
    pub disk_rate: f64,
    /// The time that the syncs of one commit take.
    pub commit_latency: Duration,
    /// Each job on a worker thread is delayed by up to this long, which reorders results.
    pub worker_jitter: Duration,
    /// Seconds by which the wall clock is ahead.
    pub clock_offset: i64,
}

impl NodeSettings {
    /// Bytes per second of the built-in executor.
    pub const DEFAULT_EXECUTION_RATE: f64 = 8e9;
    /// Bytes per second of direct writes to an NVMe disk.
    pub const DEFAULT_DISK_RATE: f64 = 3e9;

    /// Returns a node with the default budget, an NVMe disk and the built-in executor.
    pub fn new(config: Config) -> Self {
        Self {
            config,
            fleet_keys: FLEET_KEY.into(),
            switches_protocol: true,
            memory_budget: 2_000_000_000,
            execution_rate: Self::DEFAULT_EXECUTION_RATE,
            persist_interval: Duration::from_millis(100),
            disk_rate: Self::DEFAULT_DISK_RATE,
            commit_latency: Duration::from_millis(5),
            worker_jitter: Duration::from_micros(200),
            clock_offset: 0,
        }
    }

    /// Returns the least `memory_budget` with which the daemon starts.
    pub fn compute_minimum_budget(&self, chain: &dyn Chain) -> usize {
        Config::compute_minimum_budget(chain) + self.compute_connection_bytes()
    }

    pub(super) fn compute_connection_bytes(&self) -> usize {
        let inbound_count = if self.config.is_serving { self.config.max_inbound_peers } else { 0 };
        (self.config.max_peers + inbound_count) * CONNECTION_BYTES
    }
}

/// A change inside one node.
#[derive(Clone, Debug, PartialEq)]
pub enum NodeFault {
    /// See [`NodeSettings::execution_rate`].
    SetExecutionRate(f64),
    /// See [`NodeSettings::disk_rate`].
    SetDiskRate(f64),
    /// See [`NodeSettings::commit_latency`].
    SetCommitLatency(Duration),
    /// See [`NodeSettings::clock_offset`].
    SetClockOffset(i64),
    /// Stops the executor, or starts it again from its durable position.
    SetExecutorDown(bool),
    /// Restarts the executor with an empty state.
    ResetExecutor,
    /// Makes the executor reject the next block although it is valid.
    RejectNextBlock,
    /// The operator repairs the executor and clears the marks.
    ClearInvalidBlocks,
    /// Resets every connection.
    ResetConnections,
    /// The operator reloads the config with these peers.
    SetAddresses(Vec<String>),
    /// The same with these sources.
    SetSources(Vec<String>),
    /// Corrupts the first stored body from a height up.
    CorruptBody {
        /// Where the search starts.
        height: u64,
    },
    /// Corrupts a record of the main log.
    CorruptHeader {
        /// The record.
        height: u64,
    },
    /// Corrupts a random record of a random spool.
    CorruptSpool,
    /// Corrupts the end of every spool.
    CorruptSpoolSuffixes {
        /// The index of the first corrupt record.
        first_index: u64,
    },
    /// Makes every write fail that extends a file, after which the driver reopens the store.
    SetDiskFull(bool),
    /// The operator reloads the config with one more checkpoint.
    AddCheckpoint(BlockId),
    /// Kills the process and deletes the data directory. A node that was running starts again.
    Wipe {
        /// Whether the executor keeps its state, and so attaches above the empty store.
        keeps_executor: bool,
    },
}
