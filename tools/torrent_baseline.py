#!/usr/bin/env python3
"""Distributes as many bytes as a deployment's chain with libtorrent, for comparison.

Uses the directory of `multi_host.py prepare`, and needs the `libtorrent` package. See docs/reference/fleet.md.
There is no tracker, DHT or port mapping: each host dials only hosts of the deployment.
"""

import argparse
import hashlib
import importlib
import json
import random
import signal
import socket
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from deployment import Deployment, read_deployment
from node_trace import compute_percentiles, count_cross_site_copies

PORT = 6881
PIECE_LENGTH = 1 << 20
# As many addresses as a chainsync node dials.
PEER_COUNT = 50
SAMPLE_INTERVAL_SECONDS = 0.25


def generate_pieces(deployment: Deployment) -> Iterator[bytes]:
    """Yields the incompressible content, which is the same on every host."""
    template = random.Random(0).randbytes(PIECE_LENGTH)
    for index in range(deployment.target_body_bytes // PIECE_LENGTH):
        yield index.to_bytes(8) + template[8:]


def write_torrent(arguments: argparse.Namespace, deployment: Deployment) -> None:
    """Adds the torrent file to the deployment's directory."""
    hashes = [hashlib.sha1(piece).digest() for piece in generate_pieces(deployment)]
    info = {
        b"name": b"chain",
        b"length": len(hashes) * PIECE_LENGTH,
        b"piece length": PIECE_LENGTH,
        b"pieces": b"".join(hashes),
    }
    content = importlib.import_module("libtorrent").bencode({b"info": info})
    (deployment.directory / "chain.torrent").write_bytes(content)


def start_session(arguments: argparse.Namespace, is_seed: bool) -> tuple[Any, Any]:
    """Returns a session with libtorrent's settings for servers, and its torrent's handle."""
    libtorrent = importlib.import_module("libtorrent")
    settings = libtorrent.high_performance_seed()
    settings["listen_interfaces"] = f"{socket.gethostbyname(arguments.host)}:{PORT}"
    settings["outgoing_interfaces"] = socket.gethostbyname(arguments.host)
    settings.update(close_redundant_connections=False, min_reconnect_time=1)
    for feature in ("dht", "lsd", "upnp", "natpmp", "outgoing_utp", "incoming_utp"):
        settings[f"enable_{feature}"] = False
    parameters = libtorrent.add_torrent_params()
    parameters.ti = libtorrent.torrent_info(str(arguments.directory / "chain.torrent"))
    parameters.save_path = str(arguments.data_directory)
    parameters.flags = libtorrent.torrent_flags.seed_mode if is_seed else 0
    session = libtorrent.session(settings)
    return session, session.add_torrent(parameters)


def run_seed(arguments: argparse.Namespace, deployment: Deployment) -> None:
    """Writes the content, prints "ready", and serves it until SIGTERM."""
    arguments.data_directory.mkdir(parents=True, exist_ok=True)
    with (arguments.data_directory / "chain").open("wb") as file:
        file.writelines(generate_pieces(deployment))
    _session = start_session(arguments, is_seed=True)
    print("ready", flush=True)
    signal.pause()


def run_download(arguments: argparse.Namespace, deployment: Deployment) -> None:
    """Downloads rarest first, prints the figures as JSON, and serves until SIGTERM."""
    _session, handle = start_session(arguments, is_seed=False)
    sites = {
        socket.gethostbyname(host): site
        for site, hosts in deployment.sites.items()
        for host in hosts
    }
    hosts = {peer.host for peer in deployment.peers if peer.is_honest}
    others = sorted(hosts.union(deployment.node_hosts) - {arguments.host})
    random.Random(arguments.host).shuffle(others)
    time.sleep(max(arguments.start_at - time.time(), 0))
    started_at = advanced_at = time.monotonic()
    for host in others[:PEER_COUNT]:
        handle.connect_peer((socket.gethostbyname(host), PORT))
    piece_count = handle.torrent_file().num_pieces()
    prefix_length, max_gap_seconds = 0, 0.0
    while prefix_length < piece_count:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        pieces, now = handle.status().pieces, time.monotonic()
        if now - started_at > deployment.timeout_seconds:
            sys.exit(f"timeout with {sum(pieces)} of {piece_count} pieces")
        max_gap_seconds = max(max_gap_seconds, now - advanced_at)
        if (length := [*pieces, False].index(False)) > prefix_length:
            prefix_length, advanced_at = length, now
    site_bytes = Counter[str]()
    for peer in handle.get_peer_info():
        site_bytes[sites.get(peer.ip[0], "")] += peer.total_download
    figures = {
        "finish_seconds": advanced_at - started_at,
        "max_gap_seconds": max_gap_seconds,
        "site": sites.get(socket.gethostbyname(arguments.host)),
        "site_bytes": site_bytes,
    }
    print(json.dumps(figures), flush=True)
    signal.pause()


def print_report(arguments: argparse.Namespace, deployment: Deployment) -> None:
    """Summarizes the output of `download` on all hosts as JSON."""
    nodes = [json.loads(path.read_text()) for path in arguments.results]
    times = [node["finish_seconds"] for node in nodes]
    traffic = [(node["site"], node["site_bytes"]) for node in nodes]
    report = {
        "finish_seconds": compute_percentiles(times, len(nodes)),
        "max_gap_seconds": max(node["max_gap_seconds"] for node in nodes),
        "cross_site_copies": count_cross_site_copies(traffic, deployment),
    }
    print(json.dumps(report, indent=2))


def build_parser() -> argparse.ArgumentParser:
    """Returns the parser of all steps."""
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    functions = {
        "prepare": write_torrent,
        "seed": run_seed,
        "download": run_download,
        "report": print_report,
    }
    for name, run in functions.items():
        step = steps.add_parser(name, help=run.__doc__, description=run.__doc__)
        step.set_defaults(run=run)
        step.add_argument("directory", type=Path)
        if name in ("seed", "download"):
            step.add_argument("--host", required=True, help="this host's name")
            step.add_argument("--data-directory", type=Path, required=True)
        if name == "download":
            step.add_argument(
                "--start-at", type=float, default=0, metavar="UNIX_SECONDS"
            )
        if name == "report":
            step.add_argument("results", type=Path, nargs="+")
    return parser


if __name__ == "__main__":
    parsed_arguments = build_parser().parse_args()
    parsed_arguments.run(parsed_arguments, read_deployment(parsed_arguments.directory))
