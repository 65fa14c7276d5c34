//! `chainsync verify --mirror`.

use std::fs;
use std::path::Path;
use std::process::Command;

use chainsync::offline::MirrorVerification;
use chainsync_mirror::{Location, Manifest};

use crate::bucket_fixture::list_files;
use crate::export_fixture::{
    StoppedNode, create_keys, create_signed_anchor, read_manifest, sign_blocks,
};
use crate::fixture::{Branch, Installation};
use crate::mirror_fixture::{Fault, HttpServer, MirrorDirectory, corrupt_byte};
use crate::process::{assert_contains, create_command, expect_failure, expect_success};

fn create_verification(installation: &Installation, mirror: impl AsRef<Path>) -> Command {
    let mut command = create_command(&["verify", "--config", &installation.write_config()]);
    command.arg("--mirror").arg(mirror.as_ref());
    command
}

#[test]
fn every_damage_of_every_file_fails_the_check() {
    // The last pack has a skeleton.
    let branch = Branch::mine(30).append_empty_blocks(4200);
    let (node, anchor) = (StoppedNode::new(&branch, 1), create_signed_anchor(&branch));
    let output = node.installation.get_path("mirror");
    node.write_signed_snapshots(&[20], &create_keys());
    node.export_packs(&output, 200_000).unwrap();
    node.commit_height(4220, |state| state.signatures = sign_blocks(&branch, [4220; 3]));
    for _ in 0..2 {
        node.export_packs(&output, 20 << 20).unwrap();
    }
    let is_intact = || {
        let verification = MirrorVerification::new(branch.chain.clone(), anchor.clone(), None);
        let result = verification.run(&Location::from_directory(&output).unwrap(), 1 << 30);
        result.is_ok_and(|report| report.failures.is_empty() && report.defect.is_none())
    };
    assert!(is_intact());
    for path in list_files(&output).iter().filter(|path| !path.ends_with("export.lock")) {
        let bytes = fs::read(path).unwrap();
        let length = bytes.len() as isize;
        // A manifest ends in a newline, and has fields that no reader needs.
        let offsets = match path.ends_with(Manifest::PATH) {
            true => vec![0, length / 2],
            false => vec![0, length / 3, length / 2, length - 200, length - 10, length - 1],
        };
        for offset in offsets {
            corrupt_byte(path, offset);
            assert!(!is_intact(), "{path:?} at {offset}");
            corrupt_byte(path, offset);
        }
        for length in [bytes.len() - 2, 0] {
            fs::write(path, &bytes[..length]).unwrap();
            assert!(!is_intact(), "{path:?} of {length} bytes");
        }
        fs::remove_file(path).unwrap();
        assert!(!is_intact(), "{path:?}");
        fs::write(path, bytes).unwrap();
    }
    let manifest = read_manifest(&output);
    let edits: [fn(&mut Manifest); 4] = [
        |it| it.total_work += it.total_work,
        |it| it.signatures[0].block.height -= 1,
        |it| it.snapshot_signatures[0].snapshot.block.height += 1,
        |it| it.first_body_height = 22,
    ];
    for edit_manifest in edits {
        let mut edited = manifest.clone();
        edit_manifest(&mut edited);
        fs::write(output.join(Manifest::PATH), edited.encode()).unwrap();
        assert!(!is_intact(), "{edited:?}");
    }
}

#[test]
fn intact_mirror_on_a_web_server_passes_only_with_an_anchor_that_restores_it() {
    let common = Branch::mine(150);
    let [branch, fork] = [1, 2].map(|seed| common.clone().extend(50, seed));
    let mirror = MirrorDirectory::new(&branch, 190);
    let url = HttpServer::start(mirror.get_path(), Fault::Throttling).format_url();
    let mut node = StoppedNode::new(&common, 1);
    let output = create_verification(&node.installation, &url).output().unwrap();
    assert_contains(str::from_utf8(&output.stdout).unwrap(), &["INCOMPLETE", "above height 1;"]);
    assert_eq!(output.status.code(), Some(3));
    node.set_anchor(&branch.create_anchor(190));
    assert_contains(&expect_success(&mut create_verification(&node.installation, &url)), &["OK: "]);
    node.set_anchor(&fork.create_anchor(170));
    let text = expect_failure(&mut create_verification(&node.installation, &url));
    assert_contains(&text, &["at height 170: the header contradicts"]);
    let empty = tempfile::tempdir().unwrap();
    let text = expect_failure(&mut create_verification(&node.installation, empty.path()));
    assert_contains(&text, &["manifest.json", "missing"]);
    assert_eq!(list_files(empty.path()).len(), 0);
}

/// Bug 7601. The server sends no ETag.
#[test]
fn response_that_breaks_off_is_no_damage() {
    let branch = Branch::mine(100);
    let mirror = MirrorDirectory::new(&branch, 90);
    let mut installation = Installation::new(&branch, &[]);
    crate::restore::set_checkpoint(&mut installation, &branch, 90);
    let url = HttpServer::start(mirror.get_path(), Fault::Truncating).format_url();
    assert_contains(&expect_success(&mut create_verification(&installation, url)), &["OK: "]);
}

/// Bug 9209.
#[test]
fn tail_that_a_checkpoint_excludes_is_no_damage() {
    let common = Branch::mine(50);
    let [branch, other_branch] = [1, 2].map(|seed| common.clone().extend(10, seed));
    let mut node = StoppedNode::new(&branch, 50);
    node.set_anchor(&branch.create_anchor(50));
    let mirror = node.installation.get_path("mirror");
    assert_eq!(node.run_export(&mirror).0, 0);
    node.set_anchor(&other_branch.create_anchor(55));
    let output = create_verification(&node.installation, &mirror).output().unwrap();
    let text = str::from_utf8(&output.stdout).unwrap();
    assert_contains(text, &["INCOMPLETE", "unconfirmed header at height 55"]);
    assert_eq!(output.status.code(), Some(3));
}
