//! `chainsync invalid-blocks clear`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use chainsync::api::BlockReference;
use chainsync::config::DEFAULT_API_ADDRESS;
use ureq::http::Method;

use super::client::{Client, describe_failure, parse_api_address};
use super::format::escape_text;

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The node's API address, on this host
    #[arg(long = "api", value_name = "ADDRESS", value_parser = parse_api_address)]
    #[arg(env = "CHAINSYNC_API_ADDRESS", default_value_t = DEFAULT_API_ADDRESS.to_string())]
    address: String,
}

pub(super) fn clear_marks(Arguments { address }: &Arguments) -> anyhow::Result<ExitCode> {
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
