"""Starts the nodes and peers of one scripted case, and checks every status that it samples."""

import asyncio
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from bitcoin import run_testbed_peer
from native import Header, hash_bytes
from native_generator import read_branches
from observer import ApiClient
from race import ConnectionHandler
from record import Event, Recorder
from reference import Reference
from session import CHUNK_LENGTH, PeerState, Session
from supervisor import wait_for_handler
from transport import parse_address

PROMISED_SECONDS = 30
SAMPLE_INTERVAL_SECONDS = 0.02
PEER_PORT = 9001
API_PORT = 9002


class ViolationError(Exception):
    """A node did something that the docs exclude."""


def find_faketime_library() -> Path:
    for path in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return path
    raise FileNotFoundError("libfaketimeMT.so.1 is not under /usr/lib; install libfaketime")


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while data := await reader.read(CHUNK_LENGTH):
            writer.write(data)
            await writer.drain()


class Node:
    """One daemon. `set_clock_offset` shifts the wall clock of this process only."""

    def __init__(self, harness: "Harness", settings: dict[str, object]) -> None:
        self.harness = harness
        self.host = harness.allocate_host()
        self.address = f"{self.host}:{PEER_PORT}"
        self.directory = harness.directory / f"node_{len(harness.nodes)}"
        self.recorder = Recorder(self.directory, "status")
        self.data_directory = self.directory / "data"
        self.config_path = self.directory / "node.toml"
        self.environment = dict(os.environ)
        self.command_prefix: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.max_height = 0
        spec_path = harness.chain_directory / "chain.toml"
        self.settings: dict[str, object] = {
            "chain": str(spec_path) if harness.is_native else "bitcoin-regtest",
            "anchor_file": str(harness.chain_directory / "anchor-checkpoint-list.toml"),
            "data_directory": str(self.data_directory),
            "listen_address": self.address,
            "api_address": f"{self.host}:{API_PORT}",
        }
        self.write_config(**settings)

    def write_config(self, **settings: object) -> None:
        self.settings |= settings
        items = ((key, value) for key, value in self.settings.items() if value is not None)
        # A node that has just been started or reloaded may be reading the file.
        new_path = self.config_path.with_suffix(".new")
        new_path.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in items))
        new_path.replace(self.config_path)

    def reload_config(self, **settings: object) -> None:
        assert self.process
        self.write_config(**settings)
        wait_for_handler(self.process, signal.SIGHUP)
        self.process.send_signal(signal.SIGHUP)

    def set_clock_offset(self, seconds: int) -> None:
        """The first call must precede `start_process`. Later ones act within a second."""
        path = self.directory / "clock_offset"
        path.with_suffix(".new").write_text(f"{seconds:+d}\n")
        path.with_suffix(".new").replace(path)
        self.environment |= {
            "LD_PRELOAD": str(find_faketime_library()),
            "FAKETIME_TIMESTAMP_FILE": str(path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def start_process(self) -> None:
        command = [*self.command_prefix, str(self.harness.node_binary), "run"]
        command.append(f"--config={self.config_path}")
        with (self.directory / "node.log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def start_engine(self, *options: str) -> subprocess.Popen[bytes]:
        """Start an engine for `executor_socket = "engine.sock"`, with its state in engine.json."""
        command = [sys.executable, str(Path(__file__).with_name("audit.py")), "consume"]
        command += ["--socket=engine.sock", "--position-file=engine.json", "--record-directory=."]
        engine = self.harness.exit_stack.enter_context(
            subprocess.Popen([*command, *options], cwd=self.directory)
        )
        self.harness.exit_stack.callback(engine.kill)
        return engine

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.harness.node_binary), *arguments, f"--config={self.config_path}"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def fetch_path(self, path: str) -> tuple[int, bytes]:
        with closing(ApiClient((self.host, API_PORT), timeout=10)) as api:
            return api.fetch_path(path)

    def check_status(self, status: Event) -> None:
        reference, height = self.harness.reference, status["committed_height"]
        if height < self.max_height:
            raise ViolationError(f"height {self.max_height} was reported before {status}")
        if status["committed_hash"] != reference.get_honest_hash(height):
            raise ViolationError(f"committed_hash is not the honest one: {status}")
        if status["state_digest"] not in (None, reference.state_digests[status["executed_height"]]):
            raise ViolationError(f"state_digest is wrong: {status}")
        if status["peak_buffered_bytes"] > status["memory_budget_bytes"]:
            raise ViolationError(f"peak_buffered_bytes exceeds the budget: {status}")
        self.max_height = height

    def sample_statuses(self, duration: float) -> Iterator[Event]:
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            if not self.process or self.process.poll() is not None:
                log = (self.directory / "node.log").read_text()
                raise ViolationError(f"the node is not running: {log[-600:]}")
            with suppress(OSError, http.client.HTTPException):
                status_code, content = self.fetch_path("/status")
                if status_code == 200:
                    status = json.loads(content)
                    self.recorder.write_event("status", **status)
                    self.check_status(status)
                    yield status
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def wait_for_status(self, min_synced_height: int | None = None, **expected: object) -> Event:
        """Wait for `expected`, up to 30 s after each commit.

        Below `min_synced_height`, which defaults to the commit limit, `synced` is a violation.
        """
        if min_synced_height is None:
            min_synced_height = self.harness.reference.commit_limit
        status: Event = {}
        while True:
            height = self.max_height
            for status in self.sample_statuses(PROMISED_SECONDS):
                if status["state"] == "synced" and self.max_height < min_synced_height:
                    raise ViolationError(f"synced below height {min_synced_height}: {status}")
                if all(status[key] == value for key, value in expected.items()):
                    return status
                if self.max_height > height:
                    break
            else:
                raise ViolationError(f"expected {expected} in {PROMISED_SECONDS} s, got {status}")

    def wait_until_synced(self, height: int | None = None) -> Event:
        height = height or self.harness.reference.commit_limit
        return self.wait_for_status(height, state="synced", committed_height=height)

    def wait_for_commit(self) -> None:
        height, status = self.max_height, {}
        for status in self.sample_statuses(PROMISED_SECONDS):
            if status["committed_height"] > height:
                return
        raise ViolationError(f"no commit within {PROMISED_SECONDS} s: {status}")

    def expect_steady_status(self, duration: float, **expected: object) -> None:
        for status in self.sample_statuses(duration):
            if any(status[key] != value for key, value in expected.items()):
                raise ViolationError(f"expected {expected} for {duration} s, got {status}")

    def check_bodies(self, first_height: int) -> None:
        reference = self.harness.reference
        for height in range(first_height, self.max_height + 1, 7):
            status_code, body = self.fetch_path(f"/blocks/{height}")
            if hash_bytes(body).hex() != reference.body_hashes[reference.hashes[height]]:
                raise ViolationError(f"/blocks/{height} returned {status_code} {body[:100]!r}")


class Harness:
    """Gives each node and peer its own address in one loopback subnet."""

    def __init__(self, node_binary: Path, chain_directory: Path, directory: Path) -> None:
        self.node_binary = node_binary
        self.chain_directory = chain_directory
        self.directory = directory
        self.reference = Reference.read_file(chain_directory)
        self.is_native = self.reference.protocol == "native"
        self.branches = read_branches(chain_directory) if self.is_native else {}
        self.honest_chain = self.branches.get("honest", [])
        self.exit_stack = ExitStack()
        self.rng = random.Random()
        self.subnet = f"127.{self.rng.randint(1, 254)}.{self.rng.randint(1, 254)}"
        self.host_count = 0
        self.nodes: list[Node] = []
        self.servers: list[asyncio.Server] = []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def allocate_host(self) -> str:
        self.host_count += 1
        return f"{self.subnet}.{self.host_count % 254 + 1}"

    def start_peer(self, chain: list[Header], session_class: type[Session] = Session) -> str:
        """Serve `chain`, and return the address."""
        peer = PeerState(chain, 20_000_000, self.rng, Counter())

        async def run_session(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await session_class(peer, reader, writer).run()

        return self.start_server(run_session)

    def start_honest_peer(self, missing_count: int = 0) -> str:
        """Serve all but the last `missing_count` blocks on the chain's own protocol."""
        last_height = len(self.reference.hashes) - 1 - missing_count
        if self.is_native:
            return self.start_peer(self.honest_chain[: last_height + 1])
        return self.start_testbed_peer(f'behavior = "honest", last_height = {last_height}')

    def start_testbed_peer(self, script: str) -> str:
        binary = self.node_binary.with_name("chainsync-testbed")
        peer = run_testbed_peer(binary, self.chain_directory, (self.allocate_host(), 0), script)
        return "{}:{}".format(*self.exit_stack.enter_context(peer))

    def start_proxy(self, address: str, handshake_delay: float = 0) -> str:
        """Return a new address for the peer at `address`."""

        async def run_proxy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await asyncio.sleep(handshake_delay)
            peer_reader, peer_writer = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(copy_stream(reader, peer_writer), copy_stream(peer_reader, writer))

        return self.start_server(run_proxy)

    def start_server(self, handler: ConnectionHandler) -> str:
        start = asyncio.start_server(handler, self.allocate_host(), 0)
        self.servers.append(asyncio.run_coroutine_threadsafe(start, self.loop).result())
        return "{}:{}".format(*self.servers[-1].sockets[0].getsockname())

    def create_node(self, **settings: object) -> Node:
        self.nodes.append(Node(self, settings))
        return self.nodes[-1]

    def start_node(self, **settings: object) -> Node:
        node = self.create_node(**settings)
        node.start_process()
        return node

    def close(self) -> None:
        for node in self.nodes:
            node.kill_process()
            shutil.rmtree(node.data_directory, ignore_errors=True)
        self.exit_stack.close()
