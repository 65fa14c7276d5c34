//! The accounts after the last executed block, and when they are saved.

use std::collections::hash_map::Entry;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use chainsync::{Acknowledgement, BlockId};
use chainsync_native::{Account, AccountKey, LedgerSpec, Transfer, split_payments};

use super::Ledger;
use super::database::{Database, Position};
use super::saved_accounts::{AccountMap, SavedAccounts};

/// Bounds the execution that a crash repeats.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// At most one thread for one kind of disk work.
struct Task<T>(Option<JoinHandle<io::Result<T>>>);

impl<T: Send + 'static> Task<T> {
    fn spawn(name: &str, run: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<Self> {
        Ok(Self(Some(thread::Builder::new().name(name.into()).spawn(run)?)))
    }

    fn is_running(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Waits for the result, unless it has been taken.
    fn join(&mut self) -> io::Result<Option<T>> {
        let describe_panic = |_| Err(io::Error::other("a thread of the ledger panicked"));
        self.0.take().map(|thread| thread.join().unwrap_or_else(describe_panic)).transpose()
    }
}

/// An account's value is the first that `changes`, `previous_changes` or `saved` has. The node's
/// block store is the write-ahead log, so nothing is written between saves.
pub(super) struct State {
    changes: AccountMap,
    /// Those of the last save, which may be in progress.
    previous_changes: Arc<AccountMap>,
    pub(super) saved: Arc<SavedAccounts>,
    position: Position,
    durable_height: u64,
    max_change_count: usize,
    /// Body bytes since the last save started.
    unsaved_bytes: usize,
    saved_at: Instant,
    save: Task<u64>,
    compaction: Task<()>,
}

impl State {
    pub(super) fn open(
        directory: &Path,
        spec: LedgerSpec,
        memory_bytes: usize,
    ) -> io::Result<Self> {
        // Two maps with a power of two of buckets, and the index by which a save sorts one.
        let bucket_bytes = 2 * (size_of::<(AccountKey, Account)>() + 1) + 16;
        let bucket_count = 1 << (memory_bytes / 4 / bucket_bytes).max(4).ilog2();
        let database = Database::open(directory, memory_bytes / 8)?;
        let position = database.read_position()?;
        // Another sixteenth is left for the buffers of saves and compactions.
        let cache_bytes = (memory_bytes / 16 * 13).saturating_sub(bucket_count * bucket_bytes);
        let mut state = Self {
            changes: AccountMap::default(),
            previous_changes: Arc::default(),
            saved: Arc::new(SavedAccounts::new(database, cache_bytes)?),
            position: position.unwrap_or_default(),
            durable_height: position.map_or(0, |position| position.block.height),
            max_change_count: bucket_count / 4 * 3,
            unsaved_bytes: 0,
            saved_at: Instant::now(),
            save: Task(None),
            compaction: Task(None),
        };
        if position.is_none() {
            state.update_account(&spec.issuer, |issuer| issuer.balance = spec.supply)?;
        }
        Ok(state)
    }

    pub(super) fn last_block(&self) -> BlockId {
        self.position.block
    }

    pub(super) fn create_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement {
            durable_height: self.durable_height,
            state_digest: Some(self.position.checksum.compute_digest()),
            ..Acknowledgement::durable_at(self.position.block.height)
        }
    }

    fn update_account<T>(
        &mut self,
        key: &AccountKey,
        update: impl FnOnce(&mut Account) -> T,
    ) -> io::Result<T> {
        let account = match self.changes.entry(*key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(match self.previous_changes.get(key) {
                Some(account) => *account,
                None => self.saved.load_account(key)?,
            }),
        };
        let previous = *account;
        let result = update(account);
        self.position.checksum.replace_account(key, previous, *account);
        Ok(result)
    }

    /// Returns the rule that `transfer` breaks, in which case nothing has changed.
    fn apply_transfer(&mut self, transfer: Transfer) -> io::Result<Result<(), String>> {
        let Transfer { amount, nonce, .. } = transfer;
        let result = self.update_account(&transfer.sender, |sender| {
            if nonce != sender.nonce {
                return Err(format!("has nonce {nonce}, expected {}", sender.nonce));
            }
            if amount > sender.balance {
                return Err(format!("has amount {amount}, above the balance {}", sender.balance));
            }
            *sender = Account { balance: sender.balance - amount, nonce: nonce + 1 };
            Ok(())
        })?;
        if result.is_ok() {
            // No balance exceeds the supply.
            self.update_account(&transfer.recipient, |recipient| recipient.balance += amount)?;
        }
        Ok(result)
    }

    /// `transfer` must be the last one that was applied.
    fn undo_transfer(&mut self, transfer: Transfer) -> io::Result<()> {
        let Transfer { amount, nonce, .. } = transfer;
        self.update_account(&transfer.recipient, |recipient| recipient.balance -= amount)?;
        self.update_account(&transfer.sender, |sender| {
            *sender = Account { balance: sender.balance + amount, nonce };
        })
    }

    /// Applies all payments of `body`, or none and returns why. Does not check their signatures.
    pub(super) fn apply_block(
        &mut self,
        block: BlockId,
        body: &[u8],
    ) -> io::Result<Result<(), String>> {
        let payments = split_payments(body);
        for (index, payment) in payments.iter().enumerate() {
            if let Err(reason) = self.apply_transfer(Transfer::decode(payment))? {
                for payment in payments[..index].iter().rev() {
                    self.undo_transfer(Transfer::decode(payment))?;
                }
                return Ok(Err(format!("payment {index} {reason}")));
            }
        }
        self.position.block = block;
        self.unsaved_bytes += body.len();
        Ok(Ok(()))
    }

    /// Starts a save if one is due. Returns false if the next block must wait for the current one.
    pub(super) fn poll_save(&mut self) -> io::Result<bool> {
        let is_full = self.changes.len() >= self.max_change_count
            || self.unsaved_bytes >= Ledger::MAX_UNSAVED_BYTES / 2;
        if self.save.is_running() {
            return Ok(!is_full);
        }
        if self.join_save()? && !self.compaction.is_running() {
            self.compaction.join()?;
            let saved = self.saved.clone();
            self.compaction = Task::spawn("ledger-compact", move || saved.database.compact_runs())?;
        }
        let has_new_blocks = self.position.block.height > self.durable_height;
        if is_full || (has_new_blocks && self.saved_at.elapsed() >= SAVE_INTERVAL) {
            self.start_save()?;
        }
        Ok(true)
    }

    /// Returns whether there was a save to wait for.
    fn join_save(&mut self) -> io::Result<bool> {
        Ok(self.save.join()?.inspect(|height| self.durable_height = *height).is_some())
    }

    /// The last save must have been joined.
    fn start_save(&mut self) -> io::Result<()> {
        let previous_changes = Arc::make_mut(&mut self.previous_changes);
        previous_changes.clear();
        std::mem::swap(previous_changes, &mut self.changes);
        let (saved, changes, position) =
            (self.saved.clone(), self.previous_changes.clone(), self.position);
        let save = move || saved.save_changes(position, &changes).map(|()| position.block.height);
        self.save = Task::spawn("ledger-save", save)?;
        (self.unsaved_bytes, self.saved_at) = (0, Instant::now());
        Ok(())
    }

    /// Makes every executed block durable.
    pub(super) fn flush_changes(&mut self) -> io::Result<()> {
        self.join_save()?;
        if self.position.block.height > self.durable_height {
            self.start_save()?;
            self.join_save()?;
        }
        Ok(())
    }
}
