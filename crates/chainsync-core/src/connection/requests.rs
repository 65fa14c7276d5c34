//! The requests that one connection has sent, each of which may be answered once.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use crate::wire::{MAX_PIPELINED_REQUESTS, PayloadKind};
use crate::{BodyRequest, HeaderRequest, RequestId, Reservation};

/// A server without `Cancel` may never answer, so the oldest tombstones are dropped.
const MAX_TOMBSTONE_COUNT: usize = 4 * MAX_PIPELINED_REQUESTS;

/// A request that a payload answers, with the memory for that payload.
#[derive(Debug)]
pub enum Request {
    /// For a [`PayloadKind::Headers`] payload.
    Headers(HeaderRequest),
    /// For a [`PayloadKind::Bodies`] payload.
    Bodies(BodyRequest),
}

impl Request {
    pub(super) fn count_reserved_bytes(&self) -> usize {
        match self {
            Self::Headers(request) => request.reservation.bytes(),
            Self::Bodies(request) => request.reservation.bytes(),
        }
    }
}

/// The reply, other than a refusal, that a request may get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExpectedReply {
    Skeleton,
    Exactly(PayloadKind, u32),
    AtMost(PayloadKind, u32),
    /// One payload for each block.
    Blocks {
        count: u32,
        max_length: u32,
    },
}

impl ExpectedReply {
    pub(super) fn matches_payload(self, kind: PayloadKind, length: usize) -> bool {
        match self {
            Self::Skeleton | Self::Blocks { .. } => false,
            Self::Exactly(expected, exact) => kind == expected && length == exact as usize,
            Self::AtMost(expected, maximum) => kind == expected && length <= maximum as usize,
        }
    }
}

impl fmt::Display for ExpectedReply {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Skeleton => write!(formatter, "a skeleton"),
            Self::Blocks { count, .. } => write!(formatter, "{count} blocks"),
            Self::Exactly(kind, length) => write!(formatter, "{length} bytes of {kind:?}"),
            Self::AtMost(kind, length) => write!(formatter, "at most {length} bytes of {kind:?}"),
        }
    }
}

/// An unanswered request.
#[derive(Debug)]
pub(super) struct Pending {
    pub(super) expected: ExpectedReply,
    /// Absent for a skeleton, and after a cancel.
    pub(super) request: Option<Request>,
    /// See [`super::Context::unallocated`].
    pub(super) _unallocated: Option<Reservation>,
}

impl Pending {
    pub(super) fn new(expected: ExpectedReply, request: Option<Request>) -> Self {
        Self { expected, request, _unallocated: None }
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
    tombstones: VecDeque<(RequestId, ExpectedReply)>,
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
        self.tombstones.push_back((id, request.expected));
        true
    }

    /// See [`crate::Action::ReleaseBuffer`].
    pub(super) fn release_buffer(&mut self, id: RequestId) {
        if let Some(Pending { request: Some(Request::Bodies(request)), _unallocated, .. }) =
            self.active.get_mut(&id)
        {
            request.release_buffer();
            *_unallocated = None;
        }
    }

    pub(super) fn find_expected(&self, id: RequestId) -> Option<ExpectedReply> {
        let find_cancelled = || Some(self.tombstones.iter().find(|it| it.0 == id)?.1);
        self.active.get(&id).map(|pending| pending.expected).or_else(find_cancelled)
    }

    /// Removes the request that a reply names.
    pub(super) fn take(&mut self, id: RequestId) -> Result<Pending, UnknownId> {
        if let Some(request) = self.active.remove(&id) {
            return Ok(request);
        }
        let index = self.tombstones.iter().position(|(cancelled_id, _)| *cancelled_id == id);
        match index.and_then(|index| self.tombstones.remove(index)) {
            Some((_, expected)) => Ok(Pending::new(expected, None)),
            None if Some(id) > self.highest_id => Err(UnknownId::NeverSent),
            None if Some(id) <= self.highest_forgotten_id => Err(UnknownId::Forgotten),
            None => Err(UnknownId::Answered),
        }
    }

    pub(super) fn has_header_request(&self) -> bool {
        self.active.values().any(|pending| !matches!(pending.request, Some(Request::Bodies(_))))
    }

    pub(super) fn count_active(&self) -> usize {
        self.active.len()
    }

    /// Sums the longest payloads that may answer the requests, cancelled ones included.
    pub(super) fn count_expected_bytes(&self) -> usize {
        let cancelled = self.tombstones.iter().map(|(_, expected)| *expected);
        let get_length = |expected| match expected {
            ExpectedReply::Skeleton => 0,
            ExpectedReply::Blocks { count, max_length } => count as usize * max_length as usize,
            ExpectedReply::Exactly(_, length) | ExpectedReply::AtMost(_, length) => length as usize,
        };
        self.active.values().map(|pending| pending.expected).chain(cancelled).map(get_length).sum()
    }

    pub(super) fn count_reserved_bytes(&self) -> usize {
        let requests = self.active.values().filter_map(|pending| pending.request.as_ref());
        requests.map(Request::count_reserved_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;

    #[test]
    fn cancelled_request_frees_its_memory_and_is_answered_once() {
        let (mut requests, budget, id) = (Requests::default(), Budget::new(10), RequestId(7));
        let reservation = budget.try_reserve(10, 0).unwrap();
        let request = Request::Headers(HeaderRequest { max_length: 5, reservation });
        let expected = ExpectedReply::AtMost(PayloadKind::Headers, 5);
        requests.insert(id, Pending::new(expected, Some(request)));
        assert!(requests.cancel(id));
        assert_eq!(budget.used(), 0);
        assert_eq!(requests.take(id).unwrap().expected, expected);
        assert_eq!(requests.take(id).unwrap_err(), UnknownId::Answered);
        assert_eq!(requests.take(RequestId(8)).unwrap_err(), UnknownId::NeverSent);
    }

    #[test]
    fn tombstones_are_bounded() {
        let mut requests = Requests::default();
        for id in (0..5000).map(RequestId) {
            requests.insert(id, Pending::new(ExpectedReply::Skeleton, None));
            requests.cancel(id);
        }
        assert_eq!(requests.tombstones.len(), MAX_TOMBSTONE_COUNT);
        assert_eq!(requests.take(RequestId(0)).unwrap_err(), UnknownId::Forgotten);
    }
}
