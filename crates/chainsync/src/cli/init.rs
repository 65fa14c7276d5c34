//! `chainsync init`.

use std::io::{self, ErrorKind, Write};
use std::num::NonZeroU64;
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use chainsync::Config;
use chainsync::config::{
    AnchorTable, BootstrapMode, ConfigFile, FullNodeTable, Settings, SitesTable,
    create_complete_file, has_password, normalize_peer,
};
use chainsync_core::StartError;

use super::ConfigArgument;
use super::check::lacks_fleet_key;

const TEMPLATE: &str = include_str!("config_template.toml");
const VALIDATOR_RETAIN_BLOCKS: i64 = 10_000;
const SIDECAR_LISTEN_ADDRESS: &str = "127.0.0.1:9333";
const RPC_LISTEN_ADDRESS: &str = "127.0.0.1:9336";

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[arg(long)]
    chain: String,
    /// What the node keeps and serves
    #[arg(long, value_enum, ignore_case = true, default_value = "archive")]
    role: Role,
    /// host:port of a peer, or native://host:port of a fleet member; repeat it or separate addresses by commas
    #[arg(long = "peer", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = normalize_peer)]
    peers: Vec<String>,
    /// On a signer, the address of a peer to take the chain from; repeat it or separate addresses by commas
    #[arg(long = "source", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = normalize_peer)]
    sources: Vec<String>,
    /// The URL of a mirror that `chainsync export` has written; repeat it
    #[arg(long = "mirror", value_name = "URL")]
    // Parsed with the config, since an error of clap would quote a password.
    mirrors: Vec<String>,
    /// A file written by `chainsync anchor export`
    #[arg(long, value_name = "FILE")]
    anchor_file: Option<PathBuf>,
    /// A public key from `chainsync anchor keygen`; repeat it or separate keys by commas
    #[arg(long = "signer", value_name = "PUBLIC_KEY", value_delimiter = ',')]
    // Parsed with the config, since an error of clap would quote a secret key.
    signers: Vec<String>,
    /// Makes this node a signer, with a file written by `chainsync anchor keygen`
    #[arg(long, value_name = "FILE")]
    signing_key_file: Option<PathBuf>,
    /// Makes this node a fleet member, with the file written once by `chainsync fleet keygen`
    #[arg(long, value_name = "FILE")]
    fleet_key_file: Option<PathBuf>,
    /// A site and its hosts or ranges, such as east=10.1.0.0/16,archive-1.example; repeat it
    #[arg(long = "site", value_name = "NAME=HOSTS", value_parser = parse_site)]
    sites: Vec<(String, Vec<String>)>,
    /// Makes this node the sidecar of the full node with this RPC address
    #[arg(long, value_name = "ADDRESS", requires = "cookie_file")]
    full_node: Option<String>,
    /// The RPC cookie of that full node
    #[arg(long, value_name = "FILE", requires = "full_node")]
    cookie_file: Option<PathBuf>,
    /// Where an empty executor starts: `replay` from genesis, or the peers' newest trusted `snapshot`
    #[arg(long, value_name = "MODE", value_parser = |text: &str| BootstrapMode::try_from(text.to_owned()))]
    bootstrap: Option<BootstrapMode>,
    /// Blocks between this node's snapshots; use the same on all signers
    #[arg(long, value_name = "BLOCKS")]
    snapshot_interval: Option<NonZeroU64>,
    /// Where the store goes [default: "data" beside the config file]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    pub(super) config: ConfigArgument,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Role {
    /// Keeps every block and serves other nodes
    Archive,
    /// Keeps the last 10,000 blocks, and listens only if it has native:// peers
    Validator,
}

impl Arguments {
    fn format_signers(&self) -> Option<Vec<String>> {
        (!self.signers.is_empty()).then(|| self.signers.clone())
    }

    fn build_sites_table(&self) -> SitesTable {
        let mut table = SitesTable::default();
        for (name, hosts) in &self.sites {
            table.0.entry(name.clone()).or_default().extend_from_slice(hosts);
        }
        table
    }

    /// A member listens on the port that the other members use, and on IPv6 too if they do.
    fn find_native_listen_address(&self) -> Option<String> {
        let (_, port) = self.peers.iter().find(|peer| is_member(peer))?.rsplit_once(':')?;
        let has_ipv6_member = self.peers.iter().any(|peer| is_member(peer) && peer.contains('['));
        Some(format!("{}:{port}", if has_ipv6_member { "[::]" } else { "0.0.0.0" }))
    }

    fn is_members_only(&self) -> bool {
        self.fleet_key_file.is_some() && self.find_native_listen_address().is_some()
    }

    fn find_listen_address(&self) -> Option<&'static str> {
        match (&self.full_node, self.role, self.find_native_listen_address()) {
            (Some(_), ..) => Some(SIDECAR_LISTEN_ADDRESS),
            (None, Role::Archive, None) => Some("0.0.0.0:9333"),
            _ => None,
        }
    }
}

fn is_member(address: &str) -> bool {
    address.starts_with("native://")
}

fn parse_site(text: &str) -> Result<(String, Vec<String>), &'static str> {
    let (name, hosts) = text.split_once('=').ok_or("expected a name, = and a list of hosts")?;
    Ok((name.trim().into(), hosts.split(',').map(|host| host.trim().into()).collect()))
}

pub(super) fn write_config(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let file = ConfigFile {
        chain: arguments.chain.clone(),
        data_directory: "data".into(),
        peers: arguments.peers.clone(),
        sources: arguments.sources.clone(),
        mirrors: arguments.mirrors.clone(),
        anchor_file: arguments.anchor_file.clone(),
        anchor: arguments
            .format_signers()
            .map(|signers| AnchorTable { signers, ..Default::default() }),
        signing_key_file: arguments.signing_key_file.clone(),
        fleet_key_file: arguments.fleet_key_file.clone(),
        listen_address: arguments.find_listen_address().map(str::parse).transpose()?,
        native_listen_address: arguments
            .find_native_listen_address()
            .map(|it| it.parse())
            .transpose()?,
        sites: arguments.build_sites_table(),
        sidecar: arguments.full_node.is_some(),
        bootstrap: arguments.bootstrap,
        snapshot_interval: arguments.snapshot_interval,
        full_node: arguments.full_node.clone().map(|rpc_address| FullNodeTable {
            rpc_address,
            cookie_file: arguments.cookie_file.clone(),
            rpc_listen_address: RPC_LISTEN_ADDRESS.parse().ok(),
            ..Default::default()
        }),
        ..Default::default()
    };
    let settings = Settings::from_file(file, &arguments.config.chains)?;
    settings.read_fleet_keys()?;
    let signing_key = settings.read_signing_key()?;
    if signing_key.is_none() && settings.is_isolated_from_signers() {
        bail!(
            "no signature can reach this node, so it would commit nothing above the last \
             checkpoint; add --peer native://HOST:PORT for the signers or for other members"
        );
    }
    match (Config { signing_key, ..settings.build_config(arguments.peers.clone()) }).check_signer()
    {
        Err(error @ StartError::NoSources) => bail!("{error}; pass them with --source"),
        Err(error) => bail!("{error}; pass them with --signer"),
        Ok(()) => {}
    }
    let path = &arguments.config.path;
    let text = render_config(arguments)?;
    // The [full_node] table may be given a password.
    let is_secret =
        arguments.full_node.is_some() || arguments.mirrors.iter().any(|it| has_password(it));
    let mode = if is_secret { 0o640 } else { 0o666 };
    match create_complete_file(path, &text, mode) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{} exists; remove it or pass another --config", path.display())
        }
        result => result.with_context(|| format!("cannot write {}", path.display()))?,
    }
    print_next_steps(arguments, &settings)?;
    Ok(ExitCode::SUCCESS)
}

fn print_next_steps(arguments: &Arguments, settings: &Settings) -> io::Result<()> {
    let path = &arguments.config.path;
    let mut output = io::stdout();
    writeln!(output, "wrote {}; next:", path.display())?;
    if arguments.peers.is_empty() && arguments.sources.is_empty() && settings.dns_seeds().is_empty()
    {
        writeln!(output, "  add addresses to peers")?;
    }
    if settings.anchor.is_empty() {
        writeln!(output, "  set anchor_file to the `chainsync anchor export` of a node you trust")?;
    }
    if settings.anchor.signers.is_empty() && arguments.signing_key_file.is_none() {
        writeln!(output, "  for a fleet, run `chainsync anchor keygen` on three nodes; set their")?;
        writeln!(output, "    signing_key_file and sources, and anchor.signers on every node")?;
    }
    if lacks_fleet_key(&settings.file) {
        writeln!(
            output,
            "  run `chainsync fleet keygen` once, and set fleet_key_file on every node"
        )?;
    }
    if arguments.full_node.is_some() {
        writeln!(output, "  start the full node with -connect={SIDECAR_LISTEN_ADDRESS}")?;
        writeln!(output, "  give wallets {RPC_LISTEN_ADDRESS} as the full node's RPC address")?;
    }
    writeln!(output, "  chainsync run --config {}", path.display())
}

/// Every key of the template is a comment. Those that have a value replace their line.
fn render_config(arguments: &Arguments) -> anyhow::Result<String> {
    let config_path = path::absolute(&arguments.config.path)?;
    let convert_path = |path: &Path| {
        let path = path::absolute(path)?;
        let relative_path = config_path.parent().and_then(|parent| path.strip_prefix(parent).ok());
        let path = relative_path.filter(|path| *path != Path::new("")).unwrap_or(&path);
        io::Result::Ok(toml::Value::from(&*path.to_string_lossy()))
    };
    let chain = match arguments.config.chains.find_chain(&arguments.chain) {
        Some(preset) => preset.name.clone().into(),
        None => convert_path(Path::new(&arguments.chain))?,
    };
    let data_directory = arguments.data_directory.as_deref().map(convert_path).transpose()?;
    let is_archive = arguments.role == Role::Archive;
    let sites = toml::to_string(&arguments.build_sites_table())?;
    let values: [(&str, Option<toml::Value>); _] = [
        ("chain", Some(chain)),
        ("data_directory", Some(data_directory.unwrap_or("data".into()))),
        ("peers", Some(arguments.peers.clone().into())),
        ("sources", (!arguments.sources.is_empty()).then(|| arguments.sources.clone().into())),
        ("mirrors", (!arguments.mirrors.is_empty()).then(|| arguments.mirrors.clone().into())),
        ("listen_address", arguments.find_listen_address().map(Into::into)),
        ("native_listen_address", arguments.find_native_listen_address().map(Into::into)),
        ("members_only", arguments.is_members_only().then(|| true.into())),
        ("sidecar", arguments.full_node.is_some().then(|| true.into())),
        ("rpc_address", arguments.full_node.clone().map(Into::into)),
        ("rpc_listen_address", arguments.full_node.is_some().then(|| RPC_LISTEN_ADDRESS.into())),
        ("cookie_file", arguments.cookie_file.as_deref().map(convert_path).transpose()?),
        ("retain_blocks", (!is_archive).then(|| VALIDATOR_RETAIN_BLOCKS.into())),
        ("signing_key_file", arguments.signing_key_file.as_deref().map(convert_path).transpose()?),
        ("fleet_key_file", arguments.fleet_key_file.as_deref().map(convert_path).transpose()?),
        ("bootstrap", arguments.bootstrap.map(toml::Value::try_from).transpose()?),
        ("snapshot_interval", arguments.snapshot_interval.map(toml::Value::try_from).transpose()?),
        ("signers", arguments.format_signers().map(Into::into)),
        ("anchor_file", arguments.anchor_file.as_deref().map(convert_path).transpose()?),
    ];
    let render_line = |line: &str| {
        let key = line.strip_prefix('#').and_then(|line| Some(line.split_once(" = ")?.0));
        match values.iter().find(|(name, _)| Some(*name) == key) {
            Some((name, Some(value))) => format!("{name} = {value}\n"),
            _ if line == "#[anchor]" && !arguments.signers.is_empty() => "[anchor]\n".into(),
            _ if line == "#[full_node]" && arguments.full_node.is_some() => "[full_node]\n".into(),
            _ if line == "#[sites]" && !arguments.sites.is_empty() => format!("[sites]\n{sites}"),
            _ => format!("{line}\n"),
        }
    };
    Ok(TEMPLATE.lines().map(render_line).collect())
}

#[cfg(test)]
mod tests {
    use chainsync::config::DEFAULT_API_ADDRESS;
    use chainsync::{Anchor, Node};

    use super::*;

    #[test]
    fn template_has_every_key_and_the_real_defaults() {
        let lines = TEMPLATE.lines().filter_map(|line| line.strip_prefix('#'));
        let text = lines.filter(|line| !line.starts_with(' ')).collect::<Vec<_>>().join("\n");
        let file: ConfigFile = toml::from_str(&text).unwrap();
        let document = serde_json::to_value(&file).unwrap();
        let missing_keys: Vec<_> =
            document.as_object().unwrap().iter().filter(|(_, value)| value.is_null()).collect();
        assert_eq!(missing_keys, []);
        let defaults = Config::new(Anchor::default(), Vec::new());
        assert_eq!(file.memory_budget.unwrap().0, Node::DEFAULT_MEMORY_BUDGET as u64);
        assert_eq!(file.api_address, Some(DEFAULT_API_ADDRESS));
        let chain = chainsync_core::test_chain::TestChain::AnyTimestamps;
        assert_eq!(
            file.confirmation_depth,
            Some(chainsync::Chain::default_confirmation_depth(&chain))
        );
        assert_eq!(file.max_peers, Some(defaults.max_peers));
        assert_eq!(file.max_inbound_peers, Some(defaults.max_inbound_peers));
        assert_eq!(file.staging_quota.unwrap().0, defaults.staging_quota);
    }
}
