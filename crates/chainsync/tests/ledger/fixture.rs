//! Seeded payments, and calls of the ledger as a node makes them.

use std::path::Path;
use std::sync::LazyLock;

use chainsync::{Acknowledgement, Block, BlockHash, BlockId, Executor, ExecutorError, Ledger};
use chainsync_native::{ChainSpec, LedgerSpec, NativeChain};
use ed25519_dalek::{Signer, SigningKey};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::reference::{Account, ReferenceLedger};

const SUPPLY: u64 = 1_000_000_000;
/// Several times as many as fit into [`SMALL_MEMORY_BYTES`].
const ACCOUNT_COUNT: usize = 1000;
/// So little that nearly every block starts a save.
pub(crate) const SMALL_MEMORY_BYTES: usize = 20_000;

/// The first is the issuer's.
static KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
    let derive_key = |index: usize| blake3::hash(&index.to_le_bytes()).into();
    (0..ACCOUNT_COUNT).map(|index| SigningKey::from_bytes(&derive_key(index))).collect()
});

pub(crate) static CHAIN: LazyLock<NativeChain> = LazyLock::new(|| {
    let ledger = LedgerSpec { issuer: get_public_key(0), supply: SUPPLY };
    NativeChain::new(ChainSpec { ledger: Some(ledger), ..ChainSpec::default() }).unwrap()
});

pub(crate) fn get_public_key(index: usize) -> [u8; 32] {
    KEYS[index].verifying_key().to_bytes()
}

pub(crate) fn create_reference() -> ReferenceLedger {
    ReferenceLedger::new(CHAIN.genesis_hash().0, get_public_key(0), SUPPLY)
}

pub(crate) fn sign_payment(sender: usize, recipient: [u8; 32], amount: u64, nonce: u64) -> Vec<u8> {
    let numbers = [amount, nonce].map(u64::to_le_bytes);
    let payment = [&get_public_key(sender), &recipient, numbers.as_flattened(), &[7; 112]].concat();
    let signature = KEYS[sender].sign(&[&CHAIN.genesis_hash().0, &payment[..]].concat());
    [&payment[..], &signature.to_bytes()].concat()
}

/// Returns a body of `count` payments after `parent`, of which the one at `invalid_index` breaks a
/// random rule. Accounts with a low index are the busiest.
pub(crate) fn draw_body(
    parent: &ReferenceLedger,
    rng: &mut SmallRng,
    count: usize,
    invalid_index: Option<usize>,
) -> Vec<u8> {
    let (mut state, mut body) = (parent.clone(), Vec::new());
    for index in 0..count {
        let [sender, recipient] =
            [(); 2].map(|()| (ACCOUNT_COUNT as f64).powf(rng.random()) as usize - 1);
        let recipient = get_public_key(recipient);
        let Account { balance, nonce } = state.get_account(&get_public_key(sender));
        let amount =
            if rng.random_bool(0.05) { balance } else { rng.random_range(0..=balance / 2) };
        let mut payment = sign_payment(sender, recipient, amount, nonce);
        state.execute_block(&payment).unwrap();
        match (invalid_index == Some(index)).then(|| rng.random_range(0..5)) {
            None => {}
            Some(0) => payment = sign_payment(sender, recipient, balance + 1, nonce),
            Some(1) => payment = sign_payment(sender, recipient, u64::MAX, nonce),
            Some(2) => payment = sign_payment(sender, recipient, 0, nonce + 1),
            Some(3) => payment = sign_payment(sender, recipient, 0, nonce.wrapping_sub(1)),
            Some(_) => payment[rng.random_range(0..256)] ^= 1 << rng.random_range(0..8),
        }
        body.extend(payment);
    }
    body.resize(body.len() + rng.random_range(0..256), 0xff);
    body
}

/// Valid blocks, each with the state after it. The index is the height.
pub(crate) struct Branch(pub(crate) Vec<(Vec<u8>, ReferenceLedger)>);

impl Branch {
    pub(crate) fn draw(rng: &mut SmallRng, block_count: usize, max_payment_count: usize) -> Self {
        let mut branch = Self(vec![(Vec::new(), create_reference())]);
        for _ in 0..block_count {
            branch.append_block(rng, max_payment_count);
        }
        branch
    }

    pub(crate) fn append_block(&mut self, rng: &mut SmallRng, max_payment_count: usize) {
        let mut state = self.get_state(self.get_tip_height()).clone();
        let count = rng.random_range(0..=max_payment_count);
        let body = draw_body(&state, rng, count, None);
        state.execute_block(&body).unwrap();
        self.0.push((body, state));
    }

    pub(crate) fn get_tip_height(&self) -> u64 {
        self.0.len() as u64 - 1
    }

    pub(crate) fn get_state(&self, height: u64) -> &ReferenceLedger {
        &self.0[height as usize].1
    }

    pub(crate) fn get_block(&self, height: u64) -> Block<'_> {
        create_block(height, &self.0[height as usize].0)
    }

    /// Starts `ledger`, and executes the blocks above its position. Returns that position's height
    /// and the digest at the tip.
    pub(crate) fn resume(&self, ledger: &mut Ledger) -> Result<(u64, [u8; 32]), ExecutorError> {
        let height = ledger.start()?.map_or(0, |block| block.height);
        let blocks: Vec<_> =
            (height + 1..=self.get_tip_height()).map(|height| self.get_block(height)).collect();
        Ok((height, execute_blocks(ledger, &blocks)?.state_digest.unwrap()))
    }
}

pub(crate) fn create_block(height: u64, body: &[u8]) -> Block<'_> {
    Block { height, hash: BlockHash([height as u8; 32]), header: &[], body }
}

pub(crate) fn create_ledger(directory: &Path, memory_bytes: usize) -> Ledger {
    Ledger::new(&CHAIN, directory, memory_bytes).unwrap()
}

pub(crate) fn start_ledger(directory: &Path, memory_bytes: usize) -> (Ledger, Option<BlockId>) {
    let mut ledger = create_ledger(directory, memory_bytes);
    let position = ledger.start().unwrap();
    (ledger, position)
}

/// Offers `blocks` until the ledger has taken them all.
pub(crate) fn execute_blocks(
    ledger: &mut Ledger,
    mut blocks: &[Block<'_>],
) -> Result<Acknowledgement, ExecutorError> {
    loop {
        let acknowledgement = ledger.execute(blocks)?;
        blocks =
            &blocks[blocks.partition_point(|it| it.height <= acknowledgement.received_height)..];
        if blocks.is_empty() {
            return Ok(acknowledgement);
        }
    }
}

/// Returns the digest after the block.
pub(crate) fn execute_body(
    ledger: &mut Ledger,
    height: u64,
    body: &[u8],
) -> Result<[u8; 32], ExecutorError> {
    Ok(execute_blocks(ledger, &[create_block(height, body)])?.state_digest.unwrap())
}

pub(crate) fn get_digest(ledger: &mut Ledger) -> [u8; 32] {
    ledger.execute(&[]).unwrap().state_digest.unwrap()
}
