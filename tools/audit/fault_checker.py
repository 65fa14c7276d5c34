"""Checks the record of `run_faults.py` against each promise. A rule yields evidence of violations."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path

from consumer import derive_state
from harness import PROMISED_SECONDS
from native import hash_bytes
from record import Event, read_events

CONFIRMATION_DEPTH = 30
RETAIN_BLOCKS = 300
# Below `CONFIRMATION_DEPTH`, so that it binds, and close enough to it that reorgs revert blocks.
MAX_UNCONFIRMED_COUNT = 28
LEASE_SECONDS = 30
FULL_NODE_DOWN_SECONDS = 8
# A synced node has reached a height that was its commit limit within this time.
COMMIT_LAG_SECONDS = 5
# For the status to be published after a deadline, on a loaded machine.
STATUS_DELAY_SECONDS = 1
# For a client to read what its stream has sent.
STREAM_DELAY_SECONDS = 4
# Statuses that may report a block which an open stream has not sent. They are over 40 ms apart.
MAX_SILENT_SAMPLE_COUNT = 50
# A member holds a transaction for up to 30 s.
RELAY_SECONDS = 35
INCOMPLETE_EXIT_CODE = 3


class Timeline:
    """The running maximum of values that are given with their times."""

    def __init__(self, points: Iterable[tuple[float, float]]) -> None:
        ordered = sorted(points)
        self.times = [time for time, _ in ordered]
        self.maxima = [0.0, *accumulate((value for _, value in ordered), max)]

    def get_maximum(self, time: float) -> float:
        return self.maxima[bisect_right(self.times, time)]


@dataclass
class NodeRecord:
    name: str
    events: list[Event]

    def select_events(self, *kinds: str, **fields: object) -> list[Event]:
        events = (event for event in self.events if event["kind"] in kinds)
        return [e for e in events if all(e.get(key) == value for key, value in fields.items())]

    @property
    def role(self) -> Event:
        return self.select_events("role")[0]

    def index_times(self, kind: str) -> Timeline:
        """Return the time of the last `start` or `disk_loss` of the node, at any time."""
        return Timeline((e["time"], e["time"]) for e in self.select_events(kind, service="node"))

    def index_commits(self) -> Timeline:
        return Timeline(
            (e["time"], e["committed_height"]) for e in self.select_events("api_status")
        )


@dataclass
class FleetRecord:
    """`chain` has the hashes of the honest chain at the end. `blocks` has every mined block."""

    network: NodeRecord
    nodes: list[NodeRecord]
    blocks: dict[str, Event] = field(init=False)
    chain: list[str] = field(init=False)

    def __post_init__(self) -> None:
        self.blocks = {event["hash"]: event for event in self.network.select_events("block")}
        self.chain = [self.network.select_events("tip")[-1]["hash"]]
        while (parent_hash := self.blocks[self.chain[-1]]["parent_hash"]) in self.blocks:
            self.chain.append(parent_hash)
        self.chain.reverse()

    @classmethod
    def read_directory(cls, directory: Path, is_live: bool = False) -> "FleetRecord":
        paths = sorted(directory.glob("node_*"))
        nodes = [NodeRecord(it.name, read_events([it], is_live)) for it in paths]
        return cls(NodeRecord("network", read_events([directory], is_live)), nodes)

    def is_final(self, height: int, block_hash: str) -> bool:
        return height < len(self.chain) - CONFIRMATION_DEPTH and self.chain[height] == block_hash

    def is_honest(self, height: int, block_hash: str) -> bool:
        block = self.blocks.get(block_hash)
        return block is not None and block["height"] == height and not block["is_forged"]

    def is_ancestor(self, height: int, block_hash: str, tip_hash: str) -> bool:
        block = self.blocks.get(tip_hash)
        while block and block["height"] > height:
            block = self.blocks[block["parent_hash"]]
        return block is not None and (block["height"], block["hash"]) == (height, block_hash)


def check_committed_hashes(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    tips = record.network.select_events("tip")
    tip_heights = Timeline((e["time"], record.blocks[e["hash"]]["height"]) for e in tips)
    for event in node.select_events("api_status"):
        height = event["committed_height"]
        if not record.is_final(height, event["committed_hash"]):
            yield f"not a block of the honest chain: {event}"
        elif height > tip_heights.get_maximum(event["time"]) - CONFIRMATION_DEPTH:
            yield f"committed above confirmation_depth: {event}"


def check_height_order(_: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """A block that a lookup or a stream returns as committed counts as a reported height."""
    disk_losses = node.index_times("disk_loss")
    reports: dict[float, list[tuple[float, float]]] = defaultdict(list)
    statuses = node.select_events("api_status")
    for event in statuses + node.select_events("api_lookup", "stream_block", is_final=True):
        height = event["committed_height" if event["kind"] == "api_status" else "height"]
        reports[disk_losses.get_maximum(event["start_time"])].append((event["time"], height))
    timelines = {disk: Timeline(points) for disk, points in reports.items()}
    for event in statuses:
        timeline = timelines[disk_losses.get_maximum(event["start_time"])]
        if event["committed_height"] < (height := timeline.get_maximum(event["start_time"])):
            yield f"height {height:.0f} was reported before {event}"


def check_returned_blocks(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    body_blocks = {block["body_hash"]: block for block in record.blocks.values()}
    for event in node.select_events("api_lookup", code=200) + node.select_events("stream_block"):
        block = record.blocks.get(event["hash"]) or body_blocks.get(event.get("body_hash"))
        if not block or not record.is_honest(event["height"], block["hash"]):
            yield f"a forged or unknown block: {event}"
            continue
        expected = block | {"header_hash": block["hash"]}
        names = ("hash", "header_hash", "parent_hash", "body_hash")
        if any(event.get(name) not in (None, expected[name]) for name in names):
            yield f"the fields differ from {block}: {event}"
        elif event.get("key", block["height"]) not in (block["height"], block["hash"]):
            yield f"another block than the requested one: {event}"
        elif event["is_final"] and not record.is_final(block["height"], block["hash"]):
            yield f"returned as committed, and not final: {event}"
        elif not event["is_final"] and event.get("resource") in ("/headers", "/blocks"):
            yield f"an unconfirmed block outside /unconfirmed: {event}"


def check_durability(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """A committed block is found by height and by hash. A 503 must end within 5 s of a fault."""
    fault_ends = Timeline((e["start_time"], e["time"]) for e in node.select_events("fault"))
    for event in node.select_events("api_lookup"):
        key = event["key"]
        height = key if isinstance(key, int) else record.blocks.get(key, {"height": 0})["height"]
        is_committed = 0 < height <= event["committed_height"] and key in (
            height,
            record.chain[height],
        )
        is_kept = event["resource"].endswith("headers") or height >= event["first_body_height"]
        may_fail = event["start_time"] < fault_ends.get_maximum(event["time"]) + 5
        if is_committed and is_kept and event["code"] not in (200, 503 if may_fail else 200):
            yield f"a committed block is missing: {event}"
    is_pruned = node.role["is_pruned"]
    for event in node.select_events("api_status", state="synced"):
        limit = max(event["committed_height"] - RETAIN_BLOCKS + 1, 1) if is_pruned else 1
        if event["first_body_height"] > limit:
            yield f"synced without the bodies from height {limit}: {event}"


def check_readiness(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """A ready follower has what was signed before its lease or its start, whichever is later.

    A ready signer has the commits that its source allowed `COMMIT_LAG_SECONDS` before its start.
    """
    starts = node.index_times("start")
    if is_signer := node.role["is_signer"]:
        tips = node.select_events("source_tip")
        expected = Timeline(
            (e["time"] + COMMIT_LAG_SECONDS, e["height"] - CONFIRMATION_DEPTH) for e in tips
        )
    else:
        followers = (it for it in record.nodes if not it.role["is_signer"])
        statuses = (event for it in followers for event in it.select_events("api_status"))
        expected = Timeline((e["time"], e["committed_height"]) for e in statuses)
    for event in node.select_events("api_status"):
        lease_start = 0 if is_signer else event["start_time"] - LEASE_SECONDS - STATUS_DELAY_SECONDS
        height = expected.get_maximum(max(starts.get_maximum(event["start_time"]), lease_start))
        if (event["is_ready"] or event["state"] == "synced") and event["committed_height"] < height:
            yield f"ready below height {height:.0f}: {event}"


def iter_fault_statuses(node: NodeRecord, fault: Event, delay: float) -> Iterator[Event]:
    """Iterate over the statuses from `delay` seconds after the start of `fault` to its end."""
    start_time, end_time = fault["active_times"]
    for event in node.select_events("api_status"):
        if (
            start_time + delay + STATUS_DELAY_SECONDS
            < event["start_time"]
            < event["time"]
            < end_time
        ):
            yield event


def check_stall_reports(_: FleetRecord, node: NodeRecord) -> Iterator[str]:
    for fault in node.select_events("fault"):
        if fault["fault"] in ("cut_off", "only_liars") and not node.role["is_signer"]:
            for event in iter_fault_statuses(node, fault, LEASE_SECONDS):
                if event["is_ready"] or event["state"] != "stalled" or not event["stall_reason"]:
                    yield f"no stall during {fault}: {event}"
        elif fault["services"] == ["full_node"]:
            for event in iter_fault_statuses(node, fault, FULL_NODE_DOWN_SECONDS):
                if event["is_ready"]:
                    yield f"ready without its full node during {fault}: {event}"


def measure_commit_gaps(record: FleetRecord, node: NodeRecord) -> Iterator[tuple[float, float]]:
    """Yield the end of each gap, and its seconds with a fault on neither the node nor a quorum."""
    faults = [
        (it, e["start_time"], e["time"]) for it in record.nodes for e in it.select_events("fault")
    ]
    signers = [it for it in record.nodes if it.role["is_signer"]]
    statuses = node.select_events("api_status")
    times = [node.select_events("start")[0]["time"]]
    times += [
        b["time"] for a, b in pairwise(statuses) if b["committed_height"] > a["committed_height"]
    ]
    times.append(max(times[-1], record.network.select_events("tip")[-1]["time"]))
    for start_time, end_time in pairwise(times):
        seconds = 0.0
        for step in range(int((end_time - start_time) * 10)):
            names = {it.name for it, start, end in faults if start <= start_time + step / 10 <= end}
            if node.name not in names and sum(it.name in names for it in signers) < 2:
                seconds += 0.1
        yield end_time, seconds


def check_progress(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    for end_time, seconds in measure_commit_gaps(record, node):
        if seconds > PROMISED_SECONDS:
            yield f"no commit in {seconds:.1f} s without a fault, until {end_time}"
    status = node.select_events("api_status")[-1]
    if not status["is_ready"] or status["committed_hash"] != record.chain[-1 - CONFIRMATION_DEPTH]:
        yield f"not ready at the commit limit at the end: {status}"


def check_stream(record: FleetRecord, node: NodeRecord, stream: str) -> Iterator[str]:
    """No gap, repeat, regular end or silence, and no revert of a block that was committed."""
    statuses, height, tip_hash, last_time = node.select_events("api_status"), 0, "", 0.0

    def select_statuses(start_time: float, end_time: float) -> Iterator[Event]:
        return (e for e in statuses if start_time < e["start_time"] and e["time"] < end_time)

    kinds = ("stream_open", "stream_block", "stream_revert", "stream_end", "stream_timeout")
    for event in node.select_events(*kinds, stream=stream):
        if event["kind"] == "stream_open":
            height, tip_hash = event["height"] - 1, ""
        elif event["kind"] == "stream_block":
            parent_hash = record.blocks.get(event["hash"], {}).get("parent_hash")
            if event["height"] != height + 1 or tip_hash not in ("", parent_hash):
                yield f"it does not follow block {tip_hash} at height {height}: {event}"
            height, tip_hash = event["height"], event["hash"]
        elif event["kind"] == "stream_revert":
            is_linked = not tip_hash or record.is_ancestor(event["height"], event["hash"], tip_hash)
            next_height = event["height"] + 1
            was_committed = any(
                e["committed_height"] >= next_height
                for e in select_statuses(event["start_time"], event["time"] - STREAM_DELAY_SECONDS)
            )
            is_commit_reverted = was_committed and record.is_ancestor(
                next_height, record.chain[next_height], tip_hash
            )
            if stream == "/committed" or not is_linked or is_commit_reverted:
                yield f"a wrong revert of block {tip_hash} at height {height}: {event}"
            height, tip_hash = event["height"], event["hash"]
        elif event["kind"] == "stream_timeout":
            samples = select_statuses(last_time, event["time"])
            if sum(e["committed_height"] > height for e in samples) > MAX_SILENT_SAMPLE_COUNT:
                yield f"silent at height {height}, below the committed height: {event}"
        else:
            yield f"a stream with follow ended regularly: {event}"
        last_time = event["time"]
    end_height = len(record.chain) - 1 - (CONFIRMATION_DEPTH if stream == "/committed" else 0)
    if not node.select_events("stream_block", stream=stream, hash=record.chain[end_height]):
        yield f"{stream} never delivered its last block, at height {end_height}"


def check_committed_stream(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    return check_stream(record, node, "/committed")


def check_unconfirmed_stream(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    return check_stream(record, node, "/unconfirmed")


def check_engine(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """Replay the frames. `hashes` has the engine's last final block and its unconfirmed ones."""
    final_height, hashes = 0, [record.chain[0]]
    for event in node.select_events(
        "engine_ready", "engine_blocks", "engine_revert", "engine_finalize", "protocol_error"
    ):
        if event["kind"] == "protocol_error":
            yield str(event)
        elif event["kind"] == "engine_ready":
            final_height, hashes = (
                event["height"],
                [event["hash"] if event["height"] else record.chain[0]],
            )
        elif event["kind"] == "engine_blocks":
            if event["is_final"] and len(hashes) > 1:
                yield f"final blocks follow unconfirmed ones: {event}"
            for height, (block_hash, body_hash) in enumerate(
                event["blocks"], event["first_height"]
            ):
                block = record.blocks.get(block_hash, {})
                if not record.is_honest(height, block_hash) or block["body_hash"] != body_hash:
                    yield f"a forged block at height {height}: {event}"
                elif block["parent_hash"] != hashes[-1]:
                    yield f"height {height} does not follow block {hashes[-1]}: {event}"
                hashes.append(block_hash)
                if event["is_final"]:
                    final_height, hashes = height, [block_hash]
        elif (index := event["height"] - final_height) < 0 or hashes[index : index + 1] != [
            event["hash"]
        ]:
            yield f"it names no block from height {final_height} of {hashes}: {event}"
        elif event["kind"] == "engine_revert":
            del hashes[index + 1 :]
        else:
            final_height, hashes = event["height"], hashes[index:]
        if not record.is_final(final_height, hashes[0]):
            yield f"block {hashes[0]} was made final: {event}"
        if len(hashes) - 1 > MAX_UNCONFIRMED_COUNT:
            yield f"{len(hashes) - 1} unconfirmed blocks: {event}"
    start_height = len(record.chain) - 1 - CONFIRMATION_DEPTH
    expected = record.chain[start_height : start_height + MAX_UNCONFIRMED_COUNT + 1]
    if node.role["executor"] == "engine" and hashes != expected:
        yield f"the engine ends with {len(hashes)} blocks from height {final_height}, expected {len(expected)} from {start_height}"


def check_execution(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """The engine or the full node has executed each block before its commit, and no forged one.

    The import of a snapshot counts for its block and all earlier ones.
    """
    if node.role["executor"] == "built_in":
        return
    times = {record.chain[0]: 0.0}
    for event in node.select_events("engine_blocks", "engine_import", "full_node_tip"):
        if event["kind"] == "engine_import":
            for block_hash in record.chain[: event["height"]]:
                times.setdefault(block_hash, event["time"])
        if event["kind"] == "full_node_tip" and not record.is_honest(
            event["height"], event["hash"]
        ):
            yield f"the full node connected a forged block: {event}"
        for block_hash, *_ in event.get("blocks", [[event.get("hash")]]):
            times.setdefault(block_hash, event["time"])
    for event in node.select_events("api_status"):
        if times.get(event["committed_hash"], float("inf")) > event["time"]:
            yield f"committed before its execution: {event}"


def check_snapshots(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """An engine imports only the exported state of a final block."""
    for event in node.select_events("engine_import"):
        if not record.is_final(event["height"], event["hash"]):
            yield f"the block of the snapshot is not final: {event}"
        elif event["state_hash"] != hash_bytes(derive_state(event["hash"])).hex():
            yield f"another state than the exported one: {event}"


def check_mirrors(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """An export does not fail, and after its `OK` the mirror alone restores its last block."""
    for event in node.select_events("mirror_export"):
        if event["code"] not in (0, INCOMPLETE_EXIT_CODE):
            yield f"the export failed: {event}"
    for event in node.select_events("mirror_restore"):
        if not record.is_final(event["height"], event["hash"]):
            yield f"the last block of the mirror is not final: {event}"
        elif event["code"] or event["verify_code"] or event["restored_height"] != event["height"]:
            yield f"the last block of the mirror was not restored: {event}"


def list_logged_payments(node: NodeRecord) -> list[Event]:
    """Return the payments that the endpoint has acknowledged on the node's last disk."""
    loss_time = node.index_times("disk_loss").get_maximum(float("inf"))
    return [e for e in node.select_events("payment") if e["result"] and e["start_time"] > loss_time]


def check_payments(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """An acknowledged payment, or a later replacement, is mined, or in the mempool and broadcast."""
    if node.role["executor"] != "full_node":
        return
    mined = {txid for block_hash in record.chain for txid in record.blocks[block_hash]["txids"]}
    received = {event["txid"] for event in record.network.select_events("payment_received")}
    mempools = node.select_events("mempool")
    mempool = set(mempools[-1]["txids"]) if mempools else set()
    replacements = {e["replaced_txid"]: e["txid"] for e in node.select_events("payment")}
    for event in list_logged_payments(node):
        txids = [event["txid"]]
        while txids[-1] in replacements:
            txids.append(replacements[txids[-1]])
        if event["result"] != event["txid"]:
            yield f"the reply has another txid: {event}"
        elif mined.isdisjoint(txids) and mempool.isdisjoint(txids):
            yield f"neither mined nor in the mempool: {event}"
        elif received.isdisjoint(txids):
            yield f"never broadcast: {event}"


def check_replacements(record: FleetRecord, node: NodeRecord) -> Iterator[str]:
    """No replaced payment returns. Relays may deliver one late by the duration of their faults."""
    faults = [event for it in record.nodes for event in it.select_events("fault")]
    timeout = RELAY_SECONDS + max((e["time"] - e["start_time"] for e in faults), default=0)
    received_times = {
        e["txid"]: e["time"] for e in record.network.select_events("payment_received")
    }
    mempool = {txid for event in node.select_events("mempool")[-1:] for txid in event["txids"]}
    for event in list_logged_payments(node):
        if event["replaced_txid"] in mempool:
            yield f"the replaced payment is in the mempool at the end: {event}"
        if (time := received_times.get(event["replaced_txid"], 0)) > event["time"] + timeout:
            yield f"the replaced payment was broadcast at {time}: {event}"


def check_exits(_: FleetRecord, node: NodeRecord) -> Iterator[str]:
    return map(str, node.select_events("unexpected_exit"))


Rule = Callable[[FleetRecord, NodeRecord], Iterator[str]]
RULES: dict[str, Rule] = {
    function.__name__.removeprefix("check_"): function
    for function in (
        check_committed_hashes,
        check_height_order,
        check_returned_blocks,
        check_durability,
        check_readiness,
        check_stall_reports,
        check_progress,
        check_committed_stream,
        check_unconfirmed_stream,
        check_engine,
        check_execution,
        check_snapshots,
        check_mirrors,
        check_payments,
        check_replacements,
        check_exits,
    )
}


def find_violations(record: FleetRecord, rule_names: Iterable[str] = RULES) -> Iterator[str]:
    """Yield the count and the first evidence, for each rule and node with violations."""
    for name in rule_names:
        for node in record.nodes:
            if evidence := list(RULES[name](record, node)):
                yield f"{name} on {node.name}, {len(evidence)} times: {evidence[0][:900]}"


def summarize_record(record: FleetRecord) -> dict[str, object]:
    events = NodeRecord("all", [event for node in record.nodes for event in node.events])
    kinds = Counter(event["kind"] for event in events.events)
    payments = events.select_events("payment")
    gaps = (seconds for node in record.nodes for _, seconds in measure_commit_gaps(record, node))
    tips = [event["hash"] for event in record.network.select_events("tip")]
    return {
        "height": len(record.chain) - 1,
        "reorgs": sum(record.blocks[new]["parent_hash"] != old for old, new in pairwise(tips)),
        "faults": Counter(event["fault"] for event in events.select_events("fault")),
        "max_commit_gap": round(max(gaps), 1),
        "lookup_codes": Counter(event["code"] for event in events.select_events("api_lookup")),
        "acknowledged_payments": sum(bool(event["result"]) for event in payments),
        "checked_payments": sum(len(list_logged_payments(node)) for node in record.nodes),
        "replacements": sum(bool(e["result"] and e["replaced_txid"]) for e in payments),
        "payment_errors": Counter(str(e["error"]["code"]) for e in payments if e["error"]),
        **{
            kind: count
            for kind, count in sorted(kinds.items())
            if kind.startswith(("api_s", "stream", "engine", "mirror"))
        },
    }
