"""Mines chains of either protocol while a case runs."""

import hashlib
import random
import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property

from bitcoin import GENESIS_HASHES, hash_twice, to_wire_order
from native import ChainSpec, Header, derive_body, hash_bytes

REGTEST_BITS = 0x207FFFFF
REGTEST_TARGET = 0x7FFFFF << 232
REGTEST_GENESIS_TIMESTAMP = 1_296_688_602
REGTEST_INTERVAL_SECONDS = {"bitcoin": 600, "litecoin": 150}


@dataclass(frozen=True)
class RegtestHeader(Header):
    """A regtest header. Its block has the coinbase `extra_data`, and then `transactions`."""

    transactions: tuple[bytes, ...] = ()

    @cached_property
    def encoded(self) -> bytes:
        fields = (self.parent, self.body_root, self.timestamp, REGTEST_BITS, self.nonce)
        return struct.pack("<I32s32sIII", 0x20000000, *fields)

    @cached_property
    def hash(self) -> bytes:
        # Genesis is never sent, so it holds only its hash.
        return self.extra_data if self.parent == bytes(32) else hash_twice(self.encoded)


Chain = list[Header]


def encode_count(count: int) -> bytes:
    return bytes([count]) if count < 0xFD else b"\xfd" + struct.pack("<H", count)


def compute_merkle_root(transactions: Sequence[bytes]) -> bytes:
    hashes = [hash_twice(transaction) for transaction in transactions]
    while len(hashes) > 1:
        pairs = zip(hashes[::2], [*hashes[1::2], hashes[-1]], strict=False)
        hashes = [hash_twice(left + right) for left, right in pairs]
    return hashes[0]


def build_coinbase(height: int, padding: bytes, extra_outputs: Sequence[bytes] = ()) -> bytes:
    number = height.to_bytes(height.bit_length() // 8 + 1, "little")
    script = (bytes([0x50 + height]) if height <= 16 else bytes([len(number)]) + number) + b"\0"
    inputs = b"\1" + bytes(32) + b"\xff" * 4 + bytes([len(script)]) + script + b"\xff" * 4
    outputs = encode_count(len(extra_outputs) + 1) + b"".join(extra_outputs)
    outputs += bytes(8) + encode_count(len(padding) + 1) + b"\x6a" + padding
    return struct.pack("<I", 1) + inputs + outputs + bytes(4)


def get_body(header: Header) -> bytes:
    if isinstance(header, RegtestHeader):
        transactions = (header.extra_data, *header.transactions)
        return header.encoded + encode_count(len(transactions)) + b"".join(transactions)
    return derive_body(header.extra_data, header.body_length)


def format_hash(header: Header) -> str:
    return (header.hash[::-1] if isinstance(header, RegtestHeader) else header.hash).hex()


@dataclass
class Miner:
    """Mines on the native chain of `spec`, or on the regtest of `protocol` if that is None."""

    spec: ChainSpec | None
    protocol: str = "native"
    body_length: int = 600
    rng: random.Random = field(default_factory=random.Random)

    @property
    def interval(self) -> float:
        if self.spec:
            return self.spec.block_interval_ms / 1000
        return REGTEST_INTERVAL_SECONDS[self.protocol]

    def build_genesis(self) -> Header:
        if self.spec:
            return self.spec.build_genesis()
        genesis_hash = to_wire_order(GENESIS_HASHES[self.protocol])
        return RegtestHeader(bytes(32), bytes(32), REGTEST_GENESIS_TIMESTAMP, 2, 0, genesis_hash)

    def compute_proof_hash(self, header: Header) -> bytes:
        if self.protocol == "bitcoin":
            return header.hash
        return hashlib.scrypt(header.encoded, salt=header.encoded, n=1024, r=1, p=1, dklen=32)

    def append_block(
        self,
        chain: Chain,
        timestamp: float,
        fails_execution: bool = False,
        transactions: tuple[bytes, ...] = (),
        coinbase_outputs: Sequence[bytes] = (),
    ) -> None:
        """Only a native block can fail execution. Only a regtest block uses the later arguments."""
        parent = chain[-1].hash
        if self.spec:
            extra_data = bytes([fails_execution]) + self.rng.randbytes(157)
            root = hash_bytes(derive_body(extra_data, self.body_length))
            difficulty = self.spec.compute_next_difficulty(chain)
            header = Header(parent, root, int(timestamp), difficulty, self.body_length, extra_data)
            chain.append(header.mine())
            return
        seconds = max(int(timestamp), chain[-1].timestamp + 1)
        while True:
            coinbase = build_coinbase(
                len(chain), self.rng.randbytes(self.body_length), coinbase_outputs
            )
            root = compute_merkle_root((coinbase, *transactions))
            header = RegtestHeader(parent, root, seconds, 2, 0, coinbase, 0, transactions)
            if int.from_bytes(self.compute_proof_hash(header), "little") <= REGTEST_TARGET:
                chain.append(header)
                return

    def mine_chain(self, block_count: int) -> Chain:
        """Return a chain at a constant rate that ends in the present."""
        chain, now = [self.build_genesis()], time.time()
        for index in reversed(range(block_count)):
            self.append_block(chain, now - index * self.interval)
        return chain

    def mine_fork(
        self,
        chain: Chain,
        fork_height: int,
        block_count: int,
        fails_execution: bool = False,
        end_time: float | None = None,
    ) -> Chain:
        """Return a fork at a constant rate, with no timestamp after `end_time` or the present."""
        fork, end_time = chain[: fork_height + 1], end_time or time.time()
        for index in range(block_count):
            timestamp = chain[fork_height].timestamp + (index + 1) * self.interval
            self.append_block(fork, min(timestamp, end_time), fails_execution and index == 0)
        return fork
