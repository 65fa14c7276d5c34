"""Three test signers, whose signatures and heartbeats follow docs/reference/protocol.md."""

import json
import struct
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from nacl.signing import SigningKey

from native import Header
from wire import FrameType, encode_frame

HEARTBEAT_INTERVAL_SECONDS = 3
KEYS = [SigningKey(bytes([byte]) * 32) for byte in (11, 12, 13)]


def generate_key(node_binary: Path, key_path: Path) -> str:
    """Write a key for a real signer to `key_path`, and return its public key."""
    command = [str(node_binary), "anchor", "keygen", f"--output={key_path}"]
    return subprocess.check_output(command, text=True).strip()


def generate_fleet_key(node_binary: Path, key_path: Path | str) -> None:
    command = [str(node_binary), "fleet", "keygen", f"--output={key_path}"]
    subprocess.run(command, check=True, capture_output=True)


def format_signers() -> str:
    """Return the line of an anchor file that lists `KEYS`."""
    return f"signers = {json.dumps([bytes(key.verify_key).hex() for key in KEYS])}\n"


def encode_block(chain: list[Header], height: int) -> bytes:
    return struct.pack("<Q", height) + chain[height].hash


def encode_heartbeats(
    keys: Sequence[SigningKey], chain: list[Header], committed_height: int, is_synced: bool = True
) -> bytes:
    """Return a frame in which each of `keys` names the tip of `chain`, as of now."""
    unix_seconds, nanoseconds = divmod(time.time_ns(), 10**9)
    blocks = encode_block(chain, committed_height) + encode_block(chain, len(chain) - 1)
    state = struct.pack("<QI", unix_seconds, nanoseconds) + blocks + bytes([is_synced])
    statement = b"chainsync heartbeat 1\n" + chain[0].hash + state
    entries = (bytes(key.verify_key) + state + key.sign(statement).signature for key in keys)
    return encode_frame(FrameType.HEARTBEATS, struct.pack("<I", len(keys)) + b"".join(entries))


def encode_signatures(keys: Sequence[SigningKey], chain: list[Header], height: int) -> bytes:
    """Return a frame in which each of `keys` signs the block of `chain` at `height`."""
    block = encode_block(chain, height)
    statement = b"chainsync committed block 1\n" + chain[0].hash + block
    entries = (bytes(key.verify_key) + block + key.sign(statement).signature for key in keys)
    return encode_frame(FrameType.SIGNATURES, struct.pack("<I", len(keys)) + b"".join(entries))
