"""Keep the net payment balance of every account of a native chain in SQLite, on all cores.

Worker processes decode the blocks. The ordered step only appends their changes to a log, in one
transaction with the position. Threads then apply the log to the shards, each of which has a position
of its own, so each block takes effect once wherever the process is killed.

An account is in the table `balances` of `shard-X.db`, where X is its first hex digit.
"""

import argparse
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from engine import Block, serve_engine
from payments import (
    ACCOUNT_LENGTH,
    ADD_ON_CONFLICT,
    BALANCES_TABLE,
    compute_changes,
    move_position,
    open_database,
    read_position,
)
from transport import parse_arguments

SHARD_COUNT = 16
# A flush rewrites every page that it touches, so it should cover many blocks.
CREDIT_BYTES = 1 << 30

LOG_TABLE = """
CREATE TABLE IF NOT EXISTS log (
    shard INTEGER, height INTEGER, accounts BLOB, amounts TEXT, PRIMARY KEY (shard, height)
);
"""
# One statement for all rows runs without the interpreter's lock, and in the order of the B-tree.
ADD_TO_BALANCES = f"""
INSERT INTO balances
SELECT substr(?, key * {ACCOUNT_LENGTH} + 1, {ACCOUNT_LENGTH}), value FROM json_each(?) ORDER BY 1
{ADD_ON_CONFLICT}
"""


def prepare_block(block: Block) -> list[tuple[int, int, bytes, str]]:
    """Return the rows of `block` in the log, one for each shard. Runs in a worker process."""
    shards: list[dict[bytes, int]] = [{} for _ in range(SHARD_COUNT)]
    for account, amount in compute_changes(block).items():
        shards[account[0] >> 4][account] = amount
    return [
        (index, block.height, b"".join(changes), ",".join(map(str, changes.values())))
        for index, changes in enumerate(shards)
    ]


def update_shard(
    shard: sqlite3.Connection, rows: list[tuple[int, bytes, str]], block_hash: bytes
) -> None:
    """Apply the log's `rows`, whose last block has `block_hash`, in one transaction."""
    heights, accounts, amounts = zip(*rows, strict=True)
    with shard:
        move_position(shard, heights[0] - 1, heights[-1], block_hash)
        shard.execute(ADD_TO_BALANCES, (b"".join(accounts), f"[{','.join(filter(None, amounts))}]"))


class BalanceEngine:
    """Executes blocks whose `output` is from `prepare_block`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self._log = open_database(directory / "log.db", LOG_TABLE)
        self._shards = [
            open_database(directory / f"shard-{index:x}.db", BALANCES_TABLE)
            for index in range(SHARD_COUNT)
        ]
        self._threads = ThreadPoolExecutor(SHARD_COUNT)
        self.persist_state()

    def load_position(self) -> tuple[int, bytes]:
        return read_position(self._log)

    def execute_block(self, block: Block) -> None:
        move_position(self._log, block.height - 1, block.height, block.hash)
        self._log.executemany("INSERT INTO log VALUES (?, ?, ?, ?)", block.output)

    def persist_state(self) -> None:
        self._log.commit()
        position, jobs = self.load_position(), []
        query = (
            "SELECT height, accounts, amounts FROM log WHERE shard = ? AND height > ? ORDER BY 1"
        )
        for index, shard in enumerate(self._shards):
            if rows := self._log.execute(query, (index, read_position(shard)[0])).fetchall():
                jobs.append(self._threads.submit(update_shard, shard, rows, position[1]))
        for job in jobs:
            job.result()
        if any(read_position(shard) != position for shard in self._shards):
            raise RuntimeError(
                f"a shard is not at the log's height {position[0]}; delete the directory"
            )
        with self._log:
            self._log.execute("DELETE FROM log WHERE height <= ?", position[:1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="created if it is missing")
    address, arguments = parse_arguments(parser)
    serve_engine(address, BalanceEngine(arguments.directory), CREDIT_BYTES, prepare_block)


if __name__ == "__main__":
    main()
