//! A seeded model of a node, and the checker that compares a recovered store with it.

use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, bail, ensure};
use chainsync_core::{
    BlockId, ChainRecord, CommitState, LogId, Recovered, SignerRecord, Storage, StorageError, Work,
};
use chainsync_store::Store;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixtures::{TestChain, WrittenRun, derive_body};

#[derive(Debug)]
pub(crate) struct Workload {
    pub(crate) rng: StdRng,
    chain: TestChain,
    /// The branch before a truncation that did not return; recovery may yield either.
    previous_chain: Option<TestChain>,
    /// The last state that a commit or an open returned.
    pub(crate) reported: CommitState,
    /// The released height of `reported`, unless recovery has found a release that was never reported,
    /// without some of its bodies.
    executable_height: u64,
    /// The state of a commit that did not return.
    attempted: Option<CommitState>,
    durable_header_count: u64,
    /// Heights of `chain` whose bodies are published, and those that a commit has covered.
    published: BTreeSet<u64>,
    durable: BTreeSet<u64>,
    unpublished: Vec<WrittenRun>,
    retained_count: Option<u64>,
    is_signer: bool,
}

fn unwrap_io_error(error: StorageError) -> io::Error {
    match error {
        StorageError::Io(error) => error,
        error => panic!("unexpected {error}"),
    }
}

impl Workload {
    /// One seed in three is an archive; the others prune. Seed 0 is no signer, and so renames only
    /// segments.
    pub(crate) fn new(seed: u64) -> Self {
        let chain = TestChain::generate(seed, 0);
        Self {
            rng: StdRng::seed_from_u64(seed),
            reported: chain.build_state(0, 1),
            chain,
            previous_chain: None,
            executable_height: 0,
            attempted: None,
            durable_header_count: 1,
            published: BTreeSet::new(),
            durable: BTreeSet::new(),
            unpublished: Vec::new(),
            retained_count: (seed % 3 != 2).then_some(3),
            is_signer: seed > 0,
        }
    }

    /// Runs random operations until one fails.
    pub(crate) fn run_steps(&mut self, store: &mut Store, step_count: usize) -> io::Result<()> {
        (0..step_count).try_for_each(|_| match self.rng.random_range(0..20) {
            0..=2 => self.append_headers(store),
            3..=11 => self.write_bodies(store),
            12..=15 => self.commit(store),
            16 => self.truncate_chain(store).and_then(|()| self.append_headers(store)),
            17 => self.update_spool(store).map_err(unwrap_io_error),
            _ => store.prune(),
        })
    }

    fn append_headers(&mut self, store: &mut Store) -> io::Result<()> {
        let records = self.chain.extend(self.rng.random_range(1..=16), &mut self.rng);
        store.append_headers(LogId::MAIN, &records).map_err(unwrap_io_error)
    }

    fn update_spool(&mut self, store: &mut Store) -> Result<(), StorageError> {
        let log = LogId(self.rng.random_range(1..=2));
        store.append_headers(log, &self.chain.get_records(0..1))?;
        store.truncate_headers(log, self.rng.random_range(0..=1))
    }

    /// Writes a run of missing bodies, and publishes written runs late and out of order.
    fn write_bodies(&mut self, store: &Store) -> io::Result<()> {
        let start = self.executable_height + 1 + self.rng.random_range(0..2) * 6;
        let is_missing = |height: &u64| !self.published.contains(height);
        if let Some(first) = (start..self.chain.get_count()).find(is_missing) {
            let end = self.chain.get_count().min(first + self.rng.random_range(1..=5));
            let last = (first..end).take_while(is_missing).last().unwrap_or(first);
            self.unpublished.push(self.chain.write_run(store, first..=last)?);
        }
        while !self.unpublished.is_empty() && self.rng.random_bool(0.8) {
            let written =
                self.unpublished.swap_remove(self.rng.random_range(0..self.unpublished.len()));
            let run = written.run;
            let is_current =
                self.chain.hashes.get(run.last.height as usize) == Some(&run.last.hash);
            if is_current && run.heights().all(|height| !self.published.contains(&height)) {
                written.publish(store)?;
                self.published.extend(run.heights());
            }
        }
        Ok(())
    }

    pub(crate) fn commit(&mut self, store: &Store) -> io::Result<()> {
        let previous = self.executable_height;
        let available = (previous + 1..).take_while(|height| self.published.contains(height));
        let released = self.rng.random_range(previous..=available.last().unwrap_or(previous));
        let committed = self.rng.random_range(previous.max(released.saturating_sub(2))..=released);
        let first_retained = self.retained_count.map_or(0, |count| committed.saturating_sub(count));
        let [block, fork] = [released, committed].map(|height| self.chain.get_block(height));
        let record = ChainRecord::new(Work::from(released + 1), Some(block), [fork]);
        let signer = SignerRecord {
            is_from_signer: true,
            signed_branches: Vec::new(),
            unsourced_work: (!committed.is_multiple_of(2)).then(|| Work::from(committed)),
            quorum_height: released.is_multiple_of(3).then_some(released + 1),
        };
        let state = CommitState {
            confirmed: self.chain.get_block(released),
            mined: (released > committed).then(|| self.chain.get_block(released)),
            held_height: (released > committed).then_some(committed),
            committed: self.chain.get_block(committed),
            released: self.chain.get_block(released),
            limit: self.chain.get_block(self.chain.get_count() - 1),
            first_body_height: first_retained.max(self.reported.first_body_height),
            backfill: None,
            invalid_blocks: vec![BlockId::default(); self.rng.random_range(0..3)],
            // A signer's records exceed the page.
            chain_records: vec![
                record;
                (committed % 3) as usize * if self.is_signer { 20 } else { 1 }
            ],
            records_epoch: 0,
            checked_checkpoints: Default::default(),
            signatures: Vec::new(),
            signer: if self.is_signer { signer } else { SignerRecord::default() },
            signer_conflict: committed.is_multiple_of(2).then(|| chainsync_core::SignerConflict {
                signed: self.chain.get_block(committed),
                other: self.chain.get_block(released),
                max_fork_height: committed.is_multiple_of(4).then_some(previous),
            }),
        };
        self.attempted = Some(state.clone());
        store.commit(&state)?;
        (self.reported, self.attempted, self.executable_height) = (state, None, released);
        self.durable_header_count = self.chain.get_count();
        self.durable.clone_from(&self.published);
        Ok(())
    }

    /// Cuts off blocks above the committed height, released ones included.
    fn truncate_chain(&mut self, store: &mut Store) -> io::Result<()> {
        let count =
            self.rng.random_range(self.reported.committed.height + 1..=self.chain.get_count());
        self.previous_chain = Some(self.chain.clone());
        self.chain.hashes.truncate(count as usize);
        self.durable_header_count = self.durable_header_count.min(count);
        self.published.retain(|height| *height < count);
        self.durable.retain(|height| *height < count);
        let mut state = self.reported.clone();
        for block in [&mut state.released, &mut state.limit] {
            *block = self.chain.get_block(block.height.min(count - 1));
        }
        self.attempted = Some(state.clone());
        store.truncate_headers(LogId::MAIN, count).map_err(unwrap_io_error)?;
        self.executable_height = self.executable_height.min(count - 1);
        (self.reported, self.attempted, self.previous_chain) = (state, None, None);
        Ok(())
    }

    /// Checks a reopened store, then continues from what it holds, as a restarted node does.
    pub(crate) fn check_recovery(
        &mut self,
        store: &Store,
        recovered: &Recovered,
    ) -> anyhow::Result<()> {
        self.unpublished.clear();
        let Recovered { state, header_count } = recovered;
        let attempted = self.attempted.as_ref();
        // The signer's file is replaced before the commit record.
        let partial =
            attempted.map(|it| CommitState { signer: it.signer.clone(), ..self.reported.clone() });
        ensure!(
            [Some(&self.reported), partial.as_ref(), attempted].contains(&Some(state)),
            "recovered {state:?}, expected {:?} or {attempted:?}",
            self.reported
        );
        let chain = self.check_headers(store, *header_count)?;
        self.executable_height = self.executable_height.min(state.released.height);
        let records = chain.get_records(0..*header_count);
        let mut published = BTreeSet::new();
        for (height, length) in (0..).zip(store.find_bodies(0, &records)?) {
            let is_required = height <= self.executable_height.max(state.committed.height)
                || self.durable.contains(&height);
            match length {
                Some(length) => {
                    let expected = derive_body(&chain.get_block(height).hash).len();
                    ensure!(length as usize == expected, "body {height} has length {length}");
                    ensure!(chain.has_intact_body(store, height), "body {height} is damaged");
                    published.insert(height);
                }
                None if is_required && height >= state.first_body_height => {
                    bail!("body {height} is missing");
                }
                None => {}
            }
        }
        let heights = self.executable_height.max(state.committed.height)..=state.released.height;
        let stored_count = heights.clone().skip(1).take_while(|it| published.contains(it)).count();
        self.executable_height = heights.start() + stored_count as u64;
        // A poisoned store promises only the height: it could not make anything else durable.
        if store.check_health().is_ok() {
            (self.chain, self.previous_chain) = (chain, None);
            (self.durable, self.published) = (published.clone(), published);
            (self.durable_header_count, self.attempted) = (*header_count, None);
        }
        // Nor could it sync the rename of a signer's file that no commit has confirmed.
        if store.check_health().is_ok() || Some(state) != partial.as_ref() {
            self.reported = state.clone();
        }
        Ok(())
    }

    /// Checks that the main log is a prefix of one branch, and returns that prefix.
    fn check_headers(&self, store: &Store, header_count: u64) -> anyhow::Result<TestChain> {
        let mut chain = self.previous_chain.clone().unwrap_or_else(|| self.chain.clone());
        let expected = self.durable_header_count..=chain.get_count();
        ensure!(expected.contains(&header_count), "{header_count} headers, expected {expected:?}");
        chain.hashes.truncate(header_count as usize);
        let records = store.read_main_headers(0, header_count as usize)?.context("log is short")?;
        ensure!(records == chain.get_records(0..header_count), "main log mixes branches");
        let heights = store.find_heights(&chain.hashes, None)?;
        ensure!(heights.into_iter().eq((0..header_count).map(Some)), "hash column is damaged");
        Ok(chain)
    }
}
