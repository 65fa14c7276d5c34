//! What a follower's readers get above its commits.

use std::time::{Duration, Instant, SystemTime};

use chainsync::wire::{HeartbeatTime, Message, SignerState};
use chainsync::{BlockId, SigningKey};

use crate::fixture::{TestChain, create_directory, create_executor, stop_node};
use crate::mock::{MockConnection, start_honest_peer};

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
