//! A chain whose replies of headers are far longer than its bodies.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use chainsync::offline::import_blocks;
use chainsync::{
    Ancestor, Anchor, BlockHash, BodyError, BuiltinExecutor, Chain, Config, HeaderError,
    HeaderFields, NativeProtocol, Node, NodeError, Work,
};

use crate::fixture::{create_directory, stop_node, wait_for_status};

/// A header is the parent's hash and a timestamp, padded with zeros. Every body is empty.
#[derive(Debug)]
struct PaddedChain {
    genesis_header: Vec<u8>,
}

impl Chain for PaddedChain {
    fn genesis_header(&self) -> &[u8] {
        &self.genesis_header
    }

    fn max_body_length(&self) -> usize {
        1024
    }

    fn block_interval(&self) -> Duration {
        Duration::from_secs(60)
    }

    fn context_depth(&self) -> usize {
        1
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        HeaderFields {
            parent: BlockHash(header[..32].try_into().unwrap()),
            timestamp: u64::from_le_bytes(header[32..40].try_into().unwrap()),
            difficulty: 1,
            body_length: Some(0),
        }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        BlockHash(blake3::hash(header).into())
    }

    fn check_header(&self, _: &[u8], _: &BlockHash) -> Result<(), HeaderError> {
        Ok(())
    }

    fn check_context(&self, _: u64, _: &[u8], _: &[Ancestor]) -> Result<(), HeaderError> {
        Ok(())
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty)
    }

    fn verify_body(&self, _: u64, _: &[u8], body: &[u8]) -> Result<(), BodyError> {
        if body.is_empty() { Ok(()) } else { Err(BodyError("the body is not empty".into())) }
    }
}

/// Syncs `block_count` blocks between two nodes that have their minimum budgets.
fn sync_chain(header_length: usize, block_count: u64) -> Result<(), NodeError> {
    let chain = Arc::new(PaddedChain { genesis_header: vec![0; header_length] });
    let (now, mut parent) =
        (UNIX_EPOCH.elapsed().unwrap().as_secs(), chain.hash_header(chain.genesis_header()));
    let blocks = (1..=block_count).map(|height| {
        let mut header =
            [&parent.0[..], &(now - 60 * (block_count - height)).to_le_bytes()].concat();
        header.resize(header_length, 0);
        parent = chain.hash_header(&header);
        (header, [])
    });
    let directories = [create_directory(), create_directory()];
    let tip = import_blocks(&*chain, directories[0].path(), blocks).unwrap();
    let start_node = |index: usize, peers| {
        let anchor = Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() };
        let (path, protocol) = (directories[index].path(), Arc::new(NativeProtocol::new(&*chain)));
        let node = Node::new(chain.clone(), protocol, path, Config::new(anchor, peers))
            .listen_address("127.0.0.1:0".parse().ok());
        let budget = node.compute_minimum_budget();
        node.memory_budget(budget).start(BuiltinExecutor::new(path, |digest, _| Ok(*digest)))
    };
    let server = start_node(0, Vec::new())?;
    let client = start_node(1, vec![server.listen_address().unwrap().to_string()])?;
    wait_for_status(&client, |status| status.sync.committed == tip);
    [client, server].iter().for_each(stop_node);
    Ok(())
}

/// Bug 5108.
#[test]
fn minimum_budget_serves_and_receives_a_full_reply_of_long_headers() {
    for header_length in [4000, 32_000] {
        sync_chain(header_length, 2100).unwrap();
    }
    assert!(matches!(sync_chain(32_001, 1), Err(NodeError::HeaderTooLong { .. })));
}
