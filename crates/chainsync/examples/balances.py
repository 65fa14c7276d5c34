"""Keep the net payment balance of every account of a native chain in SQLite."""

import argparse
import sqlite3
import struct
from collections import Counter
from pathlib import Path

from engine import Block, InvalidBlockError, serve_engine

# Sender, recipient, amount and memo. Bytes after the last whole transaction are padding.
TRANSACTION = struct.Struct("<20s20si212x")

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS balances (
    account BLOB PRIMARY KEY, balance INTEGER NOT NULL
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS position (
    id INTEGER PRIMARY KEY CHECK (id = 0), height INTEGER NOT NULL, hash BLOB NOT NULL
);
INSERT OR IGNORE INTO position VALUES (0, 0, zeroblob(32));
"""
ADVANCE_POSITION = "UPDATE position SET height = :height, hash = :hash WHERE height = :height - 1"
ADD_TO_BALANCE = """
INSERT INTO balances VALUES (?, ?)
ON CONFLICT (account) DO UPDATE SET balance = balance + excluded.balance
"""


class BalanceEngine:
    """Updates balances and position in one transaction, so each block is applied exactly once."""

    def __init__(self, database_path: Path) -> None:
        self._database = sqlite3.connect(database_path)
        self._database.executescript(SCHEMA)

    def load_position(self) -> tuple[int, bytes]:
        height, block_hash = self._database.execute("SELECT height, hash FROM position").fetchone()
        return height, block_hash

    def execute_block(self, block: Block) -> None:
        changes: Counter[bytes] = Counter()
        transactions = block.body[: len(block.body) - len(block.body) % TRANSACTION.size]
        for index, (sender, recipient, amount) in enumerate(TRANSACTION.iter_unpack(transactions)):
            if amount < 0:
                raise InvalidBlockError(f"transaction {index} has the negative amount {amount}")
            changes[sender] -= amount
            changes[recipient] += amount
        position = {"height": block.height, "hash": block.hash}
        if self._database.execute(ADVANCE_POSITION, position).rowcount != 1:
            raise RuntimeError(f"another process has moved the position from {block.height - 1}")
        self._database.executemany(ADD_TO_BALANCE, changes.items())

    def persist_state(self) -> None:
        self._database.commit()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", type=Path, required=True, help="the node's executor_socket")
    parser.add_argument("--database", type=Path, required=True, help="created if it is missing")
    arguments = parser.parse_args()
    serve_engine(arguments.socket, BalanceEngine(arguments.database))


if __name__ == "__main__":
    main()
