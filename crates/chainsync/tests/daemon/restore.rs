//! A restore gets whatever is intact, and its exit status says whether that is all.

use std::fs::{self, OpenOptions};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync::config::AnchorTable;
use chainsync::{BlockId, Chain, Config, NativeProtocol, Node, PeerStatus, StallReason, SyncState};
use chainsync_mirror::{Catalog, Location, Manifest};

use crate::export_fixture::{SnapshotExecutor, StoppedNode, create_signed_anchor, read_manifest};
use crate::export_verdict::create_pruned_node;
use crate::fixture::{Archive, Branch, Installation};
use crate::mirror_fixture::{Fault, HttpServer, MirrorDirectory, corrupt_byte};
use crate::mirrors::{
    create_installation, create_signed_mirror, expect_partial_restore, expect_restore,
    start_restore,
};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_for_value,
    wait_until,
};
use crate::signers::{install_key, start_server};

const TIP_HEIGHT: u64 = 300;
const END_HEIGHT: u64 = 290;

pub(crate) fn set_checkpoint(installation: &mut Installation, branch: &Branch, height: u64) {
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&branch.create_anchor(height), &*branch.chain));
}

fn truncate_file(path: &Path) {
    let file = OpenOptions::new().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

/// Inverts the byte of `mirror` that is at `offset` in the only occurrence of `bytes`.
fn corrupt_occurrence(mirror: &MirrorDirectory, bytes: &[u8], offset: usize) {
    let locate = |path| {
        let index = fs::read(&path).unwrap().windows(bytes.len()).position(|it| it == bytes)?;
        Some((path, index))
    };
    let (path, index) = mirror.list_packs().into_iter().find_map(locate).unwrap();
    corrupt_byte(&path, (index + offset) as isize);
}

#[track_caller]
fn expect_failed_restore(installation: &Installation, expected_parts: &[&str]) {
    let mut process = start_restore(installation);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    assert_contains(&process.wait_for_log("no mirror supplies").to_string(), expected_parts);
}

/// Bug 3401.
#[test]
fn restore_into_a_store_that_has_lost_its_bodies_ends_after_their_repair() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let server = HttpServer::start(mirror.get_path(), Fault::None);
    let installation = create_installation(&branch, &[server.format_url()]);
    expect_restore(&installation, &branch, END_HEIGHT);
    fs::remove_dir_all(installation.get_path("data/segments")).unwrap();
    server.state.lock().fault = Fault::Delayed(Duration::from_millis(200));
    expect_restore(&installation, &branch, END_HEIGHT);
}

/// Bug 3911. `verify` lists at most 20 heights.
#[test]
fn run_after_verify_ends_once_the_reported_damage_is_repaired() {
    let branch = Branch::mine(TIP_HEIGHT);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    expect_restore(&installation, &branch, END_HEIGHT);
    let verify = || create_command(&["verify", "--config", &installation.write_config()]);
    for damage_count in [1, 30] {
        let heights =
            (1..END_HEIGHT).rev().step_by(7).filter(|it| !branch.get_body(*it).is_empty());
        for height in heights.take(damage_count) {
            let body = branch.get_body(height);
            for entry in fs::read_dir(installation.get_path("data/segments")).unwrap() {
                let (path, mut bytes) = (entry.unwrap().path(), Vec::new());
                let file = fs::File::open(&path).unwrap();
                file.take(8 << 20).read_to_end(&mut bytes).unwrap();
                if let Some(index) = bytes.windows(body.len()).rposition(|it| it == body) {
                    let file = OpenOptions::new().write(true).open(&path).unwrap();
                    file.write_all_at(&[!body[0]], index as u64).unwrap();
                }
            }
        }
        assert_contains(
            &expect_failure(&mut verify()),
            &[&format!("DAMAGED: {damage_count} failed")],
        );
        expect_restore(&installation, &branch, END_HEIGHT);
    }
    expect_success(&mut verify());
}

/// Bug 3409. The outage outlasts the round of dials.
#[test]
fn restore_waits_for_a_newer_mirror_that_fails_at_first() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [200, END_HEIGHT].map(|height| MirrorDirectory::new(&branch, height));
    let server = HttpServer::start(mirrors[1].get_path(), Fault::Forbidden("/"));
    let installation =
        create_installation(&branch, &[mirrors[0].format_url(), server.format_url()]);
    let daemon = Daemon::start(&installation);
    // Nothing else stalls this node before its 8 s without a commit.
    let status = daemon.wait_for_status("the node stalls", |it| it.state == SyncState::Stalled);
    assert_ne!(status.stall_code.as_deref(), Some("mirror_end"));
    let status = daemon.wait_until_stalled("mirror_left_out");
    assert_contains(&status.stall_reason.unwrap(), &[&server.format_url(), "403"]);
    server.state.lock().fault = Fault::None;
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, END_HEIGHT);
}

/// Bug 7701. The client may relay heartbeats, so the signed blocks wait for those.
#[test]
fn restore_of_a_follower_with_a_client_ends_at_the_signed_block() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (mirror, mut installation, _) = create_signed_mirror(&branch);
    installation.config.mirrors.clear();
    let (daemon, address) = start_server(&mut installation);
    let mut client = Installation::new(&branch, &[]);
    client.config.peers.push(address);
    let _client = start_server(&mut client);
    wait_for_value("the client is connected", || {
        daemon.get_json::<Vec<PeerStatus>>("/peers").into_iter().find(|it| it.native)
    });
    installation.config.mirrors = vec![mirror.format_url()];
    daemon.reload(&installation);
    let status = daemon.wait_for_status("the restore has ended", |status| {
        status.stall_code.as_ref().is_some_and(|it| it.starts_with("mirror_"))
    });
    assert_eq!(
        (status.stall_code.unwrap(), status.committed_height),
        ("mirror_end".into(), TIP_HEIGHT)
    );
}

/// Bug 4106. A mirror that changes a long manifest at each poll would otherwise fill a slow link.
#[test]
fn long_manifest_delays_the_next_poll() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, 100);
    let path = mirror.get_path().join(Manifest::PATH);
    fs::write(&path, [fs::read(&path).unwrap(), vec![b' '; 1 << 20]].concat()).unwrap();
    let (installation, started_at) =
        (create_installation(&branch, &[mirror.format_url()]), Instant::now());
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the node has read the manifest", |it| it.committed_height == 100);
    mirror.write_blocks(&branch, END_HEIGHT, Vec::new());
    daemon.wait_for_status("the node has read the next one", |it| it.committed_height > 100);
    assert!(started_at.elapsed() >= Duration::from_secs(8), "1 MiB exceeded 128 KiB/s");
}

/// Bug 7203. The engine is beyond the mirror's tail, within it, or above the limit among its blocks.
#[test]
fn restore_beside_an_engine_that_is_ahead_names_the_remedy() {
    let branch = Branch::mine(200);
    let mirror = MirrorDirectory::new(&branch, 190);
    for (height, expected_part) in [
        (250, "the executor is at height 250"),
        (195, "roll it back"),
        (150, "checkpoint at height 190"),
    ] {
        let (chain, directory) = (branch.chain.clone(), tempfile::tempdir().unwrap());
        let protocol = Arc::new(NativeProtocol::new(&*chain));
        let config = Config {
            confirmation_depth: 1000,
            ..Config::new(branch.create_anchor(100), Vec::new())
        };
        let node = Node::new(chain, protocol, directory.path(), config)
            .mirrors(vec![mirror.format_url().parse().unwrap()])
            .start(SnapshotExecutor::at_block(BlockId {
                height,
                ..branch.get_block_id(height.min(200))
            }))
            .unwrap();
        let reason = wait_for_value("the restore has ended", || {
            node.get_status().sync.stall_reason.filter(|it| it.code() == "mirror_above_limit")
        });
        assert_contains(&reason.to_string(), &[expected_part]);
        node.shutdown();
        node.wait().unwrap();
    }
}

/// Bug 7204.
#[test]
fn restore_of_a_follower_from_a_damaged_mirror_does_not_blame_the_anchor() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (mirror, mut installation, _) = create_signed_mirror(&branch);
    let signed = installation.config.anchor.take().unwrap();
    set_checkpoint(&mut installation, &branch, TIP_HEIGHT);
    installation.config.anchor.as_mut().unwrap().signers = signed.signers;
    let pack_path = mirror.list_packs().pop().unwrap();
    fs::remove_file(&pack_path).unwrap();
    let mut process = start_restore(&installation);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let message = process.wait_for_log("no mirror supplies").to_string();
    // The mirror reconnects until the timeout. If it is disconnected then, the cause is its error.
    let error = format!("{} is missing", pack_path.file_name().unwrap().display());
    let has_cause = message.contains("missing, corrupt or rejected") || message.contains(&error);
    assert!(has_cause && !message.contains("anchor"), "{message}");
}

/// Bug 7602.
#[test]
fn missing_file_of_the_store_is_damage_that_a_run_repairs() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let installation = create_installation(&branch, &[mirror.format_url()]);
    expect_restore(&installation, &branch, END_HEIGHT);
    for name in ["hashes", "index", "headers"] {
        fs::remove_file(installation.get_path("data").join(name)).unwrap();
        let mut verify = create_command(&["verify", "--config", &installation.write_config()]);
        assert_contains(&expect_failure(&mut verify), &["DAMAGED", name]);
        expect_restore(&installation, &branch, END_HEIGHT);
    }
}

/// Bugs 7103 and 8107.
#[test]
fn proxy_variable_applies_to_a_bucket_with_keys_only_over_tls() {
    let branch = Branch::mine(20);
    for (scheme, uses_proxy) in [("http", false), ("https", true)] {
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
        let [endpoint, proxy] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let url = format!("s3://mirror/chain?endpoint={scheme}://{endpoint}");
        let installation = create_installation(&branch, &[url]);
        let mut command = create_command(&["run", "--config", &installation.write_config()]);
        command.envs(chainsync_mirror::SeaweedFs::CREDENTIALS).env("AWS_ALLOW_HTTP", "true");
        command.envs(["HTTP_PROXY", "HTTPS_PROXY"].map(|name| (name, format!("http://{proxy}"))));
        command.env("NO_PROXY", "").env("no_proxy", "");
        let _daemon = Daemon::start_command(&mut command, &installation);
        let index = wait_for_value("a connection arrives", || {
            listeners.iter().position(|listener| listener.accept().is_ok())
        });
        assert_eq!(index, usize::from(uses_proxy), "{scheme}");
    }
}

/// Bug 8601.
#[test]
fn proxy_variable_does_not_apply_to_the_credential_service_of_a_bucket_with_tls() {
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
    let [service, proxy] = listeners.each_ref().map(|it| it.local_addr().unwrap());
    let url = format!("s3://mirror/chain?credentials=instance&endpoint=https://{service}");
    let installation = create_installation(&Branch::mine(20), &[url]);
    let mut command = create_command(&["run", "--config", &installation.write_config()]);
    command.env("AWS_METADATA_ENDPOINT", format!("http://{service}"));
    command.env("HTTP_PROXY", format!("http://{proxy}")).env("NO_PROXY", "").env("no_proxy", "");
    let _daemon = Daemon::start_command(&mut command, &installation);
    let index = wait_for_value("a connection arrives", || {
        listeners.iter().position(|listener| listener.accept().is_ok())
    });
    assert_eq!(index, 0, "the request for credentials went to the proxy");
}

/// Bug 9211.
#[test]
fn proxy_of_a_bucket_applies_to_its_plain_endpoint_but_not_to_the_credential_service() {
    for (scheme, query, expected_index) in [
        ("https", "credentials=instance&", 0),
        ("http", "credentials=instance&", 0),
        ("http", "", 2),
    ] {
        let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
        let [service, endpoint, proxy] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let url = format!("s3://mirror/chain?{query}endpoint={scheme}://{endpoint}");
        let installation = create_installation(&Branch::mine(20), &[url]);
        let mut command = create_command(&["run", "--config", &installation.write_config()]);
        command.env("AWS_METADATA_ENDPOINT", format!("http://{service}"));
        command.env("AWS_PROXY_URL", format!("http://{proxy}"));
        if query.is_empty() {
            command.env("AWS_ACCESS_KEY_ID", "id").env("AWS_SECRET_ACCESS_KEY", "secret");
        }
        let _daemon = Daemon::start_command(&mut command, &installation);
        let index = wait_for_value("a connection arrives", || {
            listeners.iter().position(|listener| listener.accept().is_ok())
        });
        assert_eq!(index, expected_index, "{scheme} {query}");
    }
}

/// Bug 7103.
#[test]
fn proxy_variable_applies_to_a_plain_url_only_without_a_password() {
    let branch = Branch::mine(20);
    let mirror = MirrorDirectory::new(&branch, 10);
    for (user, uses_proxy) in [("", true), ("operator:hunter2@", false)] {
        let [server, proxy] =
            [(); 2].map(|()| HttpServer::start(mirror.get_path(), Fault::Unauthorized));
        let url = server.format_url().replace("://", &format!("://{user}"));
        let installation = create_installation(&branch, &[url]);
        let mut command = create_command(&["run", "--config", &installation.write_config()]);
        command.env("HTTP_PROXY", proxy.format_url()).env("NO_PROXY", "").env("no_proxy", "");
        let _daemon = Daemon::start_command(&mut command, &installation);
        let has_requests = wait_for_value("a request arrives", || {
            Some([&server, &proxy].map(|it| !it.state.lock().requests.is_empty()))
                .filter(|it| it.contains(&true))
        });
        assert_eq!(has_requests, [!uses_proxy, uses_proxy], "{user:?}");
    }
}

/// Bug 3409.
#[test]
fn restore_of_a_signer_names_the_mirror_that_it_leaves_out() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (mirror, mut installation, keys) = create_signed_mirror(&branch);
    let public_key = install_key(&mut installation, "signer.key");
    installation.config.anchor.as_mut().unwrap().signers =
        vec![keys[0].public_key().to_string(), keys[1].public_key().to_string(), public_key];
    // A socket that is bound and does not listen refuses each connection.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    installation.config.sources = vec![socket.local_addr().unwrap().to_string()];
    let url = HttpServer::start(mirror.get_path(), Fault::Silent).format_url();
    installation.config.mirrors.push(url.clone());
    expect_partial_restore(&installation, &branch, TIP_HEIGHT, &[&url]);
}

/// Bug 3907.
#[test]
fn restore_from_unusable_mirrors_names_each_error() {
    let branch = Branch::mine(20);
    let mirror = MirrorDirectory::new(&branch, 10);
    let server = HttpServer::start(mirror.get_path(), Fault::Forbidden("/"));
    let urls = [format!("{}/mistyped", mirror.format_url()), server.format_url()];
    expect_failed_restore(&create_installation(&branch, &urls), &[&urls[0], &urls[1], "403"]);
}

/// Bug 3907.
#[test]
fn restore_beside_an_older_mirror_names_the_corrupt_body_of_the_newer_one() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [100, END_HEIGHT].map(|height| MirrorDirectory::new(&branch, height));
    corrupt_occurrence(&mirrors[1], branch.get_body(201), 0);
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    let installation = create_installation(&branch, &urls);
    let mut process = start_restore(&installation);
    // The wait of 24 s for a majority precedes the timeout of 30 s without progress.
    wait_for_value("height 200 is committed", || {
        process.read_log().contains(r#""committed_height":200"#).then_some(())
    });
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let expected_parts = ["height 200;", &urls[1], "body at height 201"];
    assert_contains(&process.wait_for_log("no mirror supplies").to_string(), &expected_parts);
}

/// Bug 5703.
#[test]
fn restore_names_the_header_that_is_corrupt_in_the_store_and_in_the_mirror() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let installation = create_installation(&branch, &[mirror.format_url()]);
    expect_restore(&installation, &branch, END_HEIGHT);
    let (header, path) = (&branch.blocks[99].0, installation.get_path("data/headers"));
    let index = fs::read(&path).unwrap().windows(header.len()).position(|it| it == header);
    corrupt_byte(&path, index.unwrap() as isize);
    corrupt_occurrence(&mirror, header, header.len() - 1);
    expect_failure(&mut create_command(&["verify", "--config", &installation.write_config()]));
    expect_failed_restore(&installation, &[&mirror.format_url(), "header at height 100"]);
}

/// Bug 5702.
#[test]
fn restore_names_the_mirror_that_fails_during_the_bootstrap() {
    let branch = Branch::mine(50);
    let source = create_pruned_node(&branch, &[30], true);
    let [mirror, directory] = ["mirror", "restored"].map(|it| source.installation.get_path(it));
    assert_eq!(source.run_export(&mirror).0, 0);
    fs::remove_dir_all(mirror.join("snapshots")).unwrap();
    let config = Config::new(create_signed_anchor(&branch), Vec::new());
    let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
    let node = Node::new(branch.chain.clone(), protocol, directory, config)
        .mirrors(vec![Location::from_directory(&mirror).unwrap()])
        .snapshot_transfer(true)
        .start(SnapshotExecutor::default())
        .unwrap();
    wait_until("the node has chosen the snapshot", || {
        node.get_status().sync.bootstrap.is_some_and(|it| it.snapshot.is_some())
    });
    fs::remove_file(mirror.join(Manifest::PATH)).unwrap();
    let detail =
        wait_for_value("the mirror has failed", || match node.get_status().sync.stall_reason {
            Some(StallReason::MirrorsFailed { detail, .. }) => Some(detail),
            _ => None,
        });
    assert_contains(&detail, &[mirror.to_str().unwrap(), Manifest::PATH]);
    node.shutdown();
    node.wait().unwrap();
}

#[test]
fn restore_that_cannot_reach_its_checkpoint_names_the_gap_of_each_mirror() {
    let branch = Branch::mine(TIP_HEIGHT);
    let old_branch = Branch::mine(100);
    let mirrors =
        [MirrorDirectory::new(&old_branch, 90), MirrorDirectory::new(&branch, END_HEIGHT)];
    corrupt_occurrence(&mirrors[1], &branch.blocks[199].0, branch.chain.header_length() - 1);
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    let mut installation = create_installation(&branch, &urls);
    set_checkpoint(&mut installation, &branch, END_HEIGHT);
    expect_failed_restore(&installation, &[&urls[0], &urls[1], "headers above height 199"]);
}

/// Bug 3410.
#[test]
fn short_or_forbidden_tail_does_not_prevent_a_restore_to_a_checkpoint() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    truncate_file(
        &fs::read_dir(mirror.get_path().join("tails")).unwrap().next().unwrap().unwrap().path(),
    );
    let servers = [Fault::None, Fault::Forbidden("/tails")]
        .map(|it| HttpServer::start(mirror.get_path(), it));
    for url in servers.iter().map(HttpServer::format_url).chain([mirror.format_url()]) {
        let mut installation = create_installation(&branch, &[url]);
        set_checkpoint(&mut installation, &branch, END_HEIGHT);
        expect_restore(&installation, &branch, END_HEIGHT);
    }
}

#[test]
fn tail_that_becomes_readable_confirms_the_last_blocks() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let server = HttpServer::start(mirror.get_path(), Fault::Forbidden("/tails"));
    let installation = create_installation(&branch, &[server.format_url()]);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the node has the packs", |it| it.header_height == END_HEIGHT);
    server.state.lock().fault = Fault::None;
    assert_eq!(daemon.wait_until_stalled("mirror_end").committed_height, END_HEIGHT);
}

/// Restores `branch` from two mirrors, the one at each index of which has been passed to `damage`.
#[track_caller]
fn expect_joint_restore(branch: &Branch, damage: impl Fn(usize, &MirrorDirectory)) {
    let height = branch.blocks.len() as u64 - 10;
    let mirrors = [(); 2].map(|()| MirrorDirectory::new(branch, height));
    mirrors.iter().enumerate().for_each(|(index, mirror)| damage(index, mirror));
    let urls = mirrors.each_ref().map(MirrorDirectory::format_url);
    expect_restore(&create_installation(branch, &urls), branch, height);
}

/// Bug 3411.
#[test]
fn mirrors_with_adjacent_corrupt_bodies_complete_each_other() {
    let branch = Branch::mine(TIP_HEIGHT);
    let has_bodies =
        |height: &u64| [0, 1].iter().all(|it| !branch.get_body(height + it).is_empty());
    let height = (150..END_HEIGHT).find(has_bodies).unwrap();
    expect_joint_restore(&branch, |index, mirror| {
        corrupt_occurrence(mirror, branch.get_body(height + index as u64), 0);
    });
}

/// Bug 3411. Each byte of a header is in its hash, and some are also in the link to its parent.
/// The first reply of a connection ends at height 64.
#[test]
fn mirrors_with_adjacent_corrupt_headers_complete_each_other() {
    let branch = Branch::mine(TIP_HEIGHT);
    let (header, parent_hash) = (&branch.blocks[1].0, branch.get_block_id(1).hash.0);
    let parent_offset = header.windows(32).position(|it| it == parent_hash).unwrap();
    let offsets = [parent_offset, branch.chain.header_length() - 1];
    for (height, offset) in [63, 151].into_iter().flat_map(|height| offsets.map(|it| (height, it)))
    {
        expect_joint_restore(&branch, |index, mirror| {
            let header = &branch.blocks[height - 1 + index].0;
            match (height + index, offset) == (64, offsets[1]) {
                true => replace_header_end(mirror, &branch, header, false),
                false => corrupt_occurrence(mirror, header, offset),
            }
        });
    }
}

/// Bug 3411. No child follows the last header of a reply, so the node accepts the corrupt one at 64.
#[test]
fn mirror_with_a_corrupt_parent_replaces_a_corrupt_header_that_has_valid_work() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirrors = [(); 2].map(|()| MirrorDirectory::new(&branch, END_HEIGHT));
    replace_header_end(&mirrors[0], &branch, &branch.blocks[63].0, true);
    replace_header_end(&mirrors[1], &branch, &branch.blocks[62].0, false);
    let mut installation = create_installation(&branch, &[mirrors[0].format_url()]);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the node has the corrupt header", |it| it.header_height == 64);
    installation.config.mirrors.push(mirrors[1].format_url());
    daemon.reload(&installation);
    let status = daemon.wait_for_status("the restore has ended", |status| {
        status.committed_height == END_HEIGHT
            || status.stall_code.as_deref() == Some("mirror_failed")
    });
    assert_eq!(status.committed_hash, branch.format_hash(END_HEIGHT));
}

/// Changes the last bytes of `header` in `mirror`. A flipped byte can keep the cheap work of this chain valid.
fn replace_header_end(mirror: &MirrorDirectory, branch: &Branch, header: &[u8], has_work: bool) {
    let (chain, prefix) = (&branch.chain, &header[..header.len() - 4]);
    let mut candidates = (0..u32::MAX).map(|it| [prefix, &it.to_le_bytes()].concat());
    let corrupt = candidates
        .find(|it| {
            it != header && chain.check_header(it, &chain.hash_header(it)).is_ok() == has_work
        })
        .unwrap();
    for path in mirror.list_packs() {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(index) = bytes.windows(header.len()).position(|it| it == header) {
            bytes[index..][..header.len()].copy_from_slice(&corrupt);
            return fs::write(path, bytes).unwrap();
        }
    }
    panic!("no pack has the header");
}

/// Bug 3411. The second of the packs has an entry of the skeleton.
#[test]
fn mirrors_that_lack_adjacent_packs_complete_each_other() {
    let branch = Branch::mine(1200);
    expect_joint_restore(&branch, |index, mirror| {
        fs::remove_file(&mirror.list_packs()[26 + index]).unwrap()
    });
    expect_joint_restore(&branch, |index, mirror| truncate_file(&mirror.list_packs()[26 + index]));
}

/// Bug 3908.
#[test]
fn server_may_send_every_body_in_chunks() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    let url = HttpServer::start(mirror.get_path(), Fault::Chunked).format_url();
    let installation = create_installation(&branch, std::slice::from_ref(&url));
    expect_restore(&installation, &branch, END_HEIGHT);
    let config_path = installation.write_config();
    let output =
        create_command(&["verify", "--config", &config_path, "--mirror", &url]).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
}

/// The node reads that manifest again at each reconnect.
#[test]
#[should_panic(expected = "bug 4106")]
fn unusable_manifest_is_charged_as_waste() {
    const MANIFEST_LENGTH: usize = 1 << 20;
    let branch = Branch::mine(20);
    let mirror = MirrorDirectory::new(&branch, 10);
    fs::write(mirror.get_path().join(Manifest::PATH), vec![b' '; MANIFEST_LENGTH]).unwrap();
    let installation = create_installation(&branch, &[mirror.format_url()]);
    let daemon = Daemon::start(&installation);
    wait_until("the mirror has failed", || {
        daemon.get_json::<Vec<PeerStatus>>("/peers").iter().any(|peer| peer.last_error.is_some())
    });
    let wasted_bytes = daemon.wait_for_status("it answers", |_| true).counters.wasted_bytes;
    assert!(wasted_bytes >= MANIFEST_LENGTH as u64, "bug 4106: {wasted_bytes} bytes are charged");
}

/// Bug 4106.
#[test]
fn padded_catalog_is_not_read() {
    let branch = Branch::mine(TIP_HEIGHT);
    let mirror = MirrorDirectory::new(&branch, END_HEIGHT);
    for entry in fs::read_dir(mirror.get_path().join(Catalog::DIRECTORY)).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes.resize(Manifest::MAX_LENGTH, b' ');
        fs::write(path, bytes).unwrap();
    }
    let installation = create_installation(&branch, &[mirror.format_url()]);
    let daemon = Daemon::start(&installation);
    wait_until("the error is logged", || daemon.process.read_log().contains("has 2097152 bytes"));
}

/// Returns a node that has exported `branch` up to height 100, and the path of that mirror.
fn export_with_tail_pack(branch: &Branch) -> (StoppedNode<'_>, std::path::PathBuf) {
    let node = StoppedNode::new(branch, 100);
    let output = node.installation.get_path("mirror");
    assert_eq!(node.run_export(&output).0, 0);
    (node, output)
}

/// Bug 5602.
#[test]
fn restore_of_a_ledger_reaches_the_last_block_by_the_work_rule() {
    let branch = Branch::mine_with_ledger(110);
    let (_node, output) = export_with_tail_pack(&branch);
    let installation = create_installation(&branch, &[format!("file://{}", output.display())]);
    expect_restore(&installation, &branch, 100);
}

#[test]
fn damaged_tail_pack_stops_no_executor_that_cannot_revert_and_the_next_export_replaces_it() {
    let branch = Branch::mine(110);
    let (node, output) = export_with_tail_pack(&branch);
    let manifest = read_manifest(&output);
    let pack = manifest.get_tail_pack().unwrap();
    assert_eq!(pack.heights(), 101..111);
    let path = output.join(manifest.get_pack_path(pack).as_ref());
    let bytes = fs::read(&path).unwrap();
    let verify_mirror = || {
        let verification = chainsync::offline::MirrorVerification::new(
            branch.chain.clone(),
            branch.create_anchor(100),
            None,
        );
        verification.run(&Location::from_directory(&output).unwrap(), 1 << 28).unwrap().failures
    };
    let damages: [fn(&Path); 2] = [|it| corrupt_byte(it, 0), |it| fs::remove_file(it).unwrap()];
    for apply_damage in damages {
        apply_damage(&path);
        assert_contains(&verify_mirror().concat(), &["tails/"]);
        // At the limited rate, the damaged body is read before the last commit.
        for execution_rate in [None, Some("1MB/s".parse().unwrap())] {
            let urls = [format!("file://{}", output.display())];
            let mut installation = create_installation(&branch, &urls);
            installation.config.execution_rate = execution_rate;
            expect_restore(&installation, &branch, 100);
        }
    }
    assert_eq!(node.run_export(&output).0, 0);
    assert!(fs::read(&path).unwrap() == bytes);
    assert_eq!(verify_mirror(), [""; 0]);
}
