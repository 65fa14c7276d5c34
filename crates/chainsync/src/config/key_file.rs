//! The files that hold a signing key and the fleet key.

use std::io;
use std::path::Path;

use chainsync_core::{FleetKeys, PublicKey, SigningKey};

use super::secret_file::{check_file_mode, create_secret_file, read_secret_file};
use crate::toml_file::read_text;

const KIND: &str = "signing";
const FLEET_KIND: &str = "fleet";

/// Durably writes a new key that only the file's owner can read. Never replaces a file.
pub fn create_key_file(path: &Path) -> io::Result<PublicKey> {
    Ok(SigningKey::from_secret(&create_secret_file(path, KIND)?).public_key())
}

/// Reads a file that [`create_key_file`] wrote.
pub fn read_key_file(path: &Path) -> io::Result<SigningKey> {
    // Release 0.2.0 wrote only the digits.
    if let Ok(key) = read_text(path)?.parse() {
        return check_file_mode(path).map(|()| key);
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

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn mutated_file_yields_only_the_secret_that_it_spells_and_no_error_quotes_it() {
        let (file, mut rng) = (tempfile::NamedTempFile::new().unwrap(), StdRng::seed_from_u64(1));
        let (digits, mut accepted_count) = ("5a".repeat(32), 0);
        for kind in [KIND, FLEET_KIND].into_iter().cycle().take(10_000) {
            let line = format!("\u{feff}\r\n chainsync-secret-{kind}-key: {digits} \r\n\r\n");
            let bytes = mutate_bytes(line.as_bytes(), &mut rng);
            // ext4 flushes a file that is truncated to nothing and written again.
            file.as_file().write_all_at(&bytes, 0).unwrap();
            file.as_file().set_len(bytes.len() as u64).unwrap();
            let (key, fleet_keys) = (read_key_file(file.path()), read_fleet_key_file(file.path()));
            let errors = [key.as_ref().err(), fleet_keys.as_ref().err()];
            assert!(errors[usize::from(kind == KIND)].is_some(), "{bytes:?}");
            assert!(!errors.iter().flatten().any(|error| error.to_string().contains("5a")));
            if key.is_err() && fleet_keys.is_err() {
                continue;
            }
            let text = String::from_utf8(bytes).unwrap();
            let secret = hex::FromHex::from_hex(text.split_once(':').unwrap().1.trim()).unwrap();
            assert!(
                key.ok() == Some(SigningKey::from_secret(&secret))
                    || fleet_keys.ok() == FleetKeys::from_secrets(&[secret])
            );
            accepted_count += 1;
        }
        assert!((50..5000).contains(&accepted_count), "{accepted_count}");
    }
}
