//! The Bitcoin-family chains.

use std::sync::Arc;

use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset};

use super::{ChainCatalog, ChainDefinition};

impl Default for ChainCatalog {
    fn default() -> Self {
        Self(Preset::ALL.iter().map(define_preset).collect())
    }
}

fn define_preset(preset: &'static Preset) -> ChainDefinition {
    let chain = Arc::new(BitcoinChain::new(preset));
    let (protocol, rules) = (BitcoinProtocol::new(&chain), chain.clone());
    let compute_digest = move |body: &[u8]| rules.digest_body(body);
    ChainDefinition {
        protocol: Arc::new(protocol),
        sidecar_protocol: Some(Arc::new(protocol.for_sidecar())),
        shipped_anchor: preset.get_anchor(),
        block_file_magic: Some(preset.magic_bytes()),
        dns_seeds: preset.get_seed_addresses(),
        ..ChainDefinition::with_builtin_executor(preset.name, chain, compute_digest)
    }
}
