//! The sliding window of bodies between the executed height and the download front.

use std::collections::{BTreeMap, VecDeque};

use crate::meter::Seconds;
use crate::wire::{MAX_RUN_BYTES, MAX_RUN_COUNT};
use crate::{BlockId, Chain, HeaderRecords, PeerId, RequestId, Run};

/// How long a peer that failed to deliver a run is not asked for it again.
const EXCLUSION_DURATION: Seconds = 3.0;
/// More than the usual number of peers, so that liars cannot each have their refusal forgotten.
const MAX_REFUSAL_COUNT: usize = 256;

/// One request for a run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempt {
    pub(crate) peer: PeerId,
    pub(crate) id: RequestId,
    pub(crate) sent_at: Seconds,
    /// The arrival time that was predicted when it was sent.
    pub(crate) expected_at: Seconds,
}

#[derive(Clone, Copy, Debug)]
struct WrittenRun {
    first_height: u64,
    bytes: u64,
}

/// A run that is not yet written: queued without attempts, in flight with some, or verified.
#[derive(Debug)]
pub(crate) struct Slot {
    pub(crate) run: Run,
    /// Total body length, if headers commit to it.
    pub(crate) length: Option<usize>,
    pub(crate) attempts: Vec<Attempt>,
    /// When it was first requested.
    pub(crate) requested_at: Option<Seconds>,
    pub(crate) is_verified: bool,
    /// Set once a reply may have been discarded for exceeding its reservation.
    pub(crate) needs_full_reservation: bool,
    exclusions: Vec<(PeerId, Seconds)>,
    /// The senders of the latest busy and not-found replies, with repetitions.
    refusals: VecDeque<PeerId>,
}

impl Slot {
    pub(crate) fn is_queued(&self) -> bool {
        self.attempts.is_empty() && !self.is_verified
    }

    pub(crate) fn has_failed(&self) -> bool {
        !self.exclusions.is_empty()
    }

    pub(crate) fn exclude(&mut self, now: Seconds, peer: PeerId) {
        self.exclusions.retain(|(_, until)| *until > now);
        self.exclusions.push((peer, now + EXCLUSION_DURATION));
    }

    pub(crate) fn add_refusal(&mut self, peer: PeerId) {
        self.refusals.truncate(MAX_REFUSAL_COUNT - 1);
        self.refusals.push_front(peer);
    }

    pub(crate) fn was_refused_by(&self, peer: PeerId) -> bool {
        self.refusals.contains(&peer)
    }

    /// Whether `peer` neither has a request for the run nor recently failed one.
    pub(crate) fn admits(&self, now: Seconds, peer: PeerId) -> bool {
        self.attempts.iter().all(|attempt| attempt.peer != peer)
            && self.exclusions.iter().all(|(other, until)| *other != peer || *until <= now)
    }
}

#[derive(Debug)]
pub(crate) struct Window {
    /// By first height. Below the executed height, a slot is a repair.
    pub(crate) slots: BTreeMap<u64, Slot>,
    /// Highest height that is in a slot or written.
    pub(crate) end_height: u64,
    /// Each written run that is not yet executed, by last height.
    written: BTreeMap<u64, WrittenRun>,
    pub(crate) written_bytes: u64,
    /// Moving average, used where headers do not commit to a length.
    pub(crate) mean_length: f64,
}

impl Window {
    pub(crate) fn new(end_height: u64) -> Self {
        Self {
            slots: BTreeMap::new(),
            end_height,
            written: BTreeMap::new(),
            written_bytes: 0,
            mean_length: 250_000.0,
        }
    }

    pub(crate) fn estimate_length(&self, slot: &Slot) -> f64 {
        slot.length.map_or(self.mean_length, |length| length as f64)
    }

    /// Reply length that a request for `slot` holds memory for. Holding `max_length` for each of
    /// many small blocks would leave the link idle; see `journal/bitcoin-reservations.md`.
    pub(crate) fn get_reserved_length(&self, slot: &Slot, max_length: usize) -> usize {
        match slot.length {
            Some(length) => length,
            None if slot.needs_full_reservation => max_length,
            None => max_length.min((2.0 * self.mean_length) as usize),
        }
    }

    /// Height up to which every body above `executed_height` is written.
    pub(crate) fn get_written_height(&self, executed_height: u64) -> u64 {
        self.get_head(executed_height).map_or(self.end_height, |slot| slot.run.first_height - 1)
    }

    /// The lowest slot that the executor is waiting for.
    pub(crate) fn get_head(&self, executed_height: u64) -> Option<&Slot> {
        self.slots.range(executed_height + 1..).next().map(|(_, slot)| slot)
    }

    pub(crate) fn find_slot(&mut self, run: Run) -> Option<&mut Slot> {
        self.slots.get_mut(&run.first_height).filter(|slot| slot.run == run)
    }

    pub(crate) fn is_missing(&self, height: u64) -> bool {
        let slot = self.slots.range(..=height).next_back();
        slot.is_some_and(|(_, slot)| height <= slot.run.last.height)
    }

    /// Adds the blocks in `records`, grouped into runs. `stored` has the length of each body that
    /// the store already holds. With `max_count` 1, no run has more than one block.
    pub(crate) fn insert_blocks(
        &mut self,
        chain: &dyn Chain,
        first_height: u64,
        records: &HeaderRecords,
        stored: &[Option<u32>],
        max_count: u32,
    ) {
        let mut open: Option<(Run, Option<usize>, bool)> = None;
        for ((height, record), stored) in (first_height..).zip(records.iter()).zip(stored) {
            let length = stored.or_else(|| chain.parse_header(record.header).body_length);
            let length = length.map(|length| length as usize);
            let last = BlockId { height, hash: record.hash };
            // Runs break at fixed heights, so that nodes hold and request the same runs.
            if let (Some((run, Some(total), is_stored)), Some(length)) = (&mut open, length)
                && *is_stored == stored.is_some()
                && *total + length <= MAX_RUN_BYTES
                && !(height - 1).is_multiple_of(max_count.min(MAX_RUN_COUNT).into())
            {
                run.last = last;
                *total += length;
            } else if let Some((run, length, is_stored)) =
                open.replace((Run { first_height: height, last }, length, stored.is_some()))
            {
                self.insert_run(run, length, is_stored);
            }
        }
        if let Some((run, length, is_stored)) = open {
            self.insert_run(run, length, is_stored);
        }
    }

    fn insert_run(&mut self, run: Run, length: Option<usize>, is_stored: bool) {
        self.end_height = self.end_height.max(run.last.height);
        if is_stored {
            return self.add_written(run, length.unwrap_or(0));
        }
        let (attempts, exclusions) = (Vec::new(), Vec::new());
        let slot = Slot {
            run,
            length,
            attempts,
            requested_at: None,
            is_verified: false,
            needs_full_reservation: false,
            refusals: VecDeque::new(),
            exclusions,
        };
        self.slots.insert(run.first_height, slot);
    }

    pub(crate) fn add_written(&mut self, run: Run, length: usize) {
        // A write occupies whole pages, which also bounds the number of entries.
        let disk_bytes = crate::round_up_capacity(length).min(length + 4096).max(64 << 10) as u64;
        let written = WrittenRun { first_height: run.first_height, bytes: disk_bytes };
        self.insert_written(run.last.height, written);
        self.mean_length += (length as f64 - self.mean_length) / 16.0;
    }

    fn insert_written(&mut self, last_height: u64, run: WrittenRun) {
        self.written_bytes += run.bytes;
        self.written_bytes -= self.written.insert(last_height, run).map_or(0, |old| old.bytes);
    }

    /// Frees the quota of executed runs, and returns their bytes.
    pub(crate) fn release_executed(&mut self, executed_height: u64) -> u64 {
        let mut bytes = 0;
        while let Some(entry) = self.written.first_entry().filter(|e| *e.key() <= executed_height) {
            bytes += entry.remove().bytes;
        }
        self.written_bytes -= bytes;
        bytes
    }

    /// Bytes of the unexecuted runs that end at or below `height`.
    pub(crate) fn count_written_up_to(&self, height: u64) -> u64 {
        self.written.range(..=height).map(|(_, run)| run.bytes).sum()
    }

    /// Returns the highest height at which a requested run may start, so that it and all that is
    /// written or missing below it fit in `quota`. Far runs thus never keep a gap from being
    /// filled, and the run after `executed_height` fits whatever its length.
    /// A body of unknown length counts as `max_length`.
    pub(crate) fn find_quota_height(
        &self,
        executed_height: u64,
        quota: u64,
        max_length: usize,
    ) -> u64 {
        let Some(head) = self.get_head(executed_height) else { return u64::MAX };
        let head_height = head.run.first_height;
        let mut written = self.written.range(head_height..).peekable();
        let written_above: u64 = written.clone().map(|(_, run)| run.bytes).sum();
        let mut bytes = (self.written_bytes - written_above) as f64;
        for (height, slot) in self.slots.range(head_height..) {
            while let Some((_, run)) = written.next_if(|(last, _)| *last < height) {
                bytes += run.bytes as f64;
            }
            bytes += slot.length.unwrap_or(max_length) as f64;
            if bytes > quota as f64 {
                return (height - 1).max(executed_height + 1);
            }
        }
        u64::MAX
    }

    /// Forgets everything above `height`, and returns the slots that reach above it. The window
    /// then ends below the first of them, so that a refill covers its lower part again.
    pub(crate) fn truncate(&mut self, height: u64) -> Vec<Slot> {
        let straddling = self.slots.range(..=height).next_back().map(|(_, slot)| slot.run);
        let straddling = straddling.filter(|run| run.last.height > height);
        let end_height = straddling.map_or(height, |run| run.first_height - 1);
        self.end_height = self.end_height.min(end_height);
        for run in self.written.split_off(&(end_height + 1)).into_values() {
            self.written_bytes -= run.bytes;
            // The lower part of a run stays staged, and its length is not known.
            if run.first_height <= end_height {
                self.insert_written(end_height, run);
            }
        }
        self.slots.split_off(&(end_height + 1)).into_values().collect()
    }
}
