//! What a follower's readers get above its commits.

use std::time::{Duration, Instant, SystemTime};

use chainsync::offline::import_blocks;
use chainsync::wire::{BlockReference, HeartbeatTime, Message, SignerState};
use chainsync::{BlockEvent, BlockId, BlockQuery, RequestId, SigningKey};

use crate::fixture::{
    TestChain, create_directory, create_executor, stop_node, wait_for_status, wait_until,
};
use crate::mock::{Incoming, MockConnection, start_honest_peer};

#[test]
fn reader_never_gets_the_staged_branch_that_replaces_the_quorum_tip() {
    let [offered, staged] = [100, 200].map(|length| TestChain::generate(20, |_| length));
    let (key, directory) = (SigningKey::from_secret(&[1; 32]), create_directory());
    let mut config = offered.create_config(&[&offered, &staged].map(start_honest_peer));
    config.anchor.signers = [key.public_key()].into();
    let node = (offered.describe_node(directory.path(), config))
        .listen_address(std::net::SocketAddr::from(([127, 0, 0, 1], 0)))
        .start(create_executor(directory.path()))
        .unwrap();
    let mut relay = MockConnection::connect(&offered, node.listen_address().unwrap());
    relay.receive_frame().unwrap();
    let committed = BlockId { height: 0, hash: offered.hashes[0] };
    let steps = [(&offered, true), (&staged, false)].into_iter().cycle();
    for (sequence, (chain, is_synced)) in (0..30).zip(steps) {
        let tip = BlockId { height: 20, hash: chain.hashes[20] };
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let (time, state) =
            (HeartbeatTime { unix_seconds, sequence }, SignerState { committed, tip, is_synced });
        let heartbeat = key.sign_heartbeat(committed.hash, time, state);
        relay.send(&Message::Heartbeats(vec![heartbeat])).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        // The status lags the main log only briefly, so the reader does not sleep.
        while node.get_status().sync.main_tip != tip {
            assert!(Instant::now() < deadline, "timeout with {:#?}", node.get_status());
            assert_ne!(node.read_header(10).ok().map(|it| it.id.hash), Some(staged.hashes[10]));
        }
    }
    stop_node(&node);
}

#[test]
fn withdrawal_of_the_quorum_tip_sends_a_reorg_notice() {
    let chain = TestChain::generate(20, |_| 100);
    let (key, directory) = (SigningKey::from_secret(&[1; 32]), create_directory());
    let mut config = chain.create_config(&[start_honest_peer(&chain)]);
    config.anchor.signers = [key.public_key()].into();
    let node = (chain.describe_node(directory.path(), config))
        .listen_address(std::net::SocketAddr::from(([127, 0, 0, 1], 0)))
        .start(create_executor(directory.path()))
        .unwrap();
    let mut relay = MockConnection::connect(&chain, node.listen_address().unwrap());
    relay.receive_frame().unwrap();
    let (committed, mut reorgs) =
        (BlockId { height: 0, hash: chain.hashes[0] }, node.subscribe_reorgs());
    let mut events = node.stream_blocks(BlockQuery::new(1).follow(true).unconfirmed(true)).unwrap();
    for (sequence, (height, expected)) in (0..).zip([(18, None), (20, None), (15, Some(15))]) {
        let tip = BlockId { height, hash: chain.hashes[height as usize] };
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let state = SignerState { committed, tip, is_synced: true };
        let heartbeat =
            key.sign_heartbeat(committed.hash, HeartbeatTime { unix_seconds, sequence }, state);
        relay.send(&Message::Heartbeats(vec![heartbeat])).unwrap();
        wait_for_status(&node, |status| status.sync.offered_tip == tip);
        assert_eq!(reorgs.try_recv().ok(), expected, "{height}");
        let revert_height = events.find_map(|event| match event.unwrap() {
            BlockEvent::Blocks(batch) => {
                assert!(batch.last_height() <= height);
                (batch.last_height() == height).then_some(None)
            }
            BlockEvent::Revert(fork) => Some(Some(fork.height)),
        });
        assert_eq!(revert_height, Some(expected));
        assert_eq!(node.find_height(&chain.hashes[20]), Ok((height == 20).then_some(20)));
    }
    stop_node(&node);
}

#[test]
fn follower_serves_a_stored_header_above_the_quorum_tip_only_by_name() {
    let chain = TestChain::generate(20, |_| 100);
    let (key, directory) = (SigningKey::from_secret(&[1; 32]), create_directory());
    let blocks = chain.headers.iter().zip(&chain.bodies).skip(1);
    import_blocks(&*chain.rules, directory.path(), blocks).unwrap();
    let mut config = chain.create_config(&[]);
    config.anchor.signers = [key.public_key()].into();
    // The mock peer sends no heartbeat, and answers no ping while the node waits for one.
    config.skips_heartbeat_wait = true;
    let node = (chain.describe_node(directory.path(), config))
        .listen_address(std::net::SocketAddr::from(([127, 0, 0, 1], 0)))
        .start(create_executor(directory.path()))
        .unwrap();
    let mut peer = MockConnection::connect(&chain, node.listen_address().unwrap());
    peer.receive_frame().unwrap();
    let [genesis, signed, tip] =
        [0, 12, 20].map(|it| BlockId { height: it, hash: chain.hashes[it as usize] });
    peer.send(&Message::Signatures(vec![key.sign_block(genesis.hash, signed)])).unwrap();
    wait_for_status(&node, |status| status.sync.committed == signed);
    let mut count_headers = |first: BlockId, stop| {
        let locator = vec![BlockReference::from(first)];
        peer.send(&Message::GetHeaders { id: RequestId(1), locator, stop, max_count: 100 })
            .unwrap();
        loop {
            if let Incoming::Payload(_, bytes) = peer.receive().unwrap() {
                return bytes.len() / chain.headers[0].len();
            }
        }
    };
    assert!(wait_until(|| count_headers(genesis, None) >= 12));
    assert_eq!([count_headers(genesis, None), count_headers(tip, Some(tip.hash))], [12, 20]);
    stop_node(&node);
}
