//! Keeps every lane of the SHA-256 kernel busy with messages of different lengths.

use std::array;

use sha2::block_api::compress256;

use super::avx512::{Block, INITIAL_STATES, Kernel, LANE_COUNT, States};
use super::{Hash, Message};

/// One step of the kernel takes as long as about this many blocks of a single stream.
pub(super) const MIN_ACTIVE_COUNT: usize = 7;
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
    fn finish_alone(mut self, mut state: [u32; 8]) -> [u32; 8] {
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
pub(super) fn hash_twice<'a>(
    kernel: Kernel,
    messages: impl ExactSizeIterator<Item = Message<'a>>,
) -> Vec<Hash> {
    let (count, digests) = (messages.len(), hash_once(kernel, messages));
    let groups: Vec<_> = digests.iter().map(|states| kernel.hash_digests(states)).collect();
    let mut hashes = groups.into_flattened();
    hashes.truncate(count);
    hashes
}

/// Returns the final states of the messages, in groups of [`LANE_COUNT`]. A lane takes the next
/// message as soon as it is free.
fn hash_once<'a>(
    kernel: Kernel,
    messages: impl ExactSizeIterator<Item = Message<'a>>,
) -> Vec<States> {
    let mut digests = vec![States::default(); messages.len().div_ceil(LANE_COUNT)];
    let mut store_digest = |index: usize, state| {
        set_state(&mut digests[index / LANE_COUNT], index % LANE_COUNT, state);
    };
    let mut messages = messages.enumerate().fuse();
    let mut cursors = [None::<Cursor<'_>>; LANE_COUNT];
    let (mut states, mut blocks) = (States::default(), [[0; BLOCK_LENGTH]; LANE_COUNT]);
    let mut active_count = LANE_COUNT;
    while active_count >= MIN_ACTIVE_COUNT {
        active_count = 0;
        for (lane, (cursor, block)) in cursors.iter_mut().zip(&mut blocks).enumerate() {
            if let Some(finished) = cursor.take_if(|cursor| cursor.remaining_block_count == 0) {
                store_digest(finished.index, get_state(&states, lane));
            }
            if cursor.is_none() {
                *cursor = messages.next().map(|(index, parts)| Cursor::new(index, parts));
                set_state(&mut states, lane, get_state(&INITIAL_STATES, 0));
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
            store_digest(cursor.index, cursor.finish_alone(get_state(&states, lane)));
        }
    }
    digests
}

fn get_state(states: &States, lane: usize) -> [u32; 8] {
    array::from_fn(|index| states[index][lane])
}

fn set_state(states: &mut States, lane: usize, state: [u32; 8]) {
    states.iter_mut().zip(state).for_each(|(words, word)| words[lane] = word);
}
