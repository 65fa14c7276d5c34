//! Each command of the backup guide, as it is written.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use chainsync::config::AnchorTable;
use chainsync_mirror::SeaweedFs;
use chainsync_store::{Genesis, Options, Store};

use crate::export::{check_mirror, open_directory};
use crate::export_fixture::{StoppedNode, read_manifest};
use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success,
};
use crate::signers::install_key;

const GUIDE: &str = include_str!("../../../../docs/guide/backup.md");

fn create_script(installation: &Installation, endpoint: &str, script: &str) -> Command {
    let directory = Path::new(env!("CARGO_BIN_EXE_chainsync")).parent().unwrap();
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).current_dir(installation.get_path("")).env_clear();
    command.env("PATH", format!("{}:{}", directory.display(), std::env::var("PATH").unwrap()));
    command.envs(SeaweedFs::CREDENTIALS).env("ENDPOINT", endpoint).env("RCLONE_CONFIG", "");
    command
}

/// Returns the guide's `sh` blocks. Each fails if it leaves a variable in its shell.
fn create_commands(installation: &Installation, endpoint: &str) -> [Command; 6] {
    installation.write_config();
    let create_block = |text: &str| {
        let script = text.split_once("```").unwrap().0;
        create_script(
            installation,
            endpoint,
            &format!("{script}[ $? = 0 ] && ! set | grep ^CHAINSYNC_"),
        )
    };
    Vec::from_iter(GUIDE.split("```sh").skip(1).map(create_block)).try_into().unwrap()
}

/// Returns `restore` with `assignment` exported at the start of its subshell.
fn add_variable(restore: &Command, installation: &Installation, assignment: &str) -> Command {
    let script = restore.get_args().last().unwrap().to_str().unwrap();
    create_script(
        installation,
        "",
        &script.replace("set -e", &format!("set -e; export {assignment}")),
    )
}

#[test]
#[ignore = "needs SeaweedFS and rclone"]
fn documented_commands_back_up_restore_and_seed_a_site() {
    let (server, branch) = (SeaweedFs::start(), Branch::mine(100));
    let mut node = StoppedNode::new(&branch, 1);
    // The work rule accepts no block, as with an old backup.
    node.installation.config.confirmation_depth = Some(1000);
    node.write_snapshot(40);
    let url = server.format_url("chain");
    let [mut export, mut upload, mut test, mut restore, mut seed, mut update] =
        create_commands(&node.installation, url.split_once("endpoint=").unwrap().1);
    expect_success(&mut export);
    expect_success(&mut seed);
    node.write_snapshot(80);
    node.commit_height(90, |_| {});
    for command in [&mut export, &mut upload, &mut update] {
        expect_success(command);
    }
    assert_contains(
        &expect_success(&mut test),
        &["OK: the mirror has the headers up to height 90"],
    );
    let [data_path, old_path] = ["data", "old"].map(|name| node.installation.get_path(name));
    fs::rename(&data_path, &old_path).unwrap();
    let text = expect_success(&mut restore);
    assert_contains(&text, &["OK: committed height 90", &branch.format_hash(90)]);
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(old_path, data_path).unwrap();
    let [backup, site] = ["backup", "site"].map(|name| node.installation.get_path(name));
    for mirror in [server.open_mirror("chain"), open_directory(&site)] {
        assert_eq!(check_mirror(&mirror, &branch).tip.height, 90);
    }

    // An update that fails publishes no manifest.
    node.commit_height(100, |_| {});
    expect_success(&mut export);
    let path = site.join(read_manifest(&backup).packs.last().unwrap().path().as_ref());
    fs::create_dir_all(path.join("obstacle")).unwrap();
    expect_failure(update.env("RCLONE_RETRIES", "1"));
    assert_eq!(read_manifest(&site).tip.height, 90);
    fs::remove_dir_all(path).unwrap();
    expect_success(&mut update);
    fs::remove_dir_all(&backup).unwrap();
    fs::rename(site, backup).unwrap();
    assert_contains(&expect_success(&mut test), &["height 100", "a snapshot at height 80"]);
}

#[test]
fn documented_test_finds_zeroed_bodies_beside_the_running_node() {
    let branch = Branch::mine(60);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(50);
    installation.config.api_address = daemon.api_address.parse().ok();
    let [mut export, _, mut test, mut restore, ..] = create_commands(&installation, "");
    expect_success(&mut export);
    assert_contains(&expect_success(&mut test), &["OK: "]);
    let pack = read_manifest(&installation.get_path("backup")).packs[0];
    let path = installation.get_path("backup").join(pack.path().as_ref());
    let mut bytes = fs::read(&path).unwrap();
    bytes[..pack.body_length as usize].fill(0);
    fs::write(path, bytes).unwrap();
    assert_contains(&expect_failure(&mut test), &["DAMAGED", pack.path().as_ref()]);
    daemon.stop();
    fs::remove_dir_all(installation.get_path("data")).unwrap();
    assert_contains(&expect_failure(&mut restore), &["DAMAGED", pack.path().as_ref()]);
    assert!(!installation.get_path("data").exists());
}

/// Exports 90 blocks of `node`, and removes its store. Returns the guide's restore.
fn prepare_restore(node: &StoppedNode<'_>) -> Command {
    let [mut export, _, _, restore, ..] = create_commands(&node.installation, "");
    expect_success(&mut export);
    fs::remove_dir_all(node.installation.get_path("data")).unwrap();
    restore
}

/// Bugs 7201 and 8105. Only a variable names the signer's key.
#[test]
fn documented_restore_ends_although_the_sources_are_unreachable() {
    let branch = Branch::mine(100);
    // A socket that is bound and does not listen refuses each connection.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for is_signer in [false, true] {
        let mut node = StoppedNode::new(&branch, 1);
        node.commit_height(90, |_| {});
        node.installation.config.sources = vec![socket.local_addr().unwrap().to_string()];
        let mut restore = prepare_restore(&node);
        if is_signer {
            let installation = &mut node.installation;
            let public_key = install_key(installation, "signer.key");
            installation.config.anchor.as_mut().unwrap().signers = vec![public_key];
            installation.config.signing_key_file = None;
            installation.write_config();
            restore = add_variable(&restore, installation, "CHAINSYNC_SIGNING_KEY_FILE=signer.key");
        }
        let mut process = Process::spawn(&mut restore, node.installation.get_path("restore.log"));
        assert!(process.wait_for_exit().success(), "{}", process.read_log());
        expect_restored_store(&node.installation);
    }
}

#[track_caller]
fn expect_restored_store(installation: &Installation) {
    let mut verify = create_command(&["verify", "--config", &installation.write_config()]);
    assert_contains(&expect_success(&mut verify), &["OK: committed height 90"]);
}

/// Bug 8104. As under the systemd unit, a variable replaces the file's `data_directory`.
#[test]
fn documented_restore_keeps_the_bodies_in_the_data_directory_of_the_service() {
    let branch = Branch::mine(100);
    let mut node = StoppedNode::new(&branch, 1);
    node.commit_height(90, |_| {});
    node.installation.config.segment_directories = vec!["data/segments".into()];
    let restore = prepare_restore(&node);
    let installation = &mut node.installation;
    let data_path = std::mem::replace(&mut installation.config.data_directory, "unused".into());
    installation.write_config();
    expect_success(&mut add_variable(&restore, installation, "CHAINSYNC_DATA_DIRECTORY=data"));
    installation.config.data_directory = data_path;
    expect_restored_store(installation);
}

/// Bug 7202. The guide of release 0.5.0 restores in this way.
#[test]
fn restore_into_another_directory_and_its_move_keep_the_bodies_of_the_data_disk() {
    let branch = Branch::mine(100);
    let mut node = StoppedNode::new(&branch, 1);
    node.commit_height(90, |_| {});
    node.installation.config.segment_directories = vec!["data/segments".into()];
    let (restore, installation) = (prepare_restore(&node), &node.installation);
    expect_success(&mut add_variable(&restore, installation, "CHAINSYNC_DATA_DIRECTORY=restored"));
    fs::rename(installation.get_path("restored"), installation.get_path("data")).unwrap();
    expect_restored_store(installation);
}

/// Bug 8602. The old store's unfinished rewind does not apply to the new store.
#[test]
fn documented_restore_keeps_the_payments_and_the_orders() {
    let branch = Branch::mine(100);
    let node = StoppedNode::new(&branch, 90);
    let (mut restore, installation) = (prepare_restore(&node), &node.installation);
    let orders = format_orders(&branch, 80);
    let old_path = installation.get_path("old data");
    expect_failure(restore.env("ASIDE", &old_path));
    fs::create_dir(&old_path).unwrap();
    fs::write(old_path.join("orders.toml"), format!("pending_rewind_height = 79\n{orders}"))
        .unwrap();
    let names = ["payments.wal", "payments.lost", "transactions.json", "transactions.2.json"];
    names.iter().for_each(|name| fs::write(old_path.join(name), name).unwrap());
    let read_file = |name| fs::read_to_string(installation.get_path("data").join(name)).unwrap();
    expect_success(&mut restore);
    expect_restored_store(installation);
    assert_eq!(names.map(read_file), names);
    assert_eq!(read_file("orders.toml"), orders);

    // A repeated restore overwrites no newer payment.
    fs::write(installation.get_path("data/payments.wal"), "newer").unwrap();
    expect_success(&mut restore);
    assert_eq!(read_file("payments.wal"), "newer");
}

/// Bug 9213.
#[test]
fn documented_restore_fails_unless_it_has_copied_the_last_payments() {
    let branch = Branch::mine(100);
    let node = StoppedNode::new(&branch, 90);
    let (mut restore, installation) = (prepare_restore(&node), &node.installation);
    fs::create_dir_all(installation.get_path("aside/data")).unwrap();
    fs::write(installation.get_path("aside/payments.wal"), "stale").unwrap();
    fs::write(installation.get_path("aside/data/payments.wal"), "last").unwrap();
    assert_contains(&expect_failure(&mut restore), &["aside contains a data directory"]);

    let [data_path, log_path] = ["data", "data/payments.wal"].map(|it| installation.get_path(it));
    fs::create_dir(&data_path).unwrap();
    fs::write(data_path.join("commit.new"), "").unwrap();
    fs::write(&log_path, "of an attempt without ASIDE").unwrap();
    assert_contains(&expect_failure(restore.env("ASIDE", "aside/data")), &["is not from"]);
    fs::remove_dir_all(data_path).unwrap();
    expect_success(&mut restore);
    assert_eq!(fs::read_to_string(log_path).unwrap(), "last");
}

/// Bug 9804.
#[test]
fn documented_restore_refuses_a_deeply_nested_or_hidden_data_directory() {
    let branch = Branch::mine(100);
    let node = StoppedNode::new(&branch, 90);
    let (mut restore, installation) = (prepare_restore(&node), &node.installation);
    for name in ["aside/chainsync/data/payments.wal", "aside/.chainsync/orders.toml"] {
        let path = installation.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "last").unwrap();
        assert_contains(&expect_failure(&mut restore), &[name, "aside contains a data directory"]);
        fs::remove_file(path).unwrap();
    }
}

/// Bug 9206. The node cannot import the file from which it was seeded.
#[test]
fn documented_restore_ignores_the_snapshot_file() {
    let branch = Branch::mine(100);
    let mut node = StoppedNode::new(&branch, 90);
    let mut restore = prepare_restore(&node);
    let installation = &mut node.installation;
    fs::write(installation.get_path("seed.snapshot"), "no snapshot").unwrap();
    installation.config.bootstrap = Some(chainsync::config::BootstrapMode::Snapshot);
    installation.config.snapshot_file = Some("seed.snapshot".into());
    installation.write_config();
    let mut process = Process::spawn(&mut restore, installation.get_path("restore.log"));
    assert!(process.wait_for_exit().success(), "{}", process.read_log());
    expect_restored_store(installation);
}

/// Bug 9215. `config check` escapes a combining character.
#[test]
fn documented_restore_copies_nothing_to_an_escaped_path() {
    const NAME: &str = "cafe\u{301}";
    let branch = Branch::mine(100);
    let mut node = StoppedNode::new(&branch, 90);
    let mut restore = prepare_restore(&node);
    let installation = &mut node.installation;
    installation.config.data_directory = NAME.into();
    installation.write_config();
    fs::create_dir(installation.get_path("aside")).unwrap();
    fs::write(installation.get_path("aside/payments.wal"), "last").unwrap();
    assert_contains(&expect_failure(&mut restore), &["CHAINSYNC_DATA_DIRECTORY"]);
    let assignment = format!("CHAINSYNC_DATA_DIRECTORY={NAME}");
    expect_success(&mut add_variable(&restore, installation, &assignment));
    assert_eq!(fs::read(installation.get_path(NAME).join("payments.wal")).unwrap(), b"last");
}

/// Bug 9214. A link to itself cannot be listed, like a directory with a corrupt inode.
#[test]
fn verify_fails_if_a_directory_of_the_node_cannot_be_listed() {
    let branch = Branch::mine(10);
    for name in ["spools", "snapshots"] {
        let node = StoppedNode::new(&branch, 10);
        let mut verify = create_command(&["verify", "--config", &node.installation.write_config()]);
        expect_success(&mut verify);
        let path = node.installation.get_path("data").join(name);
        fs::remove_dir(&path).ok();
        std::os::unix::fs::symlink(name, path).unwrap();
        assert_contains(&expect_failure(&mut verify), &["UNREADABLE", name]);
    }
}

/// Bug 9212.
#[test]
fn documented_seeding_publishes_no_manifest_if_a_pack_is_unreadable() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let [.., mut seed, _] = create_commands(&installation, "");
    fs::create_dir_all(installation.get_path("backup/packs")).unwrap();
    let set_mode = |name, mode| {
        fs::set_permissions(installation.get_path(name), fs::Permissions::from_mode(mode)).unwrap()
    };
    for name in ["backup/manifest.json", "backup/packs/1.pack"] {
        fs::write(installation.get_path(name), name).unwrap();
    }
    for name in ["", "backup", "backup/packs", "backup/manifest.json"] {
        set_mode(name, 0o777);
    }
    set_mode("backup/packs/1.pack", 0);
    // Root can read every file.
    if rustix::process::geteuid().is_root() {
        seed.uid(54321);
    }
    assert_contains(&expect_failure(&mut seed), &["1.pack"]);
    assert!(!installation.get_path("site/manifest.json").exists());
}

fn format_orders(branch: &Branch, height: u64) -> String {
    let checkpoint = format!("{{ height = {height}, hash = \"{}\" }}", branch.format_hash(height));
    format!("[anchor]\nrevoked_height = 85\ncheckpoints = [{checkpoint}]\n")
}

/// Bugs 8602 and 8605. The mirror predates a deep reorg.
#[test]
fn documented_restore_commits_no_block_that_the_config_or_an_order_excludes() {
    let (branch, other_branch) = (Branch::mine(100), Branch::mine(0).extend(100, 77));
    assert_ne!(branch.format_hash(1), other_branch.format_hash(1));
    for is_order in [false, true] {
        let mut node = StoppedNode::new(&branch, 90);
        let (mut restore, installation) = (prepare_restore(&node), &mut node.installation);
        if is_order {
            fs::create_dir(installation.get_path("aside")).unwrap();
            fs::write(installation.get_path("aside/orders.toml"), format_orders(&other_branch, 1))
                .unwrap();
        } else {
            let table = AnchorTable::from_anchor(&other_branch.create_anchor(1), &*branch.chain);
            installation.config.anchor.as_mut().unwrap().checkpoints = table.checkpoints;
            let [_, _, mut test, ..] = create_commands(installation, "");
            assert_contains(&expect_failure(&mut test), &["DAMAGED", "checkpoint"]);
        }
        assert_contains(&expect_failure(&mut restore), &["checkpoint"]);
        let data_path = installation.get_path("data");
        assert_eq!(data_path.exists(), is_order);
        if is_order {
            let genesis = Genesis::from_chain(&*branch.chain);
            let recovered = Store::open(&data_path, &genesis, &Options::default()).unwrap().1;
            assert_eq!(recovered.state.committed.height, 0);
        }
    }
}

/// Bug 9201.
#[test]
fn documented_commands_keep_the_checkpoints_of_the_environment() {
    let (branch, other_branch) = (Branch::mine(100), Branch::mine(0).extend(100, 77));
    let node = StoppedNode::new(&branch, 90);
    let (restore, installation) = (prepare_restore(&node), &node.installation);
    let [_, _, test, ..] = create_commands(installation, "");
    for command in [test, restore] {
        let script = command.get_args().last().unwrap().to_str().unwrap();
        let mut command =
            create_script(installation, "", script.split_once("[ $? = 0 ]").unwrap().0);
        let format_list = |branch: &Branch| {
            format!(" [\n{{ height = 5, hash = \"{}\" }}\n]", branch.format_hash(5))
        };
        command.env("CHAINSYNC_ANCHOR__CHECKPOINTS", format_list(&other_branch));
        assert_contains(&expect_failure(&mut command), &["at height 5: the header contradicts"]);
        command.env("CHAINSYNC_ANCHOR__CHECKPOINTS", format_list(&branch));
        assert_contains(&expect_success(&mut command), &["OK: "]);
    }
}

/// Bug 9202.
#[test]
fn documented_commands_apply_the_orders_to_the_mirror() {
    let (branch, other_branch) = (Branch::mine(200), Branch::mine(0).extend(100, 77));
    let node = StoppedNode::new(&Branch::mine(100), 90).installation;
    let [mut export, _, mut test, mut restore, ..] = create_commands(&node, "");
    expect_success(&mut export);
    for (orders, expected) in [
        (format_orders(&other_branch, 5), "at height 5: the header contradicts"),
        (format_orders(&branch, 150), "before the anchor's last checkpoint"),
    ] {
        fs::write(node.get_path("data/orders.toml"), orders).unwrap();
        assert_contains(&expect_failure(&mut test), &[expected]);
    }
    fs::rename(node.get_path("data"), node.get_path("aside")).unwrap();
    assert_contains(&expect_failure(&mut restore), &["INCOMPLETE"]);
}

/// Bug 9203. A link to itself fails each `stat`, as a corrupt inode does.
#[test]
fn orders_that_cannot_be_read_are_not_taken_for_absent() {
    let branch = Branch::mine(100);
    let node = StoppedNode::new(&branch, 90);
    let installation = &node.installation;
    let [mut export, _, mut test, mut restore, ..] = create_commands(installation, "");
    expect_success(&mut export);
    std::os::unix::fs::symlink("orders.toml", installation.get_path("data/orders.toml")).unwrap();
    for script in ["chainsync config check", "chainsync verify", "chainsync anchor export"] {
        let text = expect_failure(&mut create_script(installation, "", script));
        assert_contains(&text, &["orders.toml"]);
    }
    for command in [&mut export, &mut test, &mut create_script(installation, "", "chainsync run")] {
        assert_contains(&expect_failure(command), &["orders.toml"]);
    }
    fs::rename(installation.get_path("data"), installation.get_path("aside")).unwrap();
    assert_contains(&expect_failure(&mut restore), &["aside/orders.toml"]);
}

/// Bug 8606.
#[test]
fn documented_restore_accepts_any_working_directory() {
    let branch = Branch::mine(100);
    let node = StoppedNode::new(&branch, 90);
    let (mut restore, installation) = (prepare_restore(&node), &node.installation);
    let directory = installation.get_path("my node, 'é' #1 %20?");
    fs::create_dir(&directory).unwrap();
    for name in ["backup", "backup.log"] {
        fs::rename(installation.get_path(name), directory.join(name)).unwrap();
    }
    let mut config = installation.config.clone();
    config.chain = installation.get_path(&config.chain).to_str().unwrap().into();
    config.data_directory = installation.get_path("data");
    fs::write(directory.join("chainsync.toml"), toml::to_string(&config).unwrap()).unwrap();
    expect_success(restore.current_dir(directory));
    expect_restored_store(installation);
}

/// Bugs 5302 and 9204. A full disk has cut some lines of the log short.
#[test]
fn guide_keeps_the_snapshot_of_an_earlier_export() {
    let directory = tempfile::tempdir().unwrap();
    let entries = ["{ snapshot = 1 }", "{ snapshot = 2 }", "{ height = 3 }", "{ height = 4 }"];
    let cut_line = "checkpoint for a restore: { hei";
    let lines = entries.map(|it| format!("{cut_line}checkpoint for a restore: {it}\n"));
    let log = String::from_iter(lines) + cut_line;
    std::fs::write(directory.path().join("backup.log"), log).unwrap();
    let guide = include_str!("../../../../docs/guide/backup.md");
    let values = Vec::from_iter(
        guide.lines().filter_map(|it| Some(it.split_once("ANCHOR__CHECKPOINTS=")?.1)),
    );
    assert_eq!(values.len(), 2);
    for value in values {
        let mut command = std::process::Command::new("sh");
        command.arg("-c").arg(format!("echo {}", value.trim_end_matches('\\')));
        let output = crate::process::expect_success(command.current_dir(directory.path()));
        assert_eq!(output.trim(), "[{ snapshot = 2 }, { height = 4 },]");
    }
}
