#!/usr/bin/env python3
"""Compares a node with plain TCP streams on links that the kernel shapes. Needs root and iperf3.

Three network namespaces are joined by veth pairs: peers, router and node. An HTB class limits each
peer, and a TBF with a drop-tail queue on the router is the node's downlink.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from deployment import IPERF_PORT_OFFSET, Deployment, create_deployment, run_processes
from multi_host import DEFAULT_BINARY_DIRECTORY

MULTI_HOST_SCRIPT = Path(__file__).with_name("multi_host.py")
# RFC 2544 reserves 198.18.0.0/15 for benchmarks. The namespaces have no route to anything else.
PEER_ADDRESS = "198.18.0.2"
NODE_ADDRESS = "198.18.1.2"
# HTB class of the connections that peers open themselves, and its rate.
DEFAULT_CLASS = "ffff"
DEFAULT_CLASS_RATE = "500mbit"
BURST_SECONDS = 0.002


@dataclass(frozen=True)
class Namespaces:
    """The names of the three network namespaces."""

    peers: str
    router: str
    node: str


def run_batch(program: str, namespace: str, lines: list[str]) -> None:
    """Runs lines as commands of program, which is `ip` or `tc`, in namespace."""
    command = [program, "-netns", namespace, "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


@contextmanager
def create_namespaces() -> Iterator[Namespaces]:
    """Creates the topology, and deletes it when the context exits."""
    names = [f"chainsync-{os.getpid()}-{role}" for role in ("peers", "router", "node")]
    namespaces = Namespaces(*names)
    with ExitStack() as stack:
        for name in names:
            subprocess.run(["ip", "netns", "add", name], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=False)
        ends = [
            ("peers", namespaces.peers, PEER_ADDRESS),
            ("node", namespaces.node, NODE_ADDRESS),
        ]
        for device, namespace, address in ends:
            gateway = address.removesuffix("2") + "1"
            add_pair = (
                f"link add {device} up type veth peer name uplink netns {namespace}"
            )
            run_batch(
                "ip",
                namespaces.router,
                [add_pair, f"address add {gateway}/24 dev {device}"],
            )
            lines = [
                "link set lo up",
                "link set uplink up",
                f"address add {address}/24 dev uplink",
            ]
            run_batch("ip", namespace, [*lines, f"route add default via {gateway}"])
        set_parameter(namespaces.router, "net.ipv4.ip_forward=1")
        yield namespaces


def set_parameter(namespace: str, assignment: str) -> None:
    """Sets one sysctl of namespace."""
    subprocess.run(
        ["ip", "netns", "exec", namespace, "sysctl", "-qw", assignment], check=True
    )


def shape_links(
    namespaces: Namespaces, deployment: Deployment, queue_milliseconds: int
) -> None:
    """Applies the scenario's rates, as link rates that include packet headers."""
    downlink = deployment.downlink_bytes_per_second
    if downlink is None:
        sys.exit("the scenario has no node.downlink; set it to the rate to shape")
    burst = max(int(downlink * BURST_SECONDS), 1 << 17)
    bucket = f"rate {downlink}bps burst {burst} latency {queue_milliseconds}ms"
    run_batch("tc", namespaces.router, [f"qdisc add dev node root tbf {bucket}"])
    lines = [f"qdisc add dev uplink root handle 1: htb default {DEFAULT_CLASS}"]
    add_class = "class add dev uplink parent 1: classid 1:{} htb rate {} quantum 65536 "
    add_class += f"burst {1 << 17} cburst {1 << 17}"
    lines.append(add_class.format(DEFAULT_CLASS, DEFAULT_CLASS_RATE))
    for number, peer in enumerate(deployment.peers, start=1):
        lines.append(
            add_class.format(number, f"{peer.bytes_per_second or 100 * downlink}bps")
        )
        for port in (peer.port, peer.port + IPERF_PORT_OFFSET):
            selector = f"u32 match ip sport {port} 0xffff flowid 1:{number}"
            lines.append(
                f"filter add dev uplink parent 1: protocol ip prio 1 {selector}"
            )
    run_batch("tc", namespaces.peers, lines)


def run_seed(arguments: argparse.Namespace, seed: int, directory: Path) -> bool:
    """Measures plain TCP and then the node, prints one row, and returns whether the node passed."""
    binaries, scenario = arguments.binary_directory, arguments.scenario
    hosts = [PEER_ADDRESS]
    deployment = create_deployment(
        directory, binaries, scenario, seed, hosts, hosts, [NODE_ADDRESS]
    )

    def build_command(namespace: str, step: str, *options: str) -> list[str]:
        script = [
            sys.executable,
            str(MULTI_HOST_SCRIPT),
            step,
            "--binary-directory",
            str(binaries),
        ]
        return ["ip", "netns", "exec", namespace, *script, str(directory), *options]

    def run_step(step: str, *options: str) -> str:
        command = build_command(namespaces.node, step, *options)
        with run_processes([command], subprocess.PIPE) as (process,):
            return process.communicate()[0]

    with create_namespaces() as namespaces:
        shape_links(namespaces, deployment, arguments.queue_milliseconds)
        # A namespace's default must be in tcp_allowed_congestion_control; a route's need not.
        route = f"route change default via {PEER_ADDRESS[:-1]}1 congctl {arguments.congestion}"
        run_batch("ip", namespaces.peers, [route])
        options = ["--host", PEER_ADDRESS, "--unpaced", "--add-latency", "--iperf"]
        serve = build_command(namespaces.peers, "serve", *options)
        with run_processes([serve], subprocess.PIPE) as (server,):
            if not (server.stdout and server.stdout.readline()):
                sys.exit("the peers did not start")
            tcp = json.loads(run_step("measure-tcp", "--unpaced", "--seconds", "60"))
            trace = str(directory / "trace.jsonl")
            run_step(
                "record", "--data-directory", str(directory / "data"), "--trace", trace
            )
        node = json.loads(run_step("report", trace))["nodes"][0]
    goodput = deployment.target_body_bytes / (node["finish_seconds"] or float("inf"))
    print(
        f"seed {seed}: TCP {tcp['bytes_per_second'] / 1e6:.1f} MB/s, node {goodput / 1e6:.1f} MB/s,"
        f" ratio {goodput / tcp['bytes_per_second']:.3f},"
        f" longest gap {node['max_commit_gap_seconds']:.2f} s,"
        f" redundant {node['redundant_ratio']:.3f}, violations {node['violations']}",
        flush=True,
    )
    return not node["violations"]


def main() -> int:
    """Runs every seed. Fails if a node timed out or broke a promise."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--congestion", default="cubic", help="the senders' algorithm")
    parser.add_argument(
        "--queue-milliseconds", type=int, default=20, help="the router's buffer"
    )
    parser.add_argument(
        "--binary-directory", type=Path, default=DEFAULT_BINARY_DIRECTORY
    )
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("creating network namespaces needs root")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = []
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory(prefix="chainsync-shaping-") as directory:
            results.append(run_seed(arguments, seed, Path(directory)))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
