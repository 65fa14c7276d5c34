//! Signed anchors, with every signer and follower in its own process.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use chainsync::PeerStatus;
use chainsync::api::HeaderDocument;
use chainsync::config::{AnchorTable, ConfigFile};
use chainsync::wire::Heartbeat;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, TIMEOUT, assert_contains, create_agent, create_command, expect_failure, expect_success,
    wait_until,
};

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

/// A node that accepts connections.
struct Member {
    daemon: Daemon,
    installation: Installation,
    address: String,
}

impl Member {
    fn start(mut installation: Installation) -> Self {
        let (daemon, address) = start_server(&mut installation);
        Self { daemon, installation, address }
    }

    fn set_peers(&mut self, peers: Vec<String>) {
        self.installation.config.peers = peers;
        self.daemon.reload(&self.installation);
    }

    fn set_source(&mut self, archive: &Archive) {
        self.installation.config.sources = vec![archive.get_address()];
        self.daemon.reload(&self.installation);
    }

    /// Restarts a signer on an empty data directory, with other peers.
    fn wipe(self, source: &Archive, peers: Vec<String>) -> Self {
        let Self { daemon, mut installation, .. } = self;
        daemon.stop();
        fs::remove_dir_all(installation.get_path("data")).unwrap();
        (installation.config.sources, installation.config.peers) =
            (vec![source.get_address()], peers);
        Self::start(installation)
    }

    #[track_caller]
    fn assert_synced(&self, branch: &Branch, height: u64) {
        assert_eq!(
            self.daemon.wait_until_synced(height).committed_hash,
            branch.format_hash(height)
        );
    }

    /// Waits until a peer's claim of `height` has had time to be fetched.
    fn wait_for_claim(&self, height: u64) {
        wait_until(&format!("a peer claims height {height}"), || {
            let peers: Vec<PeerStatus> = self.daemon.get_json("/peers");
            peers.iter().any(|peer| peer.claimed_height == height)
        });
        std::thread::sleep(Duration::from_secs(2));
    }

    #[track_caller]
    fn wait_for_header(&self, branch: &Branch, height: u64) {
        let expected = Some(branch.format_hash(height));
        wait_until(&format!("header {height} is offered"), || {
            self.get_header_hash(height) == expected
        });
    }

    fn get_header_hash(&self, height: u64) -> Option<String> {
        let mut response = self.daemon.get_response(&format!("/unconfirmed/headers/{height}"));
        let header: Option<HeaderDocument> = response.body_mut().read_json().ok();
        header.map(|header| header.hash)
    }
}

/// Signers that list each other as peers.
struct Signers {
    members: Vec<Member>,
    public_keys: Vec<String>,
}

impl Signers {
    /// Starts one signer for each of `sources`.
    fn start(branch: &Branch, sources: &[&Archive]) -> Self {
        Self::start_with(branch, sources, |_| {})
    }

    fn start_with(
        branch: &Branch,
        sources: &[&Archive],
        configure: impl Fn(&mut Installation),
    ) -> Self {
        let mut installations: Vec<_> =
            sources.iter().map(|_| Installation::new(branch, &[])).collect();
        let public_keys: Vec<_> =
            installations.iter_mut().map(|it| install_key(it, "signer.key")).collect();
        let mut signers = Self { members: Vec::new(), public_keys };
        for (mut installation, source) in installations.into_iter().zip(sources) {
            installation.config.sources = vec![source.get_address()];
            installation.config.peers = signers.list_addresses();
            get_anchor(&mut installation).signers.clone_from(&signers.public_keys);
            configure(&mut installation);
            signers.members.push(Member::start(installation));
        }
        signers
    }

    fn list_addresses(&self) -> Vec<String> {
        self.members.iter().map(|member| member.address.clone()).collect()
    }

    fn set_source(&mut self, archive: &Archive) {
        self.members.iter_mut().for_each(|member| member.set_source(archive));
    }

    fn start_follower(&self, branch: &Branch, peers: Vec<String>) -> Member {
        let mut installation = Installation::new(branch, &[]);
        installation.config.peers = peers;
        get_anchor(&mut installation).signers.clone_from(&self.public_keys);
        Member::start(installation)
    }
}

/// An honest chain of 50 blocks, its extension to 55, and a fork of 90 above its signed block.
fn mine_contest() -> ([Branch; 3], [Archive; 3]) {
    let trunk = Branch::mine(45);
    let honest = trunk.clone().extend(5, 1);
    let branches = [honest.clone(), honest.extend(5, 2), trunk.extend(45, 3)];
    let archives = branches.each_ref().map(Archive::start);
    (branches, archives)
}

#[test]
fn liar_behind_a_member_steers_no_signer() {
    let ([honest, extended, _], [source, extended_source, liar]) = &mine_contest();
    let mut signers = Signers::start(honest, &[source; 3]);
    let mut follower = signers.start_follower(honest, signers.list_addresses());
    // This member lists no signers, so it commits the fork and offers it to all of its peers.
    let deceived = Member::start(Installation::new(honest, &[liar]));
    follower.assert_synced(honest, 40);
    deceived.daemon.wait_until_synced(80);

    follower.set_peers([signers.list_addresses(), vec![liar.get_address()]].concat());
    let peers =
        [signers.list_addresses(), vec![follower.address.clone(), deceived.address.clone()]];
    signers.members.iter_mut().for_each(|signer| signer.set_peers(peers.concat()));
    signers.members.iter().chain([&follower]).for_each(|member| member.wait_for_claim(90));
    signers.members.iter().chain([&follower]).for_each(|member| member.assert_synced(honest, 40));

    signers.set_source(extended_source);
    signers.members.iter().chain([&follower]).for_each(|member| member.assert_synced(extended, 45));
    follower.wait_for_header(extended, 55);
}

#[test]
fn liar_that_dials_in_steers_no_signer_that_init_wrote() {
    let ([honest, _, _], [source, _, liar]) = &mine_contest();
    let signers = Signers::start_with(honest, &[source; 3], |installation| {
        let (path, config) = (installation.get_path("init.toml"), installation.config.clone());
        let anchor = AnchorTable { signers: Vec::new(), ..config.anchor.clone().unwrap() };
        fs::write(installation.get_path("anchor.toml"), anchor.to_string()).unwrap();
        let line = format!(
            "init --config init.toml --chain chain.toml --anchor-file anchor.toml \
             --signing-key-file signer.key --signer {} --source {}",
            config.anchor.unwrap().signers.join(","),
            config.sources[0]
        );
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.args(config.peers.iter().flat_map(|peer| ["--peer", peer]));
        expect_success(command.current_dir(path.parent().unwrap()));
        let ConfigFile { api_address, log_format, confirmation_depth, .. } = config;
        let written = chainsync::read_toml_file(&path).unwrap();
        installation.config = ConfigFile { api_address, log_format, confirmation_depth, ..written };
    });
    let follower = signers.start_follower(honest, signers.list_addresses());
    follower.assert_synced(honest, 40);

    let mut dialer = Member::start(Installation::new(honest, &[liar]));
    dialer.daemon.wait_until_synced(80);
    dialer.set_peers(signers.list_addresses());
    signers.members.iter().for_each(|signer| signer.wait_for_claim(90));
    signers.members.iter().chain([&follower]).for_each(|member| member.assert_synced(honest, 40));
    let status = follower.daemon.wait_until_synced(40);
    assert!(status.signers.signers.iter().all(|signer| signer.signed_height == 40), "{status:?}");
}

#[test]
fn signers_that_are_wiped_and_eclipsed_at_different_times_sign_nothing() {
    let ([honest, _, _], [source, _, liar]) = &mine_contest();
    let mut signers = Signers::start(honest, &[source; 3]);
    // The fresh node hears all that the two say, and relays it between them.
    let victim = signers.start_follower(honest, vec![liar.get_address()]);
    let [first, second, _] = std::mem::take(&mut signers.members).try_into().ok().unwrap();
    let first = first.wipe(liar, vec![victim.address.clone()]);
    first.daemon.wait_until_synced(80);
    victim.wait_for_claim(90);
    drop(first);
    std::thread::sleep(Duration::from_secs(Heartbeat::MAX_AGE_SECONDS));

    let second = second.wipe(liar, vec![victim.address.clone()]);
    second.daemon.wait_until_synced(80);
    victim.wait_for_claim(90);
    let status = victim.daemon.wait_for_status("a status", |_| true);
    assert_eq!(status.committed_height, 1);
    assert!(status.signers.signers.iter().all(|signer| signer.signed_height == 0), "{status:?}");
    assert_eq!(victim.get_header_hash(2), None);
}

#[test]
fn deceived_signer_remembers_the_conflict_after_a_restart() {
    let trunk = Branch::mine(20);
    let honest = &trunk.clone().extend(30, 1);
    let (source, liar) = (&Archive::start(honest), Archive::start(&trunk.extend(70, 2)));
    let mut signers = Signers::start(honest, &[source; 3]);
    signers.members[0].assert_synced(honest, 40);
    let mut deceived = signers.members.pop().unwrap().wipe(&liar, Vec::new());
    deceived.daemon.wait_until_synced(80);
    deceived.set_peers(signers.list_addresses());
    deceived.daemon.wait_until_stalled("signer_conflict");
    deceived.set_peers(Vec::new());
    deceived.daemon.stop();
    Daemon::start(&deceived.installation).wait_until_stalled("signer_conflict");
}

#[test]
fn deceived_signer_exports_no_forged_block_and_keeps_the_signatures_across_a_rewind() {
    let trunk = Branch::mine(20);
    let (honest, fork) = (&trunk.clone().extend(30, 1), &trunk.extend(25, 2));
    let [source, liar] = &[honest, fork].map(Archive::start);
    let mut signers = Signers::start(honest, &[source; 3]);
    signers.members[0].assert_synced(honest, 40);
    let create_offline_command = |installation: &Installation, arguments: &[&str]| {
        create_command(&[arguments, &["--config", &installation.write_config()]].concat())
    };
    let create_export_command = |it| create_offline_command(it, &["anchor", "export"]);
    wait_until("the signed block is exported", || {
        let output = expect_success(&mut create_export_command(&signers.members[0].installation));
        output.contains(&honest.format_hash(40))
    });

    let mut deceived = signers.members.pop().unwrap().wipe(liar, Vec::new());
    deceived.assert_synced(fork, 35);
    let mut export = create_offline_command(&deceived.installation, &["anchor", "export"]);
    assert!(!expect_success(&mut export).contains(&fork.format_hash(35)));
    deceived.set_peers(signers.list_addresses());
    wait_until("export refuses", || !export.output().unwrap().status.success());
    assert_contains(&expect_failure(&mut export), &["signer_conflict"]);
    deceived.set_peers(Vec::new());
    deceived.daemon.stop();

    let installation = &deceived.installation;
    let mut verify = create_offline_command(installation, &["verify"]);
    assert_contains(&expect_failure(&mut verify), &["DISPUTED"]);
    expect_success(&mut create_offline_command(installation, &["rewind", "--height", "20"]));
    expect_success(&mut verify);
    let status = Daemon::start(installation).wait_until_stalled("header_unavailable");
    assert_eq!(status.committed_height, 20);
}

#[test]
fn follower_that_is_cut_off_shows_no_block_of_a_heavier_fork() {
    let ([honest, extended, _], [source, extended_source, liar]) = &mine_contest();
    let mut signers = Signers::start(honest, &[source; 3]);
    let mut follower = signers.start_follower(honest, signers.list_addresses());
    follower.assert_synced(honest, 40);

    follower.set_peers(vec![liar.get_address()]);
    follower.wait_for_claim(90);
    assert_eq!(
        [50, 51].map(|it| follower.get_header_hash(it)),
        [Some(honest.format_hash(50)), None]
    );
    assert_eq!(follower.daemon.get_response("/unconfirmed/blocks/60").status(), 404);

    signers.set_source(extended_source);
    follower.set_peers([signers.list_addresses(), vec![liar.get_address()]].concat());
    follower.assert_synced(extended, 45);
    follower.wait_for_header(extended, 55);
}

#[test]
fn restarted_follower_proves_its_commits_and_offers_nothing_above_them() {
    let ([honest, _, _], [source, _, _]) = &mine_contest();
    let mut signers = Signers::start(honest, &[source; 3]);
    let archive = signers.start_follower(honest, signers.list_addresses());
    archive.assert_synced(honest, 40);
    signers.members.clear();
    archive.daemon.stop();

    let archive = Member::start(archive.installation);
    let newcomer = signers.start_follower(honest, vec![archive.address.clone()]);
    for member in [&newcomer, &archive] {
        let status = member.daemon.wait_for_status("the stall follows the commits", |status| {
            status.committed_height == 40
                && status.stall_code.as_deref() == Some("no_signer_quorum")
        });
        assert_contains(&status.stall_reason.unwrap(), &["0 signers have a fresh heartbeat"]);
        assert_eq!(
            [40, 41].map(|it| member.get_header_hash(it)),
            [Some(honest.format_hash(40)), None]
        );
    }
}

#[test]
fn follower_behind_another_sees_where_the_tips_of_two_signers_diverge() {
    let trunk = Branch::mine(47);
    let branches = [trunk.clone().extend(3, 1), trunk.clone().extend(3, 2)];
    let sources = branches.each_ref().map(Archive::start);
    let mut signers = Signers::start(&trunk, &sources.each_ref());
    let relay = signers.start_follower(&trunk, signers.list_addresses());
    let follower = signers.start_follower(&trunk, vec![relay.address.clone()]);
    assert_eq!(follower.daemon.wait_until_synced(40).signers.quorum_tip_height, Some(47));
    assert_eq!(follower.get_header_hash(48), None);

    let winner = branches[1].clone().extend(1, 3);
    let source = Archive::start(&winner);
    signers.set_source(&source);
    follower.assert_synced(&winner, 41);
    follower.wait_for_header(&winner, 51);
}

#[test]
fn node_relays_signatures_only_once_it_lists_their_keys() {
    let ([honest, _, _], [source, _, _]) = &mine_contest();
    let signers = Signers::start(honest, &[source; 3]);
    let mut relay = Member::start(Installation::new(honest, &[]));
    relay.set_peers(signers.list_addresses());
    relay.assert_synced(honest, 40);
    let follower = signers.start_follower(honest, vec![relay.address.clone()]);
    assert_eq!(follower.daemon.wait_until_stalled("no_signer_quorum").committed_height, 1);

    get_anchor(&mut relay.installation).signers.clone_from(&signers.public_keys);
    relay.daemon.reload(&relay.installation);
    follower.assert_synced(honest, 40);
}

#[test]
fn follower_survives_one_lost_signer_and_stalls_on_two_until_keys_rotate() {
    let ([honest, extended, _], [source, extended_source, _]) = &mine_contest();
    let mut signers = Signers::start(honest, &[source; 3]);
    let mut follower = signers.start_follower(honest, signers.list_addresses());
    assert_eq!(follower.daemon.wait_until_synced(40).signers.signed_height, Some(40));

    signers.members.pop();
    signers.set_source(extended_source);
    follower.assert_synced(extended, 45);

    signers.members.pop();
    let branch = extended.clone().extend(1, 4);
    let source = Archive::start(&branch);
    signers.set_source(&source);
    let url = format!("http://{}/unconfirmed/events", follower.daemon.api_address);
    let request = create_agent().get(url).config().timeout_global(Some(3 * TIMEOUT)).build();
    let stream = BufReader::new(request.call().unwrap().into_body().into_reader());
    std::thread::sleep(Duration::from_secs(Heartbeat::MAX_AGE_SECONDS));
    assert_eq!(follower.daemon.get_response("/readyz").status(), 503);
    let status = follower.daemon.wait_until_stalled("no_signer_quorum");
    assert_eq!(status.committed_height, 45);
    let lines = stream.lines().map(Result::unwrap).take(100);
    let events: Vec<_> = lines.skip_while(|line| line != "event: reorg").take(5).collect();
    assert_contains(&events.concat(), &["\"fork_height\":45", &branch.format_hash(45)]);
    assert_contains(&status.stall_reason.unwrap(), &["1 signers have a fresh heartbeat", "is 2"]);
    let metrics = follower.daemon.get_response("/metrics").body_mut().read_to_string().unwrap();
    assert_contains(&metrics, &[&format!("signer=\"{}\"}} 45\n", signers.public_keys[0])]);

    // Neither key of the new quorum has signed before, and no process restarts.
    let (first, mut installation) = (&mut signers.members[0], Installation::new(&branch, &[]));
    let keys = [&mut first.installation, &mut installation].map(|it| install_key(it, "new.key"));
    for installation in [&mut first.installation, &mut installation, &mut follower.installation] {
        get_anchor(installation).signers = keys.to_vec();
    }
    installation.config.sources = vec![source.get_address()];
    let second = Member::start(installation);
    first.set_peers(vec![second.address.clone()]);
    follower.set_peers(vec![first.address.clone()]);
    follower.assert_synced(&branch, 46);
}

#[test]
fn conflicting_quorums_stall_with_both_hashes_until_a_key_is_removed() {
    let trunk = Branch::mine(20);
    let branches = [trunk.clone().extend(30, 1), trunk.extend(28, 2)];
    let sources = branches.each_ref().map(Archive::start);
    let first = Signers::start(&branches[0], &[&sources[0]; 2]);
    // Two majorities share a key, so one signer of the second group has a copy of it.
    let second = Signers::start_with(&branches[1], &[&sources[1]; 2], |installation| {
        get_anchor(installation).signers[0].clone_from(&first.public_keys[0]);
        if installation.config.peers.is_empty() {
            let key_path = first.members[0].installation.get_path("signer.key");
            installation.config.signing_key_file = Some(key_path);
        }
    });
    second.members[0].daemon.wait_until_synced(38);
    let mut installation = Installation::new(&branches[0], &[]);
    installation.config.peers = first.list_addresses();
    get_anchor(&mut installation).signers = [&first.public_keys, &second.public_keys[1..]].concat();
    let mut follower = Member::start(installation);
    follower.assert_synced(&branches[0], 40);

    follower.set_peers([first.list_addresses(), second.list_addresses()].concat());
    let reason = follower.daemon.wait_until_stalled("signer_conflict").stall_reason.unwrap();
    assert_contains(&reason, &[&branches[0].format_hash(40), &branches[1].format_hash(38)]);

    drop(second);
    get_anchor(&mut follower.installation).signers.pop();
    follower.daemon.reload(&follower.installation);
    follower.assert_synced(&branches[0], 40);
}

#[test]
fn signer_without_sources_or_signers_and_an_unreachable_follower_are_refused() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let key = install_key(&mut installation, "signer.key");
    installation.config.peers = vec!["127.0.0.1:1".into()];
    let expect_refusal = |installation: &Installation, expected| {
        let path = installation.write_config();
        assert_contains(
            &expect_failure(&mut create_command(&["run", "--config", &path])),
            &[expected],
        );
    };
    expect_refusal(&installation, "anchor.signers is empty");
    get_anchor(&mut installation).signers = vec![key.clone()];
    expect_refusal(&installation, "sources is empty");

    let path = installation.get_path("init.toml");
    for (options, expected) in [
        ("--chain chain.toml --peer 127.0.0.1:1 --signing-key-file signer.key", "--source"),
        ("--chain bitcoin", "no signature can reach"),
        ("--chain bitcoin --peer 127.0.0.1:1", "no signature can reach"),
    ] {
        let line = format!("init --config init.toml --signer {key} {options}");
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        assert_contains(&expect_failure(command.current_dir(path.parent().unwrap())), &[expected]);
        assert!(!path.exists());
    }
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

    installation.config.sources = vec!["127.0.0.1:1".into()];
    for (signers, quorum, key_text, expected) in [
        (vec![keys[0].clone(); 2], 1, &*secret, "twice"),
        (vec![keys[0].clone(), "12ab".into()], 1, &secret, "key 2 is invalid"),
        (keys.to_vec(), 3, &secret, "has only 2 keys"),
        (keys.to_vec(), 1, &secret, "set it to at least 2"),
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

#[test]
fn signer_serves_no_header_above_its_tip() {
    let source = &Branch::mine(51);
    let archive = &Archive::start(source);
    let mut signer = Signers::start(source, &[archive]).members.remove(0);
    signer.assert_synced(source, 41);
    signer.wait_for_header(source, 51);
    let silent_source = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    signer.installation.config.sources = vec![silent_source.local_addr().unwrap().to_string()];
    signer.daemon.reload(&signer.installation);
    wait_until("the tip falls", || {
        signer.daemon.get_json::<serde_json::Value>("/unconfirmed")["tip"]["height"] != 51
    });
    assert_eq!(signer.get_header_hash(51), None);
}
