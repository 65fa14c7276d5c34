//! Remembers unanswered requests, because Bitcoin's messages carry no request ids.

use std::collections::VecDeque;

use chainsync_core::RequestId;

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
