//! The honest chain of a run over time, and the hostile branches that fork from it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use chainsync::units::ByteSize;
use chainsync_bitcoin::Preset;
use chainsync_core::SnapshotId;
use chainsync_core::wire::MAX_HEADER_COUNT;

use super::branch::Branch;
use super::description::{
    BodySize, ChainDescription, ChainPlan, DEFAULT_TIP_TIME, Distribution, ProtocolKind,
};
use super::forger::Forger;
use super::generator::{Backend, SegmentSpec, extend_branch};
use super::lengths::{BodyLengths, NEAR_EMPTY_LENGTH};
use super::random::derive_seed;
use super::recording::read_recording;
use super::rules::{HeaderFault, Rules};
use super::segment::BodySeed;
use super::snapshot::Snapshot;
use super::timestamps::Timestamps;
use super::transactions::TransactionPool;
use super::{bitcoin, native};

/// Separates the seeds of hostile branches from those of honest ones.
const HOSTILE_SEED_INDEX: u64 = u64::MAX - 1;

/// Every version of the honest chain. Equal plans give equal blocks in every process.
///
/// A version is named by its `reorg_count`, from 0 to the number of planned reorgs.
#[derive(Debug)]
pub struct BlockTree {
    plan: ChainPlan,
    /// `None` for a recorded chain, on which nothing can be mined.
    backend: Option<Backend>,
    lengths: BodyLengths,
    honest_branches: Vec<Arc<Branch>>,
}

fn create_rules(description: &ChainDescription) -> anyhow::Result<Rules> {
    description.validate()?;
    let preset = match description.protocol {
        ProtocolKind::Native => return native::create_rules(description),
        ProtocolKind::Bitcoin => &Preset::BITCOIN_REGTEST,
        ProtocolKind::Litecoin => &Preset::LITECOIN_REGTEST,
    };
    let read_pool = |path: &Path| {
        let path =
            Path::new(&std::env::var_os("CHAINSYNC_BITCOIN_DATA").unwrap_or_default()).join(path);
        TransactionPool::read_directory(&path).with_context(|| {
            format!("cannot use chain.transactions {path:?}; is CHAINSYNC_BITCOIN_DATA set?")
        })
    };
    let pool = description.transactions.as_deref().map(read_pool).transpose()?;
    Ok(bitcoin::create_rules(preset, description.blocks, pool))
}

impl BlockTree {
    /// Like [`BlockTree::open`], for nodes on the real clock: `tip_time` defaults to the present.
    /// It is rounded down, so that consecutive runs share the cached chain, by at most two block
    /// intervals and an eighth of the time that the confirmations take.
    pub fn open_at_present(mut plan: ChainPlan, backend: Backend) -> anyhow::Result<Self> {
        let spacing = create_rules(&plan.chain)?.block_spacing.as_secs();
        let step = (spacing * (plan.chain.confirmation_depth.min(15) + 1) / 8).max(1);
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        plan.chain.tip_time.get_or_insert(now - now % step);
        Self::open(plan, backend)
    }

    /// Generates the honest branches of `plan`, or loads them from the cache.
    pub fn open(plan: ChainPlan, backend: Backend) -> anyhow::Result<Self> {
        let description = &plan.chain;
        let rules = create_rules(description)?;
        let genesis = Arc::new(Branch::create_genesis(Arc::new(rules)));
        let (lengths, final_height) =
            (BodyLengths::new(description), description.compute_final_height());
        let mut tree =
            Self { plan, backend: Some(backend), lengths, honest_branches: vec![genesis] };
        let mut spec = tree.create_spec(derive_seed(tree.plan.seed, 0), 0, final_height);
        tree.end_at_tip_time(&mut spec.timestamps, tree.plan.chain.blocks, "chain.blocks")?;
        tree.honest_branches = vec![tree.build_branch(0, &spec)?];
        for (index, reorg) in tree.plan.reorgs.clone().into_iter().enumerate() {
            let (tip_height, depth) = (tree.compute_tip_height(index, reorg.at.0), reorg.depth);
            ensure!(depth < tip_height, "reorg depth is {depth}; lower it below {tip_height}");
            let (base_height, reorg_count) = (tip_height - depth, index as u64 + 1);
            let count = final_height + reorg_count - base_height;
            let mut spec = tree.create_spec(derive_seed(tree.plan.seed, reorg_count), 0, count);
            // The base may be above the tip of the initial chain.
            spec.base_height = base_height;
            spec.timestamps.base_timestamp = tree.honest_branches[index].get_timestamp(base_height);
            spec.timestamps.initial_tip_height += reorg_count;
            let branch = tree.build_branch(index, &spec)?;
            tree.honest_branches.push(branch);
        }
        Ok(tree)
    }

    /// Loads a recorded chain of the network `preset`. `headers_path` holds 80-byte headers from
    /// genesis. `blocks_path` holds blocks in any order, each after the magic and its length.
    pub fn open_recording(
        preset: &'static Preset,
        headers_path: &Path,
        blocks_path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        Ok(Self::from_branch(
            ProtocolKind::Bitcoin,
            read_recording(preset, headers_path, blocks_path)?,
        ))
    }

    /// Generates the ledger's snapshot at `height` of the initial honest chain, or loads it from the cache.
    pub fn load_snapshot(&self, height: u64) -> anyhow::Result<Snapshot> {
        let (payments, backend) = (self.rules().payments.zip(self.backend.as_ref()))
            .context("only a chain of signed payments has snapshots")?;
        let branch = &self.honest_branches[0];
        Ok(Snapshot::new(branch, height, &payments.load_state(branch, height, backend)?))
    }

    /// Returns the id of `snapshot`, and the chain whose bodies are its chunks.
    pub fn open_snapshot(&self, snapshot: &Snapshot) -> anyhow::Result<(SnapshotId, Self)> {
        let (id, branch) = snapshot.build_branch(&self.plan.chain)?;
        Ok((id, Self::from_branch(ProtocolKind::Native, branch)))
    }

    fn from_branch(protocol: ProtocolKind, branch: Branch) -> Self {
        let body_size =
            BodySize { distribution: Distribution::Fixed, mean: ByteSize(0), max: None };
        let chain = ChainDescription::new(protocol, branch.tip_height(), body_size);
        Self {
            lengths: BodyLengths::new(&chain),
            plan: ChainPlan { seed: 0, chain, reorgs: Vec::new(), has_signers: false },
            backend: None,
            honest_branches: vec![Arc::new(branch)],
        }
    }

    /// The plan that the tree was built from.
    pub fn plan(&self) -> &ChainPlan {
        &self.plan
    }

    /// The rules and wire protocol.
    pub fn rules(&self) -> &Arc<Rules> {
        self.honest_branches[0].rules()
    }

    /// Each version of the honest chain, by `reorg_count`, with all of its future growth.
    pub fn honest_branches(&self) -> &[Arc<Branch>] {
        &self.honest_branches
    }

    /// Returns the height of the honest tip at `elapsed` since the start of the run.
    pub fn compute_tip_height(&self, reorg_count: usize, elapsed: Duration) -> u64 {
        self.plan.chain.blocks + self.plan.chain.count_grown_blocks(elapsed) + reorg_count as u64
    }

    /// Returns the timestamp of the initial honest tip, which is the start of the run.
    pub fn get_tip_time(&self) -> u64 {
        self.plan.chain.tip_time.unwrap_or(DEFAULT_TIP_TIME)
    }

    /// Moves `timestamps` so that `count` blocks after genesis end at the tip time.
    fn end_at_tip_time(
        &self,
        timestamps: &mut Timestamps,
        count: u64,
        key: &str,
    ) -> anyhow::Result<()> {
        let (tip_time, genesis_time) =
            (self.get_tip_time(), self.honest_branches[0].get_timestamp(0));
        let start_time = tip_time.checked_sub(timestamps.compute_duration(count));
        timestamps.base_timestamp =
            start_time.filter(|time| *time >= genesis_time).with_context(|| {
                format!("{count} blocks do not fit before tip_time = {tip_time}; lower {key}")
            })?;
        Ok(())
    }

    /// Describes `count` ordinary blocks on top of the initial honest chain at `base_height`.
    fn create_spec(&self, seed: u64, base_height: u64, count: u64) -> SegmentSpec {
        SegmentSpec {
            base_height,
            count,
            bodies: BodySeed { seed, invalid_height: None },
            lengths: self.lengths,
            timestamps: Timestamps {
                base_timestamp: self.honest_branches[0].get_timestamp(base_height),
                spacing: self.rules().block_spacing,
                is_slow: false,
                tip_time: self.get_tip_time(),
                initial_tip_height: self.plan.chain.blocks,
                growth_interval: self.plan.chain.block_interval.unwrap_or_default().0,
            },
            chosen_timestamps: Vec::new(),
            fault: None,
        }
    }

    fn create_hostile_spec(&self, peer_seed: u64, base_height: u64, count: u64) -> SegmentSpec {
        let seed = derive_seed(derive_seed(self.plan.seed, HOSTILE_SEED_INDEX), peer_seed);
        let mut spec = self.create_spec(seed, base_height, count);
        if base_height == 0 {
            // Genesis is years older than the first honest block.
            let first_time = self.honest_branches[0].get_timestamp(1);
            spec.timestamps.base_timestamp = first_time - self.rules().block_spacing.as_secs();
        }
        // The whole branch exists from the start.
        spec.timestamps.initial_tip_height = base_height + count;
        spec
    }

    fn build_branch(&self, reorg_count: usize, spec: &SegmentSpec) -> anyhow::Result<Arc<Branch>> {
        let backend = self
            .backend
            .as_ref()
            .context("a recorded chain allows no behavior that mines its own headers")?;
        extend_branch(&self.honest_branches[reorg_count], spec, backend).map(Arc::new)
    }

    /// Builds a valid branch of `count` blocks on top of `base_height`. If it is as long as the
    /// honest chain, its difficulty falls where the rules allow that.
    pub(crate) fn build_fork(
        &self,
        peer_seed: u64,
        base_height: u64,
        count: u64,
    ) -> anyhow::Result<Arc<Branch>> {
        let mut spec = self.create_hostile_spec(peer_seed, base_height, count);
        spec.timestamps.is_slow = base_height + count >= self.plan.chain.blocks;
        self.build_branch(0, &spec)
    }

    /// Builds up to `max_count` blocks that `forger` finds on top of `base_height`. Also returns
    /// when each is found, since the start of the run. Liars with equal arguments share the branch.
    pub(crate) fn build_forged_branch(
        &self,
        forger: Forger<'_>,
        base_height: u64,
        max_count: u64,
    ) -> anyhow::Result<(Arc<Branch>, Vec<Duration>)> {
        let blocks: Vec<_> = forger.plan_blocks(base_height).take(max_count as usize).collect();
        // A segment cannot be empty. A block without a time is never served.
        let count = blocks.len().max(1) as u64;
        let mut spec = self.create_hostile_spec(!(forger.strategy as u64), base_height, count);
        spec.chosen_timestamps = blocks.iter().map(|block| block.timestamp).collect();
        let seconds =
            blocks.iter().map(|block| (block.found_at - self.get_tip_time() as f64).max(0.0));
        Ok((self.build_branch(0, &spec)?, seconds.map(Duration::from_secs_f64).collect()))
    }

    /// Builds a branch of `count` blocks on top of `base_height` whose first fails execution.
    pub(crate) fn build_invalid_branch(
        &self,
        peer_seed: u64,
        base_height: u64,
        count: u64,
    ) -> anyhow::Result<Arc<Branch>> {
        let mut spec = self.create_hostile_spec(peer_seed, base_height, count);
        spec.bodies.invalid_height = Some(base_height + 1);
        self.build_branch(0, &spec)
    }

    /// Builds a chain of `count` near-empty blocks at the least difficulty, with a recent tip.
    pub(crate) fn build_low_work_chain(
        &self,
        peer_seed: u64,
        count: u64,
    ) -> anyhow::Result<Arc<Branch>> {
        ensure!(
            self.plan.chain.protocol == ProtocolKind::Native,
            "behavior \"low-work\" needs chain.protocol = \"native\"; regtest difficulty is constant"
        );
        let mut spec = self.create_hostile_spec(peer_seed, 0, count);
        spec.lengths = BodyLengths::Fixed(NEAR_EMPTY_LENGTH);
        spec.timestamps.is_slow = true;
        self.end_at_tip_time(&mut spec.timestamps, count, "fork_blocks")?;
        self.build_branch(0, &spec)
    }

    /// Builds a branch whose header at `height` has `fault`, with enough descendants to fill a
    /// reply. They link to it, so that only the check of the broken rule finds it.
    pub(crate) fn build_bad_header_branch(
        &self,
        peer_seed: u64,
        height: u64,
        fault: HeaderFault,
    ) -> anyhow::Result<Arc<Branch>> {
        let count =
            (self.honest_branches[0].tip_height() + 1 - height).min(MAX_HEADER_COUNT.into());
        let mut spec = self.create_hostile_spec(peer_seed, height - 1, count);
        spec.lengths = BodyLengths::Fixed(NEAR_EMPTY_LENGTH);
        spec.fault = Some(fault);
        self.build_branch(0, &spec)
    }
}
