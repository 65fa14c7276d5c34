//! Applies and undoes payments, in order.

use std::convert::Infallible;
use std::io;

use chainsync_native::{Account, AccountKey, Payment, Transfer};

use super::index::{Index, Location, prefetch_line};
use super::table::{AccountTable, PrefetchedAccount};

/// The cache misses of this many payments overlap.
pub(super) const GROUP_LENGTH: usize = 32;

/// A payment that breaks a rule.
#[derive(Debug)]
pub(super) struct InvalidPayment {
    /// In its block.
    pub(super) index: usize,
    /// Completes "the payment has".
    pub(super) defect: String,
}

/// Iterates over the sender and the recipient of each payment. Their positions are *key indexes*.
pub(super) fn iterate_keys(payments: &[Payment]) -> impl Iterator<Item = &AccountKey> {
    payments.iter().flat_map(|payment| &payment.as_chunks().0[..2])
}

/// Starts to load the [`Transfer`] of each payment into the CPU cache.
fn prefetch_transfers(payments: &[Payment]) {
    for payment in payments {
        prefetch_line(&payment[0]);
        prefetch_line(&payment[size_of::<Transfer>() - 1]);
    }
}

/// Returns the locations of the keys of at most [`GROUP_LENGTH`] payments.
pub(super) fn locate_keys(index: &Index, payments: &[Payment]) -> [Location; 2 * GROUP_LENGTH] {
    let mut locations = [Location::default(); 2 * GROUP_LENGTH];
    for (location, key) in locations.iter_mut().zip(iterate_keys(payments)) {
        *location = index.locate_key(key);
    }
    locations
}

fn debit_sender(
    sender: Account,
    Transfer { amount, nonce, .. }: Transfer,
) -> Result<Account, String> {
    if nonce != sender.nonce {
        return Err(format!("nonce {nonce}, expected {}", sender.nonce));
    }
    if amount > sender.balance {
        return Err(format!("amount {amount}, above the balance {}", sender.balance));
    }
    Ok(Account { balance: sender.balance - amount, nonce: nonce + 1 })
}

/// Applies all `payments` of a block, or none. Does not check signatures. `prefetched_accounts` are in
/// ascending order of their key indexes.
pub(super) fn apply_payments(
    table: &mut AccountTable,
    payments: &[Payment],
    prefetched_accounts: impl Iterator<Item = (usize, PrefetchedAccount)>,
) -> io::Result<Result<(), InvalidPayment>> {
    let mut prefetched_accounts = prefetched_accounts.peekable();
    for (group_index, group) in payments.chunks(GROUP_LENGTH).enumerate() {
        let locations = locate_keys(&table.index, group);
        table.prefetch_records(&locations);
        prefetch_transfers(payments.chunks(GROUP_LENGTH).nth(group_index + 1).unwrap_or_default());
        for (offset, transfer) in group.iter().map(Transfer::decode).enumerate() {
            let index = group_index * GROUP_LENGTH + offset;
            let [sender, recipient] = [0, 1].map(|side| {
                let prefetched = prefetched_accounts.next_if(|it| it.0 == 2 * index + side);
                (locations[2 * offset + side], prefetched.map(|it| it.1))
            });
            let debit = |account| debit_sender(account, transfer);
            if let Err(defect) =
                table.update_account(&transfer.sender, sender.0, sender.1, debit)?
            {
                undo_transfers(table, payments[..index].iter().map(Transfer::decode))?;
                return Ok(Err(InvalidPayment { index, defect }));
            }
            // No balance exceeds the supply.
            let credit = |it: Account| {
                Ok::<_, Infallible>(Account { balance: it.balance + transfer.amount, ..it })
            };
            let Ok(()) =
                table.update_account(&transfer.recipient, recipient.0, recipient.1, credit)?;
        }
    }
    Ok(Ok(()))
}

pub(super) fn change_account(
    table: &mut AccountTable,
    key: &AccountKey,
    change: impl FnOnce(Account) -> Account,
) -> io::Result<()> {
    let update = |account| Ok::<_, Infallible>(change(account));
    table.update_account(key, table.index.locate_key(key), None, update).map(drop)
}

/// `transfers` must be the last ones that were applied.
pub(super) fn undo_transfers(
    table: &mut AccountTable,
    transfers: impl DoubleEndedIterator<Item = Transfer>,
) -> io::Result<()> {
    for Transfer { sender, recipient, amount, nonce } in transfers.rev() {
        change_account(table, &recipient, |it| Account { balance: it.balance - amount, ..it })?;
        change_account(table, &sender, |it| Account { balance: it.balance + amount, nonce })?;
    }
    Ok(())
}

/// `transfers` must be the last ones that were undone.
pub(super) fn redo_transfers(
    table: &mut AccountTable,
    transfers: impl Iterator<Item = Transfer>,
) -> io::Result<()> {
    for Transfer { sender, recipient, amount, nonce } in transfers {
        change_account(table, &sender, |it| Account {
            balance: it.balance - amount,
            nonce: nonce + 1,
        })?;
        change_account(table, &recipient, |it| Account { balance: it.balance + amount, ..it })?;
    }
    Ok(())
}
