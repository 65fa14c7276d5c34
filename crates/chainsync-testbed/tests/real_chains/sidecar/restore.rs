//! Restores of a sidecar from a mirror.

use super::fixture::{create_daemon, create_network};
use crate::daemon::CONFIRMATION_DEPTH;

#[test]
#[ignore = "needs litecoind"]
fn restore_without_a_checkpoint_at_the_last_block_names_that_checkpoint() {
    let (chain, source, mut host) = create_network(150);
    let (mut exporter, end_height) =
        (create_daemon(&chain, &[source.address]), 150 - CONFIRMATION_DEPTH);
    exporter.restart();
    exporter.wait_for_status("the exporter commits", |it| it.committed_height == end_height);
    let mirror = exporter.get_data_path("../mirror");
    let output = exporter.build_command("export").arg("--output").arg(&mirror).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let config = &mut host.sidecar.config;
    (config.peers, config.discovery) = (Vec::new(), Some(false));
    config.mirrors = vec![format!("file://{}", mirror.canonicalize().unwrap().display())];
    host.start();
    let status = host.sidecar.wait_for_status("the restore has reached its limit", |status| {
        status.stall_code.as_deref() == Some("mirror_above_limit")
    });
    let reason = status.stall_reason.unwrap();
    assert!(reason.contains(&format!("checkpoint at height {end_height}")), "{reason}");
}
