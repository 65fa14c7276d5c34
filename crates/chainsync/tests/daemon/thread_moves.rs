//! A syncing node serves clients while their connections move between network threads.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use chainsync::units::ByteRate;
use chainsync::wire::{Claim, Codec, Decoded, Hello, Message, Protocol};
use chainsync_core::RequestId;
use chainsync_wire::NativeProtocol;

use crate::fixture::{Branch, Installation};
use crate::process::{Daemon, TIMEOUT};

const CLIENT_COUNT: u64 = 8;
const PIPELINE_DEPTH: u64 = 8;
/// Header replies are loaded like bodies, but admission control does not refuse them.
const HEADER_COUNT: u32 = 100;
/// While nothing is served, the node starts to coalesce and moves every connection to one thread.
const IDLE_DURATION: Duration = Duration::from_millis(3200);
/// Serving ends the coalescing, and each connection moves back at its next tick.
const LOAD_DURATION: Duration = Duration::from_millis(1500);

struct Client {
    stream: TcpStream,
    codec: Box<dyn Codec>,
    input: Vec<u8>,
    request_count: u64,
}

impl Client {
    fn connect(branch: &Branch, address: &str, nonce: u64) -> Self {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let hello = Hello {
            nonce,
            is_outbound: true,
            unix_seconds: 0,
            claim: Claim::default(),
            fleet_keys: Default::default(),
        };
        let mut output = Vec::new();
        let codec = NativeProtocol::new(&*branch.chain).create_codec(hello, &mut output);
        stream.write_all(&output).unwrap();
        Self { stream, codec, input: Vec::new(), request_count: 0 }
    }

    fn request_headers(&mut self, branch: &Branch) {
        self.request_count += 1;
        let (id, locator) = (RequestId(self.request_count), vec![branch.get_block_id(1).into()]);
        let request = Message::GetHeaders { id, locator, stop: None, max_count: HEADER_COUNT };
        let mut output = Vec::new();
        self.codec.encode(&request, &mut output);
        self.stream.write_all(&output).unwrap();
    }

    fn read_input(&mut self) {
        let mut buffer = [0; 65536];
        let length = self.stream.read(&mut buffer).unwrap();
        assert_ne!(length, 0, "the node closed the connection");
        self.input.extend_from_slice(&buffer[..length]);
    }

    /// Returns the payload of the next reply.
    fn receive_reply(&mut self) -> Vec<u8> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "no reply up to request {}", self.request_count);
            let mut output = Vec::new();
            let Some((length, decoded)) = self.codec.decode(&self.input, &mut output).unwrap()
            else {
                self.read_input();
                continue;
            };
            self.input.drain(..length);
            self.stream.write_all(&output).unwrap();
            if let Decoded::Payload { length, .. } = decoded {
                while self.input.len() < length {
                    self.read_input();
                }
                return self.input.drain(..length).collect();
            }
        }
    }

    /// Keeps loads in progress for [`LOAD_DURATION`].
    fn apply_load(&mut self, branch: &Branch) {
        let blocks = &branch.blocks[1..=HEADER_COUNT as usize];
        let expected: Vec<u8> = blocks.iter().flat_map(|(header, _)| *header).collect();
        let deadline = Instant::now() + LOAD_DURATION;
        while Instant::now() < deadline {
            (0..PIPELINE_DEPTH).for_each(|_| self.request_headers(branch));
            (0..PIPELINE_DEPTH).for_each(|_| assert!(self.receive_reply() == expected));
        }
    }
}

fn start_server(installation: &mut Installation) -> (Daemon, String) {
    installation.config.listen_address = "127.0.0.1:0".parse().ok();
    let daemon = Daemon::start(installation);
    let address = daemon.process.wait_for_log("started")["listen_address"].as_str().unwrap().into();
    (daemon, address)
}

#[test]
fn every_request_is_answered_while_connections_move_between_threads() {
    let branch = Branch::mine(2000);
    let mut source = Installation::new(&branch, &[]);
    branch.import_into(&source.get_path("data"));
    source.config.upload_rate = Some(ByteRate(1_500_000));
    let (_source_daemon, source_address) = start_server(&mut source);
    let mut installation = Installation::new(&branch, &[]);
    installation.config.peers = vec![source_address];
    let (daemon, address) = start_server(&mut installation);
    daemon.wait_for_status("the requested headers are committed", |status| {
        status.committed_height > HEADER_COUNT.into()
    });

    thread::scope(|scope| {
        for nonce in 1..=CLIENT_COUNT {
            let (branch, mut client) = (&branch, Client::connect(&branch, &address, nonce));
            scope.spawn(move || {
                for _ in 0..3 {
                    thread::sleep(IDLE_DURATION);
                    client.apply_load(branch);
                }
            });
        }
    });
}
