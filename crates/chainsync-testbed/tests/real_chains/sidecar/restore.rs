//! Restores of a sidecar from a mirror.

use super::fixture::{create_daemon, create_network};
use crate::daemon::CONFIRMATION_DEPTH;

#[test]
#[ignore = "needs litecoind"]
fn restore_without_a_checkpoint_at_the_last_block_names_it_or_uses_the_tail_pack() {
    let (chain, source, mut host) = create_network(150);
    let (mut exporter, end_height) =
        (create_daemon(&chain, &[source.address]), 150 - CONFIRMATION_DEPTH);
    exporter.restart();
    exporter.wait_for_status("the exporter commits", |it| {
        (it.committed_height, it.downloaded_height) == (end_height, 150)
    });
    // That syncs the bodies which arrived after the last commit.
    exporter.stop_and_verify();
    let mirror = exporter.get_data_path("../mirror");
    let output = exporter.build_command("export").arg("--output").arg(&mirror).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    // An export of release 0.5.0 has no `tail_pack`.
    let path = mirror.join("manifest.json");
    let text = std::fs::read_to_string(&path).unwrap();
    let mut manifest: serde_json::Value = serde_json::from_str(&text).unwrap();
    manifest.as_object_mut().unwrap().remove("tail_pack").unwrap();
    std::fs::write(&path, manifest.to_string()).unwrap();

    let config = &mut host.sidecar.config;
    (config.peers, config.discovery) = (Vec::new(), Some(false));
    config.mirrors = vec![format!("file://{}", mirror.canonicalize().unwrap().display())];
    host.start();
    let status = host.sidecar.wait_for_status("the restore has reached its limit", |status| {
        status.stall_code.as_deref() == Some("mirror_above_limit")
    });
    let reason = status.stall_reason.unwrap();
    assert!(reason.contains(&format!("checkpoint at height {end_height}")), "{reason}");

    std::fs::write(&path, text).unwrap();
    host.sidecar.restart();
    let status = host.sidecar.wait_for_status("the restore has ended", |status| {
        status.stall_code.as_deref() == Some("mirror_end")
    });
    assert_eq!(status.committed_height, end_height);
}
