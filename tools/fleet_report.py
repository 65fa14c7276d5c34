"""Turns the traces of `multi_host.py run-fleet` into Markdown tables of where the time goes."""

import bisect
import json
import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from deployment import Deployment
from fleet_run import BOOTSTRAP, PHASES, REJOIN
from host_trace import HONEST_ORIGIN, HOSTILE_ORIGIN
from node_trace import (
    MILESTONE_FRACTIONS,
    NodeSummary,
    Record,
    TraceChecker,
    read_trace,
)

# Where a host's output directory has the output of `measure-mesh`, if that was run.
MESH_FILE = "mesh.json"
# The fields of a status that the tables use. The others are dropped after the check.
STATUS_FIELDS = "time state peer_count header_height downloaded_height committed_height bottleneck cpu_seconds member_count"
MAX_LISTED_COUNT = 5
# A block that is mined less than this before the end is not timed, since it may not arrive.
MAX_ARRIVAL_SECONDS = 5.0

Row = tuple[str, ...]


def find_percentile(values: Iterable[float], fraction: float) -> float:
    """Returns the nearest-rank percentile of values, or NaN if there are none."""
    ordered = sorted(values) or [math.nan]
    return ordered[max(math.ceil(fraction * len(ordered)) - 1, 0)]


def format_percentiles(
    values: Sequence[float], *fractions: float, digits: int = 1
) -> str:
    """Lists the percentiles of values. An infinite one is a time that was not reached."""
    percentiles = [find_percentile(values, fraction) for fraction in fractions]
    return ", ".join(
        f"{it:.{digits}f}" if math.isfinite(it) else "never" for it in percentiles
    )


def format_table(header: Row, rows: Iterable[Row]) -> str:
    """Returns a Markdown table."""
    lines = [header, ("---",) * len(header), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def find_sample_index(samples: Sequence[Record], time: float) -> int:
    """Returns the index of the last of samples at or before time, or 0."""
    return max(bisect.bisect_right(samples, time, key=lambda it: it["time"]) - 1, 0)


def compute_increase(
    samples: Sequence[Record], key: str, start: float, end: float
) -> float:
    """Returns the increase of a counter from start to end, interpolated between samples."""

    def interpolate(time: float) -> float:
        index = find_sample_index(samples, time)
        before, after = samples[index], samples[min(index + 1, len(samples) - 1)]
        weight = max(time - before["time"], 0) / (after["time"] - before["time"] or 1)
        return float(
            before.get(key, 0) + weight * (after.get(key, 0) - before.get(key, 0))
        )

    return interpolate(end) - interpolate(start) if samples else 0.0


@dataclass
class NodeRun:
    """One run of one node, from an empty data directory."""

    host: str
    start_time: float
    stop_time: float
    statuses: list[Record]
    arrival_times: dict[int, float]
    summary: NodeSummary

    def find_time(self, predicate: Callable[[Record], bool]) -> float:
        """Returns the time of the first status that satisfies predicate, or infinity."""
        return next((it["time"] for it in self.statuses if predicate(it)), math.inf)

    def find_ready_time(self) -> float:
        """Returns when the node was first synced."""
        return self.find_time(lambda status: status["state"] == "synced")

    def find_arrival_time(self, height: int) -> float:
        """Returns when the synced node first had every body up to height, or infinity."""
        times = (time for it, time in self.arrival_times.items() if it >= height)
        return min(times, default=math.inf)

    def get_status(self, time: float) -> Record:
        """Returns the last status at time."""
        return self.statuses[find_sample_index(self.statuses, time)]


class FleetReport:
    """The traces below results_directory, which has a directory for each host."""

    def __init__(self, deployment: Deployment, results_directory: Path) -> None:
        assert deployment.start_time and deployment.block_interval_seconds
        if not deployment.downlink_bytes_per_second:
            raise ValueError(
                "the scenario has no node.downlink; set it to the links' rate"
            )
        self.deployment, self.checker = deployment, TraceChecker(deployment)
        self.start_time = deployment.start_time
        self.block_interval = deployment.block_interval_seconds
        self.link_rate = deployment.downlink_bytes_per_second
        self.results_directory = results_directory
        self.failures: list[str] = []
        self.host_samples = {
            host: self.read_records(host, "host")
            for host in deployment.node_hosts + deployment.peer_hosts
        }
        self.runs = {phase: self.read_runs(phase) for phase in PHASES}
        paths = results_directory.glob(f"*/{MESH_FILE}")
        texts = [text for path in paths if (text := path.read_text())]
        self.mesh_rates = [json.loads(text)["bytes_per_second"] for text in texts]
        self.check_recording()

    def read_records(self, host: str, name: str) -> list[Record]:
        """Returns the trace name of host, which is not compressed if the run was interrupted."""
        paths = sorted((self.results_directory / host).glob(f"{name}.jsonl*"))
        return read_trace(paths[0]) if paths else []

    def read_runs(self, phase: str) -> list[NodeRun]:
        """Checks the promises on the traces of phase, and returns those that have a status."""
        runs = []
        for host in self.deployment.node_hosts:
            if not (records := self.read_records(host, phase)):
                self.failures += [f"{host}: no trace"] if phase == BOOTSTRAP else []
                continue
            summary = self.checker.summarize_trace(host, records, [])
            statuses = [
                {key: record[key] for key in STATUS_FIELDS.split()}
                for record in records
                if record["kind"] == "status"
            ]
            arrival_times = {
                arrival["height"]: arrival["unix_milliseconds"] / 1000
                for record in records
                for arrival in record.get("arrivals", [])
            }
            first, last = records[0], records[-1]
            run = NodeRun(
                host, first["time"], last["time"], statuses, arrival_times, summary
            )
            problems = summary.violations + ["never ready"] * math.isinf(
                run.find_ready_time()
            )
            problems += ["the trace has no end"] * (
                last["kind"] not in ("stop", "exit")
            )
            self.failures += [f"{host}, {phase}: {text}" for text in problems]
            runs += [run] if statuses else []
        return runs

    def check_recording(self) -> None:
        """Adds the faults of the run itself to failures."""
        for host, samples in self.host_samples.items():
            # Copies are counted on the nodes' hosts only.
            is_counted = host in self.deployment.node_hosts
            if not samples or (is_counted and samples[-1].get("overflow_count")):
                self.failures.append(f"{host}: the host's counters are incomplete")
        for host in self.deployment.peer_hosts:
            records = self.read_records(host, "peers")
            if not records or any(
                it["kind"] == "exit" or it["time"] > self.start_time for it in records
            ):
                self.failures.append(f"{host}: a peer was not listening at the start")

    def compute_chain_bytes(self, height: int) -> int:
        """Returns the bytes of the headers and bodies up to height."""
        body_bytes = int(self.checker.get_block(height)["total_body_bytes"])
        return body_bytes + height * self.deployment.header_bytes

    def compute_tip_height(self, time: float) -> int:
        """Returns the height of the honest peers at time."""
        grown_count = int(max(time - self.start_time, 0) / self.block_interval)
        final_height = len(self.checker.block_rows) - 1
        return min(self.deployment.initial_tip_height + grown_count, final_height)

    def sum_increases(
        self, hosts: Iterable[str], keys: Sequence[str], start: float, end: float
    ) -> float:
        """Returns the total increase of the counters keys on hosts."""
        return sum(
            compute_increase(self.host_samples[host], key, start, end)
            for host in hosts
            for key in keys
        )

    def list_origin_keys(
        self, hosts: Iterable[str], excluded_site: str | None = None
    ) -> list[str]:
        """Returns the counters of the bytes that hosts received, except from excluded_site."""
        keys = {
            key for host in hosts for it in self.host_samples[host][-1:] for key in it
        }
        return sorted(
            key for key in keys - {f"from_{excluded_site}"} if key.startswith("from_")
        )

    def list_copy_rows(self, chain_bytes: float, start: float, end: float) -> list[Row]:
        """Counts the TCP payload that nodes received, headers and messages included."""

        def format_copies(hosts: Sequence[str], keys: Sequence[str]) -> str:
            return f"{self.sum_increases(hosts, keys, start, end) / max(chain_bytes, 1):.2f}"

        hosts = self.deployment.node_hosts
        outside = [
            format_copies(hosts, [f"from_{it}"])
            for it in (HONEST_ORIGIN, HOSTILE_ORIGIN)
        ]
        sites = [
            format_copies(it, self.list_origin_keys(it, name))
            for name, it in self.deployment.sites.items()
        ]
        return [
            ("Copies from outside peers: honest; hostile", "; ".join(outside)),
            (f"Copies into site {', '.join(self.deployment.sites)}", ", ".join(sites)),
        ]

    def compute_link_share(
        self, hosts: Sequence[str], keys: Sequence[str], start: float, end: float
    ) -> float:
        """Returns the mean rate of the counters keys on hosts, over the link's rate."""
        capacity = self.link_rate * len(hosts) * max(end - start, 1e-9)
        return self.sum_increases(hosts, keys, start, end) / capacity

    def list_share_rows(
        self, runs: list[NodeRun], start: float, end: float
    ) -> list[Row]:
        """Returns the mean use of each resource from start to end."""
        hosts, seconds = [run.host for run in runs], end - start

        def compute_busy_share(host: str, prefix: str) -> float:
            samples = self.host_samples[host]
            keys = [key for it in samples[-1:] for key in it if key.startswith(prefix)]
            return (
                max(
                    (compute_increase(samples, key, start, end) for key in keys),
                    default=0,
                )
                / seconds
            )

        node_cpu = (
            fmean(
                compute_increase(it.statuses, "cpu_seconds", start, end) for it in runs
            )
            / seconds
        )
        host_cpu = [compute_busy_share(host, "cpu_") for host in hosts]
        received, sent, offered = (
            self.compute_link_share(hosts, keys, start, end)
            for keys in (
                self.list_origin_keys(hosts),
                ["sent_bytes"],
                ["offered_bytes"],
            )
        )
        bottlenecks = Counter(
            str(run.get_status(time)["bottleneck"])
            for run in runs
            for time in range(math.ceil(start), math.ceil(end))
        )
        shares = [
            f"`{name}` {count / bottlenecks.total():.0%}"
            for name, count in bottlenecks.most_common()
        ]
        peer_hosts = self.deployment.peer_hosts
        peer_rates = [
            self.sum_increases([it], ["sent_bytes"], start, end) * 8e-6 / seconds
            for it in peer_hosts
        ]
        peer_cpu = max(compute_busy_share(host, "cpu_") for host in peer_hosts)
        return [
            (
                "Computing: the node's process; the host; the busiest host",
                f"{node_cpu:.0%}; {fmean(host_cpu):.0%}; {max(host_cpu):.0%}",
            ),
            ("Receiving: share of the link", f"{received:.0%}"),
            (
                "Sending: share of the link; with what was dropped",
                f"{sent:.0%}; {offered:.0%}",
            ),
            (
                "Disk busy",
                f"{fmean(compute_busy_share(it, 'disk_') for it in hosts):.1%}",
            ),
            (
                "Waiting: the downlink idle",
                f"{1 - received:.0%}, or {(1 - received) * seconds:.0f} s",
            ),
            ("The nodes' own `bottleneck`", ", ".join(shares)),
            (
                "Busiest outside host: sending; computing",
                f"{max(peer_rates):.0f} Mbit/s; {peer_cpu:.0%}",
            ),
        ]

    def format_lost_time(self, runs: list[NodeRun], start: float, end: float) -> str:
        """Splits the time beyond the link's at the median node's MILESTONE_FRACTIONS."""
        total_bytes = self.compute_chain_bytes(self.compute_tip_height(end))
        times = [start]
        for fraction in MILESTONE_FRACTIONS:
            heights = range(len(self.checker.block_rows))
            height = bisect.bisect_left(
                heights, fraction * total_bytes, key=self.compute_chain_bytes
            )
            times.append(
                find_percentile(
                    self.list_height_times(runs, "downloaded_height", height), 0.5
                )
            )
        times.append(end)
        fractions = (0, *MILESTONE_FRACTIONS, 1)
        return "; ".join(
            f"{times[i + 1] - times[i] - (fractions[i + 1] - fractions[i]) * total_bytes / self.link_rate:.1f}"
            for i in range(len(times) - 1)
        )

    @staticmethod
    def list_height_times(runs: list[NodeRun], key: str, height: int) -> list[float]:
        """Returns when the status field key of each run reached height."""
        return [run.find_time(lambda status: status[key] >= height) for run in runs]

    def list_sync_rows(self, runs: list[NodeRun], start: float) -> list[Row]:
        """Returns the figures of runs, from start until 90% of them were ready."""
        ready_times = [run.find_ready_time() for run in runs]
        ready_time = find_percentile(ready_times, 0.9)
        end = min(ready_time, find_percentile((run.stop_time for run in runs), 0.5))
        height, elapsed = self.compute_tip_height(end), f"**{end - start:.1f} s**"
        is_finished = end == ready_time
        if not is_finished:
            height = int(
                find_percentile(
                    (it.get_status(end)["downloaded_height"] for it in runs), 0.1
                )
            )
            elapsed = f"Not reached: 90% had {height:,} blocks after {elapsed}"
        chain_bytes = self.compute_chain_bytes(height)

        def format_limit(rate: float) -> str:
            seconds = max(chain_bytes, 1) / rate
            return f"{chain_bytes / 1e6:,.0f} MB at {rate / 1e6:.1f} MB/s: {seconds:.1f} s (**{(end - start) / seconds:.2f}** times)"

        rows: list[Row] = [
            ("Nodes with a trace", str(len(runs))),
            ("Elapsed until 90% were ready", elapsed),
            (
                "Least for the links: headers and bodies, once",
                format_limit(self.link_rate),
            ),
        ]
        if self.mesh_rates:
            name = f"The same at the mean rate of plain TCP on {len(self.mesh_rates)} hosts at once"
            rows.append((name, format_limit(fmean(self.mesh_rates))))
        tip_height = self.compute_tip_height(start)
        phase_times = {
            "Process started": [run.start_time for run in runs],
            "First peer": self.list_height_times(runs, "peer_count", 1),
            "Headers up to the tip of the start": self.list_height_times(
                runs, "header_height", tip_height
            ),
            "First commit": self.list_height_times(runs, "committed_height", 1),
            "Bodies up to the tip of the start": self.list_height_times(
                runs, "downloaded_height", tip_height
            ),
            "Ready": ready_times,
        }
        for name, times in phase_times.items():
            rows.append(
                (
                    f"{name}, s: half, 90%, last",
                    format_percentiles([it - start for it in times], 0.5, 0.9, 1),
                )
            )
        if is_finished:
            name = "Seconds beyond the links' time: first tenth of the bytes; middle; last tenth"
            rows.append((name, self.format_lost_time(runs, start, end)))
        rows += self.list_share_rows(runs, start, end)
        return (
            rows
            + self.list_copy_rows(chain_bytes, start, end)
            + self.list_promise_rows(runs)
        )

    @staticmethod
    def list_promise_rows(runs: list[NodeRun]) -> list[Row]:
        """Returns the extremes over the whole traces of runs."""
        gap, host = max((run.summary.max_commit_gap_seconds, run.host) for run in runs)
        unready_count = sum(
            any(
                it["state"] != "synced" and it["time"] > ready_time
                for it in run.statuses
            )
            for run in runs
            for ready_time in [run.find_ready_time()]
        )
        return [
            ("Longest commit gap", f"{gap:.1f} s, on {host}"),
            (
                "Highest RSS",
                f"{max(it.summary.peak_rss_bytes for it in runs) >> 20} MiB",
            ),
            ("Nodes that were unready again", str(unready_count)),
            ("Samples checked", f"{sum(len(run.statuses) for run in runs):,}"),
        ]

    def format_new_blocks(self, runs: list[NodeRun], start: float, end: float) -> str:
        """Returns the delay until each of runs had each block that was mined from start to end."""
        heights = range(
            self.compute_tip_height(start) + 1, self.compute_tip_height(end) + 1
        )
        if not heights or not runs:
            return "No block was mined while the nodes were ready."
        blocks = []
        for height in heights:
            mining_time = (
                self.start_time
                + (height - self.deployment.initial_tip_height) * self.block_interval
            )
            delays = [run.find_arrival_time(height) - mining_time for run in runs]
            blocks.append(
                (
                    self.compute_chain_bytes(height)
                    - self.compute_chain_bytes(height - 1),
                    delays,
                )
            )
        blocks.sort()
        sizes = [size for size, _ in blocks]
        rows: list[Row] = [
            (
                "Blocks; their median and largest size",
                f"{len(blocks)}; {find_percentile(sizes, 0.5):,} B, {sizes[-1]:,} B",
            )
        ]
        half = (len(blocks) + 1) // 2
        groups = {
            "A block": blocks,
            "One of the smaller half": blocks[:half],
            "One of the larger half": blocks[half:],
            "The largest": blocks[-1:],
        }
        for name, group in groups.items():
            delays = [delay for _, block_delays in group for delay in block_delays]
            rows.append(
                (
                    f"{name} reaches a node, s: median, p99, most",
                    format_percentiles(delays, 0.5, 0.99, 1, digits=2),
                )
            )
        last_delays = [max(delays) for _, delays in blocks]
        rows.append(
            (
                "A block reaches the last node, s: median, most",
                format_percentiles(last_delays, 0.5, 1, digits=2),
            )
        )
        # The traffic of nodes that rejoin cannot be told apart from that of new blocks.
        if all(run.start_time > end for run in self.runs[REJOIN]):
            rows += self.list_copy_rows(sum(sizes), start, end)
        return format_table(("New blocks", "Value"), rows)

    def format_last_nodes(self, runs: list[NodeRun], start: float) -> str:
        """Describes the last nodes at the time when half of all were ready."""
        runs = sorted(runs, key=NodeRun.find_ready_time)
        median_run = runs[(len(runs) - 1) // 2]
        end = min(median_run.find_ready_time(), median_run.stop_time)
        rows = []
        for run in [median_run, *runs[-MAX_LISTED_COUNT:]]:
            host, status = run.host, run.get_status(end)
            role = " signer" * (host in self.deployment.signer_hosts) + " archive" * (
                host not in self.deployment.pruned_hosts
            )
            cpu_share = self.sum_increases([host], ["cpu_seconds"], start, end) / (
                end - start
            )
            sent_share = self.compute_link_share([host], ["sent_bytes"], start, end)
            rows.append(
                (
                    host,
                    f"{self.deployment.find_site(host)}{role}",
                    format_percentiles([run.find_ready_time() - start], 1),
                    f"{status['downloaded_height']:,}",
                    str(status["bottleneck"]),
                    str(status["member_count"]),
                    f"{cpu_share:.0%}",
                    f"{sent_share:.0%}",
                )
            )
        header = (
            "The median node, and the last",
            "Site",
            "Ready, s",
            "Bodies when half were ready",
            "Bottleneck",
            "Members",
            "Host's CPU",
            "Sending",
        )
        return format_table(header, rows)

    def format_series(
        self, runs: list[NodeRun], start: float, step_seconds: float
    ) -> str:
        """Returns the heights and the rates of runs over time, until all were ready."""
        hosts, rows = [run.host for run in runs], []
        end = max(min(run.find_ready_time(), run.stop_time) for run in runs)
        origin_keys = self.list_origin_keys(hosts)
        outside_keys = [f"from_{HONEST_ORIGIN}", f"from_{HOSTILE_ORIGIN}"]
        for index in range(1, math.ceil((end - start) / step_seconds) + 1):
            time = start + index * step_seconds
            period, statuses = (
                (time - step_seconds, time),
                [it.get_status(time) for it in runs],
            )
            heights = [
                format_percentiles([it[key] for it in statuses], 0, 0.5, 1, digits=0)
                for key in ("header_height", "downloaded_height", "committed_height")
            ]
            outside_bytes = self.sum_increases(
                self.deployment.node_hosts, outside_keys, *period
            )
            cpu_seconds = self.sum_increases(hosts, ["cpu_seconds"], *period)
            rows.append(
                (
                    f"{time - start:g}",
                    *heights,
                    f"{self.compute_link_share(hosts, origin_keys, *period):.0%}",
                    f"{outside_bytes / step_seconds / 1e6:.1f}",
                    f"{cpu_seconds / step_seconds / len(hosts):.0%}",
                )
            )
        header = (
            "Second",
            "Headers: least, median, most",
            "Bodies",
            "Committed",
            "Receiving",
            "From outside, MB/s",
            "Hosts' CPU",
        )
        return format_table(header, rows)

    def format_tables(self, series_seconds: float) -> str:
        """Returns the whole report."""
        sections, all_runs = [], self.runs[BOOTSTRAP]
        rejoined_hosts = {run.host for run in self.runs[REJOIN]}
        for phase, runs in self.runs.items():
            if not runs:
                continue
            start = (
                self.start_time
                if phase == BOOTSTRAP
                else min(it.start_time for it in runs)
            )
            sections += [
                f"## {phase.capitalize()}",
                format_table(("Figure", "Value"), self.list_sync_rows(runs, start)),
                self.format_last_nodes(runs, start),
                self.format_series(runs, start, series_seconds),
            ]
            stopped_runs = [it for it in runs if it.host in rejoined_hosts] or runs
            end = (
                find_percentile((it.stop_time for it in stopped_runs), 0.5)
                - MAX_ARRIVAL_SECONDS
            )
            if phase == BOOTSTRAP:
                followers = [it for it in runs if it.find_ready_time() < end]
                start = max((run.find_ready_time() for run in followers), default=end)
            else:
                followers = [run for run in all_runs if run.host not in rejoined_hosts]
                end = min(
                    end, find_percentile((it.find_ready_time() for it in runs), 0.9)
                )
            sections.append(self.format_new_blocks(followers, start, end))
        failures = "\n".join(f"- {failure}" for failure in self.failures)
        sections += [
            "## Promises",
            failures or "Every node became ready, and no sample broke a rule.",
        ]
        return "\n\n".join(sections)
