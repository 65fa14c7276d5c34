"""Acknowledge every block and keep nothing: the smallest engine, and the benchmark's consumer."""

import argparse

from engine import Block, serve_engine
from transport import parse_arguments


class AcknowledgingEngine:
    """Has no state to lose, and starts again from genesis when its process restarts."""

    def __init__(self) -> None:
        self._position = (0, bytes(32))

    def load_position(self) -> tuple[int, bytes]:
        return self._position

    def execute_block(self, block: Block) -> None:
        self._position = (block.height, block.hash)

    def persist_state(self) -> None:
        pass


def main() -> None:
    address, _ = parse_arguments(argparse.ArgumentParser(description=__doc__))
    serve_engine(address, AcknowledgingEngine())


if __name__ == "__main__":
    main()
