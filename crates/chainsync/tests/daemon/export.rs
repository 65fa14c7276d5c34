//! `chainsync export`, and the library's export with small packs.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use chainsync::config::AnchorTable;
use chainsync::offline::ExportError;
use chainsync::{Chain, SigningKey, SnapshotChain, SnapshotTable};
use chainsync_core::SnapshotId;
use chainsync_mirror::object_store::{ClientOptions, ObjectStoreExt, RetryConfig};
use chainsync_mirror::{Location, Manifest, Mirror, Pack, SeaweedFs};
use chainsync_store::Genesis;

use crate::export_fixture::{PACK_SIZE, StoppedNode, create_chunks, create_export_command};
use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::mirror_fixture::{Fault, HttpServer, corrupt_byte};
use crate::mirrors::{create_installation, expect_restore};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};
use crate::signers::get_anchor;

pub(crate) fn open_directory(path: &Path) -> Mirror {
    let location = Location::from_directory(path).unwrap();
    location.open(ClientOptions::new(), RetryConfig::default()).unwrap()
}

fn count_files(directory: &Path) -> usize {
    fs::read_dir(directory).unwrap().count()
}

/// Compares every header and body that `mirror` lists with `branch`, and returns the manifest.
#[tokio::main(flavor = "current_thread")]
pub(crate) async fn check_mirror(mirror: &Mirror, branch: &Branch) -> Manifest {
    let read_file = async |path| mirror.store.get(&path).await.unwrap().bytes().await.unwrap();
    let manifest = Manifest::decode(&read_file(Manifest::PATH.into()).await).unwrap();
    let mut packs = Vec::new();
    for catalog in &manifest.catalogs {
        packs.extend(catalog.decode_packs(&read_file(catalog.path()).await).unwrap());
    }
    let get_header = |height: u64| branch.blocks[height as usize - 1].0;
    let get_body = |height| match height < manifest.first_body_height {
        true => &[],
        false => branch.get_body(height),
    };
    for pack in packs.iter().chain(&manifest.packs) {
        let mut expected = pack.heights().map(get_body).collect::<Vec<_>>().concat();
        assert_eq!(pack.body_length as usize, expected.len());
        expected.extend(pack.heights().flat_map(get_header));
        expected.extend(Pack::encode_offsets(pack.heights().map(|it| get_body(it).len() as u32)));
        expected.extend(pack.encode_skeleton(|height| branch.get_block_id(height).hash));
        assert!(read_file(pack.path()).await == expected, "{pack:?}");
        assert_eq!(pack.last, branch.get_block_id(pack.last.height));
    }
    if let Some(tail) = manifest.tail {
        let expected: Vec<u8> =
            (tail.first_height..=tail.last.height).flat_map(get_header).collect();
        assert!(read_file(tail.path()).await == expected, "{tail:?}");
    }
    manifest
}

#[test]
fn running_node_exports_its_commits_and_the_headers_that_confirm_them() {
    let branch = Branch::mine(120);
    let (archive, height) = (Archive::start(&branch), 120 - CONFIRMATION_DEPTH);
    let installation = Installation::new(&branch, &[&archive]);
    let (daemon, output) = (Daemon::start(&installation), installation.get_path("new/mirror"));
    daemon.wait_until_synced(height);
    daemon.wait_for_status("it has every body", |status| status.downloaded_height == 120);
    let text = expect_success(&mut create_export_command(&installation, &output));
    assert_contains(
        &text,
        &["added 110 blocks", "OK: the mirror has the headers up to height 110"],
    );
    let checkpoint = format!("{{ height = 110, hash = \"{}\" }}", branch.format_hash(height));
    assert_contains(&text, &[&checkpoint]);
    let manifest = check_mirror(&open_directory(&output), &branch);
    let tail = manifest.tail.unwrap();
    assert_eq!((manifest.tip, tail.last), (branch.get_block_id(height), branch.miner.tip()));
    assert_eq!(tail.total_work, branch.miner.total_work());

    daemon.stop();
    let url = format!("file://{}", output.display());
    assert_contains(&expect_success(&mut create_export_command(&installation, url)), &["added 0 "]);
    // The stop has synced the bodies that arrived after the last commit.
    let actual = check_mirror(&open_directory(&output), &branch);
    assert_eq!(actual.get_tail_pack().unwrap().last, tail.last);
    let revision = manifest.revision + u64::from(actual.tail_pack != manifest.tail_pack);
    assert_eq!(actual, Manifest { revision, tail_pack: actual.tail_pack, ..manifest });
}

#[test]
fn frequent_exports_leave_few_files_also_from_a_pruned_node() {
    let branch = Branch::mine(130);
    for retained_count in [u64::MAX, 3] {
        let node = StoppedNode::new(&branch, 1);
        let output = node.installation.get_path("mirror");
        for height in (1..=129_u64).step_by(2) {
            let first_body_height = height.saturating_sub(retained_count) + 1;
            node.commit_height(height, |state| state.first_body_height = first_body_height);
            node.export_packs(&output, PACK_SIZE).unwrap();
            let manifest = check_mirror(&open_directory(&output), &branch);
            assert_eq!((manifest.tip.height, manifest.first_body_height), (height, 1));
            assert!(count_files(&output.join("packs")) <= 9, "{manifest:?}");
            assert!(count_files(&output.join("tails")) <= 2);
        }
    }
}

#[test]
fn old_packs_move_to_a_catalog_and_a_node_behind_the_mirror_changes_nothing() {
    let branch = Branch::mine(600);
    let node = StoppedNode::new(&branch, 600);
    let output = node.installation.get_path("mirror");
    node.export_packs(&output, 1).unwrap();
    let manifest = check_mirror(&open_directory(&output), &branch);
    assert_eq!((manifest.catalogs.len(), manifest.packs.len()), (1, 88));
    let report = StoppedNode::new(&branch, 7).export_packs(&output, 1).unwrap();
    assert_eq!((report.written_height, report.written_bytes), (600, 0));
    assert_eq!(check_mirror(&open_directory(&output), &branch), manifest);
}

#[test]
fn pruned_node_starts_a_mirror_without_old_bodies_but_leaves_no_gap() {
    let branch = Branch::mine(700);
    let mut node = StoppedNode::new(&branch, 1);
    let output = node.installation.get_path("mirror");
    node.commit_height(600, |state| state.first_body_height = 551);
    let text = expect_failure(&mut create_export_command(&node.installation, &output));
    assert_contains(&text, &["only from height 551", "wait if this node is fetching old bodies"]);
    node.export_packs(&output, PACK_SIZE).unwrap();
    let manifest = check_mirror(&open_directory(&output), &branch);
    assert_eq!((manifest.tip.height, manifest.first_body_height), (600, 551));

    node.commit_height(700, |state| state.first_body_height = 602);
    node.installation.config.retain_blocks = Some(99);
    let text = expect_failure(&mut create_export_command(&node.installation, &output));
    assert_contains(&text, &["needs the body at height 601 next"]);
    assert_eq!(check_mirror(&open_directory(&output), &branch), manifest);
}

#[test]
fn mirror_of_another_branch_or_chain_is_refused_and_unchanged() {
    let common = Branch::mine(20);
    let [branch, fork] = [1, 2].map(|seed| common.clone().extend(20, seed));
    let node = StoppedNode::new(&branch, 30);
    let output = node.installation.get_path("mirror");
    node.export_packs(&output, PACK_SIZE).unwrap();
    let manifest = check_mirror(&open_directory(&output), &branch);
    for (height, expected) in [(25, "another block at height 25"), (40, "at height 30")] {
        let installation = StoppedNode::new(&fork, height).installation;
        let text = expect_failure(&mut create_export_command(&installation, &output));
        assert_contains(&text, &[expected, "export to a new location"]);
    }
    assert_eq!(check_mirror(&open_directory(&output), &branch), manifest);
    // Bug 9651.
    let corrupt = Manifest { header_length: manifest.header_length - 1, ..manifest.clone() };
    let other = Manifest { genesis_hash: Default::default(), ..manifest };
    for (bytes, expected) in [
        (other.encode(), "another chain"),
        (corrupt.encode(), "header_length"),
        (b"{}".into(), "is invalid"),
    ] {
        fs::write(output.join(Manifest::PATH), &bytes).unwrap();
        let text = expect_failure(&mut create_export_command(&node.installation, &output));
        assert_contains(&text, &[expected]);
        assert_eq!(fs::read(output.join(Manifest::PATH)).unwrap(), bytes);
    }
}

/// Flips a bit of `body` in the file at `path`, and returns the old content.
fn corrupt_body(path: &Path, body: &[u8]) -> Vec<u8> {
    let bytes = fs::read(path).unwrap();
    let offset = bytes.windows(body.len()).position(|it| it == body).unwrap();
    let mut corrupt_bytes = bytes.clone();
    corrupt_bytes[offset] ^= 1;
    fs::write(path, corrupt_bytes).unwrap();
    bytes
}

#[test]
fn corrupt_body_stops_the_export_below_it_and_the_next_one_resumes() {
    let branch = Branch::mine(200);
    let node = StoppedNode::new(&branch, 200);
    let [output, segments] =
        ["mirror", "data/segments"].map(|name| node.installation.get_path(name));
    let height = (150..).find(|height| branch.get_body(*height).len() > 1000).unwrap();
    let body = branch.get_body(height);
    // On tmpfs, several segments are open at once.
    let mut paths = fs::read_dir(segments).unwrap().map(|entry| entry.unwrap().path());
    let segment = paths.find(|it| fs::read(it).unwrap().windows(body.len()).any(|it| it == body));
    let segment = segment.unwrap();
    let intact_bytes = corrupt_body(&segment, body);
    let error = node.export_packs(&output, PACK_SIZE).unwrap_err();
    assert!(matches!(error, ExportError::Damaged { height: it } if it == height), "{error}");
    let tip = check_mirror(&open_directory(&output), &branch).tip;
    assert!((90..height).contains(&tip.height), "{tip:?}");

    fs::write(segment, intact_bytes).unwrap();
    let partial_path = output.join("packs/000000000001-000000000009.pack#1");
    fs::write(&partial_path, "left by a kill").unwrap();
    assert_eq!(node.export_packs(&output, PACK_SIZE).unwrap().start_height, tip.height);
    assert_eq!(check_mirror(&open_directory(&output), &branch).tip.height, 200);
    assert!(!partial_path.exists());
}

#[test]
fn corrupt_small_pack_is_not_merged_by_a_pruned_node() {
    let branch = Branch::mine(25);
    let node = StoppedNode::new(&branch, 10);
    let output = node.installation.get_path("mirror");
    node.export_packs(&output, PACK_SIZE).unwrap();
    let pack = check_mirror(&open_directory(&output), &branch).packs[0];
    let body = (1..=10).map(|height| branch.get_body(height)).max_by_key(|it| it.len()).unwrap();
    corrupt_body(&output.join(pack.path().as_ref()), body);
    node.commit_height(25, |state| state.first_body_height = 11);
    let error = node.export_packs(&output, PACK_SIZE).unwrap_err().to_string();
    assert_contains(&error, &[pack.path().as_ref(), "does not match its header"]);
    StoppedNode::new(&branch, 25).export_packs(&output, PACK_SIZE).unwrap();
    assert_eq!(check_mirror(&open_directory(&output), &branch).tip.height, 25);
}

#[test]
fn mirror_keeps_the_newest_signature_on_its_chain_of_each_signer() {
    let branch = Branch::mine(30);
    let node = StoppedNode::new(&branch, 10);
    let output = node.installation.get_path("mirror");
    let genesis_hash = branch.chain.hash_header(branch.chain.genesis_header());
    let sign = |key, block| SigningKey::from_secret(&[key; 32]).sign_block(genesis_hash, block);
    let [first, second, newer] =
        [(1, 10), (2, 9), (1, 25)].map(|(key, height)| sign(key, branch.get_block_id(height)));
    node.commit_height(10, |state| state.signatures = vec![first, second]);
    node.export_packs(&output, PACK_SIZE).unwrap();
    let other_branch = sign(2, (20, Default::default()).into());
    node.commit_height(20, |state| state.signatures = vec![newer, other_branch]);
    node.export_packs(&output, PACK_SIZE).unwrap();
    assert_eq!(check_mirror(&open_directory(&output), &branch).signatures, [newer, second]);
}

#[test]
fn unusable_output_is_an_error_without_credentials() {
    let branch = Branch::mine(5);
    let installation = StoppedNode::new(&branch, 5).installation;
    let locked_output = installation.get_path("mirror");
    fs::create_dir(&locked_output).unwrap();
    let lock = File::create(locked_output.join("export.lock")).unwrap();
    lock.lock().unwrap();
    // A silent server of this test, which no case may contact.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    for (output, expected) in [
        (locked_output.display().to_string(), "another export is writing"),
        (format!("https://name:hunter2@{address}/"), "read-only"),
        (format!("s3://name:hunter2@bucket?endpoint=http://{address}"), "AWS_ACCESS_KEY_ID"),
        (format!("s3://bucket?endpoint=http://{address}"), "are not both set"),
    ] {
        let mut command = create_export_command(&installation, output);
        let text =
            expect_failure(command.env("AWS_METADATA_ENDPOINT", format!("http://{address}")));
        assert!(text.contains(expected) && !text.contains("hunter2"), "{text}");
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn concurrent_exports_to_a_bucket_leave_a_valid_mirror() {
    let (branch, server) = (Branch::mine(1000), SeaweedFs::start());
    let (node, url) = (StoppedNode::new(&branch, 1), server.format_url("chain"));
    // The last step needs an upload of several parts.
    for height in [1, 2, 3, 4, 5, 6, 50, 1000] {
        node.commit_height(height, |_| {});
        let mut commands = [(); 3].map(|()| create_export_command(&node.installation, &url));
        let outputs = std::thread::scope(|scope| {
            let threads = commands
                .each_mut()
                .map(|it| scope.spawn(|| it.envs(SeaweedFs::CREDENTIALS).output().unwrap()));
            threads.map(|thread| thread.join().unwrap())
        });
        for output in outputs.iter().filter(|output| !output.status.success()) {
            assert_contains(
                str::from_utf8(&output.stderr).unwrap(),
                &["another export is writing"],
            );
        }
        assert_eq!(check_mirror(&server.open_mirror("chain"), &branch).tip.height, height);
    }
    let mut command = create_export_command(&node.installation, &url);
    let variables = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
    let text = expect_failure(command.envs(variables.map(|name| (name, "hunter2"))));
    assert!(text.contains("403") && !text.contains("hunter2"), "{text}");
}

/// Bug 9652.
#[test]
fn error_does_not_have_the_password_of_the_endpoint_variable() {
    let branch = Branch::mine(20);
    let node = StoppedNode::new(&branch, 10);
    let directory = tempfile::tempdir().unwrap();
    let server = HttpServer::start(directory.path(), Fault::default());
    let endpoint = server.format_url().replace("://", "://user:hunter2@");
    let mut command = create_export_command(&node.installation, "s3://mirror/chain");
    command.env("AWS_ACCESS_KEY_ID", "key-id").env("AWS_SECRET_ACCESS_KEY", "key-secret");
    let text = expect_failure(command.env("AWS_ENDPOINT_URL", endpoint));
    assert!(text.contains("user:<redacted>@") && !text.contains("hunter2"), "{text}");
}

#[test]
fn mirror_keeps_the_highest_two_intact_snapshots_and_verify_finds_a_damaged_one() {
    let branch = Branch::mine(50);
    let node = StoppedNode::new(&branch, 1);
    let output = node.installation.get_path("mirror");
    for height in [10, 20, 30] {
        node.write_snapshot(height);
        assert_eq!(node.export_packs(&output, PACK_SIZE).unwrap().snapshot_height, Some(height));
    }
    let verify = || create_command(&["verify", "--config", &node.installation.write_config()]);
    let text = String::from_utf8(verify().output().unwrap().stdout).unwrap();
    assert!(text.contains("30.snapshot") && !text.contains("DAMAGED"), "{text}");

    corrupt_body(&node.write_snapshot(40), &[40; 100]);
    let listed = check_mirror(&open_directory(&output), &branch);
    let signatures = [listed.snapshots[1].id, [0; 32]].map(|manifest_hash| {
        let snapshot = SnapshotId { block: branch.get_block_id(30), manifest_hash };
        SigningKey::from_secret(&[1; 32]).sign_snapshot(listed.genesis_hash, snapshot)
    });
    let path = node.installation.get_path("data/snapshot_signatures.json");
    fs::write(path, serde_json::to_vec(&signatures).unwrap()).unwrap();
    let defect = "40.snapshot: its chunk 1 is corrupt";
    assert_contains(&expect_failure(&mut verify()), &["DAMAGED SNAPSHOT", defect]);
    let text = expect_failure(&mut create_export_command(&node.installation, &output));
    assert_contains(&text, &["the blocks are exported", defect]);
    let manifest = check_mirror(&open_directory(&output), &branch);
    assert_eq!((manifest.tip.height, &manifest.snapshot_signatures[..]), (40, &signatures[..1]));
    assert_eq!(Vec::from_iter(manifest.snapshots.iter().map(|it| it.block.height)), [20, 30]);
    assert_eq!(count_files(&output.join("snapshots")), 2);
    for snapshot in manifest.snapshots {
        let directory = output.join(snapshot.path().as_ref());
        let nested = Manifest::decode(&fs::read(directory.join(Manifest::PATH)).unwrap()).unwrap();
        let bytes = fs::read(directory.join(nested.packs[0].path().as_ref())).unwrap();
        assert!(bytes.starts_with(&create_chunks(snapshot.block.height).concat()));
        let range = nested.packs[0].locate_headers(nested.header_length, 3..4);
        let chain = SnapshotChain::new(manifest.genesis_hash, snapshot.block);
        let hash = chain.hash_header(&bytes[range.start as usize..range.end as usize]);
        assert_eq!([hash.0, nested.tip.hash.0], [snapshot.id; 2]);
        assert_eq!(nested.genesis_hash, chain.get_genesis().hash);
    }
}

#[test]
fn node_with_signers_exports_only_a_snapshot_that_their_quorum_has_signed() {
    let branch = Branch::mine(20);
    let mut node = StoppedNode::new(&branch, 1);
    let key = SigningKey::from_secret(&[1; 32]);
    get_anchor(&mut node.installation).signers = vec![key.public_key().to_string()];
    let table = SnapshotTable::read_file(&File::open(node.write_snapshot(10)).unwrap()).unwrap();
    let (id, output) = (table.manifest().to_snapshot_id(), node.installation.get_path("mirror"));
    let signature = key.sign_block(table.manifest().genesis_hash, id.block);
    node.commit_height(10, |state| state.signatures = vec![signature]);
    for (snapshot, expected_count) in [(SnapshotId { manifest_hash: [0; 32], ..id }, 0), (id, 1)] {
        let signatures = [key.sign_snapshot(table.manifest().genesis_hash, snapshot)];
        let path = node.installation.get_path("data/snapshot_signatures.json");
        fs::write(path, serde_json::to_vec(&signatures).unwrap()).unwrap();
        expect_success(&mut create_export_command(&node.installation, &output));
        assert_eq!(check_mirror(&open_directory(&output), &branch).snapshots.len(), expected_count);
    }
}

#[test]
fn restore_reads_the_skeleton_of_a_pack_at_once_and_needs_no_intact_one() {
    const HEIGHT: u64 = 8300;
    let branch = Branch::mine(1).append_empty_blocks(HEIGHT - 1);
    let node = StoppedNode::new(&branch, HEIGHT);
    let output = node.installation.get_path("mirror");
    node.export_packs(&output, u64::MAX).unwrap();
    let manifest = check_mirror(&open_directory(&output), &branch);
    let (pack, header_length) = (manifest.packs[0], manifest.header_length);
    let (path, skeleton_start) =
        (output.join(pack.path().as_ref()), pack.locate_skeleton(header_length).start);
    let headers =
        pack.iter_skeleton_heights().map(|it| pack.locate_headers(header_length, it..it + 1));
    let ranges = Vec::from_iter(headers.map(|it| format!("bytes={}-{}", it.start, it.end - 1)));
    // Restores the mirror, and returns whether the header of each entry was read by itself.
    let has_read_headers = || {
        let server = HttpServer::start(&output, Fault::None);
        let mut installation = create_installation(&branch, &[server.format_url()]);
        installation.config.anchor =
            Some(AnchorTable::from_anchor(&branch.create_anchor(HEIGHT), &*branch.chain));
        expect_restore(&installation, &branch, HEIGHT);
        let requests = server.state.lock().requests.concat();
        ranges.iter().all(|range| requests.contains(range))
    };
    assert!(!has_read_headers());
    corrupt_byte(&path, -50);
    assert!(has_read_headers());
    File::options().write(true).open(&path).unwrap().set_len(skeleton_start).unwrap();
    assert!(has_read_headers());
}

#[test]
fn export_of_a_pruned_node_is_incomplete_until_a_snapshot_reaches_its_bodies() {
    let branch = Branch::mine(50);
    for (height, expected_status, expected_text) in
        [(29, 3, "snapshot at height 30 or above"), (30, 0, "OK: ")]
    {
        let mut node = StoppedNode::new(&branch, 1);
        node.installation.config.retain_blocks = Some(10);
        let output = node.installation.get_path("mirror");
        node.write_snapshot(height);
        node.commit_height(40, |state| state.first_body_height = 31);
        let result = create_export_command(&node.installation, &output).output().unwrap();
        assert_contains(&String::from_utf8(result.stdout).unwrap(), &[expected_text]);
        assert_eq!(result.status.code(), Some(expected_status));
    }
}

#[test]
fn export_of_a_signer_ends_at_the_block_that_a_quorum_has_signed() {
    let branch = Branch::mine(50);
    let mut node = StoppedNode::new(&branch, 1);
    let keys = [1, 2, 3].map(|seed| SigningKey::from_secret(&[seed; 32]));
    get_anchor(&mut node.installation).signers =
        keys.iter().map(|key| key.public_key().to_string()).collect();
    let (genesis_hash, output) =
        (Genesis::from_chain(&*branch.chain).hash, node.installation.get_path("mirror"));
    let sign = |(key, height): (&SigningKey, u64)| {
        key.sign_block(genesis_hash, branch.get_block_id(height))
    };
    node.commit_height(40, |state| {
        state.signatures = keys.iter().zip([40, 30, 20]).map(sign).collect();
        state.signer.is_from_signer = true;
    });
    let text = expect_success(&mut create_export_command(&node.installation, &output));
    assert_contains(&text, &["left out 10 committed blocks"]);
    assert_eq!(check_mirror(&open_directory(&output), &branch).tip.height, 30);
    let mut target = create_installation(&branch, &[format!("file://{}", output.display())]);
    target.config.anchor = node.installation.config.anchor;
    let status = Daemon::start(&target).wait_until_stalled("mirror_end");
    assert_eq!(status.committed_hash, branch.format_hash(30));
}

/// A child has the lock's descriptor until its `exec`.
#[test]
fn export_releases_its_lock_while_other_threads_start_processes() {
    let branch = Branch::mine(5);
    let node = StoppedNode::new(&branch, 5);
    let output = node.installation.get_path("mirror");
    std::thread::scope(|scope| {
        let exports = Arc::new(scope.spawn(|| {
            (0..300).try_for_each(|_| node.export_packs(&output, PACK_SIZE).map(drop)).unwrap();
        }));
        for exports in [(); 8].map(|()| exports.clone()) {
            scope.spawn(move || {
                while !exports.is_finished() {
                    Command::new("/bin/true").status().unwrap();
                }
            });
        }
    });
}
