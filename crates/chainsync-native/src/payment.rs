//! Signed payments, and the digest of the accounts that they change.

use chainsync_core::BlockHash;
use ed25519_zebra::Signature;
use ed25519_zebra::batch::{Item, Verifier};
use twox_hash::XxHash3_128;

use crate::TRANSACTION_LENGTH;

const RECIPIENT_OFFSET: usize = 32;
const AMOUNT_OFFSET: usize = 64;
const NONCE_OFFSET: usize = 72;
const MEMO_OFFSET: usize = 80;
/// Offset of the signature in a payment, and so the length of its signed part.
pub const SIGNATURE_OFFSET: usize = TRANSACTION_LENGTH - Signature::BYTE_SIZE;

/// The Ed25519 public key that names an account.
pub type AccountKey = [u8; 32];
/// A [`Transfer`], a memo and the sender's signature.
pub type Payment = [u8; TRANSACTION_LENGTH];

pub(crate) fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..].first_chunk().expect("the layout fixes each field's offset")
}

/// Returns the payments of `body`. The bytes after the last whole one are padding.
pub fn split_payments(body: &[u8]) -> &[Payment] {
    body.as_chunks().0
}

/// The fields of a payment that change accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The account that pays and signs.
    pub sender: AccountKey,
    /// The account that is paid.
    pub recipient: AccountKey,
    /// At most the sender's balance.
    pub amount: u64,
    /// The number of the sender's earlier payments.
    pub nonce: u64,
}

impl Transfer {
    /// Reads the fields of `payment`.
    #[inline]
    pub fn decode(payment: &Payment) -> Self {
        Self {
            sender: read_array(payment, 0),
            recipient: read_array(payment, RECIPIENT_OFFSET),
            amount: u64::from_le_bytes(read_array(payment, AMOUNT_OFFSET)),
            nonce: u64::from_le_bytes(read_array(payment, NONCE_OFFSET)),
        }
    }

    /// Writes the fields, and leaves the memo and the signature of `payment` as they are.
    pub fn encode(&self, payment: &mut Payment) {
        payment[..RECIPIENT_OFFSET].copy_from_slice(&self.sender);
        payment[RECIPIENT_OFFSET..AMOUNT_OFFSET].copy_from_slice(&self.recipient);
        payment[AMOUNT_OFFSET..NONCE_OFFSET].copy_from_slice(&self.amount.to_le_bytes());
        payment[NONCE_OFFSET..MEMO_OFFSET].copy_from_slice(&self.nonce.to_le_bytes());
    }
}

/// Returns the message that the sender of `payment` signs on the chain of `genesis_hash`.
pub fn build_signed_message(
    genesis_hash: &BlockHash,
    payment: &Payment,
) -> [u8; 32 + SIGNATURE_OFFSET] {
    let mut message = [0; 32 + SIGNATURE_OFFSET];
    message[..32].copy_from_slice(&genesis_hash.0);
    message[32..].copy_from_slice(&payment[..SIGNATURE_OFFSET]);
    message
}

/// Returns whether all `payments` have valid signatures. The rule is that of ZIP 215, under which
/// a batch is valid exactly if each of its signatures is. This is `ed25519-zebra` alone, which is the
/// reference for the faster [`crate::BatchVerifier`].
pub fn verify_signatures<'a>(
    genesis_hash: &BlockHash,
    payments: impl IntoIterator<Item = &'a Payment>,
) -> bool {
    let mut verifier = Verifier::new();
    let mut is_empty = true;
    for payment in payments {
        let signature = Signature::from_bytes(&read_array(payment, SIGNATURE_OFFSET));
        let message = build_signed_message(genesis_hash, payment);
        verifier.queue(Item::from((read_array(payment, 0).into(), signature, &message)));
        is_empty = false;
    }
    is_empty || verifier.verify(signature_rand::rng()).is_ok()
}

/// The state of one key. Every key but the issuer's starts with the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The amount that the account can pay.
    pub balance: u64,
    /// The number of payments that it has made.
    pub nonce: u64,
}

impl Account {
    /// Returns the balance and the nonce, little-endian.
    pub fn encode(self) -> [u8; 16] {
        (u128::from(self.nonce) << 64 | u128::from(self.balance)).to_le_bytes()
    }

    /// The inverse of [`Account::encode`].
    pub fn decode(bytes: [u8; 16]) -> Self {
        let value = u128::from_le_bytes(bytes);
        Self { balance: value as u64, nonce: (value >> 64) as u64 }
    }
}

/// The wrapping sum of the XXH3-128 hashes of all accounts that differ from the default. It shows
/// that two ledgers have diverged, but does not authenticate a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerChecksum(pub u128);

impl LedgerChecksum {
    /// Accounts for the change of `key` from `previous` to `current`.
    #[inline]
    pub fn replace_account(&mut self, key: &AccountKey, previous: Account, current: Account) {
        let hash_account = |account: Account| {
            let mut record = [0; 48];
            record[..32].copy_from_slice(key);
            record[32..].copy_from_slice(&account.encode());
            if account == Account::default() { 0 } else { XxHash3_128::oneshot(&record) }
        };
        self.0 = self.0.wrapping_sub(hash_account(previous)).wrapping_add(hash_account(current));
    }

    /// Returns the `state_digest` of the status.
    pub fn compute_digest(self) -> [u8; 32] {
        blake3::hash(&self.0.to_le_bytes()).into()
    }
}
