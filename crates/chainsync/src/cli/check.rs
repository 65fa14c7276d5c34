//! `chainsync config check`.

use std::io::{self, Write};
use std::process::ExitCode;

use chainsync::Node;
use chainsync::config::{ConfigFile, Settings};
use chainsync::offline::compare_checkpoints;
use chainsync::units::{ByteSize, TimeSpan};
use chainsync_core::NATIVE_SCHEME;
use serde_json::Value;

use super::ConfigArgument;
use super::format::{format_size, format_table};
use super::orders::stored::StoredOrders;

/// Decides whether a config is valid, for `config check`, a start and a reload. Reads the keys, the
/// tokens and the certificate. Returns `settings` with the anchor that `orders` extend, and their node.
pub(super) fn validate_config(
    settings: &Settings,
    orders: &StoredOrders,
) -> anyhow::Result<(Settings, Node)> {
    let ordered = Settings { anchor: orders.extend_anchor(settings)?, ..settings.clone() };
    let node = ordered.build_node(settings.file.peers.clone())?;
    Ok((ordered, node))
}

pub(super) fn check_config(config: &ConfigArgument) -> anyhow::Result<ExitCode> {
    let loaded = config.load_config()?;
    let orders = StoredOrders::load(&loaded)?;
    let (settings, node) = validate_config(&loaded, &orders)?;
    // A start and a reload leave this comparison to the node, which has the store open.
    let (chain, paths) = (&*settings.definition.chain, settings.get_store_paths());
    let store_warnings =
        compare_checkpoints(chain, &settings.anchor, paths, orders.get_kept_height())?;
    let mut output = io::stdout();
    write!(
        output,
        "{}",
        format_table(describe_settings(&settings, node.compute_minimum_budget())?)
    )?;
    for warning in list_warnings(&settings).chain(store_warnings) {
        writeln!(io::stderr(), "warning: {warning}")?;
    }
    writeln!(output, "the config is valid")?;
    Ok(ExitCode::SUCCESS)
}

/// Returns a row for every config key, with the value in effect.
fn describe_settings(
    settings: &Settings,
    minimum_budget: usize,
) -> serde_json::Result<Vec<[String; 2]>> {
    let document = serde_json::to_value(fill_defaults(settings))?;
    let rows = ConfigFile::list_keys().into_iter().map(|key| {
        let value = key.split('.').fold(&document, |table, field| &table[field]);
        let text = summarize_key(settings, &key, minimum_budget).or_else(|| match value {
            Value::Null => None,
            _ if key.contains("password") => Some("set".into()),
            Value::String(text) => Some(text.clone()),
            _ => Some(value.to_string()),
        });
        (key, text)
    });
    let names = Some(settings.override_names.join(", ")).filter(|names| !names.is_empty());
    let rows = rows.chain([("overrides".into(), names)]);
    Ok(rows.map(|(key, text)| [key, text.unwrap_or("none".into())]).collect())
}

fn fill_defaults(settings: &Settings) -> ConfigFile {
    let config = settings.build_config(Vec::new());
    ConfigFile {
        discovery: Some(!settings.dns_seeds().is_empty()),
        member_discovery: Some(config.learns_members),
        api_address: Some(settings.api_address()),
        confirmation_depth: Some(config.confirmation_depth),
        max_tip_age: Some(TimeSpan(config.get_max_tip_age(&*settings.definition.chain))),
        max_peers: Some(config.max_peers),
        max_inbound_peers: Some(config.max_inbound_peers),
        max_subflows: Some(config.max_subflows),
        relay_cache: Some(ByteSize(config.relay_cache)),
        staging_quota: Some(ByteSize(config.staging_quota)),
        compression: Some(settings.file.compression.unwrap_or(true)),
        log_format: Some(settings.file.log_format.unwrap_or_default()),
        ..settings.file.clone()
    }
}

/// Describes the keys whose value is long, or says less than what the node derives from it.
fn summarize_key(settings: &Settings, key: &str, minimum_budget: usize) -> Option<String> {
    let Settings { file, definition, anchor, .. } = settings;
    let chain = &definition.chain;
    Some(match key {
        "chain" => {
            let genesis_hash = chain.format_hash(&chain.hash_header(chain.genesis_header()));
            format!("{} (genesis {genesis_hash})", definition.name)
        }
        "memory_budget" => {
            let budget = ByteSize(settings.memory_budget() as u64);
            format!("{budget} (minimum {})", format_size(minimum_budget as u64))
        }
        "peers" => match settings.dns_seeds().len() {
            0 => file.peers.len().to_string(),
            seed_count => format!("{}, and more from {seed_count} DNS seeds", file.peers.len()),
        },
        "sources" if !file.sources.is_empty() => file.sources.len().to_string(),
        "mirrors" if !file.mirrors.is_empty() => {
            Vec::from_iter(settings.mirrors.iter().map(ToString::to_string)).join(", ")
        }
        "members_only" => file.members_only.to_string(),
        "sidecar" => file.sidecar.to_string(),
        "full_node.flush_interval" => {
            TimeSpan(settings.sidecar.as_ref()?.1.flush_interval).to_string()
        }
        "sites" if !file.sites.is_empty() => format!("{:?}", file.sites.0.keys()),
        "retain_blocks" if file.retain_blocks.is_none() => "all".into(),
        "upload_rate" if file.upload_rate.is_none() => "unlimited".into(),
        "execution_rate" if file.execution_rate.is_none() => "unlimited".into(),
        "ledger_memory" => format_size(settings.definition.ledger_memory_bytes? as u64),
        "signing_key_file" => {
            let key = settings.read_signing_key().ok()??.public_key();
            format!("{} (public key {key})", file.signing_key_file.as_ref()?.display())
        }
        "anchor.signers" if !anchor.signers.is_empty() => {
            format!("{:?}", Vec::from_iter(&anchor.signers))
        }
        "anchor.signer_quorum" if !anchor.signers.is_empty() => anchor.get_quorum().to_string(),
        "anchor.min_chain_work" => format!("{:#x}", anchor.min_chain_work),
        "anchor.checkpoints" => {
            let (height, hash) = anchor.checkpoints.last_key_value()?;
            let (count, hash) = (anchor.checkpoints.len(), chain.format_hash(hash));
            format!("{count}, the last at height {height} with hash {hash}")
        }
        _ => return None,
    })
}

/// Whether `file` describes a fleet, with sites or native members, and has no key for it.
pub(super) fn lacks_fleet_key(file: &ConfigFile) -> bool {
    let has_members = file.peers.iter().any(|peer| peer.starts_with(NATIVE_SCHEME));
    file.fleet_key_file.is_none() && (has_members || !file.sites.is_empty())
}

/// Returns the settings that are valid but rarely intended.
pub(super) fn list_warnings(settings: &Settings) -> impl Iterator<Item = String> {
    let file = &settings.file;
    let signers = &settings.anchor.signers;
    let is_api_exposed = !settings.api_address().ip().is_loopback();
    let has_tokens = file.api_read_token_file.is_some() || file.api_admin_token_file.is_some();
    let has_tls = file.api_tls.as_ref().is_some_and(|table| table.key_file.is_some());
    let signing_key = settings.read_signing_key().ok().flatten();
    let certificate_error =
        file.read_api_access().ok().and_then(|access| file.find_certificate_error(&access));
    [
        (
            [&file.peers, &file.sources, &file.mirrors].iter().all(|list| list.is_empty()) && settings.dns_seeds().is_empty(),
            "peers is empty, so the node dials nobody",
        ),
        (
            settings.is_isolated_from_signers(),
            "no signature can reach this node unless a peer runs chainsync; add native:// \
             addresses of the fleet to peers",
        ),
        (
            is_api_exposed && !has_tokens,
            "api_address is not loopback, and the API has no authentication; set \
             api_read_token_file, or expose only probe_address",
        ),
        (
            is_api_exposed && has_tokens && !has_tls,
            "api_address is not loopback and [api_tls] is not set, so the tokens are sent unencrypted",
        ),
        (
            signing_key
                .is_some_and(|key| !signers.is_empty() && !signers.contains(&key.public_key())),
            "signing_key_file is not one of anchor.signers, so this node signs nothing, yet it \
             commits by the work rule",
        ),
        (
            settings.overrides_signers,
            "anchor_file has other signers or another quorum than [anchor], whose values apply",
        ),
        (
            settings.anchor.last_checkpoint_height() == 0
                && (signers.is_empty() || file.signing_key_file.is_some()),
            "the anchor has no checkpoint, so whoever mines min_chain_work from genesis can forge \
             a chain; add the output of `chainsync anchor export`",
        ),
        (
            lacks_fleet_key(file),
            "fleet_key_file is not set, so no peer counts as a member and a block may enter a site \
             many times; run `chainsync fleet keygen` once, and give every node that file",
        ),
        (
            file.confirmation_depth == Some(0),
            "confirmation_depth is 0, so a one-block reorg stalls the node permanently",
        ),
        (
            file.execution_rate.is_some_and(|rate| rate.0 == 0),
            "execution_rate is 0B/s, so no block is executed",
        ),
    ]
    .into_iter()
    .filter_map(|(is_present, warning)| is_present.then_some(warning.into()))
    .chain(certificate_error.map(|error| error.to_string()))
    .chain(settings.exposed_keys.iter().map(|key| {
        format!("every user can access the secret of {key}; run `chmod o-rw` on its file")
    }))
}
