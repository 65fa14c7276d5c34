//! The codec and the block generator against an unmodified `litecoind`, on regtest and loopback.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use chainsync_bitcoin::{
    BitcoinChain, BitcoinProtocol, HEADER_LENGTH, MAX_GENERATED_LENGTH, MIN_GENERATED_LENGTH,
    Preset, build_regtest_header, compute_merkle_root, make_block_valid,
};
use chainsync_core::codec_harness::{Endpoint, Received};
use chainsync_core::serve::{resolve_bodies, resolve_headers};
use chainsync_core::wire::{BlockReference, Claim, Decoded, Hello, Message, PayloadKind};
use chainsync_core::{BlockHash, Chain, FleetKeys, RequestId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Above one header reply, and above the heights at which BIP34, BIP65 and BIP66 activate.
const BLOCK_COUNT: usize = 2300;

/// A process that is killed on drop.
struct Litecoind {
    child: Child,
    _data_directory: TempDir,
}

impl Litecoind {
    fn start(peer_address: SocketAddr) -> Self {
        let data_directory = TempDir::new().unwrap();
        let options = "-regtest -dnsseed=0 -dns=0 -listen=0 -listenonion=0 -discover=0 -upnp=0 \
                       -server=0 -disablewallet -checkblockindex=0 -vbparams=mweb:-2:0";
        let child = Command::new("litecoind")
            .args(options.split_whitespace())
            .arg(format!("-datadir={}", data_directory.path().display()))
            .arg(format!("-connect={peer_address}"))
            .stdout(Stdio::null())
            .spawn()
            .expect("litecoind must be installed");
        Self { child, _data_directory: data_directory }
    }
}

impl Drop for Litecoind {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A server for a generated chain, of which it has revealed the blocks up to `served_height`.
struct Server {
    socket: TcpStream,
    endpoint: Endpoint,
    hashes: Vec<BlockHash>,
    blocks: Vec<Vec<u8>>,
    served_height: usize,
    served_block_count: usize,
}

fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// Returns the hashes and the blocks from genesis on. The last timestamp is recent.
fn generate_chain(chain: &BitcoinChain) -> (Vec<BlockHash>, Vec<Vec<u8>>) {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut hashes, mut blocks) = (vec![chain.genesis_hash()], vec![Vec::new()]);
    let start_time = get_unix_seconds() as usize - BLOCK_COUNT;
    for height in 1..=BLOCK_COUNT {
        let length = if height % 500 == 0 {
            MAX_GENERATED_LENGTH
        } else {
            MIN_GENERATED_LENGTH + height - 1
        };
        let mut block = vec![0; length];
        rng.fill(&mut block[..]);
        make_block_valid(&mut block, height as u64);
        let root = compute_merkle_root(&block).unwrap();
        let mut header =
            build_regtest_header(&hashes[height - 1], &root, (start_time + height) as u32);
        hashes.push(chain.mine_header(&mut header));
        block[..HEADER_LENGTH].copy_from_slice(&header);
        blocks.push(block);
    }
    (hashes, blocks)
}

fn accept_connection(listener: &TcpListener) -> TcpStream {
    listener.set_nonblocking(true).unwrap();
    let start = Instant::now();
    loop {
        if let Ok((socket, _)) = listener.accept() {
            socket.set_nonblocking(false).unwrap();
            socket.set_read_timeout(Some(POLL_INTERVAL)).unwrap();
            return socket;
        }
        assert!(start.elapsed() < TIMEOUT, "litecoind did not connect");
        std::thread::sleep(POLL_INTERVAL);
    }
}

impl Server {
    /// Sends the pending output, and serves or returns what arrives within one poll interval.
    fn poll_socket(&mut self) -> Vec<Received> {
        self.socket.write_all(&self.endpoint.take_output()).unwrap();
        let mut buffer = vec![0; 1 << 20];
        let length = match self.socket.read(&mut buffer) {
            Ok(0) => panic!("litecoind disconnected"),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result.unwrap(),
        };
        let mut received = self.endpoint.receive_bytes(&buffer[..length]).unwrap();
        received.retain(|(decoded, _)| !self.serve_request(decoded));
        received
    }

    /// Returns whether `decoded` was a request.
    fn serve_request(&mut self, decoded: &Decoded) -> bool {
        let source = &self.hashes[..=self.served_height];
        match decoded {
            Decoded::Message(Message::GetHeaders { id, locator, stop, max_count }) => {
                let payload: Vec<_> = resolve_headers(source, locator, *stop, *max_count)
                    .flat_map(|height| {
                        [&self.blocks[height as usize][..HEADER_LENGTH], &[0]].concat()
                    })
                    .collect();
                self.endpoint.send_payload(*id, PayloadKind::Headers, &payload);
            }
            Decoded::Message(Message::GetBodies { id, last, count }) => {
                let height = *resolve_bodies(source, *last, *count).unwrap().start();
                self.endpoint.send_payload(*id, PayloadKind::Bodies, &self.blocks[height as usize]);
                self.served_block_count += 1;
            }
            _ => return false,
        }
        true
    }

    /// Serves until `find_result` accepts something else that arrives.
    fn wait_for<T>(&mut self, find_result: impl Fn(Received) -> Option<T>) -> T {
        let start = Instant::now();
        loop {
            if let Some(result) = self.poll_socket().into_iter().find_map(&find_result) {
                return result;
            }
            assert!(start.elapsed() < TIMEOUT, "timeout after {} blocks", self.served_block_count);
        }
    }

    fn wait_for_payload(&mut self, request: RequestId) -> Vec<u8> {
        self.wait_for(|(decoded, payload)| {
            matches!(decoded, Decoded::Payload { id, .. } if id == Some(request)).then_some(payload)
        })
    }

    /// Reveals the blocks up to `height`, and waits until `litecoind` has requested them all. The
    /// claim names the best header, as that of a node whose bodies lag behind its headers does.
    fn extend_chain(&mut self, height: usize) {
        self.served_height = height;
        self.endpoint.send_message(&Message::Claim(Claim {
            height: BLOCK_COUNT as u64,
            hash: Some(self.hashes[BLOCK_COUNT]),
            work: None,
            first_body_height: 1,
            last_body_height: Some(height as u64),
        }));
        let start = Instant::now();
        while self.served_block_count < height {
            self.poll_socket();
            assert!(start.elapsed() < TIMEOUT, "timeout after {} blocks", self.served_block_count);
        }
    }

    /// Returns the headers after `height` on the chain that `litecoind` has fully validated.
    fn request_headers(&mut self, id: RequestId, height: usize) -> Vec<u8> {
        let locator = vec![BlockReference { hash: self.hashes[height], height: None }];
        self.endpoint.send_message(&Message::GetHeaders {
            id,
            locator,
            stop: None,
            max_count: 2000,
        });
        self.wait_for_payload(id)
    }
}

#[test]
#[ignore = "needs litecoind"]
fn litecoind_syncs_from_a_growing_server_and_serves_the_chain_back() {
    let chain = BitcoinChain::new(&Preset::LITECOIN_REGTEST);
    let (hashes, blocks) = generate_chain(&chain);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let _litecoind = Litecoind::start(listener.local_addr().unwrap());
    let claim = Claim { first_body_height: 1, ..Claim::default() };
    let hello = Hello {
        nonce: 1,
        is_outbound: false,
        unix_seconds: get_unix_seconds(),
        claim,
        fleet_keys: FleetKeys::default(),
    };
    let endpoint = Endpoint::new(&BitcoinProtocol::new(&chain), hello);
    let socket = accept_connection(&listener);
    let mut server =
        Server { socket, endpoint, hashes, blocks, served_height: 0, served_block_count: 0 };
    let claim = server.wait_for(|(decoded, _)| match decoded {
        Decoded::Ready { claim, .. } => Some(claim),
        _ => None,
    });
    assert_eq!((claim.height, claim.first_body_height), (0, 1));

    for height in [1, 40, 41, 2200, BLOCK_COUNT] {
        server.extend_chain(height);
    }
    assert_eq!(server.served_block_count, BLOCK_COUNT);

    // Messages are processed in order, so the reply shows that every block was connected.
    let headers = server.request_headers(RequestId(1), BLOCK_COUNT - 2000);
    assert_eq!(headers.len(), 2000 * (HEADER_LENGTH + 1));
    assert_eq!(
        chain.hash_header(&headers[1999 * 81..][..HEADER_LENGTH]),
        server.hashes[BLOCK_COUNT]
    );
    assert_eq!(server.request_headers(RequestId(2), BLOCK_COUNT), []);

    // The first block is unknown and gets no reply, which must not shift the second reply.
    for (id, hash) in [(3, BlockHash([9; 32])), (4, server.hashes[500])] {
        let last = BlockReference { hash, height: None };
        server.endpoint.send_message(&Message::GetBodies { id: RequestId(id), last, count: 1 });
    }
    assert!(server.wait_for_payload(RequestId(4)) == server.blocks[500]);
}
