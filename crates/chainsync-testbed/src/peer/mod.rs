//! The processes that carry scripted peers and node-to-node links over real sockets.

mod spec;

pub use spec::{ListenerSpec, PeerSpec, RelaySpec, RouteSpec};
