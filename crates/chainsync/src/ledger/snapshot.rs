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
    let mut decoder = ChunkDecoder::new(reader.read_chunk()?.unwrap_or_default())?;
    let mut run = database.start_run(Position {
        block: reader.manifest().block,
        checksum: decoder.expected_checksum,
    })?;
    while let Some(chunk) = reader.read_chunk()? {
        decoder.decode_chunk(chunk, |key, account| run.write_account(key, account))?;
    }
    decoder.verify_checksum()?;
    run.finish()
}

fn describe_defect(defect: &str) -> io::Error {
    io::Error::other(format!("the snapshot has {defect}"))
}

/// Parses the chunks of one snapshot, in order.
pub(super) struct ChunkDecoder {
    expected_checksum: LedgerChecksum,
    checksum: LedgerChecksum,
    previous_key: Option<AccountKey>,
}

impl ChunkDecoder {
    pub(super) fn new(first_chunk: &[u8]) -> io::Result<Self> {
        let bytes = first_chunk.try_into().map_err(|_| describe_defect("no checksum"))?;
        let expected_checksum = LedgerChecksum(u128::from_le_bytes(bytes));
        Ok(Self { expected_checksum, checksum: LedgerChecksum::default(), previous_key: None })
    }

    pub(super) fn decode_chunk(
        &mut self,
        chunk: &[u8],
        mut write_account: impl FnMut(&AccountKey, Account) -> io::Result<()>,
    ) -> io::Result<()> {
        let (records, []) = chunk.as_chunks::<RECORD_LENGTH>() else {
            return Err(describe_defect("a partial account"));
        };
        for (&key, account) in records.iter().map(decode_record) {
            if self.previous_key.replace(key) >= Some(key) {
                return Err(describe_defect("keys that do not ascend"));
            }
            self.checksum.replace_account(&key, Account::default(), account);
            write_account(&key, account)?;
        }
        Ok(())
    }

    pub(super) fn verify_checksum(self) -> io::Result<()> {
        if self.checksum != self.expected_checksum {
            return Err(describe_defect("accounts that do not match its checksum"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use chainsync_core::codec_harness::mutate_bytes;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn decode_chunks(chunks: &[Vec<u8>]) -> io::Result<Vec<(AccountKey, Account)>> {
        let (mut decoder, mut accounts) = (ChunkDecoder::new(&chunks[0])?, Vec::new());
        for chunk in &chunks[1..] {
            decoder.decode_chunk(chunk, |key, account| {
                accounts.push((*key, account));
                Ok(())
            })?;
        }
        decoder.verify_checksum().map(|()| accounts)
    }

    /// Returns the checksum's chunk and then chunks of `chunk_length` accounts.
    fn encode_chunks(accounts: &[(AccountKey, Account)], chunk_length: usize) -> Vec<Vec<u8>> {
        let mut checksum = LedgerChecksum::default();
        for (key, account) in accounts {
            checksum.replace_account(key, Account::default(), *account);
        }
        let chunks = accounts.chunks(chunk_length).map(|accounts| {
            accounts.iter().flat_map(|(key, account)| encode_record(key, *account)).collect()
        });
        [checksum.0.to_le_bytes().to_vec()].into_iter().chain(chunks).collect()
    }

    #[test]
    fn chunks_round_trip_and_mutated_or_unsorted_ones_are_refused() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let accounts = (0..rng.random_range(2..9))
                .map(|_| (rng.random(), Account::decode(rng.random())))
                .collect::<BTreeMap<AccountKey, _>>();
            let (mut accounts, chunk_length) = (Vec::from_iter(accounts), rng.random_range(1..5));
            let chunks = encode_chunks(&accounts, chunk_length);
            assert_eq!(decode_chunks(&chunks).unwrap(), accounts);

            let (mut mutated, index) = (chunks.clone(), rng.random_range(0..chunks.len()));
            mutated[index] = mutate_bytes(&chunks[index], &mut rng);
            assert_eq!(decode_chunks(&mutated).is_ok(), mutated == chunks);
            assert!(decode_chunks(&chunks[..chunks.len() - 1]).is_err());

            // These have a matching checksum.
            let index = rng.random_range(1..accounts.len());
            match rng.random() {
                true => accounts.swap(index - 1, index),
                false => accounts[index].0 = accounts[index - 1].0,
            }
            assert!(decode_chunks(&encode_chunks(&accounts, chunk_length)).is_err());
        }
    }
}
