//! Seeded mutations of bodies with signed payments.

use std::collections::BTreeSet;

use chainsync_core::BlockHash;
use chainsync_core::codec_harness::mutate_bytes;
use chainsync_native::{
    BatchVerifier, Payment, SIGNATURE_OFFSET, TRANSACTION_LENGTH, Transfer, build_signed_message,
    split_payments,
};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sha2::{Digest, Sha512};

const GENESIS_HASH: BlockHash = BlockHash([1; 32]);

/// Returns the verdict of `ed25519-zebra`, and asserts that [`BatchVerifier`] has the same: with a
/// cold and a warm cache, of one slot and of many.
fn verify_signatures<'a>(
    genesis_hash: &BlockHash,
    payments: impl IntoIterator<Item = &'a Payment>,
) -> bool {
    let payments: Vec<_> = payments.into_iter().collect();
    let expected = chainsync_native::verify_signatures(genesis_hash, payments.iter().copied());
    for cache_bytes in [0, 100_000] {
        let verifier = BatchVerifier::new(*genesis_hash, cache_bytes);
        let verdicts = [(); 2].map(|()| verifier.verify_signatures(payments.iter().copied()));
        assert_eq!(verdicts, [expected; 2], "cache_bytes {cache_bytes}");
    }
    expected
}

fn generate_payment(rng: &mut SmallRng) -> Payment {
    sign_random_payment(&SigningKey::from(rng.random::<[u8; 32]>()), rng)
}

fn sign_random_payment(key: &SigningKey, rng: &mut SmallRng) -> Payment {
    let sender = VerificationKeyBytes::from(key).into();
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

/// Signs with `secret` for any `sender`, and adds `torsion` to the commitment.
fn sign_with_scalar(sender: [u8; 32], secret: Scalar, torsion: EdwardsPoint) -> Payment {
    let (mut payment, nonce) = ([0; TRANSACTION_LENGTH], Scalar::from(7_u8));
    payment[..32].copy_from_slice(&sender);
    let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
    let message = [&commitment[..], &sender, &build_signed_message(&GENESIS_HASH, &payment)];
    let response = nonce + Scalar::from_hash(Sha512::new_with_prefix(message.concat())) * secret;
    payment[SIGNATURE_OFFSET..].copy_from_slice([commitment, response.to_bytes()].as_flattened());
    payment
}

#[test]
fn torsion_in_the_key_or_the_commitment_is_valid() {
    let secret = Scalar::from(5_u8);
    let mut payments = Vec::new();
    for key_torsion in EIGHT_TORSION {
        let sender = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        payments.extend(EIGHT_TORSION.map(|torsion| sign_with_scalar(sender, secret, torsion)));
    }
    assert!(verify_signatures(&GENESIS_HASH, &payments));
}

/// A key that differs in one bit shares the sort prefix or the cache slot of the signer's.
#[test]
fn signer_cannot_sign_for_a_similar_key() {
    let (secret, identity) = (Scalar::from(5_u8), EdwardsPoint::default());
    let signer = EdwardsPoint::mul_base(&secret).compress().0;
    let valid_payment = sign_with_scalar(signer, secret, identity);
    let verifier = BatchVerifier::new(GENESIS_HASH, 0);
    for bit_index in 0..256 {
        let mut sender = signer;
        sender[bit_index / 8] ^= 1 << (bit_index % 8);
        let forged_payment = sign_with_scalar(sender, secret, identity);
        assert!(!verify_signatures(&GENESIS_HASH, [&valid_payment, &forged_payment]));
        assert!((0..3).all(|_| verifier.verify_signatures([&valid_payment])));
        assert!(!verifier.verify_signatures([&forged_payment]), "bit {bit_index}");
    }
}

fn get_response(payment: &mut Payment) -> &mut [u8; 32] {
    payment.last_chunk_mut().unwrap()
}

#[test]
fn errors_of_two_signatures_do_not_cancel() {
    let (mut rng, key) = (SmallRng::seed_from_u64(4), SigningKey::from([1; 32]));
    for second_key in [key, SigningKey::from([2; 32])] {
        let mut payments = [key, second_key].map(|key| sign_random_payment(&key, &mut rng));
        for (payment, error) in payments.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = get_response(payment);
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert!(!verify_signatures(&GENESIS_HASH, &payments));
    }
}

#[test]
fn response_plus_the_group_order_is_invalid() {
    let mut payment = generate_payment(&mut SmallRng::seed_from_u64(5));
    let response = get_response(&mut payment);
    let (expected, mut carry) = (Scalar::from_bytes_mod_order(*response), 1);
    for (byte, addend) in response.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert_eq!(Scalar::from_bytes_mod_order(*response), expected);
    assert!(!verify_signatures(&GENESIS_HASH, [&payment]));
}

#[test]
fn threads_that_share_a_cache_find_each_invalid_batch() {
    let verifier = &BatchVerifier::new(GENESIS_HASH, 2000);
    let verify_batches = move |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        for length in [0, 1, 2, 50, 200, 900] {
            let sign_payment = |_| {
                let key = SigningKey::from([rng.random_range(0..40); 32]);
                sign_random_payment(&key, &mut rng)
            };
            let mut payments: Vec<_> = (0..length).map(sign_payment).collect();
            assert!(verifier.verify_signatures(&payments));
            if length > 0 {
                payments[rng.random_range(0..length)][rng.random_range(0..TRANSACTION_LENGTH)] ^= 1;
                assert!(!verifier.verify_signatures(&payments));
            }
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|seed| drop(scope.spawn(move || verify_batches(seed))))
    });
}
