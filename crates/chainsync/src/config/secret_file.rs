//! Files that hold secret keys. Each line is `chainsync-secret-KIND-key:` and 64 hex digits, so that
//! a secret is mistaken neither for a public key nor for a secret of another kind.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use hex::FromHex;
use rand::TryRngCore;
use rand::rngs::OsRng;

use super::create_complete_file;
use crate::toml_file::read_text;

const PREFIX: &str = "chainsync-secret-";

/// Whether `text` has a line of a secret file, which no message may quote.
pub(crate) fn contains_secret(text: &str) -> bool {
    let text = text.to_lowercase();
    let mut labels = text.split(PREFIX).skip(1);
    labels.any(|label| label.trim_start_matches(char::is_alphabetic).starts_with("-key:"))
}

/// Whether users other than the owner and the group may read or write the file at `path`.
pub(super) fn is_world_accessible(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o006 != 0)
}

/// Durably writes a random secret of `kind` that only the file's owner can read, and returns it.
/// Never replaces a file.
pub(super) fn create_secret_file(path: &Path, kind: &str) -> io::Result<[u8; 32]> {
    let mut secret = [0; 32];
    OsRng.try_fill_bytes(&mut secret).map_err(io::Error::other)?;
    create_complete_file(path, &format!("{PREFIX}{kind}-key:{}\n", hex::encode(secret)), 0o600)?;
    Ok(secret)
}

/// Refuses a file that every user can access.
pub(super) fn check_file_mode(path: &Path) -> io::Result<()> {
    if is_world_accessible(path) {
        return Err(io::Error::other("every user can access this secret; run `chmod o-rw` on it"));
    }
    Ok(())
}

/// Returns the secrets of `kind` in the file at `path`, in order; there is at least one. Refuses a
/// file that every user can access.
pub(super) fn read_secret_file(path: &Path, kind: &str) -> io::Result<Vec<[u8; 32]>> {
    let (text, label) = (read_text(path)?.to_lowercase(), format!("{PREFIX}{kind}-key:"));
    let parse_line = |line: &str| FromHex::from_hex(line.strip_prefix(&label)?.trim()).ok();
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    let secrets: Option<Vec<_>> = lines.map(parse_line).collect();
    let Some(secrets) = secrets.filter(|secrets| !secrets.is_empty()) else {
        return Err(io::Error::other(format!(
            "expected 64 hex digits after the label of a {kind} key"
        )));
    };
    check_file_mode(path).map(|()| secrets)
}
