//! The fleet key, with every member in its own process.

use std::fs::{self, Permissions};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{io, thread};

use chainsync::{PeerState, PeerStatus};
use socket2::{Domain, Socket, Type};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_until,
};
use crate::signers::start_server;

pub(crate) fn generate_key(path: &Path) -> String {
    expect_success(create_command(&["fleet", "keygen", "--output"]).arg(path));
    fs::read_to_string(path).unwrap()
}

pub(crate) fn install_keys(installation: &mut Installation, text: &str) {
    let path = installation.get_path("fleet.key");
    fs::write(&path, text).unwrap();
    fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    installation.config.fleet_key_file = Some("fleet.key".into());
}

/// Waits until `daemon` has this many connected members and other peers.
fn wait_for_peers(daemon: &Daemon, expected: (usize, usize)) {
    wait_until(&format!("the members and other peers number {expected:?}"), || {
        let mut peers: Vec<PeerStatus> = daemon.get_json("/peers");
        peers.retain(|peer| peer.state == PeerState::Connected);
        let member_count = peers.iter().filter(|peer| peer.member).count();
        (member_count, peers.len() - member_count) == expected
    });
}

/// Returns an address whose connections reach `target` from `source_ip`, as through a NAT.
fn start_forwarder(source_ip: [u8; 4], target: SocketAddr) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || -> io::Result<()> {
        for client in listener.incoming() {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            socket.bind(&SocketAddr::from((source_ip, 0)).into())?;
            socket.connect(&target.into())?;
            let (client, server) = (client?, TcpStream::from(socket));
            for (mut reader, mut writer) in
                [(client.try_clone()?, server.try_clone()?), (server, client)]
            {
                thread::spawn(move || {
                    io::copy(&mut reader, &mut writer).ok();
                    writer.shutdown(Shutdown::Both)
                });
            }
        }
        Ok(())
    });
    address
}

#[test]
fn twelve_members_behind_one_address_connect_but_only_eight_other_peers() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let key = generate_key(&installation.get_path("key"));
    install_keys(&mut installation, &key);
    let (server, address) = start_server(&mut installation);
    // 127.0.0.1 is exempt from the limit for each address.
    let start_clients = |source_ip, is_member| {
        let address = start_forwarder(source_ip, address.parse().unwrap());
        [(); 12].map(|()| {
            let mut installation = Installation::new(&branch, &[]);
            installation.config.peers = vec![address.clone()];
            if is_member {
                install_keys(&mut installation, &key);
            }
            (Daemon::start(&installation), installation)
        })
    };
    let _other_peers = start_clients([127, 0, 0, 2], false);
    let members = start_clients([127, 0, 0, 3], true);
    members.iter().for_each(|(daemon, _)| drop(daemon.wait_until_synced(20)));
    // The archive is one of the other peers.
    wait_for_peers(&server, (12, 1 + 8));
}

#[test]
fn key_is_added_and_replaced_while_the_nodes_follow_the_chain() {
    let mut branch = Branch::mine(30);
    let mut installations = [(); 3].map(|()| Installation::new(&branch, &[]));
    let [old, new] = ["old", "new"].map(|name| generate_key(&installations[0].get_path(name)));
    let (server, address) = start_server(&mut installations[0]);
    let [_, member, outsider] = &mut installations;
    install_keys(outsider, &old);
    (member.config.peers, outsider.config.peers) = (vec![address.clone()], vec![address]);
    let daemons = [server, Daemon::start(member), Daemon::start(outsider)];
    let both = format!("{old}{new}");
    // The node that gets the keys, and the server's members afterwards.
    let steps =
        [(1, &old, 0), (0, &old, 2), (0, &both, 2), (1, &both, 2), (1, &new, 2), (0, &new, 1)];
    for (seed, (index, keys, member_count)) in (1..).zip(steps) {
        branch = branch.extend(5, seed);
        let archive = Archive::start(&branch);
        installations[0].config.peers = vec![archive.get_address()];
        install_keys(&mut installations[index], keys);
        daemons[index].reload(&installations[index]);
        daemons[0].reload(&installations[0]);
        wait_for_peers(&daemons[0], (member_count, 3 - member_count));
        daemons.iter().for_each(|daemon| drop(daemon.wait_until_synced(20 + 5 * seed)));
    }
    wait_for_peers(&daemons[1], (1, 0));
    wait_for_peers(&daemons[2], (0, 1));
    let arguments = ["status", "--api", &daemons[0].api_address];
    let output = expect_success(&mut create_command(&arguments));
    assert_eq!(
        [" (inbound)", " (member)"].map(|it| output.matches(it).count()),
        [2, 1],
        "{output}"
    );
    let secret = new.trim().rsplit(':').next().unwrap();
    assert!(!daemons[0].process.read_log().contains(secret));
}

#[test]
fn init_takes_the_key_and_a_fleet_without_one_is_warned() {
    let directory = tempfile::tempdir().unwrap();
    let build_command = |line: &str| {
        let mut command = create_command(&line.split_whitespace().collect::<Vec<_>>());
        command.current_dir(&directory);
        command
    };
    let read_warnings = |name: &str| {
        let output = build_command(&format!("config check -c {name}")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let init = "init --chain bitcoin --peer native://member.example:9335";
    let output = expect_success(&mut build_command(&format!("{init} -c keyless.toml")));
    assert_contains(&output, &["fleet keygen"]);
    assert_contains(&read_warnings("keyless.toml"), &["fleet_key_file is not set"]);

    let init = format!("{init} -c member.toml --fleet-key-file fleet.key");
    assert_contains(&expect_failure(&mut build_command(&init)), &["missing", "fleet keygen"]);
    let path = directory.path().join("fleet.key");
    let key = generate_key(&path);
    expect_success(&mut build_command(&init));
    assert_eq!(read_warnings("member.toml"), "");
    expect_failure(&mut build_command("fleet keygen --output fleet.key"));
    assert_eq!(fs::read_to_string(&path).unwrap(), key);

    for (text, cause) in
        [(key.repeat(3), "it has 3 keys"), (key.replace("fleet", "signing"), "label")]
    {
        fs::write(&path, text).unwrap();
        let error = expect_failure(&mut build_command("config check -c member.toml"));
        assert_contains(&error, &["fleet_key_file", cause]);
    }
}
