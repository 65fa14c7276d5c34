//! One entry of the window, with its requests and failures.

use super::written::compute_disk_bytes;
use crate::meter::Seconds;
use crate::pieces::{BodyPart, BodyScope};
use crate::{PeerId, RequestId, Run};

/// How long a peer that failed to deliver a run is not asked for it again.
const EXCLUSION_DURATION: Seconds = 3.0;
/// More than the usual number of peers, so that liars cannot each have their failure forgotten.
const MAX_FAILURE_COUNT: usize = 256;

/// One request for a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Attempt {
    pub(crate) peer: PeerId,
    pub(crate) id: RequestId,
    pub(crate) sent_at: Seconds,
    /// When the reply should be complete.
    pub(crate) expected_at: Seconds,
    /// Since when it holds the memory for its reply, unless that is released.
    pub(crate) reserved_at: Option<Seconds>,
}

/// Names a slot, and orders slots by height and then by piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SlotKey {
    pub(in crate::bodies) height: u64,
    /// 0 for a whole run; otherwise one more than the index of the first piece.
    pub(super) piece_number: u8,
}

/// Returns the key of the whole run that starts at a height, which is the lowest at that height.
impl From<u64> for SlotKey {
    fn from(height: u64) -> Self {
        Self { height, piece_number: 0 }
    }
}

/// A run, or consecutive pieces of one body, that is queued, in flight, or verified and unwritten.
#[derive(Debug)]
pub(crate) struct Slot {
    pub(crate) run: Run,
    pub(in crate::bodies) scope: BodyScope,
    /// Total length of the bodies or pieces, if headers commit to it.
    pub(in crate::bodies) length: Option<usize>,
    /// The last height of `run` before any split. All members agree on it if `length` is known.
    pub(in crate::bodies) unsplit_last_height: u64,
    /// At most one for each peer, in the order of the peers' ids.
    pub(crate) attempts: Vec<Attempt>,
    pub(in crate::bodies) is_verified: bool,
    /// Set once a reply may have been discarded for exceeding its reservation.
    pub(in crate::bodies) needs_full_reservation: bool,
    /// The peers that did not deliver it, each with the end of its exclusion.
    pub(super) failures: Vec<(PeerId, Seconds)>,
    /// The offset of the whole run, also if the slot has only some pieces of it.
    pub(super) run_offset: u64,
}

impl Slot {
    pub(super) fn new(run: Run, scope: BodyScope, length: Option<usize>, run_offset: u64) -> Self {
        Self {
            run,
            scope,
            length,
            unsplit_last_height: run.last.height,
            attempts: Vec::new(),
            is_verified: false,
            needs_full_reservation: false,
            failures: Vec::new(),
            run_offset: if length.is_some() { run_offset } else { run.first_height },
        }
    }

    pub(in crate::bodies) fn key(&self) -> SlotKey {
        SlotKey {
            height: self.run.first_height,
            piece_number: self.part().map_or(0, |part| part.pieces.start + 1),
        }
    }

    pub(in crate::bodies) fn part(&self) -> Option<&BodyPart> {
        match &self.scope {
            BodyScope::Part(part) => Some(part),
            _ => None,
        }
    }

    pub(in crate::bodies) fn is_queued(&self) -> bool {
        !self.is_verified && self.attempts.is_empty()
    }

    fn search_attempts(&self, peer: PeerId) -> Result<usize, usize> {
        self.attempts.binary_search_by_key(&peer, |attempt| attempt.peer)
    }

    pub(in crate::bodies) fn find_attempt(&self, peer: PeerId) -> Option<Attempt> {
        self.search_attempts(peer).ok().map(|index| self.attempts[index])
    }

    pub(in crate::bodies) fn add_attempt(&mut self, attempt: Attempt) {
        let (Ok(index) | Err(index)) = self.search_attempts(attempt.peer);
        self.attempts.reserve_exact(1);
        self.attempts.insert(index, attempt);
    }

    pub(in crate::bodies) fn remove_attempt(&mut self, peer: PeerId) {
        if let Ok(index) = self.search_attempts(peer) {
            self.attempts.remove(index);
        }
    }

    pub(in crate::bodies) fn set_expected_time(&mut self, peer: PeerId, expected_at: Seconds) {
        if let Ok(index) = self.search_attempts(peer) {
            self.attempts[index].expected_at = expected_at;
        }
    }

    pub(in crate::bodies) fn set_reserved_time(
        &mut self,
        peer: PeerId,
        reserved_at: Option<Seconds>,
    ) {
        if let Ok(index) = self.search_attempts(peer) {
            self.attempts[index].reserved_at = reserved_at;
        }
    }

    /// Records that `peer` did not deliver the run. Unless it was busy, it is excluded for a while.
    pub(in crate::bodies) fn add_failure(&mut self, now: Seconds, peer: PeerId, is_busy: bool) {
        self.failures.retain(|(other, _)| *other != peer);
        self.failures.drain(..self.failures.len().saturating_sub(MAX_FAILURE_COUNT - 1));
        self.failures.push((peer, if is_busy { now } else { now + EXCLUSION_DURATION }));
    }

    /// Whether `peer` neither has a request for the run nor recently failed one.
    pub(in crate::bodies) fn is_peer_eligible(&self, now: Seconds, peer: PeerId) -> bool {
        self.find_attempt(peer).is_none()
            && self.failures.iter().all(|(other, until)| *other != peer || *until <= now)
    }

    pub(super) fn get_offset(&self) -> u64 {
        let part = self.length.and(self.part());
        let start =
            part.map(|it| usize::from(it.pieces.start) * it.assembly.layout().piece_length());
        self.run_offset + start.unwrap_or(0) as u64
    }

    pub(super) fn get_size(&self) -> u64 {
        self.compute_size(self.length)
    }

    /// The offset after the whole run, which is written as one.
    pub(super) fn get_run_end(&self) -> u64 {
        let body_length =
            self.length.and(self.part()).and_then(|it| it.assembly.find_body_length());
        self.run_offset + self.compute_size(body_length.or(self.length))
    }

    fn compute_size(&self, length: Option<usize>) -> u64 {
        let block_count = self.run.block_count();
        length.map_or(block_count as u64, |length| compute_disk_bytes(length + block_count))
    }
}
