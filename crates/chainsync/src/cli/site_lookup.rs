//! Resolves the host names of `[sites]` while the node runs.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::time::Duration;

use chainsync::NodeHandle;
use chainsync::config::SitesTable;
use tokio::sync::{oneshot, watch};

use crate::lookup_queue::submit_lookup;

/// The delay after a failed lookup doubles within this range.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
/// A host that is replaced may get another address.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// Answers that arrive within this time make one update.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

/// The last answer for each name.
type Answers = BTreeMap<String, Vec<IpAddr>>;

/// Gives `node` a new map whenever an answer changes. Returns at once if `table` has no host name.
pub(super) async fn update_sites(node: NodeHandle, table: SitesTable, listen_ips: Vec<IpAddr>) {
    let (sender, mut answers) = watch::channel(Answers::new());
    for name in table.list_host_names() {
        tokio::spawn(repeat_lookup(name, sender.clone()));
    }
    drop(sender);
    while answers.changed().await.is_ok() {
        let map = table.build_map(&listen_ips, &answers.borrow_and_update());
        node.set_sites(map);
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}

/// A failure leaves the last answer in place.
async fn repeat_lookup(name: String, answers: watch::Sender<Answers>) {
    let mut retry_delay = RETRY_DELAYS[0];
    loop {
        let delay = match resolve_host(name.clone()).await {
            Ok(ips) => {
                answers.send_if_modified(|it| it.insert(name.clone(), ips.clone()) != Some(ips));
                retry_delay = RETRY_DELAYS[0];
                REFRESH_INTERVAL
            }
            Err(error) => {
                if retry_delay == RETRY_DELAYS[0] {
                    tracing::warn!(name, %error, "cannot resolve a host of [sites]; retrying");
                }
                let next_delay = RETRY_DELAYS[1].min(2 * retry_delay);
                std::mem::replace(&mut retry_delay, next_delay)
            }
        };
        tokio::time::sleep(delay).await;
    }
}

/// Returns the addresses in ascending order.
async fn resolve_host(name: String) -> io::Result<Vec<IpAddr>> {
    let (sender, receiver) = oneshot::channel();
    submit_lookup(move || drop(sender.send((name, 0).to_socket_addrs())))?;
    let mut ips = Vec::from_iter(receiver.await.map_err(io::Error::other)??.map(|it| it.ip()));
    ips.sort();
    Ok(ips)
}
