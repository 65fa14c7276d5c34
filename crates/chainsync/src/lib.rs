//! Syncs a blockchain node from untrusted peers within a memory budget.
//!
//! Describe a [`Node`], start it with an [`Executor`], and observe or stop it through the
//! [`NodeHandle`]. A chain is an implementation of [`Chain`], and [`NativeProtocol`] carries
//! any chain.

// The commands and the ledger use the library by its name, as any other program does.
#[cfg(feature = "ledger")]
extern crate self as chainsync;

mod anchor_check;
#[cfg(feature = "api")]
pub mod api;
mod block_stream;
mod bodies;
mod buffer_pool;
mod cache;
mod cache_file;
#[cfg(feature = "cli")]
pub mod cli;
mod coalescing;
mod compression;
#[cfg(feature = "config")]
pub mod config;
mod corruption;
mod descriptors;
mod driver;
mod error;
mod executor;
#[cfg_attr(not(feature = "full-node"), expect(dead_code, reason = "only its types are in use"))]
mod full_node;
mod handle;
mod hash_indexer;
mod heap;
mod inline_quota;
mod input;
#[cfg(feature = "ledger")]
mod ledger;
mod lookup_queue;
mod memory_limit;
#[cfg(feature = "mirrors")]
mod mirror_peer;
mod net;
mod node;
pub mod offline;
mod pruned_bodies;
mod reader;
mod reload;
mod resolver;
mod scrubber;
mod serving;
mod shared_reads;
mod snapshot;
mod socket_executor;
mod status;
mod store_slot;
mod system;
#[cfg(feature = "tls")]
mod tls_files;
#[cfg(feature = "config")]
pub mod toml_file;
mod transactions;
#[cfg(feature = "config")]
pub mod units;
mod verifier;
mod worker_pool;
mod write_queue;

pub use anchor_check::AnchorError;
pub use block_stream::{BlockBatch, BlockEvent, BlockQuery, BlockStream};
pub use chainsync_core::{
    Ancestor, Anchor, BlockHash, BlockId, BlockSignature, BodyError, Bottleneck, Chain, Config,
    Counters, FleetKey, FleetKeys, HeaderError, HeaderFields, PeerState, PeerStatus, Policy,
    PublicKey, RequestId, SignerStatus, SigningKey, SiteMap, StallReason, Status, SyncState, Work,
    pieces::PieceRange, wire,
};
#[cfg(feature = "mirrors")]
pub use chainsync_mirror::Location as MirrorLocation;
pub use chainsync_wire::NativeProtocol;
pub use compression::COMPRESSION_LEVEL;
pub use corruption::CorruptionStatus;
pub use error::{NodeError, ReadError};
pub use executor::{
    Acknowledgement, Batch, Block, BlockPart, BuiltinExecutor, ExecutionRate, Executor,
    ExecutorError, ExecutorHost, ParallelStage, PreparedBlocks, Preparer,
};
pub use full_node::{
    Credentials, FullNode, FullNodeState, FullNodeStatus, Password, Rejection, TransactionStatus,
};
pub use handle::{NodeHandle, StoredBody, StoredHeader};
pub use heap::configure_allocator;
#[cfg(feature = "ledger")]
pub use ledger::Ledger;
pub use memory_limit::MemoryCgroup;
#[doc(hidden)]
pub use net::{SubflowListener, SubflowSender, peek_snapshot_genesis};
pub use node::Node;
pub use reload::Reload;
pub use resolver::Resolver;
pub use snapshot::{
    SnapshotChain, SnapshotHeader, SnapshotManifest, SnapshotReader, SnapshotTable, SnapshotWriter,
};
pub use socket_executor::SocketExecutor;
#[cfg(feature = "tls")]
pub use socket_executor::TlsEndpoint;
pub use status::NodeStatus;
#[cfg(feature = "config")]
pub use toml_file::read_toml_file;
