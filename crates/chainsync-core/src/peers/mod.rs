//! Addresses, connection slots and the table of connected peers.

mod address_book;
mod connector;
mod discovery;
mod inbound;
pub(crate) mod link;
mod mirror;
mod names;
mod peer;
mod signer_timer;
mod slots;
mod subflows;
mod subnet;
mod table;
#[cfg(test)]
mod tests;
mod waste;

pub use address_book::{AddressSource, DiscoveredAddress};
pub use connector::PeerHistory;
pub(crate) use connector::{Connector, MissingPart, Remote, SyncPosition};
pub use inbound::SIDECAR_SLOT_COUNT;
pub use mirror::{compute_mirror_address, is_mirror_address};
pub use names::{NATIVE_SCHEME, split_scheme};
pub(crate) use peer::{MAX_FOLLOWER_LAG, Peer};
pub(crate) use signer_timer::{SignedPosition, SignerTimer};
pub(crate) use slots::{Demand, MAX_LISTED_COUNT, TipTimer, count_search_slots};
pub(crate) use subflows::SubflowController;
pub(crate) use table::PeerTable;
