//! Resolves the `chain` key to rules, a wire protocol and a built-in executor.

use std::path::Path;
use std::sync::Arc;

use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset};
use chainsync_core::wire::Protocol;
use chainsync_core::{Anchor, Chain};
use chainsync_native::{NativeChain, StateDigest, digest_body};
use chainsync_wire::NativeProtocol;

use super::ConfigError;
use crate::{Block, BodyDecoder, BuiltinExecutor, read_toml_file};

/// Selects how the built-in executor decodes a body.
#[derive(Clone, Debug)]
enum Family {
    Native,
    Bitcoin(Arc<BitcoinChain>),
}

/// A preset, or a native chain from a spec file.
#[derive(Clone, Debug)]
pub struct ChainDefinition {
    /// The name of the preset, or the one in the spec.
    pub name: String,
    /// The consensus rules.
    pub chain: Arc<dyn Chain>,
    /// The wire protocol.
    pub protocol: Arc<dyn Protocol>,
    /// The anchor that a public network ships with; otherwise empty.
    pub shipped_anchor: Anchor,
    /// `host:port` names that resolve to peers of a public network.
    pub dns_seeds: Vec<String>,
    family: Family,
}

impl ChainDefinition {
    /// The names of the presets.
    pub fn list_presets() -> Vec<&'static str> {
        Preset::ALL.iter().map(|preset| preset.name).collect()
    }

    /// Returns the preset `name`, in either letter case.
    pub fn find_preset(name: &str) -> Option<Self> {
        let preset = Preset::find_by_name(name.trim())?;
        let chain = Arc::new(BitcoinChain::new(preset));
        Some(Self {
            name: preset.name.into(),
            protocol: Arc::new(BitcoinProtocol::new(&chain)),
            chain: chain.clone(),
            shipped_anchor: preset.get_anchor(),
            dns_seeds: preset.get_seed_addresses(),
            family: Family::Bitcoin(chain),
        })
    }

    /// Returns the preset `name_or_path`, or else reads it as the path of a chain spec.
    pub fn load(name_or_path: &str) -> Result<Self, ConfigError> {
        if let Some(preset) = Self::find_preset(name_or_path) {
            return Ok(preset);
        }
        let path = Path::new(name_or_path);
        if !path.exists() {
            let presets = Self::list_presets().join(", ");
            let cause = format!("{path:?} is neither a chain spec file nor a preset ({presets})");
            return Err(ConfigError::invalid_value("chain", cause));
        }
        let chain = NativeChain::new(read_toml_file(path)?).map_err(|error| {
            ConfigError::invalid_value("chain", format!("{}: {error}", path.display()))
        })?;
        Ok(Self {
            name: chain.spec().name.clone(),
            protocol: Arc::new(NativeProtocol::new(&chain)),
            chain: Arc::new(chain),
            shipped_anchor: Anchor::default(),
            dns_seeds: Vec::new(),
            family: Family::Native,
        })
    }

    /// Creates the protocol that a full node syncs from even after pruning.
    pub(super) fn create_sidecar_protocol(&self) -> Result<Arc<dyn Protocol>, ConfigError> {
        let Family::Bitcoin(chain) = &self.family else {
            let cause = "it applies only to Bitcoin-family presets; remove it";
            return Err(ConfigError::invalid_value("sidecar", cause));
        };
        Ok(Arc::new(BitcoinProtocol::new(chain).for_sidecar()))
    }

    /// Creates the chain's built-in executor, which keeps its state in `data_directory`.
    pub fn create_executor(&self, data_directory: &Path) -> BuiltinExecutor {
        let family = self.family.clone();
        let decode_native: BodyDecoder = |body| digest_body(body).ok();
        let decoder = matches!(family, Family::Native).then_some(decode_native);
        let transition = move |state: &[u8; 32], block: &Block<'_>, decoded| {
            let body_digest = match (decoded, &family) {
                (Some(body_digest), _) => Ok(body_digest),
                (None, Family::Native) => {
                    digest_body(block.body).map_err(|error| error.to_string())
                }
                (None, Family::Bitcoin(chain)) => {
                    chain.digest_body(block.body).map_err(|error| error.to_string())
                }
            };
            Ok(StateDigest(*state).fold_block(&block.hash, body_digest?).0)
        };
        BuiltinExecutor::with_decoder(data_directory, decoder, Box::new(transition))
    }
}
