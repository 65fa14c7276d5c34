//! `GET /metrics`. Every value is taken from one snapshot, and no label holds peer input.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use chainsync_core::{BlockId, Bottleneck, PeerState, PeerStatus, SyncState};
use prometheus::{GaugeVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder};
use serde::Serialize;

use super::routes::ApiError;
use super::{Api, TrustDocument};
use crate::{FullNodeState, FullNodeStatus, NodeHandle, NodeStatus};

type Result<T, E = prometheus::Error> = std::result::Result<T, E>;

/// The intervals at whose last multiple every release has a sample.
const SAMPLE_INTERVALS: [u64; 2] = [100, 10_000];
/// A disk that hangs costs the samples, and not the whole scrape.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns intervals with the height of their sample. The last odd multiples of the powers of two
/// include the last two multiples of each, so nodes that are `d` blocks apart share a sample less
/// than `2 * d` blocks below the lower one.
fn list_sample_heights(committed_height: u64) -> impl Iterator<Item = (u64, u64)> {
    let multiples = SAMPLE_INTERVALS.map(|it| (it, committed_height - committed_height % it));
    let odd_multiples = (1..63).map_while(move |exponent| {
        let interval = 1 << exponent;
        Some((
            interval,
            committed_height - committed_height.checked_sub(interval)? % (2 * interval),
        ))
    });
    multiples.into_iter().chain(odd_multiples)
}

/// Returns committed blocks by their interval.
async fn read_samples(node: NodeHandle, committed: BlockId) -> Vec<(u64, BlockId)> {
    let task = node.run_reads(move |node| {
        let read_sample = |(interval, height)| Some((interval, node.read_header(height).ok()?.id));
        Vec::from_iter(list_sample_heights(committed.height).map(read_sample))
    });
    let samples = tokio::time::timeout(SAMPLE_TIMEOUT, task).await.ok().and_then(Result::ok);
    samples.into_iter().flatten().flatten().chain([(1, committed)]).collect()
}

pub(super) async fn get_metrics(State(api): State<Api>) -> Result<impl IntoResponse, ApiError> {
    let status = api.node.get_status();
    let samples = read_samples(api.node.clone(), status.sync.committed).await;
    let text = render_metrics(&api, status, &samples)
        .map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

fn render_metrics(api: &Api, status: NodeStatus, samples: &[(u64, BlockId)]) -> Result<String> {
    let metrics = Metrics(Registry::new_custom(Some("chainsync".into()), None)?);
    let chain = api.node.chain();
    metrics.add_samples(&chain.format_hash(&chain.hash_header(chain.genesis_header())), samples)?;
    metrics.add_states(&status)?;
    metrics.add_heights(&status)?;
    metrics.add_signers(&status)?;
    metrics.add_snapshots(&status)?;
    metrics.add_trust(&TrustDocument::new(&api.node, &api.node.get_anchor()))?;
    for histogram in api.delays.list_histograms() {
        metrics.0.register(Box::new(histogram))?;
    }
    metrics.add_sites(&status)?;
    metrics.add_levels(&status)?;
    metrics.add_counters(&status)?;
    status.full_node.iter().try_for_each(|full_node| metrics.add_full_node(full_node))?;
    metrics.add_peers(&api.node.get_peers())?;
    let tip_age = status.sync.tip_age_seconds as f64;
    metrics.add_gauge("tip_age_seconds", "Age of the selected chain's last header.", tip_age)?;
    let max_tip_age = status.sync.max_tip_age_seconds as f64;
    metrics.add_gauge("max_tip_age_seconds", "Greatest tip age of a synced node.", max_tip_age)?;
    let eta_seconds = api.get_status().eta_seconds.map_or(f64::NAN, |seconds| seconds as f64);
    metrics.add_gauge("eta_seconds", "Time to the commit limit; NaN if unknown.", eta_seconds)?;
    metrics.add_gauge(
        "config_last_reload_successful",
        "0 if the last reload found an invalid config.",
        api.is_config_current.load(Relaxed).into(),
    )?;
    let start_time = api.start_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    metrics.add_gauge("start_time_seconds", "Unix time of the node's start.", start_time)?;
    let version = [(env!("CARGO_PKG_VERSION"), 1.0)];
    metrics.add_family("build_info", "The release; always 1.", "version", version)?;
    TextEncoder::new().encode_to_string(&metrics.0.gather())
}

struct Metrics(Registry);

impl Metrics {
    fn add_gauge(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let gauge = prometheus::Gauge::new(name, help)?;
        gauge.set(value);
        self.0.register(Box::new(gauge))
    }

    /// Labels are spelled as in the JSON documents.
    fn add_family(
        &self,
        name: &str,
        help: &str,
        label_name: &str,
        values: impl IntoIterator<Item = (impl Serialize, f64)>,
    ) -> Result<()> {
        let family = GaugeVec::new(Opts::new(name, help), &[label_name])?;
        for (label, value) in values {
            let label = serde_json::json!(label);
            family.with_label_values(&[label.as_str().unwrap_or_default()]).set(value);
        }
        self.0.register(Box::new(family))
    }

    /// A hash is a value and not a label, since every block would start a new series.
    fn add_samples(&self, genesis_hash: &str, samples: &[(u64, BlockId)]) -> Result<()> {
        let create_family =
            |name, help| GaugeVec::new(Opts::new(name, help), &["genesis", "interval"]);
        let heights = create_family("sample_height", "A commit at a multiple of interval.")?;
        let hashes = create_family("sample_fingerprint", "32 bits of the hash at sample_height.")?;
        for (interval, block) in samples {
            let labels = [genesis_hash, &interval.to_string()];
            heights.with_label_values(&labels).set(block.height as f64);
            hashes.with_label_values(&labels).set(crc32fast::hash(&block.hash.0).into());
        }
        self.0.register(Box::new(heights))?;
        self.0.register(Box::new(hashes))
    }

    fn add_states(&self, NodeStatus { sync, .. }: &NodeStatus) -> Result<()> {
        let states = [SyncState::Syncing, SyncState::Stalled, SyncState::Synced];
        let states = states.map(|state| (state, (state == sync.state).into()));
        self.add_family("state", "1 for the current state.", "state", states)?;
        use Bottleneck::{Cpu, Disk, Executor, Link, Memory, Peers, Uplink};
        let resources = [Bottleneck::None, Peers, Link, Memory, Disk, Executor, Cpu, Uplink];
        let resources = resources.map(|resource| (resource, (resource == sync.bottleneck).into()));
        self.add_family("bottleneck", "1 for what limits the sync rate.", "resource", resources)?;
        let reasons = sync.stall_reason.iter().map(|reason| (reason.code(), 1.0));
        self.add_family("stalled", "1 for the cause of a stall; otherwise absent.", "code", reasons)
    }

    fn add_heights(&self, NodeStatus { sync, execution, .. }: &NodeStatus) -> Result<()> {
        [
            ("committed_height", "Height of the last durable commit.", sync.committed.height),
            ("executed_height", "Last block the executor accepted.", execution.executed_height),
            ("durable_height", "Last block the executor persisted.", execution.durable_height),
            ("downloaded_height", "End of the contiguous stored bodies.", sync.get_stored_height()),
            ("commit_limit_height", "Highest block that may be committed.", sync.commit_limit),
            ("header_height", "Height of the most-work verified header.", sync.header_height),
            ("first_body_height", "Lowest height whose body is kept.", sync.first_body_height),
            (
                "backfill_blocks",
                "Old bodies that are yet to be fetched.",
                sync.count_backfill_blocks(),
            ),
        ]
        .into_iter()
        .try_for_each(|(name, help, height)| self.add_gauge(name, help, height as f64))
    }

    fn add_signers(&self, NodeStatus { sync, .. }: &NodeStatus) -> Result<()> {
        let signers = sync.signers.signers.iter();
        let heights = signers.map(|signer| (&signer.public_key, signer.signed_height as f64));
        self.add_family("signer_height", "Highest block that a signer signed.", "signer", heights)
    }

    fn add_snapshots(&self, NodeStatus { sync, snapshot, .. }: &NodeStatus) -> Result<()> {
        let (signers, progress) = (&sync.signers, sync.bootstrap.map(|it| it.progress));
        [
            (
                "snapshot_height",
                "Highest snapshot that the executor has exported.",
                snapshot.as_ref().map(|it| it.block.height),
            ),
            (
                "signed_snapshot_height",
                "Highest snapshot that a quorum has signed.",
                signers.signed_snapshot_height,
            ),
            (
                "snapshot_conflict_height",
                "Block at which executors have diverged, or 0.",
                signers.snapshot_conflict_height,
            ),
            (
                "bootstrap_total_bytes",
                "Length of the snapshot to start from.",
                progress.and_then(|it| it.total_bytes),
            ),
            (
                "bootstrap_received_bytes",
                "Its verified part.",
                progress.map(|it| it.received_bytes),
            ),
            (
                "bootstrap_imported_bytes",
                "Its imported part.",
                progress.map(|it| it.imported_bytes),
            ),
        ]
        .into_iter()
        .try_for_each(|(name, help, value)| self.add_gauge(name, help, value.unwrap_or(0) as f64))
    }

    fn add_trust(&self, trust: &TrustDocument) -> Result<()> {
        self.add_gauge(
            "members",
            "Connections that have proved a fleet key.",
            trust.member_count as f64,
        )?;
        self.add_gauge(
            "anchor_height",
            "Height of the last checkpoint.",
            trust.anchor_height as f64,
        )?;
        self.add_gauge(
            "revoked_height",
            "Last height whose signatures are void.",
            trust.revoked_height as f64,
        )?;
        let options =
            Opts::new("trust_info", "Fingerprints of the fleet keys and of the signers; always 1.");
        let family = GaugeVec::new(options, &["fleet_keys", "signers"])?;
        let signers = trust.signers_fingerprint.clone().unwrap_or_default();
        family.with_label_values(&[trust.fleet_key_fingerprints.join("+"), signers]).set(1.0);
        self.0.register(Box::new(family))
    }

    fn add_sites(&self, NodeStatus { sync, .. }: &NodeStatus) -> Result<()> {
        let options =
            Opts::new("site_body_bytes_total", "Body bytes received, by the sender's site.");
        let family = IntCounterVec::new(options, &["from_site", "to_site"])?;
        let own_site = sync.sites.site.as_deref().unwrap_or_default();
        for (site, bytes) in &sync.sites.site_bytes {
            family.with_label_values(&[site.as_str(), own_site]).inc_by(*bytes);
        }
        self.0.register(Box::new(family))
    }

    fn add_levels(&self, status: &NodeStatus) -> Result<()> {
        [
            ("buffered_bytes", "Bytes of the memory budget in use.", status.buffered_bytes),
            ("peak_buffered_bytes", "Maximum of buffered bytes.", status.peak_buffered_bytes),
            ("memory_budget_bytes", "Limit of buffered bytes.", status.memory_budget_bytes),
            ("cached_bytes", "Buffered bytes that wait for the executor.", status.cached_bytes),
            (
                "unrepaired_blocks",
                "Corrupt blocks that await repair.",
                status.corruption.unrepaired_blocks as usize,
            ),
            ("invalid_blocks", "Blocks marked invalid.", status.sync.invalid_blocks.len()),
        ]
        .into_iter()
        .try_for_each(|(name, help, value)| self.add_gauge(name, help, value as f64))
    }

    fn add_counters(&self, status: &NodeStatus) -> Result<()> {
        let counters = &status.sync.counters;
        for (name, help, value) in [
            ("received_header_bytes", "Header bytes received.", counters.header_bytes),
            ("received_body_bytes", "Body bytes received, with duplicates.", counters.body_bytes),
            ("stored_bytes", "Bytes of distinct bodies written.", counters.stored_bytes),
            ("executed_bytes", "Body bytes given to the executor.", status.executed_bytes),
            ("read_back_bytes", "Body bytes read for the executor.", status.read_back_bytes),
            ("served_bytes", "Header and body bytes sent to peers.", status.served_bytes),
            ("compression_input_bytes", "Body bytes compressed.", status.compression_input_bytes),
            ("compression_saved_bytes", "Upload bytes saved.", status.compression_saved_bytes),
            ("piece_replies", "Replies with a part of one body.", counters.piece_replies),
            ("duplicate_requests", "Requests for blocks in flight.", counters.duplicate_requests),
            ("failed_requests", "Body requests without a valid reply.", counters.failed_requests),
            ("busy_replies", "Requests of peers declined under load.", status.busy_replies),
            (
                "corrupt_blocks",
                "Stored blocks found corrupt or missing.",
                status.corruption.found_blocks,
            ),
            ("repairs", "Corrupt stored records that were fetched again.", counters.repairs),
            (
                "storage_faults",
                "Faults that made the node reopen its store.",
                status.storage_faults,
            ),
            (
                "wasted_bytes",
                "Bytes that peers sent unasked, broke off or sent too late.",
                counters.wasted_bytes,
            ),
            ("floods", "Peers disconnected for unrequested input.", counters.floods),
            ("mirror_bytes", "Header and body bytes from mirrors.", counters.mirror_bytes),
            ("bans", "Peers banned.", counters.bans),
            ("reorgs", "Replacements of unconfirmed blocks.", counters.reorgs),
        ] {
            let counter = IntCounter::new(format!("{name}_total"), help)?;
            counter.inc_by(value);
            self.0.register(Box::new(counter))?;
        }
        Ok(())
    }

    fn add_full_node(&self, status: &FullNodeStatus) -> Result<()> {
        use FullNodeState::{Behind, Down, Forked, Rejecting, Synced};
        let states = [Down, Behind, Rejecting, Forked, Synced];
        let states = states.map(|state| (state, (state == status.state).into()));
        self.add_family("full_node_state", "1 for the full node's state.", "state", states)?;
        let height = status.height.map_or(f64::NAN, |height| height as f64);
        self.add_gauge("full_node_height", "The full node's tip; NaN if unknown.", height)?;
        let transactions = &status.transactions;
        let peer_count = match transactions.detail {
            None => transactions.peer_count + transactions.own_peer_count,
            Some(_) => 0,
        };
        let help = "Peers through which the full node's transactions can leave the host.";
        self.add_gauge("transaction_peers", help, peer_count as f64)?;
        let size = transactions.mempool_size as f64;
        self.add_gauge("full_node_mempool_size", "Its unconfirmed transactions.", size)?;
        let count = transactions.logged_count as f64;
        self.add_gauge("logged_payments", "Uncommitted payments in the write-ahead log.", count)?;
        let help = "Logged payments that the mempool refuses, or that the sidecar withholds.";
        self.add_gauge("waiting_payments", help, transactions.waiting_count as f64)?;
        let is_failing = f64::from(transactions.log_failure.is_some());
        self.add_gauge(
            "payment_log_failing",
            "1 if they cannot be logged or replayed.",
            is_failing,
        )?;
        let counter = IntCounter::new("sent_transactions_total", "Copies that peers requested.")?;
        counter.inc_by(transactions.sent_count);
        self.0.register(Box::new(counter))?;
        let counter = IntCounter::new("full_node_rejected_blocks_total", "Blocks it rejected.")?;
        counter.inc_by(status.rejected_blocks);
        self.0.register(Box::new(counter))
    }

    fn add_peers(&self, peers: &[PeerStatus]) -> Result<()> {
        use PeerState::{Banned, Connected, Connecting, Disconnected, OwnAddress};
        let count_peers = |state| peers.iter().filter(|peer| peer.state == state).count() as f64;
        let counts = [Connecting, Connected, Disconnected, Banned, OwnAddress];
        let counts = counts.map(|state| (state, count_peers(state)));
        self.add_family("peers", "Configured addresses and inbound peers.", "state", counts)?;
        let in_flight_bytes = peers.iter().map(|peer| peer.in_flight_bytes).sum::<u64>() as f64;
        self.add_gauge("in_flight_bytes", "Bytes requested and not yet received.", in_flight_bytes)
    }
}
