"""Each rule fires on a record with one defect, and no rule fires on a correct record."""

import unittest

from checker import RULES, Record, find_violations, summarize_record
from record import Event
from reference import CONFIRMATION_DEPTH, Reference

COMMIT_LIMIT = 5
BUDGET = 1000
GIGABYTE = 10**9
HEIGHTS = range(COMMIT_LIMIT + CONFIRMATION_DEPTH + 1)
REFERENCE = Reference(
    protocol="native",
    hashes=[f"hash{height}" for height in HEIGHTS],
    state_digests=[f"state{height}" for height in HEIGHTS],
    body_lengths=[GIGABYTE if height < 2 else 0 for height in HEIGHTS],
    body_hashes={f"hash{height}": f"body{height}" for height in HEIGHTS} | {"fork": "fork_body"},
    invalid_blocks=["invalid"],
)

DEFAULTS: dict[str, Event] = {
    "supervisor_start": {
        "memory_budget": BUDGET,
        "retain_blocks": 3,
        "socket_executor": False,
        "sidecar": False,
        "has_fleet_key": False,
        "member_addresses": ["native://member:1"],
        "needs_signatures": True,
    },
    "peer_start": {"behavior": "honest", "address": "honest:1", "is_honest": True},
    "process": {"uptime": 0.05, "peak_rss": BUDGET + (64 << 20), "is_direct": False},
    "peers": {"banned": {"liar:1": "invalid header"}, "members": [], "subflow_count": 0},
    "api_block": {
        "height": 3,
        "hash": "hash3",
        "body_hash": "body3",
        "committed_height": 5,
        "delay": 0,
    },
    "served_block": {"height": 3, "hash": "hash3", "body_hash": "body3", "was_committed": True},
    "node_exit": {"code": -9, "expected_code": -9},
    "disk": {"allocated_bytes": 800_000_000},
    "verify": {"code": 0, "output": "OK: committed height 5, hash hash5"},
}


def build_event(kind: str, **fields: object) -> Event:
    return {"time": 0.0, "kind": kind, **DEFAULTS.get(kind, {}), **fields}


def build_status(height: int, **fields: object) -> Event:
    status = {
        "state": "syncing",
        "stall_reason": None,
        "is_ready": False,
        "committed_height": height,
        "committed_hash": f"hash{height}",
        "executed_height": height,
        "state_digest": f"state{height}",
        "buffered_bytes": BUDGET,
        "peak_buffered_bytes": BUDGET,
        "signed_height": height,
        "repair_count": 0,
        "piece_reply_count": 0,
        "first_body_height": max(height - 2, 1),
    }
    return build_event("status", **(status | fields))


def build_engine_blocks(first_height: int, last_height: int, **fields: object) -> Event:
    blocks = [(f"hash{height}", f"body{height}") for height in range(first_height, last_height + 1)]
    frame = {"first_height": first_height, "blocks": blocks, "rejected_hash": None}
    return build_event("engine_blocks", **(frame | fields))


def build_record(*events: Event) -> Record:
    """Return a correct record with `events` between its reports of heights 2 and 5."""
    return Record(
        REFERENCE,
        [
            *(build_event(kind) for kind in DEFAULTS),
            build_status(2),
            *events,
            build_status(COMMIT_LIMIT, state="synced", is_ready=True),
        ],
    )


def append_event(event: Event) -> Record:
    return Record(REFERENCE, [*build_record().events, event])


def remove_events(kind: str) -> Record:
    return Record(REFERENCE, [event for event in build_record().events if event["kind"] != kind])


def build_archive_record(allocated_bytes: int, start_count: int) -> Record:
    events = [
        build_event("supervisor_start", retain_blocks=None),
        build_event("disk", allocated_bytes=allocated_bytes),
        *[build_event("node_start")] * start_count,
        *remove_events("supervisor_start").events[:-1],
        build_status(COMMIT_LIMIT, first_body_height=1),
    ]
    return Record(REFERENCE, events)


def build_sidecar_record(height: int, block_hash: str) -> Record:
    tip = build_event("full_node_tip", height=height, hash=block_hash)
    return Record(REFERENCE, [tip, *build_record(SIDECAR_START).events])


def prepend_liar_phase(uptime: float, *statuses: Event) -> Record:
    sample = build_event("process", uptime=uptime)
    return Record(REFERENCE, [sample, *statuses, *build_record().events])


READY = build_event("engine_ready", height=0)
SOCKET_START = build_event("supervisor_start", socket_executor=True)
SIDECAR_START = build_event("supervisor_start", sidecar=True)
MEMBER_START = build_event("supervisor_start", has_fleet_key=True)
MEMBER_LIST = build_event("peers", members=["native://member:1"])

DEFECTS = {
    "height_order": [
        build_record(build_status(1)),
        build_record(build_event("supervisor_start"), build_status(0)),
    ],
    "committed_hashes": [build_record(build_status(3, committed_hash="fork"))],
    "commit_limit": [build_record(build_status(3, executed_height=6, state_digest="state6"))],
    "state_digests": [build_record(build_status(3, state_digest="state2"))],
    "durability": [
        build_record(build_event("api_block", body_hash=None)),
        build_record(build_event("api_block", height=1, hash=None, body_hash=None)),
        build_record(build_status(3, repair_count=1)),
    ],
    "retention": [build_record(build_status(4, first_body_height=3))],
    "disk_use": [
        build_record(build_event("disk", allocated_bytes=GIGABYTE)),
        Record(
            REFERENCE,
            [build_event("node_start")] * 4
            + build_record(build_event("disk", allocated_bytes=GIGABYTE)).events,
        ),
        build_archive_record(3 * GIGABYTE, start_count=1),
    ],
    "served_blocks": [
        build_record(build_event("api_block", body_hash="forged")),
        build_record(build_event("api_block", hash="fork", body_hash="fork_body")),
        build_record(build_event("served_block", hash="fork", body_hash="fork_body")),
        build_record(build_event("served_block", body_hash="forged", was_committed=False)),
        build_record(build_event("served_block", hash="bad", body_hash=None, was_committed=False)),
    ],
    "memory": [
        build_record(build_event("process", peak_rss=BUDGET + (64 << 20) + 1)),
        build_record(build_status(3, peak_buffered_bytes=BUDGET + 1)),
    ],
    "progress": [
        build_record(build_event("process", uptime=30.1)),
        build_record(*[build_event("process", uptime=16), build_event("node_start")] * 2),
        Record(REFERENCE, build_record().events[:-1]),
    ],
    "stall_reports": [
        prepend_liar_phase(15.1, build_status(0)),
        prepend_liar_phase(15.1, build_status(0, state="stalled")),
        prepend_liar_phase(26.1, build_status(0), build_status(1)),
    ],
    "readiness": [
        build_record(build_status(3, is_ready=True)),
        build_record(build_status(3, state="synced")),
    ],
    "bans": [
        build_record(build_event("peers", banned={"honest:1": "timeout"})),
        build_record(build_event("peers", banned={"native://member:1": "timeout"})),
    ],
    "membership": [
        build_record(MEMBER_LIST),
        build_record(MEMBER_START),
        build_record(MEMBER_START, build_event("peers", members=["honest:50000"])),
    ],
    "signed_commits": [
        build_record(build_status(3, signed_height=2)),
        build_record(build_status(3, signed_height=None)),
    ],
    "executor_order": [
        build_record(READY, build_engine_blocks(2, 5)),
        build_record(READY, build_engine_blocks(1, 3), build_engine_blocks(3, 5)),
        build_record(READY, build_engine_blocks(1, 3), READY, build_engine_blocks(4, 5)),
        build_record(SOCKET_START, READY, build_engine_blocks(1, 4)),
    ],
    "executed_blocks": [
        build_record(READY, build_engine_blocks(1, 1, blocks=[("fork", "fork_body")])),
        build_record(READY, build_engine_blocks(1, 1, blocks=[("hash1", "forged")])),
        build_record(READY, build_engine_blocks(1, 1, rejected_hash="hash2")),
        build_record(READY, build_engine_blocks(1, COMMIT_LIMIT + 1)),
    ],
    "full_node": [
        build_record(SIDECAR_START, build_event("full_node_tip", height=5, hash="hash5")),
        build_sidecar_record(4, "hash4"),
        build_sidecar_record(5, "fork"),
    ],
    "final_store": [
        remove_events("verify"),
        append_event(build_event("verify", code=1)),
        append_event(build_event("verify", output="OK: committed height 4, hash hash4")),
        append_event(build_event("verify", output="OK: committed height 5, hash fork")),
    ],
    "exits": [build_record(build_event("node_exit", code=0, expected_code=None))],
    "protocols": [build_record(build_event("protocol_error", message="wrong id"))],
    "coverage": [remove_events(kind) for kind in ("api_block", "process", "disk", "peer_start")],
}

CORRECT_RECORDS = [
    build_sidecar_record(5, "hash5"),
    build_record(),
    build_record(MEMBER_START, MEMBER_LIST),
    build_archive_record(3 * GIGABYTE, start_count=4),
    build_record(build_event("process", uptime=29.9)),
    append_event(build_event("process", uptime=100)),
    build_record(build_event("api_block", height=2, hash="hash2", body_hash=None)),
    build_record(build_event("served_block", hash="fork", body_hash=None, was_committed=False)),
    prepend_liar_phase(40, build_status(0, state="stalled", stall_reason="no peer has the block")),
    prepend_liar_phase(25.9, build_status(0), build_status(1)),
    build_record(
        SOCKET_START,
        READY,
        build_engine_blocks(1, 3, rejected_hash="invalid"),
        build_event("engine_ready", height=2),
        build_engine_blocks(3, 5),
    ),
]


class CheckerTest(unittest.TestCase):
    def test_correct_records_pass(self) -> None:
        for index, record in enumerate(CORRECT_RECORDS):
            with self.subTest(index=index):
                self.assertEqual(find_violations(record), {})

    def test_each_defect_fires_only_its_rule(self) -> None:
        for rule in RULES:
            for index, record in enumerate(DEFECTS[rule]):
                with self.subTest(rule=rule, index=index):
                    self.assertEqual(list(find_violations(record)), [rule])

    def test_idle_power_cut_is_not_counted_as_under_load(self) -> None:
        restart = build_event("supervisor_start")
        samples = [build_event("process", time=time) for time in (0.5, 5.0)]
        summary = summarize_record(build_record(samples[0], restart, samples[1], restart))
        self.assertEqual((summary["power_cuts"], summary["power_cuts_under_load"]), (2, 1))
