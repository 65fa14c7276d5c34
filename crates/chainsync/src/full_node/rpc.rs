//! The RPC calls that the sidecar makes. Bitcoin Core has had all of them since version 0.21.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use bitcoin::{OutPoint, Txid};
use chainsync_core::Work;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::dialed_peers::Connectivity;
use super::reply::{HexBytes, MARKED_INVALID_REASON, RpcError, RpcId, Verdict, parse_reply};
use super::transport::{MAX_REPLY_LENGTH, Parameters, Transport};
use super::witness::{parse_if_stripped, restore_witnesses};
use super::{Credentials, FullNode, FullNodeMonitor};

/// Most bytes of a request or a reply with several transactions. JSON takes a few copies of it.
pub(super) const MAX_BATCH_LENGTH: usize = 1 << 20;
/// An id in hex, with its quotes and its comma.
const LISTED_ID_LENGTH: u64 = 67;
/// A full node in initial sync ignores transactions, and sends a fee filter of at least this many
/// coins per 1,000 virtual bytes.
const CLOSED_FEE_RATE: f64 = 0.09;
const BASE_UNITS_PER_COIN: f64 = 1e8;
/// The largest amount that a Bitcoin node parses, in coins.
const MAX_BURN_AMOUNT: u32 = 21_000_000;
/// The lowest `maxfeerate`, in coins per 1,000 virtual bytes. Zero would mean no limit.
const MIN_FEE_LIMIT: &str = "0.00000001";

const RPC_MISC_ERROR: i64 = -1;
pub(super) const RPC_INVALID_ADDRESS_OR_KEY: i64 = -5;
const RPC_INVALID_PARAMETER: i64 = -8;
const RPC_VERIFY_ERROR: i64 = -25;
pub(super) const RPC_VERIFY_ALREADY_IN_CHAIN: i64 = -27;
const RPC_METHOD_NOT_FOUND: i64 = -32601;

/// The last block that the full node has connected.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Tip {
    #[serde(rename = "blocks")]
    pub(super) height: u64,
    #[serde(rename = "bestblockhash")]
    pub(super) hash: String,
    /// Whether the tip is old or lacks `minimumchainwork`, or the full node is importing blocks.
    #[serde(rename = "initialblockdownload", default)]
    pub(super) is_initial_sync: bool,
    /// In hex.
    #[serde(default)]
    chainwork: String,
}

impl Tip {
    pub(super) fn parse_work(&self) -> Work {
        Work::from_str_radix(&self.chainwork, 16).unwrap_or_default()
    }
}

/// The last header of one of the full node's branches.
#[derive(Debug, Deserialize)]
pub(super) struct BranchTip {
    pub(super) height: u64,
    pub(super) hash: String,
    /// The number of its blocks that the connected chain lacks.
    #[serde(default)]
    branchlen: u64,
}

#[derive(Debug, Deserialize)]
struct BlockInfo {
    previousblockhash: String,
    tx: Vec<RpcId>,
}

/// One topic that the full node publishes over ZMQ.
#[derive(Debug, Deserialize)]
struct Publisher {
    #[serde(rename = "type")]
    topic: String,
    address: String,
}

#[derive(Debug, Deserialize)]
struct LogInfo {
    /// In the data directory, unless `debuglogfile` moves it.
    logpath: PathBuf,
}

#[derive(Debug, Deserialize)]
struct OutputInfo {
    bestblock: String,
}

#[derive(Debug, Deserialize)]
struct HeaderInfo {
    previousblockhash: String,
}

#[derive(Debug, Deserialize)]
pub(super) struct MempoolInfo {
    pub(super) size: usize,
    /// The full node loads its mempool right after it has imported the blocks on its own disk.
    #[serde(rename = "loaded")]
    pub(super) is_loaded: bool,
}

#[derive(Debug, Deserialize)]
pub(super) struct MempoolEntry {
    vsize: f64,
    /// The Unix time of its acceptance, which `mempool.dat` preserves.
    pub(super) time: u64,
    fees: Fees,
    /// The hash of its bytes, with the witness.
    pub(super) wtxid: String,
    /// The ids of its parents in the mempool.
    #[serde(default)]
    pub(super) depends: Vec<String>,
}

impl MempoolEntry {
    /// Returns the fee in base units per 1,000 virtual bytes.
    pub(super) fn compute_fee_rate(&self) -> u64 {
        ((self.fees.base * BASE_UNITS_PER_COIN).round() * 1000.0 / self.vsize) as u64
    }
}

/// A tip, and for each requested id its entry in the mempool.
type Entries = (Tip, Vec<Option<MempoolEntry>>);

/// In coins.
#[derive(Debug, Deserialize)]
struct Fees {
    base: f64,
}

/// One connection of the full node.
#[derive(Debug, Deserialize)]
pub(super) struct PeerInfo {
    #[serde(default)]
    pub(super) id: u64,
    #[serde(default)]
    pub(super) bytesrecv: u64,
    /// The Unix times of its last messages, by the full node's clock.
    #[serde(default)]
    lastsend: u64,
    #[serde(default)]
    lastrecv: u64,
    /// Seconds since the unanswered ping, if there is one.
    pub(super) pingwait: Option<f64>,
    bytesrecv_per_msg: HashMap<String, u64>,
    inbound: bool,
    /// 0 during the handshake.
    version: i64,
    subver: String,
    #[serde(default)]
    relaytxes: bool,
    #[serde(default)]
    minfeefilter: f64,
    /// Heights of the blocks that it was asked for.
    #[serde(default)]
    inflight: Vec<u64>,
}

impl PeerInfo {
    pub(super) fn has_sent_block(&self) -> bool {
        self.bytesrecv_per_msg.get("block").is_some_and(|bytes| *bytes > 0)
    }

    pub(super) fn has_block_requests(&self) -> bool {
        !self.inflight.is_empty()
    }

    /// Whether it is a sidecar from which the full node awaits the block at `height`.
    pub(super) fn has_request_for(&self, height: u64) -> bool {
        self.is_sidecar() && self.inflight.contains(&height)
    }

    /// Returns the full node's handshake nonce, which a sidecar repeats in its user agent.
    pub(super) fn parse_nonce(&self) -> Option<u64> {
        self.parse_tag().filter(|_| !self.inbound)
    }

    /// Returns the number in a sidecar's user agent.
    fn parse_tag(&self) -> Option<u64> {
        let comment = self.subver.split(['(', ')']).nth(1).filter(|_| self.is_sidecar());
        u64::from_str_radix(comment?, 16).ok()
    }

    /// Whether it is outbound, and its handshake is incomplete.
    pub(super) fn is_dialing(&self) -> bool {
        !self.inbound && !self.bytesrecv_per_msg.contains_key("verack")
    }

    fn is_sidecar(&self) -> bool {
        self.subver.starts_with("/chainsync:")
    }

    /// Whether it is a node of the network. An inbound peer may be a local wallet or indexer.
    pub(super) fn is_ordinary(&self) -> bool {
        !self.inbound && self.version > 0 && !self.is_sidecar()
    }

    pub(super) fn takes_transactions(&self) -> bool {
        self.is_ordinary() && self.relaytxes && self.minfeefilter < CLOSED_FEE_RATE
    }
}

/// Identifies the full node's connections to sidecars.
pub(super) fn list_nonces(peers: &[PeerInfo]) -> Vec<u64> {
    peers.iter().filter_map(PeerInfo::parse_nonce).collect()
}

#[derive(Debug)]
pub(super) struct RpcClient(Transport);

impl RpcClient {
    pub(super) fn new(full_node: FullNode) -> Self {
        Self(Transport::new(full_node))
    }

    /// Makes `monitor` record the start of each call.
    pub(super) fn with_monitor(mut self, monitor: Arc<FullNodeMonitor>) -> Self {
        self.0.monitor = Some(monitor);
        self
    }

    /// Closes the connection after each call.
    pub(super) fn without_keep_alive(mut self) -> Self {
        self.0.is_keep_alive = false;
        self
    }

    pub(super) fn address(&self) -> &str {
        self.0.address()
    }

    pub(super) fn fetch_tip(&self) -> Result<Tip, RpcError> {
        self.call_method("getblockchaininfo", json!([]))
    }

    /// Returns the hash of the connected block at `height`, or `None` above the tip.
    pub(super) fn fetch_hash(&self, height: u64) -> Result<Option<String>, RpcError> {
        allow_invalid_parameter(self.call_method("getblockhash", json!([height])))
    }

    pub(super) fn fetch_peers(&self) -> Result<Vec<PeerInfo>, RpcError> {
        self.call_method("getpeerinfo", json!([]))
    }

    /// Returns a time of the full node's clock that is not before it last received or announced a block,
    /// unless that connection has closed.
    pub(super) fn fetch_past_unix_seconds(&self) -> Result<u64, RpcError> {
        Ok(self.fetch_peers()?.iter().map(|it| it.lastsend.max(it.lastrecv)).max().unwrap_or(0))
    }

    /// Fetches the peers, and tells `monitor` which of them sidecars have dialed.
    pub(super) fn fetch_and_record_peers(
        &self,
        monitor: &FullNodeMonitor,
    ) -> Result<Vec<PeerInfo>, RpcError> {
        let (requested_at, peers) = (Instant::now(), self.fetch_peers()?);
        let connectivity = Connectivity {
            has_blocks: peers.iter().any(PeerInfo::is_ordinary),
            has_transactions: peers.iter().any(PeerInfo::takes_transactions),
        };
        let inbound_peers = peers.iter().filter(|peer| peer.inbound);
        let tags = Vec::from_iter(inbound_peers.filter_map(PeerInfo::parse_tag));
        monitor.dialed_peers.lock().record_listing(requested_at, &tags, connectivity);
        Ok(peers)
    }

    pub(super) fn ping_peers(&self) -> Result<(), RpcError> {
        self.call_method("ping", json!([]))
    }

    pub(super) fn disconnect_peer(&self, peer_id: u64) -> Result<(), RpcError> {
        self.call_method("disconnectnode", json!(["", peer_id]))
    }

    pub(super) fn fetch_mempool_info(&self) -> Result<MempoolInfo, RpcError> {
        self.call_method("getmempoolinfo", json!([]))
    }

    /// Whether the full node, whose tip is `tip`, is still connecting the blocks on its own disk.
    pub(super) fn is_importing(&self, tip: &Tip) -> Result<bool, RpcError> {
        Ok(tip.is_initial_sync && !self.fetch_mempool_info()?.is_loaded)
    }

    /// Returns the ids in the mempool, parents first. Fails if there are more than `max_count`.
    pub(super) fn fetch_mempool(&self, max_count: usize) -> Result<Vec<Txid>, RpcError> {
        let ids: Vec<RpcId> = self.0.call_method(
            "getrawmempool",
            Parameters::Json(json!([])),
            max_count as u64 * LISTED_ID_LENGTH,
        )?;
        Ok(ids.into_iter().map(Txid::from).collect())
    }

    /// Returns `None` if the transaction has left the mempool.
    pub(super) fn fetch_transaction(&self, id: &str) -> Result<Option<Vec<u8>>, RpcError> {
        let result = self.call_method("getrawtransaction", json!([id]));
        let Some(HexBytes(bytes)) = allow_unknown_id(result)? else { return Ok(None) };
        self.complete_transaction(bytes, None)
    }

    /// Adds the witnesses that `bytes` may lack. Returns `None` if the transaction has left the mempool.
    fn complete_transaction(
        &self,
        bytes: Vec<u8>,
        block_hash: Option<&str>,
    ) -> Result<Option<Vec<u8>>, RpcError> {
        let Some(transaction) = parse_if_stripped(&bytes) else { return Ok(Some(bytes)) };
        let (method, id) = ("getrawtransaction", transaction.compute_txid().to_string());
        let result = allow_unknown_id(self.call_method(method, json!([id, 1, block_hash])))?;
        let cause = format!("{id} lacks its witnesses; remove the setting rpcserialversion");
        let error = RpcError::Malformed { method, status: 200, cause };
        result.map(|verbose| restore_witnesses(transaction, verbose).ok_or(error)).transpose()
    }

    /// Returns `None` if the transaction has left the mempool.
    pub(super) fn fetch_mempool_entry(&self, id: &str) -> Result<Option<MempoolEntry>, RpcError> {
        allow_unknown_id(self.call_method("getmempoolentry", json!([id])))
    }

    /// Returns a tip, and the mempool's entry for each of `ids` at that tip. Returns `None` if the
    /// tip has changed meanwhile.
    ///
    /// Equal tips do not exclude a block that was connected and rolled back in between. So the entries
    /// are read twice, and each has the parents of both reads.
    pub(super) fn fetch_entries_at_tip(&self, ids: &[Txid]) -> Result<Option<Entries>, RpcError> {
        const METHOD: &str = "getmempoolentry";
        let tip_call = ("getblockchaininfo", json!([]));
        let mut calls = vec![tip_call.clone()];
        for _ in 0..2 {
            calls.extend(ids.iter().map(|id| (METHOD, json!([id.to_string()]))));
            calls.push(tip_call.clone());
        }
        let (status, replies) = self.0.send_batch(METHOD, &calls, MAX_REPLY_LENGTH)?;
        let (stride, mut entries) = (ids.len() + 1, Vec::new());
        let parse_tip = |index: usize| parse_reply::<Tip>(tip_call.0, status, &replies[index]);
        let parse_entry = |index: usize| {
            allow_unknown_id(parse_reply::<MempoolEntry>(METHOD, status, &replies[index]))
        };
        for index in 1..stride {
            entries.push(match (parse_entry(index)?, parse_entry(stride + index)?) {
                (Some(first), Some(mut second)) => {
                    second.depends.extend(first.depends);
                    Some(second)
                }
                (None, Some(_)) => return Ok(None),
                (_, None) => None,
            });
        }
        let tip = parse_tip(0)?;
        let is_stable =
            tip.hash == parse_tip(stride)?.hash && tip.hash == parse_tip(2 * stride)?.hash;
        Ok(is_stable.then_some((tip, entries)))
    }

    /// Whether the chain that ends at `tip_hash` has each of `outputs` unspent. Returns `None` if the
    /// full node's `rpcwhitelist` forbids the call.
    pub(super) fn has_outputs_at_tip(
        &self,
        outputs: &[OutPoint],
        tip_hash: &str,
    ) -> Result<Option<bool>, RpcError> {
        let parameters = outputs.iter().map(|it| json!([it.txid.to_string(), it.vout, false]));
        let results =
            match self.0.call_batch("gettxout", Vec::from_iter(parameters), MAX_REPLY_LENGTH) {
                Err(RpcError::Forbidden { .. }) => return Ok(None),
                results => results?.into_iter().collect::<Result<Vec<Option<OutputInfo>>, _>>()?,
            };
        Ok(Some(results.iter().all(|it| it.as_ref().is_some_and(|it| it.bestblock == tip_hash))))
    }

    /// Returns the hash of a block's parent, and the ids in the block, except that of its coinbase.
    pub(super) fn fetch_payment_ids(
        &self,
        block_hash: &str,
    ) -> Result<(String, Vec<Txid>), RpcError> {
        let block: BlockInfo = self.call_method("getblock", json!([block_hash]))?;
        Ok((block.previousblockhash, block.tx.into_iter().skip(1).map(Txid::from).collect()))
    }

    /// Returns `None` if the full node has pruned the block.
    pub(super) fn fetch_block(&self, block_hash: &str) -> Result<Option<Vec<u8>>, RpcError> {
        match self.call_method("getblock", json!([block_hash, 0])) {
            Err(RpcError::Refused { code: RPC_MISC_ERROR, .. }) => Ok(None),
            result => result.map(|HexBytes(bytes)| Some(bytes)),
        }
    }

    /// Returns those of `ids` that the block `block_hash` has, or else the mempool. Several that
    /// exceed [`MAX_BATCH_LENGTH`] give [`RpcError::Unreachable`].
    pub(super) fn fetch_transactions(
        &self,
        ids: &[Txid],
        block_hash: Option<&str>,
    ) -> Result<Vec<(Txid, Vec<u8>)>, RpcError> {
        // A verbose reply is over ten times as long, and the full node needs seconds to build it.
        let parameters =
            Vec::from_iter(ids.iter().map(|id| json!([id.to_string(), 0, block_hash])));
        let max_length = if ids.len() > 1 { MAX_BATCH_LENGTH as u64 } else { MAX_REPLY_LENGTH };
        let results = self.0.call_batch("getrawtransaction", parameters, max_length)?;
        let mut transactions = Vec::new();
        for (id, result) in ids.iter().zip(results) {
            if let Ok(HexBytes(bytes)) = result {
                let bytes = self.complete_transaction(bytes, block_hash)?;
                transactions.extend(bytes.map(|bytes| (*id, bytes)));
            }
        }
        Ok(transactions)
    }

    /// Whether `sendrawtransaction` has `maxburnamount`, as since version 25. An older full node
    /// answers a third parameter with its usage, and a newer one fails to decode the transaction.
    pub(super) fn has_burn_limit(&self) -> Result<bool, RpcError> {
        match self.call_method::<Value>("sendrawtransaction", json!(["", 0, MAX_BURN_AMOUNT])) {
            Err(RpcError::Refused { code, .. }) => Ok(code != RPC_MISC_ERROR),
            result => result.and(Ok(true)),
        }
    }

    /// Submits each of `transactions`, whatever it pays or burns: the full node has accepted it before.
    pub(super) fn submit_transactions<'a>(
        &self,
        transactions: impl Iterator<Item = &'a [u8]>,
        has_burn_limit: bool,
    ) -> Result<Vec<Result<RpcId, RpcError>>, RpcError> {
        self.send_transactions(transactions, json!(0), has_burn_limit)
    }

    /// Submits the parents and their child in `transactions` together. Returns whether the mempool has
    /// accepted all, or `None` if the full node lacks or forbids the method.
    pub(super) fn submit_package<'a>(
        &self,
        transactions: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Option<bool>, RpcError> {
        let parameters = json!([Vec::from_iter(transactions.map(hex::encode))]);
        match self.call_method::<Value>("submitpackage", parameters) {
            Ok(result) => Ok(Some(result["package_msg"] == "success")),
            Err(
                RpcError::Refused { code: RPC_METHOD_NOT_FOUND, .. } | RpcError::Forbidden { .. },
            ) => Ok(None),
            Err(RpcError::Refused { .. }) => Ok(Some(false)),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the connected chain has an unspent output of `transaction`, which the mempool
    /// must lack. The full node checks that first, and then refuses the fee.
    pub(super) fn has_unspent_output(
        &self,
        transaction: &[u8],
        has_burn_limit: bool,
    ) -> Result<bool, RpcError> {
        let transactions = std::iter::once(transaction);
        let results = self.send_transactions(transactions, json!(MIN_FEE_LIMIT), has_burn_limit)?;
        Ok(matches!(
            results[..],
            [Err(RpcError::Refused { code: RPC_VERIFY_ALREADY_IN_CHAIN, .. })]
        ))
    }

    fn send_transactions<'a>(
        &self,
        transactions: impl Iterator<Item = &'a [u8]>,
        max_fee_rate: serde_json::Value,
        has_burn_limit: bool,
    ) -> Result<Vec<Result<RpcId, RpcError>>, RpcError> {
        let build_parameters = |bytes| match has_burn_limit {
            true => json!([hex::encode(bytes), max_fee_rate, MAX_BURN_AMOUNT]),
            false => json!([hex::encode(bytes), max_fee_rate]),
        };
        let parameters = Vec::from_iter(transactions.map(build_parameters));
        self.0.call_batch("sendrawtransaction", parameters, MAX_REPLY_LENGTH)
    }

    /// Returns the ZMQ address at which the full node publishes both `rawtx` and `sequence`.
    /// ZMQ is optional, so its build or its `rpcwhitelist` may lack the method.
    pub(super) fn fetch_publisher_address(&self) -> Result<Option<String>, RpcError> {
        let publishers: Vec<Publisher> = match self.call_method("getzmqnotifications", json!([])) {
            Err(
                RpcError::Refused { code: RPC_METHOD_NOT_FOUND, .. } | RpcError::Forbidden { .. },
            ) => Vec::new(),
            result => result?,
        };
        let iter_addresses = |topic: &'static str| {
            publishers.iter().filter(move |it| it.topic == topic).map(|it| &it.address)
        };
        let address = iter_addresses("pubrawtx")
            .find(|address| iter_addresses("pubsequence").any(|other| other == *address));
        let host = self.address().rsplit_once(':').unwrap_or_default().0;
        Ok(address.map(|address| match address.rsplit_once(':') {
            Some(("tcp://*" | "tcp://0.0.0.0" | "tcp://[::]", port)) => {
                format!("tcp://{host}:{port}")
            }
            _ => address.clone(),
        }))
    }

    pub(super) fn fetch_branch_tips(&self) -> Result<Vec<BranchTip>, RpcError> {
        self.call_method("getchaintips", json!([]))
    }

    /// Returns the hashes of the blocks outside the connected chain, on the branches that end within
    /// `max_distance` of its tip, down to that depth.
    pub(super) fn list_stale_blocks(&self, max_distance: u64) -> Result<Vec<String>, RpcError> {
        let (tip_height, mut hashes) = (self.fetch_tip()?.height, Vec::new());
        let min_height = tip_height.saturating_sub(max_distance);
        for BranchTip { height, mut hash, branchlen } in self.fetch_branch_tips()? {
            let count = branchlen.min(height.saturating_sub(min_height));
            for _ in (0..count).take_while(|_| height <= tip_height + max_distance) {
                let parent_hash = self.fetch_parent_hash(&hash)?;
                hashes.push(std::mem::replace(&mut hash, parent_hash));
            }
        }
        Ok(hashes)
    }

    /// Returns the seconds since the start of the full node, unless its `rpcwhitelist` forbids that.
    pub(super) fn fetch_uptime(&self) -> Result<Option<i64>, RpcError> {
        match self.call_method("uptime", json!([])) {
            Err(RpcError::Forbidden { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Makes the full node rewrite its `mempool.dat`, unless it forbids that.
    pub(super) fn save_mempool(&self) -> Result<(), RpcError> {
        match self.call_method::<serde::de::IgnoredAny>("savemempool", json!([])) {
            Err(RpcError::Forbidden { .. }) => Ok(()),
            result => result.map(drop),
        }
    }

    /// `hash` is that of a known header above genesis.
    pub(super) fn fetch_parent_hash(&self, hash: &str) -> Result<String, RpcError> {
        let header: HeaderInfo = self.call_method("getblockheader", json!([hash]))?;
        Ok(header.previousblockhash)
    }

    /// Marks the block and its descendants invalid, durably, and disconnects them.
    pub(super) fn invalidate_block(&self, hash: &str) -> Result<(), RpcError> {
        self.call_method("invalidateblock", json!([hash]))
    }

    /// Clears the invalid marks of the block, its ancestors and its descendants.
    pub(super) fn reconsider_block(&self, hash: &str) -> Result<(), RpcError> {
        self.call_method("reconsiderblock", json!([hash]))
    }

    pub(super) fn submit_header(&self, header: &[u8]) -> Result<Verdict, RpcError> {
        match self.call_method("submitheader", json!([hex::encode(header)])) {
            Ok(()) => Ok(Verdict::NotRejected),
            Err(RpcError::Refused { code: RPC_VERIFY_ERROR, message, .. }) => {
                // A known header is an error only if it is marked invalid.
                let reason = if message == "duplicate" { MARKED_INVALID_REASON } else { &message };
                Ok(Verdict::from_reason(Some(reason)))
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn submit_block(&self, block: &[u8]) -> Result<Verdict, RpcError> {
        let reason: Option<String> =
            self.0.call_method("submitblock", Parameters::Hex(block), MAX_REPLY_LENGTH)?;
        Ok(Verdict::from_reason(reason.as_deref()))
    }

    /// Makes the full node write its state to disk, and returns a block that this state has.
    pub(super) fn flush_state(&self) -> Result<Tip, RpcError> {
        let tip = loop {
            let tip = self.fetch_tip()?;
            self.request_flush()?;
            if self.fetch_hash(tip.height)?.is_some_and(|hash| hash == tip.hash) {
                break tip;
            }
        };
        if let Credentials::CookieFile(path) = self.0.credentials() {
            sync_coin_databases(path);
        }
        Ok(tip)
    }

    /// Completes [`Self::flush_state`] for a full node whose cookie is not in its data directory.
    pub(super) fn sync_data_directory(&self) {
        match self.call_method("getrpcinfo", json!([])) {
            Ok(LogInfo { logpath }) => sync_coin_databases(&logpath),
            Err(error) => tracing::debug!(%error, "cannot find the full node's data directory"),
        }
    }

    /// No method only flushes. `gettxoutsetinfo` does so before it refuses these parameters, and
    /// then reads no coin: since version 22 a height with the default hash, and before that an
    /// unknown hash. Since version 22 it refuses the latter without a flush, so the order matters.
    fn request_flush(&self) -> Result<(), RpcError> {
        let call = |parameters| {
            allow_invalid_parameter(self.call_method::<Value>("gettxoutsetinfo", parameters))
        };
        match call(json!([null, 0])) {
            Err(RpcError::Refused { code: RPC_MISC_ERROR, .. }) => call(json!(["flush"])).map(drop),
            result => result.map(drop),
        }
    }

    fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, RpcError> {
        self.0.call_method(method, Parameters::Json(parameters), MAX_REPLY_LENGTH)
    }
}

/// Syncs those beside `path`. The second exists after `loadtxoutset`.
fn sync_coin_databases(path: &Path) {
    for directory in ["chainstate", "chainstate_snapshot"].map(|name| path.with_file_name(name)) {
        if let Err(error) = sync_logs(&directory)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::debug!(%error, "cannot sync the full node's coin database");
        }
    }
}

/// A full node does not sync the write-ahead logs of its coin database, which is in `directory`.
/// After a power cut it would connect again every block since the kernel last wrote them.
fn sync_logs(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            match fs::File::open(path) {
                // A synced table has replaced it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => file?.sync_all()?,
            }
        }
    }
    Ok(())
}

fn allow_unknown_id<T>(result: Result<T, RpcError>) -> Result<Option<T>, RpcError> {
    match result {
        Err(RpcError::Refused { code: RPC_INVALID_ADDRESS_OR_KEY, .. }) => Ok(None),
        result => result.map(Some),
    }
}

fn allow_invalid_parameter<T>(result: Result<T, RpcError>) -> Result<Option<T>, RpcError> {
    match result {
        Err(RpcError::Refused { code: RPC_INVALID_PARAMETER, .. }) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// Accepts the next call whose request contains `expected`. Answers each check before it with
    /// a running flush.
    fn accept_call(listener: &TcpListener, expected: &str) -> TcpStream {
        loop {
            let (stream, mut request) = (listener.accept().unwrap().0, Vec::new());
            BufReader::new(&stream).read_until(b'}', &mut request).unwrap();
            let request = String::from_utf8(request).unwrap();
            if request.contains(expected) {
                return stream;
            }
            assert!(request.contains("getrpcinfo"), "{request}");
            send_result(stream, json!({ "active_commands": [{ "method": "gettxoutsetinfo" }] }));
        }
    }

    fn send_result(mut stream: TcpStream, result: Value) {
        write!(
            stream,
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{}",
            json!({ "result": result })
        )
        .unwrap();
    }

    #[test]
    fn peer_in_initial_sync_takes_no_transactions() {
        let results = [0.0, 0.00001, 0.09170997, 21_000_000.0].map(|fee_rate| {
            let peer = json!({
                "bytesrecv_per_msg": {}, "inbound": false, "version": 70016, "subver": "/a/",
                "relaytxes": true, "minfeefilter": fee_rate,
            });
            serde_json::from_value::<PeerInfo>(peer).unwrap().takes_transactions()
        });
        assert_eq!(results, [true, true, false, false]);
    }

    fn create_client() -> (TcpListener, RpcClient) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = RpcClient::new(FullNode {
            rpc_address: listener.local_addr().unwrap().to_string(),
            credentials: Credentials::Password { user: "a".into(), password: String::new().into() },
            flush_interval: FullNode::DEFAULT_FLUSH_INTERVAL,
            wallet_broadcast: None,
            rpc_listen_address: None,
        });
        (listener, client)
    }

    fn send_tip(listener: &TcpListener, hash: &str) {
        let tip = json!({ "blocks": 7, "bestblockhash": hash });
        send_result(accept_call(listener, "getblockchaininfo"), tip);
    }

    fn send_error(mut call: TcpStream, code: i64) {
        let body = json!({ "error": { "code": code, "message": "" } });
        write!(call, "HTTP/1.1 500 Error\r\nConnection: close\r\n\r\n{body}").unwrap();
    }

    /// Answers a flush as Bitcoin Core does since version 22, and then names `hash` as block 7.
    fn finish_flush(listener: &TcpListener, call: TcpStream, hash: &str) {
        send_error(call, RPC_INVALID_PARAMETER);
        send_result(accept_call(listener, "getblockhash"), json!(hash));
    }

    #[test]
    fn replay_lifts_the_burn_limit_only_if_the_full_node_has_one() {
        for (code, expected) in [(-22, r#"["ab",0,21000000]"#), (RPC_MISC_ERROR, r#"["ab",0]"#)] {
            let (listener, client) = create_client();
            let calls = thread::spawn(move || {
                client.submit_transactions([&[0xab][..]].into_iter(), client.has_burn_limit()?)
            });
            send_error(accept_call(&listener, r#"["",0,21000000]"#), code);
            drop(accept_call(&listener, expected));
            calls.join().unwrap().ok();
        }
    }

    /// Returns whether a lookup finds a child's parent, which a block has during each of its reads
    /// that `is_mined` selects. Each such block is rolled back before the next call.
    fn find_parent_between_rollbacks(is_mined: [bool; 2]) -> bool {
        let (listener, client) = create_client();
        let lookup =
            thread::spawn(move || client.fetch_entries_at_tip(&[HexBytes([1; 32]).into()]));
        let (mut stream, mut request) = (listener.accept().unwrap().0, Vec::new());
        let mut reader = BufReader::new(&stream);
        while !request.ends_with(b"}]") {
            reader.read_until(b']', &mut request).unwrap();
        }
        let (request, mut is_mined) = (String::from_utf8(request).unwrap(), is_mined.into_iter());
        let calls: Vec<Value> =
            serde_json::from_str(request.split_once("\r\n\r\n").unwrap().1).unwrap();
        let replies = Value::from_iter(calls.iter().map(|call| match call["method"] == "getmempoolentry" {
            true => {
                let depends = Vec::from_iter((!is_mined.next().unwrap()).then_some("parent"));
                let fees = json!({ "base": 1 });
                json!({ "result": { "vsize": 1, "time": 1, "fees": fees, "wtxid": "", "depends": depends } })
            }
            false => json!({ "result": { "blocks": 7, "bestblockhash": "ab" } }),
        }));
        write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{replies}").unwrap();
        drop(stream);
        let (_, entries) = lookup.join().unwrap().unwrap().unwrap();
        entries[0].as_ref().unwrap().depends.contains(&"parent".into())
    }

    /// Bug 2104.
    #[test]
    fn block_that_is_rolled_back_within_a_lookup_hides_no_parent() {
        assert_eq!([[true, false], [false, true]].map(find_parent_between_rollbacks), [true; 2]);
    }

    /// A committed parent gives the same replies, which is all that a full node without `gettxout` in
    /// its `rpcwhitelist` tells.
    #[test]
    #[should_panic(expected = "bug 2104")]
    fn two_blocks_that_are_rolled_back_within_a_lookup_hide_no_parent() {
        assert!(
            find_parent_between_rollbacks([true; 2]),
            "bug 2104: the parent counts as committed"
        );
    }

    /// The caller divides it, because only that knows the deadline.
    #[test]
    fn batch_of_long_transactions_is_refused_after_one_request() {
        let (listener, client) = create_client();
        let server = thread::spawn(move || {
            let (mut stream, mut request) = (listener.accept().unwrap().0, Vec::new());
            let mut reader = BufReader::new(&stream);
            while !request.ends_with(b"}]") {
                reader.read_until(b']', &mut request).unwrap();
            }
            let reply = json!({ "result": "0".repeat(MAX_BATCH_LENGTH / 2) });
            write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n[{reply},{reply}]").ok();
            String::from_utf8(request).unwrap()
        });
        let result =
            client.fetch_transactions(&[0xaa, 0xbb].map(|byte| HexBytes([byte; 32]).into()), None);
        assert!(server.join().unwrap().contains(r#"bb",0,null]"#), "the call is verbose");
        assert!(matches!(result, Err(RpcError::Unreachable(cause)) if cause.contains("limit")));
    }

    #[test]
    fn calls_that_read_the_mempool_close_their_connections() {
        let (listener, client) = create_client();
        let calls = thread::spawn(move || {
            client.fetch_mempool(1).ok();
            client.fetch_transactions(&[HexBytes([0; 32]).into()], None).ok();
        });
        for _ in 0..2 {
            drop(accept_call(&listener, "connection: close"));
        }
        calls.join().unwrap();
    }

    #[test]
    fn flush_is_repeated_if_a_reorg_replaces_its_tip() {
        let (listener, client) = create_client();
        let flush = thread::spawn(move || client.flush_state());
        for hash in ["ab", "cd"] {
            send_tip(&listener, hash);
            finish_flush(&listener, accept_call(&listener, "[null,0]"), "cd");
        }
        assert_eq!(flush.join().unwrap().unwrap().hash, "cd");
    }

    #[test]
    fn older_call_of_another_client_does_not_hide_a_lost_flush() {
        let (listener, client) = create_client();
        let flush = thread::spawn(move || client.request_flush());
        let _unanswered = accept_call(&listener, "gettxoutsetinfo");
        let commands = json!([{ "method": "gettxoutsetinfo", "duration": 3_600_000_000u64 }]);
        for _ in 0..2 {
            send_result(
                accept_call(&listener, "getrpcinfo"),
                json!({ "active_commands": commands }),
            );
        }
        assert!(flush.join().unwrap().unwrap_err().is_transient());
    }

    /// No test can cut the power, and opening the log has no other purpose.
    #[test]
    fn flush_opens_the_log_of_the_coin_database_to_sync_it() {
        use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
        let directory = tempfile::tempdir().unwrap();
        let [cookie_path, log_path] =
            [".cookie", "chainstate/000003.log"].map(|name| directory.path().join(name));
        std::fs::create_dir(log_path.parent().unwrap()).unwrap();
        [&cookie_path, &log_path].iter().for_each(|path| std::fs::write(path, "a:b").unwrap());
        let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(&events, &log_path, WatchFlags::OPEN).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = RpcClient::new(FullNode {
            rpc_address: listener.local_addr().unwrap().to_string(),
            credentials: Credentials::CookieFile(cookie_path),
            flush_interval: FullNode::DEFAULT_FLUSH_INTERVAL,
            wallet_broadcast: None,
            rpc_listen_address: None,
        });
        let flush = thread::spawn(move || client.flush_state());
        send_tip(&listener, "ab");
        finish_flush(&listener, accept_call(&listener, "gettxoutsetinfo"), "ab");
        flush.join().unwrap().unwrap();
        assert!(std::fs::File::from(events).read(&mut [0; 256]).is_ok());
    }

    /// The process may be at its thread limit.
    #[test]
    fn flush_runs_on_the_thread_of_its_caller() {
        let (listener, client) = create_client();
        let flush = thread::Builder::new().name("flush".into()).spawn(move || client.flush_state());
        send_tip(&listener, "ab");
        let call = accept_call(&listener, "gettxoutsetinfo");
        // A thread without a name inherits that of its parent.
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("comm")));
        assert_eq!(names.filter(|name| matches!(name.trim(), "flush" | "rpc")).count(), 1);
        finish_flush(&listener, call, "ab");
        flush.unwrap().join().unwrap().unwrap();
    }

    #[test]
    fn lost_call_has_ended_with_its_connection_when_it_is_given_up() {
        let ((listener, client), block) =
            (create_client(), Vec::from_iter((0..=255).cycle().take(300_001)));
        let expected = format!(r#""params":["{}"]}}"#, hex::encode(&block));
        let call = thread::spawn(move || (client.submit_block(&block), client));
        let mut stream = accept_call(&listener, &expected);
        drop(listener);
        let (result, _client) = call.join().unwrap();
        assert!(result.unwrap_err().is_transient());
        stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        assert_eq!(stream.read(&mut [0]).ok(), Some(0));
    }

    #[test]
    fn long_flush_is_awaited() {
        let (listener, client) = create_client();
        let flush = thread::spawn(move || client.flush_state());
        send_tip(&listener, "ab");
        let call = accept_call(&listener, "gettxoutsetinfo");
        // This takes longer than a call that is not running would be awaited.
        for _ in 0..4 {
            let info = json!({ "active_commands": [{ "method": "gettxoutsetinfo" }] });
            send_result(accept_call(&listener, "getrpcinfo"), info);
        }
        finish_flush(&listener, call, "ab");
        assert_eq!(flush.join().unwrap().unwrap().height, 7);
    }
}
