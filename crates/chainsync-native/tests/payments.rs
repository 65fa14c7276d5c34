//! Seeded mutations of bodies with signed payments.

use chainsync_core::BlockHash;
use chainsync_core::codec_harness::mutate_bytes;
use chainsync_native::{
    Payment, SIGNATURE_OFFSET, TRANSACTION_LENGTH, Transfer, build_signed_message, split_payments,
    verify_signatures,
};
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
