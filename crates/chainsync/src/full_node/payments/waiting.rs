//! Finds the logged payments that are not on their way to a block, for the status.

use std::collections::{BTreeSet, HashMap};

use bitcoin::Txid;

use super::calls::{RPC_VERIFY_ERROR, RPC_VERIFY_REJECTED, RefusalPolicy};
use super::index::{Entry, Index, ReplayState, collect_reachable};
use super::log::FILE_NAME;

/// Most refusals whose text is kept.
const MAX_REFUSAL_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Held,
    ReplacedAncestor,
    Refused,
}

/// Decides what the full node's refusal of the logged payment `id` means. A client must not be told
/// that a payment has failed while the sidecar sends it, and a refusal must not keep it held.
pub(super) fn decide_refusal_policy(index: &Index, id: Txid) -> Option<RefusalPolicy> {
    let (entries, entry) = (index.entries(), index.entries().get(&id)?);
    let is_unmined = |id: &Txid| entries.get(id).is_some_and(|it| it.state != ReplayState::Mined);
    let iter_parents = |id| entries[&id].inputs.iter().map(|it| it.txid).filter(is_unmined);
    let is_conflicted = |id: &Txid| entries[id].state == ReplayState::Conflicted;
    if !is_unmined(&id) || collect_reachable(vec![id], iter_parents).iter().any(is_conflicted) {
        return None;
    }
    // Before a replay is refused, a conflict that the log lacks may be the cause.
    let is_waiting = (entry.is_acknowledged
        && matches!(find_cause(index, id, entry), Some(Cause::Held | Cause::Refused)))
        || (entry.is_acknowledgeable()
            && index.list_conflicts(id).iter().all(|it| entries[it].is_cancelled));
    let has_refused_parent =
        iter_parents(id).any(|id| find_cause(index, id, &entries[&id]) == Some(Cause::Refused));
    let acknowledged_codes = match (is_waiting, has_refused_parent) {
        (false, _) => &[][..],
        (true, false) => &[RPC_VERIFY_REJECTED],
        (true, true) => &[RPC_VERIFY_REJECTED, RPC_VERIFY_ERROR],
    };
    Some(RefusalPolicy { id, acknowledged_codes, is_current: !entry.precedence.is_replaced })
}

/// Returns the payments that an uncommitted block has made invalid. None of them waits.
pub(super) fn collect_invalid(index: &Index) -> BTreeSet<Txid> {
    let conflicted = index.entries().iter().filter(|it| it.1.state == ReplayState::Conflicted);
    index.collect_with_descendants(conflicted.map(|it| *it.0).collect())
}

fn find_cause(index: &Index, id: Txid, entry: &Entry) -> Option<Cause> {
    let has_later_conflict = || index.iter_later_conflicts(id).next().is_some();
    if entry.state.is_settled() {
        None
    } else if !entry.precedence.is_replaced {
        entry.is_refused.then_some(Cause::Refused)
    } else if entry.is_held {
        // An entry without inputs is the id of a lost payment that is known to be replaced.
        (!entry.inputs.is_empty() && !has_later_conflict()).then_some(Cause::Held)
    } else {
        // Its sender sees it in the mempool, and has not replaced it.
        (entry.is_acknowledged && entry.is_listed && !entry.is_cancelled && !has_later_conflict())
            .then_some(Cause::ReplacedAncestor)
    }
}

/// The full node's answers to some of the replays since the last retry.
#[derive(Debug, Default)]
pub(super) struct RefusalTexts(HashMap<Txid, String>);

impl RefusalTexts {
    pub(super) fn record_text(&mut self, id: Txid, text: &dyn ToString) {
        if self.0.len() < MAX_REFUSAL_COUNT {
            self.0.insert(id, text.to_string());
        }
    }

    /// Returns the number of waiting payments, and why the first of them waits.
    pub(super) fn describe_waiting(&self, index: &Index) -> (usize, Option<String>) {
        let (invalid_ids, mut count) = (collect_invalid(index), 0);
        let entries = index.entries().iter().filter(|it| !invalid_ids.contains(it.0));
        let waiting = entries.filter_map(|(id, entry)| {
            Some((find_cause(index, *id, entry)?, !self.0.contains_key(id), entry.position, *id))
        });
        let reason = waiting.inspect(|_| count += 1).min().map(|(cause, .., id)| match cause {
            Cause::Held => format!(
                "{id} is held, because {FILE_NAME} has lost a record that may have replaced it; \
                 unless it is replaced, send it to the endpoint again"
            ),
            Cause::ReplacedAncestor => format!(
                "{id} is not broadcast, because it spends an output of a replaced payment; to undo \
                 that replacement, send the replaced payment to the endpoint again"
            ),
            Cause::Refused => {
                let text = self.0.get(&id).map_or("refuses it", String::as_str);
                let route = match index.entries()[&id].state.is_broadcast_from_log() {
                    true => "is broadcast only from the log",
                    false => "is not in the mempool",
                };
                format!("{id} {route}, because the full node {text}")
            }
        });
        (count, reason)
    }
}
