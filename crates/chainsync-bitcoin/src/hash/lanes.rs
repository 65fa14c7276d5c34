//! Keeps every lane of the SHA-256 kernel busy with messages of different lengths.

use sha2::block_api::compress256;

use super::kernel::{Block, INITIAL_STATE, Kernel, LANE_COUNT, State};
use super::{Hash, Message, hash_parts};

/// One step of the kernel takes as long as about this many blocks of a single stream.
const MIN_ACTIVE_COUNT: usize = 7;
const BLOCK_LENGTH: usize = size_of::<Block>();

/// The blocks of one padded message.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor<'a> {
    /// Of the message in its batch.
    index: usize,
    remaining_parts: Message<'a>,
    remaining_block_count: usize,
    bit_length: u64,
    has_started_padding: bool,
}

impl<'a> Cursor<'a> {
    fn new(index: usize, parts: Message<'a>) -> Self {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        Self {
            index,
            remaining_parts: parts,
            remaining_block_count: (length + 1 + size_of::<u64>()).div_ceil(BLOCK_LENGTH),
            bit_length: 8 * length as u64,
            has_started_padding: false,
        }
    }

    #[inline]
    fn read_block(&mut self, block: &mut Block) {
        self.remaining_block_count -= 1;
        match self.remaining_parts[0].split_first_chunk() {
            Some((bytes, rest)) => (*block, self.remaining_parts[0]) = (*bytes, rest),
            None => self.assemble_block(block),
        }
    }

    /// Reads a block that has the end of a part, or padding.
    fn assemble_block(&mut self, block: &mut Block) {
        *block = [0; BLOCK_LENGTH];
        let mut length = 0;
        loop {
            let [part, second, third] = self.remaining_parts;
            let (bytes, rest) = part.split_at(part.len().min(BLOCK_LENGTH - length));
            block[length..][..bytes.len()].copy_from_slice(bytes);
            length += bytes.len();
            self.remaining_parts[0] = rest;
            if length == BLOCK_LENGTH {
                return;
            } else if second.is_empty() && third.is_empty() {
                break;
            }
            self.remaining_parts = [second, third, &[]];
        }
        if !std::mem::replace(&mut self.has_started_padding, true) {
            block[length] = 0x80;
        }
        if self.remaining_block_count == 0 {
            block[BLOCK_LENGTH - 8..].copy_from_slice(&self.bit_length.to_be_bytes());
        }
    }

    /// Hashes the remaining blocks as a single stream.
    fn finish_alone(mut self, mut state: State) -> State {
        let mut block = [0; BLOCK_LENGTH];
        while self.remaining_block_count > 0 {
            self.read_block(&mut block);
            compress256(&mut state, &[block]);
            let (blocks, rest) = self.remaining_parts[0].as_chunks();
            compress256(&mut state, blocks);
            self.remaining_parts[0] = rest;
            self.remaining_block_count -= blocks.len();
        }
        state
    }
}

/// Computes the double SHA-256 of each message.
pub(super) fn hash_messages<'a>(
    kernel: impl Kernel,
    messages: impl ExactSizeIterator<Item = Message<'a>>,
) -> Vec<Hash> {
    if messages.len() < MIN_ACTIVE_COUNT {
        return messages.map(|parts| hash_parts(&parts)).collect();
    }
    let (count, digests) = (messages.len(), hash_once(kernel, messages));
    let groups: Vec<_> = digests.iter().map(|states| kernel.hash_digests(states)).collect();
    let mut hashes = groups.into_flattened();
    hashes.truncate(count);
    hashes
}

/// Returns the final states of the messages, in groups of [`LANE_COUNT`]. A lane takes the next
/// message as soon as it is free.
fn hash_once<'a, K: Kernel>(
    kernel: K,
    messages: impl ExactSizeIterator<Item = Message<'a>>,
) -> Vec<K::States> {
    let mut digests = vec![K::States::default(); messages.len().div_ceil(LANE_COUNT)];
    let mut store_digest = |index: usize, state| {
        K::set_state(&mut digests[index / LANE_COUNT], index % LANE_COUNT, state);
    };
    let mut messages = messages.enumerate().fuse();
    let mut cursors = [None::<Cursor<'_>>; LANE_COUNT];
    let (mut states, mut blocks) = (K::States::default(), [[0; BLOCK_LENGTH]; LANE_COUNT]);
    let mut active_count = LANE_COUNT;
    while active_count >= MIN_ACTIVE_COUNT {
        active_count = 0;
        for (lane, (cursor, block)) in cursors.iter_mut().zip(&mut blocks).enumerate() {
            if let Some(finished) = cursor.take_if(|cursor| cursor.remaining_block_count == 0) {
                store_digest(finished.index, K::get_state(&states, lane));
            }
            if cursor.is_none() {
                *cursor = messages.next().map(|(index, parts)| Cursor::new(index, parts));
                K::set_state(&mut states, lane, INITIAL_STATE);
            }
            if let Some(cursor) = cursor {
                cursor.read_block(block);
                active_count += 1;
            }
        }
        if active_count > 0 {
            kernel.compress(&mut states, &blocks);
        }
    }
    for (lane, cursor) in cursors.into_iter().enumerate() {
        if let Some(cursor) = cursor {
            store_digest(cursor.index, cursor.finish_alone(K::get_state(&states, lane)));
        }
    }
    digests
}

/// Computes the double SHA-256 of each pair.
pub(super) fn hash_pairs(kernel: impl Kernel, pairs: &[[Hash; 2]]) -> Vec<Hash> {
    let (groups, rest) = bytemuck::cast_slice::<_, Block>(pairs).as_chunks();
    let mut hashes = Vec::with_capacity(pairs.len());
    groups.iter().for_each(|blocks| hashes.extend(kernel.hash_blocks(blocks)));
    hashes.extend(rest.iter().map(|block| hash_parts(&[block])));
    hashes
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::avx512::Avx512;
    use super::super::create_message;
    use super::super::sha_extensions::ShaExtensions;
    use super::*;

    /// Compares `kernel` with the `sha2` crate.
    fn check_kernel(kernel: impl Kernel) {
        let check_messages = |messages: Vec<Message<'_>>| {
            let expected: Vec<_> = messages.iter().map(|parts| hash_parts(parts)).collect();
            assert_eq!(hash_messages(kernel, messages.into_iter()), expected);
        };
        let (mut rng, mut bytes) = (StdRng::seed_from_u64(1), vec![0; 1 << 16]);
        rng.fill(&mut bytes[..]);
        check_messages((0..300).map(|length| create_message(&bytes[..length])).collect());
        for _ in 0..2000 {
            let (count, max_exponent) = (rng.random_range(0..70), rng.random_range(0..14));
            let mut draw_part = |_| {
                let max_length = 1 << rng.random_range(0..=max_exponent);
                &bytes[rng.random_range(0..1 << 15)..][..rng.random_range(0..=max_length)]
            };
            check_messages((0..count).map(|_| std::array::from_fn(&mut draw_part)).collect());
            let pairs: Vec<[Hash; 2]> = (0..count).map(|_| rng.random()).collect();
            let expected = pairs.iter().map(|[left, right]| hash_parts(&[left, right]));
            assert_eq!(hash_pairs(kernel, &pairs), Vec::from_iter(expected));
        }
    }

    #[test]
    fn every_kernel_of_this_cpu_equals_a_single_stream() {
        Avx512::detect().into_iter().for_each(check_kernel);
        ShaExtensions::detect().into_iter().for_each(check_kernel);
    }
}
