//! Bodies of signed payments. Each depends on all earlier ones, so they are generated ahead of a
//! run and stored. The accounts here are a plain array, and give the expected state digests.

use std::fmt;

use bytes::Bytes;
use chainsync_core::BlockHash;
use chainsync_native::{
    Account, AccountKey, LedgerChecksum, LedgerSpec, TRANSACTION_LENGTH, Transfer,
};
use rayon::prelude::*;

use super::branch::Branch;
use super::generator::{Backend, create_progress_bar};
use super::payment_signer::{Draft, GROUP_LENGTH, derive_account_keys, sign_payments};
use super::random::{derive_fraction, derive_seed, fill_random};
use super::rules::BodySpec;
use super::snapshot::{CHECKSUM_LENGTH, RECORD_LENGTH};

/// Changes whenever equal inputs give other bodies.
const FORMAT_VERSION: u32 = 2;
const SUPPLY: u64 = 1 << 62;
const MAX_AMOUNT: u64 = 1 << 30;
/// Payments that are drawn before they are signed in parallel.
const BATCH_LENGTH: usize = 1 << 19;

/// The issuer is the account with index 0, which is the busiest.
pub(super) fn create_ledger_spec() -> LedgerSpec {
    LedgerSpec { issuer: derive_account_keys(1)[0], supply: SUPPLY }
}

/// Who pays whom. Every second payment opens an account until all exist.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct PaymentWorkload {
    pub(super) account_count: usize,
    /// The Zipf exponent of the choice among the open accounts.
    pub(super) account_skew: f64,
}

/// The stored bodies of one segment.
#[derive(Clone)]
pub(super) struct SignedBodies {
    /// The state digest after each block.
    pub(super) digests: Bytes,
    /// All bodies, one after another.
    pub(super) bodies: Bytes,
}

impl fmt::Debug for SignedBodies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SignedBodies").field(&self.bodies.len()).finish()
    }
}

impl PaymentWorkload {
    pub(super) fn compute_genesis_digest(self) -> [u8; 32] {
        Accounts::new(self, &derive_account_keys(1)).checksum.compute_digest()
    }

    /// Generates or loads the bodies of `specs`, which continue `parent` above `base_height`.
    pub(super) fn load_bodies(
        self,
        parent: &Branch,
        base_height: u64,
        specs: &[BodySpec],
        backend: &Backend,
    ) -> anyhow::Result<SignedBodies> {
        let genesis_hash = parent.get_hash(0);
        let inputs = (FORMAT_VERSION, self, genesis_hash, parent.get_state_digest(base_height));
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{inputs:?}").as_bytes());
        for spec in specs {
            let fields = [spec.seed, spec.length as u64, spec.fails_execution.into()];
            hasher.update(fields.map(u64::to_le_bytes).as_flattened());
        }
        let digest_length = 32 * specs.len();
        let body_length = specs.iter().map(|spec| spec.length).sum::<usize>();
        let chain_length = parent.get_total_body_bytes(base_height) as usize + body_length;
        let key_count = self.account_count.min(chain_length / TRANSACTION_LENGTH / 2 + 2);
        let generate = |storage: &mut [u8]| {
            let keys = derive_account_keys(key_count);
            let mut accounts = Accounts::new(self, &keys);
            for spec in (1..=base_height).filter_map(|height| parent.find_body_spec(height)) {
                accounts.draw_block(&spec).for_each(drop);
            }
            let (digests, bodies) = storage.split_at_mut(digest_length);
            accounts.write_blocks(&genesis_hash, specs, digests.as_chunks_mut().0, bodies);
        };
        let key = hasher.finalize().to_hex();
        let mut digests =
            backend.load_storage(&key[..32], digest_length + body_length, generate)?;
        Ok(SignedBodies { bodies: digests.split_off(digest_length), digests })
    }

    /// Generates or loads the checksum and the sorted accounts after the block of `branch` at `height`.
    pub(super) fn load_state(
        self,
        branch: &Branch,
        height: u64,
        backend: &Backend,
    ) -> anyhow::Result<Bytes> {
        let payment_count = branch.get_total_body_bytes(height) as usize / TRANSACTION_LENGTH;
        let key_count = self.account_count.min(payment_count / 2 + 2);
        let generate = |storage: &mut [u8]| {
            let keys = derive_account_keys(key_count);
            let mut state = Accounts::new(self, &keys);
            for spec in (1..=height).filter_map(|height| branch.find_body_spec(height)) {
                state.draw_block(&spec).for_each(drop);
            }
            let accounts = keys.iter().zip(state.accounts).filter(|it| it.1 != Account::default());
            let mut accounts = Vec::from_iter(accounts);
            accounts.par_sort_unstable_by_key(|(key, _)| *key);
            let (checksum, records) = storage.split_at_mut(CHECKSUM_LENGTH);
            checksum.copy_from_slice(&state.checksum.0.to_le_bytes());
            for (record, (key, account)) in records.chunks_mut(RECORD_LENGTH).zip(accounts) {
                record.copy_from_slice(&[&key[..], &account.encode()].concat());
            }
        };
        let key = format!("state-{}", hex::encode(&branch.get_state_digest(height)[..16]));
        let state =
            backend.load_storage(&key, CHECKSUM_LENGTH + key_count * RECORD_LENGTH, generate)?;
        let records = state[CHECKSUM_LENGTH..].as_chunks::<RECORD_LENGTH>().0;
        let account_count = records.partition_point(|record| *record != [0; _]);
        Ok(state.slice(..CHECKSUM_LENGTH + account_count * RECORD_LENGTH))
    }
}

struct Accounts<'a> {
    workload: PaymentWorkload,
    keys: &'a [AccountKey],
    /// The open accounts, by index.
    accounts: Vec<Account>,
    checksum: LedgerChecksum,
    payment_count: u64,
}

impl<'a> Accounts<'a> {
    fn new(workload: PaymentWorkload, keys: &'a [AccountKey]) -> Self {
        let (accounts, checksum) = (vec![Account::default()], LedgerChecksum::default());
        let mut accounts = Self { workload, keys, accounts, checksum, payment_count: 0 };
        accounts.set_account(0, Account { balance: SUPPLY, nonce: 0 });
        accounts
    }

    fn set_account(&mut self, index: usize, account: Account) {
        let previous = std::mem::replace(&mut self.accounts[index], account);
        self.checksum.replace_account(&self.keys[index], previous, account);
    }

    /// Inverts the continuous form of Zipf's distribution at `fraction`.
    fn select_account(&self, fraction: f64) -> usize {
        let (end, exponent) = (self.accounts.len() as f64 + 1.0, 1.0 - self.workload.account_skew);
        let rank = match exponent {
            0.0 => end.powf(fraction),
            _ => (1.0 + fraction * (end.powf(exponent) - 1.0)).powf(exponent.recip()),
        };
        (rank as usize).clamp(1, self.accounts.len()) - 1
    }

    /// Draws a valid payment, and applies it.
    fn draw_payment(&mut self, seed: u64) -> Draft {
        let [sender, mut recipient] =
            [0, 1].map(|it| self.select_account(derive_fraction(seed, it)));
        self.payment_count += 1;
        if self.payment_count % 2 == 1 && self.accounts.len() < self.workload.account_count {
            recipient = self.accounts.len();
            self.accounts.push(Account::default());
        }
        let Account { balance, nonce } = self.accounts[sender];
        let amount = derive_seed(seed, 2) % (MAX_AMOUNT.min(balance / 2) + 1);
        self.set_account(sender, Account { balance: balance - amount, nonce: nonce + 1 });
        let previous = self.accounts[recipient];
        self.set_account(recipient, Account { balance: previous.balance + amount, ..previous });
        (
            Transfer { sender: self.keys[sender], recipient: self.keys[recipient], amount, nonce },
            sender,
        )
    }

    /// In a block that must fail, one payment has a wrong nonce, amount or signer.
    fn draw_block(&mut self, spec: &BodySpec) -> impl Iterator<Item = Draft> {
        let count = (spec.length / TRANSACTION_LENGTH) as u64;
        (0..count).map(move |index| {
            let (mut transfer, mut signer) = self.draw_payment(derive_seed(!spec.seed, index));
            if spec.fails_execution && index == spec.seed % count {
                match spec.seed / count % 3 {
                    0 => transfer.nonce += 1,
                    1 => transfer.amount = SUPPLY + 1,
                    _ => signer += 1,
                }
            }
            (transfer, signer)
        })
    }

    fn write_blocks(
        &mut self,
        genesis_hash: &BlockHash,
        specs: &[BodySpec],
        digests: &mut [[u8; 32]],
        mut bodies: &mut [u8],
    ) {
        let mut bodies: Vec<_> = (specs.iter())
            .map(|spec| bodies.split_off_mut(..spec.length).expect("the lengths add up"))
            .collect();
        bodies.par_iter_mut().zip(specs).for_each(|(body, spec)| fill_random(spec.seed, 0, body));
        let progress_bar = create_progress_bar(specs.len() as u64);
        let mut blocks = specs.iter().zip(bodies).zip(digests);
        let mut draw_batch = || {
            let mut batch = Vec::new();
            while batch.len() < BATCH_LENGTH
                && let Some(((spec, body), digest)) = blocks.next()
            {
                batch.extend(self.draw_block(spec).zip(body.as_chunks_mut().0));
                *digest = self.checksum.compute_digest();
                progress_bar.inc(1);
            }
            batch
        };
        let mut batch = draw_batch();
        while !batch.is_empty() {
            let sign_batch = move || {
                batch.par_chunks_mut(GROUP_LENGTH).for_each(|it| sign_payments(genesis_hash, it));
            };
            batch = rayon::join(&mut draw_batch, sign_batch).0;
        }
        progress_bar.finish_and_clear();
    }
}

#[cfg(test)]
#[path = "../../../chainsync/tests/ledger/reference.rs"]
mod reference;

#[cfg(test)]
mod tests {
    use super::reference::ReferenceLedger;
    use super::*;
    use crate::chain::tests::create_plan;
    use crate::chain::{BlockTree, ProtocolKind};

    /// Every run compares a node's digests with these, also after kills and reorgs.
    #[test]
    fn expected_digests_are_those_of_the_reference_ledger() {
        let mut plan = create_plan(ProtocolKind::Native, 500);
        (plan.chain.transactions, plan.chain.account_count) = (Some("signed".into()), Some(300));
        let tree = BlockTree::open(plan, Backend::Memory).unwrap();
        let (branch, spec) = (&tree.honest_branches()[0], create_ledger_spec());
        let mut reference = ReferenceLedger::new(branch.get_hash(0).0, spec.issuer, spec.supply);
        assert_eq!(branch.get_state_digest(0), reference.compute_digest());
        for height in 1..=500 {
            assert_eq!(reference.execute_block(&branch.create_body(height)), Ok(()));
            assert_eq!(branch.get_state_digest(height), reference.compute_digest());
        }
    }
}
