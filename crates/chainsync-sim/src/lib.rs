//! Runs the real coordinator on a virtual clock, network, disk and executor, against the
//! testbed's scripted peers, and checks the promises after every step.

pub mod chaos;
mod check;
mod endpoint;
mod environment;
mod network;
mod node;
mod oracle;
mod peer;
pub mod scenario;
pub mod search;
mod timeline;
mod world;

pub use check::{Rule, Violation};
pub use environment::create_address;
pub use network::{Attachment, HostId, Site};
pub use node::{Node, NodeFault, NodeMetrics, NodeSettings};
pub use world::{Fault, Setup, World};
