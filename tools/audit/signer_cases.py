"""Cases for signers and followers."""

import asyncio
import shutil
import signal
import time
from collections.abc import Callable
from functools import partial

from nacl.signing import SigningKey

from full_node import TIP_PATTERN, start_full_node
from harness import PROMISED_SECONDS, ViolationError
from hold_cases import Case, add_dripping_liar
from live_chain import Chain, format_hash
from live_fleet import (
    PUBLIC_KEYS,
    BlockId,
    Fleet,
    add_follower,
    add_honest_relay,
    add_relay,
    encode_any_heartbeat,
    encode_any_signature,
    encode_statements,
    get_block_id,
    start_follower,
    write_key_file,
)
from live_harness import CHECKPOINT_HEIGHT, LiveHarness, LiveNode, create_spec
from live_peers import LivePeer
from native import MAX_U64, Header
from record import Event
from reference import CONFIRMATION_DEPTH
from signers import HEARTBEAT_INTERVAL_SECONDS, KEYS, encode_heartbeats, encode_signatures
from transport import parse_address

BLOCK_COUNT = 1500
FRESH_SECONDS = 60
RPC_PORT = 9004


def start_growing_chain(harness: LiveHarness) -> Chain:
    chain = harness.create_chain(BLOCK_COUNT, create_spec(1000))
    harness.start_mining(chain)
    return chain


def mine_heavier_fork(harness: LiveHarness, depth: int) -> Chain:
    """The fork starts `depth` blocks below the tip, and outweighs all blocks of a case."""
    chain = harness.honest_chain
    return harness.miner.mine_fork(chain, len(chain) - 1 - depth, depth + 400)


def expect_following(harness: LiveHarness, nodes: list[LiveNode], duration: float) -> None:
    """Expect `nodes` to stay synced, and within 15 blocks of the honest commit limit and tip."""

    def is_following(node: LiveNode) -> bool:
        height = min(node.max_height, node.offered_tip["height"] - CONFIRMATION_DEPTH)
        return node.is_synced() and height >= harness.get_commit_limit() - 15

    harness.expect_always(lambda: all(map(is_following, nodes)), duration)


def wipe_node(node: LiveNode) -> None:
    node.kill_process()
    shutil.rmtree(node.data_directory, ignore_errors=True)
    node.reset_height()


def check_steered_fleet(harness: LiveHarness, depth: int) -> None:
    """A heavier fork reaches every node: inbound, in `peers`, and through a node without signers."""
    chain = start_growing_chain(harness)
    fleet, liar = Fleet(harness, 2), harness.add_peer(chain)
    outsider = harness.add_node(liar)
    outsider.may_commit_fork = outsider.may_offer_fork = True
    outsider.start_process()
    for node in fleet.nodes:
        node.write_config(peers=[*fleet.addresses, liar.address, outsider.address])
        harness.dial_node(liar, node)
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    liar.chain = mine_heavier_fork(harness, depth)
    expect_following(harness, fleet.nodes, 15)
    for node in (fleet.signers[0], fleet.followers[0]):
        wipe_node(node)
        node.start_process()
    harness.wait_until_synced(*fleet.nodes)
    fleet.check_signatures()


def check_successive_eclipses(harness: LiveHarness) -> None:
    """Two signers are wiped and deceived a minute apart. The liar replays all that it recorded."""
    start_growing_chain(harness)
    fleet = Fleet(harness, 1)
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    fork = mine_heavier_fork(harness, 600)
    source, recorder = harness.add_peer(fork), harness.add_peer(fork, is_native=True)
    # A dialed peer gets only the first statements, until it sends one.
    recorder.create_frames = lambda: b"".join(it for _, it in recorder.statements[-1:])
    replayer = add_relay(harness, fork, lambda: b"".join(it for _, it in recorder.statements[-16:]))
    for signer, honest_source in zip(fleet.signers[:2], fleet.sources, strict=False):
        wipe_node(signer)
        signer.may_commit_fork = signer.may_offer_fork = True
        listeners = {key: value for key, value in signer.settings.items() if "listen" in key}
        peers = [recorder.address, replayer.address]
        signer.write_config(peers=peers, sources=[source.address], **dict.fromkeys(listeners))
        signer.start_process()
        harness.wait_until(partial(lambda node: node.max_height > BLOCK_COUNT, signer))
        harness.observe_nodes(4)
        wipe_node(signer)
        signer.may_commit_fork = signer.may_offer_fork = False
        signer.write_config(peers=fleet.addresses, sources=[honest_source.address], **listeners)
        signer.start_process()
        harness.wait_until_synced(*fleet.nodes)
        if signer is fleet.signers[0]:
            expect_following(harness, fleet.nodes, FRESH_SECONDS)
    fleet.listener.statements += recorder.statements
    fleet.check_signatures()


def check_cut_off_follower(harness: LiveHarness) -> None:
    """A follower has only a liar with one key and a heavier fork for 65 s, and then rejoins."""
    start_growing_chain(harness)
    relay, fork = add_honest_relay(harness), mine_heavier_fork(harness, 20)
    liar = add_relay(harness, fork, lambda: encode_statements(KEYS[2:], fork))
    node = start_follower(harness, relay, liar)
    harness.wait_until_synced(node)
    relay.is_reachable = False
    harness.observe_nodes(FRESH_SECONDS + 1)
    harness.expect_always(lambda: not node.is_synced(), 4)
    expect_no_block_above(node, node.max_height)
    relay.is_reachable = True
    harness.wait_until_synced(node)
    expect_following(harness, [node], 5)


def check_single_key_without_heartbeats(harness: LiveHarness) -> None:
    """The signers send no heartbeats, as before release 0.3.0. One stolen key signs a fork."""
    chain = harness.create_chain(BLOCK_COUNT)
    limit, fork = harness.get_commit_limit(), mine_heavier_fork(harness, 50)
    relay = add_relay(harness, chain, lambda: encode_signatures(KEYS[:2], chain, limit))
    liar = add_relay(harness, fork, lambda: encode_signatures(KEYS[2:], fork, len(fork) - 1))
    node = start_follower(harness, relay, liar)
    harness.wait_until(lambda: node.max_height == limit)
    harness.expect_always(lambda: not node.is_synced(), 10)
    expect_no_block_above(node, limit)
    harness.wait_until(lambda: "heartbeat" in str(node.status["stall_reason"]), 5)


def expect_no_block_above(node: LiveNode, height: int) -> None:
    for path in (f"/unconfirmed/{kind}/{height + 1}" for kind in ("headers", "blocks")):
        if (status_code := node.fetch_path(path)[0]) != 404:
            raise ViolationError(f"{path} returned {status_code}, expected 404")


def create_thief(harness: LiveHarness, fork: Chain, mode: str) -> Callable[[], bytes]:
    """Return a function that makes the next statements of the stolen third key."""
    rng, genesis_hash, chain = harness.rng, fork[0].hash, harness.honest_chain

    def draw_block(kind: str) -> BlockId:
        tip_height = len(chain) - 1
        heights = {
            "huge": rng.choice((MAX_U64, MAX_U64 - 1, 2**63, 2**32, tip_height + 2**18)),
            "unknown": tip_height + rng.randint(-120, 500),
            "low": rng.choice((0, 1, CHECKPOINT_HEIGHT)),
        }
        if kind in heights:
            return heights[kind], rng.randbytes(32)
        return get_block_id(fork if kind == "fork" else chain, rng.randint(0, 300))

    def create_frames() -> bytes:
        kinds = ("huge", "unknown", "low", "fork", "honest") if mode == "random" else (mode,)
        blocks = [draw_block(rng.choice(kinds)) for _ in range(3)]
        sequence = rng.choice((None, 2**32 - 1))
        heartbeat = encode_any_heartbeat(
            KEYS[2], genesis_hash, (blocks[0], blocks[1]), rng.random() < 0.8, 58, sequence
        )
        return heartbeat + encode_any_signature(KEYS[2], genesis_hash, blocks[2])

    return create_frames


def wait_for_honest_quorum(harness: LiveHarness, fleet: Fleet) -> None:
    """The thief can lower the quorum tip until a node has a synced tip of each honest signer."""
    pending_nodes = list(fleet.nodes)

    def has_honest_tips(status: Event) -> bool:
        return all(
            item["is_synced"] and item["tip_height"] <= status["header_height"]
            for item in status["signers"]
            if item["public_key"] in PUBLIC_KEYS[:2]
        )

    def is_done() -> bool:
        pending_nodes[:] = [node for node in pending_nodes if not has_honest_tips(node.status)]
        return not pending_nodes

    harness.wait_until_synced(*fleet.nodes)
    harness.wait_until(is_done, HEARTBEAT_INTERVAL_SECONDS)


def check_stolen_key(harness: LiveHarness, mode: str) -> None:
    """The thief is a peer of every node, and its heartbeats supersede the owner's."""
    start_growing_chain(harness)
    fleet, fork = Fleet(harness, 2), mine_heavier_fork(harness, 50)
    thief = add_relay(harness, fork, create_thief(harness, fork, mode), frame_interval=0.35)
    for node in fleet.nodes:
        node.write_config(peers=[*fleet.addresses, thief.address])
    fleet.start_nodes()
    wait_for_honest_quorum(harness, fleet)
    expect_following(harness, fleet.nodes, 25)
    for node in (fleet.signers[0], fleet.followers[0]):
        wipe_node(node)
        node.start_process()
        wait_for_honest_quorum(harness, fleet)
    expect_following(harness, fleet.nodes, 10)
    fleet.check_signatures(PUBLIC_KEYS[2:])


def check_replayed_heartbeats(harness: LiveHarness) -> None:
    """A follower whose only peer repeats old statements is unready within a minute."""
    chain = harness.create_chain(BLOCK_COUNT)
    frames, start_time = encode_statements(KEYS, chain), time.monotonic()
    node = start_follower(harness, add_relay(harness, chain, lambda: frames))
    harness.wait_until_synced(node)
    harness.wait_until(lambda: not node.is_synced(), start_time + 61 - time.monotonic())
    node.kill_process()
    node.start_process()
    harness.expect_always(lambda: not node.is_synced(), 12)


def check_withheld_blocks(harness: LiveHarness) -> None:
    """The only peer relays fresh heartbeats, and withholds the headers that they name."""
    chain = harness.create_chain(BLOCK_COUNT)
    relay = add_honest_relay(harness)
    node = start_follower(harness, relay)
    harness.wait_until_synced(node)
    relay.chain = list(chain)
    harness.observe_nodes(0.5)
    harness.start_mining(chain, 2)
    harness.wait_until(lambda: not node.is_synced(), 15)
    harness.observe_nodes(8)
    harness.expect_always(lambda: not node.is_synced(), 15)
    relay.chain = chain
    harness.wait_until_synced(node)


def check_withheld_bodies(harness: LiveHarness) -> None:
    """A follower that lacks the 100 bodies below the quorum tip has not caught up with it."""
    harness.create_chain(BLOCK_COUNT)
    relay = add_honest_relay(harness, max_body_height=harness.get_commit_limit())
    node = start_follower(harness, relay)
    harness.wait_until(lambda: node.max_height == harness.get_commit_limit())
    harness.wait_until(lambda: node.status["state"] == "stalled", FRESH_SECONDS)


def check_withdrawn_tip(harness: LiveHarness) -> None:
    """The API shows only what a synced quorum shares, also after that has changed."""
    chain = harness.create_chain(BLOCK_COUNT)
    limit, fork_height = harness.get_commit_limit(), BLOCK_COUNT - 30
    fork = harness.miner.mine_fork(chain, fork_height, 60)
    tips = [(fork, False), (fork, False), (chain, True)]

    def create_frames() -> bytes:
        committed = (limit, chain[limit].hash)
        return encode_signatures(KEYS, chain, limit) + b"".join(
            encode_any_heartbeat(key, chain[0].hash, (committed, get_block_id(tip)), is_synced)
            for key, (tip, is_synced) in zip(KEYS, tips, strict=True)
        )

    node = start_follower(harness, *(add_relay(harness, it, create_frames) for it in (chain, fork)))
    harness.wait_until(lambda: node.status.get("downloaded_height") == len(fork) - 1)
    harness.expect_always(lambda: not node.is_synced(), 2)
    expect_no_block_above(node, limit)
    for new_tips, height in (
        ([(fork, True), (fork, False), (chain, True)], fork_height),
        ([(fork, True), (chain, True), (chain, True)], BLOCK_COUNT),
        ([(fork, True), (chain, False), (chain, True)], fork_height),
        ([(fork, False), (chain, False), (chain, True)], limit),
    ):
        tips[:] = new_tips
        harness.wait_until(partial(lambda it: node.offered_tip["height"] == it, height), 10)
        expect_no_block_above(node, height)


def check_removed_key(harness: LiveHarness, restarts: bool) -> None:
    """Two keys sign a fork whose bodies are withheld until one of them is removed."""
    chain = harness.create_chain(BLOCK_COUNT)
    relay = add_relay(harness, chain, lambda: encode_statements(KEYS[::2], chain))
    node = start_follower(harness, relay)
    harness.wait_until_synced(node)
    relay.is_reachable, node.may_offer_fork = False, True
    fork = mine_heavier_fork(harness, CONFIRMATION_DEPTH)
    liar = add_relay(harness, fork, lambda: encode_statements(KEYS[1:], fork), max_body_height=0)
    node.reload_config(peers=[relay.address, liar.address])
    harness.wait_until(lambda: node.status["commit_limit"] > BLOCK_COUNT)
    harness.observe_nodes(2)
    signers = {"anchor.signers": [PUBLIC_KEYS[0], PUBLIC_KEYS[2]], "anchor.signer_quorum": 2}
    if restarts:
        node.kill_process()
        node.write_config(**signers)
        node.start_process()
    else:
        node.reload_config(**signers)
    harness.wait_until(lambda: node.status["commit_limit"] == node.max_height, 5)
    liar.max_body_height, node.may_offer_fork = MAX_U64, False
    liar.close_connections()

    def is_at_fork_point() -> bool:
        """Until a restart, both keys have fresh tips, whose fork point is the quorum tip."""
        heights = {node.status["commit_limit"], node.offered_tip["height"]}
        has_quorum_tip = not restarts and node.status["quorum_tip_height"] == fork_height
        return heights == {fork_height} and (has_quorum_tip or not node.is_synced())

    fork_height = harness.get_commit_limit()
    harness.expect_always(is_at_fork_point, 10)


def check_stored_signatures(harness: LiveHarness, rewind_depth: int) -> None:
    """A restarted archive brings up a new follower. It needs the signers only after a rewind."""
    start_growing_chain(harness)
    fleet = Fleet(harness, 1)
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    harness.observe_nodes(3)
    archive = fleet.followers[0]
    for node in fleet.nodes:
        node.kill_process()
    height = archive.max_height
    if rewind_depth:
        result = archive.run_command("rewind", f"--height={height - rewind_depth}")
        if result.returncode:
            raise ViolationError(f"rewind failed: {result.stderr}")
        archive.reset_height()
        for signer in fleet.signers:
            signer.start_process()
    archive.start_process()
    node = add_follower(harness)
    node.write_config(peers=[harness.get_member_address(archive)])
    node.start_process()
    harness.wait_until(lambda: node.max_height >= height)
    if not rewind_depth:
        harness.expect_always(lambda: not (node.is_synced() or archive.is_synced()), 3)


def check_wrong_clock(harness: LiveHarness, is_signer: bool, offset: int) -> None:
    """The node says that its clock is wrong. A follower still commits, and no other is affected."""
    start_growing_chain(harness)
    fleet = Fleet(harness, 2)
    node = (fleet.signers if is_signer else fleet.followers)[0]
    others = [other for other in fleet.nodes if other is not node]
    node.set_clock_offset(0)
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    node.set_clock_offset(offset)
    expect_following(harness, others, 15)
    harness.wait_until(lambda: "clock" in str(node.status["stall_reason"]), 5)
    if not is_signer:
        harness.wait_until(lambda: node.max_height >= harness.get_commit_limit() - 5, 5)
    node.set_clock_offset(0)
    harness.wait_until_synced(*fleet.nodes)
    fleet.check_signatures()


def check_slow_relay(harness: LiveHarness, has_key: bool) -> None:
    """Fast liars with heavier forks relay the quorum too. The honest peer needs 18 s."""
    chain = harness.create_chain(20_000)
    rate = len(chain) * len(chain[1].encoded) / 18
    relay = add_honest_relay(harness, header_bytes_per_second=rate)
    liars = []
    for fork_height in (CHECKPOINT_HEIGHT, 500, 1500):
        fork = harness.miner.mine_fork(chain, fork_height, 25_000 - fork_height)
        keys = KEYS[2:] if has_key else []
        frames = partial(lambda k, it: relay.create_frames() + encode_statements(k, it), keys, fork)
        liars += [add_relay(harness, fork, frames, max_body_height=0) for _ in range(2)]
    node = start_follower(harness, relay, *liars, memory_budget="64MiB")
    harness.expect_commit(node, CHECKPOINT_HEIGHT, time.monotonic())


def check_relay_search(harness: LiveHarness, withholds_at_tip: bool) -> None:
    """200 liars relay heartbeats and headers, but no new signature. One listed peer is honest."""
    chain = harness.create_chain(BLOCK_COUNT, create_spec(1000))
    signatures = encode_signatures(KEYS, chain, harness.get_commit_limit()) * withholds_at_tip
    frames = [b""]

    async def renew_frames() -> None:
        while True:
            frames[0] = signatures + encode_heartbeats(KEYS, chain, harness.get_commit_limit())
            await asyncio.sleep(1)

    harness.start_task(renew_frames())
    liars = [add_relay(harness, chain, lambda: frames[0], frame_interval=2) for _ in range(200)]
    relay = add_honest_relay(harness, handshake_seconds=3.5)
    node = start_follower(harness, *liars, relay, max_peers=8)
    height = CHECKPOINT_HEIGHT
    if withholds_at_tip:
        harness.wait_until_synced(node)
        harness.observe_nodes(8)
        height = node.max_height
        harness.miner.append_block(chain, time.time())
    harness.expect_commit(node, height, time.monotonic())


def check_dripping_peer(harness: LiveHarness) -> None:
    """A dripped claim of a peer that is no source delays no signer and no follower."""
    start_growing_chain(harness)
    fleet, liar = Fleet(harness, 1), add_dripping_liar(harness)
    for node in fleet.nodes:
        node.write_config(peers=[*fleet.addresses, liar.address])
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes, timeout=15)
    liar.close_connections()
    expect_following(harness, fleet.nodes, 20)


def check_slow_fleet_clock(harness: LiveHarness, is_fleet_wide: bool) -> None:
    """The follower's clock is 400 blocks slow. If the signers' is too, no node is synced."""
    harness.create_chain(BLOCK_COUNT)
    fleet = Fleet(harness, 1)
    nodes = fleet.nodes if is_fleet_wide else fleet.followers
    for node in nodes:
        node.set_clock_offset(-400 * int(harness.miner.interval))
    fleet.start_nodes()
    harness.expect_always(lambda: not any(node.is_synced() for node in nodes), 20)
    harness.wait_until(lambda: all(node.status["state"] == "stalled" for node in nodes), 15)
    if not is_fleet_wide:
        harness.wait_until(lambda: nodes[0].max_height == harness.get_commit_limit(), 1)


def check_promoted_follower(harness: LiveHarness) -> None:
    """A follower that has fetched one key's fork becomes a signer with an honest source."""
    chain = harness.create_chain(BLOCK_COUNT)
    limit, fork = harness.get_commit_limit(), mine_heavier_fork(harness, 50)
    relay = add_relay(harness, chain, lambda: encode_signatures(KEYS[:2], chain, limit))
    liar = add_relay(harness, fork, lambda: encode_signatures(KEYS[2:], fork, len(fork) - 1))
    node = add_follower(harness, relay, liar)
    node.may_offer_fork = True
    node.start_process()
    harness.wait_until(lambda: node.max_height == limit)
    harness.observe_nodes(3)
    node.kill_process()
    write_key_file(node, KEYS[0])
    node.write_config(sources=[harness.add_peer(chain).address])
    node.start_process()
    harness.wait_until_synced(node)
    harness.observe_nodes(5)


def check_full_node(harness: LiveHarness) -> None:
    """`litecoind` gets only the quorum tip, and leaves it when that is withdrawn."""
    chain = harness.create_chain(400)
    limit = harness.get_commit_limit()
    stolen_fork, withdrawn_fork = (harness.miner.mine_fork(chain, it, 90) for it in (360, 380))
    tips = [chain]

    def create_frames() -> bytes:
        heartbeats = encode_heartbeats(KEYS[:2], tips[0], limit)
        thief = encode_statements(KEYS[2:], stolen_fork) + encode_signatures(
            KEYS[2:], stolen_fork, 450
        )
        return encode_signatures(KEYS[:2], chain, limit) + heartbeats + thief

    branches = (chain, stolen_fork, withdrawn_fork)
    node = add_follower(harness, *(add_relay(harness, it, create_frames) for it in branches))
    node.may_offer_fork = True
    directory, log_path = node.directory / "full_node", node.directory / "full_node.log"
    rpc_settings = {
        "full_node.rpc_address": f"{node.host}:{RPC_PORT}",
        "full_node.cookie_file": str(directory / "regtest/.cookie"),
    }
    node.write_config(sidecar=True, **rpc_settings)
    node.start_process()
    process = start_full_node(
        directory, (node.host, RPC_PORT), parse_address(node.address), log_path
    )
    harness.exit_stack.enter_context(process)
    harness.exit_stack.callback(process.kill)

    def has_tip(header: Header) -> bool:
        hashes = [block_hash for _, block_hash, _ in TIP_PATTERN.findall(log_path.read_text())]
        if format_hash(stolen_fork[361]) in hashes:
            raise ViolationError("litecoind connected a block that only one key names")
        return hashes[-1:] == [format_hash(header)]

    for tip in (chain, withdrawn_fork, chain[:350], withdrawn_fork, chain):
        tips[:] = [tip]
        harness.wait_until(partial(has_tip, tip[-1]))
    harness.wait_until_synced(node)


def check_lying_sources(harness: LiveHarness) -> None:
    """One signer of three has a source with a heavier fork above the signed block."""
    chain = start_growing_chain(harness)
    fleet, liar = Fleet(harness, 2), harness.add_peer(chain)
    signer, others = fleet.signers[0], fleet.nodes[1:]
    signer.write_config(sources=[fleet.sources[0].address, liar.address])
    signer.may_commit_fork = signer.may_offer_fork = True
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    liar.chain = mine_heavier_fork(harness, 90)
    expect_following(harness, others, 25)
    harness.wait_until(lambda: signer.status["stall_code"] == "signer_conflict", 5)
    fleet.check_signatures()


def check_conflict_restart(harness: LiveHarness) -> None:
    """A deceived signer has seen the quorum contradict it, and restarts without the members."""
    start_growing_chain(harness)
    fleet = Fleet(harness, 0)
    signer, liar = fleet.signers[0], harness.add_peer(mine_heavier_fork(harness, 600))
    signer.may_commit_fork = signer.may_offer_fork = True
    signer.write_config(sources=[liar.address], peers=[])
    signer.start_process()
    harness.wait_until(signer.is_synced)
    for node in fleet.signers[1:]:
        node.start_process()
    harness.wait_until(lambda: signer.status["stall_code"] == "signer_conflict")
    harness.observe_nodes(2)
    for node in fleet.signers:
        node.kill_process()
    harness.start_mining(liar.chain)
    signer.start_process()
    harness.expect_always(lambda: not signer.is_synced(), 12)


def check_key_rotation(harness: LiveHarness) -> None:
    """A stolen key is replaced by reloads, one node at a time, while its thief goes on."""
    start_growing_chain(harness)
    fleet, fork = Fleet(harness, 2), mine_heavier_fork(harness, 50)
    thief = add_relay(harness, fork, create_thief(harness, fork, "fork"), frame_interval=0.35)
    for node in fleet.nodes:
        node.write_config(peers=[*fleet.addresses, thief.address])
    fleet.start_nodes()
    harness.wait_until_synced(*fleet.nodes)
    key = SigningKey.generate()
    write_key_file(fleet.signers[2], key)
    for node in (fleet.signers[2], *harness.rng.sample(fleet.nodes, len(fleet.nodes))):
        node.reload_config(**{"anchor.signers": [*PUBLIC_KEYS[:2], bytes(key.verify_key).hex()]})
        harness.expect_always(lambda: all(it.status["state"] != "stalled" for it in fleet.nodes), 2)
        expect_following(harness, fleet.followers, 1)
    fleet.signers[0].kill_process()
    expect_following(harness, fleet.followers, 20)
    fleet.check_signatures(PUBLIC_KEYS[2:])


def check_relay_line(harness: LiveHarness) -> None:
    """Statements pass through four followers in series, and ten thieves flood the first."""
    start_growing_chain(harness)
    fork = mine_heavier_fork(harness, 50)
    create_frames = create_thief(harness, fork, "random")
    thieves = [add_relay(harness, fork, create_frames, frame_interval=0.2) for _ in range(10)]
    nodes = [start_follower(harness, add_honest_relay(harness), *thieves)]
    for _ in range(3):
        node = add_follower(harness)
        node.write_config(peers=[harness.get_member_address(nodes[-1])])
        node.start_process()
        nodes.append(node)
    harness.wait_until_synced(*nodes)
    expect_following(harness, nodes, 40)


def inject_fault(harness: LiveHarness, node: LiveNode) -> None:
    """Take `node` out of service for up to 4 s."""
    fault = harness.rng.choice(("kill", "pause", "wipe", "old_disk"))
    node.recorder.write_event("fault", fault=fault)
    snapshot = node.directory / "snapshot"
    if fault == "pause":
        node.send_signal(signal.SIGSTOP)
    elif fault == "wipe":
        wipe_node(node)
    elif fault == "old_disk" and snapshot.exists():
        wipe_node(node)
        snapshot.rename(node.data_directory)
    else:
        node.kill_process()
        if node.data_directory.exists() and not snapshot.exists():
            shutil.copytree(node.data_directory, snapshot)
    harness.observe_nodes(harness.rng.uniform(0, 4))
    node.send_signal(signal.SIGCONT) if fault == "pause" else node.start_process()


def check_faults_under_attack(harness: LiveHarness) -> None:
    """Kills, pauses, wipes and old disks hit a fleet whose peers include a thief with a fork."""
    harness.miner.body_length = 50_000
    start_growing_chain(harness)
    fleet, fork = Fleet(harness, 3), mine_heavier_fork(harness, 700)
    fleet.followers[0].write_config(retain_blocks=10)
    thief = add_relay(harness, fork, create_thief(harness, fork, "random"), frame_interval=0.35)
    liars: list[LivePeer] = [thief, harness.add_peer(mine_heavier_fork(harness, 10))]
    for node in fleet.nodes:
        node.write_config(peers=fleet.addresses + [liar.address for liar in liars])
    fleet.start_nodes()
    start_time, witness = time.monotonic(), fleet.followers[-1]
    while time.monotonic() - start_time < 2 * PROMISED_SECONDS:
        inject_fault(harness, harness.rng.choice(fleet.nodes[:-1]))
    harness.wait_until_synced(*fleet.nodes)
    harness.expect_commit(witness, 0, start_time)
    fleet.check_signatures(PUBLIC_KEYS[2:])


SIGNER_CASES: dict[str, Case] = {
    "steered_above_signed": partial(check_steered_fleet, depth=60),
    "steered_below_signed": partial(check_steered_fleet, depth=600),
    "successive_eclipses": check_successive_eclipses,
    "cut_off_follower": check_cut_off_follower,
    "single_key_without_heartbeats": check_single_key_without_heartbeats,
    "lying_source": check_lying_sources,
    **{
        f"stolen_key_{mode}": partial(check_stolen_key, mode=mode)
        for mode in ("huge", "unknown", "fork", "honest", "random")
    },
    "replayed_heartbeats": check_replayed_heartbeats,
    "withheld_headers": check_withheld_blocks,
    "withheld_bodies": check_withheld_bodies,
    "withdrawn_tip": check_withdrawn_tip,
    "removed_key": partial(check_removed_key, restarts=False),
    "removed_key_restart": partial(check_removed_key, restarts=True),
    "stored_signatures": partial(check_stored_signatures, rewind_depth=0),
    "stored_signatures_rewind": partial(check_stored_signatures, rewind_depth=200),
    "slow_follower_clock": partial(check_wrong_clock, is_signer=False, offset=-600),
    "fast_follower_clock": partial(check_wrong_clock, is_signer=False, offset=600),
    "slow_signer_clock": partial(check_wrong_clock, is_signer=True, offset=-90),
    "fast_signer_clock": partial(check_wrong_clock, is_signer=True, offset=90),
    "slow_relay": partial(check_slow_relay, has_key=False),
    "slow_relay_stolen_key": partial(check_slow_relay, has_key=True),
    "relay_search": partial(check_relay_search, withholds_at_tip=False),
    "relay_search_at_tip": partial(check_relay_search, withholds_at_tip=True),
    "dripping_peer": check_dripping_peer,
    "slow_fleet_clock": partial(check_slow_fleet_clock, is_fleet_wide=True),
    "distant_follower_clock": partial(check_slow_fleet_clock, is_fleet_wide=False),
    "promoted_follower": check_promoted_follower,
    "conflict_restart": check_conflict_restart,
    "key_rotation": check_key_rotation,
    "relay_line": check_relay_line,
    "faults_under_attack": check_faults_under_attack,
}
