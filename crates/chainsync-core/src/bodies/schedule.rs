//! Orders the steps of one scheduling pass: head run, trimming, duplicates, then new requests.

use std::collections::BTreeSet;

use super::distribution::Lane;
use super::hedge::duplicate_late_runs;
use super::pass::{Admission, Pass};
use super::pieces::is_division_useful;
use super::ranked::assign_ranked_runs;
use super::{Bodies, Context, Reconnect};
use crate::PeerId;
use crate::meter::Seconds;
use crate::tree::Result;

/// Only the head run, and no longer queue than this, makes the congestion critical.
const MAX_QUEUE_DELAY: Seconds = 30.0;
/// Time between two scans of all requests.
const SCAN_INTERVAL: Seconds = 0.05;
/// An executor is slower than the link if it has had a longer backlog for the following time. A
/// faster one has such a backlog too, briefly, whenever a late run arrives.
const MAX_FAST_EXECUTOR_BACKLOG: Seconds = 0.5;
const MAX_CATCH_UP_TIME: Seconds = 2.0;

impl Bodies {
    /// Sends and cancels requests. Returns the connections to replace.
    pub(crate) fn schedule_requests(
        &mut self,
        context: Context,
    ) -> Result<Vec<(PeerId, Reconnect)>> {
        let (now, window) = (context.now, &self.transfers.window);
        self.congestion.update(
            now,
            self.head.delay().max(self.assigner.queue_delay().min(MAX_QUEUE_DELAY) / 2.0),
        );
        let written_bytes =
            window.count_written_up_to(window.get_written_height(window.consumed_height()));
        let rate = self.congestion.get_rate();
        // A faster executor catches up after a gap, so only the link must not run out of work.
        let executor_backlog = written_bytes as f64 / rate / 2.0;
        if executor_backlog < MAX_FAST_EXECUTOR_BACKLOG {
            self.caught_up_at = now;
        }
        let is_executor_faster = now - self.caught_up_at <= MAX_CATCH_UP_TIME;
        let request_count: usize =
            self.transfers.sources.values().map(|it| it.requests.len()).sum();
        let open_bytes =
            window.estimate_queued_bytes() + request_count as f64 * window.mean_length();
        let idle_start = if is_executor_faster { open_bytes / rate } else { 0.0 };
        let pass = &mut Pass {
            idle_start,
            is_division_useful: is_division_useful(context.peers),
            context: Context { log: context.log, ..context },
            chain: &*self.chain,
            transfers: &mut self.transfers,
            congestion: &self.congestion,
            max_part_length: f64::INFINITY,
            max_member_split_height: u64::MAX,
            piece_offset: 0.0,
            deferred_since: None,
            admission: Admission::default(),
            preferred_members: Default::default(),
            executor_backlog,
        };
        pass.preferred_members = self.mirror_filter.select_members(pass);
        let is_scan_due = now - self.scanned_at >= SCAN_INTERVAL;
        if is_scan_due {
            pass.transfers.remove_empty_assemblies();
        }
        self.distribution.update(pass);
        let is_hedging = !self.policy.timeouts_only;
        let mut reconnects = self.head.advance(pass, &self.distribution, is_hedging)?;
        // The new connection must get the head run at once.
        for (id, _) in reconnects.iter().filter(|it| it.1 == Reconnect::HeadOfLine) {
            pass.transfers.sources.entry(*id).and_modify(|source| source.record.tried_at = None);
        }
        if is_scan_due {
            self.scanned_at = now;
            reconnects.extend(self.distribution.cancel_source_requests(pass));
            reconnects.extend(self.trimmer.trim_queues(pass, &self.head));
            if is_hedging {
                duplicate_late_runs(pass, &self.distribution, &self.head)?;
            }
        }
        self.distribution.assign_new_blocks(pass)?;
        for lane in [Lane::Import, Lane::Site, Lane::Spare] {
            assign_ranked_runs(pass, &mut self.distribution, lane)?;
        }
        if self.distribution.has_assignable_peer()
            || pass.window().iter_background(0).next().is_some()
        {
            self.assigner.assign_runs(pass, &self.distribution)?;
        }
        let replaced_ids: BTreeSet<_> = reconnects.iter().map(|it| it.0).collect();
        for (id, source) in &mut self.transfers.sources {
            source.is_replaced = replaced_ids.contains(id);
        }
        Ok(reconnects)
    }
}
