"""Runs one node, injects process faults, and records what the operating system reports."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from full_node import record_tips, start_full_node
from peers import list_peer_addresses
from record import Recorder
from reference import Reference
from transport import Address

SAMPLE_INTERVAL_SECONDS = 0.05
STOP_TIMEOUT_SECONDS = 30
HANDLER_TIMEOUT_SECONDS = 2


@dataclass(frozen=True)
class NodeOptions:
    node_binary: Path
    chain_directory: Path
    record_directory: Path
    data_directory: Path
    first_peer_address: Address
    node_address: Address
    api_address: Address
    anchor: str
    memory_budget: int
    max_peers: int | None
    retain_blocks: int | None
    buffered_writes: bool
    socket_executor: bool
    fault_interval: float | None
    reload_interval: float | None
    members: list[str]
    native_address: str | None
    fleet_key_file: str | None
    signers: list[str]
    signing_key_file: str | None
    rpc_address: Address | None
    seed: int

    @property
    def full_node_directory(self) -> Path:
        return self.data_directory / "full_node"

    @property
    def full_node_log_path(self) -> Path:
        return self.record_directory / "full_node.log"

    @property
    def socket_path(self) -> Path:
        return self.data_directory / "engine.sock"


def write_config(options: NodeOptions, rng: random.Random | None = None) -> Path:
    """With `rng`, shuffle the addresses and omit up to three liars."""
    reference = Reference.read_file(options.chain_directory)
    addresses = list(list_peer_addresses(reference, options.first_peer_address).values())
    if rng:
        for address in rng.sample(addresses[:-2], rng.randint(0, 3)):
            addresses.remove(address)
        rng.shuffle(addresses)
    is_native, preset = reference.protocol == "native", f"{reference.protocol}-regtest"
    peers = [f"{host}:{port}" for host, port in addresses]
    settings = {
        "chain": str(options.chain_directory / "chain.toml") if is_native else preset,
        "anchor_file": str(options.chain_directory / f"anchor-{options.anchor}.toml"),
        "data_directory": str(options.data_directory / "store"),
        "peers": peers + options.members,
        "sources": peers if options.signing_key_file else None,
        "native_listen_address": options.native_address,
        "fleet_key_file": options.fleet_key_file,
        "anchor.signers": options.signers,
        "signing_key_file": options.signing_key_file,
        "listen_address": "{}:{}".format(*options.node_address),
        "api_address": "{}:{}".format(*options.api_address),
        "memory_budget": f"{options.memory_budget}B",
        "max_peers": options.max_peers,
        "retain_blocks": options.retain_blocks,
        "executor_socket": str(options.socket_path) if options.socket_executor else None,
        "policy.buffered_writes": options.buffered_writes,
    }
    if options.rpc_address:
        settings |= {
            "sidecar": True,
            "full_node.rpc_address": "{}:{}".format(*options.rpc_address),
            "full_node.cookie_file": str(options.full_node_directory / "regtest/.cookie"),
        }
    lines = (f"{key} = {json.dumps(value)}\n" for key, value in settings.items() if value)
    path = options.record_directory / "node.toml"
    # The node may still be reading the file for the previous SIGHUP.
    path.with_suffix(".new").write_text("".join(lines))
    path.with_suffix(".new").replace(path)
    return path


def read_peak_rss(process_id: int) -> int:
    match = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) * 1024 if match else 0


def wait_for_handler(process: subprocess.Popen[bytes], signal_number: signal.Signals) -> None:
    """SIGTERM or SIGHUP kills any program between its exec and its first instructions."""
    deadline = time.monotonic() + HANDLER_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        match = re.search(r"SigCgt:\s+(\w+)", Path(f"/proc/{process.pid}/status").read_text())
        if match and int(match[1], 16) & (1 << (signal_number - 1)):
            return
        time.sleep(0.001)


def has_direct_file(process_id: int) -> bool:
    for path in Path(f"/proc/{process_id}/fdinfo").iterdir():
        with suppress(OSError):
            match = re.search(r"flags:\s+(\d+)", path.read_text())
            if match and int(match[1], 8) & os.O_DIRECT:
                return True
    return False


def measure_allocated_bytes(directory: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


class Supervisor:
    def __init__(self, options: NodeOptions, recorder: Recorder) -> None:
        self.options = options
        self.recorder = recorder
        self.rng = random.Random(options.seed)
        options.data_directory.mkdir(parents=True, exist_ok=True)
        self.config_path = write_config(options)
        self.log = (options.record_directory / "node.log").open("ab")
        self.is_stopping = False
        # A file, because a power cut restarts the supervisor.
        self.wipe_marker_path = options.record_directory / "full_node_wiped"
        recorder.write_event(
            "supervisor_start",
            memory_budget=options.memory_budget,
            retain_blocks=options.retain_blocks,
            socket_executor=options.socket_executor,
            sidecar=options.rpc_address is not None,
            has_fleet_key=options.fleet_key_file is not None,
            member_addresses=options.members,
            # `min-work` has no checkpoint, so only signatures can commit a block.
            needs_signatures=bool(options.signers)
            and not options.signing_key_file
            and options.anchor == "min-work",
        )
        signal.signal(signal.SIGTERM, self.request_stop)
        signal.signal(signal.SIGINT, self.request_stop)
        has_consumer = options.socket_executor or options.rpc_address
        self.consumer = self.start_consumer() if has_consumer else None
        self.node = self.start_node()

    def request_stop(self, *_: object) -> None:
        self.is_stopping = True

    def start_node(self) -> subprocess.Popen[bytes]:
        self.recorder.write_event("node_start")
        command = [self.options.node_binary, Path("run"), Path("--config"), self.config_path]
        return subprocess.Popen(command, stdout=self.log, stderr=self.log)

    def start_consumer(self) -> subprocess.Popen[bytes]:
        options = self.options
        if options.rpc_address:
            addresses = (options.rpc_address, options.node_address)
            return start_full_node(
                options.full_node_directory, *addresses, options.full_node_log_path
            )
        command = [sys.executable, str(Path(__file__).with_name("audit.py")), "consume"]
        command += [f"--socket={self.options.socket_path}"]
        command += [f"--position-file={self.options.data_directory / 'engine.json'}"]
        command += [f"--record-directory={self.options.record_directory}"]
        return subprocess.Popen(command, stdout=self.log, stderr=self.log)

    def stop_node(self, stop_signal: signal.Signals) -> None:
        if stop_signal == signal.SIGTERM:
            wait_for_handler(self.node, stop_signal)
        self.node.send_signal(stop_signal)
        with suppress(subprocess.TimeoutExpired):
            self.node.wait(STOP_TIMEOUT_SECONDS)
        self.node.kill()
        expected_code = 0 if stop_signal == signal.SIGTERM else -stop_signal
        self.recorder.write_event("node_exit", code=self.node.wait(), expected_code=expected_code)

    def reload_config(self) -> None:
        write_config(self.options, self.rng)
        wait_for_handler(self.node, signal.SIGHUP)
        self.node.send_signal(signal.SIGHUP)
        self.recorder.write_event("reload")

    def inject_fault(self) -> None:
        faults = ["kill", "kill", "kill_during_start", "terminate", "pause"]
        if self.options.rpc_address and not self.wipe_marker_path.exists():
            faults.append("wipe_full_node")
        fault = self.rng.choice(faults + ["kill_consumer"] * (2 if self.consumer else 0))
        self.recorder.write_event("fault", fault=fault)
        if fault == "pause":
            self.node.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.2, 3))
            self.node.send_signal(signal.SIGCONT)
        elif fault in ("kill_consumer", "wipe_full_node") and self.consumer:
            self.consumer.kill()
            self.consumer.wait()
            if fault == "wipe_full_node":
                shutil.rmtree(self.options.full_node_directory)
                self.wipe_marker_path.touch()
            self.consumer = self.start_consumer()
        else:
            self.stop_node(signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
            if fault == "kill_during_start":
                self.node = self.start_node()
                time.sleep(self.rng.uniform(0, 0.03))
                self.stop_node(signal.SIGKILL)
            self.node = self.start_node()

    def sample_process(self, duration: float) -> None:
        """Record the node for `duration` seconds. Each sample carries the uptime since the last."""
        sample_time = time.monotonic()
        end_time = sample_time + duration
        sample_count = 0
        while sample_time < end_time and not self.is_stopping:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            if (code := self.node.poll()) is not None:
                self.recorder.write_event("node_exit", code=code, expected_code=None)
                time.sleep(1)
                self.node = self.start_node()
            reload_interval = self.options.reload_interval
            if reload_interval and self.rng.random() < SAMPLE_INTERVAL_SECONDS / reload_interval:
                self.reload_config()
            sample_count += 1
            previous_time, sample_time = sample_time, time.monotonic()
            self.recorder.write_event(
                "process",
                uptime=sample_time - previous_time,
                peak_rss=read_peak_rss(self.node.pid),
                is_direct=sample_count % 20 == 0 and has_direct_file(self.node.pid),
            )

    def run(self) -> None:
        """Run until SIGTERM or SIGINT, then stop the node and verify its store."""
        interval = self.options.fault_interval
        try:
            while True:
                self.sample_process(interval * self.rng.uniform(0.2, 1.8) if interval else 1e9)
                if self.is_stopping:
                    break
                self.inject_fault()
        finally:
            self.stop_node(signal.SIGTERM)
            if self.consumer:
                self.consumer.kill()
                self.consumer.wait()
        if self.options.rpc_address:
            record_tips(self.options.full_node_log_path, self.recorder)
        command = [str(self.options.node_binary), "verify", f"--config={self.config_path}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        output = (result.stdout + result.stderr)[-2000:]
        disk_bytes = measure_allocated_bytes(self.options.data_directory / "store")
        self.recorder.write_event("disk", allocated_bytes=disk_bytes)
        self.recorder.write_event("verify", code=result.returncode, output=output)
