"""The native chain's rules, as docs/reference/protocol.md specifies them."""

import struct
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from functools import cached_property
from operator import mul

from blake3 import blake3

HEADER_LENGTH = 250
TRANSACTION_LENGTH = 256
AMOUNT_SIGN_OFFSET = 43
ZERO_HASH = bytes(32)
MAX_U64 = 2**64 - 1

HEADER_LAYOUT = struct.Struct("<32s32sQQI158sQ")
WORD_WEIGHTS = [63 - 2 * index for index in range(32)]
CLEAR_SIGN_TABLE = bytes(value & 0x7F for value in range(256))


def hash_bytes(data: bytes | memoryview) -> bytes:
    return blake3(data).digest()


@dataclass(frozen=True)
class Header:
    parent: bytes
    body_root: bytes
    timestamp: int
    difficulty: int
    body_length: int
    extra_data: bytes = bytes(158)
    nonce: int = 0

    @classmethod
    def decode(cls, data: bytes) -> "Header":
        return cls(*HEADER_LAYOUT.unpack(data))

    @cached_property
    def encoded(self) -> bytes:
        return HEADER_LAYOUT.pack(
            self.parent,
            self.body_root,
            self.timestamp,
            self.difficulty,
            self.body_length,
            self.extra_data,
            self.nonce,
        )

    @cached_property
    def hash(self) -> bytes:
        return hash_bytes(hash_bytes(self.encoded[:242]) + self.encoded[242:])

    def mine(self, meets_target: bool = True) -> "Header":
        """Return this header with the lowest nonce whose proof of work equals `meets_target`."""
        prefix = hash_bytes(self.encoded[:242])
        nonce = 0
        while True:
            digest = hash_bytes(prefix + nonce.to_bytes(8, "little"))
            if (int.from_bytes(digest[:8], "little") * self.difficulty <= MAX_U64) == meets_target:
                return replace(self, nonce=nonce)
            nonce += 1


@dataclass(frozen=True)
class ChainSpec:
    name: str = "synthetic"
    genesis_timestamp: int = 1_500_000_000
    block_interval_ms: int = 1000
    retarget_interval: int = 16
    initial_difficulty: int = 32
    max_difficulty: int = 1024
    max_body_length: int = 8_000_000

    def build_genesis(self) -> Header:
        name, *numbers = asdict(self).values()
        spec_hash = hash_bytes(struct.pack("<6Q", *numbers) + name.encode())
        return Header(
            ZERO_HASH, hash_bytes(b""), self.genesis_timestamp, 1, 0, spec_hash + bytes(126)
        )

    def compute_next_difficulty(self, ancestors: Sequence[Header]) -> int:
        """Return the difficulty of the block after `ancestors`, which start with genesis."""
        height, interval = len(ancestors), self.retarget_interval
        if height == 1:
            return self.initial_difficulty
        parent = ancestors[-1]
        if height <= interval or height % interval:
            return parent.difficulty
        expected = interval * self.block_interval_ms
        actual = max(parent.timestamp - ancestors[-1 - interval].timestamp, 0) * 1000
        actual = min(max(actual, (expected + 3) // 4), expected * 4)
        result = (parent.difficulty * expected + actual // 2) // actual
        return min(max(result, 1), self.max_difficulty)


def compute_median_time(ancestors: Sequence[Header]) -> int:
    timestamps = sorted(header.timestamp for header in ancestors[-11:])
    return timestamps[len(timestamps) // 2]


def derive_body(extra_data: bytes, body_length: int) -> bytes:
    """Expand a header's `extra_data` to its body. A first byte of 1 makes execution fail."""
    body = bytearray(blake3(extra_data).digest(body_length))
    signs = slice(AMOUNT_SIGN_OFFSET, None, TRANSACTION_LENGTH)
    body[signs] = body[signs].translate(CLEAR_SIGN_TABLE)
    if extra_data[0] == 1:
        body[AMOUNT_SIGN_OFFSET] |= 0x80
    return bytes(body)


def has_negative_amount(body: bytes) -> bool:
    end = len(body) - len(body) % TRANSACTION_LENGTH
    return not body[AMOUNT_SIGN_OFFSET:end:TRANSACTION_LENGTH].isascii()


def compute_execution_digest(body: bytes) -> int:
    digest = len(body)
    records = body + bytes(TRANSACTION_LENGTH - len(body) % TRANSACTION_LENGTH)
    for words in struct.iter_unpack("<32Q", records):
        value = sum(map(mul, words, WORD_WEIGHTS))
        digest = (((digest << 23 | digest >> 41) ^ value) * 0x9E3779B97F4A7C15) & MAX_U64
    return digest


def compute_next_state(state: bytes, block_hash: bytes, execution_digest: int) -> bytes:
    return hash_bytes(state + block_hash + execution_digest.to_bytes(8, "little"))
