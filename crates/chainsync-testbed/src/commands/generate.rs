//! `chainsync-testbed generate`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, ensure};
use chainsync::config::AnchorTable;
use chainsync::units::{ByteSize, TimeSpan};
use indicatif::DecimalBytes;

use crate::chain::{
    AnchorKind, Backend, BlockTree, BodySize, Cache, ChainDescription, ChainPlan, ChainSelector,
    Distribution, ProtocolKind,
};

const ANCHOR_FILES: [(AnchorKind, &str); 3] = [
    (AnchorKind::MinWork, "anchor-min-work.toml"),
    (AnchorKind::Checkpoint, "anchor-checkpoint.toml"),
    (AnchorKind::CheckpointList, "anchor-checkpoint-list.toml"),
];
pub(super) const PLAN_FILE: &str = "plan.toml";
pub(super) const SPEC_FILE: &str = "chain.toml";

/// Build a synthetic chain, its chain spec and its anchors
#[derive(Debug, clap::Args)]
pub struct GenerateArguments {
    /// Directory for the plan, the chain spec and the anchors
    #[arg(long, value_name = "DIRECTORY", default_value = "chain")]
    output: PathBuf,
    /// Rules and wire protocol
    #[arg(long, value_enum, default_value_t)]
    protocol: ProtocolKind,
    /// Height of the tip
    #[arg(long, default_value_t = 10_000)]
    blocks: u64,
    /// How body lengths vary
    #[arg(long, value_enum, default_value_t = Distribution::Lognormal)]
    distribution: Distribution,
    /// Mean body length
    #[arg(long, value_name = "SIZE", default_value = "1MB")]
    mean: ByteSize,
    /// Maximum body length [default: depends on the distribution]
    #[arg(long, value_name = "SIZE")]
    max: Option<ByteSize>,
    /// Seeds every body
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Timestamp of the tip: Unix seconds or "now" [default: within the last 20 minutes]
    #[arg(long, value_name = "TIME", value_parser = parse_tip_time)]
    tip_time: Option<u64>,
    /// Time between the blocks that peers add after they start
    #[arg(long, value_name = "DURATION", requires = "growth_duration")]
    block_interval: Option<TimeSpan>,
    /// How long peers add blocks
    #[arg(long, value_name = "DURATION", requires = "block_interval")]
    growth_duration: Option<TimeSpan>,
    /// Block interval of the native chain's spec [default: 10m, or less in a long chain]
    #[arg(long, value_name = "DURATION")]
    target_interval: Option<TimeSpan>,
    /// Expected hashes to mine a native block; 2 generates a long chain fastest [default: 32]
    #[arg(long, value_name = "COUNT")]
    difficulty: Option<u64>,
    /// "signed" fills the bodies with signed payments, which nodes execute with the ledger
    #[arg(long, value_name = "KIND")]
    transactions: Option<PathBuf>,
    /// Accounts that signed payments open [default: 100000]
    #[arg(long, value_name = "COUNT")]
    account_count: Option<usize>,
    /// Zipf exponent of the choice among the accounts [default: 1]
    #[arg(long, value_name = "EXPONENT")]
    account_skew: Option<f64>,
    /// Height of the anchors [default: 90% of --blocks]
    #[arg(long, value_name = "HEIGHT")]
    anchor_height: Option<u64>,
}

fn read_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn parse_tip_time(text: &str) -> anyhow::Result<u64> {
    if text.eq_ignore_ascii_case("now") {
        return Ok(read_unix_seconds());
    }
    text.parse().context("expected Unix seconds or \"now\"")
}

pub(super) fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

impl GenerateArguments {
    fn create_plan(&self) -> ChainPlan {
        let body_size =
            BodySize { distribution: self.distribution, mean: self.mean, max: self.max };
        let chain = ChainDescription {
            block_interval: self.block_interval,
            growth_duration: self.growth_duration,
            target_interval: self.target_interval,
            difficulty: self.difficulty,
            tip_time: self.tip_time,
            transactions: self.transactions.clone(),
            account_count: self.account_count,
            account_skew: self.account_skew,
            ..ChainDescription::new(self.protocol, self.blocks, body_size)
        };
        ChainPlan { seed: self.seed, chain, reorgs: Vec::new(), has_signers: false }
    }

    /// Generates the chain into the cache, writes the files, and prints the settings of a node.
    pub fn run(&self) -> anyhow::Result<()> {
        let (blocks, start) = (self.blocks, Instant::now());
        let anchor_height = self.anchor_height.unwrap_or(blocks - blocks / 10);
        ensure!(
            blocks == 0 || (1..=blocks).contains(&anchor_height),
            "--anchor-height is {anchor_height}; set it from 1 to {blocks}"
        );
        let tree =
            BlockTree::open_at_present(self.create_plan(), Backend::Cache(Cache::default()))?;
        let (branch, chain) = (&tree.honest_branches()[0], &*tree.rules().chain);
        let directory = std::path::absolute(&self.output)?;
        fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create --output {}", directory.display()))?;
        write_file(&directory.join(PLAN_FILE), &toml::to_string(tree.plan())?)?;
        for (kind, name) in ANCHOR_FILES {
            let table = AnchorTable::from_anchor(&branch.create_anchor(kind, anchor_height), chain);
            write_file(&directory.join(name), &table.to_string())?;
        }
        let chain_value = match &tree.rules().selector {
            ChainSelector::Preset(name) => PathBuf::from(name),
            ChainSelector::SpecFile(text) => {
                write_file(&directory.join(SPEC_FILE), text)?;
                directory.join(SPEC_FILE)
            }
        };
        eprintln!(
            "{blocks} blocks with {} of bodies, ready after {:.1} s\ntip: {}\nstate digest: {}",
            DecimalBytes(branch.get_total_body_bytes(blocks)),
            start.elapsed().as_secs_f64(),
            chain.format_hash(&branch.get_hash(blocks)),
            hex::encode(branch.get_state_digest(blocks)),
        );
        let plan_path = directory.join(PLAN_FILE);
        eprintln!("serve it: chainsync-testbed peer --plan {plan_path:?} --listen 127.0.0.1:9333");
        let quote_path = |path: &Path| toml::Value::from(&*path.to_string_lossy());
        println!("chain = {}", quote_path(&chain_value));
        println!("anchor_file = {}", quote_path(&directory.join(ANCHOR_FILES[2].1)));
        Ok(())
    }
}
