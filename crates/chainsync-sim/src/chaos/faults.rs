//! Draws the faults of the chaos phase.

use rand::Rng;
use rand::rngs::SmallRng;

use super::draw::{Parameters, RELIABLE_PEER, draw_duration, draw_logarithmic};
use crate::{Attachment, Fault, HostId, NodeFault, NodeSettings};

/// A kind of fault. Each seed enables a random subset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the variants are named after the faults that they inject")]
pub enum FaultKind {
    KillNode,
    CutPower,
    PauseNode,
    PartitionNode,
    ResetConnections,
    ThrottleDownlink,
    KillPeer,
    PausePeer,
    PartitionPeer,
    ThrottlePeer,
    ThrottleExecutor,
    RestartExecutor,
    RejectValidBlock,
    SlowDisk,
    SlowCommit,
    FullDisk,
    CorruptBody,
    CorruptHeader,
    CorruptSpool,
    Wipe,
    WipeKeepingExecutor,
    RemoveAddresses,
    /// Planned with the chain, never drawn.
    Reorg,
    /// This and the following kinds are planned with the setup, never drawn.
    StepClock,
    BusyPeer,
    ClaimHonestTip,
    AddCheckpoint,
    AddAddresses,
    EclipseNode,
    DeceiveSigner,
}

impl FaultKind {
    /// Every kind that is drawn.
    pub const DRAWN: [Self; 22] = [
        Self::KillNode,
        Self::CutPower,
        Self::PauseNode,
        Self::PartitionNode,
        Self::ResetConnections,
        Self::ThrottleDownlink,
        Self::KillPeer,
        Self::PausePeer,
        Self::PartitionPeer,
        Self::ThrottlePeer,
        Self::ThrottleExecutor,
        Self::RestartExecutor,
        Self::RejectValidBlock,
        Self::SlowDisk,
        Self::SlowCommit,
        Self::FullDisk,
        Self::CorruptBody,
        Self::CorruptHeader,
        Self::CorruptSpool,
        Self::Wipe,
        Self::WipeKeepingExecutor,
        Self::RemoveAddresses,
    ];

    /// Whether it takes the honest chain away from a node, which lets a valid fork win.
    pub(super) fn hides_honest_chain(self) -> bool {
        matches!(
            self,
            Self::PartitionNode
                | Self::ResetConnections
                | Self::ThrottleDownlink
                | Self::RejectValidBlock
                | Self::RemoveAddresses
        )
    }
}

/// A fault, and the one that undoes it.
#[derive(Debug)]
pub(super) struct Injection {
    pub host: HostId,
    pub fault: Fault,
    pub undo: Option<Fault>,
}

/// The node that a fault is drawn for, as it was at the start.
#[derive(Debug)]
pub(super) struct Target<'a> {
    pub host: HostId,
    pub settings: &'a NodeSettings,
    pub attachment: Attachment,
    pub committed_height: u64,
}

/// Returns `None` if the fault would cut off the reliable peer in a contested seed.
pub(super) fn draw_injection(
    rng: &mut SmallRng,
    kind: FaultKind,
    parameters: &Parameters,
    peers: &[Attachment],
    node: &Target<'_>,
) -> Option<Injection> {
    let peer = rng.random_range(0..peers.len());
    let rate = parameters.rate * draw_logarithmic(rng, 0.01..=3.0);
    let (host, fault, undo) = match kind {
        FaultKind::KillNode => (node.host, Fault::SetDown(true), Fault::SetDown(false)),
        FaultKind::KillPeer => (peer, Fault::SetDown(true), Fault::SetDown(false)),
        FaultKind::CutPower => (node.host, Fault::CutPower, Fault::SetDown(false)),
        FaultKind::PauseNode => (node.host, Fault::SetPaused(true), Fault::SetPaused(false)),
        FaultKind::PausePeer => (peer, Fault::SetPaused(true), Fault::SetPaused(false)),
        FaultKind::PartitionNode => (node.host, Fault::SetPartition(1), Fault::SetPartition(0)),
        FaultKind::PartitionPeer => (peer, Fault::SetPartition(1), Fault::SetPartition(0)),
        FaultKind::ThrottleDownlink => {
            (node.host, Fault::SetDownlink(rate), Fault::SetDownlink(node.attachment.downlink))
        }
        FaultKind::ThrottlePeer => {
            let uplink = peers[peer].uplink;
            (peer, Fault::SetUplink(rate.min(uplink)), Fault::SetUplink(uplink))
        }
        _ => {
            let (fault, undo) = draw_node_fault(rng, kind, parameters, node)?;
            let (fault, undo) = (Fault::Node(fault), undo.map(Fault::Node));
            return Some(Injection { host: node.host, fault, undo });
        }
    };
    let is_allowed = !parameters.is_contested || host != RELIABLE_PEER;
    is_allowed.then_some(Injection { host, fault, undo: Some(undo) })
}

fn draw_node_fault(
    rng: &mut SmallRng,
    kind: FaultKind,
    parameters: &Parameters,
    node: &Target<'_>,
) -> Option<(NodeFault, Option<NodeFault>)> {
    let (settings, chain) = (node.settings, &parameters.tree.plan().chain);
    // A block in progress keeps its rate, so the slowest still ends within 2 s.
    let min_rate = parameters.tree.rules().chain.max_body_length().max(256 << 10) as f64 / 2.0;
    let slow_rate = min_rate * draw_logarithmic(rng, 1.0..=10.0);
    let heights = [
        rng.random_range(0..=chain.blocks),
        (node.committed_height + rng.random_range(0..20)).saturating_sub(5),
        chain.blocks - rng.random_range(0..=chain.confirmation_depth),
    ];
    let height = heights[rng.random_range(0..heights.len())];
    Some(match kind {
        FaultKind::ThrottleExecutor => (
            NodeFault::SetExecutionRate(if rng.random() { 0.0 } else { slow_rate }),
            Some(NodeFault::SetExecutionRate(settings.execution_rate)),
        ),
        FaultKind::RestartExecutor => {
            (NodeFault::SetExecutorDown(true), Some(NodeFault::SetExecutorDown(false)))
        }
        FaultKind::RejectValidBlock => {
            (NodeFault::RejectNextBlock, Some(NodeFault::ClearInvalidBlocks))
        }
        FaultKind::SlowDisk => {
            (NodeFault::SetDiskRate(slow_rate), Some(NodeFault::SetDiskRate(settings.disk_rate)))
        }
        FaultKind::SlowCommit => (
            NodeFault::SetCommitLatency(draw_duration(rng, 0.2..=3.0)),
            Some(NodeFault::SetCommitLatency(settings.commit_latency)),
        ),
        FaultKind::RemoveAddresses => {
            let addresses = &settings.config.addresses;
            let kept = addresses.iter().filter(|_| rng.random()).cloned().collect();
            (NodeFault::SetAddresses(kept), Some(NodeFault::SetAddresses(addresses.clone())))
        }
        FaultKind::ResetConnections => (NodeFault::ResetConnections, None),
        FaultKind::FullDisk => (NodeFault::SetDiskFull(true), Some(NodeFault::SetDiskFull(false))),
        FaultKind::CorruptBody => (NodeFault::CorruptBody { height }, None),
        FaultKind::CorruptHeader => (NodeFault::CorruptHeader { height }, None),
        FaultKind::CorruptSpool => (NodeFault::CorruptSpool, None),
        FaultKind::Wipe => (NodeFault::Wipe { keeps_executor: false }, None),
        FaultKind::WipeKeepingExecutor => (NodeFault::Wipe { keeps_executor: true }, None),
        _ => return None,
    })
}
