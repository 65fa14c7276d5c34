#!/usr/bin/env python3
"""Runs testbed scenarios on several seeds, and prints a table for docs/performance.md.

Times and efficiencies are listed by seed, and each other figure is the worst over the seeds.
Stores go to $TMPDIR, or /var/tmp. The exit code is 1 if a run with default settings misses a
target of its scenario's [assertions], and 2 if any run breaks a promise or does not finish.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
SCENARIO_DIRECTORY = REPOSITORY / "scenarios" / "performance"
TESTBED = REPOSITORY / "target" / "release" / "chainsync-testbed"
POLICIES = ("memory_window", "timeouts_only", "low_water_refill", "buffered_writes")
DEFAULT_VARIANT = "default"
BASELINE_VARIANT = "baseline"
# Selects the workloads that have a target, except for the 2 TB run.
DEFAULT_FILTER = "^(?!full_scale|policy_|ten_times_)"
# At these rates, --jobs runs may share the disk.
SHAREABLE_DOWNLINK = re.compile(r"(\d{1,3}|1000)Mbit/s|1Gbit/s")

Report = dict[str, Any]


@dataclass(frozen=True)
class Column:
    """One figure of the report in the table."""

    title: str
    field: str
    decimal_count: int
    unit: float = 1.0
    is_higher_better: bool = False

    def format_worst(self, reports: Sequence[Report]) -> str:
        """Returns the worst value of the field over `reports`, or "-" if none has it."""
        values = [
            report[self.field] for report in reports if report[self.field] is not None
        ]
        if not values:
            return "-"
        worst = min(values) if self.is_higher_better else max(values)
        return f"{worst / self.unit:.{self.decimal_count}f}"


COLUMNS = (
    Column("MB/s", "goodput_bytes_per_second", 0, 1e6, is_higher_better=True),
    Column("Blocks/s", "blocks_per_second", 0, is_higher_better=True),
    Column("First commit, s", "first_commit_seconds", 2),
    Column("Gap, s", "max_commit_gap_seconds", 2),
    Column("Recovery, s", "max_recovery_seconds", 2),
    Column("Redundant", "redundant_ratio", 4),
    Column("CPU s/GB", "cpu_seconds_per_gb", 2),
    Column("RSS, MB", "peak_rss_bytes", 0, 1e6),
)


@dataclass(frozen=True)
class Run:
    """One execution of a workload. `variant` is "default", "baseline" or a policy's name."""

    scenario_path: Path
    variant: str
    seed: int
    output_directory: Path

    @property
    def workload(self) -> str:
        """The name of the scenario."""
        return self.scenario_path.stem

    def can_share_machine(self) -> bool:
        """Returns whether a link of at most 1 Gbit/s limits the run, instead of the disk."""
        node = tomllib.loads(self.scenario_path.read_text()).get("node", {})
        return SHAREABLE_DOWNLINK.fullmatch(node.get("downlink", "")) is not None

    @property
    def directory(self) -> Path:
        """The directory of this run's scenario, logs and report."""
        return self.output_directory / f"{self.workload}.{self.variant}.{self.seed}"

    def read_report(self) -> Report | None:
        """Returns the report, or None if the testbed wrote none."""
        try:
            report: Report = json.loads((self.directory / "report.json").read_text())
        except (FileNotFoundError, json.JSONDecodeError):
            return None
        return report


def execute_run(run: Run, baseline_binary: Path | None) -> None:
    """Runs the testbed once and logs the seed's own figures to stderr."""
    run.directory.mkdir(parents=True, exist_ok=True)
    scenario = run.scenario_path.read_text()
    if run.variant in POLICIES:
        scenario += f"\n[node.config.policy]\n{run.variant} = true\n"
    scenario_path = run.directory / "scenario.toml"
    scenario_path.write_text(scenario)
    report_path = run.directory / "report.json"
    report_path.unlink(missing_ok=True)
    command = [str(TESTBED), "run", str(scenario_path), f"--seed={run.seed}"]
    command += [f"--report={report_path}", f"--log-dir={run.directory}"]
    if run.variant == BASELINE_VARIANT:
        command.append(f"--node-binary={baseline_binary}")
    with (run.directory / "testbed.log").open("w") as log:
        subprocess.run(command, stdout=log, stderr=log, check=False)
    print(
        f"{run.directory.name} {' '.join(format_figures([run]))}",
        file=sys.stderr,
        flush=True,
    )


def execute_runs(
    runs: Sequence[Run], job_count: int, baseline_binary: Path | None
) -> None:
    """Runs the workloads that can share the machine in batches of `job_count`, and every other one alone.

    A batch starts only after the previous one has ended: a finished run verifies and deletes its
    store, which saturates the disk and would slow down a run that is still being timed.
    """

    def compute_concurrency(run: Run) -> int:
        return job_count if run.can_share_machine() else 1

    for concurrency in sorted({compute_concurrency(run) for run in runs}):
        group = [run for run in runs if compute_concurrency(run) == concurrency]
        with ThreadPoolExecutor(concurrency) as pool:
            for start in range(0, len(group), concurrency):
                # Completes the previous batch's deletions, which can stall the disk for seconds.
                os.sync()
                batch = group[start : start + concurrency]
                list(pool.map(lambda run: execute_run(run, baseline_binary), batch))


def list_errors(report: Report | None) -> list[str]:
    """Returns what makes a run invalid, as opposed to slow."""
    if report is None:
        return ["no report"]
    errors = [violation["rule"] for violation in report["violations"]]
    if report["outcome"] != report["expect"]:
        errors.append(report["outcome"])
    if report["testbed_errors"]:
        errors.append("testbed error")
    return errors


def format_figures(runs: Sequence[Run]) -> list[str]:
    """Returns the cells of one row: time and efficiency per seed, worst figures, and the result."""
    all_reports = [run.read_report() for run in runs]
    reports = [report for report in all_reports if report is not None]
    errors = sorted({error for report in all_reports for error in list_errors(report)})
    miss_count = sum(1 for report in reports if report["failed_assertions"])
    result = f"missed {miss_count}/{len(runs)}" if miss_count else "met"
    return [
        ", ".join(f"{report['elapsed_seconds']:.1f}" for report in reports),
        ", ".join(f"{report['efficiency']:.3f}" for report in reports),
        *(column.format_worst(reports) for column in COLUMNS),
        f"FAILED: {', '.join(errors)}" if errors else result,
    ]


def format_table(runs: Sequence[Run]) -> str:
    """Returns a Markdown table with one row for each workload and variant."""
    groups: dict[str, list[Run]] = {}
    for run in runs:
        suffix = "" if run.variant == DEFAULT_VARIANT else f", {run.variant}"
        groups.setdefault(run.workload + suffix, []).append(run)
    titles = [
        "Workload",
        "Time, s",
        "Efficiency",
        *(column.title for column in COLUMNS),
        "Target",
    ]
    rows = [titles, ["---"] * len(titles)]
    rows += [[name, *format_figures(group)] for name, group in groups.items()]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def compute_exit_code(runs: Sequence[Run]) -> int:
    """Returns the exit code that the module's docstring defines."""
    reports = [(run.variant, run.read_report()) for run in runs]
    if any(list_errors(report) for _, report in reports):
        return 2
    default_reports = [
        report for variant, report in reports if variant == DEFAULT_VARIANT
    ]
    return int(
        any(report and report["failed_assertions"] for report in default_reports)
    )


def parse_arguments() -> argparse.Namespace:
    """Parses and validates the command line, and resolves --filter to `scenarios`."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "scenarios",
        type=Path,
        nargs="*",
        metavar="SCENARIO",
        help="default: the files in scenarios/performance/ that --filter selects",
    )
    add(
        "--seeds",
        type=int,
        nargs="+",
        default=[1, 2, 3],
        metavar="N",
        help="default: 1 2 3",
    )
    add(
        "--filter", default=DEFAULT_FILTER, metavar="REGEX", help="default: %(default)s"
    )
    add(
        "--jobs",
        type=int,
        default=1,
        metavar="N",
        help="concurrent runs of at most 1 Gbit/s; each needs up to 11 GB and 2 cores (default: 1)",
    )
    add(
        "--policy",
        nargs="+",
        default=[],
        choices=POLICIES,
        help="alternates with these policies",
    )
    add(
        "--baseline-binary",
        type=Path,
        metavar="FILE",
        help="alternates with this node binary",
    )
    add(
        "--output-directory",
        type=Path,
        default=REPOSITORY / "target" / "benchmark",
        metavar="DIR",
        help="for reports and logs (default: target/benchmark)",
    )
    add(
        "--table-only",
        action="store_true",
        help="prints the table from existing reports",
    )
    arguments = parser.parse_args()
    paths = sorted(SCENARIO_DIRECTORY.glob("*.toml"))
    try:
        arguments.scenarios = arguments.scenarios or [
            path for path in paths if re.search(arguments.filter, path.stem)
        ]
    except re.error as error:
        parser.error(
            f"--filter {arguments.filter!r} is not a regular expression: {error}"
        )
    if not arguments.scenarios:
        names = ", ".join(path.stem for path in paths)
        parser.error(f"--filter {arguments.filter!r} matches none of: {names}")
    for path in arguments.scenarios:
        if not path.is_file():
            parser.error(f"scenario {path} is not a file")
        if sum(other.stem == path.stem for other in arguments.scenarios) > 1:
            parser.error(
                f"two scenarios have the name {path.stem}; run them separately"
            )
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}; it must be at least 1")
    if not arguments.table_only and not os.access(TESTBED, os.X_OK):
        parser.error(f"{TESTBED} does not exist; run `cargo build --release` first")
    if arguments.baseline_binary and not os.access(arguments.baseline_binary, os.X_OK):
        parser.error(
            f"--baseline-binary {arguments.baseline_binary} is not an executable file"
        )
    return arguments


def main() -> int:
    """Runs each workload on each seed, with the variants alternating within a seed."""
    arguments = parse_arguments()
    variants = [DEFAULT_VARIANT, *dict.fromkeys(arguments.policy)]
    if arguments.baseline_binary:
        variants.append(BASELINE_VARIANT)
    runs = [
        Run(scenario_path, variant, seed, arguments.output_directory)
        for seed in dict.fromkeys(arguments.seeds)
        for scenario_path in arguments.scenarios
        for variant in variants
    ]
    if not arguments.table_only:
        execute_runs(runs, arguments.jobs, arguments.baseline_binary)
    print(format_table(runs))
    return compute_exit_code(runs)


if __name__ == "__main__":
    sys.exit(main())
