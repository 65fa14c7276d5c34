"""Records a running node as JSON lines, and checks the promises on such a trace."""

import http.client
import json
import lzma
import math
import os
import statistics
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TextIO

from deployment import Deployment

API_URL = "http://127.0.0.1:9334"
SAMPLE_INTERVAL_SECONDS = 0.1
# An unchanged height and the peer list are written at these intervals.
IDLE_INTERVAL_SECONDS = 1.0
PEER_INTERVAL_SECONDS = 10.0
MAX_COMMIT_GAP_SECONDS = 30.0
RSS_ALLOWANCE_BYTES = 64 << 20
# The parts of the chain's bytes at which the start-up ends and the tail begins.
MILESTONE_FRACTIONS = (0.1, 0.9)

Record = dict[str, Any]


def fetch_json(path: str) -> Any:
    """Returns the local node's reply to GET path, or None if it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(API_URL + path, timeout=5) as response:
            return json.load(response)
    except (OSError, http.client.HTTPException):
        return None


def read_peak_rss_bytes(process_id: int) -> int:
    """Returns the kernel's high-water mark, or 0 once the process has exited."""
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(
        (int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM")), 0
    )


def read_cpu_seconds(process_id: int) -> float:
    """Returns the user and system time of a process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def write_record(trace: TextIO, kind: str, **fields: Any) -> None:
    """Appends one line to trace."""
    print(
        json.dumps({"kind": kind, "time": round(time.time(), 3), **fields}),
        file=trace,
        flush=True,
    )


def write_peers(trace: TextIO) -> None:
    """Appends the node's connected and banned peers, and its latest arrivals, to trace."""
    peers = fetch_json("/peers") or []
    peers = [peer for peer in peers if peer["state"] in ("connected", "banned")]
    write_record(trace, "peers", peers=peers, arrivals=fetch_json("/arrivals") or [])


def sample_node(
    node: subprocess.Popen[str],
    trace: TextIO,
    interval_seconds: float = SAMPLE_INTERVAL_SECONDS,
    peer_interval_seconds: float = PEER_INTERVAL_SECONDS,
) -> Iterator[Record]:
    """Appends samples to trace until node exits. Yields each status, or {} for no answer."""
    write_record(trace, "start")
    progress, status_due, peers_due = None, 0.0, 0.0
    while node.poll() is None:
        now, status = time.monotonic(), fetch_json("/status") or {}
        new_progress = status.get("committed_height"), status.get("state")
        if status and (new_progress != progress or now >= status_due):
            progress, status_due = new_progress, now + IDLE_INTERVAL_SECONDS
            status["peak_rss_bytes"] = read_peak_rss_bytes(node.pid)
            status["cpu_seconds"] = read_cpu_seconds(node.pid)
            write_record(trace, "status", **status)
            if now >= peers_due:
                peers_due = now + peer_interval_seconds
                write_peers(trace)
        yield status
        time.sleep(max(now + interval_seconds - time.monotonic(), 0))
    write_record(trace, "exit", code=node.returncode)


def record_node(
    node: subprocess.Popen[str], deployment: Deployment, trace: TextIO
) -> bool:
    """Samples node until it commits the target height (True), exits or times out (False)."""
    deadline = time.monotonic() + deployment.timeout_seconds
    for status in sample_node(node, trace):
        if status and status["committed_height"] >= deployment.target_height:
            write_peers(trace)
            return True
        if time.monotonic() >= deadline:
            write_record(trace, "timeout")
            break
    return False


def compute_percentiles(times: list[float], node_count: int) -> dict[str, float]:
    """Returns the percentiles over node_count nodes that the finished ones' times reach."""
    ranks = {
        "min": 1,
        "p50": node_count / 2,
        "p95": node_count * 0.95,
        "max": node_count,
    }
    indices = {name: math.ceil(rank) - 1 for name, rank in ranks.items()}
    return {name: sorted(times)[i] for name, i in indices.items() if i < len(times)}


def count_cross_site_copies(
    traffic: list[tuple[str | None, dict[str, int]]], deployment: Deployment
) -> dict[str, float]:
    """Returns the copies that entered each site. traffic has each node's site and site_bytes."""
    totals = Counter[str]()
    for site, site_bytes in traffic:
        if site is not None:
            totals[site] += sum(site_bytes.values()) - site_bytes.get(site, 0)
    return {
        site: total / deployment.target_body_bytes for site, total in totals.items()
    }


@dataclass
class NodeSummary:
    """The figures of one trace. Times count from the node's first start."""

    name: str
    finish_seconds: float | None = None
    first_commit_seconds: float | None = None
    milestone_seconds: list[float] = field(default_factory=list)
    max_commit_gap_seconds: float = 0.0
    peak_rss_bytes: int = 0
    cpu_seconds: float = 0.0
    redundant_ratio: float = 0.0
    restart_count: int = 0
    hostile_peers_banned: int = 0
    site: str | None = None
    site_bytes: dict[str, int] = field(default_factory=dict)
    violations: list[str] = field(default_factory=list)


def compute_phases(
    nodes: list[NodeSummary], deployment: Deployment
) -> dict[str, float]:
    """Returns the median start-up, steady rate and tail of the nodes that never restarted.

    Each is relative to the time at the downlink's rate, as in the simulator's report.
    """
    rate, (first, last) = deployment.downlink_bytes_per_second, MILESTONE_FRACTIONS
    times = [
        (*node.milestone_seconds, node.finish_seconds)
        for node in nodes
        if node.finish_seconds is not None and not node.restart_count
    ]
    times = [(start, end, finish) for start, end, finish in times if start < end]
    if not rate or not times:
        return {}
    bound = deployment.target_body_bytes / rate
    start_seconds = statistics.median(start for start, _, _ in times)
    steady_seconds = statistics.median(end - start for start, end, _ in times)
    tail_seconds = statistics.median(finish - end for _, end, finish in times)
    return {
        "startup_seconds": start_seconds - first * bound,
        "steady_rate": (last - first) * bound / steady_seconds,
        "tail_seconds": tail_seconds - (1 - last) * bound,
    }


class TraceChecker:
    """Compares traces with the honest chain of a deployment."""

    def __init__(self, deployment: Deployment) -> None:
        self.target_height = deployment.target_height
        self.target_body_bytes = deployment.target_body_bytes
        text = (deployment.directory / "blocks.csv").read_text()
        self.column_names, *self.block_rows = text.splitlines()
        hostile_peers = [peer for peer in deployment.peers if not peer.is_honest]
        self.hostile_addresses = {f"{peer.host}:{peer.port}" for peer in hostile_peers}

    def check_status(self, status: Record, previous_height: int) -> list[str]:
        """Returns the names of the rules that one sample breaks."""
        height, budget = status["committed_height"], status["memory_budget_bytes"]
        block, executed_block = (
            self.get_block(height),
            self.get_block(status["executed_height"]),
        )
        has_digest = status["state_digest"] is not None
        is_broken = {
            "height_regression": height < previous_height,
            "wrong_hash": status["committed_hash"] != block.get("hash"),
            "wrong_state_digest": has_digest
            and status["state_digest"] != executed_block.get("state_digest"),
            "buffered_bytes_above_budget": status["peak_buffered_bytes"] > budget,
            "rss_above_limit": status["peak_rss_bytes"] > budget + RSS_ALLOWANCE_BYTES,
        }
        return [rule for rule, value in is_broken.items() if value]

    def get_block(self, height: int) -> dict[str, str]:
        """Returns the honest block at height; empty above the tip."""
        if height >= len(self.block_rows):
            return {}
        values = self.block_rows[height].split(",")
        return dict(zip(self.column_names.split(","), values, strict=True))

    def summarize_trace(
        self, name: str, records: list[Record], outages: list[tuple[float, float]]
    ) -> NodeSummary:
        """Checks records. A wait for a commit excludes outages, given in Unix seconds."""
        summary, evidence = NodeSummary(name), dict[str, str]()
        banned_addresses = set[str]()
        start_time = wait_start = records[0]["time"]
        height = 0
        earlier_site_bytes = Counter[str]()
        for record in records[1:]:
            now, rules = record["time"], []
            if record["kind"] == "start":
                summary.restart_count += 1
                earlier_site_bytes = Counter(summary.site_bytes)
                wait_start = now
            elif record["kind"] == "peers":
                banned = (peer for peer in record["peers"] if peer["state"] == "banned")
                banned_addresses.update(peer["address"] for peer in banned)
            elif record["kind"] in ("status", "stop"):
                overlaps = (
                    min(end, now) - max(start, wait_start) for start, end in outages
                )
                wait = now - wait_start - sum(max(overlap, 0.0) for overlap in overlaps)
                if wait > MAX_COMMIT_GAP_SECONDS:
                    rules.append("commit_gap" if height else "late_first_commit")
                if height:
                    summary.max_commit_gap_seconds = max(
                        summary.max_commit_gap_seconds, wait
                    )
            else:
                rules = ["unexpected_exit" if record["kind"] == "exit" else "timeout"]
            if record["kind"] == "status":
                rules += self.check_status(record, height)
                if record["committed_height"] > height:
                    height, wait_start = record["committed_height"], now
                    summary.first_commit_seconds = (
                        summary.first_commit_seconds or now - start_time
                    )
                self.update_figures(summary, record, now - start_time)
                summary.site = record.get("site")
                summary.site_bytes = dict(
                    earlier_site_bytes + Counter(record.get("site_bytes"))
                )
            for rule in rules:
                evidence.setdefault(
                    rule, f"at {now - start_time:.1f} s, height {height}"
                )
        if honest_addresses := banned_addresses - self.hostile_addresses:
            evidence["honest_peer_banned"] = ", ".join(sorted(honest_addresses))
        summary.hostile_peers_banned = len(banned_addresses & self.hostile_addresses)
        summary.violations = [f"{rule}: {text}" for rule, text in evidence.items()]
        return summary

    def update_figures(
        self, summary: NodeSummary, status: Record, elapsed: float
    ) -> None:
        """Adds one sample, taken elapsed seconds after the first start, to summary."""
        summary.peak_rss_bytes = max(summary.peak_rss_bytes, status["peak_rss_bytes"])
        summary.cpu_seconds = status.get("cpu_seconds", 0.0)
        block = self.get_block(status["committed_height"])
        for fraction in MILESTONE_FRACTIONS[len(summary.milestone_seconds) :]:
            if (
                int(block.get("total_body_bytes", 0))
                >= fraction * self.target_body_bytes
            ):
                summary.milestone_seconds.append(elapsed)
        if stored_bytes := status["counters"]["stored_bytes"]:
            summary.redundant_ratio = (
                status["counters"]["body_bytes"] / stored_bytes - 1
            )
        if (
            status["committed_height"] >= self.target_height
            and summary.finish_seconds is None
        ):
            summary.finish_seconds = elapsed


def read_trace(path: Path) -> list[Record]:
    """Returns the records in path, which may be compressed and named *.xz."""
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
        return [json.loads(line) for line in file]
