"""Three test signers, whose signatures and heartbeats follow docs/reference/protocol.md."""

import json
import struct
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from nacl.signing import SigningKey

from native import Header
from wire import FRAME_PREFIX, FrameType, encode_frame

HEARTBEAT_INTERVAL_SECONDS = 3
HEARTBEAT_LAYOUT = struct.Struct("<32sQ85s64s")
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


class LeaseResponder:
    """Answers the nonces of one connection, for each key whose heartbeats its peer sends."""

    def __init__(self) -> None:
        self.heartbeats: dict[bytes, tuple[bytes, int, bytes, bytes]] = {}
        self.nonces: dict[bytes, bytes] = {}

    def record_request(self, content: bytes) -> None:
        self.nonces |= {key: content[:32] for (key,) in struct.iter_unpack("32s", content[36:])}

    def record_heartbeats(self, frames: bytes) -> None:
        offset = 0
        while offset < len(frames):
            frame_type, length = FRAME_PREFIX.unpack_from(frames, offset)
            offset += FRAME_PREFIX.size + length
            if frame_type == FrameType.HEARTBEATS:
                entries = HEARTBEAT_LAYOUT.iter_unpack(frames[offset - length + 4 : offset])
                self.heartbeats |= {entry[0]: entry for entry in entries}

    def take_answers(self) -> bytes:
        """Return the answers that are due. A key with only an old heartbeat is a recording."""
        frames = b""
        for key in KEYS:
            if not (heartbeat := self.heartbeats.get(bytes(key.verify_key))):
                continue
            public_key, unix_seconds, _, signature = heartbeat
            is_live = time.time() - unix_seconds < 2 * HEARTBEAT_INTERVAL_SECONDS
            if is_live and (nonce := self.nonces.pop(public_key, None)):
                answer = key.sign(b"chainsync lease 1\n" + signature + nonce).signature
                content = HEARTBEAT_LAYOUT.pack(*heartbeat) + answer + nonce + struct.pack("<I", 0)
                frames += encode_frame(FrameType.LEASE_ANSWER, content)
        return frames
