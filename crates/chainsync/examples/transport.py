"""The connections of the executor protocol: a Unix socket, or TCP with mutual TLS."""

import argparse
import contextlib
import fcntl
import queue
import select
import socket
import ssl
import struct
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple
from urllib.parse import urlsplit

FRAME_PREFIX = struct.Struct("<IB")
HANDSHAKE_TIMEOUT_SECONDS = 10
# A node whose host has failed closes nothing, and would keep its successor out.
TCP_OPTIONS = {
    socket.TCP_NODELAY: 1,
    socket.TCP_KEEPIDLE: 5,
    socket.TCP_KEEPINTVL: 1,
    socket.TCP_USER_TIMEOUT: 15_000,
}


class NodeDisconnectedError(Exception):
    """The connection to the node has ended. Every executed block is persisted by then."""


class TlsAddress(NamedTuple):
    """Where to listen for a node on another host. `context` must require a client certificate."""

    host: str
    port: int
    context: ssl.SSLContext


class Connection:
    """Reads and writes frames. Reuses one buffer for every payload."""

    def __init__(self, stream: socket.socket) -> None:
        self._stream = stream
        self._buffer = memoryview(bytearray(FRAME_PREFIX.size))
        self._hangup_poller, self._input_poller = select.poll(), select.poll()
        self._hangup_poller.register(stream, select.POLLRDHUP)
        self._input_poller.register(stream, select.POLLIN)

    def is_closed(self) -> bool:
        """Return whether the node has closed the connection, even if frames are still buffered."""
        return bool(self._hangup_poller.poll(0))

    def wait_for_input(self, timeout_seconds: float) -> bool:
        """Return whether the next frame starts to arrive within `timeout_seconds`."""
        is_buffered = isinstance(self._stream, ssl.SSLSocket) and self._stream.pending()
        return bool(is_buffered or self._input_poller.poll(1000 * timeout_seconds))

    def _receive_exactly(self, length: int) -> memoryview:
        if length > len(self._buffer):
            self._buffer = memoryview(bytearray(length))
        flags = 0 if isinstance(self._stream, ssl.SSLSocket) else socket.MSG_WAITALL
        offset = 0
        while offset < length:
            try:
                count = self._stream.recv_into(self._buffer[offset:], length - offset, flags)
            except OSError as error:
                raise NodeDisconnectedError(error) from error
            if count == 0:
                raise NodeDisconnectedError("the node closed the connection")
            offset += count
        return self._buffer[:length]

    def receive_frame(self) -> tuple[int, memoryview]:
        """Return the type and payload of the next frame."""
        length, frame_type = FRAME_PREFIX.unpack(self._receive_exactly(FRAME_PREFIX.size))
        return frame_type, self._receive_exactly(length)

    def send_frame(self, frame_type: int, payload: bytes) -> None:
        """Send one frame."""
        try:
            self._stream.sendall(FRAME_PREFIX.pack(len(payload), frame_type) + payload)
        except OSError as error:
            raise NodeDisconnectedError(error) from error


def lock_path(path: Path) -> BinaryIO:
    """Return `PATH.lock`, which excludes other processes until it is closed, or raise RuntimeError."""
    lock_file = open(f"{path}.lock", "ab")  # noqa: SIM115
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        raise RuntimeError(f"{path} is in use by another engine") from None
    return lock_file


@contextlib.contextmanager
def bind_unix_listener(socket_path: Path) -> Iterator[Callable[[], socket.socket]]:
    """Yield a function that accepts at `socket_path`. Raise RuntimeError if it is in use."""
    with lock_path(socket_path), socket.socket(socket.AF_UNIX) as listener:
        if socket_path.is_socket():
            socket_path.unlink()
        listener.bind(str(socket_path))
        listener.listen()
        yield lambda: listener.accept()[0]


@contextlib.contextmanager
def bind_tls_listener(address: TlsAddress) -> Iterator[Callable[[], socket.socket]]:
    """Yield a function that returns the next authenticated connection to `address`."""
    streams: queue.Queue[socket.socket] = queue.Queue(1)

    def authenticate_client(stream: socket.socket, client_host: str) -> None:
        try:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in TCP_OPTIONS.items():
                stream.setsockopt(socket.IPPROTO_TCP, option, value)
            stream.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
            stream = address.context.wrap_socket(stream, server_side=True)
            stream.settimeout(None)
            streams.put(stream, timeout=HANDSHAKE_TIMEOUT_SECONDS)
        except (OSError, queue.Full) as error:
            stream.close()
            print(f"refused {client_host}: {error!r}", file=sys.stderr)

    def accept_clients() -> None:
        # One thread per handshake, so that a silent client does not delay the node.
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError, RuntimeError):
                stream, (host, *_) = listener.accept()
                threading.Thread(
                    target=authenticate_client, args=(stream, host), daemon=True
                ).start()

    family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
    with socket.create_server((address.host, address.port), family=family) as listener:
        print(f"listening on port {listener.getsockname()[1]}", file=sys.stderr)
        threading.Thread(target=accept_clients, daemon=True).start()
        yield streams.get


def parse_arguments(
    parser: argparse.ArgumentParser,
) -> tuple[Path | TlsAddress, argparse.Namespace]:
    """Add the listener's options to `parser`. Return the address, and all arguments."""
    parser.add_argument("--socket", required=True, help="a path, or tls://HOST:PORT to listen on")
    parser.add_argument("--certificate-file", help="with TLS: this engine's certificate")
    parser.add_argument("--key-file", help="with TLS: its private key")
    parser.add_argument("--ca-file", help="with TLS: the node's certificate, or its issuer's")
    arguments = parser.parse_args()
    tls_files = [arguments.certificate_file, arguments.key_file, arguments.ca_file]
    if "://" not in arguments.socket and not any(tls_files):
        return Path(arguments.socket), arguments
    try:
        url = urlsplit(arguments.socket)
        if url.scheme != "tls" or not url.hostname or url.port is None or not all(tls_files):
            raise ValueError("expected --socket tls://HOST:PORT and all three files")
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=arguments.ca_file)
        context.load_cert_chain(arguments.certificate_file, arguments.key_file)
    except (OSError, ValueError) as error:
        parser.error(f"cannot use TLS with --certificate-file, --key-file and --ca-file: {error}")
    context.verify_mode, context.minimum_version = ssl.CERT_REQUIRED, ssl.TLSVersion.TLSv1_3
    return TlsAddress(url.hostname, url.port, context), arguments
