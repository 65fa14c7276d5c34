//! The path to an honest peer corrupts its replies.

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Reply, Server, Settings, build_reply};

/// The harness fails if a block of the lighter fork is released.
#[test]
fn corrupt_headers_of_an_honest_proof_do_not_end_the_hold() {
    let cases = [0.0, 1.0, 5.0].into_iter().flat_map(|it| [(it, true), (it, false)]);
    for (faulty_seconds, has_checksums) in cases {
        let honest = Branch::new(20_000);
        let (fork, served) = (honest.create_fork(0, 19_000, 1, 1), honest.clone());
        let mut is_pending = true;
        let rate = (20_000 * HEADER_LENGTH) as f64 / 10.0;
        let server = Server::new(&honest, rate).with_script(move |now, request| {
            let mut reply = build_reply(&served, request);
            if let Reply::Headers(id, bytes) = &mut reply
                && bytes.len() > 2 * HEADER_LENGTH
                && now >= faulty_seconds
                && std::mem::take(&mut is_pending)
            {
                bytes[HEADER_LENGTH] ^= 1;
                if has_checksums {
                    reply = Reply::AlteredHeaders(*id, std::mem::take(bytes));
                }
            }
            vec![(0.0, reply)]
        });
        let servers = vec![server, Server::new(&fork, 50e6)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.capabilities.has_checksums = has_checksums;
        harness.run_to_height(1, 30.0);
        let peers = harness.coordinator.get_peers(harness.read_clocks());
        assert!(peers[0].last_error.is_some(), "{peers:?}");
    }
}
