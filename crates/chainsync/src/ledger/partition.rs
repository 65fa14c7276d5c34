//! Applies payments to one range of keys.
//!
//! A payment names its amount, so while all earlier payments are valid, each account's history is
//! independent of the others'. The first failure of any partition is thus the first invalid payment.

use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;

use chainsync::Block;
use chainsync_native::{Account, AccountKey, LedgerChecksum, Transfer, split_payments};

use super::saved_accounts::{AccountMap, SavedAccounts};

/// One thread applies about a million payments a second, which 16 to 20 cores can verify.
pub(super) const PARTITION_COUNT: usize = 4;

/// Partitions are in the order of their keys.
pub(super) fn select_partition(key: &AccountKey) -> usize {
    usize::from(key[0]) * PARTITION_COUNT / 256
}

/// A payment that breaks a rule. Ordered by position.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct InvalidPayment {
    pub(super) block_index: usize,
    pub(super) payment_index: usize,
    /// Completes "the payment has".
    pub(super) defect: String,
}

/// An account's value is the first that `changes`, `previous_changes` or `saved` has.
#[repr(align(128))]
pub(super) struct Partition {
    index: usize,
    changes: AccountMap,
    /// Those of the last save, which may be in progress.
    previous_changes: Arc<AccountMap>,
    saved: Arc<SavedAccounts>,
    /// What the changes since the ledger's start have added to its checksum.
    pub(super) checksum: LedgerChecksum,
}

impl Partition {
    pub(super) fn new(index: usize, saved: Arc<SavedAccounts>) -> Self {
        let (changes, previous_changes, checksum) = Default::default();
        Self { index, changes, previous_changes, saved, checksum }
    }

    pub(super) fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Returns the changes since the last call, whose own changes must have been saved.
    pub(super) fn freeze_changes(&mut self) -> Arc<AccountMap> {
        let previous_changes = Arc::make_mut(&mut self.previous_changes);
        previous_changes.clear();
        std::mem::swap(previous_changes, &mut self.changes);
        self.previous_changes.clone()
    }

    /// Returns `None`, and changes nothing, if `key` is in another partition.
    pub(super) fn update_account<T>(
        &mut self,
        key: &AccountKey,
        update: impl FnOnce(&mut Account) -> T,
    ) -> io::Result<Option<T>> {
        if select_partition(key) != self.index {
            return Ok(None);
        }
        let account = match self.changes.entry(*key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(match self.previous_changes.get(key) {
                Some(account) => *account,
                None => self.saved.load_account(key)?,
            }),
        };
        let previous = *account;
        let result = update(account);
        self.checksum.replace_account(key, previous, *account);
        Ok(Some(result))
    }

    /// Returns the defect of `transfer` if it has one, in which case nothing has changed.
    fn apply_transfer(&mut self, transfer: Transfer) -> io::Result<Option<String>> {
        let Transfer { sender, recipient, amount, nonce } = transfer;
        let debit = self.update_account(&sender, |sender| {
            if nonce != sender.nonce {
                return Err(format!("nonce {nonce}, expected {}", sender.nonce));
            }
            if amount > sender.balance {
                return Err(format!("amount {amount}, above the balance {}", sender.balance));
            }
            *sender = Account { balance: sender.balance - amount, nonce: nonce + 1 };
            Ok(())
        })?;
        if let Some(Err(defect)) = debit {
            return Ok(Some(defect));
        }
        // Only a payment that another partition rejects can exceed the supply, and it is undone.
        self.update_account(&recipient, |it| it.balance = it.balance.wrapping_add(amount))?;
        Ok(None)
    }

    /// Applies the blocks before the first in which a sender of this partition breaks a rule.
    pub(super) fn apply_blocks(
        &mut self,
        blocks: &[Block<'_>],
    ) -> io::Result<Option<InvalidPayment>> {
        for (block_index, block) in blocks.iter().enumerate() {
            let payments = split_payments(block.body);
            for (payment_index, payment) in payments.iter().enumerate() {
                if let Some(defect) = self.apply_transfer(Transfer::decode(payment))? {
                    self.undo_transfers(payments[..payment_index].iter().map(Transfer::decode))?;
                    return Ok(Some(InvalidPayment { block_index, payment_index, defect }));
                }
            }
        }
        Ok(None)
    }

    /// Applies `transfers`, which were the last to be undone.
    pub(super) fn redo_transfers(
        &mut self,
        mut transfers: impl Iterator<Item = Transfer>,
    ) -> io::Result<()> {
        transfers.try_for_each(|transfer| self.apply_transfer(transfer).map(drop))
    }

    /// `transfers` must be the last ones that were applied.
    pub(super) fn undo_transfers(
        &mut self,
        transfers: impl DoubleEndedIterator<Item = Transfer>,
    ) -> io::Result<()> {
        for Transfer { sender, recipient, amount, nonce } in transfers.rev() {
            self.update_account(&recipient, |it| it.balance = it.balance.wrapping_sub(amount))?;
            self.update_account(&sender, |it| {
                *it = Account { balance: it.balance.wrapping_add(amount), nonce };
            })?;
        }
        Ok(())
    }
}
