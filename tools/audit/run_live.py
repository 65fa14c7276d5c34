"""Runs nodes on a growing chain, against liars that change their behavior. See docs/contributing/audit.md."""

import argparse
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

from harness import ViolationError
from hold_cases import HOLD_CASES, NATIVE_HOLD_CASES
from live_harness import LiveHarness
from signer_cases import SIGNER_CASES, check_full_node

SHARED_CASES = HOLD_CASES | SIGNER_CASES
CASES = {f"native_{name}": case for name, case in (SHARED_CASES | NATIVE_HOLD_CASES).items()}
CASES |= {f"bitcoin_{name}": case for name, case in SHARED_CASES.items()}
CASES["litecoin_full_node"] = check_full_node


def run_case(node_binary: Path, directory: Path, name: str, run_index: int) -> bool:
    start_time, protocol = time.monotonic(), name.partition("_")[0]
    with closing(LiveHarness(node_binary, directory / f"{name}_{run_index}", protocol)) as harness:
        try:
            CASES[name](harness)
            harness.observe_nodes(0)
        except ViolationError as error:
            step = traceback.extract_tb(error.__traceback__)[1].line
            print(f"{name}: FAILED at `{step}`: {error}", flush=True)
            return False
    summary = "; ".join([f"passed in {time.monotonic() - start_time:.1f} s", *harness.notes])
    print(f"{name}: {summary}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", metavar="PATTERN", help="a name or a glob")
    parser.add_argument("--runs", type=int, default=1, help="of each case, on new chains")
    parser.add_argument("--jobs", type=int, default=4, help="cases that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--record-directory", type=Path, help="keep the records and logs there")
    arguments = parser.parse_args()
    if arguments.record_directory and arguments.record_directory.exists():
        parser.error(f"--record-directory {arguments.record_directory} exists; name a new one")
    patterns = arguments.case or ["*"]
    for pattern in patterns:
        if not any(fnmatch(name, pattern) for name in CASES):
            parser.error(f"--case {pattern} matches none of {', '.join(CASES)}")
    names = [name for name in CASES if any(fnmatch(name, pattern) for pattern in patterns)]
    names *= arguments.runs
    node_binary = (arguments.binary_directory / "chainsync").resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(arguments.record_directory or temporary_directory).resolve()
        # A case's peers end with its process.
        with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
            run = partial(run_case, node_binary, directory)
            results = list(pool.map(run, names, range(len(names))))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
