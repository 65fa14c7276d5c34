//! The command line and the RPC interface of an unmodified `litecoind`, on regtest and loopback.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chainsync::config::FullNodeTable;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// Every process gets these. They keep it from resolving, discovering or dialing any address that
/// it was not given, and turn off MWEB and the slow consistency checks that regtest defaults to.
const COMMON_OPTIONS: &str = "-regtest -dnsseed=0 -dns=0 -listenonion=0 -discover=0 -upnp=0 \
    -vbparams=mweb:-2:0 -checkblockindex=0 -checkmempool=0 -nodebuglogfile \
    -rpcallowip=127.0.0.0/8";
const RPC_TIMEOUT: Duration = Duration::from_secs(120);

/// One `litecoind` installation. The caller owns the process.
#[derive(Clone, Debug)]
pub struct Litecoind {
    data_directory: PathBuf,
    rpc_address: SocketAddr,
    agent: ureq::Agent,
}

#[derive(Deserialize)]
struct RpcReply {
    result: Value,
    error: Value,
}

impl Litecoind {
    /// `data_directory` must exist, and `rpc_address` must be a free loopback address.
    pub fn new(data_directory: PathBuf, rpc_address: SocketAddr) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(RPC_TIMEOUT));
        Self { data_directory, rpc_address, agent: config.build().into() }
    }

    /// Returns a client of the same installation. Unlike a clone, it shares no connection pool.
    pub fn with_own_connection(&self) -> Self {
        Self::new(self.data_directory.clone(), self.rpc_address)
    }

    fn get_cookie_path(&self) -> PathBuf {
        self.data_directory.join("regtest/.cookie")
    }

    /// Returns the `[full_node]` table of this installation's sidecar.
    pub fn build_full_node_table(&self) -> FullNodeTable {
        FullNodeTable {
            rpc_address: self.rpc_address.to_string(),
            cookie_file: Some(self.get_cookie_path()),
            ..FullNodeTable::default()
        }
    }

    /// Returns the command of a process that dials only `peers`, and logs to standard output.
    pub fn build_command(
        &self,
        peers: &[SocketAddr],
        listen_address: Option<SocketAddr>,
    ) -> Command {
        let mut command = Command::new("litecoind");
        // Debian's wrapper script creates `~/.litecoin`, and fails if another one does so at once.
        command.env("HOME", &self.data_directory);
        command.args(COMMON_OPTIONS.split_whitespace());
        command.arg(format!("-datadir={}", self.data_directory.display()));
        command.arg(format!("-rpcbind={}", self.rpc_address));
        match listen_address {
            Some(address) => command.args(["-listen=1", &format!("-bind={address}")]),
            None => command.arg("-listen=0"),
        };
        command.args(peers.iter().map(|peer| format!("-connect={peer}")));
        command.args(peers.is_empty().then_some("-connect=0"));
        command
    }

    /// Calls the RPC `method` with the JSON array `parameters`.
    pub fn call_rpc<T: DeserializeOwned>(&self, method: &str, parameters: Value) -> Result<T> {
        let call = || {
            let cookie = std::fs::read_to_string(self.get_cookie_path())?;
            let url = format!("http://{cookie}@{}/", self.rpc_address);
            let request = json!({ "method": method, "params": parameters });
            let reply: RpcReply =
                self.agent.post(url).send_json(request)?.body_mut().read_json()?;
            ensure!(reply.error.is_null(), "{}", reply.error);
            Ok(serde_json::from_value(reply.result)?)
        };
        call().with_context(|| format!("litecoind RPC {method} failed"))
    }

    /// Returns the height of the last block that the process has validated and connected.
    pub fn fetch_height(&self) -> Result<u64> {
        self.call_rpc("getblockcount", json!([]))
    }

    /// Returns the hash of the connected block at `height`, in hex.
    pub fn fetch_hash(&self, height: u64) -> Result<String> {
        self.call_rpc("getblockhash", json!([height]))
    }
}
