//! The `[full_node]` table.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::{ConfigError, ConfigFile, normalize_address};
use crate::units::TimeSpan;
use crate::{Credentials, FullNode, Password};

const MISSING_TABLE_CAUSE: &str = r#"it needs the full node's RPC interface; add at the end of the config:

[full_node]
rpc_address = "127.0.0.1:8332"
cookie_file = "/var/lib/bitcoind/.cookie"   # or rpc_user and rpc_password"#;

/// The RPC interface of a sidecar's full node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FullNodeTable {
    /// `host:port`. Required.
    pub rpc_address: String,
    /// The cookie that the full node writes into its data directory.
    #[serde(serialize_with = "super::file::serialize_optional_path")]
    pub cookie_file: Option<PathBuf>,
    /// With `rpc_password`, replaces `cookie_file`.
    pub rpc_user: Option<String>,
    /// The password of `rpc_user`.
    pub rpc_password: Option<Password>,
    /// See [`FullNode::flush_interval`].
    pub flush_interval: Option<TimeSpan>,
    /// See [`FullNode::rpc_listen_address`].
    pub rpc_listen_address: Option<SocketAddr>,
    /// See [`FullNode::wallet_broadcast`].
    pub wallet_broadcast: Option<bool>,
}

impl ConfigFile {
    /// Returns the full node of a sidecar. No error quotes a value, since any may hold a password.
    pub(super) fn resolve_full_node(&self) -> Result<Option<FullNode>, ConfigError> {
        let refuse = |key, cause: &str| Err(ConfigError::invalid_value(key, cause));
        if let (true, Some(_), Some(address)) =
            (self.sidecar, &self.executor_socket, self.listen_address)
        {
            let cause = format!(
                "a sidecar's executor is its full node; move executor_socket to a second node, \
                 with its own data_directory and api_address, and add \"{address}\" to its peers"
            );
            return refuse("executor_socket", &cause);
        }
        let table = match (self.sidecar, self.full_node.clone()) {
            (false, None) => return Ok(None),
            (false, Some(_)) => {
                return refuse("full_node", "it applies only to a sidecar; set sidecar = true");
            }
            (true, None) => return refuse("sidecar", MISSING_TABLE_CAUSE),
            (true, Some(table)) => table,
        };
        if self.execution_rate.is_some() {
            return refuse("sidecar", "the full node is the executor; remove execution_rate");
        }
        let Ok(rpc_address) = normalize_address(&table.rpc_address) else {
            let cause =
                r#"expected host:port, such as "127.0.0.1:8332", without a scheme or a user"#;
            return refuse("full_node.rpc_address", cause);
        };
        let credentials = match (table.cookie_file, table.rpc_user, table.rpc_password) {
            (Some(path), None, None) => Credentials::CookieFile(path),
            (None, Some(user), Some(password)) => Credentials::Password { user, password },
            _ => {
                return refuse("full_node", "set either cookie_file, or rpc_user and rpc_password");
            }
        };
        let flush_interval =
            table.flush_interval.map_or(FullNode::DEFAULT_FLUSH_INTERVAL, |it| it.0);
        let rpc_listen_address = table.rpc_listen_address;
        if let (Some(own), Ok(other)) = (rpc_listen_address, rpc_address.parse::<SocketAddr>())
            && own.port() == other.port()
            && (own.ip() == other.ip() || (own.ip().is_unspecified() && other.ip().is_loopback()))
        {
            let cause = "it is the full node's own rpc_address; choose another port for wallets";
            return refuse("full_node.rpc_listen_address", cause);
        }
        Ok(Some(FullNode {
            rpc_address,
            credentials,
            flush_interval,
            rpc_listen_address,
            wallet_broadcast: table.wallet_broadcast,
        }))
    }
}
