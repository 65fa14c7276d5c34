//! The calls that the endpoint, the tracker and the subscriber make to the log, in their order.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::task::Poll;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use serde_json::{Value, json};

use super::super::LogView;
use super::super::admission::{PartContext, review_calls};
use super::super::calls::PaymentCalls;
use super::super::index::{ReplayState, Settlement};
use super::super::input_locks::InputGuard;
use super::super::log::PaymentLog;
use super::super::order::{AcknowledgedPayment, Acknowledgment, Source};
use super::super::record::Acceptance;
use super::super::replay::Replay;
use super::full_node::get_number;
use super::{State, World, advance_clock};

async fn yield_step() {
    let mut has_yielded = false;
    std::future::poll_fn(|_| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await;
}

impl State {
    fn build_calls(&self, ids: &[Txid]) -> PaymentCalls {
        let calls = ids.iter().map(|id| {
            let hex = hex::encode(self.node.build_payment(*id).bytes);
            json!({ "method": "sendrawtransaction", "params": [hex] })
        });
        PaymentCalls::parse_request(Value::from_iter(calls).to_string().as_bytes()).unwrap()
    }

    /// Returns those of `ids` that the endpoint passes on.
    fn admit_calls(&self, ids: &[Txid], context: &PartContext) -> Vec<Txid> {
        let (index, calls) = (&self.sidecar.log.lock().index, self.build_calls(ids));
        let review = review_calls(index, &calls, context, |it| Txid::from_byte_array([it[0]; 32]));
        let is_admitted = |index: &usize| {
            !review.refusals.contains_key(index)
                && !review.replaced_parents.iter().any(|(other_index, parent_id)| {
                    other_index == index && self.node.mempool.contains_key(parent_id)
                })
        };
        (0..ids.len()).filter(is_admitted).map(|index| ids[index]).collect()
    }

    fn scan_block(&self, log: &PaymentLog, ids: &[Txid]) -> Settlement {
        let mut settlement = Settlement::default();
        for id in ids {
            log.index.extend_settlement(&mut settlement, *id, &self.node.list_inputs(*id));
        }
        settlement
    }

    pub(super) fn mark_blocks(&mut self) {
        let mut log = self.sidecar.log.lock();
        let mined_ids = BTreeSet::from_iter(self.node.blocks.concat());
        if !mined_ids.is_superset(&self.sidecar.scanned_ids) {
            log.index.reset_states(ReplayState::is_settled);
        }
        let settlement = self.scan_block(&log, &self.node.blocks.concat());
        log.index.mark_settlement(settlement);
        self.sidecar.scanned_ids = mined_ids;
    }

    fn scan_blocks(&mut self) {
        self.mark_blocks();
        let (log, old_ids) = (self.sidecar.log.clone(), self.list_logged());
        let height = self.sidecar.commit_barrier.limit_height(self.node.committed_height as u64);
        for block in &self.node.blocks[..height as usize] {
            let settlement = self.scan_block(&log.lock(), block);
            log.lock().remove_settled(settlement).unwrap();
        }
        self.record_removals(&old_ids - &self.list_logged());
    }

    pub(super) fn receive_notifications(&mut self) {
        let source = Source::Notification(self.sidecar.log.lock().get_sequence());
        self.sidecar.notifications.extend(self.node.published_ids.drain(..).map(|id| (id, source)));
    }

    pub(super) fn fill_relay(&mut self) {
        self.check_relay();
        let view = LogView(self.sidecar.log.clone());
        let mut ids = Vec::from_iter(self.node.mempool.keys().copied());
        view.correct_listing(&mut ids, false);
        self.sidecar.relay.0.lock().clear();
        for id in ids {
            let submit = |_| self.sidecar.relay.0.lock().insert(id);
            view.submit_unless_replaced(id, self.node.build_payment(id).bytes, submit);
        }
        self.check_relay();
    }
}

impl World {
    /// Returns `None` if the full node is down. Each call of another thread is in a later step.
    async fn call_full_node(&self) -> Option<()> {
        self.get_state().receive_notifications();
        yield_step().await;
        self.get_state().node.is_running.then_some(())
    }

    async fn lock_inputs(&self, ids: &[Txid]) -> InputGuard {
        let inputs = ids.iter().flat_map(|id| self.get_state().node.list_inputs(*id)).collect();
        let locks = self.get_state().sidecar.locks.clone();
        locks.lock_inputs(inputs).await
    }

    async fn log_observed(&self, observed: &[(Txid, Source)]) -> Option<()> {
        let build_payment = |it: &(Txid, Source)| (self.get_state().node.build_payment(it.0), it.1);
        let payments = Vec::from_iter(observed.iter().map(build_payment));
        let ids = Vec::from_iter(observed.iter().map(|it| it.0));
        let contested =
            self.get_state().change_log(&[], |log| log.add_uncontested(&payments).unwrap());
        if !contested.is_empty() {
            self.call_full_node().await?;
            let lookups =
                Vec::from_iter(contested.iter().map(|it| self.get_state().node.look_up(&it.0.id)));
            yield_step().await;
            for (item, lookup) in contested.into_iter().zip(lookups) {
                let add_payment =
                    |log: &mut PaymentLog| log.add_contested(&[item], &[lookup], &ids);
                self.get_state().change_log(&[], add_payment).unwrap();
            }
        }
        Some(())
    }

    /// Returns whether the full node had each of `ids`, or a later payment has replaced it.
    async fn log_accepted(
        &self,
        ids: &[Txid],
        guard: &InputGuard,
        start_sequence: u64,
        was_unlocked: bool,
    ) -> Option<bool> {
        self.call_full_node().await?;
        let (mut payments, mut ancestors, mut missing_ids) = (Vec::new(), Vec::new(), Vec::new());
        let mut mined_unix_seconds = HashMap::new();
        for id in ids {
            let node = &self.get_state().node;
            mined_unix_seconds.extend(node.is_mined(id).then(|| (*id, advance_clock())));
            let acceptance = node
                .mempool
                .get(id)
                .map(|it| Acceptance { unix_seconds: *it, fee_rate: node.spends[id].fee });
            payments.push(AcknowledgedPayment { payment: node.build_payment(*id), acceptance });
            missing_ids.extend((!node.has_payment(id)).then_some(*id));
            let is_excluded = |it: &Txid| node.is_committed(it) || !node.has_payment(it);
            for id in node.collect_ancestors(*id, is_excluded) {
                let source =
                    if node.is_mined(&id) { Source::MinedAncestor } else { Source::Ancestor };
                ancestors.extend((!ids.contains(&id)).then_some((id, source)));
            }
        }
        yield_step().await;
        ancestors.retain(|it| !self.get_state().list_logged().contains(&it.0));
        let inputs =
            Vec::from_iter(ancestors.iter().flat_map(|it| self.get_state().node.list_inputs(it.0)));
        let ancestor_guard = guard.try_lock_others(inputs.into_iter())?;
        self.get_state().record_ancestors(&ancestors);
        self.log_observed(&ancestors).await?;
        drop(ancestor_guard);
        ancestors.iter().all(|it| self.get_state().list_logged().contains(&it.0)).then_some(())?;
        yield_step().await;
        let state = &mut *self.get_state();
        let acknowledgment = Acknowledgment {
            payments,
            mined_unix_seconds,
            start_sequence,
            was_unlocked,
            ..Acknowledgment::default()
        };
        let orphan_ids = state.change_log(ids, |log| log.add_acknowledged(acknowledgment).unwrap());
        let index = &state.sidecar.log.lock().index;
        Some(orphan_ids.is_empty() && missing_ids.iter().all(|id| index.is_replaced(id)))
    }

    async fn wait_for_replay(&self) {
        while !self.get_state().sidecar.has_replayed {
            yield_step().await;
        }
    }

    pub(super) async fn serve_request(self, ids: Vec<Txid>) -> Option<()> {
        let last_indices = Arc::new(self.get_state().build_calls(&ids).index_last_spends());
        let parts = self.get_state().build_calls(&ids).list_parts();
        for part in parts {
            let context =
                PartContext { end_index: part.end, last_indices: Arc::clone(&last_indices) };
            self.wait_for_replay().await;
            let guard = self.lock_inputs(&ids[part.clone()]).await;
            let _registration = self.get_state().sidecar.commit_barrier.register_request();
            let (sequence, start_time) =
                (self.get_state().sidecar.log.lock().get_sequence(), advance_clock());
            let (admitted_ids, mut sends) =
                (self.get_state().admit_calls(&ids[part], &context), Vec::new());
            for id in admitted_ids {
                self.call_full_node().await?;
                let state = &mut *self.get_state();
                if state.node.submit_payment(id).is_ok() {
                    sends.push((id, state.record_send(id)));
                }
            }
            let accepted_ids = Vec::from_iter(sends.iter().map(|it| it.0));
            self.log_accepted(&accepted_ids, &guard, sequence, false).await?.then_some(())?;
            sends.into_iter().for_each(|(id, time)| {
                self.get_state().record_acknowledgment(id, start_time, time)
            });
        }
        Some(())
    }

    pub(super) async fn serve_wallet_call(self, id: Txid) {
        self.wait_for_replay().await;
        let _registration = self.get_state().sidecar.commit_barrier.register_request();
        let (sequence, start_time) =
            (self.get_state().sidecar.log.lock().get_sequence(), advance_clock());
        yield_step().await;
        if self.get_state().node.submit_payment(id).is_err() {
            return;
        }
        self.get_state().record_wallet_send(id);
        yield_step().await;
        let guard = self.lock_inputs(&[id]).await;
        for _ in 0..5 {
            if let Some(is_present) = self.log_accepted(&[id], &guard, sequence, true).await {
                // It may take any position within its call.
                let state = &mut *self.get_state();
                state.record_send(id);
                if is_present {
                    state.record_acknowledgment(id, start_time, start_time);
                }
                return;
            }
        }
    }

    pub(super) async fn deliver_notifications(self) {
        let batch = std::mem::take(&mut self.get_state().sidecar.notifications);
        let _guard = self.lock_inputs(&Vec::from_iter(batch.iter().map(|it| it.0))).await;
        while self.log_observed(&batch).await.is_none() {}
    }

    pub(super) async fn poll_mempool(self) -> Option<()> {
        let (log, locks) = {
            let sidecar = &self.get_state().sidecar;
            (sidecar.log.clone(), sidecar.locks.clone())
        };
        let start_sequence = log.lock().get_sequence();
        self.call_full_node().await?;
        let listed_ids = Vec::from_iter(self.get_state().node.mempool.keys().copied());
        self.call_full_node().await?;
        let mut new_ids = listed_ids.clone();
        new_ids.retain(|id| {
            log.lock().is_unordered(id) && self.get_state().node.mempool.contains_key(id)
        });
        yield_step().await;
        let mut guard = locks.create_guard();
        new_ids.retain(|id| guard.try_extend(&self.get_state().node.list_inputs(*id)));
        self.log_observed(&Vec::from_iter(new_ids.iter().map(|id| (*id, Source::Listing)))).await?;
        drop(guard);
        self.get_state().record_poll(&listed_ids);
        self.get_state().scan_blocks();
        let mut replay = Replay::new(&mut log.lock(), &listed_ids, start_sequence, false).unwrap();
        log.lock().index.reset_states(ReplayState::is_refused);
        let (mut ids, mut guard) = (replay.list_due_ids(&log.lock()), locks.create_guard());
        ids.retain(|id| replay.read_payment(&mut log.lock(), &mut guard, *id).unwrap().is_some());
        for id in ids {
            self.get_state().check_replay(id);
            self.call_full_node().await?;
            let state = &mut *self.get_state();
            let result = state.node.submit_payment(id);
            state.print_event(format!("replay {}: {result:?}", get_number(&id)));
            match result {
                Ok(()) => replay.record_acceptance(&mut log.lock(), id),
                Err(refusal) => _ = replay.record_refusal(&mut log.lock(), id, refusal, true),
            }
        }
        self.get_state().sidecar.has_replayed = true;
        Some(())
    }
}
