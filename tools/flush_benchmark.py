#!/usr/bin/env python3
"""Measures what `full_node.flush_interval` costs `litecoind` on a regtest chain with many coins.

Each block spends 6,000 coins, whose ages are log-uniform, and creates 8,000. No input has a
signature, as below a full node's assumed-valid block.
"""

import argparse
import hashlib
import json
import os
import random
import re
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

GENESIS_HASH = "530827f38f93b43ed12af0b3ad25a288dc02ed74d6d7857862df51fc56c416f9"
MAGIC = bytes.fromhex("fabfb5da")
BITS = 0x207FFFFF
BLOCK_INTERVAL_SECONDS = 150
# A coinbase can be spent after 100 blocks. The last of these blocks is the checkpoint.
FUNDING_COUNT, MATURE_HEIGHT = 10, 110
TRANSACTION_COUNT, INPUT_COUNT, OUTPUT_COUNT = 2000, 3, 4
# No value, and the script `<20 bytes> OP_DROP OP_TRUE`.
OUTPUT = bytes(8) + b"\x17\x14" + bytes(range(20)) + b"\x75\x51"
LITECOIND_OPTIONS = (
    "-regtest -dnsseed=0 -dns=0 -listenonion=0 -discover=0 -upnp=0 -vbparams=mweb:-2:0 "
    "-checkblockindex=0 -checkmempool=0 -disablewallet -nodebuglogfile -blocksonly -par=1 "
    "-rpcallowip=127.0.0.1"
)
FLUSH_PATTERN = re.compile(r"write coins cache to disk .* completed \(([\d.]+)s\)")


def hash_twice(data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def encode_count(count: int) -> bytes:
    return bytes([count]) if count < 253 else struct.pack("<BH", 253, count)


def encode_transaction(coins: list[bytes], script: bytes, output_count: int) -> bytes:
    inputs = b"".join(
        coin + bytes([len(script)]) + script + b"\xff" * 4 for coin in coins
    )
    outputs = encode_count(output_count) + OUTPUT * output_count
    return struct.pack("<IB", 1, len(coins)) + inputs + outputs + bytes(4)


def mine_header(parent_hash: bytes, hashes: list[bytes], timestamp: int) -> bytes:
    while len(hashes) > 1:
        pairs = zip(hashes[::2], [*hashes[1::2], hashes[-1]], strict=False)
        hashes = [hash_twice(left + right) for left, right in pairs]
    fields = (0x20000000, parent_hash, hashes[0], timestamp, BITS)
    headers = (struct.pack("<I32s32sIII", *fields, nonce) for nonce in range(1000))
    return next(
        h for h in headers if hashlib.scrypt(h, salt=h, n=1024, r=1, p=1)[31] < 0x7F
    )


def draw_coin(rng: random.Random, coins_by_block: list[list[bytes]]) -> bytes:
    while True:
        if coins := coins_by_block[-int(len(coins_by_block) ** rng.random())]:
            return coins.pop()


def write_chain(path: Path, block_count: int) -> str:
    """Write a file for `-loadblock`, and return the hash at `MATURE_HEIGHT`."""
    rng, hashes = random.Random(1), [bytes.fromhex(GENESIS_HASH)[::-1]]
    coins_by_block: list[list[bytes]] = [[]]
    first_time = int(time.time()) - block_count * BLOCK_INTERVAL_SECONDS
    with path.open("wb") as file:
        for height in range(1, block_count + 1):
            output_count = (
                TRANSACTION_COUNT * OUTPUT_COUNT if height <= FUNDING_COUNT else 1
            )
            script = struct.pack("<BH", 2, height)
            transactions = [
                encode_transaction([bytes(32) + b"\xff" * 4], script, output_count)
            ]
            for _ in range(TRANSACTION_COUNT if height > MATURE_HEIGHT else 0):
                coins = [draw_coin(rng, coins_by_block) for _ in range(INPUT_COUNT)]
                transactions.append(encode_transaction(coins, b"", OUTPUT_COUNT))
            ids = list(map(hash_twice, transactions))
            if height <= FUNDING_COUNT:
                coins_by_block.append(
                    [ids[0] + struct.pack("<I", i) for i in range(output_count)]
                )
            elif height > MATURE_HEIGHT:
                indexes = [struct.pack("<I", index) for index in range(OUTPUT_COUNT)]
                coins_by_block.append(
                    [txid + index for txid in ids[1:] for index in indexes]
                )
            header = mine_header(
                hashes[-1], ids, first_time + height * BLOCK_INTERVAL_SECONDS
            )
            hashes.append(hash_twice(header))
            block = header + encode_count(len(ids)) + b"".join(transactions)
            file.write(MAGIC + struct.pack("<I", len(block)) + block)
    print(f"{sum(map(len, coins_by_block))} coins are unspent at the tip", flush=True)
    return hashes[MATURE_HEIGHT][::-1].hex()


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return "{}:{}".format(*server.getsockname())


@contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[None]:
    with (
        log_path.open("wb") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            yield
        finally:
            process.kill()


def build_command(directory: Path, *options: str) -> list[str]:
    return ["litecoind", *LITECOIND_OPTIONS.split(), f"-datadir={directory}", *options]


@contextmanager
def sync_litecoind(directory: Path, height: int, *options: str) -> Iterator[str]:
    """Run `litecoind`, and yield its log once it has connected the block at `height`."""
    log_path, deadline = directory / "litecoind.log", time.monotonic() + height
    with run_process(build_command(directory, *options), log_path):
        while f" height={height} " not in (log := log_path.read_text()):
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"litecoind did not reach height {height}: {log[-1000:]}"
                )
            time.sleep(0.2)
        yield log


def time_sync(
    directory: Path,
    settings: dict[str, object],
    interval: str,
    arguments: argparse.Namespace,
) -> None:
    directory.mkdir()
    listen_address, rpc_address = find_free_address(), find_free_address()
    settings = settings | {
        "listen_address": listen_address,
        "full_node.rpc_address": rpc_address,
        "full_node.cookie_file": str(directory / "regtest/.cookie"),
        "full_node.flush_interval": interval,
    }
    config_path = directory / "chainsync.toml"
    config_path.write_text(
        "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items())
    )
    options = [f"-connect={listen_address}", f"-rpcbind={rpc_address}", "-listen=0"]
    options.append(f"-dbcache={arguments.dbcache}")
    command = [str(arguments.node_binary), "run", f"--config={config_path}"]
    start = os.times()
    with (
        run_process(command, directory / "chainsync.log"),
        sync_litecoind(directory, arguments.blocks, *options) as log,
    ):
        seconds, flushes = (
            os.times().elapsed - start.elapsed,
            FLUSH_PATTERN.findall(log),
        )
    end = os.times()
    cpu_seconds = end.children_user + end.children_system
    cpu_seconds -= start.children_user + start.children_system
    flush_times = ", ".join(flush for flush in flushes if float(flush) > 0)
    print(
        f"{interval}: {seconds:.1f} s, {cpu_seconds:.1f} CPU s, flushes: {flush_times}",
        flush=True,
    )
    shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "intervals", nargs="*", default=["5s", "15s", "1h"], help="run in turn"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each interval")
    parser.add_argument(
        "--blocks", type=int, default=1500, help="of 0.5 MB; three copies are kept"
    )
    parser.add_argument("--dbcache", type=int, default=4096, help="in MiB")
    parser.add_argument(
        "--node-binary", type=Path, default=Path("target/release/chainsync")
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory, source_address = Path(name), find_free_address()
        checkpoint_hash = write_chain(directory / "blocks.dat", arguments.blocks)
        checkpoint = f'{{ height = {MATURE_HEIGHT}, hash = "{checkpoint_hash}" }}'
        (directory / "anchor.toml").write_text(f"anchor.checkpoints = [{checkpoint}]\n")
        settings: dict[str, object] = {
            "chain": "litecoin-regtest",
            "anchor_file": str(directory / "anchor.toml"),
            "data_directory": "data",
            "peers": [source_address],
            "api_address": "127.0.0.1:0",
            "sidecar": True,
        }
        options = [
            f"-bind={source_address}",
            f"-rpcbind={find_free_address()}",
            "-connect=0",
        ]
        # It crashes if an import fills a block file before genesis is connected.
        command = build_command(directory, *options, "-stopafterblockimport")
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        options += [
            f"-loadblock={directory / 'blocks.dat'}",
            "-listen",
            "-dbcache=4096",
        ]
        with sync_litecoind(directory, arguments.blocks, *options):
            (directory / "blocks.dat").unlink()
            for interval in arguments.intervals * arguments.runs:
                time_sync(directory / "sidecar", settings, interval, arguments)


if __name__ == "__main__":
    main()
