"""Runs the audit on one machine, over loopback. See docs/audit.md."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from behaviors import BEHAVIORS
from record import read_events

AUDIT_COMMAND = [sys.executable, str(Path(__file__).with_name("audit.py"))]


@dataclass(frozen=True)
class Case:
    protocol: str
    node_options: str
    peer_options: str = ""


CASES = {
    "native_archive": Case("native", "--fault-interval=3"),
    "native_pruned_socket": Case(
        "native",
        "--fault-interval=3 --retain-blocks=200 --buffered-writes --socket-executor "
        "--anchor=checkpoint-list",
    ),
    "native_only_liars": Case("native", "--anchor=tip-work", "--honest-delay=25"),
    "bitcoin_archive_socket": Case("bitcoin", "--fault-interval=3 --socket-executor"),
    "bitcoin_pruned": Case(
        "bitcoin", "--fault-interval=3 --retain-blocks=200 --anchor=checkpoint-list"
    ),
}

# All liars have the same behavior, so no other peer relieves the single honest one.
SWEEP_CASES = {
    f"all_{name}": Case("native", "--fault-interval=10", f"--only-behavior={name}")
    for name, behavior in BEHAVIORS.items()
    if not behavior.is_honest
}
# In `race` the honest peer stays connected, and the hold must stop the fork. In the other cases,
# signers must stop it on the native protocol, and the work rule on Bitcoin.
RACE_PEER_OPTIONS = "--bytes-per-second=20000000 --race-outage="
RACE_CASES = {
    f"{protocol}_race": Case(protocol, "", f"{RACE_PEER_OPTIONS}0")
    for protocol in ("native", "bitcoin")
} | {
    f"{protocol}_{name}": Case(protocol, f"--anchor={anchor} {options}", f"{RACE_PEER_OPTIONS}10")
    for protocol, anchor in (("native", "signed"), ("bitcoin", "min-work"))
    for name, options in {
        "race_outages": "",
        "race_few_slots": "--max-peers=4",
        "race_reloads": "--max-peers=4 --reload-interval=2",
        "race_restarts": "--max-peers=4 --fault-interval=5",
    }.items()
}
ALL_CASES = CASES | SWEEP_CASES | RACE_CASES


@contextmanager
def run_in_background(*arguments: str) -> Iterator[None]:
    with subprocess.Popen([*AUDIT_COMMAND, *arguments]) as process:
        try:
            yield
        finally:
            process.terminate()


def run_case(
    case_name: str,
    seed: int,
    subnet_index: int,
    work_directory: Path,
    arguments: argparse.Namespace,
) -> bool:
    case = ALL_CASES[case_name]
    name = f"{case_name}_{seed}" if arguments.runs > 1 else case_name
    subnet = f"127.{subnet_index // 254 + 1}.{subnet_index % 254 + 1}"
    data_directory = work_directory / f"{name}_data"
    record_directory = (arguments.record_directory or work_directory) / name
    chain = f"--chain-directory={work_directory / case.protocol}"
    common = [chain, f"--record-directory={record_directory}", f"--node-address={subnet}.1:9001"]
    api = f"--api-address={subnet}.1:9002"
    network = [*common, f"--first-peer-address={subnet}.2:9100", f"--seed={seed}"]
    peers = [*network, *case.peer_options.split()]
    peers += [f"--testbed-binary={arguments.binary_directory / 'chainsync-testbed'}"]
    node = [*network, api, *case.node_options.split()]
    node += [f"--node-binary={arguments.binary_directory / 'chainsync'}"]
    node += [f"--data-directory={data_directory}"]
    with run_in_background("peers", *peers):
        wait_until_listening(record_directory, "--honest-delay" not in case.peer_options)
        with run_in_background("node", *node):
            observe = ["observe", *common, api, f"--timeout={arguments.timeout}"]
            subprocess.run([*AUDIT_COMMAND, *observe], check=True)
    shutil.rmtree(data_directory)
    check = [*AUDIT_COMMAND, "check", chain, str(record_directory)]
    result = subprocess.run(check, stdout=subprocess.PIPE, text=True, check=False)
    print(
        f"{name}: {'FAILED' if result.returncode else 'passed'} {result.stdout}", end="", flush=True
    )
    return result.returncode == 0


def wait_until_listening(record_directory: Path, is_honest_required: bool) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        starts = [e for e in read_events([record_directory]) if e["kind"] == "peer_start"]
        if any(event["is_honest"] or not is_honest_required for event in starts):
            return
        time.sleep(0.1)
    raise TimeoutError(f"{record_directory} has no peer_start event after 60 s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=ALL_CASES, metavar="NAME")
    parser.add_argument("--sweep", action="store_true", help="add a case for each behavior")
    parser.add_argument("--race", action="store_true", help="run the fork races instead")
    parser.add_argument("--runs", type=int, default=1, help="of each case, each with a new seed")
    parser.add_argument("--jobs", type=int, default=len(CASES), help="cases that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--record-directory", type=Path, help="keep the records and logs there")
    parser.add_argument("--blocks", type=int, default=3000, help="height of the honest tip")
    parser.add_argument("--mean-body", type=int, default=50_000, help="in bytes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=900, help="seconds for each case")
    arguments = parser.parse_args()
    if arguments.record_directory and arguments.record_directory.exists():
        parser.error(f"--record-directory {arguments.record_directory} exists; name a new one")
    names = arguments.case or list(RACE_CASES if arguments.race else CASES)
    names += list(SWEEP_CASES) if arguments.sweep and not arguments.case else []
    runs = [
        (name, arguments.seed + (index if arguments.runs > 1 else 0))
        for index, name in enumerate(names * arguments.runs)
    ]
    # Distinct loopback subnets, at random so that several audits can run at once.
    subnet_indexes = random.sample(range(254**2), len(runs))
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as pool:
        for protocol in {ALL_CASES[name].protocol for name in names}:
            command = [*AUDIT_COMMAND, "generate", f"--protocol={protocol}"]
            command += [f"--chain-directory={directory}/{protocol}"]
            command += [f"--blocks={arguments.blocks}", f"--seed={arguments.seed}"]
            command += [f"--mean-body={arguments.mean_body}"]
            command += [f"--testbed-binary={arguments.binary_directory / 'chainsync-testbed'}"]
            subprocess.run(command, check=True)
        futures = [
            pool.submit(run_case, name, seed, subnet_index, Path(directory), arguments)
            for (name, seed), subnet_index in zip(runs, subnet_indexes, strict=True)
        ]
    return int(not all(future.result() for future in futures))


if __name__ == "__main__":
    sys.exit(main())
