//! The secret that the members of a fleet prove to each other.

use std::fmt;
use std::str::FromStr;

/// Starts the text form of a key, so that no other secret is taken for one.
const PREFIX: &str = "chainsync-fleet-secret-";

/// One fleet key. Its `Debug` form omits the secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FleetKey(pub [u8; 32]);

impl FleetKey {
    /// Returns the line of a key file that holds this key.
    pub fn format_secret(&self) -> String {
        format!("{PREFIX}{}", hex::encode(self.0))
    }
}

impl fmt::Debug for FleetKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FleetKey(..)")
    }
}

/// Text that is not a fleet key file. The message never quotes the text, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum FleetKeyError {
    #[error("expected \"{PREFIX}\" and 64 hex digits, as `chainsync fleet keygen` writes them")]
    Encoding,
    #[error("found {0} keys, expected one, or two while a key is replaced")]
    Count(usize),
}

/// The keys that a node accepts: none, one, or two while one is replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FleetKeys([Option<FleetKey>; Self::MAX_COUNT]);

impl FleetKeys {
    /// Most keys that a node holds.
    pub const MAX_COUNT: usize = 2;

    /// Returns the keys, newest first.
    pub fn iter(&self) -> impl Iterator<Item = FleetKey> {
        self.0.into_iter().flatten()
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

impl FromStr for FleetKeys {
    type Err = FleetKeyError;

    /// Parses keys that are separated by white space, oldest first.
    fn from_str(text: &str) -> Result<Self, FleetKeyError> {
        let parse_key = |word: &str| {
            let secret = hex::FromHex::from_hex(word.strip_prefix(PREFIX)?);
            secret.ok().map(FleetKey)
        };
        let keys: Option<Vec<_>> = text.to_lowercase().split_whitespace().map(parse_key).collect();
        match keys.ok_or(FleetKeyError::Encoding)?[..] {
            [key] => Ok(key.into()),
            [old, new] => Ok(Self([Some(new), Some(old)])),
            ref keys => Err(FleetKeyError::Count(keys.len())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_file_has_one_or_two_keys_in_any_case_and_spacing() {
        let [old, new] = [FleetKey([0xab; 32]), FleetKey([2; 32])];
        let text =
            format!(" {}\r\n\r\n{}\n", old.format_secret().to_uppercase(), new.format_secret());
        assert!(text.parse::<FleetKeys>().unwrap().iter().eq([new, old]));
        assert_eq!(old.format_secret().parse(), Ok(FleetKeys::from(old)));
        assert_eq!("\n".parse::<FleetKeys>(), Err(FleetKeyError::Count(0)));
        assert_eq!(text.repeat(2).parse::<FleetKeys>(), Err(FleetKeyError::Count(4)));
        for text in [&hex::encode(old.0), &old.format_secret()[..80]] {
            assert_eq!(text.parse::<FleetKeys>(), Err(FleetKeyError::Encoding));
        }
        assert_eq!(format!("{old:?}"), "FleetKey(..)");
    }
}
