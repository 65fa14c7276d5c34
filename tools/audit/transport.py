"""Addresses and blocking TCP connections."""

import socket

Address = tuple[str, int]


def parse_address(text: str) -> Address:
    """Resolve a host name, since the testbed's `--listen` accepts only IP addresses."""
    host, _, port = text.rpartition(":")
    return socket.gethostbyname(host), int(port)


class Connection:
    def __init__(self, address: Address, timeout: float) -> None:
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def send_bytes(self, data: bytes) -> None:
        self.socket.sendall(data)

    def receive_bytes(self, length: int) -> bytes:
        data = self.reader.read(length)
        if len(data) < length:
            raise ConnectionResetError(f"the stream ended after {len(data)} of {length} bytes")
        return data
