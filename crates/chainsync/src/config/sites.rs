//! The `[sites]` table.

use std::collections::BTreeMap;
use std::net::IpAddr;

use chainsync_core::SiteMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::{ConfigError, ConfigFile, normalize_address};

/// The limit of DNS. It also keeps a public key, which has 64 digits, from passing as a host name.
const MAX_LABEL_LENGTH: usize = 63;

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
        let is_name = text.contains(char::is_alphabetic)
            && !text.contains([':', '/'])
            && text.split('.').all(|label| label.len() <= MAX_LABEL_LENGTH);
        (is_name && normalize_address(&format!("{text}:1")).is_ok()).then_some(Self::HostName(text))
    }
}

impl SitesTable {
    /// Whether the table names no site.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks every entry without using the network.
    pub(super) fn validate(&self) -> Result<(), ConfigError> {
        self.0.keys().try_for_each(|site| check_site_name(site))?;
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

    /// Returns the host names in the table, which [`SitesTable::build_map`] needs the addresses of.
    pub fn list_host_names(&self) -> Vec<String> {
        let entries = self.parse_entries().unwrap_or_default().into_keys();
        let get_name = |entry| if let Entry::HostName(name) = entry { Some(name) } else { None };
        entries.filter_map(get_name).collect()
    }

    /// Returns the map with the host names that `answers` has; it is empty if the table is invalid.
    /// Finds this node's site by `listen_ips`, or else by the addresses of its network interfaces.
    pub fn build_map(
        &self,
        listen_ips: &[IpAddr],
        answers: &BTreeMap<String, Vec<IpAddr>>,
    ) -> SiteMap {
        let (entries, mut map) = (self.parse_entries().unwrap_or_default(), SiteMap::default());
        if entries.is_empty() {
            return map;
        }
        let mut is_complete = true;
        for (entry, site) in entries {
            // Its identifier must not depend on `answers`.
            map.insert_site(site);
            let ranges = match entry {
                Entry::Range(range) => Some(vec![range]),
                Entry::HostName(name) => {
                    answers.get(&name).map(|ips| ips.iter().copied().map(IpNet::from).collect())
                }
            };
            is_complete &= ranges.is_some();
            for range in ranges.into_iter().flatten() {
                map.insert_range(site, range);
            }
        }
        let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        interfaces.sort_by_key(if_addrs::Interface::is_loopback);
        // A host's own name often resolves to a loopback address that no interface lists.
        let own_ips =
            listen_ips.iter().copied().chain(interfaces.iter().map(if_addrs::Interface::ip));
        let own_site = (own_ips.chain([[127, 0, 1, 1].into()]))
            .filter(|ip| !ip.is_unspecified())
            .find_map(|ip| map.find_site(ip));
        map.set_own_site(own_site);
        if own_site.is_none() && is_complete {
            tracing::warn!(
                "no address of this host is in [sites], so round trips decide which peers are near"
            );
        }
        map
    }
}

/// Refuses a config key that was written below `[sites]`, where it would have no effect.
fn check_site_name(site: &str) -> Result<(), ConfigError> {
    for key in ConfigFile::list_keys() {
        let (position, name) = match key.split_once('.') {
            Some((table, name)) => (format!("directly below [{table}]"), name),
            None => ("above the first [table]".into(), &*key),
        };
        if site.eq_ignore_ascii_case(name) {
            let cause = format!("{site:?} is a config key; move it {position}, or rename the site");
            return Err(ConfigError::invalid_value("sites", cause));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve(text: &str, listen_ip: &str) -> Result<SiteMap, ConfigError> {
        let table: SitesTable = toml::from_str(text).unwrap();
        let answers = [("localhost".into(), vec![[127, 0, 0, 1].into()])].into();
        table.validate().map(|()| table.build_map(listen_ip.parse().ok().as_slice(), &answers))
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
