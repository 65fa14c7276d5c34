//! The requests that one connection has sent, each of which may be answered once.

use std::collections::{BTreeMap, VecDeque};

use chainsync_core::wire::{MAX_PIPELINED_REQUESTS, PayloadKind};
use chainsync_core::{BodyRequest, HeaderRequest, RequestId, Reservation};

/// A server without `Cancel` may never answer, so the oldest tombstones are dropped.
const MAX_TOMBSTONE_COUNT: usize = 4 * MAX_PIPELINED_REQUESTS;

/// An unanswered request.
#[derive(Debug)]
pub(super) enum Pending {
    Headers(HeaderRequest),
    Bodies {
        request: BodyRequest,
        _unallocated: Option<Reservation>,
    },
    Skeleton,
    /// The payload that a cancelled request may still get.
    Cancelled(Option<(PayloadKind, usize)>),
}

impl Pending {
    /// Returns the kind and the maximum length of the payload that answers the request.
    pub(super) fn get_payload_limit(&self) -> Option<(PayloadKind, usize)> {
        match self {
            Self::Headers(request) => Some((PayloadKind::Headers, request.max_length)),
            Self::Bodies { request, .. } => Some((PayloadKind::Bodies, request.max_length)),
            Self::Skeleton => None,
            Self::Cancelled(limit) => *limit,
        }
    }
}

/// Why an id names no unanswered request.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum UnknownId {
    NeverSent,
    Answered,
    /// Its tombstone may have been dropped.
    Forgotten,
}

#[derive(Debug, Default)]
pub(super) struct Requests {
    active: BTreeMap<RequestId, Pending>,
    tombstones: VecDeque<(RequestId, Option<(PayloadKind, u32)>)>,
    highest_id: Option<RequestId>,
    highest_forgotten_id: Option<RequestId>,
}

impl Requests {
    pub(super) fn insert(&mut self, id: RequestId, request: Pending) {
        self.highest_id = self.highest_id.max(Some(id));
        self.active.insert(id, request);
    }

    /// Drops the reservation of `id`. Returns whether its reply has yet to start.
    pub(super) fn cancel(&mut self, id: RequestId) -> bool {
        let Some(request) = self.active.remove(&id) else { return false };
        if self.tombstones.len() == MAX_TOMBSTONE_COUNT {
            let forgotten_id = self.tombstones.pop_front().map(|(id, _)| id);
            self.highest_forgotten_id = self.highest_forgotten_id.max(forgotten_id);
        }
        let limit = request.get_payload_limit().map(|(kind, length)| (kind, length as u32));
        self.tombstones.push_back((id, limit));
        true
    }

    /// Removes the request that a reply names.
    pub(super) fn take(&mut self, id: RequestId) -> Result<Pending, UnknownId> {
        if let Some(request) = self.active.remove(&id) {
            return Ok(request);
        }
        let index = self.tombstones.iter().position(|(cancelled_id, _)| *cancelled_id == id);
        match index.and_then(|index| self.tombstones.remove(index)) {
            Some((_, limit)) => {
                Ok(Pending::Cancelled(limit.map(|(kind, length)| (kind, length as usize))))
            }
            None if Some(id) > self.highest_id => Err(UnknownId::NeverSent),
            None if Some(id) <= self.highest_forgotten_id => Err(UnknownId::Forgotten),
            None => Err(UnknownId::Answered),
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::Budget;

    use super::*;

    #[test]
    fn cancelled_request_frees_its_memory_and_is_answered_once() {
        let (mut requests, budget, id) = (Requests::default(), Budget::new(10), RequestId(7));
        let reservation = budget.try_reserve(10, 0).unwrap();
        requests.insert(id, Pending::Headers(HeaderRequest { max_length: 5, reservation }));
        assert!(requests.cancel(id));
        assert_eq!(budget.used(), 0);
        assert_eq!(requests.take(id).unwrap().get_payload_limit(), Some((PayloadKind::Headers, 5)));
        assert_eq!(requests.take(id).unwrap_err(), UnknownId::Answered);
        assert_eq!(requests.take(RequestId(8)).unwrap_err(), UnknownId::NeverSent);
    }

    #[test]
    fn tombstones_are_bounded() {
        let mut requests = Requests::default();
        for id in (0..5000).map(RequestId) {
            requests.insert(id, Pending::Skeleton);
            requests.cancel(id);
        }
        assert_eq!(requests.tombstones.len(), MAX_TOMBSTONE_COUNT);
        assert_eq!(requests.take(RequestId(0)).unwrap_err(), UnknownId::Forgotten);
    }
}
