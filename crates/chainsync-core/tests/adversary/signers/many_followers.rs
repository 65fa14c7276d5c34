//! Honest followers without the fleet key are no flood.

use chainsync_core::{PeerId, WasteKind};

use super::*;

#[test]
fn signer_serves_ninety_followers_that_relay_statements_and_request_each_tip() {
    let mut honest = Branch::new(100);
    let mut settings = create_signer_settings();
    settings.config.is_serving = true;
    let create_server = |index| Server { is_inbound: index > 0, ..Server::new(&honest, 1e8) };
    let mut harness = start_with_servers(&honest, (0..=90).map(create_server).collect(), settings);
    run_with_clock(&mut harness, 5, Some(&honest));
    for height in 101..=160 {
        honest = honest.create_fork(height - 1, height, 1, 0);
        (harness.servers[0], harness.honest) = (Server::new(&honest, 1e8), honest.clone());
        harness.send_message(0, Message::Claim(honest.create_claim()));
        run_with_clock(&mut harness, 1, Some(&honest));
        let heartbeats =
            [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [height - 10, height]));
        for index in 1..=90 {
            heartbeats.iter().for_each(|message| harness.send_message(index, message.clone()));
        }
        // Two heartbeats, a claim and the locators of two requests.
        for peer in (0..=91).map(PeerId) {
            let event = Event::Waste { peer, kind: WasteKind::Unrequested, bytes: 2400 };
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
    }
    let status = harness.get_status();
    assert_eq!((status.counters.floods, status.peer_count), (0, 91));
}
