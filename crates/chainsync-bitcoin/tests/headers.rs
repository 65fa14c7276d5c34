//! Header rules and presets.

use chainsync_bitcoin::{BitcoinChain, HEADER_LENGTH, Preset, build_regtest_header};
use chainsync_core::{Ancestor, BlockHash, Chain, HeaderError, Work};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const LIMIT_BITS: u32 = 0x1d00_ffff;
const HARD_BITS: u32 = 0x1c05_a3f4;
const START_TIME: u32 = 1_700_000_000;

fn build_header(version: i32, timestamp: u32, bits: u32) -> [u8; HEADER_LENGTH] {
    let mut header = build_regtest_header(&BlockHash::default(), &[0; 32], timestamp);
    header[..4].copy_from_slice(&version.to_le_bytes());
    header[72..76].copy_from_slice(&bits.to_le_bytes());
    header
}

/// Builds 2,016 ancestors that are 600 s apart and end at [`START_TIME`].
fn build_ancestors(bits: u32) -> Vec<Ancestor> {
    let timestamps = (0..2016).rev().map(|age| u64::from(START_TIME) - 600 * age);
    timestamps.map(|timestamp| Ancestor { timestamp, difficulty: bits.into() }).collect()
}

/// Returns the bits that `check_context` requires, which it reports for a header with none.
fn get_required_bits(
    preset: &'static Preset,
    height: u64,
    timestamp: u32,
    ancestors: &[Ancestor],
) -> u32 {
    match BitcoinChain::new(preset).check_context(height, &build_header(4, timestamp, 0), ancestors)
    {
        Err(HeaderError::Difficulty { actual: 0, expected }) => expected as u32,
        result => panic!("expected a difficulty error, got {result:?}"),
    }
}

#[test]
fn every_genesis_has_its_published_hash_and_valid_work() {
    for (name, expected, work) in [
        (
            "bitcoin",
            "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f",
            0x1_0001_0001u64,
        ),
        (
            "bitcoin-testnet4",
            "00000000da84f2bafbbc53dee25a72ae507ff4914b867c565be350b0da8bf043",
            0x1_0001_0001,
        ),
        ("bitcoin-regtest", "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206", 2),
        ("Litecoin-Regtest", "530827f38f93b43ed12af0b3ad25a288dc02ed74d6d7857862df51fc56c416f9", 2),
    ] {
        let preset = Preset::find_by_name(name).unwrap();
        let chain = BitcoinChain::new(preset);
        assert_eq!(chain.format_hash(&chain.genesis_hash()), expected);
        assert_eq!(chain.check_header(chain.genesis_header(), &chain.genesis_hash()), Ok(()));
        let bits = chain.parse_header(chain.genesis_header()).difficulty;
        assert_eq!(chain.compute_work(bits), Work::from(work));
        let is_regtest = work == 2;
        assert_eq!(preset.get_anchor().is_empty(), is_regtest);
        assert_eq!(preset.get_seed_addresses().is_empty(), is_regtest);
        assert!(preset.get_anchor().checkpoints.values().all(|hash| hash.0.ends_with(&[0; 4])));
    }
    assert!(Preset::find_by_name("dogecoin").is_none());
}

/// The values are those of `src/test/pow_tests.cpp` in Bitcoin Core.
#[test]
fn retargeting_matches_mainnet_vectors() {
    for (height, first_time, last_time, bits, expected) in [
        (32_256, 1_261_130_161, 1_262_152_739, LIMIT_BITS, 0x1d00_d86a), // The first change.
        (2016, 1_231_006_505, 1_233_061_996, LIMIT_BITS, LIMIT_BITS),    // Capped at the limit.
        (68_544, 1_279_008_237, 1_279_297_671, HARD_BITS, 0x1c01_68fd),  // A quarter.
        (68_544, 1_279_297_671, 1_279_008_237, HARD_BITS, 0x1c01_68fd),  // A negative timespan.
        (46_368, 1_263_163_443, 1_269_211_443, 0x1c38_7f6f, 0x1d00_e1fd), // Four times.
    ] {
        let mut ancestors = build_ancestors(bits);
        (ancestors[0].timestamp, ancestors[2015].timestamp) = (first_time, last_time);
        assert_eq!(get_required_bits(&Preset::BITCOIN, height, START_TIME, &ancestors), expected);
        assert_eq!(get_required_bits(&Preset::BITCOIN, height + 1, u32::MAX, &ancestors), bits);
    }
}

#[test]
fn testnet4_allows_minimum_difficulty_after_twenty_minutes() {
    let mut ancestors = build_ancestors(HARD_BITS);
    // At height 4040 the period has 8 blocks; the period before it had another difficulty.
    ancestors[..2008].iter_mut().for_each(|ancestor| ancestor.difficulty = 0x1c06_0000);
    ancestors[2009..].iter_mut().for_each(|ancestor| ancestor.difficulty = LIMIT_BITS.into());
    let get_bits =
        |delay| get_required_bits(&Preset::BITCOIN_TESTNET4, 4040, START_TIME + delay, &ancestors);
    assert_eq!((get_bits(1200), get_bits(1201)), (HARD_BITS, LIMIT_BITS));
}

#[test]
fn bip94_retargets_from_the_first_block_and_bounds_the_time_warp() {
    let mut ancestors = build_ancestors(HARD_BITS);
    ancestors[2015].difficulty = LIMIT_BITS.into();
    let bits = get_required_bits(&Preset::BITCOIN_TESTNET4, 4032, START_TIME + 9000, &ancestors);
    assert_eq!(bits, 0x1c05_a33c);

    ancestors[2015].difficulty = HARD_BITS.into();
    let check_timestamp = |preset, height, bits, timestamp| {
        BitcoinChain::new(preset).check_context(
            height,
            &build_header(4, timestamp, bits),
            &ancestors,
        )
    };
    let minimum = START_TIME - 600;
    let error = HeaderError::Timestamp { actual: (minimum - 1).into(), minimum: minimum.into() };
    assert_eq!(check_timestamp(&Preset::BITCOIN_TESTNET4, 4032, bits, minimum), Ok(()));
    assert_eq!(check_timestamp(&Preset::BITCOIN_TESTNET4, 4032, bits, minimum - 1), Err(error));
    assert_eq!(check_timestamp(&Preset::BITCOIN_TESTNET4, 4033, HARD_BITS, minimum - 1), Ok(()));
    assert_eq!(check_timestamp(&Preset::BITCOIN, 4032, bits, minimum - 1), Ok(()));
}

#[test]
fn timestamp_must_exceed_the_median() {
    let (chain, ancestors) = (BitcoinChain::new(&Preset::BITCOIN), build_ancestors(HARD_BITS));
    let check_timestamp =
        |time| chain.check_context(5000, &build_header(1, time, HARD_BITS), &ancestors);
    let minimum = START_TIME - 5 * 600 + 1;
    assert_eq!(check_timestamp(minimum), Ok(()));
    for actual in [minimum - 1, 0] {
        let error = HeaderError::Timestamp { actual: actual.into(), minimum: minimum.into() };
        assert_eq!(check_timestamp(actual), Err(error));
    }
}

#[test]
fn version_floors_start_at_their_heights() {
    let ancestors = build_ancestors(HARD_BITS);
    for (preset, height, minimum) in [
        (&Preset::BITCOIN, 227_931, 2),
        (&Preset::BITCOIN, 363_725, 3),
        (&Preset::BITCOIN, 388_381, 4),
        (&Preset::BITCOIN_TESTNET4, 1, 4),
        (&Preset::BITCOIN_REGTEST, 1, 4),
        (&Preset::LITECOIN_REGTEST, 1, 0x2000_0000),
    ] {
        let chain = BitcoinChain::new(preset);
        let is_valid = |height, version| {
            chain
                .check_context(height, &build_header(version, START_TIME, HARD_BITS), &ancestors)
                .is_ok()
        };
        assert!(
            is_valid(height, minimum) && !is_valid(height, minimum - 1) && !is_valid(height, -1)
        );
        assert!(height == 1 || is_valid(height - 1, minimum - 1));
    }
}

#[test]
fn target_must_be_in_range_and_met() {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let check_bits = |bits, hash| chain.check_header(&build_header(4, 0, bits), &BlockHash(hash));
    // Zero, zero after the shift, negative, above the limit, overflowing, and not canonical.
    for bits in [0, 0x0100_0001, 0x1c80_ffff, 0x1d01_0000, 0x2300_0001, 0xff00_ffff, 0x1e00_00ff] {
        assert_eq!(check_bits(bits, [0; 32]), Err(HeaderError::ProofOfWork), "{bits:#x}");
    }
    let mut hash = [0; 32];
    hash[26..28].fill(0xff);
    assert_eq!(check_bits(LIMIT_BITS, hash), Ok(()));
    hash[0] = 1;
    assert_eq!(check_bits(LIMIT_BITS, hash), Err(HeaderError::ProofOfWork));
}

#[test]
fn batch_fails_on_one_invalid_proof_of_work() {
    for preset in [&Preset::BITCOIN_REGTEST, &Preset::LITECOIN_REGTEST] {
        for invalid_index in [None, Some(0), Some(17), Some(39)] {
            let (miner, mut payload, mut hashes) =
                (BitcoinChain::new(preset), Vec::new(), Vec::new());
            for index in 0..40 {
                let mut header = build_header(4, index, 0x207f_ffff);
                hashes.push(miner.search_nonce(&mut header, invalid_index != Some(index)));
                payload.extend(header.into_iter().chain([0]));
            }
            let result = BitcoinChain::new(preset).check_headers(&payload, 81, &hashes);
            assert_eq!(result.err(), invalid_index.map(|_| HeaderError::ProofOfWork));
        }
    }
}

#[test]
fn arbitrary_headers_never_panic_and_work_matches_the_bitcoin_crate() {
    let mut rng = StdRng::seed_from_u64(1);
    let ancestors = build_ancestors(HARD_BITS);
    for preset in Preset::ALL {
        let chain = BitcoinChain::new(preset);
        for _ in 0..3000 {
            let header: [u8; HEADER_LENGTH] = rng.random();
            let height = rng.random_range(0..3) * 2016 + rng.random_range(1..3) - 1;
            assert!(
                chain
                    .check_context(height, &header, &ancestors[..height.min(2016) as usize])
                    .is_err()
            );
            let bits = chain.parse_header(&header).difficulty;
            assert!(chain.compute_work(bits) >= Work::ONE);
            if chain.check_header(&header, &BlockHash([0; 32])).is_ok() && bits >> 24 > 3 {
                let decoded: bitcoin::block::Header =
                    bitcoin::consensus::deserialize(&header).unwrap();
                assert_eq!(chain.compute_work(bits).to_le_bytes(), decoded.work().to_le_bytes());
            }
        }
    }
}
