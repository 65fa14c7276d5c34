"""Keep the net payment balances at the tip of a native chain, unconfirmed blocks included."""

import argparse
from pathlib import Path

from engine import Block, serve_engine
from payments import (
    ADD_ON_CONFLICT,
    BALANCES_TABLE,
    compute_changes,
    move_position,
    open_database,
    read_position,
)
from transport import lock_path, parse_arguments

UNDO_TABLE = """
CREATE TABLE IF NOT EXISTS undo (
    height INTEGER, account BLOB, amount INTEGER NOT NULL, PRIMARY KEY (height, account)
) WITHOUT ROWID;
"""


class TipEngine:
    """The position is the last final block. `undo` has the changes of every later one."""

    max_unconfirmed_count = 1000

    def __init__(self, database_path: Path) -> None:
        self._database = open_database(database_path, BALANCES_TABLE + UNDO_TABLE)

    def load_position(self) -> tuple[int, bytes]:
        return read_position(self._database)

    def execute_block(self, block: Block) -> None:
        changes = compute_changes(block).items()
        if block.is_confirmed:
            move_position(self._database, block.height - 1, block.height, block.hash)
        else:
            rows = ((block.height, *change) for change in changes)
            self._database.executemany("INSERT INTO undo VALUES (?, ?, ?)", rows)
        self._database.executemany(f"INSERT INTO balances VALUES (?, ?) {ADD_ON_CONFLICT}", changes)

    def revert_blocks(self, height: int) -> None:
        changes = "SELECT account, -amount FROM undo WHERE height > ?"
        self._database.execute(f"INSERT INTO balances {changes} {ADD_ON_CONFLICT}", (height,))
        self._database.execute("DELETE FROM undo WHERE height > ?", (height,))

    def finalize_blocks(self, height: int, block_hash: bytes) -> None:
        move_position(self._database, self.load_position()[0], height, block_hash)
        self._database.execute("DELETE FROM undo WHERE height <= ?", (height,))

    def persist_state(self) -> None:
        self._database.commit()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", type=Path, required=True, help="created if it is missing")
    address, arguments = parse_arguments(parser)
    with lock_path(arguments.database.resolve()):
        serve_engine(address, TipEngine(arguments.database))


if __name__ == "__main__":
    main()
