use std::collections::BTreeSet;
use std::sync::Barrier;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chainsync::units::{ByteSize, TimeSpan};
use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::{Ancestor, HeaderError, Work};
use chainsync_native::StateDigest;

use super::lengths::BodyLengths;
use super::*;

pub(crate) const PROTOCOLS: [ProtocolKind; 3] =
    [ProtocolKind::Native, ProtocolKind::Bitcoin, ProtocolKind::Litecoin];

pub(crate) fn create_plan(protocol: ProtocolKind, blocks: u64) -> ChainPlan {
    let distribution = Distribution::Lognormal;
    let body_size = BodySize { distribution, mean: ByteSize(1000), max: None };
    let chain = ChainDescription::new(protocol, blocks, body_size);
    ChainPlan { seed: u64::MAX, chain, reorgs: Vec::new(), has_signers: false }
}

fn open_tree(plan: ChainPlan) -> BlockTree {
    BlockTree::open(plan, Backend::Memory).unwrap()
}

/// Returns the first invalid header of `branch`, judged by the chain's own rules.
pub(crate) fn find_header_error(branch: &Branch) -> Option<(u64, HeaderError)> {
    let chain = &branch.rules().chain;
    let mut ancestors = vec![Ancestor::from(chain.parse_header(branch.get_header(0)))];
    (1..=branch.tip_height()).find_map(|height| {
        let header = branch.get_header(height);
        let (hash, fields) = (chain.hash_header(header), chain.parse_header(header));
        assert_eq!(hash, branch.get_hash(height));
        let work = branch.get_total_work(height) - branch.get_total_work(height - 1);
        assert_eq!(work, chain.compute_work(fields.difficulty));
        let context = &ancestors[ancestors.len().saturating_sub(chain.context_depth())..];
        let result = if fields.parent == branch.get_hash(height - 1) {
            chain.check_header(header, &hash).and(chain.check_context(height, header, context))
        } else {
            Err(HeaderError::Linkage { index: 0 })
        };
        ancestors.push(fields.into());
        result.err().map(|error| (height, error))
    })
}

/// Verifies and executes every body, and returns the first height that fails execution.
pub(crate) fn find_execution_failure(protocol: ProtocolKind, branch: &Branch) -> Option<u64> {
    let (bitcoin, mut state) =
        (BitcoinChain::new(&Preset::BITCOIN_REGTEST), StateDigest::default());
    (1..=branch.tip_height()).find(|&height| {
        let body = branch.create_body(height);
        branch.rules().chain.verify_body(height, branch.get_header(height), &body).unwrap();
        let digest = match protocol {
            ProtocolKind::Native => chainsync_native::digest_body(&body).ok(),
            _ => bitcoin.digest_body(&body).ok(),
        };
        state = state.fold_block(&branch.get_hash(height), digest.unwrap_or(0));
        assert_eq!(state.0, branch.get_state_digest(height));
        digest.is_none()
    })
}

#[test]
fn honest_chain_is_valid_under_each_protocol() {
    for protocol in PROTOCOLS {
        let tree = open_tree(create_plan(protocol, 200));
        let branch = &tree.honest_branches()[0];
        assert_eq!(branch.tip_height(), 200);
        assert_eq!(find_header_error(branch), None);
        assert_eq!(find_execution_failure(protocol, branch), None);
    }
}

#[test]
fn headers_stay_valid_across_generator_batches() {
    let plan = create_plan(ProtocolKind::Native, 20_000);
    let tree = BlockTree::open(plan, Backend::MemoryWithoutBodies).unwrap();
    assert_eq!(find_header_error(&tree.honest_branches()[0]), None);
}

#[test]
fn each_distribution_has_the_stated_mean_and_max() {
    let cases = [
        (Distribution::Fixed, 1_000_000),
        (Distribution::Lognormal, 8_000_000),
        (Distribution::Lognormal, 1_200_000),
        (Distribution::Ramp, 2_000_000),
        (Distribution::Step, 8_000_000),
        (Distribution::Mainnet, 3_000_000),
    ];
    for (distribution, max) in cases {
        let body_size =
            BodySize { distribution, mean: ByteSize(1_000_000), max: Some(ByteSize(max)) };
        let lengths =
            BodyLengths::new(&ChainDescription::new(ProtocolKind::Native, 400_000, body_size));
        let sample: Vec<_> =
            (1..=400_000).map(|height| lengths.compute_length(7, height)).collect();
        let mean = sample.iter().sum::<u64>() / 400_000;
        assert!(mean.abs_diff(1_000_000) < 5000, "{distribution:?} has mean {mean}");
        assert!((max - 10..=max).contains(sample.iter().max().unwrap()), "{distribution:?}");
        assert_eq!(sample[349_999] == 0, distribution == Distribution::Step);
    }
}

#[test]
fn bodies_are_distinct_and_their_bytes_uniform() {
    let tree = open_tree(create_plan(ProtocolKind::Native, 1000));
    let bodies: Vec<_> =
        (1..=1000).map(|height| tree.honest_branches()[0].create_body(height)).collect();
    let words: Vec<_> = bodies.iter().flat_map(|body| body.as_chunks::<8>().0).collect();
    assert_eq!(words.iter().collect::<BTreeSet<_>>().len(), words.len());
    let mut counts = [0.0f64; 256];
    bodies.iter().flatten().for_each(|byte| counts[usize::from(*byte)] += 1.0);
    let total: f64 = counts.iter().sum();
    let entropy: f64 = counts.iter().map(|count| -count / total * (count / total).log2()).sum();
    assert!(entropy > 7.999, "entropy is {entropy} bits per byte");
}

#[test]
fn parts_of_a_body_concatenate_to_the_whole() {
    let mut plan = create_plan(ProtocolKind::Native, 2);
    // The last whole transaction ends the second part, and the third part is only padding.
    plan.chain.body_size.distribution = Distribution::Fixed;
    plan.chain.body_size.mean = ByteSize(2 * 262_144 + 13);
    let tree = open_tree(plan);
    for branch in [&tree.honest_branches()[0], &tree.build_invalid_branch(1, 0, 1).unwrap()] {
        let (mut body, part_length) = (vec![0; 2 * 262_144 + 13], tree.rules().body_part_length);
        for (index, part) in body.chunks_mut(part_length).enumerate() {
            branch.write_body(1, index * part_length, part);
        }
        assert!(body == branch.create_body(1));
    }
}

#[test]
fn reorg_during_growth_replaces_its_depth_with_a_heavier_branch() {
    for protocol in [ProtocolKind::Native, ProtocolKind::Bitcoin] {
        let mut plan = create_plan(protocol, 100);
        plan.chain.block_interval = Some(TimeSpan(Duration::from_millis(500)));
        plan.chain.growth_duration = Some(TimeSpan(Duration::from_secs(30)));
        let create_reorg =
            |seconds, depth| Reorg { at: TimeSpan(Duration::from_secs(seconds)), depth };
        plan.reorgs = vec![create_reorg(5, 3), create_reorg(6, 20)];
        let tree = open_tree(plan);
        assert_eq!(tree.compute_tip_height(0, Duration::from_secs(5)), 110);
        assert_eq!(tree.compute_tip_height(2, Duration::from_secs(999)), 162);
        for (index, old_tip, base) in [(0, 110, 107), (1, 113, 93)] {
            let (old, new) = (&tree.honest_branches()[index], &tree.honest_branches()[index + 1]);
            assert!(new.contains_block(old.get_id(base)));
            assert!(!new.contains_block(old.get_id(base + 1)));
            assert_eq!(new.find_height(&old.get_hash(base + 1)), None);
            assert!(new.get_total_work(old_tip + 1) > old.get_total_work(old_tip));
            assert_eq!(new.tip_height(), 161 + index as u64);
            assert_eq!(find_header_error(new), None);
            assert_eq!(find_execution_failure(protocol, new), None);
        }
    }
}

#[test]
fn honest_blocks_have_constant_work_and_the_time_at_which_they_appear() {
    for protocol in PROTOCOLS {
        let mut plan = create_plan(protocol, 100);
        plan.chain.block_interval = Some(TimeSpan(Duration::from_secs(2)));
        plan.chain.growth_duration = Some(TimeSpan(Duration::from_secs(200)));
        plan.reorgs = vec![Reorg { at: TimeSpan(Duration::from_secs(10)), depth: 8 }];
        let tree = open_tree(plan);
        let (tip_time, spacing) = (tree.get_tip_time(), tree.rules().block_spacing.as_secs());
        for (reorg_count, branch) in tree.honest_branches().iter().enumerate() {
            assert_eq!(branch.get_timestamp(90), tip_time - 10 * spacing);
            for seconds in [10, 200] {
                let height = tree.compute_tip_height(reorg_count, Duration::from_secs(seconds));
                assert_eq!(branch.get_timestamp(height), tip_time + seconds);
            }
            let get_work =
                |height| branch.get_total_work(height) - branch.get_total_work(height - 1);
            assert_eq!(get_work(200), get_work(1));
        }
        // Bitcoin's median rule admits about six blocks a second.
        let long_fork = tree.build_fork(1, 90, 300).unwrap();
        assert!(long_fork.get_timestamp(390) <= tip_time + 60);
        assert_eq!(find_header_error(&long_fork), None);
    }
}

#[test]
fn anchors_are_first_satisfied_at_their_height() {
    let tree = open_tree(create_plan(ProtocolKind::Native, 4500));
    let branch = &tree.honest_branches()[0];
    for kind in [AnchorKind::MinWork, AnchorKind::Checkpoint, AnchorKind::CheckpointList] {
        let anchor = branch.create_anchor(kind, 4400);
        assert!(anchor.is_satisfied_by(4400, branch.get_total_work(4400)));
        assert!(!anchor.is_satisfied_by(4399, branch.get_total_work(4399)));
    }
    let anchor = branch.create_anchor(AnchorKind::CheckpointList, 4400);
    assert_eq!(anchor.min_chain_work, Work::ZERO);
    assert_eq!(anchor.checkpoints.into_keys().collect::<Vec<_>>(), [2000, 4000, 4400]);
}

#[test]
fn invalid_description_names_the_key() {
    let get_error = |edit: fn(&mut ChainDescription)| {
        let mut plan = create_plan(ProtocolKind::Bitcoin, 10);
        edit(&mut plan.chain);
        BlockTree::open(plan, Backend::Memory).unwrap_err().to_string()
    };
    assert!(get_error(|chain| chain.blocks = 0).contains("chain.blocks"));
    assert!(get_error(|chain| chain.body_size.max = Some(ByteSize(2_000_000))).contains("1MB"));
    assert!(get_error(|chain| chain.body_size.max = Some(ByteSize(10))).contains("mean"));
    assert!(get_error(|chain| chain.block_interval = Some(TimeSpan::default())).contains("both"));
    assert!(get_error(|chain| chain.tip_time = Some(5)).contains("tip_time"));
    assert!(get_error(|chain| chain.tip_time = Some(1 << 33)).contains("tip_time"));
    assert!(get_error(|chain| chain.difficulty = Some(2)).contains("chain.difficulty needs"));
}

#[test]
fn difficulty_sets_the_work_of_each_native_block() {
    let mut plan = create_plan(ProtocolKind::Native, 100);
    plan.chain.difficulty = Some(2);
    assert_eq!(open_tree(plan.clone()).honest_branches()[0].get_total_work(100), Work::from(201));
    plan.chain.difficulty = Some(1);
    let error = BlockTree::open(plan, Backend::Memory).unwrap_err().to_string();
    assert!(error.contains("chain.difficulty is 1"), "{error}");
}

#[test]
fn cached_chain_equals_the_one_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    for protocol in PROTOCOLS {
        let plan = create_plan(protocol, 50);
        let expected = open_tree(plan.clone()).honest_branches()[0].get_state_digest(50);
        // The second pass reads what the first one wrote, from a plan that went through a file.
        for plan in [plan.clone(), toml::from_str(&toml::to_string(&plan).unwrap()).unwrap()] {
            let tree = BlockTree::open(plan, Backend::Cache(Cache::new(directory.path()))).unwrap();
            assert_eq!(tree.honest_branches()[0].get_state_digest(50), expected);
        }
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
}

#[test]
fn concurrent_users_write_an_entry_once() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, write_count) = (Cache::new(directory.path()), AtomicUsize::new(0));
    let barrier = Barrier::new(8);
    let write_entry = |storage: &mut [u8]| {
        write_count.fetch_add(1, Relaxed);
        storage.fill(7);
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                barrier.wait();
                assert_eq!(cache.load_entry("key", 4096, write_entry).unwrap(), [7; 4096][..]);
            });
        }
    });
    assert_eq!(write_count.into_inner(), 1);
}

#[test]
fn eviction_spares_entries_in_use_and_truncation_is_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let cache = Cache { directory: directory.path().into(), max_bytes: 250 };
    let get_path = |key: &str| directory.path().join(format!("{key}.segment"));
    let _in_use = cache.load_entry("oldest", 100, |_| {}).unwrap();
    std::fs::write(get_path("unused"), [0; 100]).unwrap();
    cache.load_entry("newest", 100, |_| {}).unwrap();
    assert_eq!(
        ["oldest", "unused", "newest"].map(|key| get_path(key).exists()),
        [true, false, true]
    );
    std::fs::write(get_path("short"), [0; 5]).unwrap();
    assert_eq!(cache.load_entry("short", 10, |storage| storage.fill(1)).unwrap(), [1; 10][..]);
}

#[test]
fn recording_has_bodies_up_to_the_first_gap() {
    let tree = open_tree(create_plan(ProtocolKind::Bitcoin, 20));
    let (original, directory) = (&tree.honest_branches()[0], tempfile::tempdir().unwrap());
    let (headers_path, blocks_path) = (directory.path().join("h"), directory.path().join("b"));
    let headers: Vec<_> = (0..=20).map(|height| original.get_header(height)).collect();
    std::fs::write(&headers_path, headers.concat()).unwrap();
    let mut records = Vec::new();
    for body in [3, 1, 2, 5].map(|height| original.create_body(height)) {
        records.extend(
            [&[0xfa, 0xbf, 0xb5, 0xda], &(body.len() as u32).to_le_bytes(), &body[..]].concat(),
        );
    }
    let open_recording = |preset, records: &[u8]| {
        std::fs::write(&blocks_path, records).unwrap();
        BlockTree::open_recording(preset, &headers_path, Some(&blocks_path))
    };
    let recording = open_recording(&Preset::BITCOIN_REGTEST, &records).unwrap();
    let branch = &recording.honest_branches()[0];
    assert_eq!(branch.find_height(&original.get_hash(20)), Some(20));
    assert_eq!(branch.find_last_body_height(), Some(3));
    assert_eq!(branch.create_body(3), original.create_body(3));
    assert_eq!(branch.get_state_digest(3), original.get_state_digest(3));
    assert!(recording.build_fork(1, 1, 1).is_err());
    let get_error = |preset, records| open_recording(preset, records).unwrap_err().to_string();
    assert!(get_error(&Preset::BITCOIN, &records).contains("genesis"));
    assert!(get_error(&Preset::BITCOIN_REGTEST, &records[..100]).contains("record 0"));
}

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn blocks_of_recorded_transactions_verify_and_repeat_none() {
    let mut plan = create_plan(ProtocolKind::Bitcoin, 200);
    plan.chain.body_size =
        BodySize { distribution: Distribution::Ramp, mean: ByteSize(500_000), max: None };
    plan.chain.transactions = Some("stale_blocks".into());
    let tree = open_tree(plan);
    let branch = &tree.honest_branches()[0];
    assert_eq!(find_execution_failure(ProtocolKind::Bitcoin, branch), None);
    for height in 1..=200 {
        let block: ::bitcoin::Block =
            ::bitcoin::consensus::deserialize(&branch.create_body(height)).unwrap();
        let txids: BTreeSet<_> = block.txdata.iter().map(|it| it.compute_txid()).collect();
        assert!(
            txids.len() == block.txdata.len()
                && txids.len() > 1
                && block.check_witness_commitment()
        );
    }
}
