//! Addresses, connection slots and the table of connected peers.

mod table;

pub(crate) use table::PeerTable;
