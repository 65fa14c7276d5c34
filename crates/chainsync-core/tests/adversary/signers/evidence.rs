//! Evidence against a node's chain outlives a restart, a reload and a rewind.

use super::*;

fn list_public_keys<const N: usize>(keys: [u8; N]) -> [chainsync_core::PublicKey; N] {
    keys.map(|key| SigningKey::from_secret(&[key; 32]).public_key())
}

fn send_signatures(harness: &mut Harness, server_index: usize, branch: &Branch, heights: [u64; 2]) {
    let signatures = (0..).zip(heights).map(|(key, height)| sign_block(key, branch, height));
    harness.send_message(server_index, Message::Signatures(signatures.collect()));
}

fn has_conflict(harness: &Harness) -> bool {
    matches!(harness.get_status().stall_reason, Some(StallReason::SignerConflict { .. }))
}

#[test]
fn conflict_outlives_a_restart_until_a_key_of_its_quorum_is_removed() {
    let committed = Branch::new(100);
    let signed = committed.create_fork(40, 120, 1, 1);
    for settings in [create_signer_settings(), Settings::default()] {
        let mut config = settings.config.clone();
        let mut harness = start_with_settings(&[&committed, &signed], settings);
        send_signatures(&mut harness, 0, &committed, [90, 90]);
        harness.run_to_height(90, 20.0);
        send_signatures(&mut harness, 1, &signed, [105, 110]);
        harness.run_for(5.0);
        let expected = harness.get_status().stall_reason;
        assert!(has_conflict(&harness), "{expected:?}");
        for (keys, is_kept) in [([0, 1, 2], true), ([0, 1, 3], true), ([0, 3, 4], false)] {
            config.anchor.signers = list_public_keys(keys).into();
            harness.restart_node(config.clone(), harness.get_status().main_tip.height + 1);
            harness.run_for(2.0);
            assert_eq!(harness.get_status().stall_reason, expected.clone().filter(|_| is_kept));
        }
    }
}
