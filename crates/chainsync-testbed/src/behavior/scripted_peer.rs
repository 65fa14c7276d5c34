//! The state that all connections of one scripted peer share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use chainsync_core::Work;
use chainsync_core::wire::{Claim, Features, Protocol};
use chainsync_wire::NativeProtocol;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use super::hold_head::TimeoutEstimate;
use super::own_branch::OwnBranch;
use super::script::{Behavior, Checksums, Script};
use super::signatures::Recording;
use super::snapshots::Snapshots;
use super::tarpit::Tarpit;
use super::view::{InflatedView, View};
use crate::chain::random::derive_seed;
use crate::chain::{BlockTree, Branch};

/// How often a peer with an inflated claim raises it by one block and announces it again.
const CLAIM_INTERVAL: Duration = Duration::from_secs(1);

/// One scripted peer. Each of its connections is a [`super::Session`].
#[derive(Debug)]
pub struct ScriptedPeer {
    tree: Arc<BlockTree>,
    script: Script,
    own_branch: Option<OwnBranch>,
    reorg_count: AtomicUsize,
    session_count: AtomicU64,
    reply_count: AtomicU64,
    pub(super) timeout_estimate: Mutex<TimeoutEstimate>,
    pub(super) tarpit: Mutex<Tarpit>,
    /// The bodies that nodes have announced to a `fake-member` peer.
    pub(super) fleet_heights: Mutex<RangeInclusiveSet<u64>>,
    pub(super) recording: Mutex<Recording>,
    pub(super) snapshots: Snapshots,
}

impl ScriptedPeer {
    /// Validates `script`, and generates the peer's own branch or loads it from the cache.
    pub fn new(tree: &Arc<BlockTree>, script: Script) -> anyhow::Result<Arc<Self>> {
        script.behavior.validate(&tree.plan().chain)?;
        let own_branch = OwnBranch::build(tree, &script)?;
        Ok(Arc::new(Self {
            snapshots: Snapshots::build(tree, script, own_branch.is_some())?,
            tree: Arc::clone(tree),
            script,
            own_branch,
            reorg_count: AtomicUsize::new(0),
            session_count: AtomicU64::new(0),
            reply_count: AtomicU64::new(0),
            timeout_estimate: Mutex::default(),
            tarpit: Mutex::default(),
            fleet_heights: Mutex::default(),
            recording: Mutex::default(),
        }))
    }

    /// The honest chain.
    pub fn tree(&self) -> &Arc<BlockTree> {
        &self.tree
    }

    /// Returns the protocol that the peer speaks.
    pub fn create_protocol(&self) -> Arc<dyn Protocol> {
        let rules = self.tree().rules();
        let protocol = rules.get_protocol(self.script.protocol);
        let is_optional = protocol.capabilities().features.contains(Features::CHECKSUMS);
        if is_optional && self.script.checksums == Checksums::Absent {
            return Arc::new(
                NativeProtocol::new(&*rules.chain).without_features(Features::CHECKSUMS),
            );
        }
        protocol.clone()
    }

    /// What the peer does.
    pub fn script(&self) -> &Script {
        &self.script
    }

    /// The branch of a `fork`, `low-work`, `invalid-block` or `bad-header` peer.
    pub fn own_branch(&self) -> Option<&Arc<Branch>> {
        self.own_branch.as_ref().map(|own| &own.branch)
    }

    /// Moves the peer to the honest chain as it is after `reorg_count` reorgs. Poll every session
    /// afterward, so that it announces the new tip.
    pub fn set_reorg_count(&self, reorg_count: usize) {
        self.reorg_count.store(reorg_count.min(self.tree.plan().reorgs.len()), Relaxed);
    }

    pub(super) fn get_reorg_count(&self) -> usize {
        self.reorg_count.load(Relaxed)
    }

    /// Returns the behavior at `now`, which is honest before `honest_until`.
    pub fn get_behavior(&self, now: Duration) -> Behavior {
        let is_hostile = self.script.honest_until.is_none_or(|time| now >= time.0);
        if is_hostile { self.script.behavior } else { Behavior::Honest {} }
    }

    /// Returns the height up to which the peer has headers at `now`, whatever it claims.
    pub fn compute_tip_height(&self, now: Duration) -> u64 {
        self.get_view(now).tip_height
    }

    /// Returns what the peer claims at `now`.
    pub fn create_claim(&self, now: Duration) -> Claim {
        match self.get_inflated_view(now) {
            Some(view) => view.create_claim(),
            None if matches!(self.get_behavior(now), Behavior::FakeMember { .. }) => {
                Claim { last_body_height: Some(0), ..self.get_view(now).create_claim() }
            }
            None => self.get_view(now).create_claim(),
        }
    }

    /// Returns the first time after `now` at which the claim or the behavior changes by itself.
    pub(super) fn find_next_change(&self, now: Duration) -> Option<Duration> {
        let announcement_time =
            self.get_inflated_view(now).map(|_| CLAIM_INTERVAL * (count_announcements(now) + 1));
        let hostile_time = self.script.honest_until.map(|time| time.0).filter(|time| *time > now);
        let growth_time = self.tree.plan().chain.find_next_growth_time(now);
        let block_time = self.own_branch.as_ref().and_then(|own| own.find_next_block_time(now));
        [announcement_time, hostile_time, growth_time, block_time].into_iter().flatten().min()
    }

    pub(super) fn allocate_session_index(&self) -> u64 {
        self.session_count.fetch_add(1, Relaxed)
    }

    /// Counts a body reply on any connection. Returns `true` for every second one.
    pub(super) fn count_alternate_reply(&self) -> bool {
        self.reply_count.fetch_add(1, Relaxed) % 2 == 1
    }

    pub(super) fn get_view(&self, now: Duration) -> View<'_> {
        let (branch, tip_height) = match (self.get_behavior(now), &self.own_branch) {
            (Behavior::Honest {} | Behavior::BadHeader { .. }, _) | (_, None) => {
                let reorg_count = self.get_reorg_count();
                let branch = &self.tree.honest_branches()[reorg_count];
                (branch, self.tree.compute_tip_height(reorg_count, now))
            }
            (_, Some(own)) => (&own.branch, own.compute_tip_height(now)),
        };
        View {
            branch,
            tip_height: tip_height.min(self.script.last_height.unwrap_or(u64::MAX)),
            first_body_height: self.script.first_height.unwrap_or(0),
        }
    }

    /// Returns the chain that the peer pretends to have, if it claims more than it has.
    pub(super) fn get_inflated_view(&self, now: Duration) -> Option<InflatedView<'_>> {
        let blocks = self.tree.plan().chain.blocks;
        let claimed_height = match self.get_behavior(now) {
            Behavior::FakeTip { claimed_height } => claimed_height.unwrap_or(2 * blocks),
            Behavior::RepeatHeaders {}
            | Behavior::Fork { inflate_claim: true, .. }
            | Behavior::LowWork { inflate_claim: true, .. } => 2 * blocks,
            _ => return None,
        };
        let view = self.get_view(now);
        let honest_work = self.tree.honest_branches()[0].get_total_work(blocks);
        Some(InflatedView {
            view,
            claimed_height: claimed_height.max(view.tip_height + 1)
                + u64::from(count_announcements(now)),
            work_per_block: honest_work.div_ceil(Work::from(blocks + 1)),
            seed: derive_seed(self.script.seed, 1),
        })
    }
}

fn count_announcements(now: Duration) -> u32 {
    now.div_duration_f64(CLAIM_INTERVAL) as u32
}
