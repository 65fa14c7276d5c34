//! Signed anchors, with every signer and follower in its own process.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;

use chainsync::config::AnchorTable;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

/// Writes a key into `installation`, makes it the signing key, and returns its public key.
pub(crate) fn install_key(installation: &mut Installation, name: &str) -> String {
    let mut command = create_command(&["anchor", "keygen", "--output"]);
    installation.config.signing_key_file = Some(name.into());
    expect_success(command.arg(installation.get_path(name))).trim().into()
}

pub(crate) fn get_anchor(installation: &mut Installation) -> &mut AnchorTable {
    installation.config.anchor.as_mut().unwrap()
}

/// Starts a node that accepts connections, and returns it with its address.
pub(crate) fn start_server(installation: &mut Installation) -> (Daemon, String) {
    installation.config.listen_address = Some(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    let daemon = Daemon::start(installation);
    let address = daemon.process.wait_for_log("started")["listen_address"].as_str().unwrap().into();
    (daemon, address)
}

struct Signer {
    daemon: Daemon,
    installation: Installation,
    public_key: String,
    address: String,
}

impl Signer {
    fn start(branch: &Branch, archive: &Archive) -> Self {
        let mut installation = Installation::new(branch, &[archive]);
        let public_key = install_key(&mut installation, "signer.key");
        let (daemon, address) = start_server(&mut installation);
        Self { daemon, installation, public_key, address }
    }

    fn connect_to(&mut self, archive: &Archive) {
        self.installation.config.peers = vec![archive.get_address()];
        self.daemon.reload(&self.installation);
    }
}

fn install_follower(branch: &Branch, signers: &[Signer]) -> Installation {
    let mut installation = Installation::new(branch, &[]);
    installation.config.peers = signers.iter().map(|signer| signer.address.clone()).collect();
    get_anchor(&mut installation).signers =
        signers.iter().map(|it| it.public_key.clone()).collect();
    installation
}

#[test]
fn follower_survives_one_lost_signer_and_stalls_on_two_until_keys_rotate() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut signers: Vec<_> = (0..3).map(|_| Signer::start(&branch, &archive)).collect();
    let mut installation = install_follower(&branch, &signers);
    let follower = Daemon::start(&installation);
    assert_eq!(follower.wait_until_synced(40).signers.signed_height, Some(40));

    signers.pop();
    let branch = branch.extend(5, 1);
    let archive = Archive::start(&branch);
    signers.iter_mut().for_each(|signer| signer.connect_to(&archive));
    follower.wait_until_synced(45);

    signers.pop();
    let branch = branch.extend(1, 2);
    let archive = Archive::start(&branch);
    signers[0].connect_to(&archive);
    let status = follower.wait_until_stalled("no_signer_quorum");
    assert_eq!((status.committed_height, status.header_height), (45, 56));
    assert_contains(&status.stall_reason.unwrap(), &["height 46", "of 1 signers", "needs 2"]);
    assert_eq!(follower.get_response("/readyz").status(), 503);
    let metrics = follower.get_response("/metrics").body_mut().read_to_string().unwrap();
    assert_contains(&metrics, &[&format!("signer=\"{}\"}} 46\n", signers[0].public_key)]);

    // Neither key of the new quorum has signed before, and no process restarts.
    signers[0].public_key = install_key(&mut signers[0].installation, "new.key");
    signers[0].daemon.reload(&signers[0].installation);
    signers.push(Signer::start(&branch, &archive));
    installation.config = install_follower(&branch, &signers).config;
    follower.reload(&installation);
    assert_eq!(follower.wait_until_synced(46).committed_hash, branch.format_hash(46));
}

#[test]
fn relay_without_signers_forwards_signatures_that_outrank_a_heavier_fork() {
    let trunk = Branch::mine(20);
    let (honest, forged) = (trunk.clone().extend(30, 1), trunk.extend(35, 2));
    let (archive, liar) = (Archive::start(&honest), Archive::start(&forged));
    let signers = [Signer::start(&honest, &archive), Signer::start(&honest, &archive)];
    let mut installation = install_follower(&honest, &signers);
    let mut relay_installation = Installation::new(&honest, &[]);
    relay_installation.config.peers =
        std::mem::replace(&mut installation.config.peers, vec![liar.get_address()]);
    let (_relay, relay_address) = start_server(&mut relay_installation);

    let follower = Daemon::start(&installation);
    let status = follower.wait_until_stalled("no_signer_quorum");
    assert_eq!((status.committed_height, status.header_height), (1, 55));

    installation.config.peers.push(relay_address);
    follower.reload(&installation);
    assert_eq!(follower.wait_until_synced(40).committed_hash, honest.format_hash(40));
    follower.stop();
    Daemon::start(&installation).wait_until_synced(40);
}

#[test]
fn conflicting_quorums_stall_with_both_hashes_until_a_key_is_removed() {
    let trunk = Branch::mine(20);
    let branches = [trunk.clone().extend(30, 1), trunk.extend(28, 2)];
    let archives = branches.each_ref().map(Archive::start);
    let signers = [0, 1].map(|index| Signer::start(&branches[index], &archives[index]));
    signers[1].daemon.wait_until_synced(38);
    let mut installation = install_follower(&branches[0], &signers);
    get_anchor(&mut installation).signer_quorum = 1.try_into().ok();
    let second_address = installation.config.peers.pop();
    let follower = Daemon::start(&installation);
    follower.wait_until_synced(40);

    installation.config.peers.extend(second_address);
    follower.reload(&installation);
    let reason = follower.wait_until_stalled("signer_conflict").stall_reason.unwrap();
    assert_contains(&reason, &[&branches[0].format_hash(40), &branches[1].format_hash(38)]);

    get_anchor(&mut installation).signers.pop();
    follower.reload(&installation);
    follower.wait_until_synced(40);
}

#[test]
fn keygen_and_init_set_up_a_signer_and_bad_keys_are_refused() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let keys = ["a.key", "b.key"].map(|name| install_key(&mut installation, name));
    let key_path = installation.get_path("b.key");
    let secret = fs::read_to_string(&key_path).unwrap();
    assert_eq!(fs::metadata(&key_path).unwrap().permissions().mode() & 0o777, 0o600);
    let create_local_command = |line: &str| {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(key_path.parent().unwrap());
        command
    };
    let output = expect_failure(&mut create_local_command("anchor keygen --output b.key"));
    assert_contains(&output, &["b.key", "exists"]);
    assert_eq!(fs::read_to_string(&key_path).unwrap(), secret);
    expect_success(&mut create_local_command("anchor keygen --output c.key"));

    fs::write(&key_path, format!("\u{feff}{}\r\n", secret.trim().to_uppercase())).unwrap();
    let line = format!("init --chain bitcoin --signing-key-file b.key --signer {}", keys.join(","));
    expect_success(&mut create_local_command(&line));
    let output = expect_success(&mut create_local_command("config check"));
    assert_contains(&output, &[&format!("public key {}", keys[1]), &keys[0], "the last at height"]);

    for (signers, quorum, key_text, expected) in [
        (vec![keys[0].clone(); 2], 1, &*secret, "twice"),
        (vec![keys[0].clone(), "12ab".into()], 1, &secret, "key 2 is invalid"),
        (keys.to_vec(), 3, &secret, "has only 2 keys"),
        (keys.to_vec(), 2, &secret[1..], "expected 64 hex digits"),
    ] {
        let anchor = get_anchor(&mut installation);
        (anchor.signers, anchor.signer_quorum) = (signers, quorum.try_into().ok());
        installation.write_config();
        fs::write(&key_path, key_text).unwrap();
        let output = expect_failure(&mut create_local_command("config check"));
        assert_contains(&output, &[expected]);
        assert!(!output.contains(&secret[1..20]));
    }
}
