//! `chainsync anchor export` and `chainsync anchor keygen`.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use chainsync::config::{
    AnchorDocument, AnchorTable, Settings, create_complete_file, create_key_file,
};
use chainsync::offline::export_signed_anchor;
use ureq::http::Method;

use super::ConfigArgument;
use super::client::{Credentials, describe_failure, parse_api_address};
use super::orders::routes::DEFAULT_CHECKPOINT_INTERVAL;
use super::orders::stored::StoredOrders;

/// The node reads every header.
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// Blocks between checkpoints
    #[arg(long, value_name = "BLOCKS", default_value_t = DEFAULT_CHECKPOINT_INTERVAL)]
    interval: NonZeroU64,
    /// A new file to write the anchor to, instead of printing it
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The API address of a running node to ask, instead of reading the config's store
    #[arg(long = "api", value_name = "ADDRESS", value_parser = parse_api_address)]
    address: Option<String>,
    #[command(flatten)]
    credentials: Credentials,
}

fn export_anchor(arguments: &Arguments) -> anyhow::Result<AnchorTable> {
    let Arguments { config, interval, address, credentials, .. } = arguments;
    if address.is_some() {
        let (client, addresses) = credentials.create_client(config, address.as_slice(), TIMEOUT)?;
        let result = client.request_json(
            Method::GET,
            &addresses[0],
            &format!("/anchor?interval={interval}"),
        );
        let AnchorDocument { anchor } = result.with_context(|| describe_failure(&addresses[0]))?;
        return Ok(anchor);
    }
    let settings = config.load_config()?;
    let trusted = StoredOrders::load_applied_anchor(&settings)?;
    let Settings { file, definition, .. } = settings;
    let anchor =
        export_signed_anchor(&*definition.chain, &trusted, &file.data_directory, *interval)?;
    Ok(AnchorTable::from_anchor(&trusted.with_chain_of(anchor), &*definition.chain))
}

pub(super) fn print_anchor(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let text = export_anchor(arguments)?.to_string();
    match &arguments.output {
        // The node's own anchor is not replaced, since it may have higher checkpoints.
        Some(path) => create_complete_file(path, &text, 0o666)
            .with_context(|| format!("cannot create {}", path.display()))?,
        None => io::stdout().write_all(text.as_bytes())?,
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(Debug, clap::Args)]
pub(super) struct KeygenArguments {
    /// The file to create, for a signer's signing_key_file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

pub(super) fn generate_key(
    KeygenArguments { output }: &KeygenArguments,
) -> anyhow::Result<ExitCode> {
    let key =
        create_key_file(output).with_context(|| format!("cannot create {}", output.display()))?;
    writeln!(io::stdout(), "{key}")?;
    Ok(ExitCode::SUCCESS)
}
