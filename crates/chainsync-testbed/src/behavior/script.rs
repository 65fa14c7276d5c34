//! The description of what one scripted peer does.

use anyhow::ensure;
use chainsync::units::{ByteRate, TimeSpan};
use chainsync_core::{FleetKeys, wire};
use serde::{Deserialize, Serialize};

use crate::FLEET_KEY;
use crate::chain::{ChainDescription, HeaderFault, MAX_BLOCK_COUNT, Strategy};

/// The highest `work_rate`, which bounds the time to generate a branch.
const MAX_WORK_RATE: f64 = 100.0;

/// A behavior and its keys. In TOML, the key `behavior` selects the variant. Under
/// `#[serde(flatten)]` it rejects every key that the enclosing table does not know.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "behavior", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Behavior {
    /// Serves the honest chain.
    Honest {},
    /// Claims more height and work than it can prove; serves honest data below the real tip.
    FakeTip {
        /// Default: twice the honest height.
        claimed_height: Option<u64>,
    },
    /// Completes the handshake and answers pings, nothing else.
    Silent {},
    /// Serves headers and never answers a body request.
    Stall {},
    /// Sends each payload slowly.
    Drip {
        /// Rate of each connection.
        #[serde(default = "get_default_drip_rate")]
        drip_rate: ByteRate,
    },
    /// Never sends some bodies.
    Withhold {
        /// Fraction of heights.
        #[serde(default = "get_default_probability")]
        probability: f64,
    },
    /// Serves quickly, then delays the lowest requested height to just inside the node's timeout.
    HoldHead {},
    /// Advertises every block and denies having some.
    NotFound {
        /// Fraction of heights.
        #[serde(default = "get_default_probability")]
        probability: f64,
    },
    /// Sends well-framed bodies that do not match their header.
    CorruptBody {
        /// Fraction of heights.
        #[serde(default = "get_default_probability")]
        probability: f64,
        /// Whether the heights are drawn anew for each request, so that a retry can succeed.
        #[serde(default)]
        is_transient: bool,
    },
    /// Disconnects in the middle of a body.
    Truncate {
        /// Fraction of body replies.
        #[serde(default = "get_default_probability")]
        probability: f64,
    },
    /// Serves the honest chain, except for one invalid header and its descendants in that reply.
    BadHeader {
        /// Height of the invalid header. Default: half the honest height.
        height: Option<u64>,
        /// The rule that it breaks.
        #[serde(default)]
        fault: HeaderFault,
    },
    /// Serves a valid branch. It has less work than the honest chain, unless `work_rate` is above 1.
    Fork {
        /// Height of the last block that the branch shares with the honest chain.
        #[serde(default)]
        fork_height: u64,
        /// Length of the branch. It ends earlier if it would reach the honest chain's work.
        fork_blocks: Option<u64>,
        /// The liar mines at this fraction of the honest rate, from the time of the fork point on.
        work_rate: Option<f64>,
        /// How it spends `work_rate`. Default: drawn from the peer's seed.
        strategy: Option<Strategy>,
        /// Whether it may restart on each honest block above `fork_height`. Implied at genesis.
        #[serde(default)]
        restarts: bool,
        /// Whether it also claims twice the honest height and work.
        #[serde(default)]
        inflate_claim: bool,
    },
    /// Serves its own valid chain from genesis, at the least difficulty.
    LowWork {
        /// Length of that chain. Default: twice the honest height.
        fork_blocks: Option<u64>,
        /// Whether it also claims twice the honest height and work.
        #[serde(default)]
        inflate_claim: bool,
    },
    /// Serves a branch with valid headers and roots whose first block fails execution.
    InvalidBlock {
        /// Height of the last block that the branch shares with the honest chain.
        fork_height: u64,
        /// Length of the branch.
        fork_blocks: u64,
    },
    /// Sends unrequested and malformed data at full speed, requests data and never reads.
    Flood {},
    /// Sends valid messages and requests at full speed, reads the replies, and serves no body.
    Spam {},
    /// Sends all but the last byte of each body, as slowly as the node tolerates, then disconnects.
    Tarpit {},
    /// Serves the honest chain, and sends announcements at a steady rate.
    Announce {
        /// Rate of each connection.
        #[serde(default = "get_default_announce_rate")]
        announce_rate: ByteRate,
    },
    /// Delivers every other body reply, and disconnects before the last byte of the rest.
    BreakOff {
        /// Whether it goes silent instead of disconnecting.
        #[serde(default)]
        stalls: bool,
    },
    /// Delivers every other body reply, and sends the rest once the node has given them up.
    LateReply {},
    /// Claims like `fake-tip`, and answers a request for those headers with the chain's first ones.
    RepeatHeaders {},
    /// Serves the honest chain in Zstandard frames that save nothing and are slow to decode.
    SlowFrames {},
    /// Poses as a syncing fleet member, and serves only the bodies that a node has announced.
    FakeMember {
        /// Whether it also announces the next bodies that no node has.
        #[serde(default)]
        announces_ahead: bool,
        /// How many of the winning ids it invents in the election of importers, beside its own.
        #[serde(default)]
        forged_importer_count: u8,
    },
}

fn get_default_drip_rate() -> ByteRate {
    ByteRate(20_000)
}

fn get_default_announce_rate() -> ByteRate {
    ByteRate(1_900_000)
}

fn get_default_probability() -> f64 {
    0.02
}

impl Behavior {
    /// Describes a fork of a fixed length, whose work is unconstrained by time.
    pub fn create_fork(fork_height: u64, fork_blocks: u64, inflate_claim: bool) -> Self {
        let (fork_blocks, work_rate, strategy) = (Some(fork_blocks), None, None);
        Self::Fork { fork_height, fork_blocks, work_rate, strategy, restarts: false, inflate_claim }
    }

    /// Whether the peer never misbehaves.
    pub fn is_honest(&self) -> bool {
        matches!(self, Self::Honest {})
    }

    /// Checks the keys against the honest `chain`. An error names the key.
    pub fn validate(&self, chain: &ChainDescription) -> anyhow::Result<()> {
        let blocks = chain.blocks;
        let check_range = |key: &str, value: u64, min: u64, max: u64| {
            ensure!((min..=max).contains(&value), "{key} is {value}; set it from {min} to {max}");
            Ok(())
        };
        match *self {
            Self::FakeTip { claimed_height: Some(height) } => {
                check_range("claimed_height", height, blocks + 1, i64::MAX as u64)
            }
            Self::Drip { drip_rate } => {
                ensure!(drip_rate.0 > 0, "drip_rate is {drip_rate}; set it to a positive rate");
                Ok(())
            }
            Self::Announce { announce_rate } => {
                check_range("announce_rate", announce_rate.0, 1, u32::MAX.into())
            }
            Self::Withhold { probability }
            | Self::NotFound { probability }
            | Self::CorruptBody { probability, .. }
            | Self::Truncate { probability } => {
                let is_valid = (0.0..=1.0).contains(&probability);
                ensure!(is_valid, "probability is {probability}; set it from 0 to 1");
                Ok(())
            }
            Self::BadHeader { height: Some(height), .. } => {
                check_range("height", height, 1, blocks)
            }
            Self::Fork { fork_height, fork_blocks, work_rate, strategy, restarts, .. } => {
                match work_rate {
                    Some(rate) => ensure!(
                        rate > 0.0 && rate <= MAX_WORK_RATE,
                        "work_rate is {rate}; set it above 0 and to at most {MAX_WORK_RATE}"
                    ),
                    None => {
                        ensure!(fork_blocks.is_some(), "set fork_blocks or work_rate");
                        ensure!(
                            strategy.is_none() && !restarts,
                            "strategy and restarts need work_rate"
                        );
                    }
                }
                let max_height =
                    if work_rate.is_some() { chain.compute_final_height() } else { blocks };
                check_range("fork_height", fork_height, 0, max_height)?;
                check_range("fork_blocks", fork_blocks.unwrap_or(1), 1, MAX_BLOCK_COUNT)
            }
            Self::InvalidBlock { fork_height, fork_blocks } => {
                check_range("fork_height", fork_height, 0, blocks)?;
                check_range("fork_blocks", fork_blocks, 1, MAX_BLOCK_COUNT)
            }
            Self::LowWork { fork_blocks: Some(count), .. } => {
                check_range("fork_blocks", count, 1, MAX_BLOCK_COUNT)
            }
            _ => Ok(()),
        }
    }
}

/// What one peer serves, and how. Times count from the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// Seeds the peer's own branch and its random choices. Distinct for each peer.
    #[serde(default)]
    pub seed: u64,
    /// The behavior and its keys.
    #[serde(flatten)]
    pub behavior: Behavior,
    /// Lowest height whose body the peer holds.
    pub first_height: Option<u64>,
    /// The peer's chain ends at this height.
    pub last_height: Option<u64>,
    /// The peer is honest before this time.
    pub honest_until: Option<TimeSpan>,
    /// The peer is unreachable before this time.
    pub start_at: Option<TimeSpan>,
    /// Whether the peer dials the nodes. A `flood` peer always does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inbound: bool,
    /// What the peer speaks.
    #[serde(default)]
    pub protocol: wire::ProtocolKind,
    /// Whether its checksums prove its lies.
    #[serde(default)]
    pub checksums: Checksums,
    /// Whether the peer proves [`FLEET_KEY`], as a member that was taken over would.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_fleet_key: bool,
    /// Whether a peer with its own branch signs that with the key of one real signer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stolen_key: bool,
}

/// The checksums that a peer sends. A liar is banned only with valid ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Checksums {
    /// They match what it sends.
    #[default]
    Valid,
    /// Those of its corrupt bodies and pieces do not, as after corruption in transit.
    Wrong,
    /// It declines them on the native protocol.
    Absent,
}

impl Script {
    /// Describes a peer that has the whole chain and shows `behavior` from the start.
    pub fn new(seed: u64, behavior: Behavior) -> Self {
        Self {
            seed,
            behavior,
            first_height: None,
            last_height: None,
            honest_until: None,
            start_at: None,
            inbound: false,
            protocol: wire::ProtocolKind::Chain,
            checksums: Checksums::Valid,
            has_fleet_key: false,
            has_stolen_key: false,
        }
    }

    /// Returns the keys that the peer proves.
    pub fn get_fleet_keys(&self) -> FleetKeys {
        if self.has_fleet_key { FLEET_KEY.into() } else { FleetKeys::default() }
    }

    /// Whether the peer opens connections to the nodes.
    pub fn is_dialing(&self) -> bool {
        self.inbound || self.behavior == Behavior::Flood {}
    }
}
