#!/usr/bin/env python3
"""Times a restore from three mirrors, one of them corrupt, beside rclone's copy of the same files.

Also counts the bytes that the members of one site read from a mirror. Needs `rclone`, and for
the case `s3`, `weed` of SeaweedFS.
"""

import argparse
import contextlib
import http.server
import json
import multiprocessing
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from serving_benchmark import allocate_address, run_process

TIMEOUT_SECONDS = 600
CORRUPTION_STRIDE = 10_000_000
CORES = sorted(os.sched_getaffinity(0))
CHAINS = {"native": "chain/chain.toml", "bitcoin": "bitcoin-regtest"}
CASES = ["file", "http", "http-delayed", "s3", "s3-delayed", "site"]
# More streams than by default, and no verification.
RCLONE_OPTIONS = [
    "--config=",
    "--ignore-checksum",
    "--transfers=16",
    "--multi-thread-streams=8",
    "--multi-thread-cutoff=64M",
]
CHUNK_LENGTH = 256 << 10
LINK_IDLE_AT = multiprocessing.Value("d", 0.0)
"""When the server's link has sent the chunks so far."""
TOTALS = multiprocessing.Array("q", 2)
"""The requests and the bytes that the HTTP server has answered and sent."""


class RangeHandler(http.server.BaseHTTPRequestHandler):
    """Serves the working directory after a delay. That is also all that reading from S3 needs."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    delay_seconds = 0.0
    bytes_per_second = 0.0
    connection_bytes_per_second = 0.0

    def do_GET(self) -> None:
        """Sends a file or one range of it."""
        time.sleep(self.delay_seconds)
        path = Path(self.path.split("?")[0].lstrip("/"))
        if not path.is_file():
            self.send_error(404)
            return
        start, end = 0, path.stat().st_size
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        self.send_response(206 if match else 200)
        if match:
            start, last = int(match[1]), min(int(match[2]), end - 1)
            self.send_header("Content-Range", f"bytes {start}-{last}/{end}")
            end = last + 1
        self.send_header("Content-Length", str(end - start))
        self.send_header("Accept-Ranges", "bytes")
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string(0))
        self.end_headers()
        if self.command == "GET":
            with TOTALS.get_lock():
                TOTALS[0] += 1
            with path.open("rb") as file:
                step = CHUNK_LENGTH if self.bytes_per_second else end
                if self.connection_bytes_per_second:
                    step = CHUNK_LENGTH // 8
                for offset in range(start, end, step):
                    length = min(step, end - offset)
                    if self.connection_bytes_per_second:
                        time.sleep(length / self.connection_bytes_per_second)
                    self.wait_for_link(length)
                    self.connection.sendfile(file, offset, length)

    def wait_for_link(self, length: int) -> None:
        """Counts `length` bytes, and delays them to keep all connections within the rate."""
        with TOTALS.get_lock():
            TOTALS[1] += length
            if not self.bytes_per_second:
                return
            # The link may catch up on a late wakeup.
            start_at = max(LINK_IDLE_AT.value, time.monotonic() - 0.005)
            LINK_IDLE_AT.value = start_at + length / self.bytes_per_second
        time.sleep(max(0.0, start_at - time.monotonic()))

    do_HEAD = do_GET

    def log_message(self, *_: object, **__: object) -> None:
        """Logs nothing."""


class RangeServer(http.server.ThreadingHTTPServer):
    """Accepts many connections at once, which clients may close in mid-response."""

    request_queue_size = 1024

    def handle_error(self, *_: object) -> None:
        """Ignores a closed connection."""


@contextlib.contextmanager
def serve_http(delay_seconds: float) -> Iterator[str]:
    """Runs the server in several processes, and yields its URL."""
    RangeHandler.delay_seconds = delay_seconds
    with RangeServer(("127.0.0.1", 0), RangeHandler) as server:
        context = multiprocessing.get_context("fork")
        workers = [context.Process(target=server.serve_forever) for _ in CORES[:8]]
        for worker in workers:
            worker.start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            for worker in workers:
                worker.terminate()
                worker.join()


def wait_until(condition: Callable[[], bool]) -> None:
    """Polls `condition`, for which a failed connection counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.05)
    raise TimeoutError(f"{condition} was false for {TIMEOUT_SECONDS} s")


def run_command(command: Sequence[str | Path]) -> float:
    """Returns the seconds that `command` takes."""
    started_at = time.monotonic()
    subprocess.run(
        command, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS
    )
    return time.monotonic() - started_at


def format_remote(endpoint: str, path: str) -> str:
    """Returns rclone's name of `path` on an S3 server."""
    options = "provider=Other,env_auth=false,access_key_id=test,secret_access_key=test"
    return f":s3,{options},endpoint='{endpoint}':{path}"


@contextlib.contextmanager
def serve_bucket() -> Iterator[str]:
    """Runs SeaweedFS with a copy of the mirrors, and yields its endpoint."""
    Path("weed").mkdir()
    command = ["sh", "-c", 'exec "$@" 2>weed/log', "-", "weed", "server", "-dir=weed"]
    command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += ["-master.peers=none", "-volume.max=256", "-volume.minFreeSpace=0"]
    command += ["-s3", "-s3.iam=false", "-s3.port.iceberg=0"]
    for service in ["master", "volume", "filer", "s3"]:
        for option in ["port.grpc", "port"]:
            port = int(allocate_address().split(":")[1])
            command.append(f"-{service}.{option}={port}")
    endpoint = f"http://127.0.0.1:{port}"
    with run_process(command, CORES) as process:
        wait_until(lambda: bool(socket.create_connection(("127.0.0.1", port))))
        remote = format_remote(endpoint, "bucket")
        run_command(["rclone", "copy", "--config=", "-q", "bucket", remote])
        yield endpoint
        process.kill()
    shutil.rmtree("weed")


@dataclass(frozen=True)
class Benchmark:
    """Works in the current directory, with the mirrors `bucket/{first,second,corrupt}`."""

    chainsync: Path
    arguments: argparse.Namespace

    def write_config(self, name: str, **keys: object) -> str:
        """Writes the config of a node with an empty data directory, and returns its path."""
        shutil.rmtree(name, ignore_errors=True)
        keys = {
            "chain": CHAINS[self.arguments.protocol],
            "anchor_file": "chain/anchor-checkpoint-list.toml",
            "data_directory": name,
            "api_address": "127.0.0.1:0",
            **keys,
        }
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in keys.items()]
        Path(f"{name}.toml").write_text("".join(lines))
        return f"{name}.toml"

    def create_mirrors(self) -> None:
        """Exports a generated chain, and writes `files` with the paths of one mirror."""
        testbed = self.chainsync.with_name("chainsync-testbed")
        size = ["--blocks", self.arguments.blocks, "--mean", self.arguments.mean]
        size += ["--protocol", self.arguments.protocol]
        run_command([testbed, "generate", "--output", "chain", *size])
        address = allocate_address()
        peer = ["peer", "--plan", "chain/plan.toml", "--listen", address]
        with run_process([testbed, *peer], CORES):
            path = self.write_config("node", peers=[address])
            run_command([self.chainsync, "run", "--exit-at-tip", "--config", path])
        first = Path("bucket/first")
        run_command([self.chainsync, "export", "--config", path, "--output", first])
        shutil.rmtree("node")
        shutil.copytree(first, "bucket/second", copy_function=os.link)
        shutil.copytree(first, "bucket/corrupt")
        for pack in Path("bucket/corrupt").rglob("*.pack"):
            with pack.open("r+b") as file:
                for offset in range(0, pack.stat().st_size, CORRUPTION_STRIDE):
                    os.pwrite(file.fileno(), b"corrupt", offset)
        paths = [path.relative_to(first) for path in first.rglob("*") if path.is_file()]
        Path("files").write_text("".join(f"{path}\n" for path in paths))

    def count_bytes(self) -> int:
        """Returns the length of one mirror."""
        return sum(path.stat().st_size for path in Path("bucket/first").rglob("*.*"))

    def compare_rates(self, case: str, url_pattern: str, remote: str) -> None:
        """Prints the rates of alternate restores and copies."""
        mirrors = [url_pattern.format(name) for name in ["corrupt", "first", "second"]]
        rates: list[list[int]] = [[], []]
        totals = ""
        for _ in range(self.arguments.repeats):
            path = self.write_config("node", mirrors=mirrors)
            restore = [str(self.chainsync), "run", "--exit-at-tip", "--config", path]
            copy = ["rclone", "copy", "-q", *RCLONE_OPTIONS, "--files-from=files"]
            copy += ["--no-traverse", remote, "node"]
            for command, values in zip([restore, copy], rates, strict=True):
                TOTALS[:] = [0, 0]
                values.append(round(self.count_bytes() / run_command(command) / 1e6))
                totals = self.format_totals() if command is restore else totals
                shutil.rmtree("node")
        print(
            f"{case}: chainsync {rates[0]}, rclone {rates[1]} MB/s{totals}", flush=True
        )

    def format_totals(self) -> str:
        """Describes what the HTTP server has sent, if anything."""
        copy_count = TOTALS[1] / self.count_bytes()
        return f", {copy_count:.3f} copies in {TOTALS[0]} requests" if TOTALS[0] else ""

    def measure_site(self, url: str) -> None:
        """Starts all members but one together, and then the last one."""
        height = json.loads(Path("bucket/first/manifest.json").read_text())["tip"][
            "height"
        ]
        Path("fleet.key").unlink(missing_ok=True)
        run_command([self.chainsync, "fleet", "keygen", "--output", "fleet.key"])
        addresses = [allocate_address() for _ in range(self.arguments.members + 1)]

        def has_all_blocks(api_address: str) -> bool:
            with urllib.request.urlopen(f"http://{api_address}/status") as response:
                return bool(json.load(response)["committed_height"] >= height)

        with contextlib.ExitStack() as stack:
            for name, group in [
                ("cold site", addresses[1:]),
                ("new member", addresses[:1]),
            ]:
                TOTALS[:] = [0, 0]
                started_at, api_addresses = time.monotonic(), []
                for address in group:
                    api_addresses.append(allocate_address())
                    path = self.write_config(
                        f"member-{addresses.index(address)}",
                        mirrors=[f"{url}/bucket/first"],
                        peers=addresses if name == "new member" else group,
                        listen_address=address,
                        api_address=api_addresses[-1],
                        fleet_key_file="fleet.key",
                        memory_budget="500MB",
                    )
                    command = [str(self.chainsync), "run", "--config", path]
                    stack.enter_context(run_process(command, CORES))
                for address in api_addresses:
                    wait_until(partial(has_all_blocks, address))
                seconds = time.monotonic() - started_at
                print(f"{name}: {seconds:.1f} s{self.format_totals()}", flush=True)

    def run_case(self, case: str) -> None:
        """Starts the server that `case` needs, and measures it."""
        delay_seconds = self.arguments.delay if case not in ("http", "s3") else 0.0
        with serve_bucket() if case == "s3" else serve_http(delay_seconds) as url:
            if case == "file":
                self.compare_rates(
                    case, f"file://{Path.cwd()}/bucket/{{}}", "bucket/first"
                )
            elif case.startswith("http"):
                remote = f":http,url='{url}':bucket/first/"
                self.compare_rates(case, f"{url}/bucket/{{}}", remote)
            elif case.startswith("s3"):
                remote = format_remote(url, "bucket/first/")
                self.compare_rates(case, f"s3://bucket/{{}}?endpoint={url}", remote)
            else:
                for _ in range(self.arguments.repeats):
                    self.measure_site(url)


def main() -> None:
    """Runs the cases that the arguments select."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--work-directory", help="holds up to six copies of the chain")
    parser.add_argument("--protocol", choices=CHAINS, default="native")
    parser.add_argument("--blocks", default="8000")
    parser.add_argument("--mean", default="1MB", help="the mean length of a body")
    parser.add_argument(
        "--delay", type=float, default=0.03, help="seconds to the first byte"
    )
    parser.add_argument("--members", type=int, default=10, help="each stores the chain")
    parser.add_argument(
        "--rate", type=float, default=0, help="Gbit/s of the HTTP server"
    )
    parser.add_argument(
        "--connection-rate", type=float, default=0, help="MB/s of each connection"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES[:-1])
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.bin_directory.resolve() / "chainsync", arguments)
    RangeHandler.bytes_per_second = arguments.rate * 1e9 / 8
    RangeHandler.connection_bytes_per_second = arguments.connection_rate * 1e6
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
    os.environ.setdefault("RUST_LOG", "error")
    with (
        tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory,
        contextlib.chdir(directory),
    ):
        benchmark.create_mirrors()
        os.sync()
        for case in arguments.cases:
            benchmark.run_case(case)


if __name__ == "__main__":
    main()
