//! Finds the addresses to dial.

use std::collections::BTreeSet;
use std::time::Duration;

use chainsync::config::Settings;
use futures_util::future::join_all;
use tokio::net::lookup_host;
use tokio::time::timeout;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps one seed from filling the peer list.
const MAX_ADDRESSES_PER_SEED: usize = 32;

/// Returns the configured peers, or without any, the addresses behind the chain's DNS seeds.
pub(super) async fn find_addresses(settings: &Settings) -> Vec<String> {
    match settings.dns_seeds() {
        [] => settings.file.peers.clone(),
        seeds => resolve_seeds(seeds).await,
    }
}

async fn resolve_seeds(seeds: &[String]) -> Vec<String> {
    let lookups = seeds.iter().map(async |seed| {
        let result = timeout(LOOKUP_TIMEOUT, lookup_host(seed)).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let addresses =
            result.inspect_err(|error| tracing::warn!(seed, %error, "cannot resolve a DNS seed"));
        addresses.into_iter().flatten().take(MAX_ADDRESSES_PER_SEED)
    });
    let addresses: BTreeSet<_> = join_all(lookups).await.into_iter().flatten().collect();
    addresses.iter().map(ToString::to_string).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Numeric addresses and a name without a port cause no DNS query.
    #[tokio::test]
    async fn failed_seed_is_skipped_and_addresses_are_distinct() {
        let seeds = ["127.0.0.1:2", "no-port", "127.0.0.1:1", "127.0.0.1:2"].map(String::from);
        assert_eq!(resolve_seeds(&seeds).await, ["127.0.0.1:1", "127.0.0.1:2"]);
    }
}
