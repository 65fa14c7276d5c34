//! The end of a restore. The address of a mirror has port 0, so server 0 answers it.

use chainsync_core::StallReason;
use chainsync_core::wire::{AnnouncedLimit, Message};

use crate::chain::Branch;
use crate::confirmations::create_limit;
use crate::harness::{Harness, Server, Settings};

/// Bug 5602. The claim covers the tail pack, and only the limit that follows it names the last block.
#[test]
fn resumed_restore_ends_although_a_pass_precedes_the_first_limit_of_its_mirror() {
    let honest = Branch::new(110);
    let limit = AnnouncedLimit { unchallenged_height: 110, ..create_limit(&honest, 100) };
    let mirror = Server { limit: Some(limit), ..Server::new(&honest, 1e8) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![mirror]);
    let mut config = Settings::default().config;
    config.mirrors = vec!["file:///mirror".into()];
    let expected = Some(StallReason::MirrorEnd { height: 100 });
    harness.restart_node(config.clone(), 1);
    harness.run_for(30.0);
    assert_eq!(harness.get_status().stall_reason, expected);

    harness.servers[0].sends_first_limit = false;
    harness.restart_node(config, 111);
    harness.run_for(0.5);
    assert_eq!(harness.get_status().stall_reason, None);
    harness.send_message(0, Message::CommitLimit(limit));
    harness.run_for(30.0);
    assert_eq!(harness.get_status().stall_reason, expected);
}
