//! `chainsync status`.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use chainsync::api::{BootstrapDocument, StatusDocument};
use chainsync::units::TimeSpan;
use chainsync::{PeerState, PeerStatus, SignerStatus, SyncState};
use serde::Serialize;
use ureq::http::Method;

use super::client::{Client, describe_failure};
use super::fleet_status::{FleetRow, fetch_fleet, format_fleet};
use super::format::{format_eta, format_rate, format_size, format_table, format_variant};
use super::node_list::NodeList;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) nodes: NodeList,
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

pub(super) fn print_status(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let (client, addresses) = arguments.nodes.create_client(arguments.timeout.0)?;
    let (text, is_healthy) = if let [address] = &addresses[..] {
        let report = fetch_node(&client, address).with_context(|| describe_failure(address))?;
        let is_healthy = report.status.state != SyncState::Stalled;
        (if arguments.json { format_json(&report)? } else { format_node(&report) }, is_healthy)
    } else {
        let rows = fetch_fleet(&client, &addresses)?;
        let is_healthy = rows.iter().all(FleetRow::is_healthy);
        (if arguments.json { format_json(&rows)? } else { format_fleet(&rows) }, is_healthy)
    };
    io::stdout().write_all(text.as_bytes())?;
    Ok(if is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
    let labels = [
        ("hold", &status.hold_reason),
        ("version", &status.version),
        ("site", &status.sites.site),
        ("signing key", &status.signers.signing_key),
    ];
    rows.extend(labels.into_iter().filter_map(|(name, value)| Some((name, value.clone()?))));
    if let Some(trust) = &status.trust {
        rows.push(("anchor height", trust.anchor_height.to_string()));
        rows.extend(
            (trust.revoked_height > 0)
                .then(|| ("revoked height", trust.revoked_height.to_string())),
        );
        let keys = Some(trust.fleet_key_fingerprints.join("+")).filter(|keys| !keys.is_empty());
        rows.extend(keys.map(|keys| {
            ("fleet keys", format!("{keys}; {} connections to members", trust.member_count))
        }));
        rows.extend(
            trust.signers_fingerprint.clone().map(|fingerprint| ("signer set", fingerprint)),
        );
    }
    rows.extend(status.signers.signers.iter().map(|signer| ("signer", describe_signer(signer))));
    rows.extend(list_snapshot_rows(status));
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
        rows.push(("transactions", describe_transactions(&full_node.transactions)));
    }
    let invalid_blocks = status.invalid_blocks.iter();
    rows.extend(
        invalid_blocks.map(|block| ("invalid", format!("{} ({})", block.height, block.hash))),
    );
    let summary = format_table(rows.into_iter().map(|(name, value)| [name.to_owned(), value]));
    if peers.is_empty() { summary } else { format!("{summary}\n{}", format_peers(peers)) }
}

pub(super) fn describe_bootstrap(bootstrap: &BootstrapDocument) -> String {
    let BootstrapDocument { state, height, progress, .. } = bootstrap;
    let height =
        height.map(|height| format!(" the snapshot at height {height}")).unwrap_or_default();
    let describe_bytes = |total_bytes| {
        let [received, imported, total] =
            [progress.received_bytes, progress.imported_bytes, total_bytes].map(format_size);
        format!("; {received} of {total} received, {imported} imported")
    };
    let bytes = progress.total_bytes.map(describe_bytes).unwrap_or_default();
    format!("{}{height}{bytes}", format_variant(state))
}

fn list_snapshot_rows(status: &StatusDocument) -> impl Iterator<Item = (&'static str, String)> {
    let own = status.snapshot_height.zip(status.snapshot_id.as_ref());
    let conflict_height = status.signers.snapshot_conflict_height;
    let rows = [
        ("bootstrap", status.bootstrap.as_ref().map(describe_bootstrap)),
        ("snapshot", own.map(|(height, id)| format!("{height} ({id})"))),
        ("signed snapshot", status.signers.signed_snapshot_height.map(|it| it.to_string())),
        ("snapshot conflict", conflict_height.map(|it| format!("executors differ at height {it}"))),
    ];
    rows.into_iter().filter_map(|(name, value)| Some((name, value?)))
}

fn describe_signer(signer: &SignerStatus) -> String {
    let heartbeat = match (signer.tip_height, signer.clock_offset_seconds) {
        (Some(height), _) if signer.is_synced => format!("synced, tip {height}"),
        (Some(height), _) if signer.lacks_lease => format!("no lease, tip {height}"),
        (Some(height), _) => format!("not synced, tip {height}"),
        (None, Some(offset)) => format!("clock offset {offset:+} s"),
        (None, None) => "no fresh heartbeat".into(),
    };
    let snapshot = signer.snapshot_height.zip(signer.snapshot_id.as_ref());
    let snapshot =
        snapshot.map(|(height, id)| format!("; snapshot {height} ({id:.16})")).unwrap_or_default();
    format!("{} signed {}; {heartbeat}{snapshot}", signer.public_key, signer.signed_height)
}

fn describe_transactions(status: &chainsync::TransactionStatus) -> String {
    let route = match (&status.detail, status.own_peer_count) {
        (Some(detail), _) => format!("not sent: {detail}"),
        (None, 0) => format!("can be sent through {} peers", status.peer_count),
        (None, count) => format!("the full node can send them to {count} peers"),
    };
    let log = status.log_failure.clone().unwrap_or(format!("{} logged", status.logged_count));
    let describe_waiting = |reason| format!("; {} waiting: {reason}", status.waiting_count);
    let waiting = status.waiting_reason.as_ref().map(describe_waiting).unwrap_or_default();
    format!("{} unconfirmed; {route}; {log}{waiting}", status.mempool_size)
}

fn format_peers(peers: &[PeerStatus]) -> String {
    let titles = ["PEER", "STATE", "VERIFIED", "CLAIMED", "RATE", "RTT", "RECEIVED", "LAST ERROR"];
    let rows = peers.iter().map(|peer| {
        let labels =
            [(peer.inbound, " (inbound)"), (peer.member, " (member)"), (peer.mirror, " (mirror)")];
        let labels = labels.map(|(applies, label)| if applies { label } else { "" });
        [
            format!("{}{}", peer.address, labels.concat()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signer_row_has_the_state_of_its_heartbeat() {
        let cases = [
            (Some(9), true, None, "synced, tip 9"),
            (Some(9), false, None, "not synced, tip 9"),
            (Some(8), false, None, "no lease, tip 8"),
            (None, false, Some(90), "clock offset +90 s"),
            (None, false, None, "no fresh heartbeat"),
        ];
        for (tip_height, is_synced, clock_offset_seconds, expected) in cases {
            let signer = SignerStatus {
                public_key: "ab".into(),
                signed_height: 5,
                tip_height,
                is_synced,
                lacks_lease: tip_height != Some(9),
                clock_offset_seconds,
                snapshot_height: None,
                snapshot_id: None,
            };
            assert_eq!(describe_signer(&signer), format!("ab signed 5; {expected}"));
        }
    }
}
