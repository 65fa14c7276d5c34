//! The parameters of each supported network.

use std::time::Duration;

use bitcoin::block::{Header, Version};
use bitcoin::consensus::Params;
use bitcoin::hashes::Hash;
use bitcoin::p2p::Magic;
use bitcoin::{CompactTarget, Network};
use chainsync_core::{Anchor, BlockHash, Work};

const COIN: u64 = 100_000_000;
/// The version that signals no deployment under BIP9.
pub(crate) const BIP9_BASE_VERSION: i32 = 0x2000_0000;

/// The function whose output must meet the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProofOfWork {
    DoubleSha256,
    Scrypt,
}

/// A Bitcoin-family network.
#[derive(Debug)]
pub struct Preset {
    /// The value of `chain` in a config file.
    pub name: &'static str,
    /// The name in a native handshake, if that is the `name` of another preset.
    pub(crate) network_name: Option<&'static str>,
    /// The port on which the network's nodes listen by default.
    pub default_port: u16,
    dns_seeds: &'static [&'static str],
    min_chain_work: u128,
    /// A height and a hash on each line.
    checkpoints: &'static str,
    /// Heights, each with the approximate gigabytes of blocks up to it. Only the ETA uses them.
    total_gigabytes: &'static [(u64, u64)],
    pub(crate) block_interval: Duration,
    pub(crate) confirmation_depth: u64,
    pub(crate) max_anchor_age: Option<Duration>,
    pub(crate) has_steady_work_rate: bool,
    pub(crate) magic: Magic,
    /// Supplies the retargeting parameters.
    pub(crate) params: &'static Params,
    pub(crate) build_genesis: fn() -> Header,
    pub(crate) proof_of_work: ProofOfWork,
    pub(crate) enforces_bip94: bool,
    /// Pairs of a height and the least header version from there on, in ascending order.
    pub(crate) min_versions: &'static [(u64, i32)],
    pub(crate) segwit_height: u64,
    /// Whether a block with the form of one that has an MWEB extension block counts as incomplete.
    pub(crate) may_use_mweb: bool,
    pub(crate) max_money: u64,
}

impl Preset {
    /// Bitcoin mainnet. `docs/reference/bitcoin.md` names the sources of the anchor and the seeds.
    pub const BITCOIN: Self = Self {
        name: "bitcoin",
        network_name: None,
        default_port: 8333,
        dns_seeds: &[
            "dnsseed.bluematt.me",
            "seed.bitcoin.jonasschnelli.ch",
            "seed.btc.petertodd.net",
            "seed.bitcoin.sprovoost.nl",
            "dnsseed.emzy.de",
            "seed.bitcoin.wiz.biz",
            "seed.mainnet.achownodes.xyz",
        ],
        min_chain_work: 0x1_5bec_1c94_e9c1_b158_4f88_6900,
        checkpoints: include_str!("../checkpoints/bitcoin.txt"),
        total_gigabytes: &[
            (160_000, 1),
            (200_000, 3),
            (300_000, 19),
            (400_000, 60),
            (500_000, 150),
            (600_000, 245),
            (700_000, 365),
            (800_000, 500),
            (900_000, 665),
        ],
        block_interval: Duration::from_secs(600),
        confirmation_depth: 288,
        // A year from a release whose last checkpoint is two months old.
        max_anchor_age: Some(Duration::from_secs(425 * 24 * 60 * 60)),
        has_steady_work_rate: true,
        magic: Magic::BITCOIN,
        params: &Params::MAINNET,
        build_genesis: || bitcoin::constants::genesis_block(Network::Bitcoin).header,
        proof_of_work: ProofOfWork::DoubleSha256,
        enforces_bip94: false,
        min_versions: &[(227_931, 2), (363_725, 3), (388_381, 4)],
        segwit_height: 481_824,
        may_use_mweb: false,
        max_money: 21_000_000 * COIN,
    };

    /// Bitcoin testnet4.
    pub const BITCOIN_TESTNET4: Self = Self {
        name: "bitcoin-testnet4",
        default_port: 48333,
        dns_seeds: &["seed.testnet4.bitcoin.sprovoost.nl", "seed.testnet4.wiz.biz"],
        min_chain_work: 0x0e34_6a55_8455_ade8_eca9,
        checkpoints: include_str!("../checkpoints/bitcoin-testnet4.txt"),
        total_gigabytes: &[],
        confirmation_depth: 100,
        max_anchor_age: None,
        has_steady_work_rate: false,
        magic: Magic::TESTNET4,
        params: &Params::TESTNET4,
        build_genesis: || bitcoin::constants::genesis_block(Network::Testnet4).header,
        enforces_bip94: true,
        min_versions: &[(1, 4)],
        segwit_height: 1,
        ..Self::BITCOIN
    };

    /// Bitcoin regtest, which has no anchor.
    pub const BITCOIN_REGTEST: Self = Self {
        name: "bitcoin-regtest",
        default_port: 18444,
        dns_seeds: &[],
        min_chain_work: 0,
        checkpoints: "",
        total_gigabytes: &[],
        confirmation_depth: 100,
        max_anchor_age: None,
        magic: Magic::REGTEST,
        params: &Params::REGTEST,
        build_genesis: || bitcoin::constants::genesis_block(Network::Regtest).header,
        min_versions: &[(1, 4)],
        segwit_height: 0,
        ..Self::BITCOIN
    };

    /// Litecoin regtest up to its first block that may use MWEB. It has no anchor.
    pub const LITECOIN_REGTEST: Self = Self {
        name: "litecoin-regtest",
        default_port: 19444,
        block_interval: Duration::from_secs(150),
        build_genesis: build_litecoin_regtest_genesis,
        proof_of_work: ProofOfWork::Scrypt,
        min_versions: &[(1, BIP9_BASE_VERSION)],
        may_use_mweb: true,
        max_money: 84_000_000 * COIN,
        ..Self::BITCOIN_REGTEST
    };

    /// The same network, if its full nodes never activate MWEB. No block shows that.
    pub const LITECOIN_REGTEST_NO_MWEB: Self = Self {
        name: "litecoin-regtest-no-mweb",
        network_name: Some(Self::LITECOIN_REGTEST.name),
        may_use_mweb: false,
        ..Self::LITECOIN_REGTEST
    };

    /// Every preset.
    pub const ALL: &[Self] = &[
        Self::BITCOIN,
        Self::BITCOIN_TESTNET4,
        Self::BITCOIN_REGTEST,
        Self::LITECOIN_REGTEST,
        Self::LITECOIN_REGTEST_NO_MWEB,
    ];

    /// Returns the preset called `name`, in any letter case.
    pub fn find_by_name(name: &str) -> Option<&'static Self> {
        Self::ALL.iter().find(|preset| preset.name.eq_ignore_ascii_case(name))
    }

    /// The bytes that start each message, and each record of a full node's block files.
    pub fn magic_bytes(&self) -> [u8; 4] {
        self.magic.to_bytes()
    }

    /// Returns the shipped trust anchor, which is empty on regtest.
    pub fn get_anchor(&self) -> Anchor {
        let parse_checkpoint = |line: &str| {
            let (height, text) = line.split_once(' ').expect("a checkpoint has two fields");
            let hash: bitcoin::BlockHash = text.parse().expect("a checkpoint is a hash in hex");
            (
                height.parse().expect("a checkpoint starts with a height"),
                BlockHash(hash.to_byte_array()),
            )
        };
        Anchor {
            min_chain_work: Work::from(self.min_chain_work),
            checkpoints: self.checkpoints.lines().map(parse_checkpoint).collect(),
            total_bytes: (self.total_gigabytes.iter())
                .map(|(height, total)| (*height, total * 1_000_000_000))
                .collect(),
            ..Anchor::default()
        }
    }

    /// Returns the DNS seeds as `host:port`. Each host resolves to many nodes.
    pub fn get_seed_addresses(&self) -> Vec<String> {
        self.dns_seeds.iter().map(|host| format!("{host}:{}", self.default_port)).collect()
    }
}

fn build_litecoin_regtest_genesis() -> Header {
    let merkle_root = "97ddfbbae6be97fd6cdf3e7ca13232a3afff2353e29badfab7f73011edd4ced9";
    Header {
        version: Version::ONE,
        prev_blockhash: bitcoin::BlockHash::all_zeros(),
        merkle_root: merkle_root.parse().expect("the merkle root is a hash in hex"),
        time: 1_296_688_602,
        bits: CompactTarget::from_consensus(0x207f_ffff),
        nonce: 0,
    }
}
