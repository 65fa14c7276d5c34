//! Compares the ledger with a sequential one that follows `docs/reference/ledger.md`, and shares
//! no code with it but the checksum of one account.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use chainsync::{Block, BlockHash, BlockId, Executor, ExecutorError, Ledger};
use chainsync_native::{Account, ChainSpec, LedgerChecksum, LedgerSpec, NativeChain};
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const SUPPLY: u64 = 1_000_000;
/// So little that nearly every block starts a save.
const SMALL_MEMORY_BYTES: usize = 20_000;

fn create_key(index: u8) -> SigningKey {
    SigningKey::from_bytes(&[index; 32])
}

fn create_chain() -> NativeChain {
    let ledger = LedgerSpec { issuer: create_key(0).verifying_key().to_bytes(), supply: SUPPLY };
    NativeChain::new(ChainSpec { ledger: Some(ledger), ..ChainSpec::default() }).unwrap()
}

fn build_message(payment: &[u8]) -> Vec<u8> {
    [&create_chain().genesis_hash().0, &payment[..192]].concat()
}

fn sign_payment(sender: u8, recipient: [u8; 32], amount: u64, nonce: u64) -> Vec<u8> {
    let (key, numbers) = (create_key(sender), [amount, nonce].map(u64::to_le_bytes));
    let payment =
        [key.verifying_key().as_bytes(), &recipient, numbers.as_flattened(), &[7; 112]].concat();
    [&payment[..], &key.sign(&build_message(&payment)).to_bytes()].concat()
}

#[derive(Clone)]
struct Reference(BTreeMap<[u8; 32], Account>);

impl Reference {
    fn new() -> Self {
        let issuer = create_key(0).verifying_key().to_bytes();
        Self([(issuer, Account { balance: SUPPLY, nonce: 0 })].into())
    }

    /// Returns the state after `body`, or the index of its first invalid payment.
    fn apply_body(&self, body: &[u8]) -> Result<Self, usize> {
        let mut accounts = self.0.clone();
        for (index, payment) in body.chunks_exact(256).enumerate() {
            let [sender, recipient] = [0, 32].map(|it| *payment[it..].first_chunk().unwrap());
            let [amount, nonce] =
                [64, 72].map(|it| u64::from_le_bytes(*payment[it..].first_chunk().unwrap()));
            let signature = Signature::from_slice(&payment[192..]).unwrap();
            VerifyingKey::from_bytes(&sender)
                .and_then(|key| key.verify(&build_message(payment), &signature))
                .or(Err(index))?;
            let sender = accounts.entry(sender).or_default();
            if sender.nonce != nonce || sender.balance < amount {
                return Err(index);
            }
            sender.nonce += 1;
            sender.balance -= amount;
            accounts.entry(recipient).or_default().balance += amount;
        }
        Ok(Self(accounts))
    }

    fn compute_digest(&self) -> [u8; 32] {
        let mut checksum = LedgerChecksum::default();
        self.0.iter().for_each(|(key, it)| checksum.replace_account(key, Account::default(), *it));
        checksum.compute_digest()
    }

    /// Returns `count` payments, of which the one at `invalid_index` breaks a random rule.
    fn draw_body(&self, rng: &mut SmallRng, count: usize, invalid_index: Option<usize>) -> Vec<u8> {
        let (mut state, mut body) = (self.clone(), Vec::new());
        for index in 0..count {
            let [sender, recipient] = [(); 2].map(|()| rng.random_range(0..30));
            let [sender_key, recipient] =
                [sender, recipient].map(|it| create_key(it).verifying_key().to_bytes());
            let Account { balance, nonce } = state.0.get(&sender_key).copied().unwrap_or_default();
            let mut payment = sign_payment(sender, recipient, rng.random_range(0..=balance), nonce);
            state = state.apply_body(&payment).unwrap();
            match (invalid_index == Some(index)).then(|| rng.random_range(0..4)) {
                None => {}
                Some(0) => payment = sign_payment(sender, recipient, balance + 1, nonce),
                Some(1) => payment = sign_payment(sender, recipient, 0, nonce + 1),
                Some(2) => payment = sign_payment(sender, recipient, 0, nonce.wrapping_sub(1)),
                Some(_) => payment[rng.random_range(0..256)] ^= 1 << rng.random_range(0..8),
            }
            body.extend(payment);
        }
        body.resize(body.len() + rng.random_range(0..256), 0xff);
        body
    }
}

fn create_block(height: u64, body: &[u8]) -> Block<'_> {
    Block { height, hash: BlockHash([height as u8; 32]), header: &[], body }
}

fn start_ledger(directory: &Path, memory_bytes: usize) -> (Ledger, Option<BlockId>) {
    let mut ledger = Ledger::new(&create_chain(), directory, memory_bytes).unwrap();
    let position = ledger.start().unwrap();
    (ledger, position)
}

/// Offers the block until the ledger takes it, and returns the digest after it.
fn execute_body(ledger: &mut Ledger, height: u64, body: &[u8]) -> Result<[u8; 32], ExecutorError> {
    loop {
        let acknowledgement = ledger.execute(&[create_block(height, body)])?;
        if acknowledgement.executed_height == height {
            return Ok(acknowledgement.state_digest.unwrap());
        }
    }
}

fn get_digest(ledger: &mut Ledger) -> [u8; 32] {
    ledger.execute(&[]).unwrap().state_digest.unwrap()
}

#[test]
fn invalid_payment_at_any_index_rejects_its_block_and_changes_nothing() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(1));
    let (mut ledger, _) = start_ledger(directory.path(), 64 << 20);
    let mut reference = Reference::new();
    // The large blocks have several parts.
    let cases = (0..24).map(|index| (24, index)).chain([0, 199, 200, 799].map(|it| (800, it)));
    for (height, (count, index)) in (1..).zip(cases) {
        let body = reference.draw_body(&mut rng, count, Some(index));
        assert_eq!(reference.apply_body(&body).err(), Some(index));
        let error = execute_body(&mut ledger, height, &body).unwrap_err().to_string();
        assert!(error.contains(&format!("{height} is invalid: payment {index} has")), "{error}");
        assert_eq!(get_digest(&mut ledger), reference.compute_digest());
        let valid_body = &body[..256 * index];
        reference = reference.apply_body(valid_body).unwrap();
        assert_eq!(execute_body(&mut ledger, height, valid_body), Ok(reference.compute_digest()));
    }
}

#[test]
fn batch_is_applied_up_to_its_first_invalid_block() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(5));
    let (mut ledger, _) = start_ledger(directory.path(), 1 << 20);
    let (mut expected, mut height) = (Reference::new(), 0);
    for valid_count in (0..5).cycle().take(60) {
        let mut bodies = Vec::new();
        for index in 0..5 {
            let invalid_index = (index >= valid_count).then(|| rng.random_range(0..8));
            bodies.push(expected.draw_body(&mut rng, 8, invalid_index));
            expected = expected.apply_body(&bodies[index]).unwrap_or(expected);
        }
        let blocks = (height + 1..).zip(&bodies).map(|(height, body)| create_block(height, body));
        let error = ledger.execute(&blocks.collect::<Vec<_>>()).unwrap_err();
        height += valid_count as u64;
        assert!(
            matches!(error, ExecutorError::InvalidBlock { block, .. } if block.height == height + 1)
        );
        assert_eq!(get_digest(&mut ledger), expected.compute_digest());
    }
}

#[test]
fn restart_resumes_from_a_saved_block_at_or_above_the_durable_height() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(2));
    let mut blocks = vec![(Vec::new(), Reference::new())];
    for height in 0..150 {
        let (parent, count) = (&blocks[height].1, rng.random_range(0..12));
        let body = parent.draw_body(&mut rng, count, None);
        blocks.push((body.clone(), parent.apply_body(&body).unwrap()));
    }
    let (mut durable_height, mut replay_count, mut end_height) = (0, 0, 0);
    while durable_height < 150 {
        let (mut ledger, position) = start_ledger(directory.path(), SMALL_MEMORY_BYTES);
        let start_height = position.map_or(0, |block| block.height);
        assert!(start_height >= durable_height);
        assert_eq!(get_digest(&mut ledger), blocks[start_height as usize].1.compute_digest());
        replay_count += end_height - start_height;
        end_height = (start_height + rng.random_range(1..20)).min(150);
        for height in start_height + 1..=end_height {
            let (body, expected) = &blocks[height as usize];
            assert_eq!(execute_body(&mut ledger, height, body), Ok(expected.compute_digest()));
        }
        if rng.random_bool(0.2) {
            ledger.stop().unwrap();
        }
        durable_height = ledger.execute(&[]).unwrap().durable_height;
    }
    assert!(replay_count > 0);
}

#[test]
fn damaged_state_is_executed_again_and_never_gives_a_verdict() {
    let mut rng = SmallRng::seed_from_u64(3);
    let first_body = Reference::new().draw_body(&mut rng, 100, None);
    let reference = Reference::new().apply_body(&first_body).unwrap();
    let bodies = [first_body, reference.draw_body(&mut rng, 100, None)];
    let expected = reference.apply_body(&bodies[1]).unwrap().compute_digest();
    let mut failure_count = 0;
    for _ in 0..200 {
        let directory = TempDir::new().unwrap();
        let (mut ledger, _) = start_ledger(directory.path(), 1 << 20);
        execute_body(&mut ledger, 1, &bodies[0]).unwrap();
        ledger.stop().unwrap();
        let entries = walkdir::WalkDir::new(directory.path()).sort_by_file_name();
        let files: Vec<_> =
            entries.into_iter().flatten().filter(|it| it.path().is_file()).collect();
        let path = files[rng.random_range(0..files.len())].path();
        let mut bytes = fs::read(path).unwrap();
        let offset = rng.random_range(0..bytes.len());
        bytes[offset] ^= 1 << rng.random_range(0..8);
        match rng.random_range(0..8) {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::write(path, &bytes[..offset]).unwrap(),
            _ => fs::write(path, bytes).unwrap(),
        }
        let mut run_to_tip = || {
            let height = ledger.start()?.map_or(0, |block| block.height);
            (height..2)
                .try_fold([0; 32], |_, it| execute_body(&mut ledger, it + 1, &bodies[it as usize]))
        };
        let result = run_to_tip().or_else(|error| {
            assert!(matches!(error, ExecutorError::Failure(_)), "{path:?} at {offset}: {error}");
            failure_count += 1;
            run_to_tip()
        });
        assert_eq!(result, Ok(expected), "{path:?} at {offset}");
    }
    assert!(failure_count > 0);
}

#[test]
fn signature_by_a_key_of_small_order_has_one_verdict_alone_and_in_a_batch() {
    // The key and the commitment are the point of order 4 with y = 0, and the scalar is 0.
    let payment = [0; 256];
    let others = Reference::new().draw_body(&mut SmallRng::seed_from_u64(4), 40, None);
    for count in 0..40 {
        let directory = TempDir::new().unwrap();
        let body = [&others[..256 * count], &payment].concat();
        execute_body(&mut start_ledger(directory.path(), 1 << 20).0, 1, &body).unwrap();
    }
}
