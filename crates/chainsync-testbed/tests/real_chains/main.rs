//! The daemon against unmodified `litecoind` processes and recorded mainnet data, on loopback. It
//! finds the `chainsync` binary beside the testbed's, where `cargo test --workspace` builds it.

mod altered_messages;
mod compare;
mod daemon;
mod demo;
mod full_node;
mod mainnet;
mod mock_peer;
mod process;
mod rpc_proxy;
mod sidecar;
mod sync;
