"""The server side of one native-protocol connection. `Session` itself is honest."""

import asyncio
import random
import struct
from collections import Counter
from dataclasses import dataclass
from enum import Enum

from native import Header, derive_body
from signers import LeaseResponder
from wire import (
    FRAME_PREFIX,
    HAS_CHECKSUMS,
    LEASES_FEATURE,
    MAGIC,
    MAX_CONTROL_LENGTH,
    MAX_RUN_LENGTH,
    REQUEST_TYPES,
    Claim,
    FrameType,
    decode_locator,
    encode_checksum,
    encode_hello,
    encode_with_id,
)

CHUNK_LENGTH = 32_768


class Checksums(Enum):
    """What covers a peer's frames. Only valid checksums prove its lies."""

    VALID = "valid"
    # An altered frame has the checksum of the original, as after corruption in transit.
    WRONG = "wrong"
    ABSENT = "absent"


@dataclass
class PeerState:
    """What all connections of one peer share."""

    chain: list[Header]
    bytes_per_second: int
    rng: random.Random
    counters: Counter[str]
    checksums: Checksums = Checksums.VALID


class Session:
    """Answers requests in order. Hostile subclasses override single steps."""

    def __init__(
        self, peer: PeerState, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.peer = peer
        self.chain = peer.chain
        self.rng = peer.rng
        self.reader = reader
        self.writer = writer
        self.write_lock = asyncio.Lock()
        self.requests: asyncio.Queue[tuple[int, int, bytes]] = asyncio.Queue()
        self.cancelled_ids: set[int] = set()
        self.leases = LeaseResponder()

    async def run(self) -> None:
        """Serve until the connection closes. Raise ValueError if the node breaks the protocol."""
        self.peer.counters["connections"] += 1
        HAS_CHECKSUMS.set(self.peer.checksums != Checksums.ABSENT)
        tasks: list[asyncio.Task[None]] = []
        try:
            nonce, claim = self.rng.getrandbits(64), self.build_claim()
            hello = encode_hello(self.chain[0].hash, nonce, claim, LEASES_FEATURE)
            self.writer.write(MAGIC + hello)
            jobs = (self.read_frames(), self.answer_requests(), self.send_unrequested())
            tasks = [asyncio.create_task(job) for job in jobs]
            await asyncio.gather(*tasks)
        except (OSError, asyncio.IncompleteReadError):
            return
        finally:
            for task in tasks:
                task.cancel()
            self.writer.transport.abort()

    def build_claim(self) -> Claim:
        work = sum(header.difficulty for header in self.chain)
        return Claim(len(self.chain) - 1, self.chain[-1].hash, work, first_body_height=1)

    async def send_unrequested(self) -> None:
        """An honest peer with a static chain sends nothing but replies."""

    async def send_bytes(self, data: bytes) -> None:
        async with self.write_lock:
            for offset in range(0, len(data), CHUNK_LENGTH):
                chunk = data[offset : offset + CHUNK_LENGTH]
                await self.write_chunk(chunk)
                await asyncio.sleep(len(chunk) / self.peer.bytes_per_second)

    async def send_statements(self, frames: bytes) -> None:
        """Send `frames`, and answer nonces for the signers of the heartbeats among them."""
        self.leases.record_heartbeats(frames)
        await self.send_bytes(frames + self.leases.take_answers())

    async def write_chunk(self, chunk: bytes) -> None:
        self.writer.write(chunk)
        self.peer.counters["sent_bytes"] += len(chunk)
        await self.writer.drain()

    async def read_frames(self) -> None:
        if (magic := await self.reader.readexactly(4)) != MAGIC:
            raise ValueError(f"the stream starts with {magic!r}, expected {MAGIC!r}")
        last_id, checksum_frame = -1, b""
        while True:
            frame_type, length = FRAME_PREFIX.unpack(await self.reader.readexactly(5))
            if length > MAX_CONTROL_LENGTH and frame_type not in (
                FrameType.HEADERS,
                FrameType.BODIES,
            ):
                raise ValueError(f"frame type {frame_type} has length {length}")
            content = await self.reader.readexactly(length)
            frame = FRAME_PREFIX.pack(frame_type, length) + content
            if checksum_frame and checksum_frame != encode_checksum(frame):
                raise ValueError(f"frame type {frame_type} does not match its checksum")
            checksum_frame = frame if frame_type == FrameType.CHECKSUM else b""
            request_id = int.from_bytes(content[:8], "little")
            if frame_type == FrameType.PING:
                self.requests.put_nowait((frame_type, request_id, b""))
            elif frame_type == FrameType.LEASE_REQUEST:
                self.leases.record_request(content)
                self.requests.put_nowait((frame_type, 0, b""))
            elif frame_type == FrameType.CANCEL:
                self.cancelled_ids.add(request_id)
            elif frame_type in REQUEST_TYPES:
                if request_id <= last_id:
                    raise ValueError(f"request id {request_id} follows id {last_id}")
                last_id = request_id
                self.peer.counters["requests"] += 1
                self.requests.put_nowait((frame_type, request_id, content[8:]))
            else:
                self.handle_other_frame(frame_type, content)

    def handle_other_frame(self, frame_type: int, content: bytes) -> None:
        """A peer with a static chain ignores announcements."""

    async def answer_requests(self) -> None:
        while True:
            frame_type, request_id, content = await self.requests.get()
            if frame_type == FrameType.PING:
                await self.send_bytes(encode_with_id(FrameType.PONG, request_id))
                continue
            if frame_type == FrameType.LEASE_REQUEST:
                await self.send_bytes(self.leases.take_answers())
                continue
            if request_id in self.cancelled_ids:
                self.cancelled_ids.remove(request_id)
                reply = None
            elif frame_type == FrameType.GET_HEADERS:
                reply = self.build_headers(content)
            elif frame_type == FrameType.GET_SKELETON:
                reply = self.build_skeleton(content)
            else:
                reply = self.build_bodies(content)
            if reply is None:
                await self.send_reply(FrameType.NOT_FOUND, request_id, b"")
            else:
                await self.send_reply(FrameType(frame_type + 1), request_id, reply)

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        await self.send_bytes(encode_with_id(frame_type, request_id, content))

    def has_block(self, height: int, block_hash: bytes) -> bool:
        return height < len(self.chain) and self.chain[height].hash == block_hash

    def find_match(self, locator: bytes) -> int | None:
        entries = decode_locator(locator)
        return next((entry[0] for entry in entries if self.has_block(*entry)), None)

    def build_headers(self, request: bytes) -> bytes:
        max_count, stop_hash = struct.unpack_from("<I32s", request)
        if max_count > 2000:
            raise ValueError(f"GetHeaders max_count is {max_count}, expected at most 2000")
        match_height = self.find_match(request[36:])
        if match_height is None:
            return b""
        headers = []
        for header in self.chain[match_height + 1 : match_height + 1 + max_count]:
            headers.append(header.encoded)
            if header.hash == stop_hash:
                break
        return b"".join(headers)

    def build_skeleton(self, request: bytes) -> bytes | None:
        (stride,) = struct.unpack_from("<I", request)
        match_height = self.find_match(request[4:])
        if match_height is None:
            return None
        headers = self.chain[(match_height // stride + 1) * stride :: stride][:512]
        hashes = b"".join(header.hash for header in headers)
        return struct.pack("<QI", match_height, len(headers)) + hashes

    def build_bodies(self, request: bytes) -> bytes | None:
        count, last_height, last_hash = struct.unpack_from("<IQ32s", request)
        if not 1 <= count <= 1024:
            raise ValueError(f"GetBodies count is {count}, expected 1 to 1024")
        if count > last_height or not self.has_block(last_height, last_hash):
            return None
        headers = self.chain[last_height - count + 1 : last_height + 1]
        if count > 1 and sum(header.body_length for header in headers) > MAX_RUN_LENGTH:
            return None
        return b"".join(derive_body(header.extra_data, header.body_length) for header in headers)
