//! Tells a dial of this node's own listener from one that a proxy has forwarded to it.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;

/// A listener on the unspecified address can have any number of local addresses.
const MAX_ADDRESS_COUNT: usize = 64;

/// The local addresses of the latest accepted connections.
#[derive(Debug, Default)]
pub(crate) struct OwnAddresses(Mutex<VecDeque<(IpAddr, u16)>>);

impl OwnAddresses {
    pub(super) fn insert(&self, address: SocketAddr) {
        let (mut addresses, key) = (self.0.lock(), (address.ip().to_canonical(), address.port()));
        addresses.retain(|it| *it != key);
        addresses.push_front(key);
        addresses.truncate(MAX_ADDRESS_COUNT);
    }

    pub(super) fn contains(&self, address: SocketAddr) -> bool {
        self.0.lock().contains(&(address.ip().to_canonical(), address.port()))
    }
}
