//! The ledger's snapshot format: one chunk with the checksum, then the accounts in the order of their keys.

use std::io;

use chainsync::{SnapshotReader, SnapshotWriter};
use chainsync_native::{Account, AccountKey, LedgerChecksum};

use super::database::{Database, Position};
use super::table::{RECORD_LENGTH, decode_record, encode_record};

pub(super) const FORMAT: &str = "chainsync-ledger-1";
const CHUNK_LENGTH: usize = RECORD_LENGTH << 16;

/// Writes `accounts`, which are sorted by key. Fails unless they add up to `expected_checksum`.
pub(super) fn export_accounts(
    expected_checksum: LedgerChecksum,
    accounts: impl Iterator<Item = io::Result<(AccountKey, Account)>>,
    mut writer: SnapshotWriter,
) -> io::Result<()> {
    let (mut checksum, mut chunk) = (LedgerChecksum::default(), Vec::with_capacity(CHUNK_LENGTH));
    if writer.write_chunk(&expected_checksum.0.to_le_bytes()).is_break() {
        return Ok(());
    }
    for result in accounts {
        let (key, account) = result?;
        // Whether a default account is stored depends on the blocks that were rejected or reverted.
        if account == Account::default() {
            continue;
        }
        if chunk.len() == CHUNK_LENGTH {
            if writer.write_chunk(&chunk).is_break() {
                return Ok(());
            }
            chunk.clear();
        }
        checksum.replace_account(&key, Account::default(), account);
        chunk.extend_from_slice(&encode_record(&key, account));
    }
    if checksum != expected_checksum {
        let message = "the saved accounts do not match their checksum";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    if writer.write_chunk(&chunk).is_continue() {
        writer.finish();
    }
    Ok(())
}

/// Writes the snapshot into the empty `database`, all or nothing.
pub(super) fn import_accounts(
    database: &Database,
    reader: &mut SnapshotReader<'_>,
) -> io::Result<()> {
    let describe_defect = |defect| io::Error::other(format!("the snapshot has {defect}"));
    let first_chunk = reader.read_chunk()?.and_then(|chunk| chunk.try_into().ok());
    let expected_checksum =
        LedgerChecksum(u128::from_le_bytes(first_chunk.ok_or(describe_defect("no checksum"))?));
    let mut run = database
        .start_run(Position { block: reader.manifest().block, checksum: expected_checksum })?;
    let (mut checksum, mut previous_key) = (LedgerChecksum::default(), None);
    while let Some(chunk) = reader.read_chunk()? {
        let (records, []) = chunk.as_chunks::<RECORD_LENGTH>() else {
            return Err(describe_defect("a partial account"));
        };
        for (&key, account) in records.iter().map(decode_record) {
            if previous_key.replace(key) >= Some(key) {
                return Err(describe_defect("keys that do not ascend"));
            }
            checksum.replace_account(&key, Account::default(), account);
            run.write_account(&key, account)?;
        }
    }
    if checksum != expected_checksum {
        return Err(describe_defect("accounts that do not match its checksum"));
    }
    run.finish()
}
