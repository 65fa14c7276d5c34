//! Real peer and relay processes on loopback, and a blocking client. Shared with the benchmark.

#![allow(dead_code, unreachable_pub, reason = "each including target uses a different part")]

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chainsync::units::{ByteSize, TimeSpan};
use chainsync_core::wire::{Claim, Codec, Decoded, Hello, Message};
use chainsync_core::{FleetKeys, RequestId};
use chainsync_testbed::chain::{
    Backend, BlockTree, BodySize, Branch, Cache, ChainDescription, ChainPlan, Distribution,
    ProtocolKind,
};
use chainsync_testbed::peer::{ListenerSpec, PeerSpec, RelaySpec, RouteSpec};
use chainsync_testbed::shaping::{Endpoint, read_clock};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);

const MAX_SKIP_COUNT: usize = 100;

pub fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_chainsync-testbed"))
}

pub fn create_plan(protocol: ProtocolKind, blocks: u64, body_length: u64) -> ChainPlan {
    let body_size =
        BodySize { distribution: Distribution::Fixed, mean: ByteSize(body_length), max: None };
    let chain = ChainDescription::new(protocol, blocks, body_size);
    ChainPlan { seed: 1, chain, reorgs: Vec::new(), has_signers: false }
}

#[track_caller]
pub fn wait_until(is_done: impl FnMut() -> bool) {
    let is_met = chainsync_testbed::run::wait_until(TIMEOUT, is_done);
    assert!(is_met, "the condition is false after {TIMEOUT:?}");
}

/// Returns a free port on a loopback address that no other caller gets.
pub fn allocate_address() -> SocketAddr {
    static COUNT: AtomicU16 = AtomicU16::new(1);
    let [high, low] = COUNT.fetch_add(1, Relaxed).to_be_bytes();
    let ip = Ipv4Addr::new(127, 1 + (std::process::id() % 250) as u8, high, low);
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

/// A child process that is killed on drop.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

pub struct Peer {
    pub process: Process,
    pub endpoint: Endpoint,
    pub address: SocketAddr,
}

/// One chain and the endpoint of one node, in a temporary directory.
pub struct Fixture {
    pub directory: TempDir,
    pub tree: BlockTree,
    pub node: Endpoint,
}

impl Fixture {
    pub fn new(plan: ChainPlan) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let height_count = plan.chain.blocks as usize + 1;
        let tree = BlockTree::open(plan, Backend::Cache(Cache::new(directory.path()))).unwrap();
        let node = Endpoint::create_for_node(&directory.path().join("node"), height_count).unwrap();
        Self { directory, tree, node }
    }

    pub fn branch(&self) -> &Arc<Branch> {
        &self.tree.honest_branches()[0]
    }

    fn create_endpoint(&self, name: &str) -> PathBuf {
        let path = self.directory.path().join(name);
        Endpoint::create(&path, 1).unwrap();
        path
    }

    /// Describes a peer whose script has the comma-separated `keys`.
    pub fn create_spec(&self, keys: &str, latency: Duration) -> PeerSpec {
        let address = allocate_address();
        let node_endpoint = Some(self.directory.path().join("node"));
        PeerSpec {
            parent_process_id: Some(std::process::id()),
            endpoint: self.create_endpoint(&address.to_string()),
            cache_directory: self.directory.path().into(),
            latency: TimeSpan(latency),
            plan: self.tree.plan().clone(),
            script: toml::from_str(&keys.replace(", ", "\n")).unwrap(),
            listeners: vec![ListenerSpec {
                address,
                node_endpoint,
                node_address: None,
                site_link: None,
            }],
        }
    }

    fn start_process(&self, name: &str, spec: &impl serde::Serialize, ready: &Endpoint) -> Process {
        let path = self.directory.path().join("spec.toml");
        std::fs::write(&path, toml::to_string(spec).unwrap()).unwrap();
        let process = Process(create_command().args([name, "--spec"]).arg(path).spawn().unwrap());
        wait_until(|| ready.is_ready(process.0.id()));
        process
    }

    pub fn start_peer(&self, spec: &PeerSpec) -> Peer {
        let endpoint = Endpoint::open(&spec.endpoint).unwrap();
        let process = self.start_process("peer", spec, &endpoint);
        endpoint.set_start_time(read_clock());
        Peer { process, endpoint, address: spec.listeners[0].address }
    }

    pub fn start_honest_peer(&self, latency: Duration) -> Peer {
        self.start_peer(&self.create_spec("behavior = 'honest'", latency))
    }

    /// Starts a relay from the node to `server_address`. The result has the server's endpoint.
    /// The server sees the relay's own IP address.
    pub fn start_relay(&self, server_address: SocketAddr, latency: Duration) -> Peer {
        let address = allocate_address();
        let server_endpoint = self.create_endpoint(&address.to_string());
        let endpoint = Endpoint::open(&server_endpoint).unwrap();
        let spec = RelaySpec {
            parent_process_id: Some(std::process::id()),
            ready_endpoint: Some(server_endpoint.clone()),
            routes: vec![RouteSpec {
                site_links: None,
                listen_address: address,
                server_address,
                client_ip: address.ip(),
                client_endpoint: self.directory.path().join("node"),
                server_endpoint,
                latency: TimeSpan(latency),
            }],
        };
        Peer { process: self.start_process("relay", &spec, &endpoint), endpoint, address }
    }
}

/// The node's side of one connection.
pub struct Client {
    branch: Arc<Branch>,
    pub reader: BufReader<TcpStream>,
    codec: Box<dyn Codec>,
    input: Vec<u8>,
    request_count: u64,
    /// The claim in the peer's handshake.
    pub claim: Claim,
}

impl Client {
    pub fn connect(branch: &Arc<Branch>, address: SocketAddr) -> Self {
        Self::complete_handshake(branch, TcpStream::connect(address).unwrap(), true)
    }

    pub fn complete_handshake(
        branch: &Arc<Branch>,
        mut stream: TcpStream,
        is_outbound: bool,
    ) -> Self {
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let (claim, mut output) = (Claim::default(), Vec::new());
        let hello = Hello {
            nonce: 1,
            is_outbound,
            unix_seconds: 0,
            claim,
            fleet_keys: FleetKeys::default(),
        };
        let codec = branch.rules().protocol.create_codec(hello, &mut output);
        stream.write_all(&output).unwrap();
        let (branch, reader) = (Arc::clone(branch), BufReader::with_capacity(256, stream));
        let mut client = Self { branch, reader, codec, input: Vec::new(), request_count: 0, claim };
        match client.receive_frame().unwrap() {
            Decoded::Ready { claim, .. } => client.claim = claim,
            other => panic!("first frame is {other:?}, expected the handshake"),
        }
        client
    }

    pub fn send_request(&mut self, create_message: impl FnOnce(RequestId) -> Message) {
        self.request_count += 1;
        let mut output = Vec::new();
        self.codec.encode(&create_message(RequestId(self.request_count)), &mut output);
        self.reader.get_mut().write_all(&output).unwrap();
    }

    pub fn request_bodies(&mut self, last_height: u64, count: u32) {
        let last = self.branch.get_id(last_height).into();
        self.send_request(|id| Message::GetBodies { id, last, count });
    }

    pub fn request_headers(&mut self, base_height: u64) {
        let locator = vec![self.branch.get_id(base_height).into()];
        self.send_request(|id| Message::GetHeaders { id, locator, stop: None, max_count: 2000 });
    }

    /// Returns the next frame that is not skipped, or the last of many skipped ones. After a payload frame, read its bytes with
    /// [`Client::read_bytes`].
    pub fn receive_frame(&mut self) -> io::Result<Decoded> {
        let mut skip_count = 0;
        loop {
            let mut output = Vec::new();
            let step = self.codec.decode(&self.input, &mut output).map_err(io::Error::other)?;
            self.reader.get_mut().write_all(&output)?;
            if let Some((length, decoded)) = step {
                self.input.drain(..length);
                match decoded {
                    Decoded::Skip { length } if skip_count < MAX_SKIP_COUNT => {
                        skip_count += 1;
                        self.read_bytes(&mut vec![0; length])?;
                    }
                    Decoded::Message(Message::CommitLimit(_)) => {}
                    decoded => return Ok(decoded),
                }
            } else {
                let bytes = self.reader.fill_buf()?;
                let length = bytes.len();
                if length == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                self.input.extend_from_slice(bytes);
                self.reader.consume(length);
            }
        }
    }

    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        let length = self.input.len().min(buffer.len());
        buffer[..length].copy_from_slice(self.input.drain(..length).as_slice());
        self.reader.read_exact(&mut buffer[length..])
    }

    /// Returns the length of the next frame, which must be a requested payload.
    pub fn receive_payload_length(&mut self) -> io::Result<usize> {
        match self.receive_frame()? {
            Decoded::Payload { id: Some(_), length, .. } => Ok(length),
            other => panic!("frame is {other:?}, expected a requested payload"),
        }
    }

    pub fn receive_payload(&mut self) -> io::Result<Vec<u8>> {
        let mut payload = vec![0; self.receive_payload_length()?];
        self.read_bytes(&mut payload).map(|()| payload)
    }

    pub fn fetch_body(&mut self, height: u64) -> io::Result<Vec<u8>> {
        self.request_bodies(height, 1);
        self.receive_payload()
    }
}
