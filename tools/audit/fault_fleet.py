"""A signed fleet on a chain that grows and reorganizes, with one network namespace for each node."""

import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

from bitcoin import hash_twice
from fault_checker import CONFIRMATION_DEPTH, MAX_UNCONFIRMED_COUNT, RETAIN_BLOCKS
from fault_clients import NETWORK_ERRORS, run_clients
from fault_disk import Disk
from fault_payments import COIN_AMOUNT, COIN_COUNT, Mempool, Wallet, call_rpc, encode_output
from full_node import record_tips, start_full_node
from harness import API_PORT, PEER_PORT
from live_chain import Chain, format_hash, get_body
from live_fleet import Fleet
from live_harness import LiveHarness, LiveNode, create_spec
from live_peers import LivePeer
from native import ZERO_HASH, hash_bytes
from record import Recorder

SUBNET = "10.1.0"
CLIENT_HOST = f"{SUBNET}.1"
RPC_PORT, ENDPOINT_PORT = 9004, 9005
INITIAL_BLOCK_COUNT = 1200
MEAN_BLOCK_SECONDS = 0.5
MAX_REORG_DEPTH = 6
# Reorgs during a source's lag must not add up to `confirmation_depth`.
MIN_REORG_SPACING = 8
SNAPSHOT_INTERVAL = 40
COMMAND_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Role:
    executor: str
    is_pruned: bool = False
    keeps_disk: bool = False
    starts_from_snapshot: bool = False


# The first three are the signers, whose two engines are a quorum for snapshots.
# Two sidecars keep their disks, and with them every payment log.
ROLES = (
    Role("full_node", keeps_disk=True),
    Role("engine"),
    Role("engine"),
    Role("full_node", is_pruned=True, keeps_disk=True),
    Role("full_node"),
    Role("engine", is_pruned=True, starts_from_snapshot=True),
    Role("built_in", is_pruned=True),
)


def run_ip(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@dataclass
class Service:
    """A process with its state in `state_path`, a file or a directory."""

    start_process: Callable[[], subprocess.Popen[bytes]]
    state_path: Path
    process: subprocess.Popen[bytes] | None = None


def replace_path(target: Path, source: Path | None) -> None:
    """Make `target` a copy of `source`. It is absent if `source` is None or absent."""
    if target.is_dir():
        shutil.rmtree(target)
    target.unlink(missing_ok=True)
    if source and source.exists():
        subprocess.run(["cp", "-a", source, target], check=True)


def kill_clients(process: BaseProcess) -> None:
    """SIGKILL alone could end the write of an event at a page boundary."""
    if process.pid and process.is_alive():
        os.kill(process.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    process.kill()
    process.join()


class Host:
    """A node, its executor's process if it has one, and the faults of both."""

    def __init__(
        self, fleet: "FaultyFleet", node: LiveNode, role: Role, source: LivePeer | None
    ) -> None:
        self.fleet, self.node, self.role, self.source = fleet, node, role, source
        self.recorder = Recorder(node.directory, "faults")
        self.cookie_path = node.directory / "full_node/regtest/.cookie"
        self.is_source_lagging = False
        self.disk = Disk(node.directory / "disk")
        # Held while the data directory is exported, replaced or unmounted.
        self.disk_lock = threading.Lock()
        node.data_directory = self.disk.path / "data"
        node.write_config(data_directory=str(node.data_directory))
        self.services = {"node": Service(self.start_node, node.data_directory)}
        # The record has every block, so the checker decides whether a tip was honest.
        node.may_offer_fork = True
        peers = [*fleet.members.addresses, *(liar.address for liar in fleet.liars)]
        node.write_config(peers=peers, retain_blocks=RETAIN_BLOCKS if role.is_pruned else None)
        executor = "built_in" if role.executor == "full_node" and fleet.is_native else role.executor
        if executor == "engine":
            node.write_config(
                executor_socket="engine.sock",
                snapshot_interval=SNAPSHOT_INTERVAL,
                bootstrap="snapshot" if role.starts_from_snapshot else None,
            )
            start_engine = partial(
                node.start_engine, f"--unconfirmed-count={MAX_UNCONFIRMED_COUNT}", "--snapshots"
            )
            self.services[executor] = Service(start_engine, node.directory / "engine.json")
        elif executor == "full_node":
            settings = {
                "full_node.rpc_address": f"{node.host}:{RPC_PORT}",
                "full_node.rpc_listen_address": f"{node.host}:{ENDPOINT_PORT}",
                "full_node.cookie_file": str(self.cookie_path),
            }
            node.write_config(sidecar=True, listen_address=f"127.0.0.1:{PEER_PORT}", **settings)
            self.services[executor] = Service(self.start_litecoind, node.directory / "full_node")
        self.recorder.write_event(
            "role", executor=executor, is_signer=source is not None, is_pruned=role.is_pruned
        )
        self.create_namespace()

    def create_namespace(self) -> None:
        """The namespace lasts until `cat` reads the end of its input, when this process exits."""
        pipe = subprocess.PIPE
        self.holder = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; cat"], stdin=pipe, stdout=pipe
        )
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.node.command_prefix = ["nsenter", "-n", "-t", str(self.holder.pid)]
        device, address = self.node.directory.name, f"{self.node.host}/24"
        run_ip(
            f"address delete {address} dev hub",
            f"link add name {device} type veth peer name eth0 netns {self.holder.pid}",
            f"link set dev {device} master hub up",
        )
        commands = ("link set lo up", f"address add {address} dev eth0", "link set eth0 up")
        run_ip(*commands, prefix=tuple(self.node.command_prefix))

    def start_node(self) -> subprocess.Popen[bytes]:
        self.node.start_process()
        assert self.node.process
        return self.node.process

    def start_litecoind(self) -> subprocess.Popen[bytes]:
        directory = self.node.directory
        return start_full_node(
            directory / "full_node",
            (self.node.host, RPC_PORT),
            ("127.0.0.1", PEER_PORT),
            directory / "full_node.log",
            self.node.command_prefix,
            (f"-rpcallowip={SUBNET}.0/24", "-mempoolreplacement=1", "-par=1"),
        )

    def start_service(self, name: str) -> None:
        self.recorder.write_event("start", service=name)
        self.services[name].process = self.services[name].start_process()

    def stop_service(self, name: str, number: signal.Signals = signal.SIGKILL) -> None:
        service = self.services[name]
        process, service.process = service.process, None
        if not process:
            return
        if name == "node":
            self.node.process = None
        has_exited = process.poll() is not None
        process.send_signal(number)
        is_clean = process.wait(60) in (0, -number)
        if has_exited or (name == "node" and not is_clean):
            self.recorder.write_event("unexpected_exit", service=name, code=process.returncode)

    @contextmanager
    def restart_services(
        self, names: list[str], number: signal.Signals, disk: str = ""
    ) -> Iterator[None]:
        """`disk` is `empty`, `old`, or empty to keep the state. The first stop saves the old disk."""
        for name in names:
            self.stop_service(name, number)
        for name in names:
            service = self.services[name]
            backup_path = self.node.directory / f"{name}.backup"
            if not backup_path.exists() or (not disk and self.fleet.rng.random() < 0.3):
                replace_path(backup_path, service.state_path)
            if disk:
                with self.disk_lock:
                    replace_path(service.state_path, backup_path if disk == "old" else None)
                    self.disk.sync()
                self.recorder.write_event("disk_loss", service=name, disk=disk)
        if disk and "node" in names:
            self.node.reset_height()
        yield
        for name in names:
            self.start_service(name)

    @contextmanager
    def cut_power(self) -> Iterator[None]:
        """Kill every process. The node loses its unsynced writes; the executor has another disk."""
        with self.disk_lock:
            for name in self.services:
                self.stop_service(name)
            self.disk.cut_power()
            self.disk.remount()
        yield
        for name in self.services:
            self.start_service(name)

    def run_command(self, *arguments: str, **environment: str) -> tuple[int, str]:
        """Return the exit code and the output of a `chainsync` command."""
        command = [*self.node.command_prefix, str(self.fleet.node_binary), *arguments]
        command.append(f"--config={self.node.config_path}")
        result = subprocess.run(
            ["timeout", "--foreground", "--signal=KILL", str(COMMAND_TIMEOUT_SECONDS), *command],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=self.node.environment | environment,
            text=True,
            check=False,
        )
        with (self.node.directory / "commands.log").open("a") as log:
            log.write(result.stdout)
        return result.returncode, result.stdout

    def export_mirror(self, mirror_path: Path) -> str | None:
        """Add to the mirror at `mirror_path`, and return the output if that ends with `OK`."""
        with self.disk_lock:
            if not (self.node.data_directory / "commit").exists():
                return None
            code, output = self.run_command("export", f"--output={mirror_path}")
        self.recorder.write_event("mirror_export", code=code, output=output)
        return None if code else output

    def restore_mirror(self, mirror_path: Path, export_output: str) -> None:
        """Run the stopped node without peers until it has the last block of the mirror."""
        environment = {}
        # An export by a sidecar always says that a restore needs them.
        if "needs the printed checkpoints" in export_output or "full_node" in self.services:
            checkpoints = re.findall(r"checkpoint for a restore: (.*)", export_output)
            environment["CHAINSYNC_ANCHOR__CHECKPOINTS"] = f"[{','.join(checkpoints)}]"
        tip = json.loads((mirror_path / "manifest.json").read_text())["tip"]
        wire_hash = bytes.fromhex(tip["hash"])
        listener_key = "listen_address" if self.fleet.is_native else "native_listen_address"
        changes = {"peers": [], "mirrors": [mirror_path.as_uri()], listener_key: None}
        old_settings = {key: self.node.settings.get(key) for key in changes}
        self.node.write_config(**changes)
        self.recorder.write_event("start", service="node")
        code, output = self.run_command("run", "--exit-at-tip", **environment)
        self.node.write_config(**old_settings)
        verify_code, verify_output = self.run_command("verify")
        match = re.search(r"committed height (\d+)", verify_output)
        self.recorder.write_event(
            "mirror_restore",
            height=tip["height"],
            hash=(wire_hash if self.fleet.is_native else wire_hash[::-1]).hex(),
            code=code,
            verify_code=verify_code,
            restored_height=match and int(match[1]),
            output=output[-400:] + verify_output,
        )

    @contextmanager
    def restore_from_mirror(self) -> Iterator[None]:
        """Wipe the host, and restore it from an export of a signer, which may have a fault too."""
        mirror_path = self.node.directory / "mirror"
        exporter = self.fleet.rng.choice(
            [it for it in self.fleet.hosts if it.source and "engine" in it.services]
        )
        export_output = exporter.export_mirror(mirror_path)
        executors = [name for name in self.services if name != "node"]
        with self.restart_services(["node"], signal.SIGKILL, "empty"):
            with self.restart_services(executors, signal.SIGKILL, "empty"):
                pass
            if export_output:
                self.restore_mirror(mirror_path, export_output)
            yield

    @contextmanager
    def pause_services(self, names: list[str]) -> Iterator[None]:
        processes = [process for name in names if (process := self.services[name].process)]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    @contextmanager
    def drop_packets(self, reachable_peers: list[LivePeer]) -> Iterator[None]:
        """The node still reaches its clients, its executor and `reachable_peers`."""
        hosts = [CLIENT_HOST, *(peer.address.split(":")[0] for peer in reachable_peers)]
        rules = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {match} != {{ {', '.join(hosts)} }} drop; }};"
            for hook, match in (
                ("input", "iifname eth0 ip saddr"),
                ("output", "oifname eth0 ip daddr"),
            )
        )
        command = [*self.node.command_prefix, "nft"]
        subprocess.run([*command, f"table ip partition {{ {rules} }}"], check=True)
        yield
        subprocess.run([*command, "delete table ip partition"], check=True)

    @contextmanager
    def delay_source(self) -> Iterator[None]:
        self.is_source_lagging = True
        yield
        self.is_source_lagging = False

    def inject_fault(self, fault: str, names: list[str], duration: float) -> None:
        contexts = {
            "kill": lambda: self.restart_services(names, signal.SIGKILL),
            "stop": lambda: self.restart_services(names, signal.SIGTERM),
            "wipe": lambda: self.restart_services(names, signal.SIGKILL, "empty"),
            "restore": lambda: self.restart_services(names, signal.SIGKILL, "old"),
            "power_cut": self.cut_power,
            "mirror": self.restore_from_mirror,
            "pause": lambda: self.pause_services(names),
            "cut_off": lambda: self.drop_packets([]),
            "only_liars": lambda: self.drop_packets(self.fleet.liars),
            "source_lag": self.delay_source,
        }
        start_time = time.time()
        with contexts[fault]():
            active_times = [time.time()]
            time.sleep(duration)
            active_times.append(time.time())
        self.recorder.write_event(
            "fault", fault=fault, services=names, start_time=start_time, active_times=active_times
        )

    def record_mempool(self) -> None:
        with suppress(*NETWORK_ERRORS):
            reply = call_rpc((self.node.host, RPC_PORT), self.cookie_path, "getrawmempool")
            self.recorder.write_event("mempool", txids=reply["result"] or [])


class FaultyFleet(LiveHarness):
    """It changes the network of this process, which must be in a new namespace."""

    def __init__(self, node_binary: Path, directory: Path, protocol: str, seed: int) -> None:
        super().__init__(node_binary, directory, protocol)
        self.subnet, self.rng, self.seed = SUBNET, random.Random(seed), seed
        run_ip(
            "link set lo up",
            "link add name hub address 02:00:00:00:00:01 type bridge",
            "link set hub up",
            f"address add {CLIENT_HOST}/24 dev hub",
        )
        self.recorder = Recorder(directory, "network")
        self.mempool = Mempool(self.recorder)
        self.miner.rng = random.Random(seed)
        self.miner.spec = create_spec(600_000) if self.is_native else None
        self.mining_lock = threading.Lock()
        self.last_reorg_height = 0
        self.is_mining = self.is_paying = True
        self.set_chain(self.mine_initial_chain())
        self.recorder.write_event("tip", hash=format_hash(self.honest_chain[-1]))
        self.members = Fleet(self, len(ROLES) - 3, confirmation_depth=CONFIRMATION_DEPTH)
        for source in self.members.sources:
            source.handle_transaction = self.mempool.add_transaction
        self.forger = self.add_peer(self.honest_chain, handle_transaction=lambda _: None)
        self.liars = [
            self.forger,
            self.add_peer(self.honest_chain, inflates_claim=True, max_body_height=0),
            self.add_peer(self.honest_chain, corrupts_bodies=True),
            self.add_peer(self.honest_chain, inflates_claim=True, header_bytes_per_second=200),
        ]
        sources = [*self.members.sources, *[None] * len(self.members.followers)]
        self.hosts = [
            Host(self, *it) for it in zip(self.members.nodes, ROLES, sources, strict=True)
        ]
        self.client_stack = ExitStack()

    def allocate_host(self) -> str:
        host = super().allocate_host()
        run_ip(f"address add {host}/24 dev hub")
        return host

    def record_block(self, chain: Chain, is_forged: bool = False) -> None:
        header = chain[-1]
        transactions = getattr(header, "transactions", ())
        self.recorder.write_event(
            "block",
            height=len(chain) - 1,
            hash=format_hash(header),
            parent_hash=format_hash(chain[-2]) if len(chain) > 1 else ZERO_HASH.hex(),
            body_hash=hash_bytes(get_body(header)).hex(),
            txids=[hash_twice(transaction)[::-1].hex() for transaction in transactions],
            is_forged=is_forged,
        )

    def append_block(
        self, chain: Chain, timestamp: float, has_payments: bool = False, is_forged: bool = False
    ) -> None:
        is_large = self.is_native and self.miner.rng.random() < 0.03
        self.miner.body_length = self.miner.rng.randint(300, 1_000_000 if is_large else 40_000)
        self.miner.append_block(
            chain,
            timestamp,
            transactions=self.mempool.select_transactions(chain) if has_payments else (),
            coinbase_outputs=[encode_output(COIN_AMOUNT)] * COIN_COUNT if len(chain) == 1 else (),
        )
        self.record_block(chain, is_forged)

    def mine_initial_chain(self) -> Chain:
        chain, now = [self.miner.build_genesis()], time.time()
        self.record_block(chain)
        for index in reversed(range(INITIAL_BLOCK_COUNT)):
            self.append_block(chain, now - index * self.miner.interval)
        return chain

    def mine_next_block(self) -> None:
        """Extend the honest chain or replace its last blocks. Sometimes renew the heavier forgery."""
        rng, depth = self.miner.rng, 0
        time.sleep(rng.uniform(0, 2 * MEAN_BLOCK_SECONDS))
        with self.mining_lock:
            if self.is_mining:
                if (
                    len(self.honest_chain) > self.last_reorg_height + MIN_REORG_SPACING
                    and rng.random() < 0.15
                ):
                    depth, self.last_reorg_height = (
                        rng.randint(1, MAX_REORG_DEPTH),
                        len(self.honest_chain),
                    )
                chain = self.honest_chain[: len(self.honest_chain) - depth]
                for _ in range(depth + 1):
                    self.append_block(chain, time.time(), has_payments=not depth)
                self.recorder.write_event("tip", hash=format_hash(chain[-1]))
                self.honest_chain = chain
                for liar in self.liars[1:]:
                    liar.chain = chain
                if len(self.forger.chain) < len(chain) + 5:
                    fork = chain[: -rng.choice((1, 5, 15, 40))]
                    while len(fork) < len(chain) + 2 * CONFIRMATION_DEPTH:
                        self.append_block(fork, time.time(), is_forged=True)
                    self.forger.chain = fork
            for host in self.hosts:
                if (
                    host.source
                    and not host.is_source_lagging
                    and host.source.chain is not self.honest_chain
                ):
                    host.source.chain = self.honest_chain
                    host.recorder.write_event("source_tip", height=len(self.honest_chain) - 1)

    def start_thread(self, function: Callable[[], None]) -> threading.Thread:
        """An exception in `function` fails the run."""

        def run_function() -> None:
            try:
                function()
            except Exception:  # noqa: BLE001
                self.violations.append(f"the harness failed: {traceback.format_exc()}")

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def run_miner(self) -> None:
        while True:
            self.mine_next_block()

    def run_wallet(self, host: Host, output_indexes: range) -> None:
        txid = hash_twice(self.honest_chain[1].extra_data)
        outpoints = [txid + struct.pack("<I", index) for index in output_indexes]
        rng = random.Random(f"{self.seed} {output_indexes}")
        address = (host.node.host, ENDPOINT_PORT)
        wallet = Wallet(address, host.cookie_path, outpoints, self.mempool, host.recorder, rng)
        while self.is_paying:
            with suppress(*NETWORK_ERRORS):
                wallet.send_payment()
            time.sleep(rng.uniform(0, 0.3))

    def start_services(self) -> None:
        for index, host in enumerate(self.hosts):
            arguments = (
                (host.node.host, API_PORT),
                host.node.directory,
                self.is_native,
                self.seed + index,
            )
            clients = multiprocessing.get_context("spawn").Process(
                target=run_clients, args=arguments, daemon=True
            )
            clients.start()
            self.client_stack.callback(kill_clients, clients)
            for name in host.services:
                host.start_service(name)
            if "full_node" in host.services:
                self.start_thread(
                    partial(self.run_wallet, host, range(index, COIN_COUNT, len(self.hosts)))
                )
        self.start_thread(self.run_miner)

    def close(self) -> None:
        self.is_mining = self.is_paying = False
        self.client_stack.close()
        for host in self.hosts:
            for name in host.services:
                host.stop_service(name)
            if (log_path := host.node.directory / "full_node.log").exists():
                record_tips(log_path, host.recorder)
        super().close()
        for host in self.hosts:
            host.disk.close()
