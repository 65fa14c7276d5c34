"""An execution engine for the node's Unix socket, as docs/reference/executor-protocol.md specifies it."""

import json
import os
import select
import socket
import struct
import time
from dataclasses import astuple, dataclass
from pathlib import Path

from blake3 import blake3

from bitcoin import hash_twice
from native import ZERO_HASH, Header, has_negative_amount, hash_bytes
from record import Recorder

HELLO, BLOCKS, RESUME, READY, ACK, INVALID = 0x01, 0x02, 0x03, 0x81, 0x82, 0x83
CHECKPOINTED_BLOCKS, UNCONFIRMED_BLOCKS, REVERT, FINALIZE, REVERTED = 0x04, 0x05, 0x06, 0x07, 0x84
EXPORT, IMPORT, IMPORT_CHUNK, EXPORT_CHUNK, IMPORTED = 0x08, 0x09, 0x0A, 0x85, 0x86
SNAPSHOT_FORMAT = b"audit-1"
SNAPSHOT_LENGTH, SNAPSHOT_CHUNK_LENGTH = 2_000_000, 300_000
BITCOIN_HEADER_LENGTH = 80
CREDIT_BYTES = 4 << 20
# The durable height lags by this much, so that each crash of the engine forces a replay.
PERSIST_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class Position:
    height: int = 0
    wire_hash: str = ZERO_HASH.hex()


@dataclass(frozen=True)
class EngineOptions:
    max_unconfirmed_count: int
    has_snapshots: bool


def derive_state(block_hash: str) -> bytes:
    """Return the content of the snapshot after the block with `block_hash`."""
    return blake3(block_hash.encode()).digest(SNAPSHOT_LENGTH)


def read_position(path: Path) -> Position:
    return Position(*json.loads(path.read_text())) if path.exists() else Position()


def write_position(path: Path, position: Position) -> None:
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("w") as file:
        json.dump(astuple(position), file)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


class EngineConnection:
    """Starts at the durable position: the work of an earlier connection above it is discarded."""

    def __init__(
        self,
        stream: socket.socket,
        position_path: Path,
        recorder: Recorder,
        options: EngineOptions,
    ) -> None:
        self.stream = stream
        self.position_path = position_path
        self.recorder = recorder
        self.options = options
        self.durable = self.final = self.executed = read_position(position_path)
        self.header_length = 0
        self.is_discarding = False
        self.import_position: Position | None = None
        self.import_hasher = blake3()

    def receive_bytes(self, length: int) -> bytes:
        data = self.stream.recv(length, socket.MSG_WAITALL) if length else b""
        if len(data) < length:
            raise ConnectionResetError(f"the stream ended after {len(data)} of {length} bytes")
        return data

    def send_frame(self, frame_type: int, payload: bytes) -> None:
        self.stream.sendall(struct.pack("<IB", len(payload), frame_type) + payload)

    def send_acknowledgement(self) -> None:
        self.send_frame(ACK, struct.pack("<QQ", self.executed.height, self.durable.height))

    def run(self) -> None:
        persist_time = time.monotonic() + PERSIST_INTERVAL_SECONDS
        while True:
            if select.select([self.stream], [], [], 0.1)[0]:
                length, frame_type = struct.unpack("<IB", self.receive_bytes(5))
                self.handle_frame(frame_type, self.receive_bytes(length))
            if time.monotonic() > persist_time and self.durable != self.final:
                write_position(self.position_path, self.final)
                self.durable = self.final
                self.send_acknowledgement()
                persist_time = time.monotonic() + PERSIST_INTERVAL_SECONDS

    def format_hash(self, wire_hash: bytes) -> str:
        return (wire_hash[::-1] if self.header_length == BITCOIN_HEADER_LENGTH else wire_hash).hex()

    def handle_frame(self, frame_type: int, payload: bytes) -> None:
        is_revertible = self.options.max_unconfirmed_count > 0
        has_count = is_revertible or self.options.has_snapshots
        block_types = (
            [BLOCKS] + [CHECKPOINTED_BLOCKS] * has_count + [UNCONFIRMED_BLOCKS] * is_revertible
        )
        if frame_type == HELLO:
            _, _, self.header_length, _ = struct.unpack("<I32sII", payload)
            height, wire_hash = self.durable.height, bytes.fromhex(self.durable.wire_hash)
            self.recorder.write_event(
                "engine_ready", height=height, hash=self.format_hash(wire_hash)
            )
            suffix = struct.pack("<I", self.options.max_unconfirmed_count) if has_count else b""
            suffix += SNAPSHOT_FORMAT if self.options.has_snapshots else b""
            self.send_frame(READY, struct.pack("<Q32sQ", height, wire_hash, CREDIT_BYTES) + suffix)
        elif frame_type == RESUME and self.is_discarding:
            self.is_discarding = False
        elif frame_type in (REVERT, FINALIZE) and is_revertible:
            height, wire_hash = struct.unpack("<Q32s", payload)
            kind = "engine_revert" if frame_type == REVERT else "engine_finalize"
            self.recorder.write_event(kind, height=height, hash=self.format_hash(wire_hash))
            if frame_type == REVERT:
                self.executed = Position(height, wire_hash.hex())
                self.send_frame(REVERTED, b"")
            else:
                self.final = Position(height, wire_hash.hex())
        elif frame_type in (EXPORT, IMPORT, IMPORT_CHUNK) and self.options.has_snapshots:
            self.handle_snapshot_frame(frame_type, payload)
        elif frame_type not in block_types:
            raise ValueError(f"unexpected frame type {frame_type:#x}")
        elif not self.is_discarding:
            self.execute_blocks(payload, is_final=frame_type != UNCONFIRMED_BLOCKS)

    def handle_snapshot_frame(self, frame_type: int, payload: bytes) -> None:
        if frame_type == IMPORT_CHUNK:
            self.import_chunk(payload)
            return
        height, wire_hash = struct.unpack("<Q32s", payload)
        position = Position(height, wire_hash.hex())
        if frame_type == IMPORT:
            if self.executed.height or self.import_position:
                raise ValueError(f"IMPORT of {position} to an engine that is not empty")
            self.import_position = position
            return
        if position != self.final:
            raise ValueError(f"EXPORT names {position}, but the last final block is {self.final}")
        state = derive_state(self.format_hash(wire_hash))
        for offset in range(0, len(state), SNAPSHOT_CHUNK_LENGTH):
            self.send_frame(EXPORT_CHUNK, state[offset : offset + SNAPSHOT_CHUNK_LENGTH])
        self.send_frame(EXPORT_CHUNK, b"")

    def import_chunk(self, chunk: bytes) -> None:
        if not (position := self.import_position):
            raise ValueError("IMPORT_CHUNK without IMPORT")
        self.import_hasher.update(chunk)
        if not chunk:
            self.recorder.write_event(
                "engine_import",
                height=position.height,
                hash=self.format_hash(bytes.fromhex(position.wire_hash)),
                state_hash=self.import_hasher.hexdigest(),
            )
            write_position(self.position_path, position)
            self.send_frame(IMPORTED, b"")

    def execute_blocks(self, payload: bytes, is_final: bool) -> None:
        first_height, count = struct.unpack_from("<QI", payload)
        if not 1 <= count <= 1000 or (count > 1 and len(payload) > (4 << 20) + 12):
            raise ValueError(f"BLOCKS has {count} blocks in {len(payload)} bytes")
        entry = struct.Struct(f"<32sI{self.header_length}s")
        is_bitcoin = self.header_length == BITCOIN_HEADER_LENGTH
        offset = 12 + count * entry.size
        blocks: list[tuple[str, str]] = []
        rejected_hash = None
        for wire_hash, body_length, header in entry.iter_unpack(payload[12:offset]):
            body = payload[offset : offset + body_length]
            offset += body_length
            height = first_height + len(blocks)
            if wire_hash != (hash_twice(header) if is_bitcoin else Header.decode(header).hash):
                raise ValueError(f"the header at height {height} does not match its hash")
            if not is_bitcoin and has_negative_amount(body):
                rejected_hash = wire_hash
                break
            blocks.append((self.format_hash(wire_hash), hash_bytes(body).hex()))
            self.executed = Position(height, wire_hash.hex())
            if is_final:
                self.final = self.executed
        self.recorder.write_event(
            "engine_blocks",
            first_height=first_height,
            blocks=blocks,
            is_final=is_final,
            rejected_hash=rejected_hash and rejected_hash.hex(),
        )
        if rejected_hash:
            self.is_discarding = True
            verdict = struct.pack("<Q32s", first_height + len(blocks), rejected_hash)
            self.send_frame(INVALID, verdict + b"negative amount")
        else:
            self.send_acknowledgement()


def run_consumer(
    socket_path: Path, position_path: Path, recorder: Recorder, options: EngineOptions
) -> None:
    socket_path.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(socket_path))
        listener.listen()
        while True:
            with listener.accept()[0] as stream:
                try:
                    EngineConnection(stream, position_path, recorder, options).run()
                except ConnectionError:
                    continue
                except (ValueError, struct.error) as error:
                    recorder.write_event("protocol_error", source="engine", message=str(error))
