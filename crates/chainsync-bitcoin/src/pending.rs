//! Remembers unanswered requests, because Bitcoin's messages carry no request ids.

use std::collections::{HashMap, VecDeque};

use chainsync_core::{BlockHash, RequestId};

/// Twice the blocks that a peer may owe, which leaves room for cancelled requests.
const MAX_SENT_BLOCK_COUNT: usize = 4096;

/// The requested blocks. A reply in the order of the requests is matched in constant time.
#[derive(Debug, Default)]
pub(crate) struct SentBlocks {
    requests: PendingRequests<BlockHash, MAX_SENT_BLOCK_COUNT>,
    /// The number of requests for the hashes with each first word.
    counts: HashMap<u64, u16>,
}

fn get_first_word(hash: BlockHash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl SentBlocks {
    pub(crate) fn insert(&mut self, id: RequestId, hash: BlockHash) {
        if self.requests.len() == MAX_SENT_BLOCK_COUNT {
            self.remove_at(0);
        }
        self.requests.insert(id, hash);
        *self.counts.entry(get_first_word(hash)).or_default() += 1;
    }

    /// See [`PendingRequests::remove_newest`].
    pub(crate) fn remove_newest(&mut self, hash: BlockHash) -> Option<RequestId> {
        let mut matches = self.requests.0.iter().map(|(_, requested)| *requested == hash);
        let index = match self.counts.get(&get_first_word(hash))? {
            1 => matches.position(|is_match| is_match),
            _ => matches.rposition(|is_match| is_match),
        };
        self.remove_at(index?)
    }

    fn remove_at(&mut self, index: usize) -> Option<RequestId> {
        let (id, hash) = self.requests.0.remove(index)?;
        let word = get_first_word(hash);
        if let Some(count @ 2..) = self.counts.remove(&word) {
            self.counts.insert(word, count - 1);
        }
        // An idle connection must not keep the memory of a deep pipeline.
        if self.counts.is_empty() {
            *self = Self::default();
        }
        Some(id)
    }
}

/// At most `CAPACITY` requests, oldest first.
///
/// A server may ignore a request, so an entry can stay unanswered forever. It is dropped once
/// `CAPACITY` newer ones are unanswered too.
#[derive(Debug, Default)]
pub(crate) struct PendingRequests<T, const CAPACITY: usize>(VecDeque<(RequestId, T)>);

impl<T, const CAPACITY: usize> PendingRequests<T, CAPACITY> {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn insert(&mut self, id: RequestId, request: T) {
        if self.0.len() == CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back((id, request));
    }

    /// Removes the newest request that matches. With the oldest, an ignored request would take
    /// the reply to its retry, and so on for every further retry.
    pub(crate) fn remove_newest(&mut self, is_match: impl Fn(&T) -> bool) -> Option<RequestId> {
        let index = self.0.iter().rposition(|(_, request)| is_match(request))?;
        self.0.remove(index).map(|(id, _)| id)
    }

    pub(crate) fn remove_by_id(&mut self, id: RequestId) -> Option<T> {
        let index = self.0.iter().position(|(pending_id, _)| *pending_id == id)?;
        self.0.remove(index).map(|(_, request)| request)
    }
}
