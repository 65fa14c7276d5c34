"""Checks chainsync's promises from outside. See docs/contributing/audit.md."""

import argparse
import json
import sys
import time
from dataclasses import fields
from pathlib import Path

import bitcoin
import native_generator
from behaviors import BEHAVIORS
from checker import Record, find_violations, summarize_record
from consumer import EngineOptions, run_consumer
from observer import Observer
from peers import PeerOptions, run_peers
from record import Recorder, read_events
from reference import Reference
from supervisor import NodeOptions, Supervisor
from transport import parse_address

MIN_BLOCK_COUNT = 500


def generate_chain(arguments: argparse.Namespace) -> int:
    """Build the honest chain, the hostile branches, the anchors and the reference."""
    if arguments.blocks < MIN_BLOCK_COUNT:
        sys.exit(f"--blocks is {arguments.blocks}, expected at least {MIN_BLOCK_COUNT}")
    arguments.chain_directory.mkdir(parents=True, exist_ok=True)
    parameters = (arguments.chain_directory, arguments.blocks, arguments.mean_body, arguments.seed)
    if arguments.protocol == "native":
        native_generator.generate_chain(*parameters)
    else:
        bitcoin.generate_chain(*parameters, arguments.testbed_binary, arguments.protocol)
    return 0


def serve_peers(arguments: argparse.Namespace) -> int:
    """Run one node's honest and hostile peers until SIGTERM."""
    options = PeerOptions(**{f.name: getattr(arguments, f.name) for f in fields(PeerOptions)})
    run_peers(options, arguments.testbed_binary, Recorder(arguments.record_directory, "peers"))
    return 0


def supervise_node(arguments: argparse.Namespace) -> int:
    """Run a node under faults until SIGTERM, then verify its store."""
    options = NodeOptions(**{f.name: getattr(arguments, f.name) for f in fields(NodeOptions)})
    Supervisor(options, Recorder(arguments.record_directory, "supervisor")).run()
    return 0


def consume_blocks(arguments: argparse.Namespace) -> int:
    """Run an engine for the socket executor. `node --socket-executor` starts one itself."""
    recorder = Recorder(arguments.record_directory, "consumer")
    options = EngineOptions(arguments.unconfirmed_count, arguments.snapshots)
    run_consumer(arguments.socket, arguments.position_file, recorder, options)
    return 0


def observe_node(arguments: argparse.Namespace) -> int:
    """Record what a node reports and serves, until it reaches the commit limit."""
    reference = Reference.read_file(arguments.chain_directory)
    recorder = Recorder(arguments.record_directory, "observer")
    observer = Observer(reference, recorder, arguments.request_timeout)
    threads = observer.start_threads(arguments.api_address, arguments.node_address)
    deadline = time.monotonic() + arguments.timeout
    while observer.reported_height < reference.commit_limit and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(arguments.linger)
    while observer.unavailable_height and time.monotonic() < deadline:
        time.sleep(0.01)
    return int(not all(thread.is_alive() for thread in threads))


def check_record(arguments: argparse.Namespace) -> int:
    """Check one node's record against each promise. Exit with 1 on a violation."""
    reference = Reference.read_file(arguments.chain_directory)
    record = Record(reference, read_events(arguments.record_directories))
    violations = find_violations(record)
    print(json.dumps(summarize_record(record)))
    for rule, evidence in violations.items():
        print(f"VIOLATION {rule} ({len(evidence)} events), first: {evidence[0]}")
    return int(bool(violations))


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function in {
        "generate": generate_chain,
        "peers": serve_peers,
        "node": supervise_node,
        "consume": consume_blocks,
        "observe": observe_node,
        "check": check_record,
    }.items():
        commands[name] = subparsers.add_parser(name, help=function.__doc__)
        commands[name].set_defaults(function=function)

    def add_option(names: str, option: str, description: str, **settings: object) -> None:
        if "default" in settings:
            description += " (default: %(default)s)"
        elif "action" not in settings:
            settings["required"] = True
        for name in names.split():
            commands[name].add_argument(option, help=description, **settings)  # type: ignore[arg-type]

    path = {"type": resolve_path}
    address = {"type": parse_address, "metavar": "HOST:PORT"}
    add_option("generate peers node observe check", "--chain-directory", "of generate", **path)
    add_option("peers node consume observe", "--record-directory", "one for each node", **path)
    add_option("generate peers node", "--seed", "of all random choices", type=int, default=1)
    add_option("peers node observe", "--node-address", "the node's listen_address", **address)
    add_option("peers node", "--first-peer-address", "the peers use 32 ports from it", **address)
    add_option("node observe", "--api-address", "the node's api_address", **address)
    testbed_binary = "target/release/chainsync-testbed"
    add_option("generate peers", "--testbed-binary", "for Bitcoin", default=testbed_binary, **path)
    protocols = ("native", *bitcoin.GENESIS_HASHES)
    add_option("generate", "--protocol", "", choices=protocols, default="native")
    add_option("generate", "--blocks", "height of the honest tip", type=int, default=3000)
    add_option("generate", "--mean-body", "in bytes", type=int, default=50_000)
    rate_help = "of each native connection, or of each Bitcoin peer"
    add_option("peers", "--bytes-per-second", rate_help, type=int, default=2_000_000)
    add_option("peers", "--honest-delay", "seconds with only liars", type=float, default=0)
    add_option("peers", "--only-behavior", "of all liars; native", choices=BEHAVIORS, default=None)
    race_help = "run the fork race, with outages of up to this many seconds"
    add_option("peers", "--race-outage", race_help, type=float, default=None)
    add_option("node", "--node-binary", "", default="target/release/chainsync", **path)
    add_option("node", "--data-directory", "for the store and the engine's position", **path)
    anchors = ("min-work", "tip-work", "checkpoint-list", "signed")
    anchor_help = "tip-work and signed are native only"
    add_option("node", "--anchor", anchor_help, choices=anchors, default="min-work")
    add_option("node", "--memory-budget", "in bytes", type=int, default=64 << 20)
    add_option("node", "--max-peers", "outbound connections", type=int, default=None)
    add_option("node", "--retain-blocks", "prune older bodies", type=int, default=None)
    add_option("node", "--buffered-writes", "write without O_DIRECT", action="store_true")
    add_option("node", "--socket-executor", "execute in `consume`", action="store_true")
    add_option("node", "--fault-interval", "mean seconds between faults", type=float, default=None)
    add_option("node", "--reload-interval", "mean seconds per SIGHUP", type=float, default=None)
    add_option("node", "--members", "further items of peers", nargs="*", default=[])
    add_option("node", "--native-address", "its native_listen_address", default=None)
    add_option("node", "--fleet-key-file", "makes it a member", default=None)
    add_option("node", "--signers", "public keys", nargs="*", default=[])
    add_option("node", "--signing-key-file", "makes it a signer", default=None)
    add_option("node", "--rpc-address", "run as a sidecar for litecoind", default=None, **address)
    add_option("consume", "--socket", "the node's executor_socket", **path)
    add_option("consume", "--position-file", "holds the durable height and hash", **path)
    add_option("consume", "--unconfirmed-count", "its max_unconfirmed_count", type=int, default=0)
    add_option("consume", "--snapshots", "export and import them", action="store_true")
    add_option("observe", "--timeout", "seconds to reach the limit", type=float, default=600)
    add_option("observe", "--linger", "seconds to record after that", type=float, default=2)
    add_option("observe", "--request-timeout", "in seconds", type=float, default=5)
    commands["check"].add_argument("record_directories", nargs="+", type=Path)
    return parser


if __name__ == "__main__":
    parsed_arguments = build_parser().parse_args()
    sys.exit(parsed_arguments.function(parsed_arguments))
