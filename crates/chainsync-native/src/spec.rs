//! The parameters of a native chain, and their TOML file.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::AccountKey;

/// Consensus parameters. The genesis hash commits to all of them, so two nodes with different
/// values refuse each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainSpec {
    /// Distinguishes chains with otherwise equal parameters.
    pub name: String,
    /// Timestamp of genesis, in seconds since the Unix epoch. Retargeting never reads it, so
    /// block 1 may follow after any delay.
    pub genesis_timestamp: u64,
    /// The time between blocks at which difficulty stays constant.
    pub block_interval_ms: u64,
    /// Number of blocks between difficulty changes.
    pub retarget_interval: u64,
    /// Difficulty of block 1, as an expected number of hashes.
    pub initial_difficulty: u64,
    /// Upper bound on difficulty. The lower bound is 1.
    pub max_difficulty: u64,
    /// Upper bound on the length of a body, in bytes.
    pub max_body_length: u32,
    /// If present, bodies hold signed payments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger: Option<LedgerSpec>,
}

/// The only account that has a balance at genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerSpec {
    /// Its public key.
    #[serde(with = "hex")]
    pub issuer: AccountKey,
    /// Its balance, and so the sum of all balances at any height.
    pub supply: u64,
}

/// Why a chain spec is unusable.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SpecError {
    /// Other text has spellings that look equal but give another genesis hash.
    #[error("invalid chain spec: name is {0:?}; use only printable ASCII characters")]
    Name(String),
    /// A value is out of range.
    #[error("invalid chain spec: {key} is {value}; set it to a value from {} to {}", range.start(), range.end())]
    Range {
        /// The key in the file.
        key: &'static str,
        /// Its value.
        value: u64,
        /// The valid values.
        range: RangeInclusive<u64>,
    },
}

impl Default for ChainSpec {
    /// A chain that is cheap to mine. Genesis is in 2017, which leaves room for hundreds of
    /// millions of blocks before the present.
    fn default() -> Self {
        Self {
            name: "synthetic".to_owned(),
            genesis_timestamp: 1_500_000_000,
            block_interval_ms: 1000,
            retarget_interval: 16,
            initial_difficulty: 32,
            max_difficulty: 1024,
            max_body_length: 8_000_000,
            ledger: None,
        }
    }
}

impl ChainSpec {
    /// Returns the text of the spec file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a spec holds only strings and integers")
    }

    /// Checks the range of every value.
    pub fn validate(&self) -> Result<(), SpecError> {
        const MAX_INTEGER: u64 = i64::MAX as u64;
        if !self.name.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
            return Err(SpecError::Name(self.name.clone()));
        }
        let constraints = [
            ("genesis_timestamp", self.genesis_timestamp, 0..=MAX_INTEGER),
            ("block_interval_ms", self.block_interval_ms, 1..=86_400_000),
            ("retarget_interval", self.retarget_interval, 2..=4096),
            ("max_difficulty", self.max_difficulty, 1..=MAX_INTEGER),
            ("initial_difficulty", self.initial_difficulty, 1..=self.max_difficulty),
            ("max_body_length", self.max_body_length.into(), 0..=1 << 30),
            ("ledger.supply", self.ledger.map_or(1, |ledger| ledger.supply), 1..=MAX_INTEGER),
        ];
        match constraints.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((key, value, range)) => Err(SpecError::Range { key, value, range }),
            None => Ok(()),
        }
    }

    /// Computes the hash of all parameters, which genesis holds in its extra data.
    pub(crate) fn compute_hash(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        for value in [
            self.genesis_timestamp,
            self.block_interval_ms,
            self.retarget_interval,
            self.initial_difficulty,
            self.max_difficulty,
            self.max_body_length.into(),
        ] {
            hasher.update(&value.to_le_bytes());
        }
        hasher.update(self.name.as_bytes());
        if let Some(LedgerSpec { issuer, supply }) = self.ledger {
            // A name has no zero byte.
            hasher.update(&[0]).update(&issuer).update(&supply.to_le_bytes());
        }
        hasher.finalize().into()
    }
}
