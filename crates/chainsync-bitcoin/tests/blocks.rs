//! Block verification and execution. The `bitcoin` crate builds the blocks and their roots.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness};
use chainsync_bitcoin::{
    BitcoinChain, ExecutionError, HEADER_LENGTH, MAX_GENERATED_LENGTH, MIN_GENERATED_LENGTH,
    Preset, build_regtest_header, compute_merkle_root, make_block_invalid, make_block_valid,
};
use chainsync_core::Chain;
use chainsync_core::codec_harness::mutate_bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SEGWIT_HEIGHT: u64 = 481_824;

fn build_output(value: u64, script: Vec<u8>) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: ScriptBuf::from_bytes(script) }
}

/// Builds a block without witnesses or commitment. Its merkle root is not yet set.
fn build_block(transaction_count: u32) -> Block {
    let build_transaction = |index| {
        let previous_output =
            if index == 0 { OutPoint::null() } else { OutPoint::new(Txid::all_zeros(), index) };
        Transaction {
            version: bitcoin::transaction::Version::TWO,
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: vec![TxIn { previous_output, ..Default::default() }],
            output: vec![build_output(1, vec![0x51; 4])],
        }
    };
    let header = deserialize(&[0; HEADER_LENGTH]).unwrap();
    Block { header, txdata: (0..transaction_count).map(build_transaction).collect() }
}

fn set_merkle_root(mut block: Block) -> Block {
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

fn add_commitment(mut block: Block) -> Block {
    let commitment = Block::compute_witness_commitment(&block.witness_root().unwrap(), &[7; 32]);
    let script = [&[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed][..], commitment.as_ref()].concat();
    block.txdata[0].output.push(build_output(0, script));
    block.txdata[0].input[0].witness = Witness::from_slice(&[[7; 32]]);
    set_merkle_root(block)
}

/// Builds a valid block whose second transaction has the witness `items`.
fn build_witness_block(transaction_count: u32, items: &[Vec<u8>]) -> Block {
    let mut block = build_block(transaction_count);
    block.txdata[1].input[0].witness = Witness::from_slice(items);
    add_commitment(block)
}

fn verify_bytes(height: u64, block: &[u8]) -> Result<(), String> {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    chain.verify_body(height, &block[..HEADER_LENGTH], block).map_err(|error| error.0)
}

#[track_caller]
fn assert_rejected(block: &[u8], expected: &str) {
    let error = verify_bytes(SEGWIT_HEIGHT, block).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn trees_of_every_shape_verify() {
    for count in 1..=130 {
        assert_eq!(
            verify_bytes(SEGWIT_HEIGHT, &serialize(&set_merkle_root(build_block(count)))),
            Ok(())
        );
        let block = build_witness_block(count + 1, &[vec![1; 70]]);
        assert_eq!(verify_bytes(SEGWIT_HEIGHT, &serialize(&block)), Ok(()));
    }
}

/// CVE-2012-2459.
#[test]
fn duplicated_tail_keeps_the_root_and_is_rejected() {
    for (count, tail_length) in [(3, 1), (5, 1), (6, 2), (11, 1), (12, 4), (24, 8)] {
        let mut block = set_merkle_root(build_block(count));
        block.txdata.extend_from_within(count as usize - tail_length..);
        assert!(block.check_merkle_root());
        assert_rejected(&serialize(&block), "duplicate transactions");
    }
}

/// CVE-2017-12842: inner nodes that parse as transactions give a block without a coinbase.
#[test]
fn transaction_of_64_bytes_is_rejected_only_without_a_coinbase() {
    let mut block = set_merkle_root(build_block(3));
    assert_eq!(block.txdata[1].base_size(), 64);
    assert_eq!(verify_bytes(1, &serialize(&block)), Ok(()));
    block.txdata.remove(0);
    assert_rejected(&serialize(&set_merkle_root(block)), "not a coinbase");
    assert_rejected(&[0; HEADER_LENGTH + 1], "not a coinbase");
}

#[test]
fn witness_edits_keep_the_root_and_are_rejected() {
    let valid = build_witness_block(3, &[vec![1; 70]]);
    let edits: [(usize, &[&[u8]], &str); 7] = [
        (1, &[], "witness commitment"),
        (1, &[&[2; 70]], "witness commitment"),
        (2, &[&[1]], "witness commitment"),
        (0, &[&[8; 32]], "witness commitment"),
        (0, &[], "coinbase witness"),
        (0, &[&[7; 33]], "coinbase witness"),
        (0, &[&[7; 32], &[]], "coinbase witness"),
    ];
    for (index, items, expected) in edits {
        let mut block = valid.clone();
        block.txdata[index].input[0].witness = Witness::from_slice(items);
        assert_rejected(&serialize(&block), expected);
    }
    let mut block = set_merkle_root(build_block(3));
    block.txdata[2].input[0].witness.push([1]);
    assert_rejected(&serialize(&block), "transaction 2 has a witness");
}

#[test]
fn commitment_counts_only_from_activation_and_only_the_last() {
    let mut block = build_witness_block(3, &[vec![1]]);
    assert!(verify_bytes(SEGWIT_HEIGHT - 1, &serialize(&block)).is_err());
    block.txdata.iter_mut().for_each(|transaction| transaction.input[0].witness.clear());
    assert_eq!(verify_bytes(SEGWIT_HEIGHT - 1, &serialize(&block)), Ok(()));
    assert_rejected(&serialize(&block), "coinbase witness");

    let mut block = add_commitment(block);
    assert_eq!(verify_bytes(SEGWIT_HEIGHT, &serialize(&block)), Ok(()));
    block.txdata[0].output.reverse();
    assert_rejected(&serialize(&set_merkle_root(block)), "witness commitment");
}

#[test]
fn other_encodings_of_the_same_block_are_rejected() {
    let block = serialize(&set_merkle_root(build_block(1)));
    let lock_time_offset = block.len() - 4;
    assert_rejected(&[&block[..], &[0]].concat(), "1 bytes follow");
    assert_rejected(&[&block[..80], &[0xfd, 1, 0], &block[81..]].concat(), "not minimally encoded");
    assert_rejected(&[&block[..80], &[0xff; 9], &block[81..]].concat(), "ends inside a field");
    let add_flag = |flag| {
        [&block[..85], &[0, flag], &block[85..lock_time_offset], &[0], &block[lock_time_offset..]]
            .concat()
    };
    assert_rejected(&add_flag(1), "witness flag but no witness");
    assert_rejected(&add_flag(8), "flag is 0x08");
}

/// The first two shapes halted btcd, at mainnet heights 757,922 and 761,249.
#[test]
fn legal_extremes_verify_up_to_the_exact_weight() {
    let slack = 4_000_000 - build_witness_block(2, &[vec![0; 100_000]]).weight().to_wu() as usize;
    for items in [vec![vec![1; 33_970]], vec![vec![]; 500_003], vec![vec![1; 100_000 + slack]]] {
        assert_eq!(
            verify_bytes(SEGWIT_HEIGHT, &serialize(&build_witness_block(2, &items))),
            Ok(())
        );
    }
    assert_eq!(verify_bytes(1, &serialize(&set_merkle_root(build_block(15_623)))), Ok(()));
    assert_rejected(
        &serialize(&build_witness_block(2, &[vec![1; 100_001 + slack]])),
        "weight is 4000001",
    );
    assert_rejected(&serialize(&set_merkle_root(build_block(15_624))), "weight");
}

#[test]
fn no_mutation_verifies_or_panics() {
    let (chain, mut rng) = (BitcoinChain::new(&Preset::BITCOIN), StdRng::seed_from_u64(1));
    let block = serialize(&build_witness_block(5, &[vec![1; 3], vec![]]));
    let digest = chain.digest_body(&block).unwrap();
    for iteration in 0..100_000 {
        let bytes = mutate_bytes(&block, &mut rng);
        let result = chain.verify_body(SEGWIT_HEIGHT, &block[..HEADER_LENGTH], &bytes);
        assert_eq!(result.is_ok(), bytes == block, "iteration {iteration}");
        let has_same_transactions = bytes[HEADER_LENGTH..] == block[HEADER_LENGTH..];
        assert_eq!(
            chain.digest_body(&bytes) == Ok(digest),
            has_same_transactions,
            "iteration {iteration}"
        );
    }
    for length in 0..block.len() {
        assert!(
            chain.verify_body(SEGWIT_HEIGHT, &block[..HEADER_LENGTH], &block[..length]).is_err()
        );
    }
}

#[test]
fn execution_depends_on_order_and_bounds_the_outputs() {
    let digest_block =
        |preset, block: &Block| BitcoinChain::new(preset).digest_body(&serialize(block));
    let mut block = build_block(3);
    let digest = digest_block(&Preset::BITCOIN, &block);
    block.txdata.swap(1, 2);
    assert_ne!(digest_block(&Preset::BITCOIN, &block), digest);

    let max_money = Amount::MAX_MONEY.to_sat();
    block.txdata[2].output = vec![build_output(max_money, vec![])];
    assert!(digest_block(&Preset::BITCOIN, &block).is_ok());
    block.txdata[2].output.push(build_output(1, vec![]));
    let error = ExecutionError::OutputValue { index: 2, value: max_money + 1, max_money };
    assert_eq!(digest_block(&Preset::BITCOIN, &block), Err(error));
    assert!(digest_block(&Preset::LITECOIN_REGTEST, &block).is_ok());
    block.txdata[2].output.push(build_output(u64::MAX, vec![]));
    assert!(digest_block(&Preset::LITECOIN_REGTEST, &block).is_err());
}

#[test]
fn generated_blocks_have_any_exact_length() {
    let (chain, mut rng) = (BitcoinChain::new(&Preset::BITCOIN_REGTEST), StdRng::seed_from_u64(2));
    for length in (MIN_GENERATED_LENGTH..500).chain(65_680..65_710).chain([MAX_GENERATED_LENGTH]) {
        let (mut block, height) = (vec![0; length], rng.random_range(17..3_000_000));
        rng.fill(&mut block[..]);
        for is_valid in [true, false] {
            if is_valid {
                make_block_valid(&mut block, height)
            } else {
                make_block_invalid(&mut block, height)
            }
            let root = compute_merkle_root(&block).unwrap();
            let mut header = build_regtest_header(&chain.genesis_hash(), &root, 1_700_000_000);
            chain.mine_header(&mut header);
            block[..HEADER_LENGTH].copy_from_slice(&header);
            assert_eq!(chain.verify_body(height, &header, &block), Ok(()), "length {length}");
            assert_eq!(chain.digest_body(&block).is_ok(), is_valid);
            let decoded: Block = deserialize(&block).unwrap();
            assert_eq!(decoded.bip34_block_height(), Ok(height));
            assert!(decoded.header.validate_pow(decoded.header.target()).is_ok());
        }
    }
}

#[test]
fn signed_payment_to_a_version_8_witness_program_is_no_extension_block() {
    let chain = BitcoinChain::new(&Preset::LITECOIN_REGTEST);
    let inputs = [
        TxIn::default(),
        TxIn { witness: Witness::from_slice(&[[7; 72]]), ..TxIn::default() },
        TxIn { script_sig: ScriptBuf::from_bytes(vec![0x51]), ..TxIn::default() },
    ];
    let results = inputs.map(|input| {
        let mut block = build_block(2);
        let previous_output = OutPoint::new(Txid::all_zeros(), 0);
        block.txdata[1].input = vec![TxIn { previous_output, ..input }];
        block.txdata[1].output[0] = build_output(1, [&[0x58, 0x20][..], &[7; 32]].concat());
        chain.find_unsupported_feature(&serialize(&block)).is_some()
    });
    assert_eq!(results, [true, false, false]);
}

/// Whether a block counts as MWEB whose last transaction spends the outputs with `old_indices` of an
/// earlier block, and then `spent_count` of the block's `peg_in_count` version 9 outputs.
fn is_extension_block(
    preset: &'static Preset,
    old_indices: &[u32],
    peg_in_count: usize,
    spent_count: u32,
) -> bool {
    let (chain, mut block) = (BitcoinChain::new(preset), build_block(3));
    let build_payment = |version| build_output(1, [&[version, 0x20][..], &[7; 32]].concat());
    block.txdata[1].output.extend(vec![build_payment(0x59); peg_in_count]);
    let old = old_indices.iter().map(|index| OutPoint::new(Txid::all_zeros(), *index));
    let new = (1..=spent_count).map(|index| OutPoint::new(block.txdata[1].compute_txid(), index));
    block.txdata[2].input =
        old.chain(new).map(|previous_output| TxIn { previous_output, ..TxIn::default() }).collect();
    block.txdata[2].output = vec![build_payment(0x58), build_payment(0x59)];
    chain.find_unsupported_feature(&serialize(&block)).is_some()
}

#[test]
fn unsigned_payment_to_a_version_8_witness_program_is_no_extension_block() {
    for (old_indices, peg_in_count, spent_count, expected) in [
        (&[1][..], 0, 0, false),
        (&[0, 0], 0, 0, false),
        (&[0], 2, 1, false),
        (&[], 1, 2, false),
        (&[], 2, 2, true),
        (&[0], 2, 2, true),
    ] {
        let actual =
            is_extension_block(&Preset::LITECOIN_REGTEST, old_indices, peg_in_count, spent_count);
        assert_eq!(actual, expected, "{old_indices:?}, {spent_count} of {peg_in_count} peg-ins");
    }
}

/// The block alone does not tell it from an MWEB block without peg-ins.
#[test]
fn unsigned_spend_of_output_0_to_a_version_8_witness_program_is_no_extension_block_without_mweb() {
    assert!(!is_extension_block(&Preset::LITECOIN_REGTEST_NO_MWEB, &[0], 0, 0));
    assert!(is_extension_block(&Preset::LITECOIN_REGTEST, &[0], 0, 0));
}
