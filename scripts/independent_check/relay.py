"""A loopback relay for the TCP connections and UDP packets that nodes send to replicas."""

import heapq
import itertools
import multiprocessing
import random
import re
import selectors
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from ctypes import Structure, c_bool, c_double, c_uint64
from pathlib import Path

# Each way. A link whose round trip is under 5 ms carries its data over TCP.
DELAY_S = 0.004
# The additional delay of a reordered or duplicated packet.
MAX_JITTER_S = 0.03
MAX_PACKET_LENGTH = 65_536
SOCKET_BUFFER_LENGTH = 4 << 20


class Direction(Structure):
    """The faults and counters of the traffic from one node to another, in shared memory."""

    _fields_ = (
        ("loss_rate", c_double),
        # The probability of each of reordering, duplication and a flipped bit.
        ("disorder_rate", c_double),
        ("is_cut", c_bool),
        ("udp_bytes", c_uint64),
        ("tcp_bytes", c_uint64),
    )


def bind_port(address: tuple[str, int]) -> tuple[socket.socket, socket.socket]:
    """Returns a TCP listener and a UDP socket with the same port."""
    while True:
        listener, endpoint = socket.create_server(address), create_udp_socket()
        with suppress(OSError):
            endpoint.bind(listener.getsockname())
            return listener, endpoint


def create_udp_socket() -> socket.socket:
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_LENGTH)
    endpoint.setblocking(False)
    return endpoint


class Relay:
    """One port per node and replica, in a child process, so that the clients' threads do not delay it."""

    def __init__(
        self, replica_ports: dict[str, int], signer_names: list[str], seed: int, hosts: dict[str, str] | None = None
    ) -> None:
        """With `hosts`, each node reaches the replicas at their own ports of its host, and needs no redirection."""
        self._replica_ports = replica_ports
        self._generator = random.Random(seed)
        names = [*replica_ports, *signer_names]
        self._sockets = {
            (a, b): bind_port((hosts[a], port) if hosts else ("127.0.0.1", 0))
            for a in names
            for b, port in replica_ports.items()
            if a != b
        }
        self._directions = {pair: multiprocessing.RawValue(Direction) for pair in itertools.permutations(names, 2)}
        self._cuts_changed = threading.Condition()
        self._process = multiprocessing.get_context("fork").Process(target=self._serve_links, daemon=True)
        self._process.start()

    def redirect_node(self, name: str, config_path: Path) -> None:
        """Makes the node dial the replicas through the relay. Operators still dial them directly."""
        ports = [
            port if peer == name else self._sockets[name, peer][0].getsockname()[1]
            for peer, port in self._replica_ports.items()
        ]
        addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
        config, count = re.subn(r"(?m)^ledgers = \[[^]]*\]", f"ledgers = [{addresses}]", config_path.read_text())
        assert count == 1, f"{config_path} has {count} `ledgers` settings, expected 1"
        config_path.write_text(config)

    def set_packet_faults(self, loss_rate: float, disorder_rate: float = 0) -> None:
        """Applies to every UDP packet."""
        for direction in self._directions.values():
            direction.loss_rate, direction.disorder_rate = loss_rate, disorder_rate

    def cut_links(self, is_cut: Callable[[str, str], bool]) -> None:
        """Drops UDP and stalls TCP for each (sender, receiver) that `is_cut` accepts, and for no others."""
        for (sender, receiver), direction in self._directions.items():
            direction.is_cut = is_cut(sender, receiver)

    def heal_links(self) -> None:
        self.cut_links(lambda sender, receiver: False)

    def count_bytes(self, sender_role: str) -> tuple[int, int]:
        """Returns the UDP and the TCP bytes that were delivered to replicas from nodes of `sender_role`."""
        directions = [d for (a, b), d in self._directions.items() if sender_role in a and b in self._replica_ports]
        return sum(d.udp_bytes for d in directions), sum(d.tcp_bytes for d in directions)

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    def _serve_links(self) -> None:
        threading.Thread(target=self._forward_packets, daemon=True).start()
        threading.Thread(target=self._watch_cuts, daemon=True).start()
        for pair in self._sockets:
            threading.Thread(target=self._accept_connections, args=pair, daemon=True).start()
        parent = multiprocessing.parent_process()
        assert parent is not None, "the relay must run in a child process"
        parent.join()

    def _watch_cuts(self) -> None:
        """Polls for all stalled connections: hundreds of polling threads would starve `_forward_packets` of the GIL."""
        previous_cuts = None
        while True:
            time.sleep(0.01)
            if (cuts := [direction.is_cut for direction in self._directions.values()]) != previous_cuts:
                previous_cuts = cuts
                with self._cuts_changed:
                    self._cuts_changed.notify_all()

    def _forward_packets(self) -> None:
        selector = selectors.DefaultSelector()
        for (source, target), (_, endpoint) in self._sockets.items():
            selector.register(endpoint, selectors.EVENT_READ, (source, target, None))
        upstreams: dict[tuple[str, str, object], socket.socket] = {}
        queue: list[tuple[float, int, socket.socket, bytes, tuple[str, int]]] = []
        sequence = itertools.count()
        while True:
            for key, _ in selector.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
                source, target, client_address = key.data
                reader = upstreams[key.data] if client_address else self._sockets[source, target][1]
                with suppress(OSError):
                    packet, address = reader.recvfrom(MAX_PACKET_LENGTH)
                    if client_address:
                        writer, destination = self._sockets[source, target][1], client_address
                        direction = self._directions[target, source]
                    else:
                        flow = (source, target, address)
                        if flow not in upstreams:
                            upstreams[flow] = create_udp_socket()
                            upstreams[flow].bind(("127.0.0.1", 0))
                            selector.register(upstreams[flow], selectors.EVENT_READ, flow)
                        writer, destination = upstreams[flow], ("127.0.0.1", self._replica_ports[target])
                        direction = self._directions[source, target]
                    for delay_s, copy in self._apply_faults(direction, packet):
                        heapq.heappush(queue, (time.monotonic() + delay_s, next(sequence), writer, copy, destination))
            while queue and queue[0][0] <= time.monotonic():
                _, _, writer, packet, destination = heapq.heappop(queue)
                with suppress(OSError):
                    writer.sendto(packet, destination)

    def _apply_faults(self, direction: Direction, packet: bytes) -> list[tuple[float, bytes]]:
        """Returns the packets to deliver, each with its delay in seconds."""
        draw, disorder_rate = self._generator.random, direction.disorder_rate
        if direction.is_cut or draw() < direction.loss_rate:
            return []
        direction.udp_bytes += len(packet)
        copies = [(DELAY_S + (MAX_JITTER_S * draw() if draw() < disorder_rate else 0), packet)]
        if draw() < disorder_rate:
            copies.append((DELAY_S + MAX_JITTER_S * draw(), packet))
        if draw() < disorder_rate and packet:
            corrupted = bytearray(packet)
            corrupted[self._generator.randrange(len(packet))] ^= 1
            copies[0] = (DELAY_S, bytes(corrupted))
        return copies

    def _accept_connections(self, source: str, target: str) -> None:
        while True:
            incoming, outgoing = self._sockets[source, target][0].accept()[0], socket.socket()
            if outgoing.connect_ex(("127.0.0.1", self._replica_ports[target])):
                incoming.close()
                outgoing.close()
                continue
            for arguments in ((incoming, outgoing, (source, target)), (outgoing, incoming, (target, source))):
                threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()

    def _forward_bytes(self, reader: socket.socket, writer: socket.socket, pair: tuple[str, str]) -> None:
        direction = self._directions[pair]
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                chunk = reader.recv(MAX_PACKET_LENGTH)
                while direction.is_cut:
                    with self._cuts_changed:
                        self._cuts_changed.wait_for(lambda: not direction.is_cut, 1)
                if not chunk:
                    break
                direction.tcp_bytes += len(chunk)
                writer.sendall(chunk)
        for connection in (reader, writer):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
