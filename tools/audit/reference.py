"""The expected chain, computed without the node. The checker compares the record with it."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

from native import ZERO_HASH, compute_next_state

CONFIRMATION_DEPTH = 100


@dataclass
class Reference:
    """Hashes are hex in the API's spelling. A body hash is the BLAKE3 hash of the whole body."""

    protocol: str
    # The honest chain, indexed by height.
    hashes: list[str]
    state_digests: list[str]
    body_lengths: list[int]
    # Of the honest chain and of every branch with valid headers, by block hash.
    body_hashes: dict[str, str]
    # Blocks that have a valid header and fail execution.
    invalid_blocks: list[str]

    @property
    def commit_limit(self) -> int:
        return len(self.hashes) - 1 - CONFIRMATION_DEPTH

    def get_honest_hash(self, height: int) -> str | None:
        return self.hashes[height] if height < len(self.hashes) else None

    def write_file(self, chain_directory: Path) -> None:
        (chain_directory / "reference.json").write_text(json.dumps(asdict(self)))

    @classmethod
    def read_file(cls, chain_directory: Path) -> "Reference":
        return cls(**json.loads((chain_directory / "reference.json").read_text()))


def compute_state_digests(block_hashes: list[bytes], execution_digests: list[int]) -> list[str]:
    """Return the state at each height from 0. Both arguments start at height 1."""
    states = [ZERO_HASH]
    for block_hash, digest in zip(block_hashes, execution_digests, strict=True):
        states.append(compute_next_state(states[-1], block_hash, digest))
    return [state.hex() for state in states]
