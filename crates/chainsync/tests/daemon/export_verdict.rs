//! What `chainsync export` says about its mirror is true, and no export voids a backup.

use std::fs;

use chainsync::config::AnchorTable;
use chainsync::offline::{ExportError, ExportOptions, MirrorExport};
use chainsync::{Anchor, Chain};
use chainsync_core::SignedBranch;
use chainsync_mirror::{Location, Manifest, Pack};

use crate::bucket_fixture::{Bucket, BucketFault, list_files};
use crate::export_fixture::{
    PACK_SIZE, StoppedNode, add_printed_checkpoints, check_restore, compute_work,
    create_export_command, create_keys, create_signed_anchor, read_manifest, sign_blocks,
};
use crate::fixture::Branch;
use crate::mirror_fixture::corrupt_byte;
use crate::process::{
    Process, assert_contains, create_command, expect_failure, expect_success, wait_until,
};

#[track_caller]
fn expect_status(result: (i32, String), expected_status: i32, expected_text: &str) -> String {
    assert_eq!(result.0, expected_status, "{}", result.1);
    assert_contains(&result.1, &[expected_text]);
    result.1
}

#[test]
fn export_removes_no_pack_whose_bodies_the_listed_ones_lack() {
    let common = Branch::mine(10);
    let [branch, fork] = [1, 2].map(|seed| common.clone().extend(50, seed));
    let mut node = StoppedNode::new(&branch, 30);
    let output = node.installation.get_path("mirror");
    node.export_packs(&output, u64::MAX).unwrap();
    let (manifest, old_files) = (read_manifest(&output), list_files(&output.join("packs")));
    node.installation.config.retain_blocks = Some(10);
    node.commit_height(50, |state| state.first_body_height = 41);
    fs::remove_file(output.join(Manifest::PATH)).unwrap();
    expect_status(node.run_export(&output), 1, "has packs but no manifest.json");
    assert_eq!(list_files(&output.join("packs")), old_files);

    // An old copy of the manifest lists none of the packs.
    let genesis = (0, manifest.genesis_hash).into();
    let total_work = branch.chain.compute_work(branch.chain.spec().initial_difficulty);
    let empty = Manifest { tip: genesis, total_work, tail: None, packs: Vec::new(), ..manifest };
    for node in [&node, &StoppedNode::new(&fork, 50)] {
        fs::write(output.join(Manifest::PATH), empty.encode()).unwrap();
        for _ in 0..2 {
            node.export_packs(&output, u64::MAX).unwrap();
        }
        assert!(old_files[0].exists());
    }
}

#[test]
fn export_reports_a_missing_or_short_file_and_keeps_the_pack_that_it_replaced() {
    let branch = Branch::mine(40);
    let node = StoppedNode::new(&branch, 1);
    let output = node.installation.get_path("mirror");
    node.write_snapshot(10);
    expect_status(node.run_export(&output), 0, "OK: ");
    let replaced_path = output.join(read_manifest(&output).packs[0].path().as_ref());
    node.commit_height(30, |_| {});
    expect_status(node.run_export(&output), 0, "OK: ");
    let manifest = read_manifest(&output);
    let pack_path = output.join(manifest.packs[0].path().as_ref());
    assert_ne!(pack_path, replaced_path);
    for path in [pack_path.clone()].into_iter().chain(list_files(&output.join("snapshots"))) {
        let (bytes, name) = (fs::read(&path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        fs::write(&path, &bytes[..bytes.len() - 2]).unwrap();
        expect_status(node.run_export(&output), 1, name);
        fs::remove_file(&path).unwrap();
        expect_status(node.run_export(&output), 1, name);
        assert_eq!(replaced_path.exists(), path == pack_path);
        fs::write(&path, bytes).unwrap();
    }
    let tail_path = output.join(manifest.tail.unwrap().path().as_ref());
    let bytes = fs::read(&tail_path).unwrap();
    corrupt_byte(&tail_path, -1);
    expect_status(node.run_export(&output), 0, "OK: ");
    assert!(fs::read(&tail_path).unwrap() == bytes);
}

#[test]
fn commands_name_no_block_of_a_chain_that_the_anchor_has_abandoned() {
    let common = Branch::mine(20);
    let [abandoned, ordered] = [(20, 1), (40, 2)].map(|it| common.clone().extend(it.0, it.1));
    let mut node = StoppedNode::new(&abandoned, 1);
    node.commit_height(30, |state| state.signatures = sign_blocks(&abandoned, [30; 3]));
    let signed = create_signed_anchor(&ordered);
    let add_checkpoint = |mut anchor: Anchor, height| {
        anchor.checkpoints.insert(height, ordered.get_block_id(height).hash);
        anchor
    };
    let cases = [
        (Anchor { revoked_height: 30, ..signed.clone() }, "", 3, "lacks the node's last 29"),
        (add_checkpoint(signed.clone(), 25), "", 1, "contradicts a committed block"),
        (add_checkpoint(signed.clone(), 35), "", 1, "contradicts the header"),
        (add_checkpoint(signed.clone(), 50), "", 3, "before the anchor's last checkpoint"),
        (add_checkpoint(ordered.create_anchor(1), 50), "", 3, "before the anchor's last"),
        (ordered.create_anchor(50), "", 1, "do not reach the configured checkpoint"),
        (signed, "pending_rewind_height = 20", 1, "not finished an ordered rewind"),
    ];
    for (index, (anchor, orders, expected_status, expected_text)) in cases.iter().enumerate() {
        node.set_anchor(anchor);
        fs::write(node.installation.get_path("data/orders.toml"), orders).unwrap();
        let output = node.installation.get_path(&format!("mirror-{index}"));
        expect_status(node.run_export(&output), *expected_status, expected_text);
        let config_path = node.installation.write_config();
        let mut command = create_command(&["anchor", "export", "--config", &config_path]);
        if *expected_status == 1 {
            assert!(!output.exists());
            assert_contains(&expect_failure(&mut command), &[expected_text]);
        } else {
            assert_eq!(read_manifest(&output).tip.height, 1);
            assert_eq!(
                expect_success(&mut command).matches("height = ").count(),
                1 + usize::from(index == 0)
            );
        }
    }
}

#[test]
fn follower_exports_the_commits_that_a_signature_outside_its_main_log_completes() {
    let short = Branch::mine(30);
    let branch = short.clone().extend(10, 1);
    let (mut node, anchor) = (StoppedNode::new(&short, 1), create_signed_anchor(&branch));
    let signatures = sign_blocks(&branch, [40, 30, 20]);
    let headers = branch.blocks[30..].iter().flat_map(|it| it.0).collect();
    node.set_anchor(&anchor);
    node.commit_height(30, |state| {
        state.signatures = signatures[1..].to_vec();
        state.signer.signed_branches = vec![SignedBranch { signature: signatures[0], headers }];
    });
    let config_path = node.installation.write_config();
    let text = expect_success(&mut create_command(&["anchor", "export", "--config", &config_path]));
    assert_contains(&text, &[&branch.format_hash(30)]);
    let output = node.installation.get_path("mirror");
    expect_status(node.run_export(&output), 0, "up to height 30, with bodies from height 1\n");
    check_restore(&branch, &output, (anchor, None), 30);
}

#[test]
fn export_prints_the_checkpoint_that_only_an_order_has_and_none_behind_the_mirror() {
    let branch = Branch::mine(60);
    let (mut node, anchor) = (StoppedNode::new(&branch, 1), create_signed_anchor(&branch));
    node.set_anchor(&anchor);
    node.commit_height(50, |state| state.signatures = sign_blocks(&branch, [30; 3]));
    let orders = AnchorTable::from_anchor(&branch.create_anchor(50), &*branch.chain);
    fs::write(node.installation.get_path("data/orders.toml"), orders.to_string()).unwrap();
    let output = node.installation.get_path("mirror");
    let text = expect_status(node.run_export(&output), 0, "needs the printed checkpoints");
    check_restore(&branch, &output, (add_printed_checkpoints(&branch, &anchor, &text), None), 50);

    let text = expect_status(StoppedNode::new(&branch, 40).run_export(&output), 3, "INCOMPLETE");
    assert!(!text.contains("checkpoint for a restore"), "{text}");
}

#[test]
fn min_chain_work_in_the_tail_counts_only_if_the_restore_fetches_it() {
    let branch = Branch::mine(60);
    let min_chain_work = compute_work(&branch, 55);
    let anchors = [branch.create_anchor(1), create_signed_anchor(&branch)];
    // The restore at an even height is that of a signer.
    for (anchor, height) in anchors.iter().flat_map(|it| [(it, 49), (it, 50)]) {
        let (mut node, anchor) =
            (StoppedNode::new(&branch, height), Anchor { min_chain_work, ..anchor.clone() });
        node.set_anchor(&anchor);
        let orders = AnchorTable::from_anchor(&branch.create_anchor(height), &*branch.chain);
        fs::write(node.installation.get_path("data/orders.toml"), orders.to_string()).unwrap();
        let output = node.installation.get_path("mirror");
        let (status, text) = node.run_export(&output);
        assert_eq!(status, if anchor.signers.is_empty() { 0 } else { 3 }, "{text}");
        if status == 0 {
            check_restore(
                &branch,
                &output,
                (add_printed_checkpoints(&branch, &anchor, &text), None),
                height,
            );
        }
    }
}

#[test]
fn interrupted_export_keeps_the_headers_that_the_signatures_name() {
    let branch = Branch::mine(200);
    let (node, anchor) = (StoppedNode::new(&branch, 1), create_signed_anchor(&branch));
    let [output, directory] = ["mirror", "data"].map(|name| node.installation.get_path(name));
    let export_height = |height| {
        node.commit_height(height, |state| state.signatures = sign_blocks(&branch, [190; 3]));
        let options = ExportOptions { pack_size: PACK_SIZE, ..Default::default() };
        let export = MirrorExport::new(branch.chain.clone(), &directory, options);
        export.anchor(anchor.clone()).run(&Location::from_directory(&output).unwrap())
    };
    assert!(export_height(20).unwrap().is_restorable());
    let body = (150..170).map(|height| branch.get_body(height)).max_by_key(|it| it.len()).unwrap();
    for path in list_files(&directory.join("segments")) {
        let offset = fs::read(&path).unwrap().windows(body.len()).position(|it| it == body);
        offset.into_iter().for_each(|offset| corrupt_byte(&path, offset as isize));
    }
    assert!(matches!(export_height(180), Err(ExportError::Damaged { .. })));
    let height = read_manifest(&output).tip.height;
    assert!(height > 20);
    check_restore(&branch, &output, (anchor, None), height);
}

/// Returns a node that has committed 10 blocks above the last of `heights`, and keeps 25 bodies.
pub(crate) fn create_pruned_node<'a>(
    branch: &'a Branch,
    heights: &[u64],
    has_signers: bool,
) -> StoppedNode<'a> {
    let (mut node, height) = (StoppedNode::new(branch, 1), heights[heights.len() - 1] + 10);
    node.write_signed_snapshots(heights, &create_keys()[..if has_signers { 3 } else { 0 }]);
    node.commit_height(height, |state| {
        state.first_body_height = height - 24;
        state.signatures.extend(sign_blocks(branch, [height; 3]).iter().filter(|_| has_signers));
    });
    node.installation.config.retain_blocks = Some(25);
    if has_signers {
        node.set_anchor(&create_signed_anchor(branch));
    }
    node
}

#[test]
fn pruned_mirror_is_incomplete_without_a_trusted_snapshot_or_the_retained_bodies() {
    let branch = Branch::mine(50);
    let mut node = create_pruned_node(&branch, &[30], true);
    let output = node.installation.get_path("mirror");
    expect_status(node.run_export(&output), 0, "a snapshot at height 30");
    node.installation.config.retain_blocks = Some(26);
    expect_status(node.run_export(&output), 3, "requires the bodies from height 15");
    node.set_anchor(&Anchor { revoked_height: 35, ..create_signed_anchor(&branch) });
    expect_status(node.run_export(&output), 3, "needs a trusted snapshot");
}

#[test]
fn snapshots_of_a_node_without_signers_do_not_replace_the_signed_one() {
    let branch = Branch::mine(70);
    let follower = create_pruned_node(&branch, &[30], true);
    let output = follower.installation.get_path("mirror");
    expect_status(follower.run_export(&output), 0, "OK: ");
    let other = create_pruned_node(&branch, &[45, 50], false);
    (0..2).for_each(|_| drop(expect_status(other.run_export(&output), 0, "OK: ")));
    check_restore(&branch, &output, (create_signed_anchor(&branch), Some(25)), 40);
}

#[test]
fn export_that_is_killed_after_any_revision_leaves_the_previous_backup() {
    let branch = Branch::mine(70);
    // A pack, and two snapshots.
    for (has_signers, count) in [false, true].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)])
    {
        let first = create_pruned_node(&branch, &[30], has_signers);
        let output = first.installation.get_path("mirror");
        let text = expect_status(first.run_export(&output), 0, "OK: ");
        let (node, bucket) =
            (create_pruned_node(&branch, &[45, 50], has_signers), Bucket::start(&output));
        *bucket.fault.lock() = BucketFault::SilentAfterManifests(count);
        let mut command = create_export_command(&node.installation, bucket.format_url());
        let process = Process::spawn_without_log(Bucket::add_variables(&mut command));
        wait_until("the revision", || *bucket.fault.lock() == BucketFault::SilentAfterManifests(0));
        drop(process);
        let manifest = read_manifest(&output);
        let anchor = match has_signers {
            true => create_signed_anchor(&branch),
            false => add_printed_checkpoints(&branch, &branch.create_anchor(1), &text),
        };
        let trusted =
            anchor.list_trusted_snapshots(manifest.genesis_hash, &manifest.snapshot_signatures);
        let expected_height = if has_signers { [30, 45, 50][count as usize - 1] } else { 30 };
        assert_eq!(trusted.last().unwrap().block.height, expected_height);
        check_restore(&branch, &output, (anchor, Some(25)), 40);
    }
}

#[test]
fn packs_without_bodies_are_merged_and_void_no_snapshot() {
    let branch = Branch::mine(60);
    let node = StoppedNode::new(&branch, 1);
    let output = node.installation.get_path("mirror");
    for height in 1..=40 {
        node.commit_height(height, |state| state.first_body_height = height + 1);
        node.export_packs(&output, PACK_SIZE).unwrap();
        assert!(list_files(&output.join(Pack::DIRECTORY)).len() <= 9);
    }
    let node = StoppedNode::new(&branch, 1);
    node.write_snapshot(50);
    node.commit_height(50, |state| state.first_body_height = 51);
    let checkpoints = node.export_packs(&output, PACK_SIZE).unwrap().create_checkpoints();
    node.commit_height(60, |state| state.first_body_height = 61);
    let error = node.export_packs(&output, PACK_SIZE).unwrap_err();
    assert!(matches!(error, ExportError::Pruned { height: 51, .. }), "{error}");
    check_restore(&branch, &output, (checkpoints, Some(0)), 50);
}

#[test]
fn export_survives_lost_replies_and_refuses_a_server_that_ignores_conditions() {
    let branch = Branch::mine(20);
    let node = StoppedNode::new(&branch, 10);
    let output = node.installation.get_path("mirror");
    let bucket = Bucket::start(&output);
    let mut command = create_export_command(&node.installation, bucket.format_url());
    Bucket::add_variables(&mut command);
    *bucket.fault.lock() = BucketFault::IgnoredConditions;
    assert_contains(&expect_failure(&mut command), &["ignores the conditions"]);
    assert!(!output.join(Manifest::PATH).exists());
    *bucket.fault.lock() = BucketFault::LostReplies;
    expect_success(&mut command);
    assert_eq!(read_manifest(&output).tip.height, 10);
}
