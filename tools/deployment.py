"""A scenario whose peers and nodes are placed on hosts, stored as a directory of files."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

NODE_PORT = 9333
MEMBER_PORT = 9335
FIRST_PEER_PORT = 10000
# A peer's iperf3 server listens this far above the peer's own port.
IPERF_PORT_OFFSET = 2000


@dataclass(frozen=True)
class Peer:
    """One peer, as `chainsync-testbed export` drew it, and where it listens."""

    name: str
    script: str
    is_honest: bool
    is_counted_in_limit: bool
    bytes_per_second: int | None
    round_trip_seconds: float
    host: str
    port: int


@dataclass(frozen=True)
class Deployment:
    """Everything that the hosts of one run must agree on."""

    directory: Path
    target_height: int
    target_body_bytes: int
    initial_tip_height: int
    header_bytes: int
    block_interval_seconds: float | None
    downlink_bytes_per_second: int | None
    timeout_seconds: float
    peers: list[Peer]
    node_hosts: list[str]
    sites: dict[str, list[str]]
    pruned_hosts: list[str]
    signer_hosts: list[str]
    listed_hosts: list[str]
    start_time: int | None

    @property
    def node_port(self) -> int:
        """The port on which the nodes listen."""
        return MEMBER_PORT if self.listed_hosts else NODE_PORT

    @property
    def peer_hosts(self) -> list[str]:
        """The hosts that have scripted peers."""
        return sorted({peer.host for peer in self.peers})

    def find_site(self, host: str) -> str | None:
        """Returns the name of the site of host."""
        return next((name for name, it in self.sites.items() if host in it), None)

    def create_environment(self, host: str | None) -> dict[str, str]:
        """Returns the variables by which the node of host differs from node.toml."""
        environment = {}
        if host is not None and host not in self.pruned_hosts:
            environment["CHAINSYNC_RETAIN_BLOCKS"] = ""
        if host in self.signer_hosts:
            key_file = (self.directory / f"signer-{host}.key").resolve()
            sources = [f"{it.host}:{it.port}" for it in self.peers if it.is_honest]
            if self.listed_hosts:
                index = self.signer_hosts.index(host)
                sources = sources[index :: len(self.signer_hosts)] or sources
            environment["CHAINSYNC_SIGNING_KEY_FILE"] = str(key_file)
            environment["CHAINSYNC_SOURCES"] = ",".join(sources)
        return environment


def read_deployment(directory: Path) -> Deployment:
    """Reads the directory that create_deployment wrote."""
    fields = json.loads((directory / "deployment.json").read_text())
    fields["peers"] = [Peer(**peer) for peer in fields["peers"]]
    return Deployment(directory=directory, **fields)


def create_deployment(
    directory: Path,
    binary_directory: Path,
    scenario: Path,
    seed: int,
    honest_hosts: Sequence[str],
    hostile_hosts: Sequence[str],
    node_hosts: Sequence[str],
    sites: dict[str, list[str]] | None = None,
    signer_hosts: Sequence[str] = (),
    listed_hosts: Sequence[str] = (),
    archive_hosts: Sequence[str] = (),
    start_time: int | None = None,
) -> Deployment:
    """Exports scenario, places its peers round-robin, and writes the config of all nodes.

    With listed_hosts, the nodes are set up as in docs/guide/fleet.md: they list only those members
    and serve only members, and the signers have different sources. The chain's tip has the
    timestamp start_time, and grows from then.
    """
    export = ["export", str(scenario), "--seed", str(seed), "--output", str(directory)]
    export += ["--tip-time", str(start_time)] if start_time else []
    subprocess.run([binary_directory / "chainsync-testbed", *export], check=True)
    fields = json.loads((directory / "scenario.json").read_text())
    peers = []
    for index, peer in enumerate(fields["peers"]):
        hosts = honest_hosts if peer["is_honest"] else hostile_hosts
        peers.append(
            Peer(**peer, host=hosts[index % len(hosts)], port=FIRST_PEER_PORT + index)
        )
    fields.update(peers=[asdict(peer) for peer in peers], node_hosts=list(node_hosts))
    fields.update(sites=sites or {}, signer_hosts=list(signer_hosts))
    fields.update(listed_hosts=list(listed_hosts), start_time=start_time)
    other_hosts = [host for host in node_hosts if host not in archive_hosts]
    fields["pruned_hosts"] = select_evenly(other_hosts, fields.pop("pruned_count"))
    (directory / "deployment.json").write_text(json.dumps(fields))

    addresses = [f"{peer.host}:{peer.port}" for peer in peers]
    prefix = f'listen_address = "0.0.0.0:{NODE_PORT}"\n'
    if listed_hosts:
        addresses[:0] = [f"native://{host}:{MEMBER_PORT}" for host in listed_hosts]
        prefix = (
            f'native_listen_address = "0.0.0.0:{MEMBER_PORT}"\nmembers_only = true\n'
        )
    elif len(node_hosts) > 1:
        addresses += [f"{host}:{NODE_PORT}" for host in node_hosts]
    config = directory / "node.toml"
    prefix += f"peers = {json.dumps(addresses)}\n"
    for name, site_hosts in fields["sites"].items():
        prefix += f"sites.{json.dumps(name)} = {json.dumps(site_hosts)}\n"
    text = prefix + config.read_text()
    # An archive loads the chain before any signer runs.
    (directory / "archive.toml").write_text(text)
    if signer_hosts:
        keys = [
            create_signing_key(binary_directory, directory / f"signer-{host}.key")
            for host in signer_hosts
        ]
        text += "" if "[anchor]\n" in text else "\n[anchor]\n"
        text = text.replace("[anchor]\n", f"[anchor]\nsigners = {json.dumps(keys)}\n")
    config.write_text(text)
    return read_deployment(directory)


def select_evenly(hosts: Sequence[str], count: int | None) -> list[str]:
    """Returns count of hosts at equal distances, or all if count is None."""
    count = len(hosts) if count is None else min(count, len(hosts))
    return [hosts[index * len(hosts) // count] for index in range(count)]


def create_signing_key(binary_directory: Path, path: Path) -> str:
    """Replaces the file at path by a new signing key, and returns its public key."""
    path.unlink(missing_ok=True)
    command = [binary_directory / "chainsync", "anchor", "keygen", "--output", path]
    return subprocess.check_output(list(map(str, command)), text=True).strip()


@contextmanager
def run_processes(
    commands: Sequence[Sequence[str]], stdout: int | None = None
) -> Iterator[list[subprocess.Popen[str]]]:
    """Starts commands, and terminates those that still run when the context exits."""
    processes: list[subprocess.Popen[str]] = []
    try:
        for command in commands:
            processes.append(subprocess.Popen(command, stdout=stdout, text=True))
        yield processes
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
            if process.stdout:
                process.stdout.close()
