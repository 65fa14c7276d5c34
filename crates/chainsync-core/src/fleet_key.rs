//! The secret that the members of a fleet prove to each other.

use std::fmt;

/// One fleet key, which must be uniformly random outside tests. Its `Debug` form omits the secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FleetKey(pub [u8; 32]);

impl fmt::Debug for FleetKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FleetKey(..)")
    }
}

/// The keys that a node accepts: none, one, or two while one is replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FleetKeys([Option<FleetKey>; Self::MAX_COUNT]);

impl FleetKeys {
    /// Most keys that a node holds.
    pub const MAX_COUNT: usize = 2;

    /// Takes `secrets`, oldest first. Returns `None` for more than [`FleetKeys::MAX_COUNT`].
    pub fn from_secrets(secrets: &[[u8; 32]]) -> Option<Self> {
        let mut keys = secrets.iter().rev().copied().map(FleetKey);
        (secrets.len() <= Self::MAX_COUNT).then(|| Self(std::array::from_fn(|_| keys.next())))
    }

    /// Returns the keys, newest first.
    pub fn iter(&self) -> impl Iterator<Item = FleetKey> {
        self.0.into_iter().flatten()
    }

    /// Whether `key` is one of the keys.
    pub fn contains(&self, key: FleetKey) -> bool {
        self.0.contains(&Some(key))
    }

    /// Whether the node has no key, and so is no member.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }
}

impl From<FleetKey> for FleetKeys {
    fn from(key: FleetKey) -> Self {
        Self([Some(key), None])
    }
}
