//! Link shaping in user space, shared between processes.

mod bucket;
mod delay_line;
mod endpoint;
mod flow;
#[cfg(test)]
mod tests;

pub use bucket::{Allowance, Bucket, Meter};
pub(crate) use delay_line::DelayLine;
pub use endpoint::{Endpoint, PeerCounters, read_clock};
pub use flow::Flow;
