//! The file that holds a signing key, as 64 hex digits.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use chainsync_core::{PublicKey, SigningKey};
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::toml_file::read_text;

/// Durably writes a new key that only the file's owner can read. Never replaces a file.
pub fn create_key_file(path: &Path) -> io::Result<PublicKey> {
    let mut secret = [0; 32];
    OsRng.try_fill_bytes(&mut secret).map_err(io::Error::other)?;
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", hex::encode(secret))?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(SigningKey::from_secret(&secret).public_key())
}

/// Reads a file that [`create_key_file`] wrote.
pub fn read_key_file(path: &Path) -> io::Result<SigningKey> {
    read_text(path)?.parse().map_err(io::Error::other)
}
