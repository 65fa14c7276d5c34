//! Combines the config file, the environment and the defaults.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync_core::wire::Protocol;
use chainsync_core::{Anchor, Config, FleetKeys, NATIVE_SCHEME, SigningKey};

use super::environment::is_overridden;
use super::executor_tls::strip_tls_scheme;
use super::mirrors::{has_password, parse_mirrors};
use super::secret_file::{contains_secret, is_world_accessible};
use super::{
    AnchorDocument, AnchorTable, ChainCatalog, ChainDefinition, ConfigError, ConfigFile,
    DEFAULT_API_ADDRESS, read_fleet_key_file, read_key_file,
};
use crate::anchor_check::{check_secret_is_unlisted, check_signers};
use crate::memory_limit::MemoryLimit;
use crate::offline::StorePaths;
use crate::{FullNode, MirrorLocation, Node, read_toml_file};

/// Each has its own writer threads and open files.
const MAX_SEGMENT_DIRECTORY_COUNT: usize = 64;

/// A config with its chain and anchor loaded.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The keys after overrides, with usable paths and normalized, distinct peer addresses.
    pub file: ConfigFile,
    /// The distinct items of `mirrors`.
    pub mirrors: Vec<MirrorLocation>,
    /// What the `chain` key names.
    pub definition: ChainDefinition,
    /// The union of `[anchor]` and `anchor_file`, or without both, the shipped anchor.
    pub anchor: Anchor,
    /// Whether the signers or the quorum of `[anchor]` replace different ones of `anchor_file`.
    pub overrides_signers: bool,
    /// For a sidecar, the arguments of [`Node::start_sidecar`].
    pub sidecar: Option<(Arc<dyn Protocol>, FullNode)>,
    /// The environment variables that replaced a key.
    pub override_names: Vec<String>,
    /// The keys whose secret is in a file that every user can access.
    pub exposed_keys: Vec<&'static str>,
}

impl ConfigFile {
    /// Reads the file at `path`, and applies `variables`, whose names it also returns. Checks no value.
    pub(crate) fn load(
        path: &Path,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
        chains: &ChainCatalog,
    ) -> Result<(Self, Vec<String>), ConfigError> {
        let mut file = if path == Path::new("") { Self::default() } else { read_toml_file(path)? };
        let directory = path.parent().unwrap_or(Path::new(""));
        let own_segments = directory.join(&file.data_directory).join("segments");
        let override_names = file.apply_environment(variables)?;
        resolve_paths(&mut file, directory, &override_names, chains);
        // That item stands for the disk of `data_directory`, so it follows an override of that key.
        if !is_overridden("segment_directories", &override_names)
            && let Some(path) =
                file.segment_directories.iter_mut().find(|it| is_same_path(it, &own_segments))
        {
            *path = file.data_directory.join("segments");
        }
        Ok((file, override_names))
    }
}

impl Settings {
    /// Reads the config at `path` and applies `variables`, usually [`std::env::vars_os`]. With an
    /// empty `path`, they are the whole config.
    pub fn load(
        path: &Path,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
        chains: &ChainCatalog,
    ) -> Result<Self, ConfigError> {
        let (file, override_names) = ConfigFile::load(path, variables, chains)?;
        let mut settings = Self { override_names, ..Self::from_file(file, chains)? };
        if let Some(file) =
            read_toml_file::<ConfigFile>(path).ok().filter(|_| is_world_accessible(path))
        {
            let rpc_password = file.full_node.and_then(|it| it.rpc_password);
            settings.exposed_keys.extend(rpc_password.map(|_| "full_node.rpc_password"));
            settings
                .exposed_keys
                .extend(file.mirrors.iter().any(|it| has_password(it)).then_some("mirrors"));
        }
        Ok(settings)
    }

    /// Checks `file`, whose paths are relative to the working directory.
    pub fn from_file(mut file: ConfigFile, chains: &ChainCatalog) -> Result<Self, ConfigError> {
        check_secrets_are_absent(&file)?;
        check_values(&file)?;
        file.sites.validate()?;
        file.peers = normalize_peers("peers", &file.peers)?;
        file.sources = normalize_peers("sources", &file.sources)?;
        let mirrors = parse_mirrors(&file.mirrors)?;
        let mut definition = chains.load_chain(&file.chain)?;
        configure_ledger(&file, &mut definition)?;
        check_snapshot_keys(&file)?;
        if file.discovery == Some(true) && definition.dns_seeds.is_empty() {
            let cause = "this chain has no public network; remove the key, and list peers";
            return Err(ConfigError::invalid_value("discovery", cause));
        }
        let (anchor, overrides_signers) = load_anchor(&file, &definition)?;
        let sidecar = match file.resolve_full_node()? {
            Some(full_node) => {
                let cause = "it applies only to Bitcoin-family presets; remove it";
                let protocol = definition.sidecar_protocol.clone();
                Some((
                    protocol.ok_or_else(|| ConfigError::invalid_value("sidecar", cause))?,
                    full_node,
                ))
            }
            None => None,
        };
        Ok(Self {
            file,
            mirrors,
            definition,
            anchor,
            overrides_signers,
            sidecar,
            override_names: Vec::new(),
            exposed_keys: Vec::new(),
        })
    }

    /// Where the HTTP API listens.
    pub fn api_address(&self) -> SocketAddr {
        self.file.api_address.unwrap_or(DEFAULT_API_ADDRESS)
    }

    /// The limit on buffered bytes.
    pub fn memory_budget(&self) -> usize {
        let to_usize = |bytes| usize::try_from(bytes).unwrap_or(usize::MAX);
        self.file.memory_budget.map_or_else(Node::compute_default_budget, |size| to_usize(size.0))
    }

    /// The DNS seeds to resolve, which are none without discovery.
    pub fn dns_seeds(&self) -> &[String] {
        let is_enabled = self.build_config(self.file.peers.clone()).is_discovery_enabled();
        if is_enabled { &self.definition.dns_seeds } else { &[] }
    }

    /// Whether the node lists signers, but neither dials nor accepts a peer that can relay them.
    pub fn is_isolated_from_signers(&self) -> bool {
        let file = &self.file;
        let is_native_chain = self.definition.protocol.capabilities().skeletons;
        let mut listed = file.peers.iter().chain(&file.sources);
        !self.anchor.signers.is_empty()
            && !listed.any(|address| is_native_chain || address.starts_with(NATIVE_SCHEME))
            && self.mirrors.is_empty()
            && file.native_listen_address.is_none()
            && file.listen_address.is_none_or(|_| !is_native_chain)
    }

    /// Returns the settings of a coordinator that dials `addresses`, with the defaults applied.
    pub fn build_config(&self, addresses: Vec<String>) -> Config {
        let file = &self.file;
        let defaults = Config::new(self.anchor.clone(), addresses);
        Config {
            confirmation_depth: file
                .confirmation_depth
                .unwrap_or(self.definition.chain.default_confirmation_depth()),
            max_tip_age: file.max_tip_age.map(|span| span.0),
            sources: file.sources.clone(),
            dns_seeds: self.definition.dns_seeds.clone(),
            discovery: file.discovery,
            learns_members: file.member_discovery.unwrap_or(defaults.learns_members),
            max_peers: file.max_peers.unwrap_or(defaults.max_peers),
            max_inbound_peers: file.max_inbound_peers.unwrap_or(defaults.max_inbound_peers),
            max_subflows: file.max_subflows.unwrap_or(defaults.max_subflows),
            staging_quota: file.staging_quota.map_or(defaults.staging_quota, |size| size.0),
            retain_blocks: file.retain_blocks,
            relay_cache: file.relay_cache.map_or(defaults.relay_cache, |size| size.0),
            policy: file.policy.scheduling,
            ..defaults
        }
    }

    /// Reads `signing_key_file`. Only a running node needs it, so loading a config does not.
    pub fn read_signing_key(&self) -> Result<Option<SigningKey>, ConfigError> {
        let Some(path) = &self.file.signing_key_file else { return Ok(None) };
        let key = read_key_file(path)
            .map_err(|error| describe_key_error(("signing_key_file", "anchor"), path, &error))?;
        check_secret_is_unlisted(&self.anchor, key.public_key())?;
        Ok(Some(key))
    }

    /// Reads `fleet_key_file`, likewise.
    pub fn read_fleet_keys(&self) -> Result<FleetKeys, ConfigError> {
        let Some(path) = &self.file.fleet_key_file else { return Ok(FleetKeys::default()) };
        read_fleet_key_file(path)
            .map_err(|error| describe_key_error(("fleet_key_file", "fleet"), path, &error))
    }

    /// Returns the directories of the store.
    pub fn get_store_paths(&self) -> StorePaths<'_> {
        let ConfigFile { data_directory, segment_directories, .. } = &self.file;
        StorePaths { data_directory, segment_directories: Some(segment_directories) }
    }

    /// Describes the node that dials `addresses`, and validates it.
    pub fn build_node(&self, addresses: Vec<String>) -> Result<Node, ConfigError> {
        let file = &self.file;
        let config =
            Config { signing_key: self.read_signing_key()?, ..self.build_config(addresses) };
        let ChainDefinition { chain, protocol, .. } = self.definition.clone();
        let node = Node::new(chain, protocol, &file.data_directory, config)
            .segment_directories(file.segment_directories.clone())
            .mirrors(self.mirrors.clone())
            .memory_budget(self.memory_budget())
            .listen_address(file.listen_address)
            .native_listen_address(file.native_listen_address)
            .fleet_keys(self.read_fleet_keys()?)
            .advertised_address(self.file.advertised_address)
            .members_only(file.members_only)
            .upload_limit(file.upload_rate.map(|rate| rate.0))
            .snapshot_interval(file.snapshot_interval)
            .snapshot_file(file.snapshot_file.clone())
            .snapshot_transfer(file.bootstrap == Some(super::BootstrapMode::Snapshot))
            .compression(file.compression.unwrap_or(true))
            .buffered_writes(file.policy.buffered_writes);
        node.validate()?;
        #[cfg(feature = "api")]
        file.read_api_access()?;
        super::host_check::check_host(self)?;
        Ok(node)
    }
}

/// `key` names the file in the config, and `command` has the `keygen` that writes it.
fn describe_key_error(
    (key, command): (&'static str, &str),
    path: &Path,
    error: &io::Error,
) -> ConfigError {
    // A secret without its label.
    if path.file_name().is_some_and(|name| name.to_string_lossy().parse::<SigningKey>().is_ok())
        && !path.exists()
    {
        return ConfigError::Secret { name: key.into() };
    }
    let cause = match error.kind() {
        ErrorKind::NotFound => format!("it is missing; `chainsync {command} keygen` writes one"),
        _ => error.to_string(),
    };
    ConfigError::invalid_value(key, format!("{}: {cause}", path.display()))
}

/// Joins `directory` to each path that none of the variables `override_names` has replaced.
fn resolve_paths(
    file: &mut ConfigFile,
    directory: &Path,
    override_names: &[String],
    chains: &ChainCatalog,
) {
    let is_from_file = |key| !is_overridden(key, override_names);
    for (key, path) in list_paths(file) {
        if is_from_file(key) && find_path_fault(path).is_none() {
            *path = directory.join(&path);
        }
    }
    let chain = file.chain.trim();
    if is_from_file("chain") && !chain.is_empty() && chains.find_chain(chain).is_none() {
        file.chain = directory.join(chain).to_string_lossy().into_owned();
    }
}

/// Whether two paths are equal once they are absolute. Follows no symbolic link.
fn is_same_path(left: &Path, right: &Path) -> bool {
    std::path::absolute(left)
        .is_ok_and(|left| std::path::absolute(right).is_ok_and(|it| it == left))
}

/// Returns each key that is set to a path, with that path.
fn list_paths(file: &mut ConfigFile) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
    let paths = [
        ("data_directory", Some(&mut file.data_directory)),
        ("anchor_file", file.anchor_file.as_mut()),
        ("snapshot_file", file.snapshot_file.as_mut()),
        ("signing_key_file", file.signing_key_file.as_mut()),
        ("fleet_key_file", file.fleet_key_file.as_mut()),
        ("api_read_token_file", file.api_read_token_file.as_mut()),
        ("api_admin_token_file", file.api_admin_token_file.as_mut()),
        (
            "executor_socket",
            file.executor_socket.as_mut().filter(|it| strip_tls_scheme(it).is_none()),
        ),
        ("full_node.cookie_file", file.full_node.as_mut().and_then(|it| it.cookie_file.as_mut())),
    ];
    let api_paths = file.api_tls.iter_mut().flat_map(|table| {
        [
            ("api_tls.certificate_file", table.certificate_file.as_mut()),
            ("api_tls.key_file", table.key_file.as_mut()),
        ]
    });
    let tls_paths = file.executor_tls.iter_mut().flat_map(|table| {
        [
            ("executor_tls.certificate_file", table.certificate_file.as_mut()),
            ("executor_tls.key_file", table.key_file.as_mut()),
            ("executor_tls.ca_file", table.ca_file.as_mut()),
        ]
    });
    let segment_paths =
        file.segment_directories.iter_mut().map(|path| ("segment_directories", path));
    let paths = paths
        .into_iter()
        .chain(api_paths)
        .chain(tls_paths)
        .filter_map(|(key, path)| Some((key, path?)));
    paths.chain(segment_paths)
}

/// Returns why `path` is not the path that its author meant.
fn find_path_fault(path: &Path) -> Option<&'static str> {
    let faults = [
        (path.as_os_str().is_empty(), "it is empty; set a path, or remove it"),
        (path.starts_with("~"), "~ is not expanded; spell it out"),
        (path.to_string_lossy().contains("://"), "it is a URL; set a path"),
    ];
    faults.into_iter().find_map(|(is_present, cause)| is_present.then_some(cause))
}

/// Runs before any check whose message quotes a value.
fn check_secrets_are_absent(file: &ConfigFile) -> Result<(), ConfigError> {
    match file.to_document().into_iter().find(|(_, value)| contains_secret(&value.to_string())) {
        Some((name, _)) => Err(ConfigError::Secret { name }),
        None => Ok(()),
    }
}

fn check_values(file: &ConfigFile) -> Result<(), ConfigError> {
    if file.chain.trim().is_empty() {
        return Err(ConfigError::MissingKey { key: "chain", example: "bitcoin" });
    }
    if file.data_directory == PathBuf::new() {
        return Err(ConfigError::MissingKey { key: "data_directory", example: "data" });
    }
    for (key, path) in list_paths(&mut file.clone()) {
        if let Some(cause) = find_path_fault(path) {
            let hint = if key == "executor_socket" {
                " (an engine on another host is tls://host:port)"
            } else {
                ""
            };
            return Err(ConfigError::invalid_value(key, format!("{cause}{hint}")));
        }
    }
    file.resolve_tls_endpoint()?;
    let has_socket = file.executor_socket.is_some();
    check_ports(file)?;
    let segment_paths = &file.segment_directories;
    let faults = [
        (
            "segment_directories",
            segment_paths.len() > MAX_SEGMENT_DIRECTORY_COUNT,
            "it has over 64 paths; list one directory for each disk",
        ),
        (
            "segment_directories",
            (1..segment_paths.len()).any(|it| segment_paths[..it].contains(&segment_paths[it])),
            "it has a path twice; remove one",
        ),
        (
            "segment_directories",
            segment_paths.contains(&file.data_directory),
            "it has data_directory; list its subdirectory `segments` instead",
        ),
        ("max_peers", file.max_peers == Some(0), "0 allows no peer; set it to at least 1"),
        (
            "max_tip_age",
            file.max_tip_age.is_some_and(|span| span.0.is_zero()),
            "no tip is newer than 0s; set it to several block intervals",
        ),
        (
            "upload_rate",
            file.upload_rate.is_some_and(|rate| rate.0 == 0),
            "0B/s serves nothing; raise it, or remove listen_address to serve nobody",
        ),
        (
            "execution_rate",
            has_socket && file.execution_rate.is_some(),
            "it throttles only the built-in executor; remove it or executor_socket",
        ),
        (
            "sidecar",
            file.sidecar && !file.listen_address.is_some_and(|address| address.ip().is_loopback()),
            "its clients have no timeouts; set listen_address to a loopback address",
        ),
    ];
    match faults.into_iter().find(|(_, is_present, _)| *is_present) {
        Some((key, _, cause)) => Err(ConfigError::invalid_value(key, cause)),
        None => Ok(()),
    }
}

fn check_snapshot_keys(file: &ConfigFile) -> Result<(), ConfigError> {
    let refuse = |key, cause| Err(ConfigError::invalid_value(key, cause));
    match (file.bootstrap == Some(super::BootstrapMode::Snapshot), &file.snapshot_file) {
        (false, Some(_)) => refuse("snapshot_file", r#"it needs bootstrap = "snapshot""#),
        (true, _) if file.sidecar => refuse("bootstrap", "a sidecar has no snapshots; remove it"),
        _ if file.sidecar && file.snapshot_interval.is_some() => {
            refuse("snapshot_interval", "a sidecar has no snapshots; remove it")
        }
        _ => Ok(()),
    }
}

const MIN_LEDGER_MEMORY_BYTES: usize = 64_000_000;

fn configure_ledger(
    file: &ConfigFile,
    definition: &mut ChainDefinition,
) -> Result<(), ConfigError> {
    let refuse = |key, cause| Err(ConfigError::invalid_value(key, cause));
    match (&mut definition.ledger_memory_bytes, file.ledger_memory) {
        (Some(_), _) if file.execution_rate.is_some() => {
            refuse("execution_rate", "it does not throttle this chain's ledger; remove it")
        }
        (None, Some(_)) => refuse("ledger_memory", "this chain has no ledger; remove the key"),
        (Some(_), Some(size)) if size.0 < MIN_LEDGER_MEMORY_BYTES as u64 => {
            refuse("ledger_memory", "it is too small; set it to at least 64MB")
        }
        (Some(bytes), Some(size)) => {
            *bytes = size.0 as usize;
            Ok(())
        }
        (Some(bytes), None) => {
            // The default budget already fits the cgroup and the machine, with as much to spare.
            let default_budget = Node::compute_default_budget();
            let budget = file.memory_budget.map_or(default_budget, |size| size.0 as usize);
            let spare_bytes = MemoryLimit::read().compute_max_budget().saturating_sub(budget);
            *bytes = (*bytes).min(default_budget / 2).min(spare_bytes.max(MIN_LEDGER_MEMORY_BYTES));
            Ok(())
        }
        (None, None) => Ok(()),
    }
}

fn check_ports(file: &ConfigFile) -> Result<(), ConfigError> {
    let mut bound = vec![("api_address", file.api_address.unwrap_or(DEFAULT_API_ADDRESS))];
    for (key, address) in [
        ("probe_address", file.probe_address),
        ("listen_address", file.listen_address),
        ("native_listen_address", file.native_listen_address),
        (
            "full_node.rpc_listen_address",
            file.full_node.as_ref().and_then(|it| it.rpc_listen_address),
        ),
    ] {
        let Some(address) = address.filter(|address| address.port() != 0) else { continue };
        let is_conflict = |(_, other): &&(_, SocketAddr)| {
            let ips = [address.ip(), other.ip()];
            address.port() == other.port()
                && (ips[0] == ips[1] || ips.iter().any(|ip| ip.is_unspecified()))
        };
        if let Some((other_key, _)) = bound.iter().find(is_conflict) {
            let cause = format!("{other_key} has the same port; change one of them");
            return Err(ConfigError::invalid_value(key, cause));
        }
        bound.push((key, address));
    }
    Ok(())
}

/// Checks the form `host:port` without resolving it, and returns the one spelling of the address.
pub fn normalize_address(text: &str) -> Result<String, String> {
    let address = text.trim().to_lowercase();
    let is_host_character = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let normalized = match address.parse::<SocketAddr>() {
        Ok(address) => Some((address.to_string(), address.port())),
        Err(_) => address
            .split_once(':')
            .filter(|(host, _)| !host.is_empty() && host.bytes().all(is_host_character))
            .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)))
            .map(|(host, port)| (format!("{host}:{port}"), port)),
    };
    match normalized {
        Some((address, 1..)) => Ok(address),
        _ => Err(format!(
            "{text:?} is not host:port, such as \"peer1.example:9333\" or \"[2001:db8::1]:9333\""
        )),
    }
}

/// Like [`normalize_address`], for an item of `peers`, which may have a scheme.
pub fn normalize_peer(text: &str) -> Result<String, String> {
    match text.trim().to_lowercase().strip_prefix(NATIVE_SCHEME) {
        Some(address) => Ok(format!("{NATIVE_SCHEME}{}", normalize_address(address)?)),
        // Such a URL may have a password, which the message must not quote.
        None if text.parse::<MirrorLocation>().is_ok() || has_password(text) => {
            Err("a URL is no host:port; list a mirror in mirrors".into())
        }
        None => normalize_address(text),
    }
}

/// Drops repeated addresses.
fn normalize_peers(key: &'static str, peers: &[String]) -> Result<Vec<String>, ConfigError> {
    let addresses: Result<Vec<_>, _> = peers.iter().map(|text| normalize_peer(text)).collect();
    let mut addresses = addresses.map_err(|cause| ConfigError::invalid_value(key, cause))?;
    let mut seen = HashSet::new();
    addresses.retain(|address| seen.insert(address.clone()));
    Ok(addresses)
}

/// Also returns [`Settings::overrides_signers`].
fn load_anchor(
    file: &ConfigFile,
    definition: &ChainDefinition,
) -> Result<(Anchor, bool), ConfigError> {
    let chain = &*definition.chain;
    let document = file.anchor_file.as_deref().map(read_toml_file::<AnchorDocument>).transpose();
    let document = document.map_err(|error| ConfigError::invalid_value("anchor_file", error))?;
    let tables: Vec<&AnchorTable> =
        file.anchor.iter().chain(document.as_ref().map(|document| &document.anchor)).collect();
    if tables.is_empty() {
        return Ok((definition.shipped_anchor.clone(), false));
    }
    let (mut anchor, mut overrides_signers) = (Anchor::default(), false);
    for table in tables {
        overrides_signers |= table.add_to(&mut anchor, chain)?;
    }
    check_signers(&anchor)?;
    if anchor.is_empty() && !anchor.signers.is_empty() {
        anchor = anchor.with_chain_of(definition.shipped_anchor.clone());
    }
    let genesis_hash = chain.hash_header(chain.genesis_header());
    if anchor.checkpoints.get(&0).is_some_and(|hash| *hash != genesis_hash) {
        let expected = chain.format_hash(&genesis_hash);
        let cause = format!("the hash at height 0 must be {expected}; is it another chain's?");
        return Err(ConfigError::invalid_value("anchor.checkpoints", cause));
    }
    Ok((anchor, overrides_signers))
}
