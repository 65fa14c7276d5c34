"""A node syncs from one chainsync archive, over a path that limits and breaks TCP connections."""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial

from harness import Harness, ViolationError
from session import CHUNK_LENGTH
from signers import generate_fleet_key
from transport import parse_address

MEAN_BODY_LENGTH = 80_000
SUBFLOW_MAGIC = b"CSUB"
# Each connection carries at most CHUNK_LENGTH bytes in this time, like a full TCP window.
ROUND_TRIP_SECONDS = 0.08
# A subflow fails after this many bytes, until MAX_FAULT_COUNT have failed.
FAULT_OFFSET = 1_000_000
MAX_FAULT_COUNT = 3
OBSERVATION_SECONDS = 90


class FaultyPath:
    """A proxy whose first connections always work. `fault` names what happens to a subflow."""

    def __init__(self, address: str, fault: str) -> None:
        self.address = parse_address(address)
        self.fault = fault
        self.fault_count = 0
        # Keeps the tasks of silent subflows, and so their sockets, from being collected.
        self.unset_event = asyncio.Event()

    async def forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            magic = await reader.readexactly(len(SUBFLOW_MAGIC))
            await asyncio.sleep(ROUND_TRIP_SECONDS)
            server_reader, server_writer = await asyncio.open_connection(*self.address)
            server_writer.write(magic)
            await asyncio.gather(
                self.forward_bytes(reader, server_writer, can_fail=False),
                self.forward_bytes(server_reader, writer, can_fail=magic == SUBFLOW_MAGIC),
            )

    async def forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, can_fail: bool
    ) -> None:
        offset = 0
        with closing(writer), suppress(OSError):
            while data := await reader.read(CHUNK_LENGTH):
                await asyncio.sleep(ROUND_TRIP_SECONDS * max(len(data) / CHUNK_LENGTH, 0.1))
                offset += len(data)
                if can_fail and offset > FAULT_OFFSET and self.claim_fault():
                    await self.inject_fault(data, reader, writer)
                    return
                writer.write(data)
                await writer.drain()

    def claim_fault(self) -> bool:
        if self.fault_count >= MAX_FAULT_COUNT and self.fault != "all_silent":
            return False
        self.fault_count += 1
        return True

    async def inject_fault(
        self, data: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self.fault == "reset":
            writer.transport.abort()
        elif self.fault == "drip":
            while data:
                writer.write(data[:100])
                await writer.drain()
                await asyncio.sleep(0.5)
                data = data[100:] or await reader.read(CHUNK_LENGTH)
        else:
            await self.unset_event.wait()


def check_subflow_fault(harness: Harness, fault: str, has_fleet_key: bool) -> None:
    """The archive is honest, and adequately fast on its first connection alone."""
    key_path = str(harness.directory / "fleet.key") if has_fleet_key else None
    archive = harness.create_node(peers=[harness.start_honest_peer()], fleet_key_file=key_path)
    if key_path:
        generate_fleet_key(harness.node_binary, key_path)
    archive.start_process()
    archive.wait_until_synced()
    path = FaultyPath(archive.address, fault)
    address = harness.start_server(path.forward_connection)
    node = harness.start_node(peers=[address], fleet_key_file=key_path)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and node.max_height < harness.reference.commit_limit:
        node.wait_for_commit()
    if ban_count := node.wait_for_status()["counters"]["bans"]:
        raise ViolationError(f"the archive was banned {ban_count} times")
    if not path.fault_count:
        raise ViolationError(f"no subflow carried {FAULT_OFFSET} bytes")
    node.check_bodies(1)


SUBFLOW_CASES: dict[str, Callable[[Harness], None]] = {
    f"subflow_{fault}": partial(check_subflow_fault, fault=fault, has_fleet_key=index % 2 == 0)
    for index, fault in enumerate(("reset", "silent", "drip", "all_silent"))
}
