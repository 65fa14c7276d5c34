//! The handshake with and without a fleet key, and what the path between two nodes can do.

use chainsync_core::codec_harness::{Endpoint, Received, mutate_bytes};
use chainsync_core::wire::{
    Claim, Decoded, Features, Hello, Message, PayloadKind, Protocol, WireError,
};
use chainsync_core::{FleetKeys, RequestId};
use chainsync_native::{ChainSpec, NativeChain};
use chainsync_wire::NativeProtocol;
use rand::SeedableRng;
use rand::rngs::StdRng;

fn create_protocol() -> NativeProtocol {
    NativeProtocol::new(&NativeChain::new(ChainSpec::default()).unwrap())
}

fn create_keys(secrets: &[u8]) -> FleetKeys {
    FleetKeys::from_secrets(&secrets.iter().map(|byte| [*byte; 32]).collect::<Vec<_>>()).unwrap()
}

fn create_endpoint(secrets: &[u8], is_outbound: bool) -> Endpoint {
    create_endpoint_without(secrets, is_outbound, Features::empty())
}

fn create_endpoint_without(secrets: &[u8], is_outbound: bool, features: Features) -> Endpoint {
    let (nonce, fleet_keys) = (is_outbound.into(), create_keys(secrets));
    let hello = Hello { nonce, is_outbound, unix_seconds: 0, claim: Claim::default(), fleet_keys };
    Endpoint::new(&create_protocol().without_features(features), hello)
}

fn is_member(endpoint: &Endpoint) -> bool {
    endpoint.codec.restrict_capabilities(create_protocol().capabilities()).is_member()
}

/// Passes each end's output through `forward` to the other until both are silent, and returns what
/// each end has decoded.
fn exchange_frames(
    ends: &mut [Endpoint; 2],
    mut forward: impl FnMut(usize, Vec<u8>) -> Vec<u8>,
) -> Result<[Vec<Received>; 2], WireError> {
    let mut received = [vec![], vec![]];
    while let Some(sender) = ends.iter().position(|end| !end.output.is_empty()) {
        let bytes = forward(sender, ends[sender].take_output());
        received[1 - sender].extend(ends[1 - sender].receive_bytes(&bytes)?);
    }
    Ok(received)
}

/// Returns the dialer and the listener after their handshake.
fn connect_ends(dialer_secrets: &[u8], listener_secrets: &[u8]) -> [Endpoint; 2] {
    let mut ends =
        [create_endpoint(dialer_secrets, true), create_endpoint(listener_secrets, false)];
    let expected =
        [0, 1].map(|nonce| vec![(Decoded::Ready { nonce, claim: Claim::default() }, vec![])]);
    assert_eq!(exchange_frames(&mut ends, |_, bytes| bytes).unwrap(), expected);
    ends
}

#[test]
fn ends_are_members_exactly_if_they_share_a_key() {
    let key_sets: [&[u8]; 6] = [&[], &[1], &[1, 2], &[2, 1], &[2], &[3, 4]];
    for (dialer, listener) in key_sets.iter().flat_map(|it| key_sets.map(|other| (*it, other))) {
        let mut ends = connect_ends(dialer, listener);
        let expected = dialer.iter().any(|secret| listener.contains(secret));
        assert_eq!(ends.each_ref().map(is_member), [expected; 2], "{dialer:?} to {listener:?}");
        let (id, kind) = (RequestId(7), PayloadKind::Bodies);
        for end in &mut ends {
            end.codec.encode_ping(&mut end.output);
            end.send_message(&Message::GetAddresses);
            end.send_payload(id, kind, b"body");
            end.send_message(&Message::Have(vec![1..=2; 1024]));
        }
        let expected = vec![
            (Decoded::Payload { id: Some(id), kind, length: 4 }, b"body".to_vec()),
            (Decoded::Message(Message::Have(vec![1..=2; 1024])), vec![]),
        ];
        assert_eq!(
            exchange_frames(&mut ends, |_, bytes| bytes).unwrap(),
            [expected.clone(), expected]
        );
    }
}

#[test]
fn forwarder_cannot_insert_repeat_drop_or_move_a_frame() {
    let encode_busy = |end: &mut Endpoint| {
        end.send_message(&Message::Busy(RequestId(1)));
        end.take_output()
    };
    for case in ["plain", "repeated", "dropped", "reflected", "from another connection"] {
        let [mut sender, mut receiver] = connect_ends(&[1], &[1]);
        let bytes = match case {
            "plain" => encode_busy(&mut connect_ends(&[], &[])[0]),
            "repeated" => encode_busy(&mut sender).repeat(2),
            "dropped" => [(); 2].map(|()| encode_busy(&mut sender))[1].clone(),
            "reflected" => [(); 2].map(|()| encode_busy(&mut receiver))[1].clone(),
            _ => encode_busy(&mut connect_ends(&[1], &[1])[0]),
        };
        assert!(matches!(receiver.receive_bytes(&bytes), Err(WireError::Corrupt(_))), "{case}");
    }
}

#[test]
fn replayed_handshake_makes_no_member() {
    let (mut ends, mut recorded) =
        ([true, false].map(|it| create_endpoint(&[1], it)), [vec![], vec![]]);
    let record = |sender: usize, bytes: Vec<u8>| {
        recorded[sender].extend_from_slice(&bytes);
        bytes
    };
    exchange_frames(&mut ends, record).unwrap();
    assert!(ends.iter().all(is_member));
    for (is_outbound, bytes) in [false, true].into_iter().zip(recorded) {
        let mut end = create_endpoint(&[1], is_outbound);
        assert!(end.receive_bytes(&bytes).is_err() && !is_member(&end));
    }
}

#[test]
fn member_decodes_only_what_the_other_member_sent() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut member_count = 0;
    for iteration in 0..4000 {
        let mut ends = [true, false].map(|it| create_endpoint(&[1, 2], it));
        let (mut received, mut transfer_count) = ([vec![], vec![]], 0);
        let mut forward = |_, bytes: Vec<u8>| {
            transfer_count += 1;
            if transfer_count == iteration % 5 + 1 { mutate_bytes(&bytes, &mut rng) } else { bytes }
        };
        let message = Message::Have(vec![5..=9]);
        while let Ok(decoded) = exchange_frames(&mut ends, &mut forward) {
            let is_ready = |index: usize| received[index].is_empty() && !decoded[index].is_empty();
            let ready: Vec<usize> = (0..2).filter(|index| is_ready(*index)).collect();
            ready.iter().for_each(|index| ends[*index].send_message(&message));
            received.iter_mut().zip(decoded).for_each(|(all, new)| all.extend(new));
            if ready.is_empty() {
                break;
            }
        }
        for index in (0..2).filter(|index| is_member(&ends[*index])) {
            let ready = Decoded::Ready { nonce: index as u64, claim: Claim::default() };
            let expected = [(ready, vec![]), (Decoded::Message(message.clone()), vec![])];
            assert!(expected.starts_with(&received[index]), "iteration {iteration}");
            member_count += 1;
        }
    }
    assert!((1000..7000).contains(&member_count), "{member_count} ends became members");
}

#[test]
fn connection_is_renewed_when_its_key_is_removed_or_a_new_key_may_match() {
    let needs_handshake = |dialer: &[u8], listener: &[u8], new_secrets: &[u8]| {
        connect_ends(dialer, listener)[0].codec.needs_new_handshake(create_keys(new_secrets))
    };
    assert!(!needs_handshake(&[1], &[1], &[1, 2]));
    assert!(needs_handshake(&[1], &[1], &[2]));
    assert!(needs_handshake(&[1], &[1], &[]));
    assert!(!needs_handshake(&[1, 2], &[1, 2], &[2]), "the newer key is preferred");
    assert!(needs_handshake(&[], &[1], &[1]));
    assert!(needs_handshake(&[], &[], &[1]));
    assert!(!needs_handshake(&[1], &[], &[1, 2]));
    assert!(!needs_handshake(&[2], &[1], &[2]));
}

#[test]
fn end_without_checksums_connects_with_any_keys() {
    let key_sets: [&[u8]; 3] = [&[], &[1], &[2, 1]];
    for (dialer, listener) in key_sets.iter().flat_map(|it| key_sets.map(|other| (*it, other))) {
        for missing in
            [[Features::CHECKSUMS, Features::empty()], [Features::empty(), Features::CHECKSUMS]]
        {
            let mut ends = [
                create_endpoint_without(dialer, true, missing[0]),
                create_endpoint_without(listener, false, missing[1]),
            ];
            exchange_frames(&mut ends, |_, bytes| bytes).unwrap();
            ends.iter_mut().for_each(|end| end.send_message(&Message::Busy(RequestId(1))));
            let received = exchange_frames(&mut ends, |_, bytes| bytes).unwrap();
            for (end, received) in ends.iter().zip(received) {
                assert_eq!(received, [(Decoded::Message(Message::Busy(RequestId(1))), vec![])]);
                assert!(
                    !end.codec
                        .restrict_capabilities(create_protocol().capabilities())
                        .has_checksums
                );
                assert_eq!(is_member(end), !dialer.is_empty() && !listener.is_empty());
            }
        }
    }
}

/// Runs a handshake, and then a message and a payload in each direction, with the bit at `bit_index`
/// of all that traffic flipped. Returns whether that is detected as corruption or has no effect, or `None`
/// if there is no such bit.
fn detect_flipped_bit(secrets: [&[u8]; 2], bit_index: usize) -> Option<bool> {
    let mut ends = [create_endpoint(secrets[0], true), create_endpoint(secrets[1], false)];
    let mut offset = 0;
    let mut forward = |_, mut bytes: Vec<u8>| {
        if let Some(byte) = bytes.get_mut((bit_index / 8).wrapping_sub(offset)) {
            *byte ^= 1 << (bit_index % 8);
        }
        offset += bytes.len();
        bytes
    };
    // A handshake that fails or times out bans nobody, whatever its error.
    match exchange_frames(&mut ends, &mut forward) {
        Ok(received) if received.iter().all(|it| !it.is_empty()) => {}
        _ => return Some(true),
    }
    for end in &mut ends {
        end.send_message(&Message::Have(vec![1..=2; 3]));
        end.send_payload(RequestId(7), PayloadKind::Bodies, b"body");
    }
    let result = exchange_frames(&mut ends, &mut forward);
    let is_intact = result.as_ref().is_ok_and(|received| {
        ends.iter().zip(received).all(|(end, received)| {
            end.codec.get_payload_checksum().unwrap().matches_payload(&received[1].1)
        })
    });
    assert!(bit_index / 8 < offset || is_intact, "intact traffic fails its checksums");
    let is_detected = match result {
        Ok(received) => ends.iter().zip(received).all(|(end, received)| {
            let (id, kind) = (Some(RequestId(7)), PayloadKind::Bodies);
            let checksum = end.codec.get_payload_checksum().unwrap();
            is_member(end) == (secrets == [[1], [1]])
                && received[0].0 == Decoded::Message(Message::Have(vec![1..=2; 3]))
                && received[1].0 == Decoded::Payload { id, kind, length: 4 }
                && (received[1].1 == b"body" || !checksum.matches_payload(&received[1].1))
        }),
        Err(error) => matches!(error, WireError::Corrupt(_)),
    };
    (bit_index / 8 < offset).then_some(is_detected)
}

#[test]
fn no_flipped_bit_is_a_violation_or_alters_what_is_accepted() {
    let cases: [[&[u8]; 2]; 5] = [[&[], &[]], [&[1], &[]], [&[], &[1]], [&[1], &[2]], [&[1], &[1]]];
    for secrets in cases {
        let results: Vec<_> = (0..).map_while(|index| detect_flipped_bit(secrets, index)).collect();
        assert!(results.len() > 4000, "{secrets:?}: {} bits", results.len());
        assert_eq!(results.iter().position(|is_detected| !is_detected), None, "{secrets:?}");
    }
}
