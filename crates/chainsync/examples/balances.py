"""Keep the net payment balance of every account of a native chain in SQLite, on all cores.

Worker processes decode the blocks. The ordered step only appends their changes to a log, in one
transaction with the position. Workers then apply the log to the shards, each of which has a position
of its own, so each block takes effect once wherever the process is killed.

An account is in the table `balances` of `shard-X.db`, where X is its first hex digit.
"""

import argparse
import itertools
import sqlite3
import struct
from collections.abc import Iterator
from functools import cache, partial
from pathlib import Path

from engine import Block, create_process_pool, serve_engine
from payments import (
    ACCOUNT_LENGTH,
    ADD_ON_CONFLICT,
    BALANCES_TABLE,
    compute_changes,
    move_position,
    open_database,
    read_position,
)
from transport import lock_path, parse_arguments

SHARD_COUNT = 16
# A flush rewrites every page that it touches, so it should cover many blocks.
CREDIT_BYTES = 1 << 30
# A snapshot has the accounts in ascending order, and each chunk has those of one shard.
SNAPSHOT_RECORD = struct.Struct(f"<{ACCOUNT_LENGTH}sq")
RECORDS_PER_CHUNK = 16_384

LOG_TABLE = """
CREATE TABLE IF NOT EXISTS log (
    shard INTEGER, height INTEGER, accounts BLOB, amounts TEXT, PRIMARY KEY (shard, height)
);
"""
# One statement for all rows needs no Python code per row, and inserts in the order of the B-tree.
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


def get_shard_path(directory: Path, index: int) -> Path:
    """Return the path of a shard's database."""
    return directory / f"shard-{index:x}.db"


@cache
def open_shard(directory: Path, index: int) -> tuple[sqlite3.Connection, sqlite3.Connection]:
    """Return this process's connections to the log and to a shard."""
    shard = open_database(get_shard_path(directory, index), BALANCES_TABLE)
    return sqlite3.connect(directory / "log.db"), shard


def update_shard(directory: Path, index: int) -> None:
    """Bring a shard to the log's position, in one transaction. Runs in a worker process."""
    log, shard = open_shard(directory, index)
    with shard:
        shard.execute("BEGIN IMMEDIATE")
        (old_height, _), (height, block_hash) = read_position(shard), read_position(log)
        query = "SELECT accounts, amounts FROM log WHERE shard = ? AND height > ? AND height <= ?"
        rows = log.execute(query, (index, old_height, height)).fetchall()
        if len(rows) != height - old_height:
            raise RuntimeError(
                f"the log cannot take shard {index:x} from {old_height} to {height}; delete {directory}"
            )
        accounts, amounts = (
            b"".join(row[0] for row in rows),
            ",".join(row[1] for row in rows if row[1]),
        )
        shard.execute(ADD_TO_BALANCES, (accounts, f"[{amounts}]"))
        move_position(shard, old_height, height, block_hash)


def encode_chunks(cursors: list[sqlite3.Cursor]) -> Iterator[bytes]:
    """Yield the rows of each cursor in turn."""
    for cursor in cursors:
        while rows := cursor.fetchmany(RECORDS_PER_CHUNK):
            yield b"".join(itertools.starmap(SNAPSHOT_RECORD.pack, rows))


class BalanceEngine:
    """Executes blocks whose `output` is from `prepare_block`."""

    snapshot_format = "balances-1"

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self._log = open_database(directory / "log.db", LOG_TABLE)
        self._directory, self._workers = directory, create_process_pool()
        self._discard_partial_import()
        self.persist_state()

    def _get_shard(self, index: int) -> sqlite3.Connection:
        return open_shard(self._directory, index)[1]

    def _discard_partial_import(self) -> None:
        """Empty the shards that an import has committed before the log's position."""
        if self.load_position()[0] == 0:
            for shard in map(self._get_shard, range(SHARD_COUNT)):
                with shard:
                    shard.execute("DELETE FROM balances")
                    move_position(shard, read_position(shard)[0], 0, bytes(32))

    def export_state(self) -> Iterator[bytes]:
        # A query that has started on a connection of its own sees no later transaction.
        paths = [get_shard_path(self._directory, index) for index in range(SHARD_COUNT)]
        query = "SELECT account, balance FROM balances ORDER BY account"
        return encode_chunks([sqlite3.connect(path).execute(query) for path in paths])

    def import_state(self, height: int, block_hash: bytes, chunks: Iterator[bytes]) -> None:
        shards = [self._get_shard(index) for index in range(SHARD_COUNT)]
        try:
            for chunk in chunks:
                rows = SNAPSHOT_RECORD.iter_unpack(chunk)
                shards[chunk[0] >> 4].executemany("INSERT INTO balances VALUES (?, ?)", rows)
            for database in [*shards, self._log]:
                with database:
                    move_position(database, 0, height, block_hash)
        finally:
            self._discard_partial_import()

    def load_position(self) -> tuple[int, bytes]:
        return read_position(self._log)

    def execute_block(self, block: Block) -> None:
        move_position(self._log, block.height - 1, block.height, block.hash)
        self._log.executemany("INSERT INTO log VALUES (?, ?, ?, ?)", block.output)

    def persist_state(self) -> None:
        self._log.commit()
        height, _ = self.load_position()
        list(self._workers.map(partial(update_shard, self._directory), range(SHARD_COUNT)))
        with self._log:
            self._log.execute("DELETE FROM log WHERE height <= ?", (height,))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="created if it is missing")
    address, arguments = parse_arguments(parser)
    arguments.directory.mkdir(exist_ok=True)
    # The constructor already changes the state.
    with lock_path(arguments.directory / "state"):
        serve_engine(address, BalanceEngine(arguments.directory), CREDIT_BYTES, prepare_block)


if __name__ == "__main__":
    main()
