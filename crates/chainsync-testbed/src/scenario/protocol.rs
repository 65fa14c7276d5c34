//! Selects the protocols of a scenario.

use std::net::SocketAddr;

use chainsync::units::ByteSize;
use chainsync_core::wire;

use super::{Host, Plan, Scenario};
use crate::behavior::Behavior;
use crate::chain::{AnchorKind, Distribution, ProtocolKind};

impl Scenario {
    /// Only the native protocol carries signatures. If the anchor needs them and no honest group
    /// speaks it, all honest groups do.
    pub(super) fn select_signature_relays(&mut self) {
        let mut groups: Vec<_> =
            self.peers.iter_mut().filter(|it| it.behavior.is_honest()).collect();
        if self.node.anchor == AnchorKind::Signed
            && !self.node.runs_signers
            && self.chain.protocol != ProtocolKind::Native
            && groups.iter().all(|group| group.protocol == wire::ProtocolKind::Chain)
        {
            groups.iter_mut().for_each(|group| group.protocol = wire::ProtocolKind::Native);
        }
    }

    /// Replaces `chain.protocol`, and whatever `protocol` cannot express.
    pub fn convert_protocol(&mut self, protocol: ProtocolKind) {
        let requested_max = self.chain.compute_max_body_length();
        self.chain.protocol = protocol;
        let max = requested_max.min(self.chain.get_protocol_body_limit());
        let size = &mut self.chain.body_size;
        size.max = Some(ByteSize(max));
        // The mean stays if it can, so that the run lasts as long and its events still happen.
        match size.distribution {
            _ if max == requested_max => {}
            Distribution::Ramp | Distribution::Step => size.mean.0 = size.mean.0.min(max / 2),
            Distribution::Mainnet => size.mean.0 = size.mean.0.min(max / 3),
            _ if size.mean.0 < max => {}
            _ => (size.distribution, size.mean.0) = (Distribution::Fixed, max),
        }
        if protocol == ProtocolKind::Native {
            return;
        }
        // At the target interval of regtest, no block appears during a run.
        if self.chain.target_interval.take().is_some() {
            (self.chain.block_interval, self.chain.growth_duration) = (None, None);
        }
        // Regtest difficulty is constant, so only a shorter chain has less work.
        let fork_blocks = (self.get_anchor_height() / 2).max(1);
        for group in &mut self.peers {
            if matches!(group.behavior, Behavior::LowWork { .. }) {
                group.behavior = Behavior::create_fork(0, fork_blocks, true);
            }
        }
    }
}

impl Plan {
    /// Returns what `host` speaks to nodes. The native chain has only its own protocol.
    pub fn get_protocol(&self, host: Host) -> wire::ProtocolKind {
        match host {
            _ if self.scenario.chain.protocol == ProtocolKind::Native => wire::ProtocolKind::Chain,
            Host::Peer(index) => self.get_group(index).protocol,
            Host::Node(_) => self.scenario.node.protocol,
        }
    }

    /// Returns the entry in a node's `peers` for `host` at `address`.
    pub fn format_peer_address(&self, host: Host, address: SocketAddr) -> String {
        match self.get_protocol(host) {
            wire::ProtocolKind::Chain => address.to_string(),
            wire::ProtocolKind::Native => format!("native://{address}"),
        }
    }
}
