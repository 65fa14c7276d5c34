//! The files that hold a signing key and the fleet key.

use std::io;
use std::path::Path;

use chainsync_core::{FleetKeys, PublicKey, SigningKey};

use super::secret_file::{create_secret_file, read_secret_file};
use crate::toml_file::read_text;

const KIND: &str = "signing";
const FLEET_KIND: &str = "fleet";

/// Durably writes a new key that only the file's owner can read. Never replaces a file.
pub fn create_key_file(path: &Path) -> io::Result<PublicKey> {
    Ok(SigningKey::from_secret(&create_secret_file(path, KIND)?).public_key())
}

/// Reads a file that [`create_key_file`] wrote.
pub fn read_key_file(path: &Path) -> io::Result<SigningKey> {
    // Release 0.2.0 wrote only the digits, and accepted any mode.
    if let Ok(key) = read_text(path)?.parse() {
        return Ok(key);
    }
    match &read_secret_file(path, KIND)?[..] {
        [secret] => Ok(SigningKey::from_secret(secret)),
        secrets => Err(io::Error::other(format!("it has {} keys, expected 1", secrets.len()))),
    }
}

/// Durably writes a new fleet key that only the file's owner can read. Never replaces a file.
pub fn create_fleet_key_file(path: &Path) -> io::Result<()> {
    create_secret_file(path, FLEET_KIND).map(drop)
}

/// Reads a file that [`create_fleet_key_file`] wrote, or two of them joined, the older first.
pub fn read_fleet_key_file(path: &Path) -> io::Result<FleetKeys> {
    let secrets = read_secret_file(path, FLEET_KIND)?;
    FleetKeys::from_secrets(&secrets).ok_or_else(|| {
        let count = secrets.len();
        io::Error::other(format!("it has {count} keys, expected 1, or 2 while one is replaced"))
    })
}
