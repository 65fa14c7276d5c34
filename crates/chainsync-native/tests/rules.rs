//! The spec file, header rules, bodies and execution.

use std::error::Error;

use chainsync_core::{Ancestor, Chain, HeaderError, Work};
use chainsync_native::{
    ChainSpec, ExecutionError, HEADER_LENGTH, Header, Miner, NativeChain, RawHeader, StateDigest,
    TRANSACTION_LENGTH, compute_body_root, decode_transactions, digest_body, hash_header,
    make_body_invalid, make_body_valid, meets_target,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const START_TIME: u64 = 1_700_000_000;

fn create_chain() -> NativeChain {
    NativeChain::new(ChainSpec::default()).unwrap()
}

/// Checks `header` as the child of the miner's tip, with only the ancestors that the trait promises.
fn check_child(chain: &NativeChain, miner: &Miner, header: &RawHeader) -> Result<(), HeaderError> {
    let ancestors = miner.ancestors();
    let ancestors = &ancestors[ancestors.len().saturating_sub(chain.context_depth())..];
    chain.check_header(header, &hash_header(header))?;
    chain.check_context(miner.tip().height + 1, header, ancestors)
}

/// Mines and checks `count` headers, and returns the miner and the headers from genesis on.
fn mine_chain(
    chain: &NativeChain,
    count: u64,
    mut get_timestamp: impl FnMut(u64) -> u64,
) -> (Miner, Vec<Header>) {
    let mut miner = Miner::new(chain);
    let mut headers = vec![Header::decode(chain.genesis_header())];
    for height in 1..=count {
        let mut header = miner.build_header(get_timestamp(height), 0, compute_body_root(&[]));
        let hash = header.mine();
        assert_eq!(check_child(chain, &miner, &header.encode()), Ok(()), "height {height}");
        miner.append_header(&header, hash);
        headers.push(header);
    }
    (miner, headers)
}

#[test]
fn spec_round_trips_and_errors_name_the_key() {
    let text = ChainSpec::default().to_toml();
    let load_spec = |text: &str| -> Result<ChainSpec, Box<dyn Error>> {
        Ok(NativeChain::new(toml::from_str(text)?)?.spec().clone())
    };
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"));
    assert_eq!(load_spec(&windows_text).unwrap(), ChainSpec::default());
    for (valid, invalid, expected) in [
        ("retarget_interval = 16", "retarget_interval = 0", "retarget_interval is 0"),
        ("initial_difficulty = 32", "initial_difficulty = 2000", "from 1 to 1024"),
        ("block_interval_ms = 1000", "block_interval_ms = 0", "block_interval_ms is 0"),
        ("block_interval_ms = 1000", "", "missing field `block_interval_ms`"),
        ("max_difficulty", "top_difficulty", "unknown field `top_difficulty`"),
    ] {
        let error = load_spec(&text.replace(valid, invalid)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn genesis_is_valid_and_commits_to_every_parameter() {
    let chain = create_chain();
    assert_eq!(chain.check_header(chain.genesis_header(), &chain.genesis_hash()), Ok(()));
    let edits: [fn(&mut ChainSpec); 7] = [
        |spec| spec.name.push('x'),
        |spec| spec.genesis_timestamp += 1,
        |spec| spec.block_interval_ms += 1,
        |spec| spec.retarget_interval += 1,
        |spec| spec.initial_difficulty += 1,
        |spec| spec.max_difficulty += 1,
        |spec| spec.max_body_length += 1,
    ];
    for edit_spec in edits {
        let mut spec = ChainSpec::default();
        edit_spec(&mut spec);
        assert_ne!(NativeChain::new(spec).unwrap().genesis_hash(), chain.genesis_hash());
    }
}

#[test]
fn longer_chain_can_have_a_tenth_of_the_work() {
    let chain = create_chain();
    let (honest, _) = mine_chain(&chain, 2000, |height| START_TIME + height);
    let genesis_time = chain.spec().genesis_timestamp;
    let (liar, headers) = mine_chain(&chain, 4000, |height| genesis_time + 4 * height);
    assert_eq!(honest.total_work(), Work::from(1 + 32 * 2000));
    assert!(liar.total_work() * Work::from(10) < honest.total_work());
    assert_eq!([31, 32, 48, 64, 4000].map(|height| headers[height].difficulty), [32, 8, 2, 1, 1]);
}

#[test]
fn fast_blocks_raise_difficulty_up_to_the_maximum() {
    let chain = create_chain();
    let (_, headers) = mine_chain(&chain, 130, |height| START_TIME + height / 2);
    assert_eq!(
        [31, 32, 48, 96, 130].map(|height| headers[height].difficulty),
        [32, 64, 128, 1024, 1024]
    );
    let (_, headers) = mine_chain(&chain, 32, |_| START_TIME);
    assert_eq!(headers[32].difficulty, 128);
}

#[test]
fn resumed_miner_continues_the_same_chain() {
    let chain = create_chain();
    let mut rng = StdRng::seed_from_u64(1);
    let (mut miner, headers) =
        mine_chain(&chain, 511, |height| START_TIME + height + rng.random_range(0..20));
    let recent: Vec<_> =
        headers[512 - chain.context_depth()..].iter().map(Header::encode).collect();
    let mut resumed =
        Miner::resume(&chain, 511, miner.total_work(), recent.iter().map(|header| &header[..]));
    assert_eq!(resumed.mine_header(0, 5, [3; 32]), miner.mine_header(0, 5, [3; 32]));
}

#[test]
fn each_header_rule_rejects_its_violation() {
    let chain = create_chain();
    let (miner, _) = mine_chain(&chain, 40, |height| START_TIME + height);
    let valid = miner.build_header(START_TIME + 41, 0, [0; 32]);
    let check_mined = |mut header: Header| {
        header.mine();
        check_child(&chain, &miner, &header.encode())
    };
    let minimum = START_TIME + 35;
    assert_eq!(check_mined(Header { timestamp: minimum, body_length: 8_000_000, ..valid }), Ok(()));
    assert_eq!(
        check_mined(Header { timestamp: minimum - 1, ..valid }),
        Err(HeaderError::Timestamp { actual: minimum - 1, minimum })
    );
    for actual in [1, 31, 33] {
        let expected = HeaderError::Difficulty { actual, expected: 32 };
        assert_eq!(check_mined(Header { difficulty: actual, ..valid }), Err(expected));
    }
    for difficulty in [0, 1025] {
        assert_eq!(check_mined(Header { difficulty, ..valid }), Err(HeaderError::ProofOfWork));
    }
    let oversized = check_mined(Header { body_length: 8_000_001, ..valid });
    assert!(matches!(oversized, Err(HeaderError::Rule(_))));
    let mut unmined = valid;
    unmined.search_nonce(|hash| !meets_target(hash, 32));
    assert_eq!(check_child(&chain, &miner, &unmined.encode()), Err(HeaderError::ProofOfWork));
}

#[test]
fn difficulty_is_the_mean_number_of_attempts() {
    let (_, headers) = mine_chain(&create_chain(), 4000, |height| START_TIME + height);
    let attempt_count: u64 = headers[1..].iter().map(|header| header.nonce + 1).sum();
    assert!((30..=33).contains(&(attempt_count / 4000)), "{attempt_count}");
}

#[test]
fn arbitrary_headers_and_ancestors_never_panic() {
    let mut rng = StdRng::seed_from_u64(2);
    let max_difficulty = i64::MAX as u64;
    let spec = ChainSpec { max_difficulty, block_interval_ms: 86_400_000, ..Default::default() };
    let chain = NativeChain::new(spec).unwrap();
    for _ in 0..20_000 {
        let header: [u8; HEADER_LENGTH] = rng.random();
        assert_eq!(Header::decode(&header).encode(), header);
        let ancestors: Vec<_> = (0..rng.random_range(1..20))
            .map(|_| Ancestor { timestamp: rng.random(), difficulty: rng.random() })
            .collect();
        assert!(chain.check_header(&header, &hash_header(&header)).is_err());
        assert!(chain.check_context(rng.random_range(0..100), &header, &ancestors).is_err());
        let mut sorted: Vec<_> =
            ancestors.iter().rev().take(11).map(|entry| entry.timestamp).collect();
        sorted.sort_unstable();
        assert_eq!(chain.compute_min_timestamp(&ancestors), sorted[sorted.len() / 2]);
    }
}

fn generate_body(length: usize, rng: &mut StdRng) -> Vec<u8> {
    let mut body = vec![0; length];
    rng.fill(&mut body[..]);
    make_body_valid(&mut body);
    body
}

#[test]
fn body_of_any_length_verifies_and_no_other_does() {
    let (chain, mut rng) = (create_chain(), StdRng::seed_from_u64(3));
    for length in (0..800).chain([1_000_003]) {
        let mut body = generate_body(length, &mut rng);
        let header = Miner::new(&chain).mine_header(0, length as u32, compute_body_root(&body));
        assert_eq!(chain.verify_body(1, &header, &body), Ok(()));
        assert_eq!(decode_transactions(&body).len(), length / TRANSACTION_LENGTH);
        let digest = digest_body(&body).unwrap();
        let extended = [&body[..], &[0]].concat();
        assert!(chain.verify_body(1, &header, &extended).is_err());
        assert_ne!(digest_body(&extended), Ok(digest));
        if length > 0 {
            body[rng.random_range(0..length)] ^= 1 << rng.random_range(0..8);
            assert!(chain.verify_body(1, &header, &body).is_err());
            assert_ne!(digest_body(&body), Ok(digest));
        }
    }
}

#[test]
fn transaction_fields_decode_and_a_negative_amount_fails() {
    let mut body = [&[1; 20][..], &[2; 20], &7i32.to_le_bytes(), &[3; 212]].concat().repeat(2);
    let transaction = decode_transactions(&body).next().unwrap();
    assert_eq!((transaction.sender(), transaction.recipient()), (&[1; 20][..], &[2; 20][..]));
    assert_eq!((transaction.amount(), transaction.memo()), (7, &[3; 212][..]));
    make_body_invalid(&mut body);
    assert_eq!(digest_body(&body), Err(ExecutionError { index: 1, amount: i32::MIN + 7 }));
}

#[test]
fn digests_depend_on_order() {
    let mut body = generate_body(2 * TRANSACTION_LENGTH, &mut StdRng::seed_from_u64(4));
    let digest = digest_body(&body);
    body.rotate_left(TRANSACTION_LENGTH);
    assert_ne!(digest_body(&body), digest);

    let hash = create_chain().genesis_hash();
    let fold_blocks = |digests: &[u64]| {
        digests
            .iter()
            .fold(StateDigest::default(), |state, digest| state.fold_block(&hash, *digest))
    };
    for other in [&[2, 1][..], &[1], &[1, 2, 2]] {
        assert_ne!(fold_blocks(other), fold_blocks(&[1, 2]));
    }
}
