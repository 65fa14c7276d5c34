"""The engine's side of the chainsync executor protocol, version 1 (see docs/reference/executor-protocol.md)."""

import contextlib
import fcntl
import select
import socket
import struct
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

VERSION = 1
HELLO, BLOCKS, RESUME = 0x01, 0x02, 0x03
READY, ACK, INVALID = 0x81, 0x82, 0x83
FRAME_PREFIX = struct.Struct("<IB")
BATCH_PREFIX = struct.Struct("<QI")
DESCRIPTOR = struct.Struct("<32sI")
MAX_REASON_LENGTH = 4056
# The node commits only what is acknowledged, so a slow frame is acknowledged in parts.
ACK_INTERVAL_SECONDS = 0.5


class Block(NamedTuple):
    """A verified block. `header` and `body` are valid only until the next batch arrives."""

    height: int
    hash: bytes
    header: memoryview
    body: memoryview


class InvalidBlockError(Exception):
    """A verdict: the block breaks the chain's rules. Never raise it for a local fault."""


class NodeDisconnectedError(Exception):
    """The connection to the node has ended. Every executed block is persisted by then."""


class Engine(Protocol):
    """The state machine that executes blocks.

    Any exception but InvalidBlockError ends `serve_engine`. The object may then hold effects that are
    not durable, so create a new one, or let the process exit and restart it.
    """

    def load_position(self) -> tuple[int, bytes]:
        """Return the height and hash of the last durable block; height 0 if there is none."""

    def execute_block(self, block: Block) -> None:
        """Apply `block`, or raise InvalidBlockError and leave the state unchanged."""

    def persist_state(self) -> None:
        """Make the state durable, atomically with the position of the last executed block."""


class Connection:
    """Reads and writes frames. Reuses one buffer for every payload."""

    def __init__(self, stream: socket.socket) -> None:
        self._stream = stream
        self._buffer = memoryview(bytearray(FRAME_PREFIX.size))
        self._hangup_poller = select.poll()
        self._hangup_poller.register(stream, select.POLLHUP)

    def is_closed(self) -> bool:
        """Return whether the node has closed the connection, even if frames are still buffered."""
        return bool(self._hangup_poller.poll(0))

    def _receive_exactly(self, length: int) -> memoryview:
        if length > len(self._buffer):
            self._buffer = memoryview(bytearray(length))
        offset = 0
        while offset < length:
            try:
                count = self._stream.recv_into(self._buffer[offset:length], 0, socket.MSG_WAITALL)
            except ConnectionError as error:
                raise NodeDisconnectedError(error) from error
            if count == 0:
                raise NodeDisconnectedError("the node closed the connection")
            offset += count
        return self._buffer[:length]

    def receive_frame(self) -> tuple[int, memoryview]:
        """Return the type and payload of the next frame."""
        length, frame_type = FRAME_PREFIX.unpack(self._receive_exactly(FRAME_PREFIX.size))
        return frame_type, self._receive_exactly(length)

    def send_frame(self, frame_type: int, payload: bytes) -> None:
        """Send one frame."""
        try:
            self._stream.sendall(FRAME_PREFIX.pack(len(payload), frame_type) + payload)
        except ConnectionError as error:
            raise NodeDisconnectedError(error) from error


def decode_blocks(payload: memoryview, header_length: int) -> Iterator[Block]:
    """Iterate over the blocks of a BLOCKS payload."""
    first_height, count = BATCH_PREFIX.unpack_from(payload)
    entry_length = DESCRIPTOR.size + header_length
    body_offset = BATCH_PREFIX.size + count * entry_length
    for index in range(count):
        offset = BATCH_PREFIX.size + index * entry_length
        block_hash, body_length = DESCRIPTOR.unpack_from(payload, offset)
        header = payload[offset + DESCRIPTOR.size : offset + entry_length]
        body = payload[body_offset : body_offset + body_length]
        body_offset += body_length
        yield Block(first_height + index, block_hash, header, body)


def acknowledge_height(connection: Connection, engine: Engine, height: int) -> None:
    """Persist the state, which is at `height`, and let the node commit it."""
    engine.persist_state()
    connection.send_frame(ACK, struct.pack("<QQ", height, height))


def serve_connection(connection: Connection, engine: Engine, credit_bytes: int) -> None:
    """Execute the node's batches until NodeDisconnectedError is raised."""
    frame_type, payload = connection.receive_frame()
    if frame_type != HELLO or payload[:4] != VERSION.to_bytes(4, "little"):
        raise NodeDisconnectedError(f"the first frame is not a HELLO of version {VERSION}")
    _, _genesis_hash, header_length, _max_body_length = struct.unpack("<I32sII", payload)
    height, block_hash = engine.load_position()
    connection.send_frame(READY, struct.pack("<Q32sQ", height, block_hash, credit_bytes))
    verdict = None
    while True:
        frame_type, payload = connection.receive_frame()
        if frame_type == RESUME:
            verdict = None
        elif frame_type != BLOCKS:
            raise NodeDisconnectedError(f"unexpected frame type {frame_type:#04x}")
        elif verdict is None:
            deadline = time.monotonic() + ACK_INTERVAL_SECONDS
            for block in decode_blocks(payload, header_length):
                if time.monotonic() > deadline:
                    acknowledge_height(connection, engine, height)
                    deadline = time.monotonic() + ACK_INTERVAL_SECONDS
                if connection.is_closed():
                    # The node may have revoked the remaining blocks.
                    engine.persist_state()
                    raise NodeDisconnectedError("the node closed the connection")
                try:
                    engine.execute_block(block)
                except InvalidBlockError as error:
                    reason = str(error).encode()[:MAX_REASON_LENGTH]
                    verdict = struct.pack("<Q32s", block.height, block.hash) + reason
                    break
                height = block.height
            acknowledge_height(connection, engine, height)
            if verdict is not None:
                connection.send_frame(INVALID, verdict)


@contextlib.contextmanager
def bind_listener(socket_path: Path) -> Iterator[socket.socket]:
    """Listen at `socket_path`. Raise RuntimeError if another process does."""
    with open(f"{socket_path}.lock", "ab") as lock_file, socket.socket(socket.AF_UNIX) as listener:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise RuntimeError(f"socket_path {socket_path} is in use by another engine") from None
        if socket_path.is_socket():
            socket_path.unlink()
        listener.bind(str(socket_path))
        listener.listen()
        yield listener


def serve_engine(socket_path: Path, engine: Engine, credit_bytes: int = 16 << 20) -> None:
    """Listen at `socket_path` and serve one node at a time, until interrupted."""
    with bind_listener(socket_path) as listener, contextlib.suppress(KeyboardInterrupt):
        while True:
            with listener.accept()[0] as stream:
                try:
                    serve_connection(Connection(stream), engine, credit_bytes)
                except NodeDisconnectedError as error:
                    print(f"waiting for the node: {error}", file=sys.stderr)
