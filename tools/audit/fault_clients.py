"""Clients that record what one node returns through its HTTP API and its two block streams."""

import http.client
import json
import random
import struct
import threading
import time
from collections import deque
from contextlib import closing, suppress
from pathlib import Path

from bitcoin import hash_twice
from consumer import BITCOIN_HEADER_LENGTH
from native import Header, hash_bytes
from observer import STATUS_FIELDS, ApiClient
from record import Event, Recorder
from transport import Address

RECORD_PREFIX = struct.Struct("<Q32sII")
STREAM_TIMEOUT_SECONDS = 10
NETWORK_ERRORS = (OSError, http.client.HTTPException)


def compute_block_hash(header: bytes) -> str:
    if len(header) == BITCOIN_HEADER_LENGTH:
        return hash_twice(header)[::-1].hex()
    return Header.decode(header).hash.hex()


def read_exactly(response: http.client.HTTPResponse, length: int) -> bytes:
    """Raise EOFError if the reply ends regularly, and IncompleteRead if it breaks off."""
    if len(data := response.read(length)) < length:
        raise EOFError
    return data


class NodeClients:
    """Each `start_time` follows the connect, so it lies in the lifetime of the process that replies."""

    def __init__(self, address: Address, directory: Path, is_native: bool, seed: int) -> None:
        self.address = address
        self.is_native = is_native
        self.recorder = Recorder(directory, "clients")
        self.rng = random.Random(seed)
        # Hashes that the node has returned, including those that a reorg has since replaced.
        self.recent_hashes: deque[str] = deque(maxlen=100)

    def record_status(self, api: ApiClient) -> Event:
        start_time = time.time()
        is_ready = api.fetch_path("/readyz")[0] == 200
        reply = api.fetch_status()
        status = {field: reply[field] for field in STATUS_FIELDS}
        self.recorder.write_event("api_status", start_time=start_time, is_ready=is_ready, **status)
        return status

    def fetch_block(self, api: ApiClient, resource: str, key: int | str) -> Event:
        api.connection.request("GET", f"{resource}/{key}")
        response = api.connection.getresponse()
        content = response.read()
        reply: Event = {"resource": resource, "key": key, "code": response.status}
        if response.status != 200:
            return reply | {"error": content.decode()}
        if resource.endswith("headers"):
            fields = json.loads(content)
            self.recent_hashes.append(fields["hash"])
            header_hash = compute_block_hash(bytes.fromhex(fields["header"]))
            reply |= {name: fields[name] for name in ("height", "hash", "parent_hash")}
            return reply | {"header_hash": header_hash, "is_final": fields["confirmed"]}
        height = response.getheader("Chainsync-Block-Height")
        return reply | {
            "height": key if height is None else int(height),
            "hash": response.getheader("Chainsync-Block-Hash"),
            "body_hash": hash_bytes(content).hex(),
            "is_final": response.getheader("Chainsync-Confirmed", "true") == "true",
        }

    def record_lookups(self, api: ApiClient) -> None:
        """One connection carries every request, so one process sends all replies."""
        status = self.record_status(api)
        while True:
            start_time, height = time.time(), status["committed_height"]
            heights = (height + self.rng.randint(-10, 25), self.rng.randint(0, height))
            keys: list[int | str] = [max(self.rng.choice(heights), 1), status["committed_hash"]]
            if self.recent_hashes:
                keys.append(self.rng.choice(self.recent_hashes))
            prefix = self.rng.choice(("", "/unconfirmed"))
            resources = (f"{prefix}/headers", f"{prefix}/blocks")
            replies = [self.fetch_block(api, it, key) for it in resources for key in keys]
            old_status, status = status, self.record_status(api)
            for reply in replies:
                self.recorder.write_event(
                    "api_lookup",
                    start_time=start_time,
                    committed_height=height,
                    first_body_height=max(it["first_body_height"] for it in (old_status, status)),
                    **reply,
                )
            time.sleep(0.04)

    def run_lookups(self) -> None:
        while True:
            with closing(ApiClient(self.address, timeout=7)) as api, suppress(*NETWORK_ERRORS):
                api.connection.connect()
                api.connection.auto_open = False
                self.record_lookups(api)
            time.sleep(0.005)

    def record_stream(self, api: ApiClient, prefix: str) -> None:
        start_time, status = time.time(), api.fetch_status()
        height = status["committed_height"] + 1 - self.rng.choice((0, 1, 20, 250))
        height = max(height, status["first_body_height"], 1)
        api.connection.request("GET", f"{prefix}/blocks?from={height}&follow=true")
        response = api.connection.getresponse()
        fields = {"stream": prefix or "/committed", "start_time": start_time}
        self.recorder.write_event("stream_open", height=height, code=response.status, **fields)
        try:
            while response.status == 200:
                prefix_bytes = read_exactly(response, RECORD_PREFIX.size)
                height, wire_hash, header_length, body_length = RECORD_PREFIX.unpack(prefix_bytes)
                block_hash = (wire_hash if self.is_native else wire_hash[::-1]).hex()
                block = {"height": height, "hash": block_hash, **fields}
                if not header_length:
                    self.recorder.write_event("stream_revert", **block)
                    continue
                block["header_hash"] = compute_block_hash(read_exactly(response, header_length))
                block["body_hash"] = hash_bytes(read_exactly(response, body_length)).hex()
                self.recorder.write_event("stream_block", is_final=not prefix, **block)
                # A slow client makes the server free its batch and read the rest again.
                if self.rng.random() < 0.005:
                    time.sleep(1)
        except EOFError:
            self.recorder.write_event("stream_end", **fields)
        except TimeoutError:
            self.recorder.write_event("stream_timeout", **fields)

    def run_stream(self, prefix: str) -> None:
        while True:
            api = ApiClient(self.address, STREAM_TIMEOUT_SECONDS)
            with closing(api), suppress(*NETWORK_ERRORS):
                api.connection.connect()
                api.connection.auto_open = False
                self.record_stream(api, prefix)
            time.sleep(0.05)


def run_clients(address: Address, directory: Path, is_native: bool, seed: int) -> None:
    clients = NodeClients(address, directory, is_native, seed)
    for prefix in ("", "/unconfirmed"):
        threading.Thread(target=clients.run_stream, args=(prefix,), daemon=True).start()
    clients.run_lookups()
