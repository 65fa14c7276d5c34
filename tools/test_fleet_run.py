"""Tests the end of a phase, the TCP counters, and a run of one member on loopback."""

import math
import os
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

import fleet_run
from deployment import Deployment, create_deployment, run_processes
from fleet_report import FleetReport
from host_trace import TcpMeter

TOOLS_DIRECTORY = Path(__file__).resolve().parent
BINARY_DIRECTORY = TOOLS_DIRECTORY.parent / "target" / "debug"
NODE_HOST, PEER_HOST = "127.0.0.1", "127.0.0.2"
SCENARIO = """
timeout = "2m"
peers = [{ count = 2, behavior = "honest" }]
node = { anchor = "checkpoint-list", anchor_height = 190, downlink = "100Mbit/s" }

[chain]
blocks = 300
body_size = { distribution = "fixed", mean = "10kB" }
block_interval = "2s"
target_interval = "2s"
growth_duration = "3m"
"""


class FleetRunTest(unittest.TestCase):
    def prepare_deployment(self) -> Deployment:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        scenario, hosts = directory / "scenario.toml", [NODE_HOST]
        scenario.write_text(SCENARIO)
        return create_deployment(
            directory,
            BINARY_DIRECTORY,
            scenario,
            1,
            [PEER_HOST],
            [],
            hosts,
            signer_hosts=hosts,
            listed_hosts=hosts,
            start_time=int(time.time()),
        )

    def test_phase_waits_for_the_last_node_unless_it_straggles(self) -> None:
        for last_times, expected in (
            ([110.0], 180.0),
            ([math.inf], 170.0 + fleet_run.STRAGGLER_TIMEOUT_SECONDS),
            ([math.inf] * 2, math.inf),
        ):
            ready_times = last_times + [100.0] * 19
            self.assertEqual(fleet_run.compute_end_time(ready_times, 70), expected)

    def test_meter_counts_a_connection_that_closed_between_samples(self) -> None:
        deployment = self.prepare_deployment()
        meter, address = TcpMeter(deployment), (PEER_HOST, deployment.peers[0].port)
        self.enterContext(meter.socket)
        with (
            socket.create_server(address) as listener,
            socket.create_connection(address) as client,
        ):
            with listener.accept()[0] as server:
                server.sendall(bytes(5000))
            client.recv(5000, socket.MSG_WAITALL)
        deadline = time.monotonic() + 30
        while meter.totals["from_honest"] < 5000 and time.monotonic() < deadline:
            meter.receive_until(time.monotonic() + 0.01)
        # A FIN counts as one byte.
        self.assertIn(meter.totals["from_honest"], (5000, 5001))

    def test_report_covers_the_bootstrap_and_the_rejoin(self) -> None:
        deployment = self.prepare_deployment()
        directory = deployment.directory
        self.enterContext(
            mock.patch.dict(os.environ, deployment.create_environment(NODE_HOST))
        )
        self.enterContext(
            mock.patch.multiple(
                fleet_run, MIN_END_DELAY_SECONDS=0, STOP_DELAY_SECONDS=0
            )
        )
        serve = [
            sys.executable,
            str(TOOLS_DIRECTORY / "multi_host.py"),
            "serve",
            str(directory),
        ]
        serve += ["--host", PEER_HOST, "--binary-directory", str(BINARY_DIRECTORY)]
        node = [
            str(BINARY_DIRECTORY / "chainsync"),
            "run",
            "--config",
            str(directory / "node.toml"),
        ]
        with run_processes([serve], subprocess.PIPE) as (server,):
            assert server.stdout and server.stdout.readline() == "ready\n"
            run = fleet_run.FleetRun(
                deployment, NODE_HOST, directory / NODE_HOST, 0, [NODE_HOST]
            )
            run.run_member(node, directory / "data")
        report = FleetReport(deployment, directory)
        # `serve` writes no trace.
        self.assertEqual(
            [it for it in report.failures if not it.startswith(PEER_HOST)], []
        )
        self.assertEqual([len(runs) for runs in report.runs.values()], [1, 1])
        self.assertEqual(
            report.format_tables(1).count("Elapsed until 90% were ready"), 2
        )
