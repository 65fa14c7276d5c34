//! The file that holds a signing key.

use std::io;
use std::path::Path;

use chainsync_core::{PublicKey, SigningKey};

use super::secret_file::{create_secret_file, read_secret_file};
use crate::toml_file::read_text;

const KIND: &str = "signing";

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
