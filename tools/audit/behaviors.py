"""Peer behaviors. A behavior counts each frame or omission that an honest peer would not cause."""

import asyncio
import struct
from dataclasses import dataclass

from native import MAX_U64
from native_generator import FORGERIES
from session import Checksums, Session
from wire import (
    FRAME_PREFIX,
    MAX_CONTROL_LENGTH,
    Claim,
    FrameType,
    add_checksum,
    encode_checksum,
    encode_frame,
    encode_get_bodies,
    encode_get_headers,
    encode_hello,
    encode_with_id,
)


def encode_reply_prefix(frame_type: FrameType, request_id: int, content_length: int) -> bytes:
    return FRAME_PREFIX.pack(frame_type, 8 + content_length) + request_id.to_bytes(8, "little")


class FutureVersion(Session):
    """Honest. Uses both extension points: unknown frame types and bytes after the last field."""

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        if self.rng.random() < 0.05:
            await self.send_bytes(encode_frame(200, self.rng.randbytes(100)))
        if self.rng.random() < 0.05:
            frame_type, content = FrameType.BUSY, b""
        if frame_type not in (FrameType.HEADERS, FrameType.BODIES):
            content += b"extension"
        await super().send_reply(frame_type, request_id, content)


class Hostile(Session):
    def count_bad_input(self, count: int = 1) -> None:
        self.peer.counters["bad_inputs"] += count

    async def send_bad_input(self, data: bytes) -> None:
        self.count_bad_input()
        await self.send_bytes(data)

    async def send_altered_frame(self, original: bytes, altered: bytes) -> None:
        """Send `altered` in place of `original`. Neither includes a Checksum frame."""
        is_wrong = self.peer.checksums == Checksums.WRONG
        frames = encode_checksum(original) + altered if is_wrong else add_checksum(altered)
        await self.send_bytes(frames)


class OtherBranch(Hostile):
    """Serves its branch correctly. The branch is the bad input, once for each connection."""

    async def send_unrequested(self) -> None:
        self.count_bad_input()


class FakeTip(Hostile):
    """Makes a new unprovable claim twice a second, with an invented skeleton."""

    def build_claim(self) -> Claim:
        height = self.rng.choice((len(self.chain), 10**7, 2**63, MAX_U64 - 1))
        work = self.rng.choice((0, 33 * len(self.chain), 2**128, 2**256 - 1))
        return Claim(height, self.rng.randbytes(32), work, first_body_height=1)

    def build_skeleton(self, request: bytes) -> bytes:
        self.count_bad_input()
        base_height = self.find_match(request[4:]) or 0
        return struct.pack("<QI", base_height, 512) + self.rng.randbytes(32 * 512)

    async def send_unrequested(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            await self.send_bad_input(encode_frame(FrameType.CLAIM, self.build_claim().encode()))


class Silent(FakeTip):
    """Claims, and answers only pings."""

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        self.count_bad_input()


class HeaderDrip(Hostile):
    """Claims more work than it has, and sends one new header for each request, slowly."""

    def build_claim(self) -> Claim:
        return Claim(len(self.chain) + 1, self.rng.randbytes(32), 64 * len(self.chain), 1)

    def build_headers(self, request: bytes) -> bytes:
        self.count_bad_input()
        return super().build_headers(request)[:250]

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        await asyncio.sleep(0.5)
        await super().send_reply(frame_type, request_id, content)


class BodyAttack(Hostile):
    """Serves headers correctly, and attacks `probability` of the non-empty Bodies replies."""

    probability = 1.0

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        if frame_type == FrameType.BODIES and content and self.rng.random() < self.probability:
            self.count_bad_input()
            await self.attack_reply(request_id, content)
        else:
            await super().send_reply(frame_type, request_id, content)

    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        """Omit the reply."""


class Withhold(BodyAttack):
    probability = 0.1


class Decline(BodyAttack):
    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        frame_type = self.rng.choice((FrameType.NOT_FOUND, FrameType.BUSY))
        await self.send_bytes(encode_with_id(frame_type, request_id))


class Drip(BodyAttack):
    """Sends all but the last 100 bytes at full speed, then one byte a second."""

    probability = 0.2

    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        frame = encode_with_id(FrameType.BODIES, request_id, bodies)
        await self.send_bytes(frame[:-100])
        for value in frame[-100:]:
            await asyncio.sleep(1)
            await self.send_bytes(bytes([value]))


class Truncate(BodyAttack):
    probability = 0.3

    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        await self.send_bytes(encode_with_id(FrameType.BODIES, request_id, bodies)[:-1])
        raise ConnectionAbortedError


class CorruptBody(BodyAttack):
    """Flips one bit, in the first byte, the last byte or any byte."""

    probability = 0.5

    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        forged = bytearray(bodies)
        forged[self.rng.choice((0, -1, self.rng.randrange(len(forged))))] ^= 1
        prefix = encode_reply_prefix(FrameType.BODIES, request_id, len(bodies))
        await self.send_altered_frame(prefix + bodies, prefix + forged)


class WrongReply(BodyAttack):
    """Sends a reply with the wrong length, id or type, or sends it twice."""

    probability = 0.5

    async def attack_reply(self, request_id: int, bodies: bytes) -> None:
        variants = (
            encode_with_id(FrameType.BODIES, request_id, bodies[:-1]),
            encode_with_id(FrameType.BODIES, request_id, bodies + b"\0"),
            encode_with_id(FrameType.BODIES, request_id),
            encode_with_id(FrameType.BODIES, request_id + 1, bodies),
            encode_with_id(FrameType.BODIES, MAX_U64, bodies),
            encode_with_id(FrameType.HEADERS, request_id, self.chain[1].encoded),
            encode_with_id(FrameType.BODIES, request_id, bodies) * 2,
        )
        await self.send_bytes(self.rng.choice(variants))


class Mutate(Hostile):
    """Overwrites one of the first 40 bytes of every third reply."""

    async def send_reply(self, frame_type: FrameType, request_id: int, content: bytes) -> None:
        original = encode_reply_prefix(frame_type, request_id, len(content)) + content
        frame = bytearray(original)
        if self.rng.random() < 1 / 3:
            self.count_bad_input()
            frame[self.rng.randrange(min(len(frame), 40))] ^= self.rng.randint(1, 255)
        await self.send_altered_frame(original, bytes(frame))


class Malformed(Hostile):
    """Sends frames with boundary values, short content, excessive lengths or random content."""

    def draw_frame(self) -> bytes:
        rng = self.rng
        frame_type = rng.randrange(15)
        boundaries = (0, 1, 2, len(self.chain), 2**31, 2**32 - 1, 2**63, MAX_U64 - 1, MAX_U64)
        first, second = rng.choice(boundaries), rng.choice(boundaries)
        count = rng.choice((0, 1, 2, 1024, 1025, 2000, 2001, 2**32 - 1))
        excessive_length = rng.choice((MAX_CONTROL_LENGTH + 1, 2**31, 2**32 - 1))
        header = rng.choice(self.chain)
        locator = [(first, header.hash), (0, self.chain[0].hash)]
        skeleton_request = struct.pack("<IIQ32s", count, 1, 0, self.chain[0].hash)
        variants = (
            encode_frame(frame_type, rng.randbytes(rng.randrange(200))),
            add_checksum(FRAME_PREFIX.pack(frame_type, excessive_length) + bytes(8)),
            encode_hello(self.chain[0].hash, 0, Claim()),
            encode_frame(FrameType.HAVE, struct.pack("<IQQ", 1, first, second)),
            encode_frame(FrameType.CLAIM, Claim(first, header.hash, 1, second, first).encode()),
            encode_get_headers(second, count, locator),
            encode_get_bodies(second, count, first, header.hash),
            encode_with_id(FrameType.GET_SKELETON, second, skeleton_request),
            encode_with_id(FrameType.SKELETON, rng.randrange(4), struct.pack("<QI", first, count)),
            encode_with_id(FrameType.CANCEL, first),
        )
        return rng.choice(variants)

    async def send_unrequested(self) -> None:
        while True:
            await self.send_bad_input(self.draw_frame())
            await asyncio.sleep(0.02)


class ControlFlood(Hostile):
    """Sends well-formed pings, announcements and unknown frames with no rate limit."""

    async def send_unrequested(self) -> None:
        while True:
            base = self.rng.randrange(2**40)
            ranges = (struct.pack("<QQ", base + 2 * i, base + 2 * i) for i in range(1024))
            frames = (
                encode_with_id(FrameType.PING, base),
                encode_frame(FrameType.HAVE, struct.pack("<I", 1024) + b"".join(ranges)),
                encode_frame(FrameType.CLAIM, Claim(base, bytes(32), base, 1).encode()),
                encode_frame(99, bytes(MAX_CONTROL_LENGTH)),
            )
            async with self.write_lock:
                await self.write_chunk(self.rng.choice(frames) * 200)
            self.count_bad_input(200)
            await asyncio.sleep(0.01)


class RequestFlood(Hostile):
    """Requests the 256 largest replies that it may, and never reads one."""

    async def read_frames(self) -> None:
        """Leave the input unread."""

    async def send_unrequested(self) -> None:
        by_length = sorted(enumerate(self.chain), key=lambda entry: -entry[1].body_length)
        for request_id, (height, header) in enumerate(by_length[:256]):
            if request_id % 2:
                frame = encode_get_headers(request_id, 2000, [(0, self.chain[0].hash)])
            else:
                frame = encode_get_bodies(request_id, 1, height, header.hash)
            await self.send_bad_input(frame)
        while True:
            await asyncio.sleep(1)
            await self.send_bytes(encode_with_id(FrameType.PING, 0))


@dataclass(frozen=True)
class Behavior:
    session_class: type[Session]
    branch: str = "honest"
    # False if the peer alone can never bring a node to the commit limit.
    can_supply_chain: bool = True

    @property
    def is_honest(self) -> bool:
        return not issubclass(self.session_class, Hostile)


BEHAVIORS = {
    **{
        name: Behavior(OtherBranch, name, can_supply_chain=name == "future_timestamp")
        for name in ("fork", "low_work", "invalid_block", *FORGERIES)
    },
    "header_drip": Behavior(HeaderDrip, "fork", can_supply_chain=False),
    "silent": Behavior(Silent, can_supply_chain=False),
    "stall": Behavior(BodyAttack, can_supply_chain=False),
    "decline": Behavior(Decline, can_supply_chain=False),
    "request_flood": Behavior(RequestFlood, can_supply_chain=False),
    "fake_tip": Behavior(FakeTip),
    "withhold": Behavior(Withhold),
    "drip": Behavior(Drip),
    "truncate": Behavior(Truncate),
    "corrupt_body": Behavior(CorruptBody),
    "wrong_reply": Behavior(WrongReply),
    "mutate": Behavior(Mutate),
    "malformed": Behavior(Malformed),
    "control_flood": Behavior(ControlFlood),
    "future_version": Behavior(FutureVersion),
    "honest": Behavior(Session),
}
INBOUND_BEHAVIORS = ("malformed", "control_flood", "request_flood", "fake_tip", "bad_pow")
