//! Link shaping in user space, shared between processes.

mod bucket;
mod endpoint;

pub use bucket::{Allowance, BLOCKED_POLL_INTERVAL, Bucket, Meter};
pub use endpoint::{Endpoint, PeerCounters, read_clock};
