"""The record: append-only files with one JSON event on each line."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    """Appends each event with one write call, so threads can share it and SIGKILL loses none."""

    def __init__(self, record_directory: Path, name: str) -> None:
        record_directory.mkdir(parents=True, exist_ok=True)
        self.file = (record_directory / f"{name}.jsonl").open("ab", buffering=0)

    def write_event(self, kind: str, **fields: object) -> None:
        self.file.write(json.dumps({"time": time.time(), "kind": kind, **fields}).encode() + b"\n")


def read_events(record_directories: Iterable[Path], is_live: bool = False) -> list[Event]:
    """Merge all record files of `record_directories` in time order.

    With `is_live`, text after the last newline is an event that is still being written.
    """
    events: list[Event] = []
    for directory in record_directories:
        for path in sorted(directory.glob("*.jsonl")):
            *lines, partial_line = path.read_text().split("\n")
            if partial_line and not is_live:
                raise ValueError(f"{path} ends inside an event: {partial_line[:100]!r}")
            events.extend(map(json.loads, lines))
    return sorted(events, key=lambda event: event["time"])
