//! A follower at the tip, with an honest source and one member that was taken over.

use std::time::Duration;

use chainsync_core::wire::{Claim, Importer, ImporterList, Message, SourceAccess};
use chainsync_sim::{Fault, HostId};

use crate::fixture::Fixture;

const SOURCE: HostId = 0;
const MEMBER: HostId = 1;

fn create_fixture(chain_keys: &str, source_round_trip: Duration) -> Fixture {
    let chain = format!("blocks = 2, confirmation_depth = 1, {chain_keys}");
    let peers = ["behavior = 'honest'", "behavior = 'honest', has_fleet_key = true"];
    Fixture::with_setup(&chain, "anchor = 'signed', anchor_height = 1", &peers, |setup| {
        setup.peers[SOURCE].1.round_trip = source_round_trip;
        setup.peers[MEMBER].1.round_trip = Duration::from_millis(2);
    })
}

/// Makes the member name 16 importers of new blocks, so that the node is not one.
fn send_importers(fixture: &mut Fixture) {
    let create_entry = |id| Importer {
        id,
        access: SourceAccess::InOwnSite,
        stripe_exponent: 0,
        is_elected: true,
        age_milliseconds: 0,
    };
    let entries = (1..=16).map(create_entry).collect();
    let list = ImporterList { entries, follower_id: Some(1), turn: None };
    fixture.apply_fault(MEMBER, Fault::SendMessage(Message::Importers(list)));
}

#[test]
fn member_that_stays_busy_does_not_delay_new_blocks() {
    let chain = "block_interval = '1s', target_interval = '1s', growth_duration = '100s', \
                 body_size = { distribution = 'fixed', mean = '200kB' }";
    let mut fixture = create_fixture(chain, Duration::from_millis(10));
    fixture.run_for(2.5);
    fixture.apply_fault(MEMBER, Fault::SetBusy(true));
    // The run includes several ends of the member's time as the last choice.
    for second in 0..95 {
        send_importers(&mut fixture);
        fixture.run_for(1.0);
        let status = fixture.status();
        let lag = status.header_height - status.committed.height;
        assert!(second < 5 || lag <= 3, "{lag} blocks behind after {second} s");
    }
}

/// The source needs 16.5 s for a block, but over 30 s if it is asked for one piece at a time.
#[test]
fn member_that_announces_pieces_slowly_does_not_stop_commits() {
    let chain = "block_interval = '3s', growth_duration = '9s', \
                 body_size = { distribution = 'fixed', mean = '32MB' }";
    let mut fixture = create_fixture(chain, Duration::from_millis(500));
    fixture.run_for(2.9);
    assert_eq!(fixture.status().committed.height, 1);
    // Three blocks appear at once, of which the member claims no body.
    fixture.apply_fault(fixture.node_host, Fault::SetPaused(true));
    fixture.run_for(6.2);
    let branch = &fixture.tree.honest_branches()[0];
    let claim = Claim {
        height: 5,
        hash: Some(branch.get_hash(5)),
        work: Some(branch.get_total_work(5)),
        first_body_height: 1,
        last_body_height: Some(2),
    };
    fixture.apply_fault(MEMBER, Fault::SendClaim(claim));
    fixture.apply_fault(SOURCE, Fault::SetUplink(2e6));
    fixture.apply_fault(fixture.node_host, Fault::SetPaused(false));
    for count in 1..=60 {
        send_importers(&mut fixture);
        // A piece of a later block twice a second, and one of the next block every 4 s.
        let bodies = vec![(3, (1 << (count / 8)) - 1), (4, (1 << count) - 1)];
        fixture.apply_fault(MEMBER, Fault::SendMessage(Message::HavePieces(bodies)));
        fixture.run_for(0.5);
    }
    let status = fixture.status();
    assert!(status.committed.height >= 3, "no commit for 30 s: {status:?}");
}
