"""Cases for nodes that commit by the work rule: the hold, and headers ahead of the clock."""

import signal
import time
from collections.abc import Callable
from functools import partial

from live_chain import Chain
from live_harness import CHECKPOINT_HEIGHT, LiveHarness, LiveNode, create_spec
from live_peers import LivePeer
from native import ChainSpec

BLOCK_COUNT = 6000
DRIP_BYTES_PER_SECOND = 400


def add_slow_peer(harness: LiveHarness, proof_seconds: float, **fields: object) -> LivePeer:
    """Return an honest peer that needs `proof_seconds` for all its headers."""
    chain = harness.honest_chain
    length = len(chain) * (len(chain[1].encoded) + (not harness.is_native))
    return harness.add_peer(chain, header_bytes_per_second=length / proof_seconds, **fields)


def add_dripping_liar(harness: LiveHarness, **fields: object) -> LivePeer:
    """Return a peer that claims a heavier chain, and never completes its first header reply."""
    chain = harness.miner.mine_fork(harness.honest_chain, CHECKPOINT_HEIGHT, 2500)
    rate = DRIP_BYTES_PER_SECOND
    return harness.add_peer(chain, inflates_claim=True, header_bytes_per_second=rate, **fields)


def mine_lighter_fork(harness: LiveHarness, percent: int = 90) -> Chain:
    """The fork starts just above the checkpoint, and has `percent` of the honest work rate."""
    block_count = (len(harness.honest_chain) - CHECKPOINT_HEIGHT) * percent // 100
    return harness.miner.mine_fork(harness.honest_chain, CHECKPOINT_HEIGHT + 5, block_count)


def start_standalone_node(harness: LiveHarness, *peers: LivePeer, **settings: object) -> LiveNode:
    node = harness.add_node(*peers, **settings)
    node.may_offer_fork = True
    node.start_process()
    return node


def expect_honest_commit(harness: LiveHarness, node: LiveNode, start_time: float) -> None:
    harness.expect_commit(node, CHECKPOINT_HEIGHT + 5, start_time)


def check_switching_liar(harness: LiveHarness, switch_seconds: float) -> None:
    """A liar serves honest headers faster than the honest peer, and then switches to the fork."""
    harness.create_chain(3 * BLOCK_COUNT)
    fork, switcher = mine_lighter_fork(harness, percent=97), add_slow_peer(harness, 6)
    peers = [add_slow_peer(harness, 18), switcher, harness.add_peer(fork)]
    node, start_time = start_standalone_node(harness, *peers), time.monotonic()
    harness.observe_nodes(switch_seconds)
    switcher.chain, switcher.header_bytes_per_second = fork, 1e9
    expect_honest_commit(harness, node, start_time)


def check_rising_difficulty(harness: LiveHarness) -> None:
    """Nearly all honest work is in the last tenth of the headers. The fork is dense throughout."""
    miner = harness.miner
    miner.spec = ChainSpec("live", 1, 600_000, initial_difficulty=1, max_difficulty=256)
    chain, start_time = [miner.build_genesis()], time.time() - 9700 * miner.interval
    for index in range(10_000):
        # The difficulty quadruples every 16 blocks while they are a quarter interval apart.
        interval_count = index - 0.75 * min(max(index - 9000, 0), 400)
        miner.append_block(chain, start_time + interval_count * miner.interval)
    fork = harness.set_chain(chain)[: CHECKPOINT_HEIGHT + 6]
    for _ in range(900):
        miner.append_block(fork, fork[-1].timestamp + miner.interval / 4)
    node = start_standalone_node(harness, add_slow_peer(harness, 18), harness.add_peer(fork))
    expect_honest_commit(harness, node, time.monotonic())


def check_reconnects(harness: LiveHarness, outage_times: tuple[float, ...]) -> None:
    """The honest peer refuses connections for 2.3 s after each of `outage_times`."""
    harness.create_chain(4 * BLOCK_COUNT)
    honest_peer = add_slow_peer(harness, 10)
    node = start_standalone_node(harness, honest_peer, harness.add_peer(mine_lighter_fork(harness)))
    start_time = time.monotonic()
    for outage_time in outage_times:
        harness.observe_nodes(start_time + outage_time - time.monotonic())
        honest_peer.is_reachable = False
        harness.observe_nodes(2.3)
        honest_peer.is_reachable = True
    expect_honest_commit(harness, node, start_time)


def check_paused_hold(harness: LiveHarness) -> None:
    """The node is paused for longer than a hold while the honest peer proves its chain."""
    harness.create_chain(BLOCK_COUNT)
    liar = harness.add_peer(mine_lighter_fork(harness))
    node = start_standalone_node(harness, add_slow_peer(harness, 14), liar)
    harness.wait_until(lambda: node.offered_tip["height"] == len(liar.chain) - 1)
    node.send_signal(signal.SIGSTOP)
    harness.observe_nodes(26)
    node.send_signal(signal.SIGCONT)
    expect_honest_commit(harness, node, time.monotonic())


def check_anchor_reload(harness: LiveHarness) -> None:
    """The operator changes the anchor 12 s into an honest proof of 17 s."""
    harness.create_chain(BLOCK_COUNT)
    liar = harness.add_peer(mine_lighter_fork(harness))
    node = start_standalone_node(harness, add_slow_peer(harness, 17), liar)
    harness.observe_nodes(12)
    node.reload_config(**{"anchor.min_chain_work": hex(10)})
    expect_honest_commit(harness, node, time.monotonic())


def check_late_proof(harness: LiveHarness) -> None:
    """A dripping liar uses up the deadline before the honest peer connects and the fork arrives."""
    chain = harness.create_chain(BLOCK_COUNT)
    fork, forger = mine_lighter_fork(harness), harness.add_peer(chain[: CHECKPOINT_HEIGHT + 1])
    honest_peer = add_slow_peer(harness, 12, is_reachable=False)
    node = start_standalone_node(harness, honest_peer, forger, add_dripping_liar(harness))
    harness.observe_nodes(25)
    honest_peer.is_reachable, start_time = True, time.monotonic()
    harness.wait_until(lambda: honest_peer.counters["sent_bytes"] > 10_000)
    forger.chain = fork
    expect_honest_commit(harness, node, start_time)


def check_hold_after_idle_time(harness: LiveHarness) -> None:
    """The honest peer returns and needs 3.8 s for its handshake. Only then does a liar claim."""
    chain = harness.create_chain(3000)
    honest_peer = harness.add_peer(chain, is_reachable=False, handshake_seconds=3.8)
    liar = add_dripping_liar(harness, is_reachable=False)
    node = start_standalone_node(harness, honest_peer, liar, harness.add_peer(chain[:150]))
    harness.observe_nodes(12)
    honest_peer.is_reachable, start_time = True, time.monotonic()
    liar.is_reachable, liar.handshake_seconds = True, 1.5
    expect_honest_commit(harness, node, start_time)


def check_hold_after_search(harness: LiveHarness) -> None:
    """Peers without blocks have all slots, so only a search dials the honest peer and the liar."""
    chain = harness.create_chain(3000)
    empty_peers = [harness.add_peer(chain[:1]) for _ in range(200)]
    honest_peer = harness.add_peer(chain, handshake_seconds=3.8)
    liar = add_dripping_liar(harness, handshake_seconds=3.6)
    node = harness.add_node(*empty_peers, honest_peer, liar, max_peers=2)
    # Without a checkpoint, no commit precedes the hold.
    node.write_config(anchor_file=None, **{"anchor.min_chain_work": hex(1000)})
    node.start_process()
    expect_honest_commit(harness, node, time.monotonic())


def check_invalid_forks(harness: LiveHarness, fork_count: int) -> None:
    """Heavier forks fail execution one after another, and a new liar drips before each does."""
    chain = harness.create_chain(3000)
    forks = [
        harness.miner.mine_fork(chain, CHECKPOINT_HEIGHT, 3000 + 50 * index, fails_execution=True)
        for index in range(fork_count)
    ]
    liars = [add_dripping_liar(harness) for _ in range(fork_count + 1)]
    liar_chain = liars[0].chain
    for liar in liars[1:]:
        liar.chain, liar.inflates_claim = chain[:1], False
    peers = [harness.add_peer(it) for it in (chain, *forks)]
    node, start_time = start_standalone_node(harness, *peers, *liars), time.monotonic()
    for liar in liars[1:]:
        harness.poll_until(lambda: node.max_height > CHECKPOINT_HEIGHT, 23)
        liar.chain, liar.inflates_claim = liar_chain, True
    expect_honest_commit(harness, node, start_time)


def check_renewed_hold(harness: LiveHarness) -> None:
    """After each hold the liar repeats the honest claim, which costs it nothing, and lies again."""
    chain = harness.create_chain(3000, create_spec(1000))
    harness.start_mining(chain, 1 if harness.is_native else 4)
    liar = add_dripping_liar(harness)
    liar_chain, liar.chain, liar.inflates_claim = liar.chain, chain, False
    node = start_standalone_node(harness, liar, *(harness.add_peer(chain) for _ in range(3)))
    liar.header_bytes_per_second = 1e9
    harness.wait_until_synced(node)
    for index in range(3):
        liar.chain, liar.inflates_claim = liar_chain, True
        liar.header_bytes_per_second = DRIP_BYTES_PER_SECOND
        liar.close_connections()
        if index == 0:
            harness.observe_nodes(8)
            harness.wait_until_synced(node)
        else:
            harness.expect_always(node.is_synced, 20)
        liar.chain, liar.inflates_claim, liar.header_bytes_per_second = chain, False, 1e9
        liar.close_connections()
        harness.observe_nodes(8)


def check_slow_clock(harness: LiveHarness, proof_seconds: float) -> None:
    """By a clock that is 420 blocks slow, a fork with a third of the work rate is the heavier."""
    chain = harness.create_chain(3000, create_spec(1000))
    offset = -int(420 * harness.miner.interval)
    fork = harness.miner.mine_fork(chain, 2440, 180, end_time=time.time() + offset)
    node = harness.add_node(add_slow_peer(harness, proof_seconds), harness.add_peer(fork))
    node.may_offer_fork = True
    node.set_clock_offset(offset)
    node.start_process()
    harness.expect_always(lambda: not node.is_synced(), 32)
    harness.wait_until(lambda: node.status["stall_code"] == "clock_behind", 5)
    harness.start_mining(chain)
    node.set_clock_offset(0)
    harness.wait_until_synced(node)


def check_future_child(harness: LiveHarness) -> None:
    """A miner dates the tip 7 intervals ahead, which is valid. A liar adds one future header."""
    chain = harness.create_chain(1000)
    harness.miner.append_block(chain, time.time() + 7 * harness.miner.interval)
    liar = harness.add_peer(chain)
    node = start_standalone_node(harness, liar, *(harness.add_peer(chain) for _ in range(5)))
    harness.wait_until_synced(node)
    future_chain = list(chain)
    harness.miner.append_block(future_chain, time.time() + 20 * harness.miner.interval)
    liar.chain = future_chain
    harness.expect_always(node.is_synced, 15)


def check_future_flood(harness: LiveHarness) -> None:
    """Liars extend the tip with many future headers, whose difficulty falls to 1."""
    chain = harness.create_chain(1000, create_spec(1000))
    branches = [list(chain) for _ in range(3)]
    for branch in branches:
        for index in range(40_000):
            harness.miner.append_block(branch, time.time() + 86_400 + 600 * index)
    harness.start_mining(chain)
    liars = [harness.add_peer(branch) for branch in branches]
    peers = [harness.add_peer(chain) for _ in range(6)]
    node = start_standalone_node(harness, *liars, *peers, memory_budget="64MiB")
    harness.wait_until_synced(node)
    harness.expect_always(node.is_synced, 15)


Case = Callable[[LiveHarness], None]

HOLD_CASES: dict[str, Case] = {
    "early_switch": partial(check_switching_liar, switch_seconds=2.5),
    "late_switch": partial(check_switching_liar, switch_seconds=4.6),
    "reconnects": partial(check_reconnects, outage_times=(0.5, 5, 10)),
    "paused_hold": check_paused_hold,
    "anchor_reload": check_anchor_reload,
    "late_proof": check_late_proof,
    "hold_after_idle_time": check_hold_after_idle_time,
    "hold_after_search": check_hold_after_search,
    "renewed_hold": check_renewed_hold,
    "slow_clock_fork": partial(check_slow_clock, proof_seconds=0.1),
    "slow_clock_slow_proof": partial(check_slow_clock, proof_seconds=17),
    "future_child": check_future_child,
}
NATIVE_HOLD_CASES: dict[str, Case] = {
    "rising_difficulty": check_rising_difficulty,
    "invalid_fork": partial(check_invalid_forks, fork_count=1),
    "invalid_forks": partial(check_invalid_forks, fork_count=2),
    "future_flood": check_future_flood,
}
