//! The full node of a signer.

use chainsync::FullNodeState;
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, Host, create_daemon, create_network};
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::draw_address;

#[test]
#[ignore = "needs litecoind"]
fn deceived_signer_leaves_its_full_node_on_the_signed_chain() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(150, Reward::Valid);
    let (honest, fork) = (base.extend(55, Reward::Valid), base.extend(50, Reward::OtherValid));
    let (source, address) = (MockPeer::start(&honest), draw_address());
    let mut host = Host::for_chain(&base, &[&MockPeer::start(&fork)]);
    let mut others = [(); 2].map(|()| create_daemon(&base, &[source.address]));
    let [first, second] = &mut others;
    let mut signers = [first, second, &mut host.sidecar];
    let keys = signers.each_mut().map(|signer| signer.create_signing_key());
    for signer in signers {
        signer.config.sources = std::mem::take(&mut signer.config.peers);
        signer.config.anchor.as_mut().unwrap().signers = keys.to_vec();
    }
    host.start();
    host.wait_for_chain(&fork);
    host.full_node.call_rpc::<Value>("addnode", json!([source.address, "onetry"]));
    host.wait_for_full_node_tip(&honest);
    host.full_node.call_rpc::<Value>("disconnectnode", json!([source.address]));

    others[0].config.native_listen_address = Some(address);
    others[0].restart();
    for signer in [&mut others[1], &mut host.sidecar] {
        signer.config.peers.push(format!("native://{address}"));
        signer.restart();
        signer.wait_for_status("199 is signed", |status| status.signers.signed_height == Some(199));
    }
    let detail = host.wait_for_state(FullNodeState::Forked, "").detail.unwrap();
    assert!(!detail.contains("rolling it back"), "{detail}");
    assert_eq!(host.full_node.fetch_height(), honest.tip_height());

    let is_conflict = |code: &Option<String>| code.as_deref() == Some("signer_conflict");
    host.full_node.process = None;
    host.wait_for_state(FullNodeState::Down, "");
    host.sidecar.wait_for_status("the conflict is reported", |it| is_conflict(&it.stall_code));
}

#[test]
#[ignore = "needs litecoind"]
fn signer_honors_the_mark_of_its_operator() {
    let (chain, _source, mut host) = create_network(200);
    host.convert_to_signer();
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("invalidateblock", json!([chain.get_hash(200).to_string()]));
    host.sidecar.wait_for_status("the block is invalid", |status| {
        assert_eq!(host.full_node.fetch_height(), 199);
        !status.invalid_blocks.is_empty()
    });
}

#[test]
#[ignore = "needs litecoind"]
fn signer_reports_a_block_that_only_its_full_node_has() {
    let (chain, source, mut host) = create_network(200);
    host.convert_to_signer();
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("generatetodescriptor", json!([1, "raw(52)"]));
    host.wait_for_state(FullNodeState::Forked, "no source has them");
    assert!(!host.sidecar.is_ready());
    source.set_chain(&chain.extend(2, Reward::Valid));
    host.wait_for_state(FullNodeState::Synced, "");
}
