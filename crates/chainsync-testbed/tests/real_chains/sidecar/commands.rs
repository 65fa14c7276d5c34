//! What the commands tell the operator of a sidecar, and that following it works.

use std::process::Command;

use super::fixture::{Host, create_daemon, create_network};
use crate::mock_peer::{MockPeer, Reward, TestChain};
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
#[ignore = "needs litecoind"]
fn ordered_rewind_moves_the_sidecar_and_its_full_node_to_a_deep_fork() {
    let base = TestChain::new(500, 200).extend(150, Reward::Valid);
    let (old, new) = (base.extend(50, Reward::Valid), base.extend(52, Reward::OtherValid));
    let (source, directory) = (MockPeer::start(&old), tempfile::tempdir().unwrap());
    let (mut host, token_path) =
        (Host::for_chain(&base, &[&source]), directory.path().join("token"));
    chainsync::config::create_token_file(&token_path).unwrap();
    host.sidecar.config.api_admin_token_file = Some(token_path);
    host.start();
    host.wait_for_chain(&old);
    source.set_chain(&new);
    let status = host
        .sidecar
        .wait_for_status("deep_fork", |it| it.stall_code.as_deref() == Some("deep_fork"));
    let order = format!("rewind --height 150 --checkpoint 151:{}", new.get_hash(151));
    assert!(status.stall_reason.unwrap().contains(&order));
    let template = host.sidecar.build_command("fleet");
    let mut command = Command::new(template.get_program());
    let output = command
        .arg("fleet")
        .args(order.split(' '))
        .args(template.get_args().skip(1))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    host.wait_for_chain(&new);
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
