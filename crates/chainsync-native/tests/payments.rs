//! Seeded mutations of bodies with signed payments.

use std::collections::BTreeSet;

use chainsync_core::BlockHash;
use chainsync_core::codec_harness::mutate_bytes;
use chainsync_native::{
    Payment, SIGNATURE_OFFSET, TRANSACTION_LENGTH, Transfer, build_signed_message, split_payments,
    verify_signatures,
};
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const GENESIS_HASH: BlockHash = BlockHash([1; 32]);

fn generate_payment(rng: &mut SmallRng) -> Payment {
    let key = SigningKey::from(rng.random::<[u8; 32]>());
    let sender = VerificationKeyBytes::from(&key).into();
    let transfer =
        Transfer { sender, recipient: rng.random(), amount: rng.random(), nonce: rng.random() };
    let mut payment = rng.random();
    transfer.encode(&mut payment);
    assert_eq!(Transfer::decode(&payment), transfer);
    let signature = key.sign(&build_signed_message(&GENESIS_HASH, &payment));
    payment[SIGNATURE_OFFSET..].copy_from_slice(&signature.to_bytes());
    payment
}

#[test]
fn mutated_body_is_valid_only_if_each_whole_payment_is_unchanged() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..500 {
        let payments = [(); 3].map(|()| generate_payment(&mut rng));
        let body = [payments.as_flattened(), &[0; 100]].concat();
        assert!(verify_signatures(&GENESIS_HASH, split_payments(&body)));
        let body = mutate_bytes(&body, &mut rng);
        let actual = split_payments(&body);
        assert_eq!(actual.len(), body.len() / TRANSACTION_LENGTH);
        let is_unchanged = actual.iter().all(|payment| payments.contains(payment));
        assert_eq!(verify_signatures(&GENESIS_HASH, actual), is_unchanged);
    }
}

#[test]
fn signature_covers_each_byte_of_a_payment_and_the_genesis_hash() {
    let mut rng = SmallRng::seed_from_u64(2);
    let payment = generate_payment(&mut rng);
    assert!(!verify_signatures(&BlockHash([2; 32]), [&payment]));
    for index in 0..TRANSACTION_LENGTH {
        let mut mutated = payment;
        mutated[index] ^= rng.random_range(1..=255);
        assert!(!verify_signatures(&GENESIS_HASH, [&payment, &mutated]), "index {index}");
    }
}

/// Returns the encodings of points of small order, among them all that are not canonical.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    // The values p and p + 1 of y.
    let large_values = [0xed, 0xee].map(|low_byte| {
        let mut encoding = [0xff; 32];
        (encoding[0], encoding[31]) = (low_byte, 0x7f);
        encoding
    });
    let encodings = EIGHT_TORSION.iter().map(|point| point.compress().0).chain(large_values);
    let add_signs = |encoding: [u8; 32]| {
        [0, 0x80].map(|sign| {
            let mut signed = encoding;
            signed[31] = signed[31] & 0x7f | sign;
            signed
        })
    };
    encodings.flat_map(add_signs).collect::<BTreeSet<_>>().into_iter().collect()
}

/// The batch lengths select each of the library's algorithms, in the backend of this CPU.
#[test]
fn cases_of_zip_215_have_one_verdict_alone_and_in_any_batch() {
    let (mut rng, encodings) = (SmallRng::seed_from_u64(3), list_small_order_encodings());
    let mut cases = Vec::new();
    for sender in &encodings {
        for commitment in &encodings {
            let mut payment = [0; TRANSACTION_LENGTH];
            payment[..32].copy_from_slice(sender);
            payment[SIGNATURE_OFFSET..][..32].copy_from_slice(commitment);
            assert!(verify_signatures(&GENESIS_HASH, [&payment]));
            cases.push(payment);
        }
    }
    assert_eq!(cases.len(), 196);
    let mut invalid_case = cases[0];
    invalid_case[SIGNATURE_OFFSET + 32] = 1;
    assert!(!verify_signatures(&GENESIS_HASH, [&invalid_case]));
    let others: Vec<_> = (0..400).map(|_| generate_payment(&mut rng)).collect();
    for (case_count, other_count) in [(20, 20), (196, 0), (196, 200), (196, 400)] {
        let batch = || cases[..case_count].iter().chain(&others[..other_count]);
        assert!(verify_signatures(&GENESIS_HASH, batch()));
        assert!(!verify_signatures(&GENESIS_HASH, batch().chain([&invalid_case])));
    }
}
