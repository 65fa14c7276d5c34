//! `chainsync fleet` orders, with every node in its own process.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use chainsync::config::{AnchorDocument, AnchorTable};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, TIMEOUT, assert_contains, create_agent, create_command, expect_failure, expect_success,
};
use crate::signers::{get_anchor, install_key};

/// The files with which an operator reaches the nodes.
struct Operator {
    directory: TempDir,
    addresses: Vec<String>,
    /// The last byte of the next node's IP address.
    host_index: u8,
}

impl Operator {
    fn new() -> Self {
        let operator =
            Self { directory: tempfile::tempdir().unwrap(), addresses: Vec::new(), host_index: 1 };
        expect_success(
            create_command(&["fleet", "token", "--output"]).arg(operator.get_path("token")),
        );
        operator
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// A restart needs the same ports. They are on an IP address from which no socket connects, so none takes them.
    fn add_node(&mut self, installation: &mut Installation) -> String {
        let ip = [127, 49, rand::random(), self.host_index];
        self.host_index += 1;
        let listeners =
            [0; 2].map(|port| TcpListener::bind(std::net::SocketAddr::from((ip, port))).unwrap());
        let [api_address, listen_address] = listeners.map(|it| it.local_addr().unwrap());
        installation.config.api_address = Some(api_address);
        installation.config.listen_address = Some(listen_address);
        installation.config.api_admin_token_file = Some(self.get_path("token"));
        self.addresses.push(api_address.to_string());
        fs::write(self.get_path("nodes.txt"), self.addresses.join("\r\n")).unwrap();
        listen_address.to_string()
    }

    fn start_node(&self, installation: &Installation) -> Daemon {
        let token = fs::read_to_string(self.get_path("token")).unwrap().trim().into();
        Daemon { token: Some(token), ..Daemon::start(installation) }
    }

    fn create_command(&self, line: &str) -> Command {
        let mut command = create_command(&Vec::from_iter(line.split(' ')));
        command.env("CHAINSYNC_NODES_FILE", self.get_path("nodes.txt"));
        command.env("CHAINSYNC_TOKEN_FILE", self.get_path("token"));
        command
    }

    #[track_caller]
    fn expect_success(&self, line: &str, expected_parts: &[&str]) -> String {
        let output = expect_success(&mut self.create_command(line));
        assert_contains(&output, expected_parts);
        output
    }

    #[track_caller]
    fn expect_failure(&self, line: &str, expected_parts: &[&str]) {
        assert_contains(&expect_failure(&mut self.create_command(line)), expected_parts);
    }
}

#[test]
fn one_command_moves_a_signed_fleet_to_a_deep_fork_and_can_be_repeated() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(30, 1), trunk.extend(40, 2));
    let (old_source, new_source) = (Archive::start(&old), Archive::start(&new));
    let mut operator = Operator::new();
    let mut installations = [(); 5].map(|()| Installation::new(&old, &[]));
    let addresses = installations.each_mut().map(|it| operator.add_node(it));
    let keys =
        Vec::from_iter(installations[..3].iter_mut().map(|it| install_key(it, "signer.key")));
    for (index, installation) in installations.iter_mut().enumerate() {
        installation.config.peers = addresses.to_vec();
        installation.config.sources.extend((index < 3).then(|| old_source.get_address()));
        get_anchor(installation).signers.clone_from(&keys);
    }
    let mut daemons = Vec::from_iter(installations.iter().map(|it| operator.start_node(it)));
    daemons.iter().for_each(|daemon| drop(daemon.wait_until_synced(40)));
    // A signer and a follower miss the order, and return with the old chain and its signatures.
    [4, 2].into_iter().for_each(|index| daemons.remove(index).stop());
    for installation in &mut installations[..3] {
        installation.config.sources = vec![new_source.get_address()];
        installation.write_config();
    }
    operator.expect_failure("fleet reload", &["change sources", "3 changed, 2 failed"]);
    let rewind = format!("fleet rewind --height 20 --checkpoint 21:{}", new.format_hash(21));
    assert_contains(&daemons[0].wait_until_stalled("deep_fork").stall_reason.unwrap(), &[&rewind]);

    let one_signer =
        format!("{rewind} --api {},{}", daemons[0].api_address, daemons[2].api_address);
    operator.expect_failure(&one_signer, &["needs 2 signers, and 1 accept it"]);
    operator
        .expect_failure(&format!("{rewind} --dry-run"), &["from 40 down to 20", "3 would change"]);
    assert!(
        daemons.iter().all(|it| it.wait_for_status("a status", |_| true).committed_height == 40)
    );

    operator.expect_failure(&rewind, &["revoke the signatures up to 40", "3 changed, 2 failed"]);
    let assert_synced = |daemon: &Daemon| {
        assert_eq!(daemon.wait_until_synced(50).committed_hash, new.format_hash(50))
    };
    daemons.iter().for_each(assert_synced);
    daemons.extend([2, 4].map(|index| operator.start_node(&installations[index])));
    daemons[4].wait_until_stalled("signer_conflict");
    operator.expect_failure("status", &["it has missed a rewind", "2 with warnings"]);
    operator.expect_success(&rewind, &["3 unchanged, 2 changed"]);
    daemons.iter().for_each(assert_synced);
    operator.expect_success(&rewind, &["5 unchanged"]);
    for daemon in &daemons {
        assert_eq!(daemon.process.read_log().matches("rewound on").count(), 1);
        assert_eq!(daemon.wait_until_synced(50).counters.bans, 0);
    }
    let export = format!("anchor export --api {}", daemons[2].api_address);
    let AnchorDocument { anchor } = toml::from_str(&operator.expect_success(&export, &[])).unwrap();
    assert_eq!(
        (anchor.revoked_height, &anchor.checkpoints[0].hash),
        (Some(40), &new.format_hash(50))
    );
}

/// The checkpoint is like the one that an earlier `fleet rewind` has left.
#[test]
fn stall_names_the_rewind_for_a_reorg_below_an_ordered_checkpoint() {
    let trunk = Branch::mine(14);
    let (old, new) = (trunk.clone().extend(36, 1), trunk.extend(56, 2));
    let (old_source, new_source) = (Archive::start(&old), Archive::start(&new));
    let mut operator = Operator::new();
    let mut installation = Installation::new(&old, &[]);
    operator.add_node(&mut installation);
    let key = install_key(&mut installation, "signer.key");
    get_anchor(&mut installation).signers = vec![key];
    installation.config.sources = vec![old_source.get_address()];
    let daemon = operator.start_node(&installation);
    daemon.wait_until_synced(40);
    operator.expect_success(&format!("fleet add-checkpoint 21:{}", old.format_hash(21)), &[]);
    daemon.stop();
    installation.config.sources.push(new_source.get_address());
    drop(old_source);
    let daemon = operator.start_node(&installation);
    let advice = "fleet rewind --height 14 --checkpoint 21:HASH";
    daemon.wait_for_status("the reason names the rewind", |status| {
        status.stall_reason.as_ref().is_some_and(|reason| reason.contains(advice))
    });
    let rewind = advice.replace("HASH", &new.format_hash(21));
    operator.expect_success(&rewind, &["remove the checkpoint at height 21"]);
    assert_eq!(daemon.wait_until_synced(60).committed_hash, new.format_hash(60));
}

/// Returns a node with the token of `operator`, which is synced at `height`.
fn start_synced_node(
    operator: &mut Operator,
    installation: &mut Installation,
    height: u64,
) -> Daemon {
    operator.add_node(installation);
    let daemon = operator.start_node(installation);
    daemon.wait_until_synced(height);
    daemon
}

/// Bug 9207. The process exits whenever the signal arrives.
#[test]
fn signal_stops_a_node_that_restarts_for_a_rewind() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(30, 1), trunk.extend(40, 2));
    let archive = Archive::start(&old);
    let (mut operator, mut installation) = (Operator::new(), Installation::new(&old, &[&archive]));
    let mut daemon = start_synced_node(&mut operator, &mut installation, 40);
    let rewind = format!("fleet rewind --height 20 --checkpoint 21:{}", new.format_hash(21));
    let _command =
        crate::process::Process::spawn_without_log(&mut operator.create_command(&rewind));
    // The shutdown can be shorter than the interval of `wait_for_log`.
    let start = Instant::now();
    while !daemon.process.read_log().contains("accepted an order") {
        assert!(start.elapsed() < TIMEOUT, "the node did not accept the order");
    }
    daemon.process.send_signal(rustix::process::Signal::TERM);
    daemon.process.wait_for_exit();
    let daemon = operator.start_node(&installation);
    assert_eq!(daemon.wait_for_status("a status", |_| true).committed_height, 20);
}

/// Bug 3502. One node lags, and the other has a stale tip above its commits.
#[test]
fn rewind_keeps_commits_that_are_not_proven_wrong() {
    let trunk = Branch::mine(35);
    let (stale, right) = (trunk.clone().extend(5, 1), trunk.extend(15, 2));
    let archive = Archive::start(&stale);
    let (mut operator, mut installation) =
        (Operator::new(), Installation::new(&stale, &[&archive]));
    let daemon = start_synced_node(&mut operator, &mut installation, 30);
    for height in [38, 50] {
        let order =
            format!("fleet rewind --height 10 --checkpoint {height}:{}", right.format_hash(height));
        operator.expect_failure(&order, &["nothing proves", "checkpoint at height 11"]);
    }
    let order = format!("fleet rewind --height 10 --checkpoint 11:{}", right.format_hash(11));
    operator.expect_success(&order, &["add the checkpoint"]);
    daemon.wait_until_synced(30);
    assert!(!daemon.process.read_log().contains("rewound on"));
}

/// Bug 3502: the node passed `--height` between the order and its stop.
#[test]
fn restart_for_a_rewind_keeps_commits_that_followed_the_order() {
    let branch = Branch::mine(40);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    Daemon::start(&installation).wait_until_synced(30);
    installation.config.peers.clear();
    let text = "pending_rewind_height = 20\nkeeps_commits = true";
    fs::write(installation.get_path("data/orders.toml"), text).unwrap();
    let status = Daemon::start(&installation).wait_for_status("a status", |_| true);
    assert_eq!(status.committed_height, 30);
}

/// `fleet rewind` repeats its order right after a node's restart, when the new chain's headers arrive.
#[test]
fn repeated_rewind_restarts_no_node_that_receives_the_checkpoint_meanwhile() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let checkpoint = json!({ "height": 21, "hash": branch.format_hash(21) });
    let order = json!({ "rewind": { "height": 20, "checkpoint": checkpoint } });
    let request = json!({ "order": order, "dry_run": true });
    for _ in 0..12 {
        let (mut operator, mut installation) = (Operator::new(), Installation::new(&branch, &[]));
        installation.config.anchor =
            Some(AnchorTable::from_anchor(&branch.create_anchor(21), &*branch.chain));
        operator.add_node(&mut installation);
        let (daemon, agent) = (operator.start_node(&installation), create_agent());
        let authorization = format!("Bearer {}", daemon.token.as_ref().unwrap());
        let is_synced = AtomicBool::new(false);
        let repeat_order = || {
            let deadline = Instant::now() + TIMEOUT;
            while !is_synced.load(Relaxed) && Instant::now() < deadline {
                let post = agent.post(format!("http://{}/orders", daemon.api_address));
                let response = post.header("authorization", &authorization).send_json(&request);
                let reply: Value = response.unwrap().body_mut().read_json().unwrap();
                assert_eq!(reply["changes"], json!([]), "{reply}");
            }
        };
        installation.config.peers = vec![archive.get_address()];
        std::thread::scope(|scope| {
            (0..3).for_each(|_| drop(scope.spawn(repeat_order)));
            daemon.reload(&installation);
            daemon.wait_for_status("the headers", |status| status.header_height == 30);
            is_synced.store(true, Relaxed);
        });
    }
}

/// Returns three signers with the `sources` in order, and a follower. All list each other.
fn install_signed_fleet(
    operator: &mut Operator,
    branch: &Branch,
    sources: [&Archive; 3],
) -> [Installation; 4] {
    let mut installations = [(); 4].map(|()| Installation::new(branch, &[]));
    let addresses = installations.each_mut().map(|it| operator.add_node(it));
    let keys =
        Vec::from_iter(installations[..3].iter_mut().map(|it| install_key(it, "signer.key")));
    for (index, installation) in installations.iter_mut().enumerate() {
        installation.config.peers = addresses.to_vec();
        installation.config.sources.extend(sources.get(index).map(|it| it.get_address()));
        get_anchor(installation).signers.clone_from(&keys);
    }
    installations
}

/// Bug 5202.
#[test]
fn rewind_of_one_deceived_signer_revokes_no_signature() {
    let trunk = Branch::mine(20);
    let (fork, honest) = (trunk.clone().extend(50, 1), trunk.extend(30, 2));
    let (fork_source, source) = (Archive::start(&fork), Archive::start(&honest));
    let mut operator = Operator::new();
    let mut installations =
        install_signed_fleet(&mut operator, &honest, [&fork_source, &source, &source]);
    let deceived = operator.start_node(&installations[0]);
    deceived.wait_for_status("the fork is committed", |status| status.committed_height == 60);
    let daemons = Vec::from_iter(installations[1..].iter().map(|it| operator.start_node(it)));
    daemons.iter().for_each(|daemon| drop(daemon.wait_until_synced(40)));
    // Bug 5304: both chains have this checkpoint.
    deceived.wait_until_stalled("signer_conflict");
    let order = format!("fleet rewind --height 10 --checkpoint 11:{}", honest.format_hash(11));
    assert!(!operator.expect_success(&order, &["4 changed"]).contains("revoke"));
    installations[0].config.sources = vec![source.get_address()];
    installations[0].write_config();
    let order = format!("fleet rewind --height 20 --checkpoint 21:{}", honest.format_hash(21));
    operator.expect_success(&order, &["from 60 down to 20"]);
    for daemon in daemons.iter().chain([&deceived]) {
        assert_eq!(daemon.wait_until_synced(40).trust.unwrap().revoked_height, 0);
    }
}

/// Bug 5201.
#[test]
fn repeated_rewind_ends_a_conflict_with_signatures_that_no_node_had_any_more() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(30, 1), trunk.extend(40, 2));
    let (old_source, new_source) = (Archive::start(&old), Archive::start(&new));
    let mut operator = Operator::new();
    let mut installations = install_signed_fleet(&mut operator, &old, [&old_source; 3]);
    let daemons = installations.each_ref().map(|it| operator.start_node(it));
    daemons.iter().for_each(|daemon| drop(daemon.wait_until_synced(40)));
    daemons.into_iter().for_each(Daemon::stop);
    for installation in &mut installations[..3] {
        fs::remove_dir_all(installation.get_path("data")).unwrap();
        installation.config.sources = vec![new_source.get_address()];
    }
    let signers = Vec::from_iter(installations[..3].iter().map(|it| operator.start_node(it)));
    signers.iter().for_each(|daemon| drop(daemon.wait_until_synced(50)));
    let follower = operator.start_node(&installations[3]);
    signers.iter().for_each(|daemon| drop(daemon.wait_until_stalled("signer_conflict")));
    follower.stop();
    let order = format!("fleet rewind --height 20 --checkpoint 21:{}", new.format_hash(21));
    operator.expect_failure(&order, &["revoke the signatures up to 40", "3 changed, 1 failed"]);
    signers.iter().for_each(|daemon| drop(daemon.wait_until_synced(50)));
}

#[test]
#[should_panic(expected = "bug 5201")]
fn order_after_a_local_rewind_revokes_the_undone_signatures() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(30, 1), trunk.extend(40, 2));
    let (old_source, new_source) = (Archive::start(&old), Archive::start(&new));
    let (mut operator, mut installation) = (Operator::new(), Installation::new(&old, &[]));
    let key = install_key(&mut installation, "signer.key");
    get_anchor(&mut installation).signers = vec![key];
    installation.config.sources = vec![old_source.get_address()];
    start_synced_node(&mut operator, &mut installation, 40).stop();
    installation.config.sources = vec![new_source.get_address()];
    expect_success(&mut create_command(&[
        "rewind",
        "--height",
        "20",
        "--config",
        &installation.write_config(),
    ]));
    let daemon = operator.start_node(&installation);
    daemon.wait_until_synced(50);
    operator.expect_success(
        &format!("fleet rewind --height 20 --checkpoint 21:{}", new.format_hash(21)),
        &[],
    );
    let status = daemon.wait_for_status("a status", |_| true);
    assert_eq!(status.trust.unwrap().revoked_height, 40, "bug 5201: the old signatures stay valid");
}

/// Bug 5301.
#[test]
fn rewind_that_cannot_be_stored_changes_nothing() {
    let branch = Branch::mine(50);
    let (mut operator, mut installation) = (Operator::new(), Installation::new(&branch, &[]));
    operator.add_node(&mut installation);
    let daemon = operator.start_node(&installation);
    fs::create_dir(installation.get_path("data/orders.toml")).unwrap();
    let order = format!("fleet rewind --height 20 --checkpoint 21:{}", branch.format_hash(21));
    (0..2).for_each(|_| operator.expect_failure(&order, &["cannot write", "1 failed"]));
    assert_eq!(daemon.wait_for_status("a status", |_| true).trust.unwrap().anchor_height, 1);
}

/// Bug 3502: the node committed the abandoned chain between the order and its stop.
#[test]
fn restart_for_a_rewind_undoes_later_commits_that_contradict_the_checkpoint() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(20, 1), trunk.extend(30, 2));
    let archive = Archive::start(&old);
    let installation = Installation::new(&old, &[&archive]);
    Daemon::start(&installation).wait_until_synced(30);
    let anchor = AnchorTable::from_anchor(&new.create_anchor(21), &*new.chain);
    let text = format!("pending_rewind_height = 20\nkeeps_commits = true\n{anchor}");
    fs::write(installation.get_path("data/orders.toml"), text).unwrap();
    let status = Daemon::start(&installation).wait_for_status("a status", |_| true);
    assert_eq!(status.committed_height, 20);
}

/// Bug 5305. The node stops below its checkpoint.
#[test]
fn export_ignores_a_chain_that_a_checkpoint_excludes() {
    let trunk = Branch::mine(20);
    let (heavier, chosen) = (trunk.clone().extend(60, 1), trunk.extend(40, 2));
    let archives = [&heavier, &chosen].map(Archive::start);
    let mut installation = Installation::new(&heavier, &[&archives[0]]);
    installation.config.confirmation_depth = Some(60);
    Daemon::start(&installation).wait_until_synced(20);
    installation.config.peers = vec![archives[1].get_address()];
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&chosen.create_anchor(60), &*chosen.chain));
    let block_length = chosen.get_body(21).len();
    installation.config.execution_rate = Some(format!("{}B/s", 2 * block_length).parse().unwrap());
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("a commit above the fork", |status| status.committed_height > 20);
    daemon.stop();
    let config = installation.write_config();
    for command in [&["anchor", "export"][..], &["verify"]] {
        expect_success(create_command(command).args(["--config", &config]));
    }
}

/// Bug 3504.
#[test]
fn rewind_refuses_a_lower_checkpoint_of_the_abandoned_chain_in_the_config() {
    let trunk = Branch::mine(10);
    let (old, new) = (trunk.clone().extend(30, 1), trunk.extend(40, 2));
    let archive = Archive::start(&old);
    let (mut operator, mut installation) = (Operator::new(), Installation::new(&old, &[&archive]));
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&old.create_anchor(15), &*old.chain));
    let daemon = start_synced_node(&mut operator, &mut installation, 30);
    let order = format!("fleet rewind --height 10 --checkpoint 20:{}", new.format_hash(20));
    operator.expect_failure(&order, &["checkpoint of the abandoned chain at height 15"]);
    daemon.wait_until_synced(30);
}

/// Bug 3503.
#[test]
fn order_for_one_node_ignores_the_list_if_the_variable_has_its_address() {
    let (branch, mut operator) = (Branch::mine(1), Operator::new());
    let mut installations = [(); 2].map(|()| Installation::new(&branch, &[]));
    installations.iter_mut().for_each(|it| drop(operator.add_node(it)));
    let daemons = installations.each_ref().map(|it| operator.start_node(it));
    let address = &daemons[0].api_address;
    for (option, expected) in [(format!(" --api {address}"), "1 nodes"), (String::new(), "2 nodes")]
    {
        let mut command = operator.create_command(&format!("fleet reload{option}"));
        assert_contains(
            &expect_success(command.env("CHAINSYNC_API_ADDRESS", address)),
            &[expected],
        );
    }
}

/// Bug 3209. No commit record is written while the committed header is corrupt.
#[test]
fn order_that_cannot_become_durable_delays_no_reload_and_no_stop() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(20, 1), trunk.extend(30, 2));
    let archives = [&old, &new].map(Archive::start);
    let (mut operator, mut installation) =
        (Operator::new(), Installation::new(&old, &[&archives[0]]));
    let daemon = start_synced_node(&mut operator, &mut installation, 30);
    installation.config.peers = vec![archives[1].get_address()];
    daemon.reload(&installation);
    daemon.wait_until_stalled("deep_fork");
    daemon.stop();
    installation.config.peers.clear();
    let path = installation.get_path("data/headers");
    let record_length = fs::metadata(&path).unwrap().len() as isize / 41;
    crate::mirror_fixture::corrupt_byte(&path, record_length * 30 + record_length / 2);
    let daemon = operator.start_node(&installation);
    let order = format!("fleet remove-chain-record {}", new.format_hash(50));
    operator.expect_failure(&order, &["may not be durable; try again"]);
    daemon.reload(&installation);
    daemon.process.wait_for_log("reloaded");
    daemon.stop();
}

#[test]
fn start_finishes_a_rewind_that_a_crash_has_interrupted() {
    let trunk = Branch::mine(20);
    let (old, new) = (trunk.clone().extend(40, 1), trunk.extend(30, 2));
    let archives = [&old, &new].map(Archive::start);
    let mut installation = Installation::new(&old, &[&archives[0]]);
    Daemon::start(&installation).wait_until_synced(50);
    installation.config.peers.push(archives[1].get_address());
    let anchor = AnchorTable::from_anchor(&new.create_anchor(21), &*new.chain);
    let path = installation.get_path("data/orders.toml");
    fs::write(&path, format!("pending_rewind_height = 20\n{anchor}")).unwrap();
    for is_pending in [true, false] {
        let daemon = Daemon::start(&installation);
        assert_eq!(daemon.wait_until_synced(40).committed_hash, new.format_hash(40));
        assert_eq!(daemon.process.read_log().contains("rewound on"), is_pending);
    }
}

#[test]
fn mistyped_orders_change_nothing_or_can_be_withdrawn() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let (mut operator, mut installation) =
        (Operator::new(), Installation::new(&branch, &[&archive]));
    operator.add_node(&mut installation);
    let daemon = operator.start_node(&installation);
    daemon.wait_until_synced(20);
    let (hash, other_hash) = (branch.format_hash(25), branch.format_hash(3));
    for (line, expected) in [
        (format!("add-checkpoint 15:{other_hash}"), "contradicts the committed block"),
        ("add-checkpoint 25:abc".into(), "abc"),
        ("remove-checkpoint 1".into(), "is in the config"),
        (format!("rewind --height 25 --checkpoint 25:{hash}"), "must be above --height"),
        (format!("rewind --height 0 --checkpoint 1:{hash}"), "checkpoint of the abandoned chain"),
    ] {
        operator.expect_failure(&format!("fleet {line}"), &[expected, "1 failed"]);
    }
    operator
        .expect_success(&format!("fleet add-checkpoint 25:{hash} --dry-run"), &["its own chain"]);
    assert!(!installation.get_path("data/orders.toml").exists());

    operator.expect_success(&format!("fleet add-checkpoint 40:{hash}"), &["1 changed"]);
    drop(daemon);
    let daemon = operator.start_node(&installation);
    assert_eq!(daemon.wait_for_status("a status", |_| true).trust.unwrap().anchor_height, 40);
    operator.expect_success("fleet remove-checkpoint 40", &["1 changed"]);
    operator.expect_success(
        &format!("fleet rewind --height 5 --checkpoint 25:{hash}"),
        &["add the checkpoint"],
    );
    operator.expect_success("fleet reload", &["1 changed"]);
    assert_eq!(daemon.wait_until_synced(25).trust.unwrap().anchor_height, 25);
    assert!(!daemon.process.read_log().contains("rewound on"));
}

#[test]
fn marks_and_records_are_removed_unless_it_is_a_dry_run() {
    let trunk = Branch::mine(20);
    let (invalid, lighter, heavier) = (
        trunk.clone().append_invalid_block().extend(15, 3),
        trunk.clone().extend(20, 1),
        trunk.extend(25, 2),
    );
    let archives = [&invalid, &lighter].map(Archive::start);
    let mut installations = archives.each_ref().map(|it| Installation::new(&heavier, &[it]));
    heavier.import_into(&installations[1].get_path("data"));
    crate::recovery::commit_and_rewind(&installations[1], 20);
    let mut operator = Operator::new();
    installations.iter_mut().for_each(|it| drop(operator.add_node(it)));
    let [marked, recorded] = installations.each_ref().map(|it| operator.start_node(it));
    marked.wait_for_status("a block is marked", |status| !status.invalid_blocks.is_empty());
    drop(archives.into_iter().next());
    let archive = Archive::start(&lighter);
    installations[1].config.peers = vec![archive.get_address()];
    recorded.reload(&installations[1]);
    for order in
        ["clear-invalid-blocks".into(), format!("remove-chain-record {}", heavier.format_hash(45))]
    {
        for (option, expected) in
            [(" --dry-run", "1 would change"), ("", "1 changed"), ("", "2 unchanged")]
        {
            crate::process::wait_until(expected, || {
                let output = operator.expect_success(&format!("fleet {order}{option}"), &[]);
                assert!(output.contains(expected) || expected == "2 unchanged", "{output}");
                output.contains(expected)
            });
        }
    }
    assert_eq!(recorded.wait_until_synced(30).committed_hash, lighter.format_hash(30));
}

#[test]
fn node_without_an_admin_token_takes_no_order() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    let output =
        expect_failure(&mut create_command(&["fleet", "reload", "--api", &daemon.api_address]));
    assert_contains(&output, &["403", "api_admin_token_file"]);
}

#[test]
fn table_and_log_name_the_node_that_missed_a_new_fleet_key() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let mut operator = Operator::new();
    let mut installations = [(); 3].map(|()| Installation::new(&branch, &[&archive]));
    let addresses = installations.each_mut().map(|it| operator.add_node(it));
    let [old_key, key] =
        ["old", "new"].map(|name| crate::fleet_key::generate_key(&operator.get_path(name)));
    for (installation, key) in installations.iter_mut().zip([&key, &key, &old_key]) {
        crate::fleet_key::install_keys(installation, key);
        installation.config.peers.extend(addresses.clone());
    }
    let daemons = installations.each_ref().map(|it| operator.start_node(it));
    daemons[2].process.wait_for_log("no member is connected");
    daemons.iter().for_each(|daemon| drop(daemon.wait_until_synced(20)));
    let output = operator.expect_success("status", &["3 synced; 1 with warnings"]);
    assert_contains(
        output.lines().nth(1).unwrap(),
        &[&daemons[2].api_address, "no member", "fleet keys"],
    );
    let metrics = daemons[2].get_response("/metrics").body_mut().read_to_string().unwrap();
    assert_contains(
        &metrics,
        &["chainsync_members 0", "chainsync_anchor_height 1", "chainsync_trust_info{"],
    );
    assert!(!metrics.contains("chainsync_fsync_duration_seconds_count 0"));
}

#[test]
#[ignore = "needs openssl"]
fn node_starts_with_the_variables_and_the_file_mode_of_the_container_files() {
    let (branch, operator) = (Branch::mine(30), Operator::new());
    let (archive, installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    let directory = operator.get_path("etc/chainsync");
    fs::create_dir_all(&directory).unwrap();
    for (name, output) in
        [("keygen", "fleet.key"), ("token", "read.token"), ("token", "admin.token")]
    {
        expect_success(
            create_command(&["fleet", name, "--output", output]).current_dir(&directory),
        );
    }
    let arguments = "req -x509 -newkey ed25519 -nodes -subj /CN=chainsync -keyout api.key -out api.crt \
         -addext subjectAltName=DNS:*.chainsync.default.svc";
    expect_success(Command::new("openssl").args(arguments.split(' ')).current_dir(&directory));
    let manifest = include_str!("../../../../ops/container/statefulset.yml");
    let mode =
        u32::from_str_radix(&manifest.split_once("defaultMode: ").unwrap().1[..4], 8).unwrap();
    for entry in fs::read_dir(&directory).unwrap() {
        fs::set_permissions(entry.unwrap().path(), fs::Permissions::from_mode(mode)).unwrap();
    }
    let image_variables = (include_str!("../../../../ops/container/Dockerfile").lines())
        .filter_map(|line| line.strip_prefix("ENV ")?.split_once('='));
    let pod_variables = manifest.lines().filter_map(|line| {
        line.trim().strip_prefix("- { name: ")?.strip_suffix("\" }")?.split_once(", value: \"")
    });
    let mut command = create_command(&["run"]);
    for (name, value) in image_variables.chain(pod_variables) {
        let value = if value.starts_with("0.0.0.0:") {
            "127.0.0.1:0"
        } else {
            value.trim_start_matches('/')
        };
        command.env(name, value).current_dir(operator.get_path(""));
    }
    command.env("CHAINSYNC_CHAIN", installation.get_path("chain.toml"));
    command
        .env("CHAINSYNC_PEERS", archive.get_address())
        .env("CHAINSYNC_ANCHOR__MIN_CHAIN_WORK", "0x2");
    let mut daemon =
        Daemon::start_command(command.env("CHAINSYNC_CONFIRMATION_DEPTH", "10"), &installation);
    daemon.api_address =
        daemon.process.wait_for_log("started")["probe_address"].as_str().unwrap().into();
    crate::process::wait_until("the node is ready", || {
        daemon.get_response("/readyz").status() == 200
    });
    assert!(operator.get_path("var/lib/chainsync/data/commit").exists());
    daemon.stop();
}
