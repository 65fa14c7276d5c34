//! `chainsync chain-records list` and `chainsync chain-records remove`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use chainsync::api::ChainRecordDocument;
use chainsync::offline::{OfflineError, list_chain_records, remove_chain_record};
use chainsync_store::OpenError;
use ureq::http::Method;

use super::ConfigArgument;
use super::client::{Credentials, REMOVAL_TIMEOUT, describe_failure, parse_api_address};
use super::format::{escape_text, format_table};

const LIST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The API address of the node, if it runs [default: the config's api_address]
    #[arg(long = "api", value_name = "ADDRESS", value_parser = parse_api_address)]
    address: Option<String>,
    #[command(flatten)]
    credentials: Credentials,
}

/// Accepts what can be a segment of a URL's path unchanged.
pub(super) fn parse_tip(text: &str) -> Result<String, &'static str> {
    let tip = text.trim();
    match !tip.is_empty() && tip.chars().all(|character| character.is_ascii_alphanumeric()) {
        true => Ok(tip.into()),
        false => Err("expected a tip as `chainsync chain-records list` prints it"),
    }
}

/// Removes the records of `removed_tip` and returns them, or without one, returns all. A node that has
/// locked its data directory is asked through its API.
fn run_request(
    arguments: &Arguments,
    removed_tip: Option<&str>,
) -> anyhow::Result<Vec<ChainRecordDocument>> {
    let address = match &arguments.address {
        Some(address) => Some(address.clone()),
        None => {
            let settings = arguments.config.load_settings()?;
            let (chain, paths) = (&*settings.definition.chain, settings.get_store_paths());
            let result = match removed_tip {
                Some(tip) => remove_chain_record(chain, paths, tip),
                None => list_chain_records(chain, paths),
            };
            if !matches!(result, Err(OfflineError::Open(OpenError::Locked { .. }))) {
                return Ok(ChainRecordDocument::from_records(&result?, chain));
            }
            None
        }
    };
    let (method, path, timeout) = match removed_tip {
        Some(tip) => (Method::DELETE, format!("/chain-records/{tip}"), REMOVAL_TIMEOUT),
        None => (Method::GET, "/chain-records".into(), LIST_TIMEOUT),
    };
    let (client, addresses) =
        arguments.credentials.create_client(&arguments.config, address.as_slice(), timeout)?;
    let result = client.request_json(method, &addresses[0], &path);
    match &result {
        Err(error) if error.is::<ureq::Error>() => result.context(describe_failure(&addresses[0])),
        _ => result,
    }
}

pub(super) fn list_records(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let records = run_request(arguments, None)?;
    if records.is_empty() {
        writeln!(io::stdout(), "no chain is recorded")?;
        return Ok(ExitCode::SUCCESS);
    }
    let rows = records.into_iter().map(|it| {
        let height = it.height.map_or("-".into(), |height| height.to_string());
        [it.tip, height, it.shared_height.to_string(), it.total_work, it.origin]
    });
    let titles = ["TIP", "HEIGHT", "SHARED", "WORK", "ORIGIN"].map(String::from);
    write!(io::stdout(), "{}", format_table([titles].into_iter().chain(rows)))?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn remove_record(arguments: &Arguments, tip: &str) -> anyhow::Result<ExitCode> {
    let records = run_request(arguments, Some(tip))?;
    let tip = escape_text(records.first().map_or(tip, |record| &record.tip));
    writeln!(
        io::stdout(),
        "removed the chain with tip {tip}; it counts again if a peer proves it"
    )?;
    Ok(ExitCode::SUCCESS)
}
