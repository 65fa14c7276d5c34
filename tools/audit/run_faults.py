"""Checks what the clients of a signed fleet get while its nodes fail. See docs/contributing/audit.md."""

import argparse
import json
import os
import random
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

from fault_checker import FleetRecord, find_violations, summarize_record
from fault_fleet import ROLES, FaultyFleet, Host
from fault_mutations import find_missed_mutations
from harness import PROMISED_SECONDS, ViolationError

FAULTS = (
    *("kill", "kill", "stop", "pause", "cut_off", "only_liars", "wipe", "restore", "source_lag"),
    *("power_cut", "power_cut", "mirror"),
)
# Every process is killed once at this time, which also saves the first old disks.
FIRST_FAULT_SECONDS = 5.0
# Above the 30 s of a lease, and the 8 s after which a full node is down.
LONG_FAULT_SECONDS, MEDIUM_FAULT_SECONDS = 35, 11
# For the last broadcasts. A sidecar repeats an announcement after a minute.
FINAL_TIMEOUT_SECONDS = 90
FIXED_FAULT_INTERVAL_SECONDS = 2
FINAL_RULES = (
    "progress",
    "committed_stream",
    "unconfirmed_stream",
    "engine",
    "payments",
    "replacements",
)

Fault = tuple[float, Host, str, list[str], float]


def is_fault_applicable(fault: str, host: Host) -> bool:
    if fault == "mirror":
        return not (host.source or host.role.keeps_disk)
    return fault != "source_lag" or host.source is not None


def plan_faults(
    hosts: list[Host], rng: random.Random, duration: float, concurrency: int
) -> Iterator[Fault]:
    """Yield the start, host, kind, services and duration of each fault, with one at a time on a host."""
    yield from ((FIRST_FAULT_SECONDS, it, "kill", list(it.services), 0) for it in hosts)
    end_times, start_time = dict.fromkeys(hosts, 0.0), FIRST_FAULT_SECONDS + 2
    while True:
        for fault in rng.sample(FAULTS, len(FAULTS)):
            start_time = max(
                start_time + rng.uniform(0, 3), sorted(end_times.values())[-concurrency]
            )
            if start_time > duration:
                return
            idle_hosts = [
                it for it in hosts if end_times[it] <= start_time and is_fault_applicable(fault, it)
            ]
            if not idle_hosts:
                continue
            host = rng.choice(idle_hosts)
            names = list(host.services)
            if fault in ("wipe", "restore") and host.role.keeps_disk and len(names) > 1:
                names.remove("node")
            names = rng.sample(names, rng.randint(1, len(names)))
            if fault in ("power_cut", "mirror"):
                names = list(host.services)
            seconds = rng.choice((0, 0.5, 2, 4, MEDIUM_FAULT_SECONDS))
            if fault in ("cut_off", "only_liars", "source_lag"):
                names, seconds = [], rng.uniform(3, MEDIUM_FAULT_SECONDS)
            if fault in ("cut_off", "only_liars", "pause") and rng.random() < 0.3:
                seconds = LONG_FAULT_SECONDS
            end_times[host] = start_time + seconds + 1.5
            yield start_time, host, fault, names, seconds


def inject_random_faults(fleet: FaultyFleet, duration: float, concurrency: int) -> None:
    start_time = time.monotonic()
    threads: dict[Host, threading.Thread] = {}
    faults = (
        plan_faults(fleet.hosts, random.Random(fleet.seed), duration, concurrency)
        if concurrency
        else ()
    )
    for offset, host, fault, names, seconds in faults:
        fleet.observe_nodes(start_time + offset - time.monotonic())
        if host in threads:
            threads[host].join()
        threads[host] = fleet.start_thread(partial(host.inject_fault, fault, names, seconds))
    fleet.observe_nodes(start_time + duration - time.monotonic())
    for thread in threads.values():
        thread.join()
    fleet.is_paying = False
    fleet.observe_nodes(PROMISED_SECONDS / 2)


def inject_fixed_faults(fleet: FaultyFleet) -> None:
    """Inject each group of faults at once, when every node is synced and knows a signed snapshot."""
    hosts, nodes = fleet.hosts, fleet.members.nodes
    power_cuts = [(it, "power_cut") for it in hosts]
    restores = [(it, "mirror") for it in hosts if is_fault_applicable("mirror", it)]
    wipes = [(it, "wipe") for it in hosts if it.role.starts_from_snapshot]
    for faults in (power_cuts, restores, power_cuts, wipes, power_cuts):
        fleet.wait_until_synced(*nodes, timeout=FINAL_TIMEOUT_SECONDS)
        fleet.wait_until(
            lambda: all(it.status["signed_snapshot_height"] for it in nodes), FINAL_TIMEOUT_SECONDS
        )
        threads = [
            fleet.start_thread(partial(host.inject_fault, fault, list(host.services), 0))
            for host, fault in faults
        ]
        for thread in threads:
            thread.join()
        fleet.observe_nodes(FIXED_FAULT_INTERVAL_SECONDS)
    fleet.is_paying = False
    fleet.wait_until_synced(*nodes, timeout=FINAL_TIMEOUT_SECONDS)


def wait_for_final_state(fleet: FaultyFleet) -> None:
    with fleet.mining_lock:
        fleet.is_mining = False
    deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        fleet.observe_nodes(3)
        for host in fleet.hosts:
            if "full_node" in host.services:
                host.record_mempool()
        record = FleetRecord.read_directory(fleet.directory, is_live=True)
        if not any(find_violations(record, FINAL_RULES)):
            break
    fleet.members.check_signatures()


def find_missing_coverage(record: FleetRecord) -> Iterator[str]:
    """The fixed faults must cause a restore from a mirror, and an import from a mirror and peers."""
    faults = {"mirror_restore": {"mirror"}, "engine_import": {"mirror", "wipe"}}
    for kind, expected in faults.items():
        actual = set()
        for node in record.nodes:
            for event in node.select_events(kind):
                earlier = [
                    it for it in node.select_events("fault") if it["start_time"] < event["time"]
                ]
                actual |= {it["fault"] for it in earlier[-1:]}
        if not expected <= actual:
            yield f"no {kind} followed the faults {expected - actual}"


def check_directory(directory: Path, is_short: bool) -> int:
    """A short record lacks the events that some mutations need to break a rule."""
    record = FleetRecord.read_directory(directory)
    print(json.dumps(summarize_record(record)))
    failures = list(find_violations(record)) or list(
        find_missing_coverage(record) if is_short else find_missed_mutations(record)
    )
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "every rule passed")
    return int(bool(failures))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--record-directory", type=Path, help="keep the records and logs there")
    parser.add_argument("--protocol", choices=("litecoin", "native"), default="litecoin")
    parser.add_argument("--seed", type=int, default=1, help="of the faults and the chain")
    parser.add_argument("--duration", type=float, default=180, help="seconds with faults")
    parser.add_argument(
        "--concurrency", type=int, default=3, choices=range(len(ROLES) + 1), help="of faults"
    )
    parser.add_argument(
        "--short", action="store_true", help="only fixed power cuts, restores and a bootstrap"
    )
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check this record")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.check:
        return check_directory(arguments.check, arguments.short)
    if arguments.record_directory and arguments.record_directory.exists():
        parser.error(f"--record-directory {arguments.record_directory} exists; name a new one")
    if os.geteuid():
        parser.error("power cuts need root, to mount loop devices")
    if not arguments.in_namespace:
        # Every process ends with the first one of the PID namespace.
        command = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp(command[0], [*command, sys.executable, *sys.argv, "--in-namespace"])
    if "127.0.0.1" in Path("/proc/net/fib_trie").read_text():
        parser.error("--in-namespace needs a new network namespace")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    node_binary = (arguments.binary_directory / "chainsync").resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.record_directory or Path(temporary_directory, "record")).resolve()
        with closing(
            FaultyFleet(node_binary, directory, arguments.protocol, arguments.seed)
        ) as fleet:
            try:
                fleet.start_services()
                if arguments.short:
                    inject_fixed_faults(fleet)
                else:
                    inject_random_faults(fleet, arguments.duration, arguments.concurrency)
                wait_for_final_state(fleet)
            except ViolationError as error:
                print(f"FAILED: {error}")
                return 1
        return check_directory(directory, arguments.short)


if __name__ == "__main__":
    sys.exit(main())
