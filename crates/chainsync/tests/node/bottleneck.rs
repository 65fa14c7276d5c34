//! The reported bottleneck names the peers only if more of them would help.

use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::channel;

use chainsync::{Bottleneck, BuiltinExecutor, Executor, SocketExecutor, SyncState};
use chainsync_store::fs::memory::MemoryFileSystem;

use crate::fixture::{
    TestChain, create_directory, create_executor, get_stall_code, stop_node, wait_for_status,
};
use crate::mock::start_honest_peer;

/// Empty bodies leave no backlog in bytes.
fn assert_executor_is_the_bottleneck(executor: impl Executor) {
    let (chain, directory) = (TestChain::generate(50, |_| 0), create_directory());
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(executor).unwrap();
    let status = wait_for_status(&node, |status| get_stall_code(status) == Some("executor"));
    assert_eq!(status.sync.bottleneck, Bottleneck::Executor);
}

#[test]
fn engine_that_stops_before_its_handshake_is_the_bottleneck() {
    let directory = create_directory();
    let path = directory.path().join("engine.sock");
    let _listener = UnixListener::bind(&path).unwrap();
    let chain = TestChain::generate(1, |_| 0);
    assert_executor_is_the_bottleneck(SocketExecutor::new(&path, chain.rules.clone()));
}

#[test]
fn executor_that_stops_within_a_block_is_the_bottleneck() {
    let (directory, (_sender, receiver)) = (create_directory(), channel());
    assert_executor_is_the_bottleneck(BuiltinExecutor::new(directory.path(), move |digest, _| {
        Ok(receiver.recv().unwrap_or(*digest))
    }));
}

#[test]
fn check_of_the_store_after_a_start_is_a_disk_bottleneck() {
    let (chain, directory) = (TestChain::generate(400, |_| 5000), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let start_node = || {
        let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
        node.file_system(Arc::new(file_system.clone())).start(create_executor(directory.path()))
    };
    let node = start_node().unwrap();
    chain.wait_for_tip(&node);
    stop_node(&node);
    file_system.pause_reads(Some("scrubber"));
    let node = start_node().unwrap();
    let status = wait_for_status(&node, |status| status.sync.bottleneck == Bottleneck::Disk);
    assert_eq!(status.sync.state, SyncState::Syncing);
    file_system.pause_reads(None);
    wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
}
