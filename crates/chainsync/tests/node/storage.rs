//! Corrupt data and disk faults.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use chainsync::wire::{BlockReference, Message, PayloadKind};
use chainsync::{CorruptionStatus, ReadError};
use chainsync_core::RequestId;
use chainsync_store::fs::memory::{Fault, MemoryFileSystem};
use tempfile::TempDir;

use crate::fixture::{
    TestChain, create_directory, create_executor, get_stall_code, stop_node, wait_for_status,
    wait_until,
};
use crate::mock::{Incoming, MockConnection, start_honest_peer, start_mock_peer};

/// Flips a bit in each copy of `content` under `directory`. Returns the number of copies.
pub(crate) fn corrupt_content(directory: &Path, content: &[u8]) -> usize {
    let corrupt_entry = |path: &Path| {
        if path.is_dir() {
            return corrupt_content(path, content);
        }
        let mut bytes = fs::read(path).unwrap();
        let offset = bytes.windows(content.len()).position(|window| window == content);
        let Some(offset) = offset else { return 0 };
        bytes[offset + content.len() / 2] ^= 1;
        fs::write(path, bytes).unwrap();
        1
    };
    fs::read_dir(directory).unwrap().map(|entry| corrupt_entry(&entry.unwrap().path())).sum()
}

/// Returns a synced directory in which the body at height 30 and the header at 60 are corrupt.
fn create_corrupt_store() -> (Arc<TestChain>, TempDir) {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    assert_eq!(corrupt_content(directory.path(), &chain.bodies[30]), 1);
    assert_eq!(corrupt_content(directory.path(), &chain.headers[60]), 1);
    (chain, directory)
}

#[test]
fn corrupt_data_is_never_served_and_is_refetched() {
    let (chain, directory) = create_corrupt_store();
    let node = chain.start_node(directory.path(), &[]);
    let mut client = MockConnection::connect(&chain, node.listen_address().unwrap());
    for (height, count) in [(30, 1), (35, 10), (60, 1), (65, 10)] {
        client.request_bodies(height, count).unwrap();
        assert_eq!(client.receive_reply(), Incoming::Message(Message::NotFound(RequestId(height))));
    }
    let locator = vec![BlockReference { hash: chain.hashes[0], height: Some(0) }];
    let id = RequestId(100);
    client.send(&Message::GetHeaders { id, locator, stop: None, max_count: 100 }).unwrap();
    assert!(client.receive_reply() == Incoming::Payload(id, chain.headers[1..60].concat()));
    assert_eq!(node.read_body(30), Err(ReadError::Corrupt { height: 30 }));
    assert_eq!(node.read_header(60), Err(ReadError::Corrupt { height: 60 }));
    node.reload(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone()).unwrap();
    assert!(wait_until(|| node.read_body(30).is_ok_and(|body| body.bytes == chain.bodies[30])));
    assert!(wait_until(|| node.read_header(60).is_ok_and(|it| it.bytes == chain.headers[60])));
}

#[test]
fn corrupt_data_is_never_executed_and_is_refetched() {
    let (chain, directory) = create_corrupt_store();
    let (sender, receiver) = std::sync::mpsc::channel();
    let peer = start_mock_peer(&chain, move |connection, id, payload| {
        sender.send(payload.clone()).ok();
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    });
    let (node, executor_directory) =
        (chain.describe_server(directory.path(), &[peer]), create_directory());
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    chain.wait_for_tip(&node);
    // The scan and the executor both report the body, and a report after the repair repeats it.
    let mut payloads = Vec::new();
    assert!(wait_until(|| {
        let repair_count = node.get_status().sync.counters.repairs as usize;
        payloads.extend(receiver.try_iter());
        repair_count == 1 + payloads.len()
    }));
    assert!(payloads.len() <= 2, "{} fetches for two reports", payloads.len());
    payloads.dedup();
    assert!(payloads == chain.bodies[30..=30]);
}

#[test]
fn disk_fault_stalls_and_resumes_automatically() {
    for (fault, stall_code) in [(Fault::DiskFull, "disk_full"), (Fault::Halt, "disk_error")] {
        let (chain, executor_directory) = (TestChain::generate_mixed(), create_directory());
        let file_system = MemoryFileSystem::new(1, true);
        let executor = create_executor(executor_directory.path());
        let rate = executor.rate();
        rate.set(Some(5_000_000));
        let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
        let node = node.file_system(Arc::new(file_system.clone())).start(executor).unwrap();
        let before = wait_for_status(&node, |status| status.sync.committed.height > 100);
        // A refused anchor must not be used when the store is reopened.
        let mut anchor = chainsync_core::Anchor::default();
        anchor.checkpoints.insert(1, chainsync_core::BlockHash([7; 32]));
        node.reload(node.get_peers().into_iter().map(|peer| peer.address).collect(), anchor)
            .unwrap();
        file_system.schedule_fault(0, fault);
        let stalled = wait_for_status(&node, |status| get_stall_code(status) == Some(stall_code));
        assert!(stalled.sync.committed.height >= before.sync.committed.height);
        assert!(stalled.sync.committed.height < chain.tip_height());
        assert_eq!(node.get_peers().len(), 1, "the listed peer is missing during {stall_code}");
        rate.set(None);
        file_system.clear_faults();
        let status = chain.wait_for_tip(&node);
        assert_eq!((status.sync.stall_reason, status.sync.counters.bans), (None, 0));
        assert!(status.storage_faults >= 1);
    }
}

pub(crate) struct ApiServer {
    pub(crate) url: String,
    _runtime: tokio::runtime::Runtime,
}

impl ApiServer {
    pub(crate) fn start(node: &chainsync::NodeHandle) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(chainsync::api::Api::new(node.clone()).serve(listener));
        Self { url, _runtime: runtime }
    }

    pub(crate) fn get_status_code(&self, path: &str) -> u16 {
        self.get_response(path).status().as_u16()
    }

    pub(crate) fn get_response(&self, path: &str) -> ureq::http::Response<ureq::Body> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent =
            config.timeout_global(Some(std::time::Duration::from_secs(60))).build().new_agent();
        agent.get(format!("{}{path}", self.url)).call().unwrap()
    }
}

#[test]
fn blocked_coordinator_fails_the_health_check_until_it_continues() {
    let (chain, executor_directory) = (TestChain::generate(10, |_| 100), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let node = chain.describe_server(Path::new("/data"), &[]);
    let node = node.file_system(Arc::new(file_system.clone()));
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    let api = ApiServer::start(&node);
    let get_health_code = || api.get_status_code("/healthz");
    assert_eq!(get_health_code(), 200);

    // Every file operation waits until the closure returns, the append of new headers included.
    let once = std::sync::Once::new();
    let block_file_system = |_: &mut Vec<u8>| {
        once.call_once(|| {
            node.reload(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone()).unwrap();
            assert!(wait_until(|| get_health_code() == 503));
            assert_eq!(get_stall_code(&node.get_status()), Some("unresponsive"));
        })
    };
    file_system.corrupt_file(Path::new("/data/commit"), block_file_system).unwrap();
    chain.wait_for_tip(&node);
    assert_eq!(get_health_code(), 200);
}

#[test]
fn blocked_coordinator_is_unready_before_it_fails_the_health_check() {
    let (chain, executor_directory) = (TestChain::generate(30, |_| 100), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
    let node = node.file_system(Arc::new(file_system.clone()));
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    let api = ApiServer::start(&node);
    assert!(wait_until(|| api.get_status_code("/readyz") == 200));

    let once = std::sync::Once::new();
    let block_file_system = |_: &mut Vec<u8>| {
        once.call_once(|| {
            let peer = start_honest_peer(&chain.generate_fork(31, |_| 100));
            node.reload(vec![peer.to_string()], chain.anchor.clone()).unwrap();
            assert!(wait_until(|| api.get_status_code("/readyz") == 503));
            assert!(wait_until(|| node.get_status().captured_at.elapsed().as_secs() >= 6));
            assert_eq!(["/readyz", "/healthz"].map(|it| api.get_status_code(it)), [503, 200]);
        })
    };
    file_system.corrupt_file(Path::new("/data/commit"), block_file_system).unwrap();
    assert!(wait_until(|| api.get_status_code("/readyz") == 200));
}

#[test]
fn read_from_a_hanging_disk_ends_and_frees_its_connection() {
    let (chain, executor_directory) = (TestChain::generate(10, |_| 100), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let node =
        chain.describe_server(Path::new("/data"), &[]).file_system(Arc::new(file_system.clone()));
    let api = ApiServer::start(&node.start(create_executor(executor_directory.path())).unwrap());
    let once = std::sync::Once::new();
    let block_file_system =
        |_: &mut Vec<u8>| once.call_once(|| assert_eq!(api.get_status_code("/headers/0"), 503));
    file_system.corrupt_file(Path::new("/data/commit"), block_file_system).unwrap();
    assert_eq!(api.get_status_code("/headers/0"), 200);
}

#[test]
fn one_corrupt_read_starts_a_scan_that_repairs_the_rest() {
    let (chain, directory) = create_corrupt_store();
    for height in [1, 60, 100] {
        assert_eq!(corrupt_content(directory.path(), &chain.bodies[height]), 1);
    }
    let node = chain.start_node(directory.path(), &[]);
    for _ in 0..3 {
        assert_eq!(node.read_body(30), Err(ReadError::Corrupt { height: 30 }));
    }
    let mut expected =
        CorruptionStatus { found_blocks: 4, unrepaired_blocks: 4, scan_height: None };
    wait_for_status(&node, |status| status.corruption == expected);
    node.reload(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone()).unwrap();
    expected.unrepaired_blocks = 0;
    wait_for_status(&node, |status| status.corruption == expected);
    for height in 1..=100 {
        assert!(node.read_body(height).unwrap().bytes == chain.bodies[height as usize]);
    }
}

#[test]
fn lost_or_corrupt_checksums_are_rebuilt_from_intact_bodies_only() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = crate::damage::create_synced_store(&chain);
    assert_eq!(corrupt_content(directory.path(), &chain.bodies[30]), 1);
    let path = directory.path().join("checksums");
    let original = fs::read(&path).unwrap();
    assert_eq!(original.len(), 101 * 8);
    for content in [Vec::new(), vec![0x55; original.len()]] {
        fs::write(&path, content).unwrap();
        let node = chain.start_node(directory.path(), &[]);
        assert!(node.read_body(31).unwrap().bytes == chain.bodies[31]);
        assert_eq!(node.get_status().corruption.found_blocks, 0);
        for _ in 0..2 {
            assert_eq!(node.read_body(30), Err(ReadError::Corrupt { height: 30 }));
        }
        stop_node(&node);
        fs::remove_file(directory.path().join("damage.json")).ok();
        assert_eq!(fs::read(&path).unwrap()[31 * 8..][..8], original[31 * 8..][..8]);
    }
}

/// Clients that do not read fill the API's share of the budget.
#[test]
fn client_that_pauses_frees_its_body_and_still_gets_all_of_it() {
    const BODY_LENGTH: usize = 16 << 20;
    let chain = TestChain::generate_with_limit(1, BODY_LENGTH, |_| BODY_LENGTH, |_| ());
    let directory = create_directory();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let budget = node.compute_minimum_budget();
    let node = node.memory_budget(budget).start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
    let server = ApiServer::start(&node);
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let request_body = || agent.get(format!("{}/blocks/1", server.url)).call().ok();
    let responses: Vec<_> = std::iter::from_fn(request_body).take(10).collect();
    assert!((1..10).contains(&responses.len()));
    assert!(wait_until(|| node.read_body(1).is_ok()));
    for response in responses {
        let body = response.into_body().into_with_config().limit(u64::MAX).read_to_vec();
        assert!(body.unwrap() == chain.bodies[1]);
    }
}

#[test]
#[should_panic(expected = "bug 107: a corrupt header refuses the intact blocks below it")]
fn intact_body_below_a_corrupt_header_is_served() {
    let (chain, directory) = create_corrupt_store();
    let node = chain.start_node(directory.path(), &[]);
    let is_served = node.read_body(31).is_ok_and(|it| it.bytes == chain.bodies[31]);
    assert!(is_served, "bug 107: a corrupt header refuses the intact blocks below it");
}
