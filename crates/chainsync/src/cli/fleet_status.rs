//! `chainsync status` for several nodes.

use std::collections::BTreeMap;

use chainsync::SyncState;
use chainsync::api::{Arrival, HeaderDocument, StatusDocument};
use rayon::prelude::*;
use serde::Serialize;
use ureq::http::Method;

use super::agreement::{Commit, Finding, compare_commits};
use super::client::Client;
use super::format::{format_eta, format_rate, format_size, format_table, format_variant};
use super::node_list::create_pool;
use super::outliers::{compute_delay_limit, compute_delays, describe_drift};

/// The first digits of a signer's key that the table shows.
const KEY_DIGIT_COUNT: usize = 8;

/// The rows of the table are in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum RowState {
    Diverged,
    Stalled,
    Unreachable,
    Syncing,
    Synced,
}

#[derive(Debug, Default, Serialize)]
pub(super) struct FleetRow {
    api_address: String,
    status: Option<StatusDocument>,
    /// Why `status` is absent, or why the node could not be compared with the others.
    error: Option<String>,
    /// Blocks below the highest commit of the nodes that have not diverged.
    lag_blocks: Option<u64>,
    divergence: Option<Divergence>,
    /// How long after the fleet's median it usually gets a block.
    delay_milliseconds: Option<i64>,
    /// How it differs from the other nodes.
    warnings: Vec<String>,
    #[serde(skip)]
    arrivals: Vec<Arrival>,
}

/// The first committed block that contradicts the chain of most nodes.
#[derive(Debug, Serialize)]
struct Divergence {
    height: u64,
    /// A node on that chain.
    other_api_address: String,
}

/// Returns the rows in order of [`RowState`], of warnings, and then of height.
pub(super) fn fetch_fleet(client: &Client, addresses: &[String]) -> anyhow::Result<Vec<FleetRow>> {
    let fetch_row = |address: &String| {
        let result = client.request_json(Method::GET, address, "/status");
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let (api_address, status) = (address.clone(), result.ok());
        // Release 0.4.0 lacks this path.
        let arrivals = status
            .as_ref()
            .and_then(|_| client.request_json(Method::GET, address, "/arrivals").ok());
        FleetRow {
            api_address,
            status,
            error,
            arrivals: arrivals.unwrap_or_default(),
            ..FleetRow::default()
        }
    };
    let pool = create_pool(addresses.len())?;
    let mut rows: Vec<_> =
        pool.install(|| addresses.par_iter().with_max_len(1).map(fetch_row).collect());
    for (index, finding) in pool.install(|| compare_rows(client, &rows)) {
        match finding {
            Finding::Diverged { other_index, height } => {
                let other_api_address = addresses[other_index].clone();
                rows[index].divergence = Some(Divergence { height, other_api_address });
            }
            Finding::Unreadable(cause) => {
                rows[index].error = Some(format!("cannot compare its commits: {cause}"));
            }
        }
    }
    let get_agreed_height = |row: &FleetRow| row.get_height().filter(|_| row.divergence.is_none());
    let max_height = rows.iter().filter_map(get_agreed_height).max().unwrap_or(0);
    for row in &mut rows {
        row.lag_blocks = get_agreed_height(row).map(|height| max_height - height);
    }
    add_warnings(&mut rows);
    rows.sort_by_key(|row| {
        (row.get_state(), !row.is_stalled_signer(), row.warnings.is_empty(), row.get_height())
    });
    Ok(rows)
}

fn add_warnings(rows: &mut [FleetRow]) {
    let delays = compute_delays(&Vec::from_iter(rows.iter().map(|row| &row.arrivals[..])));
    let delay_limit = compute_delay_limit(&delays);
    let documents = Vec::from_iter(rows.iter().map(|row| row.status.as_ref()?.trust.clone()));
    let fleet = Vec::from_iter(documents.iter().flatten());
    for ((row, delay), trust) in rows.iter_mut().zip(delays).zip(&documents) {
        row.delay_milliseconds = delay;
        row.warnings.extend(trust.iter().flat_map(|trust| describe_drift(trust, &fleet)));
        if delay > Some(delay_limit) {
            row.warnings.push("it gets blocks later than most nodes, or its clock is ahead".into());
        }
    }
}

fn compare_rows(client: &Client, rows: &[FleetRow]) -> BTreeMap<usize, Finding> {
    let commits = rows.iter().enumerate().filter_map(|(index, row)| {
        let status = row.status.as_ref()?;
        Some((index, Commit { height: status.committed_height, hash: &status.committed_hash }))
    });
    compare_commits(&commits.collect(), |index, height| {
        let (address, path) = (&rows[index].api_address, format!("/headers/{height}"));
        let header = client.request_json::<HeaderDocument>(Method::GET, address, &path);
        header.map(|header| header.hash).map_err(|error| format!("{address}: {error:#}"))
    })
}

impl FleetRow {
    fn get_height(&self) -> Option<u64> {
        self.status.as_ref().map(|status| status.committed_height)
    }

    /// Its reason also explains the stalls of the followers.
    fn is_stalled_signer(&self) -> bool {
        let is_signer = self.status.as_ref().is_some_and(|it| it.signers.signing_key.is_some());
        is_signer && self.get_state() == RowState::Stalled
    }

    fn get_state(&self) -> RowState {
        match self.status.as_ref().map(|status| status.state) {
            _ if self.divergence.is_some() => RowState::Diverged,
            None => RowState::Unreachable,
            Some(SyncState::Stalled) => RowState::Stalled,
            Some(SyncState::Syncing) => RowState::Syncing,
            Some(SyncState::Synced) => RowState::Synced,
        }
    }

    /// Whether the node is syncing or synced, and known to agree with the others.
    pub(super) fn is_healthy(&self) -> bool {
        self.get_state() >= RowState::Syncing && self.error.is_none()
    }

    fn format_cells(&self) -> [String; TITLES.len()] {
        let format_cell = |format: fn(&StatusDocument) -> Option<String>| {
            self.status.as_ref().and_then(format).unwrap_or("-".into())
        };
        let divergence =
            self.divergence.as_ref().map(|Divergence { height, other_api_address }| {
                format!(
                    "its commits differ from those of {other_api_address} from height {height} on"
                )
            });
        let stall_reason = self.status.as_ref().and_then(|status| {
            Some(format!("{}: {}", status.stall_code.as_ref()?, status.stall_reason.as_ref()?))
        });
        let reasons = [divergence, stall_reason, self.error.clone()].into_iter().flatten();
        let reasons = reasons.chain(self.warnings.iter().cloned());
        [
            self.api_address.clone(),
            format_variant(self.get_state()),
            format_cell(|status| Some(status.committed_height.to_string())),
            self.lag_blocks.map_or("-".into(), |count| count.to_string()),
            self.delay_milliseconds.map_or("-".into(), |delay| format!("{delay:+}ms")),
            format_cell(|status| Some(status.header_height.to_string())),
            format_cell(|status| Some(format_rate(status.download_bytes_per_second))),
            format_cell(|status| Some(format_eta(status.eta_seconds))),
            format_cell(|status| Some(status.peer_count.to_string())),
            format_cell(|status| Some(status.trust.as_ref()?.member_count.to_string())),
            format_cell(|status| Some(format_variant(status.bottleneck))),
            format_cell(|status| Some(status.trust.as_ref()?.anchor_height.to_string())),
            format_cell(|status| {
                Some(status.trust.as_ref()?.fleet_key_fingerprints.join("+"))
                    .filter(|it| !it.is_empty())
            }),
            format_cell(|status| status.trust.as_ref()?.signers_fingerprint.clone()),
            format_cell(|status| status.version.clone()),
            format_cell(|status| status.sites.site.clone()),
            format_cell(|status| {
                Some(status.signers.signing_key.as_ref()?.chars().take(KEY_DIGIT_COUNT).collect())
            }),
            format_cell(|status| Some(format_variant(status.full_node.as_ref()?.state))),
            Vec::from_iter(reasons).join("; "),
        ]
    }
}

const TITLES: [&str; 19] = [
    "NODE",
    "STATE",
    "COMMITTED",
    "LAG",
    "DELAY",
    "HEADERS",
    "RATE",
    "ETA",
    "PEERS",
    "MEMBERS",
    "BOTTLENECK",
    "ANCHOR",
    "KEYS",
    "SIGNERS",
    "VERSION",
    "SITE",
    "SIGNER",
    "FULL NODE",
    "REASON",
];

pub(super) fn format_fleet(rows: &[FleetRow]) -> String {
    use RowState::{Diverged, Stalled, Synced, Syncing, Unreachable};
    let cells = rows.iter().map(FleetRow::format_cells);
    let table = format_table([TITLES.map(String::from)].into_iter().chain(cells));
    let counts =
        [Diverged, Stalled, Unreachable, Syncing, Synced].into_iter().filter_map(|state| {
            let count = rows.iter().filter(|row| row.get_state() == state).count();
            (count > 0 || state != Diverged).then(|| format!("{count} {}", format_variant(state)))
        });
    let mut counts = Vec::from_iter(counts).join(", ");
    match rows.iter().filter(|row| !row.warnings.is_empty()).count() {
        0 => {}
        count => counts += &format!("; {count} with warnings"),
    }
    format!("{table}\n{} nodes: {counts}\n{}", rows.len(), format_site_traffic(rows))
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
