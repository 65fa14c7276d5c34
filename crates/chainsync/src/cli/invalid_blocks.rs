//! `chainsync invalid-blocks clear`.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use chainsync::api::BlockReference;
use ureq::http::Method;

use super::ConfigArgument;
use super::client::{Credentials, REMOVAL_TIMEOUT, describe_failure, parse_api_address};
use super::format::escape_text;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The node's API address [default: the config's api_address]
    #[arg(long = "api", value_name = "ADDRESS", value_parser = parse_api_address)]
    #[arg(env = "CHAINSYNC_API_ADDRESS")]
    address: Option<String>,
    #[command(flatten)]
    credentials: Credentials,
}

pub(super) fn clear_marks(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { config, address, credentials } = arguments;
    let (client, addresses) =
        credentials.create_client(config, address.as_slice(), REMOVAL_TIMEOUT)?;
    let address = &addresses[0];
    let marks: Vec<BlockReference> = client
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
