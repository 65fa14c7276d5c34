#!/usr/bin/env python3
"""Runs a testbed scenario on real hosts, one step per invocation.

See docs/contributing/testbed.md.

`prepare` writes a directory that is then copied to every host. `serve` runs on the peers' hosts,
`measure-tcp` and `record` on the nodes' hosts, and `report` wherever the traces were collected.
For a growing chain, `run-fleet` on every host replaces `serve` and `record`, and `report-fleet`
replaces `report`.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from deployment import (
    IPERF_PORT_OFFSET,
    Deployment,
    Peer,
    create_deployment,
    read_deployment,
    run_processes,
)
from fleet_report import FleetReport
from fleet_run import FleetRun
from node_trace import (
    TraceChecker,
    compute_percentiles,
    compute_phases,
    count_cross_site_copies,
    read_trace,
    record_node,
)

DEFAULT_BINARY_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
# `measure-mesh` receives one stream on each of these ports, and serves slower hosts this long.
MESH_PORT_RANGE = (9340, 9348)
MESH_GRACE_SECONDS = 5


def prepare_directory(arguments: argparse.Namespace) -> int:
    """Places the scenario's peers on hosts and writes the config that all nodes share."""
    create_deployment(
        arguments.directory,
        arguments.binary_directory,
        arguments.scenario,
        arguments.seed,
        arguments.honest_hosts,
        arguments.hostile_hosts or arguments.honest_hosts,
        arguments.node_hosts,
        {name: hosts for name, *hosts in arguments.site},
        arguments.signer_hosts,
        arguments.listed_hosts,
        arguments.archive_hosts,
        arguments.start_at,
    )
    return 0


def build_peer_command(
    arguments: argparse.Namespace, deployment: Deployment, peer: Peer
) -> list[str]:
    """Returns the command line of one scripted peer."""
    flood_target = deployment.node_hosts[peer.port % len(deployment.node_hosts)]
    command = [str(arguments.binary_directory / "chainsync-testbed"), "peer"]
    command += [
        "--plan",
        str(deployment.directory / "plan.toml"),
        "--script",
        peer.script,
    ]
    command += ["--listen", f"0.0.0.0:{peer.port}"]
    flood_address = f"{socket.gethostbyname(flood_target)}:{deployment.node_port}"
    command += ["--node-address", flood_address]
    if deployment.start_time:
        command += ["--start-time", str(deployment.start_time)]
    if peer.bytes_per_second and not arguments.unpaced:
        command += ["--bandwidth", f"{peer.bytes_per_second}B/s"]
    if arguments.add_latency:
        command += ["--latency", f"{round(peer.round_trip_seconds * 1000)}ms"]
    return command


def serve_peers(arguments: argparse.Namespace) -> int:
    """Runs the scripted peers of --host until SIGTERM, and prints "ready" once all listen."""
    deployment = read_deployment(arguments.directory)
    peers = [peer for peer in deployment.peers if peer.host == arguments.host]
    if not peers:
        sys.exit(
            f"--host is {arguments.host!r}, which has no peer in {arguments.directory}"
        )
    commands = [build_peer_command(arguments, deployment, peer) for peer in peers]
    if arguments.iperf:
        server = ["iperf3", "--server", "--logfile", os.devnull, "--port"]
        commands += [[*server, str(peer.port + IPERF_PORT_OFFSET)] for peer in peers]
    with run_processes(commands, subprocess.PIPE) as processes:
        for peer, process in zip(peers, processes, strict=False):
            if not (process.stdout and process.stdout.readline()):
                sys.exit(
                    f"peer {peer.name} exited before it listened on port {peer.port}"
                )
        print("ready", flush=True)
        signal.pause()
    return 0


def run_archive(arguments: argparse.Namespace) -> int:
    """Runs a synced daemon in place of the honest peer of --host, and prints "ready"."""
    deployment = read_deployment(arguments.directory)
    peers = [peer for peer in deployment.peers if peer.host == arguments.host]
    if [peer.is_honest for peer in peers] != [True]:
        sys.exit(f"--host is {arguments.host!r}, which must have one honest peer only")
    command = [str(arguments.binary_directory / "chainsync"), "run"]
    command += ["--config", str(deployment.directory / "archive.toml")]
    os.environ["CHAINSYNC_DATA_DIRECTORY"] = str(arguments.data_directory.resolve())
    os.environ["CHAINSYNC_RETAIN_BLOCKS"] = ""
    os.environ["CHAINSYNC_PEERS"] = f"127.0.0.1:{peers[0].port}"
    arguments.unpaced, arguments.add_latency = True, False
    with run_processes([build_peer_command(arguments, deployment, peers[0])]):
        subprocess.run([*command, "--exit-at-tip"], check=True)
    os.environ["CHAINSYNC_LISTEN_ADDRESS"] = f"0.0.0.0:{peers[0].port}"
    with run_processes([command]) as (daemon,):
        print("ready", flush=True)
        return daemon.wait()


def measure_tcp(arguments: argparse.Namespace) -> int:
    """Prints the goodput of iperf3 from each peer that counts in the lower bound."""
    commands = []
    for peer in read_deployment(arguments.directory).peers:
        command = [
            "iperf3",
            "--client",
            peer.host,
            "--port",
            str(peer.port + IPERF_PORT_OFFSET),
        ]
        command += ["--reverse", "--json", "--time", str(arguments.seconds)]
        command += ["--parallel", str(arguments.streams)]
        if peer.bytes_per_second and not arguments.unpaced:
            bits_per_second = 8 * peer.bytes_per_second // arguments.streams
            command += ["--bitrate", str(bits_per_second)]
        if peer.is_counted_in_limit:
            commands.append(command)
    print_goodput(commands, arguments.streams, "start `serve` with --iperf")
    return 0


def print_goodput(
    commands: list[list[str]], streams_per_client: int, advice: str
) -> None:
    """Runs the iperf3 clients of commands at once, and prints their totals."""
    with run_processes(commands, subprocess.PIPE) as clients:
        results = [json.loads(client.communicate()[0]) for client in clients]
    if errors := {result["error"] for result in results if "error" in result}:
        sys.exit(f"iperf3 failed: {'; '.join(errors)}; {advice}")
    rate = (
        sum(result["end"]["sum_received"]["bits_per_second"] for result in results) / 8
    )
    retransmit_count = sum(
        result["end"]["sum_sent"]["retransmits"] for result in results
    )
    stream_count = len(results) * streams_per_client
    figures = {"stream_count": stream_count, "retransmit_count": retransmit_count}
    print(json.dumps({"bytes_per_second": rate, **figures}))


def measure_mesh(arguments: argparse.Namespace) -> int:
    """Prints the TCP goodput into --host while every node host sends and receives at once."""
    deployment = read_deployment(arguments.directory)
    site = deployment.find_site(arguments.host)
    hosts = deployment.sites[site] if site else deployment.node_hosts
    index, ports = hosts.index(arguments.host), range(*MESH_PORT_RANGE)
    server = ["iperf3", "--server", "--logfile", os.devnull, "--port"]
    client = ["iperf3", "--reverse", "--json", "--time", str(arguments.seconds)]
    clients = [
        [*client, "--client", hosts[(index + offset) % len(hosts)], "--port", str(port)]
        for offset, port in zip(range(1, max(len(hosts), 2)), ports, strict=False)
    ]
    with run_processes([[*server, str(port)] for port in ports]):
        time.sleep(max(arguments.start_at - time.time(), 0))
        print_goodput(clients, 1, "run this step on every node host before --start-at")
        time.sleep(MESH_GRACE_SECONDS)
    return 0


def configure_node(arguments: argparse.Namespace, deployment: Deployment) -> list[str]:
    """Sets the variables of the node of --host in this process, and returns its command line."""
    command = [str(arguments.binary_directory / "chainsync"), "run"]
    command += ["--config", str(deployment.directory / "node.toml")]
    os.environ["CHAINSYNC_DATA_DIRECTORY"] = str(arguments.data_directory.resolve())
    for name, value in deployment.create_environment(arguments.host).items():
        os.environ.setdefault(name, value)
    return command


def run_node(arguments: argparse.Namespace) -> int:
    """Runs the node and appends to its trace. CHAINSYNC_<KEY> variables override the config."""
    deployment = read_deployment(arguments.directory)
    command = configure_node(arguments, deployment)
    time.sleep(max(arguments.start_at - time.time(), 0))
    with run_processes([command]) as (node,), arguments.trace.open("a") as trace:
        is_finished = record_node(node, deployment, trace)
        if arguments.keep_serving:
            node.wait()
    return 0 if is_finished else 1


def run_fleet(arguments: argparse.Namespace) -> int:
    """Runs and records the node or the peers of --host, until the whole fleet has finished."""
    deployment = read_deployment(arguments.directory)
    if not (deployment.start_time and deployment.block_interval_seconds):
        sys.exit("run-fleet needs `prepare --start-at` and chain.block_interval")
    run = FleetRun(
        deployment,
        arguments.host,
        arguments.output_directory,
        arguments.tip_seconds,
        arguments.rejoin_hosts,
    )
    if arguments.host in deployment.node_hosts:
        run.run_member(configure_node(arguments, deployment), arguments.data_directory)
    else:
        peers = [peer for peer in deployment.peers if peer.host == arguments.host]
        run.run_peers([build_peer_command(arguments, deployment, it) for it in peers])
    return 0


def print_fleet_report(arguments: argparse.Namespace) -> int:
    """Prints the tables of `run-fleet`. Fails unless every node was ready and correct."""
    report = FleetReport(read_deployment(arguments.directory), arguments.results)
    print(report.format_tables(arguments.series_seconds))
    return 1 if report.failures else 0


def print_report(arguments: argparse.Namespace) -> int:
    """Checks the promises on the traces and prints JSON. Fails unless every node is correct."""
    deployment = read_deployment(arguments.directory)
    checker = TraceChecker(deployment)
    nodes = [
        checker.summarize_trace(str(path), read_trace(path), arguments.outage)
        for path in arguments.traces
    ]
    times = sorted(
        node.finish_seconds for node in nodes if node.finish_seconds is not None
    )
    traffic = [(node.site, node.site_bytes) for node in nodes]
    violations = [f"{node.name}: {text}" for node in nodes for text in node.violations]
    report = {
        "finished_count": len(times),
        "target_body_bytes": deployment.target_body_bytes,
        "finish_seconds": compute_percentiles(times, len(nodes)),
        "phases": compute_phases(nodes, deployment),
        "max_commit_gap_seconds": max(node.max_commit_gap_seconds for node in nodes),
        "cross_site_copies": count_cross_site_copies(traffic, deployment),
        "violations": violations,
        "nodes": [asdict(node) for node in nodes],
    }
    print(json.dumps(report, indent=2))
    return 0 if len(times) == len(nodes) and not violations else 1


def build_parser() -> argparse.ArgumentParser:
    """Returns the parser of all steps."""
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)

    def add_step(
        name: str, run: Callable[[argparse.Namespace], int]
    ) -> argparse.ArgumentParser:
        step = steps.add_parser(name, help=run.__doc__, description=run.__doc__)
        step.set_defaults(run=run)
        step.add_argument(
            "directory", type=Path, help="the directory that `prepare` writes"
        )
        step.add_argument(
            "--binary-directory", type=Path, default=DEFAULT_BINARY_DIRECTORY
        )
        return step

    prepare = add_step("prepare", prepare_directory)
    prepare.add_argument("--scenario", type=Path, required=True)
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument("--honest-hosts", nargs="+", required=True)
    prepare.add_argument("--hostile-hosts", nargs="+", help="default: --honest-hosts")
    prepare.add_argument("--node-hosts", nargs="+", required=True)
    prepare.add_argument(
        "--site", nargs="+", action="append", default=[], metavar=("NAME", "HOST")
    )
    prepare.add_argument(
        "--signer-hosts", nargs="+", default=[], help="some of --node-hosts"
    )
    prepare.add_argument(
        "--listed-hosts",
        nargs="+",
        default=[],
        help="the only members that nodes list, as in docs/guide/fleet.md",
    )
    prepare.add_argument(
        "--archive-hosts", nargs="+", default=[], help="nodes that keep every block"
    )
    prepare.add_argument(
        "--start-at",
        type=int,
        metavar="UNIX_SECONDS",
        help="when the chain starts to grow",
    )
    archive = add_step("archive", run_archive)
    archive.add_argument("--host", required=True, help="one of --honest-hosts")
    archive.add_argument("--data-directory", type=Path, required=True)
    serve = add_step("serve", serve_peers)
    serve.add_argument(
        "--host", required=True, help="this host's name as given to `prepare`"
    )
    serve.add_argument("--iperf", action="store_true", help="also serve `measure-tcp`")
    measure = add_step("measure-tcp", measure_tcp)
    measure.add_argument("--seconds", type=int, default=30)
    measure.add_argument("--streams", type=int, default=1, help="from each peer")
    fleet = add_step("run-fleet", run_fleet)
    fleet.add_argument("--host", required=True, help="as given to `prepare`")
    fleet.add_argument("--data-directory", type=Path, required=True)
    fleet.add_argument("--output-directory", type=Path, required=True)
    fleet.add_argument(
        "--tip-seconds", type=float, default=70, help="run on after all nodes are ready"
    )
    fleet.add_argument(
        "--rejoin-hosts",
        nargs="+",
        default=[],
        help="then delete --data-directory on these, and run until they are ready again",
    )
    for step in (serve, fleet):
        step.add_argument(
            "--add-latency", action="store_true", help="delay replies in the peer"
        )
    for step in (serve, measure, fleet):
        step.add_argument(
            "--unpaced", action="store_true", help="the network limits each peer"
        )
    mesh = add_step("measure-mesh", measure_mesh)
    mesh.add_argument("--host", required=True, help="one of --node-hosts")
    mesh.add_argument("--seconds", type=int, default=15)
    mesh.add_argument("--start-at", type=float, required=True, metavar="UNIX_SECONDS")
    record = add_step("record", run_node)
    record.add_argument(
        "--host", help="one of --node-hosts; selects its key and retention"
    )
    record.add_argument("--data-directory", type=Path, required=True)
    record.add_argument("--trace", type=Path, required=True)
    record.add_argument("--start-at", type=float, default=0, metavar="UNIX_SECONDS")
    record.add_argument(
        "--keep-serving", action="store_true", help="run on after the target"
    )
    report = add_step("report", print_report)
    report.add_argument("traces", type=Path, nargs="+")
    report.add_argument(
        "--outage",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix seconds between which the nodes could reach no honest peer",
    )
    fleet_report = add_step("report-fleet", print_fleet_report)
    fleet_report.add_argument(
        "results", type=Path, help="has each host's --output-directory, under its name"
    )
    fleet_report.add_argument(
        "--series-seconds", type=float, default=10, help="the step of the time series"
    )
    return parser


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parsed_arguments = build_parser().parse_args()
    try:
        sys.exit(parsed_arguments.run(parsed_arguments))
    except KeyboardInterrupt:
        sys.exit(130)
