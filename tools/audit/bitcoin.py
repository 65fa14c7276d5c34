"""A Bitcoin regtest client, and a reference built from what the testbed's peers serve."""

import hashlib
import struct
import subprocess
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from native import MAX_U64, ZERO_HASH, hash_bytes
from reference import Reference, compute_state_digests
from transport import Address, Connection, parse_address

REGTEST_MAGIC = bytes.fromhex("fabfb5da")
GENESIS_HASHES = {
    "bitcoin": "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206",
    "litecoin": "530827f38f93b43ed12af0b3ad25a288dc02ed74d6d7857862df51fc56c416f9",
}
PROTOCOL_VERSION = 70016
WITNESS_BLOCK = 0x40000002
# A header and its transaction count, in a `headers` message.
HEADER_ENTRY_LENGTH = 81
MESSAGE_PREFIX = struct.Struct("<4s12sI4s")


def hash_twice(data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def to_wire_order(block_hash: str) -> bytes:
    return bytes.fromhex(block_hash)[::-1]


class BitcoinClient:
    def __init__(self, address: Address, timeout: float) -> None:
        self.connection = Connection(address, timeout)
        version = struct.pack("<iQq52xQBi?", PROTOCOL_VERSION, 8, int(time.time()), 1, 0, 0, False)
        self.send_message("version", version)
        self.receive_message("version")
        self.send_message("verack", b"")
        self.receive_message("verack")

    def close(self) -> None:
        self.connection.close()

    def send_message(self, command: str, payload: bytes) -> None:
        checksum = hash_twice(payload)[:4]
        prefix = MESSAGE_PREFIX.pack(REGTEST_MAGIC, command.encode(), len(payload), checksum)
        self.connection.send_bytes(prefix + payload)

    def receive_message(self, *expected_commands: str) -> tuple[str, bytes]:
        while True:
            prefix = self.connection.receive_bytes(MESSAGE_PREFIX.size)
            magic, name, length, checksum = MESSAGE_PREFIX.unpack(prefix)
            command = name.rstrip(b"\0").decode()
            payload = self.connection.receive_bytes(length)
            if magic != REGTEST_MAGIC or checksum != hash_twice(payload)[:4]:
                raise ValueError(f"message {command!r} has a wrong magic or checksum")
            if command in expected_commands:
                return command, payload
            if command == "ping":
                self.send_message("pong", payload)
            elif command == "getheaders":
                self.send_message("headers", b"\0")

    def fetch_hashes(self, base_height: int, base_hash: str) -> list[str]:
        """Return the hashes of the headers that the server has after `base_hash`."""
        request = struct.pack("<IB32s32s", PROTOCOL_VERSION, 1, to_wire_order(base_hash), ZERO_HASH)
        self.send_message("getheaders", request)
        _, payload = self.receive_message("headers")
        start = 3 if payload[0] == 0xFD else 1
        headers = [payload[offset : offset + 80] for offset in range(start, len(payload), 81)]
        # A Bitcoin server that lacks the locator starts at genesis instead.
        if headers and headers[0][4:36] != to_wire_order(base_hash):
            return []
        return [hash_twice(header)[::-1].hex() for header in headers]

    def fetch_body(self, height: int, block_hash: str) -> bytes | None:
        request = struct.pack("<BI32s", 1, WITNESS_BLOCK, to_wire_order(block_hash))
        self.send_message("getdata", request)
        command, payload = self.receive_message("block", "notfound")
        return payload if command == "block" else None


def locate_fork(block_count: int) -> tuple[int, int]:
    """Return the `fork_height` and `fork_blocks` of a fork with a quarter of the work rate."""
    fork_height = block_count * 6 // 10
    return fork_height, (block_count - fork_height) // 4


def list_peer_scripts(block_count: int) -> dict[str, str]:
    """Return the `--script` of each testbed peer, by name."""
    fork_height, fork_blocks = locate_fork(block_count)
    names = "fake-tip silent stall drip withhold hold-head not-found corrupt-body truncate flood"
    return {
        "fork": f'behavior = "fork", fork_height = {fork_height}, fork_blocks = {fork_blocks}',
        **{
            f"bad-{fault}": f'behavior = "bad-header", height = {fork_height}, fault = "{fault}"'
            for fault in ("pow", "link", "difficulty", "timestamp")
        },
        **{name: f'behavior = "{name}"' for name in names.split()},
        "honest": 'behavior = "honest"',
    }


@contextmanager
def run_testbed_peer(
    testbed_binary: Path, chain_directory: Path, address: Address, script: str, *options: str
) -> Iterator[Address]:
    command = [str(testbed_binary), "peer", "--plan", str(chain_directory / "plan.toml")]
    command += ["--listen", f"{address[0]}:{address[1]}", "--script", script, *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            line = process.stdout.readline().decode()
            if not line.startswith("listening on "):
                raise RuntimeError(f"{command} printed {line!r}, expected its listen address")
            yield parse_address(line.split()[-1])
        finally:
            process.kill()


def compute_execution_digest(block: bytes) -> int:
    if block[80] != 1:
        raise ValueError(f"a generated block has {block[80]} transactions, expected 1")
    return ((len(block) ^ zlib.crc32(block[81:])) * 0x100000001B3) & MAX_U64


def download_branch(
    address: Address, genesis_hash: str, body_hashes: dict[str, str]
) -> tuple[list[str], list[int], list[int]]:
    """Add a peer's new blocks to `body_hashes`. Return hashes, execution digests and lengths."""
    client = BitcoinClient(address, timeout=60)
    hashes, digests, lengths = [genesis_hash], [], [0]
    while batch := client.fetch_hashes(len(hashes) - 1, hashes[-1]):
        hashes += batch
    for height, block_hash in enumerate(hashes):
        if height and block_hash not in body_hashes:
            block = client.fetch_body(height, block_hash)
            if block is None:
                raise ValueError(f"peer {address} does not serve height {height}")
            body_hashes[block_hash] = hash_bytes(block).hex()
            digests.append(compute_execution_digest(block))
            lengths.append(len(block))
    client.close()
    return hashes, digests, lengths


def generate_chain(
    chain_directory: Path,
    block_count: int,
    mean_length: int,
    seed: int,
    testbed_binary: Path,
    protocol: str,
) -> None:
    options = f"--protocol {protocol} --tip-time now --max 1MB --mean {mean_length}B --seed {seed}"
    options += f" --blocks {block_count} --anchor-height {block_count // 2}"
    command = [str(testbed_binary), "generate", "--output", str(chain_directory), *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{command} failed: {result.stderr}")
    body_hashes: dict[str, str] = {}
    branches = {}
    for name in ("honest", "fork"):
        script = list_peer_scripts(block_count)[name]
        with run_testbed_peer(testbed_binary, chain_directory, ("127.0.0.1", 0), script) as address:
            branches[name] = download_branch(address, GENESIS_HASHES[protocol], body_hashes)
    hashes, digests, lengths = branches["honest"]
    states = compute_state_digests([to_wire_order(value) for value in hashes[1:]], digests)
    Reference(protocol, hashes, states, lengths, body_hashes, []).write_file(chain_directory)
