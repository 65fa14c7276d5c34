//! `chainsync invalid-blocks clear`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use chainsync::api::BlockReference;
use ureq::http::Method;

use super::ConfigArgument;
use super::client::{Client, describe_failure, find_api_address, parse_api_address};
use super::format::escape_text;

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The node's API address, on this host [default: the config's api_address]
    #[arg(long = "api", value_name = "ADDRESS", value_parser = parse_api_address)]
    #[arg(env = "CHAINSYNC_API_ADDRESS")]
    address: Option<String>,
}

pub(super) fn clear_marks(Arguments { config, address }: &Arguments) -> anyhow::Result<ExitCode> {
    let address = &address.clone().map_or_else(|| find_api_address(config), Ok)?;
    let marks: Vec<BlockReference> = Client::new(TIMEOUT)
        .request_json(Method::DELETE, address, "/invalid-blocks")
        .with_context(|| describe_failure(address))?;
    if marks.is_empty() {
        writeln!(io::stdout(), "no block is marked invalid")?;
    }
    for BlockReference { height, hash } in marks {
        writeln!(io::stdout(), "cleared block {} at height {height}", escape_text(&hash))?;
    }
    Ok(ExitCode::SUCCESS)
}
