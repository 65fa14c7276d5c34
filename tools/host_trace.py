"""Records the CPU time, disk time and TCP payload of a Linux host as JSON lines."""

import errno
import os
import select
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from threading import Event
from typing import TextIO

from deployment import Deployment
from node_trace import write_record

SAMPLE_INTERVAL_SECONDS = 1.0
# The origins of received bytes, besides the names of sites.
HONEST_ORIGIN, HOSTILE_ORIGIN, MEMBER_ORIGIN = "honest", "hostile", "member"

# From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, INET_DIAG_INFO = 4, 20, 2
DUMP_REQUEST_FLAGS, TCP_DESTROY_GROUP, ALL_STATES = 0x301, 1, 0xFFFFFFFF
MESSAGE_HEADER, ATTRIBUTE_HEADER = struct.Struct("=IHHII"), struct.Struct("=HH")
# The remote port, remote IPv4 address and cookie of an inet_diag_msg.
SOCKET_ID = struct.Struct("!6xH16x4s16xQ20x")
# The bytes_acked, bytes_received and bytes_sent of a tcp_info.
TCP_COUNTERS = struct.Struct("=120xQQ64xQ")
RECEIVE_BUFFER_BYTES, RECEIVE_TIMEOUT_SECONDS = 1 << 22, 5.0


def split_messages(datagram: bytes) -> Iterator[tuple[int, bytes]]:
    """Yields the type and the payload of each netlink message in datagram."""
    offset = 0
    while offset < len(datagram):
        length, kind, *_ = MESSAGE_HEADER.unpack_from(datagram, offset)
        yield kind, datagram[offset + MESSAGE_HEADER.size : offset + length]
        offset += length + -length % 4


def find_tcp_counters(message: bytes) -> tuple[int, ...] | None:
    """Returns the TCP_COUNTERS of an inet_diag_msg. A socket in TIME_WAIT has none."""
    offset = SOCKET_ID.size
    while offset < len(message):
        length, kind = ATTRIBUTE_HEADER.unpack_from(message, offset)
        if kind == INET_DIAG_INFO:
            return TCP_COUNTERS.unpack_from(message, offset + ATTRIBUTE_HEADER.size)
        offset += length + -length % 4
    return None


class TcpMeter:
    """Sums the payload of the connections to a deployment's hosts, closed ones included."""

    def __init__(self, deployment: Deployment) -> None:
        self.origins = {
            socket.gethostbyname(host): HOSTILE_ORIGIN for host in deployment.peer_hosts
        } | {
            socket.gethostbyname(host): deployment.find_site(host) or MEMBER_ORIGIN
            for host in deployment.node_hosts
        }
        self.honest_addresses = {
            (socket.gethostbyname(peer.host), peer.port)
            for peer in deployment.peers
            if peer.is_honest
        }
        self.totals = Counter[str]()
        self.connections: dict[int, tuple[str | None, tuple[int, ...]]] = {}
        # One socket receives both the dumps and the final counters of closed connections.
        self.socket = socket.socket(
            socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG
        )
        self.socket.setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES
        )
        self.socket.settimeout(RECEIVE_TIMEOUT_SECONDS)
        self.socket.bind((0, TCP_DESTROY_GROUP))

    def receive_datagram(self) -> bool:
        """Adds the counters in one datagram to the totals. Returns whether it ended a dump."""
        try:
            datagram = self.socket.recv(1 << 16)
        except OSError as error:
            # After ENOBUFS, the counters of some closed connections are lost, and a dump goes on.
            self.totals["overflow_count"] += 1
            return error.errno != errno.ENOBUFS
        for kind, message in split_messages(datagram):
            if kind != SOCK_DIAG_BY_FAMILY:
                return True
            if counters := find_tcp_counters(message):
                self.update_connection(message, counters)
        return False

    def update_connection(self, message: bytes, counters: tuple[int, ...]) -> None:
        """Adds the increase of one connection's counters to the totals."""
        port, packed_address, cookie = SOCKET_ID.unpack_from(message)
        address = socket.inet_ntoa(packed_address)
        is_honest = (address, port) in self.honest_addresses
        origin = HONEST_ORIGIN if is_honest else self.origins.get(address)
        origin, previous = self.connections.get(cookie, (origin, (0, 0, 0)))
        if origin:
            self.connections[cookie] = origin, tuple(map(max, counters, previous))
            names = "sent_bytes", f"from_{origin}", "offered_bytes"
            for name, value, old_value in zip(names, counters, previous, strict=True):
                self.totals[name] += max(value - old_value, 0)

    def read_totals(self) -> Counter[str]:
        """Returns the bytes received from each origin as `from_ORIGIN`, and those sent.

        `sent_bytes` were acknowledged, and `offered_bytes` also include those that were dropped.
        """
        extensions = 1 << INET_DIAG_INFO - 1
        request = struct.pack(
            "=BBBxI48x", socket.AF_INET, socket.IPPROTO_TCP, extensions, ALL_STATES
        )
        length = MESSAGE_HEADER.size + len(request)
        header = MESSAGE_HEADER.pack(
            length, SOCK_DIAG_BY_FAMILY, DUMP_REQUEST_FLAGS, 0, 0
        )
        self.socket.send(header + request)
        while not self.receive_datagram():
            pass
        return self.totals

    def receive_until(self, deadline: float) -> None:
        """Receives the counters of closed connections until the monotonic time deadline."""
        while (timeout := deadline - time.monotonic()) > 0:
            if select.select([self.socket], [], [], timeout)[0]:
                self.receive_datagram()


def read_busy_cpu_seconds() -> float:
    """Returns the mean time for which a core was not idle, stolen time included."""
    line = Path("/proc/stat").read_text().partition("\n")[0]
    ticks = [int(field) for field in line.split()[1:9]]
    busy_ticks = sum(ticks) - ticks[3] - ticks[4]
    return round(busy_ticks / os.sysconf("SC_CLK_TCK") / (os.cpu_count() or 1), 2)


def read_busy_disk_seconds() -> dict[str, float]:
    """Returns the time with I/O in progress of each block device that has had any."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {f"disk_{row[2]}": int(row[12]) / 1000 for row in rows if int(row[12])}


def record_host(deployment: Deployment, trace: TextIO, stop_event: Event) -> None:
    """Appends a sample of this host's counters to trace each second, until stop_event is set."""
    meter = TcpMeter(deployment)
    with meter.socket:
        while not stop_event.is_set():
            deadline = time.monotonic() + SAMPLE_INTERVAL_SECONDS
            counters = {**meter.read_totals(), **read_busy_disk_seconds()}
            write_record(trace, "host", cpu_seconds=read_busy_cpu_seconds(), **counters)
            meter.receive_until(deadline)
