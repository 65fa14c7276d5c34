"""Mock peers of either protocol, whose chain and behavior a case changes while they run."""

import asyncio
import random
import struct
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace

from bitcoin import MESSAGE_PREFIX, PROTOCOL_VERSION, REGTEST_MAGIC, hash_twice
from live_chain import Chain, RegtestHeader, encode_count, get_body
from native import MAX_U64, Header
from session import PeerState, Session
from wire import (
    LEASES_FEATURE,
    MAGIC,
    MAX_RUN_LENGTH,
    Claim,
    FrameType,
    encode_frame,
    encode_hello,
    encode_with_id,
)

POLL_INTERVAL_SECONDS = 0.05
BODY_LENGTHS_FRAME_TYPE = 32
RUNS_FEATURE = 1
HEARTBEATS_FEATURE = 4
INFLATED_BLOCK_COUNT = 5000
TRANSACTION_TYPE, WITNESS_TRANSACTION_TYPE = struct.pack("<I", 1), struct.pack("<I", 0x40000001)


@dataclass
class LivePeer:
    """Each field may change at any time. `chain` may also grow in place."""

    chain: Chain
    is_native: bool
    network_name: str
    address: str = ""
    is_reachable: bool = True
    handshake_seconds: float = 0
    header_bytes_per_second: float = 1e9
    # Requests for higher bodies are refused.
    max_body_height: int = MAX_U64
    # Whether it claims far more than `chain`.
    inflates_claim: bool = False
    corrupts_bodies: bool = False
    # If set, a Bitcoin peer requests each announced transaction, and passes it to this function.
    handle_transaction: Callable[[bytes], None] | None = None
    # Returns the native frames that each connection gets every `frame_interval` seconds.
    create_frames: Callable[[], bytes] = bytes
    frame_interval: float = 1
    # The time and the bytes of each Signatures and Heartbeats frame that it has received.
    statements: list[tuple[float, bytes]] = field(default_factory=list)
    # Connections of an earlier generation close.
    generation: int = 0
    counters: Counter[str] = field(default_factory=Counter)

    def build_body(self, header: Header) -> bytes:
        body = get_body(header)
        return body[:-1] + bytes([body[-1] ^ 1]) if self.corrupts_bodies else body

    def close_connections(self) -> None:
        self.generation += 1

    async def run_session(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.is_reachable:
            await asyncio.sleep(self.handshake_seconds)
            session_class = NativeSession if self.is_native else BitcoinSession
            await session_class(self, reader, writer).run()
        writer.transport.abort()


class LiveSession(Session):
    def __init__(
        self, live: LivePeer, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        state = PeerState(live.chain, 10**9, random.Random(), live.counters)
        super().__init__(state, reader, writer)
        self.live = live
        self.generation = live.generation

    def encode_greeting(self) -> bytes:
        raise NotImplementedError

    def encode_announcement(self) -> bytes:
        raise NotImplementedError

    def build_claim(self) -> Claim:
        claim = replace(super().build_claim(), last_body_height=self.live.max_body_height)
        if not self.live.inflates_claim:
            return claim
        height = claim.height + INFLATED_BLOCK_COUNT
        return replace(claim, height=height, hash=b"\7" * 32, work=claim.work * 3)

    async def run(self) -> None:
        self.live.counters["connections"] += 1
        self.writer.write(self.encode_greeting())
        jobs = (self.read_frames, self.answer_requests, self.announce_tips, self.wait_for_close)
        tasks = [asyncio.create_task(job()) for job in jobs]
        try:
            with suppress(OSError, asyncio.IncompleteReadError):
                await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def wait_for_close(self) -> None:
        while self.live.is_reachable and self.live.generation == self.generation:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise ConnectionAbortedError

    async def announce_tips(self) -> None:
        announced = (self.chain[-1].hash, self.live.inflates_claim)
        send_at = 0.0
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            self.chain = self.live.chain
            if announced != (current := (self.chain[-1].hash, self.live.inflates_claim)):
                announced = current
                await self.send_bytes(self.encode_announcement())
            if time.monotonic() >= send_at and (frames := self.live.create_frames()):
                send_at = time.monotonic() + self.live.frame_interval
                await self.send_statements(frames)

    async def send_headers(self, data: bytes) -> None:
        """Pace `data` against the clock, so that a loaded machine does not slow it further."""
        async with self.write_lock:
            offset, sent_at = 0, time.monotonic()
            while offset < len(data):
                await asyncio.sleep(0.02 if self.live.header_bytes_per_second < 1e9 else 0)
                now = time.monotonic()
                if length := int((now - sent_at) * self.live.header_bytes_per_second):
                    await self.write_chunk(data[offset : offset + length])
                    offset, sent_at = offset + length, now


class NativeSession(LiveSession):
    # Those of the last reply of `build_bodies`.
    body_lengths: tuple[int, ...] = ()

    def has_regtest_chain(self) -> bool:
        return isinstance(self.chain[0], RegtestHeader)

    def encode_greeting(self) -> bytes:
        nonce, name = self.rng.getrandbits(64), self.live.network_name.encode()
        features = HEARTBEATS_FEATURE | LEASES_FEATURE | RUNS_FEATURE
        return MAGIC + encode_hello(self.chain[0].hash, nonce, self.build_claim(), features, name)

    def encode_announcement(self) -> bytes:
        return encode_frame(FrameType.CLAIM, self.build_claim().encode())

    def handle_other_frame(self, frame_type: int, content: bytes) -> None:
        if frame_type in (FrameType.SIGNATURES, FrameType.HEARTBEATS):
            self.live.statements.append((time.monotonic(), encode_frame(frame_type, content)))

    def build_bodies(self, request: bytes) -> bytes | None:
        count, last_height, last_hash = struct.unpack_from("<IQ32s", request)
        if last_height > self.live.max_body_height or not self.has_block(last_height, last_hash):
            return None
        self.body_lengths, bodies = (), b""
        for body in map(
            self.live.build_body, self.chain[last_height - count + 1 : last_height + 1]
        ):
            if bodies and len(bodies) + len(body) > MAX_RUN_LENGTH:
                break
            self.body_lengths += (len(body),)
            bodies += body
        return bodies

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        frames, count = encode_with_id(frame_type, request_id, content), len(self.body_lengths)
        if frame_type == FrameType.BODIES and count > 1 and self.has_regtest_chain():
            lengths = struct.pack(f"<I{count}I", count, *self.body_lengths)
            frames = encode_with_id(BODY_LENGTHS_FRAME_TYPE, request_id, lengths) + frames
        await (self.send_headers if frame_type == FrameType.HEADERS else self.send_bytes)(frames)


def encode_message(command: str, payload: bytes = b"") -> bytes:
    checksum = hash_twice(payload)[:4]
    return MESSAGE_PREFIX.pack(REGTEST_MAGIC, command.encode(), len(payload), checksum) + payload


def split_list(data: bytes, item_length: int) -> list[bytes]:
    count, start = (int.from_bytes(data[1:3], "little"), 3) if data[0] == 0xFD else (data[0], 1)
    return [data[start + index * item_length :][:item_length] for index in range(count)]


class BitcoinSession(LiveSession):
    def encode_greeting(self) -> bytes:
        fields = (int(time.time()), self.rng.getrandbits(64), 0, self.build_claim().height)
        accepts_transactions = self.live.handle_transaction is not None
        version = struct.pack("<iQq52xQBi?", PROTOCOL_VERSION, 9, *fields, accepts_transactions)
        return encode_message("version", version) + encode_message("verack")

    def encode_announcement(self) -> bytes:
        return encode_message("inv", struct.pack("<BI32s", 1, 2, self.build_claim().hash))

    async def read_frames(self) -> None:
        while True:
            prefix = await self.reader.readexactly(MESSAGE_PREFIX.size)
            _, name, length, _ = MESSAGE_PREFIX.unpack(prefix)
            self.requests.put_nowait((0, 0, name + await self.reader.readexactly(length)))

    async def answer_requests(self) -> None:
        while True:
            _, _, message = await self.requests.get()
            command, payload = message[:12].rstrip(b"\0"), message[12:]
            if command == b"ping":
                await self.send_bytes(encode_message("pong", payload))
            elif command == b"getheaders":
                await self.answer_get_headers(split_list(payload[4:], 32), payload[-32:])
            elif command == b"getdata":
                await self.answer_get_data(split_list(payload, 36))
            elif command == b"inv" and self.live.handle_transaction:
                await self.request_transactions(split_list(payload, 36))
            elif command == b"tx" and self.live.handle_transaction:
                self.live.handle_transaction(payload)

    async def request_transactions(self, items: list[bytes]) -> None:
        if txids := [item[4:] for item in items if item.startswith(TRANSACTION_TYPE)]:
            request = encode_count(len(txids))
            request += b"".join(WITNESS_TRANSACTION_TYPE + txid for txid in txids)
            await self.send_bytes(encode_message("getdata", request))

    def index_heights(self) -> dict[bytes, int]:
        return {header.hash: height for height, header in enumerate(self.chain)}

    async def answer_get_headers(self, locator: list[bytes], stop_hash: bytes) -> None:
        heights = self.index_heights()
        start = next((heights[entry] for entry in locator if entry in heights), 0) + 1
        headers = self.chain[start : min(start + 2000, heights.get(stop_hash, 2**63) + 1)]
        entries = b"".join(header.encoded + b"\0" for header in headers)
        await self.send_headers(encode_message("headers", encode_count(len(headers)) + entries))

    async def answer_get_data(self, items: list[bytes]) -> None:
        chain, heights = self.chain, self.index_heights()
        replies = []
        for item in items:
            height = heights.get(item[4:], 0)
            if 0 < height <= self.live.max_body_height:
                replies.append(encode_message("block", self.live.build_body(chain[height])))
            else:
                replies.append(encode_message("notfound", b"\1" + item))
        await self.send_bytes(b"".join(replies))
