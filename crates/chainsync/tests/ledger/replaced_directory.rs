//! A data directory that is replaced under a node that saves accounts and snapshots.

use std::fs;
use std::num::NonZeroU64;
use std::os::unix::fs::symlink;

use tempfile::TempDir;

use crate::fixture::{create_ledger, start_ledger};
use crate::network::{Network, RunningNode, describe_node};

#[test]
fn last_save_goes_to_the_locked_directory_and_nothing_to_the_one_that_replaces_it() {
    let network = Network::start();
    let [parent, locked, other] = [(); 3].map(|()| TempDir::new().unwrap());
    let [path, new_path] = ["data", "new"].map(|name| parent.path().join(name));
    symlink(locked.path(), &path).unwrap();
    symlink(other.path(), &new_path).unwrap();
    let tables = other.path().join("ledger/tables");
    fs::create_dir_all(&tables).unwrap();
    let node = describe_node(&path, network.create_config(network.create_anchor(50)));
    let node = node.snapshot_interval(NonZeroU64::new(40)).start(create_ledger(&path, 64 << 20));
    let node = RunningNode(node.unwrap());
    network.wait_for_tip(&node, 50);
    fs::rename(new_path, path).unwrap();
    let error = node.0.wait().unwrap_err().to_string();
    assert!(error.contains("no longer the directory"), "{error}");
    assert_eq!(walkdir::WalkDir::new(other.path()).min_depth(1).into_iter().count(), 2);
    assert_eq!(start_ledger(locked.path(), 1 << 20).1.unwrap().height, 50);
}
