//! The processes that carry scripted peers and node-to-node links over real sockets.

mod connection;
mod outbox;
mod relay;
mod server;
mod spec;
mod system;

pub use relay::Relay;
pub use server::{Listener, PeerServer};
pub use spec::{ListenerSpec, PeerSpec, RelaySpec, RouteSpec, SiteLinkSpec};
