//! Gives each mirror an address, so that slots, backoffs and holds treat it like a listed peer.

use std::net::{Ipv6Addr, SocketAddr};

/// The discard-only prefix of RFC 6666.
const PREFIX: u128 = 0x0100 << 112;

/// Returns the address in [`crate::Action::Dial`] that stands for an item of [`crate::Config::mirrors`].
/// Its port is 0, so no listed, discovered or inbound peer has it.
pub fn compute_mirror_address(name: &str) -> SocketAddr {
    let hash = blake3::hash(name.as_bytes());
    let suffix = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
    (Ipv6Addr::from_bits(PREFIX | u128::from(suffix)), 0).into()
}

/// Whether `address` is a result of [`compute_mirror_address`].
pub fn is_mirror_address(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(it) if it.port() == 0 && it.ip().to_bits() >> 64 == PREFIX >> 64)
}
