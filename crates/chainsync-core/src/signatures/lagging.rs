//! Whether a signer is behind the tip that a quorum of the others has named.

use super::history::{ARRIVAL_TIMEOUT, History};
use super::{Signatures, find_nth_highest};
use crate::Storage;
use crate::meter::Seconds;
use crate::tree::{Role, Tree};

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
        let heights = overdue.filter_map(History::get_latest).map(|it| it.state.tip.height);
        let trust = &mut tree.trust;
        trust.record.quorum_height = find_nth_highest(heights, self.quorum_size)
            .or(trust.record.quorum_height.filter(is_supported))
            .filter(|height| *height > tip_height && trust.role == Role::Signer);
    }

    /// Whether this signer would lower the quorum tip by being synced. Signers that have all gone
    /// silent cannot withdraw a wrong height, so one of them must still name it.
    pub(super) fn is_behind_quorum(&self, now: Seconds, tree: &Tree<impl Storage>) -> bool {
        let is_ahead = |height: &u64| *height > tree.get_main_tip().id.height;
        let Some(height) = tree.trust.record.quorum_height.filter(is_ahead) else { return false };
        let mut heartbeats = self.histories.values().filter_map(History::get_current);
        // After a start, its own heartbeat precedes those of the others.
        let heard_count = self.histories.values().filter_map(History::get_received_at).count();
        let is_starting = self.started_at.is_none_or(|at| now - at < ARRIVAL_TIMEOUT);
        (is_starting && heard_count <= 1) || heartbeats.any(|it| it.state.tip.height >= height)
    }
}
