"""A slow honest peer with outages, against fast liars that serve a valid, anchored, lighter fork."""

import asyncio
import random
import socket
import struct
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from behaviors import BodyAttack, FakeTip, HeaderDrip, OtherBranch, Silent
from native import HEADER_LENGTH, Header
from record import Recorder
from reference import CONFIRMATION_DEPTH
from session import PeerState, Session
from signers import KEYS, encode_heartbeats, encode_signatures
from transport import Address
from wire import FrameType

ConnectionHandler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]

# The hold waits for a proof that takes this long. Until then the link is slow and has outages.
PROOF_TIMEOUT_SECONDS = 20
PROOF_MARGIN_SECONDS = 1
# The hold survives an outage of this length. The peer serves for the second time between two.
MAX_HOLD_OUTAGE_SECONDS = 2.5
MIN_SERVING_SECONDS = 1.0
PACKET_LENGTH = 1448
SKELETON_STRIDE = 1024
SIGNATURE_INTERVAL_SECONDS = 5
LIAR_SESSIONS = (OtherBranch, FakeTip, Silent, HeaderDrip, BodyAttack)


def is_hold_race(max_outage: float) -> bool:
    """Whether the hold alone must stop a fork that passes the work rule."""
    return max_outage <= MAX_HOLD_OUTAGE_SECONDS


class SlowLink:
    """The honest peer's link. With a `max_outage` of 0 it has no faults.

    With one that the hold must survive, the whole proof still fits after each outage.
    """

    def __init__(
        self, proof_length: int, max_outage: float, rng: random.Random, recorder: Recorder
    ) -> None:
        self.proof_seconds = rng.uniform(4, 15)
        self.bytes_per_second = proof_length / self.proof_seconds
        self.max_outage = max_outage
        self.rng = rng
        self.recorder = recorder
        self.writers: set[asyncio.StreamWriter] = set()
        self.connected = asyncio.Event()
        self.fault: str | None = None
        self.deadline = float("inf")
        self.send_time = 0.0
        self.packet_time = float("inf")

    async def write_bytes(self, writer: asyncio.StreamWriter, data: bytes) -> None:
        offset = 0
        while offset < len(data) and time.monotonic() < self.deadline:
            if self.fault == "pause":
                await asyncio.sleep(0.005)
                continue
            packet = data[offset : offset + PACKET_LENGTH]
            offset += len(packet)
            writer.write(packet)
            self.record_silence()
            await writer.drain()
            # Up to 20 ms of credit makes up for late timers.
            self.send_time = max(self.send_time, time.monotonic() - 0.02)
            self.send_time += len(packet) / self.bytes_per_second
            await asyncio.sleep(self.send_time - time.monotonic())
        writer.write(data[offset:])
        await writer.drain()

    def record_silence(self) -> None:
        """Record a long interval between packets. An overloaded machine can lengthen a pause."""
        previous_time, self.packet_time = self.packet_time, time.monotonic()
        if (duration := self.packet_time - previous_time) > 1:
            self.recorder.write_event("link_silence", duration=round(duration, 3))

    def reset_connections(self) -> None:
        self.connected.clear()
        for writer in self.writers:
            with suppress(OSError):
                linger = struct.pack("ii", 1, 0)
                connection = writer.get_extra_info("socket")
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            writer.transport.abort()

    def draw_outage(self, remaining_seconds: float) -> float | None:
        """Return the length of the next outage, or None if `remaining_seconds` allow no more."""
        outage = self.rng.uniform(0, self.max_outage)
        if not is_hold_race(self.max_outage):
            return min(outage, remaining_seconds) if remaining_seconds > 0 else None
        outage = self.rng.choice((self.max_outage, outage))
        needed_seconds = outage + self.proof_seconds + PROOF_MARGIN_SECONDS
        return outage if needed_seconds <= remaining_seconds else None

    async def serve(self, handler: ConnectionHandler, address: Address, faults: list[str]) -> None:
        """Accept connections at `address`, and inject `faults` from the first connection on."""

        async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.deadline = min(self.deadline, time.monotonic() + PROOF_TIMEOUT_SECONDS)
            self.writers.add(writer)
            self.connected.set()
            try:
                await handler(reader, writer)
            finally:
                self.writers.remove(writer)

        server = await asyncio.start_server(accept, *address)
        self.recorder.write_event(
            "peer_start", behavior="honest", address="{}:{}".format(*address), is_honest=True
        )
        min_delay = 0.0
        while self.max_outage:
            await self.connected.wait()
            await asyncio.sleep(min_delay + self.rng.uniform(0, 2.5) * self.rng.random())
            start_time = time.monotonic()
            outage = self.draw_outage(self.deadline - start_time)
            if outage is None:
                break
            min_delay = MIN_SERVING_SECONDS if is_hold_race(self.max_outage) else 0.0
            fault = self.fault = self.rng.choice(faults)
            if fault == "refuse":
                server.close()
            if fault in ("reset", "refuse"):
                self.reset_connections()
            if fault != "reset":
                await asyncio.sleep(outage)
            if fault == "refuse":
                server = await asyncio.start_server(accept, *address)
            self.fault = None
            duration = time.monotonic() - start_time
            self.recorder.write_event("link_fault", fault=fault, duration=round(duration, 3))
        await server.serve_forever()


class SigningLiar(OtherBranch):
    """Signs its tip with one stolen key."""

    async def send_unrequested(self) -> None:
        await self.send_bytes(encode_signatures([KEYS[0]] * 2, self.chain, len(self.chain) - 1))
        await self.send_statements(encode_heartbeats(KEYS[:1], self.chain, len(self.chain) - 1))


class SlowSession(Session):
    link: SlowLink

    async def send_unrequested(self) -> None:
        height = len(self.chain) - 1 - CONFIRMATION_DEPTH
        while True:
            await self.send_bytes(encode_signatures(KEYS, self.chain, height))
            await self.send_statements(encode_heartbeats(KEYS, self.chain, height))
            await asyncio.sleep(SIGNATURE_INTERVAL_SECONDS)

    async def write_chunk(self, chunk: bytes) -> None:
        await self.link.write_bytes(self.writer, chunk)

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        if self.link.fault == "busy":
            frame_type, content = FrameType.BUSY, b""
        if time.monotonic() < self.link.deadline:
            self.link.recorder.write_event("link_reply", type=frame_type.name, length=len(content))
        await super().send_reply(frame_type, request_id, content)


async def run_native_race(
    branches: dict[str, list[Header]],
    addresses: list[Address],
    bytes_per_second: int,
    max_outage: float,
    rng: random.Random,
    recorder: Recorder,
) -> None:
    """The last of `addresses` is honest. No other peer has an honest header above the fork."""
    honest, fork = branches["honest"], branches["fork"]
    fork_height = next(i for i, header in enumerate(fork) if header.hash != honest[i].hash)
    shortest_length = fork_height + CONFIRMATION_DEPTH + 10
    fork = fork[: rng.choice((len(fork), rng.randint(shortest_length, len(fork))))]
    header_count = len(honest) - fork_height // SKELETON_STRIDE * SKELETON_STRIDE
    link = SlowLink(header_count * HEADER_LENGTH, max_outage, random.Random(rng.random()), recorder)
    recorder.write_event("race", fork_tip_height=len(fork) - 1, proof_seconds=link.proof_seconds)

    async def run_session(
        session_class: type[Session],
        peer: PeerState,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        session = session_class(peer, reader, writer)
        if isinstance(session, SlowSession):
            session.link = link
        try:
            await session.run()
        except (ValueError, struct.error) as error:
            recorder.write_event("protocol_error", source="race", message=str(error))

    def create_handler(session_class: type[Session], chain: list[Header]) -> ConnectionHandler:
        peer = PeerState(chain, bytes_per_second, random.Random(rng.random()), Counter())
        return partial(run_session, session_class, peer)

    # In half of the runs, no other claim can hold commits in place of the honest peer's.
    liar_classes = rng.choice(((OtherBranch,), LIAR_SESSIONS))
    for index, address in enumerate(addresses[:-1]):
        session_class = rng.choice(liar_classes) if index else SigningLiar
        await asyncio.start_server(create_handler(session_class, fork), *address)
    faults = ["reset", "refuse", "pause", "busy"]
    await link.serve(create_handler(SlowSession, honest), addresses[-1], faults)


async def run_proxy(link: SlowLink, address: Address, upstream_address: Address) -> None:
    """Put `link` between the node and a peer of any protocol."""

    async def copy_stream(
        reader: asyncio.StreamReader, write_bytes: Callable[[bytes], Awaitable[None]]
    ) -> None:
        with suppress(OSError):
            while data := await reader.read(65_536):
                await write_bytes(data)

    async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection(*upstream_address)

        async def write_upstream(data: bytes) -> None:
            upstream_writer.write(data)
            await upstream_writer.drain()

        tasks = [
            asyncio.create_task(copy_stream(reader, write_upstream)),
            asyncio.create_task(copy_stream(upstream_reader, partial(link.write_bytes, writer))),
        ]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        upstream_writer.transport.abort()
        writer.transport.abort()

    await link.serve(forward, address, ["reset", "refuse", "pause"])
