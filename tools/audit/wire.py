"""Frames of the native wire protocol, as docs/reference/protocol.md specifies them."""

import struct
import zlib
from collections.abc import Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from enum import IntEnum

from native import MAX_U64, ZERO_HASH

MAGIC = b"CSYN"
FRAME_PREFIX = struct.Struct("<BI")
MAX_CONTROL_LENGTH = 20_471
MAX_RUN_LENGTH = 262_144
LEASES_FEATURE = 512
CHECKSUMS_FEATURE = 1024
CHECKSUM_FRAME_LENGTH = 13

# Whether the connection of the current task lists the feature, and so sends Checksum frames.
HAS_CHECKSUMS = ContextVar("has_checksums", default=True)

Locator = Sequence[tuple[int, bytes]]


class FrameType(IntEnum):
    HELLO = 0
    PING = 1
    PONG = 2
    CLAIM = 3
    HAVE = 4
    GET_HEADERS = 5
    HEADERS = 6
    GET_SKELETON = 7
    SKELETON = 8
    GET_BODIES = 9
    BODIES = 10
    CANCEL = 11
    NOT_FOUND = 12
    BUSY = 13
    SIGNATURES = 14
    HEARTBEATS = 17
    LEASE_REQUEST = 28
    LEASE_ANSWER = 29
    CHECKSUM = 42


REQUEST_TYPES = (FrameType.GET_HEADERS, FrameType.GET_SKELETON, FrameType.GET_BODIES)


@dataclass(frozen=True)
class Claim:
    height: int = 0
    hash: bytes = ZERO_HASH
    work: int = 0
    first_body_height: int = MAX_U64
    last_body_height: int = MAX_U64

    def encode(self) -> bytes:
        return struct.pack(
            "<Q32s32sQQ",
            self.height,
            self.hash,
            self.work.to_bytes(32, "little"),
            self.first_body_height,
            self.last_body_height,
        )


def encode_checksum(frame: bytes) -> bytes:
    """Return the Checksum frame that precedes `frame`."""
    prefix_length = FRAME_PREFIX.size + 8 * (frame[0] in (FrameType.HEADERS, FrameType.BODIES))
    checksums = zlib.crc32(frame[:prefix_length]), zlib.crc32(frame[prefix_length:])
    return struct.pack("<BIII", FrameType.CHECKSUM, 8, *checksums)


def add_checksum(frame: bytes) -> bytes:
    return encode_checksum(frame) + frame if HAS_CHECKSUMS.get() else frame


def encode_frame(frame_type: int, content: bytes) -> bytes:
    return add_checksum(FRAME_PREFIX.pack(frame_type, len(content)) + content)


def encode_with_id(frame_type: int, request_id: int, content: bytes = b"") -> bytes:
    return encode_frame(frame_type, request_id.to_bytes(8, "little") + content)


def encode_hello(
    genesis_hash: bytes, nonce: int, claim: Claim, features: int = 0, network_name: bytes = b""
) -> bytes:
    content = struct.pack("<HH32sQ", 1, 1, genesis_hash, nonce) + claim.encode()
    features |= CHECKSUMS_FEATURE * HAS_CHECKSUMS.get()
    content += struct.pack("<QI", features, len(network_name)) + network_name
    if HAS_CHECKSUMS.get():
        content += struct.pack("<I", zlib.crc32(content))
    return FRAME_PREFIX.pack(FrameType.HELLO, len(content)) + content


def encode_locator(locator: Locator) -> bytes:
    entries = (struct.pack("<Q32s", *entry) for entry in locator)
    return struct.pack("<I", len(locator)) + b"".join(entries)


def decode_locator(data: bytes) -> Locator:
    (entry_count,) = struct.unpack_from("<I", data)
    if not 1 <= entry_count <= 101:
        raise ValueError(f"locator count is {entry_count}, expected 1 to 101")
    return [struct.unpack_from("<Q32s", data, 4 + 40 * index) for index in range(entry_count)]


def encode_get_headers(request_id: int, max_count: int, locator: Locator) -> bytes:
    content = struct.pack("<I32s", max_count, ZERO_HASH) + encode_locator(locator)
    return encode_with_id(FrameType.GET_HEADERS, request_id, content)


def encode_get_bodies(request_id: int, count: int, last_height: int, last_hash: bytes) -> bytes:
    content = struct.pack("<IQ32s", count, last_height, last_hash)
    return encode_with_id(FrameType.GET_BODIES, request_id, content)
