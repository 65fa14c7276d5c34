"""One host's part in a run of a fleet: a bootstrap, a time at the tip, and optionally a rejoin.

Every host sends each other the times at which its node became ready. All compute the end of each
phase from those, so no node stops while another still needs it.
"""

import lzma
import math
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import TextIO

from deployment import Deployment, run_processes
from host_trace import record_host
from node_trace import sample_node, write_peers, write_record

HEARTBEAT_PORT = 9339
# The run's start time, the sender's index, and its ready time in each phase, or infinity.
HEARTBEAT = struct.Struct("!QIdd")
HEARTBEAT_INTERVAL_SECONDS = 5.0
BOOTSTRAP, REJOIN = PHASES = ("bootstrap", "rejoin")
# A phase ends this long after its last node was ready, at the earliest, so that every host knows.
MIN_END_DELAY_SECONDS = 3 * HEARTBEAT_INTERVAL_SECONDS
# Once this fraction is ready, the others have STRAGGLER_TIMEOUT_SECONDS.
READY_FRACTION, STRAGGLER_TIMEOUT_SECONDS = 0.95, 45.0
# Processes outlive the end by this long, so that every host has taken its last sample.
STOP_DELAY_SECONDS = 2.0
SAMPLE_INTERVAL_SECONDS, PEER_INTERVAL_SECONDS = 0.5, 30.0


def compute_end_time(ready_times: Sequence[float], delay_seconds: float) -> float:
    """Returns the end of a phase. A node that is not ready has an infinite ready time."""
    times = sorted(ready_times)
    straggler_deadline = (
        times[math.ceil(READY_FRACTION * len(times)) - 1] + STRAGGLER_TIMEOUT_SECONDS
    )
    return min(times[-1], straggler_deadline) + max(
        delay_seconds, MIN_END_DELAY_SECONDS
    )


def wait_until(get_time: Callable[[], float]) -> None:
    """Sleeps until the Unix time get_time(), which may change meanwhile."""
    while (remaining_seconds := get_time() - time.time()) > 0:
        time.sleep(min(remaining_seconds, SAMPLE_INTERVAL_SECONDS))


class FleetRun:
    """Writes host.jsonl.xz to output_directory, and PHASE.jsonl.xz for each start of the node."""

    def __init__(
        self,
        deployment: Deployment,
        host: str,
        output_directory: Path,
        tip_seconds: float,
        rejoin_hosts: Sequence[str],
    ) -> None:
        assert deployment.start_time
        self.deployment, self.start_time = deployment, deployment.start_time
        self.host, self.output_directory = host, output_directory
        self.tip_seconds, self.rejoin_hosts = tip_seconds, rejoin_hosts
        self.hosts = deployment.node_hosts + deployment.peer_hosts
        self.ready_times = {host: [math.inf] * len(PHASES) for host in self.hosts}
        self.stop_event = Event()
        output_directory.mkdir(parents=True, exist_ok=True)

    def compute_bootstrap_end(self) -> float:
        """Returns when the time at the tip ends, as far as this host knows."""
        times = [self.ready_times[host][0] for host in self.deployment.node_hosts]
        deadline = self.start_time + self.deployment.timeout_seconds
        return min(compute_end_time(times, self.tip_seconds), deadline)

    def compute_run_end(self) -> float:
        """Returns when the last phase ends, as far as this host knows."""
        if not self.rejoin_hosts:
            return self.compute_bootstrap_end()
        times = [self.ready_times[host][1] for host in self.rejoin_hosts]
        deadline = self.start_time + self.deployment.timeout_seconds
        return min(compute_end_time(times, 0), deadline)

    def exchange_heartbeats(self) -> None:
        """Sends the other hosts a heartbeat in turn, and receives theirs, until stop_event."""
        own_index = target_index = self.hosts.index(self.host)
        addresses = [(socket.gethostbyname(it), HEARTBEAT_PORT) for it in self.hosts]
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
            endpoint.bind(("0.0.0.0", HEARTBEAT_PORT))
            endpoint.setblocking(False)
            while not self.stop_event.wait(
                HEARTBEAT_INTERVAL_SECONDS / len(self.hosts)
            ):
                target_index = (target_index + 1) % len(self.hosts)
                fields = self.start_time, own_index, *self.ready_times[self.host]
                with suppress(OSError):
                    endpoint.sendto(HEARTBEAT.pack(*fields), addresses[target_index])
                with suppress(OSError, struct.error):
                    while True:
                        start_time, index, *times = HEARTBEAT.unpack(endpoint.recv(64))
                        if start_time == self.start_time and index != own_index:
                            self.ready_times[self.hosts[index]] = times

    @contextmanager
    def open_trace(self, name: str) -> Iterator[TextIO]:
        """Opens NAME.jsonl, which compress_traces replaces after the run."""
        with (self.output_directory / f"{name}.jsonl").open("w") as trace:
            yield trace

    def compress_traces(self) -> None:
        """Replaces each trace by its .xz file."""
        for path in self.output_directory.glob("*.jsonl"):
            path.with_suffix(".jsonl.xz").write_bytes(lzma.compress(path.read_bytes()))
            path.unlink()

    @contextmanager
    def run_threads(self) -> Iterator[None]:
        """Exchanges heartbeats and records the host while the context is open."""
        with self.open_trace("host") as trace, ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(self.exchange_heartbeats),
                executor.submit(record_host, self.deployment, trace, self.stop_event),
            ]
            try:
                yield
            finally:
                self.stop_event.set()
        self.compress_traces()
        for future in futures:
            future.result()

    def run_peers(self, commands: Sequence[Sequence[str]]) -> None:
        """Runs the scripted peers of this host until the run ends."""
        with self.run_threads(), run_processes(commands, subprocess.PIPE) as processes:
            with self.open_trace("peers") as trace:
                for process in processes:
                    assert process.stdout
                    is_listening = bool(process.stdout.readline())
                    write_record(trace, "listening" if is_listening else "exit")
            wait_until(lambda: self.compute_run_end() + STOP_DELAY_SECONDS)

    def run_member(self, command: Sequence[str], data_directory: Path) -> None:
        """Runs this host's node from the start time until the run ends."""
        if data_directory.exists():
            raise FileExistsError(
                f"--data-directory {data_directory} exists; remove it"
            )
        with self.run_threads():
            wait_until(lambda: self.start_time)
            if self.host not in self.rejoin_hosts:
                self.run_node(command, BOOTSTRAP, self.compute_run_end)
                return
            self.run_node(command, BOOTSTRAP, self.compute_bootstrap_end)
            shutil.rmtree(data_directory)
            if time.time() < self.compute_run_end():
                self.run_node(command, REJOIN, self.compute_run_end)

    def run_node(
        self, command: Sequence[str], phase: str, get_end_time: Callable[[], float]
    ) -> None:
        """Runs and records the node until get_end_time(), and notes when it is first ready."""
        ready_times, index = self.ready_times[self.host], PHASES.index(phase)
        with self.open_trace(phase) as trace, run_processes([command]) as (node,):
            for status in sample_node(
                node, trace, SAMPLE_INTERVAL_SECONDS, PEER_INTERVAL_SECONDS
            ):
                if status.get("state") == "synced":
                    ready_times[index] = min(ready_times[index], time.time())
                if time.time() >= get_end_time():
                    write_peers(trace)
                    write_record(trace, "stop")
                    break
            wait_until(lambda: get_end_time() + STOP_DELAY_SECONDS)
