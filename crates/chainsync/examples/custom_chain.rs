//! Syncs a chain with its own consensus rules over the native wire protocol, and reuses the CLI.
//!
//! `cargo run --example custom_chain`

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use chainsync::config::{ChainCatalog, ChainDefinition};
use chainsync::offline::import_blocks;
use chainsync::{
    Ancestor, Anchor, BlockHash, BodyError, BuiltinExecutor, Chain, Config, Executor, HeaderError,
    HeaderFields, NativeProtocol, Node, Work,
};

/// Parent hash (32 bytes), body hash (32), timestamp (8), body length (4) and nonce (4).
const HEADER_LENGTH: usize = 80;
/// A valid hash starts with a zero byte, which takes this many attempts on average.
const DIFFICULTY: u64 = 256;
const BLOCK_COUNT: u64 = 100;
const BLOCK_INTERVAL_SECONDS: u64 = 60;

/// A log of text messages with constant difficulty and increasing timestamps.
#[derive(Debug)]
struct MessageChain;

fn read_field<const LENGTH: usize>(header: &[u8], offset: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| header[offset + index])
}

impl Chain for MessageChain {
    fn genesis_header(&self) -> &[u8] {
        &[0; HEADER_LENGTH]
    }

    fn max_body_length(&self) -> usize {
        1024
    }

    fn block_interval(&self) -> Duration {
        Duration::from_secs(BLOCK_INTERVAL_SECONDS)
    }

    fn context_depth(&self) -> usize {
        1
    }

    fn parse_header(&self, header: &[u8]) -> HeaderFields {
        HeaderFields {
            parent: BlockHash(read_field(header, 0)),
            timestamp: u64::from_le_bytes(read_field(header, 64)),
            difficulty: DIFFICULTY,
            body_length: Some(u32::from_le_bytes(read_field(header, 72))),
        }
    }

    fn hash_header(&self, header: &[u8]) -> BlockHash {
        BlockHash(blake3::hash(header).into())
    }

    fn check_header(&self, header: &[u8], hash: &BlockHash) -> Result<(), HeaderError> {
        if self.parse_header(header).body_length > Some(self.max_body_length() as u32) {
            return Err(HeaderError::Rule("body_length exceeds the maximum".into()));
        }
        if hash.0[0] == 0 { Ok(()) } else { Err(HeaderError::ProofOfWork) }
    }

    fn check_context(
        &self,
        _height: u64,
        header: &[u8],
        ancestors: &[Ancestor],
    ) -> Result<(), HeaderError> {
        let actual = self.parse_header(header).timestamp;
        let minimum = ancestors.last().map_or(0, |parent| parent.timestamp.saturating_add(1));
        if actual < minimum { Err(HeaderError::Timestamp { actual, minimum }) } else { Ok(()) }
    }

    fn compute_work(&self, difficulty: u64) -> Work {
        Work::from(difficulty)
    }

    fn verify_body(&self, _height: u64, header: &[u8], body: &[u8]) -> Result<(), BodyError> {
        let is_match = blake3::hash(body) == read_field::<32>(header, 32)
            && self.parse_header(header).body_length == Some(body.len() as u32);
        if is_match { Ok(()) } else { Err(BodyError("the hash or length differs".into())) }
    }
}

fn mine_header(parent: BlockHash, timestamp: u64, body: &[u8]) -> Vec<u8> {
    let (root, length) = (blake3::hash(body), (body.len() as u32).to_le_bytes());
    let prefix = [&parent.0[..], root.as_bytes(), &timestamp.to_le_bytes(), &length].concat();
    (0..=u32::MAX)
        .map(|nonce| [&prefix[..], &nonce.to_le_bytes()].concat())
        .find(|header| MessageChain.hash_header(header).0[0] == 0)
        .expect("one nonce in 256 is valid")
}

fn create_executor(data_directory: &Path) -> BuiltinExecutor {
    BuiltinExecutor::new(data_directory, |digest, block| {
        let message = str::from_utf8(block.body).map_err(|error| error.to_string())?;
        Ok(blake3::keyed_hash(digest, message.as_bytes()).into())
    })
}

/// Every command of `chainsync`, for this chain. A real program passes [`std::env::args_os`].
fn run_command(arguments: &[&str]) -> ExitCode {
    let definition = ChainDefinition::new("messages", Arc::new(MessageChain), create_executor);
    chainsync::cli::run_command(arguments, &ChainCatalog(vec![definition]))
}

fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let first_timestamp = UNIX_EPOCH.elapsed()?.as_secs() - BLOCK_COUNT * BLOCK_INTERVAL_SECONDS;
    let mut parent = MessageChain.hash_header(MessageChain.genesis_header());
    let blocks = (1..=BLOCK_COUNT).map(|height| {
        let body = format!("message {height}");
        let timestamp = first_timestamp + height * BLOCK_INTERVAL_SECONDS;
        let header = mine_header(parent, timestamp, body.as_bytes());
        parent = MessageChain.hash_header(&header);
        (header, body)
    });
    let archive_directory = directory.path().join("archive");
    let tip = import_blocks(&MessageChain, &archive_directory, blocks)?;
    let anchor = Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() };
    let (chain, protocol) = (Arc::new(MessageChain), Arc::new(NativeProtocol::new(&MessageChain)));
    let archive = Node::new(chain, protocol, &archive_directory, Config::new(anchor, Vec::new()))
        .listen_address("127.0.0.1:0".parse().ok())
        .start(create_executor(&archive_directory))?;

    // This node trusts only an amount of work, so it commits 10 blocks below the tip.
    let peers: Vec<_> = archive.listen_address().iter().map(ToString::to_string).collect();
    let min_chain_work = format!("{:#x}", 50 * DIFFICULTY);
    let config = toml::toml! {
        chain = "messages"
        data_directory = "node"
        peers = peers
        api_address = "127.0.0.1:0"
        confirmation_depth = 10
        anchor = { min_chain_work = min_chain_work }
    };
    let path = directory.path().join("node.toml").display().to_string();
    std::fs::write(&path, config.to_string())?;
    assert_eq!(run_command(&["messages", "run", "--exit-at-tip", "-c", &path]), ExitCode::SUCCESS);
    assert_eq!(run_command(&["messages", "verify", "-c", &path]), ExitCode::SUCCESS);
    let executed = create_executor(&directory.path().join("node")).start()?;
    assert_eq!(executed.map(|block| block.height), Some(90));

    archive.shutdown();
    Ok(archive.wait()?)
}

#[test]
fn example_runs() -> anyhow::Result<()> {
    main()
}
