//! A full node's mempool and blocks. Each payment has one output.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Transaction, TxIn, Txid};

use super::super::index::collect_reachable;
use super::super::order::Lookup;
use super::super::record::Payment;
use super::super::replay::Refusal;
use super::advance_clock;

pub(super) struct Spend {
    pub(super) inputs: BTreeSet<OutPoint>,
    pub(super) fee: u32,
    /// Only a chain with this many blocks accepts it.
    pub(super) lock_height: usize,
}

#[derive(Default)]
pub(super) struct FullNodeModel {
    /// Every payment that exists. A parent has a lower id than its child.
    pub(super) spends: BTreeMap<Txid, Spend>,
    pub(super) blocks: Vec<Vec<Txid>>,
    pub(super) committed_height: usize,
    /// The ids in the disconnected blocks.
    stale_ids: BTreeSet<Txid>,
    /// With the time of each acceptance.
    pub(super) mempool: BTreeMap<Txid, u64>,
    pub(super) saved_mempool: BTreeMap<Txid, u64>,
    /// Those that have left the mempool since the checker last took them.
    pub(super) removed_ids: BTreeSet<Txid>,
    /// The notifications that the sidecar has not received.
    pub(super) published_ids: Vec<Txid>,
    pub(super) is_running: bool,
    pub(super) min_fee: u32,
    pub(super) allows_replacement: bool,
    has_zmq: bool,
}

/// The first byte of an id is the number of its payment.
pub(super) fn get_number(id: &Txid) -> u8 {
    id.as_byte_array()[0]
}

impl FullNodeModel {
    pub(super) fn new(allows_replacement: bool, has_zmq: bool) -> Self {
        Self { is_running: true, allows_replacement, has_zmq, ..Self::default() }
    }

    /// Returns the outputs that a new payment may spend. Two coins are twice as likely.
    pub(super) fn list_outputs(&self) -> Vec<OutPoint> {
        let coins = [0, 1, 2, 3, 0, 1].map(|index| OutPoint::new(Txid::all_zeros(), index));
        let parent_ids = self.blocks.iter().flatten().chain(self.mempool.keys());
        coins.into_iter().chain(parent_ids.map(|id| OutPoint::new(*id, 0))).collect()
    }

    pub(super) fn create_spend(
        &mut self,
        inputs: BTreeSet<OutPoint>,
        fee: u32,
        lock_height: usize,
    ) -> Txid {
        let id = Txid::from_byte_array([self.spends.len() as u8 + 1; 32]);
        self.spends.insert(id, Spend { inputs, fee, lock_height });
        id
    }

    pub(super) fn describe_spend(&self, id: Txid) -> String {
        let Spend { inputs, fee, lock_height } = &self.spends[&id];
        let names = inputs.iter().map(|it| format!("{}:{}", get_number(&it.txid), it.vout));
        format!(
            "{} from {:?}, fee {fee}, lock {lock_height}",
            get_number(&id),
            Vec::from_iter(names)
        )
    }

    /// Its version is its number.
    pub(super) fn build_payment(&self, id: Txid) -> Payment {
        let build_input = |it: &OutPoint| TxIn { previous_output: *it, ..TxIn::default() };
        let transaction = Transaction {
            version: bitcoin::transaction::Version(get_number(&id).into()),
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: self.spends[&id].inputs.iter().map(build_input).collect(),
            output: Vec::new(),
        };
        Payment { id, bytes: bitcoin::consensus::serialize(&transaction) }
    }

    pub(super) fn list_inputs(&self, id: Txid) -> Vec<OutPoint> {
        self.spends[&id].inputs.iter().copied().collect()
    }

    pub(super) fn is_mined(&self, id: &Txid) -> bool {
        self.blocks.iter().flatten().any(|it| it == id)
    }

    pub(super) fn is_committed(&self, id: &Txid) -> bool {
        self.blocks[..self.committed_height].iter().flatten().any(|it| it == id)
    }

    pub(super) fn has_payment(&self, id: &Txid) -> bool {
        self.mempool.contains_key(id) || self.is_mined(id)
    }

    pub(super) fn look_up(&self, id: &Txid) -> Lookup {
        let is_in_stale_block = self.stale_ids.contains(id);
        let accepted_unix_seconds = self.mempool.get(id).copied();
        let fee_rate = accepted_unix_seconds.map(|_| self.spends[id].fee.into());
        Lookup { accepted_unix_seconds, fee_rate, is_in_stale_block }
    }

    fn iter_parents(&self, id: Txid) -> impl Iterator<Item = Txid> {
        self.spends[&id].inputs.iter().map(|it| it.txid).filter(|it| self.spends.contains_key(it))
    }

    pub(super) fn iter_conflicts(&self, id: Txid) -> impl Iterator<Item = Txid> {
        let inputs = &self.spends[&id].inputs;
        let conflicts = self.spends.iter().filter(|it| !it.1.inputs.is_disjoint(inputs));
        conflicts.map(|it| *it.0).filter(move |it| *it != id)
    }

    /// Returns `id` and its ancestors, up to those that are excluded.
    pub(super) fn collect_ancestors(
        &self,
        id: Txid,
        is_excluded: impl Fn(&Txid) -> bool,
    ) -> BTreeSet<Txid> {
        collect_reachable(vec![id], |id| self.iter_parents(id).filter(|it| !is_excluded(it)))
    }

    fn add_descendants(&self, mut ids: BTreeSet<Txid>) -> BTreeSet<Txid> {
        for id in self.mempool.keys() {
            if self.iter_parents(*id).any(|it| ids.contains(&it)) {
                ids.insert(*id);
            }
        }
        ids
    }

    pub(super) fn remove_payments(&mut self, ids: BTreeSet<Txid>) {
        for id in self.add_descendants(ids) {
            self.mempool.remove(&id);
            self.removed_ids.insert(id);
        }
    }

    fn is_valid(&self, id: Txid, has_parent: impl Fn(&Txid) -> bool) -> bool {
        !self.is_mined(&id)
            && !self.iter_conflicts(id).any(|it| self.is_mined(&it))
            && self.iter_parents(id).all(|it| has_parent(&it))
    }

    pub(super) fn submit_payment(&mut self, id: Txid) -> Result<(), Refusal> {
        let Spend { fee, lock_height, .. } = self.spends[&id];
        if self.mempool.contains_key(&id) {
            return Ok(());
        } else if self.is_mined(&id) {
            return Err(Refusal::Mined);
        } else if !self.is_running
            || lock_height > self.blocks.len()
            || !self.is_valid(id, |it| self.has_payment(it))
        {
            return Err(Refusal::Other);
        } else if fee < self.min_fee {
            return Err(Refusal::LowFee);
        }
        let conflict_ids = self.iter_conflicts(id).filter(|it| self.mempool.contains_key(it));
        let evicted_ids = self.add_descendants(conflict_ids.collect());
        let is_replacement = self.allows_replacement
            && fee > evicted_ids.iter().map(|it| self.spends[it].fee).sum()
            && !self.iter_parents(id).any(|it| evicted_ids.contains(&it));
        if !evicted_ids.is_empty() && !is_replacement {
            return Err(Refusal::Conflict);
        }
        self.remove_payments(evicted_ids);
        self.mempool.insert(id, advance_clock());
        self.published_ids.extend(self.has_zmq.then_some(id));
        Ok(())
    }

    /// The block has each of `ids` that is valid.
    pub(super) fn connect_block(&mut self, ids: BTreeSet<Txid>) {
        self.blocks.push(Vec::new());
        for id in ids {
            if self.is_valid(id, |it| self.is_mined(it)) {
                self.blocks.last_mut().unwrap().push(id);
                self.mempool.remove(&id);
                self.removed_ids.insert(id);
                let ids = self.iter_conflicts(id).filter(|it| self.mempool.contains_key(it));
                self.remove_payments(ids.collect());
            }
        }
    }

    pub(super) fn disconnect_block(&mut self) {
        if self.blocks.len() > self.committed_height {
            let ids = self.blocks.pop().unwrap();
            self.stale_ids.extend(&ids);
            let mut removed_ids = BTreeSet::from_iter(ids);
            removed_ids.retain(|id| self.submit_payment(*id).is_err());
            let is_locked = |id: &&Txid| self.spends[*id].lock_height > self.blocks.len();
            removed_ids.extend(self.mempool.keys().filter(is_locked));
            self.remove_payments(removed_ids);
        }
    }

    pub(super) fn commit_block(&mut self) {
        self.committed_height = self.blocks.len().min(self.committed_height + 1);
    }

    pub(super) fn kill_process(&mut self) {
        self.remove_payments(self.mempool.keys().copied().collect());
        (self.is_running, self.min_fee) = (false, 0);
    }
}
