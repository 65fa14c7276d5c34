//! The memory of an unread anchor.

use super::*;

/// Covers the reply's buffers and the thread that reads the checkpoints.
const OVERHEAD_BYTES: u64 = 2 << 20;

/// Returns by how many bytes an unread anchor raises the RSS beyond its reservation in the budget.
fn measure_unreserved_bytes(installation: &mut Installation, budget_mib: u64) -> u64 {
    installation.config.memory_budget = Some(chainsync::units::ByteSize(budget_mib << 20));
    // A new process has no freed memory that the anchor could reuse.
    let daemon = Daemon::start(installation);
    let read_rss = || open_process(&daemon).status().unwrap().rssanon.unwrap() << 10;
    let initial = daemon.wait_for_status("the node is idle", |status| {
        status.peer_count == 1
            && status.downloaded_height == 100_000
            && status.buffered_bytes < 4 << 20
    });
    let initial_rss = read_rss();
    let _unread = send_request(&daemon, "/anchor?interval=1", 200);
    let growth = read_rss().saturating_sub(initial_rss);
    // A reload is applied after the reservation, and so is the status that shows it.
    let peers = std::mem::take(&mut installation.config.peers);
    daemon.reload(installation);
    installation.config.peers = peers;
    let status = daemon.wait_for_status("the peer is removed", |status| status.peer_count == 0);
    growth.saturating_sub(status.buffered_bytes.saturating_sub(initial.buffered_bytes))
}

#[test]
#[should_panic(expected = "bug 3708")]
fn unread_anchor_takes_no_memory_outside_a_small_budget() {
    let branch = Branch::mine(1).append_empty_blocks(99_999);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("all is committed", |status| {
        (status.committed_height, status.downloaded_height) == (99_990, 100_000)
    });
    daemon.stop();
    let control_bytes = measure_unreserved_bytes(&mut installation, 128);
    assert!(control_bytes < OVERHEAD_BYTES, "{control_bytes} bytes outside a budget of 128 MiB");
    let bytes = measure_unreserved_bytes(&mut installation, 16);
    assert!(bytes < OVERHEAD_BYTES, "bug 3708: {bytes} bytes are outside the budget");
}
