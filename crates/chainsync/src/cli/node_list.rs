//! The options that select the nodes of a command, and the threads that call them.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::ConfigArgument;
use super::client::{Client, Credentials, parse_api_address};
use crate::toml_file::read_text;

const ADDRESS_VARIABLE: &str = "CHAINSYNC_API_ADDRESS";
/// Nodes that do not answer cost one timeout for every this many.
const MAX_CONCURRENT_REQUESTS: usize = 320;

#[derive(Debug, clap::Args)]
pub(super) struct NodeList {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// API addresses, separated by commas or spaces [default: CHAINSYNC_API_ADDRESS, or the config's api_address]
    #[arg(long = "api", value_name = "ADDRESS", num_args = 1.., value_delimiter = ',')]
    #[arg(value_parser = parse_api_address)]
    addresses: Vec<String>,
    /// A file with an API address on each line, used unless --api is given; # starts a comment
    #[arg(long, value_name = "FILE", env = "CHAINSYNC_NODES_FILE")]
    nodes_file: Option<PathBuf>,
    #[command(flatten)]
    credentials: Credentials,
}

impl NodeList {
    /// Also returns the addresses.
    pub(super) fn create_client(&self, timeout: Duration) -> anyhow::Result<(Client, Vec<String>)> {
        // The variable may only configure the node on this host, so it does not override a file.
        let addresses = match (&self.nodes_file, std::env::var(ADDRESS_VARIABLE)) {
            _ if !self.addresses.is_empty() => self.addresses.clone(),
            (Some(path), _) => {
                (read_text(path).map_err(Into::into).and_then(|text| parse_nodes(&text)))
                    .with_context(|| format!("cannot use --nodes-file {}", path.display()))?
            }
            (None, Ok(text)) => (text.split(',').map(parse_api_address).collect::<Result<_, _>>())
                .map_err(|error| anyhow!("invalid {ADDRESS_VARIABLE}: {error}"))?,
            (None, Err(_)) => Vec::new(),
        };
        self.credentials.create_client(&self.config, &addresses, timeout)
    }
}

/// Returns the distinct addresses of `text`. No error quotes a line, since a token file may be named by mistake.
fn parse_nodes(text: &str) -> anyhow::Result<Vec<String>> {
    let (mut addresses, mut seen) = (Vec::new(), BTreeSet::new());
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    for (line, number) in text.lines().zip(1..) {
        let item = line.split_once('#').map_or(line, |(item, _)| item).trim();
        if !item.is_empty() {
            let address = parse_api_address(item)
                .ok()
                .with_context(|| format!("line {number} is not host:port"))?;
            addresses.extend(seen.insert(address.clone()).then_some(address));
        }
    }
    ensure!(!addresses.is_empty(), "it has no address");
    Ok(addresses)
}

/// Returns threads for requests to `node_count` nodes at once.
pub(super) fn create_pool(node_count: usize) -> anyhow::Result<ThreadPool> {
    Ok(ThreadPoolBuilder::new().num_threads(node_count.min(MAX_CONCURRENT_REQUESTS)).build()?)
}

#[cfg(test)]
mod tests {
    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn mutated_file_yields_only_normalized_addresses() {
        let text = "# east\r\n A-1.example \r\n\r\nhttps://b:1/ # signer\na-1.example:9334\n";
        assert_eq!(parse_nodes(text).unwrap(), ["a-1.example:9334", "https://b:1"]);
        assert!(parse_nodes("# a:1").is_err());
        assert_eq!(parse_nodes("# east\ra:1\rb:1\r").unwrap(), ["a:1", "b:1"]);
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let bytes = mutate_bytes(text.as_bytes(), &mut rng);
            for address in parse_nodes(&String::from_utf8_lossy(&bytes)).unwrap_or_default() {
                assert_eq!(parse_api_address(&address), Ok(address));
            }
        }
    }
}
