//! Sans-IO state machines of the chainsync block sync coordinator.
//!
//! The crate has no sockets, threads or clock. A driver feeds [`Event`]s to a coordinator and
//! carries out the [`Action`]s that it returns. Three traits connect it to the outside:
//! [`Chain`] (consensus rules), [`wire::Protocol`] (encoding) and [`Storage`] (header logs).

mod anchor;
mod announce;
mod bodies;
mod bootstrap;
mod budget;
mod chain;
mod chain_record;
mod clock;
#[cfg(feature = "test-utils")]
pub mod codec_harness;
mod commit;
mod commit_limit;
mod config;
pub mod connection;
mod coordinator;
mod event;
mod fan_out;
mod fleet_key;
mod headers;
mod headers_batch;
mod height_set;
mod hold;
mod median_time;
mod memory;
mod meter;
mod peers;
pub mod pieces;
mod primitives;
mod progress;
mod reload;
pub mod serve;
mod signatures;
mod sites;
mod snapshot_id;
mod status;
mod storage;
#[cfg(feature = "test-utils")]
pub mod test_chain;
mod timeouts;
mod token_bucket;
mod tree;
mod upload;
pub mod wire;
mod work_rule;

pub use anchor::Anchor;
pub use bodies::PageRead;
pub use bootstrap::{
    BootstrapPlan, BootstrapState, BootstrapStatus, ExecutorStart, ImportedSnapshot,
    SnapshotProgress,
};
pub use budget::{Budget, Reservation, round_up_capacity};
pub use chain::{Ancestor, BodyError, Chain, HeaderError, HeaderFields};
pub use chain_record::{ChainOrigin, ChainRecord, ChainSummary, ForkBounds};
pub use commit::{CheckedCheckpoints, DepthLimits, UnconfirmedProgress};
pub use config::{Config, Policy};
pub use coordinator::{Coordinator, StartError};
pub use event::{
    Action, BodyRequest, CommitState, ConnectionInfo, DisconnectCause, Event, HeaderRequest,
    Recovered, Run, WasteKind,
};
pub use fleet_key::{FleetKey, FleetKeys};
pub use headers::Awaited;
pub use headers_batch::HeaderBatch;
pub use memory::{Memory, MemoryClass};
pub use peers::{
    AddressSource, DiscoveredAddress, NATIVE_SCHEME, PeerHistory, SIDECAR_SLOT_COUNT,
    compute_mirror_address, is_mirror_address, split_scheme,
};
pub use primitives::{BlockHash, BlockId, Now, PeerId, RequestId, Work};
pub use reload::Reload;
pub use signatures::{BlockSignature, KeyError, PublicKey, SignerConflict, SigningKey};
pub use sites::{SiteId, SiteMap, SitesStatus};
pub use snapshot_id::SnapshotId;
pub use status::{
    Bottleneck, Counters, PeerState, PeerStatus, SignerStatus, SignersStatus, StallReason, Status,
    SyncState, ValidationStatus,
};
pub use storage::{HeaderRecord, HeaderRecords, LogId, SavedSpool, Storage, StorageError};
pub use token_bucket::TokenBucket;
pub use tree::{SignedBranch, SignerRecord};
pub use upload::UploadScheduler;
pub use work_rule::{HeaderChain, HeaderWork, LimitCause, WorkLimit, WorkRule};
