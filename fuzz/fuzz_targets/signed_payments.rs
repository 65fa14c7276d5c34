//! A body of signed payments.

#![no_main]

use chainsync_core::BlockHash;
use chainsync_fuzz::write_seeds;
use chainsync_native::{
    BatchVerifier, Payment, SIGNATURE_OFFSET, TRANSACTION_LENGTH, Transfer, build_signed_message,
    split_payments, verify_signatures,
};
use ed25519_dalek::{Signer, SigningKey};

const GENESIS_HASH: BlockHash = BlockHash([1; 32]);

fn sign_payment(nonce: u64) -> Payment {
    let (key, mut payment) = (SigningKey::from_bytes(&[2; 32]), [0; TRANSACTION_LENGTH]);
    Transfer { sender: key.verifying_key().to_bytes(), recipient: [3; 32], amount: 4, nonce }
        .encode(&mut payment);
    let signature = key.sign(&build_signed_message(&GENESIS_HASH, &payment));
    payment[SIGNATURE_OFFSET..].copy_from_slice(&signature.to_bytes());
    assert!(verify_signatures(&GENESIS_HASH, [&payment]));
    payment
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("signed_payments", [[0, 1].map(sign_payment).concat()]),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    let payments = split_payments(input);
    for payment in payments {
        let mut encoded = *payment;
        Transfer::decode(payment).encode(&mut encoded);
        assert_eq!(encoded, *payment);
    }
    let is_each_valid = payments.iter().all(|it| verify_signatures(&GENESIS_HASH, [it]));
    assert_eq!(verify_signatures(&GENESIS_HASH, payments), is_each_valid);
    assert_eq!(BatchVerifier::new(GENESIS_HASH, 1000).verify_signatures(payments), is_each_valid);
}
