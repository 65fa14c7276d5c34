//! The reported bottleneck names the peers only if more of them would help.

use std::os::unix::net::UnixListener;
use std::sync::mpsc::channel;

use chainsync::{Bottleneck, BuiltinExecutor, Executor, SocketExecutor};

use crate::fixture::{TestChain, create_directory, get_stall_code, wait_for_status};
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
