"""Mines the honest native chain and the branches that hostile peers serve."""

import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from native import (
    ChainSpec,
    Header,
    compute_execution_digest,
    compute_median_time,
    derive_body,
    hash_bytes,
)
from reference import CONFIRMATION_DEPTH, Reference, compute_state_digests
from signers import format_signers

# Long compared with a run, so that the work rule accepts a chain that does not grow.
BLOCK_INTERVAL_SECONDS = 600
SPEC = ChainSpec(
    name="audit",
    genesis_timestamp=1,
    block_interval_ms=BLOCK_INTERVAL_SECONDS * 1000,
    max_difficulty=40,
    max_body_length=4_000_000,
)
# A forged branch starts below the commit limit and outweighs the honest chain, so a node that
# accepts its first header also commits it.
FORGERY_DEPTH = CONFIRMATION_DEPTH + 50
FORGERY_LENGTH = FORGERY_DEPTH + 200
VALID_BRANCHES = ("honest", "fork", "low_work", "invalid_block")

Forgery = Callable[[Header, list[Header]], Header]


def forge_body_length(header: Header, _: list[Header]) -> Header:
    length = SPEC.max_body_length + 1
    root = hash_bytes(derive_body(header.extra_data, length))
    return replace(header, body_length=length, body_root=root).mine()


FORGERIES: dict[str, Forgery] = {
    "bad_pow": lambda header, _: header.mine(meets_target=False),
    "bad_link": lambda header, chain: replace(header, parent=chain[-2].hash).mine(),
    "low_difficulty": lambda header, _: replace(header, difficulty=header.difficulty - 1).mine(),
    "high_difficulty": lambda header, _: replace(header, difficulty=header.difficulty + 1).mine(),
    "early_timestamp": lambda header, chain: replace(
        header, timestamp=compute_median_time(chain) - 1
    ).mine(),
    "future_timestamp": lambda header, _: replace(
        header, timestamp=int(time.time()) + 86_400
    ).mine(),
    "bad_body_length": forge_body_length,
}


def summarize_body(extra_data: bytes, body_length: int) -> tuple[bytes, int]:
    body = derive_body(extra_data, body_length)
    return hash_bytes(body), compute_execution_digest(body)


def draw_body_lengths(rng: random.Random, block_count: int, mean_length: int) -> list[int]:
    """Alternate between stretches of large bodies and stretches of tiny or empty ones."""
    lengths: list[int] = []
    while len(lengths) < block_count:
        lengths += [int(rng.expovariate(0.5 / mean_length)) for _ in range(rng.randint(1, 100))]
        lengths += [rng.choice((0, 1, 255, 256, 4096)) for _ in range(rng.randint(1, 100))]
    lengths[rng.randrange(block_count // 2)] = SPEC.max_body_length
    return [min(length, SPEC.max_body_length) for length in lengths[:block_count]]


def build_template(chain: list[Header], timestamp: int, extra_data: bytes, length: int) -> Header:
    root = hash_bytes(derive_body(extra_data, length))
    difficulty = SPEC.compute_next_difficulty(chain)
    return Header(chain[-1].hash, root, timestamp, difficulty, length, extra_data)


def extend_branch(
    rng: random.Random, chain: list[Header], block_count: int, first_timestamp: int, spacing: int
) -> list[Header]:
    """Append blocks that are `spacing` block intervals apart, until they reach the present."""
    now = int(time.time())
    for index in range(block_count):
        timestamp = min(first_timestamp + index * spacing * BLOCK_INTERVAL_SECONDS, now)
        chain.append(build_template(chain, timestamp, b"\0" + rng.randbytes(157), 600).mine())
    return chain


def mine_honest_chain(rng: random.Random, lengths: list[int]) -> tuple[list[Header], list[int]]:
    """Return the headers from genesis and the execution digests from height 1."""
    extra_data = [b"\0" + rng.randbytes(157) for _ in lengths]
    with ProcessPoolExecutor() as pool:
        summaries = list(pool.map(summarize_body, extra_data, lengths, chunksize=50))
    chain = [SPEC.build_genesis()]
    first_timestamp = int(time.time()) - (len(lengths) - 1) * BLOCK_INTERVAL_SECONDS
    for index, (root, _) in enumerate(summaries):
        difficulty = SPEC.compute_next_difficulty(chain)
        timestamp = first_timestamp + index * BLOCK_INTERVAL_SECONDS
        header = Header(
            chain[-1].hash, root, timestamp, difficulty, lengths[index], extra_data[index]
        )
        chain.append(header.mine())
    return chain, [digest for _, digest in summaries]


def mine_branches(rng: random.Random, honest: list[Header]) -> dict[str, list[Header]]:
    tip_height = len(honest) - 1
    fork_height = tip_height * 6 // 10
    branches = {
        "honest": honest,
        # One block lighter than the honest chain, and above the `min-work` anchor.
        "fork": extend_branch(
            rng,
            honest[:fork_height],
            tip_height - fork_height,
            honest[fork_height].timestamp,
            spacing=1,
        ),
        "low_work": extend_branch(
            rng, honest[:1], 2 * tip_height, SPEC.genesis_timestamp, spacing=4
        ),
    }
    prefix = honest[:-FORGERY_DEPTH]
    timestamp = prefix[-1].timestamp + 1
    first_headers = {
        name: forge(build_template(prefix, timestamp, b"\0" + rng.randbytes(157), 600), prefix)
        for name, forge in FORGERIES.items()
    }
    first_headers["invalid_block"] = build_template(prefix, timestamp, b"\1" * 158, 600).mine()
    for name, header in first_headers.items():
        branches[name] = extend_branch(
            rng, [*prefix, header], FORGERY_LENGTH, timestamp + 1, spacing=1
        )
    # Work ahead of the clock stops the commits of a lighter rival, so that branch has its own cases.
    # The one that must stop nothing continues the honest tip, and is lighter than `invalid_block`.
    branches["future_rival"] = branches["future_timestamp"]
    template = build_template(honest, 0, b"\0" + rng.randbytes(157), 600)
    future_chain = [*honest, FORGERIES["future_timestamp"](template, honest)]
    branches["future_timestamp"] = extend_branch(
        rng, future_chain, FORGERY_DEPTH, honest[-1].timestamp + 1, spacing=1
    )
    return branches


def write_anchors(chain_directory: Path, honest: list[Header]) -> None:
    for name, end in (("min-work", len(honest) // 2), ("tip-work", len(honest))):
        work = sum(header.difficulty for header in honest[:end])
        text = f'[anchor]\nmin_chain_work = "{work:#x}"\n'
        (chain_directory / f"anchor-{name}.toml").write_text(text)
    checkpoints = ", ".join(
        f'{{ height = {height}, hash = "{honest[height].hash.hex()}" }}'
        for height in reversed(range(len(honest) // 2, 0, -2000))
    )
    text = f"[anchor]\ncheckpoints = [{checkpoints}]\n"
    (chain_directory / "anchor-checkpoint-list.toml").write_text(text)
    (chain_directory / "anchor-signed.toml").write_text(text + format_signers())


def generate_chain(chain_directory: Path, block_count: int, mean_length: int, seed: int) -> None:
    rng = random.Random(seed)
    honest, digests = mine_honest_chain(rng, draw_body_lengths(rng, block_count, mean_length))
    branches = mine_branches(rng, honest)
    honest_hashes = {header.hash for header in honest}
    suffixes = {
        name: [
            header.encoded.hex()
            for header in branch
            if name == "honest" or header.hash not in honest_hashes
        ]
        for name, branch in branches.items()
    }
    stored = {name: (len(branches[name]) - len(rest), rest) for name, rest in suffixes.items()}
    (chain_directory / "branches.json").write_text(json.dumps(stored))
    spec_lines = (f"{key} = {json.dumps(value)}\n" for key, value in asdict(SPEC).items())
    (chain_directory / "chain.toml").write_text("".join(spec_lines))
    write_anchors(chain_directory, honest)
    Reference(
        protocol="native",
        hashes=[header.hash.hex() for header in honest],
        state_digests=compute_state_digests([header.hash for header in honest[1:]], digests),
        body_lengths=[header.body_length for header in honest],
        body_hashes={
            header.hash.hex(): header.body_root.hex()
            for name in VALID_BRANCHES
            for header in branches[name]
        },
        invalid_blocks=[branches["invalid_block"][len(honest) - FORGERY_DEPTH].hash.hex()],
    ).write_file(chain_directory)


def read_branches(chain_directory: Path) -> dict[str, list[Header]]:
    """Return the headers of each branch, from genesis."""
    branches: dict[str, list[Header]] = {"honest": []}
    stored = json.loads((chain_directory / "branches.json").read_text())
    for name, (prefix_length, suffix) in stored.items():
        headers = [Header.decode(bytes.fromhex(encoded)) for encoded in suffix]
        branches[name] = branches["honest"][:prefix_length] + headers
    return branches
