#!/usr/bin/env python3
"""Measures where the time of a one-node testbed run goes."""

import argparse
import json
import os
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any, TextIO

Record = dict[str, Any]
STATUS_INTERVAL_SECONDS = 0.025
SYSTEM_INTERVAL_SECONDS = 1.0
STATUS_FIELDS = ("committed_height", "downloaded_height", "commit_limit", "header_height", "bottleneck", "peer_count", "buffered_bytes", "state")


def fetch_text(address: str, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=5) as response:
        return str(response.read().decode())


def list_children(process_id: int) -> list[Path]:
    paths = Path("/proc").glob("[0-9]*")
    children = []
    for path in paths:
        try:
            if int(read_stat(path)[1]) == process_id:
                children.append(path)
        except OSError:
            continue
    return children


def read_stat(process: Path) -> list[str]:
    return (process / "stat").read_text().rpartition(")")[2].split()


def find_node(testbed: subprocess.Popen[bytes]) -> tuple[Path, str]:
    while testbed.poll() is None:
        for process in list_children(testbed.pid):
            try:
                arguments = (process / "cmdline").read_text().split("\0")
            except OSError:
                continue
            if arguments[1:3] == ["run", "--config"]:
                return process, tomllib.loads(Path(arguments[3]).read_text())["api_address"]
        time.sleep(STATUS_INTERVAL_SECONDS)
    sys.exit("the testbed exited before it started a node")


def sample_system(node: Path, others: list[Path], address: str, device: str) -> Record:
    threads = {}
    for task in (node / "task").iterdir():
        run_ns, queue_ns, _ = (task / "schedstat").read_text().split()
        threads[task.name] = [(task / "comm").read_text().strip(), int(run_ns), int(queue_ns)]
    peers = json.loads(fetch_text(address, "/peers"))
    return {
        "threads": threads,
        "node_ticks": sum(map(int, read_stat(node)[11:13])),
        "testbed_ticks": sum(int(t) for p in others for t in read_stat(p)[11:13]),
        "io": dict(line.split(": ") for line in (node / "io").read_text().splitlines()),
        "rss_pages": int(read_stat(node)[21]),
        "cpus": {f[0]: list(map(int, f[1:9])) for f in map(str.split, Path("/proc/stat").read_text().splitlines()) if f[0].startswith("cpu")},
        "disk": list(map(int, Path(f"/sys/dev/block/{device}/stat").read_text().split())),
        "load": float(Path("/proc/loadavg").read_text().split()[0]),
        "in_flight_bytes": sum(peer["in_flight_bytes"] or 0 for peer in peers),
        "metrics": [l for l in fetch_text(address, "/metrics").splitlines() if l.startswith("chainsync_fsync")],
    }


def record_run(command: list[str], trace: TextIO, device: str) -> int:
    testbed = subprocess.Popen(command)
    node, address = find_node(testbed)
    start = int(read_stat(node)[19]) / os.sysconf("SC_CLK_TCK")
    others = [p for p in list_children(testbed.pid) if p != node] + [Path(f"/proc/{testbed.pid}")]
    print(json.dumps({"cores": sorted(os.sched_getaffinity(0)), "unix": time.time()}), file=trace)
    system_due = 0.0
    while testbed.poll() is None and node.exists():
        try:
            status = json.loads(fetch_text(address, "/status"))
            now = time.clock_gettime(time.CLOCK_BOOTTIME) - start
            record = {"time": round(now, 4), **{k: status[k] for k in STATUS_FIELDS}, **status["counters"]}
            if now >= system_due:
                system_due = now + SYSTEM_INTERVAL_SECONDS
                record["system"] = sample_system(node, others, address, device)
            print(json.dumps(record), file=trace, flush=True)
        except OSError:
            pass
        time.sleep(STATUS_INTERVAL_SECONDS)
    return testbed.wait()


if __name__ == "__main__":
    dev = os.stat(".").st_dev
    sys.exit(record_run(sys.argv[2:], open(sys.argv[1], "w"), f"{os.major(dev)}:{os.minor(dev)}"))
