//! `chainsync init`.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use chainsync::PublicKey;
use chainsync::config::{AnchorTable, ConfigFile, Settings, normalize_peer};

use super::ConfigArgument;

const TEMPLATE: &str = include_str!("config_template.toml");
const VALIDATOR_RETAIN_BLOCKS: i64 = 10_000;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[arg(long)]
    chain: String,
    /// What the node keeps and serves
    #[arg(long, value_enum, ignore_case = true, default_value = "archive")]
    role: Role,
    /// host:port of a peer; repeat it or separate addresses by commas
    #[arg(long = "peer", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = normalize_peer)]
    peers: Vec<String>,
    /// A file written by `chainsync anchor export`
    #[arg(long, value_name = "FILE")]
    anchor_file: Option<PathBuf>,
    /// A public key from `chainsync anchor keygen`; repeat it or separate keys by commas
    #[arg(long = "signer", value_name = "PUBLIC_KEY", value_delimiter = ',')]
    signers: Vec<PublicKey>,
    /// Makes this node a signer, with a file written by `chainsync anchor keygen`
    #[arg(long, value_name = "FILE")]
    signing_key_file: Option<PathBuf>,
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
    /// Keeps the last 10,000 blocks and accepts no connections
    Validator,
}

impl Arguments {
    fn format_signers(&self) -> Option<Vec<String>> {
        (!self.signers.is_empty()).then(|| self.signers.iter().map(ToString::to_string).collect())
    }
}

pub(super) fn write_config(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let settings = Settings::from_file(
        ConfigFile {
            chain: arguments.chain.clone(),
            data_directory: "data".into(),
            peers: arguments.peers.clone(),
            anchor_file: arguments.anchor_file.clone(),
            anchor: arguments
                .format_signers()
                .map(|signers| AnchorTable { signers, ..Default::default() }),
            signing_key_file: arguments.signing_key_file.clone(),
            ..Default::default()
        },
        &arguments.config.chains,
    )?;
    settings.read_signing_key()?;
    let path = &arguments.config.path;
    let text = render_config(arguments)?;
    match File::create_new(path).and_then(|mut file| file.write_all(text.as_bytes())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{} exists; remove it or pass another --config", path.display())
        }
        result => result.with_context(|| format!("cannot write {}", path.display()))?,
    }
    let mut output = io::stdout();
    writeln!(output, "wrote {}; next:", path.display())?;
    if settings.file.peers.is_empty() && settings.dns_seeds().is_empty() {
        writeln!(output, "  add addresses to peers")?;
    }
    if settings.anchor.is_empty() {
        writeln!(output, "  set anchor_file to the `chainsync anchor export` of a node you trust")?;
    }
    if settings.anchor.signers.is_empty() && arguments.signing_key_file.is_none() {
        writeln!(output, "  for a fleet, run `chainsync anchor keygen` on three nodes; set their")?;
        writeln!(output, "    signing_key_file, and anchor.signers on every node")?;
    }
    writeln!(output, "  chainsync run --config {}", path.display())?;
    Ok(ExitCode::SUCCESS)
}

/// Every key of the template is a comment. Those that have a value replace their line.
fn render_config(arguments: &Arguments) -> io::Result<String> {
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
    let values: [(&str, Option<toml::Value>); _] = [
        ("chain", Some(chain)),
        ("data_directory", Some(data_directory.unwrap_or("data".into()))),
        ("peers", Some(arguments.peers.clone().into())),
        ("listen_address", is_archive.then(|| "0.0.0.0:9333".into())),
        ("retain_blocks", (!is_archive).then(|| VALIDATOR_RETAIN_BLOCKS.into())),
        ("signing_key_file", arguments.signing_key_file.as_deref().map(convert_path).transpose()?),
        ("signers", arguments.format_signers().map(Into::into)),
        ("anchor_file", arguments.anchor_file.as_deref().map(convert_path).transpose()?),
    ];
    let render_line = |line: &str| {
        let key = line.strip_prefix('#').and_then(|line| Some(line.split_once(" = ")?.0));
        match values.iter().find(|(name, _)| Some(*name) == key) {
            Some((name, Some(value))) => format!("{name} = {value}\n"),
            _ if line == "#[anchor]" && !arguments.signers.is_empty() => "[anchor]\n".into(),
            _ => format!("{line}\n"),
        }
    };
    Ok(TEMPLATE.lines().map(render_line).collect())
}

#[cfg(test)]
mod tests {
    use chainsync::config::DEFAULT_API_ADDRESS;
    use chainsync::{Anchor, Config, Node};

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
        assert_eq!(file.confirmation_depth, Some(defaults.confirmation_depth));
        assert_eq!(file.max_peers, Some(defaults.max_peers));
        assert_eq!(file.max_inbound_peers, Some(defaults.max_inbound_peers));
        assert_eq!(file.staging_quota.unwrap().0, defaults.staging_quota);
    }
}
