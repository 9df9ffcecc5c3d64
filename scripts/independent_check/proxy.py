"""Loopback TCP proxies that limit the bandwidth between replicas."""

import multiprocessing
import re
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import permutations
from math import inf
from pathlib import Path

CHUNK_LENGTH = 1500
# Like a router's buffer, this bounds what can queue in front of a slow link.
RECEIVE_BUFFER_LENGTH = 64 * 1024


class ReplicaLinks:
    """One proxy per ordered pair of replicas, in a child process, so that the clients' threads do not delay it."""

    def __init__(self, replica_ports: list[int]) -> None:
        self._replica_ports = replica_ports
        self._pairs = list(permutations(range(len(replica_ports)), 2))
        self._listeners = {pair: socket.create_server(("127.0.0.1", 0)) for pair in self._pairs}
        self._bandwidths = {pair: multiprocessing.RawValue("d", inf) for pair in self._pairs}
        self._locks = {pair: threading.Lock() for pair in self._pairs}
        self._idle_times = dict.fromkeys(self._pairs, 0.0)
        for listener in self._listeners.values():
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_LENGTH)
        self._process = multiprocessing.get_context("fork").Process(target=self._serve_links, daemon=True)
        self._process.start()

    def redirect_replica(self, slot: int, config_path: Path) -> None:
        """Makes the replica dial its peers through the proxies. Signers and operators still dial it directly."""
        ports = [
            port if peer == slot else self._listeners[slot, peer].getsockname()[1]
            for peer, port in enumerate(self._replica_ports)
        ]
        addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
        config, count = re.subn(r"(?m)^ledgers = \[[^]]*\]", f"ledgers = [{addresses}]", config_path.read_text())
        assert count == 1, f"{config_path} has {count} `ledgers` settings, expected 1"
        config_path.write_text(config)

    def limit_bandwidth(self, bytes_per_s: float, is_affected: Callable[[set[int]], bool] = bool) -> None:
        """Limits each direction between the pairs of slots that `is_affected` accepts, and no others."""
        for pair, bandwidth in self._bandwidths.items():
            bandwidth.value = bytes_per_s if is_affected(set(pair)) else inf

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    def _serve_links(self) -> None:
        for pair in self._pairs:
            threading.Thread(target=self._accept_connections, args=pair, daemon=True).start()
        parent = multiprocessing.parent_process()
        assert parent is not None, "the proxies must run in a child process"
        parent.join()

    def _accept_connections(self, source: int, target: int) -> None:
        while True:
            incoming = self._listeners[source, target].accept()[0]
            outgoing = socket.socket()
            outgoing.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_LENGTH)
            if outgoing.connect_ex(("127.0.0.1", self._replica_ports[target])):
                incoming.close()
                outgoing.close()
                continue
            for arguments in ((incoming, outgoing, (source, target)), (outgoing, incoming, (target, source))):
                threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()

    def _forward_bytes(self, reader: socket.socket, writer: socket.socket, pair: tuple[int, int]) -> None:
        bandwidth = self._bandwidths[pair]
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := reader.recv(RECEIVE_BUFFER_LENGTH if bandwidth.value == inf else CHUNK_LENGTH):
                while bandwidth.value == 0:
                    time.sleep(0.01)
                # All connections of one direction share its bandwidth.
                with self._locks[pair]:
                    now = time.monotonic()
                    start = max(self._idle_times[pair], now - 0.005)
                    end = self._idle_times[pair] = start + len(chunk) / (bandwidth.value or inf)
                if end > now:
                    time.sleep(end - now)
                writer.sendall(chunk)
        for connection in (reader, writer):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
