//! A Bitcoin-family full node as the executor. See `docs/reference/full-node.md` and
//! `journal/sidecar.md`.
//!
//! The full node downloads blocks from the sidecar listener at its own pace. Its RPC interface
//! tells which of them it has connected, flushed or rejected.

mod capture;
mod dialed_peers;
#[cfg(feature = "full-node")]
mod executor;
#[cfg(feature = "full-node")]
mod fork;
#[cfg(feature = "full-node")]
mod listing;
#[cfg(feature = "full-node")]
mod mempool;
#[cfg(feature = "full-node")]
mod payments;
#[cfg(feature = "full-node")]
mod prober;
#[cfg(feature = "full-node")]
mod reply;
#[cfg(feature = "full-node")]
mod retention;
#[cfg(feature = "full-node")]
mod rpc;
#[cfg(feature = "full-node")]
mod silence;
mod status;
#[cfg(feature = "full-node")]
mod transport;
#[cfg(feature = "full-node")]
mod witness;

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

#[cfg(feature = "full-node")]
pub(crate) use executor::FullNodeExecutor;
#[cfg(feature = "full-node")]
pub(crate) use mempool::MempoolPoller;
#[cfg(feature = "full-node")]
pub(crate) use payments::PaymentService;
use serde::{Deserialize, Deserializer, Serialize, de};
pub(crate) use status::FullNodeMonitor;
pub use status::{FullNodeState, FullNodeStatus, Rejection, TransactionStatus};

/// How to reach a full node's RPC interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FullNode {
    /// `host:port`.
    pub rpc_address: String,
    /// Sent with every call.
    pub credentials: Credentials,
    /// How long the full node may connect blocks without a flush. After a crash it repeats about
    /// that much work, and nothing is committed meanwhile.
    pub flush_interval: Duration,
    /// Where the sidecar serves that interface to wallets. It answers a payment only once that is
    /// in its write-ahead log.
    pub rpc_listen_address: Option<SocketAddr>,
    /// The full node's option `walletbroadcast`, which no call tells. With `false`, the sidecar
    /// neither logs nor sends a payment of that wallet which the mempool lacks. With `None`, it
    /// answers such a payment with an error until it has seen the running full node submit another.
    pub wallet_broadcast: Option<bool>,
}

impl FullNode {
    /// Leaves time for a restart and two flushes within the 30 s between commits. A longer one
    /// makes a sync faster; see `journal/bugs/427-replay-after-crash.md`.
    pub const DEFAULT_FLUSH_INTERVAL: Duration = Duration::from_secs(5);
}

/// The authentication of RPC calls.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credentials {
    /// The path of the file that the full node writes at each start. It is read for every call.
    CookieFile(PathBuf),
    /// An account from the full node's `rpcauth`, or its `rpcuser` and `rpcpassword`.
    Password {
        /// The account's name.
        user: String,
        /// Its password.
        password: Password,
    },
}

/// Text that neither `Debug` nor a deserialization error shows.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Password(String);

impl From<String> for Password {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

impl<'de> Deserialize<'de> for Password {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer);
        text.map(Self).map_err(|_| de::Error::custom("a password must be a string in quotes"))
    }
}
