//! What every host of one simulation reads and none changes.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{Capabilities, Claim, Hello, Protocol, ProtocolKind};
use chainsync_core::{Chain, FleetKeys, Now, PublicKey};

use crate::network::HostId;
use crate::oracle::Oracle;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const PORT: u16 = 9333;

#[derive(Debug)]
pub(crate) struct Environment {
    pub chain: Arc<dyn Chain>,
    pub protocol: Arc<dyn Protocol>,
    pub native_protocol: Arc<dyn Protocol>,
    pub capabilities: Capabilities,
    pub oracle: Oracle,
    /// The wall clock at virtual time 0.
    pub unix_origin: u64,
    /// Whether each host follows the protocol for the whole run.
    pub is_honest: Vec<bool>,
    /// The signer's key that liars have.
    pub stolen_key: Option<PublicKey>,
    /// Header bytes of the branches that may be selected, which no spool quota limits.
    pub spool_allowance: u64,
    /// Whether to run the checks whose cost grows with the window after every step.
    pub checks_every_step: bool,
}

impl Environment {
    pub(crate) fn get_protocol(&self, kind: ProtocolKind) -> &Arc<dyn Protocol> {
        match kind {
            ProtocolKind::Chain => &self.protocol,
            ProtocolKind::Native => &self.native_protocol,
        }
    }

    pub(crate) fn read_clocks(&self, now: Duration) -> Now {
        Now { monotonic: now, unix_seconds: self.unix_origin + now.as_secs() }
    }

    pub(crate) fn create_hello(
        &self,
        now: Duration,
        host: HostId,
        is_outbound: bool,
        claim: Claim,
        fleet_keys: FleetKeys,
    ) -> Hello {
        let unix_seconds = self.read_clocks(now).unix_seconds;
        Hello { nonce: host as u64 + 1, is_outbound, unix_seconds, claim, fleet_keys }
    }
}

/// Returns the name that nodes know `host` by. Nothing is ever sent to it.
pub fn create_address(host: HostId) -> SocketAddr {
    SocketAddrV4::new((FIRST_ADDRESS.to_bits() + host as u32).into(), PORT).into()
}

/// The inverse of [`create_address`].
pub(crate) fn parse_address(address: &str) -> HostId {
    let address: SocketAddrV4 = chainsync_core::split_scheme(address)
        .1
        .parse()
        .expect("every address is from create_address");
    (address.ip().to_bits() - FIRST_ADDRESS.to_bits()) as HostId
}
