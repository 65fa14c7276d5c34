#!/usr/bin/env python3
"""Measures the transfer of a snapshot between real nodes, on links that the kernel shapes. Needs root.

`link` times one node beside rclone. `fleet` starts many nodes, and counts the bytes into each site.
Each site is a network namespace with one address, behind a router. Site 0 has the source.
Build the node with `cargo build --release --example snapshot_benchmark`.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from kernel_shaping import BURST_SECONDS, run_batch, set_parameter

FIRST_PORT = 9000
RCLONE_PORT = 8000
# Carries 0.994 of the link rate as TCP payload.
MTU = 9000


@dataclass(frozen=True)
class Site:
    """A network namespace."""

    namespace: str
    address: str

    def wrap_command(self, command: list[str]) -> list[str]:
        """Returns the command that runs command in this site."""
        return ["ip", "netns", "exec", self.namespace, *command]

    def count_received_bytes(self) -> int:
        """Returns the bytes that have entered the site, with packet headers."""
        command = ["cat", "/sys/class/net/uplink/statistics/rx_bytes"]
        return int(subprocess.check_output(self.wrap_command(command)))


@dataclass(frozen=True)
class Report:
    """What a node prints after its export or import."""

    snapshot_id: str
    digest: str
    received_bytes: int
    peak_buffered_bytes: int


def create_sites(stack: ExitStack, count: int, bits_per_second: float) -> list[Site]:
    """Creates count sites, each with a downlink of bits_per_second."""
    names = [f"chainsync-{os.getpid()}-{index}" for index in range(count + 1)]
    for name in names:
        subprocess.run(["ip", "netns", "add", name], check=True)
        stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=False)
    router = names.pop()
    set_parameter(router, "net.ipv4.ip_forward=1")
    rate, burst = int(bits_per_second), int(bits_per_second / 8 * BURST_SECONDS)
    for index, name in enumerate(names):
        device, subnet = f"site{index}", f"198.18.{index}"
        peer = f"peer name uplink mtu {MTU} netns {name}"
        lines = [f"link add {device} up mtu {MTU} type veth {peer}"]
        run_batch("ip", router, [*lines, f"address add {subnet}.1/24 dev {device}"])
        lines = ["link set lo up", "link set uplink up"]
        lines += [f"address add {subnet}.2/24 dev uplink"]
        run_batch("ip", name, [*lines, f"route add default via {subnet}.1"])
        queue = f"tbf rate {rate} burst {burst} latency 20ms"
        run_batch("tc", router, [f"qdisc add dev {device} root {queue}"])
    return [Site(name, f"198.18.{index}.2") for index, name in enumerate(names)]


@contextmanager
def run_process(command: list[str]) -> Iterator["subprocess.Popen[str]"]:
    """Runs command until the context exits."""
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def read_report(process: "subprocess.Popen[str]") -> Report:
    """Waits until the node has exported or imported its snapshot."""
    assert process.stdout is not None
    snapshot_id, digest, received_bytes, peak_bytes = process.stdout.readline().split()
    return Report(snapshot_id, digest, int(received_bytes), int(peak_bytes))


@dataclass(frozen=True)
class Benchmark:
    """The settings of a run, and its network."""

    arguments: argparse.Namespace
    sites: list[Site]
    directory: Path

    def build_command(self, site: Site, index: int, options: list[str]) -> list[str]:
        """Returns the command of the node with this index. The source has index 0."""
        command = [str(self.arguments.binary), str(self.directory / str(index))]
        command += [f"{site.address}:{FIRST_PORT + index}", *options]
        return site.wrap_command(
            command + [f"--sites={it.address}" for it in self.sites]
        )

    def compute_efficiency(self, seconds: float) -> float:
        """Returns the link time of the snapshot divided by seconds."""
        link_seconds = 8 * self.arguments.gigabytes / self.arguments.gigabits
        return float(round(link_seconds / seconds, 3))

    def time_node(self, expected: Report) -> dict[str, object]:
        """Times a node from its start to the end of its import."""
        options = [f"--snapshot-id={expected.snapshot_id}"]
        options += [f"--peers={self.sites[0].address}:{FIRST_PORT}"]
        started_at = time.monotonic()
        with run_process(self.build_command(self.sites[1], 1, options)) as process:
            report = read_report(process)
            seconds = time.monotonic() - started_at
        shutil.rmtree(self.directory / "1")
        assert report.digest == expected.digest, "the imported state differs"
        result = {"program": "chainsync", "seconds": round(seconds, 2)}
        result["efficiency"] = self.compute_efficiency(seconds)
        return result | {"peak_buffered_bytes": report.peak_buffered_bytes}

    def time_rclone(self) -> dict[str, object]:
        """Times rclone, which copies the snapshot's file over HTTP, and a sync of the copy."""
        copy = self.directory / "copy"
        url = f"http://{self.sites[0].address}:{RCLONE_PORT}"
        command = [self.arguments.rclone, "--config=", "copyto", f"--http-url={url}"]
        started_at = time.monotonic()
        command += [":http:1.snapshot", str(copy)]
        subprocess.run(self.sites[1].wrap_command(command), check=True)
        subprocess.run(["sync", copy], check=True)
        seconds = time.monotonic() - started_at
        copy.unlink()
        result = {"program": "rclone", "seconds": round(seconds, 2)}
        return result | {"efficiency": self.compute_efficiency(seconds)}

    def measure_link(self, expected: Report) -> None:
        """Prints the times of a node and of rclone, which run alternately."""
        command = [self.arguments.rclone, "--config=", "serve", "http"]
        command += [f"--addr={self.sites[0].address}:{RCLONE_PORT}"]
        command += [str(self.directory / "0" / "snapshots")]
        with run_process(self.sites[0].wrap_command(command)):
            for _ in range(self.arguments.repeats):
                print(json.dumps(self.time_node(expected)), flush=True)
                print(json.dumps(self.time_rclone()), flush=True)

    def measure_fleet(self, expected: Report) -> None:
        """Starts all nodes at once, and prints the copies of the snapshot that entered each site."""
        sites, indexes = self.sites[1:], range(1, self.arguments.node_count + 1)
        options = [f"--snapshot-id={expected.snapshot_id}", "--memory-budget=400000000"]
        options += [f"--upload-limit={int(self.arguments.node_gigabits * 1e9 / 8)}"]
        options += [f"--peers={self.sites[0].address}:{FIRST_PORT}"]
        options += [
            f"--peers={sites[index % len(sites)].address}:{FIRST_PORT + index}"
            for index in indexes
        ]
        started_at = time.monotonic()
        with ExitStack() as stack:
            commands = [
                self.build_command(sites[index % len(sites)], index, options)
                for index in indexes
            ]
            processes = [stack.enter_context(run_process(it)) for it in commands]
            reports = [read_report(process) for process in processes]
            seconds = time.monotonic() - started_at
        assert all(report.digest == expected.digest for report in reports)
        byte_count = self.arguments.gigabytes * 1e9
        copies = [round(it.count_received_bytes() / byte_count, 2) for it in sites]
        mean_bytes = sum(report.received_bytes for report in reports) / len(reports)
        result = {"seconds": round(seconds, 1), "copies_into_each_site": copies}
        print(
            json.dumps(result | {"copies_per_node": round(mean_bytes / byte_count, 3)})
        )


def main() -> None:
    """Runs the benchmark that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["link", "fleet"])
    parser.add_argument(
        "--binary", default="target/release/examples/snapshot_benchmark"
    )
    parser.add_argument("--directory", help="where the nodes keep their data")
    parser.add_argument("--gigabytes", type=float, default=20, help="of the snapshot")
    parser.add_argument("--gigabits", type=float, default=10, help="into each site")
    parser.add_argument("--rclone", default="rclone")
    parser.add_argument("--repeats", type=int, default=3, help="of `link`")
    parser.add_argument("--node-count", type=int, default=100, help="of `fleet`")
    parser.add_argument("--site-count", type=int, default=4, help="of `fleet`")
    parser.add_argument(
        "--node-gigabits", type=float, default=1, help="upload limit in `fleet`"
    )
    arguments = parser.parse_args()
    is_link = arguments.mode == "link"
    with ExitStack() as stack:
        directory = stack.enter_context(
            tempfile.TemporaryDirectory(dir=arguments.directory)
        )
        site_count = 1 + (1 if is_link else arguments.site_count)
        sites = create_sites(stack, site_count, arguments.gigabits * 1e9)
        benchmark = Benchmark(arguments, sites, Path(directory))
        options = [f"--export-bytes={int(arguments.gigabytes * 1e9)}"]
        if not is_link:
            options += [f"--upload-limit={int(arguments.node_gigabits * 1e9 / 8)}"]
        source = stack.enter_context(
            run_process(benchmark.build_command(sites[0], 0, options))
        )
        measure = benchmark.measure_link if is_link else benchmark.measure_fleet
        measure(read_report(source))


if __name__ == "__main__":
    main()
