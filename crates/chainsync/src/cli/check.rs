//! `chainsync config check`.

use std::io::{self, Write};
use std::process::ExitCode;

use chainsync::config::Settings;
use chainsync::units::ByteSize;

use super::ConfigArgument;
use super::format::{format_size, format_table};

pub(super) fn check_config(config: &ConfigArgument) -> anyhow::Result<ExitCode> {
    let settings = config.load_settings()?;
    let node = settings.build_node(settings.file.peers.clone())?;
    let mut output = io::stdout();
    write!(
        output,
        "{}",
        format_table(describe_settings(&settings, node.compute_minimum_budget()))
    )?;
    for warning in list_warnings(&settings) {
        writeln!(io::stderr(), "warning: {warning}")?;
    }
    writeln!(output, "the config is valid")?;
    Ok(ExitCode::SUCCESS)
}

fn describe_settings(settings: &Settings, minimum_budget: usize) -> Vec<[String; 2]> {
    let Settings { file, definition, anchor, override_names } = settings;
    let chain = &definition.chain;
    let genesis_hash = chain.format_hash(&chain.hash_header(chain.genesis_header()));
    let budget = ByteSize(settings.memory_budget() as u64);
    let peers = match settings.dns_seeds().len() {
        0 => file.peers.len().to_string(),
        seed_count => format!("from {seed_count} DNS seeds"),
    };
    let last_checkpoint = anchor.checkpoints.last_key_value().map(|(height, hash)| {
        let (count, hash) = (anchor.checkpoints.len(), chain.format_hash(hash));
        format!("{count}, the last at height {height} with hash {hash}")
    });
    let socket = file.executor_socket.as_ref().map(|path| path.display().to_string());
    [
        ("chain", Some(format!("{} (genesis {genesis_hash})", definition.name))),
        ("data_directory", Some(file.data_directory.display().to_string())),
        (
            "memory_budget",
            Some(format!("{budget} (minimum {})", format_size(minimum_budget as u64))),
        ),
        ("peers", Some(peers)),
        ("listen_address", file.listen_address.map(|address| address.to_string())),
        ("api_address", Some(settings.api_address().to_string())),
        ("retain_blocks", Some(file.retain_blocks.map_or("all".into(), |count| count.to_string()))),
        ("executor", Some(socket.unwrap_or("built-in".into()))),
        ("min_chain_work", Some(format!("{:#x}", anchor.min_chain_work))),
        ("checkpoints", last_checkpoint),
        ("overrides", Some(override_names.join(", ")).filter(|names| !names.is_empty())),
    ]
    .map(|(key, value)| [key.to_owned(), value.unwrap_or("none".into())])
    .into()
}

/// Returns the settings that are valid but rarely intended.
pub(super) fn list_warnings(settings: &Settings) -> impl Iterator<Item = &'static str> {
    let file = &settings.file;
    [
        (
            file.peers.is_empty() && settings.dns_seeds().is_empty(),
            "peers is empty, so the node dials nobody",
        ),
        (
            !settings.api_address().ip().is_loopback(),
            "api_address is not loopback, and the API has no authentication",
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
    .filter_map(|(is_present, warning)| is_present.then_some(warning))
}
