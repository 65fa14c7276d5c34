//! The parser of relayed transactions, against that of the `bitcoin` crate.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction};
use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::Chain;
use chainsync_core::codec_harness::mutate_bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The lengths lie on both sides of the first longer size prefix.
fn draw_bytes(rng: &mut StdRng) -> Vec<u8> {
    let length = [0, 1, 22, 72, 252, 253][rng.random_range(0..6)];
    rng.random_iter().take(length).collect()
}

fn draw_transaction(rng: &mut StdRng) -> Transaction {
    let (input_count, output_count) = (rng.random_range(1..4), rng.random_range(0..4));
    let max_item_count = rng.random_range(0..3);
    let draw_input = |rng: &mut StdRng| {
        let items: Vec<_> =
            (0..rng.random_range(0..=max_item_count)).map(|_| draw_bytes(rng)).collect();
        TxIn {
            previous_output: OutPoint::new(Txid::from_byte_array(rng.random()), rng.random()),
            script_sig: draw_bytes(rng).into(),
            sequence: bitcoin::Sequence(rng.random()),
            witness: Witness::from_slice(&items),
        }
    };
    let draw_output = |rng: &mut StdRng| TxOut {
        value: Amount::from_sat(rng.random()),
        script_pubkey: draw_bytes(rng).into(),
    };
    Transaction {
        version: transaction::Version(rng.random()),
        lock_time: absolute::LockTime::from_consensus(rng.random()),
        input: (0..input_count).map(|_| draw_input(rng)).collect(),
        output: (0..output_count).map(|_| draw_output(rng)).collect(),
    }
}

#[test]
fn random_and_mutated_transactions_have_the_reference_id_or_none() {
    let (chain, mut rng) = (BitcoinChain::new(&Preset::BITCOIN), StdRng::seed_from_u64(1));
    let mut rejected_count = 0;
    for _ in 0..30_000 {
        let original = serialize(&draw_transaction(&mut rng));
        for bytes in [mutate_bytes(&original, &mut rng), original] {
            // Unlike Bitcoin Core, the reference accepts a witness flag with no input.
            let reference =
                deserialize::<Transaction>(&bytes).ok().filter(|it| !it.input.is_empty());
            let expected = reference.map(|transaction| transaction.compute_txid().to_byte_array());
            assert_eq!(chain.compute_transaction_id(&bytes), expected, "{}", hex::encode(&bytes));
            rejected_count += usize::from(expected.is_none());
        }
    }
    assert!((5000..25_000).contains(&rejected_count), "{rejected_count}");
}
