//! The HTTP API of a node in the test's process, whose handle tells when to send a request.

use std::io::{BufRead, BufReader};
use std::sync::Arc;

use chainsync::api::Api;
use chainsync::{BuiltinExecutor, Config, NativeProtocol, Node, NodeHandle};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use ureq::http::Response;

use crate::fixture::{Archive, Branch};
use crate::process::{create_agent, wait_until};

struct EmbeddedNode {
    node: NodeHandle,
    api_url: String,
    _runtime: Runtime,
    _directory: TempDir,
}

impl EmbeddedNode {
    fn start(branch: &Branch, archive: &Archive) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
        let config = Config::new(branch.create_anchor(1), vec![archive.get_address()]);
        let node = Node::new(branch.chain.clone(), protocol, directory.path(), config)
            .start(BuiltinExecutor::new(directory.path(), |digest, _| Ok(*digest)))
            .unwrap();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let api_url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(Api::new(node.clone()).serve(listener));
        Self { node, api_url, _runtime: runtime, _directory: directory }
    }

    fn get_response(&self, path: &str) -> Response<ureq::Body> {
        create_agent().get(format!("{}{path}", self.api_url)).call().unwrap()
    }
}

/// Bug 5106.
#[test]
fn refused_reload_leaves_the_reported_anchor() {
    let branch = Branch::mine(10);
    let archive = Archive::start(&branch);
    let EmbeddedNode { node, .. } = &EmbeddedNode::start(&branch, &archive);
    wait_until("the checkpoint is committed", || node.get_status().sync.committed.height == 1);
    let mut anchor = branch.create_anchor(5);
    anchor.checkpoints.insert(1, branch.get_block_id(2).hash);
    node.reload(Vec::new(), anchor).unwrap();
    node.apply_reload(chainsync::Reload::default()).unwrap();
    assert_eq!(*node.get_anchor(), branch.create_anchor(1));
}

#[test]
fn stream_that_opens_right_after_a_reorg_starts_on_the_new_branch() {
    let trunk = Branch::mine(10);
    let branches = Vec::from_iter((1..=5).map(|count| trunk.clone().extend(count, count)));
    let archives = Vec::from_iter(branches.iter().map(Archive::start));
    let embedded = EmbeddedNode::start(&trunk, &archives[0]);
    for (old_branch, new_archive) in branches.iter().zip(&archives[1..]) {
        let (node, old_tip) = (&embedded.node, old_branch.miner.tip());
        wait_until("the tip is offered", || node.get_status().sync.offered_tip == old_tip);
        let mut reorgs = node.subscribe_reorgs();
        node.reload(vec![new_archive.get_address()], trunk.create_anchor(1)).unwrap();
        wait_until("the reorg is announced", || reorgs.try_recv() == Ok(10));
        let stream = embedded.get_response("/unconfirmed/events").into_body().into_reader();
        let event = String::from_iter(BufReader::new(stream).lines().take(2).map(Result::unwrap));
        assert!(event.starts_with("event: tip"), "{event}");
        assert!(!event.contains(&old_branch.format_hash(old_tip.height)), "{event}");
    }
}

#[test]
fn node_that_has_ended_is_not_ready() {
    let branch = Branch::mine(10);
    let archive = Archive::start(&branch);
    let embedded = EmbeddedNode::start(&branch, &archive);
    wait_until("the node is ready", || embedded.get_response("/readyz").status() == 200);
    embedded.node.shutdown();
    embedded.node.wait().unwrap();
    assert_eq!(embedded.get_response("/readyz").status(), 503);
}
