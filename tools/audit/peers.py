"""Runs all peers of one node on consecutive ports, and records what they send."""

import asyncio
import random
import signal
import struct
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from behaviors import BEHAVIORS, INBOUND_BEHAVIORS
from bitcoin import HEADER_ENTRY_LENGTH, list_peer_scripts, locate_fork, run_testbed_peer
from native_generator import read_branches
from race import ConnectionHandler, SlowLink, is_hold_race, run_native_race, run_proxy
from record import Recorder
from reference import Reference
from session import Checksums, PeerState
from transport import Address


@dataclass(frozen=True)
class PeerOptions:
    chain_directory: Path
    first_peer_address: Address
    node_address: Address
    bytes_per_second: int
    honest_delay: float
    only_behavior: str | None
    race_outage: float | None
    seed: int


def list_peer_addresses(reference: Reference, first_peer_address: Address) -> dict[str, Address]:
    """Return each peer's address by behavior name. The honest peers are last."""
    is_native = reference.protocol == "native"
    names = BEHAVIORS if is_native else list_peer_scripts(len(reference.hashes) - 1)
    host, first_port = first_peer_address
    return {name: (host, first_port + index) for index, name in enumerate(names)}


def record_listener(recorder: Recorder, name: str, address: Address, is_honest: bool) -> None:
    recorder.write_event(
        "peer_start", behavior=name, address=f"{address[0]}:{address[1]}", is_honest=is_honest
    )


class NativePeers:
    def __init__(self, options: PeerOptions, recorder: Recorder) -> None:
        self.options = options
        self.recorder = recorder
        self.branches = read_branches(options.chain_directory)
        self.counters: dict[str, Counter[str]] = {name: Counter() for name in BEHAVIORS}
        self.rng = random.Random(options.seed)

    async def create_handler(self, name: str) -> ConnectionHandler:
        """Wait until a peer of behavior `name` may start, and return its connection handler."""
        behavior = BEHAVIORS[name]
        rng = random.Random(self.rng.random())
        chain = self.branches[behavior.branch]
        # An honest peer never alters a frame, and has no checksums if it is of release 0.4.0.
        checksums = rng.choice(list(Checksums))
        self.recorder.write_event("peer_checksums", behavior=name, checksums=checksums.value)
        peer = PeerState(chain, self.options.bytes_per_second, rng, self.counters[name], checksums)
        if behavior.can_supply_chain:
            await asyncio.sleep(self.options.honest_delay)

        async def run_session(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                await behavior.session_class(peer, reader, writer).run()
            except (ValueError, struct.error) as error:
                self.recorder.write_event("protocol_error", source=name, message=str(error))

        return run_session

    async def accept_connections(self, name: str, address: Address) -> None:
        if name != "honest":
            name = self.options.only_behavior or name
        server = await asyncio.start_server(await self.create_handler(name), *address)
        record_listener(self.recorder, name, address, BEHAVIORS[name].is_honest)
        await server.serve_forever()

    async def dial_node(self, name: str) -> None:
        """Connect from the host of the honest peers, so that a ban by IP address would show."""
        run_session = await self.create_handler(self.options.only_behavior or name)
        source = (self.options.first_peer_address[0], 0)
        while True:
            with suppress(OSError):
                streams = await asyncio.open_connection(
                    *self.options.node_address, local_addr=source
                )
                await run_session(*streams)
            await asyncio.sleep(0.2)

    async def record_counters(self) -> None:
        while True:
            await asyncio.sleep(1)
            totals = {
                key: {name: counter[key] for name, counter in self.counters.items() if counter[key]}
                for key in ("connections", "requests", "sent_bytes", "bad_inputs")
            }
            self.recorder.write_event("peer_counters", **totals)

    async def run(self, addresses: dict[str, Address]) -> None:
        await asyncio.gather(
            self.record_counters(),
            *(self.accept_connections(name, address) for name, address in addresses.items()),
            *(self.dial_node(name) for name in INBOUND_BEHAVIORS),
        )


def run_race(
    options: PeerOptions, max_outage: float, testbed_binary: Path, recorder: Recorder
) -> None:
    reference = Reference.read_file(options.chain_directory)
    addresses = list(list_peer_addresses(reference, options.first_peer_address).values())
    rng = random.Random(options.seed)
    if reference.protocol == "native":
        branches = read_branches(options.chain_directory)
        rate = options.bytes_per_second
        asyncio.run(run_native_race(branches, addresses, rate, max_outage, rng, recorder))
        return
    block_count = len(reference.hashes) - 1
    scripts = list_peer_scripts(block_count)
    link = SlowLink(block_count * HEADER_ENTRY_LENGTH, max_outage, rng, recorder)
    fork_height, fork_blocks = locate_fork(block_count)
    if is_hold_race(max_outage):
        fork_blocks = (block_count - fork_height) * 9 // 10
    fork_script = f'behavior = "fork", fork_height = {fork_height}, fork_blocks = {fork_blocks}'
    fork_tip_height = fork_height + fork_blocks
    recorder.write_event("race", fork_tip_height=fork_tip_height, proof_seconds=link.proof_seconds)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    start_peer = partial(run_testbed_peer, testbed_binary, options.chain_directory)
    with ExitStack() as stack:
        for address in addresses[:-1]:
            stack.enter_context(start_peer(address, fork_script))
        upstream = stack.enter_context(start_peer((addresses[-1][0], 0), scripts["honest"]))
        asyncio.run(run_proxy(link, addresses[-1], upstream))


def run_peers(options: PeerOptions, testbed_binary: Path, recorder: Recorder) -> None:
    if options.race_outage is not None:
        run_race(options, options.race_outage, testbed_binary, recorder)
        return
    reference = Reference.read_file(options.chain_directory)
    addresses = list_peer_addresses(reference, options.first_peer_address)
    if reference.protocol == "native":
        asyncio.run(NativePeers(options, recorder).run(addresses))
        return
    # SystemExit unwinds the stack, which ends the child processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    rng = random.Random(options.seed)
    with ExitStack() as stack:
        for name, script in list_peer_scripts(len(reference.hashes) - 1).items():
            if name == "honest":
                time.sleep(options.honest_delay)
            checksums = rng.choice((Checksums.VALID, Checksums.WRONG))
            script += f', checksums = "{checksums.value}"'
            stack.enter_context(
                run_testbed_peer(
                    testbed_binary,
                    options.chain_directory,
                    addresses[name],
                    # The seed selects the fork's blocks, and the reference has those of the default.
                    script if name == "fork" else f"{script}, seed = {options.seed}",
                    f"--bandwidth={options.bytes_per_second}B/s",
                )
            )
            record_listener(recorder, name, addresses[name], name == "honest")
        while True:
            time.sleep(3600)
