"""Runs a small deployment on loopback, and shows that each rule of the trace checker can fail."""

import copy
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any, ClassVar

from deployment import read_deployment, run_processes
from node_trace import Record, TraceChecker, read_trace

TOOLS_DIRECTORY = Path(__file__).resolve().parent
BINARY_DIRECTORY = TOOLS_DIRECTORY.parent / "target" / "debug"
SCENARIO = """
timeout = "60s"
chain = { blocks = 400, body_size = { distribution = "fixed", mean = "10kB" } }
peers = [
    { name = "honest", count = 2, behavior = "honest", bandwidth = "1MB/s" },
    { name = "flood", behavior = "flood", bandwidth = "1MB/s" },
    { name = "corrupt-body", behavior = "corrupt-body", bandwidth = "1MB/s" },
]
"""


class MultiHostTest(unittest.TestCase):
    checker: ClassVar[TraceChecker]
    recorded_trace: ClassVar[list[Record]]

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        scenario, trace = directory / "scenario.toml", directory / "trace.jsonl"
        scenario.write_text(SCENARIO)

        def build_command(step: str, *options: str | Path) -> list[str]:
            script = [
                sys.executable,
                TOOLS_DIRECTORY / "multi_host.py",
                step,
                directory,
            ]
            return list(
                map(str, [*script, *options, "--binary-directory", BINARY_DIRECTORY])
            )

        hosts = ["--honest-hosts", "127.0.0.1", "--node-hosts", "127.0.0.1"]
        hosts += ["--signer-hosts", "127.0.0.1"]
        subprocess.run(
            build_command("prepare", "--scenario", scenario, *hosts), check=True
        )
        serve = build_command("serve", "--host", "127.0.0.1")
        with run_processes([serve], subprocess.PIPE) as (server,):
            assert server.stdout and server.stdout.readline() == "ready\n"
            options = [
                "--host",
                "127.0.0.1",
                "--data-directory",
                str(directory / "data"),
                "--trace",
                str(trace),
            ]
            subprocess.run(build_command("record", *options), check=True)
        subprocess.run(
            build_command("report", trace), check=True, stdout=subprocess.DEVNULL
        )
        cls.checker = TraceChecker(read_deployment(directory))
        cls.recorded_trace = read_trace(trace)

    def list_broken_rules(
        self, records: list[Record], *outages: tuple[float, float]
    ) -> list[str]:
        violations = self.checker.summarize_trace(
            "node", records, list(outages)
        ).violations
        return [violation.split(":")[0] for violation in violations]

    def copy_status(self, index: int, **changes: Any) -> Record:
        statuses = [
            record for record in self.recorded_trace if record["kind"] == "status"
        ]
        return copy.deepcopy(statuses[index]) | changes

    def test_correct_node_finishes_and_bans_the_forging_peer(self) -> None:
        summary = self.checker.summarize_trace("node", self.recorded_trace, [])
        peers = [it for it in self.recorded_trace if it["kind"] == "peers"][-1]["peers"]
        banned_addresses = {it["address"] for it in peers if it["state"] == "banned"}
        # The flooding peer is disconnected, and banned only if it also breaks the protocol.
        self.assertEqual(banned_addresses - {"127.0.0.1:10002"}, {"127.0.0.1:10003"})
        self.assertEqual(
            (summary.violations, summary.hostile_peers_banned),
            ([], len(banned_addresses)),
        )
        self.assertIsNotNone(summary.finish_seconds)
        self.assertEqual(len(summary.milestone_seconds), 2)

    def test_each_faulty_record_breaks_its_rule(self) -> None:
        end_time = self.recorded_trace[-1]["time"]
        honest_peer = {"address": "127.0.0.1:10000", "state": "banned"}
        faulty_records = {
            "height_regression": self.copy_status(0),
            "wrong_hash": self.copy_status(-1, committed_hash="00"),
            "wrong_state_digest": self.copy_status(-1, state_digest="00"),
            "buffered_bytes_above_budget": self.copy_status(
                -1, peak_buffered_bytes=1 << 40
            ),
            "rss_above_limit": self.copy_status(-1, peak_rss_bytes=1 << 40),
            "commit_gap": self.copy_status(-1, time=end_time + 31),
            "honest_peer_banned": {
                "kind": "peers",
                "time": end_time,
                "peers": [honest_peer],
            },
            "unexpected_exit": {"kind": "exit", "time": end_time},
            "timeout": {"kind": "timeout", "time": end_time},
        }
        for rule, record in faulty_records.items():
            self.assertEqual(
                self.list_broken_rules([*self.recorded_trace, record]), [rule]
            )

    def test_wait_before_the_stop_is_a_commit_gap(self) -> None:
        stop = {"kind": "stop", "time": self.recorded_trace[-1]["time"] + 31}
        self.assertEqual(
            self.list_broken_rules([*self.recorded_trace, stop]), ["commit_gap"]
        )

    def test_wait_for_the_first_commit_excludes_only_the_outage(self) -> None:
        records = [{"kind": "start", "time": 0.0}, self.copy_status(-1, time=45.0)]
        self.assertEqual(
            self.list_broken_rules(records, (10, 20)), ["late_first_commit"]
        )
        self.assertEqual(self.list_broken_rules(records, (10, 30)), [])
