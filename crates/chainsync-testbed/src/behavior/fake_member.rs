//! The announcements and requests of the `fake-member` behavior.
//!
//! The peer repeats what nodes announce, so it looks like a member that keeps up, and earns rank by
//! serving bodies that the fleet already has. It volunteers as an importer, and imports nothing.
//! Its skeleton offers every segment of headers, and it sends only the one that the node needs next.

use std::ops::RangeInclusive;
use std::time::Duration;

use chainsync_core::RequestId;
use chainsync_core::wire::{
    HeaderSegments, Importer, ImporterList, MAX_HAVE_RANGES, MAX_IMPORTER_COUNT, Message,
    SourceAccess,
};
use rangemap::RangeInclusiveSet;

use super::view::View;
use crate::chain::random::derive_seed;

const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(100);
const VOLUNTEER_INTERVAL: Duration = Duration::from_millis(500);
/// Forged ids are replaced at this interval, which evades their suspension.
const FORGED_ID_INTERVAL: Duration = Duration::from_secs(2);
/// With `announces_ahead`, the peer announces every body up to this far above the highest that a
/// node has.
const AHEAD_COUNT: u64 = 64;
/// It serves this many headers above those that the node has linked, which earns its trust.
const SERVED_HEADER_COUNT: u64 = 1024;
/// Unanswered requests with which the peer takes a node's uplink.
const MAX_REQUEST_COUNT: usize = 4;

/// Returns the heights of the bodies that `message` announces.
pub(super) fn list_announced_heights(message: &Message) -> Vec<RangeInclusive<u64>> {
    let mut ranges = match message {
        Message::Claim(claim) => {
            vec![claim.first_body_height.max(1)..=claim.last_body_height.unwrap_or(claim.height)]
        }
        Message::Have(ranges) => ranges.clone(),
        _ => Vec::new(),
    };
    ranges.retain(|range| !range.is_empty());
    ranges
}

fn create_volunteers(now: Duration, peer_seed: u64, forged_count: u8) -> Vec<Importer> {
    let round = now.div_duration_f64(FORGED_ID_INTERVAL) as u64;
    let first_id = (1 << 40) - round * MAX_IMPORTER_COUNT as u64;
    let ids = (first_id..).take(forged_count.into()).chain([derive_seed(peer_seed, 5)]);
    let create_entry = |id| Importer {
        id,
        access: SourceAccess::InOwnSite,
        stripe_exponent: 0,
        is_elected: true,
        age_milliseconds: 0,
    };
    ids.take(MAX_IMPORTER_COUNT).map(create_entry).collect()
}

/// The state of one connection.
#[derive(Debug, Default)]
pub(super) struct FakeMember {
    announced_heights: RangeInclusiveSet<u64>,
    announce_at: Duration,
    volunteer_at: Duration,
    /// The last height that the other side announced, until it is requested.
    offered_height: Option<u64>,
    request_count: u64,
    /// Whether the other side has sent a list for new blocks that has no answer yet.
    owes_tip_list: bool,
    /// The height up to which the other side has linked headers, and whether that has no answer yet.
    linked_height: u64,
    owes_segments: bool,
}

impl FakeMember {
    pub(super) fn record_offer(&mut self, height: u64) {
        self.offered_height = Some(height);
    }

    pub(super) fn record_message(&mut self, message: &Message) {
        self.owes_tip_list |= matches!(message, Message::Importers(it) if it.follower_id.is_some());
        if let Message::HeaderSegments(segments) = message {
            self.linked_height = segments.linked_height;
            self.owes_segments |= !segments.importers.is_empty();
        }
    }

    pub(super) fn has_segment(&self, end_height: u64) -> bool {
        end_height <= self.linked_height + SERVED_HEADER_COUNT
    }

    /// Answers each list of the importers of headers in kind.
    pub(super) fn poll_segments(
        &mut self,
        now: Duration,
        peer_seed: u64,
        forged_count: u8,
    ) -> Option<Message> {
        std::mem::take(&mut self.owes_segments).then(|| {
            let importers = create_volunteers(now, peer_seed, forged_count);
            let linked_height = self.linked_height;
            Message::HeaderSegments(HeaderSegments { linked_height, ends: Vec::new(), importers })
        })
    }

    pub(super) fn get_deadline(&self) -> Duration {
        self.announce_at
    }

    /// Announces the part of `fleet_heights` that is new on this connection.
    pub(super) fn poll_announcement(
        &mut self,
        now: Duration,
        view: &View<'_>,
        fleet_heights: &RangeInclusiveSet<u64>,
        announces_ahead: bool,
    ) -> Option<Message> {
        if now < self.announce_at {
            return None;
        }
        self.announce_at = now + ANNOUNCE_INTERVAL;
        let highest = fleet_heights.last().map_or(0, |range| *range.end());
        let ahead = 1..=highest.saturating_add(AHEAD_COUNT).min(view.tip_height).max(1);
        let held =
            if announces_ahead { &RangeInclusiveSet::from_iter([ahead]) } else { fleet_heights };
        let gaps = held.iter().flat_map(|range| self.announced_heights.gaps(range));
        let ranges: Vec<_> = gaps.take(MAX_HAVE_RANGES).collect();
        self.announced_heights.extend(ranges.iter().cloned());
        (!ranges.is_empty()).then_some(Message::Have(ranges))
    }

    /// Volunteers with the best access, under an id from `peer_seed` and `forged_count` of the
    /// lowest ids. All liars forge the same ones. It answers each list for new blocks in kind.
    pub(super) fn poll_volunteers(
        &mut self,
        now: Duration,
        peer_seed: u64,
        forged_count: u8,
    ) -> Option<Message> {
        let follower_id =
            std::mem::take(&mut self.owes_tip_list).then(|| derive_seed(peer_seed, 5));
        if follower_id.is_none() {
            if now < self.volunteer_at {
                return None;
            }
            self.volunteer_at = now + VOLUNTEER_INTERVAL;
        }
        let entries = create_volunteers(now, peer_seed, forged_count);
        // It asks for the longest wait before a request for its pieces.
        let turn = follower_id.map(|_| u8::MAX);
        Some(Message::Importers(ImporterList { entries, follower_id, turn }))
    }

    /// Requests the body that the other side announced last.
    pub(super) fn poll_request(
        &mut self,
        view: &View<'_>,
        unanswered_count: usize,
    ) -> Option<Message> {
        let is_due =
            |height: &mut u64| unanswered_count < MAX_REQUEST_COUNT && *height <= view.tip_height;
        let last = view.branch.get_id(self.offered_height.take_if(is_due)?).into();
        self.request_count += 1;
        Some(Message::GetBodies { id: RequestId(self.request_count), last, count: 1 })
    }
}
