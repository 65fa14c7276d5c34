//! Keeps every lane of the SHA-256 kernel busy with messages of different lengths.

use std::ops::Range;

use sha2::block_api::compress256;

use super::kernel::{Block, INITIAL_STATE, Kernel, LANE_COUNT, State};
use super::{Hash, Message, hash_parts};

/// One step of the kernel takes as long as about this many blocks of a single stream.
const MIN_ACTIVE_COUNT: usize = 7;
const BLOCK_LENGTH: usize = size_of::<Block>();
/// A lane copies this much of its message at a time. Most transactions fit, and all lanes together
/// stay in the first-level cache.
const CHUNK_LENGTH: usize = 16 * BLOCK_LENGTH;
/// Longer messages start first, so that the lanes end together.
const MAX_SHORT_LENGTH: usize = 2048;

/// One message, and a chunk of it as padded blocks.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(64))]
struct Lane<'a> {
    /// The padding may add a block.
    blocks: [Block; CHUNK_LENGTH / BLOCK_LENGTH + 1],
    /// Of the message in its batch; `None` while the lane is idle.
    index: Option<usize>,
    /// `None` once `blocks` has the padding.
    remaining_parts: Option<Message<'a>>,
    copied_length: usize,
}

impl Lane<'_> {
    const IDLE: Self = Self {
        blocks: [[0; BLOCK_LENGTH]; _],
        index: None,
        remaining_parts: None,
        copied_length: 0,
    };

    /// Copies the next chunk to `blocks`, and returns their number; 0 after the last chunk.
    #[inline]
    fn load_chunk(&mut self) -> usize {
        let Some(parts) = &mut self.remaining_parts else { return 0 };
        let (bytes, mut length) = (self.blocks.as_flattened_mut(), 0);
        for part in parts.iter_mut().filter(|part| !part.is_empty()) {
            let (head, rest) = part.split_at(part.len().min(CHUNK_LENGTH - length));
            match <&[u8; 4]>::try_from(head) {
                // A version or a lock time, for which a call of `memcpy` costs more than the copy.
                Ok(word) => bytes[length..][..4].copy_from_slice(word),
                Err(_) => bytes[length..][..head.len()].copy_from_slice(head),
            }
            (*part, length) = (rest, length + head.len());
        }
        self.copied_length += length;
        if length < CHUNK_LENGTH {
            bytes[length] = 0x80;
            bytes[length + 1..][..BLOCK_LENGTH].fill(0);
            length = (length + 1 + size_of::<u64>()).next_multiple_of(BLOCK_LENGTH);
            bytes[length - 8..length]
                .copy_from_slice(&(8 * self.copied_length as u64).to_be_bytes());
            self.remaining_parts = None;
        }
        length / BLOCK_LENGTH
    }

    /// Hashes the blocks in `unread` and the remaining chunks as a single stream.
    fn finish_alone(&mut self, mut state: State, unread: Range<usize>) -> State {
        compress256(&mut state, &self.blocks[unread]);
        while let count @ 1.. = self.load_chunk() {
            compress256(&mut state, &self.blocks[..count]);
        }
        state
    }
}

/// Computes the double SHA-256 of each message.
pub(super) fn hash_messages<'a>(
    kernel: impl Kernel,
    messages: impl ExactSizeIterator<Item = Message<'a>> + Clone,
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
    messages: impl ExactSizeIterator<Item = Message<'a>> + Clone,
) -> Vec<K::States> {
    let mut digests = vec![K::States::default(); messages.len().div_ceil(LANE_COUNT)];
    let mut store_digest = |index: usize, state| {
        K::set_state(&mut digests[index / LANE_COUNT], index % LANE_COUNT, state);
    };
    let is_long = |(_, parts): &(_, Message<'_>)| {
        parts.iter().map(|part| part.len()).sum::<usize>() > MAX_SHORT_LENGTH
    };
    let messages = messages.enumerate();
    let mut messages = messages.clone().filter(is_long).chain(messages.filter(|it| !is_long(it)));
    let (mut lanes, mut states) = ([Lane::IDLE; LANE_COUNT], K::States::default());
    // The unread blocks of each lane. They are apart from it, so that they update as vectors.
    let (mut starts, mut ends) = ([0u8; LANE_COUNT], [0u8; LANE_COUNT]);
    let mut idle_mask = 0u32;
    loop {
        // One mask costs fewer mispredicted branches than a test of each lane.
        let mut due_mask = !idle_mask
            & (0..LANE_COUNT).fold(0, |mask, it| mask | u32::from(starts[it] == ends[it]) << it);
        while due_mask != 0 {
            let lane_index = due_mask.trailing_zeros() as usize;
            due_mask &= due_mask - 1;
            let lane = &mut lanes[lane_index];
            if lane.remaining_parts.is_none() {
                if let Some(index) = lane.index.take() {
                    store_digest(index, K::get_state(&states, lane_index));
                }
                if let Some((index, parts)) = messages.next() {
                    (lane.index, lane.remaining_parts, lane.copied_length) =
                        (Some(index), Some(parts), 0);
                    K::set_state(&mut states, lane_index, INITIAL_STATE);
                } else {
                    idle_mask |= 1 << lane_index;
                }
            }
            (starts[lane_index], ends[lane_index]) = (0, lane.load_chunk() as u8);
        }
        if (idle_mask.count_ones() as usize) > LANE_COUNT - MIN_ACTIVE_COUNT {
            break;
        }
        let blocks = std::array::from_fn(|it| &lanes[it].blocks[usize::from(starts[it])]);
        kernel.compress(&mut states, &blocks);
        starts = std::array::from_fn(|it| ends[it].min(starts[it] + 1));
    }
    for (lane_index, lane) in lanes.iter_mut().enumerate() {
        if let Some(index) = lane.index {
            let unread = starts[lane_index].into()..ends[lane_index].into();
            store_digest(index, lane.finish_alone(K::get_state(&states, lane_index), unread));
        }
    }
    digests
}

/// Computes the double SHA-256 of each pair.
pub(super) fn hash_pairs(kernel: impl Kernel, pairs: &[[Hash; 2]]) -> Vec<Hash> {
    let (groups, rest) = bytemuck::cast_slice::<_, Block>(pairs).as_chunks();
    let mut hashes = Vec::with_capacity(pairs.len());
    groups.iter().for_each(|blocks| hashes.extend(kernel.hash_blocks(blocks)));
    if rest.len() < MIN_ACTIVE_COUNT {
        hashes.extend(rest.iter().map(|block| hash_parts(&[block])));
    } else {
        let blocks = std::array::from_fn(|index| rest[index.min(rest.len() - 1)]);
        hashes.extend(&kernel.hash_blocks(&blocks)[..rest.len()]);
    }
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
        check_messages(
            (0..3 * CHUNK_LENGTH).map(|length| create_message(&bytes[..length])).collect(),
        );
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
