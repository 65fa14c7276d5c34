"""Records what a node reports through its HTTP API and serves through its wire protocol."""

import http.client
import json
import random
import threading
import time
from collections.abc import Callable
from contextlib import closing

from bitcoin import BitcoinClient
from native import hash_bytes
from native_client import NativeClient
from record import Event, Recorder
from reference import Reference
from transport import Address

STATUS_FIELDS = (
    "state",
    "stall_code",
    "stall_reason",
    "committed_height",
    "committed_hash",
    "executed_height",
    "header_height",
    "signed_height",
    "state_digest",
    "first_body_height",
    "buffered_bytes",
    "peak_buffered_bytes",
)
# These blocks below the reported height are the most likely to be lost in a crash.
RECENT_BLOCK_COUNT = 16
RETRY_INTERVAL_SECONDS = 0.05
# 5 s of status 503 for one block, summed over restarts, count as its loss.
MAX_RETRY_COUNT = 100


class ApiClient:
    def __init__(self, address: Address, timeout: float) -> None:
        self.connection = http.client.HTTPConnection(*address, timeout=timeout)

    def close(self) -> None:
        self.connection.close()

    def fetch_path(self, path: str) -> tuple[int, bytes]:
        self.connection.request("GET", path)
        response = self.connection.getresponse()
        return response.status, response.read()

    def fetch_status(self) -> Event:
        status_code, content = self.fetch_path("/status")
        if status_code != 200:
            raise ConnectionError(f"/status returned {status_code}")
        status: Event = json.loads(content)
        return status


class Observer:
    """Each loop reconnects within 5 ms, so that it sees a node's first answers after a restart."""

    def __init__(self, reference: Reference, recorder: Recorder, timeout: float) -> None:
        self.reference = reference
        self.recorder = recorder
        self.timeout = timeout
        self.reported_height = 0
        self.first_body_height = 1
        self.unavailable_height: int | None = None
        self.retry_count = 0
        self.rng = random.Random()

    def start_threads(self, api_address: Address, node_address: Address) -> list[threading.Thread]:
        loops = (
            (self.sample_status, api_address),
            (self.sample_api_blocks, api_address),
            (self.sample_served_blocks, node_address),
        )
        threads = [
            threading.Thread(target=self.repeat_connections, args=loop, daemon=True)
            for loop in loops
        ]
        for thread in threads:
            thread.start()
        return threads

    def repeat_connections(self, sample: Callable[[Address], None], address: Address) -> None:
        while True:
            try:
                sample(address)
            except (OSError, http.client.HTTPException):
                time.sleep(0.005)
            except ValueError as error:
                self.recorder.write_event("protocol_error", source="client", message=str(error))
                time.sleep(1)

    def sample_status(self, address: Address) -> None:
        with closing(ApiClient(address, self.timeout)) as api:
            while True:
                is_ready = api.fetch_path("/readyz")[0] == 200
                for _ in range(20):
                    status = api.fetch_status()
                    self.recorder.write_event(
                        "status",
                        is_ready=is_ready,
                        repair_count=status["counters"]["repairs"],
                        piece_reply_count=status["counters"]["piece_replies"],
                        **{name: status[name] for name in STATUS_FIELDS},
                    )
                    is_ready = False
                    self.first_body_height = status["first_body_height"]
                    self.reported_height = max(self.reported_height, status["committed_height"])
                    time.sleep(0.01)
                peers = json.loads(api.fetch_path("/peers")[1])
                banned = {p["address"]: p["last_error"] for p in peers if p["state"] == "banned"}
                self.recorder.write_event(
                    "peers",
                    banned=banned,
                    members=[peer["address"] for peer in peers if peer["member"]],
                    subflow_count=sum(peer["subflow_count"] for peer in peers),
                )

    def draw_height(self) -> int:
        span = self.rng.choice((RECENT_BLOCK_COUNT, 500, self.reported_height))
        return max(self.reported_height - self.rng.randint(0, span), 1)

    def sample_api_blocks(self, address: Address) -> None:
        with closing(ApiClient(address, self.timeout)) as api:
            if self.unavailable_height:
                self.record_api_block(api, self.unavailable_height)
            last_height = self.reported_height
            for height in range(last_height, max(last_height - RECENT_BLOCK_COUNT, 0), -1):
                self.record_api_block(api, height)
            while True:
                time.sleep(0.03)
                if self.reported_height:
                    # The lowest retained body is the first that early pruning would remove.
                    self.record_api_block(api, min(self.first_body_height, self.reported_height))
                    self.record_api_block(api, self.draw_height())

    def record_api_block(self, api: ApiClient, height: int) -> None:
        """Record the block at `height`, which the node has already reported as committed.

        Status 503 is no answer, so the request is repeated, after a restart if necessary.
        Restarts do not reset the limit on those retries.
        """
        self.unavailable_height = height
        start_time = time.monotonic()
        while True:
            header_code, header = api.fetch_path(f"/headers/{height}")
            body_code, body = api.fetch_path(f"/blocks/{height}")
            delay = time.monotonic() - start_time
            if 503 not in (header_code, body_code) or self.retry_count >= MAX_RETRY_COUNT:
                break
            self.retry_count += 1
            time.sleep(RETRY_INTERVAL_SECONDS)
        self.recorder.write_event(
            "api_block",
            height=height,
            hash=json.loads(header)["hash"] if header_code == 200 else None,
            body_hash=hash_bytes(body).hex() if body_code == 200 else None,
            error=None if body_code == 200 else f"{body_code} {body.decode()}",
            delay=round(delay, 3),
            # Read last, so that it bounds what the node may have pruned before the reads.
            committed_height=api.fetch_status()["committed_height"],
        )
        self.unavailable_height, self.retry_count = None, 0

    def sample_served_blocks(self, address: Address) -> None:
        client: NativeClient | BitcoinClient
        if self.reference.protocol == "native":
            client = NativeClient(address, self.timeout, self.reference.hashes[0])
        else:
            client = BitcoinClient(address, self.timeout)
        with closing(client):
            while True:
                reported_height = self.reported_height
                base_height = min(self.draw_height() - 1, self.reference.commit_limit)
                hashes = client.fetch_hashes(base_height, self.reference.hashes[base_height])
                for index in self.rng.sample(range(min(len(hashes), 200)), min(len(hashes), 3)):
                    height = base_height + 1 + index
                    body = client.fetch_body(height, hashes[index])
                    self.recorder.write_event(
                        "served_block",
                        height=height,
                        hash=hashes[index],
                        body_hash=None if body is None else hash_bytes(body).hex(),
                        was_committed=height <= reported_height,
                    )
                time.sleep(0.1)
