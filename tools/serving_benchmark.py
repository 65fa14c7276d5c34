#!/usr/bin/env python3
"""Measures how fast an archive on few cores serves bodies from its disk to pruned nodes."""

import argparse
import contextlib
import os
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

TIMEOUT_SECONDS = 600
SAMPLE_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True)
class Sample:
    """The archive's totals at one time."""

    seconds: float
    cpu_seconds: float
    served_bytes: float
    read_bytes: int


def allocate_address() -> str:
    """Returns a free loopback address."""
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def run_process(
    command: Sequence[str | Path], cores: list[int]
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` on `cores` until the context ends."""
    with subprocess.Popen(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *command],
        stdout=subprocess.DEVNULL,
        env={**os.environ, "RUST_LOG": "error"},
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def write_config(
    directory: Path, chain_directory: Path, peer_address: str, keys: str
) -> Path:
    """Writes the config of a node in `directory`, with the additional top-level `keys`."""
    directory.mkdir()
    path = directory / "chainsync.toml"
    path.write_text(
        f'chain = "{chain_directory}/chain.toml"\ndata_directory = "data"\n'
        f'anchor_file = "{chain_directory}/anchor-checkpoint-list.toml"\n'
        f'peers = ["{peer_address}"]\nmax_tip_age = "1d"\n{keys}'
    )
    return path


def take_sample(process_id: int, api_address: str) -> Sample:
    """Reads the archive's CPU time, served bytes and bytes read from the disk."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{api_address}/metrics") as response:
        lines = response.read().decode().splitlines()
    served = next(
        line for line in lines if line.startswith("chainsync_served_bytes_total ")
    )
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    io_words = Path(f"/proc/{process_id}/io").read_text().split()
    read_bytes = int(io_words[io_words.index("read_bytes:") + 1])
    return Sample(time.monotonic(), cpu_seconds, float(served.split()[1]), read_bytes)


def collect_samples(
    arguments: argparse.Namespace, stack: contextlib.ExitStack
) -> list[Sample]:
    """Fills an archive, restarts it on its own cores, and samples it while the clients sync."""
    archive_root, client_root = (
        Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent))).resolve()
        for parent in (arguments.archive_directory, arguments.client_directory)
    )
    node, testbed = (
        arguments.binary_directory / it for it in ("chainsync", "chainsync-testbed")
    )
    cores = sorted(os.sched_getaffinity(0))
    archive_cores, other_cores = cores[: arguments.cores], cores[arguments.cores :]
    chain_directory = archive_root / "chain"
    peer_address, listen_address, api_address = (allocate_address() for _ in range(3))
    options = (
        f"--blocks {arguments.blocks} --anchor-height {arguments.blocks} --tip-time now"
    )
    subprocess.run(
        [testbed, "generate", "--output", chain_directory, "--mean", arguments.mean]
        + options.split(),
        check=True,
        capture_output=True,
    )
    keys = f'listen_address = "{listen_address}"\napi_address = "{api_address}"\n'
    config = write_config(archive_root / "archive", chain_directory, peer_address, keys)
    archive_command = [arguments.archive_binary or node, "run", "--config", config]
    plan = chain_directory / "plan.toml"
    with run_process(
        [testbed, "peer", "--plan", plan, "--listen", peer_address], other_cores
    ):
        subprocess.run(
            [*archive_command, "--exit-at-tip"],
            check=True,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
        )
    archive = stack.enter_context(run_process(archive_command, archive_cores))
    time.sleep(1)
    clients = []
    for index in range(arguments.clients):
        keys = 'api_address = "127.0.0.1:0"\nretain_blocks = 1\n'
        keys += f'memory_budget = "{arguments.client_budget}"\n'
        config = write_config(
            client_root / str(index), chain_directory, listen_address, keys
        )
        command = [node, "run", "--config", config, "--exit-at-tip"]
        clients.append(stack.enter_context(run_process(command, other_cores)))
    samples = [take_sample(archive.pid, api_address)]
    while any(client.poll() is None for client in clients):
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        samples.append(take_sample(archive.pid, api_address))
        if samples[-1].seconds - samples[0].seconds > TIMEOUT_SECONDS:
            raise TimeoutError(f"the clients did not finish in {TIMEOUT_SECONDS} s")
    if any(client.returncode for client in clients):
        raise RuntimeError("a client failed")
    return samples


def main() -> None:
    """Prints the rate and the CPU cost from 15% to 85% of the served bytes, and all reads."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument(
        "--archive-binary", type=Path, help="another chainsync for the archive"
    )
    parser.add_argument("--archive-directory", type=Path, default=Path("target"))
    parser.add_argument("--client-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--blocks", type=int, default=10_000)
    parser.add_argument("--mean", default="1MB", help="mean body length")
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--cores", type=int, default=2, help="cores of the archive")
    parser.add_argument("--client-budget", default="2GB", help="memory_budget of each")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        samples = collect_samples(arguments, stack)
    read_count = arguments.clients * samples[-1].read_bytes / samples[-1].served_bytes
    first, last = (
        next(
            it
            for it in samples
            if it.served_bytes >= fraction * samples[-1].served_bytes
        )
        for fraction in (0.15, 0.85)
    )
    gigabytes = (last.served_bytes - first.served_bytes) / 1e9
    print(
        f"{gigabytes / (last.seconds - first.seconds):.2f} GB/s, "
        f"{(last.cpu_seconds - first.cpu_seconds) / gigabytes:.2f} CPU s per GB, "
        f"{read_count:.1f} reads of each body"
    )


if __name__ == "__main__":
    main()
