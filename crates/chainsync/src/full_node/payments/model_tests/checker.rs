//! Checks the log against the true order of the sends.
//!
//! Two kinds of history have no decidable order, and either is accepted: a wallet's call that overlaps
//! a conflicting request, and the return of a payment that the log never had, unless a stale block has
//! it or its entry in the mempool predates an acknowledgment.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;

use super::super::log::PaymentLog;
use super::super::order::Source;
use super::super::waiting::RefusalTexts;
use super::full_node::get_number;
use super::{State, advance_clock};

type Times = BTreeMap<Txid, u64>;

#[derive(Default)]
pub(super) struct History {
    events: Vec<String>,
    /// The last accepted send of each payment.
    send_times: Times,
    /// The last send that has made it protected.
    protected_times: Times,
    /// The time of the mempool's entry at its last acknowledgment.
    acknowledged_times: Times,
    /// The start of its last acknowledged request.
    request_times: Times,
    record_times: Times,
    /// Those that are not protected yet, and have not left the mempool since their direct send.
    direct_ids: BTreeSet<Txid>,
    wallet_call_ids: BTreeSet<Txid>,
    /// Replacements that were void when they were removed, or when their input was spent again.
    abandoned_ids: BTreeSet<Txid>,
    /// Those that were void when an input of an ancestor was spent again.
    abandoned_descendant_ids: BTreeSet<Txid>,
}

impl History {
    pub(super) fn new(seed: u64) -> Self {
        Self { events: vec![format!("seed {seed}")], ..Self::default() }
    }

    pub(super) fn format_events(&self) -> String {
        self.events.join("\n")
    }

    pub(super) fn iter_sent_ids(&self) -> impl Iterator<Item = Txid> {
        self.send_times.keys().copied()
    }

    /// Whether the log has ever had `id`. It may have dropped it wrongly since.
    fn was_logged(&self, id: &Txid) -> bool {
        self.record_times.contains_key(id)
    }

    fn is_replaced_by(&self, id: Txid, later_id: Txid) -> bool {
        let record_time =
            self.record_times.get(&id).filter(|_| self.wallet_call_ids.contains(&later_id));
        let send_time = self.send_times.get(&id).unwrap_or(&u64::MAX);
        self.protected_times.get(&later_id) > Some(send_time).max(record_time)
    }
}

impl State {
    pub(super) fn print_event(&mut self, text: String) {
        let mempool = Vec::from_iter(self.node.mempool.keys().map(get_number));
        let mined = Vec::from_iter(self.node.blocks.iter().flatten().map(get_number));
        self.history.events.push(format!("{text} | mempool {mempool:?}, mined {mined:?}"));
    }

    fn fail_check(&self, id: Txid, text: &str) -> ! {
        panic!("{}\n{} {text}", self.history.format_events(), get_number(&id));
    }

    pub(super) fn list_logged(&self) -> BTreeSet<Txid> {
        self.sidecar.log.lock().index.entries().keys().copied().collect()
    }

    pub(super) fn record_send(&mut self, id: Txid) -> u64 {
        let time = advance_clock();
        // The child of a mined payment that the log never had is a later spend of its inputs.
        let mut ids = self.node.collect_ancestors(id, |_| false);
        ids.retain(|it| *it == id || (self.node.is_mined(it) && !self.history.was_logged(it)));
        self.history.send_times.extend(ids.into_iter().map(|id| (id, time)));
        self.print_event(format!("send {}", get_number(&id)));
        time
    }

    /// Like [`State::record_send`], for the parents that are mined during the request of their child.
    pub(super) fn record_ancestors(&mut self, ancestors: &[(Txid, Source)]) {
        for (id, _) in ancestors.iter().filter(|it| it.1 == Source::MinedAncestor) {
            self.record_send(*id);
        }
    }

    pub(super) fn record_wallet_send(&mut self, id: Txid) {
        self.history.wallet_call_ids.insert(id);
        self.record_send(id);
    }

    fn record_protection(&mut self, id: Txid, send_time: u64) {
        let time = self.history.protected_times.entry(id).or_default();
        *time = send_time.max(*time);
        self.print_event(format!("protect {}", get_number(&id)));
    }

    pub(super) fn record_acknowledgment(&mut self, id: Txid, start_time: u64, send_time: u64) {
        self.history.request_times.insert(id, start_time);
        let entry_time = self.node.mempool.get(&id).copied().unwrap_or(0);
        self.history.acknowledged_times.insert(id, entry_time.min(send_time));
        self.record_protection(id, send_time);
    }

    pub(super) fn send_directly(&mut self, id: Txid) {
        if self.node.submit_payment(id).is_ok() {
            self.history.direct_ids.insert(id);
            self.record_send(id);
        }
    }

    pub(super) fn record_poll(&mut self, listed_ids: &[Txid]) {
        self.history.direct_ids.retain(|id| !self.node.removed_ids.contains(id));
        for id in listed_ids {
            if self.list_logged().contains(id) && self.history.direct_ids.remove(id) {
                self.record_protection(*id, self.history.send_times[id]);
            }
        }
    }

    pub(super) fn record_removals(&mut self, mut ids: BTreeSet<Txid>) {
        ids.retain(|id| self.is_void(*id));
        self.history.abandoned_ids.extend(ids);
    }

    pub(super) fn load_wallet(&mut self, wallet_ids: &BTreeSet<Txid>) {
        for id in wallet_ids {
            let is_due = self.history.send_times.contains_key(id) && !self.node.has_payment(id);
            // If the log never had `id`, this is the same as a direct send.
            if is_due && self.node.submit_payment(*id).is_ok() && !self.history.was_logged(id) {
                self.record_send(*id);
            }
        }
    }

    pub(super) fn start_full_node(&mut self, wallet_ids: &BTreeSet<Txid>) {
        self.node.is_running = true;
        for (id, entry_time) in self.node.saved_mempool.clone() {
            if self.node.submit_payment(id).is_ok() {
                self.node.mempool.insert(id, entry_time);
                let is_later =
                    |it: Txid| self.history.acknowledged_times.get(&it) > Some(&entry_time);
                if !self.history.was_logged(&id) && !self.node.iter_conflicts(id).any(is_later) {
                    self.record_send(id);
                }
            }
        }
        self.load_wallet(wallet_ids);
        // The sidecar subscribes only after the load.
        self.node.published_ids.clear();
    }

    /// Whether the sidecar has seen a block with a conflict of `id`, or of an ancestor, that is not later.
    fn is_void(&self, id: Txid) -> bool {
        self.node.collect_ancestors(id, |_| false).into_iter().any(|id| {
            self.node.iter_conflicts(id).any(|mined_id| {
                self.sidecar.scanned_ids.contains(&mined_id)
                    && self.history.record_times.contains_key(&mined_id)
                    && !self.history.is_replaced_by(id, mined_id)
            })
        })
    }

    /// Checks that `change` stops only the conflicts of the payments that it logs or that return with
    /// those, and their descendants. It logs `acknowledged_ids` even if the log has them.
    pub(super) fn change_log<T>(
        &mut self,
        acknowledged_ids: &[Txid],
        change: impl FnOnce(&mut PaymentLog) -> T,
    ) -> T {
        let (log, old_ids) = (self.sidecar.log.clone(), self.list_logged());
        let replaced_ids = log.lock().index.list_replaced();
        let sequence = log.lock().get_sequence();
        let result = change(&mut log.lock());
        let mut ids = &self.list_logged() - &old_ids;
        // An ancestor that is ordered again counts as sent with its descendant, unless it was replaced.
        for id in acknowledged_ids {
            let send_time = self.history.send_times[id];
            for id in &self.node.collect_ancestors(*id, |_| false) & &old_ids {
                if log.lock().index.entries()[&id].sequence >= sequence
                    && !replaced_ids.contains(&id)
                {
                    let time = self.history.send_times.entry(id).or_default();
                    *time = send_time.max(*time);
                    ids.insert(id);
                }
            }
        }
        ids.extend(acknowledged_ids);
        let mut related_ids = Vec::from_iter(ids.clone());
        for &id in &ids {
            let is_removed =
                |it: Txid| self.history.protected_times.contains_key(&it) && !old_ids.contains(&it);
            // The log never had it, and no longer has its replacement.
            if !self.history.record_times.contains_key(&id)
                && self.node.iter_conflicts(id).any(is_removed)
            {
                self.record_send(id);
            }
            self.history.record_times.insert(id, advance_clock());
            let conflict_ids = log.lock().index.list_conflicts(id);
            related_ids.extend(&conflict_ids);
            let mut ids =
                log.lock().index.collect_with_descendants(Vec::from_iter(conflict_ids.clone()));
            ids.retain(|id| self.is_void(*id));
            self.history.abandoned_descendant_ids.extend(ids);
            self.record_removals(conflict_ids);
            self.print_event(format!(
                "record {}, replaced: {}",
                get_number(&id),
                log.lock().index.is_replaced(&id)
            ));
        }
        let descendant_ids = log.lock().index.collect_with_descendants(Vec::from_iter(ids));
        for id in descendant_ids.iter().filter(|id| replaced_ids.contains(id)) {
            let index = &log.lock().index;
            related_ids.extend(index.list_conflicts(*id).iter().filter(|_| !index.is_replaced(id)));
        }
        // The next scan finds a reorg, which ends the revivals anyway.
        if self.sidecar.scanned_ids.iter().all(|id| self.node.is_mined(id)) {
            let related_ids = log.lock().index.collect_with_descendants(related_ids);
            for id in log.lock().index.list_replaced() {
                if !replaced_ids.contains(&id) && !related_ids.contains(&id) && !self.is_void(id) {
                    self.fail_check(id, "is stopped by an unrelated payment");
                }
            }
        }
        result
    }

    /// A descendant counts again once no ancestor has a conflict that was sent or logged after it.
    fn is_abandoned(&self, id: Txid) -> bool {
        let History { send_times, record_times, .. } = &self.history;
        let has_later_conflict = |id: &Txid| {
            self.node.iter_conflicts(*id).any(|conflict_id| {
                [send_times, record_times].iter().any(|it| it.get(&conflict_id) > it.get(id))
            })
        };
        self.history.abandoned_ids.contains(&id)
            || (self.history.abandoned_descendant_ids.contains(&id)
                && self.node.collect_ancestors(id, |_| false).iter().any(has_later_conflict))
    }

    /// Whether a protected payment that still counts has replaced `id` or a logged ancestor.
    fn is_revived(&self, id: Txid) -> bool {
        let is_mined = |id: &Txid| self.node.is_mined(id) || self.sidecar.scanned_ids.contains(id);
        let (history, ids) = (&self.history, self.node.collect_ancestors(id, is_mined));
        let is_replaced = |&id: &Txid| {
            self.node.iter_conflicts(id).any(|later_id| {
                history.is_replaced_by(id, later_id)
                    && !self.is_void(later_id)
                    && !self.is_abandoned(later_id)
            })
        };
        // A peer cannot use a payment whose parent it never gets, or that a commit has made invalid.
        let is_usable = |id: &Txid| {
            history.was_logged(id)
                && !self.node.iter_conflicts(*id).any(|it| self.node.is_committed(&it))
        };
        !is_mined(&id) && ids.iter().all(is_usable) && ids.iter().any(is_replaced)
    }

    /// A replay of a payment that the log counts as replaced only evicts another, and is not broadcast.
    pub(super) fn check_replay(&self, id: Txid) {
        if !self.sidecar.log.lock().index.is_replaced(&id) && self.is_revived(id) {
            self.fail_check(id, "is replayed although it is replaced");
        }
    }

    pub(super) fn check_relay(&self) {
        if let Some(id) = self.sidecar.relay.0.lock().iter().find(|id| self.is_revived(**id)) {
            self.fail_check(*id, "is broadcast although it is replaced");
        }
    }

    pub(super) fn check_idle_state(&mut self) {
        self.fill_relay();
        let (history, node, logged_ids) = (&self.history, &self.node, self.list_logged());
        let sent_ids = self.sidecar.relay.0.lock().clone();
        if let Some(id) = node.mempool.keys().find(|id| !logged_ids.contains(*id)) {
            self.fail_check(*id, "is not logged");
        }
        // A block has a payment that `id` had replaced, and its sender has not replaced `id` itself.
        let has_lost = |id: Txid| {
            let is_earlier_winner = |it: Txid| {
                node.is_mined(&it)
                    && history.protected_times.contains_key(&it)
                    && history.is_replaced_by(it, id)
            };
            let is_later =
                |it: Txid| history.send_times.get(&it) > history.protected_times.get(&id);
            node.iter_conflicts(id).any(is_earlier_winner) && !node.iter_conflicts(id).any(is_later)
        };
        let is_excused = |id: &Txid, request_time: Option<&u64>| {
            let time = history.protected_times.get(id);
            // An acknowledgment follows each conflict of an ancestor that was logged before its request.
            let is_earlier = |it: Txid| {
                history.was_logged(&it)
                    && history.record_times.get(&it).max(history.send_times.get(&it)) < request_time
            };
            node.spends[id].lock_height > node.blocks.len()
                || node.iter_conflicts(*id).any(|it| {
                    node.is_mined(&it)
                        || (history.send_times.get(&it) > time && !has_lost(it) && !is_earlier(it))
                        || (history.wallet_call_ids.contains(id)
                            && history.record_times.get(&it) > time)
                })
        };
        for id in history.protected_times.keys() {
            let ids = node.collect_ancestors(*id, |it| node.is_mined(it));
            // The mined ancestors of a direct payment are not logged.
            let is_covered =
                history.acknowledged_times.contains_key(id) || ids.is_subset(&logged_ids);
            if is_covered
                && !node.is_mined(id)
                && !sent_ids.contains(id)
                && !ids
                    .iter()
                    .any(|it| is_excused(it, history.request_times.get(id).filter(|_| it != id)))
            {
                self.fail_check(*id, "is lost");
            }
        }
        let index = &self.sidecar.log.lock().index;
        let stuck_ids = Vec::from_iter(logged_ids.iter().filter(|id| {
            let ids = node.collect_ancestors(**id, |it| node.is_mined(it));
            let mut conflict_ids = ids.iter().flat_map(|it| node.iter_conflicts(*it));
            !index.is_replaced(id)
                && !node.has_payment(id)
                && !conflict_ids.any(|it| node.is_mined(&it))
        }));
        if RefusalTexts::default().describe_waiting(index).0 < stuck_ids.len() {
            self.fail_check(*stuck_ids[0], "or another payment waits without a report");
        }
    }
}
