//! The block stream and the lookup by hash, in the library and over HTTP.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::sync::Arc;

use chainsync::{Anchor, BlockEvent, BlockHash, BlockQuery, Config, NodeHandle, ReadError};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{
    TestChain, create_directory, create_executor, stop_node, wait_for_status, wait_until,
};
use crate::mock::start_honest_peer;
use crate::storage::{ApiServer, corrupt_content};

fn create_anchor(chain: &TestChain, height: u64) -> Anchor {
    Anchor { checkpoints: [(height, chain.hashes[height as usize])].into(), ..Anchor::default() }
}

struct TestNode {
    node: NodeHandle,
    api: ApiServer,
    directory: TempDir,
}

impl TestNode {
    fn start(chain: &Arc<TestChain>, edit_config: impl FnOnce(&mut Config)) -> Self {
        let (mut config, directory) =
            (chain.create_config(&[start_honest_peer(chain)]), create_directory());
        edit_config(&mut config);
        let expected = (chain.tip_height() - config.confirmation_depth, chain.tip_height());
        config.anchor = create_anchor(chain, expected.0);
        let node = chain.describe_node(directory.path(), config.clone()).memory_budget(512 << 20);
        let node = node.start(create_executor(directory.path())).unwrap();
        wait_for_status(&node, |it| {
            (it.sync.committed.height, it.sync.downloaded_height) == expected
        });
        Self { api: ApiServer::start(&node), node, directory }
    }

    /// Makes the node follow `chain`, and commit it up to at least `height`.
    fn connect_to(&self, chain: &Arc<TestChain>, height: u64) {
        let addresses = vec![start_honest_peer(chain).to_string()];
        self.node.reload(addresses, create_anchor(chain, height)).unwrap();
    }

    #[track_caller]
    fn open_stream(&self, path: &str) -> RecordReader {
        let response = self.api.get_response(path);
        assert_eq!(response.status(), 200, "{path}");
        RecordReader(BufReader::new(response.into_body().into_reader()))
    }

    fn get_buffered_bytes(&self) -> usize {
        self.node.get_status().buffered_bytes
    }
}

/// The height, hash, header and body.
type Record = (u64, BlockHash, Vec<u8>, Vec<u8>);

fn build_record(chain: &TestChain, height: u64) -> Record {
    let index = height as usize;
    (height, chain.hashes[index], chain.headers[index].clone(), chain.bodies[index].clone())
}

struct RecordReader(BufReader<ureq::BodyReader<'static>>);

impl RecordReader {
    fn read_bytes(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).map(|()| bytes)
    }

    fn read_record(&mut self) -> io::Result<Option<Record>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let prefix = self.read_bytes(48)?;
        let height = u64::from_le_bytes(prefix[..8].try_into().unwrap());
        let hash = BlockHash(prefix[8..40].try_into().unwrap());
        let [header_length, body_length] =
            [40, 44].map(|it| u32::from_le_bytes(prefix[it..it + 4].try_into().unwrap()) as usize);
        Ok(Some((height, hash, self.read_bytes(header_length)?, self.read_bytes(body_length)?)))
    }

    #[track_caller]
    fn expect_blocks(&mut self, chain: &TestChain, heights: RangeInclusive<u64>) -> &mut Self {
        for height in heights {
            let record = self.read_record().unwrap().unwrap();
            assert!(record == build_record(chain, height), "got {}, expected {height}", record.0);
        }
        self
    }

    #[track_caller]
    fn expect_revert(&mut self, chain: &TestChain, height: u64) -> &mut Self {
        let expected = (height, chain.hashes[height as usize], Vec::new(), Vec::new());
        assert_eq!(self.read_record().unwrap(), Some(expected));
        self
    }

    #[track_caller]
    fn expect_end(&mut self) {
        assert!(self.read_record().unwrap().is_none());
    }

    /// Returns the height at which the stream fails.
    #[track_caller]
    fn expect_failure(&mut self, chain: &TestChain, mut height: u64) -> u64 {
        while let Ok(record) = self.read_record() {
            assert!(record == Some(build_record(chain, height)), "height {height}");
            height += 1;
        }
        height
    }
}

#[test]
fn any_range_has_exactly_its_blocks() {
    let (chain, mut rng) = (TestChain::generate_mixed(), SmallRng::seed_from_u64(1));
    let test = TestNode::start(&chain, |_| ());
    let random_ranges = (0..10).map(|_| {
        let first_height = rng.random_range(1..=2500);
        (first_height, rng.random_range(first_height..=2500))
    });
    for (from, to) in [(1, 1), (1, 2500), (2500, 2500)].into_iter().chain(random_ranges) {
        for prefix in ["", "/unconfirmed"] {
            let mut stream = test.open_stream(&format!("{prefix}/blocks?from={from}&to={to}"));
            stream.expect_blocks(&chain, from..=to).expect_end();
        }
        let mut expected = (from..=to).map(|height| build_record(&chain, height));
        for event in test.node.stream_blocks(BlockQuery::new(from).last_height(to)).unwrap() {
            let Ok(BlockEvent::Blocks(batch)) = event else { panic!("got {event:?}") };
            for block in batch.iter() {
                let record = (block.height, block.hash, block.header.into(), block.body.into());
                assert!(Some(record) == expected.next(), "height {}", block.height);
            }
        }
        assert_eq!(expected.count(), 0);
    }
}

#[test]
fn query_is_answered_in_full_or_refused() {
    let (chain, mut rng) = (TestChain::generate(50, |_| 100), SmallRng::seed_from_u64(1));
    let test = TestNode::start(&chain, |config| config.confirmation_depth = 10);
    let values = ["0", "1", "39", "40", "41", "42", "50", "51", "52", "-1", "", "x", "1.0", "%ff"];
    let values = [&values[..], &["18446744073709551615", "18446744073709551616"]].concat();
    for _ in 0..500 {
        let (prefix, tip) = *[("", 40), ("/unconfirmed", 50)].choose(&mut rng).unwrap();
        let from = values.choose(&mut rng).unwrap();
        let to = values.choose(&mut rng).filter(|_| rng.random());
        let suffix = to.map_or(String::new(), |to| format!("&to={to}"));
        let path = format!("{prefix}/blocks?from={from}{suffix}");
        let expected_code = match (from.parse::<u64>(), to.map(|it| it.parse()).transpose()) {
            (Err(_), _) | (_, Err(_)) => 400,
            (Ok(from), Ok(Some(to))) if from > to => 400,
            (Ok(from), Ok(to)) if from == 0 || from > tip + 1 || to > Some(tip) => 404,
            (Ok(from), Ok(to)) => {
                test.open_stream(&path)
                    .expect_blocks(&chain, from..=to.unwrap_or(tip))
                    .expect_end();
                200
            }
        };
        assert_eq!(test.api.get_status_code(&path), expected_code, "{path}");
    }
    for path in ["/blocks", "/blocks?from=1&folow=true", "/blocks?from=1&follow=maybe"] {
        assert_eq!(test.api.get_status_code(path), 400, "{path}");
    }
    let mut socket = TcpStream::connect(test.api.url.trim_start_matches("http://")).unwrap();
    socket.write_all(b"GET /blocks?from=1 HTTP/1.0\r\n\r\n").unwrap();
    assert!(io::read_to_string(socket).unwrap().starts_with("HTTP/1.0 505"));
}

#[test]
fn follower_passes_from_history_to_the_tip_and_fails_when_the_node_stops() {
    let chain = TestChain::generate(3000, |_| 3000);
    let test = TestNode::start(&chain.generate_fork(2000, |_| 3000), |_| ());
    let mut stream = test.open_stream("/blocks?from=1&follow=true");
    let mut future_stream = test.open_stream("/blocks?from=2500&to=2600&follow=true");
    let query = BlockQuery::new(3001).follow(true);
    let mut events = test.node.stream_blocks(query).unwrap();
    stream.expect_blocks(&chain, 1..=1000);
    test.connect_to(&chain.generate_fork(2550, |_| 3000), 2550);
    stream.expect_blocks(&chain, 1001..=2550);
    test.connect_to(&chain, 3000);
    stream.expect_blocks(&chain, 2551..=3000);
    future_stream.expect_blocks(&chain, 2500..=2600).expect_end();
    stop_node(&test.node);
    assert_eq!(stream.expect_failure(&chain, 3001), 3001);
    assert!(matches!(events.next(), Some(Err(ReadError::Unavailable { .. }))));
    assert!(events.next().is_none());
}

#[test]
fn unconfirmed_stream_reverts_replaced_blocks_and_committed_stream_never_has_them() {
    // The second reorg is deeper than the list of a client's recent blocks.
    for (old_height, fork_height, revert_height) in [(120, 110, 110), (800, 150, 100)] {
        let new_chain = TestChain::generate(old_height + 60, |_| 100);
        let old_chain =
            new_chain.generate_fork(old_height, |it| 100 + usize::from(it > fork_height));
        let test =
            TestNode::start(&old_chain, |config| config.confirmation_depth = old_height - 100);
        let mut committed_stream = test.open_stream("/blocks?from=1&follow=true");
        let mut streams = [1, old_height, old_height + 1].map(|from| {
            let mut stream =
                test.open_stream(&format!("/unconfirmed/blocks?from={from}&follow=true"));
            stream.expect_blocks(&old_chain, from..=old_height);
            stream
        });
        test.connect_to(&new_chain, 100);
        for stream in &mut streams {
            stream.expect_revert(&new_chain, revert_height);
            stream.expect_blocks(&new_chain, revert_height + 1..=new_chain.tip_height());
        }
        test.connect_to(&new_chain, 160);
        committed_stream.expect_blocks(&new_chain, 1..=160);
    }
}

#[test]
fn paused_client_gets_the_revert_of_blocks_whose_replacements_are_committed() {
    let new_chain = TestChain::generate(200, |_| 100);
    let old_chain = new_chain.generate_fork(120, |height| 100 + usize::from(height > 110));
    let test = TestNode::start(&old_chain, |config| config.confirmation_depth = 20);
    let query = BlockQuery::new(120).follow(true).unconfirmed(true);
    let mut events = test.node.stream_blocks(query).unwrap().map(|event| match event.unwrap() {
        BlockEvent::Blocks(batch) => ("blocks", batch.iter().next().unwrap().hash),
        BlockEvent::Revert(fork) => ("revert", fork.hash),
    });
    assert_eq!(events.next(), Some(("blocks", old_chain.hashes[120])));
    test.connect_to(&new_chain, 180);
    wait_for_status(&test.node, |status| status.sync.committed.height == 180);
    assert_eq!(events.next(), Some(("revert", new_chain.hashes[110])));
    assert_eq!(events.next(), Some(("blocks", new_chain.hashes[111])));
    assert_eq!(test.node.find_height(&old_chain.hashes[111]), Ok(None));
}

#[test]
fn slow_client_gets_a_revert_of_exactly_the_replaced_blocks_that_it_was_sent() {
    let new_chain = TestChain::generate(1010, |_| 50_000);
    let old_chain = new_chain.generate_fork(1000, |height| 50_000 + usize::from(height > 12));
    let test = TestNode::start(&old_chain, |config| config.confirmation_depth = 990);
    let mut stream = test.open_stream("/unconfirmed/blocks?from=1&follow=true");
    stream.expect_blocks(&old_chain, 1..=13);
    // The client's pause exceeds the time for which the server keeps a batch.
    std::thread::sleep(std::time::Duration::from_millis(500));
    test.connect_to(&new_chain, 10);
    wait_for_status(&test.node, |status| status.sync.downloaded_height == 1010);
    let records = std::iter::from_fn(|| stream.read_record().unwrap());
    let revert =
        records.zip(14..).find(|(record, height)| *record != build_record(&old_chain, *height));
    assert!(revert.unwrap().0 == (12, new_chain.hashes[12], Vec::new(), Vec::new()));
    stream.expect_blocks(&new_chain, 13..=1010);
}

#[test]
fn damaged_block_fails_the_stream_after_the_intact_ones_until_it_is_repaired() {
    let chain = TestChain::generate(1000, |_| 10_000);
    let test = TestNode::start(&chain, |_| ());
    test.node.reload(Vec::new(), chain.anchor.clone()).unwrap();
    assert!(wait_until(|| test.node.get_peers().is_empty()));
    assert_eq!(corrupt_content(&test.directory.path().join("segments"), &chain.bodies[700]), 1);
    assert_eq!(test.open_stream("/blocks?from=1").expect_failure(&chain, 1), 700);
    assert_eq!(test.open_stream("/blocks?from=699").expect_failure(&chain, 699), 700);
    assert_eq!(test.api.get_status_code("/blocks?from=700"), 503);
    let last_event = test.node.stream_blocks(BlockQuery::new(1)).unwrap().last();
    assert_eq!(last_event.unwrap().err(), Some(ReadError::Corrupt { height: 700 }));
    test.connect_to(&chain, 1000);
    assert!(wait_until(|| test.api.get_status_code("/blocks?from=700") == 200));
    test.open_stream("/blocks?from=700").expect_blocks(&chain, 700..=1000).expect_end();
}

#[test]
fn pruning_does_not_wait_for_a_paused_client_whose_stream_then_fails() {
    let chain = TestChain::generate(1000, |_| 100_000);
    let trunk = chain.generate_fork(500, |_| 100_000);
    let test = TestNode::start(&trunk, |config| config.retain_blocks = Some(500));
    let mut stream = test.open_stream("/blocks?from=1&follow=true");
    test.connect_to(&chain, 1000);
    wait_for_status(&test.node, |status| status.sync.first_body_height == 501);
    let height = stream.expect_failure(&chain, 1);
    assert_eq!(test.api.get_status_code(&format!("/blocks?from={height}&follow=true")), 404);
    // Bug 3514. A client of unconfirmed blocks discards its last one on 404.
    assert_eq!(test.api.get_status_code("/unconfirmed/blocks?from=500"), 410);
    assert_eq!(test.api.get_status_code("/unconfirmed/blocks?from=1002"), 404);
    test.open_stream("/blocks?from=501").expect_blocks(&chain, 501..=1000).expect_end();
}

#[test]
fn paused_clients_hold_no_body_and_get_the_rest_of_it_only_if_that_is_intact() {
    const BODY_LENGTH: usize = 16 << 20;
    let chain = TestChain::generate_with_limit(2, BODY_LENGTH, |_| BODY_LENGTH, |_| ());
    let test = TestNode::start(&chain, |_| ());
    wait_for_status(&test.node, |status| status.cached_bytes == 0);
    test.node.reload(Vec::new(), chain.anchor.clone()).unwrap();
    let idle_bytes = test.get_buffered_bytes();
    // Together they would exceed the memory that readers may use.
    let mut streams = Vec::from_iter((0..12).map(|_| test.open_stream("/blocks?from=1")));
    let opened_at = std::time::Instant::now();
    wait_for_status(&test.node, |status| {
        status.captured_at > opened_at && status.buffered_bytes < idle_bytes + BODY_LENGTH / 2
    });
    streams[0].expect_blocks(&chain, 1..=2).expect_end();
    let body_end = &chain.bodies[1][BODY_LENGTH - 1000..];
    assert_eq!(corrupt_content(&test.directory.path().join("segments"), body_end), 1);
    assert_eq!(streams[1].expect_failure(&chain, 1), 1);
}

#[test]
fn hash_selects_the_same_block_as_its_height() {
    let chain = TestChain::generate(10_000, |_| 10);
    let test = TestNode::start(&chain, |config| config.confirmation_depth = 10);
    assert!(wait_until(|| test.directory.path().join("hash_index/4096-8191").exists()));
    for height in [1, 4095, 4096, 8191, 8192, 9990, 9991, 10_000] {
        assert_eq!(test.node.find_height(&chain.hashes[height]), Ok(Some(height as u64)));
        let hash = hex::encode_upper(chain.hashes[height].0);
        for path in ["/headers", "/blocks", "/unconfirmed/headers", "/unconfirmed/blocks"] {
            let [expected, actual] = [&height.to_string(), &hash].map(|name| {
                let (parts, mut body) =
                    test.api.get_response(&format!("{path}/{name}")).into_parts();
                (parts.status, parts.status.is_success().then(|| body.read_to_vec().unwrap()))
            });
            assert_eq!(actual, expected, "{path} at {height}");
            assert_eq!(actual.0 == 404, height > 9990 && !path.starts_with("/unconfirmed"));
        }
        let response = test.api.get_response(&format!("/unconfirmed/blocks/{hash}"));
        assert_eq!(response.headers()["chainsync-block-height"], height.to_string());
    }
    assert_eq!(test.api.get_status_code(&format!("/headers/{}", "0".repeat(64))), 404);
    assert_eq!(test.api.get_status_code(&format!("/headers/{}", "a".repeat(63))), 400);
}

/// Bug 3515.
#[test]
fn header_does_not_wait_for_reads_that_lack_memory() {
    let chain = TestChain::generate(400, |_| 500_000);
    let test = TestNode::start(&chain, |_| ());
    let bodies = Vec::from_iter((1..=400).map_while(|height| test.node.read_body(height).ok()));
    assert_eq!(test.node.read_body(bodies.len() as u64 + 1).err(), Some(ReadError::Busy));
    // Each of these reads waits a second for memory, so on all threads they take over 5 s.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let query = BlockQuery::new(bodies.len() as u64 + 1);
    let mut streams = Vec::from_iter((0..200).map(|_| test.node.stream_blocks(query).unwrap()));
    let mut reads = Vec::from_iter(streams.iter_mut().map(|it| Box::pin(it.next_event())));
    runtime.block_on(std::future::poll_fn(|context| {
        assert!(reads.iter_mut().all(|read| read.as_mut().poll(context).is_pending()));
        std::task::Poll::Ready(())
    }));
    assert_eq!(test.api.get_status_code("/headers/1"), 200);
}
