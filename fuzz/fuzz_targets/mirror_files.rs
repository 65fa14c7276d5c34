//! A mirror's manifest, its catalogs, and the names and offsets of its packs.

#![no_main]

use chainsync_core::SigningKey;
use chainsync_fuzz::write_seeds;
use chainsync_mirror::{Catalog, Manifest, Pack};

const MANIFEST: &[u8] = include_bytes!("../../crates/chainsync-mirror/tests/mirror/format_1.json");

fn generate_seeds() -> [Vec<u8>; 4] {
    let mut manifest = Manifest::decode(MANIFEST).unwrap();
    let snapshot = chainsync_core::SnapshotId { block: manifest.tip, manifest_hash: [7; 32] };
    manifest
        .snapshot_signatures
        .push(SigningKey::from_secret(&[1; 32]).sign_snapshot(manifest.genesis_hash, snapshot));
    let path = manifest.packs[0].path().to_string();
    [
        manifest.encode(),
        Catalog::encode_packs(&manifest.packs),
        path.into(),
        Pack::encode_offsets([3; 10]),
    ]
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("mirror_files", generate_seeds()),
    |input: &[u8]| check_input(input)
);

fn check_packs(packs: &[Pack], header_length: u32) {
    for pack in packs {
        assert_eq!(Pack::parse_path(&pack.path()), Some(*pack));
        assert_eq!(Catalog::find_pack(packs, pack.last.height), Some(*pack));
        assert!(
            pack.locate_headers(header_length, pack.heights()).end
                < pack.compute_length(header_length)
        );
    }
}

fn check_input(input: &[u8]) {
    if let Ok(manifest) = Manifest::decode(input) {
        assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Ok(&manifest));
        let tip_height = manifest.tip.height;
        for height in [0, 1, tip_height / 2, tip_height, tip_height + 1] {
            assert_eq!(manifest.find_entry(height).is_some(), (1..=tip_height).contains(&height));
        }
        check_packs(&manifest.packs, manifest.header_length);
    }
    let block = chainsync_core::BlockId { height: 30, hash: chainsync_core::BlockHash([30; 32]) };
    if let Ok(packs) = (Catalog { first_height: 11, last: block }).decode_packs(input) {
        assert!((11..=30).all(|height| Catalog::find_pack(&packs, height).is_some()));
        check_packs(&packs, 80);
    }
    _ = Pack::parse_path(&String::from_utf8_lossy(input).as_ref().into());
    let pack = Pack { first_height: 21, last: block, body_length: 30 };
    for heights in [21..31, 23..31] {
        let Ok(offsets) = pack.decode_offsets(heights.clone(), input) else { continue };
        for height in heights {
            let range = offsets.locate_bodies(height..height + 1);
            assert!(range.start <= range.end && range.end <= pack.body_length.into());
        }
    }
}
