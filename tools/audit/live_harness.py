"""Runs nodes against a chain that grows, and checks everything that they report meanwhile."""

import asyncio
import http.client
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import asdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness import API_PORT, PROMISED_SECONDS, Harness, Node, ViolationError
from live_chain import Chain, Miner, format_hash
from live_peers import LivePeer
from native import ChainSpec
from record import Event
from reference import CONFIRMATION_DEPTH, Reference
from supervisor import read_peak_rss
from transport import parse_address

SAMPLE_INTERVAL_SECONDS = 0.05
CHECKPOINT_HEIGHT = 100
RSS_ALLOWANCE = 64 << 20


def create_spec(block_interval_ms: int) -> ChainSpec:
    return ChainSpec("live", 1, block_interval_ms, initial_difficulty=8, max_difficulty=8)


class LiveNode(Node):
    """A thread samples it from its creation on. Its first violation fails the case."""

    harness: "LiveHarness"

    def __init__(self, harness: "LiveHarness", settings: dict[str, object]) -> None:
        super().__init__(harness, settings)
        self.status: Event = {"state": None, "stall_code": None, "committed_height": 0}
        self.offered_tip: Event = {"height": 0}
        # Whether the case lets this node commit a fork, and show one as its unconfirmed tip.
        self.may_commit_fork = False
        self.may_offer_fork = False
        self.commit_times: list[float] = []
        self.sample_lock = threading.Lock()
        threading.Thread(target=self.run_sampler, daemon=True).start()

    def write_config(self, **settings: object) -> None:
        """Give a release without `sources` those addresses as `peers`."""
        super().write_config(**settings)
        if not self.harness.supports_sources and self.settings.get("sources"):
            lists: list[Any] = [self.settings.get(key) or [] for key in ("peers", "sources")]
            super().write_config(peers=lists[0] + lists[1], sources=None)

    def send_signal(self, number: signal.Signals) -> None:
        assert self.process
        self.process.send_signal(number)

    def kill_process(self) -> None:
        process, self.process = self.process, None
        if process:
            process.kill()
            process.wait()
        with self.sample_lock:
            self.status = self.status | {"state": None, "stall_code": None}

    def reset_height(self) -> None:
        """Allow a lower height, after the data directory of the stopped node was replaced."""
        with self.sample_lock:
            self.max_height = self.status["committed_height"] = 0

    def run_sampler(self) -> None:
        while True:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            if not (process := self.process):
                continue
            try:
                if process.poll() is not None and self.process is process:
                    log = (self.directory / "node.log").read_text()
                    raise ViolationError(f"it has exited: {log[-600:]}")
                with self.sample_lock, suppress(OSError, http.client.HTTPException):
                    self.take_sample(process.pid)
            except ViolationError as error:
                self.harness.violations.append(f"{self.directory.name}: {error}")

    def take_sample(self, process_id: int) -> None:
        replies = [self.fetch_path(path) for path in ("/status", "/unconfirmed")]
        if any(status_code != 200 for status_code, _ in replies):
            return
        status, unconfirmed = (json.loads(content) for _, content in replies)
        tip, height = unconfirmed["tip"], status["committed_height"]
        keys = ("state", "stall_reason", "committed_height", "header_height")
        if tip != self.offered_tip or any(status[key] != self.status.get(key) for key in keys):
            self.recorder.write_event("status", offered_tip=tip, **status)
        if height < self.max_height:
            raise ViolationError(f"committed_height fell from {self.max_height} to {height}")
        if not (self.may_commit_fork or self.harness.is_honest(height, status["committed_hash"])):
            raise ViolationError(f"it committed a forged block at height {height}")
        if not (self.may_offer_fork or self.harness.is_honest(tip["height"], tip["hash"])):
            raise ViolationError(f"it offered a forged tip at height {tip['height']}")
        if status["peak_buffered_bytes"] > status["memory_budget_bytes"]:
            raise ViolationError(f"peak_buffered_bytes is {status['peak_buffered_bytes']}")
        if (rss := read_peak_rss(process_id)) > status["memory_budget_bytes"] + RSS_ALLOWANCE:
            raise ViolationError(f"its peak RSS is {rss}")
        if height > self.max_height:
            self.commit_times.append(time.monotonic())
        self.max_height, self.status, self.offered_tip = height, status, tip

    def is_synced(self) -> bool:
        return bool(self.status["state"] == "synced")

    def describe_state(self) -> str:
        keys = ("state", "stall_reason", "committed_height", "commit_limit", "header_height")
        fields = ", ".join(f"{key}={self.status.get(key)}" for key in keys)
        return f"{self.directory.name}({fields}, tip={self.offered_tip['height']})"


class LiveHarness(Harness):
    def __init__(self, node_binary: Path, directory: Path, protocol: str) -> None:
        directory.mkdir(parents=True)
        Reference(protocol, [], [], [], {}, []).write_file(directory)
        (directory / "branches.json").write_text("{}")
        super().__init__(node_binary, directory, directory)
        version = subprocess.check_output([node_binary, "--version"], text=True).split()[-1]
        self.supports_sources = tuple(map(int, version.split("."))) >= (0, 3)
        self.miner = Miner(None, protocol)
        self.network_name = "" if self.is_native else f"{protocol}-regtest"
        self.live_nodes: list[LiveNode] = []
        self.violations: list[str] = []
        self.notes: list[str] = []

    def create_chain(self, block_count: int, spec: ChainSpec | None = None) -> Chain:
        """Mine the honest chain. Without `spec`, its blocks are 10 minutes apart."""
        self.miner.spec = (spec or create_spec(600_000)) if self.is_native else None
        return self.set_chain(self.miner.mine_chain(block_count))

    def set_chain(self, chain: Chain) -> Chain:
        """Make `chain`, which `self.miner` has mined, the honest one."""
        self.honest_chain = chain
        items = asdict(self.miner.spec).items() if self.miner.spec else {}.items()
        lines = (f"{key} = {json.dumps(value)}\n" for key, value in items)
        (self.directory / "chain.toml").write_text("".join(lines))
        block_hash = format_hash(chain[CHECKPOINT_HEIGHT])
        (self.directory / "anchor-checkpoint-list.toml").write_text(
            f'anchor.checkpoints = [{{ height = {CHECKPOINT_HEIGHT}, hash = "{block_hash}" }}]'
        )
        return chain

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        future = asyncio.run_coroutine_threadsafe(coroutine, self.loop)
        self.exit_stack.callback(future.cancel)

    def start_mining(self, chain: Chain, interval: float = 1) -> None:
        """Append a block to `chain` every `interval` seconds."""

        async def mine_blocks() -> None:
            timestamp = max(chain[-1].timestamp, time.time() - 60)
            while True:
                timestamp += interval
                await asyncio.sleep(timestamp - time.time())
                self.miner.append_block(chain, timestamp)

        self.start_task(mine_blocks())

    def is_honest(self, height: int, block_hash: str) -> bool:
        chain = self.honest_chain
        return height < len(chain) and format_hash(chain[height]) == block_hash

    def get_commit_limit(self) -> int:
        return len(self.honest_chain) - 1 - CONFIRMATION_DEPTH

    def add_peer(self, chain: Chain, **fields: Any) -> LivePeer:
        peer = LivePeer(chain, fields.pop("is_native", self.is_native), self.network_name, **fields)
        scheme = "native://" if peer.is_native and not self.is_native else ""
        peer.address = scheme + self.start_server(peer.run_session)
        return peer

    def dial_node(self, peer: LivePeer, node: Node) -> None:
        """Keep `peer` connected to `node` as an inbound peer."""
        host = self.allocate_host()

        async def run_connections() -> None:
            target = self.get_member_address(node) if peer.is_native else node.address
            address, source = parse_address(target.removeprefix("native://")), (host, 0)
            while True:
                with suppress(OSError):
                    streams = await asyncio.open_connection(*address, local_addr=source)
                    await peer.run_session(*streams)
                await asyncio.sleep(0.3)

        self.start_task(run_connections())

    def add_node(self, *peers: LivePeer, **settings: object) -> LiveNode:
        """Return a node that is not started. On Bitcoin it also listens on the native protocol."""
        addresses = [peer.address for peer in peers]
        node = LiveNode(self, {"peers": addresses, "memory_budget": "128MiB"} | settings)
        if not self.is_native:
            node.write_config(
                chain=self.network_name, native_listen_address=f"{node.host}:{API_PORT + 1}"
            )
        self.nodes.append(node)
        self.live_nodes.append(node)
        return node

    def get_member_address(self, node: Node) -> str:
        return node.address if self.is_native else f"native://{node.host}:{API_PORT + 1}"

    def poll_until(self, is_done: Callable[[], object], timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        while True:
            if self.violations:
                raise ViolationError(self.violations[0])
            if (result := bool(is_done())) or time.monotonic() >= deadline:
                return result
            time.sleep(SAMPLE_INTERVAL_SECONDS / 2)

    def observe_nodes(self, duration: float) -> None:
        self.poll_until(lambda: False, duration)

    def describe_nodes(self) -> str:
        return "; ".join(node.describe_state() for node in self.live_nodes if node.process)

    def wait_until(self, is_done: Callable[[], object], timeout: float = PROMISED_SECONDS) -> None:
        if not self.poll_until(is_done, timeout):
            raise ViolationError(f"not reached in {timeout:.0f} s: {self.describe_nodes()}")

    def expect_always(self, is_true: Callable[[], object], duration: float) -> None:
        start_time = time.monotonic()
        if self.poll_until(lambda: not is_true(), duration):
            elapsed = time.monotonic() - start_time
            raise ViolationError(f"false after {elapsed:.1f} s: {self.describe_nodes()}")

    def wait_until_synced(self, *nodes: LiveNode, timeout: float = PROMISED_SECONDS) -> None:
        height = self.get_commit_limit()
        self.wait_until(
            lambda: all(node.is_synced() and node.max_height >= height for node in nodes), timeout
        )

    def expect_commit(self, node: LiveNode, height: int, start_time: float) -> None:
        """Expect a commit above `height` within 30 s of `start_time` or of the last commit."""
        self.wait_until(lambda: node.max_height > height, 3 * PROMISED_SECONDS)
        times = [start_time, *(it for it in node.commit_times if it > start_time)]
        gap = max(later - earlier for earlier, later in pairwise(times))
        if gap > PROMISED_SECONDS:
            raise ViolationError(f"the commit gap was {gap:.1f} s")
        self.notes.append(f"longest commit gap {gap:.1f} s")
