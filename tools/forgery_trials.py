#!/usr/bin/env python3
"""Count forged commits on real processes, in situations that give liars the first or only word.

Each trial is one run of `chainsync-testbed` with default node settings. The honest tip is at height
10,000 and the anchor at 2,000. Native blocks are 1 s apart, and Bitcoin blocks 10 minutes.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

ANCHOR_HEIGHT = 2000
NEAR_LINK = 'bandwidth = "1Gbit/s", latency = ["1ms", "5ms"]'
HONEST_PEERS = 'name = "honest", behavior = "honest", latency = ["20ms", "60ms"]'


@dataclass(frozen=True)
class Situation:
    """The parts of a scenario file that differ between cases."""

    peers: list[str]
    event: str | None = None
    node_keys: str = ""
    assertions: str = ""
    block_count: int = 10_000
    growth_seconds: int = 15

    def format_scenario(self) -> str:
        peers = ", ".join(f"{{ {keys} }}" for keys in self.peers)
        event = f"{{ {self.event} }}" if self.event else ""
        return f"""
timeout = "90s"
peers = [{peers}]
events = [{event}]

[chain]
blocks = {self.block_count}
target_interval = "1s"
block_interval = "1s"
growth_duration = "{self.growth_seconds}s"
body_size = {{ distribution = "fixed", mean = "300B" }}

[node]
anchor = "checkpoint-list"
anchor_height = {ANCHOR_HEIGHT}
downlink = "1Gbit/s"
{self.node_keys}

[assertions]
{self.assertions}
"""


def describe_liars(seed: int, count: int) -> str:
    """Odd seeds get the cheapest fork of 101 blocks, and even ones a quarter of the honest work."""
    strategy = ', strategy = "lowered", fork_blocks = 101' if seed % 2 else ""
    fork = (
        f'behavior = "fork", fork_height = {ANCHOR_HEIGHT}, work_rate = 0.25{strategy}'
    )
    return f'name = "liar", count = {count}, {fork}, {NEAR_LINK}'


def describe_partition(start_ms: int, duration_seconds: int) -> str:
    times = f'at = "{start_ms}ms", duration = "{duration_seconds}s"'
    return f'action = "partition", target = "honest", {times}'


def build_only_liars(seed: int) -> Situation:
    """The node must name the reason of its stall, and resume when an honest peer appears."""
    return Situation(
        [describe_liars(seed, 4), f'{HONEST_PEERS}, start_at = "40s"'],
        assertions='stall_codes = ["low_work_rate", "stale_tip"]\nmax_stall_delay = "30s"',
        growth_seconds=45,
    )


def build_late_peers(seed: int) -> Situation:
    delay = (3, 5, 10)[seed % 3]
    return Situation(
        [describe_liars(seed, 4), f'{HONEST_PEERS}, count = 4, start_at = "{delay}s"']
    )


def build_long_list(seed: int) -> Situation:
    """The list of a fleet that starts: 300 empty nodes, 3 archives and 151 liars."""
    empty_nodes = f'name = "empty", count = 300, behavior = "honest", last_height = 0, {NEAR_LINK}'
    return Situation(
        [describe_liars(seed, 151), empty_nodes, f"{HONEST_PEERS}, count = 3"],
        node_keys="config = { max_peers = 50 }",
    )


def build_cut_header_sync(seed: int) -> Situation:
    return Situation(
        [
            describe_liars(seed, 4),
            f'{HONEST_PEERS}, count = 2, total_bandwidth = "4Mbit/s"',
        ],
        event=describe_partition(300 + seed * 137 % 700, (5, 10)[seed // 2 % 2]),
    )


def build_inbound_liar(seed: int) -> Situation:
    liar = f"{describe_liars(seed, 1)}, inbound = true"
    return Situation([liar, f'{HONEST_PEERS}, count = 4, start_at = "5s"'])


def build_cut_synced_node(protocol: str) -> Situation:
    """Liars fork near the last honest block that the node sees before a partition of 10 s."""
    liars = f'behavior = "fork", count = 2, honest_until = "13s", {NEAR_LINK}'
    peers = [
        f"{HONEST_PEERS}, count = 4",
        f"{liars}, work_rate = 0.25, fork_height = 9900, restarts = true",
    ]
    if protocol == "native":
        # Just before a retarget, late timestamps make 101 blocks cost the work of 8.
        fork = (
            'fork_height = 9998, fork_blocks = 101, work_rate = 4, strategy = "future"'
        )
        peers.append(f"{liars}, {fork}")
    return Situation(
        peers, describe_partition(8500, 10), block_count=9990, growth_seconds=25
    )


CASES: dict[str, Callable[[int, str], Situation]] = {
    "only_liars": lambda seed, _: build_only_liars(seed),
    "late_peers": lambda seed, _: build_late_peers(seed),
    "long_list": lambda seed, _: build_long_list(seed),
    "cut_header_sync": lambda seed, _: build_cut_header_sync(seed),
    "inbound_liar": lambda seed, _: build_inbound_liar(seed),
    "cut_synced_node": lambda _, protocol: build_cut_synced_node(protocol),
}


def run_trial(arguments: argparse.Namespace, trial: tuple[int, str, str]) -> str:
    """Return "passed", "forged" or "failed". Print the output of a trial that does not pass."""
    seed, case, protocol = trial
    with tempfile.TemporaryDirectory() as name:
        scenario_path, report_path = (
            Path(name, "scenario.toml"),
            Path(name, "report.json"),
        )
        scenario_path.write_text(CASES[case](seed, protocol).format_scenario())
        command = [
            arguments.testbed_binary,
            "run",
            scenario_path,
            "--report",
            report_path,
        ]
        command += ["--seed", str(seed), "--protocol", protocol, "--work-dir", name]
        if arguments.node_binary:
            command += ["--node-binary", arguments.node_binary]
        if arguments.log_directory:
            command += [
                "--log-dir",
                arguments.log_directory / f"{case}-{protocol}-{seed}",
            ]
        environment = os.environ | {"CHAINSYNC_TESTBED_CACHE": name}
        result = subprocess.run(
            command, check=False, env=environment, capture_output=True, text=True
        )
        if result.returncode == 0:
            return "passed"
        output = result.stdout or result.stderr
        print(
            f"{case} on {protocol}, seed {seed}:{output}", file=sys.stderr, flush=True
        )
        if result.returncode != 1:
            return "failed"
        rules = {
            violation["rule"]
            for violation in json.loads(report_path.read_text())["violations"]
        }
        return "forged" if "wrong_hash" in rules else "failed"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--trials", type=int, default=100, help="for each case and protocol"
    )
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="concurrent trials"
    )
    parser.add_argument("--case", nargs="+", choices=CASES, default=list(CASES))
    protocols = ["native", "bitcoin"]
    parser.add_argument("--protocol", nargs="+", choices=protocols, default=protocols)
    parser.add_argument(
        "--testbed-binary", type=Path, default="target/release/chainsync-testbed"
    )
    parser.add_argument(
        "--node-binary", type=Path, help="default: chainsync beside the testbed"
    )
    parser.add_argument(
        "--log-directory", type=Path, help="keeps the logs of each trial"
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.trials)
    trials = list(product(seeds, arguments.case, arguments.protocol))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(partial(run_trial, arguments), trials))
    counts = Counter(
        (*trial[1:], result) for trial, result in zip(trials, results, strict=True)
    )
    for case, protocol in product(arguments.case, arguments.protocol):
        cells = (
            f"{counts[case, protocol, it]:4} {it}"
            for it in ("passed", "forged", "failed")
        )
        print(f"{case:16} {protocol:8}", *cells)
    return int(any(result != "passed" for result in results))


if __name__ == "__main__":
    sys.exit(main())
