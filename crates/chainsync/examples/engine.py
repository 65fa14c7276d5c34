"""The engine's side of the chainsync executor protocol, version 1 (see docs/reference/executor-protocol.md)."""

import contextlib
import multiprocessing
import os
import signal
import struct
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, wait
from pathlib import Path
from typing import Any, NamedTuple, Protocol, runtime_checkable

from transport import (
    Connection,
    NodeDisconnectedError,
    TlsAddress,
    bind_tls_listener,
    bind_unix_listener,
)

VERSION = 1
HELLO, BLOCKS, RESUME, CHECKPOINTED_BLOCKS, UNCONFIRMED_BLOCKS, REVERT, FINALIZE = range(0x01, 0x08)
EXPORT, IMPORT, IMPORT_CHUNK = range(0x08, 0x0B)
READY, ACK, INVALID, REVERTED, EXPORT_CHUNK, IMPORTED = range(0x81, 0x87)
BLOCK_FRAME_TYPES = (BLOCKS, CHECKPOINTED_BLOCKS, UNCONFIRMED_BLOCKS)
BATCH_PREFIX = struct.Struct("<QI")
BLOCK_ID = struct.Struct("<Q32s")
DESCRIPTOR = struct.Struct("<32sI")
MAX_REASON_LENGTH = 4056
# The node commits only what is acknowledged, so steady input is acknowledged at this interval.
ACK_INTERVAL_SECONDS = 0.5
JOB_POLL_INTERVAL_SECONDS = 0.002
CORE_COUNT = len(os.sched_getaffinity(0))


class Block(NamedTuple):
    """A verified block. `header` and `body` are valid only until the next batch arrives."""

    height: int
    hash: bytes
    header: memoryview
    body: memoryview
    # Whether a checkpoint covers the block, so that the engine may skip its signatures.
    is_checkpointed: bool = False
    # False only for a RevertibleEngine.
    is_confirmed: bool = True
    # The result of `prepare_block`.
    output: Any = None


class InvalidBlockError(Exception):
    """A verdict: the block breaks the chain's rules. Never raise it for a local fault."""


class Engine(Protocol):
    """The state machine that executes blocks.

    Any exception but InvalidBlockError ends `serve_engine`. The object may then hold effects that are
    not durable, so create a new one, or let the process exit and restart it.
    """

    def load_position(self) -> tuple[int, bytes]:
        """Return the height and hash of the last durable, final block; height 0 if there is none."""

    def execute_block(self, block: Block) -> None:
        """Apply `block`, or raise InvalidBlockError and leave the state unchanged."""

    def persist_state(self) -> None:
        """Make the state durable, atomically with the position of the last final block."""


@runtime_checkable
class RevertibleEngine(Engine, Protocol):
    """An engine that also gets up to `max_unconfirmed_count` blocks above the commit limit."""

    max_unconfirmed_count: int

    def revert_blocks(self, height: int) -> None:
        """Undo the unconfirmed blocks above `height`, if there are any."""

    def finalize_blocks(self, height: int, block_hash: bytes) -> None:
        """Make the unconfirmed blocks up to this one final."""


@runtime_checkable
class SnapshotEngine(Engine, Protocol):
    """An engine that exports its state, and can start from such a snapshot."""

    # Names the layout of the chunks: 1 to 64 printable ASCII characters without a space.
    snapshot_format: str

    def export_state(self) -> Iterator[bytes]:
        """Return the state of the last final block, which is durable, in chunks of 1 byte to 4 MiB.

        Equal states give equal chunks. Later blocks are executed between them, and change none.
        """

    def import_state(self, height: int, block_hash: bytes, chunks: Iterator[bytes]) -> None:
        """Make `chunks` the durable state, with this position. The state is empty before.

        If `chunks` raises or the process is killed, the position must stay 0 and the state empty.
        """


def decode_blocks(
    frame_type: int, payload: bytes | memoryview, header_length: int
) -> Iterator[Block]:
    """Iterate over the blocks of a frame whose type is in BLOCK_FRAME_TYPES."""
    view = memoryview(payload)
    flags = (frame_type == CHECKPOINTED_BLOCKS, frame_type != UNCONFIRMED_BLOCKS)
    first_height, count = BATCH_PREFIX.unpack_from(view)
    entry_length = DESCRIPTOR.size + header_length
    body_offset = BATCH_PREFIX.size + count * entry_length
    for index in range(count):
        offset = BATCH_PREFIX.size + index * entry_length
        block_hash, body_length = DESCRIPTOR.unpack_from(view, offset)
        header = view[offset + DESCRIPTOR.size : offset + entry_length]
        body = view[body_offset : body_offset + body_length]
        body_offset += body_length
        yield Block(first_height + index, block_hash, header, body, *flags)


def prepare_frame(
    prepare_block: Callable[[Block], Any], frame_type: int, payload: bytes, header_length: int
) -> list[Any]:
    """Return the output of each block, up to the first InvalidBlockError, which comes last."""
    outputs = []
    for block in decode_blocks(frame_type, payload, header_length):
        try:
            outputs.append(prepare_block(block))
        except InvalidBlockError as error:
            return [*outputs, error]
    return outputs


def initialize_worker() -> None:
    """Make a worker process yield to its parent, and end with it even after SIGKILL."""

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    os.nice(10)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_after_parent, daemon=True).start()


def create_process_pool() -> ProcessPoolExecutor:
    """Return a pool of up to one worker process per core."""
    # A forked worker would inherit the listener, its lock and the database.
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(CORE_COUNT, context, initialize_worker)


class ParallelStage:
    """One process per core that runs `prepare_block`. A job is one frame."""

    def __init__(self, prepare_block: Callable[[Block], Any]) -> None:
        self.prepare_block = prepare_block
        self.pool = create_process_pool()


class Session:
    """One connection after its handshake."""

    def __init__(self, connection: Connection, engine: Engine, credit_bytes: int) -> None:
        frame_type, payload = connection.receive_frame()
        if frame_type != HELLO or payload[:4] != VERSION.to_bytes(4, "little"):
            raise NodeDisconnectedError(f"the first frame is not a HELLO of version {VERSION}")
        _, _genesis_hash, self._header_length, _max_body_length = struct.unpack("<I32sII", payload)
        self._connection, self._engine, self._credit_bytes = connection, engine, credit_bytes
        height, block_hash = engine.load_position()
        self._executed_height = self._final_height = height
        self._has_rejected = False
        self._unacknowledged_bytes = 0
        self._ack_deadline = self._persist_seconds = 0.0
        max_unconfirmed_count = 0
        if isinstance(engine, RevertibleEngine):
            engine.revert_blocks(height)
            engine.persist_state()
            max_unconfirmed_count = engine.max_unconfirmed_count
        ready = struct.pack("<Q32sQI", height, block_hash, credit_bytes, max_unconfirmed_count)
        if isinstance(engine, SnapshotEngine):
            ready += engine.snapshot_format.encode("ascii")
        self._export_chunks: Iterator[bytes] | None = None
        connection.send_frame(READY, ready)

    def serve_frames(self, stage: ParallelStage | None) -> None:
        """Handle the frames in order, while `stage` prepares later ones."""
        frames: deque[tuple[int, bytes, Future[list[Any]] | None]] = deque()
        while True:
            self._send_export_chunk()
            # Frames in quick succession share one flush.
            if not frames and not self._connection.wait_for_input(self._persist_seconds / 10):
                self._acknowledge_blocks()
                while self._export_chunks is not None and not self._connection.wait_for_input(0):
                    self._send_export_chunk()
            if stage is None:
                self._handle_frame(*self._connection.receive_frame(), None)
            elif not frames or (
                len(frames) <= 2 * CORE_COUNT
                and frames[-1][0] != IMPORT
                and self._connection.wait_for_input(0)
            ):
                frame_type, view = self._connection.receive_frame()
                payload, job = bytes(view), None
                if frame_type in BLOCK_FRAME_TYPES:
                    job = stage.pool.submit(
                        prepare_frame, stage.prepare_block, frame_type, payload, self._header_length
                    )
                frames.append((frame_type, payload, job))
            elif (job := frames[0][2]) is None or wait([job], JOB_POLL_INTERVAL_SECONDS).done:
                frame_type, payload, _ = frames.popleft()
                self._handle_frame(frame_type, payload, job.result() if job else None)

    def _handle_frame(
        self, frame_type: int, payload: bytes | memoryview, outputs: list[Any] | None
    ) -> None:
        if not self._unacknowledged_bytes:
            self._ack_deadline = time.monotonic() + ACK_INTERVAL_SECONDS
        if frame_type in BLOCK_FRAME_TYPES:
            for index, block in enumerate(decode_blocks(frame_type, payload, self._header_length)):
                if self._has_rejected:
                    break
                self._execute_block(block._replace(output=outputs[index]) if outputs else block)
        elif frame_type == RESUME:
            self._has_rejected = False
        elif frame_type == REVERT and isinstance(self._engine, RevertibleEngine):
            self._executed_height, _ = BLOCK_ID.unpack(payload)
            self._engine.revert_blocks(self._executed_height)
            self._connection.send_frame(REVERTED, b"")
            self._record_change(len(payload))
        elif frame_type == FINALIZE and isinstance(self._engine, RevertibleEngine):
            self._final_height, block_hash = BLOCK_ID.unpack(payload)
            self._engine.finalize_blocks(self._final_height, block_hash)
            self._record_change(len(payload))
        elif frame_type == EXPORT and isinstance(self._engine, SnapshotEngine):
            self._acknowledge_blocks()
            if self._engine.load_position() != BLOCK_ID.unpack(payload):
                raise NodeDisconnectedError("EXPORT does not name the last final block")
            self._export_chunks = self._engine.export_state()
        elif frame_type == IMPORT and isinstance(self._engine, SnapshotEngine):
            height, block_hash = BLOCK_ID.unpack(payload)
            self._engine.import_state(height, block_hash, iter(self._receive_import_chunk, b""))
            self._connection.send_frame(IMPORTED, b"")
        else:
            raise NodeDisconnectedError(f"unexpected frame type {frame_type:#04x}")

    def _send_export_chunk(self) -> None:
        """Send the next chunk of the export, if one is in progress. An empty chunk ends it."""
        if self._export_chunks is not None:
            chunk = next(self._export_chunks, b"")
            if not chunk:
                self._export_chunks = None
            self._connection.send_frame(EXPORT_CHUNK, chunk)

    def _receive_import_chunk(self) -> bytes:
        frame_type, payload = self._connection.receive_frame()
        if frame_type != IMPORT_CHUNK:
            raise NodeDisconnectedError(f"frame type {frame_type:#04x} in an import")
        return bytes(payload)

    def _execute_block(self, block: Block) -> None:
        if self._connection.is_closed():
            # The node may have revoked the remaining blocks.
            raise NodeDisconnectedError("the node closed the connection")
        try:
            if isinstance(block.output, InvalidBlockError):
                raise block.output
            self._engine.execute_block(block)
        except InvalidBlockError as error:
            self._has_rejected = True
            self._acknowledge_blocks()
            reason = str(error).encode()[:MAX_REASON_LENGTH]
            self._connection.send_frame(INVALID, BLOCK_ID.pack(block.height, block.hash) + reason)
            return
        self._executed_height = block.height
        if block.is_confirmed:
            self._final_height = block.height
        self._record_change(DESCRIPTOR.size + len(block.header) + len(block.body))

    def _record_change(self, byte_count: int) -> None:
        self._unacknowledged_bytes += byte_count
        if (
            4 * self._unacknowledged_bytes > self._credit_bytes
            or time.monotonic() > self._ack_deadline
        ):
            self._acknowledge_blocks()

    def _acknowledge_blocks(self) -> None:
        """Persist the state if it has changed, and let the node commit it."""
        if self._unacknowledged_bytes:
            started_at = time.monotonic()
            self._engine.persist_state()
            self._unacknowledged_bytes, self._persist_seconds = 0, time.monotonic() - started_at
            self._ack_deadline = time.monotonic() + ACK_INTERVAL_SECONDS
            self._connection.send_frame(
                ACK, struct.pack("<QQ", self._executed_height, self._final_height)
            )


def serve_connection(
    connection: Connection, engine: Engine, credit_bytes: int, stage: ParallelStage | None = None
) -> None:
    """Execute the node's batches until NodeDisconnectedError is raised."""
    session = Session(connection, engine, credit_bytes)
    try:
        session.serve_frames(stage)
    except NodeDisconnectedError:
        engine.persist_state()
        raise


def serve_engine(
    address: Path | TlsAddress,
    engine: Engine,
    credit_bytes: int = 64 << 20,
    prepare_block: Callable[[Block], Any] | None = None,
) -> None:
    """Listen at `address` and serve one node at a time, until interrupted.

    `prepare_block` is a top-level function that does the stateless work for a block, in other
    processes and ahead of `execute_block`. Its result or InvalidBlockError takes effect in order.
    """
    stage = ParallelStage(prepare_block) if prepare_block else None
    listener = (
        bind_tls_listener(address)
        if isinstance(address, TlsAddress)
        else bind_unix_listener(address)
    )
    with listener as accept_connection, contextlib.suppress(KeyboardInterrupt):
        while True:
            with accept_connection() as stream:
                try:
                    serve_connection(Connection(stream), engine, credit_bytes, stage)
                except NodeDisconnectedError as error:
                    print(f"waiting for the node: {error}", file=sys.stderr)
