//! Tokens, TLS, the listener of the probes, and `members_only`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv6Addr, SocketAddr, TcpListener};
use std::process::Command;
use std::sync::mpsc;

use chainsync::PeerStatus;
use chainsync::config::ApiTlsTable;
use socket2::{Domain, Socket, Type};

use crate::fixture::{Archive, Branch, Installation};
use crate::fleet_key::{generate_key, install_keys};
use crate::process::{
    Daemon, Process, assert_contains, create_agent, create_command, expect_failure, expect_success,
    wait_until,
};
use crate::signers::start_server;

fn create_token(installation: &Installation, name: &str) -> String {
    let path = installation.get_path(name);
    expect_success(create_command(&["fleet", "token", "--output"]).arg(&path));
    fs::read_to_string(path).unwrap().trim().into()
}

fn send_request(address: &str, (method, path): (&str, &str), token: Option<&str>) -> u16 {
    let request =
        ureq::http::Request::builder().method(method).uri(format!("http://{address}{path}"));
    let request = token
        .into_iter()
        .fold(request, |it, token| it.header("authorization", format!("Bearer {token}")));
    create_agent().run(request.body(()).unwrap()).unwrap().status().as_u16()
}

#[test]
fn every_request_needs_a_token_except_on_the_listener_of_the_probes() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let [read, admin, new] = ["read", "admin", "new"].map(|name| create_token(&installation, name));
    installation.config.api_read_token_file = Some("read".into());
    installation.config.api_admin_token_file = Some("admin".into());
    installation.config.probe_address = "127.0.0.1:0".parse().ok();
    let daemon = Daemon::start(&installation);
    let (api, started) = (&*daemon.api_address, daemon.process.wait_for_log("started"));
    let probe = started["probe_address"].as_str().unwrap();
    wait_until("the node is ready", || send_request(probe, ("GET", "/readyz"), None) == 200);

    let tokens = [None, Some(&*new), Some(&*read), Some(&*admin)];
    let send_all = |request| tokens.map(|token| send_request(api, request, token));
    for path in [
        "/healthz",
        "/metrics",
        "/status",
        "/peers",
        "/arrivals",
        "/anchor",
        "/blocks/1",
        "/blocks?from=1",
        "/unconfirmed/headers/1",
    ] {
        assert_eq!(send_all(("GET", path)), [401, 401, 200, 200], "{path}");
        let expected = if ["/healthz", "/metrics"].contains(&path) { 200 } else { 404 };
        assert_eq!(send_request(probe, ("GET", path), Some(&admin)), expected, "{path}");
    }
    assert_eq!(send_all(("GET", "/unknown")), [401, 401, 404, 404]);
    assert_eq!(send_all(("POST", "/orders")), [401, 401, 403, 400]);
    assert_eq!(send_all(("DELETE", "/invalid-blocks")), [401, 401, 403, 200]);
    let mut command = create_command(&["status", "--api", api]);
    assert_contains(&expect_failure(&mut command), &["401", "--token-file"]);
    expect_success(command.arg("--token-file").arg(installation.get_path("read")));

    let request = create_agent().get(format!("http://{api}/unconfirmed/events"));
    let response = request.header("authorization", format!("Bearer {read}")).call().unwrap();
    installation.config.api_read_token_file = Some("new".into());
    daemon.reload(&installation);
    daemon.process.wait_for_log("reloaded");
    let error = response.into_body().read_to_string().unwrap_err();
    assert!(!matches!(error, ureq::Error::Timeout(_)), "the stream outlives its token");
    assert_eq!(send_all(("GET", "/status")), [401, 200, 401, 200]);
    assert!(!daemon.process.read_log().contains(&new[30..]));

    installation.config.api_admin_token_file = Some("new".into());
    let mut command =
        create_command(&["config", "check", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["has the same token"]);
}

/// Returns an installation with an admin token, the certificate `api.crt`, and an unused `other.crt`.
fn install_certificates() -> Installation {
    let mut installation = Installation::new(&Branch::mine(2), &[]);
    for name in ["api", "other"] {
        let arguments = format!(
            "req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.crt \
             -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:127.0.0.1"
        );
        expect_success(
            Command::new("openssl")
                .args(arguments.split(' '))
                .current_dir(installation.get_path("")),
        );
    }
    create_token(&installation, "admin");
    installation.config.api_admin_token_file = Some("admin".into());
    installation.config.api_tls = Some(ApiTlsTable {
        certificate_file: Some("api.crt".into()),
        key_file: Some("api.key".into()),
    });
    installation
}

#[test]
#[ignore = "needs openssl"]
fn client_trusts_only_its_ca_file_or_the_node_of_its_own_config() {
    let mut installation = install_certificates();
    let daemon = Daemon::start(&installation);
    let create_status_command = |options: &[&str]| {
        let mut command =
            create_command(&["status", "--token-file", "admin", "--api", &daemon.api_address]);
        command.args(options).current_dir(installation.get_path(""));
        command
    };
    expect_success(&mut create_status_command(&["--ca-file", "api.crt"]));
    assert_contains(
        &expect_failure(&mut create_status_command(&["--ca-file", "other.crt"])),
        &["certificate"],
    );
    assert_contains(&expect_failure(&mut create_status_command(&[])), &["--ca-file"]);

    installation.config.api_address = daemon.api_address.parse().ok();
    expect_success(&mut create_command(&[
        "invalid-blocks",
        "clear",
        "--config",
        &installation.write_config(),
    ]));
}

/// Bug 3505.
#[test]
#[ignore = "needs openssl"]
fn local_command_refuses_another_server_and_orders_the_reload_of_a_new_certificate_and_token() {
    let (mut installation, mut other) = (install_certificates(), install_certificates());
    let daemon = Daemon::start(&installation);
    let run = |installation: &Installation, arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.args(["--config", &installation.write_config()]).output().unwrap()
    };
    fs::copy(installation.get_path("admin"), other.get_path("admin")).unwrap();
    other.config.api_address = daemon.api_address.parse().ok();
    let message = String::from_utf8(run(&other, &["status"]).stderr).unwrap();
    assert_contains(&message, &["does not have the certificate of api_tls.certificate_file"]);

    installation.config.api_address = other.config.api_address;
    for (certificate_file, key_file) in [("other.crt", "other.key"), ("api.crt", "api.key")] {
        let (certificate_file, key_file) = (Some(certificate_file.into()), Some(key_file.into()));
        installation.config.api_tls = Some(ApiTlsTable { certificate_file, key_file });
        let old_tokens = fs::read_to_string(installation.get_path("admin")).unwrap();
        let tokens = old_tokens + &format!("{:032x}\n", rand::random::<u128>());
        fs::write(installation.get_path("admin"), tokens).unwrap();
        let output = run(&installation, &["fleet", "reload"]);
        assert!(output.status.success(), "{output:?}");
    }
}

/// Bugs 3509 and R15.
#[test]
#[ignore = "needs openssl"]
fn subscription_over_tls_ends_only_with_the_input_of_its_client() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let (mut installation, branch) = (install_certificates(), Branch::mine(2));
    installation.config.anchor = Installation::new(&branch, &[]).config.anchor;
    let (daemon, archive) = (Daemon::start(&installation), Archive::start(&branch));
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(installation.get_path("api.crt")).unwrap()).unwrap();
    #[allow(deprecated, reason = "the node has no post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let session = rustls::ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap());
    let socket = std::net::TcpStream::connect(&daemon.api_address).unwrap();
    socket.set_read_timeout(Some(crate::process::TIMEOUT)).unwrap();
    let mut stream = BufReader::new(rustls::StreamOwned::new(session.unwrap(), socket));
    let token = fs::read_to_string(installation.get_path("admin")).unwrap();
    let head = format!("Host: node\r\nAuthorization: Bearer {}\r\n\r\n", token.trim());
    write!(stream.get_mut(), "GET /unconfirmed/events HTTP/1.1\r\n{head}").unwrap();
    assert!((&mut stream).lines().any(|line| line.unwrap() == "event: tip"));
    stream.get_mut().conn.refresh_traffic_keys().unwrap();
    stream.get_mut().flush().unwrap();
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    assert!((&mut stream).lines().any(|line| line.unwrap().contains(&branch.format_hash(2))));
    stream.get_mut().conn.send_close_notify();
    stream.get_mut().flush().unwrap();
    // An idle stream that goes on has a comment every 15 s.
    let mut lines = stream.lines().map_while(Result::ok);
    assert!(!lines.any(|line| line == ":"), "the stream outlives its client");
}

/// Bugs 3906 and R22.
#[test]
#[ignore = "needs openssl"]
fn reload_applies_only_a_certificate_that_commands_accept() {
    let mut installation = install_certificates();
    let daemon = Daemon::start(&installation);
    let directory = installation.get_path("");
    let run = |line: String| {
        let mut command = create_command(&Vec::from_iter(line.split(' ')));
        command.current_dir(&directory).output().unwrap()
    };
    let reload = |name: &str| {
        let address = &daemon.api_address;
        run(format!("fleet reload --api {address} --token-file admin --ca-file {name}.crt"))
    };
    let (leaf, name) = ("basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1");
    let mut served = "api";
    for (stem, options, expected_error) in [
        ("nameless", format!("-addext {leaf}"), Some("no subjectAltName")),
        (
            "client",
            format!("-addext {leaf} -addext {name} -addext extendedKeyUsage=clientAuth"),
            Some("usage"),
        ),
        ("ca", format!("-addext basicConstraints=CA:TRUE -addext {name}"), None),
        ("issued", format!("-addext {leaf} -addext {name} -CA ca.crt -CAkey ca.key"), None),
    ] {
        let line = format!(
            "req -x509 -newkey ed25519 -nodes -subj /CN={stem} -keyout {stem}.key -out {stem}.crt {options}"
        );
        expect_success(Command::new("openssl").args(line.split(' ')).current_dir(&directory));
        installation.config.api_tls = Some(ApiTlsTable {
            certificate_file: Some(format!("{stem}.crt").into()),
            key_file: Some(format!("{stem}.key").into()),
        });
        let check = run(format!("config check --config {}", installation.write_config()));
        for output in [check, reload(served)] {
            assert_eq!(output.status.success(), expected_error.is_none(), "{stem}: {output:?}");
            assert_contains(&format!("{output:?}"), expected_error.as_slice());
        }
        served = if expected_error.is_none() { stem } else { served };
    }
    assert_eq!(["issued", "ca", "api"].map(|it| reload(it).status.success()), [true, true, false]);
    let address = daemon.api_address.replace("127.0.0.1", "localhost");
    let output = run(format!("status --api {address} --token-file admin --ca-file issued.crt"));
    assert_contains(&format!("{output:?}"), &["not valid for name"]);
}

/// Bug 5701. Release 0.5.0 leaves no copy of the served certificate in the data directory.
#[test]
#[ignore = "needs openssl"]
fn unusable_certificate_without_a_served_copy_fails_a_reload_but_no_start() {
    let mut installation = install_certificates();
    let line = "req -x509 -newkey ed25519 -nodes -subj /CN=api -keyout api.key -out api.crt";
    let directory = installation.get_path("");
    expect_success(Command::new("openssl").args(line.split(' ')).current_dir(directory));
    let api_tls = installation.config.api_tls.take();
    let daemon = Daemon::start(&installation);
    installation.config.api_tls = api_tls;
    let config_path = installation.write_config();
    let mut command = create_command(&["fleet", "reload", "--api", &daemon.api_address]);
    command.arg("--token-file").arg(installation.get_path("admin"));
    assert_contains(&format!("{:?}", command.output().unwrap()), &["no subjectAltName"]);
    assert!(!installation.get_path("data/api_certificate.der").exists());
    daemon.stop();

    expect_success(&mut create_command(&["config", "check", "--config", &config_path]));
    let daemon = Daemon::start(&installation);
    assert_contains(&daemon.process.read_log(), &["no subjectAltName"]);
    installation.config.api_address = daemon.api_address.parse().ok();
    let config_path = installation.write_config();
    expect_success(&mut create_command(&["fleet", "reload", "--config", &config_path]));
}

/// Bug 5705.
#[test]
#[ignore = "needs openssl"]
fn command_with_a_ca_file_reaches_a_tls_1_2_server_only_if_that_has_the_key() {
    use std::sync::Arc;

    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, PrivateKeyDer};
    use rustls::sign::{CertifiedKey, SingleCertAndKey};

    let installation = install_certificates();
    for (key_file, expected_line) in [("api.key", Some("GET /status")), ("other.key", None)] {
        #[allow(deprecated, reason = "TLS 1.2 has no post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        let certificate = CertificateDer::from_pem_file(installation.get_path("api.crt")).unwrap();
        let key = PrivateKeyDer::from_pem_file(installation.get_path(key_file)).unwrap();
        let key = provider.key_provider.load_private_key(key).unwrap();
        let resolver = SingleCertAndKey::from(CertifiedKey::new(vec![certificate], key));
        let config = rustls::ServerConfig::builder_with_provider(provider.into());
        let config = config.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
        let config = config.with_no_client_auth().with_cert_resolver(Arc::new(resolver));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let server = std::thread::spawn(move || {
            let session = rustls::ServerConnection::new(config.into()).unwrap();
            let stream = rustls::StreamOwned::new(session, listener.accept().unwrap().0);
            BufReader::new(stream).lines().next().and_then(Result::ok)
        });
        let mut command = create_command(&["status", "--api", &address, "--ca-file", "api.crt"]);
        let output = command.current_dir(installation.get_path("")).output().unwrap();
        let line = server.join().unwrap();
        assert_eq!(line.is_some(), expected_line.is_some(), "{key_file}: {output:?}");
        assert_contains(&line.unwrap_or_default(), expected_line.as_slice());
    }
}

/// Bug 3505.
#[test]
fn local_command_sends_no_admin_token_for_a_read() {
    let mut installation = Installation::new(&Branch::mine(2), &[]);
    let [read, _] = ["read", "admin"].map(|name| create_token(&installation, name));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    installation.config.api_read_token_file = Some("read".into());
    installation.config.api_admin_token_file = Some("admin".into());
    installation.config.api_address = listener.local_addr().ok();
    let (sender, tokens) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            for line in lines.take_while(|line| !line.is_empty()) {
                line.split_once("Bearer ").map(|(_, token)| sender.send(token.to_owned()));
            }
            stream.write_all(b"HTTP/1.1 401 Unauthorized\r\nConnection: close\r\n\r\n").ok();
        }
    });
    let mut command = create_command(&["status", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["fleet reload"]);
    assert_eq!(Vec::from_iter(tokens.try_iter()), [read]);
}

/// Bug 3505.
#[test]
fn local_command_sends_no_token_to_the_listener_of_another_user() {
    const OTHER_USER: u32 = 54321;
    for host in ["127.0.0.1", "0.0.0.0", "[::]"] {
        let mut installation = Installation::new(&Branch::mine(2), &[]);
        let token = create_token(&installation, "admin");
        // A host may lack IPv6, and only root can give a socket to another user.
        let Ok(listener) = TcpListener::bind(format!("{host}:0")) else { continue };
        if std::os::unix::fs::fchown(&listener, Some(OTHER_USER), None).is_err() {
            return;
        }
        let port = listener.local_addr().unwrap().port();
        installation.config.api_admin_token_file = Some("admin".into());
        installation.config.api_address = Some(([127, 0, 0, 1], port).into());
        let mut command = create_command(&["status", "--config", &installation.write_config()]);
        assert_contains(&expect_failure(&mut command), &["user 54321"]);
        assert_eq!(listener.accept().unwrap().0.read(&mut [0]).unwrap(), 0, "{host}");

        let data_path = installation.get_path("").join(&installation.config.data_directory);
        fs::create_dir_all(&data_path).unwrap();
        std::os::unix::fs::chown(data_path, Some(OTHER_USER), None).unwrap();
        let _process = Process::spawn(&mut command, installation.get_path("status.log"));
        let lines = BufReader::new(listener.accept().unwrap().0).lines().map(Result::unwrap);
        let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        assert!(lines.iter().any(|line| line.ends_with(&token)), "{host}: {lines:?}");
    }
}

/// Bug 3505.
#[test]
fn token_file_goes_to_the_listener_of_another_user_only_at_an_explicit_address() {
    let mut installation = Installation::new(&Branch::mine(2), &[]);
    let token = create_token(&installation, "admin");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // Only root can give a socket to another user.
    if std::os::unix::fs::fchown(&listener, Some(54321), None).is_err() {
        return;
    }
    let address = listener.local_addr().unwrap();
    installation.config.api_address = Some(address);
    let mut command = create_command(&["status", "--config", &installation.write_config()]);
    command.arg("--token-file").arg(installation.get_path("admin"));
    assert_contains(&expect_failure(&mut command), &["user 54321"]);
    assert_eq!(listener.accept().unwrap().0.read(&mut [0]).unwrap(), 0);

    command.args(["--api", &address.to_string()]);
    let _process = Process::spawn(&mut command, installation.get_path("status.log"));
    let mut lines = BufReader::new(listener.accept().unwrap().0).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with(&token)));
}

/// Bug 8603.
#[test]
fn local_command_sends_no_token_to_the_owner_of_only_the_read_token() {
    let mut installation = Installation::new(&Branch::mine(2), &[]);
    for name in ["admin", "read"] {
        create_token(&installation, name);
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // Only root can give a socket to another user.
    if std::os::unix::fs::fchown(&listener, Some(54321), None).is_err() {
        return;
    }
    std::os::unix::fs::chown(installation.get_path("read"), Some(54321), None).unwrap();
    installation.config.api_admin_token_file = Some("admin".into());
    installation.config.api_read_token_file = Some("read".into());
    installation.config.api_address = Some(listener.local_addr().unwrap());
    let mut command = create_command(&["status", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["user 54321"]);
    assert_eq!(listener.accept().unwrap().0.read(&mut [0]).unwrap(), 0);
}

/// Bugs 8101 and 8102. As under the systemd unit, the config does not name the node's data directory.
#[test]
fn local_command_trusts_the_owner_of_a_token_file_beside_a_listener_of_the_other_family() {
    let mut installation = Installation::new(&Branch::mine(2), &[]);
    let token = create_token(&installation, "admin");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    // Only root can give a socket to another user, and a host may lack IPv6.
    if std::os::unix::fs::fchown(&listener, Some(54321), None).is_err() {
        return;
    }
    std::os::unix::fs::chown(installation.get_path("admin"), Some(54321), None).unwrap();
    let _other = Socket::new(Domain::IPV6, Type::STREAM, None).and_then(|socket| {
        socket.set_only_v6(true)?;
        socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, address.port())).into())?;
        std::os::unix::fs::fchown(&socket, Some(54322), None)?;
        socket.listen(1).map(|()| socket)
    });
    installation.config.api_admin_token_file = Some("admin".into());
    installation.config.api_address = Some(address);
    let mut command = create_command(&["status", "--config", &installation.write_config()]);
    let _process = Process::spawn(&mut command, installation.get_path("status.log"));
    let mut lines = BufReader::new(listener.accept().unwrap().0).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with(&token)));
}

/// Bug 5405.
#[test]
#[ignore = "needs openssl"]
fn local_read_with_tls_works_before_the_reload_of_a_new_read_token() {
    let mut installation = install_certificates();
    let daemon = Daemon::start(&installation);
    create_token(&installation, "unloaded");
    installation.config.api_read_token_file = Some("unloaded".into());
    installation.config.api_address = daemon.api_address.parse().ok();
    let config = installation.write_config();
    expect_success(&mut create_command(&["status", "--config", &config]));
}

#[test]
fn members_only_serves_no_peer_without_the_fleet_key() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.members_only = true;
    let mut command =
        create_command(&["config", "check", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["members_only", "fleet_key_file"]);
    let [key, other_key] = ["key", "other"].map(|name| generate_key(&installation.get_path(name)));
    install_keys(&mut installation, &key);
    let (server, address) = start_server(&mut installation);
    server.wait_until_synced(20);

    let clients = [Some(&key), Some(&other_key), None].map(|key| {
        let mut installation = Installation::new(&branch, &[]);
        installation.config.peers = vec![address.clone()];
        key.inspect(|key| install_keys(&mut installation, key));
        (Daemon::start(&installation), installation)
    });
    clients[0].0.wait_until_synced(20);
    for (stranger, _) in &clients[1..] {
        wait_until("the connection is closed", || {
            stranger.get_json::<Vec<PeerStatus>>("/peers")[0].last_error.is_some()
        });
        assert_eq!(stranger.wait_for_status("a status", |_| true).header_height, 0);
    }
}

#[test]
fn variables_alone_configure_a_node_and_its_commands() {
    let branch = Branch::mine(30);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[]);
    create_token(&installation, "admin");
    let create_node_command = |arguments: &[&str], api_address: &str| {
        let mut command = create_command(arguments);
        command.current_dir(installation.get_path("")).envs([
            ("CHAINSYNC_VERSION", "0.5.0"),
            ("CHAINSYNC_CHAIN", "chain.toml"),
            ("CHAINSYNC_DATA_DIRECTORY", "data"),
            ("CHAINSYNC_PEERS", &archive.get_address()),
            ("CHAINSYNC_ANCHOR__MIN_CHAIN_WORK", "0x2"),
            ("CHAINSYNC_CONFIRMATION_DEPTH", "10"),
            ("CHAINSYNC_LOG_FORMAT", "json"),
            ("CHAINSYNC_API_ADDRESS", api_address),
            ("CHAINSYNC_API_ADMIN_TOKEN_FILE", "admin"),
        ]);
        command
    };
    let daemon =
        Daemon::start_command(&mut create_node_command(&["run"], "127.0.0.1:0"), &installation);
    wait_until("the node commits", || {
        let output =
            expect_success(&mut create_node_command(&["status", "--json"], &daemon.api_address));
        output.contains("\"committed_height\": 20,")
    });
    let mut command = create_node_command(&["run", "--config", "typo.toml"], "127.0.0.1:0");
    assert_contains(&expect_failure(&mut command), &["typo.toml does not exist"]);
}
