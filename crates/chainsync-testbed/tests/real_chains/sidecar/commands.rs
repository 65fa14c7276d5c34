//! What the commands tell the operator of a sidecar, and that following it works.

use std::process::Command;

use super::fixture::{create_daemon, create_network};
use crate::process::Process;

#[test]
#[ignore = "needs litecoind"]
fn rewind_names_the_full_node_and_the_sidecar_resumes() {
    let (chain, _source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.sidecar.stop_and_verify();
    let output = host.sidecar.build_command("rewind").args(["--height", "150"]).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("invalidateblock") && text.contains("getblockhash 151"), "{text}");
    assert!(!text.contains("built-in"), "{text}");
    host.sidecar.restart();
    host.wait_for_chain(&chain);
}

#[test]
#[ignore = "needs litecoind and python3"]
fn sidecar_with_an_engine_is_refused_with_a_step_that_works() {
    let (chain, _source, mut host) = create_network(500);
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("engine.sock");
    // The config of release 0.1.0, which has no table for the full node.
    let table = host.sidecar.config.full_node.take();
    host.sidecar.config.executor_socket = Some(socket_path.clone());
    let output = host.sidecar.build_command("run").output().unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(
        text.contains("second node") && text.contains(&host.listen_address.to_string()),
        "{text}"
    );

    let mut second = create_daemon(&chain, &[host.listen_address]);
    second.config.executor_socket = host.sidecar.config.executor_socket.take();
    (host.sidecar.config.full_node, host.sidecar.config.retain_blocks) = (table, Some(10));
    host.start();
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height > 400);
    let mut engine = Command::new("python3");
    engine
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../chainsync/examples/acknowledge.py")]);
    let _engine = Process::spawn(
        engine.arg("--socket").arg(socket_path),
        directory.path().join("engine.log"),
    );
    second.restart();
    assert_eq!(second.wait_for_tip(500).committed_hash, host.wait_for_chain(&chain).committed_hash);
}
