//! What the fuzz targets share.

use std::fs;
use std::path::Path;

use chainsync_core::FleetKeys;
use chainsync_core::codec_harness::{Endpoint, Received};
use chainsync_core::wire::{Claim, Hello, Protocol};
use rand::SeedableRng;
use rand::rngs::SmallRng;

/// Writes valid inputs to the default corpus directory of `target_name`.
pub fn write_seeds(target_name: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target_name);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Starts a connection.
pub fn create_endpoint(protocol: &dyn Protocol, is_outbound: bool) -> Endpoint {
    let (claim, fleet_keys) = (Claim::default(), FleetKeys::default());
    Endpoint::new(protocol, Hello { nonce: 3, is_outbound, unix_seconds: 0, claim, fleet_keys })
}

/// Decodes `stream` whole and in fragments, and asserts that the results and replies are equal.
/// Returns nothing if the codec rejects it.
pub fn decode_stream(create_receiver: impl Fn() -> Endpoint, stream: &[u8]) -> Vec<Received> {
    let (mut whole, mut fragmented) = (create_receiver(), create_receiver());
    let result = whole.receive_bytes(stream);
    let mut rng = SmallRng::seed_from_u64(stream.len() as u64);
    assert_eq!(fragmented.receive_fragments(stream, &mut rng), result);
    assert_eq!(fragmented.output, whole.output);
    result.unwrap_or_default()
}
