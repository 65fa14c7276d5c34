//! The native wire protocol, which chainsync nodes speak to each other on any chain.
//! `docs/reference/protocol.md` specifies it.

mod checksum;
mod codec;
mod frame;
mod hello_prefix;
mod membership;

pub use codec::NativeProtocol;
pub use frame::PROTOCOL_VERSION;
pub use hello_prefix::HelloPrefix;
