//! The `[sites]` table.

use std::collections::BTreeMap;
use std::net::{IpAddr, ToSocketAddrs};

use chainsync_core::SiteMap;
use ipnet::IpNet;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{ConfigError, normalize_address};

/// The host names, addresses and address ranges of each site, by the site's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SitesTable(pub BTreeMap<String, Vec<String>>);

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Range(IpNet),
    HostName(String),
}

impl Entry {
    fn parse(text: &str) -> Option<Self> {
        let text = text.trim().to_lowercase();
        if let Some(range) = text.parse().ok().or(text.parse::<IpAddr>().ok().map(IpNet::from)) {
            return Some(Self::Range(IpNet::trunc(&range)));
        }
        let is_name = text.contains(char::is_alphabetic) && !text.contains([':', '/']);
        (is_name && normalize_address(&format!("{text}:1")).is_ok()).then_some(Self::HostName(text))
    }

    fn resolve_ranges(&self) -> Vec<IpNet> {
        match self {
            Self::Range(range) => vec![*range],
            Self::HostName(name) => {
                let addresses = (name.as_str(), 0).to_socket_addrs().inspect_err(|error| {
                    tracing::warn!(name, %error, "cannot resolve a host of [sites], so it is in none");
                });
                addresses.into_iter().flatten().map(|address| address.ip().into()).collect()
            }
        }
    }
}

impl SitesTable {
    /// Whether the table names no site.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks every entry without using the network.
    pub(super) fn validate(&self) -> Result<(), ConfigError> {
        self.parse_entries().map(drop)
    }

    /// Returns the site of each entry.
    fn parse_entries(&self) -> Result<BTreeMap<Entry, &str>, ConfigError> {
        let mut entries = BTreeMap::new();
        for (site, texts) in &self.0 {
            for text in texts {
                let refuse = |cause: String| {
                    ConfigError::invalid_value("sites", format!("{text:?} in {site:?} {cause}"))
                };
                let entry = Entry::parse(text).ok_or_else(|| {
                    refuse("is not a host name without a port, an IP address, or a range such as \"10.1.0.0/16\"".into())
                })?;
                if let Some(other) = entries.insert(entry, site.as_str()).filter(|it| it != site) {
                    return Err(refuse(format!("is also in {other:?}; remove one")));
                }
            }
        }
        Ok(entries)
    }

    /// Resolves the host names, and finds this node's site by `listen_ip`, or else by the addresses
    /// of its network interfaces.
    pub fn resolve_map(&self, listen_ip: Option<IpAddr>) -> Result<SiteMap, ConfigError> {
        let (entries, mut map) = (self.parse_entries()?, SiteMap::default());
        if entries.is_empty() {
            return Ok(map);
        }
        let resolved = entries.par_iter().map(|(entry, site)| (site, entry.resolve_ranges()));
        for (site, ranges) in resolved.collect::<Vec<_>>() {
            for range in ranges {
                map.insert_range(site, range);
            }
        }
        let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        interfaces.sort_by_key(if_addrs::Interface::is_loopback);
        // A host's own name often resolves to a loopback address that no interface lists.
        let own_ips = listen_ip.into_iter().chain(interfaces.iter().map(if_addrs::Interface::ip));
        let own_site = (own_ips.chain([[127, 0, 1, 1].into()]))
            .filter(|ip| !ip.is_unspecified())
            .find_map(|ip| map.find_site(ip));
        map.set_own_site(own_site);
        if own_site.is_none() {
            tracing::warn!(
                "no address of this host is in [sites], so round trips decide which peers are near"
            );
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve(text: &str, listen_ip: &str) -> Result<SiteMap, ConfigError> {
        toml::from_str::<SitesTable>(text).unwrap().resolve_map(listen_ip.parse().ok())
    }

    #[test]
    fn node_finds_its_site_by_listen_address_or_interface() {
        let text = "east = [' LocalHost ']\nwest = ['127.9.8.7/16', 'FD77::1']";
        for (listen_ip, expected) in [("127.9.0.1", "west"), ("0.0.0.0", "east")] {
            let map = resolve(text, listen_ip).unwrap();
            assert_eq!(map.get_name(map.own_site().unwrap()), Some(expected));
        }
    }

    #[test]
    fn invalid_or_repeated_entry_is_named() {
        for (text, expected) in [
            ("east = ['a.example:9333']", "without a port"),
            ("east = ['10.1.0.0/33']", "\"10.1.0.0/33\" in \"east\""),
            ("east = ['10.1.0']", "is not a host name"),
            ("east = ['10.1.0.1']\nwest = ['10.1.0.1/32']", "is also in \"east\""),
        ] {
            let message = resolve(text, "").unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
