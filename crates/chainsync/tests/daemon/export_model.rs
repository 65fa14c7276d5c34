//! Random nodes export to one mirror in turn, with kills. Real restores check each `OK`, and that no
//! later export has voided it.

use std::fs::{self, File};
use std::path::Path;

use chainsync::Anchor;
use chainsync::config::AnchorTable;
use chainsync_mirror::Manifest;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::bucket_fixture::{Bucket, BucketFault};
use crate::export_fixture::{
    StoppedNode, add_printed_checkpoints, check_restore, compute_work, create_export_command,
    create_keys, create_signed_anchor, read_manifest, sign_blocks,
};
use crate::fixture::Branch;
use crate::process::{Process, wait_for_value};

const STEP_COUNT: u64 = 8;
/// The chain's growth in each step, on average.
const STEP_LENGTH: u64 = 12;
const START_HEIGHT: u64 = 40;
const TIP_HEIGHT: u64 = START_HEIGHT + (STEP_COUNT + 4) * STEP_LENGTH;

/// The anchor and `retain_blocks` of a node's config.
type NodeConfig = (Anchor, Option<u64>);

/// Returns the headers that a node with commits up to `height` has.
fn select_headers(chains: &[Branch], height: u64, rng: &mut SmallRng) -> Branch {
    let min_count = (height + rng.random_range(0..25)) as usize;
    chains.iter().find(|it| it.blocks.len() >= min_count).unwrap().clone()
}

/// `headers` is a prefix of `branch`.
fn create_random_node<'a>(
    (branch, headers): (&Branch, &'a Branch),
    height: u64,
    retain_blocks: Option<u64>,
    rng: &mut SmallRng,
) -> (StoppedNode<'a>, NodeConfig) {
    let (mut node, header_height) = (StoppedNode::new(headers, 1), headers.blocks.len() as u64);
    let has_signers = rng.random_bool(0.6);
    let mut anchor =
        if has_signers { create_signed_anchor(branch) } else { branch.create_anchor(1) };
    let snapshot_heights = [height / 10 * 10 - 10, height / 10 * 10];
    let key_count = if has_signers { rng.random_range(1..=6).min(3) } else { 0 };
    node.write_signed_snapshots(
        &snapshot_heights[rng.random_range(0..=2)..],
        &create_keys()[..key_count],
    );
    let signed_heights = [(); 3].map(|()| rng.random_range(height - 5..=header_height));
    let is_signer = rng.random();
    node.commit_height(height, |state| {
        state.first_body_height = height.saturating_sub(retain_blocks.unwrap_or(height)) + 1;
        state.signatures.extend(sign_blocks(branch, signed_heights).iter().filter(|_| has_signers));
        state.signer.is_from_signer = has_signers && is_signer;
    });
    let checkpoint = branch.create_anchor(rng.random_range(height - 10..=header_height + 3));
    let mut orders = Anchor::default();
    match rng.random_range(0..10) {
        // It is syncing.
        0 | 1 => anchor.checkpoints.extend(checkpoint.checkpoints),
        2 => orders = checkpoint,
        // It was rewound.
        3 if has_signers => anchor.revoked_height = rng.random_range(height - 15..header_height),
        4 if has_signers => orders = Anchor { revoked_height: height - 3, ..checkpoint },
        5 | 6 => {
            anchor.min_chain_work =
                compute_work(branch, rng.random_range(height - 10..=header_height))
        }
        _ => {}
    }
    let orders = AnchorTable::from_anchor(&orders, &*branch.chain);
    fs::write(node.installation.get_path("data/orders.toml"), orders.to_string()).unwrap();
    node.set_anchor(&anchor);
    node.installation.config.retain_blocks = retain_blocks;
    (node, (anchor, retain_blocks))
}

/// Returns whether the export has exited with 0, and what it has printed.
fn run_export(node: &StoppedNode<'_>, directory: &Path, fault: BucketFault) -> (bool, String) {
    let (bucket, output_path) = (Bucket::start(directory), node.installation.get_path("output"));
    *bucket.fault.lock() = fault;
    let mut command = create_export_command(&node.installation, bucket.format_url());
    Bucket::add_variables(&mut command).stdout(File::create(&output_path).unwrap());
    let mut process = Process::spawn(&mut command, node.installation.get_path("log"));
    let is_success = wait_for_value("the export exits or is cut off", || {
        let is_cut_off = *bucket.fault.lock() == BucketFault::SilentAfterManifests(0);
        process.poll_exit().map(|status| status.success()).or(is_cut_off.then_some(false))
    });
    let log = process.read_log();
    // An export that takes 5 s reports its progress.
    let has_no_error = log.lines().all(|line| line.starts_with("exporting: "));
    assert!(has_no_error || log.contains("needs the body at height"), "{log}");
    drop(process);
    let text = fs::read_to_string(output_path).unwrap();
    assert_eq!(text.contains("OK: "), is_success, "{text}");
    (is_success, text)
}

/// Returns the number of exports that have printed `OK`.
fn run_seed(chains: &[Branch], seed: u64) -> usize {
    let (mut rng, branch) = (SmallRng::seed_from_u64(seed), &chains[chains.len() - 1]);
    let (directory, is_pruned) = (tempfile::tempdir().unwrap(), !seed.is_multiple_of(3));
    let (directory, mut all_text, mut ok_count) = (directory.path(), String::new(), 0);
    let mut backup: Option<(NodeConfig, u64)> = None;
    let mut signed_backup: Option<(NodeConfig, u64)> = None;
    for step in 0..STEP_COUNT {
        let height = START_HEIGHT + step * STEP_LENGTH + rng.random_range(0..20) - 10;
        let retain_blocks = (is_pruned && rng.random_bool(0.9)).then(|| rng.random_range(22..28));
        let headers = select_headers(chains, height, &mut rng);
        let (node, config) =
            create_random_node((branch, &headers), height, retain_blocks, &mut rng);
        let count = rng.random_range(1..=4);
        let is_killed = rng.random_bool(0.4);
        let fault =
            if is_killed { BucketFault::SilentAfterManifests(count) } else { BucketFault::None };
        let (is_success, text) = run_export(&node, directory, fault);
        println!("seed {seed}, step {step}, height {height}, {fault:?}:\n{text}");
        all_text += &text;
        if !directory.join(Manifest::PATH).exists() {
            continue;
        }
        let tip_height = read_manifest(directory).tip.height;
        if is_success {
            ok_count += 1;
            let anchor = add_printed_checkpoints(branch, &config.0, &text);
            check_restore(branch, directory, (anchor, config.1), tip_height);
            if !text.contains("needs the printed checkpoints") && !config.0.signers.is_empty() {
                signed_backup = Some((config.clone(), tip_height));
            }
            backup = Some((config, tip_height));
        } else if let Some(((anchor, retain_blocks), height)) = &backup {
            let anchor = add_printed_checkpoints(branch, anchor, &all_text);
            check_restore(branch, directory, (anchor, *retain_blocks), *height);
        }
        if let Some((config, height)) = signed_backup.clone() {
            check_restore(branch, directory, config, height);
        }
    }
    ok_count
}

/// `CHAINSYNC_TEST_EXPORT_SEED` sets the first seed.
#[test]
fn every_ok_restores_and_no_later_export_voids_it() {
    const SEED_COUNT: u64 = 6;
    let mut chains = vec![Branch::mine(20)];
    for seed in 0..(TIP_HEIGHT - 20) / 4 {
        chains.push(chains[chains.len() - 1].clone().append_empty_blocks(3).extend(1, seed));
    }
    let first_seed =
        std::env::var("CHAINSYNC_TEST_EXPORT_SEED").map_or(0, |it| it.parse().unwrap());
    let ok_count: usize = std::thread::scope(|scope| {
        let (chains, seeds) = (&chains, first_seed..first_seed + SEED_COUNT);
        let threads = Vec::from_iter(seeds.map(|it| scope.spawn(move || run_seed(chains, it))));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert!(ok_count >= SEED_COUNT as usize, "{ok_count}");
}
