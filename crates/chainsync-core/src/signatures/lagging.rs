//! Whether a signer is behind the tip that a quorum of the others has named.

use super::history::{ARRIVAL_TIMEOUT, History};
use super::{Signatures, find_nth_highest};
use crate::Storage;
use crate::meter::Seconds;
use crate::tree::Tree;

impl Signatures {
    /// Updates [`crate::SignerRecord::quorum_height`]. Silence withdraws no block, and neither does
    /// a signer that is catching up from below this one.
    pub(super) fn update_quorum_height(&self, now: Seconds, tree: &mut Tree<impl Storage>) {
        let tip_height = tree.get_main_tip().id.height;
        let is_supported = |height: &u64| {
            let states =
                self.histories.values().filter_map(History::get_current).map(|it| it.state);
            let withdrawals = states.filter(|it| {
                it.tip.height < *height && (it.is_synced || it.tip.height >= tip_height)
            });
            self.histories.len() - withdrawals.count() >= self.quorum_size
        };
        let overdue = self.histories.values().filter(|it| it.is_synced() && it.is_overdue(now));
        let heights = overdue.clone().filter_map(History::get_latest).map(|it| it.state.tip.height);
        // The last heartbeat of a lost signer may not have arrived. So it may have named any tip that
        // another first named between the last one that did and its loss.
        let lost = self.histories.values().filter(|it| it.get_current().is_none());
        let heights = heights.chain(lost.filter_map(History::get_received_at).filter_map(|at| {
            overdue
                .clone()
                .filter_map(|it| it.find_unlocated_height(at..at + ARRIVAL_TIMEOUT))
                .max()
        }));
        tree.finality.update_sources(|it| {
            it.quorum_height = find_nth_highest(heights, self.quorum_size)
                .or(it.quorum_height.filter(is_supported))
                .filter(|height| *height > tip_height);
        });
    }

    /// Treats the end of an outage in which no other signer was heard like a start.
    pub(super) fn reset_heights_in_outage(&mut self) {
        let own_key = self.signer.as_ref().map(|signer| signer.key.public_key());
        let others = self.histories.iter_mut().filter(|(key, _)| Some(**key) != own_key);
        let others = Vec::from_iter(others.map(|(_, history)| history));
        if others.iter().all(|history| history.get_current().is_none()) {
            others.into_iter().for_each(History::reset_min_tip_height);
        }
    }

    /// Returns the highest height that a quorum may have named before this signer started, and that
    /// a live signer still names. A key that has not been heard may have named any height.
    fn find_start_height(&self) -> u64 {
        let get_height = |history: &History| history.get_min_tip_height().unwrap_or(u64::MAX);
        let height = find_nth_highest(self.histories.values().map(get_height), self.quorum_size);
        let live = self.histories.values().filter(|history| history.get_current().is_some());
        height.min(live.filter_map(History::get_min_tip_height).max()).unwrap_or(0)
    }

    /// Whether this signer would lower the quorum tip by being synced. Signers that have all gone
    /// silent cannot withdraw a wrong height, so one of them must still name it.
    pub(super) fn is_behind_quorum(&self, now: Seconds, tree: &Tree<impl Storage>) -> bool {
        let is_ahead = |height: &u64| *height > tree.get_main_tip().id.height;
        if is_ahead(&self.find_start_height()) {
            return true;
        }
        let quorum_height = tree.finality.get_sources().and_then(|it| it.quorum_height);
        let Some(height) = quorum_height.filter(is_ahead) else { return false };
        let mut heartbeats = self.histories.values().filter_map(History::get_current);
        // After a start, its own heartbeat precedes those of the others.
        let heard_count = self.histories.values().filter_map(History::get_received_at).count();
        let is_starting = self.started_at.is_none_or(|at| now - at < ARRIVAL_TIMEOUT);
        (is_starting && heard_count <= 1) || heartbeats.any(|it| it.state.tip.height >= height)
    }
}
