//! Takes memory from other requests, so that the head run can be requested.

use super::progress::{Progress, collect_progress};
use crate::MemoryClass;
use crate::bodies::Failure;
use crate::bodies::pass::Pass;
use crate::bodies::window::SlotKey;
use crate::meter::Seconds;
use crate::pieces::BodyScope;

/// A request that completes within this time frees its memory sooner by completing.
const IMMINENT_TIME: Seconds = 0.5;

/// Frees memory for the slot at `key`: first from the farthest requests, then from its own slowest.
/// If it `is_starved`, blocked replies and the farthest incomplete body give up theirs too.
pub(super) fn revoke_reservations(pass: &mut Pass, key: SlotKey, is_starved: bool) {
    let (now, head, memory) = (pass.now(), &pass.window().slots()[&key], pass.context.memory);
    let required = pass.compute_reservation(head).0 + memory.get_headroom(MemoryClass::Body);
    let (mut available, mut revoked) = (memory.budget().available(), Vec::new());
    for slot in pass.window().slots().values().rev().filter(|slot| slot.run != head.run) {
        for progress in collect_progress(now, pass.context.peers, slot) {
            if available < required && progress.transfer.arrival > IMMINENT_TIME {
                available += pass.compute_reservation(slot).1;
                revoked.push(progress.attempt);
            }
        }
    }
    if revoked.is_empty() {
        let mut progress = collect_progress(now, pass.context.peers, head);
        progress.retain(|it| it.attempt.reserved_at.is_some());
        // With memory for one copy only, a silent peer cannot keep it.
        let is_silent = matches!(
            progress[..], [it] if pass.get_peer(it.attempt.peer).0.link().is_timed_out(now)
        );
        progress.retain(|it| it.has_had_trial(pass));
        if is_starved && available < required {
            memory.budget().request_release();
            let slots = pass
                .window()
                .slots()
                .values()
                .rev()
                .filter(|it| !matches!(it.scope, BodyScope::Whole));
            let mut runs = slots.map(|slot| slot.run).filter(|run| *run != head.run);
            if let Some(run) = runs.find(|run| pass.transfers.find_idle_pieces(*run).is_some()) {
                pass.transfers.window.remove_assembly(run);
            }
        }
        for Progress { attempt, transfer, .. } in progress.into_iter().skip(usize::from(!is_silent))
        {
            // An adequately fast peer may start its reply late, so it keeps its request.
            if transfer.received_bytes == 0.0 && attempt.reserved_at == Some(attempt.sent_at) {
                pass.transfers.release_buffer(pass.context.peers, key, attempt);
            } else {
                let request = (attempt.peer, attempt.id);
                pass.transfers.fail(now, pass.context.peers, request, Failure::Timeout);
            }
        }
    }
    revoked.into_iter().for_each(|attempt| pass.cancel(attempt.peer, attempt.id));
}
