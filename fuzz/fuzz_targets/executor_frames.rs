//! The frames that an engine sends on the executor socket.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/snapshot/chain.rs"]
mod chain;
#[path = "../../crates/chainsync/src/socket_executor/frame.rs"]
mod frame;
#[path = "../../crates/chainsync/src/snapshot/manifest.rs"]
mod manifest;

use bytes::BytesMut;
use chain::SnapshotChain;
use chainsync::Block;
use chainsync_fuzz::write_seeds;
use manifest::SnapshotManifest;

fn generate_seeds() -> [Vec<u8>; 7] {
    [(0x81, 48), (0x81, 60), (0x82, 48), (0x83, 50), (0x84, 0), (0x85, 9), (0x86, 0)].map(
        |(frame_type, length)| {
            [vec![length, 0, 0, 0, frame_type], vec![b'a'; length.into()]].concat()
        },
    )
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("executor_frames", generate_seeds()),
    |input: &[u8]| check_input(input)
);

fn check_input(mut input: &[u8]) {
    let mut buffer = BytesMut::from(input);
    while let Ok(Some(_)) = frame::decode_reply(&mut buffer) {
        let frame_length = 5 + u32::from_le_bytes(input.as_chunks().0[0]) as usize;
        assert!(matches!(frame::decode_reply(&mut input[..frame_length - 1].into()), Ok(None)));
        input = &input[frame_length..];
        assert_eq!(buffer, input);
    }
}
