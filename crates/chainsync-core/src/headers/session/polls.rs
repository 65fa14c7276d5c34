//! Asks a peer for its chain where the protocol may not announce a new tip. A Bitcoin node announces
//! nothing while it syncs, so its resolved claim says nothing about the blocks that arrived later.

use super::{Session, compute_silence_timeout};
use crate::Storage;
use crate::headers::Context;
use crate::meter::Seconds;
use crate::timeouts::REDIAL_INTERVAL;

/// Time between polls while no held block waits for one.
const POLL_INTERVAL: Seconds = 10.0;

/// Heights in the main log.
#[derive(Debug, Default)]
pub(super) struct Polls {
    /// The start of the last poll, and the height of the main tip then.
    last: Option<(Seconds, u64)>,
    /// The height of the main tip at the start of the last poll that was answered.
    answered_height: u64,
}

impl Polls {
    pub(super) fn record_reply(&mut self) {
        self.answered_height = self.last.map_or(0, |(_, height)| height);
    }
}

impl Session {
    fn may_have_unannounced_tip<S>(&self, context: &Context<'_, S>) -> bool {
        !self.has_skeleton() && context.peers[&self.id].claim().first_body_height != u64::MAX
    }

    fn start_poll<S: Storage>(&mut self, context: &Context<'_, S>) {
        (self.is_resolved, self.is_polled, self.advanced_at) = (false, true, context.now);
        self.polls.last = Some((context.now, context.tree.get_main_tip().id.height));
    }

    /// Opens a verified claim again after [`POLL_INTERVAL`].
    pub(in crate::headers) fn poll_claim<S: Storage>(&mut self, context: &Context<'_, S>) {
        if self.is_resolved
            && context.now - self.advanced_at > POLL_INTERVAL
            && self.may_have_unannounced_tip(context)
        {
            self.start_poll(context);
        }
    }

    /// Polls an outbound source that neither has the block at `height` nor has answered since that
    /// block arrived. Returns the height above which blocks wait for the reply, until a silence.
    pub(in crate::headers) fn await_poll<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        height: u64,
    ) -> Option<u64> {
        let (tree, peer) = (&*context.tree, &context.peers[&self.id]);
        if !(self.is_outbound() && peer.is_source() && self.may_have_unannounced_tip(context)) {
            return None;
        }
        let common_height = tree.find_fork(tree.get_pin(self.id)).id.height;
        let known_height = common_height.max(self.polls.answered_height);
        if known_height >= height {
            return None;
        }
        let age = self.polls.last.map_or(Seconds::INFINITY, |(at, _)| context.now - at);
        if self.is_resolved && age >= REDIAL_INTERVAL {
            self.start_poll(context);
            return Some(known_height);
        }
        let timeout = compute_silence_timeout(self.get_max_silence(), peer.link().round_trip);
        (self.is_resolved || (self.is_polled && age < timeout)).then_some(known_height)
    }

    /// Records that the main log has lost its blocks above `height`.
    pub(in crate::headers) fn truncate_polls(&mut self, height: u64) {
        self.polls.answered_height = self.polls.answered_height.min(height);
        self.polls.last.iter_mut().for_each(|(_, it)| *it = height.min(*it));
    }
}
