//! Finds the blocks in the `blk*.dat` files of a Bitcoin-family full node.
//!
//! A record is the network's magic (4), a little-endian length (4) and a block, which starts with its
//! header. Zeros or the remains of older records may lie between two. If the directory has `xor.dat`,
//! each written byte is XORed with the byte of that key at its file offset modulo 8.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use chainsync_core::{BlockHash, Chain};

use super::OfflineError;

const PREFIX_LENGTH: usize = 8;
/// Bytes in one read of a search for the next record.
const SEARCH_LENGTH: usize = 64 << 10;

/// A record whose header has valid proof of work. Its body is not verified.
#[derive(Debug)]
pub(super) struct FileBlock {
    pub(super) hash: BlockHash,
    pub(super) header: Box<[u8]>,
    pub(super) length: u32,
    file_index: u32,
    offset: u64,
}

/// The block files of a full node. They are only read, and not trusted.
#[derive(Debug)]
pub struct BlockFiles {
    paths: Vec<PathBuf>,
    magic: [u8; 4],
    key: [u8; 8],
}

impl BlockFiles {
    /// Lists the files in `directory`, whose records start with `magic`.
    pub fn open(directory: &Path, magic: [u8; 4]) -> Result<Self, OfflineError> {
        let paths = list_block_files(directory).map_err(|it| describe_error(directory, it))?;
        let key_path = directory.join("xor.dat");
        let key = match fs::read(&key_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok([0; 8]),
            result => result.and_then(|bytes| {
                let reason = format!("its length is {}, expected 8", bytes.len());
                bytes.try_into().map_err(|_| io::Error::other(reason))
            }),
        };
        Ok(Self { paths, magic, key: key.map_err(|error| describe_error(&key_path, error))? })
    }

    pub(super) fn file_count(&self) -> usize {
        self.paths.len()
    }

    /// Returns the blocks in one file, in its order.
    pub(super) fn scan_file(
        &self,
        chain: &dyn Chain,
        file_index: usize,
    ) -> Result<Vec<FileBlock>, OfflineError> {
        let path = &self.paths[file_index];
        let blocks =
            File::open(path).and_then(|it| self.scan_records(chain, &it, file_index as u32));
        blocks.map_err(|error| describe_error(path, error))
    }

    fn scan_records(
        &self,
        chain: &dyn Chain,
        file: &File,
        file_index: u32,
    ) -> io::Result<Vec<FileBlock>> {
        let (file_length, mut blocks) = (file.metadata()?.len(), Vec::new());
        let mut bytes = vec![0; PREFIX_LENGTH + chain.header_length()];
        let mut search_offset = 0;
        while let Some(mut record_offset) = self.find_magic(file, search_offset, file_length)? {
            search_offset = record_offset + 1;
            while record_offset + bytes.len() as u64 <= file_length {
                self.read_bytes(file, record_offset, &mut bytes)?;
                let length = u32::from_le_bytes(bytes.as_chunks().0[1]);
                let (header, offset) =
                    (&bytes[PREFIX_LENGTH..], record_offset + PREFIX_LENGTH as u64);
                let hash = chain.hash_header(header);
                record_offset = offset + u64::from(length);
                if !bytes.starts_with(&self.magic)
                    || !(header.len()..=chain.max_body_length()).contains(&(length as usize))
                    || record_offset > file_length
                    || chain.check_header(header, &hash).is_err()
                {
                    break;
                }
                blocks.push(FileBlock { hash, header: header.into(), length, file_index, offset });
                // If no record follows, this one may be cut short by the next.
                search_offset = offset;
            }
        }
        Ok(blocks)
    }

    fn find_magic(&self, file: &File, start: u64, file_length: u64) -> io::Result<Option<u64>> {
        for offset in (start..file_length).step_by(SEARCH_LENGTH - (self.magic.len() - 1)) {
            let mut bytes = vec![0; (file_length - offset).min(SEARCH_LENGTH as u64) as usize];
            self.read_bytes(file, offset, &mut bytes)?;
            if let Some(index) = bytes.array_windows().position(|window| *window == self.magic) {
                return Ok(Some(offset + index as u64));
            }
        }
        Ok(None)
    }

    /// `body` has the length of `block`.
    pub(super) fn read_body(&self, block: &FileBlock, body: &mut [u8]) -> Result<(), OfflineError> {
        let path = &self.paths[block.file_index as usize];
        let result = File::open(path).and_then(|file| self.read_bytes(&file, block.offset, body));
        result.map_err(|error| describe_error(path, error))
    }

    fn read_bytes(&self, file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        file.read_exact_at(bytes, offset)?;
        let key = u64::from_le_bytes(self.key).rotate_right(8 * (offset % 8) as u32);
        let (words, rest) = bytes.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = (u64::from_le_bytes(*word) ^ key).to_le_bytes());
        rest.iter_mut().zip(key.to_le_bytes()).for_each(|(byte, key)| *byte ^= key);
        Ok(())
    }
}

fn list_block_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with("blk") && name.ends_with(".dat")) {
            paths.push(directory.join(name));
        }
    }
    if paths.is_empty() {
        return Err(io::Error::other(
            "it has no blk*.dat; name the full node's `blocks` directory",
        ));
    }
    paths.sort();
    Ok(paths)
}

fn describe_error(path: &Path, cause: io::Error) -> OfflineError {
    OfflineError::BlockFile { path: path.into(), cause }
}

#[cfg(test)]
mod tests {
    use chainsync_native::{ChainSpec, Miner, NativeChain};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_intact_record_is_found_among_padding_garbage_and_cut_records() {
        const MAGIC: [u8; 4] = *b"test";
        let chain = NativeChain::new(ChainSpec::default()).unwrap();
        let header = Miner::new(&chain).mine_header(1 << 31, 0, [0; 32]);
        for seed in 0..100 {
            let (mut rng, directory) =
                (SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
            let (key, mut content, mut expected) =
                (rng.random::<[u8; 8]>(), Vec::new(), Vec::new());
            for _ in 0..30 {
                let noise =
                    Vec::from_iter((0..rng.random_range(8..3000)).map(|_| rng.random::<u8>()));
                let body = [&header[..], &noise].concat();
                let record = [&MAGIC[..], &(body.len() as u32).to_le_bytes(), &body].concat();
                match rng.random_range(0..8) {
                    0 => content.resize(content.len() + rng.random_range(0..2 * SEARCH_LENGTH), 0),
                    1 => content.extend(MAGIC.iter().chain(&noise)),
                    2 => content.extend(&record[..rng.random_range(0..record.len())]),
                    _ => {
                        content.extend(record);
                        expected.push(body);
                    }
                }
            }
            content.iter_mut().zip(key.iter().cycle()).for_each(|(byte, key)| *byte ^= key);
            fs::write(directory.path().join("blk00000.dat"), content).unwrap();
            fs::write(directory.path().join("xor.dat"), key).unwrap();
            let files = BlockFiles::open(directory.path(), MAGIC).unwrap();
            let blocks = files.scan_file(&chain, 0).unwrap();
            let read_body = |block: &FileBlock| {
                let mut body = vec![0; block.length as usize];
                files.read_body(block, &mut body).map(|()| body).unwrap()
            };
            let bodies = Vec::from_iter(blocks.iter().map(read_body));
            assert!(expected.iter().all(|body| bodies.contains(body)), "seed {seed}");
        }
    }
}
