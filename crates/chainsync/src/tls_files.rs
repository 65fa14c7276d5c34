//! Reads the PEM files of TLS clients and servers.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub(crate) fn describe_file_error(name: &str, path: &Path, cause: impl Display) -> io::Error {
    io::Error::other(format!("{name} {}: {cause}", path.display()))
}

/// Returns at least one item. No error quotes the file, which may hold a key.
fn read_pem_file<T: PemObject>(name: &str, path: &Path, expected: &str) -> io::Result<Vec<T>> {
    let text =
        std::fs::read_to_string(path).map_err(|error| describe_file_error(name, path, error))?;
    let items: Result<Vec<T>, pem::Error> =
        T::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect();
    let items = items.ok().filter(|items| !items.is_empty());
    items.ok_or_else(|| {
        describe_file_error(name, path, format!("expected {expected} in PEM format"))
    })
}

/// `name` is the key or the option that names the file.
pub(crate) fn read_certificates(
    name: &str,
    path: &Path,
) -> io::Result<Vec<CertificateDer<'static>>> {
    read_pem_file(name, path, "a certificate")
}

pub(crate) fn read_private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    Ok(read_pem_file("key_file", path, "an unencrypted private key")?.swap_remove(0))
}

pub(crate) fn describe_key_mismatch(error: rustls::Error) -> io::Error {
    io::Error::other(format!("certificate_file does not fit key_file: {error}"))
}

#[allow(deprecated, reason = "blocks are public, so they need no post-quantum key exchange")]
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
