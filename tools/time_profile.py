#!/usr/bin/env python3
"""Measures where the time of a testbed run with one node goes.

`record` runs the testbed from the directory that gets the node's store, and samples the
node's status and /proc. `summarize` prints the figures of such a trace.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

Record = dict[str, Any]

STATUS_INTERVAL_SECONDS = 0.025
SYSTEM_INTERVAL_SECONDS = 1.0
STATUS_FIELDS = (
    "committed_height",
    "downloaded_height",
    "commit_limit",
    "header_height",
    "bottleneck",
    "peer_count",
    "buffered_bytes",
    "state",
)
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Indexes in /proc/PID/stat after the name, in a cpu line of /proc/stat, and in a disk's stat.
PARENT_INDEX, CPU_TICKS, START_INDEX, RSS_INDEX = 1, slice(11, 13), 19, 21
IDLE_TICKS, STEAL_INDEX = slice(3, 5), 7
WRITTEN_SECTORS_INDEX, BUSY_MILLISECONDS_INDEX = 6, 9


def fetch_text(address: str, path: str) -> str:
    """Returns the node's reply to GET path."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=5) as response:
        return str(response.read().decode())


def read_stat(process: Path) -> list[str]:
    """Returns the fields of a process's stat that follow its name."""
    return (process / "stat").read_text().rpartition(")")[2].split()


def list_children(process_id: int) -> dict[Path, list[str]]:
    """Returns the directory in /proc and the command line of each child."""
    children = {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if int(read_stat(path)[PARENT_INDEX]) == process_id:
                children[path] = (path / "cmdline").read_text().split("\0")
        except OSError:
            continue
    return children


def wait_for_node(testbed: subprocess.Popen[bytes]) -> tuple[Path, str]:
    """Returns the node's directory in /proc and its api_address."""
    while testbed.poll() is None:
        for process, arguments in list_children(testbed.pid).items():
            if arguments[1:3] == ["run", "--config"]:
                config = tomllib.loads(Path(arguments[3]).read_text())
                return process, config["api_address"]
        time.sleep(STATUS_INTERVAL_SECONDS)
    sys.exit("the testbed exited before it started a node")


def sample_system(node: Path, testbed: list[Path], address: str) -> Record:
    """Returns the kernel's counters, and the node's requests in flight and sync times."""
    threads = {}
    for task in (node / "task").iterdir():
        run_ns, queue_ns, _ = map(int, (task / "schedstat").read_text().split())
        threads[task.name] = [(task / "comm").read_text().strip(), run_ns, queue_ns]
    device = os.stat(".").st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    peers = json.loads(fetch_text(address, "/peers"))
    metrics = fetch_text(address, "/metrics").splitlines()
    return {
        "threads": threads,
        "node_ticks": sum(map(int, read_stat(node)[CPU_TICKS])),
        "testbed_ticks": sum(
            int(n) for it in testbed for n in read_stat(it)[CPU_TICKS]
        ),
        "io": dict(it.split(": ") for it in (node / "io").read_text().splitlines()),
        "rss_pages": int(read_stat(node)[RSS_INDEX]),
        "cpus": {
            it[0]: list(map(int, it[1:9])) for it in lines if it[0].startswith("cpu")
        },
        "disk": list(map(int, disk.read_text().split())),
        "load": float(Path("/proc/loadavg").read_text().split()[0]),
        "in_flight_bytes": sum(peer["in_flight_bytes"] or 0 for peer in peers),
        "metrics": [it for it in metrics if it.startswith("chainsync_fsync")],
    }


def record_run(command: list[str], trace: TextIO) -> int:
    """Writes one JSON line for each sample, and returns the exit code of command."""
    testbed = subprocess.Popen(command)
    node, address = wait_for_node(testbed)
    start_time = int(read_stat(node)[START_INDEX]) / TICKS_PER_SECOND
    others = [
        Path(f"/proc/{testbed.pid}"),
        *(list_children(testbed.pid).keys() - {node}),
    ]
    print(json.dumps({"cores": sorted(os.sched_getaffinity(0))}), file=trace)
    system_due = 0.0
    while testbed.poll() is None and node.exists():
        try:
            status = json.loads(fetch_text(address, "/status"))
            now = time.clock_gettime(time.CLOCK_BOOTTIME) - start_time
            record = {name: status[name] for name in STATUS_FIELDS}
            record |= status["counters"] | {"time": round(now, 4)}
            if now >= system_due:
                system_due = now + SYSTEM_INTERVAL_SECONDS
                record["system"] = sample_system(node, others, address)
            print(json.dumps(record), file=trace, flush=True)
        except OSError:
            # The node does not listen yet, or a thread or the node has just ended.
            pass
        time.sleep(STATUS_INTERVAL_SECONDS)
    return testbed.wait()


def format_percentiles(values: list[float], fractions: tuple[float, ...]) -> str:
    """Returns the values at each of fractions, as text."""
    values = sorted(values)
    return ", ".join(
        f"{it:.0%}: {values[round(it * (len(values) - 1))]:.3f}" for it in fractions
    )


def print_phases(samples: list[Record]) -> None:
    """Prints when each height and counter began, and reached parts of its last value."""
    for name in ("peer_count", "header_height", "stored_bytes", "committed_height"):
        last = max(it[name] for it in samples)
        goals = [1, last / 10, last / 2, last * 0.9, last]
        times = [
            next(it["time"] for it in samples if it[name] >= goal) for goal in goals
        ]
        print(f"{name} reaches 1, 10%, 50%, 90% and {last} after {times} s")
    pairs = itertools.pairwise(samples)
    times = [
        b["time"] for a, b in pairs if b["committed_height"] > a["committed_height"]
    ]
    gaps = [b - a for a, b in itertools.pairwise(times)]
    print(f"{len(gaps)} commit gaps, s: {format_percentiles(gaps, (0.5, 0.99, 1))}")


def print_link_shares(samples: list[Record], link_rate: float) -> None:
    """Divides the link's time by its content, and its idle time by the node's bottleneck."""
    last, idle_seconds = samples[-1], Counter[str]()
    for name in ("stored_bytes", "body_bytes", "header_bytes"):
        print(f"{name}: {last[name] / link_rate:.1f} s of the link")
    for a, b in itertools.pairwise(samples):
        byte_count = sum(b[name] - a[name] for name in ("body_bytes", "header_bytes"))
        idle_seconds[b["bottleneck"]] += b["time"] - a["time"] - byte_count / link_rate
    print(
        "other link time by bottleneck, s:",
        {k: round(v, 1) for k, v in idle_seconds.items()},
    )


def print_system_shares(samples: list[Record], cores: list[int]) -> None:
    """Prints the use of the cores and the disk between the first and the last sample."""
    samples = [it for it in samples if "system" in it]
    first, last = samples[0]["system"], samples[-1]["system"]
    duration = samples[-1]["time"] - samples[0]["time"]

    def compute_rate(select: Callable[[Record], float]) -> float:
        return float((select(last) - select(first)) / duration)

    def count_busy_ticks(system: Record, names: list[str]) -> float:
        return float(
            sum(
                sum(system["cpus"][it]) - sum(system["cpus"][it][IDLE_TICKS])
                for it in names
            )
        )

    own = [f"cpu{it}" for it in cores]
    for name, select in {
        "node": lambda it: it["node_ticks"],
        "testbed": lambda it: it["testbed_ticks"],
        f"the run's {len(cores)} cores": lambda it: count_busy_ticks(it, own),
        "stolen from those": lambda it: sum(
            it["cpus"][cpu][STEAL_INDEX] for cpu in own
        ),
        "all cores": lambda it: count_busy_ticks(it, ["cpu"]),
    }.items():
        print(f"busy cores, {name}: {compute_rate(select) / TICKS_PER_SECOND:.2f}")
    running, queued = Counter[str](), Counter[str]()
    for name, run_ns, queue_ns in last["threads"].values():
        running[name] += run_ns
        queued[name] += queue_ns
    for name, run_ns in running.most_common(6):
        shares = [it / 1e9 / duration for it in (run_ns, queued[name])]
        print(f"{name} threads: {shares[0]:.3f} cores running, {shares[1]:.3f} queued")
    own_rate = compute_rate(lambda it: int(it["io"]["write_bytes"]))
    total_rate = compute_rate(lambda it: it["disk"][WRITTEN_SECTORS_INDEX] * 512)
    busy_share = compute_rate(lambda it: it["disk"][BUSY_MILLISECONDS_INDEX]) / 1000
    print(
        f"disk: {busy_share:.1%} busy, {total_rate / 1e6:.0f} MB/s, {own_rate / 1e6:.0f} by the node"
    )
    rate = (samples[-1]["body_bytes"] - samples[0]["body_bytes"]) / duration
    delays = [it["system"]["in_flight_bytes"] / rate for it in samples]
    print("bytes in flight over the rate, s:", format_percentiles(delays, (0.5, 0.99)))
    loads = [it["system"]["load"] for it in samples]
    print("load average:", format_percentiles(loads, (0, 0.5, 1)))
    print(*last["metrics"], sep="\n")


def main() -> int:
    """Runs the subcommand."""
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="name", required=True)
    record, summarize = map(commands.add_parser, ("record", "summarize"))
    for subparser in (record, summarize):
        subparser.add_argument("trace", type=Path)
    record.add_argument(
        "command", nargs=argparse.REMAINDER, help="chainsync-testbed run ..."
    )
    summarize.add_argument(
        "--link-rate", type=float, required=True, help="bytes per second"
    )
    arguments = parser.parse_args()
    if arguments.name == "record":
        with arguments.trace.open("w") as trace:
            return record_run(arguments.command, trace)
    header, *samples = map(json.loads, arguments.trace.read_text().splitlines())
    print_phases(samples)
    height = 0.9 * samples[-1]["committed_height"]
    samples = [it for it in samples if it["committed_height"] <= height]
    print(f"up to 90% of the commits, {samples[-1]['time']:.1f} s:")
    print_link_shares(samples, arguments.link_rate)
    print_system_shares(samples, header["cores"])
    return 0


if __name__ == "__main__":
    sys.exit(main())
