//! The keys for an engine on another host.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::file::serialize_optional_path;
use super::{ConfigError, ConfigFile, normalize_address};
use crate::TlsEndpoint;

/// The `[executor_tls]` table. Every key is required; [`TlsEndpoint`] describes them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExecutorTlsTable {
    /// The node's certificate.
    #[serde(serialize_with = "serialize_optional_path")]
    pub certificate_file: Option<PathBuf>,
    /// The node's private key.
    #[serde(serialize_with = "serialize_optional_path")]
    pub key_file: Option<PathBuf>,
    /// The engine's certificate, or its issuer's.
    #[serde(serialize_with = "serialize_optional_path")]
    pub ca_file: Option<PathBuf>,
}

/// Returns what follows `tls://` in a value of `executor_socket`.
pub(super) fn strip_tls_scheme(value: &Path) -> Option<String> {
    value.to_str()?.trim().to_lowercase().strip_prefix("tls://").map(String::from)
}

impl ConfigFile {
    /// Returns the engine's endpoint if `executor_socket` is a `tls://` address.
    pub fn resolve_tls_endpoint(&self) -> Result<Option<TlsEndpoint>, ConfigError> {
        let table = self.executor_tls.clone().unwrap_or_default();
        let Some(address) = self.executor_socket.as_deref().and_then(strip_tls_scheme) else {
            let cause = "it applies only if executor_socket is tls://host:port; remove it";
            return match table == ExecutorTlsTable::default() {
                true => Ok(None),
                false => Err(ConfigError::invalid_value("executor_tls", cause)),
            };
        };
        let address = normalize_address(&address)
            .map_err(|cause| ConfigError::invalid_value("executor_socket", cause))?;
        let (Some(certificate_file), Some(key_file), Some(ca_file)) =
            (table.certificate_file, table.key_file, table.ca_file)
        else {
            let cause =
                "tls:// needs an [executor_tls] table with certificate_file, key_file and ca_file";
            return Err(ConfigError::invalid_value("executor_socket", cause));
        };
        Ok(Some(TlsEndpoint { address, certificate_file, key_file, ca_file }))
    }
}
