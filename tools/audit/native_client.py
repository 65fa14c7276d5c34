"""An honest native-protocol client that holds no blocks."""

import random

from native import HEADER_LENGTH, Header
from transport import Address, Connection
from wire import (
    FRAME_PREFIX,
    MAGIC,
    REQUEST_TYPES,
    Claim,
    FrameType,
    encode_frame,
    encode_get_bodies,
    encode_get_headers,
    encode_hello,
    encode_with_id,
)

REFUSAL_TYPES = (FrameType.NOT_FOUND, FrameType.BUSY)
REPLY_TYPES = (FrameType.HEADERS, FrameType.SKELETON, FrameType.BODIES, *REFUSAL_TYPES)


class NativeClient:
    """Keeps one request in flight. Raises ValueError if the node breaks the protocol."""

    def __init__(self, address: Address, timeout: float, genesis_hash: str) -> None:
        self.connection = Connection(address, timeout)
        self.request_id = 0
        hello = encode_hello(bytes.fromhex(genesis_hash), random.getrandbits(64), Claim())
        self.connection.send_bytes(MAGIC + hello)
        if (magic := self.connection.receive_bytes(4)) != MAGIC:
            raise ValueError(f"the stream starts with {magic!r}, expected {MAGIC!r}")
        frame_type, content = self.receive_frame()
        if frame_type != FrameType.HELLO or content[4:36].hex() != genesis_hash:
            raise ValueError(f"the first frame has type {frame_type} and content {content.hex()}")

    def close(self) -> None:
        self.connection.close()

    def receive_frame(self) -> tuple[int, bytes]:
        frame_type, length = FRAME_PREFIX.unpack(self.connection.receive_bytes(FRAME_PREFIX.size))
        return frame_type, self.connection.receive_bytes(length)

    def exchange_frames(self, request: bytes, expected_type: FrameType) -> bytes | None:
        """Return the reply's content after its id, or None for NotFound and Busy."""
        self.connection.send_bytes(request)
        while True:
            frame_type, content = self.receive_frame()
            frame_id = int.from_bytes(content[:8], "little")
            if frame_type == FrameType.PING:
                self.connection.send_bytes(encode_frame(FrameType.PONG, content))
            elif frame_type in REQUEST_TYPES:
                self.connection.send_bytes(encode_with_id(FrameType.NOT_FOUND, frame_id))
            elif frame_type in REPLY_TYPES:
                if frame_id != self.request_id or frame_type not in (expected_type, *REFUSAL_TYPES):
                    raise ValueError(
                        f"the reply has type {frame_type} and id {frame_id}, "
                        f"expected type {expected_type} and id {self.request_id}"
                    )
                self.request_id += 1
                return content[8:] if frame_type == expected_type else None

    def fetch_hashes(self, base_height: int, base_hash: str) -> list[str]:
        """Return the hashes of the headers that the node has after `base_hash`."""
        locator = [(base_height, bytes.fromhex(base_hash))]
        request = encode_get_headers(self.request_id, 200, locator)
        reply = self.exchange_frames(request, FrameType.HEADERS) or b""
        if len(reply) % HEADER_LENGTH or len(reply) > 200 * HEADER_LENGTH:
            raise ValueError(f"Headers has {len(reply)} bytes, expected up to 200 whole headers")
        return [
            Header.decode(reply[offset : offset + HEADER_LENGTH]).hash.hex()
            for offset in range(0, len(reply), HEADER_LENGTH)
        ]

    def fetch_body(self, height: int, block_hash: str) -> bytes | None:
        request = encode_get_bodies(self.request_id, 1, height, bytes.fromhex(block_hash))
        return self.exchange_frames(request, FrameType.BODIES)
