//! The operator's map from addresses to sites. A peer's own statement never sets its site.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Identifies a site within one [`SiteMap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SiteId(usize);

/// A node's site and its traffic by site. Empty without configured sites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SitesStatus {
    /// The name of the node's own site.
    pub site: Option<String>,
    /// Body bytes received since start from the peers of each site, duplicates included.
    pub site_bytes: BTreeMap<String, u64>,
}

/// Groups of addresses between which traffic is cheap, such as the zones of a cloud.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SiteMap {
    names: Vec<String>,
    /// By network address, without host bits.
    ranges: BTreeMap<IpNet, SiteId>,
    prefix_lengths: BTreeSet<u8>,
    own_site: Option<SiteId>,
}

impl SiteMap {
    /// Returns the site `name`, which is created if it is new. Two maps in which the same sites are
    /// created in the same order give them the same identifiers.
    pub fn insert_site(&mut self, name: &str) -> SiteId {
        SiteId(self.names.iter().position(|other| other == name).unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.names.len() - 1
        }))
    }

    /// Adds `range` to the site `name`, which is created if it is new.
    pub fn insert_range(&mut self, name: &str, range: IpNet) -> SiteId {
        let site = self.insert_site(name);
        self.ranges.insert(range.trunc(), site);
        self.prefix_lengths.insert(range.prefix_len());
        site
    }

    /// Sets the site of this node.
    pub fn set_own_site(&mut self, site: Option<SiteId>) {
        self.own_site = site;
    }

    /// The site of this node, if the map has it.
    pub fn own_site(&self) -> Option<SiteId> {
        self.own_site
    }

    /// Returns the site with the longest prefix that contains `address`.
    pub fn find_site(&self, address: IpAddr) -> Option<SiteId> {
        let address = address.to_canonical();
        let mut lengths = self.prefix_lengths.iter().rev();
        lengths.find_map(|it| self.ranges.get(&IpNet::new(address, *it).ok()?.trunc()).copied())
    }

    /// Whether this node has a site and `address` is in it.
    pub fn is_own_site(&self, address: IpAddr) -> bool {
        self.own_site.is_some() && self.find_site(address) == self.own_site
    }

    /// Returns the name of `site`, or `None` if it is from another map.
    pub fn get_name(&self, site: SiteId) -> Option<&str> {
        self.names.get(site.0).map(String::as_str)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_prefix_decides_also_for_a_mapped_address() {
        let mut sites = SiteMap::default();
        let east = sites.insert_range("east", "10.1.0.0/16".parse().unwrap());
        let west = sites.insert_range("west", "10.1.2.3/32".parse().unwrap());
        assert_eq!(sites.insert_range("east", "fd00::/8".parse().unwrap()), east);
        let actual = ["10.1.2.2", "10.1.2.3", "::ffff:10.1.2.3", "fd00::1", "10.2.0.1"]
            .map(|address| sites.find_site(address.parse().unwrap()));
        assert_eq!(actual, [Some(east), Some(west), Some(west), Some(east), None]);
        assert_eq!(sites.get_name(west), Some("west"));
    }

    #[test]
    fn unlisted_address_is_not_in_the_site_of_an_unlisted_node() {
        let mut sites = SiteMap::default();
        let east = sites.insert_range("east", "10.1.0.0/16".parse().unwrap());
        let [listed, unlisted] = ["10.1.0.1", "10.2.0.1"].map(|address| address.parse().unwrap());
        assert!(!sites.is_own_site(unlisted));
        sites.set_own_site(Some(east));
        assert!(sites.is_own_site(listed) && !sites.is_own_site(unlisted));
    }
}
