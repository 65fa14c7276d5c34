"""Runs the audit on one machine, over loopback. See docs/contributing/audit.md."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from behaviors import BEHAVIORS
from record import read_events
from signers import generate_fleet_key, generate_key

AUDIT_COMMAND = [sys.executable, str(Path(__file__).with_name("audit.py"))]


@dataclass(frozen=True)
class Case:
    protocol: str
    node_options: str
    peer_options: str = ""
    node_count: int = 1
    signer_count: int = 0
    has_fleet_key: bool = True


CASES = {
    "native_archive": Case("native", "--fault-interval=3"),
    "native_pruned_socket": Case(
        "native",
        "--fault-interval=3 --retain-blocks=200 --buffered-writes --socket-executor "
        "--anchor=checkpoint-list",
    ),
    # The delay covers one hold, and then the time in which the stall must be reported.
    "native_only_liars": Case("native", "--anchor=tip-work", "--honest-delay=50"),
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
# In the `hold` cases the node has no signers, and the hold must stop the fork. In the `race` cases,
# signers must stop it on the native protocol, and the work rule on Bitcoin.
RACE_PEER_OPTIONS = "--bytes-per-second=20000000 --race-outage="
RACE_CASES = {
    f"{protocol}_{name}": Case(protocol, options, f"{RACE_PEER_OPTIONS}{max_outage}")
    for protocol in ("native", "bitcoin")
    for name, (options, max_outage) in {
        "hold": ("", 0),
        "hold_outages": ("", 2.4),
        "hold_reloads": ("--reload-interval=2", 2.4),
        "hold_restarts": ("--fault-interval=5", 2.4),
    }.items()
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
SIDECAR_OPTIONS = "--fault-interval=6 --rpc-address={host}:9004"
FLEET_CASES = {
    "native_fleet": Case("native", "--fault-interval=3", node_count=6),
    "native_keyless_fleet": Case("native", "--fault-interval=3", node_count=6, has_fleet_key=False),
    "native_signed_fleet": Case("native", "--fault-interval=3", node_count=6, signer_count=3),
    "bitcoin_fleet": Case("bitcoin", "--fault-interval=3", node_count=6),
    "bitcoin_signed_fleet": Case("bitcoin", "--fault-interval=3", node_count=6, signer_count=3),
    "sidecar": Case("litecoin", SIDECAR_OPTIONS),
    "sidecar_pruned": Case("litecoin", f"{SIDECAR_OPTIONS} --retain-blocks=200"),
    "sidecar_signed_fleet": Case("litecoin", SIDECAR_OPTIONS, node_count=5, signer_count=3),
}
ALL_CASES = CASES | FLEET_CASES | SWEEP_CASES | RACE_CASES


@contextmanager
def run_in_background(*arguments: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([*AUDIT_COMMAND, *arguments]) as process:
        try:
            yield process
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
    peer_directory = record_directory / "peers"
    first_peer = f"--first-peer-address={subnet}.254:9100"
    peers = [chain, first_peer, f"--record-directory={peer_directory}", f"--seed={seed}"]
    peers += [f"--node-address={subnet}.1:9001", *case.peer_options.split()]
    peers += [f"--testbed-binary={arguments.binary_directory / 'chainsync-testbed'}"]
    node_binary = arguments.binary_directory / "chainsync"
    hosts = [f"{subnet}.{index + 1}" for index in range(case.node_count)]
    data_directory.mkdir()
    member_options = list_member_options(case, hosts, node_binary, data_directory)
    with run_in_background("peers", *peers), ExitStack() as stack:
        wait_until_listening(peer_directory, "--honest-delay" not in case.peer_options)
        observers = []
        for index, host in enumerate(hosts):
            common = [chain, f"--record-directory={record_directory / str(index)}"]
            common += [f"--node-address={host}:9001", f"--api-address={host}:9002"]
            node = [*common, first_peer, f"--node-binary={node_binary}", *member_options[index]]
            node += [f"--data-directory={data_directory / str(index)}"]
            node += [f"--seed={seed + 1000 * index}", *case.node_options.format(host=host).split()]
            stack.enter_context(run_in_background("node", *node))
            observe = ["observe", *common, f"--timeout={arguments.timeout}"]
            observers.append(stack.enter_context(run_in_background(*observe)))
        is_passed = all(observer.wait() == 0 for observer in observers)
    shutil.rmtree(data_directory)
    for index in range(case.node_count):
        check = [*AUDIT_COMMAND, "check", chain, str(peer_directory), f"{record_directory}/{index}"]
        result = subprocess.run(check, stdout=subprocess.PIPE, text=True, check=False)
        label = f"{name}/{index}" if case.node_count > 1 else name
        verdict = "FAILED" if result.returncode else "passed"
        print(f"{label}: {verdict} {result.stdout}", end="", flush=True)
        is_passed &= result.returncode == 0
    return is_passed


def list_member_options(
    case: Case, hosts: list[str], node_binary: Path, key_directory: Path
) -> list[list[str]]:
    """Return the options that join each host to the fleet. Every second member is pruned."""
    if len(hosts) == 1:
        return [[]]
    key_paths = [key_directory / f"signer_{index}.key" for index in range(case.signer_count)]
    public_keys = [generate_key(node_binary, path) for path in key_paths]
    common = ["--members", *(f"native://{host}:9003" for host in hosts), "--signers", *public_keys]
    if case.has_fleet_key:
        generate_fleet_key(node_binary, key_directory / "fleet.key")
        common.append(f"--fleet-key-file={key_directory / 'fleet.key'}")
    return [
        [*common, f"--native-address={host}:9003"]
        + ([f"--signing-key-file={key_paths[index]}"] if index < case.signer_count else [])
        + (["--retain-blocks=200"] if index % 2 else [])
        for index, host in enumerate(hosts)
    ]


def wait_until_listening(record_directory: Path, is_honest_required: bool) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        starts = [
            e for e in read_events([record_directory], is_live=True) if e["kind"] == "peer_start"
        ]
        if any(event["is_honest"] or not is_honest_required for event in starts):
            return
        time.sleep(0.1)
    raise TimeoutError(f"{record_directory} has no peer_start event after 60 s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=ALL_CASES, metavar="NAME")
    parser.add_argument("--sweep", action="store_true", help="add a case for each behavior")
    parser.add_argument("--fleet", action="store_true", help="add the fleets and sidecars")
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
    names += list(FLEET_CASES) if arguments.fleet and not arguments.case else []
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
