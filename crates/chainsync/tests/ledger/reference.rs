//! A sequential ledger in memory, written from `docs/reference/ledger.md` alone.
//!
//! It is the oracle of these tests, so it must share no code with `chainsync::ledger` or with the
//! payment format in `chainsync_native`. It checks one signature at a time.

use std::collections::BTreeMap;

use ed25519_zebra::{Signature, VerificationKey};
use twox_hash::XxHash3_128;

const PAYMENT_LENGTH: usize = 256;
const SIGNED_LENGTH: usize = 192;

type PublicKey = [u8; 32];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Account {
    pub(crate) balance: u64,
    pub(crate) nonce: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct ReferenceLedger {
    genesis_hash: [u8; 32],
    accounts: BTreeMap<PublicKey, Account>,
}

impl ReferenceLedger {
    pub(crate) fn new(genesis_hash: [u8; 32], issuer: PublicKey, supply: u64) -> Self {
        let issuer_account = Account { balance: supply, nonce: 0 };
        Self { genesis_hash, accounts: BTreeMap::from([(issuer, issuer_account)]) }
    }

    pub(crate) fn get_account(&self, key: &PublicKey) -> Account {
        self.accounts.get(key).copied().unwrap_or_default()
    }

    /// Applies all payments of `body`, or none. The error is the index of the first invalid one.
    pub(crate) fn execute_block(&mut self, body: &[u8]) -> Result<(), usize> {
        let mut changes = BTreeMap::new();
        for (index, payment) in body.as_chunks::<PAYMENT_LENGTH>().0.iter().enumerate() {
            self.apply_payment(payment, &mut changes).ok_or(index)?;
        }
        self.accounts.extend(changes);
        Ok(())
    }

    fn apply_payment(
        &self,
        payment: &[u8; PAYMENT_LENGTH],
        changes: &mut BTreeMap<PublicKey, Account>,
    ) -> Option<()> {
        let sender: PublicKey = payment[0..32].try_into().unwrap();
        let recipient: PublicKey = payment[32..64].try_into().unwrap();
        let amount = u64::from_le_bytes(payment[64..72].try_into().unwrap());
        let nonce = u64::from_le_bytes(payment[72..80].try_into().unwrap());
        let signature = Signature::from_bytes(payment[SIGNED_LENGTH..].try_into().unwrap());

        let message = [&self.genesis_hash, &payment[..SIGNED_LENGTH]].concat();
        VerificationKey::try_from(sender).ok()?.verify(&signature, &message).ok()?;

        let account = changes.entry(sender).or_insert_with(|| self.get_account(&sender));
        if nonce != account.nonce {
            return None;
        }
        account.balance = account.balance.checked_sub(amount)?;
        account.nonce += 1;
        changes.entry(recipient).or_insert_with(|| self.get_account(&recipient)).balance += amount;
        Some(())
    }

    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let mut sum = 0u128;
        for (key, account) in &self.accounts {
            if *account != Account::default() {
                let (balance, nonce) = (account.balance.to_le_bytes(), account.nonce.to_le_bytes());
                let encoded_account = [&key[..], &balance, &nonce].concat();
                sum = sum.wrapping_add(XxHash3_128::oneshot(&encoded_account));
            }
        }
        blake3::hash(&sum.to_le_bytes()).into()
    }
}
