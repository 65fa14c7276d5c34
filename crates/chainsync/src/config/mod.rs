//! The node's config file. `docs/reference/configuration.md` lists the keys.

mod anchor;
mod api_access;
mod chain;
mod environment;
mod executor_tls;
mod file;
mod full_node;
mod host_check;
mod key_file;
mod keys;
mod mirrors;
mod new_file;
#[cfg(feature = "presets")]
mod presets;
mod secret_file;
mod settings;
mod sites;

pub use anchor::{AnchorDocument, AnchorTable, Checkpoint};
pub use api_access::{ApiTlsTable, create_token_file, read_token_file};
pub use chain::{ChainCatalog, ChainDefinition};
pub use executor_tls::ExecutorTlsTable;
pub use file::{BootstrapMode, ConfigFile, DEFAULT_API_ADDRESS, LogFormat, PolicyTable};
pub use full_node::FullNodeTable;
pub use key_file::{create_fleet_key_file, create_key_file, read_fleet_key_file, read_key_file};
pub use mirrors::has_password;
pub(crate) use new_file::create_complete_file;
#[cfg(feature = "cli")]
pub(crate) use new_file::replace_complete_file;
pub(crate) use secret_file::contains_secret;
pub use settings::{Settings, normalize_address, normalize_peer};
pub use sites::SitesTable;

pub use crate::AnchorError;
use crate::NodeError;
use crate::toml_file::TomlFileError;

/// Why a config is unusable. Each message names the key and the fix.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum ConfigError {
    #[error(transparent)]
    File(#[from] TomlFileError),
    #[error("environment variable {name} is invalid: {cause}")]
    Environment { name: String, cause: String },
    #[error("{key} is missing; add a line such as {key} = {example:?} above the first [table]")]
    MissingKey { key: &'static str, example: &'static str },
    #[error("{key} is invalid: {cause}")]
    InvalidValue { key: &'static str, cause: String },
    #[error(
        "{name} has a secret key; signing_key_file, fleet_key_file and the token files take the path of its file, \
         and anchor.signers takes public keys"
    )]
    Secret { name: String },
    #[error(transparent)]
    Anchor(#[from] AnchorError),
    #[error(transparent)]
    Node(#[from] NodeError),
}

impl ConfigError {
    fn invalid_value(key: &'static str, cause: impl ToString) -> Self {
        Self::InvalidValue { key, cause: cause.to_string() }
    }
}
