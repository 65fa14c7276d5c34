"""Shows that each rule of `fault_checker.py` fires, by adding one defect to a record that passed."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from fault_checker import RULES, FleetRecord, NodeRecord, list_logged_payments
from record import Event


@dataclass
class Mutation:
    """Changes `fields` of the middle one of `candidates`. None for `fields` deletes all of them."""

    rule: str
    defect: str
    candidates: list[Event]
    fields: Event | None

    def apply_to(self, node: NodeRecord) -> NodeRecord:
        if self.fields is None:
            ids = set(map(id, self.candidates))
            return replace(node, events=[event for event in node.events if id(event) not in ids])
        target = self.candidates[len(self.candidates) // 2]
        events = [event | self.fields if event is target else event for event in node.events]
        return replace(node, events=events)


def list_mutations(record: FleetRecord, node: NodeRecord) -> list[Mutation]:
    select = node.select_events
    forged = next(block for block in record.blocks.values() if block["is_forged"])
    final_hashes = set(record.chain)
    stale = [
        it for it in record.blocks.values() if not (it["is_forged"] or it["hash"] in final_hashes)
    ]
    stale_hashes = {block["hash"] for block in stale}
    statuses, lookups = select("api_status"), select("api_lookup", code=200, resource="/headers")
    first_time, last_time = statuses[0]["time"], statuses[-1]["time"]
    streamed = {
        name: select("stream_block", stream=f"/{name}") for name in ("committed", "unconfirmed")
    }
    reverts = select("stream_revert")
    outages = [
        e
        for e in select("fault", services=[])
        if e["fault"] != "source_lag" and not node.role["is_signer"]
    ]
    late_statuses = [
        e
        for e in statuses
        for it in outages
        if it["active_times"][0] + 32 < e["start_time"] < it["active_times"][1] - 1
    ]
    restart_time = node.index_times("start").get_maximum(last_time)
    lagging_statuses = [e for e in statuses if e["start_time"] > restart_time > first_time + 30]
    payments = [e for e in list_logged_payments(node) if e["replaced_txid"]]
    mempools = select("mempool")[-1:]
    old_txids = [event["replaced_txid"] for event in payments]
    executions = select("engine_blocks", "engine_import", "full_node_tip")
    imports, restores = select("engine_import"), select("mirror_restore")
    return [
        Mutation(
            "committed_hashes", "a forged commit", statuses, {"committed_hash": forged["hash"]}
        ),
        Mutation("height_order", "a lower height", statuses[-1:], {"committed_height": 1}),
        Mutation("height_order", "an unrecorded disk loss", select("disk_loss"), None),
        Mutation("returned_blocks", "a wrong body", streamed["committed"], {"body_hash": "00"}),
        Mutation(
            "returned_blocks",
            "a forged tip",
            streamed["unconfirmed"],
            {**forged, "kind": "stream_block", "header_hash": forged["hash"]},
        ),
        Mutation(
            "returned_blocks",
            "a replaced block as committed",
            [e for e in streamed["unconfirmed"] if e["hash"] in stale_hashes],
            {"is_final": True},
        ),
        Mutation("returned_blocks", "another hash's block", lookups, {"key": forged["hash"]}),
        Mutation(
            "durability",
            "404 by hash",
            [
                e
                for e in lookups
                if e["key"] == e["hash"] and 0 < e["height"] <= e["committed_height"]
            ],
            {"code": 404},
        ),
        Mutation(
            "readiness",
            "ready on an old disk",
            lagging_statuses,
            {"is_ready": True, "committed_height": 1000},
        ),
        Mutation("stall_reports", "ready without a lease", late_statuses, {"is_ready": True}),
        Mutation("progress", "no commit", statuses[1:-1], None),
        Mutation("progress", "unready at the end", statuses[-1:], {"is_ready": False}),
        Mutation("committed_stream", "a gap", streamed["committed"], {"kind": "deleted"}),
        Mutation(
            "committed_stream", "a regular end", streamed["committed"], {"kind": "stream_end"}
        ),
        Mutation(
            "committed_stream",
            "silence",
            [e for e in streamed["committed"] if 1300 < e["height"] < 1500],
            {"kind": "stream_timeout", "time": last_time},
        ),
        Mutation("unconfirmed_stream", "no reverts", reverts, None),
        Mutation(
            "unconfirmed_stream",
            "a revert of commits",
            [e for e in reverts if e["time"] > e["start_time"] + 10],
            {"height": 1, "hash": record.chain[1]},
        ),
        Mutation(
            "unconfirmed_stream", "a revert to another branch", reverts, {"hash": forged["hash"]}
        ),
        Mutation("engine", "no REVERT", select("engine_revert"), None),
        Mutation(
            "engine",
            "a REVERT of final blocks",
            select("engine_revert"),
            {"height": 1, "hash": record.chain[1]},
        ),
        Mutation(
            "engine",
            "a FINALIZE of another block",
            select("engine_finalize"),
            {"hash": forged["hash"]},
        ),
        Mutation("execution", "a commit before execution", executions, None),
        Mutation("snapshots", "a forged block's snapshot", imports, {"hash": forged["hash"]}),
        Mutation("snapshots", "a wrong state", imports, {"state_hash": "00"}),
        Mutation("mirrors", "a failed export", select("mirror_export"), {"code": 1}),
        Mutation("mirrors", "a forged mirror", restores, {"hash": forged["hash"]}),
        Mutation("mirrors", "a failed restore", restores, {"code": 1}),
        Mutation("mirrors", "a short restore", restores, {"restored_height": 1}),
        Mutation("payments", "a lost mempool", mempools, {"txids": []}),
        Mutation(
            "replacements",
            "a replaced payment returns",
            mempools if payments else [],
            {"txids": old_txids},
        ),
        Mutation("exits", "a crash", select("start")[1:], {"kind": "unexpected_exit"}),
    ]


def find_missed_mutations(record: FleetRecord) -> Iterator[str]:
    """Yield each defect that its rule reports on no node. Print those that the record cannot have."""
    results: dict[tuple[str, str], bool | None] = {}
    for node in record.nodes:
        for mutation in list_mutations(record, node):
            key = mutation.rule, mutation.defect
            if not results.setdefault(key, None) and mutation.candidates:
                results[key] = any(RULES[mutation.rule](record, mutation.apply_to(node)))
    for (rule, defect), result in results.items():
        if result is None:
            print(f"not exercised: the record has no event for {defect} in rule {rule}")
        elif not result:
            yield f"rule {rule} did not report {defect}"
    print(f"the rules reported {sum(map(bool, results.values()))} of {len(results)} mutations")
