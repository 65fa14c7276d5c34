"""Decodes the payments of a native chain, and opens the SQLite databases of the examples."""

import sqlite3
import struct
from collections import defaultdict
from pathlib import Path

from engine import Block, InvalidBlockError

ACCOUNT_LENGTH = 20
# Sender, recipient, amount and memo. Bytes after the last whole transaction are padding.
TRANSACTION = struct.Struct("<20s20si212x")

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA temp_store = MEMORY;
CREATE TABLE IF NOT EXISTS position (
    id INTEGER PRIMARY KEY CHECK (id = 0), height INTEGER NOT NULL, hash BLOB NOT NULL
);
INSERT OR IGNORE INTO position VALUES (0, 0, zeroblob(32));
"""
BALANCES_TABLE = """
CREATE TABLE IF NOT EXISTS balances (
    account BLOB PRIMARY KEY, balance INTEGER NOT NULL
) WITHOUT ROWID;
"""
ADD_ON_CONFLICT = "ON CONFLICT (account) DO UPDATE SET balance = balance + excluded.balance"


def compute_changes(block: Block) -> dict[bytes, int]:
    """Return the net change of each account in `block`. Depends on no state."""
    changes: dict[bytes, int] = defaultdict(int)
    transactions = block.body[: len(block.body) - len(block.body) % TRANSACTION.size]
    for index, (sender, recipient, amount) in enumerate(TRANSACTION.iter_unpack(transactions)):
        if amount < 0:
            raise InvalidBlockError(f"transaction {index} has the negative amount {amount}")
        changes[sender] -= amount
        changes[recipient] += amount
    return changes


def open_database(path: Path, tables: str) -> sqlite3.Connection:
    """Open a database with a position and `tables`. One thread at a time may use it."""
    database = sqlite3.connect(path, check_same_thread=False)
    database.executescript(SCHEMA + tables)
    return database


def read_position(database: sqlite3.Connection) -> tuple[int, bytes]:
    """Return the height and hash of the last final block in `database`."""
    height, block_hash = database.execute("SELECT height, hash FROM position").fetchone()
    return height, block_hash


def move_position(
    database: sqlite3.Connection, old_height: int, height: int, block_hash: bytes
) -> None:
    """Set the position in the current transaction. Raise RuntimeError unless it is `old_height`."""
    update = "UPDATE position SET height = ?, hash = ? WHERE height = ?"
    if database.execute(update, (height, block_hash, old_height)).rowcount != 1:
        raise RuntimeError(f"another process has moved the position from {old_height}")
