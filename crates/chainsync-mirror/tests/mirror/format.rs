//! Encoding, decoding and the limits of the format.

use chainsync_core::{BlockHash, BlockId, SigningKey, Work};
use chainsync_mirror::{Catalog, Entry, FormatError, Manifest, Pack, Snapshot, Tail};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn create_block(height: u64) -> BlockId {
    BlockId { height, hash: BlockHash([height as u8; 32]) }
}

fn create_pack(first_height: u64, last_height: u64) -> Pack {
    Pack { first_height, last: create_block(last_height), body_length: 30 }
}

fn create_manifest() -> Manifest {
    let (tip, genesis_hash) = (create_block(30), create_block(0).hash);
    Manifest {
        format: Manifest::FORMAT,
        revision: 5,
        tip,
        total_work: Work::from(31),
        genesis_hash,
        header_length: 80,
        first_body_height: 1,
        tail: Some(Tail { first_height: 31, last: create_block(33), total_work: Work::from(34) }),
        tail_pack: None,
        signatures: vec![SigningKey::from_secret(&[1; 32]).sign_block(genesis_hash, tip)],
        snapshots: vec![Snapshot { block: create_block(20), id: [7; 32], length: 999 }],
        snapshot_signatures: Vec::new(),
        catalogs: vec![Catalog { first_height: 1, last: create_block(10) }],
        packs: vec![create_pack(11, 20), create_pack(21, 30)],
    }
}

/// Changes a few digits or other bytes, or the length.
fn mutate_bytes(rng: &mut SmallRng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.random_range(1..3) {
        let index = rng.random_range(0..bytes.len());
        match rng.random_range(0..4) {
            0 => bytes[index] = rng.random(),
            1 => bytes[index] = rng.random_range(b'0'..=b'9'),
            2 => drop(bytes.splice(index..index, *b"184467440737095516")),
            _ => drop(bytes.remove(index)),
        }
    }
    bytes
}

#[test]
fn released_manifest_decodes_and_encodes_unchanged() {
    let (bytes, manifest) = (include_bytes!("format_1.json"), create_manifest());
    assert_eq!(Manifest::decode(bytes).as_ref(), Ok(&manifest));
    assert_eq!(manifest.encode(), bytes);
    let hash = "14".repeat(32);
    let expected = format!("packs/000000000011-000000000020-30-{hash}.pack");
    assert_eq!(manifest.packs[0].path().as_ref(), expected);
    assert_eq!(Pack::parse_path(&expected.into()), Some(manifest.packs[0]));
    assert_eq!(Manifest::decode(br#"{"format":2}"#), Err(FormatError::UnknownFormat(2)));
}

#[test]
fn polled_range_has_the_revision_and_the_tip() {
    let tip = create_block(999_999_999_999);
    let bytes = Manifest { revision: u64::MAX, tip, ..create_manifest() }.encode();
    let prefix = str::from_utf8(&bytes[..Manifest::POLL_RANGE.end as usize]).unwrap();
    assert!(prefix.contains(&u64::MAX.to_string()) && prefix.contains(&"ff".repeat(32)));
}

#[test]
fn mutated_manifest_is_refused_or_covers_its_heights() {
    let (mut rng, mut valid_count) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..30_000 {
        let bytes = mutate_bytes(&mut rng, create_manifest().encode());
        let Ok(manifest) = Manifest::decode(&bytes) else { continue };
        valid_count += 1;
        for height in 0..40 {
            let heights = manifest.find_entry(height).map(|entry| match entry {
                Entry::Pack(pack) => pack.heights(),
                Entry::Catalog(catalog) => catalog.first_height..catalog.last.height + 1,
            });
            let expected = (1..=manifest.tip.height).contains(&height).then_some(true);
            assert_eq!(heights.map(|it| it.contains(&height)), expected);
        }
        assert!(manifest.packs.iter().all(|it| it.compute_length(manifest.header_length) > 0));
    }
    assert!(valid_count > 1000);
}

#[test]
fn mutated_catalog_is_refused_or_covers_its_heights() {
    let (mut rng, mut valid_count) = (SmallRng::seed_from_u64(2), 0);
    let catalog = Catalog { first_height: 11, last: create_block(30) };
    for _ in 0..30_000 {
        let bytes = mutate_bytes(&mut rng, Catalog::encode_packs(&create_manifest().packs));
        let Ok(packs) = catalog.decode_packs(&bytes) else { continue };
        valid_count += 1;
        for height in 0..40 {
            let pack = Catalog::find_pack(&packs, height);
            let expected = (11..=30).contains(&height).then_some(true);
            assert_eq!(pack.map(|it| it.heights().contains(&height)), expected);
        }
    }
    assert!(valid_count > 1000);
}

#[test]
fn offsets_locate_each_run_of_bodies_and_mutated_ones_stay_in_the_pack() {
    let mut rng = SmallRng::seed_from_u64(3);
    for _ in 0..10_000 {
        let lengths: Vec<u32> = (0..10).map(|_| rng.random_range(0..3)).collect();
        let pack = Pack { body_length: lengths.iter().sum(), ..create_pack(11, 20) };
        let mut bytes = vec![0; pack.body_length as usize + 10 * 80];
        bytes.extend(Pack::encode_offsets(lengths.iter().copied()));
        assert_eq!(bytes.len() as u64, pack.compute_length(80));
        let start = rng.random_range(11..=20);
        let heights = start..rng.random_range(start + 1..=21);
        let range = pack.locate_offsets(80, heights.clone());
        let bytes = bytes[range.start as usize..range.end as usize].to_vec();
        let sum = |height: u64| u64::from(lengths[..height as usize - 11].iter().sum::<u32>());
        let offsets = pack.decode_offsets(heights.clone(), &bytes).unwrap();
        assert_eq!(offsets.locate_bodies(heights.clone()), sum(heights.start)..sum(heights.end));
        if let Ok(offsets) = pack.decode_offsets(heights.clone(), &mutate_bytes(&mut rng, bytes)) {
            for range in heights.map(|height| offsets.locate_bodies(height..height + 1)) {
                assert!([range.start, range.end, pack.body_length.into()].is_sorted());
            }
        }
    }
}

#[test]
fn skeleton_has_each_multiple_of_the_stride_and_detects_any_wrong_byte() {
    assert!(create_pack(1, 4095).encode_skeleton(|it| create_block(it).hash).is_empty());
    let pack = create_pack(1025, 6144);
    let bytes = pack.encode_skeleton(|height| create_block(height / 1024).hash);
    let entries = pack.decode_skeleton(&bytes).unwrap();
    let expected = (2..=6).map(|it| BlockId { height: it * 1024, ..create_block(it) });
    assert_eq!(entries, Vec::from_iter(expected));
    assert_eq!(pack.compute_length(80), 30 + 5120 * 84 + bytes.len() as u64);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(
            pack.decode_skeleton(&changed).is_err()
                && pack.decode_skeleton(&bytes[..index]).is_err()
        );
    }
}

/// Bug 4107. The parser's error would quote the string.
#[test]
fn long_string_is_refused_before_it_is_parsed() {
    for end in ["\"}", ""] {
        let text = format!("{{\"format\":\"\\\"{}{end}", "\x7f".repeat(1 << 20));
        let error = Manifest::decode(text.as_bytes()).unwrap_err();
        assert!(error.to_string().contains("a string is longer than 4 KiB"), "{error}");
    }
}

#[test]
fn longest_catalog_is_within_its_limit() {
    let first_height = 999_000_000_000;
    let create_long_pack = |height| Pack { body_length: u32::MAX, ..create_pack(height, height) };
    let packs =
        Vec::from_iter((first_height..).take(Catalog::MAX_PACK_COUNT).map(create_long_pack));
    let (catalog, mut bytes) =
        (Catalog { first_height, last: packs.last().unwrap().last }, Catalog::encode_packs(&packs));
    assert!(bytes.len() < 90_000);
    assert_eq!(catalog.decode_packs(&bytes).unwrap(), packs);
    bytes.resize(Catalog::MAX_LENGTH + 1, b' ');
    assert!(catalog.decode_packs(&bytes).is_err());
}
