//! A blocking peer of the native protocol.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use chainsync::wire::{
    AnnouncedLimit, BlockReference, Claim, Codec, Decoded, Hello, Message, PayloadKind, Protocol,
};
use chainsync_core::pieces::{Outline, PieceLayout, PieceRange};
use chainsync_core::{FleetKeys, RequestId, serve};
use chainsync_wire::NativeProtocol;

use crate::fixture::TestChain;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Incoming {
    Message(Message),
    Payload(RequestId, Vec<u8>),
}

/// One end of a connection.
pub(crate) struct MockConnection {
    chain: Arc<TestChain>,
    pub(crate) stream: TcpStream,
    pub(crate) codec: Box<dyn Codec>,
    /// Whether the node has accepted compression, which it does only with spare CPU time.
    pub(crate) may_compress: bool,
    /// Whether a request for a body of another chain gets `NotFound` instead of a panic.
    declines_unknown_bodies: bool,
    input: Vec<u8>,
}

/// Returns the message that confirms the whole chain of `claim`.
fn create_limit(claim: Claim) -> Option<Message> {
    let block = chainsync_core::BlockId { height: claim.height, hash: claim.hash? };
    Some(Message::CommitLimit(AnnouncedLimit::new(block)))
}

impl MockConnection {
    pub(crate) fn start(
        chain: &Arc<TestChain>,
        mut stream: TcpStream,
        claim: Claim,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        let hello = Hello {
            nonce: 1,
            is_outbound: false,
            unix_seconds: 0,
            claim,
            fleet_keys: FleetKeys::default(),
        };
        let mut output = Vec::new();
        let mut codec = NativeProtocol::new(&*chain.rules).create_codec(hello, &mut output);
        if let Some(limit) = create_limit(claim) {
            codec.encode(&limit, &mut output);
        }
        stream.write_all(&output)?;
        Ok(Self {
            chain: chain.clone(),
            stream,
            codec,
            may_compress: false,
            declines_unknown_bodies: false,
            input: Vec::new(),
        })
    }

    /// Connects as a client that has no blocks.
    pub(crate) fn connect(chain: &Arc<TestChain>, address: SocketAddr) -> Self {
        Self::start(chain, TcpStream::connect(address).unwrap(), Claim::default()).unwrap()
    }

    pub(crate) fn send(&mut self, message: &Message) -> io::Result<()> {
        let mut output = Vec::new();
        self.codec.encode(message, &mut output);
        if let Message::Claim(claim) = message
            && let Some(limit) = create_limit(*claim)
        {
            self.codec.encode(&limit, &mut output);
        }
        self.stream.write_all(&output)
    }

    pub(crate) fn send_payload(
        &mut self,
        id: RequestId,
        kind: PayloadKind,
        payload: &[u8],
    ) -> io::Result<()> {
        let mut output = Vec::new();
        self.codec.encode_payload_prefix(id, kind, payload, &mut output);
        output.extend_from_slice(payload);
        self.stream.write_all(&output)
    }

    /// Sends `payload` as over a path that flips a bit of its byte at `offset`.
    pub(crate) fn send_altered_bodies(
        &mut self,
        id: RequestId,
        payload: &[u8],
        offset: usize,
    ) -> io::Result<()> {
        let mut output = Vec::new();
        self.codec.encode_payload_prefix(id, PayloadKind::Bodies, payload, &mut output);
        let index = output.len() + offset;
        output.extend_from_slice(payload);
        output[index] ^= 1;
        self.stream.write_all(&output)
    }

    /// Requests the `count` bodies that end at `height`, with `height` as the request id.
    pub(crate) fn request_bodies(&mut self, height: u64, count: u32) -> io::Result<()> {
        let last =
            BlockReference { hash: self.chain.hashes[height as usize], height: Some(height) };
        self.send(&Message::GetBodies { id: RequestId(height), last, count })
    }

    fn read_more(&mut self) -> io::Result<()> {
        let mut buffer = [0; 65536];
        let length = self.stream.read(&mut buffer)?;
        self.input.extend_from_slice(&buffer[..length]);
        if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// Returns the next frame. Its payload, if any, is left for [`Self::receive_payload`].
    pub(crate) fn receive_frame(&mut self) -> io::Result<Decoded> {
        loop {
            let mut output = Vec::new();
            if let Some((length, decoded)) = self.codec.decode(&self.input, &mut output).unwrap() {
                self.input.drain(..length);
                self.stream.write_all(&output)?;
                return Ok(decoded);
            }
            self.read_more()?;
        }
    }

    pub(crate) fn receive_payload(&mut self, length: usize) -> io::Result<Vec<u8>> {
        while self.input.len() < length {
            self.read_more()?;
        }
        Ok(self.input.drain(..length).collect())
    }

    /// Returns the next request or reply.
    pub(crate) fn receive(&mut self) -> io::Result<Incoming> {
        loop {
            match self.receive_frame()? {
                Decoded::Message(
                    Message::Claim(_)
                    | Message::CommitLimit(_)
                    | Message::InvalidBlocks(_)
                    | Message::Have(_)
                    | Message::Importers(_)
                    | Message::HeaderSegments(_)
                    | Message::HavePieces(_),
                ) => {}
                Decoded::Message(message) => return Ok(Incoming::Message(message)),
                Decoded::Payload { id, length, .. } => {
                    return Ok(Incoming::Payload(id.unwrap(), self.receive_payload(length)?));
                }
                Decoded::Ready { .. } | Decoded::Skip { .. } => {}
            }
        }
    }

    /// Returns the next reply, and ignores the node's own requests.
    pub(crate) fn receive_reply(&mut self) -> Incoming {
        loop {
            match self.receive().unwrap() {
                Incoming::Message(Message::GetHeaders { .. } | Message::GetSkeleton { .. }) => {}
                reply => return reply,
            }
        }
    }

    pub(crate) fn serve(&mut self, send_bodies: &SendBodies) -> io::Result<()> {
        loop {
            let Incoming::Message(message) = self.receive()? else { continue };
            self.answer_request(message, send_bodies)?;
        }
    }

    pub(crate) fn answer_request(
        &mut self,
        message: Message,
        send_bodies: &SendBodies,
    ) -> io::Result<()> {
        let chain = self.chain.clone();
        let source = &chain.hashes[..];
        match message {
            Message::GetHeaders { id, locator, stop, max_count } => {
                let heights = serve::resolve_headers(source, &locator, stop, max_count);
                let headers = &chain.headers[heights.start as usize..heights.end as usize];
                self.send_payload(id, PayloadKind::Headers, &headers.concat())?;
            }
            Message::AcceptCompression(is_accepted) => self.may_compress = is_accepted,
            Message::GetSkeleton { id, locator, stride } => {
                self.send(&serve::resolve_skeleton(source, id, &locator, stride))?;
            }
            Message::GetBodies { id, last, count } => {
                let Some(heights) = serve::resolve_bodies(source, last, count) else {
                    assert!(self.declines_unknown_bodies, "unexpected request for {last:?}");
                    return self.send(&Message::NotFound(id));
                };
                let bodies = &chain.bodies[*heights.start() as usize..=*heights.end() as usize];
                send_bodies(self, id, bodies.concat())?;
            }
            Message::GetPieces { id, block, pieces } => {
                send_bodies(self, id, encode_pieces(&chain, block.height.unwrap(), &pieces))?;
            }
            _ => {}
        }
        Ok(())
    }
}

pub(crate) fn encode_pieces(chain: &TestChain, height: u64, pieces: &PieceRange) -> Vec<u8> {
    let (body, layout) = (&chain.bodies[height as usize], PieceLayout::new(&*chain.rules));
    [&body[layout.locate_pieces(body.len(), pieces)], &Outline::compute(layout, body).encode()]
        .concat()
}

type SendBodies = dyn Fn(&mut MockConnection, RequestId, Vec<u8>) -> io::Result<()> + Send + Sync;

/// Serves `chain` until the process ends. `send_bodies` gets the correct reply to each request.
pub(crate) fn start_mock_peer(
    chain: &Arc<TestChain>,
    send_bodies: impl Fn(&mut MockConnection, RequestId, Vec<u8>) -> io::Result<()>
    + Send
    + Sync
    + 'static,
) -> SocketAddr {
    start_partial_peer(chain, None, send_bodies)
}

/// The same, but with `pieces` the peer announces only that set of each body.
pub(crate) fn start_partial_peer(
    chain: &Arc<TestChain>,
    pieces: Option<u128>,
    send_bodies: impl Fn(&mut MockConnection, RequestId, Vec<u8>) -> io::Result<()>
    + Send
    + Sync
    + 'static,
) -> SocketAddr {
    start_peer(chain, pieces, false, Arc::new(send_bodies))
}

/// An honest peer for a node that may request the bodies of another branch from it.
pub(crate) fn start_declining_peer(chain: &Arc<TestChain>) -> SocketAddr {
    let send_bodies = |connection: &mut MockConnection, id, payload: Vec<u8>| {
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    };
    start_peer(chain, None, true, Arc::new(send_bodies))
}

fn start_peer(
    chain: &Arc<TestChain>,
    pieces: Option<u128>,
    declines_unknown_bodies: bool,
    send_bodies: Arc<SendBodies>,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, chain) = (listener.local_addr().unwrap(), chain.clone());
    let claim = Claim {
        height: chain.tip_height(),
        hash: chain.hashes.last().copied(),
        work: Some(chain.anchor.min_chain_work),
        first_body_height: 1,
        last_body_height: pieces.map(|_| 0),
    };
    thread::spawn(move || {
        for stream in listener.incoming() {
            let (chain, send_bodies) = (chain.clone(), send_bodies.clone());
            thread::spawn(move || {
                let mut connection = MockConnection::start(&chain, stream?, claim)?;
                connection.declines_unknown_bodies = declines_unknown_bodies;
                if let Some(pieces) = pieces {
                    let bodies = (1..=claim.height).map(|height| (height, pieces));
                    connection.send(&Message::HavePieces(bodies.collect()))?;
                }
                connection.serve(&*send_bodies)
            });
        }
    });
    address
}

pub(crate) fn start_honest_peer(chain: &Arc<TestChain>) -> SocketAddr {
    start_mock_peer(chain, |connection, id, payload| {
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    })
}
