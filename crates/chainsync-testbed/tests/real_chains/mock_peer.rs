//! A Litecoin regtest chain that a test builds block by block, and both ends of a connection. They
//! use the `bitcoin` crate's messages, and none of the daemon's codec.

use std::collections::HashMap;
use std::io::{BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use bitcoin::consensus::{Decodable, deserialize, serialize};
use bitcoin::hashes::Hash;
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_blockdata::Inventory;
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use bitcoin::{Amount, Block, BlockHash, block::Header};
use chainsync::Chain;
use chainsync_bitcoin::{BitcoinChain, Preset, build_regtest_header, make_block_valid};
use parking_lot::Mutex;

use crate::process::draw_address;

const BLOCK_INTERVAL_SECONDS: u32 = 150;

/// The coinbase output, which decides whether a block is valid.
#[derive(Clone, Copy, Debug)]
#[repr(u64)]
pub(crate) enum Reward {
    Valid = 0,
    /// Also valid; it distinguishes two branches.
    OtherValid = 1,
    /// Fails when the block is connected, and the full node marks the block.
    AboveSubsidy = 51 * 100_000_000,
    /// Fails a context-free check, of which the full node keeps no record.
    AboveSupply = 90_000_000 * 100_000_000,
}

/// Holds headers only, and builds each block again when it is requested.
#[derive(Clone)]
pub(crate) struct TestChain {
    rules: Arc<BitcoinChain>,
    entries: Vec<(Header, Reward)>,
    heights: HashMap<BlockHash, usize>,
    block_length: usize,
    start_time: u32,
    last_body_height: usize,
}

impl TestChain {
    /// Creates a chain at genesis whose block at `current_height` will have the current time.
    pub(crate) fn new(block_length: usize, current_height: u32) -> Self {
        let rules = Arc::new(BitcoinChain::new(&Preset::LITECOIN_REGTEST));
        let genesis: Header = deserialize(rules.genesis_header()).unwrap();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        Self {
            rules,
            entries: vec![(genesis, Reward::Valid)],
            heights: HashMap::from([(genesis.block_hash(), 0)]),
            block_length,
            start_time: now - current_height * BLOCK_INTERVAL_SECONDS,
            last_body_height: usize::MAX,
        }
    }

    /// Returns a copy that has only headers above `last_body_height`.
    pub(crate) fn withhold_bodies_above(&self, last_body_height: usize) -> Self {
        Self { last_body_height, ..self.clone() }
    }

    /// Returns a copy with `count` more blocks.
    pub(crate) fn extend(&self, count: usize, reward: Reward) -> Self {
        let mut chain = self.clone();
        for height in (self.entries.len()..).take(count) {
            let parent = chainsync::BlockHash(chain.get_hash(height as u64 - 1).to_byte_array());
            let root = self.build_transactions(height, reward).compute_merkle_root().unwrap();
            let timestamp = self.start_time + height as u32 * BLOCK_INTERVAL_SECONDS;
            let mut bytes = build_regtest_header(&parent, root.as_byte_array(), timestamp);
            self.rules.mine_header(&mut bytes);
            let header: Header = deserialize(&bytes).unwrap();
            chain.heights.insert(header.block_hash(), height);
            chain.entries.push((header, reward));
        }
        chain
    }

    /// Appends the header of a block of another miner, whose body must not be requested.
    pub(crate) fn append_header(&mut self, header: Header) {
        self.heights.insert(header.block_hash(), self.entries.len());
        self.entries.push((header, Reward::Valid));
    }

    pub(crate) fn tip_height(&self) -> u64 {
        self.entries.len() as u64 - 1
    }

    pub(crate) fn get_hash(&self, height: u64) -> BlockHash {
        self.entries[height as usize].0.block_hash()
    }

    fn build_transactions(&self, height: usize, reward: Reward) -> Block {
        let mut bytes = vec![0; self.block_length];
        make_block_valid(&mut bytes, height as u64);
        let mut block: Block = deserialize(&bytes).unwrap();
        block.txdata[0].output[0].value = Amount::from_sat(reward as u64);
        block
    }

    pub(crate) fn find_block(&self, hash: &BlockHash) -> Option<Block> {
        let height = *self.heights.get(hash).filter(|height| **height <= self.last_body_height)?;
        let (header, reward) = self.entries[height];
        Some(Block { header, ..self.build_transactions(height, reward) })
    }

    fn build_announcement(&self) -> NetworkMessage {
        NetworkMessage::Inv(vec![Inventory::Block(self.get_hash(self.tip_height()))])
    }

    fn build_replies(&self, request: NetworkMessage) -> Vec<NetworkMessage> {
        match request {
            NetworkMessage::Version(_) => {
                vec![build_version(self.tip_height()), NetworkMessage::Verack]
            }
            NetworkMessage::Ping(nonce) => vec![NetworkMessage::Pong(nonce)],
            NetworkMessage::GetHeaders(request) => {
                let base = request.locator_hashes.iter().find_map(|hash| self.heights.get(hash));
                let entries = self.entries[base.unwrap_or(&0) + 1..].iter().take(2000);
                vec![NetworkMessage::Headers(entries.map(|(header, _)| *header).collect())]
            }
            NetworkMessage::GetData(entries) => {
                let hashes = entries.iter().filter_map(Inventory::network_hash);
                let blocks =
                    hashes.filter_map(|hash| self.find_block(&BlockHash::from_byte_array(hash)));
                blocks.map(NetworkMessage::Block).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn build_version(height: u64) -> NetworkMessage {
    let address = Address::new(&([127, 0, 0, 1], 0).into(), ServiceFlags::NONE);
    let (services, nonce) = (ServiceFlags::NETWORK | ServiceFlags::WITNESS, rand::random());
    let message = VersionMessage::new(
        services,
        0,
        address.clone(),
        address,
        nonce,
        "/mock/".into(),
        height as i32,
    );
    NetworkMessage::Version(VersionMessage { version: 70016, ..message })
}

/// A failure shows as the end of the input.
fn send_message(mut stream: &TcpStream, message: NetworkMessage) {
    stream.write_all(&serialize(&RawNetworkMessage::new(Magic::REGTEST, message))).ok();
}

fn receive_message(input: &mut BufReader<TcpStream>) -> Option<NetworkMessage> {
    Some(RawNetworkMessage::consensus_decode(input).ok()?.into_payload())
}

struct ServerState {
    chain: TestChain,
    streams: Vec<TcpStream>,
}

/// Serves a [`TestChain`], and validates nothing.
pub(crate) struct MockPeer {
    pub(crate) address: SocketAddr,
    /// Also serializes the writes to each stream.
    state: Arc<Mutex<ServerState>>,
}

impl MockPeer {
    pub(crate) fn start(chain: &TestChain) -> Self {
        let listener = TcpListener::bind(draw_address()).unwrap();
        let state = Arc::new(Mutex::new(ServerState { chain: chain.clone(), streams: Vec::new() }));
        let peer = Self { address: listener.local_addr().unwrap(), state: state.clone() };
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                stream.set_nodelay(true).unwrap();
                state.lock().streams.push(stream.try_clone().unwrap());
                let (state, mut input) = (state.clone(), BufReader::new(stream));
                thread::spawn(move || {
                    while let Some(request) = receive_message(&mut input) {
                        let state = state.lock();
                        for reply in state.chain.build_replies(request) {
                            send_message(input.get_ref(), reply);
                        }
                    }
                });
            }
        });
        peer
    }

    /// Replaces the chain, and announces its tip.
    pub(crate) fn set_chain(&self, chain: &TestChain) {
        let mut state = self.state.lock();
        state.chain = chain.clone();
        state.streams.iter().for_each(|stream| send_message(stream, chain.build_announcement()));
    }
}

/// A connection to a listener of the daemon.
pub(crate) struct MockClient(BufReader<TcpStream>);

impl MockClient {
    /// Returns once the daemon has announced the tip of `chain`.
    pub(crate) fn connect(address: SocketAddr, chain: &TestChain) -> Self {
        let mut client = Self::complete_handshake(address);
        while client.receive_reply().unwrap() != chain.build_announcement() {}
        client
    }

    pub(crate) fn complete_handshake(address: SocketAddr) -> Self {
        Self::from_stream(TcpStream::connect(address).unwrap())
    }

    /// The same from the loopback address `source`.
    pub(crate) fn connect_from(source: [u8; 4], address: SocketAddr) -> Self {
        Self::from_stream(Self::open_stream(source, address))
    }

    pub(crate) fn open_stream(source: [u8; 4], address: SocketAddr) -> TcpStream {
        use rustix::net::{AddressFamily, SocketType, bind, connect, socket};
        let socket = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        bind(&socket, &SocketAddr::from((source, 0))).unwrap();
        connect(&socket, &address).unwrap();
        let stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        stream
    }

    fn from_stream(stream: TcpStream) -> Self {
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        send_message(&stream, build_version(0));
        send_message(&stream, NetworkMessage::Verack);
        let mut input = BufReader::new(stream);
        while receive_message(&mut input).unwrap() != NetworkMessage::Verack {}
        Self(input)
    }

    /// Returns at once, because the daemon reads a long request only as its replies are read.
    pub(crate) fn send(&self, message: NetworkMessage) {
        let stream = self.0.get_ref().try_clone().unwrap();
        thread::spawn(move || send_message(&stream, message));
    }

    pub(crate) fn send_in_order(&self, message: NetworkMessage) {
        send_message(self.0.get_ref(), message);
    }

    /// Returns the next `headers`, or `None` once the connection is closed.
    pub(crate) fn receive_headers(&mut self) -> Option<Vec<bitcoin::block::Header>> {
        std::iter::from_fn(|| receive_message(&mut self.0)).find_map(|message| match message {
            NetworkMessage::Headers(headers) => Some(headers),
            _ => None,
        })
    }

    /// Returns the next `block`, `inv` or `notfound`, or `None` once the connection is closed.
    pub(crate) fn receive_reply(&mut self) -> Option<NetworkMessage> {
        use NetworkMessage::{Block, Inv, NotFound, Ping, Pong};
        loop {
            match receive_message(&mut self.0)? {
                reply @ (Block(_) | Inv(_) | NotFound(_)) => return Some(reply),
                Ping(nonce) => self.send(Pong(nonce)),
                _ => {}
            }
        }
    }
}
