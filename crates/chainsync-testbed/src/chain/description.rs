//! The parameters from which every block of a run is derived.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use chainsync::units::{ByteSize, TimeSpan};
use serde::{Deserialize, Serialize};

use super::payments::PaymentWorkload;

/// Default timestamp of the initial honest tip, and the start of simulated time: 2025-01-01.
pub const DEFAULT_TIP_TIME: u64 = 1_735_689_600;
/// Leaves room for later blocks in Bitcoin's 32-bit timestamps.
const MAX_TIP_TIME: u64 = 4_000_000_000;
/// Most blocks in one branch. Heights in the index by hash have 32 bits.
pub(crate) const MAX_BLOCK_COUNT: u64 = 200_000_000;
/// Largest block without witness data that Bitcoin's weight limit admits.
const MAX_BITCOIN_BODY_LENGTH: u64 = 1_000_000;
const MAX_NATIVE_BODY_LENGTH: u64 = 1 << 30;
const DEFAULT_ACCOUNT_COUNT: usize = 100_000;

/// The consensus rules and wire protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ProtocolKind {
    /// The synthetic chain of `chainsync-native`.
    #[default]
    Native,
    /// Bitcoin regtest.
    Bitcoin,
    /// Litecoin regtest.
    Litecoin,
}

/// How body lengths vary with height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Distribution {
    /// Every body has `mean` bytes.
    Fixed,
    /// Lognormal with sigma 1, clamped at `max`, and scaled to `mean` after clamping.
    Lognormal,
    /// Rises linearly from near-empty to twice `mean`.
    Ramp,
    /// A run of empty bodies, then only bodies of `max` bytes; the split gives `mean`.
    Step,
    /// Like Bitcoin's: near-empty for a tenth of the chain, then growing to 3 times `mean`.
    Mainnet,
}

/// The lengths of bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BodySize {
    /// How lengths vary.
    pub distribution: Distribution,
    /// Mean length.
    pub mean: ByteSize,
    /// The chain's limit. Default: `mean` for `fixed`, twice that for `ramp`, 3 times for
    /// `mainnet`, otherwise 8 times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max: Option<ByteSize>,
}

/// The `[chain]` table of a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainDescription {
    /// Rules and wire protocol.
    #[serde(default)]
    pub protocol: ProtocolKind,
    /// Height of the honest tip at the start.
    pub blocks: u64,
    /// The nodes' setting. It does not affect the blocks.
    #[serde(default = "get_default_confirmation_depth")]
    pub confirmation_depth: u64,
    /// Time between new honest blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block_interval: Option<TimeSpan>,
    /// How long the honest chain grows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub growth_duration: Option<TimeSpan>,
    /// The block interval of the native chain's spec. If set, difficulty may also rise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target_interval: Option<TimeSpan>,
    /// The expected number of hashes to mine a native block. Default: 32. Blocks are mined in series,
    /// so 2 generates a long chain several times as fast. Nodes verify one hash either way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub difficulty: Option<u64>,
    /// Timestamp of the block at height `blocks`, in Unix seconds. Default: the start of the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tip_time: Option<u64>,
    /// `signed` for signed payments. Otherwise a directory of recorded blocks, relative to
    /// `CHAINSYNC_BITCOIN_DATA`, whose transactions fill the bodies. Default: incompressible bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transactions: Option<PathBuf>,
    /// The number of accounts that signed payments open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_count: Option<usize>,
    /// The Zipf exponent of the choice among them. Default: 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_skew: Option<f64>,
    /// The heights at which the signers have signed a snapshot of the ledger, in ascending order. Nodes
    /// then have `bootstrap = "snapshot"`. Honest peers hold only the last one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snapshot_heights: Vec<u64>,
    /// Lengths of bodies.
    pub body_size: BodySize,
}

fn get_default_confirmation_depth() -> u64 {
    100
}

impl ChainDescription {
    /// Describes a chain that does not grow.
    pub fn new(protocol: ProtocolKind, blocks: u64, body_size: BodySize) -> Self {
        Self {
            protocol,
            blocks,
            confirmation_depth: get_default_confirmation_depth(),
            block_interval: None,
            growth_duration: None,
            target_interval: None,
            difficulty: None,
            tip_time: None,
            transactions: None,
            account_count: None,
            account_skew: None,
            snapshot_heights: Vec::new(),
            body_size,
        }
    }

    /// Whether the bodies hold signed payments, so that nodes run the ledger.
    pub fn has_ledger(&self) -> bool {
        self.transactions.as_ref().is_some_and(|name| name.as_os_str() == "signed")
    }

    /// Returns the most accounts that the payments open; 0 without a ledger.
    pub fn get_account_count(&self) -> usize {
        self.get_payment_workload().map_or(0, |workload| workload.account_count)
    }

    pub(super) fn get_payment_workload(&self) -> Option<PaymentWorkload> {
        self.has_ledger().then(|| PaymentWorkload {
            account_count: self.account_count.unwrap_or(DEFAULT_ACCOUNT_COUNT),
            account_skew: self.account_skew.unwrap_or(1.0),
        })
    }

    fn validate_transactions(&self) -> anyhow::Result<()> {
        let Some(PaymentWorkload { account_count, account_skew }) = self.get_payment_workload()
        else {
            ensure!(
                self.account_count.is_none() && self.account_skew.is_none(),
                r#"chain.account_count and chain.account_skew need transactions = "signed""#
            );
            ensure!(
                self.transactions.is_none() || self.protocol == ProtocolKind::Bitcoin,
                r#"chain.transactions needs protocol = "bitcoin", or the value "signed""#
            );
            return Ok(());
        };
        ensure!(
            self.protocol == ProtocolKind::Native,
            r#"chain.transactions = "signed" needs protocol = "native""#
        );
        ensure!(account_count > 0, "chain.account_count is 0; set it to at least 1");
        ensure!(
            (0.0..=10.0).contains(&account_skew),
            "chain.account_skew is {account_skew}; set it to a value from 0 to 10"
        );
        Ok(())
    }

    pub(crate) fn get_protocol_body_limit(&self) -> u64 {
        match self.protocol {
            ProtocolKind::Native => MAX_NATIVE_BODY_LENGTH,
            ProtocolKind::Bitcoin | ProtocolKind::Litecoin => MAX_BITCOIN_BODY_LENGTH,
        }
    }

    /// Returns `body_size.max` or its default.
    pub fn compute_max_body_length(&self) -> u64 {
        let factor = match self.body_size.distribution {
            Distribution::Fixed => 1,
            Distribution::Ramp => 2,
            Distribution::Mainnet => 3,
            Distribution::Lognormal | Distribution::Step => 8,
        };
        let default = self.body_size.mean.0.saturating_mul(factor);
        self.body_size.max.map_or(default.min(self.get_protocol_body_limit()), |max| max.0)
    }

    /// Returns the number of blocks that the honest chain has gained after `elapsed`.
    pub fn count_grown_blocks(&self, elapsed: Duration) -> u64 {
        let (Some(interval), Some(duration)) = (self.block_interval, self.growth_duration) else {
            return 0;
        };
        let count = elapsed.min(duration.0).as_nanos().checked_div(interval.0.as_nanos());
        count.map_or(0, |count| u64::try_from(count).unwrap_or(u64::MAX))
    }

    /// Returns the time of the first new block after `elapsed`.
    pub fn find_next_growth_time(&self, elapsed: Duration) -> Option<Duration> {
        let count = u32::try_from(self.count_grown_blocks(elapsed) + 1).ok()?;
        let time = self.block_interval?.0.checked_mul(count)?;
        (time <= self.growth_duration?.0).then_some(time)
    }

    /// Returns the honest tip's height after all growth and before any reorg.
    pub fn compute_final_height(&self) -> u64 {
        self.blocks.saturating_add(self.count_grown_blocks(Duration::MAX))
    }

    /// Checks every value. An error names the key.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(self.blocks > 0, "chain.blocks is 0; set it to at least 1");
        ensure!(
            self.block_interval.is_some() == self.growth_duration.is_some(),
            "only one of chain.block_interval and chain.growth_duration is set; set both or neither"
        );
        ensure!(
            self.block_interval.is_none_or(|interval| !interval.0.is_zero()),
            "chain.block_interval is 0s; set it to a positive duration"
        );
        if let Some(interval) = self.target_interval {
            ensure!(
                self.protocol == ProtocolKind::Native,
                "chain.target_interval needs chain.protocol = \"native\"; remove it"
            );
            ensure!(
                self.block_interval.is_none_or(|block_interval| block_interval == interval),
                "chain.block_interval differs from chain.target_interval; set both to {interval}"
            );
        }
        if let Some(difficulty) = self.difficulty {
            ensure!(
                self.protocol == ProtocolKind::Native,
                "chain.difficulty needs chain.protocol = \"native\"; remove it"
            );
            // Every hash meets difficulty 1, so no peer could send an invalid proof of work.
            ensure!(
                (2..=1024).contains(&difficulty),
                "chain.difficulty is {difficulty}; set it to a value from 2 to 1024"
            );
        }
        self.validate_transactions()?;
        let heights = [&[0], &self.snapshot_heights[..]].concat();
        let max_height = self.blocks.saturating_sub(self.confirmation_depth);
        ensure!(
            heights
                .is_sorted_by(|low, high| low < high && *high <= max_height && self.has_ledger()),
            r#"chain.snapshot_heights needs transactions = "signed", and must ascend from 1 to {max_height}"#
        );
        let final_height = self.compute_final_height();
        ensure!(
            final_height <= MAX_BLOCK_COUNT,
            "chain.blocks with growth is {final_height}; lower it to at most {MAX_BLOCK_COUNT}"
        );
        let tip_time = self.tip_time.unwrap_or(DEFAULT_TIP_TIME);
        ensure!(
            tip_time <= MAX_TIP_TIME,
            "chain.tip_time is {tip_time}; set it in Unix seconds, at most {MAX_TIP_TIME}"
        );
        let (mean, max) = (self.body_size.mean, ByteSize(self.compute_max_body_length()));
        let limit = ByteSize(self.get_protocol_body_limit());
        ensure!(max <= limit, "chain.body_size.max is {max}; this protocol allows at most {limit}");
        ensure!(mean <= max, "chain.body_size.mean is {mean}; lower it to at most max = {max}");
        ensure!(
            self.body_size.distribution != Distribution::Ramp || mean.0 * 2 <= max.0,
            "chain.body_size.mean is {mean}, and a ramp rises to twice that, above max = {max}; \
             lower mean or raise max"
        );
        ensure!(
            self.body_size.distribution != Distribution::Mainnet || mean.0 * 3 <= max.0,
            "chain.body_size.mean is {mean}, and mainnet rises to three times that, above max = \
             {max}; lower mean or raise max"
        );
        Ok(())
    }
}

/// A reorg of the honest chain. It replaces the top `depth` blocks at time `at` with `depth + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reorg {
    /// Time since the start of the run. It selects the tip of a growing chain.
    pub at: TimeSpan,
    /// Number of replaced blocks.
    pub depth: u64,
}

/// Everything that determines the honest chain of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainPlan {
    /// Seeds every body.
    pub seed: u64,
    /// The chain before any reorg.
    pub chain: ChainDescription,
    /// Reorgs in order of time. Each builds on the result of the one before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reorgs: Vec<Reorg>,
    /// Whether peers relay the signatures of [`AnchorKind::Signed`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_signers: bool,
}

/// The form of a trust anchor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AnchorKind {
    /// Only `min_chain_work`.
    #[default]
    MinWork,
    /// One checkpoint.
    Checkpoint,
    /// A checkpoint every 2,000 blocks and one at the anchor height.
    CheckpointList,
    /// A checkpoint list, and two of three signers.
    Signed,
}
