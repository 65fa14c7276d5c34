//! An engine behind TLS.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use chainsync::config::ExecutorTlsTable;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success,
    wait_for_value, wait_until,
};
use crate::python_engine::{compute_balances, read_balances, start_example};

/// Has self-signed certificates for `node`, `engine` and `other`, made as the manual says.
fn create_installation(branch: &Branch, archives: &[&Archive]) -> Installation {
    let mut installation = Installation::new(branch, archives);
    for name in ["node", "engine", "other"] {
        let arguments = format!(
            "req -x509 -newkey ed25519 -nodes -days 3650 -subj /CN={name} -keyout {name}.key -out {name}.crt \
             -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:127.0.0.1"
        );
        expect_success(
            Command::new("openssl")
                .args(arguments.split(' '))
                .current_dir(installation.get_path("")),
        );
    }
    installation.config.executor_tls = create_table(["node.crt", "node.key", "engine.crt"]);
    installation
}

fn create_table(names: [&str; 3]) -> Option<ExecutorTlsTable> {
    let [certificate_file, key_file, ca_file] = names.map(|name| Some(name.into()));
    Some(ExecutorTlsTable { certificate_file, key_file, ca_file })
}

/// Also returns the port, which the engine selects if `port` is 0.
fn start_engine(installation: &mut Installation, port: u16) -> (Process, u16) {
    let command_line = format!(
        "balances.py --directory balances --socket tls://127.0.0.1:{port} \
         --certificate-file engine.crt --key-file engine.key --ca-file node.crt"
    );
    let engine = start_example(installation, &command_line);
    let port = wait_for_value("the engine listens", || {
        engine.read_log().split_once("listening on port ")?.1.split_once('\n')?.0.parse().ok()
    });
    installation.config.executor_socket = Some(format!("TLS://127.0.0.1:{port}").into());
    (engine, port)
}

#[test]
#[ignore = "needs python3 and openssl"]
fn balances_are_right_over_tls_after_kills_and_beside_silent_clients() {
    let branch = Branch::mine(3000);
    let archive = Archive::start(&branch);
    let mut installation = create_installation(&branch, &[&archive]);
    let (engine, port) = start_engine(&mut installation, 0);
    let daemon = Daemon::start(&installation);
    let height =
        daemon.wait_for_status("a commit", |status| status.committed_height > 0).committed_height;
    drop(engine);
    let _engine = start_engine(&mut installation, port);
    let _clients: Vec<_> =
        (0..20).map(|_| TcpStream::connect(("127.0.0.1", port)).unwrap()).collect();
    daemon.wait_for_status("another commit", |status| status.committed_height > height.min(2000));
    drop(daemon);
    Daemon::start(&installation).wait_until_synced(2990);
    assert_eq!(read_balances(&installation), compute_balances(&branch, 2990));
}

#[test]
#[ignore = "needs python3 and openssl"]
fn no_block_is_executed_unless_each_side_trusts_the_other() {
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let mut installation = create_installation(&branch, &[&archive]);
    for (names, host, node_cause, engine_cause) in [
        (
            ["other.crt", "other.key", "engine.crt"],
            "127.0.0.1",
            "executor_socket",
            "CERTIFICATE_VERIFY_FAILED",
        ),
        (["node.crt", "node.key", "other.crt"], "127.0.0.1", "invalid peer certificate", "refused"),
        (["node.crt", "node.key", "engine.crt"], "localhost", "not valid for name", "refused"),
    ] {
        let (engine, port) = start_engine(&mut installation, 0);
        installation.config.executor_socket = Some(format!("tls://{host}:{port}").into());
        installation.config.executor_tls = create_table(names);
        let daemon = Daemon::start(&installation);
        wait_until(node_cause, || daemon.process.read_log().contains(node_cause));
        wait_until(engine_cause, || engine.read_log().contains(engine_cause));
        assert!(read_balances(&installation).is_empty());
    }
}

#[test]
#[ignore = "needs openssl"]
fn check_and_run_refuse_unusable_tls_settings() {
    let mut installation = create_installation(&Branch::mine(1), &[]);
    fs::set_permissions(installation.get_path("other.key"), fs::Permissions::from_mode(0o644))
        .unwrap();
    let (address, valid_table) = ("tls://127.0.0.1:1", installation.config.executor_tls.clone());
    for (socket, table, cause) in [
        (address, None, "[executor_tls]"),
        ("tcp://127.0.0.1:1", None, "tls://host:port"),
        ("tls://127.0.0.1", valid_table.clone(), "is not host:port"),
        ("engine.sock", valid_table.clone(), "applies only"),
        (address, create_table(["node.crt", "node.key", "missing.crt"]), "missing.crt"),
        (address, create_table(["node.key", "node.key", "engine.crt"]), "expected a certificate"),
        (address, create_table(["node.crt", "engine.key", "engine.crt"]), "does not fit key_file"),
        (address, create_table(["other.crt", "other.key", "engine.crt"]), "chmod"),
    ] {
        (installation.config.executor_socket, installation.config.executor_tls) =
            (Some(socket.into()), table);
        for arguments in [&["config", "check"][..], &["run"]] {
            let output = expect_failure(
                create_command(arguments).args(["--config", &installation.write_config()]),
            );
            assert_contains(&output, &[cause]);
        }
    }
    installation.config.executor_tls = valid_table;
    let path = installation.get_path("engine.crt");
    fs::write(
        &path,
        format!("\u{feff}{}\r\n", fs::read_to_string(&path).unwrap().replace('\n', "\r\n")),
    )
    .unwrap();
    expect_success(&mut create_command(&[
        "config",
        "check",
        "--config",
        &installation.write_config(),
    ]));
}
