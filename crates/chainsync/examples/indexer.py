"""Keep the height, hash and body length of every committed block in SQLite."""

import argparse
import http.client
import sqlite3
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import closing

# Height, hash, header length and body length. The header and the body follow.
PREFIX = struct.Struct("<Q32sII")
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, hash BLOB, body_length INTEGER);
"""
# A stream is silent between blocks, so only a timeout detects a lost node.
TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 1
# The node sends only 503. A reverse proxy sends the others while the node is slow or restarts.
TEMPORARY_STATUSES = {408, 429, *range(500, 600)} - {http.client.HTTP_VERSION_NOT_SUPPORTED}

Block = tuple[int, bytes, bytes, bytes]


def read_batches(response: http.client.HTTPResponse) -> Iterator[list[Block]]:
    """Yield the height, hash, header and body of blocks as they arrive."""
    parts, missing_length = [], 0
    # `read1` raises IncompleteRead if the stream fails, and returns b"" only at its regular end.
    while part := response.read1(1 << 20):
        parts.append(part)
        missing_length -= len(part)
        if missing_length > 0:
            continue
        data, blocks, offset = b"".join(parts), [], 0
        while (header_start := offset + PREFIX.size) <= len(data):
            height, block_hash, header_length, body_length = PREFIX.unpack_from(data, offset)
            body_start = header_start + header_length
            if (missing_length := body_start + body_length - len(data)) > 0:
                break
            offset = body_start + body_length
            header, body = data[header_start:body_start], data[body_start:offset]
            blocks.append((height, block_hash, header, body))
        parts = [data[offset:]]
        yield blocks


def check_parent(height: int, header: bytes, parent_hash: bytes | None) -> None:
    """Exit unless `header` names `parent_hash`, whose offset depends on the chain."""
    if parent_hash is not None and parent_hash not in header:
        sys.exit(
            f"the node's block at height {height} is no child of the last indexed one, so the node "
            "was rewound or has another chain; delete the rows above the height of the rewind"
        )


def index_blocks(database: sqlite3.Connection, api_address: str, last_height: int) -> None:
    """Add the blocks from the first missing one to `last_height`."""
    query = "SELECT ifnull(max(height), 0) + 1, hash FROM blocks"
    height, parent_hash = database.execute(query).fetchone()
    if height > last_height:
        return
    with closing(http.client.HTTPConnection(api_address, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("GET", f"/blocks?from={height}&to={last_height}&follow=true")
        response = connection.getresponse()
        if response.status in TEMPORARY_STATUSES:
            raise ConnectionError(f"status {response.status}: {response.read()!r}")
        if response.status != http.client.OK:
            sys.exit(f"status {response.status}: {response.read().decode()}")
        for blocks in read_batches(response):
            for height, block_hash, header, _ in blocks:
                check_parent(height, header, parent_hash)
                parent_hash = block_hash
            rows = [(height, block_hash, len(body)) for height, block_hash, _, body in blocks]
            with database:
                database.executemany("INSERT INTO blocks VALUES (?, ?, ?)", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--api", default="127.0.0.1:9334", help="the node's api_address")
    parser.add_argument("--database", required=True, help="created if it is missing")
    parser.add_argument("--to", type=int, default=sys.maxsize, help="exit after this height")
    arguments = parser.parse_args()
    with closing(sqlite3.connect(arguments.database)) as database:
        database.executescript(SCHEMA)
        while True:
            try:
                return index_blocks(database, arguments.api, arguments.to)
            except (OSError, http.client.HTTPException) as error:
                print(f"resuming after {error!r}", file=sys.stderr)
                time.sleep(RETRY_DELAY_SECONDS)


if __name__ == "__main__":
    main()
