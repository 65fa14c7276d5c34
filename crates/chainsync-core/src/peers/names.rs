//! The items of the peer list, and when each host name is looked up.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use super::address_book::canonicalize_address;
use crate::meter::Seconds;
use crate::timeouts::{HOLD_DURATION, REDIAL_INTERVAL};
use crate::wire::ProtocolKind;

/// Marks an item of the peer list that speaks the native protocol.
pub const NATIVE_SCHEME: &str = "native://";
/// A server may answer with a different subset each time, so an address is kept for this long
/// after the last answer that had it.
const ADDRESS_LIFETIME: Seconds = 600.0;
/// Addresses that all names share equally, and the least and the most for one name.
const MAX_RESOLVED_COUNT: usize = 8192;
const ADDRESS_COUNT_PER_NAME: (usize, usize) = (8, 1024);

/// Splits an item of the peer list into its protocol and `host:port`.
pub fn split_scheme(item: &str) -> (ProtocolKind, &str) {
    match item.strip_prefix(NATIVE_SCHEME) {
        Some(rest) => (ProtocolKind::Native, rest),
        None => (ProtocolKind::Chain, item),
    }
}

#[derive(Debug, Default)]
pub(super) struct Name {
    /// Each with the time of the last answer that had it.
    pub(super) addresses: BTreeMap<SocketAddr, Seconds>,
    pub(super) last_error: Option<String>,
    pub(super) is_pending: bool,
    is_literal: bool,
    answered_at: Option<Seconds>,
    listed_at: Seconds,
}

impl Name {
    /// Whether it has yet to give its first address, and has been listed for less than a full hold.
    pub(super) fn is_untried(&self, now: Seconds) -> bool {
        self.addresses.is_empty() && now < self.listed_at + HOLD_DURATION
    }
}

/// How much the node needs the next answer for a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    Periodic,
    /// The node needs blocks that another address may have.
    Urgent,
    /// Held blocks wait for its first address.
    Awaited,
}

impl Urgency {
    fn get_lookup_interval(self) -> Seconds {
        match self {
            Self::Periodic => 60.0,
            Self::Urgent => 3.0,
            Self::Awaited => REDIAL_INTERVAL,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Names {
    names: BTreeMap<Arc<str>, Name>,
}

impl Names {
    pub(super) fn iter(&self) -> impl Iterator<Item = (&Arc<str>, &Name)> {
        self.names.iter()
    }

    /// Whether `item` is listed, and has no address.
    pub(super) fn lacks_addresses(&self, item: &str) -> bool {
        self.names.get(item).is_some_and(|name| name.addresses.is_empty())
    }

    /// Replaces the list. Items that stay keep their addresses.
    pub(super) fn set_items(&mut self, now: Seconds, items: &[String]) {
        let mut previous = std::mem::take(&mut self.names);
        for item in items {
            self.names.entry(item.as_str().into()).or_insert_with(|| {
                previous.remove(item.as_str()).unwrap_or_else(|| {
                    let address = split_scheme(item).1.parse().ok().map(canonicalize_address);
                    let addresses = address.map(|address| (address, 0.0)).into_iter().collect();
                    let is_literal = address.is_some();
                    Name { addresses, is_literal, listed_at: now, ..Name::default() }
                })
            });
        }
    }

    /// Adds `mirrors` until the next [`Names::set_items`].
    pub(super) fn add_mirrors(&mut self, mirrors: &[String]) {
        for item in mirrors {
            let addresses = [(super::compute_mirror_address(item), 0.0)].into();
            let name = Name { addresses, is_literal: true, ..Name::default() };
            self.names.insert(item.as_str().into(), name);
        }
    }

    /// Takes the addresses of the items that `previous` has too. Its times are behind by `offset`.
    pub(super) fn restore_addresses(&mut self, previous: Self, offset: Seconds) {
        for (item, Name { addresses, listed_at, .. }) in previous.names {
            if let Some(name) = self.names.get_mut(&item) {
                name.addresses.extend(addresses.into_iter().map(|(it, at)| (it, at + offset)));
                name.listed_at = listed_at + offset;
            }
        }
    }

    /// Returns the items whose lookup starts now, the longest waiting first, so that at most
    /// `max_count` are pending. A name has one lookup at a time, so one that blocks delays no other.
    pub(super) fn poll_lookups(
        &mut self,
        now: Seconds,
        max_count: usize,
        get_urgency: impl Fn(&str, &Name) -> Urgency,
    ) -> Vec<String> {
        let is_due = |item: &str, name: &Name| {
            let age = name.answered_at.map_or(f64::INFINITY, |at| now - at);
            !name.is_literal
                && !name.is_pending
                && age > get_urgency(item, name).get_lookup_interval()
        };
        let pending_count = self.names.values().filter(|name| name.is_pending).count();
        let mut due: Vec<_> =
            self.names.iter_mut().filter(|(item, name)| is_due(item, name)).collect();
        due.sort_by_key(|(_, name)| name.answered_at.map(|at| at as u64));
        due.truncate(max_count.saturating_sub(pending_count));
        due.iter_mut().for_each(|(_, name)| name.is_pending = true);
        due.into_iter().map(|(item, _)| item.to_string()).collect()
    }

    /// Merges an answer. A failure removes no address, and the limit spares one that `is_connected`.
    pub(super) fn handle_answer(
        &mut self,
        now: Seconds,
        item: &str,
        result: Result<Vec<SocketAddr>, String>,
        is_connected: impl Fn(&SocketAddr) -> bool,
    ) {
        let (min_count, max_count) = ADDRESS_COUNT_PER_NAME;
        let max_count = (MAX_RESOLVED_COUNT / self.names.len().max(1)).clamp(min_count, max_count);
        let Some(name) = self.names.get_mut(item) else { return };
        (name.is_pending, name.answered_at) = (false, Some(now));
        name.last_error = result.as_ref().err().cloned();
        let Ok(addresses) = result else { return };
        name.addresses.extend(addresses.into_iter().map(|it| (canonicalize_address(it), now)));
        let mut addresses: Vec<_> = std::mem::take(&mut name.addresses).into_iter().collect();
        addresses.retain(|(_, at)| now - at < ADDRESS_LIFETIME);
        addresses.sort_by_key(|(address, at)| (!is_connected(address), (now - at) as u64));
        name.addresses = addresses.into_iter().take(max_count).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_merge_and_a_failure_removes_nothing() {
        let mut names = Names::default();
        names.set_items(0.0, &["fleet.example:1".into(), "192.0.2.9:1".into()]);
        assert_eq!(names.poll_lookups(0.0, 8, |_, _| Urgency::Urgent), ["fleet.example:1"]);
        assert!(names.poll_lookups(100.0, 8, |_, _| Urgency::Urgent).is_empty());
        let [first, second] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 1)));
        let mut answer = |now, result| {
            names.handle_answer(now, "fleet.example:1", result, |_| false);
            names.names["fleet.example:1"].addresses.keys().copied().collect::<Vec<_>>()
        };
        assert_eq!(answer(0.0, Ok(vec![first])), [first]);
        assert_eq!(answer(60.0, Ok(vec![second])), [first, second]);
        assert_eq!(answer(1000.0, Err("timeout".into())), [first, second]);
        assert_eq!(answer(1060.0, Ok(vec![second])), [second]);
    }
}
