"""Puts nodes into states that the docs describe, and checks what they report. See docs/contributing/audit.md."""

import argparse
import asyncio
import itertools
import re
import resource
import shutil
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import bitcoin
import subflow_cases
from behaviors import BodyAttack, Silent
from harness import Harness, Node, ViolationError
from native import Header, derive_body
from native_generator import BLOCK_INTERVAL_SECONDS, FORGERY_DEPTH, extend_branch, generate_chain
from reference import CONFIRMATION_DEPTH
from session import Session
from signers import (
    HEARTBEAT_INTERVAL_SECONDS,
    KEYS,
    encode_heartbeats,
    encode_signatures,
    generate_key,
)

BLOCK_COUNT = 3000
COMMIT_LIMIT = BLOCK_COUNT - CONFIRMATION_DEPTH
CHECKPOINT_HEIGHT = BLOCK_COUNT // 2
MEAN_BODY_LENGTH = 2000
DAY_SECONDS = 86_400
# The protocol repeats commit signatures, so that a receiver may drop any of them.
SIGNATURE_INTERVAL_SECONDS = 5
HEARTBEAT_LIFETIME_SECONDS = 60


class SyncingSigners(Session):
    """Relays the signatures of signers that are still catching up."""

    async def send_unrequested(self) -> None:
        for height in (*range(2000, 2300, 2), COMMIT_LIMIT):
            await self.send_bytes(encode_signatures(KEYS[:2], self.chain, height))
            if height % 50 == 0:
                is_synced = height == COMMIT_LIMIT
                await self.send_statements(
                    encode_heartbeats(KEYS[:2], self.chain, height, is_synced)
                )
            await asyncio.sleep(0.03)


def create_relay_class(key_count: int, height: int, has_heartbeats: bool = True) -> type[Session]:
    """Return a session that relays `key_count` signers, which have committed up to `height`."""

    class Relay(Session):
        async def send_unrequested(self) -> None:
            keys = KEYS[:key_count]
            for second in itertools.count():
                if second % SIGNATURE_INTERVAL_SECONDS == 0:
                    await self.send_bytes(encode_signatures(keys, self.chain, height))
                if has_heartbeats and second % HEARTBEAT_INTERVAL_SECONDS == 0:
                    await self.send_statements(encode_heartbeats(keys, self.chain, height))
                await asyncio.sleep(1)

    return Relay


def start_barely_reachable_peer(harness: Harness) -> str:
    return harness.start_proxy(harness.start_honest_peer(), handshake_delay=3.5)


def mine_fork(harness: Harness, fork_height: int, block_count: int) -> list[Header]:
    prefix = harness.honest_chain[: fork_height + 1]
    timestamp = prefix[-1].timestamp + BLOCK_INTERVAL_SECONDS
    return extend_branch(harness.rng, prefix, block_count, timestamp, spacing=1)


def get_signed_anchor(harness: Harness) -> str:
    return str(harness.chain_directory / "anchor-signed.toml")


def sync_to_prefix(harness: Harness, missing_count: int, **settings: object) -> Node:
    """Return a stopped node that lacks the last `missing_count` headers."""
    peer = harness.start_honest_peer(missing_count)
    node = harness.start_node(peers=[peer], **settings)
    node.wait_for_status(0, committed_height=COMMIT_LIMIT - missing_count)
    node.kill_process()
    return node


def check_old_disk(harness: Harness, missing_count: int) -> None:
    """A restored node is not synced before a peer has answered, however recent its tip is."""
    node = sync_to_prefix(harness, missing_count)
    node.write_config(peers=[start_barely_reachable_peer(harness)])
    node.start_process()
    node.wait_until_synced()
    node.check_bodies(1)


def check_old_peer(harness: Harness) -> None:
    node = harness.start_node(peers=[harness.start_honest_peer(30)])
    node.wait_for_status(stall_code="stale_tip")
    node.reload_config(peers=[harness.start_honest_peer()])
    node.wait_until_synced()


def check_removed_retention(harness: Harness) -> None:
    node = harness.start_node(peers=[harness.start_honest_peer()], retain_blocks=10)
    node.wait_until_synced()
    node.wait_for_status(first_body_height=COMMIT_LIMIT - 9)
    node.kill_process()
    staller = harness.start_peer(harness.honest_chain, BodyAttack)
    node.write_config(retain_blocks=None, peers=[staller])
    node.start_process()
    node.wait_for_status(BLOCK_COUNT, stall_code="backfill_unavailable")
    node.reload_config(peers=[staller, harness.start_honest_peer()])
    node.wait_until_synced()
    node.check_bodies(1)


def check_empty_disks(harness: Harness) -> None:
    """First an archive loses its store but not its engine, then a pruned node the reverse."""
    node = harness.start_node(peers=[harness.start_honest_peer()], executor_socket="engine.sock")
    engine = node.start_engine()
    node.wait_until_synced()
    node.kill_process()
    shutil.rmtree(node.data_directory)
    node.max_height = 0
    node.start_process()
    node.wait_until_synced()
    node.check_bodies(1)
    node.kill_process()
    node.write_config(retain_blocks=10)
    node.start_process()
    node.wait_for_status(first_body_height=COMMIT_LIMIT - 9)
    engine.kill()
    node.wait_for_status(stall_code="executor")
    (node.directory / "engine.json").unlink()
    node.start_engine()
    node.wait_for_status(state="synced", executed_height=COMMIT_LIMIT)


def check_wrong_clock(harness: Harness, offset: int, missing_count: int | None) -> None:
    """The stall names the clock, and ends without a restart once it is corrected."""
    node = sync_to_prefix(harness, missing_count) if missing_count else harness.create_node()
    node.write_config(peers=[harness.start_honest_peer() for _ in range(3)])
    node.set_clock_offset(offset)
    node.start_process()
    node.wait_for_status(state="stalled")
    node.expect_steady_status(10, state="stalled")
    reason = node.wait_for_status(state="stalled")["stall_reason"]
    if "clock" not in reason:
        raise ViolationError(f"stall_reason does not name the clock: {reason}")
    node.set_clock_offset(0)
    if ban_count := node.wait_until_synced()["counters"]["bans"]:
        raise ViolationError(f"{ban_count} honest peers are banned")


def check_slow_clock_with_old_peer(harness: Harness, honest_count: int, old_count: int) -> None:
    """A peer whose chain ends at the node's wrong time must not make it synced."""
    old_chain = harness.honest_chain[: -3 * DAY_SECONDS // BLOCK_INTERVAL_SECONDS + 12]
    chains = [harness.honest_chain] * honest_count + [old_chain] * old_count
    node = harness.create_node(peers=[harness.start_peer(chain) for chain in chains])
    node.set_clock_offset(-3 * DAY_SECONDS)
    node.start_process()
    node.wait_for_status(stall_code="clock_behind")


def check_clock_before_own_tip(harness: Harness) -> None:
    """A node with a stale tip does not become synced when its clock steps back past that tip."""
    node = harness.create_node(peers=[harness.start_honest_peer(30)])
    node.set_clock_offset(0)
    node.start_process()
    node.wait_for_status(stall_code="stale_tip")
    node.set_clock_offset(-3 * DAY_SECONDS)
    node.wait_for_status(stall_code="clock_behind")


def check_slow_fleet_clock(harness: Harness) -> None:
    """Four members share a wrong time source, and outnumber their two honest sources."""
    sources = [harness.start_honest_peer() for _ in range(2)]
    nodes = [harness.create_node() for _ in range(4)]
    for node in nodes:
        node.write_config(peers=sources + [member.address for member in nodes])
        node.set_clock_offset(-3 * DAY_SECONDS)
        node.start_process()
    for node in nodes:
        node.wait_for_status(stall_code="clock_behind")
    nodes[0].expect_steady_status(12, stall_code="clock_behind")


def check_lone_future_header(harness: Harness) -> None:
    """The only peer has an old chain that continues with a header from the future."""
    node = harness.start_node(peers=[harness.start_peer(harness.branches["future_rival"])])
    node.wait_for_status(stall_code="stale_tip")


def check_tiny_staging_quota(harness: Harness) -> None:
    peers = [harness.start_honest_peer()]
    harness.start_node(peers=peers, staging_quota="1kB", retain_blocks=0).wait_until_synced()


def check_future_header(harness: Harness) -> None:
    """Future headers above the tip, or on a lighter fork, do not make a correct clock suspect."""
    lighter_rival = harness.branches["future_rival"][: len(harness.honest_chain) - 1]
    # A retarget gives that fork more work per header.
    honest_work = sum(header.difficulty for header in harness.honest_chain)
    while sum(header.difficulty for header in lighter_rival) >= honest_work:
        lighter_rival.pop()
    chains = [harness.honest_chain, harness.branches["future_timestamp"], lighter_rival]
    node = harness.start_node(peers=[harness.start_peer(chain) for chain in chains])
    node.wait_until_synced()
    node.expect_steady_status(12, state="synced")


def check_future_rival(harness: Harness) -> None:
    """A heavier fork from the future stops commits at its fork, and is not committed itself."""
    expect_stall_at_future_fork(harness, [harness.honest_chain, harness.branches["future_rival"]])


def check_hidden_future_rival(harness: Harness) -> None:
    """Future headers above the tip do not hide it: a slow clock sees the honest chain that way."""
    rival = harness.branches["future_rival"][: len(harness.honest_chain) - 1]
    chains = [harness.honest_chain, harness.branches["future_timestamp"], rival]
    expect_stall_at_future_fork(harness, chains)


def expect_stall_at_future_fork(harness: Harness, chains: list[list[Header]]) -> None:
    fork_height = len(harness.honest_chain) - FORGERY_DEPTH - 1
    node = harness.start_node(peers=[harness.start_peer(chain) for chain in chains])
    node.wait_for_status(stall_code="clock_behind")
    node.expect_steady_status(12, stall_code="clock_behind", committed_height=fork_height)


def check_stale_anchor(harness: Harness, fork_blocks: int) -> None:
    """The checkpoint is 1,500 blocks old, and only forgers are reachable at first."""
    fork = mine_fork(harness, CHECKPOINT_HEIGHT + 10, fork_blocks)
    liars = [harness.start_peer(fork) for _ in range(5)]
    node = harness.start_node(peers=liars)
    for _ in range(2):
        node.wait_for_status(state="stalled")
        node.expect_steady_status(14, state="stalled")
        node.kill_process()
        node.start_process()
    node.reload_config(peers=[*liars, start_barely_reachable_peer(harness)])
    node.wait_until_synced()


def check_forger_with_slow_clock(harness: Harness) -> None:
    """By the slow clock, this fork has the full work rate, so only signers can stop it."""
    liar = harness.start_peer(mine_fork(harness, 2400, 150))
    node = harness.create_node(peers=[liar], anchor_file=get_signed_anchor(harness))
    node.set_clock_offset(-3 * DAY_SECONDS)
    node.start_process()
    node.wait_for_status(0, state="stalled")


def check_corrupt_store(harness: Harness) -> None:
    """Reading one corrupt body makes the node find and repair all of them."""
    node = harness.start_node(peers=[harness.start_honest_peer()])
    node.wait_until_synced()
    node.kill_process()
    headers = list(enumerate(harness.honest_chain[:COMMIT_LIMIT]))
    targets = [entry for entry in headers if entry[1].body_length > 1000][::100]
    for path in filter(Path.is_file, node.data_directory.rglob("*")):
        content = path.read_bytes()
        for _, header in targets:
            content = content.replace(derive_body(header.extra_data, 32), bytes(32))
        path.write_bytes(content)
    if "DAMAGED" not in (output := node.run_command("verify").stdout):
        raise ViolationError(f"expected DAMAGED, got {output}")
    node.start_process()
    node.wait_for_status(committed_height=COMMIT_LIMIT)
    node.fetch_path(f"/blocks/{targets[3][0]}")
    repaired = {"found_blocks": len(targets), "unrepaired_blocks": 0, "scan_height": None}
    node.wait_for_status(corruption=repaired, state="synced")
    node.check_bodies(1)
    node.kill_process()
    if (result := node.run_command("verify")).returncode:
        raise ViolationError(f"expected OK, got {result.stdout}")


def create_signed_fleet(harness: Harness, sources: list[str]) -> list[Node]:
    """Return three signers and a follower that list each other. None has started."""
    signers = [
        harness.create_node(sources=sources, signing_key_file="signer.key") for _ in range(3)
    ]
    keys = [generate_key(harness.node_binary, node.directory / "signer.key") for node in signers]
    nodes = [*signers, harness.create_node()]
    for node in nodes:
        node.write_config(peers=[member.address for member in nodes], **{"anchor.signers": keys})
    return nodes


def check_empty_signer_disk(harness: Harness) -> None:
    """Two of three signers are down, and one of them returns with an empty disk."""
    *signers, node = create_signed_fleet(harness, [harness.start_honest_peer(20)])
    for member in (*signers, node):
        member.start_process()
    node.wait_until_synced(COMMIT_LIMIT - 20)
    for signer in signers[1:]:
        signer.kill_process()
    source = harness.start_honest_peer()
    signers[0].reload_config(sources=[source])
    node.expect_steady_status(HEARTBEAT_LIFETIME_SECONDS, committed_height=COMMIT_LIMIT - 20)
    node.wait_for_status(stall_code="no_signer_quorum", committed_height=COMMIT_LIMIT - 20)
    shutil.rmtree(signers[1].data_directory)
    signers[1].write_config(sources=[source])
    signers[1].start_process()
    node.wait_until_synced()


def check_slow_signed_fleet_clock(harness: Harness) -> None:
    """Signers and a follower share a wrong time source, and outnumber their one source."""
    *signers, follower = create_signed_fleet(harness, [harness.start_honest_peer()])
    for node in (*signers, follower):
        node.set_clock_offset(-3 * DAY_SECONDS)
        node.start_process()
    for signer in signers:
        signer.wait_for_status(stall_code="clock_behind")
    follower.wait_for_status(stall_code="no_signer_quorum")
    follower.expect_steady_status(12, stall_code="no_signer_quorum")


def check_skewed_signer_clock(harness: Harness) -> None:
    """One signer is two minutes ahead. It says so, and the other two are a quorum."""
    skewed, *others = create_signed_fleet(harness, [harness.start_honest_peer()])
    skewed.set_clock_offset(120)
    for node in (skewed, *others):
        node.start_process()
    skewed.wait_for_status(stall_code="clock_skew")
    for node in others:
        node.wait_until_synced()
    skewed.set_clock_offset(0)
    skewed.wait_until_synced()


def check_stopped_chain(harness: Harness) -> None:
    """A checkpoint commits the blocks of a chain that stopped 100 days ago."""
    node = harness.create_node(peers=[harness.start_honest_peer()], max_tip_age="200d")
    node.set_clock_offset(100 * DAY_SECONDS)
    node.start_process()
    node.wait_for_status(stall_code="low_work_rate")
    path = node.directory / "anchor.toml"
    block_hash = harness.reference.hashes[COMMIT_LIMIT]
    path.write_text(f'anchor.checkpoints = [{{ height = {COMMIT_LIMIT}, hash = "{block_hash}" }}]')
    node.reload_config(anchor_file=str(path))
    node.wait_for_status(committed_height=COMMIT_LIMIT)


def check_lost_segments(harness: Harness) -> None:
    """An archive that starts without its segment files is not synced until it has the bodies."""
    node = harness.start_node(peers=[harness.start_honest_peer()])
    node.wait_until_synced()
    node.expect_steady_status(2.5, state="synced")
    node.kill_process()
    for path in (node.data_directory / "segments").iterdir():
        path.unlink()
    node.write_config(peers=[harness.start_peer(harness.honest_chain, BodyAttack)])
    node.start_process()
    node.wait_for_status(state="syncing")
    node.expect_steady_status(3, state="syncing")
    node.reload_config(peers=[harness.start_honest_peer()])
    node.wait_until_synced()
    node.check_bodies(1)


def check_deep_fork(harness: Harness) -> None:
    honest_peer = harness.start_honest_peer()
    node = harness.start_node(peers=[honest_peer])
    node.wait_until_synced()
    anchor_path = node.directory / "anchor.toml"
    anchor_path.write_text(node.run_command("anchor", "export").stdout)
    node.reload_config(peers=[honest_peer, harness.start_peer(mine_fork(harness, 2800, 400))])
    node.wait_for_status(stall_code="deep_fork")
    node.kill_process()
    node.write_config(peers=[honest_peer])
    node.start_process()
    node.wait_for_status(BLOCK_COUNT, stall_code="deep_fork")
    if node.run_command("anchor", "export").returncode == 0:
        raise ViolationError("`anchor export` succeeded during a deep_fork stall")
    node.reload_config(anchor_file=str(anchor_path))
    node.wait_until_synced()


def check_unsigned_fork(harness: Harness) -> None:
    """Liars have the most work and one key. They are alone at first, and after a restart."""
    fork = mine_fork(harness, 2800, 400)
    liars = [harness.start_peer(fork, create_relay_class(1, 3100)) for _ in range(3)]
    relay = harness.start_peer(harness.honest_chain, create_relay_class(2, COMMIT_LIMIT - 5))
    node = harness.start_node(peers=liars, anchor_file=get_signed_anchor(harness))
    node.wait_for_status(stall_code="no_signer_quorum")
    node.reload_config(peers=[*liars, relay])
    node.wait_for_status(0, committed_height=COMMIT_LIMIT - 5)
    node.kill_process()
    node.write_config(peers=liars)
    node.start_process()
    if node.wait_for_status(0, state="stalled")["stall_code"] == "deep_fork":
        raise ViolationError("an unsigned fork below a signed commit is reported as deep_fork")
    relay = harness.start_peer(harness.honest_chain, create_relay_class(2, COMMIT_LIMIT))
    node.reload_config(peers=[*liars, relay])
    node.wait_for_status(0, state="synced", committed_height=COMMIT_LIMIT)


def check_unsigned_tip(harness: Harness) -> None:
    """A liar without keys extends the signed block with more work than the honest chain."""
    relay = harness.start_peer(harness.honest_chain, create_relay_class(3, COMMIT_LIMIT))
    node = harness.start_node(peers=[relay], anchor_file=get_signed_anchor(harness))
    node.wait_until_synced()
    node.reload_config(peers=[relay, harness.start_peer(mine_fork(harness, 2950, 200))])
    node.expect_steady_status(20, state="synced", committed_height=COMMIT_LIMIT)


def check_old_signatures(harness: Harness) -> None:
    """A recent tip with old signatures is not synced."""
    relay = harness.start_peer(
        harness.honest_chain, create_relay_class(2, 2000, has_heartbeats=False)
    )
    node = harness.start_node(peers=[relay], anchor_file=get_signed_anchor(harness))
    node.wait_for_status(stall_code="no_signer_quorum", committed_height=2000)


def check_stale_block(harness: Harness) -> None:
    """A peer stuck on a stale block does not hide that the signers stopped 50 blocks ago."""
    relay = harness.start_peer(
        harness.honest_chain, create_relay_class(2, COMMIT_LIMIT - 50, has_heartbeats=False)
    )
    peers = [relay, harness.start_peer(mine_fork(harness, COMMIT_LIMIT, 1))]
    node = harness.start_node(peers=peers, anchor_file=get_signed_anchor(harness))
    node.wait_for_status(stall_code="no_signer_quorum")


def check_syncing_signers(harness: Harness) -> None:
    """A node that keeps pace with signers far below the tip is not synced."""
    peers = [harness.start_peer(harness.honest_chain, SyncingSigners)]
    relay = harness.start_peer(
        harness.honest_chain, create_relay_class(2, 2000, has_heartbeats=False)
    )
    node = harness.start_node(peers=[relay], anchor_file=get_signed_anchor(harness))
    node.wait_for_status(committed_height=2000)
    # With the throttle, the next signatures arrive before each commit has finished.
    node.reload_config(peers=peers, execution_rate="150kB/s")
    node.wait_for_status(commit_limit=COMMIT_LIMIT)


def check_signer_conflict(harness: Harness) -> None:
    relay = harness.start_peer(harness.honest_chain, create_relay_class(2, COMMIT_LIMIT))
    node = harness.start_node(peers=[relay], anchor_file=get_signed_anchor(harness))
    node.wait_until_synced()
    liar = harness.start_peer(mine_fork(harness, 2800, 400), create_relay_class(2, 3100))
    node.reload_config(peers=[relay, liar])
    node.wait_for_status(stall_code="signer_conflict")


def check_long_list(harness: Harness, liar_class: type[Session], is_budget_minimal: bool) -> None:
    """One barely reachable honest peer is among 1,000 listed addresses."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    if harness.is_native:
        # A short chain keeps the handshakes of 999 liars from overloading this process.
        peers = [harness.start_peer(harness.honest_chain[:20], liar_class) for _ in range(999)]
    else:
        liar = harness.start_testbed_peer('behavior = "silent"')
        peers = [harness.start_proxy(liar) for _ in range(999)]
    peers.append(start_barely_reachable_peer(harness))
    node = harness.create_node(peers=peers)
    if is_budget_minimal:
        node.write_config(memory_budget="1MB")
        error = node.run_command("config", "check").stderr
        node.write_config(memory_budget=re.findall(r"[\d.]+ ?Mi?B", error)[-1])
    node.start_process()
    node.wait_for_commit()


CASES: dict[str, Callable[[Harness], None]] = {
    "old_disk": partial(check_old_disk, missing_count=60),
    "recent_disk": partial(check_old_disk, missing_count=15),
    "old_peer": check_old_peer,
    "empty_disks": check_empty_disks,
    "removed_retention": check_removed_retention,
    "slow_clock": partial(check_wrong_clock, offset=-3 * DAY_SECONDS, missing_count=None),
    "slow_clock_restart": partial(check_wrong_clock, offset=-3 * DAY_SECONDS, missing_count=60),
    "slow_clock_anchor": partial(check_wrong_clock, offset=-15 * DAY_SECONDS, missing_count=None),
    "fast_clock": partial(check_wrong_clock, offset=3 * DAY_SECONDS, missing_count=None),
    "slow_clock_one_peer": partial(check_slow_clock_with_old_peer, honest_count=1, old_count=0),
    "slow_clock_old_peer": partial(check_slow_clock_with_old_peer, honest_count=5, old_count=1),
    "clock_before_own_tip": check_clock_before_own_tip,
    "slow_fleet_clock": check_slow_fleet_clock,
    "lone_future_header": check_lone_future_header,
    "tiny_staging_quota": check_tiny_staging_quota,
    "unsigned_tip": check_unsigned_tip,
    "future_header": check_future_header,
    "future_rival": check_future_rival,
    "hidden_future_rival": check_hidden_future_rival,
    "stale_anchor_short_fork": partial(check_stale_anchor, fork_blocks=110),
    "stale_anchor_long_fork": partial(check_stale_anchor, fork_blocks=500),
    "forger_slow_clock": check_forger_with_slow_clock,
    "corrupt_store": check_corrupt_store,
    "empty_signer_disk": check_empty_signer_disk,
    "slow_signed_fleet_clock": check_slow_signed_fleet_clock,
    "skewed_signer_clock": check_skewed_signer_clock,
    "stopped_chain": check_stopped_chain,
    "lost_segments": check_lost_segments,
    "deep_fork": check_deep_fork,
    "unsigned_fork": check_unsigned_fork,
    "old_signatures": check_old_signatures,
    "stale_block": check_stale_block,
    "syncing_signers": check_syncing_signers,
    "signer_conflict": check_signer_conflict,
    "long_list_empty": partial(check_long_list, liar_class=Session, is_budget_minimal=False),
    "long_list_silent": partial(check_long_list, liar_class=Silent, is_budget_minimal=False),
    "long_list_min_budget": partial(check_long_list, liar_class=Silent, is_budget_minimal=True),
}

BITCOIN_CASE_NAMES = (
    "old_disk recent_disk old_peer empty_disks slow_clock slow_clock_restart slow_clock_anchor "
    "fast_clock clock_before_own_tip slow_fleet_clock stopped_chain long_list_silent"
)
CASES |= {f"bitcoin_{name}": CASES[name] for name in BITCOIN_CASE_NAMES.split()}
CASES |= subflow_cases.SUBFLOW_CASES


def run_case(node_binary: Path, directory: Path, name: str) -> bool:
    start_time = time.monotonic()
    prefix = name.partition("_")[0]
    chain_name = prefix if prefix in ("bitcoin", "subflow") else "native"
    with closing(Harness(node_binary, directory / chain_name, directory / name)) as harness:
        try:
            CASES[name](harness)
        except ViolationError as error:
            step = traceback.extract_tb(error.__traceback__)[1].line
            print(f"{name}: FAILED at `{step}`: {error}", flush=True)
            return False
    print(f"{name}: passed in {time.monotonic() - start_time:.1f} s", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, metavar="NAME")
    parser.add_argument("--jobs", type=int, default=4, help="cases that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--record-directory", type=Path, help="keep the records and logs there")
    parser.add_argument("--seed", type=int, default=1, help="of the chain")
    arguments = parser.parse_args()
    if arguments.record_directory and arguments.record_directory.exists():
        parser.error(f"--record-directory {arguments.record_directory} exists; name a new one")
    node_binary = (arguments.binary_directory / "chainsync").resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(arguments.record_directory or temporary_directory).resolve()
        parameters = (BLOCK_COUNT, MEAN_BODY_LENGTH, arguments.seed)
        (directory / "native").mkdir(parents=True)
        generate_chain(directory / "native", *parameters)
        testbed_binary = node_binary.with_name("chainsync-testbed")
        bitcoin.generate_chain(directory / "bitcoin", *parameters, testbed_binary, "bitcoin")
        names = arguments.case or CASES
        if any(name in subflow_cases.SUBFLOW_CASES for name in names):
            (directory / "subflow").mkdir()
            mean_length = subflow_cases.MEAN_BODY_LENGTH
            generate_chain(directory / "subflow", BLOCK_COUNT, mean_length, arguments.seed)
        # A case's peers end with its process.
        with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
            results = list(pool.map(partial(run_case, node_binary, directory), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
