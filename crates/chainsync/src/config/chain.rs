//! Resolves the `chain` key to rules, a wire protocol and an executor.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use chainsync_core::wire::Protocol;
use chainsync_core::{Anchor, Chain};
use chainsync_native::{NativeChain, StateDigest, digest_body};
use chainsync_wire::NativeProtocol;

use super::ConfigError;
use crate::{Block, BlockPart, BuiltinExecutor, Executor, Ledger, Preparer, read_toml_file};

/// Its arguments are the data directory and the memory of a ledger.
type ExecutorFactory = Arc<dyn Fn(&Path, usize) -> Box<dyn Executor> + Send + Sync>;

/// The parallel stage of the built-in executor.
struct BodyDigester<F>(F);

impl<E, F: Fn(&[u8]) -> Result<u64, E> + Send + Sync + 'static> Preparer for BodyDigester<F> {
    /// `None` for an invalid body.
    type Output = Option<u64>;

    fn prepare(&self, parts: &[BlockPart<'_>]) -> Vec<Self::Output> {
        parts.iter().map(|part| self.0(part.block.body).ok()).collect()
    }

    fn estimate_heap_bytes(&self, _body_length: usize) -> usize {
        0
    }

    fn is_cheap(&self) -> bool {
        true
    }
}

/// What the `chain` key of a config names.
#[derive(Clone)]
pub struct ChainDefinition {
    /// The name in a [`ChainCatalog`], or the one in a chain spec.
    pub name: String,
    /// The consensus rules.
    pub chain: Arc<dyn Chain>,
    /// The chain's own wire protocol.
    pub protocol: Arc<dyn Protocol>,
    /// The protocol that a sidecar speaks to its full node, if the chain has one.
    pub sidecar_protocol: Option<Arc<dyn Protocol>>,
    /// The anchor that a public network ships with; otherwise empty.
    pub shipped_anchor: Anchor,
    /// `host:port` names that resolve to peers of a public network.
    pub dns_seeds: Vec<String>,
    /// The bytes before each block in the `blk*.dat` files of the chain's full node, if it has those.
    pub block_file_magic: Option<[u8; 4]>,
    /// Present if the executor is the [`Ledger`].
    pub ledger_memory_bytes: Option<usize>,
    pub(super) executor_factory: ExecutorFactory,
}

impl fmt::Debug for ChainDefinition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ChainDefinition").field("name", &self.name).finish_non_exhaustive()
    }
}

impl ChainDefinition {
    /// Defines a chain on the native protocol. `create_executor` gets the data directory.
    pub fn new<E: Executor>(
        name: &str,
        chain: Arc<dyn Chain>,
        create_executor: impl Fn(&Path) -> E + Send + Sync + 'static,
    ) -> Self {
        Self {
            name: name.into(),
            protocol: Arc::new(NativeProtocol::new(&*chain)),
            chain,
            sidecar_protocol: None,
            shipped_anchor: Anchor::default(),
            dns_seeds: Vec::new(),
            block_file_magic: None,
            ledger_memory_bytes: None,
            executor_factory: Arc::new(move |path, _| Box::new(create_executor(path))),
        }
    }

    /// Defines a chain whose executor folds the `compute_digest` of each body into its state.
    pub(super) fn with_builtin_executor<E: ToString>(
        name: &str,
        chain: Arc<dyn Chain>,
        compute_digest: impl Fn(&[u8]) -> Result<u64, E> + Clone + Send + Sync + 'static,
    ) -> Self {
        Self::new(name, chain, move |path| {
            let (digester, compute_digest) =
                (BodyDigester(compute_digest.clone()), compute_digest.clone());
            BuiltinExecutor::with_preparer(
                path,
                digester,
                move |state, block: &Block<'_>, outputs| {
                    // Lets the tests detect a buffer that changes between verification and execution.
                    debug_assert_eq!(outputs, [compute_digest(block.body).ok()]);
                    let digest = outputs[0].map_or_else(|| compute_digest(block.body), Ok);
                    let digest = digest.map_err(|error| error.to_string())?;
                    Ok(StateDigest(*state).fold_block(&block.hash, digest).0)
                },
            )
        })
    }

    /// Defines a native chain. Its executor is the [`Ledger`] if its spec has one.
    fn from_native_chain(chain: NativeChain) -> Self {
        let mut definition =
            Self::with_builtin_executor(&chain.spec().name, Arc::new(chain.clone()), digest_body);
        if chain.spec().ledger.is_some() {
            definition.ledger_memory_bytes = Some(Ledger::DEFAULT_MEMORY_BYTES);
            definition.executor_factory = Arc::new(move |path, memory_bytes| {
                Box::new(Ledger::new(&chain, path, memory_bytes).expect("the spec has a ledger"))
            });
        }
        definition
    }

    /// Creates the chain's executor, which keeps its state in `data_directory`.
    pub fn create_executor(&self, data_directory: &Path) -> Box<dyn Executor> {
        (self.executor_factory)(data_directory, self.ledger_memory_bytes.unwrap_or(0))
    }
}

/// The chains that a config can select by name. The default has the presets, if that feature is
/// enabled.
#[derive(Clone, Debug)]
#[cfg_attr(not(feature = "presets"), derive(Default))]
pub struct ChainCatalog(pub Vec<ChainDefinition>);

impl ChainCatalog {
    /// Returns the names of the chains, separated by commas.
    pub fn format_names(&self) -> String {
        self.0.iter().map(|definition| &*definition.name).collect::<Vec<_>>().join(", ")
    }

    /// Returns the chain `name`, in either letter case.
    pub fn find_chain(&self, name: &str) -> Option<&ChainDefinition> {
        self.0.iter().find(|definition| definition.name.eq_ignore_ascii_case(name.trim()))
    }

    /// Returns the chain `name_or_path`, or else reads it as the path of a chain spec.
    pub fn load_chain(&self, name_or_path: &str) -> Result<ChainDefinition, ConfigError> {
        if let Some(definition) = self.find_chain(name_or_path) {
            return Ok(definition.clone());
        }
        let path = Path::new(name_or_path);
        if !path.exists() {
            let presets = self.format_names();
            let cause = format!("{path:?} is neither a chain spec file nor a preset ({presets})");
            return Err(ConfigError::invalid_value("chain", cause));
        }
        let chain = NativeChain::new(read_toml_file(path)?).map_err(|error| {
            ConfigError::invalid_value("chain", format!("{}: {error}", path.display()))
        })?;
        Ok(ChainDefinition::from_native_chain(chain))
    }
}
