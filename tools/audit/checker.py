"""Checks the record of one node against each promise. A rule yields evidence of violations."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from record import Event
from reference import Reference

RSS_ALLOWANCE_BYTES = 64 << 20
MAX_COMMIT_GAP_SECONDS = 30
MAX_STALL_DELAY_SECONDS = 15
# The documented 25 s, and one for the start of the process and the samples.
MAX_HOLD_STALL_DELAY_SECONDS = 26
SEGMENT_BYTES = 64 << 20
# Four spare segments, and those in which retained bodies are mixed with pruned ones.
DISK_ALLOWANCE_BYTES = 12 * SEGMENT_BYTES
# A header, an index entry and the padding of a body.
BLOCK_OVERHEAD_BYTES = 4096 + 512


@dataclass
class Record:
    reference: Reference
    events: list[Event]

    def select_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds]

    def get_setting(self, name: str) -> int:
        """Return a setting of the supervisor, or 0 if it is unset."""
        return max((e[name] or 0 for e in self.select_events("supervisor_start")), default=0)

    @property
    def max_height(self) -> int:
        return max((e["committed_height"] for e in self.select_events("status")), default=0)


def check_height_order(record: Record) -> Iterator[str]:
    max_height = 0
    for event in record.select_events("status"):
        if event["committed_height"] < max_height:
            yield f"height {max_height} was reported before {event}"
        max_height = max(max_height, event["committed_height"])


def check_committed_hashes(record: Record) -> Iterator[str]:
    for event in record.select_events("status"):
        if event["committed_hash"] != record.reference.get_honest_hash(event["committed_height"]):
            yield str(event)


def check_commit_limit(record: Record) -> Iterator[str]:
    for event in record.select_events("status"):
        height = max(event["committed_height"], event["executed_height"])
        if height > record.reference.commit_limit:
            yield f"the commit limit is {record.reference.commit_limit}: {event}"


def check_state_digests(record: Record) -> Iterator[str]:
    if record.get_setting("socket_executor"):
        return
    for event in record.select_events("status"):
        height, digest = event["executed_height"], event["state_digest"]
        if digest and [digest] != record.reference.state_digests[height : height + 1]:
            yield str(event)


def check_durability(record: Record) -> Iterator[str]:
    """The audit corrupts no file, so a repair means that the store lost data."""
    retain_blocks = record.get_setting("retain_blocks")
    for event in record.select_events("api_block"):
        is_prunable = 0 < retain_blocks <= event["committed_height"] - event["height"]
        if event["hash"] is None or (event["body_hash"] is None and not is_prunable):
            yield f"a committed block is unavailable: {event}"
    for event in record.select_events("status"):
        if event["repair_count"]:
            yield f"the node repaired its store: {event}"


def check_retention(record: Record) -> Iterator[str]:
    retain_blocks = record.get_setting("retain_blocks")
    for event in record.select_events("status"):
        prunable_count = max(event["committed_height"] - retain_blocks, 0) if retain_blocks else 0
        if event["first_body_height"] > prunable_count + 1:
            yield f"retain_blocks is {retain_blocks}: {event}"


def check_disk_use(record: Record) -> Iterator[str]:
    """Each restart leaves a segment partly filled, which only pruning reclaims."""
    lengths = record.reference.body_lengths
    retain_blocks = record.get_setting("retain_blocks") or len(lengths)
    first_height = max(record.max_height - retain_blocks, 0)
    limit = DISK_ALLOWANCE_BYTES + len(lengths) * BLOCK_OVERHEAD_BYTES + sum(lengths[first_height:])
    height = 0
    for event in record.select_events("status", "node_start"):
        if event["kind"] == "status":
            height = event["committed_height"]
        elif height >= first_height:
            limit += SEGMENT_BYTES
    for event in record.select_events("disk"):
        if event["allocated_bytes"] > limit:
            yield f"expected at most {limit} bytes: {event}"


def check_served_blocks(record: Record) -> Iterator[str]:
    """Above the committed height a node may serve any branch whose headers are valid."""
    reference = record.reference
    for event in record.select_events("api_block", "served_block"):
        if event["hash"] is None:
            continue
        is_committed = event["kind"] == "api_block" or event["was_committed"]
        expected_body_hash = reference.body_hashes.get(event["hash"])
        if (
            expected_body_hash is None
            or event["body_hash"] not in (None, expected_body_hash)
            or (is_committed and event["hash"] != reference.get_honest_hash(event["height"]))
        ):
            yield str(event)


def check_memory(record: Record) -> Iterator[str]:
    budget = record.get_setting("memory_budget")
    for event in record.select_events("process"):
        if event["peak_rss"] > budget + RSS_ALLOWANCE_BYTES:
            yield f"memory_budget is {budget}: {event}"
    for event in record.select_events("status"):
        if max(event["buffered_bytes"], event["peak_buffered_bytes"]) > budget:
            yield f"memory_budget is {budget}: {event}"


def measure_waits(record: Record) -> Iterator[tuple[Event, float, bool]]:
    """Yield each event, the uptime since the last commit, and whether an honest peer listens.

    Restarts do not reset the wait. The start of the first honest peer does.
    """
    height, wait, has_honest_peer = 0, 0.0, False
    for event in record.events:
        if event["kind"] == "process" and height < record.reference.commit_limit:
            wait += event["uptime"]
        elif event["kind"] == "status" and event["committed_height"] > height:
            height, wait = event["committed_height"], 0.0
        elif event["kind"] == "peer_start" and event["is_honest"] and not has_honest_peer:
            wait, has_honest_peer = 0.0, True
        yield event, wait, has_honest_peer


def check_progress(record: Record) -> Iterator[str]:
    for event, wait, has_honest_peer in measure_waits(record):
        if has_honest_peer and wait > MAX_COMMIT_GAP_SECONDS:
            yield f"no commit for {wait:.1f} s of uptime at time {event['time']}"
    if record.max_height < record.reference.commit_limit:
        yield f"the last height is {record.max_height}, expected {record.reference.commit_limit}"


def check_stall_reports(record: Record) -> Iterator[str]:
    """A wait that ends in a commit before any honest peer starts is a hold, and may take 26 s."""
    liar_phase = [(event, wait) for event, wait, is_over in measure_waits(record) if not is_over]
    last_height = max((event.get("committed_height", 0) for event, _ in liar_phase), default=0)
    uptime = 0.0
    for event, wait in liar_phase:
        uptime = 0.0 if event["kind"] in ("node_start", "fault") else uptime
        uptime += event.get("uptime", 0.0)
        if event["kind"] != "status":
            continue
        is_reported = event["state"] == "stalled" and event["stall_reason"]
        is_held = event["committed_height"] < last_height
        max_wait = MAX_HOLD_STALL_DELAY_SECONDS if is_held else MAX_STALL_DELAY_SECONDS
        if min(wait, uptime) > max_wait and not is_reported:
            yield f"no commit for {wait:.1f} s: {event}"


def check_readiness(record: Record) -> Iterator[str]:
    """With the honest peers reachable from the start, only the commit limit counts as synced."""
    for event in record.select_events("status"):
        is_synced = event["is_ready"] or event["state"] == "synced"
        if is_synced and event["committed_height"] < record.reference.commit_limit:
            yield f"the commit limit is {record.reference.commit_limit}: {event}"


def check_bans(record: Record) -> Iterator[str]:
    """A peer whose branch only fails execution may be an honest relay."""
    protected = {
        event["address"]
        for event in record.select_events("peer_start")
        if event["is_honest"] or event["behavior"] in ("invalid_block", "stall", "decline")
    }
    for event in record.select_events("supervisor_start"):
        protected.update(event["member_addresses"])
    for event in record.select_events("peers"):
        for address in protected & event["banned"].keys():
            yield f"{address} is banned at time {event['time']}: {event['banned'][address]}"


def check_membership(record: Record) -> Iterator[str]:
    """No scripted peer has the fleet key. An inbound one dials from the host of the others."""
    hosts = {event["address"].rpartition(":")[0] for event in record.select_events("peer_start")}
    members = {address for e in record.select_events("peers") for address in e["members"]}
    has_fleet_key = record.get_setting("has_fleet_key")
    for address in sorted(members):
        if not has_fleet_key or address.rpartition(":")[0] in hosts:
            yield f"{address} is a member without a shared fleet key"
    if has_fleet_key and not members:
        yield "the node has a fleet key, but no peer became a member"


def check_signed_commits(record: Record) -> Iterator[str]:
    """This also applies to the first samples after a restart, which need stored signatures."""
    if not record.get_setting("needs_signatures"):
        return
    for event in record.select_events("status"):
        if event["committed_height"] > (event["signed_height"] or 0):
            yield str(event)


def check_executor_order(record: Record) -> Iterator[str]:
    next_height = max_height = None
    for event in record.select_events("engine_ready", "engine_blocks"):
        if event["kind"] == "engine_ready":
            next_height = event["height"] + 1
            continue
        if event["first_height"] != next_height:
            yield f"first_height is {event['first_height']}, expected {next_height}"
        next_height = event["first_height"] + len(event["blocks"])
        max_height = max(max_height or 0, next_height - 1)
    if record.get_setting("socket_executor") and record.max_height > (max_height or 0):
        yield f"height {record.max_height} is committed, but the engine executed {max_height}"


def check_executed_blocks(record: Record) -> Iterator[str]:
    reference = record.reference
    for event in record.select_events("engine_blocks"):
        if event["rejected_hash"] not in (None, *reference.invalid_blocks):
            yield f"the engine rejected block {event['rejected_hash']}"
        for height, (block_hash, body_hash) in enumerate(event["blocks"], event["first_height"]):
            if (
                height > reference.commit_limit
                or block_hash != reference.hashes[height]
                or body_hash != reference.body_hashes[block_hash]
            ):
                yield f"the engine got block {block_hash} with body {body_hash} at height {height}"


def check_full_node(record: Record) -> Iterator[str]:
    if not record.get_setting("sidecar"):
        return
    reference, connected_height = record.reference, 0
    for event in record.select_events("full_node_tip", "status"):
        if event["kind"] == "full_node_tip":
            if event["hash"] == reference.get_honest_hash(event["height"]):
                connected_height = max(connected_height, event["height"])
        elif event["committed_height"] > connected_height:
            yield f"the full node has connected height {connected_height}: {event}"


def check_final_store(record: Record) -> Iterator[str]:
    results = record.select_events("verify")
    if not results:
        yield "the record has no result of `chainsync verify`"
    for event in results:
        match = re.search(r"committed height (\d+), hash (\w+)", event["output"])
        if (
            event["code"]
            or not match
            or match[2] != record.reference.get_honest_hash(int(match[1]))
        ):
            yield str(event)
    if results and match and int(match[1]) < record.max_height:
        yield f"the store has height {match[1]}, but height {record.max_height} was reported"


def check_exits(record: Record) -> Iterator[str]:
    for event in record.select_events("node_exit"):
        if event["code"] != event["expected_code"]:
            yield str(event)


def check_protocols(record: Record) -> Iterator[str]:
    yield from map(str, record.select_events("protocol_error"))


def check_coverage(record: Record) -> Iterator[str]:
    """An incomplete record must not pass the other rules."""
    kinds = {event["kind"] for event in record.events}
    required = {"supervisor_start", "process", "status", "peers", "api_block", "served_block"}
    for kind in sorted((required | {"disk"}) - kinds):
        yield f"the record has no {kind!r} event"
    if not any(event["is_honest"] for event in record.select_events("peer_start")):
        yield "the record ends before an honest peer starts"


RULES: dict[str, Callable[[Record], Iterator[str]]] = {
    "height_order": check_height_order,
    "committed_hashes": check_committed_hashes,
    "commit_limit": check_commit_limit,
    "state_digests": check_state_digests,
    "durability": check_durability,
    "retention": check_retention,
    "disk_use": check_disk_use,
    "served_blocks": check_served_blocks,
    "memory": check_memory,
    "progress": check_progress,
    "stall_reports": check_stall_reports,
    "readiness": check_readiness,
    "bans": check_bans,
    "membership": check_membership,
    "signed_commits": check_signed_commits,
    "executor_order": check_executor_order,
    "executed_blocks": check_executed_blocks,
    "full_node": check_full_node,
    "final_store": check_final_store,
    "exits": check_exits,
    "protocols": check_protocols,
    "coverage": check_coverage,
}


def find_violations(record: Record) -> dict[str, list[str]]:
    return {name: evidence for name, rule in RULES.items() if (evidence := list(rule(record)))}


def count_power_cuts(record: Record) -> tuple[int, int]:
    """Count the restarts of the supervisor, and those that followed a commit within a second."""
    cut_count = loaded_count = height = 0
    commit_time = sample_time = 0.0
    for event in record.events:
        if event["kind"] == "status" and event["committed_height"] > height:
            height, commit_time = event["committed_height"], event["time"]
        elif event["kind"] == "process":
            sample_time = event["time"]
        elif event["kind"] == "supervisor_start" and sample_time:
            cut_count += 1
            loaded_count += sample_time - commit_time < 1
    return cut_count, loaded_count


def summarize_race(record: Record) -> dict[str, object]:
    """`fork_lead_seconds` is the time for which only a hold kept the fork from being committed."""
    races = record.select_events("race")
    if not races:
        return {}
    statuses = record.select_events("status")
    lead_times = [e["time"] for e in statuses if e["header_height"] == races[0]["fork_tip_height"]]
    faults = record.select_events("link_fault")
    return {
        "link_faults": Counter(event["fault"] for event in faults),
        "max_outage": max((event["duration"] for event in faults), default=0),
        "reloads": len(record.select_events("reload")),
        "fork_lead_seconds": round(lead_times[-1] - lead_times[0], 1) if lead_times else 0,
    }


def summarize_record(record: Record) -> dict[str, object]:
    kinds = Counter(event["kind"] for event in record.events)
    samples = record.select_events("process")
    counters = record.select_events("peer_counters")
    engine_frames = record.select_events("engine_blocks")
    peer_lists = record.select_events("peers")
    cut_count, loaded_count = count_power_cuts(record)
    waits = (wait for _, wait, has_honest_peer in measure_waits(record) if has_honest_peer)
    return {
        "committed_height": record.max_height,
        "power_cuts": cut_count,
        "power_cuts_under_load": loaded_count,
        "faults": Counter(event["fault"] for event in record.select_events("fault")),
        # The testbed's Bitcoin peers do not report what they send.
        "bad_inputs": sum(counters[-1]["bad_inputs"].values()) if counters else None,
        "banned_peers": len({address for event in peer_lists for address in event["banned"]}),
        "max_members": max((len(event["members"]) for event in peer_lists), default=0),
        "max_subflows": max((event["subflow_count"] for event in peer_lists), default=0),
        "has_pieces": any(event["piece_reply_count"] for event in record.select_events("status")),
        "rejected_blocks": sum(bool(e["rejected_hash"]) for e in engine_frames),
        "status_samples": kinds["status"],
        "block_samples": kinds["api_block"] + kinds["served_block"],
        "engine_handshakes": kinds["engine_ready"],
        "engine_blocks": sum(len(e["blocks"]) for e in engine_frames),
        "direct_writes": any(event["is_direct"] for event in samples),
        "peak_rss": max((event["peak_rss"] for event in samples), default=0),
        "disk_bytes": max((e["allocated_bytes"] for e in record.select_events("disk")), default=0),
        "max_block_delay": max((e["delay"] for e in record.select_events("api_block")), default=0),
        "max_commit_gap": round(max(waits, default=0), 2),
        **summarize_race(record),
    }
