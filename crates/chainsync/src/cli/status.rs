//! `chainsync status`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use chainsync::api::StatusDocument;
use chainsync::config::DEFAULT_API_ADDRESS;
use chainsync::units::TimeSpan;
use chainsync::{PeerState, PeerStatus, SyncState};
use rayon::prelude::*;
use serde::Serialize;
use ureq::http::Method;

use super::client::{Client, describe_failure, parse_api_address};
use super::format::{format_eta, format_rate, format_size, format_table, format_variant};

/// Nodes that do not answer cost one timeout for every this many.
const MAX_CONCURRENT_REQUESTS: usize = 320;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// API addresses, separated by commas or spaces; several give one row for each node
    #[arg(long = "api", value_name = "ADDRESS", num_args = 1.., value_delimiter = ',')]
    #[arg(value_parser = parse_api_address)]
    #[arg(env = "CHAINSYNC_API_ADDRESS", default_values_t = [DEFAULT_API_ADDRESS.to_string()])]
    addresses: Vec<String>,
    /// Print JSON: an object for one node, an array for several
    #[arg(long)]
    json: bool,
    /// How long to wait for each node
    #[arg(long, value_name = "DURATION", default_value = "3s")]
    timeout: TimeSpan,
}

#[derive(Debug, Serialize)]
struct NodeReport {
    #[serde(flatten)]
    status: StatusDocument,
    peers: Vec<PeerStatus>,
}

/// Has exactly one of `status` and `error`.
#[derive(Debug, Serialize)]
struct FleetRow {
    api_address: String,
    status: Option<StatusDocument>,
    error: Option<String>,
}

pub(super) fn print_status(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let client = Client::new(arguments.timeout.0);
    let (text, is_complete) = if let [address] = &arguments.addresses[..] {
        let report = fetch_node(&client, address).with_context(|| describe_failure(address))?;
        (if arguments.json { format_json(&report)? } else { format_node(&report) }, true)
    } else {
        let rows = fetch_fleet(&client, &arguments.addresses)?;
        let is_complete = rows.iter().all(|row| row.status.is_some());
        (if arguments.json { format_json(&rows)? } else { format_fleet(&rows) }, is_complete)
    };
    io::stdout().write_all(text.as_bytes())?;
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn format_json(value: &impl Serialize) -> serde_json::Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

fn fetch_node(client: &Client, address: &str) -> anyhow::Result<NodeReport> {
    let status = client.request_json(Method::GET, address, "/status")?;
    let mut peers: Vec<PeerStatus> = client.request_json(Method::GET, address, "/peers")?;
    peers.sort_by_key(|peer| (peer.state != PeerState::Connected, Reverse(peer.received_bytes)));
    Ok(NodeReport { status, peers })
}

/// Returns stalled nodes first, then unreachable, syncing and synced ones, each lowest first.
fn fetch_fleet(client: &Client, addresses: &[String]) -> anyhow::Result<Vec<FleetRow>> {
    let fetch_row = |address: &String| {
        let result = client.request_json(Method::GET, address, "/status");
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        FleetRow { api_address: address.clone(), status: result.ok(), error }
    };
    let thread_count = addresses.len().min(MAX_CONCURRENT_REQUESTS);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let mut rows: Vec<_> =
        pool.install(|| addresses.par_iter().with_max_len(1).map(fetch_row).collect());
    rows.sort_by_key(|row| {
        let height = row.status.as_ref().map(|status| status.committed_height);
        (STATE_ORDER.iter().position(|state| *state == row.get_state()), height)
    });
    Ok(rows)
}

/// `None` is an unreachable node.
const STATE_ORDER: [Option<SyncState>; 4] =
    [Some(SyncState::Stalled), None, Some(SyncState::Syncing), Some(SyncState::Synced)];

fn format_state(state: Option<SyncState>) -> String {
    state.map_or("unreachable".into(), format_variant)
}

impl FleetRow {
    fn get_state(&self) -> Option<SyncState> {
        self.status.as_ref().map(|status| status.state)
    }

    fn format_cells(&self) -> [String; 9] {
        let format_cell =
            |format: fn(&StatusDocument) -> String| self.status.as_ref().map_or("-".into(), format);
        let stall_reason = self.status.as_ref().and_then(|status| status.stall_reason.as_ref());
        [
            self.api_address.clone(),
            format_state(self.get_state()),
            format_cell(|status| status.committed_height.to_string()),
            format_cell(|status| status.header_height.to_string()),
            format_cell(|status| format_rate(status.download_bytes_per_second)),
            format_cell(|status| format_eta(status.eta_seconds)),
            format_cell(|status| status.peer_count.to_string()),
            format_cell(|status| format_variant(status.bottleneck)),
            stall_reason.or(self.error.as_ref()).cloned().unwrap_or_default(),
        ]
    }
}

fn format_fleet(rows: &[FleetRow]) -> String {
    let titles =
        ["NODE", "STATE", "COMMITTED", "HEADERS", "RATE", "ETA", "PEERS", "BOTTLENECK", "REASON"];
    let cells = rows.iter().map(FleetRow::format_cells);
    let table = format_table([titles.map(String::from)].into_iter().chain(cells));
    let counts = STATE_ORDER.map(|state| {
        let count = rows.iter().filter(|row| row.get_state() == state).count();
        format!("{count} {}", format_state(state))
    });
    format!("{table}\n{} nodes: {}\n", rows.len(), counts.join(", ")) + &format_site_traffic(rows)
}

/// Returns a table of the body bytes that the nodes of each site received from each site, if any.
fn format_site_traffic(rows: &[FleetRow]) -> String {
    let mut totals = BTreeMap::<_, u64>::new();
    for sites in rows.iter().filter_map(|row| Some(&row.status.as_ref()?.sites)) {
        for (source, bytes) in &sites.site_bytes {
            let total = totals.entry((sites.site.as_deref().unwrap_or("-"), source)).or_default();
            *total = total.saturating_add(*bytes);
        }
    }
    let cells = totals
        .iter()
        .map(|((site, source), bytes)| [site.to_string(), source.to_string(), format_size(*bytes)]);
    let table =
        format_table([["SITE", "FROM", "RECEIVED"].map(String::from)].into_iter().chain(cells));
    if totals.is_empty() { String::new() } else { format!("\n{table}") }
}

fn format_node(NodeReport { status, peers }: &NodeReport) -> String {
    let mut rows = vec![("state", format_variant(status.state))];
    if let (Some(code), Some(reason)) = (&status.stall_code, &status.stall_reason) {
        rows.push(("reason", format!("{code}: {reason}")));
    }
    let [buffered, peak, budget] =
        [status.buffered_bytes, status.peak_buffered_bytes, status.memory_budget_bytes]
            .map(format_size);
    rows.extend([
        ("bottleneck", format_variant(status.bottleneck)),
        ("committed", format!("{} ({})", status.committed_height, status.committed_hash)),
        ("executed", status.executed_height.to_string()),
        ("downloaded", status.downloaded_height.to_string()),
        ("commit limit", status.commit_limit.to_string()),
        ("headers", status.header_height.to_string()),
        ("tip age", format_eta(Some(status.tip_age_seconds))),
        ("rate", format_rate(status.download_bytes_per_second)),
        ("ETA", format_eta(status.eta_seconds)),
        ("memory", format!("{buffered} of {budget}, peak {peak}")),
        ("peers", format!("{} connected", status.peer_count)),
    ]);
    if status.backfill_blocks > 0 {
        let StatusDocument { backfill_blocks, first_body_height, .. } = status;
        let text = format!("{backfill_blocks} bodies below height {first_body_height} to fetch");
        rows.push(("backfill", text));
    }
    let chainsync::CorruptionStatus { found_blocks, unrepaired_blocks, scan_height } =
        status.corruption;
    if found_blocks > 0 || scan_height.is_some() {
        let scan = scan_height.map_or("complete".into(), |height| format!("at height {height}"));
        rows.push((
            "corruption",
            format!("{found_blocks} blocks, {unrepaired_blocks} unrepaired, scan {scan}"),
        ));
    }
    if let Some(full_node) = &status.full_node {
        let height = full_node.height.map(|height| format!(" at {height}")).unwrap_or_default();
        let detail = full_node.detail.as_ref().map(|text| format!(": {text}")).unwrap_or_default();
        rows.push(("full node", format!("{}{height}{detail}", format_variant(full_node.state))));
    }
    let invalid_blocks = status.invalid_blocks.iter();
    rows.extend(
        invalid_blocks.map(|block| ("invalid", format!("{} ({})", block.height, block.hash))),
    );
    let summary = format_table(rows.into_iter().map(|(name, value)| [name.to_owned(), value]));
    if peers.is_empty() { summary } else { format!("{summary}\n{}", format_peers(peers)) }
}

fn format_peers(peers: &[PeerStatus]) -> String {
    let titles = ["PEER", "STATE", "VERIFIED", "CLAIMED", "RATE", "RTT", "RECEIVED", "LAST ERROR"];
    let rows = peers.iter().map(|peer| {
        [
            format!("{}{}", peer.address, if peer.inbound { " (inbound)" } else { "" }),
            format_variant(peer.state),
            peer.verified_height.to_string(),
            peer.claimed_height.to_string(),
            format_rate(peer.bytes_per_second),
            format!("{:.0} ms", peer.round_trip_seconds * 1000.0),
            format_size(peer.received_bytes),
            peer.last_error.clone().unwrap_or_default(),
        ]
    });
    format_table([titles.map(String::from)].into_iter().chain(rows))
}
